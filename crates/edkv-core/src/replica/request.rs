//! What a client asks of a shard, and what comes of it. A plain command, a script and a `MULTI` are each a [`Request`].

use ed_raft::{Refusal, Time};
use edkv_store::{Actor, Blocked, HashedKey, Lookups, Spec, Store, Transaction, Watch, Work};
use edkv_wire::resp::Writer;
use edkv_wire::{ErrorReply, Receipt};

use super::{Action, DataCommand, Step, Steps, Throttled, WallTime};
use crate::flow::WriteRate;
use crate::standby::Proof;

/// Commands that become one log entry, and their limits.
pub struct Request<'a, 'client> {
    /// The commands.
    pub program: Program<'a>,
    /// The limit on their work.
    pub work: Work,
    /// How fast the client has been writing, if flow control applies to the request.
    pub writer: Option<&'client mut WriteRate>,
    /// The client's user.
    pub user: Actor<'client>,
    /// In whose name the client writes.
    pub link: crate::standby::Writer,
    /// Is set if the request runs. Passing it back within the outcome stalled the processor at each copy.
    pub ran: &'client mut Ran,
}

/// The commands of a [`Request`].
pub enum Program<'a> {
    /// One command, with its name and arguments, and its first key if that has been hashed.
    One(DataCommand, &'a [&'a [u8]], Option<&'a HashedKey<'a>>),
    /// A script, and the request that invokes it. If it fails with an error of its own, its earlier writes stay.
    Script(&'a mut Interpreter<'a>, &'a [&'a [u8]]),
    /// A `MULTI`. The reply is an array with an element for each step.
    Multi {
        /// The queued commands.
        steps: &'a Steps,
        /// If any of these keys has changed, nothing runs, and the reply is nil.
        watches: &'a [Watch],
        /// Receives the parts of the reply that the caller must still write, in order.
        blanks: &'a mut Vec<Blank>,
        /// Runs each step that is a script.
        interpreter: &'a mut Interpreter<'a>,
    },
}

/// Runs the script of a request within a transaction. Writes the script's reply, or returns the text of its error.
pub type Interpreter<'a> = dyn FnMut(&[&[u8]], &mut Transaction, &mut Writer) -> Result<(), String> + 'a;

/// A place in the reply of a `MULTI` at which the caller must write.
pub struct Blank {
    /// The offset in the output.
    pub offset: usize,
    /// The position of the step that left the blank.
    pub step: usize,
}

/// What came of a [`Request`] that ran. Only `Done` has written a reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The reply is complete.
    Done,
    /// The whole reply is this error.
    Failed(Box<ErrorReply>),
    /// The commands passed their work limit, and were undone.
    OutOfWork,
    /// A blocking command, outside a `MULTI`, has found nothing to take.
    Blocked(Box<Blocked>),
}

/// Why a [`Request`] has not run. It may run later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unserved {
    /// The shard cannot run the request now.
    Refused(Refusal),
    /// Flow control makes this writer wait.
    Throttled,
    /// A read from a replica cannot be answered here, but can on the leader's client address.
    ForLeader,
    /// A follower has only just asked its leader how old its keys are.
    Unproven {
        /// See [`Recency::since`](super::Recency::since).
        since: Option<Time>,
        /// When to stop waiting for the answer.
        until: Time,
    },
}

impl From<Refusal> for Unserved {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Throttled> for Unserved {
    fn from(_: Throttled) -> Self {
        Self::Throttled
    }
}

/// What a request that ran has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ran {
    /// Covers all that the request wrote or read.
    pub receipt: Receipt,
    /// What its read commands found.
    pub lookups: Lookups,
    /// The end of the log afterwards.
    pub(super) last_index: u64,
    /// Set if the request must get no reply until `receipt` is durable.
    pub withhold: Option<Withhold>,
    /// What a withheld reply needs of the standby.
    pub proof: Proof,
    /// Whether the request reached a limit, and was rolled back.
    pub is_undone: bool,
    /// The units of [`Work`] that the request took on a leader.
    pub work: usize,
}

/// Why a reply is withheld.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withhold {
    /// The request has only seen a speculative write, so it may run again.
    Read,
    /// The request has made one.
    Write,
    /// The same, and a number in the reply may be what the write has removed. It may just as well be a count.
    PerhapsPop,
    /// A write, and the caller knows that the reply has the only copy of what the write has removed.
    Pop,
    /// The request's write is larger than the whole window, which bounds what a failure may erase.
    OversizedWrite,
}

impl Ran {
    /// Before any request has run.
    pub const NOTHING: Self = Self {
        receipt: Receipt { history: 0, shard: 0, epoch: 0, index: 0 },
        lookups: Lookups { hits: 0, misses: 0 },
        last_index: 0,
        withhold: None,
        proof: Proof::Region,
        is_undone: false,
        work: 0,
    };

    /// A receipt that covers the request, and every write that the shard had acknowledged before.
    pub fn mark(&self) -> Receipt {
        Receipt { index: self.last_index, ..self.receipt }
    }
}

impl Request<'_, '_> {
    /// Runs a program that [only reads](Program::only_reads) on `store`, all of which `receipt` covers. Logs nothing.
    pub(super) fn read_only(
        self,
        store: &mut Store,
        receipt: Receipt,
        WallTime { earliest_ms, latest_ms }: WallTime,
        out: &mut Writer,
    ) -> Result<Outcome, Unserved> {
        let (reply_start, mut outcome, may_block) =
            (out.len(), Outcome::Done, matches!(self.program, Program::One(..)));
        let read = store.read_only((earliest_ms, latest_ms.saturating_sub(earliest_ms)), out, |keys, out| {
            keys.limit_work(self.work);
            let blocked = self.program.run(keys, out).map(|()| keys.take_blocked().filter(|_| may_block));
            outcome = blocked.map_or_else(failure, |blocked| blocked.map_or(Outcome::Done, Outcome::Blocked));
        });
        let read = read.or(Err(Unserved::ForLeader))?;
        *self.ran = Ran {
            receipt,
            lookups: read.lookups,
            last_index: receipt.index,
            withhold: None,
            proof: Proof::Region,
            is_undone: read.rollback.is_some(),
            work: 0,
        };
        if let Some(rollback) = read.rollback {
            let error = rollback.to_string();
            outcome = if rollback.is_out_of_work() { Outcome::OutOfWork } else { failure(error) };
        }
        if outcome != Outcome::Done {
            out.truncate(reply_start);
        }
        Ok(outcome)
    }
}

impl Program<'_> {
    /// Whether every key that the program may use passes `test`. Never so for a script or a sort, which may use any key.
    pub(super) fn all_keys(&self, mut test: impl FnMut(&[u8]) -> bool) -> bool {
        let mut passes = |spec: &Spec, args: &[&[u8]]| spec.name != "sort_ro" && spec.keys(args).all(&mut test);
        match self {
            Self::One(command, args, _) => passes(command.spec, args),
            Self::Script(..) => false,
            Self::Multi { steps, watches, .. } => {
                watches.is_empty()
                    && steps.iter().all(|step| match step.action {
                        Action::Run(command) => passes(command.spec, &step.args()),
                        Action::Script | Action::Once => false,
                        Action::Mark | Action::Skip => true,
                    })
            }
        }
    }

    /// Whether a replica may run the program: it cannot write.
    pub fn only_reads(&self) -> bool {
        match self {
            Self::One(command, ..) => !command.spec.writes,
            Self::Script(_, args) => is_read_only(args),
            Self::Multi { steps, .. } => steps.iter().all(|step| step.only_reads()),
        }
    }

    #[inline(always)]
    pub(super) fn watches(&self) -> &[Watch] {
        match self {
            Self::One(..) | Self::Script(..) => &[],
            Self::Multi { watches, .. } => watches,
        }
    }

    /// Runs the commands. Fails if the whole reply is one command's own error.
    #[inline(always)]
    pub(super) fn run(self, keys: &mut Transaction, out: &mut Writer) -> Result<(), String> {
        match self {
            Self::One(command, args, _) => command.run(args, keys, out),
            Self::Script(interpreter, args) => interpreter(args, keys, out),
            Self::Multi { steps, blanks, interpreter, .. } => {
                run_steps(steps, blanks, interpreter, keys, out);
                Ok(())
            }
        }
    }
}

impl Step<'_> {
    /// Whether the step cannot write.
    pub fn only_reads(&self) -> bool {
        match self.action {
            Action::Run(command) => !command.spec.writes,
            Action::Script => is_read_only(&self.args()),
            Action::Once => false,
            Action::Mark | Action::Skip => true,
        }
    }
}

/// Whether the request `args` runs a script that cannot write.
fn is_read_only(args: &[&[u8]]) -> bool {
    args[0].to_ascii_lowercase().ends_with(b"_ro")
}

fn run_steps(
    steps: &Steps,
    blanks: &mut Vec<Blank>,
    interpreter: &mut Interpreter,
    keys: &mut Transaction,
    out: &mut Writer,
) {
    out.array(steps.iter().len());
    for (position, step) in steps.iter().enumerate() {
        let leaves_blank = match step.action {
            Action::Run(command) => command.run(&step.args(), keys, out).is_ok() && command.has_receipt,
            Action::Script => {
                if let Err(error) = interpreter(&step.args(), keys, out) {
                    out.error(error);
                    keys.resume(keys.work_left(), out);
                }
                false
            }
            Action::Mark => {
                keys.count_command();
                true
            }
            Action::Once => {
                out.ok();
                false
            }
            Action::Skip => true,
        };
        if keys.is_aborted() {
            return;
        }
        blanks.extend(leaves_blank.then_some(Blank { offset: out.len(), step: position }));
    }
}

#[cold]
pub(super) fn failure(error: String) -> Outcome {
    Outcome::Failed(Box::new(ErrorReply::Other(error.into())))
}
