//! Link checks: no replica is handed the lead until its host's links have carried one large message to a majority.
//!
//! A follower sends only small responses, which pass a path whose MTU is wrong. As a leader it would accept a large write,
//! and lose it. A link is checked after a start, and again when a leader is about to hand over. All of a host's groups share
//! one check of each link. Checks affect only the choice of leader, never safety.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::link_test::{Ack, first_message_bytes};
use crate::raft_core::RaftCore;
use crate::{NodeId, Time};

/// The pause between attempts doubles, up to this many leases. A narrow link may still be carrying the last.
const LONGEST_PAUSE_IN_LEASES: u32 = 20;

/// The check of the link to each peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct LinkChecks(BTreeMap<NodeId, Check>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Check {
    passed_at: Option<Time>,
    sent_at: Time,
    pause: Duration,
}

impl LinkChecks {
    pub(crate) fn on_ack(&mut self, core: &RaftCore, peer: NodeId, ack: Ack) {
        if let Some(check) = self.0.get_mut(&peer).filter(|_| ack.bytes >= first_message_bytes(&core.config)) {
            *check = Check { passed_at: check.passed_at.max(Some(ack.arrived)), ..Check::default() };
        }
    }

    /// Returns whether the links to a majority have passed `since` then. If not, sends the messages that are due.
    pub(crate) fn review(&mut self, core: &mut RaftCore, now: Time, since: Time) -> bool {
        let has_passed = |id| id == core.id || self.0.get(&id).is_some_and(|check| check.passed_at >= Some(since));
        if core.log.membership().is_majority(|it| has_passed(it.id)) {
            return true;
        }
        for peer in Vec::from_iter(core.log.membership().voters().map(|it| it.id).filter(|&id| !has_passed(id))) {
            let check = self.0.entry(peer).or_default();
            if now - check.sent_at >= check.pause {
                let lease = core.config.lease;
                (check.sent_at, check.pause) =
                    (now, (check.pause * 2).clamp(lease * 2, lease * LONGEST_PAUSE_IN_LEASES));
                core.send_padding(now, peer, first_message_bytes(&core.config));
            }
        }
        false
    }
}
