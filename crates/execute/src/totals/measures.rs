//! Each group's running value of each of a query's measures: sums, and least or greatest values.

use std::slice;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{Field, Schema};
use ballpark_error::Result;
use ballpark_plan::{Measure, Recipe};
use ballpark_sql::{Extreme, widen};
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::Column;
use parking_lot::Mutex;

use crate::frame::Frame;
use crate::numbers::Numbers;
use crate::sums::Sums;

pub struct Measures {
    /// For each measure, in the recipe's order.
    places: Vec<Place>,
    pub sums: Sums,
    /// Behind a lock because DataFusion's accumulators can only be read by emptying them.
    extremes: Vec<Mutex<Box<dyn GroupsAccumulator>>>,
    groups: usize,
}

/// A measure's index among those of its kind.
#[derive(Clone, Copy)]
enum Place {
    Sum(usize),
    Extreme(usize),
}

/// What some rows add to each measure.
#[derive(Default)]
pub struct Values {
    pub sums: Vec<Numbers>,
    pub extremes: Vec<ArrayRef>,
}

impl Values {
    pub fn of(recipe: &Recipe, frame: &Frame) -> Result<Self> {
        let mut values = Self::default();
        for measure in &recipe.measures {
            match measure {
                Measure::Sum(polynomial) => values.sums.push(frame.numbers(polynomial)?),
                Measure::Min(of) | Measure::Max(of) => values.extremes.push(frame.key(of)?),
            }
        }
        Ok(values)
    }
}

/// For those of a recipe's measures that are sums.
pub fn sums_of(recipe: &Recipe) -> Sums {
    Sums::new(recipe.measures.iter().filter_map(|it| if let Measure::Sum(of) = it { Some(of) } else { None }))
}

impl Measures {
    pub fn new(recipe: &Recipe) -> Result<Self> {
        let (mut places, mut extremes) = (Vec::new(), Vec::new());
        for measure in &recipe.measures {
            let function = match measure {
                Measure::Sum(_) => {
                    places.push(Place::Sum(places.len() - extremes.len()));
                    continue;
                }
                Measure::Min(of) if of.data_type().is_floating() => Arc::new(Extreme::Min.into()),
                Measure::Max(of) if of.data_type().is_floating() => Arc::new(Extreme::Max.into()),
                Measure::Min(_) => min_udaf(),
                Measure::Max(_) => max_udaf(),
            };
            let schema = Arc::new(Schema::new(vec![Field::new("value", measure.data_type(), true)]));
            let argument = Arc::new(Column::new("value", 0));
            let aggregate = AggregateExprBuilder::new(function, vec![argument])
                .schema(schema)
                .alias("extreme")
                .build()?;
            places.push(Place::Extreme(extremes.len()));
            extremes.push(Mutex::new(match aggregate.groups_accumulator_supported() {
                true => aggregate.create_groups_accumulator()?,
                false => Box::new(GroupsAccumulatorAdapter::new(move || aggregate.create_accumulator())),
            }));
        }
        Ok(Self { places, sums: sums_of(recipe), extremes, groups: 0 })
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    pub fn grow(&mut self, groups: usize) {
        self.groups = groups;
        self.sums.resize(groups);
    }

    /// Adds row `i` of the values to the group `groups[i]`.
    pub fn add(&mut self, values: &Values, groups: &[u32]) -> Result<()> {
        self.sums.add(&values.sums, groups)?;
        self.add_extremes(&values.extremes, groups)
    }

    pub fn add_extremes(&mut self, values: &[ArrayRef], groups: &[u32]) -> Result<()> {
        for (extreme, values) in self.extremes.iter_mut().zip(values) {
            let groups: Vec<usize> = groups.iter().map(|&group| group as usize).collect();
            extreme.get_mut().update_batch(slice::from_ref(values), &groups, None, self.groups)?;
        }
        Ok(())
    }

    /// Adds what [`Self::columns`] gave on another node.
    pub fn merge(&mut self, columns: &[ArrayRef], groups: &[u32]) -> Result<()> {
        let mut values = Values::default();
        for (place, column) in self.places.iter().zip(columns) {
            match place {
                Place::Sum(_) => values.sums.push(Numbers::of(column)?),
                Place::Extreme(_) => values.extremes.push(column.clone()),
            }
        }
        self.add(&values, groups)
    }

    /// One for each measure. Sums are as narrow as they can be.
    pub fn columns(&self) -> Result<Vec<ArrayRef>> {
        let column = |place: &Place| match *place {
            Place::Sum(at) => Ok(self.sums.numbers(at).into_array()),
            Place::Extreme(at) => self.extreme(at),
        };
        self.places.iter().map(column).collect()
    }

    /// The same in their declared types.
    pub fn declared(&self, recipe: &Recipe) -> Result<Vec<ArrayRef>> {
        let column = |(place, measure): (&Place, &Measure)| match *place {
            Place::Sum(at) => Ok(self.sums.declared(at)),
            Place::Extreme(at) => widen(&self.extreme(at)?, &measure.data_type()),
        };
        self.places.iter().zip(&recipe.measures).map(column).collect()
    }

    /// For each measure, so many floats: what `sum` gives for the nth sum, and zeros for an extreme.
    pub fn floats(&self, len: usize, sum: impl Fn(usize) -> Numbers) -> Vec<Vec<f64>> {
        let floats = |place: &Place| match *place {
            Place::Sum(at) => sum(at).floats().into_owned(),
            Place::Extreme(_) => vec![0.0; len],
        };
        self.places.iter().map(floats).collect()
    }

    fn extreme(&self, at: usize) -> Result<ArrayRef> {
        let mut extreme = self.extremes[at].lock();
        let values = extreme.evaluate(EmitTo::All)?;
        extreme.update_batch(slice::from_ref(&values), &Vec::from_iter(0..self.groups), None, self.groups)?;
        Ok(values)
    }
}
