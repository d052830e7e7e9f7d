//! Ways of putting things that several subcommands share.

use std::collections::BTreeMap;

use comfy_table::{Table, presets};

/// Shard numbers, in order, as `shards 0-3, 7`.
pub(crate) fn list(shards: &[u32]) -> String {
    let runs = shards.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    format!("shard{} {}", if shards.len() == 1 { "" } else { "s" }, runs.collect::<Vec<_>>().join(", "))
}

/// Says each remark once, after the [`list`] of shards that it is about.
pub(crate) fn gather(remarks: impl Iterator<Item = (u32, String)>) -> impl Iterator<Item = String> {
    let mut shards_by_remark = BTreeMap::<_, Vec<_>>::new();
    remarks.for_each(|(shard, remark)| shards_by_remark.entry(remark).or_default().push(shard));
    shards_by_remark.into_iter().map(|(remark, shards)| format!("{}: {remark}", list(&shards)))
}

pub(crate) fn table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    Table::new().load_preset(presets::NOTHING).set_header(header).add_rows(rows).trim_fmt()
}
