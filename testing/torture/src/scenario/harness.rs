//! What a scenario runs against: a cluster under load, the list of faults so far, and the steps that scenarios share.

use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Node, wait_for};

use super::Setup;
use crate::load::{Load, Workload};
use crate::record::{Caller, Fault, Nanos, Record, WithoutMajority};
use crate::report::{Line, Report};

/// A check of one run, evaluated after the record has been checked.
type Expectation = Box<dyn FnOnce(&Report) -> Line>;

pub(super) struct Harness<'a> {
    pub(super) cluster: &'a Cluster,
    /// As in [`Setup`].
    pub(super) period: Duration,
    pub(super) lease: Duration,
    pub(super) busy_machine: bool,
    /// How many shards the cluster has.
    pub(super) shards: u32,
    workload: Workload,
    pub(super) load: Load,
    faults: Vec<Fault>,
    expectations: Vec<Expectation>,
}

impl<'a> Harness<'a> {
    pub(super) fn new(cluster: &'a Cluster, setup: &Setup) -> Result<Self> {
        Ok(Self {
            cluster,
            period: setup.period,
            lease: setup.cluster.timing.lease,
            busy_machine: setup.busy_machine,
            shards: cluster.file().shards,
            workload: setup.workload,
            load: start_load(cluster, setup.workload)?,
            faults: Vec::new(),
            expectations: Vec::new(),
        })
    }

    pub(super) fn play(mut self, script: fn(&mut Harness) -> Result<()>, title: String) -> Result<Report> {
        thread::sleep(self.period);
        let played = script(&mut self);
        let (record, hung) = self.load.finish_counting_hung(title)?;
        let record = Record { faults: self.faults, ..record };
        let waiting = self.cluster.wait_until_no_client_waits().err().map(|error| format!("{error:#}"));
        let hung = Line::new(
            "A live node answers every request",
            hung == 0 && waiting.is_none(),
            format!("{hung} connections of pinned clients hung"),
        );
        let trouble = played.and_then(|()| self.cluster.check_none_exited()).err().map(|error| format!("{error:#}"));
        let faults = format!("{} faults", record.faults.len());
        let mended = Line::new("The cluster mends itself, and no node dies unasked", trouble.is_none(), faults);

        let mut report = Report::of(record);
        report.expectations.push(Line { counterexample: trouble, ..mended });
        report.expectations.push(Line { counterexample: waiting, ..hung });
        for expectation in self.expectations {
            report.expectations.push(expectation(&report));
        }
        Ok(report)
    }

    /// Discards the clients and their record, and starts new clients with new keys.
    pub(super) fn start_afresh(&mut self) -> Result<()> {
        self.load = start_load(self.cluster, self.workload)?;
        self.faults.clear();
        Ok(())
    }

    pub(super) fn expect(&mut self, expectation: impl FnOnce(&Report) -> Line + 'static) {
        self.expectations.push(Box::new(expectation));
    }

    /// The nodes. Each is alone in its zone, and has a replica of every shard.
    pub(super) fn nodes(&self) -> &'a [Node] {
        self.cluster.nodes()
    }

    pub(super) fn all_but(&self, these: &[&Node]) -> Vec<&'a Node> {
        self.nodes().iter().filter(|node| !ids(these).contains(&node.id())).collect()
    }

    /// The number of nodes that may fail.
    pub(super) fn minority(&self) -> usize {
        self.nodes().len() / 2
    }

    /// Records a fault that has just been applied, and that stays in effect until `hold` returns.
    pub(super) fn record_fault(
        &mut self,
        what: String,
        without_majority: WithoutMajority,
        hold: impl FnOnce() -> Result<()>,
    ) -> Result<Range<Nanos>> {
        let from = self.load.now();
        let held = hold();
        let until = self.load.now();
        self.faults.push(Fault { what, from, until, without_majority });
        held.map(|()| from..until)
    }

    /// Records a fault, and keeps the fault in effect for `time`.
    pub(super) fn hold(
        &mut self,
        what: String,
        without_majority: WithoutMajority,
        time: Duration,
    ) -> Result<Range<Nanos>> {
        self.record_fault(what, without_majority, || {
            thread::sleep(time);
            Ok(())
        })
    }

    /// Records a fault, and keeps the fault in effect until the nodes that are not `away` serve every shard, plus one
    /// period.
    pub(super) fn hold_through_failover(
        &mut self,
        what: String,
        without_majority: WithoutMajority,
        away: &[&Node],
    ) -> Result<()> {
        let others = self.all_but(away);
        let (shards, period) = (self.shards as usize, self.period);
        let serving = |node: &&Node| Ok(node.serving()?.len());
        let hold = || {
            wait_for("the other nodes to serve every shard", || {
                let served = others.iter().map(serving).sum::<Result<usize>>()?;
                ensure!(served >= shards, "they serve {served} of {shards}");
                Ok(())
            })?;
            thread::sleep(period);
            Ok(())
        };
        self.record_fault(what, without_majority, hold).map(drop)
    }

    /// `kill -9`, to the node and its watchdog.
    pub(super) fn kill(&self, node: &Node) -> Result<()> {
        self.kill_by(node, Node::kill)
    }

    /// Kills a node with `kill`. Fails if the node is already dead, so that a crash is not mistaken for this fault.
    pub(super) fn kill_by(&self, node: &Node, kill: fn(&Node)) -> Result<()> {
        ensure!(node.pid().is_some(), "{} died unasked ({:?}):\n{}", node.id(), node.state(), node.log_tail());
        kill(node);
        Ok(())
    }

    /// Partitions `nodes` from all other nodes. Clients in their own zones still reach them.
    pub(super) fn isolate(&self, nodes: &[&Node]) {
        self.cluster.change_network(|network| network.isolate(&ids(nodes)));
    }

    /// Keeps a dead node down until the others have taken over, and then restarts the node.
    pub(super) fn fail_over_and_revive(&mut self, node: &Node, how: &str) -> Result<()> {
        self.hold_through_failover(format!("{} {how}", node.id()), WithoutMajority::Nobody, &[node])?;
        self.revive()
    }

    /// Ends every partition, starts every node that is down, waits until the cluster is ready, and then waits one
    /// period.
    pub(super) fn revive(&self) -> Result<()> {
        self.cluster.heal();
        self.nodes().iter().try_for_each(Node::start)?;
        self.wait_until_ready()
    }

    /// Like [`Harness::revive`], but starts no node. For faults that must not have stopped any node.
    pub(super) fn heal(&self) -> Result<()> {
        self.cluster.heal();
        self.wait_until_ready()
    }

    fn wait_until_ready(&self) -> Result<()> {
        self.cluster.wait_ready()?;
        thread::sleep(self.period);
        self.cluster.check_none_exited()
    }

    /// The clients that talk to these nodes only.
    pub(super) fn pinned_to(&self, nodes: &[&Node]) -> WithoutMajority {
        WithoutMajority::These(nodes.iter().map(|node| self.pinned_client(node)).collect())
    }

    /// Every client in this node's zone.
    pub(super) fn clients_beside(&self, node: &Node) -> WithoutMajority {
        let zones = self.cluster.file().zones();
        let zone = zones.partition_point(|&zone| zone < node.zone()) as u16;
        WithoutMajority::These(vec![
            self.pinned_client(node),
            Caller::Tracker(zone),
            Caller::Billing(zone),
            Caller::Auditor(zone),
        ])
    }

    fn pinned_client(&self, node: &Node) -> Caller {
        Caller::Pinned(self.cluster.placement().node_named(node.id()).expect("the lab placed it").number as u16)
    }
}

fn start_load(cluster: &Cluster, workload: Workload) -> Result<Load> {
    let overrides_of = |zone| {
        let dial_overrides = cluster.client_dial_overrides(zone)?;
        Ok(dial_overrides.iter().map(|(address, way)| (address.to_string(), way.to_string())).collect())
    };
    let dial_overrides = cluster.file().zones().into_iter().map(overrides_of).collect::<Result<_>>()?;
    Ok(Load::start(cluster.file(), 0..cluster.file().shards, dial_overrides, cluster.credentials(), workload))
}

pub(super) fn ids<'n>(nodes: &[&'n Node]) -> Vec<&'n str> {
    nodes.iter().map(|node| node.id()).collect()
}

/// Formats nodes for a fault's description.
pub(super) fn names(nodes: &[&Node]) -> String {
    ids(nodes).join(" and ")
}
