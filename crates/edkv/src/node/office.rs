//! Asking the cluster about its placement, through whichever node will answer: the one that did may be the one to go.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use edkv_client::{Client, Connection, Error, ShardInfo};
use edkv_cluster::{Order, Placement};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use tokio::time::{Instant, sleep, timeout};

/// A node that takes longer than this to answer is passed over.
const NODE_PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub(super) struct Office {
    client: Client,
    patience: Duration,
    /// The client addresses of the nodes. The first is the one to ask.
    addresses: VecDeque<String>,
    /// A placement older than this is not believed.
    version: u64,
}

impl Office {
    pub(super) fn new(client: Client, patience: Duration) -> Self {
        let addresses = client.nodes().into_iter().map(|node| node.address).collect();
        Self { client, patience, addresses, version: 0 }
    }

    /// Gives `order` to the registry's leader until it is durable. Giving it twice does no harm.
    pub(super) async fn give(&mut self, order: &Order) -> Result<(), Error> {
        let (order, deadline) = (serde_json::to_string(order).expect("it is plain data"), self.deadline());
        while Instant::now() < deadline {
            match self.ask(async |node| node.call(&["ED.PLACE", &order]).await).await {
                Ok(Reply::Int(version)) => {
                    self.version = version.unsigned_abs();
                    return Ok(());
                }
                Ok(Reply::Error(ErrorReply::Moved { address, .. })) => {
                    self.addresses.retain(|other| *other != address);
                    self.addresses.push_front(address);
                }
                Ok(Reply::Error(error)) if !error.is_refusal() => return Err(Error::Rejected(error)),
                Ok(Reply::Simple(_)) => {}
                Ok(_) | Err(_) => self.addresses.rotate_left(1),
            }
            sleep(RETRY_PAUSE).await;
        }
        let why = "no majority of the nodes that keep the placement answers, so the order may or may not take effect; \
                   it is safe to give it again";
        Err(Error::Connect(why.to_owned()))
    }

    /// The placement, and who leads each shard.
    pub(super) async fn look(&mut self) -> Result<(Placement, Vec<ShardInfo>), Error> {
        let deadline = self.deadline();
        while Instant::now() < deadline {
            let look = async |node: &mut Connection| {
                let placement = node.call(&["ED.PLACEMENT"]).await?;
                let placement: Placement = serde_json::from_slice(placement.as_bytes().unwrap_or_default())?;
                Ok((placement, node.shards().await?))
            };
            match self.ask(look).await {
                Ok((placement, shards)) if placement.version >= self.version => {
                    self.version = placement.version;
                    // Next time another is asked, so that one which is cut off cannot seem to hold everything up.
                    self.addresses = placement.nodes.iter().map(|node| node.client.clone()).collect();
                    self.addresses.rotate_left(fastrand::usize(..placement.nodes.len()));
                    return Ok((placement, shards));
                }
                _ => self.addresses.rotate_left(1),
            }
            sleep(RETRY_PAUSE).await;
        }
        Err(Error::Connect("no node answers; any moves go on, and `edkv node progress` shows them".to_owned()))
    }

    fn deadline(&self) -> Instant {
        Instant::now() + self.patience
    }

    async fn ask<T>(&self, question: impl AsyncFnOnce(&mut Connection) -> io::Result<T>) -> io::Result<T> {
        timeout(NODE_PATIENCE, async { question(&mut self.client.connection_to(&self.addresses[0]).await?).await })
            .await?
    }
}
