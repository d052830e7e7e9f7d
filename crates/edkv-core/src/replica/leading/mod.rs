//! One term's state as leader. Stepping down drops all of it, so nothing of one term can affect the next.

mod lag;
mod recipient;
mod sender;
mod way_home;

use std::time::Duration;

use ed_raft::{Replica, Term, Time};

pub(super) use self::recipient::Recipient;
pub(super) use self::sender::{Round, Sender};
use self::way_home::WayHome;
use super::Urgency;
use super::gate::{Ledger, Throttle};
use crate::flow::Expiry;
use crate::flow::tuning::{PACKET_BYTES, WORTH_A_ROUND_BYTES};

/// The parts that only a leader has.
pub(super) struct Leading {
    pub(super) term: Term,
    pub(super) ledger: Ledger,
    pub(super) throttle: Throttle,
    pub(super) sender: Sender,
    pub(super) way_home: WayHome,
    pub(super) expiry: Expiry,
    pub(super) last_round: Time,
    /// How long writes may wait for the turn that the last poll booked. That much of the tail's age shows no queue.
    pub(super) wait_for_turn: Duration,
    /// Until when some follower is being read, and so needs its entries and the commit index promptly.
    pub(super) is_read_until: Time,
}

impl Leading {
    pub(super) fn begin(term: Term) -> Box<Self> {
        let (throttle, sender, expiry, last_round, wait_for_turn, is_read_until) = Default::default();
        Box::new(Self {
            term,
            ledger: Ledger::EMPTY,
            throttle,
            sender,
            way_home: WayHome::default(),
            expiry,
            last_round,
            wait_for_turn,
            is_read_until,
        })
    }

    /// How soon to send writes that nobody waits for. They wait for the next heartbeat or turn if they are small, or if earlier
    /// writes are slow to commit, since more packets would only add to a congested network. But they do not wait if the
    /// wait could use a quarter of the window, or if the leader sleeps.
    pub(super) fn urgency_of_unsent(&self, now: Time, replica: &Replica) -> Urgency {
        let (config, tail) = (replica.config(), replica.tail(now).unwrap_or_default());
        let least = if self.wait_for_turn.is_zero() { PACKET_BYTES } else { WORTH_A_ROUND_BYTES };
        let is_worth_a_packet = self.throttle.unsent() >= least && tail.age < config.heartbeat + self.wait_for_turn;
        let would_fill_the_window = 4 * config.heartbeat > config.window.age
            || 4 * tail.entries > config.window.entries
            || 4 * tail.bytes > config.window.bytes;
        if is_worth_a_packet || would_fill_the_window || replica.status().is_asleep() {
            Urgency::Writes
        } else {
            Urgency::Idle
        }
    }

    /// How soon to poll after a routine response or flush.
    pub(super) fn urgency_after_answer(&self, replica: &Replica, has_woken: bool) -> Urgency {
        // On a crowded thread, that poll would be a second round for each sync.
        let has_woken = has_woken && self.wait_for_turn.is_zero();
        if self.throttle.exhausted_credit().is_some() {
            Urgency::Awaited
        } else if replica.is_idle() && !has_woken {
            Urgency::Idle
        } else if self.sender.has_news_of_catching_up(replica) {
            Urgency::Awaited
        } else if self.throttle.unsent() == 0 || has_woken {
            Urgency::Writes
        } else {
            Urgency::Idle
        }
    }

    /// Whether commits wait for a voter that is behind, or may.
    pub(super) fn needs_laggards(&self, now: Time, replica: &Replica) -> bool {
        self.sender.lacks_quorum(now, replica) || lag::is_stuck(now, replica)
    }

    /// Whether replication has room for housekeeping beside the clients' writes.
    pub(super) fn keeps_up(&self, now: Time, replica: &Replica) -> bool {
        let tail = replica.tail(now).unwrap_or_default();
        tail.age < 2 * replica.config().heartbeat + self.wait_for_turn
            && self.throttle.limit().is_none_or(|limit| tail.bytes < limit / 2)
    }
}
