//! Requests as a stock Redis client sends them: `SET` and `GET`, one at a time on each of many connections.
//!
//! Each method returns immediately, and passes the outcome to a closure, so that no task has to wait.

use std::rc::Rc;

use edkv_wire::resp::Reply;

use super::connection::Command;
use super::pool::{Pool, Replies};
use super::{Done, Miss};
use crate::Target;
use crate::load::{Key, Load};

pub(crate) struct Plain {
    writers: Rc<Pool>,
    billing: Rc<Pool>,
    majority: Majority,
}

/// How to wait for a majority.
#[derive(Clone, Copy)]
enum Majority {
    /// edkv's `DURABLE` and `ED.SYNC`.
    Receipts,
    /// Redis's `WAIT` for this many replicas besides the master.
    Wait(usize),
}

impl Plain {
    pub(super) async fn connect(load: &Load) -> Self {
        let majority = match load.target {
            Target::Redis => Majority::Wait(load.layout.shards[0].replicas / 2),
            Target::Edkv | Target::Null | Target::Floor => Majority::Receipts,
        };
        Self { writers: Pool::open(load).await, billing: Pool::open(load).await, majority }
    }

    pub(crate) fn put(&self, key: &Key, value: &[u8], durable: bool, done: impl Done<()>) {
        let name = key.name();
        let (command, replicas) = match (durable, self.majority) {
            (false, _) => (Command::new(&[b"SET", &name, value]), None),
            (true, Majority::Wait(replicas)) => (Command::new(&[b"SET", &name, value]), Some(replicas)),
            (true, Majority::Receipts) => (Command::new(&[b"ED.SET", &name, value, b"DURABLE"]), None),
        };
        self.writers.call(key.shard, command, move |_| replicas.map(wait_for), reading(|_| Ok(()), done));
    }

    pub(crate) fn get(&self, key: &Key, done: impl Done<Option<Vec<u8>>>) {
        self.writers.call(key.shard, Command::new(&[b"GET", &key.name()]), |_| None, reading(bare_value, done));
    }

    pub(super) fn command(&self, shard: u16, args: &[&[u8]], done: impl Done<Reply>) {
        self.writers.call(shard, Command::new(args), |_| None, reading(|(reply, _)| Ok(reply), done));
    }

    pub(super) fn get_and_sync(&self, key: &Key, between: impl Fn() + 'static, done: impl Done<Option<Vec<u8>>>) {
        let name = key.name().to_vec();
        if let Majority::Wait(replicas) = self.majority {
            let wait = move |_: &Reply| {
                between();
                Some(wait_for(replicas))
            };
            return self.billing.call(key.shard, Command::new(&[b"GET", &name]), wait, reading(bare_value, done));
        }
        let get = Command::new(&[b"ED.GET", &name]);
        let sync = move |reply: &Reply| {
            between();
            let receipt = reply.as_array()?.get(1)?.as_bytes()?;
            Some(Command::new(&[b"ED.SYNC", &name, receipt]))
        };
        self.billing.call(key.shard, get, sync, reading(synced_value, done));
    }
}

/// In Redis 7.0, `WAIT` covers every write that the master had accepted before the connection's last command.
fn wait_for(replicas: usize) -> Command {
    Command::new(&[b"WAIT", replicas.to_string().as_bytes(), b"0"])
}

/// Wraps `done`, so that it receives the result of applying `read` to the replies.
fn reading<T>(read: impl Fn(Replies) -> Result<T, Miss> + 'static, done: impl Done<T>) -> impl Done<Replies> {
    move |started, replies: Result<Replies, Miss>| done(started, replies.and_then(read))
}

fn bare_value((reply, _): Replies) -> Result<Option<Vec<u8>>, Miss> {
    Ok(value_of(reply))
}

fn synced_value(replies: Replies) -> Result<Option<Vec<u8>>, Miss> {
    match replies {
        (Reply::Array(pair), Some(_)) => Ok(pair.into_iter().next().and_then(value_of)),
        _ => Err(Miss::unknown("no receipt")),
    }
}

fn value_of(reply: Reply) -> Option<Vec<u8>> {
    if let Reply::Bulk(value) = reply { Some(value) } else { None }
}
