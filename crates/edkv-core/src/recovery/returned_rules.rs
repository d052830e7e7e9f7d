//! The changes of users and of `durable_keys` that a refounding undid, and that a node of another cluster still knows.
//!
//! That node forgets its placement when it joins, so the meta group makes the changes again first, or is refounded with
//! them. A user that both clusters may have changed since they parted is *in doubt*: either entry may hold a revocation.

use std::collections::BTreeMap;
use std::sync::Arc;

use edkv_acl::{ADMIN, BadRule, DEFAULT, Entry, User, UsersChange};
use edkv_cluster::{AdminOp, Placement, Settings};

use super::rules::united_patterns;
use crate::rebalance::{Host, submit_admin_op};

const SWITCHED_OFF: &str = "IS SWITCHED OFF, since both clusters may have changed it";

/// What one cluster lacks of another's rules.
#[derive(Debug, Default)]
pub(super) struct ReturnedRules {
    durable_keys: Option<String>,
    /// `None` deletes a user.
    users: BTreeMap<String, Option<Entry>>,
    /// The users in doubt that are still on.
    doubted: BTreeMap<String, Entry>,
    /// The built-in users in doubt, each with its entry after the other cluster's revocations, if there are any.
    doubted_built_in: BTreeMap<String, Option<Entry>>,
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
                (None, Some(theirs)) if is_built_in(name) => {
                    let mut user = User::unrestricted();
                    user.is_open = name == DEFAULT;
                    let ours = Entry { user: user.into(), ..Entry::default() };
                    rules.compare(name, &ours, theirs, false);
                }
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
            true if is_built_in(name) => {
                _ = self.doubted_built_in.insert(name.to_owned(), after_revocations(&entry, theirs))
            }
            true => _ = self.doubted.insert(name.to_owned(), entry),
            false => {}
        }
    }

    /// Also ends the logins in doubt, which takes an operator's consent.
    pub(super) fn with_consent(mut self) -> Self {
        for (name, mut entry) in std::mem::take(&mut self.doubted) {
            Arc::make_mut(&mut entry.user).is_on = false;
            self.users.insert(name, Some(entry));
        }
        let revoked = std::mem::take(&mut self.doubted_built_in).into_iter().filter(|(_, entry)| entry.is_some());
        self.users.extend(revoked);
        self
    }

    pub(super) fn is_empty(&self) -> bool {
        self.in_words().next().is_none()
    }

    /// What happens to each rule, with the operator's consent.
    pub(super) fn in_words(&self) -> impl Iterator<Item = String> {
        let sure = self.users.iter().filter(|(name, _)| !self.doubted.contains_key(*name));
        sure.map(|(name, entry)| (name, if entry.is_some() { "is changed" } else { "is deleted" }))
            .chain(self.doubted.keys().map(|name| (name, SWITCHED_OFF)))
            .chain(self.doubted_built_in.iter().map(|(name, entry)| match entry {
                Some(entry) if !entry.user.is_on => (name, SWITCHED_OFF),
                Some(_) => (name, "LOSES THE PASSWORDS that the other cluster has revoked"),
                None => (name, "differs, and KEEPS ITS PASSWORDS: check them"),
            }))
            .map(|(name, fate)| format!("the user {name} {fate}"))
            .chain(self.durable_keys.iter().map(|patterns| format!("durable_keys = {patterns:?}")))
    }

    /// Makes the changes in `founding`, the first placement of a new cluster. Fails if the users would be too large.
    pub(super) fn write_into(self, founding: &mut Placement) -> Result<(), BadRule> {
        let (number, durable_names) = (founding.version + 1, founding.users.durable_names());
        if !self.users.is_empty() {
            let change = UsersChange { base: founding.users.version, entries: self.users };
            founding.users = founding.users.after(&change, number)?;
        }
        if let Some(patterns) = &self.durable_keys {
            founding.settings.durable_keys = united_patterns(patterns, &founding.settings.durable_keys);
        }
        if self.durable_keys.is_some() || founding.users.durable_names() != durable_names {
            founding.durable_keys_version = number;
        }
        Ok(())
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

/// The built-in user `ours` without the logins that `theirs` has ended, if there are any. `admin` always stays on, and a new
/// password in a node's file logs in, so this locks nobody out for good.
fn after_revocations(ours: &Entry, theirs: &Entry) -> Option<Entry> {
    let mut entry = ours.clone();
    entry.retired.extend(theirs.retired.iter().filter(|hash| !ours.retired.contains(hash)));
    let (user, rules) = (Arc::make_mut(&mut entry.user), theirs.user.selectors());
    user.passwords.retain(|hash| !theirs.retired.contains(hash));
    user.is_open &= theirs.user.is_open;
    user.is_on &= theirs.user.is_on && (rules == ours.user.selectors() || rules[0].allows_everything());
    (entry != *ours).then_some(entry)
}

fn is_built_in(name: &str) -> bool {
    [DEFAULT, ADMIN].contains(&name)
}

#[cfg(test)]
mod tests {
    use edkv_acl::{AnyCommand, PasswordHash};
    use edkv_cluster::{ClusterFile, ClusterId};

    use super::*;

    fn first_placement() -> Placement {
        let file = "name = 't'\nshards = 1\nreplicas = 1\n[[node]]\nid = 'a'\nzone = 'a'\nclient = 'a:1'\npeer = 'a:2'";
        Placement::initial(&file.parse::<ClusterFile>().unwrap())
    }

    fn changed(mut placement: Placement, entries: BTreeMap<String, Option<Entry>>) -> Placement {
        placement.version += 1;
        let change = UsersChange { base: placement.users.version, entries };
        placement.users = placement.users.after(&change, placement.version + 1).unwrap();
        placement
    }

    fn with_user(placement: Placement, name: &str, rules: &[&str], retired: &[&str]) -> Placement {
        let user = User::unrestricted().with(rules, &AnyCommand).unwrap().into();
        let retired = retired.iter().map(|it| PasswordHash::of(it.as_bytes())).collect();
        changed(placement, [(name.to_owned(), Some(Entry { user, retired, on_since: 0 }))].into())
    }

    /// Whether the passwords `leaked` and `kept` of `name` log in, once a node has returned that knew of the `lost` rules.
    fn logins_after_return(name: &str, lost: &[&str], retired: &[&str]) -> [bool; 2] {
        let shared = with_user(first_placement(), name, &[">leaked", ">kept"], &[]);
        let own = with_user(shared.refounded(ClusterId(7), 0), "maps", &[">pw"], &[]);
        let other = with_user(shared, name, lost, retired);
        let own = changed(own.clone(), ReturnedRules::of(&other, &own).with_consent().users);
        assert!(ReturnedRules::of(&other, &own).with_consent().is_empty());
        ["leaked", "kept"].map(|it| own.users.get(name).unwrap().user.accepts(&PasswordHash::of(it.as_bytes())))
    }

    #[test]
    fn a_built_in_users_revocation_returns_although_both_clusters_have_changed_users() {
        for name in [DEFAULT, ADMIN] {
            assert_eq!(logins_after_return(name, &[">kept"], &["leaked"]), [false, true]);
        }
        assert_eq!(logins_after_return(DEFAULT, &[">leaked", ">kept", "off"], &[]), [false, false]);
    }

    #[test]
    #[should_panic(expected = "known issue: the deleted user stays")]
    fn a_user_that_one_returning_node_brought_back_is_deleted_by_the_next() {
        let shared = with_user(first_placement(), "maps", &[">pw"], &[]);
        let mut own = shared.refounded(ClusterId(7), 0);
        let made = with_user(shared, "eve", &[">pw"], &[]);
        let deleted = changed(made.clone(), [("eve".to_owned(), None)].into());
        let mut knows_eve_after = |returned: &Placement| {
            own = changed(own.clone(), ReturnedRules::of(returned, &own).with_consent().users);
            own.users.get("eve").is_some()
        };
        assert!(knows_eve_after(&made));
        assert!(!knows_eve_after(&deleted), "known issue: the deleted user stays");
    }

    #[test]
    fn the_durable_flag_of_default_returns_from_a_rival_recovery() {
        let shared = with_user(first_placement(), "maps", &[">pw"], &[]);
        let own = shared.refounded(ClusterId(7), 0);
        let own = with_user(own, "billing", &[">pw"], &[]);
        let rival = with_user(shared.refounded(ClusterId(8), 0), DEFAULT, &["durable"], &[]);
        let own = changed(own.clone(), ReturnedRules::of(&rival, &own).with_consent().users);
        assert!(own.users.get(DEFAULT).is_some_and(|it| it.user.is_durable));
        assert!(ReturnedRules::of(&rival, &own).with_consent().is_empty());
    }

    #[test]
    #[should_panic(expected = "known issue: the user is gone")]
    fn a_returned_user_outlasts_a_refounding_that_only_its_own_node_has_stored() {
        let shared = with_user(first_placement(), "maps", &[">pw"], &[]);
        let own = shared.refounded(ClusterId(7), 0);
        let mut founding = own.refounded(ClusterId(8), 0);
        ReturnedRules::of(&with_user(shared, "late", &[">pw"], &[]), &own).write_into(&mut founding).unwrap();
        assert!(founding.users.get("late").is_some());
        let own = changed(own.clone(), ReturnedRules::of(&founding, &own).with_consent().users);
        assert!(own.users.get("late").is_some(), "known issue: the user is gone");
    }

    /// `8d601802` lists only a file's password as retired.
    #[test]
    #[should_panic(expected = "known issue: the password logs in")]
    fn a_revocation_that_left_no_trace_returns_although_both_clusters_have_changed_users() {
        assert!(!logins_after_return(ADMIN, &[">kept"], &[])[0], "known issue: the password logs in");
    }
}
