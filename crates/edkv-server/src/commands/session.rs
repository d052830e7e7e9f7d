//! One client's conversation with the node: requests in, replies out, in order.
//!
//! Most commands are answered at once. A sync, a fate or a `DURABLE` write *waits* in [`replies`], while the commands
//! behind it go on running. A command that its shard refuses for the moment is *held*: it stays in the input, and
//! nothing behind it runs until it has, or until the client's limit on holding has passed.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use ed_raft::Time;
use edkv_core::flow::WriteRate;
use edkv_core::replica::Now;
use edkv_store::{TooMuchWork, Work};
use edkv_wire::resp::{Limits, RequestParser, Writer};
use edkv_wire::slot;
use smallvec::SmallVec;

use super::access::Login;
use super::keyspace::KeysProgress;
use super::replies::Replies;
use super::routing::Batch;
use super::table::{self, Command, Handler};
use super::transaction::Transaction;
use super::wakeups::Wakeups;
use super::{Args, Context, Stop};
use crate::clock;
use crate::memory::Account;
use crate::observe::audit::Who;
use crate::state::{Cluster, Replicas};

/// How long a command is held, unless the client says otherwise with `ED.HOLD`.
const DEFAULT_BLOCK_LIMIT: Duration = Duration::from_millis(200);
/// A pipeline that has run for this long lets the other connections of its thread run.
const LONGEST_RUN: Duration = Duration::from_millis(2);
/// A command with more arguments is heavy, whatever it does with them.
const MOST_LIGHT_ARGS: usize = 2048;

pub(crate) struct Session {
    pub(super) context: &'static Context,
    /// Copied from `context`, because nearly every command uses them.
    pub(super) cluster: &'static Cluster,
    pub(super) replicas: &'static Replicas,
    pub(super) account: Arc<Account>,
    pub(super) login: Login,
    /// What the administrative command that is running has said of itself.
    pub(super) audit_detail: String,
    /// Taken out while a request borrows from it.
    parser: Option<RequestParser>,
    pub(super) replies: Replies,
    pub(super) wakeups: Wakeups,
    /// Read after the requests that are running were.
    pub(super) now: Now,
    pub(super) batch: Batch,
    pub(super) block_limit: Duration,
    pub(super) write_rate: WriteRate,
    pub(super) is_blocked: bool,
    /// The shard that last held a command.
    pub(super) blocked_on: Option<u32>,
    /// The held command waits for nothing but the other connections of its thread.
    pub(super) is_yielding: bool,
    /// The held command is heavy, and needs a [turn](crate::client::pacing).
    needs_permit: bool,
    /// The command that is running has one.
    has_permit: bool,
    /// The shard of the latest command that had one. A heavy command waits in that shard's queue.
    pub(super) last_shard: u32,
    pub(super) transaction: Transaction,
    pub(super) keys_progress: Option<Box<KeysProgress>>,
    /// The keys that `ED.BACKUP` is reading.
    pub(super) backup: Option<Box<edkv_store::Snapshot>>,
    pub(super) name: Vec<u8>,
    /// Nothing more is run: the client has quit, or its input cannot be followed.
    pub(super) is_closing: bool,
}

impl Session {
    pub(crate) fn new(context: &'static Context, who: Who, account: Arc<Account>) -> Self {
        Self {
            context,
            cluster: context.host.cluster,
            replicas: context.host.replicas,
            login: Login::new(&context.security, who),
            audit_detail: String::new(),
            parser: Some(RequestParser::new(Limits::default())),
            replies: Replies::new(Writer::within(account.clone())),
            account,
            wakeups: Wakeups::new(),
            now: clock::now(),
            batch: Batch::default(),
            block_limit: DEFAULT_BLOCK_LIMIT,
            write_rate: WriteRate::default(),
            is_blocked: false,
            blocked_on: None,
            is_yielding: false,
            needs_permit: false,
            has_permit: false,
            last_shard: 0,
            transaction: Transaction::default(),
            keys_progress: None,
            backup: None,
            name: Vec::new(),
            is_closing: false,
        }
    }

    /// Has `waker` woken from now on whenever [`Self::run`] may get further without new input. Call `run` next.
    pub(crate) fn wake_through(&mut self, waker: Waker) {
        self.wakeups.wake_through(waker);
    }

    /// Answers the waits that are over, and runs the requests in `input`. Returns how much of it is finished with.
    /// If it [needs a turn](Self::needs_permit), it runs requests only if it `has_permit`.
    pub(crate) fn run(&mut self, input: &[u8], has_permit: bool) -> usize {
        if self.is_blocked || self.replies.has_waits() {
            self.is_blocked &= !std::mem::take(&mut self.is_yielding);
            self.handle_wakeups();
        }
        if input.is_empty() || !self.wants_input() || (self.needs_permit && !has_permit) {
            return 0;
        }
        (self.needs_permit, self.has_permit) = (false, has_permit);
        self.now = clock::now();
        self.batch.began.get_or_insert(self.now.time);
        self.replies.limit_to_part_of(self.account.free_bytes());

        let (mut parser, mut consumed, mut seen) = (self.parser.take().unwrap_or_default(), 0, 0);
        // Before the request runs, or a connection that has been idle would ask for its reply as the greediest of all.
        if parser.is_between_requests() {
            self.note_progress(self.now.time);
        }
        let mut began = None;
        while self.wants_input() {
            match parser.parse(&input[consumed..]) {
                Ok(Some(request)) => {
                    if request.wire.len() < input.len() {
                        let time = clock::coarse();
                        if time - *began.get_or_insert(time) >= LONGEST_RUN {
                            (self.is_blocked, self.is_yielding) = (true, true);
                            break;
                        }
                    }
                    // A lone request has nothing to overlap with.
                    if consumed >= seen && consumed + request.wire.len() < input.len() {
                        seen = consumed + self.look_ahead(&input[consumed..]);
                    }
                    match self.require_permit(request.args.len() > MOST_LIGHT_ARGS) {
                        Ok(()) => self.dispatch(&request.args.iter().collect::<SmallVec<[_; 8]>>()),
                        Err(_) => {
                            self.last_shard = self.shard_of(slot(request.args.iter().nth(1).unwrap_or_default()));
                            self.is_blocked = true;
                        }
                    }
                    self.has_permit = false;
                    consumed += if self.is_blocked { 0 } else { request.wire.len() };
                }
                Ok(None) => break,
                Err(error) => {
                    self.out().error(format_args!("ERR {error}"));
                    self.is_closing = true;
                }
            }
        }
        self.parser = Some(parser);
        if consumed > 0 {
            self.note_progress(self.now.time);
        }
        consumed
    }

    /// Whether it can run nothing until it has a [turn](crate::client::pacing).
    pub(crate) fn needs_permit(&self) -> bool {
        self.needs_permit && !self.is_backed_up()
    }

    pub(crate) fn last_shard(&self) -> u32 {
        self.last_shard
    }

    /// The work that the command which is running may do.
    pub(super) fn work(&self) -> Work {
        if self.has_permit { Work::LIMIT } else { Work::LIGHT }
    }

    /// Holds a command that `is_heavy`, unless it has a turn.
    pub(super) fn require_permit(&mut self, is_heavy: bool) -> Result<(), Stop> {
        if is_heavy && !self.has_permit {
            self.needs_permit = true;
            self.is_yielding = true;
            return Err(Stop::Blocked);
        }
        Ok(())
    }

    /// For a command that has needed more than [`Self::work`], and has changed nothing.
    pub(super) fn out_of_work(&mut self) -> Stop {
        self.require_permit(true).err().unwrap_or_else(|| TooMuchWork.into())
    }

    /// See [`Account::note_progress`].
    pub(crate) fn note_progress(&self, now: Time) {
        self.account.note_progress(now, self.transaction.memory() + self.name.capacity());
    }

    pub(crate) fn wants_input(&self) -> bool {
        !self.is_blocked && !self.is_closing && !self.is_backed_up() && !self.has_overflowed()
    }

    /// Whether a reply could be neither written nor refused, for want of memory. The connection must be closed.
    pub(crate) fn has_overflowed(&self) -> bool {
        self.replies.has_overflowed()
    }

    /// The bytes that it holds, besides its own.
    pub(crate) fn memory(&self) -> usize {
        let Self { parser, replies, transaction, keys_progress, name, .. } = self;
        let in_progress =
            parser.as_ref().map_or(0, RequestParser::memory) + keys_progress.as_ref().map_or(0, |it| it.memory());
        replies.memory() + transaction.memory() + name.capacity() + in_progress
    }

    /// Whether a command waits for a verdict.
    pub(crate) fn has_waits(&self) -> bool {
        self.replies.has_waits()
    }

    /// Whether it keeps a snapshot of a shard alive, for a backup.
    pub(crate) fn holds_snapshot(&self) -> bool {
        self.backup.is_some()
    }

    /// Gives back the memory that it keeps only to use again.
    pub(crate) fn shrink(&mut self) {
        self.replies.shrink();
        self.parser.iter_mut().for_each(RequestParser::shrink);
    }

    /// Tells the client why it is being dropped, unless earlier replies would have to go first.
    pub(crate) fn eviction_reply(&self) -> &'static [u8] {
        let is_next = self.unsent().is_empty() && !self.replies.has_waits() && !self.has_overflowed();
        if is_next {
            b"-OOM closing this connection, because clients have used up their share of max_memory\r\n"
        } else {
            b""
        }
    }

    /// Whether [`Self::run`] stopped only to let others run.
    pub(crate) fn is_yielding(&self) -> bool {
        self.is_yielding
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
        (self.is_closing || (at_end && !self.is_blocked)) && !self.replies.has_waits()
    }

    fn dispatch(&mut self, args: Args) {
        if args.is_empty() {
            return;
        }
        let outcome = match table::find(args).and_then(|command| self.check_rights(command)) {
            Ok(command) if self.transaction.is_open() && !command.has(table::IMMEDIATE) => self.enqueue(command, args),
            Ok(command) => self.perform(command, args),
            Err(stop) => {
                // A web page can make a browser post to loopback. Its body must not be taken for commands.
                self.is_closing = args[0] == b"POST" || args[0].eq_ignore_ascii_case(b"host:");
                self.transaction.mark_failed();
                Err(stop)
            }
        };
        self.conclude(outcome);
    }

    pub(super) fn perform(&mut self, command: &Command, args: Args) -> Result<(), Stop> {
        match command.handler {
            Handler::Store(spec) => self.data(spec, args),
            Handler::WithReceipt(spec) => self.receipted(spec, args),
            Handler::Mark => self.mark(args),
            Handler::Method(run) if command.has(table::ADMIN) => self.administer(command.name, run, args),
            Handler::Method(run) => run(self, args),
        }
    }

    pub(super) fn conclude(&mut self, outcome: Result<(), Stop>) {
        match outcome {
            Ok(()) => {}
            Err(Stop::Error(error)) => self.out().error(error),
            Err(Stop::Blocked) => self.is_blocked = true,
        }
    }

    /// Where the next reply goes.
    pub(super) fn out(&mut self) -> &mut Writer {
        self.replies.tail()
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.forget_watches();
        self.cancel_waits();
        self.context.memory.discard(self.backup.take().into_iter().map(|snapshot| snapshot as _).collect());
    }
}
