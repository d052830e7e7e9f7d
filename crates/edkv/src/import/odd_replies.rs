//! A source may answer anything. Reading a value then gives a value or an error.

use std::cell::{Cell, RefCell};

use anyhow::anyhow;
use edkv_client::Reply;
use fastrand::Rng;

use super::Fault;
use super::stream::Stream;
use super::value::{Collection, Server, Type, Value};

const WORDS: &str = "0 0 0 1 -1 0-0 1-1 18446744073709551615-18446744073709551615 nan inf 1e999  name length groups \
                     last-generated-id max-deleted-entry-id entries-added last-delivered-id entries-read idle";
/// A source that never ends a scan is the operator's to interrupt.
const MOST_CALLS: u32 = 200;

struct OddSource {
    rng: RefCell<Rng>,
    calls: Cell<u32>,
}

fn reply(rng: &mut Rng, depth: u8) -> Reply {
    match rng.u8(..8) + 2 * depth {
        0..6 => {
            let length = if rng.bool() { 2 } else { rng.usize(..9) };
            Reply::Array((0..length).map(|_| reply(rng, depth + 1)).collect())
        }
        6 => Reply::Int([i64::MIN, -2, -1, 0, 1, 3, i64::MAX][rng.usize(..7)]),
        _ if rng.u8(..10) == 0 => Reply::Nil,
        _ => Reply::Bulk(rng.choice(Vec::from_iter(WORDS.split(' '))).unwrap_or_default().into()),
    }
}

impl Server for OddSource {
    async fn call(&self, _: &str, _: &[u8], _: &[&[u8]]) -> Result<Reply, Fault> {
        if self.calls.replace(self.calls.get() + 1) >= MOST_CALLS {
            return Err(anyhow!("the connection has ended").into());
        }
        Ok(reply(&mut self.rng.borrow_mut(), 0))
    }

    fn is_edkv(&self) -> bool {
        self.rng.borrow_mut().bool()
    }

    fn has_field_expiries(&self) -> bool {
        self.rng.borrow_mut().bool()
    }
}

#[tokio::test]
async fn no_reply_of_a_source_makes_the_import_panic() {
    let collections = [Collection::Hash, Collection::Set, Collection::SortedSet].map(Type::Collection);
    let (mut values, mut faults) = (0, 0);
    for of_type in [Type::String, Type::List, Type::Stream].into_iter().chain(collections) {
        for seed in 0..5000 {
            let source = OddSource { rng: Rng::with_seed(seed).into(), calls: Cell::new(0) };
            match Value::read(&source, b"key", of_type).await {
                Ok(value) => values += usize::from(value.is_some_and(|it| it.check_limits().is_ok())),
                Err(_) => faults += 1,
            }
        }
    }
    assert!(values > 10 && faults > 10, "{values} values and {faults} faults");
}

#[test]
fn no_part_of_a_whole_stream_makes_the_import_panic() {
    let (mut streams, mut faults) = (0, 0);
    for seed in 0..5000 {
        let rng = RefCell::new(Rng::with_seed(seed));
        let or_odd = |usual| if rng.borrow_mut().u8(..20) == 0 { reply(&mut rng.borrow_mut(), 1) } else { usual };
        let word = |text: &str| or_odd(Reply::Bulk(text.into()));
        let list = |items: &[Reply]| or_odd(Reply::Array(items.into()));
        let pending = list(&[list(&[word("1-1"), word("ann"), or_odd(Reply::Int(5)), or_odd(Reply::Int(1))])]);
        let consumers = list(&[list(&[word("name"), word("ann")])]);
        let start = ["name", "billing", "last-delivered-id", "1-1", "pending"].map(word);
        let groups = list(&[list(&[&start[..], &[pending, word("consumers"), consumers]].concat())]);
        let entries = list(&[list(&[word("1-1"), list(&[word("job"), word("1")])])]);
        let info = list(&[word("last-generated-id"), word("1-1"), word("entries"), entries, word("groups"), groups]);
        match Stream::from_full_info(&info, 100) {
            Ok(stream) => streams += usize::from(stream.has_idle_times_of(&stream)),
            Err(_) => faults += 1,
        }
    }
    assert!(streams > 10 && faults > 10, "{streams} streams and {faults} faults");
}
