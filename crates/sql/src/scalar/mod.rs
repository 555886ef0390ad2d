//! A DataFusion expression over numbered columns, in a form that travels to workers.

use std::borrow::Cow;
mod words;

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use arrow::array::{Array, AsArray, Decimal128Array};
use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::{CastOptions, cast_with_options, concat};
use arrow::datatypes::Decimal64Type;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use ballpark_error::Result;
use ballpark_kernels::{General, Node};
use ballpark_memory::{afford, shown_bytes};
use ballpark_storage::{Rows, SoughtValues};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::physical_expr::utils::{Guarantee, LiteralGuarantee};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::prelude::SessionContext;
use datafusion_proto::bytes::Serializeable;
use serde::{Deserialize, Serialize};

use crate::guards::with_inner_guards;

/// Of a decimal, or a view of a text.
const VALUE_BYTES: usize = 16;
/// A formula may copy its arguments, and a join can give one long text to every row. So it takes no more at once.
const STEP_BYTES: usize = 8 << 20;
/// A cancel is heard between steps. So a formula begins with few rows, and takes more for as long as they are quick.
const FIRST_STEP_ROWS: usize = 1024;
const STEP_TIME: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scalar {
    columns: Vec<usize>,
    data_type: DataType,
    /// Absent for a bare column.
    formula: Option<Formula>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Formula {
    /// One field for each of `columns`.
    fields: Vec<(String, DataType)>,
    expr: Vec<u8>,
    /// The bytes of its longest text, which it may copy to every row.
    longest_literal: usize,
    #[serde(skip)]
    compiled: OnceLock<Result<Arc<Compiled>>>,
}

struct Compiled {
    by_arrow: ByArrow,
    /// The quicker way, which may decline.
    in_words: Option<Node>,
    /// If it is a predicate: arguments that must have one of a few values for it to hold.
    sought: Vec<(usize, SoughtValues)>,
    is_volatile: bool,
    truncation: Option<i64>,
    tests_presence: bool,
}

impl fmt::Debug for Compiled {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.by_arrow.fmt(out)
    }
}

#[derive(Debug)]
struct ByArrow {
    schema: SchemaRef,
    expr: Arc<dyn PhysicalExpr>,
    step_rows: AtomicUsize,
}

impl Scalar {
    pub fn column(index: usize, data_type: DataType) -> Self {
        Self { columns: vec![index], data_type, formula: None }
    }

    /// `expr` is already type-coerced, and names `fields` without a qualifier. Each field comes with the
    /// number of the column that holds it.
    pub fn computed(expr: &Expr, fields: Vec<(usize, String, DataType)>) -> Result<Self> {
        let (columns, fields): (_, Vec<_>) =
            fields.into_iter().map(|(at, name, of)| (at, (name, of))).unzip();
        let data_type = expr.get_type(&DFSchema::try_from(schema_of(&fields))?)?;
        let mut longest_literal = 0;
        expr.apply(|node| {
            let text = node.as_literal().and_then(|value| value.try_as_str()?);
            longest_literal = longest_literal.max(text.map_or(0, str::len));
            Ok(TreeNodeRecursion::Continue)
        })?;
        let formula =
            Formula { fields, expr: expr.to_bytes()?.into(), longest_literal, compiled: OnceLock::new() };
        Ok(Self { columns, data_type, formula: Some(formula) })
    }

    pub fn as_column(&self) -> Option<usize> {
        self.formula.is_none().then(|| self.columns[0])
    }

    /// Whether it may give another value the next time, as `random()` does.
    pub fn is_volatile(&self) -> bool {
        let compiled = self.formula.as_ref().map(Formula::compile);
        compiled.is_some_and(|compiled| compiled.ok().is_none_or(|it| it.is_volatile))
    }

    /// Whether both are one formula, which gives the same values whenever it is computed.
    pub fn is_computed_as(&self, other: &Self) -> bool {
        let (Some(ours), Some(theirs)) = (&self.formula, &other.formula) else { return false };
        (&self.columns, &ours.expr, &ours.fields) == (&other.columns, &theirs.expr, &theirs.fields)
            && ours.compiled().is_ok_and(|it| !it.is_volatile)
    }

    /// If it rounds a timestamp column down to a period of fixed length, that length in microseconds.
    pub fn truncation(&self) -> Option<i64> {
        self.formula.as_ref()?.compiled().ok()?.truncation
    }

    /// The column that it tests, if it is nothing but `IS NOT NULL`.
    pub fn as_presence(&self) -> Option<usize> {
        self.formula.as_ref()?.compiled().ok()?.tests_presence.then(|| self.columns[0])
    }

    /// The columns it reads.
    pub fn columns(&self) -> &[usize] {
        &self.columns
    }

    pub fn data_type(&self) -> &DataType {
        &self.data_type
    }

    /// Of a predicate on a table's own columns: the rows that are left once the segments that cannot pass it are skipped.
    pub fn candidates<'a>(&self, rows: &'a Rows) -> Result<Cow<'a, Rows>> {
        let mut rows = Cow::Borrowed(rows);
        if let Some(formula) = &self.formula {
            for (argument, values) in &formula.compiled()?.sought {
                rows = Cow::Owned(rows.skip_to(self.columns[*argument], values)?);
            }
        }
        Ok(rows)
    }

    /// For a predicate, the values of a column outside which it is never true, if it lists them.
    pub fn sought_in(&self, column: usize) -> Option<&SoughtValues> {
        let mut sought = self.formula.as_ref()?.compiled().ok()?.sought.iter();
        sought.find_map(|(argument, values)| (self.columns[*argument] == column).then_some(values))
    }

    /// Takes one array for each of [`Self::columns`]. Arrays may be narrower than their declared type (see
    /// [`widen`]); a bare column comes back as narrow as it went in.
    pub fn evaluate(&self, arguments: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef> {
        self.compute(arguments, rows, false)
    }

    /// The same for a caller that takes a computed decimal in 64 bits too.
    pub fn evaluate_narrow(&self, arguments: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef> {
        self.compute(arguments, rows, true)
    }

    fn compute(&self, mut arguments: Vec<ArrayRef>, rows: usize, may_be_narrow: bool) -> Result<ArrayRef> {
        let longest_literal = self.formula.as_ref().map_or(0, |formula| formula.longest_literal);
        afford(rows.saturating_mul(VALUE_BYTES + longest_literal))?;
        let Some(formula) = &self.formula else { return Ok(arguments.swap_remove(0)) };
        let Compiled { by_arrow, in_words, .. } = formula.compiled()?;
        let scale = |of: &DataType| {
            if let DataType::Decimal64(_, scale) | DataType::Decimal128(_, scale) = *of { scale } else { 0 }
        };
        let are_as_declared = arguments
            .iter()
            .zip(&formula.fields)
            .all(|(array, (_, of))| scale(array.data_type()) == scale(of));
        let quick = in_words.as_ref().filter(|_| are_as_declared && rows > 0);
        quick
            .and_then(|node| node.evaluate(&arguments, rows, &self.data_type, may_be_narrow))
            .map_or_else(|| by_arrow.evaluate(&arguments, rows), Ok)
    }
}

impl ByArrow {
    fn new(expr: Expr, fields: &[(String, DataType)]) -> Result<Self> {
        let expr = crate::in_steps(with_inner_guards(expr)?.data)?.data;
        let schema = schema_of(fields);
        let named = DFSchema::try_from(schema.clone())?;
        let expr = create_physical_expr(&expr, &named, &ExecutionProps::new(), &Default::default())?;
        Ok(Self { schema, expr, step_rows: FIRST_STEP_ROWS.into() })
    }

    fn evaluate(&self, arguments: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let mut results = Vec::new();
        self.in_steps(arguments, rows, &mut results)?;
        Ok(concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }

    /// Adds one result for each step that it takes.
    fn in_steps(&self, arguments: &[ArrayRef], rows: usize, results: &mut Vec<ArrayRef>) -> Result<()> {
        let text_bytes = arguments.iter().filter(|it| it.data_type().is_string()).map(shown_bytes).sum();
        let Self { schema, expr, step_rows } = self;
        if text_bytes > STEP_BYTES && rows > 1 || rows > step_rows.load(Relaxed) {
            return [(0, rows / 2), (rows / 2, rows - rows / 2)].into_iter().try_for_each(|(first, rows)| {
                self.in_steps(
                    &arguments.iter().map(|it| it.slice(first, rows)).collect::<Vec<_>>(),
                    rows,
                    results,
                )
            });
        }
        afford(text_bytes)?;
        let arguments =
            arguments.iter().zip(schema.fields()).map(|(array, field)| widen(array, field.data_type()));
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch =
            RecordBatch::try_new_with_options(schema.clone(), arguments.collect::<Result<_>>()?, &options)?;
        let began = Instant::now();
        results.push(expr.evaluate(&batch)?.into_array(rows)?);
        if began.elapsed() < STEP_TIME {
            step_rows.fetch_max(4 * rows, Relaxed);
        } else if began.elapsed() > 4 * STEP_TIME {
            step_rows.fetch_min((rows / 2).max(FIRST_STEP_ROWS / 16), Relaxed);
        }
        Ok(())
    }
}

impl Formula {
    fn compiled(&self) -> Result<&Compiled> {
        self.compiled.get_or_init(|| self.compile()).as_deref().map_err(Clone::clone)
    }
    fn compile(&self) -> Result<Arc<Compiled>> {
        static FUNCTIONS: OnceLock<Arc<TaskContext>> = OnceLock::new();
        let functions = FUNCTIONS.get_or_init(|| {
            let session = SessionContext::new();
            crate::scalar_functions().into_iter().for_each(|function| session.register_udf(function));
            session.task_ctx()
        });
        let expr = Expr::from_bytes_with_ctx(&self.expr, functions)?;
        let generally = |part: &Expr, columns: &[usize]| -> Option<General> {
            let fields = Vec::from_iter(columns.iter().map(|&at| self.fields[at].clone()));
            let by_arrow = ByArrow::new(part.clone(), &fields).ok()?;
            Some(Box::new(move |arguments, rows| by_arrow.evaluate(arguments, rows).ok()))
        };
        let in_words = words::in_words(&expr, &DFSchema::try_from(schema_of(&self.fields))?, &generally);
        let truncation = words::truncation(&expr);
        let tests_presence =
            self.fields.len() == 1 && matches!(&expr, Expr::IsNotNull(of) if matches!(**of, Expr::Column(_)));
        let by_arrow = ByArrow::new(expr, &self.fields)?;
        let sought = LiteralGuarantee::analyze(&by_arrow.expr)
            .into_iter()
            .filter_map(|it| sought(it, &by_arrow.schema))
            .collect();
        Ok(Arc::new(Compiled {
            is_volatile: is_volatile(&by_arrow.expr),
            by_arrow,
            in_words,
            sought,
            truncation,
            tests_presence,
        }))
    }
}

fn sought(guarantee: LiteralGuarantee, arguments: &Schema) -> Option<(usize, SoughtValues)> {
    let (argument, field) = arguments.column_with_name(&guarantee.column.name)?;
    let values = ScalarValue::iter_to_array(guarantee.literals).ok()?;
    let is_of_stored_values = guarantee.guarantee == Guarantee::In && values.data_type() == field.data_type();
    Some((argument, SoughtValues::of(&values).filter(|_| is_of_stored_values)?))
}

fn schema_of(fields: &[(String, DataType)]) -> SchemaRef {
    Arc::new(Schema::new(
        fields.iter().map(|(name, of)| Field::new(name, of.clone(), true)).collect::<Vec<_>>(),
    ))
}

/// Decimals and exact sums stay in 64 bits while they fit, which is several times faster. This gives such
/// an array its declared type, for code that needs it.
pub fn widen(array: &ArrayRef, declared: &DataType) -> Result<ArrayRef> {
    if array.data_type() == declared {
        return Ok(array.clone());
    }
    if let (DataType::Decimal64(digits, scale), Some(short)) =
        (array.data_type(), array.as_primitive_opt::<Decimal64Type>())
        && *declared == DataType::Decimal128(*digits, *scale)
    {
        let values = ballpark_storage::mapped(short.values(), i128::from);
        return Ok(Arc::new(
            Decimal128Array::new(values.into(), short.nulls().cloned()).with_data_type(declared.clone()),
        ));
    }
    Ok(cast_with_options(array, declared, &CastOptions { safe: false, ..CastOptions::default() })?)
}
