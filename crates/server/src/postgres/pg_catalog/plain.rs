//! Rewriting what only PostgreSQL understands.
//!
//! Casts to object ids and collations go, functions about owners and visibility become constants, and a query
//! over a catalog in which Ballpark has nothing (indexes, triggers, policies) is known to be empty without being
//! understood.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, Ident, JoinOperator, ObjectName, Query, SelectItem, SetExpr, TableFactor,
    Value, VisitorMut,
};

use super::{has_view, parse};
use crate::postgres::wire::SERVER_VERSION;

/// The value of a function that is the same for everything in Ballpark.
pub fn constant(function: &str) -> Option<Value> {
    let text = |text: &str| Value::SingleQuotedString(text.into());
    Some(match function {
        "pg_table_is_visible" | "pg_type_is_visible" | "has_table_privilege" | "has_schema_privilege" => {
            Value::Boolean(true)
        }
        "pg_get_userbyid" | "current_database" => text("ballpark"),
        "current_schema" => text("public"),
        "pg_encoding_to_char" => text("UTF8"),
        "version" => text(&format!("PostgreSQL {SERVER_VERSION} (Ballpark {})", env!("CARGO_PKG_VERSION"))),
        "array_to_string" => text(""),
        "pg_get_expr" | "obj_description" | "col_description" | "pg_size_pretty" | "to_regtype" => {
            Value::Null
        }
        _ => return None,
    })
}

/// The name under which a relation or function is known here.
fn plain_name(name: &ObjectName) -> String {
    let name = name.to_string().to_lowercase().replace('"', "");
    name.trim_start_matches("pg_catalog.").replace("information_schema.", "information_schema_")
}

/// Whether every row of the query needs a row of a catalog in which Ballpark has nothing.
fn is_empty(body: &SetExpr) -> bool {
    let is_absent = |relation: &TableFactor| match relation {
        TableFactor::Table { name, args: None, .. } => {
            let name = plain_name(name);
            (name.starts_with("pg_") || name.starts_with("information_schema_")) && !has_view(&name)
                || ["pg_attrdef", "pg_description", "pg_index"].contains(&name.as_str())
        }
        TableFactor::Derived { subquery, .. } => is_empty(&subquery.body),
        _ => false,
    };
    let is_inner =
        |join: &&ast::Join| matches!(join.join_operator, JoinOperator::Join(_) | JoinOperator::Inner(_));
    match body {
        SetExpr::Select(select) => select.from.iter().any(|from| {
            is_absent(&from.relation)
                || from.joins.iter().filter(is_inner).any(|join| is_absent(&join.relation))
        }),
        SetExpr::SetOperation { left, right, .. } => is_empty(left) && is_empty(right),
        SetExpr::Query(query) => is_empty(&query.body),
        _ => false,
    }
}

/// Gives every selected expression a name of its own, which DataFusion demands, and returns the names.
fn name_columns(body: &mut SetExpr) -> Vec<Ident> {
    let select = match body {
        SetExpr::Select(select) => select,
        SetExpr::SetOperation { left, .. } => return name_columns(left),
        SetExpr::Query(query) => return name_columns(&mut query.body),
        _ => return Vec::new(),
    };
    let mut names: Vec<Ident> = Vec::new();
    for item in &mut select.projection {
        let (expr, name) = match &*item {
            SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias.clone())),
            SelectItem::UnnamedExpr(expr @ Expr::Identifier(name)) => (expr, Some(name.clone())),
            SelectItem::UnnamedExpr(expr @ Expr::CompoundIdentifier(parts)) => (expr, parts.last().cloned()),
            SelectItem::UnnamedExpr(expr @ Expr::Function(call)) => {
                (expr, Some(plain_name(&call.name).as_str().into()))
            }
            SelectItem::UnnamedExpr(expr) => (expr, None),
            _ => continue,
        };
        let name = name.filter(|name| !names.contains(name));
        let alias = name.unwrap_or_else(|| Ident::new(format!("column{}", names.len() + 1)));
        names.push(alias.clone());
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
    }
    names
}

pub struct MakePlain;

impl VisitorMut for MakePlain {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let names = name_columns(&mut query.body);
        if is_empty(&query.body) {
            let columns: Vec<_> = names.iter().map(|name| format!("NULL AS {name}")).collect();
            let columns = if columns.is_empty() { "NULL".into() } else { columns.join(", ") };
            if let Ok(nothing) = parse(&format!("SELECT {columns} WHERE false")) {
                *query = nothing;
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, name: &mut ObjectName) -> ControlFlow<()> {
        *name = Ident::new(plain_name(name)).into();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if matches!(expr, Expr::Subquery(query) if is_empty(&query.body)) {
            *expr = Expr::value(Value::Null);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::Cast { expr: name, data_type: ast::DataType::Regclass, .. }
                if matches!(**name, Expr::Value(_)) =>
            {
                // The id of a table that is given by name. Clients ask this of PostgreSQL's own catalogs.
                *expr = Expr::value(Value::Null);
            }
            Expr::Collate { expr: inner, .. }
            | Expr::Cast {
                expr: inner,
                data_type: ast::DataType::Custom(..) | ast::DataType::Regclass,
                ..
            } => {
                *expr = (**inner).clone();
            }
            Expr::BinaryOp { op, .. } if op.to_string() == "OPERATOR(pg_catalog.~)" => {
                *op = BinaryOperator::PGRegexMatch;
            }
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
                if let Expr::Array(values) = &**right {
                    *expr = Expr::InList { expr: left.clone(), list: values.elem.clone(), negated: false };
                }
            }
            Expr::Function(call) => match constant(&plain_name(&call.name)) {
                Some(value) => *expr = Expr::value(value),
                None => call.name = Ident::new(plain_name(&call.name)).into(),
            },
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
