//! No chunk divides a record, so a chunk may be larger than any request of a client.

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Options, wait_for};
use edkv_wire::resp::Reply;

use super::{archived, next_moment, restored};
use crate::backups::backup_and_inspect::edkv;
use crate::recovery::lost_majorities::lose_majority;
use crate::security::users::{change, log_in};
use crate::support::{Router, single, small, start};

const MEMORY: Option<u64> = Some(2 << 30);
/// Its reply has 13 MB, which is about the most work that one command may do.
const POP: [&str; 7] = ["ED.ONCE", "jobs", "batch", "WHOLE", "LPOP", "jobs", "130"];

/// The list is empty, so only the id can give this reply.
fn check_repeats(cluster: &Cluster, first: &Reply) -> Result<()> {
    cluster.wait_ready()?;
    let reply = Router::new(cluster).call(&POP)?;
    ensure!(reply == *first, "the repeat got {:.200}", format!("{reply:?}"));
    Ok(())
}

#[test]
fn a_large_reply_that_an_id_keeps_goes_through_an_archive_a_backup_and_a_recovery() -> Result<()> {
    let lone = Options { shards: 1, max_memory: MEMORY, ..single() };
    let (old, archive) = archived(lone.clone())?;
    let (mut router, job) = (Router::new(&old), "x".repeat(100_000));
    (0..130).try_for_each(|_| router.call(&["RPUSH", "jobs", &job]).map(drop))?;
    let first = router.call(&POP)?;
    ensure!(first.as_array().is_some_and(|jobs| jobs.len() == 130), "{:.200}", format!("{first:?}"));
    edkv(&old, &["backup", "monday", "--timeout=60s"], "", 0)?;

    let past = restored(lone, &archive, next_moment(&old)?)?;
    edkv(&past, &["promote", "--timeout=60s"], "", 0)?;
    check_repeats(&past, &first)?;

    let cluster = Cluster::start_uninitialized(Options { shards: 1, max_memory: MEMORY, ..small() })?;
    cluster.init(&["--from", old.dir().join("monday").to_str().context("it is not text")?])?;
    check_repeats(&cluster, &first)?;
    lose_majority(&cluster)?;
    wait_for("a recovery", || edkv(&cluster, &["recover", "--yes", "--timeout=60s"], "", 0))?;
    check_repeats(&cluster, &first)
}

#[test]
fn a_user_may_send_a_large_chunk_only_in_a_command_that_it_may_run() -> Result<()> {
    let cluster = start(Options { shards: 1, max_memory: MEMORY, ..single() })?;
    change(&mut cluster.node("a0").connect()?, "SETUSER eve on >pw ~* +ed.recover")?;
    let (mut eve, chunk) = (log_in(cluster.node("a0"), "eve")?, "x".repeat(9 << 20));
    let mut is_too_large = |words: &[&str]| {
        let reply = eve.call(&[words, &[&chunk]].concat())?;
        anyhow::Ok(matches!(reply, Reply::Error(error) if error.to_string().contains("a request may take at most")))
    };
    assert!(is_too_large(&["ED.INIT", "a0"])? && is_too_large(&["ED.ARCHIVE", "LOAD", "0"])?);
    assert!(!is_too_large(&["ED.RECOVER", "a0"])?);
    Ok(())
}
