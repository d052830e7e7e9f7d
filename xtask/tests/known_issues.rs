//! The README's known issues and the tests that are expected to fail must name each other.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/..");
const MARK: &str = "#[should_panic(expected = \"known issue: ";

/// The names of the functions in `source` that have the mark.
fn marked(source: &str) -> impl Iterator<Item = String> {
    source.split(MARK).skip(1).filter_map(|rest| Some(rest.split_once("fn ")?.1.split_once('(')?.0.to_owned()))
}

fn marked_under(path: &Path) -> BTreeSet<String> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if path.is_dir() && !name.starts_with('.') && name != "target" && name != "node_modules" {
        fs::read_dir(path).unwrap().flat_map(|entry| marked_under(&entry.unwrap().path())).collect()
    } else if name.ends_with(".rs") {
        marked(&fs::read_to_string(path).unwrap()).collect()
    } else {
        BTreeSet::new()
    }
}

/// The names that follow `Test:` or `Tests:` on a line of the known issues.
fn listed(readme: &str) -> BTreeSet<String> {
    let section = readme.split("\n## ").find(|section| section.starts_with("Known issues")).expect("no known issues");
    let lists = section.lines().filter_map(|line| line.split_once("Test: ").or(line.split_once("Tests: ")));
    lists.flat_map(|(_, list)| list.split('`').skip(1).step_by(2)).map(str::to_owned).collect()
}

#[test]
fn the_readme_lists_exactly_the_tests_that_are_expected_to_fail() {
    let root = Path::new(ROOT);
    let marked: BTreeSet<_> =
        ["crates", "testing"].iter().flat_map(|folder| marked_under(&root.join(folder))).collect();
    let listed = listed(&fs::read_to_string(root.join("README.md")).unwrap());
    let (unlisted, unmarked): (Vec<_>, Vec<_>) =
        (marked.difference(&listed).collect(), listed.difference(&marked).collect());
    assert!(unlisted.is_empty(), "expected to fail, but not among the README's known issues: {unlisted:#?}");
    assert!(unmarked.is_empty(), "among the README's known issues, but not expected to fail: {unmarked:#?}");
}

#[test]
fn marks_and_entries_are_found() {
    let source = format!("fn a() {{}}\n{MARK}x\")]\n#[ignore = \"y\"]\nfn b() {{}}\n#[should_panic]\nfn c() {{}}");
    assert_eq!(marked(&source).collect::<Vec<_>>(), ["b"]);
    let readme = "# T\n## Known issues\n- `SET` hangs. Test: `a`.\n- So. Tests: `b`, `c`.\n## Other\nTest: `d`";
    assert_eq!(Vec::from_iter(listed(readme)), ["a", "b", "c"]);
}
