//! Properties of the reply to `ED.SLOW`.

use edkv_wire::slow::{Parts, SlowRequest};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

prop_compose! {
    fn entry()(
        (id, age_ms, hides_arguments, address, name) in any::<(u64, u64, bool, String, String)>(),
        [queued_micros, held_micros, running_micros, durability_micros] in any::<[u64; 4]>(),
        request in vec(any::<String>(), 0..4),
    ) -> SlowRequest {
        let parts = Parts { queued_micros, held_micros, running_micros, durability_micros };
        SlowRequest { id, age_ms, parts, request, hides_arguments, address, name }
    }
}

fn parse(reply: &[u8]) -> Option<Vec<SlowRequest>> {
    serde_json::from_slice(reply).ok()
}

proptest! {
    #![proptest_config(edkv_seeds::properties!())]

    #[test]
    fn a_reply_is_read_as_it_was_written_although_it_has_gained_a_field(log in vec(entry(), 0..4)) {
        let mut reply = serde_json::to_value(&log)?;
        reply.as_array_mut().unwrap().iter_mut().for_each(|entry| entry["later_micros"] = 1.into());
        prop_assert_eq!(parse(&serde_json::to_vec(&reply)?), Some(log));
    }

    #[test]
    fn an_edited_reply_is_refused_or_adds_up(log in vec(entry(), 1..3), at: Index, cut in 0..8_usize, with in "[ -~]{0,4}") {
        let mut reply = serde_json::to_vec(&log)?;
        let at = at.index(reply.len());
        prop_assert_eq!(parse(&reply[..at]), None);
        reply.splice(at..reply.len().min(at + cut), with.bytes());
        for SlowRequest { parts, .. } in parse(&reply).unwrap_or_default() {
            prop_assert!(parts.micros().iter().all(|&part| part <= parts.total_micros()));
        }
    }
}
