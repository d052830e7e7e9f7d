//! A pending entry is never taken for idle too soon, whatever the clocks have said.

use crate::leader::Leader;

#[test]
fn the_end_of_a_doubt_about_the_time_makes_no_fresh_delivery_idle() {
    let first = "XREADGROUP GROUP g worker STREAMS jobs >";
    for latest in [
        "XLEN jobs",
        "XREADGROUP GROUP g worker STREAMS jobs 0",
        "XCLAIM jobs g worker 0 1-1",
        "XCLAIM jobs g worker 0 1-1 IDLE 5",
    ] {
        let mut leader = Leader::new();
        (leader.context.now_ms, leader.context.uncertainty_ms) =
            (1_000_000, if latest == "XLEN jobs" { 60_000 } else { 0 });
        leader.exec(&["XADD jobs 1-1 f v", "XGROUP CREATE jobs g 0", first]);
        leader.context.uncertainty_ms = 60_000;
        leader.run(latest);
        for (now_ms, claimed) in [(1_060_000, "[]"), (1_090_000, "[1-1]")] {
            (leader.context.now_ms, leader.context.uncertainty_ms) = (now_ms, 0);
            assert_eq!(leader.run("XCLAIM jobs g reaper 30000 1-1 JUSTID"), claimed, "after {latest}");
        }
    }
}
