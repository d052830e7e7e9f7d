//! The writes that wait for the standby as a switchover begins. They survive, so their clients need the replies.

use anyhow::{Context, Result};
use edkv_cluster::AdminOp;
use edkv_cluster::regions::RegionChange;
use edkv_lab::{Options, wait_until};
use edkv_wire::standby::Role;

use super::Regions;
use super::remote::{confirm, set};
use crate::support::{bulk, single};

#[test]
fn a_pop_that_waits_for_the_standby_gets_its_job_although_its_primary_ends() -> Result<()> {
    let Regions { east, wan, .. } = &Regions::start(Options { shards: 1, ..single() })?;
    set(east, "durability", "remote")?;
    set(east, "durable_keys", "jobs")?;
    confirm(east, "ED.ONCE jobs push WHOLE RPUSH jobs job")?;
    let node = east.node("a0");
    let leader = || node.status()?.replicas.into_iter().find(|it| it.shard == 0).context("it has no replica");
    let is_awaited = || anyhow::Ok(leader()?.standby.is_some_and(|it| it.is_awaited));

    wan.cut();
    let (mut worker, mut idle) = (node.connect()?, node.connect()?);
    worker.send_raw(b"LPOP jobs\r\n")?;
    wait_until("the pop", is_awaited)?;
    let placement = east.current_placement()?;
    let link = placement.settings.regions.standby.expect("it has one").link;
    east.admin(&AdminOp::Region(RegionChange::End { link, seen: placement.version }))?;
    wait_until("the end", || Ok(idle.call(&["PING"]).is_err() && Role::under(leader()?.role_order) == Role::Ended))?;
    wait_until("the status that holds the standby back", is_awaited)?;

    wan.heal();
    assert_eq!(worker.receive()?, bulk("job"));
    assert!(worker.call(&["PING"]).is_err(), "the connection is still open");
    Ok(())
}
