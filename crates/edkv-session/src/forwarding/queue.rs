//! A session's forwarded requests, until each has its reply. The requests of one shard are on one [`Line`] at a time, and
//! those that a leader refuses go to the next leader in their first order.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::task::{Context, Waker};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_wire::ErrorReply;

use super::line::{Line, Outcome};
use super::{Request, least_harmful, untie};
use crate::dispatch::library::USUAL_HOLD;
use crate::dispatch::route;
use crate::session::Ticket;
use crate::{BRIEF_HOLD, Call, Caller, Node};

/// The session runs no more requests while this much is unanswered.
const MAX_BYTES: usize = 1 << 20;
/// How often a queue with requests looks at the time and the leaders.
const POLL: Duration = Duration::from_millis(20);
/// An unused line is closed after this long.
const IDLE: Duration = Duration::from_secs(2);
/// A node that has handed its lead over answers within this time, even if it must wait for durability.
const LAST_WORDS: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(crate) struct Queue {
    /// By gap, and so in the client's order.
    unsent: BTreeMap<u64, Request>,
    /// At most one for each node.
    lines: Vec<Line>,
    /// No two overlap, and none is empty.
    lanes: Vec<Lane>,
    bytes: usize,
    /// The last request may wait for data.
    is_blocked: bool,
    /// No request is sent any more, and no wait for data goes on.
    is_given_up: bool,
    /// After a refusal, this node may need a moment to hear of the next leader.
    resend_at: Time,
    timer_at: Time,
    /// Wakes a command that waits for some request to end.
    pub(super) suspended: Option<Waker>,
}

/// Counts the requests of what was one shard when the first of them came.
struct Lane {
    slots: RangeInclusive<u16>,
    unanswered: usize,
    /// Those of them that are on a line, and (below) its leader.
    sent: usize,
    leader: Option<NodeId>,
    /// When a leader last answered one. Until then, the later ones were only waiting their turn, and were not held.
    answered_at: Time,
}

impl Queue {
    pub(crate) fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    pub(super) fn is_in_use(&self) -> bool {
        !self.is_empty() || !self.lines.is_empty()
    }

    pub(super) fn has_room(&self) -> bool {
        self.bytes < MAX_BYTES && !self.is_blocked && !self.is_given_up
    }

    pub(super) fn covers(&self, slot: u16) -> bool {
        self.lanes.iter().any(|lane| lane.slots.contains(&slot))
    }

    pub(crate) fn awaits_data(&self) -> bool {
        self.is_blocked
    }

    /// Since when a request has been waiting for a leader.
    pub(crate) fn held_since(&self) -> Option<Time> {
        self.unsent.values().next().map(|request| request.held_since)
    }

    pub(super) fn memory(&self) -> usize {
        self.bytes + self.unsent.len() * size_of::<Request>() + self.lines.iter().map(Line::memory).sum::<usize>()
    }

    /// The next poll refuses what is unsent, and ends a wait for data.
    pub(crate) fn give_up(&mut self) {
        self.is_given_up = !self.is_empty();
    }

    /// Call when the connection's user or settings may have changed. The next lines get the new ones.
    pub(super) fn close_lines(&mut self) {
        if self.is_empty() {
            self.lines.clear();
        }
    }

    pub(super) fn push(&mut self, node: &impl Node, request: Request) {
        if !self.covers(request.slot) {
            let map = node.slots();
            self.lanes.push(Lane {
                slots: map.slots_of(map.shard_of(request.slot)),
                unanswered: 0,
                sent: 0,
                leader: None,
                answered_at: Time::ZERO,
            });
        }
        self.lane(request.slot).unanswered += 1;
        self.bytes += request.bytes.len();
        self.is_blocked |= request.blocks;
        self.unsent.insert(request.gap, request);
    }

    fn lane(&mut self, slot: u16) -> &mut Lane {
        self.lanes.iter_mut().find(|lane| lane.slots.contains(&slot)).expect("each request is counted in a lane")
    }

    pub(super) fn poll<N: Node>(&mut self, call: &mut Call<N>) {
        let (waker, now) = (call.wakeups.lasting(Ticket::Forwarding), call.now.time);
        let cx = &mut Context::from_waker(&waker);
        for at in 0..self.lines.len() {
            self.hear(call, cx, at);
        }
        let is_spent = |line: &Line| line.is_broken() || now - line.active_at >= IDLE;
        self.lines.retain(|line| line.oldest().is_some() || !line.has_opened() || !is_spent(line));
        while now >= self.resend_at && self.advance(call) {}
        self.lines.retain(|line| line.has_opened() || !line.is_broken());
        self.lines.iter_mut().for_each(|line| line.flush(cx));

        let delay = if self.is_empty() { IDLE } else { POLL };
        if self.is_in_use() && !(now + POLL / 4..=now + delay).contains(&self.timer_at) {
            self.timer_at = now + delay;
            call.node.wake_after(delay, call.wakeups.on_drop(Ticket::Forwarding));
        }
    }

    /// Takes the replies of the line `at` that place, or hangs up if none will come.
    fn hear<N: Node>(&mut self, call: &mut Call<N>, cx: &mut Context, at: usize) {
        let now = call.now.time;
        if call.replies.is_full() && !call.replies.unsent().is_empty() {
            return self.lines[at].active_at = now;
        }
        let has_waited = now - self.lines[at].active_at > 2 * BRIEF_HOLD;
        for (mut request, outcome) in self.lines[at].receive(call, cx) {
            self.lane(request.slot).sent -= 1;
            match outcome {
                Outcome::Answered | Outcome::Aborted => {
                    if matches!(outcome, Outcome::Aborted) {
                        let (shard, now) = (call.node.shard_of(request.slot), call.node.now().time);
                        call.transaction.heir.settle(shard, request.slot, now);
                    }
                    self.lane(request.slot).answered_at = now;
                    self.finish(call, &request, None);
                }
                Outcome::Unknown => {
                    let words = "the command was forwarded to the shard's leader, which gave no answer";
                    let error = if request.writes { ErrorReply::Unknown } else { ErrorReply::Timeout };
                    self.finish(call, &request, Some(error(call.routing.library.as_outage(words))));
                }
                Outcome::NotApplied => {
                    // A wait that the client has asked for is no hold.
                    if request.may_take_long && has_waited && (request.blocks || !request.was_late) {
                        request.held_since = now;
                    }
                    call.replies.reply_in(request.gap).clear();
                    self.resend_at = now + POLL / 2;
                    self.unsent.insert(request.gap, request);
                }
            }
        }
        let line = &mut self.lines[at];
        let leads = |oldest: &Request| call.node.known_leader(call.node.shard_of(oldest.slot)) == Some(line.leader);
        if line.oldest().is_none_or(leads) {
            line.led_at = now;
        }
        let silence = now - line.active_at;
        let is_hopeless = line.oldest().map_or(!line.has_opened() && silence >= USUAL_HOLD, |oldest| {
            (oldest.blocks && self.is_given_up)
                || silence.min(now - line.led_at) >= LAST_WORDS
                || (silence >= USUAL_HOLD && !oldest.may_take_long)
        });
        if is_hopeless {
            line.hang_up();
        }
    }

    /// Sends or refuses the first unsent request. Returns false if that must wait.
    fn advance<N: Node>(&mut self, call: &mut Call<N>) -> bool {
        let Some(&Request { slot, held_since, gap, .. }) = self.unsent.values().next() else { return false };
        let (shard, now) = (call.node.shard_of(slot), call.now.time);
        let (known, lane) = (call.node.known_leader(shard), self.lane(slot));
        let (leader, is_first) = (known.filter(|&leader| !call.node.has_died(leader)), lane.sent == 0);
        if !is_first && lane.leader != leader {
            return false;
        }
        let held_since = held_since.max(lane.answered_at);
        let is_out_of_reach = match leader {
            _ if self.is_given_up || (is_first && now - held_since >= USUAL_HOLD) => true,
            // A guess means that this node is cut off.
            None => call.routing.is_stopping || (known.is_none() && call.node.other_leader(shard, call.now).is_some()),
            Some(leader) => {
                let at = self.lines.iter().position(|line| line.leader == leader).unwrap_or_else(|| {
                    self.lines.push(Line::open(call, leader));
                    self.lines.len() - 1
                });
                if self.lines[at].takes_requests() {
                    self.lines[at].send(call, self.unsent.remove(&gap).expect("it is the first"));
                    let lane = self.lane(slot);
                    (lane.leader, lane.sent) = (Some(leader), lane.sent + 1);
                    return true;
                }
                self.lines[at].is_broken() && !self.lines[at].has_opened()
            }
        };
        if is_first && is_out_of_reach {
            self.refuse_lane(call, slot);
        }
        is_first && is_out_of_reach
    }

    /// Leaves all of a lane's requests to the library. None of them is on a line.
    fn refuse_lane<N: Node>(&mut self, call: &mut Call<N>, slot: u16) {
        let slots = self.lane(slot).slots.clone();
        for (_, request) in Vec::from_iter(self.unsent.extract_if(.., |_, request| slots.contains(&request.slot))) {
            untie(call, call.node.shard_of(request.slot));
            let error = route::redirect(call, request.slot);
            let error = least_harmful(call, error, request.follows_write, request.is_transaction());
            self.finish(call, &request, Some(error));
        }
    }

    fn finish<N: Node>(&mut self, call: &mut Call<N>, request: &Request, error: Option<ErrorReply>) {
        // A command that has waited for this request was not being held.
        if request.blocks || (error.is_none() && self.suspended.is_some()) {
            call.routing.batch.restart_clock(call.now.time);
        }
        if let Some(error) = error {
            call.caller.count_late_error(request.command, &error);
            let reply = call.replies.reply_in(request.gap);
            reply.clear();
            reply.error(error);
        }
        call.replies.set_awaits_leader(request.gap, false);
        call.replies.close_gaps();
        self.is_blocked &= !request.blocks;
        self.lane(request.slot).unanswered -= 1;
        self.lanes.retain(|lane| lane.unanswered > 0);
        self.bytes -= request.bytes.len();
        self.is_given_up &= !self.is_empty();
        self.suspended = None;
    }
}
