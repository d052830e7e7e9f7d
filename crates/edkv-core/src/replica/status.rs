//! A replica's status, for operators.

use ed_raft::{Ending, HistoryId, Member, NodeId, Refusal, RoleName, Standing, Status, Tail, Window};
use edkv_store::DurableRule;
use edkv_wire::status::{LifeStatus, ReplicaStatus, Role};

use super::Life;
use super::gate::{Closed, Gate};
use super::leading::Leading;
use super::moving::Moving;

/// What a status is made from, at one moment.
pub(super) struct Inspection<'a> {
    pub(super) shard: u32,
    pub(super) gate: Gate<'a>,
    pub(super) moving: &'a Moving,
    pub(super) leading: Option<&'a Leading>,
    /// The rule for durable keys in this node's placement.
    pub(super) wanted_rule: &'a DurableRule,
    pub(super) life: Life,
    pub(super) serving: Result<(), Refusal>,
    pub(super) is_ready: bool,
    pub(super) has_moved_away: bool,
    pub(super) lacks_room_for_snapshot: bool,
    pub(super) fenced_for: Option<HistoryId>,
    pub(super) backpressure: u64,
    pub(super) throttled: u64,
}

impl Inspection<'_> {
    /// See [`Shard::status`](super::Shard::status).
    pub(super) fn status(&self, name_of: impl Fn(NodeId) -> Option<String>) -> ReplicaStatus {
        let Gate { now, replica, store, .. } = self.gate;
        let committed_meta = replica.committed_meta();
        let tail = replica.tail(now).unwrap_or_default();
        let lag_of = |member: &Member| replica.peers().lag(member.id).and_then(|lag| Some((name_of(member.id)?, lag)));
        // A voter counts towards the quorum even if the placement has forgotten it.
        let name_or_number = |member: &Member| name_of(member.id).unwrap_or_else(|| format!("#{}", member.id.0));
        let set_aside = replica.membership().voters().filter(|voter| voter.standing != Standing::Good);
        let rule = store.durable_rule();
        ReplicaStatus {
            shard: self.shard,
            role: match replica.role() {
                RoleName::Follower => Role::Follower,
                RoleName::PreCandidate | RoleName::Candidate => Role::Candidate,
                RoleName::Leader => Role::Leader,
            },
            term: replica.term().0,
            epoch: committed_meta.epoch().0,
            leader: replica.status().possible_leader(now).and_then(&name_of),
            serving: self.serving.is_ok(),
            verified: replica.status().is_verified(),
            has_lost_data: replica.status().disk_state().status.has_lost_data(),
            voters: replica.membership().voters().map(name_or_number).collect(),
            sharers: replica.membership().sharers().map(name_or_number).collect(),
            leaver: replica.membership().leaver().map(name_or_number),
            set_aside: set_aside.clone().map(name_or_number).collect(),
            trusted: replica.committed_meta().membership().trusted().map(name_or_number).collect(),
            written_off: set_aside.filter(|voter| voter.standing == Standing::WrittenOff).map(name_or_number).collect(),
            below_floor: replica
                .status()
                .is_below_floor()
                .then(|| self.moving.holders().filter_map(&name_of).collect()),
            history: committed_meta.history().map(|history| format!("{:016x}", history.0)),
            is_recovered: committed_meta.seeded_in().is_some(),
            life: match self.life {
                Life::Active => LifeStatus::Active,
                Life::Closed => LifeStatus::Closed,
                Life::Replaced => LifeStatus::Replaced,
                Life::AwaitsPlacement | Life::AwaitsId | Life::Deleted | Life::Unreadable(_) => LifeStatus::Waiting,
            },
            fenced_for: self.fenced_for.map(|history| format!("{:016x}", history.0)),
            logged_rules: None,
            durable_keys_version: if rule == self.wanted_rule { rule.version } else { 0 },
            role_order: store.role(),
            last_term: replica.last().term.0,
            last_index: replica.last().index.0,
            commit_index: committed_meta.last().index.0,
            keys: store.len() as u64,
            hides_keys: false,
            copy: None,
            standby: None,
            window_entries: tail.entries,
            memory_bytes: store.memory() as u64,
            window_bytes: tail.bytes,
            window_age_ms: tail.age.as_millis() as u64,
            window_percent: percent_of(replica.config().window, tail),
            backpressure: self.backpressure,
            throttled: self.throttled,
            flow_limit_bytes: self.leading.and_then(|it| it.throttle.limit()).unwrap_or(0),
            queue_micros: self.leading.map_or(0, |it| it.sender.queue().as_micros() as u64),
            lags: replica.membership().members().iter().filter_map(lag_of).collect(),
            is_home: replica.config().preferred,
            suspects_data_loss: replica.status().suspects_data_loss(),
            cuts: committed_meta.epochs().iter().filter(|epoch| epoch.ending == Some(Ending::Cut)).count() as u64,
            lacks_slots: false,
            is_asleep: replica.status().is_asleep(),
            death_notices_used: replica.status().death_notices_used(),
            problem: self.problem().map(str::to_owned),
        }
    }

    fn problem(&self) -> Option<&'static str> {
        if let Some(problem) = self.life.problem() {
            return Some(problem);
        }
        let replica = self.gate.replica;
        let room = self.gate.room();
        Some(match self.serving {
            _ if replica.status().conflicts_with().is_some() => {
                "a leader's log contradicts what this replica has committed, so it refuses that leader: old disks have \
                 come back, and synced data may be only here; copy this node's data directory before wiping it"
            }
            _ if self.lacks_room_for_snapshot => {
                "this replica needs a snapshot, and waits for the memory to hold it; if this lasts, raise max_memory, \
                 delete keys, or move shards off the node"
            }
            _ if replica.status().suspects_data_loss() => {
                "half or more of its replicas have lost their disks, so synced data may be gone and it will not serve"
            }
            Ok(()) if room.is_ok() => return None,
            Ok(()) if room == Err(Closed::Disk) => {
                "its writes wait, as when its window is full: a replica's disk must first free some space"
            }
            Ok(()) | Err(Refusal::WindowFull) => {
                "its window is full, so writes are refused: a majority of its replicas, or this node's disk, is slow"
            }
            Err(Refusal::NoLease) => "its leader hears from no majority; check the other replicas and the network",
            Err(Refusal::Campaigning) => "it is electing a leader; this should pass at once",
            Err(Refusal::Settling) => "its new leader is waiting for a majority to flush; this should pass at once",
            Err(Refusal::HandingOver) => "its leader is handing over; this should pass at once",
            // A removed member is not notified, so having no leader is normal here.
            Err(Refusal::NotLeader(None)) if self.has_moved_away => return None,
            Err(Refusal::NotLeader(None)) if replica.last().index.0 == 0 => {
                "it has no leader, and this replica is empty, so it must be filled from another: \
                 start or reconnect the missing nodes"
            }
            Err(Refusal::NotLeader(None)) if replica.status().is_below_floor() => {
                "it has no leader, and this replica has missed a move, so it must be filled from another: \
                 start or reconnect the missing nodes"
            }
            Err(Refusal::NotLeader(None)) if replica.membership().voters().any(|it| it.standing != Standing::Good) => {
                "it has no leader, and a replica that was long absent counts only after the others have taken it back: \
                 start or reconnect the missing nodes"
            }
            Err(Refusal::NotLeader(None)) if replica.status().is_verified() => {
                "it has no leader; an election needs a majority of verified replicas, or every replica: \
                 start or reconnect the missing nodes"
            }
            Err(Refusal::NotLeader(None)) => {
                "it has no leader, and nothing shows that this replica's disk is current, so its vote counts only if \
                 every replica agrees: start or reconnect the missing nodes"
            }
            Err(Refusal::NotLeader(Some(_))) => match replica.status().disk_state().status {
                Status::Verified(_) if self.is_ready => return None,
                // A follower that is left behind is offered no snapshot.
                _ if self.gate.lacks_memory_to_catch_up() => {
                    "this replica lacks the memory to catch up, so stop no other node yet; if this lasts, \
                     raise max_memory, delete keys, or move shards off the node"
                }
                Status::Empty | Status::Damaged => {
                    "this replica is being rebuilt from its leader; stop no other node yet"
                }
                Status::Verified(_) | Status::Unverified => "this replica is catching up; stop no other node yet",
            },
        })
    }
}

fn percent_of(window: Window, tail: Tail) -> u64 {
    let ages = (tail.age.as_micros() as u64, window.age.as_micros() as u64);
    let parts = [ages, (tail.entries, window.entries), (tail.bytes, window.bytes)];
    parts.into_iter().map(|(used, bound)| used.saturating_mul(100) / bound.max(1)).fold(0, u64::max)
}
