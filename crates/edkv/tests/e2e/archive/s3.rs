//! Archives and backups in a real S3 server. Every program gets fixed credentials and that server's address on loopback.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Options, wait_for, wait_until};
use tempfile::TempDir;

use super::{next_moment, set, until};
use crate::support::{Process, Records, Router, report_skipped, single, start};

const KEY_ID: &str = "the-keys-id";
const SECRET: &str = "the-keys-secret";
const WRONG_SECRET: &str = "another-secret";

struct Minio {
    address: String,
    _process: Process,
    dir: TempDir,
}

impl Minio {
    /// Has the bucket `backups`. `None` if the program is missing.
    fn start(address: String) -> Result<Option<Self>> {
        let dir = TempDir::new()?;
        std::fs::create_dir_all(dir.path().join("data/backups"))?;
        let mut command = Command::new("minio");
        command.args(["server", "--quiet", "--certs-dir=certs", "--address", &address, "data"]).current_dir(&dir);
        command.envs([("MINIO_ROOT_USER", KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET), ("MINIO_CI_CD", "1")]);
        command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]).env("HOME", dir.path()).stdout(Stdio::null());
        let process = match command.spawn() {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            child => Process(child?),
        };
        wait_for("MinIO", || {
            let (mut stream, mut reply) = (TcpStream::connect(&address)?, String::new());
            stream.write_all(b"GET /minio/health/cluster HTTP/1.0\r\n\r\n")?;
            stream.read_to_string(&mut reply)?;
            ensure!(reply.starts_with("HTTP/1.0 200"), "{reply}");
            Ok(())
        })?;
        Ok(Some(Self { address, _process: process, dir }))
    }

    fn environment(&self, secret: &str) -> Vec<(String, String)> {
        let endpoint = format!("http://{}", self.address);
        let variables = [
            ("AWS_ACCESS_KEY_ID", KEY_ID),
            ("AWS_SECRET_ACCESS_KEY", secret),
            ("AWS_ENDPOINT_URL", &endpoint),
            ("AWS_ENDPOINT_URL_S3", &endpoint),
            ("AWS_ALLOW_HTTP", "true"),
            ("NO_PROXY", "127.0.0.1"),
        ];
        variables.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
    }

    #[track_caller]
    fn expect(&self, (cluster, secret): (&Cluster, &str), args: &[&str], code: i32, words: &str) -> Result<()> {
        let time_limit = (args[0] != "archive").then_some("--timeout=60s");
        let output = cluster.tool(args)?.args(time_limit).envs(self.environment(secret)).output()?;
        let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
        assert!(output.status.code() == Some(code) && printed.contains(words), "edkv {args:?} says: {printed}");
        check_discreet(&printed);
        Ok(())
    }
}

#[track_caller]
fn check_discreet(text: &str) {
    assert!([KEY_ID, SECRET, WRONG_SECRET].iter().all(|it| !text.contains(it)), "{text}");
}

#[test]
#[ignore = "cargo xtask compat"]
fn an_archive_and_a_backup_in_s3_are_restored_and_a_wrong_password_is_refused_and_never_shown() -> Result<()> {
    // No node of this cluster runs, so its port is free, and no other test takes it.
    let unused = Cluster::prepare(single())?;
    let Some(minio) = Minio::start(unused.node("a0").addresses().client.to_string())? else {
        return report_skipped("the test of S3", "there is no `minio`, and no `micromamba` to install it");
    };
    let (archive, backup) = ("s3://backups/trips", "s3://backups/monday");
    let stranger = &start(Options { env: minio.environment(WRONG_SECRET), ..single() })?;
    minio.expect((stranger, SECRET), &["config", "set", "archive.to", archive], 1, "SignatureDoesNotMatch")?;
    assert_eq!(stranger.current_placement()?.settings.archive.location(), None);

    let live = &start(Options { env: minio.environment(SECRET), ..single() })?;
    minio.expect((live, SECRET), &["config", "set", "archive.to", "s3://absent"], 1, "no such bucket")?;
    set(live, "archive.every", "200ms")?;
    set(live, "archive.to", archive)?;
    let first = next_moment(live)?;
    // One shard's file is large enough to be sent in parts.
    let (trips, hot) = (&Records::small(0..300), "x".repeat(512 << 10));
    (0..24).try_for_each(|it| Router::new(live).call(&["SET", &format!("{{hot}}{it}"), &hot]).map(drop))?;
    Router::new(live).save(trips)?;
    let time = until(next_moment(live)?);
    minio.expect((live, SECRET), &["backup", backup], 0, "Saved 6 shards")?;
    minio.expect((live, SECRET), &["backup", backup], 1, "exists already")?;

    for source in [&["--follow", archive, &time][..], &["--from", backup]] {
        let (new, init) =
            (&Cluster::start_uninitialized(single())?, [&["init", "--cluster=cluster.toml"], source].concat());
        minio.expect((new, WRONG_SECRET), &init, 1, "SignatureDoesNotMatch")?;
        minio.expect((new, SECRET), &init, 0, "as of")?;
        Router::new(new).check(trips)?;
        assert!(Router::new(new).call(&["GET", "{hot}23"])?.as_bytes() == Some(hot.as_bytes()));
    }

    set(live, "archive.keep", "4s")?;
    let moments = minio.dir.path().join(format!("data/backups/trips/{}/moments", live.current_placement()?.first_id()));
    assert!(moments.exists());
    wait_until("a moment to be pruned", || Ok(!moments.join(format!("{first:015}")).exists()))?;
    for node in [stranger, live].map(|cluster| cluster.node("a0")) {
        check_discreet(&format!("{} {:?} {:?}", node.log(), node.status()?, node.placement()?));
    }
    live.kill_all();
    minio.expect((live, SECRET), &["archive", "verify", archive], 0, "can be restored")?;
    minio.expect((live, SECRET), &["backup", "--verify", backup], 0, "verify")?;
    minio.expect((live, SECRET), &["recover", "--from=s3://backups/tuesday"], 1, "there is no backup")?;
    minio.expect((live, SECRET), &["backup", "--verify", "s3://backups/tuesday"], 1, "there is no backup")
}
