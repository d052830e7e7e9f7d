//! The commands of docs/operations/first-cluster.md, pasted into a shell.

use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::support::EDKV;
use crate::tools::dev::Site;

const PAGE: &str = include_str!("../../../../../docs/operations/first-cluster.md");

/// Makes the script stop at the first failing command, leave no node running, and use timeouts that suit a busy
/// machine.
const PRELUDE: &str = r#"
exec 2>&1
set -ex
trap 'status=$?; set +e; kill -9 $(jobs -p); [ $status = 0 ] || tail *.log; exit $status' EXIT
edkv() {
    if [ "$1" = serve ]; then exec "$EDKV" "$@" --runtime-dir "$RUNTIME_DIR" --threads 1; fi
    "$EDKV" "$@" --timeout 60s
}
"#;

#[test]
#[ignore = "cargo xtask compat"]
fn every_step_succeeds() -> Result<()> {
    let (site, marker) = (Site::new()?, TempDir::new_in("/dev/shm")?);
    let blocks = PAGE.split("```sh").skip(1).filter_map(|rest| rest.split("```").next());
    // A long lease, so that a busy machine causes no failover.
    let mut script = blocks.collect::<String>().replace("200ms", "1500ms");
    for offset in [0, 100, 200].into_iter().flat_map(|block| block..block + 4) {
        script = script.replace(&format!(":{}", 7000 + offset), &format!(":{}", site.port + offset));
    }

    let mut shell = Command::new("timeout");
    shell.args(["300", "bash", "-c", &(PRELUDE.to_owned() + &script)]).current_dir(site.dir.path());
    let output = shell.env("EDKV", EDKV).env("RUNTIME_DIR", marker.path()).stdin(Stdio::null()).output()?;
    let transcript = String::from_utf8_lossy(&output.stdout);
    ensure!(output.status.success(), "it ended with {}:\n{transcript}", output.status);
    assert!(transcript.lines().any(|line| line.starts_with("booked")), "the key did not come back:\n{transcript}");
    Ok(())
}
