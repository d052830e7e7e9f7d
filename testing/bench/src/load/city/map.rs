//! Places in a made-up city, and the distances between them. None of this is shared with the store that is checked.

use std::f64::consts::TAU;

use fastrand::Rng;

/// Redis's radius of the Earth, in metres.
const EARTH_RADIUS: f64 = 6_372_797.560_856;
/// Redis rounds a position to the centre of a cell. A cell has these sides, in degrees.
const CELL_WIDTH: f64 = 360.0 / (1 << 26) as f64;
const CELL_HEIGHT: f64 = 2.0 * 85.051_128_78 / (1 << 26) as f64;

/// A crowd's longitude and latitude, and its members' mean distance from there in metres.
type Crowd = (f64, f64, f64);
const CENTRE: Crowd = (4.89, 52.37, 3000.0);
const STATION: Crowd = (4.9, 52.379, 100.0);
const AIRPORT: Crowd = (4.76, 52.31, 300.0);

/// The centre of a cell, so that a server stores exactly this place. Counted in cells from longitude and latitude 0.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Place {
    pub(super) east: i32,
    pub(super) north: i32,
}

impl Place {
    /// Two thirds of the places are around the centre, half of those within about 2 km. The rest are packed around a
    /// station and an airport.
    pub(super) fn crowded(random: &mut Rng) -> Self {
        let (longitude, latitude, mean) = [STATION, AIRPORT, CENTRE, CENTRE, CENTRE, CENTRE][random.usize(..6)];
        let middle = Self { east: (longitude / CELL_WIDTH) as i32, north: (latitude / CELL_HEIGHT) as i32 };
        middle.step(-mean * (1.0 - random.f64()).ln(), random)
    }

    /// A place about `metres` away, in a random direction.
    pub(super) fn step(self, metres: f64, random: &mut Rng) -> Self {
        let ((wide, high), (sine, cosine)) = (self.cells_in(metres), (random.f64() * TAU).sin_cos());
        Self { east: self.east + (wide * cosine) as i32, north: self.north + (high * sine) as i32 }
    }

    /// How many cells make `metres` here: from west to east, and from south to north.
    pub(super) fn cells_in(self, metres: f64) -> (f64, f64) {
        let degrees = (metres / EARTH_RADIUS).to_degrees();
        (degrees / CELL_WIDTH / self.degrees()[1].to_radians().cos(), degrees / CELL_HEIGHT)
    }

    /// The longitude and the latitude.
    pub(super) fn degrees(self) -> [f64; 2] {
        [(f64::from(self.east) + 0.5) * CELL_WIDTH, (f64::from(self.north) + 0.5) * CELL_HEIGHT]
    }

    /// The great-circle distance in metres.
    pub(super) fn distance(self, other: Self) -> f64 {
        let [[x, y], [other_x, other_y]] = [self, other].map(|place| place.degrees().map(f64::to_radians));
        let haversine = |angle: f64| (angle / 2.0).sin().powi(2);
        2.0 * EARTH_RADIUS * (haversine(other_y - y) + y.cos() * other_y.cos() * haversine(other_x - x)).sqrt().asin()
    }
}
