//! Answering what psql's `\d` and a BI tool's table browser ask of `pg_catalog`.
//!
//! They ask in SQL, so the catalog is a few views of the snapshot, which DataFusion queries right here. Their
//! SQL is first made `plain`.

mod absent;
mod constraints;
mod plain;
mod privileges;

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, StringArray};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Int64Type};
use ballpark_cluster::{Caller, Coordinator, execute_here};
use ballpark_error::{Code, Error, Result};
use datafusion::execution::FunctionRegistry;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion::sql::sqlparser::ast::{
    Expr, ObjectName, Query, Statement, TypedString, Visit, VisitMut, Visitor,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::Token;
use futures::TryStreamExt;
use pgwire::api::Type;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use self::plain::{MakePlain, is_postgresqls};
use super::settings::Shown;
use super::values::column_type;
use crate::relations::{Listing, Relation, id_of};
use crate::text;

/// These queries run on the coordinator, outside the scheduler, so they are kept small.
const MAX_SQL_BYTES: usize = 16 << 10;
/// Each `||` may double a string.
const MAX_DOUBLINGS: usize = 4;
const MAX_DEPTH: usize = 100;
const BATCH_ROWS: usize = 32;
const MAX_MEMORY: usize = 64 << 20;
const MAX_TIME: Duration = Duration::from_secs(5);
/// Lower object ids are PostgreSQL's own.
const FIRST_OID: i64 = 16_384;

static VIEWS: LazyLock<Vec<&str>> = LazyLock::new(|| text::statements(include_str!("views.sql")));

fn oid(relation: &Relation) -> i64 {
    FIRST_OID + i64::from(relation.id)
}

fn namespace_oid(name: &str) -> i64 {
    const OF_PUBLIC: i64 = 2200;
    if name == ballpark_catalog::PUBLIC_SCHEMA { OF_PUBLIC } else { id_of(name).into() }
}

pub fn is_asked_by(sql: &str) -> bool {
    let tokens = text::tokens(sql).unwrap_or_default();
    let word = |at: usize| match tokens.get(at) {
        Some((Token::Word(word), _)) => word.value.to_lowercase(),
        _ => String::new(),
    };
    // A table's columns may follow its name in brackets too.
    let names_a_table = |at: usize| match tokens.get(at.wrapping_sub(1)) {
        Some((Token::Period, _)) => word(at.wrapping_sub(2)) != "pg_catalog",
        _ => ["into", "table", "exists", "view", "as", "with", "recursive"]
            .contains(&word(at.wrapping_sub(1)).as_str()),
    };
    let is_call = |at: usize| matches!(tokens.get(at + 1), Some((Token::LParen, _))) && !names_a_table(at);
    (0..tokens.len()).any(|at| match word(at).as_str() {
        "pg_catalog" | "information_schema" => true,
        "from" | "join" => has_view(&word(at + 1)) || word(at + 1) == constraints::CATALOG,
        "current_schema" => true,
        name => is_call(at) && is_postgresqls(name),
    })
}

fn too_large() -> Error {
    Error::user(Code::TooLarge, "this is too much to ask of the PostgreSQL catalog")
}

pub async fn answer(
    sql: &str,
    listing: Listing,
    settings: Shown,
    coordinator: &Coordinator,
    caller: &Caller,
) -> Result<RecordBatch> {
    if sql.len() > MAX_SQL_BYTES {
        return Err(too_large());
    }
    // With nothing in `pg_stat_activity`, these would seem to succeed.
    if ["pg_cancel_backend", "pg_terminate_backend"].iter().any(|name| sql.contains(name)) {
        return Err(Error::user(
            Code::Unsupported,
            "to stop another connection's query, use `ballpark cancel`",
        ));
    }
    let (listing, begun) = (Arc::new(listing), Notify::new());
    let asking = coordinator.compute_listing(caller, || {
        begun.notify_one();
        ask(sql.into(), listing.clone(), settings.clone(), caller.clone())
    });
    let overdue = async {
        if timeout(2 * MAX_TIME, begun.notified()).await.is_ok() {
            sleep(MAX_TIME).await;
        }
    };
    tokio::select! {
        rows = asking => rows,
        () = overdue => Err(too_large()),
    }
}

async fn ask(sql: String, listing: Arc<Listing>, settings: Shown, caller: Caller) -> Result<RecordBatch> {
    let sql = plain::keywords_for_jdbc(&sql).unwrap_or(sql);
    // The planner's limits on size hold at once. What it does not support may yet be rewritten away.
    ballpark_plan::check_limits(&sql)
        .or_else(|error| (error.code == Code::Unsupported).then_some(()).ok_or(error))?;
    let mut query = parse(&sql)?;
    if Visit::visit(&query, &mut Depth(0)).is_break() {
        return Err(too_large());
    }
    plain::require_no_computing(&query)?;
    plain::require_no_table(&query, &listing.relations)?;
    constraints::offer_to(&mut query, &sql);
    let _ = VisitMut::visit(&mut query, &mut MakePlain::new(&listing, &settings));
    let plain = plain::printed(query);
    ballpark_plan::check_limits(&plain)?;
    if may_multiply(&plain) {
        return Err(too_large());
    }
    let mut session = context(&listing, &settings, &caller).await?.state();
    // Its numbers are those of any other query: none wraps round or is cut short.
    session.register_expr_planner(Arc::new(ballpark_sql::Dialect))?;
    let plan = ballpark_sql::adapt(session.create_logical_plan(&plain).await?)?;
    let mut rows = execute_here(&session, session.optimize(&plan)?).await?;
    let (mut batches, mut bytes) = (Vec::new(), 0);
    while let Some(batch) = rows.try_next().await? {
        let sizes = batch.columns().iter().map(|column| column.to_data().get_slice_memory_size());
        bytes += sizes.sum::<Result<usize, _>>()?;
        if bytes > MAX_MEMORY {
            return Err(too_large());
        }
        batches.push(batch);
    }
    Ok(concat_batches(&rows.schema(), &batches)?)
}

/// A WITH can use each of its tables twice in the next, or recur. Clients have one only over `absent` catalogs.
fn may_multiply(sql: &str) -> bool {
    let doublings = |(token, _): (Token, _)| match token {
        Token::Word(word) if word.keyword == Keyword::WITH => MAX_DOUBLINGS + 1,
        token => usize::from(token == Token::StringConcat),
    };
    text::tokens(sql).into_iter().flatten().map(doublings).sum::<usize>() > MAX_DOUBLINGS
}

/// Stops at an expression that is too deep to copy or print, or that makes an array of whatever size it names.
struct Depth(usize);

impl Visitor for Depth {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.0 += 1;
        let is_sized = match expr {
            Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => {
                data_type.to_string().split('[').skip(1).any(|rest| !rest.starts_with(']'))
            }
            _ => false,
        };
        if self.0 > MAX_DEPTH || is_sized { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.0 -= 1;
        ControlFlow::Continue(())
    }
}

/// Only a query is let through: DataFusion's other statements read and write files.
fn parse(sql: &str) -> Result<Query> {
    match ballpark_sql::as_written(sql)? {
        Statement::Query(query) => Ok(*query),
        _ => Err(Error::user(Code::Unsupported, "the PostgreSQL catalog can only be read")),
    }
}

async fn context(listing: &Listing, settings: &Shown, caller: &Caller) -> Result<SessionContext> {
    let (tables, namespaces) = (&listing.relations, listing.namespaces.keys());
    let config = SessionConfig::new()
        .with_target_partitions(1)
        .with_batch_size(BATCH_ROWS)
        .set_bool("datafusion.sql_parser.parse_float_as_decimal", true)
        .set_str("datafusion.sql_parser.dialect", "postgresql");
    let disk = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(MAX_MEMORY, 1.0).with_disk_manager_builder(disk);
    let context = SessionContext::new_with_config_rt(config, runtime.build_arc()?);
    // Nothing may make much out of little.
    for name in context.state().scalar_functions().keys() {
        if !["nullif", "coalesce", "lower", "upper", "substr", "length"].contains(&name.as_str()) {
            context.deregister_udf(name);
        }
    }
    ["array_agg", "string_agg"].into_iter().for_each(|name| context.deregister_udaf(name));
    ["generate_series", "range"].into_iter().for_each(|name| context.deregister_udtf(name));
    context.register_udf(constraints::definition(tables));
    context.register_udf(format_type());
    context.register_udf(table_is_visible(tables));
    privileges::functions(listing, caller).into_iter().for_each(|function| context.register_udf(function));

    let rows =
        [("oid", numbers(namespaces.clone().map(|it| namespace_oid(it)))), ("name", names(namespaces))];
    context.register_batch("ballpark_schemas", RecordBatch::try_from_iter(rows)?)?;
    let rows = [
        ("oid", numbers(tables.iter().map(oid))),
        ("schema_oid", numbers(tables.iter().map(|table| namespace_oid(&table.namespace)))),
        ("schema_name", names(tables.iter().map(|table| &table.namespace))),
        ("name", names(tables.iter().map(|table| &table.name))),
        ("kind", names(tables.iter().map(|table| if table.is_view { "v" } else { "r" }))),
        ("row_count", numbers(tables.iter().map(|table| table.rows as i64))),
    ];
    context.register_batch("ballpark_tables", RecordBatch::try_from_iter(rows)?)?;
    let columns = tables
        .iter()
        .flat_map(|table| (1..).zip(table.schema.fields()).map(|(at, field)| (oid(table), at, field)));
    let columns: Vec<_> = columns.collect();
    let types = || columns.iter().map(|(.., field)| column_type(field));
    let rows = [
        ("table_oid", numbers(columns.iter().map(|(table, ..)| *table))),
        ("place", numbers(columns.iter().map(|(_, at, _)| *at))),
        ("name", names(columns.iter().map(|(.., field)| field.name()))),
        ("key_place", numbers(tables.iter().flat_map(key_places))),
        ("type_oid", numbers(types().map(|(kind, _)| kind.oid().into()))),
        ("type_modifier", numbers(types().map(|(_, modifier)| modifier.into()))),
    ];
    context.register_batch("ballpark_columns", RecordBatch::try_from_iter(rows)?)?;
    let rows = [("name", names(settings.keys())), ("setting", names(settings.values()))];
    context.register_batch("ballpark_settings", RecordBatch::try_from_iter(rows)?)?;
    for view in VIEWS.iter() {
        context.sql(view).await?;
    }
    Ok(context)
}

/// For each column, its place in the primary key, from 1, or else 0.
fn key_places(table: &Relation) -> impl Iterator<Item = i64> {
    (0..table.schema.fields().len())
        .map(|at| table.key.iter().position(|&it| it == at).map_or(0, |place| place as i64 + 1))
}

fn numbers(values: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

fn names(values: impl Iterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values))
}

fn table_is_visible(tables: &[Relation]) -> ScalarUDF {
    let hidden: HashSet<_> = tables.iter().filter(|table| !table.is_visible).map(oid).collect();
    let function = move |arguments: &[ColumnarValue]| {
        let oids = ColumnarValue::values_to_arrays(arguments)?;
        let answers =
            BooleanArray::from_unary(oids[0].as_primitive::<Int64Type>(), |oid| !hidden.contains(&oid));
        Ok(ColumnarValue::Array(Arc::new(answers)))
    };
    create_udf(
        plain::IS_VISIBLE,
        vec![DataType::Int64],
        DataType::Boolean,
        Volatility::Immutable,
        Arc::new(function),
    )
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
            (Type::TIMESTAMPTZ, _) => "timestamp with time zone".into(),
            (Type::TIME, _) => "time without time zone".into(),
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

/// The name under which a relation or function is known here.
fn plain_name(name: &ObjectName) -> String {
    let without_database = ObjectName(name.0[name.0.len().saturating_sub(2)..].to_vec());
    let name = without_database.to_string().to_lowercase().replace('"', "");
    name.trim_start_matches("pg_catalog.").replace("information_schema.", "information_schema_")
}

fn has_view(name: &str) -> bool {
    VIEWS.iter().any(|view| view.split_whitespace().nth(2) == Some(name))
}
