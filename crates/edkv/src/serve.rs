//! `edkv serve`: runs one node of a cluster.

use std::io::{IsTerminal, Write};
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::Result;
use edkv_cluster::ClusterFile;
use edkv_server::{Origin, Seed};
use rustix::process::{geteuid, getpid};
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use tracing_subscriber::EnvFilter;

use crate::log_writer::{self, LogWriter};
use crate::secrets::{PeerFlags, SecurityFlags};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster file, which lists the addresses of this node and the others
    #[arg(long, value_name = "FILE", required_unless_present = "join")]
    cluster: Option<PathBuf>,
    /// Instead of a cluster file: the ids and peer addresses of some running nodes, separated by commas. With peer
    /// certificates, most of those nodes must answer. Without, an address alone will do
    #[arg(long, value_name = "ID=HOST:PORT", value_delimiter = ',', conflicts_with = "cluster")]
    join: Vec<Seed>,
    /// The id of this node, in the cluster file or as given to `edkv node add`
    #[arg(long, value_name = "ID")]
    node: String,
    /// Where to keep the log and the checkpoints
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// A tmpfs directory for the freshness marker, writable only by this user. It must survive a restart of the node,
    /// but not a reboot [default: /dev/shm/edkv-UID]
    #[arg(long, value_name = "DIR")]
    runtime_dir: Option<PathBuf>,
    /// A directory that is not on the data's volume, where the machine remembers its cluster through a reboot [default:
    /// the one that holds the cluster file, or else the one that holds the data directory]
    #[arg(long, value_name = "DIR", env = "EDKV_STATE_DIR")]
    state_dir: Option<PathBuf>,
    /// The hypervisor's VMClock device. If the machine is restored from a snapshot, the node starts again as after a
    /// reboot. A device that is given here must work [default: /dev/vmclock0, if it can be read]
    #[arg(long, value_name = "FILE", env = "EDKV_VMCLOCK")]
    vmclock: Option<PathBuf>,
    /// Listen for clients on this address, instead of the address in the cluster file
    #[arg(long, value_name = "HOST:PORT")]
    listen_client: Option<String>,
    /// Listen for other nodes on this address
    #[arg(long, value_name = "HOST:PORT")]
    listen_peer: Option<String>,
    // Needed only where the node cannot bind its `http` address, as behind NAT or a port mapping, or has none.
    /// Serve /health, /ready and /metrics on this address
    #[arg(long, value_name = "HOST:PORT")]
    listen_http: Option<String>,
    /// Listen for reads from replicas on this address, instead of the node's `replica` address
    #[arg(long, value_name = "HOST:PORT")]
    listen_replica: Option<String>,
    /// How many cores the node can count on, where others share the machine. This sizes its threads, and tells it when
    /// it is overloaded [default: all that its affinity and its cgroup's quota allow]
    #[arg(long, value_name = "N")]
    cores: Option<NonZeroUsize>,
    /// The most threads that serve clients and replicate. Only as many run as the load needs [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Has no effect
    #[arg(long = "busy-poll", value_name = "TIME", hide = true)]
    _busy_poll: Option<String>,
    // Off by default, so the watchdog runs. Saves two processes: the watchdog took 1.2 MiB and no processor time, and
    // the memory holder's share was not measured. Off because a crash then costs a lease: the longest gap was 273 ms,
    // against 64 to 111. No case for turning it on is recorded, other than in tests and benchmarks. See
    // journal/034-a-will-and-its-executor.md, where the watchdog is "the executor", and journal/090-shorter-gaps.md for
    // the holder.
    /// Do not start the watchdog, a small child process that tells the other nodes immediately if this node dies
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

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    let (allocator, log_writer) = edkv_server::without_stop_signals(|| (edkv_allocator::tune(), log_writer::start()))?;
    let log_writer = log_writer?;
    let filter = EnvFilter::try_from_env("EDKV_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_target(false).with_writer(|| LogWriter);
    log.with_ansi(std::io::stderr().is_terminal()).log_internal_errors(false).init();

    // A panic means that an invariant is broken, so abort: no thread may answer a request after that.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // The report goes straight to standard error, which may block.
        let _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(log_writer::PATIENCE_AT_EXIT);
            std::process::abort()
        });
        report(panic);
        std::process::abort();
    }));

    // Other threads renew the node's leases until it exits, so the last message must not block either.
    let Err(error) = serve(args, allocator) else { return Ok(ExitCode::SUCCESS) };
    if let Some(edkv_server::Error::Accused(_) | edkv_server::Error::LostTime(..)) = error.downcast_ref() {
        tracing::warn!("{error}; starting again");
        drop(log_writer);
        return Err(start_again());
    }
    LogWriter.write_all(format!("error: {error:#}\n").as_bytes())?;
    Ok(ExitCode::FAILURE)
}

/// Replaces this process by a new run of the same command, so that no supervisor is needed. Returns only if that fails.
fn start_again() -> anyhow::Error {
    // This thread may have pinned itself to one core, and the new program would inherit that.
    _ = sched_getaffinity(Some(getpid())).and_then(|cores| sched_setaffinity(None, &cores));
    let mut args = std::env::args_os();
    let mut command = Command::new(this_program());
    command.arg0(args.next().unwrap_or_default()).args(args);
    match edkv_server::prepare_restart() {
        Ok(()) => anyhow::Error::new(command.exec()).context("cannot start again"),
        Err(refusal) => refusal.into(),
    }
}

/// The running program, even if an upgrade has replaced its file. Its own path comes first, since that names the process.
fn this_program() -> PathBuf {
    std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| "/proc/self/exe".into())
}

fn start_again_as_restored() -> ! {
    let _ = writeln!(std::io::stderr(), "this machine has been restored from a snapshot; starting again");
    let _ = writeln!(std::io::stderr(), "error: {:#}", start_again());
    signal_hook::low_level::exit(1)
}

fn serve(args: Args, allocator: edkv_allocator::Allocator) -> Result<()> {
    let watchdog = (!args.no_watchdog).then(|| watchdog_for(&args));
    if let Some(Err(error)) = watchdog.is_some().then(crate::memory_holder::start) {
        tracing::warn!("no memory holder, so a crash here would be reported only once the memory is freed: {error}");
    }
    // A pipe is in no directory that lasts.
    let neighbour = std::path::absolute(args.cluster.as_ref().filter(|path| path.is_file()).unwrap_or(&args.data))?;
    let origin = match args.cluster {
        Some(path) => Origin::File(crate::pipes::load(&path, |it| Ok(ClusterFile::load(it)?.into()))?),
        None => Origin::Join(args.join),
    };
    let cores = std::thread::available_parallelism()?.min(args.cores.unwrap_or(NonZeroUsize::MAX));
    let options = edkv_server::Options {
        origin,
        allocator,
        cores: cores.get(),
        security: args.security.load(&args.node)?,
        node: args.node,
        data: args.data,
        state_dir: args.state_dir.unwrap_or_else(|| neighbour.parent().unwrap_or(&neighbour).into()),
        runtime_dir: args.runtime_dir.unwrap_or_else(|| format!("/dev/shm/edkv-{}", geteuid().as_raw()).into()),
        vmclock: edkv_server::VmClock { path: args.vmclock, on_restore: start_again_as_restored },
        listen_client: args.listen_client,
        listen_peer: args.listen_peer,
        listen_http: args.listen_http,
        listen_replica: args.listen_replica,
        threads: args.threads.unwrap_or(cores),
    };
    Ok(edkv_server::serve(options, watchdog)?)
}

fn watchdog_for(args: &Args) -> Command {
    let mut command = Command::new(this_program());
    command.arg("watchdog");
    args.security.peer.pass_to(&mut command);
    command.args(["--", &args.node]);
    command
}

pub(crate) fn run_watchdog(args: &WatchdogArgs) -> Result<()> {
    Ok(edkv_server::run_watchdog(args.peer.load(&args.node)?)?)
}
