//! Tests of the clients against a fake cluster, in which each test scripts the nodes' replies.
//!
//! [`scenarios`] runs `clients/scenarios.txt` against the Rust and the Python clients. A test of behaviour that the
//! clients share belongs in that file. The other modules cover what only the Rust client has: pipelining and dropped
//! futures.

mod calls;
mod data_calls;
mod drivers;
mod fake;
mod feeds;
mod scenarios;
mod scopes;
