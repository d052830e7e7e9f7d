//! The rules `+command`, `-command|subcommand` and `+@category`. The last rule that fits a request decides.

use std::collections::BTreeSet;
use std::fmt;

use crate::{Problem, SYNTAX};

/// Valkey's categories, in its order.
pub const CATEGORIES: [&str; 21] = [
    "keyspace",
    "read",
    "write",
    "set",
    "sortedset",
    "list",
    "hash",
    "string",
    "bitmap",
    "hyperloglog",
    "geo",
    "stream",
    "pubsub",
    "admin",
    "fast",
    "slow",
    "blocking",
    "dangerous",
    "connection",
    "transaction",
    "scripting",
];

const UNKNOWN: Problem = "Unknown command or category name in ACL";

/// The commands that rules may name. All names are in lower case.
pub trait Catalog {
    /// Whether there is such a command.
    fn has_command(&self, name: &str) -> bool;
    /// Whether `command` has this subcommand, or `None` if it has no subcommands.
    fn has_subcommand(&self, command: &str, name: &str) -> Option<bool>;
}

/// A catalog for rules that have been checked before, perhaps by a build with other commands.
pub struct AnyCommand;

impl Catalog for AnyCommand {
    fn has_command(&self, _: &str) -> bool {
        true
    }

    fn has_subcommand(&self, _: &str, _: &str) -> Option<bool> {
        Some(true)
    }
}

/// What the rules need to know of a request's command.
#[derive(Clone, Copy, Debug)]
pub struct CommandFacts<'a> {
    /// In lower case, without a subcommand.
    pub name: &'a str,
    /// Another command whose rules bind this one too, as those for `SET` bind `ED.SET`.
    pub variant_of: Option<&'a str>,
    /// The request's second word.
    pub first_arg: Option<&'a [u8]>,
    /// Those of the subcommand, if there is one.
    pub categories: &'a [&'a str],
    /// Whether only a rule that names the command can forbid it.
    pub is_implied: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct CommandRules {
    /// The verdict if no rule fits.
    allows_others: bool,
    /// Each with whether it allows.
    rules: Vec<(bool, Target)>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Category(&'static str),
    /// A command, perhaps only with this second word.
    Command(String, Option<String>),
}

impl CommandRules {
    /// Applies `+target` or `-target`.
    pub(crate) fn add(&mut self, allows: bool, target: &str, catalog: &dyn Catalog) -> Result<(), Problem> {
        let target = target.to_ascii_lowercase();
        if target == "@all" {
            *self = Self { allows_others: allows, rules: Vec::new() };
            return Ok(());
        }
        let target = Target::parse(&target, allows, catalog)?;
        self.rules.push((allows, target));
        Ok(())
    }

    /// Drops each rule that a later one leaves without effect.
    pub(crate) fn settle(&mut self) {
        let mut later = BTreeSet::new();
        self.rules.reverse();
        self.rules.retain(|(_, target)| match target {
            Target::Command(name, Some(_)) if later.contains(&Target::Command(name.clone(), None)) => false,
            _ => later.insert(target.clone()),
        });
        self.rules.reverse();
    }

    pub(crate) fn allows(&self, command: &CommandFacts) -> bool {
        let last = self.rules.iter().rfind(|(_, target)| target.fits(command));
        last.map_or(self.allows_others || command.is_implied, |&(allows, _)| allows)
    }

    pub(crate) fn allows_all(&self) -> bool {
        self.allows_others && self.rules.iter().all(|&(allows, _)| allows)
    }

    pub(crate) fn looks_at_first_arg(&self, command: &CommandFacts) -> bool {
        self.rules.iter().any(|(_, target)| matches!(target, Target::Command(name, Some(_)) if command.is_named(name)))
    }
}

impl CommandFacts<'_> {
    fn is_named(&self, name: &str) -> bool {
        self.name == name || self.variant_of == Some(name)
    }
}

impl Target {
    fn parse(text: &str, allows: bool, catalog: &dyn Catalog) -> Result<Self, Problem> {
        if let Some(name) = text.strip_prefix('@') {
            return CATEGORIES.into_iter().find(|&known| known == name).map(Self::Category).ok_or(UNKNOWN);
        }
        let words = Vec::from_iter(text.split('|'));
        match words[..] {
            [name, ..] if !catalog.has_command(name) => Err(UNKNOWN),
            [name] => Ok(Self::Command(name.into(), None)),
            [_, ""] if allows => Err(SYNTAX),
            // As in Valkey, the first argument of a command without subcommands can be allowed, but not forbidden.
            [name, word] if catalog.has_subcommand(name, word).unwrap_or(allows) => {
                Ok(Self::Command(name.into(), Some(word.into())))
            }
            [name, word, _] if allows && catalog.has_subcommand(name, word) == Some(true) => {
                Err("Allowing first-arg of a subcommand is not supported")
            }
            _ => Err(UNKNOWN),
        }
    }

    fn fits(&self, command: &CommandFacts) -> bool {
        let is_first_arg =
            |word: &String| command.first_arg.is_some_and(|arg| arg.eq_ignore_ascii_case(word.as_bytes()));
        match self {
            Self::Category(name) => !command.is_implied && command.categories.contains(name),
            Self::Command(name, word) => command.is_named(name) && word.as_ref().is_none_or(is_first_arg),
        }
    }
}

impl fmt::Display for CommandRules {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = |allows| if allows { '+' } else { '-' };
        write!(f, "{}@all", sign(self.allows_others))?;
        self.rules.iter().try_for_each(|(allows, target)| match target {
            Target::Category(name) => write!(f, " {}@{name}", sign(*allows)),
            Target::Command(name, None) => write!(f, " {}{name}", sign(*allows)),
            Target::Command(name, Some(word)) => write!(f, " {}{name}|{word}", sign(*allows)),
        })
    }
}
