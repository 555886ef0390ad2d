//! Works out the [`Domain`] of a group's key from the stored ranges.

use arrow::datatypes::DataType;
use ballpark_finalize::Domain;
use ballpark_sql::columns::is_strict;
use ballpark_sql::dialect::{DAY, Period, TIMESTAMP};
use datafusion::logical_expr::Expr;

use super::ends::{Spans, ends_of};
use super::monotone::Monotone;
use super::scope::Scope;

pub fn of(key: &Expr, scope: &Scope) -> Option<Domain> {
    let of = scope.type_of(key);
    let period = match of {
        DataType::Date32 => period_of(key).filter(|period| period.length() > DAY).map(|it| (it, DAY)),
        TIMESTAMP => Some((period_of(key)?, 1)),
        _ if of.is_integer() || of == DataType::Boolean => None,
        _ => return None,
    };
    let (first, last) = match Monotone::of(key, scope) {
        Some(monotone) => monotone.image(scope.facts(monotone.input).range(monotone.column)?)?,
        None if of == DataType::Boolean => (0, 1),
        None if of.is_integer() => {
            let (low, high) = ends_of(key, &Spans::new(), scope);
            (low.ceil() as i128, high.floor() as i128)
        }
        None => return None,
    };
    let may_be_null = |column: &datafusion::common::Column| scope.may_be_null(&column.clone().into());
    let has_null =
        scope.may_be_null(key) && (!is_strict(key) || key.column_refs().into_iter().any(may_be_null));
    Domain::new(first, last, has_null, period)
}

fn period_of(key: &Expr) -> Option<Period> {
    match key {
        Expr::Cast(cast) => period_of(&cast.expr),
        Expr::ScalarFunction(call) if call.name() == "date_trunc" => {
            Period::named(call.args[0].as_literal()?.try_as_str()??)
        }
        _ => None,
    }
}
