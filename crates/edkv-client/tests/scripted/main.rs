//! The clients against a fake cluster, in which each test plays the nodes' part line by line.
//!
//! [`scenarios`] plays `clients/scenarios.txt` to the Rust client and the Python one. A test of what both do belongs in
//! that file. The other modules are for what only the Rust client has: pipelining, and futures that are dropped.

mod calls;
mod drivers;
mod fake;
mod scenarios;
mod scopes;
