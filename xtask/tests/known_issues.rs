//! The known issues and limits, and the tests that are expected to fail, must name each other.

mod sources;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

const MARK: &str = "#[should_panic(expected = \"known issue: ";
/// Lists each test that is expected to fail, beside a link to its entry.
const LIST: &str = "testing/known-issues.md";
/// The open bugs, the limits of the fault model, and the faults of Redis libraries.
const PAGES: [&str; 3] = ["docs/known-issues.md", "docs/guide/promises.md", "docs/guide/redis-clients.md"];

/// A row of [`LIST`].
#[derive(Debug, PartialEq)]
struct Row<'a> {
    /// The bold words with which the entry starts.
    entry: &'a str,
    page: &'a str,
    tests: Vec<&'a str>,
}

/// The names of the functions in `source` that have the mark.
fn marked(source: &str) -> impl Iterator<Item = String> {
    source.split(MARK).skip(1).filter_map(|rest| Some(rest.split_once("fn ")?.1.split_once('(')?.0.to_owned()))
}

fn row(line: &str) -> Option<Row<'_>> {
    let (entry, rest) = line.strip_prefix("| [")?.split_once("](../")?;
    let (page, rest) = rest.split_once('#')?;
    Some(Row { entry, page, tests: rest.split('`').skip(1).step_by(2).collect() })
}

fn read(page: &str) -> String {
    fs::read_to_string(Path::new(sources::ROOT).join(page)).unwrap()
}

#[test]
fn the_list_has_exactly_the_tests_that_are_expected_to_fail() {
    let marked: BTreeSet<_> = sources::all().iter().flat_map(|source| marked(source)).collect();
    let listed: BTreeSet<_> = read(LIST).lines().filter_map(row).flat_map(|row| row.tests).map(str::to_owned).collect();
    let (unlisted, unmarked): (Vec<_>, Vec<_>) =
        (marked.difference(&listed).collect(), listed.difference(&marked).collect());
    assert!(unlisted.is_empty(), "expected to fail, but not in {LIST}: {unlisted:#?}");
    assert!(unmarked.is_empty(), "in {LIST}, but not expected to fail: {unmarked:#?}");
}

#[test]
fn each_listed_test_has_an_entry_for_users() {
    for Row { entry, page, .. } in read(LIST).lines().filter_map(row) {
        assert!(PAGES.contains(&page), "{LIST} links to {page}, which is none of {PAGES:?}");
        assert!(read(page).contains(&format!("**{entry}")), "no entry of {page} starts with these bold words: {entry}");
    }
}

#[test]
fn marks_and_rows_are_found() {
    let source = format!("fn a() {{}}\n{MARK}x\")]\n#[ignore = \"y\"]\nfn b() {{}}\n#[should_panic]\nfn c() {{}}");
    assert_eq!(marked(&source).collect::<Vec<_>>(), ["b"]);
    let found = row("| [`SET` hangs](../docs/x.md#y) | `a`, `b` |");
    assert_eq!(found, Some(Row { entry: "`SET` hangs", page: "docs/x.md", tests: vec!["a", "b"] }));
    assert_eq!(row("| Entry | Tests |"), None);
}
