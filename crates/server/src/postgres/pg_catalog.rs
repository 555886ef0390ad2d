//! Answering what psql's `\d` and a BI tool's table browser ask of `pg_catalog`.
//!
//! They ask in SQL, so the catalog is a few views of the snapshot, which DataFusion queries right here. Their
//! SQL leans on much that only PostgreSQL has, so it is first made plain: casts to object ids and collations
//! go, functions about owners and visibility become constants, and a query over a catalog in which Ballpark
//! has nothing (indexes, triggers, policies) is known to be empty without being understood.

use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Int64Type};
use ballpark_catalog::Snapshot;
use ballpark_error::{Error, Result};
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, Ident, JoinOperator, ObjectName, Query, SelectItem, SetExpr, Statement,
    TableFactor, Value, VisitMut, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use pgwire::api::Type;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::values::pg_type;
use super::wire::SERVER_VERSION;
use crate::text;

/// These queries run on the coordinator, outside the scheduler, so they are kept small.
const MAX_TOKENS: usize = 2000;
const MAX_MEMORY: usize = 64 << 20;
const MAX_ROWS: usize = 1_000_000;
const MAX_TIME: Duration = Duration::from_secs(5);
/// Lower object ids are PostgreSQL's own.
const FIRST_OID: i64 = 16_384;

static TURNS: Semaphore = Semaphore::const_new(2);
static VIEWS: LazyLock<Vec<&str>> = LazyLock::new(|| text::statements(include_str!("pg_catalog.sql")));

pub fn is_asked_by(sql: &str) -> bool {
    let tokens = text::tokens(sql).unwrap_or_default();
    let word = |at: usize| match tokens.get(at) {
        Some((Token::Word(word), _)) => word.value.to_lowercase(),
        _ => String::new(),
    };
    let is_call = |at: usize| matches!(tokens.get(at + 1), Some((Token::LParen, _)));
    (0..tokens.len()).any(|at| match word(at).as_str() {
        "pg_catalog" | "information_schema" => true,
        "from" | "join" => has_view(&word(at + 1)),
        name => is_call(at) && constant(name).is_some(),
    })
}

pub async fn answer(sql: &str, snapshot: Arc<Snapshot>) -> Result<RecordBatch> {
    let too_large = || Error::user("too_large", "this is too much to ask of the PostgreSQL catalog");
    if text::tokens(sql).is_none_or(|tokens| tokens.len() > MAX_TOKENS) {
        return Err(too_large());
    }
    let mut query = parse(sql)?;
    let _ = VisitMut::visit(&mut query, &mut MakePlain);
    let asking = async move {
        let frame = context(&snapshot).await?.sql(&query.to_string()).await?.limit(0, Some(MAX_ROWS))?;
        let schema = frame.schema().inner().clone();
        Ok(concat_batches(&schema, &frame.collect().await?)?)
    };
    // A join can compute for long without yielding, so it is kept off the threads that serve clients.
    let aside = async {
        let (turn, runtime) = (TURNS.acquire().await.map_err(Error::bug)?, Handle::current());
        let running = spawn_blocking(move || (runtime.block_on(timeout(MAX_TIME, asking)), turn).0);
        running.await.map_err(Error::bug)?.map_err(|_| too_large())?
    };
    timeout(2 * MAX_TIME, aside).await.map_err(|_| too_large())?
}

/// Only a query is let through: DataFusion's other statements read and write files.
fn parse(sql: &str) -> Result<Query> {
    let statements =
        Parser::parse_sql(&PostgreSqlDialect {}, sql).map_err(|error| Error::user("bad_sql", error))?;
    match <[_; 1]>::try_from(statements) {
        Ok([Statement::Query(query)]) => Ok(*query),
        _ => Err(Error::user("unsupported", "the PostgreSQL catalog can only be read")),
    }
}

async fn context(snapshot: &Snapshot) -> Result<SessionContext> {
    let config =
        SessionConfig::new().with_target_partitions(1).set_str("datafusion.sql_parser.dialect", "postgresql");
    let disk = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(MAX_MEMORY, 1.0).with_disk_manager_builder(disk);
    let context = SessionContext::new_with_config_rt(config, runtime.build_arc()?);
    // Nothing may make much out of little.
    for name in context.state().scalar_functions().keys() {
        if !["nullif", "coalesce", "lower", "upper", "substr", "concat", "length"].contains(&name.as_str()) {
            context.deregister_udf(name);
        }
    }
    ["generate_series", "range"].into_iter().for_each(|name| context.deregister_udtf(name));
    context.register_udf(format_type());

    let oid = |id: u64| FIRST_OID + id as i64;
    let tables: Vec<_> = snapshot.tables.values().collect();
    let rows = [
        ("oid", numbers(tables.iter().map(|table| oid(table.id)))),
        ("name", names(tables.iter().map(|table| &table.name))),
        ("row_count", numbers(tables.iter().map(|table| table.rows() as i64))),
    ];
    context.register_batch("ballpark_tables", RecordBatch::try_from_iter(rows)?)?;
    let columns = tables
        .iter()
        .flat_map(|table| (1..).zip(table.schema.fields()).map(|(at, field)| (table.id, at, field)));
    let columns: Vec<_> = columns.collect();
    let types = || columns.iter().map(|(.., field)| pg_type(field.data_type()));
    let rows = [
        ("table_oid", numbers(columns.iter().map(|(table, ..)| oid(*table)))),
        ("place", numbers(columns.iter().map(|(_, at, _)| *at))),
        ("name", names(columns.iter().map(|(.., field)| field.name()))),
        ("type_oid", numbers(types().map(|(kind, _)| kind.oid().into()))),
        ("type_modifier", numbers(types().map(|(_, modifier)| modifier.into()))),
    ];
    context.register_batch("ballpark_columns", RecordBatch::try_from_iter(rows)?)?;
    for view in VIEWS.iter() {
        context.sql(view).await?;
    }
    Ok(context)
}

fn numbers(values: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

fn names<'a>(values: impl Iterator<Item = &'a String>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values))
}

fn format_type() -> ScalarUDF {
    let name = |(oid, modifier): (Option<i64>, Option<i64>)| {
        Some(match (Type::from_oid(oid?.try_into().ok()?)?, modifier) {
            (Type::BOOL, _) => "boolean".into(),
            (Type::INT2, _) => "smallint".into(),
            (Type::INT4, _) => "integer".into(),
            (Type::INT8, _) => "bigint".into(),
            (Type::FLOAT4, _) => "real".into(),
            (Type::FLOAT8, _) => "double precision".into(),
            (Type::TIMESTAMP, _) => "timestamp without time zone".into(),
            (Type::NUMERIC, Some(modifier @ 4..)) => {
                format!("numeric({},{})", modifier >> 16, (modifier - 4) & 0xffff)
            }
            (other, _) => other.name().to_owned(),
        })
    };
    let function = move |arguments: &[ColumnarValue]| {
        let arguments = ColumnarValue::values_to_arrays(arguments)?;
        let [oids, modifiers] = [0, 1].map(|at| arguments[at].as_primitive::<Int64Type>());
        Ok(ColumnarValue::Array(Arc::new(oids.iter().zip(modifiers).map(name).collect::<StringArray>())))
    };
    create_udf(
        "format_type",
        vec![DataType::Int64; 2],
        DataType::Utf8,
        Volatility::Immutable,
        Arc::new(function),
    )
}

fn has_view(name: &str) -> bool {
    VIEWS.iter().any(|view| view.split_whitespace().nth(2) == Some(name))
}

/// The value of a function that is the same for everything in Ballpark.
fn constant(function: &str) -> Option<Value> {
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
        "pg_get_expr" | "obj_description" | "col_description" | "pg_size_pretty" => Value::Null,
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
                || ["pg_attrdef", "pg_description"].contains(&name.as_str())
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

struct MakePlain;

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
            Expr::Function(call) => match constant(&plain_name(&call.name)) {
                Some(value) => *expr = Expr::value(value),
                None => call.name = Ident::new(plain_name(&call.name)).into(),
            },
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
