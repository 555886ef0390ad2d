//! What a test says of the rows in which some value is zero. If it turns them away, the value is a safe divisor.

use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::scope::Scope;
use crate::dialect::arithmetic;
use crate::finish::holds;

/// Whether `test` holds wherever `value` is zero, or nowhere. `None` if that is not known.
pub fn outcome_at_zero(test: &Expr, value: &Expr, scope: &Scope) -> Option<bool> {
    let of = |test| outcome_at_zero(test, value, scope);
    let is = |side: &Expr, value: &Expr| sized_like(side, scope) == sized_like(value, scope);
    let span = |side: &Expr| {
        if is(side, value) { Some((0.0, 0.0)) } else { scope.span(side).filter(|_| !side.any_column_refs()) }
    };
    match test {
        Expr::Not(test) => of(test).map(|holds| !holds),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
            let (decisive, sides) = (*op == Operator::Or, [of(left), of(right)]);
            if sides.contains(&Some(decisive)) { Some(decisive) } else { sides[0].and(sides[1]) }
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match arithmetic(sized_like(value, scope)) {
            Some((a, Operator::Minus, b))
                if [(a, b), (b, a)].iter().any(|(a, b)| {
                    scope.uncast(left) == scope.uncast(a) && scope.uncast(right) == scope.uncast(b)
                }) =>
            {
                holds(*op, 0.0)
            }
            _ => holds(*op, span(left)?.0 - span(right)?.0),
        },
        _ => None,
    }
}

/// The innermost part of `value` that is zero just when it is.
fn sized_like<'a>(value: &'a Expr, scope: &Scope) -> &'a Expr {
    match scope.uncast(value) {
        Expr::Cast(cast) if *cast.field.data_type() == arrow::datatypes::DataType::Float64 => {
            sized_like(&cast.expr, scope)
        }
        Expr::ScalarFunction(call) if call.name() == "abs" => sized_like(&call.args[0], scope),
        value => value,
    }
}
