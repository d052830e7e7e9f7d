//! Shard lists, tables and printing, shared by several subcommands.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Write};
use std::ops::RangeInclusive;

use comfy_table::{Table, presets};
use edkv_cluster::MAX_SHARDS;
use edkv_wire::META_GROUP;
use edkv_wire::status::ReplicaStatus;

/// How many keys `replicas` hold, unless the user may not count them.
pub(crate) fn key_count<'a>(replicas: impl IntoIterator<Item = &'a ReplicaStatus>) -> String {
    let count: Option<u64> = replicas.into_iter().map(|replica| (!replica.hides_keys).then_some(replica.keys)).sum();
    count.map_or_else(|| "hidden".to_owned(), |count| count.to_string())
}

/// Writes to stdout. A closed pipe, as with `| head`, is not an error.
pub(crate) fn print(bytes: &[u8]) -> io::Result<()> {
    let mut stdout = io::stdout();
    match stdout.write_all(bytes).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome,
    }
}

/// How JSON output gives bytes that are not UTF-8.
pub(crate) fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Parses one item of a shard list such as `0-7,12`.
pub(crate) fn shard_range(text: &str) -> anyhow::Result<RangeInclusive<u32>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.parse()?..=last.parse()?;
    anyhow::ensure!(!range.is_empty() && *range.end() < MAX_SHARDS, "that is no range of shards");
    Ok(range)
}

/// Formats sorted shard numbers, as `shards 0-3, 7`.
pub(crate) fn list(shards: &[u32]) -> String {
    let runs = shards.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    format!("shard{} {}", if shards.len() == 1 { "" } else { "s" }, runs.collect::<Vec<_>>().join(", "))
}

/// Formats sorted group numbers, as `shards 0-3 and the meta group`.
pub(crate) fn group_names<'a>(groups: impl IntoIterator<Item = &'a u32>) -> String {
    let (shards, meta_group): (Vec<u32>, Vec<u32>) = groups.into_iter().partition(|&&group| group != META_GROUP);
    let parts = [(!shards.is_empty()).then(|| list(&shards)), meta_group.first().map(|_| "the meta group".into())];
    parts.into_iter().flatten().collect::<Vec<_>>().join(" and ")
}

/// Merges identical remarks, and prefixes each with the [`list`] of the shards that it applies to.
pub(crate) fn gather(remarks: impl Iterator<Item = (u32, String)>) -> impl Iterator<Item = String> {
    let mut shards_by_remark = BTreeMap::<_, Vec<_>>::new();
    remarks.for_each(|(shard, remark)| shards_by_remark.entry(remark).or_default().push(shard));
    shards_by_remark.into_iter().map(|(remark, shards)| format!("{}: {remark}", list(&shards)))
}

pub(crate) fn table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    Table::new().load_preset(presets::NOTHING).set_header(header).add_rows(rows).trim_fmt()
}
