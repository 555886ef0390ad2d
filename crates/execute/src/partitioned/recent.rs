//! The outliers of a stored edge's partner, as a long list that seldom changes and the difference that small writes make.
//!
//! The long list is of the *settled* segments, with their deleted rows. Every worker works out the rest for itself, from the
//! partner's small loads. A key has one live row at most, so it weighs no more than the greater of the two says. A deleted
//! outlier stays listed, and the rows that had it are merely read sooner than they need be.
//!
//! Most corrections make no key heavier than it was. They leave the list as it is, and so too every search for its keys.

use std::sync::Arc;

use ballpark_error::Result;
use ballpark_finalize::Stop;
use ballpark_storage::Position;

use crate::join::Index;
use crate::sample::HeavyKeys;
use crate::{Counts, Prepared, Program, Segments};

impl Program {
    /// The keys that the small loads in `segments` make heavier than `settled` allows for.
    pub fn raised_outliers(
        &self,
        lookup: usize,
        settled: &Prepared,
        segments: &Segments,
        stop: Stop,
    ) -> Result<Arc<Prepared>> {
        let of = &self.worker_plan().lookups[lookup];
        let mut recent = self.outliers(of, segments, &[0..=Position::MAX], stop)?;
        let unlisted = settled.counts.get(of.rows.driver()).map_or(0.0, |counts| counts.excess);
        recent.excess.retain(|&(hash, excess)| excess > settled.heavy.excess_of(hash).unwrap_or(unlisted));
        Prepared::of_outliers(vec![recent], self.worker_plan().inputs.len()).map(Arc::new)
    }
}

impl Prepared {
    /// It copies neither list.
    pub fn raised_by(&self, raised: &Self) -> Result<Arc<Self>> {
        let mut counts = raised.counts.clone();
        Counts::add_all(&mut counts, &self.counts);
        let heavy = HeavyKeys::raised_by(&self.heavy, &raised.heavy);
        Ok(Arc::new(Self { counts, ..Self::of(Index::new(Vec::new(), 0, &[], &|| Ok(()))?, heavy) }))
    }
}
