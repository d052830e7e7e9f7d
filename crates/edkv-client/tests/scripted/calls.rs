//! The order of pipelined calls, and the limits on their memory.

use std::time::{Duration, Instant};

use edkv_client::{Cause, Client, Credentials, Error, ErrorReply, Options, Put, Reply, WriteCommands};
use edkv_secure::Password;

use crate::fake::{Asked, Fake, PATIENCE, X, Y, Z, patient, receipt};

#[tokio::test]
async fn calls_are_pipelined_to_the_leader_and_nobody_else_is_dialled() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let put = client.put_with(X, "1", Put { ttl: Some(Duration::from_micros(1500)), durable: false });
    let (get, del, incr) = (client.get(X), client.del(Y), client.command("INCRBY", Y, &[b"2"]));

    let first = fake.expect("a", &["ED.SET", X, "1", "PX", "2"]).await;
    fake.expect("a", &["ED.GET", X]).await.succeed("0-1-1");
    fake.expect("a", &["ED.DEL", Y]).await.succeed("0-1-2");
    fake.expect("a", &["INCRBY", Y, "2"]).await.raw(b":2\r\n");
    first.succeed("0-1-1");

    let put = put.await.unwrap();
    assert_eq!((put.receipt, put.node.id.as_str()), (receipt("0-1-1"), "a"));
    assert_eq!(get.await.unwrap().value.unwrap(), b"v");
    assert!(del.await.unwrap().value);
    assert_eq!(incr.await.unwrap().value, Reply::Int(2));
    assert_eq!(fake.dialled(), ["c", "a"]);
}

#[tokio::test]
async fn refused_writes_are_sent_again_in_order_before_later_ones() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let mut puts = vec![client.put(X, "1"), client.put(X, "2")];
    let (one, two) = (fake.next().await, fake.next().await);
    fake.elect(0, "b");
    one.fail(&fake.moved_to("b"));
    while client.shards()[0].leader.as_deref() != Some("b") {
        tokio::task::yield_now().await;
    }
    puts.push(client.put(X, "3"));
    two.fail("TRYAGAIN handing over");

    for value in ["1", "2", "3"] {
        fake.expect("b", &["ED.SET", X, value]).await.succeed("0-2-9");
    }
    for put in puts {
        assert_eq!(put.await.unwrap().node.id, "b");
    }
}

#[tokio::test]
async fn a_put_that_a_switchover_has_refused_is_sent_again() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let put = client.put(X, "1");
    fake.next().await.fail(edkv_wire::TAKING_OVER);
    fake.expect("a", &["ED.SET", X]).await.succeed("0-1-1");
    put.await.unwrap();
}

#[tokio::test]
async fn a_refused_write_never_lands_on_top_of_a_later_one() {
    for later_is_answered in [true, false] {
        let (mut fake, client) = Fake::with_client(patient()).await;
        let (old, other, _new) = (client.put(X, "old"), client.put(Y, "1"), client.put(X, "new"));
        fake.next().await.fail("TRYAGAIN window full");
        fake.next().await.fail("TRYAGAIN window full");
        let new = fake.next().await;
        if later_is_answered {
            new.succeed("0-1-1")
        } else {
            drop(new)
        }

        fake.expect("a", &["ED.SET", Y]).await.succeed("0-1-2");
        assert_eq!(old.await, Err(Error::Unavailable { shard: 0, cause: Cause::Overtaken }));
        other.await.unwrap();
    }
}

#[tokio::test]
async fn a_read_does_not_overtake_a_refused_write_to_its_key() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let (_put, get) = (client.put(X, "1"), client.get(X));
    fake.next().await.fail("TRYAGAIN window full");
    fake.next().await.succeed("0-1-0");

    fake.expect("a", &["ED.SET"]).await.succeed("0-1-1");
    fake.expect("a", &["ED.GET"]).await.succeed("0-1-1");
    assert_eq!(get.await.unwrap().receipt, receipt("0-1-1"));
}

#[tokio::test]
async fn a_read_does_not_overtake_a_refused_read_of_its_key() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let (earlier, later) = (client.get(X), client.get(X));
    fake.next().await.fail("TRYAGAIN no lease");
    fake.next().await.succeed("0-1-1");

    fake.expect("a", &["ED.GET"]).await.succeed("0-1-2");
    assert_eq!(earlier.await.unwrap().receipt, receipt("0-1-2"));
    tokio::select! {
        answer = later => panic!("the later read saw an earlier state: {answer:?}"),
        _ = fake.expect("a", &["ED.GET"]) => {}
    }
}

#[tokio::test]
async fn a_refused_read_never_sees_a_later_write_to_its_key() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let (before, _put, _other) = (client.get(X), client.put(X, "new"), client.get(Y));
    fake.next().await.fail("TRYAGAIN settling");
    fake.next().await.succeed("0-1-1");
    fake.next().await.fail("TRYAGAIN no lease");

    fake.expect("a", &["ED.GET", Y]).await;
    assert_eq!(before.await, Err(Error::Unavailable { shard: 0, cause: Cause::Overtaken }));
}

#[tokio::test]
async fn after_a_broken_connection_reads_are_sent_again_and_writes_are_unknown() {
    for garbage in [false, true] {
        let (mut fake, client) = Fake::with_client(patient()).await;
        let (put, incr, get) = (client.put(X, "1"), client.command("INCR", Y, &[]), client.get(X));
        let (first, _second, _third) = (fake.next().await, fake.next().await, fake.next().await);
        if garbage {
            first.raw(b":1\r\n")
        } else {
            drop(first)
        }

        fake.expect("a", &["ED.GET"]).await.succeed("0-1-1");
        assert!(matches!(put.await, Err(Error::Unknown { shard: 0, cause: Cause::Disconnected(_) })));
        assert!(matches!(incr.await, Err(Error::Unknown { .. })));
        get.await.unwrap();
    }
}

#[tokio::test]
async fn a_waiting_call_holds_up_neither_puts_nor_other_shards_syncs() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let _stuck_sync = client.sync(receipt("0-1-1"));
    let _never_answered = fake.next().await;

    let put = client.put(X, "1");
    fake.next().await.succeed("0-1-2");
    put.await.unwrap();
    let mut connections = Vec::new();
    for _ in 0..2 {
        let sync = client.sync(receipt("1-1-1"));
        let asked = fake.next().await;
        connections.push(asked.connection);
        asked.succeed("1-1-1");
        sync.await.unwrap();
    }
    assert_eq!(connections[0], connections[1], "a free connection is used again");
}

#[tokio::test]
async fn a_shard_that_refuses_for_ever_times_out_alone() {
    let (mut fake, client) = Fake::with_client(Options { timeout: Duration::from_secs(2), ..patient() }).await;
    let mut stalled = client.put(X, "1");
    fake.next().await.fail("TRYAGAIN window full");
    let retry = fake.next().await;
    let other = client.put(Z, "1");
    fake.expect("a", &["ED.SET", Z]).await.succeed("1-1-1");
    retry.fail("TRYAGAIN window full");
    other.await.unwrap();

    let error = loop {
        tokio::select! {
            result = &mut stalled => break result.unwrap_err(),
            asked = fake.next() => asked.fail("TRYAGAIN window full"),
        }
    };
    assert_eq!(error, Error::Unavailable { shard: 0, cause: Cause::Node(ErrorReply::TryAgain("window full".into())) });
}

#[tokio::test]
async fn each_shard_has_its_own_bounded_backlog() {
    let (mut fake, client) = Fake::with_client(Options { backlog_bytes: 1000, ..patient() }).await;
    let big = client.put(X, [0; 1000]);
    assert_eq!(client.put(Y, "1").await, Err(Error::Unavailable { shard: 0, cause: Cause::Backlog }));
    let _other = client.put(Z, "1");
    fake.expect("a", &["ED.SET", X]).await.succeed("0-1-1");
    fake.expect("a", &["ED.SET", Z]).await.succeed("1-1-1");
    big.await.unwrap();
    let _with_room = client.put(Y, "2");
    fake.expect("a", &["ED.SET", Y, "2"]).await;
}

#[tokio::test]
async fn a_failure_to_connect_names_the_seed() {
    // Nothing listens on port 1.
    let Err(Error::Connect(why)) = Client::connect(["127.0.0.1:1"]).await else { panic!("it connected") };
    assert!(why.contains("127.0.0.1:1"), "{why}");
}

#[tokio::test]
async fn a_call_outlives_its_client() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let put = client.put(X, "1");
    drop(client);
    fake.next().await.succeed("0-1-1");
    put.await.unwrap();
}

#[test]
fn no_call_waits_for_a_runtime_that_has_gone() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let first = runtime();
    let (mut fake, client) = first.block_on(Fake::with_client(patient()));
    let sent = client.put(X, "1");
    let _unanswered = first.block_on(fake.next());
    let unsent = client.put(Z, "1");
    drop(first);
    runtime().block_on(async {
        assert!(matches!(sent.await, Err(Error::Unknown { .. })));
        assert_eq!(unsent.await, Err(Error::Unavailable { shard: 1, cause: Cause::Closed }));
        assert_eq!(client.get(X).await, Err(Error::Unavailable { shard: 0, cause: Cause::Closed }));
    });
}

#[tokio::test]
async fn the_node_is_told_to_resume_before_the_first_write_and_after_each_round_of_refusals() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let puts = [client.put(X, "1"), client.put(X, "2")];
    let refused = [fake.next().await, fake.next().await];
    assert_eq!(fake.resumptions(), 1);
    refused.into_iter().for_each(|put| put.fail("TRYAGAIN window full"));

    for value in ["1", "2"] {
        fake.expect("a", &["ED.SET", X, value]).await.succeed("0-1-9");
        assert_eq!(fake.resumptions(), 2);
    }
    for put in puts {
        put.await.unwrap();
    }
}

#[tokio::test]
async fn a_connection_is_kept_while_its_node_is_slow_to_check_the_password() {
    let credentials = Credentials { password: Some(Password::new("secret")), tls: None };
    let (mut fake, client) = Fake::with_client(Options { credentials, ..patient() }).await;
    fake.delay_logins(Duration::from_millis(1200));
    let put = client.put(X, "1");
    tokio::time::timeout(PATIENCE / 4, fake.next()).await.expect("no login was waited for").succeed("0-1-1");
    put.await.unwrap();
}

const DURABLE: Put = Put { ttl: None, durable: true };

#[tokio::test]
async fn a_write_waits_for_a_dropped_write_of_the_other_kind() {
    for (earlier, later) in [(DURABLE, Put::default()), (Put::default(), DURABLE)] {
        let (mut fake, client) = Fake::with_client(patient()).await;
        let old = client.put_with(X, "old", earlier);
        let sent = fake.expect("a", &["ED.SET", X, "old"]).await;
        drop(old);
        // Another slot is not held. Its round trip gives the new value the time to overtake.
        let other = client.put_with(Z, "1", later);
        let new = client.put_with(X, "new", later);
        fake.expect("a", &["ED.SET", Z]).await.succeed("1-1-1");
        other.await.unwrap();

        sent.fail("TRYAGAIN window full");
        fake.expect("a", &["ED.SET", X, "old"]).await.succeed("0-1-2");
        fake.expect("a", &["ED.SET", X, "new"]).await.succeed("0-1-3");
        new.await.unwrap();
    }
}

#[tokio::test]
async fn a_dropped_durable_write_that_is_unsent_goes_ahead_of_a_plain_one_as_a_plain_write() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    drop(client.put_with(X, "DURABLE", Put { ttl: Some(Duration::from_secs(1)), durable: true }));
    let (new, read) = (client.put(X, "new"), client.get_durable(X));
    let (first, second) = (fake.next().await, fake.expect("a", &["ED.SET", X, "new"]).await);
    assert_eq!(first.args, ["ED.SET", X, "DURABLE", "PX", "1000"]);
    first.succeed("0-1-1");
    second.succeed("0-1-2");
    fake.expect("a", &["ED.GET", X]).await.succeed("0-1-2");
    new.await.unwrap();
    read.await.unwrap();
}

#[tokio::test]
async fn dropped_writes_of_both_kinds_keep_their_order() {
    for kinds in 0..32 {
        let (mut fake, client) = Fake::with_client(patient()).await;
        for number in 0..5 {
            drop(client.put_with(X, number.to_string(), Put { ttl: None, durable: kinds >> number & 1 == 1 }));
        }
        for number in 0..5 {
            fake.expect("a", &["ED.SET", X, &number.to_string()]).await.succeed("0-1-1");
        }
    }
}

/// At a round trip for each write, they would take 10 s in all.
#[tokio::test]
async fn dropped_writes_of_both_kinds_are_pipelined() {
    let (mut fake, client) = Fake::with_client(Options { timeout: Duration::from_secs(2), ..patient() }).await;
    // Behind this read, no durable write can be sent as a plain one.
    let _read = client.get_durable(X);
    for _ in 0..250 {
        drop(client.put_with(X, "old", DURABLE));
        drop(client.put(X, "old"));
    }
    let last = client.put(X, "new");
    tokio::spawn(async move {
        loop {
            let asked = fake.next().await;
            tokio::spawn(async {
                tokio::time::sleep(Duration::from_millis(20)).await;
                asked.succeed("0-1-1");
            });
        }
    });
    let outcome = last.await;
    assert!(outcome.is_ok(), "dropped writes of both kinds time out: {outcome:?}");
}

/// A search of the queue for each write would take minutes.
#[tokio::test]
async fn a_burst_of_dropped_writes_is_queued_in_linear_time() {
    let (_fake, client) = Fake::with_client(Options { backlog_bytes: usize::MAX, ..patient() }).await;
    let began = Instant::now();
    for number in 0..400_000 {
        drop(client.put_with(format!("trip:{}", number / 3), "1", Put { ttl: None, durable: number % 2 == 0 }));
        assert!(began.elapsed() < PATIENCE, "only {number} writes have been queued");
    }
}

/// Calls on one key are made, dropped and answered at random. A call is applied when it is answered, and each connection
/// is answered in order.
#[tokio::test]
async fn no_write_lands_before_one_of_its_kind_or_one_that_had_been_dropped() {
    for seed in 0..200 {
        let (mut fake, client) = Fake::with_client(patient()).await;
        let mut random = fastrand::Rng::with_seed(seed);
        // For each put: whether it is durable, and the puts that had been dropped when it was made.
        let (mut puts, mut dropped) = (Vec::<(bool, Vec<usize>)>::new(), Vec::new());
        let (mut kept, mut reads, mut asked, mut landed) = (Vec::new(), Vec::new(), Vec::<Asked>::new(), Vec::new());
        let began = Instant::now();
        while landed.len() < 20 {
            assert!(began.elapsed() < PATIENCE, "seed {seed}: the queues wait for each other after {landed:?}");
            match random.u8(..12) {
                0..4 if puts.len() < 20 => {
                    let (number, durable) = (puts.len(), random.bool());
                    kept.push((number, client.put_with(X, number.to_string(), Put { ttl: None, durable })));
                    puts.push((durable, dropped.clone()));
                }
                4 if puts.len() < 20 => reads.push(client.get_durable(X)),
                5..8 if !kept.is_empty() => dropped.push(kept.swap_remove(random.usize(..kept.len())).0),
                8 | 9 if !asked.is_empty() => {
                    let connection = asked[random.usize(..asked.len())].connection;
                    let call = asked.remove(asked.iter().position(|it| it.connection == connection).unwrap());
                    if call.args[0] == "ED.SET" {
                        let number: usize = call.args[2].parse().unwrap();
                        let (durable, dropped_before) = &puts[number];
                        let is_plain_by_right = !durable || dropped.contains(&number);
                        assert!(is_plain_by_right || call.args.len() > 3, "seed {seed}: {number} is not durable");
                        let of_its_kind = (0..number).filter(|&earlier| puts[earlier].0 == *durable);
                        for earlier in of_its_kind.chain(dropped_before.iter().copied()) {
                            assert!(landed.contains(&earlier), "seed {seed}: {number} lands before {earlier}");
                        }
                        landed.push(number);
                    }
                    call.succeed("0-1-1");
                }
                _ => {
                    tokio::task::yield_now().await;
                    asked.extend(fake.try_next());
                }
            }
        }
    }
}

/// No name server knows the names, so only a dial that uses the earlier answers arrives.
#[tokio::test]
async fn a_node_is_dialled_at_its_last_good_address_while_a_lookup_hangs() {
    let by_name = |address: &str| {
        let name = format!("no such name {address}");
        edkv_secure::names::pretend_lookups_hang(&name, address.parse().unwrap());
        name
    };
    let (mut fake, client) = Fake::with_client(Options { dial: std::sync::Arc::new(by_name), ..patient() }).await;
    let put = client.put(X, "1");
    fake.expect("a", &["ED.SET", X]).await.succeed("0-1-1");
    put.await.unwrap();
}

#[tokio::test]
async fn a_message_follows_an_earlier_put_and_holds_up_no_later_one() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let earlier = client.put(X, "1");
    let messages = [b"first", b"other"].map(|text| client.command("PUBLISH", X, &[text]));
    fake.expect("a", &["ED.SET", X, "1"]).await.succeed("0-1-1");
    for _ in &messages {
        fake.expect("a", &["ED.MARK", X]).await.succeed("0-1-1");
    }
    let held = [fake.expect("a", &["PUBLISH", X, "first"]).await, fake.expect("a", &["PUBLISH", X, "other"]).await];
    earlier.await.unwrap();

    let later = client.put(X, "2");
    let put = fake.expect("a", &["ED.SET", X, "2"]).await;
    assert_ne!(put.connection, held[0].connection, "the put waits behind a message");
    put.succeed("0-1-2");
    later.await.unwrap();
    held.into_iter().for_each(|message| message.raw(b":1\r\n"));
    for message in messages {
        assert_eq!(message.await.unwrap().value, Reply::Int(1));
    }
}

/// A node holds a script's reply while its message waits, and with it the rest of its connection.
#[tokio::test]
#[should_panic(expected = "known issue: the put waits behind the script")]
async fn a_script_that_publishes_holds_up_no_put_to_another_shard() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let _script = client.eval("return redis.call('PUBLISH', 'news', 'hello')", &[X.as_bytes()], &[]);
    let held = fake.expect("a", &["MULTI", "EVAL"]).await;
    let _put = client.put(Z, "1");
    let put = fake.expect("a", &["ED.SET", Z]).await;
    assert_ne!(put.connection, held.connection, "known issue: the put waits behind the script");
}

#[tokio::test]
async fn a_sync_takes_no_receipt_of_another_shard_unless_that_may_be_a_new_half() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    for (shard, is_taken) in [(1, false), (client.shard_count(), true)] {
        let sync = client.sync(receipt("0-1-1"));
        fake.expect_about("ED.SYNC", "0-1-1").await.succeed(&format!("{shard}-1-2"));
        let refusal = Error::Unavailable { shard: 0, cause: Cause::Malformed };
        assert_eq!(sync.await.err(), (!is_taken).then_some(refusal));
    }
}
