//! Whether this machine has lost time, by the clocks of its peers.
//!
//! A snapshot with memory takes the process, its disk and its freshness marker back together. The boot clock goes back too,
//! and the other machines' clocks do not. So the two ends of each handshake show each other their boot clocks, before any
//! Raft message. A node whose clock has fallen behind since the last exchange starts again as after a reboot. Unlike a
//! [witness](crate::witnesses), the peer need not have heard of anything that the node has forgotten.
//!
//! Each comparison sets the least time that has passed on one clock against the most that has passed on the other. So no
//! delay, partition or pause of a process looks like lost time.
//!
//! A peer's clock that has jumped ahead does look like it. So the node first *appeals* to its other peers, and goes on if
//! it has kept pace with a majority of each of its groups. No minority of restored machines can give it that.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_cluster::Placement;
use edkv_log::Disk;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::bootstrap::{load_hint_despite_bad_sector, save_hint};

const FILE: &str = "clocks";
/// A live migration may lose this much.
const TOLERATED_LOSS: Duration = Duration::from_millis(500);
/// A clock may also run slow by one part in so many.
const DRIFT_PARTS: u32 = 100;
/// A repeated exchange is saved once in this time.
const SAVE_EVERY: Duration = Duration::from_secs(60);

/// How often a node with so many `peers` repeats its exchanges. In the least of these times, no clock that a lease
/// tolerates drifts by half a second. The longer ones keep a large cluster's handshakes few.
pub fn compare_every(peers: usize) -> Duration {
    Duration::from_secs(peers as u64 / 4).clamp(TOLERATED_LOSS * 8, SAVE_EVERY)
}

/// A reading of a node's boot clock. An incarnation never outlasts a boot, so it has only one such clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Reading {
    incarnation: u64,
    time: Time,
}

/// What a node tells a peer in a handshake.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShownClock {
    own: Reading,
    /// The least that the peer's clock should show by now.
    expected: Option<Reading>,
    /// Whether the peer must forget the last exchange, because it has lost an appeal.
    #[serde(default)]
    is_overruled: bool,
}

/// A peer's reading, which was taken between two times on this node's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Exchange {
    began: Time,
    theirs: Reading,
    ended: Time,
}

/// The contents of [`FILE`].
#[derive(Clone, Serialize, Deserialize)]
struct Exchanges {
    /// This node's. Another incarnation's exchanges may be by another clock.
    incarnation: u64,
    /// The latest with each peer, by node number.
    with: BTreeMap<u32, Exchange>,
}

/// This node's comparisons of its boot clock with those of its peers.
pub struct PeerClocks(Mutex<State>);

struct State {
    exchanges: Exchanges,
    is_unsaved: bool,
    loss: Option<(NodeId, Duration)>,
    appeals: Appeals,
}

/// All times are by this node's clock, and peers go by their numbers.
#[derive(Default)]
struct Appeals {
    /// Over which times this node has kept pace with each peer.
    in_pace: BTreeMap<u32, Range<Time>>,
    /// A loss that one peer's clock shows, and between which times.
    open: Option<((NodeId, Duration), Range<Time>)>,
    /// The peers that have lost an appeal, and may still expect too much.
    overruled: BTreeSet<u32>,
}

impl Appeals {
    /// This allows for no drift, which after a long gap could hide the loss that another peer sees.
    fn note_pace(&mut self, peer: u32, last: Option<Exchange>, new: Exchange) {
        let earlier = self.in_pace.remove(&peer);
        let has_kept_pace =
            |it: &Exchange| new.theirs.time - it.theirs.time <= new.ended - it.began + TOLERATED_LOSS / 2;
        if let Some(last) = last.filter(has_kept_pace) {
            let Range { start, end } = earlier.unwrap_or(last.ended..new.began);
            self.in_pace.insert(peer, start..end.max(new.began));
        }
    }
}

impl Reading {
    /// The least that this clock shows once `passed` has passed on another.
    fn after(self, passed: Duration) -> Self {
        Self { time: self.time + (passed - passed / DRIFT_PARTS), ..self }
    }

    fn lag_behind(self, expected: Option<Self>) -> Duration {
        expected.filter(|it| it.incarnation == self.incarnation).map_or(Duration::ZERO, |it| it.time - self.time)
    }
}

impl PeerClocks {
    /// Takes up what this `incarnation` has saved on `disk`.
    pub fn load(disk: &dyn Disk, incarnation: u64) -> io::Result<Self> {
        let saved = load_hint_despite_bad_sector::<Exchanges>(disk, FILE)?.filter(|it| it.incarnation == incarnation);
        let exchanges = saved.unwrap_or(Exchanges { incarnation, with: BTreeMap::new() });
        Ok(Self(Mutex::new(State { exchanges, is_unsaved: false, loss: None, appeals: Appeals::default() })))
    }

    /// What to tell `peer` at `now`.
    pub fn show(&self, peer: NodeId, now: Time) -> ShownClock {
        let State { exchanges: Exchanges { incarnation, with }, appeals, .. } = &*self.0.lock();
        let expected = with.get(&peer.0).map(|last| last.theirs.after(now - last.ended));
        let is_overruled = appeals.overruled.contains(&peer.0);
        ShownClock { own: Reading { incarnation: *incarnation, time: now }, expected, is_overruled }
    }

    /// Judges what `peer` has shown between `began` and `ended`. Returns false if this machine has lost time or
    /// [is appealing](Self::is_appealing), by this peer's clock or an earlier one's. The connection must then not be used.
    pub fn hear(&self, peer: NodeId, shown: ShownClock, began: Time, ended: Time) -> bool {
        let State { exchanges: Exchanges { incarnation, with }, is_unsaved, loss, appeals } = &mut *self.0.lock();
        let own_at = |time| Reading { incarnation: *incarnation, time };
        let counts = |last: &Exchange| last.theirs.incarnation == shown.own.incarnation && !shown.is_overruled;
        let (last, new) = (with.get(&peer.0).copied().filter(counts), Exchange { began, theirs: shown.own, ended });
        appeals.note_pace(peer.0, last, new);
        if own_at(ended).lag_behind(shown.expected) <= TOLERATED_LOSS {
            appeals.overruled.remove(&peer.0);
        }
        // The peer may have forgotten the last exchange in a crash, and this node may have forgotten it in the restore.
        let by_own_record = last.map(|last| own_at(last.began).after(shown.own.time - last.theirs.time));
        let by_their_record = shown.expected.filter(|_| !appeals.overruled.contains(&peer.0));
        let lost = own_at(ended).lag_behind(by_own_record).max(own_at(ended).lag_behind(by_their_record));
        if lost > TOLERATED_LOSS {
            match last.filter(|_| appeals.open.as_ref().is_none_or(|((accuser, _), _)| *accuser == peer)) {
                Some(last) => _ = appeals.open.get_or_insert(((peer, lost), last.ended..ended)),
                None => _ = loss.get_or_insert((peer, lost)),
            }
        }
        let may_go_on = loss.is_none() && appeals.open.is_none();
        // An exchange that shows either end's loss is kept, in case that end dies before it has acted.
        let their_lag = shown.own.lag_behind(last.map(|last| last.theirs.after(began - last.ended)));
        if may_go_on && their_lag <= TOLERATED_LOSS {
            with.insert(peer.0, new);
            let period = |time: Time| (time - Time::ZERO).as_secs() / SAVE_EVERY.as_secs();
            *is_unsaved |= last.is_none_or(|last| period(last.ended) != period(ended));
        }
        may_go_on
    }

    /// Whether one peer's clock shows a loss. The host must then try a new handshake with each peer, and
    /// [end the appeal](Self::end_appeal).
    pub fn is_appealing(&self) -> bool {
        self.0.lock().appeals.open.is_some()
    }

    /// Makes the appeal a [loss](Self::loss), unless node `me` has kept pace with some peer, and with most of the members
    /// of each of its `groups`.
    pub fn end_appeal(&self, me: NodeId, mut groups: impl Iterator<Item = Vec<u32>>) {
        let State { exchanges, is_unsaved, loss, appeals } = &mut *self.0.lock();
        let Some(((peer, lost), span)) = appeals.open.take() else { return };
        let vouches = |it: &u32| appeals.in_pace.get(it).is_some_and(|it| it.start <= span.start && span.end <= it.end);
        let has_majority =
            |group: Vec<u32>| 2 * group.iter().filter(|&it| *it == me.0 || vouches(it)).count() > group.len();
        if appeals.in_pace.keys().any(vouches) && groups.all(has_majority) {
            appeals.overruled.insert(peer.0);
            *is_unsaved |= exchanges.with.remove(&peer.0).is_some();
        } else {
            loss.get_or_insert((peer, lost));
        }
    }

    /// The first peer by whose clock this machine has lost time, and how much. The host must then
    /// [close](edkv_log::Standing::close_in_doubt) the log, and start again.
    pub fn loss(&self) -> Option<(NodeId, Duration)> {
        self.0.lock().loss
    }

    /// Saves any new exchanges with the members of `placement`. Call this every few seconds, and at a clean stop.
    pub fn save(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        let unsaved = {
            let State { exchanges, is_unsaved, .. } = &mut *self.0.lock();
            exchanges.with.retain(|&number, _| placement.node(number).is_some());
            std::mem::take(is_unsaved).then(|| exchanges.clone())
        };
        let saved = unsaved.map_or(Ok(()), |exchanges| save_hint(disk, FILE, placement, &exchanges));
        saved.inspect_err(|_| self.0.lock().is_unsaved = true)
    }
}

#[cfg(test)]
mod tests {
    use edkv_log::MemDisk;

    use super::*;

    const PEER: NodeId = NodeId(0);

    fn node(incarnation: u64) -> PeerClocks {
        PeerClocks::load(&MemDisk::new(), incarnation).unwrap()
    }

    fn ms(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    /// A handshake that takes no time, at these milliseconds of each clock. Returns whether each end may go on.
    fn meet((b, at_b): (&PeerClocks, u64), (c, at_c): (&PeerClocks, u64)) -> [bool; 2] {
        let first = b.hear(PEER, c.show(PEER, ms(at_c)), ms(at_b), ms(at_b));
        [first, c.hear(PEER, b.show(PEER, ms(at_b)), ms(at_c), ms(at_c))]
    }

    #[test]
    fn a_node_that_has_lost_time_stops_if_either_end_remembers_their_last_exchange() {
        for forgetful in [None, Some(0), Some(1)] {
            let mut nodes = [node(0), node(1)];
            meet((&nodes[0], 5_000), (&nodes[1], 90_000));
            forgetful.inspect(|&it| nodes[it] = node(it as u64));
            let [b, c] = &nodes;
            assert_eq!(meet((c, 100_000), (b, 14_000)), [true, false]);
            b.end_appeal(NodeId(1), [vec![0, 1, 2]].into_iter());
            assert_eq!(b.loss(), Some((PEER, Duration::from_millis(900))));
            assert_eq!(meet((b, 14_000), (&node(9), 0)), [false, true]);
        }
    }

    #[test]
    #[should_panic(expected = "known issue: a quick restore passes for current")]
    fn a_restore_that_loses_little_time_is_noticed() {
        let (b, c) = (node(1), node(2));
        meet((&b, 5_000), (&c, 5_000));
        assert_eq!(meet((&b, 7_600), (&c, 8_000)), [false, true], "known issue: a quick restore passes for current");
    }

    #[test]
    fn a_connected_peer_whose_clock_is_a_tenth_fast_stops_nobody() {
        let (b, c, step) = (node(1), node(2), compare_every(16).as_millis() as u64);
        assert!((0..100).all(|round| meet((&b, round * step), (&c, round * step * 11 / 10)) == [true; 2]));
    }

    /// A handshake of node 0 with node `peer`, like [`meet`].
    fn dial(nodes: &[PeerClocks], own_ms: u64, peer: u32, their_ms: u64) -> [bool; 2] {
        let (other, own, theirs) = (&nodes[peer as usize], ms(own_ms), ms(their_ms));
        let first = nodes[0].hear(NodeId(peer), other.show(NodeId(0), theirs), own, own);
        [first, first && other.hear(NodeId(0), nodes[0].show(NodeId(peer), own), theirs, theirs)]
    }

    /// Node 1 shows node 0 a loss of two seconds. Each of the `others` met node 0 at the first time, and shows the second.
    fn after_an_appeal(group: &[u32], others: &[(u64, u64)]) -> Vec<PeerClocks> {
        let nodes = Vec::from_iter((0..5).map(node));
        dial(&nodes, 500_000, 1, 500_000);
        (2..).zip(others).for_each(|(peer, &(first, _))| _ = dial(&nodes, first, peer, first));
        assert!(!dial(&nodes, 504_000, 1, 506_000)[0] && nodes[0].is_appealing());
        assert!((2..).zip(others).all(|(peer, &(_, shown))| !dial(&nodes, 504_000, peer, shown)[0]));
        nodes[0].end_appeal(NodeId(0), [group.to_vec()].into_iter());
        nodes
    }

    #[test]
    fn a_peer_whose_boot_clock_jumps_ahead_stops_nobody() {
        let nodes = after_an_appeal(&[0, 1, 2], &[(500_000, 504_000)]);
        assert_eq!(nodes[0].loss(), None);
        assert!([505_000, 506_000, 507_000].into_iter().all(|at| dial(&nodes, at, 1, at + 2_000) == [true; 2]));
        assert!(!dial(&nodes, 508_000, 1, 511_000)[0], "the peer can show no later loss");
    }

    #[test]
    #[should_panic(expected = "known issue: a sound node stops")]
    fn a_clock_that_jumps_before_the_other_peers_are_met_stops_nobody() {
        let nodes = after_an_appeal(&[0, 1, 2], &[(501_000, 504_000)]);
        assert_eq!(nodes[0].loss(), None, "known issue: a sound node stops");
    }

    #[test]
    fn no_minority_and_no_peer_that_missed_the_loss_wins_an_appeal() {
        let is_lost = |group: &[u32], others: &[_]| after_an_appeal(group, others)[0].loss().is_some();
        assert!(is_lost(&[0, 1, 2], &[]) && is_lost(&[0], &[]));
        assert!(is_lost(&[0, 1, 2, 3, 4], &[(500_000, 504_000)]) && is_lost(&[0, 1, 3], &[(500_000, 504_000)]));
        assert!(is_lost(&[0, 1, 2], &[(503_000, 504_000)]), "it was first met after the restore");
        assert!(is_lost(&[0, 1, 2], &[(0, 506_000)]), "its allowance for drift hides the loss");
    }

    #[test]
    fn a_reboot_of_either_end_is_no_lost_time() {
        for at in [0, 1 << 30] {
            let (b, c) = (node(1), node(2));
            meet((&b, 50_000), (&c, 90_000));
            assert_eq!(meet((&node(3), at), (&c, 100_000)), [true; 2]);
        }
    }

    #[test]
    fn no_delay_or_small_drift_passes_for_lost_time() {
        let (mut rng, mut nodes, mut now) = (fastrand::Rng::with_seed(1), [(node(1), 991), (node(2), 1000)], 0);
        for _ in 0..10_000 {
            rng.shuffle(&mut nodes);
            let mut read = |rate: u64| {
                now += rng.u64(..100_000_000) >> rng.u32(..30);
                ms(now * rate / 1000)
            };
            let [(hearer, own_rate), (teller, rate)] = &nodes;
            let (began, shown) = (read(*own_rate), teller.show(PEER, read(*rate)));
            assert!(hearer.hear(PEER, shown, began, read(*own_rate)));
        }
    }
}
