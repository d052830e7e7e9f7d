//! Carries [errands](edkv_core::errand) and their answers, and runs those that other nodes send. Also polls the
//! node's [`CensusTaker`].
//!
//! A node may have to ask any other, so a connection is made when it is needed, and closed when it is idle.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_core::Frame;
use edkv_core::errand::{Answer, Errand, Letter, Page, TIMEOUT};
use edkv_core::family::CensusTaker;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::handshake::dial_once;
use super::lines::send;
use crate::clock;
use crate::state::{Cluster, LocalHost, Post};

const IDLE_AFTER: Duration = Duration::from_secs(1);
const POLL_EVERY: Duration = Duration::from_millis(2);

pub(crate) async fn run_errands(host: LocalHost) {
    // A queue is bounded by what its peer may ask, or be asked, before a write to that peer times out.
    let (errands, mut queues) = (&host.cluster.errands, BTreeMap::new());
    let mut send = |to, letter| {
        let queue = queues.entry(to).or_insert_with(|| {
            let (queue, letters) = mpsc::unbounded_channel();
            tokio::spawn(carry(host.cluster, to, letters));
            queue
        });
        _ = queue.send(letter);
    };
    let mut taker = CensusTaker::default();
    let (mut placements, mut leaders) = (host.cluster.placements(), host.cluster.leader_changes.subscribe());
    loop {
        for post in errands.take_letters() {
            let (to, letter) = match post {
                Post::To(to, letter) => (to, letter),
                Post::From(asker, Letter::Errand(number, _, Errand::Tally(since))) => {
                    taker.hear_errand(&host, (asker, number), since);
                    continue;
                }
                Post::From(_, Letter::Answer(number, Answer::Tally(tally))) => {
                    taker.hear_tally(number, tally);
                    continue;
                }
                Post::From(asker, Letter::Errand(number, shard, Errand::Scan(step))) => {
                    let answer = host.replicas.with_shard(shard, |shard| step.run(shard, clock::now()));
                    match answer.unwrap_or(Answer::Failed) {
                        answer @ Answer::Page(Page { unsettled: Some(_), .. }, _) => {
                            tokio::spawn(answer_once_settled(host, (asker, number), shard, answer));
                            continue;
                        }
                        answer => (asker, Letter::Answer(number, answer)),
                    }
                }
                Post::From(_, Letter::Answer(number, answer)) => {
                    errands.answer(number, answer);
                    continue;
                }
            };
            send(to, letter);
            tokio::task::yield_now().await;
        }
        let (letters, poll_at) = taker.poll(&host, &errands.censuses);
        letters.into_iter().for_each(|(to, letter)| send(to, letter));
        // A stream of syncs keeps this task ready, and the letters must go out meanwhile.
        tokio::task::yield_now().await;
        let now = clock::now().time;
        let news = async {
            tokio::select! {
                () = errands.changed.notified() => {}
                _ = placements.changed() => {}
                _ = leaders.changed() => {}
            }
        };
        match errands.expire(now).unwrap_or(Time::NEVER).min(poll_at) {
            Time::NEVER => news.await,
            next => _ = timeout(next - now, news).await,
        }
    }
}

/// Answers a durable user's errand, unless it times out first.
async fn answer_once_settled(host: LocalHost, (asker, number): (NodeId, u64), shard: u32, mut answer: Answer) {
    let settling = async {
        while host.replicas.with_shard(shard, |shard| answer.settle(shard, clock::now())) != Some(true) {
            tokio::time::sleep(POLL_EVERY).await;
        }
    };
    if timeout(TIMEOUT, settling).await.is_ok() {
        host.cluster.errands.post(Post::To(asker, Letter::Answer(number, answer)));
    }
}

async fn carry(cluster: &Cluster, to: NodeId, mut letters: mpsc::UnboundedReceiver<Letter>) {
    while let Some(first) = letters.recv().await {
        if let Err(error) = send_until_idle(cluster, to, first, &mut letters).await {
            tracing::debug!("could not send node {to} an errand or its answer: {error}");
            while letters.try_recv().is_ok() {}
        }
    }
}

async fn send_until_idle(
    cluster: &Cluster,
    to: NodeId,
    first: Letter,
    letters: &mut mpsc::UnboundedReceiver<Letter>,
) -> io::Result<()> {
    let ((mut stream, _), mut next) = (timeout(TIMEOUT, dial_once(cluster, to, 0)).await??, Some(first));
    while let Some(letter) = next {
        let mut packet = Vec::new();
        Frame::Errand(letter).encode(&mut packet);
        timeout(TIMEOUT, send(&mut stream, &packet)).await??;
        next = timeout(IDLE_AFTER, letters.recv()).await.ok().flatten();
    }
    Ok(())
}
