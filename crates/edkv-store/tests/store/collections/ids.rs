//! A stream's automatic ids only rise, whatever a failover erases and whatever the leaders' clocks say.

use edkv_store::Store;
use fastrand::Rng;

use crate::leader::{Leader, reload};

fn add(leader: &mut Leader) -> Option<(u64, u64)> {
    let reply = leader.run("XADD jobs * f v");
    let (ms, sequence) = reply.split_once('-')?;
    Some((ms.parse().unwrap(), sequence.parse().unwrap()))
}

#[test]
fn an_automatic_id_exceeds_every_earlier_one_although_that_was_lost() {
    check_that_ids_rise("XLEN jobs", "XTRIM jobs MAXLEN 3");
}

#[test]
fn a_stream_that_is_made_again_gives_none_of_its_ids_again() {
    check_that_ids_rise("XLEN jobs", "DEL jobs");
}

#[test]
fn no_lost_id_is_given_again_after_an_explicit_id_in_the_future() {
    check_that_ids_rise("XADD jobs 9000000000000-7 f v", "XTRIM jobs MAXLEN 3");
}

#[test]
fn no_lost_id_is_given_again_when_the_clock_reaches_an_explicit_id() {
    let mut leader = Leader::new();
    let begin_term = |leader: &mut Leader, now_ms| {
        leader.store.drop_speculation();
        leader.uncommitted.clear();
        leader.context.now_ms = now_ms;
        assert_eq!(add(leader), None);
        leader.expire_all();
        leader.commit_all();
    };
    leader.run("XADD jobs 1000005000-7 f v");
    leader.commit_all();
    begin_term(&mut leader, 1_000_000_000);
    let lost = (0..30).filter_map(|_| add(&mut leader)).max().unwrap();
    begin_term(&mut leader, 1_000_005_000);
    // The shard's own count passes the stream's last id.
    for _ in 0..10 {
        leader.run("XADD other * f v");
    }
    let next = add(&mut leader).unwrap();
    assert!(next > lost, "{next:?} after {lost:?}");
    leader.run("DEL jobs");
    assert!(add(&mut leader) > Some(next));
}

#[test]
fn no_id_is_given_again_by_a_shard_that_has_gone_back_to_a_backup() {
    let ids_after_restore = |now_ms| {
        let mut leader = Leader::new();
        leader.context.now_ms = now_ms;
        leader.run("XADD jobs 9000000000000-7 f v");
        assert_eq!(add(&mut leader), None);
        leader.expire_all();
        leader.commit_all();
        [(); 30].map(|()| add(&mut leader).unwrap())
    };
    let (lost, next) = (ids_after_restore(1_000_000_000), ids_after_restore(1_000_005_000));
    assert!(next[0] > lost[29], "{next:?} after {lost:?}");
}

#[test]
fn no_restore_gives_the_id_after_the_highest_sequence_number_again() {
    let mut old = Leader::new();
    old.run("XADD jobs 9000000000000-18446744073709551615 f v");
    old.commit_all();
    let mut restored = Leader::new();
    restored.store = reload(old.store.snapshot().keys_only(), 3);
    restored.context.now_ms += 5000;
    let [lost, next] = [old, restored].map(|mut leader| {
        assert_eq!(add(&mut leader), None);
        leader.expire_all();
        leader.commit_all();
        add(&mut leader).unwrap()
    });
    assert!(next > lost, "{next:?} after {lost:?}");
}

/// Commits `first`, and then adds entries through failovers. Runs `after_commits` now and then.
fn check_that_ids_rise(first: &str, after_commits: &str) {
    let (mut leader, mut follower, random) = (Leader::new(), Store::new(2), &mut Rng::with_seed(1));
    let (mut last, mut given) = ((0, 0), 0);
    leader.context.now_ms = 1_000_000_000;
    leader.run(first);
    leader.uncommitted.iter().for_each(|(index, effect)| drop(follower.commit(*index, effect).unwrap()));
    leader.commit_all();
    for _ in 0..50_000 {
        leader.context.now_ms += random.u64(..40);
        match random.u8(..40) {
            0 => {
                leader.store.drop_speculation();
                for (index, effect) in leader.uncommitted.drain(..).take(random.usize(..3)) {
                    leader.store.commit(index, &effect).unwrap();
                    follower.commit(index, &effect).unwrap();
                }
                match random.u8(..3) {
                    0 => std::mem::swap(&mut leader.store, &mut follower),
                    1 => leader.store = reload(follower.snapshot(), 3),
                    _ => {}
                }
                leader.context.now_ms = leader.context.now_ms + random.u64(..5000) - 3000;
            }
            1..6 => {
                leader.uncommitted.iter().for_each(|(index, effect)| drop(follower.commit(*index, effect).unwrap()));
                leader.commit_all();
                leader.run(after_commits);
            }
            6..16 => leader.expire_all(),
            _ => {
                let Some(id) = add(&mut leader) else { continue };
                assert!(id > last, "{id:?} after {last:?}");
                (last, given) = (id, given + 1);
            }
        }
    }
    assert!(given > 10_000, "{given}");
}

#[test]
fn only_the_first_id_waits_and_an_idle_shard_stops_logging() {
    let mut leader = Leader::new();
    assert_eq!((leader.store.next_expiry(), add(&mut leader)), (None, None));
    for step in 0..100 {
        leader.expire_all();
        leader.commit_all();
        assert_eq!(add(&mut leader), Some((1000 + 400 * step, 0)));
        leader.context.now_ms += 400;
    }
    leader.context.now_ms += 3_600_000;
    leader.expire_all();
    assert_eq!(leader.store.next_expiry(), None);
}

#[test]
fn ids_are_given_although_every_commit_takes_seconds() {
    let mut leader = Leader::new();
    add(&mut leader);
    for _ in 0..5 {
        leader.expire_all();
        leader.context.now_ms += 3000;
        leader.commit_all();
        assert!(add(&mut leader).is_some());
    }
}
