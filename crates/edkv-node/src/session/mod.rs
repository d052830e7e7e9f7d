//! One client's conversation with the node: requests in, replies out, in order.
//!
//! Most commands are answered at once. A sync, a fate or a `DURABLE` write *waits* in [`replies`], while the commands
//! behind it go on running. A command that its shard refuses for the moment is *held*: it stays in the input, and
//! nothing behind it runs until it has, or until the client's limit on holding has passed.

mod access;
mod bell;
mod catalog;
mod cluster;
mod keyed;
mod keyspace;
mod placement;
mod replies;
mod salvage;
mod server;
mod transaction;
mod waits;

use std::task::Waker;
use std::time::Duration;

use ed_raft::{Refusal, Time};
use edkv_wire::resp::{Limits, RequestParser, Writer};
use edkv_wire::{ErrorReply, shard_of};
use smallvec::SmallVec;

pub(crate) use self::access::vet;
use self::bell::Bell;
use self::catalog::{Action, Command};
use self::keyspace::Listing;
use self::replies::Replies;
use self::salvage::Salvage;
use self::transaction::Transaction;
use crate::clock;
use crate::node::Node;
use crate::security::Rights;
use crate::shard::{Awaited, Now, Shard};

/// How long a command is held, unless the client says otherwise with `ED.HOLD`.
const DEFAULT_HOLD: Duration = Duration::from_millis(200);
/// A client that never pauses between requests still starts a new batch this often.
const MAX_BATCH_AGE: Duration = Duration::from_millis(250);

/// A request: the command's name, and then its arguments.
type Args<'a> = &'a [&'a [u8]];

pub(crate) struct Session<'a> {
    node: &'a Node,
    rights: Rights,
    /// Taken out while a request borrows from it.
    parser: Option<RequestParser>,
    replies: Replies,
    bell: Bell,
    /// Read after the requests that are running were.
    now: Now,
    batch: Batch,
    hold: Duration,
    is_held: bool,
    /// The held command waits for nothing but the other connections of its thread.
    wants_turn: bool,
    transaction: Transaction,
    listing: Option<Box<Listing>>,
    salvage: Option<Box<Salvage>>,
    name: Vec<u8>,
    /// Nothing more is run: the client has quit, or its input cannot be followed.
    is_closing: bool,
}

/// The requests that arrived together.
#[derive(Default)]
struct Batch {
    began: Option<Time>,
    /// The shards that have refused one of them. A client sends that one again, so the writes that it sent behind it
    /// must not overtake it.
    refused: Vec<(u32, Refusal)>,
}

/// Why a command was not answered as usual.
enum Stop {
    /// This is its reply.
    Error(ErrorReply),
    /// It has been held, and must be run again.
    Held,
}

impl From<ErrorReply> for Stop {
    fn from(error: ErrorReply) -> Self {
        Self::Error(error)
    }
}

fn bad_input(words: impl Into<std::borrow::Cow<'static, str>>) -> Stop {
    Stop::Error(ErrorReply::Err(words.into()))
}

impl<'a> Session<'a> {
    pub(crate) fn new(node: &'a Node) -> Self {
        Self {
            node,
            rights: node.security.rights_of_strangers(),
            parser: Some(RequestParser::new(Limits::default())),
            replies: Replies::default(),
            bell: Bell::new(),
            now: clock::now(),
            batch: Batch::default(),
            hold: DEFAULT_HOLD,
            is_held: false,
            wants_turn: false,
            transaction: Transaction::default(),
            listing: None,
            salvage: None,
            name: Vec::new(),
            is_closing: false,
        }
    }

    /// Has `waker` woken from now on whenever [`Self::run`] may get further without new input. Call `run` next.
    pub(crate) fn wake_through(&mut self, waker: Waker) {
        self.bell.wake_through(waker);
    }

    /// Notes that more input has arrived, which `continues` a request that was cut short, or not.
    pub(crate) fn begin_batch(&mut self, continues: bool) {
        if !continues || self.batch.began.is_some_and(|began| self.now.time - began > MAX_BATCH_AGE) {
            self.batch.refused.clear();
        }
        if self.batch.refused.is_empty() {
            self.batch.began = None;
        }
    }

    /// Answers the waits that are over, and runs the requests in `input`. Returns how much of it is finished with.
    pub(crate) fn run(&mut self, input: &[u8]) -> usize {
        if self.is_held || self.replies.has_waits() {
            self.is_held &= !std::mem::take(&mut self.wants_turn);
            self.answer_bell();
        }
        if input.is_empty() || !self.wants_input() {
            return 0;
        }
        self.now = clock::now();
        self.batch.began.get_or_insert(self.now.time);

        let (mut parser, mut consumed) = (self.parser.take().unwrap_or_default(), 0);
        while self.wants_input() {
            match parser.parse(&input[consumed..]) {
                Ok(Some(request)) => {
                    self.dispatch(&request.args.iter().collect::<SmallVec<[_; 8]>>());
                    consumed += if self.is_held { 0 } else { request.wire.len() };
                }
                Ok(None) => break,
                Err(error) => {
                    self.out().error(format_args!("ERR {error}"));
                    self.is_closing = true;
                }
            }
        }
        self.parser = Some(parser);
        consumed
    }

    pub(crate) fn wants_input(&self) -> bool {
        !self.is_held && !self.is_closing && !self.is_backed_up()
    }

    /// Whether [`Self::run`] stopped only to let others run.
    pub(crate) fn wants_turn(&self) -> bool {
        self.wants_turn
    }

    /// Whether so many replies are waiting, to be sent or for a verdict, that no more requests are run.
    pub(crate) fn is_backed_up(&self) -> bool {
        self.replies.is_full()
    }

    /// The replies that can go.
    pub(crate) fn unsent(&self) -> &[u8] {
        self.replies.unsent()
    }

    pub(crate) fn sent(&mut self, count: usize) {
        self.replies.sent(count);
    }

    /// Whether there will never be another reply, given whether the input is `at_end`.
    pub(crate) fn is_finished(&self, at_end: bool) -> bool {
        (self.is_closing || (at_end && !self.is_held)) && !self.replies.has_waits()
    }

    fn dispatch(&mut self, args: Args) {
        if args.is_empty() {
            return;
        }
        let outcome = match catalog::find(args).and_then(|command| self.permit(command)) {
            Ok(command) if self.transaction.is_open() && !command.steers_transaction() => self.enqueue(command, args),
            Ok(command) => self.perform(command, args),
            Err(stop) => {
                // A web page can make a browser post to loopback. Its body must not be taken for commands.
                self.is_closing = args[0] == b"POST" || args[0].eq_ignore_ascii_case(b"host:");
                self.transaction.spoil();
                Err(stop)
            }
        };
        self.conclude(outcome);
    }

    fn perform(&mut self, command: Command, args: Args) -> Result<(), Stop> {
        match command.action {
            Action::Data(spec) => self.data(spec, args),
            Action::Receipted(spec) => self.receipted(spec, args),
            Action::Mark => self.mark(args),
            Action::Routed(run)
            | Action::Survey(run)
            | Action::Steer(run)
            | Action::Local(run)
            | Action::Admin(run) => run(self, args),
        }
    }

    fn conclude(&mut self, outcome: Result<(), Stop>) {
        match outcome {
            Ok(()) => {}
            Err(Stop::Error(error)) => self.out().error(error),
            Err(Stop::Held) => self.is_held = true,
        }
    }

    /// Where the next reply goes.
    fn out(&mut self) -> &mut Writer {
        self.replies.tail()
    }

    fn shard_of(&self, slot: u16) -> u32 {
        shard_of(slot, self.node.cluster.shards)
    }

    /// Runs `visit` on the shard that owns `slot`. If that refuses, the command is held, redirected or refused.
    fn on_shard<T>(
        &mut self,
        slot: u16,
        writes: bool,
        visit: impl FnOnce(&mut Shard, Now, &mut Writer) -> Result<T, Refusal>,
    ) -> Result<T, Stop> {
        let (number, now) = (self.shard_of(slot), self.now);
        let earlier = self.batch.refused.iter().find(|(shard, _)| *shard == number).map(|&(_, refusal)| refusal);
        if let Some(refusal) = earlier.filter(|_| writes) {
            return Err(self.explain(slot, refusal).into());
        }

        let hold_until = self.batch.began.unwrap_or(now.time) + self.hold;
        let outcome = self.node.with_shard(number, |shard| match visit(shard, now, self.replies.tail()) {
            Err(refusal) if may_pass(refusal) && now.time < hold_until => {
                shard.wake_for(Awaited::EndOf(refusal), hold_until, self.bell.for_held());
                Ok(None)
            }
            outcome => outcome.map(Some),
        });
        match outcome.unwrap_or(Err(Refusal::NotLeader(None))) {
            Ok(answer) => answer.ok_or(Stop::Held),
            Err(refusal) => {
                self.batch.refused.extend(earlier.is_none().then_some((number, refusal)));
                Err(self.explain(slot, refusal).into())
            }
        }
    }

    /// The error for a refusal. All of them mean that the command was certainly not applied.
    fn explain(&self, slot: u16, refusal: Refusal) -> ErrorReply {
        self.explain_for(self.shard_of(slot), slot, refusal)
    }

    fn explain_for(&self, shard: u32, slot: u16, refusal: Refusal) -> ErrorReply {
        let Refusal::NotLeader(named) = refusal else {
            return ErrorReply::TryAgain(format!("shard {shard}: {refusal}").into());
        };
        let placement = self.node.placement();
        let leader = named.or_else(|| self.node.reign(shard).1).and_then(|leader| placement.node(leader.0));
        // One of the shard's own replicas will know more than a node that has heard nothing.
        let is_replica = placement.group(shard).is_held_by(self.node.me.number);
        match leader.or((!is_replica).then(|| placement.home_node(shard))) {
            Some(node) if node.number != self.node.me.number => {
                ErrorReply::Moved { slot, address: node.client.clone() }
            }
            _ => ErrorReply::ClusterDown(format!("shard {shard} has no leader; `edkv status` says why").into()),
        }
    }
}

/// Whether waiting here might do better than going elsewhere.
fn may_pass(refusal: Refusal) -> bool {
    !matches!(refusal, Refusal::NotLeader(Some(_)))
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.forget_watches();
    }
}
