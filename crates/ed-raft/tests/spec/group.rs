//! A group of hosts joined by a [network](crate::network), and the log of events that a script prints.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ed_raft::{Barrier, BarrierState, Config, Floor, HistoryId, NodeId, Receipt, Replica, RoleName, Stored, Term};

use crate::host::{Host, Packet};
use crate::network::Network;
use crate::show;

const STEP: Duration = Duration::from_millis(1);
/// Long enough for many campaigns. A replica that has not won by then fails the test.
const ELECTION_LIMIT: Duration = Duration::from_secs(10);
/// Far more packets than any script delivers without time passing.
const MAX_PACKETS: usize = 10_000;

#[derive(Default)]
pub(crate) struct Group {
    pub(crate) config: Config,
    /// The floor that is stored outside the group.
    pub(crate) floor: Option<Floor>,
    pub(crate) hosts: BTreeMap<NodeId, Host>,
    pub(crate) network: Network,
    /// The paused hosts, each with its undelivered packets.
    pub(crate) paused: BTreeMap<NodeId, Vec<Packet>>,
    /// Hosts that receive packets, but send only control messages.
    pub(crate) behind: BTreeSet<NodeId>,
    pub(crate) stopped_clocks: BTreeSet<NodeId>,
    /// Copies of whole machines.
    pub(crate) saved: BTreeMap<NodeId, Host>,
    /// The receipt of each value that was put.
    pub(crate) receipts: BTreeMap<String, Receipt>,
    pub(crate) syncs: Vec<WaitingSync>,
    /// While set, the hosts do not look at their barriers.
    pub(crate) ignores_syncs: bool,
    /// The lines that the script has yet to print.
    pub(crate) story: Vec<String>,
    /// The term that each host leads, as last printed.
    leading: BTreeMap<NodeId, Term>,
    hosts_made: u64,
}

pub(crate) struct WaitingSync {
    pub(crate) at: NodeId,
    pub(crate) barrier: Barrier,
    pub(crate) from: Option<Receipt>,
}

impl Group {
    pub(crate) fn host(&mut self, id: NodeId) -> &mut Host {
        self.hosts.get_mut(&id).expect("the script names a host that exists")
    }

    pub(crate) fn replica(&self, id: NodeId) -> &Replica {
        self.hosts[&id].replica().expect("the script names a host that is running")
    }

    /// Starts a new machine, replacing any with the same name.
    pub(crate) fn add_host(&mut self, id: NodeId, stored: Stored) {
        self.hosts_made += 1;
        let mut host = Host::new(id, self.config.clone(), stored, self.hosts_made);
        host.start();
        self.hosts.insert(id, host);
    }

    /// Starts the first members of a new history, each on its first snapshot.
    pub(crate) fn create(&mut self, ids: &[NodeId]) {
        let initial = Stored::initial(HistoryId(self.hosts_made), ids.iter().copied());
        ids.iter().for_each(|&id| self.add_host(id, initial.clone()));
    }

    /// Creates a group, and leaves its first member serving term 1, with every member verified.
    pub(crate) fn establish(&mut self, ids: &[NodeId]) {
        self.create(ids);
        self.campaign(ids[0], RoleName::Leader);
        self.wait(self.config.lease, |_| false);
        assert!(ids.iter().all(|id| self.replica(*id).status().is_ready(self.hosts[id].clock)));
        self.story.clear();
    }

    /// Advances time, with only `id` campaigning, until `id` has `role` in a new term.
    pub(crate) fn campaign(&mut self, id: NodeId, role: RoleName) {
        let state = |group: &Self| (group.replica(id).role(), group.replica(id).term());
        let before = state(self);
        for _ in 0..ELECTION_LIMIT.as_millis() {
            self.wait(STEP, |other| other == id);
            if state(self) != before && self.replica(id).role() == role {
                return;
            }
        }
        self.story.push(format!("{} cannot win", show::name(id)));
    }

    /// Advances time. Timers fire on leaders, and on the other hosts only if they `may_campaign`.
    pub(crate) fn wait(&mut self, span: Duration, may_campaign: impl Fn(NodeId) -> bool) {
        for _ in 0..span.as_millis() {
            for (id, host) in self.hosts.iter_mut().filter(|(id, _)| !self.stopped_clocks.contains(id)) {
                host.clock = host.clock + STEP;
                let is_ticked = |replica: &Replica| replica.leading().is_some() || may_campaign(*id);
                if self.behind.contains(id) {
                    host.call(Replica::send_lease_probes);
                } else if !self.paused.contains_key(id) && host.replica().is_some_and(is_ticked) {
                    host.call(Replica::tick);
                }
            }
            self.come_to_rest();
        }
    }

    /// Delivers packets and completes writes until nothing is left to do at the current time.
    pub(crate) fn come_to_rest(&mut self) {
        for _ in 0..MAX_PACKETS {
            for (id, host) in self.hosts.iter_mut().filter(|(id, _)| !self.paused.contains_key(id)) {
                let packets = if self.behind.contains(id) { host.collect_control() } else { host.collect() };
                packets.into_iter().for_each(|packet| self.network.send(packet));
            }
            self.narrate_leaders();
            if !self.ignores_syncs {
                self.answer_syncs();
            }
            let Some(packet) = self.network.arriving.pop_front() else { return };
            self.arrive(packet);
        }
        panic!("the replicas never stop talking");
    }

    /// Resumes a host, which receives all its waiting packets before it writes or sends anything.
    pub(crate) fn resume(&mut self, id: NodeId) {
        self.paused.remove(&id).expect("the host is paused").into_iter().for_each(|packet| self.arrive(packet));
    }

    fn arrive(&mut self, packet: Packet) {
        let (_, to) = packet.link();
        if let Some(waiting) = self.paused.get_mut(&to) {
            waiting.push(packet);
        } else if self.hosts.get_mut(&to).is_some_and(|host| host.receive(packet)) {
            self.story.push(format!("{} installs a snapshot", show::name(to)));
        }
    }

    fn narrate_leaders(&mut self) {
        for (&id, host) in &self.hosts {
            let leads = host.replica().and_then(Replica::leading);
            let led = self.leading.remove(&id);
            self.leading.extend(leads.map(|term| (id, term)));
            match leads {
                _ if leads == led || host.process.is_none() => {}
                Some(term) => self.story.push(format!("{} leads term {term}", show::name(id))),
                None => self.story.push(format!("{} steps down", show::name(id))),
            }
        }
    }

    fn answer_syncs(&mut self) {
        self.syncs.retain(|sync| {
            let Some(replica) = self.hosts[&sync.at].replica() else { return false };
            let verdict = match replica.barrier_state(sync.barrier) {
                BarrierState::Waiting => return true,
                BarrierState::Void => "must be asked again".to_owned(),
                BarrierState::Passed => match replica.committed_meta().sync(sync.from) {
                    Ok(_) => "succeeds".to_owned(),
                    Err(error) => format!("fails: {error}"),
                },
            };
            self.story.push(format!("the sync at {} {verdict}", show::name(sync.at)));
            false
        });
    }
}
