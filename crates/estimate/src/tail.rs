//! How many rows a sample needs before its variance can be believed.
//!
//! If one row in 1,000 carries all the variance, a sample of 500 probably has none of them, and looks precise.
//! The kurtosis `n · Σd⁴ / (Σd²)²` of such a column is 1,000, and it says the same of any distribution,
//! with no threshold: the variance rests on about one row in that many. It is 3 for normal values, so they
//! need nothing special, and a few rows that are far out but add little to the variance hardly raise it.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// The powers of some rows' distances from a centre. Rows that are sampled together count as one *unit*.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    centre: f64,
    rows: f64,
    units: f64,
    squares: f64,
    fourths: f64,
}

impl Tail {
    pub fn about(centre: f64) -> Self {
        Self { centre, ..Self::default() }
    }

    /// Adds rows that fall evenly into so many units. `distance` is the sum of theirs.
    #[inline]
    pub fn add(&mut self, rows: f64, units: f64, distance: f64) {
        let square = (distance / units).powi(2);
        self.rows += rows;
        self.units += units;
        self.squares += units * square;
        self.fourths += units * square * square;
    }

    /// How many units carry the variance, as if they were all of one size. `None` if there is no variance.
    pub fn carriers(&self) -> Option<f64> {
        let carriers = self.squares / self.fourths * self.squares;
        (self.squares != 0.0).then_some(if carriers.is_finite() { carriers } else { 0.0 })
    }

    pub fn rows_per_unit(&self) -> Option<f64> {
        (self.units > 0.0).then(|| self.rows / self.units)
    }

    pub fn carriers_per_unit(&self) -> Option<f64> {
        Some(self.carriers()? / self.units)
    }

    /// [`Self::carriers`] for each row.
    pub fn rate(&self) -> Option<f64> {
        Some(self.carriers()? / self.rows)
    }

    /// Leaves out the third powers, which matter little beside the fourth.
    fn moved_to(self, centre: f64) -> Self {
        let shift = ((self.centre - centre) * self.rows / self.units).powi(2);
        let fourths = self.fourths + 6.0 * shift * self.squares + self.units * shift * shift;
        Self { centre, squares: self.squares + self.units * shift, fourths, ..self }
    }
}

impl AddAssign for Tail {
    fn add_assign(&mut self, other: Self) {
        if self.rows == 0.0 {
            *self = other;
        } else if other.rows > 0.0 {
            let rows = self.rows + other.rows;
            let centre = self.centre + (other.centre - self.centre) * other.rows / rows;
            let (a, b) = (self.moved_to(centre), other.moved_to(centre));
            let (squares, fourths) = (a.squares + b.squares, a.fourths + b.fourths);
            *self = Self { centre, rows, units: a.units + b.units, squares, fourths };
        }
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
}
