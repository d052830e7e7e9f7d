//! The invalidations that wait for one connection. A write cannot wait, so a list that grows too long, or finds the
//! node's memory for such lists used up, becomes one invalidation of every key.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The limit on one list.
const MAX_BYTES: usize = 1 << 20;
/// A list draws on the [`Pool`] in steps of this size. The first is part of its connection's fixed charge.
const STEP_BYTES: usize = 1 << 10;
const BYTES_PER_KEY: usize = 32;

/// The memory for all lists of a node.
pub(crate) struct Pool {
    pub(crate) max_bytes: AtomicUsize,
    bytes: AtomicUsize,
}

/// Keys that have changed.
#[derive(Default)]
pub struct Invalidations {
    /// Empty if `is_total`.
    pub keys: Vec<Arc<[u8]>>,
    /// Any key may have changed.
    pub is_total: bool,
    bytes: usize,
    loan: Option<Loan>,
}

/// Bytes that go back to their pool on a drop.
struct Loan {
    pool: Arc<Pool>,
    bytes: usize,
}

impl Pool {
    pub(crate) fn unlimited() -> Arc<Self> {
        Arc::new(Self { max_bytes: usize::MAX.into(), bytes: 0.into() })
    }
}

impl Invalidations {
    pub(crate) fn add(&mut self, key: &Arc<[u8]>, pool: &Arc<Pool>) {
        if !self.is_total && self.make_room(BYTES_PER_KEY + key.len(), pool) {
            self.keys.push(key.clone());
        } else {
            self.add_all();
        }
    }

    pub(crate) fn add_all(&mut self) {
        *self = Self { is_total: true, ..Self::default() };
    }

    fn make_room(&mut self, bytes: usize, pool: &Arc<Pool>) -> bool {
        let more = ((self.bytes + bytes) / STEP_BYTES - self.bytes / STEP_BYTES) * STEP_BYTES;
        self.bytes += bytes;
        if more == 0 {
            return true;
        }
        self.loan.get_or_insert_with(|| Loan { pool: pool.clone(), bytes: 0 }).bytes += more;
        pool.bytes.fetch_add(more, Relaxed) + more <= pool.max_bytes.load(Relaxed) && self.bytes < MAX_BYTES
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.pool.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_share_their_pool_and_give_back_what_they_took() {
        let (pool, key) = (Pool::unlimited(), Arc::from([0; STEP_BYTES - BYTES_PER_KEY]));
        pool.max_bytes.store(25 * STEP_BYTES, Relaxed);
        let mut lists: [Invalidations; 3] = Default::default();
        lists.iter_mut().for_each(|list| (0..10).for_each(|_| list.add(&key, &pool)));
        assert_eq!(lists.map(|list| (list.keys.len(), list.is_total)), [(10, false), (10, false), (0, true)]);
        assert_eq!(pool.bytes.load(Relaxed), 0);
    }
}
