//! The dispatch workload: drivers move within one sorted set, and riders search it for the nearest drivers.
//!
//! Checking an answer costs more than getting it. So a run only records each move and each answer, with the times, and
//! [`check`] reads the record afterwards.

mod check;
mod map;

use std::time::{Duration, Instant};

use edkv_wire::resp::Reply;
use fastrand::Rng;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::check::Checker;
use self::map::Place;
use super::Workload;
use super::generator::Generator;
use super::keys::Key;
use crate::Target;
use crate::driver::Miss;
use crate::report::Stats;

/// The sorted set. A member has the name that the driver's key has in Kestrel's workload.
pub(crate) const CITY_KEY: &str = "city";
/// How many drivers a search asks for.
const NEAREST: usize = 10;
const MAX_STEP_METRES: f64 = 50.0;
/// One driver in this many is off duty at any time, for twice the expiry, so that members do expire.
const DRIVERS_PER_OFF_DUTY: usize = 50;

/// The options of the dispatch workload.
#[derive(Clone, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "Dispatch")]
#[group(requires = "dispatch")]
pub struct Dispatch {
    /// In place of Kestrel's traffic, keep the drivers in one sorted set, and search it for the nearest ten. A put is a
    /// move. The defaults become 100,000 drivers (--keys) and 40,000 --puts
    #[arg(long = "dispatch", id = "dispatch")]
    #[arg(conflicts_with_all = ["gets", "syncs", "large", "burst", "hot", "durable", "flood", "part", "home_only", "by_node"])]
    pub is_on: bool,
    /// Searches a second
    #[arg(long, default_value_t = 2000)]
    pub searches: u32,
    /// In place of --searches, keep this many searches in flight, and so search as fast as the server can
    #[arg(long, value_name = "SEARCHES", conflicts_with = "searches")]
    pub flat_out: Option<usize>,
    /// How far a search reaches
    #[arg(long, default_value_t = 5000, value_name = "METRES")]
    pub radius: u32,
    /// How long a position lasts. In Redis, which has no expiry for a member, a position lasts for ever
    #[arg(long, default_value = "30s", value_parser = edkv_cluster::parse_duration)]
    pub expiry: Duration,
}

/// A time, in microseconds since the [`City`] was made.
type Micros = u64;

#[derive(Clone, Copy)]
struct Move {
    to: Place,
    sent: Micros,
    /// `Micros::MAX` until the move is acknowledged. A move whose outcome is unknown may be applied at any time.
    acknowledged: Micros,
}

struct Search {
    from: Place,
    sent: Micros,
    answered: Micros,
    /// Each driver's number and distance in metres. `None` if the reply had another shape.
    found: Option<Box<[(u32, f64)]>>,
}

/// The record of a run.
pub(super) struct City {
    began: Instant,
    seed: u64,
    radius: u32,
    /// `None` if the target has no expiry for members.
    expiry: Option<Duration>,
    /// For each driver, the moves in the order sent.
    moves: Vec<Mutex<Vec<Move>>>,
    searches: Mutex<Vec<Search>>,
}

impl Dispatch {
    /// The driver that makes a move that is due at `due`. The range of drivers on duty slides round the fleet.
    pub(super) fn pick_driver(&self, drivers: usize, due: Duration, random: &mut Rng) -> usize {
        let off_duty = drivers / DRIVERS_PER_OFF_DUTY;
        let first = (off_duty as f64 * due.div_duration_f64(2 * self.expiry)) as usize;
        (first % drivers + random.usize(..drivers - off_duty)) % drivers
    }
}

impl City {
    pub(super) fn new(Workload { dispatch, keys, seed, .. }: &Workload, target: Target) -> Self {
        Self {
            began: Instant::now(),
            seed: *seed,
            radius: dispatch.radius,
            expiry: (target == Target::Edkv).then_some(dispatch.expiry),
            moves: (0..*keys).map(|_| Mutex::default()).collect(),
            searches: Mutex::default(),
        }
    }

    fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    /// The same `number` and `step` give the same random numbers for every target.
    fn random(&self, number: u32, step: usize) -> Rng {
        Rng::with_seed(Rng::with_seed(self.seed).u64(..) ^ (u64::from(number) << 32 | step as u64))
    }

    /// Moves a driver a short way.
    pub(super) async fn drive(&self, generator: &Generator, driver: &Key) -> Result<(), Miss> {
        let moves = &self.moves[driver.number as usize];
        let (step, to) = {
            let mut moves = moves.lock();
            let random = &mut self.random(driver.number, moves.len());
            let to = match moves.last() {
                Some(last) => last.to.step(MAX_STEP_METRES * random.f64(), random),
                None => Place::crowded(random),
            };
            moves.push(Move { to, sent: self.now(), acknowledged: Micros::MAX });
            (moves.len() - 1, to)
        };
        let ([longitude, latitude], name) = (to.degrees().map(|degrees| format!("{degrees:.7}")), driver.name());
        let member = [longitude.as_bytes(), latitude.as_bytes(), &name];
        if let Some(expiry) = self.expiry {
            let millis = expiry.as_millis().to_string();
            let args = [&[b"PX", millis.as_bytes()][..], &member].concat();
            generator.driver.command("ED.GEOADD", CITY_KEY, driver.shard, &args).await?;
        } else {
            generator.driver.command("GEOADD", CITY_KEY, driver.shard, &member).await?;
        }
        moves.lock()[step].acknowledged = self.now();
        Ok(())
    }

    /// Searches for a rider. Riders are crowded as drivers are, and each has the number of a key.
    pub(super) async fn search(&self, generator: &Generator, rider: &Key) -> Result<(), Miss> {
        let from = Place::crowded(&mut self.random(!rider.number, 0));
        let ([longitude, latitude], radius) = (from.degrees(), self.radius);
        let line = format!("FROMLONLAT {longitude} {latitude} BYRADIUS {radius} m ASC COUNT {NEAREST} WITHDIST");
        let (args, sent) = (line.split(' ').map(str::as_bytes).collect::<Vec<_>>(), self.now());
        let reply = generator.driver.query("GEOSEARCH", CITY_KEY, rider.shard, &args).await?;
        let answered = self.now();
        let found = reply.as_array().and_then(|rows| rows.iter().map(driver_and_distance).collect());
        self.searches.lock().push(Search { from, sent, answered, found });
        Ok(())
    }

    /// Checks every search, once the run is over.
    pub(super) fn check(&self, expect_losses: bool, stats: &mut Stats) {
        let moves: Vec<_> = self.moves.iter().map(|moves| std::mem::take(&mut *moves.lock())).collect();
        let mut searches = std::mem::take(&mut *self.searches.lock());
        searches.sort_by_key(|search| search.sent);
        let mut checker = Checker::new(&moves, self.radius.into(), self.expiry);
        for search in &searches {
            stats.searches_checked += 1;
            stats.drivers_found += search.found.as_ref().map_or(0, |found| found.len() as u64);
            match checker.check(search) {
                Ok(()) => {}
                Err(wrong) if expect_losses && wrong.may_follow_a_loss() => stats.rolled_back += 1,
                Err(wrong) => stats.wrong_answer(format!("a search from {:?} {wrong}", search.from.degrees())),
            }
        }
    }
}

fn driver_and_distance(row: &Reply) -> Option<(u32, f64)> {
    let [name, distance] = row.as_array()? else { return None };
    Some((name.as_str()?.strip_prefix("driver:")?.parse().ok()?, distance.as_str()?.parse().ok()?))
}
