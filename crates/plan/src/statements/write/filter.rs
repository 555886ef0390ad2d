//! The condition of a DELETE or an UPDATE, taken apart into tests that find its rows cheaply.
//!
//! The tests must also be true of rows that arrive while the statement runs, so none of them rests on the table's statistics.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use ballpark_catalog::Table;
use ballpark_error::Result;
use ballpark_sql::columns::facts::Range;
use ballpark_sql::in_turn;
use ballpark_storage::{convert, stored_integers};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::formulas::bind;
use crate::RowFilter;
use crate::online::segments_of;

pub(super) fn filter_of(condition: &Expr, table: &Arc<Table>) -> Result<RowFilter> {
    let mut terms = split_conjunction(condition);
    let lists = terms.iter().enumerate().filter_map(|(at, term)| Some((at, list_in(term, table)?)));
    // Elsewhere than in the shard key, one value is a range, and a text is best tested in its dictionary.
    let is_shard_key = |column: usize| table.shard_key == Some(column);
    let lists = lists.filter(|(_, (column, values))| {
        is_shard_key(*column) || values.len() > 1 && values.data_type().is_signed_integer()
    });
    let among = lists.min_by_key(|(_, (column, values))| (!is_shard_key(*column), values.len()));
    let mut filter = RowFilter::default();
    if let Some((at, list)) = among {
        terms.remove(at);
        filter.among = Some(list);
    }
    for term in terms {
        match range_in(term, table) {
            Some(range) => filter.ranges.push(range),
            None => filter.predicates.push(bind(&in_turn(term.clone()), &table.schema)?),
        }
    }
    let candidates = segments_of(table, std::slice::from_ref(condition))?;
    filter.candidates = Some(candidates.iter().map(|stored| stored.info.id).collect());
    Ok(filter)
}

/// Of a comparison between a column and a constant, with the column on the left.
fn comparison(term: &Expr) -> Option<(&Expr, Operator, &Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = term else { return None };
    if left.try_as_col().is_some() { Some((left, *op, right)) } else { Some((right, op.swap()?, left)) }
}

/// The column's number and the constants in its type, if they are of that type and equal only when they are identical.
fn constants(column: &Expr, values: &[&Expr], table: &Table) -> Option<(usize, ArrayRef)> {
    let at = table.schema.index_of(&column.try_as_col()?.name).ok()?;
    let of = table.schema.field(at).data_type();
    let fits = |value: &&ScalarValue| {
        !value.is_null() && (value.data_type() == *of || value.data_type().is_string() && of.is_string())
    };
    let values = values.iter().map(|value| value.as_literal().filter(fits).cloned());
    let values = ScalarValue::iter_to_array(values.collect::<Option<Vec<_>>>()?).ok()?;
    (!of.is_floating() && *of != DataType::Boolean).then_some((at, convert(&values, of).ok()?))
}

/// Of a term that holds just if a column has one of some values.
fn list_in(term: &Expr, table: &Table) -> Option<(usize, ArrayRef)> {
    let (mut column, mut values) = (None, Vec::new());
    for alternative in split_binary(term, Operator::Or) {
        let tested = match (alternative, comparison(alternative)) {
            (Expr::InList(among), _) if !among.negated => {
                values.extend(&among.list);
                &*among.expr
            }
            (_, Some((tested, Operator::Eq, value))) => {
                values.push(value);
                tested
            }
            _ => return None,
        };
        if *column.get_or_insert(tested) != tested {
            return None;
        }
    }
    constants(column?, &values, table)
}

/// Of a term that holds just if a column's stored integer lies in a range.
fn range_in(term: &Expr, table: &Table) -> Option<(usize, Range)> {
    let (column, op, limit) = comparison(term)?;
    let (at, limit) = constants(column, &[limit], table)?;
    let limit = stored_integers(&limit)?[0];
    let range = match op {
        Operator::Eq => (limit, limit),
        Operator::Lt => (i64::MIN, limit.checked_sub(1)?),
        Operator::LtEq => (i64::MIN, limit),
        Operator::Gt => (limit.checked_add(1)?, i64::MAX),
        Operator::GtEq => (limit, i64::MAX),
        _ => return None,
    };
    Some((at, range))
}
