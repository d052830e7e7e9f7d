//! `MULTI`, `EXEC`, `DISCARD`, `WATCH` and `UNWATCH`. A transaction stays within one slot and becomes one log entry, so
//! a failover loses all of it or none.

use ed_raft::Refusal;
use edkv_core::replica::{Now, Shard};
use edkv_store::{Lookups, Watch, Work};
use edkv_wire::resp::Writer;
use edkv_wire::{ErrorReply, MAX_REQUEST_BYTES, Receipt, slot};

use super::access::no_access_to_keys;
use super::keyed::{add_receipt_to_error, begin_receipt_pair, common_slot, cross_slot, is_error, without_durable};
use super::table::{Command, Handler, NO_KEYS, NO_MULTI};
use super::{Args, Session, Stop, bad_input};

/// The most bytes of queued commands and watched keys in one session.
const MAX_BYTES: usize = 2 * MAX_REQUEST_BYTES;
/// The most queued commands without a key. A short request such as `ED.NODES` can be slow to answer.
const MAX_KEYLESS: usize = 256;
/// A transaction with more commands without a key needs a permit (`client/pacing.rs`).
const MOST_LIGHT_KEYLESS: usize = 4;
/// The overhead of one argument: allocator rounding, and its part of a queued command or a watch.
const BYTES_PER_ARG: usize = 48;

#[derive(Default)]
pub(super) struct Transaction {
    /// The commands since `MULTI`, or `None` outside a transaction.
    queued: Option<Vec<Queued>>,
    /// A command was refused while queueing, so `EXEC` must reply `EXECABORT`.
    has_failed: bool,
    watches: Vec<Watch>,
    /// The work budget left for watches. `EXEC` checks every watch under the shard lock.
    watch_work: Work,
    /// The slot of every key that is queued or watched.
    slot: Option<u16>,
    bytes: usize,
    args: usize,
    keyless: usize,
}

struct Queued {
    command: &'static Command,
    args: Vec<Vec<u8>>,
}

/// A part of `EXEC`'s reply that is written after the shard lock is released.
enum Deferred<'a> {
    Receipt,
    Mark,
    Local(&'a Queued),
}

impl Transaction {
    pub(super) fn is_open(&self) -> bool {
        self.queued.is_some()
    }

    pub(super) fn memory(&self) -> usize {
        self.bytes + self.args * BYTES_PER_ARG
    }

    pub(super) fn mark_failed(&mut self) {
        self.has_failed = self.is_open();
    }

    /// Checks that a command fits the transaction's slot and its size limit, and counts the command.
    fn admit(&mut self, slot: Option<u16>, args: Args) -> Result<(), Stop> {
        if slot.is_some_and(|slot| *self.slot.get_or_insert(slot) != slot) {
            return Err(cross_slot());
        }
        let bytes = self.bytes + args.iter().map(|arg| arg.len() + size_of::<Vec<u8>>()).sum::<usize>();
        if bytes > MAX_BYTES {
            return Err(bad_input(format!("a transaction may hold {MAX_BYTES} bytes at most")));
        }
        (self.bytes, self.args) = (bytes, self.args + args.len());
        Ok(())
    }
}

impl Queued {
    fn args(&self) -> Vec<&[u8]> {
        self.args.iter().map(Vec::as_slice).collect()
    }
}

impl Session {
    pub(super) fn multi(&mut self, _: Args) -> Result<(), Stop> {
        if self.transaction.is_open() {
            return Err(bad_input("MULTI calls can not be nested"));
        }
        self.transaction.queued = Some(Vec::new());
        self.out().ok();
        Ok(())
    }

    pub(super) fn discard(&mut self, _: Args) -> Result<(), Stop> {
        if !self.transaction.is_open() {
            return Err(bad_input("DISCARD without MULTI"));
        }
        self.end_transaction();
        self.out().ok();
        Ok(())
    }

    pub(super) fn watch(&mut self, args: Args) -> Result<(), Stop> {
        if self.transaction.is_open() {
            return Err(bad_input("WATCH inside MULTI is not allowed"));
        }
        if !self.login.rights.data {
            return Err(no_access_to_keys());
        }
        let (slot, keys) = (common_slot(args[1..].iter().copied())?, &args[1..]);
        // Check leadership first, so that a redirected `WATCH` does not tie this session to the slot.
        self.on_shard(slot, false, |shard, now, _| shard.serving(now))?;
        let mut work = self.transaction.watch_work;
        keys.iter().try_for_each(|key| work.pay_for_watch(key))?;
        self.transaction.admit(Some(slot), keys)?;
        let watch = |shard: &mut Shard, now, _: &mut Writer| keys.iter().map(|key| shard.watch_key(now, key)).collect();
        let watches: Vec<Watch> = self.on_shard(slot, false, watch)?;
        self.transaction.watches.extend(watches);
        self.transaction.watch_work = work;
        self.out().ok();
        Ok(())
    }

    pub(super) fn unwatch(&mut self, _: Args) -> Result<(), Stop> {
        self.end_transaction();
        self.out().ok();
        Ok(())
    }

    pub(super) fn enqueue(&mut self, command: &'static Command, args: Args) -> Result<(), Stop> {
        if let Err(stop) = self.check_for_queue(command, args) {
            self.transaction.mark_failed();
            return Err(stop);
        }
        let args = args.iter().map(|arg| arg.to_vec()).collect();
        self.transaction.queued.get_or_insert_default().push(Queued { command, args });
        self.out().simple("QUEUED");
        Ok(())
    }

    fn check_for_queue(&mut self, command: &'static Command, args: Args) -> Result<(), Stop> {
        let cannot_wait =
            || bad_input("nothing can wait or scan inside MULTI; queue ED.MARK, and sync from it after EXEC");
        let slot = match command.handler {
            _ if command.has(NO_MULTI) && command.keys == NO_KEYS => {
                return Err(bad_input("a MULTI stays within one slot, and this command does not"));
            }
            _ if command.has(NO_MULTI) => return Err(cannot_wait()),
            Handler::Store(spec) => Some(common_slot(spec.keys(args))?),
            Handler::WithReceipt(spec) if without_durable(spec, args)?.1 => return Err(cannot_wait()),
            Handler::WithReceipt(_) | Handler::Mark => Some(slot(args[1])),
            Handler::Method(_) if self.transaction.keyless < MAX_KEYLESS => {
                self.transaction.keyless += 1;
                None
            }
            Handler::Method(_) => {
                return Err(bad_input(format!("a transaction may hold {MAX_KEYLESS} commands without a key at most")));
            }
        };
        // As in Redis, `MOVED` is sent while queueing. Other refusals may have ended by `EXEC`. A watched
        // transaction is left for `EXEC` to abort.
        if let Some(slot) = slot.filter(|_| self.transaction.watches.is_empty()) {
            self.last_shard = self.shard_of(slot);
            let serving = self.replicas.with_shard(self.last_shard, |shard| shard.serving(self.now));
            match serving {
                None => return Err(self.refuse(slot, Refusal::NotLeader(None))),
                Some(Err(refusal @ Refusal::NotLeader(Some(_)))) => return Err(self.refuse(slot, refusal)),
                Some(_) => {}
            }
        }
        self.transaction.admit(slot, args)
    }

    pub(super) fn exec(&mut self, _: Args) -> Result<(), Stop> {
        let queued = self.transaction.queued.take().ok_or_else(|| bad_input("EXEC without MULTI"))?;
        let outcome = if self.transaction.has_failed {
            Err(ErrorReply::Other("EXECABORT Transaction discarded because of previous errors.".into()).into())
        } else {
            self.run_queued(&queued)
        };
        match outcome {
            Err(Stop::Blocked) => self.transaction.queued = Some(queued),
            _ => self.end_transaction(),
        }
        outcome
    }

    /// A client takes any reply to `EXEC` for the end of its transaction.
    pub(super) fn reject_exec(&mut self, why: ErrorReply) -> Stop {
        self.end_transaction();
        ErrorReply::Other(format!("EXECABORT Transaction discarded because of: {why}").into()).into()
    }

    fn run_queued(&mut self, queued: &[Queued]) -> Result<(), Stop> {
        self.require_permit(
            self.transaction.keyless > MOST_LIGHT_KEYLESS || self.transaction.watch_work.should_pause(),
        )?;
        let (start, work, mut is_out_of_work) = (self.out().len(), self.work(), false);
        let mut lookups = Lookups::default();
        let Some(slot) = self.transaction.slot else {
            self.out().array(queued.len());
            queued.iter().for_each(|local| self.write_deferred(&Deferred::Local(local), None));
            return Ok(());
        };

        let (watches, mut deferred) = (std::mem::take(&mut self.transaction.watches), Vec::new());
        let refusals = self.batch.refusals();
        let receipts = self.on_shard(slot, true, |shard, now: Now, out| {
            shard.serving(now)?;
            if !watches.iter().all(|watch| shard.store().is_unchanged(watch, shard.wall_time(now).earliest_ms)) {
                out.nil_array();
                return Ok(None);
            }
            let receipt = shard.execute(now, out, |keys, out| {
                keys.limit_work(work);
                deferred = run_all(queued, keys, out);
                (is_out_of_work, lookups) = (keys.is_out_of_work(), keys.lookups());
            })?;
            Ok(Some((receipt, shard.mark(now)?)))
        });
        self.transaction.watches = watches;
        // A library sends a refused transaction again, but not its `WATCH`, and it would then commit unchecked.
        if matches!(receipts, Err(Stop::Error(_))) && !self.transaction.watches.is_empty() {
            self.batch.forget_refusals_after(refusals);
            self.out().nil_array();
            return Ok(());
        }
        // A transaction can fail as a whole because of what it found, such as a key's size. Its mark is then still due.
        if let Ok(Some((_, mark))) = receipts
            && is_error(self.out(), start)
            && (!is_out_of_work || self.has_permit)
            && queued.iter().any(|it| matches!(it.command.handler, Handler::Mark))
        {
            add_receipt_to_error(self.out(), start, mark);
            return Ok(());
        }
        self.check_work(is_out_of_work, start)?;

        let receipts = receipts?;
        self.counting.lookups += lookups;
        if let Some(receipts) = receipts.filter(|_| !deferred.is_empty() && !is_error(self.out(), start)) {
            let reply = self.out().split_off(start);
            if reply.overflow().is_some() {
                self.out().append(&reply);
                return Ok(());
            }
            let (reply, mut copied) = (reply.as_bytes(), 0);
            for (place, part) in deferred {
                self.out().raw(&reply[copied..place - start]);
                copied = place - start;
                self.write_deferred(&part, Some(receipts));
            }
            self.out().raw(&reply[copied..]);
        }
        Ok(())
    }

    fn write_deferred(&mut self, part: &Deferred, receipts: Option<(Receipt, Receipt)>) {
        match (part, receipts) {
            // An earlier element is missing, so the connection will be closed. A command that ran now would take the
            // overflow for its own, and clear it.
            _ if self.out().overflow().is_some() => {}
            (Deferred::Receipt, Some((receipt, _))) | (Deferred::Mark, Some((_, receipt))) => {
                self.out().receipt(receipt)
            }
            (Deferred::Local(local), _) => {
                self.is_inside_exec = true;
                let outcome = self.execute_command(local.command, &local.args());
                self.is_inside_exec = false;
                self.finish_command(outcome);
            }
            (_, None) => unreachable!("a command with a key gives its transaction a slot"),
        }
    }

    fn end_transaction(&mut self) {
        self.forget_watches();
        self.transaction = Transaction::default();
    }

    pub(super) fn forget_watches(&mut self) {
        let watches = std::mem::take(&mut self.transaction.watches);
        if let Some(slot) = self.transaction.slot.filter(|_| !watches.is_empty()) {
            self.replicas
                .with_shard(self.shard_of(slot), |shard| watches.into_iter().for_each(|w| shard.unwatch_key(w)));
        }
    }
}

/// Runs the queued data commands. Returns the remaining parts of the reply, each with its offset in `out`.
fn run_all<'a>(
    queued: &'a [Queued],
    keys: &mut edkv_store::Transaction,
    out: &mut Writer,
) -> Vec<(usize, Deferred<'a>)> {
    out.array(queued.len());
    let run = |queued: &'a Queued| {
        let deferred = match queued.command.handler {
            Handler::Store(spec) => {
                keys.run(spec, &queued.args(), out);
                None
            }
            Handler::WithReceipt(spec) => {
                begin_receipt_pair(out, |out| keys.run(spec, &queued.args(), out)).then_some(Deferred::Receipt)
            }
            Handler::Mark => {
                keys.count_command();
                Some(Deferred::Mark)
            }
            Handler::Method(_) => Some(Deferred::Local(queued)),
        };
        (!keys.is_aborted()).then(|| deferred.map(|deferred| (out.len(), deferred)))
    };
    queued.iter().map_while(run).flatten().collect()
}
