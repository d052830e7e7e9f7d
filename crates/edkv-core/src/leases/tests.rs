//! Two nodes' leases with no shards, over a network that loses, repeats and reorders.

use fastrand::Rng;

use super::*;

const LEASE: Duration = Duration::from_millis(200);
const LEADER: NodeId = NodeId(0);
const FOLLOWER: NodeId = NodeId(1);
const SHARDS: u32 = 3;

struct Pair {
    nodes: [Leases; 2],
    now: Now,
    /// Every message that may still arrive, with its receiver.
    sent: Vec<(NodeId, LeaseMessage)>,
}

impl Pair {
    fn new() -> Self {
        let now = Now { time: Time::ZERO, unix_ms: 1 << 40 };
        let mut pair = Self { nodes: [Leases::new(0), Leases::new(1)], now, sent: Vec::new() };
        let _first_contact = pair.nodes[0].offer(SHARDS, FOLLOWER, LEASE);
        pair.run(3, |_| true);
        pair
    }

    /// Lets one heartbeat's time pass.
    fn tick(&mut self) {
        self.now = Now { time: self.now.time + LEASE / 5, unix_ms: self.now.unix_ms + 40 };
        let (resources, heartbeat) = (Resources::default(), LEASE / 5);
        let state = NodeState { lease: LEASE, heartbeat, version: 0, resources, replicas: 1, is_catching_up: false };
        self.sent.extend(self.nodes.iter().flat_map(|node| node.review(self.now, state).0.send));
    }

    fn deliver(&mut self, (to, message): (NodeId, LeaseMessage)) {
        self.sent.extend(self.nodes[to.0 as usize].receive(self.now, NodeId(1 - to.0), message).send);
    }

    /// Delivers the messages of so many heartbeats at once, to the nodes that `hear`.
    fn run(&mut self, heartbeats: u32, hears: impl Fn(NodeId) -> bool) {
        for _ in 0..heartbeats {
            self.tick();
            while let Some(message) = self.sent.pop() {
                hears(message.0).then(|| self.deliver(message));
            }
        }
    }

    fn attach(&mut self) -> [Ticket; 2] {
        let (ticket, offer) = self.nodes[0].offer(0, FOLLOWER, LEASE);
        [ticket, self.nodes[1].accept(0, LEADER, offer.unwrap()).unwrap()]
    }
}

/// Offers arrive late and twice, both sides end tickets, and the follower's node restarts.
#[test]
fn a_leader_counts_no_grant_that_its_follower_does_not_wait_out() {
    let mut compared = 0;
    for seed in 0..300 {
        let (mut pair, mut rng) = (Pair::new(), Rng::with_seed(seed));
        // Each offer, with the leader's ticket and those of whoever accepted.
        let mut offers: Vec<(u32, Option<Offer>, Ticket, Vec<Ticket>)> = Vec::new();
        for _ in 0..400 {
            let recent = offers.len().saturating_sub(rng.usize(1..4));
            match (rng.u32(..40), offers.get_mut(recent)) {
                (0..8, _) => pair.tick(),
                (8..10, _) => {
                    let shard = rng.u32(..SHARDS);
                    let (ticket, offer) = pair.nodes[0].offer(shard, FOLLOWER, LEASE);
                    offers.push((shard, offer, ticket, Vec::new()));
                }
                (10..15, Some((shard, Some(offer), _, accepted))) => {
                    accepted.extend(pair.nodes[1].accept(*shard, LEADER, *offer))
                }
                (15..17, Some((.., accepted))) => accepted.iter().for_each(|it| _ = it.end()),
                (17, Some((_, _, ticket, _))) => _ = ticket.end(),
                (18, _) if rng.u32(..4) == 0 => {
                    offers.iter().flat_map(|it| &it.3).for_each(|it| _ = it.end());
                    pair.nodes[1] = Leases::new(rng.u64(2..));
                }
                _ => {
                    let message = pair.sent.iter().rev().nth(rng.usize(..4).saturating_sub(1)).cloned();
                    message.into_iter().for_each(|it| pair.deliver(it));
                }
            }
        }
        for (_, _, mut ticket, accepted) in offers {
            let counted = ticket.read().exchange.map(|it| it.theirs.time);
            compared += u32::from(counted.is_some() && !accepted.is_empty());
            assert!(accepted.len() <= 1 && accepted.iter().all(|it| it.end() >= counted), "seed {seed}");
        }
    }
    assert!(compared > 300, "only {compared}");
}

#[test]
fn a_ticket_that_the_leader_ends_frees_the_follower_and_cannot_be_accepted_late() {
    let mut pair = Pair::new();
    let [leaders, mut followers] = pair.attach();
    let (unheard_of, offer) = pair.nodes[0].offer(1, FOLLOWER, LEASE);
    drop((leaders, unheard_of));
    pair.run(1, |_| false);
    pair.run(1, |_| true);
    assert!(followers.read().has_ended);
    assert!(pair.nodes[1].accept(1, LEADER, offer.unwrap()).is_none());
}

#[test]
fn a_node_that_hears_nothing_binds_its_followers_for_no_more_than_a_lease() {
    let mut pair = Pair::new();
    let ([_leaders, followers], deaf_at) = (pair.attach(), pair.now.time);
    pair.run(20, |node| node == FOLLOWER);
    assert!((deaf_at..=deaf_at + LEASE).contains(&followers.end().unwrap()));
}

#[test]
fn a_wall_clock_that_drifts_too_slowly_to_pass_for_a_step_ends_the_tickets() {
    let mut pair = Pair::new();
    let [mut leaders, _followers] = pair.attach();
    let ended_at = (0..100).find(|&ahead| {
        pair.tick();
        let (_, heartbeat) = pair.sent.pop().unwrap();
        let fast = Now { unix_ms: pair.now.unix_ms + ahead, ..pair.now };
        let grant = pair.nodes[1].receive(fast, LEADER, heartbeat).send.remove(0);
        pair.deliver(grant);
        leaders.read().has_ended
    });
    assert_eq!(ended_at, Some(UNSEEN_DRIFT_MS + 1));
}

/// The node's timer does not jump, so the grant can come before the next review.
#[test]
fn no_heartbeat_carries_a_jump_of_both_clocks_to_an_attached_follower() {
    for jump in [Duration::from_millis(600), Duration::from_secs(7200)] {
        let mut pair = Pair::new();
        let [_leaders, mut followers] = pair.attach();
        pair.tick();
        let heartbeat = pair.sent.pop().unwrap();
        pair.deliver(heartbeat);
        let right = pair.now;
        pair.now = Now { time: right.time + jump, unix_ms: right.unix_ms + jump.as_millis() as u64 };
        let grant = pair.sent.pop().unwrap();
        pair.deliver(grant);
        pair.tick();
        let (_, heartbeat) = pair.sent.pop().unwrap();
        pair.now = Now { time: right.time + LEASE / 5, unix_ms: right.unix_ms + 40 };
        pair.deliver((FOLLOWER, heartbeat));
        let view = followers.read();
        assert!(view.exchange.is_some_and(|it| it.theirs.unix_ms == right.unix_ms) && view.has_ended, "{jump:?}");
    }
}
