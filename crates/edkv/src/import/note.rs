//! What imports and `edkv promote` tell each other, in a *note* that the standby keeps beside its keys.
//!
//! An import enters itself before its first change, and takes itself out once it has succeeded. Only the standby's link can change
//! the note, so the note is final once the shards have stopped for a promotion.
//!
//! A recovery may erase keys of an import that has left the note, and the note itself. So the note also names the recoveries
//! after which an import has copied everything again.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use edkv_client::{Client, Error, Reply};
use edkv_wire::standby::RoleId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Policy;
use super::histories::Histories;

/// The commands that read the note, and write each side's part. The two sides may have different passwords.
const AS_IMPORT: &str = "ED.NOTE";
pub(super) const AS_ADMIN: &str = "ED.CUTOVER";
/// How often to look for the other command's answer.
pub(super) const POLL_EVERY: Duration = Duration::from_millis(10);
/// How often an import looks whether a later one has taken its place. The later one first waits four times as long.
const WATCH_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Note {
    /// The note says nothing about any other link.
    pub(super) link: Option<RoleId>,
    /// The imports that are running, or have failed.
    pub(super) runs: Vec<Run>,
    /// The histories of recovered shards, as receipts show them, in which an import has made an exact copy of a whole source.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) refilled: BTreeSet<u64>,
}

impl Note {
    /// What the note says about `link`.
    pub(super) fn about(self, link: RoleId) -> Self {
        if self.link == Some(link) { self } else { Self::default() }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Run {
    pub(super) id: u64,
    /// The source, and the database.
    pub(super) from: String,
    pub(super) pattern: String,
    follows: bool,
    pub(super) stage: Stage,
    /// How to let the source take writes again, if the run may have stopped it.
    pub(super) undo: Option<String>,
}

impl Run {
    /// A run that follows would never see what the other does to its keys.
    fn clashes_with(&self, other: &Self) -> bool {
        (self.follows || other.follows)
            && (self.pattern == other.pattern || self.pattern == "*" || other.pattern == "*")
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Stage {
    /// It is in a pass, or has yet to begin its first.
    Copying,
    /// It follows the source, and will answer a [`Request`].
    Following,
    /// For the request with this id, edkv durably has every key, and the import changes nothing more.
    Ready(u64),
    /// It could not fulfil the request with this id, for this reason, and follows on.
    Refused(u64, String),
}

/// `edkv promote`'s request for a cut-over. Only an admin can make one.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Request {
    pub(super) id: u64,
    pub(super) stops_source: bool,
    /// Whether keys that edkv cannot take are left behind.
    pub(super) is_forced: bool,
    /// How long the import may take to get ready.
    pub(super) time_limit: Duration,
}

/// The durable note and request.
pub(super) struct Reading {
    bytes: Vec<u8>,
    pub(super) note: Note,
    pub(super) request: Option<Request>,
}

impl Reading {
    /// `command` is [`AS_IMPORT`] or [`AS_ADMIN`].
    pub(super) async fn take(client: &Client, command: &str, time_limit: Duration) -> Result<Self> {
        let began = Instant::now();
        let deadline = began + time_limit;
        loop {
            match client.command(command, "", &[]).await {
                Ok(reply) if reply.value != Reply::Nil => {
                    return Self::parse(&reply.value).context("a note is malformed");
                }
                Err(error @ Error::Rejected(_)) => return Err(error.into()),
                Err(error) if Instant::now() >= deadline => return Err(error.into()),
                _ => ensure!(Instant::now() < deadline, "shard 0 makes nothing durable"),
            }
            sleep((POLL_EVERY / 5).max(began.elapsed() / 4)).await;
        }
    }

    fn parse(reply: &Reply) -> Option<Self> {
        let [Reply::Bulk(bytes), Reply::Bulk(request)] = reply.as_array()? else { return None };
        let note = if bytes.is_empty() { Note::default() } else { serde_json::from_slice(bytes).ok()? };
        Some(Self { bytes: bytes.clone(), note, request: serde_json::from_slice(request).ok() })
    }
}

/// The import may no longer write, so there is no use in trying again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Dismissed(pub(super) &'static str);

pub(super) const REPLACED: Dismissed =
    Dismissed("a later import of the same keys has taken this one's place, or shard 0 has been recovered");

/// One import's entry in the note.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    client: &'a Client,
    link: RoleId,
    id: u64,
    time_limit: Duration,
}

impl<'a> Entry<'a> {
    pub(super) fn new(client: &'a Client, link: RoleId, time_limit: Duration) -> Self {
        Self { client, link, id: fastrand::u64(..), time_limit }
    }

    fn new_run(&self, from: String, policy: &Policy) -> Run {
        let pattern = policy.pattern().escape_ascii().to_string();
        Run { id: self.id, from, pattern, follows: policy.follow, stage: Stage::Copying, undo: None }
    }

    /// Keeps promotions away while a run attaches to its source. That may fail, so this takes no other run's place.
    pub(super) async fn announce(&self, from: String, policy: &Policy) -> Result<()> {
        let run = self.new_run(from, policy);
        self.change(|Note { runs, .. }| {
            if !runs.iter().any(|old| old.clashes_with(&run)) {
                runs.push(run.clone());
            }
            Ok(())
        })
        .await
    }

    /// Enters a run, in place of those whose work it repeats. If it mirrors its source, it also undoes other sources' work.
    pub(super) async fn begin(&self, from: String, policy: &Policy) -> Result<()> {
        let (run, mirrors) = (self.new_run(from, policy), policy.mirrors());
        let is_covered = |old: &Run| (mirrors || old.from == run.from) && [&old.pattern, "*"].contains(&&*run.pattern);
        let has_replaced = Cell::new(false);
        let enter = |Note { runs, .. }: &mut Note| {
            has_replaced.set(has_replaced.get() || runs.iter().any(|old| old.id != run.id && is_covered(old)));
            runs.retain(|old| !is_covered(old));
            ensure!(
                !runs.iter().any(|old| old.clashes_with(&run)),
                "an unfinished import has some of the same keys, and an import with --follow shares none"
            );
            runs.push(run.clone());
            Ok(())
        };
        self.change(enter).await?;
        if has_replaced.get() {
            sleep(4 * WATCH_EVERY).await;
        }
        Ok(())
    }

    /// Gives `work` up if a later import takes this one's place, since it could then put older values over that one's.
    pub(super) async fn unless_replaced<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let watch = async {
            loop {
                sleep(WATCH_EVERY).await;
                if self.request().await.is_err_and(|error| error.is::<Dismissed>()) {
                    return Err(REPLACED.into());
                }
            }
        };
        tokio::select! {
            outcome = work => outcome,
            outcome = watch => outcome,
        }
    }

    /// The run has copied every key into `histories`. Nobody knows what a recovery has erased, so only a run that makes all of
    /// edkv equal to its source makes up for one.
    pub(super) async fn vouch_for(&self, histories: &Histories, policy: &Policy) -> Result<()> {
        let recovered = histories.other_than(self.link.0.get());
        if recovered.is_empty() || !policy.mirrors() || policy.pattern() != b"*" {
            return Ok(());
        }
        self.change(|note| {
            ensure!(note.runs.iter().any(|run| run.id == self.id), REPLACED);
            note.refilled.clone_from(&recovered);
            Ok(())
        })
        .await
    }

    /// The run has succeeded, or has changed nothing.
    pub(super) async fn end(&self) -> Result<()> {
        self.change(|Note { runs, .. }| {
            runs.retain(|run| run.id != self.id);
            Ok(())
        })
        .await
    }

    pub(super) async fn set(&self, stage: Stage, undo: Option<&str>) -> Result<()> {
        self.change(|Note { runs, .. }| {
            let run = runs.iter_mut().find(|run| run.id == self.id).ok_or(REPLACED)?;
            (run.stage, run.undo) = (stage.clone(), undo.map(str::to_owned));
            Ok(())
        })
        .await
    }

    /// The latest request for a cut-over.
    pub(super) async fn request(&self) -> Result<Option<Request>> {
        let Reading { note, request, .. } = Reading::take(self.client, AS_IMPORT, self.time_limit).await?;
        ensure!(note.runs.iter().any(|run| run.id == self.id), REPLACED);
        Ok(request)
    }

    /// Returns once the durable note is one that `edit` leaves as it is.
    async fn change(&self, edit: impl Fn(&mut Note) -> Result<()>) -> Result<()> {
        let (deadline, link) = (Instant::now() + self.time_limit, self.link.to_string());
        loop {
            let old = Reading::take(self.client, AS_IMPORT, self.time_limit).await?;
            let mut new = old.note.clone().about(self.link);
            edit(&mut new)?;
            new.link = (!new.runs.is_empty() || !new.refilled.is_empty()).then_some(self.link);
            if new == old.note {
                return Ok(());
            } else if Instant::now() >= deadline {
                bail!("edkv does not take the import's note");
            }
            let bytes = if new.link.is_none() { Vec::new() } else { serde_json::to_vec(&new)? };
            // After any other outcome, the next reading tells.
            if let Err(error @ Error::Rejected(_)) =
                self.client.command(AS_IMPORT, "", &[link.as_bytes(), &old.bytes, &bytes]).await
            {
                return Err(error.into());
            }
        }
    }
}
