//! Window functions over estimated rows.
//!
//! DataFusion works out their values. Their intervals depend on which rows each value came from, and so on whether an
//! unseen row could come between those: last month is the row before only if no month is missing.

use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array, new_null_array};
use arrow::compute::{SortOptions, cast, concat, partition};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use ballpark_estimate::Ends;
use ballpark_sql::dialect::{as_keys, mend_floats};
use ballpark_sql::{Planned, obstacle};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::window_state::WindowFrameContext;
use datafusion::logical_expr::{Expr, Window, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_planner::create_window_expr;
use itertools::Itertools;

use super::column::{Column, Doubt, Estimated, Kind, Quantity, floats};
use super::frames::{Frame, Frames, Missing, PICKED, UNSEEN, free_combinations, intervals, unseen_reach};
use super::relation::{Relation, in_order, options};
use crate::certain::ANYTHING;
use crate::delta::Presence;

const BY_ESTIMATES: Doubt = "its window is ordered or partitioned by estimates";

/// The row that a value is copied from, and whether that will stay so.
type CopiedRow = (Option<u32>, bool);

pub fn window(mut input: Relation, node: &Window) -> Planned<Relation> {
    let (mut columns, name) = (Vec::new(), input.context.name());
    for (expr, field) in node.window_expr.iter().zip(&node.schema.fields()[input.columns.len()..]) {
        let Expr::WindowFunction(call) = expr.clone().unalias_nested().data else {
            return obstacle("one of its windows cannot be estimated");
        };
        let sorted = Sorted::new(&input, name, &call.params)?;
        let mut back = vec![0; input.rows()];
        sorted.order.values().iter().enumerate().for_each(|(place, &row)| back[row as usize] = place as u32);
        let mut column = sorted.called(&call, field.data_type())?;
        if let Kind::Estimated(estimated) = &mut column.kind {
            estimated.ordered_by = input.context.ordered_by(&sorted.order_keys);
        }
        columns.push(column.take(&back.into())?);
    }
    input.columns.extend(columns);
    Ok(Relation { order: None, ..input })
}

/// A window's input, by partition and then in the window's order.
struct Sorted<'a> {
    params: &'a WindowFunctionParams,
    /// The name of the rows. Another window that is spelled alike may be over others.
    input: u64,
    /// Where each row was before.
    order: UInt32Array,
    rows: Relation,
    partitions: Vec<(Range<usize>, Missing)>,
    partition_keys: Vec<Column>,
    order_keys: Vec<Column>,
    /// The columns that it is partitioned by.
    fixed: Vec<usize>,
}

impl<'a> Sorted<'a> {
    fn new(input: &Relation, name: u64, params: &'a WindowFunctionParams) -> Planned<Self> {
        let exprs = params.partition_by.iter().chain(params.order_by.iter().map(|by| &by.expr));
        let keys: Vec<_> = exprs.map(|expr| input.evaluate(expr)).try_collect()?;
        let directions = params.partition_by.iter().map(|_| SortOptions::default());
        let order =
            in_order(keys.iter().zip(directions.chain(params.order_by.iter().map(options))), input.rows())?;
        let mut partition_keys: Vec<_> = keys.iter().map(|key| key.take(&order)).try_collect()?;
        partition_keys.iter_mut().for_each(|key| key.values = as_keys(&key.values));
        let order_keys = partition_keys.split_off(params.partition_by.len());
        let ranges = match &partition_keys.iter().map(|key| key.values.clone()).collect_vec()[..] {
            _ if input.rows() == 0 => Vec::new(),
            [] => Vec::from_iter(std::iter::once(0..input.rows())),
            keys => partition(keys)?.ranges(),
        };
        let fixed = params.partition_by.iter().filter_map(|expr| input.place_of(expr)).collect_vec();
        let missing = |rows: &Range<usize>| Missing::among(input, &order.values()[rows.clone()], &fixed);
        let partitions = ranges.into_iter().map(|rows| (rows.clone(), missing(&rows))).collect();
        Ok(Self {
            params,
            input: name,
            rows: input.take(&order)?,
            order,
            partitions,
            partition_keys,
            order_keys,
            fixed,
        })
    }

    fn called(&self, call: &WindowFunction, of: &DataType) -> Planned<Column> {
        let (name, values) = (call.fun.name(), self.values(call, of)?);
        let arguments: Vec<_> = self.params.args.iter().map(|expr| self.rows.evaluate(expr)).try_collect()?;
        let is_by_keys = self.order_keys.iter().all(Column::is_certain);
        let frame = &self.params.window_frame;
        let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        let copies = ["lag", "lead", "first_value", "last_value", "nth_value"].contains(&name);
        let is_rank = ["rank", "dense_rank", "row_number"].contains(&name);
        let doubt = match () {
            () if !self.rows.is_sampled
                && is_by_keys
                && self.partition_keys.iter().chain(&arguments).all(Column::is_certain) =>
            {
                return Ok(Column { values, kind: Kind::Certain });
            }
            () if copies && arguments.iter().all(|it| it.estimated().is_none()) => {
                let keys = self.partition_keys.iter().chain(&self.order_keys);
                let is_plain = !self.rows.is_picked && keys.chain(&arguments).all(Column::is_certain);
                let sources = self.sources(name)?.filter(|_| is_plain);
                let kind =
                    Kind::provisional(values.len(), |row| sources.as_ref().is_some_and(|it| it[row].1));
                return Ok(Column { values, kind });
            }
            () if self.rows.is_picked => PICKED,
            () if !self.partition_keys.iter().all(Column::is_certain) => BY_ESTIMATES,
            () if is_rank => return Ok(self.ranks(values, name == "dense_rank")),
            () if !is_by_keys && (copies || !is_whole) => BY_ESTIMATES,
            () if copies => return self.copied(name, &arguments[0], values),
            () if arguments.is_empty() || self.params.distinct => {
                "no interval is carried through that window"
            }
            () => return self.aggregated(name, &arguments[0], values),
        };
        Ok(Column::rough(values, doubt))
    }

    fn values(&self, call: &WindowFunction, of: &DataType) -> Planned<ArrayRef> {
        let fields = self.rows.columns.iter().map(|it| Field::new("", it.values.data_type().clone(), true));
        let rows = RecordBatch::try_new_with_options(
            Arc::new(Schema::new(fields.collect_vec())),
            self.rows.columns.iter().map(|column| column.values.clone()).collect(),
            &RecordBatchOptions::new().with_row_count(Some(self.rows.rows())),
        )?;
        let (expr, props) = (mend_floats(call.clone().into(), &*self.rows.schema)?, ExecutionProps::new());
        let function = create_window_expr(&expr, &self.rows.schema, &props, &Default::default())?;
        let mut parts = vec![new_null_array(of, 0)];
        for (range, _) in &self.partitions {
            (self.rows.context.stop)()?;
            let values = function.evaluate(&rows.slice(range.start, range.len()));
            parts.push(
                values.map_or_else(|_| Ok(new_null_array(of, range.len())), |values| cast(&values, of))?,
            );
        }
        Ok(concat(&parts.iter().map(AsRef::as_ref).collect_vec())?)
    }

    /// For each row.
    fn frames(&self) -> Planned<Vec<Frame>> {
        let (frame, neighbours) = (&self.params.window_frame, self.neighbours());
        let reach = |bound: &WindowFrameBound, is_before: bool| match bound {
            WindowFrameBound::Preceding(rows) if is_before => Some(count(rows).unwrap_or(f64::INFINITY)),
            WindowFrameBound::Following(rows) if !is_before => Some(count(rows).unwrap_or(f64::INFINITY)),
            _ => None,
        };
        let reach =
            (reach(&frame.start_bound, true).unwrap_or(0.0), reach(&frame.end_bound, false).unwrap_or(0.0));
        let has_offset =
            |bound: &WindowFrameBound| !bound.is_unbounded() && *bound != WindowFrameBound::CurrentRow;
        let is_by_value = frame.units == WindowFrameUnits::Range;
        let counts_rows = !is_by_value && (has_offset(&frame.start_bound) || has_offset(&frame.end_bound));
        let is_of_rows = !is_by_value || !(has_offset(&frame.start_bound) || has_offset(&frame.end_bound));
        let mut frames = Vec::new();
        for (rows, missing) in &self.partitions {
            let directions = self.params.order_by.iter().map(options).collect();
            let mut context = WindowFrameContext::new(Arc::new(frame.clone()), directions);
            let keys =
                self.order_keys.iter().map(|key| key.values.slice(rows.start, rows.len())).collect_vec();
            let mut last = 0..0;
            for row in rows.clone() {
                last = context.calculate_range(&keys, &last, rows.len(), row - rows.start)?;
                let is_dense = missing.most == 0.0
                    || is_of_rows && neighbours.as_ref().is_some_and(|it| it.are_all(rows, row, reach));
                frames.push(Frame {
                    rows: rows.start + last.start..rows.start + last.end.max(last.start),
                    missing: if is_dense { Missing::default() } else { *missing },
                    is_settled: is_dense || !counts_rows,
                });
            }
        }
        Ok(frames)
    }

    fn aggregated(&self, name: &str, argument: &Column, values: ArrayRef) -> Planned<Column> {
        let (input, fixed) = (&self.rows, self.fixed.clone());
        let order = (0..input.rows() as u32).collect();
        let frames = Frames { input, order, frames: self.frames()?.into(), fixed, name: self.name() };
        let mut column = frames.aggregate(name, (argument, None), values)?;
        if let Kind::Estimated(estimated) = &mut column.kind {
            // A row that is unseen would have as large a sum as its neighbours.
            estimated.total = None;
        }
        Ok(column)
    }

    /// Alike for the sum and the count of one mean, which are two calls.
    fn name(&self) -> u64 {
        let WindowFunctionParams { partition_by, order_by, window_frame, .. } = self.params;
        let hasher = std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::default();
        std::hash::BuildHasher::hash_one(&hasher, (self.input, partition_by, order_by, window_frame))
    }

    /// For LAG and its kin, if that can be known.
    fn sources(&self, name: &str) -> Planned<Option<Vec<CopiedRow>>> {
        let neighbours = self.neighbours();
        let offset = self.params.args.get(1).map_or(Some(1.0), |offset| count(offset.as_literal()?));
        let may_be_complete =
            self.rows.is_complete() || free_combinations(&self.rows, &self.fixed).is_finite();
        let Some(offset) = offset.filter(|_| may_be_complete && self.params.null_treatment.is_none()) else {
            return Ok(None);
        };
        let mut sources: Vec<CopiedRow> = Vec::new();
        if let "lag" | "lead" = name {
            let step = if name == "lag" { -offset } else { offset };
            for (rows, missing) in &self.partitions {
                sources.extend(rows.clone().map(|row| {
                    let (source, reach) = (row as f64 + step, ((-step).max(0.0), step.max(0.0)));
                    let is_there = (rows.start as f64..rows.end as f64).contains(&source);
                    let is_dense = neighbours.as_ref().is_some_and(|it| it.are_all(rows, row, reach));
                    (is_there.then_some(source as u32), missing.most == 0.0 || is_dense)
                }));
            }
        } else {
            sources.extend(self.frames()?.into_iter().map(|Frame { mut rows, missing, .. }| {
                let source =
                    if name == "last_value" { rows.last() } else { rows.nth((offset - 1.0) as usize) };
                (source.map(|row| row as u32), missing.most == 0.0)
            }));
        }
        Ok(Some(sources))
    }

    /// LAG and its kin, which give the argument of another row.
    fn copied(&self, name: &str, argument: &Column, values: ArrayRef) -> Planned<Column> {
        let Some(sources) = self.sources(name)?.map(Rc::new) else {
            return Ok(Column::rough(values, UNSEEN));
        };
        let (of, plain) = (argument.as_estimate(), floats(&values));
        let has_certain_default =
            self.params.args.get(2).is_none_or(|default| default.as_literal().is_some());
        let (doubt, is_rank) = (of.doubt, of.is_rank);
        let presence = {
            let (sources, of_source, values) = (sources.clone(), of.presence.clone(), values.clone());
            move |row: usize| match sources[row] {
                (Some(source), true) => of_source(source as usize),
                (None, true) if has_certain_default => Presence::of(values.is_valid(row)),
                _ => Presence::Unsure,
            }
        };
        let quantity = move |row: usize| {
            let value = plain.is_valid(row).then(|| plain.value(row))?;
            match sources[row] {
                (Some(source), true) => (of.quantity)(source as usize),
                (None, true) if has_certain_default => Some(Quantity::within(value, (value, value))),
                _ => Some(Quantity::within(value, ANYTHING)),
            }
        };
        let estimated =
            Estimated { doubt, is_rank, ..Estimated::new(&self.rows.context, quantity, presence) };
        Ok(Column { values, kind: Kind::Estimated(estimated) })
    }

    /// A row is behind all that are surely ahead of it, and ahead of all that are surely behind.
    fn ranks(&self, values: ArrayRef, is_dense: bool) -> Column {
        let (asked, plain) = (self.rows.context.confidence, floats(&values));
        let is_by_keys = self.order_keys.iter().all(Column::is_certain);
        let leading =
            self.order_keys.first().filter(|key| key.estimated().is_some()).map(Column::as_estimate);
        let doubt = leading.as_ref().map_or((!is_by_keys).then_some(BY_ESTIMATES), |key| key.doubt);
        let sign = if self.params.order_by.first().is_some_and(|by| by.asc) { -1.0 } else { 1.0 };
        // The total of an unseen row may be NULL, however small it is.
        let nulls_first = self.params.order_by.first().is_some_and(|by| by.nulls_first);
        let unseen =
            unseen_reach(leading.as_ref().and_then(|key| key.total.as_ref()).filter(|_| !nulls_first), asked);
        let partitions = self.partitions.iter().map(|it| (it.clone(), OnceCell::new())).collect_vec();
        let quantity = move |row: usize| {
            let rank = plain.is_valid(row).then(|| plain.value(row))?;
            let ((rows, missing), race) = &partitions[partitions.partition_point(|it| it.0.0.end <= row)];
            let Some(key) = &leading else {
                return Some(Quantity::within(
                    rank,
                    if is_by_keys { (rank, rank + missing.most) } else { ANYTHING },
                ));
            };
            // The leader of a crowd is lucky, as in `luck`.
            let confidence = 1.0 - (1.0 - asked) / (rows.len() as f64).sqrt();
            let race = race.get_or_init(|| {
                intervals(key, rows.clone(), sign, confidence, asked).map(|all| Race::new(all, is_dense))
            });
            let Some(race) = race else { return Some(Quantity::within(rank, (1.0, f64::INFINITY))) };
            let (low, high) = race.intervals[row - rows.start];
            let best = 1 + race.lows.partition_point(|&other| other > high);
            let worst = race.highs.partition_point(|&other| other >= low) as f64;
            let worst = worst + if low > unseen { 0.0 } else { missing.most };
            // An interval with no width would claim a certainty that the sample does not have.
            Some(Quantity::within(rank, ((best as f64).min(rank).max(1.5) - 0.5, worst.max(rank) + 0.5)))
        };
        let estimated = Estimated {
            doubt,
            is_rank: true,
            ..Estimated::new(&self.rows.context, quantity, |_| Presence::Surely)
        };
        Column { values, kind: Kind::Estimated(estimated) }
    }

    /// If it is ordered by just the keys that tell the rows of a partition apart, and their values can be counted.
    fn neighbours(&self) -> Option<Neighbours> {
        let is_free = |key: &&super::relation::Key| !key.column.is_some_and(|at| self.fixed.contains(&at));
        let mut keys = self.rows.keys.as_ref()?.iter().filter(is_free).collect_vec();
        let mut neighbours = Neighbours { places: vec![0.0; self.rows.rows()], size: 1.0 };
        for (by, values) in self.params.order_by.iter().zip(&self.order_keys) {
            let column = Some(self.rows.place_of(&by.expr)?);
            let domain = keys.swap_remove(keys.iter().position(|key| key.column == column)?).domain?;
            let values = cast(&values.values, &DataType::Int64).ok()?;
            for (place, value) in neighbours.places.iter_mut().zip(values.as_primitive::<Int64Type>()) {
                *place = *place * domain.size() + domain.place(value, by.asc, by.nulls_first)?;
            }
            neighbours.size *= domain.size();
        }
        (keys.is_empty() && neighbours.size < 1e15).then_some(neighbours)
    }
}

/// Each row's place among all the rows that its partition could have.
struct Neighbours {
    places: Vec<f64>,
    size: f64,
}

impl Neighbours {
    /// Whether no row can be missing within so many places before and after this one.
    fn are_all(&self, partition: &Range<usize>, row: usize, (before, after): (f64, f64)) -> bool {
        let place = self.places[row];
        [(place - before).max(0.0), (place + after).min(self.size - 1.0)].into_iter().all(|end| {
            let at = row as f64 + end - place;
            (partition.start as f64..partition.end as f64).contains(&at) && self.places[at as usize] == end
        })
    }
}

/// The intervals of a partition's rows, turned so that the greater comes first.
struct Race {
    intervals: Vec<Ends>,
    /// Both from the greatest down. A dense rank counts only rows that cannot be tied with each other.
    lows: Vec<f64>,
    highs: Vec<f64>,
}

impl Race {
    fn new(intervals: Vec<Ends>, is_dense: bool) -> Self {
        let mut by_low = intervals.iter().copied().sorted_by(|a, b| b.0.total_cmp(&a.0)).collect_vec();
        by_low.dedup_by(|next, kept| is_dense && next.1 >= kept.0);
        let highs = intervals.iter().map(|it| it.1).sorted_by(|a, b| b.total_cmp(a)).collect();
        Self { lows: by_low.into_iter().map(|it| it.0).collect(), highs, intervals }
    }
}

fn count(value: &ScalarValue) -> Option<f64> {
    f64::try_from(value.cast_to(&DataType::Float64).ok()?).ok()
}
