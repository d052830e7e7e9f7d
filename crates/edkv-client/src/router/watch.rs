//! All that takes time to notice: late calls, silent nodes, and leaders that have moved without a word.
//!
//! A paused or cut-off leader sends no error. So after a short silence its node becomes *suspect*: new calls stay in
//! line, where they cannot become unknown, and a *survey* asks the shard's other replicas who leads it now.
//! They know at first hand, well before the gossip has told any other node.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::Router;
use super::backoff::Backoff;
use super::line::LineId;
use super::link::{Link, LinkId};
use super::map::NodeId;
use crate::call::CallKind;

/// How often the router looks, while it has any calls. No call that can be sent waits for a tick.
pub(crate) const TICK: Duration = Duration::from_millis(5);
/// How soon a line tries again after its first refusals. A whole handover takes only two or three ticks.
pub(crate) const RETRY: Duration = Duration::from_millis(1);
/// For so long, a shard with no leader is asked about at every tick. An election is due within that time.
const FAILOVER: Duration = Duration::from_millis(300);
/// The most nodes that one tick asks, and the most that it dials. Each is asked only about its own shards: a client
/// that is busy reading answers takes healthy nodes for silent, and then asks all the more.
const SURVEY_NODES: usize = 20;
/// The lists of all nodes and shards are long, so unless a node is missing a survey asks for them at most this often.
const FULL_SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// They are asked for this often in any case. Followers are replaced without a word to any client, and one that knew of
/// none of the new ones would have nobody to ask when the leader died.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// A deposed leader is given up after this many times `suspect_after`. One that is merely slow would answer.
const DEPOSED_PATIENCE: u32 = 4;
/// A link that has had nothing to do for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

impl Router {
    pub(crate) fn tick(&mut self, now: Instant) {
        for id in LineId::all(self.map.shard_count()) {
            let line = &mut self.lines[id];
            line.wake(self.map.trusted_leader(id.shard()), now);
            line.fail_queued(|call| call.deadline <= now, self.map.unreached_leader(id.shard()));
        }
        for link in self.links.ids() {
            self.watch_link(link, now);
        }
        for line in LineId::all(self.map.shard_count()) {
            self.give_up_deposed_leader(line, now);
        }
        self.dispatch_all(now);
        self.survey(now);
        self.refresh(now);
        self.fall_back_on_seeds(now);
        self.busy = self.lines.iter().any(|line| !line.is_empty());
    }

    pub(crate) fn retry(&mut self, now: Instant) {
        self.hopeful = false;
        for id in LineId::all(self.map.shard_count()) {
            if self.lines[id].is_hopeful() {
                self.lines[id].resting = false;
                self.dispatch(id, now);
            }
        }
    }

    fn watch_link(&mut self, id: LinkId, now: Instant) {
        let Some(link) = self.links.get(id) else { return };
        let (silence, idleness) = (link.silence(now), link.idleness(now));
        // Silence on a waiting link may only mean that its shard is slow to commit.
        if link.kind == CallKind::Prompt && silence > self.options.suspect_after {
            self.map.set_suspect(id.node, true);
        }
        if silence > self.options.reply_timeout || idleness > IDLE_TIMEOUT {
            self.close(id, "the node fell silent", now);
        }
    }

    /// The replies that a silent old leader owes keep a line from turning to the new one.
    fn give_up_deposed_leader(&mut self, line: LineId, now: Instant) {
        if let Some(link) = self.lines[line].link()
            && self.map.is_suspect(link.node)
            && self.map.trusted_leader(line.shard()).is_some()
            && self.silence(link, now) > DEPOSED_PATIENCE * self.options.suspect_after
        {
            self.close(link, "the node fell silent, and another has taken over", now);
        }
    }

    fn silence(&self, link: LinkId, now: Instant) -> Duration {
        self.links.get(link).map_or(Duration::ZERO, |link| link.silence(now))
    }

    /// Whether the shard's calls are getting nowhere.
    pub(super) fn is_in_doubt(&self, shard: u32, now: Instant) -> bool {
        LineId::of_shard(shard).any(|id| {
            let line = &self.lines[id];
            let silent = || line.link().is_some_and(|link| self.silence(link, now) > self.options.suspect_after);
            !line.is_empty() && (line.is_troubled() || self.map.trusted_leader(shard).is_none() || silent())
        })
    }

    fn survey(&mut self, now: Instant) {
        let informants = self.informants(now);
        let Some(&any_informant) = fastrand::choice(informants.keys()) else { return };
        if self.map.lacks_a_node || self.fully_surveyed_at.is_none_or(|at| now - at >= FULL_SURVEY_INTERVAL) {
            self.fully_surveyed_at = Some(now);
            // In case the shard has left all the nodes that the client knew it to be on.
            for node in [any_informant, self.map.random_node()] {
                self.prompt_link(node, now).survey(None);
            }
        }
        // A suspect that has come back clears itself by answering a greeting, and needs no question.
        let is_unlinked = |node| self.map.is_suspect(node) && !self.links.has_prompt_link(node);
        let (unlinked, others): (Vec<_>, Vec<_>) = informants.into_iter().partition(|&(node, _)| is_unlinked(node));
        for (node, shards) in fastrand::choose_multiple(unlinked, SURVEY_NODES) {
            shards.iter().for_each(|&shard| self.survey_backoffs[shard as usize].note_attempt(now));
            self.prompt_link(node, now);
        }
        let askable = others.into_iter().filter(|&(node, _)| !self.links.is_surveying(node));
        for (node, shards) in fastrand::choose_multiple(askable, SURVEY_NODES) {
            shards.iter().for_each(|&shard| self.survey_backoffs[shard as usize].note_attempt(now));
            self.prompt_link(node, now).survey(Some(shards));
        }
    }

    fn refresh(&mut self, now: Instant) {
        if now >= *self.refresh_at.get_or_insert(now + REFRESH_INTERVAL)
            && let Some(link) = fastrand::choice(self.links.ids())
        {
            self.refresh_at = Some(now + REFRESH_INTERVAL);
            self.prompt_link(link.node, now).survey(None);
        }
    }

    /// Every node that the client knows may have been replaced, or be partitioned from those that replaced the rest. A
    /// failover is over before this happens, so the seeds are spared a visit from every client then.
    fn fall_back_on_seeds(&mut self, now: Instant) {
        let is_long_ago = |time: Instant| now - time >= FULL_SURVEY_INTERVAL;
        let waiting = self.lines.iter_mut().filter(|line| !line.is_empty());
        let stuck_since = waiting.map(|line| *line.stuck_since.get_or_insert(now)).min();
        if stuck_since.is_some_and(is_long_ago) && self.seeds_asked_at.is_none_or(is_long_ago) {
            (self.seeds_asked_at, self.needs_seeds) = (Some(now), true);
        }
    }

    /// The nodes to ask, each with those of its shards that are in doubt and have not been asked about lately.
    fn informants(&mut self, now: Instant) -> BTreeMap<NodeId, Vec<u32>> {
        let mut informants = BTreeMap::<_, Vec<_>>::new();
        for shard in 0..self.map.shard_count() as u32 {
            let backoff = self.survey_backoffs[shard as usize];
            if !self.is_in_doubt(shard, now) {
                self.survey_backoffs[shard as usize] = Backoff::default();
            } else if backoff.is_over(now) || (backoff.age(now) < FAILOVER && self.map.trusted_leader(shard).is_none())
            {
                self.map.informants(shard).for_each(|node| informants.entry(node).or_default().push(shard));
            }
        }
        informants
    }

    fn prompt_link(&mut self, node: NodeId, now: Instant) -> &mut Link {
        let link = self.links.choose(node, self.map.address(node), CallKind::Prompt, now);
        self.links.get_mut(link).expect("it was just chosen")
    }
}

#[cfg(test)]
mod tests {
    use edkv_wire::resp::Writer;
    use edkv_wire::{NodeInfo, ShardInfo};
    use tokio::sync::oneshot;

    use super::*;
    use crate::Options;
    use crate::call::{Call, Request, Shape};
    use crate::router::Map;

    const SHARDS: u32 = 1024;

    /// Each shard has a node of its own, and a get that waits for it.
    fn with_a_get_for_each(shards: u32, now: Instant) -> Router {
        let name = |number: u32| format!("n{number}");
        let node = |number| NodeInfo { id: name(number), zone: "a".into(), address: name(number) };
        let shard = |shard| {
            let (leader, replicas) = (Some(name(shard)), vec![name(shard)]);
            ShardInfo { shard, slots: 0..=0, epoch: 1, leader, home_zone: "a".into(), replicas }
        };
        let map = Map::new((0..shards).map(node).collect(), (0..shards).map(shard).collect()).unwrap();
        let mut router = Router::new(map, Options::default());
        for shard in 0..shards {
            let request = Request::new(&[b"ED.GET", b"key"], Shape::Value, CallKind::Prompt);
            let (deadline, caller) = (now + IDLE_TIMEOUT, oneshot::channel().0);
            router.submit(Call { request, shard, deadline, caller, ticket: None }, now);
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
        assert_eq!(dials_in(Duration::from_secs(1)), 11, "ten surveys, and one for the lists");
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

        now += REFRESH_INTERVAL;
        router.tick(now);
        router.take_requests(link, Some(&mut Vec::new()), now);
        replies.array(1);
        NodeInfo { id: "new".into(), zone: "b".into(), address: "new".into() }.encode(&mut replies);
        replies.array(1);
        ShardInfo { replicas: vec!["n0".into(), "new".into()], ..router.map.shards().remove(0) }.encode(&mut replies);
        router.receive(link, replies.as_bytes(), now).expect("it has asked for both lists");
        assert!(router.map.informants(0).any(|node| router.map.address(node) == "new"));
    }

    #[test]
    fn a_client_that_has_been_idle_begins_the_next_outage_with_short_pauses() {
        let mut now = Instant::now();
        let mut router = with_a_get_for_each(1, now);
        router.survey_backoffs[0].note_attempt(now);
        now += IDLE_TIMEOUT;
        // The get runs out of time, and then the ticks stop.
        router.tick(now);
        assert!(!router.is_busy());
        router.survey_backoffs[0].note_attempt(now);
        assert!(router.survey_backoffs[0].is_over(now + TICK));
    }

    #[test]
    fn a_client_finds_a_thousand_nodes_that_are_back_without_asking_each_for_every_shard() {
        let mut now = Instant::now();
        let (mut router, mut sent) = (after_losing_every_node(now), Vec::new());
        let surveys = (SHARDS as usize).div_ceil(SURVEY_NODES);
        for _ in 0..surveys {
            now += TICK;
            router.tick(now);
            for dial in router.take_dials() {
                router.greeted(dial.link, now);
                router.take_requests(dial.link, Some(&mut sent), now);
            }
        }
        let count = |command| String::from_utf8_lossy(&sent).matches(command).count();
        assert_eq!(count("ED.GET"), SHARDS as usize);
        assert!(count("ED.SHARDS") <= 2 * surveys, "{} lists of shards were asked for", count("ED.SHARDS"));
    }
}
