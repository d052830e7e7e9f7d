//! Users, as plain data: Valkey's ACL rules, and what they allow. This crate knows no command and no connection.
//!
//! ```
//! use edkv_acl::{AnyCommand, KeyAccess, User};
//!
//! let user = User::default().with(&["on", ">sesame", "%R~trip:*", "+@read"], &AnyCommand)?;
//! assert!(user.accepts(&edkv_acl::PasswordHash::of(b"sesame")));
//! let allows = |access| user.selectors()[0].allows_key(b"trip:7", access, &mut Default::default());
//! assert!(allows(KeyAccess::Read) && !allows(KeyAccess::Write));
//! # Ok::<(), edkv_acl::BadRule>(())
//! ```
//!
//! | Module | What it has |
//! |---|---|
//! | `users` | A cluster's [`Users`], which are part of its placement |
//! | `listing` | Those users as text, for an operator to read and edit |
//! | `user` | One [`User`]: flags, passwords and selectors |
//! | `selector` | A [`Selector`]: the keys and channels that some commands may use |
//! | `patterns` | A selector's patterns, and the search among them |
//! | `commands` | The rules about commands and their categories |

mod access;
mod commands;
mod hash;
mod listing;
mod patterns;
mod selector;
mod user;
mod users;

pub use self::access::KeyAccess;
pub use self::commands::{AnyCommand, CATEGORIES, Catalog, CommandFacts};
pub use self::hash::PasswordHash;
pub use self::selector::Selector;
pub use self::user::User;
pub use self::users::{ADMIN, DEFAULT, Entry, MAX_NAME_BYTES, Users, UsersChange, check_name};

/// Why a change to the users was refused. The words are Valkey's, where Valkey refuses the same.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadRule(pub String);

impl BadRule {
    /// Whether the rule removes a password that the user lacks, as the repeat of a removal does.
    pub fn is_of_absent_password(&self) -> bool {
        self.0.ends_with(ABSENT_PASSWORD)
    }
}

/// What is wrong with one rule.
type Problem = &'static str;

const SYNTAX: Problem = "Syntax error";
const ABSENT_PASSWORD: Problem = "The password you are trying to remove from the user does not exist";

/// A rule as text. Invisible characters are refused, since they could forge a line of a listing or a log.
fn as_word(rule: &[u8]) -> Result<&str, Problem> {
    let word = str::from_utf8(rule).or(Err("The rule is not UTF-8. In a pattern, ? stands for any byte"))?;
    if word.contains(is_invisible) { Err(SYNTAX) } else { Ok(word) }
}

fn is_invisible(letter: char) -> bool {
    letter.is_whitespace() || letter.is_control() || matches!(letter, '\u{feff}' | '\u{200b}')
}
