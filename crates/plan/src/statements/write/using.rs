//! The condition of a DELETE .. USING, put so that no pair of rows need be listed.
//!
//! A row goes if any rows of the other tables match it, however many do. That is an EXISTS. Tables that the condition joins only to
//! the target each have their own, since together they would be a cross product.

use std::ops::ControlFlow;

use ballpark_sql::normalize;
use ballpark_sql::visit::visit_expressions_mut;
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Ident, TableWithJoins};
use itertools::Itertools;

/// Each part of the condition is tried without each table, to find which it reads.
const MOST_TRIALS: usize = 256;

/// Some of the other tables, by their places, and the parts of the condition that read any of them.
#[derive(Default)]
struct Group<'a> {
    tables: Vec<usize>,
    parts: Vec<&'a Expr>,
}

/// `makes_sense` tells whether a part can be asked of the target and just these other tables. `None` if there are too many parts.
pub(super) fn as_exists(
    others: &[TableWithJoins],
    condition: Option<&Expr>,
    makes_sense: impl Fn(&Expr, &[TableWithJoins]) -> bool,
) -> Option<String> {
    let parts = condition.map_or(Vec::new(), parts_of);
    if parts.len() * others.len() > MOST_TRIALS {
        return None;
    }
    let mut groups =
        Vec::from_iter((0..others.len()).map(|at| Group { tables: vec![at], parts: Vec::new() }));
    let mut own = Vec::new();
    for part in parts {
        let quoted = with_quoted_names(part);
        let reads = |&at: &usize| !makes_sense(&quoted, &[&others[..at], &others[at + 1..]].concat());
        let mut joined = Group::default();
        for group in groups.extract_if(.., |group| group.tables.iter().any(reads)) {
            joined.tables.extend(group.tables);
            joined.parts.extend(group.parts);
        }
        match joined.tables.is_empty() {
            true => own.push(format!("({part})")),
            false => {
                joined.parts.push(part);
                groups.push(joined);
            }
        }
    }
    let exists = groups.iter().map(|Group { tables, parts }| {
        let from = tables.iter().map(|&at| &others[at]).join(", ");
        let condition = parts.iter().map(|part| format!("({part})")).join(" AND ");
        format!("EXISTS (SELECT 1 FROM {from} WHERE {})", if parts.is_empty() { "TRUE" } else { &condition })
    });
    Some(own.into_iter().chain(exists).join(" AND "))
}

/// Without its own table, a name with no quotes could be taken for another's column that differs from it by capitals.
fn with_quoted_names(part: &Expr) -> Expr {
    let mut part = part.clone();
    _ = visit_expressions_mut(&mut part, |expr| {
        if let Expr::Identifier(name) = expr {
            *name = Ident::with_quote('"', normalize(name));
        }
        ControlFlow::<()>::Continue(())
    });
    part
}

/// Those that AND joins, from left to right.
fn parts_of(condition: &Expr) -> Vec<&Expr> {
    let (mut parts, mut waiting) = (Vec::new(), vec![condition]);
    while let Some(next) = waiting.pop() {
        match next {
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => waiting.extend([&**right, &**left]),
            Expr::Nested(inner) => waiting.push(inner),
            part => parts.push(part),
        }
    }
    parts
}
