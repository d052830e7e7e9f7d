//! The publishing node's end of a connection: what one peer subscribes to, and the messages on their way there.
//!
//! An outlet that does not know its peer's subscriptions sends every message. So no `PUBLISH` waits for a connection,
//! and no `SUBSCRIBE` waits for a node that has never published.

use std::collections::BTreeSet;
use std::task::{Context, Poll, Waker};

use edkv_store::{SlotSet, Work};

use crate::matching::matches;
use crate::record::{self, BadBatch, FromInlet, FromOutlet};
use crate::{Holds, Kind, Message, Parcel};

/// From this many queued bytes on, publishers wait. If the peer is unreachable, their messages are dropped instead.
const CROWDED_BYTES: usize = 256 << 10;
/// From this many on, nothing more is queued. A message then stays with its connection, which is charged for it.
const FULL_BYTES: usize = 1 << 20;
/// What a name takes in a [`Names`], besides its bytes.
const BYTES_PER_NAME: usize = 48;

#[derive(Default)]
pub(crate) struct Outlet {
    /// The slots of the shards that the peer holds.
    held: SlotSet,
    /// Those that this node holds too. `names` has the sharded channels only of these.
    shared: SlotSet,
    state: State,
    /// The asks whose answers have not begun.
    open_asks: u32,
    names: Names,
    queued: Vec<Parcel>,
    queued_bytes: usize,
    /// How many of `queued` are from before the present try to connect.
    tried: usize,
    /// Asks and acknowledgements. They belong to one connection, and overtake the messages.
    urgent: Vec<u8>,
    holds: Vec<Waker>,
    task: Option<Waker>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Unconnected,
    /// The last try to connect failed.
    Unreachable,
    Connected,
}

/// A peer's subscriptions.
#[derive(Default)]
pub(crate) struct Names {
    by_kind: [BTreeSet<Box<[u8]>>; 3],
    bytes: usize,
    is_complete: bool,
    /// A name did not fit.
    has_overflowed: bool,
}

impl Names {
    fn may_match(&self, message: Message, work: &mut Work) -> bool {
        let mut patterns = self.by_kind[Kind::Pattern as usize].iter();
        (!self.is_complete && !mutant::on("filter-by-half-a-list"))
            || self.has_overflowed
            || self.by_kind[message.kind() as usize].contains(message.channel)
            || (!message.is_sharded
                && patterns.any(|pattern| matches(pattern, message.channel, work) != Ok(false) || work.is_spent()))
    }
}

impl Outlet {
    /// Whether the peer may want `message`, and may get it. `slot` is that of a sharded channel.
    pub(crate) fn wants(&self, message: Message, slot: Option<u16>, work: &mut Work) -> bool {
        let is_futile = self.state == State::Unreachable && self.queued_bytes >= CROWDED_BYTES;
        match slot.filter(|&slot| !self.shared.contains(slot)) {
            _ if is_futile => false,
            // The message was forwarded, or has waited while its shard left this node.
            Some(slot) => self.held.contains(slot),
            None => self.names.may_match(message, work),
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.queued_bytes >= FULL_BYTES
    }

    /// Keeps a hold until the queue has been sent or dropped.
    pub(crate) fn hold(&mut self, holds: &mut Holds) {
        self.holds.push(holds());
    }

    pub(crate) fn queue(&mut self, message: &Parcel, holds: &mut Holds) {
        self.queued.push(message.clone());
        self.queued_bytes += message.bytes().len();
        if self.queued_bytes >= CROWDED_BYTES && self.state != State::Unreachable {
            self.hold(holds);
        }
        self.wake();
    }

    /// Sets the slots that the peer has, and this node's `own`.
    pub(crate) fn set_slots(&mut self, held: SlotSet, own: &[u16]) {
        let shared = own.iter().copied().filter(|&slot| held.contains(slot)).collect();
        self.held = held;
        if self.shared != shared {
            self.shared = shared;
            if self.state == State::Connected {
                self.ask();
            }
        }
    }

    /// Ready once there is a message to connect for.
    pub(crate) fn poll_dial(&mut self, cx: &Context) -> Poll<()> {
        self.tried = self.queued.len();
        if self.queued.is_empty() { self.sleep(cx) } else { Poll::Ready(()) }
    }

    /// Keeps the messages that came during the try, since the peer may have started meanwhile.
    pub(crate) fn note_failed_dial(&mut self) {
        self.state = State::Unreachable;
        self.queued = self.queued.split_off(std::mem::take(&mut self.tried));
        self.queued_bytes = self.queued.iter().map(|it| it.bytes().len()).sum();
        self.holds.clear();
    }

    pub(crate) fn connect(&mut self) {
        (self.state, self.tried) = (State::Connected, 0);
        self.ask();
    }

    /// Returns what was known of the peer, which may be slow to drop.
    pub(crate) fn disconnect(&mut self) -> Names {
        (self.state, self.open_asks, self.urgent) = Default::default();
        if mutant::on("trust-a-broken-links-list") { Names::default() } else { std::mem::take(&mut self.names) }
    }

    fn ask(&mut self) {
        (self.open_asks, self.names.is_complete) = (self.open_asks + 1, false);
        record::append(&FromOutlet::Ask(self.shared.clone()), &mut self.urgent);
        self.wake();
    }

    pub(crate) fn poll_batch(&mut self, cx: &Context) -> Poll<Vec<Parcel>> {
        if !self.urgent.is_empty() {
            return Poll::Ready(vec![Parcel::uncounted(std::mem::take(&mut self.urgent))]);
        }
        self.queued_bytes = 0;
        self.holds.clear();
        if self.queued.is_empty() { self.sleep(cx) } else { Poll::Ready(std::mem::take(&mut self.queued)) }
    }

    /// Takes in the peer's news. Its names may take `max_bytes`. Returns the lists that are no longer needed.
    pub(crate) fn receive(&mut self, mut batch: &[u8], max_bytes: usize) -> Result<Vec<Names>, BadBatch> {
        let mut replaced = Vec::new();
        while !batch.is_empty() {
            let names = &mut self.names;
            match record::take(&mut batch)? {
                FromInlet::Reset => {
                    self.open_asks = self.open_asks.checked_sub(1).ok_or(BadBatch)?;
                    replaced.push(std::mem::take(names));
                }
                FromInlet::Add(..) if names.bytes >= max_bytes => names.has_overflowed = true,
                FromInlet::Add(kind, name) => {
                    let is_new = names.by_kind[kind as usize].insert(name.into());
                    names.bytes += usize::from(is_new) * (BYTES_PER_NAME + name.len());
                }
                FromInlet::Remove(kind, name) => {
                    let was_known = names.by_kind[kind as usize].remove(name);
                    names.bytes -= usize::from(was_known) * (BYTES_PER_NAME + name.len());
                }
                FromInlet::Complete => names.is_complete = self.open_asks == 0,
                FromInlet::Mark => {
                    record::append(&FromOutlet::Heard, &mut self.urgent);
                    self.wake();
                }
            }
        }
        if self.names.is_complete && self.names.has_overflowed && self.names.bytes < max_bytes / 2 {
            self.ask();
        }
        Ok(replaced)
    }

    fn sleep<T>(&mut self, cx: &Context) -> Poll<T> {
        self.task = Some(cx.waker().clone());
        Poll::Pending
    }

    fn wake(&mut self) {
        self.task.take().into_iter().for_each(Waker::wake);
    }
}
