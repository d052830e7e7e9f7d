//! `edkv promote`'s side of a cut-over. It promotes no standby that has an unfinished import, or may have lost one.
//!
//! It asks each import that follows a source to get ready, and reads [the note](super::note) again once the shards have stopped.

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use edkv_client::{Client, Error};
use edkv_cluster::Placement;
use edkv_cluster::role::order_for;
use edkv_wire::standby::{Role, RoleId, RoleOrder};
use tokio::time::{Instant, sleep};

use super::note::{AS_ADMIN, Note, POLL_EVERY, Reading, Request, Run, Stage};
use crate::remote::{Exit, Failure};
use crate::text::list;

const BY_FORCE: &str = "`edkv promote --force` goes on with the keys that edkv has.";

pub(crate) struct Cutover {
    client: Client,
    request: Request,
    /// The link whose imports this command has asked.
    link: Option<RoleId>,
    /// How to let the source take writes again, if it may be stopped.
    undo: Option<String>,
}

impl Cutover {
    pub(crate) fn new(client: Client, stops_source: bool, is_forced: bool, time_limit: Duration) -> Self {
        let request = Request { id: fastrand::u64(..), stops_source, is_forced, time_limit };
        Self { client, request, link: None, undo: None }
    }

    /// The id with which to stop an import's standby. By it, a later command knows an unfinished cut-over.
    pub(crate) fn stop_id(&self) -> RoleId {
        RoleId::from_entropy(self.request.id)
    }

    /// Call this before each step of a promotion, once every shard has committed its order. Fails unless the step may be taken.
    pub(crate) async fn check(&mut self, placement: &Placement) -> Result<(), Failure> {
        let Request { stops_source, is_forced, .. } = self.request;
        let (checked, state) = match placement.settings.role {
            _ if is_forced && !stops_source => return Ok(()),
            Some(order) if order.role == Role::IMPORTING => {
                (self.prepare(placement, order).await, "edkv is still a standby.")
            }
            Some(order) if order.role == Role::Stopped => (
                self.confirm(placement, order).await,
                "edkv is stopped. To start again, promote it by force, send FLUSHALL to every master, and run `edkv follow`.",
            ),
            _ if stops_source => (Err(anyhow!("--stop-source needs the standby of an import")), "Nothing changed."),
            _ => return Ok(()),
        };
        checked.map_err(|error| {
            let undo = self.undo.as_ref().map_or(String::new(), |undo| format!("\nThe source may be stopped. {undo}"));
            Failure::new(Exit::Failed, &format!("{error:#}"), &format!("{state}{undo}"))
        })
    }

    async fn note(&mut self) -> Result<Note> {
        let note = Reading::take(&self.client, AS_ADMIN, self.request.time_limit).await?.note;
        Ok(self.hear(note))
    }

    /// Returns what `note` says about this command's link.
    fn hear(&mut self, note: Note) -> Note {
        let note = self.link.into_iter().fold(note, Note::about);
        let undo = note.runs.iter().find_map(|run| run.undo.clone());
        if let Some(undo) = undo.as_ref().filter(|_| self.undo.is_none()) {
            eprintln!("The import stops the source's writes. {undo}");
        }
        self.undo = undo;
        note
    }

    /// The shards have stopped by the order `stop`, so no import can take its word back any more.
    async fn confirm(&mut self, placement: &Placement, stop: RoleOrder) -> Result<()> {
        let runs = self.note().await?.runs;
        let recovered = Vec::from_iter(placement.slots.shards().filter(|&it| order_for(placement, it) != Some(stop)));
        ensure!(recovered.is_empty(), "{}. {BY_FORCE}", describe_recovery(&recovered));
        ensure!(!self.request.stops_source || !runs.is_empty(), "no import has stopped the source. {BY_FORCE}");
        for run in runs {
            let Stage::Ready(id) = run.stage else { bail!("{} is unfinished. {BY_FORCE}", describe(&run)) };
            // A note outlasts its promotion, and says nothing about a later stop.
            let is_history = self.link.is_none() && !self.request.stops_source && RoleId::from_entropy(id) != stop.id;
            ensure!(
                id == self.request.id || is_history,
                "an earlier cut-over is unfinished, and the source may have taken writes since. If it has not, {BY_FORCE}"
            );
        }
        Ok(())
    }

    /// Call this if the cluster was a primary already.
    pub(crate) async fn check_repeat(&mut self) -> Result<(), Failure> {
        let check = async {
            if self.request.stops_source {
                let runs = Reading::take(&self.client, AS_ADMIN, self.request.time_limit).await?.note.runs;
                let has_stopped = |run: &Run| matches!(run.stage, Stage::Ready(_)) && run.undo.is_some();
                ensure!(
                    !runs.is_empty() && runs.iter().all(has_stopped),
                    "edkv is a primary already, and no import has stopped a source for it"
                );
            }
            anyhow::Ok(())
        };
        check.await.map_err(|error| Failure::new(Exit::Failed, &format!("{error:#}"), "Nothing changed."))
    }

    /// Returns once every import has succeeded, or is ready for this request.
    async fn prepare(&mut self, placement: &Placement, order: RoleOrder) -> Result<()> {
        let link = *self.link.insert(order.id);
        let Note { runs, refilled, .. } = self.note().await?;
        if let Some(run) = runs.iter().find(|run| run.stage == Stage::Copying) {
            bail!("{} is still copying, or has failed. Let it finish, or run it again. {BY_FORCE}", describe(run));
        }
        let shown = |shard| placement.group(shard).history.id.map(|id| id.0 ^ order.history_mask());
        let is_in_doubt = |history| history != link.0.get() && !refilled.contains(&history);
        let recovered = Vec::from_iter(placement.slots.shards().filter(|&shard| shown(shard).is_some_and(is_in_doubt)));
        ensure!(
            recovered.is_empty(),
            "{}. If the application still uses the source, run `edkv follow`, and import every key again, with --follow or \
             with --replace --delete. Otherwise {BY_FORCE}",
            describe_recovery(&recovered)
        );
        if self.request.stops_source {
            ensure!(!runs.is_empty(), "--stop-source needs a running `edkv import --follow`");
            ensure!(
                runs.iter().all(|run| run.pattern == "*"),
                "--stop-source would also stop the writers of keys outside the import's --match. Stop the writers of the \
                 matching keys, and run `edkv promote`"
            );
        }
        if runs.iter().all(|run| run.stage == Stage::Ready(self.request.id)) {
            return Ok(());
        }
        if self.request.stops_source {
            eprintln!(
                "Asking the import to stop the source's writes. If this command dies, the import takes that back. If both \
                 die, `edkv promote` and the import's output say how."
            );
        }
        let answered = self.await_answers(link).await;
        if answered.is_err() {
            // An import that misses this gives up by its own time limit.
            drop(self.ask(link, b"").await);
        }
        answered
    }

    async fn await_answers(&mut self, link: RoleId) -> Result<()> {
        let (Request { id, time_limit, .. }, began) = (self.request, Instant::now());
        loop {
            let reading = Reading::take(&self.client, AS_ADMIN, time_limit).await?;
            // A failover may have lost the request.
            if reading.request != Some(self.request) {
                self.ask(link, &serde_json::to_vec(&self.request)?).await?;
            }
            let runs = self.hear(reading.note).runs;
            for run in &runs {
                match &run.stage {
                    Stage::Refused(refused, why) if *refused == id => bail!("the cut-over has failed: {why}"),
                    Stage::Copying => bail!("{} has begun another pass. Try again once it follows", describe(run)),
                    _ => {}
                }
            }
            let Some(late) = runs.iter().find(|run| run.stage != Stage::Ready(id)) else {
                ensure!(!runs.is_empty(), "another import has taken the place of the one that followed the source");
                return Ok(());
            };
            ensure!(
                began.elapsed() < 2 * time_limit,
                "{} does not answer. If it is far behind, give a longer --timeout. If it has died, run it again. {BY_FORCE}",
                describe(late)
            );
            // Each reading is a line of the audit log.
            sleep(POLL_EVERY.max(began.elapsed() / 8)).await;
        }
    }

    async fn ask(&self, link: RoleId, request: &[u8]) -> Result<()> {
        match self.client.command(AS_ADMIN, "", &[link.to_string().as_bytes(), request]).await {
            Err(error @ Error::Rejected(_)) => Err(error.into()),
            _ => Ok(()),
        }
    }
}

fn describe(run: &Run) -> String {
    format!("the import of '{}' from {}", run.pattern.escape_debug(), run.from.escape_debug())
}

fn describe_recovery(shards: &[u32]) -> String {
    format!("a recovery of {} may have erased what an import had copied", list(shards))
}
