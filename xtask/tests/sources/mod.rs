//! Reads the Rust sources of the product and its tests.

use std::fs;
use std::path::Path;

pub(crate) const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/..");

/// The text of every Rust file in `crates/` and `testing/`.
pub(crate) fn all() -> Vec<String> {
    ["crates", "testing"].iter().flat_map(|folder| under(&Path::new(ROOT).join(folder))).collect()
}

/// The text of every Rust file in `path`.
pub(crate) fn under(path: &Path) -> Vec<String> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if path.is_dir() && !name.starts_with('.') && name != "target" && name != "node_modules" {
        fs::read_dir(path).unwrap().flat_map(|entry| under(&entry.unwrap().path())).collect()
    } else if name.ends_with(".rs") {
        vec![fs::read_to_string(path).unwrap()]
    } else {
        Vec::new()
    }
}
