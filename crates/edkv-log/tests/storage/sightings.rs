//! A sighting accuses a directory that lacks a flush of data, and no other.

use std::mem::take;

use edkv_log::{Batch, Judgement, MemDisk, Sighting};
use proptest::prelude::*;

use crate::fixture::{Fixture, Step, script};

const WITNESS: u32 = 1;

/// Flushes a record, and shows that flush to the witness.
fn put_and_show(fixture: &mut Fixture) -> Sighting {
    fixture.put();
    fixture.log().standing().show(WITNESS).unwrap()
}

fn judge(fixture: &mut Fixture, sighting: &Sighting) -> Judgement {
    fixture.log().standing().judge(WITNESS, sighting)
}

/// Starts on `disk` after a reboot, and returns the known loss.
fn reboot_on(fixture: &mut Fixture, disk: MemDisk) -> Option<u64> {
    (fixture.disk, fixture.tmpfs) = (disk, MemDisk::new());
    fixture.start().unwrap().loss
}

fn reboot_and_verify(fixture: &mut Fixture) {
    fixture.reboot(0);
    fixture.start().unwrap();
    assert!(fixture.log().standing().is_in_doubt());
    fixture.log().standing().note_verified().unwrap();
    assert!(!fixture.log().standing().is_in_doubt());
}

/// The disk, the marker and the clocks all go back together, and a simulated marker has no clocks to betray that.
#[test]
fn a_machine_that_is_rolled_back_with_its_clocks_is_a_new_incarnation() {
    let mut fixture = Fixture::after(&[]);
    let (incarnation, snapshot) = (fixture.incarnation, (fixture.disk.copy(), fixture.tmpfs.copy()));
    let sighting = put_and_show(&mut fixture);
    (fixture.disk, fixture.tmpfs) = snapshot;
    fixture.start().unwrap();
    assert_eq!(judge(&mut fixture, &sighting), Judgement::Accused);

    fixture.log().standing().close_as_accused("b0").unwrap();
    fixture.steps(&[Step::Record(0, 1)]);
    fixture.step(Step::Flush).unwrap_err();
    let recovered = fixture.start().unwrap();
    assert!(recovered.loss.is_some() && recovered.finding.contains("node b0 has heard"), "{}", recovered.finding);
    assert_ne!(Some(recovered.incarnation), incarnation);
    assert_eq!(judge(&mut fixture, &sighting), Judgement::Clear, "one loss is reported once");
}

/// The same entropy gives the same run, as a snapshot of a running process does.
#[test]
fn a_process_that_resumes_from_a_snapshot_is_accused_however_much_it_has_written_since() {
    let mut fixture = Fixture::after(&[]);
    let snapshot = (fixture.disk.copy(), fixture.tmpfs.copy(), fixture.last_entropy);
    fixture.start().unwrap();
    let sighting = put_and_show(&mut fixture);
    assert_eq!(judge(&mut fixture, &sighting), Judgement::Clear);

    (fixture.disk, fixture.tmpfs, fixture.last_entropy) = snapshot;
    fixture.start().unwrap();
    (0..5).for_each(|_| fixture.put());
    assert!(sighting.precedes(&fixture.log().standing().show(WITNESS + 1).unwrap()));
    assert_eq!(judge(&mut fixture, &sighting), Judgement::Accused);
}

#[test]
fn an_old_copy_is_accused_however_many_reboots_it_has_missed() {
    for reboots in 0..12 {
        let mut fixture = Fixture::after(&[]);
        let copy = fixture.disk.copy();
        (0..reboots).for_each(|_| reboot_and_verify(&mut fixture));
        let sighting = put_and_show(&mut fixture);
        assert_eq!(reboot_on(&mut fixture, copy), None);
        assert_eq!(judge(&mut fixture, &sighting), Judgement::Accused, "after {reboots}");
    }
}

#[test]
fn a_late_witness_does_not_accuse_a_disk_that_was_made_whole_or_replaced() {
    let mut fixture = Fixture::after(&[]);
    let copy = fixture.disk.copy();
    let sighting = put_and_show(&mut fixture);
    fixture.disk = copy;
    reboot_and_verify(&mut fixture);
    assert_eq!(judge(&mut fixture, &sighting), Judgement::MadeWhole);
    reboot_on(&mut fixture, MemDisk::new());
    assert_eq!(judge(&mut fixture, &sighting), Judgement::Clear);
}

/// After the reboot, the marker cannot tell the right disk from an old copy of it. It spares group 0 on either.
#[test]
fn a_loss_that_spares_a_group_does_not_hide_an_old_copy_from_its_witnesses() {
    for (is_old, judgement) in [(true, Judgement::Accused), (false, Judgement::Clear)] {
        let mut fixture = Fixture::after(&[]);
        fixture.put();
        let copy = fixture.disk.copy();
        let sighting = put_and_show(&mut fixture);
        let returning = if is_old { copy } else { fixture.disk.copy() };
        reboot_on(&mut fixture, MemDisk::new());
        fixture.steps(&[Step::Record(7, 5), Step::Flush]);
        let of_the_blank_disk = fixture.log().standing().show(WITNESS).unwrap();

        fixture.disk = returning;
        let recovered = fixture.start().unwrap();
        assert!(recovered.loss.is_some() && recovered.loss_spares(0, None));
        assert_eq!(judge(&mut fixture, &sighting), judgement);
        assert_eq!(judge(&mut fixture, &of_the_blank_disk), Judgement::Clear);
        assert!(fixture.log().standing().is_in_doubt(), "it waits for its witnesses");
    }
}

#[test]
fn a_start_on_the_wrong_disk_that_stores_only_votes_gives_no_sighting() {
    let (mut fixture, mut batch) = (Fixture::after(&[]), Batch::new());
    batch.minor_record(0, |bytes| bytes.push(0));
    fixture.log().write([&batch]).unwrap();
    assert_eq!(fixture.log().standing().show(WITNESS), None);
}

#[test]
fn a_run_that_the_owner_file_has_forgotten_accuses_nobody_but_a_lost_run_still_does() {
    let mut fixture = Fixture::after(&[]);
    let first = put_and_show(&mut fixture);
    (0..1100).for_each(|_| drop(fixture.start().unwrap()));
    assert_eq!(judge(&mut fixture, &first), Judgement::Clear);

    let copy = fixture.disk.copy();
    fixture.start().unwrap();
    let lost = put_and_show(&mut fixture);
    reboot_on(&mut fixture, copy);
    assert_eq!(judge(&mut fixture, &lost), Judgement::Accused);
}

proptest! {
    #![proptest_config(edkv_seeds::properties!())]
    #[test]
    fn no_crash_or_power_cut_makes_any_sighting_accuse(
        runs in prop::collection::vec((script(40), 0..60u64, any::<Option<u64>>(), any::<bool>()), 1..6),
    ) {
        let (mut fixture, mut sightings) = (Fixture::after(&[]), Vec::new());
        for (script, steps, power_cut, is_verified) in runs {
            fixture.disk.fail_after(steps);
            for step in script.into_iter().filter(|step| !matches!(step, Step::Restart)) {
                let outcome = fixture.step(step);
                sightings.extend(fixture.log().standing().show(WITNESS));
                if outcome.is_err() {
                    break;
                }
            }
            fixture.disk.crash();
            if let Some(seed) = power_cut {
                fixture.reboot(seed);
                fixture.disk.fail_after(seed % 32);
                drop(fixture.open());
                take(&mut fixture.tmpfs);
                fixture.disk.power_loss(seed);
            }
            prop_assert_eq!(fixture.start().unwrap().loss, None);
            if is_verified {
                fixture.log().standing().note_verified().unwrap();
            }
            prop_assert!(sightings.iter().all(|sighting| judge(&mut fixture, sighting) == Judgement::Clear));
        }
    }
}
