//! The rule that says which keys are *durable keys*. A reply that rests on such a key is withheld until it is durable.
//!
//! The store only notes that a transaction has touched one. The rule is replicated like the keys, so that a leader has it
//! however old its node's placement is.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::effect::{Change, Kind, decode};
use crate::glob;
use crate::work::Work;

/// A value of the setting `durable_keys`, and the users for whom every key matches.
#[derive(Clone, Debug, Default, Eq)]
pub struct DurableRule {
    /// A leader logs no rule in place of one with a higher version.
    pub version: u64,
    /// Glob patterns, with spaces between them.
    pub patterns: String,
    /// The names of the durable users, with spaces between them.
    pub users: String,
    /// Whether the setting `durability` is `remote`. Only cluster version 4 has that.
    pub is_remote: bool,
}

/// Each step of each replica compares rules, which are mostly empty. Comparing two empty strings calls `memcmp` on unmapped
/// addresses, which takes some processors hundreds of cycles.
impl PartialEq for DurableRule {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        let Self { version, patterns, users, is_remote } = self;
        let is_same = |one: &str, other: &str| if one.is_empty() { other.is_empty() } else { one == other };
        (*version, *is_remote) == (other.version, other.is_remote)
            && is_same(patterns, &other.patterns)
            && is_same(users, &other.users)
    }
}

/// The last line of a body whose rule [is remote](DurableRule::is_remote).
const REMOTE: &str = "remote";

/// A store's rules.
#[derive(Default)]
pub(crate) struct DurableKeys {
    committed: DurableRule,
    /// The rule that the host has announced last.
    announced: DurableRule,
    /// Whether the latest of the rules is remote, and (below) that rule's version.
    is_remote: bool,
    latest_version: u64,
    /// Of both `committed` and `announced`, unless they have no pattern and no user. The two may be of different clusters,
    /// whose versions do not show which is the later, and a further pattern costs only time.
    matcher: Option<Arc<Matcher>>,
}

/// The keys that were durable for every user at one moment.
pub struct DurablePatterns(pub(crate) Option<Arc<Matcher>>);

/// Patterns, in a form that turns most other keys away by their first byte.
pub(crate) struct Matcher {
    /// By a key's first byte: whether any pattern may match.
    may_begin: [bool; 256],
    /// Each pattern's literal beginning, and the rest of it.
    patterns: Vec<(Vec<u8>, Vec<u8>)>,
    /// Sorted.
    users: Vec<String>,
}

impl DurableRule {
    /// The rule in a chunk of a backup. A snapshot writes its rule before anything else.
    pub fn in_chunk(chunk: &[u8]) -> Option<Self> {
        let (change, _) = decode::<Change>(chunk).next().filter(|(change, _)| change.kind == Kind::DurableRule)?;
        Self::from_body(change.body)
    }

    /// A chunk that holds only the rule.
    pub fn to_chunk(&self) -> Vec<u8> {
        self.with_change(|change| change.to_shared().to_vec())
    }

    /// A body is the version, in eight bytes with the lowest first, and then the patterns. Any users follow a line feed,
    /// and [`REMOTE`] follows another.
    pub(crate) fn from_body(body: &[u8]) -> Option<Self> {
        let (version, text) = body.split_first_chunk()?;
        let text = str::from_utf8(text).ok()?;
        let (patterns, users) = text.split_once('\n').unwrap_or((text, ""));
        let (users, durability) = users.split_once('\n').unwrap_or((users, ""));
        let (version, is_remote) = (u64::from_le_bytes(*version), durability == REMOTE);
        (is_remote || durability.is_empty()).then(|| Self {
            version,
            patterns: patterns.into(),
            users: users.into(),
            is_remote,
        })
    }

    pub(crate) fn with_change<T>(&self, take: impl FnOnce(Change) -> T) -> T {
        let text = format!("{}\n{}\n{}", self.patterns, self.users, if self.is_remote { REMOTE } else { "" });
        let body = [&self.version.to_le_bytes(), text.trim_end().as_bytes()].concat();
        take(Change { kind: Kind::DurableRule, key: &[], expires_at: None, body: &body })
    }
}

impl DurableKeys {
    pub(crate) fn committed(&self) -> &DurableRule {
        &self.committed
    }

    #[inline]
    pub(crate) fn is_remote(&self) -> bool {
        self.is_remote
    }

    #[inline]
    pub(crate) fn matcher(&self) -> Option<&Matcher> {
        self.matcher.as_deref()
    }

    pub(crate) fn has_patterns(&self) -> bool {
        self.matcher().is_some_and(|it| !it.patterns.is_empty())
    }

    pub(crate) fn patterns(&self) -> DurablePatterns {
        DurablePatterns(self.matcher.clone())
    }

    #[inline]
    pub(crate) fn announce(&mut self, rule: &DurableRule) {
        if rule.version > self.latest_version {
            // An old primary's `remote` ends with the order to discard its keys. Only the log puts that order first.
            (self.is_remote, self.latest_version) = (rule.is_remote || self.is_remote, rule.version);
        }
        if *rule != self.announced {
            self.announced = rule.clone();
            self.compile();
        }
    }

    /// Call when a speculative entry commits.
    #[inline]
    pub(crate) fn commit(&mut self, effect: &[u8]) {
        if effect.first() == Some(&(Kind::DurableRule as u8))
            && let Some(rule) = DurableRule::in_chunk(effect)
        {
            self.set_committed(rule);
        }
    }

    /// Call with each committed change that was not speculative here.
    #[inline]
    pub(crate) fn apply(&mut self, change: &Change) {
        if change.kind == Kind::DurableRule
            && let Some(rule) = DurableRule::from_body(change.body)
        {
            self.set_committed(rule);
        }
    }

    #[cold]
    fn set_committed(&mut self, rule: DurableRule) {
        if rule.version >= self.latest_version {
            (self.is_remote, self.latest_version) = (rule.is_remote, rule.version);
        }
        self.committed = rule;
        self.compile();
    }

    fn compile(&mut self) {
        let both = |words: fn(&DurableRule) -> &String| {
            let all = [&self.committed, &self.announced].into_iter().flat_map(|rule| words(rule).split_whitespace());
            Vec::from_iter(BTreeSet::from_iter(all)).join(" ")
        };
        let (patterns, users) = (both(|rule| &rule.patterns), both(|rule| &rule.users));
        let is_off = patterns.is_empty() && users.is_empty();
        self.matcher = (!is_off).then(|| Arc::new(Matcher::new(&patterns, &users)));
    }
}

impl Matcher {
    fn new(patterns: &str, users: &str) -> Self {
        let mut may_begin = [false; 256];
        let compile = |pattern: &str| {
            let (literal, rest) = pattern.split_at(pattern.find(['*', '?', '[', '\\']).unwrap_or(pattern.len()));
            match literal.bytes().next() {
                Some(first) => may_begin[usize::from(first)] = true,
                None => may_begin.fill(true),
            }
            (literal.into(), rest.into())
        };
        let patterns = patterns.split_whitespace().map(compile).collect();
        let mut users = Vec::from_iter(users.split_whitespace().map(String::from));
        users.sort();
        Self { may_begin, patterns, users }
    }

    #[inline]
    pub(crate) fn has_user(&self, user: &str) -> bool {
        self.users.binary_search_by(|name| name.as_str().cmp(user)).is_ok()
    }

    /// Whether any pattern matches `key`. If `work` runs out, the safe answer is yes.
    #[inline]
    pub(crate) fn matches(&self, key: &[u8], work: &mut Work) -> bool {
        key.first().is_none_or(|&first| self.may_begin[usize::from(first)]) && self.search(key, work)
    }

    fn search(&self, key: &[u8], work: &mut Work) -> bool {
        self.patterns.iter().any(|(literal, rest)| {
            key.strip_prefix(&literal[..])
                .is_some_and(|end| rest == b"*" || glob::matches(rest, end, work).unwrap_or(true))
        })
    }
}

#[cfg(test)]
mod tests {
    use edkv_wire::resp::Writer;
    use proptest::prelude::*;

    use super::*;
    use crate::{Context, Effect, Growth, Patch, Snapshot, Store, lookup};

    proptest! {
        #![proptest_config(edkv_seeds::properties!())]
        #[test]
        fn the_matcher_agrees_with_plain_globs(patterns in r"[ab*?\[\]^\\ -]{0,8}", key in r"[ab*\\]{0,4}") {
            let by_glob = |pattern: &str| glob::matches(pattern.as_bytes(), key.as_bytes(), &mut Work::default()).unwrap();
            let found = Matcher::new(&patterns, "").matches(key.as_bytes(), &mut Work::default());
            prop_assert_eq!(found, patterns.split_whitespace().any(by_glob));
        }

        #[test]
        fn a_rule_is_read_as_it_was_written(version: u64, patterns in "(remote)?", users in "(remote)?", is_remote: bool) {
            let rule = DurableRule { version, patterns, users, is_remote };
            prop_assert_eq!(DurableRule::in_chunk(&rule.to_chunk()), Some(rule));
        }
    }

    fn context(index: u64) -> Context {
        Context { now_ms: 0, uncertainty_ms: 0, index, room: usize::MAX, memory_room: usize::MAX, growth: Growth::ANY }
    }

    fn rule(version: u64, patterns: &str) -> DurableRule {
        DurableRule { version, patterns: patterns.into(), users: "billing".into(), is_remote: version % 2 == 1 }
    }

    fn log(store: &mut Store, index: u64, rule: &DurableRule) -> Effect {
        let outcome = store.execute_all(context(index), &mut Writer::default(), |keys, _| keys.set_durable_rule(rule));
        assert!(outcome.unwrap().has_effect);
        let effect = Effect::from(store.take_effect().unwrap());
        assert_ne!(store.durable_rule(), rule);
        store.commit(index, &effect).unwrap();
        effect
    }

    fn is_durable(store: &mut Store, key: &str) -> bool {
        let (get, args) = (lookup(b"get").unwrap(), [b"get", key.as_bytes()]);
        store.execute(get, &args, context(9), &mut Writer::default()).unwrap().has_durable_key
    }

    fn only_chunk(mut snapshot: Snapshot) -> Vec<u8> {
        let mut chunk = Vec::new();
        assert!(snapshot.next_chunk(&mut chunk));
        chunk
    }

    #[test]
    fn the_logged_rule_and_the_announced_one_both_hold_whatever_their_versions() {
        let (mut leader, mut follower) = (Store::new(1), Store::new(2));
        follower.commit(1, &log(&mut leader, 1, &rule(5, "trip:*"))).unwrap();
        follower.announce_durable_rule(&rule(4, "fare:*"));
        assert_eq!(["trip:1", "fare:1"].map(|key| is_durable(&mut follower, key)), [true, true]);
        follower.announce_durable_rule(&rule(7, "fare:*"));
        follower.commit(2, &log(&mut leader, 2, &rule(6, ""))).unwrap();
        assert_eq!(["trip:1", "fare:1"].map(|key| is_durable(&mut follower, key)), [false, true]);
        assert!(!is_durable(&mut leader, "trip:1"));
    }

    #[test]
    fn a_flush_is_a_durable_write_although_only_the_announced_rule_has_a_pattern() {
        let mut store = Store::new(1);
        log(&mut store, 1, &rule(6, ""));
        let (set, args) = (lookup(b"set").unwrap(), [&b"set"[..], b"fare:1", b"paid"]);
        store.execute(set, &args, context(2), &mut Writer::default()).unwrap();
        let effect = Effect::from(store.take_effect().unwrap());
        store.commit(2, &effect).unwrap();
        store.announce_durable_rule(&rule(4, "fare:*"));
        store.clear(context(3)).unwrap();
        assert_eq!(store.last_durable_write(), 3);
    }

    #[test]
    fn the_rule_is_in_a_snapshot_a_seed_and_a_backup_that_a_flush_has_patched() {
        let (mut store, mut patch, rule) = (Store::new(1), Patch::new(2), rule(5, "trip:*"));
        log(&mut store, 1, &rule);
        let flush = Change::CLEAR.to_shared();
        patch.note(&flush).unwrap();
        patch.sift(&only_chunk(store.snapshot().keys_only())).unwrap();
        patch.apply(&flush).unwrap();
        for chunk in [store.snapshot(), store.snapshot_with(Vec::new()), patch.finish()].map(only_chunk) {
            let mut copy = Store::new(3);
            copy.load_chunk(&chunk).unwrap();
            assert!(is_durable(&mut copy, "trip:1") && copy.is_empty());
            assert!(copy.has_durable_user("billing") && !copy.has_durable_user("bill"));
            assert_eq!(DurableRule::in_chunk(&chunk).as_ref(), Some(&rule));
        }
    }

    #[test]
    fn rules_are_equal_only_if_every_part_is() {
        let texts = ["", "a", "b"].into_iter().flat_map(|patterns| ["", "a"].map(|users| (patterns, users)));
        let all = Vec::from_iter(texts.flat_map(|it| [(0, false, it), (0, true, it), (1, false, it)]));
        let rule = |&(version, is_remote, (patterns, users)): &(u64, bool, (&str, &str))| DurableRule {
            version,
            patterns: patterns.into(),
            users: users.into(),
            is_remote,
        };
        assert!(all.iter().all(|one| all.iter().all(|other| (rule(one) == rule(other)) == (one == other))));
    }
}
