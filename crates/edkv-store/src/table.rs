//! A hash table that never stalls and that can be copied for free.
//!
//! It is a tree over the hashes of the keys: each branch picks a child by the next four bits, from the top, and
//! each leaf is a small table. Growing splits one leaf. A clone shares every node with its original, and a write
//! copies only the shared nodes on its own path. The tree gives two more things for nothing: it is ordered by
//! hash, so a hash is a cursor that survives any growth; and each node knows how soon a key below it may expire,
//! so expiry needs no index of its own.

use std::num::NonZeroU64;

use siphasher::sip::SipHasher13;
use triomphe::Arc;

use crate::leaf::{Leaf, Slot};
use crate::prefetch::{Prefetch, WHOLE, fetch};
use crate::record::{Record, allocation};

const BITS_PER_LEVEL: u32 = 4;
const FANOUT: usize = 1 << BITS_PER_LEVEL;
/// Bounds the work of splitting a leaf, of copying a shared one, and of searching one for expired keys.
const MAX_LEAF_RECORDS: usize = 224;
/// Enough for a trillion keys. Leaves this deep no longer split, so no choice of keys can use up the hash.
const MAX_DEPTH: u32 = 8;
const BRANCH_MEMORY: usize = allocation(size_of::<[Node; FANOUT]>());
const NEVER: u64 = u64::MAX;

/// A keyed hash: without the seed, a client cannot choose keys that collide.
#[derive(Clone, Copy)]
pub(crate) struct Hasher {
    pub seed: u64,
}

impl Hasher {
    pub(crate) fn hash(self, bytes: &[u8]) -> u64 {
        SipHasher13::new_with_keys(self.seed, !self.seed).hash(bytes)
    }
}

/// A key with its hash, which is worked out once.
#[derive(Clone, Copy)]
pub(crate) struct Key<'a> {
    /// Never zero, so that an empty place in a leaf needs no flag.
    pub hash: NonZeroU64,
    pub bytes: &'a [u8],
}

#[derive(Clone)]
pub(crate) struct Table {
    root: Node,
    hasher: Hasher,
    len: usize,
    memory: usize,
}

#[derive(Clone)]
struct Node {
    /// No record below has an earlier `expires_at`. Writes only lower it; [`Table::overdue`] raises it again.
    earliest: u64,
    below: Below,
}

#[derive(Clone)]
enum Below {
    Leaf(Leaf),
    Branch(Arc<[Node; FANOUT]>),
}

impl Table {
    pub(crate) fn new(hasher: Hasher) -> Self {
        Self { root: Node::empty(), hasher, len: 0, memory: 0 }
    }

    pub(crate) fn hasher(&self) -> Hasher {
        self.hasher
    }

    pub(crate) fn key<'a>(&self, bytes: &'a [u8]) -> Key<'a> {
        Key { hash: NonZeroU64::MIN | self.hasher.hash(bytes), bytes }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// The bytes that the nodes and the records take.
    pub(crate) fn memory(&self) -> usize {
        self.memory
    }

    pub(crate) fn get(&self, key: Key) -> Option<&Record> {
        self.leaf(key.hash.get()).0.get(key)
    }

    /// The bytes of the nodes on the way to `key`. A write copies those nodes, if a clone shares them.
    pub(crate) fn path_memory(&self, key: Key) -> usize {
        let (mut node, mut depth) = (&self.root, 0);
        loop {
            match &node.below {
                Below::Leaf(leaf) => return depth as usize * BRANCH_MEMORY + leaf.memory(),
                Below::Branch(children) => node = &children[child(key.hash.get(), depth)],
            }
            depth += 1;
        }
    }

    /// Makes `key` hold `record`, or nothing. Returns what it held.
    pub(crate) fn set(&mut self, key: Key, record: Option<Record>) -> Option<Record> {
        let old = match record {
            Some(record) => self.insert(key, record),
            None => self.root.remove(key, 0, &mut self.memory),
        };
        if let Some(old) = &old {
            self.len -= 1;
            self.memory -= old.memory();
        }
        old
    }

    fn insert(&mut self, key: Key, record: Record) -> Option<Record> {
        self.len += 1;
        self.memory += record.memory();
        let expires_at = record.expires_at().unwrap_or(NEVER);
        let (mut node, mut depth) = (&mut self.root, 0);
        loop {
            // A write that changed nothing would still take the line from every other core.
            if expires_at < node.earliest {
                node.earliest = expires_at;
            }
            if matches!(&node.below, Below::Leaf(leaf) if leaf.len() >= MAX_LEAF_RECORDS && depth < MAX_DEPTH) {
                node.split(depth, &mut self.memory);
            }
            match &mut node.below {
                Below::Leaf(leaf) => return resize(leaf, &mut self.memory, |leaf| leaf.insert(key, record)),
                Below::Branch(children) => node = &mut Arc::make_mut(children)[child(key.hash.get(), depth)],
            }
            depth += 1;
        }
    }

    /// The leaf that covers `hash`, and the first hash of the next leaf.
    pub(crate) fn leaf(&self, hash: u64) -> (&Leaf, Option<u64>) {
        let (mut node, mut depth) = (&self.root, 0);
        loop {
            match &node.below {
                Below::Leaf(leaf) => return (leaf, (hash | u64::MAX >> (depth * BITS_PER_LEVEL)).checked_add(1)),
                Below::Branch(children) => node = &children[child(hash, depth)],
            }
            depth += 1;
        }
    }

    /// Follows the steps that `prefetch` has asked for, and asks for the next. Returns whether there are more.
    pub(crate) fn prefetch(&self, prefetch: &mut Prefetch) -> bool {
        let Prefetch { hash, steps, bytes } = *prefetch;
        prefetch.steps += 1;
        let (mut node, mut depth) = (&self.root, 0);
        loop {
            match &node.below {
                Below::Branch(children) if depth < steps => node = &children[child(hash.get(), depth)],
                Below::Branch(children) => {
                    fetch(children.heap_ptr(), 1);
                    fetch(&children[child(hash.get(), depth)], size_of::<Node>());
                    return true;
                }
                Below::Leaf(leaf) => {
                    if depth == steps {
                        leaf.prefetch_place(hash)
                    } else {
                        leaf.prefetch_record(hash, bytes)
                    }
                    return depth == steps;
                }
            }
            depth += 1;
        }
    }

    /// Every leaf, from the one that covers `hash` on.
    pub(crate) fn leaves_from(&self, hash: u64) -> impl Iterator<Item = &Leaf> {
        std::iter::successors(Some(self.leaf(hash)), |(_, next)| next.map(|hash| self.leaf(hash))).map(|(leaf, _)| leaf)
    }

    pub(crate) fn records(&self) -> impl Iterator<Item = &Record> {
        self.leaves_from(0).flat_map(Leaf::slots).map(|slot| &slot.record)
    }

    pub(crate) fn into_reader(self) -> Reader {
        Reader { ahead: vec![self.root], leaf: Leaf::default(), at: 0 }
    }

    /// The first millisecond at which some record may have expired.
    pub(crate) fn next_expiry(&self) -> Option<u64> {
        self.root.earliest.checked_add(1)
    }

    /// Finds expired records in one leaf that may have some, and corrects the bounds on the way to it.
    ///
    /// The bounds count only the records that are *not* returned: the caller must remove those that are.
    pub(crate) fn overdue(&mut self, now_ms: u64, limit: usize) -> Vec<Record> {
        let mut found = Vec::new();
        self.root.overdue(now_ms, limit, &mut found);
        found
    }
}

/// Goes through a table's records, and lets go of each node once it is past.
pub(crate) struct Reader {
    /// The nodes after `leaf`, the next one last.
    ahead: Vec<Node>,
    leaf: Leaf,
    /// The next of its places.
    at: usize,
}

impl Reader {
    pub(crate) fn next(&mut self) -> Option<&Record> {
        loop {
            let places = self.leaf.places();
            if let Some(empty) = places[self.at..].iter().position(Option::is_some) {
                self.at += empty + 1;
                return self.leaf.places()[self.at - 1].as_ref().map(|slot| &slot.record);
            }
            match self.ahead.pop()?.below {
                Below::Branch(children) => self.ahead.extend(Arc::unwrap_or_clone(children).into_iter().rev()),
                Below::Leaf(leaf) => {
                    leaf.slots().for_each(|slot| slot.record.prefetch(WHOLE));
                    (self.leaf, self.at) = (leaf, 0);
                }
            }
        }
    }
}

impl Node {
    fn empty() -> Self {
        Self { earliest: NEVER, below: Below::Leaf(Leaf::default()) }
    }

    fn is_empty(&self) -> bool {
        matches!(&self.below, Below::Leaf(leaf) if leaf.len() == 0)
    }

    fn split(&mut self, depth: u32, memory: &mut usize) {
        let Below::Leaf(leaf) = &mut self.below else { return };
        let mut shares: [Vec<Slot>; FANOUT] = Default::default();
        *memory -= leaf.memory();
        for slot in leaf.drain() {
            shares[child(slot.hash.get(), depth)].push(slot);
        }
        let leaves = shares.map(|slots| Leaf::build(slots.len(), slots.into_iter()));
        *memory += BRANCH_MEMORY + leaves.iter().map(Leaf::memory).sum::<usize>();
        let children = leaves.map(|leaf| Self { earliest: self.earliest, below: Below::Leaf(leaf) });
        self.below = Below::Branch(Arc::new(children));
    }

    fn remove(&mut self, key: Key, depth: u32, memory: &mut usize) -> Option<Record> {
        let (old, emptied) = match &mut self.below {
            Below::Leaf(leaf) => (resize(leaf, memory, |leaf| leaf.remove(key)), leaf.len() == 0),
            Below::Branch(children) => {
                let old = Arc::make_mut(children)[child(key.hash.get(), depth)].remove(key, depth + 1, memory);
                let emptied = children.iter().all(Self::is_empty);
                *memory -= if emptied { BRANCH_MEMORY } else { 0 };
                (old, emptied)
            }
        };
        if emptied {
            *self = Self::empty();
        }
        old
    }

    fn overdue(&mut self, now_ms: u64, limit: usize, found: &mut Vec<Record>) {
        self.earliest = match &mut self.below {
            Below::Leaf(leaf) => leaf.slots().fold(NEVER, |earliest, Slot { record, .. }| {
                let expires_at = record.expires_at().unwrap_or(NEVER);
                if expires_at >= now_ms || found.len() == limit {
                    return earliest.min(expires_at);
                }
                found.push(record.clone());
                earliest
            }),
            Below::Branch(children) => {
                let children = Arc::make_mut(children);
                if let Some(soonest) = children.iter_mut().min_by_key(|child| child.earliest) {
                    soonest.overdue(now_ms, limit, found);
                }
                children.iter().map(|child| child.earliest).fold(NEVER, u64::min)
            }
        };
    }
}

/// Which child of a branch at `depth` covers `hash`.
fn child(hash: u64, depth: u32) -> usize {
    (hash << (depth * BITS_PER_LEVEL) >> (u64::BITS - BITS_PER_LEVEL)) as usize
}

/// Changes a leaf, keeping `memory` right.
fn resize<T>(leaf: &mut Leaf, memory: &mut usize, change: impl FnOnce(&mut Leaf) -> T) -> T {
    *memory -= leaf.memory();
    let result = change(leaf);
    *memory += leaf.memory();
    result
}
