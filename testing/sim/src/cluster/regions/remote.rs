//! The operator's changes of `durability`, and the check of [bills](super::bills) against the two promises of `remote`.
//!
//! The standby must have committed whatever a reply vouches for. And once the standby's shard has stopped for a promotion, only
//! reads may still succeed in the old primary.

use ed_raft::Time;
use edkv_cluster::regions::RegionChange;
use edkv_cluster::{AdminOp, Settings};
use edkv_core::rebalance::Host;
use edkv_core::standby::relay::Wish;
use edkv_wire::standby::{Role, RoleId, RoleOrder};
use edkv_wire::status::ReplicaStatus;

use super::bills::{Bill, Claim, DURABLE_KEYS, Ending};
use super::{Exchange, LAST_TICKS, Regions, TAGS};
use crate::cluster::TICK;
use crate::cluster::faults::Fault;
use crate::rng::RngExt;
use crate::{Count, Rule};

/// So many commands may wait at once.
const MOST_BILLS: usize = 40;

#[derive(Default)]
pub(super) struct Billing {
    wants_region: bool,
    /// For each region: set from when `edkv config set durability remote` has succeeded, until that may be undone.
    spells: [Option<Spell>; 2],
    open: Vec<Sent>,
    /// Until then nothing is written, so that only a round can fence an old primary.
    quiet_until: Time,
    confirmed: u32,
    unknown: u32,
}

/// One stretch of `durability remote`.
#[derive(Clone, Copy, PartialEq)]
struct Spell {
    since: Time,
    link: RoleId,
    /// The version of the standby's order to follow.
    order: u64,
}

struct Sent {
    bill: Bill,
    region: usize,
    spell: Option<Spell>,
    /// Whether the standby's shard had stopped by then.
    is_late: bool,
}

impl Billing {
    /// Call before `op` is submitted to `region`.
    pub(super) fn note(&mut self, region: usize, op: &AdminOp) {
        if !matches!(op, AdminOp::Region(RegionChange::Attach(..) | RegionChange::End { .. })) {
            self.spells[region] = None;
        }
    }
}

impl Regions {
    pub(super) fn is_quiet(&self) -> bool {
        self.now() < self.billing.quiet_until
    }

    /// Half of the promotions meet an idle primary, and some a standby's leader that is paused.
    pub(super) fn prepare_for_a_promotion(&mut self) {
        // Only a primary that was idle before the pause has an ack for all that it has written.
        let was_quiet = self.is_quiet();
        if was_quiet || self.rng.bool() {
            self.billing.quiet_until = self.now() + 150 * TICK;
            let standby = &mut self.clusters[1 - self.primary];
            let leader = standby.serving(0).next().map(|(id, _)| id).filter(|_| was_quiet);
            let Some(id) = leader else { return };
            standby.inject(Fault::Pause, id);
            standby.machines[id].idle_until = self.billing.quiet_until;
            // Late requests then fetch rounds that begin after the stop.
            let asks = self.exchanges.iter().filter(|it| matches!(it.request.wish, Wish::Entries(_)));
            let late = asks.cycle().zip(5..15).map(|(it, step)| Exchange {
                due: it.due + 10 * step * TICK,
                reply: None,
                ..it.clone()
            });
            self.exchanges.extend(Vec::from_iter(late));
        }
    }

    fn every_leader(&self, test: impl Fn(&ReplicaStatus) -> bool) -> bool {
        let has_one = |shard| self.clusters[self.primary].statuses(shard).iter().any(|(_, it)| it.serving && test(it));
        (0..TAGS.len() as u32).all(has_one)
    }

    /// Takes a step of `edkv config set`, while no other command runs.
    pub(super) fn change_durability(&mut self) {
        self.billing.wants_region ^=
            !self.is_healed && self.rng.u32(..if self.billing.wants_region { 200 } else { 900 }) == 0;
        let (region, is_idle) = (self.primary, self.command.is_none() && self.op.is_none() && self.is_followed);
        let placement =
            self.clusters[region].placement().filter(|it| is_idle && it.version >= self.least_versions[region]);
        let Some((placement, standby)) = placement.zip(self.clusters[1 - region].placement()) else { return };
        let set = |name: &str, value: &str| Some((region, AdminOp::Set { name: name.into(), value: value.into() }));
        match (placement.settings.is_remote(), self.billing.wants_region) {
            _ if placement.settings.durable_keys.is_off() => self.op = set(Settings::DURABLE_KEYS, DURABLE_KEYS),
            (true, true) => self.op = set(Settings::DURABILITY, "region"),
            (false, false) if self.every_leader(|it| it.standby.is_some_and(|it| it.is_ready)) => {
                self.op = set(Settings::DURABILITY, "remote");
            }
            (true, false)
                if self.billing.spells[region].is_none()
                    && self.every_leader(|it| it.durable_keys_version >= placement.durable_keys_version) =>
            {
                let (since, order) = (self.now(), RoleOrder::version_of(standby.settings.role));
                self.billing.spells[region] =
                    placement.settings.regions.standby.map(|standby| Spell { since, link: standby.link, order });
            }
            _ => {}
        }
    }

    /// Clients try both regions.
    pub(super) fn bill(&mut self) {
        let (region, shard) = (self.rng.usize(..2), self.rng.usize(..TAGS.len()));
        let spell = self.billing.spells[region];
        if spell.is_some() && !self.is_healed && self.rng.u32(..150) == 0 {
            self.billing.quiet_until = self.billing.quiet_until.max(self.now() + 150 * TICK);
        }
        if self.billing.open.len() >= MOST_BILLS || !self.rng.percent(if spell.is_some() { 60 } else { 5 }) {
            return;
        }
        let (is_quiet, place) = (self.is_quiet(), (shard as u32, TAGS[shard]));
        let times = (is_quiet, spell.map(|it| it.since));
        let Some(bill) = Bill::send(&self.clusters[region], place, times, &mut self.rng) else { return };
        let orders = self.clusters[1 - region]
            .members()
            .filter_map(|(_, node)| node.with_shard(place.0, |it| it.store().role())?);
        let has_stopped = |spell: Spell| { orders }.any(|it| it.version > spell.order && it.role != Role::COPYING);
        let is_late = spell.is_some_and(has_stopped);
        if is_late {
            self.clusters[region].stats.count(Count::FencedBills);
        }
        self.billing.open.push(Sent { bill, region, spell, is_late });
    }

    pub(super) fn check_bills(&mut self) {
        for Sent { bill, region, spell, is_late } in std::mem::take(&mut self.billing.open) {
            let (command, shard, is_read) = (bill.command.clone(), bill.shard, bill.is_read);
            // A refounding may lose the setting.
            let is_remote = self.clusters[region].placement().is_some_and(|it| it.settings.is_remote());
            let lasting = spell.filter(|_| is_remote && spell == self.billing.spells[region]);
            match (bill.poll(&self.clusters[region]), lasting) {
                (Err(bill), _) => self.billing.open.push(Sent { bill: *bill, region, spell, is_late }),
                (Ok(Ending::Confirmed(claim)), Some(spell)) => {
                    self.clusters[region].stats.count(Count::RemoteConfirmations);
                    self.billing.confirmed += 1;
                    let says = || format!("{command} has vouched for {claim:?}, which the standby lacks");
                    self.require(self.is_copied(spell.link, shard, &claim), Rule::Remote, says);
                    let says = || format!("{command} was sent after the standby had stopped, and was confirmed");
                    self.require(!is_late || is_read, Rule::Reign, says);
                }
                (Ok(Ending::Unknown), _) => self.billing.unknown += 1,
                (Ok(_), _) => {}
            }
        }
    }

    fn is_copied(&self, link: RoleId, shard: u32, claim: &Claim) -> bool {
        self.committed.get(&(link.0.get(), shard)).is_some_and(|position| match claim {
            Claim::Count(key, count) => {
                let record = self.states.get(position).and_then(|keys| keys.get(key.as_bytes()));
                let digits = record.and_then(|record| edkv_store::strings_in(record).next());
                digits.and_then(|it| str::from_utf8(it).ok()?.parse().ok()).unwrap_or(0) >= *count
            }
            Claim::Place(place) => place.history == position.history && place.index <= position.index,
            Claim::Nothing => true,
        })
    }

    /// With no faults left, billing must succeed, and a change of home must leave no write in doubt.
    pub(super) fn bill_through_a_handover(&mut self) {
        let has_billed = (0..LAST_TICKS).any(|_| {
            self.change_durability();
            self.bill();
            self.tick();
            self.billing.confirmed >= 10
        });
        self.require(has_billed, Rule::Progress, || "healthy regions confirm nothing under `durability remote`".into());
        let Some(placement) = self.clusters[self.primary].placement() else { return };
        let other_zone =
            placement.replicas(0).map(|node| &node.zone).find(|&zone| *zone != placement.group(0).home_zone);
        self.clusters[self.primary].op = other_zone.map(|zone| AdminOp::Home { shards: vec![0], zone: zone.clone() });
        self.billing.unknown = 0;
        for tick in 0..350 {
            self.clusters[self.primary].give_admin_op();
            if tick < 120 {
                self.bill();
            }
            self.tick();
        }
        self.require(self.billing.unknown == 0, Rule::RemoteHandover, || "a write has ended in UNKNOWN".into());
    }
}
