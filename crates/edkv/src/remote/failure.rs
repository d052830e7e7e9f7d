//! Error messages for the user, each with advice on what to do next.

use edkv_client::{Error, Loss, Lost};
use edkv_wire::ErrorReply;
use serde_json::json;

use super::{Exit, Report};

/// The report of a subcommand that failed.
pub(crate) struct Failure(pub(super) Report);

impl Failure {
    /// Adds what the command had done before.
    pub(crate) fn after(mut self, done: &str) -> Self {
        self.0.advice = format!("{}\n{done}", self.0.advice);
        self
    }

    /// Replaces the advice on what to do next.
    pub(crate) fn advising(self, next: &str) -> Self {
        Self::new(self.0.exit, self.0.json["message"].as_str().unwrap_or_default(), next)
    }

    /// The same, for a command that may have changed something.
    pub(crate) fn unfinished(self, next: &str) -> Self {
        Self(Report { exit: Exit::Unknown, ..self.0 }).advising(next)
    }

    pub(crate) fn into_report(self) -> Report {
        self.0
    }

    /// `next` is the advice on what to do next.
    pub(crate) fn new(exit: Exit, message: &str, next: &str) -> Self {
        let kind = match exit {
            Exit::BadInput => "rejected",
            Exit::Unknown => "unknown",
            Exit::Unavailable => "unavailable",
            _ => "failed",
        };
        let json = json!({ "error": kind, "message": message, "advice": next });
        Self(Report { exit, text: Vec::new(), advice: format!("error: {message}\n{next}").trim_end().to_owned(), json })
    }

    pub(crate) fn bad_input(message: &str) -> Self {
        Self::new(Exit::BadInput, message, "Nothing changed. The same request would fail again.")
    }

    /// A node has answered `NOPERM`.
    pub(crate) fn forbidden(message: &str) -> Self {
        let next =
            "Nothing changed. Give the cluster's other password with --password-file, or a --user who may do this.";
        Self::new(Exit::BadInput, message, next)
    }

    /// An operation is in force, but the nodes answer `NOPERM` when they are asked how far it has got.
    pub(crate) fn forbidden_to_confirm(refusal: &str) -> Self {
        let why = format!("the operation is in force, but cannot be confirmed: {refusal}");
        Self::new(Exit::Unknown, &why, "Give the command again, with a --user who may do this.")
    }

    /// Whether this is a [`Self::forbidden`] or other bad input, which would fail again.
    pub(crate) fn is_rejection(&self) -> bool {
        matches!(self.0.exit, Exit::BadInput)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let (exit, next) = match &error {
            Error::Lost(lost) => return Self(explain_loss(lost)),
            Error::Rejected(ErrorReply::Err(why)) => return Self::bad_input(why),
            Error::Rejected(reply) if reply.to_string().starts_with("NOPERM") => {
                return Self::forbidden(&error.to_string());
            }
            Error::Rejected(reply) => return Self::bad_input(&reply.to_string()),
            Error::Connect(why) if is_forbidden(why) => return Self::forbidden(&error.to_string()),
            Error::Connect(why) => (Exit::Unavailable, how_to_connect(why)),
            Error::Unavailable { cause: edkv_client::Cause::Unreachable { .. }, .. } => (
                Exit::Unavailable,
                "It is safe to try again. Check the route and the firewall from here to that address.",
            ),
            Error::Unavailable { .. } => {
                (Exit::Unavailable, "It is safe to try again. `edkv status` shows what the shard lacks.")
            }
            Error::Unknown { .. } => {
                (Exit::Unknown, "Look with `edkv get --durable` before you decide whether to write it again.")
            }
        };
        Self::new(exit, &error.to_string(), next)
    }
}

/// For commands with many steps, whose error message says which steps were done.
impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::new(Exit::Failed, &format!("{error:#}"), "")
    }
}

/// Whether a connection's error quotes a `NOPERM`.
pub(crate) fn is_forbidden(error: &impl ToString) -> bool {
    error.to_string().contains("\"NOPERM ")
}

/// Advice for a failed connection, chosen from the seeds' errors. An error from a seed that answered takes precedence.
fn how_to_connect(why: &str) -> &'static str {
    if why.contains("NOAUTH") {
        "This cluster has a password. Give it with --password-file, or in EDKV_PASSWORD."
    } else if why.contains("WRONGPASS") {
        "This cluster has no such login. Check --user, --password-file and EDKV_PASSWORD."
    } else if why.contains("does not know this client's") {
        "Check --addr, and --cluster-id or EDKV_CLUSTER_ID. A restore has a new id. If the id is right, these nodes are of \
         another cluster, or a recovery has given them up."
    } else if why.contains("CLUSTERDOWN") {
        "That node is running, but belongs to no cluster yet. If others do, give their addresses with --addr."
    } else if why.contains("CA:true") {
        "Give the node the new certificate. It needs no restart."
    } else if why.contains("certificate") {
        "--tls-ca must be the authority that signed the node's certificate, and --addr a host that it names."
    } else if why.contains("malformed reply") {
        "If the node speaks TLS, add --tls-ca. If not, that is no client address: it may be the one for peers or HTTP."
    } else {
        "Give the client address of a running node with --addr or EDKV_ADDR, or of several with commas, or start a \
         cluster with `edkv dev`."
    }
}

fn explain_loss(lost: &Lost) -> Report {
    let mut paragraphs: Vec<_> = lost.losses.iter().map(describe_cut).collect();
    for operation in &lost.operations {
        let fate = match operation.survived {
            Some(true) => "survived, and is durable",
            Some(false) => "is lost: write it again if it is still wanted",
            None => "has no known fate yet: ask `edkv fate`",
        };
        paragraphs.push(format!("Receipt {} {fate}.", operation.receipt));
    }
    let receipts = lost.operations.iter().map(|it| json!({ "receipt": it.receipt, "survived": it.survived }));
    let receipts: Vec<_> = receipts.collect();
    let json = json!({ "error": "lost", "message": lost.to_string(), "losses": lost.losses, "receipts": receipts });
    Report { exit: Exit::Lost, text: Vec::new(), advice: paragraphs.join("\n"), json }
}

pub(crate) fn describe_cut(&Loss { epoch, last_index, resume }: &Loss) -> String {
    let shard = resume.shard;
    if epoch == 0 {
        return format!(
            "Shard {shard} was restored from a backup, or lost writes in an epoch that it no longer remembers.\n\
             Or it has been split, and another of the shards that the sync covers may have lost writes.\n\
             Once you have dealt with this, sync from {resume}."
        );
    }
    format!(
        "The leader of shard {shard} failed in epoch {epoch}, and another took over.\n\
         Everything up to index {last_index} is safe. Whatever that leader acknowledged after it is gone, and will \
         never come back.\n\
         (A receipt ends in its epoch and its index.) Once you have dealt with this, sync from {resume}."
    )
}
