//! sqlparser's walks over a syntax tree, for use in place of its own.
//!
//! Its walks are generic over the closure, so each call site compiles the walk again for some 500 kinds of node, which adds
//! about five seconds to the build. These pass every closure as one `dyn` type, so a crate compiles each walk once.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, ObjectName, Visit, VisitMut};

/// Visits each expression before its parts.
pub fn visit_expressions<B>(
    tree: &impl Visit,
    mut visit: impl FnMut(&Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    let mut outcome = ControlFlow::Continue(());
    let erased: &mut dyn FnMut(&Expr) -> ControlFlow<()> =
        &mut |expr| visit(expr).map_break(|value| outcome = ControlFlow::Break(value));
    _ = ast::visit_expressions(tree, erased);
    outcome
}

/// Visits each expression after its parts.
pub fn visit_expressions_mut<B>(
    tree: &mut impl VisitMut,
    mut visit: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    let mut outcome = ControlFlow::Continue(());
    let erased: &mut dyn FnMut(&mut Expr) -> ControlFlow<()> =
        &mut |expr| visit(expr).map_break(|value| outcome = ControlFlow::Break(value));
    _ = ast::visit_expressions_mut(tree, erased);
    outcome
}

pub fn visit_relations<B>(
    tree: &impl Visit,
    mut visit: impl FnMut(&ObjectName) -> ControlFlow<B>,
) -> ControlFlow<B> {
    let mut outcome = ControlFlow::Continue(());
    let erased: &mut dyn FnMut(&ObjectName) -> ControlFlow<()> =
        &mut |name| visit(name).map_break(|value| outcome = ControlFlow::Break(value));
    _ = ast::visit_relations(tree, erased);
    outcome
}
