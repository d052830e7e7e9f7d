//! Cuts a connection's bytes into requests, and dispatches each.

use std::time::Duration;

use ed_raft::Time;
use edkv_wire::ErrorReply;
use edkv_wire::resp::{Limits, ProtocolError, RequestParser, Skipped};
use edkv_wire::slot;
use smallvec::SmallVec;

use super::Suspended;
use super::replies::End;
use crate::commands::Progress;
use crate::dispatch::{Lookahead, Parsed, Part, Requests, dispatch};
use crate::{Args, Attempt, Call, Caller, Node, Observed, Right};

/// A pipeline that has run for this long yields to the other connections of its thread.
const LONGEST_RUN: Duration = Duration::from_millis(2);
/// A request with more arguments than this needs a permit.
const MOST_LIGHT_ARGS: usize = 2048;

#[derive(Default)]
pub(super) struct Input {
    parser: RequestParser,
    /// `Some` while the input is in the middle of a request that is too large.
    skipped: Option<Skipped>,
}

/// How far one call of [`Input::run`] has got.
struct Run<'a> {
    input: &'a [u8],
    consumed: usize,
    /// When the run must yield. Set at the first request, unless that is the only one.
    ends_at: Option<Time>,
}

impl Input {
    #[inline]
    pub(super) fn look_ahead<'a, N: Node>(&self, ahead: &mut Lookahead<'a, N>, input: &'a [u8]) -> Part {
        if self.is_skipping() { Part::default() } else { ahead.add(&self.parser, input) }
    }

    /// Runs the requests in `input`, until one is suspended. The `first` have been parsed. Returns how many bytes were consumed.
    #[inline]
    pub(super) fn run<N: Node>(
        &mut self,
        call: &mut Call<N>,
        input: &[u8],
        first: Requests<N>,
    ) -> (usize, Option<Suspended>) {
        let mut run = Run { input, consumed: 0, ends_at: None };
        let mut suspended = run.try_all(call, first).err();
        if suspended.is_none() && run.consumed < input.len() {
            suspended = self.run_unparsed(call, &mut run).err();
        }
        (run.consumed, suspended)
    }

    #[inline(never)]
    fn run_unparsed<N: Node>(&mut self, call: &mut Call<N>, run: &mut Run) -> Result<(), Suspended> {
        let mut ahead = Lookahead::default();
        while run.consumed < run.input.len() && call.replies.takes_more() {
            ahead.clear();
            let part = self.look_ahead(&mut ahead, &run.input[run.consumed..]);
            if part.count() > 0 {
                ahead.prefetch(call.node);
                run.try_all(call, ahead.requests(part))?;
            } else if !self.run_alone(call, run)? {
                break;
            }
        }
        Ok(())
    }

    /// Goes on with a request that has come in pieces, or is inline, long or invalid. Returns false if it needs more input.
    #[inline(never)]
    fn run_alone<N: Node>(&mut self, call: &mut Call<N>, run: &mut Run) -> Result<bool, Suspended> {
        if self.skipped.is_some() {
            return Ok(self.skip(call, run.input, &mut run.consumed));
        }
        self.parser.fit_limit_to(&run.input[run.consumed..], |words| {
            // Every named user has that right, and is held to its rules instead.
            let is_allowed = |command| call.user.grant.check::<N>(command, words).is_ok();
            call.caller.has(Right::Admin) && N::table().named(words[0]).is_some_and(is_allowed)
        });
        match self.parser.parse(&run.input[run.consumed..]) {
            Ok(Some(request)) => {
                let args: SmallVec<[_; 8]> = request.args.iter().collect();
                run.try_all(call, Requests::one(&args, &Parsed::alone(&args, request.wire.len())))?;
            }
            Ok(None) => return Ok(false),
            Err(error) => run.consumed += self.abandon(call, error),
        }
        self.parser = RequestParser::default();
        Ok(true)
    }

    /// Gives up the request that could not be parsed. Returns how many of its bytes have been consumed.
    #[cold]
    fn abandon<N: Node>(&mut self, call: &mut Call<N>, error: ProtocolError) -> usize {
        let Some((parsed, rest)) = self.parser.abandon(error) else {
            close_for(call, error);
            return 0;
        };
        self.skipped = Some(rest);
        parsed
    }

    /// Consumes what has arrived of a request that is too large, and refuses it at its end. Returns whether it has ended.
    #[cold]
    fn skip<N: Node>(&mut self, call: &mut Call<N>, input: &[u8], consumed: &mut usize) -> bool {
        match self.skipped.as_mut().map_or(Ok(false), |rest| rest.advance(input, consumed)) {
            Ok(false) => return false,
            Ok(true) => {
                let Limits { request_bytes, args, .. } = Limits::default();
                refuse(call, format!("a request may take at most {request_bytes} bytes and {args} words"));
                call.transaction.mark_failed();
            }
            Err(error) => close_for(call, error),
        }
        self.skipped = None;
        true
    }

    #[inline]
    pub(super) fn is_skipping(&self) -> bool {
        self.skipped.is_some()
    }

    #[inline]
    pub(super) fn is_between_requests(&self) -> bool {
        self.parser.is_between_requests()
    }

    #[inline]
    pub(super) fn memory(&self) -> usize {
        self.parser.memory()
    }

    pub(super) fn shrink(&mut self) {
        self.parser.shrink();
    }
}

impl Run<'_> {
    /// Runs `requests`, which are next in the input, while the session takes more.
    #[inline(never)]
    fn try_all<N: Node>(&mut self, call: &mut Call<N>, mut requests: Requests<N>) -> Result<(), Suspended> {
        let (mut outcome, mut next_shard) = (Ok(()), requests.next_shard());
        while call.replies.takes_more()
            && let Some((args, request)) = requests.take_next()
        {
            let shard = std::mem::replace(&mut next_shard, requests.next_shard());
            call.streak.goes_on = false;
            match next_shard {
                Some(_) if next_shard == shard => call.streak.goes_on = call.allows_streaks(),
                Some(other) => call.node.prefetch_lock(other),
                None => {}
            }
            if let Err(suspended) = self.try_request(call, args, request) {
                outcome = Err(suspended);
                break;
            }
            call.streak.review_lull();
        }
        call.streak.end();
        outcome
    }

    /// Runs the next request, and consumes it unless it is suspended.
    #[inline(always)]
    fn try_request<N: Node>(&mut self, call: &mut Call<N>, args: Args, request: &Parsed<N>) -> Result<(), Suspended> {
        if !std::mem::replace(&mut call.streak.lull.has_read_clock, true) && request.wire_bytes < self.input.len() {
            let time = call.node.coarse_time();
            if time >= *self.ends_at.get_or_insert_with(|| time + LONGEST_RUN) {
                return Err(Suspended::Yielding);
            }
        }
        call.routing.batch.note_request(self.input, request.wire_bytes);
        call.routing.write_rate.set_request_bytes(request.wire_bytes);
        let observed_from = call.caller.observes_next().then(|| call.replies.end());
        let outcome = match args.len() {
            0 => Ok(()),
            len if len <= MOST_LIGHT_ARGS || call.has_permit => dispatch(call, args, request),
            _ => Err(Suspended::ForPermit { shard: call.node.shard_of(slot(args[1])) }),
        };
        if outcome.is_err() {
            let attempt = match &*call.progress {
                Some(progress) if progress.awaits_data() => Attempt::AwaitsData,
                Some(Progress::Withheld(_)) => Attempt::AwaitsDurability,
                _ => Attempt::Suspended,
            };
            call.caller.end_attempt(self.input, self.consumed, call.now, attempt);
            return outcome;
        }
        if let Some(start) = observed_from {
            report(call, args, request.wire_bytes, start);
        }
        match call.replies.has_waits() {
            true => call.caller.end_attempt(self.input, self.consumed, call.now, call.replies.last_as_withheld()),
            false => call.caller.end_attempt(self.input, self.consumed, call.now, Attempt::Finished),
        }
        call.has_permit = false;
        self.consumed += request.wire_bytes;
        Ok(())
    }
}

/// Tells the caller of the request that has just run, and whose reply began at `start`.
#[cold]
#[inline(never)]
fn report<N: Node>(call: &mut Call<N>, args: Args, request_bytes: usize, start: End) {
    call.streak.end();
    let Some(command) = call.command.filter(|_| !args.is_empty()) else { return };
    let observed = Observed {
        name: command.name,
        flags: command.flags,
        args,
        keys: &command.keys_among(args),
        is_on_replica: call.is_on_replica(),
        has_id: crate::commands::once::covers_request(call),
        request_bytes,
        reply_bytes: call.replies.bytes_since(start),
    };
    call.caller.observe(&observed);
}

fn close_for<N: Node>(call: &mut Call<N>, error: ProtocolError) {
    refuse(call, error.to_string());
    call.close_after_reply();
}

fn refuse<N: Node>(call: &mut Call<N>, words: String) {
    let error = ErrorReply::Err(words.into());
    call.caller.count_error(None, &error);
    call.out().error(error);
}
