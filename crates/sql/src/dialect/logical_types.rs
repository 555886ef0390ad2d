//! Times of day, UUIDs and lists are stored as texts, but must not behave as texts.
//!
//! A time or a UUID has one canonical spelling, so a text that meets one is respelled, and the two are then compared as
//! texts. That leaves the column itself untouched, so its statistics and its shard key still serve. A list has no such
//! spelling, so what would give another answer for a list than for its JSON is refused.
//!
//! DataFusion sees only texts. `numbers` follows the types from the tables up, and calls this module.

use std::sync::Arc;

use ballpark_storage::LogicalType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, not_impl_err};
use datafusion::logical_expr::{Cast, Expr, LogicalPlan, Operator, Projection, SortExpr, TryCast, lit};

use super::casts::convert;
use super::coercion::{operand_groups, take_fields};
use super::numbers::label_of;
use super::refusals::text_of;
use super::{Kernel, Spelling, TIME, type_of};

/// Before the name of its type, in the label that an operand has while its expression is being looked at.
const STORED: &str = "stored ";

/// These mean one thing of a list and another of a text.
const OF_LISTS: [&str; 8] =
    ["character_length", "concat", "contains", "max", "min", "repeat", "reverse", "strpos"];

/// Of one expression, whose operands have these `types`.
pub fn settle(expr: &mut Expr, types: &[Option<LogicalType>], schema: &DFSchema) -> Result<()> {
    let has_any = types.iter().any(Option::is_some);
    if has_any {
        map_typed_operands(expr, types, |operand, of| {
            Kernel::Labelled.of(vec![operand, lit(format!("{STORED}{}", of.name()))])
        })?;
    }
    let (compared, chosen) = operand_groups(expr);
    if meet(compared, schema)?.contains(&LogicalType::Json) {
        return refuse_list();
    }
    meet(chosen, schema)?;
    if !has_any {
        return Ok(());
    }
    if takes_a_list_for_text(expr) {
        return refuse_list();
    }
    // The fields of a tuple keep their labels, for the expression that compares it.
    if !matches!(expr, Expr::ScalarFunction(call) if call.name() == "struct") {
        let wants_text = writes_as_text(expr);
        map_typed_operands(expr, types, |operand, of| match operand {
            // A stored time has 3, 6 or 9 places, and one that is written out ends in no zeros.
            Expr::ScalarFunction(mut labelled) if wants_text && of == LogicalType::Time => {
                Spelling::OfTime.of(labelled.args.swap_remove(0))
            }
            Expr::ScalarFunction(mut labelled) => labelled.args.swap_remove(0),
            other => other,
        })?;
    }
    if let (Expr::ScalarFunction(call), [_, Some(LogicalType::Time)]) = (expr, types)
        && call.name() == "date_part"
    {
        convert(&mut call.args[1], &TIME);
    }
    Ok(())
}

fn map_typed_operands(
    expr: &mut Expr,
    types: &[Option<LogicalType>],
    change: impl Fn(Expr, LogicalType) -> Expr,
) -> Result<()> {
    let mut types = types.iter().copied();
    let changed = std::mem::take(expr).map_children(|operand| {
        Ok(Transformed::yes(match types.next().flatten() {
            Some(of) => change(operand, of),
            None => operand,
        }))
    });
    *expr = changed?.data;
    Ok(())
}

fn labelled_type(operand: &Expr) -> Option<LogicalType> {
    LogicalType::named(label_of(operand)?.strip_prefix(STORED)?)
}

/// Respells the plain texts among values that share a type. Returns that type, or one for each field of tuples.
fn meet(mut values: Vec<&mut Expr>, schema: &DFSchema) -> Result<Vec<LogicalType>> {
    let mut found = Vec::new();
    for fields in take_fields(&mut values) {
        found.extend(meet(fields, schema)?);
    }
    let Some(common) = values.iter().find_map(|value| labelled_type(value)) else { return Ok(found) };
    for value in values {
        respell(value, labelled_type(value), common, schema)?;
    }
    found.push(common);
    Ok(found)
}

/// Readies a value of the type `own` to be compared with one of the type `other`.
pub fn compare(
    value: &mut Expr,
    own: Option<LogicalType>,
    other: Option<LogicalType>,
    schema: &DFSchema,
) -> Result<()> {
    match other {
        Some(LogicalType::Json) => refuse_list(),
        Some(other) => respell(value, own, other, schema),
        None => Ok(()),
    }
}

/// As [`compare`], of the one column of a subquery.
pub fn compare_rows(
    rows: &mut Arc<LogicalPlan>,
    own: Option<LogicalType>,
    other: Option<LogicalType>,
) -> Result<()> {
    let [column] = &rows.schema().columns()[..] else { return Ok(()) };
    let mut column = Expr::Column(column.clone());
    compare(&mut column, own, other, rows.schema())?;
    if column.try_as_col().is_none() {
        *rows = LogicalPlan::Projection(Projection::try_new(vec![column.alias("#respelled")], rows.clone())?)
            .into();
    }
    Ok(())
}

/// Respells one column of a branch of a UNION, in which another branch has UUIDs.
pub fn convert_to_uuid(rows: &mut Arc<LogicalPlan>, at: usize) -> Result<()> {
    let mut columns: Vec<_> = rows.schema().columns().into_iter().map(Expr::Column).collect();
    respell(&mut columns[at], None, LogicalType::Uuid, rows.schema())?;
    let (table, field) = rows.schema().qualified_field(at);
    columns[at] = std::mem::take(&mut columns[at]).alias_qualified(table.cloned(), field.name());
    *rows = LogicalPlan::Projection(Projection::try_new(columns, rows.clone())?).into();
    Ok(())
}

/// A value that is no text is left for `coercion` to judge.
fn respell(value: &mut Expr, own: Option<LogicalType>, to: LogicalType, schema: &DFSchema) -> Result<()> {
    match (own, Spelling::canonical(to)) {
        (Some(own), _) if own != to => {
            let (own, to) = (own.name(), to.name());
            return not_impl_err!("a {own} cannot be compared or combined with a {to}; cast both to VARCHAR");
        }
        (None, Some(_)) if let Some(text) = text_of(value) => *value = lit(to.canonical(text)?),
        (None, Some(spelling)) if type_of(value, schema).is_string() => {
            *value = spelling.of(std::mem::take(value))
        }
        _ => {}
    }
    Ok(())
}

fn writes_as_text(expr: &Expr) -> bool {
    match expr {
        Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }) => {
            field.data_type().is_string()
        }
        Expr::BinaryExpr(it) => it.op == Operator::StringConcat,
        Expr::ScalarFunction(call) => matches!(call.name(), "concat" | "concat_ws"),
        _ => false,
    }
}

fn takes_a_list_for_text(expr: &Expr) -> bool {
    let is_list = |operand: &Expr| labelled_type(operand) == Some(LogicalType::Json);
    let in_call = |name: &str, args: &[Expr], order: &[SortExpr]| {
        OF_LISTS.contains(&name) && args.iter().any(is_list) || order.iter().any(|key| is_list(&key.expr))
    };
    match expr {
        Expr::BinaryExpr(it) => it.op == Operator::StringConcat && (is_list(&it.left) || is_list(&it.right)),
        Expr::ScalarFunction(call) => in_call(call.name(), &call.args, &[]),
        Expr::AggregateFunction(call) => in_call(call.func.name(), &call.params.args, &call.params.order_by),
        Expr::WindowFunction(call) => in_call(call.fun.name(), &call.params.args, &call.params.order_by),
        _ => false,
    }
}

pub fn refuse_list() -> Result<()> {
    not_impl_err!(
        "a list or a map is stored as JSON, and cannot be compared, sorted, measured or searched as a text; use \
         json_array_length(x), x->>0 or x->>'key', or write CAST(x AS VARCHAR) for its text"
    )
}
