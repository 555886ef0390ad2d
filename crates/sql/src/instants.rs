//! Which timestamps of a plan are instants, as PostgreSQL's TIMESTAMPTZ is.
//!
//! A plan has one type of timestamp, so instants are followed from where they begin: `now()`, a cast to TIMESTAMPTZ, and a
//! column that came with a zone. A timestamp that is computed from an instant is one too, unless it is cast or put in a zone.

use arrow::datatypes::{DataType, Field};
use ballpark_catalog::{QUERY_HISTORY, Table};
use ballpark_error::{Code, Error};
use ballpark_storage::{LOCAL_TIME, LogicalType};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, DFSchemaRef, NullEquality, TableReference};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan};

use crate::Reference;
use crate::dialect::label_of;
use crate::once::has;

/// The label of a timestamp `AT TIME ZONE 'UTC'`, which makes an instant of a local time, and the other way round.
pub const AT_UTC: &str = "at UTC";
/// That of a time which is in UTC whatever the session's zone.
pub const IN_UTC: &str = "in UTC";
/// That of a time which is refused, as [`no_instant`], unless it is one.
pub const AN_INSTANT: &str = "an instant";
/// That of the seconds between the starts of two periods, from which `date_diff` counts their boundaries.
pub const BOUNDARIES: &str = "boundaries";
/// These give an instant, whatever they are given.
const SOURCES: [&str; 3] = ["now", "to_timestamp", "instant_in_zone"];

pub fn no_instant() -> Error {
    let message =
        "timestamps are in UTC; for local time, write AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Oslo'";
    Error::user(Code::Unsupported, message)
}

/// What a timestamp stands for. One that is computed from several is of the greatest of their kinds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimeKind {
    /// What a clock shows, in no zone. A value that is no timestamp is of this kind too.
    #[default]
    Local,
    /// From a column of a release that did not record which of the two it was.
    Unmarked,
    Instant,
}

impl TimeKind {
    /// Of a column of a table or of an answer.
    pub fn of(column: &Field) -> Self {
        match LogicalType::of(column) {
            Some(LogicalType::Instant) => Self::Instant,
            _ if has_times(column.data_type()) && !column.metadata().contains_key(LOCAL_TIME) => {
                Self::Unmarked
            }
            _ => Self::Local,
        }
    }

    pub fn is_instant(self) -> bool {
        self == Self::Instant
    }

    /// What says so in the metadata of a column of timestamps.
    pub(crate) fn marks(self) -> Vec<&'static str> {
        match self {
            Self::Local => vec![LOCAL_TIME],
            Self::Unmarked => Vec::new(),
            Self::Instant => vec![LogicalType::Instant.metadata_key()],
        }
    }
}

/// The columns that an expression can name, the nearest first, and their kinds.
pub(crate) type Scope = [(DFSchemaRef, Vec<TimeKind>)];

/// What the expressions of a plan's node can name, besides the columns of outer queries.
pub(crate) fn of_inputs(plan: &LogicalPlan, outer: &Scope) -> Vec<(DFSchemaRef, Vec<TimeKind>)> {
    let outer = below(plan, outer);
    plan.inputs().into_iter().map(|it| (it.schema().clone(), of_plan(it, &outer))).collect()
}

/// What is outside the inputs of a node. For those of a recursive CTE, that includes the turn before, whose kinds are the first's.
pub(crate) fn below(plan: &LogicalPlan, outer: &Scope) -> Vec<(DFSchemaRef, Vec<TimeKind>)> {
    let LogicalPlan::RecursiveQuery(cte) = plan else { return outer.to_vec() };
    let turn = DFSchema::clone(cte.static_term.schema()).replace_qualifier(turn_of(&cte.name));
    [&[(turn.into(), of_plan(&cte.static_term, outer))], outer].concat()
}

fn turn_of(cte: &str) -> TableReference {
    TableReference::bare(format!("#turn of {cte}"))
}

/// Whether a plan has any.
pub(crate) fn are_in(plan: &LogicalPlan) -> bool {
    fn makes_one(part: &Expr) -> datafusion::error::Result<bool> {
        Ok(
            matches!(part, Expr::ScalarFunction(it) if SOURCES.contains(&it.name()) || it.name() == "text_for_instant")
                || label_of(part) == Some(AT_UTC),
        )
    }
    has(plan, |node| match node {
        LogicalPlan::TableScan(_) => greatest(of_plan(node, &[])).is_instant(),
        _ => {
            let found = node.apply_expressions(|expr| match expr.exists(makes_one)? {
                true => Ok(TreeNodeRecursion::Stop),
                false => Ok(TreeNodeRecursion::Continue),
            });
            matches!(found, Ok(TreeNodeRecursion::Stop))
        }
    })
}

/// For each column of a plan that is as it was written.
pub(crate) fn of_plan(plan: &LogicalPlan, outer: &Scope) -> Vec<TimeKind> {
    if let LogicalPlan::RecursiveQuery(cte) = plan {
        return of_plan(&cte.static_term, outer);
    }
    let inputs = of_inputs(plan, outer);
    let (scope, fields) = ([&inputs, outer].concat(), plan.schema().fields());
    let kind = |expr: &Expr| of_expr(expr, &scope);
    // DataFusion has put a cast of its own around some.
    let of_cell = |cell: &Expr| kind(if let Expr::Cast(cast) = cell { &cast.expr } else { cell });
    match plan {
        LogicalPlan::TableScan(scan) if let Some(Reference { table, .. }) = Reference::of(scan) => {
            fields.iter().map(|field| of_stored(table, field).unwrap_or_default()).collect()
        }
        LogicalPlan::TableScan(scan) => {
            let name = turn_of(scan.table_name.table());
            let turn =
                outer.iter().find(|(columns, _)| columns.iter().any(|(table, _)| table == Some(&name)));
            turn.map_or(vec![TimeKind::Local; fields.len()], |(_, kinds)| kinds.clone())
        }
        LogicalPlan::Projection(projection) => projection.expr.iter().map(kind).collect(),
        LogicalPlan::Distinct(Distinct::On(distinct)) => distinct.select_expr.iter().map(kind).collect(),
        LogicalPlan::Values(rows) => {
            (0..fields.len()).map(|at| greatest(rows.values.iter().map(|row| of_cell(&row[at])))).collect()
        }
        LogicalPlan::Window(window) => {
            inputs[0].1.iter().copied().chain(window.window_expr.iter().map(kind)).collect()
        }
        LogicalPlan::Aggregate(groups) => {
            let mut columns =
                Vec::from_iter(grouping_set_to_exprlist(&groups.group_expr).into_iter().flatten().map(kind));
            // Grouping sets have a column of their own after the keys.
            columns.resize(fields.len() - groups.aggr_expr.len(), TimeKind::Local);
            columns.into_iter().chain(groups.aggr_expr.iter().map(kind)).collect()
        }
        // EXCEPT and INTERSECT are joins too, whose columns take a kind from both sides.
        LogicalPlan::Join(join) if join.null_equality != NullEquality::NullEqualsNull => {
            plan.schema().columns().iter().map(|it| of_column(it, &inputs).unwrap_or_default()).collect()
        }
        _ => (0..fields.len())
            .map(|at| greatest(inputs.iter().filter_map(|(_, columns)| columns.get(at).copied())))
            .collect(),
    }
}

fn of_stored(table: &Table, column: &Field) -> Option<TimeKind> {
    let field = has_times(column.data_type()).then(|| table.schema.field_with_name(column.name()))?.ok()?;
    Some(if table.name == QUERY_HISTORY { TimeKind::Instant } else { TimeKind::of(field) })
}

fn of_column(column: &Column, scope: &Scope) -> Option<TimeKind> {
    scope.iter().find_map(|(schema, columns)| columns.get(schema.maybe_index_of_column(column)?).copied())
}

pub(crate) fn of_expr(expr: &Expr, scope: &Scope) -> TimeKind {
    let kind = |operand: &Expr| of_expr(operand, scope);
    match expr {
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
            of_column(column, scope).unwrap_or_default()
        }
        Expr::Alias(it) => kind(&it.expr),
        Expr::ScalarSubquery(it) => greatest(of_plan(&it.subquery, scope)),
        // The operand of a cast that was written is labelled with its type. A cast that the planner has added changes nothing here.
        Expr::ScalarFunction(call) if let Some(label) = label_of(expr) => match &call.args[0] {
            time if label == AT_UTC && !kind(time).is_instant() => TimeKind::Instant,
            _ if label == AT_UTC => TimeKind::Local,
            Expr::ScalarFunction(call) if call.name() == "text_for_instant" => TimeKind::Instant,
            time if survives_cast(time) => kind(time),
            time if is_timestamp_label(label) => {
                Some(kind(time)).filter(|it| !it.is_instant()).unwrap_or_default()
            }
            value => kind(value),
        },
        Expr::ScalarFunction(call) if SOURCES.contains(&call.name()) => TimeKind::Instant,
        Expr::ScalarFunction(call)
            if ["time_in_zone", "to_local_time", "nullif_in_zone"].contains(&call.name()) =>
        {
            TimeKind::Local
        }
        Expr::Case(case) => greatest(
            case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr).map(|it| kind(it)),
        ),
        _ => {
            let operands = match expr {
                // Their other operands only choose a row or a value.
                Expr::AggregateFunction(call) => Vec::from_iter(call.params.args.first()),
                Expr::WindowFunction(call) => Vec::from_iter(call.params.args.first()),
                Expr::ScalarFunction(call) if call.name() == "nullif" => Vec::from_iter(call.args.first()),
                Expr::ScalarFunction(call) if call.name() == "nvl2" => call.args.iter().skip(1).collect(),
                _ => operands_of(expr),
            };
            // A series is a list until it is unnested.
            let is_of_times =
                |of: DataType| has_times(if let DataType::List(it) = &of { it.data_type() } else { &of });
            let data_type = || scope.iter().find_map(|(schema, _)| expr.get_type(schema.as_ref()).ok());
            match greatest(operands.into_iter().map(kind)) {
                kind if kind != TimeKind::Local && data_type().is_none_or(is_of_times) => kind,
                _ => TimeKind::Local,
            }
        }
    }
}

pub(crate) fn is_timestamp_label(label: &str) -> bool {
    ["TIMESTAMP", "DATETIME"].iter().any(|name| label.starts_with(name))
}

/// Whether the cast to TIMESTAMP around a value only spells out a cast to TIMESTAMPTZ or an `AT TIME ZONE 'UTC'`.
pub(crate) fn survives_cast(value: &Expr) -> bool {
    label_of(value) == Some(AT_UTC)
        || matches!(value, Expr::ScalarFunction(it) if it.name() == "text_for_instant")
}

pub(crate) fn operands_of(expr: &Expr) -> Vec<&Expr> {
    let mut operands = Vec::new();
    _ = expr.apply_children(|operand| {
        operands.push(operand);
        Ok(TreeNodeRecursion::Continue)
    });
    operands
}

fn greatest(kinds: impl IntoIterator<Item = TimeKind>) -> TimeKind {
    kinds.into_iter().max().unwrap_or_default()
}

pub(crate) fn has_times(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(..))
}
