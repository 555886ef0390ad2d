//! The types of parameters that are computed with: while their statement is described, and once they are bound as bare texts.

use arrow::datatypes::{DataType, Field};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::sql::sqlparser::ast::BinaryOperator::{
    self, Divide, DuckIntegerDivide, Minus, Multiply, Plus,
};

use super::casts::convert;
use super::refusals::text_of;
use super::spans::INTERVAL;
use super::type_of;

/// DataFusion would give each the type of its neighbour, though what is added to a time is no time.
#[derive(Debug)]
pub struct Operands;

impl ExprPlanner for Operands {
    fn plan_binary_op(
        &self,
        mut raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let RawBinaryExpr { left, op, right } = &mut raw;
        let is_untyped = |it: &Expr| matches!(it, Expr::Placeholder(_)) || text_of(it).is_some();
        let (operand, other) = match *op != Minus && is_untyped(left) {
            true => (left, right),
            false => (right, left),
        };
        let other = if is_untyped(operand) { type_of(other, schema) } else { DataType::Null };
        match (operand, beside(&other, op)) {
            (Expr::Placeholder(parameter), Some(of)) => {
                parameter.field = Some(Field::new("", of, true).into())
            }
            (text, Some(of)) if other.is_temporal() => convert(text, &of),
            _ => {}
        }
        Ok(PlannerResult::Original(raw))
    }
}

fn beside(other: &DataType, op: &BinaryOperator) -> Option<DataType> {
    match (other, op) {
        (DataType::Timestamp(..), Plus | Minus) => Some(INTERVAL),
        (DataType::Date32, Plus | Minus) | (DataType::Interval(_), Multiply) => Some(DataType::Int64),
        (number, Divide | DuckIntegerDivide) if number.is_numeric() => Some(number.clone()),
        _ => None,
    }
}
