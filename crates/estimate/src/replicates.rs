//! Errors that span groups: of a share of the total, a rollup, or this month less the last.
//!
//! Groups are estimated from the same slices, so their errors are correlated, and a variance for each does not give
//! that of their sum. The [`Margins`] do. They keep each group's differences within pairs in 32 bundles, the same
//! bundles for every group. So any linear function of the groups' totals has 32 *replicates*: the same function of
//! each bundle's differences. The sum of their squares is unbiased for its variance.
//!
//! For example, with a quarter read, let two groups have the differences (3, -1) and (2, -2) in two bundles. Their sum
//! has the variance 12 × (5² + 3²) = 408 and their difference 12 × (1² + 1²) = 24. Taken for independent, both would
//! have had 216.
//!
//! Replicates know nothing of what the sample lacks, so the rule's bound is carried beside them. Different samples are
//! drawn with different seeds, and their half-widths add in squares.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use crate::interval::Evidence;
use crate::margins::BUNDLES;
use crate::{Estimator, Histograms, Limits, Margins, Percentile, TwoSided, UnitShape, Width};

/// All that has been learnt of one aggregation's groups. If only one table is sampled, the right side is whole.
#[derive(Debug)]
pub struct Sample {
    margins: Margins,
    distributions: Vec<Histograms>,
    /// For each side, the chance that an ordinary unit has been read.
    fraction: [f64; 2],
    /// The same for each group. It differs only for those that are known to be whole.
    fractions: Vec<[f64; 2]>,
    limits: Limits,
    units: [UnitShape; 2],
    /// As [`TwoSided::survey`] gives them.
    totals: Vec<f64>,
    bundles_met: Vec<[u32; 2]>,
}

/// For each side and bundle.
#[derive(Clone, Debug, Default)]
struct Replicates {
    differences: [[f64; BUNDLES]; 2],
    rows: [[f64; BUNDLES]; 2],
}

/// How an estimate errs, to first order: a linear function of the errors of some groups' totals.
#[derive(Clone, Debug, Default)]
pub struct Deviation(Vec<Term>);

#[derive(Clone, Debug)]
struct Term {
    sample: Arc<Sample>,
    cover: Cover,
    gradient: Vec<f64>,
    /// For each side, a part of its bound that no gradient describes.
    bound: [f64; 2],
    /// Those of a single group are looked up when they are needed.
    replicates: Option<Box<Replicates>>,
}

/// Terms that cover the same groups are merged, so that a pooled sum over a pooled count has the bound of a mean.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Cover {
    Group(usize),
    /// Any number of groups, seen or not, under a name.
    Groups(u64),
}

/// The replicates of a sum of many estimates, by sample.
#[derive(Clone, Default)]
pub struct Pool(Vec<(Arc<Sample>, Replicates)>);

/// A sum of many estimates, each of which is a function of a few groups' totals with slopes of its own.
#[derive(Default)]
pub struct Tangents {
    /// One for each group, with how many of the estimates depend on it.
    terms: Vec<(Term, usize)>,
    places: HashMap<(*const Sample, usize), usize>,
    /// Of totals over many groups, which all the estimates may share.
    shared: (Deviation, usize),
}

impl Sample {
    pub fn new(of: &TwoSided, fraction: [f64; 2], distributions: Vec<Histograms>) -> Self {
        let (margins, limits, (totals, bundles_met)) = (of.margins.clone(), of.limits.clone(), of.survey());
        Self {
            margins,
            distributions,
            fraction,
            fractions: of.fractions.into(),
            limits,
            units: of.units,
            totals,
            bundles_met,
        }
    }

    /// Of no rows.
    pub fn empty(limits: &Limits) -> Self {
        let (margins, units) =
            (&Margins::new(limits.addends.len()), [UnitShape { rows: 1.0, partners: 1.0 }; 2]);
        Self::new(
            &TwoSided { margins, fractions: &[], limits, units, blame: Default::default() },
            [1.0; 2],
            Vec::new(),
        )
    }

    fn estimator(&self) -> TwoSided<'_> {
        let Self { margins, fractions, limits, units, .. } = self;
        TwoSided { margins, fractions, limits, units: *units, blame: Default::default() }
    }

    fn of_rows(&self) -> Vec<f64> {
        (0..self.limits.addends.len()).map(|measure| f64::from(measure == 0)).collect()
    }

    /// Whether the group would have been missed but for one bundle. Those that were nearly missed tell how many were.
    pub fn is_barely_seen(&self, group: usize) -> bool {
        self.bundles_met[group].iter().any(|bundles| bundles.count_ones() == 1)
    }

    /// Whether all of the group's rows are known to have been read.
    pub fn is_whole(&self, group: usize) -> bool {
        self.fractions[group] == [1.0; 2]
    }

    /// How many unseen groups one unit may stand for: as many as it has joined rows, scaled up.
    pub fn groups_of_a_unit(&self) -> f64 {
        let [left, right] = self.bound(&self.of_rows(), self.fraction);
        left.hypot(right)
    }

    fn bound(&self, gradient: &[f64], fraction: [f64; 2]) -> [f64; 2] {
        [0, 1].map(|side| match fraction[side] {
            1.0 => 0.0,
            fraction => self.limits.reach(gradient, self.units[side]) / fraction,
        })
    }
}

impl Estimator for Sample {
    fn groups(&self) -> usize {
        self.fractions.len()
    }

    fn total(&self, group: usize, measure: usize) -> f64 {
        self.totals[group * self.limits.addends.len() + measure]
    }

    fn half_width(&self, group: usize, gradient: &[f64], confidence: f64) -> Option<Width> {
        self.estimator().half_width(group, gradient, confidence)
    }

    fn percentile(&self, group: usize, distribution: usize, p: f64, confidence: f64) -> Option<Percentile> {
        let evidence = (self.estimator().evidence(group, &self.of_rows(), 0), self.fractions[group][0]);
        self.distributions[distribution].percentile(group, p, evidence, confidence)
    }
}

/// The most groups that a sample has missed.
///
/// A group of `n` units is missed with the chance `(1 - p)ⁿ`, and seen in just one with `n p (1 - p)ⁿ⁻¹`. So if each
/// that is barely seen counts `(1 - p) / p`, their sum is `expected` to be at least the number missed. That sum is
/// itself a total, to which no unit adds more than `bound`, and the rule gives its upper end.
pub fn most_unseen(expected: f64, bound: f64, confidence: f64) -> f64 {
    let evidence = Evidence { variance: expected * bound, freedom: 1e9, rows: f64::INFINITY, bound };
    evidence.half_width(confidence).map_or(f64::INFINITY, |width| expected + width.stated)
}

impl Replicates {
    fn add(&mut self, other: &Self, times: f64, rows: fn(f64, f64) -> f64) {
        let theirs = other.differences.as_flattened().iter().zip(other.rows.as_flattened());
        let ours = self.differences.as_flattened_mut().iter_mut().zip(self.rows.as_flattened_mut());
        for (ours, theirs) in ours.zip(theirs) {
            (*ours.0, *ours.1) = (*ours.0 + times * theirs.0, rows(*ours.1, *theirs.1));
        }
    }
}

impl Term {
    fn replicates(&self) -> Replicates {
        let Cover::Group(group) = self.cover else {
            return self.replicates.as_deref().cloned().unwrap_or_default();
        };
        let mut replicates = Replicates::default();
        for side in (0..2).filter(|&side| self.sample.fractions[group][side] < 1.0) {
            (replicates.differences[side], replicates.rows[side]) =
                self.sample.estimator().bundles(group, &self.gradient, side);
        }
        replicates
    }

    fn bound(&self) -> [f64; 2] {
        let fraction = match self.cover {
            Cover::Group(group) => self.sample.fractions[group],
            Cover::Groups(_) => self.sample.fraction,
        };
        let bound = self.sample.bound(&self.gradient, fraction);
        [0, 1].map(|side| bound[side] + self.bound[side])
    }

    /// The same, but adding nothing.
    fn blank(&self) -> Self {
        let (sample, gradient) = (self.sample.clone(), vec![0.0; self.gradient.len()]);
        Self { sample, cover: self.cover, gradient, bound: [0.0; 2], replicates: None }
    }
}

impl Deviation {
    pub fn of_group(sample: &Arc<Sample>, group: usize, gradient: Vec<f64>) -> Self {
        Self::of(sample, Cover::Group(group), gradient)
    }

    /// Of a total over groups that have not been seen. Totals with the same `name` are over the same groups.
    pub fn of_unseen(sample: &Arc<Sample>, name: u64, gradient: Vec<f64>) -> Self {
        Self::of(sample, Cover::Groups(name), gradient)
    }

    fn of(sample: &Arc<Sample>, cover: Cover, gradient: Vec<f64>) -> Self {
        Self(vec![Term { sample: sample.clone(), cover, gradient, bound: [0.0; 2], replicates: None }])
    }

    pub fn terms(&self) -> usize {
        self.0.len()
    }

    pub fn add(&mut self, other: &Self, times: f64) {
        for theirs in other.0.iter().filter(|_| times != 0.0) {
            let is_same = |it: &Term| it.cover == theirs.cover && Arc::ptr_eq(&it.sample, &theirs.sample);
            let at = self.0.iter().position(is_same).unwrap_or_else(|| {
                self.0.push(theirs.blank());
                self.0.len() - 1
            });
            let ours = &mut self.0[at];
            ours.gradient.iter_mut().zip(&theirs.gradient).for_each(|(sum, slope)| *sum += times * slope);
            ours.bound = [0, 1].map(|side| ours.bound[side] + times.abs() * theirs.bound[side]);
            if let Some(replicates) = &theirs.replicates {
                ours.replicates.get_or_insert_default().add(replicates, times, f64::max);
            }
        }
    }

    pub fn times(&self, times: f64) -> Self {
        let mut scaled = Self::default();
        scaled.add(self, times);
        scaled
    }

    /// Of unseen groups that add to one of two totals, nobody knows which. Nothing can cancel that, not even where one
    /// of the two is zero: the share of a total that some groups have is moved most by those that it leaves out.
    pub fn either(&self, other: &Self) -> Self {
        let mut both = Self(self.0.iter().chain(&other.0).map(Term::blank).collect()).times(1.0);
        for term in &mut both.0 {
            let bound_in = |of: &Self| {
                let is_same = |it: &&Term| it.cover == term.cover && Arc::ptr_eq(&it.sample, &term.sample);
                of.0.iter().find(is_same).map_or([0.0; 2], Term::bound)
            };
            let (ours, theirs) = (bound_in(self), bound_in(other));
            term.bound = [0, 1].map(|side| ours[side].max(theirs[side]));
        }
        both
    }

    /// The same bounds, on groups that can cancel only those with the same new name.
    pub fn named(&self, name: impl Hash) -> Self {
        let mut named = self.clone();
        for term in &mut named.0 {
            if let Cover::Groups(old) = &mut term.cover {
                let mut hasher = DefaultHasher::new();
                (*old, &name).hash(&mut hasher);
                *old = hasher.finish();
            }
        }
        named
    }

    pub fn half_width(&self, confidence: f64) -> Option<Width> {
        let mut width = Width::default();
        for (at, first) in self.0.iter().enumerate() {
            let is_ours = |term: &&Term| Arc::ptr_eq(&term.sample, &first.sample);
            if !self.0[..at].iter().any(|term| is_ours(&term)) {
                for evidence in evidence(self.0.iter().filter(is_ours)) {
                    width = width.zip(evidence.half_width(confidence)?, f64::hypot);
                }
            }
        }
        Some(width)
    }
}

/// For each side of the one sample that these terms are of.
fn evidence<'a>(terms: impl Iterator<Item = &'a Term>) -> [Evidence; 2] {
    // Its rows are weighted by the square of what each could add, so that a small group over a large total is trusted
    // no more than the small group alone.
    let mut sum = Replicates::default();
    // Single groups share no row, so their bounds add in squares. Pools may share any.
    let (mut of_groups, mut of_pools) = ([0.0_f64; 2], [0.0; 2]);
    for term in terms {
        let (mut replicates, bound) = (term.replicates(), term.bound());
        for side in 0..2 {
            replicates.rows[side].iter_mut().for_each(|rows| *rows *= bound[side].powi(2));
            match term.cover {
                Cover::Group(_) => of_groups[side] = of_groups[side].hypot(bound[side]),
                Cover::Groups(_) => of_pools[side] += bound[side],
            }
        }
        sum.add(&replicates, 1.0, |a, b| a + b);
    }
    let squares = |of: &[f64]| of.iter().map(|it| it * it).sum::<f64>();
    [0, 1].map(|side| {
        let (weight, bound) = (sum.rows[side].iter().sum::<f64>(), of_groups[side] + of_pools[side]);
        Evidence {
            variance: squares(&sum.differences[side]),
            freedom: weight * weight / squares(&sum.rows[side]),
            rows: weight / (bound * bound),
            bound,
        }
    })
}

impl Pool {
    pub fn add(&mut self, deviation: &Deviation) {
        deviation.0.iter().for_each(|term| self.put(&term.sample, &term.replicates()));
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(sample, replicates)| self.put(sample, replicates));
    }

    fn put(&mut self, sample: &Arc<Sample>, replicates: &Replicates) {
        match self.0.iter_mut().find(|(known, _)| Arc::ptr_eq(known, sample)) {
            Some((_, sum)) => sum.add(replicates, 1.0, |a, b| a + b),
            None => self.0.push((sample.clone(), replicates.clone())),
        }
    }

    /// A joined row adds to only one group. So a unit can move a sum over groups no further than it can move that over
    /// the `unseen` ones.
    pub fn with_bounds_of(&self, mut unseen: Deviation) -> Deviation {
        for (sample, replicates) in &self.0 {
            if let Some(term) = unseen.0.iter_mut().find(|term| Arc::ptr_eq(&term.sample, sample)) {
                term.replicates = Some(Box::new(replicates.clone()));
            }
        }
        unseen
    }
}

impl Tangents {
    pub fn add(&mut self, deviation: Deviation) {
        for theirs in deviation.0 {
            let Cover::Group(group) = theirs.cover else {
                self.shared.0.add(&Deviation(vec![theirs]), 1.0);
                self.shared.1 += 1;
                continue;
            };
            let at = *self.places.entry((Arc::as_ptr(&theirs.sample), group)).or_insert(self.terms.len());
            match self.terms.get_mut(at) {
                None => self.terms.push((theirs, 1)),
                Some((ours, uses)) => {
                    ours.gradient.iter_mut().zip(&theirs.gradient).for_each(|(sum, slope)| *sum += slope);
                    *uses += 1;
                }
            }
        }
    }

    /// The terms that are of no single group. Each costs a search whenever another is added.
    pub fn shared_terms(&self) -> usize {
        self.shared.0.terms()
    }

    /// The most estimates that depend on any one total.
    pub fn most_uses(&self) -> usize {
        self.terms.iter().map(|term| term.1).fold(self.shared.1, usize::max)
    }

    /// To the first order the sum is one total, in which each row has the slopes of its group. So a unit can move it no
    /// further than in the group whose bound is greatest.
    pub fn deviation(self) -> Deviation {
        const ALL_GROUPS: Cover = Cover::Groups(u64::MAX);
        let mut pooled: Vec<Term> = Vec::new();
        for (term, _) in self.terms {
            let Cover::Group(group) = term.cover else { continue };
            let at =
                pooled.iter().position(|it| Arc::ptr_eq(&it.sample, &term.sample)).unwrap_or_else(|| {
                    pooled.push(Term { cover: ALL_GROUPS, ..term.blank() });
                    pooled.len() - 1
                });
            let (sum, mut replicates, bound) = (&mut pooled[at], term.replicates(), term.bound());
            for (side, bound) in bound.into_iter().enumerate() {
                replicates.rows[side].iter_mut().for_each(|rows| *rows *= bound.powi(2));
                sum.bound[side] = sum.bound[side].max(bound);
            }
            // The slopes were fitted to the group's own units, which hides the variance of one of them.
            let units = (term.sample.total(group, 0) / term.sample.groups_of_a_unit()).max(2.0);
            sum.replicates.get_or_insert_default().add(
                &replicates,
                (1.0 - units.recip()).sqrt().recip(),
                |a, b| a + b,
            );
        }
        for Term { bound, replicates, .. } in &mut pooled {
            for (rows, bound) in replicates.iter_mut().flat_map(|it| &mut it.rows).zip(bound) {
                rows.iter_mut().filter(|rows| **rows > 0.0).for_each(|rows| *rows /= bound.powi(2));
            }
        }
        let mut sum = self.shared.0;
        sum.add(&Deviation(pooled), 1.0);
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Addend, Class, Draw, Mark};

    /// Two groups that only count rows, a quarter read.
    fn sample() -> Arc<Sample> {
        let limits = Limits { addends: vec![Addend::Count], sizes: vec![1.0], measured: Vec::new() };
        let (mut margins, units) = (Margins::new(1), [UnitShape { rows: 1.0, partners: 1.0 }; 2]);
        let mark = |partition, slice| Mark::new(0, partition, Draw::new(Class::ORDINARY, 0, slice, false)).0;
        margins.grow(2);
        let marks = [mark(0, 0), mark(1, 1), mark(0, 0), mark(1, 1)];
        margins.add(0, &[0, 0, 1, 1], &marks, &[vec![3.0, 1.0, 2.0, 2.0]]);
        let (margins, fractions, limits) = (&margins, &[[0.25, 1.0]; 2], &limits);
        let read = TwoSided { margins, fractions, limits, units, blame: Default::default() };
        Arc::new(Sample::new(&read, fractions[0], Vec::new()))
    }

    fn left(deviation: &Deviation) -> (f64, f64) {
        let [Evidence { variance, bound, .. }, _] = evidence(deviation.0.iter());
        (variance.round(), (10.0 * bound).round() / 10.0)
    }

    #[test]
    fn the_worked_example() {
        let sample = sample();
        let [a, b] = [0, 1].map(|group| Deviation::of_group(&sample, group, vec![1.0]));
        let mut difference = a.clone();
        difference.add(&b, -1.0);
        assert_eq!(left(&difference), (24.0, 5.7));

        let mut pool = Pool::default();
        [a, b].iter().for_each(|group| pool.add(group));
        assert_eq!(left(&pool.with_bounds_of(Deviation::of_unseen(&sample, 0, vec![1.0]))), (408.0, 4.0));
    }

    #[test]
    fn a_sum_of_no_groups_keeps_its_bound_and_only_the_same_groups_cancel() {
        let unseen = Deviation::of_unseen(&sample(), 0, vec![1.0]);
        let less = |name: u32| {
            let mut difference = Pool::default().with_bounds_of(unseen.named(1_u32));
            difference.add(&unseen.named(name), -1.0);
            left(&difference)
        };
        assert_eq!([less(1), less(2)], [(0.0, 0.0), (0.0, 8.0)]);
    }

    #[test]
    fn many_groups_pool_their_replicates_and_keep_the_greatest_bound() {
        let (sample, mut sum) = (sample(), Tangents::default());
        for (group, slope) in [(0, 1.0), (1, 1.0), (1, 2.0)] {
            sum.add(Deviation::of_group(&sample, group, vec![slope]));
        }
        // Each group has four units, so its squares count 4/3 times: 12 × (9² + 7²) × 4/3.
        assert_eq!((sum.most_uses(), left(&sum.deviation())), (2, (2080.0, 12.0)));
    }

    #[test]
    fn samples_with_their_own_seeds_never_cancel() {
        let mut difference = Deviation::of_group(&sample(), 0, vec![1.0]);
        let alone = difference.half_width(0.95).unwrap().stated;
        difference.add(&Deviation::of_group(&sample(), 0, vec![1.0]), -1.0);
        assert!((difference.half_width(0.95).unwrap().stated / alone - 2f64.sqrt()).abs() < 1e-9);
    }
}
