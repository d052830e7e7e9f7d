//! The generator against a small imitation of a store, which may have a flaw.

use std::collections::{HashMap, HashSet};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use edkv_wire::SLOTS;
use edkv_wire::resp::{Args, RequestParser, Writer};
use parking_lot::Mutex;

use super::shape::Data;
use super::*;
use crate::layout::{Layout, Shard};

const MOMENT: Length = Length::Time(Duration::from_millis(500));
const EVERY_KEY: Length = Length::Sample(usize::MAX);

/// What happens to every tenth put.
#[derive(Clone, Copy, Default)]
enum Flaw {
    #[default]
    None,
    Dropped,
    Refused,
}

#[derive(Default)]
struct Imitation {
    flaw: Flaw,
    puts: u64,
    values: HashMap<Vec<u8>, Vec<u8>>,
    slots_written: HashSet<u16>,
}

impl Imitation {
    fn answer(&mut self, args: Args, out: &mut Writer) {
        if &args[0] == b"GET" {
            return out.bulk(&self.values[&args[1]]);
        }
        self.puts += 1;
        self.slots_written.insert(edkv_wire::slot(&args[1]));
        match if self.puts.is_multiple_of(10) { self.flaw } else { Flaw::None } {
            Flaw::None => drop(self.values.insert(args[1].to_vec(), args[2].to_vec())),
            Flaw::Dropped => {}
            Flaw::Refused => return out.error("TRYAGAIN not now"),
        }
        out.ok();
    }
}

fn converse(mut stream: TcpStream, store: &Mutex<Imitation>) {
    let (mut parser, mut input, mut chunk) = (RequestParser::default(), Vec::new(), [0; 1000]);
    stream.set_nodelay(true).unwrap();
    while let Ok(length @ 1..) = stream.read(&mut chunk) {
        input.extend_from_slice(&chunk[..length]);
        let (mut out, mut parsed) = (Writer::default(), 0);
        while let Some(request) = parser.parse(&input[parsed..]).unwrap() {
            store.lock().answer(request.args, &mut out);
            parsed += request.wire.len();
        }
        input.drain(..parsed);
        stream.write_all(out.as_bytes()).unwrap();
    }
}

fn filled(keys: u32, flaw: Flaw) -> (Fleet, Arc<Mutex<Imitation>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let store = Arc::new(Mutex::new(Imitation { flaw, ..Imitation::default() }));
    let served = store.clone();
    thread::spawn(move || {
        for (stream, store) in listener.incoming().zip(std::iter::repeat(served)) {
            thread::spawn(move || converse(stream.unwrap(), &store));
        }
    });
    let layout =
        Layout::new(vec![Shard { slots: 0..=SLOTS - 1, home_zone: None, home_node: None, address, replicas: 1 }]);
    let fleet = Fleet::new(&layout, keys, Data::String, 256);
    send(&fleet, "set", Length::Fill);
    assert_eq!(store.lock().values.len(), keys as usize);
    (fleet, store)
}

fn send(fleet: &Fleet, shape: &str, length: Length) -> Tally {
    fleet.connect(&shape.parse().unwrap(), 3).unwrap().run(2, length).unwrap()
}

#[test]
fn the_load_reaches_every_shard_unless_one_is_hot() {
    let (fleet, store) = filled(20_000, Flaw::None);
    for (shape, shards) in [("set", 64), ("uneven+sizes", 64), ("hot", 1)] {
        store.lock().slots_written.clear();
        let (before, mut tally) = (store.lock().puts, Tally::default());
        while tally.right < 10_000 {
            tally.add(send(&fleet, shape, MOMENT));
        }
        assert_eq!(tally.right, store.lock().puts - before);
        assert_eq!(store.lock().slots_written.iter().map(|slot| slot / 256).collect::<HashSet<_>>().len(), shards);
        assert_eq!(send(&fleet, "get", EVERY_KEY).right, 20_000);
    }
}

#[test]
fn every_put_that_is_acknowledged_and_dropped_is_caught() {
    let (fleet, store) = filled(1000, Flaw::None);
    store.lock().flaw = Flaw::Dropped;
    assert_eq!(send(&fleet, "sizes", EVERY_KEY).right, 1000);
    assert_eq!(send(&fleet, "get", EVERY_KEY).wrong, 100);
}

#[test]
fn a_refused_put_is_an_error_and_neither_right_nor_wrong() {
    let (fleet, _store) = filled(1000, Flaw::Refused);
    let tally = send(&fleet, "set", EVERY_KEY);
    assert_eq!((tally.right, tally.errors["TRYAGAIN"]), (900, 100));
    assert_eq!(tally.wrong + send(&fleet, "get", EVERY_KEY).wrong, 0);
}
