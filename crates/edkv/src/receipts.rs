//! `edkv sync` and `edkv fate`.

use std::ffi::OsString;
use std::process::ExitCode;

use edkv_client::{Error, Fate, Lost, Operation, Receipt};
use serde_json::json;

use crate::remote::{Exit, Remote, Report, describe_cut, line};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("from").required(true))]
pub(crate) struct SyncArgs {
    /// Sync this receipt's shard. The sync covers every write to the shard since the receipt's epoch began
    #[arg(group = "from", value_parser = receipt)]
    receipt: Option<Receipt>,
    /// Instead of a receipt: sync this key's shard from the start of its history. Fails if the shard has ever lost a
    /// write in a failover
    #[arg(long, group = "from")]
    key: Option<OsString>,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub(crate) struct FateArgs {
    /// The receipt of a put, get or del
    #[arg(value_parser = receipt)]
    receipt: Receipt,
    #[command(flatten)]
    remote: Remote,
}

/// Parses a receipt. A mistyped receipt must never be treated as a key, which would successfully sync the wrong shard.
fn receipt(text: &str) -> Result<Receipt, String> {
    text.parse().map_err(|error| format!("{error}, as put, get and del print it"))
}

pub(crate) fn sync(args: SyncArgs) -> anyhow::Result<ExitCode> {
    args.remote.run(async |client| {
        let synced = match args.receipt {
            Some(receipt) => client.sync(receipt),
            None => client.sync_whole_history(args.key.unwrap_or_default().as_encoded_bytes()),
        };
        let next = match (synced.await, args.receipt) {
            (Err(Error::Lost(lost)), Some(receipt)) => {
                let survived = client.fate(receipt).await.ok().map(|fate| fate.value == Fate::Durable);
                let operations = vec![Operation { key: None, receipt, survived }];
                return Err(Error::Lost(Box::new(Lost { operations, ..*lost })).into());
            }
            (answer, _) => answer?.receipt,
        };
        Ok(Report {
            exit: Exit::Done,
            text: line(next),
            advice: format!("Everything on shard {} is durable. Next time, sync from this receipt.", next.shard),
            json: json!({ "durable": true, "receipt": next }),
        })
    })
}

pub(crate) fn fate(args: FateArgs) -> anyhow::Result<ExitCode> {
    args.remote.run(async |client| {
        let (exit, fate, loss) = match client.fate(args.receipt).await?.value {
            Fate::Durable => (Exit::Done, "durable", None),
            Fate::Lost(loss) => (Exit::Lost, "lost", Some(loss)),
        };
        let json = json!({ "receipt": args.receipt, "fate": fate, "loss": loss });
        Ok(Report { exit, text: line(fate), advice: loss.as_ref().map(describe_cut).unwrap_or_default(), json })
    })
}
