//! The node's scripts, by digest. The cache is not replicated: a library that gets `NOSCRIPT` sends the script again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use hashbrown::HashMap;
use parking_lot::RwLock;

use crate::Clocks;

/// The longest script.
pub const MAX_SCRIPT_BYTES: usize = 512 << 10;
/// The bytes that the cache keeps of each [`Origin`].
const BYTES_PER_ORIGIN: usize = 4 << 20;
/// About what an entry takes besides its source.
const ENTRY_BYTES: usize = 192;

/// The SHA-1 digest of a script, in lower-case hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Digest([u8; 40]);

impl Digest {
    /// The digest of `source`.
    pub fn of(source: &[u8]) -> Self {
        let bytes = sha1_smol::Sha1::from(source).digest().bytes();
        let nibble = |at: usize| if at.is_multiple_of(2) { bytes[at / 2] >> 4 } else { bytes[at / 2] & 15 };
        Self(std::array::from_fn(|at| b"0123456789abcdef"[usize::from(nibble(at))]))
    }

    /// Reads a digest in either case.
    pub(crate) fn parse(text: &[u8]) -> Option<Self> {
        let mut digits = <[u8; 40]>::try_from(text).ok()?;
        digits.make_ascii_lowercase();
        text.is_ascii().then_some(Self(digits))
    }

    /// The 40 digits.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a digest is ASCII")
    }
}

/// How a script came. Each origin has its own room, so that a program which sends a new script with every `EVAL` pushes
/// out no script that another has loaded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    Eval,
    Load,
}

/// What a node's scripts share.
pub struct Scripts {
    cache: RwLock<Cache>,
    pub(crate) clocks: Clocks,
    next_seed: AtomicU64,
}

#[derive(Default)]
struct Cache {
    entries: HashMap<Digest, Entry>,
    queues: [Queue; 2],
}

/// The scripts of one origin, the next to be evicted first.
#[derive(Default)]
struct Queue {
    /// Each digest, and its bytes. An entry that has since changed its origin stays here until its turn.
    order: VecDeque<(Digest, usize)>,
    bytes: usize,
}

struct Entry {
    source: Arc<[u8]>,
    origin: Origin,
    /// A script that has been used since its last turn in the queue is spared once.
    is_used: AtomicBool,
}

impl Scripts {
    /// An empty cache. `seed` decides what `math.random` gives.
    pub fn new(clocks: Clocks, seed: u64) -> Self {
        Self { cache: RwLock::default(), clocks, next_seed: seed.into() }
    }

    /// The source of the script with this digest.
    pub fn source(&self, digest: &[u8]) -> Option<Arc<[u8]>> {
        self.cache.read().entries.get(&Digest::parse(digest)?).map(|entry| entry.source.clone())
    }

    /// Forgets every script.
    pub fn flush(&self) {
        let _dropped_after_the_lock = std::mem::take(&mut *self.cache.write());
    }

    /// The number of scripts, and the bytes that they take.
    pub fn usage(&self) -> (usize, usize) {
        let cache = self.cache.read();
        (cache.entries.len(), cache.queues.iter().map(|queue| queue.bytes).sum())
    }

    /// Notes a use of the script. Returns its origin, if the cache has it.
    pub(crate) fn touch(&self, digest: Digest) -> Option<Origin> {
        let cache = self.cache.read();
        let entry = cache.entries.get(&digest)?;
        // A store at each use would pass the cache line from core to core.
        if !entry.is_used.load(Relaxed) {
            entry.is_used.store(true, Relaxed);
        }
        Some(entry.origin)
    }

    pub(crate) fn insert(&self, digest: Digest, source: &[u8], origin: Origin) {
        if self.touch(digest) < Some(origin) {
            let entry = Entry { source: source.into(), origin, is_used: false.into() };
            self.cache.write().insert(digest, entry);
        }
    }

    /// A seed for one run of a script, or for another command that needs chance.
    pub fn next_seed(&self) -> u64 {
        fastrand::Rng::with_seed(self.next_seed.fetch_add(0x9e37_79b9_7f4a_7c15, Relaxed)).u64(..)
    }
}

impl Cache {
    fn insert(&mut self, digest: Digest, entry: Entry) {
        let (queue, bytes) = (&mut self.queues[entry.origin as usize], ENTRY_BYTES + entry.source.len());
        while queue.bytes + bytes > BYTES_PER_ORIGIN
            && let Some((oldest, its_bytes)) = queue.order.pop_front()
        {
            let old = self.entries.get_mut(&oldest).filter(|old| old.origin == entry.origin);
            match old.map(|old| std::mem::take(old.is_used.get_mut())) {
                Some(true) => queue.order.push_back((oldest, its_bytes)),
                Some(false) => {
                    self.entries.remove(&oldest);
                    queue.bytes -= its_bytes;
                }
                None => queue.bytes -= its_bytes,
            }
        }
        queue.order.push_back((digest, bytes));
        queue.bytes += bytes;
        self.entries.insert(digest, entry);
    }
}
