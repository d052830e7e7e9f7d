//! Requests as a stock Redis client sends them: `SET` and `GET`, one at a time on each of many connections.

use edkv_wire::resp::Reply;

use super::Miss;
use super::pool::Pool;
use crate::Target;
use crate::load::{Key, Load};

pub(crate) struct Plain {
    writers: Pool,
    billing: Pool,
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
            Target::Edkv | Target::Floor => Majority::Receipts,
        };
        Self { writers: Pool::open(load).await, billing: Pool::open(load).await, majority }
    }

    pub(super) async fn put(&self, key: &Key, value: &[u8], durable: bool) -> Result<(), Miss> {
        let name = key.name();
        let set: &[&[u8]] = &[b"SET", &name, value];
        match (durable, self.majority) {
            (false, _) => self.writers.call(key.shard, set, |_| None).await.map(drop),
            (true, Majority::Wait(replicas)) => then_wait(&self.writers, key, set, replicas, || ()).await.map(drop),
            (true, Majority::Receipts) => {
                self.writers.call(key.shard, &[b"ED.SET", &name, value, b"DURABLE"], |_| None).await.map(drop)
            }
        }
    }

    pub(super) async fn get(&self, key: &Key) -> Result<Option<Vec<u8>>, Miss> {
        let (reply, _) = self.writers.call(key.shard, &[b"GET", &key.name()], |_| None).await?;
        Ok(value_of(reply))
    }

    pub(super) async fn get_and_sync(&self, key: &Key, between: impl Fn()) -> Result<Option<Vec<u8>>, Miss> {
        let name = key.name();
        if let Majority::Wait(replicas) = self.majority {
            return then_wait(&self.billing, key, &[b"GET", &name], replicas, between).await.map(value_of);
        }
        let sync = |reply: &Reply| {
            between();
            let receipt = reply.as_array()?.get(1)?.as_bytes()?;
            Some(vec![b"ED.SYNC".to_vec(), name.to_vec(), receipt.to_vec()])
        };
        match self.billing.call(key.shard, &[b"ED.GET", &name], sync).await? {
            (Reply::Array(pair), Some(_)) => Ok(pair.into_iter().next().and_then(value_of)),
            _ => Err(Miss::unknown("no receipt")),
        }
    }
}

/// Sends `command` and then `WAIT`, which in Redis 7.0 covers all that the master had taken before the command.
async fn then_wait(
    pool: &Pool,
    key: &Key,
    command: &[&[u8]],
    replicas: usize,
    between: impl Fn(),
) -> Result<Reply, Miss> {
    let wait = |_: &Reply| {
        between();
        Some(vec![b"WAIT".to_vec(), replicas.to_string().into_bytes(), b"0".to_vec()])
    };
    Ok(pool.call(key.shard, command, wait).await?.0)
}

fn value_of(reply: Reply) -> Option<Vec<u8>> {
    if let Reply::Bulk(value) = reply { Some(value) } else { None }
}
