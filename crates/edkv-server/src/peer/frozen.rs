//! The [watchdog](super::watchdog) resets the client connections of a node that has frozen, and refuses new ones.
//!
//! The kernel keeps a frozen process's connections open, and accepts new ones. A Redis library with no timeout would
//! wait there for as long as the freeze lasts, although other nodes lead by then. A reset looks like a crash, and like
//! a crash leaves the outcome of an unanswered write open. A node that thaws [runs no request](crate::client) of a
//! connection that was reset, and [listens again](crate::net::accept) by itself. Its other ports are left alone.
//!
//! No promise depends on this. Where the system does not let the watchdog borrow the node's sockets, nothing happens.

use std::convert::Infallible;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{OwnedFd, RawFd};
use std::thread::sleep;
use std::time::Duration;
use std::{fs, io};

use nix::sys::time::TimeSpec;
use nix::time::ClockId;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use serde::{Deserialize, Serialize};
use socket2::Socket;
use tokio::sync::watch;

/// How often the watchdog looks at a running node. A freeze is counted in looks, and not by a clock, so that a pause of
/// the whole machine does not count.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A node is frozen once no thread of it has run for so many leases, and (below) at least this long.
const FROZEN_AFTER_LEASES: u32 = 5;
const FROZEN_AFTER: Duration = Duration::from_secs(1);

/// What a node asks its watchdog to do about a freeze.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct FreezeOrder {
    after: Duration,
    /// The addresses on which the node listens for clients.
    addresses: Vec<SocketAddr>,
}

impl FreezeOrder {
    pub(super) fn new(lease: Duration, addresses: &[SocketAddr]) -> Self {
        Self { after: FROZEN_AFTER.max(lease * FROZEN_AFTER_LEASES), addresses: addresses.to_vec() }
    }

    fn covers(&self, socket: &Socket) -> bool {
        let Some(local) = socket.local_addr().ok().and_then(|it| it.as_socket()) else { return false };
        self.addresses.iter().any(|it| it.port() == local.port() && (it.ip().is_unspecified() || it.ip() == local.ip()))
    }
}

/// Follows the latest of `orders` whenever `node` freezes. Fails once the node is gone.
pub(super) fn watch_for_ever(node: Pid, orders: &watch::Receiver<FreezeOrder>) -> io::Result<Infallible> {
    let node = Watched::open(node)?;
    let (mut used, mut still_for) = (node.processor_time()?, Duration::ZERO);
    loop {
        sleep(LOOK_EVERY);
        let before = std::mem::replace(&mut used, node.processor_time()?);
        still_for = if used == before { still_for + LOOK_EVERY } else { Duration::ZERO };
        let order = orders.borrow().clone();
        if still_for >= order.after && !order.addresses.is_empty() {
            node.turn_clients_away(&order, || node.processor_time().is_ok_and(|now| now == used));
            still_for = Duration::ZERO;
        }
    }
}

struct Watched {
    pid: Pid,
    handle: OwnedFd,
    processor_clock: ClockId,
}

impl Watched {
    fn open(pid: Pid) -> io::Result<Self> {
        let processor_clock = ClockId::pid_cpu_clock_id(nix::unistd::Pid::from_raw(pid.as_raw_nonzero().get()))?;
        Ok(Self { pid, handle: pidfd_open(pid, PidfdFlags::empty())?, processor_clock })
    }

    fn processor_time(&self) -> io::Result<TimeSpec> {
        Ok(self.processor_clock.now()?)
    }

    fn turn_clients_away(&self, order: &FreezeOrder, is_frozen: impl Fn() -> bool) {
        let borrow = |number| pidfd_getfd(&self.handle, number, PidfdGetfdFlags::empty()).ok().map(Socket::from);
        // A client that reconnects before its listener's turn is reset along with the listener's queue.
        for socket in self.sockets().take_while(|_| is_frozen()).filter_map(borrow).filter(|it| order.covers(it)) {
            match socket.is_listener() {
                Ok(true) => _ = socket.shutdown(Shutdown::Read),
                // Unlike a shutdown, this also drops the requests that the node has not read.
                Ok(false) => _ = rustix::net::connect_unspec(&socket),
                Err(_) => {}
            }
        }
    }

    /// The numbers of the node's descriptors that are sockets.
    fn sockets(&self) -> impl Iterator<Item = RawFd> {
        let files = fs::read_dir(format!("/proc/{}/fd", self.pid.as_raw_nonzero())).into_iter().flatten().flatten();
        files
            .filter(|file| fs::read_link(file.path()).is_ok_and(|it| it.to_string_lossy().starts_with("socket:")))
            .filter_map(|file| file.file_name().to_str()?.parse().ok())
    }
}
