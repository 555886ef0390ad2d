//! The few rewrites of an expression that the planners need.
//!
//! DataFusion's own simplifier has about a hundred, and some are wrong: it merges lists as if nothing were NULL, and
//! makes an AND of a CASE that guards a division. So it is shown only constants, and the functions that have no other
//! way to run. Each rewrite here keeps the value of every row, NULL included, and none asks whether a column has NULLs.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::ScalarUDFImpl;
use datafusion::logical_expr::expr::{InList, ScalarFunction};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_conjunction};
use datafusion::logical_expr::{
    Between, BinaryExpr, Case, Expr, Like, LogicalPlan, Operator, binary_expr, lit,
};
use datafusion::optimizer::OptimizerConfig;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use itertools::Itertools;

use super::bulk;
use crate::dialect::{InZone, Kernel, TIMESTAMP, mend_floats};

/// A range names its time twice, and that may hold another comparison of a year.
const MOST_TERMS_OF_A_TIME: usize = 16;
/// DataFusion asks a cast's operand twice whether it can be NULL, and cannot be interrupted in that. A call knows without asking.
const MOST_NESTED_CASTS: usize = 6;
/// About what all the copies of one operator or value take, while a query is planned.
const BYTES_A_NODE: usize = 1 << 10;

/// These stand for a CASE, a cast or a constant, and cannot be called.
const SHORTHANDS: [&str; 6] = ["coalesce", "nvl", "nvl2", "now", "current_date", "current_time"];

pub fn step(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let schema = match &plan {
        LogicalPlan::TableScan(scan) if !scan.filters.is_empty() => {
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
        }
        _ => merge_schema(&plan.inputs()),
    };
    let context = SimplifyContext::builder()
        .with_schema(schema.into())
        .with_config_options(config.options())
        .with_query_execution_start_time(config.query_execution_start_time())
        .build();
    let (simplifier, names) = (Simplifier(context), NamePreserver::new(&plan));
    let named = |expr: Expr| {
        let name = names.save(&expr);
        Ok(Transformed::yes(name.restore(simplifier.whole(expr)?)))
    };
    plan.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(named),
        _ => named(expr),
    })
    .data()
}

struct Simplifier(SimplifyContext);

impl Simplifier {
    fn whole(&self, expr: Expr) -> Result<Expr> {
        expr.transform_up(|node| self.node(node).map(Transformed::yes)).data()
    }

    /// Its operands are already simple.
    fn node(&self, expr: Expr) -> Result<Expr> {
        ballpark_memory::afford(BYTES_A_NODE)?;
        Ok(match expr {
            Expr::ScalarFunction(ScalarFunction { func, args }) if SHORTHANDS.contains(&func.name()) => {
                match func.simplify(args, &self.0)? {
                    ExprSimplifyResult::Simplified(meant) => self.whole(meant)?,
                    ExprSimplifyResult::Original(args) => func.call(args),
                }
            }
            _ if is_constant(&expr) => {
                ExprSimplifier::new(self.0.clone()).simplify(mend_floats(expr, &DFSchema::empty())?)?
            }
            Expr::Cast(mut cast) if nested_casts(&cast.expr) >= MOST_NESTED_CASTS => {
                *cast.expr = Kernel::Labelled.of(vec![std::mem::take(&mut cast.expr), lit("as it is")]);
                Expr::Cast(cast)
            }
            Expr::Not(inner) => negated(*inner),
            Expr::Between(Between { expr, negated: is_negated, low, high }) => {
                let low = self.node((*expr).clone().gt_eq(*low))?;
                let within = connected(low, Operator::And, self.node(expr.lt_eq(*high))?);
                if is_negated { negated(within) } else { within }
            }
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
                connected(*left, op, *right)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_comparison(op) => {
                let (mut left, op, mut right) = match op.swap() {
                    Some(swapped) if left.as_literal().is_some() => (*right, swapped, *left),
                    _ => (*left, op, *right),
                };
                // Some clients write `(a = b) = true`, which would hide the key of a join.
                if op == Operator::Eq && truth(&right) == Some(true) && matches!(left, Expr::BinaryExpr(_)) {
                    return Ok(left);
                }
                if matches!(&left, Expr::ScalarFunction(call) if call.name() == InZone::Instant.name()
                    && self.0.get_data_type(&call.args[0])? == TIMESTAMP)
                {
                    InZone::compare_locally(&mut left, &mut right);
                }
                self.uncast(&mut left, std::slice::from_mut(&mut right));
                self.as_range(&left, op, &right)?.unwrap_or_else(|| binary_expr(left, op, right))
            }
            Expr::InList(InList { mut expr, mut list, negated }) => {
                self.uncast(&mut expr, &mut list);
                match list.len() {
                    0 => lit(negated),
                    1 if negated => expr.not_eq(list.remove(0)),
                    1 => (*expr).eq(list.remove(0)),
                    _ => expr.in_list(list, negated),
                }
            }
            // Only a backslash can escape as the query runs, but another escape may well be unused.
            Expr::Like(like @ Like { escape_char: Some(escape), .. })
                if like
                    .pattern
                    .as_literal()
                    .and_then(|it| it.try_as_str()?)
                    .is_some_and(|it| !it.contains([escape, '\\'])) =>
            {
                Expr::Like(Like { escape_char: None, ..like })
            }
            Expr::Case(case) if case.expr.is_none() => self.without_dead_branches(case)?,
            other => other,
        })
    }

    /// Compares a value as it is stored, where its cast loses nothing and the constants can be cast back.
    fn uncast(&self, value: &mut Expr, constants: &mut [Expr]) {
        while let Expr::Cast(cast) = value
            && let Ok(from) = self.0.get_data_type(&cast.expr)
            && keeps_order(&from, cast.field.data_type())
            && let Some(narrow) = constants.iter().map(|it| narrowed(it, &from)).collect::<Option<Vec<_>>>()
        {
            constants.clone_from_slice(&narrow);
            *value = std::mem::take(&mut cast.expr);
        }
    }

    /// A comparison of a year as one of its times, which can rule out segments.
    fn as_range(&self, part: &Expr, op: Operator, year: &Expr) -> Result<Option<Expr>> {
        let range = match part {
            Expr::ScalarFunction(call)
                if call.name() == "date_part"
                    && !part.is_volatile()
                    && bulk::terms(part) <= MOST_TERMS_OF_A_TIME =>
            {
                call.func.preimage(&call.args, year, &self.0)?
            }
            _ => PreimageResult::None,
        };
        let PreimageResult::Range { expr: time, interval } = range else { return Ok(None) };
        let [began, ended] =
            [interval.lower(), interval.upper()].map(|it| time.clone().gt_eq(lit(it.clone())));
        Ok(Some(match op {
            Operator::GtEq => began,
            Operator::Gt => ended,
            Operator::Lt => negated(began),
            Operator::LtEq => negated(ended),
            Operator::Eq => began.and(negated(ended)),
            _ => negated(began).or(ended),
        }))
    }

    fn without_dead_branches(&self, mut case: Case) -> Result<Expr> {
        let first = case.when_then_expr[0].1.clone();
        if let Some(at) = case.when_then_expr.iter().position(|(when, _)| truth(when) == Some(true)) {
            case.else_expr = case.when_then_expr.drain(at..).next().map(|(_, then)| then);
        }
        case.when_then_expr.retain(|(when, _)| truth(when) != Some(false));
        Ok(match case.else_expr {
            _ if !case.when_then_expr.is_empty() => Expr::Case(case),
            Some(otherwise) => *otherwise,
            None => lit(ScalarValue::try_new_null(&self.0.get_data_type(&first)?)?),
        })
    }
}

/// The most that lie one within another, with no call between.
fn nested_casts(expr: &Expr) -> usize {
    let mut most = 0;
    if !matches!(expr, Expr::ScalarFunction(_)) {
        _ = expr.apply_children(|operand| {
            most = most.max(nested_casts(operand));
            Ok(TreeNodeRecursion::Continue)
        });
    }
    most + usize::from(matches!(expr, Expr::Cast(_)))
}

/// Whether it computes the same value for every row, from operands that are known.
fn is_constant(expr: &Expr) -> bool {
    let computes = !matches!(
        expr,
        Expr::Literal(..)
            | Expr::Alias(_)
            | Expr::Column(_)
            | Expr::OuterReferenceColumn(..)
            | Expr::AggregateFunction(_)
            | Expr::WindowFunction(_)
            | Expr::ScalarSubquery(_)
            | Expr::Exists(_)
            | Expr::InSubquery(_)
            | Expr::SetComparison(_)
    );
    let mut are_known = true;
    let _ = expr.apply_children(|mut operand| {
        while let Expr::Alias(alias) = operand {
            operand = &alias.expr;
        }
        are_known &= operand.as_literal().is_some();
        Ok(TreeNodeRecursion::Continue)
    });
    computes && are_known && !expr.is_volatile_node()
}

pub fn is_comparison(op: Operator) -> bool {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq)
}

fn truth(expr: &Expr) -> Option<bool> {
    if let Expr::Literal(ScalarValue::Boolean(value), _) = expr { *value } else { None }
}

/// Whether every value has an image of its own, in the same order.
fn keeps_order(from: &DataType, to: &DataType) -> bool {
    let digits = |of: &DataType| match *of {
        DataType::Int8 => Some((3, 0)),
        DataType::Int16 => Some((5, 0)),
        DataType::Int32 => Some((10, 0)),
        DataType::Int64 => Some((19, 0)),
        DataType::Decimal128(all, places) => Some((i16::from(all) - i16::from(places), places)),
        _ => None,
    };
    match (digits(from), digits(to)) {
        (Some(from), Some(to)) => from.0 <= to.0 && from.1 <= to.1,
        _ => match (from, to) {
            (DataType::Timestamp(from, None), DataType::Timestamp(to, None)) => from <= to,
            _ => from == to || from.is_string() && to.is_string(),
        },
    }
}

/// The same constant in another type, if that has it.
fn narrowed(constant: &Expr, to: &DataType) -> Option<Expr> {
    let value = constant.as_literal()?;
    let narrow = value.cast_to(to).ok()?;
    (narrow.cast_to(&value.data_type()).ok()? == *value).then(|| lit(narrow))
}

fn negated(expr: Expr) -> Expr {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => negated(*left).or(negated(*right)),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => negated(*left).and(negated(*right)),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if let Some(op) = op.negate() => {
            binary_expr(*left, op, *right)
        }
        Expr::Not(inner) => *inner,
        Expr::IsNull(value) => value.is_not_null(),
        Expr::IsNotNull(value) => value.is_null(),
        Expr::InList(among) => among.expr.in_list(among.list, !among.negated),
        Expr::Like(like) => Expr::Like(Like { negated: !like.negated, ..like }),
        other => Expr::Not(other.into()),
    }
}

/// `op` is AND or OR.
fn connected(left: Expr, op: Operator, right: Expr) -> Expr {
    let decides = op == Operator::Or;
    match (truth(&left), truth(&right)) {
        (Some(value), _) => return if value == decides { left } else { right },
        (_, Some(value)) => return if value == decides { right } else { left },
        _ if op == Operator::And => return as_equality(&left, &right).unwrap_or_else(|| left.and(right)),
        _ => {}
    }
    if let (Some((value, first)), Some((other, second))) = (as_list(&left), as_list(&right))
        && value == other
    {
        return value.clone().in_list([first, second].concat(), false);
    }
    // A key that every alternative has makes a join.
    let sides = [&left, &right].map(split_conjunction);
    let shared = sides[0].iter().filter(|it| is_key(it) && sides[1].contains(it)).copied().collect_vec();
    let Some(keys) = conjunction(shared.iter().copied().cloned()) else { return left.or(right) };
    match sides.map(|side| conjunction(side.into_iter().filter(|it| !shared.contains(it)).cloned())) {
        [Some(left), Some(right)] => keys.and(left.or(right)),
        _ => keys,
    }
}

/// A range of one value, which may be the key of a join.
fn as_equality(first: &Expr, second: &Expr) -> Option<Expr> {
    let (Expr::BinaryExpr(a), Expr::BinaryExpr(b)) = (first, second) else { return None };
    let is_range =
        matches!((a.op, b.op), (Operator::GtEq, Operator::LtEq) | (Operator::LtEq, Operator::GtEq));
    (is_range && a.left == b.left && a.right == b.right && !first.is_volatile())
        .then(|| (*a.left).clone().eq((*a.right).clone()))
}

/// A column, and the constants one of which it is said to equal.
fn as_list(expr: &Expr) -> Option<(&Expr, &[Expr])> {
    let (value, list) = match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            (left, std::slice::from_ref(&**right))
        }
        Expr::InList(InList { expr, list, negated: false }) => (expr, &list[..]),
        _ => return None,
    };
    let is_plain = |item: &Expr| item.as_literal().is_some_and(|it| !it.data_type().is_floating());
    (value.try_as_col().is_some() && list.iter().all(is_plain)).then_some((value, list))
}

fn is_key(condition: &Expr) -> bool {
    let varies = |side: &Expr| side.any_column_refs() || side.contains_outer();
    matches!(condition, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
        if varies(left) && varies(right) && !condition.is_volatile())
}
