//! The state that a node's threads share.
//!
//! Each part lives as long as the process, and `lifecycle` hands each thread a `&'static` reference to the parts that it
//! uses. Nothing here does I/O unasked, but for `heard_of`, whose one file is in memory.

mod archive;
mod clock_record;
mod cluster;
mod control_queue;
mod deferred;
mod disk_space;
mod errands;
mod foreign_callers;
mod heard_of;
mod host;
mod inbox;
mod late;
mod leadership;
mod log_queue;
mod packets;
mod replicas;
mod shard_lock;
mod slot_owners;
mod vouchers;
mod workers;

pub(crate) use self::archive::{Archiving, Moments};
pub(crate) use self::cluster::Cluster;
pub(crate) use self::control_queue::{ControlQueue, ControlReceiver};
pub(crate) use self::disk_space::DiskSpace;
pub(crate) use self::errands::Post;
pub(crate) use self::heard_of::HeardOf;
pub(crate) use self::host::LocalHost;
pub(crate) use self::leadership::Leadership;
pub(crate) use self::log_queue::LogQueue;
pub(crate) use self::packets::Packets;
pub(crate) use self::replicas::{LockedShard, Replicas};
pub(crate) use self::shard_lock::BRIEF_WAIT;
pub(crate) use self::vouchers::Vouchers;
pub use self::workers::MAX_WORKERS;
pub(crate) use self::workers::Workers;
