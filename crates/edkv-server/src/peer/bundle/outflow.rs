//! The dialler's end of a link: one connection, or a bundle once that is not enough.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_core::Frame;
use edkv_core::bundle::{Bundling, Exposure, Spreader, Window};
use edkv_secure::Stream;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::clock;
use crate::net::descriptors::StrandPermit;
use crate::net::tcp_window::{drains_its_path, window_of};
use crate::observe::metrics::Metrics;
use crate::peer::handshake::{CONTROL_THREAD, dial_once};
use crate::peer::lines::send;
use crate::peer::liveness::{self, encoded};
use crate::peer::preamble::HANDSHAKE_TIMEOUT;
use crate::state::{Cluster, Packets};

/// The pause after a further strand could not be opened. It doubles with each failure in a row, up to the second.
const REDIAL_AFTER: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(5));

/// How often a link that sends adds its packets to the peer's totals.
const COUNT_EVERY: Duration = Duration::from_millis(100);

/// A connection that one task both writes and reads. Unlike tokio's halves, each copy can reach the socket.
#[derive(Clone)]
pub(in crate::peer) struct SharedStream {
    stream: Rc<RefCell<Stream>>,
    /// What the peer's totals have of this connection.
    counted: Packets,
}

/// Sends a link's bytes.
pub(in crate::peer) struct Outflow {
    /// This node, the peer, and the dialling worker.
    ends: (&'static Cluster, NodeId, usize),
    metrics: &'static Metrics,
    first: SharedStream,
    exposure: Exposure,
    counted_at: Time,
    bundle: Option<Bundle>,
}

struct Bundle {
    number: u64,
    spreader: Spreader,
    /// The strands after the first, in the spreader's order.
    further: Vec<(SharedStream, StrandPermit)>,
    dialling: JoinSet<Option<(Stream, StrandPermit)>>,
    redial_after: Duration,
}

impl Outflow {
    pub(in crate::peer) fn new(
        ends: (&'static Cluster, NodeId, usize),
        metrics: &'static Metrics,
        first: SharedStream,
    ) -> Self {
        Self { ends, metrics, first, exposure: Exposure::default(), counted_at: Time::ZERO, bundle: None }
    }

    /// Call this between frames, before sending so many `bytes`. If the link should become a bundle, returns its number.
    /// Send [`Bundling::Begin`], and then [begin](Self::begin).
    pub(in crate::peer) fn review(&mut self, now: Time, bytes: usize) -> Option<u64> {
        if now - self.counted_at >= COUNT_EVERY {
            self.counted_at = now;
            let further = self.bundle.iter_mut().flat_map(|it| &mut it.further).map(|(stream, _)| stream);
            for stream in further.chain([&mut self.first]) {
                let packets = stream.take_packets();
                self.metrics.peer_retransmissions.inc_by(packets.resent);
                self.ends.0.packets.add(self.ends.1, packets);
            }
        }
        if self.bundle.is_some() || self.ends.2 == CONTROL_THREAD || !self.exposure.count(bytes) {
            return None;
        }
        let (stream, window) = (self.first.stream.borrow(), self.first.window().unwrap_or_default());
        let is_exposed = Exposure::is_exposed(&window, || drains_its_path(stream.socket()));
        (is_exposed && self.ends.0.versions().oldest >= Bundling::SINCE).then(|| fastrand::u64(..))
    }

    pub(in crate::peer) fn begin(&mut self, number: u64) {
        let mut spreader = Spreader::new(clock::now().time);
        if drains_its_path(self.first.stream.borrow().socket()) {
            spreader.keep_a_spare();
        }
        let (further, dialling) = (Vec::new(), JoinSet::new());
        self.bundle = Some(Bundle { number, spreader, further, dialling, redial_after: REDIAL_AFTER.0 });
    }

    /// Returns once all of `parts` is in a socket.
    pub(in crate::peer) async fn send(&mut self, parts: &mut [IoSlice<'_>]) -> io::Result<()> {
        let Some(bundle) = &mut self.bundle else { return self.first.send(parts).await };
        let mut bytes = Vec::with_capacity(parts.iter().map(|part| part.len()).sum());
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        bundle.spreader.push(clock::now().time, bytes.into());
        loop {
            self.spread().await?;
            let Some(bundle) = self.bundle.as_ref().filter(|it| it.spreader.has_waiting()) else { return Ok(()) };
            bundle.until_due().await;
        }
    }

    /// Waits for `event`, and meanwhile sends again whatever gets stuck.
    pub(in crate::peer) async fn tend_until(&mut self, event: impl Future<Output = ()>) -> io::Result<()> {
        let mut event = pin!(event);
        while let Some(bundle) = &self.bundle {
            tokio::select! {
                biased;
                () = &mut event => return Ok(()),
                () = bundle.until_due() => self.spread().await?,
            }
        }
        event.await;
        Ok(())
    }

    /// Writes what the strands have room for, and opens and closes strands.
    async fn spread(&mut self) -> io::Result<()> {
        let (Some(bundle), now) = (&mut self.bundle, clock::now().time) else { return Ok(()) };
        while let Some(dialled) = bundle.dialling.try_join_next() {
            let dialled = dialled?;
            bundle.redial_after = match dialled {
                Some(_) => REDIAL_AFTER.0,
                None => (bundle.redial_after * 2).min(REDIAL_AFTER.1),
            };
            if let Some((stream, permit)) = dialled.filter(|_| bundle.spreader.add_strand(now)) {
                bundle.further.push((stream.into(), permit));
                self.metrics.peer_strands_opened.inc();
            }
        }
        let strand = |place: usize| place.checked_sub(1).map_or(&self.first, |place| &bundle.further[place].0);
        // One strand is closed in each call. Any other that has failed will fail again in the next.
        let mut closed = bundle.spreader.idle_strand(now);
        let writes =
            bundle.spreader.plan(now, |place| strand(place).window().inspect_err(|_| closed = Some(place)).ok());
        for (place, segment) in writes {
            let sent = strand(place).send(&mut [IoSlice::new(&segment.header()), IoSlice::new(&segment.bytes)]).await;
            closed = sent.map_or(Some(place), |()| closed);
        }
        if let Some(place) = closed {
            bundle.further.remove(place.checked_sub(1).ok_or(io::ErrorKind::ConnectionReset)?);
            bundle.spreader.remove_strand(place);
        }
        for _ in bundle.dialling.len()..bundle.spreader.wanted(now) {
            bundle.dialling.spawn_local(dial_strand(self.ends, bundle.number, bundle.redial_after));
        }
        Ok(())
    }
}

impl Bundle {
    async fn until_due(&self) {
        let now = clock::now().time;
        match self.spreader.due(now) {
            Time::NEVER => std::future::pending().await,
            due => sleep(due - now).await,
        }
    }
}

async fn dial_strand(
    (cluster, peer, worker): (&Cluster, NodeId, usize),
    bundle: u64,
    pause_after_failure: Duration,
) -> Option<(Stream, StrandPermit)> {
    let dialling = async {
        let permit = StrandPermit::take()?;
        let (mut stream, _) = dial_once(cluster, peer, worker).await.ok()?;
        send(&mut stream, encoded(&Frame::Bundling(Bundling::Join(bundle)))).await.ok()?;
        stream.read_u8().await.ok()?;
        liveness::trust_only_answers(&stream);
        Some((stream, permit))
    };
    let dialled = timeout(HANDSHAKE_TIMEOUT, dialling).await.ok().flatten();
    if dialled.is_none() {
        sleep(pause_after_failure).await;
    }
    dialled
}

impl From<Stream> for SharedStream {
    fn from(stream: Stream) -> Self {
        Self { stream: Rc::new(RefCell::new(stream)), counted: Packets::default() }
    }
}

impl SharedStream {
    fn window(&self) -> io::Result<Window> {
        window_of(self.stream.borrow().socket())
    }

    /// The packets since the last call. The kernel's counts have 32 bits.
    fn take_packets(&mut self) -> Packets {
        let Ok(window) = self.window() else { return Packets::default() };
        let now = Packets { sent: window.transmissions, resent: window.retransmissions };
        let before = std::mem::replace(&mut self.counted, now);
        let since = |before: u64, now: u64| u64::from(now.wrapping_sub(before) as u32);
        Packets { sent: since(before.sent, now.sent), resent: since(before.resent, now.resent) }
    }

    async fn send(&self, parts: &mut [IoSlice<'_>]) -> io::Result<()> {
        send_all(&self.stream, parts).await
    }
}

impl AsyncRead for SharedStream {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.borrow_mut()).poll_read(cx, buffer)
    }
}

/// Writes all of `parts`, and flushes the TLS buffer.
pub(in crate::peer) async fn send_all(
    stream: &RefCell<impl AsyncWrite + Unpin>,
    mut parts: &mut [IoSlice<'_>],
) -> io::Result<()> {
    while !parts.is_empty() {
        match std::future::poll_fn(|cx| Pin::new(&mut *stream.borrow_mut()).poll_write_vectored(cx, parts)).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut parts, written),
        }
    }
    std::future::poll_fn(|cx| Pin::new(&mut *stream.borrow_mut()).poll_flush(cx)).await
}
