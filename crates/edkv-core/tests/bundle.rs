//! A bundle over model connections, which pass their window in each round trip.

use std::collections::VecDeque;
use std::time::Duration;

use ed_raft::Time;
use edkv_core::bundle::{Exposure, MAX_AHEAD, MAX_STRANDS, Position, Reassembly, Segment, Spreader, Window};
use fastrand::Rng;

const ROUND_TRIP_MS: u64 = 8;
const PACKET_BYTES: usize = 100;

fn at(ms: u64) -> Time {
    Time::ZERO + Duration::from_millis(ms)
}

#[derive(Default)]
struct Connection {
    packets: u64,
    /// Each acknowledgement widens the window by a packet, up to this.
    widens_to: u64,
    losses: u64,
    /// How long each packet waits on the path.
    queue_ms: u64,
    /// Nothing arrives before this time.
    silent_until: u64,
    unsent: VecDeque<u8>,
    /// Each packet, and when it will have arrived and been acknowledged.
    flying: VecDeque<(u64, Vec<u8>)>,
    acknowledged: u64,
    quiet_ms: u64,
    unread: Vec<u8>,
    position: Position,
}

impl Connection {
    fn window(&self) -> Window {
        let round_trip = Duration::from_millis(ROUND_TRIP_MS);
        Window {
            packets: self.packets,
            in_flight: self.flying.len() as u64,
            packet_bytes: PACKET_BYTES as u64,
            unsent: self.unsent.len() as u64,
            acknowledged: self.acknowledged,
            quiet_for: Duration::from_millis(self.quiet_ms),
            outstanding: (self.unsent.len() + self.flying.iter().map(|it| it.1.len()).sum::<usize>()) as u64,
            retransmissions: self.losses,
            round_trip: round_trip + Duration::from_millis(self.queue_ms),
            least_round_trip: round_trip,
            ..Window::default()
        }
    }

    fn step(&mut self, ms: u64) {
        self.quiet_ms += 1;
        while let Some((_, packet)) = self.flying.pop_front_if(|it| it.0.max(self.silent_until) <= ms) {
            self.acknowledged += packet.len() as u64;
            self.quiet_ms = 0;
            self.packets += u64::from(self.packets < self.widens_to);
            self.unread.extend(packet);
        }
        while !self.unsent.is_empty() && (self.flying.len() as u64) < self.packets {
            let packet = self.unsent.drain(..PACKET_BYTES.min(self.unsent.len())).collect();
            self.flying.push_back((ms + ROUND_TRIP_MS + self.queue_ms, packet));
        }
    }
}

struct Model {
    rng: Rng,
    ms: u64,
    /// The window of a new connection, and (below) what that may widen to.
    packets: u64,
    widens_to: u64,
    spreader: Spreader,
    due: Time,
    connections: Vec<Connection>,
    reassembly: Reassembly,
    sent: Vec<u8>,
    received: Vec<u8>,
    written: usize,
    /// When each push was made that has yet to arrive, and where it ends.
    pushes: VecDeque<(u64, usize)>,
    longest_ms: u64,
}

impl Model {
    fn new(seed: u64, packets: u64) -> Self {
        Self {
            rng: Rng::with_seed(seed),
            ms: 0,
            packets,
            widens_to: 0,
            spreader: Spreader::new(at(0)),
            due: Time::NEVER,
            connections: vec![Connection { packets, ..Connection::default() }],
            reassembly: Reassembly::default(),
            sent: Vec::new(),
            received: Vec::new(),
            written: 0,
            pushes: VecDeque::new(),
            longest_ms: 0,
        }
    }

    /// Runs for so many milliseconds, and pushes `bytes` in each.
    fn run(&mut self, ms: u64, bytes: usize) {
        for _ in 0..ms {
            self.ms += 1;
            let now = at(self.ms);
            if bytes > 0 {
                let pushed = Vec::from_iter((0..bytes).map(|_| self.rng.u8(..)));
                self.sent.extend(&pushed);
                self.pushes.push_back((self.ms, self.sent.len()));
                self.spreader.push(now, pushed.into());
            }
            if bytes > 0 || self.due <= now {
                self.spread(now);
            }
            self.connections.iter_mut().for_each(|connection| connection.step(self.ms));
            self.read();
        }
    }

    fn spread(&mut self, now: Time) {
        for (place, segment) in self.spreader.plan(now, |place| Some(self.connections[place].window())) {
            self.written += segment.bytes.len();
            self.connections[place].unsent.extend(segment.header().iter().chain(&segment.bytes));
        }
        if self.spreader.wanted(now) > 0 && self.spreader.add_strand(now) {
            self.connections.push(Connection {
                packets: self.packets,
                widens_to: self.widens_to,
                ..Connection::default()
            });
        }
        self.due = self.spreader.due(now);
    }

    /// Reads until nothing more comes, into buffers of any size.
    fn read(&mut self) {
        let mut is_full = true;
        while std::mem::take(&mut is_full) {
            for connection in &mut self.connections {
                let mut buffer = vec![0; self.rng.usize(1..700)];
                let (mut input, mut output) = (&connection.unread[..], &mut buffer[..]);
                self.reassembly.read(&mut connection.position, &mut input, &mut output).unwrap();
                let (unread, unused) = (input.len(), output.len());
                is_full |= unused == 0;
                self.received.extend(&buffer[..buffer.len() - unused]);
                connection.unread.drain(..connection.unread.len() - unread);
            }
        }
        while let Some((pushed_at, _)) = self.pushes.pop_front_if(|it| it.1 <= self.received.len()) {
            self.longest_ms = self.longest_ms.max(self.ms - pushed_at);
        }
    }

    fn finish(&mut self) {
        self.run(3000, 0);
        assert!(self.received == self.sent, "{} bytes of {}, or wrong ones", self.received.len(), self.sent.len());
    }
}

#[test]
fn a_sound_connection_carries_everything_alone_and_once() {
    let mut model = Model::new(1, 100);
    model.run(500, 500);
    model.finish();
    assert_eq!((model.connections.len(), model.written, model.longest_ms), (1, model.sent.len(), ROUND_TRIP_MS));
    assert_eq!(model.spreader.due(at(model.ms)), Time::NEVER);
}

#[test]
fn a_window_that_collapses_or_a_connection_that_falls_silent_costs_a_few_round_trips() {
    let faults: [fn(&mut Connection); 2] = [|it| it.packets = 4, |it| it.silent_until = u64::MAX];
    // The fault strikes in the middle of the traffic, or only its last bytes.
    for (fault, later_bytes) in faults.into_iter().flat_map(|fault| [(fault, 500), (fault, 0)]) {
        let mut model = Model::new(1, 100);
        model.run(100, 500);
        fault(&mut model.connections[0]);
        model.run(200, later_bytes);
        model.finish();
        assert!(model.longest_ms <= 4 * ROUND_TRIP_MS, "{} ms", model.longest_ms);
        assert!(model.connections.len() <= 3);
    }
}

#[test]
fn a_spare_is_wide_before_the_first_collapse_and_again_before_the_next() {
    let longest_ms = |keeps_a_spare| {
        let mut model = Model { packets: 10, widens_to: 400, ..Model::new(1, 400) };
        if keeps_a_spare {
            model.spreader.keep_a_spare();
        }
        for place in [0, 1, 0] {
            model.run(100, 1500);
            let Some(collapsed) = model.connections.get_mut(place) else { break };
            (collapsed.packets, collapsed.widens_to) = (4, 0);
            model.run(200, 1500);
            model.connections[place].widens_to = 400;
        }
        model.finish();
        model.longest_ms
    };
    let [with, without] = [true, false].map(longest_ms);
    assert!(with <= ROUND_TRIP_MS + 2 && without > 2 * ROUND_TRIP_MS, "{with} ms, and {without} without a spare");
}

#[test]
fn a_narrow_path_gets_each_byte_once_on_one_connection_until_its_queue_has_gone() {
    let mut model = Model::new(1, 20);
    model.connections[0].queue_ms = 100;
    model.run(100, 200);
    model.connections[0].silent_until = model.ms + 400;
    model.finish();
    assert_eq!((model.connections.len(), model.written), (1, model.sent.len()));

    (model.connections[0].queue_ms, model.longest_ms) = (0, 0);
    model.run(100, 100);
    model.connections[0].silent_until = u64::MAX;
    model.finish();
    assert!(model.longest_ms <= 4 * ROUND_TRIP_MS, "{} ms", model.longest_ms);
}

#[test]
fn a_host_that_seldom_runs_still_fills_the_path() {
    let mut model = Model::new(1, 20);
    // In 40 ms, three connections pass 30,000 bytes.
    for _ in 0..25 {
        model.run(1, 22_000);
        model.due = Time::NEVER;
        model.run(39, 0);
    }
    assert!(model.sent.len() - model.received.len() < 50_000, "{} bytes have arrived", model.received.len());
    assert_eq!(model.written, model.sent.len());
}

#[test]
fn strands_are_added_for_loss_but_not_for_a_full_path_and_close_when_idle() {
    let strands_after = |packets, losses| {
        let mut model = Model::new(1, packets);
        for _ in 0..50 {
            model.connections[0].losses += losses;
            model.run(4, 1000);
        }
        let (now, count) = (at(model.ms), model.connections.len());
        assert_eq!(
            (model.spreader.idle_strand(now), model.spreader.idle_strand(now + Duration::from_secs(61))),
            (None, Some(1))
        );
        count
    };
    assert!((6..=MAX_STRANDS).contains(&strands_after(16, 1)));
    assert_eq!([strands_after(16, 0), strands_after(5, 1)], [3, 3]);
}

#[test]
fn every_byte_arrives_once_and_in_order_whatever_the_connections_do() {
    for seed in 0..100 {
        let mut model = Model::new(seed, 20);
        if seed % 2 == 0 {
            model.spreader.keep_a_spare();
        }
        for _ in 0..40 {
            let (ms, bytes) = (model.rng.u64(1..20), model.rng.usize(..600).saturating_sub(200));
            model.run(ms, bytes);
            let place = model.rng.usize(..model.connections.len());
            let connection = &mut model.connections[place];
            match model.rng.u8(..5) {
                0 => connection.packets = model.rng.u64(2..50),
                1 => connection.silent_until = model.ms + model.rng.u64(..100),
                2 if place > 0 => {
                    let (now, connections) = (at(model.ms), &mut model.connections);
                    for (to, segment) in model.spreader.plan(now, |it| (it != place).then(|| connections[it].window()))
                    {
                        connections[to].unsent.extend(segment.header().iter().chain(&segment.bytes));
                    }
                    connections.remove(place);
                    model.spreader.remove_strand(place);
                    model.due = model.spreader.due(now);
                }
                3 => connection.queue_ms = 50 - connection.queue_ms,
                _ => connection.losses += 1,
            }
        }
        model.connections.iter_mut().for_each(|connection| connection.queue_ms = 0);
        model.finish();
    }
}

fn encoded(offset: u64, bytes: &'static [u8]) -> Vec<u8> {
    [&Segment { offset, bytes: bytes.into() }.header()[..], bytes].concat()
}

#[test]
fn a_damaged_header_is_refused_and_bytes_far_beyond_a_gap_stay_in_their_socket() {
    for bit in 0..16 * 8 {
        let mut bytes = encoded(0, b"x");
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(Reassembly::default().read(&mut Position::default(), &mut &bytes[..], &mut &mut [0][..]).is_err());
    }
    let (mut reassembly, mut position, bytes) =
        (Reassembly::default(), Position::default(), encoded(MAX_AHEAD + 1, b"x"));
    let mut input = &bytes[..];
    reassembly.read(&mut position, &mut input, &mut &mut [0][..]).unwrap();
    assert!(input == b"x" && reassembly.is_too_early(&position));
}

#[test]
fn only_a_distant_link_whose_window_may_collapse_is_exposed() {
    let is_exposed = |round_trip_us, retransmissions, drains| {
        let least_round_trip = Duration::from_micros(round_trip_us);
        Exposure::is_exposed(
            &Window { least_round_trip, retransmissions, packet_bytes: 1448, ..Window::default() },
            || drains,
        )
    };
    assert!(is_exposed(6000, 1, false) && is_exposed(6000, 0, true));
    assert!(!is_exposed(6000, 0, false) && !is_exposed(50, 1, true));
    let (round_trip, least_round_trip) = (Duration::from_millis(100), Duration::from_millis(6));
    assert!(!Exposure::is_exposed(&Window { round_trip, least_round_trip, ..Window::default() }, || true));
    let mut exposure = Exposure::default();
    assert_eq!([100, 5000, 5000, 70_000].map(|bytes| exposure.count(bytes)), [false, true, false, true]);
}
