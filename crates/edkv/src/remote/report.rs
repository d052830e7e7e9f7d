//! What a subcommand leaves behind: text for a script, advice for a person, JSON, and an exit code.

use std::collections::BTreeMap;

use serde_json::Value;

/// Shown at the end of `--help`.
pub(crate) const EXIT_CODES: &str = "\
Exit codes:
  0  done
  1  failed: the message says how far it got
  2  bad input: nothing changed
  3  no such key
  4  lost: a failover or a recovery erased something that was asked about
  5  unknown: the write or the order may or may not take effect
  6  unavailable: nothing changed, and it is safe to try again
  7  (status) every shard serves, but some node is down or not ready, or some copy is missing
     (top, slow) some node did not answer, and is left out
     (backup) some shards were saved, and the others are named";

/// See [`EXIT_CODES`].
#[derive(Clone, Copy)]
pub(crate) enum Exit {
    Done = 0,
    Failed = 1,
    BadInput = 2,
    NoSuchKey = 3,
    Lost = 4,
    Unknown = 5,
    Unavailable = 6,
    Degraded = 7,
}

/// A subcommand's result, as text and as JSON.
pub(crate) struct Report {
    pub(crate) exit: Exit,
    /// For stdout: only what a script would want to capture.
    pub(crate) text: Vec<u8>,
    /// For stderr: an explanation, and advice on what to do next.
    pub(crate) advice: String,
    pub(crate) json: Value,
}

impl Report {
    /// The report of a question to so many `nodes`, with the reason for each that left it `unanswered`.
    pub(crate) fn of_survey(text: Vec<u8>, json: Value, nodes: usize, unanswered: &BTreeMap<String, String>) -> Self {
        let exit = match unanswered.len() {
            0 => Exit::Done,
            silent if silent < nodes => Exit::Degraded,
            _ => Exit::Unavailable,
        };
        let advice = Vec::from_iter(unanswered.iter().map(|(node, why)| format!("{node} is left out: {why}")));
        Self { exit, text, advice: advice.join("\n"), json }
    }
}
