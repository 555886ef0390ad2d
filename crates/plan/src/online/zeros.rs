//! What a test says of the rows in which some value is zero. If it turns them away, the value is a safe divisor.

use ballpark_estimate::Ends;
use ballpark_finalize::holds;
use ballpark_sql::dialect::arithmetic;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::scope::Scope;

const ZERO: Ends = (0.0, 0.0);

#[derive(Clone, Copy)]
pub enum Test<'a> {
    Condition(&'a Expr),
    /// A CASE's operand, and the value that one branch compares it with.
    Equal(&'a Expr, &'a Expr),
}

/// Whether `test` holds wherever `value` is zero, or nowhere. `None` if that is not known.
pub fn outcome_at_zero(test: Test, value: &Expr, scope: &Scope) -> Option<bool> {
    let at_zero = AtZero { value: sized_like(value, scope), scope };
    match test {
        Test::Condition(test) => at_zero.outcome(test, false),
        Test::Equal(left, right) => at_zero.compared(at_zero.side(left), Operator::Eq, right, false),
    }
}

/// Whether `test` holds of no negative `value`.
pub fn is_a_floor(test: Test, value: &Expr, scope: &Scope) -> bool {
    let Test::Condition(test) = test else { return false };
    let is_floor = |side: &Expr, op: Option<Operator>, floor: &Expr| {
        matches!(op, Some(Operator::Gt | Operator::GtEq))
            && plain(side, scope) == plain(value, scope)
            && scope.span(floor).is_some_and(|(low, _)| low >= 0.0)
    };
    split_conjunction(test).into_iter().any(|test| {
        matches!(test, Expr::BinaryExpr(BinaryExpr { left, op, right })
            if is_floor(left, Some(*op), right) || is_floor(right, op.swap(), left))
    })
}

/// The rows in which a value is zero.
struct AtZero<'a> {
    value: &'a Expr,
    scope: &'a Scope,
}

/// What one side of a comparison can be in those rows.
#[derive(Clone, Copy)]
struct Side<'a> {
    expr: &'a Expr,
    span: Option<Ends>,
    may_be_null: bool,
}

impl AtZero<'_> {
    /// A test that may be NULL can be said to hold nowhere, unless it `is_negated`: so does its opposite.
    fn outcome(&self, test: &Expr, is_negated: bool) -> Option<bool> {
        match test {
            Expr::Not(test) => self.outcome(test, true).map(|holds| !holds),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
                let sides = [left, right].map(|side| self.outcome(side, is_negated));
                let decisive = *op == Operator::Or;
                if sides.contains(&Some(decisive)) { Some(decisive) } else { sides[0].and(sides[1]) }
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                self.compared(self.side(left), *op, right, is_negated)
            }
            Expr::InList(among) => {
                let is_negated = is_negated || among.negated;
                // What is sought may be as long as the list.
                let sought = self.side(&among.expr);
                let equals = |item| self.compared(sought, Operator::Eq, item, is_negated);
                let each: Vec<_> = among.list.iter().map(equals).collect();
                let is_among = each.contains(&Some(true));
                (is_among || !each.contains(&None)).then_some(is_among != among.negated)
            }
            _ => None,
        }
    }

    fn compared(&self, left: Side, op: Operator, right: &Expr, is_negated: bool) -> Option<bool> {
        let op = match op {
            Operator::IsDistinctFrom | Operator::IsNotDistinctFrom => {
                let are_equal = self.compared(left, Operator::Eq, right, true)?;
                return Some(are_equal == (op == Operator::IsNotDistinctFrom));
            }
            op => op,
        };
        let is = |side: &Expr, part: &Expr| self.scope.uncast(side) == self.scope.uncast(part);
        if let Some((a, Operator::Minus, b)) = arithmetic(self.value)
            && (is(left.expr, a) && is(right, b) || is(left.expr, b) && is(right, a))
        {
            return holds(op, 0.0);
        }
        let right = self.side(right);
        let ((a, b), (c, d)) = left.span.zip(right.span)?;
        let (low, high) = (a - d, b - c);
        let outcome = holds(op, low)?;
        let is_alike = [high, low.max(0.0).min(high)].iter().all(|&it| holds(op, it) == Some(outcome));
        let may_be_null = left.may_be_null || right.may_be_null;
        (is_alike && !(may_be_null && (outcome || is_negated))).then_some(outcome)
    }

    fn side<'e>(&self, expr: &'e Expr) -> Side<'e> {
        if self.is_zero(expr) {
            return Side { expr, span: Some(ZERO), may_be_null: false };
        }
        let span = self.scope.span(expr).filter(|(low, high)| low.is_finite() && high.is_finite());
        Side { expr, span, may_be_null: self.scope.may_be_null(expr) }
    }

    /// So are the value's multiples.
    fn is_zero(&self, side: &Expr) -> bool {
        let side = sized_like(side, self.scope);
        let is_factor = |it: &Expr| {
            let factor = self.scope.span(it).filter(|_| !it.any_column_refs());
            factor.is_some_and(|(low, high)| low == high && low.is_normal())
        };
        match arithmetic(side) {
            _ if side == self.value => true,
            Some((a, Operator::Multiply | Operator::Divide, b)) if is_factor(b) => self.is_zero(a),
            Some((a, Operator::Multiply, b)) if is_factor(a) => self.is_zero(b),
            _ => false,
        }
    }
}

/// Without the casts that keep its sign.
fn plain<'a>(value: &'a Expr, scope: &Scope) -> &'a Expr {
    match scope.uncast(value) {
        Expr::Cast(cast) if *cast.field.data_type() == arrow::datatypes::DataType::Float64 => {
            plain(&cast.expr, scope)
        }
        value => value,
    }
}

/// The innermost part of `value` that is zero just when it is.
fn sized_like<'a>(value: &'a Expr, scope: &Scope) -> &'a Expr {
    match plain(value, scope) {
        Expr::ScalarFunction(call) if call.name() == "abs" => sized_like(&call.args[0], scope),
        value => value,
    }
}
