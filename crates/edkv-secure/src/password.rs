//! A password that cannot be printed by accident.

use std::fmt;
use std::path::Path;

use ring::digest::{SHA256, digest};
use subtle::ConstantTimeEq;

use crate::{Error, read};

/// A password. There is no `Display`, and `Debug` hides the value.
#[derive(Clone)]
pub struct Password(Vec<u8>);

impl Password {
    /// Wraps a secret.
    pub fn new(secret: impl Into<Vec<u8>>) -> Self {
        Self(secret.into())
    }

    /// Loads one password from each non-blank line of the file at `path`. Fails if there are none.
    pub fn load_all(path: &Path) -> Result<Vec<Self>, Error> {
        let text = read(path)?;
        let lines = text.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii);
        let passwords: Vec<Self> = lines.filter(|line| !line.is_empty()).map(Self::new).collect();
        if passwords.is_empty() { Err(Error::new(path, "it holds no password")) } else { Ok(passwords) }
    }

    /// The secret itself, to send to a node.
    pub fn reveal(&self) -> &[u8] {
        &self.0
    }

    /// Compares digests in constant time, so the timing reveals neither the password's length nor how much of a guess
    /// is right.
    pub fn matches(&self, guess: &[u8]) -> bool {
        digest(&SHA256, &self.0).as_ref().ct_eq(digest(&SHA256, guess).as_ref()).into()
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Password(hidden)")
    }
}
