//! An old copy of a disk never keeps its incarnation, and a loss is reported only when there is evidence of one.

use std::mem::{swap, take};

use edkv_log::{Batch, Disk, MemDisk};
use proptest::prelude::*;

use crate::fixture::{Fixture, Step, replay, script};

/// Starts, and returns whether the incarnation is the same as before and whether a loss is known.
fn verdict(fixture: &mut Fixture) -> (bool, bool) {
    let before = fixture.incarnation;
    let recovered = fixture.start().unwrap();
    (Some(recovered.incarnation) == before, recovered.loss.is_some())
}

const CURRENT: (bool, bool) = (true, false);
const UNVERIFIED: (bool, bool) = (false, false);
const LOST: (bool, bool) = (false, true);

fn started() -> Fixture {
    Fixture::after(&[Step::Record(0, 10), Step::Flush])
}

#[test]
fn a_restart_keeps_the_incarnation_and_a_reboot_does_not() {
    let mut fixture = started();
    assert_eq!(verdict(&mut fixture), CURRENT);
    fixture.reboot(0);
    assert_eq!(verdict(&mut fixture), UNVERIFIED);
    assert_eq!(verdict(&mut fixture), CURRENT);
}

#[test]
fn a_damaged_marker_is_as_good_as_none() {
    let mut fixture = started();
    fixture.tmpfs.flip_bit(1);
    assert_eq!(verdict(&mut fixture), UNVERIFIED);
    assert_eq!(verdict(&mut fixture), CURRENT);
}

#[test]
fn a_copy_that_misses_one_flush_is_a_loss_that_is_never_forgotten() {
    let mut fixture = started();
    let copy = fixture.disk.copy();
    fixture.put();
    fixture.disk = copy;
    assert_eq!(verdict(&mut fixture), LOST);
    let loss = fixture.start().unwrap().loss;
    fixture.reboot(0);
    assert_eq!(fixture.start().unwrap().loss, loss);

    fixture.disk.remove("owner").unwrap();
    assert!(fixture.start().unwrap().loss.is_some_and(|later| Some(later) != loss));
}

#[test]
fn a_copy_that_misses_nothing_is_current() {
    let mut fixture = started();
    fixture.disk = fixture.disk.copy();
    assert_eq!(verdict(&mut fixture), CURRENT);
}

#[test]
fn a_copy_with_a_longer_log_that_went_another_way_is_a_loss() {
    let mut fixture = started();
    let short = fixture.disk.copy();
    fixture.tmpfs.fail_after(0);
    fixture.steps(&[Step::Record(0, 5000)]);
    fixture.step(Step::Flush).unwrap_err();
    fixture.tmpfs.crash();

    let long = std::mem::replace(&mut fixture.disk, short);
    assert_eq!(verdict(&mut fixture), CURRENT);
    fixture.put();
    fixture.disk = long;
    assert_eq!(verdict(&mut fixture), LOST);
}

#[test]
fn a_disk_that_moves_between_hosts_has_lost_nothing() {
    let (mut fixture, mut rng) = (started(), fastrand::Rng::with_seed(1));
    let mut elsewhere = [MemDisk::new(), MemDisk::new(), MemDisk::new()];
    for _ in 0..100 {
        swap(&mut fixture.tmpfs, &mut elsewhere[rng.usize(..3)]);
        assert_eq!(verdict(&mut fixture), UNVERIFIED);
        (0..rng.u8(..3)).for_each(|_| fixture.put());
        if rng.bool() {
            assert_eq!(verdict(&mut fixture), CURRENT);
        }
    }
}

#[test]
fn restarts_on_one_host_never_make_it_forget_another_and_the_owner_file_stays_small() {
    let mut fixture = Fixture::after(&[]);
    let first_host = take(&mut fixture.tmpfs);
    for start in 0..3000 {
        // Every second start crashes just before updating the freshness marker.
        fixture.tmpfs.fail_after(if start % 2 == 0 { 3 } else { 0 });
        assert_eq!(fixture.open().is_ok(), start % 2 == 0);
    }
    assert!(fixture.disk.files()["owner"].len() < 20_000);
    fixture.tmpfs = first_host;
    assert_eq!(verdict(&mut fixture), UNVERIFIED);
}

#[test]
fn a_copy_that_ran_elsewhere_is_a_loss_to_the_marker_of_any_flush_that_it_missed() {
    for is_in_a_later_run in [false, true] {
        let mut fixture = started();
        let copy = fixture.disk.copy();
        if is_in_a_later_run {
            fixture.start().unwrap();
        }
        fixture.put();
        let first_host = take(&mut fixture.tmpfs);
        fixture.disk = copy;
        assert_eq!(verdict(&mut fixture), UNVERIFIED);
        // The copy's log grows longer than the log that the first host saw.
        (0..20).for_each(|_| fixture.put());
        assert_eq!(verdict(&mut fixture), CURRENT);
        fixture.tmpfs = first_host;
        assert_eq!(verdict(&mut fixture), LOST);
    }
}

/// The run on the old copy wrote nothing, so the right disk lacks nothing.
#[test]
fn the_right_disk_reports_no_loss_after_an_idle_start_on_an_old_copy() {
    let mut fixture = started();
    let old = fixture.disk.copy();
    fixture.put();
    let right = std::mem::replace(&mut fixture.disk, old);
    assert_eq!(verdict(&mut fixture), LOST);
    fixture.disk = right;
    assert_eq!(verdict(&mut fixture), UNVERIFIED);
}

/// No replica has stored any loss's id, as when the node is killed just after each start.
#[test]
fn the_right_disk_loses_no_shard_when_it_is_put_back_again_and_again() {
    let mut fixture = started();
    for _ in 0..20 {
        let right = take(&mut fixture.disk);
        start_and_log(&mut fixture, 1);
        fixture.disk = right;
        assert!(fixture.start().unwrap().loss_spares(0, None), "only the last losses spare");
    }
}

/// Starts on the fixture's disk, and logs a record of `group`.
fn start_and_log(fixture: &mut Fixture, group: u32) {
    let mut batch = Batch::new();
    batch.record(group, |bytes| bytes.push(0));
    fixture.start().unwrap();
    fixture.log().write([&batch]).unwrap();
}

#[test]
fn a_disk_that_is_put_back_again_has_lost_the_groups_of_each_loss_that_they_have_not_taken_into_account() {
    let (mut fixture, mut losses) = (started(), Vec::new());
    for group in [1, 2] {
        let right = take(&mut fixture.disk);
        start_and_log(&mut fixture, group);
        fixture.disk = right;
        losses.push(fixture.start().unwrap().loss);
    }
    for _ in 0..2 {
        let recovered = fixture.start().unwrap();
        let spared = |known_loss| [0, 1, 2].map(|group| recovered.loss_spares(group, known_loss));
        assert_eq!([None, losses[0], Some(1)].map(spared), [[true, false, false], [true, true, false], [false; 3]]);
    }
}

#[test]
fn a_disk_that_is_put_back_spares_no_group_a_real_loss_that_came_in_between() {
    let mut fixture = started();
    let put_back = |fixture: &mut Fixture| {
        let right = take(&mut fixture.disk);
        start_and_log(fixture, 1);
        fixture.disk = right;
        fixture.start().unwrap()
    };
    let (first, copy) = (put_back(&mut fixture).loss, fixture.disk.copy());
    fixture.put();
    fixture.disk = copy;
    let real = fixture.start().unwrap().loss;
    let recovered = put_back(&mut fixture);
    assert_eq!([None, first, real].map(|known_loss| recovered.loss_spares(0, known_loss)), [false, false, true]);
}

#[test]
fn the_right_disk_loses_no_shard_wherever_its_start_crashes() {
    for steps in 0.. {
        let mut fixture = started();
        let right = take(&mut fixture.disk);
        start_and_log(&mut fixture, 1);
        fixture.disk = right;
        fixture.disk.fail_after(steps);
        if fixture.open().is_ok() {
            break;
        }
        fixture.disk.crash();
        assert!(fixture.start().unwrap().loss_spares(0, None), "after a crash at step {steps}");
    }
}

#[test]
fn a_disk_that_is_put_back_has_lost_just_the_groups_that_any_disk_in_its_place_took_data_for() {
    let mut fixture = started();
    let old = fixture.disk.copy();
    fixture.put();
    let right = fixture.disk.copy();
    for (group, other) in [(1, old.copy()), (2, MemDisk::new())] {
        fixture.disk = other;
        fixture.start().unwrap();
        fixture.start().unwrap();
        let (mut batch, mut later) = (Batch::new(), Batch::new());
        batch.minor_record(3, |bytes| bytes.push(0));
        later.minor_record(0, |bytes| bytes.push(0));
        later.record(group, |bytes| bytes.push(0));
        batch.append(&mut later);
        fixture.log().write([&batch]).unwrap();
    }
    fixture.disk = right;
    for _ in 0..2 {
        let recovered = fixture.start().unwrap();
        assert_eq!([0, 1, 2, 3].map(|group| recovered.loss_spares(group, None)), [true, false, false, true]);
        assert!(!recovered.loss_spares(0, Some(1)), "group 0 may not have taken an earlier loss into account");
    }
    fixture.disk = old;
    assert!(!fixture.start().unwrap().loss_spares(0, None), "an old copy was never the machine's latest disk");
}

/// The node dies after a flush, and before it has raised the marker. After the restart it can confirm what that flush holds.
#[test]
fn a_disk_that_is_put_back_has_lost_a_flush_that_the_marker_learned_of_only_by_a_restart() {
    let mut fixture = started();
    let right = take(&mut fixture.disk);
    fixture.start().unwrap();
    let (marker, mut batch) = (fixture.tmpfs.copy(), Batch::new());
    batch.record(1, |bytes| bytes.push(0));
    fixture.log().write([&batch]).unwrap();
    fixture.tmpfs = marker;
    assert_eq!(verdict(&mut fixture), CURRENT);
    fixture.disk = right;
    let recovered = fixture.start().unwrap();
    assert_eq!([0, 1].map(|group| recovered.loss_spares(group, None)), [true, false]);
}

/// The disk, the marker and the clocks all go back together, and no other node has a [sighting](crate::sightings) of the put.
#[test]
#[should_panic(expected = "known issue: a snapshot passes for the present")]
fn a_machine_that_is_rolled_back_with_no_witness_is_a_new_incarnation() {
    let mut fixture = started();
    let snapshot = (fixture.disk.copy(), fixture.tmpfs.copy());
    fixture.put();
    (fixture.disk, fixture.tmpfs) = snapshot;
    assert_ne!(verdict(&mut fixture), CURRENT, "known issue: a snapshot passes for the present");
}

/// The reboot has taken the marker's record of the right disk.
#[test]
fn a_disk_that_was_displaced_at_a_reboot_loses_only_the_groups_that_were_written_since() {
    for (is_blank, is_written) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fixture = started();
        let wrong = if is_blank { MemDisk::new() } else { fixture.disk.copy() };
        fixture.put();
        fixture.reboot(0);
        let right = std::mem::replace(&mut fixture.disk, wrong);
        fixture.start().unwrap();
        fixture.log().standing().close_as_accused("a0").unwrap();
        assert_eq!(verdict(&mut fixture), LOST);
        if is_written {
            fixture.steps(&[Step::Record(7, 5), Step::Flush]);
        }
        fixture.disk = right;
        let recovered = fixture.start().unwrap();
        assert_eq!(recovered.loss.is_some(), is_written);
        assert_eq!([0, 7].map(|group| recovered.loss_spares(group, None)), [is_written, false]);
    }
}

#[test]
fn a_copy_that_is_older_than_the_disk_of_the_last_reboot_has_lost_every_group() {
    let mut fixture = started();
    let copy = fixture.disk.copy();
    fixture.put();
    fixture.reboot(0);
    assert_eq!(verdict(&mut fixture), UNVERIFIED);
    fixture.disk = copy;
    let recovered = fixture.start().unwrap();
    assert!(recovered.loss.is_some() && !recovered.loss_spares(0, None));
}

#[test]
fn a_log_that_was_closed_in_doubt_starts_as_after_a_reboot() {
    let mut fixture = started();
    fixture.log().standing().close_in_doubt().unwrap();
    assert_eq!(verdict(&mut fixture), UNVERIFIED);
    assert_eq!(verdict(&mut fixture), CURRENT);
}

#[test]
fn only_lost_data_is_a_warning() {
    let mut fixture = Fixture::default();
    assert!(!fixture.start().unwrap().is_warning);
    let copy = fixture.disk.copy();
    fixture.put();
    fixture.reboot(0);
    assert!(!fixture.start().unwrap().is_warning);
    for disk in [copy, MemDisk::new()] {
        fixture.disk = disk;
        assert!(fixture.start().unwrap().is_warning);
        assert!(!fixture.start().unwrap().is_warning);
    }
}

#[test]
fn a_blank_disk_is_no_known_loss_wherever_its_first_start_crashes() {
    for steps in 0.. {
        let mut fixture = started();
        fixture.disk = MemDisk::new();
        fixture.disk.fail_after(steps);
        fixture.tmpfs.fail_after(0);
        let error = fixture.open().err().unwrap();
        let reached_the_marker = fixture.disk.sync().is_ok();
        fixture.disk.power_loss(steps);
        fixture.tmpfs.crash();
        assert_eq!(verdict(&mut fixture), UNVERIFIED, "after {error} at step {steps}");
        if reached_the_marker {
            break;
        }
    }
}

proptest! {
    #![proptest_config(edkv_seeds::properties!())]
    /// Two copies of a directory went different ways, and the files of one are copied over the other's.
    #[test]
    fn records_of_two_histories_are_never_spliced(scripts in [script(30), script(80), script(80)]) {
        let [common, right, wrong] = scripts;
        let mut fixture = Fixture::after(&common);
        let fork = fixture.disk.copy();
        fixture.run(&right).unwrap();
        let right = std::mem::replace(&mut fixture.disk, fork);
        fixture.run(&wrong).unwrap();
        fixture.start().unwrap();
        fixture.disk.crash();
        right.files().into_iter().for_each(|(name, bytes)| fixture.disk.put_file(&name, bytes));
        let state = replay(&fixture.open().unwrap());
        prop_assert!(fixture.once_had(&state));
    }

    /// A backup of a running node reads each file at a different time. It may also be restored over newer files.
    #[test]
    fn any_mixture_of_old_files_is_either_complete_or_a_known_loss(script in script(120), seed: u64, over: bool) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut fixture, backup) = (Fixture::after(&[]), MemDisk::new());
        let mut unread = fixture.disk.files().into_keys().collect::<Vec<_>>();
        let start = rng.usize(..script.len());
        for (index, &step) in script.iter().enumerate() {
            fixture.step(step).unwrap();
            let mut files = fixture.disk.files();
            if index == start {
                unread = files.keys().cloned().collect();
                rng.shuffle(&mut unread);
            }
            let count = if index + 1 == script.len() { unread.len() } else { rng.usize(..=unread.len()) };
            for name in unread.drain(..if index < start { 0 } else { count }) {
                files.remove(&name).into_iter().for_each(|bytes| backup.put_file(&name, bytes));
            }
        }
        if over {
            fixture.disk.crash();
            backup.files().into_iter().for_each(|(name, bytes)| fixture.disk.put_file(&name, bytes));
        } else {
            fixture.disk = backup;
        }
        let recovered = fixture.open().unwrap();
        let state = replay(&recovered);
        prop_assert!(fixture.once_had(&state));
        if recovered.loss.is_none() {
            prop_assert_eq!(state, fixture.flushed);
        } else {
            prop_assert_ne!(Some(recovered.incarnation), fixture.incarnation);
        }
    }
}
