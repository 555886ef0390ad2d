//! A key of an ORDER BY that names a table's column, when an alias has that name too: `SELECT -t.n AS n .. ORDER BY t.n`.
//!
//! DataFusion adds `t.n` to the select list for the sort, and then refuses it beside `n`. So the key is selected under a name of its
//! own, which a query around this one leaves out again.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr, Statement, VisitMut,
    VisitorMut,
};
use itertools::Itertools;

use crate::scopes::{aliases_of, has_own};
use crate::{normalize, parse};

/// Whether its order may have such a key.
pub fn may_clash(select: &Select, order: &OrderBy) -> bool {
    let OrderByKind::Expressions(keys) = &order.kind else { return false };
    aliases_of(select).iter().any(|alias| keys.iter().any(|key| names_column(&key.expr, alias)))
}

/// Of each key that has a column of this name. Says whether there was any.
pub fn select_apart(statement: &mut Statement, name: &str) -> bool {
    struct Each<'a>(&'a str, bool);
    impl VisitorMut for Each<'_> {
        type Break = ();

        fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
            if let Some(enclosed) = with_keys_apart(query, self.0) {
                (*query, self.1) = (*enclosed, true);
            }
            ControlFlow::Continue(())
        }
    }
    let mut each = Each(name, false);
    _ = statement.visit(&mut each);
    each.1
}

fn with_keys_apart(query: &Query, name: &str) -> Option<Box<Query>> {
    let (SetExpr::Select(select), Some(order)) = (&*query.body, &query.order_by) else { return None };
    // One more column would change which rows are distinct, or how they are grouped.
    if select.distinct.is_some()
        || matches!(select.group_by, GroupByExpr::All(_))
        || !may_clash(select, order)
    {
        return None;
    }
    let (aliases, mut select, mut order) = (aliases_of(select), select.clone(), order.clone());
    let OrderByKind::Expressions(keys) = &mut order.kind else { return None };
    aliases.contains(name).then_some(())?;
    let mut added = Vec::new();
    for (at, key) in keys.iter_mut().enumerate() {
        if aliases.iter().any(|alias| names_column(&key.expr, alias)) {
            // A select list would not read an alias as an ORDER BY does.
            let is_alias =
                |part: &Expr| matches!(part, Expr::Identifier(it) if aliases.contains(&normalize(it)));
            (!has_own(&key.expr, is_alias)).then_some(())?;
            let alias = Ident::with_quote('"', format!("#key {at}"));
            let expr = std::mem::replace(&mut key.expr, Expr::Identifier(alias.clone()));
            added.push(alias.clone());
            select.projection.push(SelectItem::ExprWithAlias { expr, alias });
        }
    }
    let sorted = Query { body: SetExpr::Select(select).into(), order_by: Some(order), ..query.clone() };
    let around = format!("SELECT * EXCLUDE ({}) FROM (SELECT 1) AS \"#sorted\"", added.iter().join(", "));
    parse::joined(&around, sorted.into()).ok()
}

fn names_column(key: &Expr, name: &str) -> bool {
    has_own(
        key,
        |part| matches!(part, Expr::CompoundIdentifier(it) if it.last().is_some_and(|it| normalize(it) == name)),
    )
}
