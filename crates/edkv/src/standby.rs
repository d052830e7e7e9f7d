//! `edkv follow` and `edkv promote`, which change the cluster's role. [`next_step`] decides each step, and this module does
//! the I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use edkv_client::Client;
use edkv_cluster::{AdminOp, Placement};
use edkv_core::standby::restoring::state_towards;
use edkv_core::standby::{Step, may_lose_writes, next_step};
use edkv_wire::Version;
use edkv_wire::standby::{CopyStatus, Role, RoleId};
use serde_json::json;

use crate::archive::{self, Until};
use crate::cluster_status::ClusterStatus;
use crate::import::Cutover;
use crate::node::placement::PlacementClient;
use crate::regions::{Attaching, Source};
use crate::remote::{Exit, Failure, Remote, Report, line};
use crate::switchover;
use crate::text::list;

/// How often to ask whether every shard has committed the order.
const POLL_EVERY: Duration = Duration::from_millis(20);

const ONLY_BY_FORCE: &str = "`edkv promote --force` gives those writes up.";
/// A lag beyond this makes `edkv status` say that the standby is degraded.
const LONG_LAG_MS: u64 = 10_000;

#[derive(clap::Args)]
pub(crate) struct FollowArgs {
    /// The client address of any node of the cluster to copy. Give several, separated by commas. Or an archive:
    /// s3://BUCKET/PREFIX, or a directory's path [default: follow an import]
    #[arg(value_name = "SOURCE", value_delimiter = ',', value_parser = archive::address_or_archive)]
    source: Vec<String>,
    /// Show the archive's last moment up to this time, such as 14:02 or 2027-01-10T14:02:00Z. Without SOURCE, that is the
    /// archive which the cluster follows [default: the newest]
    #[arg(long, value_name = "TIME", conflicts_with = "discard")]
    until: Option<Until>,
    // Off by default, since the keys may be the only copy of some writes. Turn it on to bring a former primary back, or
    // after its source has diverged. See journal/2820-a-second-region.md.
    /// Delete this cluster's keys, and copy the source anew
    #[arg(long, requires = "source")]
    discard: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub(crate) struct PromoteArgs {
    // Off by default, so that no write is lost without the operator's word. Turn it on when the source's region is lost.
    // See journal/2820-a-second-region.md.
    /// Lose whatever the standby has not copied yet from another cluster or by an import, even synced writes
    #[arg(long)]
    force: bool,
    // Off by default, since it stops every writer of the source. It gains that no write is missed. Turn it on unless the import
    // has --match. See journal/2910-following-a-redis.md.
    /// Have `edkv import --follow` make its Redis refuse writes, and copy the last of them first
    #[arg(long)]
    stop_source: bool,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) fn follow(FollowArgs { source, until, discard, remote }: FollowArgs) -> anyhow::Result<ExitCode> {
    remote.operate(async |client| {
        let place = archive::among(&source, until)?;
        if place.is_some() && discard {
            return Err(Failure::bad_input(
                "an archive is restored only into an empty cluster, or one of its standbys",
            ));
        } else if place.is_some() || until.is_some() {
            return archive::follow(client, place, until, remote.timeout).await;
        } else if source.is_empty() {
            let placement = Switch::new(client, Role::IMPORTING, remote.timeout).await?.run().await?;
            return Ok(report(&placement, "is a standby. Only `edkv import` can write to it, until `edkv promote`."));
        }
        let source = Source::at(&source, remote.loaded_credentials(), remote.timeout).await?;
        source.be_followed(client, discard, remote.timeout).await
    })
}

pub(crate) fn promote(PromoteArgs { force, stop_source, remote }: PromoteArgs) -> anyhow::Result<ExitCode> {
    remote.operate(async |client| {
        let cutover = Some(Cutover::new(client.clone(), stop_source, force, remote.timeout));
        let switch = Switch::new(client.clone(), Role::Primary, remote.timeout).await?;
        let is_planned = !force
            && !stop_source
            && switchover::take_over(&client, remote.loaded_credentials(), remote.timeout).await?;
        let cutover = cutover.filter(|_| !is_planned);
        let placement = Switch { is_forced: force, cutover, has_submitted: is_planned, ..switch }.run().await?;
        if is_planned {
            switchover::await_the_old_primary(client, &placement, remote.timeout).await?;
        } else if force {
            switchover::give_up_the_old_primary(client, &placement, remote.timeout).await?;
        }
        let mut report = report(&placement, "is a primary. Every shard takes its clients' writes.");
        if let Some(&id) = placement.ids_for_clients().last().filter(|_| force || is_planned) {
            report.advice = format!("Its id is {id}.\n{}", crate::remote::how_to_name(id));
            report.json["cluster_id"] = id.to_string().into();
        }
        Ok(report)
    })
}

fn report(placement: &Placement, outcome: &str) -> Report {
    let (order, name) = (placement.settings.role, &placement.name);
    let json = json!({ "cluster": name, "role": Role::under(order).name(), "role_id": order.map(|it| it.id) });
    Report { exit: Exit::Done, text: line(format!("Cluster {name} {outcome}")), advice: String::new(), json }
}

/// One run of a command that changes the role.
pub(crate) struct Switch {
    cluster: PlacementClient,
    goal: Role,
    /// Set if the goal is to copy another cluster.
    attaching: Option<Attaching>,
    /// Whether the operator accepts the loss of what another cluster may have.
    is_forced: bool,
    /// Set if the goal is a primary.
    cutover: Option<Cutover>,
    /// How long each step may wait.
    time_limit: Duration,
    has_submitted: bool,
}

impl Switch {
    pub(crate) async fn new(client: Client, goal: Role, time_limit: Duration) -> Result<Self, Failure> {
        let mut cluster = PlacementClient::new(client, time_limit);
        if goal == Role::COPYING {
            // An old primary may be deposed at any moment.
            cluster.outlast_ids_at_once();
        }
        let placement = cluster.fetch().await?.0;
        if goal == Role::COPYING || placement.settings.regions != Default::default() {
            cluster.outlast_ids(&placement);
        }
        Ok(Self { cluster, goal, attaching: None, is_forced: false, cutover: None, time_limit, has_submitted: false })
    }

    pub(crate) fn attaching(self, attaching: Attaching) -> Self {
        Self { attaching: Some(attaching), ..self }
    }

    /// Returns the placement, once every shard has committed the role.
    pub(crate) async fn run(mut self) -> Result<Placement, Failure> {
        let (began, mut deadline) = (Instant::now(), Instant::now() + self.time_limit);
        loop {
            let placement = self.latest().await?;
            if self.goal != Role::Primary && placement.cluster_version < Version::FOURTH {
                let why = format!("a standby needs cluster version {}", Version::FOURTH);
                return Err(self.failure(Exit::Failed, &why, "Upgrade every node, and run `edkv upgrade finalize`."));
            }
            let status = self.cluster.status_of(&placement).await;
            status.check_allowed(Failure::forbidden)?;
            let state_of = |shard| state_towards(self.goal, &placement, status.leader(shard)?.state);
            if self.goal == Role::Primary && !self.is_forced && may_lose_writes(&placement, state_of) {
                return Err(self.failure(
                    Exit::Failed,
                    "another cluster may have writes that this one lacks",
                    ONLY_BY_FORCE,
                ));
            }
            let step = match &self.attaching {
                Some(attaching) => attaching.following.next_step(&placement, state_of),
                None => next_step(self.goal, &placement, state_of, self.new_id(&placement)),
            };
            if let (Some(attaching), Step::Done | Step::Submit(_), false) =
                (&mut self.attaching, &step, self.has_submitted)
            {
                attaching.attach(&placement, self.time_limit).await?;
                self.has_submitted = true;
            }
            let hindrance = match (step, edkv_cluster::role::hindrance(&placement)) {
                // A node closes its clients' connections a moment after its shards have their role.
                (Step::Done, _) if shows_an_old_id(&status, &placement) => "a node has yet to show its new id".into(),
                (Step::Done, _) => {
                    if let Some(cutover) = self.cutover.as_mut().filter(|_| !self.has_submitted) {
                        cutover.check_repeat().await?;
                    }
                    return Ok(placement);
                }
                (Step::HasKeys(shards), _) => return Err(self.has_keys(&placement, &shards)),
                (Step::Wait(shards), _) => format!("no leader that serves has the cluster's role in {}", list(&shards)),
                (Step::NotWhole(shards), _) if placement.settings.regions.restore.is_some() => {
                    format!("`edkv follow --until` has not finished in {}", list(&shards))
                }
                (Step::NotWhole(shards), _) if shards.is_empty() => {
                    "the source's users have not been copied yet".into()
                }
                (Step::NotWhole(shards), _) => {
                    format!("the first copy of the source is not whole in {}", list(&shards))
                }
                (Step::Submit(_), Some(hindrance)) => hindrance,
                (Step::Submit(op), None) => {
                    let opens = matches!(op, AdminOp::Role(change) if change.role == Role::Primary);
                    if opens && placement.settings.regions.is_copy() {
                        tokio::time::sleep_until((began + crate::init::STREAM_IDS_AHEAD).into()).await;
                    }
                    if let Some(cutover) = &mut self.cutover {
                        cutover.check(&placement).await?;
                    }
                    self.submit(&op, &placement).await?;
                    deadline = Instant::now() + self.time_limit;
                    continue;
                }
            };
            if Instant::now() >= deadline {
                let next = "`edkv status` says more. Run the same command again once that is mended.";
                return Err(self.failure(Exit::Unavailable, &hindrance, next));
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    /// Fails if the cluster is seen to have keys that stand in the way. This changes nothing.
    pub(crate) async fn check_may_begin(&self, placement: &Placement) -> Result<(), Failure> {
        let status = self.cluster.status_of(placement).await;
        let state_of = |shard| state_towards(self.goal, placement, status.leader(shard)?.state);
        match next_step(self.goal, placement, state_of, self.new_id(placement)) {
            Step::HasKeys(shards) => Err(self.has_keys(placement, &shards)),
            _ => Ok(()),
        }
    }

    fn new_id(&self, placement: &Placement) -> RoleId {
        let cutover = self.cutover.as_ref().filter(|_| Role::under(placement.settings.role) == Role::IMPORTING);
        cutover.map_or_else(|| RoleId::from_entropy(fastrand::u64(..)), Cutover::stop_id)
    }

    pub(crate) async fn latest(&mut self) -> Result<Placement, Failure> {
        let fetched = async { self.cluster.catch_up().await.and(self.cluster.fetch().await) }.await;
        match fetched {
            Ok((placement, _)) => Ok(placement),
            Err(_) if self.has_submitted => {
                Err(self.failure(Exit::Unknown, "no node answers", "Run the same command again."))
            }
            Err(failure) => Err(failure),
        }
    }

    /// The meta group refuses a step that a later placement has overtaken. The caller then chooses again.
    async fn submit(&mut self, op: &AdminOp, seen: &Placement) -> Result<(), Failure> {
        let outcome = self.cluster.submit(op).await;
        if outcome.is_ok() || self.latest().await.is_ok_and(|latest| latest.version > seen.version) {
            self.has_submitted = true;
            return Ok(());
        }
        outcome
    }

    fn has_keys(&self, placement: &Placement, shards: &[u32]) -> Failure {
        let why = format!("only an empty cluster can become a standby, and there are keys in {}", list(shards));
        let next = match Role::under(placement.settings.role) {
            _ if self.attaching.is_some() => {
                "--discard deletes them, if one of the two clusters was a copy of the other."
            }
            _ if self.goal == Role::RESTORING => "Restore into a new cluster, with `edkv init --follow`.",
            Role::Primary => {
                "If nobody needs those keys, send FLUSHALL to every master first. `edkv import --only-missing` needs no standby."
            }
            _ => "The cluster takes no writes until `edkv promote`.",
        };
        Failure::new(Exit::Failed, &why, next)
    }

    /// `exit` holds only if nothing has changed.
    fn failure(&self, exit: Exit, why: &str, next: &str) -> Failure {
        match self.has_submitted {
            true => Failure::new(Exit::Unknown, &format!("the change of role is unfinished: {why}"), next),
            false => Failure::new(exit, &format!("{why}, so nothing changed"), next),
        }
    }
}

/// Whether a node that has `placement` has yet to show its clients the id in it.
fn shows_an_old_id(status: &ClusterStatus, placement: &Placement) -> bool {
    let due = placement.ids_for_clients().last().map(ToString::to_string);
    let mut informed =
        status.nodes.iter().flat_map(|node| &node.status).filter(|it| it.cluster_ids.last() == due.as_ref());
    informed.any(|it| it.id_for_clients.is_some() && it.id_for_clients != due)
}

/// The roles that the shards' leaders report, their copies of another cluster's shards, and the shards that miss their standby.
pub(crate) struct Roles(BTreeMap<&'static str, Vec<u32>>, Vec<(u32, CopyStatus)>, Vec<u32>);

impl Roles {
    pub(crate) fn of(status: &ClusterStatus, shards: u32) -> Self {
        let (mut roles, mut copies, mut unacked) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), Vec::new());
        for (shard, leader) in (0..shards).filter_map(|shard| Some((shard, status.leader(shard)?))) {
            roles.entry(Role::under(leader.state.role_order).name()).or_default().push(shard);
            copies.extend(leader.state.copy.clone().map(|copy| (shard, copy)));
            unacked.extend(leader.state.standby.filter(|it| it.is_needed && !it.is_ready).map(|_| shard));
        }
        Self(roles, copies, unacked)
    }

    fn copies_that(&self, test: impl Fn(&CopyStatus) -> bool) -> Vec<u32> {
        self.1.iter().filter(|(_, copy)| test(copy)).map(|&(shard, _)| shard).collect()
    }

    /// The longest lag of any shard, if the cluster has a whole copy of another.
    pub(crate) fn lag_ms(&self) -> Option<u64> {
        self.1
            .iter()
            .map(|(_, copy)| copy.lag_ms)
            .max()
            .filter(|_| self.copies_that(|it| it.position.is_none()).is_empty())
    }

    /// Whether the cluster copies another, and is of little use just now if that is lost. Or it lacks a standby that it needs.
    pub(crate) fn is_behind(&self) -> bool {
        !self.copies_that(|it| it.position.is_none() || it.problem.is_some() || it.lag_ms > LONG_LAG_MS).is_empty()
            || !self.2.is_empty()
    }

    /// Why copies stand still, or confirmations do.
    pub(crate) fn problems_of_copies(&self) -> Vec<String> {
        let problems = BTreeSet::from_iter(self.1.iter().filter_map(|(_, copy)| copy.problem.as_ref()));
        let describe =
            |problem| format!("In {}, {problem}.", list(&self.copies_that(|it| it.problem.as_ref() == Some(problem))));
        let unacked = (!self.2.is_empty()).then(|| {
            format!(
                "Nothing is confirmed in {}, since durability is remote and the standby does not keep up. `edkv config set \
                 durability region` goes on without it; first be sure that it has not been promoted.",
                list(&self.2)
            )
        });
        problems.into_iter().map(describe).chain(unacked).collect()
    }

    /// The cluster's role, if any shard serves. It counts as stopped if its shards differ.
    pub(crate) fn name(&self) -> Option<&'static str> {
        if self.0.len() > 1 { Some(Role::Stopped.name()) } else { self.0.keys().next().copied() }
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.name() == Some(Role::Stopped.name())
    }

    /// What `edkv status` says of a standby.
    pub(crate) fn summary(&self) -> Option<String> {
        let unfinished = self.copies_that(|copy| copy.position.is_none());
        (self.name() == Some(Role::IMPORTING.name())).then(|| match self.lag_ms() {
            Some(lag_ms) => format!("It is a standby of another cluster, and at most {lag_ms} ms behind that."),
            None if self.1.is_empty() => {
                "It is a standby: only `edkv import` can write to it, until `edkv promote`.".into()
            }
            None => {
                format!("It is a standby of another cluster. Its first copy is not whole in {}.", list(&unfinished))
            }
        })
    }

    /// What it says if the shards have no one writer.
    pub(crate) fn problem(&self) -> Option<String> {
        let roles = Vec::from_iter(self.0.iter().map(|(role, shards)| format!("{role} in {}", list(shards))));
        self.is_stopped().then(|| {
            format!(
                "The role is {}. A stopped shard takes no writes. If this cluster's standby has been promoted, `edkv follow \
                 NEW-PRIMARY --discard` deletes this cluster's keys, and makes it the standby. After a recovery or an unfinished \
                 change of role, `edkv promote` opens the cluster to its clients, and `edkv follow` to a source.",
                roles.join(", and ")
            )
        })
    }
}
