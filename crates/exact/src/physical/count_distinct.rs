//! COUNT(DISTINCT) in an aggregation.
//!
//! A hash set for each group misses the cache on nearly every row. Here a group appends its values to one buffer, and removes
//! the repeats whenever that has grown severalfold, with a hash table that only one group uses at a time. The buffer is also
//! the state that travels, so merging two is a copy.

use std::hash::Hash;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef};
use ballpark_sql::dialect::collect::{self, Collector, EachGroup, OneGroup, for_each_valid};
use ballpark_storage::text_list;
use bytemuck::{Pod, bytes_of, pod_read_unaligned};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, GroupsAccumulator, Signature, Volatility};
use hashbrown::HashSet;

/// A shorter buffer is not worth a hash table until the end.
const LEAST_COMPACTED_BYTES: usize = 1 << 10;
/// A buffer may grow to four times its distinct values, but to no more than this beyond twice them.
const MOST_SLACK_BYTES: usize = 1 << 20;
/// A hash table takes about so many times the bytes of its entries.
const TABLE_OVERHEAD: usize = 2;
/// A cancellation is noticed after at most so many bytes of one buffer.
const BYTES_BETWEEN_CHECKS: usize = 1 << 20;

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct CountDistinct;

impl AggregateUDFImpl for CountDistinct {
    fn name(&self) -> &str {
        "count_distinct"
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(OneGroup::new(Layout::of(&args))))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(EachGroup::new(Layout::of(&args))))
    }

    fn signature(&self) -> &Signature {
        static ONE: LazyLock<Signature> = LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ONE
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(collect::state_fields(&args))
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn is_nullable(&self) -> bool {
        false
    }

    fn default_value(&self, _: &DataType) -> Result<ScalarValue> {
        Ok(0i64.into())
    }
}

#[derive(Clone, Copy, Debug)]
enum Layout {
    Bits32,
    Bits64,
    Bits128,
    Text,
}

#[derive(Debug, Default)]
struct Values {
    bytes: Vec<u8>,
    /// How many bytes were left when repeats were last removed.
    distinct_bytes: usize,
}

impl Layout {
    fn of(args: &AccumulatorArgs) -> Self {
        match args.expr_fields[0].data_type().primitive_width() {
            Some(4) => Self::Bits32,
            Some(8) => Self::Bits64,
            Some(16) => Self::Bits128,
            _ => Self::Text,
        }
    }

    /// Returns how many values are left.
    fn remove_repeats(self, values: &mut Values) -> Result<usize> {
        let count = match self {
            Self::Bits32 => remove_repeated_numbers::<u32>(&mut values.bytes),
            Self::Bits64 => remove_repeated_numbers::<u64>(&mut values.bytes),
            Self::Bits128 => remove_repeated_numbers::<u128>(&mut values.bytes),
            Self::Text => Ok(text_list::remove_repeats(&mut values.bytes)?),
        };
        values.distinct_bytes = values.bytes.len();
        count
    }
}

impl Collector for Layout {
    type Group = Values;

    fn update(
        &self,
        values: &ArrayRef,
        filter: Option<&BooleanArray>,
        groups: &mut [Values],
        group_of: impl Fn(usize) -> usize,
    ) -> Result<()> {
        match self {
            Self::Bits32 => append_numbers::<4>(values, filter, groups, group_of),
            Self::Bits64 => append_numbers::<8>(values, filter, groups, group_of),
            Self::Bits128 => append_numbers::<16>(values, filter, groups, group_of),
            Self::Text => {
                let values = cast(values, &DataType::Utf8View)?;
                let texts = values.as_string_view();
                for_each_valid(texts, filter, |row| {
                    text_list::append(texts.value(row), &mut groups[group_of(row)].bytes)
                });
            }
        }
        Ok(())
    }

    #[inline]
    fn compact(&self, group: &mut Values) -> Result<()> {
        let twice = 2 * group.distinct_bytes;
        if group.bytes.len() >= twice + twice.clamp(LEAST_COMPACTED_BYTES, MOST_SLACK_BYTES) {
            self.remove_repeats(group)?;
        }
        Ok(())
    }

    fn encode(group: &Values, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&group.bytes);
    }

    fn merge(&self, encoded: &[u8], group: &mut Values) {
        group.bytes.extend_from_slice(encoded);
    }

    fn evaluate(&self, groups: &mut [Values]) -> Result<ArrayRef> {
        let counts = groups.iter_mut().map(|group| Ok(self.remove_repeats(group)? as i64));
        Ok(Arc::new(Int64Array::from(counts.collect::<Result<Vec<_>>>()?)))
    }

    fn allocated_bytes(group: &Values) -> usize {
        group.bytes.capacity()
    }
}

fn append_numbers<const WIDTH: usize>(
    values: &ArrayRef,
    filter: Option<&BooleanArray>,
    groups: &mut [Values],
    group_of: impl Fn(usize) -> usize,
) {
    let data = values.to_data();
    let numbers = &data.buffers()[0].as_chunks::<WIDTH>().0[data.offset()..];
    for_each_valid(values, filter, |row| groups[group_of(row)].bytes.extend_from_slice(&numbers[row]));
}

fn remove_repeated_numbers<T: Pod + Eq + Hash>(bytes: &mut Vec<u8>) -> Result<usize> {
    let (width, mut kept) = (size_of::<T>(), 0);
    ballpark_memory::afford(TABLE_OVERHEAD * bytes.len())?;
    let mut seen = HashSet::with_capacity(bytes.len() / width);
    for start in (0..bytes.len()).step_by(width) {
        if start.is_multiple_of(BYTES_BETWEEN_CHECKS) {
            ballpark_memory::carry_on()?;
        }
        let number: T = pod_read_unaligned(&bytes[start..start + width]);
        if seen.insert(number) {
            bytes[kept..kept + width].copy_from_slice(bytes_of(&number));
            kept += width;
        }
    }
    bytes.truncate(kept);
    Ok(seen.len())
}
