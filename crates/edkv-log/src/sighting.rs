//! Sightings: how far a node's log had got, as other nodes remember it.
//!
//! The freshness marker is lost at a reboot, and goes back in time with a snapshot of its machine. What other nodes have
//! heard does neither. So a node tells its peers of its latest flush of data, and they tell it back whenever it
//! connects. A directory that lacks that flush has lost data. A sighting proves nothing else, so one that is late or
//! forgotten does no harm.
//!
//! A peer that was away can return with a sighting of any age, and must not condemn a disk that has since been made
//! whole. So a directory's past is divided into [`Eras`], and a sighting accuses only a directory that is still in one of
//! the eras that led to it.

use serde::{Deserialize, Serialize};

use crate::marker::MarkerRecord;

/// How many eras are named. A directory that is more eras behind a sighting is taken to be in one of its eras.
const MAX_NAMED_ERAS: usize = 8;

/// A flush of data that one node has confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub(crate) eras: Eras,
    pub(crate) flush: MarkerRecord,
}

/// What a [`Sighting`] shows about a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Judgement {
    /// Nothing. The directory has the flush, or began as a blank one or with a known loss of every group after it.
    Clear,
    /// The directory lacks the flush, but leaders have verified all of its replicas since.
    MadeWhole,
    /// The directory has lost data.
    Accused,
}

/// The periods in which a directory owed nothing to the past. The first begins with a blank directory, or a known loss
/// that spares no group. Another begins when leaders have verified every replica of a new incarnation. An era's id is
/// that incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Eras {
    first: u64,
    count: u64,
    /// Latest first.
    latest: Vec<u64>,
}

impl Sighting {
    /// Whether both are of one directory or of its copies, with no known loss of every group in between.
    pub fn is_of_same_disk(&self, other: &Sighting) -> bool {
        self.disk() == other.disk()
    }

    /// The id of the directory, which its copies share.
    pub fn disk(&self) -> u64 {
        self.eras.disk()
    }

    /// Whether both are of one run, and `other` is of a later flush.
    pub fn precedes(&self, other: &Sighting) -> bool {
        self.flush.run == other.flush.run && self.flush.end < other.flush.end
    }
}

impl Eras {
    pub(crate) fn disk(&self) -> u64 {
        self.first
    }

    pub(crate) fn new(incarnation: u64) -> Eras {
        Eras { first: incarnation, count: 1, latest: vec![incarnation] }
    }

    pub(crate) fn is_in(&self, incarnation: u64) -> bool {
        self.latest.first() == Some(&incarnation)
    }

    pub(crate) fn begin(&mut self, incarnation: u64) {
        if !self.is_in(incarnation) {
            self.count += 1;
            self.latest.insert(0, incarnation);
            self.latest.truncate(MAX_NAMED_ERAS);
        }
    }

    /// Judges a directory with these eras that lacks a flush of the eras `seen`.
    pub(crate) fn judge_lack(&self, seen: &Eras) -> Judgement {
        let led_to_it =
            |behind: u64| seen.latest.get(behind as usize).is_none_or(|&incarnation| self.is_in(incarnation));
        if self.first != seen.first {
            if mutant::on("accuse-another-disk") { Judgement::Accused } else { Judgement::Clear }
        } else if seen.count.checked_sub(self.count).is_some_and(led_to_it) || mutant::on("accuse-a-disk-made-whole") {
            Judgement::Accused
        } else {
            Judgement::MadeWhole
        }
    }
}
