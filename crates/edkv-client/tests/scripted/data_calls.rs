//! The Rust driver's calls for conditional puts, sorted sets and the feed, and their results as words.

use std::sync::Arc;
use std::time::Duration;

use edkv_client::{
    Answer, Change, Client, Edit, Error, Event, Feed, Nearby, Pending, Position, Put, Record, Reply, Value,
    WriteCommands,
};

use crate::drivers::short;

pub(crate) type SharedFeed = Arc<tokio::sync::Mutex<Option<Feed>>>;

/// Makes one of the calls that a client and a scope share. The last word may be `ttl=SECONDS` or `durable`.
pub(crate) async fn data_call(target: &impl WriteCommands, name: &str, words: &[&str]) -> Result<String, Error> {
    let number = |word: &str| word.parse::<f64>().unwrap();
    let at = |longitude, latitude| Position { longitude: number(longitude), latitude: number(latitude) };
    let last = words[words.len() - 1];
    let ttl = last.strip_prefix("ttl=").map(|ttl| Duration::from_secs_f64(number(ttl)));
    let options = Put { ttl, durable: last == "durable" };
    let yes = |is_so| if is_so { "yes" } else { "no" }.to_owned();
    let scored = |all: Vec<(Vec<u8>, f64)>| join(all.iter().map(|(it, score)| format!("{} {score}", text(it))));
    let place = |it: Position| format!("{} {}", it.longitude, it.latitude);
    let nearby = |it: Nearby| format!("{} {} {}", text(&it.member), it.metres, place(it.position));
    let or_nil = |found: Option<String>| found.unwrap_or("nil".to_owned());
    match (name, words) {
        ("put_if_absent", &[key, value, ..]) => answer(target.put_if_absent(key, value, options), yes).await,
        ("put_if_equal", &[key, old, new, ..]) => answer(target.put_if_equal(key, old, new, options), yes).await,
        ("del_if_equal", &[key, value]) => answer(target.del_if_equal(key, value), yes).await,
        ("zadd", &[key, member, score, ..]) => answer(target.zadd(key, [(member, number(score))], options), show).await,
        ("geoadd", &[key, member, x, y, ..]) => answer(target.geoadd(key, [(member, at(x, y))], options), show).await,
        ("zincrby", &[key, member, amount]) => answer(target.zincrby(key, member, number(amount)), show).await,
        ("zrem", &[key, member]) => answer(target.zrem(key, member), yes).await,
        ("zcard", &[key]) => answer(target.zcard(key), show).await,
        ("zscore", &[key, member]) => answer(target.zscore(key, member), |it| or_nil(it.map(show))).await,
        ("geopos", &[key, member]) => answer(target.geopos(key, member), |it| or_nil(it.map(place))).await,
        ("zrange", &[key, from, to]) => answer(target.zrange(key, number(from) as _, number(to) as _), scored).await,
        ("zrange_by_score", &[key, min, max, limit]) => {
            answer(target.zrange_by_score(key, number(min), number(max), number(limit) as _), scored).await
        }
        ("nearest", &[key, x, y, metres, count]) => {
            let search = target.nearest(key, at(x, y), number(metres), number(count) as _);
            answer(search, |found| join(found.into_iter().map(nearby))).await
        }
        ("eval", &[key, script, ref args @ ..]) => {
            answer(target.eval(script, &bytes(&[key]), &bytes(args)), reply).await
        }
        ("eval_ro", &[key, script]) => answer(target.eval_ro(script, &bytes(&[key]), &[]), reply).await,
        ("eval", &[script]) => answer(target.eval(script, &[], &[]), reply).await,
        ("query", &[name, key, ref rest @ ..]) => answer(target.query(name, key, &bytes(rest)), reply).await,
        _ => panic!("there is no call {name} {words:?}"),
    }
}

pub(crate) async fn follow(client: &Client, feed: &SharedFeed, call: &[&str]) -> Result<String, Error> {
    Ok(match (call, &mut *feed.lock().await) {
        (["feed", position @ ..], feed) => {
            *feed = Some(client.feed(position.join(" ").parse().unwrap()));
            "ok".to_owned()
        }
        (["feed_end"], _) => client.feed_end().await?.to_string(),
        (["feed.position"], Some(feed)) => format!("at {}", feed.position()),
        (["feed.next"], Some(feed)) => {
            let event = match feed.next().await? {
                Event::Changes { shard, changes } => format!("changes {shard} {}", join(changes.iter().map(change))),
                Event::Split { shard, child, .. } => format!("split {shard} {child}"),
                Event::Snapshot { shard, keys } => {
                    format!("snapshot {shard} {}", join(keys.records.iter().map(record)))
                }
            };
            format!("{event} at {}", feed.position())
        }
        _ => panic!("there is no call {call:?}"),
    })
}

pub(crate) async fn answer<T>(call: Pending<Answer<T>>, describe: impl FnOnce(T) -> String) -> Result<String, Error> {
    call.await.map(|answer| join([describe(answer.value), short(answer.receipt)]))
}

pub(crate) fn reply(value: Reply) -> String {
    match value {
        Reply::Int(number) => show(number),
        Reply::Array(items) => join(items.into_iter().map(reply)),
        other => other.as_str().map_or(format!("{other:?}"), str::to_owned),
    }
}

pub(crate) fn bytes<'a>(words: &[&'a str]) -> Vec<&'a [u8]> {
    words.iter().map(|word| word.as_bytes()).collect()
}

fn change(Change { id, key, edit }: &Change) -> String {
    let (op, details, expires_at) = match edit {
        Edit::Set { value, expires_at } => ("set", text(value), expires_at),
        Edit::Del => ("del", String::new(), &None),
        Edit::Expire { expires_at } => ("expire", String::new(), expires_at),
        Edit::Hset { field, value } => ("hset", join([text(field), text(value)]), &None),
        Edit::Hdel { field } => ("hdel", text(field), &None),
        Edit::Zadd { member, score, expires_at } => ("zadd", join([text(member), show(score)]), expires_at),
        Edit::Hexpire { .. }
        | Edit::Sadd { .. }
        | Edit::Srem { .. }
        | Edit::Lset { .. }
        | Edit::Ldel { .. }
        | Edit::Xadd { .. }
        | Edit::Xdel { .. }
        | Edit::Xsetid { .. } => unreachable!("real clusters test these"),
        Edit::Zrem { member } => ("zrem", text(member), &None),
        Edit::Copy { source, expires_at } => ("copy", text(source), expires_at),
        Edit::Flush => ("flush", String::new(), &None),
    };
    join([show(id), show(op), text(key), details, join(expires_at.map(show))])
}

fn record((key, Record { value, expires_at }): (&Vec<u8>, &Record)) -> String {
    let value = match value {
        Value::String(value) => text(value),
        Value::Hash(fields) => join(fields.iter().flat_map(|(field, value)| [text(field), text(value)])),
        Value::Set(_) | Value::List(_) | Value::Stream(_) => unreachable!("real clusters test these"),
        Value::SortedSet(members) => join(members.iter().flat_map(|(member, score)| [text(member), show(score)])),
    };
    join([text(key), value, join(expires_at.map(show))])
}

fn join(words: impl IntoIterator<Item = String>) -> String {
    words.into_iter().filter(|word| !word.is_empty()).collect::<Vec<_>>().join(" ")
}

fn text(bytes: &[u8]) -> String {
    show(bytes.escape_ascii())
}

fn show(value: impl ToString) -> String {
    value.to_string()
}
