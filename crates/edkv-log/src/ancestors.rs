//! The earlier runs of a data directory, which tell an outdated freshness marker from one that shows a loss.
//!
//! A disk that moves between hosts leaves a freshness marker on each. When the disk returns, that freshness marker names an earlier run.
//! So does the freshness marker of a disk that has been replaced by an old copy, but the copy does not list that run, or did not
//! get as far in it.

use serde::{Deserialize, Serialize};

use crate::Position;
use crate::marker::MarkerRecord;

/// How many runs are listed. The freshness marker of a run that is no longer listed counts as a known loss.
const MAX_ANCESTORS: usize = 1024;

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ancestors(Vec<Ancestor>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Ancestor {
    run: u64,
    /// How much of that run's log the next start found.
    reached: Position,
    /// Whether some host may still have a freshness marker that names the run.
    has_marker: bool,
}

impl Ancestors {
    /// Whether the disk has been through all that `marker_record` saw.
    pub(crate) fn include(&self, marker_record: MarkerRecord) -> bool {
        self.0.iter().any(|ancestor| ancestor.run == marker_record.run && ancestor.reached >= marker_record.end)
    }

    /// Adds the last run. Runs with no freshness marker left make room first, so that any number of restarts on one host
    /// pushes out no other host's run.
    pub(crate) fn push(&mut self, run: u64, reached: Position, has_marker: bool) {
        if self.0.len() >= MAX_ANCESTORS {
            self.0.remove(self.0.iter().position(|ancestor| !ancestor.has_marker).unwrap_or(0));
        }
        self.0.push(Ancestor { run, reached, has_marker });
    }

    /// Notes that the freshness marker which names `run` is about to be written over.
    pub(crate) fn note_overwritten(&mut self, run: u64) {
        self.0.iter_mut().filter(|ancestor| ancestor.run == run).for_each(|ancestor| ancestor.has_marker = false);
    }
}
