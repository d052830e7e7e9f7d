//! Which Redis library a client is. Libraries differ in what they do after a refusal, and so in which refusal is safe.

use std::borrow::Cow;
use std::time::Duration;

use edkv_wire::ErrorReply;

use crate::session::waits::DEFAULT_TIMEOUT;
use crate::{BRIEF_HOLD, Call, Node, Result, Stop, Suspended};

/// How long a Redis library's command is held. This outlasts a failover, and the stalls of a healthy cluster.
pub(crate) const USUAL_HOLD: Duration = Duration::from_secs(5);
/// A hold that ends before redis-py's default timeout of 5 s.
const REDIS_PY_HOLD: Duration = Duration::from_secs(4);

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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Library {
    /// Perhaps no library at all, but a program that knows only `MOVED`.
    #[default]
    Unnamed,
    /// The same, once it has sent `CLIENT ID`. fred gives no name, but follows that with `INFO server`.
    PerhapsFred,
    Fred,
    Glide,
    Ioredis,
    /// One of the connections that ioredis opens for `shardedSubscribers`.
    IoredisSubscriber,
    NodeRedis,
    Predis,
    RedisPy,
    RedisRs,
    OtherNamed,
}

impl Library {
    /// What is known after `greeting`. `is_new` says that no command has gone to a shard.
    fn after(self, greeting: Greeting, is_new: bool) -> Self {
        match (greeting, self) {
            (_, Self::IoredisSubscriber) => self,
            (Greeting::ConnectionName(name), _) if name.starts_with(b"ioredis-cluster(ssubscriber)") => {
                Self::IoredisSubscriber
            }
            (Greeting::Name(name), _) if name.starts_with(b"ioredis") => Self::Ioredis,
            (Greeting::Name(name), _) if name.starts_with(b"node-redis") => Self::NodeRedis,
            (Greeting::Name(name), _) if name.starts_with(b"redis-py") => Self::RedisPy,
            (Greeting::Name(name), _) if name.starts_with(b"redis-rs") => Self::RedisRs,
            (Greeting::Name(name), _) if name.starts_with(b"Glide") => Self::Glide,
            (Greeting::Name(name), _) if name.starts_with(b"predis") => Self::Predis,
            (Greeting::Name(_), _) => Self::OtherNamed,
            (Greeting::ClientId, Self::Unnamed) => Self::PerhapsFred,
            (Greeting::ServerInfo, Self::PerhapsFred) if is_new => Self::Fred,
            _ => self,
        }
    }

    pub(crate) fn is_known(self) -> bool {
        !matches!(self, Self::Unnamed | Self::PerhapsFred)
    }

    /// How long a command on keys is held before it is refused.
    pub(super) fn hold_limit(self) -> Duration {
        // After a timeout, redis-py sends a whole pipeline again, with the writes that other shards have applied.
        if self == Self::RedisPy { REDIS_PY_HOLD } else { USUAL_HOLD }
    }

    /// How long the reply to an applied write may take, if the library may time out by default, and then send the write again.
    pub(crate) fn longest_silence(self) -> Option<Duration> {
        match self {
            Self::RedisPy => Some(REDIS_PY_HOLD),
            Self::OtherNamed => Some(DEFAULT_TIMEOUT),
            _ => None,
        }
    }

    /// Whether a redirection in the middle of a pipeline can make the library repeat, shuffle or fail its commands.
    pub(crate) fn is_forwarded(self) -> bool {
        matches!(self, Self::Fred | Self::Glide | Self::Ioredis | Self::NodeRedis | Self::RedisRs)
    }

    /// Whether the library can shuffle even a pipeline that is redirected as a whole.
    pub(crate) fn is_always_tied(self) -> bool {
        self == Self::Fred
    }

    /// Whether `MOVED` in a transaction can end the library's client. fred sends a transaction with nothing else under way,
    /// so it follows `ASK` there.
    pub(crate) fn stops_at_a_moved_transaction(self) -> bool {
        self == Self::Fred
    }

    /// Whether the library sends a whole pipeline again if any of its commands is refused.
    pub(crate) fn repeats_pipelines(self) -> bool {
        self == Self::RedisRs
    }

    /// Whether the library sends no `READONLY` to a master, so that only `ASKING` can show that a replica has redirected a read.
    pub(crate) fn hides_replica_reads(self) -> bool {
        self == Self::Ioredis
    }

    /// The name to give a leader, if the library's marks and syncs depend on that.
    pub(crate) fn name(self) -> Option<&'static str> {
        match self {
            Self::Ioredis => Some("ioredis"),
            Self::NodeRedis => Some("node-redis"),
            _ => None,
        }
    }

    /// After `CLUSTERDOWN`, fred never connects again, ioredis sends each command to a random node, and redis-py
    /// [defers](Self::defers_after_clusterdown) the command.
    pub(super) fn mishandles_clusterdown(self) -> bool {
        matches!(self, Self::Fred | Self::Ioredis | Self::RedisPy)
    }

    /// The same `refusal`, in words that the library passes to its caller.
    pub(super) fn never_retried(self, refusal: &ErrorReply) -> ErrorReply {
        let why = if let ErrorReply::ClusterDown(why) = refusal { why } else { "the shard's lead has moved" };
        ErrorReply::Err(self.as_outage(&format!("CLUSTERDOWN {why}; the command was not applied")))
    }

    /// The reply `error`, unless the library would answer that by repeating the write that the command `follows`.
    pub(crate) fn unless_it_repeats(self, error: ErrorReply, follows: bool) -> ErrorReply {
        if follows && self.repeats_pipelines() && is_refusal(&error) { self.never_retried(&error) } else { error }
    }

    /// The `words` of an error that is the cluster's fault. BullMQ knows an outage by one word, and takes any other error
    /// for its job's.
    pub(crate) fn as_outage(self, words: &str) -> Cow<'static, str> {
        format!("{words}{}", if self == Self::Ioredis { " (an outage, like ECONNREFUSED)" } else { "" }).into()
    }

    /// Whether the library goes on with a pipeline after `CLUSTERDOWN`, and sends the refused command last. It keeps order
    /// after `MOVED`, even to the same node.
    pub(super) fn defers_after_clusterdown(self) -> bool {
        self == Self::RedisPy
    }

    /// Whether the library sends each command to a random node, if `MOVED` has named one that it cannot reach.
    pub(super) fn scatters_after_a_dead_end(self) -> bool {
        self == Self::Ioredis
    }

    /// Whether the library retries a pipeline's commands one by one, so that each refusal is a chance to reorder them.
    pub(super) fn retries_one_by_one(self) -> bool {
        matches!(self, Self::Ioredis | Self::IoredisSubscriber | Self::RedisPy)
    }

    /// Whether the library can put a prefix before its keys, but leaves that out of `ED.` commands. `None` if that is unknown.
    pub(crate) fn has_key_prefixes(self) -> Option<bool> {
        match self {
            Self::Ioredis | Self::NodeRedis | Self::Predis => Some(true),
            Self::RedisPy => Some(false),
            _ => None,
        }
    }

    /// Whether the library takes a master off its list when their connection closes.
    pub(crate) fn drops_closed_masters(self) -> bool {
        self == Self::Ioredis
    }

    /// Whether the library can be [sent back](super::unseen). fred takes the next reply for that of its `ASKING`, even if earlier
    /// commands are unanswered. node-redis never sends a pipeline's refused commands again, so nothing can overtake them.
    pub(super) fn may_be_sent_back(self) -> bool {
        !matches!(self, Self::Fred | Self::NodeRedis)
    }

    /// Whether the library subscribes to a sharded channel again at each new master, and stays subscribed at the old one.
    pub(crate) fn subscribes_at_each_master(self) -> bool {
        self == Self::IoredisSubscriber
    }
}

/// Whether `error` says that a command was not applied, and should be sent again.
fn is_refusal(error: &ErrorReply) -> bool {
    matches!(error.code(), "MOVED" | "ASK" | "TRYAGAIN" | "CLUSTERDOWN")
}

impl<N: Node> Call<'_, N> {
    /// Call at each request that may show which library the client is.
    pub fn note_greeting(&mut self, greeting: Greeting) {
        self.routing.library = self.routing.library.after(greeting, self.routing.last_shard.is_none());
        if self.routing.library.is_forwarded() && self.routing.dialect == super::Dialect::Redis {
            self.routing.forwarding.get_or_insert_default();
        }
    }

    /// Holds fred's `CLUSTER INFO` until every shard `serves`. fred never connects again after any other state than `ok`, and it
    /// connects at each `MOVED`, which can come before this node has heard that the new leader serves.
    pub fn hold_health_check(&self, serves: impl FnOnce() -> bool) -> Result {
        let is_held = self.routing.library == Library::Fred
            && self.routing.last_shard.is_none()
            && self.now.time < super::route::held_until(self)
            && !serves()
            && self.node.wake_after(BRIEF_HOLD / 4, self.wakeups.for_suspended());
        if is_held { Err(Stop::Suspend(Suspended::OnErrands)) } else { Ok(()) }
    }
}
