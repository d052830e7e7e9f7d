//! A list with one entry for each machine.

use std::ops::{Index, IndexMut};
use std::slice;

use ed_raft::NodeId;

/// A list indexed by machine id.
pub(super) struct PerMachine<T>(Vec<T>);

impl<T> PerMachine<T> {
    pub(super) fn new(machines: u32, entry: impl FnMut() -> T) -> Self {
        Self(std::iter::repeat_with(entry).take(machines as usize).collect())
    }

    pub(super) fn iter(&self) -> slice::Iter<'_, T> {
        self.0.iter()
    }
}

impl<T> Index<NodeId> for PerMachine<T> {
    type Output = T;

    fn index(&self, id: NodeId) -> &T {
        &self.0[id.0 as usize]
    }
}

impl<T> IndexMut<NodeId> for PerMachine<T> {
    fn index_mut(&mut self, id: NodeId) -> &mut T {
        &mut self.0[id.0 as usize]
    }
}
