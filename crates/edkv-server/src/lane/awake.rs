//! For how long an event loop has had no rest. No work can have queued for it any longer than that.

use std::cell::Cell;
use std::time::Duration;

use ed_raft::Time;
use edkv_core::flow::tuning::SYNC_INTERVAL;

use crate::clock;

#[derive(Clone, Copy)]
struct Spell {
    began: Time,
    parked_at: Time,
    /// The length of the spell before this one.
    previous: Duration,
}

thread_local! {
    static SPELL: Cell<Spell> = const { Cell::new(Spell { began: Time::NEVER, parked_at: Time::ZERO, previous: Duration::ZERO }) };
}

pub(crate) fn on_park() {
    SPELL.set(Spell { parked_at: clock::now().time, ..SPELL.get() });
}

/// A loop also parks to find that there is work already, and that is no rest.
pub(crate) fn on_unpark() {
    let (spell, now) = (SPELL.get(), clock::now().time);
    if now - spell.parked_at >= SYNC_INTERVAL {
        SPELL.set(Spell { began: now, previous: spell.parked_at - spell.began, ..spell });
    }
}

/// The length of this thread's present spell of work, or of its last if that was longer.
pub(super) fn longest(now: Time) -> Duration {
    let spell = SPELL.get();
    spell.previous.max(now - spell.began)
}
