//! A transaction's part in [writes that are safe to repeat](crate::ids).

use edkv_wire::resp::Writer;

use super::{Abort, Growth, MustWait, OUT_OF_MEMORY, Transaction};
use crate::effect::{Change, Kind, MAX_EFFECT_BYTES, decode};
use crate::ids::{self, FirstReply, WriteId};
use crate::record::usual_memory;
use crate::{DurablePatterns, Note, Work, work};

const OTHER_REQUEST: &str =
    "ERR this id has been used for another command, or in another version of RESP; nothing was changed";

/// While ids take less than this part of a shard, or fewer bytes than this, a full node still takes a small one. So a durable
/// delete or pop can make room.
const OVERDRAFT_PART: usize = 64;
const OVERDRAFT_BYTES: usize = 64 << 10;
/// An id with a reply such as a number.
const SMALL_BYTES: usize = 128;

/// A century.
const NOTE_LIFETIME_MS: u64 = 100 * 365 * 86_400_000;

impl Transaction<'_> {
    /// Makes this the write `id`, which must be [remembered](Self::remember) unless it has been applied before. If it has, gives
    /// its first reply again, to `out` or as the text of an error.
    pub fn recall(&mut self, id: &WriteId, out: &mut Writer) -> Option<Result<(), String>> {
        self.has_write = true;
        if let Err(abort) = self.check_version(Kind::Once) {
            self.abort = Some(abort);
            return Some(Ok(()));
        }
        let ids = &self.keyspace.ids;
        let (digest, reply) = ids::from_body(ids.get(&id.name)?.body).expect("the change was validated");
        if !mutant::on("repeat-before-the-first-is-durable") {
            (self.depends_on, self.has_durable_key) = (ids.last_write(&id.name), true);
        }
        let result = match reply {
            _ if digest != id.digest => Err(OTHER_REQUEST.into()),
            FirstReply::Failed(text) => Err(text.into()),
            FirstReply::Written(bytes) => {
                out.raw(bytes);
                Ok(())
            }
        };
        self.abort = self.check_reply(out).err();
        Some(result)
    }

    /// Has no client hear of this transaction's changes until they are durable.
    pub fn hide(&mut self) {
        (self.has_durable_key, self.hidden_until) = (true, self.context.index);
    }

    /// Fails the transaction if it has changed a key that `durable` lacks. Call this after the last command.
    #[cold]
    pub fn confine_to(&mut self, durable: &DurablePatterns) {
        let mut work = Work::LIMIT;
        let mut is_durable = |key: &[u8]| durable.0.as_ref().is_some_and(|it| it.matches(key, &mut work));
        let is_confined = decode::<Change>(&self.scratch.effect)
            .all(|(change, _)| change.kind == Kind::Once || is_durable(change.key));
        if !is_confined && !self.is_aborted() {
            // A mere read deletes what has expired.
            self.abort = Some(if self.has_met_expiry { Abort::Wait(MustWait::Expiry) } else { Abort::PlainKey });
        }
    }

    /// Logs that the write `id` has had this `reply`, for at least `lifetime_ms`. Call this after the last command.
    pub fn remember(&mut self, id: &WriteId, reply: FirstReply, lifetime_ms: u64) {
        if self.is_aborted() || (self.scratch.effect.is_empty() && mutant::on("log-no-id-without-an-effect")) {
            return;
        }
        // Whole seconds, so that one entry deletes many ids.
        let deadline = self.latest_ms().saturating_add(lifetime_ms).min(i64::MAX as u64).next_multiple_of(1000);
        let change = Change { kind: Kind::Once, key: &id.name, expires_at: Some(deadline), body: &id.body(reply) };
        self.abort = self.find_room_for_id(&change).and_then(|()| self.write_id(&change)).err();
    }

    /// Sets `note` to `text`, unless it differs from `expected`. A full node takes this too, since an import can make room.
    pub fn set_note(&mut self, note: Note, expected: Option<&[u8]>, text: &[u8]) {
        self.has_write = true;
        if expected.is_none_or(|expected| expected == note.text(&self.keyspace.ids)) {
            let (id, lifetime_ms) = (note.id(), if text.is_empty() { 1000 } else { NOTE_LIFETIME_MS });
            let (expires_at, body) = (Some(self.latest_ms() + lifetime_ms), id.body(FirstReply::Written(text)));
            let change = Change { kind: Kind::Once, key: &id.name, expires_at, body: &body };
            self.abort = self.check_version(Kind::Once).and_then(|()| self.write_id(&change)).err();
        }
    }

    fn find_room_for_id(&self, change: &Change) -> Result<(), Abort> {
        let size = usual_memory(1, change.key.len() + change.body.len());
        let may_overdraw =
            self.keyspace.ids.memory() + size < OVERDRAFT_BYTES.max(self.memory_at_start / OVERDRAFT_PART);
        let is_repaid = self.growth + size as isize <= 0;
        // The data bounds the deletes, and so the small ids that come with them. Nothing bounds new expiries.
        let is_bounded = size <= SMALL_BYTES && (self.growth < 0 || may_overdraw);
        let is_excused = || may_overdraw || is_repaid || self.fits_reserve(size);
        match self.context.growth {
            Growth::UpTo(room) if size > room && !is_excused() => Err(Abort::Growth(OUT_OF_MEMORY)),
            Growth::Refused(error) if !is_excused() => Err(Abort::Growth(error)),
            // A disk is full.
            Growth::MustShrink(error) | Growth::MustRepay(error, _) | Growth::OnlyLargeDeletes(error, _)
                if self.scratch.effect.is_empty() || !(is_bounded || is_repaid) =>
            {
                Err(Abort::Growth(error))
            }
            Growth::UpTo(_)
            | Growth::Refused(_)
            | Growth::MustShrink(_)
            | Growth::MustRepay(..)
            | Growth::OnlyLargeDeletes(..) => Ok(()),
        }
    }

    fn write_id(&mut self, change: &Change) -> Result<(), Abort> {
        self.pay(work::CHANGE + 3 * change.body.len())?;
        self.append(self.keyspace.table.key(change.key), change);
        match self.scratch.effect.len() {
            size if size + self.copied > MAX_EFFECT_BYTES => Err(Abort::Effect),
            size if size > self.context.room || change.body.len() > self.context.memory_room.max(OVERDRAFT_BYTES) => {
                Err(Abort::Wait(MustWait::Window))
            }
            _ => Ok(()),
        }
    }

    /// Call when the running command has read a key, whose hash this is, that has a speculative write.
    #[inline]
    pub(super) fn note_speculative_read(&mut self, hash: u64) {
        if let Some(until) = self.keyspace.ids.hidden_until(hash).filter(|_| !mutant::on("show-a-repeatable-write")) {
            (self.has_durable_key, self.hidden_until) = (true, self.hidden_until.max(until));
        }
    }

    /// Hides the keys that the transaction has changed. It may have copied a hidden value to any of them.
    #[cold]
    pub(super) fn hide_changed_keys(&mut self) {
        for (change, _) in decode::<Change>(&self.scratch.effect).filter(|(change, _)| change.kind != Kind::Once) {
            let hash = self.keyspace.table.key(change.key).hash;
            self.keyspace.ids.hide(hash, self.hidden_until);
        }
    }

    /// Deletes up to `budget` expired ids.
    pub(super) fn delete_expired_ids(&mut self, mut budget: usize) {
        for _ in 0..budget.div_ceil(10) {
            if budget == 0 || self.is_aborted() || !self.keyspace.ids.has_expiry_by(self.context.now_ms) {
                return;
            }
            for kept in self.keyspace.ids.take_expired(self.context.now_ms, budget) {
                let name = kept.record().key();
                self.append(self.keyspace.table.key(name), &ids::deletion(name));
                budget -= 1;
            }
            if self.scratch.effect.len() > self.context.room {
                self.abort = Some(Abort::Wait(MustWait::Window));
            }
        }
    }

    /// Like [`Self::postpone`], for the id that `change` has stored.
    pub(super) fn postpone_id(&mut self, change: &Change, later: super::postponing::Later) -> Result<(), Abort> {
        let in_force = self.keyspace.ids.get(change.key).and_then(|id| id.expires_at);
        later(change.expires_at, in_force)
            .map_or(Ok(()), |at| self.write_id(&Change { expires_at: Some(at), ..*change }))
    }
}
