//! sqlparser's walks over a syntax tree, for use in place of its own.
//!
//! Its walks are generic over the closure, so each call site compiles the walk again for some 500 kinds of node, which adds
//! about five seconds to the build. These pass every closure as one `dyn` type, so a crate compiles each walk once.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, ObjectName, Query, Visit, VisitMut, VisitorMut};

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

/// Whether an expression is being visited before its parts or after them.
#[derive(Clone, Copy, PartialEq)]
pub enum Turn {
    Before,
    After,
}

/// Visits each expression that is in no subquery, in both turns.
pub fn visit_own_expressions(tree: &mut impl VisitMut, mut visit: impl FnMut(&mut Expr, Turn)) {
    _ = tree.visit(&mut Own { visit: &mut visit, subqueries: 0 });
}

struct Own<'a> {
    visit: &'a mut dyn FnMut(&mut Expr, Turn),
    subqueries: usize,
}

impl Own<'_> {
    fn take(&mut self, expr: &mut Expr, turn: Turn) -> ControlFlow<()> {
        if self.subqueries == 0 {
            (self.visit)(expr, turn);
        }
        ControlFlow::Continue(())
    }
}

impl VisitorMut for Own<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.subqueries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.subqueries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        self.take(expr, Turn::Before)
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        self.take(expr, Turn::After)
    }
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

/// Visits each part of an expression after its own parts, outside its subqueries.
pub fn visit_own_expressions_mut(expr: &mut Expr, mut visit: impl FnMut(&mut Expr)) {
    visit_own_expressions(expr, |part, turn| {
        if turn == Turn::After {
            visit(part)
        }
    });
}

/// Visits each SELECT after those inside it.
pub fn visit_selects_mut(statement: &mut ast::Statement, mut visit: impl FnMut(&mut ast::Select)) {
    struct Selects<'a>(&'a mut dyn FnMut(&mut ast::Select));
    impl ast::VisitorMut for Selects<'_> {
        type Break = ();

        fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
            self.0(select);
            ControlFlow::Continue(())
        }
    }
    _ = VisitMut::visit(statement, &mut Selects(&mut visit));
}
