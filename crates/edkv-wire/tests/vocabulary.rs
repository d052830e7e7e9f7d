//! Slots, receipts, errors and the cluster's layout.

use edkv_wire::resp::{Reply, Writer};
use edkv_wire::{ErrorReply, Loss, NodeInfo, Receipt, SLOTS, ShardInfo, SlotMap, slot};
use proptest::prelude::*;

#[test]
fn slots_are_those_of_redis() {
    assert_eq!([slot(b"123456789"), slot(b"foo"), slot(b"bar"), slot(b"")], [0x31c3, 12182, 5061, 0]);
    assert_eq!(slot(b"x{foo}{bar}"), slot(b"foo"));
    assert_eq!(slot(b"x{{foo}}"), slot(b"{foo"));
    assert_ne!(slot(b"x{}{foo}"), slot(b"foo"), "an empty tag means that there is none");
}

#[test]
fn a_key_of_any_length_has_the_slot_of_a_checksum_taken_bit_by_bit() {
    let shift = |sum: u16, _| (sum << 1) ^ if sum & 0x8000 == 0 { 0 } else { 0x1021 };
    for length in 0..100 {
        let key: Vec<u8> = (1..=length).collect();
        let sum = key.iter().fold(0, |sum, &byte| (0..8).fold(sum ^ u16::from(byte) << 8, shift));
        assert_eq!(slot(&key), sum % SLOTS, "{length} bytes");
    }
}

#[test]
fn only_a_whole_receipt_is_a_receipt() {
    assert_eq!("Ff-1-2-3".parse(), Ok(Receipt { history: 255, shard: 1, epoch: 2, index: 3 }));
    let overflowing = ["f-4294967296-2-3", "f-1-2-18446744073709551616", "10000000000000000-1-2-3"];
    for text in ["", "f-1-2", "f-1-2-3-4", "f-1-2-", "f-+1-2-3", "f-1-a-3", "f-1-2-3 "].into_iter().chain(overflowing) {
        assert!(text.parse::<Receipt>().is_err(), "{text:?}");
    }
}

#[test]
fn errors_are_read_back_and_only_three_are_refusals() {
    let loss = Loss { epoch: 3, last_index: 41, resume: Receipt { history: 1, shard: 2, epoch: 5, index: 42 } };
    let restored = Loss { epoch: 0, last_index: 0, ..loss };
    for (error, start, refusal) in [
        (ErrorReply::Moved { slot: 7, address: "h:1".into() }, "MOVED 7 h:1", true),
        (ErrorReply::TryAgain("why".into()), "TRYAGAIN why", true),
        (ErrorReply::ClusterDown("why".into()), "CLUSTERDOWN why", true),
        (ErrorReply::Lost(loss), "LOST 3 41 0000000000000001-2-5-42 a failover", false),
        (ErrorReply::Lost(restored), "LOST 0 0 0000000000000001-2-5-42 shard 2 was restored from a backup", false),
        (ErrorReply::Timeout("why".into()), "TIMEOUT why", false),
        (ErrorReply::Stale("why".into()), "STALE why", false),
        (ErrorReply::Unknown("why".into()), "UNKNOWN why", false),
        (ErrorReply::Err("why".into()), "ERR why", false),
        (ErrorReply::Other("MOVED nowhere".into()), "MOVED nowhere", false),
    ] {
        assert!(error.to_string().starts_with(start), "{error}");
        assert_eq!(ErrorReply::parse(error.to_string().as_bytes()), error);
        assert_eq!(error.is_refusal(), refusal);
    }
}

#[test]
fn rows_are_read_back() {
    let read = |out: Writer| Reply::parse(out.as_bytes()).unwrap().unwrap().0;
    for leader in [None, Some("a0".to_owned())] {
        let replicas = vec!["a0".into(), "b0".into()];
        let shard = ShardInfo { shard: 1, slots: 256..=511, epoch: 4, leader, home_zone: "a".into(), replicas };
        let mut out = Writer::default();
        shard.encode(&mut out);
        assert_eq!(ShardInfo::parse(&read(out)), Some(shard));
    }
    let node = NodeInfo { id: "a0".into(), zone: "a".into(), address: "h:1".into(), replica: None };
    let mut out = Writer::default();
    node.encode(&mut out);
    assert_eq!(NodeInfo::parse(&read(out)), Some(node));
}

proptest! {
    #![proptest_config(edkv_seeds::properties!())]
    #[test]
    fn the_end_of_a_stream_reads_back_and_each_new_name_leads_to_its_half(at in 1..SLOTS, history: u64, index in 2..1u64 << 60) {
        let split = edkv_wire::Split { parent: 0, child: 1, first: 0, at, last: SLOTS - 1, epoch: 1, index, order: 1 };
        let end = edkv_wire::FeedSplit::new(&split, history, true);
        for half in &end.halves {
            prop_assert!(edkv_wire::is_feed_name(half.stream.as_bytes()) && half.slots.contains(&slot(half.stream.as_bytes())));
        }
        prop_assert_eq!(edkv_wire::FeedSplit::parse(&end.to_string()), Some(end));
    }

    #[test]
    fn a_shard_owns_exactly_the_slots_that_lead_to_it(shards in 1..=u32::from(SLOTS), some_slot in 0..SLOTS) {
        let map = SlotMap::even(shards);
        let shard = map.shard_of(some_slot);
        prop_assert_eq!(shard, u32::from(some_slot) * shards / u32::from(SLOTS), "stored keys are in that shard");
        prop_assert!(map.slots_of(shard).eq((0..SLOTS).filter(|&slot| map.shard_of(slot) == shard)));
        prop_assert_eq!(map.shard_of_key(map.key_for(shard)), shard);
    }

    #[test]
    fn ranges_in_any_order_are_a_map_only_if_they_cover_each_slot_once(
        cuts in prop::collection::btree_set(1..SLOTS, 0..20).prop_map(Vec::from_iter),
        turn: prop::sample::Index,
        slip in prop_oneof![Just(-1), Just(1)],
    ) {
        let firsts = [0].into_iter().chain(cuts.clone());
        let mut ranges: Vec<_> = firsts.zip(cuts.into_iter().chain([SLOTS])).map(|(first, end)| first..=end - 1).collect();
        let turn = turn.index(ranges.len());
        ranges.rotate_left(turn);
        let map = SlotMap::new(ranges.clone())?;
        for (shard, range) in (0..).zip(&ranges) {
            prop_assert!(range.clone().all(|slot| map.shard_of(slot) == shard));
            prop_assert_eq!(map.shard_of_key(map.key_for(shard)), shard);
        }
        ranges[0] = *ranges[0].start()..=ranges[0].end().wrapping_add_signed(slip);
        prop_assert!(SlotMap::new(ranges).is_err());
    }

    #[test]
    fn a_receipt_is_read_back(history: u64, shard: u32, epoch: u64, index: u64) {
        let receipt = Receipt { history, shard, epoch, index };
        prop_assert_eq!(receipt.to_string(), format!("{history:016x}-{shard}-{epoch}-{index}"));
        prop_assert_eq!(receipt.to_string().parse(), Ok(receipt));
    }
}
