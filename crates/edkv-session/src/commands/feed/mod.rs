//! `ED.FEED`, `XREAD` and `ED.FOLLOW`: the feed of durable changes. `docs/guide/feed.md` describes it.
//!
//! An `XREAD` that finds nothing is suspended, like a command that its shard refuses, and runs again when woken.

mod follow;
mod reply;
mod request;
mod snapshot;

use ed_raft::{Refusal, Time};
use edkv_core::lineage;
use edkv_core::replica::{Awaited, FeedError, Now, Shard};
use edkv_store::{FeedChanges, Prefixes, Spec, Work};
use edkv_wire::{ErrorReply, FeedId, feed_name, history_of_feed, is_feed_name, slot};

pub(crate) use self::follow::{Following, stop_following};
use self::reply::{News, SKIPS_WAIT};
pub(super) use self::request::parse_prefixes;
use self::request::{Request, parse_id};
use super::splits::{self, Extent};
use super::{Progress, before_finalizing};
use crate::dispatch::{Keys, route};
use crate::{Args, Call, Command, Flags, Node, Result, Stop, Suspended, bad_input};

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    let flags = Flags::DATA | Flags::NO_MULTI;
    vec![
        Command::new("ed.feed", -2, flags, locate).keys(Keys::First).family("stream"),
        Command::new("ed.follow", -1, flags | Flags::SLOW, follow::follow).family("stream"),
    ]
}

/// Whether a request is an `XREAD` of a feed. Any other `XREAD` is the store's.
pub(crate) fn is_read_by(spec: &Spec, args: Args) -> bool {
    spec.name == "xread" && spec.keys(args).any(is_feed_name)
}

/// An `XREAD` that has found nothing yet.
pub(crate) struct BlockedRead {
    /// The last change that the read has passed. `None` for `$`, until the shard has served.
    after: Option<FeedId>,
    deadline: Time,
    prefixes: Prefixes,
    /// Whether `after` is past the request's id.
    has_skipped: bool,
    /// Whether the last attempt found no changes, as opposed to being refused.
    found_nothing: bool,
    pub(super) memory: usize,
}

/// What a shard says about its feed.
type Answer<T> = Result<Result<T, FeedError>, Refusal>;

impl BlockedRead {
    fn new(request: &Request, now: Time) -> Result<Self> {
        let [id] = request.ids else {
            return Err(bad_input("syntax error: use XREAD [COUNT n] [BLOCK ms] STREAMS name id, with one stream"));
        };
        let (after, prefixes) = ((*id != b"$").then(|| parse_id(id)).transpose()?, parse_prefixes(&request.prefixes)?);
        let (deadline, memory) = (request.deadline(now), prefixes.memory());
        Ok(Self { after, deadline, prefixes, has_skipped: false, found_nothing: false, memory })
    }

    /// Returns false if the read had already been timed out.
    pub(super) fn time_out(&mut self) -> bool {
        std::mem::replace(&mut self.deadline, Time::ZERO) > Time::ZERO
    }
}

/// `ED.FEED key [SLOTS first-last]`
fn locate<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let extent = match args {
        [_, key] => Extent::parse(key, None)?,
        [_, key, word, slots] if word.eq_ignore_ascii_case(b"slots") => Extent::parse(key, Some(slots))?,
        _ => return Err(bad_input("syntax error: use ED.FEED key SLOTS first-last")),
    };
    let slot = slot(args[1]);
    let mut shard = route::enter(call, slot, false)?;
    let (answer, slots) = (shard.feed_end(call.now), splits::slots_of(call.node, &shard));
    if answer.is_ok() {
        extent.check(call, &shard)?;
    }
    if let Ok(Ok((era, _))) = answer {
        before_finalizing::note_feed(call, &mut shard, slot, era);
    }
    let (era, end) = leave_feed(call, shard, slot, answer)?;
    let (name, out) = (feed_name(&slots, era), call.out());
    out.array(2);
    out.bulk(name);
    out.feed_id(end);
    Ok(())
}

/// Refuses a step of `ED.SCAN` whose key is the `name` of a stream, once that stream has ended.
pub(super) fn check_scan(shard: &Shard, now: Now, name: &[u8]) -> Result<(), ErrorReply> {
    let (Ok(serving), Some(named)) = (shard.serving(now), history_of_feed(name)) else { return Ok(()) };
    match lineage::eras(shard, serving.history).find(|era| era.name == named) {
        Some(era) if era.ended_by.is_none() => Ok(()),
        Some(_) => {
            Err(ErrorReply::Other("SPLIT the shard was split; begin again with ED.FEED, for each of its parts".into()))
        }
        None => Err(reply::of_other_history()),
    }
}

/// `XREAD [COUNT n] [BLOCK ms] [PREFIX prefix ...] STREAMS name id`
pub(super) fn read<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let request = Request::parse(args)?;
    let (mut read, has_waited) = match call.progress.take() {
        Some(Progress::Feed(read)) => (read, true),
        _ => (Box::new(BlockedRead::new(&request, call.now.time)?), false),
    };
    if std::mem::take(&mut read.found_nothing) {
        // The wait must not use up the time for which this and later commands may be held by a refusal.
        call.routing.batch.restart_clock(call.now.time);
    }
    match try_read(call, &request, &mut read) {
        Err(Stop::Suspend(suspended)) => {
            *call.progress = (has_waited || read.found_nothing).then_some(Progress::Feed(read));
            Err(Stop::Suspend(suspended))
        }
        // A node that has just stopped leading seldom knows the next leader, which is no reason to give up.
        Err(Stop::Error(error)) if has_waited => match *error {
            ErrorReply::ClusterDown(words) => Err(call.routing.dialect.not_now(words).into()),
            error => Err(error.into()),
        },
        outcome => outcome,
    }
}

fn try_read<N: Node>(call: &mut Call<N>, request: &Request, read: &mut BlockedRead) -> Result {
    let (name, now) = (request.names[0], call.now);
    let mut shard = route::enter(call, slot(name), false)?;
    read.after = read.after.or_else(|| Some(shard.feed_end(now).ok()?.ok()?.1));
    let after = read.after.unwrap_or_default();
    let answer = changes_after(&mut shard, now, name, after, &read.prefixes);
    if matches!(&answer, Ok(Ok(changes)) if changes.is_empty()) && now.time < read.deadline {
        read.found_nothing = true;
        return Err(route::suspend(call, &mut shard, Awaited::Feed(Some(after)), read.deadline));
    }
    let (changes, readable) = (leave_feed(call, shard, slot(name), answer)?, reply::readable_keys(call));
    if changes.is_empty() {
        return call.write_long_reply(|out| match read.has_skipped {
            true => reply::write(&[(name, News::Skip(after))], &readable, out),
            false => out.nil_array(),
        });
    }
    let has_prefixes = !request.prefixes.is_empty();
    let light = changes.select(request.count, has_prefixes, &mut { Work::LIGHT }, |key| readable.shows(key));
    let selection = light.or_else(|_| reply::select_heavy(call, &changes, &readable))?;
    if selection.has_reread && !has_prefixes {
        return Err(
            reply::stale("a key was copied from one that this user may not read, or the feed does not keep").into()
        );
    }
    if selection.shown == 0 && has_prefixes && now.time < read.deadline {
        (read.after, read.has_skipped, read.found_nothing) = (Some(selection.last), true, true);
        read.deadline = read.deadline.min(now.time + SKIPS_WAIT);
        return Err(Stop::Suspend(Suspended::Yielding));
    }
    call.write_long_reply(|out| reply::write(&[(name, News::Changes(changes, selection))], &readable, out))
}

/// The changes that follow `after` in the stream `name`.
fn changes_after(shard: &mut Shard, now: Now, name: &[u8], after: FeedId, wanted: &Prefixes) -> Answer<FeedChanges> {
    match history_of_feed(name) {
        Some(era) => match shard.read_feed(now, era, after, wanted) {
            // The stream may be of a child that the node has yet to hear of.
            Ok(Err(FeedError::OtherHistory)) if !shard.owns(slot(name)) => Err(Refusal::Settling),
            answer => answer,
        },
        None => Ok(shard.feed_end(now)?.and(Err(FeedError::OtherHistory))),
    }
}

/// Like [`route::leave`], and turns the feed's own error into a reply.
fn leave_feed<N: Node, T>(call: &mut Call<N>, mut shard: N::Locked<'_>, slot: u16, answer: Answer<T>) -> Result<T> {
    let until = route::held_until(call);
    if matches!(answer, Ok(Err(FeedError::Starting))) && call.now.time < until {
        return Err(route::suspend(call, &mut shard, Awaited::Feed(None), until));
    }
    route::leave(call, shard, slot, answer)?.map_err(|error| reply::error_for(call, error).into())
}
