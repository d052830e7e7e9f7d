//! The server's side of `edkv backup`. The command acts on this node's replica whatever its role, and is never
//! redirected: the tool chooses the node. A connection copies one shard at a time, unless it numbers its copies.
//!
//! | `ED.BACKUP` | Reply |
//! |---|---|
//! | `BEGIN shard [shards]` | Takes a snapshot of the durable state, and keeps the later writes. Fails unless the replica has the slots that it had when the cluster had so many `shards`, or without that number, unless the shard has never been split. The snapshot's receipt |
//! | `NEXT` | One chunk of the snapshot, or nil after the last |
//! | `CHANGES` | The next of those later writes, in postcard |
//! | `UNFOLLOW` | Keeps no more writes. `OK` |
//! | `COPY number ...` | One of the above, for the copy with that number. With no more words, ends that copy. `OK` |
//! | `POINTS plan` | Takes points from the leaders in the plan. Nil until they are taken, and then the points, in postcard |

use std::collections::BTreeMap;

use edkv_core::backup::{Trail, has_placed_slots};
use edkv_core::framing;
use edkv_session::{Args, Flags, Result, bad_input, number, unknown_subcommand};
use edkv_store::Snapshot;
use edkv_wire::resp::Writer;
use edkv_wire::{ErrorReply, Receipt};
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::{Call, Command};
use crate::peer::take_points;
use crate::state::LocalHost;

/// One for each shard that a cluster can have.
const MAX_COPIES: usize = edkv_wire::SLOTS as usize;

pub(super) fn rows() -> Vec<Command> {
    vec![Command::new("ed.backup", -2, Flags::ADMIN | Flags::NO_MULTI, backup)]
}

fn backup(call: &mut Call, args: Args) -> Result {
    super::check_loaded(call)?;
    let (mut backup, host) = (call.caller.backup.take().unwrap_or_default(), call.node.host);
    let outcome = backup.run(host, args, call.out());
    call.caller.backup = Some(backup);
    outcome.map(|detail| detail.into_iter().for_each(|detail| call.caller.describe_for_audit(detail)))
}

/// A connection's part in a backup.
#[derive(Default)]
pub(super) struct Backup {
    /// By number, and at most [`MAX_COPIES`]. A request that gives no number is for copy 0.
    copies: BTreeMap<u64, ShardCopy>,
    points: Option<oneshot::Receiver<Vec<Receipt>>>,
}

#[derive(Default)]
struct ShardCopy {
    /// `None` once the last chunk has been read.
    keys: Option<Snapshot>,
    trail: Option<Trail>,
    has_begun: bool,
}

impl ShardCopy {
    /// `args` begin one word before the subcommand.
    fn run(&mut self, host: LocalHost, args: Args, out: &mut Writer) -> Result<Option<String>> {
        match (args[1].to_ascii_lowercase().as_slice(), &args[2..], &self.trail) {
            (b"begin", [shard] | [shard, _], _) => return self.begin(host, shard, args.get(3).copied(), out).map(Some),
            (b"next", [], _) if self.has_begun => {
                let mut chunk = Vec::new();
                self.keys.take_if(|keys| !keys.next_chunk(&mut chunk));
                if chunk.is_empty() { out.nil() } else { out.bulk(chunk) }
            }
            (b"changes", [], Some(trail)) => out.bulk(encode(&trail.read())),
            (b"unfollow", [], _) => {
                self.trail = None;
                out.simple("OK");
            }
            _ => return Err(unknown_subcommand(args)),
        }
        Ok(None)
    }

    fn begin(&mut self, host: LocalHost, shard: &[u8], shards: Option<&[u8]>, out: &mut Writer) -> Result<String> {
        let shard = number(shard)?.try_into().map_err(|_| bad_input("there is no such shard"))?;
        let (placement, shards) = (host.cluster.placement(), shards.map(number).transpose()?);
        if placement.settings.regions.is_copy() {
            return Err(bad_input("a standby's shards are not of one moment; back up its source"));
        }
        // Such a caller would label the file with a number of shards that may be from before the split.
        if shards.is_none() && placement.children_of(shard).next().is_some() {
            return Err(bad_input(format!("shard {shard} has been split; back up with the nodes' own build of edkv")));
        }
        let is_current = |replica: &mut _| {
            shards.is_none_or(|it| it == placement.shards.len() as u64) && has_placed_slots(replica, &placement)
        };
        let begun = host.replicas.with_shard(shard, |shard| is_current(shard).then(|| shard.export_with_trail()));
        let begun = begun.ok_or_else(|| bad_input(format!("this node has no replica of shard {shard}")))?;
        let begun = begun.ok_or_else(|| ErrorReply::TryAgain("a shard has just been split".into()))?;
        let (export, trail) = begun.ok_or_else(|| ErrorReply::TryAgain("this replica holds nothing yet".into()))?;
        out.receipt(export.as_of);
        (self.keys, self.trail, self.has_begun) = (Some(export.keys), Some(trail), true);
        Ok(format!("begins to copy shard {shard}"))
    }
}

impl Backup {
    /// Whether the backup keeps a shard's old values alive.
    pub(super) fn holds_snapshot(&self) -> bool {
        self.copies.values().any(|copy| copy.keys.is_some())
    }

    /// Runs one `ED.BACKUP`. Returns what to add to the audit log, if anything.
    fn run(&mut self, host: LocalHost, args: Args, out: &mut Writer) -> Result<Option<String>> {
        let (copy, args) = match (args[1].to_ascii_lowercase().as_slice(), &args[2..]) {
            (b"points", [plan]) => return self.points(host, plan, out),
            (b"copy", [copy]) => {
                self.copies.remove(&number(copy)?);
                out.simple("OK");
                return Ok(None);
            }
            (b"copy", [copy, ..]) => (number(copy)?, &args[2..]),
            _ => (0, args),
        };
        if self.copies.len() >= MAX_COPIES && !self.copies.contains_key(&copy) {
            return Err(bad_input("this connection has too many copies"));
        }
        self.copies.entry(copy).or_default().run(host, args, out)
    }

    fn points(&mut self, host: LocalHost, plan: &[u8], out: &mut Writer) -> Result<Option<String>> {
        let mut taking = match self.points.take() {
            Some(taking) => taking,
            None => {
                let plan = framing::decode(plan).map_err(|_| bad_input("that is no plan; use `edkv backup`"))?;
                take_points(host, plan).map_err(|error| bad_input(format!("cannot take the points: {error}")))?
            }
        };
        match taking.try_recv() {
            Err(TryRecvError::Empty) => {
                self.points = Some(taking);
                out.nil();
                Ok(None)
            }
            points => {
                let points = points.unwrap_or_default();
                out.bulk(encode(&points));
                Ok(Some(format!("has taken the points of {} shards", points.len())))
            }
        }
    }
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be written to memory")
}
