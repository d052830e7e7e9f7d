//! Every kind of command that confirms, through real sessions, and what each reply vouches for.

use ed_raft::Time;
use edkv_core::rebalance::Host;
use edkv_wire::Receipt;
use edkv_wire::resp::Reply;
use fastrand::Rng;

use crate::cluster::durable_keys::value_in;
use crate::cluster::sessions::Connection;
use crate::cluster::{Cluster, MachineId};

/// The value of `durable_keys`.
pub(super) const DURABLE_KEYS: &str = "*bill";

/// What a successful reply vouches for.
#[derive(Clone, Debug)]
pub(super) enum Claim {
    /// That this counter, which only rises, has come so far.
    Count(String, i64),
    /// All up to this place.
    Place(Receipt),
    /// That a write was needless.
    Nothing,
}

#[derive(Clone, Debug)]
enum Question {
    Count(String),
    /// A read of a plain key that only writes with ids change.
    Repeatable(String),
    Place,
    Fate(Receipt),
    Nothing,
}

/// A command that has been sent.
pub(super) struct Bill {
    pub(super) command: String,
    pub(super) shard: u32,
    /// Whether an old primary may answer it.
    pub(super) is_read: bool,
    question: Question,
    /// With the [start](crate::cluster::process::Node::started_at) of its process.
    machine: (MachineId, Time),
    connection: Connection,
}

/// How a [`Bill`] has ended.
pub(super) enum Ending {
    Confirmed(Claim),
    /// A write may or may not survive.
    Unknown,
    Failed,
}

impl Bill {
    /// Sends a command on the keys with `tag` to the leader of `shard`. If it `is_quiet`, the command logs nothing.
    /// `spell` is when `durability remote` began, if it holds.
    pub(super) fn send(
        cluster: &Cluster,
        (shard, tag): (u32, &str),
        (is_quiet, spell): (bool, Option<Time>),
        rng: &mut Rng,
    ) -> Option<Self> {
        let (id, node) = cluster.serving(shard).next()?;
        let mark = node.with_shard(shard, |it| it.mark(node.now()).ok())??;
        let [bill, once] = ["bill", "once-bill"].map(|name| format!("{{{tag}}}{name}"));
        let plain = format!("{{{tag}}}once-{}", spell.map_or(0, |since| since.0));
        // Most are repeats.
        let once_id = cluster.now.0 / 300_000_000;
        let (command, question, is_read) = match rng.u32(..if is_quiet { 7 } else { 15 }) {
            0 => (format!("ED.SYNC {bill} {mark}"), Question::Place, false),
            1 => (format!("ED.FATE {bill} {mark}"), Question::Fate(mark), false),
            2 => (format!("DEL {{{tag}}}no-bill"), Question::Nothing, false),
            3 => (format!("ED.DEL {{{tag}}}absent DURABLE"), Question::Place, false),
            4 => (format!("ED.GET {{{tag}}}0 DURABLE"), Question::Place, true),
            5 => (format!("GET {bill}"), Question::Count(bill), true),
            6 => (format!("EVAL return(redis.call('get','{bill}')) 1 {{{tag}}}"), Question::Count(bill), true),
            7 => (format!("ED.SET {{{tag}}}fare due DURABLE"), Question::Place, false),
            8 | 9 => (format!("ED.ONCE {once} {once_id} EX 1 WHOLE INCR {once}"), Question::Count(once), false),
            10 => (format!("ED.ONCE {plain} {plain}{once_id} EX 1 WHOLE INCR {plain}"), Question::Count(plain), false),
            11 => (format!("GET {plain}"), Question::Repeatable(plain), true),
            _ => (format!("INCR {bill}"), Question::Count(bill), false),
        };
        let mut connection = Connection::open(node);
        connection.send(std::slice::from_ref(&command));
        Some(Self { command, shard, is_read, question, machine: (id, node.started_at), connection })
    }

    /// Lets the session run. Gives the bill back unless it has ended.
    pub(super) fn poll(mut self, cluster: &Cluster) -> Result<Ending, Box<Self>> {
        let (id, started_at) = self.machine;
        let Some(node) = cluster.node(id).filter(|node| node.started_at == started_at) else {
            return Ok(Ending::Failed);
        };
        let is_awake = cluster.machines[id].idle_until <= cluster.now;
        let Some(reply) = is_awake.then(|| self.connection.poll(node).pop()).flatten() else { return Err(self.into()) };
        self.connection.close(node);
        let receipt = |reply: &Reply| Receipt::parse(reply.as_bytes()?).ok();
        Ok(Ending::Confirmed(match (self.question, &reply) {
            (_, Reply::Error(error)) => {
                return Ok(if error.code() == "UNKNOWN" { Ending::Unknown } else { Ending::Failed });
            }
            (Question::Repeatable(_), Reply::Nil) => return Ok(Ending::Failed),
            (Question::Count(key) | Question::Repeatable(key), _) => {
                Claim::Count(key, value_in(&reply).expect("it is a counter"))
            }
            (Question::Place, Reply::Array(parts)) => Claim::Place(parts.last().and_then(receipt).expect("it ends so")),
            (Question::Place, _) => Claim::Place(receipt(&reply).expect("it is a sync's")),
            (Question::Fate(place), _) => Claim::Place(place),
            (Question::Nothing, _) => Claim::Nothing,
        }))
    }
}
