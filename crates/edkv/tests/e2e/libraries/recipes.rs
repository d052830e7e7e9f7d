//! Unmodified Redis libraries, each set up as in its recipe under `testing/compat`.
//!
//! Each library runs inside a small program, a [`Puppet`], that reads one request per line and answers with one line:
//!
//! | Request | What the program does |
//! |---|---|
//! | `set key value` | the library's own `set` |
//! | `count key` | adds 1 to a hash's field, in a `MULTI` |
//! | `watch key` | the library's own `WATCH` |
//! | `swap key value` | sets the key in the watch's `MULTI`, and says `won` if that commits |
//! | `peek key` | redis-rs only: gets the key in a plain pipeline |
//! | `burst key count` | redis-py and ioredis: sets the key to 1, 2, ... and gets it in one long pipeline, gets it again, and gives both values |
//! | `save key count` | ioredis only: sets the key to 1, 2, ... durably in one pipeline, and gets it |
//! | `race key value` | ioredis only: sets the key without awaiting that, and gets it |
//! | `flood key count` | ioredis only: adds 1 again and again, in calls, pipelines and transactions that it does not await, and says whether they ran in order, and how many succeeded |
//! | `overtake key` | ioredis only: sends commands whose key ioredis does not know behind puts that it does not await, and says which ran early |
//! | `chase key count` | node-redis only: adds 1 in each turn of the event loop, and answers as `flood` does |
//! | `follow key value` | node-redis only: sets the key without awaiting that, and gets it at once |
//! | `ping count` | node-redis only: makes that many `PING`s at once, and counts the answers |
//! | `hurry key count` | node-redis only: sets the key that often at once, with a deadline, and counts the failures and the distinct errors |
//! | `mingle key` | node-redis only: sends writes of each kind together with puts, and says which ran early or late |
//! | `leave key` | node-redis only: sets the key to `old` and `new` without awaiting that, and closes the client |
//! | `duplicate [option]` | ioredis and node-redis: goes on with the library's own copy of its client. ioredis turns the option on |
//! | `stock` | redis-py, ioredis and node-redis: goes on without the recipe's `connect` |
//! | `bill key` | the recipe: says `read VALUE` after each get, or `read nothing` if the get fails, and then `charged VALUE` |
//! | `bill key other` | redis-py only: the same, with an `MGET` of both keys |
//! | `find pattern` | counts the keys that match, on all the nodes that the library takes for masters |
//! | `scan pattern` | redis-py, ioredis and node-redis: the same, always with `SCAN` |
//! | `refresh` | ioredis only: reads the list of masters again |
//! | `piped command ...` | redis-py only: sends the command in a pipeline |
//! | `tally key` | redis-py only: adds 1 to the key and syncs, in one pipeline |
//! | `renew key value` | redis-py only: `FLUSHALL` and then sets the key, in one pipeline, and gets it afterwards |
//! | `size` | redis-py only: the library's own `dbsize` |
//! | `haul key` | redis-py only: adds 1 to the key, in a pipeline with 64 MB of replies and then 60 MB of requests |
//! | `cover key other` | redis-py only: sets the key and syncs the other in one pipeline, and gives both receipts |
//! | `owner key` | redis-py only: the nodes that `CLUSTER SHARDS` gives for the key |
//! | anything else | sends it as a command |

#[path = "../../../../../testing/compat/recipes/redis_rs.rs"]
pub(crate) mod recipe;

use std::io::{BufRead, BufReader, Lines, PipeReader, PipeWriter, Write, pipe};
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use edkv_cluster::{AdminOp, Window};
use edkv_lab::{Authority, Cluster, Flushes, Options, wait_for, wait_until};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, Receipt, key_for_shard};
use redis::{AsyncCommands, RedisResult};

use crate::libraries::lists_of_masters::move_every_lead;
use crate::recovery::cluster_identity::delete_member_files;
use crate::support::{
    Process, ROOT, Records, Router, address, bulk, dir_in_memory, holds_within, impatient, is_refusal, led_by_a0,
    losing, small, start, unhurried,
};
use crate::tools::init::start_empty;

type Connect = fn(&Cluster) -> Result<Puppet>;

const LIBRARIES: [(&str, Connect); 4] = [
    ("redis-py", Puppet::redis_py),
    ("ioredis", Puppet::ioredis),
    ("node-redis", Puppet::node_redis),
    ("redis-rs", Puppet::redis_rs),
];

#[test]
#[ignore = "cargo xtask compat"]
fn redis_py_comes_through_a_handover_and_a_crash() -> Result<()> {
    try_out(Puppet::redis_py)
}

#[test]
#[ignore = "cargo xtask compat"]
fn ioredis_comes_through_a_handover_and_a_crash() -> Result<()> {
    try_out(Puppet::ioredis)
}

#[test]
#[ignore = "cargo xtask compat"]
fn node_redis_comes_through_a_handover_and_a_crash() -> Result<()> {
    try_out(Puppet::node_redis)
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_rs_comes_through_a_handover_and_a_crash() -> Result<()> {
    try_out(Puppet::redis_rs)
}

/// Each library keeps the connection on which `a0` has redirected it, and must show that it has read that reply.
#[test]
#[ignore = "cargo xtask compat"]
fn every_library_follows_a_lead_that_comes_back() -> Result<()> {
    let cluster = start(Options { shards: 2, ..losing() })?;
    let phpredis: Connect = |cluster| Puppet::script(cluster, "php", &["puppet.php", "RedisCluster"]);
    let mut cases = vec![(phpredis, "set", " 1", "true")];
    cases.extend(LIBRARIES.iter().flat_map(|&(_, it)| [(it, "set", " 1", "OK"), (it, "count", "", "1")]));
    cases.extend(LIBRARIES[..2].iter().map(|&(_, connect)| (connect, "burst", " 40", "40 40")));
    let mut puppets = cases.iter().map(|(connect, ..)| connect(&cluster)).collect::<Result<Vec<_>>>()?;
    for zone in ["b", "a"] {
        puppets.iter_mut().try_for_each(|puppet| ask_until_answered(puppet, "set b 1").map(drop))?;
        crate::libraries::holding::order::settle_lead(&cluster, zone)?;
    }
    for (number, (puppet, (_, order, rest, expected))) in puppets.iter_mut().zip(cases).enumerate() {
        puppet.expect(&format!("{order} {{b}}{number}{rest}"), expected)?;
    }
    Ok(())
}

/// A handover can fall in the middle of a pipeline. redis-rs sends all of a pipeline again if any part is refused.
#[test]
#[ignore = "cargo xtask compat"]
fn redis_rs_applies_a_pipeline_once_through_handovers() -> Result<()> {
    const LENGTH: u64 = 500;
    let cluster = start(Options { shards: 1, ..losing() })?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut redis = runtime.block_on(recipe::connect(&address(&cluster, "b0"), &id_of(&cluster)?, None, None))?;
    let (mut pipeline, mut counted) = (redis::pipe(), 0);
    (0..LENGTH).for_each(|_| _ = pipeline.incr("trips", 1));
    thread::scope(|scope| {
        let handovers = scope.spawn(|| {
            ["b", "c", "a"].into_iter().cycle().take(6).try_for_each(|zone| {
                let mut home = Process(cluster.tool(&["home", zone, "--shards", "0"])?.spawn()?);
                ensure!(home.wait_for_exit()?.success(), "edkv home failed");
                Ok(())
            })
        });
        while !handovers.is_finished() {
            let counts: Vec<u64> = runtime.block_on(pipeline.query_async(&mut redis))?;
            let is_right = counts.iter().copied().eq(counted + 1..=counted + LENGTH);
            ensure!(is_right, "after {counted}, {LENGTH} increments gave {:?}", counts.last());
            counted += LENGTH;
        }
        handovers.join().expect("it returns its errors")
    })
}

/// These libraries send only the refused commands again. If the window opens in the middle of a pipeline, the rest must
/// not overtake them. On a busy machine the stalls may miss a bug, but cannot fail wrongly.
#[test]
#[ignore = "cargo xtask compat"]
fn a_pipeline_keeps_its_order_through_a_full_window() -> Result<()> {
    let options = losing();
    let cluster = start(Options { shards: 1, window: Window { entries: 20, ..options.window }, ..options })?;
    let mut wrong = Vec::new();
    for (name, connect) in &LIBRARIES[..2] {
        let mut puppet = connect(&cluster)?;
        for stall in [250, 300, 350, 450, 550, 650] {
            wait_for("a pipeline to succeed", || puppet.expect("burst fare 3", "3 3"))?;
            cluster.change_network(|network| network.isolate(&["a0"]));
            writeln!(puppet.orders, "burst fare 200")?;
            thread::sleep(Duration::from_millis(stall));
            cluster.heal();
            let said = puppet.hear()?;
            if said != "200 200" && !said.starts_with("error") {
                wrong.push(format!("{name} said {said:?} after {stall} ms"));
            }
        }
    }
    ensure!(wrong.is_empty(), "{wrong:#?}");
    Ok(())
}

/// redis-py sends the refused commands again one by one, goes on after one has got `CLUSTERDOWN`, and comes back to that
/// one last. On a busy machine this may miss a bug.
#[test]
#[ignore = "cargo xtask compat"]
fn a_redis_py_pipeline_keeps_its_order_through_a_time_with_no_leader() -> Result<()> {
    let said = burst_with_no_leader(Puppet::redis_py)?;
    ensure!(said == "40 40" || said.starts_with("error"), "redis-py said {said:?}");
    Ok(())
}

/// The two keys are in different shards, of which one moves.
#[test]
#[ignore = "cargo xtask compat"]
fn a_redis_py_pipeline_over_two_shards_finds_the_next_leader() -> Result<()> {
    let cluster = start(Options { shards: 2, ..losing() })?;
    let mut puppet = Puppet::redis_py(&cluster)?;
    puppet.expect("exists a b", "0")?;
    move_lead(&cluster, "b")?;
    wait_for("a pipeline to succeed", || puppet.expect("exists a b", "0"))
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_redis_py_command_over_two_shards_is_finished_where_one_has_moved() -> Result<()> {
    ["piped EXISTS a b", "piped TOUCH a b"].into_iter().try_for_each(|order| after_a_handover(order, "2"))
}

/// The library knows only of the master that has kept the other shard.
#[test]
#[ignore = "cargo xtask compat"]
fn the_redis_py_recipe_counts_the_keys_of_a_shard_that_has_moved() -> Result<()> {
    ["piped DBSIZE", "size", "find *"].into_iter().try_for_each(|order| after_a_handover(order, "2"))
}

/// The libraries get their lists from `b0`: the first three while it leads every shard, and the others once it is cut off.
#[test]
#[ignore = "cargo xtask compat"]
fn a_stock_library_s_scan_finds_every_key_or_fails_whatever_its_list_of_masters() -> Result<()> {
    let cluster = start(unhurried(Options { shards: 24, ..led_by_a0() }))?;
    Router::new(&cluster).save(&Records::small(0..500))?;
    let stock = |&(_, connect): &(&str, Connect)| {
        let mut puppet = connect(&cluster)?;
        puppet.expect("stock", "OK")?;
        wait_for("a put", || puppet.expect("set fare 1", "OK")).map(|()| puppet)
    };
    move_every_lead(&cluster, "b0")?;
    let mut puppets = LIBRARIES[..3].iter().map(stock).collect::<Result<Vec<_>>>()?;

    cluster.change_network(|network| network.isolate(&["b0"]));
    wait_until(
        "the failovers",
        || Ok(cluster.node("a0").serving()?.len() + cluster.node("c0").serving()?.len() == 24),
    )?;
    for library in &LIBRARIES[..3] {
        let mut puppet = stock(library)?;
        let said = puppet.ask("scan record:*")?;
        ensure!(said == "500" || said.starts_with("error"), "{} said {said:?}", library.0);
        puppets.push(puppet);
    }

    cluster.node("b0").kill();
    cluster.heal();
    move_every_lead(&cluster, "a0")?;
    cluster.node("b0").start().and_then(|()| cluster.wait_ready())?;
    for (puppet, (name, _)) in puppets.iter_mut().zip(LIBRARIES[..3].iter().cycle()) {
        // For the fault that the next test shows.
        if *name == "ioredis" {
            wait_for("a new list", || puppet.expect("refresh", "OK"))?;
        }
        assert_eq!(wait_for("a scan", || Ok(puppet.ask("scan record:*")?.parse::<usize>()?))?, 500, "{name}");
    }
    Ok(())
}

/// No node gets any command, so none can prevent this.
#[test]
#[ignore = "cargo xtask compat"]
#[should_panic(expected = "known issue: ioredis has dropped a master")]
fn ioredis_still_scans_a_master_whose_connection_has_closed() {
    let said = || {
        let cluster = start(Options { shards: 1, ..led_by_a0() })?;
        let mut puppet = Puppet::ioredis(&cluster)?;
        ["stock", "set fare 1"].into_iter().try_for_each(|order| puppet.expect(order, "OK"))?;
        cluster.node("a0").stop()?;
        cluster.node("a0").start().and_then(|()| cluster.wait_ready())?;
        puppet.ask("scan *")
    };
    assert!(said().unwrap() != "0", "known issue: ioredis has dropped a master");
}

#[test]
#[ignore = "cargo xtask compat"]
fn stock_redis_py_still_scans_a_master_that_has_lost_one_shard_to_a_replica() -> Result<()> {
    let cluster = start(Options { shards: 2, ..losing() })?;
    let mut puppet = Puppet::redis_py(&cluster)?;
    puppet.expect("stock", "OK")?;
    move_lead(&cluster, "b")?;
    ["set a 1", "set b 2"].into_iter().try_for_each(|order| puppet.expect(order, "OK"))?;
    puppet.expect("scan *", "2")
}

/// Gives redis-py its first order since one of two shards has moved. Each shard holds one key.
fn after_a_handover(order: &str, expected: &str) -> Result<()> {
    let cluster = start(Options { shards: 2, ..losing() })?;
    let mut puppet = Puppet::redis_py(&cluster)?;
    ["set a 1", "set b 2"].into_iter().try_for_each(|order| puppet.expect(order, "OK"))?;
    move_lead(&cluster, "b")?;
    wait_until("every node to know the leader", || {
        let leaders = cluster.nodes().iter().map(|node| Ok(node.shards()?.remove(0).leader));
        Ok(leaders.collect::<Result<Vec<_>>>()?.iter().all(|leader| leader.as_deref() == Some("b0")))
    })?;
    puppet.expect(order, expected)
}

fn burst_with_no_leader(connect: Connect) -> Result<String> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let (mut puppet, mut probe) = (connect(&cluster)?, impatient(cluster.node("a0"))?);
    wait_for("a pipeline to succeed", || puppet.expect("burst fare 3", "3 3"))?;
    ["b0", "c0"].into_iter().for_each(|node| cluster.change_network(|network| network.isolate(&[node])));
    wait_until("the leader to step down", || {
        Ok(matches!(probe.call(&["GET", "fare"])?, Reply::Error(error) if !matches!(error, ErrorReply::TryAgain(_))))
    })?;
    writeln!(puppet.orders, "burst fare 40")?;
    thread::sleep(Duration::from_secs(1));
    cluster.heal();
    puppet.hear()
}

/// Each put takes a round trip, and together they outlast the recipe's timeout for one command.
#[test]
#[ignore = "cargo xtask compat"]
fn an_ioredis_command_does_not_time_out_while_it_waits_to_be_sent_again() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    cluster.change_network(|network| {
        ["a", "c"].into_iter().for_each(|zone| network.set_round_trip("b", zone, Duration::from_millis(100)))
    });
    let mut puppet = Puppet::ioredis(&cluster)?;
    puppet.expect("set fare 0", "OK")?;
    move_lead(&cluster, "b")?;
    puppet.expect("save fare 40", "40")
}

#[test]
#[ignore = "cargo xtask compat"]
fn ioredis_keeps_a_watch_without_its_recipe() {
    let said = || -> Result<String> {
        let cluster = start(Options { shards: 1, ..losing() })?;
        let mut puppet = Puppet::ioredis(&cluster)?;
        ["stock", "set seat free", "watch seat"].into_iter().try_for_each(|order| puppet.expect(order, "OK"))?;
        move_lead(&cluster, "b")?;
        Router::new(&cluster).call(&["SET", "seat", "rival"])?;
        wait_for("the next leader", || puppet.expect("GET seat", "rival"))?;
        puppet.ask("swap seat mine")
    };
    assert!(said().unwrap() != "won", "the transaction commits unchecked");
}

#[test]
#[ignore = "cargo xtask compat"]
fn valkey_glide_keeps_a_watch() {
    let script = "
import sys
from glide_sync import *
Logger.set_logger_config(LogLevel.OFF)
seeds = [NodeAddress(sys.argv[1], int(sys.argv[2]))]
glide = GlideClusterClient.create(GlideClusterClientConfiguration(seeds, request_timeout=60_000))
orders = {
    'watch': lambda: glide.watch(['seat']),
    'get': lambda: glide.get('seat').decode(),
    'swap': lambda: glide.exec(ClusterBatch(True).set('seat', 'mine'), True) and 'won',
}
for line in sys.stdin:
    try:
        print(orders[line.strip()](), flush=True)
    except GlideError as error:
        print('error', repr(error), flush=True)
";
    let commits = || -> Result<bool> {
        let cluster = start(Options { shards: 1, ..losing() })?;
        let mut puppet = Puppet::script(&cluster, "python3", &["-c", script])?;
        // Until the library has mended its map, it sends the transaction to the old leader, which aborts it.
        for zone in ["b", "c", "a"].into_iter().cycle().take(30) {
            wait_for("a watch", || puppet.expect("watch", "OK"))?;
            move_lead(&cluster, zone)?;
            Router::new(&cluster).call(&["SET", "seat", "rival"])?;
            wait_for("the next leader", || puppet.expect("get", "rival"))?;
            // Only the next leader says that the watch was lost.
            let said = puppet.ask("swap")?;
            if said == "won" || said.contains("a WATCH on its slot was lost") {
                return Ok(said == "won");
            }
        }
        Ok(false)
    };
    assert!(!commits().unwrap(), "the transaction commits unchecked");
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_py_keeps_a_pipeline_in_order_without_its_recipe() {
    let is_reordered = || -> Result<bool> {
        for _ in 0..10 {
            let said = burst_with_no_leader(|cluster| {
                let mut puppet = Puppet::redis_py(cluster)?;
                puppet.expect("stock", "OK").map(|()| puppet)
            })?;
            if said != "40 40" && !said.starts_with("error") {
                return Ok(true);
            }
        }
        Ok(false)
    };
    assert!(!is_reordered().unwrap(), "the pipeline is reordered");
}

#[test]
#[ignore = "cargo xtask compat"]
fn ioredis_keeps_calls_in_order_that_are_not_awaited() {
    let said = || -> Result<String> {
        let cluster = start(Options { shards: 1, window: Window { entries: 20, ..losing().window }, ..losing() })?;
        let (mut puppet, mut filler) = (Puppet::ioredis(&cluster)?, impatient(cluster.node("a0"))?);
        puppet.expect("set fare old", "OK")?;
        cluster.change_network(|network| network.isolate(&["a0"]));
        while !is_refusal(&filler.call(&["SET", "other", "1"])?) {}
        puppet.ask("race fare new")
    };
    assert!(said().unwrap() != "old", "the get overtakes the put");
}

#[test]
#[ignore = "cargo xtask compat"]
fn ioredis_keeps_commands_whose_key_it_does_not_know_behind_earlier_calls() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let mut puppet = Puppet::ioredis(&cluster)?;
    assert_eq!(ask_until_answered(&mut puppet, "overtake fare")?, "nothing");
    Ok(())
}

/// On a busy machine the stalls may miss a bug, but cannot fail wrongly.
#[test]
#[ignore = "cargo xtask compat"]
fn ioredis_keeps_calls_pipelines_and_transactions_in_order_through_a_full_window() -> Result<()> {
    let cluster = start(Options { shards: 1, window: Window { entries: 20, ..losing().window }, ..losing() })?;
    let mut puppet = Puppet::ioredis(&cluster)?;
    for stall in [600, 750, 900] {
        wait_for("every call to succeed", || puppet.expect("flood trips 10", "in order 10"))?;
        cluster.change_network(|network| network.isolate(&["a0"]));
        writeln!(puppet.orders, "flood trips 150")?;
        thread::sleep(Duration::from_millis(stall));
        cluster.heal();
        let said = puppet.hear()?;
        ensure!(said.starts_with("in order"), "ioredis said {said:?} after {stall} ms");
    }
    Ok(())
}

/// With that option, ioredis would keep the puts in a queue of its own, which the recipe does not see.
#[test]
#[ignore = "cargo xtask compat"]
fn ioredis_keeps_calls_in_order_although_auto_pipelining_is_asked_for() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut puppet = Puppet::ioredis(&cluster)?;
    puppet.expect("duplicate enableAutoPipelining", "OK")?;
    assert_eq!(ask_until_answered(&mut puppet, "overtake fare")?, "nothing");
    Ok(())
}

/// The first calls get `MOVED`, and wait for a new map. Later ones could go straight to the next leader.
#[test]
#[ignore = "cargo xtask compat"]
fn node_redis_keeps_calls_in_order_through_a_handover() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut puppet = Puppet::node_redis(&cluster)?;
    for zone in ["b", "c", "a"] {
        ask_until_answered(&mut puppet, "set trips 0")?;
        move_lead(&cluster, zone)?;
        let said = puppet.ask("chase trips 2000")?;
        ensure!(said.starts_with("in order"), "node-redis said {said:?}");
    }
    Ok(())
}

/// Or a queue of calls on one key would be refused one by one, long after their callers had given up.
#[test]
#[ignore = "cargo xtask compat"]
fn a_node_redis_call_fails_with_the_refused_one_that_it_waits_for() -> Result<()> {
    let cluster =
        start(Options { shards: 1, replicas: 1, window: Window { entries: 20, ..losing().window }, ..losing() })?;
    let mut puppet = Puppet::seeded(&cluster, "a0", "node", &["puppet.js", "node-redis", ""])?;
    ask_until_answered(&mut puppet, "set fare old")?;
    let mut filler = impatient(cluster.node("a0"))?;
    filler.call(&["ED.SYNC", "fare", "WHOLE", "TIMEOUT", "60000"])?;
    cluster.node("a0").set_flushes(Flushes::Hung)?;
    while !is_refusal(&filler.call(&["SET", "other", "1"])?) {}
    let said = puppet.ask("follow fare new")?;
    ensure!(said.starts_with("error") && said.contains("CLUSTERDOWN"), "node-redis said {said:?}");
    wait_for("a get by itself", || puppet.expect("GET fare", "old"))
}

/// Or the last call of a queue would wait for the sum of all the deadlines.
#[test]
#[ignore = "cargo xtask compat"]
fn node_redis_calls_fail_with_the_unanswered_one_that_they_wait_for() -> Result<()> {
    let cluster = start(Options { shards: 1, replicas: 1, ..losing() })?;
    let mut puppet = Puppet::seeded(&cluster, "a0", "node", &["puppet.js", "node-redis", ""])?;
    ask_until_answered(&mut puppet, "set fare old")?;
    cluster.node("a0").pause();
    let said = puppet.ask("hurry fare 20")?;
    cluster.node("a0").resume();
    assert_eq!(said, "20 failed, 1 timed out");
    Ok(())
}

/// If each kept a list of all the earlier ones, they would need over 1 GB.
#[test]
#[ignore = "cargo xtask compat"]
fn many_node_redis_calls_without_a_key_fit_in_a_small_heap() -> Result<()> {
    let cluster = start(Options { shards: 1, replicas: 1, ..losing() })?;
    let args = ["--max-old-space-size=200", "puppet.js", "node-redis", ""];
    assert_eq!(ask_until_answered(&mut Puppet::seeded(&cluster, "a0", "node", &args)?, "ping 5000")?, "5000");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn node_redis_keeps_calls_of_every_kind_in_order() -> Result<()> {
    let cluster = start(Options { shards: 1, replicas: 1, ..losing() })?;
    let mut puppet = Puppet::seeded(&cluster, "a0", "node", &["puppet.js", "node-redis", "fares:"])?;
    assert_eq!(ask_until_answered(&mut puppet, "mingle trip")?, "nothing");
    puppet.expect("duplicate", "OK")?;
    assert_eq!(ask_until_answered(&mut puppet, "mingle trip")?, "nothing");
    puppet.expect("leave trip", "OK")?;
    assert_eq!(cluster.node("a0").connect()?.call(&["GET", "fares:trip"])?, bulk("new"));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
#[should_panic(expected = "known issue: the calls are reordered")]
fn node_redis_keeps_calls_in_order_without_its_recipe() {
    let said = || -> Result<String> {
        let cluster = start(Options { shards: 1, replicas: 1, ..losing() })?;
        let mut puppet = Puppet::seeded(&cluster, "a0", "node", &["puppet.js", "node-redis", ""])?;
        puppet.expect("stock", "OK")?;
        ask_until_answered(&mut puppet, "mingle trip")
    };
    assert!(said().unwrap() == "nothing", "known issue: the calls are reordered");
}

/// The first answer that is not an error.
fn ask_until_answered(puppet: &mut Puppet, order: &str) -> Result<String> {
    wait_for("every call to succeed", || {
        let said = puppet.ask(order)?;
        ensure!(!said.starts_with("error"), "{said}");
        Ok(said)
    })
}

/// The hung flush stands for anything that keeps the reply from the library until its connection breaks.
#[test]
#[ignore = "cargo xtask compat"]
#[should_panic(expected = "known issue: the write is applied twice")]
fn redis_py_applies_a_write_once_although_its_connection_breaks() {
    let is_repeated = || -> Result<bool> {
        let cluster = start(Options { shards: 1, replicas: 1, ..losing() })?;
        let (node, mut puppet) = (cluster.node("a0"), Puppet::seeded(&cluster, "a0", "python3", &["puppet.py"])?);
        let mut other = node.connect()?;
        node.set_flushes(Flushes::Hung)?;
        writeln!(puppet.orders, "ED.SET seat mine DURABLE")?;
        wait_until("the write", || Ok(other.call(&["DEL", "seat"])? == Reply::Int(1)))?;
        other.call(&["CLIENT", "KILL", "TYPE", "normal"])?;
        Ok(holds_within(60, || Ok(other.call(&["EXISTS", "seat"])? == Reply::Int(1))))
    };
    assert!(!is_repeated().unwrap(), "known issue: the write is applied twice");
}

pub(crate) fn move_lead(cluster: &Cluster, zone: &str) -> Result<()> {
    cluster.admin(&AdminOp::Home { shards: vec![0], zone: zone.to_owned() })?;
    wait_until("the handover", || Ok(cluster.wait_for_leader(0)?.id().starts_with(zone)))
}

/// A watch lives in the old leader's connection, so its transaction must not commit on another.
#[test]
#[ignore = "cargo xtask compat"]
fn no_library_commits_a_watched_transaction_under_the_next_leader() -> Result<()> {
    let cluster = start(Options { shards: 1, secure: true, ..losing() })?;
    let mut zones = ["b", "c", "a"].into_iter().cycle();
    let mut wrong = Vec::new();
    for (name, connect) in LIBRARIES {
        let mut puppet = connect(&cluster)?;
        // A command in between tells the library of the new leader, which then gets the transaction at once.
        for knows_leader in [false, true] {
            wait_for(&format!("{name} to win an unopposed swap"), || {
                puppet.expect("set seat free", "OK")?;
                puppet.expect("watch seat", "OK")?;
                puppet.expect("swap seat held", "won")
            })?;
            puppet.expect("watch seat", "OK").context(name)?;
            let zone = zones.next().expect("it is a cycle");
            cluster.admin(&AdminOp::Home { shards: vec![0], zone: zone.to_owned() })?;
            wait_until("the handover", || Ok(cluster.wait_for_leader(0)?.id().starts_with(zone)))?;
            Router::new(&cluster).call(&["SET", "seat", "rival"])?;
            if knows_leader {
                puppet.expect("GET seat", "rival").context(name)?;
            }
            let said = puppet.ask("swap seat mine")?;
            if said == "won" || puppet.ask("GET seat")? != "rival" {
                wrong.push(format!("{name} said {said:?}, with knows_leader = {knows_leader}"));
            }
        }
    }
    ensure!(wrong.is_empty(), "{wrong:#?}");
    Ok(())
}

/// The recipe sends a plain pipeline as a transaction, and an `EXEC` ends the watches of its connection.
#[test]
#[ignore = "cargo xtask compat"]
fn a_redis_rs_pipeline_does_not_end_a_watch() -> Result<()> {
    let cluster = start(losing())?;
    let mut puppet = Puppet::redis_rs(&cluster)?;
    puppet.expect("set seat free", "OK")?;
    puppet.expect("watch seat", "OK")?;
    puppet.expect("peek seat", "free")?;
    Router::new(&cluster).call(&["SET", "seat", "rival"])?;
    puppet.expect("swap seat mine", "aborted")
}

/// Inside the recipe's own transaction such a command would fail, and the rest would still be applied.
#[test]
#[ignore = "cargo xtask compat"]
fn a_redis_rs_pipeline_with_a_command_of_transactions_applies_nothing() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut redis = runtime.block_on(recipe::connect(&address(&cluster, "b0"), &id_of(&cluster)?, None, None))?;
    for pipeline in [
        redis::pipe().cmd("multi").set("seat", "mine").cmd("exec"),
        redis::pipe().cmd("WATCH").arg("seat").set("seat", "mine"),
        redis::pipe().atomic().cmd("WATCH").arg("seat").set("seat", "mine"),
    ] {
        assert!(runtime.block_on(pipeline.exec_async(&mut redis)).is_err());
        assert_eq!(Router::new(&cluster).call(&["GET", "seat"])?, Reply::Nil);
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn no_library_writes_to_another_cluster_at_the_same_addresses() -> Result<()> {
    let phpredis: Connect = |cluster| Puppet::script(cluster, "php", &["puppet.php", "RedisCluster"]);
    for (name, connect) in LIBRARIES.into_iter().chain([("phpredis", phpredis)]) {
        let cluster = start(Options { shards: 1, ..led_by_a0() })?;
        let mut puppet = connect(&cluster)?;
        ask_until_answered(&mut puppet, "set trip booked").context(name)?;
        start_empty(&cluster).and_then(|()| delete_member_files(&cluster))?;
        cluster.init(&[])?;
        // Some libraries try for ever, so no answer is awaited.
        (0..3).try_for_each(|_| writeln!(puppet.orders, "set trip paid"))?;
        let is_refused = || Ok(cluster.nodes().iter().any(|node| node.log().contains("and does not know")));
        wait_until(&format!("{name} to be refused"), is_refused)?;
        let has_written = || Ok(Router::new(&cluster).call(&["EXISTS", "trip"])? == Reply::Int(1));
        ensure!(!holds_within(1, has_written), "{name} has written to the other cluster");
    }
    Ok(())
}

/// A frozen node closes no connection.
#[test]
#[ignore = "cargo xtask compat"]
fn libraries_leave_a_leader_that_has_frozen() -> Result<()> {
    let cluster = start(small())?;
    let key = key_for_shard(0, cluster.file().shards);
    let put = |puppet: &mut Puppet| puppet.expect(&format!("set {key} amsterdam"), "OK");
    let mut puppets = [Puppet::redis_py(&cluster)?, Puppet::ioredis(&cluster)?, Puppet::redis_rs(&cluster)?];
    puppets.iter_mut().try_for_each(put)?;
    cluster.wait_for_leader(0)?.pause();
    for (puppet, name) in puppets.iter_mut().zip(["redis-py", "ioredis", "redis-rs"]) {
        wait_for(&format!("{name} to find the next leader"), || put(puppet))?;
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn node_redis_leaves_a_leader_that_has_frozen() {
    let has_left = || -> Result<bool> {
        let cluster = start(Options { shards: 1, ..led_by_a0() })?;
        let mut puppet = Puppet::node_redis(&cluster)?;
        puppet.expect("set driver:17 amsterdam", "OK")?;
        ensure!(cluster.wait_for_leader(0)?.id() == "a0");
        cluster.node("a0").pause();
        let serves = |id| cluster.node(id).serving().is_ok_and(|shards| !shards.is_empty());
        wait_until("the next leader", || Ok(serves("b0") || serves("c0")))?;
        let _process = puppet._process.take();
        let putting = thread::spawn(move || while puppet.ask("set driver:17 paris").is_ok_and(|it| it != "OK") {});
        Ok(holds_within(10, || Ok(putting.is_finished())))
    };
    assert!(has_left().unwrap(), "node-redis stays with the frozen leader");
}

/// Every node here leads some shards and follows the others. A library that treated a node as a replica would skip that
/// node's keys.
#[test]
#[ignore = "cargo xtask compat"]
fn every_library_finds_the_keys_of_every_node() -> Result<()> {
    let cluster = start(unhurried(small()))?;
    Router::new(&cluster).save(&Records::small(0..100))?;
    LIBRARIES.into_iter().try_for_each(|(name, connect)| {
        let mut puppet = connect(&cluster)?;
        // ioredis learns of the nodes only when it is first given a command.
        puppet
            .expect("set driver:17 amsterdam", "OK")
            .and_then(|()| puppet.expect("find record:*", "100"))
            .context(name)
    })
}

/// The library sends `DBSIZE` and `KEYS` to every master, whatever words follow, and adds up the replies.
#[test]
#[ignore = "cargo xtask compat"]
fn valkey_glide_counts_each_key_of_the_whole_cluster_once() -> Result<()> {
    let script = "
import sys
from glide_sync import *
Logger.set_logger_config(LogLevel.OFF)
seeds = [NodeAddress(sys.argv[1], int(sys.argv[2]))]
glide = GlideClusterClient.create(GlideClusterClientConfiguration(seeds, request_timeout=60_000))
for line in sys.stdin:
    reply = glide.custom_command(line.split())
    print(len(reply) if isinstance(reply, list) else reply, flush=True)
";
    let cluster = start(unhurried(small()))?;
    Router::new(&cluster).save(&Records::small(0..100))?;
    let mut puppet = Puppet::script(&cluster, "python3", &["-c", script])?;
    ["ED.DBSIZE", "ED.KEYS *"].into_iter().try_for_each(|command| puppet.expect(command, "100"))
}

#[test]
#[ignore = "cargo xtask compat"]
fn no_recipe_repeats_a_read_that_cannot_succeed() -> Result<()> {
    let cluster = start(unhurried(small()))?;
    LIBRARIES.into_iter().try_for_each(|(name, connect)| {
        let mut puppet = connect(&cluster)?;
        puppet.expect(&format!("count {name}"), "1")?;
        puppet.expect(&format!("bill {name}"), "read nothing").context(name)?;
        let said = puppet.hear()?;
        ensure!(said.starts_with("error") && said.contains("WRONGTYPE"), "{name} went on with {said:?}");
        Ok(())
    })
}

/// redis-py itself rejects keys of two slots, with the same exception that it raises when no node can be reached.
#[test]
#[ignore = "cargo xtask compat"]
fn the_redis_py_recipe_gives_up_a_read_that_the_library_refuses() -> Result<()> {
    let cluster = start(small())?;
    let mut puppet = Puppet::redis_py(&cluster)?;
    puppet.expect("bill trip:1 trip:2", "read nothing")?;
    let said = [puppet.hear()?, puppet.hear()?];
    ensure!(said[0] == "read nothing" && said[1].starts_with("error") && said[1].contains("slot"), "{said:?}");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_redis_py_recipe_trusts_no_authority_of_the_system() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    let secrets = cluster.secrets().context("it is secure")?;
    let (own, other) =
        (secrets.authority.certificate(), Authority::create(&cluster.dir().join("other"))?.certificate());
    for authority in [&own, &other] {
        let mut puppet = Command::new("python3");
        puppet.current_dir(format!("{ROOT}/testing/compat")).env("SSL_CERT_FILE", &own).arg("puppet.py");
        puppet.args(address(&cluster, "b0").split(':')).arg(fs::read_to_string(&secrets.password_file)?);
        let output = puppet.arg(authority).output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        let is_right =
            if authority == &own { output.status.success() } else { said.contains("CERTIFICATE_VERIFY_FAILED") };
        ensure!(is_right, "with {authority:?}: {}, {said}", output.status);
    }
    Ok(())
}

/// The other two libraries have no such option.
#[test]
#[ignore = "cargo xtask compat"]
fn recipes_sync_the_shard_of_the_prefixed_key() -> Result<()> {
    for library in ["ioredis", "node-redis"] {
        let cluster = start(losing())?;
        let shard = |key: &str| cluster.placement().slots.shard_of_key(key.as_bytes());
        assert_ne!(shard("fares:trip:1"), shard("trip:1"));
        let mut puppet = Puppet::script(&cluster, "node", &["puppet.js", library, "fares:"])?;
        let mark: Receipt = puppet.ask("ED.MARK trip:1 WHOLE")?.parse()?;
        assert_eq!(mark.shard, shard("fares:trip:1"), "{library}");
        assert_eq!(
            [puppet.ask("count trips")?, puppet.ask("count trips")?, puppet.ask("count trips")?],
            ["1", "2", "3"]
        );
        crash(&cluster, &mut puppet).context(library)?;
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_duplicate_of_an_ioredis_client_keeps_its_watch() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut puppet = Puppet::ioredis(&cluster)?;
    let orders = ["duplicate", "duplicate", "set seat free", "watch seat"];
    orders.into_iter().try_for_each(|order| wait_for(order, || puppet.expect(order, "OK")))?;
    move_lead(&cluster, "b")?;
    Router::new(&cluster).call(&["SET", "seat", "rival"])?;
    wait_for("the next leader", || puppet.expect("GET seat", "rival"))?;
    ensure!(puppet.ask("swap seat mine")? != "won", "the transaction commits unchecked");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn an_ioredis_watch_that_has_failed_aborts_no_later_transaction() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let mut puppet = Puppet::ioredis(&cluster)?;
    ask_until_answered(&mut puppet, "set seat free")?;
    cluster.node("a0").pause();
    let said = puppet.ask("watch seat")?;
    ensure!(said.starts_with("error"), "the watch got {said:?}");
    ask_until_answered(&mut puppet, "set trip booked")?;
    assert_eq!(ask_until_answered(&mut puppet, "swap trip paid")?, "won");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_phpredis_recipe_throws_for_a_refusal() -> Result<()> {
    let said = refused_setnx("CheckedCluster")?;
    ensure!(said.starts_with("error") && said.to_uppercase().contains("CLUSTERDOWN"), "phpredis said {said:?}");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn phpredis_throws_for_a_refusal_without_its_recipe() -> Result<()> {
    let said = refused_setnx("RedisCluster")?;
    ensure!(said.starts_with("error"), "phpredis said {said:?}");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_phpredis_recipe_commits_no_watched_transaction_on_another_connection() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut puppet = Puppet::script(&cluster, "php", &["puppet.php", "CheckedCluster"])?;
    let win = |puppet: &mut Puppet| {
        wait_for("an unopposed swap", || {
            puppet.expect("watch seat", "true").and(puppet.expect("swap seat held", "won"))
        })
    };
    // With no zone the leader stays, and the library connects again.
    for (zone, watches_again) in [(Some("b"), false), (Some("a"), true), (None, false)] {
        win(&mut puppet)?;
        wait_for("a watch", || puppet.expect("watch seat", "true"))?;
        zone.map_or_else(|| puppet.expect("close", "true"), |zone| move_lead(&cluster, zone))?;
        Router::new(&cluster).call(&["SET", "seat", "rival"])?;
        wait_for("the next leader", || puppet.expect("get seat", "'rival'"))?;
        if watches_again {
            wait_for("a watch", || puppet.expect("watch seat", "true"))?;
        }
        ensure!(puppet.ask("swap seat mine")? != "won", "the transaction commits unchecked, with the zone {zone:?}");
        wait_for("the rival's value", || puppet.expect("get seat", "'rival'"))?;
    }
    win(&mut puppet)
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_phpredis_recipe_takes_no_late_reply_for_the_next_one() -> Result<()> {
    for order in ["rawCommand a ED.SYNC a WHOLE", "swap a mine", "unwatch"] {
        let (_cluster, mut puppet) = phpredis_after_a_timeout("watch a", order)?;
        assert_eq!(ask_until_answered(&mut puppet, "get a")?, "'free'", "after `{order}`");
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_phpredis_recipe_throws_until_a_failed_transaction_is_discarded() -> Result<()> {
    let (_cluster, mut puppet) = phpredis_after_a_timeout("multi", "set a mine")?;
    for order in ["get a", "set a mine", "exec"] {
        let said = puppet.ask(order)?;
        ensure!(said.starts_with("error"), "`{order}` got {said:?}");
    }
    puppet.expect("discard", "true")?;
    assert_eq!(ask_until_answered(&mut puppet, "get a")?, "'free'");
    Ok(())
}

/// phpredis returns `true` for a `discard` that has timed out.
#[test]
#[ignore = "cargo xtask compat"]
fn the_phpredis_recipe_takes_no_late_reply_to_a_discard_for_the_next_one() -> Result<()> {
    let (cluster, mut puppet) = phpredis_with_a_free_key()?;
    ["multi", "set a mine"].into_iter().try_for_each(|order| puppet.expect(order, "queued"))?;
    cluster.node("a0").pause();
    puppet.ask("discard")?;
    cluster.node("a0").resume();
    assert_eq!(ask_until_answered(&mut puppet, "get a")?, "'free'");
    assert_eq!(ask_until_answered(&mut puppet, "setnx a mine")?, "false");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_phpredis_recipe_queues_nothing_after_the_node_has_refused_a_queued_command() -> Result<()> {
    let (_cluster, mut puppet) = phpredis_with_a_free_key()?;
    puppet.expect("multi", "queued")?;
    for order in ["dump a", "setnx a mine", "get a"] {
        let said = puppet.ask(order)?;
        ensure!(said.starts_with("error"), "`{order}` got {said:?}");
    }
    puppet.expect("discard", "true")?;
    assert_eq!(ask_until_answered(&mut puppet, "get a")?, "'free'");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn phpredis_keeps_its_replies_in_step_after_an_abort_for_a_lost_watch() -> Result<()> {
    assert_eq!(phpredis_after_an_abort("get a")?, "'free'");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
#[should_panic(expected = "known issue: the second try is aborted too")]
fn a_phpredis_transaction_fails_only_once_for_a_lost_watch() {
    assert!(phpredis_after_an_abort("swap a mine").unwrap() == "won", "known issue: the second try is aborted too");
}

#[test]
#[ignore = "cargo xtask compat"]
fn no_transaction_of_the_phpredis_recipe_fails_for_anothers_lost_watch() -> Result<()> {
    let (_cluster, mut puppet) = phpredis_after_a_lost_watch("CheckedCluster")?;
    puppet.expect("swap a mine", "won")
}

#[test]
#[ignore = "cargo xtask compat"]
fn no_transaction_of_the_phpredis_recipe_fails_for_a_watch_that_was_lost_after_it_connected() -> Result<()> {
    let (cluster, mut puppet) = phpredis_after_a_lost_watch("CheckedCluster")?;
    puppet.expect("swap a mine", "won")?;
    let (mut other, mut watcher) = (cluster.node("a0").connect()?, cluster.node("a0").connect()?);
    watcher.call(&["WATCH", "a"])?;
    let clients = crate::monitoring::info::figures(&mut other)?["connected_clients"];
    drop(watcher);
    wait_until("the watcher to go", || {
        Ok(crate::monitoring::info::figures(&mut other)?["connected_clients"] < clients)
    })?;
    puppet.expect("swap a mine", "won")
}

/// Whether stock phpredis begins a transaction, after a handover and these `orders`.
fn phpredis_begins_a_transaction_after(options: Options, orders: &[&str]) -> Result<bool> {
    let cluster = start(options)?;
    crate::libraries::holding::order::settle_lead(&cluster, "a")?;
    let mut puppet = Puppet::seeded(&cluster, "a0", "php", &["puppet.php", "RedisCluster"])?;
    puppet.expect("swap a free", "won")?;
    crate::libraries::holding::order::settle_lead(&cluster, "b")?;
    orders.iter().try_for_each(|order| puppet.ask(order).map(drop))?;
    Ok(puppet.ask("multi")? == "queued")
}

#[test]
#[ignore = "cargo xtask compat"]
fn phpredis_s_transactions_go_on_after_a_handover() -> Result<()> {
    assert!(phpredis_begins_a_transaction_after(Options { shards: 1, ..losing() }, &["swap a mine"])?);
    Ok(())
}

/// `b` and `f` are in shard 0. After `MOVED` to another master, the library mends only the one slot.
#[test]
#[ignore = "cargo xtask compat"]
fn phpredis_s_transactions_go_on_after_a_redirection() -> Result<()> {
    let options = crate::support::unhurried(Options { shards: 3, timing: losing().timing, ..small() });
    assert!(phpredis_begins_a_transaction_after(options, &["set b mine", "swap f mine"])?);
    Ok(())
}

/// The node takes the connection for the recipe's.
#[test]
#[ignore = "cargo xtask compat"]
#[should_panic(expected = "known issue: no later transaction begins")]
fn phpredis_s_transactions_go_on_after_unwatch_and_a_handover() {
    let begins = || {
        let cluster = start(Options { shards: 1, ..losing() })?;
        let mut puppet = Puppet::seeded(&cluster, "a0", "php", &["puppet.php", "RedisCluster"])?;
        puppet.ask("rawCommand a UNWATCH")?;
        crate::libraries::holding::order::settle_lead(&cluster, "b")?;
        puppet.ask("swap a mine")?;
        anyhow::Ok(puppet.ask("multi")? == "queued")
    };
    assert!(begins().unwrap(), "known issue: no later transaction begins");
}

#[test]
#[ignore = "cargo xtask compat"]
fn phpredis_keeps_its_replies_in_step_after_a_refused_exec() -> Result<()> {
    let (cluster, key) = crate::libraries::holding::with_a_full_window()?;
    let mut puppet = Puppet::seeded(&cluster, "a0", "php", &["puppet.php", "RedisCluster"])?;
    assert!(puppet.ask(&format!("swap {key} mine"))?.starts_with("error"));
    assert_eq!(puppet.ask(&format!("get {{{key}}}filler"))?, "'1'");
    Ok(())
}

/// What stock phpredis says to `order`, after its transaction was aborted because another client left with a watch.
fn phpredis_after_an_abort(order: &str) -> Result<String> {
    let (_cluster, mut puppet) = phpredis_after_a_lost_watch("RedisCluster")?;
    ensure!(puppet.ask("swap a mine")?.starts_with("error"), "the transaction was not aborted");
    puppet.ask(order)
}

fn phpredis_after_a_lost_watch(class: &str) -> Result<(Cluster, Puppet)> {
    let cluster = start(Options { shards: 1, replicas: 1, ..losing() })?;
    let mut other = cluster.node("a0").connect()?;
    other.call(&["SET", "a", "free"])?;
    cluster.node("a0").connect()?.call(&["WATCH", "a"])?;
    wait_until("the watcher to go", || Ok(crate::monitoring::info::figures(&mut other)?["connected_clients"] == 1.0))?;
    let puppet = Puppet::seeded(&cluster, "a0", "php", &["puppet.php", class])?;
    Ok((cluster, puppet))
}

/// phpredis sends nothing for such a transaction.
#[test]
#[ignore = "cargo xtask compat"]
fn the_phpredis_recipe_ends_a_watch_with_a_transaction_that_is_empty() -> Result<()> {
    let (cluster, mut puppet) = phpredis_with_a_free_key()?;
    for end in ["exec", "discard"] {
        for order in ["watch a", "multi", end] {
            ask_until_answered(&mut puppet, order)?;
        }
        Router::new(&cluster).call(&["SET", "a", "rival"])?;
        assert_eq!(ask_until_answered(&mut puppet, "swap a mine")?, "won", "after `{end}`");
    }
    Ok(())
}

/// A watch that stayed would fail the next transaction, and every later one while its node is down.
#[test]
#[ignore = "cargo xtask compat"]
fn the_phpredis_recipe_forgets_a_watch_that_it_could_not_check() -> Result<()> {
    let (cluster, mut puppet) = phpredis_after_a_timeout("watch a", "multi")?;
    cluster.node("a0").pause();
    let said = puppet.ask("multi")?; // Asks the node nothing, unless a watch is left.
    cluster.node("a0").resume();
    assert_eq!(said, "queued");
    Ok(())
}

/// The only node has the key `a`, which is `free`. phpredis has short timeouts.
fn phpredis_with_a_free_key() -> Result<(Cluster, Puppet)> {
    let cluster = start(Options { shards: 1, replicas: 1, ..losing() })?;
    let mut puppet = Puppet::seeded(&cluster, "a0", "php", &["puppet.php", "CheckedCluster"])?;
    for order in ["hurry", "set a free"] {
        ask_until_answered(&mut puppet, order)?;
    }
    Ok((cluster, puppet))
}

/// The key `a` is `free`. phpredis has done `first`, and has then given up on `order` during a pause of the only node.
fn phpredis_after_a_timeout(first: &str, order: &str) -> Result<(Cluster, Puppet)> {
    let (cluster, mut puppet) = phpredis_with_a_free_key()?;
    ask_until_answered(&mut puppet, first)?;
    cluster.node("a0").pause();
    let said = puppet.ask(order)?;
    cluster.node("a0").resume();
    ensure!(said.starts_with("error") || said == "false", "`{order}` got {said:?}");
    Ok((cluster, puppet))
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_phpredis_recipe_keeps_a_command_in_its_transaction_although_its_connection_breaks() -> Result<()> {
    assert_eq!(seat_after_a_broken_transaction("CheckedCluster", "set a mine")?, Reply::Nil);
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
#[should_panic(expected = "known issue: the command runs outside its transaction")]
fn phpredis_keeps_a_command_in_its_transaction_although_its_connection_breaks() {
    // On a busy machine the other master can refuse the command.
    let is_kept = (0..10).all(|_| seat_after_a_broken_transaction("RedisCluster", "set a mine").unwrap() == Reply::Nil);
    assert!(is_kept, "known issue: the command runs outside its transaction");
}

#[test]
#[ignore = "cargo xtask compat"]
fn phpredis_keeps_a_raw_command_in_its_transaction_although_its_connection_breaks() -> Result<()> {
    assert_eq!(seat_after_a_broken_transaction("CheckedCluster", "rawCommand a SET a mine")?, Reply::Nil);
    Ok(())
}

/// The key `a` after phpredis has queued `order`, and no `EXEC`. The lead has gone to the only other master.
fn seat_after_a_broken_transaction(class: &str, order: &str) -> Result<Reply> {
    let cluster = start(Options { shards: 2, leader_zones: vec!["b".to_owned(), "a".to_owned()], ..losing() })?;
    let (old, next) = (cluster.home_node(1), cluster.home_node(0));
    let mut puppet = wait_for("an open transaction on the leader", || {
        cluster.wait_ready()?;
        let mut puppet = Puppet::script(&cluster, "php", &["puppet.php", class])?;
        ["multi", "get a"].into_iter().try_for_each(|order| puppet.expect(order, "queued")).map(|()| puppet)
    })?;
    cluster.admin(&AdminOp::Home { shards: vec![1], zone: next.zone().to_owned() })?;
    wait_until("the handover", || Ok(cluster.wait_for_leader(1)?.id() == next.id()))?;
    old.stop()?;
    cluster.wait_for_leader(1)?;
    puppet.ask(order)?;
    Router::new(&cluster).call(&["GET", "a"])
}

/// What a PHP class makes of a `SETNX` of a free key while the window is full.
fn refused_setnx(class: &str) -> Result<String> {
    let cluster =
        start(Options { shards: 1, replicas: 1, window: Window { entries: 20, ..losing().window }, ..losing() })?;
    let (node, mut puppet) = (cluster.node("a0"), Puppet::seeded(&cluster, "a0", "php", &["puppet.php", class])?);
    for (order, expected) in [("get taken", "false"), ("setnx taken mine", "true"), ("setnx taken mine", "false")] {
        puppet.expect(order, expected)?;
    }
    let mut filler = impatient(node)?;
    filler.call(&["ED.SYNC", "taken", "WHOLE", "TIMEOUT", "60000"])?;
    node.set_flushes(Flushes::Hung)?;
    while !is_refusal(&filler.call(&["SET", "other", "1"])?) {}
    puppet.ask("setnx free mine")
}

/// If the library and the node both wait to send, the library times out and sends the write again.
#[test]
#[ignore = "cargo xtask compat"]
fn a_large_redis_py_pipeline_is_applied_once() -> Result<()> {
    let cluster = start(Options { shards: 1, replicas: 1, ..losing() })?;
    Puppet::seeded(&cluster, "a0", "python3", &["puppet.py"])?.expect("haul trips", "1")
}

/// The get mends the map for the sync's slot alone. Another thread could do the same in the middle of a pipeline.
#[test]
#[ignore = "cargo xtask compat"]
fn a_redis_py_pipeline_keeps_to_one_node_for_each_shard() -> Result<()> {
    // Both keys are in shard 0. Its next leader is already a master: redis-py would promote a replica for all the slots.
    let cluster = start(Options { shards: 2, leader_zones: vec!["a".to_owned(), "b".to_owned()], ..losing() })?;
    let mut puppet = Puppet::redis_py(&cluster)?;
    wait_for("a put", || puppet.expect("set c 1", "OK"))?;
    move_lead(&cluster, "b")?;
    wait_for("the next leader", || puppet.expect("GET c", "1"))?;
    let (put, sync): (Receipt, Receipt) = wait_for("the pipeline to succeed", || {
        let said = puppet.ask("cover b c")?;
        let (put, sync) = said.split_once(' ').context("it has two words")?;
        Ok((put.parse().context(said.clone())?, sync.parse()?))
    })?;
    ensure!(put.index <= sync.index, "the sync at {sync} has overtaken the put at {put}");
    Ok(())
}

/// The library last heard that `b0` is the only master. `b0` still leads a shard, and the change is no longer recent.
#[test]
#[ignore = "cargo xtask compat"]
fn stock_redis_py_flushes_every_shard_after_a_change_of_leader_that_it_has_missed() -> Result<()> {
    let script = "
import sys
from redis import RedisCluster
redis = RedisCluster(sys.argv[1], int(sys.argv[2]))
for line in sys.stdin:
    redis.flushall()
    print('flushed', flush=True)
";
    let cluster = start(crate::support::unhurried(Options { shards: 2, ..led_by_a0() }))?;
    crate::libraries::lists_of_masters::move_every_lead(&cluster, "b0")?;
    let (mut puppet, mut router) = (Puppet::script(&cluster, "python3", &["-c", script])?, Router::new(&cluster));
    puppet.expect("flush", "flushed")?;
    move_lead(&cluster, "a")?;
    assert!(crate::libraries::lists_of_masters::takes_a_flush(cluster.node("b0"))?);
    let keys = [0, 1].map(|shard| key_for_shard(shard, 2));
    for key in &keys {
        assert_eq!(router.call(&["INCR", key])?.as_int(), Some(1));
    }
    puppet.expect("flush", "flushed")?;
    for key in &keys {
        assert_eq!(router.call(&["EXISTS", key])?.as_int(), Some(0));
    }
    Ok(())
}

/// Each of the three masters warns each connection once.
#[test]
#[ignore = "cargo xtask compat"]
fn a_new_redis_py_flushes_every_shard_after_every_node_has_crashed() -> Result<()> {
    let script = "
import sys
from redis import RedisCluster
for line in sys.stdin:
    RedisCluster(sys.argv[1], int(sys.argv[2])).flushall()
    print('flushed', flush=True)
";
    let cluster = start(crate::support::unhurried(crate::support::small()))?;
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(|node| node.start())?;
    cluster.wait_ready()?;
    cluster.nodes().iter().try_for_each(|node| crate::libraries::lists_of_masters::takes_a_flush(node).map(drop))?;
    let (mut router, keys) = (Router::new(&cluster), [0, 1, 2, 3, 4, 5].map(|shard| key_for_shard(shard, 6)));
    keys.iter().try_for_each(|key| router.call(&["INCR", key]).map(drop))?;
    wait_for("a flush by a new process", || {
        Puppet::script(&cluster, "python3", &["-c", script])?.expect("flush", "flushed")
    })?;
    for key in &keys {
        assert_eq!(router.call(&["EXISTS", key])?.as_int(), Some(0));
    }
    Ok(())
}

/// One shard refuses the `FLUSHALL`, and the other would take the put. On a busy machine this may miss a bug.
#[test]
#[ignore = "cargo xtask compat"]
fn a_refused_flushall_erases_no_later_put_of_its_redis_py_pipeline() -> Result<()> {
    let cluster =
        start(Options { shards: 2, replicas: 1, window: Window { entries: 20, ..losing().window }, ..losing() })?;
    let (node, mut puppet) = (cluster.node("a0"), Puppet::seeded(&cluster, "a0", "python3", &["puppet.py"])?);
    let (mut filler, order) = (impatient(node)?, format!("renew {} kept", key_for_shard(1, 2)));
    wait_for("a pipeline to succeed", || puppet.expect(&order, "kept"))?;
    node.set_flushes(Flushes::Hung)?;
    while !is_refusal(&filler.call(&["SET", &key_for_shard(0, 2), "1"])?) {}
    writeln!(puppet.orders, "{order}")?;
    thread::sleep(Duration::from_millis(700));
    node.set_flushes(Flushes::Normal)?;
    let said = puppet.hear()?;
    ensure!(said == "kept" || said.starts_with("error"), "redis-py said {said:?}");
    Ok(())
}

/// redis-py's error for `CLUSTERDOWN` is of the same class as its errors for no reply.
#[test]
#[ignore = "cargo xtask compat"]
fn a_redis_py_pipeline_is_sent_again_after_clusterdown() -> Result<()> {
    let script = "
from types import SimpleNamespace as Fake
from recipes.redis_py import OneAfterAnother, exceptions
cluster = Fake(_is_replica_safe=lambda name: False, nodes_manager=Fake(_request_refresh=lambda: None))
for error, is_resent in (exceptions.ClusterDownError('no leader'), True), (exceptions.TimeoutError(), False):
    assert OneAfterAnother.may_resend(Fake(cluster=cluster), [Fake(args=['SET'], result=error)]) == is_resent, error
";
    let mut python = Command::new("python3");
    crate::libraries::redis_tools::run(python.current_dir(format!("{ROOT}/testing/compat")).args(["-c", script]))
        .map(drop)
}

/// The sync keeps the connection waiting, after the write has been answered.
#[test]
#[ignore = "cargo xtask compat"]
fn a_redis_py_pipeline_is_not_sent_again_when_its_connection_breaks() -> Result<()> {
    let cluster = start(Options { shards: 1, replicas: 1, ..losing() })?;
    let (node, mut puppet) = (cluster.node("a0"), Puppet::seeded(&cluster, "a0", "python3", &["puppet.py"])?);
    let mut other = node.connect()?;
    node.set_flushes(Flushes::Hung)?;
    writeln!(puppet.orders, "tally trips")?;
    wait_until("the write", || Ok(other.call(&["EXISTS", "trips"])? == Reply::Int(1)))?;
    other.call(&["CLIENT", "KILL", "TYPE", "normal"])?;
    node.set_flushes(Flushes::Normal)?;
    let said = puppet.hear()?;
    ensure!(said.starts_with("error"), "redis-py said {said:?}");
    wait_for("the next pipeline", || puppet.expect("piped GET trips", "1"))
}

#[test]
#[ignore = "cargo xtask compat"]
fn ioredis_connects_to_a_cluster_that_has_lost_only_some_shards() -> Result<()> {
    let cluster = start(Options { shards: 3, replicas: 1, nodes_per_zone: 3, ..small() })?;
    let (dead, seed) = (cluster.home_node(0), cluster.home_node(1));
    dead.kill();
    wait_for("the outage to show", || {
        let info = seed.connect()?.call(&["CLUSTER", "INFO"])?;
        ensure!(info.as_str().is_some_and(|info| !info.contains("cluster_state:ok")), "{info:?}");
        Ok(())
    })?;
    let mut puppet = Puppet::seeded(&cluster, seed.id(), "node", &["puppet.js", "ioredis", ""])?;
    puppet.expect(&format!("set {} amsterdam", key_for_shard(1, 3)), "OK")
}

#[test]
#[ignore = "cargo xtask compat"]
fn cluster_shards_gives_each_node_one_role() -> Result<()> {
    // Zone a leads the even shards and zone b the odd ones. Node c0 leads none, and follows shard 0 first.
    let cluster = start(Options { leader_zones: vec!["a".to_owned(), "b".to_owned()], ..small() })?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|node| address(&cluster, node));
    let owners = [format!("master@{a0} replica@{c0}"), format!("master@{b0}")];
    let (mut puppet, shards) = (Puppet::redis_py(&cluster)?, cluster.file().shards);
    for (shard, owner) in (0..shards).zip(owners.iter().cycle()) {
        let order = format!("owner {}", key_for_shard(shard, shards));
        wait_for("every node to know the leader", || puppet.expect(&order, owner))?;
    }
    Ok(())
}

/// Runs the checks twice: without security, and with a password and TLS.
fn try_out(connect: impl Fn(&Cluster) -> Result<Puppet>) -> Result<()> {
    [false, true].into_iter().try_for_each(|secure| {
        // A handover waits for flushes, and a node blocks a command for only 200 ms.
        let dir = dir_in_memory()?;
        let cluster = start(Options { secure, dir: Some(dir.path().to_owned()), ..losing() })?;
        let mut puppet = connect(&cluster)?;
        let outcome = hand_over(&cluster, &mut puppet).and_then(|()| crash(&cluster, &mut puppet));
        outcome.with_context(|| format!("with secure = {secure}"))
    })
}

/// The leader of every shard restarts while the library writes. The application sees no error, and loses nothing.
fn hand_over(cluster: &Cluster, puppet: &mut Puppet) -> Result<()> {
    assert_eq!([puppet.ask("count trips")?, puppet.ask("count trips")?], ["1", "2"]);
    let mark = puppet.ask("ED.MARK driver:0 WHOLE")?;
    let mut puts = 0;
    thread::scope(|scope| {
        let restart = scope.spawn(|| cluster.node("a0").restart().and_then(|()| cluster.wait_ready()));
        while !restart.is_finished() {
            puppet.expect(&format!("set driver:{} {puts}", puts % 20), "OK")?;
            puts += 1;
        }
        restart.join().expect("it returns its errors")
    })?;
    for put in puts - 20..puts {
        puppet.expect(&format!("GET driver:{}", put % 20), &put.to_string())?;
    }
    let synced = puppet.ask(&format!("ED.SYNC driver:0 {mark}"))?;
    ensure!(!synced.starts_with("error"), "a handover cuts nothing, but the sync got {synced}");
    puppet.expect("count trips", "3")
}

/// The leader dies after billing has read a fare that only the leader held. That fare must never be charged.
fn crash(cluster: &Cluster, puppet: &mut Puppet) -> Result<()> {
    puppet.expect("set trip:1 12.50", "OK")?;
    puppet.expect("bill trip:1", "read 12.50")?;
    assert_eq!(puppet.hear()?, "charged 12.50");
    let mark = puppet.ask("ED.MARK trip:1 WHOLE")?;

    cluster.change_network(|network| network.isolate(&["a0"]));
    puppet.expect("set trip:1 99.00", "OK")?;
    puppet.expect("bill trip:1", "read 99.00")?;
    cluster.node("a0").kill();
    let mut said = puppet.hear()?;
    while said.starts_with("read") {
        said = puppet.hear()?;
    }
    ensure!(said == "charged 12.50", "billing ended with {said:?}");

    let verdict = puppet.ask(&format!("ED.SYNC trip:1 {mark}"))?;
    ensure!(verdict.starts_with("error") && verdict.contains("LOST"), "a sync over the cut got {verdict}");
    wait_for("the count to go on", || puppet.expect("count trips", "4"))
}

pub(crate) fn id_of(cluster: &Cluster) -> Result<String> {
    Ok(wait_for("a placement", || cluster.current_placement())?.cluster_id.to_string())
}

struct Puppet {
    orders: PipeWriter,
    answers: Lines<BufReader<PipeReader>>,
    _process: Option<Process>,
}

impl Puppet {
    /// Gives `start` the puppet's ends of the pipes.
    fn new(start: impl FnOnce(PipeReader, PipeWriter) -> Result<Option<Process>>) -> Result<Self> {
        let ((stdin, orders), (answers, stdout)) = (pipe()?, pipe()?);
        Ok(Self { orders, answers: BufReader::new(answers).lines(), _process: start(stdin, stdout)? })
    }

    fn script(cluster: &Cluster, interpreter: &str, args: &[&str]) -> Result<Self> {
        Self::seeded(cluster, "b0", interpreter, args)
    }

    fn seeded(cluster: &Cluster, seed: &str, interpreter: &str, args: &[&str]) -> Result<Self> {
        let (mut command, seed) = (Command::new(interpreter), address(cluster, seed));
        command.current_dir(format!("{ROOT}/testing/compat")).args(args).args(seed.split(':'));
        command.env("CLUSTER_ID", id_of(cluster)?);
        if let Some(secrets) = cluster.secrets() {
            command.arg(fs::read_to_string(&secrets.password_file)?).arg(secrets.authority.certificate());
        }
        Self::new(move |stdin, stdout| Ok(Some(Process(command.stdin(stdin).stdout(stdout).spawn()?))))
    }

    fn redis_py(cluster: &Cluster) -> Result<Self> {
        Self::script(cluster, "python3", &["puppet.py"])
    }

    fn ioredis(cluster: &Cluster) -> Result<Self> {
        Self::script(cluster, "node", &["puppet.js", "ioredis", ""])
    }

    fn node_redis(cluster: &Cluster) -> Result<Self> {
        Self::script(cluster, "node", &["puppet.js", "node-redis", ""])
    }

    fn redis_rs(cluster: &Cluster) -> Result<Self> {
        let password = cluster.secrets().map(|secrets| fs::read_to_string(&secrets.password_file)).transpose()?;
        let ca = cluster.secrets().map(|secrets| fs::read(secrets.authority.certificate())).transpose()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut redis = runtime.block_on(recipe::connect(&address(cluster, "b0"), &id_of(cluster)?, password, ca))?;
        Self::new(|orders, mut answers| {
            thread::spawn(move || {
                BufReader::new(orders).lines().try_for_each(|order| {
                    let answer = runtime.block_on(obey(&mut redis, &order?, &mut answers));
                    writeln!(answers, "{}", answer.unwrap_or_else(|error| format!("error {error}")))
                })
            });
            Ok(None)
        })
    }

    fn ask(&mut self, order: &str) -> Result<String> {
        writeln!(self.orders, "{order}")?;
        self.hear()
    }

    fn expect(&mut self, order: &str, expected: &str) -> Result<()> {
        let answer = self.ask(order)?;
        ensure!(answer == expected, "`{order}` got {answer:?}, and not {expected:?}");
        Ok(())
    }

    fn hear(&mut self) -> Result<String> {
        Ok(self.answers.next().context("the puppet has ended: see its output above")??)
    }
}

async fn obey(redis: &mut recipe::Connection, order: &str, answers: &mut PipeWriter) -> RedisResult<String> {
    match order.split(' ').collect::<Vec<_>>()[..] {
        ["set", key, value] => redis.set(key, value).await,
        ["count", key] => {
            let (count,) =
                redis::pipe().atomic().hincr(key, "n", 1).expire(key, 600).ignore().query_async(redis).await?;
            Ok(count)
        }
        ["swap", key, value] => {
            let replies: Option<(String,)> = redis::pipe().atomic().set(key, value).query_async(redis).await?;
            Ok(replies.map_or("aborted", |_| "won").to_owned())
        }
        ["peek", key] => redis::pipe().get(key).query_async(redis).await.map(|(value,)| value),
        ["find", pattern] => redis.keys(pattern).await.map(|keys: Vec<String>| keys.len().to_string()),
        ["bill", key] => {
            let read_aloud = async |redis: &mut recipe::Connection| {
                let fare: RedisResult<String> = redis.get(key).await;
                writeln!(answers, "read {}", fare.as_deref().unwrap_or("nothing"))?;
                fare
            };
            Ok(format!("charged {}", recipe::durably(redis, key, read_aloud).await?))
        }
        ref words => redis::cmd(words[0]).arg(&words[1..]).query_async(redis).await,
    }
}
