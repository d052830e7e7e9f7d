//! A plain connection to one node.

use std::io;

use edkv_secure::{Credentials, Stream, names};
use edkv_wire::resp::{Reply, encode_request};
use edkv_wire::status::NodeStatus;
use edkv_wire::{NodeInfo, SLOTS, ShardInfo};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// A longer reply is treated as a corrupt stream.
const MAX_REPLY_BYTES: usize = 512 << 20;
/// The minimum free buffer space for a read.
const READ_BYTES: usize = 16 << 10;

/// A connection to one node, for one request at a time, with no routing, retries or timeouts. Use it to query that
/// particular node; for data, use a [`Client`](crate::Client).
///
/// A cancelled call leaves its reply unread, so drop the connection after cancelling.
pub struct Connection {
    pub(crate) stream: Stream,
    inbox: Vec<u8>,
}

/// A node's name for a connection. Once the ticket has been revoked, the node runs none of that connection's writes.
pub(crate) struct Ticket {
    /// The node that gave the ticket, which need not be the one that was dialled.
    pub(crate) issuer: String,
    pub(crate) name: String,
}

impl Ticket {
    fn parse(reply: &Reply) -> Option<Self> {
        let [issuer, name] = reply.as_array()? else { return None };
        Some(Self { issuer: issuer.as_str()?.to_owned(), name: name.as_str()?.to_owned() })
    }
}

fn parse_cluster_id(reply: &Reply) -> Option<u64> {
    u64::from_str_radix(reply.as_str()?, 16).ok()
}

impl Connection {
    /// Dials `address`, a `host:port`, and authenticates.
    pub async fn open(address: &str, credentials: &Credentials) -> io::Result<Self> {
        Self::open_by(address, address, credentials).await
    }

    /// Like [`open`](Self::open), but dials `route`. The node's certificate must still match `address`.
    pub(crate) async fn open_by(address: &str, route: &str, credentials: &Credentials) -> io::Result<Self> {
        Self::open_over(address, names::connect(route).await?, credentials).await
    }

    /// Like [`open`](Self::open), over a TCP connection that is already open.
    pub(crate) async fn open_over(address: &str, tcp: TcpStream, credentials: &Credentials) -> io::Result<Self> {
        let mut connection = Self { stream: credentials.handshake(address, tcp).await?, inbox: Vec::new() };
        if let Some(password) = &credentials.password
            && let Reply::Error(error) = connection.call(&[b"AUTH", password.reveal()]).await?
        {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, error));
        }
        Ok(connection)
    }

    /// Sends a command and reads its reply, which may be an error.
    pub async fn call(&mut self, args: &[impl AsRef<[u8]>]) -> io::Result<Reply> {
        let mut request = Vec::new();
        encode_request(&mut request, args);
        Ok(self.pipeline(&request, 1).await?.remove(0))
    }

    /// Sends `count` commands that are already encoded in RESP, and then reads their replies.
    pub async fn pipeline(&mut self, commands: &[u8], count: usize) -> io::Result<Vec<Reply>> {
        self.stream.write_all(commands).await?;
        self.stream.flush().await?;
        let (mut replies, mut parsed) = (Vec::with_capacity(count), 0);
        while replies.len() < count {
            if let Some((reply, len)) = Reply::parse(&self.inbox[parsed..]).map_err(io::Error::other)? {
                replies.push(reply);
                parsed += len;
            } else {
                self.inbox.drain(..std::mem::take(&mut parsed));
                read_more(&mut self.stream, &mut self.inbox).await?;
            }
        }
        self.inbox.drain(..parsed);
        Ok(replies)
    }

    /// The node's view of every shard.
    pub async fn shards(&mut self) -> io::Result<Vec<ShardInfo>> {
        self.ask(&["ED.SHARDS"], |reply| rows(reply, ShardInfo::parse)).await
    }

    /// Every node of the cluster.
    pub async fn nodes(&mut self) -> io::Result<Vec<NodeInfo>> {
        self.ask(&["ED.NODES"], |reply| rows(reply, NodeInfo::parse)).await
    }

    /// The node's own status.
    pub async fn status(&mut self) -> io::Result<NodeStatus> {
        self.ask(&["ED.STATUS"], |reply| serde_json::from_slice(reply.as_bytes()?).ok()).await
    }

    /// The id of the node's cluster. `None` if the node is in no cluster yet, or does not know `ED.ID`.
    pub async fn cluster_id(&mut self) -> io::Result<Option<u64>> {
        Ok(parse_cluster_id(&self.call(&["ED.ID"]).await?))
    }

    /// Tells the node to refuse commands instead of blocking them, so that one stalled shard never stalls the
    /// connection. Returns the id of the node's cluster and the connection's ticket, unless the node is too old to give
    /// them.
    pub(crate) async fn greet(&mut self) -> io::Result<(Option<u64>, Option<Ticket>)> {
        let mut requests = Vec::new();
        encode_request(&mut requests, &["ED.HOLD", "0"]);
        encode_request(&mut requests, &["ED.ID"]);
        encode_request(&mut requests, &["ED.TICKET"]);
        match &self.pipeline(&requests, 3).await?[..] {
            [Reply::Error(error), ..] => Err(io::Error::other(format!("ED.HOLD was answered with \"{error}\""))),
            replies => Ok((parse_cluster_id(&replies[1]), Ticket::parse(&replies[2]))),
        }
    }

    /// Whether the node's cluster has exactly so many shards. Only then does the last of them end at the last slot.
    pub(crate) async fn has_shards(&mut self, count: usize) -> io::Result<bool> {
        let reply = self.call(&["ED.SHARDS", &(count - 1).to_string()]).await?;
        Ok(rows(&reply, ShardInfo::parse).is_some_and(|rows| rows.iter().any(|row| *row.slots.end() == SLOTS - 1)))
    }

    async fn ask<T>(&mut self, args: &[&str], parse: impl FnOnce(&Reply) -> Option<T>) -> io::Result<T> {
        let command = args[0];
        match self.call(args).await? {
            Reply::Error(error) => Err(io::Error::other(format!("{command} was answered with \"{error}\""))),
            reply => parse(&reply).ok_or_else(|| io::Error::other(format!("the reply to {command} is malformed"))),
        }
    }
}

pub(crate) fn rows<T>(reply: &Reply, parse: fn(&Reply) -> Option<T>) -> Option<Vec<T>> {
    reply.as_array()?.iter().map(parse).collect()
}

/// Appends at least one byte to `inbox`. Cancel-safe.
pub(crate) async fn read_more(stream: &mut (impl AsyncReadExt + Unpin), inbox: &mut Vec<u8>) -> io::Result<()> {
    if inbox.len() > MAX_REPLY_BYTES {
        return Err(io::Error::other("the reply is too long"));
    }
    inbox.reserve(READ_BYTES);
    match stream.read_buf(inbox).await? {
        0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the node closed it")),
        _ => Ok(()),
    }
}
