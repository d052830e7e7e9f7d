//! A lane is a thread that replicates some of the node's shards.
//!
//! In each *round* it collects from those that have something to do. All that they have for one peer leaves in one
//! packet, and all that they have for the disk in one batch. It has its own links to each peer, and reads the
//! links of the peers' lanes.
//!
//! [`lanes`] says which lane has which shard, and a [`Scaler`] how many are in use. A lane hears of work through its
//! [`inbox`].

pub(crate) mod awake;
mod inbox;
mod lanes;
mod leadership;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::Time;
use edkv_core::flow::tuning::{MAX_TRANSFERS, TARGET_UTILIZATION};
use edkv_core::flow::{Limits, Load, Scaler, Utilization};
use edkv_core::replica::{FlushToken, Now, Output, Shard};
use edkv_log::Batch;

pub(crate) use self::lanes::Lanes;
use self::leadership::Leadership;
use crate::clock;
use crate::node::Node;
use crate::peers::Links;
use crate::shard_lock::BRIEF_WAIT;
use crate::threads::{self, TimeSlice};

pub(crate) struct Lane {
    node: Arc<Node>,
    number: usize,
    shards: BTreeMap<u32, Charge>,
    links: Links,
    limits: Limits,
    output: Output,
    batch: Batch,
    tokens: Vec<(u32, FlushToken)>,
    /// When it last reported to the [`Scaler`], with its processor time then, and the process's.
    reported: (Time, [Duration; 2]),
    /// The share of its time that it has been working, or of the node's cores that the process has, if that is more.
    utilization: Utilization,
    cores: f32,
}

/// A shard in a lane's charge, as the lane remembers it between rounds.
#[derive(Clone, Copy)]
struct Charge {
    due: Time,
    is_transferring: bool,
    /// It stays for a heartbeat at least. Two lanes that each saw reason to pass it on would otherwise do nothing else.
    arrived_at: Time,
}

/// What a lane keeps count of during a round.
struct Round {
    now: Now,
    heartbeat: Duration,
    lanes_in_use: usize,
    load: Load,
    /// How many snapshots it is sending.
    transfers: usize,
    /// The shards to pass on when the round is over, each with its next lane.
    leaving: Vec<(u32, usize)>,
}

impl Lane {
    pub(crate) async fn run(node: Arc<Node>, number: usize) {
        let mut lane = Self {
            links: Links::new(node.clone(), number),
            limits: Limits::default(),
            node: node.clone(),
            number,
            shards: BTreeMap::new(),
            output: Output::default(),
            batch: Batch::new(),
            tokens: Vec::new(),
            reported: Default::default(),
            utilization: Utilization::default(),
            cores: threads::cores() as f32,
        };
        let inbox = node.lanes.inbox(number);
        let alarm = inbox.alarm().expect("a node that is starting has a file descriptor to spare");
        loop {
            let began = clock::now().time;
            lane.report_work(began);
            lane.read_inbox();
            let due = lane.round().await;
            inbox.sleep_until(&alarm, due).await;
            lane.report_stall(due.max(began));
        }
    }

    fn report_work(&mut self, now: Time) {
        if now - self.reported.0 >= Scaler::REPORT_EVERY {
            let worked = [clock::worked(), clock::process_worked()];
            let (then, before) = std::mem::replace(&mut self.reported, (now, worked));
            let [share, cores] = [0, 1].map(|which| (worked[which] - before[which]).div_duration_f32(now - then));
            self.node.lanes.scaler.lock().report(self.number, share, now);
            self.utilization = self.utilization.followed_by(share.max(cores / self.cores), now);
        }
    }

    /// Slow syncs after a stall are no fault of the network's, and the operator needs to know which it was.
    fn report_stall(&self, due: Time) {
        let late = clock::now().time - due;
        if late > self.node.settings().timing.lease / 2 {
            tracing::warn!(lane = self.number, "stalled for {late:.0?}: the machine is paused or short of processor");
        }
    }

    fn read_inbox(&mut self) {
        let (inbox, now) = (self.node.lanes.inbox(self.number), clock::now());
        for (shard, token) in inbox.take_flushed() {
            self.node.post(shard, false, move |shard| {
                shard.flushed(now, token);
                Vec::new()
            });
        }
        for (shard, due) in inbox.take_stirred() {
            // One that has gone to another lane since was stirred again there, and collected from in full.
            if self.node.lanes.of(shard) == self.number {
                let arrival = Charge { due, is_transferring: false, arrived_at: now.time };
                let charge = self.shards.entry(shard).or_insert(arrival);
                charge.due = charge.due.min(due);
            }
        }
    }

    /// Collects from every shard that is due, and returns when the next one will be.
    async fn round(&mut self) -> Time {
        let (mut round, mut slice) = (self.begin_round(), TimeSlice::begin());
        let now = round.now.time;
        for (shard, mut charge) in self.due_by(now) {
            slice.pause_if_over().await;
            let next_lane = self.collect(shard, &mut charge, &mut round);
            if next_lane == Some(self.number) {
                self.shards.insert(shard, charge);
            } else {
                self.shards.remove(&shard);
                round.leaving.extend(next_lane.map(|lane| (shard, lane)));
            }
        }
        self.links.send_queued();

        let lanes = &self.node.lanes;
        lanes.inbox(self.number).pace(round.load);
        self.node.log.submit(&mut self.batch, &mut self.tokens);
        // Only now, so that a shard's records reach the log in order.
        round.leaving.into_iter().for_each(|(shard, lane)| lanes.pass(shard, lane));
        self.shards.values().map(|charge| charge.due).fold(self.links.review(now), Time::min)
    }

    fn begin_round(&self) -> Round {
        let (now, lanes) = (clock::now(), &self.node.lanes);
        let lanes_in_use = lanes.scaler.lock().in_use();
        let (flush, bytes) = self.node.log.last_flush();
        let load = if self.utilization.as_of(now.time) > TARGET_UTILIZATION { Load::new } else { Load::starved };
        let load = load(awake::longest(now.time), flush, bytes);
        let transfers = self.shards.values().filter(|charge| charge.is_transferring).count();
        let heartbeat = self.node.settings().timing.heartbeat_interval();
        Round { now, heartbeat, lanes_in_use, load, transfers, leaving: Vec::new() }
    }

    fn due_by(&self, now: Time) -> Vec<(u32, Charge)> {
        self.shards.iter().filter(|(_, charge)| charge.due <= now).map(|(&shard, &charge)| (shard, charge)).collect()
    }

    /// Collects from one shard, and returns the lane that should do so next, unless the replica has left the node.
    fn collect(&mut self, number: u32, charge: &mut Charge, round: &mut Round) -> Option<usize> {
        let (now, lanes) = (round.now, &self.node.lanes);
        // Snapshots are spread over all the lanes, and the parts of each must take one connection.
        let transfer_lane = lanes.dealt_to(number, lanes.count());
        let may_transfer = round.transfers < MAX_TRANSFERS && transfer_lane == self.number;
        let was_transferring = charge.is_transferring;
        let mut state_size = None;
        let under_lock = |shard: &mut Shard| {
            let waited = shard.replica().tail(now.time).unwrap_or_default().age;
            shard.set_load(round.load);
            shard.set_shortage(self.node.shortage(number));
            charge.due = shard.collect(now, may_transfer, &mut self.limits, &mut self.output);
            state_size = Some(shard.state_size());
            if shard.is_serving(now) {
                // A leader that holds its lease but commits nothing has served only until its oldest speculative write.
                self.node.availability.note(number, now.time, waited);
            }
            charge.is_transferring = shard.is_transferring();
            (Leadership::of(shard), shard.replica().snapshot_wanted(now.time).is_some())
        };
        let Ok(collected) = self.node.collect_from(number, under_lock) else {
            charge.due = clock::now().time + BRIEF_WAIT;
            return Some(self.number);
        };
        round.transfers -= usize::from(was_transferring);
        self.node.disk.note_size(number, state_size);
        // A replica that has gone leads no longer, and that is news too.
        let leadership = collected.map(|(leadership, _)| leadership).unwrap_or_default();
        leadership.report(number, lanes.replace_leadership(number, leadership), &self.node);
        let (_, wants_transfer) = collected?;
        round.transfers += usize::from(charge.is_transferring);
        self.deliver(number);

        let lanes = &self.node.lanes;
        Some(if now.time - charge.arrived_at < round.heartbeat {
            self.number
        } else if !leadership.leads_here() {
            lanes.heard_on(number)
        } else if charge.is_transferring {
            self.number
        } else if wants_transfer {
            transfer_lane
        } else {
            lanes.dealt_to(number, round.lanes_in_use)
        })
    }

    /// Adds what has just been collected from `shard` to the round's packets and its batch.
    fn deliver(&mut self, shard: u32) {
        let token = self.output.deliver(shard, &mut self.batch, |to, letter| match letter.is_express() {
            true => self.node.express.send(to, shard, letter),
            false => self.links.queue(to, shard, letter),
        });
        self.tokens.extend(token.map(|token| (shard, token)));
        self.node.memory.discard(self.output.take_garbage());
    }
}
