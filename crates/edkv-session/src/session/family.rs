//! Asks every shard that has come from a split, for a sync whose receipt is older. [`edkv_core::lineage`] has the rules.
//!
//! The members are asked side by side: here if this node leads them, and otherwise by an errand.

use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Wake, Waker};

use ed_raft::Time;
use edkv_core::errand::{Answer, Errand};
use edkv_core::lineage::{Census, Tally};
use edkv_core::replica::{Awaited, DurabilityResult, Wait};
use edkv_wire::Receipt;

use crate::dispatch::route;
use crate::{BRIEF_HOLD, Call, Caller, Node};

/// A query that waits for the members of a family.
pub(super) struct Family {
    census: Census,
    /// The members that have not answered.
    members: Vec<Member>,
    /// Only shards have timers, so this one keeps the alarm.
    timekeeper: u32,
    alarm: (Time, Weak<Bell>),
}

struct Member {
    since: Receipt,
    wait: Wait,
    /// Alive while the member has yet to wake the session.
    bell: Weak<Bell>,
    /// The answer to an errand, and the node that was asked.
    errand: Option<(Arc<OnceLock<Answer>>, ed_raft::NodeId)>,
}

/// A session's waker, which wakes when it is dropped.
struct Bell {
    _session: Waker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {}
}

/// Wraps `waker`, so that `handle` shows whether it has woken.
fn ring_through(handle: &mut Weak<Bell>, waker: Waker) -> Waker {
    let bell = Arc::new(Bell { _session: waker });
    *handle = Arc::downgrade(&bell);
    bell.into()
}

impl Family {
    pub(super) fn new(census: Census, timekeeper: u32) -> Self {
        Self { census, members: Vec::new(), timekeeper, alarm: (Time::NEVER, Weak::new()) }
    }

    /// Returns the result, or else has a `waker` woken within `span`, which is the whole time of the query.
    pub(super) fn poll<N: Node>(
        &mut self,
        call: &Call<N>,
        span: Range<Time>,
        waker: impl Fn() -> Waker,
    ) -> Option<DurabilityResult> {
        let mut due = std::mem::take(&mut self.members);
        let new = |since| Member { since, wait: Tally::wait(), bell: Weak::new(), errand: None };
        while let Some(mut member) = self.census.unasked.pop().map(new).or_else(|| due.pop()) {
            match member.poll(call, span.end, &waker).map(|tally| self.census.add(tally)) {
                None => self.members.push(member),
                Some(Ok(())) => {}
                Some(Err(result)) => return Some(result),
            }
        }
        if self.members.is_empty() {
            return Some(self.census.result());
        }
        let (now, is_idle) = (call.now.time, |member: &Member| member.bell.strong_count() == 0);
        let at =
            if self.members.iter().any(is_idle) { route::next_look(span.start, now) } else { now + BRIEF_HOLD / 4 };
        if now < span.end && (self.alarm.1.strong_count() == 0 || at < self.alarm.0) {
            self.alarm.0 = at.min(span.end);
            let alarm = ring_through(&mut self.alarm.1, waker());
            if let Some(mut shard) = call.node.lock(self.timekeeper) {
                shard.wake_for(call.caller.id(), Awaited::Deadline, self.alarm.0, alarm);
            }
        }
        None
    }
}

impl Member {
    fn poll<N: Node>(&mut self, call: &Call<N>, deadline: Time, waker: impl Fn() -> Waker) -> Option<Tally> {
        let (node, number) = (call.node, self.since.shard);
        // Read the bell first, since an errand sets its answer before it rings.
        let has_rung = self.bell.strong_count() == 0;
        if let Some(Answer::Tally(tally)) = self.errand.as_ref().and_then(|(answer, _)| answer.get()) {
            return Some(tally.clone());
        }
        let leader = node.slots().shards().contains(&number).then(|| node.other_leader(number, call.now))?;
        if !has_rung && leader == self.errand.as_ref().map(|&(_, asked)| asked) {
            return None;
        }
        (self.errand, self.bell) = (None, Weak::new());
        if let Some(leader) = leader {
            let bell = ring_through(&mut self.bell, waker());
            self.errand = Some((node.send_errand(leader, number, Errand::Tally(self.since), bell), leader));
            return None;
        }
        let mut shard = node.lock(number)?;
        let tally = Tally::take(&mut shard, call.now, self.since, &mut self.wait).ok()?;
        if tally.is_none() {
            let bell = ring_through(&mut self.bell, waker());
            shard.wake_for(call.caller.id(), Awaited::Durability(self.wait), deadline, bell);
        }
        tally
    }
}
