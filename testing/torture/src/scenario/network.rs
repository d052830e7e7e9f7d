//! Scripts that slow and cut the links between nodes.

use std::time::Duration;

use anyhow::Result;
use edkv_lab::{Cluster, Congestion, Node, Slowness};

use super::stage::names;
use super::{Setup, Stage, expect};
use crate::record::Stranded;
use crate::report::Line;

/// How much more memory a leader may take than a healthy follower with the same data, while another follower lags.
/// At full load, that follower misses more than twice as much.
const LEADER_ALLOWANCE: u64 = 256 << 20;

/// One node leads everything, so that the others are only followers. The lease is made longer than the window's age:
/// otherwise a majority slow enough to fill the window would cost the leader its lease first.
pub(super) fn for_slow(setup: &mut Setup) {
    let cluster = &mut setup.cluster;
    cluster.leader_zones = vec!["a".to_owned()];
    if setup.busy_machine {
        cluster.window.age = Duration::from_millis(1500);
    }
    cluster.timing.lease = cluster.window.age * 3;
}

pub(super) fn slow(stage: &mut Stage) -> Result<()> {
    let (nodes, age) = (stage.nodes(), stage.cluster.file().window.age);
    let (leader, healthy, laggard) = (&nodes[0], &nodes[1], &nodes[nodes.len() - 1]);
    // A round trip to a slow node takes longer than the window's age, but less than the lease.
    let delay = Congestion { extra_delay: age * 3 / 4, bytes_per_second: None };
    let trickle = Congestion { bytes_per_second: Some(64 << 10), ..delay };

    laggard.slow(Slowness { congestion: trickle, ..Slowness::default() })?;
    let span = stage.hold(format!("{} is slow", laggard.id()), Stranded::Nobody, (stage.spell * 16).max(age * 3))?;
    stage.expect(expect::no_backpressure(span));
    let excess = leader.usage()?.rss_bytes.saturating_sub(healthy.usage()?.rss_bytes);
    let basis = format!("{} MiB above a healthy follower's, of {} allowed", excess >> 20, LEADER_ALLOWANCE >> 20);
    stage.expect(move |_| Line::new("Meanwhile the leader's memory is bounded", excess <= LEADER_ALLOWANCE, basis));

    let more: Vec<&Node> = nodes[1..].iter().rev().skip(1).take(stage.minority()).collect();
    let cluster = stage.cluster;
    let congest = |congestion| {
        cluster.change_network(|network| more.iter().for_each(|node| network.congest(node.id(), congestion)));
    };
    congest(delay);
    let span = stage.hold(
        format!("{} too: a slow majority", names(&more)),
        Stranded::Nobody,
        (stage.spell * 2).max(age * 3),
    )?;
    stage.expect(expect::backpressure(span));

    stage.expect(expect::faults_bite);
    stage.cut_off_and_kill(leader, age)?;
    congest(Congestion::default());
    laggard.resume();
    stage.fail_over_and_revive(leader, "is killed")
}

pub(super) fn partitions(stage: &mut Stage) -> Result<()> {
    let nodes = stage.nodes();
    let (mute, deaf, bridge) = (&nodes[0], &nodes[1], &nodes[2]);
    let cluster = stage.cluster;
    stage.expect(expect::faults_bite);

    let what = format!("{} hears, but is not heard", mute.id());
    stage.trap_puts(
        mute,
        |stage| silence(cluster, &[mute], &stage.all_but(&[mute])),
        |stage| stage.hold_through_failover(what.clone(), stage.pinned_to(&[mute]), &[mute]),
    )?;
    stage.heal()?;

    silence(cluster, &stage.all_but(&[deaf]), &[deaf]);
    stage.hold_through_failover(
        format!("{} is heard, but does not hear", deaf.id()),
        stage.pinned_to(&[deaf]),
        &[deaf],
    )?;
    stage.heal()?;

    cluster.change_network(|network| network.cut(mute.id(), deaf.id()));
    stage.hold_through_failover(format!("{} cannot reach each other", names(&[mute, deaf])), Stranded::Nobody, &[])?;
    stage.heal()?;

    let spokes = stage.all_but(&[bridge]);
    silence(cluster, &spokes, &spokes);
    stage.hold(
        format!("Every node reaches {} only", bridge.id()),
        Stranded::Nobody,
        stage.lease * 2 + stage.spell * 2,
    )?;
    stage.heal()
}

fn silence(cluster: &Cluster, senders: &[&Node], receivers: &[&Node]) {
    for from in senders {
        for to in receivers {
            cluster.change_network(|network| network.cut_one_way(from.id(), to.id()));
        }
    }
}

pub(super) fn zone_cut(stage: &mut Stage) -> Result<()> {
    stage.expect(expect::faults_bite);
    for node in stage.nodes() {
        let what = format!("Zone {} is cut off, with its clients", node.zone());
        stage.trap_puts(
            node,
            |stage| stage.cluster.change_network(|network| network.cut_off(&[node.zone()])),
            |stage| stage.hold_through_failover(what.clone(), stage.clients_beside(node), &[node]),
        )?;
        stage.heal()?;
    }
    Ok(())
}

pub(super) fn no_majority(stage: &mut Stage) -> Result<()> {
    let nodes: Vec<&Node> = stage.nodes().iter().collect();
    let outage = stage.cluster.file().window.age + stage.lease + stage.spell * 2;

    nodes.chunks(stage.minority()).for_each(|side| stage.cut_off(side));
    stage.hold("The cluster is split into minorities".to_owned(), Stranded::Everybody, outage)?;
    stage.heal()?;

    let majority = &nodes[stage.minority()..];
    majority.iter().try_for_each(|node| stage.kill(node))?;
    stage.hold(format!("{} are killed", names(majority)), Stranded::Everybody, outage)?;
    stage.revive()
}
