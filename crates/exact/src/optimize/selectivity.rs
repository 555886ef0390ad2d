//! The share of rows that a predicate keeps.

use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::estimate::{Estimate, column_in};

/// Where the statistics say nothing.
const USUAL_SHARE: f64 = 0.4;
const LIKE_SHARE: f64 = 0.1;

impl Estimate {
    pub fn filtered(mut self, predicate: &Expr, schema: &DFSchema) -> Self {
        for part in split_conjunction(predicate) {
            let share = self.share(part, schema).clamp(0.0, 1.0);
            self.rows *= share;
            let columns = part.column_refs();
            let only = columns.iter().next().filter(|_| columns.len() == 1);
            let Some(at) = only.and_then(|column| schema.maybe_index_of_column(column)) else { continue };
            let column = &mut self.columns[at];
            column.domain = (column.domain * share).max(1.0);
            if let (Some((_, kept)), Some(held)) = (as_range(part, schema), &mut column.range) {
                *held = (held.0.max(kept.0), held.1.min(kept.1));
            }
        }
        let rows = self.rows;
        self.with_rows(rows)
    }

    pub fn share(&self, predicate: &Expr, schema: &DFSchema) -> f64 {
        let one_of = |value: &Expr| 1.0 / self.column_of(value, schema).domain;
        let unless = |negated: bool, share: f64| if negated { 1.0 - share } else { share };
        if let Some((at, (low, high))) = as_range(predicate, schema)
            && let Some((least, greatest)) = self.columns[at].range
        {
            let width = |low: i64, high: i64| (high as f64 - low as f64 + 1.0).max(0.0);
            let overlap = width(low.max(least), high.min(greatest));
            let at_least_one = overlap.min(1.0) / self.columns[at].domain;
            return (overlap / width(least, greatest).max(1.0)).max(at_least_one);
        }
        match predicate {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                Operator::And => self.clone().filtered(predicate, schema).rows / self.rows.max(1.0),
                Operator::Or => {
                    let (a, b) = (self.share(left, schema), self.share(right, schema));
                    a + b - a * b
                }
                Operator::Eq => one_of(left).min(one_of(right)),
                Operator::NotEq => 1.0 - one_of(left).min(one_of(right)).min(0.5),
                _ => USUAL_SHARE,
            },
            Expr::InList(it) => unless(it.negated, (one_of(&it.expr) * it.list.len() as f64).min(0.9)),
            Expr::Like(it) => unless(it.negated, LIKE_SHARE),
            Expr::IsNull(value) => self.column_of(value, schema).null_share.max(0.01),
            Expr::IsNotNull(value) => 1.0 - self.column_of(value, schema).null_share,
            Expr::Not(inner) => 1.0 - self.share(inner, schema).min(0.9),
            _ => USUAL_SHARE,
        }
    }
}

/// The column and the stored integers, from the first to the second, for which a predicate is true.
pub fn as_range(predicate: &Expr, schema: &DFSchema) -> Option<(usize, (i64, i64))> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = predicate else { return None };
    let (value, op, limit) = match right.as_literal() {
        Some(limit) => (left, *op, limit),
        None => (right, op.swap()?, left.as_literal()?),
    };
    let at = column_in(value, schema)?;
    let (of, limit_of) = (schema.field(at).data_type(), limit.data_type());
    let limit =
        stored_integer(limit).filter(|_| *of == limit_of || of.is_integer() && limit_of.is_integer())?;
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

fn stored_integer(value: &ScalarValue) -> Option<i64> {
    match *value {
        ScalarValue::Int8(value) => value.map(i64::from),
        ScalarValue::Int16(value) => value.map(i64::from),
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => value.map(i64::from),
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => value,
        ScalarValue::Decimal128(value, ..=18, _) => value?.try_into().ok(),
        _ => None,
    }
}
