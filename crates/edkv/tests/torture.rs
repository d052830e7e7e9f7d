//! The short form of every torture scenario, with 3 and with 5 replicas, on real processes.
//!
//! Treat a failure here as a bug until shown otherwise. The test prints the counterexample, and keeps the HTML report
//! and the record.

use std::iter::successors;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use edkv_lab::Cluster;
use edkv_torture::record::{Caller, Op, Record};
use edkv_torture::report::Report;
use edkv_torture::scenario::{self, Scenario, Setup};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const EDKV: &str = env!("CARGO_BIN_EXE_edkv");
const LEFT_BEHIND: &str = env!("CARGO_TARGET_TMPDIR");

/// Set in a process that runs one test for another.
const IS_APART: &str = "EDKV_TEST_IS_APART";

fn play(name: &str, replicas: usize) {
    let test = format!("{name}::with_{replicas}_replicas");
    apart(&test, || play_with(name, &replicas.to_string(), Setup::short(EDKV, replicas)));
}

/// Runs `test` in a process of its own. A scenario's clients and relays hold up to a thousand sockets, so with one
/// scenario for each core, a shared process would run out of descriptors.
fn apart(test: &str, body: impl FnOnce()) {
    if std::env::var_os(IS_APART).is_some() {
        return body();
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    let output = command.args(["--ignored", "--exact", "--nocapture", test]).env(IS_APART, "1").output().unwrap();
    let [said, complained] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    print!("{said}{complained}");
    assert!(output.status.success(), "see above");
    assert!(said.contains("1 passed"), "there is no test {test}");
}

fn play_with(name: &str, variant: &str, setup: Setup) {
    let scenario = Scenario::named(&name.replace('_', "-")).unwrap();
    let report = scenario.run(setup).unwrap();
    println!("{report}");
    if !report.passed() {
        let stem = Path::new(LEFT_BEHIND).join(format!("{}-{variant}", scenario.name));
        std::fs::write(stem.with_extension("html"), report.page()).unwrap();
        report.record.save(&stem.with_extension("record")).unwrap();
        panic!("see above, and {}.html and .record", stem.display());
    }
}

/// A lack of CPU is a fault too. It may cost time, but never a right answer, and the cluster must mend once it ends.
#[test]
#[ignore = "cargo xtask torture"]
fn kills_while_the_cluster_is_starved_of_cpu_for_a_while() {
    apart("kills_while_the_cluster_is_starved_of_cpu_for_a_while", || {
        let (allowed, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
        one.set((0..CpuSet::MAX_CPU).rfind(|&core| allowed.is_set(core)).unwrap());
        thread::spawn(move || {
            thread::sleep(Duration::from_secs(40));
            // A thread that begins meanwhile inherits its parent's cores.
            loop {
                give_cores(&allowed, &one);
                thread::sleep(Duration::from_secs(1));
            }
        });
        sched_setaffinity(None, &one).unwrap();
        play_with("kill", "starved", Setup::short(EDKV, 5));
    });
}

/// Moves every thread of this process and of its descendants that is held to `from` onto the cores `to`.
fn give_cores(to: &CpuSet, from: &CpuSet) {
    let numbers_in = |dir: String| {
        let entries = std::fs::read_dir(dir).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.parse::<i32>().ok())
    };
    let parent_of = |process: &i32| {
        let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
        status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
    };
    let is_ours = |&process: &i32| successors(Some(process), parent_of).any(|it| it == std::process::id() as i32);
    for process in numbers_in("/proc".to_owned()).filter(is_ours) {
        for task in numbers_in(format!("/proc/{process}/task")).map(rustix::process::Pid::from_raw) {
            if sched_getaffinity(task).is_ok_and(|cores| cores == *from) {
                _ = sched_setaffinity(task, to);
            }
        }
    }
}

macro_rules! scenarios {
    ($($name:ident),*) => {
        $(mod $name {
            #[test]
            #[ignore = "cargo xtask torture"]
            fn with_3_replicas() {
                super::play(stringify!($name), 3);
            }

            #[test]
            #[ignore = "cargo xtask torture"]
            fn with_5_replicas() {
                super::play(stringify!($name), 5);
            }
        })*

        #[test]
        fn every_scenario_has_a_test() {
            assert_eq!(scenario::ALL.each_ref().map(|scenario| scenario.name.replace('-', "_")), [$(stringify!($name)),*]);
        }
    };
}

macro_rules! variants {
    ($module:ident, $with:ident: $($name:ident),*) => {
        mod $module {
            $(#[test]
            #[ignore = "cargo xtask torture"]
            fn $name() {
                super::apart(concat!(stringify!($module), "::", stringify!($name)), || {
                    super::play_with(stringify!($name), stringify!($with), super::Setup::short(super::EDKV, 3).$with());
                });
            })*
        }
    };
}

// An undo, a replay, and a snapshot. `edkv torture --collections` runs all.
variants![with_collections, with_collections: zone_partition, kill_all, empty_disk];

// The upgrade that operators make next.
variants![with_one_version_to_go, with_one_version_to_go: upgrade, upgrade_crashes];

// One scenario for each way in which a replica loses, regains or hands over its state. `edkv torture --feed` runs all.
variants![
    with_the_feed, with_feed:
    sigterm,
    divergent_tail,
    pause,
    kill_all,
    slow_handovers,
    zone_partition,
    empty_disk,
    old_disk,
    interrupted_moves,
    recover
];

scenarios![
    sigterm,
    kill,
    death_notice,
    divergent_tail,
    pause,
    kill_all,
    billing,
    slow,
    slow_handovers,
    sick_leader,
    sick_node,
    partitions,
    sick_zone,
    zone_partition,
    no_majority,
    wrong_clocks,
    empty_disk,
    old_disk,
    damaged_log,
    full_disk,
    filling_disk,
    greedy,
    drain,
    interrupted_moves,
    replace,
    repair,
    home,
    split,
    upgrade,
    upgrade_crashes,
    certificates,
    backup,
    partial_backup,
    restore,
    recover
];

#[test]
#[ignore = "cargo xtask torture"]
fn load_and_check_run_apart_against_a_cluster_that_is_down_at_the_start_and_at_the_end() -> anyhow::Result<()> {
    let cluster = Cluster::prepare(Setup::short(EDKV, 3).cluster)?;
    let (record, faults) = (cluster.dir().join("run.record"), cluster.dir().join("faults.txt"));
    let start_all = || cluster.nodes().iter().try_for_each(|node| node.start());
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();

    let mut load = light_load(&cluster, &record).spawn()?;
    start_all()?;
    cluster.init(&[])?;
    wait_for_keys(&cluster)?;

    cluster.kill_all();
    let down = now();
    thread::sleep(Duration::from_millis(500));
    terminate(&load)?;
    // Longer than the client's timeout, so the read-back begins while the cluster is down.
    thread::sleep(Duration::from_secs(7));
    std::fs::write(&faults, format!("{down} {} no-majority every node is killed", now()))?;
    start_all()?;
    assert!(load.wait()?.success());

    let check = Command::new(EDKV).args(["torture", "check"]).arg(&record).arg("--faults").arg(&faults).output()?;
    assert!(check.status.success(), "{}", String::from_utf8_lossy(&check.stdout));
    assert!(std::fs::read_to_string(record.with_extension("html"))?.contains("every node is killed"));
    Ok(())
}

/// An `edkv torture load` that runs until it is terminated.
fn light_load(cluster: &Cluster, record: &Path) -> Command {
    let mut load = Command::new(EDKV);
    load.args(["torture", "load", "--puts=1000", "--charges=100", "--duration=10m"]).arg(record);
    load.arg("--cluster").arg(cluster.file_path()).stdout(Stdio::null());
    load
}

/// Runs [`light_load`], with extra `flags`, until the load has written some keys.
fn record_a_load(cluster: &Cluster, flags: impl FnOnce(&mut Command) -> &mut Command) -> anyhow::Result<Record> {
    let record = cluster.dir().join("run.record");
    let load = flags(&mut light_load(cluster, &record)).spawn()?;
    let written = wait_for_keys(cluster);
    terminate(&load)?;
    written?;
    assert!(load.wait_with_output()?.status.success());
    Record::open(&record)
}

#[test]
#[ignore = "cargo xtask torture"]
fn every_kind_of_client_gets_into_a_cluster_that_is_secured() -> anyhow::Result<()> {
    let cluster = Cluster::start(edkv_lab::Options { secure: true, ..Setup::short(EDKV, 3).cluster })?;
    cluster.wait_ready()?;
    let secrets = cluster.secrets().expect("it was asked for");
    let record = record_a_load(&cluster, |load| {
        load.arg("--password-file").arg(&secrets.password_file).arg("--tls-ca").arg(secrets.authority.certificate())
    })?;

    let got_in = |is_of_kind: fn(&Op) -> bool| record.ops().any(|op| is_of_kind(op) && op.succeeded());
    assert!(got_in(|op| matches!(op.caller, Caller::Tracker(_))));
    assert!(got_in(|op| matches!(op.caller, Caller::Pinned(_))));
    assert!(got_in(|op| matches!(op.caller, Caller::ReadBack)));
    assert!(Report::of(record).passed());
    Ok(())
}

#[test]
#[ignore = "cargo xtask torture"]
fn a_load_keeps_to_its_range_of_shards() -> anyhow::Result<()> {
    let cluster = Cluster::start(edkv_lab::Options { nodes_per_zone: 2, ..Setup::short(EDKV, 3).cluster })?;
    cluster.wait_ready()?;
    let record = record_a_load(&cluster, |load| load.arg("--shards=2-5"))?;

    let in_use = record.shards.iter().enumerate().filter(|(_, ops)| !ops.is_empty()).map(|(shard, _)| shard);
    assert_eq!(Vec::from_iter(in_use), [2, 3, 4, 5]);
    assert!(Report::of(record).passed());
    Ok(())
}

fn wait_for_keys(cluster: &Cluster) -> anyhow::Result<()> {
    edkv_lab::wait_for("the load to write", || {
        let keys: u64 = cluster.nodes()[0].status()?.replicas.iter().map(|replica| replica.keys).sum();
        anyhow::ensure!(keys > 1_000, "there are {keys} keys");
        Ok(())
    })
}

fn terminate(load: &Child) -> anyhow::Result<()> {
    Ok(rustix::process::kill_process(rustix::process::Pid::from_child(load), rustix::process::Signal::TERM)?)
}
