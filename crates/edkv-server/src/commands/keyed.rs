//! Runs the store's data commands on their shard, with or without a receipt.

use edkv_store::{Lookups, Spec, Transaction};
use edkv_wire::resp::Writer;
use edkv_wire::{ErrorReply, RECEIPT_IN_ERROR, Receipt, slot};

use super::{Args, Session, Stop};

impl Session {
    /// A plain command, such as `SET` or `GET`.
    pub(super) fn run_data(&mut self, spec: &Spec, args: Args) -> Result<(), Stop> {
        self.execute(common_slot(spec.keys(args))?, spec.writes, |transaction, out| transaction.run(spec, args, out))
            .map(drop)
    }

    /// `ED.SET`, `ED.GET` or `ED.DEL`: the reply of the plain command `spec`, and its receipt.
    pub(super) fn run_with_receipt(&mut self, spec: &Spec, args: Args) -> Result<(), Stop> {
        let (args, durable) = without_durable(spec, args)?;
        let (slot, start) = (slot(args[1]), self.out().len());
        let receipt = self.execute(slot, spec.writes, |transaction, out| {
            begin_receipt_pair(out, |out| transaction.run(spec, args, out));
        })?;
        let has_failed = is_error(self.out(), start);
        if has_failed {
            if !add_receipt_to_error(self.out(), start, receipt) {
                return Ok(());
            }
        } else {
            self.out().receipt(receipt);
        }
        if durable {
            self.await_durable(slot, receipt, spec.writes && !has_failed, start);
        }
        Ok(())
    }

    /// Runs `command` on the shard of `slot`, within the session's current [work limit](Self::work).
    fn execute(
        &mut self,
        slot: u16,
        writes: bool,
        command: impl FnOnce(&mut Transaction, &mut Writer),
    ) -> Result<Receipt, Stop> {
        let (work, start, mut is_out_of_work) = (self.work(), self.out().len(), false);
        let mut lookups = Lookups::default();
        let receipt = self.on_shard(slot, writes, |shard, now, out| {
            shard.execute(now, out, |transaction, out| {
                transaction.limit_work(work);
                command(transaction, out);
                (is_out_of_work, lookups) = (transaction.is_out_of_work(), transaction.lookups());
            })
        })?;
        self.check_work(is_out_of_work, start)?;
        self.counting.lookups += lookups;
        Ok(receipt)
    }

    /// If the command passed its work limit, removes its reply from `start` on, and blocks or refuses the command.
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

/// The slot of `keys`, or `CROSSSLOT` if they are in more than one.
pub(super) fn common_slot<'a>(keys: impl IntoIterator<Item = &'a [u8]>) -> Result<u16, Stop> {
    let mut slots = keys.into_iter().map(slot);
    let first = slots.next().unwrap_or_default();
    if slots.all(|other| other == first) { Ok(first) } else { Err(cross_slot()) }
}

pub(super) fn cross_slot() -> Stop {
    ErrorReply::Other("CROSSSLOT Keys in request don't hash to the same slot".into()).into()
}

// `DURABLE` is off unless a command asks for it. It gains a reply that no failover can erase. No gain was measured. Off
// because it waits for a majority: at 150,000 puts a second, put p99 was 14.6 ms against 0.42. Ask for it when one call
// must be safe without a sync. See "Latency against load" in journal/113-earlier-figures.md.
/// Removes a trailing `DURABLE` from an `ED.` command. Returns the arguments for the plain command `spec`, and whether
/// `DURABLE` was there.
pub(super) fn without_durable<'a>(spec: &Spec, args: Args<'a>) -> Result<(Args<'a>, bool), Stop> {
    // Such a command has `DURABLE` among its own options.
    if spec.has_receipt() {
        return Ok((args, spec.asks_durable(args)));
    }
    let required = spec.arity.unsigned_abs() as usize;
    let options = args.get(required..).unwrap_or_default();
    // The argument after `IFEQ` is a value, whatever it spells.
    let after_value = options.iter().position(|option| option.eq_ignore_ascii_case(b"ifeq")).map_or(0, |at| at + 2);
    let durable = options.len() > after_value && options[options.len() - 1].eq_ignore_ascii_case(b"durable");
    let args = &args[..args.len() - usize::from(durable)];
    // Only `SET` has options. `DEL` would take an extra argument for another key.
    if args.len() > required && spec.name != "set" {
        Err(super::bad_input("syntax error"))
    } else {
        Ok((args, durable))
    }
}

/// Writes an array of two with `reply` as its first element, and returns true: the caller adds the receipt. If `reply`
/// is an error, writes the error alone and returns false.
pub(super) fn begin_receipt_pair(out: &mut Writer, reply: impl FnOnce(&mut Writer)) -> bool {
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

/// Ends the error at `start`, which is the last reply, with `receipt`, and returns true. An error such as `WRONGTYPE`
/// tells of the data, just as a value does. `OOM` tells only of the node, and gets no receipt.
pub(super) fn add_receipt_to_error(out: &mut Writer, start: usize, receipt: Receipt) -> bool {
    let tells_of_data = !out.as_bytes()[start..].starts_with(b"-OOM");
    if tells_of_data {
        out.truncate(out.len() - "\r\n".len());
        out.raw(format!("{RECEIPT_IN_ERROR}{receipt}\r\n").as_bytes());
    }
    tells_of_data
}

pub(super) fn is_error(out: &Writer, start: usize) -> bool {
    out.as_bytes().get(start) == Some(&b'-')
}
