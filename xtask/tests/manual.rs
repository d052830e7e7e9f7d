//! Pages for users describe today's product. They name no commit, no page of the journal and no test.

mod sources;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// The pages for users, and the folders whose own pages are for users. `docs/internals` is for contributors.
const PAGES: [&str; 4] = ["README.md", "CHANGELOG.md", "SECURITY.md", "clients/python/README.md"];
const FOLDERS: [&str; 3] = ["docs", "docs/guide", "docs/operations"];

/// What a page may name all the same.
const EXCEPTIONS: [(&str, &[&str]); 3] = [
    // Builds before 0.1.0 have no number, and each needs other steps for its upgrade.
    ("CHANGELOG.md", &["24a31d73", "8d601802", "5e345bc4", "89a44e3", "0699a59"]),
    // An import is the only way to open this build's data.
    ("docs/operations/migrating.md", &["0699a59"]),
    // The index of all documents lists the journal too.
    ("docs/README.md", &["journal/README.md"]),
];

/// The names of the tests in `source`. A name of fewer than four words could also be that of a setting or a method.
fn tests_in(source: &str) -> impl Iterator<Item = &str> {
    let marked = ["#[test]", "#[tokio::test"].into_iter().flat_map(|mark| source.split(mark).skip(1));
    marked
        .filter_map(|rest| Some(rest.split_once("fn ")?.1.split_once('(')?.0))
        .filter(|name| name.split('_').count() >= 4)
}

/// Whether `word` looks like a commit's hash. Clusters' ids have 16 digits, and so do not.
fn is_commit(word: &str) -> bool {
    matches!(word.len(), 7..=12 | 40)
        && word.chars().all(|digit| matches!(digit, '0'..='9' | 'a'..='f'))
        && word.contains(char::is_numeric)
        && word.contains(char::is_alphabetic)
}

/// The commits, the `tests` and the pages of the journal that `page` names.
fn forbidden_in<'a>(page: &'a str, tests: &BTreeSet<&str>) -> BTreeSet<&'a str> {
    let words = page.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    let journal = page.match_indices("journal/").filter_map(|(at, _)| page[at..].split([')', '`', ' ', '\n']).next());
    words.filter(|word| is_commit(word) || tests.contains(word)).chain(journal).collect()
}

fn pages() -> Vec<String> {
    let in_folder = |folder| {
        let entries = fs::read_dir(Path::new(sources::ROOT).join(folder)).unwrap().map(|entry| entry.unwrap().path());
        let pages = entries.filter(|path| path.extension().is_some_and(|extension| extension == "md"));
        pages.map(move |path| format!("{folder}/{}", path.file_name().unwrap().display()))
    };
    FOLDERS.into_iter().flat_map(in_folder).chain(PAGES.map(str::to_owned)).collect()
}

#[test]
fn pages_for_users_name_no_commit_journal_page_or_test() {
    let sources = sources::all();
    let tests = sources.iter().flat_map(|source| tests_in(source)).collect();
    let mut faults = Vec::new();
    for page in pages() {
        let text = fs::read_to_string(Path::new(sources::ROOT).join(&page)).unwrap();
        let found = forbidden_in(&text, &tests);
        let allowed =
            EXCEPTIONS.iter().filter(|(name, _)| *name == page).flat_map(|(_, words)| *words).copied().collect();
        faults.extend(found.difference(&allowed).map(|word| format!("{page} names {word}")));
        faults
            .extend(allowed.difference(&found).map(|word| format!("{page} no longer needs its exception for {word}")));
    }
    assert!(faults.is_empty(), "give the fact in place, and list tests under testing/: {faults:#?}");
}

#[test]
fn commits_journal_pages_and_tests_are_found() {
    let source = "fn this_is_no_test() {}\n#[test]\nfn a_put_is_kept() {}\n#[test]\nfn max_memory() {}";
    let tests = tests_in(source).collect();
    let good = "`this_is_no_test`, `max_memory`, 4000000 defaced keys, `journalctl`, 3f7aad31a5b021f8-36-1-7";
    assert_eq!(forbidden_in(good, &tests), BTreeSet::new());
    let bad = "Since `89a44e3`, [it](../journal/1-x.md#y) holds. Test: `a_put_is_kept`.";
    assert_eq!(forbidden_in(bad, &tests), ["89a44e3", "a_put_is_kept", "journal/1-x.md#y"].into());
}
