//! Measures the error of the relay's delay, and the relay's throughput.
//!
//! `cargo run --release -p edkv-lab --example relay_bench`

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::Result;
use edkv_lab::{Network, Relay};

const ROUND_TRIP: Duration = Duration::from_millis(6);
const RUN: Duration = Duration::from_secs(3);
const WORKERS: usize = 4;
const TIME_BYTES: usize = size_of::<u128>();

/// Messages of one size, with a pause after each.
#[derive(Clone, Copy, PartialEq)]
struct Traffic {
    bytes: usize,
    pause: Duration,
}

const PROBE: Traffic = Traffic { bytes: TIME_BYTES, pause: Duration::from_millis(1) };
/// About what one node sends to another at ten times Kestrel's load.
const PACED: Traffic = Traffic { bytes: 128 << 10, pause: Duration::from_millis(1) };
const UNPACED: Traffic = Traffic { pause: Duration::ZERO, ..PACED };

fn main() -> Result<()> {
    let mut network = Network::default();
    network.set_round_trip(Relay::CALLER, Relay::TARGET, ROUND_TRIP);
    let relay = Relay::start(network, WORKERS)?;

    println!("A thread that only sleeps for 1 ms wakes late by {:?} microseconds (p50, p99, max)\n", oversleep());
    println!("One way, beyond the delay asked for; microseconds");
    println!("{:<34}{:>8}{:>8}{:>8}{:>10}", "", "p50", "p99", "max", "MB/s");
    let (direct, relayed) = (None, Some(&relay));
    measure("no relay, 1 connection", direct, &[(1, PROBE)])?;
    measure("1 connection", relayed, &[(1, PROBE)])?;
    measure("no relay, 32 connections", direct, &[(32, PROBE)])?;
    measure("32 connections", relayed, &[(32, PROBE)])?;
    measure("32, beside 8 paced bulk streams", relayed, &[(32, PROBE), (8, PACED)])?;
    measure("32, beside 4 unpaced bulk streams", relayed, &[(32, PROBE), (4, UNPACED)])?;
    measure("no relay, 6 paced bulk streams", direct, &[(6, PACED)])?;
    measure("6 paced bulk streams", relayed, &[(6, PACED)])?;
    measure("1 unpaced bulk stream", relayed, &[(1, UNPACED)])
}

/// Opens the given number of connections for each kind of traffic. Reports the first kind's lateness, and the total
/// throughput.
fn measure(name: &str, relay: Option<&Relay>, mix: &[(usize, Traffic)]) -> Result<()> {
    let (start, asked_for) = (Instant::now(), relay.map_or(Duration::ZERO, |_| ROUND_TRIP / 2));
    let (mut errors, mut bytes) = (Vec::new(), 0);
    thread::scope(|scope| {
        let mut readers = Vec::new();
        for traffic in mix.iter().flat_map(|&(connections, traffic)| iter::repeat_n(traffic, connections)) {
            let (caller, target) = connect(relay)?;
            scope.spawn(move || send(caller, traffic, start));
            readers.push((traffic, scope.spawn(move || lateness(target, traffic, start + asked_for))));
        }
        for (traffic, reader) in readers {
            let late = reader.join().unwrap();
            bytes += late.len() * traffic.bytes;
            errors.extend(late.into_iter().filter(|_| traffic == mix[0].1));
        }
        anyhow::Ok(())
    })?;

    let [p50, p99, max] = percentiles(errors);
    let rate = bytes as f64 / 1e6 / start.elapsed().as_secs_f64();
    println!("{name:<34}{p50:>8}{p99:>8}{max:>8}{rate:>10.0}");
    Ok(())
}

/// Each message begins with the time since `start`.
fn send(mut stream: TcpStream, traffic: Traffic, start: Instant) -> io::Result<()> {
    let mut message = vec![0; traffic.bytes];
    while start.elapsed() < RUN {
        message[..TIME_BYTES].copy_from_slice(&start.elapsed().as_nanos().to_le_bytes());
        stream.write_all(&message)?;
        thread::sleep(traffic.pause);
    }
    Ok(())
}

/// The machine's own wake-up jitter, which bounds the accuracy of any relay.
fn oversleep() -> [u128; 3] {
    let nap = |_| {
        let start = Instant::now();
        thread::sleep(Duration::from_millis(1));
        start.elapsed().as_micros() - 1000
    };
    percentiles((0..RUN.as_millis()).map(nap).collect())
}

fn percentiles(mut samples: Vec<u128>) -> [u128; 3] {
    samples.sort_unstable();
    [50, 99, 100].map(|percent| samples[(samples.len() - 1) * percent / 100])
}

/// The lateness of each message in microseconds: the time since `origin`, minus the send time that the message carries.
fn lateness(mut stream: TcpStream, traffic: Traffic, origin: Instant) -> Vec<u128> {
    let (mut errors, mut message) = (Vec::new(), vec![0; traffic.bytes]);
    while stream.read_exact(&mut message).is_ok() {
        let sent = *message.first_chunk().expect("every message has room for the time");
        errors.push((origin.elapsed().as_nanos() - u128::from_le_bytes(sent)) / 1000);
    }
    errors
}

fn connect(relay: Option<&Relay>) -> Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let target = listener.local_addr()?;
    let caller = TcpStream::connect(relay.map_or(Ok(target), |relay| relay.front(target))?)?;
    caller.set_nodelay(true)?;
    Ok((caller, listener.accept()?.0))
}
