//! Translates the model's steps into real commands, and the replies into the model's results.

use ed_raft::Refusal;
use edkv_core::replica::{Now, Shard};
use edkv_store::{Context, EXPIRY_IN_DOUBT, Growth, Scan, Snapshot, Store, Transaction, Watch, lookup};
use edkv_wire::Receipt;
use edkv_wire::resp::{Reply, Writer};

use crate::model::{EXPIRES_BY_MEMBER, FIRST_HASH, KEYS, Step};
use crate::scenario::{LARGEST_SORTED_SET, Scenario};

/// A client's watches on one shard.
pub(super) struct Connection {
    watches: [Option<Watch>; KEYS as usize],
    sorted_sets: bool,
    field_expiry: bool,
    /// Whether a sorted set can be too large to replace.
    has_huge_sets: bool,
}

impl Connection {
    pub(super) fn new(&Scenario { sorted_sets, field_expiry, .. }: &Scenario, largest_value: u64) -> Self {
        let has_huge_sets = sorted_sets && largest_value > LARGEST_SORTED_SET.into();
        Self { watches: Default::default(), sorted_sets, field_expiry, has_huge_sets }
    }

    pub(super) fn forget_watches(&mut self) {
        self.watches = Default::default();
    }

    /// Runs `steps` as one `MULTI`.
    pub(super) fn run(
        &mut self,
        shard: &mut Shard,
        now: Now,
        steps: &[Step],
    ) -> Result<(Vec<Option<i64>>, Receipt), Refusal> {
        if steps == [Step::CountAndScan] {
            return count_and_scan(shard, now);
        }
        let watch = &mut self.watches[usize::from(steps[0].key())];
        let is_unchanged =
            watch.as_ref().is_some_and(|watch| shard.store().is_unchanged(watch, shard.wall_time(now).earliest_ms));
        let steps = if matches!(steps[0], Step::IfUnchanged(_)) && !is_unchanged { &steps[..1] } else { steps };

        let (mut results, mut out) = (Vec::new(), Writer::default());
        let receipt = shard.execute(now, &mut out, |transaction, out| {
            let mut call = |command: &str| call(transaction, command, out);
            results = match as_mset(steps) {
                Some(mset) => vec![call(&mset); steps.len()],
                None => steps
                    .iter()
                    .map(|&step| match step.key() {
                        FIRST_HASH.. if self.sorted_sets => perform_on_sorted_set(step, is_unchanged, &mut call),
                        EXPIRES_BY_MEMBER if self.field_expiry => {
                            perform_with_field_expiry(step, is_unchanged, &mut call)
                        }
                        _ => perform(step, is_unchanged, &mut call),
                    })
                    .collect(),
            };
        })?;
        // The checks treat these like any other refusal of a write. Only a huge sorted set may be too much work.
        let is_error = |error: &[u8]| out.as_bytes().starts_with(error);
        let is_too_much = is_error(b"-ERR too much work");
        let may_be_too_much = self.has_huge_sets && steps.iter().any(|step| step.key() >= FIRST_HASH);
        assert!(!is_too_much || may_be_too_much, "{steps:?} is too much work");
        let is_in_doubt = out.as_bytes().get(1..).is_some_and(|it| it.starts_with(EXPIRY_IN_DOUBT.as_bytes()));
        if is_in_doubt {
            let time = shard.wall_time(now);
            assert!(time.latest_ms - time.earliest_ms > 500, "{steps:?} is refused, although the time is {time:?}");
        }
        if is_too_much || is_error(b"-DISKFULL") || is_error(b"-OOM") || is_in_doubt {
            return Err(Refusal::WindowFull);
        }

        if let [Step::Watch(key)] = steps {
            let new = shard.watch_key(now, format!("k{key}").as_bytes())?;
            watch.replace(new).into_iter().for_each(|old| shard.unwatch_key(old));
        }
        Ok((results, receipt))
    }
}

/// `DBSIZE`, and then `SCAN` in the smallest steps.
fn count_and_scan(shard: &mut Shard, now: Now) -> Result<(Vec<Option<i64>>, Receipt), Refusal> {
    let (count, scan) = (shard.count(now)?, Scan { pattern: None, type_name: None, count: 1 });
    let (mut cursor, mut found) = (0, 0);
    loop {
        match shard.scan(now, cursor, &scan, &mut Default::default(), |key| found += 1 << (key[1] - b'0'))? {
            (Ok(0), receipt) => return Ok((vec![Some(count as i64), Some(found)], receipt)),
            (next, _) => cursor = next.expect("a few short keys are little work"),
        }
    }
}

pub(crate) fn chunks_of(mut snapshot: Snapshot) -> Vec<Vec<u8>> {
    let mut chunk = Vec::new();
    std::iter::from_fn(|| snapshot.next_chunk(&mut chunk).then(|| chunk.clone())).collect()
}

/// The value of every key in the chunks of a snapshot.
pub(crate) fn values_in(chunks: &[Vec<u8>]) -> Vec<Option<i64>> {
    let (mut store, mut values) = (Store::new(0), Vec::new());
    chunks.iter().for_each(|chunk| store.load_chunk(chunk).expect("a snapshot can be loaded"));
    let context = Context { now_ms: 0, uncertainty_ms: 0, index: 0, room: 0, memory_room: 0, growth: Growth::ANY };
    let read = store.execute_all(context, &mut Writer::default(), |transaction, out| {
        for key in 0..KEYS {
            let start = out.len();
            call(transaction, &format!("TYPE k{key}"), out);
            let is_sorted_set = out.as_bytes()[start..].starts_with(b"+zset");
            let (step, call) = (Step::Get(key), |get: &str| call(transaction, get, out));
            values.push(if is_sorted_set {
                perform_on_sorted_set(step, false, call)
            } else {
                perform(step, false, call)
            });
        }
    });
    read.expect("reads need no window");
    values
}

/// Runs a command whose reply is a number or nil.
pub(crate) fn call(transaction: &mut Transaction, command: &str, out: &mut Writer) -> Option<i64> {
    let args: Vec<&[u8]> = command.split(' ').map(str::as_bytes).collect();
    let start = out.len();
    transaction.run(lookup(args[0]).expect("the store has the command"), &args, out);
    number_in(&out.as_bytes()[start..])
}

fn perform(step: Step, is_unchanged: bool, mut call: impl FnMut(&str) -> Option<i64>) -> Option<i64> {
    match (step, step.key() >= FIRST_HASH) {
        (Step::Get(key) | Step::Watch(key), false) => call(&format!("GET k{key}")),
        (Step::Get(key) | Step::Watch(key), true) => call(&format!("HGET k{key} f")),
        (Step::Type(key), _) => call(&format!("TYPE k{key}")),
        (Step::CountAndScan, _) => unreachable!("it is no part of a transaction"),
        (Step::Set(key, value), false) => call(&format!("SET k{key} {value}")),
        (Step::Set(key, value), true) => {
            call(&format!("HSET k{key} f {value}"));
            call(&format!("PERSIST k{key}"));
            None
        }
        (Step::SetLarge(key, value, bytes), _) => {
            call(&format!("HSET k{key} padding {}", "x".repeat(bytes as usize)));
            perform(Step::Set(key, value), is_unchanged, call)
        }
        (Step::Add(key, amount), false) => call(&format!("INCRBY k{key} {amount}")),
        (Step::Add(key, amount), true) => call(&format!("HINCRBY k{key} f {amount}")),
        (Step::Delete(key), false) => call(&format!("DEL k{key}")),
        (Step::Delete(key), true) => call(&format!("HDEL k{key} f padding")).map(|fields| fields.min(1)),
        (Step::Expire(key, life_ms), _) => call(&format!("PEXPIRE k{key} {life_ms}")),
        (Step::IfUnchanged(key), _) => {
            call(&format!("EXISTS k{key}"));
            Some(is_unchanged.into())
        }
    }
}

/// The key expires with its last field. `HSET` removes that field's expiry, and `HINCRBY` keeps it.
fn perform_with_field_expiry(step: Step, is_unchanged: bool, mut call: impl FnMut(&str) -> Option<i64>) -> Option<i64> {
    let Step::Expire(key, life_ms) = step else { return perform(step, is_unchanged, call) };
    call(&format!("HDEL k{key} padding"));
    // The step is a write, and a field that gets the deadline that it has is not logged.
    call(&format!("HPEXPIRE k{key} {} FIELDS 1 f", life_ms + 1));
    call(&format!("HPEXPIRE k{key} {life_ms} FIELDS 1 f")).map(|reply| reply.max(0))
}

/// The value is the score of the member `f`. Padding is members with the score -1.
fn perform_on_sorted_set(step: Step, is_unchanged: bool, mut call: impl FnMut(&str) -> Option<i64>) -> Option<i64> {
    const NAME_BYTES: usize = 200;
    let unpad = format!("ZREMRANGEBYSCORE k{} -1 -1", step.key());
    match step {
        Step::Get(key) | Step::Watch(key) => call(&format!("ZSCORE k{key} f")),
        Step::Set(key, value) => {
            // The model counts every `Set` as a write, but `ZADD` of the same score is none.
            call(&format!("ZREM k{key} f"));
            call(&format!("ZADD k{key} {value} f"));
            call(&format!("PERSIST k{key}"));
            None
        }
        Step::SetLarge(key, value, bytes) => {
            let zeros = "0".repeat(NAME_BYTES - 4);
            let pad = |n| format!(" -1 {zeros}{n:04}");
            call(&unpad);
            call(&format!("ZADD k{key}{}", (0..=bytes as usize / NAME_BYTES).map(pad).collect::<String>()));
            perform_on_sorted_set(Step::Set(key, value), is_unchanged, call)
        }
        Step::Add(key, amount) => call(&format!("ZINCRBY k{key} {amount} f")),
        Step::Delete(key) => {
            call(&unpad);
            call(&format!("ZREM k{key} f"))
        }
        Step::Expire(key @ EXPIRES_BY_MEMBER, life_ms) => {
            call(&unpad);
            let removed = call(&format!("ZSCORE k{key} f")).inspect(|_| _ = call(&format!("ZREM k{key} f")));
            removed.map_or(Some(0), |score| call(&format!("ED.ZADD k{key} PX {life_ms} {score} f")))
        }
        Step::Expire(..) | Step::Type(_) | Step::IfUnchanged(_) | Step::CountAndScan => {
            perform(step, is_unchanged, call)
        }
    }
}

/// A single `MSET`, if there are several steps and all of them set strings.
fn as_mset(steps: &[Step]) -> Option<String> {
    let pair = |step: &Step| match step {
        Step::Set(key, value) if *key < FIRST_HASH && steps.len() > 1 => Some(format!(" k{key} {value}")),
        _ => None,
    };
    Some(format!("MSET{}", steps.iter().map(pair).collect::<Option<String>>()?))
}

fn number_in(reply: &[u8]) -> Option<i64> {
    // A transaction that finds the window full writes no further replies.
    match Reply::parse(reply).expect("the reply is RESP")?.0 {
        Reply::Int(number) => Some(number),
        Reply::Array(one) if one.len() == 1 => one[0].as_int(),
        Reply::Simple(word) if ["string", "hash", "zset"].contains(&word.as_str()) => Some(1),
        Reply::Nil | Reply::Simple(_) => None,
        reply => Some(reply.as_str().and_then(|text| text.parse().ok()).unwrap_or_else(|| panic!("got {reply:?}"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_sorted_sets_can_be_replaced_and_deleted() {
        let mut store = Store::new(0);
        let large = |key| vec![Step::SetLarge(key, 1, LARGEST_SORTED_SET)];
        let transactions = [large(4), large(4), large(5), vec![Step::Delete(4), Step::Delete(5)]];
        for (index, steps) in (1..).zip(transactions) {
            let (room, memory_room, mut out) = (usize::MAX, usize::MAX, Writer::default());
            let context = Context { now_ms: 0, uncertainty_ms: 0, index, room, memory_room, growth: Growth::ANY };
            let outcome = store.execute_all(context, &mut out, |transaction, out| {
                steps.iter().for_each(|&step| _ = perform_on_sorted_set(step, false, |it| call(transaction, it, out)));
            });
            assert!(outcome.is_ok() && !out.as_bytes().starts_with(b"-"), "{steps:?} is refused");
        }
    }

    #[test]
    fn a_step_that_gives_a_field_the_deadline_that_it_has_is_a_write() {
        let mut store = Store::new(0);
        for (index, step) in (1..).zip([
            Step::Set(EXPIRES_BY_MEMBER, 1),
            Step::Expire(EXPIRES_BY_MEMBER, 9),
            Step::Expire(EXPIRES_BY_MEMBER, 9),
        ]) {
            let room = usize::MAX;
            let context = Context { now_ms: 1, uncertainty_ms: 0, index, room, memory_room: room, growth: Growth::ANY };
            let outcome = store.execute_all(context, &mut Writer::default(), |keys, out| {
                perform_with_field_expiry(step, false, |command| call(keys, command, out));
            });
            assert!(outcome.unwrap().has_effect, "step {index}");
        }
    }
}
