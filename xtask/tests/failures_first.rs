//! CI's output begins and ends with what failed.

use std::process::Command;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../.ci/failures-first");

/// What the script prints after its first line, and its exit code, around a program that prints `output`.
fn run(output: &str, code: i32) -> (String, Option<i32>) {
    let program = ["sh", "-c", &format!("printf %s \"$0\" >&2; exit {code}"), output];
    let result = Command::new("bash").arg(SCRIPT).args(program).output().unwrap();
    (String::from_utf8(result.stdout).unwrap().split_once('\n').unwrap().1.to_owned(), result.status.code())
}

#[test]
fn failed_tests_and_their_messages_come_first_and_last() {
    let output = "test b ... ok\n\nfailures:\n\n---- a stdout ----\nlog\nthread 'a' panicked at a.rs:1:1:\nno room\n\n\
                  ---- c stdout ----\nError: too late\n\nfailures:\n    a\n    c\n";
    let failures = "FAILED  a\n    thread 'a' panicked at a.rs:1:1:\n    no room\nFAILED  c\n    Error: too late\n";
    assert_eq!(run(output, 101), (format!("{failures}{output}{failures}"), Some(101)));
    assert_eq!(run(output, 0), (output.to_owned(), Some(0)));
}
