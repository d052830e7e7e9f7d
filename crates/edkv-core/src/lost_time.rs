//! Whether this machine has lost time, by the clocks of its peers.
//!
//! A snapshot with memory takes the process, its disk and its freshness marker back together. The boot clock goes back too,
//! and the other machines' clocks do not. So the two ends of each handshake show each other their boot clocks, before any
//! Raft message. A node whose clock has fallen behind since the last exchange starts again as after a reboot. Unlike a
//! [witness](crate::witnesses), the peer need not have heard of anything that the node has forgotten.
//!
//! Each comparison sets the least time that has passed on one clock against the most that has passed on the other. So no
//! delay, partition or pause of a process looks like lost time. A node that has rebooted cannot tell how long it was down,
//! so it counts only the time since its start.
//!
//! A clock that jumps ahead would make every other clock seem to have lost time. So each node reads its own clock several times a
//! second. A long gap between two readings is a *leap*: a jump of the clock, or a pause of the process. A leap counts in the node's
//! own defence, and is no evidence against its peers.
//!
//! A clock that runs fast has the same effect after a long partition. But a restore is one step, and a fast clock gains in every
//! interval. So each exchange also measures the rates of the two clocks, and later comparisons allow for those.

use std::collections::BTreeMap;
use std::io;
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
/// Beyond what has been measured, a clock may run slow by so many thousandths.
const UNMEASURED_SLOWNESS: u32 = 10;
/// The most thousandths by which a lease lets one clock be slower than another.
const GREATEST_SLOWNESS: u32 = 100;
/// The error in the time between two readings.
const ROUNDING: Duration = Duration::from_millis(2);
/// A repeated exchange is saved once in this time.
const SAVE_EVERY: Duration = Duration::from_secs(60);

/// How often the host must call [`PeerClocks::watch`].
pub const WATCH_EVERY: Duration = Duration::from_millis(100);
/// A longer gap between two readings is a leap. A jump that a shorter one hides is within [`TOLERATED_LOSS`].
const LONGEST_GAP: Duration = Duration::from_millis(400);

/// When a node first repeats its exchanges. In this time, no clock that a lease tolerates drifts by half a second, so even
/// such a clock's rate is measured before it can stop anybody.
pub const FIRST_COMPARISON: Duration = TOLERATED_LOSS.saturating_mul(8);

/// How often a node with so many `peers` repeats its exchanges after that. The longer times keep a large cluster's handshakes few.
pub fn compare_every(peers: usize) -> Duration {
    Duration::from_secs(peers as u64 / 4).clamp(FIRST_COMPARISON, SAVE_EVERY)
}

/// A reading of a node's boot clock. An incarnation never outlasts a boot, so it has only one such clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Reading {
    incarnation: u64,
    time: Time,
    /// The sum of the clock's leaps so far. A crash may forget the last few.
    #[serde(default)]
    leaps: Duration,
}

/// What a node tells a peer in a handshake.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShownClock {
    own: Reading,
    /// The least that the peer's clock should show by now.
    expected: Option<Reading>,
}

/// A peer's reading, which was taken between two times on this node's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Exchange {
    /// `None` if an earlier incarnation made the exchange, by another clock.
    began: Option<Time>,
    theirs: Reading,
    ended: Time,
    /// The sum of this node's leaps at `ended`.
    #[serde(default)]
    leaps: Duration,
    #[serde(default)]
    rates: Rates,
}

/// By how many thousandths each of two clocks has been seen to run slower than the other. This outlasts a reboot, as hardware does.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Rates {
    own_slowness: u32,
    their_slowness: u32,
}

/// The least and the most time that has passed on one clock, between the peer's readings in two exchanges.
#[derive(Clone, Copy)]
struct Span {
    least: Duration,
    most: Duration,
}

/// The contents of [`FILE`].
#[derive(Default, Serialize, Deserialize)]
struct Exchanges {
    /// This node's, whose clock the exchanges go by.
    incarnation: u64,
    /// The latest with each peer, by node number.
    with: BTreeMap<u32, Exchange>,
    /// On disk, those of an earlier incarnation are kept apart, since an older build cannot read them.
    #[serde(default)]
    inherited: BTreeMap<u32, Exchange>,
    /// The sum of this node's leaps.
    #[serde(default)]
    leaps: Duration,
}

/// This node's comparisons of its boot clock with those of its peers.
pub struct PeerClocks(Mutex<State>);

struct State {
    exchanges: Exchanges,
    /// The latest reading of this node's clock.
    watched_at: Time,
    is_unsaved: bool,
    loss: Option<(NodeId, Duration)>,
}

impl State {
    /// Takes in a reading of this node's clock, and returns the latest.
    fn watch(&mut self, now: Time) -> Reading {
        let gap = now - self.watched_at;
        if gap > LONGEST_GAP {
            self.exchanges.leaps += gap;
            self.is_unsaved = true;
        }
        self.watched_at = self.watched_at.max(now);
        Reading { incarnation: self.exchanges.incarnation, time: self.watched_at, leaps: self.exchanges.leaps }
    }
}

impl Exchange {
    /// The least that the peer's clock shows when this node's reads `own`.
    fn expected_at(self, own: Reading) -> Reading {
        self.theirs.after(own.watched_since(self.ended, self.leaps), self.rates.their_slowness)
    }

    /// The rates as of the `next` exchange. They change only as far as the two exchanges prove, so no delay affects them.
    fn rates_at(self, next: Self, own: Reading) -> Rates {
        let is_same_boot = self.theirs.incarnation == next.theirs.incarnation;
        let Some((began, next_began)) = self.began.zip(next.began).filter(|_| is_same_boot) else { return self.rates };
        let least = Reading { time: next_began, ..own }.watched_since(self.ended, self.leaps);
        let own = Span::new(least, next.ended - began);
        let Reading { time, leaps, .. } = self.theirs;
        let theirs = Span::new(next.theirs.watched_since(time, leaps), next.theirs.time - time);
        Rates {
            own_slowness: own.slowness_beside(theirs, self.rates.own_slowness),
            their_slowness: theirs.slowness_beside(own, self.rates.their_slowness),
        }
    }
}

impl Span {
    fn new(least: Duration, most: Duration) -> Self {
        Self { least: least.saturating_sub(ROUNDING), most: most + ROUNDING }
    }

    /// The slowness of this clock that is nearest to the `known` one, of those that both spans allow.
    fn slowness_beside(self, other: Self, known: u32) -> u32 {
        let slowness = |passed: Duration, beside: Duration| {
            (beside.saturating_sub(passed).as_nanos() * 1000).checked_div(beside.as_nanos()).unwrap_or(0) as u32
        };
        known.min(slowness(self.least, other.most)).max(slowness(self.most, other.least)).min(GREATEST_SLOWNESS)
    }
}

impl Reading {
    /// The least that this clock shows once `passed` has passed on another, beside which it has this `slowness`.
    fn after(self, passed: Duration, slowness: u32) -> Self {
        Self { time: self.time + passed.saturating_sub(passed / 1000 * (slowness + UNMEASURED_SLOWNESS)), ..self }
    }

    /// The time that has surely passed since this clock read `time`, after `leaps`.
    fn watched_since(self, time: Time, leaps: Duration) -> Duration {
        (self.time - time).saturating_sub(self.leaps.saturating_sub(leaps))
    }

    fn lag_behind(self, expected: Option<Self>) -> Duration {
        expected.filter(|it| it.incarnation == self.incarnation).map_or(Duration::ZERO, |it| it.time - self.time)
    }
}

impl PeerClocks {
    /// Takes up what is saved on `disk`. Of another incarnation's exchanges, this one knows only that they ended by `now`.
    pub fn load(disk: &dyn Disk, incarnation: u64, now: Time) -> io::Result<Self> {
        let saved = load_hint_despite_bad_sector::<Exchanges>(disk, FILE)?;
        let mut exchanges = saved.unwrap_or(Exchanges { incarnation, ..Exchanges::default() });
        exchanges.with.append(&mut exchanges.inherited);
        let has_rebooted = std::mem::replace(&mut exchanges.incarnation, incarnation) != incarnation;
        if has_rebooted {
            exchanges.leaps = Duration::ZERO;
            exchanges.with.values_mut().for_each(|it| (it.began, it.ended, it.leaps) = (None, now, Duration::ZERO));
        }
        Ok(Self(Mutex::new(State { exchanges, watched_at: now, is_unsaved: has_rebooted, loss: None })))
    }

    /// Takes in a reading of this node's clock. Call this [often](WATCH_EVERY).
    pub fn watch(&self, now: Time) {
        self.0.lock().watch(now);
    }

    /// What to tell `peer` at `now`.
    pub fn show(&self, peer: NodeId, now: Time) -> ShownClock {
        let state = &mut *self.0.lock();
        let own = state.watch(now);
        ShownClock { own, expected: state.exchanges.with.get(&peer.0).map(|last| last.expected_at(own)) }
    }

    /// Judges what `peer` has shown between `began` and `ended`. Returns false if this machine has lost time, by this
    /// peer's clock or an earlier one's. The connection must then not be used.
    pub fn hear(&self, peer: NodeId, shown: ShownClock, began: Time, ended: Time) -> bool {
        let state = &mut *self.0.lock();
        let own = state.watch(ended);
        let State { exchanges: Exchanges { with, .. }, is_unsaved, loss, .. } = state;
        let own_at = |time| Reading { time, ..own };
        let previous = with.get(&peer.0).copied();
        let last = previous.filter(|last| last.theirs.incarnation == shown.own.incarnation);
        // The peer may have forgotten the last exchange in a crash, and this node may have forgotten it in the restore.
        let passed_since = |last: Reading| shown.own.watched_since(last.time, last.leaps);
        let by_own_record =
            last.and_then(|it| Some(own_at(it.began?).after(passed_since(it.theirs), it.rates.own_slowness)));
        let lost = own_at(ended).lag_behind(by_own_record).max(own_at(ended).lag_behind(shown.expected));
        if lost > TOLERATED_LOSS {
            loss.get_or_insert((peer, lost));
        }
        // An exchange that shows either end's loss is kept, in case that end dies before it has acted.
        let their_lag = shown.own.lag_behind(last.map(|last| last.expected_at(own_at(began))));
        if loss.is_none() && their_lag <= TOLERATED_LOSS {
            let known = previous.map_or(Rates::default(), |it| it.rates);
            let next =
                Exchange { began: Some(began), theirs: shown.own, ended: own.time, leaps: own.leaps, rates: known };
            let rates = previous.map_or(known, |it| it.rates_at(next, own));
            with.insert(peer.0, Exchange { rates, ..next });
            *is_unsaved |= rates != known;
            let period = |time: Time| (time - Time::ZERO).as_secs() / SAVE_EVERY.as_secs();
            *is_unsaved |= last.is_none_or(|last| last.began.is_none() || period(last.ended) != period(ended));
        }
        loss.is_none()
    }

    /// The incarnation that `peer` has last shown.
    pub fn incarnation_of(&self, peer: NodeId) -> Option<u64> {
        self.0.lock().exchanges.with.get(&peer.0).map(|it| it.theirs.incarnation)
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
            std::mem::take(is_unsaved).then(|| {
                let (inherited, with) = exchanges.with.clone().into_iter().partition(|(_, it)| it.began.is_none());
                Exchanges { with, inherited, ..*exchanges }
            })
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
        PeerClocks::load(&MemDisk::new(), incarnation, Time::ZERO).unwrap()
    }

    fn saved(node: &PeerClocks) -> MemDisk {
        let file = "name='t'\nshards=1\nreplicas=1\n[[node]]\nid='a0'\nzone='a'\nclient='a0:1'\npeer='a0:2'\n";
        let disk = MemDisk::new();
        node.save(&disk, &Placement::initial(&file.parse().unwrap())).unwrap();
        disk
    }

    /// `node`, once it has started again as `incarnation`, at these milliseconds of its new clock.
    fn rebooted(node: &PeerClocks, incarnation: u64, at: u64) -> PeerClocks {
        PeerClocks::load(&saved(node), incarnation, ms(at)).unwrap()
    }

    fn ms(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    /// Lets `node` run until `time` with no leap.
    fn run(node: &PeerClocks, time: Time) -> &PeerClocks {
        node.0.lock().watched_at = time;
        node
    }

    /// Lets `node` watch its clock for this range of milliseconds, as its host does.
    fn watch(node: &PeerClocks, millis: std::ops::RangeInclusive<u64>) {
        millis.step_by(WATCH_EVERY.as_millis() as usize).for_each(|it| node.watch(ms(it)));
    }

    /// Lets both ends run until these milliseconds of their clocks, and then [shake hands](greet).
    fn meet((b, at_b): (&PeerClocks, u64), (c, at_c): (&PeerClocks, u64)) -> [bool; 2] {
        greet((run(b, ms(at_b)), at_b), (run(c, ms(at_c)), at_c))
    }

    /// A handshake that takes no time, at these milliseconds of each clock. Returns whether each end may go on.
    fn greet((b, at_b): (&PeerClocks, u64), (c, at_c): (&PeerClocks, u64)) -> [bool; 2] {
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

    /// Two nodes that have met at 0 and 4 s, of which the second has a clock that is so many thousandths fast.
    fn beside_a_fast_clock(gain: u64) -> [PeerClocks; 2] {
        let [b, c] = [node(0), node(1)];
        [0, 4].into_iter().for_each(|secs| assert_eq!(meet((&b, secs * 1000), (&c, secs * (1000 + gain))), [true; 2]));
        [b, c]
    }

    #[test]
    fn a_fast_clock_stops_nobody_after_any_time_apart() {
        for (gain, secs) in [15, 30, 100].into_iter().flat_map(|it| [(it, 64), (it, 3600), (it, 1 << 24)]) {
            for restarted in [None, Some(0), Some(1)] {
                let (mut nodes, at) = (beside_a_fast_clock(gain), [secs * 1000, secs * (1000 + gain)]);
                restarted.inspect(|&it| nodes[it] = rebooted(&nodes[it], it as u64, at[it]));
                assert_eq!(meet((&nodes[0], at[0]), (&nodes[1], at[1])), [true; 2], "{gain} in 1000, for {secs} s");
            }
        }
    }

    #[test]
    fn a_fast_clock_stops_nobody_after_a_reboot_or_a_slow_handshake() {
        let [b, c] = beside_a_fast_clock(100);
        let c = rebooted(&c, 2, 0);
        assert_eq!(meet((&b, 10_000), (&c, 0)), [true; 2]);
        assert!(run(&b, ms(16_000)).hear(PEER, run(&c, ms(4400)).show(PEER, ms(4400)), ms(12_000), ms(16_000)));
        assert_eq!(meet((&b, 1_010_000), (&c, 1_100_000)), [true; 2]);
    }

    #[test]
    #[should_panic(expected = "known issue: a sound node stops")]
    fn a_clock_that_speeds_up_in_a_partition_stops_nobody() {
        let [b, c] = beside_a_fast_clock(0);
        assert_eq!(meet((&b, 104_000), (&c, 107_000)), [true; 2], "known issue: a sound node stops");
    }

    #[test]
    fn a_fast_clock_still_shows_a_restore() {
        let [b, c] = beside_a_fast_clock(100);
        assert_eq!(meet((&b, 102_000), (&c, 114_400)), [false, true]);
    }

    #[test]
    fn a_small_loss_passes_for_a_slow_clock_only_until_the_next_exchange() {
        let [b, c] = beside_a_fast_clock(100);
        assert_eq!(meet((&b, 8_000), (&c, 8_400)), [true; 2]);
        assert_eq!(meet((&b, 106_000), (&c, 108_400)), [false, true]);
    }

    #[test]
    fn a_peer_whose_boot_clock_jumps_ahead_stops_nobody() {
        let (b, c) = (node(1), node(2));
        meet((&b, 5_000), (&c, 5_000));
        [&b, &c].into_iter().for_each(|node| watch(node, 5_000..=9_000));
        assert_eq!(greet((&b, 9_000), (&c, 11_000)), [true; 2], "a sound node stops");
    }

    #[test]
    fn no_jump_stops_a_peer_although_either_end_restarts_before_they_meet() {
        for (jump, restarted) in [100, 450, 600, 2_000, 1 << 30].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
            let (mut nodes, at) = ([node(0), node(1)], [9_000, 9_000 + jump]);
            meet((&nodes[0], 5_000), (&nodes[1], 5_000));
            watch(&nodes[0], 5_000..=at[0]);
            [5_000..=7_000, 7_000 + jump..=at[1]].into_iter().for_each(|it| watch(&nodes[1], it));
            nodes[restarted] =
                PeerClocks::load(&saved(&nodes[restarted]), restarted as u64, ms(at[restarted])).unwrap();
            assert_eq!(greet((&nodes[0], at[0]), (&nodes[1], at[1])), [true; 2], "a jump of {jump} ms");
        }
    }

    #[test]
    fn the_time_before_and_after_a_leap_still_shows_a_restore() {
        let (b, c) = (node(1), node(2));
        meet((&b, 5_000), (&c, 5_000));
        [5_000..=6_000, 60_000..=61_000].into_iter().for_each(|it| watch(&c, it));
        assert_eq!(greet((run(&b, ms(6_000)), 6_000), (&c, 61_000)), [false, true]);
    }

    #[test]
    fn a_paused_node_has_lost_no_time() {
        let (b, c) = (node(1), node(2));
        meet((&b, 5_000), (&c, 5_000));
        watch(&c, 5_000..=60_000);
        assert_eq!(greet((&b, 60_000), (&c, 60_000)), [true; 2]);
    }

    #[test]
    fn two_machines_of_three_that_were_restored_together_do_not_clear_each_other() {
        let nodes = [0, 1, 2].map(node);
        let hear = |peer: u32, own, theirs| {
            let shown = run(&nodes[peer as usize], ms(theirs)).show(NodeId(0), ms(theirs));
            run(&nodes[0], ms(own)).hear(NodeId(peer), shown, ms(own), ms(own))
        };
        assert!(hear(1, 5_000, 5_000) && hear(2, 5_000, 5_000));
        assert!(hear(1, 9_000, 9_000) && !hear(2, 9_000, 69_000));
        assert!(nodes[0].loss().is_some() && !hear(1, 9_000, 9_000));
    }

    #[test]
    fn a_reboot_of_either_end_is_no_lost_time() {
        for at in [0, 1 << 30] {
            let (b, c) = (node(1), node(2));
            meet((&b, 50_000), (&c, 90_000));
            assert_eq!(meet((&rebooted(&b, 3, at), at), (&c, 100_000)), [true; 2]);
        }
    }

    #[test]
    fn a_reboot_saves_nothing_that_an_older_build_cannot_read() {
        let (b, c) = (node(1), node(2));
        meet((&b, 50_000), (&c, 90_000));
        let disk = saved(&rebooted(&c, 3, 0));
        let file = load_hint_despite_bad_sector::<Exchanges>(&disk, FILE).unwrap().unwrap();
        assert!(file.with.values().all(|it| it.began.is_some()));
        let c = PeerClocks::load(&disk, 3, ms(5000)).unwrap();
        assert_eq!(meet((&b, 59_000), (&c, 10_000)), [false, true]);
    }

    #[test]
    fn a_peer_that_has_rebooted_counts_the_time_since_its_start() {
        for started_at in [0, 1 << 30] {
            for (at_b, is_current) in [(59_000, false), (60_000, true), (1 << 40, true)] {
                let (b, c) = (node(1), node(2));
                meet((&b, 50_000), (&c, 90_000));
                let c = rebooted(&c, 3, started_at);
                assert_eq!(meet((&b, at_b), (&c, started_at + 10_000)), [is_current, true]);
            }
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
            let (began, told, ended) = (read(*own_rate), read(*rate), read(*own_rate));
            assert!(run(hearer, ended).hear(PEER, run(teller, told).show(PEER, told), began, ended));
        }
    }
}
