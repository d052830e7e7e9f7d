//! A node's settings from the command line.

use edkv_allocator::Allocator;
use edkv_cluster::ClusterFile;
use edkv_cluster::NodeEntry;
use edkv_core::bootstrap::{self};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::str::FromStr;

use super::error::Error;
use crate::net::security::Security;

/// The settings of [`serve`](crate::serve).
#[derive(Clone)]
pub struct Options {
    /// Where to find the cluster.
    pub origin: Origin,
    /// This node's id.
    pub node: String,
    /// The data directory.
    pub data: PathBuf,
    /// A directory on tmpfs, for the freshness marker.
    pub runtime_dir: PathBuf,
    /// A directory that outlasts a reboot and is not on the data's volume, for the member file.
    pub state_dir: PathBuf,
    /// Where the hypervisor reports that the machine was restored from a snapshot.
    pub vmclock: crate::vmclock::VmClock,
    /// Where to listen for clients, if not on the cluster file's address.
    pub listen_client: Option<String>,
    /// Where to listen for peers, if not on the cluster file's address.
    pub listen_peer: Option<String>,
    /// Where to listen for HTTP, if not on the cluster file's address.
    pub listen_http: Option<String>,
    /// Where to listen for reads from replicas, if not on the cluster file's address.
    pub listen_replica: Option<String>,
    /// The most event loops that serve clients and replicate.
    pub threads: NonZeroUsize,
    /// The cores that the process may use, by its affinity and its cgroup's quota, or by the operator's word.
    pub cores: usize,
    /// Who may connect.
    pub security: Security,
    /// The process's allocator.
    pub allocator: Allocator,
}

/// Where a node looks for its cluster, if its data directory is empty or the addresses in it are out of date.
#[derive(Clone, Debug)]
pub enum Origin {
    /// At the peer addresses in a cluster file, which may also say where this node listens.
    File(Box<ClusterFile>),
    /// At the peer addresses of some running nodes.
    Join(Vec<Seed>),
}

/// A running node that an empty node may ask. It is written `ID=HOST:PORT`, or `HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seed {
    /// The node's id. With certificates, only a node that is named is believed.
    pub node: Option<String>,
    /// The node's peer address.
    pub address: String,
}

impl FromStr for Seed {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (node, address) = text.split_once('=').map_or((None, text), |(node, address)| (Some(node), address));
        if node == Some("") || address.is_empty() || address.contains('=') {
            return Err("expected a node's id and its peer address, such as b0=b0.internal:7100");
        }
        Ok(Self { node: node.map(str::to_owned), address: address.to_owned() })
    }
}

impl Options {
    /// The id that the cluster file names.
    pub(crate) fn required_id(&self) -> Option<edkv_cluster::ClusterId> {
        self.origin.file()?.id
    }

    /// The nodes of the cluster file, if there is one.
    pub(crate) fn listed_nodes(&self) -> &[NodeEntry] {
        if let Origin::File(file) = &self.origin { &file.nodes } else { &[] }
    }

    /// The other nodes' peer addresses in the cluster file, or in `--join`.
    pub(crate) fn given_peers(&self) -> Vec<String> {
        match &self.origin {
            Origin::File(file) => file.nodes.iter().filter(|it| it.id != self.node).map(|it| it.peer.clone()).collect(),
            Origin::Join(seeds) => seeds.iter().map(|seed| seed.address.clone()).collect(),
        }
    }

    pub(crate) fn data_error(&self, error: bootstrap::Error) -> Error {
        match error {
            bootstrap::Error::Removed(node) => Error::Removed(node),
            error @ bootstrap::Error::Unsupported(_) => Error::Unreadable(error.to_string()),
            error => Error::Open(self.data.clone(), error),
        }
    }
}

impl Origin {
    pub(crate) fn file(&self) -> Option<&ClusterFile> {
        if let Self::File(file) = self { Some(file) } else { None }
    }
}
