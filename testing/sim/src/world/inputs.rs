//! How inputs reach a machine's process, and what the process does after each.
//!
//! A real node has several threads, and each thread reads the clock before taking a shard's lock. So here an input is
//! first *taken*, together with a clock reading, and then *handed in*. Other inputs sometimes overtake the input
//! between those two steps.

use ed_raft::{Change, Config, NodeId, Time};
use edkv_core::replica::Now;

use super::machine::Machine;
use super::{Event, World, trace};
use crate::Count;
use crate::host::{Host, Ticket};
use crate::model::Request;
use crate::rng::RngExt;

pub(super) enum Input<P> {
    Packet(NodeId, P),
    Request(usize, Request),
    /// A request that has been taken and recorded.
    Call(Ticket),
    /// An input that was taken a while ago, with the clock readings from that time.
    Late(Now, Box<Self>),
    HandOver(usize, NodeId),
    Change(usize, Change),
    /// A revision of a shard's placement.
    SetTarget(usize, usize),
    Configure(Config),
    PrepareReboot(NodeId),
    Retire,
    Terminate {
        restarts: bool,
    },
    Wake,
    Flush,
    Flushed,
}

impl<H: Host> World<H> {
    pub(super) fn on_input(&mut self, id: NodeId, process_number: u32, input: Input<H::Packet>) {
        if self.machines[id].process_number == process_number {
            self.feed(id, input);
        }
    }

    /// Gives an input to a machine's process, as soon as the process is not paused.
    pub(super) fn feed(&mut self, id: NodeId, input: Input<H::Packet>) {
        let now = self.event_queue.now;
        let Some(process) = &mut self.machines[id].process else { return };
        if now < process.paused_until {
            // Inputs that piled up during a pause are handled in random order.
            let at = Time(process.paused_until.0 + self.io.rng.u64(..4));
            return self.plan_input(at, id, input);
        }
        let is_wake = matches!(input, Input::Wake);
        if is_wake {
            if now < process.wakes_at {
                return;
            }
            process.wakes_at = Time::NEVER;
        }
        let Some(input) = self.pass_lock(id, input).and_then(|input| self.take(id, input)) else { return };
        self.hand_in(id, input);
        if !is_wake && self.io.rng.percent(self.scenario.batching) {
            let delay = self.io.rng.scaled(self.scenario.latency, 3);
            self.wake_by(id, now + delay);
        } else {
            self.work(id);
        }
        self.watch_wall_time(id);
        self.watch(id);
        self.record_replies(id);
        self.send_packets(id);
        self.reap(id);
    }

    /// Sets the clock reading for `input`. Returns the input, unless its thread is descheduled now.
    fn take(&mut self, id: NodeId, input: Input<H::Packet>) -> Option<Input<H::Packet>> {
        self.read_clock(id);
        let input = match input {
            Input::Late(reading, input) => {
                trace!(self, "n{id}'s thread goes on, with a time that is {:.1?} old", self.io.now - reading.time);
                (self.io.now, self.io.now_ms) = (reading.time, reading.unix_ms);
                return Some(*input);
            }
            Input::Request(shard, request) => Input::Call(self.note_call(id, shard, request)),
            Input::Packet(..) | Input::Wake | Input::Flushed => input,
            _ => return Some(input),
        };
        if !self.unlucky(self.scenario.late_threads) {
            return Some(input);
        }
        let goes_on = self.event_queue.now + self.io.rng.scaled(self.scenario.config.lease * 2, 7);
        self.plan_input(goes_on, id, Input::Late(self.io.clocks(), Box::new(input)));
        None
    }

    pub(super) fn hand_in(&mut self, id: NodeId, input: Input<H::Packet>) {
        if let Input::Packet(from, _) = input {
            self.io.received[from.0 as usize] = self.count_received(from, id);
        }
        let Machine { process: Some(process), disk, last_heard, .. } = &mut self.machines[id] else {
            return;
        };
        let (host, io) = (&mut process.host, &mut self.io);
        if io.now < std::mem::replace(&mut process.last_told, io.now) {
            io.stats.count(Count::StaleTimes);
        }
        match input {
            Input::Packet(from, packet) => {
                trace!(self, "n{id} hears n{from}: {packet}");
                *last_heard = Some(from);
                host.receive(from, packet, io);
            }
            Input::Call(ticket) => host.request(ticket, &self.shards[ticket.shard].calls[ticket.number].request, io),
            Input::HandOver(shard, successor) => host.hand_over(shard, successor, io),
            Input::SetTarget(shard, revision) => self.set_target(id, shard, revision),
            Input::Configure(config) => {
                trace!(self, "n{id} takes up a lease of {:?}", config.lease);
                host.configure(config);
            }
            Input::PrepareReboot(machine) => host.prepare_reboot(machine, io),
            Input::Retire => host.retire(io),
            Input::Terminate { restarts } => self.begin_stop(id, restarts),
            Input::Change(shard, change) if host.change(shard, change, io) => {
                trace!(self, "n{id} begins to change shard {shard}: {change:?}");
                io.stats.count(Count::Changes);
                if let Change::Add(member) = change
                    && self.replica(member, shard).is_some_and(|it| it.committed_meta().history().is_some())
                {
                    self.io.stats.count(Count::Rejoins);
                }
            }
            Input::Flush => {
                trace!(self, "n{id} flushes");
                // Without simulated bandwidth, a flush also includes everything written while the flush waited.
                if self.scenario.hardware.is_none() {
                    host.begin_flush();
                }
                host.flush(disk, io);
                let done = self.event_queue.now + self.disk_delay(id) / 4;
                self.plan_input(done, id, Input::Flushed);
            }
            Input::Flushed => {
                host.flushed(io);
                process.is_flushing = false;
            }
            Input::Change(..) | Input::Wake => {}
            Input::Request(..) | Input::Late(..) => unreachable!("taking an input unwraps these"),
        }
    }

    fn work(&mut self, id: NodeId) {
        for from in self.scenario.machines().filter(|&from| from != id) {
            self.io.received[from.0 as usize] = self.count_received(from, id);
        }
        let Machine { process: Some(process), clock, behind_until, .. } = &mut self.machines[id] else {
            return;
        };
        if self.event_queue.now < *behind_until {
            process.host.work_control(&mut self.io);
            return self.wake_by(id, self.event_queue.now + self.scenario.config.lease / 4);
        }
        process.host.work(&mut self.io);
        let deadline = clock.reaches(process.host.deadline());
        if process.host.has_writes() && !std::mem::replace(&mut process.is_flushing, true) {
            let bytes = process.host.begin_flush();
            let done = self.flush_ends(id, bytes);
            self.plan_input(done, id, Input::Flush);
        }
        self.wake_by(id, deadline);
    }

    /// Sends the pending packets. Sometimes the process pauses between deciding and sending, so that its messages
    /// arrive long after they were true.
    pub(super) fn send_packets(&mut self, id: NodeId) {
        let mut leaves = self.event_queue.now;
        if let Some((_, span)) = self.pause_before_sending.take_if(|(who, _)| *who == id && !self.io.packets.is_empty())
        {
            leaves = leaves + span;
            self.pause(id, leaves);
        }
        let mut packets = std::mem::take(&mut self.io.packets);
        packets.drain(..).for_each(|(to, packet)| self.send(id, to, packet, leaves));
        self.io.packets = packets;
    }

    pub(super) fn wake_by(&mut self, id: NodeId, at: Time) {
        let at = at.max(self.event_queue.now);
        if let Some(process) = self.machines[id].process.as_mut().filter(|process| at < process.wakes_at) {
            process.wakes_at = at;
            self.plan_input(at, id, Input::Wake);
        }
    }

    pub(super) fn plan_input(&mut self, at: Time, id: NodeId, input: Input<H::Packet>) {
        let process_number = self.machines[id].process_number;
        self.event_queue.plan(at, Event::Input { id, process_number, input });
    }
}
