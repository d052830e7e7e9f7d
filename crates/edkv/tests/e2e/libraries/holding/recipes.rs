//! Programs on stock libraries and on the recipes, which ask for faults at chosen points and check their own results. They
//! are `faults.py` and `faults.js` in `testing/compat/scripts`.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use edkv_lab::{Flushes, Options, PATIENCE};
use redis::AsyncCommands;

use super::order::settle_lead;
use crate::libraries::recipes::{id_of, recipe};
use crate::support::{Process, ROOT, Router, address, led_by_a0, single, small, start, unhurried};

/// Runs the scenario `name`. Each line that it prints asks for a fault, and is answered with an empty line.
fn play(interpreter: &str, name: &str, options: Options) -> Result<()> {
    let (cluster, mut command) = (start(unhurried(options))?, Command::new(interpreter));
    let program = if interpreter == "node" { "faults.js" } else { "faults.py" };
    command.current_dir(format!("{ROOT}/testing/compat/scripts")).args([program, name]);
    command.args(cluster.nodes().iter().map(|node| address(&cluster, node.id())));
    let mut process = Process(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
    let (mut input, output) = process.0.stdin.take().zip(process.0.stdout.take()).context("they were asked for")?;
    let (sender, requests) = mpsc::channel();
    thread::spawn(move || BufReader::new(output).lines().try_for_each(|line| sender.send(line)));
    while let Ok(request) = requests.recv_timeout(PATIENCE) {
        match request?.split_once(' ') {
            Some(("home", zone)) => settle_lead(&cluster, zone)?,
            Some(("pause", node)) => cluster.node(node).pause(),
            Some(("kill", node)) => cluster.node(node).kill(),
            Some(("hang", node)) => cluster.node(node).set_flushes(Flushes::Hung)?,
            Some(("flush", node)) => cluster.node(node).set_flushes(Flushes::Normal)?,
            Some(("isolate", node)) => cluster.change_network(|network| network.isolate(&[node])),
            Some(("durable", keys)) => {
                crate::libraries::redis_tools::run(&mut cluster.tool(&["config", "set", "durable_keys", keys])?)?;
            }
            Some(("fill", node)) => cluster.node(node).take_free_space(1 << 40)?,
            Some(("stop", "all")) => cluster.stop_all()?,
            Some(("start", "all")) => cluster.nodes().iter().try_for_each(edkv_lab::Node::start)?,
            Some(("known", issue)) => panic!("known {issue}"),
            other => bail!("{name} asked for {other:?}"),
        }
        writeln!(input)?;
    }
    ensure!(process.wait_for_exit()?.success(), "{name} has failed");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_worker_on_a_javascript_recipe_gets_the_first_job_after_a_long_wait() -> Result<()> {
    play("node", "longWait", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_worker_on_the_redis_rs_recipe_gets_the_first_job_after_a_long_wait() -> Result<()> {
    let cluster = start(single())?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut redis = runtime.block_on(recipe::connect(&address(&cluster, "a0"), &id_of(&cluster)?, None, None))?;
    let worker = runtime.spawn(async move { redis.blpop::<_, (String, String)>("jobs", 0.0).await });
    // Longer than the recipe waits for any other reply.
    runtime.block_on(async { tokio::time::sleep(Duration::from_millis(7500)).await });
    Router::new(&cluster).call(&["RPUSH", "jobs", "trip:1"])?;
    assert_eq!(runtime.block_on(worker)??.1, "trip:1");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_ioredis_recipe_keeps_a_pipeline_in_order_that_is_redirected_to_a_dying_node() -> Result<()> {
    play("node", "dyingLeader", small())
}

#[test]
#[ignore = "cargo xtask compat"]
#[should_panic(expected = "known issue: the pipeline is shuffled")]
fn stock_ioredis_keeps_a_pipeline_in_order_that_is_redirected_to_a_dying_node() {
    play("node", "dyingLeaderWithoutRecipe", small()).unwrap();
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_pop_of_the_ioredis_recipe_ends_no_watch() -> Result<()> {
    play("node", "popWithinWatch", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_node_redis_recipe_takes_no_other_call_s_loss_for_a_fate() -> Result<()> {
    play("node", "othersLoss", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_ioredis_recipe_sends_a_call_again_after_clusterdown() -> Result<()> {
    play("node", "clusterDown", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn bullmq_completes_a_job_whose_result_the_ioredis_recipe_has_not_sent() -> Result<()> {
    play("node", "unsentResult", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_ioredis_recipe_tells_bullmq_that_an_outage_has_used_up_its_tries() -> Result<()> {
    play("node", "longOutage", single())
}

#[test]
#[ignore = "cargo xtask compat"]
#[should_panic(expected = "known issue: the finished job fails with Too many Cluster redirections")]
fn bullmq_completes_a_job_through_an_outage_without_the_recipe() {
    play("node", "resultInOutage", Options { shards: 1, ..led_by_a0() }).unwrap();
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_node_redis_recipe_sends_no_call_behind_one_whose_connection_broke() -> Result<()> {
    play("node", "brokenConnection", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn ioredis_gets_a_sharded_message_once_after_a_handover() -> Result<()> {
    play("node", "shardedMessages", Options { shards: 2, ..led_by_a0() })
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_redis_py_recipe_sends_each_command_of_a_pipeline_to_its_leader() -> Result<()> {
    play("python3", "routing", Options { shards: 16, ..small() })
}

#[test]
#[ignore = "cargo xtask compat"]
fn celery_records_a_task_its_end_and_its_result_across_handovers() -> Result<()> {
    play("python3", "handovers", Options { shards: 1, ..led_by_a0() })
}

#[test]
#[ignore = "cargo xtask compat"]
fn celery_records_a_task_although_its_leader_is_cut_off() -> Result<()> {
    play("python3", "partition", Options { shards: 1, ..led_by_a0() })
}

#[test]
#[ignore = "cargo xtask compat"]
fn celery_records_a_task_after_another_client_s_watch_was_lost() -> Result<()> {
    play("python3", "lost_watch", Options { shards: 1, ..led_by_a0() })
}

#[test]
#[ignore = "cargo xtask compat"]
fn celery_gets_a_task_although_the_reply_to_its_pop_is_lost() -> Result<()> {
    play("python3", "lost_reply", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn celery_runs_a_chord_s_body_once_whichever_reply_is_lost() -> Result<()> {
    play("python3", "chord_replies", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_redis_py_recipe_gets_what_it_has_popped_although_the_reply_is_lost() -> Result<()> {
    play("python3", "lost_pops", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_javascript_recipes_get_what_they_have_popped_although_the_reply_is_lost() -> Result<()> {
    play("node", "lostPops", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_redis_py_recipe_loses_no_job_that_it_cannot_copy() -> Result<()> {
    play("python3", "uncopied_pops", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_javascript_recipes_take_nothing_that_they_cannot_copy() -> Result<()> {
    play("node", "uncopiedPops", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_recipes_for_python_and_javascript_take_nothing_on_a_full_disk() -> Result<()> {
    play("python3", "full_disk", single())?;
    play("node", "fullDisk", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn celery_queues_a_task_once_although_the_reply_is_lost() -> Result<()> {
    play("python3", "lost_push", single())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_celery_caller_leaves_a_frozen_leader() -> Result<()> {
    play("python3", "freeze", Options { shards: 1, ..led_by_a0() })
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_phpredis_recipe_scans_a_whole_set() -> Result<()> {
    let script = r#"
require "recipes/phpredis.php";
$redis = new CheckedCluster(null, [$argv[1]]);
$redis->sAdd("drivers", ...array_map(fn($number) => "driver:$number", range(1, 2000)));
[$cursor, $found] = [null, []];
do $found = [...$found, ...($redis->sScan("drivers", $cursor) ?: [])]; while ($cursor > 0);
echo count(array_unique($found));
"#;
    let (cluster, mut php) = (start(single())?, Command::new("php"));
    php.current_dir(format!("{ROOT}/testing/compat")).args(["-r", script, &address(&cluster, "a0")]);
    assert_eq!(crate::libraries::redis_tools::run(&mut php)?.trim(), "2000");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
#[should_panic(expected = "known issue: the error of EXEC is lost")]
fn the_phpredis_recipe_reports_an_error_of_exec() {
    let script = r#"
require "recipes/phpredis.php";
$redis = new CheckedCluster(null, [$argv[1]], 60, 6);
$redis->multi()->incr("{a}trips")->incr("{b}trips");
try { $redis->exec(); } catch (RedisClusterException $error) { echo $error->getMessage(); }
"#;
    let (cluster, mut php) = (start(single()).unwrap(), Command::new("php"));
    php.current_dir(format!("{ROOT}/testing/compat")).args(["-r", script, &address(&cluster, "a0")]);
    let error = crate::libraries::redis_tools::run(&mut php).unwrap();
    assert!(
        !["read error", "Connection closed"].iter().any(|it| error.contains(it)),
        "known issue: the error of EXEC is lost"
    );
    assert!(error.contains("CROSSSLOT"), "{error}");
}
