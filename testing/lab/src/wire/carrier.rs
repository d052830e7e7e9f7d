//! The thread that reads packets from each node's device, and writes them to another's when they are due.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use edkv_timer::Timer;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use parking_lot::RwLock;

use super::path::Path;
use super::place_of;
use crate::Network;
use crate::relay::wait;

const STOP: Token = Token(usize::MAX);
const TIMER: Token = Token(usize::MAX - 1);
/// So many packets are read from one device before the others have their turn.
const PACKETS_IN_A_TURN: usize = 64;
const IPV4_HEADER_BYTES: usize = 20;

/// Each node's device, by its place, once it has one.
type Devices = Arc<[OnceLock<File>]>;

/// The handle of the thread, which ends when this is dropped.
pub(super) struct Carrier {
    devices: Devices,
    registry: Registry,
    stop: Waker,
    thread: Option<JoinHandle<()>>,
}

impl Carrier {
    pub(super) fn start(hosts: Vec<String>, network: Arc<RwLock<Network>>) -> io::Result<Self> {
        let (poll, devices) = (Poll::new()?, Devices::from_iter(hosts.iter().map(|_| OnceLock::new())));
        let (registry, stop) = (poll.registry().try_clone()?, Waker::new(poll.registry(), STOP)?);
        let traffic = Traffic {
            hosts,
            network,
            devices: devices.clone(),
            paths: HashMap::new(),
            flying: BTreeMap::new(),
            packets: 0,
            chance: fastrand::Rng::with_seed(getrandom::u64().unwrap_or_default()),
        };
        let run = || traffic.run(poll).expect("the wire cannot go on without its poll and its timer");
        Ok(Self { devices, registry, stop, thread: Some(thread::Builder::new().name("wire".to_owned()).spawn(run)?) })
    }

    pub(super) fn attach(&self, place: usize, device: File) -> io::Result<()> {
        let device = self.devices[place].get_or_init(|| device);
        self.registry.register(&mut SourceFd(&device.as_raw_fd()), Token(place), Interest::READABLE)
    }
}

impl Drop for Carrier {
    fn drop(&mut self) {
        self.stop.wake().expect("an eventfd can always be written");
        // A thread that panicked has already printed the reason.
        _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Traffic {
    hosts: Vec<String>,
    network: Arc<RwLock<Network>>,
    devices: Devices,
    /// By both ends, with the network's counts of changes and stalls when the path was last brought up to date.
    paths: HashMap<(usize, usize), (Path, Option<u64>, u64)>,
    /// Each packet and its destination, by when it is due and then by its number. The senders' windows bound them.
    flying: BTreeMap<(Instant, u64), (usize, Vec<u8>)>,
    packets: u64,
    chance: fastrand::Rng,
}

impl Traffic {
    fn run(mut self, mut poll: Poll) -> io::Result<()> {
        let (timer, mut events, mut buffer) = (Timer::new()?, Events::with_capacity(256), vec![0; 1 << 16]);
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        let (mut readable, mut timer_at) = (Vec::new(), None);
        loop {
            wait(&mut poll, &mut events, (!readable.is_empty()).then_some(Duration::ZERO))?;
            for token in events.iter().map(mio::event::Event::token) {
                match token {
                    STOP => return Ok(()),
                    TIMER => timer_at = None,
                    Token(place) => readable.extend((!readable.contains(&place)).then_some(place)),
                }
            }
            readable.retain(|&from| self.take_from(from, &mut buffer));
            let next = self.deliver();
            if let Some(due) = next.filter(|_| next != timer_at) {
                timer.fire_after(due.saturating_duration_since(Instant::now()));
                timer_at = next;
            }
        }
    }

    /// Reads a turn's packets. Returns whether there may be more.
    fn take_from(&mut self, from: usize, buffer: &mut [u8]) -> bool {
        let (Some(mut device), network, now) = (self.devices[from].get(), self.network.read(), Instant::now()) else {
            return false;
        };
        for _ in 0..PACKETS_IN_A_TURN {
            let Ok(length) = device.read(buffer) else { return false };
            let packet = &buffer[..length];
            let Some(&[0x40..0x50, .., a, b, c, d]) = packet.first_chunk::<IPV4_HEADER_BYTES>() else { continue };
            let to = place_of(Ipv4Addr::new(a, b, c, d));
            let Some(host) = self.hosts.get(to) else { continue };
            let (path, changes, stalls) = self.paths.entry((from, to)).or_default();
            if changes.replace(network.changes) != Some(network.changes) {
                path.conditions = network.conditions(&self.hosts[from], host);
            }
            if std::mem::replace(stalls, network.stalls) != network.stalls {
                path.stall();
            }
            self.packets += 1;
            let due = path.due(now, packet, &mut self.chance);
            self.flying.extend(due.map(|due| ((due, self.packets), (to, packet.to_vec()))));
        }
        true
    }

    /// Writes the packets that are due. Returns when the next one is.
    fn deliver(&mut self) -> Option<Instant> {
        let now = Instant::now();
        while let Some(first) = self.flying.first_entry().filter(|it| it.key().0 <= now) {
            let (to, packet) = first.remove();
            // A packet for a node that has never started, or that its device refuses, is lost.
            _ = self.devices[to].get().map(|mut device| device.write(&packet));
        }
        self.flying.keys().next().map(|&(due, _)| due)
    }
}
