//! A client that waits on a shard is woken only when asking again would get further.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Wake;

use ed_raft::{Boot, Config, NodeId, Time};
use edkv_core::flow::Flow;
use edkv_core::replica::{Awaited, DurabilityQuery, Now, Output, Shard, Start, Urgency, Wait};
use edkv_log::Batch;
use edkv_store::DurableRule;
use edkv_wire::standby::{Role, RoleId, RoleOrder};

use crate::group::Group;

#[derive(Default)]
pub(crate) struct Alarm(pub(crate) AtomicBool);

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn a_sync_at_a_closed_leader_that_is_still_settling_does_not_spin() {
    let (node, boot) = (NodeId(0), Boot { disk_incarnation: 1, loss: None, seed: 1 });
    let start = Start { shard: 0, node, config: Config::default(), boot, hash_seed: None };
    let mut now = Now { time: Time::ZERO, unix_ms: 0 };
    let mut shard = Shard::recover(start, Some(&crate::group::first_log(ed_raft::HistoryId(1), &[0])), || now).unwrap();
    let collect = |shard: &mut Shard, now| {
        let mut output = Output::default();
        shard.poll_ready(now, false, &mut Flow::default(), &mut output);
        output.deliver(0, &mut Batch::new(), |_, _| {})
    };

    // The leader's vote is flushed, but its settle entry never is.
    now.time = shard.replica().deadline();
    let vote = collect(&mut shard, now).unwrap();
    shard.flushed(now, vote);
    assert!(shard.replica().leading().is_some());
    shard.close();

    let is_woken = |shard: &mut Shard| {
        let refusal = shard.ask(now, &mut Wait::new(DurabilityQuery::Sync(None))).unwrap_err();
        let alarm = Arc::new(Alarm::default());
        shard.wake_for(0, Awaited::EndOf(refusal), Time::NEVER, alarm.clone().into());
        collect(shard, now);
        alarm.0.load(Relaxed)
    };
    // The leader has shown nothing, so it ends its term. That is news once.
    assert!(is_woken(&mut shard) && shard.replica().leading().is_none());
    assert!(!is_woken(&mut shard), "it was woken, only to be refused again");
}

#[test]
fn one_poll_ends_the_waits_of_every_client_that_has_left() {
    let mut group = Group::new();
    let alarms = [(); 4].map(|()| Arc::new(Alarm::default()));
    let leader = &mut group.shards[0];
    leader.set_cluster_version(edkv_wire::Version::SECOND);
    leader.configure_feed(edkv_store::FeedSetting { keep: 1000, version: 1 });
    group.wait();
    let end = group.shards[0].store().feed().end();
    for (client, alarm) in (0..).zip(&alarms) {
        group.shards[0].wake_for(client, Awaited::Feed(Some(end)), Time::NEVER, alarm.clone().into());
    }
    group.wait();

    [1, 3].into_iter().for_each(|client| group.shards[0].cancel_waits(client));
    assert!(group.shards[0].urgency() > Urgency::Idle, "an idle shard would keep the wakers");
    group.turn(0);
    assert_eq!(alarms.each_ref().map(Arc::strong_count), [2, 1, 2, 1]);
}

#[test]
fn a_write_that_changes_nothing_waits_for_the_window_if_it_could_be_lost() {
    let mut group = Group::new();
    group.set(0, b"trip", b"open").unwrap();
    group.wait();
    group.slow_disks.extend((0..3).map(|node| (node, std::time::Duration::from_secs(1))));
    let call = |group: &mut Group, name: &[u8], key: &[u8]| {
        let (spec, mut out) = (edkv_store::lookup(name).unwrap(), edkv_wire::resp::Writer::default());
        let result = group.shards[0].execute(group.now, &mut out, |keys, out| keys.run(spec, &[name, key], out));
        assert_eq!(result.is_err(), out.as_bytes().is_empty());
        result.map(drop)
    };
    assert_eq!([call(&mut group, b"del", b"trip"), call(&mut group, b"del", b"trip")], [Ok(()); 2]);

    (0..300).for_each(|_| group.tick());
    assert_eq!(call(&mut group, b"del", b"trip"), Err(ed_raft::Refusal::WindowFull));
    assert_eq!([call(&mut group, b"get", b"trip"), call(&mut group, b"del", b"other")], [Ok(()); 2]);
    group.wait();
    assert_eq!(call(&mut group, b"del", b"trip"), Ok(()));
}

/// Whether a write that waits for a silent standby is confirmed, once one placement has ended `remote` and ordered `role`.
fn is_confirmed_without_the_standby(role: Option<Role>) -> bool {
    let mut group = Group::new();
    let rule = |version, is_remote| DurableRule { version, is_remote, ..Default::default() };
    for shard in &mut group.shards {
        shard.set_cluster_version(edkv_wire::Version::FOURTH);
        shard.set_durable_rule(rule(1, true));
    }
    group.call(0, "SET fare due");
    let mut wait = Wait::new(DurabilityQuery::Durable(group.shards[0].mark(group.now).unwrap()));
    group.wait();
    assert_eq!(group.shards[0].ask(group.now, &mut wait), Ok(None));

    let [id, first_history] = [5, 1].map(RoleId::from_entropy);
    for shard in &mut group.shards {
        shard.set_durable_rule(rule(2, false));
        shard.set_role(role.map(|role| RoleOrder { version: 2, role, id, first_history }));
    }
    let at_once = group.shards[0].ask(group.now, &mut wait);
    group.wait();
    assert!(!group.shards[0].is_remote());
    [at_once, group.shards[0].ask(group.now, &mut wait)].iter().any(|it| matches!(it, Ok(Some(_))))
}

#[test]
fn an_old_primary_confirms_nothing_that_it_is_about_to_discard() {
    assert!(is_confirmed_without_the_standby(None));
    assert!(!is_confirmed_without_the_standby(Some(Role::COPYING)));
}
