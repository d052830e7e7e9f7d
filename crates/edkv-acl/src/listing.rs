//! A cluster's users as text that an operator can read and edit: one line of `ACL LIST` for each stored user.
//!
//! The line of a built-in user lacks the passwords in the nodes' files, and ends with `!HASH` for each retired password.

use std::collections::BTreeMap;

use crate::{ADMIN, AnyCommand, BadRule, Catalog, DEFAULT, Entry, User, Users, UsersChange, check_name};

impl Users {
    /// The users as text. Two lists give the same rights if their texts are equal.
    pub fn listing(&self) -> String {
        let line = |(name, entry): (&str, &Entry)| {
            let retired = entry.retired.iter().map(|hash| format!("!{hash}"));
            format!("user {name} {}\n", Vec::from_iter(entry.user.rules().into_iter().chain(retired)).join(" "))
        };
        self.iter().map(line).collect()
    }

    /// Reads a [listing](Self::listing). Blank lines, and lines that begin with `#`, are skipped. A rule may name only
    /// the commands of `catalog`.
    pub fn from_listing(text: &str, catalog: &dyn Catalog) -> Result<Self, BadRule> {
        let mut entries = BTreeMap::new();
        for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            let at_line = |why: &str| BadRule(format!("line {number}: {why}"));
            let (name, entry) = match Vec::from_iter(line.split_whitespace())[..] {
                [] => continue,
                [first, ..] if first.starts_with('#') => continue,
                ["user", name, ref rules @ ..] => {
                    (name, entry_of(name, rules, catalog).map_err(|why| at_line(&why.0))?)
                }
                _ => return Err(at_line("it must begin with `user` and a name")),
            };
            if entries.insert(name.to_owned(), Some(entry)).is_some() {
                return Err(at_line("an earlier line has the same user"));
            }
        }
        let users = Self::default().after(&UsersChange { base: 0, entries }, 1)?;
        let [default, admin] = [DEFAULT, ADMIN].map(|name| users.get(name).map_or(&[][..], |it| &it.user.passwords));
        if default.iter().any(|hash| admin.contains(hash)) {
            return Err(BadRule("the users default and admin must not share a password".into()));
        }
        Ok(users)
    }

    /// Exactly the users of `list`, as the change with the number `version`. A user that stays on keeps its connections.
    ///
    /// Fails if `list` is silent about a retired password, which would log in again wherever a node's file still has it.
    pub fn replaced_by(&self, list: &Self, version: u64) -> Result<Self, BadRule> {
        for (name, entry) in self.iter() {
            let is_listed =
                |hash| list.get(name).is_some_and(|it| it.retired.contains(hash) || it.user.passwords.contains(hash));
            if let Some(hash) = entry.retired.iter().find(|hash| !is_listed(hash)) {
                let remedy = format!("keep the line of {name}, with the word !{hash}");
                return Err(BadRule(format!("a revoked password of {name} could log in again; {remedy}")));
            }
        }
        let entry = |(name, _): (&str, _)| (name.to_owned(), list.get(name).cloned());
        let entries = self.iter().chain(list.iter()).map(entry).collect();
        self.after(&UsersChange { base: self.version, entries }, version)
    }
}

fn entry_of(name: &str, rules: &[&str], catalog: &dyn Catalog) -> Result<Entry, BadRule> {
    let is_built_in = [DEFAULT, ADMIN].contains(&check_name(name.as_bytes())?);
    let (retired, rules): (Vec<&str>, Vec<&str>) = rules.iter().partition(|rule| is_built_in && rule.starts_with('!'));
    let retired = Vec::from_iter(retired.iter().map(|rule| rule.replacen('!', "#", 1)));
    let retired = User::default().with(&retired, &AnyCommand)?.passwords;
    let mut user = User::default().with(&rules, catalog)?;
    user.passwords.retain(|hash| !retired.contains(hash));
    let is_whole = user.is_on && !user.is_open && user.selectors()[0].allows_everything();
    if name == ADMIN && !is_whole {
        return Err(BadRule("only the passwords of admin can be changed, so it needs `on ~* &* +@all`".into()));
    }
    Ok(Entry { user: user.into(), retired, on_since: 0 })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PasswordHash;

    #[test]
    fn a_listing_reads_back_as_the_same_users_however_it_was_saved() {
        let retire = format!("!{}", PasswordHash::of(b"old"));
        let rules = ["on", "off", ">pw", "nopass", "durable", "~a:*", "%R~b", "&c", "+@read", "-get", "(+set ~d)"];
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let mut line = |name: &str, last: &str| {
                let chosen = Vec::from_iter((0..rng.usize(..8)).map(|_| rules[rng.usize(..rules.len())]));
                format!("user {name} {} {last}\n", chosen.join(" "))
            };
            let text = line(DEFAULT, &retire) + &line("eve", "") + &format!("user admin on ~* &* +@all {retire}");
            let users = Users::from_listing(&text, &AnyCommand).unwrap();
            assert_eq!(users.get(DEFAULT).unwrap().retired, [PasswordHash::of(b"old")]);
            let saved = format!("\u{feff}# A comment\r\n\r\n{}", users.listing().replace('\n', " \r\n"));
            assert_eq!(Users::from_listing(&saved, &AnyCommand), Ok(users));
        }
    }

    #[test]
    fn a_bad_listing_is_refused_with_the_number_of_its_line() {
        for bad in ["eve on", "user", "user ann off", "user eve onn", "user admin off", "user default !zz"] {
            let refusal = Users::from_listing(&format!("user ann on\n{bad}"), &AnyCommand).unwrap_err();
            assert!(refusal.0.starts_with("line 2: "), "{bad}: {refusal}");
        }
    }
}
