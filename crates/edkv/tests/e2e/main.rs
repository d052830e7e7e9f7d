//! End-to-end tests: real `edkv` processes, real sockets and real files. There is a folder for each feature.

mod archive;
mod backups;
mod clients;
mod clocks;
mod commands;
mod disks;
mod failover;
mod import;
mod libraries;
mod monitoring;
mod overload;
mod placement;
mod recovery;
mod regions;
mod security;
mod support;
mod tools;
mod upgrades;
