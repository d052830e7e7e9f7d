//! A library that adds a prefix to the keys of plain commands, and not to those of marks and syncs.

use super::*;

/// `b0` leads the lower shard, and `a0` the higher.
fn two_shards() -> Result<Cluster> {
    let cluster = start(Options { shards: 2, ..losing() })?;
    edkv(&cluster, &["home", "--shards", "0", "b"], "", 0).and_then(|_| cluster.wait_ready())?;
    Ok(cluster)
}

fn connect_as(cluster: &Cluster, library: &str) -> Result<Connection> {
    let mut node = cluster.node("b0").connect()?;
    assert!(library.is_empty() || node.call(&["CLIENT", "SETINFO", "LIB-NAME", library])? == ok());
    Ok(node)
}

fn in_lower_shard(name: fn(u32) -> String) -> String {
    (0..).map(name).find(|key| edkv_wire::slot(key.as_bytes()) < 8192).expect("half of all keys are")
}

#[test]
fn a_mark_of_an_unnamed_library_covers_every_shard_once_it_has_shown_its_prefix() -> Result<()> {
    let (cluster, [.., prefixed]) = (two_shards()?, quarters());
    let (mut node, is_lower) = (connect_as(&cluster, "")?, |key: &str| edkv_wire::slot(key.as_bytes()) < 8192);
    let bare = (0..).map(|it| format!("trip:{it}")).find(|key| is_lower(key) && is_lower(&format!("app:{key}")));
    let bare = bare.context("a quarter of all keys are")?;
    node.call(&["ED.MARK", &bare]).and_then(|_| node.call(&["GET", &format!("app:{bare}")]))?;
    let mark = receipt(&node.call(&["ED.MARK", &bare])?)?;
    lose_a_put(&cluster, &prefixed, 1)?;
    assert!(is_lost(&sync(&mut node, &bare, &mark)?), "the sync misses the prefixed key");
    assert!(is_lost(&node.call(&["ED.SYNC", &bare, "TIMEOUT", "60000"])?));
    Ok(())
}

/// Each command has a connection of its own, as with a pool, so only the stored keys show the prefix.
#[test]
fn a_mark_covers_every_shard_if_keys_like_its_own_are_stored_only_behind_a_prefix() -> Result<()> {
    let (cluster, [.., elsewhere]) = (two_shards()?, quarters());
    let stored: [fn(u32) -> String; 3] =
        [|it| format!("app:trip:{it}"), |it| format!("lock:fare:{it}"), |it| format!("fare:old{it}")];
    for key in stored.map(in_lower_shard) {
        assert_eq!(connect_as(&cluster, "")?.call(&["SET", &key, "1"])?, ok());
    }
    let (bare, whole) = (in_lower_shard(|it| format!("trip:{it}")), in_lower_shard(|it| format!("fare:{it}")));
    let [of_bare, of_whole] = [&bare, &whole].map(|key| receipt(&connect_as(&cluster, "")?.call(&["ED.MARK", key])?));
    lose_a_put(&cluster, &elsewhere, 1)?;
    assert!(is_lost(&sync(&mut connect_as(&cluster, "")?, &bare, &of_bare?)?), "the sync misses the prefixed key");
    assert!(is_lost(&connect_as(&cluster, "")?.call(&["ED.SYNC", &bare, "TIMEOUT", "60000"])?));
    receipt(&sync(&mut connect_as(&cluster, "")?, &whole, &of_whole?)?).map(drop)
}

#[test]
fn a_mark_inside_multi_covers_every_shard_unless_a_plain_command_shares_its_slot() -> Result<()> {
    let (cluster, [bare, .., prefixed]) = (two_shards()?, quarters());
    let mark_before = |command: &[&str]| {
        let mut node = connect_as(&cluster, "ioredis")?;
        for queued in [&["MULTI"][..], &["ED.MARK", &bare], command] {
            node.call(queued)?;
        }
        receipt(&node.call(&["EXEC"])?.as_array().context("the transaction has failed")?[0])
    };
    let others = [&["PING"][..], &["EVAL", "return 1", "0"], &["ED.GET", &bare], &["ED.SET", &bare, "1"]];
    let lone = others.map(mark_before);
    let beside_its_key = [mark_before(&["GET", &bare])?, mark_before(&["EVAL", "return 1", "1", &bare])?];
    lose_a_put(&cluster, &prefixed, 1)?;
    let mut node = connect_as(&cluster, "ioredis")?;
    for (mark, other) in lone.into_iter().zip(others) {
        assert!(is_lost(&sync(&mut node, &bare, &mark?)?), "the sync misses the prefixed key, with {other:?}");
    }
    beside_its_key.iter().try_for_each(|mark| receipt(&sync(&mut node, &bare, mark)?).map(drop))
}

#[test]
fn a_mark_of_every_shard_comes_after_its_transaction_s_put() -> Result<()> {
    let (cluster, [bare, ..]) = (two_shards()?, quarters());
    let mut node = connect_as(&cluster, "ioredis")?;
    for queued in [&["MULTI"][..], &["ED.MARK", &bare], &["ED.SET", &bare, "1"]] {
        node.call(queued)?;
    }
    let replies = node.call(&["EXEC"])?;
    let [mark, put] = replies.as_array().context("the transaction has failed")? else { panic!("{replies:?}") };
    let index = |it: &Reply| anyhow::Ok(receipt(it)?.parse::<edkv_wire::Receipt>()?.index);
    assert!(index(mark)? >= index(put)?, "{replies:?}");
    Ok(())
}

#[test]
fn a_sync_of_ioredis_depends_only_on_its_keys_shard() -> Result<()> {
    let (cluster, [key, next, _, other]) = (two_shards()?, quarters());
    let mut node = connect_as(&cluster, "ioredis")?;
    let mark = receipt(&node.call(&["ED.MARK", &key])?)?;
    node.call(&["GET", &key])?;
    let later = receipt(&node.call(&["ED.MARK", &next])?)?;
    lose_a_put(&cluster, &other, 1)?;
    receipt(&sync(&mut node, &key, &mark)?)?;
    receipt(&sync(&mut node, &next, &later)?).map(drop)
}

#[test]
fn only_a_plain_command_on_a_key_of_the_same_stem_shows_that_ioredis_adds_no_prefix() -> Result<()> {
    let (cluster, [.., prefixed]) = (two_shards()?, quarters());
    let (whole, bare) = (in_lower_shard(|it| format!("app:trip:{it}")), in_lower_shard(|it| format!("trip:{it}")));
    assert_eq!(connect_as(&cluster, "")?.call(&["SET", &bare, "of another program"])?, ok());
    let mut node = connect_as(&cluster, "ioredis")?;
    node.call(&["ED.MARK", &whole]).and_then(|_| node.call(&["GET", &whole]))?;
    let mark = receipt(&node.call(&["ED.MARK", &bare])?)?;
    node.call(&["ED.GET", &bare])?;
    lose_a_put(&cluster, &prefixed, 1)?;
    assert!(is_lost(&sync(&mut node, &bare, &mark)?));
    Ok(())
}

/// The node has counted every shard's cuts, and no news of the failover has come yet.
#[test]
fn a_mark_of_every_shard_skips_a_failover_that_was_under_way() -> Result<()> {
    let (cluster, [bare, ..]) = (two_shards()?, quarters());
    let mut node = connect_as(&cluster, "ioredis")?;
    receipt(&node.call(&["ED.MARK", &bare])?)?;
    cluster.change_network(|network| network.set_round_trip("b", "c", std::time::Duration::from_millis(60)));
    cluster.node("a0").kill();
    let (began, mark) = (std::time::Instant::now(), receipt(&node.call(&["ED.MARK", &bare])?)?);
    let has_given_up = began.elapsed().as_secs() >= 2;
    assert!(!is_lost(&sync(&mut node, &bare, &mark)?) || has_given_up);
    Ok(())
}

/// Each command has a connection of its own, as with a pool. The marked key is never stored.
#[test]
fn a_plain_clients_sync_depends_only_on_its_keys_shard() -> Result<()> {
    let (cluster, [key, neighbour, _, other]) = (two_shards()?, quarters());
    let libraries = ["", "redis-py", "redis-rs", "GlidePy", "go-redis"];
    let marks = libraries.map(|library| receipt(&connect_as(&cluster, library)?.call(&["ED.MARK", &key])?));
    assert_eq!(connect_as(&cluster, "")?.call(&["SET", &neighbour, "1"])?, ok());
    lose_a_put(&cluster, &other, 1)?;
    for (library, mark) in libraries.into_iter().zip(marks) {
        receipt(&sync(&mut connect_as(&cluster, library)?, &key, &mark?)?)?;
        receipt(&connect_as(&cluster, library)?.call(&["ED.SYNC", &key, "TIMEOUT", "60000"])?)?;
    }
    Ok(())
}

/// The nodes that survive have seen the same as from a plain client whose key stands for its shard.
#[test]
#[should_panic(expected = "known issue: the sync misses the prefixed key")]
fn a_mark_of_an_unnamed_library_covers_a_prefixed_key() {
    let is_covered = || {
        let (cluster, [bare, .., prefixed]) = (two_shards()?, quarters());
        let mut node = connect_as(&cluster, "")?;
        let mark = receipt(&node.call(&["ED.MARK", &bare])?)?;
        lose_a_put(&cluster, &prefixed, 1)?;
        anyhow::Ok(is_lost(&sync(&mut node, &bare, &mark)?))
    };
    assert!(is_covered().unwrap(), "known issue: the sync misses the prefixed key");
}
