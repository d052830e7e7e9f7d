//! Every relative link in the repository's Markdown must name a file that exists, and a heading that exists.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{BrokenLink, Event, LinkType, Options, Parser, Tag, TagEnd};

/// Folders that hold builds, downloads or results. Hidden folders are skipped too.
const GENERATED: [&str; 4] = ["target", "node_modules", "edkv-data", "torture-results"];

#[derive(Default)]
struct Page {
    anchors: BTreeSet<String>,
    links: Vec<String>,
    /// Links such as ``[`file.rs`]`` or `[text][name]` that have no definition.
    undefined: Vec<String>,
}

impl Page {
    fn parse(text: &str) -> Self {
        let (mut page, mut undefined) = (Self::default(), Vec::new());
        let on_undefined = |link: BrokenLink| {
            // Other words in brackets are prose.
            if link.link_type != LinkType::Shortcut || link.reference.starts_with('`') {
                undefined.push(link.reference.to_string());
            }
            None
        };
        let mut heading = String::new();
        for event in Parser::new_with_broken_link_callback(text, Options::ENABLE_TABLES, Some(on_undefined)) {
            match event {
                Event::Start(Tag::Heading { .. }) => heading.clear(),
                Event::Text(words) | Event::Code(words) => heading.push_str(&words),
                Event::End(TagEnd::Heading(_)) => page.add_heading(&heading),
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.links.push(dest_url.to_string());
                }
                _ => {}
            }
        }
        Self { undefined, ..page }
    }

    /// Adds the anchor that GitHub gives a heading. A repeated heading gets `-1`, `-2` and so on.
    fn add_heading(&mut self, heading: &str) {
        let mut name = heading.to_lowercase().replace(' ', "-");
        name.retain(|character| character.is_alphanumeric() || "-_".contains(character));
        let mut candidates = std::iter::once(name.clone()).chain((1..).map(|repeat| format!("{name}-{repeat}")));
        candidates.any(|anchor| self.anchors.insert(anchor));
    }
}

fn read_pages(folder: &Path, pages: &mut BTreeMap<PathBuf, Page>) {
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        if entry.file_type().unwrap().is_dir() && !name.starts_with('.') && !GENERATED.contains(&name.as_str()) {
            read_pages(&path, pages);
        } else if name.ends_with(".md") {
            pages.insert(path.canonicalize().unwrap(), Page::parse(&fs::read_to_string(&path).unwrap()));
        }
    }
}

fn resolves(link: &str, from: &Path, pages: &BTreeMap<PathBuf, Page>) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { from.to_owned() } else { from.with_file_name(file) };
    let has_anchor = |target: PathBuf| pages.get(&target).is_some_and(|page| page.anchors.contains(anchor));
    target.canonicalize().is_ok_and(|target| anchor.is_empty() || has_anchor(target))
}

fn broken_links(root: &Path) -> Vec<String> {
    let (root, mut pages) = (root.canonicalize().unwrap(), BTreeMap::new());
    read_pages(&root, &mut pages);
    assert!(!pages.is_empty(), "{} has no Markdown", root.display());
    let mut broken = Vec::new();
    for (path, page) in &pages {
        let dead = page.links.iter().filter(|link| !link.contains("://") && !resolves(link, path, &pages));
        let name = path.strip_prefix(&root).unwrap_or(path).display();
        broken.extend(dead.chain(&page.undefined).map(|link| format!("{name}: {link}")));
    }
    broken
}

#[test]
fn every_link_in_the_repository_resolves() {
    let broken = broken_links(&Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
    assert!(broken.is_empty(), "broken links:\n{}", broken.join("\n"));
}

#[test]
fn missing_files_headings_and_definitions_are_found() {
    let root = tempfile::tempdir().unwrap();
    let good = "[a](b.md) [b](b.md#edkv-init-again) [c](b.md#edkv-init-again-1) [d](#top) `[e](code.md)` [sic]";
    let bad = "[f](c.md) [g](b.md#top) ![h](plot.svg) [`file.rs`]";
    fs::write(root.path().join("a.md"), format!("# Top\n\n{good}\n\n{bad}")).unwrap();
    fs::write(root.path().join("b.md"), "## `edkv init`, again\n".repeat(2)).unwrap();
    assert_eq!(broken_links(root.path()), ["a.md: c.md", "a.md: b.md#top", "a.md: plot.svg", "a.md: `file.rs`"]);
}
