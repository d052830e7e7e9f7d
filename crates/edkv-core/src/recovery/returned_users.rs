//! The users that a node knew when it joined a refounded cluster which lacks some of its changes to them.
//!
//! Nothing shows which of two clusters' changes are the later ones, so users are never merged. The node saves its list
//! before it forgets its placement, and reports the file until an operator has acknowledged it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use edkv_cluster::Placement;
use edkv_log::{Disk, TempFile};
use parking_lot::Mutex;

use super::rules::is_news_to;

const PREFIX: &str = "returned-users-";
const EXTENSION: &str = ".acl";
/// Added to the name of a file once it has been acknowledged. edkv never deletes the file.
const ACKNOWLEDGED: &str = ".acknowledged";

/// The saved lists that no operator has acknowledged.
#[derive(Default)]
pub(super) struct ReturnedUsers {
    /// The text of each file, by name. Each adoption adds one at most.
    lists: Mutex<BTreeMap<String, String>>,
    /// The names among those that the steward is to mark as acknowledged.
    to_mark: Mutex<BTreeSet<String>>,
}

impl ReturnedUsers {
    /// A file that cannot be read is reported all the same, and does not keep the node down.
    pub(super) fn load(&self, disk: &dyn Disk) -> io::Result<()> {
        for name in disk.list()?.into_iter().filter(|it| it.starts_with(PREFIX) && it.ends_with(EXTENSION)) {
            let text = match disk.open(&name).and_then(|file| file.read_all()) {
                Ok(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
                Err(error) => format!("# This file cannot be read: {error}\n"),
            };
            self.lists.lock().insert(name, text);
        }
        Ok(())
    }

    /// Saves the users of `own`, if they have changes that the cluster of `adopted` has not seen.
    pub(super) fn set_aside(&self, disk: &dyn Disk, own: &Placement, adopted: &Placement) -> io::Result<()> {
        let text = own.users.listing();
        if !is_news_to(adopted, own, own.users.version) || text == adopted.users.listing() {
            return Ok(());
        }
        let name = format!("{PREFIX}{}-{}{EXTENSION}", own.cluster_id, own.users.version);
        TempFile::new(&name).write(disk, text.as_bytes())?;
        tracing::warn!("this node knew other users than the recovered cluster has, and has saved them in {name}");
        self.lists.lock().insert(name, text);
        Ok(())
    }

    pub(super) fn lists(&self) -> BTreeMap<String, String> {
        self.lists.lock().clone()
    }

    pub(super) fn count(&self) -> usize {
        self.lists.lock().len()
    }

    pub(super) fn acknowledge(&self, name: &str) {
        if self.lists.lock().contains_key(name) {
            self.to_mark.lock().insert(name.to_owned());
        }
    }

    /// A list is reported until its acknowledgement is on disk.
    pub(super) fn save_acknowledgements(&self, disk: &dyn Disk) -> io::Result<()> {
        let names = std::mem::take(&mut *self.to_mark.lock());
        for name in names {
            match disk.rename(&name, &format!("{name}{ACKNOWLEDGED}")) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => disk.sync()?,
            }
            self.lists.lock().remove(&name);
        }
        Ok(())
    }
}
