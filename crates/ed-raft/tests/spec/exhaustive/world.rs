//! The model: three real replicas, and every move that the search can make.
//!
//! Each link is a queue, whose packets arrive together, are lost together, or wait indefinitely. So partitions and
//! pauses need no moves of their own. Time advances one lease at a time, and a timer may fire late or never. Every move
//! except a delivery or a flush is limited by a [`Budget`], which makes the search finite.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Body, Header, Message, NodeId, Replica};

use super::record::Record;
use crate::group::Group;
use crate::host::{Disk, Host, Packet};

pub(super) const MEMBERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

/// The most moves of each kind in one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Budget {
    pub(super) puts: u8,
    pub(super) syncs: u8,
    pub(super) lapses: u8,
    pub(super) ticks: u8,
    pub(super) handovers: u8,
    pub(super) losses: u8,
    pub(super) stalls: u8,
    pub(super) restarts: u8,
    pub(super) reboots: u8,
    /// Reboots with an empty disk.
    pub(super) empty_disks: u8,
    /// Reboots with an empty disk, or with the initial disk. More than one could exceed the fault model.
    pub(super) bad_disks: u8,
}

/// A rule that the hosts break on purpose, to show that the search catches the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Neglect {
    /// The first leader's clock stands still.
    Clock,
    /// An old disk is taken to be current.
    FreshnessMarker,
    /// A sync is answered as soon as it arrives.
    Barrier,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Move {
    /// One lease passes.
    Lapse,
    Deliver(NodeId, NodeId),
    Lose(NodeId, NodeId),
    At(NodeId, Event),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Event {
    Put,
    Sync,
    Tick,
    HandOver(NodeId),
    StallDisk,
    FreeDisk,
    Restart,
    Reboot,
    EmptyDisk,
    OldDisk,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct World {
    /// Shared between states until a move changes the host.
    hosts: Vec<Arc<Host>>,
    links: BTreeMap<(NodeId, NodeId), Vec<Packet>>,
    left: Budget,
    pub(super) record: Record,
}

impl World {
    /// Also returns each host's old disk: the one that `start` has saved, or else the one that it leaves.
    pub(super) fn new(left: Budget, start: impl FnOnce(&mut Group)) -> (Self, Vec<Disk>) {
        let mut group = Group::default();
        // The search chooses the timing, so the replicas need no random delay.
        group.config.stagger = Duration::ZERO;
        start(&mut group);
        let old_disks = group.hosts.iter().map(|(id, host)| group.saved.get(id).unwrap_or(host).disk.clone()).collect();
        let hosts = group.hosts.into_values().map(Arc::new).collect();
        (Self { hosts, links: BTreeMap::new(), left, record: Record::default() }, old_disks)
    }

    pub(super) fn moves(&self, moves: &mut Vec<Move>) {
        let left = self.left;
        moves.extend((left.lapses > 0).then_some(Move::Lapse));
        for &(from, to) in self.links.keys() {
            moves.push(Move::Deliver(from, to));
            moves.extend((left.losses > 0).then_some(Move::Lose(from, to)));
        }
        for host in &self.hosts {
            let replica = host.replica().expect("a host that crashes starts again at once");
            let successors = if left.handovers > 0 { replica.peers().successors(host.clock) } else { Vec::new() };
            let events = [
                (Event::Put, left.puts > 0 && replica.serving(host.clock).is_ok()),
                (Event::Sync, left.syncs > 0 && replica.leading().is_some()),
                (Event::Tick, left.ticks > 0 && replica.deadline() <= host.clock),
                (Event::StallDisk, left.stalls > 0 && !host.stalled),
                (Event::FreeDisk, host.stalled),
                (Event::Restart, left.restarts > 0),
                (Event::Reboot, left.reboots > 0),
                (Event::EmptyDisk, left.bad_disks + left.empty_disks > 0),
                (Event::OldDisk, left.bad_disks > 0),
            ];
            let possible = events.into_iter().filter_map(|(event, is_valid)| is_valid.then_some(event));
            moves.extend(possible.chain(successors.into_iter().map(Event::HandOver)).map(|e| Move::At(host.id, e)));
        }
    }

    pub(super) fn make(&mut self, next: Move, old_disks: &[Disk], neglect: Option<Neglect>) {
        match next {
            Move::Lapse => {
                self.left.lapses -= 1;
                let stopped = usize::from(neglect == Some(Neglect::Clock));
                for host in self.hosts.iter_mut().skip(stopped).map(Arc::make_mut) {
                    host.clock = host.clock + host.config.lease;
                }
            }
            Move::Lose(from, to) => {
                self.left.losses -= 1;
                self.links.remove(&(from, to));
            }
            Move::Deliver(from, to) => {
                for packet in self.links.remove(&(from, to)).unwrap_or_default() {
                    Arc::make_mut(&mut self.hosts[to.0 as usize]).receive(packet);
                }
                self.collect(to, neglect);
            }
            Move::At(id, event) => {
                self.left.spend(event);
                self.befall(id, event, &old_disks[id.0 as usize], neglect);
                self.collect(id, neglect);
            }
        }
    }

    fn befall(&mut self, id: NodeId, event: Event, old_disk: &Disk, neglect: Option<Neglect>) {
        let host = Arc::make_mut(&mut self.hosts[id.0 as usize]);
        match event {
            Event::Put => self.record.put(host),
            Event::Sync => self.record.sync(host),
            Event::Tick => _ = host.call(Replica::tick),
            Event::HandOver(to) => _ = host.call(|replica, now| replica.succession().hand_over(now, to)),
            Event::StallDisk => host.stalled = true,
            Event::FreeDisk => host.stalled = false,
            Event::Restart => host.crash(),
            Event::Reboot => host.power_off(),
            Event::EmptyDisk => host.wipe(),
            Event::OldDisk => {
                if neglect == Some(Neglect::FreshnessMarker) {
                    host.crash()
                } else {
                    host.power_off()
                }
                host.disk = old_disk.clone();
            }
        }
        if host.process.is_none() {
            host.start();
        }
    }

    fn collect(&mut self, id: NodeId, neglect: Option<Neglect>) {
        let host = Arc::make_mut(&mut self.hosts[id.0 as usize]);
        let mut packets = host.collect();
        // A link check passes at once. A slower one would only delay a campaign, as a late timer does.
        let acks = Vec::from_iter(packets.iter().filter_map(acknowledge_check));
        packets.retain(|packet| acknowledge_check(packet).is_none());
        if !acks.is_empty() {
            acks.into_iter().for_each(|ack| _ = host.receive(ack));
            packets.extend(host.collect());
        }
        for packet in packets {
            self.links.entry(packet.link()).or_default().push(packet);
        }
        self.record.answer_syncs(host, neglect == Some(Neglect::Barrier));
        self.hosts.iter().for_each(|host| self.record.inspect(host));
    }
}

fn acknowledge_check(packet: &Packet) -> Option<Packet> {
    let Packet::Message(Message { to, header, body: Body::LinkTest { sent, entries } }) = packet else { return None };
    let body = Body::LinkTestAck { sent: *sent, bytes: entries.size() };
    let ack = Message { to: header.from, header: Header { from: *to, ..*header }, body };
    (!entries.is_empty()).then_some(Packet::Message(ack))
}

impl Budget {
    fn spend(&mut self, event: Event) {
        let left = match event {
            Event::Put => &mut self.puts,
            Event::Sync => &mut self.syncs,
            Event::Tick => &mut self.ticks,
            Event::HandOver(_) => &mut self.handovers,
            Event::StallDisk => &mut self.stalls,
            Event::FreeDisk => return,
            Event::Restart => &mut self.restarts,
            Event::Reboot => &mut self.reboots,
            Event::EmptyDisk if self.empty_disks > 0 => &mut self.empty_disks,
            Event::EmptyDisk | Event::OldDisk => &mut self.bad_disks,
        };
        *left -= 1;
    }
}
