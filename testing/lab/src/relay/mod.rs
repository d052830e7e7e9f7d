//! A TCP relay that adds the delays and failures of a [`Network`] to loopback, without cooperation from either end.
//!
//! One thread accepts, and assigns each [`connection`] to a [`worker`]. A connection is two [`pipe`]s, one for each
//! direction, in which bytes wait until they are due.
//!
//! A partition is a black hole, as under real TCP: neither end gets an error, nothing arrives, not even a close, and
//! the sender's writes soon block. Once the partition heals, the stream continues from the byte where it stopped.

mod acceptor;
mod connection;
mod pipe;
mod pool;
mod worker;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, iter};

use mio::{Poll, Token, Waker};
use parking_lot::{RwLock, RwLockReadGuard};
use serde::{Deserialize, Serialize};

use self::acceptor::Acceptor;
pub(crate) use self::pool::RelayPool;
pub use self::pool::serve_relay;
use self::worker::Worker;
use crate::Network;

/// How many instructions may be queued for one thread. The number is small because a queued connection holds
/// descriptors: when the workers fall behind, new connections should wait in the kernel's backlog.
const MAILBOX_CAPACITY: usize = 32;

/// The token that wakes a thread's poll when its mailbox has an instruction.
const MAIL: Token = Token(usize::MAX);

/// The source and the destination of the connections that one of the relay's listeners accepts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Route {
    /// The host that dials the listener. If `None`, each caller identifies itself in the greeting of edkv's peer
    /// protocol.
    pub from: Option<String>,
    /// The host that the caller means to reach.
    pub to: String,
    /// The address at which that host really listens.
    pub target: SocketAddr,
}

/// A running relay. Dropping this value closes the listeners and the connections.
pub struct Relay {
    network: Arc<RwLock<Network>>,
    acceptor: Mailbox<acceptor::Instruction>,
    workers: Vec<Mailbox<worker::Instruction>>,
    threads: Vec<JoinHandle<()>>,
}

impl Relay {
    /// The host that dials, on a relay made by [`Relay::with_round_trip`].
    pub const CALLER: &str = "caller";
    /// The host that listens, on a relay made by [`Relay::with_round_trip`].
    pub const TARGET: &str = "target";

    /// Starts a relay for `network`, with `workers` threads to move bytes.
    pub fn start(network: Network, workers: usize) -> io::Result<Self> {
        let network = Arc::new(RwLock::new(network));
        let start_worker = || {
            let network = Arc::clone(&network);
            spawn("relay", |poll, instructions| Worker::new(poll, network)?.run(&instructions))
        };
        let started = iter::repeat_with(start_worker).take(workers.max(1));
        let (workers, mut threads): (Vec<_>, Vec<_>) = started.collect::<io::Result<_>>()?;

        let mailboxes = workers.clone();
        let (acceptor, thread) =
            spawn("relay-accept", |poll, instructions| Acceptor::new(poll, mailboxes).run(&instructions))?;
        threads.push(thread);
        Ok(Self { network, acceptor, workers, threads })
    }

    /// Starts a relay between just two hosts, for use with [`Relay::front`].
    pub fn with_round_trip(round_trip: Duration) -> io::Result<Self> {
        let mut network = Network::default();
        network.set_round_trip(Self::CALLER, Self::TARGET, round_trip);
        Self::start(network, 1)
    }

    /// Returns a new address that forwards to `target`, with the conditions from [`Relay::CALLER`] to
    /// [`Relay::TARGET`].
    pub fn front(&self, target: SocketAddr) -> io::Result<SocketAddr> {
        let route = Route { from: Some(Self::CALLER.to_owned()), to: Self::TARGET.to_owned(), target };
        self.listen((Ipv4Addr::LOCALHOST, 0).into(), route)
    }

    /// Listens at `address`, and forwards connections along `route`. Returns the address, with the real port if the
    /// port was 0.
    pub fn listen(&self, address: SocketAddr, route: Route) -> io::Result<SocketAddr> {
        self.adopt(TcpListener::bind(address)?, route)
    }

    /// As [`Relay::listen`], with a socket that already listens.
    pub(crate) fn adopt(&self, listener: TcpListener, route: Route) -> io::Result<SocketAddr> {
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        self.acceptor.send(acceptor::Instruction::Listen(mio::net::TcpListener::from_std(listener), route));
        Ok(address)
    }

    /// The network as it is now.
    pub fn network(&self) -> RwLockReadGuard<'_, Network> {
        self.network.read()
    }

    /// Changes the network, as in `relay.change(|network| network.isolate(&["a"]))`. The change applies to every
    /// connection by the time this returns.
    pub fn change(&self, change: impl FnOnce(&mut Network)) {
        let mut network = self.network.write();
        change(&mut network);
        network.changes += 1;
        drop(network);
        let (done, all_done) = mpsc::sync_channel(0);
        for worker in &self.workers {
            worker.send(worker::Instruction::Reconsider(done.clone()));
        }
        drop(done);
        // Nothing is ever sent: this returns when the last worker has dropped its sender.
        let _ = all_done.recv();
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.acceptor.send(acceptor::Instruction::Stop);
        for worker in &self.workers {
            worker.send(worker::Instruction::Stop);
        }
        for thread in self.threads.drain(..) {
            // A thread that panicked has already printed the reason.
            let _ = thread.join();
        }
    }
}

/// Sends instructions to a thread that sleeps in a poll.
struct Mailbox<T> {
    instructions: SyncSender<T>,
    waker: Arc<Waker>,
}

impl<T> Mailbox<T> {
    /// An instruction for a thread that has stopped is dropped.
    fn send(&self, instruction: T) {
        if self.instructions.send(instruction).is_ok() {
            self.waker.wake().expect("an eventfd can always be written");
        }
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self { instructions: self.instructions.clone(), waker: Arc::clone(&self.waker) }
    }
}

fn spawn<T: Send + 'static>(
    name: &str,
    run: impl FnOnce(Poll, Receiver<T>) -> io::Result<()> + Send + 'static,
) -> io::Result<(Mailbox<T>, JoinHandle<()>)> {
    let poll = Poll::new()?;
    let waker = Arc::new(Waker::new(poll.registry(), MAIL)?);
    let (instructions, received) = mpsc::sync_channel(MAILBOX_CAPACITY);
    let thread = thread::Builder::new()
        .name(name.to_owned())
        .spawn(move || run(poll, received).expect("the relay cannot go on without its poll and its timer"))?;
    Ok((Mailbox { instructions, waker }, thread))
}

/// Polls, and treats `EINTR` as an empty result.
pub(crate) fn wait(poll: &mut Poll, events: &mut mio::Events, timeout: Option<Duration>) -> io::Result<()> {
    match poll.poll(events, timeout) {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
        result => result,
    }
}
