//! Observing a node: through its replies, its log, and the kernel's statistics.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use edkv_cluster::Placement;
use edkv_wire::ShardInfo;
use edkv_wire::resp::Reply;
use edkv_wire::status::NodeStatus;
use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::Signal;
use serde::de::DeserializeOwned;

use super::{Metrics, Node, State};
use crate::connection::http_get;
use crate::{Connection, PATIENCE, wait_for};

/// The timeout of a query. A caller that is waiting for a condition then retries.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

const LOG_TAIL_LINES: usize = 20;

/// A process's resource usage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The user and kernel time of the process and its finished children, since the process started.
    pub cpu: Duration,
    /// The resident memory.
    pub rss_bytes: u64,
}

impl Usage {
    /// The usage of any process on this machine.
    pub fn of(pid: u32) -> Result<Self> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        // The second field is the program's name in brackets, which may contain spaces and brackets.
        let (_, from_third) = stat.rsplit_once(") ").context("/proc's stat has an unknown format")?;
        let field = |number: usize| -> Result<u64> {
            Ok(from_third.split(' ').nth(number - 3).context("/proc's stat is too short")?.parse()?)
        };
        let (ticks, resident_pages) = ((14..=17).map(field).sum::<Result<u64>>()?, field(24)?);
        Ok(Self {
            cpu: Duration::from_millis(ticks * 1000 / clock_ticks_per_second()),
            rss_bytes: resident_pages * page_size() as u64,
        })
    }
}

impl Node {
    /// Opens a client connection, which bypasses all delays and partitions.
    pub fn connect(&self) -> Result<Connection> {
        Connection::open_as(self.addresses.client, PATIENCE, &self.fixture.credentials())
    }

    /// The node's reply to `ED.STATUS`.
    pub fn status(&self) -> Result<NodeStatus> {
        self.ask_for_json("ED.STATUS")
    }

    /// The node's reply to `ED.PLACEMENT`.
    pub fn placement(&self) -> Result<Placement> {
        self.ask_for_json("ED.PLACEMENT")
    }

    /// The shards that the node reports serving.
    pub fn serving(&self) -> Result<Vec<u32>> {
        Ok(self.status()?.replicas.iter().filter(|replica| replica.serving).map(|replica| replica.shard).collect())
    }

    /// The node's reply to `ED.SHARDS`.
    pub fn shards(&self) -> Result<Vec<ShardInfo>> {
        let reply = self.ask(&["ED.SHARDS"])?;
        let rows = reply.as_array().and_then(|rows| rows.iter().map(ShardInfo::parse).collect());
        rows.with_context(|| format!("{} answered ED.SHARDS with {reply:?}", self.id))
    }

    /// The HTTP status code and body that the node serves at `path`.
    pub fn http_get(&self, path: &str) -> Result<(u16, String)> {
        self.ensure_can_answer()?;
        http_get(self.addresses.http, path, PROBE_TIMEOUT)
    }

    /// If the node is not ready now, fails with the reason that `/ready` gives.
    pub fn check_ready(&self) -> Result<()> {
        let (status, reason) = self.http_get("/ready")?;
        ensure!(status == 200, "{} is {}", self.id, reason.trim());
        Ok(())
    }

    /// Waits until the node is ready.
    pub fn wait_ready(&self) -> Result<()> {
        wait_for(&format!("{} to be ready", self.id), || self.check_ready())
    }

    /// The node's metrics.
    pub fn metrics(&self) -> Result<Metrics> {
        let (status, text) = self.http_get("/metrics")?;
        ensure!(status == 200, "{} answered /metrics with {status}", self.id);
        Ok(Metrics(text))
    }

    /// One metric, looked up with [`Metrics::get`].
    pub fn metric(&self, wanted: &str) -> Result<f64> {
        self.metrics()?.get(wanted).with_context(|| format!("{} reports no {wanted}", self.id))
    }

    /// The resource usage of the node's current process.
    pub fn usage(&self) -> Result<Usage> {
        Usage::of(self.pid().with_context(|| format!("{} is not running", self.id))?)
    }

    /// The peak resident memory of the node's process, in bytes.
    pub fn peak_memory(&self) -> Result<u64> {
        Ok(self.status_field("VmHWM:")?.parse::<u64>()? << 10)
    }

    /// The resident memory of the node's process without the program's code, in bytes.
    pub fn anonymous_memory(&self) -> Result<u64> {
        Ok(self.status_field("RssAnon:")?.parse::<u64>()? << 10)
    }

    /// Whether the node's process has a handler for `signal`.
    pub(super) fn handles(&self, signal: Signal) -> Result<bool> {
        Ok(u64::from_str_radix(&self.status_field("SigCgt:")?, 16)? >> (signal.as_raw() - 1) & 1 == 1)
    }

    fn status_field(&self, name: &str) -> Result<String> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid().context("it is not running")?))?;
        let value = status.split_once(name).and_then(|(_, rest)| rest.split_whitespace().next());
        Ok(value.with_context(|| format!("/proc's status has no {name}"))?.to_owned())
    }

    /// The output of all the node's runs.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.log_path()).unwrap_or_default()).into_owned()
    }

    /// The last few lines of [`Node::log`].
    pub fn log_tail(&self) -> String {
        let log = self.log();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }

    fn ask_for_json<T: DeserializeOwned>(&self, command: &str) -> Result<T> {
        match self.ask(&[command])? {
            Reply::Bulk(json) => Ok(serde_json::from_slice(&json)?),
            other => bail!("{} answered {command} with {other:?}", self.id),
        }
    }

    pub(crate) fn ask(&self, command: &[&str]) -> Result<Reply> {
        self.ensure_can_answer()?;
        let admin = self.fixture.secrets.as_ref().map(|secrets| secrets.admin.clone()).unwrap_or_default();
        Connection::open_as(self.addresses.client, PROBE_TIMEOUT, &admin)?.call(command)
    }

    /// Fails immediately for a paused node, whose kernel still accepts connections, so that a query would only time
    /// out.
    fn ensure_can_answer(&self) -> Result<()> {
        let state = self.state();
        ensure!(matches!(state, State::Running | State::Slow), "{} is {state}", self.id);
        Ok(())
    }
}
