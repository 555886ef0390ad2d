//! The first row of each group by some order, found in one pass and with no sort. It serves `arg_max` and `DISTINCT ON`.
//!
//! DataFusion's FIRST_VALUE compares each row with its group's best as boxed scalars, and ROW_NUMBER has all rows shuffled and
//! sorted. Here a group keeps one row in Arrow's row format, where the order of the keys is that of the bytes.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, LargeBinaryArray, UInt32Array, new_null_array};
use arrow::compute::take_arrays;
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::row::{RowConverter, SortField};
use ballpark_sql::distinct_on::PLACE;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue, internal_err};
use datafusion::functions::core::expr_fn::{get_field, r#struct};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, ExprSchemable, GroupsAccumulator, LogicalPlan,
    LogicalPlanBuilder, Signature, SortExpr, Volatility, Window, ident, lit,
};
use datafusion::physical_expr::expressions::Literal;
use itertools::{Itertools, chain};

/// Each key's direction takes two bits of one constant.
const MOST_KEYS: usize = 32;
const NO_ROW: u32 = u32::MAX;

pub fn with_first_rows(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| match &step {
        LogicalPlan::Window(window) => Ok(grouped(window)?.map_or(Transformed::no(step), Transformed::yes)),
        LogicalPlan::Aggregate(groups) if !groups.group_expr.is_empty() => {
            let (given, names) = (groups.input.schema().clone(), NamePreserver::new(&step));
            step.map_expressions(|expr| {
                Ok(match in_place_of_first_value(&expr, &given) {
                    Some(call) => Transformed::yes(names.save(&expr).restore(call)),
                    None => Transformed::no(expr),
                })
            })
        }
        _ => Ok(Transformed::no(step)),
    })
    .data()
}

fn in_place_of_first_value(expr: &Expr, given: &DFSchema) -> Option<Expr> {
    let Expr::AggregateFunction(AggregateFunction { func, params }) = expr.clone().unalias() else {
        return None;
    };
    if func.name() != "first_value" || params.order_by.is_empty() || params.null_treatment.is_some() {
        return None;
    }
    let mut call = FirstRow::of(params.args.into_iter().next()?, &params.order_by, given)?;
    call.params.filter = params.filter;
    Some(Expr::AggregateFunction(call))
}

/// The rows that a DISTINCT ON numbers as the first. It goes on to drop all the others.
fn grouped(Window { input, window_expr, .. }: &Window) -> Result<Option<LogicalPlan>> {
    let [Expr::Alias(place)] = &window_expr[..] else { return Ok(None) };
    let (PLACE, Expr::WindowFunction(numbering)) = (&*place.name, &*place.expr) else { return Ok(None) };
    let (keys, order) = (&numbering.params.partition_by, &numbering.params.order_by);
    let columns = input.schema().columns();
    let row = r#struct(columns.iter().cloned().map(Expr::Column).collect());
    let first = FirstRow::of(row, order, input.schema()).filter(|_| !keys.is_empty());
    let Some(first) = first.map(Expr::AggregateFunction) else { return Ok(None) };
    let keys = keys.iter().enumerate().map(|(at, key)| key.clone().unalias().alias(format!("#key {at}")));
    let fields = columns.into_iter().enumerate().map(|(at, column)| {
        get_field(ident("#row"), format!("c{at}")).alias_qualified(column.relation, column.name)
    });
    let groups = LogicalPlanBuilder::from(input.clone()).aggregate(keys, [first.alias("#row")])?;
    groups.project(fields.chain([lit(1u64).alias(PLACE)]))?.build().map(Some)
}

/// `first_row(directions, key, .., value)`. It needs a GROUP BY.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct FirstRow;

impl FirstRow {
    /// `None` if the row format does not sort as the keys do.
    fn of(value: Expr, order: &[SortExpr], given: &DFSchema) -> Option<AggregateFunction> {
        let is_plain =
            |of: DataType| !of.is_nested() && !of.is_null() && !matches!(of, DataType::Interval(_));
        let is_fit = (1..=MOST_KEYS).contains(&order.len())
            && order.iter().all(|by| by.expr.get_type(given).is_ok_and(is_plain));
        let bits = |by: &SortExpr| u64::from(!by.asc) | u64::from(by.nulls_first) << 1;
        let directions = order.iter().rfold(0, |later, by| later << 2 | bits(by));
        let args = chain!([lit(directions)], order.iter().map(|by| by.expr.clone()), [value]).collect();
        is_fit.then(|| {
            AggregateFunction::new_udf(AggregateUDF::from(Self).into(), args, false, None, vec![], None)
        })
    }
}

impl AggregateUDFImpl for FirstRow {
    fn name(&self) -> &str {
        "first_row"
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[types.len() - 1].clone())
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(format!("{}[row]", args.name), DataType::LargeBinary, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        internal_err!("first_row needs groups")
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        let directions = args.exprs[0].downcast_ref::<Literal>().map(Literal::value);
        let Some(&ScalarValue::UInt64(Some(mut directions))) = directions else {
            return internal_err!("first_row has no directions");
        };
        let types = args.expr_fields[1..].iter().map(|field| field.data_type());
        let fields = Vec::from_iter(types.clone().map(|of| {
            let options = arrow::compute::SortOptions::new(directions & 1 != 0, directions & 2 != 0);
            directions >>= 2;
            SortField::new_with_options(of.clone(), options)
        }));
        let (of_keys, of_rows) =
            (RowConverter::new(fields[..fields.len() - 1].into())?, RowConverter::new(fields)?);
        let nulls = of_rows.convert_columns(&types.map(|of| new_null_array(of, 1)).collect_vec())?;
        let nulls = nulls.row(0).data().into();
        Ok(Box::new(Firsts { of_keys, of_rows, nulls, kept: Vec::new(), leaders: Vec::new(), bytes: 0 }))
    }
}

struct Firsts {
    of_keys: RowConverter,
    /// Of the keys and then the value, so a row begins with what `of_keys` makes of it.
    of_rows: RowConverter,
    /// The answer of a group that no row has reached.
    nulls: Vec<u8>,
    /// Each group's first row so far, or nothing.
    kept: Vec<Vec<u8>>,
    /// For each group, the row of the batch at hand that is to be kept, or [`NO_ROW`].
    leaders: Vec<u32>,
    bytes: usize,
}

impl Firsts {
    fn keep(&mut self, group: usize, row: &[u8]) {
        let kept = &mut self.kept[group];
        self.bytes -= kept.capacity();
        row.clone_into(kept);
        self.bytes += kept.capacity();
    }

    fn emit(&mut self, groups: EmitTo) -> Vec<Vec<u8>> {
        let rows = groups.take_needed(&mut self.kept);
        self.bytes -= rows.iter().map(Vec::capacity).sum::<usize>();
        self.leaders = Vec::new();
        rows
    }
}

impl GroupsAccumulator for Firsts {
    fn update_batch(
        &mut self,
        args: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        all: usize,
    ) -> Result<()> {
        self.kept.resize(all, Vec::new());
        self.leaders.resize(all, NO_ROW);
        let keys = self.of_keys.convert_columns(&args[1..args.len() - 1])?;
        let mut changed = Vec::new();
        for (at, (key, &group)) in keys.iter().zip(groups).enumerate() {
            if filter.is_some_and(|passes| passes.is_null(at) || !passes.value(at)) {
                continue;
            }
            let (leader, kept) = (&mut self.leaders[group], &self.kept[group]);
            if *leader != NO_ROW {
                if key < keys.row(*leader as usize) {
                    *leader = at as u32;
                }
            } else if kept.is_empty() || key.data() < &kept[..key.data().len().min(kept.len())] {
                *leader = at as u32;
                changed.push(group);
            }
        }
        let leaders = changed.iter().map(|&group| std::mem::replace(&mut self.leaders[group], NO_ROW));
        let leaders = take_arrays(&args[1..], &UInt32Array::from_iter_values(leaders), None)?;
        for (group, row) in changed.into_iter().zip(&self.of_rows.convert_columns(&leaders)?) {
            self.keep(group, row.data());
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], all: usize) -> Result<()> {
        self.kept.resize(all, Vec::new());
        for (row, &group) in states[0].as_binary::<i64>().iter().zip(groups) {
            let (row, kept) = (row.unwrap_or_default(), &self.kept[group][..]);
            if !row.is_empty() && (kept.is_empty() || row < kept) {
                self.keep(group, row);
            }
        }
        Ok(())
    }

    fn convert_to_state(&self, args: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let rows = self.of_rows.convert_columns(&args[1..])?;
        let passes = |at| filter.is_none_or(|passes| passes.is_valid(at) && passes.value(at));
        let states = rows.iter().enumerate().map(|(at, row)| passes(at).then(|| row.data()));
        Ok(vec![Arc::new(LargeBinaryArray::from_iter(states))])
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![Arc::new(LargeBinaryArray::from_iter_values(self.emit(groups)))])
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        let (rows, parser) = (self.emit(groups), self.of_rows.parser());
        let rows = rows.iter().map(|row| parser.parse(if row.is_empty() { &self.nulls } else { row }));
        let mut columns = self.of_rows.convert_rows(rows)?;
        Ok(columns.swap_remove(columns.len() - 1))
    }

    fn size(&self) -> usize {
        self.bytes + self.kept.capacity() * size_of::<Vec<u8>>() + self.leaders.capacity() * size_of::<u32>()
    }
}
