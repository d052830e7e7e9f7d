//! What a standby copies, and what copying may cost its source.

use anyhow::{Result, ensure};
use edkv_lab::{Options, wait_for, wait_until};
use edkv_wire::resp::Reply;

use super::{Regions, call, catch_up, check_error, copy_of, expect, promote, seeds};
use crate::backups::backup_and_inspect::edkv;
use crate::security::users::say;
use crate::support::{Records, Router, bulk, led_by_a0, single, small, unhurried};

const READS: [&str; 9] = [
    "GET {T}text",
    "PEXPIRETIME {T}text",
    "HGETALL {T}hash",
    "HPEXPIRETIME {T}hash FIELDS 1 a",
    "LRANGE {T}list 0 -1",
    "ZRANGE {T}zset 0 -1 WITHSCORES",
    "SMEMBERS {T}set",
    "XRANGE {T}stream - +",
    "XPENDING {T}stream group",
];

fn write_every_type(router: &mut Router, tag: &str) -> Result<()> {
    let writes = "SET {T}old text EX 9000; APPEND {T}old more; RENAME {T}old {T}text; HSET {T}hash a 1; \
                  HEXPIRE {T}hash 9000 FIELDS 1 a; RPUSH {T}list a b c; LPOP {T}list; ZADD {T}zset 1 a 2 b; SADD {T}set a; \
                  XADD {T}stream * a 1; XGROUP CREATE {T}stream group 0; XREADGROUP GROUP group me STREAMS {T}stream >";
    for write in writes.replace("{T}", &format!("{{{tag}}}")).split("; ") {
        let reply = router.call_in_shard_of(tag, &Vec::from_iter(write.split(' ')))?;
        ensure!(!matches!(reply, Reply::Error(_)), "{write}: {reply:?}");
    }
    Ok(())
}

#[test]
fn a_standby_copies_every_type_by_snapshot_and_by_batch_and_keeps_that_through_a_restart() -> Result<()> {
    let largest = "v".repeat(edkv_wire::MAX_VALUE_BYTES);
    let regions = Regions::start_after(unhurried(small()), unhurried(small()), |east| {
        write_every_type(&mut Router::new(east), "before")?;
        Router::new(east).call(&["SET", "large:before", &largest])?;
        Router::new(east).save(&Records::small(0..500))
    })?;
    regions.catch_up()?;
    let mut east = Router::new(&regions.east);
    write_every_type(&mut east, "after")?;
    east.call(&["SET", "{large}1", &largest])?;
    east.call(&["COPY", "{large}1", "{large}2"])?;
    east.save(&Records::small(500..1000))?;
    regions.catch_up()?;
    regions.west.kill_all();
    regions.west.nodes().iter().try_for_each(edkv_lab::Node::start)?;
    regions.catch_up()?;

    let mut west = Router::new(&regions.west);
    west.check(&Records::small(0..1000))?;
    for read in ["{before}", "{after}"].into_iter().flat_map(|tag| READS.map(|read| read.replace("{T}", tag))) {
        assert_eq!(call(&mut west, &read)?, call(&mut east, &read)?, "{read}");
    }
    assert!(
        ["large:before", "{large}2"].iter().all(|key| west.call(&["GET", key]).is_ok_and(|it| it == bulk(&largest)))
    );
    check_error(&call(&mut west, "SET fare paid")?, "READONLY this cluster is a standby of another");
    wait_for("a healthy standby", || {
        edkv(&regions.west, &["status"], "", 0).and_then(|it| {
            ensure!(it.contains("standby of another cluster, and at most"), "{it}");
            Ok(())
        })
    })
}

#[test]
fn copying_goes_on_through_failovers_on_both_sides() -> Result<()> {
    let regions = Regions::start(led_by_a0())?;
    let records = |version| Records { version, ..Records::small(0..300) };
    for (version, cluster) in [&regions.east, &regions.west].into_iter().enumerate() {
        regions.catch_up()?;
        regions.wan.cut();
        Router::new(&regions.east).save(&records(version))?;
        cluster.node("a0").kill();
        regions.wan.heal();
        regions.catch_up()?;
        Router::new(&regions.west).check(&records(version))?;
    }
    Ok(())
}

#[test]
fn a_silent_standby_delays_no_put_and_takes_bounded_memory_and_keeps_its_keys_until_a_new_copy_is_whole() -> Result<()>
{
    let regions = Regions::start(Options { shards: 1, ..single() })?;
    let (mut east, mut west) = (Router::new(&regions.east), Router::new(&regions.west));
    east.save(&Records::large(0))?;
    regions.catch_up()?;
    regions.wan.cut();
    // The shard has 16 MiB, and so keeps about 10 for a reader.
    (1..=4).try_for_each(|version| east.save(&Records::large(version)))?;
    let kept = || anyhow::Ok(regions.east.node("a0").status()?.memory.retained_bytes);
    wait_until("the source to drop the entries", || Ok(kept()? < 1 << 20))?;
    let lag = || regions.west.node("a0").metric(r#"edkv_shard_standby_lag_seconds{shard="0"}"#);
    wait_until("the lag to show", || Ok(lag()? > 1.0))?;

    expect(&regions.east, &["config", "set", "move_rate", "200KiB"], 0, "")?;
    regions.wan.heal();
    wait_until("a staged copy", || Ok(copy_of(&regions.west, 0)?.staged_bytes > 0))?;
    regions.west.node("a0").restart()?;
    west.check(&Records::large(0))?;
    expect(&regions.east, &["config", "set", "move_rate", "1GiB"], 0, "")?;
    regions.catch_up()?;
    west.check(&Records::large(4))?;
    assert_eq!(copy_of(&regions.west, 0)?.staged_bytes, 0);
    Ok(())
}

#[test]
fn a_standby_expires_nothing_by_itself_and_a_promoted_one_does() -> Result<()> {
    let regions = Regions::start(single())?;
    let (mut east, mut west) = (Router::new(&regions.east), Router::new(&regions.west));
    // A busy machine may take longer to copy the keys than they live.
    wait_for("keys that are copied in time", || {
        regions.wan.heal();
        ["kept", "overdue", "witness"]
            .iter()
            .try_for_each(|key| east.call(&["SET", key, "on", "EX", "3"]).map(drop))?;
        regions.catch_up()?;
        regions.wan.cut();
        ensure!(
            east.call(&["PERSIST", "kept"])? == Reply::Int(1) && west.call(&["GET", "overdue"])? == bulk("on"),
            "too late"
        );
        Ok(())
    })?;
    wait_until("the deadline", || Ok(east.call(&["GET", "witness"])? == Reply::Nil))?;
    assert_eq!([west.call(&["GET", "kept"])?, west.call(&["GET", "overdue"])?], [bulk("on"), bulk("on")]);
    // A read hides an overdue key at once, but its deletion reaches the log only when that shard's leader gets to it.
    wait_until("the source to delete the overdue keys", || Ok(count_keys(&regions.east)? == 1))?;
    regions.wan.heal();
    regions.catch_up()?;
    assert_eq!([west.call(&["GET", "kept"])?, west.call(&["GET", "overdue"])?], [bulk("on"), Reply::Nil]);

    east.call(&["PEXPIRE", "kept", "3000"])?;
    regions.catch_up()?;
    regions.east.kill_all();
    promote(&regions.west)?;
    wait_until("the key to expire", || Ok(count_keys(&regions.west)? == 0))
}

/// The keys that `a0` stores, including overdue ones.
fn count_keys(cluster: &edkv_lab::Cluster) -> Result<u64> {
    Ok(cluster.node("a0").status()?.replicas.iter().map(|it| it.keys).sum())
}

#[test]
fn users_and_settings_are_copied_and_cannot_be_changed_on_the_standby() -> Result<()> {
    let regions = Regions::start(single())?;
    let (mut east, mut west) = (regions.east.node("a0").connect()?, regions.west.node("a0").connect()?);
    say(&mut east, "ACL SETUSER billing on >s3cret-of-billing ~fare:* +@all; ACL SETUSER former on >gone")?;
    expect(&regions.east, &["config", "set", "durable_keys", "fare:*"], 0, "")?;
    wait_until("the users", || Ok(say(&mut west, "ACL USERS")?.contains("former")))?;
    say(&mut east, "ACL DELUSER former")?;
    wait_until("the deletion", || Ok(!say(&mut west, "ACL USERS")?.contains("former")))?;
    assert_eq!(say(&mut west, "ACL LIST")?, say(&mut east, "ACL LIST")?);
    assert!(say(&mut west, "ACL SETUSER local on nopass")?.contains("change the user on the source"));
    let printed = regions.west.tool(&["config", "set", "durable_keys", "trip:*"])?.output()?;
    assert!(!printed.status.success() && String::from_utf8(printed.stderr)?.contains("set it on the source"));

    regions.catch_up()?;
    promote(&regions.west)?;
    let listed = expect(&regions.west, &["config"], 0, "fare:*")?;
    assert!(!listed.contains("regions") && !regions.west.node("a0").log().contains("s3cret"), "{listed}");
    assert_eq!(say(&mut regions.west.node("a0").connect()?, "AUTH billing s3cret-of-billing; SET fare:1 paid")?, "OK");
    Ok(())
}

#[test]
fn a_write_that_is_repeated_after_a_promotion_is_applied_once() -> Result<()> {
    let charge = |cluster: &edkv_lab::Cluster, id: &str| {
        say(&mut cluster.node("a0").connect()?, &format!("ED.ONCE fare {id} WHOLE INCRBY fare 5"))
    };
    let regions = Regions::start_after(single(), single(), |east| charge(east, "by-snapshot").map(drop))?;
    regions.catch_up()?;
    charge(&regions.east, "by-batch")?;
    regions.catch_up()?;
    promote(&regions.west)?;
    assert_eq!([charge(&regions.west, "by-snapshot")?, charge(&regions.west, "by-batch")?], ["5", "10"]);
    Ok(())
}

#[test]
fn a_blocked_reader_and_a_cache_hear_of_a_batch() -> Result<()> {
    let regions = Regions::start(single())?;
    regions.catch_up()?;
    let (mut reader, mut cache) = (regions.west.node("a0").connect()?, regions.west.node("a0").connect()?);
    say(&mut cache, "HELLO 3; CLIENT TRACKING ON; GET fare")?;
    reader.send(&["XREAD", "BLOCK", "0", "STREAMS", "trips", "0"])?;
    wait_until("the reader to block", || {
        Ok(say(&mut regions.west.node("a0").connect()?, "INFO clients")?.contains("blocked_clients:1"))
    })?;
    say(&mut regions.east.node("a0").connect()?, "XADD trips * to airport; SET fare paid")?;
    assert!(reader.receive()?.as_array().is_some());
    assert_eq!(cache.receive()?.as_array(), Some(&[bulk("invalidate"), Reply::Array(vec![bulk("fare")])][..]));
    Ok(())
}

#[test]
fn a_full_standby_stands_still_with_a_whole_prefix_and_goes_on_once_it_has_room() -> Result<()> {
    let roomy = Options { shards: 1, ..single() };
    let regions = Regions::start_after(roomy.clone(), Options { max_memory: Some(8 << 20), ..roomy }, |_| Ok(()))?;
    regions.catch_up()?;
    let records = Records { numbers: 0..1024, ..Records::large(0) };
    Router::new(&regions.east).save(&records)?;
    wait_until("the standby to be full", || {
        Ok(copy_of(&regions.west, 0)?.problem.is_some_and(|it| it.contains("memory is full")))
    })?;
    let held = regions.west.node("a0").status()?.replicas[0].memory_bytes;
    assert!(held < 32 << 20, "it holds {held} bytes");
    expect(&regions.west, &["config", "set", "max_memory", "1GiB"], 0, "")?;
    regions.catch_up()?;
    Router::new(&regions.west).check(&records)
}

#[test]
fn a_new_standby_repeats_its_sources_splits_and_later_splits_wait_for_a_detach() -> Result<()> {
    let options = Options { shards: 2, ..single() };
    let regions = Regions::start_after(options.clone(), options, |east| {
        Router::new(east).save(&Records::small(0..200))?;
        expect(east, &["split", "--to", "4"], 0, "").map(drop)
    })?;
    Router::new(&regions.east).save(&Records::small(200..400))?;
    regions.catch_up()?;
    Router::new(&regions.west).check(&Records::small(0..400))?;
    expect(&regions.east, &["split", "--to", "5"], 1, "has a standby")?;
    expect(&regions.west, &["split", "--to", "5"], 1, "is part of a standby")?;

    expect(&regions.east, &["detach"], 0, "has no standby")?;
    let problems = || anyhow::Ok(regions.west.node("a0").status()?.problems.concat());
    wait_until("the standby to notice", || Ok(problems()?.contains("does not know this standby")))?;
    Router::new(&regions.east).save(&Records::small(400..500))?;
    expect(&regions.west, &["follow", &seeds(&regions.east)], 0, "is a standby of east")?;
    catch_up(&regions.east, &regions.west)?;
    Router::new(&regions.west).check(&Records::small(0..500))?;
    expect(&regions.east, &["detach"], 0, "")?;
    expect(&regions.east, &["split", "--to", "5"], 0, "")?;
    expect(&regions.west, &["follow", &seeds(&regions.east)], 1, "needs the same shards").map(drop)
}
