//! A password that cannot be printed by accident, and the rules for a file of passwords.
//!
//! Every line of such a file logs in. So a line that may be something else, such as a comment or the tail of a wrapped
//! password, is refused: to take it would open the node, and to skip it could drop a password.

use std::fmt;
use std::path::Path;

use ring::digest::{SHA256, digest};
use subtle::ConstantTimeEq;

use crate::{Error, text};

/// A login, with a user and a cluster's id, must fit in the 4 KiB that a node reads from a stranger.
const MAX_BYTES: usize = 4000;
/// No common tool wraps base64 or hex at fewer columns.
const NARROWEST_WRAP: usize = 60;

const MAKE_ONE: &str = "`openssl rand -hex 24` makes a good password";
const KEEP_APART: &str = "If each line is a password, put each in a file of its own";

/// A password. There is no `Display`, and `Debug` hides the value.
#[derive(Clone)]
pub struct Password {
    secret: Vec<u8>,
    user: Option<String>,
    needs_privacy: bool,
}

impl Password {
    /// Wraps a secret, without any line ending, byte order mark or space around it. A node leaves those out too.
    pub fn new(secret: impl Into<Vec<u8>>) -> Self {
        let secret = secret.into();
        Self::verbatim(str::from_utf8(&secret).map_or(&secret[..], |secret| text::trim(secret).as_bytes()))
    }

    /// Wraps exactly these bytes.
    pub fn verbatim(secret: impl Into<Vec<u8>>) -> Self {
        Self { secret: secret.into(), user: None, needs_privacy: false }
    }

    /// Makes this the password of a user that `ACL SETUSER` has made. The data and admin passwords need no user.
    pub fn of_user(self, user: impl Into<String>) -> Self {
        Self { user: Some(user.into()), ..self }
    }

    /// Makes a connection fail where it would carry this password beyond loopback without TLS. The error names the
    /// flags of edkv's command line.
    pub fn only_in_private(self) -> Self {
        Self { needs_privacy: true, ..self }
    }

    pub(crate) fn needs_privacy(&self) -> bool {
        self.needs_privacy
    }

    /// The request that logs in with this password.
    pub fn login(&self) -> Vec<&[u8]> {
        [Some(&b"AUTH"[..]), self.user.as_deref().map(str::as_bytes), Some(&self.secret)]
            .into_iter()
            .flatten()
            .collect()
    }

    /// Loads one password from each non-blank line of the file at `path`. Fails if there are none, or if a line may not
    /// be meant as a password.
    pub fn load_all(path: &Path) -> Result<Vec<Self>, Error> {
        text::load(path, Self::parse_all)
    }

    /// Like [`load_all`](Self::load_all), for a file's contents. The error says what is wrong, and what to do.
    pub fn parse_all(contents: &[u8]) -> Result<Vec<Self>, String> {
        let text = text::decode(contents).map_err(|why| format!("{why}. Save it as UTF-8"))?;
        let lines: Vec<_> = text::lines(&text).collect();
        if lines.is_empty() {
            return Err(format!("it is empty. {MAKE_ONE}"));
        }
        for &(number, line) in &lines {
            check_line(line, lines.len() == 1).map_err(|why| format!("line {number} {why}"))?;
        }
        if let Some(pair) = lines.windows(2).find(|pair| is_wrapped(pair[0].1, pair[1].1)) {
            return Err(format!(
                "line {} looks like the end of a wrapped password, and would log in by itself. Join the lines, as \
                 `tr -d '\\r\\n'` does. {KEEP_APART}",
                pair[1].0
            ));
        }
        Ok(lines.into_iter().map(|(_, line)| Self::verbatim(line)).collect())
    }

    /// The secret itself, to send to a node.
    pub fn reveal(&self) -> &[u8] {
        &self.secret
    }

    /// Whether the secret begins with a mark that many files use for comments.
    pub fn begins_like_a_comment(&self) -> bool {
        has_comment_mark(&self.secret)
    }

    /// Compares digests in constant time, so the timing reveals neither the password's length nor how much of a guess
    /// is right.
    pub fn matches(&self, guess: &[u8]) -> bool {
        digest(&SHA256, &self.secret).as_ref().ct_eq(digest(&SHA256, guess).as_ref()).into()
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Password(hidden)")
    }
}

fn has_comment_mark(line: &[u8]) -> bool {
    ["#", ";", "//", "--"].iter().any(|mark| line.starts_with(mark.as_bytes()))
}

fn check_line(line: &str, is_alone: bool) -> Result<(), String> {
    let is_invisible = |it: char| it.is_control() || matches!(it, '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}');
    if line.contains(char::REPLACEMENT_CHARACTER) {
        Err(format!("is not UTF-8. Save it as UTF-8, or if it is random bytes, use text: {MAKE_ONE}"))
    } else if line.contains(is_invisible) {
        Err("has a control character or an invisible one. Remove it".into())
    } else if line.len() > MAX_BYTES {
        Err(format!("is longer than {MAX_BYTES} bytes, which no client could send. {MAKE_ONE}"))
    } else if line == "#" || line.starts_with("# ") {
        Err("looks like a comment, and would log in as a password. Remove it".into())
    } else if !is_alone && (has_comment_mark(line.as_bytes()) || line.contains(' ')) {
        Err(format!("looks like a comment, and would log in as a password. Remove it. {KEEP_APART}"))
    } else {
        Ok(())
    }
}

/// Whether `line` is a full line of base64 or hex, and `next` a shorter rest of it.
fn is_wrapped(line: &str, next: &str) -> bool {
    let is_base64 = |text: &str| text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"+/-_".contains(&byte));
    // `xxd -p` and `basenc` wrap hex at these widths. Any other line of hex is a whole password, such as one of 256 bits.
    let is_whole_hex = line.bytes().all(|byte| byte.is_ascii_hexdigit()) && ![60, 76].contains(&line.len());
    let rest = next.trim_end_matches('=');
    line.len() >= NARROWEST_WRAP && rest.len() < line.len() && is_base64(line) && is_base64(rest) && !is_whole_hex
}
