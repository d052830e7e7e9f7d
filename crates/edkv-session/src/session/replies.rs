//! A session's output buffer. Replies leave in the order of their requests, so a command that waits for durability
//! leaves a *gap*, and later replies are buffered behind the gap.
//!
//! ```text
//! [ ready to send ] [ a wait | the replies behind it ] [ a wait | the replies behind it ] ◀ the next reply
//! ```

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use edkv_wire::resp::Writer;

use super::waits::Waiter;
use crate::Attempt;

/// At this much unsent output, a session stops running requests until the client reads. The limit is high while memory
/// is plentiful, because many clients send a whole pipeline before they read.
const MAX_UNSENT_BYTES: RangeInclusive<usize> = 64 << 10..=32 << 20;
/// A session also stops running requests at this many gaps.
const MAX_WAITS: usize = 16_384;
/// A buffer larger than this is shrunk once it has been sent.
const KEPT_BYTES: usize = 256 << 10;
/// A shorter reply is copied, so that it leaves in one write with the replies behind it.
const LEAST_SHARED_BYTES: usize = 16 << 10;
/// The memory that one wait uses inside its shard.
const WAKER_BYTES: usize = 192;

pub(crate) struct Replies {
    ready: Writer,
    /// A reply that other sessions send too. It comes before all of `ready`.
    shared: Option<Arc<Writer>>,
    /// How many bytes of `shared` have been sent, or else of `ready`.
    sent: usize,
    waits: VecDeque<Gap>,
    /// Gaps are numbered consecutively. This is the number of the first in `waits`.
    first: u64,
    /// The memory of the buffers in `waits`, except the last gap's `behind`, which is still growing.
    gap_bytes: usize,
    max_unsent: usize,
    /// No more requests run: the client has quit, failed to log in, or sent input that cannot be parsed.
    is_closing: bool,
}

struct Gap {
    /// `None` once the reply is known.
    waiter: Option<Waiter>,
    /// The command has been forwarded, and has no waiter.
    awaits_leader: bool,
    reply: Writer,
    behind: Writer,
    /// This gap's part of `gap_bytes`.
    counted: usize,
    /// The client wants no reply.
    is_silent: bool,
}

/// See [`Replies::end`].
#[derive(Clone, Copy)]
pub(super) struct End {
    gaps: usize,
    len: usize,
}

impl Replies {
    pub(crate) fn new(ready: Writer) -> Self {
        let max_unsent = *MAX_UNSENT_BYTES.start();
        let waits = VecDeque::new();
        Self { ready, shared: None, sent: 0, waits, first: 0, gap_bytes: 0, max_unsent, is_closing: false }
    }

    /// Makes the running command's reply the last.
    pub(crate) fn close(&mut self) {
        self.is_closing = true;
    }

    pub(crate) fn is_closing(&self) -> bool {
        self.is_closing
    }

    /// Whether another request may run.
    #[inline(always)]
    pub(crate) fn takes_more(&self) -> bool {
        !self.is_closing && !self.is_full() && !self.has_overflowed()
    }

    /// Limits unsent output to a quarter of the memory that is `free` for all connections.
    #[inline]
    pub(crate) fn limit_to_part_of(&mut self, free: usize) {
        self.max_unsent = (free / 4).clamp(*MAX_UNSENT_BYTES.start(), *MAX_UNSENT_BYTES.end());
    }

    #[inline]
    pub(crate) fn memory(&self) -> usize {
        let behind_last = self.waits.back().map_or(0, |gap| gap.behind.memory());
        let waits = self.waits.capacity() * size_of::<Gap>() + self.waits.len() * WAKER_BYTES;
        // A client that does not read may be the last to hold the shared reply.
        self.shared_len() + self.ready.memory() + self.gap_bytes + behind_last + waits
    }

    #[inline]
    fn shared_len(&self) -> usize {
        self.shared.as_ref().map_or(0, |reply| reply.len())
    }

    /// Makes `reply` the next reply without copying it, if it is long and no output is before it. Returns whether it has.
    pub(crate) fn share(&mut self, reply: &Arc<Writer>) -> bool {
        let is_first = self.shared.is_none() && self.ready.is_empty() && self.waits.is_empty();
        let is_shared = is_first && reply.len() >= LEAST_SHARED_BYTES && reply.overflow().is_none();
        if is_shared {
            self.shared = Some(reply.clone());
        }
        is_shared
    }

    /// Whether part of a reply was dropped for lack of memory. Nothing more may be sent after that.
    #[inline]
    pub(crate) fn has_overflowed(&self) -> bool {
        self.ready.overflow().is_some() || self.waits.back().is_some_and(|gap| gap.behind.overflow().is_some())
    }

    /// Frees unused buffer space, if most of the space is unused.
    pub(crate) fn shrink(&mut self) {
        if self.shared.is_none() && self.unsent().len() <= self.ready.memory() / 4 {
            self.ready.drop_front(std::mem::take(&mut self.sent));
        }
        self.waits.shrink_to(2 * self.waits.len());
    }

    #[inline]
    pub(crate) fn tail(&mut self) -> &mut Writer {
        self.waits.back_mut().map_or(&mut self.ready, |gap| &mut gap.behind)
    }

    #[inline]
    pub(crate) fn prefetch(&self) {
        branches::prefetch_read_data::<_, 0>(self.ready.as_bytes().as_ptr_range().end);
    }

    /// Where the next reply will begin.
    pub(super) fn end(&mut self) -> End {
        End { gaps: self.waits.len(), len: self.shared_len() + self.tail().len() }
    }

    /// The size of the one reply that has been written since `end`.
    pub(super) fn bytes_since(&mut self, end: End) -> usize {
        match self.waits.get(end.gaps) {
            Some(gap) => gap.reply.len(),
            None => (self.shared_len() + self.tail().len()).saturating_sub(end.len),
        }
    }

    #[inline]
    pub(crate) fn has_waits(&self) -> bool {
        !self.waits.is_empty()
    }

    pub(crate) fn waiters(&self) -> impl DoubleEndedIterator<Item = &Waiter> {
        self.waits.iter().filter_map(|gap| gap.waiter.as_ref())
    }

    #[inline]
    pub(crate) fn is_full(&self) -> bool {
        self.backlog() >= self.max_unsent || self.waits.len() >= MAX_WAITS
    }

    /// The bytes that have not been sent, in and behind the gaps too.
    #[inline]
    pub(crate) fn backlog(&self) -> usize {
        let in_gaps = self.waits.back().map_or(0, |gap| self.gap_bytes + gap.behind.len());
        self.shared_len() + self.ready.len() - self.sent + in_gaps
    }

    /// The numbers of the gaps that have not closed.
    #[inline]
    pub(crate) fn gaps(&self) -> Range<u64> {
        self.first..self.first + self.waits.len() as u64
    }

    /// What the latest reply is in or behind.
    pub(super) fn last_as_withheld(&self) -> Attempt {
        Attempt::Withheld {
            waits: self.gaps().end,
            is_forwarded: self.waits.back().is_some_and(|gap| gap.awaits_leader),
        }
    }

    /// Opens a gap for `waiter`, and returns the gap's number. The output from `reply_start` on moves into the gap, and
    /// is the reply if the wait succeeds.
    pub(crate) fn leave_gap(&mut self, waiter: Waiter, reply_start: usize) -> u64 {
        self.open_gap(Some(waiter), reply_start)
    }

    /// Opens a gap for a forwarded command.
    pub(crate) fn leave_gap_for_leader(&mut self) -> u64 {
        let end = self.tail().len();
        self.open_gap(None, end)
    }

    pub(crate) fn set_awaits_leader(&mut self, number: u64, awaits: bool) {
        self.gap(number).expect("no gap closes before its reply is known").awaits_leader = awaits;
    }

    /// Adds a part of a leader's reply to its gap.
    pub(crate) fn extend_reply(&mut self, number: u64, bytes: &[u8]) {
        let gap = self.gap(number).expect("no gap closes before its reply is known");
        gap.reply.raw(bytes);
        gap.counted += bytes.len();
        self.gap_bytes += bytes.len();
    }

    fn open_gap(&mut self, waiter: Option<Waiter>, reply_start: usize) -> u64 {
        let (reply, behind) = (self.tail().split_off(reply_start), self.tail().sibling());
        if let Some(last) = self.waits.back_mut() {
            last.counted += last.behind.memory();
            self.gap_bytes += last.behind.memory();
        }
        self.gap_bytes += reply.memory();
        self.waits.push_back(Gap {
            waiter,
            awaits_leader: false,
            counted: reply.memory(),
            reply,
            behind,
            is_silent: false,
        });
        self.first + self.waits.len() as u64 - 1
    }

    pub(crate) fn silence_last_gap(&mut self) {
        self.waits.back_mut().into_iter().for_each(|gap| gap.is_silent = true);
    }

    /// Takes the waiter out of a gap. The gap counts as filled unless it is [put back](Self::put_back).
    pub(crate) fn take_waiter(&mut self, number: u64) -> Option<Waiter> {
        self.gap(number)?.waiter.take()
    }

    pub(crate) fn put_back(&mut self, number: u64, waiter: Waiter) {
        self.gap(number).expect("no gap closes while its waiter is out").waiter = Some(waiter);
    }

    pub(crate) fn reply_in(&mut self, number: u64) -> &mut Writer {
        &mut self.gap(number).expect("no gap closes while its waiter is out").reply
    }

    /// Moves the leading filled gaps, and the replies behind them, to the output that is ready to send.
    pub(crate) fn close_gaps(&mut self) {
        while let Some(gap) = self.waits.pop_front_if(|gap| gap.waiter.is_none() && !gap.awaits_leader) {
            self.first += 1;
            self.gap_bytes -= gap.counted;
            if !gap.is_silent {
                self.ready.append(&gap.reply);
            }
            self.ready.append(&gap.behind);
            self.ready.set_protocol(gap.behind.protocol());
        }
    }

    /// The next bytes to send. More may follow once these have been sent.
    #[inline]
    pub(crate) fn unsent(&self) -> &[u8] {
        &self.shared.as_deref().unwrap_or(&self.ready).as_bytes()[self.sent..]
    }

    #[inline]
    pub(crate) fn sent(&mut self, count: usize) {
        self.sent += count;
        if self.shared.is_some() {
            if self.unsent().is_empty() {
                (self.shared, self.sent) = (None, 0);
            }
        } else if self.unsent().is_empty() && self.ready.memory() <= KEPT_BYTES {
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

#[cfg(test)]
mod tests {
    use super::*;

    fn long_reply(byte: u8) -> Arc<Writer> {
        let mut reply = Writer::default();
        reply.bulk(vec![byte; LEAST_SHARED_BYTES]);
        Arc::new(reply)
    }

    #[test]
    fn a_shared_reply_keeps_its_place_and_is_charged_only_until_it_has_been_sent() {
        let (first, second) = (long_reply(b'1'), long_reply(b'2'));
        let expected = [first.as_bytes(), b"+OK\r\n"].concat();
        for piece in [1, 1000, usize::MAX] {
            let (mut replies, mut sent) = (Replies::new(Writer::default()), Vec::new());
            let start = replies.end();
            assert!(replies.share(&first) && !replies.share(&second));
            assert_eq!(replies.bytes_since(start), first.len());
            replies.tail().ok();
            while !replies.unsent().is_empty() {
                assert_eq!(replies.backlog(), expected.len() - sent.len());
                assert_eq!(replies.memory() >= first.len(), sent.len() < first.len());
                assert!(!replies.share(&second), "it would overtake the output");
                let count = piece.min(replies.unsent().len());
                sent.extend(&replies.unsent()[..count]);
                replies.sent(count);
                replies.shrink();
            }
            assert_eq!((&sent, Arc::strong_count(&first)), (&expected, 1));
            replies.leave_gap_for_leader();
            assert!(!replies.share(&second), "it would overtake the gap");
        }
    }
}
