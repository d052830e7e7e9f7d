//! `edkv recover`.

pub(crate) mod recover;
mod sources;
mod wording;
