//! Turns `host:port` into a connection, however slow the name servers are.
//!
//! With one name server down, a lookup takes longer than a handshake may. So a lookup runs on a thread of its own, which
//! outlives the attempt that began it, and later attempts use its answer. Nothing waits for that thread at exit. A failed
//! lookup keeps the last good answer. A node uses that at any age, since its handshake checks who is at an address. A
//! client uses it only while it is recent.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// How long a caller waits for a fresh answer, if there is an earlier one.
const FRESH_WAIT: Duration = Duration::from_millis(100);
/// How long one of a name's addresses is tried alone, before the next is tried too.
const HEAD_START: Duration = Duration::from_millis(150);
/// How long a client may use an answer, while no newer one can be had.
const RECENT: Duration = Duration::from_secs(30);
/// Beyond this many, the names that are not being looked up are forgotten. Several times the largest cluster's.
const MAX_NAMES: usize = 8192;

static NAMES: Names = Names::new(|address| address.to_socket_addrs().map(Iterator::collect));

struct Names {
    known: Mutex<BTreeMap<String, watch::Sender<Name>>>,
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
}

#[derive(Default)]
struct Name {
    /// The last good answer, or else the last failure. `None` until the first lookup ends.
    answer: Option<Result<Vec<SocketAddr>, String>>,
    /// When the last good answer came.
    found_at: Option<Instant>,
    /// A name has one lookup at a time.
    is_pending: bool,
}

/// The socket addresses of `address`. Only the first lookup of a name is waited for to its end.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    NAMES.resolve(address, Duration::MAX).await
}

/// Like [`resolve`], but an earlier answer serves only if it is recent, and an earlier failure never does.
pub async fn resolve_recent(address: &str) -> io::Result<Vec<SocketAddr>> {
    NAMES.resolve(address, RECENT).await
}

/// Connects a client to `address`, a `host:port`.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    connect_to_any(resolve_recent(address).await?).await
}

/// For tests: `address` has just been found at `found`, and its next lookup never ends.
#[cfg(feature = "test-hooks")]
pub fn pretend_lookups_hang(address: &str, found: SocketAddr) {
    let hung = Name { answer: Some(Ok(vec![found])), found_at: Some(Instant::now()), is_pending: true };
    NAMES.known.lock().insert(address.to_owned(), watch::Sender::new(hung));
}

/// Connects to whichever of `addresses` accepts first. An earlier one has a head start, unless it fails.
pub async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut failure = io::Error::other("the name has no address");
    loop {
        attempts.extend(untried.next().map(TcpStream::connect));
        tokio::select! {
            ended = attempts.join_next() => match ended {
                Some(outcome) => match outcome? {
                    Ok(tcp) => return Ok(tcp),
                    Err(error) => failure = error,
                },
                None => return Err(failure),
            },
            () = sleep(HEAD_START), if untried.len() > 0 => {}
        }
    }
}

impl Names {
    const fn new(look_up: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self { known: Mutex::new(BTreeMap::new()), look_up }
    }

    async fn resolve(&self, address: &str, max_age: Duration) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let mut name = self.refresh(address, max_age)?;
        drop(timeout(FRESH_WAIT, name.wait_for(|name| !name.is_pending)).await);
        let answer = name.wait_for(|name| name.answer.is_some()).await.map_err(io::Error::other)?.answer.clone();
        answer.expect("it was waited for").map_err(io::Error::other)
    }

    /// Begins a lookup of `address`, unless one is under way, and forgets an answer that is older than `max_age`. If
    /// there is such a limit, an earlier failure is forgotten too.
    fn refresh(&self, address: &str, max_age: Duration) -> io::Result<watch::Receiver<Name>> {
        let mut known = self.known.lock();
        if known.len() > MAX_NAMES {
            known.retain(|_, name| name.borrow().is_pending);
        }
        let name = known.entry(address.to_owned()).or_default();
        name.send_modify(|name| {
            let is_old_failure = max_age < Duration::MAX && matches!(name.answer, Some(Err(_)));
            if is_old_failure || name.found_at.take_if(|found_at| found_at.elapsed() > max_age).is_some() {
                name.answer = None;
            }
        });
        if !name.borrow().is_pending {
            name.send_modify(|name| name.is_pending = true);
            let (address, look_up, ours) = (address.to_owned(), self.look_up, name.clone());
            let look_up = move || {
                let found = look_up(&address).map_err(|error| error.to_string());
                ours.send_modify(|name| {
                    if found.is_ok() || !matches!(name.answer, Some(Ok(_))) {
                        name.found_at = found.is_ok().then(Instant::now);
                        name.answer = Some(found);
                    }
                    name.is_pending = false;
                });
            };
            let spawned = std::thread::Builder::new().name("lookup".into()).spawn(look_up);
            spawned.inspect_err(|_| name.send_modify(|name| name.is_pending = false))?;
        }
        Ok(name.subscribe())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::SeqCst};

    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    fn at(port: u16) -> Vec<SocketAddr> {
        vec![SocketAddr::from(([127, 0, 0, 1], port))]
    }

    /// The second lookup never ends, so the runtime could not be dropped if it waited for lookups.
    #[tokio::test]
    async fn a_lookup_outlives_its_attempt_and_later_attempts_do_not_wait_for_the_next() {
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        static ALLOWED: AtomicU16 = AtomicU16::new(0);
        let names = Names::new(|_| {
            let number = LOOKUPS.fetch_add(1, SeqCst) + 1;
            while number > ALLOWED.load(SeqCst) {
                std::thread::sleep(Duration::from_millis(10));
            }
            Ok(at(number))
        });
        for _ in 0..3 {
            assert!(timeout(Duration::from_millis(1), names.resolve("a0:1", Duration::MAX)).await.is_err());
        }
        ALLOWED.store(1, SeqCst);
        for _ in 0..3 {
            assert_eq!(timeout(PATIENCE, names.resolve("a0:1", Duration::MAX)).await.unwrap().unwrap(), at(1));
        }
    }

    #[tokio::test]
    async fn a_failed_lookup_keeps_the_last_good_answer_until_there_is_a_new_one() {
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        let names = Names::new(|_| match LOOKUPS.fetch_add(1, SeqCst) {
            0 => Ok(at(1)),
            1..5 => Err(io::ErrorKind::TimedOut.into()),
            _ => Ok(at(2)),
        });
        let attempts = async { while names.resolve("a0:1", Duration::MAX).await.unwrap() != at(2) {} };
        timeout(PATIENCE, attempts).await.unwrap();
    }

    #[tokio::test]
    async fn an_answer_that_is_too_old_does_not_serve() {
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        let names = Names::new(|_| match LOOKUPS.fetch_add(1, SeqCst) {
            0 => Ok(at(1)),
            _ => Err(io::ErrorKind::NotFound.into()),
        });
        assert_eq!(names.resolve("a0:1", Duration::MAX).await.unwrap(), at(1));
        sleep(Duration::from_millis(2)).await;
        assert!(names.resolve("a0:1", Duration::from_millis(1)).await.is_err());
    }

    /// `Client::connect` asks only once.
    #[tokio::test]
    async fn a_client_is_not_given_an_earlier_failure_while_a_lookup_is_under_way() {
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        let names = Names::new(|_| match LOOKUPS.fetch_add(1, SeqCst) {
            0 => Err(io::ErrorKind::NotFound.into()),
            _ => {
                std::thread::sleep(3 * FRESH_WAIT);
                Ok(at(1))
            }
        });
        assert!(names.resolve("a0:1", RECENT).await.is_err());
        assert_eq!(names.resolve("a0:1", RECENT).await.unwrap(), at(1));
    }

    #[tokio::test]
    async fn a_silent_address_does_not_hide_the_next() {
        // A listener whose backlog is full ignores further calls.
        let silent = TcpSocket::new_v4().unwrap();
        silent.bind(at(0)[0]).unwrap();
        let (silent, live) = (silent.listen(0).unwrap(), TcpListener::bind(at(0)[0]).await.unwrap());
        let addresses = [&silent, &live].map(|listener| listener.local_addr().unwrap());
        let _filling = TcpStream::connect(addresses[0]).await.unwrap();
        timeout(PATIENCE, connect_to_any(addresses.to_vec())).await.unwrap().unwrap();
    }
}
