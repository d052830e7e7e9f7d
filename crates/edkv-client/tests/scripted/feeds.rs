//! Feeds of shards that the client's map lacks.

use std::time::Duration;

use edkv_client::{FeedPosition, Options};
use edkv_wire::{FeedId, SLOTS, slot};

use crate::fake::{Fake, X, patient};

#[tokio::test]
async fn a_feed_leaves_the_silent_leader_of_a_shard_that_the_map_lacks() {
    let (mut fake, client) =
        Fake::with_client(Options { suspect_after: Duration::from_millis(200), ..patient() }).await;
    let mut feed = client.feed_of([2], format!("2:{}:{X}", FeedId::default()).parse().unwrap());
    let _unanswered = fake.expect("a", &["ED.FOLLOW"]).await;
    fake.elect(0, "b");
    tokio::select! {
        _ = fake.expect("b", &["XREAD"]) => {}
        ended = feed.next() => panic!("{ended:?}"),
    }
}

#[tokio::test]
async fn a_feed_looks_for_a_named_shard_that_the_map_lacks() {
    let (mut fake, client) = Fake::with_client(patient()).await;
    fake.split(1);
    let mut feed = client.feed_of([2], FeedPosition::default());
    tokio::select! {
        asked = fake.next() => assert_eq!(slot(asked.args[1].as_bytes()), SLOTS - 1, "{:?}", asked.args),
        ended = feed.next() => panic!("{ended:?}"),
    }
}
