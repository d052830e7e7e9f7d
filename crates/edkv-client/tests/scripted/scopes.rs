//! What a scope syncs, and what it refuses to forget.

use edkv_client::{Client, Error, Receipt, Scope};
use tokio::task::JoinHandle;

use crate::fake::{Fake, X, Y, Z, patient, receipt};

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

/// A sync must ask about exactly one shard, from `from`.
async fn sync(fake: &mut Fake, scope: &Scope, from: &str, next: &str) {
    let sync = begin_sync(scope).await;
    fake.expect_about("ED.SYNC", from).await.succeed(next);
    sync.await.unwrap().unwrap();
}

fn verdicts(result: Result<(), Error>) -> Vec<(Receipt, Option<bool>)> {
    let Err(Error::Lost(lost)) = result else { panic!("expected a loss, got {result:?}") };
    lost.operations.iter().map(|operation| (operation.receipt, operation.survived)).collect()
}

#[tokio::test]
async fn every_touched_shard_is_synced_at_once_from_its_lowest_epoch_and_then_forgotten() {
    let (mut fake, _, scope) = start().await;
    put(&mut fake, &scope, X, "0-2-5").await;
    put(&mut fake, &scope, Y, "0-3-9").await;
    put(&mut fake, &scope, Z, "1-4-7").await;
    scope.adopt(receipt("1-3-2"));

    let sync = begin_sync(&scope).await;
    let mut asked = [fake.next().await, fake.next().await];
    asked.sort_by_key(|asked| asked.subject());
    let [zero, one] = asked;
    assert_eq!((zero.subject(), one.subject()), (receipt("0-2-5"), receipt("1-3-2")));
    zero.succeed("0-3-9");
    one.succeed("1-4-7");
    sync.await.unwrap().unwrap();
    scope.sync().await.expect("there is nothing left to ask about");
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

#[tokio::test]
async fn a_sync_does_not_wait_for_an_operation_that_began_after_it() {
    let (mut fake, _, scope) = start().await;
    let _earlier = scope.get(X);
    let sync = begin_sync(&scope).await;
    let _later = scope.get(Y);
    let (earlier, _never_answered) = (fake.next().await, fake.next().await);
    earlier.succeed("0-1-1");
    fake.expect_about("ED.SYNC", "0-1-1").await.succeed("0-1-1");
    sync.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_sync_moves_on_only_from_what_it_covered() {
    // While a sync from epoch 2 is under way, the scope meets another receipt. The sync then returns `next`.
    for (met, next, then_from) in
        [("0-2-6", "0-2-5", "0-2-5"), ("0-2-6", "0-3-7", "0-3-7"), ("0-1-1", "0-3-7", "0-1-1")]
    {
        let (mut fake, _, scope) = start().await;
        put(&mut fake, &scope, X, "0-2-5").await;
        let first = begin_sync(&scope).await;
        let asked = fake.expect_about("ED.SYNC", "0-2-5").await;
        scope.adopt(receipt(met));
        asked.succeed(next);
        first.await.unwrap().unwrap();
        sync(&mut fake, &scope, then_from, "0-3-7").await;
    }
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
async fn a_loss_is_for_good_and_tells_what_survived() {
    let (mut fake, _, scope) = start().await;
    let expected = [("0-1-3", true), ("0-2-5", true), ("0-2-6", false), ("0-3-8", false), ("0-4-9", true)];
    for (answer, _) in expected {
        put(&mut fake, &scope, X, answer).await;
    }
    let sync = begin_sync(&scope).await;
    fake.expect_about("ED.SYNC", "0-1-3").await.fail("LOST 2 5 f-0-4-9 words");
    fake.expect_about("ED.FATE", "0-3-8").await.fail("LOST 3 7 f-0-4-9 words");
    fake.expect_about("ED.FATE", "0-4-9").await.raw(b"+DURABLE\r\n");

    let expected = expected.map(|(answer, survived)| (receipt(answer), Some(survived)));
    assert_eq!(verdicts(sync.await.unwrap()), expected);
    assert_eq!(verdicts(scope.sync().await), expected);
}

#[tokio::test]
async fn a_loss_that_one_task_met_fails_the_sync_of_another() {
    let (mut fake, _, scope) = start().await;
    put(&mut fake, &scope, X, "0-1-1").await;
    let (first, second) = (begin_sync(&scope).await, begin_sync(&scope).await);
    let (one, two) = (fake.next().await, fake.next().await);
    one.fail("LOST 1 0 f-0-2-1 words");
    first.await.unwrap().unwrap_err();
    two.succeed("0-2-1");
    assert_eq!(verdicts(second.await.unwrap()), [(receipt("0-1-1"), Some(false))]);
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
async fn a_sync_fails_if_a_write_that_it_waited_for_fails_in_another_task() {
    let (mut fake, _, scope) = start().await;
    let put = scope.put(X, "1");
    let _read = scope.get(Z);
    let sync = begin_sync(&scope).await;
    fake.expect("a", &["ED.SET"]).await.fail("OOM no room");
    put.await.unwrap_err();
    fake.expect("a", &["ED.GET"]).await.fail("WRONGTYPE it is a hash");
    assert!(matches!(sync.await.unwrap(), Err(Error::Rejected(_))));
}

#[tokio::test]
async fn a_marked_shard_stays_covered_from_each_sync_to_the_next() {
    let (mut fake, _, scope) = start().await;
    let mark = scope.mark(Z);
    fake.expect("a", &["ED.MARK", Z]).await.succeed("1-1-4");
    mark.await.unwrap();
    sync(&mut fake, &scope, "1-1-4", "1-2-8").await;
    sync(&mut fake, &scope, "1-2-8", "1-2-9").await;
}

#[tokio::test]
async fn all_shards_can_be_marked() {
    let (mut fake, client, scope) = start().await;
    let marks = scope.mark_all();
    for (shard, answer) in [(0, "0-1-1"), (1, "1-1-1")] {
        fake.expect("a", &["ED.MARK", client.key_for_shard(shard).unwrap()]).await.succeed(answer);
    }
    marks.await.unwrap();
    let _sync = begin_sync(&scope).await;
    let (one, other) = (fake.next().await, fake.next().await);
    assert_ne!(one.subject().shard, other.subject().shard);
}

#[tokio::test]
async fn a_receipt_of_another_cluster_cannot_hide_behind_one_of_ours() {
    for foreign in [Receipt { history: 1, ..receipt("0-5-5") }, receipt("2-1-1")] {
        let (_fake, _, scope) = start().await;
        scope.adopt(receipt("0-1-1"));
        scope.adopt(foreign);
        assert!(matches!(scope.sync().await, Err(Error::Rejected(_))));
    }
}

#[tokio::test]
async fn a_long_lived_scope_remembers_only_its_latest_operations_but_covers_them_all() {
    let (mut fake, _, scope) = start().await;
    scope.adopt(receipt("0-1-1"));
    (2..100_000).for_each(|index| scope.adopt(receipt(&format!("0-2-{index}"))));
    let sync = begin_sync(&scope).await;
    fake.expect_about("ED.SYNC", "0-1-1").await.fail("LOST 2 99990 f-0-3-99991 words");
    let Err(Error::Lost(lost)) = sync.await.unwrap() else { panic!("it was lost") };
    assert!(lost.truncated && lost.operations.len() <= 1024);
    assert_eq!(lost.operations.iter().filter(|operation| operation.survived == Some(false)).count(), 9);
}
