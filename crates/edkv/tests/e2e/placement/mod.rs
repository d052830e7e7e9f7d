//! Changes to a cluster's nodes, shards and settings.

mod absences;
mod balance;
mod moves;
pub(crate) mod repair;
pub(crate) mod settings;
mod split_syncs;
pub(crate) mod splits;
