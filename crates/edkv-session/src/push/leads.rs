//! Keeps the sharded subscriptions of a library that [subscribes at each master](Library::subscribes_at_each_master) on
//! their shards' leaders. Any replica delivers messages, so that library would otherwise get each message twice.
//!
//! When a lead ends, the connection is closed. After a mere `sunsubscribe`, ioredis subscribes again only if the slots that it
//! then reads have already changed.

use std::collections::BTreeSet;

use ed_raft::Time;
use edkv_core::replica::Awaited;
use edkv_push::{Kind, Notice};
use edkv_wire::slot;

#[cfg(doc)]
use crate::Library;
use crate::dispatch::route;
use crate::session::Ticket;
use crate::{Call, Caller, Node, Result};

/// The shards that this node must go on leading. Each has one waker of the session's.
#[derive(Default)]
pub(crate) struct Leads(BTreeSet<u32>);

impl Leads {
    pub(crate) fn shards(&self) -> impl Iterator<Item = u32> {
        self.0.iter().copied()
    }
}

/// Call before a subscription on `slot`. Holds or redirects it, if it needs a lead that this node lacks.
pub(super) fn require<N: Node>(call: &mut Call<N>, slot: u16) -> Result {
    if call.routing.library.subscribes_at_each_master && !call.is_on_replica() {
        let number = route::read(call, slot, |shard, now| shard.serving(now).map(|_| shard.number()))?;
        if call.pushes.leads.0.insert(number) {
            await_end(call, number);
        }
    }
    Ok(())
}

/// Shard `number` has woken the session, perhaps because its lead has ended.
pub(crate) fn review<N: Node>(call: &mut Call<N>, number: u32) {
    if call.pushes.subscriptions.sharded().any(|channel| call.node.shard_of(slot(channel)) == number) {
        await_end(call, number);
    } else {
        call.pushes.leads.0.remove(&number);
    }
}

fn await_end<N: Node>(call: &mut Call<N>, number: u32) {
    match call.node.lock(number).filter(|shard| shard.is_serving(call.now)) {
        Some(mut shard) => {
            let waker = call.wakeups.on_drop(Ticket::Lead(number));
            shard.wake_for(call.caller.id(), Awaited::EndOfService, Time::NEVER, waker);
        }
        None => call.close_after_reply(),
    }
}

/// Closes the connection if another leader may deliver any of these `notices` too. That happens after a pause, or when the
/// new half of a split shard has moved.
pub(super) fn check<N: Node>(call: &mut Call<N>, notices: &[Notice]) {
    let leads =
        |channel: &[u8]| call.node.lock(call.node.shard_of(slot(channel))).is_some_and(|it| it.is_serving(call.now));
    let is_foreign =
        |notice: &Notice| matches!(notice, Notice::Delivery(it) if it.kind == Kind::Sharded && !leads(&it.name));
    if !call.pushes.leads.0.is_empty() && notices.iter().any(is_foreign) {
        call.close_after_reply();
    }
}
