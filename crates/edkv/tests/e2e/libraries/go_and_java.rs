//! Replays what the libraries of Go and Java send with the settings in `docs/guide/go-and-java.md`. Debian packages none of
//! them, so the requests were recorded from go-redis 9.24.1, rueidis 1.0.81, Jedis 8.1.0 and Lettuce 7.9.0.
//!
//! What each is told in a fault is in `edkv-session`'s table of decisions.

use anyhow::Result;
use edkv_lab::{Cluster, Connection};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use crate::support::{bulk, ok, receipt, single, start};

/// Each library's name and greeting. A line is a pipeline, with `;` between its requests.
const GREETINGS: [(&str, &str); 4] = [
    (
        "go-redis(,go1.26.3)",
        "hello 3 auth default none
         client maint_notifications on moving-endpoint-type internal-ip
         client setinfo LIB-NAME go-redis(,go1.26.3); client setinfo LIB-VER 9.24.1
         cluster shards",
    ),
    (
        "rueidis",
        "HELLO 3 AUTH default none; CLIENT TRACKING ON OPTIN; CLIENT SETINFO LIB-NAME rueidis; CLIENT SETINFO LIB-VER 1.0.81
         CLUSTER SHARDS",
    ),
    (
        "jedis",
        "HELLO 3 AUTH default none
         CLIENT SETINFO LIB-NAME jedis; CLIENT SETINFO LIB-VER 8.1.0
         CLUSTER SLOTS
         CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type internal-ip
         PING",
    ),
    (
        "Lettuce",
        "HELLO 3 AUTH default none
         CLIENT SETINFO lib-name Lettuce
         CLIENT MAINT_NOTIFICATIONS on moving-endpoint-type internal-ip
         CLIENT SETNAME lettuce#ClusterTopologyRefresh
         CLUSTER NODES; INFO; CLUSTER MYID",
    ),
];

fn connect(cluster: &Cluster, greeting: &str) -> Result<Connection> {
    let mut library = cluster.node("a0").connect()?;
    for pipeline in greeting.lines() {
        let requests = Vec::from_iter(pipeline.split(';').map(|request| Vec::from_iter(request.split_whitespace())));
        requests.iter().try_for_each(|request| library.send(request))?;
        for request in requests {
            // A library that gets `ERR` goes on without those notifications.
            let is_optional = request.iter().any(|word| word.eq_ignore_ascii_case("maint_notifications"));
            match library.receive()? {
                Reply::Error(ErrorReply::Err(_)) if is_optional => {}
                reply => assert!(!is_optional && !matches!(reply, Reply::Error(_)), "{request:?}: {reply:?}"),
            }
        }
    }
    Ok(library)
}

/// A pool may use another connection for each request, and a library that has timed out repeats its request on a new one.
#[test]
fn each_library_of_go_and_java_connects_adds_a_fare_once_and_reads_durably() -> Result<()> {
    let cluster = start(single())?;
    for (name, greeting) in GREETINGS {
        let call = |request: &[&str]| connect(&cluster, greeting)?.call(request);
        let client = call(&["CLIENT", "INFO"])?;
        assert!(client.as_str().is_some_and(|it| it.contains(&format!("lib-name={name}"))), "{client:?}");

        let (trip, fare) = (&format!("trip:{name}"), &format!("fare:{name}"));
        for (id, total) in [("first", 200), ("first", 200), ("second", 400)] {
            assert_eq!(call(&["ED.ONCE", fare, id, "WHOLE", "INCRBY", fare, "200"])?, Reply::Int(total), "{name}");
        }
        assert_eq!(call(&["SET", trip, "done"])?, ok(), "{name}");
        let mark = receipt(&call(&["ED.MARK", trip, "WHOLE"])?)?;
        assert_eq!(call(&["GET", trip])?, bulk("done"), "{name}");
        let synced = call(&["ED.SYNC", trip, &mark])?;
        assert!(!matches!(synced, Reply::Error(_)), "{name}: {synced:?}");
    }
    Ok(())
}
