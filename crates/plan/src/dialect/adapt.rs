//! Writes out DuckDB's coercions before DataFusion can apply its own. Every cast seen here is the user's.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::math::expr_fn::round;
use datafusion::functions::string::expr_fn::replace;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::type_coercion::other::get_coerce_type_for_case_expression;
use datafusion::logical_expr::utils::{disjunction, merge_schema};
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast, binary_expr, cast, lit, when,
};

use super::refusals::{self, text_of};
use super::text::with_short_lists;
use super::{Kernel, Lengthening, TIMESTAMP, digits, is_comparison};
use crate::EXACT_SUM;

/// DataFusion would compute these of a FLOAT to only seven digits.
const OF_DOUBLES: [&str; 22] = [
    "power", "log", "ln", "log2", "log10", "exp", "sqrt", "cbrt", "sin", "cos", "tan", "cot", "asin", "acos",
    "atan", "atan2", "sinh", "cosh", "tanh", "atanh", "degrees", "radians",
];

pub fn adapt(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| {
        let adapter = Adapter(merge_schema(&node.inputs()));
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            let adapted = expr.transform_up(|expr| adapter.adapt(expr).map(Transformed::yes))?;
            Ok(adapted.update_data(|expr| name.restore(expr)))
        })?
        .map_data(LogicalPlan::recompute_schema)
    })
    .data()
    .and_then(with_short_lists)
}

/// For the expressions of one step, whose columns these are.
struct Adapter(DFSchema);

impl Adapter {
    /// A mistake of typing is left for DataFusion, which reports it better.
    fn type_of(&self, expr: &Expr) -> DataType {
        expr.get_type(&self.0).unwrap_or(DataType::Null)
    }

    fn adapt(&self, mut expr: Expr) -> Result<Expr> {
        if let Some((Kernel::Labelled, [value, _])) = Kernel::called_by(&expr) {
            return Ok(value.clone());
        }
        if let Some((Kernel::Summand, [value])) = Kernel::called_by(&expr) {
            let is_flag = self.type_of(value) == DataType::Boolean;
            let value = if is_flag { cast(value.clone(), DataType::Int64) } else { value.clone() };
            return Ok(cast(value, expr.get_type(&self.0)?));
        }
        refusals::check(&expr, &self.0)?;
        self.compare_lengths(&mut expr);
        match &mut expr {
            Expr::BinaryExpr(BinaryExpr { op: Operator::StringConcat, .. }) => {
                return Ok(Kernel::Short.of(vec![expr]));
            }
            Expr::ScalarFunction(call) if let Some(bounded) = Lengthening::of(&call.func) => {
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
                    _ => None,
                };
                if let Some(checked) =
                    kernel.and_then(|kernel| self.checked(kernel, &binary.left, &binary.right))
                {
                    return Ok(checked);
                }
                if self.is_span(&binary.left) && self.is_span(&binary.right) {
                    self.count_days(&mut binary.left, &binary.right);
                    self.count_days(&mut binary.right, &binary.left);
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
            Expr::WindowFunction(call) if call.fun.name() == "quantile_cont" => {
                self.prepare_to_interpolate(&mut call.params.args[0])
            }
            Expr::Between(between) => {
                self.unify(vec![&mut between.expr, &mut between.low, &mut between.high])
            }
            Expr::InList(among) => {
                self.unify(among.list.iter_mut().chain([&mut *among.expr]).collect());
                let is_plain = |item: &Expr| {
                    !item.any_column_refs() && !item.as_literal().is_some_and(ScalarValue::is_null)
                };
                if !among.list.iter().all(is_plain) {
                    return Ok(spelled_out(among));
                }
            }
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
            }
            Expr::Cast(Cast { expr: value, field }) => self.prepare_for_cast(value, field.data_type()),
            Expr::TryCast(TryCast { expr: value, field }) => {
                if self.type_of(value).is_string()
                    && let Some(kernel) = Kernel::reading(field.data_type())
                {
                    return Ok(kernel.of(vec![std::mem::take(value)]));
                }
                self.prepare_for_cast(value, field.data_type());
                // DataFusion would take `TRY_CAST(x AS TINYINT) > 100` for `x > 100`.
                return Ok(Kernel::Labelled.of(vec![expr, lit("or NULL")]));
            }
            // DataFusion looks for the pattern anywhere in the text.
            Expr::SimilarTo(like) => {
                *like.pattern = binary_expr(
                    binary_expr(lit("^(?:"), Operator::StringConcat, std::mem::take(&mut like.pattern)),
                    Operator::StringConcat,
                    lit(")$"),
                )
            }
            Expr::ScalarFunction(call) => match (call.func.name(), call.args.as_mut_slice()) {
                ("greatest" | "least", spans) if spans.iter().any(|it| self.is_span(it)) => {
                    spans.iter_mut().for_each(|span| *span = Kernel::InDays.of(vec![std::mem::take(span)]))
                }
                ("coalesce" | "nullif" | "nvl" | "greatest" | "least", args) => {
                    self.unify(args.iter_mut().collect())
                }
                ("round", [value, _]) if self.type_of(value).is_floating() => {
                    return Ok(Kernel::Round.of(std::mem::take(&mut call.args)));
                }
                // The type of the result follows the places only while they are a literal that needs no cast.
                ("round", [_, Expr::Literal(places @ ScalarValue::Int64(_), _)]) => {
                    *places = places.cast_to(&DataType::Int32)?
                }
                ("regexp_like", [_, pattern, ..]) => keep_nulls(pattern),
                ("now", []) => convert(&mut expr, &TIMESTAMP),
                ("date_part", [_, span]) if matches!(self.type_of(span), DataType::Duration(_)) => {
                    *span = Kernel::InDays.of(vec![std::mem::take(span)]);
                    return Ok(self.widened(expr));
                }
                ("date_part" | "character_length" | "strpos", _) => return Ok(self.widened(expr)),
                (name, args) if OF_DOUBLES.contains(&name) => {
                    args.iter_mut().for_each(|arg| convert(arg, &DataType::Float64))
                }
                ("date_trunc", [_, time]) if self.type_of(time) == DataType::Date32 => {
                    convert(time, &TIMESTAMP)
                }
                _ => {}
            },
            _ => {}
        }
        Ok(expr)
    }

    fn prepare_for_cast(&self, value: &mut Expr, to: &DataType) {
        let from = self.type_of(value);
        // DataFusion takes `CAST(price AS INTEGER) = 3` for `price = 3`, which is right once it is rounded.
        if let (Some((_, places)), Some((_, kept))) = (digits(&from), digits(to))
            && kept < places
            && value.any_column_refs()
        {
            *value = round(vec![std::mem::take(value), lit(kept)]);
        }
        if to.is_integer() && from.is_floating() {
            *value = Kernel::Nearest.of(vec![std::mem::take(value)]);
        } else if to.is_integer() && from.is_decimal() {
            convert(value, &EXACT_SUM);
        } else if to.is_string() && matches!(from, DataType::Timestamp(..)) {
            *value = replace(cast(std::mem::take(value), to.clone()), lit("T"), lit(" "));
        }
    }

    /// Between two sums of integers there are fractions, as between any two integers.
    fn prepare_to_interpolate(&self, value: &mut Expr) {
        if self.type_of(value) == EXACT_SUM {
            convert(value, &DataType::Float64);
        }
    }

    fn is_span(&self, expr: &Expr) -> bool {
        matches!(self.type_of(expr), DataType::Interval(_) | DataType::Duration(_))
    }

    /// The time between two timestamps must have its days before an interval is added to it.
    fn count_days(&self, span: &mut Expr, other: &Expr) {
        if let (DataType::Duration(_), DataType::Interval(_)) = (self.type_of(span), self.type_of(other)) {
            *span = Kernel::InDays.of(vec![std::mem::take(span)]);
        }
    }

    /// Arrow compares intervals by their months, then their days, then the rest. So 100 hours are less than a day.
    fn compare_lengths(&self, expr: &mut Expr) {
        let operands: Vec<&mut Expr> = match expr {
            Expr::BinaryExpr(binary) if is_comparison(binary.op) => vec![&mut binary.left, &mut binary.right],
            Expr::Between(between) => vec![&mut between.expr, &mut between.low, &mut between.high],
            Expr::InList(among) => among.list.iter_mut().chain([&mut *among.expr]).collect(),
            _ => return,
        };
        if operands.iter().any(|operand| self.is_span(operand)) {
            operands
                .into_iter()
                .for_each(|operand| *operand = Kernel::Length.of(vec![std::mem::take(operand)]));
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

    /// Until DataFusion coerces a CASE it takes the first branch's type for the whole, and what is built on
    /// that type would drop the cents of `CASE WHEN free THEN 0 ELSE price END`.
    fn unify_branches(&self, mut branches: Vec<&mut Expr>) {
        self.unify(branches.iter_mut().map(|branch| &mut **branch).collect());
        let types: Vec<_> = branches.iter().map(|branch| self.type_of(branch)).collect();
        let Some(common) = get_coerce_type_for_case_expression(&types, None) else { return };
        for (branch, _) in branches.into_iter().zip(types).filter(|(_, of)| *of != common) {
            convert(branch, &common);
        }
    }

    /// Among operands that must share a type, decimals yield to floats and dates to timestamps.
    fn unify(&self, operands: Vec<&mut Expr>) {
        let types: Vec<_> = operands.iter().map(|operand| self.type_of(operand)).collect();
        let Some(common) =
            [DataType::Float64, DataType::Float32, TIMESTAMP].into_iter().find(|of| types.contains(of))
        else {
            return;
        };
        for (operand, of) in operands.into_iter().zip(types) {
            let yields = match common {
                DataType::Timestamp(..) => of == DataType::Date32,
                _ => of.is_numeric() && of != common,
            };
            if yields {
                convert(operand, &common);
            }
        }
    }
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

fn convert(expr: &mut Expr, to: &DataType) {
    *expr = cast(std::mem::take(expr), to.clone());
}
