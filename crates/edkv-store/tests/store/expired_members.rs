//! Commands on a sorted set whose expired members are still stored.

use crate::leader::Leader;

/// How [`Leader`] shows a command that must wait.
const WAITS: &str = "needs window";

/// Adds `count` drivers, who are all at one place, and expire at `deadline`.
fn pings(count: usize, deadline: u64) -> String {
    let drivers: String = (0..count).map(|number| format!(" 4.9 52.37 {deadline}:{number}")).collect();
    format!("ED.GEOADD drivers PXAT {deadline}{drivers}")
}

fn with_one_lasting_driver() -> Leader {
    let mut leader = Leader::new();
    leader.run("GEOADD drivers 4.91 52.37 stays");
    leader
}

#[test]
fn an_expired_member_does_not_count_as_one_with_an_expiry() {
    let mut leader = with_one_lasting_driver();
    leader.run(&pings(1, 2000));
    assert_eq!(leader.run("ED.ZEXPIRES drivers"), "1");
    leader.context.now_ms = 2001;
    assert_eq!(leader.run("ED.ZEXPIRES drivers"), "0");
}

#[test]
fn a_transaction_does_not_wait_for_the_expired_members_that_it_has_added() {
    let search = "GEOSEARCH drivers FROMLONLAT 4.9 52.37 BYRADIUS 5 km ASC COUNT 1";
    for (read, reply) in [(search, "[stays]"), ("ZCARD drivers", "1"), ("ZRANGE drivers 0 -1", "[stays]")] {
        let lines = [&pings(300, 500), &pings(300, 600), read];
        assert_eq!(with_one_lasting_driver().exec(&lines), format!("[300 300 {reply}]"));
    }
}

#[test]
fn a_transaction_with_late_members_still_waits_for_many_older_ones() {
    let mut leader = with_one_lasting_driver();
    leader.run(&pings(300, 2000));
    leader.context.now_ms = 2001;
    let lines = [&pings(300, 500), "ZCARD drivers"];
    assert_eq!(leader.exec(&lines), WAITS);
    leader.expire_all();
    assert_eq!(leader.exec(&lines), "[300 1]");
}

#[test]
fn a_count_waits_only_for_the_expired_members_of_its_own_set() {
    let mut leader = with_one_lasting_driver();
    (0..20_000).for_each(|number| _ = leader.run(&format!("SET trip:{number} 1 PXAT 2000")));
    leader.run(&pings(300, 2100));
    leader.context.now_ms = 2200;
    let mut batches = 0;
    while leader.run("ZCARD drivers") == WAITS {
        leader.store.expire(leader.context, 128);
        leader.append();
        batches += 1;
    }
    assert!(batches < 10, "the count waits for other keys, through {batches} batches");
}

#[test]
fn searches_and_counts_of_many_sets_and_hashes_all_go_before_other_keys() {
    let mut leader = Leader::new();
    (0..20_000).for_each(|number| _ = leader.run(&format!("SET trip:{number} 1 PXAT 2000")));
    let fields: String = (0..300).map(|number| format!(" driver:{number} 1")).collect();
    let mut waiting = Vec::new();
    for city in 0..20 {
        leader.run(&format!("GEOADD drivers:{city} 4.91 52.37 stays"));
        leader.run(&pings(300, 2100).replace("drivers", &format!("drivers:{city}")));
        waiting.push(format!("GEOSEARCH drivers:{city} FROMLONLAT 4.9 52.37 BYRADIUS 5 km ASC COUNT 10"));
        leader.run(&format!("HSET offers:{city} stays 1"));
        leader.run(&format!("HSETEX offers:{city} PXAT 2100 FIELDS 300{fields}"));
        waiting.push(format!("HLEN offers:{city}"));
    }
    leader.context.now_ms = 2200;
    assert!(waiting.iter().all(|command| leader.run(command) == WAITS));
    // A batch removes 256 elements, which is enough for one command.
    for _ in 0..waiting.len() {
        leader.store.expire(leader.context, 128);
        leader.append();
        waiting.retain(|command| leader.run(command) == WAITS);
    }
    assert_eq!(waiting, [""; 0]);
}

#[test]
fn a_set_that_was_awaited_and_then_replaced_loses_nothing() {
    let mut leader = with_one_lasting_driver();
    leader.run("SET trip 1 PXAT 2000");
    leader.run(&pings(300, 2100));
    leader.context.now_ms = 2200;
    assert_eq!(leader.run("ZCARD drivers"), WAITS);
    leader.run("SET drivers none PXAT 9000");
    leader.store.expire(leader.context, 128);
    leader.append();
    assert_eq!((leader.run("EXISTS drivers"), leader.store.len()), ("1".into(), 1));
}
