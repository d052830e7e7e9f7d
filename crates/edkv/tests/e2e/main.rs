//! End-to-end tests: real `edkv` processes, real sockets and real files. There is a module for each topic.

mod bad_input;
mod bad_start;
mod bench;
mod catch_up;
mod changes;
mod client;
mod command_line;
mod dev;
mod disk;
mod executor;
mod first_cluster;
mod impostors;
mod keyspace;
mod libraries;
mod monitoring;
mod python;
mod readme;
mod redis_tools;
mod restarts;
mod routing;
mod salvage;
mod stalls;
mod strangers;
mod support;
mod transactions;
mod window;
