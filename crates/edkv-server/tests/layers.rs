//! The server's modules import each other in one direction only.

use std::fs;
use std::path::{Path, PathBuf};

/// A module may import only the modules before it. `src/lib.rs` describes each.
const LAYERS: [&str; 17] = [
    "release",
    "vmclock",
    "clock",
    "pauses",
    "threads",
    "net",
    "memory",
    "state",
    "observe",
    "peer",
    "storage",
    "replication",
    "relay",
    "archive",
    "commands",
    "client",
    "lifecycle",
];

#[test]
fn a_module_imports_only_from_lower_layers() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for file in files_under(&source).iter().filter(|file| !file.ends_with("lib.rs")) {
        let path = file.strip_prefix(&source).unwrap();
        let module = path.iter().next().unwrap().to_str().unwrap().trim_end_matches(".rs");
        let layer =
            LAYERS.iter().position(|known| *known == module).unwrap_or_else(|| panic!("add {module} to LAYERS"));
        // So many `super`s lead to the crate's root, and would hide an import from the search for `crate::`.
        let to_root = "super::".repeat(path.iter().count() - usize::from(path.ends_with("mod.rs")));
        let text = fs::read_to_string(file).unwrap();
        let code = text.split("#[cfg(test)]").next().unwrap();
        for line in code.lines().filter(|line| !line.trim_start().starts_with("//")) {
            for import in line.replace(&to_root, "crate::").split("crate::").skip(1) {
                let imported = import.split(|c: char| !c.is_alphanumeric() && c != '_').next().unwrap();
                assert!(LAYERS[..=layer].contains(&imported), "{} must name a lower layer: {line}", path.display());
            }
        }
    }
}

fn files_under(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}
