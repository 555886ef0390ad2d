//! Sorts statements into those that read rows, and those that are over before their first update.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use ballpark_catalog::{AccessChange, Change, Definition, Projection, QUERY_HISTORY, is_staging};
use ballpark_error::{Error, Result};
use ballpark_plan::{ExactPlan, NestedPlan, OnlinePlan, Statement, Write};

use super::write::with_advice;
use crate::{Caller, Cancellation, Coordinator, Role};

pub(super) enum Query {
    Answered(RecordBatch),
    Reads {
        reading: Reading,
        analyze: bool,
    },
    /// The plan that its pilot leads to.
    Explains(Arc<OnlinePlan>),
    Writes(Box<Write>),
}

#[derive(Clone)]
pub(super) enum Reading {
    Online(Arc<OnlinePlan>),
    Nested(Arc<NestedPlan>),
    Exact(Box<ExactPlan>),
}

impl Reading {
    /// `None` if the statement reads no rows.
    pub fn of(statement: Statement) -> Option<Self> {
        match statement {
            Statement::Online(plan) => Some(Self::Online(Arc::new(plan))),
            Statement::Nested(plan) => Some(Self::Nested(Arc::new(plan))),
            Statement::Exact(plan) => Some(Self::Exact(Box::new(plan))),
            _ => None,
        }
    }

    pub fn projections(&self) -> Vec<Arc<Projection>> {
        match self {
            Self::Online(plan) => plan.projections.clone(),
            Self::Nested(plan) => plan.blocks.iter().flat_map(|it| &it.plan.projections).cloned().collect(),
            Self::Exact(_) => Vec::new(),
        }
    }
}

impl Query {
    pub fn schema(&self) -> SchemaRef {
        match self {
            Self::Answered(rows) => rows.schema(),
            Self::Explains(_) => lines("plan", []).schema(),
            Self::Writes(_) => lines("result", []).schema(),
            Self::Reads { analyze: true, .. } => lines("analysis", []).schema(),
            Self::Reads { reading: Reading::Online(plan), .. } => plan.schema.clone(),
            Self::Reads { reading: Reading::Nested(plan), .. } => plan.schema(),
            Self::Reads { reading: Reading::Exact(plan), .. } => plan.schema.clone(),
        }
    }

    /// For each column, whether it has bounds until it is exact.
    pub fn estimated_columns(&self) -> Vec<bool> {
        match self {
            Self::Reads { reading: Reading::Online(plan), analyze: false } => plan.finish.estimated_columns(),
            Self::Reads { reading: Reading::Nested(plan), analyze: false } => plan.estimated_columns(),
            _ => vec![false; self.schema().fields().len()],
        }
    }

    pub fn aliases(&self) -> Vec<String> {
        let inputs = match self {
            Self::Answered(_) | Self::Explains(_) | Self::Writes(_) => return Vec::new(),
            Self::Reads { reading: Reading::Online(plan), .. } => &plan.recipe.inputs,
            Self::Reads { reading: Reading::Nested(plan), .. } => &plan.inputs,
            Self::Reads { reading: Reading::Exact(plan), .. } => &plan.inputs,
        };
        inputs.iter().map(|input| input.alias.clone()).collect()
    }
}

pub(super) fn is_change(statement: &Statement) -> bool {
    match statement {
        Statement::ExplainAnalyze(inner) => is_change(inner),
        other => matches!(
            other,
            Statement::Write(_)
                | Statement::CreateTable { .. }
                | Statement::DropTable { .. }
                | Statement::Access(_)
        ),
    }
}

impl Coordinator {
    pub(super) async fn prepare(
        &self,
        statement: Statement,
        id: Option<&str>,
        cancellation: &Cancellation,
        caller: &Caller,
    ) -> Result<Query> {
        // A write is only authorized here. Every other change is committed here too.
        if is_change(&statement) && !matches!(statement, Statement::Write(_)) {
            cancellation.begin_commit()?;
        }
        let (statement, analyze) = match statement {
            Statement::ExplainAnalyze(inner) => (*inner, true),
            other => (other, false),
        };
        let outcome = match statement {
            Statement::Online(plan) => {
                return Ok(Query::Reads { reading: Reading::Online(Arc::new(plan)), analyze });
            }
            Statement::Nested(plan) => {
                return Ok(Query::Reads { reading: Reading::Nested(Arc::new(plan)), analyze });
            }
            Statement::Exact(plan) => {
                return Ok(Query::Reads { reading: Reading::Exact(Box::new(plan)), analyze });
            }
            Statement::ExplainPiloted(plan) => return Ok(Query::Explains(plan.into())),
            Statement::Listing(rows) if !analyze => return Ok(Query::Answered(rows)),
            Statement::Write(write) if !analyze => {
                return super::write::authorize(&write, caller).map(|()| Query::Writes(write));
            }
            Statement::CreateTable { name, schema, shard_key, time_column, if_not_exists } if !analyze => {
                caller.require(Role::Loader, "create tables")?;
                let table = Definition { name: name.clone(), schema, shard_key, time_column };
                match self.define_as(Change::CreateTable(table), id).await.map_err(with_advice) {
                    Err(error) if if_not_exists && error.code == "table_exists" => format!("{name} exists"),
                    created => created.map(|_| format!("created {name}"))?,
                }
            }
            Statement::DropTable { name, if_exists } if !analyze => {
                caller.require(if is_staging(&name) { Role::Loader } else { Role::Admin }, "drop tables")?;
                match self.define(Change::DropTable { name: name.clone() }).await.map_err(with_advice) {
                    Err(error) if if_exists && error.code == "unknown_table" => format!("there is no {name}"),
                    dropped => dropped.map(|_| format!("dropped {name}"))?,
                }
            }
            Statement::Access(change) => {
                let warnings = self.unknown_relations(&change);
                self.define(Change::Access(change)).await.map_err(with_advice)?;
                return Ok(Query::Answered(lines("result", ["done".into()].into_iter().chain(warnings))));
            }
            _ => return Err(Error::user("unsupported", "EXPLAIN ANALYZE takes a SELECT")),
        };
        Ok(Query::Answered(lines("result", [outcome])))
    }

    /// Grants go by name, so a misspelt REVOKE succeeds, and leaves open the table that it was meant to close.
    fn unknown_relations(&self, change: &AccessChange) -> Vec<String> {
        let AccessChange::Grant { relations, .. } = change else { return Vec::new() };
        let known = self.catalog.known();
        let exists = |name: &String| {
            name == QUERY_HISTORY || known.tables.contains_key(name) || known.views.contains_key(name)
        };
        let warning =
            |name| format!("there is no table or view {name}, so this holds only once there is one");
        relations.iter().filter(|name| !exists(name)).map(warning).collect()
    }
}

/// One column of text.
pub(super) fn lines(name: &str, lines: impl IntoIterator<Item = String>) -> RecordBatch {
    let column: ArrayRef = Arc::new(StringArray::from_iter_values(lines.into_iter().collect::<Vec<_>>()));
    RecordBatch::try_from_iter([(name, column)]).expect("one column makes a batch")
}
