//! The limits on one transaction, and the errors for exceeding them.

use edkv_wire::resp::Overflow;
use edkv_wire::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use super::doubt::EXPIRY_IN_DOUBT;
use crate::effect::MAX_EFFECT_BYTES;
use crate::work::TooMuchWork;

/// The time, log index and limits for one transaction. The store reads neither a clock nor the log.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    /// The earliest that the time can be, in Unix milliseconds. Keys expire by this time.
    pub now_ms: u64,
    /// How much later the true time may be. Lifetimes count from the later time, so that no key expires early.
    pub uncertainty_ms: u64,
    /// The log index that the transaction's effect will get.
    pub index: u64,
    /// The largest effect that the window has room for.
    pub room: usize,
    /// The bytes that a write may allocate for its effect and its copies. A write that needs more is treated as if the
    /// window were full. Deleting a key is exempt.
    pub memory_room: usize,
    /// The limit on the growth of the data.
    pub growth: Growth,
}

/// The limit on how much a transaction may grow the data. A transaction that exceeds it fails and changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    /// The data may grow by this many bytes. The error is [`OUT_OF_MEMORY`].
    UpTo(usize),
    /// Any growth fails with this error. Deletes, new expiries, and overwrites that are no larger still work.
    Refused(&'static str),
    /// Storing a value fails with this error unless the data shrinks, so that only finitely many writes succeed.
    /// Deletes and new expiries still work.
    MustShrink(&'static str),
    /// A write fails with this error unless it only deletes keys, or frees so many times the bytes of its effect. The
    /// size of the data then bounds the size of all the writes that succeed.
    MustRepay(&'static str, u32),
    /// A write fails with this error unless it only deletes keys, and either frees so many times the bytes of its effect
    /// or leaves no key. [`Store::expire`](crate::Store::expire) deletes nothing.
    OnlyLargeDeletes(&'static str, u32),
}

impl Growth {
    /// No limit.
    pub const ANY: Self = Self::UpTo(usize::MAX);

    /// Whether so little room is left that one write could use it up.
    #[inline(always)]
    pub fn is_scarce(self) -> bool {
        !matches!(self, Self::UpTo(bytes) if bytes >= MAX_EFFECT_BYTES)
    }

    /// Whether so little room is left that a write which adds no data could use it up, as by splitting a tree's leaves.
    #[inline(always)]
    pub(super) fn is_tight(self) -> bool {
        !matches!(self, Self::UpTo(bytes) if bytes >= 1 << 20)
    }
}

/// Redis's error for a write that exceeds the memory limit.
pub const OUT_OF_MEMORY: &str = "OOM command not allowed when used memory > 'maxmemory'.";

/// The command cannot run yet, and should be tried again. Nothing was changed and no reply was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MustWait {
    /// The command needs a log entry, and the window is full.
    #[error("the window is full")]
    Window,
    /// The reply depends on more expired members or fields than one command may remove. [`Store::expire`] removes them.
    ///
    /// [`Store::expire`]: crate::Store::expire
    #[error("many members or fields have just expired")]
    Expiry,
    /// The command needs an automatic id, and no ceiling for it has committed. [`Store::expire`] logs one.
    ///
    /// [`Store::expire`]: crate::Store::expire
    #[error("the ceiling on ids has yet to commit")]
    Ceiling,
}

/// Why a whole transaction is rolled back.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Abort {
    #[error(transparent)]
    Wait(MustWait),
    #[error(transparent)]
    Work(#[from] TooMuchWork),
    #[error("{0}")]
    Growth(&'static str),
    #[error("ERR key, field or member name exceeds maximum allowed size ({MAX_KEY_BYTES} bytes)")]
    Key,
    #[error("ERR string exceeds maximum allowed size ({MAX_VALUE_BYTES} bytes)")]
    Value,
    #[error("ERR the changes exceed what one log entry holds ({MAX_EFFECT_BYTES} bytes); nothing was changed")]
    Effect,
    #[error("{0}; nothing was changed")]
    Reply(Overflow),
    #[error("ERR this command needs cluster version {0}; upgrade every node, and then run `edkv upgrade finalize`")]
    Version(edkv_wire::Version),
    #[error("{EXPIRY_IN_DOUBT}")]
    ExpiryInDoubt,
    #[error(
        "ERR under `durability remote`, ED.ONCE may change only keys that match `durable_keys`, so add this key there; \
         nothing was changed"
    )]
    PlainKey,
}

/// Why a transaction was rolled back. The `Display` text is its whole reply.
#[derive(Clone, Debug, thiserror::Error)]
#[error(transparent)]
pub struct Rollback(pub(super) Box<Abort>);

impl Rollback {
    /// Whether the commands may succeed with a higher work limit.
    pub fn is_out_of_work(self) -> bool {
        matches!(*self.0, Abort::Work(_))
    }
}

/// Checks a key and the length of its string, or a field's name and the length of its value.
#[inline]
pub(crate) fn check_sizes(name: &[u8], value_len: usize) -> Result<(), Abort> {
    if name.len() > MAX_KEY_BYTES {
        Err(Abort::Key)
    } else if value_len > MAX_VALUE_BYTES {
        Err(Abort::Value)
    } else {
        Ok(())
    }
}
