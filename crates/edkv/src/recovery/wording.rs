//! What `edkv recover` says: the warning before it acts, and its report.

use edkv_wire::META_GROUP;
use std::time::{Duration, UNIX_EPOCH};

use edkv_cluster::{ClusterId, Placement};
use edkv_core::recovery::{self, Plan, Planned, Problem, Progress, Source};
use edkv_server::backup::Label;
use edkv_wire::status::ReplicaStatus;
use serde_json::json;

use super::sources::Files;
use crate::remote::{Exit, Failure, Report, how_to_name, line};
use crate::text::{group_names, table};

const WHAT_MAY_BE_LOST: &str = "\
- Every put that is not in what a shard goes on from is lost, EVEN IF IT WAS SYNCED. Nothing that is left can tell how many.
- A replica's entries after DURABLE are kept, since they may have been synced. Some may be puts that were reported as lost.
- Each gets a new history. No receipt from before will be confirmed again, and a sync with no receipt reports a loss.
- Any other replica of the old history, now or when it returns, saves its keys in its data directory and is rebuilt.";

const FROM_A_BACKUP: &str = "\
- The restored shards go back to the backup, and the others do not. A write to one of those may outlive an earlier one that is lost.";

const STATE_THE_ROLE: &str = "
This cluster has been a standby, so the recovered shards take no writes until you state its role. Run `edkv promote` if the \
application uses it, and `edkv follow` if an import is still to finish.";

const REFOUNDING: &str = "\
- Changes to the users and settings that only the lost nodes knew of are undone, revocations too. Check `ACL LIST` afterwards.";

const SILENT_NODES: &str = "\
- If the silent nodes run where this command cannot reach them, they may go on confirming puts of the old history, to any
  client that does not name the new id. Stop them if you can. They are:";

const ADOPTING: &str = "\
An earlier recovery has left these nodes in another cluster. They will join this one, and forget the placement that they have.
Each saves its keys of the shards shown in its data directory, and is rebuilt. PUTS THAT ONLY THEY CONFIRMED ARE LOST.";

const RETURNED_USERS: &str = "\
The users of this cluster do not change. A node that knows other users saves them, and `edkv status` names that node.";

const ONLY_ADMITTING: &str = "\
No shard has lost its quorum, and none will change. But some nodes wait with empty disks, and this gives them the cluster's id,
so that they are rebuilt. If their volumes are only unmounted, mount them instead.";

const KEYS_NOT_TAKEN: &str = "\
the meta group has not taken the returning nodes' durable keys. Check `edkv status`, finish any upgrade with \
`edkv upgrade finalize`, and run this again";

const USERS_NOT_APPROVED: &str = "\
the users have not been approved. If the list above is right, pass `--keep-users`. If not, save it in a file, correct it, \
and pass `--users FILE`";

pub(super) fn warning(placement: &Placement, plan: &Plan, files: &Files) -> String {
    let (groups, silent) = match plan {
        Plan::Admit => return ONLY_ADMITTING.to_owned(),
        Plan::Adopt { nodes, durable_keys } => {
            let row = |(node, shards): &(String, Vec<u32>)| match shards.is_empty() {
                true => vec![node.clone(), "nothing".into()],
                false => vec![node.clone(), group_names(shards)],
            };
            let mut text = format!("{ADOPTING}\n\n{}", table(&["NODE", "GIVES UP"], nodes.iter().map(row)));
            text += &format!("\n\n{RETURNED_USERS}");
            for patterns in durable_keys {
                text += &format!("\nTheir durable keys are added: durable_keys = {:?}.", patterns.as_str());
            }
            return text;
        }
        Plan::Recover { groups, silent } => (groups, silent),
    };
    let header = ["WHAT", "GOES ON FROM", "KEYS", "DURABLE", "LAST ENTRY", "MAY HAVE HELD MORE"];
    let mut text = format!(
        "These have lost their quorum. If any of the disks in the last column can be brought back, do that instead.\n\n\
         {}\n\n{WHAT_MAY_BE_LOST}",
        table(&header, groups.iter().map(|planned| row(placement, planned, files)))
    );
    if groups.iter().any(|planned| planned.source == Source::Backup) {
        text += &format!("\n{FROM_A_BACKUP}");
    }
    if plan.refounds() {
        let (patterns, users) = (placement.settings.durable_keys.as_str(), placement.users.durable_names());
        text += &format!(
            "\n{REFOUNDING}\n  The cluster goes on with durable_keys = {patterns:?}, and the durable users {users:?}."
        );
    }
    if !silent.is_empty() {
        text += &format!("\n{SILENT_NODES} {}.", silent.join(", "));
    }
    text
}

fn row(placement: &Placement, planned: &Planned, files: &Files) -> Vec<String> {
    let mut doubts: Vec<_> = planned.doubts.iter().map(|(node, why)| format!("{node} ({why})")).collect();
    let mut row = vec![group_names([&planned.group])];
    let only = |source: String| [source, String::new(), String::new(), String::new()];
    match (planned.source, &planned.best) {
        _ if planned.group == META_GROUP => {
            row.extend(only("the latest placement that a node has".into()));
        }
        (Source::Replica, Some((node, replica))) => row.extend([
            node.clone(),
            replica.keys.to_string(),
            replica.commit_index.to_string(),
            format!("epoch {}, index {}", replica.last_term, replica.last_index),
        ]),
        (source, best) => {
            let label = files.get(&planned.group).filter(|_| source == Source::Backup);
            row.extend(only(label.map_or("nothing: ALL IS LOST".into(), |(_, label)| describe(placement, label))));
            doubts.extend(best.iter().map(|(node, it)| format!("{node} (HAS {} KEYS)", it.keys)));
        }
    }
    row.push(doubts.join(", "));
    row
}

fn describe(placement: &Placement, Label { cluster, cluster_id, unix_ms, .. }: &Label) -> String {
    let made = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(*unix_ms));
    let other = if placement.ids.contains(cluster_id) { "" } else { ", OF ANOTHER CLUSTER ID" };
    format!("the backup of {cluster} made at {made}{other}")
}

/// `named` is the id that the operator has given, if any.
pub(super) fn report(progress: &Progress, named: Option<ClusterId>) -> Report {
    let Progress { placement, adopted, recovered, .. } = progress;
    let (id, mut lines) = (placement.latest_id().to_string(), Vec::new());
    if !adopted.is_empty() {
        lines.push(format!("Joined this cluster: {}.", adopted.join(", ")));
    }
    lines.push(match recovered.len() {
        0 => "Every shard has a quorum, and no node waits to join.".to_owned(),
        _ => format!("Recovered: {}. All of it serves again.", group_names(recovered)),
    });
    lines.extend(name_the_id(progress, named));
    let history_of = |&group: &u32| Some((group, placement.group(group).history.id?.to_string()));
    let histories = std::collections::BTreeMap::from_iter(recovered.iter().filter_map(history_of));
    let json = json!({ "id": id, "histories": histories, "adopted": adopted });
    Report { exit: Exit::Done, text: line(lines.join("\n")), advice: String::new(), json }
}

/// How to keep the machines that a recovery gave up from serving again, unless the operator has `named` its id already. That
/// may be the id of an earlier run, which was killed or gave up waiting, and never printed it.
pub(super) fn name_the_id(
    Progress { placement, recovered, .. }: &Progress,
    named: Option<ClusterId>,
) -> Option<String> {
    let id = placement.latest_id();
    let whose =
        if recovered.is_empty() { "An earlier recovery gave the cluster the id" } else { "The cluster's new id is" };
    let is_stopped = |shard| edkv_cluster::role::order_for(placement, shard) != placement.settings.role;
    let stopped = if placement.slots.shards().any(is_stopped) { STATE_THE_ROLE } else { "" };
    (id != placement.first_id() && Some(id) != named).then(|| {
        format!(
            "{whose} {id}. {}\n\
             And put this line at the top of every node's cluster file, so that no machine that missed the recovery can serve:\n\
             id = \"{id}\"{stopped}",
            how_to_name(id)
        )
    })
}

pub(super) fn explain(
    recovery::Failure { problem, progress }: &recovery::Failure,
    named: Option<ClusterId>,
) -> Failure {
    let Progress { adopted, lost_keys, recovered, pending, .. } = &**progress;
    let mut next = Vec::new();
    if !adopted.is_empty() {
        next.push(format!("Joined this cluster: {}.", adopted.join(", ")));
    }
    next.extend(
        lost_keys.iter().map(|it| format!("NOT DONE, so set this yourself after the recovery: durable_keys = {it:?}.")),
    );
    if !recovered.is_empty() {
        next.push(format!("Recovered: {}.", group_names(recovered)));
    }
    next.push(match (pending.is_empty(), next.is_empty()) {
        (true, true) => "No shard was changed, and nothing will take effect later.".to_owned(),
        (true, false) => "Nothing else was changed, and nothing will take effect later.".to_owned(),
        (false, _) => format!(
            "The recovery of {} is pending, and may still take effect. `edkv status` shows it. Run the same \
             `edkv recover` again to finish it.",
            group_names(pending)
        ),
    });
    // Among rival clusters, the run's own placement may be the wrong one.
    let is_over = !recovered.is_empty() || matches!(problem, Problem::NothingToRecover | Problem::HasQuorum(_));
    next.extend(name_the_id(progress, named).filter(|_| pending.is_empty() && is_over));
    let exit = if pending.is_empty() { Exit::Failed } else { Exit::Unknown };
    Failure::new(exit, &describe_problem(problem), &next.join("\n"))
}

fn describe_problem(problem: &Problem) -> String {
    let name = |group: &u32| group_names([group]);
    match problem {
        Problem::NoAnswer => "no node answers".into(),
        Problem::NoSuchShard(shard) => format!("there is no shard {shard}"),
        Problem::NothingToRecover => "no shard has lost its quorum".into(),
        Problem::HasQuorum(group) => format!("{} has not lost its quorum, or still has a leader", name(group)),
        Problem::MetaGroupUnsettled => {
            "the meta group does not serve, though it has a quorum; check the network".into()
        }
        Problem::TooFewNodes { group, needed, found } => format!(
            "{} needs {needed} of its nodes running, and has {found}. Start a machine with an \
             empty disk under the id of each node that is gone, and if it has new addresses, add it to --addr",
            name(group)
        ),
        Problem::RivalClusters(clusters) => describe_rival_clusters(clusters),
        Problem::LacksId(id, None) => format!("no node that answers is of a cluster with the id {id}"),
        Problem::LacksId(id, Some(node)) => format!(
            "the cluster file or the member file of {node} names the id {id}, which this cluster lacks. Start a node that \
             has it. If none is left, take the `id` line out of the cluster file, delete `*.member` in --runtime-dir and \
             --state-dir, and restart {node}"
        ),
        Problem::Stranger(node, stranger) => format!(
            "{stranger} is calling {node}, whose placement lacks it, so the cluster may be running on later nodes. Add the \
             address of {stranger} to --addr, or stop it"
        ),
        Problem::MayHaveMoved(group, nodes) => format!(
            "the meta group has lost its quorum, now or earlier, so the placement may be out of date. If {} has moved to \
             nodes that do not answer, its old history could go on confirming puts there. Start those nodes and add them \
             to --addr, with empty disks if theirs are gone. Or make sure that nothing has moved to them, or that they \
             will never run with their disks again, and pass `--rule-out '{}'`",
            name(group),
            nodes.join(",")
        ),
        Problem::MayHoldMore(nodes, groups) => format!(
            "this would destroy any synced writes to {} that are only on the disks of {nodes}, which may just be down. \
             Start {nodes}, or move each data directory to a running machine. If those disks are gone for good, pass \
             `--give-up '{nodes}'`",
            group_names(groups),
            nodes = Vec::from_iter(nodes.iter().cloned()).join(",")
        ),
        Problem::KeysNotTaken => KEYS_NOT_TAKEN.into(),
        Problem::UsersNotApproved => USERS_NOT_APPROVED.into(),
        Problem::UsersNotReplaced(why) => format!("cannot replace the users: {why}"),
        Problem::Superseded(id, node) => format!(
            "another recovery has founded the cluster {id}, which may be serving on {node}. Add the address of \
             {node} to --addr, and pass `--cluster-id {id}`. If that recovery was a mistake, stop its nodes for good, and \
             pass `--rule-out '{node}'`"
        ),
        Problem::NoCopy(shards) => format!(
            "no running node has a copy of {}. Bring a disk back if you can. If not, say what to hold with \
             `--from BACKUP` or `--empty`, or name only other shards with `--shards`",
            group_names(shards)
        ),
        Problem::RivalHistories(group, rivals) => describe_rival_histories(*group, rivals),
        Problem::SourceUnused => "every shard that has lost its quorum still has a copy, which plain `edkv recover` \
            goes on from. To replace such a shard's keys, name it with `--shards`"
            .into(),
        Problem::Backup(why) => format!("cannot use the backup: {why}"),
        Problem::NotConfirmed => "that is not the cluster's name".into(),
        Problem::NotStarted(node) => format!("{node} was sent the cluster's id, and has not started; see its log"),
        Problem::Changed(group) => format!("the replicas of {} are no longer as shown; run this again", name(group)),
        Problem::Step(group, node, None) => format!("{node} did not answer about {}", name(group)),
        Problem::Step(group, node, Some(why)) => format!("{node} refused a step for {}: {why}", name(group)),
        Problem::NotServing(group) => format!("{} does not serve yet", name(group)),
    }
}

fn describe_rival_histories(group: u32, rivals: &[(String, ReplicaStatus)]) -> String {
    let describe = |(node, it): &(String, ReplicaStatus)| {
        format!("{node} has {} keys of history {}", it.keys, it.history.as_deref().unwrap_or_default())
    };
    format!(
        "{} was recovered by an older edkv, and nothing shows which of its histories served last: {}. Find that \
                 out from the nodes' logs or from a recent receipt. Stop the nodes that hold the others, recover the shard \
                 with `--shards`, and start them again: they set their keys aside",
        group_names([&group]),
        rivals.iter().map(describe).collect::<Vec<_>>().join(", and ")
    )
}

fn describe_rival_clusters(clusters: &[(ClusterId, Vec<String>)]) -> String {
    let describe = |(id, nodes): &(_, Vec<String>)| format!("{id} on {}", nodes.join(", "));
    format!(
        "recoveries have left several clusters, and nothing shows which is in use: {}. Find that out from the \
         output of the last recovery, or from your clients, and name it with `--cluster-id`",
        Vec::from_iter(clusters.iter().map(describe)).join("; ")
    )
}
