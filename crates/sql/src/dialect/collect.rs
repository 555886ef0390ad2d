//! DataFusion's two kinds of accumulator, for aggregates that keep the values of each group.
//!
//! DataFusion's own adapter for many groups reorders each batch, and makes an array and a call for each group in it.
//! Here a row goes straight to its group, and a group's state travels as one string of bytes.

use std::fmt::Debug;
use std::slice;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, LargeBinaryArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{DFSchema, Result, ScalarValue, internal_err};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::StateFieldsArgs;
use datafusion::logical_expr::{Accumulator, EmitTo, ExprSchemable, GroupsAccumulator};
use datafusion_functions_aggregate_common::aggregate::groups_accumulator::nulls::filtered_null_mask;
use itertools::Itertools;

pub trait Collector: Clone + Debug + Send + Sync + 'static {
    type Group: Debug + Default + Send + Sync;
    const CAN_RETRACT: bool = false;

    fn update(
        &self,
        values: &ArrayRef,
        filter: Option<&BooleanArray>,
        groups: &mut [Self::Group],
        group_of: impl Fn(usize) -> usize,
    ) -> Result<()>;

    /// Removes the rows that leave a window's frame.
    fn retract(&self, _values: &ArrayRef, _group: &mut Self::Group) -> Result<()> {
        internal_err!("{self:?} cannot be computed over a sliding frame")
    }

    /// Called after a batch or a state has added to the group.
    fn compact(&self, _group: &mut Self::Group) -> Result<()> {
        Ok(())
    }

    fn encode(group: &Self::Group, bytes: &mut Vec<u8>);
    fn merge(&self, encoded: &[u8], group: &mut Self::Group);
    /// One result for each group. More rows may be added afterwards.
    fn evaluate(&self, groups: &mut [Self::Group]) -> Result<ArrayRef>;
    fn allocated_bytes(group: &Self::Group) -> usize;
}

pub fn state_fields(args: &StateFieldsArgs) -> Vec<FieldRef> {
    vec![Field::new(format!("{}[values]", args.name), DataType::LargeBinary, true).into()]
}

/// Whether it is a COUNT(DISTINCT) of values that are equal just when their bytes are, which a [`Collector`] can count.
pub fn counts_distinct_bytes(call: &AggregateFunction, schema: &DFSchema) -> bool {
    use DataType::{Date32, Decimal128, Int32, Int64, Timestamp};
    let is_plain = |of: DataType| {
        of.is_string() || matches!(of, Int32 | Date32 | Int64 | Timestamp(..) | Decimal128(..))
    };
    call.func.name() == "count"
        && call.params.distinct
        && matches!(&call.params.args[..], [value] if value.get_type(schema).is_ok_and(is_plain))
}

/// Calls `take` with each row that passes the filter and is not NULL.
pub fn for_each_valid(values: &dyn Array, filter: Option<&BooleanArray>, take: impl FnMut(usize)) {
    match filtered_null_mask(filter, values) {
        Some(valid) => valid.valid_indices().for_each(take),
        None => (0..values.len()).for_each(take),
    }
}

#[derive(Debug)]
pub struct OneGroup<C: Collector> {
    collector: C,
    group: C::Group,
}

impl<C: Collector> OneGroup<C> {
    pub fn new(collector: C) -> Self {
        Self { collector, group: C::Group::default() }
    }
}

impl<C: Collector> Accumulator for OneGroup<C> {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.collector.update(&args[0], None, slice::from_mut(&mut self.group), |_| 0)?;
        self.collector.compact(&mut self.group)
    }

    fn retract_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.collector.retract(&args[0], &mut self.group)
    }

    fn supports_retract_batch(&self) -> bool {
        C::CAN_RETRACT
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let mut bytes = Vec::new();
        C::encode(&self.group, &mut bytes);
        Ok(vec![ScalarValue::LargeBinary(Some(bytes))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_binary::<i64>().iter().flatten().try_for_each(|state| {
            ballpark_memory::carry_on()?;
            self.collector.merge(state, &mut self.group);
            self.collector.compact(&mut self.group)
        })
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.collector.evaluate(slice::from_mut(&mut self.group))?, 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + C::allocated_bytes(&self.group)
    }
}

pub struct EachGroup<C: Collector> {
    collector: C,
    groups: Vec<C::Group>,
    /// What each group had allocated when it last changed, and the sum of those. DataFusion asks after every batch.
    group_bytes: Vec<usize>,
    total_bytes: usize,
}

impl<C: Collector> EachGroup<C> {
    pub fn new(collector: C) -> Self {
        Self { collector, groups: Vec::new(), group_bytes: Vec::new(), total_bytes: 0 }
    }

    fn grow(&mut self, groups: usize) {
        self.groups.resize_with(groups, C::Group::default);
        self.group_bytes.resize(groups, 0);
    }

    fn compact_and_measure(&mut self, group: usize) -> Result<()> {
        self.collector.compact(&mut self.groups[group])?;
        let bytes = C::allocated_bytes(&self.groups[group]);
        self.total_bytes = self.total_bytes + bytes - std::mem::replace(&mut self.group_bytes[group], bytes);
        Ok(())
    }

    fn take(&mut self, emit_to: EmitTo) -> Vec<C::Group> {
        self.total_bytes -= emit_to.take_needed(&mut self.group_bytes).iter().sum::<usize>();
        emit_to.take_needed(&mut self.groups)
    }
}

impl<C: Collector> GroupsAccumulator for EachGroup<C> {
    fn update_batch(
        &mut self,
        args: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        total: usize,
    ) -> Result<()> {
        self.grow(total);
        self.collector.update(&args[0], filter, &mut self.groups, |row| groups[row])?;
        match total <= groups.len() {
            true => (0..total).try_for_each(|group| self.compact_and_measure(group)),
            false => groups.iter().try_for_each(|&group| self.compact_and_measure(group)),
        }
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], total: usize) -> Result<()> {
        self.grow(total);
        for (state, &group) in states[0].as_binary::<i64>().iter().zip(groups) {
            if let Some(state) = state {
                ballpark_memory::carry_on()?;
                self.collector.merge(state, &mut self.groups[group]);
                self.compact_and_measure(group)?;
            }
        }
        Ok(())
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let (mut bytes, mut offsets) = (Vec::new(), vec![0]);
        for group in self.take(emit_to) {
            C::encode(&group, &mut bytes);
            offsets.push(bytes.len() as i64);
        }
        bytes.shrink_to_fit();
        Ok(vec![Arc::new(LargeBinaryArray::try_new(OffsetBuffer::new(offsets.into()), bytes.into(), None)?)])
    }

    fn convert_to_state(&self, args: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut each_row, rows) = (Self::new(self.collector.clone()), args[0].len());
        each_row.update_batch(args, &(0..rows).collect_vec(), filter, rows)?;
        each_row.state(EmitTo::All)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let mut groups = self.take(emit_to);
        self.collector.evaluate(&mut groups)
    }

    fn size(&self) -> usize {
        self.groups.capacity() * (size_of::<C::Group>() + size_of::<usize>()) + self.total_bytes
    }
}
