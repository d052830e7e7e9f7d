//! The meta group, which stores the placement. It is an ordinary [`Shard`] with one key and no slots.
//!
//! Its leader accepts admin operations, runs the planner, and gossips each version once the version is durable. No
//! other node reads the key. While the meta group is down the placement cannot change, but the shards keep serving.

use ed_raft::Refusal;
use edkv_cluster::{
    AdminOp, BadAdminOp, ClusterId, Floor, Health, NodeState, OldPlacement, OrderName, Overtaken, Placement,
    RecoveryStep, ShardPlacement,
};
use edkv_store::Store;
use edkv_wire::resp::{Reply, Writer};
use edkv_wire::{META_GROUP, Receipt, Version};

use super::Host;
use super::balancing::Balancing;
use crate::framing::{self, Undecodable};
use crate::replica::{Now, Shard};

const KEY: &[u8] = b"placement";
/// The largest placement that an operator may ask for. The rest of a value's 4 MiB is for the users and the planner's moves.
const MAX_PLACEMENT_BYTES: usize = 3 << 20;

/// One read of the meta group's key.
struct Reading {
    placement: Placement,
    is_durable: bool,
    mark: Receipt,
}

/// The result of submitting an admin operation.
pub enum Outcome {
    /// The operation took effect in this durable version or an earlier one. Another may have undone it since.
    InForce(u64),
    /// The operation is not durable yet. Submit it again shortly.
    Pending,
    /// The operation is invalid.
    Refused(BadAdminOp),
}

/// Submits an admin operation, if this node leads the meta group.
///
/// Give every attempt the same `name`. Without one, an operation that somebody has undone since is applied again.
pub fn submit_admin_op(host: &impl Host, op: &AdminOp, name: Option<OrderName>) -> Result<Outcome, Refusal> {
    submit_admin_op_if(host, op, name, |_| true).map(|outcome| outcome.expect("the condition holds"))
}

/// Like [`submit_admin_op`], but changes only a placement that meets the `condition`. Gives `None` if a durable one does not.
pub fn submit_admin_op_if(
    host: &impl Host,
    op: &AdminOp,
    name: Option<OrderName>,
    condition: impl Fn(&Placement) -> bool,
) -> Result<Option<Outcome>, Refusal> {
    let Reading { placement, is_durable, mark } = read(host)?;
    Ok(Some(match name.map_or_else(|| placement.apply(op), |name| placement.apply_once(op, name)) {
        Ok(Some(next)) if condition(&placement) => match check_size(&next) {
            // Moves may have taken the placement past the limit, and the operator must be able to shrink it.
            Err(why) if matches!(op, AdminOp::Add(_) | AdminOp::Announce(_) | AdminOp::Replace { .. }) => {
                Outcome::Refused(why.into())
            }
            _ => write(host, mark, &next).map(|()| Outcome::Pending)?,
        },
        _ if !is_durable => Outcome::Pending,
        Ok(Some(_)) => {
            host.learn(placement);
            return Ok(None);
        }
        Ok(None) => {
            // The caller may next ask this node for that version of the placement.
            let version = placement.version;
            host.learn(placement);
            Outcome::InForce(version)
        }
        Err(why) => {
            host.learn(placement);
            Outcome::Refused(why)
        }
    }))
}

/// Submits a step of a recovery, if this node leads the meta group of `cluster`. Returns whether the step is durable. If it
/// is not, submit it again shortly.
pub(crate) fn submit_recovery_step(
    host: &impl Host,
    cluster: ClusterId,
    step: &RecoveryStep,
) -> Result<bool, Overtaken> {
    let reading = read(host).ok().filter(|it| it.is_durable && it.placement.cluster_id == cluster);
    let Some(Reading { placement, mark, .. }) = reading else { return Ok(false) };
    let Some(next) = placement.after(step)? else {
        host.learn(placement);
        return Ok(true);
    };
    _ = write(host, mark, &next);
    Ok(false)
}

/// Whether `store` has nothing that only a shard has: a split, a watched slot, or another key.
pub(crate) fn could_be_meta_group(store: &Store) -> bool {
    let mut own_keys = 0;
    store.keys_in_slot(edkv_wire::slot(KEY), 0, 1, |key| own_keys += usize::from(key == KEY));
    let is_plain = store.splits().done().is_empty() && *store.watched_slots().latest() == Default::default();
    (is_plain && store.len() == own_keys) || mutant::on("take-a-child-for-the-old-meta-group")
}

/// Fails if the meta group could not go on storing `placement`.
pub fn check_size(placement: &Placement) -> Result<(), edkv_cluster::Error> {
    let (bytes, most) = (encode(placement).len(), MAX_PLACEMENT_BYTES);
    let problem =
        format!("would take {bytes} bytes, and may take {most}; use fewer nodes, or shorter ids and addresses");
    if bytes > most { Err(edkv_cluster::Error::Invalid { field: "the placement".into(), problem }) } else { Ok(()) }
}

/// The version of the last placement in the local replica's uncommitted tail, if any.
pub fn unconfirmed_version(host: &impl Host) -> Option<u64> {
    let entries = visit(host, |meta_group| Ok(meta_group.replica().log().uncommitted())).ok()?;
    entries.writes().filter_map(|effect| Some(decode(edkv_store::strings_in(effect).next()?).ok()?.version)).last()
}

/// The last placement in the log of `meta_group`, whether or not that is known to have committed.
pub(crate) fn last_logged_placement(meta_group: &mut Shard) -> Option<Placement> {
    let (mut keys, mut chunk) = (meta_group.salvage()?.keys, Vec::new());
    keys.next_chunk(&mut chunk);
    decode(edkv_store::strings_in(&chunk).next()?).ok()
}

/// Runs the planner on the meta group's leader.
#[derive(Default)]
pub struct Planning {
    /// The meta group's [`Shard::mark`], and the leaders' last report, when the planner last had nothing to do.
    idle_at: Option<(Receipt, u64)>,
    balancing: Balancing,
}

impl Planning {
    /// Stores floors, ends finished moves and begins new ones. Call this periodically, and sooner after it returns true.
    pub fn review(&mut self, host: &impl Host) -> bool {
        let (mark, last_report) = (visit(host, |meta_group| meta_group.mark(host.now())), host.leaders().last_report());
        let has_work = mark.is_ok_and(|mark| Some((mark, last_report)) != self.idle_at);
        let known = host.placement();
        let health = host.detector().assess_nodes(&known, host.now().time);
        let is_balancing = mark.is_ok() && self.balancing.review(host.detector(), &known, &health, host.now().time);
        if has_work || is_balancing || (known.may_need_repair(&health) && !mutant::on("repair-only-on-an-admin-op")) {
            host.detector().rosters.review(&known, host.now());
            let health = host.detector().assess(&known, host.now().time);
            let planned = plan(host, known.version, &health, &mut self.balancing);
            self.idle_at = planned.ok().flatten().map(|mark| (mark, last_report));
        }
        has_work
    }
}

/// Runs the planner once. Returns the meta group's mark if there is nothing to do until that mark changes.
fn plan(
    host: &impl Host,
    assessed_version: u64,
    health: &Health,
    balancing: &mut Balancing,
) -> Result<Option<Receipt>, Refusal> {
    let Reading { placement, is_durable, mark } = read(host)?;
    if !is_durable && !mutant::on("spread-a-speculative-placement") {
        return Ok(None);
    }
    host.learn(placement.clone());
    // The detector has not seen this version yet. An operator may just have undrained a silent node, for example.
    if placement.version != assessed_version {
        return Ok(None);
    }
    if let Some(named) = placement.name_histories(|group| Some(host.leaders().of(group)?.history)) {
        return write(host, mark, &named).map(|()| None);
    }
    if let Some(ended) = super::splits::end_order(&placement, host.leaders()) {
        return write(host, mark, &ended).map(|()| None);
    }
    let report = |group, placed: &ShardPlacement| {
        host.leaders().of(group)?.move_report.filter(|report| report.revision == placed.revision)
    };
    let new_floor = |group, placed: &ShardPlacement| {
        let ed_raft::Floor { history, entry } = report(group, placed)?.floor;
        let floor = Floor { history: history.0, term: entry.term.0, index: entry.index.0 };
        let is_stored = |old: Floor| old.history == floor.history && (old.term, old.index) >= (floor.term, floor.index);
        (!placed.floor.is_some_and(is_stored)).then_some(floor)
    };
    let next = placement.advance_repairing(health, new_floor, |group, placed| {
        report(group, placed).is_some_and(|report| report.is_finished) || mutant::on("end-moves-unheard")
    });
    match next.or_else(|| balancing.advance(&placement, health, host.now().time)) {
        Some(next) => write(host, mark, &next).map(|()| log_repairs(&placement, &next)).map(|()| None),
        // Moves end, leaders are heard of, and room for waiting moves appears, with no change to the meta group.
        None => {
            Ok((placement.advance(|_, _| true).is_none() && placement.unnamed_groups().next().is_none())
                .then_some(mark))
        }
    }
}

fn log_repairs(before: &Placement, after: &Placement) {
    for node in &after.nodes {
        match (before.node(node.number).map(|node| node.state), node.state) {
            (Some(NodeState::Active), NodeState::Dead) => {
                tracing::warn!("repair drains {}, which has long been silent or full", node.id)
            }
            (Some(NodeState::Dead), NodeState::Active) => tracing::info!("repair gives {} work again", node.id),
            _ => {}
        }
    }
}

fn read(host: &impl Host) -> Result<Reading, Refusal> {
    let mut reply = Writer::default();
    let (index, durable_index, mark) = visit(host, |meta_group| {
        let (now, receipt) = (host.now(), run(meta_group, host.now(), &[b"get", KEY], &mut reply)?);
        Ok((receipt.index, meta_group.serving(now)?.index, meta_group.mark(now)?))
    })?;
    let decode = |bytes: &[u8]| decode(bytes).unwrap_or_else(|why| panic!("the stored placement {why}"));
    let stored = Reply::parse(reply.as_bytes()).ok().flatten().and_then(|(reply, _)| reply.as_bytes().map(decode));
    // The node may just have adopted another cluster.
    let known = host.placement();
    if known.meta_group.history.id.is_some_and(|id| id.0 != mark.history) {
        return Err(Refusal::NotLeader(None));
    }
    // The meta group starts empty.
    let placement = stored.filter(|stored| stored.version > known.version).unwrap_or_else(|| Placement::clone(&known));
    if let Some(established) = placement.establish() {
        return write(host, mark, &established).and(Err(Refusal::Settling));
    }
    Ok(Reading { placement, is_durable: index <= durable_index, mark })
}

/// Stores `placement` if the meta group is still at `mark`. Otherwise does nothing, and
/// the caller's next read shows that.
fn write(host: &impl Host, mark: Receipt, placement: &Placement) -> Result<(), Refusal> {
    let seeded =
        placement.hash_seed.is_none().then(|| Placement { hash_seed: Some(host.entropy()), ..placement.clone() });
    let (bytes, mut reply) = (encode(seeded.as_ref().unwrap_or(placement)), Writer::default());
    visit(host, |meta_group| {
        let is_at_mark = meta_group.mark(host.now())? == mark;
        is_at_mark.then(|| run(meta_group, host.now(), &[b"set", KEY, &bytes], &mut reply)).transpose()
    })?;
    if let Ok(Some((Reply::Error(why), _))) = Reply::parse(reply.as_bytes()) {
        tracing::warn!("the meta group cannot store the placement: {why}");
    }
    Ok(())
}

fn encode(placement: &Placement) -> Vec<u8> {
    postcard::to_stdvec(&(Version::LAYOUT, placement)).expect("plain data can be written to memory")
}

/// A value starts with its layout. In the old layout that number is the placement's first field, its cluster version.
fn decode(value: &[u8]) -> Result<Placement, Undecodable> {
    match postcard::take_from_bytes(value) {
        Ok((Version::LAYOUT, placement)) => framing::decode(placement),
        Ok((layout, _)) if layout < Version::LAYOUT => framing::decode::<OldPlacement>(value).map(Placement::from),
        _ => Err(Undecodable),
    }
}

fn visit<T>(host: &impl Host, visit: impl FnOnce(&mut Shard) -> Result<T, Refusal>) -> Result<T, Refusal> {
    host.with_shard(META_GROUP, visit).unwrap_or(Err(Refusal::NotLeader(None)))
}

fn run(meta_group: &mut Shard, now: Now, args: &[&[u8]], out: &mut Writer) -> Result<Receipt, Refusal> {
    let spec = edkv_store::lookup(args[0]).expect("the store has it");
    meta_group.execute(now, out, |transaction, out| transaction.run(spec, args, out))
}
