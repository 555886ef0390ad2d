//! Variances that keep their digits where the values are large and their differences small.
//!
//! DataFusion keeps a running mean. Near 10^12 a double has steps of 10^-4, so each deviation from that mean is
//! off by as much, and a deviation of 2 comes out with five good digits. Here the mean is kept as a distance
//! from the first value seen. Subtracting one value from another that is near it loses nothing.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion_functions_aggregate_common::aggregate::groups_accumulator::accumulate::accumulate;

use super::sliding::{Sliding, Total};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Variance {
    name: &'static str,
    of_sample: bool,
    root: bool,
}

impl Variance {
    pub const ALL: [Self; 4] = [
        Self { name: "steady_var", of_sample: true, root: false },
        Self { name: "steady_var_pop", of_sample: false, root: false },
        Self { name: "steady_stddev", of_sample: true, root: true },
        Self { name: "steady_stddev_pop", of_sample: false, root: true },
    ];

    /// The one that stands in for a function of DataFusion's.
    pub fn instead_of(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|ours| ours.name.strip_prefix("steady_") == Some(name))
    }
}

impl AggregateUDFImpl for Variance {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        static ONE: LazyLock<Signature> =
            LazyLock::new(|| Signature::exact(vec![DataType::Float64], Volatility::Immutable));
        &ONE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |part| Arc::new(Field::new(format!("{}[{part}]", args.name), DataType::Float64, true));
        Ok(["count", "origin", "mean", "squares"].map(field).into())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Spreads { wanted: *self, groups: vec![Spread::default()] }))
    }

    fn create_sliding_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let wanted = *self;
        Ok(Sliding::giving(move |spread: Spread| spread.value(wanted)))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Spreads { wanted: *self, groups: Vec::new() }))
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Spread {
    pub count: f64,
    pub origin: f64,
    /// From the origin.
    pub mean: f64,
    /// Of the deviations from the mean.
    pub squares: f64,
}

impl Total for Spread {
    fn each(columns: &[ArrayRef]) -> impl Iterator<Item = Self> {
        f64::each(columns).map(Self::of)
    }

    fn and(mut self, other: Self) -> Self {
        self.merge(other);
        self
    }
}

impl Spread {
    #[inline]
    pub fn of(value: f64) -> Self {
        Self { count: 1.0, origin: value, mean: 0.0, squares: if value.is_finite() { 0.0 } else { f64::NAN } }
    }

    /// From this mean to the other's.
    #[inline]
    pub fn gap(self, other: Self) -> f64 {
        (other.origin - self.origin) + (other.mean - self.mean)
    }

    #[inline]
    pub fn merge(&mut self, other: Self) {
        if self.count == 0.0 {
            *self = other;
        } else if other.count > 0.0 {
            let gap = self.gap(other);
            let share = other.count / (self.count + other.count);
            self.squares += other.squares + gap * gap * self.count * share;
            match self.origin.is_finite() && other.origin.is_finite() {
                true => self.mean += gap * share,
                // As in a sum, an infinity stays one, unless it meets the other or a NaN.
                false => (self.origin, self.mean) = (self.origin + other.origin, 0.0),
            }
            self.count += other.count;
        }
    }

    fn value(&self, Variance { of_sample, root, .. }: Variance) -> Option<f64> {
        let freedom = if of_sample { self.count - 1.0 } else { self.count };
        (freedom > 0.0).then(|| self.squares / freedom).map(|it| if root { it.sqrt() } else { it })
    }
}

#[derive(Debug)]
struct Spreads {
    wanted: Variance,
    groups: Vec<Spread>,
}

impl GroupsAccumulator for Spreads {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        total: usize,
    ) -> Result<()> {
        self.groups.resize(total, Spread::default());
        let values = values[0].as_primitive::<Float64Type>();
        accumulate(groups, values, filter, |group, value| self.groups[group].merge(Spread::of(value)));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], total: usize) -> Result<()> {
        self.groups.resize(total, Spread::default());
        let parts = [0, 1, 2, 3].map(|part| states[part].as_primitive::<Float64Type>());
        for (row, &group) in groups.iter().enumerate() {
            let [count, origin, mean, squares] = parts.map(|part| part.value(row));
            self.groups[group].merge(Spread { count, origin, mean, squares });
        }
        Ok(())
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let groups = emit.take_needed(&mut self.groups);
        let part =
            |part: fn(&Spread) -> f64| Arc::new(groups.iter().map(part).collect::<Float64Array>()) as _;
        Ok(vec![part(|it| it.count), part(|it| it.origin), part(|it| it.mean), part(|it| it.squares)])
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut each, rows) = (Self { wanted: self.wanted, groups: Vec::new() }, values[0].len());
        GroupsAccumulator::update_batch(&mut each, values, &Vec::from_iter(0..rows), filter, rows)?;
        GroupsAccumulator::state(&mut each, EmitTo::All)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let groups = emit.take_needed(&mut self.groups);
        Ok(Arc::new(groups.iter().map(|group| group.value(self.wanted)).collect::<Float64Array>()))
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<Spread>()
    }
}

/// With no GROUP BY, there is one group.
impl Accumulator for Spreads {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::update_batch(self, values, &vec![0; values[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let Spread { count, origin, mean, squares } = self.groups[0];
        Ok([count, origin, mean, squares].map(ScalarValue::from).into())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.groups[0].value(self.wanted).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + GroupsAccumulator::size(self)
    }
}
