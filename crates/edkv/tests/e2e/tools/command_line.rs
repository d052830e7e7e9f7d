//! `edkv put`, `get`, `del`, `sync`, `fate` and `status`: their output and their exit codes.

use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Options, wait_for};
use serde_json::Value;

use crate::support::{EDKV, address, complaint, ready_to_lose, single, small, start};

struct Printed {
    stdout: String,
    stderr: String,
}

/// Runs `edkv` with the words of `line`, and checks that the exit code is `code`.
fn edkv(cluster: &Cluster, line: &str, code: i32) -> Result<Printed> {
    let seeds = format!("{},{}", address(cluster, "a0"), address(cluster, "b0"));
    let patience = if line.contains("--timeout") { None } else { Some("--timeout=60s") };
    let output = Command::new(EDKV).env("EDKV_ADDR", seeds).args(line.split(' ')).args(patience).output()?;
    let (stdout, stderr) = (String::from_utf8(output.stdout)?, String::from_utf8(output.stderr)?);
    ensure!(output.status.code() == Some(code), "edkv {line}: {}\n{stdout}{stderr}", output.status);
    Ok(Printed { stdout: stdout.trim_end_matches('\n').to_owned(), stderr })
}

fn json(cluster: &Cluster, line: &str, code: i32) -> Result<Value> {
    Ok(serde_json::from_str(&edkv(cluster, &format!("{line} --json"), code)?.stdout)?)
}

#[test]
fn a_key_is_put_synced_read_and_deleted() -> Result<()> {
    let cluster = start(small())?;
    let receipt = edkv(&cluster, "put trip 1250 --ttl 10m", 0)?.stdout;
    let next = edkv(&cluster, &format!("sync {receipt}"), 0)?.stdout;
    assert_eq!(json(&cluster, &format!("sync {next}"), 0)?["durable"], true);
    edkv(&cluster, "sync --key trip", 0)?;
    assert_eq!(edkv(&cluster, &format!("fate {receipt}"), 0)?.stdout, "durable");
    assert_eq!(edkv(&cluster, "get trip", 0)?.stdout, "1250");
    assert_eq!(json(&cluster, "get trip --durable", 0)?["value"], "1250");
    assert_eq!(json(&cluster, "del trip --durable", 0)?["deleted"], true);
    assert_eq!(json(&cluster, "get trip", 3)?["value"], Value::Null);
    edkv(&cluster, "del trip", 3)?;
    edkv(&cluster, "set balance -5", 0)?;
    assert_eq!(edkv(&cluster, "get balance", 0)?.stdout, "-5");

    assert!(edkv(&cluster, "sync trip", 2)?.stderr.contains("malformed receipt"));
    assert_eq!(json(&cluster, "fate 1-0-1-1", 2)?["error"], "rejected");
    assert_eq!(json(&cluster, "sync trip", 2)?["error"], "rejected");
    assert_eq!(json(&cluster, "get trip --password-file /no/such/file", 1)?["error"], "failed");
    Ok(())
}

#[test]
fn json_is_printed_if_a_file_is_missing() -> Result<()> {
    let cluster = start(single())?;
    for line in [
        &format!("init --cluster {} --from /no/such/file", cluster.file_path().display()),
        "recover --from /no/such/file",
        "inspect /no/such/file",
        "bench merge /no/such/file",
    ] {
        let output = cluster.tool(&line.split(' ').collect::<Vec<_>>())?.arg("--json").output()?;
        let printed: Value = serde_json::from_slice(&output.stdout).context(line.to_owned())?;
        assert_eq!((output.status.code(), &printed["error"]), (Some(1), &"failed".into()), "{line}");
        assert!(printed["message"].as_str().is_some_and(|it| it.contains("/no/such/file")), "{line}: {printed}");
    }
    Ok(())
}

#[test]
fn the_longest_time_that_can_be_written_means_for_ever() -> Result<()> {
    let for_ever = format!("{}s", u64::MAX);
    let cluster = start(Options { env: vec![("EDKV_BUSY_POLL".into(), for_ever.clone())], ..small() })?;
    for line in [format!("config set window.age {for_ever}"), "put k v --durable".into(), "status".into()] {
        edkv(&cluster, &format!("{line} --timeout {for_ever}"), 0)?;
    }
    edkv(&cluster, &format!("put k v --ttl {for_ever}"), 0)?;
    cluster.check_none_exited()
}

#[test]
fn a_loss_is_explained_in_plain_words() -> Result<()> {
    let cluster = ready_to_lose()?;
    let fare = edkv(&cluster, "put {981}fare 1250 --durable", 0)?.stdout;
    cluster.change_network(|network| network.isolate(&["a0"]));
    let tip = edkv(&cluster, "put {981}tip 200", 0)?.stdout;
    cluster.node("a0").kill();

    let words = edkv(&cluster, &format!("sync {tip}"), 4)?.stderr;
    assert!(words.contains("never come back") && words.contains(&format!("{tip} is lost")), "{words}");
    assert_eq!(edkv(&cluster, &format!("fate {tip}"), 4)?.stdout, "lost");
    edkv(&cluster, "get {981}tip", 3)?;

    let loss = json(&cluster, &format!("sync {fare}"), 4)?;
    assert_eq!(loss["receipts"][0]["survived"], true);
    edkv(&cluster, &format!("sync {}", loss["losses"][0]["resume"].as_str().context("no receipt")?), 0)?;
    Ok(())
}

#[test]
fn status_follows_a_cluster_from_healthy_to_gone() -> Result<()> {
    let cluster = start(small())?;
    let table = edkv(&cluster, "status --shards", 0)?.stdout;
    assert!(table.contains("healthy: 6 of 6 shards serve (6 from home)") && table.contains("EPOCH"), "{table}");

    cluster.node("c0").stop()?;
    (0..6).try_for_each(|shard| cluster.wait_for_leader(shard).map(drop))?;
    let status = json(&cluster, "status", 7)?;
    assert!(status["problems"].to_string().contains("Node c0 does not answer"), "{status}");

    cluster.node("a0").kill();
    wait_for("the last leases to end", || {
        let table = edkv(&cluster, "status", 6)?.stdout;
        ensure!(table.contains("Nobody serves shards 0-5"), "{table}");
        Ok(())
    })?;
    assert!(edkv(&cluster, "put trip 1250 --timeout 300ms", 6)?.stderr.contains("nothing was changed"));

    cluster.node("b0").kill();
    assert!(edkv(&cluster, "get trip", 6)?.stderr.contains("--addr"));
    Ok(())
}

#[test]
fn a_directory_without_data_does_not_pass_for_a_sound_one() -> Result<()> {
    let empty = tempfile::tempdir()?;
    assert!(complaint(Command::new(EDKV).arg("inspect").arg(empty.path()))?.contains("holds no node's data"));
    Ok(())
}

#[test]
fn a_reader_that_has_gone_is_no_failure() -> Result<()> {
    // The script is longer than a pipe's buffer, so part of the script is written after the pipe has closed.
    let mut child = Command::new(EDKV).args(["completions", "bash"]).stdout(Stdio::piped()).spawn()?;
    drop(child.stdout.take());
    assert!(child.wait()?.success());
    Ok(())
}

#[test]
fn bash_completes_a_flag() -> Result<()> {
    let script = format!(
        "source <({EDKV} completions bash); COMP_WORDS=(edkv serve --runt); COMP_CWORD=2; \
         _edkv edkv --runt serve; echo $COMPREPLY"
    );
    assert_eq!(Command::new("bash").args(["-c", &script]).output()?.stdout, b"--runtime-dir\n");
    Ok(())
}
