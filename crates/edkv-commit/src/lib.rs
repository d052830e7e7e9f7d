//! The commit from which edkv is built.
//!
//! This is a macro so that a new commit rebuilds only the program that expands it. A build script would rebuild every
//! test of its package too.

use std::path::{Path, PathBuf};
use std::process::Command;

use proc_macro::TokenStream;

/// The first eight digits of the checkout's commit, as a `&'static str`. Outside a checkout it is `"unknown"`.
#[proc_macro]
pub fn commit(_: TokenStream) -> TokenStream {
    let root = std::env::var_os("CARGO_MANIFEST_DIR").map(|package| Path::new(&package).join("../.."));
    // Git would otherwise answer for any repository in which the sources were unpacked.
    let found = root.filter(|root| root.join(".git").exists()).and_then(|root| head(&root));
    let code = match found {
        // Cargo compiles the caller again when an included file changes.
        Some((commit, log)) => format!("{{ const _: &[u8] = include_bytes!({log:?}); {commit:?} }}"),
        None => r#""unknown""#.to_owned(),
    };
    code.parse().expect("that is an expression")
}

/// The commit, and a file that changes with it.
fn head(root: &Path) -> Option<(String, PathBuf)> {
    let git = Command::new("git").current_dir(root).args(["rev-parse", "HEAD", "--absolute-git-dir"]).output().ok()?;
    let printed = String::from_utf8(git.stdout).ok().filter(|_| git.status.success())?;
    let (commit, folder) = printed.trim_end().split_once('\n')?;
    let log = ["logs/HEAD", "HEAD"].map(|name| Path::new(folder).join(name)).into_iter().find(|file| file.exists())?;
    Some((commit.get(..8)?.to_owned(), log))
}
