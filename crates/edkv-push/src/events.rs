//! The way of durable keyspace events from the shards to this node's subscribers. A shard only appends bytes here, so
//! no subscriber can delay a commit.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};

use edkv_store::Event;
use edkv_wire::EventClasses;
use parking_lot::Mutex;

use crate::channels::WORK_AT_ONCE;
use crate::{Broker, Holds, Message};

/// Beyond this backlog, events are dropped and their subscribers are disconnected.
const MAX_BYTES: usize = 16 << 20;

/// The events that are still to be delivered.
#[derive(Default)]
pub struct Events(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    batches: VecDeque<Vec<u8>>,
    bytes: usize,
    /// Events have been dropped, and so are all later ones until the subscribers know.
    has_overflowed: bool,
    task: Option<Waker>,
}

impl Events {
    /// Queues some encoded [`Event`]s.
    pub fn add(&self, batch: Vec<u8>) {
        let mut queue = self.0.lock();
        queue.has_overflowed |= queue.bytes >= MAX_BYTES;
        if !queue.has_overflowed {
            queue.bytes += batch.capacity();
            queue.batches.push_back(batch);
        }
        let task = queue.task.take();
        drop(queue);
        task.into_iter().for_each(Waker::wake);
    }

    /// The next batch for [`Self::deliver`].
    pub fn poll_batch(&self, broker: &Broker, cx: &Context) -> Poll<Vec<u8>> {
        let mut queue = self.0.lock();
        if let Some(batch) = queue.batches.pop_front() {
            queue.bytes -= batch.capacity();
            return Poll::Ready(batch);
        }
        queue.task = Some(cx.waker().clone());
        if std::mem::take(&mut queue.has_overflowed) {
            drop(queue);
            broker.with_channels(|channels| channels.note_missed_events());
        }
        Poll::Pending
    }

    /// Consumes the first part of a batch. Takes holds as [`Broker::publish`] does.
    pub fn deliver(broker: &Broker, batch: &mut &[u8], holds: &mut Holds) {
        let (mut channel, mut work) = (Vec::new(), 0);
        broker.with_channels(|channels| {
            while !batch.is_empty() && work < WORK_AT_ONCE {
                let Event { channels: wanted, name, key } = Event::take(batch);
                let forms = [
                    (EventClasses::KEYSPACE, b"__keyspace@0__:", key, name.as_bytes()),
                    (EventClasses::KEYEVENT, b"__keyevent@0__:", name.as_bytes(), key),
                ];
                for (_, prefix, subject, payload) in forms.into_iter().filter(|form| wanted.has(form.0)) {
                    channel.clear();
                    channel.extend_from_slice(prefix);
                    channel.extend_from_slice(subject);
                    let message = Message { is_sharded: false, channel: &channel, payload };
                    work += channels.deliver(message, Some(key), holds);
                }
            }
        });
    }
}
