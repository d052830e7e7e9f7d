//! A list or a stream that has outgrown its packed form: a copy-on-write B+ tree, whose [leaves](super::leaf) are packed.

use std::ops::Range;

use super::leaf::{Leaf, key_of};
use super::node::{Child, Items, Node, child_at, child_for};
use crate::table::prefetch::Sink;
use crate::types::ElementWriter;
use crate::types::tree::SortKey;

/// A clone shares every node with the original, and an edit copies only the shared nodes on its path.
#[derive(Clone)]
pub(crate) struct Elements {
    pub(super) root: Node,
    /// No element has ever been longer.
    longest: usize,
}

impl Elements {
    pub(super) fn of<'a>(elements: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut all = Self { root: Node::leaf(Leaf::default()), longest: 0 };
        elements.for_each(|element| all.edit(key_of(element), Some(element), |_| ()));
        all
    }

    pub(crate) fn len(&self) -> usize {
        self.root.size.len
    }

    pub(super) fn longest(&self) -> usize {
        self.longest
    }

    /// The heap bytes of the elements and the nodes.
    pub(crate) fn memory(&self) -> usize {
        self.root.size.memory
    }

    /// A lower estimate of [`Self::memory`], which depends only on the elements.
    pub(crate) fn data_size(&self) -> usize {
        self.root.size.data
    }

    /// The part of [`Self::memory`] that is there only because leaves have more unused room than is usual.
    pub(crate) fn slack(&self) -> usize {
        self.memory().saturating_sub(self.data_size() * 5 / 4)
    }

    /// Stores the `new` element at `key`, or removes the one there. Shows any old element first.
    #[inline]
    pub(super) fn edit(&mut self, key: SortKey, new: Option<&[u8]>, see_old: impl FnOnce(&[u8])) {
        self.longest = self.longest.max(new.map_or(0, <[u8]>::len));
        match self.root.edit(key, new, see_old) {
            Some(later) => {
                let first = Child::new(SortKey { prefix: 0, name: &[] }, self.root.clone());
                self.root = Node::branch(vec![first, *later]);
            }
            None => self.drop_lone_roots(),
        }
    }

    pub(super) fn remove_ranks(&mut self, ranks: Range<usize>) {
        if ranks.len() == self.len() {
            self.root = Node::leaf(Leaf::default());
        } else if !ranks.is_empty() {
            self.root.remove_ranks(ranks);
            self.drop_lone_roots();
        }
    }

    #[inline(always)]
    fn drop_lone_roots(&mut self) {
        while let Items::Branch(children) = &self.root.items
            && let [only] = &children[..]
        {
            self.root = only.node.clone();
        }
    }

    /// The leaf below the children that are chosen. `visit` sees each node on the way.
    #[inline(always)]
    fn descend(&self, mut visit: impl FnMut(&Node), mut choose: impl FnMut(&[Child], usize) -> usize) -> &Leaf {
        let mut node = &self.root;
        loop {
            visit(node);
            match &node.items {
                Items::Leaf(leaf) => return leaf,
                Items::Branch(children) => node = &children[choose(children, node.size.len)].node,
            }
        }
    }

    /// Like [`Self::descend`], and first gives the rank of the leaf's first element.
    #[inline(always)]
    fn descend_counting(&self, choose: impl Fn(&[Child]) -> usize) -> (usize, &Leaf) {
        let (mut start, count) = (0, |children: &[Child]| children.iter().map(|it| it.node.size.len).sum::<usize>());
        let choose = |children: &[Child], len: usize| {
            let (before, rest) = children.split_at(choose(children));
            start += if before.len() < rest.len() { count(before) } else { len - count(rest) };
            before.len()
        };
        let leaf = self.descend(|_| (), choose);
        (start, leaf)
    }

    pub(super) fn get(&self, key: SortKey) -> Option<&[u8]> {
        let leaf = self.descend(|_| (), |children, _| child_for(children, key));
        leaf.search(key).ok().map(|rank| leaf.element(rank))
    }

    /// How many elements sort before `key`.
    pub(super) fn rank(&self, key: SortKey) -> usize {
        let (start, leaf) = self.descend_counting(|children| child_for(children, key));
        let (Ok(rank) | Err(rank)) = leaf.search(key);
        start + rank
    }

    /// The rank of the first element for whose name `is_before` is false, as in [`slice::partition_point`].
    pub(super) fn partition_point(&self, is_before: impl Fn(&[u8]) -> bool) -> usize {
        let (start, leaf) = self.descend_counting(|all| all[1..].partition_point(|it| is_before(it.floor.bytes())));
        start + (0..leaf.len()).take_while(|&rank| is_before(leaf.key(rank).name)).count()
    }

    /// The leaf that holds `rank`, which must exist, and the rank within that leaf.
    #[inline(always)]
    fn leaf_at(&self, mut rank: usize) -> (&Leaf, usize) {
        let choose = |children: &[Child], len| {
            let at;
            (at, rank) = child_at(children, len, rank);
            at
        };
        (self.descend(|_| (), choose), rank)
    }

    #[inline]
    pub(super) fn nth(&self, rank: usize) -> Option<&[u8]> {
        (rank < self.len()).then(|| self.leaf_at(rank)).map(|(leaf, rank)| leaf.element(rank))
    }

    /// The elements at `ranks`, which must all exist. Neighbouring ranks share one search from the root.
    pub(super) fn at(&self, ranks: impl Iterator<Item = usize>) -> impl Iterator<Item = &[u8]> {
        let mut last: Option<(&Leaf, usize)> = None;
        ranks.map(move |rank| {
            let near = last.map(|(leaf, start)| (leaf, rank.wrapping_sub(start))).filter(|(leaf, at)| *at < leaf.len());
            let (leaf, within) = near.unwrap_or_else(|| self.leaf_at(rank));
            last = Some((leaf, rank - within));
            leaf.element(within)
        })
    }

    /// The bytes that an edit of `key` would copy, because a clone shares them.
    pub(super) fn shared_memory(&self, key: SortKey) -> usize {
        let mut bytes = 0;
        let visit =
            |node: &Node| bytes += if bytes > 0 || node.items.is_shared() { node.items.own_memory() } else { 0 };
        self.descend(visit, |children, _| child_for(children, key));
        bytes
    }

    /// Moves some elements from `rank` on to new allocations. Returns the rank at which to go on.
    pub(crate) fn relocate_from(&mut self, mut rank: usize) -> Option<usize> {
        const AT_ONCE: usize = 128;
        let end = self.len().min(rank + AT_ONCE);
        while rank < end {
            rank = self.root.relocate(rank);
        }
        (rank < self.len()).then_some(rank)
    }

    /// Writes every element, in order. Each node is released once it has been passed.
    pub(crate) fn writer(&self) -> ElementWriter {
        let (mut pending, mut rank) = (vec![self.root.items.clone()], 0);
        Box::new(move |body| {
            loop {
                if let Some(Items::Leaf(leaf)) = pending.last()
                    && rank < leaf.len()
                {
                    body.extend_from_slice(leaf.element(rank));
                    rank += 1;
                    return true;
                }
                match pending.pop() {
                    Some(Items::Branch(children)) => {
                        pending.extend(children.iter().rev().map(|it| it.node.items.clone()))
                    }
                    Some(Items::Leaf(_)) => rank = 0,
                    None => return false,
                }
            }
        })
    }

    /// Prefetches what follows the first `steps` cache misses on the way to `key`. Returns whether more steps remain.
    #[inline(always)]
    pub(crate) fn prefetch(&self, key: SortKey, mut steps: u8, sink: &mut impl Sink) -> bool {
        let mut node = &self.root;
        loop {
            match (&node.items, steps) {
                (Items::Leaf(leaf), 0) => sink.want_bytes(leaf.heap_ptr(), size_of::<(usize, Leaf)>()),
                (Items::Leaf(leaf), _) => {
                    leaf.prefetch(key.prefix, sink);
                    return false;
                }
                (Items::Branch(children), 0) => sink.want_bytes(children.heap_ptr(), size_of::<(usize, Vec<Child>)>()),
                (Items::Branch(children), 1) => {
                    let all = children[..].as_ptr_range();
                    [all.start, all.end.wrapping_sub(2)]
                        .into_iter()
                        .for_each(|it| sink.want_bytes(it, 2 * size_of::<Child>()));
                }
                (Items::Branch(children), _) => {
                    (node, steps) = (&children[child_for(children, key)].node, steps - 2);
                    continue;
                }
            }
            return true;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::effect::encode;
    use crate::types::ordered::effect::Edit;

    type Model = BTreeMap<u32, Vec<u8>>;

    /// Four neighbours share each prefix.
    fn element(number: u32, len: usize) -> Vec<u8> {
        let (name, mut bytes) = ([&b"name"[..], &(number / 4).to_be_bytes(), &[number as u8 % 4]].concat(), Vec::new());
        encode(&Edit::Set { name: &name, value: &vec![len as u8; len] }, &mut bytes);
        bytes
    }

    /// Checks a subtree's sizes and floors. Returns its depth, and its first and last name.
    fn check(node: &Node) -> (usize, &[u8], &[u8]) {
        assert_eq!(node.size, node.items.size());
        match &node.items {
            Items::Leaf(leaf) => (1, leaf.key(0).name, leaf.key(leaf.len() - 1).name),
            Items::Branch(children) => {
                let (depth, first, mut last) = check(&children[0].node);
                for child in &children[1..] {
                    let next = check(&child.node);
                    assert!(next.0 == depth && last < child.floor.bytes() && child.floor.bytes() <= next.1);
                    last = next.2;
                }
                (depth + 1, first, last)
            }
        }
    }

    fn check_memory(all: &Elements) {
        assert!(all.memory() <= 4 * all.data_size() + (16 << 10), "{} for {}", all.memory(), all.data_size());
    }

    fn compare(all: &Elements, model: &Model) -> usize {
        let (mut written, mut write) = (Vec::new(), all.writer());
        while write(&mut written) {}
        assert!(written.iter().eq(model.values().flatten()) && all.at((0..all.len()).rev()).eq(model.values().rev()));
        for (rank, element) in model.values().enumerate().step_by(7) {
            let key = key_of(element);
            assert_eq!((all.rank(key), all.partition_point(|name| name < key.name)), (rank, rank));
            assert_eq!([all.get(key), all.nth(rank)], [Some(&element[..]); 2]);
        }
        check_memory(all);
        if model.is_empty() { 0 } else { check(&all.root).0 }
    }

    #[test]
    fn the_tree_and_its_old_clones_match_a_map() {
        let (mut all, mut model) = (Elements::of(std::iter::empty()), Model::new());
        let (mut random, mut clones) = (fastrand::Rng::with_seed(1), Vec::new());
        for round in 0..600 {
            // A run upwards, a run downwards, or scattered edits.
            let (mut number, step) = (random.u32(..), [1, u32::MAX, 3, 7919][random.usize(..4)]);
            let (adds_in_ten, longest) = ([0, 1, 5, 10, 10][random.usize(..5)], [4, 100, 600][random.usize(..3)]);
            for _ in 0..random.usize(..1000) {
                number = number.wrapping_add(step) % (1 << 14);
                let (new, adds, mut old) =
                    (element(number, random.usize(..longest)), random.u8(..10) < adds_in_ten, None);
                all.edit(key_of(&new), adds.then_some(&new), |element| old = Some(element.to_vec()));
                assert_eq!(old, if adds { model.insert(number, new) } else { model.remove(&number) });
            }
            if round % 10 == 9 {
                // Ranges that leave only a few elements at each end make chains of lone children.
                let most = if round % 100 == 99 { 2 } else { all.len() };
                let start = random.usize(..=most.min(all.len()));
                let (ranks, mut rank) = (start..all.len() - random.usize(..=most.min(all.len() - start)), 0..);
                model.retain(|_, _| !ranks.contains(&rank.next().unwrap()));
                all.remove_ranks(ranks);
                std::iter::successors(Some(0), |&from| all.relocate_from(from)).count();
            }
            if round % 5 == 4 {
                clones.push((all.clone(), model.clone()));
            }
        }
        assert_eq!(clones.iter().map(|(all, model)| compare(all, model)).max(), Some(3));
    }

    #[test]
    fn removing_any_range_leaves_a_balanced_tree() {
        let elements = Vec::from_iter((0..70_000).map(|number| element(number, 1)));
        let (whole, mut random) = (Elements::of(elements.iter().map(Vec::as_slice)), fastrand::Rng::with_seed(2));
        assert_eq!(check(&whole.root).0, 4);
        for _ in 0..300 {
            let (mut all, mut model) = (whole.clone(), Vec::from_iter(elements.iter().map(Vec::as_slice)));
            while !model.is_empty() {
                check(&all.root);
                check_memory(&all);
                assert!(all.at(0..all.len()).eq(model.iter().copied()));
                // Ranges that leave only a few elements at an end make the deepest chains of lone children.
                let mut kept =
                    |most: usize| if random.bool() { random.usize(..=most.min(3)) } else { random.usize(..=most) };
                let start = kept(model.len() - 1);
                let end = model.len() - kept(model.len() - 1 - start);
                all.remove_ranks(start..end);
                model.drain(start..end);
            }
            assert_eq!(all.len(), 0);
        }
    }
}
