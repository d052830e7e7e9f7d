//! `edkv slow`: the slowest recent requests of the whole cluster, merged from each node's `ED.SLOW`, and where their time went.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::process::ExitCode;
use std::time::Duration;

use edkv_wire::slow::SlowRequest;
use serde::Serialize;

use crate::cluster_status::ask_each;
use crate::remote::{Remote, Report, line};
use crate::text::table;

/// A longer request is cut short in the table.
const MAX_REQUEST_WIDTH: usize = 60;

/// What to say if a part has most of the time. In the order of [`Parts::micros`](edkv_wire::slow::Parts::micros).
const FINDINGS: [&str; 4] = [
    "queued: the node was busy or paused, or a pipeline was long. Look for a request that ran long at the same time, and \
     for hot keys in `edkv top`",
    "held: a shard had no leader or a full window, heavy commands took turns, or a node forwarded to the leader. Run \
     `edkv status`, and look for blocked writes in `edkv top`",
    "running: the commands were large, or the node had no core. Make them smaller, since they hold up other clients",
    "waiting for durability: a disk or a link is slow, or a zone is down. Compare the nodes' flush times in `edkv top`. \
     If plain puts are listed, give syncs and durable writes their own connection",
];

#[derive(clap::Args)]
pub(crate) struct Args {
    /// How many requests to show, the slowest first
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    /// Leave out requests that ended longer ago than this
    #[arg(long, value_name = "DURATION", default_value = "15m", value_parser = edkv_cluster::parse_duration)]
    since: Duration,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Serialize)]
struct Slowest {
    /// The slowest first.
    requests: Vec<OnNode>,
    /// Why each node that is left out gave no answer.
    unanswered: BTreeMap<String, String>,
    /// The sum of each part, over all recent requests, shown or not.
    #[serde(skip)]
    micros: [u64; 4],
}

#[derive(Serialize)]
struct OnNode {
    node: String,
    total_micros: u64,
    #[serde(flatten)]
    it: SlowRequest,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.remote.observe(async |client| {
        let nodes = client.nodes();
        let answers = ask_each(&client, &nodes, args.remote.timeout, async |node| node.slow_requests().await).await;
        let slowest = Slowest::merge(answers, args.since, args.count as usize);
        let json = serde_json::to_value(&slowest).expect("it is plain data");
        Ok(Report::of_survey(line(slowest.text()), json, nodes.len(), &slowest.unanswered))
    })
}

impl Slowest {
    fn merge(answers: BTreeMap<String, io::Result<Vec<SlowRequest>>>, since: Duration, count: usize) -> Self {
        let (mut requests, mut unanswered) = (Vec::new(), BTreeMap::new());
        for (node, answer) in answers {
            let on_node = |it: SlowRequest| OnNode { node: node.clone(), total_micros: it.parts.total_micros(), it };
            match answer {
                Ok(log) => requests.extend(log.into_iter().map(on_node)),
                Err(error) => drop(unanswered.insert(node, error.to_string())),
            }
        }
        requests.retain(|row| Duration::from_millis(row.it.age_ms) <= since);
        let micros = std::array::from_fn(|part| {
            requests.iter().map(|row| row.it.parts.micros()[part]).fold(0, u64::saturating_add)
        });
        requests.sort_by_key(|row| Reverse(row.total_micros));
        requests.truncate(count);
        Self { requests, unanswered, micros }
    }

    fn text(&self) -> String {
        if self.requests.is_empty() {
            return "No recent request was slow on a node that answered. If clients see slow puts, they may be in another \
                    zone than the leader: run `edkv status --shards`."
                .to_owned();
        }
        let header = ["AGO", "NODE", "TOTAL MS", "QUEUED", "HELD", "RUNNING", "DURABILITY", "CLIENT", "REQUEST"];
        let (_, finding) = self.micros.into_iter().zip(FINDINGS).max().expect("there are four parts");
        format!(
            "{}\n\nThe largest part of the time was spent {finding}.",
            table(&header, self.requests.iter().map(cells))
        )
    }
}

fn cells(OnNode { node, total_micros, it }: &OnNode) -> Vec<String> {
    let ms = |micros: u64| format!("{:.1}", micros as f64 / 1e3);
    let word = |word: &String| if word.is_empty() || word.contains(' ') { format!("\"{word}\"") } else { word.clone() };
    let mut request = Vec::from_iter(it.request.iter().map(word)).join(" ");
    if let Some((end, _)) = request.char_indices().nth(MAX_REQUEST_WIDTH) {
        request.replace_range(end.., "...");
    }
    if it.hides_arguments {
        request += " (hidden)";
    }
    let client = if it.name.is_empty() { &it.address } else { &it.name };
    let first = [format!("{}s", it.age_ms / 1000), node.clone(), ms(*total_micros)];
    first.into_iter().chain(it.parts.micros().map(ms)).chain([client.clone(), request]).collect()
}

#[cfg(test)]
mod tests {
    use edkv_wire::slow::Parts;

    use super::*;

    #[test]
    fn the_slowest_recent_requests_come_first_and_the_finding_counts_those_that_are_not_shown() {
        let request = |age_ms, held_micros, durability_micros| SlowRequest {
            age_ms,
            parts: Parts { held_micros, durability_micros, ..Parts::default() },
            request: ["SET", "a key", &"x".repeat(100)].map(String::from).into(),
            name: "billing".into(),
            ..SlowRequest::default()
        };
        let answers = [
            ("a0", Ok(vec![request(0, 0, 20_000), request(99_000, 900_000, 0)])),
            ("b0", Ok(vec![request(2500, 30_000, 500), request(0, 0, 20_000)])),
            ("c0", Err(io::Error::other("down"))),
        ];
        let slowest =
            Slowest::merge(answers.map(|(node, it)| (node.to_owned(), it)).into(), Duration::from_secs(60), 1);
        let text = slowest.text();
        let lines = Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" ")));
        assert_eq!(lines[1], format!("2s b0 30.5 0.0 30.0 0.0 0.5 billing SET \"a key\" {}...", "x".repeat(48)));
        assert!(lines.len() == 4 && lines[3].contains("spent waiting for durability"), "{text}");
        assert_eq!(Vec::from_iter(slowest.unanswered.keys()), ["c0"]);
    }
}
