//! The names of the files in a data directory. The log ignores files with other names.

use std::{fmt, io};

use crate::Group;
use crate::disk::Disk;

/// A parsed file name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    Owner,
    /// Segments are numbered in log order.
    Segment(u64),
    /// The name includes the run, so an id needs to be unique only until the next restart.
    Checkpoint {
        group: Group,
        run: u64,
        id: u64,
    },
    /// A temporary file that is still being written, or a recycled file that waits to be overwritten.
    Incomplete(String),
    /// A file that a repair set aside instead of deleting. The files of one repair share a set number.
    Aside {
        set: u32,
        name: String,
    },
}

impl Name {
    /// The log's files on `disk`, sorted.
    pub(crate) fn list(disk: &dyn Disk) -> io::Result<Vec<Name>> {
        let exact = |text: &String| Name::parse(text).filter(|name| name.to_string() == *text);
        let mut names: Vec<_> = disk.list()?.iter().filter_map(exact).collect();
        names.sort();
        Ok(names)
    }

    pub(crate) fn parse(text: &str) -> Option<Name> {
        let (kind, rest) = text.split_once('-').unwrap_or((text, ""));
        match kind {
            "owner" => Some(Name::Owner),
            "segment" => Some(Name::Segment(rest.parse().ok()?)),
            "checkpoint" => {
                let (group, rest) = rest.split_once('-')?;
                let (run, id) = rest.split_once('-')?;
                let run = u64::from_str_radix(run, 16).ok()?;
                Some(Name::Checkpoint { group: group.parse().ok()?, run, id: id.parse().ok()? })
            }
            "incomplete" => Some(Name::Incomplete(rest.to_owned())),
            "aside" => {
                let (set, name) = rest.split_once('-')?;
                Some(Name::Aside { set: set.parse().ok()?, name: name.to_owned() })
            }
            _ => None,
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Name::Owner => write!(f, "owner"),
            Name::Segment(number) => write!(f, "segment-{number:010}"),
            Name::Checkpoint { group, run, id } => write!(f, "checkpoint-{group}-{run:016x}-{id}"),
            Name::Incomplete(name) => write!(f, "incomplete-{name}"),
            Name::Aside { set, name } => write!(f, "aside-{set}-{name}"),
        }
    }
}
