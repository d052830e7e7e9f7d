//! The threads that drive the Raft groups.

pub(crate) mod control;
pub(crate) mod worker;
