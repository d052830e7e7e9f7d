//! `SLOWLOG`, and what goes into the slow log. `counting.rs` times the commands.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use edkv_wire::resp::{Limits, RequestParser};

use super::access::no_access_to_keys;
use super::table::{self, unknown_subcommand};
use super::{Args, Session, Stop, number};
use crate::observe::slowlog::{Entry, MAX_ENTRIES, abridge};

const DEFAULT_COUNT: usize = 10;

impl Session {
    /// `input` starts with a request that has been answered.
    #[inline]
    pub(super) fn log_if_slow(&self, input: &[u8], took: Duration) {
        if took >= self.context.metrics.slowlog.threshold() {
            self.log_slow(input, took);
        }
    }

    /// Only a command on keys is logged with its arguments. Any other argument might be a password, and so might the
    /// name of an unknown command.
    #[cold]
    fn log_slow(&self, input: &[u8], took: Duration) {
        let mut parser = RequestParser::new(Limits::default());
        let Ok(Some(request)) = parser.parse(input) else { return };
        let Some(command) = request.args.iter().next().and_then(table::named) else { return };
        let shown = |(place, arg)| if place == 0 || command.has(table::DATA) { arg } else { &b"(redacted)"[..] };
        self.context.metrics.slowlog.add(Entry {
            unix_seconds: self.now.unix_ms / 1000,
            took,
            args: abridge(request.args.iter().enumerate().map(shown), request.args.len()),
            address: self.client.address,
            client_name: self.client.labels.lock().name.clone(),
        });
    }

    /// `SLOWLOG GET [count] | LEN | RESET`
    pub(super) fn slowlog(&mut self, args: Args) -> Result<(), Stop> {
        let slowlog = &self.context.metrics.slowlog;
        match (args[1].to_ascii_lowercase().as_slice(), &args[2..]) {
            (b"get", []) => self.slowlog_get(DEFAULT_COUNT),
            (b"get", [b"-1"]) => self.slowlog_get(MAX_ENTRIES),
            (b"get", [count]) => self.slowlog_get(number(count)? as usize),
            (b"len", []) => {
                self.out().int(slowlog.len() as i64);
                Ok(())
            }
            (b"reset", []) => self.run_admin("slowlog reset", Self::slowlog_reset, args),
            _ => Err(unknown_subcommand(args)),
        }
    }

    fn slowlog_get(&mut self, count: usize) -> Result<(), Stop> {
        if !self.login.rights.data {
            return Err(no_access_to_keys());
        }
        let entries = self.context.metrics.slowlog.latest(count);
        self.require_permit_for_listing(entries.len() > DEFAULT_COUNT)?;
        self.write_long_reply(|out| {
            out.array(entries.len());
            for (id, entry) in &entries {
                out.array(6);
                [*id, entry.unix_seconds, entry.took.as_micros() as u64].into_iter().for_each(|it| out.int(it as i64));
                out.array(entry.args.len());
                entry.args.iter().for_each(|arg| out.bulk(arg));
                out.bulk(entry.address.to_string());
                out.bulk(&entry.client_name);
            }
        })
    }

    fn slowlog_reset(&mut self, args: Args) -> Result<(), Stop> {
        self.context.metrics.slowlog.reset();
        self.reply_ok(args)
    }

    /// `CONFIG SET slowlog-log-slower-than microseconds`. The setting is this node's own, and lasts until a restart.
    pub(super) fn set_slowlog_threshold(&mut self, args: Args) -> Result<(), Stop> {
        let micros = if args[3] == b"-1" { -1 } else { number(args[3])?.try_into().unwrap_or(i64::MAX) };
        self.context.metrics.slowlog.threshold_micros.store(micros, Relaxed);
        self.audit(format_args!("slowlog-log-slower-than {micros}"));
        self.reply_ok(args)
    }

    /// `LATENCY LATEST | HISTOGRAM` reply with nothing, as Redis does with its latency monitor off. Exporters send them
    /// at each scrape.
    pub(super) fn latency(&mut self, args: Args) -> Result<(), Stop> {
        match args[1].to_ascii_lowercase().as_slice() {
            b"latest" => self.out().array(0),
            b"histogram" => self.out().map(0),
            _ => return Err(unknown_subcommand(args)),
        }
        Ok(())
    }
}
