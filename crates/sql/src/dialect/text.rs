//! Keeps the text that a query makes short.
//!
//! Rows go by the thousand, and any value may be copied to each of them: a literal by a projection, a partner's
//! name by a join. DataFusion counts none of that, so `repeat('x', 1e9)`, or 100 KB in quotes, would be a node's
//! end. So no text that a query makes, as opposed to reads, may be longer than [`LONGEST_TEXT`].
//! A stored text may be of any length, so a plan that reads a long one takes few rows at a time: see [`row_bytes`].

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::kernels::length::length;
use arrow::compute::{cast, concat, max};
use arrow::datatypes::{DataType, FieldRef, Int64Type};
use ballpark_catalog::LongestText;
use ballpark_error::{Code, Error};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::{
    Aggregate, ColumnarValue, Expr, LogicalPlan, Projection, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, TableScan,
};

use super::Kernel;
use crate::Reference;

const LONGEST_TEXT: usize = 4096;
/// Enough for any number written out.
const SHORT_BYTES: usize = 64;
/// The most that a function is allowed to make before its result is looked at.
const UNSEEN_BYTES: usize = 32 << 20;

/// Fails if a text is too long.
pub fn within_limit(bytes: usize) -> Result<(), Error> {
    if bytes <= LONGEST_TEXT {
        return Ok(());
    }
    let message = format!("a query may write or compute texts of up to {LONGEST_TEXT} bytes, and no longer");
    Err(Error::user(Code::TooLarge, message))
}

/// The same values, if they are short and there is room for more.
pub fn short(values: ColumnarValue) -> Result<ColumnarValue> {
    within_limit(longest(&values)?)?;
    if let ColumnarValue::Array(values) = &values {
        ballpark_memory::afford(values.get_buffer_memory_size())?;
    }
    Ok(values)
}

/// In bytes. Whatever is not text counts as a number does when it is written out.
fn longest(values: &ColumnarValue) -> Result<usize> {
    match length(&as_array(values)?) {
        Ok(lengths) => greatest(&lengths),
        Err(_) => Ok(SHORT_BYTES),
    }
}

fn greatest(numbers: &ArrayRef) -> Result<usize> {
    Ok(max(cast(numbers, &DataType::Int64)?.as_primitive::<Int64Type>()).unwrap_or(0).max(0) as usize)
}

fn as_array(values: &ColumnarValue) -> Result<ArrayRef> {
    match values {
        ColumnarValue::Array(values) => Ok(values.clone()),
        ColumnarValue::Scalar(value) => value.to_array(),
    }
}

/// About the most that any step of a plan holds for one row, were each of its texts the longest that the plan
/// reads or makes.
pub fn row_bytes(plan: &LogicalPlan) -> Result<usize> {
    let (mut columns, mut texts, mut longest) = (0, 0, 0);
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            longest = longest.max(longest_stored(scan));
        }
        let fields = node.schema().fields();
        let mut own_texts =
            fields.iter().filter(|field| field.data_type().primitive_width().is_none()).count();
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                let made = match part {
                    Expr::Literal(value, _) => value.try_as_str().flatten().map_or(0, str::len),
                    Expr::ScalarFunction(call) if call.name() == Kernel::Short.name() => LONGEST_TEXT,
                    Expr::ScalarFunction(call) if Lengthening::NAMES.contains(&call.name()) => LONGEST_TEXT,
                    _ => 0,
                };
                own_texts += usize::from(made > SHORT_BYTES && !matches!(part, Expr::ScalarFunction(_)));
                longest = longest.max(made);
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        (columns, texts) = (columns.max(fields.len()), texts.max(own_texts));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(16 * columns + texts * longest)
}

fn longest_stored(scan: &TableScan) -> usize {
    let Some(Reference { table, .. }) = Reference::of(scan) else { return 0 };
    let is_read = |at: &usize| scan.projection.as_ref().is_none_or(|columns| columns.contains(at));
    let read = (0..table.schema.fields().len()).filter(is_read);
    let texts = read.filter(|&at| table.schema.field(at).data_type().is_string());
    texts.map(|at| table.segments.summary::<LongestText>(at).0 as usize).max().unwrap_or(0)
}

/// Makes short what STRING_AGG gives to anything that may copy it. In the answer itself it may be long.
pub fn with_short_lists(plan: LogicalPlan) -> Result<LogicalPlan> {
    let shorten = |node: LogicalPlan| {
        let LogicalPlan::Aggregate(Aggregate { schema, aggr_expr, .. }) = &node else {
            return Ok(Transformed::no(node));
        };
        if !aggr_expr.iter().any(lists_text) {
            return Ok(Transformed::no(node));
        }
        let columns = schema.iter().map(|(table, field)| match Expr::from((table, field)) {
            text if field.data_type().is_string() => {
                Kernel::Short.of(vec![text]).alias_qualified(table.cloned(), field.name())
            }
            other => other,
        });
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns.collect(), node.into())?)))
    };
    plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Join(_) | LogicalPlan::Subquery(_) | LogicalPlan::Window(_) => {
            node.transform_up(shorten)
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

pub fn lists_text(expr: &Expr) -> bool {
    match expr {
        Expr::Alias(alias) => lists_text(&alias.expr),
        Expr::AggregateFunction(call) => call.func.name() == "string_agg",
        Expr::WindowFunction(call) => call.fun.name() == "string_agg",
        _ => false,
    }
}

/// One of DataFusion's functions that can give far more text than it is given, under the same name.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Lengthening(Arc<ScalarUDF>);

impl Lengthening {
    const NAMES: [&str; 9] =
        ["repeat", "lpad", "rpad", "replace", "regexp_replace", "concat", "concat_ws", "overlay", "to_char"];

    pub fn of(function: &Arc<ScalarUDF>) -> Option<ScalarUDF> {
        Self::NAMES.contains(&function.name()).then(|| Self(function.clone()).into())
    }

    pub fn all() -> Vec<ScalarUDF> {
        SessionStateDefaults::default_scalar_functions().iter().filter_map(Self::of).collect()
    }

    /// No result for these arguments is longer.
    fn worst(&self, args: &[ColumnarValue]) -> Result<usize> {
        let lengths = args.iter().map(longest).collect::<Result<Vec<_>>>()?;
        Ok(match self.name() {
            "repeat" => lengths[0].saturating_mul(greatest(&as_array(&args[1])?)?),
            "lpad" | "rpad" => size_of::<char>().saturating_mul(greatest(&as_array(&args[1])?)?),
            "replace" | "regexp_replace" => (lengths[0] + 1) * (lengths[2] + 1),
            "to_char" => 32 * lengths[1],
            _ => lengths[0] * lengths.len() + lengths.iter().sum::<usize>(),
        })
    }
}

impl ScalarUDFImpl for Lengthening {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(args)
    }

    /// Takes so few rows at a time that the worst would do no harm.
    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        // DataFusion would try to make room for a negative length.
        if ["lpad", "rpad"].contains(&self.name()) {
            match &mut call.args[1] {
                ColumnarValue::Scalar(ScalarValue::Int64(Some(length))) => *length = 0.max(*length),
                ColumnarValue::Array(all) if let Some(lengths) = all.as_primitive_opt::<Int64Type>() => {
                    *all = Arc::new(lengths.unary::<_, Int64Type>(|length| length.max(0)))
                }
                _ => {}
            }
        }
        let worst = self.worst(&call.args)?.max(1);
        if worst > UNSEEN_BYTES {
            within_limit(worst)?;
        }
        let (rows, step) = (call.number_rows, UNSEEN_BYTES / worst);
        let invoke = |call: ScalarFunctionArgs| {
            ballpark_memory::afford(worst * call.number_rows)?;
            short(self.0.invoke_with_args(call)?)
        };
        if rows <= step {
            return invoke(call);
        }
        let piece = |first: usize| {
            let number_rows = step.min(rows - first);
            let args = call.args.iter().map(|arg| match arg {
                ColumnarValue::Array(values) => values.slice(first, number_rows).into(),
                scalar => scalar.clone(),
            });
            let piece = ScalarFunctionArgs { args: args.collect(), number_rows, ..call.clone() };
            invoke(piece)?.into_array(number_rows)
        };
        let pieces = (0..rows).step_by(step).map(piece).collect::<Result<Vec<_>>>()?;
        ballpark_memory::afford(pieces.iter().map(|piece| piece.get_buffer_memory_size()).sum())?;
        Ok(concat(&pieces.iter().map(AsRef::as_ref).collect::<Vec<_>>())?.into())
    }
}
