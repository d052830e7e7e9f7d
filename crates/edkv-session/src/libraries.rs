//! The Redis libraries that edkv knows, and how each behaves with its default settings. No other file tests for a library:
//! code reads the traits in a connection's row.
//!
//! A library without a row gets [`UNKNOWN`], which has the shortest timeout, and may follow no redirection.

use std::borrow::Cow;
use std::time::Duration;

use edkv_wire::ErrorReply;

/// A request by which a library shows itself when it connects.
#[derive(Clone, Copy, Debug)]
pub enum Greeting<'a> {
    /// `CLIENT SETINFO LIB-NAME`
    Name(&'a [u8]),
    /// `CLIENT ID`
    ClientId,
    /// `CLIENT SETNAME`
    ConnectionName(&'a [u8]),
    /// `INFO server`
    ServerInfo,
}

/// Whether a library answers `ASK` with `ASKING`, and so can show that it has read a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asks {
    Always,
    /// Perhaps on another connection of its pool, so that the refused one never sees the answer.
    OnAnyConnection,
    /// It answers a redirection to the same address on a new connection, and closes the old one 5 s later. Only `MOVED` takes
    /// the slots away from the old one in time. But a single command that another node has redirected stays on its connection,
    /// and needs `ASK`.
    ByReconnecting,
    /// Perhaps only for a command by itself, or not at all.
    Sometimes,
    /// `ASK` would mix up its replies.
    Never,
    /// It sends none of a pipeline's refused commands again, so nothing can overtake them.
    NeedNot,
}

/// One row of the table.
#[derive(Debug)]
#[expect(clippy::struct_excessive_bools, reason = "a row has one column for each trait")]
pub struct Library {
    /// How the library's `LIB-NAME` begins, and then those of its forks.
    names: &'static [&'static str],
    /// After this long without a reply, the library gives the request up. Most then send it again.
    pub(crate) timeout: Option<Duration>,
    /// That timeout is for a whole pipeline. Otherwise each reply starts it anew.
    pub(crate) times_whole_pipelines: bool,
    /// It lifts that timeout for a blocking command, and sends no pipeline again that has timed out.
    pub(crate) blocks_without_timeout: bool,
    pub(crate) asks: Asks,
    /// The library has no setting that puts a prefix before its keys.
    pub(crate) adds_no_key_prefix: bool,
    /// A redirection in the middle of a pipeline can make it repeat, shuffle or fail its commands.
    pub(crate) is_forwarded: bool,
    /// It can shuffle even a pipeline that is redirected as a whole.
    pub(crate) is_always_tied: bool,
    /// `MOVED` in a transaction can end its client. It sends a transaction with nothing else under way, so it follows `ASK`.
    pub(crate) stops_at_a_moved_transaction: bool,
    /// It sends a whole pipeline again if any of its commands is refused.
    pub(crate) repeats_pipelines: bool,
    /// It sends a whole pipeline again, with the writes to other shards, if the first command gets `CLUSTERDOWN`.
    pub(crate) repeats_after_clusterdown: bool,
    /// It retries a pipeline's commands one by one, so that each refusal is a chance to reorder them.
    pub(crate) retries_one_by_one: bool,
    /// After `CLUSTERDOWN` it never connects again, or sends each command to a random node, or defers the command.
    pub(crate) mishandles_clusterdown: bool,
    /// It goes on with a pipeline after `CLUSTERDOWN`, and sends the refused command last. It keeps order after `MOVED`,
    /// even to the same node.
    pub(crate) defers_after_clusterdown: bool,
    /// It sends each command to a random node, if `MOVED` has named one that it cannot reach.
    pub(crate) scatters_after_a_dead_end: bool,
    /// It never connects again if `CLUSTER INFO` has any other state than `ok`.
    pub(crate) needs_a_healthy_cluster: bool,
    /// It sends no `READONLY` to a master, so only `ASKING` can show that a replica has redirected a read.
    pub(crate) hides_replica_reads: bool,
    /// It takes a master off its list when their connection closes.
    pub(crate) drops_closed_masters: bool,
    /// It answers `CLUSTERDOWN` by reading the list of masters, and asking each of them again.
    pub(crate) reads_masters_when_refused: bool,
    /// It takes a `MOVED` to a slot's replica for the end of its master, and so leaves that node's other shards out of its
    /// scans. It takes a slot's replicas from the slot's first row, but learns of nodes from every row.
    pub demotes_masters: bool,
    /// It subscribes to a sharded channel again at each new master, and stays subscribed at the old one.
    pub(crate) subscribes_at_each_master: bool,
    /// Ends each error that is the cluster's fault, for the programs that know an outage by one word.
    outage_suffix: &'static str,
}

/// The row that the others differ from.
const PLAIN: Library = Library {
    names: &[],
    timeout: None,
    times_whole_pipelines: false,
    blocks_without_timeout: false,
    asks: Asks::Always,
    adds_no_key_prefix: false,
    is_forwarded: false,
    is_always_tied: false,
    stops_at_a_moved_transaction: false,
    repeats_pipelines: false,
    repeats_after_clusterdown: false,
    retries_one_by_one: false,
    mishandles_clusterdown: false,
    defers_after_clusterdown: false,
    scatters_after_a_dead_end: false,
    needs_a_healthy_cluster: false,
    hides_replica_reads: false,
    drops_closed_masters: false,
    reads_masters_when_refused: false,
    demotes_masters: false,
    subscribes_at_each_master: false,
    outage_suffix: "",
};

const fn seconds(count: u64) -> Option<Duration> {
    Some(Duration::from_secs(count))
}

/// A library whose name is in no row. It has the shortest timeout of any row.
static UNKNOWN: Library = Library {
    names: &["unknown"],
    timeout: seconds(2),
    asks: Asks::Sometimes,
    repeats_after_clusterdown: true,
    ..PLAIN
};
/// `redis-cli`, phpredis, or a program with no library. Those have no timeout, unless their author has chosen one.
static UNNAMED: Library = Library { asks: Asks::Sometimes, ..PLAIN };
/// The same, once it has sent `CLIENT ID`. fred gives no name, but follows that with `INFO server`.
static PERHAPS_FRED: Library = Library { asks: Asks::Sometimes, ..PLAIN };
/// fred takes the next reply for that of its `ASKING`, even if earlier commands are unanswered.
static FRED: Library = Library {
    names: &["fred"],
    asks: Asks::Never,
    is_forwarded: true,
    is_always_tied: true,
    stops_at_a_moved_transaction: true,
    mishandles_clusterdown: true,
    needs_a_healthy_cluster: true,
    ..PLAIN
};
/// One of the connections that ioredis opens for `shardedSubscribers`.
static IOREDIS_SUBSCRIBER: Library =
    Library { names: &["ioredis"], retries_one_by_one: true, subscribes_at_each_master: true, ..PLAIN };

/// valkey-glide and redis-rs have brief timeouts too, but keep their connection afterwards, and send nothing again.
static NAMED: [&Library; 11] = [
    &FRED,
    &Library { names: &["Glide"], is_forwarded: true, ..PLAIN },
    // Its latest releases wait for 5 s.
    &Library {
        names: &["go-redis"],
        timeout: seconds(3),
        times_whole_pipelines: true,
        asks: Asks::OnAnyConnection,
        repeats_after_clusterdown: true,
        ..PLAIN
    },
    &Library {
        names: &["ioredis", "iovalkey"],
        is_forwarded: true,
        retries_one_by_one: true,
        mishandles_clusterdown: true,
        scatters_after_a_dead_end: true,
        hides_replica_reads: true,
        drops_closed_masters: true,
        // BullMQ takes any other error for its job's.
        outage_suffix: " (an outage, like ECONNREFUSED)",
        ..PLAIN
    },
    // Its pipelines follow no redirection.
    &Library { names: &["jedis"], timeout: seconds(2), blocks_without_timeout: true, asks: Asks::Sometimes, ..PLAIN },
    &Library { names: &["Lettuce"], timeout: seconds(60), ..PLAIN },
    &Library { names: &["node-redis"], asks: Asks::NeedNot, is_forwarded: true, ..PLAIN },
    &Library { names: &["predis"], ..PLAIN },
    &Library {
        names: &["redis-py", "valkey-py"],
        timeout: seconds(5),
        adds_no_key_prefix: true,
        retries_one_by_one: true,
        mishandles_clusterdown: true,
        defers_after_clusterdown: true,
        reads_masters_when_refused: true,
        demotes_masters: true,
        ..PLAIN
    },
    &Library { names: &["redis-rs"], adds_no_key_prefix: true, is_forwarded: true, repeats_pipelines: true, ..PLAIN },
    // It closes a connection whose `PING` has no reply by then, and sends only reads again.
    &Library {
        names: &["rueidis"],
        timeout: seconds(10),
        blocks_without_timeout: true,
        asks: Asks::ByReconnecting,
        ..PLAIN
    },
];

impl Default for &'static Library {
    fn default() -> Self {
        &UNNAMED
    }
}

impl Library {
    /// What is known after `greeting`. `is_new` says that no command has gone to a shard.
    pub(crate) fn after(&'static self, greeting: Greeting, is_new: bool) -> &'static Self {
        let is = |row| std::ptr::eq(self, row);
        match greeting {
            _ if is(&IOREDIS_SUBSCRIBER) => self,
            Greeting::ConnectionName(name) if name.starts_with(b"ioredis-cluster(ssubscriber)") => &IOREDIS_SUBSCRIBER,
            Greeting::Name(name) => {
                let has_name = |row: &&Self| row.names.iter().any(|start| name.starts_with(start.as_bytes()));
                NAMED.into_iter().find(has_name).unwrap_or(&UNKNOWN)
            }
            Greeting::ClientId if is(&UNNAMED) => &PERHAPS_FRED,
            Greeting::ServerInfo if is(&PERHAPS_FRED) && is_new => &FRED,
            _ => self,
        }
    }

    /// A `LIB-NAME` that gives this row on another node, unless the client has shown no library.
    pub(crate) fn name(&self) -> Option<&'static str> {
        self.names.first().copied()
    }

    /// Whether the client has shown that it is a library.
    pub(crate) fn is_known(&self) -> bool {
        self.name().is_some()
    }

    /// The same `refusal`, in words that the library passes to its caller.
    pub(crate) fn never_retried(&self, refusal: &ErrorReply) -> ErrorReply {
        let why = if let ErrorReply::ClusterDown(why) = refusal { why } else { "the shard's lead has moved" };
        ErrorReply::Err(self.as_outage(&format!("CLUSTERDOWN {why}; the command was not applied")))
    }

    /// The reply `error`, unless the library would answer that by repeating the write that the command `follows`.
    pub(crate) fn unless_it_repeats(&self, error: ErrorReply, follows: bool) -> ErrorReply {
        let is_retried = matches!(error.code(), "MOVED" | "ASK" | "TRYAGAIN" | "CLUSTERDOWN");
        if follows && self.repeats_pipelines && is_retried { self.never_retried(&error) } else { error }
    }

    /// The `words` of an error that is the cluster's fault.
    pub(crate) fn as_outage(&self, words: &str) -> Cow<'static, str> {
        format!("{words}{}", self.outage_suffix).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_library_gives_up_sooner_than_an_unknown_one_is_expected_to() {
        assert_eq!(NAMED.iter().filter_map(|row| row.timeout).min(), UNKNOWN.timeout);
    }

    #[test]
    fn each_row_s_name_gives_that_row() {
        for row in NAMED.into_iter().chain([&UNKNOWN]) {
            let greeting = Greeting::Name(row.name().unwrap().as_bytes());
            assert!(std::ptr::eq(UNNAMED.after(greeting, true), row), "{row:?}");
        }
    }
}
