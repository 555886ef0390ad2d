//! An ASOF JOIN is a left join to a lookup that every worker holds, in which each row has one partner at most.
//!
//! Until the plan is lowered, its inequality is one of the link's conditions, so that whatever renames columns renames it too.

use arrow::datatypes::DataType;
use ballpark_sql::asof::inequality;
use ballpark_sql::dialect::comparable;
use ballpark_sql::{Planned, obstacle};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::chain::Link;
use super::ranges::distinct;
use super::scope::Scope;
use crate::AsOf;

const FEW_VERSIONS: f64 = 16.0;

/// Whether these are the conditions of one.
pub fn is_among(conditions: &[Expr]) -> bool {
    conditions.iter().any(|condition| inequality(condition).is_some())
}

/// A subquery's column may turn out to be a constant, and the inequality would then pass for a filter of the other side.
pub fn require_two_sides(conditions: &[Expr], scope: &Scope) -> Planned<()> {
    let mut sides = conditions.iter().filter_map(inequality).flat_map(|it| [&it.left, &it.right]);
    match sides.any(|side| scope.inputs_of(side) == 0 || side.is_volatile()) {
        true => obstacle("its ASOF JOIN goes by a constant or a random value"),
        false => Ok(()),
    }
}

/// Whether a row's keys say little of its partner's size. With many versions, most busy keys have some outlier among them, and
/// nearly all rows would be read as if they joined it.
pub fn hides_outliers(link: &Link, scope: &Scope) -> bool {
    let keys = || link.keys.iter().map(|(_, key)| distinct(key, scope)).product::<f64>();
    is_among(&link.conditions) && scope.facts(link.right.driver).table_rows() > FEW_VERSIONS * keys()
}

/// The layouts are those of the left side and of the right.
pub fn lower(conditions: &[Expr], layouts: [&[Expr]; 2], scope: &Scope) -> Planned<Option<AsOf>> {
    let Some(BinaryExpr { left, op, right }) = conditions.iter().find_map(inequality) else {
        return Ok(None);
    };
    let of = scope.type_of(left);
    let fits_a_word = of.is_signed_integer()
        || of.is_floating()
        || matches!(of, DataType::Date32 | DataType::Timestamp(..) | DataType::Decimal128(..=18, _));
    if !fits_a_word || of != scope.type_of(right) {
        return obstacle("its ASOF JOIN goes by something other than a time or a number of up to 18 digits");
    }
    if conditions.len() > 1 {
        return obstacle("its ASOF JOIN has an equality that makes no key");
    }
    let bind = |time: &Expr, layout| scope.bind(&comparable(time.clone(), &scope.columns), layout);
    Ok(Some(AsOf {
        left: bind(left, layouts[0])?,
        right: bind(right, layouts[1])?,
        looks_ahead: matches!(op, Operator::Lt | Operator::LtEq),
        is_strict: matches!(op, Operator::Lt | Operator::Gt),
    }))
}
