//! From text to a [`Statement`].
//!
//! Statements are let in by name, never kept out by name, and DataFusion is given no table functions, file
//! formats or catalog. So no SQL can reach a server's files, whatever a later DataFusion learns to do.
//!
//! A clause is obeyed or refused. So a statement is taken apart with no `..`, here or in `clauses`.

mod clauses;
mod definitions;
mod drop;
mod primary_key;
mod projection;
mod schemas;
mod versions;
mod write;

use std::time::SystemTime;

use ballpark_catalog::{Definition, Origin, Snapshot, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::{Typed, absolute, barrier, parse, qualified, resolve};
use datafusion::sql::sqlparser::ast::{self, DescribeAlias, ShowStatementOptions};

use crate::{Avoided, ExactPlan, Statement, nested, paths};
pub use projection::{spelled, wishes};
pub use write::{TextColumns, column_of_type, condition, with_units};

/// Refuses text that is too long, deep or tangled to be parsed and planned in bounded time and memory.
pub fn check_limits(sql: &str) -> Result<()> {
    parse::parse(sql).map(drop)
}

pub fn plan(sql: &str, snapshot: &Snapshot) -> Result<Statement> {
    plan_avoiding(&Avoided::default(), sql, snapshot, SystemTime::now())
}

/// `now` is what a query's `now()` stands for. It must be the same in every plan of one query, on any coordinator.
pub fn plan_avoiding(
    avoided: &Avoided,
    sql: &str,
    snapshot: &Snapshot,
    now: SystemTime,
) -> Result<Statement> {
    if let Some(statement) = versions::plan(sql, snapshot) {
        return statement;
    }
    match projection::plan(sql, snapshot) {
        Some(write) => Ok(Statement::Write(write?.into())),
        None => plan_statement(parsed(sql, snapshot)?, sql, snapshot, avoided, now),
    }
}

/// The exact-only plan of a query that has an online one too.
pub fn plan_exactly(sql: &str, snapshot: &Snapshot, reason: &str) -> Result<ExactPlan> {
    plan_exactly_at(sql, snapshot, reason, SystemTime::now())
}

/// As [`plan_exactly`], for a query that has begun already, and so has its `now`.
pub fn plan_exactly_at(sql: &str, snapshot: &Snapshot, reason: &str, now: SystemTime) -> Result<ExactPlan> {
    paths::exact(&typed(sql, snapshot)?.at(now), reason)
}

/// For a query that has failed on a value: a plan that may never come to that row, if it has one.
pub fn plan_cautiously(
    sql: &str,
    snapshot: &Snapshot,
    now: SystemTime,
    code: Code,
) -> Result<Option<ExactPlan>> {
    paths::cautious(&typed(sql, snapshot)?.at(now), code)
}

fn parsed(sql: &str, snapshot: &Snapshot) -> Result<ast::Statement> {
    match qualified(parse::as_written(sql)?, snapshot)? {
        // A view from a backup is judged as a stored one, when it is tried.
        view @ ast::Statement::CreateView(_) if restored_origin(sql, snapshot).is_some() => Ok(view),
        statement => parse::prepared(statement),
    }
}

/// An origin says whose grants a view goes by, so only an admin's restore may bring one.
fn restored_origin(sql: &str, snapshot: &Snapshot) -> Option<Origin> {
    Origin::split_from(sql).1.filter(|_| snapshot.limited_viewer().is_none())
}

fn typed<'a>(sql: &'a str, snapshot: &'a Snapshot) -> Result<Typed<'a>> {
    let mut statement = parsed(sql, snapshot)?;
    while let ast::Statement::Explain { statement: inner, .. } = statement {
        statement = *inner;
    }
    let ast::Statement::Query(query) = statement else { return Err(Error::bug("only a query has a plan")) };
    Typed::new(query, sql, snapshot)
}

fn plan_query(query: &Typed, avoided: &Avoided) -> Result<Statement> {
    if barrier::is_in(&query.logical) {
        return paths::exact(query, barrier::REASON).map(Statement::Exact);
    }
    match paths::online(query, avoided)? {
        Ok(plan) => Ok(Statement::Online(plan)),
        Err(obstacle) => nested::plan(query, avoided, obstacle),
    }
}

fn plan_statement(
    statement: ast::Statement,
    sql: &str,
    snapshot: &Snapshot,
    avoided: &Avoided,
    now: SystemTime,
) -> Result<Statement> {
    match statement {
        ast::Statement::Query(query) if avoided.estimates => {
            paths::exact(&Typed::new(query, sql, snapshot)?.at(now), "none were asked for")
                .map(Statement::Exact)
        }
        ast::Statement::Query(query) => plan_query(&Typed::new(query, sql, snapshot)?.at(now), avoided),
        ast::Statement::Explain {
            describe_alias: DescribeAlias::Explain,
            analyze,
            verbose: false,
            query_plan: false,
            estimate: false,
            statement,
            format: None,
            options: None,
        } if matches!(*statement, ast::Statement::Query(_)) => {
            let planned = plan_statement(*statement, sql, snapshot, avoided, now)?;
            match planned {
                _ if analyze => Ok(Statement::ExplainAnalyze(Box::new(planned))),
                Statement::Online(plan) if !plan.pilot.scans.is_empty() => {
                    Ok(Statement::ExplainPiloted(plan.into()))
                }
                _ => definitions::lines("plan", planned.explain()),
            }
        }
        ref changing if write::is_one(changing) => Ok(Statement::Write(write::plan(sql, snapshot)?.into())),
        ast::Statement::CreateTable(create) => definitions::create_table(&create, snapshot),
        ref dropping @ ast::Statement::Drop { .. } => drop::plan(dropping, snapshot),
        ref create @ ast::Statement::CreateSchema { .. } => {
            Ok(Statement::Write(schemas::create(create, snapshot)?.into()))
        }
        ast::Statement::ShowSchemas { terse: false, history: false, show_options } => {
            require_no_options(show_options)?;
            definitions::lines("name", snapshot.listed_schemas())
        }
        ast::Statement::ShowTables {
            terse: false,
            history: false,
            extended: false,
            full: false,
            external: false,
            show_options,
        } => require_no_options(show_options).and_then(|()| definitions::show_tables(snapshot)),
        ast::Statement::ShowViews { terse: false, materialized: false, show_options } => {
            require_no_options(show_options).and_then(|()| definitions::show_views(snapshot))
        }
        ast::Statement::ExplainTable {
            describe_alias: _,
            hive_format: None,
            has_table_keyword: _,
            table_name: name,
        } => {
            let name = resolve(&name, snapshot)?;
            snapshot.require_read(&name)?;
            if !snapshot.views.contains_key(&name) {
                return definitions::describe(snapshot.table(&name)?);
            }
            let schema = plan_exactly(&format!("SELECT * FROM {}", absolute(&name)), snapshot, "")?.schema;
            definitions::describe(&Table::new(
                0,
                Definition { name, schema, shard_key: None, time_column: None },
            ))
        }
        _ => Err(Error::user(
            Code::Unsupported,
            "Ballpark runs SELECT, EXPLAIN [ANALYZE] SELECT, INSERT, UPDATE, DELETE, MERGE, TRUNCATE, CREATE, ALTER, DROP, RESTORE and UNDROP (one at a time), SHOW \
             TABLES, SHOW VIEWS, SHOW SCHEMAS, SHOW PROJECTIONS and DESCRIBE, and nothing else; for files, use `ballpark load` or `ballpark export`",
        )),
    }
}

fn require_no_options(options: ShowStatementOptions) -> Result<()> {
    match options {
        ShowStatementOptions {
            show_in: None,
            starts_with: None,
            limit: None,
            limit_from: None,
            filter_position: None,
        } => Ok(()),
        _ => Err(Error::user(
            Code::Unsupported,
            "SHOW lists all that there are, and takes no FROM, LIKE or other clause; a name in its list has its schema",
        )),
    }
}
