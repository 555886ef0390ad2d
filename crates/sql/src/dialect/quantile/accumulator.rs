//! Collects the values of each group, and computes any number of percentiles from them.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, Int64Array, StructArray,
};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use ballpark_estimate::flip;
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, GroupsAccumulator};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Literal;
use itertools::Itertools;

use super::Quantile;
use super::multiset::{Key, Multiset};
use super::ranked::Ranked;
use crate::dialect::collect::{Collector, EachGroup, OneGroup, for_each_valid};

/// What is to be computed of values that are kept as `K`.
#[derive(Clone, Debug)]
struct Percentiles<K> {
    kind: Quantile,
    /// A negative one counts from the top.
    fractions: Vec<f64>,
    is_distinct: bool,
    value_type: DataType,
    /// The same, or a struct with a field of that type for each fraction.
    return_type: DataType,
    key: std::marker::PhantomData<K>,
}

fn value_type(return_type: &DataType) -> &DataType {
    if let DataType::Struct(fields) = return_type { fields[0].data_type() } else { return_type }
}

fn needs_128_bits(args: &AccumulatorArgs) -> bool {
    matches!(value_type(args.return_type()), DataType::Decimal128(19.., _))
}

pub fn for_one_group(kind: Quantile, args: &AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
    Ok(match needs_128_bits(args) {
        true => Box::new(OneGroup::new(OverFrames(Percentiles::<i128>::new(kind, args)?))),
        false => Box::new(OneGroup::new(OverFrames(Percentiles::<i64>::new(kind, args)?))),
    })
}

pub fn for_each_group(kind: Quantile, args: &AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
    Ok(match needs_128_bits(args) {
        true => Box::new(EachGroup::new(Percentiles::<i128>::new(kind, args)?)),
        false => Box::new(EachGroup::new(Percentiles::<i64>::new(kind, args)?)),
    })
}

fn float(key: i128) -> f64 {
    f64::from_bits(flip(key as i64) as u64)
}

/// The keys on either side of a percentile, and the weight of the second.
type Neighbours = (i128, i128, f64);

impl Quantile {
    /// The ranks on either side of a percentile of one row or more, and the weight of the second.
    pub fn ranks(self, fraction: f64, rows: u64) -> ([u64; 2], f64) {
        let (ranks, weight) = match self {
            Quantile::Continuous => {
                let at = (rows - 1) as f64 * fraction.abs();
                ([at.floor() as u64, at.ceil() as u64], at.fract())
            }
            Quantile::Discrete => {
                // In whole numbers, so that 0.3 of 10 rows is 3 and not a little over.
                const WHOLE: u128 = 1_000_000_000_000;
                let parts = (fraction.abs() * WHOLE as f64).round() as u128;
                ([(parts * u128::from(rows)).div_ceil(WHOLE).max(1) as u64 - 1; 2], 0.0)
            }
        };
        (ranks.map(|rank| if fraction.is_sign_negative() { rows - 1 - rank } else { rank }), weight)
    }
}

/// Each group's percentile, as a column of this type.
pub fn interpolate(of: &DataType, groups: impl Iterator<Item = Option<Neighbours>>) -> Result<ArrayRef> {
    let column: ArrayRef = match *of {
        DataType::Decimal128(precision, _) => {
            // DuckDB truncates the whole of a narrow decimal, rounded once, and only the step of a wide one.
            let mix = |(low, high, weight): Neighbours| {
                let Some(gap) = high.checked_sub(low).map(|it| it as f64) else {
                    return (low as f64 * (1.0 - weight) + high as f64 * weight) as i128;
                };
                if precision <= 18 && low != high {
                    gap.mul_add(weight, low as f64) as i128
                } else {
                    low + (gap * weight) as i128
                }
            };
            let decimals: Decimal128Array = groups.map(|it| it.map(mix)).collect();
            Arc::new(decimals.with_data_type(of.clone()))
        }
        DataType::Float32 | DataType::Float64 => {
            let mix = |(low, high, weight): Neighbours| {
                if low == high { float(low) } else { float(low) * (1.0 - weight) + float(high) * weight }
            };
            Arc::new(groups.map(|it| it.map(mix)).collect::<Float64Array>())
        }
        _ => {
            let mix = |(low, high, weight): Neighbours| {
                (low + ((high - low) as f64 * weight).round() as i128) as i64
            };
            Arc::new(groups.map(|it| it.map(mix)).collect::<Int64Array>())
        }
    };
    Ok(cast(&column, of)?)
}

impl<K: Key> Percentiles<K> {
    fn new(kind: Quantile, args: &AccumulatorArgs) -> Result<Self> {
        let fraction = |expr: &Arc<dyn PhysicalExpr>| match expr.downcast_ref::<Literal>().map(Literal::value)
        {
            Some(&ScalarValue::Float64(Some(fraction))) if fraction.abs() <= 1.0 => Ok(fraction),
            _ => plan_err!("a percentile's fraction must be a constant between 0 and 1"),
        };
        Ok(Self {
            kind,
            fractions: args.exprs[1..].iter().map(fraction).collect::<Result<_>>()?,
            is_distinct: args.is_distinct,
            value_type: value_type(args.return_type()).clone(),
            return_type: args.return_type().clone(),
            key: std::marker::PhantomData,
        })
    }

    /// One for each fraction, or none if there are no values.
    fn neighbours(
        &self,
        rows: u64,
        select: impl FnOnce(&[u64]) -> Result<Vec<K>>,
    ) -> Result<Vec<Neighbours>> {
        let places =
            self.fractions.iter().filter(|_| rows > 0).map(|&fraction| self.kind.ranks(fraction, rows));
        let ranks = places.clone().flat_map(|(ranks, _)| ranks).sorted_unstable().dedup().collect_vec();
        let selected = select(&ranks)?;
        let key = |rank: u64| selected[ranks.partition_point(|&it| it < rank)].into();
        Ok(places.map(|([low, high], weight)| (key(low), key(high), weight)).collect())
    }

    /// One for each group.
    fn results(&self, found: &[Vec<Neighbours>]) -> Result<ArrayRef> {
        let column =
            |at: usize| interpolate(&self.value_type, found.iter().map(|group| group.get(at).copied()));
        let DataType::Struct(fields) = &self.return_type else { return column(0) };
        let columns = (0..fields.len()).map(column).collect::<Result<_>>()?;
        Ok(Arc::new(StructArray::try_new(fields.clone(), columns, None)?))
    }

    /// Calls `take` with the row and the key of each value that passes the filter and is not NULL.
    fn for_each_key(
        &self,
        values: &ArrayRef,
        filter: Option<&BooleanArray>,
        mut take: impl FnMut(usize, K),
    ) -> Result<()> {
        let values = cast(values, &self.value_type)?;
        match values.data_type() {
            DataType::Decimal128(..) => {
                let decimals = values.as_primitive::<Decimal128Type>();
                for_each_valid(decimals, filter, |row| take(row, K::narrowed(decimals.value(row))));
            }
            DataType::Float32 | DataType::Float64 => {
                let values = cast(&values, &DataType::Float64)?;
                let floats = values.as_primitive::<Float64Type>();
                let key = |row| K::narrowed(flip(floats.value(row).to_bits() as i64).into());
                for_each_valid(floats, filter, |row| take(row, key(row)));
            }
            _ => {
                let values = cast(&values, &DataType::Int64)?;
                let integers = values.as_primitive::<Int64Type>();
                for_each_valid(integers, filter, |row| take(row, K::narrowed(integers.value(row).into())));
            }
        }
        Ok(())
    }
}

impl<K: Key> Collector for Percentiles<K> {
    type Group = Multiset<K>;

    fn update(
        &self,
        values: &ArrayRef,
        filter: Option<&BooleanArray>,
        groups: &mut [Self::Group],
        group_of: impl Fn(usize) -> usize,
    ) -> Result<()> {
        self.for_each_key(values, filter, |row, key| groups[group_of(row)].insert(key))
    }

    fn encode(group: &Self::Group, bytes: &mut Vec<u8>) {
        group.encode(bytes);
    }

    fn merge(&self, encoded: &[u8], group: &mut Self::Group) {
        group.merge(encoded);
    }

    fn evaluate(&self, groups: &mut [Self::Group]) -> Result<ArrayRef> {
        let mut found = Vec::with_capacity(groups.len());
        for group in groups {
            ballpark_memory::carry_on()?;
            let values = if self.is_distinct { &mut group.without_repeats()? } else { group };
            found.push(self.neighbours(values.rows(), |ranks| Ok(values.select(ranks)?))?);
        }
        self.results(&found)
    }

    fn allocated_bytes(group: &Self::Group) -> usize {
        group.allocated_bytes()
    }
}

/// For one group, which may be a window's frame. That is asked again after each row, and so is kept in order from then on.
#[derive(Clone, Debug)]
struct OverFrames<K>(Percentiles<K>);

#[derive(Debug, Default)]
struct Frame<K> {
    /// Those that have not been ranked yet.
    added: Multiset<K>,
    /// `None` until it has been asked, or a row has left it.
    ranked: Option<Ranked<K>>,
}

impl<K: Key> OverFrames<K> {
    fn ranked<'a>(&self, frame: &'a mut Frame<K>) -> Result<&'a mut Ranked<K>> {
        let ranked = frame.ranked.get_or_insert_with(|| Ranked::new(self.0.is_distinct));
        for (value, count) in std::mem::take(&mut frame.added).into_counts() {
            ballpark_memory::carry_on()?;
            ranked.insert(value, count);
        }
        Ok(ranked)
    }
}

impl<K: Key> Collector for OverFrames<K> {
    type Group = Frame<K>;
    const CAN_RETRACT: bool = true;

    fn update(
        &self,
        values: &ArrayRef,
        filter: Option<&BooleanArray>,
        frames: &mut [Frame<K>],
        _: impl Fn(usize) -> usize,
    ) -> Result<()> {
        self.0.for_each_key(values, filter, |_, key| frames[0].added.insert(key))
    }

    fn retract(&self, values: &ArrayRef, frame: &mut Frame<K>) -> Result<()> {
        let ranked = self.ranked(frame)?;
        self.0.for_each_key(values, None, |_, key| ranked.remove(key))
    }

    /// A frame is never sent, and any other group is sent before it is asked.
    fn encode(frame: &Frame<K>, bytes: &mut Vec<u8>) {
        frame.added.encode(bytes);
    }

    fn merge(&self, encoded: &[u8], frame: &mut Frame<K>) {
        frame.added.merge(encoded);
    }

    fn evaluate(&self, frames: &mut [Frame<K>]) -> Result<ArrayRef> {
        let frame = &mut frames[0];
        if frame.ranked.is_none() {
            frame.ranked = Some(Ranked::new(self.0.is_distinct));
            return self.0.evaluate(std::slice::from_mut(&mut frame.added));
        }
        let ranked = self.ranked(frame)?;
        let found = self
            .0
            .neighbours(ranked.rows, |ranks| Ok(ranks.iter().map(|&it| ranked.select(it)).collect()))?;
        self.0.results(&[found])
    }

    fn allocated_bytes(frame: &Frame<K>) -> usize {
        frame.added.allocated_bytes() + frame.ranked.as_ref().map_or(0, Ranked::allocated_bytes)
    }
}
