//! The state that a node's threads share.

pub(crate) mod inbox;
pub(crate) mod leadership;
pub(crate) mod node;
pub(crate) mod shard_lock;
pub(crate) mod workers;
