//! Any bytes, as the batches that a peer sends on its connections for messages.

#![no_main]

use std::task::{Context, Waker};

use edkv_push::{Broker, Inbox, Kind, Message};
use edkv_store::SlotSet;

libfuzzer_sys::fuzz_target!(|batches: Vec<(bool, &[u8])>| {
    let (broker, cx, mut holds) = (Broker::default(), Context::from_waker(Waker::noop()), || Waker::noop().clone());
    let (inbox, slots) = (Inbox::new(0, holds()), SlotSet::from_iter([edkv_wire::slot(b"*")]));
    broker.set_peers(slots.clone(), [(1, slots)].into());
    broker.limit_memory(200);
    broker.open_outlet(1);
    let inlet = broker.open_inlet(1);
    assert!(Kind::ALL.into_iter().all(|kind| broker.subscribe(kind, &b"*"[..].into(), &inbox, &mut holds)));
    for (is_to_inlet, mut batch) in batches {
        while is_to_inlet && !batch.is_empty() && broker.receive_at_inlet(inlet, &mut batch, &mut holds).is_ok() {}
        if !is_to_inlet {
            _ = broker.receive_at_outlet(1, batch);
        }
        let message = Message { is_sharded: false, channel: b"*", payload: b"" };
        assert_eq!(broker.count_receivers(message, &mut Default::default()), Ok(2));
        assert!(broker.publish(message, &mut holds));
        while broker.poll_inlet(inlet, &cx).is_ready() {}
        while broker.poll_outlet(1, &cx).is_ready() {}
    }
});
