//! Runs in which clients name the libraries that nodes forward for, while the leads keep moving.
//!
//! Each write appends a new number to one of a few lists, and no client sends a write twice. So the lists show which writes have
//! landed, how often, and in which order. The run looks at them in every tick, and so knows when.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ed_raft::{Term, Time};
use edkv_cluster::{AdminOp, Placement};
use edkv_core::rebalance::Host;
use edkv_session::BRIEF_HOLD;
use edkv_wire::ErrorReply;
use edkv_wire::resp::{Reply, Writer};

use super::faults::Fault;
use super::process::Node;
use super::sessions::Connection;
use super::{Cluster, FAULT_TICKS, MachineId};
use crate::host::call;
use crate::rng::RngExt;
use crate::{Count, Rule};

const LIBRARIES: [&str; 6] = ["ioredis", "node-redis", "redis-rs", "GlidePySync", "fred", "fred"];
const LISTS: [&str; 3] = ["a", "b", "c"];
/// A client sends no more while so many of its calls are unanswered.
const MOST_CALLS: usize = 8;

/// The commands of one call, with `#` for the list and `%` for the number.
#[derive(Clone, Copy, Debug)]
struct Form {
    commands: &'static [&'static str],
    pops: bool,
}

const PUSH: Form = Form { commands: &["RPUSH # %"], pops: false };
/// With their weights. A pop ends its connection's forwarding, so those are rare.
const FORMS: [(Form, u32); 7] = [
    (PUSH, 100),
    (Form { commands: &["MULTI", "RPUSH # %", "EXEC"], pops: false }, 30),
    (Form { commands: &["EVAL redis.call('rpush',KEYS[1],%)return{err=ARGV[1]} 1 # TRYAGAIN"], pops: false }, 20),
    (Form { commands: &["LLEN #"], pops: false }, 30),
    (Form { commands: &["MULTI", "RPUSH # %", "LPOP {#}jobs", "EXEC"], pops: true }, 1),
    (Form { commands: &["EVAL redis.call('rpush',KEYS[1],%)redis.call('lpop','{#}jobs') 1 #"], pops: true }, 1),
    (Form { commands: &["MULTI", "RPUSH # %", "EVAL redis.call('lpop','{#}jobs') 1 #", "EXEC"], pops: true }, 1),
];

struct Call {
    form: Form,
    /// The number of the connection's first call.
    connection: usize,
    /// The client's node.
    machine: MachineId,
    landed_at: Option<Time>,
    /// The call must not land from this time on.
    barred_from: Time,
}

struct Client {
    first_call: Option<usize>,
    machine: MachineId,
    /// The [start](Node::started_at) of the process.
    started_at: Time,
    connection: Connection,
    /// The unanswered calls, and the replies so far to the first.
    awaited: VecDeque<usize>,
    replies: Vec<Reply>,
    /// Where a redirection has told the client to go, once it has had all its replies.
    goes_to: Option<MachineId>,
}

/// What one leader has been seen to have in a list.
#[derive(Default)]
struct Sighting {
    term: Term,
    calls: BTreeSet<usize>,
    length: usize,
    /// By connection.
    latest: BTreeMap<usize, usize>,
}

#[derive(Default)]
struct Record {
    /// By number.
    calls: Vec<Call>,
    sightings: [Sighting; LISTS.len()],
    /// The clients that have closed their connections, while their sessions go on.
    departed: Vec<Client>,
}

impl Cluster {
    pub(super) fn play_forwarding(&mut self) {
        let (replicas, shards) = (self.rng.pick(&[3, 3, 5]), self.rng.u32(1..=3));
        self.lay_out(replicas, shards, 2);
        self.file.move_rate = edkv_cluster::ClusterFile::usual_move_rate();
        self.faults = vec![(Fault::Crash, 3), (Fault::Pause, 4), (Fault::Partition, 4), (Fault::Reboot, 1)];
        let (mut clients, mut lines, mut record) = (LIBRARIES.map(|_| None), Vec::new(), Record::default());
        let (faults_in_a_thousand, faults_on_lines) = (self.rng.pick(&[0, 2, 8]), self.rng.pick(&[0, 5, 30]));
        for _ in 0..FAULT_TICKS {
            if let Some(placement) = self.placement() {
                self.move_leads(&placement);
                if self.rng.u32(..1_000) < faults_in_a_thousand {
                    self.inject_fault();
                }
                for (client, habits) in clients.iter_mut().zip(LIBRARIES.into_iter().zip(LISTS.into_iter().cycle())) {
                    *client = self.be_a_named_library(client.take(), habits, &mut record);
                }
                self.let_sessions_linger(&mut record.departed);
                self.work_lines(&mut lines, faults_on_lines);
                (0..LISTS.len()).for_each(|list| self.look_at_list(list, &placement, &mut record));
            } else {
                self.operate();
            }
            self.tick();
        }
        self.heal();
    }

    fn move_leads(&mut self, placement: &Placement) {
        if self.op.is_none() && self.rng.u32(..100) == 0 {
            let zone = self.rng.choice(&placement.nodes).expect("there are nodes").zone.clone();
            self.op = Some(AdminOp::Home { shards: vec![self.rng.u32(placement.slots.shards())], zone });
        }
        self.move_now_and_then(placement);
    }

    /// The node of `client`, unless that has restarted.
    fn node_of(&self, client: &Client) -> Option<&Node> {
        self.node(client.machine).filter(|node| node.started_at == client.started_at)
    }

    fn connect_as(&self, library: &str, machine: MachineId) -> Option<Client> {
        let (_, node) = self.awake().find(|&(id, _)| id == machine)?;
        let (mut connection, (first_call, awaited, replies, goes_to)) = (Connection::open(node), Default::default());
        connection.send(&[format!("CLIENT SETINFO LIB-NAME {library}")]);
        connection.poll(node);
        Some(Client { first_call, machine, started_at: node.started_at, connection, awaited, replies, goes_to })
    }

    fn be_a_named_library(
        &mut self,
        client: Option<Client>,
        (library, list): (&str, &str),
        record: &mut Record,
    ) -> Option<Client> {
        let anywhere = self.any_machine();
        let mut client = client.or_else(|| self.connect_as(library, anywhere))?;
        let is_redirected = client.goes_to.is_some() && client.awaited.is_empty();
        if is_redirected || self.node_of(&client).is_none() || self.rng.u32(..400) == 0 {
            self.trace(format_args!("the client of {:?} leaves", client.awaited));
            client.awaited.iter().for_each(|&number| record.calls[number].barred_from = self.now + BRIEF_HOLD);
            let next = client.goes_to.unwrap_or(anywhere);
            record.departed.push(client);
            return self.connect_as(library, next);
        }
        if self.machines[client.machine].idle_until > self.now {
            return Some(client);
        }
        if client.goes_to.is_none() && client.awaited.len() < MOST_CALLS && self.rng.percent(10) {
            self.send_pipeline(&mut client, list, &mut record.calls);
        }
        let node = self.node_of(&client)?;
        for reply in client.connection.poll(node) {
            client.replies.push(reply);
            let is_whole = |number: &mut usize| record.calls[*number].form.commands.len() == client.replies.len();
            if let Some(number) = client.awaited.pop_front_if(is_whole) {
                self.judge_replies(&mut client, number, &mut record.calls[number]);
            }
        }
        Some(client)
    }

    fn send_pipeline(&mut self, client: &mut Client, list: &str, calls: &mut Vec<Call>) {
        let (connection, mut commands) = (*client.first_call.get_or_insert(calls.len()), Vec::new());
        // A client mostly stays with one list, or another shard would soon redirect it.
        let list = if self.rng.percent(3) { self.rng.pick(&LISTS) } else { list };
        for _ in 0..self.rng.u32(1..=4) {
            let (form, number) = (self.rng.weighted(&FORMS).unwrap_or(PUSH), calls.len());
            commands.extend(form.commands.iter().map(|it| it.replace('#', list).replace('%', &number.to_string())));
            calls.push(Call { form, connection, machine: client.machine, landed_at: None, barred_from: Time::NEVER });
            client.awaited.push_back(number);
        }
        self.trace(format_args!("{} gets {commands:?}", self.machines[client.machine].name));
        client.connection.send(&commands);
    }

    fn judge_replies(&mut self, client: &mut Client, number: usize, call: &mut Call) {
        let replies = std::mem::take(&mut client.replies);
        self.trace(format_args!("call {number} got {replies:?}"));
        let says = |what: &str| format!("{what}: call {number}, {:?}, got {replies:?}", call.form.commands);
        let Some(error) = replies.iter().find_map(|it| if let Reply::Error(error) = it { Some(error) } else { None })
        else {
            return;
        };
        match error {
            // The script's own.
            ErrorReply::TryAgain(words) if words.is_empty() => {}
            ErrorReply::Unknown(_) => {
                let has_popped = call.form.pops && call.landed_at.is_some();
                self.violations.require(!has_popped, Rule::Forwarding, || says("a job is lost"));
                self.stats.count(Count::UnansweredWrites);
                call.barred_from = self.now;
            }
            _ => {
                self.violations
                    .require(call.landed_at.is_none(), Rule::Forwarding, || says("a refused write has landed"));
                call.barred_from = self.now;
                let address =
                    if let ErrorReply::Moved { address, .. } = error { address.split(':').next() } else { None };
                let anywhere = self.any_machine();
                client.goes_to = Some(address.and_then(|name| self.machine_named(name)).unwrap_or(anywhere));
            }
        }
    }

    fn let_sessions_linger(&self, departed: &mut Vec<Client>) {
        let has_ended = |client: &mut Client| {
            let is_awake = self.machines[client.machine].idle_until <= self.now;
            self.node_of(client).is_none_or(|node| is_awake && !client.connection.linger(node))
        };
        for client in Vec::from_iter(departed.extract_if(.., has_ended)) {
            if let Some(node) = self.node_of(&client) {
                client.connection.close(node);
            }
        }
    }

    /// Checks the numbers that are new in a list. A new leader may lack some of the last one's, so its list is read anew.
    fn look_at_list(&mut self, list: usize, placement: &Placement, Record { calls, sightings, .. }: &mut Record) {
        let (key, sighting) = (LISTS[list], &mut sightings[list]);
        let (number, mut landed) = (placement.slots.shard_of_key(key), Vec::new());
        let Some((machine, node)) = self.serving(number).next() else { return };
        node.with_shard(number, |shard| {
            if sighting.term != shard.replica().term() {
                *sighting = Sighting { term: shard.replica().term(), ..Sighting::default() };
            }
            shard.execute(node.now(), &mut Writer::default(), |keys, out| {
                landed.extend((sighting.length..).map_while(|at| call(keys, &format!("lindex {key} {at}"), out)));
            })
        });
        sighting.length += landed.len();
        for number in landed.into_iter().map(|number| number as usize) {
            let call = &mut calls[number];
            let is_in_order = sighting.latest.insert(call.connection, number) < Some(number);
            let is_first_sight = call.landed_at.is_none();
            let landed_at = *call.landed_at.get_or_insert(self.now);
            let wrong = match () {
                () if !sighting.calls.insert(number) => "twice",
                () if !is_in_order => "behind a later write of its connection",
                () if landed_at >= call.barred_from => "after it was refused, or its client had left",
                () if is_first_sight && call.machine != machine => {
                    self.stats.count(Count::ForwardedWrites);
                    continue;
                }
                () => continue,
            };
            self.violations
                .report(Rule::Forwarding, || format!("call {number}, {:?}, has landed {wrong}", call.form.commands));
        }
    }
}
