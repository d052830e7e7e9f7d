//! One session's connection to one leader, where another session [stands in](super::stand_in) for the client.
//!
//! - After `ED.RESUME`, a refusal stands until the line has had every reply, and resumes. So no request overtakes a refused one.
//! - `ED.DEADLINE` lets a write start only within [`BRIEF_HOLD`] of a time at which its client was there. So it lands neither long after its client has
//!   left, nor after this node has called it unknown.
//! - `ED.HEIR` keeps a transaction from committing without a `WATCH` that its client sent on another connection.
//!
//! A leader of 0.1.0 does not know `ED.FORWARD`. The line then never opens, and the commands are redirected.

use std::collections::VecDeque;
use std::io;
use std::task::{Context, Poll};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_core::replica::Heir;
use edkv_wire::ErrorReply;
use edkv_wire::resp::{Protocol, Stop, Token, Tokens, encode_request};

use super::stand_in::DIRECT;
use super::{Piece, Reading, Request, Shape};
use crate::{BRIEF_HOLD, Call, Caller, Node};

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

#[derive(Default)]
pub(super) struct Line {
    /// `None` once the line has broken.
    pipe: Option<Box<dyn Pipe>>,
    output: VecDeque<u8>,
    input: Vec<u8>,
    /// The unanswered requests. `None` stands for one of the line's own.
    sent: VecDeque<Option<Request>>,
    /// What has come of the reply to the first of those.
    reading: Reading,
    /// A reading of the leader's clock in milliseconds, and a later time on this node's.
    clock: Option<(u64, Time)>,
    /// When the last deadline passes at the latest.
    deadline: Time,
    has_refusal: bool,
    /// When the line was opened, or last answered.
    pub(super) active_at: Time,
}

/// What has become of a request that was sent.
pub(super) enum Outcome {
    /// The reply is in its gap, and has come with these requests to publish.
    Answered(Vec<u8>),
    /// The reply is in its gap, and is `EXECABORT`.
    Aborted,
    /// The leader has said that it has not run the request.
    Refused,
    /// The request has changed nothing, and must be left to the library.
    Returned,
    Unknown,
}

impl Line {
    pub(super) fn open<N: Node>(call: &mut Call<N>, leader: NodeId) -> Self {
        // The leader could not check a login that this node has not.
        let grant = Some(&call.user.grant).filter(|grant| grant.claim().is_none());
        let pipe = grant.and_then(|grant| call.node.dial_as(leader, grant.name()));
        let mut line = Self { pipe, active_at: call.now.time, ..Self::default() };
        if call.out().protocol() == Protocol::Resp3 {
            line.say(&["HELLO", "3"]);
        }
        if call.routing.is_readonly {
            line.say(&["READONLY"]);
        }
        // These come before the name, or the leader would word its refusals for the library.
        line.say(&["ED.FORWARD"]);
        line.say(&["ED.RESUME"]);
        if let Some(name) = call.routing.library.name() {
            line.say(&["CLIENT", "SETINFO", "LIB-NAME", name]);
        }
        line.say(&["ED.DEADLINE"]);
        line
    }

    fn say(&mut self, words: &[impl AsRef<[u8]>]) {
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
        let requests = self.sent.capacity() * size_of::<Request>();
        self.output.capacity() + self.input.capacity() + requests + self.reading.memory()
    }

    /// What the leader's clock shows at `time` at least, in milliseconds. `None` if that is before the clock began.
    fn time_there(&self, time: Time) -> Option<u64> {
        let (ms, read_at) = self.clock?;
        Some((Duration::from_millis(ms) + (time - read_at)).checked_sub(read_at - time)?.as_millis() as u64)
    }

    /// Sends a request whose client was last known to be there at `seen_at`.
    pub(super) fn send<N: Node>(&mut self, call: &Call<N>, request: Request, seen_at: Time) {
        let limit = if mutant::on("forward-with-a-long-deadline") { 10 * BRIEF_HOLD } else { BRIEF_HOLD };
        let deadline = seen_at + limit;
        if std::mem::take(&mut self.has_refusal) {
            self.say(&["ED.RESUME"]);
        }
        if deadline - self.deadline > limit / 4
            && let Some(ms) = self.time_there(deadline)
        {
            self.deadline = deadline;
            self.say(&["ED.DEADLINE", &ms.to_string()]);
        }
        if request.writes && !call.caller.may_forward_until(self.deadline + CLOCK_SLACK) {
            self.hang_up();
        }
        request.scripts.iter().for_each(|source| self.say(&[b"ED.FORWARD", &source[..]]));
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

    /// Returns the requests that have left the line to `leader`.
    pub(super) fn receive<N: Node>(
        &mut self,
        call: &mut Call<N>,
        cx: &mut Context,
        leader: NodeId,
    ) -> Vec<(Request, Outcome)> {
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
        let is_settled = call.now.time >= self.deadline + CLOCK_SLACK || mutant::on("call-a-write-unknown-too-early");
        if self.is_broken() && (is_settled || call.node.has_died(leader)) {
            // A read that the library sent again could see a later write.
            let mut precedes_write = false;
            ended.extend(self.sent.drain(..).flatten().rev().map(|request| {
                precedes_write |= request.writes && !mutant::on("return-an-unanswered-write");
                (request, if precedes_write { Outcome::Unknown } else { Outcome::Returned })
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
        let (mut tokens, mut consumed) = (Tokens::new(input), 0);
        while let Some(token) = Stop::wait_if_incomplete(tokens.token()).ok()? {
            let bytes = &input[std::mem::replace(&mut consumed, tokens.position())..consumed];
            let request = self.sent.front()?.as_ref();
            let shape =
                request.map_or_else(Shape::default, |it| Shape { queued: it.queued, has_prelude: it.has_prelude });
            let Some(Piece { is_bare, end }) = self.reading.take(shape, &token) else { continue };
            let mut outcome = None;
            match (request, &token) {
                (None, Token::Error(_)) => return None,
                (None, &Token::Int(ms)) if is_bare => self.clock = Some((ms.try_into().ok()?, call.node.now().time)),
                (None, _) => {}
                (Some(request), token) => {
                    if let (true, Token::Error(text)) = (is_bare, token) {
                        outcome = Outcome::of_error(&ErrorReply::parse(text));
                    }
                    self.has_refusal |= matches!(outcome, Some(Outcome::Refused | Outcome::Returned));
                    call.replies.extend_reply(request.gap, bytes);
                }
            }
            if let Some(prelude) = end {
                let outcome = outcome.unwrap_or(Outcome::Answered(prelude));
                ended.extend(self.sent.pop_front().flatten().map(|request| (request, outcome)));
            }
        }
        Some(consumed)
    }
}

impl Outcome {
    /// What an `error` of the leader's own means, if it is more than a reply.
    fn of_error(error: &ErrorReply) -> Option<Self> {
        match error.code() {
            "EXECABORT" => Some(Self::Aborted),
            DIRECT => Some(Self::Returned),
            _ => error.is_refusal().then_some(Self::Refused),
        }
    }
}
