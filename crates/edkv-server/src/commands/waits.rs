//! The commands that wait for durability: `ED.SYNC`, `ED.FATE`, and any command with `DURABLE`.
//!
//! Each leaves a gap in the replies and a waker with its shard. When woken, the session asks the shard again.

use std::collections::BTreeSet;
use std::time::Duration;

use ed_raft::{Refusal, Time};
use edkv_core::replica::{Awaited, DurabilityQuery, DurabilityResult, Now, Shard, Wait};
use edkv_wire::{ErrorReply, Receipt, slot};

use super::keyed::is_error;
use super::routing::is_worth_blocking;
use super::wakeups::Ticket;
use super::{Args, Session, Stop, bad_input, number};
use crate::clock;

/// How long a command waits, unless it has a `TIMEOUT`.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(2);

/// A command that is waiting for a [`DurabilityResult`].
pub(super) struct Waiter {
    command: &'static str,
    slot: u16,
    kind: Kind,
    wait: Wait,
    began: Time,
    deadline: Time,
    /// Set when the shard first refuses the query. The query is retried until then, without blocking later commands.
    blocked_until: Option<Time>,
}

#[derive(Clone, Copy)]
enum Kind {
    Sync,
    Fate,
    DurableRead,
    DurableWrite,
}

/// How a wait ends.
enum End {
    Resolved(DurabilityResult),
    Refused(Refusal),
    /// The query follows a refused command, and gets this refusal.
    OutOfOrder(ErrorReply),
    TimedOut,
}

impl Session {
    /// `ED.SYNC key [receipt] [TIMEOUT ms]`
    pub(super) fn sync(&mut self, args: Args) -> Result<(), Stop> {
        let (rest, timeout) = without_timeout(&args[2..])?;
        let from = match rest {
            [] => None,
            [receipt] => Some(self.receipt_for(args[1], receipt)?),
            _ => return Err(bad_input("syntax error: use ED.SYNC key [receipt] [TIMEOUT ms]")),
        };
        let reply_start = self.out().len();
        self.begin_wait(slot(args[1]), Kind::Sync, DurabilityQuery::Sync(from), timeout, reply_start);
        Ok(())
    }

    /// `ED.FATE key receipt [TIMEOUT ms]`
    pub(super) fn fate(&mut self, args: Args) -> Result<(), Stop> {
        let ([receipt], timeout) = without_timeout(&args[2..])? else {
            return Err(bad_input("syntax error: use ED.FATE key receipt [TIMEOUT ms]"));
        };
        let (receipt, reply_start) = (self.receipt_for(args[1], receipt)?, self.out().len());
        self.begin_wait(slot(args[1]), Kind::Fate, DurabilityQuery::Fate(receipt), timeout, reply_start);
        Ok(())
    }

    /// Withholds the reply that begins at `reply_start` until `receipt` is durable.
    pub(super) fn await_durable(&mut self, slot: u16, receipt: Receipt, writes: bool, reply_start: usize) {
        let kind = if writes { Kind::DurableWrite } else { Kind::DurableRead };
        self.begin_wait(slot, kind, DurabilityQuery::Durable(receipt), DEFAULT_TIMEOUT, reply_start);
    }

    /// Continues each command that a shard has woken.
    pub(super) fn handle_wakeups(&mut self) {
        let tickets = self.wakeups.take();
        if !tickets.is_empty() {
            self.now = clock::now();
        }
        for ticket in tickets {
            match ticket {
                Ticket::Blocked => self.is_blocked = false,
                Ticket::Wait(number) => self.poll_wait(number),
            }
        }
    }

    /// Removes this session's wakers from the shards. After the session ends, their memory would be charged to nobody.
    pub(super) fn cancel_waits(&self) {
        let waiting = self.replies.waiters().map(|waiter| self.shard_of(waiter.slot));
        for shard in waiting.chain(self.blocked_on.filter(|_| self.is_blocked)).collect::<BTreeSet<_>>() {
            self.replicas.with_shard(shard, |shard| shard.cancel_waits(self.account.id()));
        }
    }

    fn receipt_for(&self, key: &[u8], text: &[u8]) -> Result<Receipt, Stop> {
        let receipt = Receipt::parse(text).map_err(|error| bad_input(error.to_string()))?;
        let (theirs, ours) = (receipt.shard, self.shard_of(slot(key)));
        if theirs != ours {
            return Err(bad_input(format!("the receipt is of shard {theirs}, but the key is in shard {ours}")));
        }
        Ok(receipt)
    }

    fn begin_wait(&mut self, slot: u16, kind: Kind, query: DurabilityQuery, timeout: Duration, reply_start: usize) {
        let waiter = Waiter {
            command: self.counting.command,
            slot,
            kind,
            wait: Wait::new(query),
            began: self.now.time,
            deadline: self.now.time + timeout,
            blocked_until: None,
        };
        let number = self.replies.leave_gap(waiter, reply_start);
        if matches!(kind, Kind::Sync | Kind::Fate)
            && let Err(refusal) = self.check_order(slot, false)
            && let Some(waiter) = self.replies.take_waiter(number)
        {
            self.end_wait(number, &waiter, End::OutOfOrder(refusal));
            return self.replies.close_gaps();
        }
        self.poll_wait(number);
    }

    /// Asks the shard about wait `number`. Fills the gap, or leaves a waker with the shard.
    fn poll_wait(&mut self, number: u64) {
        let Some(mut waiter) = self.replies.take_waiter(number) else { return };
        let shard = self.shard_of(waiter.slot);
        let ask = |shard: &mut Shard| {
            let (awaited, until) = match waiter.ask(shard, self.now, self.block_limit) {
                Ok(end) => return Some(end),
                Err(not_yet) => not_yet,
            };
            shard.wake_for(self.account.id(), awaited, until, self.wakeups.for_wait(number));
            None
        };
        let gone = Some(End::Refused(Refusal::NotLeader(None)));
        match self.replicas.with_shard(shard, ask).unwrap_or(gone) {
            Some(end) => self.end_wait(number, &waiter, end),
            None => self.replies.put_back(number, waiter),
        }
        self.replies.close_gaps();
    }

    fn end_wait(&mut self, number: u64, waiter: &Waiter, end: End) {
        if let (End::Resolved(_) | End::TimedOut, Kind::Sync) = (&end, waiter.kind) {
            self.context.metrics.syncs.observe(self.now.time - waiter.began);
        }
        let error = match (end, waiter.kind) {
            (End::Resolved(DurabilityResult::Durable(next)), Kind::Sync) => {
                return self.replies.reply_in(number).receipt(next);
            }
            (End::Resolved(DurabilityResult::Durable(_)), Kind::Fate) => {
                return self.replies.reply_in(number).simple("DURABLE");
            }
            (End::Resolved(DurabilityResult::Durable(_)), _) => {
                let reply = self.replies.reply_in(number);
                if is_error(reply, 0) {
                    self.counting.count_late_error(waiter.command, reply.as_bytes());
                }
                return;
            }
            (End::Resolved(DurabilityResult::Lost(loss)), _) => {
                self.context.metrics.losses_reported.inc();
                ErrorReply::Lost(loss)
            }
            (End::Resolved(DurabilityResult::NeverIssued), _) => {
                let words = "this shard's history never issued that receipt; is it from another cluster, or from before \
                             a recovery or a restore? Or it is over 131,072 changes of leader old, and forgotten";
                ErrorReply::Err(words.into())
            }
            // The write was applied, so the error must not be one that clients retry.
            (_, Kind::DurableWrite) => {
                ErrorReply::Unknown("no majority confirmed the write in time; it may or may not survive".into())
            }
            (End::Refused(refusal), _) => self.refusal_reply(waiter.slot, refusal),
            (End::OutOfOrder(refusal), _) => refusal,
            (End::TimedOut, _) => ErrorReply::Timeout("no result yet; ask again, from the same receipt".into()),
        };
        let reply = self.replies.reply_in(number);
        reply.clear();
        reply.error(error);
        self.counting.count_late_error(waiter.command, reply.as_bytes());
    }
}

impl Waiter {
    /// Returns how the wait ends, or else the event to be woken for and the latest time to be woken.
    fn ask(&mut self, shard: &mut Shard, now: Now, block_limit: Duration) -> Result<End, (Awaited, Time)> {
        match shard.ask(now, &mut self.wait) {
            Ok(Some(result)) => Ok(End::Resolved(result)),
            Ok(None) if now.time >= self.deadline => Ok(End::TimedOut),
            Ok(None) => Err((Awaited::Durability(self.wait), self.deadline)),
            Err(refusal) => {
                let until = self.deadline.min(*self.blocked_until.get_or_insert(now.time + block_limit));
                if is_worth_blocking(shard, now, refusal) && now.time < until {
                    Err((Awaited::EndOf(refusal), until))
                } else {
                    Ok(End::Refused(refusal))
                }
            }
        }
    }
}

fn without_timeout(args: Args) -> Result<(Args, Duration), Stop> {
    match args {
        [rest @ .., word, ms] if word.eq_ignore_ascii_case(b"timeout") => {
            Ok((rest, Duration::from_millis(number(ms)?)))
        }
        _ => Ok((args, DEFAULT_TIMEOUT)),
    }
}
