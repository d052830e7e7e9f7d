//! The reply to `ED.PREFIXES`: the kinds of keys that take the most of one node's memory. It is JSON, so it may gain fields.

use serde::{Deserialize, Serialize};

/// Estimates, from a sample of the keys of all the node's replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Prefixes {
    /// The sample has one key in so many.
    pub one_key_in: u64,
    /// The largest first. Only keys that the caller may read count.
    pub largest: Vec<Prefix>,
}

/// The keys that begin alike.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Prefix {
    /// Such as `driver:*`, with escapes such as `\n` and `\xff`. A leading hash tag is shown as `{*}`.
    pub pattern: String,
    /// The memory of the keys and their values.
    pub bytes: u64,
}
