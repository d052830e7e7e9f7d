//! After a split, a sync covers both halves. So no forwarded put may leave its place between its pipeline's mark and sync.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Flushes, Options};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use super::forwarding::connect_as_fred;
use crate::placement::splits::{quarters, split};
use crate::support::{losing, ok, receipt, start, wait_until};

/// One shard has been split. The first half has its lead in `zone`, and the second at `b0`.
fn halves(zone: &str) -> Result<Cluster> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    split(&cluster, &["0"])?;
    for (shard, zone) in [(0, zone), (1, "b")] {
        cluster.admin(&AdminOp::Home { shards: vec![shard], zone: zone.to_owned() })?;
        for node in cluster.nodes() {
            wait_until("the handover", || Ok(node.shards()?[shard as usize].leader == Some(format!("{zone}0"))))?;
        }
    }
    Ok(cluster)
}

/// Sends `a0` a put to the second half, and then a sync with a key of the first. The put cannot become durable. It meets a
/// `fault`, until `mend` ends that.
fn sync_behind_a_put(zone: &str, fault: impl Fn(&Cluster), mend: impl Fn(&Cluster)) -> Result<()> {
    let (cluster, [kept, .., given]) = (halves(zone)?, quarters());
    let (mut library, mut direct) = (connect_as_fred(&cluster)?, cluster.node(&format!("{zone}0")).connect()?);
    let mut mark = String::new();
    wait_until("a mark that knows of both leaders", || {
        mark = receipt(&direct.call(&["ED.MARK", &kept, "WHOLE"])?)?.to_string();
        Ok(receipt(&direct.call(&["ED.SYNC", &kept, &mark])?).is_ok())
    })?;
    // This opens the line that the sync will take, if it takes any.
    assert_eq!(library.call(&["GET", &kept])?, Reply::Nil);
    ["a0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(Flushes::Hung))?;

    fault(&cluster);
    library.send_raw(format!("SET {given} booked\r\nED.SYNC {kept} {mark}\r\n").as_bytes())?;
    mend(&cluster);
    assert_eq!(library.receive()?, ok());
    let reply = library.receive()?;
    assert!(
        matches!(reply, Reply::Error(ErrorReply::Timeout(_))),
        "the put is on one disk, yet the sync gave {reply:?}"
    );
    Ok(())
}

/// It takes several round trips to open a line.
fn slow_link(cluster: &Cluster) {
    cluster.change_network(|network| network.set_round_trip("a", "b", Duration::from_millis(80)));
}

#[test]
fn a_sync_that_runs_here_covers_a_forwarded_put_to_the_other_half() -> Result<()> {
    sync_behind_a_put("a", slow_link, |_| ())
}

#[test]
fn a_sync_covers_a_put_that_is_forwarded_to_another_leader() -> Result<()> {
    sync_behind_a_put("c", slow_link, |_| ())
}

#[test]
fn a_forwarded_sync_covers_a_put_to_the_other_half_that_has_missed_its_deadline() -> Result<()> {
    let stall = |cluster: &Cluster| cluster.change_network(|network| network.partition_one_way("a0", "b0"));
    sync_behind_a_put("b", stall, |cluster| {
        thread::sleep(Duration::from_millis(400));
        cluster.heal();
    })
}

/// If the put ran first, it could be lost before the mark was taken, and a sync from that mark would succeed.
#[test]
fn no_put_overtakes_a_forwarded_mark_of_the_other_half() -> Result<()> {
    for zone in ["a", "c"] {
        let (cluster, [kept, .., given]) = (halves(zone)?, quarters());
        let (mut library, mut direct) = (connect_as_fred(&cluster)?, cluster.node(&format!("{zone}0")).connect()?);
        assert_eq!([library.call(&["GET", &kept])?, library.call(&["GET", &given])?], [Reply::Nil, Reply::Nil]);
        cluster.change_network(|network| network.partition_one_way("a0", "b0"));
        library.send_raw(format!("ED.MARK {given} WHOLE\r\nSET {kept} booked\r\n").as_bytes())?;
        thread::sleep(Duration::from_millis(400));
        assert_eq!(direct.call(&["GET", &kept])?, Reply::Nil, "the put has overtaken its mark, in zone {zone}");
        cluster.heal();
        receipt(&library.receive()?)?;
        assert_eq!(library.receive()?, ok());
    }
    Ok(())
}
