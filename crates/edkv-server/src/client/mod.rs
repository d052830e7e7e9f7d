//! The client port, and the threads that serve its connections.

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
