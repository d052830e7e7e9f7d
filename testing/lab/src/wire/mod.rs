//! The *wire*: a network between nodes that delays and drops real IP packets, so that TCP behaves as it does between zones.
//!
//! The relay ends each connection and makes another, which hides windows, retransmissions and the choice of congestion control.
//! On the wire, each node has a network namespace of its own, which a [`holder`] process makes and keeps. The node's peer address
//! is on a TUN device there, and the [`carrier`] thread moves packets between those devices as the [`Network`] says.
//!
//! No privilege is needed, and nothing of the machine's own network is changed.

mod carrier;
mod holder;
mod path;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::{Mutex, RwLock};

use self::carrier::Carrier;
pub use self::holder::hold_namespace;
use self::holder::{Holder, Order};
use crate::{Addresses, Network};

/// The peer addresses follow this one. They are loopback's, so nodes need no passwords and nothing can leave the machine.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 255, 0, 1);
const ETHERNET_MTU: u16 = 1500;

/// The options of a wire.
#[derive(Clone, Debug)]
pub struct Wire {
    /// An `edkv` of this build, which holds the namespaces. The nodes may run another.
    pub program: PathBuf,
    /// The nodes' algorithm, such as `reno` or `bbr`. By default the machine's.
    pub congestion_control: Option<String>,
    /// The largest packet, in bytes.
    pub mtu: u16,
}

impl Wire {
    /// A wire with Ethernet's packets, and the machine's congestion control.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self { program: program.into(), congestion_control: None, mtu: ETHERNET_MTU }
    }
}

/// The flags that choose a [`Wire`].
#[derive(Clone, Debug, clap::Args)]
pub struct WireFlags {
    // Off by default, since it needs namespaces and adds a hop to each client's request. Gains TCP's own behaviour, and lost
    // packets. Turn it on to study a bad network. See journal/2781-a-wire-for-the-lab.md.
    /// Carry real IP packets between the nodes, so that they can be lost and TCP reacts as it does between zones. Needs
    /// /dev/net/tun and user namespaces
    #[arg(long)]
    wire: bool,
    /// The nodes' TCP congestion control, such as reno or bbr. Implies --wire [default: the machine's]
    #[arg(long, value_name = "NAME")]
    congestion_control: Option<String>,
    /// The largest packet between nodes. Implies --wire [default: 1500]
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u16).range(576..))]
    mtu: Option<u16>,
}

impl WireFlags {
    /// The wire that the flags ask for, or the usual one if it `is_needed` anyway. This process must be an `edkv`.
    pub fn wire(&self, is_needed: bool) -> Result<Option<Wire>> {
        if !(is_needed || self.wire || self.congestion_control.is_some() || self.mtu.is_some()) {
            return Ok(None);
        }
        let (congestion_control, mtu) = (self.congestion_control.clone(), self.mtu.unwrap_or(ETHERNET_MTU));
        Ok(Some(Wire { program: std::env::current_exe()?, congestion_control, mtu }))
    }
}

/// This machine or this user cannot have the wire that was asked for.
#[derive(Debug, thiserror::Error)]
#[error("cannot carry packets between the nodes: {0}")]
pub struct NoWire(String);

/// The peer address of the node in that `place` of the cluster's list.
pub(crate) fn address_of(place: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + place as u32)
}

fn place_of(address: Ipv4Addr) -> usize {
    address.to_bits().wrapping_sub(FIRST_ADDRESS.to_bits()) as usize
}

/// A cluster's running wire.
pub(crate) struct Namespaces {
    options: Wire,
    /// By the node's place. Each begins with its node's first start, and then outlives the node's processes.
    holders: Vec<Mutex<Option<Holder>>>,
    carrier: Carrier,
}

impl Namespaces {
    /// `hosts` are the ids of all nodes.
    pub(crate) fn new(options: Wire, hosts: Vec<String>, network: Arc<RwLock<Network>>) -> Result<Self> {
        let holders = hosts.iter().map(|_| Mutex::new(None)).collect();
        Ok(Self { options, holders, carrier: Carrier::start(hosts, network)? })
    }

    /// The words that run a command in the namespace of the node with these `addresses`. Its holder joins the process `group`.
    pub(crate) fn enter(&self, addresses: Addresses, group: i32) -> Result<Vec<String>> {
        let SocketAddr::V4(peer) = addresses.peer else { unreachable!("the lab's addresses are IPv4") };
        let place = place_of(*peer.ip());
        let mut holder = self.holders[place].lock();
        if holder.is_none() {
            let Wire { program, congestion_control, mtu } = self.options.clone();
            let forwarded = [addresses.client, addresses.http].into_iter().chain(addresses.replica).collect();
            let order = Order { peer: *peer.ip(), forwarded, congestion_control, mtu };
            let (started, device) = Holder::start(&program, &order, group)?;
            self.carrier.attach(place, device)?;
            *holder = Some(started);
        }
        Ok(holder.as_ref().expect("it has been started").nsenter())
    }
}
