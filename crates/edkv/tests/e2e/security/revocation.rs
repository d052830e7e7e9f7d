//! Lists of revoked certificates, in the file of the authorities.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_core::bootstrap::Watchwords;
use edkv_lab::{Authority, Cluster, Issued, Options, PATIENCE, wait_for};
use edkv_secure::{Acceptor, Authorities, Connector, Identity, PeerTls, Stream};
use edkv_wire::Versions;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::security::peer_tls::{line, with_checksum};
use crate::support::{Records, Router, complaint, single, small, start, wait_until};
use crate::tools::init::edkv;

fn authority(cluster: &Cluster) -> Result<&Authority> {
    Ok(&cluster.secrets().context("it is secure")?.authority)
}

/// The two lines with which the node with this id and number opens a handshake with `a0`.
fn opening(cluster: &Cluster, (id, number): (&str, u32)) -> Result<[String; 2]> {
    let cluster_id = cluster.node("a0").placement()?.cluster_id;
    Ok([format!("edkv-peer +{} lab {id} a0", Versions::of_build()), format!("{cluster_id} 0 {number} r3")])
}

/// Dials `a0` as the node with this id and number. Returns the connection, and the first line of the answer.
async fn call_as(cluster: &Cluster, caller: (&str, u32), connector: &Connector) -> Result<(Stream, String)> {
    let (a0, [greeting, details]) = (cluster.node("a0"), opening(cluster, caller)?);
    let mut tcp = TcpStream::connect(a0.addresses().listen_peer).await?;
    tcp.write_all(format!("{greeting}\nstarttls\n").as_bytes()).await?;
    line(&mut tcp).await?;
    let mut stream = connector.connect("a0.lab.edkv", tcp).await?;
    stream.write_all(format!("{details}\n").as_bytes()).await?;
    let answer = line(&mut stream).await?;
    Ok((stream, answer))
}

fn holder_of(authority: &Authority, issued: &Issued) -> Result<Connector> {
    let identity = Identity::load(&issued.certificate, &issued.key)?;
    Ok(Connector::new(&Authorities::load(&authority.certificate())?, Some(&identity)))
}

/// A connection that `a0` has welcomed as one from `b0`.
async fn call_as_b0(cluster: &Cluster, connector: &Connector) -> Result<Stream> {
    let (stream, answer) = call_as(cluster, ("b0", 1), connector).await?;
    ensure!(answer.starts_with("welcome") && !answer.contains("death notice"), "{answer}");
    Ok(stream)
}

/// Both ends of a connection from `b0` to `a0`.
async fn pair(a0: &PeerTls, b0: &PeerTls) -> Result<[std::io::Result<Stream>; 2]> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (dialled, accepted) = (TcpStream::connect(listener.local_addr()?).await?, listener.accept().await?.0);
    Ok(tokio::join!(a0.accept("b0", accepted), b0.connect("a0", dialled)).into())
}

fn enrol(authority: &Authority, node: &str) -> Result<(PeerTls, Issued)> {
    let issued = authority.issue(&format!("{node}.lab.edkv"))?;
    Ok((PeerTls::load(node, &issued.certificate, &issued.key, &authority.certificate())?, issued))
}

fn is_refused<T>(outcome: std::io::Result<T>) -> bool {
    outcome.is_err_and(|error| error.to_string().contains("has been revoked"))
}

#[tokio::test]
async fn a_stolen_key_is_shut_out_while_the_members_lose_no_put() -> Result<()> {
    let timing = edkv_cluster::Timing { lease: Duration::from_secs(4), ..small().timing };
    let cluster = start(Options { secure: true, timing, ..small() })?;
    let (authority, marks) = (authority(&cluster)?, Router::new(&cluster).mark_all()?);
    let stolen = authority.issue_until("b0.lab.edkv", 2100)?;
    let thief = holder_of(authority, &stolen)?;
    let mut open = call_as_b0(&cluster, &thief).await?;

    authority.revoke(&[&stolen])?;
    assert!(timeout(PATIENCE, open.read_u8()).await?.is_err());
    assert!(call_as_b0(&cluster, &thief).await.is_err());
    wait_until("a0 to log it", || Ok(cluster.node("a0").log().contains("has been revoked")))?;
    Router::new(&cluster).sync_from(&marks)
}

#[test]
fn a_member_that_is_revoked_under_load_is_cut_off_until_it_has_a_new_certificate() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    let (authority, b0, is_over) = (authority(&cluster)?, cluster.node("b0"), AtomicBool::new(false));
    let load = || {
        let batches = (1..).map(|batch| Records::small(batch * 50..(batch + 1) * 50));
        // A leader that is cut off may lose puts, and their sync then says so.
        let save = |records| match Router::new(&cluster).save(&records) {
            Err(error) if error.to_string().contains("Lost(") => None,
            outcome => Some(outcome.map(|()| records)),
        };
        batches.take_while(|_| !is_over.load(Relaxed)).filter_map(save).collect::<Result<Vec<_>>>()
    };
    let revoke_and_renew = || {
        authority.revoke(&[&authority.files("b0.lab.edkv")])?;
        wait_until("b0 to say why", || Ok(b0.status()?.problems.concat().contains("has been revoked")))?;
        for node in ["a0", "c0"] {
            wait_until("a refusal of b0", || Ok(cluster.node(node).log().contains("has been revoked")))?;
        }
        wait_for("a sync without b0", || Router::new(&cluster).save(&Records::small(0..50)))?;
        authority.issue("b0.lab.edkv")?;
        cluster.wait_ready()
    };
    let saved = std::thread::scope(|scope| {
        let (loading, outcome) = (scope.spawn(load), revoke_and_renew());
        is_over.store(true, Relaxed);
        outcome.and(loading.join().expect("the load does not panic"))
    })?;
    cluster.node("a0").stop()?;
    saved.iter().chain([&Records::small(0..50)]).try_for_each(|records| Router::new(&cluster).check(records))
}

/// Each end in turn is the only one to hear of the list, which may name its own certificate too.
#[tokio::test]
async fn either_end_closes_and_refuses_a_connection_with_a_revoked_peer() -> Result<()> {
    for (judge, is_revoked_too) in [(0, false), (1, false), (0, true), (1, true)] {
        let dir = tempfile::tempdir()?;
        let authority = Authority::create(dir.path())?;
        let ends = [enrol(&authority, "a0")?, enrol(&authority, "b0")?];
        let ((tls, own), (_, other)) = (&ends[judge], &ends[1 - judge]);
        let [accepted, dialled] = pair(&ends[0].0, &ends[1].0).await?;
        let mut open = [accepted?, dialled?];

        authority.revoke(&[&authority.issue("c0.lab.edkv")?])?;
        assert!(tls.certificate().reload());
        open[judge].write_u8(1).await?;

        authority.revoke(&[other, own][..=usize::from(is_revoked_too)])?;
        assert_eq!(tls.certificate().reload(), !is_revoked_too);
        assert!(is_refused(open[judge].write_u8(1).await) && is_refused(open[judge].read_u8().await));
        assert!(is_refused(Vec::from(pair(&ends[0].0, &ends[1].0).await?).remove(judge)));
    }
    Ok(())
}

/// Checks that `a0`, and a client, refuse `b0` once `ours` has `added` in its file, and that `a0` ends their connection.
async fn check_that_b0_is_shut_out(ours: &Authority, of_b0: &Issued, trusted: &str, added: &str) -> Result<()> {
    fs::write(ours.certificate(), trusted)?;
    let (a0, b0) = (enrol(ours, "a0")?.0, PeerTls::load("b0", &of_b0.certificate, &of_b0.key, &ours.certificate())?);
    let [accepted, _dialled] = pair(&a0, &b0).await?;
    let mut open = accepted?;
    fs::write(ours.certificate(), format!("{trusted}{added}"))?;
    ensure!(a0.certificate().reload(), "{:?}", a0.certificate().problem());
    ensure!(is_refused(open.write_u8(1).await), "the open connection stays");
    ensure!(is_refused(Vec::from(pair(&a0, &b0).await?).remove(0)), "a new connection is accepted");

    let acceptor = Acceptor::new(&Identity::load(&of_b0.certificate, &of_b0.key)?, None);
    let client = Connector::new(&Authorities::load(&ours.certificate())?, None);
    ensure!(is_refused(dial(&client, &acceptor).await?), "a client accepts the node");
    Ok(())
}

/// The client's end of a connection to `b0`.
async fn dial(client: &Connector, b0: &Acceptor) -> Result<std::io::Result<Stream>> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (dialled, accepted) = (TcpStream::connect(listener.local_addr()?).await?, listener.accept().await?.0);
    Ok(tokio::join!(client.connect("b0.lab.edkv", dialled), b0.accept(accepted)).0)
}

#[tokio::test]
async fn every_list_counts_whatever_its_distribution_point_and_its_place() -> Result<()> {
    let (dir, [one, two]) = (tempfile::tempdir()?, ["http://authority.example/1", "http://authority.example/2"]);
    let ours = Authority::create(dir.path())?;
    let root = fs::read_to_string(ours.certificate())?;
    for names_a_point in [false, true] {
        let b0 = if names_a_point { ours.issue_for_point("b0.lab.edkv", one)? } else { ours.issue("b0.lab.edkv")? };
        let revoking = [
            ours.partial_list(two, false, &[&b0])?,
            ours.partial_list(one, true, &[&b0])?,
            ours.revocation_list(&[&b0])?,
        ];
        for list in revoking {
            for empty in [ours.partial_list(one, false, &[])?, ours.revocation_list(&[])?] {
                check_that_b0_is_shut_out(&ours, &b0, &root, &format!("{empty}{list}")).await?;
                check_that_b0_is_shut_out(&ours, &b0, &root, &format!("{list}{empty}")).await?;
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn an_intermediate_authority_in_the_file_is_bound_by_its_own_list_and_by_its_roots() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let ours = Authority::create(dir.path())?;
    let (delegate, of_delegate) = ours.delegate(&dir.path().join("delegate"))?;
    let trusted = fs::read_to_string(ours.certificate())? + &fs::read_to_string(delegate.certificate())?;
    let b0 = delegate.issue("b0.lab.edkv")?;
    for (of_root, own) in [(&[][..], &[&b0][..]), (&[&of_delegate], &[])] {
        let lists = ours.revocation_list(of_root)? + &delegate.revocation_list(own)?;
        check_that_b0_is_shut_out(&ours, &b0, &trusted, &lists).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_running_client_trusts_the_authorities_that_its_file_has_now() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (old, new) = (Authority::create(dir.path())?, Authority::create(&dir.path().join("new"))?);
    let client = Connector::new(&Authorities::load(&old.certificate())?, None);
    let await_trust = async |authority: &Authority, is_trusted: bool| {
        let issued = authority.issue("b0.lab.edkv")?;
        let node = Acceptor::new(&Identity::load(&issued.certificate, &issued.key)?, None);
        while dial(&client, &node).await?.is_ok() != is_trusted {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        anyhow::Ok(())
    };
    let (earlier, later) = (fs::read_to_string(old.certificate())?, fs::read_to_string(new.certificate())?);
    for (file, authority, is_trusted) in [
        (earlier.clone(), &new, false),
        (earlier + &later, &new, true),
        (later, &old, false),
        (String::new(), &new, true),
    ] {
        fs::write(old.certificate(), file)?;
        timeout(PATIENCE, await_trust(authority, is_trusted)).await.context("the client keeps its authorities")??;
    }
    Ok(())
}

#[tokio::test]
async fn a_list_that_would_be_misread_is_refused_and_changes_nothing() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (ours, namesake) = (Authority::create(dir.path())?, Authority::create(&dir.path().join("namesake"))?);
    let ((a0, _), (b0, of_b0)) = (enrol(&ours, "a0")?, enrol(&ours, "b0")?);
    let (root, list) = (fs::read_to_string(ours.certificate())?, ours.revocation_list(&[&of_b0])?);
    for (added, why) in [
        (fs::read_to_string(namesake.certificate())? + &list, "two authorities with one name"),
        ("-----BEGIN X509 CRL-----\nMAA=\n-----END X509 CRL-----\n".to_owned(), "crlnumber"),
        (namesake.revocation_list(&[&of_b0])?, "revocation list"),
    ] {
        fs::write(ours.certificate(), root.clone() + &added)?;
        assert!(!a0.certificate().reload());
        let problem = a0.certificate().problem().unwrap_or_default();
        assert!(problem.contains(why), "no {why:?} in: {problem}");
        assert!(pair(&a0, &b0).await?.iter().all(Result::is_ok));
    }
    Ok(())
}

#[test]
fn the_command_line_refuses_a_node_whose_certificate_is_revoked() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let (authority, host) = (authority(&cluster)?, cluster.node("a0").addresses().client.ip().to_string());
    let mut status = cluster.tool(&["status", "--tls-ca"])?;
    status
        .arg(authority.certificate())
        .env("EDKV_PASSWORD_FILE", &cluster.secrets().context("it is secure")?.password_file);
    authority.revoke(&[&authority.issue("z9.lab.edkv")?])?;
    assert!(status.output()?.status.success());
    authority.revoke(&[&authority.files(&host)])?;
    assert!(complaint(&mut status)?.contains("has been revoked"));
    Ok(())
}

#[tokio::test]
async fn a_running_client_leaves_a_node_whose_certificate_is_revoked() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let (authority, address) = (authority(&cluster)?, cluster.node("a0").addresses().client);
    let (host, credentials) = (address.ip().to_string(), cluster.credentials());
    let (connector, password) = credentials.tls.zip(credentials.password).context("it is secure")?;
    let (mut open, mut login) = (connector.connect(&host, TcpStream::connect(address).await?).await?, Vec::new());
    edkv_wire::resp::encode_request(&mut login, &password.login());
    open.write_all(&login).await?;
    assert_eq!(line(&mut open).await?, "+OK\r\n");

    authority.revoke(&[&authority.files(&host)])?;
    assert!(is_refused(timeout(PATIENCE, open.read_u8()).await?));
    assert!(is_refused(connector.connect(&host, TcpStream::connect(address).await?).await));
    Ok(())
}

#[tokio::test]
async fn a_watchword_does_not_outlive_the_revocation_of_a_key_that_could_read_it() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    let (authority, a0) = (authority(&cluster)?, cluster.node("a0"));
    let stolen = authority.files("b0.lab.edkv");
    let (key, disk) = (Identity::load(&stolen.certificate, &stolen.key)?, cluster.node("b0").data_dir());
    let watchword = wait_for("b0 to save the watchword", || {
        let saved = Watchwords::load(&edkv_log::RealDisk::existing(&disk)?, 1, |it| key.sealing_key().open(it))?;
        Ok(serde_json::to_string(&saved.of(0).context("it has not")?)?)
    })?;
    ["b0", "c0"].iter().for_each(|node| cluster.node(node).kill());
    let stranger = holder_of(authority, &authority.issue("z9.lab.edkv")?)?;
    let opening = opening(&cluster, ("z9", 3))?.join("\n");
    let [watchword, go_on] = [&watchword, "go on"].map(|text| with_checksum(&opening, text) + "\n");
    let is_heard = async || {
        let (mut stream, refusal) = call_as(&cluster, ("z9", 3), &stranger).await?;
        ensure!(refusal.contains("no such node #"), "{refusal}");
        stream.write_all(watchword.as_bytes()).await?;
        Ok(line(&mut stream).await.is_ok_and(|answer| answer == go_on))
    };
    assert!(is_heard().await?);

    authority.revoke(&[&stolen])?;
    wait_until("a0 to load the list", || Ok(a0.log().contains("loaded a new peer certificate")))?;
    assert!(!is_heard().await?);
    Ok(())
}

#[test]
fn a_removal_is_not_done_while_a_member_would_take_the_removed_nodes_key() -> Result<()> {
    let cluster = start(Options { secure: true, nodes_per_zone: 2, shards: 2, ..small() })?;
    let secrets = cluster.secrets().context("it is secure")?;
    let trust = format!("--tls-ca={}", secrets.authority.certificate().display());
    let password = format!("--password-file={}", secrets.admin_password_file.display());
    let on_a1 = |verb, code| edkv(&cluster, &["node", verb, "a1", "--timeout=60s", &trust, &password], code);
    on_a1("drain", 0)?;
    cluster.node("c1").stop()?;
    assert!(on_a1("remove", 5)?.contains("may still count on c1"));
    cluster.node("c1").start()?;
    cluster.node("c1").wait_ready()?;
    on_a1("remove", 0)?;
    assert!(cluster.node("c1").placement()?.node_named("a1").is_none());
    Ok(())
}
