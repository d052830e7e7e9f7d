//! Seeded odd arguments for the commands about a node. The fuzzer `session` has no node, and so lacks these commands.

use anyhow::{Context, Result};
use edkv_lab::Options;
use edkv_wire::resp::Reply;
use fastrand::Rng;

use crate::support::{single, start};

/// None of these may end the connection, or leave a request without its one reply.
const COMMANDS: &str = "ACL CAT,ACL DRYRUN,ACL DRYRUN default,ACL GENPASS,ACL GETUSER,ACL LOG,ACL,CLIENT LIST,\
    CLIENT SETNAME,CLIENT SETINFO,CLIENT INFO,CLIENT UNBLOCK,CLIENT TRACKING,CLUSTER,CLUSTER KEYSLOT,CLUSTER REPLICAS,\
    CLUSTER COUNTKEYSINSLOT,CLUSTER GETKEYSINSLOT,CLUSTER SLOT-STATS ORDERBY,CLUSTER SLOT-STATS SLOTSRANGE,\
    COMMAND INFO,COMMAND GETKEYS,COMMAND LIST,COMMANDLOG GET,CONFIG GET,CONFIG SET,INFO,LATENCY HISTOGRAM,MEMORY,\
    SLOWLOG GET,TIME,ED.BACKUP,ED.BACKUP BEGIN,ED.DEADLINE,ED.HOT,ED.INIT,ED.NODES,ED.PLACE,ED.PLACEMENT,ED.RECOVER,\
    ED.REVOKE,ED.SHARDS,ED.SLOW,ED.STATUS,ED.TICKET";
const WORDS: &str = "0 1 -1 16383 16384 4294967296 9223372036854775807 -9223372036854775808 18446744073709551615 nan  * \
    [ { {} \0 \r\n é a0 default get eval zunion ID TYPE LIMIT ASC key-count slow all FILTERBY PATTERN LIB-NAME";

#[test]
fn every_command_about_a_node_answers_whatever_its_arguments() -> Result<()> {
    let cluster = start(Options { shards: 2, ..single() })?;
    let words = Vec::from_iter(WORDS.split(' ').map(str::as_bytes).chain([&b"\xff"[..]]));
    for (seed, command) in (0..).zip(COMMANDS.split(',')) {
        let (mut connection, mut rng) = (cluster.node("a0").connect()?, Rng::with_seed(seed));
        for _ in 0..200 {
            let mut request = Vec::from_iter(command.split(' ').map(str::as_bytes));
            request.extend((0..rng.usize(1..5)).map(|_| words[rng.usize(..words.len())]));
            let shown = || request.join(&b' ').escape_ascii().to_string();
            connection.call(&request).with_context(shown)?;
        }
        assert_eq!(connection.call(&["ECHO", "last"])?, Reply::Bulk("last".into()), "after {command}");
    }
    Ok(())
}
