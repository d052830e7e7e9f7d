//! `edkv recover`: going on from the best replica that is left, when a quorum will never come back.

use std::ops::RangeInclusive;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use edkv_client::Client;
use edkv_cluster::Placement;
use tokio::time::sleep;

use super::{Histories, NodeConnection, POLL_EVERY, Refounding, latest_term, look, names, require_nodes};
use crate::remote::{Remote, Report};
use crate::survey::{Outlook, Replica, Survey};
use crate::text::{shard_range, table};

const WHAT_MAY_BE_LOST: &str = "\
- Every put after the last entry shown is lost, EVEN IF IT WAS SYNCED. Nothing that is left can tell how many there were.
- The entries after DURABLE are kept, since they may have been synced. Some may be puts that were reported as lost.
- Each gets a new history. No receipt from before will be confirmed again, and a sync with no receipt reports a loss.
- Any other replica of the old history, now or when it returns, saves its keys in its data directory and is rebuilt.";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Only these shards, such as 0-7,12 [default: all that have lost their quorum, and the registry if it has]
    #[arg(long, alias = "shard", value_delimiter = ',', value_parser = shard_range)]
    shards: Vec<RangeInclusive<u32>>,
    #[command(flatten)]
    refounding: Refounding,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    args.remote.run(async |client| Ok(recover(&args, &client).await?))
}

async fn recover(args: &Args, client: &Client) -> Result<Report> {
    let Args { refounding, remote, .. } = args;
    let (placement, before) = look_after_lapses(args, client).await?;
    let mut groups: Vec<u32> = match args.shards[..] {
        [] => (0..=before.shards).filter(|&group| is_stuck(&before, group)).collect(),
        _ => args.shards.iter().cloned().flatten().collect(),
    };
    groups.sort_unstable();
    groups.dedup();
    ensure!(!groups.is_empty(), "no shard has lost its quorum, so nothing changed");
    let sources = groups.iter().map(|&group| source_for(&placement, &before, group)).collect::<Result<Vec<_>>>()?;
    refounding.confirm(warning(&before, &sources), before.cluster()).await?;

    // The operator may have taken long, and a better replica may have come back meanwhile.
    let (placement, now) = look(client, remote).await?;
    for Replica { state: shown, .. } in &sources {
        let best = source_for(&placement, &now, shown.shard)?.state;
        let is_same = (best.last_term, best.last_index) == (shown.last_term, shown.last_index);
        ensure!(is_same, "the replicas are no longer as shown, so nothing changed; run this again");
    }

    let mut histories = Histories::new();
    for Replica { node, state } in sources {
        let [group, term, index] = [state.shard.into(), state.last_term, state.last_index].map(|it| it.to_string());
        let order = ["ED.RECOVER", &group, &term, &index, &latest_term(&now, state.shard)];
        let history = async { NodeConnection::open(client, node, remote.timeout).await?.ask(&order).await };
        histories.insert(state.shard, history.await.context("the recovery is unfinished; run it again")?);
    }
    refounding.wait_until_serving(client, remote, histories, "Recovered").await
}

/// A leader may stay ten leases after it has lost its quorum. To pass its shard over would leave that stuck, without a word.
async fn look_after_lapses(args: &Args, client: &Client) -> Result<(Placement, Survey)> {
    let is_meant = |group: &u32| args.shards.is_empty() || args.shards.iter().any(|range| range.contains(group));
    let (deadline, mut has_said) = (Instant::now() + args.refounding.wait, false);
    loop {
        let (placement, survey) = look(client, &args.remote).await?;
        let is_lapsing = |&group: &u32| survey.leader(group).is_none() && survey.outlook(group) == Outlook::Lapsing;
        let Some(group) = (0..=survey.shards).filter(is_meant).find(is_lapsing) else { return Ok((placement, survey)) };
        let name = names([&group], survey.shards);
        ensure!(
            Instant::now() < deadline,
            "{name} still has a leader, so nothing changed; `--shards` can leave it out"
        );
        if !std::mem::replace(&mut has_said, true) {
            eprintln!("Waiting for the leader of {name} to find a quorum, or to step down.");
        }
        sleep(POLL_EVERY).await;
    }
}

fn is_stuck(survey: &Survey, group: u32) -> bool {
    survey.leader(group).is_none()
        && !matches!(survey.outlook(group), Outlook::Led | Outlook::Lapsing | Outlook::Electing)
}

/// The replica to go on from, if the group may be recovered.
fn source_for<'a>(placement: &Placement, survey: &'a Survey, group: u32) -> Result<Replica<'a>> {
    ensure!(group <= survey.shards, "there is no shard {group}");
    if !is_stuck(survey, group) {
        bail!("{} has not lost its quorum, so nothing changed", names([&group], survey.shards));
    }
    require_nodes(placement, survey, group)?;
    survey.best(group).context("no replica answers")
}

fn warning(survey: &Survey, sources: &[Replica]) -> String {
    let row = |&Replica { node, state }: &Replica| {
        let has_answered = |id: &String| survey.replicas(state.shard).any(|replica| replica.node.id == *id);
        let forgetful = survey.replicas(state.shard).filter(|replica| replica.state.has_forgotten);
        let lost = forgetful.map(|replica| format!("{} (lost data)", replica.node.id));
        let down = state.voters.iter().filter(|id| !has_answered(id)).map(|id| format!("{id} (down)"));
        let last = format!("epoch {}, index {}", state.last_term, state.last_index);
        vec![
            names([&state.shard], survey.shards),
            node.id.clone(),
            state.keys.to_string(),
            state.commit_index.to_string(),
            if state.last_index == 0 { "none: ALL IS LOST".to_owned() } else { last },
            lost.chain(down).collect::<Vec<_>>().join(", "),
        ]
    };
    let header = ["WHAT", "GOES ON FROM", "KEYS", "DURABLE", "LAST ENTRY", "MAY HAVE HELD MORE"];
    format!(
        "These have lost their quorum. If any of the disks in the last column can be brought back, do that instead.\n\n\
         {}\n\n{WHAT_MAY_BE_LOST}",
        table(&header, sources.iter().map(row))
    )
}
