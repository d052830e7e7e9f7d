//! What differs if the source is an edkv cluster, of any build since `0699a59`.
//!
//! Such a source is read like a Redis cluster, from each node that leads shards. The node is scanned shard by shard, since its
//! `SCAN` may also cover shards that it no longer leads. Every shard must stay in one epoch of one history meanwhile, which
//! the shards' marks show.

use anyhow::{Context, Result, bail};
use edkv_client::{Connection, Reply};
use edkv_wire::{Receipt, ShardInfo};

use super::asking::{ask, field};
use super::target::tag_of;

/// Has the node wait, and not refuse a read, while a shard's window is full.
pub(super) const WAIT_FOR_ROOM: [&str; 2] = ["ED.HOLD", "30000"];

pub(super) fn is_edkv(info: &str) -> bool {
    field(info, "edkv_version").is_some()
}

/// How `ED.SCAN` names a shard.
pub(super) struct ShardKey {
    key: String,
    /// Such as `0-255`. `None` if the node is of 0.1.0 or earlier, and takes no slots.
    slots: Option<String>,
}

impl ShardKey {
    /// The first words of a step of a scan.
    pub(super) fn scan_from<'a>(&'a self, cursor: &'a [u8]) -> Vec<&'a [u8]> {
        let slots = self.slots.iter().flat_map(|slots| [&b"SLOTS"[..], slots.as_bytes()]);
        [b"ED.SCAN", self.key.as_bytes(), cursor].into_iter().chain(slots).collect()
    }
}

/// The shards that one node leads, at one time.
pub(super) struct Led {
    pub(super) marks: Vec<Receipt>,
    pub(super) shard_keys: Vec<ShardKey>,
    /// 0 if the user may not count the keys.
    pub(super) keys: u64,
}

impl Led {
    /// Marks the shards of the slots that the node `owns`. Fails unless the node serves them all.
    pub(super) async fn read(connection: &mut Connection, owns: impl Fn(u16) -> bool) -> Result<Self> {
        let (shards, mut marks, mut shard_keys) = (ask(connection, &["ED.SHARDS"]).await?, Vec::new(), Vec::new());
        for row in shards.as_array().unwrap_or_default() {
            let (slot, last) = ShardInfo::parse(row).context("ED.SHARDS got a malformed reply")?.slots.into_inner();
            if owns(slot) {
                let key = tag_of(slot).to_string();
                let mark = match ask(connection, &["ED.MARK", &key, "SHARD"]).await {
                    // Earlier builds lack the word, and their marks are always of one shard.
                    Err(_) => ask(connection, &["ED.MARK", &key]).await.context("a shard's leader has changed")?,
                    Ok(mark) => mark,
                };
                let slots = format!("{slot}-{last}");
                let tried = ask(connection, &["ED.SCAN", &key, "0", "COUNT", "1", "SLOTS", &slots]).await;
                let takes_slots = !tried.is_err_and(|error| format!("{error:#}").contains("syntax error"));
                shard_keys.push(ShardKey { key, slots: takes_slots.then_some(slots) });
                marks.push(Receipt::parse(mark.as_bytes().unwrap_or_default())?);
            }
        }
        let size = match ask(connection, &["DBSIZE", "LOCAL"]).await {
            // Earlier builds lack the word, and always count the shards that they lead.
            Err(error) if format!("{error:#}").contains("wrong number") => ask(connection, &["DBSIZE"]).await?,
            // The user may not read every key. A build that refuses for that reason counts each `FLUSHALL`.
            Err(error) if format!("{error:#}").contains("No permissions to access a key") => Reply::Int(0),
            size => size?,
        };
        let keys = size.as_int().context("DBSIZE got a malformed reply")?;
        Ok(Self { marks, shard_keys, keys })
    }

    /// What must not change during the import. Not every build counts `FLUSHALL`, but that empties the node.
    pub(super) fn state(&self) -> String {
        let epochs = Vec::from_iter(self.marks.iter().map(|mark| (mark.shard, mark.history, mark.epoch)));
        format!("{epochs:?} {}", self.keys == 0)
    }

    /// How many log entries the shards have gained since `start`, which had the same [`Self::state`].
    pub(super) fn entries_since(&self, start: &Self) -> u64 {
        self.marks.iter().zip(&start.marks).map(|(now, then)| now.index.saturating_sub(then.index)).sum()
    }
}

/// Fails unless the source's user may read every key that could match `pattern`. Redis's scans list such keys, but an
/// edkv's leave them out.
pub(super) async fn check_hides_no_key(connection: &mut Connection, pattern: &[u8]) -> Result<()> {
    for key in probes(pattern) {
        // Rights are checked before slots, so a redirect shows that the key is allowed.
        if let Reply::Error(error) = connection.call(&[&b"GET"[..], &key]).await?
            && error.code() == "NOPERM"
        {
            bail!(
                "its user may not read every key, and its scans hide the others. Give the user `~*`, or name the keys to \
                 copy with --match"
            );
        }
    }
    Ok(())
}

/// A user cannot list its own rules. So it tries `pattern` with each `*` left out, and with each filled in a way that only a `*`
/// matches. Any other wildcard counts as a `*` that ends the pattern, and so does the third of four `*`, to keep the key short.
fn probes(pattern: &[u8]) -> [Vec<u8>; 2] {
    let plain = pattern.iter().position(|byte| b"?[\\".contains(byte));
    let pattern = plain.map_or(pattern.to_vec(), |end| [&pattern[..end], b"*"].concat());
    let mut parts = Vec::from_iter(pattern.split(|&byte| byte == b'*'));
    if parts.len() > 4 {
        parts.truncate(3);
        parts.push(b"");
    }
    let mut filling = Vec::from_iter(0..=u8::MAX);
    fastrand::shuffle(&mut filling);
    [parts.join(&filling[..]), parts.concat()]
}
