//! The client against a fake cluster, in which each test plays the nodes' part line by line.

mod calls;
mod failover;
mod fake;
mod scopes;
