//! A node and the command line, with passwords and certificates as people save them. `edkv-secure` tests the parsers.

use std::ffi::OsStr;
use std::fs;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Issued, Options, wait_for};

use crate::support::{EDKV, Process, address, complaint, ok, serve, single, start, wait_until};

fn save(cluster: &Cluster, name: &str, contents: impl AsRef<[u8]>) -> Result<PathBuf> {
    let path = cluster.dir().join(name);
    Ok(fs::write(&path, contents).map(|()| path)?)
}

fn utf16(text: &str) -> Vec<u8> {
    format!("\u{feff}{}", text.replace('\n', "\r\n")).encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn restart_as(cluster: &Cluster, serve: &mut Command) -> Result<()> {
    cluster.node("a0").kill();
    cluster.node("a0").start_stand_in(serve)
}

fn accepts(cluster: &Cluster, password: &str) -> Result<bool> {
    wait_for("an answer", || Ok(cluster.node("a0").connect()?.call(&["AUTH", password])? == ok()))
}

#[test]
fn a_node_takes_the_passwords_in_its_files_and_nothing_else() -> Result<()> {
    let cluster = start(single())?;
    let [old, new] = ["0a", "1b"].map(|digits| digits.repeat(24));
    let files = [
        save(&cluster, "windows", utf16(&format!("{old}\n{new}\n")))?,
        save(&cluster, "marked", "\u{feff}\r\nopen #sesame")?,
    ];
    let mut node = serve(&cluster);
    node.arg("--password-file").arg(&files[0]).arg("--password-file").arg(&files[1]).env("EDKV_PASSWORD", "unused");
    restart_as(&cluster, &mut node)?;
    for password in [&old, &new, "open #sesame", "\0", "\u{feff}", "", "unused"].into_iter().enumerate() {
        assert_eq!(accepts(&cluster, password.1)?, password.0 < 3, "{password:?}");
    }
    let mut put = cluster.tool(&["put", "trip", "paid", "--timeout=60s", "--password-file"])?;
    ensure!(put.arg(&files[0]).output()?.status.success());
    let log = cluster.node("a0").log();
    assert!(log.contains("each of the 2 lines") && log.contains("EDKV_PASSWORD is ignored"), "{log}");
    Ok(())
}

#[test]
fn a_variable_works_with_and_without_its_line_ending() -> Result<()> {
    let cluster = start(single())?;
    restart_as(&cluster, serve(&cluster).env("EDKV_PASSWORD", "sesame\n"))?;
    assert!(accepts(&cluster, "sesame")? && accepts(&cluster, "sesame\n")? && !accepts(&cluster, "\n")?);
    let mut put = cluster.tool(&["put", "trip", "paid", "--timeout=60s"])?;
    ensure!(put.env("EDKV_PASSWORD", "\u{feff}sesame\r").output()?.status.success());
    Ok(())
}

#[test]
fn a_node_does_not_start_with_what_may_be_no_password() -> Result<()> {
    let cluster = Cluster::prepare(single())?;
    let wrapped = format!("{}\nZz==\n", "Zz".repeat(32));
    for (contents, cause) in [("# managed file\nsesame\n", "comment"), (&wrapped, "wrapped"), ("\r\n", "empty")] {
        let file = save(&cluster, "password", contents)?;
        assert!(complaint(serve(&cluster).arg("--admin-password-file").arg(file))?.contains(cause));
        assert!(complaint(serve(&cluster).env("EDKV_PASSWORD", contents))?.contains(cause));
    }
    for (value, cause) in [(&b"\xff\xfesesame"[..], "not UTF-8"), (b"open\nsesame", "several lines")] {
        assert!(complaint(serve(&cluster).env("EDKV_PASSWORD", OsStr::from_bytes(value)))?.contains(cause));
    }
    Ok(())
}

#[test]
fn a_comment_of_one_word_in_a_password_file_is_no_password() -> Result<()> {
    let cluster = start(single())?;
    let file = save(&cluster, "password", "7f3a9c41d2e86b05\n")?;
    restart_as(&cluster, serve(&cluster).arg("--password-file").arg(&file))?;
    assert!(accepts(&cluster, "7f3a9c41d2e86b05")?);
    fs::write(&file, "7f3a9c41d2e86b05\nbilling\n")?;
    wait_until("the node to read the file", || Ok(cluster.node("a0").log().contains(" passwords")))?;
    assert!(accepts(&cluster, "7f3a9c41d2e86b05")? && !accepts(&cluster, "billing")?);

    cluster.node("a0").kill();
    for contents in ["7f3a9c41d2e86b05\nbilling\n", &format!("20270109\n{}\n", "7f".repeat(24)), "#todo\n", "// none"] {
        fs::write(&file, contents)?;
        for flag in ["--password-file", "--admin-password-file"] {
            assert!(complaint(serve(&cluster).arg(flag).arg(&file))?.contains("comment"), "{contents}");
        }
    }
    Ok(())
}

#[test]
fn a_random_password_in_any_alphabet_is_changed_by_a_second_line() -> Result<()> {
    let (cluster, old) = (start(single())?, "mJ3u+XqTz8Lw/0aKpRv5YcNe2HdBg7Sf");
    let file = save(&cluster, "password", old)?;
    restart_as(&cluster, serve(&cluster).arg("--password-file").arg(&file))?;
    for new in ["3f2c9a7e-51b4-4d08-9c6a-e07b1d5f8a23", "vR7!kq2Z_pX9m&Tb4wLe", "kestrel-0123456789abcdef"] {
        fs::write(&file, format!("{old}\n{new}\n"))?;
        wait_until("the new password to log in", || accepts(&cluster, new))?;
        restart_as(&cluster, serve(&cluster).arg("--password-file").arg(&file))?;
        assert!(accepts(&cluster, old)? && accepts(&cluster, new)?, "{new}");
    }

    cluster.node("a0").kill();
    for comment in ["old-password-remove-after-2027-01-09", "BillingTeamPassword2027Q1", "2027-01-09T13:20:00Z"] {
        fs::write(&file, format!("{comment}\n{old}\n"))?;
        assert!(complaint(serve(&cluster).arg("--password-file").arg(&file))?.contains("comment"), "{comment}");
    }
    Ok(())
}

#[test]
fn certificates_work_as_windows_saves_them_and_errors_name_the_cause() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let authority = &cluster.secrets().context("it is secure")?.authority;
    let files = authority.files(&cluster.node("a0").addresses().client.ip().to_string());
    let (root, own) = (fs::read_to_string(authority.certificate())?, fs::read_to_string(&files.certificate)?);
    let key = fs::read_to_string(&files.key)?;
    let with = |certificate: &[u8], key: &[u8]| {
        let mut node = serve(&cluster);
        node.env("EDKV_TLS_CERT", save(&cluster, "node.pem", certificate)?);
        node.env("EDKV_TLS_KEY", save(&cluster, "node.key", key)?);
        anyhow::Ok(node)
    };
    cluster.node("a0").kill();
    assert!(complaint(&mut with(format!("{root}{own}").as_bytes(), key.as_bytes())?)?.contains("must come first"));
    let said = complaint(with(own.as_bytes(), b"")?.env("EDKV_TLS_KEY", &key))?;
    assert!(said.contains("must name a file") && !said.contains("PRIVATE KEY"), "{said}");

    restart_as(&cluster, &mut with(format!("\u{feff}{own}").as_bytes(), &utf16(&key))?)?;
    let bundle = save(&cluster, "bundle.pem", format!("\u{feff}{root}{own}"))?;
    wait_for("a status", || {
        let output = cluster.tool(&["status", "--tls-ca"])?.arg(&bundle).output()?;
        ensure!(output.status.success(), "{output:?}");
        Ok(())
    })
}

#[test]
fn a_node_takes_its_certificate_and_its_key_from_one_pipe() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let authority = &cluster.secrets().context("it is secure")?.authority;
    let piped = |files: Issued| {
        let (reader, mut writer) = std::io::pipe()?;
        writer.write_all(&[fs::read(files.certificate)?, fs::read(files.key)?].concat())?;
        anyhow::Ok(reader)
    };
    let for_clients = authority.files(&cluster.node("a0").addresses().client.ip().to_string());
    // The node's output is free to carry a second pipe, since the node logs to stderr.
    let mut node = Command::new("sh");
    let plain = serve(&cluster);
    node.args(["-c", r#"exec "$@" 3<&0 4<&1 </dev/null >/dev/null"#, "sh"])
        .arg(plain.get_program())
        .args(plain.get_args());
    node.args(["--tls-cert=/dev/fd/3", "--tls-key=/dev/fd/3", "--peer-cert=/dev/fd/4", "--peer-key=/dev/fd/4"]);
    node.arg("--peer-ca").arg(authority.certificate());
    cluster.node("a0").kill();
    let _node = Process(node.stdin(piped(for_clients)?).stdout(piped(authority.files("a0.lab.edkv"))?).spawn()?);
    // Long enough for the node to read its files again.
    std::thread::sleep(Duration::from_millis(2500));
    wait_for("a healthy status", || {
        let output = cluster.tool(&["status", "--tls-ca"])?.arg(authority.certificate()).output()?;
        ensure!(output.status.success(), "{output:?}");
        Ok(())
    })
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_usual_mistakes_with_openssl_are_explained() -> Result<()> {
    let cluster = start(single())?;
    let host = cluster.node("a0").addresses().client.ip();
    let script = format!(
        "set -e; new='-newkey ec -nodes -subj /CN=a0 -pkeyopt ec_paramgen_curve'
        openssl req -x509 $new:P-256 -keyout self.key -out self.pem -addext subjectAltName=IP:{host}
        openssl req -x509 $new:P-521 -keyout large.key -out large.pem
        openssl req $new:P-256 -keyout old.key | openssl x509 -req -CA self.pem -CAkey self.key -out old.pem"
    );
    crate::libraries::redis_tools::run(Command::new("sh").current_dir(cluster.dir()).args(["-c", &script]))?;
    let with = |stem: &str| {
        let (mut node, stem) = (serve(&cluster), cluster.dir().join(stem));
        node.arg("--tls-cert").arg(stem.with_extension("pem")).arg("--tls-key").arg(stem.with_extension("key"));
        node
    };
    cluster.node("a0").kill();
    assert!(complaint(&mut with("large"))?.contains("P-256 or P-384"));
    // From OpenSSL 3.2 on, this command signs version 3.
    let text = Command::new("openssl").args(["x509", "-text", "-in"]).arg(cluster.dir().join("old.pem")).output()?;
    if String::from_utf8(text.stdout)?.contains("Version: 1") {
        assert!(complaint(&mut with("old"))?.contains("old.pem: it is of X.509 version 1"));
    }
    restart_as(&cluster, &mut with("self"))?;
    let mut status = Command::new(EDKV);
    status.args(["status", "--addr", &address(&cluster, "a0"), "--tls-ca"]).arg(cluster.dir().join("self.pem"));
    wait_for("the remedy", || {
        let said = complaint(&mut status)?;
        ensure!(said.contains("basicConstraints=CA:false"), "{said}");
        Ok(())
    })
}
