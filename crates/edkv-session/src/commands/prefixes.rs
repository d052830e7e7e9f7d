//! Whether the key of a mark or a sync is whole, or may lack a prefix that the client's library adds to plain commands.
//!
//! The work after such a mark goes to any shard, on another connection, and its node may crash before it has told anyone. So
//! a doubtful key stands for every shard. That makes a sync depend on them all, and so a doubt needs a reason: the library's
//! name, or a prefix that the connection or the stored keys show.

use std::hash::{DefaultHasher, Hash, Hasher};

use edkv_core::replica::{Now, Shard};
use edkv_store::{Scan, Work};
use edkv_wire::{hash_tag, is_feed_name};

use crate::dispatch::{Dialect, Handler};
use crate::{Args, Call, Command, Node};

/// How many marked keys a connection waits to see, and how many stems it remembers.
const MOST_KEPT: usize = 16;
/// How much of the end of a marked key is kept.
const TAIL_BYTES: usize = 64;
/// How many stored keys are searched for a prefix: in the first step, and then if those have not decided it.
const SAMPLE: [usize; 2] = [16, 240];
/// The longest prefix, and the longest stem, that is looked for there.
const SEARCHED_BYTES: usize = 64;

/// What one connection has shown. If it marks `trip:1`, and then names `trip:1` in a plain command, all its keys with the
/// *stem* `trip` are whole. If it names `app:trip:1` instead, its library adds a prefix.
#[derive(Default)]
pub(crate) struct Evidence {
    awaited: Vec<Marked>,
    whole_stems: Vec<u64>,
    has_shown_prefix: bool,
}

#[derive(PartialEq)]
struct Marked {
    digest: u64,
    stem: u64,
    len: usize,
    /// `None` if the key is a number, since many unrelated keys end in one.
    tail: Option<Box<[u8]>>,
}

impl Marked {
    fn is_prefixed_in(&self, key: &[u8]) -> bool {
        key.len() > self.len
            && !key[key.len() - self.len - 1].is_ascii_alphanumeric()
            && self.tail.as_ref().is_some_and(|tail| key.ends_with(tail))
    }
}

impl Evidence {
    /// Call at each command that the client may send.
    #[inline(always)]
    pub(crate) fn note<N: Node>(&mut self, command: &Command<N>, args: Args) {
        if !self.awaited.is_empty() {
            self.look_for_awaited(command, args);
        }
    }

    #[inline(never)]
    fn look_for_awaited<N: Node>(&mut self, command: &Command<N>, args: Args) {
        if let Handler::Data(data) = command.handler
            && !command.name.starts_with("ed.")
            && let Some(key) = data.spec.keys(args).next()
        {
            let used = digest_of_key(key);
            if let Some(&Marked { stem, .. }) = self.awaited.iter().find(|it| it.digest == used) {
                self.awaited.retain(|it| it.stem != stem);
                keep(&mut self.whole_stems, stem);
            } else {
                self.has_shown_prefix |= self.awaited.iter().any(|it| it.is_prefixed_in(key));
            }
        }
    }
}

/// Judges the `key` of a mark, or of a sync without a receipt. `shard` is the key's.
pub(crate) fn may_lack_prefix<N: Node>(call: &mut Call<N>, key: &[u8], shard: &mut Shard) -> bool {
    !is_whole(call, key)
        && (call.routing.library.has_key_prefixes() == Some(true)
            || call.routing.prefixes.has_shown_prefix
            || is_stored_only_with_prefix(shard, call.now, stem_of(key)))
}

/// Whether `key` is known to lack no prefix. If not, the connection watches for it.
pub(crate) fn is_whole<N: Node>(call: &mut Call<N>, key: &[u8]) -> bool {
    let (has_prefixes, evidence) = (call.routing.library.has_key_prefixes(), &mut call.routing.prefixes);
    // A prefix moves no key that has a hash tag, unless the prefix has one too.
    if call.routing.dialect == Dialect::Edkv || is_feed_name(key) || !has_prefixes.unwrap_or(hash_tag(key).is_none()) {
        return true;
    }
    let stem = digest(stem_of(key));
    if evidence.whole_stems.contains(&stem) {
        return true;
    }
    let tail = (!key.iter().all(u8::is_ascii_digit)).then(|| key[key.len().saturating_sub(TAIL_BYTES)..].into());
    keep(&mut evidence.awaited, Marked { digest: digest_of_key(key), stem, len: key.len(), tail });
    false
}

/// Whether a sample of `shard` has keys such as `app:trip:7`, and none such as `trip:7`. Each kind of key is spread over all
/// shards, so this needs nothing of the connection, which may be new for each request.
fn is_stored_only_with_prefix(shard: &mut Shard, now: Now, stem: &[u8]) -> bool {
    if !(1..=SEARCHED_BYTES).contains(&stem.len()) {
        return false;
    }
    let has_stem = |key: &[u8]| key.strip_prefix(stem).is_some_and(|rest| rest.first().is_none_or(ends_stem));
    let (mut cursor, mut has_bare, mut has_prefixed) = (0, false, false);
    for count in SAMPLE {
        let (scan, mut work) = (Scan { pattern: None, type_name: None, count }, Work::LIGHT);
        let step = shard.scan(now, cursor, &scan, &mut work, |key| {
            let follows_prefix = |at: usize| !key[at - 1].is_ascii_alphanumeric() && has_stem(&key[at..]);
            has_bare |= has_stem(key);
            has_prefixed = has_prefixed || (1..key.len()).take(SEARCHED_BYTES).any(follows_prefix);
        });
        match step {
            Ok((Ok(next), _)) if next != 0 && !has_bare => cursor = next,
            _ => break,
        }
    }
    has_prefixed && !has_bare
}

fn stem_of(key: &[u8]) -> &[u8] {
    key.split(ends_stem).next().unwrap_or(key)
}

fn ends_stem(byte: &u8) -> bool {
    *byte == b':' || byte.is_ascii_digit()
}

fn keep<T: PartialEq>(list: &mut Vec<T>, item: T) {
    list.retain(|other| *other != item);
    list.truncate(MOST_KEPT - 1);
    list.insert(0, item);
}

/// Keys are alike if they are equal to the end of their hash tag.
fn digest_of_key(key: &[u8]) -> u64 {
    digest(hash_tag(key).and_then(|_| key.split_inclusive(|&byte| byte == b'}').next()).unwrap_or(key))
}

fn digest(bytes: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    bytes.hash(&mut hasher);
    hasher.finish()
}
