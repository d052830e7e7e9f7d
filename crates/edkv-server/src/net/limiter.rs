//! Bounds the connections that have not authenticated yet, in number and in time.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};

use super::origin::Origin;
use super::security::Port;

/// How long a connection may stay unauthenticated.
const TIMEOUT: Duration = Duration::from_secs(10);

/// At the limit, a client keeps its place for this long for each place that there is: about a second in all.
const GRACE_FOR_A_PLACE: Duration = Duration::from_millis(1);

/// At the limit, the host that has the most places loses one. Refusing the newest would let idle connections lock
/// everybody out.
///
/// The older half of a host's places are kept until they time out, and newcomers pass through the younger half. So a crowd
/// that is too slow for its grace still gets in, half of the places at a time.
///
/// On the client port, the connection that is to lose its place first gets a grace. Otherwise thousands of clients that
/// reconnect together would each be closed in mid-handshake, dial again, and so close the others. The other ports have no
/// such crowds, and a wait there could cost a lease or a health check.
///
/// The port waits for no grace in a *flood*, when connections are evicted and do not log in, since the kernel's backlog
/// would overflow.
pub(super) struct HandshakeLimiter {
    /// One permit for each connection, which it holds until it has authenticated or its descriptor is closed.
    room: Arc<Semaphore>,
    limit: usize,
    pending: Arc<Mutex<Pending>>,
    next_id: u64,
    grace: Duration,
}

#[derive(Default)]
struct Pending {
    /// No queue is empty, and each is in order of arrival.
    by_host: BTreeMap<Origin, VecDeque<Waiting>>,
    /// Evictions less logins, since every place was last free. At most the limit.
    unanswered_evictions: usize,
}

struct Waiting {
    id: u64,
    grace_ends: Instant,
    /// Dropping this tells the connection to close.
    _keep: oneshot::Sender<()>,
}

/// One connection's place among the unauthenticated ones.
pub(crate) struct Place {
    host: Origin,
    id: u64,
    pending: Arc<Mutex<Pending>>,
    evicted: oneshot::Receiver<()>,
    _permit: OwnedSemaphorePermit,
}

impl Pending {
    /// The connection to close next: the middle one of the host with the most places. Of several such hosts' it is the
    /// middle one again, so that the older connections stay even if each has a host of its own.
    fn victim(&self) -> Option<(Origin, &Waiting)> {
        let most = self.by_host.values().map(VecDeque::len).max()?;
        let greediest = self.by_host.iter().filter(|(_, queue)| queue.len() == most);
        let mut middles = Vec::from_iter(greediest.map(|(&host, queue)| (host, &queue[most / 2])));
        let middle = middles.len() / 2;
        Some(*middles.select_nth_unstable_by_key(middle, |(_, waiting)| waiting.id).1)
    }

    fn evict(&mut self, limit: usize) {
        let Some((host, &Waiting { id, .. })) = self.victim() else { return };
        self.remove(host, id);
        self.unanswered_evictions = limit.min(self.unanswered_evictions + 1);
    }

    fn remove(&mut self, host: Origin, id: u64) {
        let Some(queue) = self.by_host.get_mut(&host) else { return };
        if let Ok(position) = queue.binary_search_by_key(&id, |waiting| waiting.id) {
            queue.remove(position);
        }
        if queue.is_empty() {
            self.by_host.remove(&host);
        }
        if self.by_host.is_empty() {
            self.unanswered_evictions = 0;
        }
    }
}

impl HandshakeLimiter {
    pub(super) fn for_port(port: Port) -> Self {
        let limit = super::descriptors::max_handshakes();
        let has_crowds = matches!(port, Port::Client | Port::Replica);
        Self::new(limit, if has_crowds { GRACE_FOR_A_PLACE * limit as u32 } else { Duration::ZERO })
    }

    fn new(limit: usize, grace: Duration) -> Self {
        Self { room: Arc::new(Semaphore::new(limit)), limit, pending: Arc::default(), next_id: 0, grace }
    }

    /// Finds a place for a new connection.
    pub(super) async fn enter(&mut self, from: SocketAddr) -> Place {
        let (permit, (keep, evicted), host) = (self.make_room().await, oneshot::channel(), Origin::of(from));
        self.next_id += 1;
        let waiting = Waiting { id: self.next_id, grace_ends: Instant::now() + self.grace, _keep: keep };
        self.pending.lock().by_host.entry(host).or_default().push_back(waiting);
        Place { host, id: self.next_id, pending: self.pending.clone(), evicted, _permit: permit }
    }

    /// If no place comes free within a grace, evicts a connection, and waits until it has closed.
    async fn make_room(&self) -> OwnedSemaphorePermit {
        let free = async || self.room.clone().acquire_owned().await.expect("the semaphore is never closed");
        if self.room.available_permits() == 0
            && let Some(ends) = self.grace_to_await()
            && let Ok(permit) = timeout_at(ends, free()).await
        {
            return permit;
        }
        if self.room.available_permits() == 0 {
            self.pending.lock().evict(self.limit);
        }
        free().await
    }

    fn grace_to_await(&self) -> Option<Instant> {
        let pending = self.pending.lock();
        if pending.unanswered_evictions > self.limit / 4 {
            return None;
        }
        Some(pending.victim()?.1.grace_ends).filter(|&ends| ends > Instant::now())
    }
}

impl Place {
    /// Runs `handshake`, which owns the connection, until it finishes, times out or is evicted.
    pub(crate) async fn run<T>(mut self, handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let admitted = tokio::select! {
            biased;
            outcome = handshake => outcome,
            _ = tokio::time::timeout(TIMEOUT, &mut self.evicted) => Err(io::ErrorKind::TimedOut.into()),
        }?;
        let mut pending = self.pending.lock();
        pending.unanswered_evictions = pending.unanswered_evictions.saturating_sub(1);
        Ok(admitted)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.pending.lock().remove(self.host, self.id);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;
    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    const LIMIT: usize = 16;
    const GRACE: Duration = Duration::from_millis(100);

    /// A client of this host that waits to be accepted, with the means to dial again.
    struct Dial(u8, mpsc::UnboundedSender<Self>);

    /// Returns once each of `count` connections that never log in has had a place.
    async fn flood(limiter: &mut HandshakeLimiter, count: usize) -> JoinSet<io::Result<()>> {
        let mut strangers = JoinSet::new();
        for _ in 0..count {
            strangers.spawn(limiter.enter(([192, 0, 2, 1], 1).into()).await.run(std::future::pending()));
        }
        strangers
    }

    /// With a grace for each, these would take over a minute.
    #[tokio::test]
    async fn a_flood_of_idle_connections_does_not_hold_up_the_port() {
        let mut limiter = HandshakeLimiter::new(LIMIT, GRACE);
        assert!(tokio::time::timeout(Duration::from_secs(30), flood(&mut limiter, 10_000)).await.is_ok());
    }

    /// Each client needs longer than the grace, and dials again if it is closed.
    #[tokio::test]
    async fn a_crowd_of_slow_clients_logs_in_from_however_many_hosts() {
        const CROWD: usize = 4 * LIMIT;
        for hosts in [1, 5, CROWD] {
            let (mut limiter, (dial, mut backlog)) = (HandshakeLimiter::new(LIMIT, GRACE), mpsc::unbounded_channel());
            (0..CROWD).for_each(|number| drop(dial.send(Dial((number % hosts) as u8, dial.clone()))));
            drop(dial);
            let accepting = async {
                while let Some(Dial(host, dial)) = backlog.recv().await {
                    let place = limiter.enter(([192, 0, 2, host], 1).into()).await;
                    tokio::spawn(async move {
                        if place
                            .run(async {
                                sleep(3 * GRACE).await;
                                Ok(())
                            })
                            .await
                            .is_err()
                        {
                            sleep(GRACE / 10).await;
                            drop(dial.send(Dial(host, dial.clone())));
                        }
                    });
                }
            };
            assert!(tokio::time::timeout(Duration::from_secs(30), accepting).await.is_ok(), "from {hosts} hosts");
        }
    }

    #[tokio::test]
    async fn a_flood_does_not_evict_a_slow_caller_of_another_host() {
        for grace in [Duration::ZERO, GRACE] {
            let (mut limiter, (log_in, login)) = (HandshakeLimiter::new(LIMIT, grace), oneshot::channel());
            let place = limiter.enter(([192, 0, 2, 2], 1).into()).await;
            let client = tokio::spawn(place.run(async { login.await.map_err(io::Error::other) }));
            let _strangers = flood(&mut limiter, 4 * LIMIT).await;
            log_in.send(()).expect("the client keeps its place");
            client.await.unwrap().unwrap();
        }
    }
}
