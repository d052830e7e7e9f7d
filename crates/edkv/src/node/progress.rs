//! Reporting the progress of replica moves and leader transfers.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use edkv_client::ShardInfo;
use edkv_cluster::{AdminOp, Node, NodeEntry, NodeState, Placement, ShardPlacement};
use edkv_wire::META_GROUP;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use super::placement::PlacementClient;
use super::room;
use crate::cluster_status::ClusterStatus;
use crate::remote::{Exit, Failure, Report, line};

const POLL_EVERY: Duration = Duration::from_millis(200);
/// A node that was already waiting to be added starts answering well within this time.
const STARTING_TIME: Duration = Duration::from_secs(3);
/// When no move has been under way for this long, the nodes are asked whether the rest lack room.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// The most moves that are named in one line.
const MAX_NAMED: usize = 3;
const AFTER_SILENCE: &str = "The operation has taken effect. Start the node, or correct its addresses with \
                             `edkv node add`, and it gets its share.";

#[derive(Serialize)]
struct Progress {
    version: u64,
    done: bool,
    pace: u32,
    /// Includes the moves in progress.
    moves_left: usize,
    /// The moves in progress, such as `shard 3 from a0 to a1`.
    under_way: Vec<String>,
    /// How many shards are led from a draining node, or from outside the home zone that this command assigned.
    handovers_left: usize,
    /// The problems that will remain when the moves are done.
    notes: Vec<String>,
}

/// Reports on the moves: when all are done if `wait` is set, and otherwise immediately.
pub(super) async fn follow(cluster: &mut PlacementClient, op: Option<&AdminOp>, wait: bool) -> Result<Report, Failure> {
    let style = ProgressStyle::with_template("{bar:24} {elapsed} {wide_msg}").expect("the template is well formed");
    let (bar, mut most, mut moved_at) = (ProgressBar::new(0).with_style(style), 0, Duration::ZERO);
    let added = op.and_then(added_node);
    let (mut newcomer, mut was_dead, mut homes_aside) = (added, None, HomesAside::default());
    loop {
        let (placement, shards) = cluster.fetch().await?;
        // A shard does not move while it is being split. Its moves are still to come.
        let placement = Placement { splitting: None, ..placement };
        if let Some(why) = op.filter(|_| wait).and_then(|op| undone(&placement, op)) {
            bar.finish_and_clear();
            let why = format!("a later operation has undone this one: {why}");
            return Err(Failure::new(Exit::Failed, &why, "`edkv node progress` shows the moves that are left."));
        }
        let dead = added.filter(|new| placement.node_named(&new.id).is_some_and(|it| it.state == NodeState::Dead));
        // A node that was dead already is only being given new addresses, and is started afterwards.
        let was_dead = *was_dead.get_or_insert(dead.is_some());
        let (mut progress, mut lacks_room) = (Progress::of(&placement, &placement.outcome(), &shards, op), false);
        if progress.moves_left == 0 || !progress.under_way.is_empty() {
            moved_at = bar.elapsed();
        } else if bar.elapsed() > moved_at + STALLED_AFTER {
            moved_at = bar.elapsed();
            let outcome = placement.outcome_within(&room::sizes(&placement, &cluster.status().await));
            if outcome.version == placement.version {
                let note = format!("Moves that wait for room: {}. {}", progress.moves_left, room::ADVICE);
                progress = Progress::of(&placement, &outcome, &shards, op);
                progress.notes.push(note);
                lacks_room = true;
            }
        }
        progress.confirm_handovers(cluster, &placement, op).await.or_else(|it| if wait { Err(it) } else { Ok(()) })?;
        let silence = dead.map(|NodeEntry { id, client, .. }| {
            format!("{id} does not answer at {client}, so repair has given its replicas to other nodes")
        });
        progress.notes.extend(silence.iter().map(|silence| format!("{silence}.")));
        let summary = progress.summary();
        if progress.done || !wait {
            bar.finish_and_clear();
            if let Some(node) = stuck_removal(&placement, op).filter(|_| progress.done) {
                return Err(pending_removal(node));
            }
            if let Some(why) = silence.filter(|_| !was_dead) {
                return Err(Failure::new(Exit::Failed, &why, AFTER_SILENCE));
            }
            if lacks_room && progress.done {
                return Err(Failure::new(
                    Exit::Unknown,
                    "not every replica is in its place",
                    &progress.notes.join("\n"),
                ));
            }
            let json = serde_json::to_value(&progress).expect("it is plain data");
            return Ok(Report { exit: Exit::Done, text: line(summary), advice: progress.notes.join("\n"), json });
        }
        if bar.elapsed() > STARTING_TIME
            && let Some(node) = newcomer.take()
            && !cluster.answers_at(&node.client).await
        {
            bar.suspend(|| ask_to_start(node));
        }
        homes_aside.report(&bar, cluster, &placement, op).await;
        if bar.is_hidden() && bar.message() != summary {
            eprintln!("{summary}");
        }
        most = most.max(progress.moves_left);
        bar.set_length(most as u64);
        bar.set_position((most - progress.moves_left) as u64);
        bar.set_message(summary);
        tokio::time::sleep(POLL_EVERY).await;
    }
}

/// Waits until a new node answers, for up to `repair_after`. One that has been given a replica has shown that it runs.
pub(super) async fn await_start(cluster: &mut PlacementClient, node: &NodeEntry) -> Result<(), Failure> {
    let (placement, _) = cluster.fetch().await?;
    let has_replica = placement.node_named(&node.id).is_some_and(|it| placement.shards_on(it.number).next().is_some());
    let (began, mut unreported) = (Instant::now(), Some(node));
    while !has_replica && !cluster.answers_at(&node.client).await {
        if began.elapsed() > STARTING_TIME {
            unreported.take().into_iter().for_each(ask_to_start);
            if placement.settings.repair_after.is_some_and(|limit| began.elapsed() > limit) {
                let why = format!("{} does not answer at {}", node.id, node.client);
                return Err(Failure::new(Exit::Failed, &why, AFTER_SILENCE));
            }
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
    Ok(())
}

fn ask_to_start(NodeEntry { id, client, .. }: &NodeEntry) {
    eprintln!("{id} does not answer at {client}. Start it with `edkv serve --join`.");
}

/// The homes that `edkv home` waits for in vain, because they have stepped aside.
#[derive(Default)]
struct HomesAside {
    asked_at: Duration,
    named: BTreeSet<String>,
}

impl HomesAside {
    /// Names each of them once.
    async fn report(&mut self, bar: &ProgressBar, cluster: &PlacementClient, placed: &Placement, op: Option<&AdminOp>) {
        if !matches!(op, Some(AdminOp::Home { .. })) || bar.elapsed() < self.asked_at + STALLED_AFTER {
            return;
        }
        let (mut homes, rehomed) = (placed.homes(), placed.slots.shards().filter(|&shard| is_rehomed(op, shard)));
        let homes = BTreeSet::from_iter(rehomed.map(|shard| &homes.node_of(shard).id));
        for status in cluster.status().await.nodes.iter().filter_map(|node| node.status.as_ref()) {
            let id = &status.node;
            if status.aside_for.is_some() && homes.contains(id) && self.named.insert(id.clone()) {
                bar.suspend(|| eprintln!("{id} has stepped aside until it is well. `edkv status` says why."));
            }
        }
        self.asked_at = bar.elapsed();
    }
}

pub(super) fn added_node(op: &AdminOp) -> Option<&NodeEntry> {
    match op {
        AdminOp::Add(new) | AdminOp::Replace { new, .. } => Some(new),
        _ => None,
    }
}

fn is_rehomed(op: Option<&AdminOp>, shard: u32) -> bool {
    matches!(op, Some(AdminOp::Home { shards, .. }) if shards.contains(&shard))
}

fn is_drained(node: &Node) -> bool {
    matches!(node.state, NodeState::Draining | NodeState::Removing)
}

/// The shards that have a new home, or a replica on a node that must not lead.
fn shards_to_confirm(placement: &Placement, op: Option<&AdminOp>) -> impl Iterator<Item = u32> {
    placement.slots.shards().filter(move |&shard| is_rehomed(op, shard) || placement.holders(shard).any(is_drained))
}

/// How many of those shards lack a leader that says itself that it serves, and that follows `placement`. Gossip may be out of
/// date, and a new leader that has yet to hear of the change hands its shard straight back.
fn unconfirmed_handovers(placement: &Placement, status: &ClusterStatus, op: Option<&AdminOp>) -> usize {
    let statuses = status.nodes.iter().filter_map(|node| node.status.as_ref());
    let current = statuses.filter(|it| it.version_in_force.unwrap_or(it.placement_version) >= placement.version);
    let (current, mut homes) = (BTreeSet::from_iter(current.map(|it| &it.node)), placement.homes());
    let is_confirmed = |&shard: &u32| match status.leader(shard).and_then(|it| placement.node_named(&it.node.id)) {
        None => !is_rehomed(op, shard),
        Some(leader) => {
            let may_lead = leader == homes.node_of(shard) || !(is_rehomed(op, shard) || is_drained(leader));
            may_lead && current.contains(&leader.id)
        }
    };
    shards_to_confirm(placement, op).count() - shards_to_confirm(placement, op).filter(is_confirmed).count()
}

/// What has become of `op`, which was in force, if the placement no longer heads for its goal. Its moves then end too.
fn undone(placement: &Placement, op: &AdminOp) -> Option<String> {
    let state = |id: &String| placement.node_named(id).map(|node| node.state);
    let stays =
        |id| state(id).is_some_and(|it| it != NodeState::Removing).then(|| format!("{id} is not being removed"));
    let leaves = |id| state(id).is_none_or(|it| it == NodeState::Removing).then(|| format!("{id} is to be removed"));
    let is_drained = |id: &String| placement.node_named(id).is_none_or(is_drained);
    match op {
        AdminOp::Remove(id) => stays(id),
        AdminOp::Replace { old, new } => stays(old).or_else(|| leaves(&new.id)),
        // Adding a node again changes only its addresses, even while it is being removed.
        AdminOp::Add(new) => state(&new.id).is_none().then(|| format!("{} has been removed", new.id)),
        AdminOp::Drain(id) => (!is_drained(id)).then(|| format!("{id} is not being drained")),
        AdminOp::Undrain(id) => is_drained(id).then(|| format!("{id} is not active")),
        AdminOp::Home { shards, zone } => {
            let elsewhere = shards.iter().find(|&&shard| placement.group(shard).home_zone != *zone);
            elsewhere.map(|shard| format!("shard {shard} has another home"))
        }
        AdminOp::Announce(_)
        | AdminOp::Pace(_)
        | AdminOp::Split(_)
        | AdminOp::Role(_)
        | AdminOp::Region(_)
        | AdminOp::SkipPast(_)
        | AdminOp::Users(_)
        | AdminOp::Set { .. }
        | AdminOp::Finalize { .. } => None,
    }
}

/// A node that is still waiting to be removed: the one that `op` names, or with no operation, any.
fn stuck_removal<'a>(placement: &'a Placement, op: Option<&AdminOp>) -> Option<&'a Node> {
    let is_meant = |node: &&Node| match op {
        Some(AdminOp::Remove(old) | AdminOp::Replace { old, .. }) => node.id == *old,
        _ => op.is_none(),
    };
    placement.nodes.iter().filter(is_meant).find(|node| node.state == NodeState::Removing)
}

fn pending_removal(Node { id, zone, .. }: &Node) -> Failure {
    let why = format!("{id} has not been removed, because its replicas have nowhere to go");
    let next = format!(
        "Keep it running. The removal is pending, and goes on once zone {zone} has another active node with room: add \
         one, or undrain one. `edkv node undrain {id}` cancels the removal."
    );
    Failure::new(Exit::Unknown, &why, &next)
}

impl Progress {
    fn of(placement: &Placement, outcome: &Placement, shards: &[ShardInfo], op: Option<&AdminOp>) -> Self {
        let moves_of = |(group, placed): (u32, &ShardPlacement)| {
            let to_come = outcome.group(group).replicas.iter().filter(|node| !placed.replicas.contains(node));
            placed.arriving().count() + to_come.count()
        };
        let mut homes = placement.homes();
        let must_hand_over = |shard: &&ShardInfo| {
            let leader = shard.leader.as_ref().and_then(|id| placement.node_named(id));
            let must_go_home = is_rehomed(op, shard.shard) || leader.is_some_and(is_drained);
            must_go_home && leader != Some(homes.node_of(shard.shard))
        };
        // `shards` was read after the placement, and may have another child.
        let handovers_left = shards.iter().filter(|it| placement.has_group(it.shard)).filter(must_hand_over).count();
        let moving = placement.groups().filter(|(_, placed)| placed.is_moving());
        Self {
            version: placement.version,
            done: outcome.version == placement.version && handovers_left == 0,
            pace: placement.pace,
            moves_left: placement.groups().map(moves_of).sum(),
            under_way: moving.map(|(group, _)| describe_move(placement, group)).collect(),
            handovers_left,
            notes: outcome.nodes.iter().filter_map(|node| describe_stranded(outcome, node)).collect(),
        }
    }

    /// If all seems done, asks the leaders themselves.
    async fn confirm_handovers(
        &mut self,
        cluster: &PlacementClient,
        placement: &Placement,
        op: Option<&AdminOp>,
    ) -> Result<(), Failure> {
        // A leader serves on for a round trip after it has begun to hand a shard back.
        for pause in [Duration::ZERO, POLL_EVERY] {
            if self.done && shards_to_confirm(placement, op).next().is_some() {
                tokio::time::sleep(pause).await;
                let status = cluster.status_of(placement).await;
                self.handovers_left = unconfirmed_handovers(placement, &status, op);
                self.done = self.handovers_left == 0;
                status.check_allowed(Failure::forbidden_to_confirm)?;
            }
        }
        Ok(())
    }

    fn summary(&self) -> String {
        let named = self.under_way[..self.under_way.len().min(MAX_NAMED)].join(", ");
        let more = if self.under_way.len() > MAX_NAMED { ", ..." } else { "" };
        match self {
            Self { done: true, notes, .. } if !notes.is_empty() => "No more replicas can move.".to_owned(),
            Self { done: true, .. } => "Done: every replica is in its place.".to_owned(),
            Self { moves_left: 0, handovers_left: 0, .. } => "Finishing.".to_owned(),
            Self { moves_left: 0, handovers_left, .. } => format!("Handovers left: {handovers_left}."),
            Self { moves_left, .. } if !named.is_empty() => format!("Moves left: {moves_left}. Now {named}{more}"),
            Self { moves_left, pace: 0, .. } => format!("Moves left: {moves_left}. Paused until `edkv node pace 8`."),
            Self { moves_left, .. } => format!("Moves left: {moves_left}."),
        }
    }
}

fn describe_move(placement: &Placement, group: u32) -> String {
    let ids = |numbers: &[u32]| {
        let nodes = numbers.iter().filter_map(|&number| placement.node(number));
        nodes.map(|node| node.id.as_str()).collect::<Vec<_>>().join("+")
    };
    let what = if group == META_GROUP { "the meta group".to_owned() } else { format!("shard {group}") };
    let placed = placement.group(group);
    format!("{what} from {} to {}", ids(&placed.leaving), ids(&Vec::from_iter(placed.arriving())))
}

fn describe_stranded(outcome: &Placement, node @ Node { number, id, zone, .. }: &Node) -> Option<String> {
    let kept = is_drained(node).then(|| outcome.shards_on(*number).count()).filter(|&kept| kept > 0)?;
    Some(format!(
        "{id} keeps {kept} replicas, as a follower: they have nowhere to go until zone {zone} has another node."
    ))
}
