//! The store of a standby's shard: what a committed role and [relayed entries](crate::relayed) do to its keys.

use edkv_wire::standby::Role;

use super::Store;
use crate::effect::{Change, Kind, decode};
use crate::garbage::Garbage;
use crate::ids::Ids;
use crate::relayed::{self, Moment, Progress, Relayed};
use crate::snapshot::Snapshot;
use crate::undo::Held;
use crate::work::Work;

/// Set from when a shard follows another cluster until it has another writer. A stop keeps it.
pub(super) struct Following {
    progress: Progress,
    /// Set exactly while `progress` has a staged snapshot.
    staged: Option<Store>,
}

impl Following {
    #[cold]
    pub(super) fn staged_memory(&self) -> usize {
        self.staged.as_ref().map_or(0, Store::memory)
    }
}

impl Store {
    /// How far the committed keys have copied the source's, if they are a copy. Such keys never expire by themselves.
    #[inline]
    pub fn progress(&self) -> Option<&Progress> {
        self.following.as_ref().map(|it| &it.progress)
    }

    /// The part of [`Self::memory`] that staged keys take.
    #[inline]
    pub fn staged_memory(&self) -> usize {
        self.following.as_ref().map_or(0, |it| it.staged_memory())
    }

    /// Notes a leader's relayed entry at `index`. Its changes wait for its commit.
    pub fn expect_relayed(&mut self, index: u64) {
        let change = Change { kind: Kind::Batch, key: &[], expires_at: None, body: &[] };
        let key = self.keyspace.key(change.key);
        self.keyspace.speculate(index, key, &change, &[]);
        self.keyspace.keep();
        self.last_setting = index;
    }

    /// What a standby stages: the committed keys, the ids of their writes, and the ceiling on their streams' ids.
    pub fn snapshot_for_standby(&self) -> Snapshot {
        let ceiling = self.ceiling.snapshot().as_deref().unwrap_or_default().to_vec();
        let (feed, watched, rule) = Default::default();
        Snapshot::new(self.keyspace.committed(), feed, ceiling, watched, rule, self.snapshots.clone())
            .with_ids(self.keyspace.ids.committed(self.keyspace.table.hasher()))
    }

    /// Call with each effect that was speculative here, once it has committed.
    pub(super) fn commit_role_or_relayed(&mut self, effect: &[u8], garbage: &mut Garbage) {
        if effect.first().is_some_and(|&code| Kind::of_code(code.into()).is_some_and(Kind::is_of_standbys)) {
            for (change, _) in decode::<Change>(effect) {
                self.apply_role_or_relayed(&change, &mut { Work::LIMIT }, garbage);
            }
        }
    }

    /// No speculative entry may have changed a key. None has, since a copy's leader logs only settings.
    #[cold]
    pub(super) fn apply_role_or_relayed(&mut self, change: &Change, work: &mut Work, garbage: &mut Garbage) {
        if change.kind == Kind::Role {
            self.role.apply(change);
            return self.take_up_role(garbage);
        }
        let (header, changes) = relayed::parts(change).expect("the change has been validated");
        let is_following = Role::under(self.role()).is_copy();
        let next = self.progress().and_then(|it| it.after(&header)).filter(|_| is_following);
        let (Some(next), Some(following)) = (next, &mut self.following) else { return };
        following.progress = next;
        let mut staged = following.staged.take();
        match header.action {
            Relayed::Batch { .. } => self.apply_nested(changes, work, garbage),
            Relayed::Chunk { number, .. } => {
                let kept = staged.take_if(|_| number > 0);
                self.stage(kept, changes);
                if mutant::on("drop-the-old-keys-before-the-swap") {
                    self.take_keys_of(&mut self.empty_twin());
                }
            }
            Relayed::Swap { .. } => staged.iter_mut().for_each(|staged| self.take_keys_of(staged)),
        }
        discard(staged, garbage);
    }

    fn stage(&mut self, staged: Option<Self>, chunk: &[u8]) {
        let mut staged = staged.unwrap_or_else(|| self.empty_twin());
        staged.load_chunk(chunk).expect("the change has been validated");
        self.following.as_mut().expect("only a copy stages keys").staged = Some(staged);
    }

    fn take_up_role(&mut self, garbage: &mut Garbage) {
        let Some(order) = self.role() else { return };
        let was_copy = self.following.is_some();
        let mut earlier = self.following.take();
        if let Some(earlier) = &mut earlier {
            earlier.progress.staged = None;
            discard(earlier.staged.take(), garbage);
        }
        self.following = match order.role {
            Role::Stopped => earlier,
            // The keys stay as they are, and so are a copy of the next reign's first.
            Role::Ended => order.next_link().map(|link| {
                self.ceiling.step_down();
                let at = Some(Moment { position: link.start_of_reign(), time_ms: 0 });
                Following { progress: Progress { link, at, staged: None }, staged: None }.into()
            }),
            Role::COPYING | Role::RESTORING => earlier.filter(|it| it.progress.link == order.id).or_else(|| {
                let mut old = self.empty_twin();
                if !mutant::on("follow-with-the-old-keys") {
                    self.take_keys_of(&mut old);
                }
                discard(Some(old), garbage);
                Some(Following { progress: Progress { link: order.id, at: None, staged: None }, staged: None }.into())
            }),
            Role::Primary | Role::Following(_) => None,
        };
        // A client may have begun a watch on the source.
        if was_copy && order.role == Role::Primary {
            decode::<Change>(&crate::every_slot_watched()).for_each(|(change, _)| self.watched_slots.apply(&change));
        }
    }

    /// Exchanges the keys and ids with those of a [twin](Self::empty_twin), and takes its ceiling too.
    fn take_keys_of(&mut self, twin: &mut Self) {
        std::mem::swap(&mut self.keyspace.table, &mut twin.keyspace.table);
        std::mem::swap(&mut self.keyspace.ids, &mut twin.keyspace.ids);
        self.watches = Default::default();
        self.ceiling.is_loaded = true;
        self.ceiling.step_down();
        twin.ceiling.snapshot().inspect(|ceiling| self.ceiling.commit(ceiling));
    }

    /// Adds the progress and the staged keys to a snapshot of this store.
    pub(super) fn with_progress(&self, snapshot: Snapshot) -> Snapshot {
        let Some(Following { progress, staged }) = self.following.as_deref() else { return snapshot };
        let batch = progress.at.map(|through| progress.header(Relayed::Batch { through }).to_effect(&[]));
        // No real chunk has this number. It says only that the shard is a copy.
        let nothing = progress.header(Relayed::Chunk { snapshot: 0, number: u64::MAX }).to_effect(&[]);
        let staged = staged.as_ref().zip(progress.staged).map(|(staged, (snapshot, chunks))| {
            let keys = staged.snapshot_for_standby();
            (progress.header(Relayed::Chunk { snapshot, number: chunks - 1 }), keys)
        });
        snapshot.of_a_copy(&batch.unwrap_or(nothing), staged)
    }

    /// Loads what [`Self::with_progress`] has added, in any order.
    pub(super) fn load_relayed(&mut self, change: &Change) {
        let (header, changes) = relayed::parts(change).expect("the change has been validated");
        let progress = Progress { link: header.link, at: None, staged: None };
        let following = self.following.get_or_insert_with(|| Following { progress, staged: None }.into());
        match header.action {
            Relayed::Batch { through } => following.progress.at = Some(through),
            Relayed::Chunk { number: u64::MAX, .. } | Relayed::Swap { .. } => {}
            Relayed::Chunk { snapshot, number } => {
                following.progress.staged = Some((snapshot, number + 1));
                let staged = following.staged.take();
                self.stage(staged, changes);
            }
        }
    }

    /// Captures the committed keys and ids, and what relayed entries and roles act on. The closure makes a store of them.
    pub(super) fn fork(&self) -> Box<dyn FnOnce() -> Self + Send> {
        let (keys, ids) = (self.keyspace.committed(), self.keyspace.ids.committed(self.keyspace.table.hasher()));
        let following = self.following.as_deref().map(|it| (it.progress, it.staged.as_ref().map(Self::fork)));
        let mut fork = Self { role: self.role, ..self.empty_twin() };
        Box::new(move || {
            (fork.keyspace.table, fork.keyspace.ids) = (keys(), Ids::of(ids()));
            fork.following =
                following.map(|(progress, staged)| Following { progress, staged: staged.map(|it| it()) }.into());
            fork
        })
    }
}

fn discard(store: Option<Store>, garbage: &mut Garbage) {
    let tables = store.into_iter().flat_map(|Store { keyspace, .. }| [Some(keyspace.table), keyspace.ids.into_table()]);
    tables.flatten().for_each(|table| garbage.keep(Held::Table(table)));
}
