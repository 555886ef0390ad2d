//! SUM of long decimals. DataFusion's wraps at 128 bits, so it is taken in 256, and fails if the total does not fit.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{ExprSchema, Result, ScalarValue, plan_err};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, ExprSchemable, GroupsAccumulator, Signature,
    Volatility,
};

use super::casts::convert;
use super::digits;
use crate::widen;

/// It takes 10^14 values of so many digits to overflow.
const SAFE_DIGITS: i32 = 24;

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct LongSum;

impl LongSum {
    /// Has a call of SUM use this one, if its values are long enough to need it.
    pub fn mend(function: &mut Arc<AggregateUDF>, args: &mut [Expr], schema: &dyn ExprSchema) {
        if let ("sum", [value]) = (function.name(), args)
            && let Ok(DataType::Decimal128(_, scale)) = value.get_type(schema)
        {
            let uncast = if let Expr::Cast(cast) = value { &*cast.expr } else { &*value };
            let held = uncast.get_type(schema).ok().and_then(|of| digits(&of));
            if held.is_none_or(|(all, places)| all - places + i32::from(scale) > SAFE_DIGITS) {
                convert(value, &DataType::Decimal256(76, scale));
                *function = Arc::new(Self.into());
            }
        }
    }
}

fn in_256_bits(args: AccumulatorArgs) -> AccumulatorArgs {
    AccumulatorArgs { return_field: args.expr_fields[0].clone(), ..args }
}

impl AggregateUDFImpl for LongSum {
    fn name(&self) -> &str {
        "long_sum"
    }

    fn signature(&self) -> &Signature {
        static ONE: LazyLock<Signature> = LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ONE
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        match types[0] {
            DataType::Decimal256(_, scale) => Ok(DataType::Decimal128(38, scale)),
            _ => plan_err!("write SUM"),
        }
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        sum_udaf().state_fields(StateFieldsArgs { return_field: args.input_fields[0].clone(), ..args })
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Narrowing(args.return_type().clone(), sum_udaf().accumulator(in_256_bits(args))?)))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let to = args.return_type().clone();
        Ok(Box::new(Narrowing(to, sum_udaf().create_sliding_accumulator(in_256_bits(args))?)))
    }

    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        sum_udaf().groups_accumulator_supported(in_256_bits(args))
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        let to = args.return_type().clone();
        Ok(Box::new(Narrowing(to, sum_udaf().create_groups_accumulator(in_256_bits(args))?)))
    }
}

/// An accumulator whose totals are given in a narrower type.
#[derive(Debug)]
struct Narrowing<A>(DataType, A);

impl Accumulator for Narrowing<Box<dyn Accumulator>> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.1.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.1.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.1.supports_retract_batch()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.1.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.1.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&widen(&self.1.evaluate()?.to_array()?, &self.0)?, 0)
    }

    fn size(&self) -> usize {
        self.1.size()
    }
}

impl GroupsAccumulator for Narrowing<Box<dyn GroupsAccumulator>> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        total: usize,
    ) -> Result<()> {
        self.1.update_batch(values, groups, filter, total)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], total: usize) -> Result<()> {
        self.1.merge_batch(states, groups, total)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        self.1.convert_to_state(values, filter)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        self.1.state(emit)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        Ok(widen(&self.1.evaluate(emit)?, &self.0)?)
    }

    fn size(&self) -> usize {
        self.1.size()
    }
}
