//! The nodes of a [`Tree`](super::Tree), and their edits.

use triomphe::Arc;

use super::leaf::{Leaf, SPARE};
use super::{Extent, Item, SortKey};
use crate::table::prefetch::{AtOnce, Sink};

/// The most members in a leaf. An edit reads them all from memory, and shifts half of them.
pub(super) const MAX_MEMBERS: usize = 32;
/// The most children in a branch. Bounds what an edit copies from a shared branch.
pub(super) const MAX_CHILDREN: usize = 64;
/// A node that falls below one part in so many of its limit is merged with a neighbour.
const NARROW_DIVISOR: usize = 4;

/// A subtree with at least one member. Its parent stores it inline.
#[derive(Clone)]
pub(super) struct Node<T: Item> {
    pub first: T,
    pub summary: Summary<T::Extent>,
    pub items: Items<T>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Summary<E> {
    pub len: usize,
    pub extent: E,
}

#[derive(Clone)]
pub(super) enum Items<T: Item> {
    Leaf(Leaf<T>),
    Branch(Arc<Branch<T>>),
}

/// The fields keep their order, so that the unused prefixes come last, and need no prefetching.
#[derive(Clone)]
#[repr(C)]
pub(super) struct Branch<T: Item> {
    pub children: Vec<Node<T>>,
    /// The prefix of each child's first member. A search reads these few cache lines, and then only one child.
    pub prefixes: [u64; MAX_CHILDREN],
}

impl<T: Item> Node<T> {
    pub(super) fn new(items: Items<T>) -> Self {
        Self { first: items.first().clone(), summary: items.summary(), items }
    }

    /// Returns the member that had the same key. May leave this node too wide: the caller splits it.
    pub(super) fn insert(&mut self, member: T) -> Option<T> {
        let key = member.key();
        self.summary = self.summary.join(Summary::of(&member));
        if self.first.compare(key).is_ge() {
            self.first = member.clone();
        }
        let old = match &mut self.items {
            Items::Leaf(members) => match search(members, key) {
                Ok(at) => Some(std::mem::replace(&mut members.members_mut()[at], member)),
                Err(at) => {
                    members.insert(at, member);
                    None
                }
            },
            Items::Branch(branch) => {
                let (at, branch) = (branch.enter(key), Arc::make_mut(branch));
                let old = branch.children[at].insert(member);
                branch.settle(at);
                old
            }
        };
        old.inspect(|old| self.uncount(old))
    }

    /// Adds `leaf` after the last leaf below this branch. May leave this node too wide.
    pub(super) fn append_leaf(&mut self, leaf: Self) {
        self.summary = self.summary.join(leaf.summary);
        let Items::Branch(branch) = &mut self.items else { unreachable!("a leaf has no children") };
        let (last, branch) = (branch.children.len() - 1, Arc::make_mut(branch));
        if let Items::Branch(_) = branch.children[last].items {
            branch.children[last].append_leaf(leaf);
            branch.settle(last);
        } else {
            branch.insert_child(last + 1, leaf);
            branch.prefixes = prefixes_of(&branch.children);
        }
    }

    /// The node must have other members. May leave this node too narrow: the caller merges it.
    pub(super) fn remove(&mut self, key: SortKey) -> Option<T> {
        let old = match &mut self.items {
            Items::Leaf(members) => members.remove(search(members, key).ok()?),
            Items::Branch(branch) => {
                let (at, branch) = (branch.enter(key), Arc::make_mut(branch));
                let old = branch.children[at].remove(key)?;
                branch.settle(at);
                old
            }
        };
        if self.first.compare(key).is_eq() {
            self.first = self.items.first().clone();
        }
        self.uncount(&old);
        Some(old)
    }

    /// See [`Tree::replace`](super::Tree::replace). May leave this node too wide or too narrow.
    pub(super) fn replace(&mut self, key: SortKey, member: T) -> T {
        const PRESENT: &str = "the old member is in the tree";
        let new_key = member.key();
        let changes_first = self.first.compare(key).is_eq() || self.first.compare(new_key).is_gt();
        self.summary = self.summary.join(Summary::of(&member));
        let old = match &mut self.items {
            Items::Leaf(members) => {
                let (from, Ok(to) | Err(to)) = (search(members, key).expect(PRESENT), search(members, new_key));
                let members = members.members_mut();
                let old = std::mem::replace(&mut members[from], member);
                match from < to {
                    true => members[from..to].rotate_left(1),
                    false => members[to..=from].rotate_right(1),
                }
                old
            }
            Items::Branch(branch) => {
                let (from, to, branch) = (branch.enter(key), branch.enter(new_key), Arc::make_mut(branch));
                let old = match from == to {
                    true => branch.children[from].replace(key, member),
                    false => {
                        branch.children[to].insert(member);
                        branch.children[from].remove(key).expect(PRESENT)
                    }
                };
                branch.settle_both(from, to);
                old
            }
        };
        if changes_first {
            self.first = self.items.first().clone();
        }
        self.uncount(&old);
        old
    }

    /// Takes a member that has been removed out of the summary.
    #[inline(always)]
    fn uncount(&mut self, member: &T) {
        self.summary = match self.summary.extent.without(member.extent()) {
            Some(extent) => Summary { len: self.summary.len - 1, extent },
            None => self.items.summary(),
        };
    }

    /// Takes the items of the next node at the same depth.
    fn append(&mut self, right: Self) {
        self.summary = self.summary.join(right.summary);
        match (&mut self.items, right.items) {
            (Items::Leaf(left), Items::Leaf(right)) => left.append(right),
            (Items::Branch(left), Items::Branch(right)) => {
                let left = Arc::make_mut(left);
                left.children.reserve_exact(right.children.len());
                left.children.extend(Arc::unwrap_or_clone(right).children);
                // An only child had no neighbour to merge with, and now has.
                left.mend();
            }
            _ => unreachable!("all leaves are at one depth"),
        }
    }

    /// Moves the upper half of the items into a new node.
    pub(super) fn split(&mut self) -> Self {
        let right = match &mut self.items {
            Items::Leaf(members) => Items::Leaf(members.upper_half()),
            Items::Branch(branch) => {
                let children = &mut Arc::make_mut(branch).children;
                let upper = children.split_off(children.len() / 2);
                children.shrink_to_fit();
                Items::branch(upper)
            }
        };
        self.summary = self.items.summary();
        Self::new(right)
    }

    pub(super) fn find<'a>(&'a self, wanted: impl Fn(T::Extent) -> bool + Copy, limit: usize, found: &mut Vec<&'a T>) {
        if !wanted(self.summary.extent) || found.len() == limit {
            return;
        }
        match &self.items {
            Items::Leaf(members) => {
                found.extend(members.iter().filter(|member| wanted(member.extent())).take(limit - found.len()));
            }
            Items::Branch(branch) => branch.children.iter().for_each(|child| child.find(wanted, limit, found)),
        }
    }

    /// Prefetches what a search of this node reads.
    #[inline(always)]
    pub(super) fn prefetch_items(&self, sink: &mut impl Sink) {
        let (start, len) = match &self.items {
            Items::Leaf(members) => members.span(),
            Items::Branch(branch) => {
                let unused = MAX_CHILDREN.saturating_sub(self.summary.len / (MAX_MEMBERS / 2));
                (branch.heap_ptr().cast(), size_of::<(usize, Branch<T>)>() - unused * size_of::<u64>())
            }
        };
        sink.want_bytes(start, len);
    }
}

impl<T: Item> Branch<T> {
    /// The position of the child that holds `key`, or would hold it.
    #[inline(always)]
    pub(super) fn child_for(&self, key: SortKey) -> usize {
        let later = &self.prefixes[1..self.children.len()];
        let before = later.partition_point(|&prefix| prefix < key.prefix);
        if later.get(before) != Some(&key.prefix) {
            return before;
        }
        let tied = later[before..].partition_point(|&prefix| prefix == key.prefix);
        before + self.children[before + 1..][..tied].partition_point(|child| child.first.name() <= key.name)
    }

    /// Like [`Self::child_for`]. Prefetches the child whole, or else each step of its search would miss the cache.
    #[inline(always)]
    pub(super) fn enter(&self, key: SortKey) -> usize {
        let at = self.child_for(key);
        self.children[at].prefetch_items(&mut AtOnce);
        at
    }

    /// How many members are in the children before `at`, of `len` in all. Counts from the nearer end.
    #[inline]
    pub(super) fn members_before(&self, at: usize, len: usize) -> usize {
        let count = |children: &[Node<T>]| children.iter().map(|child| child.summary.len).sum::<usize>();
        let (before, rest) = self.children.split_at(at);
        if before.len() < rest.len() { count(before) } else { len - count(rest) }
    }

    /// Restores the rules after an edit of child `at`.
    #[inline(always)]
    fn settle(&mut self, at: usize) {
        self.settle_both(at, at);
    }

    #[inline(always)]
    fn settle_both(&mut self, shrunk: usize, grown: usize) {
        for at in [shrunk, grown] {
            let prefix = self.children[at].first.prefix();
            // Store only on a change: a line that is stored to must be written back to memory.
            if self.prefixes[at] != prefix {
                self.prefixes[at] = prefix;
            }
        }
        if self.children[shrunk].items.is_narrow() || self.children[grown].items.is_overfull() {
            self.split_if_overfull(grown);
            self.mend();
        }
    }

    fn split_if_overfull(&mut self, at: usize) {
        if self.children[at].items.is_overfull() {
            let right = self.children[at].split();
            self.insert_child(at + 1, right);
        }
    }

    fn insert_child(&mut self, at: usize, child: Node<T>) {
        if self.children.len() == self.children.capacity() {
            self.children.reserve_exact(SPARE.min(self.children.len()));
        }
        self.children.insert(at, child);
    }

    /// Merges each child that is too narrow with a neighbour, while it has one. Then renews the prefixes.
    #[inline(never)]
    fn mend(&mut self) {
        while self.children.len() > 1
            && let Some(narrow) = self.children.iter().position(|child| child.items.is_narrow())
        {
            let left = narrow.saturating_sub(1);
            let right = self.children.remove(left + 1);
            self.children[left].append(right);
            self.split_if_overfull(left);
        }
        if self.children.capacity() > self.children.len() + 2 * SPARE {
            self.children.shrink_to(self.children.len() + SPARE);
        }
        self.prefixes = prefixes_of(&self.children);
    }
}

impl<T: Item> Items<T> {
    pub(super) fn branch(children: Vec<Node<T>>) -> Self {
        Self::Branch(Arc::new(Branch { prefixes: prefixes_of(&children), children }))
    }

    /// The number of items, and its limit.
    #[inline(always)]
    fn width(&self) -> (usize, usize) {
        match self {
            Self::Leaf(members) => (members.len(), MAX_MEMBERS),
            Self::Branch(branch) => (branch.children.len(), MAX_CHILDREN),
        }
    }

    #[inline(always)]
    pub(super) fn is_overfull(&self) -> bool {
        let (width, most) = self.width();
        width > most
    }

    #[inline(always)]
    pub(super) fn is_narrow(&self) -> bool {
        let (width, most) = self.width();
        width < most / NARROW_DIVISOR
    }

    #[inline(always)]
    pub(super) fn children(&self) -> &[Node<T>] {
        if let Self::Branch(branch) = self { &branch.children } else { &[] }
    }

    pub(super) fn first(&self) -> &T {
        match self {
            Self::Leaf(members) => &members[0],
            Self::Branch(branch) => &branch.children[0].first,
        }
    }

    pub(super) fn summary(&self) -> Summary<T::Extent> {
        let summary = match self {
            Self::Leaf(members) => members.iter().map(Summary::of).reduce(Summary::join),
            Self::Branch(branch) => branch.children.iter().map(|child| child.summary).reduce(Summary::join),
        };
        summary.expect("no node is empty")
    }
}

impl<E: Extent> Summary<E> {
    #[inline(always)]
    fn of(member: &impl Item<Extent = E>) -> Self {
        Self { len: 1, extent: member.extent() }
    }

    #[inline(always)]
    fn join(self, other: Self) -> Self {
        Self { len: self.len + other.len, extent: self.extent.join(other.extent) }
    }
}

/// As [`slice::binary_search`].
#[inline(always)]
pub(super) fn search<T: Item>(members: &[T], key: SortKey) -> Result<usize, usize> {
    // Apart from ties, this search has no branch that could be mispredicted.
    let before = members.partition_point(|member| member.prefix() < key.prefix);
    let tied = members[before..].iter().take_while(|member| member.prefix() == key.prefix).count();
    let found = members[before..][..tied].binary_search_by(|member| member.name().cmp(key.name));
    found.map(|at| before + at).map_err(|at| before + at)
}

fn prefixes_of<T: Item>(children: &[Node<T>]) -> [u64; MAX_CHILDREN] {
    std::array::from_fn(|at| children.get(at).map_or(0, |child| child.first.prefix()))
}
