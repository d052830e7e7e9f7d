//! A busy client's *lanes*: one immediate link for each of a node's event loops, which carries the calls for that loop's
//! shards. No two loops then use one shard, and a call costs the node a fifth less.
//!
//! A node shows lanes in `ED.SHARDS` only while they would help. They are advice: any link to the leader will do. So a lane's
//! link is used only once it is open, and whatever lacks one goes to the node's first link, which is also lane 0.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::Router;
use super::link::{Awaited, LinkId};
use super::map::NodeId;

/// How often a client asks the nodes for which it has many calls.
const PERIOD: Duration = Duration::from_millis(500);
/// Lanes write [half as often](super::pace), so two of them add no packets. They need so many calls for their node in each
/// `batch_time`, or the second connection would gain nothing.
const CALLS_FOR_TWO_LANES: f32 = 4.0;
/// Each further lane adds packets, and needs so many more calls to pay for those.
const CALLS_FOR_ANOTHER_LANE: f32 = 16.0;
/// Lanes are kept down to this share of the calls that they need.
const KEPT_DOWN_TO: f32 = 0.7;
/// A node puts off a longer list. So many shards would not stay in its loops' caches anyway.
const MOST_SHARDS: usize = 256;

#[derive(Default)]
pub(super) struct Lanes {
    reviewed_at: Option<Instant>,
    /// By shard. The link may have closed, or lead to a former leader.
    links: Vec<Option<LinkId>>,
}

impl Router {
    /// The link of the shard's lane on `leader`, if that is ready for calls.
    pub(super) fn lane_link(&self, shard: u32, leader: NodeId) -> Option<LinkId> {
        let id = (*self.lanes.links.get(shard as usize)?)?;
        (id.node == leader && self.links.get(id)?.greeted).then_some(id)
    }

    /// Asks the nodes that get many calls for their lanes, and gives up those of the others.
    pub(super) fn review_lanes(&mut self, now: Instant) {
        let span = now - *self.lanes.reviewed_at.get_or_insert(now);
        if span < PERIOD {
            return;
        }
        self.lanes.reviewed_at = Some(now);
        let mut busy = BTreeMap::<NodeId, (usize, Vec<u32>)>::new();
        for (node, (calls, has_lanes)) in self.links.take_call_counts() {
            let calls = calls as f32 * self.options.batch_time.div_duration_f32(span);
            let spare = calls / if has_lanes { KEPT_DOWN_TO } else { 1.0 } - CALLS_FOR_TWO_LANES;
            if spare >= 0.0 && !self.map.is_suspect(node) {
                busy.insert(node, (2 + (spare / CALLS_FOR_ANOTHER_LANE) as usize, Vec::new()));
            } else if has_lanes {
                self.take_lanes(node, 0, &[], now);
            }
        }
        if busy.is_empty() {
            return;
        }
        for shard in 0..self.map.shard_count() as u32 {
            if let Some((_, shards)) = self.map.trusted_leader(shard).and_then(|leader| busy.get_mut(&leader)) {
                shards.push(shard);
            }
        }
        for (node, (most, shards)) in busy {
            match shards.len() {
                1..=MOST_SHARDS => self.immediate_link(node, now).ask(Awaited::Lanes { shards, most }),
                _ => self.take_lanes(node, 0, &[], now),
            }
        }
    }

    /// Replaces the lanes of `node` with those that it has `shown` for some shards, or with none if they are over the `most`.
    pub(super) fn take_lanes(&mut self, node: NodeId, most: usize, shown: &[(u32, usize)], now: Instant) {
        let count = shown.iter().map(|&(_, lane)| lane.saturating_add(1)).max().filter(|&count| count <= most);
        let links = self.links.open_lanes(node, self.map.address(node), count.unwrap_or(0), now);
        let by_shard = &mut self.lanes.links;
        by_shard.iter_mut().for_each(|link| _ = link.take_if(|link| link.node == node));
        if !links.is_empty() {
            by_shard.resize(self.map.shard_count(), None);
        }
        for &(shard, lane) in shown {
            if let Some((place, &link)) = by_shard.get_mut(shard as usize).zip(links.get(lane)) {
                *place = Some(link);
            }
        }
    }
}
