//! A machine: its disks, and its node, which first waits for a cluster and then runs in one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ed_raft::Time;
use edkv_cluster::{ClusterId, Placement};
use edkv_core::bootstrap::{self, Answer, Newcomer, Request, Stage, Volume};
use edkv_core::rebalance::{Host, Preloader, submit_admin_op};
use edkv_core::recovery::versions_to_skip;
use edkv_log::{Disk, FreshnessMarker, Log, MemDisk, Options, Owner, Preload, Recovered};

use super::commands::Run;
use super::faults::Loss;
use super::process::Process;
use super::witnessing::Truth;
use super::{Cluster, MachineId};
use crate::rng::RngExt;
use crate::{Count, Rule};

const LOG: Options = Options { segment_bytes: 64 << 10, min_log_bytes: 128 << 10 };

#[derive(Default)]
pub(super) struct Machine {
    pub(super) name: String,
    pub(super) disks: Disks,
    pub(super) state: State,
    pub(super) truth: Truth,
    /// Until this time the machine does nothing, because it is down or paused.
    pub(super) idle_until: Time,
    /// The machine's side of a partition, and when the partition ends. Side 0 holds all the other machines.
    pub(super) side: (u32, Time),
    /// Until this time the operator's commands do not reach the machine.
    pub(super) hidden_until: Time,
    /// Whether the node has learnt of its removal, and has exited permanently.
    pub(super) has_left: bool,
    /// How the machine lost data. Cleared once the machine has caught up.
    pub(super) loss: Option<Loss>,
    /// Whether the freshness marker was made after that loss, so that it cannot tell an old copy from the lost disk.
    pub(super) has_blind_marker: bool,
    /// While the volume is unmounted: the real data directory, and when it will be mounted again.
    pub(super) unmounted: Option<(MemDisk, Time)>,
    /// Whether an init wrote to the empty mount point, whose freshness marker then reports a loss in the real
    /// directory.
    pub(super) was_created_twice: bool,
    /// Earlier copies of the data directory, each with the first id of its cluster.
    pub(super) old_disks: Vec<(ClusterId, MemDisk)>,
    /// The id in the machine's cluster file.
    pub(super) file_id: Option<ClusterId>,
}

#[derive(Default)]
pub(super) enum State {
    #[default]
    Down,
    Waiting(Newcomer),
    Running(Box<Process>),
}

/// A host's runtime directory, which holds a freshness marker for each cluster that the node has belonged to.
pub(super) type Tmpfs = RefCell<BTreeMap<String, MemDisk>>;

#[derive(Default)]
pub(super) struct Disks {
    pub(super) data: MemDisk,
    pub(super) tmpfs: Tmpfs,
    /// The runtime directory of the host on which the data directory previously ran.
    pub(super) other_host: Tmpfs,
    entropy: std::cell::Cell<u64>,
}

impl Volume for Disks {
    fn disk(&self, _create: bool) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(self.data.clone()))
    }

    fn open_log(&self, owner: &Owner) -> edkv_log::Result<(Log, Recovered)> {
        self.open_log_with(owner, None)
    }

    /// As after a reboot, which is the harder case: an init may then meet unmounted volumes.
    fn was_sealed(&self) -> bool {
        false
    }
}

impl Disks {
    fn open_log_with(&self, owner: &Owner, host: Option<&dyn Preload>) -> edkv_log::Result<(Log, Recovered)> {
        let marker = FreshnessMarker::on(self.tmpfs.borrow_mut().entry(owner.to_string()).or_default());
        edkv_log::open_with(Arc::new(self.data.clone()), marker, owner, LOG, self.entropy.get(), host)
    }

    /// The placement of the cluster that the data directory is sealed into.
    pub(super) fn placement(&self) -> Option<Placement> {
        bootstrap::load_placement(&self.data).expect("reads do not fail")
    }
}

impl Machine {
    pub(super) fn new(name: &str) -> Self {
        Self { name: name.to_owned(), ..Self::default() }
    }

    pub(super) fn process(&self) -> Option<&Process> {
        if let State::Running(process) = &self.state { Some(process) } else { None }
    }
}

impl Cluster {
    pub(super) fn turn(&mut self, id: MachineId) {
        if self.machines[id].unmounted.as_ref().is_some_and(|(_, until)| *until <= self.now) {
            self.mount(id);
        }
        match self.machines[id].state {
            State::Down => self.start(id),
            State::Waiting(_) if self.rng.percent(10) => self.ask_to_join(id),
            State::Waiting(_) => {}
            State::Running(_) => self.work(id),
        }
    }

    pub(super) fn start(&mut self, id: MachineId) {
        let machine = &mut self.machines[id];
        let Some(placement) = machine.disks.placement() else {
            let newcomer = Newcomer::new(&machine.name, Some(&self.file.name), self.rng.u64(..));
            machine.state = State::Waiting(newcomer.expecting(self.file.replicas).requiring(machine.file_id));
            return;
        };
        let Some(number) = placement.node_named(&machine.name).map(|node| node.number) else {
            return self.leave(id, placement.first_id());
        };
        let owner = bootstrap::owner(&placement, number);
        let is_marker_new = !machine.disks.tmpfs.borrow().contains_key(&owner.to_string());
        machine.has_blind_marker |= machine.loss.is_some() && is_marker_new;
        // Some starts crash halfway.
        while self.rng.percent(20) {
            machine.disks.entropy.set(self.rng.u64(..));
            machine.disks.data.fail_after(self.rng.u64(..32));
            drop(machine.disks.open_log(&owner));
            machine.disks.data.crash();
        }
        machine.disks.entropy.set(self.rng.u64(..));
        let entropy = machine.disks.entropy.get();
        let (has_room, may_keep) = (&|| !entropy.is_multiple_of(4), &|bytes: u64| (entropy ^ bytes).is_multiple_of(3));
        let preloader = Preloader { placement: &placement, entropy, threads: 1, has_room, may_keep };
        let opened = bootstrap::open_migrated(&placement, || machine.disks.open_log_with(&owner, Some(&preloader)));
        let mut opened = opened.expect("a data directory can always be opened");
        let looks = AtomicU64::new(entropy);
        opened.1.limit_preloaded(move || !looks.fetch_add(1, Relaxed).is_multiple_of(29));
        let (cluster, version, is_loss) = (placement.cluster_id, placement.version, opened.1.loss.is_some());
        let process =
            Process::start(number, placement, opened, (&machine.disks.data, machine.file_id), self.now, &mut self.rng);
        machine.state = State::Running(Box::new(process));
        let name = &self.machines[id].name;
        self.trace(format_args!("{name} starts as n{number} of {cluster}, version {version}, loss {is_loss}"));
    }

    /// Kills the process, at a random point in a write.
    pub(super) fn kill(&mut self, id: MachineId) -> &mut Machine {
        self.hang_up(id);
        self.in_flight.retain(|request| request.to != id);
        let machine = &mut self.machines[id];
        if let State::Running(process) = std::mem::take(&mut machine.state) {
            let most = self.rng.pick(&[0, 2, 8, 32]);
            machine.disks.data.fail_after(self.rng.u64(..=most));
            process.die();
        }
        machine.disks.data.crash();
        machine.disks.tmpfs.borrow().values().for_each(MemDisk::crash);
        machine
    }

    /// Call when this machine's node of `cluster` has been told that it was removed.
    pub(super) fn leave(&mut self, id: MachineId, cluster: ClusterId) {
        let name = &self.machines[id].name;
        self.trace(format_args!("{name} has been removed, and ends"));
        let is_false = self.audit.as_ref().is_some_and(|audit| audit.id == cluster && !audit.has_removed(name));
        self.violations.require(!is_false, Rule::Identity, || format!("{name} ends, but was never removed"));
        self.stats.count(Count::Removals);
        self.kill(id).has_left = true;
    }

    /// The reachable nodes' answers to this machine's inquiry. A node answers only if its placement names the inquirer.
    pub(super) fn query_placements(&self, id: MachineId) -> Vec<Answer> {
        let name = &self.machines[id].name;
        let answer = |(other, node): (MachineId, &super::Node)| {
            let placement = node.placement();
            let is_named = placement.node_named(name).is_some() || placement.has_removed(name);
            is_named.then(|| Answer {
                node: self.machines[other].name.clone(),
                placement: Placement::clone(&placement),
                peer: placement.node(node.id().0).map(|it| it.peer.clone()).unwrap_or_default(),
                asker_disks: node.witnesses.disks_of(&placement, name),
            })
        };
        self.reachable_from(id).filter_map(answer).collect()
    }

    /// Only the meta group's leader takes the operation.
    fn report_versions_to_skip(&self, id: MachineId) {
        let Some((node, op)) = self.node(id).and_then(|node| Some((node, versions_to_skip(node)?))) else { return };
        let hosts = self.reachable_from(id).map(|(_, other)| other).chain([node]);
        for host in hosts.filter(|other| other.placement().cluster_id == node.placement().cluster_id) {
            drop(submit_admin_op(host, &op, None));
        }
    }

    fn ask_to_join(&mut self, id: MachineId) {
        let answers = self.query_placements(id);
        let step = |newcomer: &mut Newcomer, disks: &Disks| {
            let before = newcomer.stage(disks)?;
            newcomer.hear(disks, &answers).and(Ok(before))
        };
        let was_empty = matches!(self.step_newcomer(id, step), Some(Stage::Empty { .. }));
        if let Some(joined) = self.machines[id].disks.placement().filter(|_| was_empty) {
            let (name, heard) = (&self.machines[id].name, answers.iter().map(|it| it.placement.cluster_id));
            let heard = heard.filter(|&cluster| cluster == joined.cluster_id).count();
            self.violations.require(2 * heard > joined.copies() - 1, Rule::Identity, || {
                format!("{name} takes the id {} on the word of {heard} nodes", joined.cluster_id)
            });
            self.stats.count(Count::Joins);
        }
    }

    /// Answers an `ED.INIT`.
    pub(super) fn handle_init(&mut self, id: MachineId, request: Request) -> Option<Stage> {
        if let Some(node) = self.node(id) {
            return Some(Stage::Sealed(node.placement().cluster_id));
        }
        let is_seal = matches!(request, Request::Seal(_));
        let stage = self.step_newcomer(id, |newcomer, disks| newcomer.handle(disks, request));
        if let Some(placement) = self.machines[id].disks.placement().filter(|_| is_seal) {
            self.note_seal(placement);
        }
        stage
    }

    /// Runs one step of a node that is waiting for a cluster. The process may die at any point in the step.
    fn step_newcomer(
        &mut self,
        id: MachineId,
        step: impl FnOnce(&mut Newcomer, &Disks) -> Result<Stage, bootstrap::Error>,
    ) -> Option<Stage> {
        let will_crash = !self.is_healed && self.rng.percent(2);
        let Machine { state: State::Waiting(newcomer), disks, .. } = &mut self.machines[id] else { return None };
        disks.entropy.set(self.rng.u64(..));
        if will_crash {
            disks.data.fail_after(self.rng.u64(..24));
        }
        let outcome = step(newcomer, disks);
        let is_sealed = disks.placement().is_some();
        match &outcome {
            Err(bootstrap::Error::Removed(_)) => self.kill(id).has_left = true,
            _ if will_crash || is_sealed => _ = self.kill(id),
            Ok(_) | Err(bootstrap::Error::BadRequest(_)) => {}
            Err(error) => panic!("{} cannot go on: {error}", self.machines[id].name),
        }
        if is_sealed && self.machines[id].unmounted.is_some() {
            self.note_loss(id, Loss::Evident);
        }
        outcome.ok()
    }

    /// Serves the desk, and reconciles. The process may die at any point in the work for a recovery.
    fn do_file_work(&mut self, id: MachineId) {
        let Machine { state: State::Running(process), disks, .. } = &mut self.machines[id] else { return };
        let will_crash = !self.is_healed && self.runs.iter().any(Run::is_changing_things) && self.rng.u32(..1_000) < 2;
        if will_crash {
            disks.data.fail_after(self.rng.u64(..16));
        }
        let former = process.node.placement();
        let mut outcome = if self.rng.percent(50) { process.serve_desk(&disks.data) } else { Ok(()) };
        if outcome.is_ok() && self.rng.percent(20) {
            let replaced = process.reconcile(&disks.data, self.rng.percent(10));
            outcome = replaced.map(|count| (0..count).for_each(|_| self.stats.count(Count::Supersessions)));
        }
        let (current, number) = (process.node.placement(), process.node.id().0);
        if current.cluster_id != former.cluster_id {
            self.hang_up(id);
            self.note_adoption(number, &former, &current);
        }
        if will_crash {
            self.trace(format_args!("FAULT crash of {} in its file work: {outcome:?}", self.machines[id].name));
            self.kill(id);
        } else {
            outcome.expect("the disk works");
        }
    }

    fn work(&mut self, id: MachineId) {
        if !self.consult_witnesses(id) {
            return;
        }
        self.deliver_to(id);
        let Machine { state: State::Running(process), disks, truth, .. } = &mut self.machines[id] else { return };
        if self.rng.percent(70) && process.flush() {
            truth.note_flush_of_data(&disks.data);
        }
        self.do_file_work(id);
        let State::Running(process) = &mut self.machines[id].state else { return };
        if self.rng.percent(20) {
            process.plan();
        }
        let (frames, placement) = (process.round(), process.node.placement());
        self.notice(&placement);
        self.report_versions_to_skip(id);
        frames.into_iter().for_each(|(to, frame)| self.send(id, to, |_, _| frame));
        if self.rng.percent(20) {
            self.gossip(id, &placement);
        }
        if placement.has_removed(&self.machines[id].name) {
            self.leave(id, placement.first_id());
        }
    }
}
