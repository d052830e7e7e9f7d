//! Whether the key of a mark or a sync is whole, or may lack a prefix that the client's library adds to plain commands.
//!
//! The work after such a mark goes to any shard, on another connection, and its node may crash before it has told anyone. So
//! a doubtful key stands for every shard. That makes a sync depend on them all, and so a doubt needs a reason: the library's
//! name, or a prefix that the connection has shown.

use std::hash::{DefaultHasher, Hash, Hasher};

use edkv_wire::{hash_tag, is_feed_name};

use crate::dispatch::{Dialect, Handler};
use crate::{Args, Call, Command, Node};

/// How many marked keys a connection waits to see, and how many stems it remembers.
const MOST_KEPT: usize = 16;
/// How much of the end of a marked key is kept.
const TAIL_BYTES: usize = 64;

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

/// Judges the `key` of a mark or a sync.
pub(crate) fn may_lack_prefix<N: Node>(call: &mut Call<N>, key: &[u8]) -> bool {
    let (has_prefixes, evidence) = (call.routing.library.has_key_prefixes(), &mut call.routing.prefixes);
    // A prefix moves no key that has a hash tag, unless the prefix has one too.
    if call.routing.dialect == Dialect::Edkv || is_feed_name(key) || !has_prefixes.unwrap_or(hash_tag(key).is_none()) {
        return false;
    }
    let stem = digest(key.split(|&byte| byte == b':' || byte.is_ascii_digit()).next().unwrap_or(key));
    if evidence.whole_stems.contains(&stem) {
        return false;
    }
    let tail = (!key.iter().all(u8::is_ascii_digit)).then(|| key[key.len().saturating_sub(TAIL_BYTES)..].into());
    keep(&mut evidence.awaited, Marked { digest: digest_of_key(key), stem, len: key.len(), tail });
    has_prefixes.unwrap_or(evidence.has_shown_prefix)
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
