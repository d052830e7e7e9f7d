//! The registry: the group that keeps the placement. It is a [`Shard`] like any other, but owns no slot, and has one
//! key.
//!
//! Its leader takes operators' orders, runs the planner, and tells the gossip of each version once that is durable.
//! Nothing else reads it. While it is down the placement stands still, and nothing worse happens.

use std::sync::Arc;
use std::time::Duration;

use ed_raft::Refusal;
use edkv_cluster::{BadOrder, Order, Placement};
use edkv_wire::Receipt;
use edkv_wire::resp::{Reply, Writer};

use crate::clock;
use crate::node::Node;
use crate::shard::Shard;

const KEY: &[u8] = b"placement";
/// How often its leader looks for moves to end and to begin.
const REVIEW_EVERY: Duration = Duration::from_millis(50);

/// What the registry held at one moment.
struct Reading {
    placement: Placement,
    is_durable: bool,
    mark: Receipt,
}

/// What has come of an order.
pub(crate) enum Outcome {
    /// This durable version says what the order does.
    InForce(u64),
    /// Give it again in a moment.
    Pending,
    Refused(BadOrder),
}

/// Takes an order, if this node leads the registry.
pub(crate) fn receive(node: &Node, order: &Order) -> Result<Outcome, Refusal> {
    let reading = read(node)?;
    Ok(match reading.placement.obey(order) {
        Ok(Some(next)) => write(node, reading.mark, &next).map(|()| Outcome::Pending)?,
        _ if !reading.is_durable => Outcome::Pending,
        Ok(None) => {
            // Whoever is told of this version may ask this node for the placement next.
            let version = reading.placement.version;
            node.learn(reading.placement);
            Outcome::InForce(version)
        }
        Err(why) => Outcome::Refused(why),
    })
}

/// Runs the planner whenever this node leads the registry.
pub(crate) async fn plan_for_ever(node: Arc<Node>) {
    let (mut placements, mut settled_at) = (node.placements(), None);
    loop {
        let is_here = |placement: &Arc<Placement>| placement.registry.is_held_by(node.me.number);
        drop(placements.wait_for(is_here).await);
        tokio::time::sleep(REVIEW_EVERY).await;
        if visit(&node, |registry| registry.mark(clock::now())).is_ok_and(|mark| Some(mark) != settled_at) {
            settled_at = review(&node).ok().flatten();
        }
    }
}

/// Returns a mark if there will be nothing to do until the registry has moved on from it.
fn review(node: &Node) -> Result<Option<Receipt>, Refusal> {
    let Reading { placement, is_durable, mark } = read(node)?;
    if !is_durable {
        return Ok(None);
    }
    node.learn(placement.clone());
    let arrival = |group| node.leaders.of(group).and_then(|reign| reign.arrival);
    match placement.advance(|group, placed| arrival(group) == Some(placed.revision)) {
        Some(next) => write(node, mark, &next).map(|()| None),
        None => Ok(placement.groups().all(|(_, placed)| !placed.is_moving()).then_some(mark)),
    }
}

fn read(node: &Node) -> Result<Reading, Refusal> {
    let mut reply = Writer::default();
    let (is_durable, mark) = visit(node, |registry| {
        let (now, receipt) = (clock::now(), run(registry, &[b"get", KEY], &mut reply)?);
        Ok((receipt.index <= registry.serving(now)?.index, registry.mark(now)?))
    })?;
    let decode = |bytes: &[u8]| postcard::from_bytes::<Placement>(bytes).expect("only `write` sets the key");
    let stored = Reply::parse(reply.as_bytes()).ok().flatten().and_then(|(reply, _)| reply.as_bytes().map(decode));
    // The registry starts empty, and one that was recovered by force may have gone back.
    let known = node.placement();
    let placement = stored.filter(|stored| stored.version > known.version).unwrap_or_else(|| Placement::clone(&known));
    Ok(Reading { placement, is_durable, mark })
}

/// Does nothing if the registry has moved on from `mark`: whoever wants the change reads again and finds it undone.
fn write(node: &Node, mark: Receipt, placement: &Placement) -> Result<(), Refusal> {
    let bytes = postcard::to_stdvec(placement).expect("plain data can be written to memory");
    visit(node, |registry| {
        if registry.mark(clock::now())? == mark {
            run(registry, &[b"set", KEY, &bytes], &mut Writer::default())?;
        }
        Ok(())
    })
}

fn visit<T>(node: &Node, visit: impl FnOnce(&mut Shard) -> Result<T, Refusal>) -> Result<T, Refusal> {
    node.with_shard(node.registry(), visit).unwrap_or(Err(Refusal::NotLeader(None)))
}

fn run(registry: &mut Shard, args: &[&[u8]], out: &mut Writer) -> Result<Receipt, Refusal> {
    let spec = edkv_store::lookup(args[0]).expect("the store has it");
    registry.execute(clock::now(), true, out, |transaction, out| transaction.run(spec, args, out))
}
