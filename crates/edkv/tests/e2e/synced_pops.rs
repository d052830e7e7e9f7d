//! A worker that makes each pop durable before it does the job.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Options};
use redis::AsyncCommands;

use crate::libraries::{id_of, recipe};
use crate::support::{Process, ROOT, Router, address, led_by_a0, start, wait_until};

#[test]
#[ignore = "cargo xtask compat"]
fn redis_py_keeps_the_job_that_it_pops_after_a_crash_during_its_wait() -> Result<()> {
    check_program("python3", &["popping.py"], "a0")
}

#[test]
#[ignore = "cargo xtask compat"]
fn ioredis_keeps_the_job_that_it_pops_after_a_crash_during_its_wait() -> Result<()> {
    check_program("node", &["popping.js", "ioredis"], "a0")
}

#[test]
#[ignore = "cargo xtask compat"]
fn node_redis_keeps_the_job_that_it_pops_after_a_crash_during_its_wait() -> Result<()> {
    // node-redis looks for a new leader only through its seed and the masters.
    check_program("node", &["popping.js", "node-redis"], "b0")
}

#[test]
fn redis_rs_keeps_the_job_that_it_pops_after_a_crash_during_its_wait() -> Result<()> {
    let (cluster, (print, lines)) = (start(Options { shards: 1, ..led_by_a0() })?, mpsc::channel());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut redis = runtime.block_on(recipe::connect(&address(&cluster, "a0"), &id_of(&cluster)?, None, None))?;
    let worker = thread::spawn(move || {
        (0..2).try_for_each(|_| {
            let (_, job): (String, String) = runtime.block_on(recipe::durably(&mut redis, "todo", async |redis| {
                _ = print.send("waiting".into());
                redis.blpop("todo", 0.0).await
            }))?;
            Ok(print.send(job)?)
        })
    });
    check_worker(&cluster, lines.iter())?;
    worker.join().expect("it does not panic")
}

fn check_program(interpreter: &str, args: &[&str], seed: &str) -> Result<()> {
    let (cluster, mut command) = (start(Options { shards: 1, ..led_by_a0() })?, Command::new(interpreter));
    command.current_dir(format!("{ROOT}/testing/compat")).args(args).arg(address(&cluster, seed));
    let mut worker = Process(command.stdout(Stdio::piped()).spawn()?);
    let lines = BufReader::new(worker.0.stdout.take().context("it was asked for")?).lines().map_while(Result::ok);
    check_worker(&cluster, lines)
}

/// The worker says "waiting" before each pop, and then names the job.
fn check_worker(cluster: &Cluster, mut lines: impl Iterator<Item = String>) -> Result<()> {
    assert_eq!(lines.next().as_deref(), Some("waiting"));
    cluster.node("a0").kill();
    wait_until("a failover", || Ok(cluster.leader(0).is_some_and(|leader| leader.id() != "a0")))?;
    Router::new(cluster).call(&["RPUSH", "todo", "trip:1", "trip:2", "trip:3"])?;
    assert_eq!(Vec::from_iter(lines.filter(|line| line != "waiting").take(2)), ["trip:1", "trip:2"]);
    Ok(())
}
