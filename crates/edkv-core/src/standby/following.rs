//! The decisions of `edkv follow ADDR`, which makes a cluster the standby of another.

use edkv_cluster::regions::{RegionChange, Standby, role_ids};
use edkv_cluster::{AdminOp, Placement, RoleChange};
use edkv_wire::Version;
use edkv_wire::standby::{Role, RoleId};

use super::switch::{ShardState, Shards, Step};

/// One run of the command. Submit its [attachment](Self::attachment) to the source before any step to the standby.
#[derive(Clone, Debug)]
pub struct Following {
    /// The standby's link.
    pub link: RoleId,
    /// The operation by which the source lets the standby copy it.
    pub attachment: AdminOp,
    seeds: Vec<String>,
    ids: Vec<RoleId>,
    /// Whether the operator gives the keys up.
    discards: bool,
    /// Whether the standby had this link when the run began.
    keeps_link: bool,
}

/// Why one cluster must not follow another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    /// The two addresses are of one cluster.
    #[error("a cluster cannot follow itself")]
    Itself,
    /// One of them has not been finalized.
    #[error("both clusters need cluster version {} or later, and the standby's must not be the older", Version::FOURTH)]
    Version,
    /// The addresses may be swapped.
    #[error("the source is no primary, but a standby or stopped. Are the two addresses swapped?")]
    NoPrimary,
    /// The addresses may be swapped, and the new primary would be wiped.
    #[error("this cluster has taken over from the source, and has the later writes. Are the two addresses swapped?")]
    Ancestor,
    /// The slots are divided otherwise.
    #[error("the source has {0} shards, and a standby needs the same shards, with the same slots")]
    OtherShards(u32),
    /// The source's placement names another.
    #[error("the source has another standby, {0}; `edkv detach` on the source gives that up")]
    Taken(RoleId),
    /// The source would confirm without a whole copy.
    #[error("{}", edkv_cluster::regions::NEEDS_ITS_STANDBY)]
    Remote,
    /// One of the addresses may be wrong, and some other cluster would be wiped.
    #[error("neither cluster was ever a copy of the other, so --discard deletes nothing here")]
    Unrelated,
}

impl Following {
    /// Has `standby` follow `source`, which is at `seeds`. It keeps its link and its copy, if it has those and does not
    /// `discard` them.
    pub fn plan(
        standby: &Placement,
        (source, seeds): (&Placement, &[String]),
        discards: bool,
        fresh_id: RoleId,
    ) -> Result<Self, Unfit> {
        let (regions, ids) = (&standby.settings.regions, role_ids(&source.ids_for_clients()));
        let (cluster, attached) = (RoleId::from_entropy(standby.first_id().0), source.settings.regions.standby);
        let has_taken_over = regions.followed().is_none() && regions.ancestry().contains(&source.reign());
        let own_ids = role_ids(&standby.ids);
        let is_related = regions.ancestry().iter().chain(&own_ids).any(|id| ids.contains(id));
        Self::check_formats(standby, source)?;
        match attached.filter(|it| it.cluster != cluster) {
            _ if has_taken_over && !mutant::on("follow-an-ancestor") => return Err(Unfit::Ancestor),
            _ if discards && !is_related => return Err(Unfit::Unrelated),
            Some(other) => return Err(Unfit::Taken(other.cluster)),
            None => {}
        }
        // The source checks each position, so a copy may go on even if the source has forgotten its link.
        let kept = regions.followed().map(|it| it.link).filter(|_| is_related && !discards);
        let link = kept.unwrap_or(fresh_id);
        if source.settings.is_remote() && attached.is_none_or(|it| it.link != link) {
            return Err(Unfit::Remote);
        }
        let attachment = AdminOp::Region(RegionChange::Attach(Standby { link, cluster }, standby.slots.shard_count()));
        Ok(Self { link, attachment, seeds: seeds.to_vec(), ids, discards, keeps_link: kept.is_some() })
    }

    /// The checks that need nothing of the standby but its id, its version and its slots.
    pub fn check_formats(standby: &Placement, source: &Placement) -> Result<(), Unfit> {
        match Role::under(source.settings.role) {
            _ if standby.first_id() == source.first_id() => Err(Unfit::Itself),
            _ if source.cluster_version < Version::FOURTH || standby.cluster_version < source.cluster_version => {
                Err(Unfit::Version)
            }
            Role::Stopped | Role::Ended | Role::Following(_) => Err(Unfit::NoPrimary),
            Role::Primary if standby.slots != source.slots => Err(Unfit::OtherShards(source.slots.shard_count())),
            Role::Primary => Ok(()),
        }
    }

    /// Like [`next_step`](super::next_step), for the standby.
    pub fn next_step(&self, placement: &Placement, state_of: impl Fn(u32) -> Option<ShardState>) -> Step {
        let shards = match Shards::of(placement, state_of) {
            Ok(shards) => shards,
            Err(lagging) => return Step::Wait(lagging),
        };
        let (link, seen) = (self.link, placement.version);
        let role = shards.agreed.filter(|order| order.id == link).map(|order| order.role);
        let has_seeds = placement.settings.regions.followed().is_some_and(|source| source.seeds == self.seeds);
        // Only the shard knows that its keys are a copy. The placement may have missed a promotion, and a recovery stops a primary.
        let is_copy = |state: &ShardState| self.keeps_link && state.is_whole_copy.is_some();
        let with_keys = shards.that(|state| state.may_have_keys && !self.discards && !is_copy(state));
        match role {
            Some(Role::COPYING) if has_seeds && shards.all_have(Role::COPYING) => Step::Done,
            // Once the shards have stopped, no write can come between this check and the next role.
            _ if role != Some(Role::COPYING) && !with_keys.is_empty() => Step::HasKeys(with_keys),
            Some(Role::COPYING | Role::Stopped) => {
                let (seeds, ids) = (self.seeds.clone(), self.ids.clone());
                Step::Submit(AdminOp::Region(RegionChange::Follow { link, seeds, ids, seen }))
            }
            _ => Step::Submit(AdminOp::Role(RoleChange { role: Role::Stopped, id: link, seen })),
        }
    }
}

#[cfg(test)]
mod tests {
    use edkv_cluster::{ClusterFile, ClusterId};
    use edkv_wire::standby::RoleOrder;

    use super::*;

    fn cluster(id: u64) -> Placement {
        let node = "[[node]]\nid = 'a0'\nzone = 'a'\nclient = 'a0:1'\npeer = 'a0:2'\n";
        let file: ClusterFile = format!("name = 't'\nshards = 1\nreplicas = 1\n{node}").parse().unwrap();
        Placement { cluster_version: Version::FOURTH, ..Placement::initial(&file).with_id(ClusterId(id)) }
    }

    #[test]
    fn a_follow_deletes_no_key_of_a_promotion_that_its_placement_has_missed() {
        let (east, mut west, seeds) = (cluster(1), cluster(2), ["a0:1".to_owned()]);
        let plan = |west: &Placement, id| Following::plan(west, (&east, &seeds), false, RoleId::from_entropy(id));
        let shard = |order, may_have_keys| move |_| Some(ShardState { order, may_have_keys, is_whole_copy: None });
        let first = plan(&west, 5).unwrap();
        while let Step::Submit(op) = first.next_step(&west, shard(west.settings.role, false)) {
            west = west.apply(&op).unwrap().unwrap();
        }
        let (again, copying) = (plan(&west, 6).unwrap(), west.settings.role.unwrap());
        assert_eq!(again.next_step(&west, shard(Some(copying), true)), Step::Done);
        let later =
            |role| Some(RoleOrder { version: copying.version + 2, role, id: RoleId::from_entropy(7), ..copying });
        let copy = |_| Some(ShardState { order: later(Role::Stopped), may_have_keys: true, is_whole_copy: Some(true) });
        assert!(matches!(again.next_step(&west, copy), Step::Submit(_)));
        assert_eq!(again.next_step(&west, shard(later(Role::Stopped), true)), Step::HasKeys(vec![0]));
        assert_eq!(again.next_step(&west, shard(later(Role::Primary), true)), Step::HasKeys(vec![0]));
    }
}
