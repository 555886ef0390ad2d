//! DuckDB's numbers, on DataFusion.
//!
//! | | DataFusion | Here |
//! |---|---|---|
//! | `7 / 2`, `AVG(decimal)` | truncated | DOUBLE |
//! | integer `+`, `-`, `*` | wraps | overflow is an error |
//! | `SUM(integer)` | wraps at 64 bits | 38 digits |
//! | `CAST(2.6 AS INTEGER)` | 2 | 3 |
//! | a float beside a decimal | both decimal | both float |
//! | NaN | below or above all, by its sign bit | above all |
//! | `date + interval` | a date | a timestamp |
//! | two intervals | compare part by part | by their length |
//!
//! Both paths plan from the result, so they agree with each other. What changes the type of an expression is
//! done here, as SQL is first planned, so that every schema is right from the start. The rest is in `adapt`.

mod adapt;
mod buckets;
mod calendar;
mod casts;
mod coalesce;
mod coercion;
pub mod collect;
mod covariance;
mod digests;
mod empty_groups;
mod floats;
mod frames;
mod hyperbolic;
mod infinity;
mod json;
mod kernels;
mod letters;
mod logical_types;
mod long_match;
mod lossless;
mod nullif;
mod numbers;
mod operands;
mod patterns;
mod picks;
pub mod quantile;
mod refusals;
mod series;
mod session_zone;
mod sliding;
mod spans;
mod spelling;
mod stepwise;
mod sums;
mod text;
mod tuples;
mod variance;
mod zones;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use ballpark_error::Code;
use ballpark_storage::LogicalType;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions::math::expr_fn::{power, sqrt};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::functions_aggregate::variance::{var_pop_udaf, var_samp_udaf};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannerResult, RawAggregateExpr, RawBinaryExpr, RawWindowExpr, TypePlanner,
};
use datafusion::logical_expr::{
    AggregateUDF, Expr, ExprSchemable, Operator, ScalarUDF, WindowFunctionDefinition, cast, lit,
};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, ExactNumberInfo};

pub use adapt::adapt;
pub(crate) use adapt::{MOST_SPELLED_OUT, OF_DOUBLES};
pub use buckets::TimeBucket;
pub use calendar::{DAY, Period};
pub use coalesce::Coalesce;
pub(crate) use coercion::operand_groups;
use covariance::Covariance;
pub use digests::Digest;
pub use empty_groups::add_to_some_groups;
pub use floats::{Extreme, as_keys, comparable, keep_signs_of_keys, mend_floats, mend_floats_in, ordered};
pub use frames::mend_frames;
pub use hyperbolic::Hyperbolic;
pub use json::{Json, compact_json, require_json};
pub use kernels::{Kernel, arithmetic, quicken, type_of};
pub use letters::Mended;
pub use lossless::{Lossless, outgrows_float};
pub(crate) use numbers::{follow_numbers, label_of};
pub use operands::Operands;
use picks::Pick;
pub use quantile::{Quantile, Quantiles};
pub use series::Series;
pub use session_zone::write_out_zone;
use sliding::WindowSum;
pub use spelling::{Spelling, check_interval, has_zone};
pub use stepwise::in_steps;
use sums::LongSum;
use text::Lengthening;
pub use text::{lists_text, row_bytes, within_limit};
pub use tuples::order_tuples;
pub use variance::{Spread, Variance};
pub use zones::{InZone, TimeInZone};

/// The type of a sum of integers, and of the unscaled integers of decimals.
pub const EXACT_SUM: DataType = DataType::Decimal128(38, 0);

/// The label of a cell of VALUES, which tells what was written there from the cast that DataFusion puts around it.
pub const CELL: &str = "cell";
/// That of a value which is sought among rows or in an array, where this has been spelled out as comparisons.
pub const SOUGHT: &str = "sought";
/// That of a computation whose operands are cast to a DECIMAL with no precision, and are meant to keep their places.
pub const ALL_PLACES: &str = "all places";
/// How many such a DECIMAL has.
pub const BARE_PLACES: usize = 3;
const BARE_DECIMAL: DataType = LogicalType::BareDecimal.stored_type();
/// The alias of the last branch of a union under WITH RECURSIVE. DuckDB casts it to the types of the others, even if it does not recur.
pub const CAST_BRANCH: &str = "#cast branch";

pub fn lost_places() -> ballpark_error::Error {
    let message = "a DECIMAL or NUMERIC with no precision has three places; cast to DOUBLE, or say how many, \
                   and in Ibis use ballpark.ibis.connect";
    ballpark_error::Error::user(Code::Unsupported, message)
}
pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
const TIME: DataType = DataType::Time64(TimeUnit::Nanosecond);

/// The precision and scale of the narrowest decimal that holds every value of an exact type.
pub fn digits(of: &DataType) -> Option<(i32, i32)> {
    match of {
        DataType::Int8 => Some((3, 0)),
        DataType::Int16 => Some((5, 0)),
        DataType::Int32 => Some((10, 0)),
        DataType::Int64 => Some((19, 0)),
        DataType::Decimal128(precision, scale) => Some(((*precision).into(), (*scale).into())),
        _ => None,
    }
}

fn is_comparison(op: Operator) -> bool {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}

/// Ballpark's own functions, which a session must know to decode or run a plan.
pub fn scalar_functions() -> Vec<ScalarUDF> {
    itertools::chain!(
        Kernel::ALL.map(ScalarUDF::from),
        Spelling::ALL.map(ScalarUDF::from),
        Lossless::ALL.map(ScalarUDF::from),
        Json::ALL.map(ScalarUDF::from),
        Pick::ALL.map(ScalarUDF::from),
        Lengthening::all(),
        Mended::all(),
        Hyperbolic::all(),
        [TimeInZone.into(), TimeBucket.into(), nullif::NullIfDouble.into(), tuples::TupleOrder.into()],
        Digest::ALL.map(ScalarUDF::from),
        Series::ALL.map(ScalarUDF::from),
        InZone::ALL.map(ScalarUDF::from),
        stepwise::Stepwise::all()
    )
    .collect()
}

/// As [`scalar_functions`].
pub fn aggregate_functions() -> Vec<AggregateUDF> {
    let quantiles = [Quantile::Continuous, Quantile::Discrete].map(AggregateUDF::from);
    let extremes = [Extreme::Min, Extreme::Max].map(AggregateUDF::from);
    let moments = itertools::chain(Variance::ALL.map(AggregateUDF::from), Covariance::ALL.map(Into::into));
    itertools::chain!(quantiles, extremes, moments, [WindowSum.into(), LongSum.into()]).collect()
}

#[derive(Debug)]
pub struct Dialect;

impl TypePlanner for Dialect {
    fn plan_type_field(&self, sql_type: &ast::DataType) -> Result<Option<FieldRef>> {
        use ast::DataType as Sql;
        let data_type = match sql_type {
            Sql::Timestamp(..) | Sql::Datetime(_) => TIMESTAMP,
            Sql::Decimal(ExactNumberInfo::None) | Sql::Numeric(ExactNumberInfo::None) => BARE_DECIMAL,
            Sql::Float(ExactNumberInfo::Precision(25..=53)) => DataType::Float64,
            Sql::Float(ExactNumberInfo::Precision(0 | 54..) | ExactNumberInfo::PrecisionAndScale(..)) => {
                return plan_err!("a FLOAT has from 1 to 53 bits; write FLOAT or DOUBLE");
            }
            Sql::HugeInt => crate::EXACT_SUM,
            Sql::Custom(name, _) if name.to_string().eq_ignore_ascii_case("hugeint") => crate::EXACT_SUM,
            _ => return Ok(None),
        };
        Ok(Some(Field::new("", data_type, true).into()))
    }
}

impl ExprPlanner for Dialect {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::{
            Divide, DuckIntegerDivide, Eq, Gt, GtEq, Lt, LtEq, Minus, Multiply, NotEq, PGExp, Plus,
        };
        ballpark_memory::carry_on()?;
        if matches!(raw.op, Eq | NotEq | Lt | LtEq | Gt | GtEq) {
            // In a select list DataFusion would refuse some pairs before `adapt` sees them, and give no advice.
            let types = [&raw.left, &raw.right].map(|operand| type_of(operand, schema));
            if !types.iter().any(|of| of.is_string() || of.is_nested()) {
                coercion::require_compatible(&types, coercion::Context::Operands)?;
            }
        }
        if !matches!(raw.op, Divide | DuckIntegerDivide | Plus | Minus | Multiply | PGExp) {
            return Ok(PlannerResult::Original(raw));
        }
        let (Ok(left), Ok(right)) = (raw.left.get_type(schema), raw.right.get_type(schema)) else {
            return Ok(PlannerResult::Original(raw));
        };
        let types = [left, right];
        let numbers = types.iter().all(|of| of.is_numeric() || of.is_null());
        let RawBinaryExpr { op, left, right } = raw;
        Ok(match (&op, &types) {
            (Divide, _) if numbers => PlannerResult::Planned(Kernel::Divide.of(vec![left, right])),
            (DuckIntegerDivide, _) if numbers => {
                PlannerResult::Planned(Kernel::Quotient.of(vec![left, right]))
            }
            (PGExp, _) => {
                PlannerResult::Planned(power(cast(left, DataType::Float64), cast(right, DataType::Float64)))
            }
            (Multiply, [DataType::Interval(_), times]) if times.is_integer() => {
                PlannerResult::Planned(Kernel::Stretch.of(vec![left, right]))
            }
            (Multiply, [times, DataType::Interval(_)]) if times.is_integer() => {
                PlannerResult::Planned(Kernel::Stretch.of(vec![right, left]))
            }
            // As Superset makes periods of several minutes.
            (Multiply, [DataType::Interval(_), _]) if matches!(&right, Expr::ScalarFunction(it) if it.name() == "floor") => {
                PlannerResult::Planned(Kernel::Stretch.of(vec![left, cast(right, DataType::Int64)]))
            }
            (_, [DataType::Date32, DataType::Interval(_)]) => {
                PlannerResult::Original(RawBinaryExpr { op, left: cast(left, TIMESTAMP), right })
            }
            (_, [DataType::Interval(_), DataType::Date32]) => {
                PlannerResult::Original(RawBinaryExpr { op, left, right: cast(right, TIMESTAMP) })
            }
            _ => PlannerResult::Original(RawBinaryExpr { op, left, right }),
        })
    }

    fn plan_aggregate(&self, raw: RawAggregateExpr) -> Result<PlannerResult<RawAggregateExpr>> {
        let call = |function, args| {
            let filter = raw.filter.clone();
            Expr::AggregateFunction(AggregateFunction::new_udf(
                function,
                args,
                raw.distinct,
                filter,
                vec![],
                None,
            ))
        };
        if let Some(planned) = in_other_terms(raw.func.name(), raw.distinct, &raw.args, call) {
            return Ok(PlannerResult::Planned(planned));
        }
        let Some(quantile) = Quantile::named(raw.func.name()) else {
            return Ok(PlannerResult::Original(raw));
        };
        let descending = raw.order_by.first().is_some_and(|order| !order.asc);
        let args = value_and_fraction(raw.func.name(), &raw.args, descending)?;
        Ok(PlannerResult::Planned(call(AggregateUDF::from(quantile).into(), args)))
    }

    fn plan_window(&self, raw: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        let over = |fun, args| {
            let params = WindowFunctionParams {
                args,
                partition_by: raw.partition_by.clone(),
                order_by: raw.order_by.clone(),
                window_frame: raw.window_frame.clone(),
                filter: raw.filter.clone(),
                null_treatment: None,
                distinct: raw.distinct,
            };
            Expr::from(WindowFunction { fun, params })
        };
        let call = |function, args| over(WindowFunctionDefinition::AggregateUDF(function), args);
        let name = raw.func_def.name();
        let planned = match Quantile::named(name) {
            Some(quantile) => {
                Some(call(AggregateUDF::from(quantile).into(), value_and_fraction(name, &raw.args, false)?))
            }
            // DataFusion's have no sign, so that the difference of two would wrap.
            None if ["row_number", "rank", "dense_rank", "ntile"].contains(&name) => {
                Some(cast(over(raw.func_def.clone(), raw.args.clone()), DataType::Int64))
            }
            None => in_other_terms(name, raw.distinct, &raw.args, call),
        };
        Ok(planned.map_or(PlannerResult::Original(raw), PlannerResult::Planned))
    }
}

/// SUM that cannot wrap, and AVG as that sum over a count, so that only its last step rounds.
/// DataFusion's deviations take no DISTINCT, though its variances do.
fn in_other_terms(
    name: &str,
    is_distinct: bool,
    args: &[Expr],
    call: impl Fn(Arc<AggregateUDF>, Vec<Expr>) -> Expr,
) -> Option<Expr> {
    let sum = || call(sum_udaf(), vec![Kernel::Summand.of(args.to_vec())]);
    match (name, args) {
        ("sum", [_]) => Some(sum()),
        ("stddev", [_]) if is_distinct => Some(sqrt(call(var_samp_udaf(), args.to_vec()))),
        ("stddev_pop", [_]) if is_distinct => Some(sqrt(call(var_pop_udaf(), args.to_vec()))),
        ("avg", [_]) => Some(Kernel::Mean.of(vec![sum(), call(count_udaf(), args.to_vec())])),
        _ => None,
    }
}

/// The arguments of a [`Quantile`].
fn value_and_fraction(name: &str, args: &[Expr], descending: bool) -> Result<Vec<Expr>> {
    let double = |fraction: &Expr| cast(fraction.clone(), DataType::Float64);
    Ok(match (name, args) {
        ("median", [value]) => vec![value.clone(), lit(0.5)],
        // As in DuckDB, a negative fraction counts from the top.
        (_, [value, fraction]) if descending => vec![value.clone(), -double(fraction)],
        (_, [value, fraction]) => vec![value.clone(), double(fraction)],
        _ => return plan_err!("{name} has the wrong number of arguments"),
    })
}
