//! How rare the values are that carry the variance of a query's sample, as a [`Tail`](crate::Tail) says of a
//! stored column.
//!
//! Its parts come in whatever order the workers answer, and a resumed query must state the same bounds. So
//! these are central moments with an exact merge (Pébay, 2008), where a tail's is an approximation.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Kurtosis {
    rows: f64,
    units: f64,
    mean: f64,
    /// Sums of the second, third and fourth powers of the units' distances from `mean`.
    powers: [f64; 3],
}

impl Kurtosis {
    /// Each unit is a sum over so many rows, and counts once, by their mean.
    pub fn of(rows: &[f64], sums: &[f64]) -> Self {
        let each = rows.iter().zip(sums).filter(|(rows, _)| **rows > 0.0);
        let means: Vec<f64> = each.map(|(rows, sum)| sum / rows).collect();
        let units = means.len() as f64;
        let (mean, mut powers) = (means.iter().sum::<f64>() / units.max(1.0), [0.0; 3]);
        for distance in means.iter().map(|value| value - mean) {
            let square = distance * distance;
            powers = [powers[0] + square, powers[1] + square * distance, powers[2] + square * square];
        }
        Self { rows: rows.iter().sum(), units, mean, powers }
    }

    /// How many units carry the variance, for each row. `None` if there is no variance.
    pub fn rate(&self) -> Option<f64> {
        let [squares, _, fourths] = self.powers;
        let carriers = squares / fourths * squares;
        (squares != 0.0).then_some(if carriers.is_finite() { carriers / self.rows } else { 0.0 })
    }

    fn about(&self, centre: f64) -> [f64; 3] {
        let ([second, third, fourth], shift) = (self.powers, self.mean - centre);
        [
            second + self.units * shift.powi(2),
            third + 3.0 * shift * second + self.units * shift.powi(3),
            fourth + 4.0 * shift * third + 6.0 * shift.powi(2) * second + self.units * shift.powi(4),
        ]
    }
}

impl AddAssign for Kurtosis {
    fn add_assign(&mut self, other: Self) {
        if self.units == 0.0 {
            *self = other;
        } else if other.units > 0.0 {
            let units = self.units + other.units;
            let mean = self.mean + (other.mean - self.mean) * other.units / units;
            let (ours, theirs) = (self.about(mean), other.about(mean));
            let powers = std::array::from_fn(|power| ours[power] + theirs[power]);
            *self = Self { rows: self.rows + other.rows, units, mean, powers };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_does_not_matter_how_the_rows_were_cut() {
        let rows = [2.0; 1000];
        let sums: Vec<f64> = (0..1000).map(|at| if at == 700 { 9e4 } else { f64::from(at % 7) }).collect();
        let whole = Kurtosis::of(&rows, &sums).rate().unwrap();
        assert!((whole * 2000.0 - 1.0).abs() < 0.01, "{whole}");
        for size in [1, 13, 400] {
            let mut merged = Kurtosis::default();
            sums.chunks(size).rev().for_each(|sums| merged += Kurtosis::of(&rows[..sums.len()], sums));
            assert!((merged.rate().unwrap() / whole - 1.0).abs() < 1e-12);
        }
    }
}
