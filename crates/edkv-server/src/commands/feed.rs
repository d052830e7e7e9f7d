//! `ED.FEED` and `XREAD`: the feed of durable changes. `docs/guide/feed.md` describes it.
//!
//! An `XREAD` that finds nothing is blocked, like a command that its shard refuses, and runs again when woken.

use std::time::Duration;

use ed_raft::{Refusal, Time};
use edkv_core::replica::{Awaited, FeedError, Now, Shard};
use edkv_store::FeedChanges;
use edkv_wire::resp::Protocol;
use edkv_wire::{ErrorReply, FeedId, feed_name, history_of_feed, slot};

use super::{Args, Session, Stop, bad_input, number};

/// A longer `BLOCK` has no limit.
const LONGEST_BLOCK: Duration = Duration::from_secs(1 << 30);

/// A blocked `XREAD`.
#[derive(Clone, Copy)]
pub(super) struct BlockedRead {
    /// The request's id, with `$` resolved.
    after: FeedId,
    deadline: Time,
    /// Whether the last attempt found no changes, as opposed to being refused.
    found_nothing: bool,
}

/// The arguments of `XREAD`.
struct Read<'a> {
    count: usize,
    block: Option<Duration>,
    name: &'a [u8],
    /// `None` for `$`.
    after: Option<FeedId>,
}

enum Found {
    Changes(FeedChanges),
    Nothing,
    NotYet(BlockedRead),
}

impl Session {
    /// `ED.FEED key`
    pub(super) fn locate_feed(&mut self, args: Args) -> Result<(), Stop> {
        let slot = slot(args[1]);
        let (history, end) = self.on_feed(slot, |shard, now| shard.feed_end(now))?;
        let name = feed_name(self.shard_of(slot), self.cluster.shards, history);
        let out = self.out();
        out.array(2);
        out.bulk(name);
        out.feed_id(end);
        Ok(())
    }

    /// `XREAD [COUNT n] [BLOCK ms] STREAMS name id`
    pub(super) fn read_feed(&mut self, args: Args) -> Result<(), Stop> {
        let (read, blocked) = (Read::parse(args)?, self.blocked_read.take());
        if blocked.is_some_and(|blocked| blocked.found_nothing) {
            // The wait must not use up the time for which this and later commands may be blocked by a refusal.
            self.batch.began = Some(self.now.time);
        }
        let outcome = match self.find_changes(&read, blocked) {
            Ok(Found::Changes(changes)) => self.write_changes(&read, &changes),
            Ok(Found::Nothing) => {
                self.out().nil_array();
                Ok(())
            }
            Ok(Found::NotYet(blocked)) => {
                (self.blocked_read, self.blocked_on) = (Some(blocked), Some(self.last_shard));
                return Err(Stop::Blocked);
            }
            // A node that has just stopped leading seldom knows the next leader, which is no reason to give up.
            Err(Stop::Error(ErrorReply::ClusterDown(words))) if blocked.is_some() => {
                Err(ErrorReply::TryAgain(words).into())
            }
            Err(stop) => Err(stop),
        };
        let again = blocked.filter(|_| matches!(outcome, Err(Stop::Blocked)));
        self.blocked_read = again.map(|blocked| BlockedRead { found_nothing: false, ..blocked });
        outcome
    }

    /// Whether an `XREAD` is blocked. It may stay so for ever, so the connection must watch for the client to leave.
    pub(crate) fn awaits_changes(&self) -> bool {
        self.blocked_read.is_some()
    }

    /// Makes a blocked `XREAD` time out.
    pub(crate) fn stop_awaiting_changes(&mut self) {
        if let Some(blocked) = self.blocked_read.as_mut().filter(|blocked| blocked.deadline > Time::ZERO) {
            blocked.deadline = Time::ZERO;
            self.cancel_waits();
        }
    }

    fn find_changes(&mut self, read: &Read, blocked: Option<BlockedRead>) -> Result<Found, Stop> {
        let history = history_of_feed(read.name);
        let (client, wakeups) = (self.account.id(), self.wakeups.clone());
        self.on_feed(slot(read.name), |shard, now| {
            let end = match shard.feed_end(now)? {
                Ok((_, end)) => end,
                Err(error) => return Ok(Err(error)),
            };
            let first = (read.after.unwrap_or(end), read.deadline(now.time));
            let (after, deadline) = blocked.map_or(first, |blocked| (blocked.after, blocked.deadline));
            let Some(history) = history else { return Ok(Err(FeedError::OtherHistory)) };
            Ok(shard.read_feed(now, history, after)?.map(|changes| {
                if !changes.is_empty() {
                    Found::Changes(changes)
                } else if now.time >= deadline {
                    Found::Nothing
                } else {
                    shard.wake_for(client, Awaited::Feed(Some(after)), deadline, wakeups.for_blocked());
                    Found::NotYet(BlockedRead { after, deadline, found_nothing: true })
                }
            }))
        })
    }

    /// Runs `visit` as [`Self::on_shard`] does, and turns its error into a reply.
    fn on_feed<T>(
        &mut self,
        slot: u16,
        visit: impl FnOnce(&mut Shard, Now) -> Result<Result<T, FeedError>, Refusal>,
    ) -> Result<T, Stop> {
        let stale = |why: &str| ErrorReply::Stale(format!("{why}; begin again with ED.FEED and a scan").into()).into();
        let (client, wakeups) = (self.account.id(), self.wakeups.clone());
        let until = self.batch.began.unwrap_or(self.now.time) + self.block_limit;
        let outcome = self.on_shard(slot, false, |shard, now, _| {
            let outcome = visit(shard, now)?;
            if matches!(outcome, Err(FeedError::Starting)) && now.time < until {
                shard.wake_for(client, Awaited::Feed(None), until, wakeups.for_blocked());
            }
            Ok(outcome)
        })?;
        outcome.map_err(|error| match error {
            FeedError::Off => bad_input("the feed is off; switch it on with `edkv config set feed.keep 4MiB`"),
            FeedError::Starting if self.now.time < until => {
                self.blocked_on = Some(self.last_shard);
                Stop::Blocked
            }
            FeedError::Starting => ErrorReply::TryAgain("the feed is being switched on".into()).into(),
            FeedError::OtherHistory => stale("that is not the stream name of this shard's history"),
            FeedError::Dropped => stale("a change after that id is no longer kept"),
        })
    }

    fn write_changes(&mut self, read: &Read, changes: &FeedChanges) -> Result<(), Stop> {
        // Only a heavy log entry needs the permit. If even that is too little, the reply ends inside the entry.
        let count = changes.fitting(read.count, edkv_store::Work::LIGHT).or_else(|_| {
            self.require_permit(true)?;
            Ok::<_, Stop>(changes.fitting(1, self.work()).unwrap_or_else(|part| part))
        })?;
        let out = self.out();
        let start = out.len();
        match out.protocol() {
            Protocol::Resp2 => [1, 2].into_iter().for_each(|len| out.array(len)),
            Protocol::Resp3 => out.map(1),
        }
        out.bulk(read.name);
        changes.write(count, out);
        if let Some(overflow) = out.overflow() {
            out.truncate(start);
            out.error(overflow);
        }
        Ok(())
    }
}

impl<'a> Read<'a> {
    fn parse(args: Args<'a>) -> Result<Self, Stop> {
        let (options, [name, id]) = split_at_streams(args) else {
            return Err(bad_input("syntax error: use XREAD [COUNT n] [BLOCK ms] STREAMS name id, with one stream"));
        };
        let after =
            (*id != b"$").then(|| FeedId::parse(id)).transpose().map_err(|error| bad_input(error.to_string()))?;
        let mut read = Self { count: usize::MAX, block: None, name, after };
        for option in options.chunks(2) {
            match (option[0].to_ascii_lowercase().as_slice(), number(option[1])) {
                (b"count", count) => read.count = Some(count? as usize).filter(|&it| it > 0).unwrap_or(usize::MAX),
                (b"block", ms) => read.block = Some(Duration::from_millis(ms?)),
                _ => return Err(bad_input("syntax error")),
            }
        }
        Ok(read)
    }

    fn deadline(&self, now: Time) -> Time {
        match self.block {
            None => now,
            Some(block) if block.is_zero() || block > LONGEST_BLOCK => Time::NEVER,
            Some(block) => now + block,
        }
    }
}

/// The options of an `XREAD`, in pairs, and the arguments after `STREAMS`. Both are empty if there is no `STREAMS`.
fn split_at_streams(args: Args) -> (Args, Args) {
    let streams = (1..args.len()).step_by(2).find(|&at| args[at].eq_ignore_ascii_case(b"streams"));
    streams.map(|at| (&args[1..at], &args[at + 1..])).unwrap_or_default()
}

/// The stream names in an `XREAD`.
pub(super) fn streams_in(args: Args) -> Args {
    let (_, names_and_ids) = split_at_streams(args);
    &names_and_ids[..names_and_ids.len() / 2]
}
