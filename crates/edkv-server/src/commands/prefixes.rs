//! `ED.PREFIXES`: which kinds of keys take the node's memory. It samples the keys when asked, so a put keeps no count.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use edkv_session::{Args, Caller as _, Flags, KeyAccess, Result};
use edkv_wire::prefixes::{Prefix, Prefixes};

use super::{Call, Command};

/// Enough to tell a prefix's part of the keys to within about 2%.
const SAMPLED_KEYS: usize = 2048;
const LISTED_PREFIXES: usize = 5;
const LONGEST_PREFIX_BYTES: usize = 48;

pub(super) fn rows() -> Vec<Command> {
    vec![Command::new("ed.prefixes", 1, Flags::SLOW, prefixes)]
}

fn prefixes(call: &mut Call, _: Args) -> Result {
    super::check_loaded(call)?;
    call.require_permit(true)?;
    let (replicas, permissions) = (&call.node.host.replicas, call.caller.permissions());
    let every = replicas.each_shard(|shard| shard.store().len()).sum::<usize>().div_ceil(SAMPLED_KEYS).max(1);
    let mut sizes = BTreeMap::<String, u64>::new();
    let sample = |shard: &mut edkv_core::replica::Shard| {
        let keys = shard.store().sample_memory(every, fastrand::usize(..));
        for (key, bytes) in keys.filter(|(key, _)| permissions.allows_key(key, KeyAccess::Read)) {
            *sizes.entry(pattern_of(key)).or_default() += bytes as u64;
        }
    };
    replicas.each_shard(sample).for_each(drop);
    let mut largest = Vec::from_iter(sizes.into_iter().map(|(pattern, bytes)| Prefix { pattern, bytes }));
    largest.sort_by_key(|it| Reverse(it.bytes));
    largest.truncate(LISTED_PREFIXES);
    let reply = serde_json::to_string(&Prefixes { one_key_in: every as u64, largest }).expect("it is plain data");
    call.out().bulk(reply);
    Ok(())
}

/// A key up to its first colon, digit or hash tag. A tag at the start usually names one user or trip, and is left out.
fn pattern_of(key: &[u8]) -> String {
    let start = &key[..key.len().min(LONGEST_PREFIX_BYTES)];
    let tag_end = start.iter().position(|&byte| byte == b'}').filter(|_| start.starts_with(b"{"));
    let (tag, name) = tag_end.map_or(("", start), |end| ("{*}", &start[end + 1..]));
    let end = name.iter().enumerate().find_map(|(at, byte)| match byte {
        b':' if at > 0 => Some(at + 1),
        b'0'..=b'9' | b'{' => Some(at),
        _ => None,
    });
    let more = if end.is_some() || start.len() < key.len() { "*" } else { "" };
    format!("{tag}{}{more}", name[..end.unwrap_or(name.len())].escape_ascii())
}

#[cfg(test)]
mod tests {
    use super::pattern_of;

    #[test]
    fn a_pattern_leaves_out_what_tells_one_key_of_a_kind_from_another() {
        let keys = ["driver:17:place", "driver17", "trip{9}", "{u17}:cart:3", "{u17}cart", "jobs", "a\nb:c", ""];
        let patterns = ["driver:*", "driver*", "trip*", "{*}:cart:*", "{*}cart", "jobs", "a\\nb:*", ""];
        assert_eq!(keys.map(|key| pattern_of(key.as_bytes())), patterns);
        assert_eq!(pattern_of(&[b'x'; 1000]), "x".repeat(48) + "*");
    }
}
