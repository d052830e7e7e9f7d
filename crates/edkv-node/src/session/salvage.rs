//! The node's side of `edkv backup`, `restore` and `recover`. Each command is about this node's own replica of a shard,
//! whatever its role: the tool chooses the node.

use ed_raft::{History, Index, Position, Term};
use edkv_store::Snapshot;
use edkv_wire::ErrorReply;

use super::catalog::unknown_subcommand;
use super::{Args, Session, Stop, bad_input, number};
use crate::shard::{RestoreError, Shard, TransferId};

/// What takes a connection many commands. It has at most one, which ends with the connection.
pub(super) enum Salvage {
    Backup(Snapshot),
    Restore(u32, TransferId),
}

impl Session<'_> {
    /// `ED.BACKUP BEGIN shard` replies with a receipt for the durable state. Each `ED.BACKUP NEXT` then replies with a
    /// chunk of the keys in that state, and at last with nil.
    pub(super) fn backup(&mut self, args: Args) -> Result<(), Stop> {
        match (args[1].to_ascii_lowercase().as_slice(), &args[2..], self.salvage.as_deref_mut()) {
            (b"begin", [shard], _) => {
                let export = self.on_own_replica(group(shard)?, |shard| shard.export())?;
                let export = export.ok_or_else(|| ErrorReply::TryAgain("this replica holds nothing yet".into()))?;
                self.audit(format_args!("begins to copy shard {}", export.as_of.shard));
                self.out().receipt(export.as_of);
                self.salvage = Some(Box::new(Salvage::Backup(export.keys)));
            }
            (b"next", [], Some(Salvage::Backup(keys))) => {
                let mut chunk = Vec::new();
                if keys.next_chunk(&mut chunk) { self.out().bulk(chunk) } else { self.out().nil() }
            }
            _ => return Err(unknown_subcommand(args)),
        }
        Ok(())
    }

    /// `ED.RESTORE BEGIN shard`, then `ED.RESTORE KEYS chunk` for each chunk, and then `ED.RESTORE END term`, which
    /// refounds the shard after that term and replies with its history. Until the end, nothing has changed.
    pub(super) fn restore(&mut self, args: Args) -> Result<(), Stop> {
        let now = self.now;
        match (args[1].to_ascii_lowercase().as_slice(), &args[2..], self.salvage.as_deref()) {
            (b"begin", [shard], _) if group(shard)? != self.node.registry_number() => {
                let shard = group(shard)?;
                let transfer = self.on_own_replica(shard, |shard| shard.begin_restore(now))?.map_err(explain)?;
                self.salvage = Some(Box::new(Salvage::Restore(shard, transfer)));
                self.accept(args)
            }
            (b"keys", [chunk], Some(&Salvage::Restore(shard, transfer))) => {
                self.on_own_replica(shard, |shard| shard.restore_keys(now, transfer, chunk))?.map_err(explain)?;
                self.accept(args)
            }
            (b"end", [after], Some(&Salvage::Restore(shard, transfer))) => {
                let after = term(after)?;
                let history = self.on_own_replica(shard, |shard| shard.finish_restore(now, transfer, after))?;
                self.announce(shard, history.map_err(explain)?, "a backup");
                Ok(())
            }
            _ => Err(unknown_subcommand(args)),
        }
    }

    /// `ED.RECOVER shard last-term last-index term` refounds the shard after that term, and replies with its history.
    /// The replica must know of no leader, and its log must still end where the operator was told that it did.
    pub(super) fn recover(&mut self, args: Args) -> Result<(), Stop> {
        let (shard, now, after) = (group(args[1])?, self.now, term(args[4])?);
        let last = Position { term: term(args[2])?, index: Index(number(args[3])?) };
        let refound = |shard: &mut Shard| (shard.replica().last() == last).then(|| shard.refound(now, after))?;
        let history = self.on_own_replica(shard, refound)?;
        let history = history.ok_or_else(|| bad_input("the shard has a leader, or has moved on; look at it again"))?;
        self.announce(shard, history, "this node's replica");
        Ok(())
    }

    fn announce(&mut self, shard: u32, History(history): History, source: &str) {
        self.audit(format_args!("refounds shard {shard} from {source}"));
        tracing::warn!(shard, "an operator has refounded the shard from {source}, as history {history:016x}");
        self.out().bulk(format!("{history:016x}"));
    }

    fn on_own_replica<T>(&self, shard: u32, visit: impl FnOnce(&mut Shard) -> T) -> Result<T, Stop> {
        self.node
            .with_shard(shard, visit)
            .ok_or_else(|| bad_input(format!("this node has no replica of shard {shard}")))
    }
}

fn group(word: &[u8]) -> Result<u32, Stop> {
    number(word)?.try_into().map_err(|_| bad_input("there is no such shard"))
}

/// Terms must leave room to go on counting, in any client's integers.
fn term(word: &[u8]) -> Result<Term, Stop> {
    Some(Term(number(word)?)).filter(|term| term.0 < 1 << 52).ok_or_else(|| bad_input("there is no such term"))
}

fn explain(error: RestoreError) -> ErrorReply {
    match error {
        RestoreError::Busy => ErrorReply::TryAgain(error.to_string().into()),
        RestoreError::Interrupted | RestoreError::Malformed => ErrorReply::Err(error.to_string().into()),
    }
}
