//! Catching up: the *queue* of a thread's shards that have a follower behind, and the *budget* of time that they share.
//!
//! A node that returns is behind in all its shards. If they all caught up at once, each would send a few bytes in a round
//! of its own, and those rounds would take the clients' processor. So a few shards for each peer hold a *permit*, and
//! send large batches. The others treat the follower as absent until they are called.
//!
//! Entries and snapshots leave in *steps* that fit one turn of a loop. The steps of all shards keep a distance from each
//! other, which grows with the thread's backlog.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use litemap::LiteMap;

use super::tuning::{
    HEAD_START, LONGEST_STEP_PAUSE, MAX_CATCHING_UP, MAX_TRANSFERS, STEP_BYTES, STEP_PAUSE, WAITING_FOR_A_HANDOVER,
};

/// What a follower needs. Each has its own permits, since a snapshot cannot be interrupted, and a move's may have a rate limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    #[default]
    Entries,
    /// The entries of a shard whose home the follower is. Other shards' never keep those waiting.
    HomesEntries,
    VotersSnapshot,
    /// A voter's, without which the shard cannot commit. Other snapshots yield to the clients, and may keep a permit for minutes.
    NeededSnapshot,
    LearnersSnapshot,
    /// The follower is the shard's home, and has caught up.
    Lead,
}

/// What a shard asks a permit for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Request {
    pub(crate) shard: u32,
    pub(crate) peer: NodeId,
    pub(crate) need: Need,
    /// Whether the shard goes before those that have waited for less than [`HEAD_START`] longer.
    pub(crate) is_urgent: bool,
}

/// A place in a queue, which becomes a permit. Dropping it gives up either.
#[derive(Debug)]
pub(crate) struct Place {
    claim: Arc<Claim>,
    /// Tells which queue this is. A shard may move to another thread.
    queue: Weak<()>,
    is_urgent: bool,
    since: Time,
    /// When the shard first found that it had the permit.
    permitted_at: Option<Time>,
}

#[derive(Debug)]
struct Claim {
    shard: u32,
    is_permitted: AtomicBool,
}

#[derive(Debug, Default)]
struct Queue {
    identity: Arc<()>,
    permitted: Vec<Weak<Claim>>,
    /// By rank, and then by arrival.
    waiting: BTreeMap<(Time, u64), Weak<Claim>>,
    arrivals: u64,
    /// The length of `waiting` when the places that had been given up were last removed.
    swept_at: usize,
}

/// The queues and the budget of one thread.
#[derive(Debug, Default)]
pub(crate) struct CatchingUp {
    queues: LiteMap<(NodeId, Need), Queue>,
    /// The shards that have been given a permit while they were not being polled.
    called: Vec<u32>,
    /// The steps so far have used the budget up to this time.
    spent_until: Time,
}

impl Need {
    /// The permits of a queue in which so many shards are `waiting`.
    fn permits(self, waiting: usize) -> usize {
        match self {
            Self::Entries | Self::HomesEntries => MAX_CATCHING_UP,
            Self::VotersSnapshot | Self::NeededSnapshot | Self::LearnersSnapshot => MAX_TRANSFERS,
            Self::Lead => 1 + waiting / WAITING_FOR_A_HANDOVER,
        }
    }
}

impl Place {
    /// When the shard got its permit, if it has one.
    pub(crate) fn permitted_at(&self) -> Option<Time> {
        self.permitted_at
    }
}

impl Queue {
    fn join(&mut self, since: Time, Request { shard, is_urgent, .. }: Request) -> Place {
        if self.waiting.len() > 2 * self.swept_at {
            self.waiting.retain(|_, claim| claim.strong_count() > 0);
            self.swept_at = self.waiting.len();
        }
        let claim = Arc::new(Claim { shard, is_permitted: AtomicBool::new(false) });
        self.arrivals += 1;
        self.waiting
            .insert((if is_urgent { since } else { since + HEAD_START }, self.arrivals), Arc::downgrade(&claim));
        Place { claim, queue: Arc::downgrade(&self.identity), is_urgent, since, permitted_at: None }
    }

    /// Gives the free permits to the first in line.
    fn advance(&mut self, need: Need, mut call: impl FnMut(u32)) {
        self.permitted.retain(|claim| claim.strong_count() > 0);
        while self.permitted.len() < need.permits(self.waiting.len())
            && let Some((_, next)) = self.waiting.pop_first()
        {
            if let Some(claim) = next.upgrade() {
                claim.is_permitted.store(true, Relaxed);
                self.permitted.push(next);
                call(claim.shard);
            }
        }
    }
}

impl CatchingUp {
    /// Takes a `place` in the queue, or keeps it. Returns whether the shard has a permit.
    pub(crate) fn ask(&mut self, now: Time, request: Request, place: &mut Option<Place>) -> bool {
        let queue = self.queues.entry((request.peer, request.need)).or_default();
        let is_stale = |it: &mut Place| {
            it.queue.as_ptr() != Arc::as_ptr(&queue.identity)
                || (request.is_urgent && !it.is_urgent && !it.claim.is_permitted.load(Relaxed))
        };
        let since = place.take_if(is_stale).map_or(now, |it| it.since);
        let place = place.get_or_insert_with(|| queue.join(since, request));
        queue.advance(request.need, |shard| {
            // A host that never takes the calls must not make them pile up.
            if shard != request.shard && !self.called.contains(&shard) {
                self.called.push(shard);
            }
        });
        if place.claim.is_permitted.load(Relaxed) {
            place.permitted_at.get_or_insert(now);
        }
        place.permitted_at.is_some()
    }

    /// About how many shards wait for a permit to send `peer` what it has `need` of.
    pub(crate) fn waiting_for(&self, peer: NodeId, need: Need) -> usize {
        self.queues.get(&(peer, need)).map_or(0, |queue| queue.waiting.len())
    }

    pub(super) fn take_called(&mut self) -> Vec<u32> {
        for (&(_, need), queue) in self.queues.iter_mut().filter(|(_, queue)| !queue.waiting.is_empty()) {
            queue.advance(need, |shard| self.called.push(shard));
        }
        std::mem::take(&mut self.called)
    }

    /// Charges a step of so many `bytes`, on a thread whose replication has this `backlog`. Returns when the shard may take its next.
    pub(crate) fn spend(&mut self, now: Time, bytes: u64, backlog: Duration) -> Time {
        let pause = (STEP_PAUSE + backlog / 4).min(LONGEST_STEP_PAUSE);
        self.spent_until = self.spent_until.max(now) + pause.mul_f64(bytes as f64 / STEP_BYTES as f64);
        self.spent_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(shard: u32, is_urgent: bool) -> Request {
        Request { shard, peer: NodeId(1), need: Need::VotersSnapshot, is_urgent }
    }

    /// Has the shards ask in turn, each at its time. Returns their places.
    fn line_up(all: &mut CatchingUp, shards: &[(Time, bool)]) -> Vec<Option<Place>> {
        let ask = |(shard, &(now, is_urgent))| {
            let mut place = None;
            assert_eq!(all.ask(now, request(shard, is_urgent), &mut place), (shard as usize) < MAX_TRANSFERS);
            place
        };
        (0..).zip(shards).map(ask).collect()
    }

    #[test]
    fn homes_go_first_but_cannot_starve_the_others() {
        let (mut all, early, late) = (CatchingUp::default(), Time(1), Time(2) + HEAD_START);
        let shards = [(early, false), (early, false), (early, false), (early, false), (early, true), (late, true)];
        let mut places = line_up(&mut all, &shards);
        assert!(all.take_called().is_empty());
        places[3] = None;
        let mut give_up = |shard: usize| {
            places[shard] = None;
            all.take_called()
        };
        assert_eq!([0, 4, 2, 5].map(&mut give_up), [vec![4], vec![2], vec![5], vec![]]);
    }

    #[test]
    fn a_shard_that_moves_to_another_thread_takes_no_permit_along() {
        let [mut first, mut second] = [(); 2].map(|()| CatchingUp::default());
        let mut places = line_up(&mut first, &[(Time(1), false); 3]);
        let _others = line_up(&mut second, &[(Time(1), false); 2]);
        assert!(!second.ask(Time(2), request(0, false), &mut places[0]));
        assert_eq!(first.take_called(), [2]);
    }

    #[test]
    fn all_shards_share_one_budget_which_falls_with_a_backlog_but_never_to_nothing() {
        let ten_steps = |backlog| {
            let mut all = CatchingUp::default();
            (0..10).map(|_| all.spend(Time::ZERO, STEP_BYTES, backlog)).max().unwrap() - Time::ZERO
        };
        assert_eq!(ten_steps(Duration::ZERO), STEP_PAUSE * 10);
        assert_eq!(ten_steps(STEP_PAUSE * 4), STEP_PAUSE * 20);
        assert_eq!(ten_steps(Duration::from_secs(9)), LONGEST_STEP_PAUSE * 10);
    }
}
