//! Real Redis and Valkey servers to import from, and a comparison that shares no code with `edkv import`.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use edkv_lab::{Cluster, Connection, PATIENCE, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::{SLOTS, slot};

use super::queues::{describe, on_edkv};
use crate::support::{Process, Router};

pub(super) const REDIS: &str = "redis-server";
pub(crate) const VALKEY: &str = "valkey-server";
/// The lab's nodes use higher ports, and the cluster bus is at 10,000 more than this.
const FIRST_PORT: u16 = 9000;
const IN_A_CLUSTER: [&str; 4] = ["--cluster-enabled", "yes", "--cluster-node-timeout", "60000"];

/// Removes the differences between two replies that mean the same.
type Normalize = fn(Reply) -> Reply;

/// A single server, or the masters of a cluster, which have equal ranges of slots.
pub(super) struct Redis {
    pub(super) servers: Vec<Server>,
}

pub(crate) struct Server {
    pub(crate) address: SocketAddr,
    connection: RefCell<Connection>,
    _process: Process,
}

impl Server {
    /// Starts a server at the loopback address that `cluster` owns.
    pub(crate) fn start(cluster: &Cluster, program: &str, number: u16, flags: &[&str]) -> Result<Self> {
        let address = SocketAddr::new(cluster.node("a0").addresses().client.ip(), FIRST_PORT + number);
        let (ip, port) = (address.ip().to_string(), address.port().to_string());
        let mut command = Command::new(program);
        command.args(["--bind", &ip, "--bind-source-addr", &ip, "--port", &port, "--save", ""]);
        command.args(["--protected-mode", "no", "--cluster-config-file", &format!("nodes-{port}.conf")]).args(flags);
        let process = Process(command.current_dir(cluster.dir()).stdout(Stdio::null()).spawn()?);
        let connection = wait_for(program, || Connection::open(address, PATIENCE))?;
        Ok(Self { address, connection: connection.into(), _process: process })
    }

    /// Fails for an error reply.
    pub(crate) fn call(&self, command: &[impl AsRef<[u8]>]) -> Result<Reply> {
        match self.connection.borrow_mut().call(command)? {
            Reply::Error(error) => bail!("{}: {error}", command[0].as_ref().escape_ascii()),
            reply => Ok(reply),
        }
    }

    pub(crate) fn text(&self, command: &[&str]) -> Result<String> {
        Ok(self.call(command)?.as_str().context("it is not text")?.to_owned())
    }

    fn meet(&self, other: &Self) -> Result<()> {
        self.call(&["CLUSTER", "MEET", &other.address.ip().to_string(), &other.address.port().to_string()]).map(drop)
    }
}

/// Waits until each server knows the owner of every slot, and has a link to every other server. A node of a Redis cluster
/// ignores a stranger, so one that only a dead master knew would never be heard again.
fn wait_until_acquainted(servers: &[&Server]) -> Result<()> {
    let knows_all = |server: &Server| {
        let (nodes, info) = (server.text(&["CLUSTER", "NODES"])?, server.text(&["CLUSTER", "INFO"])?);
        let is_linked = |row: &str| row.contains(" connected") && !row.contains("handshake");
        let has_all = nodes.lines().count() == servers.len() && nodes.lines().all(is_linked);
        ensure!(has_all && info.contains("cluster_state:ok"), "{} knows\n{nodes}", server.address);
        Ok(())
    };
    wait_for("the Redis cluster", || servers.iter().copied().try_for_each(knows_all))
}

impl Redis {
    pub(super) fn single(cluster: &Cluster, program: &str, flags: &[&str]) -> Result<Self> {
        Ok(Self { servers: vec![Server::start(cluster, program, 0, flags)?] })
    }

    pub(super) fn cluster(cluster: &Cluster, program: &str, flags: &[&str]) -> Result<Self> {
        const MASTERS: u16 = 4;
        let flags = [&IN_A_CLUSTER, flags].concat();
        let mut servers = Vec::<Server>::new();
        for number in 0..MASTERS {
            let server = Server::start(cluster, program, number, &flags)?;
            let [first, last] = [number * (SLOTS / MASTERS), (number + 1) * (SLOTS / MASTERS) - 1];
            server.call(&["CLUSTER", "ADDSLOTSRANGE", &first.to_string(), &last.to_string()])?;
            server.call(&["CLUSTER", "SET-CONFIG-EPOCH", &(number + 1).to_string()])?;
            servers.iter().try_for_each(|other| server.meet(other))?;
            servers.push(server);
        }
        wait_until_acquainted(&Vec::from_iter(&servers)).map(|()| Self { servers })
    }

    /// Starts a node with no slots, and returns once it and every master know each other.
    pub(super) fn add_node(&self, cluster: &Cluster, program: &str, flags: &[&str]) -> Result<Server> {
        let new = Server::start(cluster, program, 9, &[&IN_A_CLUSTER, flags].concat())?;
        self.servers.iter().try_for_each(|master| new.meet(master))?;
        wait_until_acquainted(&Vec::from_iter(self.servers.iter().chain([&new]))).map(|()| new)
    }

    pub(super) fn owner(&self, key: &[u8]) -> &Server {
        &self.servers[usize::from(slot(key)) * self.servers.len() / usize::from(SLOTS)]
    }

    /// Sends a command whose first argument is a key.
    pub(crate) fn call(&self, command: &[impl AsRef<[u8]>]) -> Result<Reply> {
        self.owner(command[1].as_ref()).call(command)
    }

    /// Adds `count` elements to `key`, with `HSET` or `ZADD`.
    pub(super) fn grow(&self, command: &str, key: &str, count: usize) -> Result<()> {
        for first in (0..count).step_by(1000) {
            let pairs = (first..count.min(first + 1000)).flat_map(|n| [(n as f64 / 7.0).to_string(), n.to_string()]);
            self.call(&[command.to_owned(), key.to_owned()].into_iter().chain(pairs).collect::<Vec<_>>())?;
        }
        Ok(())
    }

    /// Adds `count` small keys of each type. Every other key has an expiry.
    pub(super) fn populate(&self, count: usize) -> Result<()> {
        for n in 0..count {
            let [string, hash, zset] = ["string", "hash", "zset"].map(|name| format!("{name}:{n}"));
            self.call(&["SET", &string, &n.to_string()])?;
            self.grow("HSET", &hash, 1 + n % 20)?;
            self.grow("ZADD", &zset, 1 + n % 20)?;
            for key in [string, hash, zset].iter().filter(|_| n % 2 == 0) {
                self.call(&["EXPIRE", key, &(10_000 + n).to_string()])?;
            }
        }
        Ok(())
    }

    pub(super) fn keys(&self) -> Result<Vec<Vec<u8>>> {
        let each = self.servers.iter().map(|server| strings(&server.call(&["KEYS", "*"])?));
        Ok(each.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Fails unless edkv has each of the source's keys, except those in `absent`, with the same contents and expiry.
    pub(super) fn check_copied(&self, cluster: &Cluster, absent: &[&[u8]]) -> Result<()> {
        let mut router = Router::new(cluster);
        for key in self.keys()? {
            let (name, is_absent) = (key[..key.len().min(40)].escape_ascii(), absent.contains(&&key[..]));
            if !is_absent {
                self.check_key(&mut router, &key).with_context(|| format!("\"{name}\" differs"))?;
            } else if key.len() <= edkv_wire::MAX_KEY_BYTES {
                ensure!(router.call_bytes(&[b"EXISTS", &key])? == Reply::Int(0), "\"{name}\" was copied");
            }
        }
        Ok(())
    }

    pub(super) fn check_key(&self, router: &mut Router, key: &[u8]) -> Result<()> {
        let mut same = |command: &[&[u8]], normalize: Normalize| {
            let (expected, found) = (normalize(self.call(command)?), normalize(router.call_bytes(command)?));
            ensure!(
                expected == found,
                "{}: {:.200}",
                command[0].escape_ascii(),
                format!("{found:?}, not {expected:?}")
            );
            Ok(expected)
        };
        same(&[b"PEXPIRETIME", key], |reply| reply)?;
        let (count, list, get, normalize): (&[u8], &[&[u8]], &[u8], Normalize) =
            match same(&[b"TYPE", key], |reply| reply)?.as_str() {
                Some("hash") => (b"HLEN", &[b"HKEYS", key], b"HMGET", |reply| reply),
                Some("zset") => (b"ZCARD", &[b"ZRANGE", key, b"0", b"-1"], b"ZMSCORE", as_scores),
                Some("list" | "set" | "stream") => {
                    let expected = describe(&mut |command| self.owner(key).call(command), key)?;
                    let found = describe(&mut |command| on_edkv(router, command), key)?;
                    let differing = expected.iter().zip(&found).enumerate().find(|(_, (one, other))| one != other);
                    ensure!(expected == found, "its contents differ: {:.400}", format!("{differing:?}"));
                    return Ok(());
                }
                _ => return same(&[b"GET", key], |reply| reply).map(drop),
            };
        same(&[count, key], |reply| reply)?;
        let names = strings(&self.call(list)?)?;
        // A small hash may have values so large that only one fits in a reply.
        for names in names.chunks(if names.len() > 10 { 1000 } else { 1 }) {
            same(&[get, key].into_iter().chain(names.iter().map(Vec::as_slice)).collect::<Vec<_>>(), normalize)?;
        }
        Ok(())
    }
}

fn as_scores(reply: Reply) -> Reply {
    let bits = |score: &Reply| Some(Reply::Int((score.as_str()?.parse::<f64>().ok()? + 0.0).to_bits() as i64));
    Reply::Array(reply.as_array().unwrap_or_default().iter().map(|score| bits(score).unwrap_or(Reply::Nil)).collect())
}

fn strings(reply: &Reply) -> Result<Vec<Vec<u8>>> {
    let items = reply.as_array().context("it is no array")?.iter();
    items.map(|item| Ok(item.as_bytes().context("it is no string")?.to_vec())).collect()
}
