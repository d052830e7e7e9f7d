//! A replica's part in its shard's role: which order it must log, whose writes it takes, and which history it shows.

use edkv_wire::ErrorReply;
use edkv_wire::standby::{Role, RoleId, RoleOrder};

/// In whose name a connection writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Writer(u64);

impl Writer {
    /// A connection that names no link.
    pub const CLIENT: Self = Self(0);
    /// A connection whose writes no shard takes.
    pub const BARRED: Self = Self(u64::MAX);
    /// What a stopped shard takes, and a copy of another cluster's. No connection has it.
    const NOBODY: Self = Self(u64::MAX - 1);

    /// A connection that names `link`.
    pub fn of_link(link: RoleId) -> Self {
        Self(link.0.get().min(Self::NOBODY.0 - 1))
    }
}

/// What every command reads of a [`Fence`]. It follows from the committed order.
#[derive(Clone, Copy, Default)]
pub(crate) struct InForce {
    /// The one writer whose writes, syncs and fates the shard takes.
    pub(crate) writer: Writer,
    /// See [`RoleOrder::history_mask`].
    pub(crate) history_mask: u64,
}

#[derive(Default)]
pub(crate) struct Fence {
    pub(crate) in_force: InForce,
    committed: Option<RoleOrder>,
    /// The order in the node's placement.
    wanted: Option<RoleOrder>,
    /// The term in which this replica last proposed an order, and that order's version.
    proposed: (u64, u64),
    /// Whether that placement names an earlier reign.
    pub(crate) has_ancestry: bool,
    /// The order that has made a primary of this copy, and its entry, if this process has applied that.
    pub(crate) opened_by: Option<(RoleOrder, ed_raft::Index)>,
}

impl Fence {
    /// Takes the placement's order. Returns whether that is news.
    pub(crate) fn want(&mut self, order: Option<RoleOrder>) -> bool {
        std::mem::replace(&mut self.wanted, order) != order
    }

    /// Puts the store's order in force. Call this whenever the store may have changed.
    #[inline]
    pub(crate) fn follow(&mut self, committed: Option<RoleOrder>) {
        if committed == self.committed {
            return;
        }
        let writer = committed.map_or(Writer::CLIENT, |order| match order.role {
            Role::Primary => Writer::CLIENT,
            Role::Stopped | Role::Ended | Role::COPYING | Role::RESTORING => Writer::NOBODY,
            Role::Following(_) => Writer::of_link(order.id),
        });
        let shown = committed.filter(|_| !mutant::on("show-one-history-in-every-role"));
        self.in_force = InForce { writer, history_mask: shown.map_or(0, |order| order.history_mask()) };
        self.committed = committed;
    }

    /// The order that the log lacks. A leader with an old placement must log nothing.
    #[inline]
    fn unlogged(&self) -> Option<RoleOrder> {
        let committed = RoleOrder::version_of(self.committed);
        self.wanted.filter(|it| it.version > committed || (it.version < committed && mutant::on("log-an-old-role")))
    }

    /// Whether the leader of `term` must serve nobody. A refounding may withdraw an order that it has already proposed.
    #[inline]
    pub(crate) fn pauses(&self, term: u64) -> bool {
        let is_pending = self.proposed.0 == term && self.proposed.1 > RoleOrder::version_of(self.committed);
        (is_pending || self.unlogged().is_some()) && !mutant::on("serve-before-the-role-commits")
    }

    /// The order that the leader of `term` has yet to propose.
    pub(crate) fn to_propose(&self, term: u64) -> Option<RoleOrder> {
        self.unlogged().filter(|order| (term, order.version) != self.proposed)
    }

    pub(crate) fn note_proposal(&mut self, term: u64, order: RoleOrder) {
        self.proposed = (term, order.version);
    }

    /// Whether the shard is a primary that may have taken over from another cluster. An old placement cannot rule that out.
    pub(crate) fn may_be_heir(&self) -> bool {
        let is_old = RoleOrder::version_of(self.wanted) < RoleOrder::version_of(self.committed);
        self.in_force.writer == Writer::CLIENT && (self.has_ancestry || is_old)
    }

    /// Whether the keys are a copy of another cluster's, or are about to be discarded for one.
    pub(crate) fn is_for_a_copy(&self) -> bool {
        [self.unlogged(), self.committed]
            .into_iter()
            .any(|order| Role::under(order).is_copy() || Role::under(order) == Role::Ended)
    }

    /// Whether the shard takes the writes, syncs and fates of `writer`.
    #[inline(always)]
    pub(crate) fn admits(&self, writer: Writer) -> bool {
        writer == self.in_force.writer
            || (mutant::on("primary-takes-any-link") && self.in_force.writer == Writer::CLIENT)
            || (mutant::on("standby-takes-clients") && writer == Writer::CLIENT)
    }

    /// The error for a `writer` that the shard does not [admit](Self::admits).
    #[cold]
    pub(crate) fn refusal(&self, writer: Writer) -> ErrorReply {
        ErrorReply::Other(
            match Role::under(self.committed) {
                _ if writer == Writer::BARRED => "READONLY this `edkv import` is too old; use the nodes' own release",
                Role::Stopped => {
                    "READONLY this shard is stopped, in a change of role or after a recovery; `edkv promote` opens it to \
                     clients, and `edkv follow` to an import"
                }
                Role::Ended => edkv_wire::TAKING_OVER,
                Role::COPYING => "READONLY this cluster is a standby of another, and takes no writes until `edkv promote`",
                Role::RESTORING => "READONLY this cluster is a standby of an archive, and takes no writes until `edkv promote`",
                Role::Following(_) if writer == Writer::CLIENT => {
                    "READONLY this cluster is a standby, and only its import may write until `edkv promote`"
                }
                Role::Following(_) => "READONLY this standby has another link than the one that this connection names",
                Role::Primary => "READONLY this cluster has been promoted, so its import may no longer write",
            }
            .into(),
        )
    }
}
