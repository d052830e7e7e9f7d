//! Whether a connection works, which only its far end can say. A proxy's kernel acknowledges bytes that will never
//! arrive, and so does the kernel of a frozen node.
//!
//! The dialler begins with a [`Frame::Ping`], and never stays quiet for over a second. From that ping on, the listener
//! *answers* with the number of bytes that it has read, when [`Confirmations`] says. Part of a frame is enough, so a slow
//! or full link is answered like any other.
//!
//! Silence alone closes nothing, since the peer may be paused or short of processor, and closing would lose what is on
//! the way. The dialler opens a second connection to the same thread, and gives up the first only if the second is
//! answered and the first still is not. If the peer has rebooted meanwhile, the first can never be answered. It is given up at
//! once, since TCP may not try it again for many seconds.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_core::Frame;
use edkv_core::flow::Confirmations;
use edkv_secure::Stream;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{sleep, timeout};

use super::bundle::Inflow;
use super::handshake::dial;
use super::lines::send;
use crate::clock;
use crate::net::buffer::ReadBuffer;
use crate::state::Cluster;

/// A connection that has had no answer for this long is silent.
pub(super) const SILENT_AFTER: Duration = Duration::from_secs(2);
/// How much later than a new connection a silent one may be answered, and still be kept.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The grace period passes in steps, so that a pause of the dialler itself cannot use it up.
const GRACE_STEPS: u32 = 10;

/// A connection after its handshake, and the version of the peer's placement.
pub(super) type Connected = (Stream, u64);

/// The listener's side.
#[derive(Default)]
pub(super) struct Answers {
    confirmations: Confirmations,
    /// A caller that sends no ping, such as a watchdog, reads nothing.
    is_pinged: bool,
}

impl Answers {
    pub(super) fn note_ping(&mut self) {
        self.is_pinged = true;
    }

    pub(super) fn set_paced(&mut self, is_paced: bool) {
        self.confirmations.set_paced(is_paced);
    }

    pub(super) fn note_unread(&mut self, bytes: usize) {
        self.confirmations.note_unread(bytes as u64);
    }

    /// Reads once, and answers the earlier reads when that is due. A failure to answer is left to the read, as a caller's
    /// last frames may still be unread.
    pub(super) async fn read(&mut self, input: &mut ReadBuffer, stream: &mut Inflow) -> io::Result<usize> {
        loop {
            let due = Some(self.confirmations.due()).filter(|&due| self.is_pinged && due < Time::NEVER);
            let wait = due.map(|due| due - clock::now().time);
            let read = match wait {
                None => input.fill(stream).await?,
                Some(Duration::ZERO) => {
                    drop(send(stream, self.confirmations.confirm(clock::now().time).to_be_bytes()).await);
                    continue;
                }
                Some(wait) => match timeout(wait, input.fill(stream)).await {
                    Ok(read) => read?,
                    Err(_) => continue,
                },
            };
            self.confirmations.note_read(clock::now().time, read as u64);
            return Ok(read);
        }
    }
}

/// Keeps the kernel from ending a slow connection whose window stays closed, which would undo what an entry has sent. The
/// peer's answers show whether it works.
pub(super) fn trust_only_answers(stream: &Stream) {
    _ = rustix::net::sockopt::set_tcp_user_timeout(stream.socket(), 0);
}

/// Asks the listener of a new connection to answer from now on.
pub(super) async fn ping(stream: &mut Stream) -> io::Result<()> {
    send(stream, encoded(&Frame::Ping)).await
}

pub(super) fn encoded(frame: &Frame) -> Vec<u8> {
    let mut packet = Vec::new();
    frame.encode(&mut packet);
    packet
}

/// The dialler's side: reads the `answers` on a connection from `worker` to `peer`, and passes each to `answered`.
/// Runs `meanwhile` during each silence. Fails if the connection ends, and returns its replacement if it has stalled.
pub(super) async fn watch<Meanwhile: Future<Output = Infallible>>(
    (cluster, peer, worker): (&Cluster, NodeId, usize),
    mut answers: impl AsyncRead + Unpin,
    answered: impl Fn(u64),
    meanwhile: impl Fn() -> Meanwhile,
) -> io::Result<Connected> {
    let mut refounded = std::pin::pin!(cluster.until_refounded());
    let incarnation = cluster.peer_clocks.incarnation_of(peer);
    let has_rebooted = || cluster.peer_clocks.incarnation_of(peer) != incarnation;
    loop {
        let after_silence = async {
            sleep(SILENT_AFTER).await;
            tokio::select! {
                connected = dial_until_answered((cluster, peer, worker), has_rebooted) => connected,
                never = meanwhile() => match never {},
            }
        };
        tokio::select! {
            biased;
            () = &mut refounded => return Err(io::Error::other("this node is now of another cluster")),
            answer = answers.read_u64() => answer.map(&answered)?,
            connected = after_silence => {
                let why = if has_rebooted() { "has outlived that node's boot" } else { "has stalled" };
                tracing::warn!("a connection to node {peer} {why}, and a new one takes its place");
                return Ok(connected);
            }
        }
    }
}

async fn dial_until_answered(
    (cluster, peer, worker): (&Cluster, NodeId, usize),
    has_rebooted: impl Fn() -> bool,
) -> Connected {
    loop {
        let (mut stream, version) = dial(cluster, peer, worker, || ()).await;
        let answer = timeout(SILENT_AFTER, async { ping(&mut stream).await.and(stream.read_u64().await) }).await;
        if matches!(answer, Ok(Ok(_))) && has_rebooted() {
            return (stream, version);
        }
        for _ in 0..GRACE_STEPS {
            sleep(GRACE_PERIOD / GRACE_STEPS).await;
        }
        if matches!(answer, Ok(Ok(_))) {
            return (stream, version);
        }
    }
}
