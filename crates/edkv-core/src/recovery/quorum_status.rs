//! Whether a group can go on without an operator, judging by what its replicas say. `edkv status` advises a recovery
//! for just the groups that `edkv recover` would accept.

use std::collections::BTreeSet;

use edkv_wire::status::ReplicaStatus;

/// How a group stands, from best to worst.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum QuorumStatus {
    /// It has a leader.
    Led,
    /// The replicas that answered make a quorum.
    Electing,
    /// It has a leader, but the replicas that answered make no quorum. Unless others answer it, the leader will step down.
    Lapsing,
    /// A recovery has begun, and has neither finished nor been cancelled.
    Recovering,
    /// The replicas that answered make no quorum. These voters are missing.
    Waiting(Vec<String>),
    /// Half or more of its disks are known to have lost data.
    DisksLost,
    /// No replica that answered holds anything.
    NoCopy,
}

impl QuorumStatus {
    /// `replicas` are those of one group that answered, each with its node's id.
    pub fn of(replicas: &[(&str, &ReplicaStatus)]) -> Self {
        let histories: BTreeSet<_> = replicas.iter().filter_map(|(_, replica)| replica.history.as_ref()).collect();
        let usable = || replicas.iter().copied().filter(|(_, replica)| !is_pending(replica));
        let of_history = |history| {
            let holders = usable().filter(|(_, replica)| replica.history.as_ref() == Some(history));
            let (_, best) = holders.max_by_key(|(_, replica)| recency(replica))?;
            let members = usable().filter(|(_, replica)| replica.history.as_ref().is_none_or(|it| it == history));
            Some(Self::of_voters(best, members.filter(|(id, _)| best.voters.iter().any(|it| it == id)).collect()))
        };
        let pending = replicas.iter().any(|(_, replica)| is_pending(replica)).then_some(Self::Recovering);
        histories.into_iter().filter_map(of_history).chain(pending).min().unwrap_or(Self::NoCopy)
    }

    /// Whether it will not serve until nodes come back or an operator recovers it.
    pub fn is_stuck(&self) -> bool {
        *self > Self::Lapsing
    }

    fn of_voters(best: &ReplicaStatus, voters: Vec<(&str, &ReplicaStatus)>) -> Self {
        let count = |is: fn(&ReplicaStatus) -> bool| voters.iter().filter(|(_, voter)| is(voter)).count();
        let mut missing = best.voters.clone();
        missing.retain(|id| voters.iter().all(|(voter, _)| voter != id));
        let is_quorum = 2 * count(|it| it.verified) > best.voters.len() || missing.is_empty();
        if count(|it| it.serving) > 0 {
            Self::Led
        } else if 2 * count(|it| it.has_lost_data) >= best.voters.len() || count(|it| it.suspects_data_loss) > 0 {
            Self::DisksLost
        } else if count(|it| it.leader.is_some()) > 0 {
            if is_quorum { Self::Led } else { Self::Lapsing }
        } else if is_quorum {
            Self::Electing
        } else {
            Self::Waiting(missing)
        }
    }
}

/// Whether a recovery that has not finished has reached this replica.
pub fn is_pending(replica: &ReplicaStatus) -> bool {
    replica.fenced || replica.recovering
}

/// Orders replicas by how far their logs go, as an election does. That holds across histories too, since each begins in
/// a later term than its source had seen. A history that has never served has gone no further than its beginning.
pub(super) fn recency(replica: &ReplicaStatus) -> (u64, u64) {
    match replica.recovery_generation {
        Some(generation) if replica.recovering => (generation, 0),
        _ => (replica.last_term, replica.last_index),
    }
}
