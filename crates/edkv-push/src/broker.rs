//! Takes each message straight to its subscribers, here and on the peers. No leader or log is involved, so a failover
//! loses only the messages to and from the node that failed.
//!
//! Peers are named by their numbers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use edkv_store::{SlotSet, TooMuchWork, Work};
use edkv_wire::slot;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;

use crate::channels::{Channels, WORK_AT_ONCE};
use crate::inlet::Inlet;
use crate::outlet::Outlet;
use crate::parcel::Depot;
use crate::record::{self, BadBatch, FromInlet, FromOutlet};
use crate::{Holds, Inbox, Kind, Message, Parcel};

/// A publisher that has waited this long for the lock yields, as after a heavy message of its own.
const LONG_WAIT: Duration = Duration::from_millis(1);

/// A node's subscriptions, and its connections for messages.
#[derive(Default)]
pub struct Broker {
    state: Mutex<State>,
    /// Changed, and delivered to, only under the lock of `state`. So a mere count waits for no delivery.
    channels: RwLock<Channels>,
    wants_events: AtomicBool,
    depot: Depot,
}

/// Names the connection from one publishing peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct InletId(u64);

#[derive(Default)]
struct State {
    /// The slots of the shards that this node holds.
    slots: SlotSet,
    outlets: BTreeMap<u32, Outlet>,
    /// The most memory for the subscriptions of all peers.
    max_bytes: usize,
    inlets: BTreeMap<InletId, (u32, Inlet)>,
    last_inlet: InletId,
    /// Whether peers can connect yet, and (below) the holds of those who have subscribed before that.
    is_reachable: bool,
    early_holds: Vec<Waker>,
    /// While the node may not know all its peers, the holds of those who have tried to publish.
    paused: Option<Vec<Waker>>,
}

/// For sessions.
impl Broker {
    /// Adds a subscription. Takes a hold for as long as a peer could still send a message past it. Returns false, and
    /// does nothing, for a sharded channel that this node does not [hold](Self::holds_slot).
    pub fn subscribe(&self, kind: Kind, name: &Arc<[u8]>, inbox: &Arc<Inbox>, holds: &mut Holds) -> bool {
        let state = &mut *self.state.lock();
        if kind == Kind::Sharded && !state.slots.contains(slot(name)) {
            return false;
        }
        let is_new = self.channels.write().add(kind, name, inbox);
        self.wants_events.store(self.channels.read().wants_events(), SeqCst);
        for inlet in state.concerned(kind, name) {
            if is_new {
                inlet.queue(&FromInlet::Add(kind, name));
            }
            // The news of an earlier subscriber may still be on its way.
            if is_new || !mutant::on("second-subscriber-waits-for-nobody") {
                inlet.hold_until_heard(holds);
            }
        }
        state.early_holds.extend((!state.is_reachable).then(holds));
        true
    }

    /// Ends a subscription. Nothing more is posted for it afterwards.
    pub fn unsubscribe(&self, kind: Kind, name: &[u8], inbox: &Inbox) {
        let state = &mut *self.state.lock();
        if self.channels.write().remove(kind, name, inbox) {
            self.wants_events.store(self.channels.read().wants_events(), SeqCst);
            state.concerned(kind, name).for_each(|inlet| inlet.queue(&FromInlet::Remove(kind, name)));
        }
    }

    /// Sends `message`, unless publishing is paused, or the queue of a peer that may want it is full. Returns whether it was
    /// sent. Takes a hold for a pause, and for each queue that is crowded or full. The caller must then send no more until
    /// they have all been dropped.
    #[must_use]
    pub fn publish(&self, message: Message, holds: &mut Holds) -> bool {
        let (slot, mut work) = (message.is_sharded.then(|| slot(message.channel)), Work::LIGHT);
        let state = self.state.try_lock_for(LONG_WAIT);
        let has_waited = state.is_none();
        let State { outlets, paused, max_bytes, .. } = &mut *state.unwrap_or_else(|| self.state.lock());
        if let Some(paused) = paused {
            paused.push(holds());
            return false;
        }
        // A peer whose patterns need more work gets the message anyway, and matches them itself.
        let mut wanting: SmallVec<[_; 8]> =
            outlets.values_mut().filter(|it| it.wants(message, slot, &mut work)).collect();
        if let Some(full) = wanting.iter_mut().find(|outlet| outlet.is_full()) {
            full.hold(holds);
            return false;
        }
        if !wanting.is_empty() {
            let Some(parcel) = self.depot.pack(message, wanting.len(), *max_bytes, holds) else { return false };
            wanting.iter_mut().for_each(|outlet| outlet.queue(&parcel, holds));
        }
        if self.channels.read().deliver(message, None, holds) + Work::LIGHT.left() - work.left() >= WORK_AT_ONCE
            || has_waited
        {
            // The caller's next message then waits for a new turn, so the thread does its other work first.
            drop(holds());
        }
        true
    }

    /// How many subscriptions on this node match `message`. A script asks under its shard's lock, so this overtakes
    /// a change that is itself waiting for another count.
    pub fn count_receivers(&self, message: Message, work: &mut Work) -> Result<usize, TooMuchWork> {
        self.channels.read_recursive().count_receivers(message, work)
    }

    /// Whether this node has a replica of the shard of `slot`.
    pub fn holds_slot(&self, slot: u16) -> bool {
        self.state.lock().slots.contains(slot)
    }

    /// The first `count` names after `last` that have a subscriber on this node.
    pub fn names_after(&self, kind: Kind, last: Option<&[u8]>, count: usize) -> Vec<Arc<[u8]>> {
        self.channels.read().names_after(kind, last).take(count).cloned().collect()
    }

    /// How many names have a subscriber on this node.
    pub fn count_names(&self, kind: Kind) -> usize {
        self.channels.read().count_names(kind)
    }

    /// How many of this node's connections subscribe to `name`.
    pub fn count_subscribers(&self, kind: Kind, name: &[u8]) -> usize {
        self.channels.read().count_subscribers(kind, name)
    }

    /// Whether any subscription here may match a keyspace event. Takes no lock.
    pub fn wants_events(&self) -> bool {
        self.wants_events.load(SeqCst)
    }

    pub(crate) fn with_channels<T>(&self, look: impl FnOnce(&Channels) -> T) -> T {
        let _state = self.state.lock();
        look(&self.channels.read())
    }
}

/// For the host, which follows the placement, and has a task for each peer. That task goes from [`Self::poll_dial`] to
/// [`Self::note_failed_dial`], or else through [`Self::open_outlet`] to [`Self::close_outlet`], again and again.
impl Broker {
    /// Sets the `slots` that this node holds, and every peer with the slots that it holds.
    pub fn set_peers(&self, slots: SlotSet, peers: BTreeMap<u32, SlotSet>) {
        let own = Vec::from_iter(slots.iter());
        let state = &mut *self.state.lock();
        state.outlets.retain(|peer, _| peers.contains_key(peer));
        peers.into_iter().for_each(|(peer, held)| state.outlets.entry(peer).or_default().set_slots(held, &own));
        if state.slots != slots {
            let ended = self.channels.write().keep_only(&slots);
            for name in ended {
                let removal = FromInlet::Remove(Kind::Sharded, &name);
                state.concerned(Kind::Sharded, &name).for_each(|inlet| inlet.queue(&removal));
            }
            state.slots = slots;
        }
    }

    /// Limits the memory for the peers' subscriptions, and likewise for the messages to them. A peer that has more than its
    /// part of the subscriptions gets every message.
    pub fn limit_memory(&self, bytes: usize) {
        self.state.lock().max_bytes = bytes;
    }

    /// Makes publishers wait until [`Self::resume_publishing`].
    pub fn pause_publishing(&self) {
        self.state.lock().paused.get_or_insert_default();
    }

    /// Call once [`Self::set_peers`] has had every peer.
    pub fn resume_publishing(&self) {
        self.state.lock().paused = None;
    }

    /// Call once the node's peers know of it, and it accepts their connections. No subscription is confirmed before.
    pub fn note_reachable(&self) {
        let state = &mut *self.state.lock();
        (state.is_reachable, state.early_holds) = (true, Vec::new());
    }

    /// Ready when the host should dial `peer`.
    pub fn poll_dial(&self, peer: u32, cx: &Context) -> Poll<()> {
        self.with_outlet(peer, |outlet| outlet.poll_dial(cx)).unwrap_or(Poll::Pending)
    }

    /// Drops the messages for which that dial was made.
    pub fn note_failed_dial(&self, peer: u32) {
        self.with_outlet(peer, Outlet::note_failed_dial);
    }

    /// The dial has succeeded.
    pub fn open_outlet(&self, peer: u32) {
        self.with_outlet(peer, Outlet::connect);
    }

    /// The parts of the next batch for the peer's [`Self::receive_at_inlet`].
    pub fn poll_outlet(&self, peer: u32, cx: &Context) -> Poll<Vec<Parcel>> {
        self.with_outlet(peer, |outlet| outlet.poll_batch(cx)).unwrap_or(Poll::Pending)
    }

    /// Takes in a batch from the peer's [`Self::poll_inlet`].
    pub fn receive_at_outlet(&self, peer: u32, batch: &[u8]) -> Result<(), BadBatch> {
        let mut state = self.state.lock();
        let max_bytes = state.max_bytes / state.outlets.len().max(1);
        let replaced = state.outlets.get_mut(&peer).ok_or(BadBatch)?.receive(batch, max_bytes);
        drop(state);
        replaced.map(drop)
    }

    /// The connection to `peer` has ended.
    pub fn close_outlet(&self, peer: u32) {
        self.with_outlet(peer, Outlet::disconnect);
    }

    fn with_outlet<T>(&self, peer: u32, visit: impl FnOnce(&mut Outlet) -> T) -> Option<T> {
        self.state.lock().outlets.get_mut(&peer).map(visit)
    }

    /// `peer` has connected. Its earlier connection delivers nothing more, or those messages would be out of order.
    pub fn open_inlet(&self, peer: u32) -> InletId {
        let state = &mut *self.state.lock();
        state.inlets.retain(|_, (other, _)| *other != peer || mutant::on("hear-a-replaced-link"));
        state.last_inlet.0 += 1;
        state.inlets.insert(state.last_inlet, (peer, Inlet::default()));
        state.last_inlet
    }

    /// The next batch for the peer's [`Self::receive_at_outlet`]. The peer answers each.
    pub fn poll_inlet(&self, id: InletId, cx: &Context) -> Poll<Vec<u8>> {
        let (inlets, channels) = (&mut self.state.lock().inlets, &*self.channels.read());
        inlets.get_mut(&id).map_or(Poll::Pending, |(_, inlet)| inlet.poll_batch(cx, channels))
    }

    /// Makes sure that there is a next batch.
    pub fn ping(&self, id: InletId) {
        self.state.lock().inlets.get_mut(&id).into_iter().for_each(|(_, inlet)| inlet.ping());
    }

    /// Consumes the first part of a batch from the peer's [`Self::poll_outlet`]. Takes holds as [`Self::publish`] does.
    pub fn receive_at_inlet(&self, id: InletId, batch: &mut &[u8], holds: &mut Holds) -> Result<(), BadBatch> {
        let (inlets, channels) = (&mut self.state.lock().inlets, &*self.channels.read());
        let ((_, inlet), mut work) = (inlets.get_mut(&id).ok_or(BadBatch)?, 0);
        while !batch.is_empty() && work < WORK_AT_ONCE {
            match record::take(batch)? {
                FromOutlet::Ask(slots) => inlet.begin_list(slots),
                FromOutlet::Message(message) => work += channels.deliver(message, None, holds),
                FromOutlet::Heard => inlet.note_heard()?,
            }
        }
        Ok(())
    }

    /// The connection has ended. Its peer sends every message until it has a new list, so nobody waits for it any longer.
    pub fn close_inlet(&self, id: InletId) {
        self.state.lock().inlets.remove(&id);
    }
}

impl State {
    fn concerned(&mut self, kind: Kind, name: &[u8]) -> impl Iterator<Item = &mut Inlet> {
        self.inlets.values_mut().map(|(_, inlet)| inlet).filter(move |inlet| inlet.is_concerned(kind, name))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn a_sharded_message_goes_to_the_holders_of_a_slot_that_this_node_has_just_lost() {
        let (broker, cx) = (Broker::default(), Context::from_waker(Waker::noop()));
        let (room, none) = (SlotSet::from_iter([slot(b"room")]), SlotSet::default());
        broker.limit_memory(1 << 20);
        for own in [&room, &none] {
            broker.set_peers(own.clone(), [(1, room.clone()), (2, none.clone())].into());
        }
        let message = Message { is_sharded: true, channel: b"room", payload: b"hello" };
        assert!(broker.publish(message, &mut || Waker::noop().clone()));
        assert_eq!([1, 2].map(|peer| broker.poll_dial(peer, &cx).is_ready()), [true, false]);
    }

    #[test]
    fn a_count_of_receivers_waits_for_no_delivery() {
        let (broker, (report, reported)) = (Broker::default(), channel());
        let message = Message { is_sharded: false, channel: b"news", payload: b"" };
        std::thread::scope(|scope| {
            broker.with_channels(|_| {
                scope.spawn(|| report.send(broker.count_receivers(message, &mut Work::default())));
                assert_eq!(reported.recv_timeout(Duration::from_secs(30)), Ok(Ok(0)));
            })
        });
    }
}
