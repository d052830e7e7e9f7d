//! A session's replies, which must leave in the order of their requests though some wait for a verdict.
//!
//! ```text
//! [ ready to send ] [ a wait | the replies behind it ] [ a wait | the replies behind it ] ◀ the next reply
//! ```

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use edkv_wire::resp::Writer;

use super::waits::Waiter;

/// With so much unsent, a session stops running requests until its client has read some. The bound is high while memory
/// is plentiful, because many clients send a whole pipeline before they read.
const MAX_UNSENT_BYTES: RangeInclusive<usize> = 64 << 10..=32 << 20;
/// The same for commands that are waiting for a verdict.
const MAX_WAITS: usize = 16_384;
/// A buffer that has grown beyond this is not kept for use again.
const KEPT_BYTES: usize = 256 << 10;
/// What a wait takes in its shard.
const WAKER_BYTES: usize = 192;

pub(super) struct Replies {
    ready: Writer,
    /// How much of `ready` has gone.
    sent: usize,
    waits: VecDeque<Gap>,
    /// The number of the first of `waits`.
    first: u64,
    /// The memory that `waits` hold, apart from the replies behind the last.
    gap_bytes: usize,
    max_unsent: usize,
}

struct Gap {
    /// Until its reply is known.
    waiter: Option<Waiter>,
    reply: Writer,
    behind: Writer,
    /// This gap's part of `gap_bytes`.
    counted: usize,
}

impl Replies {
    pub(super) fn new(ready: Writer) -> Self {
        Self { ready, sent: 0, waits: VecDeque::new(), first: 0, gap_bytes: 0, max_unsent: *MAX_UNSENT_BYTES.start() }
    }

    /// Lets the unsent replies take a small part of the memory that all connections have `free`.
    pub(super) fn limit_to_part_of(&mut self, free: usize) {
        self.max_unsent = (free / 4).clamp(*MAX_UNSENT_BYTES.start(), *MAX_UNSENT_BYTES.end());
    }

    pub(super) fn memory(&self) -> usize {
        let behind_last = self.waits.back().map_or(0, |gap| gap.behind.memory());
        let waits = self.waits.capacity() * size_of::<Gap>() + self.waits.len() * WAKER_BYTES;
        self.ready.memory() + self.gap_bytes + behind_last + waits
    }

    /// Whether some of a reply has been left out, so that nothing more can be sent.
    pub(super) fn has_overflowed(&self) -> bool {
        self.ready.overflow().is_some() || self.waits.back().is_some_and(|gap| gap.behind.overflow().is_some())
    }

    /// Gives back the memory that is not in use, if that is most of it.
    pub(super) fn shrink(&mut self) {
        if self.unsent().len() <= self.ready.memory() / 4 {
            self.ready.drop_front(std::mem::take(&mut self.sent));
        }
        self.waits.shrink_to(2 * self.waits.len());
    }

    pub(super) fn tail(&mut self) -> &mut Writer {
        self.waits.back_mut().map_or(&mut self.ready, |gap| &mut gap.behind)
    }

    pub(super) fn has_waits(&self) -> bool {
        !self.waits.is_empty()
    }

    pub(super) fn waiters(&self) -> impl Iterator<Item = &Waiter> {
        self.waits.iter().filter_map(|gap| gap.waiter.as_ref())
    }

    pub(super) fn is_full(&self) -> bool {
        let behind_last = self.waits.back().map_or(0, |gap| gap.behind.len());
        self.unsent().len() + self.gap_bytes + behind_last >= self.max_unsent || self.waits.len() >= MAX_WAITS
    }

    /// Leaves a gap for the reply to `waiter`, and returns its number. The tail's bytes from `reply_start` on are that reply
    /// if all goes well.
    pub(super) fn leave_gap(&mut self, waiter: Waiter, reply_start: usize) -> u64 {
        let (reply, behind) = (self.tail().split_off(reply_start), self.tail().sibling());
        if let Some(last) = self.waits.back_mut() {
            last.counted += last.behind.memory();
            self.gap_bytes += last.behind.memory();
        }
        self.gap_bytes += reply.memory();
        self.waits.push_back(Gap { waiter: Some(waiter), counted: reply.memory(), reply, behind });
        self.first + self.waits.len() as u64 - 1
    }

    /// Takes the waiter out of a gap. The gap counts as filled unless it is [put back](Self::put_back).
    pub(super) fn take_waiter(&mut self, number: u64) -> Option<Waiter> {
        self.gap(number)?.waiter.take()
    }

    pub(super) fn put_back(&mut self, number: u64, waiter: Waiter) {
        self.gap(number).expect("no gap closes while its waiter is out").waiter = Some(waiter);
    }

    pub(super) fn reply_in(&mut self, number: u64) -> &mut Writer {
        &mut self.gap(number).expect("no gap closes while its waiter is out").reply
    }

    /// Makes ready all that no longer has an unfilled gap before it.
    pub(super) fn close_gaps(&mut self) {
        while let Some(gap) = self.waits.pop_front_if(|gap| gap.waiter.is_none()) {
            self.first += 1;
            self.gap_bytes -= gap.counted;
            self.ready.append(&gap.reply);
            self.ready.append(&gap.behind);
            self.ready.set_protocol(gap.behind.protocol());
        }
    }

    pub(super) fn unsent(&self) -> &[u8] {
        &self.ready.as_bytes()[self.sent..]
    }

    pub(super) fn sent(&mut self, count: usize) {
        self.sent += count;
        if self.unsent().is_empty() && self.ready.memory() <= KEPT_BYTES {
            self.ready.clear();
            self.sent = 0;
        } else if self.sent >= 3 * self.unsent().len() && self.ready.memory() > KEPT_BYTES {
            self.ready.drop_front(std::mem::take(&mut self.sent));
        }
    }

    fn gap(&mut self, number: u64) -> Option<&mut Gap> {
        self.waits.get_mut(number.checked_sub(self.first)? as usize)
    }
}
