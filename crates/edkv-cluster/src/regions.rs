//! What the placement says of another region: the source that this cluster copies, or the standby that copies it.

use std::collections::BTreeMap;

use edkv_acl::{ADMIN, Users, UsersChange};
use edkv_wire::Version;
use edkv_wire::standby::{Role, RoleId};
use serde::{Deserialize, Serialize};

use crate::admin_op::refuse;
use crate::archive::{self, Restore, Rules, Shown};
use crate::{BadAdminOp, ClusterId, Durability, Placement, RoleChange, Settings, role};

/// The settings that a standby takes from its source. The others are about a cluster's own machines.
const COPIED_SETTINGS: [&str; 4] = [Settings::DURABLE_KEYS, "feed.keep", "feed_keys", Settings::KEYSPACE_EVENTS];
/// The most addresses of its source that a standby keeps. Any that answers names all the others.
const MAX_ADDRESSES: usize = 16;
const MAX_ADDRESS_BYTES: usize = 300;

const IN_A_SWITCHOVER: &str =
    "this cluster's standby is taking over, and would miss the change; make it there afterwards";

/// Why a source keeps its standby's link.
pub const NEEDS_ITS_STANDBY: &str = "the source has `durability remote`, so it needs its standby and that one's copy; first run \
                                     `edkv config set durability region` there";

/// A cluster's ties to another. Only roles and [`RegionChange`]s change them. They hold no secret.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Regions {
    /// The cluster that this one copies, or did until a forced promotion of which that cluster has yet to hear.
    pub source: Option<SourceCluster>,
    /// The one standby that may copy this cluster.
    pub standby: Option<Standby>,
    /// Whether this cluster has stopped because its standby was promoted, or is about to be.
    pub is_deposed: bool,
    /// The ids of earlier reigns, oldest first. Clients see them in place of the first `replaced_ids` of [`Placement::ids`].
    pub(crate) ancestry: Vec<RoleId>,
    pub(crate) replaced_ids: u32,
    /// The reign for which this cluster has ended. Clients may have moved to that, so a forced promotion here must succeed it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) successor: Option<RoleId>,
    /// The archive that this cluster follows.
    pub restore: Option<Restore>,
    /// Whether it has followed one before.
    pub(crate) is_restored: bool,
}

/// The source of a standby.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SourceCluster {
    /// The link by which the source knows this standby.
    pub link: RoleId,
    /// The client addresses that the operator gave.
    pub seeds: Vec<String>,
    /// Those of some of the source's nodes, in case the seeds are down.
    pub addresses: Vec<String>,
    /// The [`SourceRules::stamp`] at which users and settings last changed here. `None` until they have been copied.
    pub stamp: Option<(u32, u64)>,
    /// The source's [`Placement::durable_keys_version`] as of that stamp.
    pub rule_version: u64,
    /// Whether this cluster has been promoted since.
    pub is_left: bool,
}

/// The standby of a primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Standby {
    /// Only requests that name this link are served.
    pub link: RoleId,
    /// The standby's first id.
    pub cluster: RoleId,
}

/// What a standby copies from its source's placement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceRules {
    /// The number of the source's refoundings, and its placement's version. A later placement has a higher stamp.
    pub stamp: (u32, u64),
    rule_version: u64,
    ids: Vec<RoleId>,
    addresses: Vec<String>,
    settings: BTreeMap<String, String>,
    users: Users,
}

/// A change of [`Regions`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RegionChange {
    /// On a primary that has so many shards: lets this standby copy it.
    Attach(Standby, u32),
    /// On a primary: forgets the standby with this link.
    Detach(RoleId),
    /// On a primary: stops it, since its standby with this link has been promoted. The second id is the stop's.
    Depose(RoleId, RoleId),
    /// On a cluster that has stopped for `link`: makes it a standby. Each shard that has another link deletes its keys.
    Follow {
        /// The link that the source has attached.
        link: RoleId,
        /// See [`SourceCluster::seeds`].
        seeds: Vec<String>,
        /// The source's [ids](Placement::ids_for_clients).
        ids: Vec<RoleId>,
        /// See [`RoleChange::seen`].
        seen: u64,
    },
    /// On the standby with this link: takes the source's users and settings.
    Copy(RoleId, Box<SourceRules>),
    /// On a promoted standby: the source with this link has stopped, or has forgotten the link.
    Forget(RoleId),
    /// On a primary: [ends](Role::Ended) its reign, so that its standby with this link can take over.
    End {
        /// The standby's link.
        link: RoleId,
        /// See [`RoleChange::seen`].
        seen: u64,
    },
    /// On a standby that has all of its source's ended reign: stops it for the next.
    Halt {
        /// The next reign.
        id: RoleId,
        /// Whether the source has `durability remote`, which the next reign inherits.
        is_remote: bool,
        /// See [`RoleChange::seen`].
        seen: u64,
    },
    /// On a standby that has halted: makes it the primary, and its source the standby.
    TakeOver {
        /// The source, with its [next link](edkv_wire::standby::RoleOrder::next_link).
        standby: Standby,
        /// See [`RoleChange::seen`].
        seen: u64,
    },
    /// Like `Depose`, but a cluster that has ended for the reign with these rules follows that.
    Yield(RoleId, RoleId, Box<SourceRules>),
    /// On a standby of an archive: names the moment that every shard must have, and takes its users and settings.
    Show(Box<(Shown, Rules)>),
    /// On a standby that has taken over: stops it, since its source with this link has been [forced open](overrules) instead.
    /// The second id is the stop's.
    Concede(RoleId, RoleId),
}

impl Regions {
    /// The source, while this cluster's keys are its copy.
    pub fn followed(&self) -> Option<&SourceCluster> {
        self.source.as_ref().filter(|source| !source.is_left)
    }

    /// The ids of the reigns from which this cluster's keys descend.
    pub fn ancestry(&self) -> &[RoleId] {
        &self.ancestry
    }

    /// Whether the keys are a copy of another cluster's, or of an archive's.
    pub fn is_copy(&self) -> bool {
        self.followed().is_some() || self.restore.is_some()
    }

    /// Whether the keys come from another cluster, which may have acknowledged later writes.
    pub fn is_heir(&self) -> bool {
        !self.ancestry.is_empty() || self.is_restored
    }

    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Why no shard may split, if there is a reason. A standby must have its source's shards.
    pub fn hindrance_to_split(&self) -> Option<&'static str> {
        let as_source =
            self.standby.map(|_| "has a standby, which cannot repeat a split; `edkv detach` gives the standby up");
        let of_archive = self.restore.as_ref().map(|_| "is part of a standby of an archive; promote that first");
        self.followed()
            .map(|_| "is part of a standby, which must keep its source's shards")
            .or(as_source)
            .or(of_archive)
    }

    /// Refuses an operator's change that the next copy would undo.
    pub(crate) fn check_own_setting(&self, name: &str) -> Result<(), BadAdminOp> {
        match self.followed() {
            _ if self.is_deposed && self.standby.is_some() && COPIED_SETTINGS.contains(&name) => {
                refuse(IN_A_SWITCHOVER.into())
            }
            Some(_) if COPIED_SETTINGS.contains(&name) => {
                refuse(format!("a standby copies {name}; set it on the source"))
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::check_own_setting`].
    pub(crate) fn check_own_users(&self, change: &UsersChange) -> Result<(), BadAdminOp> {
        match self.followed() {
            _ if self.is_deposed && self.standby.is_some() => refuse(IN_A_SWITCHOVER.into()),
            Some(_) if change.entries.keys().any(|name| name != ADMIN) => {
                refuse("a standby copies every user but admin; change the user on the source".into())
            }
            _ => Ok(()),
        }
    }
}

impl SourceRules {
    /// What the standby of `source` copies of it.
    pub(crate) fn of(source: &Placement) -> Self {
        let mut settings = source.settings.list();
        settings.retain(|name, _| COPIED_SETTINGS.contains(&name.as_str()));
        // The meta group's nodes are in different zones.
        let nodes = source.holders(edkv_wire::META_GROUP).take(MAX_ADDRESSES);
        Self {
            stamp: source.stamp(),
            rule_version: source.durable_keys_version,
            ids: role_ids(&source.with_later_ids(&source.settings.regions.ancestry)),
            addresses: nodes.map(|node| node.client.clone()).collect(),
            settings,
            users: source.users.clone(),
        }
    }
}

/// The same numbers, as [`RegionChange::Follow`] takes them.
pub fn role_ids(ids: &[ClusterId]) -> Vec<RoleId> {
    ids.iter().map(|id| RoleId::from_entropy(id.0)).collect()
}

/// The old primary, if the cluster has taken over as planned, and that one has yet to hear that it is to follow.
pub fn awaited_follower(placement: &Placement) -> Option<Standby> {
    let regions = &placement.settings.regions;
    let has_left = regions.source.as_ref().is_some_and(|source| source.is_left);
    regions.standby.filter(|it| has_left && it.link.twin() == placement.reign())
}

/// Whether `placement` is that of a primary that was forced open after it had ended for the standby which now has these `rules`.
/// The two then have a common past, and the standby does not descend from the present reign. The forced promotion stands.
pub fn overrules(placement: &Placement, rules: &SourceRules) -> bool {
    Role::under(placement.settings.role) == Role::Primary
        && placement.settings.regions.ancestry.iter().any(|id| rules.ids.contains(id))
        && !rules.ids.contains(&placement.reign())
}

/// Call when the cluster is about to be ordered into `role`.
pub(crate) fn take_up_role(placement: &mut Placement, role: Role, id: RoleId) -> Result<(), BadAdminOp> {
    let (is_remote, present) = (placement.settings.is_remote(), Role::under(placement.settings.role));
    let regions = &mut placement.settings.regions;
    let followed = regions.followed().cloned();
    match role {
        Role::Stopped => {}
        Role::Ended if present == Role::Primary && regions.is_deposed => {}
        Role::Ended => return refuse("only a primary's reign can end, for its standby".into()),
        Role::IMPORTING | Role::RESTORING if is_remote && !regions.is_deposed => {
            return refuse(NEEDS_ITS_STANDBY.into());
        }
        Role::COPYING if followed.as_ref().is_some_and(|source| source.link == id) => {}
        Role::COPYING => return refuse("the cluster has no source with that link".into()),
        Role::Primary if followed.as_ref().is_some_and(|source| source.stamp.is_none()) => {
            return refuse("the source's users and settings have not been copied yet".into());
        }
        Role::Primary | Role::Following(_) if followed.is_none() && !regions.is_deposed => {}
        Role::Primary | Role::Following(_) => {
            // An import inherits no client.
            let mut ids = if role == Role::Primary { std::mem::take(&mut regions.ancestry) } else { Vec::new() };
            ids.extend(regions.successor.take().filter(|_| role == Role::Primary));
            regions.is_deposed = false;
            regions.source =
                followed.clone().filter(|_| role == Role::Primary).map(|it| SourceCluster { is_left: true, ..it });
            ids.extend(followed.map(|source| source.link).filter(|&link| link != id));
            ids.extend(role_ids(&placement.with_later_ids(&[])).into_iter().chain([id]));
            placement.set_ancestry(ids);
            confirm_in_region(placement)?;
        }
    }
    Ok(())
}

/// For a cluster that will have no standby to ack for it.
fn confirm_in_region(placement: &mut Placement) -> Result<(), BadAdminOp> {
    placement.set(Settings::DURABILITY, "region")
}

pub(crate) fn change(placement: &mut Placement, change: &RegionChange) -> Result<(), BadAdminOp> {
    if placement.cluster_version < Version::FOURTH {
        return refuse(format!("a standby needs cluster version {}; run `edkv upgrade finalize`", Version::FOURTH));
    }
    let is_remote = placement.settings.is_remote();
    let regions = &mut placement.settings.regions;
    match *change {
        RegionChange::Attach(standby, _) if is_remote && regions.standby != Some(standby) => {
            return refuse(NEEDS_ITS_STANDBY.into());
        }
        RegionChange::Detach(_) if is_remote => return refuse(NEEDS_ITS_STANDBY.into()),
        RegionChange::Attach(standby, shards) => return attach(placement, standby, shards),
        RegionChange::Detach(link) => _ = regions.standby.take_if(|it| it.link == link),
        RegionChange::Depose(link, id) => return depose(placement, link, id),
        RegionChange::End { link, seen } => return end(placement, link, seen),
        RegionChange::Halt { id, is_remote, seen } => return halt(placement, id, is_remote, seen),
        RegionChange::TakeOver { standby, seen } => return take_over(placement, standby, seen),
        RegionChange::Yield(link, id, ref rules) => return yield_to(placement, link, id, rules),
        RegionChange::Concede(link, id) => return concede(placement, link, id),
        RegionChange::Follow { link, ref seeds, ref ids, seen } => return follow(placement, link, (seeds, ids), seen),
        RegionChange::Copy(link, ref rules) => return copy(placement, link, rules),
        RegionChange::Forget(link) => _ = regions.source.take_if(|it| it.link == link && it.is_left),
        RegionChange::Show(ref shown) => return archive::show(placement, &shown.0, &shown.1),
    }
    Ok(())
}

/// From now on the cluster's clients look for another.
fn leave_reign(placement: &mut Placement, change: RoleChange) -> Result<(), BadAdminOp> {
    placement.settings.regions.is_deposed = true;
    placement.set_ancestry(role_ids(&placement.with_later_ids(&placement.settings.regions.ancestry)));
    role::change(placement, &change)
}

fn depose(placement: &mut Placement, link: RoleId, id: RoleId) -> Result<(), BadAdminOp> {
    match placement.settings.regions.standby.take_if(|it| it.link == link) {
        Some(_) => leave_reign(placement, RoleChange { role: Role::Stopped, id, seen: placement.version }),
        None => Ok(()),
    }
}

fn end(placement: &mut Placement, link: RoleId, seen: u64) -> Result<(), BadAdminOp> {
    if placement.settings.regions.standby.is_none_or(|it| it.link != link) {
        return refuse("the source does not know that standby".into());
    }
    // With the same id, the standby's positions stay valid.
    let id = placement.settings.role.map_or(RoleId::from_entropy(placement.first_id().0), |order| order.id);
    leave_reign(placement, RoleChange { role: Role::Ended, id, seen })?;
    placement.settings.regions.successor = placement.settings.role.and_then(|it| it.next_link()).map(RoleId::twin);
    Ok(())
}

fn halt(placement: &mut Placement, id: RoleId, is_remote: bool, seen: u64) -> Result<(), BadAdminOp> {
    if placement.settings.regions.followed().is_none() {
        return refuse("the cluster is no standby".into());
    }
    if is_remote && !placement.settings.is_remote() {
        (placement.settings.durability, placement.durable_keys_version) = (Durability::Remote, placement.version + 2);
    }
    role::change(placement, &RoleChange { role: Role::Stopped, id, seen })
}

fn take_over(placement: &mut Placement, standby: Standby, seen: u64) -> Result<(), BadAdminOp> {
    let (was_standby, durability) = (placement.settings.regions.followed().is_some(), placement.settings.durability);
    role::change(placement, &RoleChange { role: Role::Primary, id: standby.link.twin(), seen })?;
    if was_standby {
        (placement.settings.regions.standby, placement.settings.durability) = (Some(standby), durability);
    }
    Ok(())
}

fn yield_to(placement: &mut Placement, link: RoleId, id: RoleId, rules: &SourceRules) -> Result<(), BadAdminOp> {
    let is_linked = placement.settings.regions.standby.is_some_and(|it| it.link == link);
    let is_opening =
        is_linked && placement.settings.regions.is_deposed && Role::under(placement.settings.role) == Role::Stopped;
    if is_opening || overrules(placement, rules) {
        return refuse("the cluster has been promoted by force since it ended".into());
    }
    let next = placement.settings.role.and_then(|order| order.next_link());
    let Some(next) = next.filter(|next| is_linked && rules.ids.contains(&next.twin())) else {
        return depose(placement, link, id);
    };
    follow(placement, next, (&rules.addresses, &rules.ids), placement.version)?;
    copy(placement, next, rules)
}

fn concede(placement: &mut Placement, link: RoleId, id: RoleId) -> Result<(), BadAdminOp> {
    let Some(follower) = awaited_follower(placement) else { return Ok(()) };
    match placement.settings.regions.source.take_if(|it| it.link == link) {
        Some(_) => depose(placement, follower.link, id),
        None => Ok(()),
    }
}

fn attach(placement: &mut Placement, standby: Standby, shards: u32) -> Result<(), BadAdminOp> {
    if Role::under(placement.settings.role) != Role::Primary {
        return refuse("only a primary can have a standby".into());
    }
    if placement.splitting.is_some() || placement.slots.shard_count() != shards {
        return refuse("the source's shards have just been split, or are being split".into());
    }
    match placement.settings.regions.standby.replace(standby) {
        Some(other) if other.cluster != standby.cluster => refuse(format!(
            "the source has another standby, {}; `edkv detach` on the source gives that up",
            other.cluster
        )),
        _ => Ok(()),
    }
}

fn follow(
    placement: &mut Placement,
    link: RoleId,
    (seeds, ids): (&[String], &[RoleId]),
    seen: u64,
) -> Result<(), BadAdminOp> {
    if !(1..=MAX_ADDRESSES).contains(&seeds.len()) || seeds.iter().any(|seed| seed.len() > MAX_ADDRESS_BYTES) {
        return refuse(format!("a source has 1 to {MAX_ADDRESSES} addresses, of at most {MAX_ADDRESS_BYTES} bytes"));
    }
    let regions = &mut placement.settings.regions;
    match regions.source.as_mut().filter(|source| source.link == link && !source.is_left) {
        Some(source) => source.seeds = seeds.to_vec(),
        None => {
            let (addresses, stamp, rule_version, is_left) = Default::default();
            let source = SourceCluster { link, seeds: seeds.to_vec(), addresses, stamp, rule_version, is_left };
            *regions = Regions { source: Some(source), ..Regions::default() };
            placement.set_ancestry(ids.to_vec());
        }
    }
    confirm_in_region(placement)?;
    role::change(placement, &RoleChange { role: Role::COPYING, id: link, seen })
}

fn copy(placement: &mut Placement, link: RoleId, rules: &SourceRules) -> Result<(), BadAdminOp> {
    let is_news = |source: &SourceCluster| source.link == link && source.stamp < Some(rules.stamp);
    if !placement.settings.regions.followed().is_some_and(is_news) {
        return Ok(());
    }
    let before = (placement.settings.clone(), placement.users.version);
    let settings = rules.settings.iter().filter(|(name, _)| COPIED_SETTINGS.contains(&name.as_str()));
    let own = placement.settings.list();
    for (name, value) in settings.filter(|&(name, value)| own.get(name) != Some(value)) {
        placement.set(name, value)?;
    }
    copy_users(placement, &rules.users)?;
    placement.settings.regions.ancestry.clone_from(&rules.ids);
    if let Some(source) = &mut placement.settings.regions.source {
        (source.addresses, source.rule_version) = (rules.addresses.clone(), rules.rule_version);
    }
    // The source's moves would otherwise each cost a version here too.
    let has_changed = (&before.0, before.1) != (&placement.settings, placement.users.version);
    let source = placement.settings.regions.source.as_mut().filter(|source| has_changed || source.stamp.is_none());
    source.into_iter().for_each(|source| source.stamp = Some(rules.stamp));
    Ok(())
}

/// Replaces every user but `admin` with `theirs`.
pub(crate) fn copy_users(placement: &mut Placement, theirs: &Users) -> Result<(), BadAdminOp> {
    let ours = &placement.users;
    let content = |users: &Users, name| users.get(name).map(|it| (it.user.clone(), it.retired.clone()));
    let names = ours.iter().chain(theirs.iter()).map(|(name, _)| name);
    let changed = names.filter(|&name| name != ADMIN && content(ours, name) != content(theirs, name));
    let entries = BTreeMap::from_iter(changed.map(|name| (name.to_owned(), theirs.get(name).cloned())));
    if entries.is_empty() {
        return Ok(());
    }
    placement.change_users(&UsersChange { base: placement.users.version, entries })
}
