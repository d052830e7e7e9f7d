//! Which of the source's keys have changed, as `PSYNC` tells. No command of the stream is replayed.
//!
//! It is safe to name a key that has not changed. A command whose keys cannot be told is a *doubt*, and so is the end of a
//! stream. After a doubt, only another pass finds every change.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use edkv_client::{Connection, Reply};
use edkv_store::{Work, matches_glob};
use edkv_wire::psync::ReplicationStream;
use edkv_wire::resp::{Args, encode_request};
use futures_util::future::try_join_all;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use super::Fault;
use super::asking::ask;
use super::pipeline::{Pipeline, SILENCE_LIMIT};
use super::source::{Source, offset_in};
use super::value::Server;

/// The most memory for the names of changed keys, and what each takes beside its bytes.
const MOST_BYTES: usize = 1 << 30;
const BYTES_A_KEY: usize = 64;
/// A master sends no command before the first acknowledgement, and drops a replica that sends none for long.
const ACK_EVERY: Duration = Duration::from_millis(200);
/// The commands of a stream that change no key.
const WITHOUT_KEYS: [&str; 9] =
    ["ping", "select", "multi", "exec", "replconf", "publish", "spublish", "script", "function"];
/// What a master sends with no client writing: expiries, and the count that a read of a HyperLogLog caches.
const UNPROMPTED: [&str; 4] = ["del", "unlink", "hdel", "pfcount"];

/// Where the keys of a command are.
#[derive(Clone, Copy)]
enum Keys {
    /// As `COMMAND` gives them. A negative `last` counts from the end.
    At { first: usize, last: isize, step: usize },
    /// Any argument may be one.
    Anywhere,
}

#[derive(Default)]
struct Heard {
    keys: HashSet<Vec<u8>>,
    bytes: usize,
    /// How many changes of matching keys were certainly a client's.
    writes: u64,
    /// For each master, its replication id and the offset that has been read.
    positions: Vec<Option<(String, u64)>>,
    doubt: Option<String>,
}

/// The streams of all masters. They are read in the background, until this is dropped.
pub(super) struct Changes {
    heard: Arc<Mutex<Heard>>,
    _readers: JoinSet<()>,
}

/// Reads the stream of one master.
struct Reader {
    master: usize,
    pattern: Vec<u8>,
    commands: HashMap<Vec<u8>, Keys>,
    heard: Arc<Mutex<Heard>>,
}

fn lock(heard: &Mutex<Heard>) -> MutexGuard<'_, Heard> {
    heard.lock().expect("no holder panics")
}

impl Changes {
    /// Becomes a replica of each master. From its return on, every change of a key that matches `pattern` is noted.
    pub(super) async fn of(source: &Source, pattern: &[u8]) -> Result<Self> {
        let heard = Arc::new(Mutex::new(Heard { positions: vec![None; source.masters.len()], ..Heard::default() }));
        let mut readers = JoinSet::new();
        let opened = try_join_all(source.masters.iter().map(|it| source.visit(&it.address, prepare))).await?;
        for (master, (connection, commands)) in opened.into_iter().enumerate() {
            let reader = Reader { master, pattern: pattern.into(), commands, heard: heard.clone() };
            let address = source.masters[master].address.clone();
            readers.spawn(async move {
                let Err(error) = reader.run(connection.into_stream()).await;
                lock(&reader.heard).doubt.get_or_insert(format!("cannot follow the source at {address}: {error:#}"));
            });
        }
        let changes = Self { heard, _readers: readers };
        changes.reach(&vec![0; source.masters.len()]).await.map(|()| changes)
    }

    /// The replication id of each master's stream.
    pub(super) fn ids(&self) -> Vec<String> {
        lock(&self.heard).positions.iter().flatten().map(|(id, _)| id.clone()).collect()
    }

    /// Waits until each master's stream has been read up to its offset. Fails after a doubt.
    pub(super) async fn reach(&self, offsets: &[u64]) -> Result<()> {
        loop {
            {
                let heard = lock(&self.heard);
                heard.doubt.iter().try_for_each(|doubt| bail!("{doubt}"))?;
                if heard.positions.iter().zip(offsets).all(|(read, at)| read.as_ref().is_some_and(|it| it.1 >= *at)) {
                    return Ok(());
                }
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// Whether `key` has changed between the last [`Self::take`] and this call. `from` leads to its master, which is `master`.
    pub(super) async fn has_by_now(&self, key: &[u8], master: usize, from: &Pipeline) -> Result<bool> {
        let info = from.call("INFO", b"replication", &[]).await.map_err(Fault::into_error)?;
        let mut offsets = vec![0; master];
        offsets.push(offset_in(info.as_str().unwrap_or_default())?);
        self.reach(&offsets).await.map(|()| self.has(key))
    }

    /// The keys that have changed since the last call.
    pub(super) fn take(&self) -> Vec<Vec<u8>> {
        let mut heard = lock(&self.heard);
        heard.bytes = 0;
        std::mem::take(&mut heard.keys).into_iter().collect()
    }

    /// Has `keys` copied again.
    pub(super) fn put_back(&self, keys: impl IntoIterator<Item = Vec<u8>>) {
        lock(&self.heard).keys.extend(keys);
    }

    pub(super) fn has(&self, key: &[u8]) -> bool {
        lock(&self.heard).keys.contains(key)
    }

    /// Grows whenever a client has written a matching key, other than by deleting.
    pub(super) fn writes(&self) -> u64 {
        lock(&self.heard).writes
    }
}

/// Asks for a stream without a snapshot, and returns where each command has its keys.
async fn prepare(connection: &mut Connection) -> Result<HashMap<Vec<u8>, Keys>> {
    let listed = ask(connection, &["COMMAND"]).await?;
    ask(connection, &["REPLCONF", "capa", "eof"]).await?;
    // Before Redis 7, this is refused, and a whole snapshot comes.
    connection.call(&["REPLCONF", "rdb-filter-only", ""]).await?;
    Ok(listed.as_array().unwrap_or_default().iter().filter_map(keys_of).collect())
}

/// Reads one entry of `COMMAND`. `None` if the command may change keys that it does not name.
fn keys_of(entry: &Reply) -> Option<(Vec<u8>, Keys)> {
    let [name, _, flags, first, last, step, ..] = entry.as_array()? else { return None };
    let name = name.as_str()?.to_ascii_lowercase();
    let is_movable = flags.as_array()?.iter().any(|flag| flag.as_str() == Some("movablekeys"));
    let keys = match (&name[..], first.as_int()?, step.as_int()?) {
        ("eval" | "evalsha" | "fcall", ..) => return None,
        _ if is_movable || name == "xgroup" => Keys::Anywhere,
        (_, first @ 1.., step @ 1..) => Keys::At { first, last: last.as_int()?, step },
        _ => return None,
    };
    Some((name.into(), keys))
}

impl Reader {
    async fn run(&self, mut socket: impl AsyncRead + AsyncWrite + Unpin) -> Result<std::convert::Infallible> {
        let (mut stream, mut inbox, mut ticks) = (ReplicationStream::default(), Vec::new(), interval(ACK_EVERY));
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut heard_at = Instant::now();
        send(&mut socket, &["PSYNC", "?", "-1"]).await?;
        loop {
            inbox.reserve(64 << 10);
            tokio::select! {
                count = socket.read_buf(&mut inbox) => {
                    ensure!(count? > 0, "it has ended its replication stream");
                    heard_at = Instant::now();
                    let used = self.read(&mut stream, &inbox)?;
                    inbox.drain(..used);
                }
                _ = ticks.tick() => {
                    ensure!(heard_at.elapsed() < SILENCE_LIMIT, "its replication stream is silent");
                    // With any later offset, the source's `WAIT` would count the import as a copy.
                    if stream.position().is_some() {
                        send(&mut socket, &["REPLCONF", "ACK", "0"]).await?;
                    }
                }
            }
        }
    }

    fn read(&self, stream: &mut ReplicationStream, input: &[u8]) -> Result<usize> {
        let (mut heard, mut outcome) = (lock(&self.heard), Ok(()));
        let used = stream.read(input, |command| {
            if outcome.is_ok() {
                outcome = self.note(&mut heard, command);
            }
        })?;
        outcome?;
        ensure!(heard.bytes < MOST_BYTES, "its keys change faster than they are copied");
        heard.positions[self.master] = stream.position().map(|(id, offset)| (id.to_owned(), offset));
        Ok(used)
    }

    /// A key counts as changed in every database, since `MOVE` and `COPY` cross them.
    fn note(&self, heard: &mut Heard, command: Args) -> Result<()> {
        let name = command[0].to_ascii_lowercase();
        let is_among = |names: &[&str]| names.iter().any(|it| it.as_bytes() == name);
        if is_among(&WITHOUT_KEYS) {
            return Ok(());
        }
        let unknown = || format!("it has run {}, which may change any key", name.escape_ascii());
        let (first, last, step) = match *self.commands.get(&name).with_context(unknown)? {
            Keys::At { first, last, step } => (first, last, step),
            Keys::Anywhere => (1, -1, 1),
        };
        let end = if last < 0 { (command.len() + 1).saturating_add_signed(last) } else { last.unsigned_abs() + 1 };
        for key in command.iter().take(end).skip(first).step_by(step) {
            let mut work = Work::UNLIMITED;
            if matches_glob(&self.pattern, key, &mut work).unwrap_or(true) {
                heard.writes += u64::from(!is_among(&UNPROMPTED));
                if !heard.keys.contains(key) {
                    heard.bytes += BYTES_A_KEY + key.len();
                    heard.keys.insert(key.into());
                }
            }
        }
        Ok(())
    }
}

async fn send(socket: &mut (impl AsyncWrite + Unpin), command: &[&str]) -> Result<()> {
    let mut encoded = Vec::new();
    encode_request(&mut encoded, command);
    socket.write_all(&encoded).await?;
    Ok(socket.flush().await?)
}
