//! Whether a master of the source took writes between two readings of its `INFO`.
//!
//! The master's count of unsaved writes is exact, but a save resets it. So if there may have been a save, the counts of
//! calls decide too. Those are only an upper bound, because a command that may write counts even if it changed nothing.
//!
//! An edkv's logs show whether anything has changed, but expiries are in them too. So there the counts of calls decide.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use edkv_client::{Connection, Reply};

use super::asking::{ask, field};
use super::from_edkv::Led;

/// The commands that run a script which may write. They lack the flag `write`.
const WRITING_SCRIPTS: [&str; 2] = ["eval", "evalsha"];

/// A master's counters at one moment.
pub(super) struct Activity {
    /// The writes since the last save. Expiries do not count.
    unsaved_writes: Option<u64>,
    /// Changes when a save begins or ends. `None` before Redis 7, which does not count its saves.
    saves: Option<String>,
    /// How often each command has been called, also by transactions. Redis counts a script's own calls, and edkv does not.
    calls: BTreeMap<String, u64>,
    /// `Some` for an edkv.
    led: Option<Led>,
}

impl Activity {
    pub(super) fn of(info: &str, led: Option<Led>) -> Self {
        let saves = ["rdb_saves", "rdb_last_save_time", "rdb_bgsave_in_progress"].map(|name| field(info, name));
        let calls = |line: &str| {
            let (command, counts) = line.strip_prefix("cmdstat_")?.split_once(":calls=")?;
            Some((command.to_owned(), counts.split(',').next()?.parse().ok()?))
        };
        Self {
            unsaved_writes: field(info, "rdb_changes_since_last_save").and_then(|count| count.parse().ok()),
            saves: saves.into_iter().collect::<Option<Vec<_>>>().map(|fields| fields.join(" ")),
            calls: info.lines().filter_map(calls).collect(),
            led,
        }
    }

    pub(super) fn led(&self) -> Option<&Led> {
        self.led.as_ref()
    }

    /// Whether no count of calls has fallen since `start`, as they do at `CONFIG RESETSTAT`.
    pub(super) fn continues(&self, start: &Self) -> bool {
        start.calls.iter().all(|(command, calls)| self.calls.get(command) >= Some(calls))
    }

    /// Whether the master at the other end of `connection` may have taken a write since `start`.
    pub(super) async fn has_writes_since(&self, start: &Self, connection: &mut Connection) -> Result<bool> {
        if let Some((now, then)) = self.led().zip(start.led()) {
            let entries = now.entries_since(then);
            // The earliest builds count no calls. Only keys expire there, and each such entry removes at least one.
            if entries == 0 || self.calls.is_empty() {
                return Ok(entries > then.keys.saturating_sub(now.keys));
            }
        } else if ![Some(0), start.unsaved_writes].contains(&self.unsaved_writes) {
            return Ok(true);
        } else if self.saves.is_some() && (&self.saves, self.unsaved_writes) == (&start.saves, start.unsaved_writes) {
            return Ok(false);
        }
        let doubt =
            "it may have saved during the import, so only its counts of commands can show that it took no writes";
        let called = self.calls.iter().filter(|&(command, calls)| start.calls.get(command) != Some(calls));
        let called: Vec<&str> = called.map(|(command, _)| command.as_str()).collect();
        ensure!(!called.is_empty(), "{doubt}, and it gives none");
        if self.led.is_some() && called.iter().any(|command| WRITING_SCRIPTS.contains(command)) {
            return Ok(true);
        }
        let described = ask(connection, &[&["COMMAND", "INFO"], &called[..]].concat()).await.context(doubt)?;
        Ok(described.as_array().is_none_or(|commands| commands.iter().any(may_write)))
    }
}

/// Reads one command's entry in `COMMAND INFO`. A command that has been renamed has none, and may do anything.
fn may_write(entry: &Reply) -> bool {
    let flags = entry.as_array().and_then(|entry| entry.get(2)?.as_array());
    flags.is_none_or(|flags| flags.iter().any(|flag| flag.as_str() == Some("write")))
}
