//! The *archive*: every shard's snapshots and later writes, in a bucket or a directory. A restore picks one of its *moments*.
//!
//! ```text
//!  CLUSTER/moments/TIME                  for each shard a chain: which objects, and up to which entry
//!  CLUSTER/volumes/GOOD_UNTIL-ID/NUMBER  one node's objects: pieces of snapshots, and of later writes
//! ```
//!
//! 1. Each shard has a *keeper*, which is a node with a replica. It reads the replica's [stream](edkv_core::backup), as a backup
//!    does, and packs the streams of all its shards into numbered objects. A gap or a split begins a new *chain*.
//! 2. In each *round*, the meta group's leader takes a backup's points. Once every shard has a chain that is stored up to its
//!    point, and the chains' slots are the placement's, the leader writes the moment. It also chooses the keepers.
//! 3. No object ever changes, and each has its own name and a checksum inside. So nothing is locked, and a deposed leader or a
//!    second keeper does no harm.
//! 4. A keeper's objects lie in *volumes*. No moment may use a volume after the time in its name, so keepers move on to new
//!    volumes, with new snapshots. Pruning deletes old moments, and then the volumes that were good only until before the oldest
//!    that remains. That compares names, and trusts no clock.
//! 5. A keeper holds a bounded number of bytes for a slow bucket, in memory. It then drops its streams, and begins again.
//!
//! | Module | What it does |
//! |---|---|
//! | `format` | Names, objects and moments |
//! | `keeper`, `outbox` | A node's streams, and the objects that it has yet to store |
//! | `round` | Makes a moment, and chooses the keepers |
//! | `catalog` | Finds, reads and prunes an archive's moments, in any [`Objects`] |
//! | `replay` | Picks one moment's keys and writes out of the objects |
//! | `bucket` | The only I/O: [`Objects`] in S3 or a directory |

mod bucket;
mod catalog;
mod format;
mod keeper;
mod outbox;
mod replay;
mod round;

pub use self::bucket::Bucket;
pub use self::catalog::{Archive, Missing, Objects, clusters_in};
pub use self::format::{BadObject, Chain, Moment, Name, Piece, Volume, open, seal};
pub use self::keeper::{Answering, Ask, Keeper, Reply, Standing, Wish};
pub use self::outbox::Upload;
pub use self::replay::{Part, Replay};
pub use self::round::{Nodes, View, make_moment};
