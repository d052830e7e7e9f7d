//! The client port, and the threads that serve its connections.

pub(crate) mod acceptor;
pub(crate) mod authenticate;
pub(crate) mod balancer;
pub(crate) mod connection;
pub(crate) mod load;
pub(crate) mod pacing;
pub(crate) mod pool;
