//! Nodes of one core, which have one event loop.

use std::fs;

use anyhow::{Context, Result};
use edkv_cluster::AdminOp;
use edkv_lab::{Options, Threads};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::support::{Records, Router, small, start};

#[test]
fn nodes_of_one_core_have_one_event_loop_and_keep_synced_puts_through_a_failover() -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).map(|core| vec![core]).collect();
    let cluster = start(Options {
        cores: allowed.into_iter().cycle().take(3).collect(),
        threads: Threads::NodesChoice,
        ..small()
    })?;
    // Other tests may crowd just one of these cores, and its node's shards would then stay away from home.
    cluster.admin(&AdminOp::Set { name: "step_aside".into(), value: "never".into() })?;
    let a0 = cluster.node("a0");
    for thread in fs::read_dir(format!("/proc/{}/task", a0.pid().context("it is running")?))? {
        let name = fs::read_to_string(thread?.path().join("comm")).unwrap_or_default();
        assert!(!name.starts_with("loop-1"), "there is a thread {name}");
    }

    let (mut router, before, during) = (Router::new(&cluster), Records::small(256..756), Records::large(1));
    router.save(&before)?;
    a0.kill();
    router.save(&during)?;
    a0.start()?;
    cluster.wait_ready()?;
    cluster.node("b0").kill();
    router.check(&before)?;
    router.check(&during)
}
