//! Short forms for traces. An entry is written `term.index`, and an incarnation as its last four hex digits.

use std::fmt::{Display, Formatter, Result};

use ed_raft::{
    Body, DiskState, Membership, Message, Outcome, Payload, Position, Receipt, Release, Replica, Status, Vote,
};

use crate::model::{Reply, Request};

pub(crate) struct Traced<'a, T>(pub(crate) &'a T);

impl Display for Traced<'_, Position> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        write!(f, "{}.{}", self.0.term, self.0.index)
    }
}

impl Display for Traced<'_, Receipt> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        write!(f, "receipt {}.{}", self.0.epoch, self.0.index)
    }
}

impl Display for Traced<'_, DiskState> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        write!(f, "#{:04x} ", self.0.incarnation.0 as u16)?;
        match self.0.status {
            Status::Verified(index) => write!(f, "verified at {index}"),
            Status::Unverified => f.write_str("unverified"),
            Status::Empty => f.write_str("empty"),
            Status::Damaged => f.write_str("damaged"),
        }
    }
}

impl Display for Traced<'_, Membership> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        self.0.members().iter().try_for_each(|member| {
            let part = match member.vote {
                Vote::None => "(learner)",
                Vote::Whole => "",
                Vote::Shared => "(sharing)",
                Vote::Leaving => "(leaving)",
            };
            write!(f, " n{}{part}", member.id)?;
            if member.standing != ed_raft::Standing::Good {
                write!(f, "({:?})", member.standing)?;
            }
            member.admission.map_or(Ok(()), |it| write!(f, "#{:04x}@{}", it.incarnation.0 as u16, it.index))
        })
    }
}

impl Display for Traced<'_, Replica> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let replica = self.0;
        write!(f, "{:?} in term {}, {}, ", replica.role(), replica.term(), Traced(&replica.status().disk_state()))?;
        write!(f, "log to {}, committed to {}, ", Traced(&replica.last()), Traced(&replica.committed_meta().last()))?;
        write!(f, "membership{}", Traced(replica.membership()))
    }
}

impl Display for Traced<'_, Message> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Message { header, body, .. } = self.0;
        let pre = |pre: bool| if pre { "pre-vote" } else { "vote" };
        write!(f, "(term {}, {}) ", header.term, Traced(&header.disk_state))?;
        match body {
            Body::AppendEntries(append) => {
                write!(
                    f,
                    "round {}, commit {}, after {}:",
                    append.round_id.round,
                    append.commit,
                    Traced(&append.previous)
                )?;
                append.entries.runs().iter().try_for_each(|run| match &run.payload {
                    Payload::Data(data) => data.iter().try_for_each(|_| f.write_str(" put")),
                    Payload::Settle { previous } => write!(f, " settle({previous:?})"),
                    Payload::Membership(_) => f.write_str(" membership"),
                })
            }
            Body::AppendResponse(answer) => match answer.outcome {
                Outcome::Present => write!(f, "to round {}: present", answer.round_id.round),
                Outcome::Matched { held, flushed } => {
                    write!(f, "to round {}: holds {held}, flushed {flushed}", answer.round_id.round)
                }
                Outcome::Missing(last) => write!(f, "to round {}: try after {}", answer.round_id.round, Traced(&last)),
            },
            Body::RequestVote(request) => write!(f, "asks a {}, log to {}", pre(request.pre), Traced(&request.last)),
            Body::VoteResponse { pre: is_pre, .. } => write!(f, "gives a {}", pre(*is_pre)),
            Body::Release { release: Release(last), successor, .. } => {
                write!(f, "released at {} to {successor:?}", Traced(last))
            }
            Body::EarlyVote { .. } => f.write_str("votes early, for the next term"),
            Body::ShutdownAck => f.write_str("shutdown ack"),
            Body::Draining { progress } => write!(f, "draining, at {progress}"),
            Body::Stalled(_) | Body::StallReport(_) | Body::Receiving(_) | Body::Congested | Body::EchoAck(_) => {
                write!(f, "{body:?}")
            }
            Body::Echo { entries, .. } => write!(f, "echoes {} entries", entries.count()),
            Body::ChallengeMet | Body::LinkTestAck { .. } => write!(f, "{body:?}"),
            Body::LinkTest { .. } => f.write_str("tests the link"),
            Body::StaleTerm => f.write_str("stale term"),
            Body::LeaseProbe(round_id) => write!(f, "round {}: lease probe", round_id.round),
        }
    }
}

impl Display for Traced<'_, Request> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        match self.0 {
            Request::Run(steps) => write!(f, "{steps:?}"),
            Request::Sync(None) => f.write_str("sync of everything"),
            Request::Sync(Some(receipt)) => write!(f, "sync from {}", Traced(receipt)),
            Request::Fate(receipt) => write!(f, "fate of {}", Traced(receipt)),
        }
    }
}

impl Display for Traced<'_, Reply> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        match self.0 {
            Reply::Ran(results, receipt) => write!(f, "{results:?}, {}", Traced(receipt)),
            Reply::Synced(receipt) => write!(f, "synced, {}", Traced(receipt)),
            Reply::Lost(cut) => write!(f, "lost after {}.{}", cut.epoch, cut.last),
            Reply::Durable => f.write_str("durable"),
            Reply::NeverIssued => f.write_str("never issued"),
        }
    }
}
