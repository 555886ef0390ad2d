//! How many rows a sample needs before its variance can be believed.
//!
//! If one row in 1,000 carries all the variance, a sample of 500 probably has none of them, and looks precise.
//! The kurtosis `n · Σd⁴ / (Σd²)²` of such a column is 1,000, and it says the same of any distribution,
//! with no threshold: the variance rests on about one row in that many. It is 3 for normal values, so they
//! need nothing special, and a few rows that are far out but add little to the variance hardly raise it.
//!
//! Parts come in whatever order the workers answer, and a resumed query must state the same bounds. So the odd
//! powers are kept too, which makes the merge exact (Pébay, 2008).

use std::iter::Sum;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// The powers of some rows' distances from a centre. Rows that are sampled together count as one *unit*.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    centre: f64,
    rows: f64,
    units: f64,
    /// Over the units, from the first power to the fourth.
    powers: [f64; 4],
}

impl Tail {
    pub fn about(centre: f64) -> Self {
        Self { centre, ..Self::default() }
    }

    /// Each unit is a sum over so many rows, and counts once, by their mean.
    pub fn of_means(rows: &[f64], sums: &[f64]) -> Self {
        let each = rows.iter().zip(sums).filter(|(rows, _)| **rows > 0.0);
        let means: Vec<f64> = each.map(|(rows, sum)| sum / rows).collect();
        let mut tail = Self::about(means.iter().sum::<f64>() / means.len().max(1) as f64);
        means.iter().for_each(|mean| tail.add(0.0, 1.0, mean - tail.centre));
        Self { rows: rows.iter().sum(), ..tail }
    }

    /// Adds rows that fall into so many units, each at this distance.
    #[inline]
    pub fn add(&mut self, rows: f64, units: f64, distance: f64) {
        self.rows += rows;
        self.units += units;
        let mut power = units;
        for sum in &mut self.powers {
            power *= distance;
            *sum += power;
        }
    }

    /// How many units carry the variance, as if they were all of one size. `None` if there is no variance.
    pub fn carriers(&self) -> Option<f64> {
        let [_, squares, _, fourths] = self.powers;
        let carriers = squares / fourths * squares;
        (squares != 0.0).then_some(if carriers.is_finite() { carriers } else { 0.0 })
    }

    pub fn carriers_per_unit(&self) -> Option<f64> {
        Some(self.carriers()? / self.units)
    }

    pub fn carriers_per_row(&self) -> Option<f64> {
        Some(self.carriers()? / self.rows)
    }

    pub fn rows_per_unit(&self) -> Option<f64> {
        (self.units > 0.0).then(|| self.rows / self.units)
    }

    /// By the binomial theorem.
    fn powers_about(&self, centre: f64) -> [f64; 4] {
        let ([first, second, third, fourth], units, by) = (self.powers, self.units, self.centre - centre);
        [
            first + by * units,
            second + by * (2.0 * first + by * units),
            third + by * (3.0 * second + by * (3.0 * first + by * units)),
            fourth + by * (4.0 * third + by * (6.0 * second + by * (4.0 * first + by * units))),
        ]
    }
}

/// The new centre is the mean of the units' centres.
impl AddAssign for Tail {
    fn add_assign(&mut self, other: Self) {
        if self.units == 0.0 {
            *self = other;
        } else if other.units > 0.0 {
            let units = self.units + other.units;
            let centre = self.centre + (other.centre - self.centre) * other.units / units;
            let (ours, theirs) = (self.powers_about(centre), other.powers_about(centre));
            let powers = std::array::from_fn(|power| ours[power] + theirs[power]);
            *self = Self { centre, rows: self.rows + other.rows, units, powers };
        }
    }
}

impl Sum for Tail {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut all = Self::default();
        parts.for_each(|part| all += part);
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn constant(value: f64, rows: f64) -> Tail {
        let mut tail = Tail::about(value);
        tail.add(rows, rows, 0.0);
        tail
    }

    #[test]
    fn a_few_rows_unlike_the_rest_carry_the_variance() {
        let mut tail = constant(0.1, 1e6);
        tail += constant(0.1, 7.0);
        assert_eq!(tail.carriers(), None);
        tail += constant(500.0, 40.0);
        assert_eq!(tail.carriers().map(f64::round), Some(40.0));
    }

    #[test]
    fn it_does_not_matter_how_the_rows_were_cut() {
        let rows = [2.0; 1000];
        let sums: Vec<f64> = (0..1000).map(|at| if at == 700 { 9e4 } else { f64::from(at % 7) }).collect();
        let whole = Tail::of_means(&rows, &sums).carriers_per_row().unwrap();
        assert!((whole * 2000.0 - 1.0).abs() < 0.01, "{whole}");
        for size in [1, 13, 400] {
            let parts = sums.chunks(size).rev().map(|sums| Tail::of_means(&rows[..sums.len()], sums));
            assert!((parts.sum::<Tail>().carriers_per_row().unwrap() / whole - 1.0).abs() < 1e-12);
        }
    }
}
