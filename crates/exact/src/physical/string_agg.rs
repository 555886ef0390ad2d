//! A STRING_AGG that sorts its texts, or drops repeated ones.
//!
//! DataFusion's hands on each group as lists of its own, which take kilobytes for two short texts. It makes those for all groups
//! at once, and counts none of them. Here a group is handed on as one string of bytes, and its rows need not come sorted.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::row::{RowConverter, SortField};
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_err};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Signature, Volatility};
use datafusion::physical_expr::expressions::Literal;
use itertools::Itertools;

/// What the allocator adds to a text and to its key.
const ENTRY_OVERHEAD: usize = 32;

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct SortedStringAgg;

impl SortedStringAgg {
    /// Of those that sort or drop texts, it leaves to DataFusion only the calls that DataFusion refuses.
    pub fn supports(AggregateFunction { func, params }: &AggregateFunction) -> bool {
        let [text, separator] = &params.args[..] else { return false };
        let is_sorted_by_itself = || params.order_by.iter().all(|by| by.expr == *text);
        func.name() == "string_agg"
            && separator.as_literal().is_some()
            && if params.distinct { is_sorted_by_itself() } else { !params.order_by.is_empty() }
    }
}

impl AggregateUDFImpl for SortedStringAgg {
    fn name(&self) -> &str {
        "sorted_string_agg"
    }

    fn signature(&self) -> &Signature {
        static TWO: LazyLock<Signature> = LazyLock::new(|| Signature::any(2, Volatility::Immutable));
        &TWO
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::LargeUtf8)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(format!("{}[texts]", args.name), DataType::LargeBinary, true).into()])
    }

    /// An aggregate that calls itself insensitive is not given its sort keys.
    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Beneficial
    }

    fn with_beneficial_ordering(self: Arc<Self>, _: bool) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        Ok(Some(self))
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let Some(separator) = args.exprs[1].downcast_ref::<Literal>() else {
            return internal_err!("the separator of a STRING_AGG is no constant");
        };
        Ok(Box::new(Texts {
            separator: separator.value().try_as_str().flatten().unwrap_or_default().into(),
            orders: args.order_bys.iter().map(|by| by.options).collect(),
            is_distinct: args.is_distinct,
            entries: Vec::new(),
            bytes: 0,
        }))
    }
}

/// A text after its sort keys, which are in a form that sorts as bytes. So texts that tie come in their own order.
type Entry = (Box<[u8]>, Box<str>);

#[derive(Debug)]
struct Texts {
    separator: Box<str>,
    orders: Box<[SortOptions]>,
    is_distinct: bool,
    entries: Vec<Entry>,
    bytes: usize,
}

fn bytes_of((key, text): &Entry) -> usize {
    key.len() + text.len() + ENTRY_OVERHEAD
}

impl Texts {
    fn add(&mut self, entry: Entry) {
        if self.is_distinct && self.entries.len() == self.entries.capacity() {
            self.sort();
            self.entries.reserve(self.entries.len());
        }
        self.bytes += bytes_of(&entry);
        self.entries.push(entry);
    }

    fn sort(&mut self) {
        self.entries.sort_unstable();
        if self.is_distinct {
            self.entries.dedup();
            self.bytes = self.entries.iter().map(bytes_of).sum();
        }
    }
}

impl Accumulator for Texts {
    /// The columns are the texts, the separator and the sort keys.
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let (texts, keys) = (cast(&columns[0], &DataType::LargeUtf8)?, &columns[2..]);
        let fields = keys.iter().zip_eq(&self.orders);
        let fields = fields.map(|(key, &order)| SortField::new_with_options(key.data_type().clone(), order));
        let encode = || RowConverter::new(fields.collect())?.convert_columns(keys);
        let keys = (!keys.is_empty()).then(encode).transpose()?;
        for (at, text) in texts.as_string::<i64>().iter().enumerate() {
            let key = || keys.as_ref().map_or_else(Box::default, |keys| keys.row(at).data().into());
            text.into_iter().for_each(|text| self.add((key(), text.into())));
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for state in states[0].as_binary::<i64>().iter().flatten() {
            let entries: Vec<Entry> = postcard::from_bytes(state).map_err(unencodable)?;
            entries.into_iter().for_each(|entry| self.add(entry));
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::LargeBinary(Some(postcard::to_stdvec(&self.entries).map_err(unencodable)?))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.sort();
        let joined = || self.entries.iter().map(|(_, text)| text).join(&self.separator);
        Ok(ScalarValue::LargeUtf8((!self.entries.is_empty()).then(joined)))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.separator.len() + self.entries.capacity() * size_of::<Entry>() + self.bytes
    }
}

fn unencodable(error: postcard::Error) -> DataFusionError {
    DataFusionError::External(error.into())
}
