//! The per-thread recorder, through which clients generate, time and record their calls.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use edkv_client::{Answer, Cause, Error};
use edkv_wire::{ErrorReply, Loss, Receipt};
use tokio::task::spawn_local;

use super::recent_writes::Answered;
use super::{Shared, ThreadShare};
use crate::record::{Call, Caller, Found, Key, LogPosition, Op, OpId, Outcome};

/// A thread that falls further behind schedule than this skips calls. The report shows the rate achieved.
const MAX_LAG: Duration = Duration::from_millis(100);
const TICK: Duration = Duration::from_millis(1);

/// What a successful call found and its receipt, or the outcome of a failed call.
pub(super) type CallResult = Result<(Found, Option<Receipt>), Outcome>;

pub(super) struct Recorder {
    pub(super) shared: Arc<Shared>,
    pub(super) thread_share: ThreadShare,
    /// The finished operations of each shard.
    ops: RefCell<Vec<Vec<Op>>>,
}

/// An operation being timed. Create this before making the request, and then pass it to [`Recorder::close`].
#[must_use]
pub(super) struct OpenOp {
    pub(super) shard: u32,
    pub(super) op: Op,
}

impl Recorder {
    pub(super) fn new(shared: Arc<Shared>, thread_share: ThreadShare) -> Self {
        Self { ops: RefCell::new(vec![Vec::new(); shared.file.shards as usize]), shared, thread_share }
    }

    pub(super) fn take_ops(&self) -> Vec<Vec<Op>> {
        self.ops.take()
    }

    pub(super) fn pick_shard(&self) -> u32 {
        self.shared.keys.pick_shard(self.thread_share.zone)
    }

    pub(super) fn open(&self, caller: Caller, shard: u32, call: Call) -> OpenOp {
        self.open_with(caller, shard, |_| call)
    }

    /// Like [`open`](Self::open), for a call that depends on its own id.
    pub(super) fn open_with(&self, caller: Caller, shard: u32, call: impl FnOnce(OpId) -> Call) -> OpenOp {
        let id = self.shared.next_id.fetch_add(1, Ordering::Relaxed);
        let sent = self.shared.now();
        OpenOp { shard, op: Op { id, caller, sent, replied: sent, call: call(id), outcome: Outcome::Unknown } }
    }

    /// Opens a random write. Half are to fresh keys, so that a later put cannot hide a loss.
    pub(super) fn open_write(&self, caller: Caller, shard: u32) -> OpenOp {
        let keys = &self.shared.keys;
        self.open_with(caller, shard, |id| match fastrand::u16(..1000) {
            0..2 => Call::DurablePut(Key::Trip(id)),
            2..500 => Call::Put(Key::Trip(id)),
            500..940 => Call::Put(keys.pick_driver()),
            940..990 => Call::Put(keys.pick_hot()),
            _ => Call::Delete(keys.pick_hot()),
        })
    }

    /// Opens a random get, most often of a recently written trip.
    pub(super) fn open_read(&self, caller: Caller, shard: u32) -> OpenOp {
        let Shared { keys, recent_writes, .. } = &*self.shared;
        let key = match fastrand::u8(..100) {
            0..55 => recent_writes.pick_recent(shard).map(|put| Key::Trip(put.id)),
            55..60 => recent_writes.pick_vanished(shard).map(Key::Trip),
            60..70 => Some(keys.pick_hot()),
            _ => None,
        };
        self.open(caller, shard, Call::Get(key.unwrap_or_else(|| keys.pick_driver())))
    }

    /// Records an operation's end time and outcome.
    pub(super) fn close(&self, OpenOp { shard, op }: OpenOp, call_result: CallResult) {
        let outcome = match call_result {
            Ok((found, receipt)) => {
                Outcome::Done(found, receipt.map(|Receipt { epoch, index, .. }| LogPosition { epoch, index }))
            }
            Err(outcome) => outcome,
        };
        self.ops.borrow_mut()[shard as usize].push(Op { replied: self.shared.now(), outcome, ..op });
        match (op.call, call_result) {
            _ if op.caller == Caller::ReadBack => {}
            (Call::Put(Key::Trip(id)), Ok((_, Some(receipt)))) => {
                self.shared.recent_writes.note_acknowledged(shard, Answered { id, receipt });
            }
            (Call::Get(Key::Trip(put)), Ok((Found::Absent, _))) => self.shared.recent_writes.note_vanished(shard, put),
            _ => {}
        }
    }

    pub(super) fn get_result(&self, answer: Result<Answer<Option<Vec<u8>>>, Error>) -> CallResult {
        call_result(answer, |value| self.shared.keys.recognise(value.as_deref()))
    }

    /// Calls `act` `rate` times a second, until the load stops.
    pub(super) fn repeat(self: &Rc<Self>, rate: f64, mut act: impl FnMut(&Rc<Self>) + 'static) {
        let recorder = self.clone();
        spawn_local(async move {
            let (mut last, mut due) = (Instant::now(), 0.0);
            while rate > 0.0 && !recorder.shared.is_stopped() {
                tokio::time::sleep(TICK).await;
                let now = Instant::now();
                due += rate * MAX_LAG.min(now - std::mem::replace(&mut last, now)).as_secs_f64();
                (0..due as u64).for_each(|_| act(&recorder));
                due = due.fract();
            }
        });
    }
}

pub(super) fn call_result<T>(answer: Result<Answer<T>, Error>, found: impl FnOnce(T) -> Found) -> CallResult {
    answer.map(|answer| (found(answer.value), Some(answer.receipt))).map_err(failure)
}

pub(super) fn found_by_delete(existed: bool) -> Found {
    if existed { Found::NotRead } else { Found::Absent }
}

/// The outcome that an error of the client library implies.
pub(super) fn failure(error: Error) -> Outcome {
    match error {
        Error::Unavailable { cause: Cause::Node(reply), .. } if reply.is_refusal() => error_reply(&reply),
        Error::Unavailable { .. } | Error::Connect(_) => Outcome::Refused,
        Error::Unknown { .. } => Outcome::Unknown,
        Error::Lost(lost) => loss(lost.losses[0]),
        Error::Rejected(_) => Outcome::Rejected,
    }
}

/// The outcome that an error reply implies.
pub(super) fn error_reply(reply: &ErrorReply) -> Outcome {
    match reply {
        ErrorReply::TryAgain(why) if why.contains("window") => Outcome::Backpressure,
        ErrorReply::TryAgain(_) | ErrorReply::Moved { .. } | ErrorReply::ClusterDown(_) => Outcome::Refused,
        ErrorReply::Timeout(_) | ErrorReply::Unknown(_) => Outcome::Unknown,
        ErrorReply::Lost(cut) => loss(*cut),
        ErrorReply::Err(_) | ErrorReply::Stale(_) | ErrorReply::Other(_) => Outcome::Rejected,
    }
}

pub(super) fn loss(loss: Loss) -> Outcome {
    Outcome::Lost(LogPosition { epoch: loss.epoch, index: loss.last_index })
}
