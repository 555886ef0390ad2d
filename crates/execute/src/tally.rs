//! Adds one task's joined rows into totals, keeping each slice's own sums just long enough to learn how much
//! slices differ.

use arrow::array::AsArray;
use arrow::datatypes::Float64Type;
use ballpark_error::Result;
use ballpark_estimate::interval::contributions;
use ballpark_estimate::{Pairs, Tail};
use ballpark_plan::{Measure, Recipe};

use crate::Totals;
use crate::frame::Frame;
use crate::lineage::is_linear;
use crate::numbers::{Numbers, Sums};

pub struct Tally<'a> {
    recipe: &'a Recipe,
    totals: &'a mut Totals,
    pairs: Pairs,
    /// The current slice's sums, for each measure that is one.
    sums: Vec<Option<Sums>>,
    /// For each measure, whether it may be extreme where no stored value is.
    is_computed: Vec<bool>,
    /// For each group, one bit for each of the current slice's keys, chosen by its position. That counts a key
    /// once though its rows lie in many segments. Past a few hundred it counts too few, which is safe.
    keys: Vec<u64>,
    touched: Vec<u32>,
    /// How many keys each number of bits stands for.
    keys_for_bits: [f32; 65],
}

impl<'a> Tally<'a> {
    pub fn new(recipe: &'a Recipe, totals: &'a mut Totals) -> Self {
        let sums =
            |measure: &Measure| if let Measure::Sum(of) = measure { Some(Sums::new(of)) } else { None };
        let is_computed =
            |measure: &Measure| matches!(measure, Measure::Sum(of) if !is_linear(recipe, &recipe.rows, of));
        Self {
            recipe,
            totals,
            pairs: Pairs::new(recipe.measures.len()),
            sums: recipe.measures.iter().map(sums).collect(),
            is_computed: recipe.measures.iter().map(is_computed).collect(),
            keys: Vec::new(),
            touched: Vec::new(),
            keys_for_bits: std::array::from_fn(|bits| contributions((bits as f64).min(63.5), 64.0) as f32),
        }
    }

    /// Adds rows of the `drawn`th slice of a partition, or with `None`, rows that are read in full. Only a
    /// fair sample speaks for all groups, and the rows of a few chosen ones are not that.
    pub fn add(&mut self, frame: &Frame, partition: u32, drawn: Option<u32>, is_fair: bool) -> Result<()> {
        let ids = self.totals.intern(&frame.keys(&self.recipe.groups)?, frame.rows())?;
        self.keys.resize(self.totals.groups(), 0);
        // Written without a branch, since whether a group is new to the slice is hard to predict.
        let mut touched = self.touched.len();
        self.touched.resize(touched + ids.len(), 0);
        for (&group, origin) in ids.iter().zip(&frame.origins) {
            let keys = &mut self.keys[group as usize];
            self.touched[touched] = group;
            touched += usize::from(*keys == 0);
            *keys |= 1 << (origin % 64);
        }
        self.touched.truncate(touched);
        let mut joined: Option<Numbers> = None;
        for (at, measure) in self.recipe.measures.iter().enumerate() {
            match (measure, &mut self.sums[at]) {
                (Measure::Sum(polynomial), Some(sums)) => {
                    sums.grow(self.keys.len());
                    let numbers = frame.numbers(polynomial)?;
                    sums.add(&numbers, &ids)?;
                    match &joined {
                        None => joined = Some(numbers),
                        Some(joined) if self.is_computed[at] && drawn.is_some() && is_fair => {
                            self.totals.tails[at] += Tail::of_means(&joined.floats(), &numbers.floats());
                        }
                        Some(_) => {}
                    }
                }
                (Measure::Min(of) | Measure::Max(of), _) => {
                    self.totals.add(at, &frame.key(of)?, &ids)?;
                }
                (Measure::Sum(_), None) => unreachable!("every sum has a place"),
            }
        }
        for (of, histograms) in self.recipe.distributions.iter().zip(&mut self.totals.distributions) {
            let (values, rows) = (frame.evaluate(&of.value)?, frame.numbers(&of.rows)?);
            let values = values.as_primitive::<Float64Type>();
            for ((&group, value), &rows) in ids.iter().zip(values).zip(rows.floats().iter()) {
                if let Some(value) = value.filter(|_| rows > 0.0) {
                    histograms.add(group, value, rows as f32, partition, drawn);
                }
            }
        }
        Ok(())
    }

    /// Ends slice 0 or 1 of a pair, or with `None`, the rows that are read in full.
    pub fn end_slice(&mut self, in_pair: Option<usize>) -> Result<()> {
        let mut drained = Vec::new();
        for (at, sums) in self.sums.iter_mut().enumerate() {
            if let Some(numbers) = sums.as_mut().map(|sums| sums.drain(&self.touched)) {
                drained.push((at, numbers.floats().into_owned()));
                self.totals.add(at, &numbers.into_array(), &self.touched)?;
            }
        }
        self.pairs.grow(self.keys.len());
        for (row, group) in self.touched.drain(..).enumerate() {
            let bits = std::mem::take(&mut self.keys[group as usize]).count_ones();
            if let Some(slice) = in_pair {
                let totals = self.pairs.note(group, slice, self.keys_for_bits[bits as usize]);
                drained.iter().for_each(|(at, sums)| totals[*at] = sums[row]);
            }
        }
        if in_pair == Some(1) {
            self.totals.close(&mut self.pairs);
        }
        Ok(())
    }
}
