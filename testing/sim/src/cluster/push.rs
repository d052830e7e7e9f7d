//! Runs in which clients of [real sessions](super::sessions) publish, subscribe, hear keyspace events, and cache keys.

use std::collections::{BTreeMap, BTreeSet};

use ed_raft::Time;
use edkv_core::rebalance::Host;
use edkv_wire::resp::{Protocol, Reply};

use super::brokers::{Brokers, LONGEST_DELAY, ProcessId};
use super::faults::Fault;
use super::sessions::Connection;
use super::{Cluster, FAULT_TICKS, MachineId, TICK};
use crate::rng::RngExt;
use crate::{Count, Rule};

/// The sharded channels begin with `s`.
const CHANNELS: [&str; 5] = ["a", "b", "c", "s1", "s2"];
const CACHED_KEYS: u32 = 48;
/// A node that runs notices within this many ticks that its lease has ended.
const TICKS_TO_FLUSH: u32 = 5;

struct Client {
    process: ProcessId,
    connection: Connection,
}

/// A message whose `PUBLISH` has succeeded. Its payload is the time at which it was sent, and its publisher.
struct Published {
    payload: (u64, usize),
    channel: &'static str,
    machine: MachineId,
    answered: Time,
}

#[derive(Default)]
struct Publisher {
    client: Option<Client>,
    /// The channel and the time of the request that is under way.
    awaited: Option<(&'static str, Time)>,
}

#[derive(Default)]
struct Listener {
    client: Option<Client>,
    channel: &'static str,
    /// From the confirmation, until the listener expects no more.
    span: Option<(Time, Time)>,
    received: BTreeSet<(u64, usize)>,
}

#[derive(Default)]
struct Cache {
    client: Option<Client>,
    values: BTreeMap<String, Reply>,
    /// When the client's node was last paused.
    paused_at: Time,
}

#[derive(Default)]
struct Audience {
    brokers: Brokers,
    published: Vec<Published>,
    /// The keys that an event or a message has told of, and that are still to be looked for.
    told: Vec<String>,
}

fn words(reply: &Reply) -> Vec<&str> {
    reply.as_array().into_iter().flatten().filter_map(Reply::as_str).collect()
}

impl Cluster {
    pub(super) fn play_push(&mut self) {
        let shards = self.rng.u32(1..=3);
        self.lay_out(3, shards, 2);
        self.file.move_rate = edkv_cluster::ClusterFile::usual_move_rate();
        self.file.durable_keys = "durable:*".parse().expect("that is a pattern");
        self.file.notify_keyspace_events = "Es".parse().expect("those are classes");
        self.faults = vec![(Fault::Crash, 4), (Fault::Pause, 3), (Fault::Partition, 6)];
        let (mut publishers, mut listeners) = <([Publisher; 4], [Listener; 12])>::default();
        let (mut watchers, mut caches) = <([Option<Client>; 6], [Cache; 2])>::default();
        let (mut audience, faults_in_a_thousand) = (Audience::default(), self.rng.pick(&[0, 2, 8]));
        for _ in 0..FAULT_TICKS {
            if let Some(placement) = self.placement() {
                self.move_now_and_then(&placement);
                if self.rng.u32(..1_000) < faults_in_a_thousand {
                    self.inject_fault();
                }
                publishers.iter_mut().enumerate().for_each(|it| self.publish(it, &mut audience));
                self.run_brokers(&mut audience.brokers);
                listeners.iter_mut().for_each(|it| self.listen(it, &audience));
                watchers.iter_mut().enumerate().for_each(|it| self.write_and_watch(it, &mut audience.told));
                self.look_for(&mut audience.told);
                caches.iter_mut().for_each(|it| self.cache(it));
            } else {
                self.operate();
            }
            self.tick();
        }
        self.heal();
    }

    fn connect_to(&self, id: MachineId, commands: &[&str]) -> Option<Client> {
        let (_, node) = self.awake().find(|&(member, _)| member == id)?;
        let mut client =
            Some(Client { process: (id, node.started_at), connection: Connection::open_in(node, Protocol::Resp3) });
        self.exchange(&mut client, &[&["ED.HOLD 0"], commands].concat());
        client
    }

    /// Sends `commands`, and returns what has come. `None` if the node is paused, or has gone, and `client` with it.
    fn exchange(&self, client: &mut Option<Client>, commands: &[&str]) -> Option<Vec<Reply>> {
        client.take_if(|it| self.process(it.process).is_none());
        let Client { process, connection } = client.as_mut().filter(|it| self.is_awake(it.process.0))?;
        connection.send(&Vec::from_iter(commands.iter().map(|&command| command.to_owned())));
        Some(connection.poll(self.process(*process)?))
    }

    fn disconnect(&self, client: Option<Client>) {
        if let Some((node, client)) = client.and_then(|it| Some((self.process(it.process)?, it))) {
            client.connection.close(node);
        }
    }

    fn server_of(&self, key: &str) -> Option<MachineId> {
        let shard = self.placement()?.slots.shard_of_key(key);
        let mut nodes = self.awake();
        nodes.find(|(_, node)| node.with_shard(shard, |it| it.is_serving(node.now())) == Some(true)).map(|it| it.0)
    }

    /// The reply of the leader of `key`, if that comes at once.
    fn ask_server(&self, key: &str, command: &str) -> Option<Reply> {
        let mut client = self.connect_to(self.server_of(key)?, &[]);
        let reply = self.exchange(&mut client, &[command])?.pop();
        self.disconnect(client);
        reply.filter(|reply| !matches!(reply, Reply::Error(_)))
    }

    fn publish(&mut self, (number, publisher): (usize, &mut Publisher), audience: &mut Audience) {
        if publisher.client.is_none() {
            let id = self.any_machine();
            *publisher = Publisher { client: self.connect_to(id, &[]), awaited: None };
        }
        let channel = self.rng.pick(&CHANNELS);
        let command = format!("{}PUBLISH {channel} {}/", if channel.starts_with('s') { "S" } else { "" }, self.now.0);
        let Some(machine) = publisher.client.as_ref().map(|it| it.process.0) else { return };
        // Only one connection's messages have an order.
        let name = number + 10 * machine;
        let command = publisher.awaited.is_none().then(|| format!("{command}{name}"));
        let Some(replies) = self.exchange(&mut publisher.client, command.as_deref().as_slice()) else { return };
        let (channel, sent) = *publisher.awaited.get_or_insert((channel, self.now));
        publisher.awaited.take_if(|_| !replies.is_empty());
        if let [Reply::Int(_)] = replies[..] {
            audience.published.push(Published { payload: (sent.0, name), channel, machine, answered: self.now });
        }
    }

    fn listen(&mut self, listener: &mut Listener, audience: &Audience) {
        let mut command = None;
        if listener.client.is_none() {
            let (id, channel) = (self.any_machine(), self.rng.pick(&CHANNELS));
            *listener = Listener { client: self.connect_to(id, &[]), channel, ..Listener::default() };
            command = Some(match channel.starts_with('s') {
                true => format!("SSUBSCRIBE {channel}"),
                false if self.rng.percent(25) => format!("PSUBSCRIBE {channel}*"),
                false => format!("SUBSCRIBE {channel}"),
            });
        }
        let mut has_ended = false;
        for reply in self.exchange(&mut listener.client, command.as_deref().as_slice()).unwrap_or_default() {
            match words(&reply)[..] {
                ["subscribe" | "psubscribe" | "ssubscribe", _] => {
                    listener.span = Some((self.now, self.now + self.rng.up_to(30 * TICK)));
                }
                ["message" | "pmessage" | "smessage", .., payload] => self.receive(listener, payload),
                _ => has_ended = true,
            }
        }
        let is_due = |(_, until): &(Time, Time)| self.now > *until + (LONGEST_DELAY + 2) * TICK && !has_ended;
        if let Some((span, client)) = listener.span.filter(is_due).zip(listener.client.as_ref()) {
            self.check_nothing_missed(listener, client.process.0, span, audience);
            has_ended = true;
        }
        self.disconnect(listener.client.take_if(|_| has_ended));
    }

    fn receive(&mut self, listener: &mut Listener, payload: &str) {
        let parsed = payload.split_once('/').and_then(|(sent, name)| sent.parse().ok().zip(name.parse().ok()));
        let (sent, name) = parsed.expect("a payload arrives as it was sent");
        let is_in_order = listener.received.range((sent, 0)..).all(|&(_, other)| other != name);
        self.violations.require(is_in_order, Rule::Messages, || format!("{payload} came twice, or after a later one"));
        listener.received.insert((sent, name));
        self.stats.count(Count::Pushes);
    }

    fn check_nothing_missed(&mut self, listener: &Listener, id: MachineId, span: (Time, Time), audience: &Audience) {
        let (channel, placement) = (listener.channel, self.placement().expect("the listener's node has one"));
        let holds = |node: &super::Node| placement.group(placement.slots.shard_of_key(channel)).is_held_by(node.id().0);
        // The node is about to end the subscription.
        if channel.starts_with('s') && !self.node(id).is_some_and(holds) {
            return;
        }
        let recent = audience.published.iter().rev().take_while(|it| it.answered > span.0);
        for &Published { payload, machine, .. } in recent.filter(|it| it.channel == channel && it.answered <= span.1) {
            let is_owed = Time(payload.0) > span.0 && !audience.brokers.excuses(machine, id, Time(payload.0));
            self.violations.require(!is_owed || listener.received.contains(&payload), Rule::Messages, || {
                format!("a subscriber of {channel} on machine {id} has missed {payload:?}, within {span:?}")
            });
        }
    }

    /// Makes new keys on one machine, and hears of them there: by events, and by messages that a `MULTI` publishes.
    fn write_and_watch(&mut self, (id, watcher): (MachineId, &mut Option<Client>), told: &mut Vec<String>) {
        if watcher.is_none() {
            *watcher = self.connect_to(id, &["SUBSCRIBE __keyevent@0__:sadd made"]);
        }
        let number = self.rng.u32(..);
        let pipeline = match self.rng.u32(..20) {
            0 => format!("MULTI;SET durable:{number} 1;PUBLISH made durable:{number};EXEC"),
            1 => format!("EVAL redis.call('set',KEYS[1],1)redis.call('publish','made',KEYS[1]) 1 durable:{number}"),
            2 | 3 => format!("SADD plain:{number} 1"),
            _ => "PING".to_owned(),
        };
        for reply in self.exchange(watcher, &Vec::from_iter(pipeline.split(';'))).unwrap_or_default() {
            if let ["message", _, key] = words(&reply)[..] {
                told.push(key.to_owned());
            }
        }
    }

    /// Checks that the keys which clients were `told` of are durable.
    fn look_for(&mut self, told: &mut Vec<String>) {
        for key in BTreeSet::from_iter(std::mem::take(told)) {
            let shard = self.placement().expect("a node has told of the key").slots.shard_of_key(&key);
            let Some(node) = self.server_of(&key).and_then(|id| self.node(id)) else {
                told.push(key);
                continue;
            };
            let is_durable = node.with_shard(shard, |shard| {
                let (mut out, exists) = (Default::default(), edkv_store::lookup(b"exists").expect("that is a command"));
                let seen =
                    shard.execute(node.now(), &mut out, |keys, out| keys.run(exists, &[b"", key.as_bytes()], out));
                out.as_bytes() == b":1\r\n" && seen == shard.serving(node.now())
            });
            self.violations.require(is_durable == Some(true), Rule::Events, || format!("{key} was told of too early"));
            self.stats.count(Count::ToldKeys);
        }
    }

    fn cache(&mut self, cache: &mut Cache) {
        let [read, written] = [(); 2].map(|()| format!("{{cached}}{}", self.rng.u32(..CACHED_KEYS)));
        if self.rng.percent(20) {
            self.ask_server(&written, &format!("SET {written} {}", self.now.0));
        }
        let server = self.server_of(&read);
        if cache.client.is_none() || self.rng.u32(..300) == 0 {
            self.disconnect(cache.client.take());
            *cache = Cache {
                client: server.and_then(|id| self.connect_to(id, &["CLIENT TRACKING ON"])),
                ..Cache::default()
            };
        }
        let Some(replies) = self.exchange(&mut cache.client, &[&format!("GET {read}")]) else {
            return cache.paused_at = self.now;
        };
        let is_answered = replies.iter().any(|reply| reply.as_array().is_none());
        for reply in replies {
            match (reply.as_array(), &reply) {
                (Some([_, Reply::Nil]), _) => cache.values.clear(),
                (Some([_, keys]), _) => words(keys).into_iter().for_each(|key| _ = cache.values.remove(key)),
                (_, Reply::Bulk(_) | Reply::Nil) => _ = cache.values.insert(read.clone(), reply),
                _ => {}
            }
        }
        let is_local = server == cache.client.as_ref().map(|it| it.process.0);
        let keys = Vec::from_iter(cache.values.keys().map(String::as_str)).join(" ");
        if (is_local || is_answered || self.now > cache.paused_at + TICKS_TO_FLUSH * TICK)
            && let Some(Reply::Array(values)) = self.ask_server(&read, &format!("MGET {keys}"))
        {
            let stale = cache.values.iter().zip(&values).find(|((_, cached), current)| cached != current);
            self.violations.require(stale.is_none(), Rule::Caches, || format!("a cache is stale: {stale:?}"));
            self.stats.count(Count::CheckedCaches);
        }
    }
}
