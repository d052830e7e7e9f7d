//! Finding the new leader. Every timeout here is longer than the fake waits, so none of them is what finds it.

use std::sync::Arc;
use std::time::Duration;

use edkv_client::{Client, Error, Options};

use crate::fake::{Fake, PATIENCE, X, Y, Z, patient, receipt};

/// Nothing listens on port 1.
const DEAD_ADDRESS: &str = "127.0.0.1:1";

fn watchful() -> Options {
    let suspect_after = Duration::from_millis(50);
    Options { suspect_after, timeout: 2 * PATIENCE, reply_timeout: 2 * PATIENCE, ..patient() }
}

#[tokio::test]
async fn a_crashed_leader_is_replaced_by_asking_the_others() {
    let mut fake = Fake::start().await;
    let crashed = fake.address("a");
    let dial = Arc::new(move |address: &str| if address == crashed { DEAD_ADDRESS } else { address }.to_owned());
    let client = Client::connect_with([fake.address("c")], Options { dial, ..watchful() }).await.unwrap();
    let put = client.put(X, "1");
    fake.elect(0, "b");
    fake.expect("b", &["ED.SET"]).await.succeed("0-2-1");
    put.await.unwrap();
}

#[tokio::test]
async fn a_leader_that_falls_silent_is_given_up_once_another_has_taken_over() {
    let (mut fake, client) = Fake::with_client(watchful()).await;
    let (put, get) = (client.put(X, "1"), client.get(Y));
    let _unanswered = (fake.next().await, fake.next().await);
    fake.silence("a");
    fake.elect(0, "b");

    assert!(matches!(put.await, Err(Error::Unknown { .. })));
    fake.expect("b", &["ED.GET", Y]).await.succeed("0-2-1");
    get.await.unwrap();

    // The other shard is still the silent node's. Its writes wait on our side, where they cannot become unknown.
    let held = client.put(Z, "1");
    fake.elect(1, "c");
    fake.expect("c", &["ED.SET", Z]).await.succeed("1-2-1");
    held.await.unwrap();
}

#[tokio::test]
async fn a_sync_alone_notices_a_silent_leader() {
    let (mut fake, client) = Fake::with_client(watchful()).await;
    let sync = client.sync(receipt("0-1-1"));
    let _unanswered = fake.next().await;
    fake.silence("a");
    fake.elect(0, "b");
    fake.expect("b", &["ED.SYNC"]).await.succeed("0-2-2");
    sync.await.unwrap();
}

#[tokio::test]
async fn a_leader_that_is_merely_slow_leaves_nothing_unknown() {
    let (mut fake, client) = Fake::with_client(watchful()).await;
    let put = client.put(X, "1");
    let asked = fake.next().await;
    tokio::time::sleep(10 * watchful().suspect_after).await;
    let later = client.put(Y, "1");
    asked.succeed("0-1-1");
    fake.expect("a", &["ED.SET", Y]).await.succeed("0-1-2");
    put.await.and(later.await).unwrap();
}

#[tokio::test]
async fn a_node_that_never_answers_makes_a_write_unknown() {
    let (mut fake, client) = Fake::with_client(Options { reply_timeout: Duration::from_secs(2), ..patient() }).await;
    let put = client.put(X, "1");
    let _unanswered = fake.next().await;
    assert!(matches!(put.await, Err(Error::Unknown { .. })));
}

#[tokio::test]
async fn a_leader_that_joined_after_the_client_connected_is_found() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    let put = client.put(X, "1");
    let asked = fake.next().await;
    fake.add_node("d").await;
    fake.elect(0, "d");
    asked.fail(&fake.moved_to("d"));
    fake.expect("d", &["ED.SET"]).await.succeed("0-2-1");
    put.await.unwrap();
}

#[tokio::test]
async fn one_good_seed_is_enough() {
    let fake = Fake::start().await;
    fake.silence("a");
    Client::connect_with([DEAD_ADDRESS, &fake.address("a"), &fake.address("b")], watchful()).await.unwrap();
    let Err(Error::Connect(why)) = Client::connect([DEAD_ADDRESS]).await else { panic!("nothing listens there") };
    assert!(why.contains(DEAD_ADDRESS), "{why}");
}
