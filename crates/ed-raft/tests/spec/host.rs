//! A minimal correct host. Its state machine is a list of values, and its disk can stall or lose data.

use std::collections::VecDeque;

use ed_raft::{
    Boot, Config, Index, LinkChecks, Message, NodeId, Receipt, Refusal, Replica, SnapshotMeta, Stored, Term, Time,
    Write, WriteId,
};

/// One write.
pub(crate) type Data = std::sync::Arc<[u8]>;

/// A message or a snapshot between hosts.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Packet {
    Message(Message),
    Snapshot { to: NodeId, snapshot_meta: SnapshotMeta, values: Vec<Data> },
}

impl Packet {
    /// The packet's sender and receiver.
    pub(crate) fn link(&self) -> (NodeId, NodeId) {
        match self {
            Self::Message(message) => (message.header.from, message.to),
            Self::Snapshot { to, snapshot_meta, .. } => (snapshot_meta.header.from, *to),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    pub(crate) stored: Stored,
    /// The state machine at `stored.committed_meta`.
    pub(crate) snapshot: Vec<Data>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Host {
    pub(crate) id: NodeId,
    pub(crate) config: Config,
    pub(crate) clock: Time,
    pub(crate) disk: Disk,
    /// While set, writes complete only through [`Host::flush_one`].
    pub(crate) stalled: bool,
    /// The freshness marker's value: see [`Boot::disk_incarnation`].
    pub(crate) disk_incarnation: u64,
    loss: Option<u64>,
    /// A counter for unique seeds and incarnations.
    serial: u64,
    pub(crate) process: Option<Process>,
}

/// The state that a crash erases.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Process {
    pub(crate) replica: Replica,
    link_checks: LinkChecks,
    pub(crate) committed: Vec<Data>,
    speculative: Vec<(Index, Data)>,
    /// The term that `speculative` belongs to.
    leading: Option<Term>,
    /// The writes in flight, each with its snapshot's values, if any.
    unflushed: VecDeque<(WriteId, Write, Vec<Data>)>,
}

impl Host {
    pub(crate) fn new(id: NodeId, config: Config, stored: Stored, seed: u64) -> Self {
        let disk = Disk { stored, snapshot: Vec::new() };
        let serial = (seed << 32) + (u64::from(id.0) << 16);
        Self {
            id,
            config,
            clock: Time::ZERO,
            disk,
            stalled: false,
            disk_incarnation: serial,
            loss: None,
            serial,
            process: None,
        }
    }

    pub(crate) fn replica(&self) -> Option<&Replica> {
        self.process.as_ref().map(|process| &process.replica)
    }

    /// Calls the replica with the current time, if the host is running.
    pub(crate) fn call<T>(&mut self, call: impl FnOnce(&mut Replica, Time) -> T) -> Option<T> {
        self.process.as_mut().map(|process| call(&mut process.replica, self.clock))
    }

    // Faults.

    pub(crate) fn start(&mut self) {
        let boot = Boot { disk_incarnation: self.disk_incarnation, loss: self.loss, seed: self.fresh() };
        let replica = Replica::start(self.id, self.config.clone(), self.disk.stored.clone(), boot, self.clock);
        let committed = self.disk.snapshot.clone();
        self.process = Some(Process {
            replica,
            link_checks: LinkChecks::default(),
            committed,
            speculative: Vec::new(),
            leading: None,
            unflushed: VecDeque::new(),
        });
    }

    pub(crate) fn crash(&mut self) {
        (self.process, self.stalled) = (None, false);
    }

    /// Crashes, and loses the freshness marker.
    pub(crate) fn power_off(&mut self) {
        self.crash();
        self.disk_incarnation = self.fresh();
    }

    pub(crate) fn wipe(&mut self) {
        self.power_off();
        self.disk = Disk::default();
    }

    /// Loses the log, and detects the loss at the next start.
    pub(crate) fn damage(&mut self) {
        let hard = self.disk.stored.hard;
        self.wipe();
        self.disk.stored.hard = hard;
        self.loss = Some(self.fresh());
    }

    fn fresh(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    // Clients.

    pub(crate) fn put(&mut self, value: &str) -> Result<Receipt, Refusal> {
        let process = self.process.as_mut().ok_or(Refusal::NotLeader(None))?;
        let receipt = process.replica.propose(self.clock, value.as_bytes().into())?;
        process.speculative.push((receipt.index, value.as_bytes().into()));
        Ok(receipt)
    }

    /// Every value that a client can see.
    pub(crate) fn get(&self) -> Result<Vec<Data>, Refusal> {
        let process = self.process.as_ref().ok_or(Refusal::NotLeader(None))?;
        process.replica.serving(self.clock)?;
        Ok(process.committed.iter().chain(process.speculative.iter().map(|(_, value)| value)).cloned().collect())
    }

    // Input and output.

    /// Returns whether a snapshot replaced the state machine.
    pub(crate) fn receive(&mut self, packet: Packet) -> bool {
        let Some(process) = &mut self.process else { return false };
        match packet {
            Packet::Message(message) => process.replica.step(self.clock, message),
            Packet::Snapshot { snapshot_meta, values, .. } => {
                if process.replica.install(self.clock, snapshot_meta) {
                    process.committed = values;
                    return true;
                }
            }
        }
        false
    }

    /// Completes the oldest write under way. Returns whether there was one.
    pub(crate) fn flush_one(&mut self) -> bool {
        let Some(process) = &mut self.process else { return false };
        let Some((id, write, values)) = process.unflushed.pop_front() else { return false };
        if write.snapshot.is_some() {
            self.disk.snapshot = values;
        }
        self.disk.stored.apply(write).expect("each write continues the last");
        process.replica.flushed(self.clock, id);
        true
    }

    /// Handles all of the replica's output, and returns the packets to send.
    pub(crate) fn collect(&mut self) -> Vec<Packet> {
        let mut packets = Vec::new();
        while let Some(process) = &mut self.process {
            process.collect(self.clock, &mut packets);
            if self.stalled || !self.flush_one() {
                break;
            }
        }
        packets
    }

    pub(crate) fn collect_control(&mut self) -> Vec<Packet> {
        let mut messages = Vec::new();
        self.call(|replica, _| replica.poll_control(&mut messages));
        messages.into_iter().map(Packet::Message).collect()
    }
}

impl Process {
    fn collect(&mut self, now: Time, packets: &mut Vec<Packet>) {
        while let Some((id, write)) = self.replica.poll_write() {
            let values = if write.snapshot.is_some() { self.committed.clone() } else { Vec::new() };
            self.unflushed.push_back((id, write, values));
        }

        let mut messages = Vec::new();
        self.replica.hints().check_links(now, &mut self.link_checks);
        self.replica.poll_messages(now, &mut messages);
        packets.extend(messages.into_iter().map(Packet::Message));

        self.committed.extend(self.replica.log().unapplied().map(|(_, value)| value.into()));
        self.replica.applied();
        let still_leads = std::mem::replace(&mut self.leading, self.replica.leading()) == self.leading;
        self.speculative.retain(|(index, _)| still_leads && *index > self.replica.committed_meta().last().index);

        for to in self.replica.peers().snapshots_wanted(now) {
            let snapshot_meta = self.replica.catch_up().begin_snapshot(to, 0).expect("the replica asked for it");
            packets.push(Packet::Snapshot { to, snapshot_meta, values: self.committed.clone() });
        }
    }
}
