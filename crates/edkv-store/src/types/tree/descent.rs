//! Prefetching the way to a member, one cache miss at a time. The tree may change between the steps.

use arrayvec::ArrayVec;

use super::node::{Items, Node};
use super::{Item, SortKey, Tree};
use crate::table::prefetch::Sink;

/// Few subtrees have this many members, so their nodes are taken to be in the cache.
pub(crate) const ALWAYS_CACHED: usize = 8192;

pub(crate) struct Descent<'a> {
    key: SortKey<'a>,
    /// The children that lead to the last node that has been prefetched.
    path: ArrayVec<u8, 11>,
    /// Whether that node's items have been prefetched too.
    has_items: bool,
}

impl<'a> Descent<'a> {
    /// The steps that follow [`Tree::prefetch_root`].
    #[inline]
    pub(crate) fn new(key: SortKey<'a>) -> Self {
        Self { key, path: ArrayVec::new(), has_items: true }
    }

    /// Takes the next step. Returns `None` if no more remain.
    #[inline(always)]
    pub(crate) fn step<T: Item>(&mut self, tree: &Tree<T>, sink: &mut impl Sink) -> Option<()> {
        let root = tree.root.as_ref()?;
        let mut node = self.path.iter().try_fold(root, |node, &at| node.items.children().get(usize::from(at)))?;
        if !std::mem::replace(&mut self.has_items, true) {
            node.prefetch_items(sink);
            return matches!(node.items, Items::Branch(_)).then_some(());
        }
        while let Items::Branch(branch) = &node.items {
            let at = branch.child_for(self.key);
            self.path.try_push(at as u8).ok()?;
            if node.summary.len < ALWAYS_CACHED * branch.children.len() {
                sink.want_bytes(&branch.children[at], size_of::<Node<T>>());
                self.has_items = false;
                return Some(());
            }
            node = &branch.children[at];
        }
        None
    }
}

impl<T: Item> Tree<T> {
    #[inline(always)]
    pub(crate) fn prefetch_root(&self, sink: &mut impl Sink) {
        self.root.iter().for_each(|root| root.prefetch_items(sink));
    }
}
