//! Reads from replicas: what they cost, and when they are refused.

use std::time::Duration;

use edkv_core::replica::{DataCommand, Program, Ran, Request, Unserved};
use edkv_store::{Actor, Work};
use edkv_wire::resp::Writer;

use crate::group::Group;

const MS: Duration = Duration::from_millis(1);

impl Group {
    /// Runs a command as on the node's `replica` address. The reply must not be withheld.
    pub(crate) fn read_replica(&mut self, node: u32, line: &str) -> Result<String, Unserved> {
        let args: Vec<&[u8]> = line.split(' ').map(str::as_bytes).collect();
        let command = DataCommand { spec: edkv_store::lookup(args[0]).unwrap(), has_receipt: false };
        let (now, mut out, mut ran) = (self.clocks_of(node), Writer::default(), Ran::NOTHING);
        let request = Request {
            program: Program::One(command, &args, None),
            work: Work::LIGHT,
            writer: None,
            link: Default::default(),
            user: Actor { name: "default", is_durable: false },
            ran: &mut ran,
        };
        self.shards[node as usize].catch_up();
        self.shards[node as usize].serve_durable(now, request, Default::default(), &mut out)?;
        assert_eq!(ran.withhold, None);
        Ok(String::from_utf8_lossy(&out.as_bytes()[1..]).trim_end().to_owned())
    }

    pub(crate) fn begin_reading(&mut self, node: u32) {
        assert!(matches!(self.read_replica(node, "EXISTS key"), Err(Unserved::Unproven { .. })));
        self.pass(5 * MS);
    }
}

#[test]
fn a_sleeping_shard_is_read_at_once_without_waking_and_is_never_polled_once_the_reads_end() {
    let mut group = Group::asleep();
    group.begin_reading(1);
    for pause_ms in [1, 100, 400, 700, 5_000, 25_000] {
        let polls = group.polls;
        group.pass(pause_ms * MS);
        assert_eq!(group.read_replica(1, "EXISTS key").as_deref(), Ok("0"));
        assert!(group.shards[0].replica().status().is_asleep());
        assert!(group.polls - polls <= 2 * u64::from(pause_ms / 166 + 1));
    }
    group.pass(31_000 * MS);
    let polls = group.polls;
    group.pass(10_000 * MS);
    assert_eq!(group.polls, polls);
}

#[test]
fn a_follower_that_is_cut_off_stops_answering_within_the_greatest_age() {
    let mut group = Group::asleep();
    group.begin_reading(1);
    group.cut_off.insert(1);
    group.call(0, "SET key 1");
    group.pass(100 * MS);
    assert_eq!(group.read_replica(1, "EXISTS key").as_deref(), Ok("0"));
    group.pass(400 * MS);
    assert_eq!(group.read_replica(1, "EXISTS key"), Err(Unserved::ForLeader));
    group.cut_off.clear();
    group.wait();
    assert_eq!(group.read_replica(1, "EXISTS key").as_deref(), Ok("1"));
}

#[test]
fn a_leader_shows_the_durable_state_of_a_busy_key_without_waiting() {
    let mut group = Group::new();
    for count in 0..300 {
        group.call(0, &format!("HSET key {count} 1"));
        assert_eq!(group.read_replica(0, "HLEN key"), Ok(count.to_string()));
        group.pass(20 * MS);
    }
}

#[test]
fn a_follower_with_a_wrong_clock_shows_a_key_for_as_long_as_it_lives() {
    let mut group = Group::new();
    group.skews.insert(1, 3_600_000);
    group.wait();
    group.call(0, "SET key 1 PX 5000");
    group.pass(100 * MS);
    group.begin_reading(1);
    assert_eq!(group.read_replica(1, "TTL key").as_deref(), Ok("5"));
    group.pass(5_400 * MS);
    assert_eq!(group.read_replica(1, "EXISTS key").as_deref(), Ok("0"));
}
