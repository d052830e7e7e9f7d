//! A relay that may span several processes.
//!
//! A relay holds two descriptors for each connection, and a thousand nodes open more connections than one process may
//! hold. So listeners that do not fit in the lab's own relay go to separate `edkv relay` processes. Those processes
//! take instructions as lines of JSON on standard input, and exit when the input ends.

use std::io::{self, BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use super::{Relay, Route};
use crate::Network;
use crate::options::cores;

const CORES_PER_WORKER: usize = 8;
/// The scheduler divides a busy machine among threads. A single worker would get less processor time than the nodes
/// that it serves, and would add unwanted delay.
const MIN_WORKERS: usize = 4;

/// A connection takes two descriptors. Two more are left for redials and for the process's other files.
const DESCRIPTORS_PER_CONNECTION: u64 = 4;
/// The most connections for one process, whatever its descriptor limit, so that the number of workers grows with the
/// cluster.
const MAX_CONNECTIONS: u64 = 5_000;

#[derive(Serialize, Deserialize)]
enum Instruction {
    Listen(SocketAddr, Route),
    Imitate(Network),
}

pub(crate) struct RelayPool {
    own: Relay,
    binary: PathBuf,
    /// How many connections one process is given.
    capacity: usize,
    overflow: Mutex<Overflow>,
}

struct Overflow {
    processes: Vec<RelayProcess>,
    /// How many more connections fit in the last process or, if there is none, in the lab's own relay.
    room: usize,
}

impl RelayPool {
    /// `binary` is the `edkv` program.
    pub(crate) fn start(network: Network, binary: &Path) -> Result<Self> {
        // The usual soft limit is only 1,024. Child processes inherit the raised limit.
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
        let capacity = (files.maximum.unwrap_or(u64::MAX) / DESCRIPTORS_PER_CONNECTION).min(MAX_CONNECTIONS) as usize;
        let overflow = Mutex::new(Overflow { processes: Vec::new(), room: capacity });
        Ok(Self { own: start_relay(network)?, binary: binary.to_owned(), capacity, overflow })
    }

    /// Announces the total number of `connections`. Unless all fit in this process, all go to other processes. A
    /// starting cluster opens extra connections, and if those used up this process's descriptors, no other relay could
    /// be started.
    pub(crate) fn expect(&self, connections: usize) {
        let mut overflow = self.overflow.lock();
        if overflow.room < connections {
            overflow.room = 0;
        }
    }

    /// As [`Relay::listen`], in a process that has capacity for `connections` more.
    pub(crate) fn listen(&self, address: SocketAddr, route: Route, connections: usize) -> Result<SocketAddr> {
        let mut overflow = self.overflow.lock();
        if overflow.room < connections {
            overflow.processes.push(RelayProcess::start(&self.binary, self.network().clone())?);
            overflow.room = self.capacity;
        }
        overflow.room = overflow.room.saturating_sub(connections);
        match overflow.processes.last_mut() {
            Some(process) => process.send(&Instruction::Listen(address, route))?.context("the relay named no address"),
            None => Ok(self.own.listen(address, route)?),
        }
    }

    pub(crate) fn network(&self) -> RwLockReadGuard<'_, Network> {
        self.own.network()
    }

    pub(crate) fn shared_network(&self) -> Arc<RwLock<Network>> {
        self.own.network.clone()
    }

    /// As [`Relay::change`].
    pub(crate) fn change(&self, change: impl FnOnce(&mut Network)) {
        let mut overflow = self.overflow.lock();
        self.own.change(change);
        for process in &mut overflow.processes {
            process
                .send(&Instruction::Imitate(self.network().clone()))
                .expect("a relay process lives as long as its lab");
        }
    }
}

struct RelayProcess {
    child: Child,
    answers: BufReader<ChildStdout>,
}

impl RelayProcess {
    fn start(binary: &Path, network: Network) -> Result<Self> {
        let mut command = Command::new(binary);
        // Use a separate process group, so that the relay survives a Ctrl-C, after which the nodes still need it to
        // shut down.
        command.arg("relay").process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().context("cannot start another relay process")?;
        let answers = BufReader::new(child.stdout.take().expect("it was asked for"));
        let mut process = Self { child, answers };
        process.send(&Instruction::Imitate(network))?;
        Ok(process)
    }

    fn send(&mut self, instruction: &Instruction) -> Result<Option<SocketAddr>> {
        let instructions = self.child.stdin.as_mut().expect("it was asked for");
        instructions.write_all((serde_json::to_string(instruction)? + "\n").as_bytes())?;
        let mut answer = String::new();
        self.answers.read_line(&mut answer)?;
        let outcome: Result<_, String> = serde_json::from_str(&answer).context("a relay process has died")?;
        outcome.map_err(|error| anyhow!(error))
    }
}

impl Drop for RelayProcess {
    fn drop(&mut self) {
        // `wait` closes the child's input first. It fails only for a child that is already gone.
        let _ = self.child.wait();
    }
}

/// The body of an `edkv relay` process: follows the instructions on standard input until the input ends.
pub fn serve_relay() -> Result<()> {
    let relay = start_relay(Network::default())?;
    for line in io::stdin().lines() {
        let outcome = match serde_json::from_str(&line?)? {
            Instruction::Listen(address, route) => {
                relay.listen(address, route).map(Some).map_err(|error| error.to_string())
            }
            Instruction::Imitate(new) => {
                relay.change(|network| *network = new);
                Ok(None)
            }
        };
        writeln!(io::stdout(), "{}", serde_json::to_string(&outcome)?)?;
    }
    Ok(())
}

fn start_relay(network: Network) -> io::Result<Relay> {
    Relay::start(network, MIN_WORKERS.max(cores() / CORES_PER_WORKER))
}
