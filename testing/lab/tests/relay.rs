//! The relay delays, partitions and heals, and never alters a stream. `examples/relay_bench.rs` measures its precision.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use edkv_lab::{Congestion, LinkLimit, Network, PATIENCE, Relay, Route};

/// Long enough for any bytes that the relay wrongly forwards to arrive.
const QUIET: Duration = Duration::from_millis(200);

/// Opens a connection through `relay` to a new listener, along `route`, and returns both ends.
fn connect_by(route: impl FnOnce(SocketAddr) -> io::Result<SocketAddr>) -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let caller = TcpStream::connect(route(listener.local_addr().unwrap()).unwrap()).unwrap();
    (caller, listener.accept().unwrap().0)
}

fn fixed(round_trip_ms: u64) -> (Relay, TcpStream, TcpStream) {
    let relay = Relay::with_round_trip(Duration::from_millis(round_trip_ms)).unwrap();
    let (caller, target) = connect_by(|target| relay.front(target));
    (relay, caller, target)
}

fn expect(stream: &mut TcpStream, expected: &[u8]) {
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut got = vec![0; expected.len()];
    stream.read_exact(&mut got).unwrap();
    assert!(got == expected, "the stream was changed");
}

fn expect_silence(stream: &mut TcpStream) {
    stream.set_read_timeout(Some(QUIET)).unwrap();
    assert_eq!(stream.read(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
}

fn expect_end(stream: &mut TcpStream) {
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap(), 0);
}

fn pattern(length: usize) -> Vec<u8> {
    (0..length).map(|at| (at % 251) as u8).collect()
}

#[test]
fn nothing_arrives_before_half_the_round_trip() {
    let (_relay, mut caller, mut target) = fixed(40);
    let start = Instant::now();
    caller.write_all(b"ping").unwrap();
    expect(&mut target, b"ping");
    assert!(start.elapsed() >= Duration::from_millis(20));
    target.write_all(b"pong").unwrap();
    expect(&mut caller, b"pong");
    assert!(start.elapsed() >= Duration::from_millis(40));
}

#[test]
fn a_close_follows_the_last_bytes_and_leaves_the_other_direction_open() {
    let (_relay, mut caller, mut target) = fixed(4);
    caller.write_all(b"last").unwrap();
    caller.shutdown(Shutdown::Write).unwrap();
    expect(&mut target, b"last");
    expect_end(&mut target);
    target.write_all(b"reply").unwrap();
    drop(target);
    expect(&mut caller, b"reply");
    expect_end(&mut caller);
}

#[test]
fn a_one_way_cut_holds_one_direction_until_it_heals() {
    let (relay, mut caller, mut target) = fixed(2);
    relay.change(|network| network.partition_one_way(Relay::CALLER, Relay::TARGET));
    caller.write_all(b"held").unwrap();
    target.write_all(b"free").unwrap();
    expect(&mut caller, b"free");
    expect_silence(&mut target);
    relay.change(Network::heal);
    expect(&mut target, b"held");
}

#[test]
fn a_stall_holds_the_open_connections_and_no_later_one() {
    let (relay, mut caller, mut target) = fixed(0);
    caller.write_all(b"before").unwrap();
    expect(&mut target, b"before");
    relay.change(Network::stall_open_connections);
    caller.write_all(b"after").unwrap();
    expect_silence(&mut target);

    let (mut caller, mut target) = connect_by(|target| relay.front(target));
    caller.write_all(b"again").unwrap();
    expect(&mut target, b"again");
}

#[test]
fn a_death_behind_a_cut_is_silent_and_takes_the_held_bytes_with_it() {
    let (relay, mut caller, mut target) = fixed(2);
    relay.change(|network| network.isolate(&[Relay::CALLER]));
    caller.write_all(b"lost").unwrap();
    drop(caller);
    expect_silence(&mut target);
    relay.change(Network::heal);
    expect_end(&mut target);
}

#[test]
fn a_cut_blocks_the_sender_instead_of_filling_memory() {
    let (relay, mut caller, _target) = fixed(2);
    relay.change(|network| network.isolate(&[Relay::CALLER]));
    caller.set_write_timeout(Some(QUIET)).unwrap();
    assert!(caller.write_all(&vec![0; 128 << 20]).is_err());
}

#[test]
fn a_stream_survives_any_number_of_cuts() {
    let (relay, mut caller, mut target) = fixed(2);
    let bytes = pattern(64 << 20);
    thread::scope(|scope| {
        scope.spawn(|| caller.write_all(&bytes).unwrap());
        let reader = scope.spawn(|| expect(&mut target, &bytes));
        while !reader.is_finished() {
            relay.change(|network| network.partition(Relay::CALLER, Relay::TARGET));
            thread::sleep(Duration::from_millis(2));
            relay.change(Network::heal);
            thread::sleep(Duration::from_millis(2));
        }
    });
}

#[test]
fn congestion_limits_the_rate() {
    let (relay, mut caller, mut target) = fixed(0);
    let congestion = Congestion { bytes_per_second: Some(1 << 20), ..Congestion::default() };
    relay.change(|network| network.congest(Relay::TARGET, congestion));
    let (bytes, start) = (pattern(256 << 10), Instant::now());
    thread::scope(|scope| {
        scope.spawn(|| caller.write_all(&bytes).unwrap());
        expect(&mut target, &bytes);
    });
    assert!(start.elapsed() >= Duration::from_millis(240));
}

#[test]
fn a_greeting_says_whose_cuts_apply() {
    let relay = Relay::start(Network::default(), 2).unwrap();
    relay.change(|network| network.partition("a0", "b0"));
    let call_b0 = |pieces: [&str; 2]| {
        let route = |target| Route { from: None, to: "b0".to_owned(), target };
        let (mut caller, target) = connect_by(|target| relay.listen("127.0.0.1:0".parse().unwrap(), route(target)));
        for piece in pieces {
            caller.write_all(piece.as_bytes()).unwrap();
            thread::sleep(Duration::from_millis(5));
        }
        (caller, target)
    };
    expect_silence(&mut call_b0(["edkv-pe", "er 1 lab a0 b0\nhello"]).1);
    expect(&mut call_b0(["edkv-peer 1 lab c", "0 b0\nhello"]).1, b"edkv-peer 1 lab c0 b0\nhello");
    expect(&mut call_b0(["GET ", "/"]).1, b"GET /");
}

#[test]
fn a_partition_loses_the_bytes_of_a_sender_that_closed_just_before_the_healing() {
    let relay = Relay::with_round_trip(Duration::ZERO).unwrap();
    for _ in 0..2000 {
        let (mut caller, mut target) = connect_by(|target| relay.front(target));
        caller.write_all(b"ping").unwrap();
        expect(&mut target, b"ping");
        relay.change(|network| network.isolate(&[Relay::CALLER]));
        caller.write_all(b"doomed").unwrap();
        drop(caller);
        relay.change(Network::heal);
        expect_end(&mut target);
    }
}

#[test]
fn a_target_that_is_down_closes_the_caller() {
    let relay = Relay::with_round_trip(Duration::from_millis(2)).unwrap();
    let nobody_listens = "127.0.0.1:1".parse().unwrap();
    expect_end(&mut TcpStream::connect(relay.front(nobody_listens).unwrap()).unwrap());
}

#[test]
fn a_link_that_drops_large_writes_passes_small_ones_and_then_breaks() {
    let (relay, mut caller, mut target) = fixed(0);
    let limit = LinkLimit { largest_write: Some(1400), ..LinkLimit::default() };
    relay.change(|network| network.limit(Relay::CALLER, Relay::TARGET, limit));
    caller.write_all(&pattern(1400)).unwrap();
    expect(&mut target, &pattern(1400));
    target.write_all(&pattern(3000)).unwrap();
    expect(&mut caller, &pattern(3000));
    caller.write_all(&pattern(3000)).unwrap();
    expect_end(&mut target);
}
