//! MERGE, and an UPDATE or a DELETE that has a join or a subquery, or that moves a row to another key.
//!
//! Each is put as one SELECT, in which the table has two more columns that say where a row lies. So its source is read once,
//! and a row that it draws at random, or picks among equals, is the same to all its clauses.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use ballpark_catalog::{Privilege, Snapshot, Stored, Table, staging_name};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::visit::{visit_expressions, visit_expressions_mut};
use ballpark_sql::{normalize, once, parse, quoted};
use ballpark_storage::{find_column, primary_key};
use datafusion::sql::sqlparser::ast::{
    Delete, Expr, FromTable, Ident, Merge, MergeAction, MergeClause, MergeClauseKind, MergeInsertExpr,
    MergeInsertKind, MergeUpdateExpr, TableFactor, TableWithJoins, Update, UpdateTableFromKind, Visit,
};
use itertools::Itertools;

use super::rows::{assigned, cast_for, column_of, default_in, omitted, require_distinct, writable};
use super::{exactly, require_no_new_readers, typed};
use crate::statements::clauses::{DELETE, MERGE, is_plain_target, unsupported};
use crate::{MergeKind, MergePlan, Write};

const SEGMENT: &str = MergePlan::PLACE_COLUMNS[0];
const ROW: &str = MergePlan::PLACE_COLUMNS[1];
/// A column that is added to the source, and is NULL where a join finds no row of that.
const IN_SOURCE: &str = "(in source)";

/// The table that a statement changes, and what the statement calls it.
struct Target<'a> {
    table: &'a Arc<Table>,
    alias: Ident,
    snapshot: &'a Snapshot,
}

/// What is done to the joined rows for which a condition holds.
struct Clause {
    condition: String,
    /// The part of that which a WHEN has after its AND.
    predicate: Option<String>,
    privilege: Privilege,
    /// The columns that it names, each with its value.
    values: Vec<(usize, String)>,
}

/// `None` if it can be done to each row where that lies.
pub fn delete(delete: &Delete, snapshot: &Snapshot) -> Result<Option<Write>> {
    if delete.using.is_none() && !has_subquery(&delete.selection) {
        return Ok(None);
    }
    let (FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from)) = &delete.from;
    let from = from.first().ok_or_else(|| unsupported(DELETE))?;
    let (others, condition) = (delete.using.as_deref().unwrap_or_default(), &delete.selection);
    let target = Target::alone_in(from, snapshot)?;
    let plan = |from: &[TableWithJoins], condition| {
        let clause = Clause { condition, predicate: None, privilege: Privilege::Delete, values: Vec::new() };
        target.plan(MergeKind::Delete, &target.beside(from), &[clause])
    };
    // The join says what is wrong with the statement, and can have conditions that a subquery cannot.
    let joined = plan(others, spelled(condition))?;
    if others.is_empty() {
        return Ok(Some(joined));
    }
    let located = target.with_located();
    let makes_sense = |part: &Expr, from: &[TableWithJoins]| {
        let sql = format!("SELECT TRUE FROM {} WHERE {part}", target.beside(from));
        parse::parse(&sql).and_then(|query| typed(query, &located)).is_ok()
    };
    let without_pairs = super::using::as_exists(others, condition.as_ref(), makes_sense);
    Ok(Some(without_pairs.and_then(|condition| plan(&[], condition).ok()).unwrap_or(joined)))
}

/// As [`delete`].
pub fn update(update: &Update, snapshot: &Snapshot) -> Result<Option<Write>> {
    let Update { table, assignments, selection, from, .. } = update;
    let others = if let Some(UpdateTableFromKind::AfterSet(others)) = from { &others[..] } else { &[] };
    let target = Target::alone_in(table, snapshot)?;
    let values = assigned(target.table, assignments, |value| value.to_string())?;
    let (key, shard_key) = (primary_key(&target.table.schema), target.table.shard_key);
    let moves_rows = values.iter().any(|&(at, _)| key.contains(&at) || shard_key == Some(at));
    if others.is_empty() && !moves_rows && !has_subquery(update) {
        return Ok(None);
    }
    let clause =
        Clause { condition: spelled(selection), predicate: None, privilege: Privilege::Update, values };
    target.plan(MergeKind::Update, &target.beside(others), &[clause]).map(Some)
}

pub fn merge(merge: &Merge, snapshot: &Snapshot) -> Result<Write> {
    let Merge { table, source, on, clauses, .. } = merge;
    let target = Target::named(table, snapshot)?;
    let source_alias = alias_of(source).unwrap_or_else(|| Ident::with_quote('"', "(source)"));
    let has = |kinds: &[MergeClauseKind]| clauses.iter().any(|clause| kinds.contains(&clause.clause_kind));
    let inserts = has(&[MergeClauseKind::NotMatched, MergeClauseKind::NotMatchedByTarget]);
    let visits_all = has(&[MergeClauseKind::NotMatchedBySource]);
    let (source, in_source) = match visits_all {
        true => (
            format!("(SELECT *, TRUE AS {} FROM {source}) AS {source_alias}", quoted(IN_SOURCE)),
            format!("{source_alias}.{} IS NOT NULL", quoted(IN_SOURCE)),
        ),
        false => (source.to_string(), "TRUE".into()),
    };
    let in_target = if inserts { format!("{} IS NOT NULL", target.column(ROW)) } else { "TRUE".into() };
    let join = [["INNER", "RIGHT"], ["LEFT", "FULL"]][usize::from(inserts)][usize::from(visits_all)];
    let planned: Vec<_> = clauses
        .iter()
        .map(|clause| target.clause(clause, &source_alias, [&in_target, &in_source]))
        .try_collect()?;
    let own = target.beside(&[]);
    let joined = format!("{source} {join} JOIN {own} ON {on}");
    target.require_steady(&joined, &planned)?;
    let write = target.plan(MergeKind::Merge, &joined, &planned)?;
    for (clause, planned) in clauses.iter().zip(&planned) {
        match clause.clause_kind {
            MergeClauseKind::Matched => {}
            MergeClauseKind::NotMatchedBySource => target.require_only(&own, "the table", planned)?,
            MergeClauseKind::NotMatched | MergeClauseKind::NotMatchedByTarget => {
                target.require_only(&source, "the source", planned)?
            }
        }
    }
    Ok(write)
}

impl<'a> Target<'a> {
    fn alone_in(from: &TableWithJoins, snapshot: &'a Snapshot) -> Result<Self> {
        match from.joins[..] {
            [] => Self::named(&from.relation, snapshot),
            _ => Err(Error::user(
                Code::Unsupported,
                "name one table to change, and any others after FROM or USING",
            )),
        }
    }

    fn named(table: &TableFactor, snapshot: &'a Snapshot) -> Result<Self> {
        match (table, alias_of(table)) {
            (TableFactor::Table { name, .. }, Some(alias)) if is_plain_target(table) => {
                Ok(Self { table: writable(name, snapshot)?, alias, snapshot })
            }
            _ => Err(Error::user(Code::Unsupported, "name one table to change, with at most an alias")),
        }
    }

    /// It is named as a staging table is, so that it has the readers of the table itself.
    fn located_name(&self) -> String {
        staging_name(&self.table.name, "000000000000")
    }

    /// What follows FROM.
    fn beside(&self, others: &[TableWithJoins]) -> String {
        let own = format!("{} AS {}", quoted(&self.located_name()), self.alias);
        [own].into_iter().chain(others.iter().map(ToString::to_string)).join(", ")
    }

    fn column(&self, name: &str) -> String {
        format!("{}.{}", self.alias, quoted(name))
    }

    fn clause(
        &self,
        clause: &MergeClause,
        source: &Ident,
        [in_target, in_source]: [&str; 2],
    ) -> Result<Clause> {
        // A clause for rows of one side sees only that side's columns.
        let (applies, only) = match clause.clause_kind {
            MergeClauseKind::Matched => (format!("{in_target} AND {in_source}"), None),
            MergeClauseKind::NotMatchedBySource => (format!("NOT ({in_source})"), Some(&self.alias)),
            MergeClauseKind::NotMatched | MergeClauseKind::NotMatchedByTarget => {
                (format!("NOT ({in_target})"), Some(source))
            }
        };
        let spell =
            |value: &Expr| only.map_or(value.to_string(), |side| qualified(value, &self.table.schema, side));
        let (privilege, values) = match &clause.action {
            MergeAction::Delete { delete_token: _ } => (Privilege::Delete, Vec::new()),
            MergeAction::Update(MergeUpdateExpr {
                assignments,
                update_predicate: None,
                delete_predicate: None,
                update_token: _,
            }) => (Privilege::Update, assigned(self.table, assignments, spell)?),
            MergeAction::Insert(MergeInsertExpr {
                columns,
                kind: MergeInsertKind::Values(values),
                insert_predicate: None,
                insert_token: _,
                kind_token: _,
            }) if let [values] = &values.rows[..] => {
                let mut given: Vec<_> =
                    columns.iter().map(|name| column_of(self.table, name)).try_collect()?;
                require_distinct(given.iter().copied(), self.table)?;
                if given.is_empty() {
                    given.extend(0..self.table.schema.fields().len());
                }
                if given.len() != values.content.len() {
                    let message = format!(
                        "{} columns need a value, and the INSERT has {}",
                        given.len(),
                        values.content.len()
                    );
                    return Err(Error::user(Code::BadSql, message));
                }
                let spelled = |(at, value)| {
                    (at, default_in(value, self.table.schema.field(at)).unwrap_or_else(|| spell(value)))
                };
                (Privilege::Insert, given.into_iter().zip(&values.content).map(spelled).collect())
            }
            _ => return Err(unsupported(MERGE)),
        };
        let predicate = clause.predicate.as_ref().map(spell);
        let condition = predicate.as_ref().map_or(applies.clone(), |more| format!("{applies} AND ({more})"));
        Ok(Clause { condition, predicate, privilege, values })
    }

    /// A clause for rows of one side must make sense `from` that side alone. The join has only NULLs for the other.
    fn require_only(&self, from: &str, side: &str, clause: &Clause) -> Result<()> {
        let values = clause.values.iter().map(|(at, value)| cast_for(value, self.table.schema.field(*at)));
        let items = values.enumerate().map(|(at, value)| format!(", {value} AS \"({at})\"")).join("");
        let sql =
            format!("SELECT TRUE{items} FROM {from} WHERE {}", clause.predicate.as_deref().unwrap_or("TRUE"));
        match typed(parse::parse(&sql)?, &self.with_located()) {
            Err(error) if error.code == Code::UnknownColumn => {
                Err(error.during(format_args!("in a clause for rows with no match, which sees only {side}")))
            }
            outcome => outcome.map(drop),
        }
    }

    /// The condition of a WHEN is written out for each column, and all its copies must agree. A view in it may be random too.
    fn require_steady(&self, from: &str, clauses: &[Clause]) -> Result<()> {
        let any = clauses.iter().filter_map(|it| Some(format!("({})", it.predicate.as_ref()?))).join(" OR ");
        let draws = |test: &str| -> Result<usize> {
            let sql = format!("SELECT TRUE FROM {from} WHERE {test}");
            Ok(once::random_steps(&typed(parse::parse(&sql)?, &self.with_located())?.logical))
        };
        if any.is_empty() || draws(&any)? == draws("TRUE")? {
            return Ok(());
        }
        let message = "the condition of a WHEN calls a function that gives a new value each time; call it in the source";
        Err(Error::user(Code::Unsupported, message))
    }

    fn with_located(&self) -> Snapshot {
        let mut snapshot = self.snapshot.without_projections();
        snapshot.tables.insert(self.located_name(), Arc::new(self.located()));
        snapshot
    }

    /// The first clause whose condition holds of a joined row is the one that applies to it.
    fn plan(&self, kind: MergeKind, from: &str, clauses: &[Clause]) -> Result<Write> {
        let choose = |value_of: &dyn Fn(&Clause) -> Option<String>| {
            let values = clauses.iter().map(value_of).collect_vec();
            match values.iter().all_equal_value() {
                Ok(only) => only.clone().unwrap_or("NULL".into()),
                Err(_) => {
                    let cases = clauses.iter().zip(&values);
                    let mut cases = cases.map(|(it, value)| {
                        format!("WHEN {} THEN {}", it.condition, value.as_deref().unwrap_or("NULL"))
                    });
                    format!("CASE {} END", cases.join(" "))
                }
            }
        };
        let stores = |clause: &Clause| clause.privilege != Privilege::Delete;
        let mut items =
            vec![self.column(SEGMENT), self.column(ROW), choose(&|clause| Some(stores(clause).to_string()))];
        for (at, field) in
            self.table.schema.fields().iter().enumerate().filter(|_| clauses.iter().any(stores))
        {
            let kept = self.column(field.name());
            items.push(choose(&|clause| match (
                clause.values.iter().find(|(column, _)| *column == at),
                clause.privilege,
            ) {
                (Some((_, value)), _) => Some(cast_for(value, field)),
                (None, Privilege::Insert) => Some(cast_for(&omitted(field), field)),
                (None, _) => Some(kept.clone()),
            }));
        }
        let items = items.iter().enumerate().map(|(at, item)| format!("{item} AS \"({at})\"")).join(", ");
        let any = clauses.iter().map(|clause| format!("({})", clause.condition)).join(" OR ");
        let snapshot = self.with_located();
        let sql = format!("SELECT {items} FROM {from} WHERE {any}");
        let changes = exactly(parse::parse(&sql)?, &snapshot)?;
        if clauses.iter().any(stores) {
            require_no_new_readers(&self.table.name, &*parse::query_as_written(&sql)?, &snapshot)?;
        }

        let key = primary_key(&self.table.schema);
        let brings_keys = |it: &Clause| {
            it.privilege == Privilege::Insert || it.values.iter().any(|(at, _)| key.contains(at))
        };
        let privileges = clauses.iter().map(|clause| clause.privilege).sorted().dedup().collect();
        let brings_keys = !key.is_empty() && clauses.iter().any(brings_keys);
        Ok(Write::Merge(MergePlan { table: self.table.clone(), changes, kind, privileges, brings_keys }))
    }

    /// The table with two columns beyond its segments' own, which a scan fills with where each row lies.
    fn located(&self) -> Table {
        let added = [SEGMENT, ROW].map(|name| Arc::new(Field::new(name, DataType::Int64, true)));
        let mut definition = self.table.definition();
        definition.name = self.located_name();
        definition.schema = Schema::new([&self.table.schema.fields()[..], &added].concat()).into();
        let widened = |stored: &Arc<Stored>| {
            let mut stored = Stored::clone(stored);
            stored.info.columns = stored
                .info
                .columns
                .with_stats(stored.info.columns.each().chain([Default::default(), Default::default()]));
            Arc::new(stored)
        };
        let mut table = Table::new(self.table.id, definition);
        table.append(self.table.segments.iter().map(widened).collect());
        table.merge_distinct(self.table);
        table
    }
}

/// The value, in which each bare name that the table has too is taken for a column of `side`. In a subquery it could be that one's own.
fn qualified(value: &Expr, table: &Schema, side: &Ident) -> String {
    let (mut value, is_plain) = (value.clone(), !has_subquery(value));
    _ = visit_expressions_mut(&mut value, |expr| {
        if let Expr::Identifier(name) = expr
            && is_plain
            && find_column(table, &normalize(name)).is_some()
        {
            *expr = Expr::CompoundIdentifier(vec![side.clone(), name.clone()]);
        }
        ControlFlow::<()>::Continue(())
    });
    value.to_string()
}

fn alias_of(table: &TableFactor) -> Option<Ident> {
    match table {
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            Some(alias.name.clone())
        }
        TableFactor::Table { name, .. } => name.0.last()?.as_ident().cloned(),
        _ => None,
    }
}

fn has_any(tree: &impl Visit, is_one: impl Fn(&Expr) -> bool) -> bool {
    visit_expressions(
        tree,
        |expr| if is_one(expr) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) },
    )
    .is_break()
}

pub(super) fn has_subquery(tree: &impl Visit) -> bool {
    has_any(tree, |expr| matches!(expr, Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. }))
}

fn spelled(condition: &Option<Expr>) -> String {
    condition.as_ref().map_or("TRUE".into(), ToString::to_string)
}
