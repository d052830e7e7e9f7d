//! The commands that show what [sampling](super::sampling) has found: `ED.HOT`, `LATENCY` and `CLUSTER SLOT-STATS`.

use std::cmp::Reverse;

use edkv_session::{Args, Caller as _, Flags, KeyAccess, Node, Result, bad_input, count_keys_by_slot, number};
use edkv_wire::SLOTS;
use hdrhistogram::Histogram;

use super::{Call, Command};
use crate::observe::hot::{self, Query};
use crate::observe::samples::SlotTotals;

const DEFAULT_HOT_COUNT: u64 = 20;
const MAX_HOT_COUNT: u64 = 100;
const SLOT_METRICS: [&str; 4] = ["key-count", "cpu-usec", "network-bytes-in", "network-bytes-out"];
/// The most names that `LATENCY HISTOGRAM` takes. There are fewer commands.
const MAX_NAMES: usize = 1024;

pub(super) fn rows() -> Vec<Command> {
    let subcommands = [
        Command::new("latency histogram", -2, Flags::NONE, histograms),
        Command::new("latency latest", 2, Flags::NONE, no_events),
    ];
    vec![Command::new("ed.hot", -1, Flags::SLOW, hot), Command::with_subcommands("latency", Flags::NONE, subcommands)]
}

/// `ED.HOT [count]`
fn hot(call: &mut Call, args: Args) -> Result {
    let count = match args[1..] {
        [] => DEFAULT_HOT_COUNT,
        [count] => number(count)?,
        _ => return Err(bad_input("syntax error: use ED.HOT [count]")),
    };
    if count > MAX_HOT_COUNT {
        return Err(bad_input(format!("the count may be at most {MAX_HOT_COUNT}")));
    }
    call.require_permit(true)?;
    let (node, permissions) = (call.node, call.caller.permissions());
    let query = Query {
        count: count as usize,
        may_read: &|key| permissions.allows_key(key, KeyAccess::Read),
        may_read_all: permissions.allows_all_keys(KeyAccess::Read),
        shard_of: &|slot| node.shard_of(slot),
    };
    let hot = hot::find(&node.metrics.samples, &node.metrics.clients, call.now.time, &query);
    call.out().bulk(serde_json::to_string(&hot).expect("it is plain data"));
    Ok(())
}

/// `LATENCY LATEST` replies with nothing, as Valkey does with its latency monitor off. Exporters send it at each scrape.
fn no_events(call: &mut Call, _: Args) -> Result {
    call.out().array(0);
    Ok(())
}

/// `LATENCY HISTOGRAM [command ...]`
fn histograms(call: &mut Call, args: Args) -> Result {
    let (names, mut found) = (&args[2..], Vec::new());
    if names.len() > MAX_NAMES {
        return Err(bad_input(format!("name at most {MAX_NAMES} commands")));
    }
    call.node.metrics.samples.each_latency(|name, nanos| {
        if names.is_empty() || names.iter().any(|it| it.eq_ignore_ascii_case(name.as_bytes())) {
            found.push((name, nanos.len(), buckets(nanos)));
        }
    });
    call.write_long_reply(|out| {
        out.map(found.len());
        for (name, calls, buckets) in found {
            out.bulk(name);
            out.map(2);
            out.bulk("calls");
            out.int(calls as i64);
            out.bulk("histogram_usec");
            out.map(buckets.len());
            buckets.into_iter().flatten().for_each(|number| out.int(number as i64));
        }
    })
}

/// Valkey's buckets, which double from 1,024 ns. Each that is not empty is a bound in microseconds, and the calls up to it.
fn buckets(nanos: &Histogram<u64>) -> Vec<[u64; 2]> {
    let steps = nanos.iter_log(1024, 2.0).filter(|step| step.count_since_last_iteration() > 0);
    let buckets = steps.scan(0, |calls, step| {
        *calls += step.count_since_last_iteration();
        Some([nanos.highest_equivalent(step.value_iterated_to() + 1) / 1000, *calls])
    });
    buckets.collect()
}

/// How `CLUSTER SLOT-STATS ORDERBY` ranks the slots.
struct Ranking {
    /// A position in [`SLOT_METRICS`].
    metric: usize,
    limit: usize,
    is_ascending: bool,
}

/// `CLUSTER SLOT-STATS SLOTSRANGE first last`, or `CLUSTER SLOT-STATS ORDERBY metric [LIMIT count] [ASC | DESC]`
pub(super) fn slot_stats(call: &mut Call, args: Args) -> Result {
    let (slots, ranking) = match args[2..] {
        [word, first, last] if word.eq_ignore_ascii_case(b"slotsrange") => (slot(first)?..=slot(last)?, None),
        [word, metric, ref options @ ..] if word.eq_ignore_ascii_case(b"orderby") => {
            (0..=SLOTS - 1, Some(Ranking::parse(metric, options)?))
        }
        _ => return Err(bad_input("unknown subcommand or wrong number of arguments for 'slot-stats'")),
    };
    if let (first, last) = (slots.start(), slots.end())
        && first > last
    {
        return Err(bad_input(format!("Start slot number {first} is greater than end slot number {last}")));
    }
    let counts = count_keys_by_slot(call, slots)?;
    let mut rows = Vec::from_iter(counts.into_iter().map(|(slot, keys)| {
        let SlotTotals { nanos, request_bytes, reply_bytes } = call.node.metrics.samples.of_slot(slot);
        (slot, [keys, nanos / 1000, request_bytes, reply_bytes])
    }));
    if let Some(Ranking { metric, limit, is_ascending }) = ranking {
        match is_ascending {
            true => rows.sort_by_key(|(_, figures)| figures[metric]),
            false => rows.sort_by_key(|(_, figures)| Reverse(figures[metric])),
        }
        rows.truncate(limit);
    }
    let write = |out: &mut edkv_wire::resp::Writer| {
        out.array(rows.len());
        for (slot, figures) in rows {
            out.array(2);
            out.int(slot.into());
            out.map(SLOT_METRICS.len());
            for (name, figure) in SLOT_METRICS.into_iter().zip(figures) {
                out.bulk(name);
                out.int(figure as i64);
            }
        }
    };
    edkv_session::conclude_on_shards(call, |call| call.write_long_reply(write))
}

fn slot(word: &[u8]) -> Result<u16> {
    let slot = number(word).ok().filter(|&slot| slot < SLOTS.into());
    slot.map(|slot| slot as u16).ok_or_else(|| bad_input("Invalid or out of range slot"))
}

impl Ranking {
    fn parse(metric: &[u8], options: Args) -> Result<Self> {
        let metric = SLOT_METRICS.iter().position(|name| metric.eq_ignore_ascii_case(name.as_bytes()));
        let metric = metric.ok_or_else(|| bad_input("Unrecognized sort metric for ORDERBY."))?;
        let (mut options, mut limit, mut is_ascending) = (options.iter(), None, None);
        while let Some(option) = options.next() {
            let is_repeated = match option.to_ascii_lowercase().as_slice() {
                order @ (b"asc" | b"desc") => is_ascending.replace(order == b"asc").is_some(),
                b"limit" => {
                    let count = number(options.next().ok_or_else(|| bad_input("syntax error"))?).unwrap_or(0);
                    if !(1..=SLOTS.into()).contains(&count) {
                        return Err(bad_input("Limit has to lie in between 1 and 16384 (maximum number of slots)."));
                    }
                    limit.replace(count as usize).is_some()
                }
                _ => return Err(bad_input("syntax error")),
            };
            if is_repeated {
                return Err(bad_input("Multiple filters of the same type are disallowed."));
            }
        }
        Ok(Self { metric, limit: limit.unwrap_or(16), is_ascending: is_ascending == Some(true) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_have_valkeys_bounds_and_count_all_the_calls_up_to_them() {
        let mut nanos = Histogram::new(2).unwrap();
        [300, 12_000, 29_000, 29_500, 83_000].into_iter().for_each(|took| nanos.record_n(took, 10).unwrap());
        assert_eq!(buckets(&nanos), [[1, 10], [16, 20], [33, 40], [132, 50]]);
    }
}
