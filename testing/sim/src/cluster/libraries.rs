//! Runs in which clients behave as stock Redis libraries do, and talk to [real sessions](super::sessions).
//!
//! Each library plays one script after another. It follows `MOVED` and `ASK`, replaces a broken connection in silence, and sends a
//! transaction wherever its slot seems to be, whichever connection had the `WATCH`.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::Time;
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use super::durable_keys::Counters;
use super::faults::Fault;
use super::sessions::Connection;
use super::{Cluster, FAULT_TICKS, MachineId};
use crate::rng::RngExt;
use crate::{Count, Rule};

const LIBRARIES: usize = 12;
/// A little over the longest hold.
const PATIENCE: Duration = Duration::from_secs(6);
/// A script is given up after this long, which is well within the time for which a lost watch is remembered.
const LONGEST_SCRIPT: Duration = Duration::from_secs(20);

/// The pipeline that a library sends next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Step {
    /// Writes, reads and syncs one key.
    #[default]
    Burst,
    Watch,
    /// Changes the watched key durably, as another client might.
    Rival,
    /// Must not commit.
    Swap,
    /// One of the pipelines on [`Counters`].
    Count(&'static [&'static str]),
    /// Runs a script that passes its limit between two writes, and then one that finds neither write.
    Runaway,
}

#[derive(Default)]
struct Library {
    step: Step,
    /// Whether every script is a [`Step::Count`].
    counts: bool,
    /// Each other script has a new key, and so most likely a slot that nobody has watched.
    key: String,
    began: Time,
    /// The machine that the library takes for the key's master.
    master: MachineId,
    /// Each with the [start](super::process::Node::started_at) of its process.
    connections: BTreeMap<MachineId, (Time, Connection)>,
    /// When the step was sent, and its replies so far.
    awaited: Option<(Time, Vec<Reply>)>,
}

impl Step {
    fn commands(self, key: &str) -> Vec<String> {
        let commands: &[&str] = match self {
            Self::Burst => &["SET # 1", "GET #", "ED.SET # 2", "ED.MARK # WHOLE", "INCR #", "GET #"],
            Self::Watch => &["WATCH #"],
            Self::Rival => &["ED.SET # rival DURABLE"],
            Self::Runaway => &[
                "EVAL redis.call('set','{#}a',1)pcall(string.rep,'x',2^30)redis.call('set','{#}b',1) 1 #",
                "EVAL_RO return(redis.call('exists','{#}a','{#}b')) 1 #",
            ],
            Self::Swap => &["MULTI", "SET # mine", "EXEC"],
            Self::Count(commands) => commands,
        };
        commands.iter().map(|command| command.replace('#', key)).collect()
    }
}

impl Cluster {
    pub(super) fn play_libraries(&mut self, mut counters: Option<Counters>) {
        let (replicas, shards) = (self.rng.pick(&[3, 3, 5]), self.rng.u32(1..=3));
        self.lay_out(replicas, shards, 2);
        self.file.window.entries = self.rng.pick(&[4, 16, self.file.window.entries]);
        // These clients write more keys than the slowest moves could carry within the time for healing.
        self.file.move_rate = edkv_cluster::ClusterFile::usual_move_rate();
        self.faults = vec![(Fault::Crash, 4), (Fault::Pause, 3), (Fault::Partition, 6), (Fault::Reboot, 1)];
        let mut libraries: [Library; LIBRARIES] =
            std::array::from_fn(|_| Library { counts: counters.is_some(), ..Library::default() });
        let faults_in_a_thousand = self.rng.pick(&[2, 8, 20]);
        for _ in 0..FAULT_TICKS {
            if let Some(placement) = self.placement() {
                self.move_now_and_then(&placement);
                if self.rng.u32(..1_000) < faults_in_a_thousand {
                    self.inject_fault();
                }
                counters.iter_mut().for_each(|counters| self.make_durable(counters, &placement));
                libraries.iter_mut().for_each(|library| self.be_a_library(library, counters.as_mut()));
            } else {
                self.operate();
            }
            self.tick();
        }
        self.heal();
    }

    fn be_a_library(&mut self, library: &mut Library, counters: Option<&mut Counters>) {
        let has_timed_out = library.awaited.as_ref().is_some_and(|(sent, _)| self.now - *sent > PATIENCE);
        let is_too_old = library.key.is_empty() || self.now - library.began > LONGEST_SCRIPT;
        if has_timed_out || is_too_old || self.rng.u32(..300) == 0 {
            self.break_connection(library);
        }
        if is_too_old {
            self.begin_script(library);
        }
        let (id, is_due) = (library.master, library.awaited.is_some() || self.rng.percent(20));
        let Some((_, node)) = self.members().find(|&(member, _)| member == id) else {
            return self.break_connection(library);
        };
        if !is_due || self.machines[id].idle_until > self.now {
            return;
        }
        if library.connections.get(&id).is_none_or(|(started_at, _)| *started_at != node.started_at) {
            library.connections.insert(id, (node.started_at, Connection::open(node)));
            library.awaited = None;
        }
        let (connection, commands) =
            (&mut library.connections.get_mut(&id).expect("it is open").1, library.step.commands(&library.key));
        let (_, replies) = library.awaited.get_or_insert_with(|| {
            connection.send(&commands);
            (self.now, Vec::new())
        });
        replies.extend(connection.poll(node));
        if let Some((sent, replies)) = library.awaited.take_if(|(_, replies)| replies.len() == commands.len()) {
            if replies.iter().any(is_ask) {
                connection.send(&["ASKING".to_owned()]);
                connection.poll(node);
            }
            if self.now - sent > edkv_session::BRIEF_HOLD && library.step == Step::Burst {
                self.stats.count(Count::HeldPipelines);
            }
            self.judge(library, &replies);
            counters.into_iter().for_each(|counters| self.judge_counts(counters, &library.key, sent, &replies));
            self.go_on(library, &replies);
        }
    }

    fn judge(&mut self, library: &Library, replies: &[Reply]) {
        let Library { step, key, master, .. } = library;
        self.trace(format_args!("{step:?} of {key} at {} got {replies:?}", self.machines[*master].name));
        let says = |what: &str| format!("{what}: {step:?} of {key} got {replies:?}");
        let has_tryagain = replies.iter().any(|reply| matches!(reply, Reply::Error(ErrorReply::TryAgain(_))));
        self.violations.require(!has_tryagain, Rule::Order, || says("a library was told to try again"));
        let is_in_order = replies.iter().skip_while(|reply| !is_refusal(reply)).all(is_refusal);
        match (step, replies.last()) {
            (Step::Burst, _) => self.violations.require(is_in_order, Rule::Order, || says("a refusal was overtaken")),
            (Step::Runaway, Some(found)) if !is_refusal(found) => {
                self.violations.require(*found == Reply::Int(0), Rule::History, || says("half a script was kept"))
            }
            (Step::Swap, Some(Reply::Array(_))) => {
                self.violations.require(false, Rule::Watch, || says("a transaction committed without its watch"))
            }
            (Step::Swap, Some(Reply::Error(error))) if error.to_string().contains("WATCH") => {
                self.stats.count(Count::OrphanedWatches)
            }
            _ => {}
        }
    }

    fn go_on(&mut self, library: &mut Library, replies: &[Reply]) {
        match (replies.iter().find(|reply| is_refusal(reply)), library.step, &replies[0]) {
            (Some(Reply::Error(ErrorReply::Moved { address, .. })), ..) => {
                let name = address.split(':').next().unwrap_or_default();
                library.master = self.machine_named(name).unwrap_or(library.master);
            }
            (Some(reply), ..) if is_ask(reply) => {}
            (Some(_), ..) => library.master = self.any_machine(),
            (None, Step::Watch, Reply::Simple(_)) => library.step = Step::Rival,
            (None, Step::Rival, Reply::Array(_)) => library.step = Step::Swap,
            (None, Step::Rival, _) => {}
            (None, Step::Burst, _) if library.key.ends_with('0') => library.step = Step::Runaway,
            (None, ..) => self.begin_script(library),
        }
    }

    fn begin_script(&mut self, library: &mut Library) {
        // An earlier script's watch would tie its connection to another slot.
        for (id, (started_at, connection)) in &mut library.connections {
            if let Some(node) = self.node(*id).filter(|node| node.started_at == *started_at) {
                connection.send(&["MULTI".to_owned(), "DISCARD".to_owned()]);
                connection.poll(node);
            }
        }
        (library.step, library.began) = (self.rng.pick(&[Step::Burst, Step::Watch]), self.now);
        library.key = format!("l{}", self.rng.u64(..));
        if library.counts {
            library.step = Step::Count(self.rng.pick(&Counters::PIPELINES));
            library.key = self.rng.pick(&Counters::KEYS).to_owned();
        }
    }

    /// The library sends its step again, to any node.
    fn break_connection(&mut self, library: &mut Library) {
        if let Some((started_at, connection)) = library.connections.remove(&library.master)
            && let Some(node) = self.node(library.master).filter(|node| node.started_at == started_at)
        {
            connection.close(node);
        }
        library.awaited = None;
        library.master = self.any_machine();
    }
}

fn is_refusal(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(error) if error.is_refusal()) || is_ask(reply)
}

/// On a client address, `ASK` always names the node that gives it.
fn is_ask(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(ErrorReply::Other(words)) if words.starts_with("ASK "))
}
