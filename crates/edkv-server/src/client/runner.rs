//! Runs a connection's requests, unless their client may have given them up.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use ed_raft::Time;
use edkv_core::replica::Now;
use edkv_session::{Ahead, BRIEF_HOLD};
use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use super::pacing::{Pacer, Permit};
use super::resets::ResetWatch;
use crate::clock;
use crate::commands::{self, Session, count_run};
use crate::pauses;

/// A session, and what is known of its client's presence.
pub(super) struct Runner {
    pub(super) context: &'static commands::Context,
    pub(super) session: Session,
    pacer: &'static Pacer,
    /// This connection's place in the queue for a [`Permit`].
    queued: Option<Pin<Box<dyn Future<Output = Permit<'static>> + Send>>>,
    /// Runs while the requests wait after a sign of a [pause](pauses).
    after_pause: Option<Pin<Box<Sleep>>>,
    /// The last such sign that this connection has waited out.
    past_sign: Option<Time>,
    /// The client has shut down its side. It may still be waiting for replies.
    at_end: bool,
    /// Requests piled up in the kernel while a command was held, and have not all been read. If that command was refused,
    /// they must be too.
    has_backlog: bool,
    /// The last run left no whole request, and nothing has been read since.
    is_hungry: bool,
    pub(super) resets: ResetWatch,
}

/// What one run has done.
pub(super) struct Ran {
    pub(super) consumed: usize,
    /// The time in commands.
    pub(super) took: Duration,
    pub(super) ended: Time,
}

impl Runner {
    pub(super) fn new(context: &'static commands::Context, session: Session, pacer: &'static Pacer) -> Self {
        let (queued, after_pause, past_sign, at_end, has_backlog, is_hungry) = Default::default();
        Self {
            context,
            session,
            pacer,
            queued,
            after_pause,
            past_sign,
            at_end,
            has_backlog,
            is_hungry,
            resets: ResetWatch::new(clock::boot_time()),
        }
    }

    pub(super) fn is_at_end(&self) -> bool {
        self.at_end
    }

    /// Whether the session can run nothing more until input is read.
    pub(super) fn is_hungry(&self) -> bool {
        self.is_hungry && !self.at_end
    }

    /// Whether the session waits for a [`Permit`], or after a pause. The end of the wait will wake the connection.
    pub(super) fn is_queued(&self) -> bool {
        self.queued.is_some() || self.after_pause.is_some()
    }

    /// Call after each read, with its `count` of bytes. The last input may have ended `is_within_request`.
    pub(super) fn note_read(&mut self, count: Poll<usize>, is_within_request: bool) {
        let Poll::Ready(count) = count else { return self.has_backlog = false };
        (self.at_end, self.is_hungry) = (count == 0, false);
        self.session.begin_batch(is_within_request || self.has_backlog);
    }

    /// Whether the next command has waited for so long, here or in the kernel, that its client may have given it up.
    pub(super) fn has_been_held(&self, now: Time) -> bool {
        self.session.unserved_since().is_some_and(|since| now - since >= BRIEF_HOLD)
    }

    /// Runs the session on `input`. The run's time counts from `began`, which must be recent.
    pub(super) fn run(
        &mut self,
        cx: &mut Context,
        (socket, input): (&TcpStream, &[u8]),
        began: Time,
        ahead: Option<Ahead<commands::Context>>,
    ) -> io::Result<Ran> {
        if self.session.caller.is_killed() || (self.session.caller.is_retired() && !self.session.retire()) {
            return Err(io::Error::other("it was killed"));
        }
        while let Some(probe) = self.session.caller.probes.as_mut().and_then(|probes| probes.try_recv().ok()) {
            if !self.at_end && !has_hung_up(socket)? {
                _ = probe.send(());
            }
        }
        let has_waited = self.after_pause.take().is_some();
        if !input.is_empty() && self.waits_after_pause(cx, ahead.as_ref().map_or_else(clock::now, |it| it.now)) {
            self.is_hungry = false;
            return Ok(Ran { consumed: 0, took: Duration::ZERO, ended: began });
        }
        let permit = self.poll_permit(cx);
        if !input.is_empty() {
            self.resets.check(socket, began)?;
        }
        // A library that has timed out closes the connection, and goes on elsewhere. Its held write must not land later.
        let was_held = has_waited || self.has_been_held(began);
        // Nor may a pop that has waited take a job for nobody. The push may be noticed before the end of the input is.
        if (was_held || self.session.awaits_data()) && (self.at_end || has_hung_up(socket)?) {
            self.session.drop_requests();
        }
        if !input.is_empty() {
            self.session.caller.begin_run();
        }
        let earlier = ahead.as_ref().map_or(Duration::ZERO, |ahead| ahead.took);
        let consumed = self.session.run_ahead(self.context, input, ahead, permit.is_some());
        let ended = clock::boot_time();
        let took = if consumed > 0 { earlier + (ended - began) } else { Duration::ZERO };
        self.is_hungry = self.session.wants_input();
        self.has_backlog |= consumed > 0 && was_held && rustix::io::ioctl_fionread(socket)? > 0;
        count_run(&mut self.session, &input[..consumed], took, ended);
        Ok(Ran { consumed, took, ended })
    }

    /// See [`Session::outlives_client`].
    pub(super) fn outlives_client(&mut self) -> bool {
        self.queued = None;
        self.session.outlives_client(self.context)
    }

    /// After a sign of a pause, no request runs until every earlier lease has aged out, and on the `replica` address
    /// every replica's earlier news too.
    #[inline]
    fn waits_after_pause(&mut self, cx: &mut Context, now: Now) -> bool {
        let Some(sign) = pauses::last_sign(now).filter(|&sign| Some(sign) != self.past_sign) else { return false };
        let settings = self.context.host.cluster.settings();
        let replica_age = if self.session.is_on_replica() { settings.replica_max_age } else { Duration::ZERO };
        let left = sign + settings.timing.lease.max(replica_age) - now.time;
        if left.is_zero() {
            self.past_sign = Some(sign);
        } else if self.after_pause.insert(Box::pin(sleep(left))).as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
        !left.is_zero()
    }

    fn poll_permit(&mut self, cx: &mut Context) -> Option<Permit<'static>> {
        let Some(shard) = self.session.needs_permit() else {
            self.queued = None;
            return None;
        };
        let queued = self.queued.get_or_insert_with(|| Box::pin(self.pacer.permit(shard)));
        let Poll::Ready(permit) = queued.as_mut().poll(cx) else { return None };
        self.queued = None;
        Some(permit)
    }
}

/// Whether the client has closed its side, however much of its input is still unread.
fn has_hung_up(socket: &TcpStream) -> io::Result<bool> {
    let mut socket = [PollFd::new(socket, PollFlags::RDHUP)];
    Ok(rustix::io::retry_on_intr(|| rustix::event::poll(&mut socket, Some(&Timespec::default())))? > 0)
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.session.close(self.context);
    }
}
