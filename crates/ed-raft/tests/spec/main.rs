//! The specification of ed-raft, in two executable forms.
//!
//! Each file under `tests/scripts` tests one behaviour, in the language of [`script`]. The [`exhaustive`] search tries
//! every sequence of events up to a small size. Both run real replicas in the same minimal [`host`].
//! [`forks`] is an abstract model of what a host must do when a group forks.

mod exhaustive;
mod forks;
mod group;
mod host;
mod known_issues;
mod network;
mod script;
mod show;

test_each_file::test_each_path! { in "crates/ed-raft/tests/scripts" as scripts => run_script }

fn run_script(path: &std::path::Path) {
    goldenscript::run(&mut group::Group::default(), path).expect("the script is well formed");
}
