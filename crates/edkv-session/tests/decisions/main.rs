//! What each kind of client is told in each kind of trouble, and when. The table is in the file `table`.
//!
//! A line there is a scene: steps that every kind of client goes through, on a node of its own. A step in capitals is a
//! pipeline, with `;` between its requests. Any other step [changes the node](Scene::take). The outcome is that of the last
//! pipeline. After a change that is meant, run this test with `UPDATE_GOLDENFILES=1`, and read the difference.

mod budgets;
mod caches;
mod late_jobs;
#[path = "../lulls/lone_node.rs"]
mod lone_node;
mod questions;
mod remote;
mod repeats;

use std::error::Error;
use std::fmt::Write;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_session::{Node, Permissions, Session};
use edkv_store::DurableRule;
use edkv_wire::resp::{Reply, Writer, encode_request};
use goldenscript::{Command, Context, Runner};
use lone_node::{Anybody, LoneNode, News};

/// Each kind of client, and its greeting.
const CLIENTS: [(&str, &str); 16] = [
    ("unnamed", "PING"),
    ("unknown", "GREET carrier-pigeon"),
    ("fred", "GREET fred"),
    ("glide", "GREET GlidePy"),
    ("go-redis", "GREET go-redis(,go1.24)"),
    ("ioredis", "GREET ioredis"),
    ("iovalkey", "GREET iovalkey"),
    ("jedis", "GREET jedis"),
    ("lettuce", "GREET Lettuce"),
    ("node-redis", "GREET node-redis"),
    ("redis-py", "GREET redis-py"),
    ("redis-rs", "GREET redis-rs"),
    ("rueidis", "GREET rueidis"),
    ("valkey-py", "GREET valkey-py"),
    ("resuming", "ED.RESUME"),
    ("ours", "ED.HOLD 0"),
];
/// No scene waits longer for its replies.
const PATIENCE: Duration = Duration::from_secs(15);
const TICK_MS: u64 = 20;

struct Scene {
    node: LoneNode,
    session: Session<LoneNode>,
    /// For so many milliseconds the next pipeline lies in the socket.
    pause: u64,
    /// So many milliseconds into the next pipeline, another client sends this request, and a stall of 7 s begins.
    meanwhile: Option<(u64, &'static str)>,
    /// Another client sends this request at every tick.
    beside: Option<&'static str>,
    /// The next pipeline is the rest of the last.
    continues: bool,
    /// Each pipeline is the rest of the last, and the node has had to wait for it.
    trickles: bool,
    outcome: String,
    last_reply: Option<Reply>,
}

impl Scene {
    fn new(has_peers: bool) -> Self {
        let node = if has_peers { LoneNode::among(3) } else { LoneNode::start() };
        let session = Session::new(&node, Anybody(1, Permissions::new(true)), Writer::default());
        Self {
            node,
            session,
            pause: 0,
            meanwhile: None,
            beside: None,
            continues: false,
            trickles: false,
            outcome: String::new(),
            last_reply: None,
        }
    }

    fn take(&mut self, step: &str) {
        let (other, news) = (Some(NodeId(1)), self.node.news.get());
        let news = match step {
            "follower" | "leader" => News::default(),
            "no_replica" => News { hides_replicas: true, ..news },
            "led_elsewhere" => News { leader: other, last_leader: other, ..news },
            "leader_dead" => News { leader: other, leader_has_died: true, ..news },
            "cut_off" => News { last_leader: other, ..news },
            "cannot_elect" => News { cannot_elect: true, ..news },
            "window_full" => return self.fill_window(),
            "stopping" => return self.session.stop_holding(&self.node),
            "durable" => return self.make_durable(),
            _ if let Some(ms) = step.strip_prefix("stall_") => {
                return self.node.stalled_until.set(self.node.now().time + Duration::from_millis(ms.parse().unwrap()));
            }
            _ if let Some(ms) = step.strip_prefix("paused_") => return self.pause = ms.parse().unwrap(),
            pipeline => return self.send(pipeline),
        };
        self.node.news.set(news);
    }

    /// Makes `b` and `{b}...` durable keys.
    fn make_durable(&self) {
        let rule = DurableRule { version: 1, patterns: "b {b}*".into(), ..Default::default() };
        self.node.lock(0).unwrap().set_durable_rule(rule);
        self.node.run_round(1);
    }

    /// Another client writes to the shard of `b`. The write ages in a stall until the shard takes no more.
    fn fill_window(&self) {
        self.send_as_other("SET {b}filler 1");
        while self.node.lock(0).unwrap().writable(self.node.now()).is_ok() {
            self.node.run_round(TICK_MS);
        }
    }

    fn send_as_other(&self, request: &str) {
        let mut other = Session::new(&self.node, Anybody(2, Permissions::new(true)), Writer::default());
        other.run(&self.node, format!("ED.HOLD 0\r\n{request}\r\n").as_bytes(), true);
    }

    fn send(&mut self, pipeline: &str) {
        let (began, mut input, mut replies) = (self.node.now().time, Vec::new(), Vec::new());
        pipeline.split("; ").for_each(|request| encode_request(&mut input, &Vec::from_iter(request.split(' '))));
        (0..std::mem::take(&mut self.pause) / TICK_MS).for_each(|_| self.node.run_round(TICK_MS));
        self.session.begin_batch(self.continues || self.trickles);
        if std::mem::take(&mut self.continues) {
            self.session.note_backlog();
        }
        self.session.note_arrival(began);
        let patience = PATIENCE + Duration::from_millis(self.meanwhile.map_or(0, |it| it.0));
        while self.node.now().time - began < patience {
            self.beside.inspect(|request| self.send_as_other(request));
            input.drain(..self.session.run(&self.node, &input, true));
            while let Some((reply, length)) = Reply::parse(self.session.unsent()).unwrap() {
                replies.push(summary(&reply));
                self.session.sent(length);
                self.last_reply = Some(reply);
            }
            if (input.is_empty() && !self.session.has_waits()) || self.session.is_finished(false) {
                break;
            }
            let is_due = |&mut (ms, _): &mut _| self.node.now().time - began >= Duration::from_millis(ms);
            if let Some((_, request)) = self.meanwhile.take_if(is_due) {
                self.send_as_other(request);
                self.take("stall_7000");
            }
            self.node.run_round(TICK_MS);
        }
        let forwarded = if self.node.dials.take() > 0 { "forwarded; with no way there, " } else { "" };
        let closed = if self.session.is_finished(false) { ", closed" } else { "" };
        let seconds = (self.node.now().time - began).as_secs_f32();
        self.outcome = format!("{seconds:4.1} s  {forwarded}[{}]{closed}", replies.join(", "));
    }
}

fn summary(reply: &Reply) -> String {
    let Reply::Error(error) = reply else { return "served".into() };
    let text = error.to_string();
    match Vec::from_iter(text.split([' ', ':']))[..] {
        [code @ ("MOVED" | "ASK"), _, node, _] | [code @ "ERR", node, ..] => format!("{code} {node}"),
        _ => error.code().into(),
    }
}

struct Table;

impl Runner for Table {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        let mut arguments = command.consume_args();
        let steps = Vec::from_iter(std::iter::successors(Some(&*command.name), |_| arguments.next_pos()));
        let mut rows: Vec<(String, Vec<&str>)> = Vec::new();
        for (client, greeting) in CLIENTS {
            let mut scene = Scene::new(steps[0] == "follower");
            [greeting].iter().chain(&steps).for_each(|step| scene.take(step));
            match rows.iter_mut().find(|row| row.0 == scene.outcome) {
                Some((_, clients)) => clients.push(client),
                None => rows.push((scene.outcome, vec![client])),
            }
        }
        let mut text = String::new();
        rows.into_iter().try_for_each(|(outcome, clients)| writeln!(text, "{outcome}: {}", clients.join(" ")))?;
        Ok(text)
    }
}

#[test]
fn each_client_is_served_held_forwarded_redirected_or_refused_as_the_table_says() {
    goldenscript::run(&mut Table, "tests/decisions/table").expect("the table is well formed");
}

/// Under `durability remote`, every read of a durable key comes this way.
#[test]
fn the_replica_address_of_a_leader_sends_a_command_to_its_client_address_at_once() {
    for ((client, greeting), command) in CLIENTS.into_iter().flat_map(|it| [(it, "GET b"), (it, "SET b 1")]) {
        let mut scene = Scene::new(false);
        let rule = DurableRule { version: 1, patterns: "b".into(), is_remote: true, ..Default::default() };
        scene.node.lock(0).unwrap().set_durable_rule(rule);
        scene.session.read_from_replicas();
        [greeting, "READONLY", command].into_iter().for_each(|step| scene.take(step));
        let is_sent_on = [" 0.0 s  [MOVED self]", " 0.0 s  [ASK self]"].contains(&&*scene.outcome);
        assert!(is_sent_on, "{client}, {command}: {}", scene.outcome);
    }
}

/// Each of these commands needs a turn of its own, so the pipeline takes 4 s, with a reply at every tick.
#[test]
fn a_long_pipeline_is_served_to_its_end_while_its_replies_keep_the_library_waiting() {
    let pipeline = vec![format!("DEL{}", " b".repeat(3000)); 200].join("; ");
    for (library, is_served) in [("jedis", true), ("carrier-pigeon", true), ("go-redis", false)] {
        let mut scene = Scene::new(false);
        [&format!("GREET {library}"), &pipeline].into_iter().for_each(|step| scene.take(step));
        assert_eq!(scene.outcome.matches("served").count() == 200, is_served, "{library}: {}", scene.outcome);
    }
}

/// The host would drop the rest for a client that has closed only its sending side, as `nc -N` does.
#[test]
fn the_rest_of_a_pipeline_has_not_waited_while_its_replies_have_been_leaving() {
    let (Scene { node, mut session, .. }, mut input) = (Scene::new(false), Vec::new());
    (0..3).for_each(|_| encode_request(&mut input, &[&["DEL"][..], &["b"; 3000]].concat()));
    session.begin_batch(false);
    let began = node.now().time;
    for _ in 0..2 {
        node.run_round(300);
        session.note_arrival(began);
        input.drain(..session.run(&node, &input, true));
        assert!(session.unserved_since() < Some(node.now().time), "no reply has left yet");
        session.sent(session.unsent().len());
        assert_eq!(session.unserved_since(), Some(node.now().time));
    }
}

/// A connection of `library` that was refused a write to a shard which this node now leads.
fn after_the_lead_has_returned(library: &str) -> Scene {
    let (mut scene, greeting) = (Scene::new(false), format!("GREET {library}"));
    [&greeting, "no_replica", "led_elsewhere", "SET b 1", "leader"].into_iter().for_each(|step| scene.take(step));
    scene
}

/// go-redis sends `ASKING` through its pool for pipelines. It would send a pipeline again if the connection closed in its middle.
#[test]
fn a_connection_of_go_redis_whose_ask_was_answered_on_another_is_closed_at_its_next_lone_command() {
    let mut scene = after_the_lead_has_returned("go-redis");
    for (pipeline, outcome) in
        [("SET b 2", "[ASK self]"), ("SET b 3; SET a 1", "[ASK self, served]"), ("SET b 4", "[ASK self], closed")]
    {
        scene.take(pipeline);
        assert!(scene.outcome.ends_with(outcome), "{pipeline}: {}", scene.outcome);
    }
}

/// Other callers share the connection for up to 5 s more. Only one that a caller has taken for itself stays for longer.
#[test]
fn a_connection_of_rueidis_gets_moved_and_then_ask_and_is_closed_only_once_the_library_would_have_left_it() {
    let mut scene = after_the_lead_has_returned("rueidis");
    for (ms, outcome, has_outstayed) in
        [(0, "[MOVED self]", false), (5500, "[ASK self]", false), (1000, "[ASK self]", true)]
    {
        [&format!("paused_{ms}"), "GET b"].into_iter().for_each(|step| scene.take(step));
        assert!(scene.outcome.ends_with(outcome), "{}", scene.outcome);
        assert_eq!(scene.session.has_outstayed(), has_outstayed, "after {ms} ms more");
    }
}

/// The retry is `ASKING`, a write, `ASKING` and a read, and its second half arrives by itself.
#[test]
#[should_panic(expected = "known issue: the read overtakes the write")]
fn the_second_piece_of_a_retry_does_not_overtake_its_refused_first_piece() {
    let mut scene = Scene::new(false);
    ["GREET go-redis", "durable", "paused_1400", "ASKING; SET b 1"].into_iter().for_each(|step| scene.take(step));
    assert!(scene.outcome.contains("[served, ASK"), "{}", scene.outcome);
    scene.take("ASKING; GET b");
    assert!(scene.outcome.contains("[served, ASK"), "known issue: the read overtakes the write");
}
