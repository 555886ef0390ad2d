//! Each group's running value of each of a query's measures: its sums, and the state of those that are no sums.

use std::slice;
use std::sync::Arc;

use arrow::array::{ArrayRef, new_null_array};
use arrow::datatypes::{Field, Schema};
use ballpark_error::{Error, Result};
use ballpark_plan::{Measure, WorkerPlan};
use ballpark_sql::dialect::add_to_some_groups;
use ballpark_sql::{Extreme, widen};
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::{AggregateUDF, EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::Column;
use parking_lot::Mutex;

use super::collected::{RankedValues, ValueSets};
use super::deviations::Deviations;
use super::distinct::DistinctValues;
use crate::frame::Frame;
use crate::numbers::Numbers;
use crate::sums::Sums;

pub struct Measures {
    /// For each measure, in the worker plan's order.
    places: Vec<Place>,
    pub sums: Sums,
    /// Behind locks, because some can only be read by rearranging them.
    states: Vec<Mutex<State>>,
    groups: usize,
}

/// Of a measure that is no sum. A number beside it is that of the sum which says how many times each row counts.
enum State {
    Extreme(Box<dyn GroupsAccumulator>),
    Ids(DistinctValues),
    Sets(ValueSets),
    Ranked(RankedValues, usize),
    /// A further percentile of the values that an earlier one keeps.
    Shared,
    Deviations(Deviations, usize),
}

/// A measure's index among those of its kind.
#[derive(Clone, Copy)]
enum Place {
    Sum(usize),
    State(usize),
}

/// What some rows add to each measure.
#[derive(Default)]
pub struct Values {
    pub sums: Vec<Numbers>,
    others: Vec<ArrayRef>,
}

impl Values {
    /// For a worker plan that has no other measures.
    pub fn of_sums(sums: Vec<Numbers>) -> Self {
        Self { sums, others: Vec::new() }
    }

    pub fn of(worker_plan: &WorkerPlan, frame: &Frame) -> Result<Self> {
        let (mut values, mut evaluator) = (Self::default(), frame.evaluator());
        for measure in &worker_plan.measures {
            match measure {
                Measure::Sum(polynomial) => values.sums.push(evaluator.numbers(polynomial)?),
                Measure::Min(of) | Measure::Max(of) | Measure::Distinct(of, _) => {
                    values.others.push(frame.key(of)?)
                }
                Measure::Percentile(of) => {
                    values.others.push(evaluator.narrow(&worker_plan.distributions[of.distribution].value)?)
                }
                Measure::Deviations { value, .. } => values.others.push(evaluator.narrow(value)?),
            }
        }
        Ok(values)
    }
}

/// For those of a worker plan's measures that are sums.
pub fn sums_of(worker_plan: &WorkerPlan) -> Sums {
    Sums::new(
        worker_plan.measures.iter().filter_map(|it| if let Measure::Sum(of) = it { Some(of) } else { None }),
    )
}

impl Measures {
    pub fn new(worker_plan: &WorkerPlan) -> Result<Self> {
        let (mut places, mut states) = (Vec::new(), Vec::new());
        for at in 0..worker_plan.measures.len() {
            let state = State::new(worker_plan, at)?;
            places.push(if state.is_some() {
                Place::State(states.len())
            } else {
                Place::Sum(at - states.len())
            });
            states.extend(state.map(Mutex::new));
        }
        Ok(Self { places, sums: sums_of(worker_plan), states, groups: 0 })
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    pub fn grow(&mut self, groups: usize) {
        self.groups = groups;
        self.sums.resize(groups);
        for state in &mut self.states {
            match state.get_mut() {
                State::Ids(ids) => ids.grow(groups),
                State::Sets(sets) => sets.grow(groups),
                State::Ranked(ranked, _) => ranked.grow(groups),
                State::Deviations(deviations, _) => deviations.grow(groups),
                State::Extreme(_) | State::Shared => {}
            }
        }
    }

    /// Beyond a number for each group and measure.
    pub fn bytes_of_states(&self) -> usize {
        let bytes = |state: &Mutex<State>| match &*state.lock() {
            State::Ids(ids) => ids.bytes(),
            State::Sets(sets) => sets.bytes(),
            State::Ranked(ranked, _) => ranked.bytes(),
            State::Deviations(deviations, _) => deviations.bytes(),
            State::Extreme(extreme) => extreme.size(),
            State::Shared => 0,
        };
        self.states.iter().map(bytes).sum()
    }

    /// Adds row `i` of the values to the group `groups[i]`.
    pub fn add(&mut self, values: &Values, groups: &[u32]) -> Result<()> {
        self.sums.add(&values.sums, groups)?;
        self.add_to_states(values, groups)
    }

    /// The same for only the measures that are no sums.
    pub fn add_to_states(&mut self, values: &Values, groups: &[u32]) -> Result<()> {
        let times = |sum: usize| match &values.sums[sum] {
            Numbers::Narrow(times) => Ok(times),
            _ => Err(Error::bug("a row counts more times than 64 bits hold")),
        };
        for (state, rows) in self.states.iter_mut().zip(&values.others) {
            match state.get_mut() {
                State::Ranked(ranked, count) => ranked.add(rows, times(*count)?, groups)?,
                State::Deviations(deviations, count) => deviations.add(rows, times(*count)?, groups),
                state => state.merge(rows, groups, self.groups)?,
            }
        }
        Ok(())
    }

    /// Adds what [`Self::columns`] gave on another node.
    pub fn merge(&mut self, columns: &[ArrayRef], groups: &[u32]) -> Result<()> {
        let mut sums = Vec::new();
        for (place, column) in self.places.iter().zip(columns) {
            match *place {
                Place::Sum(_) => sums.push(Numbers::of(column)?),
                Place::State(at) => self.states[at].get_mut().merge(column, groups, self.groups)?,
            }
        }
        self.sums.add(&sums, groups)
    }

    /// One for each measure. Sums are as narrow as they can be.
    pub fn columns(&self) -> Result<Vec<ArrayRef>> {
        let column = |place: &Place| match *place {
            Place::Sum(at) => Ok(self.sums.numbers(at).into_narrowest_array()),
            Place::State(at) => self.states[at].lock().encoded(self.groups),
        };
        self.places.iter().map(column).collect()
    }

    /// The same in their declared types. Percentiles are NULL unless all rows are in, since no estimate reads them.
    pub fn declared(&self, worker_plan: &WorkerPlan, has_all_rows: bool) -> Result<Vec<ArrayRef>> {
        let mut percentiles = vec![Vec::new().into_iter(); worker_plan.distributions.len()];
        let column = |(place, measure): (&Place, &Measure)| {
            let mut state = match *place {
                Place::Sum(at) => return Ok(self.sums.declared(at)),
                Place::State(at) => self.states[at].lock(),
            };
            let Measure::Percentile(of) = measure else {
                return widen(&state.values(self.groups)?, &measure.data_type());
            };
            if let (State::Ranked(ranked, _), true) = (&mut *state, has_all_rows) {
                let wanted = Vec::from_iter(worker_plan.percentiles_of(of.distribution).map(|(_, it)| it));
                percentiles[of.distribution] = ranked.percentiles(&wanted)?.into_iter();
            }
            Ok(percentiles[of.distribution]
                .next()
                .unwrap_or_else(|| new_null_array(&of.data_type, self.groups)))
        };
        self.places.iter().zip(&worker_plan.measures).map(column).collect()
    }

    /// For each measure, so many floats: what `sum` gives for the nth sum, and zeros for any other.
    pub fn floats(&self, len: usize, sum: impl Fn(usize) -> Numbers) -> Vec<Vec<f64>> {
        let floats = |place: &Place| match *place {
            Place::Sum(at) => sum(at).floats().into_owned(),
            Place::State(_) => vec![0.0; len],
        };
        self.places.iter().map(floats).collect()
    }
}

impl State {
    /// For one of a worker plan's measures, unless that is a sum.
    fn new(worker_plan: &WorkerPlan, at: usize) -> Result<Option<Self>> {
        let sum = |measure: usize| {
            worker_plan.measures[..measure].iter().filter(|it| matches!(it, Measure::Sum(_))).count()
        };
        let measure = &worker_plan.measures[at];
        Ok(Some(match measure {
            Measure::Sum(_) => return Ok(None),
            Measure::Distinct(_, Some(range)) if DistinctValues::suits(*range, &worker_plan.key_values) => {
                Self::Ids(DistinctValues::new(*range))
            }
            Measure::Distinct(..) => Self::Sets(ValueSets::default()),
            Measure::Percentile(of)
                if worker_plan.percentiles_of(of.distribution).any(|(other, _)| other < at) =>
            {
                Self::Shared
            }
            Measure::Percentile(of) => {
                let of = &worker_plan.distributions[of.distribution];
                Self::Ranked(RankedValues::new(of.value.data_type()), sum(of.count))
            }
            Measure::Deviations { count, .. } => Self::Deviations(Deviations::default(), sum(*count)),
            Measure::Min(of) if of.data_type().is_floating() => {
                Self::extreme(Arc::new(Extreme::Min.into()), measure)?
            }
            Measure::Max(of) if of.data_type().is_floating() => {
                Self::extreme(Arc::new(Extreme::Max.into()), measure)?
            }
            Measure::Min(_) => Self::extreme(min_udaf(), measure)?,
            Measure::Max(_) => Self::extreme(max_udaf(), measure)?,
        }))
    }

    fn extreme(function: Arc<AggregateUDF>, measure: &Measure) -> Result<Self> {
        let schema = Arc::new(Schema::new(vec![Field::new("value", measure.data_type(), true)]));
        let argument = Arc::new(Column::new("value", 0));
        let aggregate =
            AggregateExprBuilder::new(function, vec![argument]).schema(schema).alias("extreme").build()?;
        Ok(Self::Extreme(match aggregate.groups_accumulator_supported() {
            true => aggregate.create_groups_accumulator()?,
            false => Box::new(GroupsAccumulatorAdapter::new(move || aggregate.create_accumulator())),
        }))
    }

    /// Adds what [`Self::encoded`] gave, for some of `all` groups. Extremes and sets take plain rows in the same way.
    fn merge(&mut self, rows: &ArrayRef, groups: &[u32], all: usize) -> Result<()> {
        match self {
            Self::Extreme(extreme) => {
                let groups: Vec<usize> = groups.iter().map(|&group| group as usize).collect();
                add_to_some_groups(&mut **extreme, slice::from_ref(rows), &groups, all)?;
            }
            Self::Ids(ids) => ids.add(rows, groups)?,
            Self::Sets(sets) => sets.add(rows, groups)?,
            Self::Ranked(ranked, _) => ranked.merge(rows, groups)?,
            Self::Deviations(deviations, _) => deviations.merge(rows, groups),
            Self::Shared => {}
        }
        Ok(())
    }

    fn encoded(&mut self, groups: usize) -> Result<ArrayRef> {
        match self {
            Self::Ids(ids) => ids.encoded(),
            Self::Sets(sets) => sets.encoded(),
            Self::Ranked(ranked, _) => ranked.encoded(),
            Self::Deviations(deviations, _) => Ok(deviations.encoded()),
            Self::Extreme(_) | Self::Shared => self.values(groups),
        }
    }

    fn values(&mut self, groups: usize) -> Result<ArrayRef> {
        match self {
            Self::Extreme(extreme) => {
                // DataFusion's accumulators can only be read by emptying them.
                let values = extreme.evaluate(EmitTo::All)?;
                let known = Vec::from_iter(0..values.len());
                add_to_some_groups(&mut **extreme, slice::from_ref(&values), &known, groups)?;
                // It has only now been told of the groups that were made since its last rows.
                if known.len() < groups { self.values(groups) } else { Ok(values) }
            }
            Self::Ids(ids) => ids.counts(),
            Self::Sets(sets) => sets.counts(),
            Self::Deviations(deviations, _) => Ok(deviations.squares()),
            Self::Ranked(..) | Self::Shared => Ok(Arc::new(arrow::array::NullArray::new(groups))),
        }
    }
}
