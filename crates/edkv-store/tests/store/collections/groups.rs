//! Listing a stream's groups and consumers, and watching a stream that has them.

use crate::leader::Leader;

/// A stream of `entries` entries, whose group `billing` has `consumers` consumers and has read nothing.
fn queue(entries: usize, consumers: usize) -> Leader {
    let mut leader = Leader::new();
    leader.run("XGROUP CREATE jobs billing 0 MKSTREAM");
    (1..=entries).for_each(|id| _ = leader.run(&format!("XADD jobs {id}-0 trip {id}")));
    for number in 0..consumers {
        leader.run(&format!("XGROUP CREATECONSUMER jobs billing worker-{number}"));
        leader.commit_all();
    }
    leader
}

#[test]
fn a_group_with_many_idle_consumers_can_be_listed() {
    let mut leader = queue(4, 50_000);
    for (consumer, count) in [("worker-9", 1), ("worker-10", 2), ("worker-1", 1)] {
        leader.run(&format!("XREADGROUP GROUP billing {consumer} COUNT {count} STREAMS jobs >"));
    }
    assert_eq!(leader.run("XPENDING jobs billing"), "[4 1-0 4-0 [[worker-1 1] [worker-10 2] [worker-9 1]]]");
    let consumers = leader.run("XINFO CONSUMERS jobs billing");
    assert_eq!(consumers.matches(" pending 0 ").count(), 49_997, "{consumers:.200}");
    assert!(consumers.contains("[name worker-10 pending 2 "));
}

#[test]
#[should_panic(expected = "known issue: the groups cannot be listed")]
fn a_stream_with_ten_thousand_groups_can_be_listed() {
    let mut leader = queue(0, 0);
    (0..10_000).for_each(|number| _ = leader.run(&format!("XGROUP CREATE jobs group-{number} 0")));
    let groups = leader.run("XINFO GROUPS jobs");
    assert!(!groups.contains("too much work"), "known issue: the groups cannot be listed");
    assert_eq!(groups.matches("[name ").count(), 10_001);
}

#[test]
#[should_panic(expected = "known issue: a group's read breaks the watch")]
fn a_groups_read_breaks_no_watch_on_its_stream() {
    let mut leader = queue(1, 1);
    let watch = leader.store.watch(b"jobs", leader.context.now_ms);
    assert_eq!(leader.run("XREADGROUP GROUP billing worker-0 STREAMS jobs >"), "[[jobs [[1-0 [trip 1]]]]]");
    assert!(leader.store.is_unchanged(&watch, leader.context.now_ms), "known issue: a group's read breaks the watch");
}
