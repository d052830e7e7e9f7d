//! The shard's role, as its log and its snapshots hold it. The store only keeps the role, and the shard enforces it.
//!
//! A backup leaves the role out, and a recovery's seed has only a stop in its place.

use edkv_wire::standby::RoleOrder;

use crate::effect::{Change, Kind};

/// A body is the order, in postcard.
pub(crate) fn from_body(body: &[u8]) -> Option<RoleOrder> {
    match postcard::take_from_bytes(body) {
        Ok((order, [])) => Some(order),
        _ => None,
    }
}

/// The order in `effect`, if that is a role.
pub fn role_in(effect: &[u8]) -> Option<RoleOrder> {
    Change::take(effect).filter(|(change, _)| change.kind == Kind::Role).and_then(|(change, _)| from_body(change.body))
}

pub(crate) fn with_change<T>(order: &RoleOrder, take: impl FnOnce(Change) -> T) -> T {
    let body = postcard::to_stdvec(order).expect("plain data can be written to memory");
    take(Change { kind: Kind::Role, key: &[], expires_at: None, body: &body })
}

/// The last order that has committed.
#[derive(Clone, Copy, Default)]
pub(crate) struct LoggedRole(pub(crate) Option<RoleOrder>);

impl LoggedRole {
    /// Call with each committed change.
    #[inline]
    pub(crate) fn apply(&mut self, change: &Change) {
        if change.kind == Kind::Role {
            self.0 = from_body(change.body);
        }
    }

    /// The role's part of a snapshot.
    pub(crate) fn to_chunk(self) -> Vec<u8> {
        self.0.map(|order| with_change(&order, |change| change.to_shared().to_vec())).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use edkv_wire::resp::Writer;
    use edkv_wire::standby::{Role, RoleId};
    use edkv_wire::{Split, Version};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::{Context, Decision, Effect, Growth, Snapshot, Store, validate, version_of};

    fn orders() -> impl Strategy<Value = RoleOrder> {
        let roles = proptest::sample::select(&[Role::Primary, Role::Stopped, Role::IMPORTING, Role::Ended]);
        (any::<u64>(), roles, any::<[u64; 2]>()).prop_map(|(version, role, ids)| {
            let [id, first_history] = ids.map(RoleId::from_entropy);
            RoleOrder { version, role, id, first_history }
        })
    }

    fn role_after_loading(mut snapshot: Snapshot) -> Option<RoleOrder> {
        let (mut copy, mut chunk) = (Store::new(3), Vec::new());
        while snapshot.next_chunk(&mut chunk) {
            copy.load_chunk(&chunk).unwrap();
        }
        copy.role()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_role_reaches_followers_snapshots_and_children_and_no_backup_or_seed(order in orders()) {
            let (mut leader, mut follower, room) = (Store::new(1), Store::new(2), usize::MAX);
            let context = Context { now_ms: 0, uncertainty_ms: 0, index: 1, room, memory_room: room, growth: Growth::ANY };
            leader.execute_all(context, &mut Writer::default(), |keys, _| keys.set_role(&order)).unwrap();
            let effect = Effect::from(leader.take_effect().unwrap());
            prop_assert_eq!((leader.role(), version_of(&effect)), (None, Ok(Version::FOURTH)));
            prop_assert_eq!(role_after_loading(follower.snapshot_with(vec![effect.clone()])), None);
            for store in [&mut leader, &mut follower] {
                store.commit(1, &effect).unwrap();
                prop_assert_eq!([store.role(), role_after_loading(store.snapshot())], [Some(order); 2]);
                prop_assert_eq!(role_after_loading(store.snapshot().keys_only()), None);
                prop_assert!(store.is_empty());
            }
            let split = Split { parent: 0, child: 1, first: 0, at: 8, last: 16_383, epoch: 1, index: 2, order: 1 };
            prop_assert_eq!(leader.decide(Decision::Split(split)).unwrap().role(), Some(order));
        }

        #[test]
        fn a_body_that_is_cut_or_extended_is_refused(order in orders(), cut in 1..30usize, extra: u8) {
            let body = postcard::to_stdvec(&order).unwrap();
            for body in [&body[..body.len() - cut], &[&body[..], &[extra]].concat()] {
                let change = Change { kind: Kind::Role, key: &[], expires_at: None, body };
                prop_assert!(validate(&change.to_shared()).is_err());
            }
        }
    }
}
