//! Increments. `mixed.rs` has them meet every type of data.

use edkv_store::{Decision, Increment, Replaced, Store};
use edkv_wire::{SLOTS, Split};
use proptest::prelude::*;

use crate::leader::{Leader, chunks, contents, reload};

const BASE: u64 = 7;

/// Loads a base and an increment in both ways that a start has.
pub(crate) fn load_increment(base: &[Vec<u8>], increment: Increment, seed: u64) -> Store {
    let (changed, snapshot) = increment.open();
    let (mut whole, mut thinned, mut replaced) = (Store::new(seed), Store::new(seed), Replaced::new(&changed).unwrap());
    for chunk in base {
        whole.load_chunk(chunk).unwrap();
        thinned.load_chunk_of_base(chunk, &mut replaced).unwrap();
    }
    whole.track_changes(BASE);
    thinned.track_changes_beside(BASE, replaced);
    let later = chunks(snapshot);
    let [whole, thinned] = [whole, thinned].map(|store| {
        let mut store = store.into_unchanged(&changed).unwrap();
        later.iter().for_each(|chunk| store.load_chunk(chunk).unwrap());
        store
    });
    assert!(contents(&mut reload(whole.snapshot(), 1)) == contents(&mut reload(thinned.snapshot(), 1)));
    thinned
}

fn filled(keys: usize) -> Leader {
    let mut leader = Leader::new();
    (0..keys).for_each(|key| _ = leader.run(&format!("SET k{key} {key:064}")));
    leader.commit_all();
    leader
}

fn take_base(leader: &mut Leader) -> Vec<Vec<u8>> {
    leader.store.track_changes(BASE);
    chunks(leader.store.snapshot())
}

fn assert_restores(leader: &Leader, base: &[Vec<u8>], seed: u64) -> Store {
    let mut loaded = load_increment(base, leader.store.increment(BASE).unwrap(), seed);
    assert!(contents(&mut loaded) == contents(&mut reload(leader.store.snapshot(), 1)));
    loaded
}

#[test]
fn an_increment_is_about_as_large_as_the_busy_keys_however_often_they_change() {
    let mut leader = filled(30_000);
    let base = take_base(&mut leader);
    for round in 0..3 {
        (0..4000).for_each(|key| _ = leader.run(&format!("SET k{key} {round:064}")));
        leader.commit_all();
    }
    let ((changed, snapshot), busy) = (leader.store.increment(BASE).unwrap().open(), base.concat().len() * 4 / 30);
    let (size, estimate) = (changed.len() + chunks(snapshot).concat().len(), leader.store.increment_size().unwrap().1);
    assert!(size < busy + busy / 10, "{size} bytes for {busy}");
    assert!(size.abs_diff(estimate as usize) < size / 10, "{size} bytes were estimated as {estimate}");
    assert_restores(&leader, &base, 1);
}

#[test]
fn a_write_that_was_speculative_at_the_base_is_in_the_increment() {
    let mut leader = filled(1000);
    leader.exec(&["SET k1 new", "DEL k2", "SET fresh 1"]);
    let base = take_base(&mut leader);
    assert_restores(&leader, &base, 1);
    leader.commit_all();
    assert_restores(&leader, &base, 1);
}

#[test]
fn a_store_that_has_loaded_an_increment_can_give_the_next() {
    for seed in [1, 2] {
        let mut leader = filled(1000);
        let base = take_base(&mut leader);
        leader.exec(&["SET k1 new", "DEL k2", "SET fresh 1"]);
        leader.commit_all();
        leader.store = assert_restores(&leader, &base, seed);
        leader.exec(&["SET k3 new", "DEL k4"]);
        leader.commit_all();
        assert_restores(&leader, &base, 1);
    }
}

#[test]
fn a_base_is_loaded_without_the_keys_that_its_increment_replaces() {
    let mut leader = filled(30_000);
    let base = take_base(&mut leader);
    (0..9000).for_each(|key| _ = leader.run(&format!("SET k{key} {:064}", 0)));
    leader.commit_all();
    let (changed, _) = leader.store.increment(BASE).unwrap().open();
    let (mut store, mut replaced) = (Store::new(1), Replaced::new(&changed).unwrap());
    base.iter().for_each(|chunk| store.load_chunk_of_base(chunk, &mut replaced).unwrap());
    assert!((20_000..=21_000).contains(&contents(&mut store).len()));
    let [before, after] = [&leader.store, &assert_restores(&leader, &base, 1)].map(|it| it.increment_size().unwrap().1);
    assert!(before.abs_diff(after) < leader.store.memory() as u64 / 20, "{before} bytes, and then {after}");
}

#[test]
fn there_is_no_increment_of_another_base_or_after_a_flush_a_split_or_a_change_to_most_keys() {
    let flush = |leader: &mut Leader| _ = leader.store.clear(leader.context).unwrap();
    let split = Split { parent: 0, child: 1, first: 0, at: 9, last: SLOTS - 1, order: 1, epoch: 1, index: 9 };
    let events: [&dyn Fn(&mut Leader); 5] = [
        &|leader| leader.store.track_changes(BASE + 1),
        &flush,
        // The base has the keys that the flush will delete.
        &|leader| {
            flush(leader);
            leader.store.track_changes(BASE);
        },
        &|leader| assert!(leader.store.decide(Decision::Split(split)).unwrap().increment(BASE).is_none()),
        &|leader| (0..700).for_each(|key| _ = leader.run(&format!("DEL k{key}"))),
    ];
    for event in events {
        let mut leader = filled(1000);
        take_base(&mut leader);
        assert!(leader.store.increment(BASE).is_some());
        event(&mut leader);
        assert!(leader.store.increment(BASE).is_none());
    }
}

#[test]
fn a_flush_that_is_rolled_back_loses_no_change() {
    let mut leader = filled(1000);
    let base = take_base(&mut leader);
    leader.exec(&["SET k1 new", "DEL k2"]);
    leader.commit_all();
    leader.store.clear(leader.context).unwrap();
    leader.store.drop_speculation();
    assert_restores(&leader, &base, 1);
}

/// The list holds hashes of keys. If this fails, a start would bring deleted keys back from the bases on users' disks.
#[test]
fn a_stored_list_of_changed_keys_keeps_its_meaning() {
    const STORED: &[u8] = &[
        1, 5, 168, 128, 128, 138, 129, 145, 164, 192, 8, 128, 130, 136, 196, 192, 129, 137, 128, 8, 128, 128, 128, 128,
        130, 128, 130, 64, 0, 0,
    ];
    let name = |number: usize| format!("{}{{{}}}", "é".repeat(number / 2), number % 2 * 99);
    let (mut leader, is_deleted) = (Leader::new(), |number: &usize| number.is_multiple_of(9));
    (0..64).for_each(|number| _ = leader.run(&format!("SET {} v", name(number))));
    leader.commit_all();
    let bases = [1, 2].map(|seed| reload(leader.store.snapshot(), seed));
    (0..64).filter(is_deleted).for_each(|number| _ = leader.run(&format!("DEL {}", name(number))));
    leader.commit_all();
    for store in bases {
        assert!(contents(&mut store.into_unchanged(STORED).unwrap()) == contents(&mut leader.store));
    }
}

proptest! {
    #![proptest_config(edkv_seeds::properties!())]

    #[test]
    fn an_edited_list_of_changed_keys_is_refused_or_only_deletes_keys(
        edits in prop::collection::vec(any::<(usize, u8)>(), 0..4),
        cut in 0..3usize,
    ) {
        let mut leader = filled(50);
        take_base(&mut leader);
        leader.run("DEL k1");
        let (mut changed, mut store) = (leader.store.increment(BASE).unwrap().open().0, reload(leader.store.snapshot(), 1));
        let (len, before) = (changed.len(), contents(&mut store));
        edits.iter().for_each(|&(at, byte)| changed[at % len] = byte);
        match store.into_unchanged(&changed[..len - cut]) {
            Ok(mut store) => prop_assert!(contents(&mut store).iter().all(|(key, value)| before[key] == *value)),
            Err(_) => prop_assert!(cut > 0 || !edits.is_empty()),
        }
    }
}
