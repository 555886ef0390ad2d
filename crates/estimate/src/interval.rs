//! The one rule that makes a half-width.
//!
//! ```text
//! half-width = 1.05 · √( min(t² V, z² max(V, n B²)) + z² κ B² ),    κ = ln(1 / α)
//! ```
//!
//! `V` is the variance that the sample shows. Student's `t` allows for its own error, but never beyond the variance
//! that all `n` rows would have at the bound.
//!
//! A sample that lacks the rare large units is low *and* looks
//! precise, so it is given `κ` pseudo-observations: units that each move the estimate by `B`, the most that any unread
//! unit could. At 95% there are three, as in the rule of three: a sample lacks all of three expected units 1 time in 20.
//!
//! For example, a standard error of 10 on 64 degrees of freedom, with a bound of 2, gives
//! 1.05 × √(2.00² × 100 + 1.96² × 3 × 4) = 22.2. The bound's part falls as 1/n and the rest as 1/√n, so a large
//! group hardly notices it.

use std::f64::consts::PI;

use statrs::distribution::{ContinuousCDF, Normal};

/// Analysts stop at the first update that looks good, which favours variances that came out low.
const FOR_STOPPING: f64 = 1.05;
/// That is not enough while the variance rests on fewer pairs than this.
const FEW_PAIRS: f64 = 32.0;
/// The share of its misses that an interval keeps, so that the unluckiest cells of a stored order cover too.
const FOR_ONE_ORDER: f64 = 0.75;
/// Below this, counts are too lumpy for the allowance to shrink any further.
const LEAST_CONFIDENCE: f64 = 0.8;

/// An estimate is sure to be on its side of a step once it is so many half-widths clear of it. One would not do: near the step
/// only luck gets that far, either way, and an analyst stops just when it has.
pub const SURE: f64 = 2.5;

/// What is known of the error of one estimate, from sampling one table.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Evidence {
    pub variance: f64,
    /// How many independent squares of equal weight the variance is worth.
    pub freedom: f64,
    /// The joined rows behind it. There are no more units than that.
    pub rows: f64,
    /// The most that one more unit could move the estimate.
    pub bound: f64,
}

/// A half-width. Whoever plans how much more to read must tell its parts apart, or will read too much.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Width {
    pub stated: f64,
    /// What it would be with no pseudo-observations.
    pub measured: f64,
}

impl Evidence {
    pub fn half_width(self, confidence: f64) -> Option<Width> {
        let Self { variance, freedom, rows, bound } = self;
        let z = Normal::standard().inverse_cdf(0.5 + confidence / 2.0);
        // A variance from two or three squares is very doubtful, but is not doubted beyond that of units all at the bound.
        let doubted = variance * student(z, confidence, freedom).powi(2);
        let measured = doubted.min(z * z * variance.max(rows * bound * bound));
        let kappa = -(1.0 - confidence.max(LEAST_CONFIDENCE)).ln();
        let unseen = kappa.max(z * z) * kappa * bound * bound;
        let width = Width { stated: (measured + unseen).sqrt(), measured: measured.sqrt() };
        (variance.is_finite() && width.stated.is_finite()).then(|| width.map(|half| FOR_STOPPING * half))
    }
}

impl Width {
    pub fn plain(width: f64) -> Self {
        Self { stated: width, measured: width }
    }

    /// Of a total that is certain, but for the rounding of these terms.
    pub(crate) fn of_rounding(terms: impl Iterator<Item = f64>) -> Self {
        Self::plain(1e-12 * terms.map(f64::abs).sum::<f64>())
    }

    pub fn map(self, each: impl Fn(f64) -> f64) -> Self {
        Self { stated: each(self.stated), measured: each(self.measured) }
    }

    pub fn zip(self, other: Self, each: impl Fn(f64, f64) -> f64) -> Self {
        Self { stated: each(self.stated, other.stated), measured: each(self.measured, other.measured) }
    }

    /// Were the measured part so many times as wide. That is the part which a sample may have got wrong.
    pub fn misjudged(self, times: f64) -> Self {
        let measured = times * self.measured;
        Self { stated: measured.hypot(self.unseen()), measured }
    }

    /// The share of the data at which it comes down to `target`, if it was found at `fraction`. With one part in `u`
    /// read, its square is `a(u - 1) + bu²`. It is over 1 if only the exact answer will do.
    pub fn fraction_for(self, target: f64, fraction: f64) -> f64 {
        let (a, b) = (self.measured.powi(2) / (1.0 / fraction - 1.0), (self.unseen() * fraction).powi(2));
        let c = a + target * target;
        (a + (a * a + 4.0 * b * c).sqrt()) / (2.0 * c)
    }

    /// The pseudo-observations' part.
    pub fn unseen(self) -> f64 {
        (self.stated.powi(2) - self.measured.powi(2)).max(0.0).sqrt()
    }
}

/// The confidence to work with, once so many pairs have been read over all partitions. Each of the first few updates
/// is a fresh chance of a variance that is far too low, so they share one allowance for missing.
pub fn for_few_pairs(confidence: f64, pairs: u32) -> f64 {
    let share = f64::from(pairs) / FEW_PAIRS;
    if share < 1.0 { 1.0 - (1.0 - confidence) * share } else { confidence }
}

/// The confidence to work with where ranges of a stored order are read. That order is the same for every seed, and fixes the totals
/// of as few as 256 blocks, whose variance may be a fifth more than the rows' suggests.
pub fn for_one_order(confidence: f64) -> f64 {
    1.0 - (1.0 - confidence) * FOR_ONE_ORDER
}

/// A target is relative to the estimate. So near zero, a loose one would be met only by the estimates that have strayed
/// from zero, whose intervals miss. This one takes nearly eight standard errors, however low the confidence is.
pub fn loosest_target(confidence: f64) -> f64 {
    const AT_95: f64 = 0.25;
    AT_95 * share_of_usual_width(confidence)
}

/// The relative half-width at which a query may stop for a value's sign. Stopping as soon as the interval is clear of zero
/// would give a sign to half of all true zeros. At three half-widths, the interval that is stopped at covers however often it
/// was looked at. At two and a half it does not quite.
pub fn target_for_a_sign(confidence: f64) -> f64 {
    share_of_usual_width(confidence) / 3.0
}

/// [`SURE`], in half-widths of this confidence. A low one makes luck no less.
pub fn sure_half_widths(confidence: f64) -> f64 {
    SURE / share_of_usual_width(confidence)
}

/// Of a 95% interval, or 1 if it is no narrower.
fn share_of_usual_width(confidence: f64) -> f64 {
    let z = |confidence: f64| Normal::standard().inverse_cdf(0.5 + confidence / 2.0);
    if 0.0 < confidence && confidence < 0.95 { z(confidence) / z(0.95) } else { 1.0 }
}

/// The two-sided quantile of Student's t, given the normal one. This runs for every cell of every update, and inverting
/// the distribution costs a hundred times as much as its closed forms and, from 3 degrees on, Prescott's approximation.
fn student(z: f64, confidence: f64, freedom: f64) -> f64 {
    match freedom {
        3.0.. => (freedom * (z * z * (freedom - 1.5) / (freedom - 1.0).powi(2)).exp_m1()).sqrt(),
        2.0.. => confidence * (2.0 / (1.0 - confidence * confidence)).sqrt(),
        _ => (PI * confidence / 2.0).tan(),
    }
}

#[cfg(test)]
mod tests {
    use statrs::distribution::{Binomial, Discrete, StudentsT};

    use super::*;

    const AMPLE: Evidence = Evidence { variance: 100.0, freedom: 64.0, rows: 400.0, bound: 2.0 };

    #[test]
    fn the_worked_example() {
        let width = AMPLE.half_width(0.95).unwrap();
        assert_eq!([width.stated, width.measured].map(|it| (10.0 * it).round()), [222.0, 210.0]);
    }

    /// The worst case for a total is some units at the very bound, among zeros. Its coverage can be worked out exactly.
    #[test]
    fn any_number_of_units_at_the_bound_is_covered_at_any_confidence() {
        for confidence in [0.5, 0.8, 0.95, 0.99, 0.9999] {
            for chance in [0.01, 0.05, 0.25, 0.5, 0.9, 0.97] {
                for units in (1..60).map(|expected| (f64::from(expected) / 4.0 / chance).ceil() as u64) {
                    let is_covered = |&seen: &u64| {
                        let (rows, bound) = (seen as f64, 1.0 / chance);
                        let variance = rows * (1.0 - chance) * bound * bound;
                        let width = Evidence { variance, freedom: 1e9, rows, bound }.half_width(confidence);
                        (rows * bound - units as f64).abs() <= width.unwrap().stated
                    };
                    let seen = Binomial::new(chance, units).unwrap();
                    let covered: f64 = (0..=units.min(99)).filter(is_covered).map(|it| seen.pmf(it)).sum();
                    assert!(covered >= confidence, "{units} units at {chance}: {covered} for {confidence}");
                }
            }
        }
    }

    #[test]
    fn a_width_is_foreseen_to_the_end() {
        let at = |fraction: f64| {
            let variance = 100.0 * (1.0 / fraction - 1.0);
            Evidence { variance, bound: 3.0 / fraction, ..AMPLE }.half_width(0.95).unwrap()
        };
        assert!((at(0.03).fraction_for(at(0.9).stated, 0.03) - 0.9).abs() < 1e-6);
    }

    /// The variance of 256 totals has a standard deviation of 9%.
    #[test]
    fn a_cell_of_a_stored_order_covers_though_its_variance_is_a_fifth_more_than_it_seems() {
        let width = Evidence { freedom: 1e9, bound: 0.0, ..AMPLE }.half_width(for_one_order(0.95)).unwrap();
        assert!(Normal::standard().cdf(width.stated / (1.2 * AMPLE.variance).sqrt()) >= 0.975);
    }

    #[test]
    fn with_no_bound_there_is_no_interval() {
        assert_eq!(Evidence { bound: f64::INFINITY, ..AMPLE }.half_width(0.95), None);
        assert_eq!(Evidence { variance: f64::NAN, ..AMPLE }.half_width(0.95), None);
    }

    #[test]
    fn the_approximation_is_close_and_never_much_too_low() {
        for (confidence, freedom) in
            [(0.95, 1.0), (0.99, 2.0), (0.95, 3.0), (0.99, 12.0), (0.9999, 30.0), (0.5, 500.0)]
        {
            let z = Normal::standard().inverse_cdf(0.5 + confidence / 2.0);
            let exact = StudentsT::new(0.0, 1.0, freedom).unwrap().inverse_cdf(0.5 + confidence / 2.0);
            let ratio = student(z, confidence, freedom) / exact;
            assert!((0.97..1.02).contains(&ratio), "{ratio} at {confidence} and {freedom}");
        }
    }
}
