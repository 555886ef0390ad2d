//! Moments of rows that are each their own square.
//!
//! Where groups are many, nearly every group that a pair meets has only a few rows in it, and opening and closing its slot costs
//! many times what reading them did. But any rows of a shuffled range are a simple random sample, so the range may as well be cut into
//! single rows. A row is then set against nothing, and adds only the products of its measures. That overstates a group's variance by
//! no more than `1 / (1 - f)`, where `f` is its share of a segment's rows, and so it is done only where groups are many.

use ballpark_error::{Error, Result};
use ballpark_estimate::Draw;
use ballpark_plan::{Measure, Step, WorkerPlan};

use crate::Totals;
use crate::numbers::Numbers;
use crate::sums::Sums;
use crate::totals::sums_of;

/// The label of such a row. It is the draw of no slice.
pub const ALONE: Draw = Draw(u32::MAX);

/// For each two measures but the first, by their numbers, some sums of their products.
pub type Products = Vec<((usize, usize), Vec<f64>)>;

/// Of one of the keys.
const LEAST_GROUPS: u64 = 1024;
/// The products grow as the square of these, and a slot pays for them once for several rows.
const MOST_FACTORS: usize = 4;

/// Whether the rows of a worker plan's shuffled ranges are to be labelled [`ALONE`]. Each must stay one row, and nothing but the
/// moments may ask which slice it is in.
pub fn takes_rows_alone(worker_plan: &WorkerPlan) -> bool {
    let mut step = &worker_plan.rows;
    while let Step::Filter { input, .. } = step {
        step = input;
    }
    matches!(step, Step::Scan { .. })
        && !worker_plan.keeps_replicates
        && worker_plan.distributions.is_empty()
        && worker_plan.key_values.iter().any(|&values| values >= LEAST_GROUPS)
        && matches!(&worker_plan.measures[0], Measure::Sum(rows) if rows.is_one())
        && factors_of(worker_plan).len() <= MOST_FACTORS
}

/// The measures that are sums of something other than one. Each has its place among all measures, and among the sums.
fn factors_of(worker_plan: &WorkerPlan) -> Vec<(usize, usize)> {
    let sums = worker_plan.measures.iter().enumerate().filter_map(|(at, measure)| match measure {
        Measure::Sum(of) => Some((at, of)),
        _ => None,
    });
    sums.enumerate().filter(|(_, (_, of))| !of.is_one()).map(|(sum, (at, _))| (at, sum)).collect()
}

pub(super) struct RowMoments {
    sums: Sums,
    factors: Vec<(usize, usize)>,
    /// For each group, the upper triangle of the products of the factors. A product with one is among the sums.
    products: Vec<f64>,
}

impl RowMoments {
    pub fn new(worker_plan: &WorkerPlan) -> Self {
        Self { sums: sums_of(worker_plan), factors: factors_of(worker_plan), products: Vec::new() }
    }

    /// Adds row `i` of each sum's numbers to the group `groups[i]`, which is one of so many.
    pub fn add(&mut self, sums: &[Numbers], groups: &[u32], count: usize) -> Result<()> {
        self.add_sums(sums, groups, count)?;
        let floats = Vec::from_iter(self.factors.iter().map(|&(_, sum)| sums[sum].floats()));
        match &floats[..] {
            [] => {}
            [a] => add_products::<1, 1>(&mut self.products, [a], groups),
            [a, b] => add_products::<2, 3>(&mut self.products, [a, b], groups),
            [a, b, c] => add_products::<3, 6>(&mut self.products, [a, b, c], groups),
            [a, b, c, d] => add_products::<4, 10>(&mut self.products, [a, b, c, d], groups),
            _ => unreachable!("rows with more factors are tallied in pairs"),
        }
        Ok(())
    }

    /// The same for sums that each stand for several rows, given those rows' products.
    pub fn add_summed(
        &mut self,
        (sums, products): (&[Numbers], &Products),
        groups: &[u32],
        count: usize,
    ) -> Result<()> {
        self.add_sums(sums, groups, count)?;
        let (factors, width) = (&self.factors, triangle(self.factors.len()));
        let pairs = (0..factors.len()).flat_map(|a| factors[a..].iter().map(move |b| (factors[a].0, b.0)));
        for (at, pair) in pairs.enumerate() {
            let (_, more) =
                products.iter().find(|it| it.0 == pair).ok_or_else(|| Error::bug("a product is missing"))?;
            groups
                .iter()
                .zip(more)
                .for_each(|(&group, more)| self.products[group as usize * width + at] += more);
        }
        Ok(())
    }

    fn add_sums(&mut self, sums: &[Numbers], groups: &[u32], count: usize) -> Result<()> {
        self.sums.resize(count);
        self.products.resize(count * triangle(self.factors.len()), 0.0);
        self.sums.add(sums, groups)
    }

    pub fn add_to(mut self, worker_plan: &WorkerPlan, totals: &mut Totals) -> Result<()> {
        let (count, factors) = (self.sums.groups(), self.factors.len());
        if count == 0 {
            return Ok(());
        }
        let sums = self.sums.drain();
        totals.measures.sums.add(&sums, &Vec::from_iter(0..count as u32))?;
        let sums = totals.measures.floats(count, |at| sums[at].clone());
        let factor = |measure: usize| self.factors.iter().position(|&(at, _)| at == measure);
        let (measures, zeros) = (&worker_plan.measures, vec![0.0; count]);
        let is_sum = |measure: usize| matches!(measures[measure], Measure::Sum(_));
        // For each two measures, where the first group's sum of their products is, and how far on the next group's is.
        let mut products: Vec<(&[f64], usize)> = Vec::new();
        for a in 0..measures.len() {
            products.extend((a..measures.len()).map(|b| match (factor(a), factor(b)) {
                _ if !is_sum(a) || !is_sum(b) => (&zeros[..], 1),
                (None, _) => (&sums[b][..], 1),
                (_, None) => (&sums[a][..], 1),
                (Some(a), Some(b)) => {
                    (&self.products[triangle(factors) - triangle(factors - a) + b - a..], triangle(factors))
                }
            }));
        }
        let moments = totals.moments()?;
        for group in (0..count).filter(|&group| sums[0][group] > 0.0) {
            let products = products.iter().map(|&(of, step)| of[group * step]);
            moments.add_rows(group, sums.iter().map(|of| of[group]), products);
        }
        Ok(())
    }
}

pub const fn triangle(side: usize) -> usize {
    side * (side + 1) / 2
}

fn add_products<const FACTORS: usize, const PRODUCTS: usize>(
    products: &mut [f64],
    factors: [&[f64]; FACTORS],
    groups: &[u32],
) {
    const { assert!(PRODUCTS == triangle(FACTORS)) };
    let (products, factors) = (products.as_chunks_mut::<PRODUCTS>().0, factors.map(|it| &it[..groups.len()]));
    for (row, &group) in groups.iter().enumerate() {
        let (values, products, mut at) = (factors.map(|it| it[row]), &mut products[group as usize], 0);
        for a in 0..FACTORS {
            for b in a..FACTORS {
                products[at] += values[a] * values[b];
                at += 1;
            }
        }
    }
}
