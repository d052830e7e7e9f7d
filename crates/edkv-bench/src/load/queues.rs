//! Waiting for many requests without a task for each.
//!
//! Starting, waking and ending a task costs as much as a call through `edkv-client`. Where requests are answered in the
//! order of their sending, none of that is needed: only the oldest of each queue can be next, so only it is polled. If
//! one does overtake another, it is seen late, which can only make the server look slower.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

/// Futures in numbered queues. Those of one queue are expected to finish in order.
pub(super) struct Queues<F> {
    queues: Vec<VecDeque<Pin<Box<F>>>>,
    /// The queues that are not empty.
    in_use: Vec<usize>,
    len: usize,
}

impl<F: Future> Queues<F> {
    pub(super) fn new(count: usize) -> Self {
        Self { queues: (0..count).map(|_| VecDeque::new()).collect(), in_use: Vec::new(), len: 0 }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// Starts `future`, and returns its output if it finishes at once. It wakes nobody until it is [swept](Self::sweep).
    pub(super) fn start(&mut self, queue: usize, future: F) -> Option<F::Output> {
        let mut future = Box::pin(future);
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return Some(output);
        }
        if self.queues[queue].is_empty() {
            self.in_use.push(queue);
        }
        self.queues[queue].push_back(future);
        self.len += 1;
        None
    }

    /// Hands over the output of all that have finished. `context` is woken when there are more.
    pub(super) fn sweep(&mut self, context: &mut Context, mut finished: impl FnMut(F::Output)) {
        self.in_use.retain(|&queue| {
            let queue = &mut self.queues[queue];
            while let Some(Poll::Ready(output)) = queue.front_mut().map(|oldest| oldest.as_mut().poll(context)) {
                queue.pop_front();
                self.len -= 1;
                finished(output);
            }
            !queue.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn a_stalled_queue_holds_up_no_other() {
        let (mut queues, mut finished) = (Queues::new(2), Vec::new());
        let [stalled, first, second] = [0, 1, 1].map(|queue| {
            let (sender, receiver) = oneshot::channel();
            assert!(queues.start(queue, receiver).is_none());
            sender
        });
        let mut sweep = || queues.sweep(&mut Context::from_waker(Waker::noop()), |name| finished.push(name.unwrap()));
        first.send("first").unwrap();
        second.send("second").unwrap();
        sweep();
        stalled.send("stalled").unwrap();
        sweep();
        assert_eq!((finished, queues.len()), (vec!["first", "second", "stalled"], 0));
    }
}
