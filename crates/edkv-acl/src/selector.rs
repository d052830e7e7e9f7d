//! One set of permissions. A request is allowed if a single selector allows its command, and all its keys and channels.

use edkv_store::Work;

use crate::commands::CommandRules;
use crate::patterns::{Pattern, Patterns};
use crate::{Catalog, CommandFacts, KeyAccess, Problem, SYNTAX, as_word};

const AFTER_ALL_KEYS: Problem = "Adding a pattern after the * pattern (or the 'allkeys' flag) is not valid and does not \
    have any effect. Try 'resetkeys' to start with an empty list of patterns";
const AFTER_ALL_CHANNELS: Problem = "Adding a pattern after the * pattern (or the 'allchannels' flag) is not valid and \
    does not have any effect. Try 'resetchannels' to start with an empty list of channels";

/// Commands, with the keys and channels that they may use. The default allows nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Selector {
    commands: CommandRules,
    has_all_keys: bool,
    keys: Patterns,
    has_all_channels: bool,
    channels: Patterns,
}

impl Selector {
    pub(crate) fn apply(&mut self, rule: &[u8], catalog: &dyn Catalog) -> Result<(), Problem> {
        let rule = as_word(rule)?;
        match (rule.to_ascii_lowercase().as_str(), rule.split_at_checked(1).ok_or(SYNTAX)?) {
            ("allkeys" | "~*", _) => (self.has_all_keys, self.keys) = (true, Patterns::default()),
            ("resetkeys", _) => (self.has_all_keys, self.keys) = (false, Patterns::default()),
            ("allchannels" | "&*", _) => (self.has_all_channels, self.channels) = (true, Patterns::default()),
            ("resetchannels", _) => (self.has_all_channels, self.channels) = (false, Patterns::default()),
            ("allcommands", _) => self.commands.add(true, "@all", catalog)?,
            ("nocommands", _) => self.commands.add(false, "@all", catalog)?,
            ("alldbs" | "db=0", _) => {}
            (word, _) if word == "resetdbs" || word.starts_with("db=") => return Err("edkv has only database 0"),
            (_, ("~", pattern)) => self.add_keys(KeyAccess::ReadWrite, pattern)?,
            (_, ("%", rest)) => {
                let (letters, pattern) = rest.split_once('~').ok_or(SYNTAX)?;
                let access = match letters.to_ascii_uppercase().as_str() {
                    "R" => KeyAccess::Read,
                    "W" => KeyAccess::Write,
                    "RW" | "WR" => KeyAccess::ReadWrite,
                    _ => return Err(SYNTAX),
                };
                self.add_keys(access, pattern)?;
            }
            (_, ("&", _)) if self.has_all_channels => return Err(AFTER_ALL_CHANNELS),
            (_, ("&", pattern)) => self.channels.add(pattern, KeyAccess::Any),
            (_, (sign @ ("+" | "-"), target)) => self.commands.add(sign == "+", target, catalog)?,
            _ => return Err(SYNTAX),
        }
        Ok(())
    }

    fn add_keys(&mut self, access: KeyAccess, pattern: &str) -> Result<(), Problem> {
        if self.has_all_keys {
            return Err(AFTER_ALL_KEYS);
        }
        self.keys.add(pattern, access);
        Ok(())
    }

    /// Call after the last rule. `%RW~* ~a` would be listed as `~* ~a`, which is no valid pair of rules.
    pub(crate) fn simplify(&mut self) {
        self.commands.settle();
        self.keys.settle();
        self.channels.settle();
        if self.allows_all_keys(KeyAccess::ReadWrite) {
            (self.has_all_keys, self.keys) = (true, Patterns::default());
        }
    }

    /// Whether the command may run, given the right keys and channels.
    pub fn allows_command(&self, command: &CommandFacts) -> bool {
        self.commands.allows(command)
    }

    /// Whether [`Self::allows_command`] depends on the request's second word.
    pub fn looks_at_first_arg(&self, command: &CommandFacts) -> bool {
        self.commands.looks_at_first_arg(command)
    }

    /// Whether one pattern matches `key`, and gives all of `access`.
    #[inline]
    pub fn allows_key(&self, key: &[u8], access: KeyAccess, work: &mut Work) -> bool {
        self.has_all_keys || self.keys.allow(key, access, work)
    }

    /// Whether `*` gives `access`.
    pub fn allows_all_keys(&self, access: KeyAccess) -> bool {
        self.has_all_keys || self.keys.has(b"*", access)
    }

    /// Whether the channel `name` may be used. A subscriber's pattern must be one of the selector's, letter for letter.
    pub fn allows_channel(&self, name: &[u8], is_pattern: bool, work: &mut Work) -> bool {
        let (own, access) = (&self.channels, KeyAccess::Any);
        self.has_all_channels || if is_pattern { own.has(name, access) } else { own.allow(name, access, work) }
    }

    /// Whether every key and every channel may be used.
    pub fn allows_all_names(&self) -> bool {
        self.has_all_keys && self.has_all_channels
    }

    /// Whether every request is allowed.
    pub fn allows_everything(&self) -> bool {
        self.allows_all_names() && self.commands.allows_all()
    }

    /// The fields of `ACL GETUSER`.
    pub fn fields(&self) -> [(&'static str, String); 4] {
        let key = |Pattern { text, access, .. }: &Pattern| match access {
            KeyAccess::Read => format!("%R~{text}"),
            KeyAccess::Write => format!("%W~{text}"),
            KeyAccess::ReadWrite | KeyAccess::Any => format!("~{text}"),
        };
        let keys = self.keys.iter().map(key).chain(self.has_all_keys.then(|| "~*".into()));
        let channels = self.channels.iter().map(|it| format!("&{}", it.text));
        let channels = channels.chain(self.has_all_channels.then(|| "&*".into()));
        [
            ("commands", self.commands.to_string()),
            ("keys", Vec::from_iter(keys).join(" ")),
            ("channels", Vec::from_iter(channels).join(" ")),
            ("databases", "alldbs".into()),
        ]
    }

    /// Rules that make this selector, as `ACL LIST` shows them.
    pub(crate) fn rules(&self) -> Vec<String> {
        let [commands, keys, channels, _] = self.fields().map(|(_, rules)| rules);
        let reset = if self.has_all_channels { "" } else { "resetchannels" };
        [&keys, reset, &channels, &commands].into_iter().flat_map(str::split_whitespace).map(String::from).collect()
    }
}
