//! The commands on keys and on the connection. Each file has a family: its `rows`, and a plain function for each.
//!
//! A command that reads or writes one slot's keys belongs in `edkv-store`, and needs nothing here.

mod before_finalizing;
pub(crate) mod blocking;
mod connection;
mod covering;
pub(crate) mod data;
pub(crate) mod describe;
pub(crate) mod durability;
pub(crate) mod feed;
mod keyspace;
mod lists;
pub(crate) mod marks;
pub(crate) mod once;
pub(crate) mod own_clients;
mod pages;
pub(crate) mod replica;
pub(crate) mod scripts;
pub(crate) mod slots;
pub(crate) mod splits;
mod standby;
mod totals;
pub(crate) mod transaction;
pub(crate) mod withheld;

use ed_raft::Time;

use self::blocking::BlockedCommand;
use self::feed::BlockedRead;
use self::pages::SentErrand;
pub(crate) use self::transaction::Transaction;
use self::withheld::WithheldRead;
use crate::call::Verdict;
use crate::{Command, Node};

pub(crate) fn rows<N: Node>() -> impl Iterator<Item = Command<N>> {
    [
        data::rows(),
        marks::rows(),
        once::rows(),
        own_clients::rows(),
        durability::rows(),
        feed::rows(),
        transaction::rows(),
        scripts::rows(),
        crate::push::subscribing::rows(),
        keyspace::rows(),
        totals::rows(),
        covering::rows(),
        replica::rows(),
        splits::rows(),
        standby::rows(),
        connection::rows(),
        describe::rows(),
    ]
    .into_iter()
    .flatten()
}

/// What a suspended command keeps for its next try.
pub(crate) enum Progress {
    Total(Box<totals::Total>),
    Counted(Box<slots::Counted>),
    Listed(Box<slots::Listed>),
    Feed(Box<BlockedRead>),
    /// The deadline of an `ED.FOLLOW`.
    Follow(Time),
    Blocked(Box<BlockedCommand>),
    Errand(SentErrand),
    Withheld(Box<WithheldRead>),
    Host(Verdict),
    /// How many of its names a `SUBSCRIBE` or an `UNSUBSCRIBE` has confirmed.
    Names(usize),
}

impl Progress {
    /// Whether the client has asked for the wait, which may then last for ever.
    #[inline]
    pub(crate) fn awaits_data(&self) -> bool {
        matches!(self, Self::Feed(_) | Self::Follow(_) | Self::Blocked(_))
    }

    /// Makes a wait for data end at the next try. Returns whether that has changed anything.
    pub(crate) fn time_out(&mut self) -> bool {
        match self {
            Self::Total(_)
            | Self::Counted(_)
            | Self::Listed(_)
            | Self::Errand(_)
            | Self::Withheld(_)
            | Self::Names(_)
            | Self::Host(_) => false,
            Self::Feed(read) => read.time_out(),
            Self::Follow(deadline) => std::mem::replace(deadline, Time::ZERO) > Time::ZERO,
            Self::Blocked(command) => command.time_out(),
        }
    }

    pub(crate) fn memory(&self) -> usize {
        match self {
            Self::Total(total) => total.memory(),
            Self::Counted(counted) => counted.memory(),
            Self::Listed(listed) => listed.memory(),
            Self::Feed(read) => read.memory,
            Self::Follow(_) | Self::Errand(_) | Self::Host(_) | Self::Names(_) => 0,
            Self::Blocked(command) => command.memory,
            Self::Withheld(read) => read.memory(),
        }
    }
}
