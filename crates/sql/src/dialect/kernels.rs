//! The few functions that DataFusion lacks for DuckDB's arithmetic, or has but too slow.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, Datum, Float64Array, Int64Array, Scalar};
use arrow::compute::kernels::numeric;
use arrow::compute::{binary, cast, try_binary};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type, IntervalUnit};
use arrow::error::ArrowError;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{ExprSchema, Result, internal_err, plan_err};
use datafusion::logical_expr::type_coercion::binary::BinaryTypeCoercer;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use hashbrown::HashMap;

use super::{Period, TIMESTAMP, calendar, floats, infinity, text};
use crate::EXACT_SUM;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kernel {
    /// These three take two integers of one type, and fail where the result does not fit it.
    Add,
    Subtract,
    Multiply,
    /// These two take integers of one type too. Bits that leave by the top are an overflow.
    ShiftLeft,
    ShiftRight,
    /// `/` and `//`, until the operands' types are sure. Only `//` on whole numbers stays a kernel.
    Divide,
    Quotient,
    /// A value in the type of its SUM.
    Summand,
    /// A sum over a count, rounded once.
    Mean,
    /// The nearest whole double, halves to even.
    Nearest,
    /// Its first argument, which DataFusion cannot see through. The second only shows in its name.
    Labelled,
    /// A text in VALUES, which has no type until `adapt` has given it that of its column.
    Untyped,
    /// A float to so many places, by its true value: the double nearest to 5.05 is under it, and rounds down.
    Round,
    /// `date_trunc`, and `CAST(timestamp AS DATE)`. Only [`quicken`] puts these in.
    Truncate,
    Date,
    /// A float with one zero and one NaN. Only `floats` puts it in.
    Comparable,
    /// One with one NaN, and the sign of its zero.
    Ordered,
    /// A long decimal as the nearest double.
    Double,
    /// Its argument, unless that is a longer text than a query may make.
    Short,
    /// An interval times a whole number.
    Stretch,
    /// An interval's microseconds, by which it compares.
    Length,
    /// A duration in days and less, so that it sorts by its length, and its parts can be extracted. An interval must
    /// already be so.
    InDays,
    /// An interval's `epoch`.
    Seconds,
    /// `TRY_CAST` of a text.
    TryDate,
    TryTimestamp,
    /// A double as a FLOAT. One that is too large is an error, or NULL.
    Single,
    TrySingle,
    /// A date or a timestamp, unless it is infinite. Only `infinity` puts these three in.
    Finite,
    /// A timestamp as a date, and a date as a timestamp, either of which may be infinite.
    EndlessDate,
    EndlessTimestamp,
}

impl Kernel {
    pub const ALL: [Self; 30] = [
        Self::Add,
        Self::Subtract,
        Self::Multiply,
        Self::Divide,
        Self::Quotient,
        Self::Summand,
        Self::Mean,
        Self::Nearest,
        Self::Labelled,
        Self::Untyped,
        Self::Round,
        Self::Truncate,
        Self::Date,
        Self::Comparable,
        Self::Ordered,
        Self::Double,
        Self::Short,
        Self::Stretch,
        Self::Length,
        Self::InDays,
        Self::Seconds,
        Self::TryDate,
        Self::TryTimestamp,
        Self::ShiftLeft,
        Self::ShiftRight,
        Self::Single,
        Self::TrySingle,
        Self::Finite,
        Self::EndlessDate,
        Self::EndlessTimestamp,
    ];

    /// The kernel that tries to read a text as this type.
    pub fn reading(to: &DataType) -> Option<Self> {
        match to {
            DataType::Date32 => Some(Self::TryDate),
            _ => (*to == TIMESTAMP).then_some(Self::TryTimestamp),
        }
    }

    pub fn of(self, args: Vec<Expr>) -> Expr {
        ScalarUDF::from(self).call(args)
    }

    pub fn apply(self, value: &mut Expr) {
        *value = self.of(vec![std::mem::take(value)]);
    }

    /// Of [`Self::Divide`] or [`Self::Quotient`].
    pub fn type_of_division(self, types: &[DataType]) -> DataType {
        let is_whole = self == Self::Quotient && types.iter().all(|of| of.is_integer() || *of == EXACT_SUM);
        match [EXACT_SUM, DataType::Float32, DataType::Float64].map(|of| types.contains(&of)) {
            [true, ..] if is_whole => EXACT_SUM,
            _ if is_whole => DataType::Int64,
            [_, true, false] => DataType::Float32,
            _ => DataType::Float64,
        }
    }

    /// The kernel that `expr` calls, and its arguments.
    pub fn called_by(expr: &Expr) -> Option<(Self, &[Expr])> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Self::ALL
            .into_iter()
            .find(|kernel| kernel.name() == call.name())
            .map(|kernel| (kernel, &call.args[..]))
    }
}

/// NULL for a mistake of typing, and once the plan is no longer wanted, so that whatever asks in a loop soon ends.
pub fn type_of(expr: &Expr, schema: &dyn ExprSchema) -> DataType {
    ballpark_memory::carry_on().ok().and_then(|()| sound_type_of(expr, schema)).unwrap_or(DataType::Null)
}

fn sound_type_of(expr: &Expr, schema: &dyn ExprSchema) -> Option<DataType> {
    match (expr, Kernel::called_by(expr)) {
        // DataFusion would spell out the name of every operand, at every level.
        (_, Some((Kernel::Add | Kernel::Subtract | Kernel::Multiply | Kernel::Short, [first, ..]))) => {
            sound_type_of(first, schema)
        }
        (Expr::BinaryExpr(it), _) if it.op.is_numerical_operators() => {
            type_of_arithmetic(sound_type_of(&it.left, schema)?, it.op, sound_type_of(&it.right, schema)?)
        }
        _ => expr.get_type(schema).ok(),
    }
}

/// DataFusion finds it by running Arrow's kernel on empty arrays, and a plan asks about the same few types thousands of times.
fn type_of_arithmetic(left: DataType, op: Operator, right: DataType) -> Option<DataType> {
    const MOST_KNOWN: usize = 1024;
    type Known = HashMap<(DataType, Operator, DataType), Option<DataType>>;
    thread_local!(static KNOWN: RefCell<Known> = RefCell::default());
    KNOWN.with_borrow_mut(|known| {
        if known.len() == MOST_KNOWN {
            known.clear();
        }
        let find = |(left, op, right): &_| BinaryTypeCoercer::new(left, op, right).get_result_type().ok();
        known.entry((left, op, right)).or_insert_with_key(find).clone()
    })
}

/// Sees `a + b` alike whether it is an operator or a checked kernel.
pub fn arithmetic(expr: &Expr) -> Option<(&Expr, Operator, &Expr)> {
    match (expr, Kernel::called_by(expr)) {
        (Expr::BinaryExpr(binary), _) if binary.op.is_numerical_operators() => {
            Some((&binary.left, binary.op, &binary.right))
        }
        (_, Some((Kernel::Add, [left, right]))) => Some((left, Operator::Plus, right)),
        (_, Some((Kernel::Subtract, [left, right]))) => Some((left, Operator::Minus, right)),
        (_, Some((Kernel::Multiply, [left, right]))) => Some((left, Operator::Multiply, right)),
        _ => None,
    }
}

/// The same expression with the kernels of `calendar` in it. They come last, since the rest of the planner, and
/// DataFusion, reason about the functions that they replace.
pub fn quicken(expr: Expr, schema: &dyn ExprSchema) -> Result<Expr> {
    let is_time = |expr: &Expr| expr.get_type(schema).is_ok_and(|of| of == TIMESTAMP);
    let is_period =
        |expr: &Expr| expr.as_literal().and_then(|name| Period::named(name.try_as_str()??)).is_some();
    expr.transform_up(|node| {
        Ok(match node {
            Expr::Cast(cast) if *cast.field.data_type() == DataType::Date32 && is_time(&cast.expr) => {
                Transformed::yes(Kernel::Date.of(vec![*cast.expr]))
            }
            Expr::ScalarFunction(call)
                if call.name() == "date_trunc" && is_period(&call.args[0]) && is_time(&call.args[1]) =>
            {
                Transformed::yes(Kernel::Truncate.of(call.args))
            }
            other => Transformed::no(other),
        })
    })
    .data()
}

impl ScalarUDFImpl for Kernel {
    fn name(&self) -> &str {
        match self {
            Self::Add => "checked_add",
            Self::Subtract => "checked_subtract",
            Self::Multiply => "checked_multiply",
            Self::Divide => "divide",
            Self::Double => "double_of",
            Self::Seconds => "seconds_of",
            Self::Quotient => "quotient",
            Self::Summand => "summand",
            Self::Mean => "mean_of",
            Self::Nearest => "nearest",
            Self::Labelled => "labelled",
            Self::Untyped => "untyped",
            Self::Round => "round_float",
            Self::Truncate => "truncate_time",
            Self::Date => "date_of",
            Self::Comparable => "comparable",
            Self::Ordered => "ordered",
            Self::Short => "short",
            Self::Stretch => "stretch",
            Self::Length => "length_of_interval",
            Self::InDays => "in_days",
            Self::TryDate => "try_date",
            Self::TryTimestamp => "try_timestamp",
            Self::ShiftLeft => "shift_left",
            Self::ShiftRight => "shift_right",
            Self::Single => "single_of",
            Self::TrySingle => "try_single_of",
            Self::Finite => "finite",
            Self::EndlessDate => "endless_date",
            Self::EndlessTimestamp => "endless_timestamp",
        }
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        // The slowest steps of planning are DataFusion's, and ask for the types of long sums again and again.
        ballpark_memory::carry_on()?;
        Ok(match (self, &types[0]) {
            (
                Self::Add
                | Self::Subtract
                | Self::Multiply
                | Self::ShiftLeft
                | Self::ShiftRight
                | Self::Finite
                | Self::Labelled
                | Self::Round
                | Self::Comparable
                | Self::Ordered
                | Self::Short
                | Self::Stretch,
                of,
            ) => of.clone(),
            (Self::Truncate | Self::TryTimestamp | Self::EndlessTimestamp, _) => TIMESTAMP,
            (Self::Single | Self::TrySingle, _) => DataType::Float32,
            (Self::Untyped, _) => DataType::Null,
            (Self::Length, _) => DataType::Int64,
            (Self::InDays, _) => DataType::Interval(IntervalUnit::MonthDayNano),
            (Self::Date | Self::TryDate | Self::EndlessDate, _) => DataType::Date32,
            (Self::Divide | Self::Quotient, _) => self.type_of_division(types),
            (Self::Mean | Self::Nearest | Self::Double | Self::Seconds, _) => DataType::Float64,
            (Self::Summand, DataType::Decimal128(_, scale)) => DataType::Decimal128(38, *scale),
            (Self::Summand, of) if of.is_floating() => DataType::Float64,
            (Self::Summand, of) if of.is_integer() || of.is_null() || *of == DataType::Boolean => EXACT_SUM,
            (Self::Summand, of) => return plan_err!("SUM and AVG take numbers, not {of}"),
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arrays =
            || call.args.iter().map(|arg| arg.to_array(call.number_rows)).collect::<Result<Vec<_>>>();
        let checked = match self {
            Self::Add => numeric::add,
            Self::Subtract => numeric::sub,
            Self::Multiply => numeric::mul,
            Self::Quotient => return Ok(quotient(&arrays()?, call.return_type())?.into()),
            Self::ShiftLeft | Self::ShiftRight => return Ok(shift(&arrays()?, *self)?.into()),
            Self::Single | Self::TrySingle => {
                return Ok(floats::singles(&arrays()?[0], *self == Self::TrySingle)?.into());
            }
            Self::Finite => return Ok(infinity::finite(arrays()?.swap_remove(0))?.into()),
            Self::EndlessDate => return Ok(infinity::dates(&arrays()?[0]).into()),
            Self::EndlessTimestamp => return Ok(infinity::timestamps(&arrays()?[0])?.into()),
            Self::Divide | Self::Untyped => return internal_err!("{} was not adapted", self.name()),
            Self::Double => return Ok(floats::doubles(&arrays()?[0]).into()),
            Self::Seconds => return Ok(calendar::seconds(&arrays()?[0])?.into()),
            Self::Labelled => return Ok(call.args[0].clone()),
            Self::Short => return text::short(call.args[0].clone()),
            Self::Stretch => return Ok(calendar::stretched(&arrays()?)?.into()),
            Self::Length => return Ok(ColumnarValue::Array(Arc::new(calendar::lengths(&arrays()?[0])?))),
            Self::InDays => return Ok(calendar::in_days(&arrays()?[0])?.into()),
            Self::TryDate | Self::TryTimestamp => {
                return Ok(calendar::read(&arrays()?[0], call.return_type())?.into());
            }
            Self::Round => return Ok(round(&arrays()?)?.into()),
            Self::Comparable => return Ok(floats::canonical(&arrays()?[0], 0.0).into()),
            Self::Ordered => return Ok(floats::canonical(&arrays()?[0], -0.0).into()),
            Self::Date => return Ok(calendar::dates(&arrays()?[0]).into()),
            Self::Truncate => {
                let ColumnarValue::Scalar(name) = &call.args[0] else {
                    return plan_err!("a period is a constant");
                };
                let Some(period) = name.try_as_str().flatten().and_then(Period::named) else {
                    return plan_err!("{name} is not a period");
                };
                return Ok(period.starts(&call.args[1].to_array(call.number_rows)?)?.into());
            }
            Self::Summand => return call.args[0].cast_to(call.return_type(), None),
            Self::Mean => return Ok(mean(&arrays()?)?.into()),
            Self::Nearest => {
                let values = cast(&arrays()?[0], &DataType::Float64)?;
                let nearest: Float64Array = values.as_primitive::<Float64Type>().unary(f64::round_ties_even);
                return Ok(ColumnarValue::Array(Arc::new(nearest)));
            }
        };
        let left = call.args[0].to_array(call.number_rows)?;
        let right: Box<dyn Datum> = match &call.args[1] {
            ColumnarValue::Array(array) => Box::new(array.clone()),
            ColumnarValue::Scalar(value) => Box::new(Scalar::new(value.to_array()?)),
        };
        Ok(checked(&left, right.as_ref())?.into())
    }
}

fn quotient(args: &[ArrayRef], of: &DataType) -> Result<ArrayRef> {
    let (left, right) = (cast(&args[0], of)?, cast(&args[1], of)?);
    let exactly_divisible = numeric::sub(&left, &numeric::rem(&left, &right)?)?;
    Ok(cast(&numeric::div(&exactly_divisible, &right)?, of)?)
}

fn shift(args: &[ArrayRef], kernel: Kernel) -> Result<ArrayRef> {
    let (values, counts) = (cast(&args[0], &DataType::Int64)?, cast(&args[1], &DataType::Int64)?);
    let bits = 8 * args[0].data_type().primitive_width().unwrap_or(8) as i64;
    let one = |value: i64, count: i64| match kernel {
        Kernel::ShiftRight => Ok(if (0..bits).contains(&count) { value >> count } else { 0 }),
        _ if value == 0 && count >= 0 => Ok(0),
        _ if value > 0 && (0..bits).contains(&count) && value >> (bits - 1 - count) == 0 => {
            Ok(value << count)
        }
        _ => Err(ArrowError::ArithmeticOverflow(format!("{value} << {count}"))),
    };
    let shifted: Int64Array =
        try_binary(values.as_primitive::<Int64Type>(), counts.as_primitive::<Int64Type>(), one)?;
    Ok(cast(&shifted, args[0].data_type())?)
}

fn round(args: &[ArrayRef]) -> Result<ArrayRef> {
    let (values, places) = (cast(&args[0], &DataType::Float64)?, cast(&args[1], &DataType::Int64)?);
    let rounded: Float64Array =
        binary(values.as_primitive::<Float64Type>(), places.as_primitive::<Int64Type>(), |value, places| {
            let unit = 10f64.powi(places.unsigned_abs().min(300) as i32);
            if places < 0 {
                return (value / unit).round() * unit;
            }
            let scaled = value * unit;
            // The product may itself have been rounded up to a half. A fused multiply finds what that added.
            let only_seems_half = scaled.fract().abs() == 0.5 && value.mul_add(unit, -scaled) * value < 0.0;
            let whole = if only_seems_half { scaled.trunc() } else { scaled.round() };
            if scaled.is_finite() { whole / unit } else { value }
        })?;
    Ok(cast(&rounded, args[0].data_type())?)
}

fn mean(args: &[ArrayRef]) -> Result<ArrayRef> {
    let counts = args[1].as_primitive::<Int64Type>();
    let means: Float64Array = match args[0].data_type() {
        DataType::Decimal128(_, scale) => {
            let unit = 10f64.powi((*scale).into());
            binary(args[0].as_primitive::<Decimal128Type>(), counts, |sum, n| sum as f64 / (n as f64 * unit))?
        }
        _ => binary(args[0].as_primitive::<Float64Type>(), counts, |sum, n| sum / n as f64)?,
    };
    Ok(Arc::new(means))
}
