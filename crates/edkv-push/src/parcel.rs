//! The messages on their way to peers. All of a node's outlets share one copy of a message, and one limit on memory.

use std::borrow::Borrow;
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;

use crate::record::{self, FromOutlet};
use crate::{Holds, Message};

/// The limit is at least this, so that the longest message leaves room for others.
const LOWEST_LIMIT: usize = 12 << 20;
/// Enough for the framing of a message's record.
const FRAMING_BYTES: usize = 16;
/// What a parcel takes besides its bytes, and (below) in each queue.
const BYTES_PER_PARCEL: usize = 64;
const BYTES_PER_QUEUE: usize = 2 * size_of::<Parcel>();

/// Whole records for a peer.
#[derive(Clone)]
pub struct Parcel(Arc<Contents>);

struct Contents {
    bytes: Vec<u8>,
    /// The depot that has counted the parcel, and for how many bytes.
    charge: Option<(Depot, usize)>,
}

/// Counts a node's messages, until the last peer's copy has been sent or dropped.
#[derive(Clone, Default)]
pub(crate) struct Depot(Arc<Mutex<Stock>>);

#[derive(Default)]
struct Stock {
    bytes: usize,
    holds: Vec<Waker>,
}

impl Depot {
    /// Packs `message` for so many `queues`. If that would exceed `max_bytes`, keeps a hold until a parcel is gone.
    pub(crate) fn pack(&self, message: Message, queues: usize, max_bytes: usize, holds: &mut Holds) -> Option<Parcel> {
        let record_bytes = FRAMING_BYTES + message.channel.len() + message.payload.len();
        let (charge, mut stock) = (record_bytes + BYTES_PER_PARCEL + queues * BYTES_PER_QUEUE, self.0.lock());
        if stock.bytes > 0 && stock.bytes + charge > max_bytes.max(LOWEST_LIMIT) {
            stock.holds.push(holds());
            return None;
        }
        stock.bytes += charge;
        drop(stock);
        let mut bytes = Vec::with_capacity(record_bytes);
        record::append(&FromOutlet::Message(message), &mut bytes);
        Some(Parcel(Contents { bytes, charge: Some((self.clone(), charge)) }.into()))
    }
}

impl Parcel {
    /// For a connection's own few records, which must never wait.
    pub(crate) fn uncounted(bytes: Vec<u8>) -> Self {
        Self(Contents { bytes, charge: None }.into())
    }

    /// The encoded records.
    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Borrow<[u8]> for Parcel {
    fn borrow(&self) -> &[u8] {
        self.bytes()
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        if let Some((Depot(stock), charge)) = &self.charge {
            let stock = &mut *stock.lock();
            stock.bytes -= charge;
            stock.holds.clear();
        }
    }
}
