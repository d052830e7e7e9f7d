//! Serving a write that is safe to repeat. The store keeps the ids, and this runs a [`Request`] between the look for its id
//! and the logging of that id.
//!
//! A lost write takes its id with it, so a repeat would apply the write afresh. That must not bring back a value that a client
//! has seen vanish. Either nobody [sees the write](Once::is_hidden) before it is durable, or the repeat
//! [only asks](IfNew::Ask) what has become of it.
//!
//! The store hides a write until it commits. Under `durability remote` that is too short, and only durable keys are hidden for
//! longer. So a hidden write may then change no other key.

use std::cell::Cell;

use ed_raft::Refusal;
use edkv_store::{FirstReply, Transaction, WriteId};
use edkv_wire::resp::Writer;
use edkv_wire::{ErrorReply, Loss, NEVER_APPLIED, Receipt, Version};

use super::{DurabilityResult, Interpreter, Now, Outcome, Program, Request, Shard, Unserved};

/// The id of a request, and how to treat it.
pub struct Once {
    /// Which write the request is.
    pub id: WriteId,
    /// How long a new id is kept.
    pub lifetime_ms: u64,
    /// Whether every client's reads of the write wait until it is durable.
    pub is_hidden: bool,
    /// What to do if the shard does not have the id.
    pub if_new: IfNew,
    /// Whether the client is given a receipt. The id then keeps that, ahead of its reply.
    pub has_receipt: bool,
    /// The receipt that the id keeps, once the request has run.
    pub first_receipt: Cell<Option<Receipt>>,
}

/// What becomes of a request whose id the shard does not have.
#[derive(Clone, Copy, Debug)]
pub enum IfNew {
    /// It runs. Its reply is logged, unless it blocks.
    Run,
    /// It does not run. Its logged reply is `LOST` if the shard has had a cut since this receipt, or ever, and otherwise
    /// [`NEVER_APPLIED`].
    Ask(Option<Receipt>),
    /// It does not run, and nil is logged as its reply.
    TimeOut,
    /// It gets this error, and its id stays free.
    Refuse(&'static str),
}

impl Once {
    /// Like [`Shard::serve`]. `shown` makes the client's receipt of a place in the log.
    #[inline(never)]
    pub fn serve(
        &self,
        shard: &mut Shard,
        now: Now,
        request: Request,
        shown: &dyn Fn(&Shard, Receipt) -> Receipt,
        out: &mut Writer,
    ) -> Result<Outcome, Unserved> {
        // Our clients give ids once the node's placement has version 4, and its shards hear of that a moment later.
        if !self.is_hidden && shard.cluster_version < Version::FOURTH {
            return Err(shard.serving(now).err().unwrap_or(Refusal::Settling).into());
        }
        let verdict = match self.if_new {
            IfNew::Ask(since) if !mutant::on("repeat-a-put-that-was-cut") => {
                Some(verdict(shard, shard.serving(now)?, since))
            }
            _ => None,
        };
        let next_index = shard.replica.last().index.0 + 1;
        let receipt = shard.serving(now).ok().map(|it| Receipt { index: next_index, ..it });
        let receipt = receipt.map(|place| if self.has_receipt { shown(shard, place) } else { place });
        let is_confined = self.is_hidden && shard.is_remote() && !mutant::on("repeat-a-write-to-a-plain-key");
        let durable = is_confined.then(|| shard.store.durable_patterns());
        let Request { program, work, writer, user, link, ran } = request;
        let (may_block, mut program, mut blocked) = (matches!(program, Program::One(..)), Some(program), None);
        let run: &mut Interpreter = &mut |_, keys, out| {
            let start = out.len();
            if let Some(first) = keys.recall(&self.id, out) {
                self.take_first_receipt(out, start);
                return first;
            }
            let result = match (self.if_new, &verdict) {
                (IfNew::Refuse(error), _) => return Err(error.into()),
                (_, Some(verdict)) => Err(verdict.to_string()),
                (IfNew::TimeOut, _) => {
                    out.nil_array();
                    Ok(())
                }
                _ => program.take().expect("a request runs once").run(keys, out),
            };
            durable.iter().for_each(|durable| keys.confine_to(durable));
            blocked = keys.take_blocked().filter(|_| may_block);
            if blocked.is_none() {
                let receipt = receipt.expect("only a shard that serves runs a request");
                self.remember(keys, receipt, result.as_ref().map(|()| &out.as_bytes()[start..]));
            }
            result
        };
        let (start, program) = (out.len(), Program::Script(run, &[b"ed.once"]));
        match (shard.serve(now, Request { program, work, writer, user, link, ran }, out)?, blocked) {
            (Outcome::Done, Some(blocked)) => {
                out.truncate(start);
                Ok(Outcome::Blocked(blocked))
            }
            (outcome, _) => Ok(outcome),
        }
    }

    fn remember(&self, keys: &mut Transaction, receipt: Receipt, reply: Result<&[u8], &String>) {
        let mut kept = Vec::new();
        if self.is_hidden {
            keys.hide();
        }
        if self.has_receipt {
            self.first_receipt.set(Some(receipt));
            let Receipt { history, shard, epoch, index } = receipt;
            kept = postcard::to_extend(&(history, shard, epoch, index), kept).expect("a vector takes any numbers");
        }
        kept.extend_from_slice(reply.unwrap_or_default());
        let reply = reply.map_or_else(|text| FirstReply::Failed(text), |_| FirstReply::Written(&kept));
        keys.remember(&self.id, reply, self.lifetime_ms);
    }

    /// Takes the receipt out of the first reply, which `out` has from `start`.
    fn take_first_receipt(&self, out: &mut Writer, start: usize) {
        if self.has_receipt
            && let Ok(((history, shard, epoch, index), reply)) = postcard::take_from_bytes(&out.as_bytes()[start..])
        {
            let reply = reply.to_vec();
            self.first_receipt.set(Some(Receipt { history, shard, epoch, index }));
            out.truncate(start);
            out.raw(&reply);
        }
    }
}

/// What has become of a write that was sent after the receipt `since`, and whose id the serving `shard` lacks.
fn verdict(shard: &Shard, committed: Receipt, since: Option<Receipt>) -> ErrorReply {
    // Only the receipt's epoch counts, and an entry of the present one may have yet to commit.
    let since = since.map(|it| if (Receipt { index: committed.index, ..it }) == committed { committed } else { it });
    match shard.synced(since) {
        DurabilityResult::Durable(_) => ErrorReply::Err(NEVER_APPLIED.into()),
        DurabilityResult::Lost(loss) => ErrorReply::Lost(loss),
        // The receipt is from before a split or a recovery.
        DurabilityResult::NeverIssued => ErrorReply::Lost(Loss { epoch: 0, last_index: 0, resume: committed }),
    }
}
