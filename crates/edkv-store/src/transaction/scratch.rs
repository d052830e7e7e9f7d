//! What outlives one transaction: the buffers that the next will reuse, and the store's source of chance.

use std::borrow::Cow;
use std::collections::VecDeque;

use super::events::EventLog;
use crate::lines::{claim, claim_for_record};

/// The capacity that the buffers keep between transactions. Small, because a node may have a thousand stores.
pub(super) const KEPT_EFFECT_BYTES: usize = 4 << 10;
/// A command that finds no place asks again after the next batch of expiry.
const MAX_AWAITED_KEYS: usize = 16;

/// Buffers that transactions reuse, so that a put allocates nothing.
pub(crate) struct Scratch {
    pub(super) effect: Vec<u8>,
    pub(crate) events: EventLog,
    pub(crate) random: fastrand::Rng,
    /// See [`Transaction::distinct_time_us`](super::Transaction::distinct_time_us).
    pub(super) last_time_us: u64,
    /// The last entry of this leader that may change what the feed keeps.
    pub(crate) last_setting: u64,
    /// See [`Transaction::unlogged_copies`](super::Transaction::unlogged_copies).
    pub(super) unlogged_copies: usize,
    /// The collections whose expired elements commands have had to wait for, oldest first. At most [`MAX_AWAITED_KEYS`].
    pub(super) awaited_keys: VecDeque<Box<[u8]>>,
}

impl Scratch {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            effect: Vec::new(),
            events: EventLog::default(),
            random: fastrand::Rng::with_seed(seed),
            last_time_us: 0,
            last_setting: 0,
            unlogged_copies: 0,
            awaited_keys: VecDeque::new(),
        }
    }

    pub(super) fn await_expiry_of(&mut self, key: &[u8]) {
        if self.awaited_keys.len() < MAX_AWAITED_KEYS && self.awaited_keys.iter().all(|it| **it != *key) {
            self.awaited_keys.push_back(key.into());
        }
    }

    #[inline(always)]
    pub(crate) fn claim(this: *const Self) {
        claim(this.wrapping_byte_add(std::mem::offset_of!(Self, effect)), size_of::<Vec<u8>>());
    }

    #[inline(always)]
    pub(crate) fn prefetch_for_write(&self) {
        claim_for_record(&self.effect, 0);
    }

    /// The last transaction's effect.
    #[inline]
    pub(crate) fn effect(&self) -> &[u8] {
        &self.effect
    }

    /// See [`Store::take_effect`](crate::Store::take_effect).
    #[inline]
    pub(crate) fn take_effect(&mut self) -> Option<Cow<'_, [u8]>> {
        match self.effect.capacity() > KEPT_EFFECT_BYTES {
            _ if self.effect.is_empty() => None,
            true => Some(Cow::Owned(std::mem::take(&mut self.effect))),
            false => Some(Cow::Borrowed(&self.effect)),
        }
    }
}
