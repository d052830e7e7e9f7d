//! Libraries that are built on scripts or pushes, through a failover. The programs are in `testing/compat/scripts`.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::thread;

use anyhow::{Context, Result, ensure};

use crate::support::{Process, ROOT, Router, address, led_by_a0, single, start, wait_until};

/// Runs a program, and kills the leader of every shard when the program asks. The program checks its own results.
fn through_a_failover(program: &str, args: &[&str]) -> Result<()> {
    let cluster = start(led_by_a0())?;
    let mut command = Command::new(program);
    command.current_dir(format!("{ROOT}/testing/compat/scripts")).args(args).arg(address(&cluster, "b0"));
    let mut process = Process(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
    let (mut input, output) = process.0.stdin.take().zip(process.0.stdout.take()).context("they were asked for")?;

    let request = thread::spawn(|| BufReader::new(output).lines().next());
    wait_until("the program to ask for a failover", || Ok(request.is_finished()))?;
    let request = request.join().expect("reading does not panic").transpose()?;
    ensure!(request.as_deref() == Some("fail over"), "{args:?} failed before the failover: {request:?}");
    Router::new(&cluster).mark_all().and_then(|marks| Router::new(&cluster).sync_from(&marks))?;
    cluster.node("a0").kill();
    writeln!(input)?;
    ensure!(process.wait_for_exit()?.success(), "{args:?} failed after the failover");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_py_s_lock_excludes_through_a_failover() -> Result<()> {
    through_a_failover("python3", &["lock.py"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn redlock_excludes_through_a_failover() -> Result<()> {
    through_a_failover("node", &["libraries.js", "redlock"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_rate_limiter_keeps_its_count_through_a_failover() -> Result<()> {
    through_a_failover("node", &["libraries.js", "limiter"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn bullmq_finishes_every_job_through_a_failover() -> Result<()> {
    through_a_failover("node", &["libraries.js", "bullmq"])
}

#[test]
#[ignore = "cargo xtask compat"]
#[should_panic(expected = "known issue: BullMQ's script passes the limit")]
fn bullmq_drains_a_long_queue() {
    let cluster = start(single()).unwrap();
    let mut command = Command::new("node");
    command.arg(format!("{ROOT}/testing/compat/scripts/libraries.js")).args(["drain", &address(&cluster, "a0")]);
    let output = command.output().unwrap();
    let printed = String::from_utf8_lossy(&output.stderr);
    assert!(!printed.contains("too much"), "known issue: BullMQ's script passes the limit");
    assert!(output.status.success(), "{printed}");
}

#[test]
#[ignore = "cargo xtask compat"]
fn celery_runs_its_tasks_through_a_failover() -> Result<()> {
    through_a_failover("python3", &["tasks.py"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn socket_io_broadcasts_through_a_failover() -> Result<()> {
    through_a_failover("node", &["push.js", "socket.io"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn socket_io_s_sharded_adapter_broadcasts_through_a_failover() -> Result<()> {
    through_a_failover("node", &["push.js", "socket.io-sharded"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn socket_io_on_node_redis_broadcasts_through_a_failover() -> Result<()> {
    through_a_failover("node", &["push.js", "socket.io-node-redis"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn socket_io_s_sharded_adapter_on_node_redis_broadcasts_through_a_failover() -> Result<()> {
    through_a_failover("node", &["push.js", "socket.io-node-redis-sharded"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn node_redis_s_cache_follows_a_key_through_a_failover() -> Result<()> {
    through_a_failover("node", &["push.js", "cache"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_py_misses_no_message_through_a_failover() -> Result<()> {
    through_a_failover("python3", &["pubsub.py"])
}
