//! The improved estimator of Otmar Ertl, "New cardinality estimation algorithms for HyperLogLog sketches" (2017). Redis
//! uses the same one, so a string that is imported keeps its count.

use super::{HIGHEST_RANK, REGISTERS};

/// How many registers hold each rank.
pub(super) type Histogram = [u32; 64];

pub(super) fn count(histogram: &Histogram) -> i64 {
    let (all, highest) = (REGISTERS as f64, usize::from(HIGHEST_RANK));
    let share = |rank: usize| f64::from(histogram[rank]) / all;
    let saturated = all * tau(1.0 - share(highest));
    let used = histogram[1..highest].iter().rfold(saturated, |sum, &registers| (sum + f64::from(registers)) / 2.0);
    let sum = used + all * sigma(share(0));
    (all * all / (2.0 * std::f64::consts::LN_2 * sum)).round() as i64
}

/// The correction for the share `x` of the registers that are empty: x plus the sum of 2^(k-1) x^(2^k).
fn sigma(x: f64) -> f64 {
    if x == 1.0 {
        return f64::INFINITY;
    }
    let terms = std::iter::successors(Some((1.0, x * x)), |(weight, power)| Some((weight * 2.0, power * power)));
    converge(x, terms.map(|(weight, power)| weight * power))
}

/// The correction for the share `x` that are not saturated: a third of 1 - x less the sum of 2^-k (1 - x^(2^-k))^2.
fn tau(x: f64) -> f64 {
    if x == 0.0 {
        return 0.0;
    }
    let terms = std::iter::successors(Some((0.5, x.sqrt())), |(weight, root)| Some((weight / 2.0, root.sqrt())));
    converge(1.0 - x, terms.map(|(weight, root)| -weight * (1.0 - root).powi(2))) / 3.0
}

/// Adds `terms` to `sum`, until one is too small to change it.
fn converge(mut sum: f64, terms: impl Iterator<Item = f64>) -> f64 {
    for term in terms {
        if sum + term == sum {
            break;
        }
        sum += term;
    }
    sum
}
