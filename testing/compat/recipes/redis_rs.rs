//! A durable read (read, sync, then act) with redis-rs (features `cluster-async` and `tokio-rustls-comp`).

use std::time::{Duration, Instant};

use redis::aio::ConnectionLike;
use redis::cluster::ClusterClient;
use redis::cluster_async::ClusterConnection;
use redis::cluster_routing::{RoutingInfo, SingleNodeRoutingInfo};
use redis::{Cmd, ErrorKind, Pipeline, RedisError, RedisFuture, RedisResult, TlsCertificates, TlsMode, Value, cmd};

/// A connection that sends every pipeline as a transaction. A change of leader can fall in the middle of a plain
/// pipeline, and redis-rs then sends all of it again, with the writes that were applied.
#[derive(Clone)]
pub(crate) struct Connection(ClusterConnection);

impl ConnectionLike for Connection {
    fn req_packed_command<'a>(&'a mut self, command: &'a Cmd) -> RedisFuture<'a, Value> {
        self.0.req_packed_command(command)
    }

    fn req_packed_commands<'a>(
        &'a mut self,
        pipeline: &'a Pipeline,
        offset: usize,
        count: usize,
    ) -> RedisFuture<'a, Vec<Value>> {
        if pipeline.is_transaction() {
            return self.0.req_packed_commands(pipeline, offset, count);
        }
        Box::pin(async move {
            // Skip the replies to `MULTI` and to each queued command.
            let mut replies = self.0.req_packed_commands(pipeline.clone().atomic(), pipeline.len() + 1, 1).await?;
            match replies.pop() {
                Some(Value::Array(replies)) => Ok(replies),
                Some(Value::ServerError(error)) => Err(error.into()),
                _ => Err((ErrorKind::UnexpectedReturnType, "EXEC gave no replies").into()),
            }
        })
    }

    fn get_db(&self) -> i64 {
        self.0.get_db()
    }
}

pub(crate) async fn connect(address: &str, password: Option<String>, ca: Option<Vec<u8>>) -> RedisResult<Connection> {
    let mut client = ClusterClient::builder([format!("redis://{address}")]).response_timeout(Duration::from_secs(3));
    if let Some(password) = password {
        client = client.password(password);
    }
    if ca.is_some() {
        client = client.tls(TlsMode::Secure).certs(TlsCertificates { client_tls: None, root_cert: ca });
    }
    let redis = client.build()?.get_async_connection().await?;
    tokio::spawn(keep_looking_for_leaders(redis.clone()));
    Ok(Connection(redis))
}

/// A timeout does not make redis-rs look for another leader, but a `MOVED` does. Asking random nodes provokes a `MOVED`.
async fn keep_looking_for_leaders(mut redis: ClusterConnection) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let anywhere = RoutingInfo::SingleNode(SingleNodeRoutingInfo::Random);
        let _ = redis.route_command(cmd("EXISTS").arg("any key").clone(), anywhere).await;
    }
}

/// Returns the result of `read` once no failover can erase it. `read` may use any keys in the slot of `key`.
pub(crate) async fn durably<T>(
    redis: &mut Connection,
    key: &str,
    mut read: impl AsyncFnMut(&mut Connection) -> RedisResult<T>,
) -> RedisResult<T> {
    let mut attempt = async || {
        let mark: String = cmd("ED.MARK").arg(key).query_async(redis).await?;
        let value = read(redis).await?;
        cmd("ED.SYNC").arg(key).arg(mark).exec_async(redis).await.map(|()| value)
    };
    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        match attempt().await {
            // If the sync reports a loss or fails, discard the value and retry.
            Err(error) if may_pass(&error) && Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(50)).await
            }
            outcome => return outcome,
        }
    }
}

fn may_pass(error: &RedisError) -> bool {
    matches!(error.code(), Some("LOST" | "TIMEOUT" | "TRYAGAIN" | "CLUSTERDOWN" | "MOVED"))
        || matches!(error.kind(), ErrorKind::Io | ErrorKind::ClusterConnectionNotFound)
}
