//! Runs in which clients send each write with an id, again and again until it is answered, while the shard moves and splits.
//!
//! Each client has keys of its own and makes one write at a time, so it knows the one right reply to each. Copies of its old
//! requests arrive seconds late, and a reader watches its values for any that vanishes and comes back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ed_raft::Time;
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, NEVER_APPLIED, SLOTS};

use super::durable_keys::value_in;
use super::faults::Fault;
use super::sessions::Connection;
use super::splits::Splitter;
use super::{Cluster, FAULT_TICKS, MachineId};
use crate::rng::RngExt;
use crate::{Count, Rule};

const CLIENTS: usize = 6;
const MOST_SHARDS: u32 = 4;
/// Once the faults have ended, every client must get a write through in so many ticks.
const LAST_TICKS: u32 = 1_500;

/// `#` stands for the client's key, and `@` for `ED.ONCE` with that key and the write's id.
const INCREMENTS: [&str; 4] = [
    "@ WHOLE INCR #",
    "MULTI;@;INCR #;EXEC",
    "@ WHOLE EVAL return(redis.call('incr',KEYS[1])) 1 #",
    // The first id expires during the run.
    "ED.ONCE # brief EX 1 WHOLE DEL {#}none;@ WHOLE INCR #",
];
const POPS: [&str; 3] = ["@ WHOLE LPOP {#}jobs", "@ WHOLE BLPOP {#}jobs 0.05", "MULTI;@;RPOP {#}jobs;EXEC"];

/// A request, and the last number in its reply.
#[derive(Clone)]
struct Write {
    commands: Vec<String>,
    right_reply: Option<i64>,
}

#[derive(Default)]
struct Client {
    key: String,
    /// One of edkv's own clients, which puts rising numbers, and says which try is the first.
    is_own: bool,
    /// The receipt of that client's last put.
    receipt: Option<String>,
    /// The counter, or the last put that has succeeded.
    value: i64,
    job: Option<i64>,
    number: i64,
    write: Option<Write>,
    answered: Vec<Write>,
    answered_at: Time,
    call: Option<Call>,
    late_copy: Option<(Write, Call)>,
    /// The reader's request, and the least that it may see.
    read: Option<(i64, Call)>,
    last_read: i64,
    vanished: BTreeSet<i64>,
    /// The puts that have ended in an error, and when.
    lost: BTreeMap<i64, Time>,
}

struct Call {
    /// With the [start](super::process::Node::started_at) of its process.
    machine: (MachineId, Time),
    connection: Connection,
    missing: usize,
    sent: Time,
    patient_until: Time,
}

/// The number that ends `reply`, unless that is nil.
fn last_number(reply: &Reply) -> Option<i64> {
    match reply {
        Reply::Array(replies) => last_number(replies.last()?),
        Reply::Nil => None,
        other => value_in(other),
    }
}

impl Cluster {
    pub(super) fn play_repeats(&mut self) {
        self.splitter = Some(Splitter::idle(self.rng.fork(), 100, 5));
        self.lay_out(3, 1, 2);
        self.file.move_rate = edkv_cluster::ClusterFile::usual_move_rate();
        self.faults = vec![(Fault::Crash, 4), (Fault::Pause, 3), (Fault::Partition, 6), (Fault::Reboot, 1)];
        let mut clients: [Client; CLIENTS] =
            std::array::from_fn(|at| Client { key: format!("fare{at}"), is_own: at % 3 == 0, ..Client::default() });
        let (faults_in_a_thousand, splits_in_a_thousand) = (self.rng.pick(&[2, 8, 20]), self.rng.pick(&[0, 3]));
        for _ in 0..FAULT_TICKS {
            if let Some(placement) = self.placement() {
                self.move_now_and_then(&placement);
                if self.rng.u32(..1_000) < splits_in_a_thousand {
                    let at = self.rng.u16(1..SLOTS);
                    self.order_split(&placement, at, MOST_SHARDS);
                }
                if self.rng.u32(..1_000) < faults_in_a_thousand {
                    self.inject_fault();
                }
                clients.iter_mut().for_each(|client| self.repeat(client));
            } else {
                self.operate();
            }
            self.tick();
        }
        self.heal();
        let healed_at = self.now;
        let have_written = (0..LAST_TICKS).any(|_| {
            clients.iter_mut().for_each(|client| self.repeat(client));
            self.tick();
            clients.iter().all(|client| client.answered_at > healed_at)
        });
        self.violations.require(have_written, Rule::Outage, || "a repeat gets no reply in a healthy cluster".into());
    }

    fn repeat(&mut self, client: &mut Client) {
        self.read_value(client);
        self.send_late_copy(client);
        if client.write.is_none() && self.rng.percent(30) {
            client.write = Some(self.draw_write(client));
        }
        let Some(write) = &mut client.write else { return };
        let Some(mut call) = client.call.take().or_else(|| self.call(&client.key, &write.commands)) else { return };
        let again = format!("AGAIN {}", client.receipt.as_deref().unwrap_or("-"));
        write.commands.iter_mut().for_each(|command| *command = command.replace("FIRST", &again));
        match self.outcome_of(&mut call) {
            None => client.call = Some(call),
            Some(None) => self.stats.count(Count::Repeats),
            Some(Some(reply)) => self.judge_reply(client, &reply),
        }
    }

    fn draw_write(&mut self, client: &mut Client) -> Write {
        client.number += 1;
        let (pipeline, right_reply) = match self.rng.u32(..4) {
            _ if client.is_own => {
                (format!("ED.HOLD 0;ED.CLIENT 0.2.0;@ FIRST ED.SET # {} DURABLE", client.number), None)
            }
            0 if client.job.is_none() => {
                client.job = Some(client.number);
                (format!("@ WHOLE RPUSH {{#}}jobs {}", client.number), Some(1))
            }
            0 | 1 => (self.rng.pick(&POPS).into(), client.job.take()),
            _ => (self.rng.pick(&INCREMENTS).into(), Some(client.value + 1)),
        };
        let pipeline = pipeline.replace('@', &format!("ED.ONCE # {}", client.number)).replace('#', &client.key);
        Write { commands: pipeline.split(';').map(String::from).collect(), right_reply }
    }

    fn judge_reply(&mut self, client: &mut Client, reply: &Reply) {
        let write = client.write.clone().expect("the reply is to that");
        self.trace(format_args!("{:?} got {reply:?}", write.commands));
        match reply {
            Reply::Error(ErrorReply::Lost(loss)) if client.is_own => {
                client.receipt = Some(loss.resume.to_string());
                client.lost.insert(client.number, self.now);
                self.stats.count(Count::PutsLost);
            }
            Reply::Error(error) if client.is_own && error.to_string().contains(NEVER_APPLIED) => {
                let was_seen = client.last_read == client.number || client.vanished.contains(&client.number);
                self.violations
                    .require(!was_seen, Rule::Once, || format!("{:?} was seen, and got {error}", write.commands));
                client.lost.insert(client.number, self.now);
            }
            Reply::Error(error) => return self.judge_error(&write, error),
            Reply::Array(pair) if client.is_own => {
                (client.value, client.receipt) = (client.number, pair[1].as_str().map(String::from));
            }
            _ => {
                self.require_right(&write, reply);
                client.value += i64::from(write.commands.iter().any(|it| it.to_lowercase().contains("incr")));
                client.answered.push(write);
            }
        }
        (client.write, client.answered_at) = (None, self.now);
    }

    fn judge_error(&mut self, write: &Write, error: &ErrorReply) {
        let may_pass =
            error.is_refusal() || matches!(error.code(), "LOST" | "UNKNOWN" | "TIMEOUT" | "ASK" | "EXECABORT");
        self.violations.require(may_pass, Rule::Once, || format!("{:?} got {error}", write.commands));
    }

    fn require_right(&mut self, write: &Write, reply: &Reply) {
        let says = || format!("{:?} got {reply:?}, and not {:?}", write.commands, write.right_reply);
        self.violations.require(last_number(reply) == write.right_reply, Rule::Once, says);
    }

    fn send_late_copy(&mut self, client: &mut Client) {
        if client.late_copy.is_none() && !client.answered.is_empty() && self.rng.percent(10) {
            let write = client.answered[self.rng.usize(..client.answered.len())].clone();
            client.late_copy = self.call(&client.key, &write.commands).map(|call| (write, call));
        }
        let Some((write, mut call)) = client.late_copy.take() else { return };
        match self.outcome_of(&mut call) {
            None => client.late_copy = Some((write, call)),
            Some(None) => {}
            Some(Some(Reply::Error(error))) => self.judge_error(&write, &error),
            Some(Some(reply)) => self.require_right(&write, &reply),
        }
    }

    /// A plain read, which may show a write that is then lost. No repeat may bring that write back.
    fn read_value(&mut self, client: &mut Client) {
        let begin = |it: &mut Self| Some((client.value, it.call(&client.key, &[format!("GET {}", client.key)])?));
        let Some((least, mut call)) = client.read.take().or_else(|| begin(self)) else { return };
        let Some(outcome) = self.outcome_of(&mut call) else { return client.read = Some((least, call)) };
        let Some(value) = outcome.as_ref().and_then(value_in) else { return };
        let (key, last) = (&client.key, std::mem::replace(&mut client.last_read, value));
        self.violations
            .require(value >= least, Rule::Once, || format!("{key} is {value}, after {least} was confirmed"));
        let has_returned =
            client.vanished.contains(&value) || client.lost.get(&value).is_some_and(|&at| at < call.sent);
        self.violations.require(!has_returned, Rule::History, || format!("{key} is {value} again, which was lost"));
        client.vanished.extend((value < last).then_some(last));
    }

    /// Sends `commands` to a node that serves `key` by some node's map, which may be old.
    fn call(&mut self, key: &str, commands: &[String]) -> Option<Call> {
        let shard = self.slots_for_a_client()?.shard_of_key(key);
        let patient_until = self.now + Duration::from_millis(self.rng.pick(&[0, 20, 300, 3_000, 3_000]));
        let (id, node) = self.serving(shard).next()?;
        let mut connection = Connection::open(node);
        connection.send(commands);
        Some(Call {
            machine: (id, node.started_at),
            connection,
            missing: commands.len(),
            sent: self.now,
            patient_until,
        })
    }

    /// `None` while the call goes on. Then its last reply, unless the client has given up.
    fn outcome_of(&mut self, call: &mut Call) -> Option<Option<Reply>> {
        let (id, started_at) = call.machine;
        let node = self.awake().find(|&(other, node)| other == id && node.started_at == started_at);
        let mut replies = node.map(|(_, node)| call.connection.poll(node)).unwrap_or_default();
        call.missing -= replies.len();
        if call.missing == 0 { Some(replies.pop()) } else { (self.now > call.patient_until).then_some(None) }
    }
}
