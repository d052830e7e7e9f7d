//! Small commands about this node or this connection. Redis clients send most of them when they connect.

use std::time::Duration;

use edkv_wire::status::MemoryStatus;

use super::table::unknown_subcommand;
use super::{Args, Session, Stop, bad_input, number};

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

    /// `CLIENT SETINFO | SETNAME | GETNAME`
    pub(super) fn client(&mut self, args: Args) -> Result<(), Stop> {
        match (args[1].to_ascii_lowercase().as_slice(), &args[2..]) {
            (b"setinfo", [_, _]) => self.out().ok(),
            (b"setname", [name]) => {
                self.name = name.to_vec();
                self.out().ok();
            }
            (b"getname", []) if self.name.is_empty() => self.out().nil(),
            (b"getname", []) => self.replies.tail().bulk(&self.name),
            _ => return Err(unknown_subcommand(args)),
        }
        Ok(())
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
            _ => return Err(bad_input("only CONFIG GET is supported; `edkv config set` changes a setting")),
        }
        let limit = self.context.memory.limit().to_string();
        let settings = [("appendonly", "yes"), ("maxmemory", &limit), ("maxmemory-policy", "noeviction"), ("save", "")];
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

    /// `INFO`. The reply has every section, whichever were asked for.
    pub(super) fn info(&mut self, _: Args) -> Result<(), Stop> {
        let (version, node) = (env!("CARGO_PKG_VERSION"), &self.cluster.me.id);
        let (used, limit, memory) =
            (self.context.memory.key_bytes(), self.context.memory.limit(), self.context.memory.status());
        let MemoryStatus { resident_bytes, heap_bytes, max_key_bytes, client_bytes, clients_dropped, .. } = memory;
        let log_bytes = memory.window_bytes + memory.retained_bytes;
        let text = format!(
            "# Server\r\nredis_version:{REDIS_VERSION}\r\nredis_mode:cluster\r\nedkv_version:{version}\r\n\
             edkv_node:{node}\r\n\r\n# Memory\r\nused_memory:{heap_bytes}\r\nused_memory_rss:{resident_bytes}\r\n\
             used_memory_dataset:{used}\r\nmaxmemory:{limit}\r\nmaxmemory_dataset:{max_key_bytes}\r\n\
             mem_clients_normal:{client_bytes}\r\nmem_replication_backlog:{log_bytes}\r\n\r\n\
             # Stats\r\nevicted_clients:{clients_dropped}\r\n\r\n\
             # Persistence\r\nloading:0\r\n\r\n# Replication\r\nrole:master\r\n\r\n# Cluster\r\ncluster_enabled:1\r\n"
        );
        self.out().verbatim(&text);
        Ok(())
    }
}
