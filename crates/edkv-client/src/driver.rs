//! The client's I/O: one task for each connection, and a driver task that spawns those and runs the router's timers.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use edkv_secure::names;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use crate::connection::read_more;
use crate::router::{BATCH_BYTES, Dial, RETRY, Router};
use crate::{Connection, Credentials, seeds};

/// The kernel resends a lost SYN only after a second, and then backs off. A new dial finds a healed network sooner.
/// The limit leaves out TLS and `AUTH`, because a busy machine would be just as slow with them on a new dial.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The most seeds that are queried at once in a fallback. `SEED_TIMEOUT` bounds each query, with its name lookup.
const SEEDS_AT_ONCE: usize = 3;
const SEED_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) fn spawn(router: Arc<Mutex<Router>>, seeds: Vec<String>, credentials: Credentials) {
    tokio::spawn(Driver(router).run(seeds, credentials));
}

/// The driver task. Dropping it fails all the router's calls, so that no caller waits on a runtime that has shut down.
struct Driver(Arc<Mutex<Router>>);

impl Drop for Driver {
    fn drop(&mut self) {
        self.0.lock().shut_down();
        // An unanswered write may land until its deadline, and the runtime's timers have gone.
        if self.0.lock().report_given_up(Instant::now()) {
            let router = self.0.clone();
            let report_the_rest = move || {
                while router.lock().report_given_up(Instant::now()) {
                    thread::sleep(RETRY);
                }
            };
            if thread::Builder::new().spawn(report_the_rest.clone()).is_err() {
                report_the_rest();
            }
        }
    }
}

impl Driver {
    async fn run(self, seeds: Vec<String>, credentials: Credentials) {
        let wakeup = self.0.lock().wakeup();
        let (mut links, mut maps) = (JoinSet::new(), JoinSet::new());
        let mut next_seeds = seeds.iter().cycle().skip(fastrand::usize(..seeds.len()));
        let (mut tick, mut retries) = (pin!(sleep(Duration::ZERO)), interval(RETRY));
        retries.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while !self.0.lock().is_finished() {
            let (dials, needs_seeds, next_tick, fast_retry) = {
                let mut router = self.0.lock();
                (router.take_dials(), router.take_need_for_seeds(), router.next_tick(), router.wants_fast_retry())
            };
            for dial in dials {
                links.spawn(run_link(self.0.clone(), dial));
            }
            if needs_seeds {
                let id = self.0.lock().map().cluster.id();
                for seed in next_seeds.by_ref().take(SEEDS_AT_ONCE.min(seeds.len())) {
                    maps.spawn(seeds::ask(seed.clone(), id, credentials.clone(), SEED_TIMEOUT));
                }
            }
            if let Some(at) = next_tick.map(Into::into).filter(|&at| at != tick.deadline()) {
                tick.as_mut().reset(at);
            }
            tokio::select! {
                () = wakeup.notified() => {}
                () = &mut tick, if next_tick.is_some() => self.0.lock().tick(Instant::now()),
                _ = retries.tick(), if fast_retry => self.0.lock().retry(Instant::now()),
                Some(asked) = maps.join_next() => if let Ok(Ok(map)) = asked {
                    self.0.lock().learn_from_seed(&map, Instant::now());
                },
                Some(ended) = links.join_next() => if ended.is_err() { return },
            }
        }
    }
}

async fn run_link(router: Arc<Mutex<Router>>, dial: Dial) {
    if let Err(error) = exchange(&router, &dial).await {
        router.lock().close(dial.link, &error.to_string(), Instant::now());
    }
}

/// Sends requests and reads replies until the connection fails or the router closes the link.
async fn exchange(router: &Mutex<Router>, dial: &Dial) -> io::Result<()> {
    let tcp = within(DIAL_TIMEOUT, names::connect(&dial.route)).await?;
    let mut connection = within(dial.time_limit, Connection::open_over(&dial.address, tcp, &dial.credentials)).await?;
    // Closing must discard unsent bytes: once a write is reported as unknown, the kernel must stop trying to deliver
    // it.
    connection.stream.socket().set_zero_linger()?;
    // No call is sent before this reply arrives, so a paused node, whose kernel still accepts connections, receives no
    // write.
    let greeting = within(dial.time_limit, connection.greet()).await?;
    router.lock().identify(dial.link, greeting).map_err(io::Error::other)?;
    router.lock().greeted(dial.link, Instant::now());

    let (mut reader, mut writer) = tokio::io::split(connection.stream);
    let (mut inbox, mut outbox, mut written) = (Vec::new(), Vec::new(), 0);
    loop {
        let room = outbox.is_empty().then_some(&mut outbox);
        if !router.lock().take_requests(dial.link, room, Instant::now()) {
            return Ok(());
        }
        // Keep reading while a write is blocked: the node may be waiting for buffer space for its replies.
        tokio::select! {
            sent = write_rest(&mut writer, &outbox, &mut written), if !outbox.is_empty() => {
                sent?;
                written = 0;
                outbox.clear();
                outbox.shrink_to(2 * BATCH_BYTES);
            }
            read = read_more(&mut reader, &mut inbox) => {
                read?;
                let used = router.lock().receive(dial.link, &inbox, Instant::now()).map_err(io::Error::other)?;
                inbox.drain(..used);
                if inbox.is_empty() {
                    inbox.shrink_to(BATCH_BYTES);
                }
            }
            () = dial.wakeup.notified() => {}
        }
    }
}

/// Sends `bytes[written..]`. Cancel-safe: `written` records the progress.
async fn write_rest(writer: &mut (impl AsyncWriteExt + Unpin), bytes: &[u8], written: &mut usize) -> io::Result<()> {
    while *written < bytes.len() {
        *written += writer.write(&bytes[*written..]).await?;
    }
    writer.flush().await
}

pub(crate) async fn within<T>(time_limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let late = |_| io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {time_limit:?}"));
    timeout(time_limit, work).await.map_err(late)?
}
