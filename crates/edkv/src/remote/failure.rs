//! Errors in plain words, each with what to do next.

use edkv_client::{Error, Loss, Lost};
use serde_json::json;

use super::{Exit, Report};

pub(super) fn explain(error: &Error) -> Report {
    let (exit, kind, next) = match error {
        Error::Lost(lost) => return explain_loss(lost),
        Error::Connect(_) => (
            Exit::Unavailable,
            "unavailable",
            "Give the client address of a running node with --addr or EDKV_ADDR, or start a cluster with `edkv dev`.\n\
             A cluster that is closed to strangers needs --password-file, and perhaps --tls-ca.",
        ),
        Error::Unavailable { .. } => {
            (Exit::Unavailable, "unavailable", "It is safe to try again. `edkv status` shows what the shard lacks.")
        }
        Error::Unknown { .. } => {
            (Exit::Unknown, "unknown", "Look with `edkv get --durable` before you decide whether to write it again.")
        }
        Error::Rejected(_) => (Exit::BadInput, "rejected", "Nothing changed. The same request would fail again."),
    };
    let json = json!({ "error": kind, "message": error.to_string(), "advice": next });
    Report { exit, text: Vec::new(), advice: format!("error: {error}\n{next}"), json }
}

fn explain_loss(lost: &Lost) -> Report {
    let mut paragraphs: Vec<_> = lost.losses.iter().map(describe_cut).collect();
    for operation in &lost.operations {
        let verdict = match operation.survived {
            Some(true) => "survived, and is durable",
            Some(false) => "is lost: write it again if it is still wanted",
            None => "has no verdict yet: ask `edkv fate`",
        };
        paragraphs.push(format!("Receipt {} {verdict}.", operation.receipt));
    }
    let receipts = lost.operations.iter().map(|it| json!({ "receipt": it.receipt, "survived": it.survived }));
    let receipts: Vec<_> = receipts.collect();
    let json = json!({ "error": "lost", "message": lost.to_string(), "losses": lost.losses, "receipts": receipts });
    Report { exit: Exit::Lost, text: Vec::new(), advice: paragraphs.join("\n"), json }
}

pub(crate) fn describe_cut(&Loss { epoch, last_index, resume }: &Loss) -> String {
    let shard = resume.shard;
    format!(
        "The leader of shard {shard} failed in epoch {epoch}, and another took over.\n\
         Everything up to index {last_index} is safe. Whatever that leader acknowledged after it is gone, and will \
         never come back.\n\
         (A receipt ends in its epoch and its index.) Once you have dealt with this, sync from {resume}."
    )
}
