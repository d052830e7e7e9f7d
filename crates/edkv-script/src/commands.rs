//! The way from `redis.call` to the store: which commands a script may run, and on which keys.

use edkv_store::{Spec, Transaction, Work, check_database};
use edkv_wire::resp::{Protocol, Writer};
use edkv_wire::slot;

use crate::vm::meter::{self, OverLimit};
use crate::vm::{Outside, Result};
use crate::{BadCommand, Scripts};

const OTHER_SLOT: &str = "ERR Script attempted to access keys that do not hash to the same slot";
const READ_ONLY: &str = "ERR Write commands are not allowed from read-only scripts.";
/// The work of keeping one message.
const MESSAGE: usize = 2048;

/// What a script needs of the node. The shard may be locked during any call.
pub trait Host {
    /// The store's row for a request, if a script may send it. `args` is not empty.
    fn command(&self, args: &[&[u8]]) -> Result<&'static Spec, BadCommand>;
    /// Notes that the script has sent a request that is [forbidden](BadCommand::Forbidden). Returns the error reply.
    fn deny(&self, _args: &[&[u8]]) -> String {
        BadCommand::Forbidden.to_string()
    }
    /// The Unix time in milliseconds. Only a script that runs on no shard asks.
    fn time_ms(&self) -> u64;
    /// Takes a `PUBLISH` or `SPUBLISH`, to send if the script's writes stay. Returns the number of receivers, or an error.
    /// If that spends all the `work`, the script is stopped.
    fn publish(&self, _args: &[&[u8]], _work: &mut Work) -> Result<usize, String> {
        Err(BadCommand::NotAllowed.to_string())
    }
    /// Whether the error of a script that has written or published must [say so](edkv_wire::AFTER_WRITES).
    fn reports_writes(&self) -> bool {
        false
    }
}

/// The keys that a script may use.
pub struct Keys<'a, 'store> {
    /// Their slot. Another slot's keys are refused even on the same shard, since that is only so by chance.
    pub slot: u16,
    /// The transaction of their shard.
    pub transaction: &'a mut Transaction<'store>,
}

/// One run of a script, as its library sees the world.
pub(crate) struct Commands<'a, 'store> {
    pub(crate) host: &'a dyn Host,
    pub(crate) scripts: &'a Scripts,
    pub(crate) keys: Option<Keys<'a, 'store>>,
    pub(crate) may_write: bool,
    /// Whether the script has changed a key, or published.
    pub(crate) has_written: bool,
    /// The client's buffer. A command's reply is there for a moment, so it counts as that client's memory.
    pub(crate) out: &'a mut Writer,
    /// The slot of the first key that a script without `keys` has asked for.
    pub(crate) wanted_slot: Option<u16>,
}

impl Outside for Commands<'_, '_> {
    fn call(&mut self, args: &[&[u8]], protocol: Protocol, take: &mut dyn FnMut(&[u8]) -> Result) -> Result {
        let (start, clients_protocol) = (self.out.len(), self.out.protocol());
        self.out.set_protocol(protocol);
        let outcome = self.answer(args);
        self.out.set_protocol(clients_protocol);
        let outcome = match outcome {
            Ok(()) if self.out.overflow().is_none() => take(&self.out.as_bytes()[start..]),
            _ => Err(meter::stop().into()),
        };
        self.out.truncate(start);
        outcome
    }

    fn check(&self, args: &[&[u8]]) -> Result<(), BadCommand> {
        self.host.command(args).map(drop)
    }

    fn seed(&self) -> u64 {
        self.scripts.next_seed()
    }
}

impl Commands<'_, '_> {
    /// Writes the reply to a command, which may be an error.
    fn answer(&mut self, args: &[&[u8]]) -> Result<(), OverLimit> {
        let command = self.host.command(args);
        // Checking a user's patterns can take any time up to that of a whole command.
        meter::look()?;
        match command {
            Ok(spec) if spec.writes && !self.may_write => self.out.error(READ_ONLY),
            Ok(spec) => return self.run(spec, args),
            Err(BadCommand::NotAllowed) if args[0].eq_ignore_ascii_case(b"publish") => return self.publish(args),
            Err(BadCommand::NotAllowed) if args[0].eq_ignore_ascii_case(b"spublish") => {
                return self.publish_in_slot(args);
            }
            Err(BadCommand::Forbidden) => self.out.error(self.host.deny(args)),
            Err(BadCommand::NotAllowed) => self.answer_without_keys(args),
            Err(error) => self.out.error(error),
        }
        Ok(())
    }

    fn run(&mut self, spec: &Spec, args: &[&[u8]]) -> Result<(), OverLimit> {
        meter::reserve(spec.keys(args).map(|key| meter::SCANNED_BYTE * key.len()).sum())?;
        let Some(Keys { slot: own_slot, transaction }) = &mut self.keys else {
            self.wanted_slot = Some(spec.keys(args).next().map_or(0, slot));
            return Err(meter::stop());
        };
        if spec.keys(args).any(|key| slot(key) != *own_slot) {
            self.out.error(OTHER_SLOT);
            return Ok(());
        }
        let allowed = meter::left();
        transaction.resume(Work::new(allowed), self.out);
        let before = transaction.effect_bytes();
        transaction.run(spec, args, self.out);
        self.has_written |= spec.writes && transaction.effect_bytes() != before;
        if transaction.is_aborted() {
            return Err(meter::stop());
        }
        meter::spend(allowed - transaction.work_left().left())
    }

    fn publish(&mut self, args: &[&[u8]]) -> Result<(), OverLimit> {
        if !self.may_write {
            self.out.error(READ_ONLY);
            return Ok(());
        }
        meter::spend(MESSAGE + args.iter().map(|arg| meter::SCANNED_BYTE * arg.len()).sum::<usize>())?;
        let allowed = meter::left();
        let mut work = Work::new(allowed);
        match self.host.publish(args, &mut work) {
            _ if work.is_spent() => return Err(meter::stop()),
            Ok(receivers) => {
                self.has_written = true;
                self.out.int(receivers as i64);
            }
            Err(error) => self.out.error(error),
        }
        meter::spend(allowed - work.left())
    }

    /// A sharded channel counts as a key.
    fn publish_in_slot(&mut self, args: &[&[u8]]) -> Result<(), OverLimit> {
        meter::reserve(meter::SCANNED_BYTE * args[1].len())?;
        match &self.keys {
            Some(keys) if keys.slot == slot(args[1]) => return self.publish(args),
            Some(_) => self.out.error(OTHER_SLOT),
            None => {
                self.wanted_slot = Some(slot(args[1]));
                return Err(meter::stop());
            }
        }
        Ok(())
    }

    /// The few commands of the node and the connection that scripts use.
    fn answer_without_keys(&mut self, args: &[&[u8]]) {
        match (args[0].to_ascii_lowercase().as_slice(), &args[1..]) {
            (b"ping", []) => self.out.simple("PONG"),
            (b"ping" | b"echo", [message]) => self.out.bulk(message),
            (b"select", [database]) => match check_database(database) {
                Ok(()) => self.out.ok(),
                Err(error) => self.out.error(error),
            },
            (b"cluster", [word, key]) if word.eq_ignore_ascii_case(b"keyslot") => self.out.int(slot(key).into()),
            (b"time", []) => {
                let micros = match &mut self.keys {
                    Some(keys) => keys.transaction.distinct_time_us(),
                    None => self.host.time_ms() * 1000,
                };
                self.out.array(2);
                self.out.bulk(itoa::Buffer::new().format(micros / 1_000_000));
                self.out.bulk(itoa::Buffer::new().format(micros % 1_000_000));
            }
            _ => self.out.error(BadCommand::NotAllowed),
        }
    }
}
