//! From one type to another: the casts that a query writes, and those that operands or a UNION need.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::functions::math::expr_fn::round;
use datafusion::logical_expr::binary::type_union_coercion;
use datafusion::logical_expr::type_coercion::other::get_coerce_type_for_case_expression;
use datafusion::logical_expr::{
    Distinct, Expr, Join, LogicalPlan, LogicalPlanBuilder, Projection, Union, cast, lit, try_cast,
};
use itertools::Itertools;

use super::adapt::Adapter;
use super::coercion::{Context, require_compatible, take_fields};
use super::refusals::text_of;
use super::spelling::{has_offset, has_zone, with_seconds};
use super::{Kernel, Spelling, TIME, TIMESTAMP, digits, infinity};
use crate::EXACT_SUM;
use crate::Reference;

impl Adapter {
    pub fn prepare_for_cast(&self, value: &mut Expr, to: &DataType) {
        let from = self.type_of(value);
        // DataFusion takes `CAST(price AS INTEGER) = 3` for `price = 3`, which is right once it is rounded.
        if let (Some((_, places)), Some((_, kept))) = (digits(&from), digits(to))
            && kept < places
            && value.any_column_refs()
        {
            *value = round(vec![std::mem::take(value), lit(kept)]);
        }
        match to {
            _ if to.is_integer() && from.is_floating() => Kernel::Nearest.apply(value),
            _ if to.is_integer() && from.is_decimal() => convert(value, &EXACT_SUM),
            // A column is left for `floats`, so that the planner still sees its cast.
            DataType::Float64
                if matches!(from, DataType::Decimal128(16.., 1..)) && !value.any_column_refs() =>
            {
                Kernel::Double.apply(value)
            }
            DataType::Float32 if from == DataType::Float64 => Kernel::Single.apply(value),
            _ if to.is_binary() && from.is_string() => respell(value, Spelling::ForBytes),
            DataType::Boolean if from.is_string() => respell(value, Spelling::ForBoolean),
            _ if to.is_string() => self.write(value),
            _ if let Some(infinite) = text_of(value).and_then(|text| infinity::named(text, to)) => {
                *value = infinite
            }
            DataType::Date32 | DataType::Timestamp(..) if text_of(value) == Some("epoch") => {
                *value = lit("1970-01-01")
            }
            DataType::Date32 | DataType::Timestamp(..) if text_of(value).and_then(with_seconds).is_some() => {
                respell(value, Spelling::ForTime)
            }
            DataType::Date32 | DataType::Timestamp(..) if from.is_string() => ignore_offset(value),
            DataType::Time64(_) if from.is_string() => respell(value, Spelling::ForTimeOfDay),
            DataType::Interval(_) if from.is_string() => respell(value, Spelling::ForInterval),
            DataType::Interval(_) if matches!(from, DataType::Duration(_)) => Kernel::InDays.apply(value),
            _ => {}
        }
    }

    /// For a cast that the query does not write. Whether the offset of a text counts beside a timestamp depends on
    /// whether that was a TIMESTAMPTZ, which is no longer known, so it may have none.
    pub fn prepare_to_yield(&self, value: &mut Expr, to: &DataType) {
        if *to == TIMESTAMP && self.type_of(value).is_string() && text_of(value).is_none_or(has_zone) {
            respell(value, Spelling::ForColumn);
        }
        self.guard_conversion(value, to);
        self.prepare_for_cast(value, to);
    }

    /// A cast fails on a spelling that Arrow does not know, but a TRY_CAST would take it for no number.
    pub fn prepare_to_try(&self, value: &mut Expr, to: &DataType) {
        if self.type_of(value).is_string() && to.is_numeric() {
            respell(value, Spelling::ForNumber);
            if to.is_integer() {
                *value = try_cast(std::mem::take(value), EXACT_SUM);
            }
        }
        if self.type_of(value) == DataType::Float64 && *to == DataType::Float32 {
            Kernel::TrySingle.apply(value);
        }
        self.prepare_for_cast(value, to);
    }

    /// Readies a value to be taken as text.
    pub fn write(&self, value: &mut Expr) {
        // There is no other way to decode a text, and DuckDB has no such function.
        let is_decoded = matches!(value, Expr::ScalarFunction(it) if it.name() == "decode");
        if let Some(spelling) = Spelling::writing(&self.type_of(value)).filter(|_| !is_decoded) {
            respell(value, spelling);
        }
    }

    /// Until DataFusion coerces a CASE it takes the first branch's type for the whole, and what is built on
    /// that type would drop the cents of `CASE WHEN free THEN 0 ELSE price END`.
    pub fn unify_branches(&self, mut branches: Vec<&mut Expr>) {
        self.unify(branches.iter_mut().map(|branch| &mut **branch).collect());
        let types: Vec<_> = branches.iter().map(|branch| self.type_of(branch)).collect();
        // What is in quotes has the type of the others, if they have one.
        let typed =
            branches.iter().zip(&types).filter(|(branch, of)| text_of(branch).is_none() && !of.is_null());
        let typed: Vec<_> = typed.map(|(_, of)| of.clone()).collect();
        let deciding: Vec<_> =
            if typed.is_empty() { &types } else { &typed }.iter().unique().cloned().collect();
        let Some(common) = get_coerce_type_for_case_expression(&deciding, None) else { return };
        for (branch, _) in branches.into_iter().zip(types).filter(|(_, of)| *of != common) {
            self.prepare_for_cast(branch, &common);
            convert(branch, &common);
        }
    }

    /// Among operands that must share a type, decimals yield to floats, dates to timestamps, and the time between
    /// two timestamps to an interval. Tuples do so field by field.
    pub fn unify(&self, mut operands: Vec<&mut Expr>) {
        take_fields(&mut operands).into_iter().for_each(|same| self.unify(same));

        let types: Vec<_> = operands.iter().map(|operand| self.type_of(operand)).collect();
        let kinds: Vec<_> = types.iter().unique().cloned().collect();
        operands.into_iter().zip(&types).for_each(|(operand, of)| self.yield_to(&kinds, operand, of));
    }

    fn yield_to(&self, neighbours: &[DataType], operand: &mut Expr, of: &DataType) {
        // DataFusion would read a text as nanoseconds, which end in 2262.
        let time = [TIMESTAMP, DataType::Date32, TIME]
            .into_iter()
            .find(|it| of.is_string() && neighbours.contains(it));
        if let Some(stronger) = time.or_else(|| stronger(of, neighbours)) {
            self.prepare_to_yield(operand, &stronger);
            convert(operand, &stronger)
        } else if matches!(of, DataType::Duration(_))
            && neighbours.iter().any(|it| matches!(it, DataType::Interval(_)))
        {
            Kernel::InDays.apply(operand)
        } else if of.is_string() && neighbours.iter().any(DataType::is_binary) {
            respell(operand, Spelling::ForBytes)
        } else if of.is_string() && neighbours.iter().any(|it| matches!(it, DataType::Timestamp(..))) {
            respell(operand, Spelling::ForZoneName)
        }
    }

    /// As [`Self::unify`], of a value and the one column of a subquery.
    pub fn unify_with_rows(&self, value: &mut Expr, rows: &mut Arc<LogicalPlan>) -> Result<()> {
        let Some((table, field)) = rows.schema().iter().next().filter(|_| rows.schema().fields().len() == 1)
        else {
            return Ok(());
        };
        let (types, mut column) =
            ([self.type_of(value), field.data_type().clone()], Expr::from((table, field)));
        self.yield_to(&types, value, &types[0]);
        Adapter::over(&[rows]).yield_to(&types, &mut column, &types[1]);
        if column.try_as_col().is_none() {
            let column = column.alias("#unified");
            *rows = LogicalPlan::Projection(Projection::try_new(vec![column], rows.clone())?).into();
        }
        Ok(())
    }

    /// Gives each column of VALUES one type. DataFusion has done so already, by its own rules and before any cell was adapted.
    pub fn unify_cells(&self, mut rows: Vec<Vec<Expr>>) -> Result<LogicalPlan> {
        for at in 0..rows.first().map_or(0, Vec::len) {
            let mut cells = rows.iter().map(|row| &row[at]).filter(|cell| !self.type_of(cell).is_null());
            // DuckDB refuses it too. As a number, '01234' would lose its zero, and as a date a text would lose its time.
            if cells.next().and_then(text_of).is_some() && cells.any(|cell| !self.type_of(cell).is_string()) {
                return plan_err!(
                    "column {} of VALUES begins with a text, and has another type; cast one of them",
                    at + 1
                );
            }
            self.coerce(rows.iter_mut().map(|row| &mut row[at]).collect())?;
            self.unify_branches(rows.iter_mut().map(|row| &mut row[at]).collect());
        }
        LogicalPlanBuilder::values(rows)?.build()
    }
}

/// The type among its neighbours' that one yields to.
fn stronger(of: &DataType, neighbours: &[DataType]) -> Option<DataType> {
    let candidates: &[_] = match of {
        DataType::Date32 => &[TIMESTAMP],
        _ if of.is_numeric() => &[DataType::Float64, DataType::Float32],
        _ => &[],
    };
    candidates.iter().find(|it| neighbours.contains(it)).filter(|it| *it != of).cloned()
}

/// As with a CASE, DataFusion takes the first branch's types for the whole until it coerces them.
pub fn unify_union(union: Union) -> Result<LogicalPlan> {
    let types = shared_types(&union.inputs)?;
    let inputs = union.inputs.into_iter().map(|input| converted(input, &types));
    Union::try_new_with_loose_types(inputs.collect::<Result<_>>()?).map(LogicalPlan::Union)
}

/// EXCEPT and INTERSECT are joins, whose rows would have the types of the left side.
pub fn unify_set_join(join: Join) -> Result<LogicalPlan> {
    let types = shared_types(&[join.left.clone(), join.right.clone()])?;
    // Numbers that differ may have the same nearest float.
    let may_merge =
        join.schema.fields().iter().zip(&types).any(|(of, to)| to.is_floating() && of.data_type() != to);
    let rows = converted(LogicalPlan::Join(join).into(), &types)?;
    Ok(if may_merge { LogicalPlan::Distinct(Distinct::All(rows)) } else { Arc::unwrap_or_clone(rows) })
}

/// The later turns of a recursive CTE, reading the rows of the turn before in the types of the `first`.
pub fn reading_turns(name: &str, first: &DFSchema, turns: LogicalPlan) -> Result<LogicalPlan> {
    let retype = |step| match step {
        LogicalPlan::TableScan(scan) if Reference::of(&scan).is_none() && scan.table_name.table() == name => {
            let before = scan.source.schema();
            let fields = before.fields().iter().zip(first.fields());
            let fields = fields.map(|(it, first)| Field::new(it.name(), first.data_type().clone(), true));
            let rows = CteWorkTable::new(name, Schema::new(fields.collect_vec()).into());
            let scan = LogicalPlanBuilder::scan(scan.table_name, provider_as_source(Arc::new(rows)), None);
            scan?.build().map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    };
    turns.transform_up_with_subqueries(retype).data()
}

/// Casts those turns to the types of the `first`, as the query itself would write it.
pub fn cast_turns(first: &DFSchema, turns: LogicalPlan) -> Result<LogicalPlan> {
    let columns = turns.schema().iter().zip(first.fields()).map(|((table, field), first)| {
        let (mut column, to) = (Expr::from((table, field)), first.data_type());
        if field.data_type() == to {
            return column;
        }
        if *to == TIMESTAMP {
            respell(&mut column, Spelling::ForColumn);
        }
        cast(column, to.clone()).alias_qualified(table.cloned(), field.name())
    });
    Projection::try_new(columns.collect(), turns.into()).map(LogicalPlan::Projection)
}

/// A part of a turn that is run by itself may have NULLs, for all that DataFusion then knows. It must expect that from the start.
pub fn with_nulls(turns: LogicalPlan) -> Result<LogicalPlan> {
    let columns = turns.schema().iter().map(|(table, field)| match Expr::from((table, field)) {
        column if field.is_nullable() => column,
        column => {
            Kernel::Labelled.of(vec![column, lit("or NULL")]).alias_qualified(table.cloned(), field.name())
        }
    });
    Projection::try_new(columns.collect(), turns.into()).map(LogicalPlan::Projection)
}

fn shared_types(branches: &[Arc<LogicalPlan>]) -> Result<Vec<DataType>> {
    let common = |at: usize| {
        let types: Vec<_> = branches.iter().map(|it| it.schema().field(at).data_type().clone()).collect();
        require_compatible(&types, Context::Union)?;
        let mut yielded = types.iter().map(|of| stronger(of, &types).unwrap_or(of.clone()));
        match yielded.try_fold(DataType::Null, |a, b| type_union_coercion(&a, &b)) {
            // DataFusion would read the text as a time, and DuckDB writes the time as a text.
            Some(time) if time.is_temporal() && types.iter().any(DataType::is_string) => {
                Ok(DataType::Utf8View)
            }
            Some(DataType::Timestamp(..)) => Ok(TIMESTAMP),
            Some(common) => Ok(common),
            None => plan_err!(
                "column {} of a UNION, EXCEPT or INTERSECT has the types {types:?}; cast it to one",
                at + 1
            ),
        }
    };
    (0..branches[0].schema().fields().len()).map(common).collect()
}

fn converted(rows: Arc<LogicalPlan>, types: &[DataType]) -> Result<Arc<LogicalPlan>> {
    if rows.schema().fields().iter().map(|field| field.data_type()).eq(types) {
        return Ok(rows);
    }
    let adapter = Adapter::over(&[&rows]);
    let columns = rows.schema().iter().zip(types).map(|((table, field), to)| {
        let mut column = Expr::from((table, field));
        adapter.prepare_to_yield(&mut column, to);
        cast(column, to.clone()).alias_qualified(table.cloned(), field.name())
    });
    Ok(LogicalPlan::Projection(Projection::try_new(columns.collect(), rows)?).into())
}

/// A cell of VALUES, without the type that DataFusion has given it.
pub fn as_written(cell: Expr) -> Expr {
    match cell {
        Expr::Cast(cast) => *cast.expr,
        Expr::Literal(value, _) if value.is_null() => lit(ScalarValue::Null),
        other => other,
    }
}

pub fn ignore_offset(text: &mut Expr) {
    // Nearly every query has a constant that needs nothing.
    if text_of(text).is_none_or(has_offset) {
        respell(text, Spelling::ForTime);
    }
}

fn respell(value: &mut Expr, spelling: Spelling) {
    *value = spelling.of(std::mem::take(value));
}

pub fn convert(expr: &mut Expr, to: &DataType) {
    *expr = cast(std::mem::take(expr), to.clone());
}
