//! The Python package.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use edkv_lab::{Authority, Cluster, Options};

use crate::clients::feed_reader::with_feed;
use crate::support::{Process, ROOT, address, losing, ready_to_lose, small, start};

pub(crate) fn python(args: &[&str]) -> Command {
    let mut command = Command::new("python3");
    command.current_dir(format!("{ROOT}/clients/python")).args(args);
    command
}

#[test]
#[ignore = "cargo xtask compat"]
fn its_own_tests_pass() -> Result<()> {
    let output = python(&["-m", "unittest", "discover", "tests"]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn it_comes_through_a_handover_and_reports_the_loss_in_a_crash() -> Result<()> {
    run_with_faults(&ready_to_lose()?, &["tests/through_failover.py"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn its_pipelines_keep_their_order_in_a_handover_and_a_crash_loses_a_whole_transaction() -> Result<()> {
    run_with_faults(&ready_to_lose()?, &["tests/pipelines.py"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn its_feed_and_its_claims_come_through_a_crash_under_load() -> Result<()> {
    ["blocking", "asyncio", "queues"]
        .into_iter()
        .try_for_each(|client| run_with_faults(&start(with_feed(losing()))?, &["tests/feed_under_load.py", client]))
}

#[test]
#[ignore = "cargo xtask compat"]
fn its_scopes_and_feeds_follow_splits() -> Result<()> {
    run_with_faults(&start(with_feed(losing()))?, &["tests/through_splits.py"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_scripts_error_is_its_own_whatever_it_says() -> Result<()> {
    run_with_faults(&ready_to_lose()?, &["tests/script_errors.py"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_durable_write_without_an_answer_gets_its_own_reply_or_is_lost() -> Result<()> {
    run_with_faults(&start(crate::commands::durable_keys::patient())?, &["tests/write_ids.py"])
}

/// Runs a script with a seed as its last argument, and does to `a0` whatever the script prints.
fn run_with_faults(cluster: &Cluster, args: &[&str]) -> Result<()> {
    let leader = cluster.node("a0");
    let mut script = python(args);
    script.arg(address(cluster, "b0"));
    let mut script = Process(script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
    let (mut answers, faults) = script.0.stdin.take().zip(script.0.stdout.take()).context("they were asked for")?;
    for fault in BufReader::new(faults).lines() {
        match fault?.as_str() {
            "step down" => {
                leader.stop()?;
                leader.start()?;
                cluster.wait_ready()?;
            }
            "cut off" => cluster.change_network(|network| network.isolate(&["a0"])),
            "crash" => leader.kill(),
            command if command.starts_with("edkv ") => {
                crate::backups::backup_and_inspect::edkv(cluster, &Vec::from_iter(command.split(' ').skip(1)), "", 0)?;
                cluster.wait_ready()?;
            }
            other => bail!("the script asked for {other:?}"),
        }
        writeln!(answers)?;
    }
    ensure!(script.wait_for_exit()?.success(), "the script failed: see its traceback above");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn it_logs_in_over_tls() -> Result<()> {
    let cluster = start(Options { secure: true, feed: edkv_cluster::Feed { keep: 4 << 20 }, ..small() })?;
    let secrets = cluster.secrets().context("it is secure")?;
    let mut admin =
        edkv_lab::Connection::open_as(cluster.node("a0").addresses().client, edkv_lab::PATIENCE, &secrets.admin)?;
    crate::security::users::change(&mut admin, "SETUSER eve on >pw +@read ~trip:19")?;
    cluster.nodes().iter().try_for_each(|node| crate::security::users::log_in(node, "eve").map(drop))?;
    let mut script = python(&["tests/with_secrets.py", &address(&cluster, "b0")]);
    let authorities = [secrets.authority.certificate(), Authority::create(&cluster.dir().join("other"))?.certificate()];
    let in_use = secrets.authority.files(&cluster.node("b0").addresses().client.ip().to_string());
    script.env("EMPTY_LIST", secrets.authority.revocation_list(&[])?);
    script.env("REVOKING_LIST", secrets.authority.revocation_list(&[&in_use])?);
    let output = script.arg(&secrets.password_file).args(authorities).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
