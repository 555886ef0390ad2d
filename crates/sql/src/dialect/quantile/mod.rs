//! Exact medians and percentiles, with DuckDB's types and rounding.

mod accumulator;
mod multiset;
mod ranked;

use std::sync::LazyLock;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, GroupsAccumulator, Signature, Volatility};
use serde::{Deserialize, Serialize};

pub use self::accumulator::interpolate;
pub use self::multiset::Multiset;
use super::collect;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
        Ok(collect::state_fields(&args))
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        accumulator::for_one_group(*self, &args)
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        accumulator::for_each_group(*self, &args)
    }
}

/// Several percentiles of one value. It takes the value and the fractions, and gives a struct whose fields are named 0, 1 and so on.
/// Only the planner calls it.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Quantiles(pub Quantile);

impl AggregateUDFImpl for Quantiles {
    fn name(&self) -> &str {
        match self.0 {
            Quantile::Continuous => "quantiles_cont",
            Quantile::Discrete => "quantiles_disc",
        }
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        let each = self.0.return_type(types)?;
        Ok(DataType::Struct(
            (0..types.len() - 1).map(|at| Field::new(at.to_string(), each.clone(), true)).collect(),
        ))
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(collect::state_fields(&args))
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        accumulator::for_one_group(self.0, &args)
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        accumulator::for_each_group(self.0, &args)
    }
}
