//! What a transaction tells its caller, beside the reply: whether to log an effect, and which entries the reply depends on.

use std::borrow::Cow;

use super::Rollback;

/// The result of a transaction whose reply has been written.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// Whether anything changed. If so, [the effect](crate::Store::take_effect) must be appended to the log at
    /// [`Context::index`](super::Context::index).
    pub has_effect: bool,
    /// The last speculative entry that changed a key which the command read, or 0.
    pub depends_on: u64,
    /// Whether any of the commands was a write command, even one that changed nothing.
    pub has_write: bool,
    /// Whether any key that was read or written matches the [`DurableRule`](crate::DurableRule).
    pub has_durable_key: bool,
    /// Whether a command has found a key, or an element of one, that had expired.
    pub has_met_expiry: bool,
    /// See [`Transaction::count_shared_nodes`](super::Transaction::count_shared_nodes).
    pub shared_nodes: usize,
    /// Set if the transaction was rolled back, and its whole reply is one error.
    pub rollback: Option<Rollback>,
    /// What its read commands found.
    pub lookups: Lookups,
}

/// One command's own error, such as `WRONGTYPE`. The transaction goes on.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CommandError(pub(super) Cow<'static, str>);

/// How many keys read commands have found, and have not found: Redis's `keyspace_hits` and `keyspace_misses`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lookups {
    /// The keys that existed.
    pub hits: u64,
    /// The keys that did not.
    pub misses: u64,
}

impl std::ops::AddAssign for Lookups {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.hits += other.hits;
        self.misses += other.misses;
    }
}
