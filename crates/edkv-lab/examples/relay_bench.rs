//! Measures how far the relay strays from the delay that it was asked for, and how much it can carry.
//!
//! `cargo run --release -p edkv-lab --example relay_bench`

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use edkv_lab::{Network, Relay};

const ROUND_TRIP: Duration = Duration::from_millis(6);
const RUN: Duration = Duration::from_secs(3);
const WORKERS: usize = 4;
const BULK_WRITE_BYTES: usize = 64 << 10;

fn main() -> Result<()> {
    let mut network = Network::default();
    network.set_round_trip(Relay::CALLER, Relay::TARGET, ROUND_TRIP);
    let relay = Relay::start(network, WORKERS)?;

    println!("A thread that only sleeps for 1 ms wakes late by {:?} microseconds (p50, p99, max)\n", oversleep());
    println!("One way, beyond the delay asked for; microseconds");
    println!("{:<34}{:>8}{:>8}{:>8}{:>10}", "", "p50", "p99", "max", "bulk MB/s");
    measure("no relay, 1 connection", None, 1, 0, Duration::ZERO)?;
    measure("1 connection", Some(&relay), 1, 0, Duration::ZERO)?;
    measure("no relay, 32 connections", None, 32, 0, Duration::ZERO)?;
    measure("32 connections", Some(&relay), 32, 0, Duration::ZERO)?;
    measure("32, beside 8 paced bulk streams", Some(&relay), 32, 8, Duration::from_micros(800))?;
    measure("32, beside 4 unpaced bulk streams", Some(&relay), 32, 4, Duration::ZERO)
}

/// Sends the time about once a millisecond on each of `probes` connections, while `streams` others carry bulk.
fn measure(name: &str, relay: Option<&Relay>, probes: usize, streams: usize, bulk_pause: Duration) -> Result<()> {
    let (start, is_over, bulk_bytes) = (Instant::now(), &AtomicBool::new(false), &AtomicU64::new(0));
    let asked_for = relay.map_or(Duration::ZERO, |_| ROUND_TRIP / 2);
    let errors = thread::scope(|scope| {
        let send = |mut stream: TcpStream, pause, message: fn(Instant) -> Vec<u8>| {
            scope.spawn(move || {
                while !is_over.load(Relaxed) && stream.write_all(&message(start)).is_ok() {
                    thread::sleep(pause);
                }
            });
        };
        for _ in 0..streams {
            let (caller, mut target) = connect(relay)?;
            send(caller, bulk_pause, |_| vec![0; BULK_WRITE_BYTES]);
            scope.spawn(move || {
                io::copy(&mut target, &mut io::sink()).map(|bytes| bulk_bytes.fetch_add(bytes, Relaxed))
            });
        }
        let mut readers = Vec::new();
        for _ in 0..probes {
            let (caller, target) = connect(relay)?;
            send(caller, Duration::from_millis(1), |start| start.elapsed().as_nanos().to_le_bytes().into());
            readers.push(scope.spawn(move || lateness(target, start + asked_for)));
        }
        thread::sleep(RUN);
        is_over.store(true, Relaxed);
        anyhow::Ok(readers.into_iter().flat_map(|reader| reader.join().unwrap()).collect::<Vec<_>>())
    })?;

    let [p50, p99, max] = percentiles(errors);
    let rate = bulk_bytes.load(Relaxed) as f64 / 1e6 / start.elapsed().as_secs_f64();
    println!("{name:<34}{p50:>8}{p99:>8}{max:>8}{rate:>10.0}");
    Ok(())
}

/// The machine's own noise, which no relay can beat.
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

/// By how many microseconds each time that arrives is behind the time since `origin`.
fn lateness(mut stream: TcpStream, origin: Instant) -> Vec<u128> {
    let (mut errors, mut sent) = (Vec::new(), [0; 16]);
    while stream.read_exact(&mut sent).is_ok() {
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
