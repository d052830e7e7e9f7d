//! The main job on real processes: the few end-to-end tests that `cargo test` runs. `cargo xtask e2e` runs the others.

#[expect(dead_code, unused_imports, reason = "most of it serves the other end-to-end tests")]
#[path = "e2e/support/mod.rs"]
mod support;

use anyhow::Result;
use edkv_lab::Node;
use edkv_wire::resp::Reply;

use crate::support::{Records, Router, is_lost, led_by_a0, ready_to_lose, receipt, small, start};

#[test]
fn synced_puts_survive_the_loss_of_their_leader_and_its_disk() -> Result<()> {
    let (cluster, records) = (start(led_by_a0())?, Records::small(0..200));
    Router::new(&cluster).save(&records)?;
    let a0 = cluster.node("a0");
    a0.kill();
    a0.wipe_disk()?;
    Router::new(&cluster).check(&records)?;
    a0.start().and_then(|()| cluster.wait_ready())?;
    Router::new(&cluster).check(&records)
}

#[test]
fn synced_puts_survive_a_crash_of_every_node() -> Result<()> {
    let (cluster, records) = (start(small())?, Records::small(0..200));
    Router::new(&cluster).save(&records)?;
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(Node::start)?;
    Router::new(&cluster).check(&records)
}

#[test]
fn a_put_that_only_its_leader_had_is_reported_lost() -> Result<()> {
    let cluster = ready_to_lose()?;
    let a0 = cluster.node("a0");
    let mut client = a0.connect()?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    let put = receipt(&client.call(&["ED.SET", "trip", "booked"])?)?;
    a0.kill();

    let mut router = Router::new(&cluster);
    let sync = router.call(&["ED.SYNC", "trip", &put])?;
    assert!(is_lost(&sync), "{sync:?}");
    assert_eq!(router.call(&["GET", "trip"])?, Reply::Nil);
    Ok(())
}
