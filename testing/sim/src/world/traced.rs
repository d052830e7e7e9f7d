//! Short forms for traces. An entry is written `term.index`, and an incarnation as its last four hex digits.

use std::fmt::{Display, Formatter, Result};

use ed_raft::{Body, Message, Outcome, Payload, Position, Receipt, Release, Replica, Roster, Standing, Status};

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

impl Display for Traced<'_, Standing> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        write!(f, "#{:04x} ", self.0.incarnation.0 as u16)?;
        match self.0.status {
            Status::Proved(index) => write!(f, "proved at {index}"),
            Status::Unproved => f.write_str("unproved"),
            Status::Empty => f.write_str("empty"),
            Status::Damaged => f.write_str("damaged"),
        }
    }
}

impl Display for Traced<'_, Roster> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        self.0.members().iter().try_for_each(|member| {
            write!(f, " n{}{}", member.id, if member.voter { "" } else { "(learner)" })?;
            member.admission.map_or(Ok(()), |it| write!(f, "#{:04x}@{}", it.incarnation.0 as u16, it.index))
        })
    }
}

impl Display for Traced<'_, Replica> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let replica = self.0;
        write!(f, "{:?} in term {}, {}, ", replica.role(), replica.term(), Traced(&replica.standing()))?;
        write!(f, "log to {}, committed to {}, ", Traced(&replica.last()), Traced(&replica.ledger().last()))?;
        write!(f, "roster{}", Traced(replica.roster()))
    }
}

impl Display for Traced<'_, Message> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Message { header, body, .. } = self.0;
        let pre = |pre: bool| if pre { "pre-vote" } else { "vote" };
        write!(f, "(term {}, {}) ", header.term, Traced(&header.standing))?;
        match body {
            Body::Append(append) => {
                write!(
                    f,
                    "round {}, commit {}, after {}:",
                    append.stamp.round,
                    append.commit,
                    Traced(&append.previous)
                )?;
                append.entries.iter().try_for_each(|entry| match &entry.payload {
                    Payload::Data(_) => f.write_str(" put"),
                    Payload::Settle { previous } => write!(f, " settle({previous:?})"),
                    Payload::Roster(_) => f.write_str(" roster"),
                })
            }
            Body::Answer(answer) => match answer.outcome {
                Outcome::Present => write!(f, "to round {}: present", answer.stamp.round),
                Outcome::Matched { held, flushed } => {
                    write!(f, "to round {}: holds {held}, flushed {flushed}", answer.stamp.round)
                }
                Outcome::Missing(last) => write!(f, "to round {}: try after {}", answer.stamp.round, Traced(&last)),
            },
            Body::Canvass(canvass) => write!(f, "asks a {}, log to {}", pre(canvass.pre), Traced(&canvass.last)),
            Body::Vote { pre: is_pre, .. } => write!(f, "gives a {}", pre(*is_pre)),
            Body::Release { release: Release(last), successor } => {
                write!(f, "released at {} to {successor:?}", Traced(last))
            }
            Body::EarlyVote { .. } => f.write_str("votes early, for the next term"),
            Body::Farewell => f.write_str("farewell"),
            Body::Draining { progress } => write!(f, "draining, at {progress}"),
            Body::Stalled | Body::StallReport(_) | Body::Probe(_) | Body::ProbeAck(_) => write!(f, "{body:?}"),
            Body::Outdated => f.write_str("outdated"),
            Body::Pulse(stamp) => write!(f, "round {}: pulse", stamp.round),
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
