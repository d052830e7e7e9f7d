//! Whether the key of a mark or a sync is whole, or may lack a prefix that the client's library adds to plain commands.
//!
//! The work after such a mark goes to any shard, on another connection, and its node may crash before it has told anyone. So
//! a key counts as whole only on evidence, and otherwise stands for every shard.

use std::hash::{DefaultHasher, Hash, Hasher};

use edkv_core::replica::Shard;
use edkv_wire::{hash_tag, is_feed_name};

use crate::dispatch::{Dialect, Handler};
use crate::{Args, Call, Command, Node};

/// How many marked keys a connection waits to see, and how many stems it remembers.
const MOST_KEPT: usize = 16;

/// Whether a key may lack a prefix.
pub(crate) enum Doubt {
    None,
    /// A library that adds a prefix never stores the bare key.
    UnlessStored(Box<[u8]>),
    /// The library is known to have prefixes, and another program may have stored the bare key.
    Stands,
}

impl Doubt {
    pub(crate) fn stands(&self, shard: &Shard) -> bool {
        match self {
            Self::None => false,
            Self::UnlessStored(key) => !shard.store().contains(key),
            Self::Stands => true,
        }
    }
}

/// What one connection has shown. If it marks `trip:1`, and then names `trip:1` in a plain command, all its keys with the
/// *stem* `trip` are whole.
#[derive(Default)]
pub(crate) struct Evidence {
    /// The digests of each doubtful key, and of its stem.
    awaited: Vec<(u64, u64)>,
    whole_stems: Vec<u64>,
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
            && let Some(used) = data.spec.keys(args).next().map(digest_of_key)
            && let Some(&(_, stem)) = self.awaited.iter().find(|&&(key, _)| key == used)
        {
            self.awaited.retain(|&(_, other)| other != stem);
            keep(&mut self.whole_stems, stem);
        }
    }
}

/// Judges the `key` of a mark or a sync.
pub(crate) fn doubt<N: Node>(call: &mut Call<N>, key: &[u8]) -> Doubt {
    let (has_prefixes, evidence) = (call.routing.library.has_key_prefixes(), &mut call.routing.prefixes);
    // A prefix moves no key that has a hash tag, unless the prefix has one too.
    if call.routing.dialect == Dialect::Edkv || is_feed_name(key) || !has_prefixes.unwrap_or(hash_tag(key).is_none()) {
        return Doubt::None;
    }
    let stem = digest(key.split(|&byte| byte == b':' || byte.is_ascii_digit()).next().unwrap_or(key));
    if evidence.whole_stems.contains(&stem) {
        return Doubt::None;
    }
    keep(&mut evidence.awaited, (digest_of_key(key), stem));
    if has_prefixes.is_some() { Doubt::Stands } else { Doubt::UnlessStored(key.into()) }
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
