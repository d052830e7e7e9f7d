//! The users `default` and `admin`, whose passwords come from each node's files.

use std::fs;

use anyhow::Result;
use edkv_lab::{Cluster, wait_for};

use super::{change, expect, log_in, say};
use crate::support::{serve, single, start, wait_until};

/// The user that `AUTH login` gives, or else the error's code.
fn user_of(cluster: &Cluster, login: &str) -> Result<String> {
    wait_for("an answer", || {
        let mut connection = cluster.node("a0").connect()?;
        match say(&mut connection, &format!("AUTH {login}"))?.split_once(' ') {
            Some((code, _)) => Ok(code.to_owned()),
            None => say(&mut connection, "ACL WHOAMI"),
        }
    })
}

/// The data password is `old`, and the admin password `pw`.
fn restart_with_passwords(cluster: &Cluster) -> Result<()> {
    let [data, admin] = ["data-password", "admin-password"].map(|name| cluster.dir().join(name));
    fs::write(&data, "old\n").and_then(|()| fs::write(&admin, "pw\n"))?;
    cluster.node("a0").stop()?;
    cluster
        .node("a0")
        .start_stand_in(serve(cluster).arg("--password-file").arg(data).arg("--admin-password-file").arg(admin))
}

#[test]
fn a_password_changes_without_a_restart_by_its_file_or_by_a_command() -> Result<()> {
    let cluster = start(single())?;
    restart_with_passwords(&cluster)?;
    let (mut admin, file) = (log_in(cluster.node("a0"), "admin")?, cluster.dir().join("data-password"));
    change(&mut admin, "SETUSER default >second")?;
    assert_eq!([user_of(&cluster, "old")?, user_of(&cluster, "second")?], ["default", "default"]);

    fs::write(&file, "new\n")?;
    wait_until("the new password", || Ok(user_of(&cluster, "new")? == "default"))?;
    assert_eq!([user_of(&cluster, "old")?, user_of(&cluster, "pw")?], ["WRONGPASS", "admin"]);
    fs::write(&file, "")?;
    wait_until("the complaint", || Ok(cluster.node("a0").log().contains("keeping the earlier passwords")))?;
    assert_eq!([user_of(&cluster, "new")?, user_of(&cluster, "any")?], ["default", "WRONGPASS"]);

    change(&mut admin, "SETUSER default resetpass >third")?;
    assert_eq!([user_of(&cluster, "new")?, user_of(&cluster, "third")?], ["WRONGPASS", "default"]);
    for refused in
        ["SETUSER admin off", "SETUSER admin -acl", "DELUSER admin", "SETUSER default nopass", "SETUSER default >pw"]
    {
        expect(&mut admin, &format!("ACL {refused}"), "ERR");
    }
    change(&mut admin, "SETUSER admin resetpass")?;
    assert_eq!(user_of(&cluster, "pw")?, "WRONGPASS");
    fs::write(cluster.dir().join("admin-password"), "rescue\n")?;
    wait_until("the way back in", || Ok(user_of(&cluster, "rescue")? == "admin"))
}

#[test]
fn rules_from_an_open_cluster_do_not_open_a_node_that_has_passwords() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut admin) = (cluster.node("a0"), cluster.node("a0").connect()?);
    assert_eq!(user_of(&cluster, "anybody anything")?, "default");
    change(&mut admin, "SETUSER default nopass +@all durable")?;
    change(&mut admin, "SETUSER zoe@example.com on >pw +@all")?;
    let id = say(&mut admin, "ED.ID")?;
    assert_eq!(user_of(&cluster, "anybody anything")?, "WRONGPASS");

    restart_with_passwords(&cluster)?;
    assert_eq!(user_of(&cluster, &format!("zoe@example.com@{id} pw"))?, "zoe@example.com");
    assert_eq!(user_of(&cluster, "zoe@example.com@0000000000000001 pw")?, "WRONGCLUSTER");
    expect(&mut node.connect()?, "GET k", "NOAUTH");
    expect(&mut node.connect()?, "AUTH old; ACL LIST", "NOPERM");
    expect(&mut log_in(node, "zoe@example.com")?, "ACL DRYRUN default FLUSHALL", "User default has no permissions");
    Ok(())
}

#[test]
fn a_queued_login_lends_no_right_to_the_other_queued_commands() -> Result<()> {
    let cluster = start(single())?;
    restart_with_passwords(&cluster)?;
    change(&mut log_in(cluster.node("a0"), "admin")?, "SETUSER guest on >pw -@all")?;
    for queued in ["AUTH guest pw; ACL LIST", "HELLO 2 AUTH guest pw; ACL LIST", "SET k 1; ACL LIST"] {
        expect(&mut cluster.node("a0").connect()?, &format!("AUTH old; MULTI; {queued}; EXEC"), "EXECABORT");
    }
    Ok(())
}

#[test]
fn a_login_from_before_its_user_is_checked_once_that_user_exists() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut admin) = (cluster.node("a0"), cluster.node("a0").connect()?);
    let [mut billing, mut mistaken] = [log_in(node, "billing")?, log_in(node, "analytics")?];
    change(&mut admin, "SETUSER analytics on >other +@all")?;
    expect(&mut mistaken, "PING", "closed");
    change(&mut admin, "SETUSER default -echo")?;
    expect(&mut billing, "ECHO 1", "NOPERM User default");
    change(&mut admin, "SETUSER billing on >pw ~trip:* +@all durable")?;
    expect(&mut billing, "ACL WHOAMI", "billing");
    expect(&mut billing, "SET driver:1 x", "NOPERM");
    Ok(())
}
