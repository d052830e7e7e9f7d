//! Runs the benchmark against a small, faulty Redis imitation. Wrong answers must be caught, and stalls must show as
//! latency.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use clap::Parser;
use edkv_bench::{Op, Options, Report, Target};
use edkv_wire::resp::{Args, RequestParser, Writer};

const KEYS: usize = 100;
const STALL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    DropsSomePuts,
    MixesUpKeys,
    FlipsABit,
    /// Damages only the first put of each key.
    DamagesThePreload,
    DropsThePreload,
    RefusesSomePuts,
    /// The redirect points back at the same server.
    RedirectsSomePuts,
    RedirectsEveryGet,
    StallsOnce,
}

struct Server {
    flaw: Flaw,
    port: u16,
    puts: usize,
    values: HashMap<Vec<u8>, Vec<u8>>,
}

impl Server {
    fn answer(&mut self, args: Args, out: &mut Writer) {
        match &args[0] {
            b"SET" => self.put(&args[1], &args[2], out),
            b"GET" if self.flaw == Flaw::RedirectsEveryGet => self.redirect(out),
            b"GET" => {
                let key = if self.flaw == Flaw::MixesUpKeys { b"driver:0" } else { &args[1] };
                let Some(mut value) = self.values.get(key).cloned() else { return out.nil() };
                value[40] ^= u8::from(self.flaw == Flaw::FlipsABit);
                out.bulk(value);
            }
            b"WAIT" => out.int(0),
            b"CLUSTER" => {
                out.raw(format!("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n+127.0.0.1\r\n:{}\r\n", self.port).as_bytes());
            }
            _ => out.error("ERR unknown command"),
        }
    }

    fn redirect(&self, out: &mut Writer) {
        out.error(format_args!("MOVED 0 127.0.0.1:{}", self.port));
    }

    fn put(&mut self, key: &[u8], value: &[u8], out: &mut Writer) {
        self.puts += 1;
        let mut value = value.to_vec();
        let is_tenth_after_preload = self.puts > KEYS && self.puts.is_multiple_of(10);
        match self.flaw {
            Flaw::RefusesSomePuts if is_tenth_after_preload => return out.error("TRYAGAIN not now"),
            Flaw::RedirectsSomePuts if is_tenth_after_preload => return self.redirect(out),
            Flaw::DropsSomePuts if is_tenth_after_preload => return out.ok(),
            Flaw::DropsThePreload if self.puts <= KEYS / 2 => return out.ok(),
            Flaw::DamagesThePreload if !self.values.contains_key(key) => value[40] ^= 1,
            Flaw::StallsOnce if self.puts == KEYS + 100 => thread::sleep(STALL),
            _ => {}
        }
        self.values.insert(key.to_vec(), value);
        out.ok();
    }
}

fn converse(mut stream: TcpStream, server: &Mutex<Server>) {
    let (mut parser, mut input, mut chunk) = (RequestParser::default(), Vec::new(), [0; 4096]);
    while let Ok(length @ 1..) = stream.read(&mut chunk) {
        input.extend_from_slice(&chunk[..length]);
        if let Some(request) = parser.parse(&input).unwrap() {
            assert_eq!(request.wire.len(), input.len(), "plain connections do not pipeline");
            let mut out = Writer::default();
            server.lock().unwrap().answer(request.args, &mut out);
            stream.write_all(out.as_bytes()).unwrap();
            input.clear();
        }
    }
}

fn bench(flaw: Flaw) -> Report {
    bench_with(flaw, "")
}

/// Runs two seconds of 1,000 puts and 1,000 gets a second, over four connections.
fn bench_with(flaw: Flaw, more_flags: &str) -> Report {
    #[derive(Parser)]
    struct Cli {
        #[command(flatten)]
        options: Options,
    }
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let server = Arc::new(Mutex::new(Server { flaw, port, puts: 0, values: HashMap::new() }));
    thread::spawn(move || {
        for stream in listener.incoming() {
            let server = server.clone();
            thread::spawn(move || converse(stream.unwrap(), &server));
        }
    });
    let flags = format!(
        "bench --target redis --addr 127.0.0.1:{port} --keys {KEYS} --puts 1000 --connections 4 --generators 2 \
         --duration 2s --warm-up 0s --timeout 60s {more_flags}"
    );
    edkv_bench::run(&Cli::parse_from(flags.split_whitespace()).options, Target::Redis).unwrap()
}

fn put_millis(report: &Report, fraction: f64) -> f64 {
    report.stats.rows().iter().find(|row| row.op == Op::Put).unwrap().latencies.quantile(fraction).millis()
}

#[test]
fn an_honest_server_passes() {
    let report = bench(Flaw::None);
    assert_eq!((report.stats.wrong, report.stats.miss_reasons.len()), (0, 0), "{report}");
}

#[test]
fn a_server_that_drops_acknowledged_puts_is_caught() {
    let complaint = bench(Flaw::DropsSomePuts).stats.first_wrong.unwrap();
    assert!(complaint.contains("had been acknowledged"), "{complaint}");
}

#[test]
fn a_server_that_returns_another_keys_value_is_caught() {
    assert!(bench(Flaw::MixesUpKeys).stats.wrong > 0);
}

#[test]
fn a_server_that_damages_values_is_caught() {
    assert!(bench(Flaw::FlipsABit).stats.wrong > 0);
}

#[test]
fn when_losses_are_expected_a_missing_preload_is_mended_and_a_damaged_one_is_reported() {
    assert_eq!(bench_with(Flaw::DropsThePreload, "--expect-losses").stats.wrong, 0);
    assert_eq!(bench_with(Flaw::DamagesThePreload, "--expect-losses").stats.wrong, KEYS as u64);
}

#[test]
fn refusals_are_infinitely_slow_but_not_wrong() {
    let report = bench(Flaw::RefusesSomePuts);
    assert!(put_millis(&report, 0.85).is_finite() && put_millis(&report, 0.95).is_infinite(), "{report}");
    assert_eq!(report.stats.wrong, 0);
}

#[test]
fn a_redirect_is_followed_but_not_for_ever() {
    let report = bench(Flaw::RedirectsSomePuts);
    assert!(report.stats.wrong == 0 && put_millis(&report, 0.99).is_finite(), "{report}");
    let report = bench(Flaw::RedirectsEveryGet);
    assert!(report.stats.miss_reasons.keys().eq(["MOVED"]), "{report}");
}

/// Only four requests are on the wire during the stall. But half of all requests are due during the stall, and a
/// quarter during its first half.
#[test]
fn a_stall_delays_every_request_that_was_due_in_it() {
    let report = bench(Flaw::StallsOnce);
    assert!(put_millis(&report, 0.8) >= STALL.as_millis() as f64 / 2.0, "{report}");
}
