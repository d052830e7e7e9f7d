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
mod monitoring;
mod python;
mod restarts;
mod routing;
mod support;
mod window;
