//! Carries a change of the users, or of a setting, from the node that was asked to the meta group, and then waits until
//! it is in force.
//!
//! The node dials the others for the purpose, as for [backup points](super::backup_points).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_acl::{BadRule, UsersChange};
use edkv_cluster::{AdminOp, OrderName};
use edkv_core::rebalance::{Outcome, UsersOutcome, has_committed_rule, submit_admin_op_if, submit_users};
use edkv_secure::Stream;
use edkv_wire::{ErrorReply, META_GROUP};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::PlacementQuery;
use super::backup_points::{read, write};
use super::handshake::{USERS, dial_once};
use crate::clock;
use crate::net::users::Directory;
use crate::state::LocalHost;

/// How long the meta group is given to store a change, and then the shards to commit it.
const TIME_LIMIT: Duration = Duration::from_secs(5);
/// How long a node waits for what it is asked about, and (below) how long the asker waits for that node.
const ANSWER_WITHIN: Duration = Duration::from_millis(1500);
const PATIENCE: Duration = Duration::from_secs(2);
/// A node gives the same answer when its wait has run out. So only an answer that comes well before then confirms.
const CONFIRMED_WITHIN: Duration = Duration::from_millis(1200);
const POLL_EVERY: Duration = Duration::from_millis(2);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

#[derive(Clone, Serialize, Deserialize)]
enum Ask {
    Store(UsersChange, OrderName),
    /// To answer once the node enforces this version of the users, and its shards have committed any rule.
    Confirm(Wanted),
    /// To apply the operation, unless it has been [overtaken](edkv_cluster::Placement::has_overtaken).
    Submit(AdminOp, OrderName),
    /// To answer once the node's replicas have been given this version of the placement.
    Follow(u64),
}

/// The versions that a stored change has made.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Wanted {
    users_version: u64,
    /// `Some` for a durable user.
    rule_version: Option<u64>,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Outcome(UsersOutcome),
    /// The shards that have committed the rule.
    Confirmed(Vec<u32>),
    /// The version that has the operation, or why that is refused. `None` if it must be submitted again.
    Submitted(Option<Result<u64, String>>),
}

/// What a change is planned on.
pub(crate) struct Basis {
    pub(crate) directory: Arc<Directory>,
    /// A version of the placement that has the users of `directory`.
    pub(crate) version: u64,
    pub(crate) taken_at: Instant,
}

/// The client that has asked for a change.
pub(crate) trait Asking {
    /// The basis for another try of a change that was planned on the `overtaken` one.
    async fn renew(&self, overtaken: &Basis) -> Result<Basis, ErrorReply>;
    /// Ends when the client has given the command up.
    async fn departure(&self);
}

/// How the try of a change on one [`Basis`] has ended.
enum Attempt<T> {
    Stored(T),
    Refused(String),
    Overtaken,
}

/// Makes the change that `plan` gives for the users of `basis`, or of a later one, and returns it. `plan` also says whether the change
/// is a *removal*, which may take a login or a right away, and succeeds only once every node enforces it.
pub(crate) async fn change_users(
    host: LocalHost,
    asker: &impl Asking,
    basis: Basis,
    plan: impl Fn(&Directory) -> Result<(UsersChange, bool), BadRule>,
) -> Result<UsersChange, ErrorReply> {
    let (change, is_removal, wanted) = store(host, asker, basis, |basis, name| {
        let (change, is_removal) = plan(&basis.directory).map_err(|BadRule(why)| ErrorReply::Err(why.into()))?;
        Ok(store_users(host, change, is_removal, name))
    })
    .await?;
    let mut silent = Vec::new();
    match timeout(TIME_LIMIT, confirm(host, wanted, is_removal, &mut silent)).await {
        Ok(()) => Ok(change),
        Err(_) if silent.is_empty() => {
            Err(unknown("the change is stored, but this node or some shard has not confirmed it"))
        }
        Err(_) => Err(ErrorReply::Unknown(
            format!(
                "the change is stored, but the old rules may still hold on {}; `edkv status` names a node until it has \
                 the change",
                silent.join(", ")
            )
            .into(),
        )),
    }
}

/// Whether every other node answers that it has never had users.
pub(crate) async fn has_no_node_users(host: LocalHost) -> bool {
    let (cluster, placement) = (host.cluster, host.cluster.placement());
    let others = Vec::from_iter(placement.nodes.iter().filter(|node| node.id != cluster.me.id));
    let (id, tls) = (Some(placement.cluster_id), cluster.peer_tls.as_ref());
    let query = PlacementQuery { node: &cluster.me.id, cluster: Some(&placement.name), id, tls };
    let answers = query.ask_some(others.iter().map(|node| &node.peer), others.len()).await.answers;
    others.iter().all(|node| answers.iter().any(|it| it.node == node.id && it.placement.users.version == 0))
}

/// Sets one of the cluster's settings, and gives every node a chance to take that up.
pub(crate) async fn change_setting(
    host: LocalHost,
    asker: &impl Asking,
    basis: Basis,
    name: &str,
    value: String,
) -> Result<(), ErrorReply> {
    let op = AdminOp::Set { name: name.into(), value };
    let version = store(host, asker, basis, |_, order| Ok(store_op(host, op.clone(), order))).await?;
    let follow = |node: &edkv_cluster::Node| call(host, NodeId(node.number), Ask::Follow(version));
    JoinSet::from_iter(host.cluster.placement().nodes.iter().map(follow)).join_all().await;
    Ok(())
}

/// Offers the node's own `op` to the meta group, for a limited time. The caller looks afterwards whether it is still needed.
pub(super) async fn submit(host: LocalHost, op: AdminOp) {
    let name = OrderName { id: clock::entropy(), after: host.cluster.placement().version };
    _ = tokio::time::timeout(TIME_LIMIT, store_op(host, op, name)).await;
}

fn unknown(why: &str) -> ErrorReply {
    ErrorReply::Unknown(format!("{why}; send the command again").into())
}

/// Makes an `attempt` on each basis that the asker is given, until one is not overtaken.
async fn store<T, F: Future<Output = Attempt<T>>>(
    host: LocalHost,
    asker: &impl Asking,
    mut basis: Basis,
    attempt: impl Fn(&Basis, OrderName) -> Result<F, ErrorReply>,
) -> Result<T, ErrorReply> {
    // A recovery may give the number of a basis to other users.
    let refounding = host.cluster.until_refounded();
    let attempts = async {
        loop {
            match attempt(&basis, OrderName { id: clock::entropy(), after: basis.version })?.await {
                Attempt::Stored(stored) => return Ok(stored),
                Attempt::Refused(why) => return Err(ErrorReply::Err(why.into())),
                Attempt::Overtaken => basis = asker.renew(&basis).await?,
            }
        }
    };
    tokio::select! {
        biased;
        () = refounding => {}
        () = asker.departure() => {}
        () = sleep(TIME_LIMIT) => {}
        outcome = attempts => return outcome,
    }
    Err(unknown("the meta group has not confirmed the change, which may still take effect"))
}

async fn store_users(
    host: LocalHost,
    change: UsersChange,
    is_removal: bool,
    name: OrderName,
) -> Attempt<(UsersChange, bool, Wanted)> {
    loop {
        match call_leader(host, Ask::Store(change.clone(), name)).await {
            Some(Answer::Outcome(UsersOutcome::Stored { users_version, rule_version })) => {
                let rule_version = change.has_durable_user().then_some(rule_version);
                return Attempt::Stored((change, is_removal, Wanted { users_version, rule_version }));
            }
            Some(Answer::Outcome(UsersOutcome::Overtaken)) => return Attempt::Overtaken,
            Some(Answer::Outcome(UsersOutcome::Refused(why))) => return Attempt::Refused(why),
            _ => sleep(RETRY_PAUSE).await,
        }
    }
}

/// Gives a version of the placement that has the operation.
async fn store_op(host: LocalHost, op: AdminOp, name: OrderName) -> Attempt<u64> {
    loop {
        match call_leader(host, Ask::Submit(op.clone(), name)).await {
            Some(Answer::Submitted(Some(outcome))) => return outcome.map_or_else(Attempt::Refused, Attempt::Stored),
            Some(Answer::Outcome(UsersOutcome::Overtaken)) => return Attempt::Overtaken,
            _ => sleep(RETRY_PAUSE).await,
        }
    }
}

/// Gives every node a chance to confirm. A removal needs every node, and a durable user needs every shard. Keeps the ids
/// of the nodes that a removal still needs in `silent`.
async fn confirm(host: LocalHost, wanted: Wanted, is_removal: bool, silent: &mut Vec<String>) {
    let mut lacking =
        BTreeSet::from_iter(host.cluster.placement().slots.shards().filter(|_| wanted.rule_version.is_some()));
    let mut enforcing = BTreeSet::new();
    loop {
        let ask = |number| async move { Some((number, timed_call(host, NodeId(number), Ask::Confirm(wanted)).await?)) };
        let asking = JoinSet::from_iter(host.cluster.placement().nodes.iter().map(|node| ask(node.number)));
        for (number, (answer, took)) in asking.join_all().await.into_iter().flatten() {
            if let Answer::Confirmed(shards) = answer {
                shards.iter().for_each(|shard| _ = lacking.remove(shard));
                enforcing.extend((took < CONFIRMED_WITHIN).then_some(number));
            }
        }
        // Read first, so that the placement below lists every node that was added before the change.
        let is_enforced_here = host.cluster.enforced_users.load(SeqCst) >= wanted.users_version;
        let placement = host.cluster.placement();
        let needed = placement.nodes.iter().filter(|node| is_removal && !enforcing.contains(&node.number));
        *silent = needed.map(|node| node.id.clone()).collect();
        if is_enforced_here && lacking.is_empty() && silent.is_empty() {
            return;
        }
        sleep(10 * RETRY_PAUSE).await;
    }
}

async fn call_leader(host: LocalHost, ask: Ask) -> Option<Answer> {
    call(host, host.leader_info(META_GROUP).1?, ask).await
}

async fn call(host: LocalHost, node: NodeId, ask: Ask) -> Option<Answer> {
    Some(timed_call(host, node, ask).await?.0)
}

/// Also returns how long the answer took, without the dial.
async fn timed_call(host: LocalHost, node: NodeId, ask: Ask) -> Option<(Answer, Duration)> {
    if node == host.cluster.id() {
        let asked = Instant::now();
        return Some((answer(host, ask).await, asked.elapsed()));
    }
    let exchange = async {
        let ((mut stream, _), asked) = (dial_once(host.cluster, node, USERS).await?, Instant::now());
        write(&mut stream, &ask).await?;
        read(&mut stream).await.map(|answer| (answer, asked.elapsed()))
    };
    timeout(PATIENCE, exchange).await.ok()?.ok()
}

/// The other node's side of a [`call`].
pub(super) async fn answer_call(host: LocalHost, mut stream: Stream) -> io::Result<()> {
    let ask = timeout(PATIENCE, read(&mut stream)).await??;
    write(&mut stream, &answer(host, ask).await).await
}

async fn answer(host: LocalHost, ask: Ask) -> Answer {
    match ask {
        Ask::Store(change, name) => {
            let mut outcome = UsersOutcome::Undecided;
            poll(|| {
                // Each submission decodes the whole placement.
                if host.replicas.with_shard(META_GROUP, |it| it.replica().log().is_all_committed()) == Some(true) {
                    outcome = submit_users(&host, &change, name);
                }
                outcome != UsersOutcome::Undecided || host.leader_info(META_GROUP).1 != Some(host.cluster.id())
            })
            .await;
            Answer::Outcome(outcome)
        }
        Ask::Submit(op, name) => match submit_admin_op_if(&host, &op, Some(name), |it| !it.has_overtaken(name)) {
            Ok(Some(Outcome::InForce(version))) => Answer::Submitted(Some(Ok(version))),
            Ok(Some(Outcome::Refused(why))) => Answer::Submitted(Some(Err(why.to_string()))),
            Ok(Some(Outcome::Pending)) | Err(_) => Answer::Submitted(None),
            Ok(None) => Answer::Outcome(UsersOutcome::Overtaken),
        },
        Ask::Follow(version) => {
            poll(|| host.cluster.desk.version_in_force() >= version).await;
            Answer::Confirmed(Vec::new())
        }
        Ask::Confirm(Wanted { users_version, rule_version }) => {
            let (cluster, mut confirmed) = (host.cluster, Vec::new());
            let mut lacking =
                Vec::from_iter(cluster.placement().shards_on(cluster.me.number).filter(|_| rule_version.is_some()));
            poll(|| {
                let is_committed =
                    |shard: &mut u32| rule_version.is_some_and(|it| has_committed_rule(&host, *shard, it));
                confirmed.extend(lacking.extract_if(.., is_committed));
                // On the disk too, or a restart would bring a revoked user back for a moment.
                let held = cluster.enforced_users.load(SeqCst).min(cluster.saved_version.load(SeqCst) + 1);
                held >= users_version && lacking.is_empty()
            })
            .await;
            Answer::Confirmed(confirmed)
        }
    }
}

/// Waits until `is_done`, or until the answer is due.
async fn poll(mut is_done: impl FnMut() -> bool) {
    let due = clock::now().time + ANSWER_WITHIN;
    while !is_done() && clock::now().time < due {
        sleep(POLL_EVERY).await;
    }
}
