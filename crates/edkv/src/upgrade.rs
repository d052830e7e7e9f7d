//! `edkv upgrade`: shows each node's version, and finalizes an upgrade.
//!
//! Finalizing needs an answer from every node. What a stopped node last ran says nothing about what it will run next.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use edkv_client::Client;
use edkv_cluster::AdminOp;
use edkv_wire::{Version, Versions};
use serde_json::json;
use tokio::time::sleep;

use crate::cluster_status::{ClusterStatus, Node};
use crate::node::placement::PlacementClient;
use crate::remote::{Exit, Failure, Remote, Report, line};
use crate::text::table;

/// How often to ask whether every node has the new version in force.
const POLL_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Command {
    // What a new build adds is off until this runs. Gains the new version's features, and nothing was timed. Off so
    // that nodes can still be rolled back. Run it once every node has the new build and the way back is no longer
    // needed. See journal/099-one-cluster-version.md.
    /// Enable what the new build adds, once every node runs that build. No node can be rolled back afterwards
    Finalize {
        #[command(flatten)]
        remote: Remote,
    },
}

/// How far an upgrade has got, according to the nodes that answer.
pub(crate) struct Upgrade<'a> {
    nodes: &'a [Node],
    /// The cluster's version.
    pub(crate) version: Version,
    /// The newest version that any node's build has.
    newest: Version,
    /// Whether some node's data needs a later version than the cluster's, because a recovery undid a finalizing.
    is_undone: bool,
}

pub(crate) fn run(Args { command, remote }: Args) -> anyhow::Result<ExitCode> {
    match command {
        Some(Command::Finalize { remote }) => remote.operate(async |client| finalize(client, remote.timeout).await),
        None => remote.observe(async |client| {
            let cluster_status = ClusterStatus::take(&client, remote.timeout).await;
            cluster_status.check_allowed(Failure::forbidden)?;
            let upgrade = Upgrade::of(&cluster_status);
            Ok(upgrade.report(format!("{}\n\n{}", upgrade.summary(), upgrade.table())))
        }),
    }
}

async fn finalize(client: Client, time_limit: Duration) -> Result<Report, Failure> {
    let before = ClusterStatus::take(&client, time_limit).await;
    before.check_allowed(Failure::forbidden)?;
    let mut upgrade = Upgrade::of(&before);
    if !upgrade.is_under_way() {
        // If only the command line has the new build, a script must not take the upgrade for done.
        upgrade.newest = upgrade.newest.max(Versions::of_build().newest);
    }
    let (version, obstacles) = (upgrade.newest, upgrade.obstacles());
    if !obstacles.is_empty() {
        let why = format!("cannot finalize, because {}", obstacles.join(", and "));
        let next =
            "Nothing changed. Run the new build on every node, and `edkv node remove` any that is gone for good.";
        return Err(Failure::new(Exit::Failed, &why, next));
    }
    // Submit even if the version seems to be in force, so that a repeated command completes a pending one.
    let nodes = before.nodes.iter().map(|node| node.info.id.clone()).collect();
    PlacementClient::new(client.clone(), time_limit).submit(&AdminOp::Finalize { version, nodes }).await?;

    // Nothing may fail from here on. Wait, so that the caller can use the new features on any node at once.
    let deadline = Instant::now() + time_limit;
    loop {
        let after = ClusterStatus::take(&client, time_limit).await;
        let is_behind = |node: &&Node| node.status.as_ref().and_then(|it| it.cluster_version) < Some(version);
        let behind: Vec<_> = after.nodes.iter().filter(is_behind).map(|node| node.info.id.as_str()).collect();
        if behind.is_empty() || Instant::now() >= deadline {
            let text = match upgrade.version < version {
                true => format!("Finalized: the cluster is at version {version}, with {}.", upgrade.features()),
                false => format!("The cluster is at version {version} already."),
            };
            let advice = (!behind.is_empty()).then(|| format!("Not yet in force on {}.", behind.join(", ")));
            let report = Upgrade { version, ..Upgrade::of(&after) }.report(text);
            return Ok(Report { advice: advice.unwrap_or_default(), ..report });
        }
        sleep(POLL_EVERY).await;
    }
}

impl<'a> Upgrade<'a> {
    pub(crate) fn of(ClusterStatus { nodes, .. }: &'a ClusterStatus) -> Self {
        let statuses = || nodes.iter().filter_map(|node| node.status.as_ref());
        let version = statuses().filter_map(|status| status.cluster_version).max().unwrap_or_default();
        let newest = statuses().map(|status| status.versions.newest).fold(version, Ord::max);
        Self { nodes, version, newest, is_undone: statuses().any(|status| status.data_version > Some(version)) }
    }

    /// Whether some node's build has a later version than the cluster.
    pub(crate) fn is_under_way(&self) -> bool {
        self.version < self.newest
    }

    /// The cluster's version, and what an operator can do next.
    pub(crate) fn summary(&self) -> String {
        let (Self { version, newest, .. }, obstacles) = (self, self.obstacles());
        if !self.is_under_way() {
            return format!("The cluster is at version {version}. No node that answers has a newer version.");
        }
        let next = match obstacles.is_empty() {
            true => "Every node is ready for `edkv upgrade finalize`".to_owned(),
            false => format!("It cannot be finalized yet, because {}", obstacles.join(", and ")),
        };
        if self.is_undone {
            return format!(
                "A recovery has returned the cluster to version {version}, but it holds data of a later version. Roll \
                 no node back, and finalize again.\n{next}."
            );
        }
        let way_back = if self.can_roll_back() { ", so its nodes can still be rolled back" } else { "" };
        format!(
            "The cluster is at version {version}{way_back}. Version {newest} would enable {}.\n{next}.",
            self.features()
        )
    }

    /// A node's first start converts its directory to the present layout, which no build of an earlier version opens.
    fn can_roll_back(&self) -> bool {
        self.is_under_way() && !self.is_undone && self.version >= Version::LAYOUT
    }

    /// Why the cluster cannot be finalized at the newest version.
    fn obstacles(&self) -> Vec<String> {
        let those = |newest_is: &dyn Fn(Option<Version>) -> bool, what: String| {
            let nodes = self.nodes.iter().filter(|node| newest_is(node.status.as_ref().map(|it| it.versions.newest)));
            let ids: Vec<_> = nodes.map(|node| node.info.id.as_str()).collect();
            (!ids.is_empty()).then(|| format!("{what} {}", ids.join(", ")))
        };
        let old =
            those(&|it| it.is_some_and(|it| it < self.newest), format!("version {} is missing from", self.newest));
        old.into_iter().chain(those(&|it| it.is_none(), "there is no answer from".to_owned())).collect()
    }

    fn features(&self) -> String {
        match self.newest > Versions::of_build().newest {
            true => "features that only the newer edkv can list".to_owned(),
            false => self.version.features_until(self.newest).join("; "),
        }
    }

    fn table(&self) -> String {
        let row = |node: &Node| {
            let mut row = vec![node.info.id.clone(), node.state().to_owned()];
            if let Some(status) = &node.status {
                let commit = status.commit.clone().unwrap_or_else(|| "unknown".to_owned());
                row.extend([status.release.clone(), commit, status.versions.to_string()]);
                row.extend(status.cluster_version.map(|version| version.to_string()));
            }
            row
        };
        table(&["NODE", "STATE", "RELEASE", "COMMIT", "CAN RUN", "IN FORCE"], self.nodes.iter().map(row))
    }

    fn report(&self, text: String) -> Report {
        let describe = |Node { info, status, .. }: &Node| {
            let (release, versions) = status.as_ref().map(|status| (&status.release, status.versions)).unzip();
            let in_force = status.as_ref().and_then(|status| status.cluster_version);
            let commit = status.as_ref().and_then(|status| status.commit.as_ref());
            json!({ "id": info.id, "release": release, "commit": commit, "versions": versions, "cluster_version": in_force })
        };
        let json = json!({
            "cluster_version": self.version,
            "newest_version": self.newest,
            "would_enable": self.version.features_until(self.newest),
            "can_roll_back": self.can_roll_back(),
            "can_finalize": self.is_under_way() && self.obstacles().is_empty(),
            "nodes": self.nodes.iter().map(describe).collect::<Vec<_>>(),
        });
        Report { exit: Exit::Done, text: line(text), advice: String::new(), json }
    }
}
