//! Who should lead. Leadership goes home when it safely can, and leaves a node that is stopping or that the
//! shard is [moving](super::moving) from.

use ed_raft::{Config, Index, NodeId, Refusal, Release, Term, Time};

use super::{Now, Shard, Urgency};

/// A handover that fails pauses the shard for nothing, so attempts to go home are this many leases apart.
const LEASES_BETWEEN_HANDOVERS: u32 = 5;
/// A leader that the shard is moving from waits this many leases for its home node, before it settles for another.
const LEASES_TO_WAIT_FOR_HOME: u32 = 10;

#[derive(Default)]
pub(super) struct Steering {
    home: Option<NodeId>,
    next_handover: Time,
    /// An entry that the home node has yet to flush, and a time by which it had committed.
    home_owes: Option<(Index, Time)>,
    /// Since when a move has waited for nothing but this leader to hand over.
    in_the_way_since: Option<Time>,
    stage: Stage,
    /// Whether it leads a group that is being stopped. It then does as if it were closed.
    is_deserted: bool,
    /// The last term that this replica handed over.
    handed_over: Option<Term>,
    /// The last term in which it served.
    led: Option<Term>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Running,
    /// It serves until it finds a successor.
    Retiring,
    /// It found none. It serves nobody, and abdicates once all that it acknowledged has committed.
    Closed,
}

impl Shard {
    /// Takes up the timings and the window of `config`, which may have changed since the start.
    pub fn configure(&mut self, Config { lease, heartbeat, stagger, window, .. }: Config) {
        self.replica.configure(Config { lease, heartbeat, stagger, window, ..self.replica.config().clone() });
    }

    /// Names the node that should lead.
    pub fn set_home(&mut self, home: NodeId) {
        self.steering.home = Some(home);
        self.replica.configure(Config { favoured: home == self.replica.id(), ..self.replica.config().clone() });
    }

    /// The first step of stopping: hand over as soon as another replica is fit, and take no leadership back.
    pub fn retire(&mut self) {
        self.advance(Stage::Retiring);
    }

    /// The second step, for a leader that has found no successor: stop serving, and end the term with nothing lost.
    pub fn close(&mut self) {
        self.advance(Stage::Closed);
    }

    /// Whether its group no longer needs it, and it knows that any successor that it named has settled or given up.
    pub fn has_retired(&self) -> bool {
        let (committed, released) = (self.replica.ledger().last(), self.replica.release().map(|Release(end)| end));
        let is_succeeded = |term| committed.term > term || released.is_some_and(|end| end.term > term);
        self.is_halted() || (self.replica.may_stop() && self.steering.handed_over.is_none_or(is_succeeded))
    }

    /// How many entries it added as a leader that are not known to have committed, and that no later epoch has judged.
    pub fn unreplicated(&self) -> u64 {
        let (last, committed) = (self.replica.last(), self.replica.ledger().last());
        if self.steering.led == Some(last.term) { last.index.0 - committed.index.0 } else { 0 }
    }

    fn advance(&mut self, stage: Stage) {
        self.steering.stage = self.steering.stage.max(stage);
        self.replica.retire();
        self.review_withholding();
        self.stir(Urgency::News);
    }

    pub(super) fn review_withholding(&mut self) {
        let closing = self.is_closing().then_some(Refusal::HandingOver);
        self.withholding =
            closing.or_else(|| (self.is_short_handed() || !self.is_level()).then_some(Refusal::Settling));
    }

    fn is_closing(&self) -> bool {
        self.steering.stage == Stage::Closed || self.steering.is_deserted
    }

    pub(super) fn steer(&mut self, now: Now) {
        self.take_bearings(now);
        if self.replica.leading().is_none() || !self.should_give_up_the_lead(now) {
            return;
        }
        if let Some(successor) = self.successor(now) {
            if self.replica.hand_over(now.time, successor).is_ok() {
                self.steering.handed_over = Some(self.replica.term());
                self.steering.next_handover = now.time + self.replica.config().lease * LEASES_BETWEEN_HANDOVERS;
            }
        } else if self.is_closing() && self.replica.is_all_committed() {
            self.replica.abdicate(now.time);
        }
    }

    fn take_bearings(&mut self, now: Now) {
        self.steering.led = self.steering.led.max(self.leading.filter(|&term| term == self.replica.ledger().epoch()));
        // When the whole cluster is stopping, the followers must hear the release before they go.
        self.steering.is_deserted = self.replica.is_deserted(now.time);
        let is_in_the_way = self.leading.is_some() && self.heirs().is_some();
        self.steering.in_the_way_since = is_in_the_way.then(|| self.steering.in_the_way_since.unwrap_or(now.time));
    }

    fn should_give_up_the_lead(&mut self, now: Now) -> bool {
        let Steering { home, next_handover, stage, in_the_way_since, .. } = self.steering;
        if stage != Stage::Running || self.is_closing() {
            return true;
        }
        let elsewhere = home.filter(|&home| home != self.replica.id() && now.time >= next_handover);
        elsewhere.is_some_and(|home| in_the_way_since.is_some() || self.flushes_promptly(now, home))
    }

    /// The home node if it is fit. Failing that, any that is: at once for a node that is stopping, and after a while for
    /// one that a move waits for.
    fn successor(&self, now: Now) -> Option<NodeId> {
        let Steering { home, stage, in_the_way_since, .. } = self.steering;
        let fit = self.replica.successors(now.time);
        let patience = self.replica.config().lease * LEASES_TO_WAIT_FOR_HOME;
        let has_waited = in_the_way_since.is_some_and(|since| now.time - since >= patience);
        let heirs = self.heirs().filter(|_| has_waited).unwrap_or_default();
        let anyone = fit.iter().copied().find(|id| stage != Stage::Running || heirs.contains(id));
        home.filter(|home| fit.contains(home)).or(anyone)
    }

    /// Whether `home` has just flushed what was committed less than half a lease ago. A successor must flush its own vote
    /// in about that time, or the old leader is elected again, and the shard has paused for nothing.
    fn flushes_promptly(&mut self, now: Now, home: NodeId) -> bool {
        let commit = self.replica.ledger().last().index;
        let (owed, since) = *self.steering.home_owes.get_or_insert((commit, now.time));
        let has_flushed = self.replica.lag(home).is_some_and(|lag| lag <= commit.since(owed));
        self.steering.home_owes.take_if(|_| has_flushed);
        has_flushed && now.time - since < self.replica.config().lease / 2
    }
}
