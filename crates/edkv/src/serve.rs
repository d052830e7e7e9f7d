//! `edkv serve`: one node of a cluster.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use edkv_cluster::ClusterFile;
use edkv_server::Origin;
use rustix::process::geteuid;
use tracing_subscriber::EnvFilter;

use crate::secrets::{PeerFlags, SecurityFlags};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster file, which says where to listen and where to find the other nodes
    #[arg(long, value_name = "FILE", required_unless_present = "join")]
    cluster: Option<PathBuf>,
    /// Instead of a cluster file: the peer address of a running node. Give several, with commas, in case one is down
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', conflicts_with = "cluster")]
    join: Vec<String>,
    /// The id of this node, in the cluster file or as given to `edkv node add`
    #[arg(long, value_name = "ID")]
    node: String,
    /// Where to keep the log and the checkpoints
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// A directory in memory (tmpfs) that only this user can write. It must outlive this process but not the machine
    /// [default: /dev/shm/edkv-UID]
    #[arg(long, value_name = "DIR")]
    runtime_dir: Option<PathBuf>,
    /// Listen for clients here, and not on the cluster file's address
    #[arg(long, value_name = "HOST:PORT")]
    listen_client: Option<String>,
    /// Listen for other nodes here
    #[arg(long, value_name = "HOST:PORT")]
    listen_peer: Option<String>,
    /// Serve /health, /ready and /metrics here
    #[arg(long, value_name = "HOST:PORT")]
    listen_http: Option<String>,
    /// The most threads that serve clients. Only as many work as the load needs [default: three for every four cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// How long a thread polls before it sleeps: for a lock, or under heavy traffic for the next request. It buys latency
    /// with CPU [default: 200us, or 0s with fewer than four cores]
    #[arg(long, value_name = "TIME", env = "EDKV_BUSY_POLL", value_parser = edkv_cluster::parse_duration)]
    busy_poll: Option<Duration>,
    /// Start no watchdog, the small second process that tells the other nodes at once if this one dies
    #[arg(long, env = "EDKV_NO_WATCHDOG")]
    no_watchdog: bool,
    #[command(flatten)]
    security: SecurityFlags,
}

#[derive(clap::Args)]
pub(crate) struct WatchdogArgs {
    node: String,
    #[command(flatten)]
    peer: PeerFlags,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let filter = EnvFilter::try_from_env("EDKV_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_target(false).with_writer(std::io::stderr);
    log.with_ansi(std::io::stderr().is_terminal()).init();

    // A panic means that the node has contradicted itself. None of its threads may answer anybody after that.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));

    let allocator = crate::allocator::tune();
    let watchdog = (!args.no_watchdog).then(|| watchdog_for(&args));
    if let Some(Err(error)) = watchdog.is_some().then(crate::memory_holder::start) {
        tracing::warn!("no memory holder, so a crash here would be reported only once the memory is freed: {error}");
    }
    let origin = match args.cluster {
        Some(path) => Origin::File(Box::new(ClusterFile::load(path)?)),
        None => Origin::Join(args.join),
    };
    let cores = std::thread::available_parallelism()?.get();
    let options = edkv_server::Options {
        origin,
        allocator,
        security: args.security.load(&args.node)?,
        node: args.node,
        data: args.data,
        runtime_dir: args.runtime_dir.unwrap_or_else(|| format!("/dev/shm/edkv-{}", geteuid().as_raw()).into()),
        listen_client: args.listen_client,
        listen_peer: args.listen_peer,
        listen_http: args.listen_http,
        busy_poll: args.busy_poll.unwrap_or(if cores >= 4 { Duration::from_micros(200) } else { Duration::ZERO }),
        threads: args.threads.or(NonZeroUsize::new(cores * 3 / 4)).unwrap_or(NonZeroUsize::MIN),
    };
    Ok(edkv_server::serve(options, watchdog)?)
}

fn watchdog_for(args: &Args) -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap_or_default());
    command.arg("watchdog");
    args.security.peer.pass_to(&mut command);
    command.args(["--", &args.node]);
    command
}

pub(crate) fn run_watchdog(args: &WatchdogArgs) -> Result<()> {
    Ok(edkv_server::run_watchdog(args.peer.load(&args.node)?)?)
}
