//! The commands that read and write keys, with and without receipts.

use edkv_store::{Spec, Transaction};
use edkv_wire::resp::Writer;
use edkv_wire::{ErrorReply, Receipt, slot};

use super::{Args, Session, Stop};

impl Session {
    /// A plain command, such as `SET` or `GET`.
    pub(super) fn data(&mut self, spec: &Spec, args: Args) -> Result<(), Stop> {
        self.execute(common_slot(spec.keys(args))?, spec.writes, |transaction, out| transaction.run(spec, args, out))
            .map(drop)
    }

    /// `ED.SET`, `ED.GET` or `ED.DEL`: the reply of the plain command `spec`, and its receipt.
    pub(super) fn receipted(&mut self, spec: &Spec, args: Args) -> Result<(), Stop> {
        let (args, durable) = without_durable(spec, args)?;
        let (slot, start) = (slot(args[1]), self.out().len());
        let receipt = self.execute(slot, spec.writes, |transaction, out| {
            open_pair(out, |out| transaction.run(spec, args, out));
        })?;
        if !is_error(self.out(), start) {
            self.out().receipt(receipt);
            if durable {
                self.await_durable(slot, receipt, spec.writes, start);
            }
        }
        Ok(())
    }

    /// Runs `command` in the shard of `slot`, within the work that the session may do now.
    fn execute(
        &mut self,
        slot: u16,
        writes: bool,
        command: impl FnOnce(&mut Transaction, &mut Writer),
    ) -> Result<Receipt, Stop> {
        let (work, start, mut is_out_of_work) = (self.work(), self.out().len(), false);
        let receipt = self.on_shard(slot, writes, |shard, now, out| {
            shard.execute(now, out, |transaction, out| {
                transaction.limit_work(work);
                command(transaction, out);
                is_out_of_work = transaction.is_out_of_work();
            })
        })?;
        self.check_work(is_out_of_work, start).map(|()| receipt)
    }

    /// Takes back the reply from `start` on, if the store has run out of work for it.
    pub(super) fn check_work(&mut self, is_out_of_work: bool, start: usize) -> Result<(), Stop> {
        if is_out_of_work {
            self.out().truncate(start);
            return Err(self.out_of_work());
        }
        Ok(())
    }

    /// `ED.MARK key`
    pub(super) fn mark(&mut self, args: Args) -> Result<(), Stop> {
        self.on_shard(slot(args[1]), false, |shard, now, out| shard.mark(now).map(|receipt| out.receipt(receipt)))
    }
}

/// The slot that all of `keys` are in.
pub(super) fn common_slot<'a>(keys: impl IntoIterator<Item = &'a [u8]>) -> Result<u16, Stop> {
    let mut slots = keys.into_iter().map(slot);
    let first = slots.next().unwrap_or_default();
    if slots.all(|other| other == first) { Ok(first) } else { Err(cross_slot()) }
}

pub(super) fn cross_slot() -> Stop {
    ErrorReply::Other("CROSSSLOT Keys in request don't hash to the same slot".into()).into()
}

/// Splits a last `DURABLE` off the arguments of an `ED.` command, leaving those of the plain command `spec`.
pub(super) fn without_durable<'a>(spec: &Spec, args: Args<'a>) -> Result<(Args<'a>, bool), Stop> {
    let required = spec.arity.unsigned_abs() as usize;
    let options = args.get(required..).unwrap_or_default();
    // The argument after `IFEQ` is a value, whatever it spells.
    let after_value = options.iter().position(|option| option.eq_ignore_ascii_case(b"ifeq")).map_or(0, |at| at + 2);
    let durable = options.len() > after_value && options[options.len() - 1].eq_ignore_ascii_case(b"durable");
    let args = &args[..args.len() - usize::from(durable)];
    // Only `SET` has options. To `DEL`, another argument would be another key.
    if args.len() > required && spec.name != "set" {
        Err(super::bad_input("syntax error"))
    } else {
        Ok((args, durable))
    }
}

/// Starts a pair of `reply` and a receipt, and returns true; but an error stands alone.
pub(super) fn open_pair(out: &mut Writer, reply: impl FnOnce(&mut Writer)) -> bool {
    let start = out.len();
    out.array(2);
    let inside = out.len();
    reply(out);
    let failed = is_error(out, inside);
    if failed {
        let error = out.as_bytes()[inside..].to_vec();
        out.truncate(start);
        out.raw(&error);
    }
    !failed
}

pub(super) fn is_error(out: &Writer, start: usize) -> bool {
    out.as_bytes().get(start) == Some(&b'-')
}
