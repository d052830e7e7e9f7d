//! The state that the host stores for a replica, and passes back at a restart.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Admission, CommittedMeta, DiskState, Entries, HistoryId, Incarnation, Index, Member, Membership, NodeId, Position,
    Release, Status, Term,
};

/// What the host knows about its disk at startup. A disk cannot show that it is current, so the host needs outside
/// evidence, such as a tmpfs file that every flush updates.
#[derive(Clone, Copy, Debug)]
pub struct Boot {
    /// Identifies one continuous life of the disk. Reuse the previous value **only** if the disk provably holds every
    /// write that was reported flushed. Otherwise pass a new random number, which makes the replica unverified.
    pub disk_incarnation: u64,
    /// Identifies the last time, however long ago, that this disk was *known* to have lost data.
    pub loss: Option<u64>,
    /// Seeds all of the replica's randomness. Must be new at every start.
    pub seed: u64,
}

/// The state besides the log that must survive a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HardState {
    /// The latest term seen: Raft's `currentTerm`.
    pub term: Term,
    /// The vote in that term: Raft's `votedFor`. Another incarnation of the same member is a different candidate.
    pub vote: Option<(NodeId, Incarnation)>,
    /// Storing these lets a group restart after a clean shutdown without a cut.
    pub releases: Releases,
    /// An upper bound on every follower lease in force. After a restart, the replica waits this long before voting.
    pub lease: Duration,
    /// The replica's incarnation and status.
    pub disk_state: DiskState,
    /// The [`Boot::disk_incarnation`] under which the replica took its incarnation.
    pub disk_incarnation: u64,
    /// The [`Boot::loss`] that the status already reflects.
    pub loss: Option<u64>,
}

impl HardState {
    /// The hard state to start with. `disk_state` is kept only if the disk's incarnation is unchanged.
    pub(crate) fn at_start(stored: &Stored, boot: Boot, random: u64, lease: Duration) -> Self {
        let (has_snapshot, stored) = (stored.committed_meta.history().is_some(), stored.hard);
        let status = match stored {
            Some(mut stored) if stored.disk_incarnation == boot.disk_incarnation || mutant::on("trust-any-disk") => {
                if mutant::on("marker-verifies") && !matches!(stored.disk_state.status, Status::Verified(_)) {
                    stored.disk_state.status = Status::Verified(Index(0));
                }
                return stored;
            }
            _ if boot.loss.is_some() && boot.loss != stored.and_then(|stored| stored.loss) => Status::Damaged,
            Some(stored) if stored.disk_state.status.has_lost_data() => stored.disk_state.status,
            None if !has_snapshot => Status::Empty,
            _ => Status::Unverified,
        };
        let (term, vote, releases) =
            stored.map(|stored| (stored.term, stored.vote, stored.releases)).unwrap_or_default();
        let lineage = stored.and_then(|stored| stored.disk_state.incarnation.lineage());
        let lineage = lineage.unwrap_or(Incarnation::FIRST_LINEAGE);
        let keeps_lineage = !status.has_lost_data() || mutant::on("keep-the-lineage-of-a-lost-disk");
        let incarnation = Incarnation::new(random, keeps_lineage.then_some(lineage));
        let disk_state = DiskState { incarnation, status };
        let lease = stored.map_or(lease, |stored| stored.lease);
        Self { term, vote, releases, lease, disk_state, disk_incarnation: boot.disk_incarnation, loss: boot.loss }
    }
}

/// The releases that a replica remembers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Releases {
    /// It knows of none.
    #[default]
    None,
    /// The latest that it knows of.
    Latest(Release),
    /// The latest, and an earlier one. The later term may never have settled, so the earlier may yet be needed.
    Both {
        /// The latest that it knows of.
        latest: Release,
        /// The last that matched the end of its log.
        own_end: Release,
    },
}

impl Releases {
    pub(crate) fn latest(self) -> Option<Release> {
        match self {
            Self::None => None,
            Self::Latest(latest) | Self::Both { latest, .. } => Some(latest),
        }
    }

    fn own_end(self) -> Option<Release> {
        if let Self::Both { own_end, .. } = self { Some(own_end) } else { None }
    }

    /// The release that shows a log which ends at `last` to hold its whole term.
    pub(crate) fn held_by(self, last: Position) -> Option<Release> {
        self.latest().into_iter().chain(self.own_end()).find(|it| it.is_held_by(last))
    }

    /// Adds `new`, for a replica whose log ends at `last`.
    pub(crate) fn learn(&mut self, new: Option<Release>, last: Position) {
        let Some(latest) = self.latest().into_iter().chain(new).max_by_key(Release::worth) else { return };
        let held = self.held_by(last).into_iter().chain(new.filter(|it| it.is_held_by(last)));
        let own_end = held.max_by_key(Release::worth).or(self.own_end()).unwrap_or(latest);
        *self = if own_end == latest { Self::Latest(latest) } else { Self::Both { latest, own_end } };
    }
}

/// Counts a replica's writes since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub u64);

/// One change to the stored state. Each write must reach the disk atomically, and after every earlier write.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Write {
    /// The hard state, if it changed.
    pub hard: Option<HardState>,
    /// A snapshot that replaces the whole log. The host must store the snapshot's data no later than this write.
    pub snapshot: Option<CommittedMeta>,
    /// Stored entries after this index are dropped.
    pub after: Index,
    /// The entries to append after `after`.
    pub entries: Entries,
    /// An index that is known to be committed.
    pub commit: Index,
}

/// A replica's stored state: the result of applying all its writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stored {
    /// The last hard state written.
    pub hard: Option<HardState>,
    /// The committed state at the host's snapshot.
    pub committed_meta: CommittedMeta,
    /// The log after `committed_meta`.
    pub entries: Entries,
    /// An index that is known to be committed.
    pub commit: Index,
}

/// A write does not continue the stored log, so an earlier write is missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a write that follows index {0} does not continue the stored log")]
pub struct Gap(pub Index);

impl Stored {
    /// The state that each of a group's first members must store, with identical host data, before any member starts.
    /// Store it only once. A member that loses it, or joins later, starts from [`Stored::default`].
    pub fn initial(history: HistoryId, voters: impl IntoIterator<Item = NodeId>) -> Self {
        let committed_meta = CommittedMeta::initial(history, Membership::of_voters(voters));
        Self { commit: committed_meta.last().index, committed_meta, ..Self::default() }
    }

    /// Like [`Self::initial`], if the host's data come from a backup. The history begins with a cut, because whatever
    /// was acknowledged after the backup is gone.
    pub fn restored(history: HistoryId, voters: impl IntoIterator<Item = NodeId>) -> Self {
        let committed_meta = CommittedMeta::restored(history, Membership::of_voters(voters));
        Self { commit: committed_meta.last().index, committed_meta, ..Self::default() }
    }

    /// The state with which voter `me` begins a recovery's `history` in `term`. Store it only once. The host's data, and all
    /// the arguments before `me`, must be the same on every voter that is seeded.
    ///
    /// A seeded voter is listed with the [`Boot::disk_incarnation`] of its disk. It is admitted from the start, and is
    /// verified for as long as the disk has that incarnation. So a seeded majority serves without the rest. `loss` is the
    /// disk's [`Boot::loss`] at that incarnation.
    ///
    /// The first epoch serves no client and ends cut, so a sync without a starting receipt always fails.
    pub fn seeded(
        history: HistoryId,
        term: Term,
        voters: &[(NodeId, Option<u64>)],
        me: NodeId,
        loss: Option<u64>,
        lease: Duration,
    ) -> Self {
        let first = Position { term, index: Index(2) };
        let (mut membership, mut hard) = (Membership::of_voters(voters.iter().map(|&(id, _)| id)), None);
        for (id, disk_incarnation) in voters.iter().filter_map(|&(id, disk)| Some((id, disk?))) {
            let incarnation = Incarnation::new(disk_incarnation, None);
            let admission = Some(Admission { incarnation, index: first.index });
            membership = membership.with(Member { admission, ..*membership.member(id).expect("it is a voter") });
            if id == me {
                let (disk_state, releases) =
                    (DiskState { incarnation, status: Status::Verified(first.index) }, Releases::None);
                hard = Some(HardState { term, vote: None, releases, lease, disk_state, disk_incarnation, loss });
            }
        }
        Self {
            hard,
            committed_meta: CommittedMeta::seeded(history, first, membership),
            entries: Entries::default(),
            commit: first.index,
        }
    }

    /// Applies the next write.
    pub fn apply(&mut self, write: Write) -> Result<(), Gap> {
        if let Some(committed_meta) = write.snapshot {
            *self = Self {
                hard: self.hard,
                commit: committed_meta.last().index,
                committed_meta,
                entries: Entries::default(),
            };
        }
        let base = self.committed_meta.last().index;
        let last = base + self.entries.count();
        let end = write.after + write.entries.count();
        if write.after < self.commit.max(base) || write.after > last || write.commit > end {
            return Err(Gap(write.after));
        }
        self.hard = write.hard.or(self.hard);
        if write.after < last {
            self.entries.split_off(write.after.since(base));
        }
        write.entries.into_iter().for_each(|run| self.entries.push(run));
        self.commit = self.commit.max(write.commit);
        Ok(())
    }

    /// Removes the oldest committed entries, keeping `kept_bytes` for lagging followers. Returns the removed entries
    /// and the index before them. The host must apply them, so that its state stays at [`Self::committed_meta`].
    pub fn take_committed(&mut self, kept_bytes: u64) -> (Index, Entries) {
        let base = self.committed_meta.last().index;
        let uncommitted = self.entries.split_off(self.commit.since(base));
        let (mut count, mut excess) = (0, self.entries.size().saturating_sub(kept_bytes));
        for run in self.entries.runs() {
            if excess <= run.size() {
                count += excess.checked_sub(1).map_or(0, |before| run.count_within(before) + 1);
                break;
            }
            (count, excess) = (count + run.count(), excess - run.size());
        }
        uncommitted.into_iter().for_each(|run| self.entries.push(run));
        self.take_through(base + count)
    }

    /// Like [`Self::take_committed`], for the committed entries up to `index`.
    pub fn take_through(&mut self, index: Index) -> (Index, Entries) {
        let base = self.committed_meta.last().index;
        let kept = self.entries.split_off(index.min(self.commit).since(base));
        let taken = std::mem::replace(&mut self.entries, kept);
        for run in taken.runs() {
            self.committed_meta.commit(run, self.committed_meta.last().index + run.count());
        }
        (base, taken)
    }
}
