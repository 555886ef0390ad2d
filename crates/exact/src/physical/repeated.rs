//! Any aggregate, over rows that each stand for a number of equal ones.
//!
//! An aggregate's state can be merged with itself, so that number takes one doubling for each of its bits. The rows of a batch that
//! agree in their group and their number are doubled as one state.

use std::slice;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::compute::filter;
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use ballpark_error::Error;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use hashbrown::HashMap;
use itertools::Itertools;

use super::groups::accumulator;

/// DataFusion's sum of decimals wraps. It is given those of up to 24 digits, of which 128 bits hold so many.
const MOST_SUMMED: i64 = 170_000_000_000_000;

/// Its last argument is the number, which is at least one.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Repeated {
    name: String,
    function: Arc<AggregateUDF>,
}

impl Repeated {
    pub fn of(function: &Arc<AggregateUDF>) -> Arc<AggregateUDF> {
        Arc::new(Self { name: format!("repeated_{}", function.name()), function: function.clone() }.into())
    }

    fn for_groups(&self, args: &AccumulatorArgs) -> Result<Groups> {
        let call = AggregateExprBuilder::new(self.function.clone(), but_last(args.exprs).to_vec());
        let call = Arc::new(call.schema(args.schema.clone().into()).alias(args.name).build()?);
        let wraps = self.function.name() == "sum" && args.return_type().is_decimal();
        let most_rows = if wraps { MOST_SUMMED } else { i64::MAX };
        Ok(Groups { states: accumulator(&call)?, call, rows: Vec::new(), most_rows })
    }
}

fn but_last<T>(items: &[T]) -> &[T] {
    &items[..items.len() - 1]
}

impl AggregateUDFImpl for Repeated {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.function.return_type(but_last(types))
    }

    fn return_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.function.return_field(but_last(arguments))
    }

    fn is_nullable(&self) -> bool {
        self.function.is_nullable()
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let rows = Field::new(format!("{}[rows]", args.name), DataType::Int64, true);
        let args = StateFieldsArgs { input_fields: but_last(args.input_fields), ..args };
        Ok([self.function.state_fields(args)?, vec![rows.into()]].concat())
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let mut groups = self.for_groups(&args)?;
        groups.begin_without_rows(&args)?;
        Ok(Box::new(OneGroup(groups.into())))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(self.for_groups(&args)?))
    }
}

struct Groups {
    call: Arc<AggregateFunctionExpr>,
    states: Box<dyn GroupsAccumulator>,
    /// How many each group stands for. No state notices when it overflows.
    rows: Vec<i64>,
    most_rows: i64,
}

impl Groups {
    /// An accumulator learns of a group only from a row, so this gives the first one a row that is filtered out.
    fn begin_without_rows(&mut self, args: &AccumulatorArgs) -> Result<()> {
        let values =
            but_last(args.expr_fields).iter().map(|it| arrow::array::new_null_array(it.data_type(), 1));
        self.rows = vec![0];
        self.states.update_batch(&values.collect_vec(), &[0], Some(&vec![false].into()), 1)
    }

    fn count(&mut self, group: usize, rows: i64) -> Result<()> {
        let all = self.rows[group].checked_add(rows).filter(|&all| all <= self.most_rows);
        self.rows[group] = all.ok_or_else(|| Error::overflow("a join has too many pairs to aggregate"))?;
        Ok(())
    }

    /// Each of the states, so many times over.
    fn multiplied(&self, once: &[ArrayRef], times: &[i64]) -> Result<Vec<ArrayRef>> {
        let places = (0..times.len()).collect_vec();
        // Each state begins at its own highest bit, so none is ever empty, or doubled in vain.
        let mut products = once.to_vec();
        for bit in (0..times.iter().max().map_or(0, |most| most.ilog2())).rev() {
            ballpark_memory::carry_on()?;
            let mut next = accumulator(&self.call)?;
            next.merge_batch(&products, &places, places.len())?;
            let has_begun = |at: &usize| times[*at] >> bit > 1;
            let has_bit = |at: &usize| has_begun(at) && times[*at] >> bit & 1 == 1;
            for (states, is_added) in
                [(&products[..], &has_begun as &dyn Fn(&usize) -> bool), (once, &has_bit)]
            {
                let are_added: BooleanArray = places.iter().map(is_added).collect_vec().into();
                let added: Vec<_> = states.iter().map(|column| filter(column, &are_added)).try_collect()?;
                next.merge_batch(&added, &are_added.values().set_indices().collect_vec(), places.len())?;
            }
            products = next.state(EmitTo::All)?;
        }
        Ok(products)
    }
}

impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        args: &[ArrayRef],
        groups: &[usize],
        passes: Option<&BooleanArray>,
        total: usize,
    ) -> Result<()> {
        self.rows.resize(total, 0);
        let (mut known, mut kinds, mut places) =
            (HashMap::new(), Vec::new(), Vec::with_capacity(groups.len()));
        for (&group, &times) in groups.iter().zip(args[args.len() - 1].as_primitive::<Int64Type>().values()) {
            let row = places.len();
            if passes.is_none_or(|it| it.is_valid(row) && it.value(row)) {
                self.count(group, times)?;
            }
            places.push(*known.entry((group, times)).or_insert_with(|| {
                kinds.push((group, times));
                kinds.len() - 1
            }));
        }
        if kinds.is_empty() {
            return Ok(());
        }
        let (groups, times): (Vec<_>, Vec<_>) = kinds.into_iter().unzip();
        let mut once = accumulator(&self.call)?;
        once.update_batch(but_last(args), &places, passes, groups.len())?;
        let states = self.multiplied(&once.state(EmitTo::All)?, &times)?;
        self.states.merge_batch(&states, &groups, total)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], total: usize) -> Result<()> {
        self.rows.resize(total, 0);
        let rows = states[states.len() - 1].as_primitive::<Int64Type>().values();
        groups.iter().zip(rows).try_for_each(|(&group, &rows)| self.count(group, rows))?;
        self.states.merge_batch(but_last(states), groups, total)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let rows = Arc::new(Int64Array::from(emit_to.take_needed(&mut self.rows)));
        Ok([self.states.state(emit_to)?, vec![rows]].concat())
    }

    fn convert_to_state(&self, args: &[ArrayRef], passes: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (call, rows) = (self.call.clone(), args[0].len());
        let mut each_row = Self { states: accumulator(&call)?, call, rows: Vec::new(), ..*self };
        each_row.update_batch(args, &(0..rows).collect_vec(), passes, rows)?;
        each_row.state(EmitTo::All)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        emit_to.take_needed(&mut self.rows);
        self.states.evaluate(emit_to)
    }

    fn size(&self) -> usize {
        self.states.size() + self.rows.capacity() * size_of::<i64>()
    }
}

/// The lock only lets it be shared, as an accumulator must be.
struct OneGroup(parking_lot::Mutex<Groups>);

impl std::fmt::Debug for OneGroup {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("OneGroup")
    }
}

impl Accumulator for OneGroup {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.0.get_mut().update_batch(args, &vec![0; args[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.get_mut().merge_batch(states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        scalars(&self.0.get_mut().state(EmitTo::All)?)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(scalars(slice::from_ref(&self.0.get_mut().evaluate(EmitTo::All)?))?.remove(0))
    }

    fn size(&self) -> usize {
        self.0.lock().size()
    }
}

fn scalars(row: &[ArrayRef]) -> Result<Vec<ScalarValue>> {
    row.iter().map(|column| ScalarValue::try_from_array(column, 0)).collect()
}
