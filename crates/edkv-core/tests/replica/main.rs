//! Shards on their own, with no sockets, threads or files.

mod applying;
mod budget;
mod clocks;
mod flow;
mod group;
mod impossible;
mod late;
mod moving;
mod refounding;
mod reports;
mod steering;
mod waiting;
