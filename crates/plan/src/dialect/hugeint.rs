//! One type stands for both HUGEINT, which a sum of integers is, and DECIMAL(38, 0). They differ under `//`, in a median
//! and in how a float is rounded to them. Which of the two a value is, is told by which the query has any source of.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{Cast, Expr, LogicalPlan, TryCast};

use super::Kernel;
use super::adapt::Adapter;
use super::refusals::text_of;
use crate::EXACT_SUM;

#[derive(Clone, Copy, Default)]
pub struct Sources {
    of_integers: bool,
    of_decimals: bool,
}

impl Sources {
    pub fn of(plan: &LogicalPlan) -> Result<Self> {
        let (mut found, mut stored, mut named) = (Self::default(), HashSet::new(), HashSet::new());
        plan.apply_with_subqueries(|node| {
            if let LogicalPlan::TableScan(scan) = node {
                let fields = scan.projected_schema.fields().iter();
                stored.extend(fields.filter(|it| has_no_places(it.data_type())).map(|it| it.name().clone()));
            }
            let adapter = Adapter::over(&node.inputs());
            node.apply_expressions(|expr| {
                expr.apply(|part| {
                    ballpark_memory::carry_on()?;
                    named.extend(part.try_as_col().map(|column| column.name.clone()));
                    found.note(part, &adapter);
                    Ok(TreeNodeRecursion::Continue)
                })
            })
        })?;
        found.of_decimals |= !stored.is_disjoint(&named);
        Ok(found)
    }

    fn note(&mut self, expr: &Expr, adapter: &Adapter) {
        match expr {
            Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })
                if has_no_places(field.data_type()) =>
            {
                match Kernel::called_by(value) {
                    Some((Kernel::Labelled, [_, label])) => match text_of(label) {
                        Some(name) if name.eq_ignore_ascii_case("hugeint") => self.of_integers = true,
                        Some(super::CELL) => {}
                        _ => self.of_decimals = true,
                    },
                    _ => self.of_decimals = true,
                }
            }
            Expr::Literal(value, _) => self.of_integers |= has_no_places(&value.data_type()),
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                ("summand", [value]) => {
                    self.of_integers |=
                        !adapter.type_of(value).is_decimal() && adapter.type_of(expr) == EXACT_SUM
                }
                ("round", _) => self.of_decimals |= has_no_places(&adapter.type_of(expr)),
                ("ceil" | "floor" | "trunc", [value]) => {
                    self.of_decimals |= adapter.type_of(value).is_decimal()
                }
                _ => {}
            },
            _ => {}
        }
    }

    /// Of a value of the type that stands for both.
    pub fn is_decimal(self) -> Result<bool> {
        if self.of_decimals && self.of_integers {
            return not_impl_err!(
                "this query has both sums of integers and decimals with no places, which differ under // and in a \
                 median; cast the value to BIGINT or DOUBLE"
            );
        }
        Ok(self.of_decimals)
    }
}

fn has_no_places(of: &DataType) -> bool {
    matches!(of, DataType::Decimal128(_, 0))
}
