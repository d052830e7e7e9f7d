//! Makes a Redis refuse writes, by demanding more replicas than it can have.
//!
//! That refuses commands, scripts and transactions, and lets reads through. `CLIENT PAUSE` would only delay the writes.

use anyhow::{Context, Result, ensure};
use edkv_client::Connection;
use futures_util::future::{join_all, try_join_all};

use super::asking::ask;
use super::source::Source;

const SETTING: &str = "min-replicas-to-write";
/// This is added to the setting, so the old value is known even after a run that was killed.
const OUT_OF_REACH: u32 = 1_000_000;

/// Each master and replica, with the value of [`SETTING`] under which it takes writes.
pub(super) struct Servers(Vec<(String, u32)>);

impl Servers {
    /// Changes nothing. Replicas count too, since a failover would make one take writes.
    pub(super) async fn of(source: &Source) -> Result<Self> {
        let read = async |address: String| {
            let value = source.visit(&address, async |connection| {
                let lag = setting(connection, "min-replicas-max-lag").await?;
                ensure!(lag > 0, "its min-replicas-max-lag is 0, so {SETTING} would not stop it");
                setting(connection, SETTING).await
            });
            let value = value.await?.1;
            Ok((address, value % OUT_OF_REACH))
        };
        try_join_all(source.servers().await?.into_iter().map(read)).await.map(Self)
    }

    /// What the operator can do instead of [`Self::restore`].
    pub(super) fn undo(&self) -> String {
        let mut values = Vec::from_iter(self.0.iter().map(|&(_, value)| value));
        values.sort_unstable();
        values.dedup();
        let step = |value: &u32| {
            let addresses = Vec::from_iter(self.0.iter().filter(|it| it.1 == *value).map(|it| &it.0[..]));
            format!("`CONFIG SET {SETTING} {value}` to {}", addresses.join(", "))
        };
        format!("To let it take writes again, send {}.", Vec::from_iter(values.iter().map(step)).join(", and "))
    }

    pub(super) async fn stop(&self, source: &Source) -> Result<()> {
        self.set(source, OUT_OF_REACH).await
    }

    pub(super) async fn restore(&self, source: &Source) -> Result<()> {
        self.set(source, 0).await
    }

    /// Fails unless the source still has these servers, and each is stopped.
    pub(super) async fn check_stopped(&self, source: &Source) -> Result<()> {
        let check = async |address: String| {
            let value = source.visit(&address, async |connection| setting(connection, SETTING).await).await?.1;
            ensure!(value >= OUT_OF_REACH, "{address} may take writes again");
            Ok(())
        };
        try_join_all(source.servers().await?.into_iter().map(check)).await.map(drop)
    }

    /// Tries every server, even if one fails.
    async fn set(&self, source: &Source, added: u32) -> Result<()> {
        let set = async |(address, value): &(String, u32)| {
            let value = (value + added).to_string();
            source.visit(address, async |it| ask(it, &["CONFIG", "SET", SETTING, &value]).await).await.map(drop)
        };
        join_all(self.0.iter().map(set)).await.into_iter().collect()
    }
}

async fn setting(connection: &mut Connection, name: &str) -> Result<u32> {
    let reply = ask(connection, &["CONFIG", "GET", name]).await?;
    reply.as_array().and_then(|pair| pair.get(1)?.as_str()?.parse().ok()).with_context(|| format!("it has no {name}"))
}
