//! Choosing the addresses of a lab's nodes.
//!
//! A port stays reserved only while a process holds it, and a killed node holds nothing. So clusters do not compete for
//! ports: each cluster claims its own loopback address in 127.0.0.0/8, and uses ports below the kernel's ephemeral
//! range.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::OwnedFd;

use anyhow::{Context, Result, anyhow};
use edkv_cluster::NodeEntry;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};

/// Ports of one kind are allocated in a block of this size, so that `7001` and `7101` belong to the same node.
const BLOCK: usize = 100;

/// The process that listens on this port owns the IP address.
const CLAIM_PORT: u16 = 10_999;
const FIRST_PORTS_TO_TRY: [u16; 4] = [11_000, 16_000, 21_000, 26_000];
const CLAIM_ATTEMPTS: usize = 32;

/// The addresses of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Addresses {
    /// The client address, which has no added delay.
    pub client: SocketAddr,
    /// The address that other nodes dial. The relay listens here.
    pub peer: SocketAddr,
    /// The address for `/health`, `/ready` and `/metrics`.
    pub http: SocketAddr,
    /// Where the node itself listens for peers, behind the relay.
    pub listen_peer: SocketAddr,
    /// The address for reads from replicas, if the cluster [has those](crate::Options::has_replica_addresses). It has no added delay.
    pub replica: Option<SocketAddr>,
    /// If [the clients have a zone](crate::Options::client_zone): where the relay listens on the ports of `client` and `replica`.
    pub relay: Option<Ipv4Addr>,
}

impl Addresses {
    pub(crate) fn entry(self, id: String, zone: String) -> NodeEntry {
        let [client, peer, http] =
            [self.advertised(self.client), self.peer, self.http].map(|address| address.to_string());
        let replica = self.replica.map(|address| self.advertised(address).to_string());
        NodeEntry { id, zone, client, peer, http: Some(http), replica }
    }

    /// What the clients of the zone with this `number`, from 1, dial in place of `client`.
    pub(crate) fn for_zone(self, number: u32) -> SocketAddr {
        let IpAddr::V4(ip) = self.peer.ip() else { unreachable!("a lab has only IPv4 addresses") };
        (Ipv4Addr::from_bits(ip.to_bits() + (number << 8)), self.client.port()).into()
    }

    /// What clients are told to dial, to reach `client` or `replica`.
    pub(crate) fn advertised(self, address: SocketAddr) -> SocketAddr {
        self.relay.map_or(address, |relay| (relay, address.port()).into())
    }
}

/// Which of the optional addresses each node gets.
#[derive(Clone, Copy, Default)]
pub(crate) struct Extras {
    pub(crate) replica: bool,
    pub(crate) relayed: bool,
}

/// The addresses of all of a cluster's nodes, reserved until this value is dropped.
pub(crate) struct AddressPlan {
    pub(crate) nodes: Vec<Addresses>,
    _claim: Option<TcpListener>,
}

impl AddressPlan {
    /// Addresses on 127.0.0.1, from `first_port` up. The spare nodes' ports need not be free, since they may never be
    /// used.
    pub(crate) fn starting_at(first_port: u16, nodes: usize, spares: usize, extras: Extras) -> Result<Self> {
        Ok(Self { nodes: lay_out(Ipv4Addr::LOCALHOST, first_port, nodes + spares, nodes, extras)?, _claim: None })
    }

    /// Addresses on a loopback IP address that no other cluster can use.
    pub(crate) fn claim(nodes: usize, extras: Extras) -> Result<Self> {
        let attempt = |first_port| {
            let [x, y, z, _] = getrandom::u32().map_err(|error| anyhow!(error))?.to_le_bytes();
            let ip = Ipv4Addr::new(127, x.clamp(1, 254), y, z.clamp(1, 254));
            let claim = TcpListener::bind((ip, CLAIM_PORT))?;
            anyhow::Ok(Self { nodes: lay_out(ip, first_port, nodes, nodes, extras)?, _claim: Some(claim) })
        };
        let first_ports = FIRST_PORTS_TO_TRY.into_iter().cycle().take(CLAIM_ATTEMPTS);
        first_ports.map(attempt).find_map(Result::ok).context("found no free addresses on loopback")
    }
}

/// Assigns addresses to `nodes`, and checks that those of the first `needed` nodes are free.
fn lay_out(ip: Ipv4Addr, first_port: u16, nodes: usize, needed: usize, extras: Extras) -> Result<Vec<Addresses>> {
    let address = |kind: usize, node: usize| {
        let port = usize::from(first_port) + kind * nodes.next_multiple_of(BLOCK) + node;
        let port = u16::try_from(port).ok().context("the cluster's ports would run past 65535")?;
        let address = SocketAddr::from((ip, port));
        if node < needed {
            probe(address).map_err(|error| anyhow!("cannot listen on {address} ({error}); choose another --port"))?;
        }
        anyhow::Ok(address)
    };
    let addresses = |node| {
        let [client, peer, http, listen_peer] = [0, 1, 2, 3].map(|kind| address(kind, node));
        let replica = extras.replica.then(|| address(4, node)).transpose()?;
        let plain =
            Addresses { client: client?, peer: peer?, http: http?, listen_peer: listen_peer?, replica, relay: None };
        // Behind the relay, a node listens on the same ports of the next IP address.
        let behind = |address: SocketAddr| SocketAddr::from((Ipv4Addr::from_bits(ip.to_bits() + 1), address.port()));
        let relayed =
            Addresses { client: behind(plain.client), replica: replica.map(behind), relay: Some(ip), ..plain };
        Ok(if extras.relayed { relayed } else { plain })
    };
    (0..nodes).map(addresses).collect()
}

/// Fails if a process listens at `address`. The probe binds but does not listen: a child that another thread is forking
/// briefly holds a copy of every socket, and a listening copy would keep the node from binding its port.
fn probe(address: SocketAddr) -> io::Result<OwnedFd> {
    let socket = socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    bind(&socket, &address)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_finds_a_listener_and_does_not_get_in_the_way_of_one() {
        let plan = AddressPlan::claim(1, Extras::default()).unwrap();
        let address = plan.nodes[0].client;
        let _still_open = probe(address).unwrap();
        let _listener = TcpListener::bind(address).unwrap();
        assert!(probe(address).is_err());
    }
}
