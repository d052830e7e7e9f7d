//! The operator's runs of `edkv init` and `edkv recover`. The commands' real code is polled once in each tick. A
//! request may be lost or delayed, a reply may be lost, and a command may be killed between any two steps.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use ed_raft::Time;
use edkv_cluster::{Node, Placement};
use edkv_core::bootstrap::{self, Init, Stage, Step};
use edkv_core::recovery::{self, Chunks, Command, Environment, Failure, Options, Plan, Planned, Progress};
use fastrand::Rng;

use super::audit::LogEnd;
use super::{Cluster, MachineId, TICK};
use crate::Count;
use crate::rng::RngExt;

/// A command's timeouts: for a reply, for a step, and for a history to serve.
const TIMEOUT: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_millis(400);
const WAIT: Duration = Duration::from_secs(6);
/// How many times an init pauses before giving up.
const INIT_PAUSES: u32 = 10;

/// A backup of every shard.
#[derive(Clone, Default)]
pub(super) struct Backup {
    pub(super) chunks: Rc<Vec<Vec<Vec<u8>>>>,
    /// The keys that had been synced when the backup was made.
    pub(super) keys: Rc<Vec<u64>>,
}

/// One run of a command.
pub(super) struct Run {
    future: Pin<Box<dyn Future<Output = Ending>>>,
    pub(super) record: Rc<RefCell<RunState>>,
}

#[expect(clippy::large_enum_variant, reason = "a command ends once")]
pub(super) enum Ending {
    Init(Option<bootstrap::Outcome>),
    Recover(Result<Progress, Failure>),
}

/// The state that a command and the simulator share.
#[derive(Default)]
pub(super) struct RunState {
    now: Time,
    /// Counts the rounds of requests, so that a late reply is not mistaken for a reply in the next round.
    round: u64,
    unsent: Vec<(String, Request)>,
    /// Indexed by the request's position in the round. `Some(None)` if the node is known to be down.
    replies: Vec<Option<Option<Reply>>>,
    is_init: bool,
    /// Whether the operator refuses whatever the command proposes.
    declines: bool,
    pub(super) backup: Backup,
    /// The real log ends of the nodes that answered in this round.
    pub(super) seen: Vec<LogEnd>,
    /// The nodes that have ever answered the command, or that its operator has ruled out.
    pub(super) accounted_for: BTreeSet<String>,
    /// Whether the operator has said which cluster is in use.
    pub(super) has_preference: bool,
    /// The plan that the operator approved, with the placement that it was based on. `is_plan_new` is set until the
    /// audit has seen the plan.
    pub(super) plan: Option<(Placement, Vec<Planned>)>,
    is_plan_new: bool,
    /// The history ids that the command has generated.
    pub(super) histories: Vec<u64>,
    /// Once the command has reported its result: the only groups in which the command may take effect.
    pub(super) may_affect: Option<BTreeSet<u32>>,
}

enum Request {
    Init(bootstrap::Request),
    Recover(recovery::Request),
}

#[derive(Clone)]
enum Reply {
    Init(Stage),
    Recover(recovery::Reply),
}

/// A request in flight.
pub(super) struct InFlight {
    pub(super) to: MachineId,
    arrival: Time,
    request: Request,
    /// Where the reply goes: the command, the round, and the position in the round.
    sender: (Rc<RefCell<RunState>>, u64, usize),
}

struct Simulated {
    record: Rc<RefCell<RunState>>,
    rng: Rng,
}

impl Run {
    /// Whether the command has gone beyond read-only requests.
    pub(super) fn is_changing_things(&self) -> bool {
        let record = self.record.borrow();
        record.plan.is_some() || (record.is_init && record.round > 1)
    }
}

impl Simulated {
    async fn until(&self, deadline: Duration, is_done: impl Fn(&RunState) -> bool) {
        let is_over = || self.elapsed() >= deadline || is_done(&self.record.borrow());
        poll_fn(|_| if is_over() { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    async fn exchange(&mut self, requests: Vec<(String, Request)>) -> impl Iterator<Item = Option<Reply>> + use<> {
        {
            let record = &mut *self.record.borrow_mut();
            if matches!(requests.first(), Some((_, Request::Recover(_)))) {
                record.seen.clear();
            }
            (record.round, record.replies, record.unsent) = (record.round + 1, vec![None; requests.len()], requests);
        }
        self.until(self.elapsed() + TIMEOUT, |record| record.replies.iter().all(Option::is_some)).await;
        std::mem::take(&mut self.record.borrow_mut().replies).into_iter().map(Option::flatten)
    }

    async fn stages(&mut self, requests: Vec<(String, bootstrap::Request)>) -> Vec<(String, Option<Stage>)> {
        let names: Vec<String> = requests.iter().map(|(node, _)| node.clone()).collect();
        let replies = self.exchange(requests.into_iter().map(|(node, it)| (node, Request::Init(it))).collect()).await;
        let stages = replies.map(|reply| if let Some(Reply::Init(stage)) = reply { Some(stage) } else { None });
        names.into_iter().zip(stages).collect()
    }

    async fn init(mut self, mut init: Init) -> Option<bootstrap::Outcome> {
        let (mut replies, mut pauses) = (Vec::new(), 0);
        while pauses < INIT_PAUSES {
            let answered = replies.drain(..).filter_map(|(node, stage): (String, Option<Stage>)| Some((node, stage?)));
            match init.next(BTreeMap::from_iter(answered)) {
                Step::Send(requests) => replies = self.stages(requests).await,
                Step::Create(resharder) => {
                    let chunks = self.record.borrow().backup.chunks.clone();
                    for (shard, chunks) in (0..).zip(chunks.iter()) {
                        let mut stream = resharder.stream(shard);
                        for chunk in chunks {
                            self.stages(stream.split(chunk).expect("a store wrote it")).await;
                        }
                    }
                    replies = self.stages(resharder.finish()).await;
                }
                Step::Wait(_) => {
                    pauses += 1;
                    self.pause(5 * TICK).await;
                }
                Step::Done(outcome) => return Some(outcome),
            }
        }
        None
    }
}

/// The clocks that a recovery reads are often wrong enough to date two refoundings in the wrong order.
const MAX_CLOCK_ERROR_MS: u64 = 60_000;

impl Environment for Simulated {
    async fn call(&mut self, requests: Vec<(Node, recovery::Request)>) -> Vec<Option<recovery::Reply>> {
        let replies = self.exchange(requests.into_iter().map(|(to, it)| (to.id, Request::Recover(it))).collect()).await;
        replies.map(|reply| if let Some(Reply::Recover(reply)) = reply { Some(reply) } else { None }).collect()
    }

    async fn call_newcomers(&mut self, requests: Vec<(Node, bootstrap::Request)>) -> Vec<Option<Stage>> {
        let stages = self.stages(requests.into_iter().map(|(node, request)| (node.id, request)).collect()).await;
        stages.into_iter().map(|(_, stage)| stage).collect()
    }

    async fn pause(&mut self, span: Duration) {
        self.until(self.elapsed() + span, |_| false).await;
    }

    fn elapsed(&self) -> Duration {
        self.record.borrow().now - Time::ZERO
    }

    fn unix_ms(&self) -> u64 {
        self.elapsed().as_millis() as u64 + self.rng.clone().u64(..MAX_CLOCK_ERROR_MS)
    }

    fn entropy(&mut self) -> u64 {
        let history = self.rng.u64(..);
        self.record.borrow_mut().histories.push(history);
        history
    }

    /// The operator always approves, after a delay.
    async fn confirm(&mut self, placement: &Placement, plan: &Plan) -> bool {
        if self.record.borrow().declines {
            return false;
        }
        {
            let record = &mut *self.record.borrow_mut();
            let groups = if let Plan::Recover { groups, .. } = plan { groups.clone() } else { Vec::new() };
            (record.plan, record.is_plan_new) = (Some((placement.clone(), groups)), true);
        }
        let delay = TICK + self.rng.scaled(Duration::from_millis(500), 6);
        self.pause(delay).await;
        true
    }

    async fn approve_users(&mut self, _: &edkv_acl::Users) -> bool {
        true
    }

    fn backup(&mut self, shard: u32) -> Result<Chunks, String> {
        let chunks = self.record.borrow().backup.chunks.get(shard as usize).cloned().ok_or("no such shard")?;
        Ok(Box::new(chunks.into_iter().map(Ok)))
    }
}

impl Cluster {
    pub(super) fn start_init(&mut self, backup: Option<Backup>) {
        self.trace(format_args!("COMMAND init, {} shards, backup {}", self.file.shards, backup.is_some()));
        let checksum = backup.as_ref().map(|backup| backup.keys.len() as u32);
        let init = Init::new(&self.file, checksum, self.rng.u64(..));
        let init = if self.starts_as_standby { init.into_standby() } else { init };
        let record = RunState { is_init: true, backup: backup.unwrap_or_default(), ..RunState::default() };
        self.spawn(record, async |environment| Ending::Init(environment.init(init).await));
    }

    pub(super) fn start_cancelling_init(&mut self) {
        self.trace(format_args!("COMMAND init --cancel"));
        let init = Init::cancel(&self.file);
        self.spawn(RunState::default(), async |environment| Ending::Init(environment.init(init).await));
    }

    pub(super) fn start_recover(&mut self, placement: Placement, options: Options) {
        self.trace(format_args!("COMMAND recover {options:?}"));
        let has_preference = options.cluster_id.is_some() || self.machines.iter().any(|it| it.file_id.is_some());
        let record = RunState {
            backup: self.backup.clone().unwrap_or_default(),
            has_preference,
            accounted_for: options.ruled_out.clone(),
            ..RunState::default()
        };
        self.spawn(record, async |environment| {
            Ending::Recover(Command::new(environment, placement, options, PATIENCE, WAIT).recover().await)
        });
    }

    /// Starts `edkv recover` only for its first step, which gives every node the latest placement.
    pub(super) fn start_recover_and_decline(&mut self, placement: Placement) {
        self.start_recover(placement, Options::default());
        self.runs.last().into_iter().for_each(|run| run.record.borrow_mut().declines = true);
    }

    fn spawn<F>(&mut self, record: RunState, command: impl FnOnce(Simulated) -> F)
    where
        F: Future<Output = Ending> + 'static,
    {
        let record = Rc::new(RefCell::new(record));
        let future = Box::pin(command(Simulated { record: record.clone(), rng: self.rng.fork() }));
        self.runs.push(Run { future, record });
    }

    pub(super) fn kill_a_command(&mut self) {
        if let Some(run) = self.runs.pop() {
            self.trace(format_args!("FAULT KillCommand"));
            self.stats.count(Count::KilledCommands);
            self.note_ending(&run.record, None);
        }
    }

    pub(super) fn drive_commands(&mut self) {
        for mut run in std::mem::take(&mut self.runs) {
            run.record.borrow_mut().now = self.now;
            let poll = run.future.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            if std::mem::take(&mut run.record.borrow_mut().is_plan_new) {
                self.note_plan(&run.record);
            }
            self.send_requests(&run.record);
            match poll {
                Poll::Ready(ending) => self.note_ending(&run.record, Some(ending)),
                Poll::Pending => self.runs.push(run),
            }
        }
        // A paused machine handles its requests when it resumes. A killed machine loses them.
        let is_due = |cluster: &Self, it: &InFlight| it.arrival.max(cluster.machines[it.to].idle_until) <= cluster.now;
        while let Some(place) = self.in_flight.iter().position(|it| is_due(self, it)) {
            let request = self.in_flight.remove(place);
            self.answer(request);
        }
    }

    fn send_requests(&mut self, record: &Rc<RefCell<RunState>>) {
        let round = record.borrow().round;
        let unsent = std::mem::take(&mut record.borrow_mut().unsent);
        for (place, (name, request)) in unsent.into_iter().enumerate() {
            let is_up = |&id: &MachineId| !matches!(self.machines[id].state, super::machine::State::Down);
            let Some(to) = self.machine_named(&name).filter(is_up) else {
                record.borrow_mut().replies[place] = Some(None);
                continue;
            };
            if let Request::Init(bootstrap::Request::Claim { claim, .. }) = &request {
                let keys = record.borrow().backup.keys.clone();
                self.claims.entry(claim.id).or_insert(Some(keys));
            }
            // A request delayed by a partition may still be delivered when the partition heals.
            let (hidden_until, is_late) =
                (self.machines[to].hidden_until, !self.is_healed && self.rng.percent(self.late_percent));
            if hidden_until <= self.now || self.rng.bool() {
                let delay = if is_late { self.rng.scaled(Duration::from_secs(4), 4) } else { self.rng.up_to(TICK) };
                let arrival = self.now.max(hidden_until) + delay;
                self.in_flight.push(InFlight { to, arrival, request, sender: (record.clone(), round, place) });
            }
        }
    }

    fn answer(&mut self, InFlight { to, request, sender: (record, round, place), .. }: InFlight) {
        let reply = match request {
            Request::Init(request) => self.handle_init(to, request).map(Reply::Init),
            Request::Recover(request) => self.machines[to].process().map(|process| {
                process.node.clock_error_ms.set(fastrand::Rng::with_seed(self.now.0).u64(..MAX_CLOCK_ERROR_MS));
                let reply = request.handle(&process.node, Default::default);
                process.node.clock_error_ms.set(0);
                for action in request.actions(&reply) {
                    self.trace(format_args!("{}: {action}", self.machines[to].name));
                }
                Reply::Recover(reply)
            }),
        };
        let record = &mut *record.borrow_mut();
        let is_lost = self.machines[to].hidden_until > self.now || (!self.is_healed && self.rng.percent(1));
        if let Some(slot) = record.replies.get_mut(place).filter(|_| record.round == round && !is_lost) {
            if let Some(Reply::Recover(_)) = reply {
                record.seen.extend(self.log_ends(to));
            }
            record.accounted_for.extend(reply.is_some().then(|| self.machines[to].name.clone()));
            *slot = Some(reply);
        }
    }
}
