//! A copy-on-write B+ tree, for sorted sets and the expiries of fields.
//!
//! Each node knows how many members are below it, which gives ranks, and their [`Extent`]. A sorted set's extent is its
//! earliest and latest expiry, which finds expired members without another index.
//!
//! The layout of [`node`] and [`leaf`] keeps the cache misses of an edit few, and lets a [`descent`] prefetch them.

mod descent;
mod leaf;
mod node;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;

pub(crate) use self::descent::{ALWAYS_CACHED, Descent};
use self::leaf::Leaf;
use self::node::{Branch, Items, MAX_CHILDREN, MAX_MEMBERS, Node, search};
use crate::record::allocation;

/// How many members to [append](Tree::append) at a time. Such a leaf takes a few more before it splits.
pub(crate) const NEW_LEAF: usize = MAX_MEMBERS - leaf::SPARE;

/// A member's place in the order: by prefix, and then by name. Most comparisons need only the prefixes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct SortKey<'a> {
    pub prefix: u64,
    pub name: &'a [u8],
}

/// What a tree holds. A clone must be cheap, and the default must own nothing.
pub(crate) trait Item: Clone + Default {
    type Extent: Extent;

    fn prefix(&self) -> u64;

    fn name(&self) -> &[u8];

    fn extent(&self) -> Self::Extent;

    #[inline(always)]
    fn key(&self) -> SortKey<'_> {
        SortKey { prefix: self.prefix(), name: self.name() }
    }

    #[inline(always)]
    fn compare(&self, key: SortKey) -> Ordering {
        self.prefix().cmp(&key.prefix).then_with(|| self.name().cmp(key.name))
    }
}

/// A summary of some members, which each node keeps for its subtree.
pub(crate) trait Extent: Copy {
    fn join(self, other: Self) -> Self;

    /// The extent without one of the members, or `None` if that depends on the others.
    fn without(self, member: Self) -> Option<Self>;
}

#[derive(Clone)]
pub(crate) struct Tree<T: Item> {
    root: Option<Node<T>>,
}

impl<T: Item> Tree<T> {
    pub(super) const EMPTY: Self = Self { root: None };

    /// A tree of one leaf, however many the sorted `members` are. It must not be edited.
    pub(super) fn to_read(members: Vec<T>) -> Self {
        Self { root: (!members.is_empty()).then(|| Node::new(Items::Leaf(members.into()))) }
    }

    pub(super) fn len(&self) -> usize {
        self.root.as_ref().map_or(0, |root| root.summary.len)
    }

    /// An estimate of the nodes' heap bytes. Spare capacity and branches add about half to the members.
    pub(super) fn memory(&self) -> usize {
        allocation(size_of::<Vec<T>>() + self.len() * size_of::<T>() * 3 / 2)
    }

    /// About the most bytes that an edit copies if a clone shares the tree.
    pub(super) fn path_memory(&self) -> usize {
        let branches = (self.len() / (MAX_MEMBERS / 2)).checked_ilog(MAX_CHILDREN / 2).map_or(0, |it| it as usize + 1);
        // Branches are about two thirds full.
        self.memory().min(MAX_MEMBERS * size_of::<T>() + branches * MAX_CHILDREN * size_of::<Node<T>>() * 2 / 3)
    }

    pub(super) fn extent(&self) -> Option<T::Extent> {
        self.root.as_ref().map(|root| root.summary.extent)
    }

    /// Adds a member. Returns the one that had the same key.
    pub(super) fn insert(&mut self, member: T) -> Option<T> {
        let Some(root) = &mut self.root else {
            self.root = Some(Node::new(Items::Leaf(vec![member].into())));
            return None;
        };
        let old = root.insert(member);
        self.settle();
        old
    }

    /// Whether the tree has branches, and `members` are in order after all of its own.
    pub(super) fn may_append(&self, members: &[T]) -> bool {
        let last = || self.at([self.len() - 1]);
        self.len() > MAX_MEMBERS && last().chain(members).is_sorted_by(|one, next| one.compare(next.key()).is_lt())
    }

    /// Adds [`NEW_LEAF`] members that it [may](Self::may_append), as one leaf.
    pub(super) fn append(&mut self, members: Vec<T>) {
        self.root.as_mut().expect("it has branches").append_leaf(Node::new(Items::Leaf(members.into())));
        self.settle();
    }

    pub(super) fn remove(&mut self, key: SortKey) -> Option<T> {
        if self.len() <= 1 {
            return self.root.take_if(|root| root.first.compare(key).is_eq()).map(|root| root.first);
        }
        let old = self.root.as_mut()?.remove(key);
        self.settle();
        old
    }

    /// Removes the member at `key`, which must exist, and adds one that equals no other. The two share their way down the
    /// tree for as long as they can, and a member that stays in its leaf shifts only those that it passes.
    pub(super) fn replace(&mut self, key: SortKey, member: T) {
        self.root.as_mut().expect("the old member is in the tree").replace(key, member);
        self.settle();
    }

    /// Removes the member at `old` if that is given, and adds `new` if that is.
    #[inline(always)]
    pub(super) fn exchange(&mut self, old: Option<SortKey>, new: Option<T>) {
        match (old, new) {
            (Some(old), Some(new)) => self.replace(old, new),
            (Some(old), None) => _ = self.remove(old),
            (None, Some(new)) => _ = self.insert(new),
            (None, None) => {}
        }
    }

    /// Splits a root that is too wide, or drops roots that have one child.
    #[inline(always)]
    fn settle(&mut self) {
        if let Some(mut left) = self.root.take_if(|root| root.items.is_overfull()) {
            let right = left.split();
            self.root = Some(Node::new(Items::branch(vec![left, right])));
        }
        while let Some([only]) = self.root.as_ref().map(|root| root.items.children()) {
            self.root = Some(only.clone());
        }
    }

    /// Moves the nodes that begin with `key` to new allocations. Stops at a shared node, and then returns false.
    pub(super) fn relocate(&mut self, key: SortKey) -> bool {
        let mut next = self.root.as_mut();
        while let Some(Node { first, items, .. }) = next {
            let is_shared = match items {
                Items::Leaf(members) => members.is_shared(),
                Items::Branch(branch) => !branch.is_unique(),
            };
            if is_shared {
                return false;
            }
            if first.compare(key).is_eq() {
                *items = match &*items {
                    Items::Leaf(members) => Items::Leaf(members.to_vec().into()),
                    Items::Branch(branch) => Items::branch(branch.children.clone()),
                };
            }
            let Items::Branch(branch) = items else { break };
            let at = branch.child_for(key);
            next = triomphe::Arc::make_mut(branch).children.get_mut(at);
        }
        true
    }

    /// The rank of the first member for which `is_before` is false, as in [`slice::partition_point`].
    pub(super) fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        let (start, leaf) = self.descend(|branch| branch.children[1..].partition_point(|it| is_before(&it.first)));
        start + leaf.partition_point(is_before)
    }

    /// How many members sort before `key`.
    pub(super) fn rank(&self, key: SortKey) -> usize {
        let (start, leaf) = self.descend(|branch| branch.enter(key));
        let (Ok(at) | Err(at)) = search(leaf, key);
        start + at
    }

    /// The leaf below the children that are chosen, after the rank of the leaf's first member.
    #[inline(always)]
    fn descend(&self, choose: impl Fn(&Branch<T>) -> usize) -> (usize, &[T]) {
        let (Some(mut node), mut start) = (self.root.as_ref(), 0) else { return (0, &[]) };
        loop {
            match &node.items {
                Items::Leaf(members) => return (start, members),
                Items::Branch(branch) => {
                    let at = choose(branch);
                    start += branch.members_before(at, node.summary.len);
                    node = &branch.children[at];
                }
            }
        }
    }

    /// The members at `ranks`, which must all exist. Neighbouring ranks share one search from the root.
    pub(super) fn at(&self, ranks: impl IntoIterator<Item = usize>) -> impl Iterator<Item = &T> {
        let (mut start, mut leaf): (usize, &[T]) = (0, &[]);
        ranks.into_iter().map(move |rank| {
            if !(start..start + leaf.len()).contains(&rank) {
                (start, leaf) = self.leaf_at(rank);
            }
            &leaf[rank - start]
        })
    }

    /// The leaf that holds `rank`, after the rank of the leaf's first member.
    fn leaf_at(&self, rank: usize) -> (usize, &[T]) {
        let (mut node, mut start) = (self.root.as_ref().expect("the rank exists"), 0);
        loop {
            match &node.items {
                Items::Leaf(members) => return (start, members),
                Items::Branch(branch) if 2 * (rank - start) > node.summary.len => {
                    start += node.summary.len;
                    for child in branch.children.iter().rev() {
                        (node, start) = (child, start - child.summary.len);
                        if start <= rank {
                            break;
                        }
                    }
                }
                Items::Branch(branch) => {
                    for child in &branch.children {
                        node = child;
                        if rank < start + child.summary.len {
                            break;
                        }
                        start += child.summary.len;
                    }
                }
            }
        }
    }

    /// Every member, in order. This lets go of each node as it passes it, so that edits of a clone soon need no copies.
    pub(super) fn into_members(self) -> IntoMembers<T> {
        IntoMembers { later: Vec::from_iter(self.root.map(|root| root.items)), leaf: None, next: 0 }
    }

    /// Up to `limit` members whose extent is `wanted`. If a member's extent is wanted, any that includes it must be.
    pub(super) fn find(&self, wanted: impl Fn(T::Extent) -> bool + Copy, limit: usize) -> Vec<&T> {
        let mut found = Vec::new();
        self.root.iter().for_each(|root| root.find(wanted, limit, &mut found));
        found
    }
}

/// See [`Tree::into_members`].
pub(crate) struct IntoMembers<T: Item> {
    /// The subtrees after the present leaf, last first.
    later: Vec<Items<T>>,
    leaf: Option<Leaf<T>>,
    next: usize,
}

impl<T: Item> IntoMembers<T> {
    pub(crate) fn next(&mut self) -> Option<&T> {
        while self.leaf.as_ref().is_none_or(|leaf| self.next == leaf.len()) {
            match self.later.pop()? {
                Items::Leaf(leaf) => (self.leaf, self.next) = (Some(leaf), 0),
                Items::Branch(branch) => self.later.extend(branch.children.iter().rev().map(|it| it.items.clone())),
            }
        }
        self.next += 1;
        self.leaf.as_ref().map(|leaf| &leaf[self.next - 1])
    }
}
