//! Exact medians and percentiles, with DuckDB's types and rounding.
//!
//! A group's state counts each distinct value, where DataFusion's keeps every row. Prices repeat, so the state
//! of a billion of them fits in megabytes.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Field, FieldRef, Float64Type, Int64Type};
use ballpark_estimate::flip;
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Signature, Volatility};
use datafusion::physical_expr::expressions::Literal;
use hashbrown::HashMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Quantile {
    /// Interpolates between the two nearest values.
    Continuous,
    /// The first value at or past the fraction.
    Discrete,
}

impl Quantile {
    pub fn named(name: &str) -> Option<Self> {
        match name {
            "median" | "quantile_cont" => Some(Self::Continuous),
            "quantile_disc" => Some(Self::Discrete),
            _ => None,
        }
    }
}

impl AggregateUDFImpl for Quantile {
    fn name(&self) -> &str {
        match self {
            Self::Continuous => "quantile_cont",
            Self::Discrete => "quantile_disc",
        }
    }

    fn aliases(&self) -> &[String] {
        static ALIASES: LazyLock<[String; 3]> =
            LazyLock::new(|| ["percentile_cont", "percentile_disc", "quantile"].map(String::from));
        match self {
            Self::Continuous => &ALIASES[..1],
            Self::Discrete => &ALIASES[1..],
        }
    }

    fn signature(&self) -> &Signature {
        static TWO: LazyLock<Signature> = LazyLock::new(|| Signature::any(2, Volatility::Immutable));
        &TWO
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(match (self, &types[0]) {
            (Self::Continuous, of) if of.is_integer() || *of == crate::EXACT_SUM => DataType::Float64,
            (Self::Continuous, DataType::Date32) => super::TIMESTAMP,
            (_, of @ (DataType::Decimal128(..) | DataType::Date32 | DataType::Timestamp(..))) => of.clone(),
            (_, of) if of.is_integer() || of.is_floating() => of.clone(),
            (_, of) => return plan_err!("medians and percentiles take numbers or times, not {of}"),
        })
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Arc::new(Field::new(format!("{}[counts]", args.name), DataType::LargeBinary, true))])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let fraction = match args.exprs[1].downcast_ref::<Literal>().map(Literal::value) {
            Some(&ScalarValue::Float64(Some(fraction))) if fraction.abs() <= 1.0 => fraction,
            _ => return plan_err!("a percentile's fraction must be a constant between 0 and 1"),
        };
        let data_type = args.return_type().clone();
        Ok(Box::new(ValueCounts {
            kind: *self,
            fraction,
            distinct: args.is_distinct,
            data_type,
            counts: HashMap::new(),
        }))
    }
}

#[derive(Debug)]
struct ValueCounts {
    kind: Quantile,
    fraction: f64,
    distinct: bool,
    data_type: DataType,
    /// By an integer that sorts as the value does.
    counts: HashMap<i128, u64>,
}

impl ValueCounts {
    fn value(&self, low: i128, high: i128, weight: f64) -> Result<ScalarValue> {
        let float = |ordered: i128| f64::from_bits(flip(ordered as i64) as u64);
        match self.data_type {
            DataType::Decimal128(precision, scale) => {
                // DuckDB truncates the whole of a narrow decimal, rounded once, and only the step of a wide one.
                let gap = (high - low) as f64;
                let exact = if precision <= 18 && low != high {
                    gap.mul_add(weight, low as f64) as i128
                } else {
                    low + (gap * weight) as i128
                };
                Ok(ScalarValue::Decimal128(Some(exact), precision, scale))
            }
            DataType::Float32 | DataType::Float64 => {
                let mixed =
                    if low == high { float(low) } else { float(low) * (1.0 - weight) + float(high) * weight };
                ScalarValue::from(mixed).cast_to(&self.data_type)
            }
            _ => ScalarValue::from(low as i64 + ((high - low) as f64 * weight).round() as i64)
                .cast_to(&self.data_type),
        }
    }

    /// Every value but the NULLs, as an integer that sorts as it does.
    fn ordered(&self, values: &ArrayRef) -> Result<Vec<i128>> {
        let values = cast(values, &self.data_type)?;
        Ok(match values.data_type() {
            DataType::Decimal128(..) => values.as_primitive::<Decimal128Type>().iter().flatten().collect(),
            DataType::Float32 | DataType::Float64 => {
                let values = cast(&values, &DataType::Float64)?;
                let floats = values.as_primitive::<Float64Type>().iter().flatten();
                floats.map(|value| flip(value.to_bits() as i64).into()).collect()
            }
            _ => {
                let values = cast(&values, &DataType::Int64)?;
                values.as_primitive::<Int64Type>().iter().flatten().map(i128::from).collect()
            }
        })
    }
}

impl Accumulator for ValueCounts {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.ordered(&args[0])?.into_iter().for_each(|value| *self.counts.entry(value).or_default() += 1);
        Ok(())
    }

    /// For rows that leave a window's frame.
    fn retract_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        for value in self.ordered(&args[0])? {
            self.counts.entry(value).and_replace_entry_with(|_, count| (count > 1).then(|| count - 1));
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let encoded = postcard::to_stdvec(&self.counts.iter().collect::<Vec<_>>());
        Ok(vec![ScalarValue::LargeBinary(Some(encoded.map_err(ballpark_error::Error::bug)?))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for state in states[0].as_binary::<i64>().iter().flatten() {
            let counts: Vec<(i128, u64)> = postcard::from_bytes(state).map_err(ballpark_error::Error::bug)?;
            counts.into_iter().for_each(|(value, count)| *self.counts.entry(value).or_default() += count);
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut sorted: Vec<_> = self.counts.iter().map(|(&value, &count)| (value, count)).collect();
        sorted.sort_unstable();
        if self.fraction.is_sign_negative() {
            sorted.reverse();
        }
        let mut rows = 0;
        for (_, count) in &mut sorted {
            rows += if self.distinct { 1 } else { *count };
            *count = rows;
        }
        if rows == 0 {
            return ScalarValue::try_from(&self.data_type);
        }
        let nth = |n: u64| sorted[sorted.partition_point(|&(_, through)| through <= n)].0;
        match self.kind {
            Quantile::Continuous => {
                let at = (rows - 1) as f64 * self.fraction.abs();
                self.value(nth(at.floor() as u64), nth(at.ceil() as u64), at.fract())
            }
            Quantile::Discrete => {
                // In whole numbers, so that 0.3 of 10 rows is 3 and not a little over.
                const WHOLE: u128 = 1_000_000_000_000;
                let parts = (self.fraction.abs() * WHOLE as f64).round() as u128;
                let value = nth((parts * u128::from(rows)).div_ceil(WHOLE).max(1) as u64 - 1);
                self.value(value, value, 0.0)
            }
        }
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.counts.allocation_size()
    }
}
