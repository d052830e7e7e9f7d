//! `edkv init` and the nodes that it asks, on disks in memory, with a fault at every step.

mod fixture;
mod init;
mod joining;
