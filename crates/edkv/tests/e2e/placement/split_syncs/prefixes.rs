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

/// A library that names itself as one that can add a prefix, as one that the node does not know, or not at all.
const MAY_ADD_PREFIXES: [&str; 7] = ["", "ioredis", "node-redis(app)", "predis", "phpredis", "GlidePHP", "go-redis"];

fn transaction(node: &mut Connection, commands: &[&[&str]]) -> Result<Reply> {
    node.call(&["MULTI"])?;
    commands.iter().try_for_each(|command| node.call(command).map(drop))?;
    node.call(&["EXEC"])
}

/// Whether `reply` refuses a key that may lack a prefix, and says what to do.
fn names_the_right_forms(reply: &Reply) -> bool {
    let Reply::Error(error) = reply else { return false };
    let words = error.to_string();
    ["transaction", "durable_keys", "WHOLE"].iter().all(|it| words.contains(it)) && !words.contains("SHARD")
}

/// The library turns `bare` into `prefixed` in plain commands. The only receipt that it can get without vouching for its
/// key covers the prefixed key, and no sync through the bare key succeeds.
#[test]
fn a_mark_of_an_unnamed_library_covers_a_prefixed_key() -> Result<()> {
    let (cluster, [bare, .., prefixed]) = (two_shards()?, quarters());
    let (mut node, mut writer) = (connect_as(&cluster, "")?, cluster.node("a0").connect()?);
    assert!(names_the_right_forms(&node.call(&["ED.MARK", &bare])?));
    let Reply::Error(_) = transaction(&mut writer, &[&["GET", &prefixed], &["ED.MARK", &bare]])? else {
        bail!("a mark of another slot has passed")
    };
    let mark = receipt(&transaction(&mut writer, &[&["GET", &prefixed], &["ED.MARK", &prefixed]])?)?;
    lose_a_put(&cluster, &prefixed, 1)?;
    assert!(is_lost(&sync(&mut cluster.node("a0").connect()?, &prefixed, &mark)?), "the sync misses the prefixed key");
    for mut node in [node, connect_as(&cluster, "redis-py")?] {
        assert!(is_rejected(&sync(&mut node, &bare, &mark)?));
    }
    Ok(())
}

#[test]
fn a_key_that_may_lack_a_prefix_is_refused_whatever_the_connection_has_sent() -> Result<()> {
    let (cluster, [key, ..]) = (two_shards()?, quarters());
    let tagged = format!("{{{key}}}trip");
    for (library, hold) in MAY_ADD_PREFIXES.into_iter().flat_map(|it| [(it, "5000"), (it, "0")]) {
        let mut node = connect_as(&cluster, library)?;
        node.call(&["ED.HOLD", hold])?;
        for key in [&key, &tagged] {
            receipt(&node.call(&["ED.MARK", key, "WHOLE"])?)?;
            assert_eq!(node.call(&["SET", key, "1"])?, ok());
            for command in [&["ED.MARK", key][..], &["ED.SYNC", key], &["ED.SYNC", key, "TIMEOUT", "60000"]] {
                assert!(names_the_right_forms(&node.call(command)?), "{library} {command:?}");
            }
        }
    }
    Ok(())
}

/// A program that checks the cluster's id after `ED.HOLD 0` is told to greet in this way.
#[test]
fn a_library_that_greets_as_our_clients_do_may_still_add_a_prefix() -> Result<()> {
    let (cluster, [key, ..]) = (two_shards()?, quarters());
    for greeting in [&["ED.CLIENT", "0.2.0"][..], &["ED.FAMILIES"]] {
        let mut node = connect_as(&cluster, "ioredis")?;
        [&["ED.HOLD", "0"][..], &["ED.ID"], greeting].iter().try_for_each(|it| node.call(it).map(drop))?;
        for command in ["ED.MARK", "ED.SYNC"] {
            assert!(names_the_right_forms(&node.call(&[command, &key])?), "{greeting:?} {command}");
        }
    }
    Ok(())
}

#[test]
fn a_mark_inside_multi_is_refused_unless_a_plain_command_shares_its_slot() -> Result<()> {
    let (cluster, [key, ..]) = (two_shards()?, quarters());
    let (mut node, mark) = (connect_as(&cluster, "ioredis")?, ["ED.MARK", &key]);
    for other in [&["PING"][..], &["EVAL", "return 1", "0"], &["ED.GET", &key], &["ED.SET", &key, "1"]] {
        // A nil would have the program try again for ever.
        node.call(&["WATCH", &key])?;
        assert!(names_the_right_forms(&transaction(&mut node, &[other, &mark])?), "{other:?}");
    }
    assert_eq!(node.call(&["GET", &key])?, Reply::Nil);
    for other in [&["GET", &key][..], &["EVAL", "return 1", "1", &key]] {
        let mark = receipt(&transaction(&mut node, &[other, &mark])?)?;
        receipt(&sync(&mut node, &key, &mark)?)?;
    }
    Ok(())
}

#[test]
fn a_whole_mark_comes_after_its_transaction_s_put() -> Result<()> {
    let (cluster, [key, ..]) = (two_shards()?, quarters());
    let mut node = connect_as(&cluster, "ioredis")?;
    let replies = transaction(&mut node, &[&["ED.MARK", &key, "WHOLE"], &["ED.SET", &key, "1"]])?;
    let [mark, put] = replies.as_array().context("the transaction has failed")? else { panic!("{replies:?}") };
    let index = |it: &Reply| anyhow::Ok(receipt(it)?.parse::<Receipt>()?.index);
    assert!(index(mark)? >= index(put)?, "{replies:?}");
    Ok(())
}

/// Each command has a connection of its own, as with a pool.
#[test]
fn a_sync_of_a_whole_key_depends_only_on_its_keys_shard() -> Result<()> {
    let (cluster, [key, .., other]) = (two_shards()?, quarters());
    let vouching = MAY_ADD_PREFIXES.map(|library| (library, &["WHOLE"][..]));
    let clients = Vec::from_iter(vouching.into_iter().chain([("redis-py", &[][..]), ("redis-rs", &[])]));
    let send = |(library, word): (&str, &[&str]), name: &str, rest: &[&str]| {
        receipt(&connect_as(&cluster, library)?.call(&[&[name, &key], word, rest].concat())?)
    };
    let marks = clients.iter().map(|&client| send(client, "ED.MARK", &[])).collect::<Result<Vec<_>>>()?;
    lose_a_put(&cluster, &other, 1)?;
    for (client, mark) in clients.into_iter().zip(marks) {
        receipt(&sync(&mut connect_as(&cluster, client.0)?, &key, &mark)?)?;
        send(client, "ED.SYNC", &["TIMEOUT", "60000"])?;
    }
    Ok(())
}

/// The program adds its prefix to no `ED.` command. A node sees only a valid get and a valid sync of the bare key.
#[test]
#[should_panic(expected = "known issue: the sync has confirmed another shard")]
fn a_sync_from_the_receipt_of_a_bare_get_covers_a_prefixed_key() {
    let sync_after_a_loss = || {
        let (cluster, [bare, .., prefixed]) = (two_shards()?, quarters());
        let mut node = connect_as(&cluster, "ioredis")?;
        let start = receipt(&node.call(&["ED.GET", &bare])?)?;
        lose_a_put(&cluster, &prefixed, 1)?;
        // A program that follows the guide adds the prefix to its sync, and is safe.
        assert!(is_rejected(&sync(&mut cluster.node("a0").connect()?, &prefixed, &start)?));
        sync(&mut node, &bare, &start)
    };
    let reply = sync_after_a_loss().unwrap();
    assert!(receipt(&reply).is_err(), "known issue: the sync has confirmed another shard");
}
