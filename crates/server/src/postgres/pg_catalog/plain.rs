//! Rewriting what only PostgreSQL understands.
//!
//! Casts to object ids and collations go, functions about owners and visibility become constants, and whatever
//! depends on an `absent` catalog becomes empty or NULL.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use ballpark_error::{Code, Error, Result};
use ballpark_sql::visit::{visit_expressions, visit_expressions_mut, visit_relations};
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, Ident,
    ObjectName, Query, SelectItem, SetExpr, Value, VisitorMut,
};
use datafusion::sql::sqlparser::keywords::{RESERVED_FOR_COLUMN_ALIAS, RESERVED_FOR_TABLE_ALIAS};

use super::{Listing, Relation, absent, has_view, oid, parse, plain_name, privileges};
use crate::postgres::settings::{SERVER_VERSION, Shown};

pub const IS_VISIBLE: &str = "pg_table_is_visible";
const CURRENT_SCHEMA: &str = "current_schema";

/// The value of a function that is the same for everything in Ballpark.
pub fn constant(function: &str) -> Option<Value> {
    Some(match function {
        "pg_type_is_visible" => Value::Boolean(true),
        "pg_is_other_temp_schema" => Value::Boolean(false),
        "pg_get_userbyid" | "current_database" => text("ballpark"),
        "pg_encoding_to_char" => text("UTF8"),
        "version" => text(&format!("PostgreSQL {SERVER_VERSION} (Ballpark {})", env!("CARGO_PKG_VERSION"))),
        "array_to_string" | "pg_advisory_unlock_all" => text(""),
        "pg_my_temp_schema" | "pg_backend_pid" => Value::Number("0".into(), false),
        "pg_get_expr" | "obj_description" | "col_description" | "pg_size_pretty" | "to_regtype"
        | "current_schemas" | "current_setting" | "pg_get_viewdef" => Value::Null,
        _ => return None,
    })
}

/// JDBC's `getSQLKeywords` asks for those that are not in a list, which is longer than a text may be. This selects the answer.
pub fn keywords_for_jdbc(sql: &str) -> Option<String> {
    const START: &str =
        "select string_agg(word, ',') from pg_catalog.pg_get_keywords() where word <> ALL ('{";
    let standard = BTreeSet::from_iter(sql.strip_prefix(START)?.strip_suffix("}'::text[])")?.split(','));
    let reserved = RESERVED_FOR_TABLE_ALIAS.iter().chain(RESERVED_FOR_COLUMN_ALIAS);
    let mut ours = BTreeSet::from_iter(reserved.map(|word| format!("{word:?}").to_lowercase()));
    ours.retain(|word| !standard.contains(word.as_str()));
    Some(format!("SELECT '{}' AS string_agg", Vec::from_iter(ours).join(",")))
}

/// Whether only this catalog knows the function.
pub fn is_postgresqls(function: &str) -> bool {
    constant(function).is_some()
        || [IS_VISIBLE, CURRENT_SCHEMA].contains(&function)
        || privileges::FUNCTIONS.contains(&function)
}

/// The schema, if any, and the table that a text such as `public."Orders"` names.
pub fn table_named(name: &str) -> (Option<String>, String) {
    ballpark_sql::parts_in_sql(name).unwrap_or_else(|| (None, name.to_lowercase()))
}

/// All that [`table_named`] may give for this one.
pub fn names_of(relation: &Relation) -> impl Iterator<Item = (Option<String>, String)> {
    let schemas = [Some(relation.namespace.clone())].into_iter().chain(relation.is_visible.then_some(None));
    schemas.map(|schema| (schema, relation.name.clone()))
}

/// Few functions are known here. A query that names no catalog came only for one such as `version()`, and whatever else
/// it computes must not get another answer for that.
pub fn require_no_computing(query: &Query) -> Result<()> {
    use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus};
    let found = |is_found| if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    let computes = |expr: &Expr| match expr {
        Expr::BinaryOp { op, .. } => matches!(op, Plus | Minus | Multiply | Divide | Modulo),
        Expr::Cast { expr, .. } => matches!(**expr, Expr::Value(_)) && string(expr).is_none(),
        Expr::Function(call) => {
            let (name, sound) =
                (plain_name(&call.name), ["format_type", "coalesce", "nullif", "lower", "upper"]);
            !sound.contains(&name.as_str()) && !is_postgresqls(&name)
        }
        Expr::Array(_) | Expr::Substring { .. } | Expr::Interval(_) => true,
        _ => false,
    };
    let is_alone = visit_relations(query, |_| found(true)).is_continue();
    if visit_expressions(query, |expr| found(is_alone && computes(expr))).is_break() {
        let advice = "select it in a query of its own";
        return Err(Error::user(
            Code::Unsupported,
            format!("this cannot be computed beside PostgreSQL's catalog or one of its functions; {advice}"),
        ));
    }
    Ok(())
}

/// A table whose name is like a catalog's would be taken for one. As in PostgreSQL, a catalog that is there comes first.
pub fn require_no_table(query: &Query, tables: &[Relation]) -> Result<()> {
    let found = visit_relations(query, |name| {
        let plain = plain_name(name);
        let is_like_a_catalog = ["information_schema_", "ballpark_"].iter().any(|it| plain.starts_with(it))
            || plain.starts_with("pg_") && !has_view(&plain);
        let is_table = name.0.len() == 1 && tables.iter().any(|table| table.name.to_lowercase() == plain);
        if is_like_a_catalog && is_table { ControlFlow::Break(plain) } else { ControlFlow::Continue(()) }
    });
    found.break_value().map_or(Ok(()), |table| {
        let why = "cannot be read beside PostgreSQL's catalog or one of its functions";
        Err(Error::user(Code::Unsupported, format!("{table} {why}; select that in a query of its own")))
    })
}

/// The query as text that means the same. Left to itself, sqlparser prints `- -1` as a comment.
pub fn printed(mut query: Query) -> String {
    ballpark_sql::make_printable(&mut query);
    let _ = visit_expressions_mut(&mut query, |expr| {
        if let Expr::UnaryOp { expr: inner, .. } = expr
            && matches!(**inner, Expr::UnaryOp { .. })
        {
            **inner = Expr::Nested(inner.clone())
        }
        ControlFlow::<()>::Continue(())
    });
    query.to_string()
}

/// Whether it has any value of the query's own, or of a catalog that is there. The constant of a function that
/// only formats its argument stands for what is absent, and is wrong for such a value.
fn has_values(argument: &Expr) -> bool {
    let own = |expr: &Expr| match expr {
        Expr::Value(literal) if literal.value != Value::Null => ControlFlow::Break(()),
        Expr::Function(call) if plain_name(&call.name) == "array_agg" => ControlFlow::Break(()),
        Expr::Array(array) if !array.elem.iter().all(is_null) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    let present = |name: &ObjectName| {
        if has_view(&plain_name(name)) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    let has_subquery = visit_relations(argument, |_| ControlFlow::Break(())).is_break();
    if has_subquery {
        visit_relations(argument, present).is_break()
    } else {
        visit_expressions(argument, own).is_break()
    }
}

/// Ballpark does not tell the sizes that `pg_table_size` and its like would.
fn is_unknown_size(argument: &Expr) -> bool {
    let size = |expr: &Expr| match expr {
        Expr::Function(call) if plain_name(&call.name).ends_with("_size") => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    is_null(argument) || visit_expressions(argument, size).is_break()
}

/// For a type that is named as `pg_catalog.text` is. A cast to any other, such as an object id, changes no value.
fn plain_type(name: &str) -> Option<ast::DataType> {
    Some(match name {
        "text" | "varchar" | "name" => ast::DataType::Text,
        "int2" => ast::DataType::SmallInt(None),
        "int4" => ast::DataType::Int(None),
        "int8" => ast::DataType::BigInt(None),
        "float8" => ast::DataType::DoublePrecision,
        "bool" => ast::DataType::Boolean,
        _ => return None,
    })
}

fn text(text: &str) -> Value {
    Value::SingleQuotedString(text.into())
}

fn string(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Value(literal) => literal.value.clone().into_string(),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => string(inner),
        _ => None,
    }
}

fn is_null(expr: &Expr) -> bool {
    match expr {
        Expr::Value(literal) => literal.value == Value::Null,
        Expr::Nested(inner) => is_null(inner),
        _ => false,
    }
}

/// The items of `ARRAY['a', 'b']` or of `'{a,b}'`.
fn items(array: &Expr) -> Option<Vec<Expr>> {
    match array {
        Expr::Array(values) => Some(values.elem.clone()),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => items(inner),
        literal => {
            let list = string(literal)?;
            let list = list.strip_prefix('{')?.strip_suffix('}')?.split(',');
            Some(list.map(|item| Expr::value(text(item.trim().trim_matches('"')))).collect())
        }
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

/// DataFusion runs a correlated subquery for a value only if it is an aggregate. Of one row, the greatest will do.
fn aggregate(query: &mut Query) {
    if let SetExpr::Select(select) = &mut *query.body
        && let [SelectItem::ExprWithAlias { expr, .. }] = &mut select.projection[..]
        && !matches!(expr, Expr::Function(_))
        && query.limit_clause.is_none()
        && select.group_by == GroupByExpr::Expressions(Vec::new(), Vec::new())
        && let Ok(greatest) = parse(&format!("SELECT max({expr})"))
        && let SetExpr::Select(greatest) = *greatest.body
    {
        select.projection = greatest.projection;
    }
}

pub struct MakePlain<'a> {
    listing: &'a Listing,
    settings: &'a Shown,
    /// For each query that is being visited, the tables that were removed from it.
    removed: Vec<Vec<String>>,
}

impl<'a> MakePlain<'a> {
    pub fn new(listing: &'a Listing, settings: &'a Shown) -> Self {
        Self { listing, settings, removed: Vec::new() }
    }

    /// The id of a table that is given by name. Clients also ask this of PostgreSQL's own catalogs, which have none.
    fn oid(&self, name: &str) -> Value {
        let name = table_named(name);
        let found = self.listing.relations.iter().find(|relation| names_of(relation).any(|it| it == name));
        found.map_or(Value::Null, |relation| Value::Number(oid(relation).to_string(), false))
    }

    fn current_schema(&self) -> Expr {
        Expr::value(self.listing.path.first().map_or(Value::Null, |it| text(it)))
    }

    fn plain(&self, expr: &mut Expr) -> Option<Expr> {
        let null = || Expr::value(Value::Null);
        match expr {
            Expr::CompoundIdentifier(parts) => {
                if parts.len() == 3 && ["pg_catalog", "information_schema"].contains(&parts[0].value.as_str())
                {
                    let table = plain_name(&parts.drain(..2).collect::<Vec<_>>().into());
                    parts.insert(0, Ident::new(table));
                }
                self.removed
                    .iter()
                    .flatten()
                    .any(|table| parts[0].value.eq_ignore_ascii_case(table))
                    .then(null)
            }
            Expr::Identifier(name) if name.value.eq_ignore_ascii_case(CURRENT_SCHEMA) => {
                Some(self.current_schema())
            }
            Expr::Cast { expr: inner, data_type: ast::DataType::Regclass, .. } => {
                Some(string(inner).map_or_else(|| (**inner).clone(), |name| Expr::value(self.oid(&name))))
            }
            Expr::Cast { data_type, .. }
                if let ast::DataType::Custom(name, _) = &*data_type
                    && let Some(plain) = plain_type(&plain_name(name)) =>
            {
                *data_type = plain;
                None
            }
            Expr::Collate { expr: inner, .. }
            | Expr::Cast { expr: inner, data_type: ast::DataType::Custom(..), .. } => Some((**inner).clone()),
            Expr::BinaryOp { op, .. } if op.to_string() == "OPERATOR(pg_catalog.~)" => {
                *op = BinaryOperator::PGRegexMatch;
                None
            }
            // As in any other query, `/` does not round down.
            Expr::BinaryOp { left, op: BinaryOperator::Divide, right } => {
                for side in [left, right] {
                    let (expr, data_type) = (side.clone(), ast::DataType::DoublePrecision);
                    **side =
                        Expr::Cast { kind: ast::CastKind::Cast, expr, data_type, array: false, format: None };
                }
                None
            }
            // A function is known here by its name. As an id, it is never 0.
            Expr::BinaryOp { left, op: BinaryOperator::NotEq, right }
                if ["typreceive", "typsend"].contains(&left.to_string().as_str())
                    && right.to_string() == "0" =>
            {
                Some(Expr::value(Value::Boolean(true)))
            }
            // DataFusion's only escape is the backslash. Tools count on it being the default, as it is in PostgreSQL.
            Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. } => {
                let escape = escape_char
                    .replace(text("\\").into())?
                    .value
                    .into_string()
                    .filter(|escape| !escape.is_empty())?;
                let _ = visit_expressions_mut(pattern, |part| {
                    if let (Expr::Value(_), Some(old)) = (&*part, string(part)) {
                        *part = Expr::value(text(&old.replace(&escape, "\\")));
                    }
                    ControlFlow::<()>::Continue(())
                });
                None
            }
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
                Some(Expr::InList { expr: left.clone(), list: items(right)?, negated: false })
            }
            Expr::CompoundFieldAccess { root, .. } if is_null(root) => Some(null()),
            Expr::Case { conditions, else_result, .. } => {
                let mut results = conditions.iter().map(|when| &when.result).chain(else_result.as_deref());
                results.all(is_null).then(null)
            }
            Expr::Subquery(query) => {
                aggregate(query);
                None
            }
            Expr::Function(call) if plain_name(&call.name) == CURRENT_SCHEMA => Some(self.current_schema()),
            Expr::Function(call) => {
                let name = plain_name(&call.name);
                call.name = Ident::new(&name).into();
                if let FunctionArguments::List(list) = &mut call.args
                    && privileges::FUNCTIONS.contains(&name.as_str())
                    && let [user, _, _] = &list.args[..]
                    && ["current_user", "session_user", "current_role", "user"]
                        .contains(&user.to_string().to_lowercase().as_str())
                {
                    list.args.remove(0);
                }
                // Its second argument only asks for a layout.
                if let FunctionArguments::List(list) = &mut call.args
                    && name == super::constraints::DEFINITION
                {
                    list.args.truncate(1);
                }
                let first = match &call.args {
                    FunctionArguments::List(list) => list.args.first(),
                    _ => None,
                };
                let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(first))) = first else {
                    return constant(&name).map(Expr::value);
                };
                let is_known_size = name == "pg_size_pretty" && !is_unknown_size(first);
                if is_known_size || name == "array_to_string" && has_values(first) {
                    return None;
                }
                // NULL would say that it is not set. `SHOW` gives it.
                if name == "current_setting"
                    && string(first).is_some_and(|it| it.to_lowercase().starts_with("ballpark."))
                {
                    return None;
                }
                let setting = || {
                    self.settings
                        .get(string(first)?.to_lowercase().as_str())
                        .filter(|_| name == "current_setting")
                };
                let is_strict = !["coalesce", "count"].contains(&name.as_str());
                let known = setting().map(|value| text(value)).or(constant(&name)).map(Expr::value);
                known.or_else(|| (is_strict && is_null(first)).then(null))
            }
            _ => None,
        }
    }
}

impl VisitorMut for MakePlain<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let names = name_columns(&mut query.body);
        if absent::is_empty(query, &[]) {
            let columns: Vec<_> = names.iter().map(|name| format!("NULL AS {name}")).collect();
            let columns = if columns.is_empty() { "NULL".into() } else { columns.join(", ") };
            if let Ok(nothing) = parse(&format!("SELECT {columns} WHERE false")) {
                *query = nothing;
            }
        }
        self.removed.push(Vec::new());
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        absent::total_nothing(select);
        if let Some(removed) = self.removed.last_mut() {
            *removed = absent::remove_outer_joins(select);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.removed.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, name: &mut ObjectName) -> ControlFlow<()> {
        *name = Ident::new(plain_name(name)).into();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::Subquery(query) if absent::is_empty(query, &[]) => *expr = Expr::value(Value::Null),
            Expr::Subquery(query) => {
                if let Some(value) = absent::value_of_total(query) {
                    *expr = value;
                }
            }
            // JDBC finds a type's class by its bare name, which it uses only if the type is on the path.
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. }
                if let Expr::Function(call) = &**right
                    && plain_name(&call.name) == "current_schemas" =>
            {
                let has_implicit = call.args.to_string().eq_ignore_ascii_case("(true)");
                let path = self.listing.path.iter().map(String::as_str);
                let schemas = has_implicit.then_some("pg_catalog").into_iter().chain(path);
                let list = Vec::from_iter(schemas.map(|it| Expr::value(text(it))));
                *expr = match list.is_empty() {
                    true => Expr::value(Value::Boolean(false)),
                    false => Expr::InList { expr: left.clone(), list, negated: false },
                };
            }
            Expr::Exists { subquery, negated } if absent::is_empty(subquery, &[]) => {
                *expr = Expr::value(Value::Boolean(*negated));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Some(plain) = self.plain(expr) {
            *expr = plain;
        }
        ControlFlow::Continue(())
    }
}
