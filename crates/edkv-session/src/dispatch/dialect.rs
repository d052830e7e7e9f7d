//! What a client expects when a shard cannot serve it.

use std::borrow::Cow;
use std::time::Duration;

use edkv_wire::ErrorReply;

/// A hold that no client mistakes for a dead node. Also the limit of a client that deals with refusals.
pub const BRIEF_HOLD: Duration = Duration::from_millis(200);
/// The most that `ED.HOLD` can set.
const LONGEST_HOLD: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Dialect {
    /// A Redis library with its default settings. Libraries take `TRYAGAIN` for an answer, or reorder their calls after
    /// it, so they never get it: their commands are held.
    #[default]
    Redis,
    /// A Redis library whose program deals with edkv's refusals, as `ED.HOLD`, `ED.RESUME` or `ED.TICKET` shows. Its
    /// commands are held for up to this long.
    Informed(Duration),
    /// One of edkv's own clients, which says so with `ED.HOLD 0`. It keeps a queue for each shard and finds leaders
    /// itself, so it wants each refusal at once.
    Edkv,
}

impl Dialect {
    /// The dialect of a client that has sent `ED.HOLD` with `limit`.
    pub(crate) fn asking_for(limit: Duration) -> Self {
        if limit.is_zero() { Self::Edkv } else { Self::Informed(limit.min(LONGEST_HOLD)) }
    }

    /// The dialect of a client that has shown that it deals with refusals.
    pub(crate) fn informed(self) -> Self {
        if self == Self::Redis { Self::Informed(BRIEF_HOLD) } else { self }
    }

    /// How long a command that its shard refuses is held.
    pub(super) fn hold_limit(self, of_library: Duration) -> Duration {
        match self {
            Self::Redis => of_library,
            Self::Informed(limit) => limit,
            Self::Edkv => Duration::ZERO,
        }
    }

    /// The refusal of a command that may succeed if it is sent here again.
    pub(crate) fn not_now(self, words: impl Into<Cow<'static, str>>) -> ErrorReply {
        if self == Self::Redis { ErrorReply::ClusterDown(words.into()) } else { ErrorReply::TryAgain(words.into()) }
    }

    /// Whether the client may send a transaction on another connection than its `WATCH`, without knowing it.
    pub(crate) fn may_orphan_watches(self) -> bool {
        self != Self::Edkv
    }

    /// Whether the client itself keeps its reads and syncs behind a write that was refused.
    pub(super) fn orders_its_reads(self) -> bool {
        self == Self::Edkv
    }

    /// Whether the client takes the node in a `MOVED` for the leader, and so must not be given a guess.
    pub(super) fn trusts_moved(self) -> bool {
        self == Self::Edkv
    }

    /// Redis writes an IPv6 address without brackets. Our clients compare the address with `ED.NODES`'s.
    pub(crate) fn spell(self, address: String) -> String {
        if self == Self::Edkv { address } else { address.replace(['[', ']'], "") }
    }
}
