//! Aggregates that keep the texts of each group.
//!
//! DataFusion's COUNT(DISTINCT) begins with a table of tens of kilobytes for each group, and makes thousands of those before it next
//! counts its memory. This one takes only what its texts need, so it is counted in time, and can spill. Of rows, DataFusion's
//! counts a whole batch for each one.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, LargeBinaryArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::row::{RowConverter, SortField};
use ballpark_sql::dialect::collect::counts_distinct_bytes;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, ExprSchemable, LogicalPlan, Signature, Volatility,
    WindowFunctionDefinition,
};

use super::count_distinct::CountDistinct;
use super::string_agg::SortedStringAgg;

/// What the allocator adds to each text.
const TEXT_OVERHEAD: usize = 16;

/// The plan, with [`CountDistinct`] and [`SortedStringAgg`] in the place of each call that they support, and [`CountTexts`] for
/// rows and for windows.
pub fn with_small_sets(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up(|node| {
        if !matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)) {
            return Ok(Transformed::no(node));
        }
        let (schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
        let is_one = |name: &str, is_distinct: bool, args: &[Expr]| {
            name == "count"
                && is_distinct
                && matches!(args, [it] if it.get_type(&schema).is_ok_and(|of| of.is_string() || of.is_nested()))
        };
        node.map_expressions(|expr| {
            let (name, ours) = (names.save(&expr), Arc::new(AggregateUDF::from(CountTexts)));
            let mut call = expr.clone().unalias();
            match &mut call {
                Expr::AggregateFunction(it) if counts_distinct_bytes(it, &schema) => {
                    it.func = Arc::new(CountDistinct.into())
                }
                Expr::AggregateFunction(it)
                    if is_one(it.func.name(), it.params.distinct, &it.params.args) =>
                {
                    it.func = ours
                }
                Expr::AggregateFunction(it) if SortedStringAgg::supports(it) => {
                    it.func = Arc::new(SortedStringAgg.into())
                }
                Expr::WindowFunction(it) if is_one(it.fun.name(), it.params.distinct, &it.params.args) => {
                    it.fun = WindowFunctionDefinition::AggregateUDF(ours)
                }
                _ => return Ok(Transformed::no(expr)),
            }
            Ok(Transformed::yes(name.restore(call)))
        })
    })
    .data()
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct CountTexts;

impl AggregateUDFImpl for CountTexts {
    fn name(&self) -> &str {
        "count_texts"
    }

    fn signature(&self) -> &Signature {
        static ONE: LazyLock<Signature> = LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ONE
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

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let text = Field::new_list_field(DataType::LargeBinary, true);
        Ok(vec![Field::new_list(format!("{}[texts]", args.name), text, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Texts::default()))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        count_udaf().create_sliding_accumulator(args)
    }
}

#[derive(Debug, Default)]
struct Texts {
    seen: HashSet<Box<[u8]>>,
    bytes: usize,
}

impl Texts {
    fn add<'a>(&mut self, texts: impl Iterator<Item = Option<&'a [u8]>>) {
        for text in texts.flatten() {
            if !self.seen.contains(text) {
                self.bytes += text.len() + TEXT_OVERHEAD;
                self.seen.insert(text.into());
            }
        }
    }
}

impl Accumulator for Texts {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let (column, of) = (&values[0], values[0].data_type());
        match column.as_string_view_opt() {
            Some(texts) => self.add(texts.iter().map(|text| text.map(str::as_bytes))),
            None if of.is_nested() => {
                let rows =
                    RowConverter::new(vec![SortField::new(of.clone())])?.convert_columns(&values[..1])?;
                self.add(rows.iter().enumerate().map(|(at, row)| column.is_valid(at).then(|| row.data())));
            }
            None => self.add(cast(column, &DataType::LargeBinary)?.as_binary::<i64>().iter()),
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|texts| self.update_batch(&[texts]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let texts = LargeBinaryArray::from_iter_values(&self.seen);
        Ok(vec![SingleRowListArrayBuilder::new(Arc::new(texts)).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok((self.seen.len() as i64).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.seen.capacity() * (size_of::<Box<[u8]>>() + 1) + self.bytes
    }
}
