//! The replies to `ED.SHARDS` and `ED.NODES`: each shard's leader and replicas, and each node's address.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::resp::{Reply, Writer};

/// One row of `ED.SHARDS`: a shard, as far as the answering node knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardInfo {
    /// The shard's number.
    pub shard: u32,
    /// The slots that the shard owns.
    pub slots: RangeInclusive<u16>,
    /// The latest known epoch, or 0. Of two rows for one shard, the row with the higher epoch is newer.
    pub epoch: u64,
    /// The id of the leader's node.
    pub leader: Option<String>,
    /// The zone that the shard is preferably led from.
    pub home_zone: String,
    /// The ids of the nodes that hold the shard's replicas.
    pub replicas: Vec<String>,
}

impl ShardInfo {
    /// Writes this row.
    pub fn encode(&self, out: &mut Writer) {
        self.encode_with_lane(None, out);
    }

    /// Like [`Self::encode`], with an eighth column if the answering node has a `lane` for the shard.
    pub fn encode_with_lane(&self, lane: Option<usize>, out: &mut Writer) {
        out.array(7 + usize::from(lane.is_some()));
        out.int(self.shard.into());
        out.int((*self.slots.start()).into());
        out.int((*self.slots.end()).into());
        out.int(self.epoch as i64);
        match &self.leader {
            Some(leader) => out.bulk(leader),
            None => out.nil(),
        }
        out.bulk(&self.home_zone);
        out.array(self.replicas.len());
        self.replicas.iter().for_each(|replica| out.bulk(replica));
        lane.into_iter().for_each(|lane| out.int(lane as i64));
    }

    /// Reads the shard and the lane of a row that has one.
    pub fn parse_lane(row: &Reply) -> Option<(u32, usize)> {
        let [shard, _, _, _, _, _, _, lane, ..] = row.as_array()? else { return None };
        Some((shard.as_int()?, lane.as_int()?))
    }

    /// Reads one row. Columns that a later version may add are ignored.
    pub fn parse(row: &Reply) -> Option<Self> {
        let [shard, first, last, epoch, leader, home_zone, replicas, ..] = row.as_array()? else { return None };
        Some(Self {
            shard: shard.as_int()?,
            slots: first.as_int()?..=last.as_int()?,
            epoch: epoch.as_int()?,
            leader: text(leader),
            home_zone: text(home_zone)?,
            replicas: replicas.as_array()?.iter().map(text).collect::<Option<_>>()?,
        })
    }
}

/// One row of `ED.NODES`, which resolves the node ids in `ED.SHARDS`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// The node's id.
    pub id: String,
    /// The node's zone.
    pub zone: String,
    /// The node's client address, in the same form as in `MOVED`.
    pub address: String,
    /// The node's address for reads from its replicas, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replica: Option<String>,
}

impl NodeInfo {
    /// Writes this row.
    pub fn encode(&self, out: &mut Writer) {
        out.array(3 + self.replica.iter().len());
        [&self.id, &self.zone, &self.address].into_iter().chain(&self.replica).for_each(|column| out.bulk(column));
    }

    /// Reads one row. Columns that a later version may add are ignored.
    pub fn parse(row: &Reply) -> Option<Self> {
        let [id, zone, address, rest @ ..] = row.as_array()? else { return None };
        Some(Self { id: text(id)?, zone: text(zone)?, address: text(address)?, replica: rest.first().and_then(text) })
    }
}

fn text(reply: &Reply) -> Option<String> {
    reply.as_str().map(str::to_owned)
}
