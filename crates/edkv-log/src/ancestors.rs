//! The earlier runs of a data directory, which tell an outdated witness from one that shows a loss.
//!
//! A disk that moves between hosts leaves a witness on each. When the disk returns, that witness names an earlier run.
//! So does the witness of a disk that has been replaced by an old copy, but the copy does not list that run, or did not
//! get as far in it.

use serde::{Deserialize, Serialize};

use crate::Position;
use crate::witness::Testimony;

/// How many runs are listed. The witness of a run that is no longer listed counts as a known loss.
const MAX_ANCESTORS: usize = 1024;

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ancestors(Vec<Ancestor>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Ancestor {
    run: u64,
    /// How much of that run's log the next start found.
    reached: Position,
    /// Whether some host may still have a witness that names the run.
    has_witness: bool,
}

impl Ancestors {
    /// Whether the disk has been through all that `testimony` saw.
    pub(crate) fn include(&self, testimony: Testimony) -> bool {
        self.0.iter().any(|ancestor| ancestor.run == testimony.run && ancestor.reached >= testimony.end)
    }

    /// Adds the last run. Runs with no witness left make room first, so that any number of restarts on one host
    /// pushes out no other host's run.
    pub(crate) fn push(&mut self, run: u64, reached: Position, has_witness: bool) {
        if self.0.len() >= MAX_ANCESTORS {
            self.0.remove(self.0.iter().position(|ancestor| !ancestor.has_witness).unwrap_or(0));
        }
        self.0.push(Ancestor { run, reached, has_witness });
    }

    /// Notes that the witness which names `run` is about to be written over.
    pub(crate) fn note_overwritten(&mut self, run: u64) {
        self.0.iter_mut().filter(|ancestor| ancestor.run == run).for_each(|ancestor| ancestor.has_witness = false);
    }
}
