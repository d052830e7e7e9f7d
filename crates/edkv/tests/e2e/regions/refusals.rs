//! Mistakes that must change nothing.

use std::fs;

use anyhow::Result;
use edkv_lab::{Authority, Cluster, Connection, Options, wait_until};

use super::{Regions, call, catch_up, check_error, expect, seeds};
use crate::support::{Records, Router, bulk, complaint, single, start};

fn version(cluster: &Cluster) -> Result<u64> {
    Ok(cluster.current_placement()?.version)
}

#[test]
fn swapped_and_stray_addresses_change_nothing() -> Result<()> {
    let regions @ Regions { east, west, .. } = &Regions::start(single())?;
    let stranger = start(single())?;
    call(&mut Router::new(&stranger), "SET own key")?;
    Router::new(east).save(&Records::small(0..50))?;
    regions.catch_up()?;
    wait_until("the users", || {
        Ok(west.current_placement()?.settings.regions.followed().is_some_and(|it| it.stamp.is_some()))
    })?;
    let before = [version(east)?, version(west)?, version(&stranger)?];

    expect(east, &["follow", &seeds(west), "--discard"], 1, "addresses swapped")?;
    expect(east, &["follow", &seeds(east), "--discard"], 1, "cannot follow itself")?;
    expect(east, &["follow", &seeds(&stranger), "--discard"], 1, "neither cluster was ever a copy")?;
    expect(west, &["follow", &seeds(&stranger)], 1, "there are keys in")?;
    expect(&stranger, &["follow", &seeds(east)], 1, "has another standby")?;
    expect(west, &["follow"], 1, "there are keys in")?;
    expect(west, &["detach"], 1, "is a standby")?;
    for request in [&["ED.TAIL", "nonsense"][..], &["ED.TAIL", "one", "two"]] {
        check_error(&east.node("a0").connect()?.call(request)?, "ERR");
    }
    let backup = west.tool(&["backup", "saved", "--timeout=1s"])?.output()?;
    let printed = String::from_utf8(backup.stderr)?;
    assert!(!backup.status.success() && printed.contains("back up its source"), "{printed}");

    assert_eq!([version(east)?, version(west)?, version(&stranger)?], before);
    assert_eq!(call(&mut Router::new(&stranger), "GET own")?, bulk("key"));
    [east, west].into_iter().try_for_each(|cluster| Router::new(cluster).check(&Records::small(0..50)))
}

#[test]
fn an_init_with_other_shards_or_for_a_taken_source_makes_no_cluster() -> Result<()> {
    let regions = Regions::start(single())?;
    for (shards, words) in [(5, "shards = 6"), (6, "has another standby")] {
        let third = Cluster::start_uninitialized(Options { shards, ..single() })?;
        let printed = complaint(third.init_command().args(["--follow", &seeds(&regions.east)]))?;
        assert!(printed.contains(words), "{printed}");
        assert!(!third.node("a0").data_dir().join("cluster_meta").exists());
    }
    Ok(())
}

#[test]
fn a_standby_needs_its_sources_password_and_authority_and_shows_the_password_nowhere() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (trusted, both) = (dir.path().join("trusted.pem"), dir.path().join("both.pem"));
    fs::copy(Authority::create(dir.path())?.certificate(), &trusted)?;
    let env = vec![("EDKV_SOURCE_TLS_CA".to_owned(), trusted.display().to_string())];
    let east = start(Options { secure: true, ..single() })?;
    let west = Cluster::start_uninitialized(Options { secure: true, env, ..single() })?;
    let [of_east, of_west] = [&east, &west].map(|cluster| cluster.secrets().expect("it is secure"));
    fs::write(
        &both,
        [fs::read(of_east.authority.certificate())?, fs::read(of_west.authority.certificate())?].concat(),
    )?;
    let password = fs::read_to_string(&of_west.admin_password_file)?;
    let init = || {
        let mut command = west.init_command();
        command.env("EDKV_TLS_CA", &both).args(["--follow", &seeds(&east)]);
        command
    };

    let wrong = complaint(&mut init())?;
    assert!(wrong.contains("WRONGPASS") && !west.node("a0").data_dir().join("cluster_meta").exists(), "{wrong}");
    let mut admin = Connection::open_as(east.node("a0").addresses().client, edkv_lab::PATIENCE, &of_east.admin)?;
    assert_eq!(admin.call(&["ACL", "SETUSER", "admin", &format!(">{password}")])?, crate::support::ok());
    let untrusted = complaint(&mut init())?;
    assert!(untrusted.contains("--source-tls-ca"), "{untrusted}");
    assert_eq!(east.current_placement()?.settings.regions.standby, None);
    fs::copy(&both, &trusted)?;
    wait_until("the node to trust the source", || Ok(init().output()?.status.success()))?;

    call(&mut Router::new(&east), "SET fare paid")?;
    catch_up(&east, &west)?;
    assert_eq!(call(&mut Router::new(&west), "GET fare")?, bulk("paid"));
    check_error(&east.node("a0").connect()?.call(&["ED.TAIL", "PING"])?, "NOPERM");
    for node in [&east, &west].map(|cluster| cluster.node("a0")) {
        let shown = format!("{wrong} {untrusted} {} {:?} {:?}", node.log(), node.status()?, node.placement()?);
        assert!(!shown.contains(&password), "{shown}");
    }
    Ok(())
}
