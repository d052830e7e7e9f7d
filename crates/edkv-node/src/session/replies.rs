//! A session's replies, which must leave in the order of their requests though some wait for a verdict.
//!
//! ```text
//! [ ready to send ] [ a wait | the replies behind it ] [ a wait | the replies behind it ] ◀ the next reply
//! ```

use std::collections::VecDeque;

use edkv_wire::resp::Writer;

use super::waits::Waiter;

/// With this much unsent, a session stops running requests until its client has read some.
const MAX_UNSENT_BYTES: usize = 32 << 20;
/// The same for commands that are waiting for a verdict.
const MAX_WAITS: usize = 16_384;
/// A buffer that has grown beyond this is not kept for use again.
const KEPT_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Replies {
    ready: Writer,
    /// How much of `ready` has gone.
    sent: usize,
    waits: VecDeque<Gap>,
    /// The number of the first of `waits`.
    first: u64,
    /// The bytes that `waits` hold, apart from the replies behind the last.
    held_back: usize,
}

struct Gap {
    /// Until its reply is known.
    waiter: Option<Waiter>,
    reply: Writer,
    behind: Writer,
    /// This gap's part of `held_back`.
    counted: usize,
}

impl Replies {
    pub(super) fn tail(&mut self) -> &mut Writer {
        self.waits.back_mut().map_or(&mut self.ready, |gap| &mut gap.behind)
    }

    pub(super) fn has_waits(&self) -> bool {
        !self.waits.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        let behind_last = self.waits.back().map_or(0, |gap| gap.behind.len());
        self.unsent().len() + self.held_back + behind_last >= MAX_UNSENT_BYTES || self.waits.len() >= MAX_WAITS
    }

    /// Leaves a gap for the reply to `waiter`, and returns its number. The tail's bytes from `draft` on are that reply
    /// if all goes well.
    pub(super) fn leave_gap(&mut self, waiter: Waiter, draft: usize) -> u64 {
        let tail = self.tail();
        let (mut reply, behind) = (Writer::new(tail.protocol()), Writer::new(tail.protocol()));
        reply.raw(&tail.as_bytes()[draft..]);
        tail.truncate(draft);
        if let Some(last) = self.waits.back_mut() {
            last.counted += last.behind.len();
            self.held_back += last.behind.len();
        }
        self.held_back += reply.len();
        self.waits.push_back(Gap { waiter: Some(waiter), counted: reply.len(), reply, behind });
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
            self.held_back -= gap.counted;
            self.ready.raw(gap.reply.as_bytes());
            self.ready.raw(gap.behind.as_bytes());
            self.ready.set_protocol(gap.behind.protocol());
        }
    }

    pub(super) fn unsent(&self) -> &[u8] {
        &self.ready.as_bytes()[self.sent..]
    }

    pub(super) fn sent(&mut self, count: usize) {
        self.sent += count;
        if self.sent > KEPT_BYTES && self.sent >= self.unsent().len() {
            let mut rest = Writer::new(self.ready.protocol());
            rest.raw(self.unsent());
            (self.ready, self.sent) = (rest, 0);
        } else if self.unsent().is_empty() {
            self.ready.clear();
            self.sent = 0;
        }
    }

    fn gap(&mut self, number: u64) -> Option<&mut Gap> {
        self.waits.get_mut(number.checked_sub(self.first)? as usize)
    }
}
