use std::collections::BTreeMap;

use super::*;
use crate::effect::Change;
use crate::record::NEVER;
use crate::types::Value;

type Model = BTreeMap<Vec<u8>, (Vec<u8>, Option<u64>)>;

fn value(record: Record) -> (Vec<u8>, Option<u64>) {
    let Value::String(value) = record.value() else { unreachable!() };
    (value.to_vec(), record.expires_at())
}

fn set(table: &mut Table, key: &[u8], new: Option<(&[u8], Option<u64>)>) -> Option<(Vec<u8>, Option<u64>)> {
    let mut buffer = Vec::new();
    let new = new.map(|(value, expires_at)| New::pack(&Change::string(key, value, expires_at), &mut buffer));
    table.set(table.key(key), new, value)
}

fn filled(keys: u32, value: &[u8]) -> Table {
    let mut table = Table::of_keys(Hasher { seed: 1 });
    (0..keys).for_each(|number| _ = set(&mut table, key(number).as_bytes(), Some((value, None))));
    table
}

fn key(number: u32) -> String {
    format!("driver:{number:08}")
}

/// Compares every way to read `table` with `model`, and then expires and deletes every key.
fn check(table: Table, model: Model) {
    assert_eq!(checked(table, model).tally, Tally::default());
}

/// Returns the emptied table.
fn checked(mut table: Table, mut model: Model) -> Table {
    assert_eq!((table.len(), table.expiring()), (model.len(), model.values().filter(|it| it.1.is_some()).count()));
    assert!(model.iter().all(|(key, expected)| table.get(table.key(key)).map(value).as_ref() == Some(expected)));
    let order: Vec<_> = table.records_from(0).map(|(at, record)| (edkv_wire::slot(record.key()), at)).collect();
    assert!(order.len() == model.len() && order.is_sorted() && order.is_sorted_by_key(|it| it.1));
    let mut counts = vec![0; SLOTS.into()];
    order.iter().for_each(|&(slot, _)| counts[usize::from(slot)] += 1);
    assert!(table.count_by_slot(0..counts.len()) == counts && table.count_by_slot(700..9000) == counts[700..9000]);
    let (mut reader, mut read) = (table.clone().into_reader(), Model::new());
    while let Some(record) = reader.next() {
        assert!(read.insert(record.key().into(), value(record)).is_none());
    }
    assert!(read == model);
    for now_ms in [100, 500, 1000] {
        while table.next_expiry().is_some_and(|next| next <= now_ms) {
            table.take_expired(now_ms, 50).iter().for_each(|it| _ = set(&mut table, it.record().key(), None));
        }
        model.retain(|_, (_, expires_at)| expires_at.unwrap_or(NEVER) >= now_ms);
        assert_eq!(table.len(), model.len());
    }
    assert!(model.into_iter().all(|(key, expected)| set(&mut table, &key, None) == Some(expected)));
    table
}

#[test]
fn both_halves_of_a_table_match_a_map_and_a_clone_stays_whole() {
    for (seed, tags) in (0..16).zip([1, 3, 200, 50_000].into_iter().cycle()) {
        let (mut table, mut model, mut random) =
            (Table::of_keys(Hasher { seed }), Model::new(), fastrand::Rng::with_seed(seed));
        let mut write = |table: &mut Table, model: &mut Model, slots: std::ops::Range<u16>| {
            for _ in 0..[30, 12_000][seed as usize / 4 % 2] {
                let number = random.u32(..8000);
                let key = format!("{{{}}}{number}", number % tags).into_bytes();
                let len = if random.u8(..20) == 0 { random.usize(..2000) } else { random.usize(90..100) };
                let new = (vec![1; len], random.bool().then(|| random.u64(..2000)));
                if slots.contains(&edkv_wire::slot(&key)) {
                    set(table, &key, Some((&new.0, new.1)));
                    model.insert(key, new);
                }
            }
        };
        write(&mut table, &mut model, 0..SLOTS);
        let (whole, at) = ((table.clone(), model.clone()), edkv_wire::slot(b"0") + (seed / 8) as u16);
        let upper = table.split_off(at);
        let (lower_model, upper_model) = model.into_iter().partition(|(key, _)| edkv_wire::slot(key) < at);
        for (mut half, mut model, slots) in [(table, lower_model, 0..at), (upper, upper_model, at..SLOTS)] {
            assert_eq!(half.any(&mut fastrand::Rng::with_seed(seed)).is_some(), half.len() > 0);
            write(&mut half, &mut model, slots);
            assert_eq!(checked(half, model).memory(), 0);
        }
        check(whole.0, whole.1);
    }
}

/// The values are made of the byte that pads records too, and their sizes lie on both sides of every limit.
#[test]
fn a_table_and_its_old_clones_match_a_map() {
    for (seed, tags) in [1, 3, 200, 50_000].into_iter().enumerate() {
        let (mut table, mut model) = (Table::of_keys(Hasher { seed: seed as u64 }), Model::new());
        let (mut random, mut clones, mut relocation) = (fastrand::Rng::with_seed(seed as u64), Vec::new(), None);
        for step in 0..120_000 {
            let number = random.u32(..12_000);
            let key = format!("{{{}}}{number}", number % tags).into_bytes();
            let len = [0..8, 90..100, 90..100, 0..300, MAX_PAGED_BYTES - 32..MAX_PAGED_BYTES + 8]
                [random.usize(..if seed % 2 == 0 { 5 } else { 4 })]
            .clone();
            let new = (vec![random.u8(254..); random.usize(len)], random.bool().then(|| random.u64(..2000)));
            let is_set = random.u8(..100) < if (50_000..90_000).contains(&step) { 2 } else { 85 };
            let old = set(&mut table, &key, is_set.then_some((&new.0, new.1)));
            assert_eq!(old, if is_set { model.insert(key, new) } else { model.remove(&key) });
            if step % 500 == 0 {
                relocation = table.relocate(relocation.unwrap_or_default());
            }
            if step % 14_983 == 0 {
                clones.push((table.clone(), model.clone()));
            }
        }
        clones.into_iter().chain([(table, model)]).for_each(|(table, model)| check(table, model));
    }
}

#[test]
fn one_slot_holds_many_keys_in_small_segments() {
    let mut table = Table::of_keys(Hasher { seed: 1 });
    (0..300_000).for_each(|number| _ = set(&mut table, format!("{{city}}{number}").as_bytes(), Some((b"v", None))));
    assert!(table.records_from(0).all(|(at, _)| table.root.segment(at).is_some_and(|it| !it.is_overfull())));
    assert!(table.memory() < 300_000 * 36, "{}", table.memory());
}

#[test]
fn a_small_string_takes_little_more_than_its_bytes() {
    for keys in [50_000, 70_000, 100_000] {
        let table = filled(keys, &[0; 48]);
        assert!(table.tally.pages + table.tally.unpaged < 84 * keys as usize, "{:?}", table.tally);
    }
}

#[test]
fn a_value_whose_size_wavers_comes_to_be_overwritten_in_place() {
    let mut table = filled(5000, &[0; 98]);
    let address = |table: &Table, key: &str| table.get(table.key(key.as_bytes())).unwrap().key().as_ptr();
    let moves = [100, 97, 101, 99, 102, 98].map(|len| {
        let has_moved = |key: &String| {
            let before = address(&table, key);
            set(&mut table, key.as_bytes(), Some((&[1; 102][..len], None)));
            address(&table, key) != before
        };
        (0..5000).map(key).filter(has_moved).count()
    });
    // The last record of a page may have found no room for its padding.
    assert!(moves[0] > 4000 && moves[1..].iter().all(|&count| count < 5000 / 30), "{moves:?}");
}

#[test]
fn pages_keep_few_holes_and_a_pass_removes_those() {
    let (mut table, mut random) = (filled(50_000, &[0; 100]), fastrand::Rng::with_seed(1));
    let mut most_slack = 0;
    for round in 0..20 {
        (0..8000).for_each(|_| _ = set(&mut table, key(random.u32(..50_000)).as_bytes(), None));
        assert!(table.memory() < table.len() * 200, "{} bytes a key", table.memory() / table.len());
        most_slack = most_slack.max(table.slack());
        if round == 0 {
            std::iter::successors(Some(Relocation::default()), |&from| table.relocate(from)).count();
            assert!(most_slack > 100_000 && table.slack() == 0, "{most_slack}, and then {}", table.slack());
        }
    }
}

#[test]
fn writes_beside_a_clone_leave_its_pages_shared() {
    let mut table = filled(50_000, &[0; 100]);
    let clone = table.clone();
    (0..50_000).step_by(20).for_each(|number| _ = set(&mut table, key(number).as_bytes(), Some((&[1; 100], None))));
    let shared = table.records().filter(|record| matches!(record, Record::Packed(it) if it.is_shared())).count();
    assert!(shared > 45_000 && clone.records().all(|record| value(record).0 == [0; 100]), "{shared}");
}

#[test]
fn a_pass_copies_no_segment_whose_pages_an_older_version_still_uses() {
    let mut table = filled(50_000, &[0; 100]);
    let _older = table.clone();
    (0..50_000).step_by(100).for_each(|number| _ = set(&mut table, key(number).as_bytes(), None));
    std::iter::successors(Some(Relocation::default()), |&from| table.relocate(from)).count();
    let shared = table.records().filter(|record| matches!(record, Record::Packed(it) if it.is_shared())).count();
    assert!(shared > 45_000, "{shared}");
}

#[test]
fn values_of_changing_size_take_holes_and_seldom_move_their_neighbours() {
    let (mut table, mut random) = (filled(20_000, &[0; 175]), fastrand::Rng::with_seed(1));
    let mut write = |table: &mut Table, count| {
        for _ in 0..count {
            set(table, key(random.u32(2000..20_000)).as_bytes(), Some((&[1; 300][..random.usize(50..300)], None)));
        }
    };
    let resting = |table: &Table| -> Vec<_> {
        (0..2000).map(|number| table.get(table.key(key(number).as_bytes())).unwrap().key().as_ptr()).collect()
    };
    write(&mut table, 300_000);
    let before = resting(&table);
    write(&mut table, 20_000);
    // If no hole were used again, each write would move three other records.
    let moved = before.into_iter().zip(resting(&table)).filter(|(old, new)| old != new).count();
    assert!(moved < 2000 / 10 && table.memory() < 20_000 * 265, "{moved}, {}", table.memory() / 20_000);
}

/// Each record could take the hole that another has just left, and keep nearly half of that as padding.
#[test]
fn values_that_all_shrink_give_most_of_their_memory_back() {
    let mut table = filled(20_000, &[0; 300]);
    (0..20_000).for_each(|number| _ = set(&mut table, key(number).as_bytes(), Some((&[1; 150], None))));
    assert!(table.memory() < 20_000 * 265, "{}", table.memory() / 20_000);
}

#[test]
fn a_value_in_a_cell_that_is_much_too_large_keeps_it_unless_it_shrinks() {
    let mut table = filled(300, &[0; 300]);
    let write = |table: &mut Table, number, len| {
        set(table, key(number).as_bytes(), Some((&[1; 300][..len], None)));
        table.get(table.key(key(number).as_bytes())).unwrap().key().as_ptr()
    };
    let (large, _) = (write(&mut table, 200, 300), write(&mut table, 1000, 170));
    set(&mut table, key(200).as_bytes(), None);
    assert_eq!(write(&mut table, 1001, 160), large);
    set(&mut table, key(1000).as_bytes(), None);
    assert!([160, 162, 162].map(|len| write(&mut table, 1001, len)) == [large; 3]);
    assert_ne!(write(&mut table, 1001, 161), large);
}

/// The positions are so few that many keys share each, and their entries fill several buckets.
#[test]
fn keys_with_one_position_are_told_apart() {
    let (mut table, mut model) = (Table::of_elements(Hasher { seed: 1 }), Model::new());
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..30_000 {
        let (number, mut buffer) = (random.u32(..3000), Vec::new());
        let (name, new) = (key(number).into_bytes(), random.bool().then(|| vec![7; random.usize(..200)]));
        let key = Key::new(&name, u64::from(number % 100).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let old =
            table.set(key, new.as_ref().map(|it| New::pack(&Change::string(&name, it, None), &mut buffer)), value);
        assert_eq!(old, if let Some(new) = new { model.insert(name, (new, None)) } else { model.remove(&name) });
    }
}

/// Each tag's keys come together, so the first branches skip digits in which later keys differ.
#[test]
fn a_branch_that_has_skipped_digits_makes_way_for_other_slots() {
    let (mut table, mut model) = (Table::of_keys(Hasher { seed: 1 }), Model::new());
    let mut tags: Vec<_> = (0..400).collect();
    tags.sort_by_key(|tag| edkv_wire::slot(tag.to_string().as_bytes()).abs_diff(8000));
    for (tag, number) in [0, 1, 2, 30, 399, 200].into_iter().flat_map(|at| (0..2000).map(move |number| (at, number))) {
        let key = format!("{{{}}}{number}", tags[tag]).into_bytes();
        set(&mut table, &key, Some((b"v", Some(number))));
        model.insert(key, (b"v".into(), Some(number)));
        if number == 1999 {
            check(table.clone(), model.clone());
        }
    }
}

/// Loads the keys of `source` in the order of a snapshot. Returns the table, and how many records have moved meanwhile.
fn load(source: Table, seed: u64, keys_per_chunk: usize) -> (Table, usize) {
    let (mut table, mut model, mut keys) = (Table::of_keys(Hasher { seed }), Model::new(), Vec::new());
    let mut reader = source.into_reader();
    while let Some(record) = reader.next() {
        keys.push(record.key().to_vec());
        model.insert(record.key().into(), value(record));
    }
    let address = |table: &Table, key: &[u8]| table.get(table.key(key)).unwrap().key().as_ptr();
    let mut addresses = Vec::new();
    for chunk in keys.chunks(keys_per_chunk) {
        let hashes = Vec::from_iter(chunk.iter().map(|key| table.key(key).hash));
        for run in Run::all_of(hashes.iter().copied()) {
            let mut add = |table: &mut Table, key: &Vec<u8>| {
                set(table, key, Some((&model[key].0, None)));
                addresses.push(address(table, key));
            };
            run.begin(&mut table, 0, hashes[run.keys.start], |table| add(table, &chunk[run.keys.start]));
            chunk[run.keys][1..].iter().for_each(|key| add(&mut table, key));
        }
    }
    let moved = keys.iter().zip(addresses).filter(|&(key, first)| address(&table, key) != first).count();
    check(table.clone(), model);
    (table, moved)
}

#[test]
fn slots_that_come_in_order_fill_segments_without_copying() {
    assert_eq!(load(filled(100_000, b"v"), 2, usize::MAX).1, 0);
}

#[test]
fn slots_of_any_size_are_loaded_with_little_copying_and_into_about_as_much_memory() {
    for (tags, value_bytes) in [(1, 1), (3, 180), (60, 180), (200, 1), (3, 700), (50_000, 30)] {
        let mut source = Table::of_keys(Hasher { seed: 1 });
        for number in 0..60_000 {
            let key = format!("{{{}}}{number}", number % tags);
            set(&mut source, key.as_bytes(), Some((&vec![1; value_bytes], None)));
        }
        let (loaded, moved) = load(source.clone(), 1, (256 << 10) / (value_bytes + 12));
        assert!(moved < 60_000 / 10, "{moved} moved, with {tags} tags and {value_bytes} bytes");
        assert!(loaded.memory() <= source.memory() + source.memory() / 16, "{tags} tags and {value_bytes} bytes");
        // Another seed, or tiny chunks, may only cost time.
        load(source.clone(), 2, 1000);
        load(source, 1, 3);
    }
}

#[test]
fn room_that_is_made_for_a_slot_without_keys_leaves_no_empty_branch() {
    let (mut table, random) = (filled(1, b"v"), &mut fastrand::Rng::with_seed(1));
    for name in (1..100).map(key) {
        let hash = table.key(name.as_bytes()).hash;
        Run::all_of(std::iter::repeat_n(hash, 1000))[0].begin(&mut table, 0, hash, |_| ());
        assert!((0..20).all(|_| table.any(random).is_some()));
    }
    check(table, [(key(0).into_bytes(), (b"v".into(), None))].into());
}
