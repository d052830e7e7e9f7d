//! The operator's planned switchovers.

use ed_raft::Time;
use edkv_cluster::AdminOp;
use edkv_cluster::regions::RegionChange;
use edkv_core::rebalance::Host;
use edkv_core::standby::switchover::{Move, Obstacle, Side, next_move};
use edkv_wire::Receipt;
use edkv_wire::standby::Role;

use super::{Regions, TAGS, keys_of};
use crate::cluster::TICK;
use crate::{Count, Rule};

impl Regions {
    /// Takes a step of a switchover that `began` then.
    pub(super) fn switch_over(&mut self, began: Time) {
        let regions = [self.primary, 1 - self.primary];
        let [Some(theirs), Some(ours)] = regions.map(|region| self.clusters[region].placement()) else { return };
        let leaders = regions.map(|region| {
            let of = |shard| self.clusters[region].statuses(shard).into_iter().map(|(_, it)| it).find(|it| it.serving);
            Vec::from_iter((0..TAGS.len() as u32).map(of))
        });
        if ours.settings.regions.followed().is_none() {
            let has_role = |side: usize, role| {
                leaders[side].iter().all(|it| it.as_ref().is_some_and(|it| Role::under(it.role_order) == role))
            };
            if has_role(0, Role::COPYING) && has_role(1, Role::Primary) {
                (self.primary, self.command) = (regions[1], None);
                self.clusters[0].stats.count(Count::Switchovers);
            }
            return;
        }
        let [source, standby] = [(&theirs, &leaders[0]), (&ours, &leaders[1])]
            .map(|(placement, leaders)| Side { placement, leaders: leaders.iter().map(Option::as_ref).collect() });
        let (has_ended, waited) = (Role::under(theirs.settings.role) == Role::Ended, self.now() - began);
        match next_move(&source, &standby, waited) {
            Ok(Move::End(op)) => self.op = Some((regions[0], op)),
            Ok(Move::Halt(op)) => self.op = Some((regions[1], op)),
            Ok(Move::TakeOver(op)) => {
                self.check_nothing_is_lost(&op);
                self.op = Some((regions[1], op));
            }
            Err(obstacle) if !has_ended && (matches!(obstacle, Obstacle::Final(_)) || waited > 200 * TICK) => {
                self.command = None
            }
            Err(_) => {}
        }
    }

    fn check_nothing_is_lost(&mut self, take_over: &AdminOp) {
        let AdminOp::Region(RegionChange::TakeOver { standby, .. }) = take_over else { return };
        for shard in 0..TAGS.len() as u32 {
            let keys =
                self.clusters[1 - self.primary].leader(shard).and_then(|node| node.with_shard(shard, |it| keys_of(it)));
            let is_same = keys.as_ref() == self.states.get(&Receipt { shard, ..standby.link.start_of_reign() });
            self.require(is_same, Rule::Switchover, || {
                format!("shard {shard} opens with other keys than it ended with")
            });
        }
    }
}
