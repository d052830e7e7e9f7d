//! Scenarios that slow down or partition the links between nodes.

use std::time::Duration;

use anyhow::Result;
use edkv_lab::{Cluster, Congestion, Impairment, Node, Slowness};

use super::harness::names;
use super::{Harness, Setup, expect};
use crate::record::WithoutMajority;
use crate::report::Line;

/// How much more memory a leader may use than a healthy follower with the same data, while another follower lags. At
/// full load, the lagging follower misses more than twice this amount.
const LEADER_ALLOWANCE: u64 = 256 << 20;

/// One node leads every shard, so that the others are only followers. The lease is longer than the window's age, or a
/// majority slow enough to fill the window would first cost the leader its lease.
pub(super) fn for_slow(setup: &mut Setup) {
    let cluster = &mut setup.cluster;
    cluster.leader_zones = vec!["a".to_owned()];
    if setup.busy_machine {
        cluster.window.age = Duration::from_millis(1500);
    }
    cluster.timing.lease = cluster.window.age * 3;
}

pub(super) fn slow(harness: &mut Harness) -> Result<()> {
    let (nodes, age) = (harness.nodes(), harness.cluster.file().window.age);
    let (leader, healthy, laggard) = (&nodes[0], &nodes[1], &nodes[nodes.len() - 1]);
    // A round trip to a slow node takes longer than the window's age, but less than the lease.
    let delay = Congestion { extra_delay: age * 3 / 4, bytes_per_second: None };
    let trickle = Congestion { bytes_per_second: Some(64 << 10), ..delay };

    laggard.slow(Slowness { congestion: trickle, ..Slowness::default() })?;
    let span = harness.hold(
        format!("{} is slow", laggard.id()),
        WithoutMajority::Nobody,
        (harness.period * 16).max(age * 3),
    )?;
    harness.expect(expect::no_backpressure(span));
    let excess = leader.usage()?.rss_bytes.saturating_sub(healthy.usage()?.rss_bytes);
    let basis = format!("{} MiB above a healthy follower's, of {} allowed", excess >> 20, LEADER_ALLOWANCE >> 20);
    harness.expect(move |_| Line::new("Meanwhile the leader's memory is bounded", excess <= LEADER_ALLOWANCE, basis));

    let more: Vec<&Node> = nodes[1..].iter().rev().skip(1).take(harness.minority()).collect();
    let cluster = harness.cluster;
    let congest = |congestion| {
        cluster.change_network(|network| more.iter().for_each(|node| network.congest(node.id(), congestion)));
    };
    congest(delay);
    let span = harness.hold(
        format!("{} too: a slow majority", names(&more)),
        WithoutMajority::Nobody,
        (harness.period * 2).max(age * 3),
    )?;
    harness.expect(expect::backpressure(span));

    harness.expect(expect::writes_are_lost);
    harness.isolate_and_kill(leader, age)?;
    congest(Congestion::default());
    laggard.resume();
    harness.fail_over_and_revive(leader, "is killed")
}

pub(super) fn partitions(harness: &mut Harness) -> Result<()> {
    let nodes = harness.nodes();
    let (mute, deaf, bridge) = (&nodes[0], &nodes[1], &nodes[2]);
    let cluster = harness.cluster;
    harness.expect(expect::writes_are_lost);

    let what = format!("{} hears, but is not heard", mute.id());
    harness.trap_puts(
        mute,
        |harness| silence(cluster, &[mute], &harness.all_but(&[mute])),
        |harness| harness.hold_through_failover(what.clone(), harness.pinned_to(&[mute]), &[mute]),
    )?;
    harness.heal()?;

    silence(cluster, &harness.all_but(&[deaf]), &[deaf]);
    harness.hold_through_failover(
        format!("{} is heard, but does not hear", deaf.id()),
        harness.pinned_to(&[deaf]),
        &[deaf],
    )?;
    harness.heal()?;

    cluster.change_network(|network| network.partition(mute.id(), deaf.id()));
    harness.hold_through_failover(
        format!("{} cannot reach each other", names(&[mute, deaf])),
        WithoutMajority::Nobody,
        &[],
    )?;
    harness.heal()?;

    let spokes = harness.all_but(&[bridge]);
    silence(cluster, &spokes, &spokes);
    harness.hold(
        format!("Every node reaches {} only", bridge.id()),
        WithoutMajority::Nobody,
        harness.lease * 2 + harness.period * 2,
    )?;
    harness.heal()
}

fn silence(cluster: &Cluster, senders: &[&Node], receivers: &[&Node]) {
    for from in senders {
        for to in receivers {
            cluster.change_network(|network| network.partition_one_way(from.id(), to.id()));
        }
    }
}

/// Packets are lost only on a wire.
pub(super) fn sick_zone(harness: &mut Harness) -> Result<()> {
    let (cluster, sick, other) = (harness.cluster, &harness.nodes()[0], &harness.nodes()[1]);
    let (zone, spell) = (sick.zone(), harness.period * 3);
    let is_possible = |it: &Impairment| !it.needs_wire() || cluster.options().wire.is_some();
    let (narrow, delay) = (Impairment::Narrow(256_000), Impairment::Delay(Duration::from_millis(50)));
    for impairment in [Impairment::Loss(20_000), narrow, delay, narrow].into_iter().filter(is_possible) {
        cluster.impair(zone, impairment)?;
        harness.hold(format!("The links of zone {zone} have {impairment}"), WithoutMajority::Nobody, spell)?;
        harness.heal()?;
    }

    sick.slow(Slowness::THROTTLED)?;
    harness.hold(format!("{} is throttled", sick.id()), WithoutMajority::Nobody, spell)?;
    sick.resume();
    harness.heal()?;

    let Some(loss) = Some(Impairment::Loss(5_000)).filter(is_possible) else { return Ok(()) };
    cluster.impair(zone, loss)?;
    harness.hold(format!("The links of zone {zone} have {loss}"), WithoutMajority::Nobody, spell)?;
    harness.kill(other)?;
    harness.fail_over_and_revive(other, "is killed meanwhile")
}

pub(super) fn zone_partition(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::writes_are_lost);
    for node in harness.nodes() {
        let what = format!("Zone {} is cut off, with its clients", node.zone());
        harness.trap_puts(
            node,
            |harness| harness.cluster.change_network(|network| network.isolate(&[node.zone()])),
            |harness| harness.hold_through_failover(what.clone(), harness.clients_beside(node), &[node]),
        )?;
        harness.heal()?;
    }
    Ok(())
}

pub(super) fn no_majority(harness: &mut Harness) -> Result<()> {
    let nodes: Vec<&Node> = harness.nodes().iter().collect();
    let outage = harness.cluster.file().window.age + harness.lease + harness.period * 2;

    nodes.chunks(harness.minority()).for_each(|side| harness.isolate(side));
    harness.hold("The cluster is split into minorities".to_owned(), WithoutMajority::Everybody, outage)?;
    harness.heal()?;

    let majority = &nodes[harness.minority()..];
    majority.iter().try_for_each(|node| harness.kill(node))?;
    harness.hold(format!("{} are killed", names(majority)), WithoutMajority::Everybody, outage)?;
    harness.revive()
}
