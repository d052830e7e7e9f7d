//! Imports by a user of edkv who lacks some keys or commands.

use anyhow::Result;
use edkv_wire::resp::Reply;

use super::{as_import, promote, standby};
use crate::backups::backup_and_inspect::edkv;
use crate::security::users::{change, say};
use crate::support::{Router, address, single, start};

#[test]
fn a_user_with_key_patterns_migrates_its_keys_and_leaves_the_others_guarded() -> Result<()> {
    let (source, cluster) = (start(single())?, standby(single())?);
    let (mut old, mut new, from) = (Router::new(&source), as_import(&cluster)?, address(&source, "a0"));
    new.call(&["ED.SET", "fare", "paid", "DURABLE"])?;
    change(&mut cluster.node("a0").connect()?, "SETUSER team on nopass +@all ~app:*")?;
    let itself = ["import", "--from", &address(&cluster, "a0"), "--match=app:*", "--user=team"];
    assert!(edkv(&cluster, &itself, "", 1)?.contains("name the same cluster"));
    let own = ["import", "--from", &from, "--match=app:*", "--user=team"];
    for (value, flags) in [("first", &[][..]), ("last", &["--replace", "--delete"])] {
        old.call(&["ED.SET", "app:1", value, "DURABLE"])?;
        edkv(&cluster, &[&own, flags].concat(), "", 0)?;
        assert_eq!(new.call(&["GET", "app:1"])?.as_str(), Some(value));
    }
    promote(&cluster)?;
    assert!(edkv(&cluster, &["import", "--from", &from, "--replace", "--delete"], "", 1)?.contains("fare"));
    assert_ne!(new.call(&["GET", "fare"])?, Reply::Nil);
    Ok(())
}

#[test]
fn an_import_names_the_pattern_that_its_user_lacks_for_a_hash() -> Result<()> {
    const RULE: &str = "~{*}edkv-import-in-progress:*";
    let (source, cluster) = (start(single())?, start(single())?);
    let (mut admin, from) = (cluster.node("a0").connect()?, address(&source, "a0"));
    Router::new(&source).call(&["HSET", "app:1", "fare", "12"])?;
    change(&mut admin, "SETUSER team on nopass +@all ~app:*")?;
    let import = ["import", "--from", &from, "--match=app:*", "--user=team"];
    let printed = edkv(&cluster, &import, "", 1)?;
    assert!(printed.contains(RULE), "{printed}");
    change(&mut admin, &format!("SETUSER team {RULE}"))?;
    edkv(&cluster, &import, "", 0)?;
    assert_eq!(admin.call(&["HGET", "app:1", "fare"])?.as_str(), Some("12"));
    Ok(())
}

/// Whether a synced key outlasts a first import by a user with `~app:*` and `selector`, and a last one by `default`.
fn fare_is_kept_after_an_import_with(selector: &str) -> Result<bool> {
    let (source, cluster) = (start(single())?, start(single())?);
    let (mut admin, from) = (cluster.node("a0").connect()?, address(&source, "a0"));
    admin.call(&["ED.SET", "fare", "paid", "DURABLE"])?;
    Router::new(&source).call(&["ED.SET", "trip", "new", "DURABLE"])?;
    change(&mut admin, &format!("SETUSER team on nopass +@all ~app:* {selector}"))?;
    edkv(&cluster, &["import", "--from", &from, "--user=team"], "", 1)?;
    cluster.tool(&["import", "--from", &from, "--replace", "--delete"])?.output()?;
    Ok(admin.call(&["GET", "fare"])? != Reply::Nil)
}

#[test]
fn a_selector_for_get_does_not_pass_for_the_right_to_list_every_key() -> Result<()> {
    assert!(fare_is_kept_after_an_import_with("(~* +get)")?);
    Ok(())
}

#[test]
fn a_selector_for_get_and_exists_does_not_pass_for_the_right_to_list_every_key() -> Result<()> {
    assert!(fare_is_kept_after_an_import_with("(~* +get +exists)")?);
    Ok(())
}

#[test]
fn a_user_migrates_the_keys_of_its_own_pattern_with_a_star_inside() -> Result<()> {
    let (source, cluster) = (start(single())?, standby(single())?);
    let (mut admin, from) = (cluster.node("a0").connect()?, address(&source, "a0"));
    change(&mut admin, "SETUSER team on nopass +@all ~app:*:loc")?;
    let own = ["import", "--from", &from, "--match=app:*:loc", "--user=team"];
    for (value, flags) in [("first", &[][..]), ("last", &["--replace", "--delete"])] {
        Router::new(&source).call(&["ED.SET", "app:1:loc", value, "DURABLE"])?;
        edkv(&cluster, &[&own, flags].concat(), "", 0)?;
        assert_eq!(admin.call(&["GET", "app:1:loc"])?.as_str(), Some(value));
    }
    Ok(())
}

#[test]
fn wider_rights_let_no_import_undo_the_keys_that_its_user_could_not_see() -> Result<()> {
    for (rights, pattern) in [("~app:*", "--match=*"), ("~app:*", "--match=*:1"), ("~app:* %W~*", "--match=*")] {
        let (source, cluster) = (start(single())?, start(single())?);
        let (mut admin, from) = (cluster.node("a0").connect()?, address(&source, "a0"));
        Router::new(&source).call(&["ED.SET", "app:1", "new", "PX", "86400000", "DURABLE"])?;
        admin.call(&["ED.SET", "fare:1", "paid", "PX", "86400000", "DURABLE"])?;
        change(&mut admin, &format!("SETUSER team on nopass +@all {rights}"))?;
        let first = ["import", "--from", &from, pattern, "--user=team"];
        let last = [&first[..], &["--replace", "--delete"]].concat();
        edkv(&cluster, &first, "", 0)?;
        assert_eq!(admin.call(&["GET", "app:1"])?.as_str(), Some("new"));
        change(&mut admin, "SETUSER team resetkeys ~app:* ~fare:*")?;
        assert!(edkv(&cluster, &last, "", 1)?.contains("fare:1"));
        assert_eq!(admin.call(&["GET", "fare:1"])?.as_str(), Some("paid"));
    }
    Ok(())
}

#[test]
fn a_user_without_exists_runs_the_last_import() -> Result<()> {
    let (source, cluster) = (start(single())?, standby(single())?);
    let (mut old, mut admin) = (source.node("a0").connect()?, cluster.node("a0").connect()?);
    change(&mut admin, "SETUSER team on nopass ~* +@all -exists")?;
    let first = ["import", "--from", &address(&source, "a0"), "--user=team"];
    say(&mut old, "SET fare due; HSET trip state open; SET gone soon; RPUSH jobs charge")?;
    edkv(&cluster, &first, "", 0)?;
    say(&mut old, "SET fare paid; HSET trip state done; DEL gone")?;
    edkv(&cluster, &[&first[..], &["--replace", "--delete"]].concat(), "", 0)?;
    for (read, expected) in
        [("GET fare", "paid"), ("HGET trip state", "done"), ("EXISTS gone", "0"), ("LLEN jobs", "1")]
    {
        assert_eq!(say(&mut admin, read)?, expected);
    }
    Ok(())
}
