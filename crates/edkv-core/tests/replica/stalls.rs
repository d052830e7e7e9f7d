//! Two shards that one node leads, of which the first has writes that the node's links do not pass.

use ed_raft::NodeId;
use edkv_core::flow::{Flow, SharedLinkChecks, TailBudget, WriteRate};
use edkv_core::replica::Throttled;

use crate::group::Group;

const MIB: usize = 1 << 20;
/// Paths that pass this much pass the usual check of a link.
const OVER_A_CHECK: u64 = 40_000;
const LEASE_MS: u32 = 200;

struct Node {
    blocked: Group,
    other: Group,
}

impl Node {
    /// Both leaders sleep. The first shard then fills the node's budget with writes that the `faulty` nodes cannot send.
    fn with_faulty_links(faulty: &[u32]) -> Self {
        let (tails, checks) = (TailBudget::default(), SharedLinkChecks::default());
        let [mut blocked, other] = [0, 1].map(|shard| {
            let mut group = Group::asleep_beside(shard, &tails);
            group.flows[0] = Flow::sharing(tails.clone(), checks.clone());
            group.largest_entries.extend(faulty.iter().map(|&node| (node, OVER_A_CHECK)));
            group
        });
        (0..2).for_each(|key| blocked.set(0, &[key], &vec![0; MIB]).unwrap());
        Self { blocked, other }
    }

    /// Asks whether the other shard would take a large write.
    fn try_a_large_write(&mut self) -> Result<(), Throttled> {
        let mut rate = WriteRate::default();
        rate.set_request_bytes(MIB);
        self.other.shards[0].catch_up();
        self.other.shards[0].admit(self.other.now, &mut rate, |_| ())
    }

    /// Whether the other shard gets a new leader within so many leases.
    fn is_other_replaced_within(&mut self, leases: u32) -> bool {
        (0..leases * LEASE_MS).any(|_| {
            self.blocked.tick();
            self.other.tick();
            self.other.shards[1].replica().leader().is_some_and(|id| id != NodeId(0))
        })
    }
}

#[test]
fn a_sleeping_leader_that_refuses_a_write_after_a_stall_resigns() {
    let mut node = Node::with_faulty_links(&[0]);
    assert!(!node.is_other_replaced_within(10), "no write has asked the leader");
    assert_eq!(node.try_a_large_write(), Err(Throttled));
    assert!(node.is_other_replaced_within(2));
}

#[test]
fn a_small_put_behind_a_large_write_is_given_up_only_if_other_links_pass_the_large_one() {
    for (faulty, is_replaced) in [(&[0][..], true), (&[0, 1, 2], false)] {
        let mut node = Node::with_faulty_links(faulty);
        // The large write blocks the connections that the shards share.
        node.other.largest_entries.insert(0, 0);
        node.other.set(0, b"small", b"put").unwrap();
        assert_eq!(node.is_other_replaced_within(if is_replaced { 12 } else { 40 }), is_replaced, "{faulty:?}");
    }
}
