//! All that takes time to notice: late calls, silent nodes, and leaders that have moved without a word.
//!
//! A paused or cut-off leader sends no error. So after a short silence its node becomes *suspect*: new calls stay in
//! line, where they cannot become unknown, and a *survey* asks the shard's other replicas who leads it now.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::Router;
use super::line::LineId;
use super::link::LinkId;
use crate::call::Lane;

/// How often the router looks, while it has any calls. No call that can be sent waits for a tick.
pub(crate) const TICK: Duration = Duration::from_millis(5);
/// The least time between two surveys.
const SURVEY_INTERVAL: Duration = Duration::from_millis(15);
/// The most nodes that one survey asks.
const SURVEY_NODES: usize = 8;
/// The list of nodes is long and rarely changes, so unless one is missing a survey asks for it at most this often.
const NODE_LIST_INTERVAL: Duration = Duration::from_secs(1);
/// A deposed leader is given up after this many times `suspect_after`. One that is merely slow would answer.
const DEPOSED_PATIENCE: u32 = 4;
/// A link that has had nothing to do for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

impl Router {
    pub(crate) fn tick(&mut self, now: Instant) {
        for line in &mut self.lines {
            line.resting = false;
            line.fail_queued(|call| call.deadline <= now, None);
        }
        for link in self.links.ids() {
            self.watch_link(link, now);
        }
        for line in LineId::all(self.map.shard_count()) {
            self.give_up_deposed_leader(line, now);
        }
        self.dispatch_all(now);
        self.survey(now);
        self.busy = self.lines.iter().any(|line| !line.is_empty());
    }

    fn watch_link(&mut self, id: LinkId, now: Instant) {
        let Some(link) = self.links.get(id) else { return };
        let (silence, idleness) = (link.silence(now), link.idleness(now));
        // Silence on a waiting link may only mean that its shard is slow to commit.
        if link.lane == Lane::Prompt && silence > self.options.suspect_after {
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

    /// The shards whose calls are getting nowhere.
    pub(super) fn shards_in_doubt(&self, now: Instant) -> BTreeSet<u32> {
        let stuck = |&id: &LineId| {
            let line = &self.lines[id];
            let silent = || line.link().is_some_and(|link| self.silence(link, now) > self.options.suspect_after);
            !line.is_empty() && (line.is_troubled() || self.map.trusted_leader(id.shard()).is_none() || silent())
        };
        LineId::all(self.map.shard_count()).filter(stuck).map(LineId::shard).collect()
    }

    fn survey(&mut self, now: Instant) {
        let elapsed = |since: Option<Instant>, interval| since.is_none_or(|since| now - since >= interval);
        if !elapsed(self.surveyed_at, SURVEY_INTERVAL) {
            return;
        }
        let in_doubt = self.shards_in_doubt(now);
        if in_doubt.is_empty() {
            return;
        }
        self.surveyed_at = Some(now);
        let with_nodes = self.map.lacks_a_node || elapsed(self.nodes_asked_at, NODE_LIST_INTERVAL);
        let informants: BTreeSet<_> = in_doubt.into_iter().flat_map(|shard| self.map.informants(shard)).collect();
        let mut asked = fastrand::choose_multiple(informants, SURVEY_NODES);
        if with_nodes {
            self.nodes_asked_at = Some(now);
            // In case the shard has left all the nodes that the client knew it to be on.
            asked.push(self.map.random_node());
        }
        for node in asked {
            let link = self.links.choose(node, self.map.address(node), Lane::Prompt, now);
            self.links.get_mut(link).expect("it was just chosen").survey(with_nodes);
        }
    }
}
