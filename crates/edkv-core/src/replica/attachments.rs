//! A replica's part in its node's [leases](crate::leases): the tickets that it has offered as leader, or accepted as
//! follower.
//!
//! The nodes' heartbeats reach a replica only when it is next used. It then takes the latest exchange as a lease probe
//! and its response, with the reports that those would have carried.

use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Contact, Header, Incarnation, Index, NodeId, Replica, Term, Time};

use super::PeerMessage;
use super::clock::{Clock, ClockReport};
use super::leading::Leading;
use super::reports::{Report, Reports};
use crate::leases::{Leases, Offer, Ticket, View};

/// On a node with few replicas, a leader offers tickets after this many leases without a write. A shorter pause may be an
/// outage, which more packets would prolong.
const LEASES_IDLE: u32 = 10;
/// It gives them up once it has not slept for this many.
const LEASES_AWAKE: u32 = 5;

#[derive(Default)]
pub(super) struct Attachments {
    /// The node's leases and the shard's number. Without them, the replica keeps its lease by itself.
    node: Option<(Arc<Leases>, u32)>,
    /// The term in which `followers` were offered their tickets.
    leading: Option<Term>,
    followers: Vec<Follower>,
    /// The end of the leader's log, and when that was first seen.
    written: (Index, Time),
    /// When the leader last slept, or had long had no write.
    idle_at: Option<Time>,
    /// Set exactly while the protocol's replica is attached.
    leader: Option<Box<Leader>>,
    /// The turn that this replica has booked to ask for votes.
    retry_at: Option<Time>,
}

struct Follower {
    ticket: Ticket,
    id: NodeId,
    offer: Option<Offer>,
    lease: Duration,
    /// The incarnation that has accepted, and its latest report of its clocks.
    accepted: Option<(Incarnation, ClockReport)>,
    seen: Seen,
}

struct Leader {
    ticket: Ticket,
    id: NodeId,
    offer: Offer,
    /// Whether the leader's last message still had the offer.
    is_offering: bool,
    clock: ClockReport,
    seen: Seen,
}

/// What a ticket last showed.
#[derive(Clone, Copy, Default)]
struct Seen {
    exchanged_at: Option<Time>,
    has_ended: bool,
    is_silent: bool,
}

/// Keeps a leader's lease without the shard. See [`Shard::lease_keeper`](super::Shard::lease_keeper).
pub struct LeaseKeeper {
    keeper: ed_raft::LeaseKeeper,
    next_turn: Option<Time>,
    node: Option<(Arc<Leases>, u32)>,
}

impl LeaseKeeper {
    /// Whether the leader still waits for its turn. Until then its node's grants keep the lease, and it needs no probes.
    pub fn is_before_turn(&self, now: Time) -> bool {
        Some(now) < self.next_turn
    }

    /// The probes to send now. A leader whose lock stays held for ten leases loses them, and its node's grants too.
    pub fn probes(&mut self, now: Time) -> Vec<(NodeId, PeerMessage)> {
        if let (true, Some((leases, shard))) = (self.keeper.gives_up(now), &self.node) {
            leases.abandon(*shard);
        }
        self.keeper.probes(now).map(|message| (message.to, PeerMessage::Raft(message, None))).collect()
    }
}

impl Seen {
    /// Reads `ticket`. Returns its exchange, if that is new.
    fn update(&mut self, ticket: &mut Ticket) -> Option<Arc<crate::leases::Exchange>> {
        let View { exchange, has_ended, is_silent } = ticket.read();
        let exchange = exchange.filter(|it| Some(it.at.time) > self.exchanged_at);
        *self =
            Self { exchanged_at: exchange.as_ref().map(|it| it.at.time).or(self.exchanged_at), has_ended, is_silent };
        exchange
    }
}

impl Follower {
    fn contact(&self) -> Contact {
        match self.accepted {
            _ if self.seen.has_ended => Contact::Direct,
            _ if self.seen.is_silent => Contact::Silent,
            Some((incarnation, _)) => Contact::Attached(incarnation),
            None => Contact::Direct,
        }
    }
}

impl Attachments {
    pub(super) fn share(&mut self, leases: Arc<Leases>, shard: u32) {
        self.node = Some((leases, shard));
    }

    pub(super) fn prefetch_heap(&self) {
        ed_raft::prefetch(&self.followers[..]);
        self.leader.as_deref().into_iter().for_each(ed_raft::prefetch);
    }

    pub(super) fn prefetch_tickets(&self) {
        self.followers.iter().for_each(|it| it.ticket.prefetch());
        self.leader.iter().for_each(|it| it.ticket.prefetch());
    }

    /// Whether [`Self::catch_up`] has anything to do.
    #[inline]
    pub(super) fn has_news(&self) -> bool {
        self.followers.iter().any(|it| it.ticket.has_news())
            || self.leader.as_ref().is_some_and(|it| it.ticket.has_news())
    }

    /// Gives the replica's parts what the nodes have exchanged since the last call.
    pub(super) fn catch_up(
        &mut self,
        replica: &mut Replica,
        clock: &mut Clock,
        reports: &mut Reports,
        mut leading: Option<&mut Leading>,
    ) {
        if let Some(leader) = &mut self.leader
            && let Some(exchange) = leader.seen.update(&mut leader.ticket)
            && !mutant::on("forget-the-nodes-grants")
        {
            replica.shared_lease().renew_attachment(exchange.at.time, exchange.theirs.time);
            clock.hear_node(replica, leader.id, leader.clock, &exchange);
        }
        for follower in self.followers.iter_mut().filter(|it| it.ticket.has_news()) {
            if let Some(exchange) = follower.seen.update(&mut follower.ticket)
                && let Some(((incarnation, report), sent)) = follower.accepted.zip(exchange.echo)
            {
                replica.shared_lease().note_grant(exchange.at.time, (follower.id, incarnation), sent, follower.lease);
                clock.hear_node(replica, follower.id, report, &exchange);
                let has_limits = self.node.as_ref().is_some_and(|(_, shard)| *shard != edkv_wire::META_GROUP);
                reports.hear_node(exchange.at.time, replica, follower.id, exchange.shortage, has_limits);
                if let Some(leading) = &mut leading {
                    leading.sender.note_contact(follower.id, exchange.unbroken_since..sent, follower.lease);
                }
            }
            replica.shared_lease().set_contact(follower.id, follower.contact());
        }
    }

    /// Ends the tickets that no longer fit the replica's role, and makes a leader's offers. Call this after every step
    /// of the protocol. `may_follow` is whether the shard could do without a follower's timers.
    pub(super) fn review(&mut self, now: Time, replica: &mut Replica, may_follow: impl FnOnce() -> bool) {
        if self
            .leader
            .as_ref()
            .is_some_and(|it| it.seen.has_ended || !replica.shared_lease().may_stay_attached(now) || !may_follow())
        {
            self.detach(replica);
        }
        if std::mem::replace(&mut self.leading, replica.leading()) != self.leading {
            (self.followers, self.written, self.idle_at) = Default::default();
        }
        let Some((leases, shard)) = self.node.as_ref().filter(|_| self.leading.is_some()) else { return };
        let (last, lease) = (replica.last().index, replica.config().lease);
        if last != self.written.0 {
            self.written = (last, now);
        }
        if replica.status().is_asleep()
            || (now - self.written.1 >= lease * LEASES_IDLE && replica.log().is_all_committed())
        {
            self.idle_at = Some(now);
        }
        if !leases.covers_busy_shards() && self.idle_at.is_none_or(|at| now - at > lease * LEASES_AWAKE) {
            return self.followers.drain(..).for_each(|it| replica.shared_lease().set_contact(it.id, Contact::Direct));
        }
        let membership = replica.membership();
        self.followers.retain(|it| !it.seen.has_ended && it.lease == lease && membership.member(it.id).is_some());
        if self.followers.len() + 1 < membership.members().len() {
            let has_ticket = |id| id == replica.id() || self.followers.iter().any(|it| it.id == id);
            for id in Vec::from_iter(membership.members().iter().map(|it| it.id).filter(|&id| !has_ticket(id))) {
                let ((mut ticket, offer), mut seen) = (leases.offer(*shard, id, lease), Seen::default());
                seen.update(&mut ticket);
                let follower = Follower { ticket, id, offer, lease, accepted: None, seen };
                replica.shared_lease().set_contact(id, follower.contact());
                self.followers.push(follower);
            }
        }
    }

    /// Has a replica with no leader wait for its turn to campaign. Call this before a tick.
    pub(super) fn pace_campaign(&mut self, now: Time, replica: &mut Replica) {
        let needs_turn = replica.status().is_retry_due(now) && !replica.status().is_retry_held(now);
        if let Some((leases, _)) = self.node.as_ref().filter(|_| needs_turn) {
            let turn = self.retry_at.take().unwrap_or_else(|| leases.book_retry(now));
            if turn > now {
                self.retry_at = Some(turn);
                replica.hints().put_off_retry(turn);
            }
        }
    }

    /// Ends every ticket, because the replica is about to be replaced or deleted.
    pub(super) fn end(&mut self, replica: &mut Replica) {
        self.detach(replica);
        (self.leading, self.followers) = (None, Vec::new());
    }

    fn detach(&mut self, replica: &mut Replica) {
        if let Some(leader) = self.leader.take() {
            replica.shared_lease().detach(leader.ticket.end().filter(|_| !mutant::on("forget-the-nodes-grants")));
        }
    }

    /// Takes an offer or an acceptance from a message's report, after the protocol has handled the message.
    pub(super) fn hear(&mut self, now: Time, replica: &mut Replica, sender: Header, report: &Report, may_follow: bool) {
        if sender.term != replica.term() {
            return;
        }
        if let Some(follower) = self.followers.iter_mut().find(|it| it.id == sender.from && replica.leading().is_some())
        {
            match &mut follower.accepted {
                Some((_, known)) if report.clock.answers_later_than(known) => *known = report.clock,
                None if report.offer.is_some() && report.offer == follower.offer => {
                    follower.accepted = Some((sender.disk_state.incarnation, report.clock));
                }
                _ => {}
            }
            // The protocol forgets a follower's contact if another incarnation answers.
            return replica.shared_lease().set_contact(follower.id, follower.contact());
        }
        if let Some(leader) = self.leader.as_mut().filter(|it| it.id == sender.from) {
            leader.is_offering = report.offer == Some(leader.offer);
            leader.clock = report.clock;
            if leader.is_offering {
                return;
            }
        }
        if let Some(((leases, shard), offer)) = self.node.as_ref().zip(report.offer)
            && may_follow
            && replica.shared_lease().may_attach(now, sender, offer.lease)
            && let Some(ticket) = leases.accept(*shard, sender.from, offer)
        {
            self.detach(replica);
            replica.shared_lease().attach(offer.lease);
            let seen = Seen { is_silent: true, ..Seen::default() };
            self.leader =
                Some(Box::new(Leader { ticket, id: sender.from, offer, is_offering: true, clock: report.clock, seen }));
        }
    }

    /// The offer or the acceptance for a message to `member`.
    #[inline]
    pub(super) fn offer_for(&self, member: NodeId) -> Option<Offer> {
        match &self.leader {
            Some(leader) => (leader.is_offering && leader.id == member).then_some(leader.offer),
            None => self.followers.iter().find(|it| it.id == member && it.accepted.is_none())?.offer,
        }
    }

    /// Whether this is a follower that needs no timer, because its node will have it polled if its leader's falls silent.
    pub(super) fn is_watched_over(&self) -> bool {
        self.leader.as_ref().is_some_and(|it| !it.seen.is_silent && !it.seen.has_ended)
    }

    /// On a leader, whether the node of follower `id` is silent.
    pub(super) fn is_silent(&self, id: NodeId) -> bool {
        self.followers.iter().any(|it| it.id == id && it.contact() == Contact::Silent)
    }

    pub(super) fn keeper(&self, keeper: ed_raft::LeaseKeeper, next_turn: Option<Time>) -> LeaseKeeper {
        LeaseKeeper { keeper, next_turn, node: self.node.clone() }
    }
}
