//! Writes a session's time zone into a plan, wherever PostgreSQL and DuckDB use it.
//!
//! An instant is held in UTC. Its day, its parts and its text are those of the zone's clocks, and a day or a month is added by
//! those clocks too. A local time, a date or a text that meets an instant is taken to be in the zone. Each of these becomes a call
//! that names the zone, so nothing after this knows of a session.
//!
//! A timestamp of the kind [`TimeKind::Unmarked`] is never converted, so beside an instant it counts as UTC.

use std::cell::LazyCell;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, NullEquality, Result, ScalarValue};
use datafusion::functions::datetime::expr_fn::now;
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Cast, Expr, LogicalPlan, Operator, Projection, ScalarUDFImpl, Subquery, TryCast, Union, Values,
    WindowFrameBound, cast, lit,
};
use itertools::{Itertools, izip};

use super::adapt::Adapter;
use super::casts::convert;
use super::coercion::{operand_groups, take_fields};
use super::refusals::{adds_to_key, text_of, worked_out};
use super::zones::InZone;
use super::{Kernel, Period, Series, TIME, TIMESTAMP, TimeInZone, frames, has_zone, label_of};
use crate::instants::{self, AN_INSTANT, BOUNDARIES, IN_UTC, Scope, TimeKind, is_timestamp_label};
use crate::{Barrier, dialect};

const UTC: &str = "UTC";

/// Of a plan that is as it was written. With no `zone` the session is in UTC.
pub fn write_out_zone(plan: LogicalPlan, zone: Option<&str>) -> Result<LogicalPlan> {
    if zone.is_none() && !instants::are_in(&plan) {
        return Ok(plan);
    }
    in_step(plan, zone, &[])
}

fn in_step(step: LogicalPlan, zone: Option<&str>, outer: &Scope) -> Result<LogicalPlan> {
    ballpark_memory::carry_on()?;
    // A reader could otherwise move a view's bounds by their choice of zone, and see rows that it hides.
    let zone = zone.filter(|_| Barrier::of(&step).is_none());
    let outer = &instants::below(&step, outer);
    let mut step = step.map_children(|input| in_step(input, zone, outer).map(Transformed::yes))?.data;
    match &mut step {
        LogicalPlan::Union(union) => {
            unite(union.inputs.iter_mut().collect(), false, zone, outer)?;
            return with_instants_typed(step, outer);
        }
        LogicalPlan::RecursiveQuery(it) => {
            return unite(vec![&mut it.static_term, &mut it.recursive_term], true, zone, outer)
                .map(|()| step);
        }
        LogicalPlan::Join(it) if it.null_equality == NullEquality::NullEqualsNull => {
            unite(vec![&mut it.left, &mut it.right], false, zone, outer)?
        }
        _ => {}
    }
    let inputs = step.inputs().into_iter().cloned().collect_vec();
    let (writer, names) = (Writer::over(&inputs, zone, outer), NamePreserver::new(&step));
    // A cell has no name, and an alias would hide the cast around it.
    let has_names = !matches!(step, LogicalPlan::Values(_));
    let named = |expr: Expr| {
        let name = names.save(&expr);
        let written =
            expr.transform_up(|mut part| writer.write(&mut part).map(|()| Transformed::yes(part)))?;
        Ok(written.update_data(|expr| if has_names { name.restore(expr) } else { expr }))
    };
    let step = step.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(named),
        _ => named(expr),
    });
    step.data()?.recompute_schema().and_then(|mut step| {
        match &mut step {
            LogicalPlan::Join(join) => join.on.iter_mut().for_each(|(a, b)| writer.meet(vec![a, b])),
            LogicalPlan::Values(rows) => (0..rows.schema.fields().len()).for_each(|at| {
                // DataFusion has put a cast of its own around some cells.
                let cells = rows.values.iter_mut().map(|row| match &mut row[at] {
                    Expr::Cast(cast) => &mut *cast.expr,
                    cell => cell,
                });
                writer.meet(cells.collect())
            }),
            _ => {}
        }
        with_instants_typed(step, outer)
    })
}

/// Until it is coerced, a column of a union or of VALUES has the type of its first branch, which may be a date or NULL. What is
/// computed from an instant is known for one only by its type.
fn with_instants_typed(mut step: LogicalPlan, outer: &Scope) -> Result<LogicalPlan> {
    if matches!(step, LogicalPlan::Union(_) | LogicalPlan::Values(_)) {
        let first = step.inputs().first().map_or(step.schema(), |branch| branch.schema()).fields();
        let fields = izip!(step.schema().iter(), first, instants::of_plan(&step, outer)).map(
            |((table, field), first, kind)| {
                let of = match first.data_type() {
                    _ if kind.is_instant() => TIMESTAMP,
                    // An instant beside a text has become one.
                    text if text.is_string() => text.clone(),
                    _ => field.data_type().clone(),
                };
                (table.cloned(), Arc::new(field.as_ref().clone().with_data_type(of)))
            },
        );
        let typed = DFSchema::new_with_metadata(fields.collect(), step.schema().metadata().clone())?;
        if let LogicalPlan::Union(Union { schema, .. }) | LogicalPlan::Values(Values { schema, .. }) =
            &mut step
            && schema.fields() != typed.fields()
        {
            *schema = typed.into();
        }
    }
    Ok(step)
}

/// Gives each column of a set operation one kind: that of the first branch if the others `follow_first`, or else the greatest.
fn unite(
    branches: Vec<&mut Arc<LogicalPlan>>,
    follow_first: bool,
    zone: Option<&str>,
    outer: &Scope,
) -> Result<()> {
    let deciding = &branches[..if follow_first { 1 } else { branches.len() }];
    let kinds = deciding.iter().map(|rows| instants::of_plan(rows, outer)).collect_vec();
    let column = |at: usize| {
        let is_text = deciding.iter().any(|rows| rows.schema().field(at).data_type().is_string());
        (is_text, kinds.iter().map(|kinds| kinds[at]).max().unwrap_or_default())
    };
    let wanted = (0..kinds[0].len()).map(column).collect_vec();
    branches.into_iter().try_for_each(|rows| {
        change_columns(rows, zone, outer, |writer, at, column| match wanted[at] {
            (true, _) => writer.to_text(column),
            (false, kind) => {
                writer.to_kind(column, kind);
                if kind.is_instant() && !instants::has_times(&writer.types.type_of(column)) {
                    convert(column, &TIMESTAMP);
                }
            }
        })
    })
}

fn change_columns(
    rows: &mut Arc<LogicalPlan>,
    zone: Option<&str>,
    outer: &Scope,
    change: impl Fn(&Writer, usize, &mut Expr),
) -> Result<()> {
    let input = rows.clone();
    let writer = Writer::over(std::slice::from_ref(&*input), zone, outer);
    let columns = input.schema().iter().enumerate().map(|(at, (table, field))| {
        let mut column = Expr::from((table, field));
        change(&writer, at, &mut column);
        if column.try_as_col().is_some() {
            column
        } else {
            column.alias_qualified(table.cloned(), field.name())
        }
    });
    let columns = columns.collect_vec();
    if columns.iter().any(|it| it.try_as_col().is_none()) {
        *rows = LogicalPlan::Projection(Projection::try_new(columns, input.clone())?).into();
    }
    Ok(())
}

type Columns = Vec<(DFSchemaRef, Vec<TimeKind>)>;

/// For the expressions of one step.
struct Writer<'a> {
    zone: Option<&'a str>,
    types: Adapter,
    scope: LazyCell<Columns, Box<dyn FnOnce() -> Columns + 'a>>,
}

impl<'a> Writer<'a> {
    fn over(inputs: &'a [LogicalPlan], zone: Option<&'a str>, outer: &'a Scope) -> Self {
        let own = inputs.iter().map(|it| (it.schema().clone(), instants::of_plan(it, outer)));
        let scope = || own.chain(outer.iter().cloned()).collect();
        Self {
            zone,
            types: Adapter::over(&inputs.iter().collect_vec()),
            scope: LazyCell::new(Box::new(scope)),
        }
    }

    /// Of one expression, after those inside it.
    fn write(&self, expr: &mut Expr) -> Result<()> {
        let label = label_of(expr).map(String::from);
        match expr {
            Expr::ScalarSubquery(rows) => self.in_subquery(rows)?,
            Expr::Exists(it) => self.in_subquery(&mut it.subquery)?,
            Expr::InSubquery(it) => self.among(&mut it.expr, &mut it.subquery)?,
            Expr::SetComparison(it) => self.among(&mut it.expr, &mut it.subquery)?,
            Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
                match field.data_type() {
                    DataType::Date32 | DataType::Time64(_) => self.to_local(value),
                    to if to.is_string() => self.to_text(value),
                    _ => {}
                }
            }
            Expr::BinaryExpr(it) if it.op == Operator::StringConcat => {
                self.to_text(&mut it.left);
                self.to_text(&mut it.right);
            }
            Expr::BinaryExpr(it) if matches!(it.op, Operator::Plus | Operator::Minus) => {
                let is_swapped = it.op == Operator::Plus && self.types.is_interval(&it.left);
                let (time, span) = if is_swapped { (&it.right, &it.left) } else { (&it.left, &it.right) };
                if let Some(zone) = self.zone
                    && self.may_have_days(span)
                    && self.is_instant(time)
                {
                    let span = if it.op == Operator::Plus { *span.clone() } else { -*span.clone() };
                    *expr = InZone::Sum.of(vec![self.as_timestamp(*time.clone()), span], zone);
                } else if it.op == Operator::Minus && !self.types.type_of(&it.right).is_string() {
                    self.meet(vec![&mut it.left, &mut it.right]);
                }
            }
            // Until it is coerced, it has the type of its first branch, which may be a date or a text.
            Expr::Case(_) => {
                self.meet_operands(expr);
                if !instants::has_times(&self.types.type_of(expr)) && self.is_instant(expr) {
                    convert(expr, &TIMESTAMP);
                }
            }
            Expr::AggregateFunction(call) if call.func.name() == "string_agg" => {
                self.to_text(&mut call.params.args[0])
            }
            Expr::WindowFunction(call) => {
                if let ("lag" | "lead", [value, _, default]) = (call.fun.name(), &mut call.params.args[..]) {
                    self.to_kind(default, self.kind(value));
                }
                self.in_frame(&mut call.params);
            }
            Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..], self.zone) {
                ("labelled", [value, _], _) if label.as_deref().is_some_and(is_timestamp_label) => {
                    if !instants::survives_cast(value) {
                        self.to_local(value)
                    }
                }
                ("labelled", [time, _], _)
                    if label.as_deref() == Some(AN_INSTANT) && !self.is_instant(time) =>
                {
                    return Err(instants::no_instant().into());
                }
                ("labelled", [Expr::BinaryExpr(it), _], _) if label.as_deref() == Some(BOUNDARIES) => {
                    let starts =
                        [&mut *it.left, &mut it.right].into_iter().filter_map(|seconds| match seconds {
                            Expr::ScalarFunction(epoch) => epoch.args.last_mut(),
                            _ => None,
                        });
                    self.meet(starts.collect())
                }
                ("text_for_instant" | "text_for_column", [time], _) if label_of(time) == Some(IN_UTC) => {}
                ("text_for_instant", [time], Some(_)) => self.to_instant(time),
                ("date_part", [part, _], _)
                    if text_of(part).is_some_and(|it| it.eq_ignore_ascii_case("epoch")) => {}
                ("date_part", [_, text], Some(zone)) | ("to_char", [text, _], Some(zone))
                    if self.types.type_of(text).is_string() =>
                {
                    *text = InZone::LocalText.of(vec![std::mem::take(text)], zone)
                }
                ("date_part", [_, time], _)
                | (
                    "text_for_column" | "lossless_date" | "to_char" | "to_date" | "to_time" | "to_local_time",
                    [time, ..],
                    _,
                ) => self.to_local(time),
                ("concat" | "concat_ws", parts, _) => parts.iter_mut().for_each(|part| self.to_text(part)),
                ("nullif", [value, other], Some(zone))
                    if self.kind(value) == TimeKind::Local
                        && is_time(&self.types.type_of(value))
                        && self.is_instant(other) =>
                {
                    *expr = InZone::NullIf.of(std::mem::take(&mut call.args), zone)
                }
                ("nullif", [value, other], _) => self.to_kind(other, self.kind(value)),
                // As in DuckDB, the buckets of instants are counted in UTC.
                ("date_bin" | "time_bucket", [_, times @ ..], _) => self.meet(times.iter_mut().collect()),
                (name, [first, last, _], zone) if Series::ALL.iter().any(|it| it.name() == name) => {
                    self.meet(vec![first, last]);
                    if let Some(zone) = zone.filter(|_| self.is_instant(first) || self.is_instant(last)) {
                        call.args.push(lit(zone));
                    }
                }
                ("date_trunc", [unit, time], Some(zone)) if self.is_instant(time) => {
                    let start = |of: InZone| of.of(vec![self.as_timestamp(time.clone())], zone);
                    match worked_out(unit).and_then(|it| Period::named(it.try_as_str()??)) {
                        Some(Period::Minute) => *expr = start(InZone::StartOfMinute),
                        Some(Period::Hour) => *expr = start(InZone::StartOfHour),
                        Some(Period::Second) | None => {}
                        Some(_) => {
                            self.to_local(time);
                            *expr = InZone::Instant.of(vec![std::mem::take(expr)], zone);
                        }
                    }
                }
                ("to_timestamp", [text], Some(_)) if self.types.type_of(text).is_string() => {
                    self.to_instant(text)
                }
                ("to_timestamp", [_, formats @ ..], Some(zone))
                    if !formats.is_empty() && !formats.iter().filter_map(text_of).any(reads_an_instant) =>
                {
                    *expr = InZone::Instant.of(vec![cast(std::mem::take(expr), TIMESTAMP)], zone)
                }
                (name @ ("current_date" | "current_time"), [], Some(_)) => {
                    let to = if name == "current_date" { DataType::Date32 } else { TIME };
                    *expr = now();
                    self.to_local(expr);
                    convert(expr, &to);
                }
                _ => self.meet_operands(expr),
            },
            _ => self.meet_operands(expr),
        }
        Ok(())
    }

    fn in_subquery(&self, rows: &mut Subquery) -> Result<()> {
        rows.subquery = in_step(LogicalPlan::clone(&rows.subquery), self.zone, &self.scope)?.into();
        Ok(())
    }

    fn among(&self, value: &mut Expr, rows: &mut Subquery) -> Result<()> {
        self.in_subquery(rows)?;
        let of_rows = instants::of_plan(&rows.subquery, &self.scope).into_iter().max();
        if self.is_instant(value) || of_rows.is_some_and(TimeKind::is_instant) {
            self.to_instant(value);
            change_columns(&mut rows.subquery, self.zone, &self.scope, |writer, _, it| {
                writer.to_instant(it)
            })?;
        }
        Ok(())
    }

    /// A RANGE of days or months is measured by the zone's clocks. `frames` sees to that, once the types are settled.
    fn in_frame(&self, window: &mut WindowFunctionParams) {
        let has_days = |bound: &WindowFrameBound| match bound {
            WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) => {
                offset.cast_to(&dialect::spans::INTERVAL).is_ok_and(|it| self.may_have_days(&lit(it)))
            }
            WindowFrameBound::CurrentRow => false,
        };
        let frame = &window.window_frame;
        if let (Some(zone), [key]) = (self.zone, &mut window.order_by[..])
            && self.is_instant(&key.expr)
            && adds_to_key(frame)
            && (has_days(&frame.start_bound) || has_days(&frame.end_bound))
        {
            key.expr = frames::in_zone(std::mem::take(&mut key.expr), zone);
        }
    }

    fn may_have_days(&self, span: &Expr) -> bool {
        match span.as_literal() {
            Some(ScalarValue::IntervalMonthDayNano(it)) => {
                it.is_some_and(|it| (it.months, it.days) != (0, 0))
            }
            _ => self.types.is_interval(span),
        }
    }

    fn meet_operands(&self, expr: &mut Expr) {
        let (compared, chosen) = operand_groups(expr);
        self.meet(compared);
        self.meet(chosen);
    }

    /// Of values that share a type. Tuples are taken field by field.
    fn meet(&self, mut values: Vec<&mut Expr>) {
        take_fields(&mut values).into_iter().for_each(|fields| self.meet(fields));
        if values.iter().any(|value| self.is_instant(value)) {
            values.into_iter().for_each(|value| self.to_instant(value));
        }
    }

    fn kind(&self, value: &Expr) -> TimeKind {
        // Until it is coerced, a CASE has the type of its first branch, which may be a date or a text.
        let of = self.types.type_of(value);
        let may_be_time = value.as_literal().is_none() && (is_time(&of) || of.is_string() || of.is_null());
        if may_be_time { instants::of_expr(value, &self.scope) } else { TimeKind::Local }
    }

    fn is_instant(&self, value: &Expr) -> bool {
        self.kind(value).is_instant()
    }

    fn to_kind(&self, value: &mut Expr, kind: TimeKind) {
        match kind {
            TimeKind::Local => self.to_local(value),
            TimeKind::Unmarked => {}
            TimeKind::Instant => self.to_instant(value),
        }
    }

    fn to_local(&self, value: &mut Expr) {
        if let Some(zone) = self.zone.filter(|_| self.is_instant(value)) {
            *value = TimeInZone::of(self.as_timestamp(std::mem::take(value)), zone);
        }
    }

    fn to_instant(&self, value: &mut Expr) {
        let of = self.types.type_of(value);
        let text = match Kernel::called_by(value) {
            Some((Kernel::Untyped, [text])) => text_of(text),
            _ => text_of(value),
        };
        let is_needed = match (text, self.zone) {
            // A word such as `infinity` is the same in every zone.
            (Some(text), Some(_)) => text.contains(|it: char| it.is_ascii_digit()),
            (Some(text), None) => has_zone(text),
            (None, zone) => of.is_string() || zone.is_some() && is_time(&of),
        };
        if is_needed && self.kind(value) == TimeKind::Local {
            let time = std::mem::take(value);
            let time = if of.is_string() { time } else { self.as_timestamp(time) };
            *value = InZone::Instant.of(vec![time], self.zone.unwrap_or(UTC));
        }
    }

    fn to_text(&self, value: &mut Expr) {
        if self.is_instant(value) {
            *value =
                InZone::Text.of(vec![self.as_timestamp(std::mem::take(value))], self.zone.unwrap_or(UTC));
        }
    }

    fn as_timestamp(&self, time: Expr) -> Expr {
        if self.types.type_of(&time) == TIMESTAMP { time } else { cast(time, TIMESTAMP) }
    }
}

fn is_time(of: &DataType) -> bool {
    matches!(of, DataType::Timestamp(..) | DataType::Date32)
}

/// Whether a format has an offset, or the seconds since 1970.
fn reads_an_instant(format: &str) -> bool {
    format.split('%').skip(1).any(|it| it.trim_start_matches([':', '#']).starts_with(['z', 's', '+']))
}
