//! Mutual TLS between nodes.

use std::process::Command;

use anyhow::{Context, Result};
use edkv_lab::{Authority, Cluster, Issued, Options};
use edkv_secure::{Acceptor, Authorities, Connector, Identity};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::strangers::serve;
use crate::support::{Records, Router, complaint, single, small, start, wait_until};

fn identity(issued: &Issued) -> Result<Identity> {
    Ok(Identity::load(&issued.certificate, &issued.key)?)
}

async fn line(stream: &mut (impl AsyncRead + Unpin)) -> Result<String> {
    let mut line = String::new();
    BufReader::with_capacity(1, stream).read_line(&mut line).await?;
    Ok(line)
}

/// Certificates that must not pass for that of `node`.
fn bad_certificates(cluster: &Cluster, node: &str) -> Result<Vec<Issued>> {
    let (ours, name) = (&cluster.secrets().context("it is secure")?.authority, format!("{node}.lab.edkv"));
    let foreign = Authority::create(&cluster.dir().join("foreign"))?;
    let other_cluster = format!("{node}.other.edkv");
    [foreign.issue(&name), ours.issue_expired(&name), ours.issue("c0.lab.edkv"), ours.issue(&other_cluster)]
        .into_iter()
        .collect()
}

/// Takes the place of `b0` until `a0` calls, and returns the call and its first line.
async fn intercept(listener: &TcpListener) -> Result<(TcpStream, String)> {
    loop {
        let (mut tcp, _) = listener.accept().await?;
        let greeting = line(&mut tcp).await?;
        if greeting.ends_with(" a0 b0\n") && line(&mut tcp).await? == "starttls\n" {
            return Ok((tcp, greeting));
        }
    }
}

/// Shows `a0` a certificate in the place of `b0`, both answering its call and making one. Returns what `a0` said each
/// time after the handshake, if it got that far.
async fn pose_as_b0(cluster: &Cluster, listener: &TcpListener, shown: Option<&Issued>) -> Result<[Option<String>; 2]> {
    let authorities = Authorities::load(&cluster.secrets().context("it is secure")?.authority.certificate())?;
    let (shown, (mut call, greeting)) = (shown.map(identity).transpose()?, intercept(listener).await?);
    let answered = async {
        call.write_all(b"proceed b0\n").await?;
        line(&mut Acceptor::new(shown.as_ref().context("it needs one")?, None).accept(call).await?).await
    };

    let mut tcp = TcpStream::connect(cluster.node("a0").addresses().listen_peer).await?;
    let called = async {
        // An inquiry is the least that a node can ask for.
        tcp.write_all(greeting.replace(" a0 b0\n", " b0 *\nstarttls\n").as_bytes()).await?;
        assert_eq!(line(&mut tcp).await?, "proceed a0\n");
        let mut stream = Connector::new(&authorities, shown.as_ref()).connect("a0.lab.edkv", tcp).await?;
        stream.write_all(b"0\n").await?;
        line(&mut stream).await
    };
    Ok([answered.await, called.await].map(|said| said.ok().filter(|said| !said.is_empty())))
}

#[tokio::test]
async fn a_node_deals_only_with_the_holder_of_a_good_certificate_for_the_name_that_it_claims() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    let (a0, b0) = (cluster.node("a0"), cluster.node("b0"));
    let records = Records::small(0..100);
    Router::new(&cluster).save(&records)?;
    b0.stop()?;

    let listener = TcpListener::bind(b0.addresses().listen_peer).await?;
    assert_eq!(pose_as_b0(&cluster, &listener, None).await?, [None, None]);
    for bad in bad_certificates(&cluster, "b0")? {
        assert_eq!(pose_as_b0(&cluster, &listener, Some(&bad)).await?, [None, None], "{bad:?}");
    }
    let good = cluster.secrets().context("it is secure")?.authority.issue("b0.lab.edkv")?;
    let [answered, called] = pose_as_b0(&cluster, &listener, Some(&good)).await?;
    assert!(answered.is_some() && called.is_some_and(|said| said.starts_with("welcome")));

    let mut stranger = TcpStream::connect(a0.addresses().listen_peer).await?;
    stranger.write_all(intercept(&listener).await?.1.replace(" a0 b0\n", " b0 *\n0\n").as_bytes()).await?;
    assert!(line(&mut stranger).await?.starts_with("refused"));
    for why in ["expired", "is not for b0.lab.edkv", "has a certificate"] {
        wait_until(why, || Ok(a0.log().contains(why)))?;
    }
    Router::new(&cluster).check(&records)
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
