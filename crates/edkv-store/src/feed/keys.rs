//! Which keys a consumer follows, and which keys the feed keeps.
//!
//! Both are sets of prefixes, because a read must prove that the one set lies within the other.

use std::collections::VecDeque;
use std::sync::Arc;

use edkv_wire::FeedId;
use serde::{Deserialize, Serialize};

use super::Unreadable;

/// A consumer that is behind this many changes of `feed_keys` is stale, whatever keys it follows.
const MAX_RULES: usize = 8;

/// The keys that begin with any of some prefixes. The default has every key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Vec<u8>>", into = "Vec<Vec<u8>>")]
pub struct Prefixes {
    /// Sorted, and none begins with another. `None` stands for the empty prefix.
    sorted: Option<Arc<[Vec<u8>]>>,
}

/// A value of the setting `feed_keys`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedKeys {
    /// The keys whose changes are kept.
    pub prefixes: Prefixes,
    /// Orders settings, so that a leader can tell that its own is outdated.
    pub version: u64,
}

/// A setting, which holds for the changes after `since`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Rule {
    pub(super) keys: FeedKeys,
    pub(super) since: FeedId,
}

/// The committed values of `feed_keys`. A feed begins with the default rule, which no entry logs.
#[derive(Clone, Default)]
pub(super) struct Rules {
    current: Rule,
    /// Oldest first.
    earlier: VecDeque<Rule>,
}

impl Prefixes {
    /// No prefix at all stands for every key, as the empty prefix does.
    pub fn new(prefixes: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        Self::from(Vec::from_iter(prefixes.into_iter().map(|prefix| prefix.as_ref().to_vec())))
    }

    /// Whether these are all keys.
    #[inline]
    pub fn is_all(&self) -> bool {
        self.sorted.is_none()
    }

    /// Whether `key` begins with one of the prefixes.
    #[inline]
    pub fn has(&self, key: &[u8]) -> bool {
        self.sorted.as_ref().is_none_or(|sorted| {
            sorted[..sorted.partition_point(|it| it[..] <= *key)].last().is_some_and(|prefix| key.starts_with(prefix))
        })
    }

    /// Whether every key of `other` is one of these. `other` is only searched, since a consumer may have thousands.
    fn covers(&self, other: &Self) -> bool {
        let (Some(ours), Some(theirs)) = (&self.sorted, &other.sorted) else { return self.is_all() };
        let under = |prefix: &Vec<u8>| {
            theirs[theirs.partition_point(|it| it < prefix)..].partition_point(|it| it.starts_with(prefix))
        };
        ours.iter().map(under).sum::<usize>() == theirs.len()
    }

    /// About how much of the heap the prefixes take.
    pub fn memory(&self) -> usize {
        self.sorted.iter().flat_map(|sorted| sorted.iter()).map(|it| it.len() + 2 * size_of_val(it)).sum()
    }
}

impl From<Vec<Vec<u8>>> for Prefixes {
    fn from(mut prefixes: Vec<Vec<u8>>) -> Self {
        prefixes.sort_unstable();
        prefixes.dedup_by(|later, earlier| later.starts_with(earlier));
        Self { sorted: prefixes.first().is_some_and(|first| !first.is_empty()).then(|| prefixes.into()) }
    }
}

impl From<Prefixes> for Vec<Vec<u8>> {
    fn from(prefixes: Prefixes) -> Self {
        prefixes.sorted.as_deref().unwrap_or_default().to_vec()
    }
}

impl Rules {
    #[inline]
    pub(super) fn current(&self) -> &Rule {
        &self.current
    }

    pub(super) fn add(&mut self, rule: Rule) {
        let ended = std::mem::replace(&mut self.current, rule);
        self.earlier.push_back(ended);
        if self.earlier.len() == MAX_RULES {
            self.earlier.pop_front();
        }
    }

    /// The rules that, [added](Self::add) in this order to a new feed, give it the same ones.
    pub(super) fn logged(&self) -> impl Iterator<Item = &Rule> {
        let mut all = self.earlier.iter().chain([&self.current]).peekable();
        all.next_if(|first| first.keys == FeedKeys::default() && first.since == FeedId::default());
        all
    }

    /// The keys to show to a consumer of `wanted` after `id`, if no change of theirs has been left out. A consumer of all
    /// keys gets those that are kept, as long as they stay the same.
    pub(super) fn shown_to(&self, wanted: &Prefixes, id: FeedId) -> Result<Prefixes, Unreadable> {
        let kept = &self.current.keys.prefixes;
        let suits = |rule: &Rule| match wanted.is_all() {
            true => rule.keys.prefixes == *kept,
            false => rule.keys.prefixes.covers(wanted),
        };
        if !suits(&self.current) {
            return Err(Unreadable::NotKept);
        }
        let mut suitable = self.earlier.iter().chain([&self.current]).rev().take_while(|rule| suits(rule));
        match suitable.any(|rule| rule.since <= id) || mutant::on("feed-hides-a-change-of-keys") {
            true => Ok(if wanted.is_all() { kept } else { wanted }.clone()),
            false => Err(Unreadable::OtherKeys),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(5000) })]

        #[test]
        fn the_searches_agree_with_trying_each_prefix(
            ours in vec("[ab]{0,3}", 1..5), theirs in vec("[ab]{0,4}", 1..4), key in "[ab]{0,4}",
        ) {
            let (prefixes, has) = (Prefixes::new(&ours), |key: &String| ours.iter().any(|it| key.starts_with(it)));
            prop_assert_eq!(prefixes.has(key.as_bytes()), has(&key));
            prop_assert_eq!(prefixes.covers(&Prefixes::new(&theirs)), theirs.iter().all(has));
            prop_assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&prefixes).unwrap()), Ok(prefixes));
        }
    }
}
