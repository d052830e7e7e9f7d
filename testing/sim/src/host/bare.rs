//! The smallest host that meets all of `ed-raft`'s requirements. Its state machine is the model itself.

use std::collections::VecDeque;
use std::fmt;

use ed_raft::{
    Barrier, BarrierState, Change, Config, Fate, LinkChecks, Message, NodeId, Receipt, Refusal, Replica, SnapshotMeta,
    Stored, SyncError, Term, Time, WriteId,
};
use fastrand::Rng;

use super::bare_disk::{BareDisk, Record};
use super::{Host, Io, Keeper, Ticket, entry_bytes};
use crate::Count;
use crate::model::{Keys, Reply, Request, Step};
use crate::rng::RngExt;
use crate::scenario::Scenario;
use crate::world::Traced;

pub(crate) struct Bare {
    replica: Replica,
    link_checks: LinkChecks,
    committed: Keys,
    /// The state that clients see, and the term that the state belongs to.
    speculative: Option<(Term, Keys)>,
    /// Syncs and fates, in the order of their barriers.
    waiting: VecDeque<(Barrier, Ticket, Request)>,
    /// The keys of a snapshot that the next write must store.
    installed: Option<Keys>,
    /// The snapshots in transit, each with the time at which to abandon the transfer.
    transfers: Vec<(NodeId, Time)>,
    unflushed: Vec<Record>,
    /// The last write polled from the replica.
    collected: WriteId,
    /// How many records the next flush takes, and the last write among them.
    flushing: (usize, WriteId),
    on_disk: WriteId,
    /// A buffer that is reused between calls.
    messages: Vec<Message>,
}

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "nearly every one is a message")]
pub(crate) enum Packet {
    Message(Message),
    Snapshot(Box<(SnapshotMeta, Keys)>),
}

impl Host for Bare {
    type Disk = BareDisk;
    type Packet = Packet;
    const MAX_SHARDS: usize = 1;

    fn start(id: NodeId, scenario: &Scenario, is_new: bool, disk: &mut BareDisk, io: &mut Io<Packet>) -> Self {
        let blank = if is_new { Stored::initial(super::HISTORY, scenario.initial_voters()) } else { Stored::default() };
        let (stored, committed, boot) = disk.open(blank, &mut io.rng);
        let config = Config { preferred: io.rng.percent(20), ..scenario.config.clone() };
        Self {
            replica: Replica::start(id, config, stored, boot, io.now),
            committed,
            speculative: None,
            waiting: VecDeque::new(),
            installed: None,
            transfers: Vec::new(),
            unflushed: Vec::new(),
            collected: WriteId(0),
            flushing: (0, WriteId(0)),
            on_disk: WriteId(0),
            messages: Vec::new(),
            link_checks: LinkChecks::default(),
        }
    }

    fn die(self, disk: &mut BareDisk, rng: &mut Rng) {
        let kept = if rng.bool() { 0 } else { rng.u32(..=self.unflushed.len() as u32) };
        self.unflushed.into_iter().take(kept as usize).for_each(|record| disk.store(record));
    }

    fn packet(_: usize, message: Message) -> Packet {
        Packet::Message(message)
    }

    fn receive(&mut self, from: NodeId, packet: Packet, io: &mut Io<Packet>) {
        self.replica.hints().note_received(io.received[from.0 as usize]);
        match packet {
            Packet::Message(message) => self.replica.step(io.now, message),
            Packet::Snapshot(snapshot) => {
                let (snapshot_meta, keys) = *snapshot;
                if self.replica.install(io.now, snapshot_meta) {
                    (self.committed, self.installed) = (keys, Some(keys));
                    io.stats.count(Count::Snapshots);
                }
            }
        }
    }

    fn request(&mut self, ticket: Ticket, request: &Request, io: &mut Io<Packet>) {
        if let Request::Run(steps) = request {
            match self.run(steps, io) {
                Ok(reply) => io.replies.push((ticket, reply)),
                Err(Refusal::WindowFull) => io.stats.count(Count::WindowRefusals),
                Err(_) => {}
            }
        } else if let Ok(barrier) = self.replica.barrier() {
            self.waiting.push_back((barrier, ticket, request.clone()));
        }
    }

    fn hand_over(&mut self, _: usize, successor: NodeId, io: &mut Io<Packet>) {
        // Most attempts are correctly refused.
        let _ = self.replica.succession().hand_over(io.now, successor);
    }

    fn prepare_reboot(&mut self, machine: NodeId, io: &mut Io<Packet>) {
        self.replica.prepare_reboot(io.now, machine);
    }

    fn configure(&mut self, config: Config) {
        self.replica.configure(Config { preferred: self.replica.config().preferred, ..config });
    }

    fn retire(&mut self, io: &mut Io<Packet>) {
        self.replica.succession().retire();
        if io.rng.bool() {
            self.replica.step_down(io.now);
        }
    }

    fn change(&mut self, _: usize, change: Change, io: &mut Io<Packet>) -> bool {
        self.replica.change(io.now, change).is_ok()
    }

    fn work_control(&mut self, io: &mut Io<Packet>) {
        self.replica.send_lease_probes(io.now);
        self.replica.poll_control(&mut self.messages);
        io.packets.extend(self.messages.drain(..).map(|message| (message.to, Packet::Message(message))));
    }

    fn lease_keeper(&self) -> Keeper<Packet> {
        let keeper = self.replica.lease_keeper();
        Box::new(move |now| {
            keeper
                .iter()
                .flat_map(|it| it.probes(now.time))
                .map(|message| (message.to, Packet::Message(message)))
                .collect()
        })
    }

    fn work(&mut self, io: &mut Io<Packet>) {
        self.replica.hints().note_inflow(io.now, |peer| io.received[peer.0 as usize]);
        self.replica.tick(io.now);
        self.replica.hints().check_links(io.now, &mut self.link_checks);
        self.replica.poll_messages(io.now, &mut self.messages);
        io.packets.extend(self.messages.drain(..).map(|message| (message.to, Packet::Message(message))));
        self.apply_committed();
        while let Some((id, write)) = self.replica.poll_write() {
            self.unflushed.push(Record::Write(write, self.installed.take()));
            self.collected = id;
        }
        if self.has_writes() && io.rng.percent(2) {
            self.unflushed.push(Record::Checkpoint(self.replica.image(), self.committed));
            io.stats.count(Count::Checkpoints);
        }
        self.send_snapshots(io);
        self.answer_waiting(io);
    }

    fn deadline(&self) -> Time {
        self.replica.deadline()
    }

    fn has_writes(&self) -> bool {
        !self.unflushed.is_empty()
    }

    fn unflushed_bytes(&self) -> u64 {
        self.unflushed.iter().map(Record::entry_bytes).sum()
    }

    fn begin_flush(&mut self) -> u64 {
        self.flushing = (self.unflushed.len(), self.collected);
        self.unflushed_bytes()
    }

    fn flush(&mut self, disk: &mut BareDisk, _: &mut Io<Packet>) {
        self.unflushed.drain(..self.flushing.0).for_each(|record| disk.store(record));
        disk.update_marker();
        self.on_disk = self.flushing.1;
    }

    fn flushed(&mut self, io: &mut Io<Packet>) {
        self.replica.flushed(io.now, self.on_disk);
    }

    fn replica(&self, _: usize) -> &Replica {
        &self.replica
    }

    fn committed(&mut self, _: usize) -> Vec<Option<i64>> {
        self.apply_committed();
        self.committed.values()
    }
}

impl Bare {
    fn run(&mut self, steps: &[Step], io: &Io<Packet>) -> Result<Reply, Refusal> {
        let committed = self.replica.serving(io.now)?;
        self.apply_committed();
        let own = self.speculative.filter(|(term, _)| *term == committed.epoch);
        let mut keys = own.map_or(self.committed, |(_, keys)| keys);
        // A read logs nothing, so the next write records which keys were found expired. That write's own clock may be
        // earlier.
        let gone = keys.absent();
        let outcome = keys.run(steps, self.replica.last().index + 1, io.now_ms);
        let receipt = if outcome.wrote {
            // Watches are local to the leader, and are not logged.
            let steps: Vec<_> = steps.iter().filter(|step| !matches!(step, Step::IfUnchanged(_))).collect();
            let mut data = postcard::to_stdvec(&(&steps, io.now_ms, gone)).expect("steps encode");
            data.resize(data.len() + steps[0].padding(), 0);
            self.replica.propose(io.now, data.into())?
        } else {
            Receipt { index: committed.index.max(outcome.rests_on), ..committed }
        };
        self.speculative = Some((committed.epoch, keys));
        Ok(Reply::Ran(outcome.results, receipt))
    }

    fn apply_committed(&mut self) {
        for (index, data) in self.replica.log().unapplied() {
            let (steps, now_ms, gone): (Vec<Step>, u64, u8) = postcard::from_bytes(data).expect("entries decode");
            self.committed.remove(gone);
            self.committed.run(&steps, index, now_ms);
        }
        self.replica.applied();
    }

    fn send_snapshots(&mut self, io: &mut Io<Packet>) {
        for (to, _) in self.transfers.extract_if(.., |(_, limit)| *limit <= io.now) {
            if self.replica.peers().is_awaiting_snapshot(to) {
                self.replica.catch_up().abandon_snapshot(to);
            }
        }
        for to in self.replica.peers().snapshots_wanted(io.now) {
            let snapshot_meta =
                self.replica.catch_up().begin_snapshot(to, size_of::<Keys>() as u64).expect("it was wanted");
            io.packets.push((to, Packet::Snapshot(Box::new((snapshot_meta, self.committed)))));
            self.transfers.retain(|&(other, _)| other != to);
            self.transfers.push((to, io.now + self.replica.config().lease));
        }
    }

    fn answer_waiting(&mut self, io: &mut Io<Packet>) {
        let (replica, committed_meta) = (&self.replica, self.replica.committed_meta());
        while let Some((barrier, ticket, request)) =
            self.waiting.pop_front_if(|(barrier, ..)| replica.barrier_state(*barrier) != BarrierState::Waiting)
        {
            let reply = match request {
                _ if replica.barrier_state(barrier) == BarrierState::Void => continue,
                Request::Sync(from) => match committed_meta.sync(from) {
                    Ok(receipt) => Reply::Synced(receipt),
                    Err(SyncError::Lost(cut)) => Reply::Lost(cut),
                    Err(SyncError::NeverIssued) => Reply::NeverIssued,
                },
                Request::Fate(receipt) => match committed_meta.fate(receipt) {
                    Fate::Durable => Reply::Durable,
                    Fate::Lost(cut) => Reply::Lost(cut),
                    Fate::Open => Reply::NeverIssued,
                },
                Request::Run(_) => unreachable!("steps never wait"),
            };
            io.replies.push((ticket, reply));
        }
    }
}

impl super::Packet for Packet {
    fn is_control(&self) -> bool {
        matches!(self, Self::Message(message) if message.body.is_control())
    }

    fn payload_bytes(&self) -> u64 {
        match self {
            Self::Message(message) => entry_bytes(message),
            Self::Snapshot(_) => size_of::<Keys>() as u64,
        }
    }
}

impl fmt::Display for Packet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Message(message) => Traced(message).fmt(f),
            Self::Snapshot(snapshot) => write!(f, "snapshot at {}", Traced(&snapshot.0.committed_meta.last())),
        }
    }
}
