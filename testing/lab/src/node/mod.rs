//! One node of a lab cluster: starting the node, and process faults.

mod disk;
mod metrics;
mod observe;
mod preload;
mod slow;

use std::ffi::OsStr;
use std::fmt;
use std::fs::{self, File};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::slice;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use edkv_cluster::NodeEntry;
use parking_lot::Mutex;
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

pub use self::disk::DiskFile;
pub use self::metrics::Metrics;
pub use self::observe::Usage;
pub use self::preload::Flushes;
pub use self::slow::Slowness;
use self::slow::Throttle;
use crate::fixture::Fixture;
use crate::{Addresses, wait_for, wait_until};

/// Ignores SIGXFSZ, so that a write past the limit on file size fails as on a full disk instead of killing the node.
const LAUNCHER: &str = r#"trap "" XFSZ; exec "$@""#;
/// The variables that both nodes and clients read, which a user may therefore have set for another cluster.
const SECRET_VARIABLES: [&str; 2] = ["EDKV_PASSWORD", "EDKV_PASSWORD_FILE"];

/// An `edkv serve` process, with its disk and its log. A node can be started and stopped any number of times.
pub struct Node {
    fixture: Arc<Fixture>,
    id: String,
    zone: String,
    addresses: Addresses,
    process: Mutex<Option<Process>>,
    build: Mutex<Build>,
}

/// Which program a node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Build {
    /// [`Options::previous`](crate::Options::previous).
    Previous,
    /// [`Options::binary`](crate::Options::binary).
    Current,
}

/// The state of a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Not started yet.
    Unstarted,
    /// Running normally.
    Running,
    /// Slowed by [`Node::slow`].
    Slow,
    /// Frozen by [`Node::pause`].
    Paused,
    /// Exited or killed.
    Exited(ExitStatus),
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unstarted => f.write_str("not started"),
            Self::Running => f.write_str("running"),
            Self::Slow => f.write_str("slow"),
            Self::Paused => f.write_str("paused"),
            Self::Exited(status) => write!(f, "down ({status})"),
        }
    }
}

struct Process {
    child: Child,
    is_paused: bool,
    throttle: Option<Throttle>,
}

impl Process {
    fn state(&mut self) -> State {
        match self.child.try_wait().expect("nobody else reaps our children") {
            Some(status) => State::Exited(status),
            None if self.is_paused => State::Paused,
            None if self.throttle.is_some() => State::Slow,
            None => State::Running,
        }
    }

    /// `None` once the process has been reaped, because the pid may then be reused.
    fn pid(&mut self) -> Option<Pid> {
        (!matches!(self.state(), State::Exited(_))).then(|| Pid::from_child(&self.child))
    }

    /// Sends a signal, which also ends any earlier pause or slowness.
    fn signal(&mut self, signal: Signal) {
        self.throttle = None;
        let was_paused = std::mem::replace(&mut self.is_paused, signal == Signal::STOP);
        if let Some(pid) = self.pid() {
            if was_paused && !self.is_paused {
                signal_children(self.child.id(), Signal::CONT);
            }
            kill_process(pid, signal).expect("a child can be signalled until it is reaped");
            if self.is_paused {
                // Wait until all threads have stopped. They stop one by one, and the last could answer a request sent
                // after the signal.
                let frozen = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                retry_on_intr(|| waitid(WaitId::Pid(pid), frozen)).expect("a child can be awaited until it is reaped");
            }
        }
    }
}

/// Signals a node's watchdog and its memory holder.
fn signal_children(pid: u32, signal: Signal) {
    let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    for child in children.split_whitespace().filter_map(|child| Pid::from_raw(child.parse().ok()?)) {
        // This fails only if the node has just ended the child itself.
        let _ = kill_process(child, signal);
    }
}

impl Node {
    pub(crate) fn new(fixture: Arc<Fixture>, entry: &NodeEntry, addresses: Addresses) -> Self {
        let build = Mutex::new(if fixture.options.previous.is_some() { Build::Previous } else { Build::Current });
        Self { build, fixture, id: entry.id.clone(), zone: entry.zone.clone(), addresses, process: Mutex::new(None) }
    }

    /// The node's id, such as `a0`.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// The node's zone, such as `a`.
    pub fn zone(&self) -> &str {
        &self.zone
    }

    /// The node's addresses.
    pub fn addresses(&self) -> Addresses {
        self.addresses
    }

    /// The node's entry in a cluster file or an admin operation.
    pub fn entry(&self) -> NodeEntry {
        self.addresses.entry(self.id.clone(), self.zone.clone())
    }

    /// The node's `--data`.
    pub fn data_dir(&self) -> PathBuf {
        self.fixture.dir.join(&self.id)
    }

    /// The node's `--runtime-dir`.
    pub fn runtime_dir(&self) -> PathBuf {
        self.fixture.runtime_dir.join(&self.id)
    }

    /// The file that collects the output of all the node's runs.
    pub fn log_path(&self) -> PathBuf {
        self.fixture.dir.join(format!("{}.log", self.id))
    }

    /// A spare node starts with this cluster file if it exists, and otherwise with `--join`.
    pub fn own_cluster_file(&self) -> PathBuf {
        self.log_path().with_extension("cluster.toml")
    }

    /// The state of the node's process.
    pub fn state(&self) -> State {
        self.process.lock().as_mut().map_or(State::Unstarted, Process::state)
    }

    /// The process id, while the node is running.
    pub fn pid(&self) -> Option<u32> {
        Some(self.process.lock().as_mut()?.pid()?.as_raw_pid().cast_unsigned())
    }

    /// Chooses the program for the node's next starts.
    pub fn install(&self, build: Build) {
        *self.build.lock() = build;
    }

    /// Starts the node on its current disk, unless the node is running. Does not wait for the node to serve.
    pub fn start(&self) -> Result<()> {
        self.start_stand_in(&mut self.serve_command()?)
    }

    /// Starts a different server in the node's place, with the same log file and the same clean-up.
    pub fn start_stand_in(&self, command: &mut Command) -> Result<()> {
        let mut process = self.process.lock();
        if process.as_mut().and_then(Process::pid).is_none() {
            let child = self.spawn(command).with_context(|| format!("cannot start {}", self.id))?;
            *process = Some(Process { child, is_paused: false, throttle: None });
        }
        Ok(())
    }

    /// A command for `program`, pinned to the node's own cores if the node has any.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let own =
            self.fixture.addresses.nodes.iter().zip(&self.fixture.options.cores).find(|it| *it.0 == self.addresses);
        let Some((_, cores)) = own else { return Command::new(program) };
        let cores: Vec<_> = cores.iter().map(usize::to_string).collect();
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", &cores.join(",")]).arg(program);
        command
    }

    /// `kill -9` to the node and its watchdog, as when their machine dies: no death notice is sent, and followers wait
    /// for their leases to expire. Returns once the node's process is gone.
    pub fn kill(&self) {
        self.kill_watchdog();
        self.kill_sparing_watchdog();
    }

    /// `kill -9` to the node alone, so that the watchdog sends the death notice. Returns once the node's process is
    /// gone.
    pub fn kill_sparing_watchdog(&self) {
        if let Some(process) = self.process.lock().as_mut() {
            process.signal(Signal::KILL);
            process.child.wait().expect("nobody else reaps our children");
        }
    }

    /// Sends SIGTERM, and waits until the node has transferred leadership and exited. Fails unless the exit code is 0.
    pub fn stop(&self) -> Result<()> {
        Self::stop_together(slice::from_ref(self))
    }

    /// [`Node::stop`], and then [`Node::start`].
    pub fn restart(&self) -> Result<()> {
        self.stop()?;
        self.start()
    }

    /// Waits for the node's process to exit.
    pub fn wait_for_exit(&self) -> Result<ExitStatus> {
        wait_for(&format!("{} to exit", self.id), || match self.state() {
            State::Exited(status) => Ok(status),
            state => bail!("it is {state}"),
        })
    }

    /// Freezes the node and its watchdog with SIGSTOP. Its sockets stay open, and the clocks keep running.
    pub fn pause(&self) {
        self.pause_sparing_watchdog();
        self.pid().into_iter().for_each(|pid| signal_children(pid, Signal::STOP));
    }

    /// Freezes the node alone, so that the watchdog resets its clients' connections after a while.
    pub fn pause_sparing_watchdog(&self) {
        self.signal(Signal::STOP);
    }

    /// Makes the node run and replicate slowly, until the node is resumed or exits.
    pub fn slow(&self, slowness: Slowness) -> Result<()> {
        self.resume();
        let mut process = self.process.lock();
        let process = process.as_mut().context("it has not been started")?;
        let pid = process.pid().with_context(|| format!("{} is not running", self.id))?;
        process.throttle = Some(Throttle::start(pid, &self.id, slowness, Arc::clone(&self.fixture))?);
        Ok(())
    }

    /// Ends a pause or slowness.
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    pub(crate) fn stop_together(nodes: &[Self]) -> Result<()> {
        let alive: Vec<&Self> = nodes.iter().filter(|node| node.pid().is_some()).collect();
        for node in &alive {
            node.resume();
            // SIGTERM would kill a process that has only just started.
            wait_until(&format!("{} to handle SIGTERM", node.id), || {
                Ok(node.pid().is_none() || node.handles(Signal::TERM)?)
            })?;
        }
        alive.iter().for_each(|node| node.signal(Signal::TERM));
        for node in alive {
            let status = node.wait_for_exit()?;
            ensure!(status.success(), "{} ended badly after SIGTERM ({status}):\n{}", node.id, node.log_tail());
        }
        Ok(())
    }

    /// The node's children are its watchdog and its memory holder.
    pub(crate) fn kill_watchdog(&self) {
        let Some(pid) = self.pid() else { return };
        signal_children(pid, Signal::KILL);
    }

    pub(crate) fn signal(&self, signal: Signal) {
        if let Some(process) = self.process.lock().as_mut() {
            process.signal(signal);
        }
    }

    /// The command that starts the node. In a secure cluster, this also gives the node a new peer key.
    pub fn serve_command(&self) -> Result<Command> {
        let options = &self.fixture.options;
        let paths = [("--data", self.data_dir()), ("--runtime-dir", self.runtime_dir())];
        let initial_nodes = &self.fixture.addresses.nodes[..options.initial_nodes()];

        let mut command = self.command("sh");
        command.args(["-c", LAUNCHER, "edkv-lab"]);
        if options.has_fault_library {
            self.preload_into(&mut command)?;
        }
        if let Some(wire) = &self.fixture.wire {
            command.args(wire.enter(self.addresses, self.fixture.reaper.group())?);
        }
        if options.low_priority {
            command.args(["nice", "-n", "19"]);
        }
        let program = match *self.build.lock() {
            Build::Previous => {
                options.previous.as_ref().context("there is no previous build")?.program(options, &mut command)
            }
            Build::Current => &options.binary,
        };
        command.arg(program).args(["serve", "--node", &self.id]);
        for (flag, path) in paths {
            command.arg(flag).arg(path);
        }
        if initial_nodes.contains(&self.addresses) {
            command.arg("--cluster").arg(&self.fixture.cluster_path);
        } else if self.own_cluster_file().exists() {
            command.arg("--cluster").arg(self.own_cluster_file());
        } else {
            command.args(self.seeds().iter().map(|seed| format!("--join={seed}")));
        }
        command.args(["--listen-peer", &self.addresses.listen_peer.to_string()]);
        if self.addresses.relay.is_some() {
            command.arg(format!("--listen-client={}", self.addresses.client));
            command.args(self.addresses.replica.map(|address| format!("--listen-replica={address}")));
        }
        if let Some(threads) = options.threads_per_node() {
            command.args(["--threads", &threads.to_string()]);
        }
        // Any secrets in this process's environment belong to another cluster.
        for variable in SECRET_VARIABLES {
            command.env_remove(variable);
        }
        if let Some(secrets) = &self.fixture.secrets {
            command.envs(secrets.enrol(&options.name, &self.id)?);
        }
        Ok(command)
    }

    /// Every other node's peer address. Certificates call for names too, so those of the running members are given, or
    /// else those of the initial nodes.
    fn seeds(&self) -> Vec<String> {
        let Fixture { options, dir, addresses, .. } = &*self.fixture;
        let mut others = Vec::from_iter(self.fixture.entries().into_iter().zip(&addresses.nodes));
        others.retain(|(entry, _)| entry.id != self.id);
        let is_running = |(entry, at): &(NodeEntry, &Addresses)| {
            // A peer address on the wire cannot be dialled from here.
            let listens = || options.wire.is_some() || TcpStream::connect(at.listen_peer).is_ok();
            options.secure && dir.join(&entry.id).join("owner").exists() && listens()
        };
        let mut are_named = Vec::from_iter(others.iter().map(is_running));
        if options.secure && !are_named.contains(&true) {
            are_named[..options.initial_nodes()].fill(true);
        }
        let seed = |((NodeEntry { id, peer, .. }, _), is_named)| if is_named { format!("{id}={peer}") } else { peer };
        others.into_iter().zip(are_named).map(seed).collect()
    }

    fn spawn(&self, command: &mut Command) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.log_path())?;
        command.envs(self.fixture.options.env.iter().cloned()).process_group(self.fixture.reaper.group());
        Ok(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?)
    }
}
