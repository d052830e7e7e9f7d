//! `SUBSCRIBE` and `UNSUBSCRIBE` for the three kinds of subscription, and `PUBSUB`.
//!
//! A subscription is confirmed only once every publishing node has heard of it. Until then the session is *muted*: it
//! finishes the requests that it has begun to run, and then sends nothing and runs nothing.
//!
//! Very many subscriptions begin and end in steps, between which the thread serves its other connections.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::task::Waker;

use ed_raft::Refusal;
use edkv_push::{Broker, Inbox, Kind};
use edkv_store::matches_glob;
use edkv_wire::MAX_KEY_BYTES;
use edkv_wire::resp::Writer;

use super::publishing::publish;
use crate::commands::Progress;
use crate::commands::data::common_slot;
use crate::dispatch::{Keys, route};
use crate::session::Ticket;
use crate::{Args, Call, Caller, Command, Flags, Grant, Node, Result, Stop, Suspended, bad_input};

/// The command for each [`Kind`].
const SUBSCRIBE: [&str; 3] = ["subscribe", "psubscribe", "ssubscribe"];
/// What a subscription takes here and in the broker, besides its name.
const BYTES_PER_SUBSCRIPTION: usize = 128;
/// `PUBSUB CHANNELS` reads this many names at a time, and needs a permit for more.
const NAMES_AT_ONCE: usize = 1024;
/// The most subscriptions that begin or end in one step. The request is parsed again for each step.
const NAMES_PER_STEP: usize = 8192;

pub(crate) fn rows<N: Node>() -> Vec<Command<N>> {
    let (slow, none) = (Flags::DATA | Flags::SLOW, Flags::NONE);
    let subcommands = [
        Command::new("pubsub channels", -2, none, |call, args| list(call, Kind::Channel, args)),
        Command::new("pubsub shardchannels", -2, none, |call, args| list(call, Kind::Sharded, args)),
        Command::new("pubsub numsub", -2, none, |call, args| count_subscribers(call, Kind::Channel, args)),
        Command::new("pubsub shardnumsub", -2, none, |call, args| count_subscribers(call, Kind::Sharded, args)),
        Command::new("pubsub numpat", 2, none, count_patterns),
        Command::new("pubsub help", 2, none, help),
    ];
    let rows = [
        Command::new("publish", 3, Flags::DATA, publish),
        Command::new("spublish", 3, Flags::DATA, publish).keys(Keys::First),
        Command::new("subscribe", -2, slow, |call, args| subscribe(call, Kind::Channel, args)),
        Command::new("psubscribe", -2, slow, |call, args| subscribe(call, Kind::Pattern, args)),
        Command::new("ssubscribe", -2, slow, |call, args| subscribe(call, Kind::Sharded, args)).keys(Keys::All),
        Command::new("unsubscribe", -1, slow, |call, args| unsubscribe(call, Kind::Channel, args)),
        Command::new("punsubscribe", -1, slow, |call, args| unsubscribe(call, Kind::Pattern, args)),
        Command::new("sunsubscribe", -1, slow, |call, args| unsubscribe(call, Kind::Sharded, args)).keys(Keys::All),
        Command::with_subcommands("pubsub", Flags::DATA, subcommands),
    ];
    rows.map(|row| row.family("pubsub")).into()
}

#[derive(Default)]
pub(crate) struct Subscriptions {
    by_kind: [BTreeSet<Arc<[u8]>>; 3],
    bytes: usize,
    /// The hold for this run's subscriptions. A pipeline of them thus waits for one round trip.
    hold: Option<Waker>,
    is_muted: bool,
}

impl Subscriptions {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub(super) fn memory(&self) -> usize {
        self.bytes
    }

    pub(super) fn count(&self, kind: Kind) -> usize {
        self.by_kind[kind as usize].len()
    }

    pub(super) fn sharded(&self) -> impl Iterator<Item = &[u8]> {
        self.by_kind[Kind::Sharded as usize].iter().map(|channel| &**channel)
    }

    /// Whether a user with `grant` could make all these subscriptions now.
    pub(crate) fn are_allowed<N: Node>(&self, grant: &Grant) -> bool {
        SUBSCRIBE.into_iter().map(str::as_bytes).zip(&self.by_kind).all(|(word, names)| {
            N::table().named(word).is_some_and(|row| names.iter().all(|name| grant.check(row, &[word, name]).is_ok()))
        })
    }

    #[inline]
    pub(crate) fn is_muted(&self) -> bool {
        self.is_muted
    }

    /// Call at the end of each run of requests.
    pub(crate) fn end_run(&mut self) {
        self.hold = None;
    }

    /// Every hold has been dropped.
    pub(crate) fn note_heard(&mut self) {
        self.is_muted = false;
    }

    pub(super) fn clear(&mut self, broker: &Broker, inbox: &Inbox) {
        for (kind, names) in Kind::ALL.into_iter().zip(std::mem::take(&mut self.by_kind)) {
            names.iter().for_each(|name| broker.unsubscribe(kind, name, inbox));
        }
        self.bytes = 0;
    }

    /// If there are too many to [clear](Self::clear) at once, ends one step's worth of the subscriptions, and returns true.
    pub(super) fn thin_out(&mut self, broker: &Broker, inbox: &Inbox) -> bool {
        let Some(kind) = Kind::ALL.into_iter().find(|&kind| self.count(kind) > NAMES_PER_STEP) else { return false };
        for name in self.first_names(kind, NAMES_PER_STEP) {
            broker.unsubscribe(kind, &name, inbox);
            self.forget(kind, &name);
        }
        true
    }

    fn first_names(&self, kind: Kind, count: usize) -> Vec<Arc<[u8]>> {
        self.by_kind[kind as usize].iter().take(count).cloned().collect()
    }

    /// Tells the client that the broker has ended a sharded subscription.
    pub(super) fn note_end(&mut self, channel: &[u8], out: &mut Writer) {
        if self.forget(Kind::Sharded, channel) {
            self.confirm("sunsubscribe", Kind::Sharded, Some(channel), out);
        }
    }

    fn forget(&mut self, kind: Kind, name: &[u8]) -> bool {
        let was_known = self.by_kind[kind as usize].remove(name);
        self.bytes -= usize::from(was_known) * (BYTES_PER_SUBSCRIPTION + name.len());
        was_known
    }

    fn confirm(&self, word: &str, kind: Kind, name: Option<&[u8]>, out: &mut Writer) {
        out.push(3);
        out.bulk(word);
        match name {
            Some(name) => out.bulk(name),
            None => out.nil(),
        }
        let unsharded = self.count(Kind::Channel) + self.count(Kind::Pattern);
        out.int(if kind == Kind::Sharded { self.count(kind) } else { unsharded } as i64);
    }
}

/// Finds every error of a subscription, before its first step.
fn check_subscription<N: Node>(call: &mut Call<N>, kind: Kind, names: Args) -> Result {
    let broker = &call.node.hub().broker;
    names.iter().try_for_each(|name| check_name(name).map_err(bad_input))?;
    if kind == Kind::Sharded {
        let slot = common_slot(names.iter().copied())?;
        super::leads::require(call, slot)?;
        // Until then, the leader may not know that this node holds the shard, and would send it nothing.
        let is_member = |shard: N::Locked<'_>| shard.replica().membership().member(shard.replica().id()).is_some();
        if !broker.holds_slot(slot) || !call.node.lock(call.node.shard_of(slot)).is_some_and(is_member) {
            return Err(route::refuse(call, slot, Refusal::NotLeader(None)));
        }
    }
    Ok(())
}

/// The positions of this step's names, among `count`. A `MULTI` cannot pause.
fn next_step<N: Node>(call: &mut Call<N>, count: usize) -> Range<usize> {
    match call.progress.take_if(|it| matches!(it, Progress::Names(_))) {
        Some(Progress::Names(done)) => done..count.min(done + NAMES_PER_STEP),
        _ if call.is_in_exec() => 0..count,
        _ => 0..count.min(NAMES_PER_STEP),
    }
}

/// Ends a step, after which so many names are `done`.
fn end_step<N: Node>(call: &mut Call<N>, done: usize, is_last: bool) -> Result {
    call.report_pushes();
    if is_last {
        return Ok(());
    }
    *call.progress = Some(Progress::Names(done));
    Err(Stop::Suspend(Suspended::Yielding))
}

fn subscribe<N: Node>(call: &mut Call<N>, kind: Kind, args: Args) -> Result {
    let (broker, names) = (&call.node.hub().broker, &args[1..]);
    let step = next_step(call, names.len());
    if step.start == 0 {
        check_subscription(call, kind, names)?;
    }
    catch_up(call);
    let (pushes, out) = (&mut *call.pushes, call.replies.tail());
    let own = &mut pushes.subscriptions;
    for name in names[step.clone()].iter().map(|&name| Arc::<[u8]>::from(name)) {
        let mut holds = || own.hold.get_or_insert_with(|| call.wakeups.on_drop(Ticket::Heard)).clone();
        let is_held_here = broker.subscribe(kind, &name, &pushes.inbox, &mut holds);
        if own.by_kind[kind as usize].insert(name.clone()) {
            own.bytes += BYTES_PER_SUBSCRIPTION + name.len();
        }
        own.confirm(SUBSCRIBE[kind as usize], kind, Some(&name), out);
        if !is_held_here {
            own.note_end(&name, out);
        }
    }
    own.is_muted = own.hold.is_some() && !mutant::on("confirm-a-subscription-early");
    end_step(call, step.end, step.end == names.len())
}

fn unsubscribe<N: Node>(call: &mut Call<N>, kind: Kind, args: Args) -> Result {
    let word = ["unsubscribe", "punsubscribe", "sunsubscribe"][kind as usize];
    if kind == Kind::Sharded {
        common_slot(args[1..].iter().copied())?;
    }
    let count = if args.len() == 1 { call.pushes.subscriptions.count(kind) } else { args.len() - 1 };
    let step = next_step(call, count);
    let (names, done) = match &args[1..] {
        // The next step begins with the first of those that are left.
        [] => (call.pushes.subscriptions.first_names(kind, step.end), 0),
        names => (names[step.clone()].iter().map(|&name| name.into()).collect(), step.end),
    };
    names.iter().for_each(|name| call.node.hub().broker.unsubscribe(kind, name, &call.pushes.inbox));
    catch_up(call);
    let (own, out) = (&mut call.pushes.subscriptions, call.replies.tail());
    for name in &names {
        own.forget(kind, name);
        own.confirm(word, kind, Some(name), out);
    }
    if names.is_empty() {
        own.confirm(word, kind, None, out);
    }
    end_step(call, done, step.end == count)
}

/// Writes the news from before a change of the subscriptions, unless that would be in the middle of a reply.
fn catch_up<N: Node>(call: &mut Call<N>) {
    call.pushes.is_used = true;
    if !call.is_in_exec() {
        super::exchange(call);
    }
}

pub(super) fn check_name(name: &[u8]) -> Result<(), String> {
    // Room for the channel of any key's events.
    const MAX_BYTES: usize = MAX_KEY_BYTES + 64;
    if name.len() > MAX_BYTES { Err(format!("a channel's name may have {MAX_BYTES} bytes at most")) } else { Ok(()) }
}

/// `PUBSUB CHANNELS [pattern]`, or `SHARDCHANNELS`
fn list<N: Node>(call: &mut Call<N>, kind: Kind, args: Args) -> Result {
    let (broker, pattern) = (&call.node.hub().broker, args.get(2).copied().unwrap_or(b"*"));
    if args.len() > 3 {
        let name = crate::quoted(args[1]);
        return Err(bad_input(format!(
            "unknown subcommand or wrong number of arguments for '{name}'. Try PUBSUB HELP."
        )));
    }
    call.require_permit(broker.count_names(kind) > NAMES_AT_ONCE)?;
    let (mut found, mut work, mut names) = (Vec::new(), call.work(), broker.names_after(kind, None, NAMES_AT_ONCE));
    while let Some(last) = names.last().cloned() {
        for name in std::mem::replace(&mut names, broker.names_after(kind, Some(&last), NAMES_AT_ONCE)) {
            let is_match = matches_glob(pattern, &name, &mut work).map_err(|_| call.out_of_work())?;
            found.extend((is_match && call.caller.permissions().allows_channel(&name, false)).then_some(name));
        }
    }
    call.write_long_reply(|out| {
        out.array(found.len());
        found.iter().for_each(|name| out.bulk(name));
    })
}

/// `PUBSUB NUMSUB [channel ...]`, or `SHARDNUMSUB`
fn count_subscribers<N: Node>(call: &mut Call<N>, kind: Kind, args: Args) -> Result {
    let (broker, channels) = (&call.node.hub().broker, &args[2..]);
    call.write_long_reply(|out| {
        out.array(2 * channels.len());
        for channel in channels {
            out.bulk(channel);
            out.int(broker.count_subscribers(kind, channel) as i64);
        }
    })
}

/// `PUBSUB NUMPAT`
fn count_patterns<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    let count = call.node.hub().broker.count_names(Kind::Pattern);
    call.out().int(count as i64);
    Ok(())
}

fn help<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    let lines = [
        "CHANNELS [pattern]",
        "NUMPAT",
        "NUMSUB [channel ...]",
        "SHARDCHANNELS [pattern]",
        "SHARDNUMSUB [channel ...]",
    ];
    call.out().array(lines.len());
    lines.into_iter().for_each(|line| call.out().simple(&format!("PUBSUB {line}")));
    Ok(())
}
