//! A session's forwarded requests, until each has its reply. The requests of one shard are on one [`Line`] at a time.
//!
//! A request runs once at most. It comes back here only if a leader has said that it has not run it, and is then held like one
//! that has never left. If a line breaks, its writes get `UNKNOWN`, and the reads behind those are left to the library.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::task::{Context, Waker};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_wire::ErrorReply;

use super::line::{Line, Outcome};
use super::{Request, least_harmful, untie};
use crate::dispatch::route;
use crate::push::publishing;
use crate::session::Ticket;
use crate::{BRIEF_HOLD, Call, Caller, Node};

/// The session runs no more requests while this much is unanswered.
const MAX_BYTES: usize = 1 << 20;
/// How often a queue with requests looks at the time and the leaders.
const POLL: Duration = Duration::from_millis(20);
/// An unused line is closed after this long.
const IDLE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Queue {
    /// By gap, and so in the client's order.
    unsent: BTreeMap<u64, Request>,
    lines: Vec<(NodeId, Line)>,
    /// No two overlap, and none is empty.
    lanes: Vec<Lane>,
    bytes: usize,
    /// No request is sent any more.
    is_given_up: bool,
    /// After a refusal, this node may need a moment to hear of the next leader, and the host looks for the client.
    paused_until: Time,
    timer_at: Time,
    /// The last time at which the client is known to have been there.
    seen_at: Time,
    /// Wakes a command that waits for some request to end.
    pub(super) suspended: Option<Waker>,
}

/// Counts the requests of what was one shard when the first of them came.
struct Lane {
    slots: RangeInclusive<u16>,
    unanswered: usize,
    /// Those of them that give a receipt.
    receipts: usize,
    /// Those that are on a line, and (below) its leader.
    sent: usize,
    leader: Option<NodeId>,
    /// When a leader last answered one. Until then, the later ones were only waiting their turn.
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
        self.bytes < MAX_BYTES && !self.is_given_up
    }

    pub(super) fn covers(&self, slot: u16) -> bool {
        self.lanes.iter().any(|lane| lane.slots.contains(&slot))
    }

    /// Whether a command on `slot` must stay behind an unanswered request of its shard's family.
    pub(super) fn follows_kin(&self, node: &impl Node, slot: u16, is_sync: bool) -> bool {
        self.kin_ahead(node, slot, is_sync).next().is_some()
    }

    /// The lanes that such a command must not overtake. A receipt covers a whole family, so a sync follows all of that family's
    /// requests, and any command follows those that give a receipt.
    fn kin_ahead(&self, node: &impl Node, slot: u16, is_sync: bool) -> impl Iterator<Item = &Lane> {
        let kin_of = |slot| node.kin_of(node.shard_of(slot));
        let is_kin = move |lane: &&Lane| kin_of(slot).is_some_and(|kin| kin_of(*lane.slots.start()) == Some(kin));
        self.lanes.iter().filter(move |lane| is_sync || lane.receipts > 0).filter(is_kin)
    }

    /// When the first request arrived that waits for a leader.
    pub(crate) fn held_since(&self) -> Option<Time> {
        self.unsent.values().next().map(|request| request.arrived_at)
    }

    pub(super) fn memory(&self) -> usize {
        let lines: usize = self.lines.iter().map(|(_, line)| line.memory()).sum();
        self.bytes + self.unsent.len() * size_of::<Request>() + lines
    }

    /// The next poll refuses what is unsent.
    pub(crate) fn give_up(&mut self) {
        self.is_given_up = !self.is_empty() && !mutant::on("forward-for-a-client-that-has-left");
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
            let slots = map.slots_of(map.shard_of(request.slot));
            self.lanes.push(Lane { slots, unanswered: 0, receipts: 0, sent: 0, leader: None, answered_at: Time::ZERO });
        }
        self.lane(request.slot).unanswered += 1;
        self.lane(request.slot).receipts += usize::from(request.gives_receipt);
        self.bytes += request.size();
        self.unsent.insert(request.gap, request);
    }

    fn lane(&mut self, slot: u16) -> &mut Lane {
        self.lanes.iter_mut().find(|lane| lane.slots.contains(&slot)).expect("each request is counted in a lane")
    }

    pub(super) fn poll<N: Node>(&mut self, call: &mut Call<N>) {
        let (waker, now) = (call.wakeups.lasting(Ticket::Forwarding), call.now.time);
        let cx = &mut Context::from_waker(&waker);
        if call.replies.is_full() && !call.replies.unsent().is_empty() {
            // The client reads too slowly, which is no fault of a leader.
            self.lanes.iter_mut().for_each(|lane| lane.answered_at = now);
        } else {
            (0..self.lines.len()).for_each(|at| self.hear(call, cx, at));
        }
        let is_empty = self.is_empty();
        let is_spent = |line: &Line| now - line.active_at >= IDLE && (is_empty || line.has_opened());
        let has_failed = |line: &Line| line.is_broken() && line.has_opened();
        self.lines.retain(|(_, line)| line.oldest().is_some() || !(is_spent(line) || has_failed(line)));
        while now >= self.paused_until && self.advance(call) {}
        self.lines.retain(|(_, line)| line.has_opened() || !line.is_broken());
        self.lines.iter_mut().for_each(|(_, line)| line.flush(cx));

        let delay = if self.is_empty() { IDLE } else { POLL };
        if self.is_in_use() && !(now + POLL / 4..=now + delay).contains(&self.timer_at) {
            self.timer_at = now + delay;
            call.node.wake_after(delay, call.wakeups.on_drop(Ticket::Forwarding));
        }
    }

    /// Takes the replies of the line `at` that place, or hangs up if the next one is overdue.
    fn hear<N: Node>(&mut self, call: &mut Call<N>, cx: &mut Context, at: usize) {
        let (now, (leader, line)) = (call.now.time, &mut self.lines[at]);
        for (mut request, outcome) in line.receive(call, cx, *leader) {
            self.lane(request.slot).sent -= 1;
            let messages = match outcome {
                Outcome::Answered(messages) => messages,
                Outcome::Aborted => {
                    call.transaction.heir.settle(call.node.shard_of(request.slot), request.slot, call.node.now().time);
                    Vec::new()
                }
                Outcome::Unknown => {
                    self.time_out(call, &request);
                    continue;
                }
                Outcome::Refused | Outcome::Returned => {
                    request.is_returned = matches!(outcome, Outcome::Returned);
                    call.replies.reply_in(request.gap).clear();
                    self.paused_until = now + POLL / 2;
                    self.unsent.insert(request.gap, request);
                    continue;
                }
            };
            publishing::queue_forwarded(call, request.gap, request.deadline, &messages);
            self.lane(request.slot).answered_at = now;
            self.finish(call, &request, None);
        }
        if let Some(&Request { slot, awaited_since, patience, deadline, .. }) = self.lines[at].1.oldest()
            && now >= deadline.min(awaited_since.max(self.lane(slot).answered_at) + patience)
        {
            self.lines[at].1.hang_up();
        }
    }

    /// Sends or ends the first unsent request. Returns false if that must wait.
    fn advance<N: Node>(&mut self, call: &mut Call<N>) -> bool {
        let Some(&Request {
            slot, arrived_at, hold, patience, awaited_since, deadline, is_returned, is_wait, gap, ..
        }) = self.unsent.values().next()
        else {
            return false;
        };
        let (shard, now) = (call.node.shard_of(slot), call.now.time);
        let (known, lane) = (call.node.known_leader(shard), self.lane(slot));
        let (leader, is_first) = (known.filter(|&leader| !call.node.has_died(leader)), lane.sent == 0);
        if !is_first && lane.leader != leader && !mutant::on("forward-to-two-leaders-at-once") {
            return false;
        }
        let waited = now - arrived_at.max(lane.answered_at);
        if is_wait && now - awaited_since.max(lane.answered_at) >= patience {
            let request = self.unsent.remove(&gap).expect("it is the first");
            self.time_out(call, &request);
            return true;
        }
        // Two lines keep no order with each other.
        if self.kin_ahead(call.node, slot, is_wait).any(|lane| lane.sent > 0 && lane.leader != leader) {
            return false;
        }
        let is_out_of_reach = match leader {
            // A request that left with under half of its budget could get a needless `UNKNOWN`.
            _ if self.is_given_up || waited >= hold || now - arrived_at > deadline - now => true,
            // A guess means that this node is cut off.
            None => call.routing.is_stopping || (known.is_none() && call.node.other_leader(shard, call.now).is_some()),
            Some(_) if is_returned => true,
            Some(leader) => {
                let at = self.lines.iter().position(|(to, _)| *to == leader).unwrap_or_else(|| {
                    self.lines.push((leader, Line::open(call, leader)));
                    self.lines.len() - 1
                });
                let line = &mut self.lines[at].1;
                if line.takes_requests() {
                    // The host has just looked for the client of a request that is so old.
                    self.seen_at = self.seen_at.max(if now - arrived_at >= BRIEF_HOLD { now } else { arrived_at });
                    let request = self.unsent.remove(&gap).expect("it is the first");
                    line.send(
                        call,
                        Request { awaited_since: if is_wait { awaited_since } else { now }, ..request },
                        self.seen_at,
                    );
                    let lane = self.lane(slot);
                    (lane.leader, lane.sent) = (Some(leader), lane.sent + 1);
                    return true;
                }
                line.is_broken() && !line.has_opened()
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
            // No command is running, so only the request knows whether it is a read.
            let error = match route::redirect(call, request.slot) {
                ErrorReply::Err(words) if !request.writes => ErrorReply::Timeout(words),
                error => error,
            };
            let error = least_harmful(call, error, request.follows_write, request.is_transaction());
            self.finish(call, &request, Some(error));
        }
    }

    fn time_out<N: Node>(&mut self, call: &mut Call<N>, request: &Request) {
        let words = "the command was forwarded to the shard's leader, which gave no answer";
        let error = if request.writes { ErrorReply::Unknown } else { ErrorReply::Timeout };
        self.finish(call, request, Some(error(call.routing.library.as_outage(words))));
    }

    fn finish<N: Node>(&mut self, call: &mut Call<N>, request: &Request, error: Option<ErrorReply>) {
        // A command that has waited for this request was not being held.
        if error.is_none() && self.suspended.is_some() {
            call.routing.batch.restart_hold(call.now.time);
        }
        if let Some(error) = error {
            call.caller.count_late_error(request.command, &error);
            let reply = call.replies.reply_in(request.gap);
            reply.clear();
            reply.error(error);
        }
        call.replies.set_awaits_leader(request.gap, false);
        call.replies.close_gaps();
        self.lane(request.slot).unanswered -= 1;
        self.lane(request.slot).receipts -= usize::from(request.gives_receipt);
        self.lanes.retain(|lane| lane.unanswered > 0);
        self.bytes -= request.size();
        self.is_given_up &= !self.is_empty();
        self.suspended = None;
    }
}
