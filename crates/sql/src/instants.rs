//! Which timestamps of a plan are instants, as PostgreSQL's TIMESTAMPTZ is.
//!
//! A plan has one type of timestamp, so instants are followed from where they begin: `now()`, a cast to TIMESTAMPTZ, and a
//! column that came with a zone. A timestamp that is computed from an instant is one too, unless it is cast or put in a zone.

use arrow::datatypes::{DataType, Field};
use ballpark_catalog::{QUERY_HISTORY, Table};
use ballpark_storage::LogicalType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchemaRef};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

use crate::Reference;
use crate::dialect::label_of;

/// In the metadata of an answer's column, beside the mark of an instant.
const STATED: &str = "ballpark.timestamptz";
/// The label of a timestamp `AT TIME ZONE 'UTC'`, which makes an instant of a local time, and the other way round.
pub const AT_UTC: &str = "at UTC";

/// What a timestamp stands for. One that is computed from several is of the greatest of their kinds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimeKind {
    /// What a clock shows, in no zone. A value that is no timestamp is of this kind too.
    #[default]
    Local,
    Instant,
    /// An instant for which the query has asked by the name TIMESTAMPTZ.
    StatedInstant,
}

impl TimeKind {
    /// Of a column of a table or of an answer.
    pub fn of(column: &Field) -> Self {
        match LogicalType::of(column) {
            Some(LogicalType::Instant) if column.metadata().contains_key(STATED) => Self::StatedInstant,
            Some(LogicalType::Instant) => Self::Instant,
            _ => Self::Local,
        }
    }

    /// What says so in the metadata of a column.
    pub(crate) fn marks(self) -> Vec<&'static str> {
        match self {
            Self::Local => Vec::new(),
            Self::Instant => vec![LogicalType::Instant.metadata_key()],
            Self::StatedInstant => vec![LogicalType::Instant.metadata_key(), STATED],
        }
    }
}

/// The columns that an expression can name, the nearest first, and their kinds.
pub(crate) type Scope = [(DFSchemaRef, Vec<TimeKind>)];

/// What the expressions of a plan's node can name, besides the columns of outer queries.
pub(crate) fn of_inputs(plan: &LogicalPlan, outer: &Scope) -> Vec<(DFSchemaRef, Vec<TimeKind>)> {
    plan.inputs().into_iter().map(|it| (it.schema().clone(), of_plan(it, outer))).collect()
}

/// For each column of a plan that is as it was written.
pub(crate) fn of_plan(plan: &LogicalPlan, outer: &Scope) -> Vec<TimeKind> {
    let inputs = of_inputs(plan, outer);
    let (scope, fields) = ([&inputs, outer].concat(), plan.schema().fields());
    let kind = |expr: &Expr| of_expr(expr, &scope);
    match plan {
        LogicalPlan::TableScan(scan) => {
            let stored = |name: &str| of_stored(&Reference::of(scan)?.table, name);
            fields.iter().map(|field| stored(field.name()).unwrap_or_default()).collect()
        }
        LogicalPlan::Projection(projection) => projection.expr.iter().map(kind).collect(),
        LogicalPlan::Values(rows) => {
            (0..fields.len()).map(|at| greatest(rows.values.iter().map(|row| kind(&row[at])))).collect()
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
        LogicalPlan::Join(_) => {
            plan.schema().columns().iter().map(|it| of_column(it, &inputs).unwrap_or_default()).collect()
        }
        _ => (0..fields.len())
            .map(|at| greatest(inputs.iter().filter_map(|(_, columns)| columns.get(at).copied())))
            .collect(),
    }
}

fn of_stored(table: &Table, column: &str) -> Option<TimeKind> {
    let field = table.schema.field_with_name(column).ok().filter(|it| has_times(it.data_type()))?;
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
        Expr::ScalarSubquery(it) => greatest(of_plan(&it.subquery, scope)),
        // The operand of a cast that was written is labelled with its type. A cast that the planner has added changes nothing here.
        Expr::ScalarFunction(call) if let Some(label) = label_of(expr) => match &call.args[0] {
            time if label == AT_UTC && kind(time) == TimeKind::Local => TimeKind::Instant,
            _ if label == AT_UTC => TimeKind::Local,
            Expr::ScalarFunction(call) if call.name() == "text_for_instant" => TimeKind::StatedInstant,
            time if label_of(time) == Some(AT_UTC) => kind(time),
            _ if ["TIMESTAMP", "DATETIME"].iter().any(|name| label.starts_with(name)) => TimeKind::Local,
            value => kind(value),
        },
        Expr::ScalarFunction(call) if ["now", "to_timestamp"].contains(&call.name()) => TimeKind::Instant,
        Expr::ScalarFunction(call) if ["time_in_zone", "to_local_time"].contains(&call.name()) => {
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
            let data_type = || scope.iter().find_map(|(schema, _)| expr.get_type(schema.as_ref()).ok());
            match greatest(operands.into_iter().map(kind)) {
                kind if kind != TimeKind::Local && data_type().is_none_or(|it| has_times(&it)) => kind,
                _ => TimeKind::Local,
            }
        }
    }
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
