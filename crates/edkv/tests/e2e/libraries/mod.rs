//! Redis's libraries and tools, unmodified.

mod cluster_ids;
mod defaults;
mod go_and_java;
pub(crate) mod holding;
pub(crate) mod lists_of_masters;
mod on_replicas;
mod on_scripts;
mod once;
mod pipelines;
pub(crate) mod recipes;
pub(crate) mod redis_tools;
mod synced_pops;
