//! Connections between nodes.
//!
//! A connection carries frames one way, from the node that dialled it. Each lane dials the nodes that share a shard
//! with this one (`links`), and so does the express thread. Besides those, a node dials four neighbours, through whom
//! news of leaders and of the placement reaches the whole cluster (`gossip`). So the number of its connections does not
//! grow with the cluster.
//!
//! If the node dies, its `executor` makes one last call to each follower, with its `will`.

mod addresses;
mod executor;
mod gossip;
mod handshake;
mod inquiry;
mod links;
mod listen;
mod opening;
mod will;

pub(crate) use self::addresses::announce_addresses;
pub use self::executor::execute_will;
pub(crate) use self::gossip::gossip;
pub(crate) use self::handshake::{Caller, answer};
pub(crate) use self::inquiry::{Inquirer, Outsiders};
pub(crate) use self::links::Links;
pub(crate) use self::listen::{ReceivedBytes, listen_to};
pub(crate) use self::opening::is_call_for;
pub(crate) use self::will::Executor;
