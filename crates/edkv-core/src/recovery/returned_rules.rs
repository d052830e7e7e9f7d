//! The changes of users and of `durable_keys` that a refounding undid, and that a node of another cluster still knows.
//!
//! That node forgets its placement when it joins, so the meta group makes the changes again first. A user that both
//! clusters may have changed since they parted is *in doubt*: either entry may hold a revocation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use edkv_acl::{ADMIN, DEFAULT, Entry, UsersChange};
use edkv_cluster::{AdminOp, Placement, Settings};

use super::rules::united_patterns;
use crate::rebalance::{Host, submit_admin_op};

/// What one cluster lacks of another's rules.
#[derive(Debug, Default)]
pub(super) struct ReturnedRules {
    durable_keys: Option<String>,
    /// `None` deletes a user.
    users: BTreeMap<String, Option<Entry>>,
    /// The users in doubt that are still on.
    doubted: BTreeMap<String, Entry>,
    /// The built-in users in doubt. They stay on, since nobody might be left to switch them on again.
    doubted_built_in: BTreeSet<String>,
}

impl ReturnedRules {
    /// What `own` lacks of the rules of `other`.
    pub(super) fn of(other: &Placement, own: &Placement) -> Self {
        let mut rules = Self::default();
        let Some(shared) = own.last_version_shared_with(other).filter(|_| other.cluster_id != own.cluster_id) else {
            return rules;
        };
        // A change's number is one more than the placement version that made it.
        let is_later = |version: u64| version > shared.saturating_add(1);
        if is_later(other.durable_keys_version) {
            let ours = own.settings.durable_keys.as_str();
            let united = united_patterns(other.settings.durable_keys.as_str(), &own.settings.durable_keys);
            let adds_one = united.as_str().split_whitespace().any(|new| ours.split_whitespace().all(|it| it != new));
            rules.durable_keys = adds_one.then(|| united.as_str().to_owned());
        }
        // A rival refounding may be an abandoned one, so only an ancestor can give rights.
        let refounded_in = own.first_version_after(other.cluster_id);
        let is_ancestor = refounded_in.is_some();
        // The refounding may have taken later users from the logs.
        let is_only_change = Some(own.users.version) < refounded_in;
        if !is_later(other.users.version) || (is_only_change && other.users.version < own.users.version) {
            return rules;
        }
        for name in other.users.iter().chain(own.users.iter()).map(|(name, _)| name) {
            match (own.users.get(name), other.users.get(name)) {
                (Some(ours), Some(theirs)) if (&ours.user, &ours.retired) == (&theirs.user, &theirs.retired) => {}
                (_, theirs) if is_only_change => _ = rules.users.insert(name.to_owned(), theirs.cloned()),
                (None, theirs) if is_built_in(name) && is_ancestor => {
                    rules.users.insert(name.to_owned(), theirs.cloned());
                }
                (None, _) if is_built_in(name) => _ = rules.doubted_built_in.insert(name.to_owned()),
                (None, _) => {}
                (Some(ours), None) if is_built_in(name) || is_later(ours.on_since) => {}
                (Some(_), None) => _ = rules.users.insert(name.to_owned(), None),
                (Some(ours), Some(theirs)) => rules.compare(name, ours, theirs, is_later(ours.on_since)),
            }
        }
        rules
    }

    /// `is_renewed` says that the operator has made the user, or switched it on, since the clusters parted.
    fn compare(&mut self, name: &str, ours: &Entry, theirs: &Entry, is_renewed: bool) {
        let with_flag = |entry: &Entry| {
            let mut entry = Entry { on_since: ours.on_since, ..entry.clone() };
            Arc::make_mut(&mut entry.user).is_durable = ours.user.is_durable || theirs.user.is_durable;
            entry
        };
        let entry = with_flag(ours);
        if entry != *ours {
            self.users.insert(name.to_owned(), Some(entry.clone()));
        }
        match entry != with_flag(theirs) && ours.user.is_on && !is_renewed {
            true if is_built_in(name) => _ = self.doubted_built_in.insert(name.to_owned()),
            true => _ = self.doubted.insert(name.to_owned(), entry),
            false => {}
        }
    }

    /// Also switches off the users in doubt, which takes an operator's consent.
    pub(super) fn with_consent(mut self) -> Self {
        for (name, mut entry) in std::mem::take(&mut self.doubted) {
            Arc::make_mut(&mut entry.user).is_on = false;
            self.users.insert(name, Some(entry));
        }
        Self { doubted_built_in: BTreeSet::new(), ..self }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.in_words().next().is_none()
    }

    /// What happens to each rule, with the operator's consent.
    pub(super) fn in_words(&self) -> impl Iterator<Item = String> {
        let sure = self.users.iter().filter(|(name, _)| !self.doubted.contains_key(*name));
        sure.map(|(name, entry)| (name, if entry.is_some() { "is changed" } else { "is deleted" }))
            .chain(self.doubted.keys().map(|name| (name, "IS SWITCHED OFF, since both clusters may have changed it")))
            .chain(self.doubted_built_in.iter().map(|name| (name, "differs, and KEEPS ITS PASSWORDS: check them")))
            .map(|(name, fate)| format!("the user {name} {fate}"))
            .chain(self.durable_keys.iter().map(|patterns| format!("durable_keys = {patterns:?}")))
    }

    /// Makes the changes, if `host` leads the meta group. `own` is the placement that they were found for.
    pub(super) fn submit(self, host: &impl Host, own: &Placement) {
        let setting = self.durable_keys.map(|value| AdminOp::Set { name: Settings::DURABLE_KEYS.to_owned(), value });
        let change = UsersChange { base: own.users.version, entries: self.users };
        for op in setting.into_iter().chain((!change.entries.is_empty()).then_some(AdminOp::Users(change))) {
            // The caller tries again until the placement has the changes.
            drop(submit_admin_op(host, &op, None));
        }
    }
}

fn is_built_in(name: &str) -> bool {
    [DEFAULT, ADMIN].contains(&name)
}
