//! The nodes of [`Elements`](super::Elements), and their edits.
//!
//! Most edits are at an end of a list, or of a stream's entries. So a leaf that overflows at its end stays full, and a
//! leaf beside a full one drains until it is empty. No node is shifted or merged as a queue passes through it.

use std::ops::Range;

use triomphe::Arc;

use super::leaf::{Leaf, MAX_ELEMENTS};
use crate::record::allocation;
use crate::types::expiring::Name;
use crate::types::tree::SortKey;

/// Bounds what an edit copies from a shared branch.
const MAX_CHILDREN: usize = 64;

/// A subtree. Only the root may be empty.
#[derive(Clone)]
pub(super) struct Node {
    pub size: Size,
    pub items: Items,
}

#[derive(Clone)]
pub(super) enum Items {
    Leaf(Arc<Leaf>),
    Branch(Arc<Vec<Child>>),
}

#[derive(Clone)]
pub(super) struct Child {
    prefix: u64,
    /// Sorts after every name of the earlier children, and after none of this one. A first child's means nothing.
    pub floor: Name,
    pub node: Node,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Size {
    pub len: usize,
    /// See [`Leaf::data_size`].
    pub data: usize,
    pub memory: usize,
}

impl Size {
    #[inline(always)]
    fn of(leaf: &Leaf) -> Self {
        Self { len: leaf.len(), data: leaf.data_size(), memory: leaf.memory() }
    }

    /// The size once a part of it that was `old` has become `new`.
    #[inline(always)]
    fn with(self, old: Self, new: Self) -> Self {
        Self {
            len: self.len + new.len - old.len,
            data: self.data + new.data - old.data,
            memory: self.memory + new.memory - old.memory,
        }
    }
}

impl Child {
    pub(super) fn new(floor: SortKey, node: Node) -> Self {
        Self { prefix: floor.prefix, floor: Name::new(floor.name), node }
    }

    #[inline(always)]
    fn begins_by(&self, key: SortKey) -> bool {
        self.prefix < key.prefix || (self.prefix == key.prefix && self.floor.bytes() <= key.name)
    }
}

/// The position of the child that holds `key`, or would hold it.
#[inline(always)]
pub(super) fn child_for(children: &[Child], key: SortKey) -> usize {
    match &children[1..] {
        [second, ..] if key.prefix < second.prefix => 0,
        later @ [.., last] if last.prefix < key.prefix => later.len(),
        later => later.partition_point(|child| child.begins_by(key)),
    }
}

/// The position of the child that holds `rank` of the `len` elements, and the rank within that child. Counts from the nearer end.
#[inline(always)]
pub(super) fn child_at(children: &[Child], len: usize, rank: usize) -> (usize, usize) {
    let (mut at, mut start) = if 2 * rank < len { (0, 0) } else { (children.len(), len) };
    while start > rank {
        at -= 1;
        start -= children[at].node.size.len;
    }
    while start + children[at].node.size.len <= rank {
        (at, start) = (at + 1, start + children[at].node.size.len);
    }
    (at, rank - start)
}

impl Items {
    /// The heap bytes that an edit copies if the node is shared.
    pub(super) fn own_memory(&self) -> usize {
        match self {
            Self::Leaf(leaf) => leaf.own_memory(),
            // Spare capacity adds about half.
            Self::Branch(children) => allocation(size_of::<Vec<Child>>() + children.len() * size_of::<Child>() * 3 / 2),
        }
    }

    pub(super) fn size(&self) -> Size {
        match self {
            Self::Leaf(leaf) => Size::of(leaf),
            Self::Branch(children) => {
                let memory =
                    self.own_memory() + children.iter().map(|it| Name::memory(it.floor.bytes())).sum::<usize>();
                children
                    .iter()
                    .fold(Size { memory, ..Size::default() }, |sum, it| sum.with(Size::default(), it.node.size))
            }
        }
    }

    pub(super) fn is_shared(&self) -> bool {
        match self {
            Self::Leaf(leaf) => !leaf.is_unique(),
            Self::Branch(children) => !children.is_unique(),
        }
    }

    /// How full the node is, out of [`MAX_CHILDREN`].
    #[inline(always)]
    fn fullness(&self) -> usize {
        match self {
            Self::Leaf(leaf) => leaf.len() * (MAX_CHILDREN / MAX_ELEMENTS),
            Self::Branch(children) => children.len(),
        }
    }
}

impl Node {
    pub(super) fn leaf(leaf: Leaf) -> Self {
        Self { size: Size::of(&leaf), items: Items::Leaf(Arc::new(leaf)) }
    }

    pub(super) fn branch(children: Vec<Child>) -> Self {
        let items = Items::Branch(Arc::new(children));
        Self { size: items.size(), items }
    }

    /// Stores the `new` element at `key`, or removes the one there. Returns a later sibling, if the node had to be split.
    pub(super) fn edit(&mut self, key: SortKey, new: Option<&[u8]>, see_old: impl FnOnce(&[u8])) -> Option<Box<Child>> {
        match &mut self.items {
            Items::Leaf(leaf) => {
                let (leaf, mut sibling) = (Arc::make_mut(leaf), None);
                match (leaf.search(key).inspect(|&rank| see_old(leaf.element(rank))), new) {
                    (Ok(rank), None) => leaf.remove(rank..rank + 1),
                    (Ok(rank), Some(new)) => leaf.replace(rank, new),
                    (Err(rank), Some(new)) if leaf.len() < MAX_ELEMENTS => leaf.insert(rank, key.prefix, new),
                    (Err(rank), Some(new)) => sibling = Some(split_leaf(leaf, rank, key.prefix, new)),
                    (Err(_), None) => {}
                }
                self.size = Size::of(leaf);
                sibling
            }
            Items::Branch(children) => {
                let (at, children) = (child_for(children, key), Arc::make_mut(children));
                let child = &mut children[at].node;
                let (before, sibling) = (child.size, child.edit(key, new, see_old));
                self.size = self.size.with(before, child.size);
                let sibling = match sibling {
                    Some(sibling) => adopt(children, at + 1, *sibling),
                    None if new.is_none() && mend(children, at) => None,
                    None => return None,
                };
                self.size = self.items.size();
                sibling
            }
        }
    }

    /// Only the nodes at the two ends of the range are visited.
    pub(super) fn remove_ranks(&mut self, ranks: Range<usize>) {
        match &mut self.items {
            Items::Leaf(leaf) => Arc::make_mut(leaf).remove(ranks),
            Items::Branch(children) => {
                let (children, mut start) = (Arc::make_mut(children), 0);
                let (first, _) = child_at(children, self.size.len, ranks.start);
                children.retain_mut(|Child { node, .. }| {
                    let len = node.size.len;
                    let within = ranks.start.saturating_sub(start)..ranks.end.saturating_sub(start).min(len);
                    start += len;
                    if (1..len).contains(&within.len()) {
                        node.remove_ranks(within.clone());
                    }
                    within.len() < len
                });
                mend(children, first + 1);
                mend(children, first);
            }
        }
        self.size = self.items.size();
    }

    /// Moves the leaf that holds `rank`, and the branches that begin with it, to new allocations, unless they are shared.
    /// Returns the rank after what it has moved or passed over.
    pub(super) fn relocate(&mut self, rank: usize) -> usize {
        let (is_shared, mut end) = (self.items.is_shared(), self.size.len);
        match &mut self.items {
            _ if is_shared => return end,
            Items::Leaf(leaf) => *leaf = Arc::new(leaf.relocated()),
            Items::Branch(children) => {
                if rank == 0 {
                    *children = Arc::new(children.to_vec());
                }
                let (at, within) = child_at(children, self.size.len, rank);
                end = rank - within + Arc::make_mut(children)[at].node.relocate(within);
            }
        }
        self.size = self.items.size();
        end
    }
}

/// Adds an element to a full leaf, and returns the leaf that takes the later elements.
#[cold]
fn split_leaf(leaf: &mut Leaf, rank: usize, prefix: u64, new: &[u8]) -> Box<Child> {
    let mut later = Leaf::default();
    if rank == 0 || rank == leaf.len() {
        later = leaf.sibling();
        later.insert(0, prefix, new);
        leaf.shrink();
        if rank == 0 {
            std::mem::swap(leaf, &mut later);
        }
    } else {
        let upper = leaf.len() / 2..leaf.len();
        later.extend_from(leaf, upper.clone());
        leaf.remove(upper.clone());
        leaf.shrink();
        match rank.checked_sub(upper.start) {
            Some(rank) => later.insert(rank, prefix, new),
            None => leaf.insert(rank, prefix, new),
        }
    }
    let SortKey { prefix, name } = later.key(0);
    Box::new(Child { prefix, floor: Name::new(name), node: Node::leaf(later) })
}

/// Puts `child` at position `at`, after the child that it was split from. Returns the upper half of a branch that is then too wide.
#[cold]
fn adopt(children: &mut Vec<Child>, at: usize, child: Child) -> Option<Box<Child>> {
    children.insert(at, child);
    // Insertions in the middle of a list could otherwise leave each element in a leaf of its own.
    mend(children, at);
    mend(children, at - 1);
    let upper = (children.len() > MAX_CHILDREN).then(|| children.split_off(children.len() / 2))?;
    children.shrink_to_fit();
    Some(Box::new(Child { prefix: upper[0].prefix, floor: upper[0].floor.clone(), node: Node::branch(upper) }))
}

/// Drops child `at` if it is empty. Merges it with a neighbour if it is narrow, and the two leave room. Returns whether it did either.
#[inline]
fn mend(children: &mut Vec<Child>, at: usize) -> bool {
    let fullness = |at: usize| children.get(at).map_or(MAX_CHILDREN, |it| it.node.items.fullness());
    let fits_with = |other| fullness(at) + fullness(other) <= MAX_CHILDREN * 3 / 4;
    match fullness(at) {
        0 => drop(children.remove(at)),
        own if own >= MAX_CHILDREN / 4 => return false,
        _ if fits_with(at + 1) => merge(children, at),
        _ if fits_with(at.wrapping_sub(1)) => merge(children, at - 1),
        _ => return false,
    }
    if children.capacity() > 3 * children.len() {
        children.shrink_to(children.len() * 3 / 2);
    }
    true
}

/// Has child `at` take the items of the next.
#[cold]
fn merge(children: &mut Vec<Child>, at: usize) {
    let Child { prefix, floor, node: next } = children.remove(at + 1);
    let node = &mut children[at].node;
    match (&mut node.items, next.items) {
        (Items::Leaf(leaf), Items::Leaf(next)) => Arc::make_mut(leaf).extend_from(&next, 0..next.len()),
        (Items::Branch(own), Items::Branch(next)) => {
            let mut next = Arc::unwrap_or_clone(next);
            (next[0].prefix, next[0].floor) = (prefix, floor);
            Arc::make_mut(own).append(&mut next);
        }
        _ => unreachable!("all leaves are at one depth"),
    }
    node.size = node.items.size();
}
