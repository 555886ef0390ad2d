//! Gives a semi or anti join each row of its subquery only once.
//!
//! DataFusion's hash join lists every matching pair even where one would settle the matter, so `a.k IN (SELECT
//! b.k ..)` costs the product of a key's rows on the two sides. With a hot key, that is billions.
//!
//! Under a further comparison, as in `EXISTS (.. WHERE b.k = a.k AND b.at > a.at)`, only a key's least and greatest values matter.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, Result};
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, AggregateUDF, Cast, Expr, ExprSchemable, Join, JoinType, Limit, LogicalPlan, Operator,
    Projection, binary_expr, lit,
};
use itertools::Itertools;

use super::sieves::is_fixed;

/// What the names of a key's least and greatest values begin with.
pub const EXTREME: &str = "#extreme";

/// Of a value of the subquery's row with one of the outer row.
#[derive(Clone, Copy)]
pub struct Comparison<'a> {
    pub theirs: &'a Expr,
    pub op: Operator,
    pub ours: &'a Expr,
}

impl<'a> Comparison<'a> {
    pub fn of(test: &'a Expr, is_theirs: impl Fn(&Column) -> bool) -> Option<Self> {
        let Expr::BinaryExpr(test) = test else { return None };
        let reads = |side: &Expr| side.column_refs().into_iter().map(&is_theirs).collect_vec();
        let sides = [(&*test.left, test.op, &*test.right), (&*test.right, test.op.swap()?, &*test.left)];
        sides.into_iter().map(|(theirs, op, ours)| Self { theirs, op, ours }).find(|it| {
            !reads(it.theirs).contains(&false) && !reads(it.ours).contains(&true) && !it.extremes().is_empty()
        })
    }

    /// If any row passes, one of these of their values does.
    pub fn extremes(&self) -> Vec<Arc<AggregateUDF>> {
        match self.op {
            Operator::Lt | Operator::LtEq => vec![min_udaf()],
            Operator::Gt | Operator::GtEq => vec![max_udaf()],
            Operator::NotEq => vec![min_udaf(), max_udaf()],
            _ => Vec::new(),
        }
    }
}

/// Whether its values are compared as they are sorted.
pub fn is_ordered(of: &DataType) -> bool {
    of.is_numeric() || of.is_string() || matches!(of, DataType::Date32 | DataType::Timestamp(..))
}

pub fn drop_in_subqueries(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Join(mut join) = node else { return Ok(Transformed::no(node)) };
        let asks_only_whether =
            matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark);
        if asks_only_whether {
            compute_keys_of_floats(&mut join)?;
        }
        let columns = join.right.schema().columns();
        if asks_only_whether && !join.on.is_empty() && join.filter.is_none() && !columns.is_empty() {
            let keys = columns.into_iter().map(Expr::Column).collect();
            join.right = Arc::new(LogicalPlan::Aggregate(Aggregate::try_new(join.right, keys, Vec::new())?));
        }
        if asks_only_whether && let Some((right, filter)) = by_extremes(&join) {
            (join.right, join.filter) = (right.into(), Some(filter));
        }
        // With nothing to match, one row says all. Every NOT IN under an OR asks so whether its subquery has any.
        let ignores_them = |test: &Expr| {
            !test.is_volatile() && !test.column_refs().iter().any(|it| join.right.schema().has_column(it))
        };
        if asks_only_whether && join.on.is_empty() && join.filter.as_ref().is_none_or(ignores_them) {
            let first = Limit { skip: None, fetch: Some(lit(1i64).into()), input: join.right };
            join.right = Arc::new(LogicalPlan::Limit(first));
        }
        Ok(Transformed::yes(LogicalPlan::Join(join)))
    })
    .data()
}

/// A subquery with one row for each key, and the condition on that, if all that is asked of its rows is one comparison.
fn by_extremes(join: &Join) -> Option<(LogicalPlan, Expr)> {
    let rows = join.right.schema();
    let reads_them = |expr: &Expr| expr.column_refs().iter().any(|it| rows.has_column(it));
    let tests = split_conjunction(join.filter.as_ref().filter(|it| !join.null_aware && !is_fixed(it))?);
    let at = tests.iter().positions(|test| reads_them(test)).exactly_one().ok()?;
    let test @ Comparison { theirs, op, ours } = Comparison::of(tests[at], |it| rows.has_column(it))?;
    // A cast between these keeps the order, and so is left to the rows that have a partner.
    let column = match theirs {
        Expr::Cast(cast) => {
            let types = [&cast.expr.get_type(rows).ok()?, cast.field.data_type()];
            let keeps_order = types.iter().all(|it| it.is_numeric())
                || matches!(types, [DataType::Date32, DataType::Timestamp(_, None)]);
            cast.expr.try_as_col().filter(|_| keeps_order)?
        }
        _ => theirs.try_as_col()?,
    };
    let (value, of) =
        (Expr::Column(column.clone()), rows.field(rows.maybe_index_of_column(column)?).data_type());
    let ends = is_ordered(of).then(|| test.extremes())?.into_iter().map(|end| end.call(vec![value.clone()]));
    // A mark is named after the subquery's columns, so these stay in the same table.
    let names = (0..ends.len()).map(|at| Column::new(column.relation.clone(), format!("{EXTREME} {at}")));
    let ends = ends.zip(names.clone()).map(|(end, it)| end.alias_qualified(it.relation, it.name));
    let keys = join.on.iter().flat_map(|(_, key)| key.column_refs()).sorted().dedup().cloned();
    let right =
        Aggregate::try_new(join.right.clone(), keys.map(Expr::Column).collect(), ends.collect()).ok()?;
    let compared = names.map(|name| {
        let end = match theirs.clone() {
            Expr::Cast(cast) => Expr::Cast(Cast { expr: Expr::Column(name).into(), ..cast }),
            _ => Expr::Column(name),
        };
        binary_expr(end, op, ours.clone())
    });
    let mut tests = tests.iter().copied().cloned().collect_vec();
    tests[at] = disjunction(compared)?;
    Some((LogicalPlan::Aggregate(right), conjunction(tests)?))
}

/// One group has both zeros, which a key such as `1 / x` tells apart. So those keys are computed before any grouping.
fn compute_keys_of_floats(join: &mut Join) -> Result<()> {
    let rows = join.right.schema().clone();
    let mut columns = rows.columns().into_iter().map(Expr::Column).collect_vec();
    for (_, key) in join.on.iter_mut().filter(|(_, key)| key.try_as_col().is_none()) {
        let is_float = |it: &&Column| crate::dialect::type_of(&(*it).clone().into(), &rows).is_floating();
        let Some(float) = key.column_refs().into_iter().filter(is_float).min() else { continue };
        let name = Column::new(float.relation.clone(), format!("#of floats {}", columns.len()));
        columns.push(std::mem::replace(key, name.clone().into()).alias_qualified(name.relation, name.name));
    }
    if columns.len() > rows.fields().len() {
        join.right = LogicalPlan::Projection(Projection::try_new(columns, join.right.clone())?).into();
    }
    Ok(())
}
