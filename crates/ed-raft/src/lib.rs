//! Eventually Durable Raft: Raft whose leader acknowledges a write *before* replicating it, and which can always tell
//! afterwards, exactly, whether that write survived.
//!
//! # The idea
//!
//! A write is **speculative** from the moment the leader acknowledges it until it commits, when it is **durable**.
//! Three things keep speculation honest.
//!
//! - A new leader first commits a **settle** entry, and answers nobody until then. Whatever stands before that entry
//!   is durable, and whatever else earlier leaders acknowledged is lost for good. A term that has settled is an
//!   **epoch**; it ends **whole** or **cut**, and the [`CommittedMeta`] remembers which, for ever.
//! - A leader answers only under a **lease**, so no two epochs serve at once, and only while its uncommitted tail is
//!   inside the [`Window`], so a failure erases a bounded suffix.
//! - Every answer can carry a [`Receipt`]. A client that needs certainty waits at a [`Barrier`], which rests on no
//!   clock, and then asks the committed metadata about its receipt.
//!
//! Disks are not trusted either: see [`Boot`] and [`Membership`].
//!
//! # Hosting a replica
//!
//! A [`Replica`] is one member of one group. It has no clock, socket, file or thread. Its host feeds it, and then
//! collects what it wants done. Collecting may be put off and batched across hundreds of groups.
//!
//! | Feed it | Collect |
//! |---|---|
//! | [`Replica::tick`], by its [`Replica::deadline`] | [`Replica::poll_write`]: to store, in order |
//! | [`Replica::step`] with a peer's message | [`Replica::poll_messages`]: to send, or to lose |
//! | [`Replica::flushed`] when a write is on disk | [`Replica::unapplied`]: for the state machine |
//! | [`Replica::propose`], [`Replica::barrier`] | [`Replica::snapshot_wanted`]: a follower needs the state |
//!
//! The host's duties:
//!
//! 1. Store writes atomically and in order, so that a crash keeps a prefix of them. Stop if a flush fails.
//! 2. Use a clock that never goes back and runs through a suspend, and read it *after* reading a request.
//! 3. Apply a proposal to speculative state only, and drop that state whenever [`Replica::leading`] changes.
//! 4. Call [`Replica::serving`] before showing that state to anyone.
//! 5. Tell the truth in [`Boot`], and let nobody send a [`Replica::death_notice`] while its process can still run.
//! 6. Pad each [`Body::HealthProbe`], and call [`Replica::note_received`]. Only the choice of leader depends on these.
//!
//! ```
//! use ed_raft::{Boot, Config, Fate, HistoryId, NodeId, BarrierState, Replica, Stored, Time};
//!
//! let (me, mut now) = (NodeId(0), Time::ZERO);
//! let mut disk = Stored::initial(HistoryId(1), [me]);
//! let boot = Boot { disk_incarnation: 1, loss: None, seed: 7 };
//! let mut replica = Replica::start(me, Config::default(), disk.clone(), boot, now);
//! let mut collect = |replica: &mut Replica, now| {
//!     replica.poll_messages(now, &mut Vec::new());
//!     while let Some((id, write)) = replica.poll_write() {
//!         disk.apply(write).unwrap();
//!         replica.flushed(now, id);
//!     }
//! };
//!
//! // A group of one elects itself and settles.
//! while replica.serving(now).is_err() {
//!     now = replica.deadline();
//!     replica.tick(now);
//!     collect(&mut replica, now);
//! }
//!
//! // The write is acknowledged at once, and is durable later.
//! let receipt = replica.propose(now, b"driver 7 is at the station"[..].into()).unwrap();
//! assert_eq!(replica.committed_meta().fate(receipt), Fate::Open);
//! let barrier = replica.barrier().unwrap();
//! collect(&mut replica, now);
//! assert_eq!(replica.barrier_state(barrier), BarrierState::Passed);
//! assert_eq!(replica.committed_meta().fate(receipt), Fate::Durable);
//! ```

mod candidate;
mod committed_meta;
mod config;
mod disk;
mod entry;
mod follower;
mod ids;
mod leader;
mod log;
mod membership;
mod message;
mod probe;
mod raft_core;
mod replica;
mod role;
mod storage;
mod validate;

pub use committed_meta::{CommittedMeta, Cut, Epoch, Fate, Receipt, SyncError};
pub use config::{Config, Window};
pub use entry::{Data, Ending, Entry, Payload};
pub use ids::{HistoryId, Incarnation, Index, NodeId, Position, Term, Time};
pub use leader::{Barrier, BarrierState, Change, ChangeError, FollowerState, Refusal, Tail};
pub use membership::{Admission, DiskState, Member, Membership, Status};
pub use message::{
    AppendEntries, AppendResponse, Body, Header, Message, Outcome, Phase, Release, RequestVote, RoundId, SnapshotMeta,
    StallReport,
};
pub use replica::{Replica, RoleName};
pub use storage::{Boot, Gap, HardState, Stored, Write, WriteId};
