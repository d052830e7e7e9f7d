//! The users and the rule for durable keys with which a refounded cluster goes on.
//!
//! A change of either is confirmed once it is in the logs of the meta group and the shards. The nodes that are left may
//! have it only there, and in no placement. So each replica shows what its log holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use edkv_acl::{Users, UsersChange};
use edkv_cluster::{KeyPatterns, Placement};
use edkv_wire::{META_GROUP, Version};
use serde::{Deserialize, Serialize};

use super::request::Description;
use crate::rebalance::last_logged_placement;
use crate::replica::Shard;

/// What one replica's log holds. This is sent as JSON, so it may gain fields.
#[derive(Serialize, Deserialize)]
pub(super) struct LoggedRules {
    /// See [`Placement::durable_keys_version`].
    version: u64,
    patterns: String,
    durable_users: String,
    /// Only the meta group's log has any.
    users: Users,
}

impl LoggedRules {
    /// What `replica` holds, if any of that is later than in the node's `placement`.
    pub(super) fn of(replica: &mut Shard, placement: &Placement) -> Option<Self> {
        let logged = if replica.number() == META_GROUP {
            let Placement { durable_keys_version: version, settings, users, .. } =
                last_logged_placement(replica).filter(|it| it.cluster_id == placement.cluster_id)?;
            Self {
                version,
                patterns: settings.durable_keys.as_str().into(),
                durable_users: users.durable_names(),
                users,
            }
        } else {
            let rule = replica.store().durable_rule().clone();
            Self { version: rule.version, patterns: rule.patterns, durable_users: rule.users, users: Users::default() }
        };
        (logged.version > placement.durable_keys_version || logged.users.version > placement.users.version)
            .then_some(logged)
    }

    /// `placement`, with any later users and rule for durable keys that the logs of its `nodes` hold.
    pub(super) fn added_to<'a>(placement: &Placement, nodes: impl Iterator<Item = &'a Description>) -> Placement {
        let texts = nodes.flat_map(|node| &node.replicas).filter_map(|it| it.logged_rules.as_deref());
        let logged = BTreeSet::from_iter(texts).into_iter().filter_map(|text| serde_json::from_str(text).ok());
        let mut placement = placement.clone();
        Self::add_all(&Vec::from_iter(logged), &mut placement);
        placement
    }

    /// Gives `placement` the latest users among `logged`. Every key and user that a later rule makes durable becomes so too.
    /// No pattern is taken away, since the end of a log may never have committed.
    fn add_all(logged: &[Self], placement: &mut Placement) {
        if placement.cluster_version < Version::THIRD {
            return;
        }
        let all_users = logged.iter().map(|it| &it.users).chain([&placement.users]);
        placement.users = all_users.max_by_key(|users| users.version).expect("there is one").clone();
        let mut later = Vec::from_iter(logged.iter().filter(|it| it.version > placement.durable_keys_version));
        later.sort_by_key(|it| it.version);
        later.into_iter().for_each(|rules| rules.add_to(placement));
    }

    fn add_to(&self, placement: &mut Placement) {
        let Placement { settings, users, durable_keys_version, .. } = placement;
        settings.durable_keys = united_patterns(&self.patterns, &settings.durable_keys);
        let names = || self.durable_users.split_whitespace();
        let made_durable = |name: &str| {
            let mut entry = users.get(name).filter(|it| !it.user.is_durable && self.version > users.version)?.clone();
            Arc::make_mut(&mut entry.user).is_durable = true;
            Some((name.to_owned(), Some(entry)))
        };
        let change = UsersChange { base: users.version, entries: names().filter_map(made_durable).collect() };
        if !change.entries.is_empty()
            && let Ok(changed) = users.after(&change, self.version)
        {
            *users = changed;
        }
        // Otherwise the shards' own rule must go on outranking the placement's.
        if names().all(|name| users.get(name).is_some_and(|it| it.user.is_durable)) {
            *durable_keys_version = self.version;
        }
    }
}

/// The patterns of both rules, or only the `later` ones if together they are over the setting's limit.
pub(super) fn united_patterns(later: &str, earlier: &KeyPatterns) -> KeyPatterns {
    let others = earlier.as_str().split_whitespace().filter(|&it| later.split_whitespace().all(|own| own != it));
    let both = Vec::from_iter(later.split_whitespace().chain(others)).join(" ");
    both.parse().or_else(|_| later.parse()).unwrap_or_else(|_| earlier.clone())
}
