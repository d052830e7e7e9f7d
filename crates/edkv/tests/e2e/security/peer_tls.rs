//! Mutual TLS between nodes.

use std::cell::Cell;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use edkv_cluster::{AdminOp, NodeEntry, Placement};
use edkv_core::Frame;
use edkv_core::bootstrap::Answer;
use edkv_lab::{Authority, Cluster, Issued, Options, PATIENCE, wait_for};
use edkv_secure::{Acceptor, Authorities, Connector, Identity};
use edkv_wire::Versions;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::support::{EDKV, Records, Router, complaint, serve, single, small, start, wait_until};

fn identity(issued: &Issued) -> Result<Identity> {
    Ok(Identity::load(&issued.certificate, &issued.key)?)
}

pub(crate) async fn line(stream: &mut (impl AsyncRead + Unpin)) -> Result<String> {
    let mut line = String::new();
    BufReader::with_capacity(1, stream).read_line(&mut line).await?;
    Ok(line)
}

/// Certificates that must not be accepted for `node`.
fn bad_certificates(cluster: &Cluster, node: &str) -> Result<Vec<Issued>> {
    let (ours, name) = (&cluster.secrets().context("it is secure")?.authority, format!("{node}.lab.edkv"));
    let foreign = Authority::create(&cluster.dir().join("foreign"))?;
    let other_cluster = format!("{node}.other.edkv");
    let misnamed = ["c0.lab.edkv", &other_cluster, &format!("{}.lab.edkv", node.to_uppercase()), "*.lab.edkv"];
    [foreign.issue(&name), ours.issue_expired(&name)].into_iter().chain(misnamed.map(|it| ours.issue(it))).collect()
}

/// Listens in place of `b0` until `a0` connects. Returns the connection and its first line.
async fn intercept(listener: &TcpListener) -> Result<(TcpStream, String)> {
    loop {
        let (mut tcp, _) = listener.accept().await?;
        let greeting = line(&mut tcp).await?;
        if greeting.ends_with(" a0 b0\n") && line(&mut tcp).await? == "starttls\n" {
            return Ok((tcp, greeting));
        }
    }
}

/// Answers a connection from `a0` with the certificate `shown`. Returns the details that `a0` then sent, if any.
async fn answer_as_b0(listener: &TcpListener, shown: &Issued) -> Result<Option<String>> {
    let (mut call, acceptor) = (intercept(listener).await?.0, Acceptor::new(&identity(shown)?, None));
    call.write_all(b"proceed b0\n").await?;
    let details = async { line(&mut acceptor.accept(call).await?).await };
    Ok(details.await.ok().filter(|details| !details.is_empty()))
}

/// Whether `a0` accepts a connection with this first line, certificate and details.
async fn is_welcome(cluster: &Cluster, greeting: &str, shown: Option<&Issued>, details: &str) -> Result<bool> {
    let authorities = Authorities::load(&cluster.secrets().context("it is secure")?.authority.certificate())?;
    let connector = Connector::new(&authorities, shown.map(identity).transpose()?.as_ref());
    let mut tcp = TcpStream::connect(cluster.node("a0").addresses().listen_peer).await?;
    tcp.write_all(format!("{greeting}starttls\n").as_bytes()).await?;
    assert_eq!(line(&mut tcp).await?, "proceed a0\n");
    let answer = async {
        let mut stream = connector.connect("a0.lab.edkv", tcp).await?;
        stream.write_all(details.as_bytes()).await?;
        match line(&mut stream).await? {
            asked if asked.starts_with("since") => line(&mut stream).await,
            answer => Ok(answer),
        }
    };
    Ok(answer.await.is_ok_and(|answer| answer.starts_with("welcome")))
}

#[tokio::test]
async fn a_node_deals_only_with_the_holder_of_a_good_certificate_for_the_name_that_it_claims() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    let (a0, b0) = (cluster.node("a0"), cluster.node("b0"));
    let records = Records::small(0..100);
    Router::new(&cluster).save(&records)?;
    b0.stop()?;

    let listener = TcpListener::bind(b0.addresses().listen_peer).await?;
    let good = cluster.secrets().context("it is secure")?.authority.issue("b0.lab.edkv")?;
    let greeting = intercept(&listener).await?.1.replace(" a0 b0\n", " b0 a0\n");
    let overheard = answer_as_b0(&listener, &good).await?.context("a0 refused a good certificate")?;
    let details_of = |number| format!("{} 0 {number} r3\n", overheard.split(' ').next().unwrap_or_default());
    let details = details_of(cluster.placement().node_named("b0").context("it is an initial node")?.number);
    assert!(is_welcome(&cluster, &greeting, Some(&good), &details).await?);

    assert!(!is_welcome(&cluster, &greeting, Some(&good), &details_of(99)).await?);
    assert!(!is_welcome(&cluster, &greeting, None, &details).await?);
    // A placement query is the least that a node can ask for.
    let query = greeting.replace(" a0\n", " *\n");
    assert!(is_welcome(&cluster, &query, Some(&good), "*\n").await?);
    assert!(!is_welcome(&cluster, &query, None, "*\n").await?);
    for bad in bad_certificates(&cluster, "b0")? {
        assert!(!is_welcome(&cluster, &query, Some(&bad), "*\n").await?, "{bad:?}");
        assert!(!is_welcome(&cluster, &greeting, Some(&bad), &details).await?, "{bad:?}");
        assert_eq!(answer_as_b0(&listener, &bad).await?, None, "{bad:?}");
    }
    for plain in [format!("{greeting}{details}"), format!("{query}*\n")] {
        let mut outsider = TcpStream::connect(a0.addresses().listen_peer).await?;
        outsider.write_all(plain.as_bytes()).await?;
        assert!(line(&mut outsider).await?.starts_with("refused"));
    }
    for why in ["expired", "is not for b0.lab.edkv", "has a certificate"] {
        wait_until(why, || Ok(a0.log().contains(why)))?;
    }
    Router::new(&cluster).check(&records)
}

#[tokio::test]
async fn a_good_certificate_for_a_node_that_was_never_added_gets_nothing() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    let (a0, b0, authority) =
        (cluster.node("a0"), cluster.node("b0"), &cluster.secrets().context("it is secure")?.authority);
    let id = a0.placement()?.cluster_id;
    b0.stop()?;
    let greeting = intercept(&TcpListener::bind(b0.addresses().listen_peer).await?).await?.1;
    let from = |node: &str, to: &str| greeting.replace(" a0 b0\n", &format!(" {node} {to}\n"));
    let (member, outsider) = (authority.issue("b0.lab.edkv")?, authority.issue("z9.lab.edkv")?);
    assert!(is_welcome(&cluster, &from("b0", "a0"), Some(&member), &format!("{id} 0 1 r3\n")).await?);
    assert!(!is_welcome(&cluster, &from("b0", "a0"), Some(&member), &format!("{:016x} 0 1 r3\n", !id.0)).await?);

    // The impostor offers a placement that includes itself, whether or not it is asked for one.
    let forged = a0.placement()?.apply(&AdminOp::Add(NodeEntry {
        id: "z9".into(),
        client: "z9:1".into(),
        peer: "z9:2".into(),
        http: None,
        replica: None,
        ..b0.entry()
    }))?;
    let offer = serde_json::to_string(&forged.and_then(|forged| forged.since(0)))?;
    for number in [1, 3, 99] {
        assert!(
            !is_welcome(&cluster, &from("z9", "a0"), Some(&outsider), &format!("{id} 0 {number} r3\n{offer}\n"))
                .await?
        );
    }
    assert!(!is_welcome(&cluster, &from("z9", "*"), Some(&outsider), &format!("{id}\n")).await?);
    assert!(a0.placement()?.node_named("z9").is_none());
    Ok(())
}

/// The placement of `a0`, with the stranger `z9` added as node 3.
fn with_stranger(cluster: &Cluster) -> Result<Placement> {
    let (client, peer) = ("z9:1".into(), "z9:2".into());
    let stranger = NodeEntry { id: "z9".into(), client, peer, http: None, ..cluster.node("b0").entry() };
    cluster.node("a0").placement()?.apply(&AdminOp::Add(stranger))?.context("it is a change")
}

/// Dials `a0` as `z9`, offers `forged` if `a0` asks for a placement, and returns the last answer.
async fn call_as_stranger(cluster: &Cluster, forged: &Placement) -> Result<String> {
    let authority = &cluster.secrets().context("it is secure")?.authority;
    let own = identity(&authority.issue("z9.lab.edkv")?)?;
    let connector = Connector::new(&Authorities::load(&authority.certificate())?, Some(&own));
    let mut tcp = TcpStream::connect(cluster.node("a0").addresses().listen_peer).await?;
    tcp.write_all(format!("edkv-peer {} lab z9 a0\nstarttls\n", Versions::of_build()).as_bytes()).await?;
    assert_eq!(line(&mut tcp).await?, "proceed a0\n");
    let mut stream = connector.connect("a0.lab.edkv", tcp).await?;
    stream.write_all(format!("{} 0 3 r3\n", forged.cluster_id).as_bytes()).await?;
    let answer = line(&mut stream).await?;
    if !answer.starts_with("since") {
        return Ok(answer);
    }
    stream.write_all((serde_json::to_string(&forged.since(0))? + "\n").as_bytes()).await?;
    line(&mut stream).await
}

/// Answers the query that began with `greeting`. Without its checksum, any answer would be ignored.
async fn answer_query(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    greeting: String,
    answer: &str,
) -> Result<()> {
    let opening = greeting + line(stream).await?.trim_end();
    stream.write_all((with_checksum(&opening, &format!("welcome {answer}")) + "\n").as_bytes()).await?;
    Ok(stream.flush().await?)
}

#[tokio::test]
async fn a_node_that_reaches_no_member_takes_no_placement_from_a_caller() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    ["b0", "c0"].iter().for_each(|node| cluster.node(node).kill());
    assert!(call_as_stranger(&cluster, &with_stranger(&cluster)?).await?.starts_with("refused"));
    assert!(cluster.node("a0").placement()?.node_named("z9").is_none());
    Ok(())
}

#[tokio::test]
async fn a_node_takes_no_placement_from_a_stranger_at_a_members_address() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    cluster.node("b0").stop()?;
    let (listener, placement) =
        (TcpListener::bind(cluster.node("b0").addresses().listen_peer).await?, with_stranger(&cluster)?);
    let own = identity(&cluster.secrets().context("it is secure")?.authority.issue("z9.lab.edkv")?)?;
    for claimed in ["b0", "z9"] {
        let answer = serde_json::to_string(&Answer {
            node: claimed.into(),
            placement: placement.clone(),
            peer: String::new(),
            asker_disks: Vec::new(),
        })?;
        let answers = Cell::new(0);
        let answer_one = async |mut call: TcpStream| {
            let greeting = line(&mut call).await?;
            ensure!(greeting.ends_with(" a0 *\n") && line(&mut call).await? == "starttls\n");
            call.write_all(b"proceed z9\n").await?;
            let mut stream = Acceptor::new(&own, None).accept(call).await?;
            answer_query(&mut stream, greeting, &answer).await
        };
        let answering = async {
            loop {
                let is_answered = answer_one(listener.accept().await?.0).await.is_ok();
                answers.set(answers.get() + u32::from(is_answered));
            }
        };
        // A call makes a0 ask the members, unless it has just done so.
        let calling = async {
            while answers.get() == 0 {
                assert!(call_as_stranger(&cluster, &placement).await?.starts_with("refused"));
            }
            anyhow::Ok(())
        };
        timeout(PATIENCE, async {
            tokio::select! { failed = answering => failed, done = calling => done }
        })
        .await??;
        assert!(cluster.node("a0").placement()?.node_named("z9").is_none());
    }
    Ok(())
}

/// To TLS, `z9` and `Z9` are one name. To a placement they are two nodes, which would outvote the member that answers.
#[tokio::test]
async fn one_certificate_does_not_pass_for_two_nodes_that_vouch_for_each_other() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    let (b0, c0) = (cluster.node("b0"), cluster.node("c0"));
    let mut forged = cluster.node("a0").placement()?;
    for (node, id) in forged.nodes.iter_mut().filter(|node| node.id != "b0").zip(["z9", "Z9"]) {
        (node.id, node.peer) = (id.into(), c0.entry().peer);
    }
    forged.version += 1000;
    c0.stop()?;
    b0.stop()?;
    b0.wipe_disk()?;
    let listener = TcpListener::bind(c0.addresses().listen_peer).await?;
    let own = identity(&cluster.secrets().context("it is secure")?.authority.issue("z9.lab.edkv")?)?;
    b0.start()?;

    // A round of queries calls this address at most three times, and a node that has joined dials it by an id.
    let answering = async {
        for id in ["z9", "Z9"].repeat(5) {
            let (mut call, greeting) = loop {
                let mut call = listener.accept().await?.0;
                let greeting = line(&mut call).await.unwrap_or_default();
                ensure!(!greeting.to_lowercase().ends_with(" b0 z9\n"), "b0 has joined the stranger");
                if greeting.ends_with(" b0 *\n") {
                    break (call, greeting);
                }
            };
            let answer = serde_json::to_string(&Answer {
                node: id.into(),
                placement: forged.clone(),
                peer: String::new(),
                asker_disks: Vec::new(),
            })?;
            let answer_one = async {
                line(&mut call).await?;
                call.write_all(format!("proceed {id}\n").as_bytes()).await?;
                let mut stream = Acceptor::new(&own, None).accept(call).await?;
                answer_query(&mut stream, greeting, &answer).await
            };
            drop(answer_one.await);
        }
        Ok(())
    };
    timeout(PATIENCE, answering).await??;
    drop(listener);
    c0.start()?;
    cluster.wait_ready()?;
    assert!(b0.placement()?.node_named("z9").is_none());
    Ok(())
}

/// The meta group has never stored this placement.
#[tokio::test]
#[should_panic(expected = "known issue: one member's key gives a node a placement")]
async fn one_members_key_cannot_add_a_node() {
    let is_added = async || -> Result<bool> {
        let cluster = start(Options { secure: true, ..small() })?;
        let (a0, authority) = (cluster.node("a0"), &cluster.secrets().context("it is secure")?.authority);
        let (forged, stolen) = (with_stranger(&cluster)?, identity(&authority.issue("b0.lab.edkv")?)?);
        let connector = Connector::new(&Authorities::load(&authority.certificate())?, Some(&stolen));
        let mut tcp = TcpStream::connect(a0.addresses().listen_peer).await?;
        tcp.write_all(format!("edkv-peer {} lab b0 a0\nstarttls\n", Versions::of_build()).as_bytes()).await?;
        line(&mut tcp).await?;
        let mut stream = connector.connect("a0.lab.edkv", tcp).await?;
        stream.write_all(format!("{} 0 1 r3\n", forged.cluster_id).as_bytes()).await?;
        ensure!(line(&mut stream).await?.starts_with("welcome"), "the key is not accepted");

        let gossip = serde_json::json!({ "Gossip": { "cluster_id": forged.cluster_id, "placement": forged.since(0), "leader_infos": [], "rosters": [], "traffic": [] } });
        let mut packet = Vec::new();
        serde_json::from_value::<Frame>(gossip)?.encode(&mut packet);
        stream.write_all(&packet).await?;
        // The node closes its end once it has read everything.
        stream.shutdown().await?;
        drop(timeout(PATIENCE, stream.read_u8()).await?);
        Ok(a0.placement()?.node_named("z9").is_some())
    };
    assert!(!is_added().await.unwrap(), "known issue: one member's key gives a node a placement");
}

#[test]
fn a_caller_with_another_watchword_is_not_asked_for_its_placement() -> Result<()> {
    let cluster = start(small())?;
    ["b0", "c0"].iter().for_each(|node| cluster.node(node).kill());
    assert!(!hears_a_stranger(&cluster, 3, r#"{"removals":0,"secret":[1,2]}"#)?);
    Ok(())
}

/// The watchword of `a0`, as a copy of the data directory of `b0` has it.
fn copied_watchword(cluster: &Cluster) -> Result<String> {
    wait_for("b0 to save the watchword", || {
        let text = std::fs::read_to_string(cluster.node("b0").data_dir().join("watchwords"))?;
        let all: Vec<(u32, serde_json::Value)> = serde_json::from_str(text.lines().last().unwrap_or_default())?;
        Ok(all.iter().find(|(node, _)| *node == 0).context("it has not")?.1.to_string())
    })
}

/// Whether `a0` asks for the placement of a stranger that claims this number, and gives `watchword`.
fn hears_a_stranger(cluster: &Cluster, number: u32, watchword: &str) -> Result<bool> {
    use std::io::{BufRead, Write};
    let a0 = cluster.node("a0");
    let mut tcp = std::net::TcpStream::connect(a0.addresses().listen_peer)?;
    let opening =
        format!("edkv-peer +{} lab z9 a0\n{} 0 {number} r3", Versions::of_build(), a0.placement()?.cluster_id);
    writeln!(tcp, "{opening}")?;
    let mut lines = std::io::BufReader::new(tcp.try_clone()?).lines();
    ensure!(lines.next().context("no refusal")??.contains("no such node #"));
    let is_sent = writeln!(tcp, "{}", with_checksum(&opening, watchword)).is_ok();
    Ok(is_sent && lines.next().is_some_and(|it| it.is_ok_and(|it| it == with_checksum(&opening, "go on"))))
}

/// A line of the handshake whose first two lines were `opening`.
pub(super) fn with_checksum(opening: &str, text: &str) -> String {
    format!("{text} #{:08x}", crc32fast::hash(format!("{opening}{text}").as_bytes()))
}

/// The watchword of `a0`, which gossip brings to whoever listens in place of `b0`, if there are no certificates.
async fn overheard_watchword(cluster: &Cluster) -> Result<String> {
    let a0 = cluster.node("a0");
    let is_shared = || Ok(std::fs::read_to_string(a0.data_dir().join("watchwords"))?.contains("sha256"));
    wait_until("a0 to hear its watchword back", is_shared)?;
    let b0 = cluster.node("b0");
    b0.stop()?;
    let listener = TcpListener::bind(b0.addresses().listen_peer).await?;
    let mut calls = tokio::task::JoinSet::new();
    loop {
        tokio::select! {
            call = listener.accept() => drop(calls.spawn(await_watchword(call?.0))),
            Some(Ok(Ok(watchword))) = calls.join_next() => return Ok(watchword),
        }
    }
}

async fn await_watchword(mut call: TcpStream) -> Result<String> {
    let greeting = line(&mut call).await?;
    ensure!(greeting.ends_with(" b0\n"));
    let opening = greeting + line(&mut call).await?.trim_end();
    let welcome = with_checksum(&opening, r#"welcome 0 {"own":{"incarnation":0,"time":0},"expected":null} []"#);
    call.write_all(format!("{welcome}\n").as_bytes()).await?;
    line(&mut call).await?;
    let (mut input, mut frames) = (Vec::new(), edkv_core::FrameReader::default());
    loop {
        ensure!(call.read_buf(&mut input).await? > 0);
        while let Some((frame, size)) = frames.decode(&input)? {
            input.drain(..size);
            if let Frame::Watchwords(all) = frame
                && let Some((_, watchword)) = all.iter().find(|(node, _)| *node == 0)
            {
                return Ok(serde_json::to_string(watchword)?);
            }
        }
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: the stranger is asked for its placement")]
async fn a_node_that_has_missed_a_removal_hears_no_stranger_with_its_old_watchword() {
    let is_heard = async || -> Result<bool> {
        let cluster = start(Options { spares_per_zone: 1, ..small() })?;
        let watchword = timeout(PATIENCE, overheard_watchword(&cluster)).await??;
        let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
        b0.start().and_then(|()| cluster.wait_ready()).and_then(|()| a0.stop())?;
        cluster.admin(&AdminOp::Replace { old: "c0".into(), new: cluster.start_spare(c0.zone())?.entry() })?;
        c0.wait_for_exit()?;
        cluster.kill_all();
        a0.start()?;
        Ok(wait_until("a0 to hear the stranger", || hears_a_stranger(&cluster, 9, &watchword)).is_ok())
    };
    assert!(!is_heard().await.unwrap(), "known issue: the stranger is asked for its placement");
}

#[tokio::test]
async fn no_disk_holds_the_watchword_that_a_lone_node_believes() -> Result<()> {
    let cluster = start(small())?;
    let watchword = timeout(PATIENCE, overheard_watchword(&cluster)).await??;
    ["c0", "a0"].iter().try_for_each(|node| cluster.node(node).stop().map(drop))?;
    let secret = serde_json::from_str::<serde_json::Value>(&watchword)?["secret"][0].to_string();
    for node in cluster.nodes() {
        let text = std::fs::read_to_string(node.data_dir().join("watchwords"))?;
        assert!(!text.contains(&secret) && !text.contains(r#""sealed":["#), "there is no key to seal it with: {text}");
    }
    cluster.node("a0").start()?;
    wait_until("a0 to know its watchword by the digest", || hears_a_stranger(&cluster, 3, &watchword))
}

#[tokio::test]
async fn a_watchword_gives_no_placement_to_a_node_that_reaches_its_peers() -> Result<()> {
    let cluster = start(small())?;
    let watchword = timeout(PATIENCE, overheard_watchword(&cluster)).await??;
    cluster.node("b0").start()?;
    cluster.wait_ready()?;
    assert!(!hears_a_stranger(&cluster, 1, &watchword)?, "that number is b0's in every later placement");
    // On a busy machine the peers may answer too late, and a0 then reaches nobody.
    wait_until("a0 to go by its peers", || Ok(!hears_a_stranger(&cluster, 3, &watchword)?))
}

#[test]
fn a_copy_of_a_members_disk_gives_no_placement_to_a_node_that_is_alone() {
    let cluster = start(small()).unwrap();
    let watchword = copied_watchword(&cluster).unwrap();
    ["b0", "c0"].iter().for_each(|node| cluster.node(node).kill());
    assert!(!hears_a_stranger(&cluster, 3, &watchword).unwrap(), "the stranger is believed");
}

#[test]
fn an_empty_node_with_a_certificate_does_not_join_nodes_that_have_no_names() -> Result<()> {
    let cluster = Cluster::prepare(Options { secure: true, ..single() })?;
    let authority = &cluster.secrets().context("it is secure")?.authority;
    let Issued { certificate, key } = authority.issue("a1.lab.edkv")?;
    let mut command = Command::new(EDKV);
    command.args(["serve", "--node", "a1", "--join", &cluster.node("a0").entry().peer]);
    command.arg("--data").arg(cluster.dir().join("a1")).arg("--peer-ca").arg(authority.certificate());
    command.arg("--peer-cert").arg(certificate).arg("--peer-key").arg(key);
    assert!(complaint(&mut command)?.contains("--join ID=HOST:PORT"));
    Ok(())
}

#[test]
fn a_wiped_node_catches_up_over_tls() -> Result<()> {
    let (cluster, records) = (start(Options { secure: true, ..small() })?, Records::large(0));
    Router::new(&cluster).save(&records)?;
    cluster.node("a0").kill();
    cluster.node("a0").wipe_disk()?;
    cluster.node("a0").start()?;
    cluster.wait_ready()?;
    Router::new(&cluster).check(&records)
}

#[test]
fn a_node_does_not_start_with_a_certificate_that_its_peers_would_refuse() -> Result<()> {
    let cluster = Cluster::prepare(Options { secure: true, ..single() })?;
    let authority = &cluster.secrets().context("it is secure")?.authority;
    let with = |Issued { certificate, key }: &Issued| -> Command {
        let mut command = serve(&cluster);
        command.arg("--peer-cert").arg(certificate).arg("--peer-key").arg(key);
        command.arg("--peer-ca").arg(authority.certificate());
        command
    };
    let bad = bad_certificates(&cluster, "a0")?;
    for (bad, why) in bad.iter().zip(["would refuse it", "expired", "is not for a0.CLUSTER.edkv", "\"other\""]) {
        let said = complaint(&mut with(bad))?;
        assert!(said.contains(why), "no {why:?} in: {said}");
    }
    let mismatched = Issued { key: bad[0].key.clone(), ..authority.issue("a0.lab.edkv")? };
    assert!(complaint(&mut with(&mismatched))?.contains("is no key for"));
    Ok(())
}
