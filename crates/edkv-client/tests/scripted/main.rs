//! Tests of the clients against a fake cluster, in which each test scripts the nodes' replies.
//!
//! [`scenarios`] runs `clients/scenarios.txt` against the Rust and the Python client. A test of behaviour that both
//! clients share belongs in that file. The other modules cover what only the Rust client has: pipelining and dropped
//! futures.

mod calls;
mod drivers;
mod fake;
mod scenarios;
mod scopes;
