//! Open bugs of logins.

use std::fs;

use anyhow::{Result, ensure};
use edkv_lab::wait_for;

use super::{change, log_in, say, with_eve};
use crate::support::{Process, led_by_a0, serve, single, start};

#[test]
#[should_panic(expected = "known issue: the revoked user logs in")]
fn a_node_that_is_cut_off_lets_no_revoked_user_in() {
    let login = || -> Result<String> {
        let cluster = start(led_by_a0())?;
        let (mut admin, cut_off) = (cluster.node("a0").connect()?, cluster.node("c0"));
        change(&mut admin, "SETUSER bob on >pw")?;
        change(&mut admin, "SETUSER eve on >pw +@all ~*")?;
        wait_for("c0 to know eve", || {
            ensure!(say(&mut log_in(cut_off, "eve")?, "ACL WHOAMI")? == "eve");
            Ok(())
        })?;
        cluster.change_network(|network| network.isolate(&["c0"]));
        change(&mut admin, "DELUSER eve")?;
        say(&mut cut_off.connect()?, "AUTH eve pw")
    };
    assert_ne!(login().unwrap(), "OK", "known issue: the revoked user logs in");
}

#[test]
#[should_panic(expected = "known issue: every guess is judged")]
fn one_host_cannot_guess_a_thousand_passwords() {
    let (cluster, ..) = with_eve("+@all ~*").unwrap();
    let guesser = || cluster.node("a0").connect().unwrap();
    let is_judged =
        |guess| say(&mut guesser(), &format!("AUTH eve {guess}")).is_ok_and(|it| it.starts_with("WRONGPASS"));
    assert!(!(0..1000).all(is_judged), "known issue: every guess is judged");
}

#[test]
#[should_panic(expected = "known issue: the comment is a password")]
fn a_comment_of_one_word_in_a_password_file_is_no_password() {
    let login = || -> Result<String> {
        let cluster = start(single())?;
        let (node, file) = (cluster.node("a0"), cluster.dir().join("password"));
        node.stop()?;
        fs::write(&file, "7f3a9c41d2e86b05\nbilling\n")?;
        let _node = Process(serve(&cluster).arg("--password-file").arg(&file).spawn()?);
        wait_for("an answer", || say(&mut node.connect()?, "AUTH billing"))
    };
    assert_ne!(login().unwrap(), "OK", "known issue: the comment is a password");
}
