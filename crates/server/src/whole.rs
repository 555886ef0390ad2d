//! A query as one table, for protocols that have no way to replace a result once it is sent.
//!
//! By default that table is the exact answer. With `until` it is the first usable one, in which each estimated
//! column `x` is a DOUBLE followed by `x_low` and `x_high`. Clients ask for the columns before the query runs,
//! so they depend on the plan alone: a query that reaches exact first has them too, with bounds equal to `x`.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use ballpark_cluster::{Caller, QueryRequest, State, Update};
use ballpark_error::{Error, Result};
use ballpark_plan::Statement;
use futures::StreamExt;

use crate::earshot::Earshot;
use crate::gateway::{Gateway, check_length};
use crate::text::changes_tables;

#[derive(Clone, Copy)]
pub struct Precision {
    pub until: Option<f64>,
    pub confidence: f64,
}

impl Default for Precision {
    fn default() -> Self {
        Self { until: None, confidence: QueryRequest::default().confidence }
    }
}

pub struct Whole {
    pub rows: RecordBatch,
    /// What the rows cannot say, above all that they are an estimate.
    pub notice: Option<String>,
}

impl Gateway {
    /// The columns that [`Self::whole`] will give: none for a statement without rows.
    pub async fn describe(&self, sql: &str, precision: Precision) -> Result<SchemaRef> {
        check_length(sql)?;
        Ok(match self.coordinator.plan(sql).await? {
            Statement::Online(plan) if precision.until.is_some() => {
                with_bounds(&plan.schema, &plan.finish.estimated_columns())
            }
            Statement::Online(plan) => with_bounds(&plan.schema, &[]),
            Statement::Exact(plan) => with_bounds(&plan.schema, &[]),
            Statement::Listing(rows) => with_bounds(&rows.schema(), &[]),
            Statement::ExplainAnalyze(_) => {
                Schema::new(vec![Field::new("analysis", DataType::Utf8, true)]).into()
            }
            Statement::CreateTable { .. } | Statement::DropTable { .. } => Schema::empty().into(),
        })
    }

    pub async fn whole(
        &self,
        sql: &str,
        precision: Precision,
        caller: &Caller,
        earshot: Earshot,
    ) -> Result<Whole> {
        let Precision { until, confidence } = precision;
        // A table that silently lacked groups would mislead, and estimates on the way are shown to nobody.
        let max_rows = if until.is_some() { usize::MAX } else { 1 };
        let updates = self.query(
            QueryRequest { until, confidence, max_rows, ..QueryRequest::new(sql) },
            caller,
            earshot,
        );
        let last = updates.await?.fold(None, async |_, update| Some(update)).await;
        let last = last.ok_or_else(|| Error::bug("a query gave no update"))?;
        let estimated = if until.is_some() { &last.estimated[..] } else { &[] };
        let notice = match last.state {
            State::Exact if estimated.contains(&true) => Some("this result is exact".into()),
            State::Exact => last.notice.clone().filter(|_| until.is_some()),
            State::Stopped => Some(caveat(&last, confidence)),
            _ => {
                return Err(last
                    .error
                    .unwrap_or_else(|| Error::user("cancelled", "the query was cancelled")));
            }
        };

        if changes_tables(sql) {
            return Ok(Whole { rows: RecordBatch::new_empty(Schema::empty().into()), notice });
        }
        let mut arrays: Vec<ArrayRef> = Vec::new();
        for (at, values) in last.answer.rows.columns().iter().enumerate() {
            arrays.push(values.clone());
            match last.answer.bounds.get(at).and_then(Option::as_ref) {
                Some(bounds) => {
                    arrays.extend([&bounds.low, &bounds.high].map(|side| Arc::new(side.clone()) as _))
                }
                None if estimated.get(at) == Some(&true) => arrays.extend([values.clone(), values.clone()]),
                None => {}
            }
        }
        let schema = with_bounds(&last.schema, estimated);
        let arrays = arrays.iter().zip(schema.fields()).map(|(array, field)| cast(array, field.data_type()));
        let arrays = arrays.collect::<Result<_, _>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(last.answer.rows.num_rows()));
        Ok(Whole { rows: RecordBatch::try_new_with_options(schema, arrays, &options)?, notice })
    }
}

fn with_bounds(schema: &Schema, estimated: &[bool]) -> SchemaRef {
    let fields = schema.fields().iter().enumerate().flat_map(|(at, field)| match estimated.get(at) {
        Some(true) => {
            let named = |suffix| Field::new(format!("{}{suffix}", field.name()), DataType::Float64, true);
            ["", "_low", "_high"].map(named).into()
        }
        _ => vec![Field::new(field.name(), widely_known(field.data_type()), true)],
    });
    Schema::new(fields.collect::<Vec<_>>()).into()
}

/// The newer Arrow types are unknown to many clients.
pub fn widely_known(kind: &DataType) -> DataType {
    match kind {
        DataType::Utf8View => DataType::Utf8,
        DataType::Decimal32(digits, scale) | DataType::Decimal64(digits, scale) => {
            DataType::Decimal128(*digits, *scale)
        }
        other => other.clone(),
    }
}

fn caveat(update: &Update, confidence: f64) -> String {
    let read = update.inputs.iter().map(|(alias, fraction)| format!("{:.1}% of {alias}", fraction * 100.0));
    format!(
        "this result is an estimate, from {}. The _low and _high columns bound each value with {}% \
         confidence; NULL means unbounded. Rare groups may be missing",
        read.collect::<Vec<_>>().join(", "),
        (confidence * 1e6).round() / 1e4,
    )
}
