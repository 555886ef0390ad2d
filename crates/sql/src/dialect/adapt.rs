//! Writes out DuckDB's coercions before DataFusion can apply its own. Every cast seen here is the user's.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ExprSchema, NullEquality, Result, ScalarValue, not_impl_err};
use datafusion::functions::core::{coalesce, nullif};
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::expr::{InList, WindowFunctionParams};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{disjunction, merge_schema};
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, RecursiveQuery, ScalarUDF, TryCast, Values,
    WindowFrame, WindowFrameBound, binary_expr, cast, lit, try_cast, when,
};
use itertools::Itertools;

use super::casts::{
    as_written, cast_turns, convert, ignore_offset, reading_turns, unify_set_join, unify_union, with_nulls,
};
use super::letters::TextFunction;
use super::nullif::NullIfDouble;
use super::refusals::{self, text_of, worked_out};
use super::spans::keep_parts_of_sums;
use super::text::with_short_lists;
use super::{Kernel, Lengthening, Spelling, TIMESTAMP, arithmetic, digits, infinity, quicken};
use crate::EXACT_SUM;

/// DataFusion would compute these of a FLOAT to only seven digits.
pub const OF_DOUBLES: [&str; 24] = [
    "power", "log", "ln", "log2", "log10", "exp", "sqrt", "cbrt", "sin", "cos", "tan", "cot", "asin", "acos",
    "atan", "atan2", "sinh", "cosh", "tanh", "asinh", "acosh", "atanh", "degrees", "radians",
];

/// Each item of a list that is written as comparisons adds a level to the expression.
pub const MOST_SPELLED_OUT: usize = 64;
/// Of a value that NULLIF writes out twice. It may hold another.
const MOST_PARTS_COPIED: usize = 1000;

pub fn adapt(plan: LogicalPlan) -> Result<LogicalPlan> {
    adapt_steps(keep_parts_of_sums(plan)?).data().and_then(infinity::guard).and_then(with_short_lists)
}

/// From the leaves up, since a type may change on the way.
fn adapt_steps(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::RecursiveQuery(RecursiveQuery {
        name, static_term, recursive_term, is_distinct, ..
    }) = plan
    else {
        return adapt_step(plan.map_children(adapt_steps)?.data);
    };
    refusals::check_recursive_step(&recursive_term)?;
    let first = adapt_steps(Arc::unwrap_or_clone(static_term))?.data;
    let turns =
        adapt_steps(reading_turns(&name, first.schema(), Arc::unwrap_or_clone(recursive_term))?)?.data;
    let turns = with_nulls(adapt_step(cast_turns(first.schema(), turns)?)?.data)?;
    let whole = RecursiveQuery::try_new(name, first.into(), turns.into(), is_distinct)?;
    Ok(Transformed::yes(LogicalPlan::RecursiveQuery(whole)))
}

fn adapt_step(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if let LogicalPlan::Union(union) = node {
        refusals::check_union(&union)?;
        return unify_union(union).map(Transformed::yes);
    }
    let adapter = Adapter::over(&node.inputs());
    let adapted = |expr: Expr| expr.transform_up(|expr| adapter.adapt(expr).map(Transformed::yes));
    let names = NamePreserver::new(&node);
    let node = node.map_subqueries(|subquery| adapt_steps(adapter.retype_references(subquery)?))?.data;
    if let LogicalPlan::Values(Values { values, .. }) = node {
        let row = |row: Vec<Expr>| row.into_iter().map(|cell| adapted(as_written(cell)).data()).collect();
        return adapter
            .unify_cells(values.into_iter().map(row).collect::<Result<_>>()?)
            .map(Transformed::yes);
    }
    let node = node.map_expressions(|expr| {
        let name = names.save(&expr);
        Ok(adapted(expr)?.update_data(|expr| name.restore(expr)))
    })?;
    let mut node = node.data.recompute_schema()?;
    refusals::check_step(&node, &adapter)?;
    if let LogicalPlan::Join(join) = &mut node {
        join.on.iter_mut().try_for_each(|(left, right)| adapter.coerce(vec![left, right]))?;
    }
    if let Some(grouped) = adapter.grouped_by_lengths(&node)? {
        return Ok(Transformed::yes(grouped));
    }
    adapter.compare_lengths_in(&mut node)?;
    if let LogicalPlan::Join(join) = &mut node {
        join.on.iter_mut().for_each(|(left, right)| adapter.unify(vec![left, right]));
    }
    match node {
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => unify_set_join(join),
        other => Ok(other),
    }
    .map(Transformed::yes)
}

/// For the expressions of one step, whose columns these are.
pub(super) struct Adapter(DFSchema);

impl Adapter {
    pub fn over(inputs: &[&LogicalPlan]) -> Self {
        Self(merge_schema(inputs))
    }

    /// A mistake of typing is left for DataFusion, which reports it better.
    pub fn type_of(&self, expr: &Expr) -> DataType {
        super::type_of(expr, &self.0)
    }

    /// A subquery has its own note of the type of each outer column that it names.
    fn retype_references(&self, subquery: LogicalPlan) -> Result<LogicalPlan> {
        let retype = |part| match part {
            Expr::OuterReferenceColumn(_, column) if let Ok(field) = self.0.field_from_column(&column) => {
                Ok(Transformed::yes(Expr::OuterReferenceColumn(field.clone(), column)))
            }
            other => Ok(Transformed::no(other)),
        };
        subquery.transform_up(|step| step.map_expressions(|expr| expr.transform_up(retype))).data()
    }

    fn adapt(&self, mut expr: Expr) -> Result<Expr> {
        ballpark_memory::carry_on()?;
        if let Some((Kernel::Labelled, [value, _]) | (Kernel::Untyped, [value])) = Kernel::called_by(&expr) {
            return Ok(value.clone());
        }
        if let Some(value) = self.needlessly_guarded(&expr) {
            return Ok(value.clone());
        }
        if let Some((Kernel::Summand, [value])) = Kernel::called_by(&expr) {
            let is_flag = self.type_of(value) == DataType::Boolean;
            let value = if is_flag { cast(value.clone(), DataType::Int64) } else { value.clone() };
            return Ok(cast(value, expr.get_type(&self.0)?));
        }
        // A window loses its FILTER on the way to a worker. Every aggregate skips a NULL just as well.
        if let Expr::WindowFunction(call) = &mut expr
            && let (Some(filter), Some(value)) = (call.params.filter.take(), call.params.args.first_mut())
        {
            *value = when(*filter, std::mem::take(value)).end()?;
        }
        match &mut expr {
            Expr::ScalarFunction(call) if call.name() == "coalesce" => call.func = coalesce(),
            Expr::ScalarFunction(call)
                if let ("cast_to_type" | "try_cast_to_type", [value, like]) =
                    (call.name(), &call.args[..]) =>
            {
                let convert = if call.name() == "cast_to_type" { cast } else { try_cast };
                return self.adapt(convert(value.clone(), self.type_of(like)));
            }
            // No row can leave the frame of DataFusion's.
            Expr::WindowFunction(call)
                if ["bool_or", "bool_and"].contains(&call.fun.name())
                    && call.params.args.iter().all(|it| self.type_of(it) == DataType::Boolean) =>
            {
                call.fun = if call.fun.name() == "bool_or" { max_udaf() } else { min_udaf() }.into();
                call.params.distinct = false;
            }
            // DataFusion drops a key that is repeated from its rows, but not from their type.
            Expr::AggregateFunction(call) => {
                let keys = &mut call.params.order_by;
                *keys = keys.drain(..).unique_by(|by| by.expr.clone()).collect();
                // It changes nothing, but would cost a zero its sign.
                call.params.distinct &= !["min", "max"].contains(&call.func.name());
            }
            _ => {}
        }
        self.coerce_operands(&mut expr)?;
        refusals::check(&expr, self)?;
        if let Some((kernel @ (Kernel::Divide | Kernel::Quotient), [left, right])) = Kernel::called_by(&expr)
        {
            let of = kernel.type_of_division(&[self.type_of(left), self.type_of(right)]);
            if of.is_floating() {
                return Ok(cast(left.clone(), of.clone()) / cast(right.clone(), of));
            }
        }
        self.compare_lengths(&mut expr)?;
        self.respell_patterns(&mut expr);
        self.resolve_zone_names(&mut expr)?;
        match &mut expr {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right }) => {
                if !(self.type_of(left).is_binary() && self.type_of(right).is_binary()) {
                    self.write(left);
                    self.write(right);
                }
                return Ok(Kernel::Short.of(vec![expr]));
            }
            Expr::ScalarFunction(call) if let Some(bounded) = Lengthening::of(&call.func) => {
                if ["concat", "concat_ws"].contains(&call.func.name()) {
                    call.args.iter_mut().for_each(|part| self.write(part))
                }
                call.func = bounded.into()
            }
            Expr::BinaryExpr(BinaryExpr {
                op: Operator::RegexMatch | Operator::RegexIMatch, right, ..
            }) => keep_nulls(right),
            Expr::BinaryExpr(binary) if !binary.op.is_logic_operator() => {
                let kernel = match binary.op {
                    Operator::Plus => Some(Kernel::Add),
                    Operator::Minus => Some(Kernel::Subtract),
                    Operator::Multiply => Some(Kernel::Multiply),
                    Operator::BitwiseShiftLeft => Some(Kernel::ShiftLeft),
                    Operator::BitwiseShiftRight => Some(Kernel::ShiftRight),
                    _ => None,
                };
                if let Some(checked) =
                    kernel.and_then(|kernel| self.checked(kernel, &binary.left, &binary.right))
                {
                    return Ok(checked);
                }
                if matches!(binary.op, Operator::Plus | Operator::Minus) {
                    self.move_date(&mut binary.left, &mut binary.right);
                    self.move_date(&mut binary.right, &mut binary.left);
                }
                self.unify(vec![&mut binary.left, &mut binary.right]);
            }
            Expr::Negative(value) if !matches!(**value, Expr::Literal(..)) => {
                return Ok(self.checked(Kernel::Subtract, &lit(0i64), value).unwrap_or(expr));
            }
            Expr::AggregateFunction(call) if call.func.name() == "quantile_cont" => {
                // Its last digit is rounded in one way for decimals of up to 18 digits, and in another beyond.
                let value = &mut call.params.args[0];
                self.prepare_to_interpolate(value);
                if let (DataType::Decimal128(19.., scale), Some((digits @ ..=18, _))) =
                    (self.type_of(value), self.digits(value))
                {
                    convert(value, &DataType::Decimal128(digits as u8, scale));
                }
            }
            Expr::AggregateFunction(call) if call.func.name() == "string_agg" && !call.params.distinct => {
                call.params.args.iter_mut().for_each(|part| self.write(part))
            }
            Expr::WindowFunction(call) => {
                if call.fun.name() == "quantile_cont" {
                    self.prepare_to_interpolate(&mut call.params.args[0]);
                }
                self.count_days(&mut call.params)
            }
            Expr::Between(between) => {
                self.unify(vec![&mut between.expr, &mut between.low, &mut between.high])
            }
            Expr::InList(among) => {
                self.unify(among.list.iter_mut().chain([&mut *among.expr]).collect());
                let is_plain = |item: &Expr| {
                    !item.any_column_refs() && !item.as_literal().is_some_and(ScalarValue::is_null)
                };
                if among.list.len() <= MOST_SPELLED_OUT && !among.list.iter().all(is_plain) {
                    return Ok(spelled_out(among));
                }
            }
            Expr::InSubquery(among) => self.unify_with_rows(&mut among.expr, &mut among.subquery.subquery)?,
            Expr::SetComparison(it) => self.unify_with_rows(&mut it.expr, &mut it.subquery.subquery)?,
            Expr::BinaryExpr(BinaryExpr { left, right, .. }) => {
                if let (Expr::InList(first), Expr::InList(second)) = (&**left, &**right)
                    && first.expr == second.expr
                {
                    **right = when(second.expr.clone().is_not_null(), (**right).clone()).end()?;
                }
            }
            Expr::Case(case) => {
                let (tests, values): (Vec<_>, Vec<_>) =
                    case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
                self.unify(tests.into_iter().chain(case.expr.as_deref_mut()).collect());
                self.unify_branches(values.into_iter().chain(case.else_expr.as_deref_mut()).collect());
                // DataFusion tries a test once, to learn whether its branch can give a NULL.
                if case.when_then_expr.iter().any(|(test, _)| test.is_volatile()) {
                    return Ok(Kernel::Labelled.of(vec![expr, lit("or NULL")]));
                }
            }
            Expr::Cast(Cast { expr: value, field }) => self.prepare_for_cast(value, field.data_type()),
            Expr::TryCast(TryCast { expr: value, field }) => {
                if self.type_of(value).is_string()
                    && let Some(kernel) = Kernel::reading(field.data_type())
                {
                    ignore_offset(value);
                    return Ok(kernel.of(vec![std::mem::take(value)]));
                }
                self.prepare_to_try(value, field.data_type());
                if *field.data_type() == EXACT_SUM && self.type_of(value).is_string() {
                    **value = Spelling::ForHugeint.of(std::mem::take(value));
                }
                // DataFusion would take `TRY_CAST(x AS TINYINT) > 100` for `x > 100`.
                return Ok(Kernel::Labelled.of(vec![expr, lit("or NULL")]));
            }
            Expr::Like(like) => self.ignore_case(like),
            // DataFusion looks for the pattern anywhere in the text.
            Expr::SimilarTo(like) => {
                *like.pattern = binary_expr(
                    binary_expr(lit("^(?:"), Operator::StringConcat, std::mem::take(&mut like.pattern)),
                    Operator::StringConcat,
                    lit(")$"),
                )
            }
            Expr::ScalarFunction(call) => match (call.func.name(), call.args.as_mut_slice()) {
                ("nullif", [value, other]) if self.would_change(value, other) => {
                    let of = self.type_of(value);
                    // A divisor's guard stays as it is, for the planner to see.
                    if of.is_numeric() && is_zero(other) {
                        *other = lit(ScalarValue::new_zero(&of)?)
                    } else {
                        return self.unless_equal(std::mem::take(value), std::mem::take(other));
                    }
                }
                ("nullif" | "coalesce" | "greatest" | "least", args) => self.unify(args.iter_mut().collect()),
                ("round", [value, _]) if self.type_of(value).is_floating() => {
                    return Ok(Kernel::Round.of(std::mem::take(&mut call.args)));
                }
                // The type of the result follows the places only while they are a literal that needs no cast.
                ("round", [_, places]) if let Some(kept) = constant(places) => {
                    *places = lit(ScalarValue::from(kept).cast_to(&DataType::Int32)?)
                }
                // DataFusion would go by way of a double.
                ("trunc", [value, places @ ..]) if self.type_of(value).is_integer() => {
                    let of = self.type_of(value);
                    convert(value, &DataType::Decimal128(20, 0));
                    places.iter_mut().for_each(|places| convert(places, &DataType::Int64));
                    convert(&mut expr, &of)
                }
                ("text_for_instant" | "text_for_column", [time]) if !self.type_of(time).is_string() => {
                    return Ok(time.clone());
                }
                // The cast around it reads a word such as `infinity`.
                ("text_for_instant", [word])
                    if text_of(word).is_some_and(|it| !it.contains(|it: char| it.is_ascii_digit())) =>
                {
                    return Ok(word.clone());
                }
                // DataFusion plans SUBSTR as syntax, and so does not look it up by its name.
                ("substr", _) => call.func = TextFunction::Substr.udf().into(),
                ("to_hex", [number]) if self.type_of(number).is_integer() => {
                    if self.type_of(number).is_signed_integer() {
                        convert(number, &DataType::Int64);
                    }
                    return Ok(TextFunction::Upper.udf().call(vec![expr]));
                }
                ("regexp_like", [_, pattern, ..]) => keep_nulls(pattern),
                ("now", []) => convert(&mut expr, &TIMESTAMP),
                // DataFusion keeps the places, as zeros. With 38 digits it would pass for a HUGEINT.
                ("ceil" | "floor" | "trunc", [value])
                    if let DataType::Decimal128(digits, places @ 1..) = self.type_of(value) =>
                {
                    // The result may need a digit more.
                    convert(value, &DataType::Decimal128((digits + 1).min(38), places));
                    convert(&mut expr, &DataType::Decimal128(digits.min(37), 0))
                }
                ("trunc", [value, kept])
                    if let DataType::Decimal128(digits, places) = self.type_of(value)
                        && let Some(kept) = constant(kept).map(|it| it.max(0))
                        && kept < places.into() =>
                {
                    let to = DataType::Decimal128(digits.min(37), kept as i8);
                    convert(&mut expr, &to)
                }
                ("to_timestamp", [seconds]) if self.type_of(seconds).is_floating() => {
                    let microseconds = cast(std::mem::take(seconds), DataType::Float64) * lit(1e6);
                    return Ok(cast(
                        cast(Kernel::Nearest.of(vec![microseconds]), DataType::Int64),
                        TIMESTAMP,
                    ));
                }
                ("to_timestamp", [seconds]) if self.type_of(seconds).is_signed_integer() => {
                    let seconds = cast(std::mem::take(seconds), DataType::Int64);
                    return Ok(cast(Kernel::Multiply.of(vec![seconds, lit(1_000_000i64)]), TIMESTAMP));
                }
                ("date_part", [part, span])
                    if self.is_interval(span)
                        && text_of(part).is_some_and(|it| it.eq_ignore_ascii_case("epoch")) =>
                {
                    return Ok(Kernel::Seconds.of(vec![std::mem::take(span)]));
                }
                ("date_part", [_, span]) if matches!(self.type_of(span), DataType::Duration(_)) => {
                    Kernel::InDays.apply(span);
                    return Ok(self.widened(expr));
                }
                ("date_part" | "character_length" | "strpos", _) => return Ok(self.widened(expr)),
                (name, args) if OF_DOUBLES.contains(&name) => {
                    args.iter_mut().for_each(|arg| convert(arg, &DataType::Float64))
                }
                ("date_trunc", [_, time]) => {
                    if self.type_of(time) == DataType::Date32 || self.type_of(time).is_string() {
                        self.prepare_to_yield(time, &TIMESTAMP);
                        convert(time, &TIMESTAMP);
                    }
                    // DataFusion would work a constant out at once, by way of nanoseconds.
                    if !time.any_column_refs() && !time.contains_outer() {
                        return quicken(expr, &self.0);
                    }
                }
                _ => {}
            },
            _ => {}
        }
        Ok(expr)
    }

    /// Whether the type in which they are compared has more places than the value's, or fewer digits.
    fn would_change(&self, value: &Expr, other: &Expr) -> bool {
        match (self.type_of(value), self.type_of(other)) {
            (DataType::Date32, DataType::Timestamp(..)) | (DataType::Float32, DataType::Float64) => true,
            (ours, theirs) => digits(&ours).is_some_and(|(_, places)| {
                digits(&theirs).map_or(theirs.is_floating(), |(_, more)| more > places)
            }),
        }
    }

    /// NULLIF, which gives its first argument as it is.
    fn unless_equal(&self, value: Expr, other: Expr) -> Result<Expr> {
        let mut parts = 0;
        value.apply(|_| {
            parts += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
        let of = self.type_of(&value);
        if parts > MOST_PARTS_COPIED || value.is_volatile() {
            let Some(both) = holding_both(&of, &self.type_of(&other)) else {
                if self.type_of(&other) == DataType::Float64 {
                    return Ok(ScalarUDF::from(NullIfDouble).call(vec![value, other]));
                }
                return not_impl_err!("the two arguments of this NULLIF differ in type; cast one of them");
            };
            let args = [value, other].map(|it| self.adapt(cast(it, both.clone())));
            return self.adapt(cast(nullif().call(args.into_iter().try_collect()?), of));
        }
        let null = lit(ScalarValue::try_from(of)?);
        when(self.adapt(value.clone().eq(other))?, null).otherwise(value)
    }

    /// DataFusion would add days, or a time of day, as nanoseconds, of which it has only 292 years.
    fn move_date(&self, date: &mut Expr, by: &mut Expr) {
        let is_near = matches!(by, Expr::Literal(ScalarValue::Int64(Some(-100_000..=100_000)), _));
        if is_near || self.type_of(date) != DataType::Date32 {
            return;
        }
        match self.type_of(by) {
            days if days.is_integer() => {
                *by =
                    Kernel::Stretch.of(vec![lit(ScalarValue::new_interval_mdn(0, 1, 0)), std::mem::take(by)])
            }
            DataType::Time64(_) => {
                convert(date, &TIMESTAMP);
                let micros = TimeUnit::Microsecond;
                let types = [DataType::Time64(micros), DataType::Int64, DataType::Duration(micros)];
                *by = types.into_iter().fold(std::mem::take(by), cast);
            }
            _ => {}
        }
    }

    /// With 38 digits it would pass for a HUGEINT.
    fn prepare_to_interpolate(&self, value: &mut Expr) {
        if self.type_of(value) == EXACT_SUM {
            convert(value, &DataType::Decimal128(37, 0));
        }
    }

    /// In a RANGE over dates, DataFusion would take a bare number for months.
    fn count_days(&self, window: &mut WindowFunctionParams) {
        let WindowFrame { start_bound, end_bound, .. } = &mut window.window_frame;
        for bound in [start_bound, end_bound] {
            if let WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) = bound
                && let ScalarValue::Utf8(Some(offset)) = offset
                && offset.parse::<u32>().is_ok()
                && window.order_by.iter().any(|by| self.type_of(&by.expr) == DataType::Date32)
            {
                *offset += " days";
            }
        }
    }

    fn widened(&self, expr: Expr) -> Expr {
        if self.type_of(&expr) == DataType::Int32 { cast(expr, DataType::Int64) } else { expr }
    }

    /// The precision and scale that DuckDB gives a number. It keeps a product to 18 digits if its factors are.
    fn digits(&self, expr: &Expr) -> Option<(i32, i32)> {
        match (expr, self.type_of(expr)) {
            (Expr::Negative(value), _) => self.digits(value),
            (Expr::BinaryExpr(binary), DataType::Decimal128(_, scale)) => {
                let (a, b, scale) =
                    (self.digits(&binary.left)?, self.digits(&binary.right)?, i32::from(scale));
                Some(match binary.op {
                    Operator::Multiply if a.0.max(b.0) <= 18 && scale < 18 => ((a.0 + b.0).min(18), scale),
                    Operator::Multiply => (a.0 + b.0, scale),
                    _ => ((a.0 - a.1).max(b.0 - b.1) + scale + 1, scale),
                })
            }
            (Expr::Literal(ScalarValue::Int64(Some(value)), _), _) if i32::try_from(*value).is_ok() => {
                Some((10, 0))
            }
            (_, of) => digits(&of),
        }
    }

    /// Integer arithmetic in the wider operand's type. A literal takes the other operand's, if it fits.
    fn checked(&self, kernel: Kernel, left: &Expr, right: &Expr) -> Option<Expr> {
        let types = [self.type_of(left), self.type_of(right)];
        if !types.iter().all(DataType::is_signed_integer) {
            return None;
        }
        let fits = |value: &ScalarValue, of: &DataType| value.cast_to(of).is_ok();
        let common = match (left, right) {
            (Expr::Literal(value, _), _) if fits(value, &types[1]) => &types[1],
            (_, Expr::Literal(value, _)) if fits(value, &types[0]) => &types[0],
            _ => types.iter().max_by_key(|of| of.primitive_width())?,
        };
        let operand = |expr: &Expr| expr.clone().cast_to(common, &self.0).ok();
        Some(kernel.of(vec![operand(left)?, operand(right)?]))
    }
}

/// A whole number that is written out, perhaps with a cast or as a sum.
pub(super) fn constant(expr: &Expr) -> Option<i64> {
    match (expr, Kernel::called_by(expr), arithmetic(expr)) {
        (Expr::Cast(cast), ..) if cast.field.data_type().is_integer() => constant(&cast.expr),
        (_, Some((Kernel::Labelled, [value, _])), _) => constant(value),
        (Expr::Negative(value), ..) => constant(value)?.checked_neg(),
        (.., Some((a, Operator::Plus, b))) => constant(a)?.checked_add(constant(b)?),
        (.., Some((a, Operator::Minus, b))) => constant(a)?.checked_sub(constant(b)?),
        (Expr::Literal(value, _), ..) if value.data_type().is_integer() => {
            value.cast_to(&DataType::Int64).ok()?.try_into().ok()
        }
        _ => None,
    }
}

/// The type in which a value is compared with one of a finer type, if a cast back from it gives the value as it was.
fn holding_both(value: &DataType, finer: &DataType) -> Option<DataType> {
    match (value, finer) {
        (DataType::Int8 | DataType::Int16 | DataType::Int32 | DataType::Float32, DataType::Float64)
        | (DataType::Date32, DataType::Timestamp(..)) => Some(finer.clone()),
        _ => {
            let ((ours, our_places), (theirs, places)) = (digits(value)?, digits(finer)?);
            let digits = (ours - our_places).max(theirs - places) + places;
            (digits <= 38).then_some(DataType::Decimal128(digits as u8, places as i8))
        }
    }
}

fn is_zero(expr: &Expr) -> bool {
    let constant = (!expr.any_column_refs()).then(|| worked_out(expr)).flatten();
    constant.and_then(|it| it.cast_to(&DataType::Float64).ok()) == Some(0.0.into())
}

/// DataFusion merges two lists about one value as if they were sets of known values, and the value were never
/// NULL. So a list that holds a NULL or a column is written as comparisons, and a neighbour is put out of reach.
fn spelled_out(among: &InList) -> Expr {
    let any = disjunction(among.list.iter().map(|item| (*among.expr).clone().eq(item.clone())));
    let any = any.unwrap_or(lit(false));
    if among.negated { !any } else { any }
}

/// DataFusion takes a match with `.*` for IS NOT NULL, which is never NULL.
fn keep_nulls(pattern: &mut Expr) {
    if text_of(pattern) == Some(".*") {
        *pattern = lit(".*?");
    }
}
