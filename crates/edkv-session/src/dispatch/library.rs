//! Which Redis library a client is. Libraries differ in what they do after a refusal, and so in which refusal is safe.

use std::time::Duration;

use crate::{BRIEF_HOLD, Call, Node, Result, Stop, Suspended};

/// How long a Redis library's command is held. This outlasts a failover, and the stalls of a healthy cluster.
pub(super) const USUAL_HOLD: Duration = Duration::from_secs(5);
/// A hold that ends before redis-py's default timeout of 5 s.
const REDIS_PY_HOLD: Duration = Duration::from_secs(4);
const ENDLESS_HOLD: Duration = Duration::from_secs(1 << 30);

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
    Ioredis,
    /// One of the connections that ioredis opens for `shardedSubscribers`.
    IoredisSubscriber,
    NodeRedis,
    RedisPy,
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
            (Greeting::Name(_), _) => Self::OtherNamed,
            (Greeting::ClientId, Self::Unnamed) => Self::PerhapsFred,
            (Greeting::ServerInfo, Self::PerhapsFred) if is_new => Self::Fred,
            _ => self,
        }
    }

    pub(super) fn is_known(self) -> bool {
        !matches!(self, Self::Unnamed | Self::PerhapsFred)
    }

    /// How long a command on keys is held before it is refused. It may come just after a refusal, as a `second_try`.
    pub(super) fn hold_limit(self, second_try: bool) -> Duration {
        match self {
            // After `CLUSTERDOWN`, fred never connects again, and ioredis sends each command to a random node.
            Self::Fred | Self::Ioredis | Self::IoredisSubscriber => ENDLESS_HOLD,
            // redis-py retries one command at a time, and only its own timeout makes it look for another leader.
            Self::RedisPy if second_try => ENDLESS_HOLD,
            // After a timeout, redis-py sends a whole pipeline again, with the writes that other shards have applied.
            Self::RedisPy => REDIS_PY_HOLD,
            _ => USUAL_HOLD,
        }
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
            Self::Ioredis | Self::NodeRedis => Some(true),
            Self::RedisPy => Some(false),
            _ => None,
        }
    }

    /// Whether the library takes the next reply for that of its `ASKING`, even if earlier commands are still unanswered. Each
    /// of those then gets another's reply.
    pub(super) fn mixes_up_replies_after_ask(self) -> bool {
        self == Self::Fred
    }

    /// Whether the library answers an `ASK` in a pipeline.
    pub(super) fn redirects_pipelines(self) -> bool {
        self.is_known() && self != Self::NodeRedis
    }

    /// Whether the library subscribes to a sharded channel again at each new master, and stays subscribed at the old one.
    pub(crate) fn subscribes_at_each_master(self) -> bool {
        self == Self::IoredisSubscriber
    }
}

impl<N: Node> Call<'_, N> {
    /// Call at each request that may show which library the client is.
    pub fn note_greeting(&mut self, greeting: Greeting) {
        self.routing.library = self.routing.library.after(greeting, self.routing.last_shard.is_none());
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
