//! Writing off a voter that has long been silent or stored nothing, and bringing it back. [`Standing`] says why that is safe.
//!
//! The other voters can then reboot without it. In return, the voter counts in no majority until they have committed its
//! return.

use crate::{Config, Standing, Time};

/// When a voter that was last `heard` then will have been silent for too long.
pub(super) fn due_at(config: &Config, heard: Time) -> Time {
    // A healthy follower may be silent for most of a lease.
    config.write_off_after.map_or(Time::NEVER, |after| heard + after.max(config.lease))
}

/// When a group that has logged nothing `since` then must log something, because a hung disk shows only at a write. That
/// is after two or three times `write_off_after`, so that a host's groups do not all wake together.
pub(super) fn trial_write_at(config: &Config, since: Time) -> Time {
    let sixty_fourths = 128 + fastrand::Rng::with_seed(config.tie_break.into()).u32(..64);
    let period = config.write_off_after.map(|after| after.max(config.grace_period()) / 64);
    period.map_or(Time::NEVER, |part| since + part.saturating_mul(sixty_fourths))
}

/// The step that is due for a voter of this `standing`, if any.
pub(super) fn next_standing(standing: Standing, is_absent: bool, is_back: impl FnOnce() -> bool) -> Option<Standing> {
    match standing {
        Standing::Good => is_absent.then_some(Standing::Suspended),
        Standing::Suspended if is_absent => Some(Standing::WrittenOff),
        _ if is_absent || !is_back() => None,
        Standing::WrittenOff if !mutant::on("reinstate-in-one-entry") => Some(Standing::Suspended),
        Standing::WrittenOff | Standing::Suspended => Some(Standing::Good),
    }
}
