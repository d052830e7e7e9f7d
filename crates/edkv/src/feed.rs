//! `edkv feed`: prints durable changes as they come.

use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind, Write};
use std::process::ExitCode;

use edkv_client::{Change, Edit, EntryId, Event, Feed, FeedFilter, FeedPosition, Record, Value};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::remote::{Exit, Failure, Remote, Report};

/// The fields of one line of output, named as in `docs/guide/feed.md`.
type Fields = Vec<(String, Vec<u8>)>;

#[derive(clap::Args)]
#[command(mut_arg("json", |arg| arg.help("Print one JSON object for each change, and one at the end")))]
pub(crate) struct Args {
    /// Follow only the keys that begin with one of these [default: every key that the feed keeps]
    #[arg(value_name = "PREFIX")]
    prefixes: Vec<String>,
    /// Print the keys that are there first
    #[arg(long, conflicts_with = "from")]
    snapshot: bool,
    /// Go on from the position that an earlier run with the same prefixes printed [default: the next change]
    #[arg(long, value_name = "POSITION")]
    from: Option<FeedPosition>,
    /// Stop once at least this many lines have been printed [default: at Ctrl-C]
    #[arg(long)]
    count: Option<usize>,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) fn run(Args { prefixes, snapshot, from, count, remote }: Args) -> anyhow::Result<ExitCode> {
    remote.run(async |client| {
        let position = match from.or(snapshot.then(FeedPosition::default)) {
            Some(position) => position,
            None => client.feed_end().await?,
        };
        let mut feed = client.feed_with(FeedFilter::prefixes(prefixes), position);
        let outcome = tokio::select! {
            stopped = stop_signal() => stopped.map_err(Failure::from),
            printed = print_events(&mut feed, count.unwrap_or(usize::MAX), remote.json) => printed,
        };
        let done = Report { exit: Exit::Done, text: Vec::new(), advice: String::new(), json: json!({}) };
        let mut report = outcome.err().map_or(done, Failure::into_report);
        report.json["position"] = json!(feed.position().to_string());
        report.advice = format!("{}\nTo go on, add --from '{}'", report.advice, feed.position()).trim_start().into();
        Ok(report)
    })
}

async fn stop_signal() -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

async fn print_events(feed: &mut Feed, mut lines_left: usize, as_json: bool) -> Result<(), Failure> {
    while lines_left > 0 {
        let (shard, lines) = match feed.next().await? {
            Event::Changes { shard, changes } => {
                let line = |Change { id, key, edit }| (id, fields_of(&key, edit));
                (shard, Vec::from_iter(changes.into_iter().map(line)))
            }
            Event::Snapshot { shard, keys } => {
                let id = feed.position().id(shard).unwrap_or_default();
                let mut lines = vec![(id, vec![("op".into(), "snapshot".into())])];
                for (key, record) in keys.records {
                    lines.extend(edits_that_make(record).into_iter().map(|edit| (id, fields_of(&key, edit))));
                }
                (shard, lines)
            }
            Event::Split { shard, child, slots } => {
                let slots = format!("{}-{}", slots.start(), slots.end());
                let fields = [("op", "split".into()), ("child", child.to_string()), ("slots", slots)];
                let fields = fields.map(|(name, value)| (name.to_owned(), value.into_bytes())).into();
                (shard, vec![(feed.position().id(shard).unwrap_or_default(), fields)])
            }
        };
        lines_left = lines_left.saturating_sub(lines.len());
        let format = if as_json { json_line } else { text_line };
        let text: String = lines.iter().map(|(id, fields)| format(shard, id.to_string(), fields)).collect();
        match io::stdout().write_all(text.as_bytes()) {
            // The position is past changes that nobody has read, so it must not be printed.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => std::process::exit(Exit::Done as i32),
            Err(error) => {
                eprintln!("error: cannot print the changes: {error}");
                std::process::exit(Exit::Failed as i32)
            }
            Ok(()) => {}
        }
    }
    Ok(())
}

fn text_line(shard: u32, id: String, fields: &Fields) -> String {
    let field = |(name, value): &(String, Vec<u8>)| match value.escape_ascii().to_string() {
        word if word.is_empty() || word.contains([' ', '\\']) => format!(" {name}=\"{word}\""),
        word => format!(" {name}={word}"),
    };
    format!("{shard} {id}{}\n", fields.iter().map(field).collect::<String>())
}

fn json_line(shard: u32, id: String, fields: &Fields) -> String {
    let (mut object, mut counts) = (json!({ "shard": shard, "change": id }), HashMap::new());
    let names: HashSet<_> = fields.iter().map(|(name, _)| name).collect();
    for (name, value) in fields {
        // A stream's entry may have a field more than once. No field's own name has a lone backslash, since it is escaped.
        let count = counts.entry(name).and_modify(|count| *count += 1).or_insert(1);
        let text = str::from_utf8(value);
        let would_clash = text.is_err() && names.contains(&format!("{name}_hex"));
        let name = if *count == 1 && !would_clash { name.clone() } else { format!("{name}\\{count}") };
        match text {
            Ok(text) => object[name] = json!(text),
            Err(_) => object[format!("{name}_hex")] = json!(crate::text::hex(value)),
        }
    }
    format!("{object}\n")
}

fn edits_that_make(Record { value, expires_at }: Record) -> Vec<Edit> {
    let mut edits: Vec<_> = match value {
        Value::String(value) => return vec![Edit::Set { value, expires_at }],
        Value::Hash(fields) => fields.into_iter().map(|(field, value)| Edit::Hset { field, value }).collect(),
        Value::SortedSet(members) => {
            members.into_iter().map(|(member, score)| Edit::Zadd { member, score, expires_at: None }).collect()
        }
        Value::Set(members) => members.into_iter().map(|member| Edit::Sadd { member }).collect(),
        Value::List(elements) => elements.into_iter().map(|(position, value)| Edit::Lset { position, value }).collect(),
        Value::Stream(entries) if entries.is_empty() => vec![Edit::Xsetid { id: (0, 0) }],
        Value::Stream(entries) => entries.into_iter().map(|(id, fields)| Edit::Xadd { id, fields }).collect(),
    };
    edits.extend(expires_at.map(|_| Edit::Expire { expires_at }));
    edits
}

fn fields_of(key: &[u8], edit: Edit) -> Fields {
    let id = |(ms, sequence): EntryId| format!("{ms}-{sequence}").into_bytes();
    let (key, mut entry) = ((edit != Edit::Flush).then(|| ("key", key.to_vec())), Vec::new());
    let (op, fields, expires_at) = match edit {
        Edit::Set { value, expires_at } => ("set", vec![("value", value)], expires_at),
        Edit::Del => ("del", vec![], None),
        Edit::Expire { expires_at } => ("expire", vec![], expires_at),
        Edit::Hset { field, value } => ("hset", vec![("field", field), ("value", value)], None),
        Edit::Hexpire { field, expires_at } => ("hexpire", vec![("field", field)], Some(expires_at)),
        Edit::Hdel { field } => ("hdel", vec![("field", field)], None),
        Edit::Zadd { member, score, expires_at } => {
            ("zadd", vec![("member", member), ("score", score.to_string().into())], expires_at)
        }
        Edit::Zrem { member } => ("zrem", vec![("member", member)], None),
        Edit::Sadd { member } => ("sadd", vec![("member", member)], None),
        Edit::Srem { member } => ("srem", vec![("member", member)], None),
        Edit::Lset { position, value } => ("lset", vec![("position", position), ("value", value)], None),
        Edit::Ldel { positions } => {
            let (first, last) = positions.into_inner();
            ("ldel", vec![("position", first), ("through", last)], None)
        }
        Edit::Xadd { id: added, fields } => {
            entry = fields;
            ("xadd", vec![("id", id(added))], None)
        }
        Edit::Xdel { ids } => ("xdel", vec![("id", id(*ids.start())), ("through", id(*ids.end()))], None),
        Edit::Xsetid { id: last } => ("xsetid", vec![("id", id(last))], None),
        Edit::Copy { source, expires_at } => ("copy", vec![("source", source)], expires_at),
        Edit::Flush => ("flush", vec![], None),
    };
    let expiry = expires_at.map(|time| ("expires_at", time.to_string().into_bytes()));
    let own = [("op", op.into())].into_iter().chain(key).chain(fields).chain(expiry);
    let of_entry = entry.into_iter().map(|(name, value)| (format!("field:{}", name.escape_ascii()), value));
    own.map(|(name, value)| (name.to_owned(), value)).chain(of_entry).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_has_every_value_of_a_repeated_field() {
        let fields = ["north", "south"].map(|value| (b"stop".to_vec(), value.into())).into();
        let line = json_line(0, "1-0".into(), &fields_of(b"trip", Edit::Xadd { id: (1, 0), fields }));
        let object: serde_json::Value = serde_json::from_str(&line).unwrap();
        assert_eq!([&object["field:stop"], &object["field:stop\\2"]], ["north", "south"]);
    }

    #[test]
    fn json_keeps_a_field_that_is_not_text_apart_from_one_with_its_hex_name() {
        let fields = vec![(b"map_hex".to_vec(), b"grid".to_vec()), (b"map".to_vec(), vec![0xff])];
        let line = json_line(0, "1-0".into(), &fields_of(b"trip", Edit::Xadd { id: (1, 0), fields }));
        let object: serde_json::Value = serde_json::from_str(&line).unwrap();
        assert_eq!([&object["field:map_hex"], &object["field:map\\1_hex"]], ["grid", "ff"]);
    }
}
