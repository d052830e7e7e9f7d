//! What a scope does when futures are dropped, or not awaited.

use std::time::Duration;

use edkv_client::{Client, Error, Options, Scope, WriteCommands};
use edkv_wire::{SLOTS, key_in};
use tokio::task::JoinHandle;

use crate::fake::{Fake, X, patient, receipt};

async fn start() -> (Fake, Client, Scope) {
    let (fake, client) = Fake::with_client(patient()).await;
    let scope = client.scope();
    (fake, client, scope)
}

/// Begins a sync in another task.
async fn begin_sync(scope: &Scope) -> JoinHandle<Result<(), Error>> {
    let scope = scope.clone();
    let task = tokio::spawn(async move { scope.sync().await });
    tokio::task::yield_now().await;
    task
}

async fn put(fake: &mut Fake, scope: &Scope, key: &str, answer: &str) {
    let put = scope.put(key, "1");
    fake.expect("a", &["ED.SET", key]).await.succeed(answer);
    put.await.unwrap();
}

/// Syncs the scope, and checks that exactly one shard is synced, starting at `from`.
async fn sync(fake: &mut Fake, scope: &Scope, from: &str, next: &str) {
    let sync = begin_sync(scope).await;
    fake.expect_about("ED.SYNC", from).await.succeed(next);
    sync.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_sync_waits_for_an_operation_that_began_before_it_even_if_that_was_dropped() {
    let (mut fake, _, scope) = start().await;
    drop(scope.put(X, "1"));
    let sync = begin_sync(&scope).await;
    fake.expect("a", &["ED.SET"]).await.succeed("0-1-1");
    fake.expect_about("ED.SYNC", "0-1-1").await.succeed("0-1-1");
    sync.await.unwrap().unwrap();
}

/// The other sync is made five seconds after the scope's, but joins the shard's queue first.
#[tokio::test]
async fn a_sync_does_not_wait_out_the_timeout_of_a_later_call() {
    let (mut fake, client) = Fake::with_client(Options { timeout: Duration::from_secs(6), ..patient() }).await;
    let scope = client.scope();
    drop(scope.put(X, "1"));
    let put = fake.expect("a", &["ED.SET"]).await;
    let sync = begin_sync(&scope).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    fake.always("ED.SYNC", "-TRYAGAIN no majority");
    let other = client.sync(receipt("0-1-1"));
    put.succeed("0-1-1");
    assert!(matches!(sync.await.unwrap(), Err(Error::Unavailable { .. })));
    assert!(tokio::time::timeout(Duration::ZERO, other).await.is_err(), "the later call has ended too");
}

#[tokio::test]
async fn a_cancelled_or_failed_sync_forgets_nothing() {
    let (mut fake, _, scope) = start().await;
    put(&mut fake, &scope, X, "0-1-1").await;
    let cancelled = begin_sync(&scope).await;
    let asked = fake.next().await;
    cancelled.abort();
    assert!(cancelled.await.is_err());
    asked.fail("LOST 1 0 f-0-2-1 words");

    let failed = begin_sync(&scope).await;
    fake.expect_about("ED.SYNC", "0-1-1").await.fail("ERR not now");
    failed.await.unwrap().unwrap_err();
    sync(&mut fake, &scope, "0-1-1", "0-1-1").await;
}

#[tokio::test]
async fn after_an_unknown_write_every_sync_is_unknown() {
    let (mut fake, _, scope) = start().await;
    drop(scope.del(X));
    drop(fake.next().await);
    assert!(matches!(scope.sync().await, Err(Error::Unknown { .. })));
    put(&mut fake, &scope, X, "0-1-1").await;
    assert!(matches!(scope.sync().await, Err(Error::Unknown { .. })));
}

#[tokio::test]
async fn a_failed_write_fails_syncs_until_its_caller_has_seen_the_failure() {
    let (mut fake, _, scope) = start().await;
    let put = scope.put(X, "1");
    fake.next().await.fail("OOM no room");
    assert!(scope.sync().await.is_err_and(|error| error.to_string().contains("write or mark")));
    assert!(matches!(put.await, Err(Error::Rejected(_))));
    scope.sync().await.unwrap();
}

#[tokio::test]
async fn a_sync_that_can_never_succeed_does_not_say_to_try_again() {
    let (mut fake, _, scope) = start().await;
    drop(scope.put(X, "1"));
    fake.next().await.fail("OOM no room");
    assert!(matches!(scope.sync().await, Err(Error::Rejected(_))));
}

#[tokio::test]
async fn a_failure_that_was_seen_is_forgiven_although_a_split_has_moved_its_call() {
    let (mut fake, client, scope) = start().await;
    fake.split(1);
    let put = scope.put(key_in(&(SLOTS - 1..=SLOTS - 1)), "1");
    let mut asked = fake.next().await;
    while client.shard_count() == 2 {
        asked.fail("CLUSTERDOWN no leader");
        asked = fake.next().await;
    }
    asked.fail("OOM no room");
    assert!(matches!(put.await, Err(Error::Rejected(_))));
    scope.sync().await.unwrap();
}

#[tokio::test]
async fn a_write_that_could_not_be_sent_fails_syncs_until_its_caller_has_seen_that() {
    let (_fake, _, scope) = start().await;
    let without_a_key = scope.eval("return 1", &[], &[]);
    assert!(matches!(scope.sync().await, Err(Error::Rejected(_))));
    assert!(without_a_key.await.is_err());
    scope.sync().await.unwrap();
}
