//! Planned switchovers.

use anyhow::Result;
use edkv_cluster::AdminOp;
use edkv_cluster::regions::RegionChange;
use edkv_lab::{Cluster, Options, wait_for, wait_until};
use edkv_wire::resp::Reply;

use super::remote::{Record, set};
use super::{Regions, call, catch_up, check_error, copy_of, expect, promote, seeds};
use crate::backups::backup_and_inspect::edkv;
use crate::support::{Records, Router, bulk, led_by_a0, single};

/// On a busy machine the lag may be too long at first, and the command then changes nothing.
fn switch_to(cluster: &Cluster) -> Result<()> {
    wait_for("a switchover", || edkv(cluster, &["promote", "--timeout=60s"], "", 0)).map(drop)
}

/// Does what a command has done that is killed after its first step.
fn end(source: &Cluster) -> Result<()> {
    let placement = source.current_placement()?;
    let link = placement.settings.regions.standby.expect("it has one").link;
    source.admin(&AdminOp::Region(RegionChange::End { link, seen: placement.version }))?;
    wait_until("the end", || Ok(matches!(call(&mut Router::new(source), "SET late write")?, Reply::Error(_))))?;
    await_new_id(source)
}

/// A node closes its connections as its id changes, and so would fail a command that is just connecting.
fn await_new_id(cluster: &Cluster) -> Result<()> {
    let due = cluster.current_placement()?.ids_for_clients().last().map(ToString::to_string);
    wait_until("the new id", || Ok(cluster.node("a0").status()?.id_for_clients == due))
}

#[test]
fn a_switchover_loses_nothing_and_the_old_primary_follows_without_a_copy() -> Result<()> {
    let regions @ Regions { east, west, wan } = &Regions::start(Options { shards: 1, ..single() })?;
    Router::new(east).save(&Records::large(0))?;
    regions.catch_up()?;
    // A copy would now take hours.
    [east, west].into_iter().try_for_each(|cluster| set(cluster, "move_rate", "1KiB"))?;
    wan.cut();
    call(&mut Router::new(east), "SET fare due")?;
    expect(west, &["promote"], 1, "nothing changed")?;
    end(east)?;
    expect(east, &["promote"], 1, "--force")?;
    expect(east, &["config", "set", "durable_keys", "fare"], 2, "taking over")?;
    wan.heal();

    switch_to(west)?;
    assert_eq!(call(&mut Router::new(west), "APPEND fare ,paid")?, Reply::Int(8));
    catch_up(west, east)?;
    check_error(&call(&mut Router::new(east), "SET fare late")?, "is a standby");
    assert_eq!(copy_of(east, 0)?.staged_bytes, 0);
    switch_to(east)?;
    assert_eq!(call(&mut Router::new(east), "APPEND fare ,sent")?, Reply::Int(13));
    catch_up(east, west)?;
    assert_eq!(call(&mut Router::new(west), "GET fare")?, bulk("due,paid,sent"));
    [east, west].into_iter().try_for_each(|cluster| Router::new(cluster).check(&Records::large(0)))
}

#[test]
fn an_unfinished_switchover_can_be_forced_in_either_region() -> Result<()> {
    let regions @ Regions { east, west, .. } = &Regions::start(Options { shards: 1, ..single() })?;
    set(east, "durability", "remote")?;
    call(&mut Router::new(east), "SET fare due")?;
    for (primary, standby) in [(east, west), (west, east)] {
        regions.catch_up()?;
        end(east)?;
        promote(primary)?;
        expect(primary, &["config"], 0, "durability = region")?;
        wait_until("the old primary to hear", || Ok(primary.current_placement()?.settings.regions.source.is_none()))?;
        await_new_id(standby)?;
        expect(standby, &["follow", &seeds(primary), "--discard"], 0, "")?;
        catch_up(primary, standby)?;
        assert_eq!(call(&mut Router::new(standby), "GET fare")?, bulk("due"));
    }
    Ok(())
}

#[test]
fn billing_goes_on_through_switchovers_and_keeps_durability_remote() -> Result<()> {
    let regions @ Regions { east, west, .. } = &Regions::start(Options { shards: 3, ..led_by_a0() })?;
    set(east, "durability", "remote")?;
    set(east, "durable_keys", "bill:*")?;
    let (record, ()) = Record::of(regions, |record| {
        record.await_bills(&[Record::OURS, Record::EAST])?;
        for (primary, library) in [(west, Record::WEST), (east, Record::EAST)] {
            switch_to(primary)?;
            record.await_bills(&[Record::OURS, library])?;
            expect(primary, &["config"], 0, "durability = remote")?;
        }
        east.kill_all();
        promote(west)
    })?;
    record.check_kept_by(west)
}
