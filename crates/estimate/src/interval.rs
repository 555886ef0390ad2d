//! From a variance to an honest half-width.
//!
//! The textbook interval, 1.96 standard errors, is too narrow on skewed data: a sample that lacks the rare
//! large values is low *and* looks precise. So the width also depends on how much evidence lies behind the
//! variance, and with too little there is no interval at all.
//!
//! For example, a standard error of 10 from 64 pairs of slices and 400 keys, with a tenth of the data
//! read, gives 10 × 2.00 (Student's t) × 1.25 (for 400 keys) × 1.07 (slack) = 26.9.

use statrs::distribution::{ContinuousCDF, Normal};

use crate::warnings::Unseen;

/// No interval rests on fewer independent contributions than this.
const LEAST_EVIDENCE: f64 = 30.0;
/// Nor on fewer degrees of freedom.
pub(crate) const LEAST_FREEDOM: f64 = 8.0;
/// Nor before it can expect so many of the values that carry its variance: it then lacks them 1 time in 150.
const LEAST_CARRIERS: f64 = 5.0;
/// Analysts stop at the first update that looks good, which favours variances that came out low.
const SLACK: f64 = 1.05;
/// The noisier a variance, the lower the one that they stop at. So the slack is more by this, over the freedom.
const SLACK_FOR_NOISE: f64 = 1.5;
/// Enough to restore 95% on lognormal values with σ = 1.5, from 30 contributions upward.
const SKEW: f64 = 6.0;
/// From about this many on, what skew takes from one end of an interval it mostly gives to the other, and the
/// loss that is left falls as 1/n.
const MANY: f64 = 1000.0;
/// Enough to restore 95% on a Poisson count, from that many upward.
const LUMPS: f64 = 4.0;

#[derive(Clone, Copy, Debug)]
pub struct Evidence {
    /// Independent squared terms in the variance.
    pub freedom: f64,
    /// Independent contributions seen, such as keys.
    pub seen: f64,
    /// The share of the data that they came from.
    pub fraction: f64,
    pub unseen: Unseen,
}

/// A half-width. Its square has a part that falls as 1/n with the rows read, and a part that falls as 1/n²: the
/// widening for thin evidence. Whoever plans how much more to read must tell them apart, or will read too much.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Width {
    pub stated: f64,
    /// Without the widening.
    pub lasting: f64,
}

impl Width {
    pub fn plain(width: f64) -> Self {
        Self { stated: width, lasting: width }
    }

    pub fn map(self, each: impl Fn(f64) -> f64) -> Self {
        Self { stated: each(self.stated), lasting: each(self.lasting) }
    }

    pub fn zip(self, other: Self, each: impl Fn(f64, f64) -> f64) -> Self {
        Self { stated: each(self.stated, other.stated), lasting: each(self.lasting, other.lasting) }
    }

    /// Were the lasting part so many times as wide. That is the part which a sample measures, and may have got wrong.
    pub fn misjudged(self, times: f64) -> Self {
        let lasting = times * self.lasting;
        Self { stated: lasting.hypot(self.widening()), lasting }
    }

    /// The share of the data at which it comes down to `target`, if it was found at `fraction`. With one part in `u`
    /// read, its square is `(u - 1)(a + bu)`.
    pub fn fraction_for(self, target: f64, fraction: f64) -> f64 {
        let unread = 1.0 / fraction - 1.0;
        let (a, b) = (self.lasting.powi(2) / unread, self.widening().powi(2) * fraction / unread);
        let c = a + target * target;
        (a - b + ((a - b).powi(2) + 4.0 * b * c).sqrt()) / (2.0 * c)
    }

    fn widening(self) -> f64 {
        (self.stated.powi(2) - self.lasting.powi(2)).max(0.0).sqrt()
    }
}

/// `squares` is the sum of the squared differences within pairs.
pub fn half_width(squares: f64, evidence: Evidence, confidence: f64) -> Option<Width> {
    let Evidence { freedom, seen, fraction, unseen: Unseen { carriers, strangers } } = evidence;
    let is_thin = seen < LEAST_EVIDENCE || freedom < LEAST_FREEDOM || carriers < LEAST_CARRIERS;
    // A variance of zero only says that the exceptions, if any, have not been met yet.
    if !(squares > 0.0 && (squares + strangers).is_finite()) || is_thin {
        return None;
    }
    // Near the end the error is the sum of the few contributions still unread, and as skewed as they are.
    let unread = (1.0 - fraction) / fraction;
    let fewer = seen * unread.min(1.0);
    let skew = SKEW / (fewer * (1.0 + fewer / MANY)).sqrt();
    let lumps = LUMPS / carriers.min(LUMPS + carriers * unread);
    // All three stand for the same missing values, so only the worst counts.
    let widening = f64::max(1.0 + skew.max(lumps), (1.0 + strangers / squares).sqrt());
    let slack = SLACK + SLACK_FOR_NOISE / freedom;
    let lasting = (squares * unread / fraction).sqrt() * student(confidence, freedom) * slack;
    Some(Width { stated: lasting * widening, lasting })
}

/// How many contributions fell at random into `cells`, given that `hit` of the cells got at least one.
pub fn contributions(hit: f64, cells: f64) -> f64 {
    if hit >= cells { f64::INFINITY } else { -cells * (-hit / cells).ln_1p() }
}

/// The two-sided quantile of Student's t, by its Cornish-Fisher series. This runs for every cell of every
/// update, and inverting the distribution itself costs a hundred times as much.
fn student(confidence: f64, freedom: f64) -> f64 {
    let z = Normal::standard().inverse_cdf(0.5 + confidence / 2.0);
    let s = z * z;
    let first = (s + 1.0) / 4.0;
    let second = ((5.0 * s + 16.0) * s + 3.0) / 96.0;
    let third = (((3.0 * s + 19.0) * s + 17.0) * s - 15.0) / 384.0;
    z * (1.0 + (first + (second + third / freedom) / freedom) / freedom)
}

#[cfg(test)]
mod tests {
    use statrs::distribution::StudentsT;

    use super::*;

    const AMPLE: Evidence = Evidence { freedom: 64.0, seen: 400.0, fraction: 0.1, unseen: Unseen::NOTHING };

    #[test]
    fn the_worked_example() {
        let width = half_width(100.0 / 90.0, AMPLE, 0.95).unwrap().stated;
        assert!((width - 26.9).abs() < 0.05, "{width}");
    }

    #[test]
    fn a_width_that_is_all_widening_shrinks_fast() {
        let times_more = |width: Width| (width.fraction_for(2.0, 1e-6) / 1e-6).round();
        assert_eq!(times_more(Width::plain(8.0)), 16.0);
        assert_eq!(times_more(Width { stated: 8.0, lasting: 0.0 }), 4.0);
    }

    #[test]
    fn a_width_with_strangers_is_foreseen_to_the_end() {
        let at = |fraction: f64| {
            let unseen = Unseen { strangers: 500.0, ..Unseen::NOTHING };
            half_width(100.0 * fraction, Evidence { fraction, seen: 1e9, unseen, ..AMPLE }, 0.95).unwrap()
        };
        assert!((at(0.03).fraction_for(at(0.9).stated, 0.03) - 0.9).abs() < 1e-6);
    }

    #[test]
    fn thin_evidence_gets_no_interval() {
        assert_eq!(
            half_width(1.0, Evidence { unseen: Unseen { carriers: 4.0, strangers: 0.0 }, ..AMPLE }, 0.95),
            None
        );
        assert_eq!(half_width(0.0, AMPLE, 0.95), None);
        assert_eq!(half_width(f64::NAN, AMPLE, 0.95), None);
        assert_eq!(half_width(1.0, Evidence { seen: 29.0, ..AMPLE }, 0.95), None);
        assert_eq!(half_width(1.0, Evidence { freedom: 3.0, ..AMPLE }, 0.95), None);
    }

    #[test]
    fn the_series_matches_the_distribution() {
        for (confidence, freedom) in [(0.95, LEAST_FREEDOM), (0.99, 12.0), (0.999, 30.0), (0.5, 500.0)] {
            let exact = StudentsT::new(0.0, 1.0, freedom).unwrap().inverse_cdf(0.5 + confidence / 2.0);
            assert!((student(confidence, freedom) / exact - 1.0).abs() < 1e-3);
        }
    }
}
