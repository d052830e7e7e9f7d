//! Where the shards are: in edkv's words (`ED.SHARDS`, `ED.NODES`), and in Redis Cluster's (`CLUSTER`).

use std::collections::BTreeSet;
use std::fmt::Write;

use edkv_cluster::{Node, Placement};
use edkv_wire::{NodeInfo, SLOTS, ShardInfo, slot, slots_of};

use super::catalog::unknown_subcommand;
use super::{Args, Session, Stop, bad_input};

impl Session<'_> {
    /// `ED.SHARDS [shard ...]`
    pub(super) fn list_shards(&mut self, args: Args) -> Result<(), Stop> {
        let (placement, shards) = (self.node.placement(), self.node.cluster.shards);
        let number = |word: &&[u8]| str::from_utf8(word).ok()?.parse().ok().filter(|&shard| shard < shards);
        let asked: Option<BTreeSet<u32>> = match &args[1..] {
            [] => Some((0..shards).collect()),
            words => words.iter().map(number).collect(),
        };
        let asked = asked.ok_or_else(|| bad_input(format!("the shards are numbered from 0 to {}", shards - 1)))?;
        self.out().array(asked.len());
        for shard in asked {
            let (epoch, leader) = self.node.reign(shard);
            let row = ShardInfo {
                shard,
                slots: slots_of(shard, shards),
                epoch: epoch.0,
                leader: leader.and_then(|leader| placement.node(leader.0)).map(|leader| leader.id.clone()),
                home_zone: placement.shards[shard as usize].home_zone.clone(),
                replicas: placement.holders(shard).map(|replica| replica.id.clone()).collect(),
            };
            row.encode(self.out());
        }
        Ok(())
    }

    /// `ED.NODES`
    pub(super) fn list_nodes(&mut self, _: Args) -> Result<(), Stop> {
        let placement = self.node.placement();
        self.out().array(placement.nodes.len());
        for node in &placement.nodes {
            NodeInfo { id: node.id.clone(), zone: node.zone.clone(), address: node.client.clone() }.encode(self.out());
        }
        Ok(())
    }

    /// `CLUSTER SLOTS | NODES | INFO | KEYSLOT key | MYID`
    pub(super) fn cluster(&mut self, args: Args) -> Result<(), Stop> {
        let placement = self.node.placement();
        match (args[1].to_ascii_lowercase().as_slice(), &args[2..]) {
            (b"slots", []) => self.cluster_slots(&placement),
            (b"nodes", []) => self.cluster_nodes(&placement),
            (b"info", []) => self.cluster_info(&placement),
            (b"keyslot", [key]) => self.out().int(slot(key).into()),
            (b"myid", []) => self.replies.tail().bulk(redis_id(&self.node.me)),
            _ => return Err(unknown_subcommand(args)),
        }
        Ok(())
    }

    /// For each shard, whom a stock client should ask. It needs a node for every slot, even during an election.
    fn masters<'p>(&self, placement: &'p Placement) -> Vec<&'p Node> {
        let mut homes = placement.homes();
        let master = |shard| {
            let leader = self.node.reign(shard).1.and_then(|leader| placement.node(leader.0));
            let here = placement.holders(shard).find(|replica| replica.number == self.node.me.number);
            leader.or(here).unwrap_or_else(|| homes.node_of(shard))
        };
        (0..self.node.cluster.shards).map(master).collect()
    }

    /// The shards for which that is this node.
    pub(super) fn shards_mastered(&self) -> Vec<u32> {
        let placement = self.node.placement();
        let is_me = |(shard, master): (u32, &Node)| (master.number == self.node.me.number).then_some(shard);
        (0..).zip(self.masters(&placement)).filter_map(is_me).collect()
    }

    /// Followers serve nothing, but they are listed so that a client whose master has died has someone to ask.
    fn cluster_slots(&mut self, placement: &Placement) {
        let (masters, shards) = (self.masters(placement), self.node.cluster.shards);
        let out = self.out();
        out.array(masters.len());
        for (shard, master) in (0..).zip(masters) {
            let followers = placement.holders(shard).filter(|replica| replica.number != master.number);
            let nodes: Vec<&Node> = std::iter::once(master).chain(followers).collect();
            let slots = slots_of(shard, shards);
            out.array(2 + nodes.len());
            out.int((*slots.start()).into());
            out.int((*slots.end()).into());
            for node in nodes {
                let (host, port) = node.client.rsplit_once(':').unwrap_or_default();
                out.array(3);
                out.bulk(host.trim_matches(['[', ']']));
                out.int(port.parse().unwrap_or(0));
                out.bulk(redis_id(node));
            }
        }
    }

    /// Redis gives a node one role. Here one that leads any shard is a master, and one that leads none is a slave.
    fn cluster_nodes(&mut self, placement: &Placement) {
        let (masters, shards) = (self.masters(placement), self.node.cluster.shards);
        let mut text = String::new();
        for node in &placement.nodes {
            let led: Vec<u32> = (0..shards).filter(|&shard| masters[shard as usize].number == node.number).collect();
            let followed = placement.shards_on(node.number).next().unwrap_or(0);
            let (role, master) =
                if led.is_empty() { ("slave", redis_id(masters[followed as usize])) } else { ("master", "-".into()) };
            let myself = if node.number == self.node.me.number { "myself," } else { "" };
            let _ = write!(text, "{} {}@0 {myself}{role} {master} 0 0 1 connected", redis_id(node), node.client);
            for slots in led.into_iter().map(|shard| slots_of(shard, shards)) {
                let _ = write!(text, " {}-{}", slots.start(), slots.end());
            }
            text.push('\n');
        }
        self.out().verbatim(&text);
    }

    /// The state is always `ok`: shards fail one by one, and a client that saw `fail` would stop using all of them.
    fn cluster_info(&mut self, placement: &Placement) {
        let (nodes, shards) = (placement.nodes.len(), self.node.cluster.shards);
        self.out().verbatim(&format!(
            "cluster_state:ok\r\ncluster_slots_assigned:{SLOTS}\r\ncluster_slots_ok:{SLOTS}\r\n\
             cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{nodes}\r\ncluster_size:{shards}\r\n"
        ));
    }
}

/// Redis's clients expect a node's name to be forty hexadecimal digits.
fn redis_id(node: &Node) -> String {
    format!("{:08x}{:032x}", crc32fast::hash(node.id.as_bytes()), node.number)
}
