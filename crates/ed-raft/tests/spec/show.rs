//! Formatting for a script's output.

use ed_raft::{Body, Ending, Fate, NodeId, Refusal, Replica, RoleName, Standing, Status, Time, Vote};

use crate::host::{Host, Packet, Process};

/// Hosts are called a, b, c and so on.
pub(crate) fn name(id: NodeId) -> char {
    char::from(b'a' + id.0 as u8)
}

pub(crate) fn values(values: impl IntoIterator<Item = impl AsRef<[u8]>>) -> String {
    let words: Vec<_> = values.into_iter().map(|value| String::from_utf8_lossy(value.as_ref()).into_owned()).collect();
    if words.is_empty() { "nothing".to_owned() } else { words.join(" ") }
}

pub(crate) fn fate(fate: Fate) -> &'static str {
    match fate {
        Fate::Durable => "durable",
        Fate::Lost(_) => "lost",
        Fate::Open => "open",
    }
}

pub(crate) fn status(Process { replica, .. }: &Process) -> String {
    let role = match replica.role() {
        RoleName::Follower => "follower",
        RoleName::PreCandidate => "pre-candidate",
        RoleName::Candidate => "candidate",
        RoleName::Leader => "leader",
    };
    let disk_state = match replica.status().disk_state().status {
        Status::Verified(_) if replica.status().is_verified() => "verified",
        Status::Verified(_) => "superseded",
        Status::Unverified => "unverified",
        Status::Empty => "empty",
        Status::Damaged => "damaged",
    };
    let alarm = if replica.status().suspects_data_loss() { ", suspects data loss" } else { "" };
    let conflict =
        replica.status().conflicts_with().map(|id| format!(", conflicts with {}", name(id))).unwrap_or_default();
    format!("{role} in term {}, {disk_state}{alarm}{conflict}", replica.term())
}

/// Whether the replica may shut down.
pub(crate) fn shutdown(replica: &Replica, now: Time) -> &'static str {
    match (replica.peers().is_quorum_leaving(now), replica.status().may_stop()) {
        (true, _) => "quorum leaving",
        (false, true) => "may stop",
        (false, false) => "needed",
    }
}

/// The applied values, and then the values in the uncommitted tail.
pub(crate) fn log(process: &Process) -> String {
    let tail = process.replica.image().entries;
    let applied = format!("applied {}", values(&process.committed));
    if tail.writes().next().is_none() { applied } else { format!("{applied}, tail {}", values(tail.writes())) }
}

pub(crate) fn disk(host: &Host) -> String {
    format!("stores {}", values(host.disk.snapshot.iter().map(|it| &it[..]).chain(host.disk.stored.entries.writes())))
}

/// Where the host would send a client.
pub(crate) fn redirection(host: &Host) -> String {
    let guess = host.process.as_ref().and_then(|process| process.replica.status().guess(host.clock));
    match guess.map_or(host.get(), Err) {
        Ok(_) => "serves".to_owned(),
        Err(Refusal::NotLeader(Some(leader))) => format!("sends clients to {}", name(leader)),
        Err(refusal) => refusal.to_string(),
    }
}

pub(crate) fn epochs(Process { replica, .. }: &Process) -> String {
    let epochs = replica.committed_meta().epochs().iter().map(|epoch| match epoch.ending {
        Some(Ending::Whole) => format!("{} whole", epoch.term),
        Some(Ending::Cut) => format!("{} cut", epoch.term),
        None => format!("{} current", epoch.term),
    });
    format!("epochs {}", epochs.collect::<Vec<_>>().join(", "))
}

/// The membership in force.
pub(crate) fn membership(Process { replica, .. }: &Process) -> String {
    let members = replica.membership().members().iter().map(|member| {
        let part = match member.vote {
            Vote::None => " (learner)",
            Vote::Whole => "",
            Vote::Shared => " (sharing)",
            Vote::Leaving => " (leaving)",
        };
        let standing = match member.standing {
            Standing::Good => "",
            Standing::Suspended => " (suspended)",
            Standing::WrittenOff => " (written off)",
        };
        format!("{}{part}{standing}{}", name(member.id), if member.is_trusted { " (trusted)" } else { "" })
    });
    let pending = if replica.membership() == replica.committed_meta().membership() { "" } else { ", uncommitted" };
    format!("membership {}{pending}", members.collect::<Vec<_>>().join(" "))
}

pub(crate) fn packet(packet: &Packet) -> String {
    let (from, to) = packet.link();
    let cargo = match packet {
        Packet::Snapshot { values: snapshot, .. } => format!("a snapshot of {}", values(snapshot)),
        Packet::Message(message) => match &message.body {
            Body::AppendEntries(append) => format!("an append of {}", values(append.entries.writes())),
            Body::VoteResponse { .. } => "a vote".to_owned(),
            Body::RequestVote(_) => "a vote request".to_owned(),
            _ => "a message".to_owned(),
        },
    };
    format!("{} to {}: {cargo}", name(from), name(to))
}
