//! `PUBLISH` and `SPUBLISH`. A message leaves when its reply may.
//!
//! So one in a `MULTI` or a script is a *draft* until that has ended, and is dropped if that is undone, runs again, or
//! ends in `LOST` or `UNKNOWN`. Later messages of the connection stay behind it.
//!
//! A command that may publish waits while a peer's queue is crowded, but only within its budget. After that it runs and is
//! answered, and its messages stay in the [`Outbox`], which is charged to the connection.

use std::collections::VecDeque;

use ed_raft::Time;
use edkv_push::{Broker, Message};
use edkv_store::Work;
use edkv_wire::slot;

use super::subscribing::check_name;
use crate::dispatch::route;
use crate::forwarding::{Reading, stand_in};
use crate::session::Ticket;
use crate::{Args, Call, Node, Result, Stop, Suspended, bad_input};

/// What a kept message takes, besides its bytes.
const BYTES_PER_MESSAGE: usize = 64;
/// The limit on the messages of one `MULTI` or script.
const MAX_DRAFTED_BYTES: usize = 32 << 20;
const TOO_MUCH_WORK: &str = "too much work to match the channel against this node's patterns; the message was not sent. \
    Use fewer patterns, a shorter channel, or fewer messages in one MULTI";

/// The messages that a connection has published, and that have not left yet.
#[derive(Default)]
pub(crate) struct Outbox {
    pub(crate) drafts: Drafts,
    /// Each with the number of the session's gaps that must have closed before it leaves.
    queued: VecDeque<(u64, Kept)>,
    bytes: usize,
    /// A queue that took the last message is crowded, and has a hold.
    is_held: bool,
    /// The first message is due, and has met a full queue. The connection's replies wait too, up to the message's
    /// deadline, or a client could leave one such message behind after another.
    is_blocked: bool,
}

/// The messages of the running `MULTI` or script.
#[derive(Default)]
pub(crate) struct Drafts {
    messages: Vec<Kept>,
    bytes: usize,
    /// What is left for counting the receivers of messages that no script has published.
    work: Work,
    /// The position in the `MULTI` of the command that is running. Scripts run before the commands without a key.
    pub(crate) step: usize,
}

struct Kept {
    /// The channel, and then the payload.
    bytes: Box<[u8]>,
    channel_len: usize,
    is_sharded: bool,
    step: usize,
    /// Whether the last of the gaps before the message holds its own reply.
    is_at_risk: bool,
    /// When its command's reply must leave, even if the message cannot. Set as the message is queued.
    deadline: Time,
}

impl Kept {
    fn new(Message { is_sharded, channel, payload }: Message, step: usize) -> Self {
        Self {
            bytes: [channel, payload].concat().into(),
            channel_len: channel.len(),
            is_sharded,
            step,
            is_at_risk: false,
            deadline: Time::NEVER,
        }
    }

    fn message(&self) -> Message<'_> {
        let (channel, payload) = self.bytes.split_at(self.channel_len);
        Message { is_sharded: self.is_sharded, channel, payload }
    }

    fn memory(&self) -> usize {
        BYTES_PER_MESSAGE + self.bytes.len()
    }
}

impl Drafts {
    /// Keeps the message of a request, and returns the number of its receivers on this node. Past a limit, spends all
    /// of `work`, so that a script is stopped.
    pub(crate) fn add(&mut self, broker: &Broker, args: Args, work: &mut Work) -> Result<usize, String> {
        let message = message_in(args)?;
        let receivers = broker.count_receivers(message, work).map_err(|_| TOO_MUCH_WORK)?;
        let kept = Kept::new(message, self.step);
        if self.bytes + kept.memory() > MAX_DRAFTED_BYTES {
            *work = Work::new(0);
            return Err(format!("one script or MULTI may publish {MAX_DRAFTED_BYTES} bytes at most"));
        }
        self.bytes += kept.memory();
        self.messages.push(kept);
        Ok(receivers)
    }

    /// Removes the messages, and returns them as requests for [`queue_forwarded`].
    pub(crate) fn take_requests(&mut self, keeps_sharded: bool) -> Vec<u8> {
        let mut requests = Vec::new();
        self.messages.sort_by_key(|draft| draft.step);
        for kept in self.messages.extract_if(.., |kept| !(kept.is_sharded && keeps_sharded)) {
            Reading::add_message(&mut requests, kept.message());
        }
        requests
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }
}

impl Outbox {
    pub(super) fn memory(&self) -> usize {
        self.bytes
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    #[inline]
    pub(crate) fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Every hold has been dropped.
    pub(crate) fn note_room(&mut self) {
        (self.is_held, self.is_blocked) = (false, false);
    }

    /// Sends the messages that waited only for room, if the session could not outlive its client for long enough.
    pub(super) fn send_rest(&mut self, broker: &Broker, closed_gaps: u64) {
        for (_, kept) in self.queued.drain(..).take_while(|&(gaps, _)| gaps <= closed_gaps) {
            _ = broker.publish(kept.message(), &mut || std::task::Waker::noop().clone());
        }
    }

    /// Drops the messages of the command in gap `number`, which has failed.
    pub(crate) fn cancel(&mut self, number: u64) {
        // There are drafts only if the wait has failed at once.
        self.drafts = Drafts::default();
        let start = self.queued.partition_point(|&(gaps, _)| gaps <= number);
        let is_its_own = |(gaps, kept): &&(u64, Kept)| *gaps == number + 1 && kept.is_at_risk;
        let count = self.queued.range(start..).take_while(is_its_own).count();
        self.bytes -= self.queued.drain(start..start + count).map(|(_, kept)| kept.memory()).sum::<usize>();
    }
}

/// Whether `name` is that of a row whose function is [`publish`].
pub(crate) fn is_publish(name: &str) -> bool {
    matches!(name, "publish" | "spublish")
}

fn message_in<'a>(args: Args<'a>) -> Result<Message<'a>, String> {
    let is_sharded = args[0].eq_ignore_ascii_case(b"spublish");
    check_name(args[1]).map(|()| Message { is_sharded, channel: args[1], payload: args[2] })
}

/// `PUBLISH channel message`, or `SPUBLISH`
pub(super) fn publish<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let message = message_in(args).map_err(bad_input)?;
    let draft = |call: &mut Call<N>| {
        let (mut work, drafts) = (call.pushes.outbox.drafts.work, &mut call.pushes.outbox.drafts);
        let added = drafts.add(&call.node.hub().broker, args, &mut work);
        drafts.work = work;
        let receivers = added.map_err(bad_input)?;
        call.out().int(receivers as i64);
        Ok(())
    };
    if call.is_in_exec() {
        return draft(call);
    }
    if message.is_sharded {
        route::read(call, slot(message.channel), |shard, now| shard.serving(now))?;
    }
    if call.routing.is_stand_in {
        let start = call.out().len();
        return with_drafts(call, |call| draft(call).map(|()| stand_in::add_prelude(call, start)));
    }
    if call.replies.has_waits() || call.pushes.outbox.is_held || !call.pushes.outbox.is_empty() {
        return with_drafts(call, draft);
    }
    let Ok(receivers) = call.node.hub().broker.count_receivers(message, &mut call.work()) else {
        return call.require_permit(true).and(Err(bad_input(TOO_MUCH_WORK)));
    };
    if !send(call, message) {
        return with_drafts(call, draft);
    }
    call.out().int(receivers as i64);
    Ok(())
}

/// Runs a command that may leave drafts, and queues those.
#[inline]
pub(crate) fn with_drafts<N: Node>(call: &mut Call<N>, run: impl FnOnce(&mut Call<N>) -> Result) -> Result {
    if call.pushes.outbox.is_held && call.may_wait_until(call.end_of_patience()) {
        return Err(Stop::Suspend(Suspended::ForSubscribers));
    }
    call.pushes.outbox.drafts.work = Work::LIMIT;
    let gaps_before = call.replies.gaps().end;
    let result = run(call);
    if !call.pushes.outbox.drafts.is_empty() {
        queue_drafts(call, gaps_before);
    }
    result
}

fn queue_drafts<N: Node>(call: &mut Call<N>, gaps_before: u64) {
    let (gaps, deadline, outbox) = (call.replies.gaps().end, call.end_of_patience(), &mut call.pushes.outbox);
    let mut drafts = std::mem::take(&mut outbox.drafts).messages;
    drafts.sort_by_key(|draft| draft.step);
    let is_at_risk = gaps > gaps_before && !mutant::on("publish-after-a-loss");
    outbox.bytes += drafts.iter().map(Kept::memory).sum::<usize>();
    outbox.queued.extend(drafts.into_iter().map(|draft| (gaps, Kept { is_at_risk, deadline, ..draft })));
    call.pushes.is_used = true;
    send_due(call);
}

/// Queues the `requests` that a leader has returned with its reply for `gap`, ahead of any later command's messages.
pub(crate) fn queue_forwarded<N: Node>(call: &mut Call<N>, gap: u64, deadline: Time, requests: &[u8]) {
    let outbox = &mut call.pushes.outbox;
    let mut at = outbox.queued.partition_point(|&(gaps, _)| gaps <= gap);
    for message in Reading::messages_in(requests) {
        let kept = Kept { deadline, ..Kept::new(message, 0) };
        outbox.bytes += kept.memory();
        outbox.queued.insert(at, (gap + 1, kept));
        (at, call.pushes.is_used) = (at + 1, true);
    }
}

/// Sends the messages whose replies may leave, for as long as there is room.
pub(crate) fn send_due<N: Node>(call: &mut Call<N>) {
    let closed = call.replies.gaps().start;
    while !call.pushes.outbox.is_held
        && let Some((gaps, kept)) = call.pushes.outbox.queued.pop_front_if(|(gaps, _)| *gaps <= closed)
    {
        if send(call, kept.message()) {
            call.pushes.outbox.bytes -= kept.memory();
        } else {
            call.pushes.outbox.queued.push_front((gaps, kept));
            call.pushes.outbox.is_blocked = true;
        }
    }
    if call.pushes.outbox.is_blocked {
        let deadline = call.pushes.outbox.queued.front().map(|(_, kept)| kept.deadline);
        call.pushes.outbox.is_blocked = deadline.is_some_and(|it| call.may_wait_until(it));
    }
    let queued = &mut call.pushes.outbox.queued;
    queued.shrink_to(4 * queued.len().max(1));
}

/// Returns false if the message must wait for room.
fn send<N: Node>(call: &mut Call<N>, message: Message) -> bool {
    let mut hold = None;
    let mut holds = || hold.get_or_insert_with(|| call.wakeups.on_drop(Ticket::Room)).clone();
    let is_sent = call.node.hub().broker.publish(message, &mut holds);
    call.pushes.outbox.is_held = hold.is_some();
    is_sent
}
