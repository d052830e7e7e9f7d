//! `edkv bench` from end to end, at a low rate. These tests check that the benchmark works, and never check a speed.

use std::collections::HashMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::time::SystemTime;

use edkv_cluster::Window;
use edkv_lab::{Options, Threads};

use crate::support::{EDKV, dir_in_memory, small, start, unhurried};

const GENTLE: &str = "--keys 2000 --puts 1000 --duration 2s --warm-up 0s --timeout 60s --connections 12";
/// The lease is long, so that a busy machine causes no failover.
const SMALL_CLUSTER: &str = "--start --shards 6 --threads 1 --lease 1500ms";

/// Runs the benchmark, which must succeed, and returns the output.
fn bench(flags: &str) -> String {
    let output = Command::new(EDKV).arg("bench").args(flags.split(' ')).output().unwrap();
    assert!(output.status.success(), "bench {flags}:\n{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// The figures in the last line.
fn figures(printed: &str) -> HashMap<String, f64> {
    let pairs = printed.lines().last().unwrap().strip_prefix("RESULT ").unwrap().split(' ');
    pairs.map(|pair| pair.split_once('=').unwrap()).map(|(name, value)| (name.into(), value.parse().unwrap())).collect()
}

#[test]
#[ignore = "cargo xtask compat"]
fn every_target_gets_the_same_requests_and_syncs_cross_zones() {
    let figures = figures(&bench(&format!("{GENTLE} {SMALL_CLUSTER} --target edkv,null,redis --rtt 20ms --large 5")));
    for target in ["edkv", "null", "redis"] {
        let figure = |name| figures[&format!("{target}.{name}")];
        assert_eq!((figure("wrong"), figure("misses")), (0.0, 0.0), "{target}");
        assert_eq!(figure("put_per_s"), figures["null.put_per_s"], "{target}");
        assert!(figure("large_get_per_s") > 0.0 && figure("rss_mib") > 0.0, "{target}");
    }
    assert!(figures["edkv.sync_p50_ms"] >= 20.0 && figures["redis.sync_max_ms"] >= 20.0, "{figures:?}");
}

#[test]
fn a_restart_costs_requests_and_clients_elsewhere_pay_the_round_trip() {
    let figures = figures(&bench(&format!("{GENTLE} {SMALL_CLUSTER} --driver plain --event restart --zone b")));
    assert!(figures["edkv.misses"] > 0.0 && figures["edkv.ready_after_s"] > 0.0, "{figures:?}");
    assert!(figures["edkv.cross_zone_put_p50_ms"] >= 4.0, "{figures:?}");
}

#[test]
fn a_repair_is_timed_and_the_dead_nodes_shards_are_counted_apart() {
    let figures =
        figures(&bench(&format!("{GENTLE} {SMALL_CLUSTER} --nodes-per-zone 2 --event repair --repair-after 3s")));
    assert!(figures["edkv.repaired_after_s"] > figures["edkv.ready_after_s"] + 1.0, "{figures:?}");
    assert!(figures["edkv.repaired_put_per_s"] > 0.0 && figures["edkv.put_per_s"] > 0.0, "{figures:?}");
}

#[test]
fn each_step_of_a_chain_of_faults_is_reported_and_a_hot_shard_is_counted_apart() {
    let load = "--keys 2000 --puts 1000 --hot-puts 500 --clients 20 --duration 6s --warm-up 0s --timeout 60s";
    let figures = figures(&bench(&format!("{load} {SMALL_CLUSTER} --faults 1s:die:a,3s:return:a0")));
    let figure = |name| figures[&format!("edkv.{name}")];
    assert!(figure("step1_struck_gap_ms") >= 1000.0, "nobody can lead until the lease has ended: {figures:?}");
    assert!(figure("step1_normal_after_s") >= 1.0 && figure("step2_others_put_p99_ms") > 0.0, "{figures:?}");
    assert!(figure("hot_put_per_s") > figure("put_per_s") + figure("struck_put_per_s"), "{figures:?}");
    assert!(figure("put_per_s") > 3.0 * figure("struck_put_per_s"), "{figures:?}");
}

#[test]
fn every_put_is_followed_to_its_change() {
    let figures = figures(&bench(&format!("{GENTLE} {SMALL_CLUSTER} --follow --large 5 --rtt 20ms")));
    let figure = |name| figures[&format!("edkv.{name}")];
    assert_eq!((figure("wrong"), figure("misses")), (0.0, 0.0));
    assert_eq!(figure("change_per_s"), figure("put_per_s") + figure("large_put_per_s"));
    assert!(figure("change_p50_ms") >= 20.0, "a change is shown only once it has crossed zones: {figures:?}");
}

/// The flood's rate counts only what is answered within the run, so the data is where no flush stalls.
#[test]
fn a_flood_is_counted_apart_from_the_client_that_is_timed() {
    let dir = dir_in_memory().unwrap();
    let figures = figures(&bench(&format!("{GENTLE} {SMALL_CLUSTER} --flood 5000 --data {}", dir.path().display())));
    assert!((900.0..1100.0).contains(&figures["edkv.put_per_s"]), "{figures:?}");
    assert!((4700.0..5300.0).contains(&figures["edkv.flood_per_s"]), "{figures:?}");
    assert_eq!((figures["edkv.wrong"], figures["edkv.misses"]), (0.0, 0.0), "{figures:?}");
}

/// Drivers move less often than they expire, so about half of them expire during the run.
///
/// A plain connection counts a refusal as a miss, so its cluster has a window that no stall of the machine fills.
#[test]
fn searches_are_checked_while_drivers_move_and_expire() {
    let cluster = start(Options { threads: Threads::Each(1), ..unhurried(small()) }).unwrap();
    let plain = format!("--addr {} --flat-out 2 --driver plain", cluster.node("a0").addresses().client);
    for (flags, searches) in [(format!("{SMALL_CLUSTER} --searches 500"), 400.0), (plain, 0.0)] {
        let figures = figures(&bench(&format!("{GENTLE} --dispatch --expiry 1500ms {flags}")));
        assert!(figures["edkv.search_per_s"] > searches && figures["edkv.drivers_per_search"] > 0.0, "{figures:?}");
        assert_eq!((figures["edkv.wrong"], figures["edkv.misses"]), (0.0, 0.0));
    }
}

/// The client takes `command` for a write. A search that was sent that way seemed to overtake the refused moves.
///
/// Through so small a window the moves need 200 commits within their timeout, so the data is where no flush stalls.
#[test]
fn searches_fail_no_move_that_a_full_window_has_refused() {
    let (window, memory) = (Window { entries: 5, ..Window::default() }, dir_in_memory().unwrap());
    let dir = Some(memory.path().to_owned());
    let cluster = start(Options { window, dir, threads: Threads::Each(1), ..small() }).unwrap();
    let address = cluster.node("a0").addresses().client;
    let flags = "--keys 200 --puts 1000 --duration 1s --warm-up 0s --timeout 60s --dispatch --searches 500";
    let printed = bench(&format!("{flags} --addr {address}"));
    let figures = figures(&printed);
    assert_eq!((figures["edkv.wrong"], figures["edkv.misses"]), (0.0, 0.0), "{printed}");
    let mut replicas = cluster.nodes().iter().flat_map(|node| node.status().unwrap().replicas);
    assert!(replicas.any(|replica| replica.backpressure > 0), "no window was full");
}

/// The checker's geometry is its own, so Redis's answers must pass too.
#[test]
#[ignore = "cargo xtask compat"]
fn redis_passes_the_check_of_searches() {
    let figures = figures(&bench(&format!("{GENTLE} {SMALL_CLUSTER} --dispatch --searches 100 --target redis")));
    assert!(figures["redis.drivers_per_search"] > 5.0 && figures["redis.misses"] == 0.0, "{figures:?}");
}

#[test]
fn parts_of_a_run_add_up_to_the_whole() {
    let cluster = start(small()).unwrap();
    let address = cluster.node("a0").addresses().client;
    let run_part = |zone| {
        let file = cluster.dir().join(format!("{zone}.json"));
        fs::write(&file, bench(&format!("{GENTLE} --addr {address} --zone {zone} --home-only --json"))).unwrap();
        file.display().to_string()
    };
    let figures = figures(&bench(&format!("merge {}", ["a", "b", "c"].map(run_part).join(" "))));
    assert!((900.0..1100.0).contains(&figures["edkv.put_per_s"]), "{figures:?}");
    assert!(!figures.contains_key("edkv.cross_zone_put_per_s"));
}

#[test]
fn parts_begin_when_told_and_their_hot_puts_and_expected_faults_are_merged() {
    let cluster = start(small()).unwrap();
    let address = cluster.node("a0").addresses().client;
    let mut parts = ["a", "b", "c"].map(|zone| {
        let file = cluster.dir().join(format!("{zone}.json"));
        let flags = format!("bench {GENTLE} --addr {address} --zone {zone} --home-only --json --hot-puts 500");
        let mut command = Command::new(EDKV);
        command.args(flags.split(' ')).args(["--begin-at", "-", "--expect-faults", "1s:die:b0"]);
        command.stdin(Stdio::piped()).stdout(fs::File::create(&file).unwrap()).stderr(Stdio::piped());
        (command.spawn().unwrap(), file.display().to_string())
    });
    for (part, _) in &mut parts {
        assert!(BufReader::new(part.stderr.as_mut().unwrap()).lines().any(|line| line.unwrap().starts_with("ready")));
    }
    let begin_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 6;
    parts.iter_mut().for_each(|(part, _)| writeln!(part.stdin.take().unwrap(), "{begin_at}").unwrap());
    let files = parts.map(|(part, file)| {
        let output = part.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert!(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() >= begin_at + 2);
        file
    });
    let [whole, of_b] = [files.join(" "), files[1].clone()].map(|files| figures(&bench(&format!("merge {files}"))));
    let [hot, struck, others] = ["hot_", "struck_", ""].map(|class| whole[&format!("edkv.{class}put_per_s")]);
    assert!((500.0..750.0).contains(&hot) && (900.0..1100.0).contains(&(hot + struck + others)), "{whole:?}");
    assert_eq!(whole["edkv.step1_struck_gap_ms"], of_b["edkv.step1_struck_gap_ms"]);
}

#[test]
fn a_sweep_draws_a_line_for_each_target() {
    let directory = dir_in_memory().unwrap();
    let (svg, data) = (directory.path().join("latency.svg"), directory.path().display());
    bench(&format!("sweep {GENTLE} {SMALL_CLUSTER} --rates 500 --data {data} --svg {}", svg.display()));
    let picture = fs::read_to_string(&svg).unwrap();
    assert!(picture.contains("edkv, through") && picture.contains("edkv with durable puts"), "{picture}");
    // Each of two runs has a mark in each of two panels: a dot, or a cross of two strokes if it was off the scale.
    let (dots, strokes) = (picture.matches("<circle").count(), picture.matches(r#"stroke-width="2" x1="#).count());
    assert!(dots >= 1 && dots + strokes / 2 == 4, "{picture}");
    // A run whose requests were missed gets a cross too, but its p99s are infinite.
    let table = fs::read_to_string(svg.with_extension("csv")).unwrap();
    let finite = |line: &str| line.rsplit(',').take(2).filter(|p99| p99.parse().is_ok_and(f64::is_finite)).count();
    assert_eq!(table.lines().map(finite).collect::<Vec<_>>(), [2, 2], "{table}");
}

/// Races `stores` under `shapes`, checks that every turn carried requests, and returns the output.
fn race(stores: &str, shapes: &str) -> String {
    let printed = bench(&format!(
        "race {stores} --shapes {shapes} --keys 20000 --shards 6 --rounds 1 --duration 300ms --no-pinning"
    ));
    let turns: Vec<_> = printed.lines().filter(|line| !line.starts_with("RATIO")).collect();
    assert_eq!(turns.len(), stores.split(' ').count() * shapes.split(',').count(), "{printed}");
    assert!(turns.iter().all(|turn| turn.contains("wrong 0") && !turn.contains("inf ns")), "{printed}");
    printed
}

/// A race floods every core, and its nodes have the default lease, so it runs apart from the other tests.
#[test]
#[ignore = "cargo xtask measure"]
fn edkv_and_redis_answer_every_shape_of_a_race_rightly() {
    let shapes = "plain+quiet,hot+sizes,get,px+multi+uneven+feed,hset+tls,geoadd+five";
    let printed = race(&format!("{EDKV} redis-server"), shapes);
    assert_eq!(printed.lines().rev().take_while(|line| line.starts_with("RATIO")).count(), 6, "{printed}");
}
