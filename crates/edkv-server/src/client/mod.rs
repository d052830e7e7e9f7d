//! The client port, and the serving of its connections.
//!
//! `acceptor` authenticates a new connection and gives it to the `pool`, which runs on the event loops. There `connection` moves
//! bytes between the socket and a [`Session`](crate::commands::Session), whose commands `runner` runs.

mod acceptor;
mod affinity;
mod arrivals;
mod authenticate;
mod balancer;
mod connection;
mod handshakes;
mod mailbox;
mod meter;
mod pacing;
mod pool;
mod queues;
mod resets;
mod runner;

pub(crate) use self::acceptor::{Entrance, accept_clients};
pub(crate) use self::authenticate::authenticate;
pub(crate) use self::pool::ClientPool;
