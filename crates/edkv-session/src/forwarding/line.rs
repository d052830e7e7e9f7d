//! One session's connection to one leader. The leader sees a careful client, which keeps its writes in order as ours do.
//!
//! - After `ED.RESUME`, a refusal stands until the line has had every reply, and resumes.
//! - After `ED.TICKET`, no write lands in a term that began after it was sent.
//! - `ED.DEADLINE` lets no write land after this node has called it unknown. A write that the network holds for longer than
//!   [`BRIEF_HOLD`] comes back, so that it can be dropped if its client has left.
//! - `ED.HEIR` keeps a transaction from committing without a `WATCH` that its client sent on another connection.

use std::collections::VecDeque;
use std::io;
use std::task::{Context, Poll};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_core::replica::Heir;
use edkv_wire::ErrorReply;
use edkv_wire::resp::{Protocol, Stop, Token, Tokens, encode_request};

use super::Request;
use crate::dispatch::route;
use crate::{BRIEF_HOLD, Call, Caller, Node};

/// How far ahead the deadline is set for a request that may wait for data, or has missed a brief one.
const LONG_DEADLINE: Duration = Duration::from_secs(2);
/// Allows for the rates of two clocks.
const CLOCK_SLACK: Duration = Duration::from_millis(100);
/// One poll reads about this much, and then lets other connections run.
const POLL_BYTES: usize = 256 << 10;

/// A byte stream to a session on another node.
pub trait Pipe: Send {
    /// Sends a first part of `bytes`, and removes that.
    fn poll_send(&mut self, cx: &mut Context, bytes: &mut VecDeque<u8>) -> Poll<io::Result<()>>;
    /// Appends at least one byte to `bytes`. The end of the stream is an error.
    fn poll_receive(&mut self, cx: &mut Context, bytes: &mut Vec<u8>) -> Poll<io::Result<()>>;
}

pub(super) struct Line {
    pub(super) leader: NodeId,
    /// `None` once the line has broken.
    pipe: Option<Box<dyn Pipe>>,
    output: VecDeque<u8>,
    input: Vec<u8>,
    /// The unanswered requests. `None` stands for one of the line's own.
    sent: VecDeque<Option<Request>>,
    /// How many commands of the first of those the leader has queued.
    queued: usize,
    /// How many tokens that request still lacks, once its reply has begun.
    missing: usize,
    /// A reading of the leader's clock in milliseconds, and a later time on this node's.
    clock: Option<(u64, Time)>,
    /// When the last deadline passes at the latest.
    deadline: Time,
    /// A time by which every deadline has passed, whatever the clocks' rates.
    settled_at: Time,
    has_refusal: bool,
    /// A write has missed its deadline since the line last resumed.
    is_slow: bool,
    /// When the line was last used or answered.
    pub(super) active_at: Time,
    /// When the other node was last known to lead the shard of the oldest request.
    pub(super) led_at: Time,
}

/// What has become of a request that was sent.
pub(super) enum Outcome {
    /// The reply is in its gap.
    Answered,
    /// The same, and the reply is `EXECABORT`.
    Aborted,
    NotApplied,
    Unknown,
}

impl Line {
    pub(super) fn open<N: Node>(call: &mut Call<N>, leader: NodeId) -> Self {
        let (output, input, sent, queued, missing, clock, has_refusal) = Default::default();
        // The leader could not check a login that this node has not.
        let grant = Some(&call.user.grant).filter(|grant| grant.claim().is_none());
        let pipe = grant.and_then(|grant| call.node.dial_as(leader, grant.name()));
        let (deadline, active_at, led_at) = (Time::ZERO, call.now.time, call.now.time);
        let mut line = Self {
            leader,
            pipe,
            output,
            input,
            sent,
            queued,
            missing,
            clock,
            deadline,
            settled_at: Time::ZERO,
            has_refusal,
            is_slow: false,
            active_at,
            led_at,
        };
        if call.out().protocol() == Protocol::Resp3 {
            line.say(&["HELLO", "3"]);
        }
        if call.routing.is_readonly {
            line.say(&["READONLY"]);
        }
        if let Some(name) = call.routing.library.name() {
            line.say(&["CLIENT", "SETINFO", "LIB-NAME", name]);
        }
        ["ED.TICKET", "ED.RESUME", "ED.DEADLINE"].into_iter().for_each(|command| line.say(&[command]));
        line
    }

    fn say(&mut self, words: &[&str]) {
        let mut bytes = Vec::new();
        encode_request(&mut bytes, words);
        self.output.extend(bytes);
        self.sent.push_back(None);
    }

    pub(super) fn has_opened(&self) -> bool {
        self.clock.is_some()
    }

    pub(super) fn is_broken(&self) -> bool {
        self.pipe.is_none()
    }

    pub(super) fn takes_requests(&self) -> bool {
        self.has_opened() && !self.is_broken() && (!self.has_refusal || self.sent.is_empty())
    }

    pub(super) fn oldest(&self) -> Option<&Request> {
        self.sent.iter().flatten().next()
    }

    pub(super) fn memory(&self) -> usize {
        self.output.capacity() + self.input.capacity() + self.sent.capacity() * size_of::<Request>()
    }

    /// What the leader's clock shows at `time` at least, in milliseconds. `None` if that is before the clock began.
    fn time_there(&self, time: Time) -> Option<u64> {
        let (ms, read_at) = self.clock?;
        Some((Duration::from_millis(ms) + (time - read_at)).checked_sub(read_at - time)?.as_millis() as u64)
    }

    pub(super) fn send<N: Node>(&mut self, call: &Call<N>, request: Request) {
        let now = call.now.time;
        if self.sent.is_empty() {
            self.active_at = now;
        }
        if std::mem::take(&mut self.has_refusal) {
            self.is_slow = false;
            self.say(&["ED.RESUME"]);
        }
        let ahead = if request.blocks || request.was_late { LONG_DEADLINE } else { BRIEF_HOLD };
        if !(now + ahead * 3 / 4..=now + ahead).contains(&self.deadline)
            && let Some(ms) = self.time_there(now + ahead)
        {
            (self.deadline, self.settled_at) = (now + ahead, now + LONG_DEADLINE + CLOCK_SLACK);
            self.say(&["ED.DEADLINE", &ms.to_string()]);
        }
        if request.writes && !call.caller.may_forward_until(self.settled_at) {
            self.hang_up();
        }
        if request.is_transaction() {
            self.begin_transaction(&call.transaction.heir, call.node.shard_of(request.slot), request.slot);
        }
        self.output.extend(&request.bytes);
        self.sent.push_back(Some(request));
    }

    fn begin_transaction(&mut self, heir: &Heir, shard: u32, slot: u16) {
        let connected = self.time_there(heir.connected_at()).unwrap_or(0).to_string();
        match heir.settled_at(shard, slot).and_then(|at| self.time_there(at)) {
            Some(settled) => self.say(&["ED.HEIR", &slot.to_string(), &connected, &settled.to_string()]),
            None => self.say(&["ED.HEIR", &slot.to_string(), &connected]),
        }
        self.say(&["MULTI"]);
    }

    pub(super) fn hang_up(&mut self) {
        self.pipe = None;
    }

    pub(super) fn flush(&mut self, cx: &mut Context) {
        self.pipe.take_if(|pipe| matches!(pipe.poll_send(cx, &mut self.output), Poll::Ready(Err(_))));
    }

    /// Returns the requests that have left the line.
    pub(super) fn receive<N: Node>(&mut self, call: &mut Call<N>, cx: &mut Context) -> Vec<(Request, Outcome)> {
        let (mut ended, enough) = (Vec::new(), self.input.len() + POLL_BYTES);
        while let Some(Poll::Ready(result)) = self.pipe.as_mut().map(|pipe| pipe.poll_receive(cx, &mut self.input)) {
            self.active_at = call.now.time;
            if result.is_err() {
                self.hang_up();
            } else if self.input.len() >= enough {
                cx.waker().wake_by_ref();
                break;
            }
        }
        let mut input = std::mem::take(&mut self.input);
        match self.parse(call, &input, &mut ended) {
            Some(consumed) => self.input = if consumed == 0 { input } else { input.split_off(consumed) },
            None => self.hang_up(),
        }
        if self.is_broken() && (call.now.time >= self.settled_at || call.node.has_died(self.leader)) {
            // A read that went again could see a later write.
            let mut precedes_write = false;
            ended.extend(self.sent.drain(..).flatten().rev().map(|request| {
                precedes_write |= request.writes;
                (request, if precedes_write { Outcome::Unknown } else { Outcome::NotApplied })
            }));
        }
        ended
    }

    /// Moves replies from `input` to their gaps. Returns how many bytes that took, or `None` if the line is of no more use.
    fn parse<N: Node>(
        &mut self,
        call: &mut Call<N>,
        input: &[u8],
        ended: &mut Vec<(Request, Outcome)>,
    ) -> Option<usize> {
        let (mut tokens, mut start) = (Tokens::new(input), 0);
        while let Some(token) = Stop::wait_if_incomplete(tokens.token()).ok()? {
            let (is_first, mut outcome) = (self.missing == 0, Outcome::Answered);
            match (self.sent.front()?, &token) {
                (None, Token::Error(_)) => return None,
                (None, &Token::Int(ms)) if is_first => self.clock = Some((ms.try_into().ok()?, call.node.now().time)),
                (None, _) => {}
                // After an error here, `EXEC` fails too.
                (Some(request), _) if self.queued < request.queued => {
                    (self.queued, start) = (self.queued + 1, tokens.position());
                    continue;
                }
                (Some(request), Token::Error(text)) if is_first && request.is_refused_by(&ErrorReply::parse(text)) => {
                    (self.has_refusal, outcome) = (true, Outcome::NotApplied);
                    self.is_slow |= text.ends_with(route::PAST_DEADLINE.as_bytes());
                }
                (Some(request), token) => {
                    if is_first
                        && request.is_transaction()
                        && matches!(token, Token::Error(text) if text.starts_with(b"EXECABORT"))
                    {
                        outcome = Outcome::Aborted;
                    }
                    call.replies.extend_reply(request.gap, &input[start..tokens.position()]);
                }
            }
            self.missing = self.missing.saturating_sub(1) + if let Token::Array(len) = token { len } else { 0 };
            if self.missing == 0 {
                self.queued = 0;
                if let Some(mut request) = self.sent.pop_front().flatten() {
                    request.was_late |= self.is_slow;
                    ended.push((request, outcome));
                }
            }
            start = tokens.position();
        }
        Some(start)
    }
}
