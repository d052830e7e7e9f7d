//! A relay that may span several processes.
//!
//! A relay holds two descriptors for each connection, and a thousand nodes make more connections than one process may
//! hold. So listeners that do not fit the lab's own relay go to as many `edkv relay` processes as it takes. Those are
//! told what to do in lines of JSON, and end when their input does.

use std::io::{self, BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, anyhow};
use parking_lot::{Mutex, RwLockReadGuard};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use super::{Relay, Route};
use crate::Network;
use crate::options::cores;

const CORES_PER_WORKER: usize = 8;
/// A busy machine shares its cores out by threads. One worker for all links would get less than the nodes that it serves,
/// and add delays that nobody asked for.
const MIN_WORKERS: usize = 4;

/// A connection takes two descriptors. As many again are left for redials, and for whatever else the process does.
const DESCRIPTORS_PER_CONNECTION: u64 = 4;
/// However many descriptors a process may have, it is given no more than this, so that workers grow with the cluster.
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
    /// How many more connections fit the last of them or, if there is none, our own relay.
    room: usize,
}

impl RelayPool {
    /// `binary` is the `edkv` program.
    pub(crate) fn start(network: Network, binary: &Path) -> Result<Self> {
        // The usual soft limit is only 1,024. Our children inherit the raised one.
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
        let capacity = (files.maximum.unwrap_or(u64::MAX) / DESCRIPTORS_PER_CONNECTION).min(MAX_CONNECTIONS) as usize;
        let overflow = Mutex::new(Overflow { processes: Vec::new(), room: capacity });
        Ok(Self { own: start_relay(network)?, binary: binary.to_owned(), capacity, overflow })
    }

    /// Leaves all of so many `connections` to other processes, unless they fit this one. A cluster that is starting makes
    /// extra calls, and if those used up this process's descriptors, it could start no other.
    pub(crate) fn expect(&self, connections: usize) {
        let mut overflow = self.overflow.lock();
        if overflow.room < connections {
            overflow.room = 0;
        }
    }

    /// As [`Relay::listen`], in a process that has room for so many `connections` more.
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
        // In a group of its own, it is spared the Ctrl-C after which the nodes still need it.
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
        // Waiting closes its input first. It fails only for a child that is already gone.
        let _ = self.child.wait();
    }
}

/// Is an `edkv relay` process: relays what standard input says to, until that ends.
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
