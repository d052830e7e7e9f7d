//! No crash, wherever it falls, loses a flush, invents a record, or is taken for damage.

use edkv_log::{Batch, Error};
use proptest::prelude::*;

use crate::rig::{Rig, Step, replay, script};

#[derive(Clone, Copy, Debug)]
enum Crash {
    Process,
    /// No machine does this, but the witness must never be ahead of what is durable.
    PowerKeepingWitness(u64),
    Reboot(u64),
}

impl Crash {
    fn any() -> impl Strategy<Value = Crash> {
        let seed = any::<u64>;
        prop_oneof![Just(Crash::Process), seed().prop_map(Crash::PowerKeepingWitness), seed().prop_map(Crash::Reboot)]
    }

    /// Returns whether the witness survives.
    fn strike(self, rig: &mut Rig) -> bool {
        match self {
            Crash::Process => rig.disk.crash(),
            Crash::PowerKeepingWitness(seed) => rig.disk.power_loss(seed),
            Crash::Reboot(seed) => rig.reboot(seed),
        }
        rig.tmpfs.crash();
        !matches!(self, Crash::Reboot(_))
    }
}

fn assert_recovers(rig: &mut Rig, witnessed: bool) {
    let recovered = rig.open().unwrap();
    let state = replay(&recovered);
    assert!(state == rig.flushed || state == rig.written, "found {state:?}, after flushing {:?}", rig.flushed);
    assert_eq!(recovered.loss, None, "{}", recovered.finding);
    if let Some(before) = rig.incarnation {
        assert_eq!(recovered.incarnation == before, witnessed, "{}", recovered.finding);
    }

    // What a start has shown must be durable, and fit to build on.
    rig.adopt(&recovered);
    rig.disk.power_loss(recovered.incarnation);
    rig.steps(&[Step::Restart, Step::Record(7, 9), Step::Flush, Step::Chores, Step::Restart]);
}

proptest! {
    #[test]
    fn a_crash_at_any_step_and_another_during_recovery_lose_nothing(
        script in script(70),
        (first, second) in (Crash::any(), Crash::any()),
        recovery_steps in 0..30u64,
    ) {
        for steps in 0.. {
            let mut rig = Rig::default();
            rig.disk.fail_after(steps);
            let finished = rig.run(&script).is_ok();
            let mut witnessed = first.strike(&mut rig);
            rig.disk.fail_after((recovery_steps + steps) % 30);
            drop(rig.open());
            witnessed &= second.strike(&mut rig);
            assert_recovers(&mut rig, witnessed);
            if finished {
                break;
            }
        }
    }

    #[test]
    fn a_crash_just_before_any_raising_of_the_witness_loses_nothing(script in script(70), crash in Crash::any()) {
        // The first two steps make the witness's file.
        for steps in 2.. {
            let mut rig = Rig::default();
            rig.tmpfs.fail_after(steps);
            let finished = rig.run(&script).is_ok();
            let witnessed = crash.strike(&mut rig);
            assert_recovers(&mut rig, witnessed);
            if finished {
                break;
            }
        }
    }

    #[test]
    fn a_full_disk_loses_nothing(script in script(120), capacity in 0..2500u64, crash in Crash::any()) {
        let mut rig = Rig::default();
        rig.disk.set_capacity(Some(capacity));
        drop(rig.run(&script));
        let witnessed = crash.strike(&mut rig);
        rig.disk.set_capacity(None);
        assert_recovers(&mut rig, witnessed);
    }

    #[test]
    fn a_failed_flush_loses_nothing(before in script(60), after in script(30), crash in Crash::any()) {
        let mut rig = Rig::after(&before);
        rig.disk.set_failing_flushes(true);
        drop(after.iter().try_for_each(|&step| rig.step(step)));
        let witnessed = crash.strike(&mut rig);
        rig.disk.set_failing_flushes(false);
        assert_recovers(&mut rig, witnessed);
    }
}

#[test]
fn after_one_failed_flush_the_log_confirms_nothing_more() {
    let mut rig = Rig::after(&[]);
    let mut batch = Batch::new();
    batch.record(1, |bytes| bytes.push(1));
    rig.disk.set_failing_flushes(true);
    assert!(matches!(rig.log().write([&batch]), Err(Error::Io(_))));
    rig.disk.set_failing_flushes(false);
    assert!(matches!(rig.log().write([&batch]), Err(Error::Poisoned)));
    assert!(matches!(rig.log().write([]), Err(Error::Poisoned)));
}

#[test]
fn a_power_loss_sometimes_keeps_and_sometimes_drops_an_unflushed_write() {
    let survives = |seed| {
        let mut rig = Rig::after(&[Step::Record(0, 50)]);
        rig.disk.fail_after(1);
        rig.step(Step::Flush).unwrap_err();
        rig.reboot(seed);
        !replay(&rig.open().unwrap()).is_empty()
    };
    assert!((0..50).any(survives) && !(0..50).all(survives));
}
