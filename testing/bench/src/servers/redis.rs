//! Redis Cluster, laid out like the edkv cluster that it is compared with.
//!
//! Each master has a replica in every other zone. A replica dials the port that its master announces. So each master
//! announces the port of a relay, which adds the round trip from the master's zone to a majority. Clients use the real
//! ports.

use std::fs;
use std::path::Path;

use anyhow::Context;
use edkv_lab::{Cluster, Node, Options, Relay, Route, Secrets, wait_for};
use edkv_wire::SlotMap;

use super::Servers;
use crate::layout::{Layout, Shard};

/// The AOF is flushed once a second. A busy master is never failed over, and a lagging replica is never dropped.
const SETTINGS: &str = r#"
cluster-enabled yes
cluster-replica-no-failover yes
protected-mode no
appendonly yes
appendfsync everysec
save ""
repl-diskless-sync-delay 0
client-output-buffer-limit replica 0 0 0
"#;

impl Servers {
    /// Starts Redis Cluster, whose processes run `program`.
    pub(crate) fn start_redis(program: &Path, options: Options, masters: Option<u16>) -> anyhow::Result<Self> {
        let masters = masters.map_or(options.leader_zones.len() * options.nodes_per_zone, usize::from);
        // A zone's Redis processes share the cores that edkv's nodes would have in that zone.
        let zones = options.cores.chunks(options.nodes_per_zone);
        let cores = zones.flat_map(|zone| zone.iter().cycle().take(masters).cloned()).collect();
        let cluster = Cluster::prepare(Options { nodes_per_zone: masters, cores, ..options })?;
        let (mut groups, mut shards, mut relays) = (Vec::new(), Vec::new(), Vec::new());
        for (number, zone) in (0..masters).zip(cluster.options().leader_zones.iter().cycle()) {
            let mut group: Vec<&Node> = cluster.nodes().iter().skip(number).step_by(masters).collect();
            group.sort_by_key(|node| (node.zone() != zone, cluster.round_trip(zone, node.zone())));
            let round_trip = cluster.round_trip(zone, group[group.len() / 2].zone());
            let relay = cluster.options().has_relay.then(|| Relay::with_round_trip(round_trip)).transpose()?;
            group.iter().try_for_each(|node| launch(program, node, relay.as_ref(), cluster.secrets()))?;

            let (slots, master) = (SlotMap::even(masters as u32).slots_of(number as u32), group[0]);
            call_until_ok(master, &["CLUSTER", "ADDSLOTSRANGE", &slots.start().to_string(), &slots.end().to_string()])?;
            let address = master.addresses().client.to_string();
            shards.push(Shard {
                slots,
                home_zone: Some(zone.clone()),
                home_node: None,
                address,
                replicas: group.len(),
            });
            groups.push(group);
            relays.extend(relay);
        }
        form_cluster(&groups)?;
        let layout = Layout { credentials: cluster.credentials(), ..Layout::new(shards) };
        Ok(Self { cluster, layout, _relays: relays })
    }
}

/// Starts one Redis process. Redis does not need the node's HTTP port, so the cluster bus uses that port.
fn launch(program: &Path, node: &Node, relay: Option<&Relay>, secrets: Option<&Secrets>) -> anyhow::Result<()> {
    let (target, bus_port) = (node.addresses().client, node.addresses().http.port());
    let (ip, port) = (target.ip(), target.port());
    let mut settings = format!(
        "{SETTINGS}bind {ip}\nport {port}\ncluster-port {bus_port}\n\
         cluster-announce-ip {ip}\ncluster-announce-bus-port {bus_port}\n"
    );
    if let Some(relay) = relay {
        let route = Route { from: Some(Relay::CALLER.to_owned()), to: Relay::TARGET.to_owned(), target };
        settings += &format!("cluster-announce-port {}\n", relay.listen((ip, 0).into(), route)?.port());
    }
    if let Some(Secrets { authority, password_file, .. }) = secrets {
        let (issued, password) = (authority.files(&ip.to_string()), fs::read_to_string(password_file)?);
        settings += &format!(
            "port 0\ntls-port {port}\ntls-cert-file {:?}\ntls-key-file {:?}\ntls-ca-cert-file {:?}\n\
             tls-auth-clients no\ntls-replication yes\ntls-cluster yes\nrequirepass {password}\nmasterauth {password}\n",
            issued.certificate,
            issued.key,
            authority.certificate(),
        );
    }
    fs::create_dir_all(node.data_dir())?;
    fs::write(node.data_dir().join("redis.conf"), settings)?;
    let started = node.start_stand_in(node.command(program).arg("redis.conf").current_dir(node.data_dir()));
    started.with_context(|| format!("is {} installed?", program.display()))
}

/// Forms the cluster. The first node of each group is the group's master.
fn form_cluster(groups: &[Vec<&Node>]) -> anyhow::Result<()> {
    for node in groups.iter().flatten() {
        for master in groups.iter().map(|group| group[0].addresses()).filter(|&master| master != node.addresses()) {
            let (ip, port, bus_port) = (master.client.ip(), master.client.port(), master.http.port());
            call_until_ok(node, &["CLUSTER", "MEET", &ip.to_string(), &port.to_string(), &bus_port.to_string()])?;
        }
    }
    for group in groups {
        let master = await_text(group[0], &["CLUSTER", "MYID"], "")?;
        group[1..].iter().try_for_each(|replica| call_until_ok(replica, &["CLUSTER", "REPLICATE", &master]))?;
    }
    for group in groups {
        await_text(group[0], &["CLUSTER", "INFO"], "cluster_state:ok")?;
        for replica in &group[1..] {
            await_text(replica, &["INFO", "replication"], "master_link_status:up")?;
        }
    }
    Ok(())
}

fn call_until_ok(node: &Node, command: &[&str]) -> anyhow::Result<()> {
    await_text(node, command, "OK").map(drop)
}

/// Repeats `command` until the node is up and the reply contains `wanted`. Returns that reply.
fn await_text(node: &Node, command: &[&str], wanted: &str) -> anyhow::Result<String> {
    wait_for(&format!("Redis to answer {}", command.join(" ")), || {
        let reply = node.connect()?.call(command)?;
        let text = reply.as_str().filter(|text| text.contains(wanted));
        text.map(str::to_owned).with_context(|| format!("{} said {reply:?}", node.id()))
    })
}
