//! One user, and the parser of the rules of `ACL SETUSER`.

use serde::{Deserialize, Serialize};

use crate::{ABSENT_PASSWORD, AnyCommand, BadRule, Catalog, PasswordHash, Problem, Selector};

/// The limits on one user's rules, and on those of one command. Each request of the user may be tried against them all.
const MAX_BYTES: usize = 64 << 10;
const MAX_SELECTORS: usize = 64;
/// The hashes of so many passwords would not fit anyway.
const MAX_PASSWORDS: usize = MAX_BYTES / 64;

/// A user's flags, passwords and permissions. The default is off, and may do nothing. A user is stored as its rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub struct User {
    /// Whether the user may log in, and stay connected.
    pub is_on: bool,
    /// Whether any password will do.
    pub is_open: bool,
    /// Whether every key is a durable key for this user.
    pub is_durable: bool,
    /// Each of these logs in.
    pub passwords: Vec<PasswordHash>,
    /// Never empty. Rules outside parentheses go to the first.
    selectors: Vec<Selector>,
}

impl Default for User {
    fn default() -> Self {
        let (passwords, selectors) = (Vec::new(), vec![Selector::default()]);
        Self { is_on: false, is_open: false, is_durable: false, passwords, selectors }
    }
}

impl User {
    /// A user that needs no password, and may do everything.
    pub fn unrestricted() -> Self {
        Self::default().with(&["on", "nopass", "~*", "&*", "+@all"], &AnyCommand).expect("these rules are valid")
    }

    /// This user after `rules`. The rules of a selector, with their parentheses, may be one element or several.
    pub fn with(&self, rules: &[impl AsRef<[u8]>], catalog: &dyn Catalog) -> Result<Self, BadRule> {
        check_size(rules)?;
        let mut user = self.clone();
        for rule in join_selectors(rules.iter().map(AsRef::as_ref))? {
            let refuse = |problem| BadRule(format!("Error in ACL SETUSER modifier '{}': {problem}", quoted(&rule)));
            user.apply(&rule, catalog).map_err(refuse)?;
        }
        user.selectors.iter_mut().for_each(Selector::simplify);
        check_size(&user.rules())?;
        Ok(user)
    }

    fn apply(&mut self, rule: &[u8], catalog: &dyn Catalog) -> Result<(), Problem> {
        match (rule.to_ascii_lowercase().as_slice(), rule) {
            // Redis lists the two flags, so they come along with rules that are copied from it.
            (b"" | b"sanitize-payload" | b"skip-sanitize-payload", _) => {}
            (b"on", _) => self.is_on = true,
            (b"off", _) => self.is_on = false,
            (b"durable", _) => self.is_durable = true,
            (b"nodurable", _) => self.is_durable = false,
            (b"nopass", _) => (self.is_open, self.passwords) = (true, Vec::new()),
            (b"resetpass", _) => (self.is_open, self.passwords) = (false, Vec::new()),
            (b"clearselectors", _) => self.selectors.truncate(1),
            (b"reset", _) => *self = Self::default(),
            (_, [b'>' | b'#', ..]) if self.passwords.len() >= MAX_PASSWORDS => return Err("Too many passwords"),
            (_, [b'>', password @ ..]) => self.add_password(PasswordHash::of(password)),
            (_, [b'#', hex @ ..]) => self.add_password(PasswordHash::parse(hex)?),
            (_, [b'<', password @ ..]) => self.remove_password(PasswordHash::of(password))?,
            (_, [b'!', hex @ ..]) => self.remove_password(PasswordHash::parse(hex)?)?,
            (_, [b'(', .., b')']) if self.selectors.len() > MAX_SELECTORS => return Err("Too many selectors"),
            (_, [b'(', rules @ .., b')']) => {
                let (mut selector, rules) = (Selector::default(), rules.split(u8::is_ascii_whitespace));
                rules.filter(|rule| !rule.is_empty()).try_for_each(|rule| selector.apply(rule, catalog))?;
                self.selectors.push(selector);
            }
            _ => self.selectors[0].apply(rule, catalog)?,
        }
        Ok(())
    }

    /// Applies `#hash`.
    pub fn add_password(&mut self, hash: PasswordHash) {
        self.is_open = false;
        if !self.passwords.contains(&hash) {
            self.passwords.push(hash);
        }
    }

    fn remove_password(&mut self, hash: PasswordHash) -> Result<(), Problem> {
        let place = self.passwords.iter().position(|&known| known == hash);
        self.passwords.remove(place.ok_or(ABSENT_PASSWORD)?);
        Ok(())
    }

    /// Whether `password` logs in.
    pub fn accepts(&self, password: &PasswordHash) -> bool {
        (self.passwords.contains(password) || self.is_open) && self.is_on
    }

    /// The user's main permissions, and then those that were given in parentheses.
    pub fn selectors(&self) -> &[Selector] {
        &self.selectors
    }

    /// The flags of `ACL GETUSER`.
    pub fn flags(&self) -> Vec<&'static str> {
        let flags = [
            Some(if self.is_on { "on" } else { "off" }),
            self.is_open.then_some("nopass"),
            self.is_durable.then_some("durable"),
        ];
        flags.into_iter().flatten().collect()
    }

    /// Rules that make this user from the default, as `ACL LIST` shows them.
    pub fn rules(&self) -> Vec<String> {
        let mut rules = Vec::from_iter(self.flags().into_iter().map(String::from));
        rules.extend(self.passwords.iter().map(|hash| format!("#{hash}")));
        rules.extend(self.selectors[0].rules());
        rules.extend(self.selectors[1..].iter().map(|selector| format!("({})", selector.rules().join(" "))));
        rules
    }
}

/// Makes one rule of each selector.
fn join_selectors<'a>(mut rules: impl Iterator<Item = &'a [u8]>) -> Result<Vec<Vec<u8>>, BadRule> {
    let mut joined = Vec::new();
    while let Some(first) = rules.next() {
        let mut rule = first.to_vec();
        while rule.starts_with(b"(") && !rule.ends_with(b")") {
            let unmatched = || format!("Unmatched parenthesis in acl selector starting at '{}'.", quoted(first));
            rule.push(b' ');
            rule.extend(rules.next().ok_or_else(|| BadRule(unmatched()))?);
        }
        joined.push(rule);
    }
    Ok(joined)
}

pub(crate) fn size_of_rules(rules: &[impl AsRef<[u8]>]) -> usize {
    rules.iter().map(|rule| rule.as_ref().len() + 1).sum()
}

fn check_size(rules: &[impl AsRef<[u8]>]) -> Result<(), BadRule> {
    if size_of_rules(rules) > MAX_BYTES {
        return Err(BadRule(format!("A user's rules may take {MAX_BYTES} bytes at most")));
    }
    Ok(())
}

fn quoted(rule: &[u8]) -> impl std::fmt::Display {
    rule[..rule.len().min(128)].escape_ascii()
}

impl TryFrom<Vec<String>> for User {
    type Error = BadRule;

    fn try_from(rules: Vec<String>) -> Result<Self, BadRule> {
        Self::default().with(&rules, &AnyCommand)
    }
}

impl From<User> for Vec<String> {
    fn from(user: User) -> Self {
        user.rules()
    }
}
