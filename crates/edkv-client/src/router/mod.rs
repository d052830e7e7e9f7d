//! Routing, batching and retries: every decision about a call, with no I/O.
//!
//! A call waits in a [`ShardQueue`]. Each shard has one queue for each [`CallKind`]. When a queue has calls to send,
//! the queue becomes *due* on a [`Link`](link::Link) to the shard's leader, and wakes that link's task. The task
//! takes the calls of all its due queues at once, which batches them without a timer. A queue that cannot send is not
//! due, and so blocks no other queue. `watch` handles timeouts and leader discovery.

mod active;
mod backoff;
mod cluster;
#[cfg(test)]
mod crowd_tests;
mod deadline;
#[cfg(test)]
mod deadline_tests;
mod dropped;
mod durable_keys;
#[cfg(test)]
mod durable_keys_tests;
mod growth;
#[cfg(test)]
mod lane_tests;
mod lanes;
mod link;
mod map;
#[cfg(test)]
mod order_tests;
mod pace;
mod queue;
mod revocations;
mod sampling;
mod stand_in;
mod ticks;
mod watch;
mod weight;

use std::sync::Arc;
use std::time::Instant;

use edkv_wire::resp::Reply;
use edkv_wire::resp::{ProtocolError, Stop, Tokens};
use edkv_wire::{ErrorReply, MAX_REQUEST_BYTES, NodeInfo, ShardInfo};
use tokio::sync::Notify;

use self::active::ActiveShards;
use self::backoff::Backoff;
pub(crate) use self::cluster::Cluster;
pub(crate) use self::deadline::Deadline;
pub(crate) use self::dropped::WriteId;
use self::durable_keys::DurableKeys;
use self::growth::Growth;
use self::lanes::Lanes;
use self::link::{Awaited, LinkId, Links};
pub(crate) use self::link::{Dial, MAX_WAITING_LINKS};
pub(crate) use self::map::Map;
use self::map::NodeId;
use self::queue::{QueueId, ShardQueue};
use self::revocations::Revocations;
use self::sampling::Sampling;
pub(crate) use self::ticks::RETRY;
use self::weight::Weight;
use crate::call::{Call, CallKind, Decoded};
use crate::connection::{Greeting, parse_ids, rows};
use crate::ids::{Ids, Verdict};
use crate::{Cause, Error, Options, Response};

/// A link takes no more calls once it has this many bytes to write.
pub(crate) const BATCH_BYTES: usize = 256 << 10;

pub(crate) struct Router {
    options: Options,
    map: Map,
    growth: Growth,
    queues: Vec<ShardQueue>,
    active: ActiveShards,
    calls_numbered: u64,
    links: Links,
    lanes: Lanes,
    revocations: Revocations,
    ids: Ids,
    durable_keys: DurableKeys,
    /// Wakes the driver.
    wakeup: Arc<Notify>,
    /// When the driver must tick. Set by every call, and cleared by a tick that finds no calls.
    next_tick: Option<Instant>,
    sampling: Sampling,
    weight: Weight,
    /// Whether the driver must run a fast retry.
    fast_retry: bool,
    /// The queues that the next fast retry is for. Each is listed once for each round of refusals since the last.
    backing_off: Vec<QueueId>,
    life: Life,
    fully_refreshed_at: Option<Instant>,
    /// When a refresh last asked for every shard, or else the time of the first tick.
    shards_listed_at: Option<Instant>,
    /// When to fetch the full lists of nodes and shards next, even if nothing is wrong.
    periodic_refresh_at: Option<Instant>,
    /// When to dial the homes of shards that are led elsewhere.
    home_dial_at: Option<Instant>,
    /// When the router last fell back on the seeds. `needs_seeds` is set until the driver has started those queries.
    seeds_asked_at: Option<Instant>,
    needs_seeds: bool,
    /// For each shard, the backoff between refreshes.
    refresh_backoffs: Vec<Backoff>,
}

#[derive(PartialEq)]
enum Life {
    InUse,
    /// The last `Client` has been dropped. The remaining calls still run to completion.
    Retired,
    /// The driver has been dropped.
    Closed,
}

impl Router {
    pub(crate) fn new(map: Map, options: Options, max_waiting_links: usize) -> Self {
        let wakeup = Arc::new(Notify::new());
        Self {
            queues: QueueId::all(map.shard_count()).map(|_| ShardQueue::new()).collect(),
            refresh_backoffs: vec![Backoff::default(); map.shard_count()],
            links: Links::new(options.clone(), max_waiting_links, wakeup.clone()),
            lanes: Lanes::default(),
            revocations: Revocations::default(),
            ids: Ids::new(&options),
            durable_keys: DurableKeys::default(),
            active: ActiveShards::default(),
            calls_numbered: 0,
            growth: Growth::new(map.cluster.id()),
            options,
            map,
            wakeup,
            next_tick: None,
            sampling: Sampling::default(),
            weight: Weight::default(),
            fast_retry: false,
            backing_off: Vec::new(),
            life: Life::InUse,
            fully_refreshed_at: None,
            shards_listed_at: None,
            periodic_refresh_at: None,
            home_dial_at: None,
            seeds_asked_at: None,
            needs_seeds: false,
        }
    }

    pub(crate) fn map(&self) -> &Map {
        &self.map
    }

    /// Whether any call of this `kind` on the shard of `slot` has yet to end.
    pub(crate) fn is_busy_at(&self, slot: u16, kind: CallKind) -> bool {
        !self.queues[QueueId::new(self.map.slots.shard_of(slot), kind)].is_empty()
    }

    pub(crate) fn wakeup(&self) -> Arc<Notify> {
        self.wakeup.clone()
    }

    pub(crate) fn take_dials(&mut self) -> Vec<Dial> {
        self.links.take_dials()
    }

    pub(crate) fn take_need_for_seeds(&mut self) -> bool {
        std::mem::take(&mut self.needs_seeds)
    }

    pub(crate) fn wants_fast_retry(&self) -> bool {
        self.fast_retry
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.life == Life::Retired && self.next_tick.is_none()
    }

    pub(crate) fn retire(&mut self) {
        if self.life == Life::InUse {
            self.life = Life::Retired;
            self.wakeup.notify_one();
        }
    }

    /// Fails every call, but leaves the unanswered writes to [`Self::report_given_up`].
    pub(crate) fn shut_down(&mut self) {
        self.life = Life::Closed;
        for link in self.links.ids() {
            self.abandon(link, &Cause::Closed);
        }
        for queue in &mut self.queues {
            queue.fail_queued(|_| true, Some(Cause::Closed));
        }
    }

    /// Fails as unknown the writes that were given up, and can no longer land. Returns whether any others are left.
    pub(crate) fn report_given_up(&mut self, now: Instant) -> bool {
        let mut has_more = false;
        for queue in &mut self.queues {
            has_more |= queue.report_given_up(now);
        }
        has_more
    }

    /// Starts a call. Returns its id if it is a write that has joined a queue.
    pub(crate) fn submit(&mut self, mut call: Call, now: Instant) -> Option<WriteId> {
        let shard = call.shard;
        if call.request.bytes.len() > MAX_REQUEST_BYTES {
            // The node would close the connection, which would make the outcome of the connection's other writes
            // unknown.
            call.finish(Err(Error::rejected(format!("a request may take at most {MAX_REQUEST_BYTES} bytes"))));
            return None;
        }
        if self.life == Life::Closed {
            call.finish(Err(Error::Unavailable { shard, cause: Cause::Closed }));
            return None;
        }
        self.put_in_order(&mut call, now);
        let (id, write) = (QueueId::of(&call), WriteId::of(&call));
        self.active.add(shard);
        self.links.note_call(now);
        self.tick_for_call(call.deadline, now);
        self.queues[id].join(call, self.options.backlog_bytes);
        self.dispatch(id, now);
        write
    }

    /// Moves a queue on after any change. A queue that is hindered needs ticks.
    fn dispatch(&mut self, id: QueueId, now: Instant) {
        self.make_due(id, now);
        if self.queues[id].is_hindered() {
            self.tick_by(self.tick_for(id, now, now));
        }
    }

    /// Makes a queue due on a link to its shard's leader, if the queue has calls that it may send.
    fn make_due(&mut self, id: QueueId, now: Instant) {
        Self::release(&mut self.queues, id);
        let Some(leader) = self.map.trusted_leader(id.shard()).filter(|_| self.queues[id].can_send()) else { return };
        let preferred = match id.kind() {
            CallKind::Immediate => self.lane_link(id.shard(), leader),
            CallKind::Withheld => self.withheld_link(leader),
            CallKind::Waiting => None,
        };
        let queue = &mut self.queues[id];
        let link = match queue.link() {
            Some(link) if link.node == leader && queue.due => return self.links.wake_if_batch_due(link, now),
            Some(link) if link.node == leader && preferred.is_none_or(|it| it == link) => link,
            // Wait for the old link's replies, or its calls could run, or be resent, behind later calls.
            Some(_) if queue.in_flight() > 0 => return,
            _ => preferred.unwrap_or_else(|| self.links.choose(leader, self.map.address(leader), id.kind(), now)),
        };
        queue.fall_due(link);
        self.links.add_due(link, id, now);
    }

    fn dispatch_all(&mut self, now: Instant) {
        self.active.queues().for_each(|id| self.dispatch(id, now));
    }

    /// Notes what a link's node has said of itself. Fails if the link must not be used.
    pub(crate) fn identify(&mut self, id: LinkId, greeting: Greeting) -> Result<(), String> {
        if let Some(link) = self.links.get_mut(id) {
            (link.ticket, link.deadline) = (greeting.ticket, greeting.deadline);
            link.tells_patterns = greeting.patterns.is_some();
        }
        self.check_ids(id, &greeting.cluster_ids)?;
        self.ids.are_kept |= greeting.keeps_ids;
        greeting.patterns.inspect(|patterns| self.durable_keys.learn(patterns, self.calls_numbered));
        Ok(())
    }

    /// Like [`Self::identify`], for a connection that is no link.
    pub(crate) fn accept_ids(&mut self, cluster_ids: &[u64]) -> Result<(), String> {
        self.map.cluster.accept(cluster_ids)
    }

    fn check_ids(&mut self, id: LinkId, cluster_ids: &[u64]) -> Result<(), String> {
        if let Some(link) = self.links.get_mut(id) {
            link.cluster_id = cluster_ids.last().copied();
        }
        self.map.cluster.accept(cluster_ids).inspect_err(|why| {
            let has_no_other =
                |queue: &QueueId| self.map.trusted_leader(queue.shard()).is_none_or(|leader| leader == id.node);
            for queue in self.active.queues().filter(has_no_other) {
                self.queues[queue].explain_refusal(Cause::Disconnected(why.clone()));
            }
        })
    }

    /// Handles the node's reply to the link's greeting.
    pub(crate) fn greeted(&mut self, id: LinkId, now: Instant) {
        if let Some(link) = self.links.get_mut(id) {
            link.greeted = true;
            link.heard(now);
            self.trust(id.node, now);
        }
    }

    /// Encodes the link's due requests into `outbox`, which is `None` while the task is still writing. Returns false if
    /// the link has been closed.
    pub(crate) fn take_requests(&mut self, id: LinkId, outbox: Option<&mut Vec<u8>>, now: Instant) -> bool {
        let Some((link, pace)) = self.links.with_pace(id) else { return false };
        let Some(outbox) = outbox else { return true };
        if link.should_batch(pace, now) {
            if !link.due.is_empty() {
                self.links.note_holding(id);
                self.request_fast_retry();
            }
            return true;
        }
        let (awaited_before, mut is_hindered) = (link.awaited.len(), false);
        link.send_revocations(&self.revocations, outbox, now);
        // Since this node last showed its ids, the client may have heard of a recovery that gave the node up.
        let is_current = link.cluster_id == self.map.cluster.id();
        if !is_current {
            link.ask_ids();
        }
        if link.tells_patterns && !link.due.is_empty() && self.durable_keys.take_turn_to_ask(now) {
            link.ask_patterns();
        }
        // This silence makes no node suspect, which would hold up plain calls. But further writes would become unknown.
        let is_stalled = link.kind == CallKind::Withheld && link.silence(now) > self.options.suspect_after;
        link.send_questions(outbox, now);
        while is_current
            && outbox.len() < BATCH_BYTES
            && let Some(due) = link.due.pop_front()
        {
            let queue = &mut self.queues[due];
            if !queue.due || queue.link() != Some(id) {
                continue;
            }
            // Check deadlines here too: a requeued call can be resent again and again without a tick ever seeing it.
            queue.fail_queued(|call| call.deadline <= now, None);
            queue.is_draining = queue.is_draining && link.is_near();
            // If the leader changed or fell silent since the queue became due, the next tick picks a new link.
            let leads = !is_stalled && self.map.trusted_leader(due.shard()) == Some(id.node);
            while leads
                && outbox.len() < BATCH_BYTES
                && let Some(mut call) = queue.next_to_send()
            {
                self.ids.give(&mut call, now);
                link.send(call, (&mut queue.must_resume, &self.map), self.options.reply_timeout, outbox, now);
            }
            Self::release(&mut self.queues, due);
            let queue = &mut self.queues[due];
            queue.due = leads && queue.can_send();
            is_hindered |= !leads;
            if queue.due {
                link.due.push_back(due);
            }
        }
        if link.awaited.len() > awaited_before {
            pace.note_write(&mut link.spacing, link.awaited.len(), now);
        }
        if is_hindered {
            self.tick_soon(now);
        }
        true
    }

    fn request_fast_retry(&mut self) {
        if !std::mem::replace(&mut self.fast_retry, true) {
            self.wakeup.notify_one();
        }
    }

    /// Handles every complete reply in `inbox`, and returns the number of bytes consumed.
    pub(crate) fn receive(&mut self, id: LinkId, inbox: &[u8], now: Instant) -> Result<usize, ProtocolError> {
        let mut tokens = Tokens::new(inbox);
        let mut used = 0;
        while used < inbox.len() && Stop::wait_if_incomplete(self.receive_one(id, &mut tokens, now))?.is_some() {
            used = tokens.position();
        }
        if let Some(link) = self.links.get_mut(id) {
            link.heard(now);
            self.trust(id.node, now);
        }
        self.grow_if_drained(now);
        Ok(used)
    }

    fn receive_one(&mut self, id: LinkId, tokens: &mut Tokens, now: Instant) -> Result<(), Stop> {
        let link = self.links.get_mut(id).ok_or(Stop::Incomplete)?;
        let reply = link.awaited.front().ok_or(ProtocolError::MalformedReply)?.0.shape().decode(tokens)?;
        match (link.take_answered(now), reply) {
            (Awaited::Call(call), reply) => {
                let queue = QueueId::of(&call);
                // No node redirects to itself, so the link leads to another node: the name was stale when dialled.
                let own = &self.map.info(id.node).address;
                let is_misrouted = matches!(&reply, Err(ErrorReply::Moved { address, .. }) if address == own);
                let reply = reply.and_then(|answer| self.map.cluster.screen(answer, call.request.shape));
                if reply.as_ref().ok().and_then(|it| it.receipt).is_some_and(|it| self.map.cluster.is_news(it)) {
                    link.ask_ids();
                }
                let has_calls = || link.awaited.iter().any(|(awaited, _)| matches!(awaited, Awaited::Call(_)));
                let must_redial = is_misrouted && !has_calls();
                let is_redirected = matches!(reply, Err(ErrorReply::Moved { .. }));
                let answered_by = reply.as_ref().ok().and_then(|it| it.receipt).map(|it| it.shard);
                let is_new = answered_by.is_some_and(|shard| shard as usize >= self.map.shard_count());
                self.growth.is_contradicted |=
                    !is_new && !call.is_question() && answered_by.is_some_and(|it| it != call.shard);
                self.conclude(call, id.node, reply, now);
                if is_new || self.may_misnumber() {
                    self.look_for_new_shards(Some(id.node), now);
                }
                // A node that has returned is suspect until it answers a greeting, which need not wait for a tick.
                if let Some(home) = is_redirected.then(|| self.map.suspect_leader(queue.shard())).flatten() {
                    self.links.choose(home, self.map.address(home), CallKind::Immediate, now);
                }
                if must_redial {
                    self.close(id, "another node answers at this address", now);
                }
                self.dispatch(queue, now);
                for other in QueueId::of_shard(queue.shard()).filter(|&other| other != queue) {
                    if self.queues[other].held_head().is_some() {
                        self.dispatch(other, now);
                    }
                }
                if self.queues[queue].wants_fast_retry() && !self.weight.is_light() {
                    self.backing_off.push(queue);
                    self.request_fast_retry();
                }
            }
            (Awaited::Ids, reply) => {
                if let Err(why) = self.check_ids(id, &reply.map(|it| parse_ids(&it.reply)).unwrap_or_default()) {
                    self.close(id, &why, now);
                }
            }
            (Awaited::Deadline { asked, .. }, reply) => {
                link.hear_time(reply.ok().and_then(|it| it.reply.as_int()), asked, now)
            }
            (Awaited::Patterns, Ok(it)) => {
                it.reply.as_str().inspect(|patterns| self.durable_keys.learn(patterns, self.calls_numbered));
            }
            (Awaited::Nodes, Ok(it)) => self.map.learn_nodes(rows(&it.reply, NodeInfo::parse).unwrap_or_default()),
            (Awaited::Shards(_), Ok(it)) => {
                let (rows, listed_in) = (rows(&it.reply, ShardInfo::parse).unwrap_or_default(), link.cluster_id);
                self.learn_shards(rows, Some(id.node), listed_in, now)
            }
            (Awaited::Lanes { most, .. }, reply) => {
                let rows = reply.as_ref().ok().and_then(|it| it.reply.as_array()).unwrap_or_default();
                self.take_lanes(id.node, most, &Vec::from_iter(rows.iter().filter_map(ShardInfo::parse_lane)), now)
            }
            (Awaited::Revocation(number), Ok(_)) => {
                link.ticket.iter().for_each(|own| self.revocations.confirm(&own.issuer, number))
            }
            (Awaited::Patterns | Awaited::Nodes | Awaited::Shards(_) | Awaited::Revocation(_), Err(_))
            | (Awaited::Resumption, _) => {}
        }
        Ok(())
    }

    /// Completes or requeues a call that got a reply. This is the only place that decides which.
    fn conclude(&mut self, call: Call, node: NodeId, reply: Result<Decoded, ErrorReply>, now: Instant) {
        let (queue, shard) = (&mut self.queues[QueueId::of(&call)], call.shard);
        let reply = reply.map_err(|error| match error {
            ErrorReply::Other(words) if words == edkv_wire::TAKING_OVER => ErrorReply::TryAgain(words),
            error => error,
        });
        let reply = match call.id.as_ref().filter(|_| call.is_question()) {
            None => reply,
            Some(id) => match id.judge(shard, reply) {
                Verdict::Applied(first) => Ok(first),
                Verdict::AskAgain(refusal) if refusal.is_refusal() => Err(refusal),
                Verdict::AskAgain(doubt) => return queue.requeue(call, Cause::Node(doubt)),
                Verdict::Failed(error) => return queue.answered(call, Err(error)),
                Verdict::Unknown => return queue.stop_asking(call),
            },
        };
        match reply {
            Ok(Decoded { reply: Reply::Error(error), .. }) | Err(error) if follows_writes(&call, &error) => {
                queue.answered(call, Err(Error::Unknown { shard, cause: Cause::Node(error) }));
            }
            Ok(value) => {
                // A question gets its write's receipt, which may be of an earlier leader.
                if let Some(receipt) = value.receipt.filter(|it| it.shard == shard && !call.is_question()) {
                    self.map.saw_epoch(shard, node, receipt.epoch);
                    self.ids.note_receipt(receipt);
                }
                queue.answered(call, Ok(Response { value, node: self.map.info(node).clone() }));
            }
            Err(refusal) if refusal.is_refusal() => {
                self.map.learn_from_refusal(shard, node, &refusal);
                queue.requeue(call, Cause::Node(refusal));
            }
            Err(doubt @ (ErrorReply::Timeout(_) | ErrorReply::Unknown(_))) if call.id.is_some() => {
                queue.give_up(call, Cause::Node(doubt), now)
            }
            Err(doubt @ (ErrorReply::Timeout(_) | ErrorReply::Unknown(_))) => {
                queue.unanswered(call, Cause::Node(doubt))
            }
            Err(ErrorReply::Lost(loss)) => queue.answered(call, Err(loss.into())),
            Err(error) => queue.answered(call, Err(Error::Rejected(error))),
        }
    }

    /// Merges a seed's map, unless the seed is of another cluster.
    pub(crate) fn learn_from_seed(&mut self, map: &Map, now: Instant) {
        if self.map.cluster.accept(&map.ids).is_ok() {
            self.map.learn_nodes(map.nodes());
            self.learn_shards(map.shards(), None, map.ids.last().copied(), now);
        }
    }

    fn learn_shards(&mut self, rows: Vec<ShardInfo>, from: Option<NodeId>, listed_in: Option<u64>, now: Instant) {
        self.learn_slots(&rows, from, listed_in, now);
        let shards = self.map.shard_count() as u32;
        for info in rows.into_iter().filter(|info| info.shard < shards) {
            let shard = info.shard;
            from.inspect(|&from| self.map.note_unreached_leader(&info, from));
            let (is_in_doubt, before) = (self.is_in_doubt(shard, now), self.map.trusted_leader(shard));
            self.map.learn_shard(info, is_in_doubt);
            if is_in_doubt && self.map.trusted_leader(shard) != before && self.sampling.hear_news(now) {
                self.tick_by(now);
            }
            QueueId::of_shard(shard).for_each(|id| self.dispatch(id, now));
        }
    }

    fn trust(&mut self, node: NodeId, now: Instant) {
        if self.map.set_suspect(node, false) {
            self.dispatch_all(now);
        }
    }

    /// Closes a link that has failed or timed out.
    pub(crate) fn close(&mut self, id: LinkId, why: &str, now: Instant) {
        self.stand_in_for(id, now);
        self.abandon(id, &Cause::Disconnected(why.to_owned()));
        self.dispatch_all(now);
    }

    fn abandon(&mut self, id: LinkId, cause: &Cause) {
        let Some(link) = self.links.remove(id) else { return };
        // A link that once worked is redialled by the next call. After a failed dial, only refreshes dial the node.
        let has_stand_in = link.kind == CallKind::Withheld && self.stand_in(id.node).is_some();
        if !link.greeted && !link.is_optional() && !has_stand_in {
            self.map.note_failed_dial(id.node, cause);
        }
        let has_writes = link.awaited.iter().any(|(it, _)| matches!(it, Awaited::Call(call) if call.writes()));
        if let Some(ticket) = link.ticket.filter(|_| has_writes) {
            self.revocations.add(ticket);
        }
        for due in link.due {
            let queue = &mut self.queues[due];
            queue.due &= queue.link() != Some(id);
        }
        let mut may_run_until = link.deadline.map(|deadline| deadline.confirmed);
        for (awaited, _) in link.awaited {
            if let Awaited::Deadline { passes_at, .. } = awaited {
                may_run_until = Some(passes_at);
            }
            let Awaited::Call(call) = awaited else { continue };
            let queue = &mut self.queues[QueueId::of(&call)];
            match may_run_until.filter(|_| call.writes()) {
                Some(until) => queue.give_up(call, cause.clone(), until),
                None => queue.unanswered(call, cause.clone()),
            }
        }
    }
}

/// Whether `error` is that of a script which had already written.
fn follows_writes(call: &Call, error: &ErrorReply) -> bool {
    call.request.covers_slot && error.to_string().ends_with(edkv_wire::AFTER_WRITES)
}

/// The kinds of call, in the order of a shard's queues.
const CALL_KINDS: [CallKind; 3] = [CallKind::Immediate, CallKind::Waiting, CallKind::Withheld];
