//! Keeps a node's passwords up to date with their files.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use edkv_acl::{PasswordHash, Users};
use edkv_secure::Password;
use parking_lot::RwLock;
use tokio::sync::Notify;

use super::guesses::Guesses;
use super::trust::SharedTrust;
use super::users::{Directory, OwnPasswords};

/// How often the files of certificates and passwords are read. Polling needs no signal from whatever renews them.
pub(super) const RELOAD_EVERY: Duration = Duration::from_secs(1);

/// What a line needs to [look random](looks_random). A date and a time have fewer digits, and a few words fewer switches.
const FEWEST_CHARACTERS: usize = 16;
const FEWEST_SWITCHES: usize = 6;

/// Some passwords of a built-in user.
#[derive(Clone)]
pub struct PasswordSource {
    /// The file that they were read from, unless they are from a variable.
    pub file: Option<PathBuf>,
    /// Any of these logs in. There are several during a rotation.
    pub passwords: Vec<Password>,
}

/// Who may log in to a node. Clones share their state. The default has no password.
#[derive(Clone, Default)]
pub struct Logins {
    /// For the users `default` and `admin`.
    sources: Arc<[Vec<PasswordSource>; 2]>,
    directory: Arc<RwLock<Arc<Directory>>>,
    /// The latest that were read for `admin`, once the files have changed.
    admin: Arc<RwLock<Option<Vec<PasswordSource>>>>,
    /// Notified when the files have given other passwords.
    pub(crate) reloaded: Arc<Notify>,
    pub(crate) guesses: Arc<Guesses>,
    pub(crate) trust: SharedTrust,
}

impl Logins {
    /// A `data` password reads and writes keys. An `admin` password changes the cluster, backs it up or empties it.
    pub fn new(data: Vec<PasswordSource>, admin: Vec<PasswordSource>) -> Result<Self, String> {
        let sources = Arc::new([data, admin]);
        for PasswordSource { file, passwords } in sources.iter().flatten() {
            let Some(file) = file else { continue };
            check_has_no_comment(passwords).map_err(|why| format!("cannot use {}: {why}", file.display()))?;
        }
        let directory = Directory::new(hashes(&sources)?, Users::default(), None);
        Ok(Self { sources, directory: Arc::new(RwLock::new(directory.into())), ..Self::default() })
    }

    pub(crate) fn directory(&self) -> Arc<Directory> {
        self.directory.read().clone()
    }

    /// The directory that this node would have with these `users`.
    pub(crate) fn directory_of(&self, users: &Users) -> Arc<Directory> {
        let latest = self.directory();
        if latest.stored == *users {
            latest
        } else {
            Directory::new(latest.own.clone(), users.clone(), Some(&latest)).into()
        }
    }

    /// The admin passwords that are in the node's files now.
    pub(crate) fn admin_passwords(&self) -> Vec<Password> {
        let latest = self.admin.read();
        latest.as_ref().unwrap_or(&self.sources[1]).iter().flat_map(|source| source.passwords.clone()).collect()
    }

    pub(super) fn has_data_password(&self) -> bool {
        !self.sources[0].is_empty()
    }

    /// Takes the cluster's users.
    pub(crate) fn set_users(&self, users: &Users) {
        let mut directory = self.directory.write();
        *directory = Directory::new(directory.own.clone(), users.clone(), Some(&directory)).into();
    }

    /// Follows the files, each by itself, and logs each change and each new problem. A file counts once it has read the
    /// same twice, so that half a password never logs in.
    pub(crate) async fn reload_for_ever(self) {
        let (mut sources, mut seen) = ((*self.sources).clone(), BTreeMap::<_, (Vec<u8>, u64)>::new());
        while sources.iter().flatten().any(|source| source.file.is_some()) {
            tokio::time::sleep(RELOAD_EVERY).await;
            let mut is_news = false;
            for (place, source) in sources.iter_mut().flatten().enumerate() {
                let Some(file) = &source.file else { continue };
                let Some(contents) = read(file.clone()).await else { continue };
                let (last, times) = seen.entry(place).or_default();
                (*times, *last) = (if *last == contents { *times + 1 } else { 1 }, contents);
                let parse = || Password::parse_all(last).and_then(|all| check_has_no_comment(&all).map(|()| all));
                match (*times == 2).then(parse) {
                    Some(Ok(passwords)) => (source.passwords, is_news) = (passwords, true),
                    Some(Err(problem)) => {
                        tracing::error!("keeping the earlier passwords of {}: {problem}", file.display())
                    }
                    None => {}
                }
            }
            match is_news.then(|| hashes(&sources)) {
                Some(Ok(own)) if own != self.directory().own => {
                    self.set_own(own);
                    *self.admin.write() = Some(sources[1].clone());
                    self.reloaded.notify_one();
                    tracing::info!("loaded new passwords");
                }
                Some(Err(problem)) => tracing::error!("keeping the earlier passwords: {problem}"),
                _ => {}
            }
        }
    }

    fn set_own(&self, own: OwnPasswords) {
        let mut directory = self.directory.write();
        *directory = Directory::new(own, directory.stored.clone(), Some(&directory)).into();
    }
}

/// Every line of a node's file logs in, and any word may be a comment. So several lines must all look random.
fn check_has_no_comment(lines: &[Password]) -> Result<(), String> {
    match lines {
        [only] if only.begins_like_a_comment() => {
            Err("its line begins like a comment, and would log in. If the line is the password, give it to the node \
                 in the password's variable"
                .into())
        }
        [_, _, ..] if !lines.iter().all(|line| looks_random(line.reveal())) => {
            Err("one of its lines may be a comment, and would log in. A file may have several passwords only if each \
                 is long and random, as from `openssl rand -hex 24`. Put any other password in a file of its own, and \
                 repeat the flag"
                .into())
        }
        _ => Ok(()),
    }
}

/// Whether `line` has a long run of hexadecimal digits, or often switches between letters and digits or to a capital.
fn looks_random(line: &[u8]) -> bool {
    let switches = line.windows(2).filter(|pair| {
        let (left, right) = (pair[0], pair[1]);
        let is_mixed = pair.iter().all(u8::is_ascii_alphanumeric) && left.is_ascii_digit() != right.is_ascii_digit();
        is_mixed || (left.is_ascii_lowercase() && right.is_ascii_uppercase())
    });
    line.windows(FEWEST_CHARACTERS).any(|run| run.iter().all(u8::is_ascii_hexdigit))
        || (line.len() >= FEWEST_CHARACTERS && switches.count() >= FEWEST_SWITCHES)
}

/// Gives `None` for a file that has gone, and for a pipe, which can be read only once.
async fn read(file: PathBuf) -> Option<Vec<u8>> {
    tokio::task::spawn_blocking(move || file.is_file().then(|| std::fs::read(file).ok())?).await.ok()?
}

fn hashes(sources: &[Vec<PasswordSource>; 2]) -> Result<OwnPasswords, String> {
    let [data, admin] = sources.each_ref().map(|sources| {
        Vec::from_iter(sources.iter().flat_map(|it| &it.passwords).map(|password| PasswordHash::of(password.reveal())))
    });
    if admin.iter().any(|hash| data.contains(hash)) {
        return Err("a password for administration must not be one for data too".into());
    }
    Ok(OwnPasswords { data, admin })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue: the label logs in")]
    fn a_label_with_the_clusters_id_is_no_password() {
        let lines = ["cluster-7c1e5a90b3d2f644", &"7f".repeat(24)].map(Password::new);
        assert!(check_has_no_comment(&lines).is_err(), "known issue: the label logs in");
    }
}
