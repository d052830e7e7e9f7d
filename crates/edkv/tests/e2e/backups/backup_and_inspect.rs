//! `edkv backup` and `edkv inspect`. `edkv torture` tests backups under load and with crashes.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use edkv_lab::{Cluster, DiskFile, Node, wait_for};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use serde_json::Value;

use crate::support::{Records, Router, bulk, is_lost, ok, ready_to_lose, receipt, single, small, start};
use crate::tools::init::start_empty;

/// Runs `edkv` with `answer` on stdin, checks that the exit code is `code`, and returns all the output.
pub(crate) fn edkv(cluster: &Cluster, args: &[&str], answer: &str, code: i32) -> Result<String> {
    let mut command = cluster.tool(args)?;
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    // This fails if the command has exited without asking.
    let _ = writeln!(child.stdin.take().context("it was asked for")?, "{answer}");
    let output = child.wait_with_output()?;
    let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.code() == Some(code), "edkv {args:?}: {}\n{printed}", output.status);
    Ok(printed)
}

/// Checks that a mark from another history gets an error, and that a sync of the whole history fails too.
pub(crate) fn check_disowned(router: &mut Router, marks: &[(String, String)]) -> Result<()> {
    for (key, mark) in marks {
        for question in ["ED.SYNC", "ED.FATE"] {
            let reply = router.call(&[question, key, mark])?;
            ensure!(matches!(reply, Reply::Error(ErrorReply::Err(_))), "{question} {mark} got {reply:?}");
        }
        ensure!(is_lost(&router.call(&["ED.SYNC", key, "WHOLE"])?));
    }
    Ok(())
}

fn text(path: &Path) -> &str {
    path.to_str().expect("the lab's paths are text")
}

#[test]
fn a_backup_holds_no_speculation() -> Result<()> {
    let cluster = ready_to_lose()?;
    let mut client = cluster.node("a0").connect()?;
    let put = receipt(&client.call(&["ED.SET", "fare", "settled", "DURABLE"])?)?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    assert_eq!(client.call(&["SET", "fare", "doubtful"])?, ok());

    let shard = put.split('-').nth(1).context("a receipt names its shard")?;
    assert_eq!(receipt(&client.call(&["ED.BACKUP", "BEGIN", shard])?)?, put);
    let chunk = client.call(&["ED.BACKUP", "NEXT"])?;
    assert!(chunk.as_bytes().is_some_and(|bytes| bytes.ends_with(b"settled")), "{chunk:?}");
    assert_eq!(client.call(&["ED.BACKUP", "NEXT"])?, Reply::Nil);
    Ok(())
}

/// The second node is away just when the command stops waiting for the first, but for less than the timeout.
#[test]
fn a_partial_backup_waits_for_a_shard_that_fails_briefly() -> Result<()> {
    let cluster = start(edkv_lab::Options { nodes_per_zone: 2, ..single() })?;
    let (down, other) = (cluster.home_node(0), cluster.home_node(1));
    down.kill();
    let printed = thread::scope(|scope| {
        let backup = scope.spawn(|| edkv(&cluster, &["backup", "saved", "--timeout=8s", "--json"], "", 7));
        wait_for("the last copy", || Ok(fs::metadata(cluster.dir().join("saved.partial/shard-00005.backup"))?))?;
        thread::sleep(Duration::from_millis(6500));
        other.kill();
        thread::sleep(Duration::from_secs(3));
        other.start()?;
        backup.join().expect("it returns its errors")
    })?;
    assert!(printed.contains(r#""missing_shards":[0,2,4]"#) && printed.contains("no leader serves"), "{printed}");
    Ok(())
}

#[test]
fn a_backup_takes_the_shards_that_serve_and_is_never_taken_for_whole() -> Result<()> {
    let cluster = start(edkv_lab::Options { nodes_per_zone: 2, ..single() })?;
    let (records, down) = (Records::small(0..100), cluster.home_node(0));
    Router::new(&cluster).save(&records)?;
    let missing = down.serving()?;
    assert_eq!(missing, [0, 2, 4]);
    down.kill();

    let printed = edkv(&cluster, &["backup", "saved", "--timeout=2s"], "", 7)?;
    assert!(printed.contains("3 of 6 shards") && printed.contains("LACKS shards 0, 2, 4"), "{printed}");
    assert!(!cluster.dir().join("saved").exists());
    down.wipe_disk().and_then(|()| down.start())?;
    wait_for("the node to listen", || down.status())?;
    let printed = edkv(&cluster, &["recover", "--yes", "--from=saved.partial", "--timeout=60s"], "", 1)?;
    assert!(printed.contains("does not hold shard 0"), "{printed}");

    let other = Cluster::start_uninitialized(single())?;
    let from = format!("--from={}", text(&cluster.dir().join("saved.partial")));
    let restore = ["init", "--cluster=cluster.toml", &from, "--allow-missing-shards"];
    assert!(edkv(&other, &restore[..3], "", 1)?.contains("lacks shards 0, 2, 4"));
    assert!(edkv(&other, &restore, "", 0)?.contains("WITHOUT the keys of its shards 0, 2, 4"));
    let mut router = Router::new(&other);
    for (key, value) in records.pairs() {
        let is_missing = missing.contains(&edkv_wire::SlotMap::even(6).shard_of_key(key.as_bytes()));
        assert_eq!(router.call(&["GET", &key])?, if is_missing { Reply::Nil } else { bulk(&value) });
    }
    Ok(())
}

#[test]
fn inspect_reads_and_exports_a_directory_without_changing_it() -> Result<()> {
    let cluster = start(single())?;
    let (node, records) = (&cluster.nodes()[0], Records::small(0..100));
    Router::new(&cluster).save(&records)?;
    node.stop()?;
    let data = node.data_dir();
    let contents = || fs::read_dir(&data)?.map(|file| fs::read(file?.path())).collect::<Result<Vec<_>, _>>();
    let before = contents()?;

    let found: Value = serde_json::from_str(&edkv(&cluster, &["inspect", text(&data), "--json"], "", 0)?)?;
    let replicas = found["replicas"].as_array().context("it lists replicas")?;
    assert_eq!(replicas[..6].iter().filter_map(|replica| replica["keys"].as_u64()).sum::<u64>(), 100);
    let printed = edkv(&cluster, &["inspect", text(&data), "--export=exported"], "", 0)?;
    assert!(printed.contains("the data of a0") && printed.contains("All of it verifies"), "{printed}");
    assert!(before == contents()?);

    node.damage_disk(DiskFile::Log, 0.1)?;
    assert!(edkv(&cluster, &["inspect", text(&data)], "", 1)?.contains("Damaged: "));
    node.start()?;
    wait_for("the node to listen", || node.status())?;
    edkv(&cluster, &["recover", "--yes", "--shards=0-5", "--from=exported"], "", 0)?;
    Router::new(&cluster).check(&records)
}

#[test]
fn a_sync_of_the_whole_history_fails_after_a_restore() -> Result<()> {
    let cluster = start(small())?;
    let mut router = Router::new(&cluster);
    // Most shards have no key in the backup.
    router.save(&Records::small(0..1))?;
    edkv(&cluster, &["backup", "monday"], "", 0)?;
    router.save(&Records::small(1..100))?;
    let marks = router.mark_all()?;
    start_empty(&cluster)?;
    cluster.init(&["--from", text(&cluster.dir().join("monday"))])?;
    check_disowned(&mut router, &marks)?;

    cluster.stop_all()?;
    cluster.nodes().iter().try_for_each(Node::start)?;
    cluster.wait_ready()?;
    for (key, _) in &marks {
        let reply = router.call(&["ED.SYNC", key, "WHOLE"])?;
        let Reply::Error(ErrorReply::Lost(loss)) = reply else { bail!("the sync got {reply:?}") };
        assert_eq!((loss.epoch, loss.last_index), (0, 0));
    }
    assert!(edkv(&cluster, &["sync", "--key=trip", "--timeout=60s"], "", 4)?.contains("restored from a backup"));
    let marks = router.mark_all()?;
    router.save(&Records::small(1..100))?;
    router.sync_from(&marks)
}

#[test]
fn an_inspection_reports_damage_to_either_copy_of_the_placement() -> Result<()> {
    let cluster = start(crate::support::single())?;
    cluster.admin(&edkv_cluster::AdminOp::Pace(3))?;
    let data = cluster.node("a0").data_dir();
    edkv_lab::wait_until("the placement to be saved", || Ok(data.join("cluster_meta").exists()))?;
    cluster.stop_all()?;
    for name in ["identity", "cluster_meta"] {
        let intact = std::fs::read(data.join(name))?;
        std::fs::write(data.join(name), &intact[..intact.len() / 2])?;
        assert!(edkv(&cluster, &["inspect", text(&data)], "", 1)?.contains(&format!("Damaged: the file `{name}`")));
        std::fs::write(data.join(name), intact)?;
    }
    edkv(&cluster, &["inspect", text(&data)], "", 0)?;
    ["identity", "cluster_meta"].iter().try_for_each(|name| std::fs::remove_file(data.join(name)))?;
    assert!(edkv(&cluster, &["inspect", text(&data)], "", 1)?.contains("Damaged: both `identity` and `cluster_meta`"));
    Ok(())
}
