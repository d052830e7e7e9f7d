//! `INFO`, with Redis's sections and the fields that Redis's tools read. A field that edkv cannot fill truthfully is left
//! out.

use std::fmt::{Display, Write};
use std::sync::atomic::Ordering::Relaxed;

use edkv_push::{Hub, Kind};
use edkv_session::{Args, Flags, Greeting, Node, Result};
use edkv_wire::REDIS_VERSION;

use super::{Call, Command, counting};
use crate::clock;
use crate::net::descriptors::max_clients;
use crate::observe::traffic::{CommandCounts, Counts};

type Section = fn(&Call, &Counts, &mut Fields);

/// Each section's title, whether a plain `INFO` has the section, and how to write it.
const SECTIONS: [(&str, bool, Section); 12] = [
    ("Server", true, server),
    ("Clients", true, clients),
    ("Memory", true, memory),
    ("Persistence", true, persistence),
    ("Stats", true, stats),
    ("Replication", true, replication),
    ("CPU", true, cpu),
    ("Commandstats", false, commands),
    ("Errorstats", true, errors),
    ("Latencystats", false, latencies),
    ("Cluster", true, |_, _, fields| _ = fields.add("cluster_enabled", 1)),
    ("Keyspace", true, keyspace),
];

struct Fields(String);

impl Fields {
    fn add(&mut self, name: impl Display, value: impl Display) -> &mut Self {
        write!(self.0, "{name}:{value}\r\n").expect("a string takes any text");
        self
    }

    /// Adds a size, and the same size for people, such as `1.50M`.
    fn add_size(&mut self, name: &str, bytes: u64) -> &mut Self {
        let power = (bytes.max(1).ilog2() / 10).min(4);
        let (size, unit) = (bytes as f64 / f64::from(1024).powi(power as i32), b"BKMGT"[power as usize] as char);
        self.add(name, bytes).add(format_args!("{name}_human"), format_args!("{size:.2}{unit}"))
    }
}

pub(super) fn rows() -> Vec<Command> {
    vec![Command::new("info", -1, Flags::SLOW, info)]
}

/// `INFO [section ...]`, where a section may also be `default`, `all` or `everything`.
fn info(call: &mut Call, args: Args) -> Result {
    counting::publish(call);
    let names = |name: &str| args[1..].iter().any(|arg| arg.eq_ignore_ascii_case(name.as_bytes()));
    if names("server") {
        call.note_greeting(Greeting::ServerInfo);
    }
    let (wants_all, wants_default) = (names("all") || names("everything"), args.len() == 1 || names("default"));
    let (counts, mut fields) = (call.node.metrics.traffic.totals(), Fields(String::new()));
    for (title, is_default, write) in SECTIONS {
        if wants_all || (wants_default && is_default) || names(title) {
            if title == "Keyspace"
                && let Err(forbidden) = call.caller.check_may_count_keys()
            {
                if names(title) {
                    return Err(forbidden.into());
                }
                continue;
            }
            let gap = if fields.0.is_empty() { "" } else { "\r\n" };
            fields.0.extend([gap, "# ", title, "\r\n"]);
            write(call, &counts, &mut fields);
        }
    }
    call.out().verbatim(&fields.0);
    Ok(())
}

fn server(call: &Call, _: &Counts, fields: &mut Fields) {
    let uptime = (call.now.time - call.node.started_at).as_secs();
    fields
        .add("redis_version", REDIS_VERSION)
        .add("redis_mode", "cluster")
        .add("edkv_version", crate::release::RELEASE)
        .add("edkv_commit", crate::release::commit())
        .add("edkv_node", &call.node.host.cluster.me.id)
        .add("edkv_zone", &call.node.host.cluster.me.zone)
        .add("availability_zone", &call.node.host.cluster.me.zone)
        .add("os", "Linux")
        .add("arch_bits", usize::BITS)
        .add("process_id", std::process::id())
        .add("run_id", format_args!("{:040x}", call.node.run_id))
        .add("tcp_port", call.caller.client.local_address.port())
        .add("server_time_usec", call.now.unix_ms * 1000)
        .add("uptime_in_seconds", uptime)
        .add("uptime_in_days", uptime / (24 * 60 * 60));
}

fn replication(call: &Call, _: &Counts, fields: &mut Fields) {
    fields.add("role", if call.is_on_replica() { "slave" } else { "master" }).add("connected_slaves", 0);
}

fn clients(call: &Call, counts: &Counts, fields: &mut Fields) {
    fields
        .add("connected_clients", call.node.metrics.clients.count())
        .add("maxclients", max_clients())
        .add("blocked_clients", counts.blocked_clients.max(0))
        .add("tracking_clients", call.node.hub().tracking.counts()[0]);
}

fn memory(call: &Call, _: &Counts, fields: &mut Fields) {
    let (memory, status) = (&call.node.memory, call.node.memory.status());
    let (scripts, script_bytes) = call.node.scripts.usage();
    let fragmentation = status.resident_bytes as f64 / status.heap_bytes.max(1) as f64;
    fields
        .add_size("used_memory", status.heap_bytes)
        .add_size("used_memory_rss", status.resident_bytes)
        .add("used_memory_dataset", memory.key_bytes())
        .add("used_memory_overhead", status.heap_bytes.saturating_sub(memory.key_bytes()))
        .add_size("used_memory_scripts", script_bytes as u64)
        .add("number_of_cached_scripts", scripts)
        .add_size("maxmemory", memory.limit())
        .add("maxmemory_dataset", status.max_key_bytes)
        .add("maxmemory_policy", "noeviction")
        .add("mem_fragmentation_ratio", format_args!("{fragmentation:.2}"))
        .add("mem_clients_normal", status.client_bytes)
        .add("mem_replication_backlog", status.window_bytes + status.retained_bytes);
    let ids = call.node.host.replicas.each_shard(|shard| shard.store().ids());
    let (count, bytes) = ids.fold((0, 0), |sum, shard| (sum.0 + shard.0, sum.1 + shard.1));
    fields.add("write_ids", count);
    fields.add("used_memory_for_ids", bytes);
}

/// A node accepts no client until it has loaded its data, and never forks.
fn persistence(call: &Call, _: &Counts, fields: &mut Fields) {
    let metrics = call.node.metrics;
    let (log_bytes, checkpoint_bytes) = (metrics.log_bytes.load(Relaxed), metrics.checkpoint_bytes.load(Relaxed));
    fields
        .add("loading", 0)
        .add("rdb_bgsave_in_progress", 0)
        .add("aof_enabled", 1)
        .add("aof_rewrite_in_progress", 0)
        .add("aof_current_size", checkpoint_bytes + log_bytes)
        .add("aof_base_size", checkpoint_bytes);
}

fn stats(call: &Call, counts: &Counts, fields: &mut Fields) {
    let (metrics, Hub { broker, tracking, .. }) = (call.node.metrics, call.node.hub());
    let [_, tracked_keys, tracked_prefixes] = tracking.counts();
    fields
        .add("total_connections_received", metrics.clients.received.load(Relaxed))
        .add("total_commands_processed", counts.calls())
        .add("instantaneous_ops_per_sec", metrics.traffic.calls_per_second(call.now.time))
        .add("total_net_input_bytes", counts.input_bytes)
        .add("total_net_output_bytes", counts.output_bytes)
        .add("rejected_connections", metrics.clients.rejected.load(Relaxed))
        .add("evicted_keys", 0)
        .add("evicted_clients", call.node.memory.status().clients_dropped)
        .add("keyspace_hits", counts.lookups.hits)
        .add("keyspace_misses", counts.lookups.misses)
        .add("monitor_dropped_lines", counts.unmonitored + metrics.monitors.dropped.load(Relaxed))
        .add("pubsub_channels", broker.count_names(Kind::Channel))
        .add("pubsub_patterns", broker.count_names(Kind::Pattern))
        .add("pubsubshard_channels", broker.count_names(Kind::Sharded))
        .add("tracking_total_keys", tracked_keys)
        .add("tracking_total_prefixes", tracked_prefixes)
        .add("total_error_replies", counts.errors.values().sum::<u64>());
}

fn cpu(_: &Call, _: &Counts, fields: &mut Fields) {
    if let Some([user, system]) = clock::process_user_and_system_time() {
        fields.add("used_cpu_sys", system.as_secs_f64()).add("used_cpu_user", user.as_secs_f64());
    }
}

fn commands(_: &Call, counts: &Counts, fields: &mut Fields) {
    for &(name, CommandCounts { calls, nanos, rejected, failed }) in &counts.commands {
        let (usec, each) = (nanos / 1000, nanos as f64 / 1e3 / calls.max(1) as f64);
        fields.add(
            format_args!("cmdstat_{name}"),
            format_args!(
                "calls={calls},usec={usec},usec_per_call={each:.2},rejected_calls={rejected},failed_calls={failed}"
            ),
        );
    }
}

fn latencies(call: &Call, _: &Counts, fields: &mut Fields) {
    call.node.metrics.samples.each_latency(|name, nanos| {
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| nanos.value_at_quantile(quantile) as f64 / 1e3);
        fields.add(
            format_args!("latency_percentiles_usec_{name}"),
            format_args!("p50={p50:.3},p99={p99:.3},p99.9={p999:.3}"),
        );
    });
}

fn errors(call: &Call, counts: &Counts, fields: &mut Fields) {
    let sees_values = call.caller.client.permissions.is_unrestricted();
    for (kind, count) in if sees_values { counts.errors.clone() } else { counts.errors_without_values() } {
        fields.add(format_args!("errorstat_{kind}"), format_args!("count={count}"));
    }
}

/// Counts only the shards that this node serves, so that the sum over all nodes counts each key once. In Redis too, an
/// `avg_ttl` of 0 means that there is no estimate.
fn keyspace(call: &Call, _: &Counts, fields: &mut Fields) {
    let served = call
        .node
        .host
        .replicas
        .each_shard(|shard| shard.is_serving(call.now).then(|| (shard.store().len(), shard.store().expiring())));
    let (keys, expires) = served.flatten().fold((0, 0), |sum, shard| (sum.0 + shard.0, sum.1 + shard.1));
    if keys > 0 {
        fields.add("db0", format_args!("keys={keys},expires={expires},avg_ttl=0"));
    }
}
