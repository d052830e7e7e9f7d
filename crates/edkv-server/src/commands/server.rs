//! Small commands about this node or this connection. Redis clients send most of them when they connect.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::table::unknown_subcommand;
use super::{Args, Session, Stop, bad_input, number};
use crate::net::accept::max_clients;
use crate::observe::slowlog;

/// The Redis version whose replies edkv follows. Clients enable features by this number.
pub(super) const REDIS_VERSION: &str = "7.0.15";
/// The most that `ED.HOLD` can set.
const MAX_BLOCK_LIMIT: Duration = Duration::from_secs(60);

impl Session {
    /// `ED.HOLD ms`: how long this connection's commands may stay blocked before they are refused.
    pub(super) fn set_block_limit(&mut self, args: Args) -> Result<(), Stop> {
        self.block_limit = Duration::from_millis(number(args[1])?).min(MAX_BLOCK_LIMIT);
        self.reply_ok(args)
    }

    /// `ED.STATUS`
    pub(super) fn status(&mut self, _: Args) -> Result<(), Stop> {
        let status = serde_json::to_string(&self.context.reporter.status()).expect("a status is plain data");
        self.out().bulk(status);
        Ok(())
    }

    /// Replies `OK`. Also the handler of commands that need no action, such as `ASKING`.
    pub(super) fn reply_ok(&mut self, _: Args) -> Result<(), Stop> {
        self.out().ok();
        Ok(())
    }

    pub(super) fn quit(&mut self, args: Args) -> Result<(), Stop> {
        self.is_closing = true;
        self.reply_ok(args)
    }

    pub(super) fn ping(&mut self, args: Args) -> Result<(), Stop> {
        match args {
            [_] => self.out().simple("PONG"),
            [_, message] => self.out().bulk(message),
            _ => return Err(bad_input("wrong number of arguments for 'ping' command")),
        }
        Ok(())
    }

    pub(super) fn select(&mut self, args: Args) -> Result<(), Stop> {
        if number(args[1])? == 0 {
            self.reply_ok(args)
        } else {
            Err(bad_input("SELECT is not allowed in cluster mode"))
        }
    }

    /// `WAIT` is refused. It covers one connection's writes, so after a silent reconnect it would confirm a lost put.
    pub(super) fn refuse_wait(&mut self, _: Args) -> Result<(), Stop> {
        Err(bad_input("edkv has no WAIT or WAITAOF, because they could confirm a lost put; use ED.SYNC key receipt"))
    }

    /// `TIME`. Clients compute expiry times from the reply, so it gives the time by which keys expire, and not this
    /// node's clock.
    pub(super) fn time(&mut self, _: Args) -> Result<(), Stop> {
        let (unix_ms, out) = (self.replicas.shard_time(self.now), self.out());
        out.array(2);
        out.bulk((unix_ms / 1000).to_string());
        out.bulk((unix_ms % 1000 * 1000).to_string());
        Ok(())
    }

    /// `FUNCTION FLUSH` succeeds, because there are no functions. Redis's test suite sends it.
    pub(super) fn function(&mut self, args: Args) -> Result<(), Stop> {
        if args[1].eq_ignore_ascii_case(b"flush") { self.reply_ok(args) } else { Err(unknown_subcommand(args)) }
    }

    /// `CONFIG GET name ...`, for the few settings that Redis's tools ask about.
    pub(super) fn config(&mut self, args: Args) -> Result<(), Stop> {
        match (args[1].to_ascii_lowercase().as_slice(), &args[2..]) {
            (b"get", _) => {}
            // These settings only choose Redis's encoding of a hash or a sorted set, so no reply depends on them.
            (b"set", [name, _]) if name.starts_with(b"hash-max-") || name.starts_with(b"zset-max-") => {
                return self.reply_ok(args);
            }
            (b"set", [name, _]) if name.eq_ignore_ascii_case(b"slowlog-log-slower-than") => {
                return self.run_admin("config set", Self::set_slowlog_threshold, args);
            }
            _ => return Err(bad_input("only CONFIG GET is supported; `edkv config set` changes a setting")),
        }
        let settings = [
            ("appendonly", "yes"),
            ("databases", "1"),
            ("maxclients", &max_clients().to_string()),
            ("maxmemory", &self.context.memory.limit().to_string()),
            ("maxmemory-policy", "noeviction"),
            ("save", ""),
            ("slowlog-log-slower-than", &self.context.metrics.slowlog.threshold_micros.load(Relaxed).to_string()),
            ("slowlog-max-len", &slowlog::MAX_ENTRIES.to_string()),
        ];
        let is_asked =
            |name: &str| args[2..].iter().any(|asked| *asked == b"*" || asked.eq_ignore_ascii_case(name.as_bytes()));
        let asked = settings.iter().filter(|(name, _)| is_asked(name));
        let out = self.out();
        out.map(asked.clone().count());
        for (name, value) in asked {
            out.bulk(name);
            out.bulk(value);
        }
        Ok(())
    }
}
