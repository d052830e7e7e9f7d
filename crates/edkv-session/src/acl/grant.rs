//! The check of a request against one user's rules.

use std::sync::{Arc, OnceLock};

use edkv_acl::{DEFAULT, KeyAccess, PasswordHash, Selector, User};
use edkv_store::{Actor, Work};

use super::demands::Need;
use crate::{Args, Command, Node, quoted};

/// One version of a user, which all its connections to a node share.
pub struct Grant {
    name: Box<str>,
    user: Arc<User>,
    on_since: u64,
    /// False for a user without [`Right::Data`](crate::Right::Data), whatever its rules say.
    sees_data: bool,
    /// The name and the password of a login that came before the node knew of any user.
    claim: Option<Box<(String, PasswordHash)>>,
    /// For each selector and each row of the table: whether the command is allowed, unless its second word decides.
    verdicts: OnceLock<Vec<Vec<Option<bool>>>>,
}

/// Why a request is forbidden.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Denial {
    /// The name of the command's row.
    pub command: &'static str,
    /// `command`, `key` or `channel`.
    pub reason: &'static str,
    /// The name of that, shortened and escaped.
    pub object: String,
}

impl Denial {
    /// The words for the client that was denied.
    pub(crate) fn brief(&self, user: &str) -> String {
        if self.reason == "command" {
            self.in_full(user)
        } else {
            format!("No permissions to access a {}", self.reason)
        }
    }

    /// The words for `ACL DRYRUN`.
    pub fn in_full(&self, user: &str) -> String {
        let verb = if self.reason == "command" { "run" } else { "access" };
        format!("User {user} has no permissions to {verb} the '{}' {}", self.object, self.reason)
    }
}

impl Grant {
    /// See [`edkv_acl::Entry::on_since`]. Unless the user `sees_data`, no key or message is sent to it.
    pub fn new(name: &str, user: Arc<User>, on_since: u64, sees_data: bool) -> Self {
        Self { name: name.into(), user, on_since, sees_data, claim: None, verdicts: OnceLock::new() }
    }

    /// This grant, for a connection whose login as `name` cannot be checked yet.
    pub fn claimed_by(&self, name: &str, password: PasswordHash) -> Self {
        let claim = Some(Box::new((name.into(), password)));
        Self { claim, ..Self::new(&self.name, self.user.clone(), self.on_since, self.sees_data) }
    }

    /// What [`Self::claimed_by`] was given.
    pub fn claim(&self) -> Option<&(String, PasswordHash)> {
        self.claim.as_deref()
    }

    /// The user, as a shard must know it. A shard may hear of a claimed name's flag before this node does.
    #[inline]
    pub(crate) fn actor(&self) -> Actor<'_> {
        Actor { name: self.claim.as_ref().map_or(&self.name, |claim| &claim.0), is_durable: self.user.is_durable }
    }

    /// For a connection that is not logged in.
    pub fn nobody() -> Self {
        Self::new("", Arc::default(), 0, false)
    }

    pub(super) fn anybody() -> Self {
        Self::new(DEFAULT, User::unrestricted().into(), 0, true)
    }

    /// The user's name.
    #[inline]
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The user's rules.
    pub fn user(&self) -> &Arc<User> {
        &self.user
    }

    /// False for [`Self::nobody`].
    pub fn is_logged_in(&self) -> bool {
        !self.name.is_empty()
    }

    /// Whether a connection that has the `earlier` grant of this name may stay, with this one.
    pub fn continues(&self, earlier: &Self) -> bool {
        self.user.is_on && self.on_since == earlier.on_since
    }

    pub(super) fn allows_everything(&self) -> bool {
        self.user.selectors().iter().any(Selector::allows_everything)
    }

    pub(super) fn allows_all_names(&self) -> bool {
        self.has_selector(|selector, _| selector.allows_all_names())
    }

    pub(super) fn has_selector(&self, allows: impl Fn(&Selector, &mut Work) -> bool) -> bool {
        let mut work = Work::LIMIT;
        self.sees_data && self.user.selectors().iter().any(|selector| allows(selector, &mut work))
    }

    /// The places of the selectors that allow a request's command, and do not forbid the `running` command.
    pub(super) fn selectors_allowing<N: Node>(
        &self,
        command: &Command<N>,
        args: Args,
        running: &Command<N>,
    ) -> Vec<usize> {
        let allows =
            |&place: &usize| self.allows_command(place, command, args) && self.verdict(place, running) != Some(false);
        (0..self.user.selectors().len()).filter(allows).collect()
    }

    pub(super) fn may_read_by(&self, selector: usize, key: &[u8]) -> bool {
        self.user.selectors()[selector].allows_key(key, KeyAccess::Read, &mut { Work::LIMIT })
    }

    /// Fails unless one selector allows all of a request, which must fit the command's arity.
    pub fn check<N: Node>(&self, command: &Command<N>, args: Args) -> Result<(), Denial> {
        // As in Valkey, the error is that of the selector which got furthest.
        let (mut furthest, mut work) = (None, Work::LIMIT);
        for (place, selector) in self.user.selectors().iter().enumerate() {
            if !self.allows_command(place, command, args) {
                continue;
            }
            let mut met = 0;
            let lacking = command.first_unmet_need(args, |need| {
                met += 1;
                match need {
                    Need::Key(key, access) => selector.allows_key(key, access, &mut work),
                    Need::AllKeys(access) => selector.allows_all_keys(access),
                    Need::Channel(name, is_pattern) => selector.allows_channel(name, is_pattern, &mut work),
                    Need::Command(name) => {
                        N::table().named(name).is_some_and(|it| self.allows_command(place, it, &[name]))
                    }
                }
            });
            match lacking {
                None => return Ok(()),
                Some(need) if furthest.is_none_or(|(most, _)| met > most) => furthest = Some((met, need)),
                Some(_) => {}
            }
        }
        let (reason, object) = match furthest.map(|(_, need)| need) {
            // The request will fail with a better error.
            None if command.lacks_subcommand(args) && self.is_logged_in() => return Ok(()),
            None => ("command", command.full_name(args)),
            Some(Need::Command(name)) => ("command", quoted(name)),
            Some(Need::Key(key, _)) => ("key", quoted(key)),
            Some(Need::AllKeys(_)) => ("key", "*".into()),
            Some(Need::Channel(name, _)) => ("channel", quoted(name)),
        };
        Err(Denial { command: command.row_for(args).name, reason, object })
    }

    #[inline]
    fn allows_command<N: Node>(&self, selector: usize, command: &Command<N>, args: Args) -> bool {
        let by_rules = || self.user.selectors()[selector].allows_command(&command.facts(args));
        self.verdict(selector, command).unwrap_or_else(by_rules)
    }

    #[inline]
    fn verdict<N: Node>(&self, selector: usize, command: &Command<N>) -> Option<bool> {
        let verdicts =
            self.verdicts.get_or_init(|| self.user.selectors().iter().map(|it| self.judge_all::<N>(it)).collect());
        verdicts[selector][command.demands.row]
    }

    #[cold]
    fn judge_all<N: Node>(&self, selector: &Selector) -> Vec<Option<bool>> {
        let judge = |row: &Command<N>| match row.facts(&[]) {
            _ if row.needs_no_login() => Some(true),
            _ if !self.is_logged_in() => Some(false),
            facts if !row.subcommands().is_empty() || selector.looks_at_first_arg(&facts) => None,
            facts => Some(selector.allows_command(&facts)),
        };
        N::table().rows().iter().map(judge).collect()
    }
}
