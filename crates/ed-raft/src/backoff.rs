//! A leader's own small messages can fill a very narrow link. Their queue would grow without end, and the leader's release
//! would wait behind it. So once an answer takes over a lease, and so renews none, the sender slows down.

use std::time::Duration;

use crate::Time;

/// The longest gap, in leases. The receiver must go on seeing that the sender is only slow.
const LONGEST_GAP: u32 = 2;

/// The pace of one kind of repeated message to one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Backoff {
    sent_at: Time,
}

impl Backoff {
    /// Whether to send the message that is due, to a peer whose answers take `delay`.
    pub fn take_turn(&mut self, now: Time, delay: Duration, lease: Duration) -> bool {
        let is_due = delay < lease || now - self.sent_at >= (delay / 2).min(lease * LONGEST_GAP);
        if is_due {
            self.sent_at = now;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_go_half_an_answers_delay_apart_once_that_is_a_lease_and_two_leases_apart_at_most() {
        let sent_in_four_seconds = |delay| {
            let (mut backoff, ms) = (Backoff::default(), Duration::from_millis);
            (1..=160).filter(|turn| backoff.take_turn(Time::ZERO + ms(25 * turn), ms(delay), ms(200))).count()
        };
        assert_eq!([199, 200, 400, 5000].map(sent_in_four_seconds), [160, 40, 20, 10]);
    }
}
