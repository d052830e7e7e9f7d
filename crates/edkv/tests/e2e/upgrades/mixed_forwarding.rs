//! Nodes of 0.1.0 and of this build forward to each other, or redirect. See [`super::last_release`] for the old build.

use anyhow::{Result, bail};
use edkv_lab::{Build, Cluster, Connection, Options};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use super::last_release::previous;
use crate::libraries::holding::order::{connect_as, settle_lead};
use crate::support::{Router, bulk, losing, receipt, start};

/// A connection of redis-rs that follows `MOVED` to the `leader`.
struct Library<'a> {
    cluster: &'a Cluster,
    connection: Connection,
    leader: &'a str,
}

impl Library<'_> {
    /// The last reply to `commands`.
    fn call(&mut self, commands: &[&[&str]]) -> Result<Reply> {
        for _ in 0..2 {
            let replies = commands.iter().map(|words| self.connection.call(words)).collect::<Result<Vec<_>, _>>()?;
            if !replies.iter().any(|reply| matches!(reply, Reply::Error(ErrorReply::Moved { .. }))) {
                return Ok(replies[replies.len() - 1].clone());
            }
            self.connection = connect_as(self.cluster, self.leader, "redis-rs")?;
        }
        bail!("the leader has redirected {commands:?}")
    }
}

#[test]
fn each_command_runs_once_whichever_build_forwards_it() -> Result<()> {
    let cluster = start(Options { previous: Some(previous()), shards: 1, ..losing() })?;
    cluster.node("b0").install(Build::Current);
    cluster.node("b0").restart().and_then(|()| cluster.wait_ready())?;
    let script = "return redis.call('INCR', KEYS[1])";
    let forms: [&[&[&str]]; 3] =
        [&[&["INCR", "trips"]], &[&["EVAL", script, "1", "trips"]], &[&["MULTI"], &["INCR", "trips"], &["EXEC"]]];
    let mut counts = 1..;
    for (from, leader) in [("a0", "b0"), ("b0", "a0")] {
        let mut library = Library { cluster: &cluster, connection: connect_as(&cluster, from, "redis-rs")?, leader };
        assert_eq!(library.call(forms[0])?.as_int(), counts.next());
        settle_lead(&cluster, &leader[..1])?;
        for form in forms {
            let reply = library.call(form)?;
            assert_eq!(
                reply.as_array().map_or(&reply, |replies| &replies[0]).as_int(),
                counts.next(),
                "{from}: {form:?}"
            );
        }
        let mark = receipt(&library.call(&[&["ED.MARK", "trips"]])?)?;
        receipt(&library.call(&[&["ED.SYNC", "trips", &mark.to_string()]])?)?;
    }
    assert_eq!(Router::new(&cluster).call(&["GET", "trips"])?, bulk("8"));
    Ok(())
}
