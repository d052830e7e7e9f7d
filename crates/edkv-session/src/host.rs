//! What a session needs of its host: the [`Node`], which all sessions share, and its own [`Caller`].

use std::ops::DerefMut;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;

use ed_raft::{NodeId, Refusal, Time};
use edkv_core::errand::{Answer, Errand};
use edkv_core::family::{Census, Counts, Family, Issuer};
use edkv_core::rebalance::Tenure;
use edkv_core::replica::{Now, Shard};
use edkv_push::{Hub, Inbox};
use edkv_script::Scripts;
use edkv_store::Lookups;
use edkv_wire::{ErrorReply, Receipt, SlotMap};

use crate::{Args, Denial, Flags, Lull, Permissions, Pipe, Table};

/// A node's clocks and shards, and what it knows of the other nodes. Other threads may change it between any two calls.
///
/// Any method may take a shard's lock, unless it says otherwise. So drop a [`Self::Locked`] before calling one.
pub trait Node: Sized + 'static {
    /// What the host keeps for each connection.
    type Caller: Caller;
    /// A replica, under its lock.
    type Locked<'a>: DerefMut<Target = Shard>;

    /// Every command.
    fn table() -> &'static Table<Self>;
    /// The node's cache of scripts. Takes no lock.
    fn scripts(&self) -> &Scripts;
    /// The node's subscriptions and tracked keys. Takes no lock.
    fn hub(&self) -> &Hub;
    /// The [inbox](crate::Session::inbox) of the connection whose `CLIENT ID` is `client`.
    fn inbox_of(&self, _client: u64) -> Option<Arc<Inbox>> {
        None
    }

    /// Reads the clocks.
    fn now(&self) -> Now;
    /// The Unix millisecond from which the node's shards count new lifetimes.
    fn shard_time(&self, now: Now) -> u64 {
        now.unix_ms
    }
    /// A monotonic clock that is very cheap to read, and may be a few milliseconds behind. Its origin is its own.
    fn coarse_time(&self) -> Time;

    /// Drops `waker` once `delay` has passed. Returns false if the host has no timers.
    fn wake_after(&self, _delay: Duration, _waker: Waker) -> bool {
        false
    }

    /// The shard that owns `slot`. Takes no lock.
    fn shard_of(&self, slot: u16) -> u32;
    /// Every shard's slots. Takes no shard's lock, but is too slow for the way of a put.
    fn slots(&self) -> SlotMap;
    /// A slot that `shard` owns for ever.
    fn first_slot(&self, shard: u32) -> u16 {
        *self.slots().slots_of(shard).start()
    }
    /// Whether `shard` is `ancestor`, or has come from that by splits. Takes no shard's lock.
    fn descends_from(&self, shard: u32, ancestor: u32) -> bool;
    /// Whose `receipt` is, by the placement. Takes no shard's lock.
    fn issuer_of(&self, receipt: Receipt) -> Issuer;
    /// Whether any replica here may have a relative. Takes no lock.
    fn has_seen_split(&self) -> bool;
    /// See [`Family::kin_of`]. Takes no shard's lock.
    fn kin_of(&self, shard: u32) -> Option<Family>;
    /// See [`Censuses::join`](edkv_core::family::Censuses::join).
    fn join_census(&self, family: Family, deadline: Time, waker: Waker) -> Arc<OnceLock<Census>>;
    /// See [`Censuses::recent`](edkv_core::family::Censuses::recent). Takes no shard's lock.
    fn recent_counts(&self, family: Family) -> Counts;
    /// The latest version that the cluster is known to have been finalized at. Takes no shard's lock.
    fn cluster_version(&self) -> edkv_wire::Version;
    /// The patterns of the setting `durable_keys`, with spaces between them. Takes no shard's lock.
    fn durable_keys(&self) -> String;

    /// Waits for the lock of this node's replica of `shard`, if the node has one.
    fn lock(&self, shard: u32) -> Option<Self::Locked<'_>>;
    /// Like [`Self::lock`], for a holder that will only [serve](Shard::serve) requests at `now`. Ends the `lull` if
    /// the lock is busy.
    fn lock_to_serve(&self, shard: u32, _now: Now, _may_write: bool, _lull: &mut Lull) -> Option<Self::Locked<'_>> {
        self.lock(shard)
    }
    /// Whether the holder may serve another request before it frees the lock. Takes no lock.
    fn may_keep(_shard: &Self::Locked<'_>) -> bool {
        true
    }
    /// Frees the lock. Returns whether the node's count of its memory has stayed as it was.
    fn unlock(_shard: Self::Locked<'_>) -> bool {
        true
    }
    /// Runs `look` on the replica, unless its lock is held for long. A short wait is worth it: keys that are not prefetched
    /// miss the cache under the lock, and make a hot shard's lock busier still.
    fn peek<T>(&self, shard: u32, look: impl FnOnce(&Shard) -> T) -> Option<T>;
    /// A hint that the lock of `shard` is about to be taken.
    fn prefetch_lock(&self, _shard: u32) {}
    /// A hint that `shard` will soon serve a command. Takes no lock.
    fn prefetch_shard(&self, _shard: u32, _writes: bool) {}

    /// Where to send a Redis library for `shard`, when the replica here names no leader. This may be a guess.
    fn redirection(&self, shard: u32, now: Now) -> Refusal;
    /// The last node that was heard to lead `shard`, unless that is this node, or has died.
    fn last_leader(&self, _shard: u32) -> Option<NodeId> {
        None
    }
    /// The client address of another node to ask about `shard`: that of `leader`, or else of one that may know more.
    fn address_to_ask(&self, shard: u32, leader: Option<NodeId>) -> Option<String>;
    /// This node's client address. A host need know it only while it has a replica of `shard`.
    fn own_address(&self, shard: u32) -> Option<String> {
        let id = self.lock(shard)?.replica().id();
        self.client_address(id)
    }
    /// The leader of `shard`, which may be this node. Never a guess.
    fn known_leader(&self, _shard: u32) -> Option<NodeId> {
        None
    }
    /// Begins to connect to a new session on `node`, which is logged in as `user`.
    fn dial_as(&self, _node: NodeId, _user: &str) -> Option<Box<dyn Pipe>> {
        None
    }
    /// Whether this node has been told to stop.
    fn is_stopping(&self) -> bool {
        false
    }
    /// Whether the process of `node` is known to have ended.
    fn has_died(&self, _node: NodeId) -> bool {
        false
    }
    /// The client address of `node`, which may be this one.
    fn client_address(&self, node: NodeId) -> Option<String>;
    /// If this node has no replica of `shard`: the `replica` address of a live node in its zone that has one.
    fn replica_in_zone(&self, _shard: u32, _now: Now) -> Option<String> {
        None
    }
    /// Every shard, in ascending order, if this node has a replica of each.
    fn every_shard_if_held(&self) -> Option<Vec<u32>>;
    /// Whether `shard` is known to be unable to elect a leader, so that a wait for one is in vain. Takes no lock.
    fn cannot_elect(&self, shard: u32) -> bool;
    /// The shards whose master this node is now, as Redis libraries are told.
    fn shards_mastered(&self, now: Now) -> Vec<u32>;
    /// Those, and the shards whose master a library may still think it is. In ascending order.
    fn shards_covered(&self, now: Now) -> Vec<u32>;
    /// This node's id, and the tenure of the latest known leader of `shard`.
    fn tenure(&self, _shard: u32) -> Option<(NodeId, Tenure)> {
        None
    }
    /// The node that probably leads `shard`, unless that is this one.
    fn other_leader(&self, shard: u32, now: Now) -> Option<NodeId>;
    /// When this node learnt of that leader's present term. `None` if the leader is only a guess.
    fn led_elsewhere_since(&self, shard: u32, now: Now) -> Option<Time>;
    /// Sends `errand` to another node. Within [its timeout](edkv_core::errand::TIMEOUT), sets the answer and then drops
    /// `waker`.
    fn send_errand(&self, to: NodeId, shard: u32, errand: Errand, waker: Waker) -> Arc<OnceLock<Answer>>;
}

/// The client at the other end of one connection: its rights, its memory, and the records that are kept of it.
pub trait Caller {
    /// Unique among the node's connections.
    fn id(&self) -> u64;
    /// Whether the client has `right`.
    fn has(&self, right: Right) -> bool;
    /// The keys and channels that the client may use.
    fn permissions(&self) -> &Permissions;
    /// Whether a write to `shard` must be refused, since the client may have given it up. Called under the shard's lock.
    fn may_have_given_up(&mut self, shard: &Shard) -> bool;
    /// Whether the deadline that the client has set for its writes has passed. Called under the shard's lock.
    fn is_past_deadline(&self) -> bool {
        false
    }
    /// Whether the client has set such a deadline. It is on this node's clock, so no other node could keep it.
    fn has_deadline(&self) -> bool {
        false
    }
    /// Whether the client is another node, which has connected to the peer port.
    fn is_peer(&self) -> bool {
        false
    }
    /// A write is about to leave for another node, where it may land until `time`. Returns false if it must not leave.
    fn may_forward_until(&self, _time: Time) -> bool {
        true
    }
    /// When the client connected.
    fn connected_at(&self) -> Time {
        Time::ZERO
    }
    /// Whether the client has taken its list of masters from this connection, after `time`.
    fn has_read_masters_since(&self, _time: Time) -> bool {
        false
    }

    /// The bytes that are still free for all connections together.
    fn free_bytes(&self) -> usize;
    /// The client has begun or finished a request. The session keeps `kept_bytes` between requests.
    fn note_progress(&self, _now: Time, _kept_bytes: usize) {}

    /// The client has sent the admin command `name`.
    fn audit(&mut self, _name: &'static str, _what: Audited) {}
    /// A request is about to be tried. Returns whether to [report it](Self::observe).
    fn observes_next(&mut self) -> bool {
        false
    }
    /// The request that the caller has asked to observe named a command, and has been answered or begun to wait.
    fn observe(&mut self, _command: &Observed) {}
    /// The user's rules have forbidden a request. `context` is that of `ACL LOG`.
    fn note_denial(&mut self, _denial: &Denial, _context: &'static str) {}
    /// A request for the command `name` is about to be tried.
    fn begin_command(&mut self, _name: &'static str) {}
    /// The request at `offset` of `input` has been tried.
    fn end_attempt(&mut self, _input: &[u8], _offset: usize, _now: Now, _attempt: Attempt) {}
    /// The running command has succeeded, or has begun to wait for durability.
    fn count_call(&mut self) {}
    /// A request has been answered at once with `error`. `command` is `None` if it named no command properly.
    fn count_error(&mut self, _command: Option<&'static str>, _error: &ErrorReply) {}
    /// A command that waited for durability, and so has been counted as a call, has ended with `error`.
    fn count_late_error(&mut self, _command: &'static str, _error: &ErrorReply) {}
    /// An `ED.SCAN` or `ED.FEED` has come in the form that a split shard refuses.
    fn count_call_without_slots(&self) {}
    /// Read commands have looked for keys.
    fn count_lookups(&mut self, _lookups: Lookups) {}
    /// The connection now has so many subscriptions of each [kind](edkv_push::Kind).
    fn note_pushes(&mut self, _subscriptions: [usize; 3], _is_tracking: bool) {}
    /// A sync has got its result, or has timed out.
    fn count_sync(&mut self, _took: Duration) {}
}

/// What a node's own passwords allow. A user's rules may forbid more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// Reading and writing keys.
    Data,
    /// Changing the cluster, backing it up, and emptying it.
    Admin,
}

/// What became of an admin command.
#[derive(Clone, Copy, Debug)]
pub enum Audited<'a> {
    /// The client lacks the right.
    Forbidden,
    /// The command succeeded.
    Done,
    /// The command failed. The error's text may quote the request.
    Failed(&'a ErrorReply),
}

/// One command, for a caller that [has asked](Caller::observes_next).
pub struct Observed<'a> {
    /// The name in the command's row.
    pub name: &'static str,
    /// The flags in that row.
    pub flags: Flags,
    /// The request. It may hold a password.
    pub args: Args<'a>,
    /// The keys among `args`.
    pub keys: Args<'a>,
    /// Whether the command came to the replica address.
    pub is_on_replica: bool,
    /// Whether the command is `ED.ONCE`, or is queued in a transaction that has one so far.
    pub has_id: bool,
    /// The request's size on the wire.
    pub request_bytes: usize,
    /// The size of the reply, as far as that has been written.
    pub reply_bytes: usize,
}

/// How one try of a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    /// The request has been consumed.
    Finished,
    /// The same, but its reply cannot leave yet.
    Withheld {
        /// How many of the session's waits must have [ended](crate::Session::ended_waits) first.
        waits: u64,
        /// Whether the last of those is for a leader's reply, and not for durability.
        is_forwarded: bool,
    },
    /// The request will be tried again.
    Suspended,
    /// The same, and the client has asked for the wait, as with `XREAD BLOCK`.
    AwaitsData,
    /// The request will be tried again, once what it has read is durable.
    AwaitsDurability,
}
