//! Nodes of other clusters that have recently dialled this node, for `edkv status` and for routing.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use edkv_cluster::{ClusterId, Placement};
use parking_lot::Mutex;

/// How long a refused caller is remembered.
const REMEMBER_FOR: Duration = Duration::from_secs(5);
const MAX_CALLERS: usize = 16;

/// For each caller's node id: its cluster's id, and when it last dialled.
#[derive(Default)]
pub(crate) struct ForeignCallers(Mutex<BTreeMap<String, (ClusterId, Instant)>>);

impl ForeignCallers {
    /// Remembers that `caller`, of cluster `id`, was refused.
    pub(crate) fn note(&self, caller: &str, id: ClusterId) {
        let mut callers = self.0.lock();
        callers.retain(|known, (_, at)| at.elapsed() < REMEMBER_FOR && known != caller);
        if callers.len() < MAX_CALLERS {
            callers.insert(caller.to_owned(), (id, Instant::now()));
        }
    }

    /// Whether most of the nodes that should hold `shard` have dialled as members of another cluster.
    pub(crate) fn hold_most_of(&self, placement: &Placement, shard: u32) -> bool {
        let callers = self.0.lock();
        let is_foreign = |id| callers.get(id).is_some_and(|(_, at)| at.elapsed() < REMEMBER_FOR);
        2 * placement.holders(shard).filter(|node| is_foreign(&node.id)).count() > placement.holders(shard).count()
    }

    /// One line for each recent caller, for the node's status.
    pub(crate) fn problems(&self) -> Vec<String> {
        let callers = self.0.lock();
        let recent = callers.iter().filter(|(_, (_, at))| at.elapsed() < REMEMBER_FOR);
        recent
            .map(|(caller, (id, _))| format!("it refuses calls from {caller:?}, a node of another cluster ({id})"))
            .collect()
    }
}
