//! The relay's sockets and timers: how a standby's node keeps asking its source. [`edkv_core::standby::relay`] decides what is
//! asked, and what becomes of the replies.
//!
//! A node has one *lane* to each node of the source that leads a shard which it holds too. A lane is one connection with one
//! request at a time, for all of those shards. One more connection fetches the map of leaders, and the users and settings.
//!
//! While clients of the source wait for acks, a lane that has caught up sends requests without waiting for replies.
//! A lane's acks have a connection of their own, on which none waits for an earlier reply.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::OnceLock;
use std::time::Duration;

use edkv_client::Connection;
use edkv_cluster::regions::SourceCluster;
use edkv_core::framing;
use edkv_core::standby::relay::{Reply, Request, Taken, Wish};
use edkv_wire::resp;
use edkv_wire::standby::Role;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::clock;
use crate::net::security::Security;
use crate::observe::clients::Clients;
use crate::state::LocalHost;
use crate::threads::{EventLoop, Slice};

/// The shortest time between a lane's requests. Each costs a lock of each of its shards, on both sides.
const ROUND: Duration = Duration::from_millis(20);
/// The same while the source wants acks, and for how long after it last did. A sync waits this long, and not for a round trip.
const HURRIED_ROUND: Duration = Duration::from_millis(8);
const HURRY_FOR: Duration = Duration::from_secs(1);
/// How many requests such a lane may have open.
const MOST_AHEAD: usize = 6;
/// How often the map and the rules are fetched, and the shortest time between two fetches while something is wrong.
const MAP_EVERY: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// The pause after a refusal, so that a wrong password does not lock the source's own operators out.
const REFUSED_PAUSE: Duration = Duration::from_secs(1);
/// The limit on dialling, and on a small request.
const BRIEF: Duration = Duration::from_secs(2);
/// The limit on a request for entries, whose reply may have 25 MiB. The map shows a change of leader much sooner.
const LONG: Duration = Duration::from_secs(30);
/// How often a lane looks at the barriers that its acks wait for.
const ACK_POLL: Duration = Duration::from_millis(1);
/// The reply to an ack is read this late, when reading it takes no time.
const ACK_REPLY_AFTER: Duration = Duration::from_secs(1);
/// How long a node may be unable to use any node of the source before its status says so.
const REPORT_AFTER: Duration = Duration::from_secs(1);

/// The thread on which a node asks its source, or answers its standby. Most nodes never need it.
pub(crate) fn thread() -> io::Result<&'static EventLoop> {
    static THREAD: OnceLock<io::Result<EventLoop>> = OnceLock::new();
    THREAD.get_or_init(|| EventLoop::start("relay".into(), Slice::BACKGROUND)).as_ref().map_err(|it| it.kind().into())
}

/// Runs a relay while the placement names a source.
pub(crate) async fn relay_for_ever(host: LocalHost, security: &'static Security) {
    let mut placements = host.cluster.placements();
    while let Ok(Some(link)) = placements
        .wait_for(|it| it.settings.regions.source.is_some())
        .await
        .map(|it| it.settings.regions.source.as_ref().map(|source| (source.link, source.is_left)))
    {
        let Ok(thread) = thread().inspect_err(|error| tracing::error!("cannot start the relay: {error}")) else {
            return;
        };
        let is_over = async {
            let is_same = |source: &SourceCluster| (source.link, source.is_left) == link;
            _ = placements.wait_for(|it| !it.settings.regions.source.as_ref().is_some_and(is_same)).await;
        };
        tokio::select! { () = thread.run(move || Relay::new(host, security).run()) => {}, () = is_over => {} }
        *host.cluster.source_problem.lock() = None;
    }
}

/// Closes every client's connection when the node stops showing the id that they have taken, so that they look for a node
/// that shows it. In a switchover the writes that wait will survive, so their replies leave first.
pub(crate) async fn dismiss_clients_for_ever(host: LocalHost, clients: &'static Clients) {
    let (mut placements, mut shown) = (host.cluster.placements(), host.cluster.desk.ids());
    loop {
        let (ids, due) = (host.cluster.desk.ids(), placements.borrow_and_update().ids_for_clients());
        if shown.last().is_some_and(|taken| !ids.contains(taken)) {
            let has_ended = Role::under(host.cluster.placement().settings.role) == Role::Ended;
            clients.all().iter().for_each(|client| if has_ended { client.retire() } else { client.kill() });
        }
        *host.cluster.id_for_clients.lock() = ids.last().copied();
        shown = ids;
        if shown == due { _ = placements.changed().await } else { sleep(ROUND).await }
    }
}

/// Whether this node could follow the cluster at `address`. Nothing is asked that needs a link.
pub(crate) async fn probe(security: &Security, address: &str) -> Result<(), String> {
    let mut failure = String::new();
    for attempt in 0..security.logins.admin_passwords().len().max(1) {
        let call = async { checked(dial(security, address, attempt).await?.call(&["ED.TAIL", "PING"]).await?) };
        match timeout(BRIEF, call).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(_) => return Ok(()),
            Err(error) => failure = error.to_string(),
        }
    }
    Err(failure)
}

/// During a rotation the node has several admin passwords, and each `attempt` uses the next.
async fn dial(security: &Security, address: &str, attempt: usize) -> io::Result<Connection> {
    let read = |file: PathBuf| {
        std::fs::read_to_string(&file).map_err(|why| io::Error::other(format!("{}: {why}", file.display())))
    };
    let file = security.source_routes.clone();
    let routes = tokio::task::spawn_blocking(move || file.map(read).transpose()).await??.unwrap_or_default();
    let route = routes.lines().find_map(|line| {
        match Vec::from_iter(line.trim_start_matches('\u{feff}').split_whitespace())[..] {
            [advertised, route] if advertised == address => Some(route),
            _ => None,
        }
    });
    timeout(BRIEF, Connection::open_by(address, route.unwrap_or(address), &security.for_source(attempt))).await?
}

fn checked(reply: resp::Reply) -> io::Result<resp::Reply> {
    match reply {
        resp::Reply::Error(error) if error.to_string().starts_with("NO") => {
            Err(io::Error::new(io::ErrorKind::PermissionDenied, error))
        }
        resp::Reply::Error(error) => Err(io::Error::other(error)),
        reply => Ok(reply),
    }
}

struct Relay {
    host: LocalHost,
    security: &'static Security,
    /// For each node of the source, the shards to ask it for.
    map: RefCell<BTreeMap<String, Rc<[u32]>>>,
    /// Notified when the map may be wrong.
    doubt: Notify,
    refused_logins: Cell<usize>,
}

/// The shards of one lane that owe an ack.
#[derive(Default)]
struct Owing {
    shards: RefCell<BTreeSet<u32>>,
    news: Notify,
}

/// A connection for acks, and when those were sent whose replies are unread. [`ACK_POLL`] and [`ACK_REPLY_AFTER`] bound them.
type AckLine = (Connection, VecDeque<Instant>);

impl Relay {
    fn new(host: LocalHost, security: &'static Security) -> Rc<Self> {
        Rc::new(Self { host, security, map: RefCell::default(), doubt: Notify::new(), refused_logins: Cell::new(0) })
    }

    /// Keeps the map fresh, and a lane for each node in it. After any trouble it turns to another node, since the last may be
    /// cut off from its cluster.
    async fn run(self: Rc<Self>) {
        let (mut lanes, mut connection, mut known) = (BTreeMap::<String, JoinSet<()>>::new(), None, None);
        let (mut turn, mut worked_at) = (fastrand::usize(..1 << 16), Instant::now());
        while let Some(address) = self.address(turn) {
            let outcome = self.survey(&address, &mut connection, &mut known).await;
            lanes.retain(|address, _| self.map.borrow().get(address).is_some_and(|shards| !shards.is_empty()));
            for (address, _) in self.map.borrow().iter().filter(|(_, shards)| !shards.is_empty()) {
                lanes.entry(address.clone()).or_insert_with(|| {
                    let mut lane = JoinSet::new();
                    lane.spawn_local(self.clone().run_lane(address.clone()));
                    lane
                });
            }
            worked_at = if outcome.is_ok() { Instant::now() } else { worked_at };
            self.report(&address, outcome.as_ref().err().filter(|_| worked_at.elapsed() >= REPORT_AFTER));
            sleep(outcome.as_ref().map_or_else(pause_after, |_| RETRY_AFTER)).await;
            if !outcome.is_ok_and(|is_done| is_done) || timeout(MAP_EVERY, self.doubt.notified()).await.is_ok() {
                (turn, connection) = (turn + 1, None);
            }
        }
    }

    fn address(&self, turn: usize) -> Option<String> {
        let (placement, map) = (self.host.cluster.placement(), self.map.borrow());
        let SourceCluster { seeds, addresses, .. } = placement.settings.regions.source.as_ref()?;
        let all = Vec::from_iter(seeds.iter().chain(addresses).chain(map.keys()));
        all.get(turn % all.len().max(1)).copied().cloned()
    }

    fn report(&self, address: &str, error: Option<&io::Error>) {
        let is_followed = self.host.cluster.placement().settings.regions.followed().is_some();
        let problem =
            error.filter(|_| is_followed).map(|why| format!("the source at {address} cannot be followed: {why}"));
        let known = std::mem::replace(&mut *self.host.cluster.source_problem.lock(), problem.clone());
        match (known, problem) {
            (None, Some(problem)) => tracing::warn!("{}", problem.escape_debug()),
            (Some(_), None) => tracing::info!("the source answers again"),
            _ => {}
        }
    }

    /// Fetches the map, and on the meta group's leader the rules that follow the stamp `known`. Returns whether all is done.
    async fn survey(
        &self,
        address: &str,
        connection: &mut Option<Connection>,
        known: &mut Option<(u32, u64)>,
    ) -> io::Result<bool> {
        let (placement, me) = (self.host.cluster.placement(), self.host.cluster.me.number);
        if let Some(request) =
            Request::new(&placement, Wish::Map).filter(|_| placement.settings.regions.followed().is_some())
        {
            match self.exchange(address, connection, &request).await? {
                Reply::Map(map) => {
                    let is_held = |&shard: &u32| placement.has_group(shard) && placement.group(shard).is_held_by(me);
                    let held = |shards: Vec<u32>| shards.into_iter().filter(is_held).collect();
                    self.map.replace(map.into_iter().map(|(address, shards)| (address, held(shards))).collect());
                }
                other => return self.take(&request, clock::now().time, other).map(|taken| taken == Taken::Done),
            }
        }
        let Some(request) = Request::for_cluster(&self.host, *known) else { return Ok(true) };
        let reply = self.exchange(address, connection, &request).await?;
        let stamp = if let Reply::Rules(Some(rules)) = &reply { Some(rules.stamp) } else { *known };
        let is_done = self.take(&request, clock::now().time, reply)? == Taken::Done;
        *known = if is_done { stamp } else { *known };
        Ok(is_done)
    }

    async fn run_lane(self: Rc<Self>, address: String) {
        let owing = Owing::default();
        tokio::join!(self.fetch_for_ever(&address, &owing), self.ack_for_ever(&address, &owing));
    }

    async fn fetch_for_ever(&self, address: &str, owing: &Owing) {
        loop {
            let Err(error) = self.fetch(address, owing).await;
            self.doubt.notify_one();
            sleep(pause_after(&error)).await;
        }
    }

    /// Runs the lane for as long as one connection lasts.
    async fn fetch(&self, address: &str, owing: &Owing) -> io::Result<Infallible> {
        let (mut connection, mut open) = (None::<Connection>, VecDeque::<(Request, ed_raft::Time, Instant)>::new());
        let (mut asked_at, mut hurried_until, mut is_current) = (Instant::now() - ROUND, Instant::now(), false);
        loop {
            let is_hurried = is_current && Instant::now() < hurried_until;
            let may_ask = open.len() < if is_hurried { MOST_AHEAD } else { 1 };
            let next_at = asked_at + if is_hurried { HURRIED_ROUND } else { ROUND };
            let receive = async {
                let Some((connection, &(_, _, sent_at))) = connection.as_mut().zip(open.front()) else {
                    return pending().await;
                };
                // Reading one reply can be cancelled.
                self.doubting_if_slow(sent_at, timeout_at(sent_at + LONG, connection.pipeline(&[], 1))).await
            };
            let replies = tokio::select! {
                replies = receive => Some(replies??),
                () = sleep_until(next_at), if may_ask => None,
            };
            if let Some(reply) = replies.and_then(|mut replies| replies.pop()) {
                let (request, since, _) = open.pop_front().expect("it has been answered");
                let reply =
                    self.noting_refusals(self.refused_logins.get(), checked(reply).and_then(|it| decode(&it)))?;
                if let Reply::Entries(_, rounds) = &reply
                    && !rounds.is_empty()
                {
                    owing.shards.borrow_mut().extend(rounds.iter().map(|&(shard, _)| shard));
                    owing.news.notify_one();
                    hurried_until = Instant::now() + HURRY_FOR;
                }
                let taken = self.take(&request, since, reply)?;
                is_current = taken == Taken::Done;
                if taken == Taken::Elsewhere {
                    self.doubt.notify_one();
                }
                continue;
            }
            let (since, shards) = (clock::now().time, self.map.borrow().get(address).cloned().unwrap_or_default());
            asked_at = Instant::now();
            let Some(request) = Request::for_shards(&self.host, &shards) else { continue };
            let request = if open.is_empty() { request } else { request.ahead() };
            let (connection, attempt) = (&mut connection, self.refused_logins.get());
            let send = async {
                let connection = match connection {
                    Some(connection) => connection,
                    None => {
                        connection.insert(self.noting_refusals(attempt, dial(self.security, address, attempt).await)?)
                    }
                };
                timeout(LONG, connection.pipeline(&encode(&request), 0)).await?
            };
            self.doubting_if_slow(asked_at, send).await?;
            open.push_back((request, since, Instant::now()));
        }
    }

    /// An ack that is lost costs a round, which the source repeats.
    async fn ack_for_ever(&self, address: &str, owing: &Owing) {
        let mut line = None;
        loop {
            if owing.shards.borrow().is_empty() {
                owing.news.notified().await;
                continue;
            }
            sleep(ACK_POLL).await;
            let Some(request) = Request::for_acks(&self.host, &mut owing.shards.borrow_mut()) else { continue };
            line = timeout(BRIEF, self.send_acks(address, line.take(), &request)).await.ok().and_then(Result::ok);
        }
    }

    async fn send_acks(&self, address: &str, line: Option<AckLine>, request: &Request) -> io::Result<AckLine> {
        let (mut connection, mut sent_at) = match line {
            Some(line) => line,
            None => (dial(self.security, address, self.refused_logins.get()).await?, VecDeque::new()),
        };
        let due = std::iter::from_fn(|| sent_at.pop_front_if(|at| at.elapsed() >= ACK_REPLY_AFTER)).count();
        sent_at.push_back(Instant::now());
        match connection.pipeline(&encode(request), due).await?.pop() {
            Some(resp::Reply::Error(error)) => Err(io::Error::other(error)),
            _ => Ok((connection, sent_at)),
        }
    }

    /// A node that is cut off may also be the one that the map comes from.
    async fn doubting_if_slow<T>(&self, since: Instant, work: impl Future<Output = T>) -> T {
        let doubting = async {
            sleep_until(since + MAP_EVERY).await;
            loop {
                self.doubt.notify_one();
                sleep(MAP_EVERY).await;
            }
        };
        tokio::select! { outcome = work => outcome, never = doubting => never }
    }

    fn take(&self, request: &Request, asked_at: ed_raft::Time, reply: Reply) -> io::Result<Taken> {
        request.take_reply(&self.host, asked_at, reply).map_err(|why| io::Error::new(io::ErrorKind::Unsupported, why))
    }

    /// Leaves no connection behind if it fails.
    async fn exchange(&self, address: &str, kept: &mut Option<Connection>, request: &Request) -> io::Result<Reply> {
        let exchange = async {
            let mut connection = match kept.take() {
                Some(connection) => connection,
                None => dial(self.security, address, self.refused_logins.get()).await?,
            };
            let reply = timeout(BRIEF, connection.pipeline(&encode(request), 1)).await??.remove(0);
            let reply = decode(&checked(reply)?)?;
            *kept = Some(connection);
            Ok(reply)
        };
        self.noting_refusals(self.refused_logins.get(), exchange.await)
    }

    /// Goes on to the next password, if that of `attempt` has been refused.
    fn noting_refusals<T>(&self, attempt: usize, outcome: io::Result<T>) -> io::Result<T> {
        if outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied) {
            self.refused_logins.set(attempt + 1);
        }
        outcome
    }
}

fn encode(request: &Request) -> Vec<u8> {
    let (request, mut command) =
        (postcard::to_stdvec(request).expect("plain data can be written to memory"), Vec::new());
    resp::encode_request(&mut command, &[&b"ED.TAIL"[..], &request]);
    command
}

fn decode(reply: &resp::Reply) -> io::Result<Reply> {
    framing::decode(reply.as_bytes().unwrap_or_default()).map_err(|why| io::Error::other(format!("its reply {why}")))
}

fn pause_after(error: &io::Error) -> Duration {
    if error.kind() == io::ErrorKind::PermissionDenied { REFUSED_PAUSE } else { 2 * RETRY_AFTER }
}
