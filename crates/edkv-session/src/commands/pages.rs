//! Reads one page of a shard's keys, wherever the shard is led: on this node, or by an [errand](edkv_core::errand).

use std::sync::{Arc, OnceLock};

use ed_raft::Time;
use edkv_core::errand::{Answer, Errand, Page};
use edkv_store::{Scan, Work};
use edkv_wire::{ErrorReply, SlotMap};

use super::withheld::note_unsettled;
use crate::dispatch::route;
use crate::{Call, Node, Result, Stop, Suspended};

/// The errand that a suspended command has sent.
pub(crate) struct SentErrand {
    shard: u32,
    answer: Arc<OnceLock<Answer>>,
    /// The answer is awaited until then.
    deadline: Time,
}

impl SentErrand {
    /// Suspends the command, or refuses it if its budget is spent.
    fn wait<N: Node>(&self, call: &mut Call<N>) -> Stop {
        match call.may_wait_until(self.deadline) {
            true => Stop::Suspend(Suspended::OnErrands),
            false => unreachable_leader(call, self.shard),
        }
    }
}

/// One step of a scan of one shard.
pub(super) struct Step<'a> {
    pub(super) shard: u32,
    pub(super) cursor: u64,
    pub(super) scan: &'a Scan<'a>,
}

impl Step<'_> {
    /// Gives each key of the page to `found`. A command that is suspended must keep `sent` for its next try.
    pub(super) fn take<N: Node>(
        self,
        call: &mut Call<N>,
        sent: &mut Option<SentErrand>,
        work: &mut Work,
        mut found: impl FnMut(&[u8]),
    ) -> Result<Page> {
        let Self { shard, cursor, scan } = self;
        if let Some(open) = sent.as_ref().filter(|it| it.answer.get().is_none()) {
            return Err(open.wait(call));
        }
        let answered = sent.take().filter(|it| it.shard == shard);
        if let Some(Answer::Page(page, keys)) = answered.as_ref().and_then(|it| it.answer.get()) {
            keys.iter().for_each(|key| found(key));
            return Ok(*page);
        }
        let grant = call.user.grant.clone();
        if let Some(leader) = call.node.other_leader(shard, call.now) {
            answered.map_or(Ok(()), |_| may_try_again(call, shard))?;
            let errand = Errand::scan(cursor, scan, grant.actor().name);
            let answer = call.node.send_errand(leader, shard, errand, call.wakeups.for_suspended());
            let deadline = call.budget().end_of_wait(call.now.time, Time::NEVER);
            return Err(sent.insert(SentErrand { shard, answer, deadline }).wait(call));
        }
        let (slot, refusals) = (call.node.first_slot(shard), call.routing.batch.refusals());
        let mut user = grant.actor();
        user.is_durable |= call.routing.is_readonly;
        let page = route::read(call, slot, |it, now| Page::read(it, now, cursor, scan, user, work, found));
        let page = page.map_err(|stop| follow_leader(call, shard, refusals, stop))?;
        note_unsettled(call, page.unsettled);
        Ok(page)
    }
}

/// Whether `page` shows that `shard` has been split since `map`, so that a list of shards by that map lacks a part.
pub(super) fn is_split(map: &SlotMap, shard: u32, page: &Page) -> bool {
    !map.shards().contains(&shard) || page.last_slot < *map.slots_of(shard).end()
}

/// `MOVED` would send the whole command to another node. So the command is tried again here.
pub(super) fn follow_leader<N: Node>(call: &mut Call<N>, shard: u32, refusals: usize, stop: Stop) -> Stop {
    if !matches!(&stop, Stop::Error(error) if matches!(**error, ErrorReply::Moved { .. })) {
        return stop;
    }
    if call.node.other_leader(shard, call.now).is_none() {
        return unreachable_leader(call, shard);
    }
    call.routing.batch.forget_refusals_after(refusals);
    may_try_again(call, shard).err().unwrap_or(Stop::Suspend(Suspended::Yielding))
}

/// Refuses the command, if it has been held for long enough.
fn may_try_again<N: Node>(call: &Call<N>, shard: u32) -> Result {
    if call.now.time < route::held_until(call) { Ok(()) } else { Err(unreachable_leader(call, shard)) }
}

fn unreachable_leader<N: Node>(call: &Call<N>, shard: u32) -> Stop {
    call.routing.dialect.not_now(format!("shard {shard} has another leader, which did not serve this node")).into()
}
