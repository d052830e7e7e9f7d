//! Starting a shard's history afresh, because an operator says so: after its quorum is lost, or from a backup.
//!
//! One replica **refounds** the shard. In a single write it takes a new history, of which it is the only member, and
//! keeps its own keys or takes a backup's. No receipt of the old history means anything in the new one. It then leads,
//! and [moves](super::moving) the shard onto the other nodes like any shard that is short of members. It serves nobody
//! until a commit makes as many copies as it always did, and too few nodes are left to keep the old history going.
//!
//! Replicas of different histories ignore each other, except to compare [`Pedigree`]s. One that finds its history
//! **superseded** falls silent. Its host saves its [remains](Shard::remains), and only then lets it give way to a blank
//! replica, which the new history fills. If the host crashes first, the replica is merely superseded again.
//!
//! The history that began in the later term stands, and it is the operator who names that term. A node's own calendar
//! has no say: if it were ahead, a recovery that was given up could come back and supersede the one that serves.

use ed_raft::{Entry, Header, History, Index, NodeId, Payload, Term};
use edkv_store::{Snapshot, Store, Work};
use edkv_wire::Receipt;
use serde::{Deserialize, Serialize};

use super::output::LogEntry;
use super::records::Record;
use super::{Letter, Now, Shard, Urgency};

/// Which history a replica is of, and how recent that is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pedigree {
    history: History,
    /// The term in which it was refounded. One that was founded in the ordinary way supersedes nothing.
    refounded_in: Option<Term>,
}

/// A shard's keys at one moment, to be read away from its lock.
pub struct Export {
    /// The last entry that they reflect.
    pub as_of: Receipt,
    /// The keys.
    pub keys: Snapshot,
}

impl Shard {
    /// Its durable state, if it has a history.
    pub fn export(&mut self) -> Option<Export> {
        self.level_keys(Work::UNLIMITED);
        let receipt = self.replica.ledger().receipt().filter(|_| !self.is_halted())?;
        Some(Export { as_of: self.for_client(receipt), keys: self.store.snapshot() })
    }

    /// Refounds the shard from all that this replica holds, in a term later than `after`, and returns the new history.
    /// It will not while it knows of a leader.
    pub fn refound(&mut self, now: Now, after: Term) -> Option<History> {
        if self.replica.leader().is_some() || self.is_halted() {
            return None;
        }
        self.output.garbage.extend(self.incoming.take().map(|incoming| Box::new(incoming) as _));
        self.keep_tail();
        Some(self.begin_history(now, after, Record::Refounded))
    }

    /// Whether a later history has taken the place of this replica's, and its remains wait to be saved.
    pub fn is_superseded(&self) -> bool {
        self.knows_later_history && !self.moving.is_dismissed
    }

    /// All that this replica holds, durable or not, if it has a history. It is of no further use afterwards.
    pub fn remains(&mut self) -> Option<Export> {
        let (history, last) = (self.replica.ledger().history()?, self.replica.last());
        self.knows_later_history = true;
        self.keep_tail();
        let as_of = self.for_client(ed_raft::Receipt { history, epoch: last.term, index: last.index });
        Some(Export { as_of, keys: self.store.snapshot() })
    }

    /// Has a superseded replica forgotten, once its remains are safe. It will soon be [gone](Self::is_gone).
    pub fn give_way(&mut self) {
        if self.is_superseded() {
            self.dismiss();
            self.stir(Urgency::News);
        }
    }

    /// Takes a new history for the keys that the store holds. `record` must tell a replay where to find those.
    pub(super) fn begin_history(
        &mut self,
        now: Now,
        after: Term,
        record: fn(ed_raft::Write) -> Record<'static>,
    ) -> History {
        self.gather_writes();
        let history = self.replica.refound(now.time, after.next());
        let (id, write) = self.replica.poll_write().expect("a new history must be stored");
        self.last_write = id;
        self.output.log.push(LogEntry::Record(record(write)));
        self.level_keys(Work::UNLIMITED);
        self.stir(Urgency::News);
        history
    }

    /// Whether it was refounded, and a commit would still make fewer copies than the placement asks for.
    pub(super) fn is_short_handed(&self) -> bool {
        let ledger = self.replica.ledger();
        ledger.refounded_in().is_some() && ledger.roster().voters().count() / 2 < self.members_wanted() / 2
    }

    /// Tells the sender of a message which history this is, if it is of another.
    pub(super) fn notice_history(&mut self, sender: Header) {
        if sender.history.is_some() && sender.history != self.replica.ledger().history() {
            self.introduce_to(sender.from);
        }
    }

    pub(super) fn compare_pedigrees(&mut self, now: Now, from: NodeId, theirs: Pedigree) {
        let Some(ours) = self.pedigree().filter(|ours| ours.history != theirs.history) else { return };
        if theirs.refounded_in > ours.refounded_in {
            self.replica.abdicate(now.time);
            self.knows_later_history = true;
        } else if theirs.refounded_in < ours.refounded_in {
            self.introduce_to(from);
        }
    }

    fn introduce_to(&mut self, stranger: NodeId) {
        // A refounding supersedes nothing until it has won a term, which shows that it is on disk.
        let ledger = self.replica.ledger();
        let is_on_disk = ledger.refounded_in() != Some(ledger.epoch());
        let pedigree = self.pedigree().filter(|_| is_on_disk);
        self.output.letters.extend(pedigree.map(|pedigree| (stranger, Letter::Pedigree(pedigree))));
    }

    fn pedigree(&self) -> Option<Pedigree> {
        let ledger = self.replica.ledger();
        Some(Pedigree { history: ledger.history()?, refounded_in: ledger.refounded_in() })
    }

    /// A replica learns of a commit late, so its tail may hold puts that were confirmed as durable.
    fn keep_tail(&mut self) {
        self.level_keys(Work::UNLIMITED);
        self.gather_writes();
        let image = self.replica.image();
        apply_all(&mut self.store, image.commit, &image.entries);
    }
}

/// Applies `entries`, which follow `base`, whether or not they have committed.
pub(super) fn apply_all(store: &mut Store, base: Index, entries: &[Entry]) {
    let effects = (base.0 + 1..).zip(entries).filter_map(|(index, entry)| match &entry.payload {
        Payload::Data(effect) => Some((index, effect)),
        _ => None,
    });
    store
        .commit_all(effects, &mut { Work::UNLIMITED })
        .unwrap_or_else(|error| panic!("cannot apply an entry after {base}: {error}"));
}
