//! The Prometheus metrics at `/metrics`. The operator's pages in `docs/operations/` explain them.
//!
//! Most values are state that a replica keeps anyway, read from its [`ReplicaStatus`] at each scrape. Commands are counted
//! by each thread apart ([`Traffic`]). The rest are counted once for each flush, packet or sync.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use edkv_wire::standby::Role;
use edkv_wire::status::{CertificateStatus, NodeStatus, RepairStatus, ReplicaStatus, Timings};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType::{self, Counter as COUNTER, Gauge as GAUGE};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use super::clients::Clients;
use super::latency::{Awaited, Latencies};
use super::monitors::Monitors;
use super::samples::Samples;
use super::slowlog::SlowLog;
use super::traffic::{CommandCounts, Counts, Traffic};

/// In seconds. One bound is 20 ms, the target for syncs, so that the share of syncs over the target is exact.
const BUCKETS: [f64; 14] = [0.0005, 0.001, 0.002, 0.004, 0.006, 0.008, 0.012, 0.02, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0];

/// A metric's name, type and help text, and how to read its value.
type Metric<T> = (&'static str, MetricType, &'static str, fn(&T) -> f64);

const OF_THE_NODE: [Metric<NodeStatus>; 29] = [
    ("archive_age_seconds", GAUGE, "On the meta group's leader, the age of the archive's newest moment", |node| {
        node.archive.as_ref().map_or(0.0, |it| it.age_ms as f64 / 1e3)
    }),
    ("ready", GAUGE, "1 if it is safe to restart another node", |node| node.ready.into()),
    ("cluster_version", GAUGE, "The cluster version in force", |node| {
        node.cluster_version.unwrap_or_default().0.into()
    }),
    ("newest_version", GAUGE, "The newest cluster version of this build", |node| node.versions.newest.0.into()),
    ("clock_step_seconds", GAUGE, "An unconfirmed step of the wall clock", |node| {
        node.unconfirmed_step_ms as f64 / 1e3
    }),
    ("clock_skew_seconds", GAUGE, "How far the wall clock is ahead", |node| node.clock_skew_ms as f64 / 1e3),
    ("flushes", COUNTER, "Flushes of the write-ahead log", |node| node.flushes.count as f64),
    ("memory_bytes", GAUGE, "The memory that the keys take", |node| node.memory_bytes as f64),
    ("max_key_memory_bytes", GAUGE, "The limit on keys' memory", |node| node.memory.max_key_bytes as f64),
    ("max_memory_bytes", GAUGE, "The limit on process memory", |node| node.memory.max_process_bytes as f64),
    ("resident_memory_bytes", GAUGE, "The resident set size", |node| node.memory.resident_bytes as f64),
    ("heap_memory_bytes", GAUGE, "The heap memory in use", |node| node.memory.heap_bytes as f64),
    ("client_memory_bytes", GAUGE, "The memory of client connections", |node| node.memory.client_bytes as f64),
    ("window_memory_bytes", GAUGE, "Memory of windows and undo records", |node| node.memory.window_bytes as f64),
    ("retained_memory_bytes", GAUGE, "Entries kept for slow followers", |node| node.memory.retained_bytes as f64),
    ("clients_dropped", COUNTER, "Connections closed for lack of memory", |node| node.memory.clients_dropped as f64),
    ("log_bytes", GAUGE, "The log that a restart would replay", |node| node.log_bytes as f64),
    ("checkpoint_bytes", GAUGE, "The checkpoints that a restart would load", |node| node.checkpoint_bytes as f64),
    ("disk_total_bytes", GAUGE, "The size of the data directory's file system", |node| node.disk.total_bytes as f64),
    ("disk_free_bytes", GAUGE, "The file system's free space", |node| node.disk.free_bytes as f64),
    ("disk_used_bytes", GAUGE, "The files of the log and the checkpoints", |node| node.disk.used_bytes as f64),
    ("disk_reserved_bytes", GAUGE, "The size of the reserve file", |node| node.disk.reserved_bytes as f64),
    ("disk_growth_bytes", GAUGE, "How much more data fits on the disk", |node| node.disk.growth_bytes as f64),
    ("disk_full", GAUGE, "1 if the disk is too full for more data", |node| node.disk.is_full.into()),
    ("repair_dead_nodes", GAUGE, "Nodes that repair counts as dead", |node| sum_repairs(node, |it| it.is_dead.into())),
    ("repair_replicas_left", GAUGE, "Replicas on dead or silent nodes", |node| {
        sum_repairs(node, |it| it.replicas_left)
    }),
    ("repair_blocked_nodes", GAUGE, "Nodes whose repair waits", |node| sum_repairs(node, |it| it.is_blocked.into())),
    ("returned_user_lists", GAUGE, "Unacknowledged lists of users", |node| node.returned_user_lists as f64),
    ("spells_aside", COUNTER, "Times that the node has stepped aside", |node| node.spells_aside as f64),
];

fn sum_repairs(node: &NodeStatus, figure: fn(&RepairStatus) -> u64) -> f64 {
    node.repairs.iter().map(figure).sum::<u64>() as f64
}

const OF_EACH_CERTIFICATE: [Metric<CertificateStatus>; 2] = [
    ("certificate_expiry_timestamp_seconds", GAUGE, "When the certificate expires", |it| it.expires_at as f64),
    ("certificate_reload_failed", GAUGE, "1 if new TLS files are unusable", |it| it.reload_problem.is_some().into()),
];

const OF_EACH_REPLICA: [Metric<ReplicaStatus>; 19] = [
    ("shard_serving", GAUGE, "1 if this replica answers clients", |it| it.serving.into()),
    ("shard_away_from_home", GAUGE, "1 if the leader is not at home", |it| it.is_away_from_home().into()),
    ("shard_verified", GAUGE, "1 if this replica counts towards a majority", |it| it.verified.into()),
    ("shard_data_loss_suspected", GAUGE, "1 if the shard stopped after losing disks", |it| {
        it.suspects_data_loss.into()
    }),
    ("shard_role", GAUGE, "0 in a primary, 1 in a standby, and 2 if the shard is stopped", |it| {
        match Role::under(it.role_order) {
            Role::Primary => 0.0,
            Role::Following(_) => 1.0,
            Role::Stopped | Role::Ended => 2.0,
        }
    }),
    ("shard_standby_lag_seconds", GAUGE, "On a standby's leader, how far the shard is behind its source", |it| {
        it.copy.as_ref().map_or(0.0, |copy| copy.lag_ms as f64 / 1e3)
    }),
    ("shard_epoch", GAUGE, "The latest epoch that this replica knows", |it| it.epoch as f64),
    ("shard_keys", GAUGE, "The keys in this replica", |it| it.keys as f64),
    ("shard_commits", COUNTER, "Durable entries in the shard's history", |it| it.commit_index as f64),
    ("shard_cuts", COUNTER, "Epochs that ended cut, in the shard's history", |it| it.cuts as f64),
    ("shard_death_notices_used", COUNTER, "Elections that began early because of a death notice", |it| {
        it.death_notices_used as f64
    }),
    ("shard_backpressure", COUNTER, "Times that a write met a full window here", |it| it.backpressure as f64),
    ("shard_throttled_writes", COUNTER, "Times that flow control blocked a write here", |it| it.throttled as f64),
    ("shard_flow_limit_bytes", GAUGE, "Flow control's limit on the tail, or 0", |it| it.flow_limit_bytes as f64),
    ("shard_flow_queue_seconds", GAUGE, "The recent queueing delay of entries", |it| it.queue_micros as f64 / 1e6),
    ("shard_window_entries", GAUGE, "Entries that are speculative", |it| it.window_entries as f64),
    ("shard_window_bytes", GAUGE, "The size of the speculative entries", |it| it.window_bytes as f64),
    ("shard_window_age_seconds", GAUGE, "The age of the oldest speculative entry", |it| it.window_age_ms as f64 / 1e3),
    ("shard_window_fill_ratio", GAUGE, "How full the window is, from 0 to 1", |it| it.window_percent as f64 / 1e2),
];

const OF_THE_CLIENTS: [Metric<ClientFigures>; 9] = [
    ("clients", GAUGE, "Open client connections", |it| it.open as f64),
    ("clients_blocked", GAUGE, "Connections that are blocked, or wait for a sync", |it| {
        it.counts.blocked_clients.max(0) as f64
    }),
    ("connections", COUNTER, "Client connections admitted", |it| it.received as f64),
    ("connections_rejected", COUNTER, "Client connections refused for lack of room", |it| it.rejected as f64),
    ("client_input_bytes", COUNTER, "Requests from clients", |it| it.counts.input_bytes as f64),
    ("client_output_bytes", COUNTER, "Replies to clients", |it| it.counts.output_bytes as f64),
    ("keyspace_hits", COUNTER, "Keys that read commands found", |it| it.counts.lookups.hits as f64),
    ("keyspace_misses", COUNTER, "Keys that read commands did not find", |it| it.counts.lookups.misses as f64),
    ("slow_commands", COUNTER, "Commands that went into the slow log", |it| it.slow as f64),
];

const OF_EACH_COMMAND: [Metric<CommandCounts>; 4] = [
    ("commands", COUNTER, "Commands that ran", |it| it.calls as f64),
    ("commands_failed", COUNTER, "Commands that ended in an error", |it| it.failed as f64),
    ("commands_rejected", COUNTER, "Commands that were redirected or refused", |it| it.rejected as f64),
    ("command_seconds", COUNTER, "Time spent running commands", |it| it.nanos as f64 / 1e9),
];

/// These errors are reported from 0, because Prometheus sees no increase in a series that begins at 1.
const USUAL_ERRORS: [&str; 8] = ["CLUSTERDOWN", "ERR", "LOST", "MOVED", "OOM", "TIMEOUT", "TRYAGAIN", "UNKNOWN"];

#[derive(Debug)]
struct ClientFigures {
    open: usize,
    received: u64,
    rejected: u64,
    slow: u64,
    counts: Counts,
    kind_of: KindOf,
}

/// The label `kind` of a command's latency.
pub(crate) type KindOf = fn(&str, Awaited) -> &'static str;

/// The metrics that are counted as events happen.
#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) flushes: Latency,
    pub(crate) syncs: Latency,
    pub(crate) losses_reported: Counter,
    pub(crate) calls_without_slots: Counter,
    pub(crate) peer_packets: Counter,
    pub(crate) peer_strands_opened: Counter,
    pub(crate) peer_retransmissions: Counter,
    pub(crate) elections: Counter,
    pub(crate) log_bytes: AtomicU64,
    pub(crate) checkpoint_bytes: AtomicU64,
    pub(crate) traffic: Traffic,
    pub(crate) clients: Clients,
    pub(crate) slowlog: SlowLog,
    pub(crate) samples: Samples,
    pub(crate) monitors: Monitors,
}

/// A latency: a histogram for Prometheus, and totals for `edkv top`.
pub(crate) struct Latency {
    histogram: Histogram,
    count: AtomicU64,
    micros: AtomicU64,
}

impl Default for Latency {
    fn default() -> Self {
        Self { histogram: Histogram::new(BUCKETS), count: AtomicU64::new(0), micros: AtomicU64::new(0) }
    }
}

impl Latency {
    pub(crate) fn observe(&self, time: Duration) {
        self.histogram.observe(time.as_secs_f64());
        self.count.fetch_add(1, Relaxed);
        self.micros.fetch_add(time.as_micros() as u64, Relaxed);
    }

    pub(crate) fn totals(&self) -> Timings {
        Timings { count: self.count.load(Relaxed), micros: self.micros.load(Relaxed) }
    }
}

impl Metrics {
    /// Renders these counters and the values in `status`, in the OpenMetrics format.
    pub(crate) fn render(&self, status: NodeStatus, kind_of: KindOf) -> String {
        let mut registry = Registry::with_prefix("edkv");
        registry.register("flush_seconds", "How long flushes of the log take", self.flushes.histogram.clone());
        registry.register("sync_wait_seconds", "How long syncs wait for their result", self.syncs.histogram.clone());
        registry.register("losses_reported", "LOST replies sent", self.losses_reported.clone());
        registry.register(
            "calls_without_slots",
            "Scans and feeds that named no slots",
            self.calls_without_slots.clone(),
        );
        registry.register("peer_packets", "Batches of messages written to peers", self.peer_packets.clone());
        registry.register(
            "peer_extra_connections",
            "Connections opened to a peer because those before could not keep up",
            self.peer_strands_opened.clone(),
        );
        registry.register(
            "peer_retransmissions",
            "Packets that TCP sent to peers again",
            self.peer_retransmissions.clone(),
        );
        registry.register("elections", "Terms won on this node, by handover too", self.elections.clone());
        registry.register_collector(Box::new(self.client_figures(kind_of)));
        registry.register_collector(Box::new(StatusCollector(status)));

        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
        text
    }

    fn client_figures(&self, kind_of: KindOf) -> ClientFigures {
        let (clients, mut counts) = (&self.clients, self.traffic.totals());
        USUAL_ERRORS.into_iter().for_each(|kind| counts.count_errors(kind, 0));
        let (received, rejected) = (clients.received.load(Relaxed), clients.rejected.load(Relaxed));
        ClientFigures { open: clients.count(), received, rejected, slow: self.slowlog.total(), counts, kind_of }
    }
}

impl ClientFigures {
    fn encode_latencies(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        // The plainest put is reported from 0, as the usual errors are.
        let mut series = BTreeMap::from([(("set", (self.kind_of)("set", Awaited::Nothing)), Latencies::default())]);
        for (command, awaited, latencies) in self.counts.all_latencies().filter(|it| it.2.count() > 0) {
            series.entry((command, (self.kind_of)(command, awaited))).or_default().add(latencies);
        }
        let help = "The time from a request's arrival until its reply could leave.";
        let mut metric = encoder.encode_descriptor("command_latency_seconds", help, None, MetricType::Histogram)?;
        series.into_iter().try_for_each(|((command, kind), it)| {
            let labels = [("command", command), ("kind", kind)];
            metric.encode_family(&labels)?.encode_histogram::<NoLabelSet>(it.seconds(), it.count(), &it.buckets(), None)
        })
    }
}

impl Collector for ClientFigures {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, kind, help, read) in OF_THE_CLIENTS {
            encode(&mut encoder, (name, kind, help), [(Vec::new(), read(self))])?;
        }
        for (name, kind, help, read) in OF_EACH_COMMAND {
            let samples =
                self.counts.commands.iter().map(|(name, it)| (vec![("command", (*name).to_owned())], read(it)));
            encode(&mut encoder, (name, kind, help), samples)?;
        }
        self.encode_latencies(&mut encoder)?;
        let errors =
            self.counts.errors_without_values().into_iter().map(|(kind, count)| (vec![("error", kind)], count as f64));
        encode(&mut encoder, ("errors", COUNTER, "Error replies, by their first word"), errors)
    }
}

#[derive(Debug)]
struct StatusCollector(NodeStatus);

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Self(node) = self;
        for (name, kind, help, read) in OF_THE_NODE {
            encode(&mut encoder, (name, kind, help), [(Vec::new(), read(node))])?;
        }
        for (name, kind, help, read) in OF_EACH_CERTIFICATE {
            let samples = node.certificates.iter().map(|it| (vec![("port", it.port.clone())], read(it)));
            encode(&mut encoder, (name, kind, help), samples)?;
        }
        let aside = [match &node.aside_for {
            Some(cause) => (vec![("cause", cause.clone())], 1.0),
            None => (Vec::new(), 0.0),
        }];
        encode(&mut encoder, ("aside", GAUGE, "1 while the node is sick, and has stepped aside"), aside)?;
        let shard = |replica: &ReplicaStatus| ("shard", replica.shard.to_string());
        for (name, kind, help, read) in OF_EACH_REPLICA {
            encode(&mut encoder, (name, kind, help), node.replicas.iter().map(|it| (vec![shard(it)], read(it))))?;
        }
        let lags = node.replicas.iter().flat_map(|leader| {
            leader.lags.iter().map(move |(id, &lag)| (vec![shard(leader), ("follower", id.clone())], lag as f64))
        });
        encode(&mut encoder, ("shard_follower_lag_entries", GAUGE, "Durable entries that a follower lacks"), lags)
    }
}

fn encode(
    encoder: &mut DescriptorEncoder,
    (name, kind, help): (&str, MetricType, &str),
    samples: impl IntoIterator<Item = (Vec<(&'static str, String)>, f64)>,
) -> fmt::Result {
    let mut metric = encoder.encode_descriptor(name, &format!("{help}."), None, kind)?;
    let write = |sample: &mut MetricEncoder, value: f64| match kind {
        COUNTER if value.fract() > 0.0 => sample.encode_counter::<NoLabelSet, _, f64>(&value, None),
        COUNTER => sample.encode_counter::<NoLabelSet, _, f64>(&(value as u64), None),
        _ => sample.encode_gauge(&value),
    };
    samples.into_iter().try_for_each(|(labels, value)| match labels[..] {
        [] => write(&mut metric, value),
        _ => write(&mut metric.encode_family(&labels)?, value),
    })
}
