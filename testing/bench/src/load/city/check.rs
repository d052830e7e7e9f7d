//! Which answers a search for the nearest drivers may give.
//!
//! A search may see any move that was sent before the search was answered, unless that move was *superseded*: a later
//! move, sent after its acknowledgement, was itself acknowledged before the search was sent. An answer is right if each
//! driver in it is at such a place, and if every other driver may have been farther away, or expired.

use std::collections::BTreeSet;
use std::time::Duration;

use super::map::Place;
use super::{Micros, Move, NEAREST, Search};

/// A reply gives a distance to a tenth of a millimetre.
const ROUNDING_METRES: f64 = 0.001;
/// A server counts a lifetime in whole milliseconds, on another clock.
const MAX_EARLY_EXPIRY: Micros = 5_000;
/// A leader that is unsure of the time lets members live longer: see "Expiry and wall clocks" in the guide.
const MAX_LATE_EXPIRY: Micros = 200_000;
/// The height of a row of [`Checker::by_place`]: about 18 m.
const CELLS_PER_ROW: i32 = 64;

/// What is wrong with the answer to a search.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Wrong {
    #[error("did not return up to ten different drivers within the radius, nearest first")]
    Malformed,
    #[error("returned driver {0} at a distance at which the driver has never been")]
    Invented(u32),
    #[error("returned driver {0}, who had expired")]
    Expired(u32),
    #[error("returned driver {0} at an old place, although a later move had been acknowledged")]
    Stale(u32),
    #[error("left out driver {0}, who was nearer")]
    LeftOut(u32),
}

impl Wrong {
    pub(super) fn may_follow_a_loss(self) -> bool {
        matches!(self, Self::Stale(_) | Self::LeftOut(_))
    }
}

/// Checks searches in the order in which they were sent.
pub(super) struct Checker<'a> {
    moves: &'a [Vec<Move>],
    radius: f64,
    lifetime: Micros,
    /// The moves that had not been acknowledged when the latest search was sent, last first, each with its driver.
    future: Vec<(&'a Move, u32)>,
    /// For each driver, the place of the last move that had been acknowledged by then. That move is not superseded.
    places: Vec<Option<Place>>,
    /// For each driver, the moves that were acknowledged before this time are superseded.
    superseded_before: Vec<Micros>,
    /// The drivers in `places`, by row and then from west to east.
    by_place: BTreeSet<(i32, i32, u32)>,
}

impl<'a> Checker<'a> {
    pub(super) fn new(moves: &'a [Vec<Move>], radius: f64, expiry: Option<Duration>) -> Self {
        let all = moves.iter().zip(0..).flat_map(|(moves, driver)| moves.iter().map(move |it| (it, driver)));
        let mut future: Vec<_> = all.collect();
        future.sort_by_cached_key(|(it, _)| std::cmp::Reverse(it.acknowledged));
        Self {
            moves,
            radius,
            lifetime: expiry.map_or(Micros::MAX, |expiry| expiry.as_micros() as Micros),
            future,
            places: vec![None; moves.len()],
            superseded_before: vec![0; moves.len()],
            by_place: BTreeSet::new(),
        }
    }

    pub(super) fn check(&mut self, search: &Search) -> Result<(), Wrong> {
        self.advance_to(search.sent);
        let found = search.found.as_deref().ok_or(Wrong::Malformed)?;
        let drivers: BTreeSet<_> = found.iter().map(|&(driver, _)| driver).collect();
        let is_in_order = found.iter().map(|&(_, distance)| distance).chain([self.radius]).is_sorted();
        if !is_in_order || drivers.len() < found.len() || found.len() > NEAREST {
            return Err(Wrong::Malformed);
        }
        // Report first what no loss can explain.
        let wrongs = found.iter().filter_map(|&(driver, distance)| self.check_found(search, driver, distance).err());
        wrongs.min_by_key(|wrong| wrong.may_follow_a_loss()).map_or(Ok(()), Err)?;

        let reach = found.get(NEAREST - 1).map_or(self.radius, |&(_, distance)| distance) - ROUNDING_METRES;
        let mut others = self.drivers_near(search.from, reach).filter(|driver| !drivers.contains(driver));
        others.find(|&driver| self.must_be_within(search, driver, reach)).map(Wrong::LeftOut).map_or(Ok(()), Err)
    }

    fn advance_to(&mut self, time: Micros) {
        let entry = |place: Place, driver| (place.north.div_euclid(CELLS_PER_ROW), place.east, driver);
        while let Some((&Move { to, sent, .. }, driver)) = self.future.pop_if(|(it, _)| it.acknowledged < time) {
            if let Some(old) = self.places[driver as usize].replace(to) {
                self.by_place.remove(&entry(old, driver));
            }
            self.by_place.insert(entry(to, driver));
            self.superseded_before[driver as usize] = sent.max(self.superseded_before[driver as usize]);
        }
    }

    /// The driver's moves that were sent before the search was answered, last first.
    fn moves_before(&self, search: &Search, driver: u32) -> impl Iterator<Item = &Move> {
        let moves = self.moves.get(driver as usize).map_or(&[][..], Vec::as_slice);
        moves[..moves.partition_point(|it| it.sent <= search.answered)].iter().rev()
    }

    fn is_superseded(&self, driver: u32, candidate: &Move) -> bool {
        candidate.acknowledged < self.superseded_before[driver as usize]
    }

    fn check_found(&self, search: &Search, driver: u32, distance: f64) -> Result<(), Wrong> {
        let is_there = |it: &&Move| (search.from.distance(it.to) - distance).abs() < ROUNDING_METRES;
        let mut wrong = Wrong::Invented(driver);
        for candidate in self.moves_before(search, driver).filter(is_there) {
            if search.sent.saturating_sub(candidate.acknowledged).saturating_sub(MAX_LATE_EXPIRY) > self.lifetime {
                wrong = if wrong.may_follow_a_loss() { wrong } else { Wrong::Expired(driver) };
            } else if self.is_superseded(driver, candidate) {
                wrong = Wrong::Stale(driver);
            } else {
                return Ok(());
            }
        }
        Err(wrong)
    }

    /// The drivers that [`Checker::places`] has within `metres` of `centre`, and some more.
    fn drivers_near(&self, centre: Place, metres: f64) -> impl Iterator<Item = u32> {
        // Cells are narrower towards the pole.
        let (wide, high) = centre.cells_in(metres.max(0.0) * 1.1 + 1.0);
        let [south, north] = [-high, high].map(|cells| (centre.north + cells as i32).div_euclid(CELLS_PER_ROW));
        let (west, east) = (centre.east - wide as i32, centre.east + wide as i32);
        let rows = (south..=north).flat_map(move |row| self.by_place.range((row, west, 0)..=(row, east, u32::MAX)));
        rows.map(|&(_, _, driver)| driver)
    }

    /// Whether every move that the search may have seen puts the driver within `reach`, and cannot have expired.
    fn must_be_within(&self, search: &Search, driver: u32, reach: f64) -> bool {
        let mut visible = self.moves_before(search, driver).filter(|it| !self.is_superseded(driver, it));
        visible.all(|it| {
            search.answered - it.sent + MAX_EARLY_EXPIRY < self.lifetime && search.from.distance(it.to) < reach
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Micros = 1_000_000;
    const RIDER: Place = Place { east: 900_000, north: 20_000_000 };

    /// The place of rank `rank` on a street that leads north-east from the rider. Neighbours are about 40 m apart.
    fn place(rank: u32) -> Place {
        Place { east: RIDER.east + 80 * rank as i32, north: RIDER.north + 100 * rank as i32 }
    }

    /// Twelve drivers start at the rank of their number. From 10 s to 12 s, driver 0 moves to rank 20.
    fn verdict(at_second: u64, found: impl IntoIterator<Item = (u32, u32)>) -> Result<(), Wrong> {
        let mut moves: Vec<_> = (0..12).map(|rank| vec![Move { to: place(rank), sent: 0, acknowledged: 1 }]).collect();
        moves[0].push(Move { to: place(20), sent: 10 * SECOND, acknowledged: 12 * SECOND });
        let found = found.into_iter().map(|(driver, rank)| (driver, RIDER.distance(place(rank)))).collect();
        let sent = at_second * SECOND;
        let search = Search { from: RIDER, sent, answered: sent + 100, found: Some(found) };
        Checker::new(&moves, 5000.0, Some(Duration::from_secs(30))).check(&search)
    }

    fn unmoved(drivers: impl IntoIterator<Item = u32>) -> impl Iterator<Item = (u32, u32)> {
        drivers.into_iter().map(|driver| (driver, driver))
    }

    #[test]
    fn a_move_may_show_once_it_is_sent_and_must_once_it_is_acknowledged() {
        let verdicts = |second| [verdict(second, unmoved(0..10)), verdict(second, unmoved(1..11))];
        assert_eq!(verdicts(9), [Ok(()), Err(Wrong::LeftOut(0))]);
        assert_eq!(verdicts(11), [Ok(()), Ok(())]);
        assert_eq!(verdicts(13), [Err(Wrong::Stale(0)), Ok(())]);
    }

    #[test]
    fn a_driver_shows_until_the_expiry_and_no_longer() {
        assert_eq!(verdict(29, [(0, 20)]), Err(Wrong::LeftOut(1)));
        assert_eq!(verdict(31, [(0, 20)]), Ok(()));
        assert_eq!(verdict(31, [(5, 5), (0, 20)]), Err(Wrong::Expired(5)));
        assert_eq!([verdict(39, []), verdict(43, [])], [Err(Wrong::LeftOut(0)), Ok(())]);
    }

    #[test]
    fn an_answer_is_the_nearest_ten_in_order_at_their_true_distances() {
        assert_eq!(verdict(1, unmoved((0..9).chain([10]))), Err(Wrong::LeftOut(9)));
        assert_eq!(verdict(1, unmoved(0..9).chain([(11, 9)])), Err(Wrong::Invented(11)));
        assert_eq!(verdict(1, unmoved(0..9).chain([(99, 9)])), Err(Wrong::Invented(99)));
        assert_eq!(verdict(13, unmoved(0..9).chain([(11, 9)])), Err(Wrong::Invented(11)), "no loss explains this");
        for drivers in [(0..10).rev().collect(), (0..11).collect(), (0..9).chain([8]).collect::<Vec<_>>()] {
            assert_eq!(verdict(1, unmoved(drivers)), Err(Wrong::Malformed));
        }
    }
}
