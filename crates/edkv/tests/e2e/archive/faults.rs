//! The archive while nodes die, shards move, split and are recovered, and the bucket is gone.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Options, wait_for, wait_until};

use super::{archived, call, edkv, expect, files_in, next_moment, restored, set, until};
use crate::backups::one_moment::Chains;
use crate::recovery::lost_majorities::lose_majority;
use crate::support::{Records, Router, bulk, led_by_a0, ok, receipt, single, small, start};

/// Has `past` show some moment since `earliest`, and checks it. Only pruning may stand in the way.
fn check_any_moment(
    past: &Cluster,
    place: &str,
    chains: &Chains,
    (earliest, at_least): (u64, Vec<usize>),
) -> Result<()> {
    let time = wait_for("a moment that stays for its restore", || {
        let times = |files: Vec<std::path::PathBuf>| {
            Vec::from_iter(files.iter().filter_map(|it| it.file_name()?.to_str()?.parse::<u64>().ok()))
        };
        let time = fastrand::choice(times(files_in(place, "moments")?)).context("there is no moment")?;
        let output = past.tool(&["follow", &until(time), "--timeout=60s"])?.output()?;
        let is_pruned = || files_in(place, "moments").is_ok_and(|files| !times(files).contains(&time));
        assert!(output.status.success() || is_pruned(), "{output:?}");
        ensure!(output.status.success(), "it has been pruned");
        Ok(time)
    })?;
    chains.check_in(past, if time >= earliest { at_least } else { vec![0; at_least.len()] })
}

#[test]
fn every_moment_has_whole_chains_of_writes_through_crashes_a_split_a_move_and_pruning() -> Result<()> {
    let (live, place) = &archived(Options { spares_per_zone: 1, ..small() })?;
    let (chains, past) = (&Chains::default(), &restored(Options { shards: 4, ..single() }, place, next_moment(live)?)?);
    set(live, "archive.keep", "8s")?;
    let restart = |id| {
        live.node(id).kill();
        next_moment(live)?;
        live.node(id).start().and_then(|()| live.wait_ready())
    };
    let move_shards = || {
        live.add_node("b")?;
        live.admin(&AdminOp::Drain("b0".into())).and_then(|()| live.wait_ready())
    };
    let split = || expect(live, &["split", "--to=8"], 0, "").map(drop);
    let disturbances: [&dyn Fn() -> Result<()>; 4] = [&|| restart("a0"), &split, &|| restart("c0"), &move_shards];
    std::thread::scope(|scope| {
        let clients =
            Vec::from_iter((0..chains.lengths().len()).map(|it| scope.spawn(move || chains.extend(live, it))));
        let disturb = || {
            let (mut volume, mut earlier) = (None, (0, vec![0; clients.len()]));
            for disturb in disturbances {
                disturb()?;
                let later = (chains.wait_for_more()?, next_moment(live)?);
                check_any_moment(past, place, chains, std::mem::replace(&mut earlier, (later.1, later.0)))?;
                // A volume from before the setting is good for hours, and so sorts last.
                volume = volume.or(files_in(place, "volumes")?.first().cloned());
            }
            wait_until("a volume to be pruned", || Ok(volume.as_ref().is_some_and(|it| !it.exists())))?;
            check_any_moment(past, place, chains, earlier)?;
            expect(live, &["archive", "verify", place], 0, "can be restored").map(drop)
        };
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(disturb));
        chains.are_done.store(true, Relaxed);
        let outcome = outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        clients.into_iter().try_for_each(|client| client.join().expect("it does not panic")).and(outcome)
    })
}

#[test]
fn the_moments_from_before_and_after_a_recovery_are_both_restored() -> Result<()> {
    let (live, place) = &archived(led_by_a0())?;
    Router::new(live).save(&Records::small(0..100))?;
    expect(live, &["backup", "saved"], 0, "Saved")?;
    let lost = &Records { version: 1, ..Records::small(0..200) };
    Router::new(live).save(lost)?;
    let before = next_moment(live)?;
    lose_majority(live)?;
    expect(live, &["recover", "--yes", "--shards=0-5", "--from=saved"], 0, "")?;
    receipt(&call(live, "ED.SET fare paid DURABLE")?)?;

    let past = &restored(led_by_a0(), place, next_moment(live)?)?;
    Router::new(past).check(&Records::small(0..100))?;
    assert_eq!(
        [call(past, "GET fare")?, call(past, "EXISTS record:150")?],
        [bulk("paid"), edkv_wire::resp::Reply::Int(0)]
    );
    expect(past, &["follow", &until(before)], 0, "as of")?;
    Router::new(past).check(lost)?;

    // A recovered shard no longer says which moment it has.
    lose_majority(past)?;
    expect(past, &["recover", "--yes"], 0, "")?;
    expect(past, &["follow", &until(before)], 1, "only an empty cluster")?;
    expect(past, &["promote"], 1, "--force")?;
    expect(past, &["promote", "--force"], 0, "is a primary")?;
    Router::new(past).check(lost)
}

#[test]
fn a_dead_archive_stops_no_put_holds_bounded_memory_shows_its_age_and_is_mended_by_itself() -> Result<()> {
    let live = &start(Options { max_memory: Some(256 << 20), ..single() })?;
    let (share, mount) = (live.dir().join("share"), live.dir().join("mount"));
    let (place, node) = (&mount.display().to_string(), live.node("a0"));
    fs::create_dir(&share)?;
    std::os::unix::fs::symlink(&share, &mount)?;
    set(live, "archive.every", "200ms")?;
    set(live, "archive.to", place)?;
    next_moment(live)?;

    fs::remove_file(&mount)?;
    let (mut router, mut value) = (Router::new(live), vec![0; 256 << 10]);
    wait_until("the keeper to drop what it holds", || {
        fastrand::fill(&mut value);
        assert_eq!(router.call_bytes(&[b"SET", b"hot", &value])?, ok());
        Ok(node.log().contains("need new snapshots"))
    })?;
    receipt(&router.call(&["ED.SYNC", "hot", "WHOLE"])?)?;
    wait_until("the status to say so", || {
        let printed = edkv(live, &["status"], "", 7).unwrap_or_default();
        Ok(printed.contains("has had no new moment for") && printed.contains("cannot be written"))
    })?;
    wait_until("the metric", || Ok(node.metric("edkv_archive_age_seconds")? > 5.0))?;
    assert!(!mount.exists());

    std::os::unix::fs::symlink(&share, &mount)?;
    let past = &restored(single(), place, next_moment(live)?)?;
    assert!(call(past, "GET hot")?.as_bytes() == Some(&value));
    wait_until("a healthy cluster", || Ok(edkv(live, &["status"], "", 0).is_ok_and(|it| it.contains("newest moment"))))
}
