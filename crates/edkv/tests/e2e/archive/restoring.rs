//! Looking at the past, bringing keys back from it, and what is refused.

use std::fs;

use anyhow::{Context, Result};
use edkv_cluster::AdminOp;
use edkv_cluster::archive::Shown;
use edkv_cluster::regions::RegionChange;
use edkv_lab::{Cluster, Options, wait_until};
use edkv_wire::resp::Reply;

use super::{archived, call, expect, files_in, next_moment, restored, set, until};
use crate::security::users::say;
use crate::support::{Records, Router, address, bulk, is_lost, ok, single, small};

fn save_all(cluster: &Cluster, commands: &[&str]) -> Result<()> {
    let mut router = Router::new(cluster);
    let marks = router.mark_all()?;
    for command in commands {
        let reply = router.call(&Vec::from_iter(command.split(' ')))?;
        assert!(!matches!(reply, Reply::Error(_)), "{command}: {reply:?}");
    }
    router.sync_from(&marks)
}

#[test]
fn deleted_trips_come_back_and_a_standby_of_the_archive_goes_back_and_forth_until_it_is_promoted() -> Result<()> {
    let (live, place) = &archived(single())?;
    let trips = &Records::small(0..300);
    Router::new(live).save(&Records { version: 1, ..Records::small(0..100) })?;
    // The rest is then in the writes that follow the snapshots.
    next_moment(live)?;
    Router::new(live).save(trips)?;
    save_all(
        live,
        &["HSET record:stops a 1 b 2", "HDEL record:stops a", "SET record:offer yes EX 86400", "SET fare 7"],
    )?;
    assert_eq!(say(&mut live.node("a0").connect()?, "ACL SETUSER billing on >secret ~fare +get")?, "OK");
    set(live, "durable_keys", "fare")?;
    set(live, "feed.keep", "1MiB")?;
    let deadline = call(live, "PEXPIRETIME record:offer")?;
    let before = next_moment(live)?;
    let deletes = Vec::from_iter((0..200).map(|it| format!("DEL record:{it}")));
    save_all(live, &Vec::from_iter(deletes.iter().map(String::as_str)))?;
    save_all(live, &["DEL record:stops", "SET record:299 newer", "SET fare 8"])?;
    let after = next_moment(live)?;
    save_all(live, &["DEL record:offer"])?;

    let past = &restored(Options { shards: 5, ..small() }, place, after)?;
    let life_left = || call(past, "PTTL record:offer")?.as_int::<i64>().context("it has none");
    assert_eq!([call(past, "GET record:0")?, call(past, "GET fare")?], [Reply::Nil, bulk("8")]);
    let left_after = life_left()?;
    expect(past, &["follow", &until(before)], 0, "as of")?;
    Router::new(past).check(trips)?;
    assert_eq!(life_left()? - left_after, (after - before) as i64, "the keys are read by the moment's time");
    assert!(matches!(call(past, "SET fare 9")?, Reply::Error(error) if error.to_string().starts_with("READONLY")));
    expect(past, &["split", "--to=6"], 1, "standby of an archive")?;
    expect(past, &["follow"], 1, "only an empty cluster")?;

    expect(
        live,
        &["import", "--from", &address(past, "a0"), "--match=record:*", "--only-missing"],
        1,
        "\"record:299\"\tedkv holds another value",
    )?;
    Router::new(live).check(&Records::small(0..299))?;
    let mended = ["GET record:299", "HGET record:stops b", "HLEN record:stops", "PEXPIRETIME record:offer", "GET fare"];
    let mended = mended.iter().map(|it| call(live, it)).collect::<Result<Vec<_>>>()?;
    assert_eq!(mended, [bulk("newer"), bulk("2"), Reply::Int(1), deadline, bulk("8")]);

    expect(past, &["promote"], 0, "is a primary")?;
    assert_eq!([call(past, "INCR fare")?, call(past, "SET new yes")?], [Reply::Int(8), ok()]);
    assert!(is_lost(&call(past, "ED.SYNC fare WHOLE")?));
    let placement = past.current_placement()?;
    assert_eq!((placement.settings.durable_keys.as_str(), placement.settings.archive.location()), ("fare", None));
    assert_eq!(
        placement.users.get("billing").map(|it| &it.user),
        live.current_placement()?.users.get("billing").map(|it| &it.user)
    );
    expect(past, &["follow", place], 1, "only an empty cluster")?;
    Router::new(past).check(trips)
}

#[test]
fn a_bad_place_time_or_object_changes_nothing_and_no_mixture_of_moments_is_promoted() -> Result<()> {
    let (live, place) = &archived(single())?;
    let refusal = expect(live, &["config", "set", "archive.to", "s3://key:SECRET@bucket"], 2, "environment")?;
    assert!(!refusal.contains("SECRET") && !live.node("a0").log().contains("SECRET"));
    expect(live, &["config", "set", "archive.to", &format!("{place}/absent")], 1, "no such directory")?;
    let empty = next_moment(live)?;
    Router::new(live).save(&Records::small(0..100))?;
    let full = next_moment(live)?;
    expect(live, &["follow", place], 1, "only an empty cluster")?;
    live.kill_all();

    let new = &Cluster::start_uninitialized(single())?;
    let init = |time, code, words| {
        expect(new, &["init", "--cluster=cluster.toml", "--follow", place, &until(time)], code, words)
    };
    init(1, 1, "is outside the archive")?;
    init(full + 86_400_000, 1, "is outside the archive")?;
    let volume = files_in(place, "volumes")?.remove(0);
    let object = volume.join(format!("{:012}", 0));
    let intact = fs::read(&object)?;
    let flipped = [&intact[..40], &[!intact[40]], &intact[41..]].concat();
    let moment = fs::read(&files_in(place, "moments")?[0])?;
    for (content, words) in [(Some(flipped), "is damaged"), (Some(moment), "belongs at"), (None, "is missing")] {
        content.map_or_else(|| fs::remove_file(&object), |content| fs::write(&object, content))?;
        init(full, 1, words)?;
        expect(new, &["archive", "verify", place], 1, words)?;
    }
    assert!(!new.node("a0").data_dir().join("cluster_meta").exists());
    fs::write(&object, intact)?;
    expect(new, &["archive", "verify", place], 0, "can be restored")?;

    // Another cluster's archive is in the same place.
    let ours = volume.ancestors().nth(2).context("it is in a folder")?.display().to_string();
    fs::create_dir(format!("{place}/0123456789abcdef"))?;
    init(full, 1, &ours)?;
    expect(new, &["init", "--cluster=cluster.toml", "--follow", &ours, &until(empty)], 0, "as of")?;

    // A command has named the later moment, and has then been interrupted.
    let shown = new.current_placement()?.settings.regions.restore.and_then(|it| it.moment).context("it has none")?;
    new.admin(&AdminOp::Region(RegionChange::Show(Box::new((Shown { unix_ms: full, ..shown }, Default::default())))))?;
    let refusal = super::edkv(new, &["promote", "--force", "--timeout=2s"], "", 6)?;
    assert!(refusal.contains("nothing changed"), "{refusal}");
    assert_eq!(call(new, "GET record:0")?, Reply::Nil);
    expect(new, &["follow", &until(full)], 0, "as of")?;
    wait_until("the status", || {
        Ok(super::edkv(new, &["status"], "", 0).is_ok_and(|it| it.contains("shows the moment")))
    })?;
    expect(new, &["promote"], 0, "is a primary")?;
    Router::new(new).check(&Records::small(0..100))
}
