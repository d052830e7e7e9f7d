//! The client port, and the threads that serve its connections.
//!
//! `acceptor` authenticates a new connection and gives it to the `pool` of client threads. There `connection` moves
//! bytes between the socket and a [`Session`](crate::commands::Session), which runs the commands.

mod acceptor;
mod authenticate;
mod balancer;
mod connection;
mod load;
mod pacing;
mod pool;

pub(crate) use self::acceptor::accept_clients;
pub(crate) use self::authenticate::authenticate;
pub(crate) use self::pool::ClientPool;
