//! The CTEs under WITH RECURSIVE.
//!
//! DataFusion takes each that is a union for a recursive one, and reads nothing of it but the two branches. It takes no other
//! for one, and does not see a CTE name itself in a subquery of an expression.

use std::ops::ControlFlow;

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{
    Expr, ObjectName, Query, SetExpr, SetOperator, SetQuantifier, Visit, Visitor,
};

use super::parse;
use super::unions::in_parentheses;
use crate::dialect::CAST_BRANCH;
use crate::normalize;

/// Of one query, but not of those inside it.
pub fn admit(query: &mut Query) -> Result<()> {
    for cte in query.with.iter_mut().filter(|with| with.recursive).flat_map(|with| &mut with.cte_tables) {
        let name = normalize(&cte.alias.name);
        let refuse =
            |what: &str| Err(Error::user(Code::Unsupported, format!("the recursive CTE {name} {what}")));
        let (mut inner, mut has_clauses) = (&*cte.query, false);
        loop {
            let Query { with, order_by, limit_clause, fetch, .. } = inner;
            has_clauses |= with.is_some() || order_by.is_some() || limit_clause.is_some() || fetch.is_some();
            let SetExpr::Query(nested) = &*inner.body else { break };
            inner = nested;
        }
        let SetExpr::SetOperation { op: SetOperator::Union, set_quantifier, right, .. } = &*inner.body else {
            continue;
        };
        let mut uses = Uses { name: &name, expressions: 0, is_named: false };
        if right.visit(&mut uses).is_break() {
            return refuse("names itself in a subquery; join to it instead");
        }
        let is_by_place =
            matches!(set_quantifier, SetQuantifier::All | SetQuantifier::Distinct | SetQuantifier::None);
        if !uses.is_named {
            if is_by_place {
                mark_last_branch(&mut cte.query.body)?;
            }
            if matches!(*cte.query.body, SetExpr::SetOperation { .. }) {
                in_parentheses(&mut cte.query.body);
            }
        } else if has_clauses {
            return refuse("can have no WITH, ORDER BY or LIMIT of its own; end it with a WHERE");
        } else if !is_by_place {
            return refuse("cannot be united by name");
        } else {
            while let SetExpr::Query(nested) = &*cte.query.body {
                cte.query = nested.clone();
            }
        }
    }
    Ok(())
}

/// Gives it the alias by which its types are checked, once they are known.
fn mark_last_branch(union: &mut SetExpr) -> Result<()> {
    match union {
        SetExpr::Query(nested) => mark_last_branch(&mut nested.body)?,
        SetExpr::SetOperation { right, .. } => {
            in_parentheses(right);
            if let SetExpr::Query(branch) = &mut **right {
                *branch =
                    parse::joined(&format!("SELECT * FROM (SELECT 1) AS \"{CAST_BRANCH}\""), branch.clone())?;
            }
        }
        _ => {}
    }
    Ok(())
}

/// Stops at a use in an expression.
struct Uses<'a> {
    name: &'a str,
    expressions: usize,
    is_named: bool,
}

impl Visitor for Uses<'_> {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.expressions += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.expressions -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, table: &ObjectName) -> ControlFlow<()> {
        let is_it =
            matches!(&table.0[..], [only] if only.as_ident().is_some_and(|it| normalize(it) == self.name));
        self.is_named |= is_it;
        if is_it && self.expressions > 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
