//! The specification of ed-raft, in two executable forms.
//!
//! Each file under `tests/scripts` tells one behaviour as a story, in the language of [`script`]. The [`exhaustive`]
//! check tries every story there is, up to a small size. Both run real replicas inside the same little [`host`].

mod exhaustive;
mod group;
mod host;
mod network;
mod script;
mod show;

test_each_file::test_each_path! { in "crates/ed-raft/tests/scripts" as scripts => run_script }

fn run_script(path: &std::path::Path) {
    goldenscript::run(&mut group::Group::default(), path).expect("the script is well formed");
}
