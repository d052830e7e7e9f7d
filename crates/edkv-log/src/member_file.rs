//! The member file, in which a machine remembers the cluster that a data directory has belonged to.
//!
//! A directory whose volume is not mounted looks like one that was never used, and an earlier cluster's disk looks as good
//! as the present one's. So a node that belongs to a cluster leaves a file outside its data directory. One copy is beside
//! the [freshness marker](crate::FreshnessMarker), and the other outlasts a reboot.
//!
//! The file also holds lines that the node must not forget if its disk is lost, or replaced by an old copy.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

use crate::disk::open_in_memory;

/// Begins each line that names the cluster. The last such line holds.
const CLUSTER: &str = "cluster ";

/// The member file of one node and data directory, which may not exist.
#[derive(Clone)]
pub struct MemberFile {
    runtime_dir: PathBuf,
    state_dir: PathBuf,
    name: String,
}

impl MemberFile {
    /// The file for `node` and the path `data`, which need not exist. The copy in `state_dir` outlasts a reboot.
    pub fn of(runtime_dir: &Path, state_dir: &Path, node: &str, data: &Path) -> Self {
        let data: PathBuf = std::path::absolute(data).as_deref().unwrap_or(data).components().collect();
        let place = crc32fast::hash(&[node.as_bytes(), data.as_os_str().as_bytes()].concat());
        Self { runtime_dir: runtime_dir.into(), state_dir: state_dir.into(), name: format!("{place:08x}.member") }
    }

    /// Creates the copy in memory, and then a file that shows that it was there. Fails where a freshness marker could not be
    /// kept either.
    pub fn create(&self) -> io::Result<()> {
        [&self.name, &self.trace_name()].iter().try_for_each(|name| open_in_memory(&self.runtime_dir, name).map(drop))
    }

    /// The lines of the copies that can be read. Creates the copy in memory.
    pub fn lines(&self) -> Vec<String> {
        [self.read_lasting(), self.read_in_memory()].into_iter().flatten().flat_map(|bytes| lines_of(&bytes)).collect()
    }

    /// Adds `lines`, each with its line end, to both copies.
    pub fn append(&self, lines: &str) -> io::Result<()> {
        self.append_in_memory(lines).and(self.append_lasting(lines).map(drop))
    }

    /// The cluster that was noted last.
    pub fn cluster(&self) -> Option<String> {
        cluster_in(&self.lines())
    }

    /// Notes the node's cluster in each copy to which that is news. Fails unless the note will outlast a reboot.
    pub fn note_cluster(&self, cluster: &str) -> io::Result<()> {
        let [lasting, in_memory] =
            [self.read_lasting(), self.read_in_memory()].map(|bytes| lines_of(&bytes.unwrap_or_default()));
        let note = format!("{CLUSTER}{cluster}\n");
        if cluster_in(&in_memory).as_deref() != Some(cluster) {
            // If the runtime directory cannot be used, opening the log warns of that.
            drop(self.append_in_memory(&note));
        }
        if cluster_in(&lasting).as_deref() == Some(cluster) {
            return Ok(());
        }
        let missing = in_memory.iter().filter(|_| lasting.is_empty()).map(|line| format!("{line}\n"));
        self.append_lasting(&String::from_iter(missing.chain([note])))?.sync_data()?;
        File::open(&self.state_dir)?.sync_all()
    }

    /// Whether either copy exists.
    pub fn exists(&self) -> bool {
        self.runtime_dir.join(&self.name).exists() || self.open_lasting(OFlags::RDONLY).is_ok()
    }

    /// Whether the copy in memory alone has gone, which takes an operator. A reboot would have taken its trace too.
    pub fn was_deleted(&self) -> bool {
        !self.runtime_dir.join(&self.name).exists() && self.runtime_dir.join(self.trace_name()).exists()
    }

    fn trace_name(&self) -> String {
        self.name.replace(".member", ".joined")
    }

    fn read_in_memory(&self) -> io::Result<Vec<u8>> {
        open_in_memory(&self.runtime_dir, &self.name)?.read_all()
    }

    fn append_in_memory(&self, lines: &str) -> io::Result<()> {
        let file = open_in_memory(&self.runtime_dir, &self.name)?;
        file.write_at(file.size()?, lines.as_bytes())
    }

    fn append_lasting(&self, lines: &str) -> io::Result<File> {
        let mut file = self.open_lasting(OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE)?;
        // A power cut may have left half a line.
        file.write_all(format!("\n{lines}").as_bytes()).map(|()| file)
    }

    fn read_lasting(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.open_lasting(OFlags::RDONLY)?.read_to_end(&mut bytes).map(|_| bytes)
    }

    /// Other users may be able to write in the directory, so their files and links do not count.
    fn open_lasting(&self, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(self.state_dir.join(&self.name), flags, Mode::RUSR | Mode::WUSR)?);
        let found = file.metadata()?;
        let is_own = found.uid() == rustix::process::geteuid().as_raw() && found.nlink() == 1;
        if is_own { Ok(file) } else { Err(io::Error::other(format!("{} is not this user's own", self.name))) }
    }
}

fn lines_of(bytes: &[u8]) -> Vec<String> {
    String::from_utf8_lossy(bytes).lines().map(str::to_owned).collect()
}

fn cluster_in(lines: &[String]) -> Option<String> {
    lines.iter().rev().find_map(|line| line.strip_prefix(CLUSTER)).map(str::to_owned)
}
