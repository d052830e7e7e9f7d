//! `edkv split`: adds shards while the cluster serves.
//!
//! Every form comes down to slots at which a shard should begin. The command orders one such split at a time, and chooses
//! the next from the placement. So it keeps no state, and a second run goes on where the first was interrupted.

use std::cmp::Reverse;
use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use edkv_cluster::{AdminOp, MAX_SHARDS, Placement};
use edkv_wire::{SLOTS, SlotMap, slot};
use serde_json::json;
use tokio::time::sleep;

use crate::node::placement::PlacementClient;
use crate::remote::{Exit, Failure, Remote, Report, line};

const POLL_EVERY: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("goal").required(true))]
pub(crate) struct Args {
    /// Split this shard in two. The new shard takes the upper half of its slots
    #[arg(group = "goal")]
    shard: Option<u32>,
    /// Halve the shards with the most slots, until there are this many
    #[arg(long, value_name = "SHARDS", group = "goal", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_SHARDS)))]
    to: Option<u32>,
    /// Give this key's slot a shard of its own, such as '{nyc}'
    #[arg(long, value_name = "KEY", group = "goal")]
    isolate: Option<OsString>,
    /// How long to wait for one split, as while its shard moves or has a replica down
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = edkv_cluster::parse_duration)]
    wait: Duration,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Clone, Copy)]
enum Goal {
    /// A shard begins at this slot.
    Boundary(u16),
    Count(u32),
    /// This slot is a whole shard.
    Alone(u16),
}

impl Goal {
    fn of(args: &Args, placement: &Placement) -> Result<Self, String> {
        let (slots, count) = (&placement.slots, placement.slots.shard_count());
        match (args.shard, args.to, &args.isolate) {
            (Some(shard), ..) if shard >= count => Err(format!("there is no shard {shard}")),
            (Some(shard), ..) => {
                let pending = placement.splitting.filter(|order| order.parent == shard).map(|order| order.at);
                let at = pending.or_else(|| middle(slots, shard));
                at.map(Self::Boundary).ok_or_else(|| format!("shard {shard} has only one slot"))
            }
            (_, Some(to), _) if to < count => {
                Err(format!("the cluster has {count} shards, and shards cannot be merged"))
            }
            (_, Some(to), _) => Ok(Self::Count(to)),
            (.., key) => Ok(Self::Alone(slot(key.as_deref().unwrap_or_default().as_encoded_bytes()))),
        }
    }

    /// The slot at which the next new shard must begin, unless the goal has been reached.
    fn next(self, slots: &SlotMap) -> Option<u16> {
        let is_inside = |&at: &u16| at < SLOTS && *slots.slots_of(slots.shard_of(at)).start() != at;
        match self {
            Self::Boundary(at) => Some(at).filter(is_inside),
            Self::Alone(slot) => [slot + 1, slot].into_iter().find(is_inside),
            Self::Count(count) if slots.shard_count() >= count => None,
            Self::Count(_) => middle(slots, slots.shards().min_by_key(|&it| Reverse(slots.slots_of(it).len()))?),
        }
    }
}

fn middle(slots: &SlotMap, shard: u32) -> Option<u16> {
    let range = slots.slots_of(shard);
    (range.len() > 1).then(|| range.start() + range.len().div_ceil(2) as u16)
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.remote.operate(async |client| {
        let mut cluster = PlacementClient::new(client, args.remote.timeout);
        cluster.catch_up().await?;
        let mut placement = cluster.fetch().await?.0;
        let goal = Goal::of(&args, &placement).map_err(|why| Failure::bad_input(&why))?;
        let before = placement.slots.shard_count();
        if goal.next(&placement.slots).is_some() {
            ask_if_programs_would_fail(&cluster, &placement).await?;
        }
        while let Some(at) = goal.next(&placement.slots) {
            // An order that an interrupted run has left counts towards a number of shards.
            let pending = placement.splitting.filter(|_| matches!(goal, Goal::Count(_)));
            let at = pending.map_or(at, |order| order.at);
            placement = split_at(&mut cluster, placement, at, args.wait).await?;
            let [parent, child] = [at - 1, at].map(|slot| placement.slots.shard_of(slot));
            eprintln!("Shard {parent} gave slots {at}-{} to shard {child}.", placement.slots.slots_of(child).end());
        }
        Ok(report(goal, before, &placement.slots))
    })
}

/// A split cannot be undone. A script cannot answer, so it gets only the warning.
async fn ask_if_programs_would_fail(cluster: &PlacementClient, placement: &Placement) -> Result<(), Failure> {
    let nodes = cluster.status_of(placement).await.nodes;
    let calls: u64 = nodes.iter().filter_map(|node| Some(node.status.as_ref()?.calls_without_slots)).sum();
    if calls == 0 {
        return Ok(());
    }
    eprintln!(
        "Some program sends ED.SCAN or ED.FEED without SLOTS (calls since the nodes started: {calls}). On a shard that has \
         been split, it will get an error, or miss one half until the upgrade from 0.1.0 is finalized."
    );
    if !(io::stdin().is_terminal() && io::stderr().is_terminal()) {
        return Ok(());
    }
    eprint!("Split anyway? [y/N] ");
    let mut answer = String::new();
    if io::stdin().read_line(&mut answer).is_ok() && matches!(answer.trim(), "y" | "Y" | "yes") {
        return Ok(());
    }
    Err(Failure::new(
        Exit::Failed,
        "nothing was split",
        "Have each such program add SLOTS first-last, and run this again.",
    ))
}

/// Orders the split until it is done, since a shard declines while one of its replicas is down or behind.
pub(crate) async fn split_at(
    cluster: &mut PlacementClient,
    mut placement: Placement,
    at: u16,
    wait: Duration,
) -> Result<Placement, Failure> {
    let began = Instant::now();
    if let Some(why) = placement.lasting_hindrance_to_split(placement.slots.shard_of(at)) {
        return Err(Failure::new(
            Exit::Failed,
            &format!("shard {} {why}", placement.slots.shard_of(at)),
            "Nothing was split.",
        ));
    }
    while Goal::Boundary(at).next(&placement.slots).is_some() {
        let parent = placement.slots.shard_of(at);
        let hindrance = placement.hindrance_to_split(parent);
        if began.elapsed() > wait {
            let why = hindrance.unwrap_or_else(|| format!("shard {parent} has a replica that is down or behind"));
            let (exit, next) = match placement.splitting {
                Some(_) => (Exit::Unknown, "That split may still take effect."),
                None => (Exit::Failed, "No split is pending."),
            };
            let count = placement.slots.shard_count();
            let next =
                format!("{next} The cluster has {count} shards. See `edkv status`, and run this again to go on.");
            return Err(Failure::new(exit, &format!("gave up waiting: {why}"), &next));
        }
        let ordered = if hindrance.is_none() { cluster.submit(&AdminOp::Split(at)).await } else { Ok(()) };
        sleep(POLL_EVERY.max(began.elapsed() / 20)).await;
        let version = placement.version;
        if ordered.is_err() {
            cluster.catch_up().await?;
        }
        placement = cluster.fetch().await?.0;
        // A move may have begun just before the order came.
        if placement.version == version {
            ordered?;
        }
    }
    Ok(placement)
}

fn report(goal: Goal, before: u32, slots: &SlotMap) -> Report {
    let count = slots.shard_count();
    let mut json = json!({ "shards": count, "new_shards": Vec::from_iter(before..count) });
    let mut text = format!("The cluster has {count} shards.");
    if let Goal::Alone(slot) = goal {
        json["shard"] = slots.shard_of(slot).into();
        text = format!("Slot {slot} is alone in shard {}. {text}", slots.shard_of(slot));
    }
    Report { exit: Exit::Done, text: line(text), advice: String::new(), json }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reach(goal: Goal, mut slots: SlotMap) -> SlotMap {
        while let Some(at) = goal.next(&slots) {
            slots = slots.split_at(at).unwrap();
        }
        slots
    }

    #[test]
    fn four_times_the_shards_are_equal_again() {
        let slots = reach(Goal::Count(256), SlotMap::even(64));
        assert!(slots.shards().map(|shard| slots.slots_of(shard).len()).eq([64; 256]));
    }

    #[test]
    fn a_slot_is_isolated_with_the_fewest_splits() {
        for (slot, shards) in [(0, 3), (8191, 3), (8192, 3), (9000, 4), (16_383, 3)] {
            let slots = reach(Goal::Alone(slot), SlotMap::even(2));
            assert_eq!((slots.slots_of(slots.shard_of(slot)), slots.shard_count()), (slot..=slot, shards));
        }
    }
}
