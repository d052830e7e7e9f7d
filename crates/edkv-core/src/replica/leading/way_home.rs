//! A leader's turn at handing its shard to the home node.
//!
//! A handover pauses a shard for two round trips, and its clients then send all that has waited. If all shards went at once,
//! those backlogs would reach a node that has yet to wake its loops, through clients that also serve other shards.

use std::time::Duration;

use ed_raft::{NodeId, Time};

use crate::flow::{Flow, Need, Place, Request};

/// The place in the thread's queue. A handover that succeeds ends the term, which gives up the permit.
#[derive(Debug, Default)]
pub(in crate::replica) struct WayHome {
    place: Option<Place>,
    asked_at: Time,
}

impl WayHome {
    /// Call this whenever `shard` could be handed to its `home`. Returns whether its turn has come.
    pub(in crate::replica) fn ask(&mut self, now: Time, shard: u32, home: NodeId, flow: &mut Flow) -> bool {
        self.asked_at = now;
        flow.ask_for_permit(now, Request { shard, peer: home, need: Need::Lead, is_urgent: false }, &mut self.place)
    }

    /// Gives up the place if the shard has stopped asking, so that a handover that fails or is slow holds up no other.
    pub(in crate::replica) fn review(&mut self, now: Time, lease: Duration) {
        self.place.take_if(|_| now - self.asked_at > lease / 2);
    }
}
