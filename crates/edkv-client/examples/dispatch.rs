//! A dispatch service: drivers report, each rider is matched exactly once, and billing follows the feed and charges.
//!
//! Start a cluster with `edkv dev`, then run
//!
//! ```text
//! cargo run --release --example dispatch [ADDRESS [RIDERS]]
//! ```
//!
//! and kill a leader while it runs, with `edkv dev kill a0`. Two dispatchers race for every rider, as they would if a
//! queue delivered each request twice. Billing restarts now and then, from the position that it has saved.

use std::cell::Cell;
use std::time::{Duration, SystemTime};

use edkv_client::{
    Client, Edit, Error, Event, FeedPosition, Options, Position, Put, ReadCommands, Scope, Value, WriteCommands,
};
use tokio::time::sleep;

const DRIVERS: u32 = 20;
const CENTRE: Position = Position { longitude: 4.9, latitude: 52.37 };
/// A driver who stops reporting leaves the map after this long.
const REPORT: Put = Put { ttl: Some(Duration::from_secs(30)), durable: false };
/// A claim ends by itself, in case its dispatcher dies.
const CLAIM: Put = Put { ttl: Some(Duration::from_secs(3600)), durable: false };
const REPORT_INTERVAL: Duration = Duration::from_millis(50);
const CHARGES_BETWEEN_RESTARTS: usize = 25;
/// Every service waits out an outage rather than fail.
const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut args = std::env::args().skip(1);
    let address = args.next().unwrap_or("127.0.0.1:7000".into());
    let riders = args.next().map_or(Ok(200), |riders| riders.parse())?;
    // Each run has a city of its own.
    let city = format!("city{}", SystemTime::UNIX_EPOCH.elapsed()?.as_millis());
    let Totals { matched, charged, redone } = run(&address, &city, riders).await?;
    println!("{} matches and {} charges for {riders} riders", matched.len(), charged.len());
    println!("{redone} steps were redone after a failover");
    Ok(())
}

pub(crate) struct Totals {
    /// The rider of every match that a dispatcher announced.
    pub(crate) matched: Vec<usize>,
    /// The key of every fare that billing charged.
    pub(crate) charged: Vec<String>,
    pub(crate) redone: u32,
}

/// Runs all the services until every rider has been charged.
pub(crate) async fn run(address: &str, name: &str, riders: usize) -> Result<Totals, Error> {
    let client = Client::connect_with(
        [address],
        Options { cluster_id: std::env::var("EDKV_CLUSTER_ID").ok(), timeout: PATIENCE, ..Options::default() },
    )
    .await?;
    let city = City { client, name, riders, redone: Cell::new(0) };
    let work = async { tokio::try_join!(city.dispatch("north"), city.dispatch("south"), city.bill()) };
    let (north, south, charged) = tokio::select! {
        done = work => done?,
        error = city.report_positions() => return Err(error),
    };
    Ok(Totals { matched: [north, south].concat(), charged, redone: city.redone.get() })
}

struct City<'a> {
    client: Client,
    /// The key of the drivers' positions, and the start of every other key.
    name: &'a str,
    riders: usize,
    redone: Cell<u32>,
}

impl City<'_> {
    /// Nothing syncs a report: if a failover loses one, the next report replaces it.
    async fn report_positions(&self) -> Error {
        let nearby = |degrees: f64| degrees + (fastrand::f64() - 0.5) / 50.0;
        loop {
            let somewhere = || Position { longitude: nearby(CENTRE.longitude), latitude: nearby(CENTRE.latitude) };
            let positions = (0..DRIVERS).map(|driver| (format!("driver:{driver}"), somewhere()));
            match self.client.geoadd(self.name, positions, REPORT).await {
                Ok(_) | Err(Error::Unknown { .. }) => sleep(REPORT_INTERVAL).await,
                Err(error) => return error,
            }
        }
    }

    /// Tries to match every rider, and returns those whom this dispatcher has matched.
    async fn dispatch(&self, dispatcher: &str) -> Result<Vec<usize>, Error> {
        let mut matched = Vec::new();
        for rider in 0..self.riders {
            // Each claim's value names its maker, who can then tell the claim from anyone else's.
            let token = format!("rider:{rider} by {dispatcher}");
            let driver = self.claim_nearest_driver(&token).await?;
            let (rider_key, fare_key) = (format!("{}:rider:{rider}", self.name), format!("{}:fare:{rider}", self.name));
            if self.claim(&rider_key, &format!("{driver} by {dispatcher}"), Put::default()).await? {
                // Both claims are durable, so it is safe to tell the driver and the rider.
                println!("{dispatcher}: rider {rider} rides with {driver}");
                matched.push(rider);
            }
            // The dispatcher that lost writes the fare too, in case the winner has died since the match.
            self.claim(&fare_key, &(500 + rider).to_string(), Put::default()).await?;
            self.until_durable(async |scope| scope.del_if_equal(&driver, &token).await).await?;
        }
        Ok(matched)
    }

    /// Returns the key of the driver's claim.
    async fn claim_nearest_driver(&self, token: &str) -> Result<String, Error> {
        loop {
            for found in self.client.nearest(self.name, CENTRE, 5000.0, 5).await?.value {
                let driver = format!("{}:{}", self.name, found.member.escape_ascii());
                if self.claim(&driver, token, CLAIM).await? {
                    return Ok(driver);
                }
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// Stores `value` unless the key is taken, and returns whether the key durably holds `value`.
    async fn claim(&self, key: &str, value: &str, options: Put) -> Result<bool, Error> {
        self.until_durable(async |scope| {
            let is_stored = scope.put_if_absent(key, value, options).await?.value;
            // An earlier attempt may have survived, and so be the reason why this one fails.
            Ok(is_stored || scope.get(key).await?.value.as_deref() == Some(value.as_bytes()))
        })
        .await
    }

    /// Repeats `step` in a new scope until one attempt has been synced. An attempt that seems to have failed may have
    /// taken effect, so the step must be safe to repeat.
    async fn until_durable<T>(&self, step: impl AsyncFn(&Scope) -> Result<T, Error>) -> Result<T, Error> {
        loop {
            let scope = self.client.scope();
            let attempt = async {
                let result = step(&scope).await?;
                scope.sync().await.map(|()| result)
            };
            match attempt.await {
                Err(Error::Lost(_) | Error::Unknown { .. }) => self.redone.set(self.redone.get() + 1),
                result => return result,
            }
        }
    }

    /// The feed shows only durable fares, each once. So billing has nothing to sync, and nothing to undo.
    async fn bill(&self) -> Result<Vec<String>, Error> {
        // A real service keeps these two in its own database, and changes both in one transaction.
        let (mut charged, mut saved) = (Vec::new(), FeedPosition::default().to_string());
        while charged.len() < self.riders {
            let mut feed = self.client.feed(saved.parse().expect("it is a position's own text"));
            let restart_at = self.riders.min(charged.len() + CHARGES_BETWEEN_RESTARTS);
            while charged.len() < restart_at {
                for (fare, cents) in self.new_fares(feed.next().await?, &charged) {
                    println!("billing: {fare} is {} cents", cents.escape_ascii());
                    charged.push(fare);
                }
                saved = feed.position().to_string();
            }
        }
        Ok(charged)
    }

    fn new_fares(&self, event: Event, charged: &[String]) -> Vec<(String, Vec<u8>)> {
        let prefix = format!("{}:fare:", self.name);
        // A snapshot has old fares as well as new ones, and after a restore from a backup, a fare can be written again.
        let fare = |key| String::from_utf8(key).ok().filter(|key| key.starts_with(&prefix) && !charged.contains(key));
        match event {
            Event::Changes { changes, .. } => Vec::from_iter(changes.into_iter().filter_map(|it| match it.edit {
                Edit::Set { value, .. } => Some((fare(it.key)?, value)),
                _ => None,
            })),
            Event::Split { .. } => Vec::new(),
            // A snapshot stands for changes that billing has not seen.
            Event::Snapshot { keys, .. } => {
                Vec::from_iter(keys.records.into_iter().filter_map(|(key, it)| match it.value {
                    Value::String(cents) => Some((fare(key)?, cents)),
                    _ => None,
                }))
            }
        }
    }
}
