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

use crate::Class;

/// A least and a greatest value.
pub type Ends = (f64, f64);

#[derive(Clone, Debug, Default)]
pub struct Limits {
    /// For each measure.
    pub addends: Vec<Addend>,
    /// For each step. The first is 1.
    pub sizes: Vec<f32>,
    pub measured: Vec<Measured>,
}

/// A measure that sums `(value - offset) · unit`, or its square, where the workers find the value's ordinary span.
#[derive(Clone, Copy, Debug)]
pub struct Measured {
    pub measure: usize,
    /// Among those that they report.
    pub span: usize,
    /// The one that they give to [`size_beyond`].
    pub power: i32,
    pub offset: f64,
    pub unit: f64,
    pub is_squared: bool,
}

/// The size of a value, if up to this power of it is summed: that power of how many times wider the ordinary span must be
/// to hold it. It is a power of two.
pub fn size_beyond((low, high): Ends, power: i32, value: f64) -> f32 {
    let times = 1.0 + 2.0 * f64::max(low - value, value - high) / (high - low);
    Class::of(times.powi(power) as f32).size() as f32
}

impl Measured {
    /// Of what a row of this size adds, if it was sized against any span that lies within this one.
    fn ends(self, (low, high): Ends, size: f32) -> Ends {
        let beyond = (f64::from(size).powf(1.0 / f64::from(self.power)) - 1.0) * (high - low) / 2.0;
        let [low, high] = [low - beyond, high + beyond].map(|end| (end - self.offset) * self.unit);
        let (nearest, furthest) = (low.max(-high).max(0.0), high.max(-low));
        if self.is_squared { (nearest * nearest, furthest * furthest) } else { (low, high) }
    }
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
    /// The measures to which one row may add any amount.
    pub fn unbounded(&self) -> Vec<usize> {
        let is_open = |(low, high): &Ends| !(high - low).is_finite();
        let is_unbounded = |at: &usize| {
            matches!(&self.addends[*at], Addend::Value { steps, .. } if steps.iter().any(is_open))
                && self.measured.iter().all(|it| it.measure != *at)
        };
        (0..self.addends.len()).filter(is_unbounded).collect()
    }

    /// The same, once the workers have reported these spans. A row may then have any size, so each has a step.
    pub fn given(&self, spans: &[Option<Ends>]) -> Self {
        let mut limits = self.clone();
        if self.measured.is_empty() {
            return limits;
        }
        limits.sizes =
            (0..Class::TAKE_ALL.number()).map(|class| Class::numbered(class).size() as f32).collect();
        for addend in &mut limits.addends {
            if let Addend::Value { steps, .. } = addend {
                let widest = |size: &f32| steps[self.sizes.partition_point(|other| other <= size) - 1];
                *steps = limits.sizes.iter().map(widest).collect();
            }
        }
        for measured in &self.measured {
            if let Addend::Value { steps, .. } = &mut limits.addends[measured.measure]
                && let Some(span) = spans[measured.span].filter(|(low, high)| (high - low).is_finite())
            {
                for ((low, high), &size) in steps.iter_mut().zip(&limits.sizes) {
                    let (least, most) = measured.ends(span, size);
                    (*low, *high) = (low.max(least).min(*high), high.min(most).max(*low));
                }
            }
        }
        limits
    }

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
        (1000.0 * Limits { addends, sizes: vec![1.0, 2.0], measured: Vec::new() }.reach(&gradient, unit))
            .round()
            / 1000.0
    }

    #[test]
    fn the_worked_example() {
        assert_eq!(reach(0, [(0.0, 100.0), (0.0, 200.0)], [-0.04, 0.0, 0.001]), 0.412);
    }

    #[test]
    fn a_value_lies_in_the_step_of_its_size_whatever_other_spans_are_reported() {
        for (power, value) in
            [1, 2].into_iter().flat_map(|power| [-40.0, 1.9, 5.1, 8.0, 90.0].map(|it| (power, it)))
        {
            let measured =
                Measured { measure: 1, span: 0, power, offset: 1.0, unit: 10.0, is_squared: power == 2 };
            for span in [(2.0, 5.0), (2.0, 9.0), (-1.0, 5.0)] {
                let (low, high) = measured.ends(span, size_beyond((2.0, 5.0), power, value));
                assert!((low..=high).contains(&((value - 1.0) * 10.0).powi(power)), "{value}, {power}");
            }
        }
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
