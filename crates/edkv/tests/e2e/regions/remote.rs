//! `durability remote`.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edkv_client::Client;
use edkv_lab::{Cluster, Connection, Options, PATIENCE, wait_for, wait_until};
use edkv_wire::resp::Reply;

use super::promoting::recover;
use super::{Regions, call, check_error, expect, promote, seeds};
use crate::backups::backup_and_inspect::edkv;
use crate::security::users::{log_in, say};
use crate::support::{Router, address, bulk, led_by_a0, ok, receipt, single};

pub(super) fn set(cluster: &Cluster, name: &str, value: &str) -> Result<()> {
    expect(cluster, &["config", "set", name, value], 0, value).map(drop)
}

/// Sends a command that is safe to repeat, until it succeeds.
pub(super) fn confirm(cluster: &Cluster, command: &str) -> Result<Reply> {
    wait_for(command, || match call(&mut Router::new(cluster), command)? {
        Reply::Error(error) => Err(error.into()),
        reply => Ok(reply),
    })
}

#[test]
fn without_its_standby_a_source_takes_puts_and_confirms_nothing() -> Result<()> {
    let options = Options { shards: 1, has_replica_addresses: true, ..single() };
    // Syncs then cover a family of shards.
    let Regions { east, west, wan } = &Regions::start_after(options.clone(), options, |east| {
        expect(east, &["config", "set", "durability", "remote"], 2, "needs a standby")?;
        expect(east, &["split", "--to", "2"], 0, "").map(drop)
    })?;
    let node = east.node("a0");
    // The write is to a plain key, so only its id makes its repeats wait. Under `remote` it would be refused.
    let repeat = "ED.ONCE tips 1 WHOLE INCR tips";
    confirm(east, repeat)?;
    set(east, "durability", "remote")?;
    set(east, "durable_keys", "bill:*")?;
    wait_until("a durable user", || {
        Ok(say(&mut node.connect()?, "ACL SETUSER biller on >pw ~* +@all durable")? == "OK")
    })?;
    let copied = west.current_placement()?;
    assert_eq!((copied.settings.durable_keys.as_str(), &*copied.users.durable_names()), ("bill:*", "biller"));
    expect(west, &["config", "set", "durability", "remote"], 2, "needs a standby")?;
    expect(east, &["detach"], 2, "durability region")?;
    expect(west, &["follow", &seeds(east), "--discard"], 1, "durability region")?;
    wait_until("the refusal of a plain key", || {
        Ok(say(&mut node.connect()?, "ED.ONCE tips 2 WHOLE INCR tips")?.contains("durable_keys"))
    })?;
    assert_eq!(confirm(east, "ED.ONCE bill:tips 1 WHOLE INCR bill:tips")?, Reply::Int(1));
    let mark = receipt(&confirm(east, "ED.MARK trip WHOLE")?)?;
    let sync = format!("ED.SYNC trip {mark}");
    assert_eq!(confirm(east, repeat)?, Reply::Int(1));
    receipt(&confirm(east, &sync)?)?;

    wan.cut();
    let send = |mut connection: Connection, command: &str| {
        connection.send(&Vec::from_iter(command.split(' '))).map(|()| (connection, command.to_owned()))
    };
    let check_refused = |sent: Vec<(Connection, String)>| {
        sent.into_iter().try_for_each(|(mut connection, command)| {
            let reply = connection.receive()?;
            ensure!(matches!(&reply, Reply::Error(it) if it.code() != "ERR"), "{command} has got {reply:?}");
            Ok(())
        })
    };
    let send_all = |commands: &[&str]| commands.iter().map(|it| send(node.connect()?, it)).collect::<Result<Vec<_>>>();
    // The standby has all that these vouch for, but may have been promoted.
    check_refused(send_all(&[&sync, &format!("ED.FATE trip {mark}"), repeat, "DEL bill:0", "ED.DEL none DURABLE"])?)?;
    assert_eq!(call(&mut Router::new(east), "SET trip taken")?, ok());
    wait_until("a write in doubt", || Ok(say(&mut node.connect()?, "SET bill:1 due EX 9000")?.contains("UNKNOWN")))?;
    let mut sent = send_all(&["GET bill:1", "ED.GET trip DURABLE", "KEYS *", "ED.SET fare due DURABLE"])?;
    sent.push(send(log_in(node, "biller")?, "GET trip")?);
    for command in ["GET bill:1", "ED.GET trip DURABLE"] {
        sent.push(send(Connection::open(node.addresses().replica.context("it has one")?, PATIENCE)?, command)?);
    }
    check_refused(sent)?;
    wait_until("a read for this region", || Ok(say(&mut node.connect()?, "READONLY; GET trip")?.contains("taken")))?;
    wait_for("the warning", || {
        edkv(east, &["status"], "", 7).and_then(|it| it.find("Nothing is confirmed").context(it))
    })?;
    expect(east, &["backup", "saved"], 0, "")?;

    set(east, "durability", "region")?;
    receipt(&confirm(east, &sync)?)?;
    let printed = edkv(east, &["config", "set", "durability", "remote", "--timeout=3s"], "", 6)?;
    assert!(printed.contains("nothing changed"), "{printed}");
    wan.heal();
    set(east, "durability", "remote")?;
    assert_eq!(call(&mut Router::new(west), "GET bill:1")?, bulk("due"));
    Ok(())
}

#[test]
fn a_recovered_source_confirms_nothing_until_the_operator_decides() -> Result<()> {
    let Regions { east, west, .. } = &Regions::start(Options { shards: 1, ..led_by_a0() })?;
    set(east, "durability", "remote")?;
    confirm(east, "ED.SET fare due DURABLE")?;
    recover(east)?;
    check_error(&call(&mut Router::new(east), "ED.SET fare paid DURABLE")?, "UNKNOWN");
    set(east, "durability", "region")?;
    confirm(east, "ED.SET fare paid DURABLE")?;
    expect(west, &["follow", &seeds(east), "--discard"], 0, "")?;
    set(east, "durability", "remote")?;
    assert_eq!(call(&mut Router::new(west), "GET fare")?, bulk("paid"));
    Ok(())
}

/// One try to save a new key, and how it ended.
struct Try {
    key: String,
    sent: Instant,
    is_confirmed: bool,
}

/// What the billers have sent and got. A key begins with its biller's name.
#[derive(Default)]
pub(super) struct Record {
    tries: Mutex<Vec<Try>>,
    is_over: AtomicBool,
}

impl Record {
    /// The names of the billers: on our client, and on a stock library in each region.
    pub(super) const OURS: &str = "trip:";
    pub(super) const EAST: &str = "bill:east:";
    pub(super) const WEST: &str = "bill:west:";

    /// Runs `story` while the billers work.
    pub(super) fn of<T>(regions: &Regions, story: impl FnOnce(&Self) -> Result<T>) -> Result<(Self, T)> {
        let Regions { east, west, .. } = regions;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let cluster_id = east.current_placement()?.ids.pop().map(|id| id.to_string());
        let options = edkv_client::Options { cluster_id, ..Default::default() };
        let client =
            runtime.block_on(Client::connect_with([seeds(east), seeds(west)].join(",").split(','), options))?;
        let record = Self::default();
        let with_ours = async |key: &str| {
            let scope = client.scope();
            scope.put(key, key).await?;
            Ok(scope.sync().await?)
        };
        let with_a_library = |name, cluster| {
            let (urls, mut kept) = (["a0", "b0", "c0"].map(|id| format!("redis://{}", address(cluster, id))), None);
            runtime.block_on(record.bill(name, async |key: &str| {
                let mut connection = match kept.take() {
                    Some(connection) => connection,
                    None => redis::cluster::ClusterClient::new(urls.clone())?.get_async_connection().await?,
                };
                redis::cmd("SET").arg(key).arg(key).arg("EX").arg(9000).exec_async(&mut connection).await?;
                kept = Some(connection);
                Ok(())
            }));
        };
        let outcome = std::thread::scope(|scope| {
            scope.spawn(|| runtime.block_on(record.bill(Self::OURS, with_ours)));
            scope.spawn(|| with_a_library(Self::EAST, east));
            scope.spawn(|| with_a_library(Self::WEST, west));
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| story(&record)));
            record.is_over.store(true, Relaxed);
            outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })?;
        Ok((record, outcome))
    }

    async fn bill(&self, name: &str, mut save: impl AsyncFnMut(&str) -> Result<()>) {
        for number in (0..).take_while(|_| !self.is_over.load(Relaxed)) {
            let (key, sent) = (format!("{name}{number}"), Instant::now());
            let is_confirmed = matches!(tokio::time::timeout(Duration::from_secs(5), save(&key)).await, Ok(Ok(())));
            self.tries.lock().unwrap().push(Try { key, sent, is_confirmed });
            tokio::time::sleep(Duration::from_millis(if is_confirmed { 1 } else { 100 })).await;
        }
    }

    fn count(&self, name: &str, since: Instant, test: impl Fn(&Try) -> bool) -> usize {
        self.tries.lock().unwrap().iter().filter(|it| it.key.starts_with(name) && it.sent >= since && test(it)).count()
    }

    /// Waits until each of these billers has had some more confirmations.
    pub(super) fn await_bills(&self, names: &[&str]) -> Result<()> {
        let since = Instant::now();
        wait_until("billing", || Ok(names.iter().all(|name| self.count(name, since, |it| it.is_confirmed) >= 5)))
    }

    /// Checks that `cluster` has every key that was confirmed.
    pub(super) fn check_kept_by(&self, cluster: &Cluster) -> Result<()> {
        let mut router = Router::new(cluster);
        self.tries.lock().unwrap().iter().filter(|it| it.is_confirmed).try_for_each(|Try { key, .. }| {
            ensure!(router.call(&["GET", key])? == bulk(key), "{key} was confirmed, and is lost");
            Ok(())
        })
    }
}

#[test]
fn billing_loses_nothing_with_a_region_and_two_regions_never_both_confirm() -> Result<()> {
    let regions @ Regions { east, west, wan } = &Regions::start(Options { shards: 3, ..led_by_a0() })?;
    set(east, "durability", "remote")?;
    set(east, "durable_keys", "bill:*")?;
    let (record, promoted_at) = Record::of(regions, |record| {
        let in_the_east = [Record::OURS, Record::EAST];
        for (cluster, is_a_crash) in [(east, true), (west, true), (east, false), (west, false)] {
            record.await_bills(&in_the_east)?;
            let node = cluster.node("a0");
            if is_a_crash {
                node.kill()
            } else {
                node.stop()?
            }
            record.await_bills(&in_the_east)?;
            node.start()?;
            cluster.wait_ready()?;
        }
        record.await_bills(&in_the_east)?;
        wan.cut();
        promote(west)?;
        let promoted_at = Instant::now();
        record.await_bills(&[Record::WEST])?;
        wait_until("late tries", || Ok(in_the_east.iter().all(|name| record.count(name, promoted_at, |_| true) > 0)))?;
        east.kill_all();
        record.await_bills(&[Record::OURS]).map(|()| promoted_at)
    })?;
    record.check_kept_by(west)?;
    assert_eq!(record.count(Record::EAST, promoted_at, |it| it.is_confirmed), 0);
    expect(west, &["config"], 0, "durability = region").map(drop)
}
