//! The README's examples, typed into a shell beside a real `edkv dev`.

use std::process::{Command, Stdio};

use anyhow::Result;

use crate::support::EDKV;
use crate::tools::dev::{Site, run_until_ready};

const README: &str = include_str!("../../../../../README.md");
const CI: &str = include_str!("../../../../../.ci/run");

/// Points `edkv` at this test's cluster, with timeouts that suit a busy machine.
const PRELUDE: &str = r#"
exec 2>&1
edkv() { if [ "$1" = dev ]; then "$EDKV" "$@" --data "$DATA"; else "$EDKV" "$@" --timeout 60s; fi; }
"#;

/// Each command of the `console` blocks, with the output lines shown for the command.
fn examples() -> Vec<(&'static str, Vec<&'static str>)> {
    let blocks = README.split("```console").skip(1).filter_map(|rest| rest.split("```").next());
    let examples = blocks.flat_map(|block| block.split("\n$ ").skip(1)).map(str::lines);
    examples.filter_map(|mut lines| Some((lines.next()?, lines.collect()))).collect()
}

/// Receipts differ from run to run, so all words with a digit count as the same.
fn without_numbers(text: &str) -> String {
    let words = text.split_whitespace().map(|word| if word.contains(char::is_numeric) { "#" } else { word });
    words.collect::<Vec<_>>().join(" ")
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_examples_print_what_is_shown() -> Result<()> {
    let site = Site::new()?;
    // The put that is to be lost must start within a lease of the partition, however busy the machine is.
    let _dev = run_until_ready(site.dev("--lease 4s --threads 1").stdin(Stdio::null()))?;

    let examples = examples();
    assert!(examples.iter().any(|(_, shown)| shown.concat().contains("is lost")), "no example shows a loss");
    let script: String = examples.iter().map(|(command, _)| format!("{command}\nprintf '\\0'\n")).collect();
    let mut shell = Command::new("bash");
    shell.arg("-c").arg(PRELUDE.to_owned() + &script.replace("7000", &site.port.to_string()));
    shell.env("EDKV", EDKV).env("DATA", site.dir.path()).env("EDKV_ADDR", format!("127.0.0.1:{}", site.port));
    let transcript = String::from_utf8(shell.output()?.stdout)?;

    let printed: Vec<_> = transcript.split_terminator('\0').collect();
    assert_eq!(printed.len(), examples.len(), "{transcript}");
    for ((command, shown), printed) in examples.iter().zip(printed) {
        let is_shown = without_numbers(printed).contains(&without_numbers(&shown.join("\n")));
        assert!(is_shown, "`{command}` printed:\n{printed}\nin all:\n{transcript}");
    }
    Ok(())
}

#[test]
fn ci_runs_the_command_that_is_given_for_the_tests() {
    let command = README.lines().find_map(|line| line.strip_prefix("    ").filter(|it| it.starts_with("cargo test")));
    assert!(CI.lines().any(|line| Some(line) == command), "{command:?}");
}
