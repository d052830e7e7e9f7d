//! The tools that ship with Redis: `redis-cli`, `redis-benchmark`, and Redis's own tests.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Options};

use crate::support::{Router, bulk, single, small, start, unhurried};
use crate::tools::dev::Site;

const COMMANDS_MD: &str = include_str!("../../../../../docs/guide/commands.md");
const QUEUES_MD: &str = include_str!("../../../../../docs/guide/queues.md");
const SCRIPTS_MD: &str = include_str!("../../../../../docs/guide/scripts.md");
const UNITS: [&str; 12] = [
    "keyspace",
    "bitops",
    "bitfield",
    "hyperloglog",
    "sort",
    "type/string",
    "type/incr",
    "type/hash",
    "type/zset",
    "geo",
    "expire",
    "multi",
];
/// Excludes the tests that inspect Redis's internals or its replication.
const TAGS: &str =
    "-needs:debug -needs:repl -needs:save -needs:config-maxmemory -needs:config-resetstat -needs:reset -slow";
/// Patterns of the names of tests that do not run.
const SKIPPED: [&str; 4] = [
    // Some tests of the blocking pops expect the push itself to serve the waiting clients, and would fail by chance.
    "/BZ|with multiple blocked clients|Linked LMOVEs|Circular BRPOPLPUSH|BRPOPLPUSH.*WATCH",
    // These race two connections, or a timeout of a second or less.
    "/Blocking XREAD: key|POP.*(timeout$|single empty list|arguments are empty)",
    // These wait for a script that runs until it is killed.
    "/imedout",
    // Tcl takes over a minute to make the requests of these.
    "/Fuzzing dense|Stress tester for #3343",
];
/// How many tests Redis itself passes, with the same options.
const REDIS_PASSES: usize = 720;
const TESTS_OF_QUEUES: usize = 401;
const TESTS_OF_SCRIPTS: usize = 96;

pub(crate) fn run(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.success(), "{command:?} failed: {text}");
    Ok(text)
}

/// One of Redis's programs, pointed at `a0`.
pub(crate) fn tool(name: &str, cluster: &Cluster) -> Command {
    let (mut command, address) = (Command::new(name), cluster.node("a0").addresses().client);
    command.args(["-h", &address.ip().to_string(), "-p", &address.port().to_string()]);
    command
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_cli_follows_keys_to_their_leaders_with_a_password_over_tls() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    let secrets = cluster.secrets().expect("it is secure");
    let cli = |args: &[&str]| {
        let mut command = tool("redis-cli", &cluster);
        command.env("REDISCLI_AUTH", std::fs::read_to_string(&secrets.password_file)?);
        run(command.args(["-c", "--tls", "--cacert"]).arg(secrets.authority.certificate()).args(args))
    };
    for (key, mark) in Router::new(&cluster).mark_all()? {
        assert_eq!(cli(&["set", &key, &mark])?, "OK\n");
        assert_eq!(cli(&["ed.fate", &key, cli(&["ed.sync", &key, &mark])?.trim()])?, "DURABLE\n");
        assert_eq!(Router::new(&cluster).call(&["GET", &key])?, bulk(&mark));
    }
    assert!(cli(&["lcs", "a", "b"])?.starts_with("ERR unknown command 'lcs'"));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_benchmark_spreads_its_load_over_the_leaders() -> Result<()> {
    for leader_zones in [vec![], vec!["a".to_owned(), "b".to_owned()]] {
        let cluster = start(Options { leader_zones, ..unhurried(small()) })?;
        let args = ["--cluster", "-t", "set,get,incr,hset,mset", "-n", "3000", "-c", "6", "-r", "100", "--csv"];
        let report = run(tool("redis-benchmark", &cluster).args(args))?;
        assert_eq!(report.lines().filter(|line| line.starts_with('"')).count(), 1 + 5, "{report}");
        assert!(!report.contains("WARN") && !report.contains("rror"), "{report}");
        for node in cluster.nodes().iter().filter(|node| node.serving().is_ok_and(|shards| !shards.is_empty())) {
            assert!(node.connect()?.call(&["DBSIZE", "LOCAL"])?.as_int::<u64>() > Some(0), "{} got no keys", node.id());
        }
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_s_own_tests_pass_except_for_those_that_the_manual_explains() -> Result<()> {
    check_units(&UNITS, COMMANDS_MD, REDIS_PASSES)
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_s_tests_of_scripts_pass_except_for_those_that_the_manual_explains() -> Result<()> {
    // The unit runs most tests twice under one name: with `FCALL`, which edkv lacks, and with `EVAL`.
    adapt_unit("scripting", "eval", "is_eval {0 1}", "is_eval {1}")?;
    check_units(&["eval"], SCRIPTS_MD, TESTS_OF_SCRIPTS)
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_s_tests_of_lists_sets_and_streams_pass_except_for_those_that_the_manual_explains() -> Result<()> {
    // Many tests need the stream that one long `MULTI` fills.
    adapt_unit(
        "type/stream",
        "type/stream-in-parts",
        "# From time to time insert",
        "if {$j % 1000 == 999} {r exec; r multi} ;#",
    )?;
    check_units(
        &["type/list", "type/list-3", "type/set", "type/stream-in-parts", "type/stream-cgroups"],
        QUEUES_MD,
        TESTS_OF_QUEUES,
    )
}

/// Makes the unit `copy` from `original`, with `new` in place of `old`.
fn adapt_unit(original: &str, copy: &str, old: &str, new: &str) -> Result<()> {
    let units = PathBuf::from(std::env::var_os("REDIS_SOURCE").context("REDIS_SOURCE")?).join("tests/unit");
    let [original, copy] = [original, copy].map(|name| units.join(format!("{name}.tcl")));
    Ok(std::fs::write(copy, std::fs::read_to_string(original)?.replace(old, new))?)
}

/// The manual's `page` must list exactly the tests that fail, and say how many of the `total` pass.
fn check_units(units: &[&str], page: &str, total: usize) -> Result<()> {
    let (mut passed, mut failed) = (0, BTreeMap::new());
    for unit in units {
        let report = run_unit(unit)?;
        passed += report.lines().filter(|line| line.starts_with("[ok]: ")).count();
        failed.extend(failures(&report));
    }
    let table = page.split_once("## Redis's own tests").unwrap_or_default().1;
    let rows = table.lines().filter_map(|row| row.strip_prefix("| \"")?.split_once("\" | "));
    let explained: BTreeSet<String> = rows.flat_map(|(names, _)| names.split("\", \"")).map(str::to_owned).collect();
    let names: BTreeSet<String> = failed.keys().cloned().collect();
    let with_reason = |name| (name, failed.get(name).map_or("it did not fail", String::as_str));
    let surprises: Vec<_> = names.symmetric_difference(&explained).map(with_reason).collect();
    assert!(surprises.is_empty(), "docs/guide/commands.md is wrong about {surprises:#?}");
    assert!(table.contains(&format!("{passed} of {total}")), "{passed} passed");
    Ok(())
}

/// The name of each test that failed, and the reason, which is on the next line.
fn failures(report: &str) -> impl Iterator<Item = (String, String)> {
    report.lines().zip(report.lines().skip(1)).filter_map(|(line, reason)| {
        Some((line.strip_prefix("[err]: ")?.rsplit_once(" in tests/")?.0.to_owned(), reason.to_owned()))
    })
}

fn run_unit(unit: &str) -> Result<String> {
    let cluster = start(single())?;
    let address = cluster.node("a0").addresses().client;
    let mut runner = Command::new("tclsh");
    runner.current_dir(std::env::var_os("REDIS_SOURCE").context("REDIS_SOURCE")?).arg("tests/test_helper.tcl");
    // The runner listens 32 ports below its base port, which is otherwise the same in every run.
    let site = Site::new()?;
    runner.args(["--baseport", &(site.port + 32).to_string()]);
    runner.args(["--host", &address.ip().to_string(), "--port", &address.port().to_string()]);
    runner.args(["--cluster-mode", "--ignore-encoding", "--ignore-digest", "--durable", "--clients", "1"]);
    runner.args(SKIPPED.iter().flat_map(|pattern| ["--skiptest", pattern]));
    let output = runner.args(["--tags", TAGS, "--single", &format!("unit/{unit}")]).env("TERM", "dumb").output()?;
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(report.contains("The End"), "the tests of {unit} did not finish: {report}");
    Ok(report)
}
