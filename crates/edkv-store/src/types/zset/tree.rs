//! A copy-on-write B+ tree of members, ordered by score and then by name.
//!
//! Each node knows how many members are below it, which gives ranks, and the earliest and latest of their expiries,
//! which finds expired members without another index.

use triomphe::Arc;

use super::value::Member;
use crate::record::{NEVER, allocation};

/// The most members in a leaf, or children in a branch. Bounds what one edit shifts, or copies from a shared node.
const MAX_WIDTH: usize = 48;
/// A node that falls below this width is merged with a neighbour.
const MIN_WIDTH: usize = MAX_WIDTH / 4;
/// A node's vector grows by this many items at a time, and shrinks when twice as many are unused.
const SPARE: usize = 4;

#[derive(Clone, Default)]
pub(super) struct Tree {
    root: Option<Node>,
}

/// A subtree with at least one member. Its parent stores it inline, so a search reads a summary without a cache miss.
#[derive(Clone)]
struct Node {
    first: Member,
    summary: Summary,
    items: Items,
}

#[derive(Clone, Copy)]
struct Summary {
    len: usize,
    earliest: u64,
    latest: u64,
}

#[derive(Clone)]
enum Items {
    Leaf(Arc<Vec<Member>>),
    Branch(Arc<Vec<Node>>),
}

impl Tree {
    pub(super) fn len(&self) -> usize {
        self.root.as_ref().map_or(0, |root| root.summary.len)
    }

    /// An estimate of the nodes' heap bytes. Spare capacity and branches add about half to the members.
    pub(super) fn memory(&self) -> usize {
        allocation(size_of::<Vec<Member>>() + self.len() * size_of::<Member>() * 3 / 2)
    }

    /// The earliest and the latest expiry of any member.
    pub(super) fn expiries(&self) -> (u64, u64) {
        self.root.as_ref().map_or((NEVER, NEVER), |root| (root.summary.earliest, root.summary.latest))
    }

    /// Adds a member whose name is not in the tree.
    pub(super) fn insert(&mut self, member: Member) {
        let Some(root) = &mut self.root else {
            self.root = Some(Node::new(Items::Leaf(Arc::new(vec![member]))));
            return;
        };
        root.insert(member);
        if let Some(right) = root.split_if_full() {
            self.root = self.root.take().map(|left| Node::new(Items::Branch(Arc::new(vec![left, right]))));
        }
    }

    /// Removes a member that is in the tree.
    pub(super) fn remove(&mut self, member: &Member) {
        let Some(mut root) = self.root.take().filter(|root| root.summary.len > 1) else { return };
        root.remove(member);
        self.root = Some(match &root.items {
            Items::Branch(children) if children.len() == 1 => children[0].clone(),
            Items::Branch(_) | Items::Leaf(_) => root,
        });
    }

    /// Moves the nodes that begin with `member` to new allocations.
    pub(super) fn relocate(&mut self, member: &Member) {
        let mut next = self.root.as_mut();
        while let Some(Node { first, items, .. }) = next {
            if member.compare(first).is_eq() {
                *items = match &*items {
                    Items::Leaf(members) => Items::Leaf(Arc::new(members.to_vec())),
                    Items::Branch(children) => Items::Branch(Arc::new(children.to_vec())),
                };
            }
            let Items::Branch(children) = items else { return };
            let at = child_for(children, member);
            next = Arc::make_mut(children).get_mut(at);
        }
    }

    /// The rank of the first member for which `is_before` is false, as in [`slice::partition_point`].
    pub(super) fn partition_point(&self, is_before: impl Fn(&Member) -> bool) -> usize {
        let Some(mut node) = self.root.as_ref() else { return 0 };
        let mut rank = 0;
        loop {
            match &node.items {
                Items::Leaf(members) => return rank + members.partition_point(is_before),
                Items::Branch(children) => {
                    let at = children[1..].partition_point(|child| is_before(&child.first));
                    rank += children[..at].iter().map(|child| child.summary.len).sum::<usize>();
                    node = &children[at];
                }
            }
        }
    }

    /// The members at `ranks`, which must all exist. Neighbouring ranks share one search from the root.
    pub(super) fn at(&self, ranks: impl IntoIterator<Item = usize>) -> impl Iterator<Item = &Member> {
        let (mut start, mut leaf): (usize, &[Member]) = (0, &[]);
        ranks.into_iter().map(move |rank| {
            if !(start..start + leaf.len()).contains(&rank) {
                (start, leaf) = self.leaf_at(rank);
            }
            &leaf[rank - start]
        })
    }

    /// The leaf that holds `rank`, after the rank of the leaf's first member.
    fn leaf_at(&self, rank: usize) -> (usize, &[Member]) {
        let (mut node, mut start) = (self.root.as_ref().expect("the rank exists"), 0);
        loop {
            match &node.items {
                Items::Leaf(members) => return (start, members),
                Items::Branch(children) => {
                    for child in children.iter() {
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

    /// Up to `limit` members that have expired.
    pub(super) fn expired(&self, now_ms: u64, limit: usize) -> Vec<&Member> {
        let mut found = Vec::new();
        self.root.iter().for_each(|root| root.expired(now_ms, limit, &mut found));
        found
    }
}

impl Node {
    fn new(items: Items) -> Self {
        Self { first: items.first().clone(), summary: items.summary(), items }
    }

    /// May leave this node too wide: the caller splits it.
    fn insert(&mut self, member: Member) {
        self.summary = self.summary.join(Summary::of(&member));
        if member.compare(&self.first).is_lt() {
            self.first = member.clone();
        }
        match &mut self.items {
            Items::Leaf(members) => {
                let at = members.partition_point(|other| other.compare(&member).is_lt());
                insert_at(Arc::make_mut(members), at, member);
            }
            Items::Branch(children) => {
                let (at, children) = (child_for(children, &member), Arc::make_mut(children));
                children[at].insert(member);
                split_child(children, at);
            }
        }
    }

    /// The node must have other members. May leave this node too narrow: the caller merges it.
    fn remove(&mut self, member: &Member) {
        let at = match &mut self.items {
            Items::Leaf(members) => {
                let at = members.partition_point(|other| other.compare(member).is_lt());
                remove_at(Arc::make_mut(members), at);
                at
            }
            Items::Branch(children) => {
                let (at, children) = (child_for(children, member), Arc::make_mut(children));
                children[at].remove(member);
                if children[at].items.width() < MIN_WIDTH {
                    let left = at.saturating_sub(1);
                    let right = remove_at(children, left + 1);
                    children[left].append(right);
                    split_child(children, left);
                }
                at
            }
        };
        if at == 0 && member.compare(&self.first).is_eq() {
            self.first = self.items.first().clone();
        }
        let Summary { earliest, latest, .. } = self.summary;
        if earliest < latest && [earliest, latest].contains(&member.expires_at) {
            self.summary = self.items.summary();
        } else {
            self.summary.len -= 1;
        }
    }

    /// Takes the items of the next node at the same depth.
    fn append(&mut self, right: Self) {
        self.summary = self.summary.join(right.summary);
        match (&mut self.items, right.items) {
            (Items::Leaf(left), Items::Leaf(right)) => append_exact(left, right),
            (Items::Branch(left), Items::Branch(right)) => append_exact(left, right),
            _ => unreachable!("all leaves are at one depth"),
        }
    }

    /// If the node is too wide, moves its upper half into a new node.
    fn split_if_full(&mut self) -> Option<Self> {
        if self.items.width() <= MAX_WIDTH {
            return None;
        }
        let right = match &mut self.items {
            Items::Leaf(members) => Items::Leaf(upper_half(members)),
            Items::Branch(children) => Items::Branch(upper_half(children)),
        };
        self.summary = self.items.summary();
        Some(Self::new(right))
    }

    fn expired<'a>(&'a self, now_ms: u64, limit: usize, found: &mut Vec<&'a Member>) {
        if self.summary.earliest >= now_ms || found.len() == limit {
            return;
        }
        match &self.items {
            Items::Leaf(members) => {
                found.extend(members.iter().filter(|member| member.is_expired(now_ms)).take(limit - found.len()));
            }
            Items::Branch(children) => children.iter().for_each(|child| child.expired(now_ms, limit, found)),
        }
    }
}

impl Items {
    fn width(&self) -> usize {
        match self {
            Self::Leaf(members) => members.len(),
            Self::Branch(children) => children.len(),
        }
    }

    fn first(&self) -> &Member {
        match self {
            Self::Leaf(members) => &members[0],
            Self::Branch(children) => &children[0].first,
        }
    }

    fn summary(&self) -> Summary {
        let summary = match self {
            Self::Leaf(members) => members.iter().map(Summary::of).reduce(Summary::join),
            Self::Branch(children) => children.iter().map(|child| child.summary).reduce(Summary::join),
        };
        summary.expect("no node is empty")
    }
}

impl Summary {
    fn of(member: &Member) -> Self {
        Self { len: 1, earliest: member.expires_at, latest: member.expires_at }
    }

    fn join(self, other: Self) -> Self {
        let (earliest, latest) = (self.earliest.min(other.earliest), self.latest.max(other.latest));
        Self { len: self.len + other.len, earliest, latest }
    }
}

/// The position of the child that holds `member`, or would hold it.
fn child_for(children: &[Node], member: &Member) -> usize {
    children[1..].partition_point(|child| child.first.compare(member).is_le())
}

fn split_child(children: &mut Vec<Node>, at: usize) {
    if let Some(right) = children[at].split_if_full() {
        insert_at(children, at + 1, right);
    }
}

fn insert_at<T>(items: &mut Vec<T>, at: usize, item: T) {
    if items.len() == items.capacity() {
        items.reserve_exact(SPARE.min(items.len()));
    }
    items.insert(at, item);
}

fn remove_at<T>(items: &mut Vec<T>, at: usize) -> T {
    if items.capacity() > items.len() + 2 * SPARE {
        items.shrink_to(items.len() + SPARE);
    }
    items.remove(at)
}

fn append_exact<T: Clone>(left: &mut Arc<Vec<T>>, right: Arc<Vec<T>>) {
    let left = Arc::make_mut(left);
    left.reserve_exact(right.len());
    left.extend(Arc::unwrap_or_clone(right));
}

fn upper_half<T: Clone>(items: &mut Arc<Vec<T>>) -> Arc<Vec<T>> {
    let items = Arc::make_mut(items);
    let upper = items.split_off(items.len() / 2);
    items.shrink_to_fit();
    Arc::new(upper)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks a subtree's widths, first members and summaries. Returns its depth.
    fn check(node: &Node, min_width: usize) -> usize {
        let (Summary { len, earliest, latest }, true_summary) = (node.summary, node.items.summary());
        assert_eq!((len, earliest, latest), (true_summary.len, true_summary.earliest, true_summary.latest));
        assert!((min_width..=MAX_WIDTH).contains(&node.items.width()));
        assert_eq!(node.first.name(), node.items.first().name());
        let Items::Branch(children) = &node.items else { return 1 };
        let depths: Vec<_> = children.iter().map(|child| check(child, MIN_WIDTH)).collect();
        assert!(depths.iter().all(|&depth| depth == depths[0]));
        depths[0] + 1
    }

    #[test]
    fn the_tree_and_its_old_clones_match_a_sorted_list() {
        let (mut tree, mut list, mut random) = (Tree::default(), Vec::<Member>::new(), fastrand::Rng::with_seed(1));
        let (mut clones, mut deepest) = (Vec::new(), 0);
        for step in 0..40_000_u32 {
            if list.is_empty() || random.u8(..10) < if step < 18_000 { 7 } else { 3 } {
                let expires_at = (random.u8(..50) > 0).then(|| random.u64(..100_000));
                let member = Member::new(&random.u64(..).to_le_bytes(), random.i32(-500..500).into(), expires_at);
                list.insert(list.partition_point(|other| other.compare(&member).is_lt()), member.clone());
                tree.insert(member);
            } else {
                tree.remove(&list.remove(if step % 3 == 0 { 0 } else { random.usize(..list.len()) }));
            }
            if step % 97 == 0 {
                clones.push((tree.clone(), list.clone()));
            }
        }
        for (tree, list) in clones {
            deepest = deepest.max(tree.root.as_ref().map_or(0, |root| check(root, 1)));
            assert!(tree.at(0..tree.len()).map(Member::name).eq(list.iter().map(Member::name)));
            assert_eq!(tree.partition_point(|it| it.score < 7.0), list.partition_point(|it| it.score < 7.0));
            assert_eq!(tree.expired(900, usize::MAX).len(), list.iter().filter(|it| it.is_expired(900)).count());
        }
        assert_eq!(deepest, 3);
    }
}
