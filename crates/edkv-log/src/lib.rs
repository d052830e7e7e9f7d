//! A node's data directory: one write-ahead log shared by many Raft groups, their checkpoints, and the freshness
//! marker.
//!
//! A group's state is its latest *checkpoint*, if any, followed by its later *records*. Both are opaque bytes: this
//! crate knows nothing of Raft or keys. The crate starts threads only to verify a large real directory, reads clocks only for
//! a real marker, and accesses files only through [`Disk`], so a simulator can run all of it on
//! a `MemDisk`, which needs the feature `test-hooks`. Every call blocks.
//!
//! ```
//! # use std::sync::Arc;
//! use edkv_log::{Batch, MemDisk, Options, Owner, FreshnessMarker, open};
//!
//! let (disk, tmpfs) = (MemDisk::new(), MemDisk::new());
//! let owner = Owner { cluster: "kestrel".into(), node: 1 };
//! let start = |entropy| open(Arc::new(disk.clone()), FreshnessMarker::on(&tmpfs), &owner, Options::default(), entropy);
//! let (mut log, first) = start(1)?;
//!
//! // Any thread fills a batch. The log's thread flushes many at once.
//! let mut batch = Batch::new();
//! batch.record(7, |bytes| bytes.extend(b"early"));
//! batch.begin_checkpoint(7, 1);
//! batch.record(7, |bytes| bytes.extend(b"late"));
//! log.write([&batch])?;
//!
//! // Another thread writes the group's state as of that point, and afterwards does the log's maintenance.
//! let mut checkpoint = log.checkpoints().create(7, 1)?;
//! checkpoint.write(b"all that came before")?;
//! batch.clear();
//! batch.finish_checkpoint(7, 1, checkpoint.finish()?);
//! log.write([&batch])?;
//! if let Some(maintenance) = log.maintenance() {
//!     maintenance.run()?;
//! }
//!
//! disk.crash();
//! let (_log, second) = start(2)?;
//! assert_eq!(second.incarnation, first.incarnation);
//! assert_eq!(second.chunks(7).collect::<Result<Vec<_>, _>>()?, [b"all that came before"]);
//! assert_eq!(second.records(7).collect::<Result<Vec<_>, _>>()?, [b"late"]);
//! # Ok::<(), edkv_log::Error>(())
//! ```
//!
//! For the write path, read `batch`, `log`, `segment` and `sectors`. For recovery, read `open` and `scan`. For old copies, read
//! `marker` and `sighting`. For a full disk, read `space` and `reserve`.
//! `docs/internals/storage.md` gives the formats and the reasoning.

mod aligned;
mod ancestors;
mod batch;
mod catalog;
mod checkpoint;
mod confirmed;
mod disk;
mod displaced;
mod error;
mod file_header;
mod increments;
mod index;
mod inspect;
mod log;
mod maintenance;
mod marker;
mod member_file;
mod migration;
mod name;
mod open;
mod options;
mod owner;
mod pace;
pub mod parallel;
mod pieces;
mod preload;
mod read_ahead;
mod recovered;
mod recycled;
mod renumber;
mod reserve;
mod scan;
mod sectors;
mod segment;
mod sighting;
mod space;
mod standing;
mod temp_file;

pub use batch::Batch;
pub use checkpoint::{Base, CheckpointWriter, Checkpoints};
#[cfg(feature = "test-hooks")]
pub use disk::MemDisk;
pub use disk::{Capacity, Disk, File, Lock, RealDisk};
pub use error::{Error, Result};
pub use inspect::{GroupReport, Report, SegmentReport, inspect, read};
pub use log::Log;
pub use maintenance::Maintenance;
pub use marker::{FreshnessMarker, boot_id};
pub use member_file::MemberFile;
pub use open::{erase, is_blank, open, open_with};
pub use options::Options;
pub use owner::Owner;
pub use pieces::Pieces;
pub use preload::{Chunks, Preload, Preloaded};
pub use recovered::Recovered;
pub use reserve::Reserve;
pub use sighting::{Judgement, Sighting};
pub use space::{Space, StateSize};
pub use standing::Standing;
pub use temp_file::TempFile;

/// Identifies one of the groups that share a log. Ids need not be consecutive.
pub type Group = u32;

/// A position in the log: the number of bytes of entries before that point. Every flush advances the log's end, so the
/// freshness marker stores the end as its counter.
type Position = u64;
