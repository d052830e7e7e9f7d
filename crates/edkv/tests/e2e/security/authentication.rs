//! Passwords and TLS at the client address, and what an unauthenticated caller can cost.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use edkv_lab::{Authority, Cluster, Connection, Options, PATIENCE, wait_for};
use edkv_secure::{Authorities, Connector, Credentials, Password};
use edkv_wire::resp::Reply;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::support::{
    EDKV, Process, address, bulk, complaint, ok, serve, serve_listening, single, small, start, wait_until,
};

/// A node with the passwords `sesame` for data and `root-key` for administration, and no TLS.
fn with_passwords() -> Result<Cluster> {
    let env = [("EDKV_PASSWORD", "sesame"), ("EDKV_ADMIN_PASSWORD", "root-key"), ("EDKV_LOG", "trace")];
    let cluster = Cluster::start(Options { env: env.map(|(k, v)| (k.into(), v.into())).into(), ..single() })?;
    cluster.node("a0").wait_ready()?;
    Ok(cluster)
}

fn open(cluster: &Cluster, credentials: &Credentials) -> Result<Connection> {
    Connection::open_as(cluster.node("a0").addresses().client, PATIENCE, credentials)
}

fn log_in(cluster: &Cluster, password: &str) -> Result<Connection> {
    open(cluster, &Credentials { password: Some(Password::new(password)), tls: None })
}

#[track_caller]
fn assert_error(connection: &mut Connection, command: &str, kind: &str) {
    match connection.call(&command.split(' ').collect::<Vec<_>>()) {
        Ok(Reply::Error(error)) if error.to_string().starts_with(kind) => {}
        other => panic!("{command} should get {kind}, but got {other:?}"),
    }
}

/// Reads until the node closes the connection, and fails if the node does not.
fn await_hang_up(stream: &mut TcpStream) -> Result<Vec<u8>> {
    let mut heard = Vec::new();
    stream.set_read_timeout(Some(PATIENCE))?;
    match stream.read_to_end(&mut heard) {
        Err(error) if error.kind() != ErrorKind::ConnectionReset => Err(error).context("the node did not hang up"),
        _ => Ok(heard),
    }
}

#[test]
fn nothing_runs_without_a_right_password_and_none_reaches_the_log() -> Result<()> {
    let cluster = with_passwords()?;
    let mut client = cluster.node("a0").connect()?;
    for command in ["SET k stranger", "GET k", "PING", "HELLO 3", "ED.NODES", "ED.STATUS", "FLUSHALL"] {
        assert_error(&mut client, command, "NOAUTH");
    }
    for command in ["AUTH sesam", "AUTH sesame!", "AUTH admin sesame", "AUTH eve sesame", "HELLO 2 AUTH default x"] {
        assert_error(&mut cluster.node("a0").connect()?, command, "WRONGPASS");
    }
    client.send_raw(b"HELLO 2 AUTH default sesame\r\nGET k\r\n")?;
    assert!(client.receive()?.as_array().is_some());
    assert_eq!(client.receive()?, Reply::Nil);

    log_in(&cluster, "root-key")?;
    cluster.node("a0").stop()?;
    let log = cluster.node("a0").log();
    assert!(!log.contains("sesam") && !log.contains("root-key"), "{log}");
    Ok(())
}

#[test]
fn neither_password_does_the_other_s_work() -> Result<()> {
    let cluster = with_passwords()?;
    let (mut data, mut admin) = (log_in(&cluster, "sesame")?, log_in(&cluster, "root-key")?);
    assert_eq!(data.call(&["SET", "k", "v"])?, ok());
    for command in ["FLUSHALL", "FLUSHDB", "ED.PLACE {}", "ED.BACKUP BEGIN 0", "ED.RECOVER a0 x", "ED.CONFIRMCLOCK"] {
        assert_error(&mut data, command, "NOPERM");
    }
    for command in ["GET k", "SET k w", "ED.GET k", "ED.SYNC k", "ED.SCAN k 0", "WATCH k", "KEYS *", "SCAN 0"] {
        assert_error(&mut admin, command, "NOPERM");
    }
    assert_eq!(admin.call(&["MULTI"])?, ok());
    assert_error(&mut admin, "GET k", "NOPERM");
    assert_error(&mut admin, "EXEC", "EXECABORT");

    assert_eq!(data.call(&["GET", "k"])?, bulk("v"));
    assert_eq!([admin.call(&["FLUSHALL"])?, data.call(&["GET", "k"])?], [ok(), Reply::Nil]);
    assert_error(&mut data, "AUTH admin guess", "WRONGPASS");
    assert!(data.call(&["PING"]).is_err(), "it may go on guessing");
    Ok(())
}

#[test]
fn a_connection_gets_one_guess_however_it_batches_them() -> Result<()> {
    let cluster = with_passwords()?;
    let batches = [("", ""), ("AUTH sesame\r\n", ""), ("AUTH sesame\r\nMULTI\r\n", "EXEC\r\n")];
    for (before, after) in batches.into_iter().chain([("AUTH sesame\r\nMULTI\r\nGET k\r\n", "EXEC\r\n")]) {
        for guess in ["AUTH admin", "HELLO 2 AUTH admin"] {
            let guesses = format!("{guess} wrong\r\n").repeat(10) + &format!("{guess} root-key\r\n");
            let mut stream = TcpStream::connect(cluster.node("a0").addresses().client)?;
            stream.write_all(format!("{before}{guesses}{after}").as_bytes())?;
            let heard = String::from_utf8(await_hang_up(&mut stream)?)?;
            let last = heard.lines().last().unwrap_or_default();
            assert!(heard.matches("WRONGPASS").count() == 1 && last.starts_with('-'), "{before}{guess}: {heard}");
        }
    }
    Ok(())
}

#[test]
fn the_log_says_who_did_what_though_failed_logins_flood_it() -> Result<()> {
    let cluster = with_passwords()?;
    let (mut data, mut admin) = (log_in(&cluster, "sesame")?, log_in(&cluster, "root-key")?);
    for guess in 0..500 {
        let login = format!("AUTH user-sesame-{guess} guess-{guess}");
        assert_error(&mut cluster.node("a0").connect()?, &login, "WRONGPASS");
    }
    assert_error(&mut data, "FLUSHDB", "NOPERM");
    assert_error(&mut admin, "FLUSHALL sesame", "ERR");
    for command in [&["ED.PLACE", r#"{"pace":7}"#][..], &["ED.BACKUP", "BEGIN", "3"], &["FLUSHALL"]] {
        wait_until("the command to work", || Ok(!matches!(admin.call(command)?, Reply::Error(_))))?;
    }
    cluster.node("a0").stop()?;

    let log = cluster.node("a0").log();
    for (what, user) in [
        ("failed login", "unknown"),
        ("forbade FLUSHDB", "default"),
        ("failed to run FLUSHALL: ERR", "admin"),
        (r#"ran ED.PLACE: {"pace":7}"#, "admin"),
        ("ran ED.BACKUP: begins to copy shard 3", "admin"),
        ("ran FLUSHALL", "admin"),
    ] {
        let words = [format!("audit: {what}"), "from=127.".to_owned(), format!("user={user}")];
        assert!(log.lines().any(|line| words.iter().all(|word| line.contains(word))), "no {words:?} in {log}");
    }
    let count = |line: &str| line.split_once("suppressed ")?.1.split(' ').next()?.parse::<usize>().ok();
    let failures: Vec<_> = log.lines().filter(|line| line.contains("failed login")).map(count).collect();
    assert!(failures.len() < 100 && !log.contains("sesame") && !log.contains("guess-"), "{log}");
    assert_eq!(failures.iter().map(|count| count.unwrap_or(1)).sum::<usize>(), 500);
    Ok(())
}

#[test]
fn an_unauthenticated_caller_gets_few_guesses_little_memory_and_little_time() -> Result<()> {
    let cluster = with_passwords()?;
    let addresses = cluster.node("a0").addresses();
    let send = |address: SocketAddr, bytes: &[u8]| {
        let mut stream = TcpStream::connect(address)?;
        stream.write_all(bytes).map(|()| stream)
    };
    let ports = [addresses.client, addresses.listen_peer, addresses.http];
    let silent: Vec<_> = ports.iter().map(|&address| send(address, b"A")).collect::<Result<_, _>>()?;

    let guesses = "AUTH guess\r\nAUTH sesame\r\n";
    let heard = String::from_utf8(await_hang_up(&mut send(addresses.client, guesses.as_bytes())?)?)?;
    assert!(heard.contains("WRONGPASS") && !heard.contains("+OK"), "{heard}");
    for oversized in ["*2\r\n$4\r\nAUTH\r\n$5000\r\n", "*1000\r\n"] {
        assert!(await_hang_up(&mut send(addresses.client, oversized.as_bytes())?)?.starts_with(b"-NOAUTH"));
    }
    silent.into_iter().try_for_each(|mut stream| await_hang_up(&mut stream).map(drop))
}

#[test]
fn idle_unauthenticated_connections_are_evicted_and_keep_nobody_out() -> Result<()> {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let cluster = with_passwords()?;
    let node = cluster.node("a0");
    let mut early = log_in(&cluster, "sesame")?;
    let _crowd: Vec<_> = (0..2000).map(|_| TcpStream::connect(node.addresses().client)).collect::<Result<_, _>>()?;

    // Connections are accepted in order, so the node has accepted all the others by the time that this one is answered.
    assert_eq!(log_in(&cluster, "sesame")?.call(&["SET", "k", "v"])?, ok());
    assert_eq!(early.call(&["GET", "k"])?, bulk("v"));
    let open_files = std::fs::read_dir(format!("/proc/{}/fd", node.pid().context("it has died")?))?.count();
    assert!(open_files < 1500, "it has {open_files} files open");
    Ok(())
}

/// Like a gateway that opens all of its connections before it logs in on any.
#[test]
fn clients_that_connect_together_do_not_evict_each_other() -> Result<()> {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let cluster = with_passwords()?;
    let node = cluster.node("a0");
    node.pause();
    let mut crowd: Vec<_> = (0..2000).map(|_| TcpStream::connect(node.addresses().client)).collect::<Result<_, _>>()?;
    node.resume();
    std::thread::sleep(std::time::Duration::from_millis(200));
    crowd.iter_mut().try_for_each(|member| member.write_all(b"AUTH sesame\r\n"))?;
    for member in &mut crowd {
        let mut reply = [0; 5];
        member.set_read_timeout(Some(PATIENCE))?;
        member.read_exact(&mut reply).context("a client was evicted")?;
        assert_eq!(&reply, b"+OK\r\n");
    }
    Ok(())
}

#[test]
fn a_web_page_cannot_post_commands() -> Result<()> {
    let cluster = start(single())?;
    let mut browser = TcpStream::connect(cluster.node("a0").addresses().client)?;
    browser.write_all(b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET k planted\r\n")?;
    await_hang_up(&mut browser)?;
    assert_eq!(cluster.node("a0").connect()?.call(&["GET", "k"])?, Reply::Nil);
    Ok(())
}

#[test]
fn a_client_talks_only_to_a_node_whose_certificate_is_good() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let (secrets, node) = (cluster.secrets().context("it is secure")?, cluster.node("a0"));
    let failure =
        |credentials| open(&cluster, &credentials).err().map(|error| format!("{error:#}")).unwrap_or_default();
    assert_ne!(failure(Credentials { tls: None, ..cluster.credentials() }), "");
    let foreign = Authority::create(&cluster.dir().join("foreign"))?;
    let tls = Some(Connector::new(&Authorities::load(&foreign.certificate())?, None));
    assert!(failure(Credentials { tls, ..cluster.credentials() }).contains("invalid peer certificate"));

    let expired = secrets.authority.issue_expired(&node.addresses().client.ip().to_string())?;
    for (bad, why) in [(expired, "expired"), (secrets.authority.issue("elsewhere.example")?, "not valid for name")] {
        node.kill();
        let mut serve = serve(&cluster);
        node.start_stand_in(serve.arg("--tls-cert").arg(bad.certificate).arg("--tls-key").arg(bad.key))?;
        wait_until(why, || Ok(failure(cluster.credentials()).contains(why)))?;
    }
    Ok(())
}

#[test]
fn the_command_line_takes_a_password_and_an_authority() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    let secrets = cluster.secrets().context("it is secure")?;
    let edkv = |args: &[&str], password_file: &Path| {
        let mut command = Command::new(EDKV);
        command.args(args).args(["--addr", &address(&cluster, "b0"), "--password-file"]).arg(password_file);
        let output = command.env("EDKV_TLS_CA", secrets.authority.certificate()).output()?;
        anyhow::Ok((output.status.success(), String::from_utf8([output.stdout, output.stderr].concat())?))
    };
    let large = "v".repeat(100_000);
    assert!(edkv(&["put", "k", &large, "--durable"], &secrets.password_file)?.0);
    assert!(edkv(&["get", "k"], &secrets.password_file)?.1.starts_with(&large));
    assert!(edkv(&["status"], &secrets.admin_password_file)?.0);
    assert!(edkv(&["get", "k"], &secrets.admin_password_file)?.1.contains("NOPERM"));
    let guess = cluster.dir().join("guess");
    std::fs::write(&guess, "guess\n")?;
    assert!(edkv(&["get", "k"], &guess)?.1.contains("WRONGPASS"));

    let anonymous = || {
        let mut command = Command::new(EDKV);
        command.args(["status", "--addr", &address(&cluster, "b0")]);
        command
    };
    assert!(complaint(&mut anonymous())?.contains("add --tls-ca"));
    assert!(complaint(anonymous().arg("--tls-ca").arg(secrets.authority.certificate()))?.contains("has a password"));
    Ok(())
}

#[test]
fn a_node_does_not_listen_beyond_loopback_in_the_open_unless_it_is_told_to() -> Result<()> {
    let cluster = Cluster::prepare(single())?;
    for (flag, remedy) in
        [("--listen-client", "--password"), ("--listen-peer", "--peer-cert"), ("--listen-http", "--password")]
    {
        let said = complaint(&mut serve_listening(&cluster, &[flag]))?;
        assert!(said.contains(remedy) && said.contains("--insecure"), "{said}");
    }
    assert!(complaint(serve(&cluster).env("EDKV_PASSWORD", ""))?.contains("empty"));
    let peers_exposed = complaint(serve_listening(&cluster, &["--listen-peer"]).env("EDKV_PASSWORD", "sesame"))?;
    assert!(peers_exposed.contains("--peer-cert"), "{peers_exposed}");

    let [mut told, mut locked] = [(); 2].map(|()| serve_listening(&cluster, &["--listen-client"]));
    told.arg("--insecure");
    locked.env("EDKV_PASSWORD", "sesame").env("EDKV_PLAINTEXT_CLIENTS", "true");
    for mut allowed in [told, locked] {
        let _node = Process(allowed.spawn()?);
        wait_for("it to start", || Ok(TcpStream::connect(cluster.node("a0").addresses().http)?))?;
    }
    Ok(())
}

#[test]
fn a_node_takes_no_password_in_clear_text_beyond_loopback_unless_it_is_told_to() -> Result<()> {
    let cluster = Cluster::prepare(single())?;
    for flag in ["--listen-client", "--listen-replica"] {
        let said = complaint(serve_listening(&cluster, &[flag]).env("EDKV_PASSWORD", "sesame"))?;
        assert!(said.contains("--tls-cert") && said.contains("--plaintext-clients"), "{said}");
    }
    Ok(())
}

/// With several addresses the command connects twice, and a pipe can be read only once.
#[test]
fn a_command_takes_its_password_from_a_pipe() -> Result<()> {
    let cluster = with_passwords()?;
    let addresses = format!("--addr={0},{0},{0}", cluster.node("a0").addresses().client);
    let (reader, mut writer) = std::io::pipe()?;
    std::io::Write::write_all(&mut writer, b"sesame\n")?;
    drop(writer);
    let get = ["get", "trip", "--timeout=60s", "--password-file=/dev/stdin", &addresses];
    let output = cluster.tool(&get)?.stdin(reader).output()?;
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    Ok(())
}
