//! Small commands about this node.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use edkv_cluster::Settings;
use edkv_session::{Args, Flags, Result, as_admin, bad_input};
use edkv_store::{Work, matches_glob};
use edkv_wire::EventClasses;

use super::endpoint::Endpoint;
use super::slowlog::set_slowlog_threshold;
use super::{Call, Command};
use crate::net::descriptors::max_clients;
use crate::observe::slowlog;
use crate::peer;

/// Redis's settings that have only one value in edkv.
const FIXED: [(&str, &str); 4] =
    [("appendonly", "yes"), ("databases", "1"), ("maxmemory-policy", "noeviction"), ("save", "")];

pub(super) fn rows() -> Vec<Command> {
    vec![
        Command::new("ed.status", 1, Flags::NONE, status),
        Command::new("ed.confirmclock", 1, Flags::ADMIN | Flags::NO_MULTI, confirm_clock),
        Command::new("ed.preparereboot", 1, Flags::ADMIN | Flags::NO_MULTI, prepare_reboot),
        Command::new("role", 1, Flags::NONE, role),
        Command::with_subcommands("module", Flags::NONE, [Command::new("module list", 2, Flags::NONE, list_nothing)]),
        Command::new("time", 1, Flags::NONE, time),
        Command::with_subcommands(
            "function",
            Flags::NONE,
            [
                Command::new("function flush", -2, Flags::WRITE, flush_functions).family("scripting"),
                Command::new("function list", -2, Flags::NONE, list_nothing).family("scripting"),
            ],
        ),
        Command::with_subcommands(
            "config",
            Flags::NONE,
            [
                Command::new("config get", -3, Flags::NONE, config_get),
                Command::new("config set", -4, Flags::NONE, config_set),
            ],
        ),
    ]
}

/// `ED.CONFIRMCLOCK` lets keys expire by this node's wall clock, although that has stepped forward.
fn confirm_clock(call: &mut Call, _: Args) -> Result {
    super::check_loaded(call)?;
    tracing::warn!("an operator has confirmed this node's wall clock");
    call.node.host.confirm_clock();
    call.out().ok();
    Ok(())
}

/// `ED.PREPAREREBOOT` replies with the groups that are not yet ready for a reboot of this machine. Each call takes them a step.
fn prepare_reboot(call: &mut Call, _: Args) -> Result {
    super::check_loaded(call)?;
    let (unready, out) = (call.node.host.replicas.prepare_reboot(), call.out());
    out.array(unready.len());
    unready.into_iter().for_each(|group| out.int(group.into()));
    Ok(())
}

/// `ED.STATUS`
fn status(call: &mut Call, _: Args) -> Result {
    super::check_loaded(call)?;
    let mut status = call.node.reporter.status();
    if call.caller.check_may_count_keys().is_err() {
        status.replicas.iter_mut().for_each(|replica| (replica.keys, replica.hides_keys) = (0, true));
    }
    let status = serde_json::to_string(&status).expect("a status is plain data");
    call.out().bulk(status);
    Ok(())
}

/// `TIME`. Clients compute expiry times from the reply, so it gives the time by which keys expire, and not this
/// node's clock.
fn time(call: &mut Call, _: Args) -> Result {
    let (unix_ms, out) = (call.node.host.replicas.shard_time(call.now), call.out());
    out.array(2);
    out.bulk((unix_ms / 1000).to_string());
    out.bulk((unix_ms % 1000 * 1000).to_string());
    Ok(())
}

/// `ROLE`. Roles belong to shards, so as in `INFO`, every client address is a master with no replicas.
fn role(call: &mut Call, _: Args) -> Result {
    if call.is_on_replica() {
        Endpoint::client(&call.node.host.cluster.me).write_role_of_replica(call.out());
        return Ok(());
    }
    let out = call.out();
    out.array(3);
    out.bulk("master");
    out.int(0);
    out.array(0);
    Ok(())
}

/// `MODULE LIST` or `FUNCTION LIST`, by which libraries look for features.
fn list_nothing(call: &mut Call, _: Args) -> Result {
    call.out().array(0);
    Ok(())
}

/// `FUNCTION FLUSH` succeeds, because there are no functions. Redis's test suite sends it.
fn flush_functions(call: &mut Call, args: Args) -> Result {
    match args[2..] {
        [] => call.ok(),
        [mode] if mode.eq_ignore_ascii_case(b"sync") || mode.eq_ignore_ascii_case(b"async") => call.ok(),
        _ => Err(bad_input("FUNCTION FLUSH only supports SYNC|ASYNC option")),
    }
}

/// `CONFIG SET name value`
fn config_set(call: &mut Call, args: Args) -> Result {
    /// These settings only choose Redis's encoding of a value.
    const OF_ENCODINGS: [&str; 6] =
        ["hash-max-", "list-compress-", "list-max-", "set-max-", "stream-node-max-", "zset-max-"];
    match args[2..] {
        [name, _] if OF_ENCODINGS.iter().any(|prefix| name.starts_with(prefix.as_bytes())) => call.ok(),
        [name, value] if FIXED.iter().any(|it| (it.0.as_bytes(), it.1.as_bytes()) == (name, value)) => call.ok(),
        [name, _] if name.eq_ignore_ascii_case(b"slowlog-log-slower-than") => {
            as_admin(call, "config set", set_slowlog_threshold, args)
        }
        [name, _] if name.eq_ignore_ascii_case(b"notify-keyspace-events") => {
            as_admin(call, "config set", set_events, args)
        }
        _ => Err(bad_input("only CONFIG GET is supported; `edkv config set` changes a setting")),
    }
}

/// Unlike in Redis, this sets the events of the whole cluster.
fn set_events(call: &mut Call, args: Args) -> Result {
    let refuse =
        |why| bad_input(format!("CONFIG SET failed (possibly related to argument 'notify-keyspace-events') - {why}"));
    let classes: EventClasses = String::from_utf8_lossy(args[3]).parse().map_err(refuse)?;
    if call.is_in_exec() {
        return Err(refuse("it waits for the meta group, and nothing can wait inside MULTI"));
    }
    call.caller.describe_for_audit(format_args!("{} {classes}", Settings::KEYSPACE_EVENTS));
    let host = call.node.host;
    super::asker::await_change(call, args, async move |asker, basis| {
        peer::change_setting(host, &asker, basis, Settings::KEYSPACE_EVENTS, classes.into()).await.map(|()| 0)
    })?;
    call.ok()
}

/// `CONFIG GET pattern ...`, for the few settings that Redis's tools ask about.
fn config_get(call: &mut Call, args: Args) -> Result {
    let settings = [
        ("maxclients", &*max_clients().to_string()),
        ("maxmemory", &call.node.memory.limit().to_string()),
        ("notify-keyspace-events", &call.node.host.cluster.settings().notify_keyspace_events.letters()),
        ("slowlog-log-slower-than", &call.node.metrics.slowlog.threshold_micros.load(Relaxed).to_string()),
        ("slowlog-max-len", &slowlog::MAX_ENTRIES.to_string()),
    ];
    let (mut asked, mut work) = (BTreeSet::new(), Work::default());
    for pattern in &args[2..] {
        let pattern = pattern.to_ascii_lowercase();
        for setting in FIXED.into_iter().chain(settings) {
            asked.extend(matches_glob(&pattern, setting.0.as_bytes(), &mut work)?.then_some(setting));
        }
    }
    let out = call.out();
    out.map(asked.len());
    for (name, value) in asked {
        out.bulk(name);
        out.bulk(value);
    }
    Ok(())
}
