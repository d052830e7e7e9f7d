//! The Rust and Python clients and `edkv status`, when the nodes that they know are gone or unreachable.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write, copy};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_client::Client;
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Options, wait_for};

use crate::support::{Process, ROOT, address, led_by_a0, ok, serve, single, start};
use crate::tools::init::edkv;

/// Reads the key `fare`, and returns the value or the error message.
type Reader = Box<dyn FnMut() -> Result<String>>;

#[test]
#[ignore = "cargo xtask compat"]
fn clients_find_a_cluster_whose_every_node_was_replaced_through_the_name_of_their_seed() -> Result<()> {
    let cluster = with_a_fare(Options { spares_per_zone: 1, ..led_by_a0() })?;
    let target = Arc::new(Mutex::new(cluster.node("b0").addresses().client));
    let mut readers = readers_in_zone_b(&cluster, &name_for(target.clone())?)?;
    all_say(&mut readers, &["1250"])?;

    for old in cluster.nodes() {
        let new = cluster.start_spare(old.zone())?;
        cluster.admin(&AdminOp::Replace { old: old.id().to_owned(), new: new.entry() })?;
        old.wait_for_exit()?;
        cluster.wait_ready()?;
    }
    *target.lock().unwrap() = cluster.node("c1").addresses().client;
    all_say(&mut readers, &["1250"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn clients_say_that_a_leader_is_up_but_out_of_their_reach() -> Result<()> {
    let cluster = with_a_fare(led_by_a0())?;
    let mut readers = readers_in_zone_b(&cluster, &address(&cluster, "b0"))?;
    all_say(&mut readers, &["1250"])?;
    cluster.change_network(|network| network.partition("clients-b", "a0"));
    all_say(&mut readers, &["is up, but this client cannot reach it", &address(&cluster, "a0")])?;

    // Now the shard has no leader, so the error must not blame the clients' network.
    [cluster.node("a0"), cluster.node("c0")].iter().for_each(|node| node.kill());
    cluster.heal();
    wait_for("b0 to miss its leader", || {
        ensure!(cluster.node("b0").shards()?.iter().all(|shard| shard.leader.is_none()));
        Ok(())
    })?;
    for reader in &mut readers {
        let said = reader()?;
        ensure!(said.contains("is unavailable") && !said.contains("is up"), "{said}");
    }
    Ok(())
}

/// As when one pod gets the old address of another, and the DNS is late.
#[test]
#[ignore = "cargo xtask compat"]
fn clients_dial_again_if_the_leaders_name_led_to_another_node() -> Result<()> {
    let cluster = with_a_fare(led_by_a0())?;
    let target = Arc::new(Mutex::new(cluster.node("b0").addresses().client));
    let mut dial_overrides = HashMap::from(["b0", "c0"].map(|node| (address(&cluster, node), address(&cluster, node))));
    dial_overrides.insert(address(&cluster, "a0"), name_for(target.clone())?);
    let mut readers = readers(&address(&cluster, "c0"), dial_overrides)?;
    all_say(&mut readers, &["is unavailable"])?;
    *target.lock().unwrap() = cluster.node("a0").addresses().client;
    all_say(&mut readers, &["1250"])
}

/// Restarts `a0` so that it takes clients elsewhere than the cluster says, as for a moment after its address has changed.
fn move_a0s_clients(cluster: &Cluster) -> Result<String> {
    let elsewhere = cluster.node("a1").addresses().client.to_string();
    cluster.node("a0").stop()?;
    cluster.node("a0").start_stand_in(serve(cluster).args(["--listen-client", &elsewhere]))?;
    Ok(elsewhere)
}

#[test]
fn status_counts_a_node_that_answers_only_at_the_address_that_it_was_given() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..single() })?;
    let elsewhere = move_a0s_clients(&cluster)?;
    let printed = wait_for("every shard to count", || edkv(&cluster, &["status", "--addr", &elsewhere], 7))?;
    assert!(printed.contains(&format!("It does at {elsewhere}")) && !printed.contains("recover"), "{printed}");
    Ok(())
}

#[test]
fn status_advises_no_recovery_of_a_shard_whose_leader_is_silent_only_to_it() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..led_by_a0() })?;
    move_a0s_clients(&cluster)?;
    cluster.node("c0").stop()?;
    wait_for("b0 to follow a0", || {
        let printed = edkv(&cluster, &["status"], 6)?;
        ensure!(printed.contains("b0 follows a0") && !printed.contains("recover"), "{printed}");
        Ok(())
    })
}

fn with_a_fare(options: Options) -> Result<Cluster> {
    let cluster = start(options)?;
    assert_eq!(cluster.node("a0").connect()?.call(&["SET", "fare", "1250"])?, ok());
    Ok(cluster)
}

fn all_say(readers: &mut [Reader], words: &[&str]) -> Result<()> {
    readers.iter_mut().zip(["Rust", "Python"]).try_for_each(|(reader, language)| {
        wait_for(&format!("the {language} client to say {words:?}"), || {
            let said = reader()?;
            ensure!(words.iter().all(|word| said.contains(word)), "it said {said:?}");
            Ok(())
        })
    })
}

fn readers_in_zone_b(cluster: &Cluster, seed: &str) -> Result<[Reader; 2]> {
    let dial_overrides =
        cluster.client_dial_overrides("b")?.into_iter().map(|(node, way)| (node.to_string(), way.to_string()));
    readers(seed, dial_overrides.collect())
}

fn readers(seed: &str, dial_overrides: HashMap<String, String>) -> Result<[Reader; 2]> {
    let mut python = Command::new("python3");
    python.arg(format!("{ROOT}/clients/python/tests/reader.py")).arg(seed);
    python.args(dial_overrides.iter().map(|(node, way)| format!("{node}={way}")));
    let mut python = Process(python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(python.0.stdout.take().context("it was asked for")?).lines();
    let in_python = move || {
        // The closure captures the whole process, so the process lives as long as the reader.
        let python = &mut python;
        writeln!(python.0.stdin.as_mut().context("it was asked for")?, "fare")?;
        Ok(lines.next().context("the script has ended")??)
    };

    let (dial, suspect_after) = (Arc::new(move |node: &str| dial_overrides[node].clone()), Duration::from_millis(500));
    let options = edkv_client::Options { dial, suspect_after, ..Default::default() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let client = runtime.block_on(Client::connect_with([seed], options))?;
    let in_rust = move || match runtime.block_on(async { client.get("fare").await }) {
        Ok(answer) => Ok(String::from_utf8(answer.value.unwrap_or_default())?),
        Err(error) => Ok(error.to_string()),
    };
    Ok([Box::new(in_rust), Box::new(in_python)])
}

/// A host name and port that forward to the current `target` when dialled, since a test cannot change the DNS.
fn name_for(target: Arc<Mutex<SocketAddr>>) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let name = format!("localhost:{}", listener.local_addr()?.port());
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let Ok(node) = TcpStream::connect(*target.lock().unwrap()) else { continue };
            let ends = Arc::new([caller, node]);
            for (ends, from) in [(ends.clone(), 0), (ends, 1)] {
                thread::spawn(move || {
                    let _ = copy(&mut &ends[from], &mut &ends[1 - from]);
                    ends[1 - from].shutdown(Shutdown::Both)
                });
            }
        }
    });
    Ok(name)
}
