//! Processes that a test starts directly, and not through the lab.

use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, wait_for};

use super::EDKV;

/// A process that a test started directly. The process is killed however the test ends.
pub(crate) struct Process(pub(crate) Child);

impl Process {
    pub(crate) fn wait_for_exit(&mut self) -> Result<ExitStatus> {
        wait_for("a process to exit", || self.0.try_wait()?.context("it is still running"))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // These fail only if the process has already ended.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Runs a command that must refuse to start, and returns the error message.
pub(crate) fn complaint(command: &mut Command) -> Result<String> {
    let mut process = Process(command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?);
    let status = process.wait_for_exit()?;
    let complaint = std::io::read_to_string(process.0.stderr.take().context("it was asked for")?)?;
    ensure!(status.code().is_some_and(|code| code != 0), "it ended with {status}, saying: {complaint}");
    ensure!(!complaint.contains("panicked"), "it panicked: {complaint}");
    Ok(complaint)
}

/// `edkv serve` in place of `a0`, with no secrets.
pub(crate) fn serve(cluster: &Cluster) -> Command {
    serve_listening(cluster, &[])
}

/// Like [`serve`], with each of these `--listen-*` flags set to all interfaces.
pub(crate) fn serve_listening(cluster: &Cluster, exposed: &[&str]) -> Command {
    let (mut command, node) = (Command::new(EDKV), cluster.node("a0"));
    command.args(["serve", "--threads", "1", "--node", "a0", "--cluster"]).arg(cluster.file_path());
    command.arg("--data").arg(node.data_dir()).arg("--runtime-dir").arg(node.runtime_dir());
    command.args(exposed.iter().flat_map(|flag| [flag, "0.0.0.0:0"]));
    if !exposed.contains(&"--listen-peer") {
        command.args(["--listen-peer", &node.addresses().listen_peer.to_string()]);
    }
    command
}
