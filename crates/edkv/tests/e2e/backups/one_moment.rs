//! A backup is one moment of the whole cluster: it has no charge without the trip that was durable before.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Options};
use edkv_wire::resp::Reply;
use rustix::process::{Pid, Signal, kill_process};

use crate::backups::backup_and_inspect::edkv;
use crate::support::{Process, Records, Router, bulk, ok, receipt, single, small, start, wait_until};

/// Clients that each write one key after another, on any shard, and only once the last one is durable.
#[derive(Default)]
pub(crate) struct Chains {
    lengths: [AtomicUsize; 4],
    pub(crate) are_done: AtomicBool,
}

impl Chains {
    pub(crate) fn extend(&self, cluster: &Cluster, chain: usize) -> Result<()> {
        let mut router = Router::new(cluster);
        while !self.are_done.load(Relaxed) {
            let key = format!("{chain}:{}", self.lengths[chain].load(Relaxed));
            let is_durable = receipt(&router.call(&["ED.SET", &key, "yes", "DURABLE"])?).is_ok();
            self.lengths[chain].fetch_add(is_durable.into(), Relaxed);
        }
        Ok(())
    }

    pub(crate) fn lengths(&self) -> Vec<usize> {
        self.lengths.iter().map(|length| length.load(Relaxed)).collect()
    }

    pub(crate) fn wait_for_more(&self) -> Result<Vec<usize>> {
        let before = self.lengths();
        wait_until("more writes", || Ok(self.lengths().iter().zip(&before).all(|(now, before)| *now > before + 20)))?;
        Ok(self.lengths())
    }

    /// Checks that each chain in `restored` is whole up to some write, and has at least these lengths.
    pub(crate) fn check_in(&self, restored: &Cluster, at_least: Vec<usize>) -> Result<()> {
        let mut router = Router::new(restored);
        for (chain, (written, at_least)) in self.lengths().into_iter().zip(at_least).enumerate() {
            let has = (0..=written).map(|it| Ok(router.call(&["GET", &format!("{chain}:{it}")])? != Reply::Nil));
            let has = has.collect::<Result<Vec<_>>>()?;
            let whole = has.iter().take_while(|&&it| it).count();
            let strays = has[whole..].iter().filter(|&&it| it).count();
            ensure!(strays == 0, "chain {chain} lacks write {whole}, and has {strays} later ones");
            ensure!(whole >= at_least, "chain {chain} lacks write {whole}, from before the backup");
        }
        Ok(())
    }
}

/// Backs up at a rate that takes seconds, and runs `disturb` once the first shard is on disk. Then restores the backup to
/// another number of shards, and checks that each chain is whole up to some write.
fn back_up_chains(cluster: &Cluster, disturb: impl FnOnce(&Process) -> Result<()>) -> Result<Cluster> {
    let (chains, ballast) = (&Chains::default(), Records { value_bytes: 8 << 10, ..Records::small(0..600) });
    Router::new(cluster).save(&ballast)?;
    let at_least = thread::scope(|scope| {
        let clients =
            Vec::from_iter((0..chains.lengths.len()).map(|it| scope.spawn(move || chains.extend(cluster, it))));
        let backed_up = chains.wait_for_more().and_then(|before| {
            let mut backup = Process(cluster.tool(&["backup", "saved", "--rate=1MiB", "--timeout=60s"])?.spawn()?);
            let first = ["saved.partial", "saved"].map(|name| cluster.dir().join(name).join("shard-00000.backup"));
            wait_until("the first shard", || Ok(first.iter().any(|file| file.exists())))?;
            disturb(&backup)?;
            ensure!(backup.wait_for_exit()?.success(), "the backup failed");
            Ok(before)
        });
        chains.are_done.store(true, Relaxed);
        clients.into_iter().try_for_each(|client| client.join().expect("it does not panic")).and(backed_up)
    })?;

    let restored = Cluster::start_uninitialized(Options { shards: 5, ..single() })?;
    restored.init(&[&format!("--from={}", cluster.dir().join("saved").display())])?;
    Router::new(&restored).check(&ballast)?;
    chains.check_in(&restored, at_least)?;
    Ok(restored)
}

#[test]
fn a_backup_has_every_write_that_was_durable_before_one_that_it_has() -> Result<()> {
    back_up_chains(&start(small())?, |_| Ok(())).map(drop)
}

#[test]
fn a_backup_is_one_moment_although_each_node_dies_in_turn() -> Result<()> {
    let cluster = start(small())?;
    let restart = |node: &edkv_lab::Node| {
        node.kill();
        (0..cluster.file().shards).try_for_each(|shard| cluster.wait_for_leader(shard).map(drop))?;
        node.start().and_then(|()| cluster.wait_ready())
    };
    back_up_chains(&cluster, |_| cluster.nodes().iter().try_for_each(restart)).map(drop)
}

#[test]
fn a_backup_is_one_moment_although_a_leader_and_source_is_cut_off() -> Result<()> {
    let cluster = start(small())?;
    // The node still answers the command, but its trails never reach a point.
    let cut_off = |_: &Process| {
        cluster.change_network(|network| network.isolate(&["b0"]));
        Ok(())
    };
    back_up_chains(&cluster, cut_off).map(drop)
}

#[test]
fn a_shard_whose_writes_outrun_the_backup_is_copied_at_the_point() -> Result<()> {
    let cluster = start(single())?;
    let hot = edkv_wire::key_for_shard(0, cluster.file().shards);
    let value = |version: usize| format!("{version:08}").repeat(64 << 10);
    let restored = back_up_chains(&cluster, |backup| {
        let mut router = Router::new(&cluster);
        kill_process(Pid::from_child(&backup.0), Signal::STOP)?;
        // This is more than a node keeps for a backup.
        (0..150).try_for_each(|version| router.call(&["SET", &hot, &value(version)]).map(|it| assert_eq!(it, ok())))?;
        receipt(&router.call(&["ED.SYNC", &hot, "WHOLE"])?)?;
        Ok(kill_process(Pid::from_child(&backup.0), Signal::CONT)?)
    })?;
    assert!(Router::new(&restored).call(&["GET", &hot])? == bulk(&value(149)));
    assert_eq!(cluster.node("a0").log().matches("begins to copy shard 0").count(), 2);
    Ok(())
}

#[test]
fn verify_and_restore_say_which_files_are_not_of_the_moment() -> Result<()> {
    let cluster = start(single())?;
    for (version, name) in ["sunday", "monday"].into_iter().enumerate() {
        Router::new(&cluster).save(&Records { version, ..Records::small(0..100) })?;
        edkv(&cluster, &["backup", name], "", 0)?;
    }
    cluster.kill_all();
    let (verify, path) =
        (|code| edkv(&cluster, &["backup", "--verify", "monday"], "", code), |it| cluster.dir().join(it));
    let printed = verify(0)?;
    assert!(printed.contains("All of its 6 files") && !printed.contains("moment"), "{printed}");

    let (file, intact) = (path("monday/shard-00002.backup"), fs::read(path("monday/shard-00002.backup"))?);
    let mut damaged = intact.clone();
    *damaged.get_mut(intact.len() / 2).context("it has keys")? ^= 1;
    fs::write(&file, damaged)?;
    assert!(verify(1)?.contains("shard-00002.backup: it is damaged"));
    fs::remove_file(&file)?;
    assert!(verify(7)?.contains("WITHOUT the keys of its shard 2"));

    fs::copy(path("sunday/shard-00002.backup"), &file)?;
    assert!(verify(0)?.contains("has shard 2 from another moment"));
    let (other, from) = (Cluster::start_uninitialized(single())?, format!("--from={}", path("monday").display()));
    assert!(
        edkv(&other, &["init", "--cluster=cluster.toml", &from], "", 0)?.contains("has shard 2 from another moment")
    );

    fs::remove_file(path("monday/manifest.json"))?;
    assert!(verify(0)?.contains("Each shard of this backup is of a different moment"));
    Ok(())
}

#[test]
fn an_interrupted_backup_is_not_restored() -> Result<()> {
    let cluster = start(single())?;
    Router::new(&cluster).save(&Records::small(0..100))?;
    let backup = Process(cluster.tool(&["backup", "saved", "--rate=500B"])?.spawn()?);
    wait_until("the first shard", || Ok(cluster.dir().join("saved.partial/shard-00000.backup").exists()))?;
    drop(backup);
    let restore = ["init", "--cluster=cluster.toml", "--from=saved.partial", "--allow-missing-shards"];
    assert!(edkv(&cluster, &restore, "", 1)?.contains("was interrupted"));
    assert!(edkv(&cluster, &["recover", "--from=saved.partial"], "", 1)?.contains("was interrupted"));
    Ok(())
}
