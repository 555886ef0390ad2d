//! A DataFusion expression over numbered columns, in a form that travels to workers.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use arrow::array::{Array, AsArray, Decimal128Array};
use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::{CastOptions, cast_with_options, concat};
use arrow::datatypes::Decimal64Type;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use ballpark_error::Result;
use ballpark_memory::{afford, shown_bytes};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{Expr, ExprSchemable};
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

#[derive(Debug)]
struct Compiled {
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
        compiled.is_some_and(|compiled| compiled.ok().is_none_or(|it| is_volatile(&it.expr)))
    }

    /// The columns it reads.
    pub fn columns(&self) -> &[usize] {
        &self.columns
    }

    pub fn data_type(&self) -> &DataType {
        &self.data_type
    }

    /// Takes one array for each of [`Self::columns`]. Arrays may be narrower than their declared type (see
    /// [`widen`]); a bare column comes back as narrow as it went in.
    pub fn evaluate(&self, mut arguments: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef> {
        let longest_literal = self.formula.as_ref().map_or(0, |formula| formula.longest_literal);
        afford(rows.saturating_mul(VALUE_BYTES + longest_literal))?;
        let Some(formula) = &self.formula else { return Ok(arguments.swap_remove(0)) };
        let mut results = Vec::new();
        formula.evaluate(&arguments, rows, &mut results)?;
        Ok(concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }
}

impl Formula {
    /// Adds one result for each step that it takes.
    fn evaluate(&self, arguments: &[ArrayRef], rows: usize, results: &mut Vec<ArrayRef>) -> Result<()> {
        let text_bytes = arguments.iter().filter(|it| it.data_type().is_string()).map(shown_bytes).sum();
        let Compiled { schema, expr, step_rows } = &*self.compiled.get_or_init(|| self.compile()).clone()?;
        if text_bytes > STEP_BYTES && rows > 1 || rows > step_rows.load(Relaxed) {
            return [(0, rows / 2), (rows / 2, rows - rows / 2)].into_iter().try_for_each(|(first, rows)| {
                self.evaluate(
                    &arguments.iter().map(|it| it.slice(first, rows)).collect::<Vec<_>>(),
                    rows,
                    results,
                )
            });
        }
        afford(text_bytes)?;
        let arguments = arguments.iter().zip(&self.fields).map(|(array, (_, of))| widen(array, of));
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

    fn compile(&self) -> Result<Arc<Compiled>> {
        static FUNCTIONS: OnceLock<Arc<TaskContext>> = OnceLock::new();
        let functions = FUNCTIONS.get_or_init(|| {
            let session = SessionContext::new();
            crate::scalar_functions().into_iter().for_each(|function| session.register_udf(function));
            session.task_ctx()
        });
        let expr = with_inner_guards(Expr::from_bytes_with_ctx(&self.expr, functions)?)?.data;
        let expr = crate::in_steps(expr)?.data;
        let schema = schema_of(&self.fields);
        let named = DFSchema::try_from(schema.clone())?;
        let expr = create_physical_expr(&expr, &named, &ExecutionProps::new(), &Default::default())?;
        Ok(Arc::new(Compiled { schema, expr, step_rows: FIRST_STEP_ROWS.into() }))
    }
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
