//! Checks that no type spreads over many files, which would then hide nothing from each other.

#[expect(dead_code, reason = "this test reads one crate at a time")]
mod sources;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

const MOST_FILES: usize = 7;
/// The simulator's two worlds have a file for each kind of fault or check, and each of those may touch every machine.
const EXCEPTIONS: [(&str, &str); 2] = [("sim", "World"), ("sim", "Cluster")];

/// The type to which `line` begins to add methods of its own.
fn extended_type(line: &str) -> Option<&str> {
    let rest = line.strip_prefix("impl").filter(|rest| rest.starts_with([' ', '<']) && !rest.contains(" for "))?;
    let mut depth = 0;
    let after_generics = rest.find(|letter| {
        depth += i32::from(letter == '<') - i32::from(letter == '>');
        depth <= 0 && letter == ' '
    })?;
    rest[after_generics + 1..].split([' ', '<']).next()?.rsplit("::").next()
}

#[test]
fn an_impl_is_told_from_a_trait_s() {
    assert_eq!(extended_type("impl super::Shard {"), Some("Shard"));
    assert_eq!(extended_type("impl<'a, T: Into<u8> + Copy> Tree<'a, T> {"), Some("Tree"));
    assert_eq!(extended_type("impl Drop for Shard {"), None);
}

#[test]
fn no_type_has_methods_in_more_than_seven_files() {
    let crates = ["crates", "testing"].map(|folder| fs::read_dir(Path::new(sources::ROOT).join(folder)).unwrap());
    for folder in crates.into_iter().flatten().map(|entry| entry.unwrap().path()) {
        let (sources, mut files) = (sources::under(&folder.join("src")), BTreeMap::<_, usize>::new());
        for name in sources.iter().flat_map(|source| BTreeSet::from_iter(source.lines().filter_map(extended_type))) {
            *files.entry(name).or_default() += 1;
        }
        let is_exempt = |name| EXCEPTIONS.iter().any(|it| folder.ends_with(it.0) && name == it.1);
        files.retain(|&name, count| *count > MOST_FILES && !is_exempt(name));
        assert!(files.is_empty(), "{}: {files:?}; make parts that own their state", folder.display());
    }
}
