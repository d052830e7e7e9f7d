//! The two questions that a client may ask about durability, sync and fate, and their answers.

use edkv_wire::{Loss, Receipt};

/// A client's query. Any receipt in the query must be from this shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DurabilityQuery {
    /// Asks whether every write acknowledged from this receipt's epoch onwards is durable. `None` covers the whole
    /// history.
    Sync(Option<Receipt>),
    /// Asks whether this receipt is durable.
    Fate(Receipt),
    /// Like `Fate`, for a receipt that this replica has just issued. Needs no barrier, so it is never refused.
    Durable(Receipt),
}

/// The answer to a [`DurabilityQuery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DurabilityResult {
    /// The writes are durable. After a sync, holds the receipt to sync from next time.
    Durable(Receipt),
    /// The query covers a cut.
    Lost(Loss),
    /// The receipt is not from this shard.
    NeverIssued,
}
