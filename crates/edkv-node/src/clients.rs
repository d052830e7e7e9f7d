//! A client's connection: moves bytes between its socket and its [`Session`].

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::thread::ThreadId;
use std::time::Duration;

use edkv_secure::Stream;
use edkv_wire::resp::Allowance;
use rustix::net::sockopt;
use socket2::SockRef;
use tokio::io::AsyncWrite;

use crate::audit::Who;
use crate::buffer::ReadBuffer;
use crate::memory::Account;
use crate::node::Node;
use crate::pacing::Pace;
use crate::session::Session;
use crate::{clock, crew};

/// The most requests' worth that one connection runs before it lets the others on its thread run.
pub(crate) const READ_BYTES: usize = 32 << 10;
/// A client that takes none of its replies for this long, or whose machine is silent for this long, is hung up on.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// The kernel would otherwise take megabytes of replies for each client that does not read, and charge no connection.
const KERNEL_UNSENT_BYTES: u32 = 128 << 10;

/// Serves one client until it goes away. `input` holds what it sent at the door.
pub(crate) async fn attend(
    node: Arc<Node>,
    stream: Stream,
    input: ReadBuffer,
    account: Arc<Account>,
) -> io::Result<()> {
    sockopt::set_tcp_user_timeout(stream.socket(), SILENCE_TIMEOUT.as_millis() as u32)?;
    SockRef::from(stream.socket()).set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES)?;
    sockopt::set_socket_keepalive(stream.socket(), true)?;
    sockopt::set_tcp_keepidle(stream.socket(), SILENCE_TIMEOUT)?;

    let who = Who::at(stream.socket().peer_addr()?);
    let session = Session::new(&node, who, account.clone());
    let pace = Pace::new(&node.pacer);
    let mut connection = Connection { stream, input, session, account, pace, thread: None, at_end: false };
    while poll_fn(|cx| connection.poll_within_budget(cx)).await? == Next::Yield {
        tokio::task::yield_now().await;
    }
    Ok(())
}

struct Connection<'a> {
    stream: Stream,
    input: ReadBuffer,
    session: Session<'a>,
    account: Arc<Account>,
    pace: Pace<'a>,
    /// The thread that gave it its last stint.
    thread: Option<ThreadId>,
    /// Whether the client has sent all that it will. It may still be waiting for replies.
    at_end: bool,
}

/// What to do after a stint that ends with nothing to wait for.
#[derive(PartialEq)]
enum Next {
    Yield,
    Close,
}

impl Connection<'_> {
    /// Polls the connection, and then charges it for all that it holds. It is closed if it may not keep that.
    fn poll_within_budget(&mut self, cx: &mut Context) -> Poll<io::Result<Next>> {
        let next = self.poll_stint(cx);
        let holds_snapshot = self.session.holds_snapshot();
        if matches!(next, Poll::Ready(Ok(Next::Close) | Err(_))) {
            return next;
        } else if self.account.is_displaced() && !self.session.has_waits() {
            return self.drop_for_memory(cx);
        } else if self.account.report(self.memory(), holds_snapshot) {
            return next;
        }
        self.input.shrink();
        self.session.shrink();
        if self.account.appeal(self.memory(), holds_snapshot) { next } else { self.drop_for_memory(cx) }
    }

    fn memory(&self) -> usize {
        self.input.memory() + self.session.memory()
    }

    fn drop_for_memory(&mut self, cx: &mut Context) -> Poll<io::Result<Next>> {
        self.account.count_as_dropped();
        let _ = Pin::new(&mut self.stream).poll_write(cx, self.session.last_words());
        Poll::Ready(Ok(Next::Close))
    }

    /// Runs, writes and reads until each of the three has to wait.
    fn poll_stint(&mut self, cx: &mut Context) -> Poll<io::Result<Next>> {
        let thread = Some(std::thread::current().id());
        if std::mem::replace(&mut self.thread, thread) != thread {
            // With no descriptor to spare, the old thread goes on watching the socket. That is only slower.
            let _ = self.stream.move_here();
            self.pace.move_here();
            self.session.wake_through(cx.waker().clone());
            self.account.wake_through(cx.waker().clone());
        }

        let mut has_had_enough = false;
        loop {
            let is_resting = self.run(cx);
            if self.session.has_overflowed() {
                return self.drop_for_memory(cx);
            }

            let was_backed_up = self.session.is_backed_up();
            let is_written = self.poll_write(cx)?.is_ready();
            if is_resting {
                return Poll::Pending;
            }
            if is_written && !was_backed_up && self.session.is_finished(self.at_end) {
                return Poll::Ready(Ok(Next::Close));
            }
            if has_had_enough || self.session.is_yielding() || (was_backed_up && !self.session.is_backed_up()) {
                return Poll::Ready(Ok(Next::Yield));
            }
            if self.at_end || !self.session.wants_input() {
                return Poll::Pending;
            }

            let continues = !self.input.unread().is_empty();
            if self.input.needed_growth() > READ_BYTES && !self.account.grant(self.input.needed_growth()) {
                return self.drop_for_memory(cx);
            }
            self.at_end = ready!(self.input.poll_fill(cx, &mut self.stream))? == 0;
            self.session.begin_batch(continues);
            has_had_enough = self.input.is_full();
        }
    }

    /// Answers the waits that are over and, unless the connection is [resting](crate::pacing), runs its requests. Returns
    /// whether it is resting now.
    fn run(&mut self, cx: &mut Context) -> bool {
        let was_resting = self.pace.must_rest(cx);
        crew::count_running(self.pace.measure(|| {
            let (consumed, commands) = self.session.run(if was_resting { &[] } else { self.input.unread() });
            self.input.consume(consumed);
            commands
        }));
        // A rest that has ended meanwhile has woken nobody, so the requests that it kept waiting must run now.
        self.pace.must_rest(cx) || (was_resting && self.run(cx))
    }

    fn poll_write(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while !self.session.unsent().is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(cx, self.session.unsent()))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.session.sent(count),
            }
            if !self.session.unsent().is_empty() {
                self.account.note_progress(clock::now().time);
            }
        }
        Pin::new(&mut self.stream).poll_flush(cx)
    }
}
