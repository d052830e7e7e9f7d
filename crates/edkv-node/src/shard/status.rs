//! A replica's account of itself, for operators.

use ed_raft::{Ending, NodeId, Refusal, RoleName, Status};
use edkv_wire::status::{ReplicaStatus, Role};

use super::{Now, Shard};

impl Shard {
    /// Its state, and what is wrong if anything is. `name_of` gives a node's id.
    pub fn status(&self, now: Now, name_of: impl Fn(NodeId) -> Option<String>) -> ReplicaStatus {
        let (replica, ledger) = (&self.replica, self.replica.ledger());
        let tail = replica.tail(now.time).unwrap_or_default();
        ReplicaStatus {
            shard: self.number,
            role: match replica.role() {
                RoleName::Follower => Role::Follower,
                RoleName::PreCandidate | RoleName::Candidate => Role::Candidate,
                RoleName::Leader => Role::Leader,
            },
            term: replica.term().0,
            epoch: ledger.last().term.0,
            leader: replica.leader().and_then(name_of),
            serving: self.serving(now).is_ok(),
            proved: replica.is_proved(),
            last_index: replica.last().index.0,
            commit_index: ledger.last().index.0,
            keys: self.store.len() as u64,
            window_entries: tail.entries,
            window_bytes: tail.bytes,
            window_age_ms: tail.age.as_millis() as u64,
            cuts: ledger.epochs().iter().filter(|epoch| epoch.ending == Some(Ending::Cut)).count() as u64,
            problem: self.problem(now).map(str::to_owned),
        }
    }

    fn problem(&self, now: Now) -> Option<&'static str> {
        let replica = &self.replica;
        Some(match self.serving(now) {
            _ if replica.suspects_data_loss() => {
                "half or more of its replicas have lost their disks, so synced data may be gone and it will not serve; \
                 put one of those disks back if you can"
            }
            Ok(_) if replica.has_room(now.time) => return None,
            Ok(_) | Err(Refusal::WindowFull) => {
                "its window is full, so writes are refused: a majority of its replicas, or this node's disk, is slow"
            }
            Err(Refusal::NoLease) => "its leader hears from no majority; check the other replicas and the network",
            Err(Refusal::Settling) => "its new leader is waiting for a majority to flush; this should pass at once",
            Err(Refusal::HandingOver) => "its leader is handing over; this should pass at once",
            Err(Refusal::NotLeader(None)) if replica.is_proved() => {
                "it has no leader; an election needs a majority of proved replicas, or every replica: \
                 start or reconnect the missing nodes"
            }
            Err(Refusal::NotLeader(None)) => {
                "it has no leader, and nothing shows that this replica's disk is current, so its vote counts only if \
                 every replica agrees: start or reconnect the missing nodes"
            }
            Err(Refusal::NotLeader(Some(_))) => match replica.standing().status {
                Status::Proved(_) if replica.is_ready(now.time) => return None,
                Status::Empty | Status::Damaged => {
                    "this replica is being rebuilt from its leader; stop no other node yet"
                }
                Status::Proved(_) | Status::Unproved => "this replica is catching up; stop no other node yet",
            },
        })
    }
}
