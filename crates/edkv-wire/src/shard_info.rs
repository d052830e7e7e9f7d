//! The reply to `ED.SHARDS`.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::resp::{Reply, Writer};

/// One row of `ED.SHARDS`: a shard, as far as the answering node knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardInfo {
    /// The shard's number.
    pub shard: u32,
    /// The slots that it owns.
    pub slots: RangeInclusive<u16>,
    /// Its latest known epoch, or 0. Of two rows for one shard, that of the higher epoch is the newer.
    pub epoch: u64,
    /// The id of the node that leads it.
    pub leader: Option<String>,
    /// The zone that its leadership returns to.
    pub home_zone: String,
    /// The ids of the nodes that hold its replicas.
    pub replicas: Vec<String>,
}

impl ShardInfo {
    /// Writes this row.
    pub fn encode(&self, out: &mut Writer) {
        out.array(7);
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
    }

    /// Reads one row. Columns that a later version may add are ignored.
    pub fn parse(row: &Reply) -> Option<Self> {
        let [shard, first, last, epoch, leader, home_zone, replicas, ..] = row.as_array()? else { return None };
        let text = |reply: &Reply| reply.as_str().map(str::to_owned);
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
