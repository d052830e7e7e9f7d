//! Random commands, commits, step-downs, snapshots and reloads, against a model that keeps a whole copy of the keys
//! for every entry.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use edkv_store::{Snapshot, Store, Watch};
use proptest::prelude::*;

use crate::leader::{Contents, Leader, Value, contents, reload};

#[derive(Clone, Debug)]
enum Command {
    Get(u16),
    Set { key: u16, lifetime: Option<u64> },
    Del(u16),
    Expire { key: u16, lifetime: u64 },
    Rename(u16, u16),
    HashSet(u16, Range<u16>),
    HashDel(u16, Range<u16>),
}

#[derive(Clone, Debug)]
enum Step {
    Exec {
        commands: Vec<Command>,
        may_write: bool,
    },
    Flush,
    Wait(u64),
    ExpireAll,
    Commit(usize),
    /// Of the speculative entries, this many commit after all.
    Depose {
        survivors: usize,
    },
    Snapshot,
    Reload,
    Watch(u16),
}

/// The keys as a command sees them, and which of them it has read and changed.
#[derive(Clone, Default)]
struct ModelTransaction {
    keys: Contents,
    now_ms: u64,
    read: BTreeSet<String>,
    changed: BTreeSet<String>,
    /// The keys changed other than by expiry.
    written: BTreeSet<String>,
}

impl ModelTransaction {
    fn get(&mut self, key: u16) -> Option<(Value, Option<u64>)> {
        let key = key.to_string();
        if self.keys.get(&key).is_some_and(|(_, at)| at.is_some_and(|at| at < self.now_ms)) {
            self.keys.remove(&key);
            self.changed.insert(key.clone());
        }
        self.read.insert(key.clone());
        self.keys.get(&key).cloned()
    }

    fn put(&mut self, key: u16, entry: Option<(Value, Option<u64>)>) {
        self.keys.remove(&key.to_string());
        self.keys.extend(entry.map(|entry| (key.to_string(), entry)));
        self.changed.insert(key.to_string());
        self.written.insert(key.to_string());
    }

    /// The command's text, and its reply. `fresh` is a value that no earlier entry has used.
    fn run(&mut self, command: &Command, fresh: u64) -> (String, String) {
        match command.clone() {
            Command::Get(key) => match self.get(key) {
                None => (format!("MGET {key}"), "[nil]".into()),
                Some((Value::String(value), _)) => (format!("GET {key}"), value),
                Some((Value::Hash(fields), _)) => (format!("HLEN {key}"), fields.len().to_string()),
                Some((Value::SortedSet(_), _)) => unreachable!("sorted_sets.rs has the model of those"),
            },
            Command::Set { key, lifetime } => {
                self.put(key, Some((Value::String(fresh.to_string()), lifetime.map(|ms| self.now_ms + ms))));
                (format!("SET {key} {fresh}{}", lifetime.map_or(String::new(), |ms| format!(" PX {ms}"))), "OK".into())
            }
            Command::Del(key) => {
                let found = self.get(key).map(|_| self.put(key, None));
                (format!("DEL {key}"), found.iter().len().to_string())
            }
            Command::Expire { key, lifetime } => {
                let found = self.get(key).map(|(value, _)| self.put(key, Some((value, Some(self.now_ms + lifetime)))));
                (format!("PEXPIRE {key} {lifetime}"), found.iter().len().to_string())
            }
            Command::Rename(from, to) => {
                let entry = self.get(from);
                if entry.is_some() && from != to {
                    self.put(to, entry.clone());
                    self.put(from, None);
                }
                (format!("RENAME {from} {to}"), entry.map_or("ERR no such key", |_| "OK").into())
            }
            Command::HashSet(key, names) => {
                let pairs: String = names.clone().map(|name| format!(" {name} {fresh}")).collect();
                (format!("HSET {key}{pairs}"), self.edit_hash(key, names, Some(fresh)))
            }
            Command::HashDel(key, names) => {
                let list: String = names.clone().map(|name| format!(" {name}")).collect();
                (format!("HDEL {key}{list}"), self.edit_hash(key, names, None))
            }
        }
    }

    fn edit_hash(&mut self, key: u16, names: Range<u16>, value: Option<u64>) -> String {
        let (Value::Hash(mut fields), expires_at) = self.get(key).unwrap_or((Value::Hash(BTreeMap::new()), None))
        else {
            return "WRONGTYPE Operation against a key holding the wrong kind of value".into();
        };
        let old_len = fields.len();
        for name in names.map(|name| name.to_string()) {
            fields.remove(&name);
            fields.extend(value.map(|value| (name, value.to_string())));
        }
        let difference = fields.len().abs_diff(old_len);
        if value.is_some() || difference > 0 {
            self.put(key, (!fields.is_empty()).then_some((Value::Hash(fields), expires_at)));
        }
        difference.to_string()
    }
}

struct Entry {
    index: u64,
    keys_after: Contents,
    /// `None` for `FLUSHALL`, which changes every key.
    changed: Option<BTreeSet<String>>,
}

struct Watcher {
    watch: Watch,
    key: String,
    expires_at: Option<u64>,
    was_live: bool,
    broken: bool,
}

struct World {
    leader: Leader,
    follower: Store,
    committed: Contents,
    speculative: VecDeque<Entry>,
    snapshots: Vec<(Snapshot, Contents)>,
    watchers: Vec<Watcher>,
}

impl World {
    fn newest(&self) -> &Contents {
        self.speculative.back().map_or(&self.committed, |entry| &entry.keys_after)
    }

    fn take(&mut self, step: Step) {
        let context = self.leader.context;
        match step {
            Step::Exec { commands, may_write } => self.exec(&commands, may_write),
            Step::Flush => {
                self.leader.store.clear(context).unwrap();
                self.leader.append();
                if !self.newest().is_empty() {
                    self.speculative.push_back(Entry {
                        index: context.index,
                        keys_after: Contents::new(),
                        changed: None,
                    });
                }
                self.watchers.iter_mut().for_each(|watcher| watcher.broken |= watcher.was_live);
            }
            Step::Wait(ms) => self.leader.context.now_ms += ms,
            Step::ExpireAll => self.expire_all(),
            Step::Commit(count) => self.commit(count),
            Step::Depose { survivors } => {
                self.leader.store.drop_speculation();
                self.commit(survivors);
                self.forget_speculation();
            }
            Step::Snapshot => self.snapshots.push((self.leader.store.snapshot(), self.committed.clone())),
            Step::Reload => {
                self.leader.store = reload(self.leader.store.snapshot(), context.index);
                self.forget_speculation();
            }
            Step::Watch(key) => {
                let key = key.to_string();
                let entry = self.newest().get(&key).filter(|(_, at)| at.is_none_or(|at| at >= context.now_ms));
                let (was_live, expires_at) = (entry.is_some(), entry.and_then(|(_, at)| *at));
                // `check` reads every key at time zero, which brings back a key that has expired but is still stored.
                let broken = !was_live && self.newest().contains_key(&key);
                let watch = self.leader.store.watch(key.as_bytes(), context.now_ms);
                self.watchers.push(Watcher { watch, key, expires_at, was_live, broken });
                if self.watchers.len() > 4 {
                    self.leader.store.unwatch(self.watchers.remove(0).watch);
                }
            }
        }
    }

    fn exec(&mut self, commands: &[Command], may_write: bool) {
        let (index, now_ms) = (self.leader.context.index, self.leader.context.now_ms);
        let mut model = ModelTransaction { keys: self.newest().clone(), now_ms, ..ModelTransaction::default() };
        let (lines, replies): (Vec<_>, Vec<_>) = commands.iter().map(|command| model.run(command, index)).unzip();
        self.leader.context.room = if may_write { usize::MAX } else { 0 };
        let reply = self.leader.exec(&lines);
        self.leader.context.room = usize::MAX;
        if !may_write && !model.changed.is_empty() {
            return assert_eq!(reply, "needs window");
        }
        assert_eq!(reply, format!("[{}]", replies.join(" ")));

        let was_read = |entry: &&Entry| match &entry.changed {
            Some(changed) => !changed.is_disjoint(&model.read),
            None => !model.read.is_empty(),
        };
        assert_eq!(self.leader.depends_on, self.speculative.iter().rfind(was_read).map_or(0, |entry| entry.index));
        self.watchers.iter_mut().for_each(|watcher| watcher.broken |= model.written.contains(&watcher.key));
        if !model.changed.is_empty() {
            self.speculative.push_back(Entry { index, keys_after: model.keys, changed: Some(model.changed) });
        }
    }

    /// The store decides which keys each entry expires, so the model reads that from the store.
    fn expire_all(&mut self) {
        let now_ms = self.leader.context.now_ms;
        let mut survivors = self.newest().clone();
        survivors.retain(|_, (_, at)| at.is_none_or(|at| at >= now_ms));
        while self.leader.store.next_expiry().is_some_and(|next| next <= now_ms) {
            let index = self.leader.context.index;
            if !self.leader.store.expire(self.leader.context, 100) {
                continue;
            }
            self.leader.append();
            let keys_after = contents(&mut self.leader.store);
            let changed = Some(self.newest().keys().filter(|key| !keys_after.contains_key(*key)).cloned().collect());
            self.speculative.push_back(Entry { index, keys_after, changed });
        }
        assert_eq!(*self.newest(), survivors);
    }

    fn commit(&mut self, count: usize) {
        for entry in self.speculative.drain(..count.min(self.speculative.len())) {
            let (index, effect) = self.leader.uncommitted.pop_front().unwrap();
            self.leader.store.commit(index, &effect).unwrap();
            self.follower.commit(index, &effect).unwrap();
            self.committed = entry.keys_after;
        }
        assert_eq!(contents(&mut self.follower), self.committed);
    }

    /// The lost entries' indexes will be used again.
    fn forget_speculation(&mut self) {
        self.leader.context.index -= self.speculative.len() as u64;
        self.speculative.clear();
        self.leader.uncommitted.clear();
        self.watchers.iter_mut().for_each(|watcher| watcher.broken = true);
    }

    fn check(&mut self) {
        assert_eq!(&contents(&mut self.leader.store), self.newest());
        assert_eq!(self.leader.uncommitted.len(), self.speculative.len());
        let now_ms = self.leader.context.now_ms;
        for Watcher { watch, key, expires_at, broken, .. } in &self.watchers {
            let expected = !broken && expires_at.is_none_or(|at| at >= now_ms);
            assert_eq!(self.leader.store.is_unchanged(watch, now_ms), expected, "watch on {key}");
        }
    }
}

fn command() -> impl Strategy<Value = Command> {
    let key = || 0..6_u16;
    // Long enough, now and then, to make a hash large and to split its leaves.
    let names =
        || prop_oneof![4 => (0..4_u16, 1..4_u16), 1 => (0..50_u16, 1..400_u16)].prop_map(|(at, len)| at..at + len);
    prop_oneof![
        key().prop_map(Command::Get),
        (key(), prop::option::of(1..20_u64)).prop_map(|(key, lifetime)| Command::Set { key, lifetime }),
        key().prop_map(Command::Del),
        (key(), 1..20_u64).prop_map(|(key, lifetime)| Command::Expire { key, lifetime }),
        (key(), key()).prop_map(|(from, to)| Command::Rename(from, to)),
        (key(), names()).prop_map(|(key, names)| Command::HashSet(key, names)),
        (key(), names()).prop_map(|(key, names)| Command::HashDel(key, names)),
    ]
}

fn step() -> impl Strategy<Value = Step> {
    let in_bulk = |command: fn(u16) -> Command| {
        (0..100_u16, 1..500_u16)
            .prop_map(move |(at, len)| Step::Exec { commands: (at..at + len).map(command).collect(), may_write: true })
    };
    prop_oneof![
        30 => (prop::collection::vec(command(), 1..4), prop::bool::weighted(0.9))
            .prop_map(|(commands, may_write)| Step::Exec { commands, may_write }),
        2 => in_bulk(|key| Command::Set { key, lifetime: (key % 3 > 0).then_some(u64::from(key % 40) + 1) }),
        2 => in_bulk(Command::Del),
        1 => Just(Step::Flush),
        6 => (1..15_u64).prop_map(Step::Wait),
        2 => Just(Step::ExpireAll),
        8 => (1..5_usize).prop_map(Step::Commit),
        2 => (0..3_usize).prop_map(|survivors| Step::Depose { survivors }),
        2 => Just(Step::Snapshot),
        1 => Just(Step::Reload),
        5 => (0..6_u16).prop_map(Step::Watch),
    ]
}

proptest! {
    #![proptest_config(edkv_seeds::properties!())]
    #[test]
    fn the_store_does_what_the_model_does(steps in prop::collection::vec(step(), 1..120)) {
        let mut world = World {
            leader: Leader::new(),
            follower: Store::new(2),
            committed: Contents::new(),
            speculative: VecDeque::new(),
            snapshots: Vec::new(),
            watchers: Vec::new(),
        };
        for step in steps {
            world.take(step);
            world.check();
        }
        for (snapshot, committed_then) in world.snapshots {
            prop_assert_eq!(contents(&mut reload(snapshot, 3)), committed_then);
        }
    }
}
