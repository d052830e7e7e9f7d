//! The id of a durable write. If the write gets no answer, its call becomes a *question*, which asks the shard what has become of
//! that id.
//!
//! A question never applies the write, because another client may have seen the write before a failover erased it. So a question
//! is in no order with other calls, and may be sent any number of times.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant, SystemTime};

use edkv_wire::resp::{Reply, Writer};
use edkv_wire::{ErrorReply, MAX_REQUEST_BYTES, NEVER_APPLIED, Receipt};

use crate::call::{Call, CallKind, Decoded};
use crate::{Cause, Error, Options};

const LONGEST_LIFETIME: Duration = Duration::from_secs(60);
/// An id is asked about for this much less than its shard keeps it.
const MARGIN: Duration = Duration::from_secs(2);
/// The most that an id adds to a request, besides a second copy of its key.
const ID_BYTES: usize = 256;

/// What makes a client's ids.
pub(crate) struct Ids {
    /// Whether some node has shown that the cluster's version has ids.
    pub(crate) are_kept: bool,
    /// With a call's number, this makes an id that no other client has.
    prefix: String,
    lifetime: Duration,
    /// The last receipt of each shard.
    receipts: Vec<Option<Receipt>>,
}

/// The id under which a write was last sent.
pub(crate) struct SentId {
    text: String,
    /// If the write is lost, that is in a cut after this receipt.
    since: Option<Receipt>,
    /// Only the wall clock counts the time for which a machine is suspended.
    sent_at: (Instant, SystemTime),
    lifetime: Duration,
    /// `Some` in a question: why the write has no answer, and until when it may still land.
    pub(crate) doubt: Option<(Cause, Instant)>,
}

/// What a reply to a question shows.
pub(crate) enum Verdict {
    /// The write's own reply.
    Applied(Decoded),
    Failed(Error),
    AskAgain(ErrorReply),
    Unknown,
}

impl Ids {
    pub(crate) fn new(options: &Options) -> Self {
        let [high, low] = [0, 1].map(|word| RandomState::new().hash_one(word));
        let lifetime = (options.timeout + options.reply_timeout + MARGIN).min(LONGEST_LIFETIME);
        Self { are_kept: false, prefix: format!("{high:016x}{low:016x}"), lifetime, receipts: Vec::new() }
    }

    /// Call with the receipt of a shard that the map has.
    #[inline]
    pub(crate) fn note_receipt(&mut self, receipt: Receipt) {
        let shard = receipt.shard as usize;
        if shard >= self.receipts.len() {
            self.receipts.resize(shard + 1, None);
        }
        self.receipts[shard] = Some(receipt);
    }

    /// Call when `shard` has become the number of a new shard.
    pub(crate) fn forget_receipt(&mut self, shard: u32) {
        self.receipts.get_mut(shard as usize).map(Option::take);
    }

    /// Gives a durable write that is about to be sent its id. An earlier try has been refused, and so has logged none.
    #[inline]
    pub(crate) fn give(&self, call: &mut Call, now: Instant) {
        if !(self.are_kept && call.request.kind == CallKind::Waiting && call.writes()) {
            return;
        }
        let fits = call.request.bytes.len() + call.request.key().len() + ID_BYTES <= MAX_REQUEST_BYTES;
        call.id = fits.then(|| {
            let (text, since) = (format!("{}{:x}", self.prefix, call.number), self.receipts.get(call.shard as usize));
            let (since, sent_at) = (since.copied().flatten(), (now, SystemTime::now()));
            Box::new(SentId { text, since, sent_at, lifetime: self.lifetime, doubt: None })
        });
    }
}

impl SentId {
    /// When the last question may be sent.
    pub(crate) fn asked_until(&self) -> Instant {
        self.sent_at.0 + (self.lifetime - MARGIN)
    }

    /// Whether the shard cannot have forgotten the id.
    fn is_kept(&self) -> bool {
        let by_wall_clock = self.sent_at.1.elapsed().unwrap_or_default();
        self.sent_at.0.elapsed().max(by_wall_clock) < self.lifetime - MARGIN
    }

    /// Appends the encoded `request` for `key` to `outbox`, inside an `ED.ONCE`.
    pub(crate) fn wrap(&self, key: &[u8], request: &[u8], outbox: &mut Vec<u8>) {
        let header = request.iter().position(|&byte| byte == b'\n').expect("a request begins with its length");
        let count = request[1..header - 1].iter().fold(0, |count, digit| 10 * count + usize::from(digit - b'0'));
        let (mut digits, since) =
            (itoa::Buffer::new(), self.since.filter(|_| self.doubt.is_some()).map(|it| it.text()));
        let seconds = digits.format(self.lifetime.as_millis().div_ceil(1000)).as_bytes();
        let mode: &[&[u8]] = match self.doubt {
            None => &[b"FIRST"],
            Some(_) => &[b"AGAIN", since.as_ref().map_or(b"-", |it| it.as_bytes())],
        };
        let (words, mut out) = ([b"ED.ONCE", key, self.text.as_bytes(), b"EX", seconds], Writer::default());
        out.array(words.len() + mode.len() + count);
        words.iter().chain(mode).for_each(|word| out.bulk(word));
        outbox.extend_from_slice(out.as_bytes());
        outbox.extend_from_slice(&request[header + 1..]);
    }

    /// Judges the `reply` to a question. Only an error with a receipt is one that the shard has logged, and so is final.
    pub(crate) fn judge(&self, shard: u32, reply: Result<Decoded, ErrorReply>) -> Verdict {
        let failure = match reply {
            Ok(Decoded { reply: Reply::Error(ErrorReply::Lost(loss)), .. }) => loss.into(),
            Ok(Decoded { reply: Reply::Error(ErrorReply::Err(words)), .. }) if words == NEVER_APPLIED => {
                Error::Unavailable { shard, cause: Cause::Node(ErrorReply::Err(words)) }
            }
            Ok(first) => return Verdict::Applied(first),
            Err(error) if error.is_refusal() || matches!(error.code(), "TIMEOUT" | "UNKNOWN" | "LOST") => {
                return Verdict::AskAgain(error);
            }
            Err(_) => return Verdict::Unknown,
        };
        if self.is_kept() { Verdict::Failed(failure) } else { Verdict::Unknown }
    }
}
