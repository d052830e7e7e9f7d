//! A worker that makes each pop durable before it does the job.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use edkv_lab::Options;

use crate::support::{Process, ROOT, Router, address, led_by_a0, start, wait_until};

#[test]
#[ignore = "cargo xtask compat"]
fn redis_py_keeps_the_job_that_it_pops_after_a_crash_during_its_wait() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let mut command = Command::new("python3");
    command.current_dir(format!("{ROOT}/testing/compat")).args(["popping.py", &address(&cluster, "a0")]);
    let mut worker = Process(command.stdout(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(worker.0.stdout.take().context("it was asked for")?).lines().map_while(Result::ok);
    assert_eq!(lines.next().as_deref(), Some("waiting"));
    cluster.node("a0").kill();
    wait_until("a failover", || Ok(cluster.leader(0).is_some_and(|leader| leader.id() != "a0")))?;
    Router::new(&cluster).call(&["RPUSH", "todo", "trip:1", "trip:2", "trip:3"])?;
    assert_eq!(Vec::from_iter(lines.filter(|line| line != "waiting").take(2)), ["trip:1", "trip:2"]);
    Ok(())
}
