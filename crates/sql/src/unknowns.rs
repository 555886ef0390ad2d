//! The NULLs that subqueries make, and that DataFusion forgets: mainly `x IN (SELECT ..)`, where it matters whether
//! it is false or NULL.
//!
//! DataFusion knows of the NULL only where an uncorrelated `NOT IN` is a whole condition of a WHERE. Anywhere else
//! it asks just whether there is a partner, so `a OR x NOT IN (..)` would keep the rows for which SQL
//! cannot tell.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, ExprSchema, Result, ScalarValue};
use datafusion::functions::core::expr_fn::nullif;
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, Projection, Subquery,
    binary_expr, lit, when,
};
use itertools::Itertools;

use super::correlated::AMONG;
use super::library::LIBRARY;
use super::once::keep_draw;
use crate::constants;
use crate::dialect::Kernel;

pub fn spell_out(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| {
        let is_condition = matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_));
        let names = NamePreserver::new(&node);
        let given = node.inputs().into_iter().map(|rows| rows.schema().clone()).collect_vec();
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            let expr = expr.transform_up(|part| without_namesake(part, &given)).data()?;
            let spelled = if is_condition { condition(expr, true, &given) } else { value(expr, &given) }?;
            Ok(Transformed::yes(name.restore(spelled)))
        })
    })
    .data()
}

/// DataFusion minds the NULLs of a `NOT IN` only if one of its columns can be NULL, though what is sought may be computed
/// from those, as by NULLIF. There the subquery's column is declared to have NULLs.
pub fn keep_for_join(step: LogicalPlan) -> Result<LogicalPlan> {
    const NULLABLE: &str = "#nullable";
    let LogicalPlan::Filter(filter) = &step else { return Ok(step) };
    let given = filter.input.schema().clone();
    let is_nullable = |column: &Column| given.field_from_column(column).is_ok_and(|it| it.is_nullable());
    let declare = |mut part: Expr| {
        let among = match &mut part {
            Expr::InSubquery(among) if among.negated => Some(among),
            Expr::Not(inner) => match &mut **inner {
                Expr::InSubquery(among) => Some(among),
                _ => None,
            },
            _ => None,
        };
        if let Some(InSubquery { expr: sought, subquery: Subquery { subquery: rows, .. }, .. }) = among
            && sought.try_as_col().is_none()
            && !sought.column_refs().into_iter().any(is_nullable)
            && let [column] = &rows.schema().columns()[..]
            && column.name != NULLABLE
        {
            let nullable = Kernel::Labelled.of(vec![Expr::Column(column.clone()), lit("or NULL")]);
            let nullable = Projection::try_new(vec![nullable.alias(NULLABLE)], rows.clone())?;
            *rows = LogicalPlan::Projection(nullable).into();
        }
        Ok(Transformed::yes(part))
    };
    step.map_expressions(|condition| condition.transform_up(declare)).data()
}

/// A subquery that becomes a join, with another name for its column if one of the `given` that is of no table has the same.
/// DataFusion would take either for the other.
fn without_namesake(mut part: Expr, given: &[DFSchemaRef]) -> Result<Transformed<Expr>> {
    let rows = match &mut part {
        Expr::InSubquery(it) => &mut it.subquery.subquery,
        Expr::SetComparison(it) => &mut it.subquery.subquery,
        Expr::ScalarSubquery(it) if !it.outer_ref_columns.is_empty() => &mut it.subquery,
        _ => return Ok(Transformed::no(part)),
    };
    if let [column] = &rows.schema().columns()[..]
        && given
            .iter()
            .flat_map(|it| it.iter())
            .any(|(table, it)| table.is_none() && *it.name() == column.name)
    {
        let renamed = Expr::Column(column.clone()).alias("#inner");
        *rows = LogicalPlan::Projection(Projection::try_new(vec![renamed], rows.clone())?).into();
    }
    Ok(Transformed::yes(part))
}

/// An expression whose NULL is as good as false. It `is_required` unless it lies under an OR.
fn condition(expr: Expr, is_required: bool, given: &[DFSchemaRef]) -> Result<Expr> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            let is_required = is_required && op == Operator::And;
            Ok(binary_expr(condition(*left, is_required, given)?, op, condition(*right, is_required, given)?))
        }
        Expr::InSubquery(InSubquery { negated: false, .. }) if is_required => Ok(expr),
        Expr::InSubquery(InSubquery { expr, subquery, negated: false }) => marked(expr, subquery),
        Expr::Not(ref inner) if is_required && is_plain_in(inner) => Ok(expr),
        _ if is_required && is_plain_in(&expr) => Ok(expr),
        other => value(other, given),
    }
}

/// An IN whose rows are marked, and not filtered. DataFusion would select a column of the subquery twice if anything with its
/// name is written with no table, as the column itself is once the subquery is marked to be run once, or is DISTINCT.
fn marked(sought: Box<Expr>, mut rows: Subquery) -> Result<Expr> {
    if let [column] = &rows.subquery.schema().columns()[..]
        && let Some(head) = rows.subquery.head_output_expr()?
    {
        // The keys of a correlated one are selected too.
        let may_be_selected = |it: &Column| it.name == column.name || !rows.outer_ref_columns.is_empty();
        let mut names = [&head, &sought].into_iter().flat_map(Expr::column_refs).chain([column]);
        if names.any(|it| it.relation.is_none() && may_be_selected(it)) {
            // Not an alias of the whole subquery, which would hide those keys.
            let renamed = Expr::Column(column.clone()).alias_qualified(Some(AMONG), "#sought");
            let named = LogicalPlanBuilder::from(rows.subquery).project([renamed])?;
            rows.subquery =
                named.project([Expr::Column(Column::new(Some(AMONG), "#sought"))])?.build()?.into();
        }
    }
    Ok(Expr::InSubquery(InSubquery::new(sought, rows, false)))
}

/// Whether it seeks a column among rows that are the same for all.
fn is_plain_in(expr: &Expr) -> bool {
    let Expr::InSubquery(among) = expr else { return false };
    // With these in it, what is sought might be simplified to a constant.
    let may_vanish = |part: &Expr| {
        Ok(match part {
            Expr::ScalarFunction(call) => {
                call.name() == "coalesce" && !call.args.iter().take(1).any(Expr::any_column_refs)
            }
            Expr::BinaryExpr(binary) => binary.op.is_logic_operator(),
            Expr::Case(_) | Expr::Between(_) | Expr::InList(_) => true,
            other => matches!(other, Expr::Literal(ScalarValue::Null, _)),
        })
    };
    among.subquery.outer_ref_columns.is_empty()
        && among.expr.any_column_refs()
        && matches!(among.expr.exists(may_vanish), Ok(false))
}

/// The few rows of a subquery that decide `x > ALL (..)` and its like, which would otherwise try every pair: the extreme
/// value, and a NULL if there is one. All its rows, unless they are the same for every `x` and keep their order beside it.
fn deciding_rows(compared: &SetComparison, given: &[DFSchemaRef]) -> Result<Arc<LogicalPlan>> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let rows = &compared.subquery.subquery;
    let extremes: &[&str] = match (compared.op, compared.quantifier) {
        (Gt | GtEq, SetQuantifier::All) | (Lt | LtEq, SetQuantifier::Any) => &["max"],
        (Lt | LtEq, SetQuantifier::All) | (Gt | GtEq, SetQuantifier::Any) => &["min"],
        (Eq, SetQuantifier::All) | (NotEq, SetQuantifier::Any) => &["min", "max"],
        _ => &[],
    };
    let mut schema = DFSchema::empty();
    given.iter().for_each(|it| schema.merge(it));
    let ([column], Ok(ours)) = (&rows.schema().columns()[..], compared.expr.get_type(&schema)) else {
        return Ok(rows.clone());
    };
    let is_time = |of: &DataType| matches!(of, DataType::Date32 | DataType::Timestamp(..));
    let kinds = [DataType::is_numeric, DataType::is_string, is_time];
    let are_alike = kinds.iter().any(|is| is(&ours) && is(rows.schema().field(0).data_type()));
    if !are_alike || !rows.all_out_ref_exprs().is_empty() {
        return Ok(rows.clone());
    }
    let extreme = |name: &&str| {
        let value = Expr::Column(Column::new_unqualified("#value"));
        let call = LIBRARY.aggregates[*name].call(vec![value.clone()]).alias("#extreme");
        LogicalPlanBuilder::from(rows.clone())
            .project([Expr::Column(column.clone()).alias("#value")])?
            .aggregate([value.is_null().alias("#unknown")], [call])?
            .project([Expr::Column(Column::new_unqualified("#extreme"))])?
            .build()
    };
    let both =
        |a: Result<LogicalPlan>, b: Result<LogicalPlan>| LogicalPlanBuilder::from(a?).union(b?)?.build();
    extremes.iter().map(extreme).reduce(both).map_or_else(|| Ok(rows.clone()), |few| few.map(Arc::new))
}

/// The operands of which it matters only whether they are true.
pub fn tests_of(expr: &mut Expr) -> Vec<&mut Expr> {
    let tests = match expr {
        Expr::IsTrue(test) => vec![&mut **test],
        Expr::Case(case) if case.expr.is_none() => {
            case.when_then_expr.iter_mut().map(|it| &mut *it.0).collect()
        }
        Expr::AggregateFunction(call) => call.params.filter.as_deref_mut().into_iter().collect(),
        _ => Vec::new(),
    };
    tests.into_iter().map(unlabelled).collect()
}

fn unlabelled(test: &mut Expr) -> &mut Expr {
    match (matches!(Kernel::called_by(test), Some((Kernel::Labelled, _))), test) {
        (true, Expr::ScalarFunction(call)) => &mut call.args[0],
        (_, other) => other,
    }
}

/// Where NULL is as good as false, an IN that has been spelled out needs neither of the subqueries that tell them apart.
fn drop_unknown(test: &mut Expr) {
    if let Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(otherwise) }) = test
        && let [(is_found, yes), (_, unknown)] = &mut when_then_expr[..]
        && matches!(**is_found, Expr::InSubquery(_))
        && [&**yes, &**unknown, &**otherwise] == [&lit(true), &lit(ScalarValue::Boolean(None)), &lit(false)]
    {
        *test = std::mem::take(&mut **is_found);
    }
}

fn value(expr: Expr, given: &[DFSchemaRef]) -> Result<Expr> {
    expr.transform_up(|mut part| {
        tests_of(&mut part).into_iter().for_each(drop_unknown);
        // `x > ALL (..)` becomes an EXISTS, in which `x` would be taken for the subquery's column of that name.
        if let Expr::SetComparison(mut compared) = part {
            keep_draw(&mut compared.subquery.subquery)?;
            let rows = LogicalPlanBuilder::from(deciding_rows(&compared, given)?).alias("#compared")?;
            compared.subquery.subquery = rows.build()?.into();
            return Ok(Transformed::yes(Expr::SetComparison(compared)));
        }
        // A subquery with no row is NULL, even if it selects a count. DataFusion would drop a COALESCE around it.
        if let Expr::ScalarSubquery(Subquery { subquery, .. }) = &part
            && let column = subquery.schema().field(0)
            && !column.is_nullable()
            && constants(subquery).is_none()
        {
            let null = lit(ScalarValue::try_from(column.data_type())?);
            return Ok(Transformed::yes(nullif(part, null)));
        }
        let Expr::InSubquery(InSubquery { expr: sought, mut subquery, negated }) = part else {
            return Ok(Transformed::no(part));
        };
        keep_draw(&mut subquery.subquery)?;
        let column = Expr::Column(subquery.subquery.schema().columns().swap_remove(0));
        let exists = |rows| Expr::Exists(Exists::new(Subquery { subquery: rows, ..subquery.clone() }, false));
        let any = |condition| {
            let rows = LogicalPlanBuilder::from(subquery.subquery.clone()).filter(condition)?;
            rows.build().map(|rows| exists(rows.into()))
        };
        let is_unknown = any(column.clone().is_null())?
            .or(sought.clone().is_null().and(exists(subquery.subquery.clone())));
        // A constant makes no key of a join, and DataFusion would apply the rule of NULLs to another key.
        let is_found = match sought.any_column_refs() {
            true => marked(sought, subquery)?,
            false => any(column.eq(*sought))?,
        };
        let spelled = when(is_found, lit(!negated))
            .when(is_unknown, lit(ScalarValue::Boolean(None)))
            .otherwise(lit(negated));
        spelled.map(Transformed::yes)
    })
    .data()
}
