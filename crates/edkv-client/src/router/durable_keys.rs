//! Keeping plain calls from waiting behind the cluster's durable keys.
//!
//! A node withholds a reply that rests on a durable key, and with it all later replies on that connection. So the router learns
//! the patterns, and gives those keys' calls a [queue and a link of their own](CallKind::Withheld). The patterns only choose
//! the queue. If they are old or unknown, that costs time.
//!
//! A key's plain calls keep their order, since they are in one queue. There are two exceptions: a script may use any key of its
//! slot, and a change of the patterns moves keys. So a withheld call is *held* for the earlier immediate calls that may share a key with
//! it. In the other direction nothing is held, since that would stop the shard's plain puts. The later call becomes withheld too.

use std::time::{Duration, Instant};

use edkv_wire::glob;

use super::queue::{QueueId, ShardQueue};
use crate::call::{Call, CallKind, Shape};

/// How often a client that has calls asks for the patterns.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// A key that takes more comparisons counts as plain.
const MOST_COMPARISONS: usize = 16 << 10;

#[derive(Default)]
pub(super) struct DurableKeys {
    patterns: Vec<String>,
    /// The number of the last call whose queue was chosen by other patterns.
    changed_after: u64,
    asked_at: Option<Instant>,
}

impl DurableKeys {
    /// Takes a node's `patterns`, for the calls after `last_call`.
    pub(super) fn learn(&mut self, patterns: &str, last_call: u64) {
        if !patterns.split_whitespace().eq(&self.patterns) {
            (self.patterns, self.changed_after) = (patterns.split_whitespace().map(String::from).collect(), last_call);
        }
    }

    /// Whether to ask for the patterns now. A link's greeting has just done so at the first call.
    pub(super) fn take_turn_to_ask(&mut self, now: Instant) -> bool {
        let asked_at = self.asked_at.get_or_insert(now);
        let is_due = now >= *asked_at + ASK_EVERY;
        *asked_at = if is_due { now } else { *asked_at };
        is_due
    }

    /// Makes a new plain call withheld, if it uses a durable key or must follow a withheld call. It is to get this `number`.
    #[inline]
    #[expect(clippy::ptr_arg, reason = "a `QueueId` indexes only a `Vec`")]
    pub(super) fn choose_queue(&self, call: &mut Call, number: u64, queues: &Vec<ShardQueue>) {
        let (request, never_had_patterns) = (&call.request, self.patterns.is_empty() && self.changed_after == 0);
        // A mark and a message have a key only to choose their shard.
        if never_had_patterns
            || request.kind != CallKind::Immediate
            || request.shape == Shape::Receipt
            || request.is_message
        {
            return;
        }
        let order = |kind| &queues[QueueId::new(call.shard, kind)].order;
        let (withheld, is_durable) = (order(CallKind::Withheld), self.matches(request.key()));
        let may_share_key_through = if request.covers_slot { number } else { self.changed_after };
        if is_durable || withheld.binds(request.slot, may_share_key_through) {
            call.binds_slot = request.covers_slot || !is_durable;
            let last_script = order(CallKind::Immediate).last_script;
            call.held_for = Some(if call.binds_slot { number - 1 } else { last_script.max(self.changed_after) });
            call.request.kind = CallKind::Withheld;
        }
    }

    fn matches(&self, key: &[u8]) -> bool {
        let mut left = MOST_COMPARISONS;
        let mut pay = |comparisons| left.checked_sub(comparisons).map(|rest| left = rest).ok_or(());
        self.patterns.iter().any(|pattern| glob::matches(pattern.as_bytes(), key, &mut pay) == Ok(true))
    }
}
