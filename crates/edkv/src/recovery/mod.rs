//! `edkv recover`.

mod patience;
pub(crate) mod recover;
mod sources;
pub(crate) mod users;
mod wording;
