//! The entries by which a standby's shard copies its source's shard, and the rule for which of them count.
//!
//! An entry is one change, whose body is a [`Header`] and then the source's own changes. It counts only if it continues
//! exactly what the shard has, so a late or repeated entry changes nothing. A leader does not speculate on those changes.

use edkv_wire::Receipt;
use edkv_wire::standby::RoleId;
use serde::{Deserialize, Serialize};

use crate::effect::{Change, Kind, decode, validate};

/// What a relayed entry does. Give the enum a new variant at its end, and change no field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relayed {
    /// Applies whole effects of the source, which bring the shard to `through`.
    Batch {
        /// The source's position after the effects.
        through: Moment,
    },
    /// Loads one chunk of a snapshot into the *staged* keys, which no client sees. Chunk 0 replaces any earlier ones.
    Chunk {
        /// The snapshot's random name.
        snapshot: u64,
        /// How many chunks came before.
        number: u64,
    },
    /// Puts the staged keys in place of the shard's.
    Swap {
        /// The snapshot's name.
        snapshot: u64,
        /// How many chunks it has.
        chunks: u64,
        /// The source's position in the snapshot.
        through: Moment,
    },
}

/// A place in the source's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// The source's receipt for that place.
    pub position: Receipt,
    /// A Unix millisecond before which the source wrote no later entry. It is 0 if none is known.
    pub time_ms: u64,
}

/// The start of a relayed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The link that the shard must have.
    pub link: RoleId,
    /// The position that the shard must have.
    pub after: Option<Receipt>,
    /// What the entry then does.
    pub action: Relayed,
}

/// How far a shard has copied its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The link by which it copies.
    pub link: RoleId,
    /// The keys are the source's at this moment. `None` until the first snapshot is whole, and there are then no keys.
    pub at: Option<Moment>,
    /// The snapshot that is being staged, and how many chunks it has so far.
    pub staged: Option<(u64, u64)>,
}

impl Progress {
    /// The position of [`Self::at`].
    pub fn position(&self) -> Option<Receipt> {
        self.at.map(|it| it.position)
    }

    /// The header of the entry that does `action` next.
    pub fn header(&self, action: Relayed) -> Header {
        Header { link: self.link, after: self.position(), action }
    }

    /// The progress after an entry with this header, if the entry counts.
    pub fn after(&self, &Header { link, after, action }: &Header) -> Option<Self> {
        let is_next = link == self.link && (after == self.position() || mutant::on("take-a-batch-from-any-position"));
        let reach = |through: Moment| {
            // A copy of an archive may go back in time.
            let earlier = self.at.filter(|_| !through.position.is_of_archive());
            let time_ms = through.time_ms.max(earlier.map_or(0, |it| it.time_ms));
            Self { at: Some(Moment { time_ms, ..through }), staged: None, ..*self }
        };
        match action {
            _ if !is_next => None,
            Relayed::Batch { through } => self.at.map(|_| reach(through)),
            Relayed::Chunk { snapshot, number } => (number == 0 || self.staged == Some((snapshot, number)))
                .then(|| Self { staged: Some((snapshot, number.saturating_add(1))), ..*self }),
            Relayed::Swap { snapshot, chunks, through } => {
                (self.staged == Some((snapshot, chunks))).then(|| reach(through))
            }
        }
    }
}

impl Header {
    /// The entry with this header and these `changes`: [copied](is_copied) effects, or a snapshot's chunk.
    pub fn to_effect(&self, changes: &[u8]) -> Vec<u8> {
        let header = postcard::to_stdvec(self).expect("plain data can be written to memory");
        let mut effect = Vec::with_capacity(16 + header.len() + changes.len());
        let change = Change { kind: self.kind(), key: &[], expires_at: None, body: &[] };
        change.append_header(header.len() + changes.len(), &mut effect);
        effect.extend_from_slice(&header);
        effect.extend_from_slice(changes);
        effect
    }

    /// The header of `effect`, if that is one relayed entry and nothing more. This does not [`validate`] the effect.
    pub fn of(effect: &[u8]) -> Option<Self> {
        let (change, _) = Change::take(effect).filter(|&(_, len)| len == effect.len())?;
        parts(&change).map(|(header, _)| header)
    }

    fn kind(&self) -> Kind {
        if matches!(self.action, Relayed::Batch { .. }) { Kind::Batch } else { Kind::Staged }
    }
}

/// Whether a standby gets this effect of its source. Each cluster logs its own settings.
#[inline]
pub fn is_copied(effect: &[u8]) -> bool {
    !Kind::is_setting(effect) || effect[0] == Kind::Ceiling as u8
}

/// What clients of a standby may see changing when `effect` commits, as effects for [`keys_in`](crate::keys_in).
pub fn shown(effect: &[u8]) -> impl Iterator<Item = &[u8]> {
    const CLEAR: &[u8] = &[Kind::Clear as u8, 0, 0, 0];
    let changes = match Change::take(effect).and_then(|(change, _)| parts(&change)) {
        Some((Header { action: Relayed::Batch { .. }, .. }, changes)) => changes,
        Some((Header { action: Relayed::Swap { .. }, .. }, _)) => CLEAR,
        Some((Header { action: Relayed::Chunk { .. }, .. }, _)) | None => &[],
    };
    decode::<Change>(changes).map(|(_, encoded)| encoded)
}

/// The header of a relayed change, and the source's changes in it.
pub(crate) fn parts<'a>(change: &Change<'a>) -> Option<(Header, &'a [u8])> {
    postcard::take_from_bytes::<Header>(change.body).ok().filter(|(header, _)| header.kind() == change.kind)
}

/// The nested kinds are checked first, so that no input can make the validation recurse.
pub(crate) fn is_valid(change: &Change) -> bool {
    parts(change).is_some_and(|(_, changes)| {
        decode::<Change>(changes).all(|(nested, _)| is_copied(&[nested.kind as u8])) && validate(changes).is_ok()
    })
}

#[cfg(test)]
mod tests {
    use edkv_wire::resp::Writer;
    use edkv_wire::standby::{Role, RoleOrder};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{Context, Growth, Snapshot, Store, Work, lookup};

    const CONTEXT: Context = Context {
        now_ms: 0,
        uncertainty_ms: 0,
        index: 1,
        room: usize::MAX,
        memory_room: usize::MAX,
        growth: Growth::ANY,
    };

    fn role(role: Role, id: u64) -> Vec<u8> {
        let [id, first_history] = [id, 9].map(RoleId::from_entropy);
        crate::role::LoggedRole(Some(RoleOrder { version: 1, role, id, first_history })).to_chunk()
    }

    fn put(key: &str) -> Vec<u8> {
        Change { kind: Kind::String, key: key.as_bytes(), expires_at: None, body: b"value" }.to_shared().to_vec()
    }

    fn moment(index: u64) -> Moment {
        Moment { position: Receipt { history: 5, shard: 0, epoch: 1, index }, time_ms: index }
    }

    fn entry(link: u64, after: Option<u64>, action: Relayed, changes: &[u8]) -> Vec<u8> {
        let after = after.map(|index| moment(index).position);
        Header { link: RoleId::from_entropy(link), after, action }.to_effect(changes)
    }

    fn batch(link: u64, after: u64, key: &str) -> Vec<u8> {
        entry(link, Some(after), Relayed::Batch { through: moment(after + 1) }, &put(key))
    }

    fn chunk(after: Option<u64>, (snapshot, number): (u64, u64), key: &str) -> Vec<u8> {
        entry(1, after, Relayed::Chunk { snapshot, number }, &put(key))
    }

    fn swap(after: Option<u64>, (snapshot, chunks): (u64, u64), through: u64) -> Vec<u8> {
        entry(1, after, Relayed::Swap { snapshot, chunks, through: moment(through) }, &[])
    }

    /// Each entry, and the keys after it.
    fn log() -> Vec<(Vec<u8>, &'static str)> {
        vec![
            (put("own"), "own"),
            (role(Role::COPYING, 1), ""),
            (entry(1, None, Relayed::Batch { through: moment(1) }, &put("before-a-snapshot")), ""),
            (chunk(None, (7, 0), "a"), ""),
            (swap(None, (7, 1), 10), "a"),
            (batch(1, 10, "b"), "a b"),
            (batch(1, 10, "repeated"), "a b"),
            (batch(1, 12, "early"), "a b"),
            (batch(2, 11, "of-another-link"), "a b"),
            (chunk(Some(11), (8, 0), "forsaken"), "a b"),
            (chunk(Some(11), (9, 0), "c"), "a b"),
            (chunk(Some(11), (8, 1), "of-another-snapshot"), "a b"),
            (chunk(Some(11), (9, 2), "after-a-gap"), "a b"),
            (swap(Some(11), (9, 2), 20), "a b"),
            (chunk(Some(11), (9, 1), "d"), "a b"),
            (swap(Some(11), (9, 2), 20), "c d"),
            (role(Role::Stopped, 3), "c d"),
            (batch(1, 20, "after-the-stop"), "c d"),
            (role(Role::COPYING, 1), "c d"),
            (batch(1, 20, "e"), "c d e"),
            (role(Role::Primary, 3), "c d e"),
            (batch(1, 21, "after-the-promotion"), "c d e"),
        ]
    }

    fn loaded(mut snapshot: Snapshot) -> Store {
        let (mut store, mut chunk) = (Store::new(3), Vec::new());
        while snapshot.next_chunk_of(1, &mut chunk) {
            store.load_chunk(&chunk).unwrap();
        }
        store
    }

    fn keys(snapshot: Snapshot) -> String {
        let (mut snapshot, mut chunk, mut keys) = (snapshot.keys_only(), Vec::new(), Vec::new());
        while snapshot.next_chunk(&mut chunk) {
            keys.extend(crate::split_chunk(&chunk).unwrap().map(|(key, _)| String::from_utf8(key.to_vec()).unwrap()));
        }
        keys.sort();
        keys.join(" ")
    }

    #[test]
    fn only_the_next_entry_counts_on_a_leader_a_follower_a_restored_store_and_in_a_salvage() {
        let (mut leader, mut follower, mut restored, log) = (Store::new(1), Store::new(2), Store::new(3), log());
        for (index, (effect, due)) in (1..).zip(&log) {
            let tail = log[index as usize - 1..].iter().map(|(effect, _)| effect[..].into());
            assert_eq!(keys(follower.snapshot_with(tail.collect())), "c d e", "from entry {index}");
            if Header::of(effect).is_some() {
                leader.expect_relayed(index);
            }
            restored = loaded(restored.snapshot());
            for store in [&mut leader, &mut follower, &mut restored] {
                store.commit(index, effect).unwrap();
                assert_eq!((keys(store.snapshot()).as_str(), store.has_speculation()), (*due, false), "entry {index}");
            }
            assert_eq!([leader.progress(), restored.progress()], [follower.progress(); 2]);
        }
        assert!(follower.progress().is_none() && follower.watched_slots().surely_has(7));
    }

    #[test]
    fn a_promoted_copy_gives_stream_ids_above_its_sources_ceiling() {
        let ceiling = |ms: u64| Change::ceiling(&ms.to_le_bytes()).to_shared();
        let by_batch =
            entry(1, Some(10), Relayed::Batch { through: moment(11) }, &[&put("a"), &ceiling(900)[..]].concat());
        let mut source = Store::new(1);
        source.commit(1, &ceiling(700)).unwrap();
        let mut first = Vec::new();
        source.snapshot_for_standby().next_chunk(&mut first);
        let first = entry(1, None, Relayed::Chunk { snapshot: 7, number: 0 }, &first);
        for (later, least) in [(Vec::new(), "701-"), (by_batch, "901-")] {
            let log = [role(Role::COPYING, 1), first.clone(), swap(None, (7, 1), 10), later, role(Role::Primary, 3)];
            let (mut store, mut out) = (Store::new(2), Writer::default());
            store.commit_all((1..).zip(log.iter().map(Vec::as_slice)), &mut { Work::UNLIMITED }).unwrap();
            let args: [&[u8]; 5] = [b"XADD", b"trips", b"*", b"to", b"airport"];
            let mut add = |store: &mut Store, index| {
                store.execute(lookup(args[0]).unwrap(), &args, Context { index, ..CONTEXT }, &mut out)
            };
            assert!(add(&mut store, 6).is_err() && store.expire(Context { index: 6, ..CONTEXT }, 1));
            let renewal = store.take_effect().unwrap().into_owned();
            store.commit(6, &renewal).unwrap();
            add(&mut store, 7).unwrap();
            assert!(String::from_utf8_lossy(out.as_bytes()).contains(least), "{least}");
        }
    }

    #[test]
    fn a_batch_of_many_copies_leaves_no_more_garbage_than_a_slice_of_entries() {
        let (mut source, mut changes, value) = (Store::new(1), Vec::new(), "v".repeat(1000));
        let fill = (0..2000).map(|field| format!("HSET k {field} {value}"));
        for (index, line) in (1..).zip(fill.chain(std::iter::repeat_n("COPY k {k}2 REPLACE".to_owned(), 100))) {
            let args = Vec::from_iter(line.split(' ').map(str::as_bytes));
            let context = Context { index, ..CONTEXT };
            source.execute(lookup(args[0]).unwrap(), &args, context, &mut Writer::default()).unwrap();
            let effect = source.take_effect().unwrap().into_owned();
            source.commit(index, &effect).unwrap();
            changes.extend_from_slice(&effect);
        }
        let first = entry(1, None, Relayed::Chunk { snapshot: 7, number: 0 }, &put("a"));
        let mut store = Store::new(2);
        for (index, effect) in (1..).zip([role(Role::COPYING, 1), first, swap(None, (7, 1), 10)]) {
            store.commit(index, &effect).unwrap();
        }
        let garbage = store.commit(4, &entry(1, Some(10), Relayed::Batch { through: moment(11) }, &changes)).unwrap();
        assert!(store.len() == 3 && (1..10).contains(&garbage.large_values()), "{}", garbage.large_values());
    }

    #[test]
    fn an_entry_that_holds_a_setting_or_another_relayed_entry_is_refused() {
        for nested in [role(Role::Primary, 3), batch(1, 10, "b"), vec![0xff]] {
            assert!(validate(&entry(1, Some(10), Relayed::Batch { through: moment(11) }, &nested)).is_err());
        }
    }

    proptest! {
        #![proptest_config(edkv_seeds::properties!())]

        #[test]
        fn damaged_entries_in_any_order_are_refused_or_leave_a_store_that_a_snapshot_restores(
            steps in vec((0..22usize, proptest::option::weighted(0.2, any::<(usize, u8)>())), 0..60),
        ) {
            let (log, mut store) = (log(), Store::new(1));
            for (index, (place, damage)) in (1..).zip(steps) {
                let mut effect = log[place].0.clone();
                if let Some((at, byte)) = damage.filter(|_| Header::of(&effect).is_some()) {
                    let at = 1 + at % (effect.len() - 1);
                    effect[at] = byte;
                }
                prop_assert_eq!(store.commit(index, &effect).is_ok(), validate(&effect).is_ok());
            }
            let restored = loaded(store.snapshot());
            prop_assert_eq!((restored.progress(), restored.len()), (store.progress(), store.len()));
        }
    }
}
