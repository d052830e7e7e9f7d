//! The `edkv` program's commands, and the pages that tell how to start a cluster.

mod bad_start;
mod bench;
mod command_line;
mod containers;
pub(crate) mod dev;
mod first_cluster;
mod in_partitions;
pub(crate) mod init;
mod readme;
mod zones;
