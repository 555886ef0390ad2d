//! Gives each table its own predicates, as ranges of stored integers wherever they can be.
//!
//! A range rules out whole segments, and costs nothing in those that lie inside it. Ranges also cross joins:
//! from `e.at >= '2026-03-10'` and `CAST(q.at AS DATE) = CAST(e.at AS DATE)` it follows that no earlier quote
//! has a partner, so most of the quotes are never read.

use std::sync::Arc;

use ballpark_catalog::{Stored, Table};
use ballpark_sql::columns::facts::{EVERYTHING, Range, intersect};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::flatten::{Block, equality};
use super::monotone::{Monotone, stored_integer};
use super::pilot;
use super::scope::Scope;

/// Moves every predicate on one table from the block to that table's facts.
pub fn narrow(block: &mut Block, scope: &mut Scope) {
    distribute(block, scope);
    pilot::apply(scope);
    propagate(block, scope);
}

pub fn segments_of(table: &Arc<Table>, filters: &[Expr]) -> datafusion::error::Result<Vec<Arc<Stored>>> {
    let mut scope = Scope::default();
    let columns = scope.add_input(0, &table.name, table);
    for predicate in filters.iter().flat_map(split_conjunction) {
        let renamed = predicate.clone().transform(|node| match node {
            Expr::Column(column) => {
                Ok(Transformed::yes(columns[table.schema.index_of(&column.name)?].clone()))
            }
            other => Ok(Transformed::no(other)),
        });
        state(0, renamed.data()?, &mut scope);
    }
    Ok(scope.columns.into_segments()[0].iter().cloned().collect())
}

pub fn distribute(block: &mut Block, scope: &mut Scope) {
    for predicate in std::mem::take(&mut block.predicates) {
        let reads = scope.inputs_of(&predicate);
        match block.tables.iter().find(|&&input| reads & !(1 << input) == 0) {
            Some(&input) => state(input, predicate, scope),
            None => block.predicates.push(predicate),
        }
    }
    block.attached.iter_mut().for_each(|attached| distribute(&mut attached.block, scope));
}

fn state(input: usize, predicate: Expr, scope: &mut Scope) {
    let bound = Bound::of(&predicate, scope);
    let facts = scope.facts_mut(input);
    if let Some(Bound { column, range, .. }) = bound {
        let stated = facts.stated.entry(column).or_insert(EVERYTHING);
        *stated = intersect(*stated, range);
        facts.restrict(column, range);
    }
    if !bound.is_some_and(|bound| bound.suffices) {
        facts.predicates.push(predicate);
    }
}

/// Both ways between the block's own tables, and from them into what is attached, but never back: a row of
/// the block without a partner there is still wanted.
fn propagate(block: &Block, scope: &mut Scope) {
    let own = |input: usize| block.tables.contains(&input);
    for _ in 1..block.tables.len() {
        for (left, right) in block.predicates.iter().filter_map(equality) {
            carry(left, right, own, scope);
            carry(right, left, own, scope);
        }
    }
    for attached in &block.attached {
        let inside = |input: usize| attached.block.tables.contains(&input);
        for (left, right) in attached.on.iter().filter_map(equality) {
            carry(left, right, inside, scope);
            carry(right, left, inside, scope);
        }
        propagate(&attached.block, scope);
    }
}

fn carry(from: &Expr, to: &Expr, may_narrow: impl Fn(usize) -> bool, scope: &mut Scope) -> Option<()> {
    let source =
        Monotone::of(from, scope).filter(|it| scope.facts(it.input).ranges.contains_key(&it.column))?;
    let target = Monotone::of(to, scope).filter(|it| may_narrow(it.input))?;
    let range = target.preimage(source.image(scope.facts(source.input).range(source.column)?)?);
    let before = scope.facts(target.input).range(target.column)?;
    let narrows = scope.type_of(from) == scope.type_of(to) && intersect(before, range) != before;
    narrows.then(|| scope.facts_mut(target.input).restrict(target.column, range))
}

/// A range in which a column lies whenever a predicate is true.
#[derive(Clone, Copy)]
struct Bound {
    column: usize,
    range: Range,
    /// The predicate is true of all the range, too.
    suffices: bool,
}

impl Bound {
    fn of(predicate: &Expr, scope: &Scope) -> Option<Self> {
        match predicate {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
                Self::of(left, scope)?.or(Self::of(right, scope)?)
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
                let (a, b) = (Self::of(left, scope)?, Self::of(right, scope)?);
                let both =
                    Self { range: intersect(a.range, b.range), suffices: a.suffices && b.suffices, ..a };
                (a.column == b.column).then_some(both)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => Self::compare(left, *op, right, scope)
                .or_else(|| Self::compare(right, op.swap()?, left, scope)),
            Expr::InList(among) if !among.negated => {
                let each =
                    among.list.iter().map(|item| Self::compare(&among.expr, Operator::Eq, item, scope));
                each.reduce(|a, b| a?.or(b?))?
            }
            _ => None,
        }
    }

    fn compare(value: &Expr, op: Operator, limit: &Expr, scope: &Scope) -> Option<Self> {
        let limit = limit.as_literal().filter(|limit| limit.data_type() == scope.type_of(value))?;
        let limit = stored_integer(limit)?;
        let results = match op {
            Operator::Eq => (limit, limit),
            Operator::Lt => (i128::MIN, limit - 1),
            Operator::LtEq => (i128::MIN, limit),
            Operator::Gt => (limit + 1, i128::MAX),
            Operator::GtEq => (limit, i128::MAX),
            _ => return None,
        };
        let monotone = Monotone::of(value, scope)?;
        Some(Self { column: monotone.column, range: monotone.preimage(results), suffices: true })
    }

    fn or(self, other: Self) -> Option<Self> {
        let range = match (self.range, other.range) {
            ((low, high), kept) | (kept, (low, high)) if low > high => kept,
            (a, b) => (a.0.min(b.0), a.1.max(b.1)),
        };
        (self.column == other.column).then_some(Self { column: self.column, range, suffices: false })
    }
}

/// A guess at the share of an input's rows that pass its predicates, its ranges aside.
pub fn selectivity(input: usize, scope: &Scope) -> f64 {
    let facts = scope.facts(input);
    let one_of = |value: &Expr| scope.stored(scope.uncast(value)).map(|(_, at)| 1.0 / facts.distinct(at));
    let share = |predicate: &Expr| match (predicate, equality(predicate)) {
        (_, Some((value, Expr::Literal(..)))) => one_of(value),
        (Expr::InList(among), _) if !among.negated => Some(one_of(&among.expr)? * among.list.len() as f64),
        _ => None,
    };
    facts.predicates.iter().map(|predicate| share(predicate).unwrap_or(0.5).min(1.0)).product()
}

pub fn expected_rows(input: usize, scope: &Scope) -> f64 {
    let facts = scope.facts(input);
    match facts.passing {
        Some(measured) => measured.min(facts.scanned_rows()),
        None => facts.rows_in_range() * selectivity(input, scope),
    }
}

/// A guess at how many values an expression takes.
pub fn distinct(expr: &Expr, scope: &Scope) -> f64 {
    let columns =
        expr.column_refs().into_iter().filter_map(|column| scope.stored(&Expr::Column(column.clone())));
    let of_columns = columns.map(|(input, at)| scope.facts(input).distinct(at)).product::<f64>();
    let in_range =
        Monotone::of(expr, scope).and_then(|it| Some(it.distinct(scope.facts(it.input).range(it.column)?)));
    of_columns.min(in_range.unwrap_or(f64::MAX)).max(1.0)
}
