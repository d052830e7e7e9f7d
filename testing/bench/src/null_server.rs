//! The null server, which replies to every request and does nothing else.
//!
//! The null server has edkv's layout and wire format, but stores and replicates nothing. So it measures the latency of
//! the machine, the network and the load generator, which is a lower bound for any real server.
//!
//! The threads busy-poll before sleeping, as edkv's do. A write to a sleeping thread's socket pays for the wake-up, so
//! a null server that slept would slow the generators, and would no longer be a lower bound.

use std::io;
use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use edkv_cluster::{ClusterFile, Placement};
use edkv_wire::resp::{Args, RequestParser, Writer};
use edkv_wire::{NodeInfo, Receipt, ShardInfo};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::spawn_local;

use crate::busy_poll::BusyPoll;
use crate::load::LARGE_KEY_PREFIX;
use crate::load::value::{LARGE_BYTES, MEAN_BYTES};

/// How many accepted connections may be queued for one thread.
const NEW_CONNECTIONS: usize = 1024;
/// The listen backlog, which is the same as an edkv node's.
const BACKLOG: i32 = 4096;
const READ_BYTES: usize = 16 * 1024;

static FILLER: [u8; LARGE_BYTES] = [b'x'; LARGE_BYTES];

/// One node of the null server.
#[derive(Clone, Debug, clap::Args)]
pub struct NullServer {
    /// The cluster file whose layout to imitate
    #[arg(long, value_name = "FILE")]
    pub cluster: PathBuf,
    /// The node of that file to stand in for
    #[arg(long, value_name = "ID")]
    pub node: String,
    /// Listen on this address, instead of the node's client address
    #[arg(long, value_name = "ADDR")]
    pub listen_client: Option<String>,
    /// How many threads serve requests
    #[arg(long)]
    pub threads: NonZeroUsize,
    /// How long a thread polls for the next request before sleeping
    #[arg(long, value_name = "TIME", env = "EDKV_BUSY_POLL", default_value = "200us", value_parser = edkv_cluster::parse_duration)]
    pub busy_poll: Duration,
}

impl NullServer {
    /// Serves until the process is killed.
    pub fn serve(&self) -> anyhow::Result<()> {
        let file = ClusterFile::load(&self.cluster)?;
        let node = file.node(&self.node).with_context(|| format!("the cluster file has no node {}", self.node))?;
        let address = self.listen_client.as_ref().unwrap_or(&node.client);
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        // With the default backlog, hundreds of clients that connect at once wait seconds for TCP's retransmissions.
        rustix::net::listen(&listener, BACKLOG)?;
        let placement = Arc::new(Placement::initial(&file));
        let threads: Vec<_> =
            (0..self.threads.get()).map(|_| start_thread(placement.clone(), self.busy_poll)).collect();
        for (stream, thread) in listener.incoming().zip(threads.iter().cycle()) {
            thread.blocking_send(stream?)?;
        }
        Ok(())
    }
}

fn start_thread(placement: Arc<Placement>, busy_poll: Duration) -> mpsc::Sender<std::net::TcpStream> {
    let (sender, streams) = mpsc::channel(NEW_CONNECTIONS);
    thread::spawn(move || crate::block_on(attend(streams, placement, busy_poll)));
    sender
}

async fn attend(
    mut streams: mpsc::Receiver<std::net::TcpStream>,
    placement: Arc<Placement>,
    busy_poll: Duration,
) -> anyhow::Result<()> {
    let busy_poll = BusyPoll::start(busy_poll);
    while let Some(stream) = streams.recv().await {
        spawn_local(converse(stream, placement.clone(), busy_poll.clone()));
    }
    Ok(())
}

/// Serves one connection, with one read and one write for each batch of requests: the least that any server must do.
async fn converse(stream: std::net::TcpStream, placement: Arc<Placement>, busy_poll: Rc<BusyPoll>) -> io::Result<()> {
    stream.set_nonblocking(true)?;
    stream.set_nodelay(true)?;
    let mut stream = TcpStream::from_std(stream)?;
    let (mut parser, mut input, mut output) = (RequestParser::default(), Vec::new(), Writer::default());
    loop {
        input.reserve(READ_BYTES);
        if stream.read_buf(&mut input).await? == 0 {
            return Ok(());
        }
        let mut parsed = 0;
        while let Some(request) = parser.parse(&input[parsed..]).map_err(io::Error::other)? {
            answer(request.args, &placement, &mut output);
            parsed += request.wire.len();
        }
        input.drain(..parsed);
        stream.write_all(output.as_bytes()).await?;
        output.clear();
        busy_poll.after(Instant::now());
    }
}

fn answer(args: Args, placement: &Placement, out: &mut Writer) {
    let Some(command) = args.get(0) else { return };
    let key = args.get(1).unwrap_or_default();
    let value = &FILLER[..if key.starts_with(LARGE_KEY_PREFIX.as_bytes()) { LARGE_BYTES } else { MEAN_BYTES }];
    let shards = placement.shards.len() as u32;
    let receipt =
        || Receipt { history: u64::MAX, shard: placement.slots.shard_of_key(key), epoch: 1, index: 1_000_000 };
    match command {
        b"GET" => out.bulk(value),
        b"ED.SET" => {
            out.array(2);
            out.ok();
            out.receipt(receipt());
        }
        b"ED.GET" => {
            out.array(2);
            out.bulk(value);
            out.receipt(receipt());
        }
        b"ED.SYNC" => out.receipt(receipt()),
        b"ED.SHARDS" => {
            out.array(shards as usize);
            (0..shards).for_each(|shard| shard_info(placement, shard).encode(out));
        }
        b"ED.NODES" => {
            out.array(placement.nodes.len());
            for node in &placement.nodes {
                NodeInfo { id: node.id.clone(), zone: node.zone.clone(), address: node.client.clone(), replica: None }
                    .encode(out);
            }
        }
        _ => out.ok(),
    }
}

fn shard_info(placement: &Placement, shard: u32) -> ShardInfo {
    let home = placement.home_node(shard);
    ShardInfo {
        shard,
        slots: placement.slots.slots_of(shard),
        epoch: 1,
        leader: Some(home.id.clone()),
        home_zone: home.zone.clone(),
        replicas: placement.replicas(shard).map(|node| node.id.clone()).collect(),
    }
}
