//! Runs a scenario's calls with the Rust or the Python client. The Python side is
//! `clients/python/tests/scenario_driver.py`.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use edkv_client::{Cause, Client, Error, Fate, Options, Put, ReadCommands, Reads, Receipt, Scope};
use tokio::sync::mpsc::UnboundedSender;

use crate::data_calls::{SharedFeed, answer, bytes, data_call, follow, reply};
use crate::fake::receipt;

const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python");

/// Carries `NAME began` once later calls are sure to be ordered after the call, and `NAME OUTCOME` when the call ends.
type Said = UnboundedSender<String>;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Language {
    Rust,
    Python,
    Asyncio,
}

pub(crate) enum Driver {
    Rust(Client, Scope, SharedFeed, Said),
    Python(Child),
}

impl Driver {
    pub(crate) async fn connect(language: Language, options: &BTreeMap<String, String>, said: Said) -> Self {
        if let Language::Python | Language::Asyncio = language {
            let mut python = Command::new("python3");
            python.arg(format!("{PYTHON}/tests/scenario_driver.py"));
            python.arg(if let Language::Python = language { "blocking" } else { "asyncio" });
            python.args(options.iter().map(|(name, value)| format!("{name}={value}")));
            let mut child = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            let lines = BufReader::new(child.stdout.take().unwrap()).lines();
            std::thread::spawn(move || lines.map_while(Result::ok).try_for_each(|line| said.send(line)));
            return Self::Python(child);
        }
        let time = |name: &str| options[name].parse().map_or(Duration::MAX, Duration::from_secs_f64);
        let dial = options.get("dial").cloned();
        let seeds = options["seeds"].split(',');
        let options = Options {
            timeout: time("timeout"),
            reply_timeout: time("reply_timeout"),
            suspect_after: time("suspect_after"),
            dial: Arc::new(move |address| dial.clone().unwrap_or(address.to_owned())),
            ..Options::default()
        };
        let client = Client::connect_with(seeds, options).await.unwrap();
        Self::Rust(client.clone(), client.scope(), Arc::default(), said)
    }

    pub(crate) fn begin(&mut self, name: &str, call: &[&str]) {
        let (name, call) = (name.to_owned(), call.join(" "));
        match self {
            Self::Python(child) => writeln!(child.stdin.as_mut().unwrap(), "{name} {call}").unwrap(),
            Self::Rust(client, scope, feed, said) => {
                let (client, scope, feed, said) = (client.clone(), scope.clone(), feed.clone(), said.clone());
                // The runtime has one thread, so nobody reads `began` until the call first waits.
                tokio::spawn(async move {
                    said.send(format!("{name} began"))?;
                    let outcome = match &call.split(' ').collect::<Vec<_>>()[..] {
                        call if call[0].starts_with("feed") => follow(&client, &feed, call).await,
                        call => make(&client, &scope, call).await,
                    };
                    said.send(format!("{name} {}", outcome.unwrap_or_else(describe)))
                });
            }
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        if let Self::Python(child) = self {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

async fn make(client: &Client, scope: &Scope, call: &[&str]) -> Result<String, Error> {
    Ok(match *call {
        ["put", key, value, ref ttl @ ..] => {
            let ttl = ttl.first().map(|ttl| Duration::from_secs_f64(ttl.parse().unwrap()));
            short(client.put_with(key, value, Put { ttl, durable: false }).await?.receipt)
        }
        ["put_zeros", key, length] => short(client.put(key, vec![0; length.parse().unwrap()]).await?.receipt),
        [get @ ("get" | "get_durable"), key] => {
            let answer = if get == "get" { client.get(key) } else { client.get_durable(key) }.await?;
            format!("{} {}", answer.value.unwrap().escape_ascii(), short(answer.receipt))
        }
        [del @ ("del" | "del_durable"), key] => {
            let answer = if del == "del" { client.del(key) } else { client.del_durable(key) }.await?;
            format!("{} {}", if answer.value { "existed" } else { "absent" }, short(answer.receipt))
        }
        ["mark", key] => short(client.mark(key).await?.receipt),
        ["zones", ref keys @ ..] => {
            let zones = client.zones().await?;
            Vec::from_iter(keys.iter().map(|key| zones.of(key).unwrap_or("none"))).join(" ")
        }
        ["sync", from] => short(client.sync(receipt(from)).await?.receipt),
        ["fate", about] => fate(Some(client.fate(receipt(about)).await?.value == Fate::Durable)).to_owned(),
        ["command", name, key, argument] => command(client, name, key, argument).await?,
        ["durably", ref steps @ ..] => client.durably(|reads| read(client, reads, steps)).await?,
        ["get_after_durably", key] => match client.durably(async |reads| Ok(reads)).await?.get(key).await {
            Err(Error::Rejected(_)) => "too late".to_owned(),
            answer => short(answer?.receipt),
        },
        ["scope.command", name, key, ref rest @ ..] => answer(scope.command(name, key, &bytes(rest)), reply).await?,
        [
            "scope.put" | "scope.get" | "scope.del" | "scope.mark" | "scope.mark_all" | "scope.sync" | "scope.adopt",
            ..,
        ] => make_in_scope(scope, call).await.map(|()| "ok".to_owned())?,
        _ => match call[0].strip_prefix("scope.") {
            Some(name) => data_call(scope, name, &call[1..]).await?,
            None => data_call(client, call[0], &call[1..]).await?,
        },
    })
}

async fn command(client: &Client, name: &str, key: &str, argument: &str) -> Result<String, Error> {
    Ok(reply(client.command(name, key, &[argument.as_bytes()]).await?.value))
}

async fn read(client: &Client, reads: Reads, steps: &[&str]) -> Result<String, Error> {
    let mut found = Vec::new();
    for step in steps.chunks(2) {
        match *step {
            ["get", key] => found.push(short(reads.get(key).await?.receipt)),
            ["adopt", written] => reads.adopt(receipt(written)),
            ["zcard", key] => found.push(answer(reads.zcard(key), |count| count.to_string()).await?),
            ["hget", key] => {
                reads.mark(key).await?;
                found.push(command(client, "HGET", key, "fare").await?);
            }
            _ => panic!("there is no step {step:?}"),
        }
    }
    Ok(found.join(" "))
}

async fn make_in_scope(scope: &Scope, call: &[&str]) -> Result<(), Error> {
    match *call {
        ["scope.put", key] => scope.put(key, "1").await.map(drop),
        ["scope.get", key] => scope.get(key).await.map(drop),
        ["scope.del", key] => scope.del(key).await.map(drop),
        ["scope.mark", key] => scope.mark(key).await.map(drop),
        ["scope.mark_all"] => scope.mark_all().await,
        ["scope.sync"] => scope.sync().await,
        ["scope.adopt", receipts, ref history @ ..] => {
            let history = history.first().map_or(0xf, |history| history.parse().unwrap());
            let [shards, epoch, indexes] = &receipts.split('-').map(numbers).collect::<Vec<_>>()[..] else { panic!() };
            for shard in shards.clone() {
                let first = Receipt { history, shard: shard as u32, epoch: epoch.start, index: 0 };
                indexes.clone().for_each(|index| scope.adopt(Receipt { index, ..first }));
            }
            Ok(())
        }
        _ => panic!("there is no call {call:?}"),
    }
}

/// `first..end`, or one number.
fn numbers(text: &str) -> Range<u64> {
    let mut bounds = text.split("..").map(|number| number.parse().unwrap());
    let first = bounds.next().unwrap();
    first..bounds.next().unwrap_or(first + 1)
}

pub(crate) fn short(Receipt { shard, epoch, index, .. }: Receipt) -> String {
    format!("{shard}-{epoch}-{index}")
}

fn fate(survived: Option<bool>) -> &'static str {
    survived.map_or("undecided", |survived| if survived { "safe" } else { "gone" })
}

fn describe(error: Error) -> String {
    let lost = match error {
        Error::Lost(lost) => lost,
        Error::Unavailable { cause: Cause::Unreachable { .. }, .. } => return "unreachable".to_owned(),
        Error::Unavailable { .. } | Error::Connect(_) => return "unavailable".to_owned(),
        Error::Unknown { .. } => return "unknown".to_owned(),
        Error::Rejected(_) => return "rejected".to_owned(),
    };
    let cuts = lost.losses.iter().map(|cut| format!("lost {} {} {}", cut.epoch, cut.last_index, short(cut.resume)));
    let runs = lost.operations.chunk_by(|one, next| one.survived == next.survived);
    let runs = runs.map(|run| format!("{} {}", run.len(), fate(run[0].survived)));
    cuts.chain(lost.truncated.then(|| "truncated".to_owned())).chain(runs).collect::<Vec<_>>().join(", ")
}
