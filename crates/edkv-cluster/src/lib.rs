//! A cluster's description, as plain data.
//!
//! An operator describes the cluster in a [`ClusterFile`]. From that file, `edkv init` computes the first
//! [`Placement`], which says which nodes hold each shard.
//!
//! Later versions of the placement come from an operator's [`AdminOp`]s, and from the moves that [`Placement::advance`]
//! plans for them. New versions reach the nodes as [`Update`]s.
//!
//! ```
//! use edkv_cluster::{ClusterFile, Placement};
//!
//! let file: ClusterFile = r#"
//!     name = "trial"
//!     shards = 4
//!     replicas = 1
//!
//!     [[node]]
//!     id = "a0"
//!     zone = "a"
//!     client = "127.0.0.1:7000"
//!     peer = "127.0.0.1:7100"
//! "#
//! .parse()?;
//! let placement = Placement::initial(&file);
//! assert_eq!(placement.home_node(3).id, "a0");
//! # Ok::<(), edkv_cluster::Error>(())
//! ```

mod admin_op;
pub mod archive;
mod balance;
mod drift;
mod duration;
mod file;
mod homes;
mod initial;
mod key_patterns;
mod key_prefixes;
mod migration;
pub mod namesakes;
mod order;
mod placement;
mod plan;
mod recovery;
pub mod regions;
mod repair;
pub mod role;
mod settings;
mod shares;
mod size;
mod split;
mod update;
mod validate;

pub use admin_op::{AdminOp, BadAdminOp};
pub use balance::{Balance, Balancer, Measure, Relief};
pub use duration::parse_duration;
pub use file::{ClusterFile, Error, NodeEntry};
pub use homes::Homes;
pub use key_patterns::KeyPatterns;
pub use key_prefixes::KeyPrefixes;
pub use migration::OldPlacement;
pub use namesakes::{Issuer, first_term_of_child};
pub use order::{AppliedOrder, OrderName};
pub use placement::{ClusterId, Floor, Node, NodeState, Placement, RemovedNode, ShardPlacement};
pub use recovery::{FOUNDING_STEP, Founding, History, Overtaken, RecoveryStep};
pub use repair::{Health, NodeHealth, RepairState};
pub use role::RoleChange;
pub use settings::{Durability, Feed, Rollbacks, Settings, StepAside, Timing, Window};
pub use split::{Origin, SplitOrder};
pub use update::Update;
pub use validate::{MAX_SHARDS, is_name};
