//! Connections between nodes.
//!
//! A connection carries frames one way, from the node that dialled. Each worker, and the control thread, dials the
//! nodes that share a shard with this node (`links`), and `receiver` reads the other end. A node also dials a few
//! neighbours, through which leader changes and placements reach the whole cluster (`gossip`). So a node's connections
//! do not grow with the cluster. Only counts of bytes go the other way, which show that a connection works (`liveness`).
//! A busy link that one connection would hold back becomes a `bundle` of several.
//!
//! If the node crashes, its `watchdog` process sends each follower a `death_notice`. A backup has connections of
//! its own (`backup_points`), and so have the `archive`, published messages (`push`), changes of the `users`, and clients' commands (`forwarding`).

mod acceptor;
mod addresses;
mod archive;
mod backup_points;
mod bundle;
mod challenges;
mod charters;
mod child_slot;
mod current_users;
mod death_notice;
mod errands;
mod file_passwords;
mod forwarding;
mod frozen;
mod gossip;
mod handshake;
mod introduction;
mod line_check;
mod lines;
mod links;
mod liveness;
mod old_imports;
mod outranking;
mod placement_query;
mod preamble;
mod push;
mod receiver;
mod users;
mod watchdog;

pub(crate) use self::acceptor::{ConnectionSender, PeerThreads, accept_peers};
pub(crate) use self::addresses::announce_addresses;
pub(crate) use self::archive::ask_keeper;
pub(crate) use self::backup_points::take_points;
pub(crate) use self::current_users::hear_of_users;
pub(crate) use self::death_notice::Watchdog;
pub(crate) use self::errands::run_errands;
pub(crate) use self::file_passwords::passwords_elsewhere;
pub(crate) use self::forwarding::dial_as;
pub(crate) use self::gossip::gossip;
pub(crate) use self::handshake::{CONTROL_THREAD, compare_clocks_for_ever, watch_own_clock};
pub(crate) use self::links::Links;
pub(crate) use self::outranking::outrank_other_clusters;
pub(crate) use self::placement_query::{PlacementQuery, Replies, ask_for_leaders, follow_refoundings};
pub(crate) use self::preamble::is_addressed_to;
pub(crate) use self::push::{inform_hub, start_pushing};
pub(crate) use self::receiver::{ReceivedBytes, receive_from};
pub(crate) use self::users::{Asking, Basis, change_setting, change_users, has_no_node_users};
pub use self::watchdog::run_watchdog;
