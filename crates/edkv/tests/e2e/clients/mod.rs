//! edkv's own clients, for Rust and for Python.

mod abandoned_writes;
pub(crate) mod feed_reader;
mod lanes;
pub(crate) mod python;
pub(crate) mod rust;
mod unreachable_nodes;
mod write_ids;
