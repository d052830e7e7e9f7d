//! What a cluster is made of, as plain data.
//!
//! An operator describes the cluster in a [`ClusterFile`]. From it every node works out the same founding
//! [`Placement`], which says where each shard's replicas live, without having to ask anybody.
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
//! let placement = Placement::founding(&file);
//! assert_eq!(placement.home_node(3).id, "a0");
//! # Ok::<(), edkv_cluster::Error>(())
//! ```

mod file;
mod placement;
mod size;
mod validate;

pub use file::{ClusterFile, Error, NodeEntry, Timing, Window};
pub use placement::{Node, Placement, ShardPlacement};
pub use validate::MAX_SHARDS;
