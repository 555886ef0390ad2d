//! Designs, estimators and intervals. Pure: no I/O, no async, no SQL.
//!
//! `docs/estimator.md` derives all of it, and each module is a section of that page:
//!
//! ```text
//! design      which units are read when: strata, slices, pairs and size classes
//! moments     totals and their variance, where one table is sampled
//! margins     the same where both sides of a join are
//! limits      the most that one unread unit could add
//! interval    the one rule that makes a half-width of those two
//! histogram   percentiles, by the same rule
//! replicates  functions of many groups' totals, by the same rule
//! ```

mod cells;
mod design;
mod histogram;
mod interval;
mod limits;
mod margins;
mod moments;
mod replicates;

pub use design::{Class, Draw, Sampling};
pub use histogram::{Histograms, Percentile, flip};
pub use interval::{
    SURE, Width, for_few_pairs, for_one_order, loosest_target, sure_half_widths, target_for_a_sign,
};
pub use limits::{Addend, Ends, Limits, Measured, UnitShape, size_beyond};
pub use margins::{Margins, Mark, TwoSided};
pub use moments::{Moments, OneSided};
pub use replicates::{Deviation, Pool, Sample, Tangents, most_unseen};

/// What a sample says about each group's totals. A query has a few *measures*, each a plain sum over
/// joined rows; every aggregate and every expression over aggregates is a function of them.
pub trait Estimator {
    fn groups(&self) -> usize;

    /// An unbiased estimate of one measure's total over all the data.
    fn total(&self, group: usize, measure: usize) -> f64;

    /// The half-width of an interval for `Σ gradient[m] · total(m)`, which by the delta method serves any
    /// smooth function with that gradient. `None` where nothing bounds what is unread.
    fn half_width(&self, group: usize, gradient: &[f64], confidence: f64) -> Option<Width>;

    /// The value below which a share `p` of a group's rows lie, in one of the query's distributions. `None` if
    /// there are no such rows, or if the sample keeps no distributions.
    fn percentile(
        &self,
        _group: usize,
        _distribution: usize,
        _p: f64,
        _confidence: f64,
    ) -> Option<Percentile> {
        None
    }
}
