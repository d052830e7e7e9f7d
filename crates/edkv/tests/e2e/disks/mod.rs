//! Disks that fill up, hang or are damaged, and a node's files.

mod damage;
mod hung_or_full;
mod increments;
mod runtime_directory;
mod space;
