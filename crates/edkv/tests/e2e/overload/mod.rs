//! Input and load past a node's limits.

mod bad_input;
mod connection_storms;
mod crowds;
mod full_memory;
pub(crate) mod heavy_commands;
mod limits;
mod memory;
mod old_versions;
mod one_core;
mod write_floods;
