//! Moments, strata and intervals. Pure: no I/O, no async, no SQL.
//!
//! [`Sampling`] names what is read. [`Moments`] adds up what was found, or [`Margins`] does where both sides
//! of a join are sampled. [`interval`] decides how much may be claimed from it.

pub mod interval;
mod margins;
mod moments;
mod raw;
mod sampling;

pub use interval::Unlisted;
pub use margins::{Margins, Mark, Rectangle};
pub use moments::{Moments, PairedSample, Pairs};
pub use sampling::Sampling;

/// What a sample says about each group's totals. A query has a few *measures*, each a plain sum over
/// joined rows; every aggregate and every expression over aggregates is a function of them.
pub trait Estimator {
    fn groups(&self) -> usize;

    /// An unbiased estimate of one measure's total over all the data.
    fn total(&self, group: usize, measure: usize) -> f64;

    /// The half-width of an interval for `Σ gradient[m] · total(m)`, which by the delta method serves any
    /// smooth function with that gradient. `None` where the evidence is too thin to state one.
    fn half_width(&self, group: usize, gradient: &[f64], confidence: f64) -> Option<f64>;
}
