//! A slow request shows in the histograms and in `edkv slow`, with its time in the right part, and only to those who may know.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use edkv_cluster::Window;
use edkv_lab::{Cluster, Connection, Flushes, Options};
use edkv_wire::resp::encode_request;
use edkv_wire::slow::SlowRequest;
use serde_json::Value;

use super::info::{call, connect_as_admin, pipeline, text};
use crate::security::users::change;
use crate::support::{losing, ok, single, start, wait_until};

const STALL_MICROS: u64 = 300_000;

/// Sends `requests` to a0 while its followers cannot flush, and ends that [`STALL_MICROS`] after `CLIENT LIST` has shown `sign`.
fn stall(cluster: &Cluster, writer: &mut Connection, requests: &[&[&str]], sign: &str) -> Result<()> {
    let set_flushes = |flushes| ["b0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(flushes));
    let (mut watcher, mut bytes) = (cluster.node("a0").connect()?, Vec::new());
    requests.iter().for_each(|request| encode_request(&mut bytes, request));
    set_flushes(Flushes::Hung)?;
    writer.send_raw(&bytes)?;
    wait_until(sign, || Ok(text(&mut watcher, "CLIENT LIST")?.contains(sign)))?;
    thread::sleep(Duration::from_micros(STALL_MICROS));
    set_flushes(Flushes::Normal)?;
    requests.iter().try_for_each(|_| writer.receive().map(drop))
}

fn slow_requests(client: &mut Connection) -> Result<Vec<SlowRequest>> {
    Ok(serde_json::from_str(&text(client, "ED.SLOW")?)?)
}

#[test]
fn a_durable_write_and_the_put_and_the_sync_behind_it_wait_for_durability() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut writer = cluster.node("a0").connect()?;
    assert!(cluster.tool(&["config", "set", "durable_keys", "trips", "--timeout=60s"])?.output()?.status.success());
    wait_until("the durable key", || {
        pipeline(&mut writer, &["DEL trips", "RPUSH trips 1"])?;
        let series = r#"edkv_command_latency_seconds_count{command="rpush",kind="durable"}"#;
        Ok(cluster.node("a0").metrics()?.get(series).is_some())
    })?;
    // A pop outlasts any stall.
    let (key, shown) = ("fare\x1b[2J\n", r"fare\x1b[2J\n");
    let requests: [&[&str]; 3] =
        [&["LPOP", "trips"], &["SET", key, "7"], &["ED.SYNC", "trips", "WHOLE", "TIMEOUT", "60000"]];
    stall(&cluster, &mut writer, &requests, "cmd=ed.sync")?;

    let metrics = cluster.node("a0").metrics()?;
    for (command, kind) in [("lpop", "durable"), ("set", "put"), ("ed.sync", "durable")] {
        let labels = format!(r#"command="{command}",kind="{kind}""#);
        let series = [format!(r#"bucket{{le="0.25",{labels}}}"#), format!(r#"bucket{{le="+Inf",{labels}}}"#)];
        assert_eq!(series.map(|it| metrics.get(&format!("edkv_command_latency_seconds_{it}"))), [Some(0.0), Some(1.0)]);
    }
    let log = slow_requests(&mut writer)?;
    for command in ["LPOP", "SET", "ED.SYNC"] {
        assert!(log.iter().any(|it| it.request[0] == command && it.parts.durability_micros >= STALL_MICROS), "{log:?}");
    }
    assert!(log.iter().any(|it| it.request == ["LPOP", "(redacted)"]), "the durable write is shown: {log:?}");
    let printed = String::from_utf8(cluster.tool(&["slow", "--count", "999"])?.output()?.stdout)?;
    assert!(printed.contains(&format!("SET {shown} 7")) && !printed.contains('\x1b'), "{printed}");

    cluster.node("c0").kill();
    let output = cluster.tool(&["slow", "--json"])?.output()?;
    let slow: Value = serde_json::from_slice(&output.stdout)?;
    assert!(output.status.code() == Some(7) && slow["unanswered"]["c0"].is_string(), "{output:?}");
    assert!(slow["requests"][0]["total_micros"].as_u64() >= Some(STALL_MICROS), "{slow}");
    Ok(())
}

#[test]
fn a_put_is_held_by_a_full_window_and_the_request_behind_it_is_queued() -> Result<()> {
    let cluster = start(Options { shards: 1, window: Window { entries: 3, ..losing().window }, ..losing() })?;
    let mut writer = cluster.node("a0").connect()?;
    pipeline(&mut writer, &["ED.HOLD 60000", "CONFIG SET slowlog-log-slower-than 0"])?;
    let requests = [vec![&["SET", "driver", "here"][..]; 5], vec![&["PING"]]].concat();
    stall(&cluster, &mut writer, &requests, "flags=b")?;

    let log = slow_requests(&mut writer)?;
    assert!(log.iter().any(|it| it.request[0] == "SET" && it.parts.held_micros >= STALL_MICROS), "{log:?}");
    assert!(log.iter().any(|it| it.request[0] == "PING" && it.parts.queued_micros >= STALL_MICROS), "{log:?}");
    let metrics = cluster.node("a0").metrics()?;
    assert_eq!(metrics.get(r#"edkv_command_latency_seconds_count{command="set",kind="put"}"#), Some(5.0));
    assert!(metrics.get(r#"edkv_command_latency_seconds_sum{command="ping",kind="other"}"#) >= Some(0.3));
    Ok(())
}

#[test]
fn a_request_shows_its_arguments_only_to_those_who_may_read_its_keys() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let (mut admin, mut client) = (connect_as_admin(&cluster)?, cluster.node("a0").connect()?);
    let mut eve = cluster.node("a0").connect()?;
    change(&mut admin, "SETUSER eve on >pw +@all ~own")?;
    assert_eq!(call(&mut admin, "CONFIG SET slowlog-log-slower-than 0")?, ok());
    assert_eq!(call(&mut eve, "AUTH eve pw")?, ok());
    pipeline(&mut client, &["SET own 1", "SET hush 2"])?;
    let puts = |client: &mut Connection| -> Result<_> {
        let log = slow_requests(client).context("ED.SLOW")?.into_iter().filter(|it| it.request[0] == "SET");
        Ok(Vec::from_iter(log.map(|it| it.request.join(" ") + if it.hides_arguments { " ?" } else { "" })))
    };
    assert_eq!(puts(&mut client)?, ["SET hush 2", "SET own 1"]);
    assert_eq!(puts(&mut eve)?, ["SET ?", "SET own 1"]);
    assert_eq!(puts(&mut admin)?, ["SET ?", "SET ?"]);
    Ok(())
}
