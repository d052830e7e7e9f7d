//! `edkv backup`, and what a backup holds.

pub(crate) mod backup_and_inspect;
pub(crate) mod completeness;
pub(crate) mod one_moment;
