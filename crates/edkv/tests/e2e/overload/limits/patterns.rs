//! Users with thousands of rules. The tests count the node's processor time, which a busy machine does not lengthen.

use std::time::Duration;

use anyhow::{Result, ensure};
use edkv_lab::Node;
use edkv_wire::resp::Reply;

use super::command;
use crate::support::{ok, single, start};

fn check_cheap(node: &Node, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let before = node.usage()?.cpu;
    work()?;
    let took = node.usage()?.cpu - before;
    ensure!(took < Duration::from_secs(2), "it took {took:?}");
    Ok(())
}

#[test]
fn a_key_is_not_tried_against_each_of_thousands_of_prefixes() -> Result<()> {
    let cluster = start(single())?;
    let (node, patterns) = (cluster.node("a0"), (0..6000).map(|tenant| format!("~{{a}}{tenant:04}*")));
    let mut client = node.connect()?;
    assert_eq!(client.call(&command(&["ACL", "SETUSER", "reports", "on", ">secret", "+@all"], patterns))?, ok());
    assert_eq!(client.call(&["AUTH", "reports", "secret"])?, ok());
    let exists = command(&["EXISTS"], (0..5000).map(|number| format!("{{a}}5999:{number}")));
    check_cheap(node, || (0..60).try_for_each(|_| client.call(&exists).map(|it| assert_eq!(it, Reply::Int(0)))))
}

#[test]
fn users_with_thousands_of_rules_are_cheap_to_change() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut admin) = (cluster.node("a0"), cluster.node("a0").connect()?);
    let teams = [("~", 11_000), ("&", 11_000), ("+get|", 6000)].into_iter().cycle().take(6);
    check_cheap(node, || {
        for (team, (start, count)) in teams.enumerate() {
            let rules = (0..count).map(|number| format!("{start}{number:x}"));
            assert_eq!(admin.call(&command(&["ACL", "SETUSER", &format!("team{team}")], rules))?, ok());
        }
        let passwords = (0..11_000).map(|number| format!(">{number:x}"));
        let refusal = admin.call(&command(&["ACL", "SETUSER", "crowd"], passwords))?;
        assert!(format!("{refusal:?}").contains("Too many passwords"), "{refusal:?}");
        Ok(())
    })
}
