//! An old disk never keeps its incarnation, and only a loss that is known is called one.

use std::mem::{swap, take};

use edkv_log::{Disk, MemDisk};
use proptest::prelude::*;

use crate::rig::{Rig, Step, replay, script};

/// Starts, and returns whether the incarnation is the same as before and whether a loss is known.
fn verdict(rig: &mut Rig) -> (bool, bool) {
    let before = rig.incarnation;
    let recovered = rig.start().unwrap();
    (Some(recovered.incarnation) == before, recovered.loss.is_some())
}

const CURRENT: (bool, bool) = (true, false);
const UNPROVED: (bool, bool) = (false, false);
const LOST: (bool, bool) = (false, true);

fn started() -> Rig {
    Rig::after(&[Step::Record(0, 10), Step::Flush])
}

#[test]
fn a_restart_keeps_the_incarnation_and_a_reboot_does_not() {
    let mut rig = started();
    assert_eq!(verdict(&mut rig), CURRENT);
    rig.reboot(0);
    assert_eq!(verdict(&mut rig), UNPROVED);
    assert_eq!(verdict(&mut rig), CURRENT);
}

#[test]
fn a_damaged_witness_is_as_good_as_none() {
    let mut rig = started();
    rig.tmpfs.flip_bit(1);
    assert_eq!(verdict(&mut rig), UNPROVED);
    assert_eq!(verdict(&mut rig), CURRENT);
}

#[test]
fn a_copy_that_misses_one_flush_is_a_loss_that_is_never_forgotten() {
    let mut rig = started();
    let copy = rig.disk.copy();
    rig.put();
    rig.disk = copy;
    assert_eq!(verdict(&mut rig), LOST);
    let loss = rig.start().unwrap().loss;
    rig.reboot(0);
    assert_eq!(rig.start().unwrap().loss, loss);

    rig.disk.remove("owner").unwrap();
    assert!(rig.start().unwrap().loss.is_some_and(|later| Some(later) != loss));
}

#[test]
fn a_copy_that_misses_nothing_is_current() {
    let mut rig = started();
    rig.disk = rig.disk.copy();
    assert_eq!(verdict(&mut rig), CURRENT);
}

#[test]
fn a_copy_with_a_longer_log_that_went_another_way_is_a_loss() {
    let mut rig = started();
    let short = rig.disk.copy();
    rig.tmpfs.fail_after(0);
    rig.steps(&[Step::Record(0, 5000)]);
    rig.step(Step::Flush).unwrap_err();
    rig.tmpfs.crash();

    let long = std::mem::replace(&mut rig.disk, short);
    assert_eq!(verdict(&mut rig), CURRENT);
    rig.put();
    rig.disk = long;
    assert_eq!(verdict(&mut rig), LOST);
}

#[test]
fn a_disk_that_moves_between_hosts_has_lost_nothing() {
    let (mut rig, mut rng) = (started(), fastrand::Rng::with_seed(1));
    let mut elsewhere = [MemDisk::new(), MemDisk::new(), MemDisk::new()];
    for _ in 0..100 {
        swap(&mut rig.tmpfs, &mut elsewhere[rng.usize(..3)]);
        assert_eq!(verdict(&mut rig), UNPROVED);
        (0..rng.u8(..3)).for_each(|_| rig.put());
        if rng.bool() {
            assert_eq!(verdict(&mut rig), CURRENT);
        }
    }
}

#[test]
fn restarts_on_one_host_never_make_it_forget_another_and_the_owner_file_stays_small() {
    let mut rig = Rig::after(&[]);
    let first_host = take(&mut rig.tmpfs);
    for start in 0..3000 {
        // Every other start dies just before it reaches the witness.
        rig.tmpfs.fail_after(if start % 2 == 0 { 3 } else { 0 });
        assert_eq!(rig.open().is_ok(), start % 2 == 0);
    }
    assert!(rig.disk.files()["owner"].len() < 20_000);
    rig.tmpfs = first_host;
    assert_eq!(verdict(&mut rig), UNPROVED);
}

#[test]
fn a_copy_that_ran_elsewhere_is_a_loss_to_the_witness_of_any_flush_that_it_missed() {
    for is_in_a_later_run in [false, true] {
        let mut rig = started();
        let copy = rig.disk.copy();
        if is_in_a_later_run {
            rig.start().unwrap();
        }
        rig.put();
        let first_host = take(&mut rig.tmpfs);
        rig.disk = copy;
        assert_eq!(verdict(&mut rig), UNPROVED);
        // Its log grows longer than the one that the first host saw.
        (0..20).for_each(|_| rig.put());
        assert_eq!(verdict(&mut rig), CURRENT);
        rig.tmpfs = first_host;
        assert_eq!(verdict(&mut rig), LOST);
    }
}

#[test]
fn only_lost_data_is_a_warning() {
    let mut rig = Rig::default();
    assert!(!rig.start().unwrap().is_warning);
    let copy = rig.disk.copy();
    rig.reboot(0);
    assert!(!rig.start().unwrap().is_warning);
    for disk in [copy, MemDisk::new()] {
        rig.disk = disk;
        assert!(rig.start().unwrap().is_warning);
        assert!(!rig.start().unwrap().is_warning);
    }
}

#[test]
fn a_blank_disk_is_no_known_loss_wherever_its_first_start_crashes() {
    for steps in 0.. {
        let mut rig = started();
        rig.disk = MemDisk::new();
        rig.disk.fail_after(steps);
        rig.tmpfs.fail_after(0);
        let error = rig.open().err().unwrap();
        let reached_the_witness = rig.disk.sync().is_ok();
        rig.disk.power_loss(steps);
        rig.tmpfs.crash();
        assert_eq!(verdict(&mut rig), UNPROVED, "after {error} at step {steps}");
        if reached_the_witness {
            break;
        }
    }
}

proptest! {
    /// A backup of a running node reads each file at a different time. It may also be restored over newer files.
    #[test]
    fn any_mixture_of_old_files_is_either_complete_or_a_known_loss(script in script(120), seed: u64, over: bool) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut rig, backup) = (Rig::after(&[]), MemDisk::new());
        let mut unread = rig.disk.files().into_keys().collect::<Vec<_>>();
        let start = rng.usize(..script.len());
        for (index, &step) in script.iter().enumerate() {
            rig.step(step).unwrap();
            let mut files = rig.disk.files();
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
            rig.disk.crash();
            backup.files().into_iter().for_each(|(name, bytes)| rig.disk.put_file(&name, bytes));
        } else {
            rig.disk = backup;
        }
        let recovered = rig.open().unwrap();
        let state = replay(&recovered);
        prop_assert!(rig.once_had(&state));
        if recovered.loss.is_none() {
            prop_assert_eq!(state, rig.flushed);
        } else {
            prop_assert_ne!(Some(recovered.incarnation), rig.incarnation);
        }
    }
}
