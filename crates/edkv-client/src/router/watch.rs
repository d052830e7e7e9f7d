//! The router's timers: call deadlines, silent nodes, and leader discovery.
//!
//! A paused or partitioned leader sends no error. So after a short silence the node becomes *suspect*. New calls then
//! stay queued, where their outcome cannot become unknown, and a *refresh* asks the shard's other replicas for the
//! current leader. The replicas learn of a new leader well before gossip reaches the other nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::Router;
use super::backoff::Backoff;
use super::link::{Link, LinkId};
use super::map::NodeId;
use super::queue::QueueId;
use crate::call::CallKind;

/// For this long, a shard with no leader is refreshed on every tick. An election should finish within this time.
const FAILOVER: Duration = Duration::from_millis(300);
/// A leader that refuses calls is probably handing over, and will then redirect them. A light client gives it this long
/// before it asks other nodes.
const HANDOVER: Duration = Duration::from_millis(30);
/// The most nodes that one tick queries, and the most that one tick dials. Each node is asked only about its own
/// shards, to keep replies short: a client that is busy parsing replies mistakes healthy nodes for silent, and then
/// asks even more.
const REFRESH_NODES: usize = 20;
/// The full lists of nodes and shards are long, so a refresh fetches them at most this often, unless a node is unknown.
const FULL_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// For each shard, this much time passes between two refreshes that list every shard. Otherwise, in a large cluster,
/// a failover would have every client ask for thousands of rows each second.
const LISTING_INTERVAL_PER_SHARD: Duration = Duration::from_millis(15);
/// The full lists are fetched this often even when nothing is wrong. Clients are not told when followers are replaced,
/// and a client that knew only the former followers would have no node to ask when the leader died.
const PERIODIC_REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// A silent former leader is abandoned after this many times `suspect_after`. A node that was merely slow would have
/// answered by then.
pub(super) const DEPOSED_TIMEOUT_FACTOR: u32 = 4;
/// How often a client looks for homes that do not lead their shards. A large node listens for longer than this before it leads.
const HOME_DIAL_INTERVAL: Duration = Duration::from_millis(500);
/// A link that has been idle for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

impl Router {
    pub(crate) fn tick(&mut self, now: Instant) {
        self.grow_if_drained(now);
        self.dial_absent_homes(now);
        self.forget_idle_shards();
        self.weight.tick(self.calls_numbered, now);
        let queues: Vec<_> = self.active.queues().filter(|&id| !self.queues[id].is_empty()).collect();
        for &id in &queues {
            if !self.weight.is_light() || id.kind() != CallKind::Immediate {
                self.queues[id].is_draining = false;
            } else if self.is_in_doubt(id.shard(), now) {
                self.queues[id].prepare_to_drain();
            }
            let queue = &mut self.queues[id];
            queue.wake(self.map.trusted_leader(id.shard()), now);
            queue.report_given_up(now);
            if queue.first_deadline().is_some_and(|deadline| deadline <= now) {
                queue.fail_expired(now, self.map.unreached_leader(id.shard()));
            }
        }
        for link in self.links.ids() {
            self.watch_link(link, now);
            self.review_stand_in(link, now);
        }
        for &id in &queues {
            self.give_up_deposed_leader(id, now);
            self.make_due(id, now);
        }
        self.refresh(now);
        self.refresh_periodically(now);
        self.review_lanes(now);
        self.fall_back_on_seeds(&queues, now);
        self.plan_next_tick(&queues, now);
    }

    /// Connects to a home before the lead returns there. Otherwise all clients would dial it at the handover, while their calls wait.
    fn dial_absent_homes(&mut self, now: Instant) {
        if now < *self.home_dial_at.get_or_insert_with(|| now + HOME_DIAL_INTERVAL.mul_f32(fastrand::f32())) {
            return;
        }
        self.home_dial_at = Some(now + HOME_DIAL_INTERVAL);
        let homes = BTreeSet::from_iter(self.active.shards().into_iter().filter_map(|it| self.map.absent_home(it)));
        for home in fastrand::choose_multiple(homes, REFRESH_NODES) {
            self.immediate_link(home, now);
        }
    }

    fn forget_idle_shards(&mut self) {
        self.active.retain(|shard| {
            let has_calls = QueueId::of_shard(shard).any(|id| !self.queues[id].is_empty());
            if !has_calls {
                self.refresh_backoffs[shard as usize] = Backoff::default();
            }
            has_calls
        });
    }

    pub(crate) fn retry(&mut self, now: Instant) {
        self.fast_retry = false;
        self.links.wake_holding(now);
        for id in std::mem::take(&mut self.backing_off) {
            if self.queues[id].wants_fast_retry() {
                self.queues[id].backing_off = false;
                self.dispatch(id, now);
            }
        }
    }

    fn watch_link(&mut self, id: LinkId, now: Instant) {
        let Some(link) = self.links.get(id) else { return };
        let (silence, idleness) = (link.silence(now), link.idleness(now));
        // Only immediate links count. Silence on a waiting link may just mean that the shard is slow to commit.
        if link.kind == CallKind::Immediate && !link.is_optional() && silence > self.options.suspect_after {
            self.map.set_suspect(id.node, true);
        }
        if silence > self.options.reply_timeout || idleness > IDLE_TIMEOUT {
            self.close(id, "the node fell silent", now);
        }
    }

    /// Closes the link to a silent former leader, whose outstanding replies keep the queue from using the new leader.
    /// A leader that is cut off from its followers is silent only where it withholds replies, and so is not suspect.
    fn give_up_deposed_leader(&mut self, queue: QueueId, now: Instant) {
        if let Some(link) = self.queues[queue].link()
            && (self.map.is_suspect(link.node) || queue.kind() == CallKind::Withheld)
            && self.map.trusted_leader(queue.shard()).is_some_and(|leader| leader != link.node)
            && self.silence(link, now) > DEPOSED_TIMEOUT_FACTOR * self.options.suspect_after
        {
            self.close(link, "the node fell silent, and another has taken over", now);
        }
    }

    fn silence(&self, link: LinkId, now: Instant) -> Duration {
        self.links.get(link).map_or(Duration::ZERO, |link| link.silence(now))
    }

    /// Whether the shard has calls that are making no progress.
    pub(super) fn is_in_doubt(&self, shard: u32, now: Instant) -> bool {
        QueueId::of_shard(shard).any(|id| {
            let queue = &self.queues[id];
            let silent = || queue.link().is_some_and(|link| self.silence(link, now) > self.options.suspect_after);
            !queue.is_empty() && (queue.was_refused() || self.map.trusted_leader(shard).is_none() || silent())
        })
    }

    fn refresh(&mut self, now: Instant) {
        self.shards_listed_at.get_or_insert(now);
        self.sampling.tick(self.calls_numbered, now);
        let nodes_to_ask = self.nodes_to_ask(now);
        let Some(&any_node) = fastrand::choice(nodes_to_ask.keys()) else { return };
        if self.map.lacks_a_node || self.fully_refreshed_at.is_none_or(|at| now - at >= FULL_REFRESH_INTERVAL) {
            self.fully_refreshed_at = Some(now);
            let doubted: BTreeSet<_> = nodes_to_ask.values().flatten().copied().collect();
            let needs_list = self.map.lacks_a_node || doubted.iter().any(|&shard| self.is_unexplained(shard, now));
            let lists_shards = needs_list && self.may_list_every_shard(now);
            let shards = (!lists_shards).then(|| self.sampling.shards(Vec::from_iter(doubted)));
            // Ask a random node too, in case the shard has moved off all the replicas that the client knows.
            for node in [any_node, self.map.random_node()] {
                self.immediate_link(node, now).refresh(true, shards.clone());
            }
        }
        // A suspect node with no link is only dialled, not queried: answering the greeting clears the suspicion.
        let is_unlinked = |node| self.map.is_suspect(node) && !self.links.has_immediate_link(node);
        let (unlinked, others): (Vec<_>, Vec<_>) = nodes_to_ask.into_iter().partition(|&(node, _)| is_unlinked(node));
        for (node, shards) in fastrand::choose_multiple(unlinked, REFRESH_NODES) {
            shards.iter().for_each(|&shard| self.refresh_backoffs[shard as usize].note_attempt(now));
            self.immediate_link(node, now);
        }
        let askable: Vec<_> = others.into_iter().filter(|&(node, _)| !self.links.is_refreshing(node)).collect();
        let count = REFRESH_NODES.min(self.sampling.nodes(askable.len()));
        for (node, shards) in fastrand::choose_multiple(askable, count) {
            let shards = self.sampling.shards(shards);
            shards.iter().for_each(|&shard| self.refresh_backoffs[shard as usize].note_attempt(now));
            self.immediate_link(node, now).refresh(false, Some(shards));
        }
    }

    /// Whether a stalled shard's trouble may be more than a silent leader, such as a change of the slots.
    fn is_unexplained(&self, shard: u32, now: Instant) -> bool {
        self.map.suspect_leader(shard).is_none() || self.refresh_backoffs[shard as usize].age(now) >= FAILOVER
    }

    fn may_list_every_shard(&mut self, now: Instant) -> bool {
        let interval = LISTING_INTERVAL_PER_SHARD * self.map.shard_count() as u32;
        let is_due = self.shards_listed_at.take_if(|&mut at| now - at >= interval).is_some();
        self.shards_listed_at.get_or_insert(now);
        is_due
    }

    /// Asks a follower of `shard` who leads it. This is for a connection that is not the router's, and so is not watched.
    pub(crate) fn ask_follower_of(&mut self, shard: u32, is_for_whole_map: bool, now: Instant) {
        let leader = self.map.trusted_leader(shard);
        let followers = Vec::from_iter(self.map.nodes_to_ask(shard).filter(|&node| Some(node) != leader));
        let node = fastrand::choice(followers).unwrap_or_else(|| self.map.random_node());
        self.immediate_link(node, now).refresh(is_for_whole_map, (!is_for_whole_map).then(|| vec![shard]));
    }

    fn refresh_periodically(&mut self, now: Instant) {
        if now >= *self.periodic_refresh_at.get_or_insert(now + PERIODIC_REFRESH_INTERVAL)
            && let Some(link) = fastrand::choice(self.links.ids())
        {
            self.periodic_refresh_at = Some(now + PERIODIC_REFRESH_INTERVAL);
            self.immediate_link(link.node, now).refresh(true, None);
        }
    }

    /// Queries the seeds again, in case every known node has been replaced, or is partitioned from the replacements.
    /// This waits longer than a failover takes, so that a failover does not send every client to the seeds.
    fn fall_back_on_seeds(&mut self, queues: &[QueueId], now: Instant) {
        let stuck_since = |id: QueueId| {
            let queue = &mut self.queues[id];
            (!queue.is_empty()).then(|| *queue.stuck_since.get_or_insert(now))
        };
        // A leader that another replica still follows is slow or out of reach. Seeds could add nothing but load.
        let is_lost = |id: &QueueId| self.map.unreached_leader(id.shard()).is_none();
        let stuck_since = queues.iter().copied().filter(is_lost).filter_map(stuck_since).min();
        if stuck_since.is_some_and(|since| now - since >= FULL_REFRESH_INTERVAL) {
            self.ask_seeds(now);
        }
    }

    fn ask_seeds(&mut self, now: Instant) {
        if self.seeds_asked_at.is_none_or(|asked_at| now - asked_at >= FULL_REFRESH_INTERVAL) {
            (self.seeds_asked_at, self.needs_seeds) = (Some(now), true);
        }
    }

    /// The nodes to query, each with its shards that are making no progress and whose backoff has elapsed.
    fn nodes_to_ask(&mut self, now: Instant) -> BTreeMap<NodeId, Vec<u32>> {
        let mut nodes_to_ask = BTreeMap::<_, Vec<_>>::new();
        for shard in self.active.shards() {
            if self.weight.is_light() && QueueId::of_shard(shard).any(|id| self.queues[id].was_refused()) {
                self.refresh_backoffs[shard as usize].begin_after(HANDOVER, now);
            }
            let backoff = self.refresh_backoffs[shard as usize];
            if !self.is_in_doubt(shard, now) {
                self.refresh_backoffs[shard as usize] = Backoff::default();
            } else if backoff.is_over(now) || (backoff.age(now) < FAILOVER && self.map.trusted_leader(shard).is_none())
            {
                self.map.nodes_to_ask(shard).for_each(|node| nodes_to_ask.entry(node).or_default().push(shard));
            }
        }
        nodes_to_ask
    }

    pub(super) fn immediate_link(&mut self, node: NodeId, now: Instant) -> &mut Link {
        let link = self.links.choose(node, self.map.address(node), CallKind::Immediate, now);
        self.links.get_mut(link).expect("it was just chosen")
    }
}

#[cfg(test)]
pub(super) mod tests {
    use edkv_wire::resp::Writer;
    use edkv_wire::{NodeInfo, ShardInfo};
    use tokio::sync::oneshot;

    use super::*;
    use crate::Options;
    use crate::call::{Access, Call, Request, Shape};
    use crate::router::Map;
    use crate::router::ticks::{RETRY, TICK};

    const SHARDS: u32 = 1024;

    #[test]
    fn a_new_shard_is_taken_on_once_no_call_could_be_overtaken() {
        let now = Instant::now();
        let mut router = with_a_get_for_each(2, now);
        let mut rows = router.map.shards();
        rows.push(ShardInfo { shard: 2, slots: 0..=99, ..rows[1].clone() });
        rows[0].slots = 100..=*rows[0].slots.end();
        let [old, new] = [0, 2].map(|shard| QueueId::new(shard, CallKind::Immediate));
        let in_flight = router.queues[old].next_to_send().unwrap();
        let request = Request::new(&[b"GET", edkv_wire::key_in(&(0..=99)).as_bytes()], Shape::Any, Access::Read);
        router.submit(Call::new(request, 0, now + TICK, oneshot::channel().0, None), now);
        router.learn_shards(rows.clone(), None, None, now);
        assert_eq!((router.map.shard_count(), router.map.slots.shard_of(0)), (2, 0));
        assert!(!router.queues[old].can_send());

        router.queues[old].answered(in_flight, Err(crate::Error::rejected("any answer will do".to_owned())));
        router.grow_if_drained(now);
        assert!(router.queues[old].is_empty() && router.queues[new].can_send());
        assert_eq!([0, 100, 16_383].map(|slot| router.map.slots.shard_of(slot)), [2, 0, 1]);
        assert!(router.map.shards().iter().map(|row| &row.slots).eq(rows.iter().map(|row| &row.slots)));
        assert!(!router.is_in_doubt(2, now));
    }

    #[test]
    fn only_a_list_under_a_new_id_undoes_a_split_and_the_calls_of_both_halves_then_keep_their_order() {
        let now = Instant::now();
        let mut router = with_a_get_for_each(2, now);
        let request = Request::new(&[b"GET", edkv_wire::key_in(&(0..=99)).as_bytes()], Shape::Any, Access::Read);
        router.submit(Call::new(request, 0, now + TICK, oneshot::channel().0, None), now);
        let whole = vec![ShardInfo { slots: 0..=16_383, ..router.map.shards().remove(0) }];
        router.learn_shards(whole.clone(), None, None, now);
        router.accept_ids(&[7]).unwrap();
        router.learn_shards(whole.clone(), None, None, now);
        assert!(router.map.shard_count() == 2 && router.may_misnumber());

        router.learn_shards(whole, None, Some(7), now);
        assert!(router.map.shards().len() == 1 && !router.may_misnumber());
        let queue = &mut router.queues[QueueId::new(0, CallKind::Immediate)];
        let calls = std::iter::from_fn(|| queue.next_to_send()).map(|call| (call.shard, call.number));
        assert_eq!(Vec::from_iter(calls), [(0, 1), (0, 2), (0, 3)]);
    }

    /// A router in which each shard has its own node and one queued get.
    pub(in crate::router) fn with_a_get_for_each(shards: u32, now: Instant) -> Router {
        let name = |number: u32| format!("n{number}");
        let node = |number| NodeInfo { id: name(number), zone: "a".into(), address: name(number), replica: None };
        let slots = edkv_wire::SlotMap::even(shards);
        let shard = |shard| {
            let (leader, replicas) = (Some(name(shard)), vec![name(shard)]);
            ShardInfo { shard, slots: slots.slots_of(shard), epoch: 1, leader, home_zone: "a".into(), replicas }
        };
        let map = Map::new((0..shards).map(node).collect(), (0..shards).map(shard).collect()).unwrap();
        let mut router = Router::new(map, Options::default(), 1);
        for shard in 0..shards {
            let request = Request::new(&[b"ED.GET", b"key"], Shape::Pair, Access::Read);
            let (deadline, caller) = (now + IDLE_TIMEOUT, oneshot::channel().0);
            router.submit(Call::new(request, shard, deadline, caller, None), now);
        }
        router
    }

    fn after_losing_every_node(now: Instant) -> Router {
        let mut router = with_a_get_for_each(SHARDS, now);
        router.take_dials().iter().for_each(|dial| router.close(dial.link, "refused", now));
        router
    }

    #[test]
    fn a_shard_that_has_refused_for_a_second_is_asked_ten_times_in_the_next() {
        let mut now = Instant::now();
        let mut router = with_a_get_for_each(1, now);
        let link = router.take_dials()[0].link;
        router.greeted(link, now);
        let mut refuse_for_a_second = || {
            let mut sent = Vec::new();
            for _ in 0..200 {
                now += TICK;
                router.tick(now);
                router.take_requests(link, Some(&mut sent), now);
                let refusals = b"-TRYAGAIN no lease\r\n".repeat(router.links.get(link).unwrap().awaited.len());
                router.receive(link, &refusals, now).unwrap();
            }
            String::from_utf8(sent).unwrap()
        };
        refuse_for_a_second();
        let sent = refuse_for_a_second();
        assert_eq!(sent.matches("ED.GET").count(), 10);
        assert!((9..=11).contains(&sent.matches("ED.SHARDS").count()), "{sent}");
    }

    #[test]
    fn a_dead_leader_is_asked_after_at_every_tick_until_an_election_is_overdue() {
        let mut now = Instant::now();
        let mut router = with_a_get_for_each(1, now);
        let mut dials_in = |span: Duration| {
            let ticks = (0..span.div_duration_f32(TICK).round() as u32).filter(|_| {
                now += TICK;
                router.tick(now);
                router.take_dials().iter().map(|dial| router.close(dial.link, "refused", now)).count() > 0
            });
            ticks.count()
        };
        assert_eq!(dials_in(FAILOVER), 60);
        dials_in(Duration::from_secs(1));
        assert_eq!(dials_in(Duration::from_secs(1)), 11, "ten refreshes, and one for the lists");
    }

    #[test]
    fn a_call_is_not_sent_again_after_its_deadline_even_between_two_ticks() {
        let now = Instant::now();
        let (mut router, mut sent) = (with_a_get_for_each(1, now), Vec::new());
        let link = router.take_dials()[0].link;
        router.greeted(link, now);
        router.take_requests(link, Some(&mut sent), now);
        let late = now + IDLE_TIMEOUT;
        router.receive(link, b"-TIMEOUT no verdict\r\n", late).unwrap();
        router.take_requests(link, Some(&mut sent), late);
        assert_eq!(String::from_utf8(sent).unwrap().matches("ED.GET").count(), 1);
    }

    #[test]
    fn a_client_that_meets_no_trouble_still_hears_of_its_leaders_new_followers() {
        let (mut now, mut replies) = (Instant::now(), Writer::default());
        let mut router = with_a_get_for_each(1, now);
        let link = router.take_dials()[0].link;
        router.greeted(link, now);
        router.take_requests(link, Some(&mut Vec::new()), now);
        router.receive(link, b"*2\r\n$-1\r\n$7\r\nf-0-1-1\r\n", now).unwrap();
        router.tick(now);

        now += PERIODIC_REFRESH_INTERVAL;
        router.tick(now);
        router.take_requests(link, Some(&mut Vec::new()), now);
        replies.array(0);
        replies.array(1);
        NodeInfo { id: "new".into(), zone: "b".into(), address: "new".into(), replica: None }.encode(&mut replies);
        replies.array(1);
        ShardInfo { replicas: vec!["n0".into(), "new".into()], ..router.map.shards().remove(0) }.encode(&mut replies);
        router.receive(link, replies.as_bytes(), now).expect("it has asked for both lists");
        assert!(router.map.nodes_to_ask(0).any(|node| router.map.address(node) == "new"));
    }

    #[test]
    fn a_client_that_has_been_idle_begins_the_next_outage_with_short_pauses() {
        let mut now = Instant::now();
        let mut router = with_a_get_for_each(1, now);
        router.refresh_backoffs[0].note_attempt(now);
        now += IDLE_TIMEOUT;
        // The get times out, and then the ticks stop.
        router.tick(now);
        assert_eq!(router.next_tick(), None);
        router.refresh_backoffs[0].note_attempt(now);
        assert!(router.refresh_backoffs[0].is_over(now + TICK));
    }

    #[test]
    fn a_tick_visits_and_asks_about_only_the_shards_that_have_calls() {
        let (now, mut sent) = (Instant::now(), Vec::new());
        let mut router = with_a_get_for_each(SHARDS, now);
        let links: Vec<_> = router.take_dials().iter().map(|dial| dial.link).collect();
        for (shard, &link) in links.iter().enumerate() {
            router.greeted(link, now);
            router.take_requests(link, Some(&mut Vec::new()), now);
            let reply = if shard == 7 { "-TRYAGAIN no lease\r\n" } else { "*2\r\n$-1\r\n$7\r\nf-0-1-1\r\n" };
            router.receive(link, reply.as_bytes(), now).unwrap();
        }
        router.tick(now + TICK);
        assert_eq!(router.active.shards(), [7]);
        router.take_requests(links[7], Some(&mut sent), now + TICK);
        assert!(String::from_utf8(sent).unwrap().contains("*2\r\n$9\r\nED.SHARDS\r\n$1\r\n7\r\n"));
    }

    #[test]
    fn a_redirection_to_a_node_that_was_down_dials_it_at_once() {
        let now = Instant::now();
        let mut router = with_a_get_for_each(2, now);
        let dials = router.take_dials();
        router.close(dials[1].link, "refused", now);
        router.greeted(dials[0].link, now);
        router.take_requests(dials[0].link, Some(&mut Vec::new()), now);
        router.receive(dials[0].link, b"-MOVED 0 n1\r\n", now).unwrap();
        assert!(router.take_dials().iter().map(|dial| &dial.address).eq(["n1"]));
    }

    #[test]
    fn seeds_are_not_asked_after_a_silent_leader_that_a_replica_vouches_for() {
        let asks_seeds = |leader: Option<&str>| {
            let now = Instant::now();
            let mut router = with_a_get_for_each(2, now);
            let replica = router.take_dials()[1].link;
            router.greeted(replica, now);
            router.take_requests(replica, Some(&mut Vec::new()), now);
            router.receive(replica, b"*2\r\n$-1\r\n$7\r\nf-0-1-1\r\n", now).unwrap();
            router.tick(now + FAILOVER);
            let (leader, replicas) = (leader.map(String::from), vec!["n0".into(), "n1".into()]);
            let row = ShardInfo { leader, replicas, ..router.map.shards().remove(0) };
            router.learn_shards(vec![row], Some(replica.node), None, now + FAILOVER);
            router.tick(now + FAILOVER + FULL_REFRESH_INTERVAL);
            router.take_need_for_seeds()
        };
        assert_eq!([Some("n0"), None].map(asks_seeds), [false, true]);
    }

    /// Makes a get in each millisecond of `span`, and ticks when the router asks to. Returns the times of the ticks.
    fn ticks_in(span: u64, is_answered: bool) -> Vec<u64> {
        let start = Instant::now();
        let mut router = with_a_get_for_each(1, start);
        let link = router.take_dials()[0].link;
        router.greeted(link, start);
        let ticks = (0..span).filter(|&millis| {
            let now = start + Duration::from_millis(millis);
            let request = Request::new(&[b"ED.GET", b"key"], Shape::Pair, Access::Read);
            router.submit(Call::new(request, 0, now + IDLE_TIMEOUT, oneshot::channel().0, None), now);
            router.take_requests(link, Some(&mut Vec::new()), now);
            let ticks = router.next_tick().unwrap() <= now;
            ticks.then(|| router.tick(now + Duration::from_micros(1)));
            let replies = b"*2\r\n$-1\r\n$7\r\nf-0-1-1\r\n".repeat(router.links.get(link).unwrap().awaited.len());
            is_answered.then(|| router.receive(link, &replies, now).unwrap());
            ticks
        });
        ticks.collect()
    }

    #[test]
    fn a_client_that_meets_no_trouble_ticks_only_when_a_node_could_be_suspect() {
        assert_eq!(ticks_in(200, true), [50, 100, 150]);
    }

    #[test]
    fn a_silent_leader_is_suspected_on_time_and_asked_after_often_only_once_its_lease_may_be_over() {
        let (early, late): (Vec<_>, Vec<_>) = ticks_in(230, false).into_iter().partition(|&millis| millis < 200);
        assert!(early[0] == 50 && early.len() <= 9, "{early:?}");
        assert!(late[0] <= 205 && late.len() >= 5, "{late:?}");
    }

    #[test]
    fn a_call_that_a_busy_link_holds_is_sent_at_the_next_fast_retry() {
        let mut now = Instant::now();
        let mut router = with_a_get_for_each(1, now);
        let dial = router.take_dials().remove(0);
        router.greeted(dial.link, now);
        let answer_all = |router: &mut Router, now| {
            let replies = b"*2\r\n$-1\r\n$7\r\nf-0-1-1\r\n".repeat(router.links.get(dial.link).unwrap().awaited.len());
            router.receive(dial.link, &replies, now).unwrap()
        };
        let is_woken = || std::pin::pin!(dial.wakeup.notified()).enable();
        let was_held = (0..1000).any(|_| {
            now += Duration::from_micros(50);
            for _ in 0..4 {
                let request = Request::new(&[b"ED.GET", b"key"], Shape::Pair, Access::Read);
                router.submit(Call::new(request, 0, now + IDLE_TIMEOUT, oneshot::channel().0, None), now);
            }
            assert!(is_woken());
            router.take_requests(dial.link, Some(&mut Vec::new()), now);
            answer_all(&mut router, now) == 0
        });
        assert!(was_held && router.wants_fast_retry() && !is_woken());
        router.retry(now + RETRY);
        assert!(is_woken());
        router.take_requests(dial.link, Some(&mut Vec::new()), now + RETRY);
        assert!(answer_all(&mut router, now + RETRY) > 0 && !router.wants_fast_retry());
    }

    #[test]
    fn a_client_finds_a_thousand_nodes_that_are_back_without_asking_each_for_every_shard() {
        let mut now = Instant::now();
        let (mut router, mut sent) = (after_losing_every_node(now), Vec::new());
        let refreshes = (SHARDS as usize).div_ceil(REFRESH_NODES);
        for _ in 0..refreshes {
            now += TICK;
            router.tick(now);
            for dial in router.take_dials() {
                router.greeted(dial.link, now);
                router.take_requests(dial.link, Some(&mut sent), now);
            }
        }
        let count = |command| String::from_utf8_lossy(&sent).matches(command).count();
        assert_eq!(count("ED.GET"), SHARDS as usize);
        assert!(count("ED.SHARDS") <= 2 * refreshes, "{} lists of shards were asked for", count("ED.SHARDS"));
    }
}
