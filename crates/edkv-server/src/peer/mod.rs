//! Connections between nodes.
//!
//! A connection carries frames one way, from the node that dialled it. Each worker dials the nodes that share a shard
//! with this one (`links`), and so does the control thread. Besides those, a node dials four neighbours, through whom
//! news of leaders and of the placement reaches the whole cluster (`gossip`). So the number of its connections does not
//! grow with the cluster.
//!
//! If the node dies, its `watchdog` makes one last call to each follower, with its `notice`.

mod acceptor;
mod addresses;
mod death_notice;
mod gossip;
mod handshake;
mod links;
mod placement_query;
mod preamble;
mod receiver;
mod watchdog;

pub(crate) use self::acceptor::{ConnectionSender, PeerThreads, accept_peers};
pub(crate) use self::addresses::announce_addresses;
pub(crate) use self::death_notice::Watchdog;
pub(crate) use self::gossip::gossip;
pub(crate) use self::handshake::CONTROL_THREAD;
pub(crate) use self::links::Links;
pub(crate) use self::placement_query::PlacementQuery;
pub(crate) use self::preamble::is_addressed_to;
pub(crate) use self::receiver::{ReceivedBytes, receive_from};
pub use self::watchdog::run_watchdog;
