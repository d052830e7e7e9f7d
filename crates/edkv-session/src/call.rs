//! What a command's function is given, and what it returns.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};
use std::task::Waker;

use ed_raft::Refusal;
use edkv_core::replica::{Now, Ran};
use edkv_store::{TooMuchWork, Work};
use edkv_wire::resp::{Overflow, Writer};
use edkv_wire::{ErrorReply, META_GROUP};

use crate::acl::ActingUser;
use crate::commands::{Progress, Transaction};
use crate::dispatch::{Dialect, Routing, Streak, route};
use crate::push::Pushes;
use crate::session::{Replies, Wakeups};
use crate::{BRIEF_HOLD, Caller, Command, Greeting, Library, Node, Suspended};

/// A request: the command's name, and then its arguments.
pub type Args<'a> = &'a [&'a [u8]];

/// A command that returns `Ok` has written its reply to [`Call::out`].
pub type Result<T = (), E = Stop> = std::result::Result<T, E>;

/// Why a command returned without writing a reply.
#[derive(Debug)]
pub enum Stop {
    /// The session writes this error as the reply. The box keeps every result on a put's way small.
    Error(Box<ErrorReply>),
    /// The command has had no effect. The request stays in the input, and the session runs it again later.
    Suspend(Suspended),
    /// The command has had no effect, and another node leads its shard. Only a connection that may be forwarded gets this.
    Forward,
}

/// The result of a task that a command has [left to the host](Call::await_host).
pub(crate) type Verdict = Arc<OnceLock<Result<i64, ErrorReply>>>;

/// What a command may use. The input and the suspending of commands stay the session's own.
pub struct Call<'a, N: Node> {
    /// The node.
    pub node: &'a N,
    /// The client.
    pub caller: &'a mut N::Caller,
    /// Read after the running requests arrived, as the lease check requires.
    pub now: Now,
    /// The running command, or else the last.
    pub(crate) command: Option<&'static Command<N>>,
    /// Whether the running command may be [heavy](Self::require_permit).
    pub(crate) has_permit: bool,
    /// What the last request that ran on a shard has seen.
    pub(crate) ran: Ran,
    pub(crate) streak: Streak<'a, N>,
    pub(crate) user: &'a mut ActingUser,
    pub(crate) replies: &'a mut Replies,
    pub(crate) wakeups: &'a Wakeups,
    pub(crate) routing: &'a mut Routing,
    pub(crate) transaction: &'a mut Transaction,
    pub(crate) pushes: &'a mut Pushes,
    /// What a suspended command has left for its next try.
    pub(crate) progress: &'a mut Option<Progress>,
}

impl<N: Node> Call<'_, N> {
    /// The buffer for the reply.
    #[inline]
    pub fn out(&mut self) -> &mut Writer {
        self.replies.tail()
    }

    /// Replies `OK`.
    pub fn ok(&mut self) -> Result {
        self.out().ok();
        Ok(())
    }

    /// Runs `write`, and replaces the reply by an error if there is no memory for it.
    pub fn write_long_reply(&mut self, write: impl FnOnce(&mut Writer)) -> Result {
        let (start, out) = (self.out().len(), self.out());
        write(out);
        let Some(overflow) = out.overflow() else { return Ok(()) };
        out.truncate(start);
        Err(overflow.into())
    }

    /// Replies with bytes that many connections send. A crowd would take seconds, and gigabytes, to make a copy for each.
    pub fn write_shared_reply(&mut self, reply: &Arc<Writer>) -> Result {
        let may_share = !self.is_silent() && self.caller.free_bytes() >= reply.len();
        if may_share && self.replies.share(reply) { Ok(()) } else { self.write_long_reply(|out| out.append(reply)) }
    }

    /// Closes the connection once the running command's reply has been sent.
    pub fn close_after_reply(&mut self) {
        self.replies.close();
    }

    /// Sets in whose name the connection writes from now on.
    pub fn write_as(&mut self, writer: edkv_core::standby::Writer) {
        self.routing.link = writer;
    }

    /// Call after a login, so that the next command of the pipeline has the new user's permissions.
    pub fn take_up_permissions(&mut self) {
        *self.user = ActingUser::of(self.caller.permissions());
        if !self.pushes.are_allowed::<N>(&self.user.grant) {
            self.close_after_reply();
        }
    }

    /// Call when the running command has failed. The next command would take what it has left for its own.
    pub(crate) fn drop_progress(&mut self) {
        *self.progress = None;
        self.routing.unsettled.clear();
    }

    /// Suspends the command until a task of the host's has ended. At the command's first try, `start` begins the task,
    /// which must set the verdict and then drop the waker.
    pub fn await_host(&mut self, start: impl FnOnce(Verdict, Waker)) -> Result<i64> {
        let verdict = if let Some(Progress::Host(verdict)) = self.progress.take() {
            verdict
        } else {
            let verdict = Verdict::default();
            start(verdict.clone(), self.wakeups.for_suspended());
            verdict
        };
        if let Some(result) = verdict.get() {
            match self.routing.library.times_whole_pipelines {
                true => self.routing.batch.restart_hold(self.now.time),
                false => self.routing.batch.restart_clock(self.now.time),
            }
            return Ok(result.clone()?);
        }
        *self.progress = Some(Progress::Host(verdict));
        Err(Stop::Suspend(Suspended::OnErrands))
    }

    /// Like [`Self::await_host`], but gives `UNKNOWN` at the end of the request's budget. The task must then undo no later command.
    pub fn await_host_within_budget(&mut self, start: impl FnOnce(Verdict, Waker)) -> Result<i64> {
        match self.await_host(start) {
            Err(Stop::Suspend(_)) if !self.may_wait_until(self.end_of_patience()) => {
                let words =
                    "the change has not been confirmed in time, and may still take effect; send the command again";
                Err(ErrorReply::Unknown(words.into()).into())
            }
            outcome => outcome,
        }
    }

    /// Suspends a command that `is_heavy` until it has a permit. A node gives out one at a time, so that heavy commands
    /// cannot take all of its threads.
    #[inline]
    pub fn require_permit(&self, is_heavy: bool) -> Result {
        if is_heavy && !self.has_permit { Err(self.await_permit()) } else { Ok(()) }
    }

    /// The reply to a command that the meta group, numbered `group`, has refused.
    pub fn refusal_of_meta_group(&self, group: u32, refusal: Refusal) -> ErrorReply {
        let dialect = self.routing.dialect.informed();
        let address =
            if let Refusal::NotLeader(leader) = refusal { self.node.address_to_ask(group, leader) } else { None };
        match address {
            Some(address) => ErrorReply::Moved { slot: 0, address: dialect.spell(address) },
            None => route::plain_refusal(dialect, group, refusal),
        }
    }

    /// The client has shown that it deals with `TRYAGAIN`, so its commands need not be held for long.
    pub fn expect_refusals(&mut self) {
        self.routing.dialect = self.routing.dialect.informed();
    }

    /// The row of the client's library.
    pub fn library(&self) -> &'static Library {
        self.routing.library
    }

    /// Call at each request that may show which library the client is.
    pub fn note_greeting(&mut self, greeting: Greeting) {
        self.routing.library = self.routing.library.after(greeting, self.routing.last_shard.is_none());
        if self.routing.library.is_forwarded && self.routing.dialect == Dialect::Redis {
            self.routing.forwarding.get_or_insert_default();
        }
    }

    /// Holds `CLUSTER INFO` until every shard `serves`, if the library needs that. It connects at each `MOVED`, which can come
    /// before this node has heard that the new leader serves.
    pub fn hold_health_check(&self, serves: impl FnOnce() -> bool) -> Result {
        let is_held = self.routing.library.needs_a_healthy_cluster
            && self.routing.last_shard.is_none()
            && self.now.time < self.budget().held_until
            && !serves()
            && self.node.wake_after(BRIEF_HOLD / 4, self.wakeups.for_suspended());
        if is_held { Err(Stop::Suspend(Suspended::OnErrands)) } else { Ok(()) }
    }

    /// Whether the client has connected to the node's `replica` address, and so may be shown only durable state.
    pub fn is_on_replica(&self) -> bool {
        self.routing.reader.is_some()
    }

    /// Whether a data command's way to its shard and back takes no other lock. No data command that succeeds changes that.
    #[inline]
    pub(crate) fn allows_streaks(&self) -> bool {
        !self.pushes.is_used()
            && !self.user.is_restricted
            && !self.routing.batch.standing.may_refuse_at_once()
            && !self.is_on_replica()
    }

    /// The name under which the running command is counted.
    #[inline]
    pub(crate) fn command_name(&self) -> &'static str {
        self.command.map_or("NULL", |command| command.name)
    }

    /// The work limit of the running command.
    #[inline]
    pub(crate) fn work(&self) -> Work {
        if self.has_permit { Work::LIMIT } else { Work::LIGHT }
    }

    /// For a command that passed [`Self::work`] and changed nothing: suspends it until it has the permit, or refuses it
    /// if it had the permit.
    pub(crate) fn out_of_work(&self) -> Stop {
        if self.has_permit { TooMuchWork.into() } else { self.await_permit() }
    }

    /// Whether the running command has been given a permit.
    pub fn has_permit(&self) -> bool {
        self.has_permit
    }

    /// Suspends the command until its next permit. Connections that have used no shard share a queue, so that a crowd
    /// of new ones holds up no shard's.
    pub fn await_permit(&self) -> Stop {
        Stop::Suspend(Suspended::ForPermit { shard: self.routing.last_shard.unwrap_or(META_GROUP) })
    }
}

impl Stop {
    /// The error, which may have to be withheld. Fails with a suspension.
    pub(crate) fn into_error(self) -> Result<Box<ErrorReply>> {
        if let Self::Error(error) = self { Ok(error) } else { Err(self) }
    }
}

impl From<ErrorReply> for Stop {
    fn from(error: ErrorReply) -> Self {
        Self::Error(Box::new(error))
    }
}

impl From<TooMuchWork> for Stop {
    fn from(error: TooMuchWork) -> Self {
        ErrorReply::Other(error.to_string().into()).into()
    }
}

impl From<Overflow> for Stop {
    fn from(error: Overflow) -> Self {
        ErrorReply::Other(error.to_string().into()).into()
    }
}

/// An `ERR` with these words.
pub fn bad_input(words: impl Into<Cow<'static, str>>) -> Stop {
    ErrorReply::Err(words.into()).into()
}

/// Parses an argument that is a whole number, and not negative.
pub fn number(word: &[u8]) -> Result<u64> {
    let parsed = std::str::from_utf8(word).ok().and_then(|word| word.parse().ok());
    parsed.ok_or_else(|| bad_input("value is not an integer or out of range"))
}

/// A client's argument, shortened and escaped for an error message.
pub fn quoted(word: &[u8]) -> String {
    word[..word.len().min(64)].escape_ascii().to_string()
}

/// The error for a request whose second word is no subcommand of its first.
pub fn unknown_subcommand(args: Args) -> Stop {
    bad_input(format!("unknown subcommand '{}'. docs/guide/commands.md lists edkv's commands", quoted(args[1])))
}

/// The error for a known subcommand with too few or too many arguments.
pub fn wrong_arity_of_subcommand(args: Args) -> Stop {
    let name = format!("{}|{}", quoted(args[0]), quoted(args[1])).to_lowercase();
    bad_input(format!("wrong number of arguments for '{name}' command"))
}
