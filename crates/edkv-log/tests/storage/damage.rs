//! Damaged data are never replayed, and a damaged disk is never reported as healthy.

use edkv_log::{Disk, MemDisk, inspect};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::fixture::{Fixture, Step, replay, script};

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlipBit(u64),
    Delete(Index),
    Truncate(Index, Index),
    ZeroRange(Index, Index, usize),
    /// One file takes another's contents.
    Misplace(Index, Index),
}

impl Damage {
    fn some() -> impl Strategy<Value = Vec<Damage>> {
        let index = any::<Index>;
        let one = prop_oneof![
            3 => any::<u64>().prop_map(Damage::FlipBit),
            1 => index().prop_map(Damage::Delete),
            1 => (index(), index()).prop_map(|(file, at)| Damage::Truncate(file, at)),
            1 => (index(), index(), 1..200usize).prop_map(|(file, at, length)| Damage::ZeroRange(file, at, length)),
            1 => (index(), index()).prop_map(|(to, from)| Damage::Misplace(to, from)),
        ];
        prop::collection::vec(one, 1..4)
    }

    fn inflict(self, disk: &MemDisk) {
        let files: Vec<_> = disk.files().into_iter().collect();
        let edit = |file: Index, change: &dyn Fn(&mut Vec<u8>)| {
            let (name, mut bytes) = file.get(&files).clone();
            change(&mut bytes);
            disk.put_file(&name, bytes);
        };
        match self {
            Damage::FlipBit(seed) => drop(disk.flip_bit(seed)),
            // With no file left, the directory would be blank, which is another case.
            Damage::Delete(file) if files.iter().filter(|(name, _)| !name.starts_with("incomplete")).count() > 1 => {
                disk.remove(&file.get(&files).0).and_then(|()| disk.sync()).unwrap();
            }
            Damage::Delete(_) => {}
            Damage::Truncate(file, at) => edit(file, &|bytes| bytes.truncate(at.index(bytes.len() + 1))),
            Damage::ZeroRange(file, at, length) => edit(file, &|bytes| {
                let start = at.index(bytes.len() + 1);
                bytes[start..].iter_mut().take(length).for_each(|byte| *byte = 0);
            }),
            Damage::Misplace(to, from) => edit(to, &|bytes| bytes.clone_from(&from.get(&files).1)),
        }
    }
}

fn damaged(script: &[Step], damage: &[Damage]) -> Fixture {
    inflict(Fixture::after(script), damage)
}

/// Before the damage, the last end mark is flushed, or left to a `power_cut` with that seed. So a later power cut takes
/// nothing that was there before the repair.
fn durably_damaged(script: &[Step], power_cut: Option<u64>, damage: &[Damage]) -> Fixture {
    let mut fixture = Fixture::after(script);
    match power_cut {
        Some(seed) => fixture.disk.power_loss(seed),
        None => fixture.log().rest().unwrap(),
    }
    inflict(fixture, damage)
}

fn inflict(fixture: Fixture, damage: &[Damage]) -> Fixture {
    fixture.disk.crash();
    damage.iter().for_each(|damage| damage.inflict(&fixture.disk));
    fixture
}

proptest! {
    #![proptest_config(edkv_seeds::properties!(2000))]

    #[test]
    fn each_group_keeps_a_state_that_it_once_had_and_any_loss_is_reported(
        script in script(120),
        damage in Damage::some(),
        has_marker: bool,
        sequel in script(30),
    ) {
        let mut fixture = damaged(&script, &damage);
        if !has_marker {
            fixture.reboot(0);
        }
        let recovered = fixture.open().unwrap();
        let state = replay(&recovered);
        prop_assert!(fixture.once_had(&state));
        prop_assert!(state == fixture.flushed || recovered.loss.is_some() || !has_marker, "{}", recovered.finding);
        prop_assert_eq!(Some(recovered.incarnation) == fixture.incarnation, has_marker && recovered.loss.is_none());

        fixture.adopt(&recovered);
        fixture.steps(&sequel);
        fixture.reboot(1);
        let later = fixture.open().unwrap();
        prop_assert_eq!((replay(&later), later.loss), (fixture.flushed, recovered.loss));
    }
}

proptest! {
    #![proptest_config(edkv_seeds::properties!())]
    #[test]
    fn a_crash_at_any_step_of_a_repair_changes_nothing(script in script(100), damage in Damage::some(), seed: u64) {
        for power_cut in [None, Some(seed)] {
            let undisturbed = durably_damaged(&script, power_cut, &damage).open().unwrap();
            for steps in 0.. {
                let mut fixture = durably_damaged(&script, power_cut, &damage);
                let before = fixture.disk.files();
                fixture.disk.fail_after(steps);
                let finished = fixture.open().is_ok();
                fixture.disk.power_loss(seed.wrapping_add(steps));
                let recovered = fixture.open().unwrap();
                prop_assert_eq!(replay(&recovered), replay(&undisturbed));
                prop_assert_eq!(recovered.loss.is_some(), undisturbed.loss.is_some());
                prop_assert_eq!(Some(recovered.incarnation) == fixture.incarnation, recovered.loss.is_none());

                let after = fixture.disk.files();
                let is_data = |name: &str| name.starts_with("segment") || name.starts_with("checkpoint");
                for (name, bytes) in before.iter().filter(|(name, _)| recovered.loss.is_some() && is_data(name)) {
                    prop_assert_eq!(after.get(name).or(after.get(&format!("aside-1-{name}"))), Some(bytes));
                }
                if finished {
                    break;
                }
            }
        }
    }
}

/// Group 0 has records in many segments. Group 7 has a checkpoint near the end, and one record after it.
fn long_log() -> Fixture {
    let mut fixture = Fixture::after(&[Step::Record(7, 30)]);
    (0..20).for_each(|_| fixture.put());
    fixture.steps(&[Step::Begin(7), Step::Record(7, 30), Step::Finish(0), Step::Flush]);
    (0..3).for_each(|_| fixture.put());
    fixture
}

fn names(fixture: &Fixture, prefix: &str) -> Vec<String> {
    fixture.disk.files().into_keys().filter(|name| name.starts_with(prefix)).collect()
}

#[test]
fn every_missing_file_is_a_known_loss_even_without_a_marker() {
    let report = inspect(&long_log().disk).unwrap();
    let segments = report.segments.into_iter().filter(|segment| segment.frames > 0).map(|segment| segment.name);
    for name in segments.chain(names(&long_log(), "checkpoint")).chain(["owner".to_owned()]) {
        let mut fixture = long_log();
        fixture.reboot(0);
        fixture.disk.remove(&name).unwrap();
        assert!(fixture.open().unwrap().loss.is_some(), "nobody missed {name}");
    }
}

#[test]
fn a_log_that_is_gone_altogether_is_a_known_loss_even_without_a_marker() {
    let mut fixture = Fixture::after(&[Step::Record(0, 5), Step::Flush]);
    fixture.reboot(0);
    fixture.disk.remove(&names(&fixture, "segment")[0]).unwrap();
    assert!(fixture.open().unwrap().loss.is_some());
}

/// Flushes three records, and returns where each frame ends in the only segment, and that segment before the last flush.
fn three_flushes(fixture: &mut Fixture) -> (Vec<usize>, Vec<u8>) {
    let (mut ends, mut before_last) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        before_last = fixture.disk.files().pop_last().unwrap().1;
        fixture.steps(&[Step::Record(0, 5), Step::Flush]);
        ends.push(inspect(&fixture.disk).unwrap().segments[0].bytes as usize);
    }
    (ends, before_last)
}

/// The power fails before any record of the last flush is durable.
#[test]
fn without_a_marker_one_bad_flush_at_the_end_is_a_torn_tail_and_two_are_damage() {
    let harms: [fn(&mut [u8]); 2] = [|frame| *frame.last_mut().unwrap() ^= 1, |frame| frame.fill(0)];
    for (bad, harm) in [1, 2].into_iter().flat_map(|bad| harms.map(|harm| (bad, harm))) {
        let mut fixture = Fixture::after(&[]);
        let (ends, before_last) = three_flushes(&mut fixture);
        fixture.reboot(0);
        let (name, mut bytes) = fixture.disk.files().pop_last().unwrap();
        fixture.disk.remove("confirmed").unwrap();
        bytes[..before_last.len()].copy_from_slice(&before_last);
        ends.windows(2).rev().take(bad).for_each(|frame| harm(&mut bytes[frame[0]..frame[1]]));
        fixture.disk.put_file(&name, bytes);
        let recovered = fixture.open().unwrap();
        assert_eq!((replay(&recovered)[&0].len(), recovered.loss.is_some()), (3 - bad, bad == 2));
    }
}

proptest! {
    #![proptest_config(edkv_seeds::properties!(1000))]

    /// One of the sectors that the last flush has changed gets a flipped bit, noise, some zeros, or its neighbour's bytes.
    #[test]
    fn a_damaged_sector_in_the_last_flush_before_a_power_cut_is_a_known_loss(
        script in script(100),
        (size, record) in (prop::sample::select(&[32, 512][..]), 8..1500usize),
        (harm, seed) in (0..4, any::<u64>()),
    ) {
        let (mut fixture, mut rng) = (Fixture::default(), fastrand::Rng::with_seed(seed));
        fixture.disk.set_sector_bytes(Some(size as u16));
        fixture.run(&script).unwrap();
        fixture.steps(&[Step::Record(0, record), Step::Flush]);
        fixture.reboot(seed);
        let segment = inspect(&fixture.disk).unwrap().segments.into_iter().rfind(|it| it.frames > 0).unwrap();
        let mut bytes = fixture.disk.files().remove(&segment.name).unwrap();
        let place = segment.used_bytes as usize - rng.usize(1..=record + 40);
        let start = place / size * size;
        match harm {
            0 => bytes[place] ^= 1 << rng.u8(..8),
            1 => rng.fill(&mut bytes[start..start + size]),
            2 => bytes[start..place.min(start + size - 4)].fill(0),
            _ => bytes.copy_within(start - size..start, start),
        }
        prop_assume!(bytes[start..start + size].iter().any(|&byte| byte != 0));
        fixture.disk.put_file(&segment.name, bytes);
        let recovered = fixture.open().unwrap();
        prop_assert!(replay(&recovered) == fixture.flushed || recovered.loss.is_some(), "{}", recovered.finding);
    }
}

/// A limit on the size of files can stop a write in the middle of a sector.
#[test]
fn a_spoilt_sector_beyond_what_the_marker_records_is_no_loss() {
    let mut fixture = Fixture::default();
    fixture.disk.set_sector_bytes(Some(512));
    fixture.run(&[Step::Record(0, 5), Step::Flush]).unwrap();
    let (name, mut bytes) = fixture.disk.files().pop_last().unwrap();
    bytes[inspect(&fixture.disk).unwrap().segments[0].used_bytes as usize] = 1;
    fixture.disk.put_file(&name, bytes);
    assert_eq!(inspect(&fixture.disk).unwrap().damage.len(), 1);
    fixture.steps(&[Step::Restart]);
    fixture.reboot(0);
    assert_eq!(fixture.open().unwrap().loss, None);
}

/// Every sector is as it was before the flush, just as if the power had failed before the write.
#[test]
fn damage_to_the_last_flush_before_a_power_cut_is_a_known_loss() {
    let mut fixture = Fixture::after(&[]);
    let (_, before_last) = three_flushes(&mut fixture);
    fixture.reboot(0);
    fixture.disk.put_file(&names(&fixture, "segment")[0], before_last);
    assert!(fixture.open().unwrap().loss.is_some(), "the damage passes for a torn write");
}

#[test]
fn without_a_marker_the_last_flush_of_a_log_that_has_rested_is_missed() {
    for seed in 0..20 {
        let mut fixture = Fixture::after(&[]);
        let (ends, _) = three_flushes(&mut fixture);
        fixture.log().rest().unwrap();
        fixture.reboot(seed);
        let (name, bytes) = fixture.disk.files().pop_last().unwrap();
        fixture.disk.put_file(&name, bytes[..ends[1]].to_vec());
        assert!(fixture.open().unwrap().loss.is_some());
    }
}

#[test]
fn a_segment_of_the_same_length_from_a_copy_that_went_another_way_does_not_join() {
    let mut fixture = Fixture::after(&[]);
    let fork = fixture.disk.copy();
    let mut go_another_way = || {
        (fixture.disk, fixture.tmpfs) = (fork.copy(), MemDisk::new());
        fixture.run(&[Step::Record(0, 8), Step::Flush, Step::Restart, Step::Record(0, 8), Step::Flush]).unwrap();
        fixture.disk.copy()
    };
    let copies: Vec<_> = (0..8).map(|_| go_another_way()).collect();
    let name = &names(&fixture, "segment")[0];
    for pair in copies.windows(2) {
        (fixture.disk, fixture.tmpfs) = (pair[0].copy(), MemDisk::new());
        fixture.disk.put_file(name, pair[1].files()[name].clone());
        let recovered = fixture.open().unwrap();
        assert!(recovered.loss.is_some() && fixture.once_had(&replay(&recovered)));
    }
}

#[test]
fn a_hole_in_the_log_spares_a_group_that_has_a_later_checkpoint() {
    let mut fixture = long_log();
    fixture.disk.remove(&names(&fixture, "segment")[2]).unwrap();
    let state = replay(&fixture.open().unwrap());
    assert_eq!(state[&7], fixture.flushed[&7]);
    assert!((1..20).contains(&state[&0].len()));
}

#[test]
fn a_damaged_checkpoint_costs_only_its_own_group() {
    let mut fixture = long_log();
    let name = names(&fixture, "checkpoint").remove(0);
    let mut bytes = fixture.disk.files().remove(&name).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fixture.disk.put_file(&name, bytes);
    let recovered = fixture.open().unwrap();
    fixture.flushed.remove(&7);
    assert_eq!(replay(&recovered), fixture.flushed);
    assert!(recovered.finding.contains(&format!("{name} is damaged")), "{}", recovered.finding);
}

#[test]
fn only_the_first_and_the_two_latest_sets_of_old_files_are_kept() {
    let mut fixture = long_log();
    for _ in 0..6 {
        fixture.disk.remove("owner").unwrap();
        fixture.open().unwrap();
    }
    let mut sets: Vec<_> = names(&fixture, "aside").iter().map(|name| name[..7].to_owned()).collect();
    sets.dedup();
    assert_eq!(sets, ["aside-1", "aside-5", "aside-6"]);
}

#[test]
fn the_inspector_reports_damage_and_changes_nothing() {
    let fixture = long_log();
    let healthy = inspect(&fixture.disk).unwrap();
    assert_eq!((healthy.incarnation, healthy.damage.len()), (fixture.incarnation, 0));
    let groups = healthy.groups.iter().map(|group| (group.group, group.checkpoint_bytes.is_some(), group.records));
    assert_eq!(groups.collect::<Vec<_>>(), [(0, false, 23), (7, true, 1)]);

    fixture.disk.remove(&names(&fixture, "segment")[1]).unwrap();
    let before = fixture.disk.files();
    assert_eq!(inspect(&fixture.disk).unwrap().damage.len(), 1);
    assert_eq!(fixture.disk.files(), before);
}
