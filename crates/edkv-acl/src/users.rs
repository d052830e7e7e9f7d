//! A cluster's users, and the changes to them.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::user::size_of_rules;
use crate::{BadRule, PasswordHash, User, as_word};

/// The built-in user of the data password, and of a client that names no user.
pub const DEFAULT: &str = "default";
/// The built-in user of the admin password.
pub const ADMIN: &str = "admin";
/// The limit on a user's name.
pub const MAX_NAME_BYTES: usize = 64;
/// The limit on all names and rules together. Each change sends them all to every node.
const MAX_BYTES: usize = 512 << 10;
/// Marks a deleted name. No user's name has a space.
const DELETED: &str = "deleted ";
/// So many of the latest deleted names are kept.
const MAX_DELETED: usize = 1000;

/// The users that `ACL SETUSER` has made or changed. A clone is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Users {
    /// One more than the placement version in which the users last changed, or 0 if they never did.
    pub version: u64,
    /// Also has an empty entry under [`DELETED`] and each deleted name, with the deletion's version as `on_since`.
    by_name: Arc<BTreeMap<String, Entry>>,
}

/// What is stored of one user.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// For a built-in user, this lacks the passwords of the nodes' files.
    pub user: Arc<User>,
    /// Passwords of a built-in user that no longer log in, even if a node's file has them.
    pub retired: Vec<PasswordHash>,
    /// The version since which the user has been on. A connection that logged in before then is closed, even by a node
    /// that never saw the user off or deleted.
    pub on_since: u64,
}

/// New entries for some users. `None` deletes a user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsersChange {
    /// The only version to which the change applies. So a change that was given up cannot undo a later one.
    pub base: u64,
    /// By name.
    pub entries: BTreeMap<String, Option<Entry>>,
}

impl UsersChange {
    /// Whether any of the users is durable afterwards.
    pub fn has_durable_user(&self) -> bool {
        self.entries.values().flatten().any(|entry| entry.user.is_durable)
    }
}

impl Users {
    /// The entry of this name.
    pub fn get(&self, name: &str) -> Option<&Entry> {
        self.by_name.get(name).filter(|_| !name.starts_with(DELETED))
    }

    /// Whether a user of this name is [known](Self::noting_deletions) to have been deleted.
    pub fn has_deleted(&self, name: &str) -> bool {
        self.by_name.contains_key(&format!("{DELETED}{name}"))
    }

    /// These users, with a note of each name that only the `earlier` ones have. A node may still have such a user.
    pub fn noting_deletions(mut self, earlier: &Self) -> Self {
        let deleted = Vec::from_iter(earlier.iter().map(|(name, _)| name).filter(|name| self.get(name).is_none()));
        let (by_name, note) = (Arc::make_mut(&mut self.by_name), Entry { on_since: self.version, ..Entry::default() });
        by_name.extend(deleted.iter().map(|name| (format!("{DELETED}{name}"), note.clone())));
        let notes = by_name.iter().filter(|(name, _)| name.starts_with(DELETED));
        let mut notes = Vec::from_iter(notes.map(|(name, note)| (note.on_since, name.clone())));
        notes.sort_unstable();
        notes.iter().rev().skip(MAX_DELETED).for_each(|(_, name)| _ = by_name.remove(name));
        self
    }

    /// Every entry, in the order of the names.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Entry)> {
        self.by_name.iter().map(|(name, entry)| (name.as_str(), entry)).filter(|(name, _)| !name.starts_with(DELETED))
    }

    /// The names of the durable users, with spaces between them.
    pub fn durable_names(&self) -> String {
        Vec::from_iter(self.iter().filter(|(_, entry)| entry.user.is_durable).map(|(name, _)| name)).join(" ")
    }

    /// The users after `change`, which gets the number `version`.
    pub fn after(&self, change: &UsersChange, version: u64) -> Result<Self, BadRule> {
        if change.base != self.version && !mutant::on("change-users-from-any-version") {
            return Err(BadRule("the users have changed meanwhile".into()));
        }
        let mut by_name = BTreeMap::clone(&self.by_name);
        for (name, entry) in &change.entries {
            let Some(entry) = entry else {
                by_name.remove(name);
                continue;
            };
            let on_since = match self.get(check_name(name.as_bytes())?) {
                Some(earlier) if earlier.user.is_on => earlier.on_since,
                None if [DEFAULT, ADMIN].contains(&name.as_str()) => 0,
                _ => version,
            };
            by_name.insert(name.clone(), Entry { on_since, ..entry.clone() });
        }
        let next = Self { version, by_name: by_name.into() };
        // A full list must not keep anybody from being switched off, which takes one byte more.
        let grows = change.entries.values().flatten().any(|entry| entry.user.is_on) || next.size() > self.size() + 1;
        if grows && next.size() > MAX_BYTES.max(self.size()) {
            return Err(BadRule(format!("All users together may take {MAX_BYTES} bytes at most")));
        }
        Ok(next)
    }

    fn size(&self) -> usize {
        let size = |entry: &Entry| size_of_rules(&entry.user.rules()) + size_of_val(&entry.retired[..]);
        self.iter().map(|(name, entry)| name.len() + size(entry)).sum()
    }

    /// These users, for the first placement of a cluster that is restored from a backup.
    pub fn restored(&self) -> Self {
        let entries = self.iter().map(|(name, entry)| (name.to_owned(), Entry { on_since: 0, ..entry.clone() }));
        Self { version: self.version.min(1), by_name: Arc::new(entries.collect()) }
    }
}

/// Returns `name` as text, if a user may have it.
pub fn check_name(name: &[u8]) -> Result<&str, BadRule> {
    let is_id = |text: &str| text.len() == 16 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
    let problem = match as_word(name) {
        Err(_) if name.contains(&b' ') || name.contains(&0) => "can't contain spaces or null characters".into(),
        Err(_) => "must be UTF-8, with no invisible characters".into(),
        Ok(_) if !(1..=MAX_NAME_BYTES).contains(&name.len()) => format!("must have 1 to {MAX_NAME_BYTES} bytes"),
        Ok(name) if name.rsplit_once('@').is_some_and(|(_, end)| is_id(end)) => {
            "can't end in @ and a cluster id, which a client may add to any name".into()
        }
        Ok(name) => return Ok(name),
    };
    Err(BadRule(format!("Usernames {problem}")))
}
