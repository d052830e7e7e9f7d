//! Whole clusters that earlier releases stored, in `tests/samples/clusters/`. Every replica must give every key.
//!
//! A sample is an archive of the data directories (`nodes/ID/`), of a backup (`backup/`) if it has one, and of what they
//! hold (`expected.json`, see [`Expected`]). It was made by running the release that it is named after.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Node, Options};
use edkv_wire::resp::Reply;
use edkv_wire::status::ReplicaStatus;
use edkv_wire::{META_GROUP, Version};
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::copy_files;
use crate::support::{Router, address, small};

/// In a sample, each character of a string stands for one byte.
#[derive(Deserialize)]
pub(crate) struct Expected {
    shards: u32,
    keys: BTreeMap<String, Key>,
    /// By shard.
    #[serde(default)]
    feeds: Vec<Feed>,
    /// A key of a shard, a receipt of that shard, and the receipt's fate.
    #[serde(default)]
    receipts: Vec<[String; 3]>,
    /// Questions about the users' rights, each with its reply.
    #[serde(default)]
    rules: Vec<(Vec<Value>, Value)>,
}

#[derive(Deserialize)]
struct Key {
    /// As `TYPE` names it.
    r#type: String,
    /// A string, a list's or a set's elements, a hash's fields, or a sorted set's members, each with its score and its expiry.
    value: Value,
    /// In Unix milliseconds, or -1.
    expires: i64,
    /// Commands with their replies, for a key that `value` cannot describe.
    #[serde(default)]
    replies: Vec<(Vec<Value>, Value)>,
}

#[derive(Deserialize)]
struct Feed {
    stream: String,
    /// The id that `changes` follow.
    after: String,
    changes: Vec<Value>,
}

pub(crate) struct Sample {
    folder: TempDir,
    expected: Expected,
}

impl Sample {
    pub(crate) fn unpack(name: &str) -> Result<Self> {
        let (folder, root) = (TempDir::new()?, env!("CARGO_MANIFEST_DIR"));
        let archive = format!("{root}/tests/samples/clusters/{name}.tar.xz");
        let status = Command::new("tar").args(["--no-same-owner", "-xJf", &archive]).current_dir(&folder).status()?;
        ensure!(status.success(), "cannot unpack {archive}");
        Ok(Self { expected: serde_json::from_slice(&fs::read(folder.path().join("expected.json"))?)?, folder })
    }

    fn options(&self) -> Options {
        Options { name: "sample".to_owned(), shards: self.expected.shards, ..small() }
    }

    /// A stopped cluster of `a0`, `b0` and `c0`, each with its stored directory if it has one, as after a reboot.
    pub(crate) fn cluster(&self) -> Result<Cluster> {
        let cluster = Cluster::prepare(self.options())?;
        for node in cluster.nodes() {
            let stored = self.folder.path().join("nodes").join(node.id());
            if stored.exists() {
                copy_files(&stored, &node.data_dir())?;
            }
        }
        Ok(cluster)
    }

    /// Has each zone lead every shard in turn, and checks the keys and runs `check_more` each time.
    pub(crate) fn check_each_replica(
        &self,
        cluster: &Cluster,
        check_more: impl Fn(&mut Router) -> Result<()>,
    ) -> Result<()> {
        for zone in cluster.options().zones() {
            cluster.admin(&AdminOp::Home { shards: (0..self.expected.shards).collect(), zone })?;
            cluster.wait_ready()?;
            self.check_keys(cluster).and_then(|()| check_more(&mut Router::new(cluster)))?;
        }
        Ok(())
    }

    pub(crate) fn check_keys(&self, cluster: &Cluster) -> Result<()> {
        let (router, slots) = (&mut Router::new(cluster), &cluster.placement().slots);
        let mut live = BTreeSet::new();
        for (name, key) in &self.expected.keys {
            if key.check(name, router).with_context(|| format!("the key {name:?}"))? {
                live.insert(name.clone());
            }
        }
        let mut scanned = BTreeSet::new();
        for shard in slots.shards() {
            let range = format!("{}-{}", slots.slots_of(shard).start(), slots.slots_of(shard).end());
            let page = call(router, &["ED.SCAN", slots.key_for(shard), "0", "SLOTS", &range, "COUNT", "1000"])?;
            ensure!(page[0] == "0", "a sample fits in one page");
            scanned.extend(serde_json::from_value::<Vec<String>>(page[1].clone())?);
        }
        assert_eq!(scanned, live);
        Ok(())
    }

    /// The feeds have the same changes under the same ids, and the receipts keep their fates.
    pub(crate) fn check_history(&self, router: &mut Router) -> Result<()> {
        for Feed { stream, after, changes } in &self.expected.feeds {
            let mut found = Vec::<Value>::new();
            while found.len() < changes.len() {
                let after = found.last().and_then(|change| change[0].as_str()).unwrap_or(after);
                let page = to_json(&router.call_in_shard_of(stream, &["XREAD", "STREAMS", stream, after])?);
                found.extend(page[0][1].as_array().with_context(|| format!("{stream} gave {page}"))?.clone());
            }
            assert_eq!(found[..changes.len()], *changes, "{stream}");
        }
        for [key, receipt, fate] in &self.expected.receipts {
            let found = router.call(&["ED.FATE", key, receipt])?;
            let found = if let Reply::Error(error) = found { error.to_string() } else { to_json(&found).to_string() };
            ensure!(found.trim_matches('"').starts_with(fate), "{receipt} was {fate}, and is {found}");
        }
        check_replies(router, "any key", &self.expected.rules)
    }
}

impl Key {
    /// Returns whether the key exists. Some keys and members expired while the sample was stored.
    fn check(&self, name: &str, router: &mut Router) -> Result<bool> {
        let now = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64;
        let is_live = |expires: Option<i64>| expires.is_some_and(|at| at < 0 || at > now);
        let members = self.value.as_object().into_iter().flatten();
        let (read, expected): (&[&str], _) = match &*self.r#type {
            "hash" => (&["HGETALL", name], self.value.clone()),
            "list" => (&["LRANGE", name, "0", "-1"], self.value.clone()),
            "set" => (&["SMEMBERS", name], sorted(&self.value)),
            "zset" => {
                let live = members.filter(|(_, it)| is_live(it[1].as_i64()));
                (&["ZRANGE", name, "0", "-1", "WITHSCORES"], live.map(|(member, it)| (member, score(&it[0]))).collect())
            }
            _ => (&["GET", name], self.value.clone()),
        };
        if !is_live(Some(self.expires)) || expected.is_null() || expected == json!({}) {
            assert_eq!(call(router, &["TYPE", name])?, "none", "{name}");
            return Ok(false);
        }
        assert_eq!(call(router, &["PEXPIRETIME", name])?, self.expires, "{name}");
        if !self.replies.is_empty() {
            return check_replies(router, name, &self.replies).map(|()| true);
        }
        let mut found = call(router, read)?;
        match (&*self.r#type, &found) {
            ("set", members) => found = sorted(members),
            ("hash" | "zset", Value::Array(words)) => {
                let value = |word: &Value| if self.r#type == "zset" { score(word) } else { word.clone() };
                found = words.chunks(2).map(|pair| (pair[0].as_str().unwrap_or_default(), value(&pair[1]))).collect();
            }
            _ => {}
        }
        assert_eq!(found, expected, "{name}");
        Ok(true)
    }
}

fn check_replies(router: &mut Router, key: &str, replies: &[(Vec<Value>, Value)]) -> Result<()> {
    for (command, reply) in replies {
        let words = Vec::from_iter(command.iter().map(|it| it.as_str().map_or_else(|| it.to_string(), str::to_owned)));
        let found = router.call_in_shard_of(key, &Vec::from_iter(words.iter().map(String::as_str)))?;
        assert_eq!(to_json(&found), *reply, "{words:?}");
    }
    Ok(())
}

fn sorted(members: &Value) -> Value {
    let mut members = members.as_array().cloned().unwrap_or_default();
    members.sort_by_key(Value::to_string);
    members.into()
}

/// One spelling for each score.
fn score(text: &Value) -> Value {
    json!(text.as_str().and_then(|text| text.parse::<f64>().ok()).expect("a score is a number").to_string())
}

fn call(router: &mut Router, command: &[&str]) -> Result<Value> {
    let words: Vec<Vec<u8>> = command.iter().map(|word| word.chars().map(|byte| byte as u8).collect()).collect();
    router.call_bytes(&words.iter().map(Vec::as_slice).collect::<Vec<_>>()).map(|reply| to_json(&reply))
}

fn to_json(reply: &Reply) -> Value {
    match (reply, reply.as_bytes(), reply.as_array()) {
        (Reply::Int(number), ..) => json!(number),
        (_, Some(bytes), _) => json!(bytes.iter().copied().map(char::from).collect::<String>()),
        (_, _, Some(items)) => items.iter().map(to_json).collect(),
        _ => json!({ "unexpected": format!("{reply:?}") }),
    }
}

fn check_data_directories(name: &str) -> Result<()> {
    let sample = Sample::unpack(name)?;
    let cluster = sample.cluster()?;
    // A start would rebuild one unreadable replica from the other two, so read each directory alone too.
    let inspect = |node: &Node| {
        let found = edkv_server::inspect(&node.data_dir(), None)?;
        ensure!(found.unreadable.is_empty() && found.files.damage.is_empty() && found.files.aside.is_empty());
        let groups: Vec<_> =
            found.replicas.into_iter().map(|it| (it.shard, it.history.filter(|_| it.keys > 0))).collect();
        ensure!(groups.iter().map(|it| it.0).eq((0..sample.expected.shards).chain([META_GROUP])), "{groups:?}");
        ensure!(groups.iter().all(|(_, history)| history.is_some()), "{groups:?}");
        Ok(groups)
    };
    let stored = cluster.nodes().iter().map(inspect).collect::<Result<Vec<_>>>()?;

    cluster.nodes().iter().try_for_each(Node::start).and_then(|()| cluster.wait_ready())?;
    sample.check_each_replica(&cluster, |router| sample.check_history(router))?;
    cluster.kill_all();
    assert_eq!(cluster.nodes().iter().map(inspect).collect::<Result<Vec<_>>>()?, stored);
    for node in cluster.nodes() {
        // Every release reads this line first, and refuses a later version than its own.
        let placement = fs::read_to_string(node.data_dir().join("cluster_meta"))?;
        assert_eq!(placement.lines().nth(1), Some(&*Version::LAYOUT.to_string()));
    }

    cluster.nodes().iter().try_for_each(Node::start).and_then(|()| cluster.wait_ready())?;
    wait_for_new_addresses(&cluster)?;
    let finalizing = cluster.tool(&["upgrade", "finalize", "--timeout=60s"])?.output()?;
    ensure!(finalizing.status.success(), "{finalizing:?}");
    sample.check_keys(&cluster).and_then(|()| sample.check_history(&mut Router::new(&cluster)))
}

/// A sample lists the addresses at which it was made. Nodes serve before they have announced their new ones, and until
/// then a command that dials the listed addresses reaches nobody.
fn wait_for_new_addresses(cluster: &Cluster) -> Result<()> {
    edkv_lab::wait_for("the placement to list the new addresses", || {
        cluster.nodes().iter().try_for_each(|node| {
            let listed = node.placement()?.nodes;
            ensure!(listed.iter().all(|it| it.client == address(cluster, &it.id)), "{} lists {listed:?}", node.id());
            Ok(())
        })
    })
}

fn check_backup(name: &str) -> Result<()> {
    let sample = Sample::unpack(name)?;
    let cluster = Cluster::start_uninitialized(sample.options())?;
    // A copy through macOS leaves such a file beside each real one.
    fs::write(sample.folder.path().join("backup/._shard-00001.backup"), [0, 5, 22, 7])?;
    cluster.init(&[&format!("--from={}", sample.folder.path().join("backup").display())])?;
    sample.check_each_replica(&cluster, |_| Ok(()))
}

#[test]
fn the_data_directories_of_8d601802_open_whole() -> Result<()> {
    check_data_directories("8d601802")
}

#[test]
fn the_backup_of_8d601802_is_restored_whole() -> Result<()> {
    check_backup("8d601802")
}

#[test]
fn the_data_directories_of_5e345bc4_open_whole() -> Result<()> {
    check_data_directories("5e345bc4")
}

#[test]
fn the_data_directories_of_89a44e3_open_whole() -> Result<()> {
    check_data_directories("89a44e3")
}

#[test]
fn the_backups_of_5e345bc4_and_89a44e3_are_restored_whole() -> Result<()> {
    check_backup("5e345bc4").and_then(|()| check_backup("89a44e3"))
}

/// Every group was recovered from a0, and c0 returned afterwards. Only the replicas know their history.
#[test]
fn a_cluster_that_5e345bc4_had_recovered_opens_whole_and_its_placement_comes_to_name_the_histories() -> Result<()> {
    check_data_directories("5e345bc4-recovered")?;
    let cluster = Sample::unpack("5e345bc4-recovered")?.cluster()?;
    cluster.nodes().iter().try_for_each(Node::start)?;
    edkv_lab::wait_for("the histories to be named", || {
        let (placement, replicas) = (cluster.node("b0").placement()?, cluster.node("b0").status()?.replicas);
        let is_named = |it: &ReplicaStatus| placement.group(it.shard).history.id.map(|id| id.to_string()) == it.history;
        ensure!(replicas.iter().all(|it| it.is_recovered && is_named(it)), "{placement:?}");
        Ok(())
    })
}

/// c0 was down and is behind. The command had fenced a0 and b0, and begun the new histories on one of them.
#[test]
fn a_recovery_that_5e345bc4_left_pending_is_finished_by_the_next_run_with_every_key() -> Result<()> {
    for name in ["5e345bc4-recovering-meta-group", "5e345bc4-recovering-shards"] {
        let sample = Sample::unpack(name)?;
        let cluster = sample.cluster()?;
        crate::recovery::lost_majorities::start_listening(&Vec::from_iter(cluster.nodes()))?;
        let status = cluster.tool(&["status", "--timeout=60s"])?.output()?;
        assert!(String::from_utf8_lossy(&status.stdout).contains("is pending"), "{status:?}");
        let recovery = cluster.tool(&["recover", "--yes", "--timeout=60s"])?.output()?;
        ensure!(recovery.status.success(), "{recovery:?}");
        sample.check_each_replica(&cluster, |_| Ok(()))?;
    }
    Ok(())
}
