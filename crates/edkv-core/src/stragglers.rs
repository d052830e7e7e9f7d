//! When a node that has started may take back its shards.
//!
//! While the node itself is what limits its catching up, a handover would queue behind the backlog, and so would its
//! clients. But once most of its leaders have sent all they had, the node is idle, and only waits for the *stragglers*:
//! leaders that are slow or overloaded. Taking back its shards is then what relieves them. A shard that is still behind
//! is not handed over in either case. See journal/3021-deputies-and-stragglers.md.

use std::collections::BTreeSet;
use std::time::Duration;

use ed_raft::{NodeId, Replica, Time};

/// How long after the start a replica may count as catching up: without a known leader, and with one.
const LIMITS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

/// One of the replicas that a node started with.
#[derive(Clone, Copy, Debug)]
pub struct Returning {
    /// The shard's leader, if the replica knows it.
    pub leader: Option<NodeId>,
    /// Whether the replica has yet to catch up.
    pub is_behind: bool,
}

impl Returning {
    /// The state of `replica`, on a node that `began` to catch up then. One that only waits to be verified is not behind:
    /// that takes none of the node's time, and may wait for another node for minutes.
    pub fn of(replica: &Replica, began: Time, now: Time) -> Self {
        let leader = replica.leader();
        let limit = if leader.is_some() { LIMITS.1 } else { LIMITS.0 };
        Self { leader, is_behind: !replica.status().is_caught_up(now) && now - began < limit }
    }
}

/// Whether the leaders that have finished lead over two thirds of the node's `replicas`, or all.
pub fn are_all_that_is_left(replicas: &[Returning]) -> bool {
    let unfinished = BTreeSet::from_iter(replicas.iter().filter(|it| it.is_behind).map(|it| it.leader));
    unfinished.is_empty() || 3 * replicas.iter().filter(|it| unfinished.contains(&it.leader)).count() < replicas.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each leader, how many replicas it leads, and how many of those are behind.
    fn may_lead(leaders: &[(u32, u32)]) -> bool {
        let replicas = |(id, &(led, behind))| {
            (0..led).map(move |number| Returning { leader: Some(NodeId(id)), is_behind: number < behind })
        };
        are_all_that_is_left(&Vec::from_iter((0..).zip(leaders).flat_map(replicas)))
    }

    #[test]
    fn one_slow_leader_among_many_holds_back_no_other_shard() {
        assert!(may_lead(&[(17, 17), (17, 0), (17, 0), (17, 0), (17, 0), (17, 0)]));
    }

    #[test]
    fn a_node_waits_while_most_leaders_are_sending_however_little_is_left() {
        assert!(!may_lead(&[(17, 1), (17, 1), (17, 1), (17, 0), (17, 0), (17, 0)]));
        assert!(!may_lead(&[(32, 1), (32, 0)]));
    }

    #[test]
    fn leaders_of_few_shards_finish_early_and_show_nothing() {
        assert!(!may_lead(&[(40, 30), (40, 30), (4, 0), (4, 0), (4, 0), (4, 0), (4, 0)]));
    }

    #[test]
    fn a_node_with_nothing_behind_does_not_wait() {
        assert!(may_lead(&[(1, 0)]) && may_lead(&[]));
    }
}
