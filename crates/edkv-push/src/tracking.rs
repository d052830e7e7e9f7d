//! `CLIENT TRACKING`: which connections may have cached which keys.
//!
//! A key is noted *before* it is read. A write in between then only invalidates too much, because the session sends the
//! invalidation after the read's reply. So no lock has to cover both steps.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use edkv_wire::MAX_KEY_BYTES;
use foldhash::quality::FixedState;
use hashbrown::HashTable;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;

use crate::invalidations::Pool;
use crate::{Inbox, Invalidations};

/// The table has this many parts, each with a lock. A part stays small enough to grow without a stall.
const STRIPES: usize = 256;
/// What a key takes in the table, besides its bytes.
const BYTES_PER_KEY: usize = 96;
/// A reader's place in a list, and its part of a [`Tracker`] that has ended.
const BYTES_PER_READER: usize = 32;
/// A full part invalidates this fraction of its keys.
const EVICTED_PART: usize = 32;
/// A write that has taken this many posts and lookups, or about 10 ms under its shard's lock, invalidates every key.
const MAX_STEPS_OF_A_WRITE: usize = 128 << 10;
const SHARD_WORDS: usize = 16;

thread_local! {
    /// The tracker with `NOLOOP` whose command runs on this thread, and the keys that the command may write. An argument
    /// would have to go down the way of every put.
    static OWN_WRITES: RefCell<(Weak<Tracker>, Keys)> = const { RefCell::new((Weak::new(), BTreeSet::new())) };
}

/// One connection's tracking, from `CLIENT TRACKING ON` until `OFF`.
pub struct Tracker {
    inbox: Arc<Inbox>,
    pool: Arc<Pool>,
    /// A bit for each shard that the connection has read. Far-apart shards share bits.
    shards: Box<[AtomicU64; SHARD_WORDS]>,
    is_broadcast: bool,
}

/// A node's trackers, and the keys that they have read.
pub struct Tracking {
    is_used: AtomicBool,
    has_prefixes: AtomicBool,
    max_stripe_bytes: AtomicUsize,
    pool: Arc<Pool>,
    hasher: FixedState,
    stripes: Box<[Mutex<Stripe>]>,
    /// Boxed, so that taking the lock does not disturb the puts that read `is_used`.
    registry: Box<RwLock<Registry>>,
}

#[derive(Default)]
struct Registry {
    /// By the ids of their inboxes.
    trackers: BTreeMap<u64, Arc<Tracker>>,
    /// By the prefix's length, and then by the prefix.
    prefixes: BTreeMap<usize, Followers>,
}

type Keys = BTreeSet<Box<[u8]>>;
type Followers = BTreeMap<Box<[u8]>, Vec<Arc<Tracker>>>;

#[derive(Default)]
struct Stripe {
    entries: HashTable<Entry>,
    bytes: usize,
}

struct Entry {
    key: Arc<[u8]>,
    hash: u64,
    /// In the order of their addresses.
    readers: SmallVec<[Weak<Tracker>; 1]>,
}

impl Entry {
    fn bytes(&self) -> usize {
        BYTES_PER_KEY + self.key.len() + BYTES_PER_READER * self.readers.len()
    }
}

impl Tracker {
    /// Spares this tracker the invalidation of `key` by the command that now runs on this thread.
    pub fn note_own_write(self: &Arc<Self>, key: &[u8]) {
        OWN_WRITES.with_borrow_mut(|(writer, keys)| {
            *writer = Arc::downgrade(self);
            keys.insert(key.into());
        });
    }

    /// Invalidates `key` for this tracker alone. Its client then keeps no reply about `key` that is under way.
    pub fn invalidate(&self, key: &[u8]) {
        self.tell(&key.into());
    }

    /// Passes this tracker's `invalidations` on to another connection.
    pub fn redirect(&self, invalidations: &Invalidations, to: &Inbox) {
        to.post(|mail| match invalidations.is_total {
            true => mail.redirected.add_all(),
            false => invalidations.keys.iter().for_each(|key| mail.redirected.add(key, &self.pool)),
        });
    }

    fn tell(&self, key: &Arc<[u8]>) {
        self.inbox.post(|mail| mail.invalidations.add(key, &self.pool));
    }

    fn is_writing(&self, key: &[u8]) -> bool {
        OWN_WRITES.with_borrow(|(writer, keys)| std::ptr::eq(writer.as_ptr(), self) && keys.contains(key))
    }

    fn bit(&self, shard: u32) -> (&AtomicU64, u64) {
        (&self.shards[shard as usize / 64 % SHARD_WORDS], 1 << (shard % 64))
    }
}

impl Tracking {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            is_used: false.into(),
            has_prefixes: false.into(),
            max_stripe_bytes: usize::MAX.into(),
            pool: Pool::unlimited(),
            hasher: FixedState::with_seed(seed),
            stripes: (0..STRIPES).map(|_| Mutex::default()).collect(),
            registry: Box::default(),
        }
    }

    /// Limits the table of keys, and likewise the invalidations that wait. A key that has to make way is invalidated.
    pub fn limit_memory(&self, bytes: usize) {
        self.max_stripe_bytes.store(bytes / STRIPES, Relaxed);
        self.pool.max_bytes.store(bytes, Relaxed);
    }

    /// Whether there is any tracker. Every put asks.
    #[inline(always)]
    pub fn is_used(&self) -> bool {
        self.is_used.load(SeqCst)
    }

    /// Begins to track for a connection: the keys that it reads, or else its [prefixes](Self::add_prefix).
    pub fn begin(&self, inbox: &Arc<Inbox>, is_broadcast: bool) -> Arc<Tracker> {
        let tracker =
            Arc::new(Tracker { inbox: inbox.clone(), pool: self.pool.clone(), shards: Box::default(), is_broadcast });
        let mut registry = self.registry.write();
        registry.trackers.insert(inbox.id, tracker.clone());
        self.is_used.store(true, SeqCst);
        tracker
    }

    /// Tells `tracker` of every write to a key that begins with `prefix`.
    pub fn add_prefix(&self, tracker: &Arc<Tracker>, prefix: &[u8]) {
        let mut registry = self.registry.write();
        registry.prefixes.entry(prefix.len()).or_default().entry(prefix.into()).or_default().push(tracker.clone());
        self.has_prefixes.store(true, SeqCst);
    }

    /// Ends `tracker`, which has these `prefixes`. Its keys stay in the table until they are written or make way.
    pub fn end<'a>(&self, tracker: &Arc<Tracker>, prefixes: impl Iterator<Item = &'a [u8]>) {
        let mut registry = self.registry.write();
        for prefix in prefixes {
            let Some(of_length) = registry.prefixes.get_mut(&prefix.len()) else { continue };
            let Some(followers) = of_length.get_mut(prefix) else { continue };
            followers.retain(|other| !Arc::ptr_eq(other, tracker));
            if followers.is_empty() && of_length.remove(prefix).is_some() && of_length.is_empty() {
                registry.prefixes.remove(&prefix.len());
            }
        }
        registry.trackers.remove(&tracker.inbox.id);
        self.has_prefixes.store(!registry.prefixes.is_empty(), SeqCst);
        self.is_used.store(!registry.trackers.is_empty(), SeqCst);
    }

    /// Call before `tracker`'s connection reads `key`, which is in `shard`.
    pub fn note_read(&self, tracker: &Arc<Tracker>, shard: u32, key: &[u8]) {
        // No write to such a key succeeds.
        if key.len() > MAX_KEY_BYTES {
            return;
        }
        let ((word, bit), hash) = (tracker.bit(shard), self.hasher.hash_one(key));
        if word.load(SeqCst) & bit == 0 {
            word.fetch_or(bit, SeqCst);
        }
        let Stripe { entries, bytes } = &mut *self.stripe(hash).lock();
        let max_bytes = self.max_stripe_bytes.load(Relaxed);
        if *bytes >= max_bytes {
            let (goal, mut evicted) = (max_bytes - max_bytes / EVICTED_PART, entries.extract_if(|_| true));
            while let Some(entry) = (*bytes >= goal).then(|| evicted.next()).flatten() {
                *bytes -= entry.bytes();
                let readers = entry.readers.iter().filter(|_| !mutant::on("evict-a-tracked-key-in-silence"));
                readers.filter_map(Weak::upgrade).for_each(|reader| reader.tell(&entry.key));
            }
        }
        let entry = entries.entry(hash, |it| *it.key == *key, |it| it.hash).or_insert_with(|| {
            *bytes += BYTES_PER_KEY + key.len();
            Entry { key: key.into(), hash, readers: SmallVec::new() }
        });
        let readers = &mut entry.into_mut().readers;
        if let Err(place) = readers.binary_search_by_key(&Arc::as_ptr(tracker), Weak::as_ptr) {
            readers.insert(place, Arc::downgrade(tracker));
            *bytes += BYTES_PER_READER;
        }
    }

    /// Ends what [`Tracker::note_own_write`] has begun. Call after the command, or before its writes are noted if it has
    /// met an expiry: no client knows of that by itself.
    pub fn end_own_writes(&self) {
        OWN_WRITES.take();
    }

    /// Call with the `keys` of one write to `shard`, before the write's reply. `None` stands for every key.
    pub fn note_write<'a>(&self, shard: u32, keys: impl Iterator<Item = Option<&'a [u8]>>) {
        let mut steps = 0;
        for key in keys {
            match key {
                Some(key) if steps < MAX_STEPS_OF_A_WRITE => steps += self.tell_readers(key) + self.tell_followers(key),
                _ => return self.flush(shard),
            }
        }
    }

    /// Returns the number of posts and lookups.
    fn tell_followers(&self, key: &[u8]) -> usize {
        if !self.has_prefixes.load(SeqCst) {
            return 0;
        }
        let (mut shared, mut steps) = (None, 0);
        for (&length, of_length) in self.registry.read().prefixes.range(..=key.len()) {
            let followers = of_length.get(&key[..length]).map_or(&[][..], Vec::as_slice);
            steps += 1 + followers.len();
            for follower in followers.iter().filter(|it| !it.is_writing(key)) {
                follower.tell(shared.get_or_insert_with(|| key.into()));
            }
        }
        steps
    }

    /// Returns the number of readers.
    fn tell_readers(&self, key: &[u8]) -> usize {
        let hash = self.hasher.hash_one(key);
        let Stripe { entries, bytes } = &mut *self.stripe(hash).lock();
        let Ok(mut found) = entries.find_entry(hash, |it| *it.key == *key) else { return 0 };
        *bytes -= found.get().bytes();
        let Entry { key, readers, .. } = found.get_mut();
        let count = readers.len();
        // A writer that is not told may cache what it wrote, and so stays a reader.
        readers.retain(|reader| match reader.upgrade() {
            Some(reader) if !reader.is_writing(key) => {
                reader.tell(key);
                false
            }
            reader => reader.is_some(),
        });
        if readers.is_empty() {
            drop(found.remove())
        } else {
            *bytes += found.get().bytes()
        }
        count
    }

    /// Call when any key of `shard` may have changed, or may change without a word to this node.
    pub fn flush(&self, shard: u32) {
        for tracker in self.registry.read().trackers.values() {
            let (word, bit) = tracker.bit(shard);
            if tracker.is_broadcast || word.fetch_and(!bit, SeqCst) & bit != 0 {
                tracker.inbox.invalidate_all();
            }
        }
    }

    /// The numbers of trackers, of keys and of prefixes.
    pub fn counts(&self) -> [usize; 3] {
        let keys = self.stripes.iter().map(|stripe| stripe.lock().entries.len()).sum();
        let registry = self.registry.read();
        [registry.trackers.len(), keys, registry.prefixes.values().map(BTreeMap::len).sum()]
    }

    /// The table within a stripe uses the lowest and the highest bits.
    fn stripe(&self, hash: u64) -> &Mutex<Stripe> {
        &self.stripes[(hash >> 32) as usize % STRIPES]
    }
}
