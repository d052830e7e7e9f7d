//! An edkv node.

pub mod shard;
