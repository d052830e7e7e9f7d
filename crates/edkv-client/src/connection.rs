//! A plain connection to one node.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use edkv_secure::{Credentials, Stream, names};
use edkv_wire::resp::{Reply, Stop, Tokens, encode_request};
use edkv_wire::standby::RoleId;
use edkv_wire::status::NodeStatus;
use edkv_wire::{ErrorReply, NO_ROOM_FOR_CLIENTS, NodeInfo, OPERATOR_GREETING, ShardInfo, Version};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::call::{Decoded, Shape};
use crate::router::Deadline;

/// A longer reply is treated as a corrupt stream.
const MAX_REPLY_BYTES: usize = 512 << 20;
/// The minimum free buffer space for a read.
const READ_BYTES: usize = 16 << 10;

/// A node of 0.1.0 lacks `ED.CLIENT`, and learns the client's release from `ED.FAMILIES`.
const GREETING: [&[&str]; 7] = [
    &["ED.HOLD", "0"],
    &["ED.IDS"],
    &["ED.TICKET"],
    &["ED.DEADLINE"],
    &["ED.FAMILIES"],
    &["ED.CLIENT", env!("CARGO_PKG_VERSION")],
    ASK_FOR_PATTERNS,
];
/// Asks for the patterns of the durable keys. An older node replies with an error.
pub(crate) const ASK_FOR_PATTERNS: &[&str] = &["ED.CLIENT", env!("CARGO_PKG_VERSION"), "PATTERNS"];

static IS_OPERATOR: AtomicBool = AtomicBool::new(false);
static LINK: OnceLock<RoleId> = OnceLock::new();

/// Has this process's connections ask for the few places that a node at its limit of clients keeps for operators. This
/// is for the command line. An application that took those places would lock the operator out.
#[doc(hidden)]
pub fn connect_as_operator() {
    IS_OPERATOR.store(true, Relaxed);
}

/// Has each connection that a [`Client`](crate::Client) of this process opens from now on name `link`, so that only the standby
/// with that link takes its writes. This is for `edkv import`. Only the first call counts.
#[doc(hidden)]
pub fn link_connections(link: RoleId) {
    LINK.get_or_init(|| link);
}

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

/// What a node says when a link is opened. A node that is in no cluster says nothing.
pub(crate) struct Greeting {
    pub(crate) cluster_ids: Vec<u64>,
    pub(crate) ticket: Option<Ticket>,
    pub(crate) deadline: Option<Deadline>,
    /// Whether the cluster's version has [ids of writes](crate::ids).
    pub(crate) keeps_ids: bool,
    /// The reply to [`ASK_FOR_PATTERNS`].
    pub(crate) patterns: Option<String>,
}

pub(crate) fn parse_id(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok()
}

/// The reply to `ED.IDS`.
pub(crate) fn parse_ids(reply: &Reply) -> Vec<u64> {
    rows(reply, |id| parse_id(id.as_str()?)).unwrap_or_default()
}

impl Connection {
    /// Dials `address`, a `host:port`, and authenticates.
    pub async fn open(address: &str, credentials: &Credentials) -> io::Result<Self> {
        Self::log_in(address, names::connect(address).await?, credentials).await
    }

    /// Like [`open`](Self::open), but dials `route`. The node's certificate must still match `address`.
    pub async fn open_by(address: &str, route: &str, credentials: &Credentials) -> io::Result<Self> {
        Self::open_over(address, names::connect(route).await?, credentials).await
    }

    /// Like [`open`](Self::open), over a TCP connection that is already open.
    pub(crate) async fn open_over(address: &str, tcp: TcpStream, credentials: &Credentials) -> io::Result<Self> {
        let mut connection = Self::log_in(address, tcp, credentials).await?;
        if let Some(link) = LINK.get() {
            connection.call(&["ED.HOLD", "0"]).await?;
            if let Reply::Error(error) = connection.call(&["ED.LINK", &link.to_string()]).await? {
                return Err(io::Error::other(format!("ED.LINK was answered with \"{error}\"")));
            }
        }
        Ok(connection)
    }

    async fn log_in(address: &str, tcp: TcpStream, credentials: &Credentials) -> io::Result<Self> {
        let mut connection = Self { stream: credentials.handshake(address, tcp).await?, inbox: Vec::new() };
        let (mut requests, is_operator) = (Vec::new(), IS_OPERATOR.load(Relaxed));
        credentials.password.iter().for_each(|password| encode_request(&mut requests, &password.login()));
        if is_operator {
            encode_request(&mut requests, &OPERATOR_GREETING);
        }
        // A node that refuses the first request closes the connection, so read each reply before waiting for the next.
        if credentials.password.is_some()
            && let Reply::Error(error) = connection.pipeline(&std::mem::take(&mut requests), 1).await?.remove(0)
        {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, error));
        }
        // Any other error is left for the first call to meet. A node that is in no cluster yet refuses the greeting.
        if is_operator
            && let Reply::Error(error) = connection.pipeline(&requests, 1).await?.remove(0)
            && error.to_string() == NO_ROOM_FOR_CLIENTS
        {
            return Err(io::Error::other(error));
        }
        Ok(connection)
    }

    /// Whether no network can read the connection: it has TLS, or its other end is at a loopback address.
    pub fn is_private(&self) -> io::Result<bool> {
        self.stream.is_private()
    }

    /// The socket, for a peer that goes on in another protocol. Every reply must have been read.
    #[doc(hidden)]
    pub fn into_stream(self) -> Stream {
        self.stream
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

    /// Reads the reply to a call that has been sent.
    pub(crate) async fn read_reply(&mut self, shape: Shape) -> io::Result<Result<Decoded, ErrorReply>> {
        loop {
            let mut tokens = Tokens::new(&self.inbox);
            if let Some(reply) = Stop::wait_if_incomplete(shape.decode(&mut tokens)).map_err(io::Error::other)? {
                self.inbox.drain(..tokens.position());
                return Ok(reply);
            }
            read_more(&mut self.stream, &mut self.inbox).await?;
        }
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

    /// The node's busiest keys, slots and clients: at most `count` of each.
    pub async fn hot(&mut self, count: usize) -> io::Result<edkv_wire::hot::Hot> {
        self.ask(&["ED.HOT", &count.to_string()], |reply| serde_json::from_slice(reply.as_bytes()?).ok()).await
    }

    /// The kinds of keys that take the most of the node's memory.
    pub async fn prefixes(&mut self) -> io::Result<edkv_wire::prefixes::Prefixes> {
        self.ask(&["ED.PREFIXES"], |reply| serde_json::from_slice(reply.as_bytes()?).ok()).await
    }

    /// The node's slow log, newest first.
    pub async fn slow_requests(&mut self) -> io::Result<Vec<edkv_wire::slow::SlowRequest>> {
        self.ask(&["ED.SLOW"], |reply| serde_json::from_slice(reply.as_bytes()?).ok()).await
    }

    /// The id of the node's cluster. `None` if the node is in no cluster yet.
    pub async fn cluster_id(&mut self) -> io::Result<Option<u64>> {
        Ok(self.call(&["ED.ID"]).await?.as_str().and_then(parse_id))
    }

    /// Every id by which a client may name the node's cluster, oldest first. None if the node is in no cluster yet.
    pub async fn cluster_ids(&mut self) -> io::Result<Vec<u64>> {
        Ok(parse_ids(&self.call(&["ED.IDS"]).await?))
    }

    /// Tells the node to refuse commands instead of blocking them, so that one stalled shard never stalls the
    /// connection.
    pub(crate) async fn greet(&mut self) -> io::Result<Greeting> {
        let (mut requests, asked) = (Vec::new(), Instant::now());
        GREETING.iter().for_each(|request| encode_request(&mut requests, request));
        match &self.pipeline(&requests, GREETING.len()).await?[..] {
            [Reply::Error(error), ..] => Err(io::Error::other(format!("ED.HOLD was answered with \"{error}\""))),
            replies => Ok(Greeting {
                cluster_ids: parse_ids(&replies[1]),
                ticket: Ticket::parse(&replies[2]),
                deadline: replies[3].as_int().map(|node_ms| Deadline::new(node_ms, asked, Instant::now())),
                keeps_ids: replies[5].as_int().is_some_and(|version| Version(version) >= Version::FOURTH),
                patterns: replies[6].as_str().map(str::to_owned),
            }),
        }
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
