//! The value of the setting `durable_keys`.
//!
//! A pattern that matches nothing leaves its keys unprotected in silence, so the likely slips of the hand are refused.

use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Every update of the placement carries the settings.
const MAX_BYTES: usize = 4096;
const OFF: &str = "off";

/// Redis's glob patterns, written with spaces between them, or `off` for none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct KeyPatterns(Option<Arc<str>>);

impl KeyPatterns {
    /// Whether there is no pattern.
    pub fn is_off(&self) -> bool {
        self.0.is_none()
    }

    /// The patterns, with one space between them.
    pub fn as_str(&self) -> &str {
        self.0.as_deref().unwrap_or_default()
    }

    /// These patterns, and then those of `others` that they lack.
    pub fn with(&self, others: &str) -> Result<Self, String> {
        let own = || self.as_str().split_whitespace();
        let all = Vec::from_iter(own().chain(others.split_whitespace().filter(|&other| own().all(|it| it != other))));
        if all.is_empty() { Ok(Self(None)) } else { all.join(" ").parse() }
    }
}

impl FromStr for KeyPatterns {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.len() > MAX_BYTES {
            return Err(format!("the patterns may take {MAX_BYTES} bytes at most"));
        }
        match &Vec::from_iter(text.split_whitespace())[..] {
            [] => Err(format!("give patterns such as \"trip:* fare:*\", or {OFF:?}")),
            [word] if word.eq_ignore_ascii_case(OFF) => Ok(Self(None)),
            patterns => {
                patterns.iter().try_for_each(|it| check(it).map_err(|why| format!("the pattern {it:?} {why}")))?;
                Ok(Self(Some(patterns.join(" ").into())))
            }
        }
    }
}

fn check(pattern: &str) -> Result<(), &'static str> {
    let (mut letters, mut is_in_class) = (pattern.chars(), false);
    while let Some(letter) = letters.next() {
        match letter {
            '\\' => _ = letters.next().ok_or("ends in a backslash; write ? for a space")?,
            '[' | ']' => is_in_class = letter == '[',
            ',' | ';' => return Err("has a comma or semicolon; put spaces between patterns, or a backslash before it"),
            '"' | '\'' | '‘' | '’' | '“' | '”' => {
                return Err("has a quotation mark; if keys do, put a backslash before it");
            }
            _ if letter.is_control() || matches!(letter, '\u{feff}' | '\u{200b}') => {
                return Err("has an invisible character");
            }
            _ => {}
        }
    }
    if is_in_class { Err("has a [ with no ]") } else { Ok(()) }
}

impl TryFrom<String> for KeyPatterns {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<KeyPatterns> for String {
    fn from(patterns: KeyPatterns) -> Self {
        patterns.0.as_deref().unwrap_or(OFF).to_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn likely_slips_are_refused() {
        for text in ["", "trip:*,fare:*", "trip:*, fare:*", "'trip:*'", "trip:[0-9", "trip\\ 1", &"a".repeat(4097)] {
            assert!(text.parse::<KeyPatterns>().is_err(), "{text}");
        }
        assert_eq!(" trip:[0-9]*\r\n a\\,b ".parse::<KeyPatterns>().unwrap().as_str(), "trip:[0-9]* a\\,b");
        assert!("OFF".parse::<KeyPatterns>().unwrap().is_off());
    }

    #[test]
    fn whatever_is_accepted_reads_back_the_same() {
        let (mut rng, pieces) = (fastrand::Rng::with_seed(1), ["off", "é", "*", "[", "]", "\\", " ", "\n", ","]);
        let text = || (0..rng.usize(..6)).map(|_| pieces[rng.usize(..pieces.len())]).collect::<String>();
        for patterns in std::iter::repeat_with(text).filter_map(|text| text.parse::<KeyPatterns>().ok()).take(2000) {
            assert_eq!(String::from(patterns.clone()).parse(), Ok(patterns));
        }
    }
}
