//! The most that one unit can add to an estimate.
//!
//! The planner knows a range for what each joined row adds to each measure, as long as the stored values behind it
//! are ordinary. Outliers lie in nested ranges beyond that, the *steps*, and each step has a size: roughly how many
//! times wider its range is. A unit that is `2^h` times as large is read `2^h` times as soon, so all that counts in
//! the end is the greatest range for each unit of size.
//!
//! For example, a mean of 40 over 1,000 rows has the gradient (-0.04, 0.001) in its count and its sum. If values lie
//! between 0 and 100, a row moves it by 0.06 up or 0.04 down: 0.072, when the two are added in squares. If outliers of
//! size 2 reach 200, that is 0.165, or 0.082 for each unit of size. With 5 partners for a row, the reach is 0.412.

/// A least and a greatest value.
pub type Ends = (f64, f64);

#[derive(Clone, Debug, Default)]
pub struct Limits {
    /// For each measure.
    pub addends: Vec<Addend>,
    /// For each step. The first is 1.
    pub sizes: Vec<f32>,
}

/// What one joined row adds to a measure.
#[derive(Clone, Debug)]
pub enum Addend {
    /// 0 or 1. To the first measure, always 1.
    Count,
    /// 0 or 1 for all the rows of a unit together.
    Key,
    /// Nothing, unless it adds 1 to the measure `count`. Then it is within the range of its step, which may be infinite.
    Value { count: usize, steps: Vec<Ends> },
}

/// The most that a unit of size 1 holds.
#[derive(Clone, Copy, Debug)]
pub struct UnitShape {
    /// Of the table that is sampled.
    pub rows: f64,
    /// For each of those.
    pub partners: f64,
}

impl Limits {
    /// How far a unit of size 1 can move `Σ gradient[m] · total(m)`: both ways, added in squares. The nearer end matters
    /// only to the pieces of a key, whose rows are shuffled, and so grows as their root.
    pub fn reach(&self, gradient: &[f64], UnitShape { rows, partners }: UnitShape) -> f64 {
        let of_a_partner = self.sizes.iter().enumerate().map(|(step, &size)| {
            let (low, high) = self.range(gradient, step);
            let (far, near) = (high.max(-low), high.min(-low).max(0.0));
            let both = (rows * rows * far * far + rows * near * near).sqrt();
            if (low + high).is_nan() { f64::INFINITY } else { both / f64::from(size) }
        });
        let keys = self.addends.iter().zip(gradient).filter(|(addend, _)| matches!(addend, Addend::Key));
        partners * of_a_partner.fold(0.0, f64::max) + keys.map(|(_, slope)| slope.abs()).sum::<f64>()
    }

    /// A count and the values that go with it are present or absent together. Otherwise anything may go with anything.
    fn range(&self, gradient: &[f64], step: usize) -> Ends {
        let plus = |a: Ends, b: Ends| (a.0 + b.0, a.1 + b.1);
        let measures = || self.addends.iter().zip(gradient);
        let with_its_values = |(at, (addend, &slope)): (usize, (&Addend, &f64))| {
            let values = measures().filter_map(|(addend, &slope)| match addend {
                Addend::Value { count, steps } if *count == at && slope != 0.0 => {
                    let (a, b) = (slope * steps[step].0, slope * steps[step].1);
                    Some(if slope > 0.0 { (a, b) } else { (b, a) })
                }
                _ => None,
            });
            let (low, high) = values.fold((slope, slope), plus);
            matches!(addend, Addend::Count)
                .then(|| if at == 0 { (low, high) } else { (low.min(0.0), high.max(0.0)) })
        };
        measures().enumerate().filter_map(with_its_values).fold((0.0, 0.0), plus)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reach(count: usize, steps: [Ends; 2], gradient: [f64; 3]) -> f64 {
        let addends = vec![Addend::Count, Addend::Count, Addend::Value { count, steps: steps.into() }];
        let unit = UnitShape { rows: 1.0, partners: 5.0 };
        (1000.0 * Limits { addends, sizes: vec![1.0, 2.0] }.reach(&gradient, unit)).round() / 1000.0
    }

    #[test]
    fn the_worked_example() {
        assert_eq!(reach(0, [(0.0, 100.0), (0.0, 200.0)], [-0.04, 0.0, 0.001]), 0.412);
    }

    #[test]
    fn a_row_with_no_value_leaves_a_mean_alone_but_is_a_zero_to_a_total_per_row() {
        let steps = [(99.0, 101.0); 2];
        assert_eq!(reach(1, steps, [0.0, -100.0, 1.0]), 7.071);
        assert_eq!(reach(1, steps, [-100.0, 0.0, 1.0]), 500.025);
    }

    #[test]
    fn an_unbounded_value_matters_only_to_what_depends_on_it() {
        let steps = [(f64::NEG_INFINITY, f64::INFINITY); 2];
        assert_eq!(reach(0, steps, [1.0, 0.0, 0.0]), 5.0);
        assert_eq!(reach(0, steps, [0.0, 0.0, 1.0]), f64::INFINITY);
    }
}
