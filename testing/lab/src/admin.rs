//! Changing a running lab cluster: starting spare nodes, and submitting admin operations.

use std::process::Command;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, anyhow, bail, ensure};
use edkv_cluster::{AdminOp, Placement};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use crate::{Cluster, Node, State, wait_for};

impl Cluster {
    /// The initial nodes and the spare nodes that have been started, except those that exited after being removed.
    pub fn members(&self) -> Vec<&Node> {
        let is_member = |(position, node): &(usize, &Node)| match node.state() {
            State::Unstarted => *position < self.nodes().len(),
            State::Exited(_) => !node.log().contains(&format!("node {} has been removed", node.id())),
            _ => true,
        };
        self.nodes.iter().enumerate().filter(is_member).map(|(_, node)| node).collect()
    }

    /// Starts the next spare node of `zone`, which then waits for an [`AdminOp::Add`] of its [`Node::entry`].
    pub fn start_spare(&self, zone: &str) -> Result<&Node> {
        ensure!(self.file().zones().contains(&zone), "there is no zone {zone:?}");
        let spare = self.spares().iter().find(|node| node.zone() == zone && node.state() == State::Unstarted);
        let spare = spare.with_context(|| format!("zone {zone:?} has no spare node left"))?;
        self.launch_spare(spare).map(|()| spare)
    }

    /// Starts the next spare node of `zone`, and adds the node to the cluster.
    pub fn add_node(&self, zone: &str) -> Result<&Node> {
        let node = self.start_spare(zone)?;
        self.admin(&AdminOp::Add(node.entry())).map(|()| node)
    }

    /// Submits an operation, and waits until the operation is durable. [`Cluster::wait_ready`] waits until it has been
    /// carried out.
    pub fn admin(&self, op: &AdminOp) -> Result<()> {
        let op = serde_json::to_string(op)?;
        let verdict = |node: &&Node| match node.ask(&["ED.PLACE", &op]) {
            Ok(Reply::Int(version)) => Some(Ok(version.unsigned_abs())),
            Ok(Reply::Error(ErrorReply::Err(why))) => Some(Err(anyhow!(why))),
            _ => None,
        };
        let give = || self.members().iter().find_map(verdict).context("no node has confirmed it");
        self.admin_version.fetch_max(wait_for(&format!("the operation {op}"), give)??, Ordering::Relaxed);
        Ok(())
    }

    /// An `edkv` command with these arguments, addressed to this cluster and run in the cluster's directory.
    pub fn tool(&self, args: &[&str]) -> Result<Command> {
        let seeds: Vec<_> = self.nodes().iter().map(|node| node.addresses().client.to_string()).collect();
        let mut command = Command::new(std::fs::canonicalize(&self.options().binary)?);
        command.args(args).env("EDKV_ADDR", seeds.join(",")).current_dir(self.dir());
        Ok(command)
    }

    /// The placement, from the first node that answers and has seen every admin operation.
    pub fn current_placement(&self) -> Result<Placement> {
        let admin_version = self.admin_version.load(Ordering::Relaxed);
        let mut trouble = anyhow!("it has no node");
        for node in self.members() {
            match node.placement() {
                Ok(placement) if placement.version >= admin_version => return Ok(placement),
                Ok(_) => trouble = anyhow!("{} has not heard of the last operation", node.id()),
                Err(error) => trouble = error,
            }
        }
        Err(trouble)
    }

    /// The placement. Fails if a move is in progress or about to begin.
    pub(crate) fn placement_at_rest(&self) -> Result<Placement> {
        let placement = self.current_placement()?;
        if let Some((group, placed)) = placement.groups().find(|(_, placed)| placed.is_moving()) {
            bail!("shard {group} is moving: {placed:?}");
        }
        ensure!(placement.splitting.is_none(), "a shard is being split");
        ensure!(placement.advance(|_, _| false).is_none(), "the planner has more to do");
        Ok(placement)
    }

    pub(crate) fn spares(&self) -> &[Node] {
        &self.nodes[self.nodes().len()..]
    }

    /// Starts a spare node, and reserves relay capacity for the most peers that the node could have.
    pub fn launch_spare(&self, spare: &Node) -> Result<()> {
        let peers = self.nodes.len().min(self.options().shards as usize * self.options().replicas);
        self.open_peer_address(spare, peers)?;
        spare.start()
    }
}
