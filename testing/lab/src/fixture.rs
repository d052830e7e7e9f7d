//! What a lab cluster needs before any node starts: directories, addresses, the relay, secrets and the cluster file.

use std::env;
use std::fs::{self, File};
use std::ops::Range;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use edkv_cluster::{ClusterFile, NodeEntry};
use edkv_secure::Credentials;

use crate::addresses::{AddressPlan, Extras};
use crate::reaper::Reaper;
use crate::relay::RelayPool;
use crate::wire::{self, Namespaces};
use crate::{Network, Options, Secrets};

/// What all the nodes of a cluster share.
pub(crate) struct Fixture {
    pub(crate) options: Options,
    pub(crate) dir: PathBuf,
    pub(crate) cluster_path: PathBuf,
    pub(crate) runtime_dir: PathBuf,
    /// Removed when the lab ends. It may not exist yet.
    pub(crate) temporary_dir: PathBuf,
    pub(crate) relay: RelayPool,
    pub(crate) wire: Option<Namespaces>,
    pub(crate) reaper: Reaper,
    pub(crate) secrets: Option<Secrets>,
    pub(crate) addresses: AddressPlan,
    _dir_lock: File,
}

impl Fixture {
    pub(crate) fn set_up(options: Options) -> Result<Self> {
        let unique = format!("edkv-lab-{:016x}", getrandom::u64().map_err(|error| anyhow!(error))?);
        let (runtime_dir, temporary_dir) =
            (Path::new("/dev/shm").join(&unique), env::temp_dir().join(unique + ".data"));
        let dir = path::absolute(options.dir.as_ref().unwrap_or(&temporary_dir))?;
        let reaper = Reaper::start(&[runtime_dir.clone(), temporary_dir.clone()])?;

        fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let dir_lock = File::open(&dir)?;
        dir_lock.try_lock().map_err(|_| anyhow!("another cluster is running in {}", dir.display()))?;

        let [nodes, spares] = [options.nodes_per_zone, options.spares_per_zone].map(|each| each * options.replicas);
        let extras = Extras { replica: options.has_replica_addresses, relayed: options.client_zone.is_some() };
        let mut addresses = match options.port {
            Some(port) => AddressPlan::starting_at(port, nodes, spares, extras)?,
            None => AddressPlan::claim(nodes + spares, extras)?,
        };
        if options.wire.is_some() {
            for (place, node) in addresses.nodes.iter_mut().enumerate() {
                node.peer.set_ip(wire::address_of(place).into());
                node.listen_peer = node.peer;
            }
        } else if !options.has_relay {
            addresses.nodes.iter_mut().for_each(|node| node.peer = node.listen_peer);
        }
        let mut network = Network::default();
        for (zone, other, round_trip) in options.rtt.between(&options.zones()) {
            network.set_round_trip(zone, other, round_trip);
        }
        let relay = RelayPool::start(network, &options.binary)?;
        let secrets = addresses.nodes.first().filter(|_| options.secure);
        let secrets = secrets.map(|first| Secrets::create(&dir.join("secrets"), first.client.ip())).transpose()?;
        let cluster_path = dir.join("cluster.toml");
        let mut fixture = Self {
            options,
            dir,
            cluster_path,
            runtime_dir,
            temporary_dir,
            relay,
            wire: None,
            reaper,
            secrets,
            addresses,
            _dir_lock: dir_lock,
        };
        if let Some(wire) = fixture.options.wire.clone() {
            let hosts = fixture.entries().into_iter().map(|entry| entry.id).collect();
            fixture.wire = Some(Namespaces::new(wire, hosts, fixture.relay.shared_network())?);
        }
        Ok(fixture)
    }

    pub(crate) fn credentials(&self) -> Credentials {
        self.secrets.as_ref().map(|secrets| secrets.data.clone()).unwrap_or_default()
    }

    /// The initial nodes, followed by the spare nodes.
    pub(crate) fn entries(&self) -> Vec<NodeEntry> {
        let (zones, initial_nodes) = (self.options.zones(), self.options.nodes_per_zone);
        let in_each_zone = |numbers: Range<usize>| {
            zones.iter().flat_map(move |zone| numbers.clone().map(move |number| (format!("{zone}{number}"), zone)))
        };
        let names = in_each_zone(0..initial_nodes)
            .chain(in_each_zone(initial_nodes..initial_nodes + self.options.spares_per_zone));
        names.zip(&self.addresses.nodes).map(|((id, zone), addresses)| addresses.entry(id, zone.clone())).collect()
    }

    pub(crate) fn cluster_file(&self) -> ClusterFile {
        let Self { options, .. } = self;
        ClusterFile {
            name: options.name.clone(),
            shards: options.shards,
            replicas: options.replicas,
            id: None,
            leader_zones: options.leader_zones.clone(),
            max_memory: options.max_memory,
            move_rate: ClusterFile::usual_move_rate(),
            repair_after: options.repair_after,
            balance: Default::default(),
            write_off_after: edkv_cluster::Settings::usual_write_off_after(),
            volume_rollbacks: Default::default(),
            replica_max_age: edkv_cluster::Settings::usual_replica_max_age(),
            step_aside: Default::default(),
            durable_keys: Default::default(),
            feed_keys: Default::default(),
            notify_keyspace_events: Default::default(),
            feed: options.feed,
            window: options.window,
            timing: options.timing,
            nodes: self.entries().into_iter().take(options.initial_nodes()).collect(),
        }
    }
}
