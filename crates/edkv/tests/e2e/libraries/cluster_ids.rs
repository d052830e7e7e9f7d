//! A Redis client names its cluster after its user, and a node serves it only if the node knows that id.

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Options, wait_for};
use edkv_wire::resp::Reply;

use crate::support::{ok, single};
use crate::tools::init::{edkv, start_empty};

/// Sends `login` with a put behind it. Returns the login's error, having checked that the put ran only if there is none.
fn refusal_of(cluster: &Cluster, login: &str) -> Result<Option<String>> {
    let (mut client, mut reader) = (cluster.node("a0").connect()?, cluster.node("a0").connect()?);
    reader.call(&["AUTH", "sesame"])?;
    client.send_raw(format!("{login}\r\nSET trip paid\r\n").as_bytes())?;
    let refusal = if let Reply::Error(error) = client.receive()? { Some(error.to_string()) } else { None };
    ensure!(client.receive().ok() == refusal.is_none().then(ok), "the connection goes on after {refusal:?}");
    ensure!(reader.call(&["DEL", "trip"])? == Reply::Int(refusal.is_none().into()));
    Ok(refusal)
}

#[test]
fn a_node_serves_a_login_only_if_it_knows_the_id_with_or_without_a_password() -> Result<()> {
    for env in [
        vec![],
        [("EDKV_PASSWORD", "sesame"), ("EDKV_ADMIN_PASSWORD", "root")].map(|(k, v)| (k.into(), v.into())).into(),
    ] {
        let has_password = !env.is_empty();
        let cluster = Cluster::start(Options { env, ..single() })?;
        cluster.node("a0").wait_ready()?;
        let mut client = cluster.node("a0").connect()?;
        client.call(&["AUTH", "sesame"])?;
        let ids = client.call(&["ED.IDS"])?;
        let Some([id]) = ids.as_array() else { panic!("{ids:?}") };
        let id = id.as_str().unwrap_or_default();
        for command in ["AUTH", "HELLO 2 AUTH"] {
            assert_eq!(refusal_of(&cluster, &format!("{command} default@{id} sesame"))?, None);
            for wrong in ["00000000000000ff", "", "kestrel"] {
                let refusal = refusal_of(&cluster, &format!("{command} default@{wrong} sesame"))?;
                assert!(refusal.as_ref().is_some_and(|it| it.starts_with("WRONGCLUSTER")), "{refusal:?}");
            }
        }
        let guess = refusal_of(&cluster, &format!("AUTH default@{id} guess"))?;
        assert_eq!(guess.is_some_and(|it| it.starts_with("WRONGPASS")), has_password);
    }
    Ok(())
}

#[test]
fn a_node_in_no_cluster_knows_no_id_and_init_prints_the_new_one() -> Result<()> {
    let cluster = Cluster::prepare(single())?;
    start_empty(&cluster)?;
    let reply = wait_for("an answer", || cluster.node("a0").connect()?.call(&["AUTH", "default@ff", "any"]))?;
    assert!(matches!(&reply, Reply::Error(error) if error.to_string().starts_with("WRONGCLUSTER")), "{reply:?}");
    let printed = edkv(&cluster, &["init"], 0)?;
    let id = cluster.node("a0").placement()?.cluster_id;
    assert!(printed.contains(&format!("EDKV_CLUSTER_ID={id}")) && printed.contains(&format!("default@{id}")));
    cluster.wait_ready()?;
    assert!(edkv(&cluster, &["status", "--cluster-id", &id.to_string()], 0)?.contains(&format!("Its id is {id}")));
    edkv(&cluster, &["status", "--cluster-id", "kestrel"], 2).map(drop)
}
