//! The ids of writes that are safe to repeat.

use std::collections::BTreeMap;

use edkv_store::{Decision, FirstReply, Growth, OUT_OF_MEMORY, Outcome, Patch, Store, WriteId, lookup, validate};
use edkv_wire::resp::Writer;
use edkv_wire::{Split, Version, slot};
use proptest::prelude::*;

use crate::increments::load_increment;
use crate::leader::{Leader, chunks, parse, reload, show, split};

const LIFETIME_MS: u64 = 5_000;

fn id_of(id: &str, line: &str) -> WriteId {
    WriteId::new(slot(split(line)[1]), "default", id.as_bytes(), split(line))
}

fn once_at(leader: &mut Leader, version: Version, id: &str, line: &str) -> (String, Outcome) {
    let (id, args, mut out) = (id_of(id, line), split(line), Writer::default());
    let outcome = leader.store.execute_all(leader.context, &mut out, |keys, out| {
        keys.limit_version(version);
        match keys.recall(&id, out) {
            Some(first) => first.unwrap_or_else(|error| out.error(error)),
            None => {
                keys.run(lookup(args[0]).unwrap(), &args, out);
                keys.hide();
                keys.remember(&id, FirstReply::Written(out.as_bytes()), LIFETIME_MS);
            }
        }
    });
    leader.append();
    (show(&parse(out.as_bytes())), outcome.unwrap())
}

fn once(leader: &mut Leader, id: &str, line: &str) -> String {
    once_at(leader, Version::FOURTH, id, line).0
}

/// The first reply that `store` has for a write.
fn recalled(store: &mut Store, id: &str, line: &str) -> Option<String> {
    let mut out = Writer::default();
    store.read_only((0, 0), &mut out, |keys, out| drop(keys.recall(&id_of(id, line), out))).unwrap();
    (!out.is_empty()).then(|| show(&parse(out.as_bytes())))
}

fn waits(leader: &mut Leader, line: &str) -> bool {
    let args = split(line);
    let outcome = leader.store.execute(lookup(args[0]).unwrap(), &args, leader.context, &mut Writer::default());
    leader.append();
    outcome.unwrap().has_durable_key
}

#[derive(Clone, Debug)]
enum Step {
    Write(u8),
    Commit,
    Deposed,
    Flush,
    Wait(u64),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let others = proptest::sample::select(vec![Step::Commit, Step::Commit, Step::Deposed, Step::Flush]);
    let step = prop_oneof![4 => (0..12u8).prop_map(Step::Write), 3 => others, 1 => (0..4_000u64).prop_map(Step::Wait)];
    proptest::collection::vec(step, 0..60)
}

fn line_of(id: u8) -> String {
    format!("INCR fare:{}", id % 5)
}

proptest! {
    #![proptest_config(edkv_seeds::properties!())]

    #[test]
    fn every_copy_of_a_shard_has_just_the_ids_that_have_committed_and_not_expired(steps in steps(), at in 1..16_384u16) {
        let (mut leader, mut follower, mut log) = (Leader::new(), Store::new(2), Vec::new());
        let (mut latest, mut committed) = (BTreeMap::<u8, (String, u64)>::new(), BTreeMap::new());
        let mut early = None;
        for step in steps {
            match step {
                Step::Write(id) => {
                    let reply = once(&mut leader, &id.to_string(), &line_of(id));
                    let deadline = (leader.context.now_ms + LIFETIME_MS).next_multiple_of(1000);
                    prop_assert_eq!(&latest.entry(id).or_insert((reply.clone(), deadline)).0, &reply);
                }
                Step::Commit => {
                    leader.uncommitted.iter().for_each(|(index, effect)| drop(follower.commit(*index, effect).unwrap()));
                    log.extend(leader.uncommitted.iter().map(|(_, effect)| effect.clone()));
                    leader.commit_all();
                    committed = latest.clone();
                    early.get_or_insert_with(|| (chunks(follower.snapshot().keys_only()), log.len()));
                }
                Step::Deposed => {
                    leader.store.drop_speculation();
                    leader.uncommitted.clear();
                    latest = committed.clone();
                }
                Step::Flush => {
                    leader.store.clear(leader.context).unwrap();
                    leader.append();
                }
                Step::Wait(ms) => {
                    leader.context.now_ms += ms;
                    leader.expire_all();
                    latest.retain(|_, (_, deadline)| *deadline >= leader.context.now_ms);
                }
            }
        }
        let (base, skipped) = early.unwrap_or_default();
        let (mut patch, mut patched) = (Patch::new(3), Store::new(4));
        log[skipped..].iter().for_each(|effect| patch.note(effect).unwrap());
        base.iter().for_each(|chunk| patched.load_chunk(&patch.sift(chunk).unwrap()).unwrap());
        log[skipped..].iter().for_each(|effect| patch.apply(effect).unwrap());
        chunks(patch.finish()).iter().for_each(|chunk| patched.load_chunk(chunk).unwrap());
        let tail = Vec::from_iter(leader.uncommitted.iter().map(|(_, effect)| effect.clone()));
        let (mut seed, mut loaded) = (reload(follower.snapshot_with(tail), 5), reload(leader.store.snapshot(), 6));
        let split = Split { parent: 0, child: 1, first: 0, at, last: 16_383, epoch: 1, index: 2, order: 1 };
        let mut child = follower.decide(Decision::Split(split)).unwrap();
        prop_assert_eq!(follower.ids().0 + child.ids().0, committed.len());
        for id in 0..12 {
            let (name, line) = (id.to_string(), line_of(id));
            let half = if slot(self::split(&line)[1]) < at { &mut follower } else { &mut child };
            for store in [half, &mut loaded, &mut patched] {
                prop_assert_eq!(recalled(store, &name, &line), committed.get(&id).map(|it| it.0.clone()));
            }
            for store in [&mut leader.store, &mut seed] {
                prop_assert_eq!(recalled(store, &name, &line), latest.get(&id).map(|it| it.0.clone()));
            }
        }
    }

    #[test]
    fn a_damaged_id_is_refused_or_read_without_a_panic(at in 0..48usize, byte: u8) {
        let mut leader = Leader::new();
        once(&mut leader, "id", "DEL none");
        let mut effect = leader.uncommitted[0].1.to_vec();
        let len = effect.len();
        effect[at % len] = byte;
        let mut follower = Store::new(2);
        prop_assert_eq!(follower.commit(1, &effect).is_ok(), validate(&effect).is_ok());
        _ = follower.read_only((0, 0), &mut Writer::default(), |keys, out| drop(keys.recall(&id_of("id", "DEL none"), out)));
    }
}

#[test]
fn a_repeat_depends_on_its_first_write_and_on_no_later_one() {
    let mut leader = Leader::new();
    once(&mut leader, "a", "INCR fare");
    leader.commit_all();
    once(&mut leader, "b", "INCR fare");
    once(&mut leader, "c", "INCR fare");
    let repeats = ["a", "b"].map(|id| once_at(&mut leader, Version::FOURTH, id, "INCR fare").1);
    assert_eq!(
        repeats.map(|it| (it.depends_on, it.has_effect, it.has_durable_key)),
        [(0, false, true), (2, false, true)]
    );
    assert!(once(&mut leader, "a", "DECR fare").contains("another command"));
}

#[test]
fn a_write_and_its_copies_are_hidden_until_it_commits_and_no_longer() {
    let mut leader = Leader::new();
    once(&mut leader, "a", "INCR {1}fare");
    let lines = ["SET {1}other 1", "GET {1}other", "COPY {1}fare {1}copy", "GET {1}copy", "INCR {1}fare"];
    assert_eq!(lines.map(|line| waits(&mut leader, line)), [false, false, true, true, true]);
    let (index, effect) = leader.uncommitted.pop_front().unwrap();
    leader.store.commit(index, &effect).unwrap();
    assert_eq!(["GET {1}copy", "GET {1}fare"].map(|line| waits(&mut leader, line)), [false, false]);
}

#[test]
fn a_full_node_refuses_new_ids_and_keeps_the_old_ones() {
    let mut leader = Leader::new();
    assert_eq!(once(&mut leader, "old", "INCR fare"), "1");
    leader.context.growth = Growth::Refused(OUT_OF_MEMORY);
    assert_eq!(once(&mut leader, "grows", "SET new value"), OUT_OF_MEMORY);
    assert_eq!(recalled(&mut leader.store, "grows", "SET new value"), None);
    let taken = (0..10_000).take_while(|id| once(&mut leader, &id.to_string(), "DEL none") == "0").count();
    assert!((100..2_000).contains(&taken), "{taken}");
    assert_eq!(once(&mut leader, "new", "INCR fare"), OUT_OF_MEMORY);
    assert_eq!([once(&mut leader, "old", "INCR fare"), leader.run("GET fare")], ["1", "1"]);
}

#[test]
fn a_full_disk_takes_many_ids_only_with_writes_that_shrink_the_data() {
    let mut leader = Leader::new();
    (0..3000).for_each(|key| _ = leader.run(&format!("SET {key} value")));
    leader.context.growth = Growth::MustShrink("DISKFULL");
    let renew = |id: &u32| once(&mut leader, &id.to_string(), &format!("EXPIRE 0 {}", 100 + id)) == "1";
    let taken = (0..10_000).take_while(renew).count();
    assert!((100..2_000).contains(&taken), "{taken}");
    (0..3000).for_each(|key| assert_eq!(once(&mut leader, &format!("delete{key}"), &format!("DEL {key}")), "1"));
}

#[test]
#[should_panic(expected = "known issue: the pop is refused")]
fn a_pop_with_an_id_drains_a_queue_that_has_filled_the_disk() {
    let (mut leader, job) = (Leader::new(), "j".repeat(300));
    (0..100).for_each(|_| _ = leader.run(&format!("RPUSH jobs {job}")));
    leader.context.growth = Growth::MustShrink("DISKFULL");
    assert!(once(&mut leader, "a", "LPOP jobs").contains(&job), "known issue: the pop is refused");
}

/// A node can have 16,384 shards, and keeps 3/16 of its memory for all that no share counts.
#[test]
#[should_panic(expected = "known issue: a small shard overdraws")]
fn the_ids_that_a_full_node_still_takes_are_in_proportion_to_its_keys() {
    let (mut leader, write) = (Leader::new(), format!("GETSET trip {}", "t".repeat(4000)));
    leader.run(&write);
    leader.commit_all();
    let before = leader.store.memory();
    leader.context.growth = Growth::Refused(OUT_OF_MEMORY);
    (0..20).for_each(|id| _ = once(&mut leader, &id.to_string(), &write));
    leader.commit_all();
    assert!(leader.store.memory() < before + (16 << 10), "known issue: a small shard overdraws");
}

#[test]
fn no_id_is_logged_before_version_4() {
    let mut leader = Leader::new();
    assert!(once_at(&mut leader, Version::THIRD, "a", "INCR fare").0.contains("needs cluster version 4"));
    assert!(leader.uncommitted.is_empty() && leader.store.is_empty());
}

#[test]
fn a_paused_leader_postpones_its_ids() {
    let mut leader = Leader::new();
    once(&mut leader, "a", "INCR fare");
    let effect = leader.uncommitted[0].1.clone();
    let context = edkv_store::Context { now_ms: 0, ..leader.context };
    leader.store.postpone(context, Version::FOURTH, &effect, (0, 60_000)).unwrap();
    leader.append();
    for (now_ms, ids) in [(66_000, 1), (66_001, 0)] {
        leader.context.now_ms = now_ms;
        leader.expire_all();
        assert_eq!(leader.store.ids().0, ids);
    }
}

#[test]
fn an_increment_has_the_ids_of_its_base_and_the_later_ones() {
    let mut leader = Leader::new();
    once(&mut leader, "a", "INCR fare");
    leader.commit_all();
    leader.store.track_changes(1);
    let base = chunks(leader.store.snapshot());
    once(&mut leader, "b", "INCR fare");
    leader.commit_all();
    let mut loaded = load_increment(&base, leader.store.increment(1).unwrap(), 2);
    assert_eq!(["a", "b"].map(|id| recalled(&mut loaded, id, "INCR fare").unwrap()), ["1", "2"]);
}
