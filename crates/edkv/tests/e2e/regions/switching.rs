//! Planned switchovers.

use anyhow::Result;
use edkv_cluster::AdminOp;
use edkv_cluster::regions::{RegionChange, Standby};
use edkv_core::standby::relay::{self, Request, Wish};
use edkv_lab::{Cluster, Options, wait_for, wait_until};
use edkv_wire::resp::Reply;
use edkv_wire::standby::{Role, RoleId};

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

/// Does the whole switchover, except that the new primary cannot tell the old one.
fn take_over_unheard(regions @ Regions { east, west, wan }: &Regions) -> Result<()> {
    end(east)?;
    regions.catch_up()?;
    let theirs = east.current_placement()?;
    wait_until("the last rules", || {
        Ok(west.current_placement()?.settings.regions.ancestry().contains(&theirs.reign()))
    })?;
    wan.cut();
    let link = theirs.settings.role.and_then(|order| order.next_link()).expect("it has ended");
    let (is_remote, seen) = (theirs.settings.is_remote(), west.current_placement()?.version);
    west.admin(&AdminOp::Region(RegionChange::Halt { id: link.twin(), is_remote, seen }))?;
    wait_until("the halt", || has_role(west, Role::Stopped))?;
    let standby = Standby { link, cluster: RoleId::from_entropy(theirs.first_id().0) };
    west.admin(&AdminOp::Region(RegionChange::TakeOver { standby, seen: west.current_placement()?.version }))?;
    wait_until("the new reign", || has_role(west, Role::Primary))?;
    await_new_id(west)
}

fn has_role(cluster: &Cluster, role: Role) -> Result<bool> {
    let replicas = cluster.node("a0").status()?.replicas;
    Ok(replicas.iter().any(|it| it.shard == 0 && it.serving && Role::under(it.role_order) == role))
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
fn the_region_that_is_forced_after_an_unheard_takeover_confirms_and_stays_the_primary() -> Result<()> {
    for is_east_forced in [true, false] {
        let regions @ Regions { east, west, wan } = &Regions::start(Options { shards: 1, ..single() })?;
        set(east, "durability", "remote")?;
        take_over_unheard(regions)?;
        let (forced, failed) = if is_east_forced { (east, west) } else { (west, east) };
        let id_of_moved_clients = west.current_placement()?.ids_for_clients().pop().expect("it has one");
        promote(forced)?;
        assert!(forced.current_placement()?.ids_for_clients().contains(&id_of_moved_clients));
        expect(forced, &["config"], 0, "durability = region")?;
        expect(forced, &["detach"], 0, "no standby")?;
        Router::new(forced).save(&Records::small(0..20))?;

        wan.heal();
        wait_until("the end of the link", || Ok(west.current_placement()?.settings.regions.source.is_none()))?;
        let role_of = |cluster: &Cluster| cluster.current_placement().map(|it| Role::under(it.settings.role));
        assert_eq!(role_of(forced)?, Role::Primary, "the region that returned has stopped the forced one");
        // East follows west if it gets a request that was sent before the cut, and otherwise stops.
        wait_until("the other region to yield", || Ok(!matches!(role_of(failed)?, Role::Primary | Role::Ended)))?;
        await_new_id(failed)?;
        expect(failed, &["follow", &seeds(forced), "--discard"], 0, "")?;
        catch_up(forced, failed)?;
        [forced, failed].into_iter().try_for_each(|cluster| Router::new(cluster).check(&Records::small(0..20)))?;
    }
    Ok(())
}

#[test]
fn a_new_primary_that_dials_itself_does_not_take_the_old_one_for_stopped() -> Result<()> {
    let regions @ Regions { east, west, wan } = &Regions::start(Options { shards: 1, ..single() })?;
    regions.catch_up()?;
    wan.cut();
    promote(west)?;
    let request = Request::new(&west.current_placement()?, Wish::Depose).expect("it has yet to reach its source");
    await_new_id(west)?;
    let answer = west.node("a0").connect()?.call(&[&b"ED.TAIL"[..], &postcard::to_stdvec(&request)?])?;
    assert_eq!(postcard::from_bytes::<relay::Reply>(answer.as_bytes().unwrap_or_default())?, relay::Reply::Later);
    wan.heal();
    wait_until("the old primary to stop", || has_role(east, Role::Stopped))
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
