//! A fake cluster of nodes `a`, `b` and `c`, which hold every shard. The nodes answer topology requests themselves, and
//! forward every command with a key to the test.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use edkv_client::{Client, NodeInfo, Options, Receipt, ShardInfo};
use edkv_wire::SlotMap;
use edkv_wire::resp::{RequestParser, Writer};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, oneshot};

/// Longer than anything takes on a busy machine.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);
/// `X` and `Y` are keys of shard 0. `Z` is a key of shard 1, if there are two shards.
pub(crate) const X: &str = "{bar}x";
pub(crate) const Y: &str = "{bar}y";
pub(crate) const Z: &str = "{foo}z";

pub(crate) struct Fake {
    world: Arc<Mutex<World>>,
    asked: mpsc::UnboundedReceiver<Asked>,
}

struct World {
    nodes: Vec<NodeInfo>,
    shards: Vec<ShardInfo>,
    /// These nodes accept connections and say nothing, like a paused process.
    paused: Vec<String>,
    /// These nodes close a connection at its next request.
    crashed: Vec<String>,
    /// The commands that are answered without the test, each with its reply.
    always: BTreeMap<String, String>,
    /// How often a node has been asked for the list of every shard.
    whole_maps: usize,
    resumptions: usize,
    /// How long a node takes to answer `AUTH`.
    login_delay: Duration,
    /// The node of every connection so far.
    dialled: Vec<String>,
    to_test: mpsc::UnboundedSender<Asked>,
}

/// A command that awaits its reply. Dropping this value closes the command's connection. A transaction is one command,
/// whose `args` are all its words from `MULTI` up to `EXEC`.
pub(crate) struct Asked {
    pub(crate) node: String,
    pub(crate) args: Vec<String>,
    pub(crate) connection: usize,
    reply: oneshot::Sender<Vec<u8>>,
}

/// Options with timeouts so long that a slow machine triggers none of them.
pub(crate) fn patient() -> Options {
    Options { timeout: PATIENCE, reply_timeout: PATIENCE, suspect_after: PATIENCE, ..Options::default() }
}

/// A receipt from `<shard>-<epoch>-<index>`.
pub(crate) fn receipt(short: &str) -> Receipt {
    format!("f-{short}").parse().unwrap()
}

impl Fake {
    /// Node `a` leads every shard.
    pub(crate) async fn start(shards: u32) -> Self {
        let (to_test, asked) = mpsc::unbounded_channel();
        let ids = ["a", "b", "c"].map(String::from);
        let shard = |shard| {
            let (slots, leader) = (SlotMap::even(shards).slots_of(shard), Some("a".into()));
            ShardInfo { shard, slots, epoch: 1, leader, home_zone: "a".into(), replicas: ids.to_vec() }
        };
        let shards = (0..shards).map(shard).collect();
        let (nodes, paused, crashed, always, dialled, whole_maps, resumptions, login_delay) = Default::default();
        let world =
            World { nodes, shards, paused, crashed, always, whole_maps, resumptions, login_delay, dialled, to_test };
        let fake = Self { world: Arc::new(Mutex::new(world)), asked };
        for id in &ids {
            fake.add_node(id).await;
        }
        fake
    }

    pub(crate) async fn with_client(options: Options) -> (Self, Client) {
        let fake = Self::start(2).await;
        let client = Client::connect_with([fake.address("c")], options).await.unwrap();
        (fake, client)
    }

    pub(crate) async fn add_node(&self, id: &str) {
        let address = format!("127.0.0.1:{}", self.listen_as(id).await);
        self.world.lock().nodes.push(NodeInfo { id: id.into(), zone: id.into(), address, replica: None });
    }

    /// Adds a host name that always resolves to the cluster, and that no node advertises.
    pub(crate) async fn add_name(&self) -> String {
        format!("localhost:{}", self.listen_as("name").await)
    }

    async fn listen_as(&self, id: &str) -> u16 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (id, world, port) = (id.to_owned(), self.world.clone(), listener.local_addr().unwrap().port());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                stream.set_nodelay(true).unwrap();
                let ((reader, writer), (owed, replies)) = (stream.into_split(), mpsc::unbounded_channel());
                tokio::spawn(read_requests(world.clone(), id.clone(), reader, owed));
                tokio::spawn(write_replies(writer, replies));
            }
        });
        port
    }

    pub(crate) fn address(&self, id: &str) -> String {
        self.world.lock().nodes.iter().find(|node| node.id == id).unwrap().address.clone()
    }

    pub(crate) fn moved_to(&self, id: &str) -> String {
        format!("MOVED 0 {}", self.address(id))
    }

    pub(crate) fn elect(&self, shard: usize, id: &str) {
        let shard = &mut self.world.lock().shards[shard];
        (shard.leader, shard.epoch) = (Some(id.into()), shard.epoch + 1);
    }

    /// Gives the last slot of `parent` to a new shard.
    pub(crate) fn split(&self, parent: usize) {
        let shards = &mut self.world.lock().shards;
        let (first, last) = shards[parent].slots.clone().into_inner();
        shards[parent].slots = first..=last - 1;
        shards.push(ShardInfo { shard: shards.len() as u32, slots: last..=last, ..shards[parent].clone() });
    }

    /// Makes every node report that the shard has no leader.
    pub(crate) fn depose(&self, shard: usize) {
        self.world.lock().shards[shard].leader = None;
    }

    pub(crate) fn pause(&self, id: &str) {
        self.world.lock().paused.push(id.into());
    }

    pub(crate) fn crash(&self, id: &str) {
        self.world.lock().crashed.push(id.into());
    }

    /// Gives a node an address that refuses connections: nothing listens on port 1. Call this before any client has
    /// learnt the node's address.
    pub(crate) fn take_down(&self, id: &str) {
        let mut world = self.world.lock();
        let place = world.nodes.iter().position(|node| node.id == id).unwrap();
        world.nodes[place].address = format!("127.0.0.{}:1", place + 1);
    }

    pub(crate) fn delay_logins(&self, delay: Duration) {
        self.world.lock().login_delay = delay;
    }

    pub(crate) fn always(&self, command: &str, reply: &str) {
        self.world.lock().always.insert(command.into(), format!("{reply}\r\n"));
    }

    pub(crate) fn resumptions(&self) -> usize {
        self.world.lock().resumptions
    }

    pub(crate) fn whole_maps(&self) -> usize {
        self.world.lock().whole_maps
    }

    pub(crate) fn try_next(&mut self) -> Option<Asked> {
        self.asked.try_recv().ok()
    }

    pub(crate) fn dialled(&self) -> Vec<String> {
        self.world.lock().dialled.clone()
    }

    /// The next keyed command that any node gets.
    pub(crate) async fn next(&mut self) -> Asked {
        tokio::time::timeout(PATIENCE, self.asked.recv()).await.expect("the client sent nothing").unwrap()
    }

    /// The next command must go to `node`, and start with `args`.
    pub(crate) async fn expect(&mut self, node: &str, args: &[&str]) -> Asked {
        let asked = self.next().await;
        let start: Vec<_> = asked.args.iter().take(args.len()).map(String::as_str).collect();
        assert_eq!((asked.node.as_str(), start.as_slice()), (node, args));
        asked
    }

    /// The next command must be a sync or fate about this receipt.
    pub(crate) async fn expect_about(&mut self, name: &str, short: &str) -> Asked {
        let asked = self.next().await;
        assert_eq!((asked.args[0].as_str(), asked.subject()), (name, receipt(short)));
        asked
    }
}

impl Asked {
    /// The receipt that a sync or fate names.
    pub(crate) fn subject(&self) -> Receipt {
        self.args[2].parse().unwrap()
    }

    /// Answers with success and this receipt. A get finds `v`.
    pub(crate) fn succeed(self, short: &str) {
        let mut out = Writer::default();
        match self.args[0].as_str() {
            "ED.SET" => out.raw(b"*2\r\n+OK\r\n"),
            "ED.GET" => out.raw(b"*2\r\n$1\r\nv\r\n"),
            "ED.DEL" => out.raw(b"*2\r\n:1\r\n"),
            _ => {}
        }
        out.receipt(receipt(short));
        self.raw(out.as_bytes());
    }

    pub(crate) fn fail(self, error: &str) {
        self.raw(format!("-{error}\r\n").as_bytes());
    }

    pub(crate) fn raw(self, reply: &[u8]) {
        let parts: &[&[u8]] = match self.args[0].as_str() {
            // As a node does, redirect while queueing.
            "MULTI" if reply.starts_with(b"-MOVED") => &[b"+OK\r\n", reply, reply, b"-EXECABORT discarded\r\n"],
            "MULTI" => &[b"+OK\r\n+QUEUED\r\n+QUEUED\r\n", reply],
            _ => &[reply],
        };
        let _ = self.reply.send(parts.concat());
    }
}

type Owed = oneshot::Receiver<Vec<u8>>;

async fn read_requests(
    world: Arc<Mutex<World>>,
    node: String,
    mut reader: OwnedReadHalf,
    owed: mpsc::UnboundedSender<Owed>,
) {
    let connection = {
        let dialled = &mut world.lock().dialled;
        dialled.push(node.clone());
        dialled.len()
    };
    let (mut parser, mut inbox, mut holds) = (RequestParser::default(), Vec::new(), true);
    let mut transaction = Vec::new();
    while reader.read_buf(&mut inbox).await.is_ok_and(|len| len > 0) {
        while let Some(request) = parser.parse(&inbox).unwrap() {
            let mut args: Vec<_> = request.args.iter().map(|arg| String::from_utf8_lossy(arg).into_owned()).collect();
            inbox.drain(..request.wire.len());
            if args == ["EXEC"] {
                args = std::mem::take(&mut transaction);
            } else if args == ["MULTI"] || !transaction.is_empty() {
                transaction.extend(args);
                continue;
            }
            holds &= args != ["ED.HOLD", "0"];
            if args[0] == "AUTH" {
                let delay = world.lock().login_delay;
                tokio::time::sleep(delay).await;
            }
            let mut world = world.lock();
            if world.crashed.contains(&node) {
                return;
            }
            if !world.paused.contains(&node) {
                let (reply, promise) = oneshot::channel();
                let _ = owed.send(promise);
                world.serve(Asked { node: node.clone(), args, connection, reply }, holds);
            }
        }
    }
}

impl World {
    fn serve(&mut self, asked: Asked, holds: bool) {
        let mut out = Writer::default();
        match asked.args[0].as_str() {
            "AUTH" | "ED.HOLD" => out.ok(),
            command @ ("ED.SLOTS" | "ED.CLIENT") if self.always.contains_key(command) => {
                out.raw(self.always[command].as_bytes())
            }
            // Answer as a node too old to know the command would.
            "ED.ID" | "ED.IDS" | "ED.TICKET" | "ED.DEADLINE" | "ED.FAMILIES" | "ED.CLIENT" | "ED.SLOTS" => {
                out.error("ERR unknown command")
            }
            "ED.RESUME" => {
                self.resumptions += 1;
                out.error("ERR unknown command");
            }
            "ED.NODES" => {
                out.array(self.nodes.len());
                self.nodes.iter().for_each(|node| node.encode(&mut out));
            }
            "ED.SHARDS" => {
                let mut rows: Vec<_> =
                    asked.args[1..].iter().map(|it| &self.shards[it.parse::<usize>().unwrap()]).collect();
                if rows.is_empty() {
                    rows.extend(&self.shards);
                    self.whole_maps += 1;
                }
                out.array(rows.len());
                rows.iter().for_each(|shard| shard.encode(&mut out));
            }
            _ if holds => out.error("ERR this connection never said ED.HOLD 0"),
            command if self.always.contains_key(command) => out.raw(self.always[command].as_bytes()),
            _ => return drop(self.to_test.send(asked)),
        }
        asked.raw(out.as_bytes());
    }
}

async fn write_replies(mut writer: OwnedWriteHalf, mut replies: mpsc::UnboundedReceiver<Owed>) -> Option<()> {
    loop {
        let reply = replies.recv().await?.await.ok()?;
        writer.write_all(&reply).await.ok()?;
    }
}
