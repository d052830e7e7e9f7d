//! A crash at any point never loses a flush, invents a record, or is mistaken for damage.

use edkv_log::{Batch, Error};
use proptest::prelude::*;

use crate::fixture::{Fixture, Step, replay, script};

#[derive(Clone, Copy, Debug)]
enum Crash {
    Process,
    /// Impossible on a real machine, but checks that the freshness marker is never ahead of the durable log.
    PowerKeepingMarker(u64),
    Reboot(u64),
}

impl Crash {
    fn any() -> impl Strategy<Value = Crash> {
        let seed = any::<u64>;
        prop_oneof![Just(Crash::Process), seed().prop_map(Crash::PowerKeepingMarker), seed().prop_map(Crash::Reboot)]
    }

    /// Returns whether the freshness marker survives.
    fn strike(self, fixture: &mut Fixture) -> bool {
        match self {
            Crash::Process => fixture.disk.crash(),
            Crash::PowerKeepingMarker(seed) => fixture.disk.power_loss(seed),
            Crash::Reboot(seed) => fixture.reboot(seed),
        }
        fixture.tmpfs.crash();
        !matches!(self, Crash::Reboot(_))
    }
}

fn assert_recovers(fixture: &mut Fixture, has_marker: bool) {
    let recovered = fixture.open().unwrap();
    let state = replay(&recovered);
    assert!(
        state == fixture.flushed || state == fixture.written,
        "found {state:?}, after flushing {:?}",
        fixture.flushed
    );
    assert_eq!(recovered.loss, None, "{}", recovered.finding);
    if let Some(before) = fixture.incarnation {
        assert_eq!(recovered.incarnation == before, has_marker, "{}", recovered.finding);
    }

    // Whatever a start has recovered must be durable, and safe to append to.
    fixture.adopt(&recovered);
    fixture.disk.power_loss(recovered.incarnation);
    fixture.steps(&[Step::Restart, Step::Record(7, 9), Step::Flush, Step::Maintenance, Step::Restart]);
}

proptest! {
    #![proptest_config(edkv_seeds::properties!())]
    #[test]
    fn a_crash_at_any_step_and_another_during_recovery_lose_nothing(
        script in script(70),
        (first, second) in (Crash::any(), Crash::any()),
        recovery_steps in 0..30u64,
    ) {
        for steps in 0.. {
            let mut fixture = Fixture::default();
            fixture.disk.fail_after(steps);
            let finished = fixture.run(&script).is_ok();
            let mut has_marker = first.strike(&mut fixture);
            fixture.disk.fail_after((recovery_steps + steps) % 30);
            drop(fixture.open());
            has_marker &= second.strike(&mut fixture);
            assert_recovers(&mut fixture, has_marker);
            if finished {
                break;
            }
        }
    }

    /// The scripts recycle files, also from before the disk had sectors, as after an upgrade.
    #[test]
    fn a_write_that_is_torn_between_sectors_is_never_taken_for_damage(
        (before, script) in (script(70), script(100)),
        sector_bytes in prop::sample::select(&[8, 32, 512][..]),
        room in prop::option::weighted(0.3, 0..2500u64),
        seed: u64,
    ) {
        for steps in 0.. {
            let mut fixture = Fixture::after(&before);
            fixture.disk.set_sector_bytes(Some(sector_bytes));
            fixture.disk.set_capacity(room.map(|room| fixture.disk.used() + room));
            fixture.disk.fail_after(steps);
            let is_over = fixture.run(&script).map_or_else(|error| error.is_disk_full(), |()| true);
            fixture.reboot(seed.wrapping_add(steps));
            fixture.disk.set_capacity(None);
            assert_recovers(&mut fixture, false);
            if is_over {
                break;
            }
        }
    }

    #[test]
    fn a_crash_just_before_any_update_of_the_marker_loses_nothing(script in script(70), crash in Crash::any()) {
        // The first two steps make the freshness marker's file.
        for steps in 2.. {
            let mut fixture = Fixture::default();
            fixture.tmpfs.fail_after(steps);
            let finished = fixture.run(&script).is_ok();
            let has_marker = crash.strike(&mut fixture);
            assert_recovers(&mut fixture, has_marker);
            if finished {
                break;
            }
        }
    }

    #[test]
    fn a_full_disk_loses_nothing(script in script(120), capacity in 0..2500u64, crash in Crash::any()) {
        let mut fixture = Fixture::default();
        fixture.disk.set_capacity(Some(capacity));
        drop(fixture.run(&script));
        let has_marker = crash.strike(&mut fixture);
        fixture.disk.set_capacity(None);
        assert_recovers(&mut fixture, has_marker);
    }

    #[test]
    fn a_failed_flush_loses_nothing(before in script(60), after in script(30), crash in Crash::any()) {
        let mut fixture = Fixture::after(&before);
        fixture.disk.set_failing_flushes(true);
        drop(after.iter().try_for_each(|&step| fixture.step(step)));
        let has_marker = crash.strike(&mut fixture);
        fixture.disk.set_failing_flushes(false);
        assert_recovers(&mut fixture, has_marker);
    }
}

#[test]
fn after_one_failed_flush_the_log_confirms_nothing_more() {
    let mut fixture = Fixture::after(&[]);
    let mut batch = Batch::new();
    batch.record(1, |bytes| bytes.push(1));
    fixture.disk.set_failing_flushes(true);
    assert!(matches!(fixture.log().write([&batch]), Err(Error::Io(_))));
    fixture.disk.set_failing_flushes(false);
    assert!(matches!(fixture.log().write([&batch]), Err(Error::Poisoned)));
    assert!(matches!(fixture.log().write([]), Err(Error::Poisoned)));
}

#[test]
fn a_power_loss_sometimes_keeps_and_sometimes_drops_an_unflushed_write() {
    let survives = |seed| {
        let mut fixture = Fixture::after(&[Step::Record(0, 50)]);
        fixture.disk.fail_after(1);
        fixture.step(Step::Flush).unwrap_err();
        fixture.reboot(seed);
        !replay(&fixture.open().unwrap()).is_empty()
    };
    assert!((0..50).any(survives) && !(0..50).all(survives));
}
