//! What a replica asks its host to keep, and what it must be told when it starts again.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    CommittedMeta, DiskState, Entry, HistoryId, Incarnation, Index, Membership, NodeId, Release, Status, Term,
};

/// What the host knows about its disk at a start. A disk cannot vouch for itself, so the host needs evidence that is
/// kept somewhere else, such as a file in memory that every flush updates.
#[derive(Clone, Copy, Debug)]
pub struct Boot {
    /// Names an unbroken life of the disk. It may be the same as at the last start **only** if the disk provably holds
    /// everything that was ever reported flushed. Otherwise it is a new random number, and the replica is unverified.
    pub disk_incarnation: u64,
    /// Names the latest occasion on which this disk was *known* to have lost data, however long ago.
    pub loss: Option<u64>,
    /// The source of all the replica's randomness. It must be new at every start.
    pub seed: u64,
}

/// The state beside the log that must survive a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HardState {
    /// The latest term that the replica has seen.
    pub term: Term,
    /// Whom it voted for in that term. Another incarnation of the same member is another candidate.
    pub vote: Option<(NodeId, Incarnation)>,
    /// The latest release that it knows of. Keeping it lets a group that was stopped in good order go on without a cut.
    pub release: Option<Release>,
    /// No promise not to vote that it has made lasts longer than this, so its next start waits as long.
    pub lease: Duration,
    /// Its incarnation and status.
    pub disk_state: DiskState,
    /// The [`Boot::disk_incarnation`] under which it took its own.
    pub disk_incarnation: u64,
    /// The [`Boot::loss`] that its status already allows for.
    pub loss: Option<u64>,
}

impl HardState {
    /// The state in which to start. While the disk's incarnation lasts, the standing stays as it was.
    pub(crate) fn at_start(stored: &Stored, boot: Boot, fresh: Incarnation, lease: Duration) -> Self {
        let (has_snapshot, stored) = (stored.committed_meta.history().is_some(), stored.hard);
        let status = match stored {
            Some(stored) if stored.disk_incarnation == boot.disk_incarnation => return stored,
            _ if boot.loss.is_some() && boot.loss != stored.and_then(|stored| stored.loss) => Status::Damaged,
            Some(stored) if stored.disk_state.status.has_lost_data() => stored.disk_state.status,
            None if !has_snapshot => Status::Empty,
            _ => Status::Unverified,
        };
        let (term, vote, release) = stored.map(|stored| (stored.term, stored.vote, stored.release)).unwrap_or_default();
        let disk_state = DiskState { incarnation: fresh, status };
        let lease = stored.map_or(lease, |stored| stored.lease);
        Self { term, vote, release, lease, disk_state, disk_incarnation: boot.disk_incarnation, loss: boot.loss }
    }
}

/// Counts a replica's writes since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub u64);

/// One change to what is stored. It must reach the disk whole or not at all, and after every earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Write {
    /// The hard state, if it changed.
    pub hard: Option<HardState>,
    /// Replaces the whole log. The host's data from the same [`SnapshotMeta`](crate::SnapshotMeta) must be stored no later.
    pub snapshot: Option<CommittedMeta>,
    /// The entries that stay. Any stored beyond this index are dropped.
    pub after: Index,
    /// The entries that follow them.
    pub entries: Vec<Entry>,
    /// An index that is known to be committed.
    pub commit: Index,
}

/// All that a replica has stored: the sum of its writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stored {
    /// The last hard state written.
    pub hard: Option<HardState>,
    /// The committed state that the host's snapshot holds, if it has one.
    pub committed_meta: CommittedMeta,
    /// The log after the committed metadata's last entry.
    pub entries: Vec<Entry>,
    /// An index that is known to be committed.
    pub commit: Index,
}

/// A write does not continue what is stored, so an earlier one is missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a write that follows index {0} does not continue the stored log")]
pub struct Gap(pub Index);

impl Stored {
    /// What each of a group's first members must have stored, along with the same first state of the host's, before any
    /// of them starts. Store it once only: a member that has lost it, or joins later, starts from [`Stored::default`].
    pub fn initial(history: HistoryId, voters: impl IntoIterator<Item = NodeId>) -> Self {
        let committed_meta = CommittedMeta::initial(history, Membership::of_voters(voters));
        Self { commit: committed_meta.last().index, committed_meta, ..Self::default() }
    }

    /// Adds the next write.
    pub fn apply(&mut self, write: Write) -> Result<(), Gap> {
        if let Some(committed_meta) = write.snapshot {
            *self = Self { hard: self.hard, commit: committed_meta.last().index, committed_meta, entries: Vec::new() };
        }
        let base = self.committed_meta.last().index;
        let end = write.after + write.entries.len() as u64;
        if write.after < self.commit.max(base) || write.after > base + self.entries.len() as u64 || write.commit > end {
            return Err(Gap(write.after));
        }
        self.hard = write.hard.or(self.hard);
        self.entries.truncate(write.after.since(base) as usize);
        self.entries.extend(write.entries);
        self.commit = self.commit.max(write.commit);
        Ok(())
    }

    /// Takes out the oldest committed entries, leaving `kept_bytes` of them for followers that lag, and returns the index
    /// that they follow. The host must apply them: its state is always at [`Self::committed_meta`].
    pub fn take_committed(&mut self, kept_bytes: u64) -> (Index, Vec<Entry>) {
        let base = self.committed_meta.last().index;
        let (mut count, mut kept) = (self.commit.since(base) as usize, 0);
        while count > 0 && kept + self.entries[count - 1].size() <= kept_bytes {
            count -= 1;
            kept += self.entries[count].size();
        }
        let taken: Vec<_> = self.entries.drain(..count).collect();
        taken.iter().for_each(|entry| self.committed_meta.commit(entry));
        (base, taken)
    }
}
