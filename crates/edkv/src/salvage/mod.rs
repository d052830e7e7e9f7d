//! `edkv backup`, `restore` and `recover`, and what they share: talking to one chosen node, asking the operator, and
//! waiting for a new history to serve. The nodes' side is in `edkv_node::shard::refounding`.

pub(crate) mod backup;
pub(crate) mod recover;
pub(crate) mod restore;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use edkv_client::{Client, Connection, NodeInfo};
use edkv_cluster::Placement;
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::node::placement;
use crate::remote::{Exit, Remote, Report, line};
use crate::survey::{Replica, Survey};

/// The pause before a command is sent again, to a node that said to try again.
const RETRY_PAUSE: Duration = Duration::from_millis(2);
/// How often the nodes are asked whether the new histories serve.
const POLL_EVERY: Duration = Duration::from_millis(200);

/// The flags of the commands that give shards new histories.
#[derive(clap::Args)]
struct Refounding {
    /// Go ahead without asking
    #[arg(long)]
    yes: bool,
    /// How long to wait for the shards to be copied to their other nodes, and to serve
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = edkv_cluster::parse_duration)]
    wait: Duration,
}

/// The new history of each group that has been refounded.
type Histories = BTreeMap<u32, String>;

impl Refounding {
    /// Shows what will happen, and fails unless the operator types the cluster's name.
    async fn confirm(&self, warning: String, cluster: &str) -> Result<()> {
        writeln!(io::stderr(), "{warning}").context("cannot show what would happen, so nothing changed")?;
        if !self.yes {
            eprint!("\nThis cannot be undone. To go ahead, type the cluster's name ({cluster}): ");
            let answer = tokio::task::spawn_blocking(|| io::stdin().lines().next().transpose()).await??;
            ensure!(answer.is_some_and(|answer| answer.trim() == cluster), "that is not its name, so nothing changed");
        }
        Ok(())
    }

    /// Waits until each new history serves, and all its nodes that are running vote. Before that it can spare none.
    /// A node that it is moving from will never vote.
    async fn wait_until_serving(
        &self,
        client: &Client,
        remote: &Remote,
        histories: Histories,
        verb: &str,
    ) -> Result<Report> {
        let deadline = Instant::now() + self.wait;
        loop {
            let (placement, survey) = look(client, remote).await?;
            let has = |group, history| survey.replicas(group).any(|it| it.state.history.as_ref() == Some(history));
            let serves = |group, history| {
                let mut running = placement.replicas(group).filter(|node| is_running(&survey, group, &node.id));
                let leader = survey.leader(group).map(|leader| leader.state);
                leader.is_some_and(|it| {
                    it.history.as_ref() == Some(history) && running.all(|node| it.voters.contains(&node.id))
                })
            };
            let Some((&group, history)) = histories.iter().find(|&(&group, history)| !serves(group, history)) else {
                let text = line(format!("{verb}: {}. All of it serves again.", names(histories.keys(), survey.shards)));
                return Ok(Report {
                    exit: Exit::Done,
                    text,
                    advice: String::new(),
                    json: json!({ "histories": histories }),
                });
            };
            let name = names([&group], survey.shards);
            ensure!(has(group, history), "the node that took up {name} has stopped; start it, and run this again");
            ensure!(Instant::now() < deadline, "{name} is not on all of its nodes yet; `edkv status` says why");
            sleep(POLL_EVERY).await;
        }
    }
}

/// Where the groups should be, and how they stand.
async fn look(client: &Client, remote: &Remote) -> Result<(Placement, Survey)> {
    let placement = placement::latest(client, remote.timeout).await.context("no node answers")?;
    Ok((placement, Survey::take(client, remote.timeout).await))
}

fn is_running(survey: &Survey, group: u32, id: &str) -> bool {
    survey.replicas(group).any(|Replica { node, .. }| node.id == id)
}

/// Fails unless so many of a group's nodes answer that a new history could serve. Those that do not are then too few
/// to keep the old one going.
fn require_nodes(placement: &Placement, survey: &Survey, group: u32) -> Result<()> {
    // All but one: two of three, or four of five. During a move either end may be a voter, so both count.
    let needed = placement.holders(group).count() - usize::from(survey.copies() > 1);
    let running = placement.holders(group).filter(|node| is_running(survey, group, &node.id)).count();
    ensure!(
        running >= needed,
        "{} needs {needed} of its nodes running, and has {running}, so nothing changed. Start a machine with an empty \
         disk under the id of each node that is gone",
        names([&group], survey.shards)
    );
    Ok(())
}

/// A term that no replica of `group` has passed, as an argument. Those that are out of reach may know of terms that nobody
/// else does. But elections are far rarer than milliseconds, so none of those has caught up with this machine's clock.
fn latest_term(survey: &Survey, group: u32) -> String {
    survey.replicas(group).map(|replica| replica.state.term).fold(unix_ms(), u64::max).to_string()
}

fn unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Some groups, in order, as `shards 0-3 and the registry`.
fn names<'a>(groups: impl IntoIterator<Item = &'a u32>, registry: u32) -> String {
    let (shards, registry): (Vec<u32>, Vec<u32>) = groups.into_iter().partition(|&&group| group != registry);
    let parts =
        [(!shards.is_empty()).then(|| crate::text::list(&shards)), registry.first().map(|_| "the registry".into())];
    parts.into_iter().flatten().collect::<Vec<_>>().join(" and ")
}

/// A connection to one node, on which any refusal or silence is an error.
struct NodeConnection<'a> {
    node: &'a NodeInfo,
    connection: Connection,
    patience: Duration,
}

impl<'a> NodeConnection<'a> {
    async fn open(client: &Client, node: &'a NodeInfo, patience: Duration) -> Result<Self> {
        let opened = async { anyhow::Ok(timeout(patience, client.connection_to(&node.address)).await??) };
        Ok(Self { node, connection: opened.await.with_context(|| format!("cannot reach {}", node.id))?, patience })
    }

    /// Returns the reply, if that is a string.
    async fn call(&mut self, args: &[&[u8]]) -> Result<Option<Vec<u8>>> {
        let asking = async {
            loop {
                match self.connection.call(args).await? {
                    Reply::Error(ErrorReply::TryAgain(_)) => sleep(RETRY_PAUSE).await,
                    Reply::Error(error) => bail!(error),
                    Reply::Bulk(bytes) => return Ok(Some(bytes)),
                    _ => return Ok(None),
                }
            }
        };
        let answer = timeout(self.patience, asking).await.unwrap_or_else(|late| Err(late.into()));
        answer.with_context(|| format!("{} failed at {}", args[0].escape_ascii(), self.node.id))
    }

    /// Sends words, and returns a reply that must be text.
    async fn ask(&mut self, words: &[&str]) -> Result<String> {
        let reply = self.call(&words.iter().map(|word| word.as_bytes()).collect::<Vec<_>>()).await?;
        Ok(String::from_utf8(reply.with_context(|| format!("the reply to {} is not text", words[0]))?)?)
    }
}
