//! A queue that is cheap to clone and never moves its contents to grow: a list of short runs, copied on write.

use std::collections::VecDeque;
use std::sync::Arc;

/// Bounds what the first push or pop after a clone must copy.
const RUN_LEN: usize = 128;

#[derive(Clone)]
pub(crate) struct SharedQueue<T> {
    /// A run is empty only if it is the only one. That one is kept to save allocating the next.
    runs: VecDeque<Arc<VecDeque<T>>>,
}

impl<T: Clone> SharedQueue<T> {
    pub(crate) fn new() -> Self {
        Self { runs: VecDeque::new() }
    }

    pub(crate) fn memory(&self) -> usize {
        self.runs.front().map_or(0, |run| self.runs.len() * run.capacity() * size_of::<T>())
    }

    pub(crate) fn front(&self) -> Option<&T> {
        self.runs.front()?.front()
    }

    pub(crate) fn back(&self) -> Option<&T> {
        self.runs.back()?.back()
    }

    pub(crate) fn push_back(&mut self, item: T) {
        match self.runs.back_mut() {
            Some(run) if run.len() < RUN_LEN => Arc::make_mut(run).push_back(item),
            _ => self.runs.push_back(Arc::new([item].into())),
        }
    }

    pub(crate) fn pop_front_if(&mut self, wanted: impl FnOnce(&T) -> bool) -> Option<T> {
        self.front().filter(|item| wanted(item))?;
        let item = Arc::make_mut(&mut self.runs[0]).pop_front();
        if self.runs[0].is_empty() && self.runs.len() > 1 {
            self.runs.pop_front();
        }
        item
    }

    pub(crate) fn into_newest_first(self) -> impl Iterator<Item = T> {
        self.runs.into_iter().flat_map(Arc::unwrap_or_clone).rev()
    }
}
