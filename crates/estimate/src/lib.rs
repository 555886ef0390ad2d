//! Moments, strata and intervals. Pure: no I/O, no async, no SQL.
//!
//! [`Sampling`] names what is read. [`Moments`] adds up what was found, and [`PairedSample`] estimates from it; or
//! [`Margins`] and [`Rectangle`] do, where both sides of a join are sampled. [`Warnings`] say what a sample may
//! lack, and [`interval`] decides how much may be claimed.

mod histogram;
pub mod interval;
mod margins;
mod moments;
mod paired;
mod raw;
mod sampling;
mod tail;
mod warnings;

pub use histogram::{Histograms, Percentile, flip};
pub use interval::Width;
pub use margins::{Margins, Mark, Rectangle};
pub use moments::{Moments, Pairs};
pub use paired::PairedSample;
pub use sampling::Sampling;
pub use tail::Tail;
pub use warnings::{Ends, HeavyKeys, Values, Warning, Warnings};

/// What a sample says about each group's totals. A query has a few *measures*, each a plain sum over
/// joined rows; every aggregate and every expression over aggregates is a function of them.
pub trait Estimator {
    fn groups(&self) -> usize;

    /// An unbiased estimate of one measure's total over all the data.
    fn total(&self, group: usize, measure: usize) -> f64;

    /// The half-width of an interval for `Σ gradient[m] · total(m)`, which by the delta method serves any
    /// smooth function with that gradient. `None` where the evidence is too thin to state one.
    fn half_width(&self, group: usize, gradient: &[f64], confidence: f64) -> Option<Width>;

    /// The value below which a share `p` of a group's rows lie, in one of the query's distributions. The measure `count` counts
    /// those rows. `None` if there are none, or if the sample keeps no distributions.
    fn percentile(
        &self,
        _group: usize,
        _distribution: usize,
        _count: usize,
        _p: f64,
        _confidence: f64,
    ) -> Option<Percentile> {
        None
    }
}
