//! A node that has yet to load its data sends no library to a leader that has gone. ioredis would shuffle its pipeline.

use std::time::{Duration, Instant};

use anyhow::Result;
use edkv_lab::{Cluster, Connection, Flushes, Options, wait_for};

use super::order::{connect_as, redirection};
use crate::support::{address, losing, start, wait_until};

/// `b0` is stuck in opening its log, and names `a0` to ioredis.
fn with_b0_loading(options: Options) -> Result<(Cluster, Connection)> {
    let cluster = start(Options { shards: 1, ..options })?;
    let b0 = cluster.node("b0");
    b0.stop()?;
    b0.set_flushes(Flushes::Hung)?;
    b0.start()?;
    let mut library = wait_for("the client port", || connect_as(&cluster, "b0", "ioredis"))?;
    await_redirection(&cluster, &mut library, &["a0"])?;
    Ok((cluster, library))
}

fn await_redirection(cluster: &Cluster, library: &mut Connection, nodes: &[&str]) -> Result<()> {
    wait_until(&format!("a redirection to one of {nodes:?}"), || {
        let reply = redirection(library.call(&["GET", "trip"])?);
        Ok(nodes.iter().any(|node| reply == format!("MOVED {}", address(cluster, node))))
    })
}

/// The node closes its ports, and keeps the connections that it has.
#[test]
fn a_start_that_waits_for_room_goes_on_following_the_leaders() -> Result<()> {
    let (cluster, mut library) = with_b0_loading(Options { replicas: 5, ..losing() })?;
    let b0 = cluster.node("b0");
    b0.set_disk_size(64 << 20, 64 << 20)?;
    b0.set_flushes(Flushes::Normal)?;
    wait_until("the full disk", || Ok(b0.log().contains("the start waits for room")))?;
    cluster.node("a0").kill();
    await_redirection(&cluster, &mut library, &["c0", "d0", "e0"])
}

/// No majority is left, so `c0` goes on naming `a0` as the last leader.
#[test]
fn a_loading_node_holds_a_command_rather_than_name_a_leader_that_has_died() -> Result<()> {
    let (cluster, mut library) = with_b0_loading(losing())?;
    cluster.node("a0").kill();
    wait_until("a whole hold", || {
        let began = Instant::now();
        library.call(&["GET", "trip"])?;
        Ok(began.elapsed() >= Duration::from_secs(5))
    })
}
