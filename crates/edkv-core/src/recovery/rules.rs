//! The users and the rule for durable keys with which a refounded cluster goes on.
//!
//! A change of either is confirmed once it is in the logs of the meta group and the shards. The nodes that are left may
//! have it only there, and in no placement. So each replica shows what its log holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use edkv_acl::{BadRule, Users, UsersChange};
use edkv_cluster::{Durability, KeyPatterns, Placement};
use edkv_store::DurableRule;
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
    #[serde(default)]
    is_remote: bool,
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
                is_remote: settings.is_remote(),
                users,
            }
        } else {
            let DurableRule { version, patterns, users, is_remote } = replica.store().durable_rule().clone();
            Self { version, patterns, durable_users: users, is_remote, users: Users::default() }
        };
        (logged.version > placement.durable_keys_version || logged.users.version > placement.users.version)
            .then_some(logged)
    }

    fn shown_by<'a>(nodes: impl Iterator<Item = &'a Description>) -> Vec<Self> {
        let texts = nodes.flat_map(|node| &node.replicas).filter_map(|it| it.logged_rules.as_deref());
        BTreeSet::from_iter(texts).into_iter().filter_map(|text| serde_json::from_str(text).ok()).collect()
    }

    /// `placement`, with any later users and rule for durable keys that the logs of its `nodes` hold.
    pub(super) fn added_to<'a>(placement: &Placement, nodes: impl Iterator<Item = &'a Description>) -> Placement {
        let mut placement = placement.clone();
        Self::add_all(&Self::shown_by(nodes), &mut placement);
        placement
    }

    /// Whether a log of `nodes` names a durable user. A shard's log may do so although no list of users has survived.
    pub(super) fn name_a_user<'a>(nodes: impl Iterator<Item = &'a Description>) -> bool {
        Self::shown_by(nodes).iter().any(|it| !it.durable_users.is_empty())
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
        let Placement { settings, users, durable_keys_version, cluster_version, .. } = placement;
        if self.is_remote {
            // The shards' own rule must go on outranking that of a placement which cannot have the setting.
            if *cluster_version < Version::FOURTH {
                return;
            }
            settings.durability = Durability::Remote;
        }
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

/// Whether `other` is of another cluster than `own`, and made the change with this `number` after the two had parted.
pub(super) fn is_news_to(own: &Placement, other: &Placement, number: u64) -> bool {
    // A change's number is one more than the placement version that made it.
    let is_later = |shared: u64| number > shared.saturating_add(1);
    other.cluster_id != own.cluster_id && own.last_version_shared_with(other).is_some_and(is_later)
}

/// Gives `founding`, the first placement of a new cluster, the operator's list of users.
pub(super) fn replace_users(founding: &mut Placement, list: &Users) -> Result<(), BadRule> {
    founding.users = founding.users.replaced_by(list, founding.version + 1)?;
    // The shards may have logged other durable users, even if the list that is replaced named the same.
    founding.durable_keys_version = founding.users.version;
    Ok(())
}

/// A chunk of the seed of the closed `shard`. A rule in it may be from another refounding, and would then outrank the next
/// changes of `placement`. So it counts as made no later than the close, and does not end `durability remote`.
pub(super) fn with_rule_in_order(chunk: Vec<u8>, placement: &Placement, shard: u32) -> Vec<u8> {
    let Some(rule) = DurableRule::in_chunk(&chunk) else { return chunk };
    let Some(keys) = chunk.strip_prefix(&rule.to_chunk()[..]) else { return chunk };
    let version = rule.version.min(placement.group(shard).history.revision);
    let is_remote = rule.is_remote || placement.settings.is_remote();
    [&DurableRule { version, is_remote, ..rule }.to_chunk(), keys].concat()
}

/// The patterns of both rules, or only the `later` ones if together they are over the setting's limit.
pub(crate) fn united_patterns(later: &str, earlier: &KeyPatterns) -> KeyPatterns {
    let others = earlier.as_str().split_whitespace().filter(|&it| later.split_whitespace().all(|own| own != it));
    let both = Vec::from_iter(later.split_whitespace().chain(others)).join(" ");
    both.parse().or_else(|_| later.parse()).unwrap_or_else(|_| earlier.clone())
}
