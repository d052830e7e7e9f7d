//! Seeds for tests, drawn from the sources that they test.
//!
//! A package's seed is a hash of the Rust files in its `src/`, and in that of every crate under `crates/` on which it
//! depends. So each change to that code meets new cases, and one tree meets the same cases on every machine. Documents,
//! `tests/`, other crates and git's history change no seed.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use proptest::test_runner::{Config, RngSeed};

/// The seed of the calling package. Two seeds are equal or at least 65,536 apart, so each may begin a range of seeds.
#[macro_export]
macro_rules! seed {
    () => {
        $crate::of_package(env!("CARGO_MANIFEST_DIR").as_ref())
    };
}

/// Settings for a property test that draws from [`seed!`], with the usual number of cases unless one is given.
#[macro_export]
macro_rules! properties {
    ($($cases:expr)?) => {
        $crate::config($crate::seed!(), None $(.or(Some($cases)))?)
    };
}

#[doc(hidden)]
pub fn config(seed: u64, cases: Option<u32>) -> Config {
    let usual = Config::default();
    Config { rng_seed: RngSeed::Fixed(seed), cases: cases.unwrap_or(usual.cases), ..usual }
}

/// `package` is two folders below the top of the repository.
#[doc(hidden)]
pub fn of_package(package: &Path) -> u64 {
    let (root, mut files) = (package.ancestors().nth(2).expect("it is in the repository"), BTreeSet::new());
    let (mut unread, mut read) = (vec![package.to_owned()], BTreeSet::new());
    while let Some(package) = unread.pop() {
        if package.is_dir() && read.insert(package.clone()) {
            add_rust_files(&package.join("src"), &mut files);
            unread.extend(dependencies(&package).iter().map(|name| root.join("crates").join(name)));
        }
    }
    // The standard library's hash may change with the compiler.
    let mut hash = crc32fast::Hasher::new();
    files.iter().for_each(|file| hash.update(&fs::read(file).expect("a source can be read")));
    u64::from(hash.finalize()) << 16
}

fn dependencies(package: &Path) -> Vec<String> {
    let text = fs::read_to_string(package.join("Cargo.toml")).expect("a package has a manifest");
    let manifest: toml::Table = text.parse().expect("Cargo has read it");
    manifest.get("dependencies").and_then(|it| it.as_table()).iter().flat_map(|it| it.keys().cloned()).collect()
}

fn add_rust_files(folder: &Path, files: &mut BTreeSet<PathBuf>) {
    for entry in fs::read_dir(folder).expect("the sources can be listed") {
        let path = entry.expect("the sources can be listed").path();
        if path.is_dir() {
            add_rust_files(&path, files);
        } else if path.is_file() && path.extension().is_some_and(|it| it == "rs") {
            files.insert(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seed of `testing/a` in a new tree, to which a line was added in `changed`.
    fn seed_after_changing(changed: &str) -> u64 {
        let root = tempfile::tempdir().unwrap();
        let mut files = vec![(changed.to_owned(), "# changed\n".to_owned())];
        for (package, needs) in [("testing/a", "b"), ("crates/b", "c"), ("crates/c", "serde"), ("crates/d", "c")] {
            files.push((format!("{package}/Cargo.toml"), format!("[dependencies]\n{needs}.workspace = true\n")));
            files.push((format!("{package}/src/lib.rs"), package.to_owned()));
        }
        for (file, text) in files {
            let path = root.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, fs::read_to_string(&path).unwrap_or_default() + &text).unwrap();
        }
        of_package(&root.path().join("testing/a"))
    }

    #[test]
    fn only_the_code_under_test_changes_the_seed() {
        let seed = seed_after_changing("README.md");
        for other in [".git/HEAD", "crates/b/src/notes.md", "crates/d/src/lib.rs", "testing/a/tests/a.rs"] {
            assert_eq!(seed_after_changing(other), seed, "{other}");
        }
        for code in ["testing/a/src/lib.rs", "crates/b/src/lib.rs", "crates/c/src/deep/new.rs"] {
            assert_ne!(seed_after_changing(code), seed, "{code}");
        }
    }

    #[test]
    fn a_property_test_gets_the_seed_and_its_cases() {
        assert_eq!((properties!(7).rng_seed, properties!(7).cases), (RngSeed::Fixed(seed!()), 7));
        assert_eq!(properties!().cases, Config::default().cases);
    }
}
