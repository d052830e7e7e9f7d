//! The bound on a node's padded [health probes](ed_raft::Body::HealthProbe).
//!
//! Every thread pads its probes on a connection of its own, but the connections share one link. If that is narrow, the
//! paddings make each other late, so all the probes fail and are sent again. They also delay heartbeats, and each
//! leader that falls begins to probe too. So once a padding has gone unanswered for too long, the node sends that peer
//! only as many at a time as could pass. The other probes are dropped, and so fail.

use std::collections::BTreeMap;

use ed_raft::{Config, NodeId, Time};

/// A bound lasts this many leases after the last late or refused padding. That is longer than a probe's backoff.
const LEASES_OF_BOUND: u32 = 50;

/// The paddings that all of a node's threads have sent.
#[derive(Debug, Default)]
pub struct Paddings(BTreeMap<NodeId, Peer>);

/// A probe's group, and when the probe began.
type Probe = (u32, Time);

#[derive(Debug, Default)]
struct Peer {
    /// The probes that were padded in the last two probe limits and have had no answer, and when each was sent.
    unanswered: Vec<(Probe, Time)>,
    /// How many may be unanswered before `bound_until`.
    most: usize,
    bound_until: Time,
}

impl Paddings {
    /// Whether `probe` may go to `peer` with a padding of its own. If so, the padding counts as sent.
    pub fn admit(&mut self, now: Time, peer: NodeId, probe: Probe, config: &Config) -> bool {
        let (peer, limit) = (self.0.entry(peer).or_default(), config.probe_limit());
        if let Some(&(_, sent_at)) = peer.unanswered.iter().rfind(|&&(_, sent_at)| now - sent_at > limit) {
            peer.most = 1;
            peer.bind(sent_at, config);
        }
        // A peer that is down never answers, and nor does a stalled leader.
        peer.unanswered.retain(|&(_, sent_at)| now - sent_at < limit * 2);
        let is_refused = now < peer.bound_until && peer.unanswered.len() >= peer.most;
        if is_refused {
            peer.bind(now, config);
        } else {
            peer.unanswered.push((probe, now));
        }
        !is_refused
    }

    /// Records that `peer` has acknowledged `probe`. There is then room for as many paddings as would take half the
    /// limit at that speed.
    pub fn note_answer(&mut self, now: Time, peer: NodeId, probe: Probe, config: &Config) {
        let Some(peer) = self.0.get_mut(&peer) else { return };
        let Some(position) = peer.unanswered.iter().position(|&(it, _)| it == probe) else { return };
        let (took, limit) = (now - peer.unanswered.remove(position).1, config.probe_limit());
        peer.most = ((limit / 2).div_duration_f64(took) as usize).max(1);
        if took > limit {
            peer.bind(now, config);
        }
    }
}

impl Peer {
    fn bind(&mut self, since: Time, config: &Config) {
        self.bound_until = self.bound_until.max(since + config.lease * LEASES_OF_BOUND);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const PEER: NodeId = NodeId(1);

    fn at(milliseconds: u64) -> Time {
        Time::ZERO + Duration::from_millis(milliseconds)
    }

    /// Twelve threads probe `peer` at once. Returns how many may.
    fn admitted(paddings: &mut Paddings, now: u64, peer: NodeId) -> usize {
        (0..12).filter(|&group| paddings.admit(at(now), peer, (group, at(now)), &Config::default())).count()
    }

    fn answer(paddings: &mut Paddings, now: u64, began: u64) {
        (0..12).for_each(|group| paddings.note_answer(at(now), PEER, (group, at(began)), &Config::default()));
    }

    #[test]
    fn a_peer_that_answers_in_time_is_refused_no_padding() {
        let mut paddings = Paddings::default();
        for now in [0, 1000, 2000] {
            assert_eq!(admitted(&mut paddings, now, PEER), 12);
            answer(&mut paddings, now + 500, now);
        }
    }

    #[test]
    fn a_peer_that_was_late_gets_as_many_paddings_as_could_pass() {
        let mut paddings = Paddings::default();
        admitted(&mut paddings, 0, PEER);
        answer(&mut paddings, 900, 0);
        assert_eq!(admitted(&mut paddings, 1000, NodeId(2)), 12);
        assert_eq!(admitted(&mut paddings, 1000, PEER), 1);
        answer(&mut paddings, 1080, 1000);
        assert_eq!(admitted(&mut paddings, 2000, PEER), 3);
        answer(&mut paddings, 2005, 2000);
        assert_eq!(admitted(&mut paddings, 3000, PEER), 12);
    }

    #[test]
    fn a_silent_peer_gets_one_padding_at_a_time_until_the_probes_end() {
        let mut paddings = Paddings::default();
        admitted(&mut paddings, 0, PEER);
        assert_eq!(admitted(&mut paddings, 600, PEER), 0);
        assert!((1..10).all(|round| admitted(&mut paddings, round * 4000, PEER) == 1));
        assert_eq!(admitted(&mut paddings, 60_000, PEER), 12);
    }
}
