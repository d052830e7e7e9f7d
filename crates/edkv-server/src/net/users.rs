//! The users who may log in here: the cluster's, joined with the passwords in this node's files.
//!
//! The files' passwords belong to the built-in users `default` and `admin`. They work before the node has a cluster, and
//! a new one always logs in, so no change of the users can lock an operator out for good.

use std::collections::BTreeMap;
use std::sync::Arc;

use edkv_acl::{ADMIN, AnyCommand, BadRule, Catalog, DEFAULT, Entry, PasswordHash, User, Users, check_name};
use edkv_session::Grant;
use edkv_wire::Version;

/// The limits that a node's files put on a built-in user, whatever its rules say. Other users have both rights.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Rights {
    pub(crate) data: bool,
    pub(crate) admin: bool,
}

/// The passwords that a node was given.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OwnPasswords {
    pub(crate) data: Vec<PasswordHash>,
    pub(crate) admin: Vec<PasswordHash>,
}

/// The passwords that a connection has shown that it knows. The connection stays only while its user accepts one.
#[derive(Clone, Copy, Default)]
pub(crate) struct Shown {
    pub(crate) at_login: Option<PasswordHash>,
    /// The last password that the connection has given to its own user.
    pub(crate) given: Option<PasswordHash>,
    /// The connection is another node's, which holds its own client to a password.
    pub(crate) is_forwarded: bool,
}

impl Shown {
    pub(crate) fn satisfies(&self, user: &User) -> bool {
        self.is_forwarded || user.is_open || [self.at_login, self.given].iter().flatten().any(|it| user.accepts(it))
    }
}

/// One version of the node's users.
pub(crate) struct Directory {
    pub(super) own: OwnPasswords,
    pub(crate) stored: Users,
    grants: BTreeMap<String, Arc<Grant>>,
}

impl Default for Directory {
    fn default() -> Self {
        Self::new(OwnPasswords::default(), Users::default(), None)
    }
}

impl Directory {
    /// Keeps the grants of an `earlier` directory that still hold, so that their connections need not be woken.
    pub(super) fn new(own: OwnPasswords, stored: Users, earlier: Option<&Self>) -> Self {
        let mut directory = Self { own, stored: stored.clone(), grants: BTreeMap::new() };
        let admin = (!directory.own.admin.is_empty()).then_some(ADMIN);
        for name in stored.iter().map(|(name, _)| name).chain([DEFAULT]).chain(admin) {
            let on_since = stored.get(name).map_or(0, |entry| entry.on_since);
            let grant = Grant::new(name, directory.user(name), on_since, directory.rights(name).data);
            let kept =
                earlier.and_then(|it| it.grant(name)).filter(|it| it.user() == grant.user() && grant.continues(it));
            directory.grants.insert(name.to_owned(), kept.cloned().unwrap_or_else(|| grant.into()));
        }
        directory
    }

    pub(crate) fn grant(&self, name: impl AsRef<[u8]>) -> Option<&Arc<Grant>> {
        self.grants.get(str::from_utf8(name.as_ref()).ok()?)
    }

    /// In the order of their names.
    pub(crate) fn grants(&self) -> impl ExactSizeIterator<Item = &Arc<Grant>> {
        self.grants.values()
    }

    /// Either kind of password keeps the admin commands from `default`, and a data password keeps the keys from `admin`.
    pub(crate) fn rights(&self, name: &str) -> Rights {
        let OwnPasswords { data, admin } = &self.own;
        Rights {
            data: name != ADMIN || data.is_empty(),
            admin: name != DEFAULT || (data.is_empty() && admin.is_empty()),
        }
    }

    /// Whether the node has no password, and has never had a user.
    pub(crate) fn is_blank(&self) -> bool {
        self.own == OwnPasswords::default() && self.stored.version == 0
    }

    /// Whether `name` is the built-in user that has the admin commands.
    pub(crate) fn is_administrator(&self, name: &str) -> bool {
        [DEFAULT, ADMIN].contains(&name) && self.rights(name).admin
    }

    /// The user of a client that has given no password, if it may connect.
    pub(crate) fn guest(&self) -> Option<&Arc<Grant>> {
        self.grant(DEFAULT).filter(|grant| grant.user().is_on && grant.user().is_open)
    }

    /// The user that this name and password log in as.
    ///
    /// A node that has never had a password or a user accepts any, so that clients can be given theirs first. Such a
    /// login is [checked](Self::latest) once there is a user of its name.
    pub(crate) fn log_in(&self, name: &[u8], password: &[u8]) -> Option<Arc<Grant>> {
        if self.is_blank() {
            let (guest, claimed) = (self.guest()?, check_name(name).ok().filter(|&name| name != DEFAULT));
            return Some(
                claimed.map_or(guest.clone(), |name| guest.claimed_by(name, PasswordHash::of(password)).into()),
            );
        }
        // Redis clients send the name `default` when they have no other.
        let admin = self.grant(ADMIN).filter(|_| name == DEFAULT.as_bytes());
        // Beside an admin password, a wrong one must not log in with fewer rights in silence.
        let named = self.grant(name).filter(|grant| admin.is_none() || !grant.user().is_open);
        admin.into_iter().chain(named).find(|grant| grant.user().accepts(&PasswordHash::of(password))).cloned()
    }

    /// The grant of a connection that has logged in with `earlier`, unless the connection must be closed.
    pub(crate) fn latest(&self, earlier: &Arc<Grant>) -> Option<Arc<Grant>> {
        let same_user = self.grant(earlier.name()).filter(|it| it.continues(earlier));
        let Some((name, password)) = earlier.claim() else { return same_user.cloned() };
        match self.grant(name) {
            Some(claimed) => claimed.user().accepts(password).then(|| claimed.clone()),
            None if same_user?.user() == earlier.user() => Some(earlier.clone()),
            None => Some(same_user?.claimed_by(name, *password).into()),
        }
    }

    /// What to store for the user `name` after `rules`. The passwords `elsewhere` end too, unless the rules add them.
    pub(crate) fn entry_after(
        &self,
        name: &str,
        rules: &[Vec<u8>],
        elsewhere: &[PasswordHash],
        catalog: &dyn Catalog,
    ) -> Result<Entry, BadRule> {
        let (mut user, own) = (self.user(name).with(rules, catalog)?, self.own_passwords(name));
        let has_all_rights = user.is_on && !user.is_open && user.selectors()[0].allows_everything();
        if name == ADMIN && !has_all_rights {
            return Err(BadRule("Only the passwords of the built-in user 'admin' can be changed".into()));
        } else if user.is_open && !own.is_empty() {
            return Err(BadRule("The user 'default' needs a password on a node that was started with one".into()));
        }
        let other = [(DEFAULT, ADMIN), (ADMIN, DEFAULT)].into_iter().find(|it| it.0 == name).map(|it| self.user(it.1));
        if other.is_some_and(|other| other.passwords.iter().any(|hash| user.passwords.contains(hash))) {
            return Err(BadRule("The users 'default' and 'admin' must not share a password".into()));
        }
        let stored = self.stored.get(name).cloned().unwrap_or_default();
        let mut retired = stored.retired.clone();
        // A stored password may be in another node's file as well.
        let stored_passwords = stored.user.passwords.iter().filter(|_| [DEFAULT, ADMIN].contains(&name));
        for hash in own.iter().chain(elsewhere).chain(stored_passwords) {
            if !retired.contains(hash) {
                retired.push(*hash);
            }
        }
        retired.retain(|hash| !user.passwords.contains(hash));
        // A password that is only in the files must end when it is taken out of them.
        user.passwords.retain(|hash| !own.contains(hash) || stored.user.passwords.contains(hash));
        Ok(Entry { user: user.into(), retired, ..stored })
    }

    /// Whether `rules` may take a login or a right from the user `name`. The answer stays true once the rules have been
    /// applied, since a command that is sent again must wait for the same nodes. A new user has nothing to lose,
    /// unless it replaces a deleted one that some node still has. `off` is taken to be meant for such a one.
    pub(crate) fn is_removal(&self, name: &str, rules: &[Vec<u8>], cluster_version: Version) -> bool {
        let (user, is_built_in) = (self.user(name), [DEFAULT, ADMIN].contains(&name));
        let is_new = self.stored.get(name).is_none() && !is_built_in;
        let is_made_by_rules = !is_built_in && User::default().with(rules, &AnyCommand).is_ok_and(|it| it == *user);
        if (is_new || is_made_by_rules) && self.may_have_deleted(name, cluster_version) {
            return true;
        }
        let has = |word: &str| rules.iter().any(|rule| rule.eq_ignore_ascii_case(word.as_bytes()));
        if is_new && !has("off") {
            return false;
        }
        let is_open = user.is_open || has("nopass");
        // A first password ends `nopass`. One that the user has already may have done so.
        let may_be_first = |hash| is_open || user.passwords.first() == Some(&hash);
        rules.iter().any(|rule| match (rule.to_ascii_lowercase().as_slice(), rule.as_slice()) {
            (_, [b'>', password @ ..]) => may_be_first(PasswordHash::of(password)),
            (_, [b'#', hex @ ..]) => PasswordHash::parse(hex).is_ok_and(may_be_first),
            (_, [b'+' | b'~' | b'%' | b'&' | b'(', ..]) => false,
            (b"on" | b"nopass" | b"allkeys" | b"allchannels" | b"allcommands" | b"durable" | b"nodurable", _) => false,
            _ => true,
        })
    }

    /// Earlier cluster versions keep no deleted names.
    fn may_have_deleted(&self, name: &str, cluster_version: Version) -> bool {
        if cluster_version >= Version::FOURTH { self.stored.has_deleted(name) } else { self.stored.version > 0 }
    }

    fn own_passwords(&self, name: &str) -> &[PasswordHash] {
        match name {
            DEFAULT => &self.own.data,
            ADMIN => &self.own.admin,
            _ => &[],
        }
    }

    /// The user with all its passwords, or a new user if there is none of that name.
    fn user(&self, name: &str) -> Arc<User> {
        let (mut user, retired) = match (self.stored.get(name), name) {
            (Some(entry), _) => (entry.user.clone(), &entry.retired[..]),
            (None, DEFAULT | ADMIN) => {
                let mut user = User::unrestricted();
                user.is_open = name == DEFAULT;
                (user.into(), &[][..])
            }
            (None, _) => return Arc::default(),
        };
        for hash in self.own_passwords(name) {
            let user = Arc::make_mut(&mut user);
            if retired.contains(hash) { user.is_open = false } else { user.add_password(*hash) }
        }
        user
    }
}
