//! Sorts statements into those that read rows, those that change something, and those that are over before their first update.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use ballpark_catalog::{
    AccessChange, Change, Definition, Projection, QUERY_HISTORY, Snapshot, is_staging, require_table_name,
};
use ballpark_error::{Error, Result};
use ballpark_plan::{ExactPlan, NestedPlan, OnlinePlan, Statement, Write};
use futures::FutureExt;
use futures::future::BoxFuture;

use super::write::with_advice;
use crate::transaction::Deferred;
use crate::{Caller, Cancellation, Coordinator, Draft, Role};

pub(super) enum Query {
    Answered(RecordBatch),
    Reads {
        reading: Reading,
        analyze: bool,
    },
    /// The plan that its pilot leads to.
    Explains(Arc<OnlinePlan>),
    /// With the draft that it goes into, unless it takes effect at once.
    Writes(Box<Write>, Option<Draft>),
    /// Creates or drops a table, or changes grants. Nothing happens until it is awaited.
    Defines(BoxFuture<'static, Result<RecordBatch>>),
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
            Self::Writes(..) | Self::Defines(_) => lines("result", []).schema(),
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
            Self::Answered(_) | Self::Explains(_) | Self::Writes(..) | Self::Defines(_) => return Vec::new(),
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
    /// Changes nothing: a change is only authorized here. `snapshot` is the one that it was planned on.
    pub(super) fn prepare(
        self: Arc<Self>,
        statement: Statement,
        snapshot: Arc<Snapshot>,
        cancellation: Cancellation,
        caller: Caller,
    ) -> Result<Query> {
        let (statement, analyze) = match statement {
            Statement::ExplainAnalyze(inner) => (*inner, true),
            other => (other, false),
        };
        let draft = match &caller.transaction {
            Some(transaction) if !analyze && is_change(&statement) => {
                transaction.admit(&statement, &snapshot)?
            }
            _ => None,
        };
        match statement {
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
                return super::write::authorize(&write, &caller).map(|()| Query::Writes(write, draft));
            }
            Statement::CreateTable { .. } if !analyze => caller.require(Role::Loader, "create tables")?,
            Statement::DropTable { ref name, .. } if !analyze => {
                caller.require(if is_staging(name) { Role::Loader } else { Role::Admin }, "drop tables")?
            }
            Statement::Access(_) if !analyze => {}
            _ => return Err(Error::user("unsupported", "EXPLAIN ANALYZE takes a SELECT")),
        }
        let yields = matches!(statement, Statement::CreateTable { if_not_exists: true, .. });
        let defining = async move {
            let make = |change| async {
                match &draft {
                    Some(draft) => self.define_in_draft(draft, change, &snapshot, yields).await,
                    None => self.define_for(&caller, change, &cancellation).await.map_err(with_advice),
                }
            };
            self.carry_out(statement, make).await.map(|outcome| lines("result", outcome))
        };
        Ok(Query::Defines(defining.boxed()))
    }

    /// Returns a few words on what was done, and then any warnings.
    async fn carry_out<M: Future<Output = Result<()>>>(
        &self,
        statement: Statement,
        make: impl FnOnce(Change) -> M,
    ) -> Result<Vec<String>> {
        let outcome = match statement {
            Statement::CreateTable { name, schema, shard_key, time_column, if_not_exists } => {
                let table = Definition { name: name.clone(), schema, shard_key, time_column };
                match make(Change::CreateTable(table)).await {
                    Err(error) if if_not_exists && error.code == "table_exists" => format!("{name} exists"),
                    created => created.map(|_| format!("created {name}"))?,
                }
            }
            Statement::DropTable { name, if_exists } => {
                match make(Change::DropTable { name: name.clone() }).await {
                    Err(error) if if_exists && error.code == "unknown_table" => format!("there is no {name}"),
                    dropped => dropped.map(|_| format!("dropped {name}"))?,
                }
            }
            Statement::Access(change) => {
                make(Change::Access(change.clone())).await?;
                return Ok(["done".into()].into_iter().chain(self.unknown_relations(&change)).collect());
            }
            _ => return Err(Error::bug("a statement was taken for a definition")),
        };
        Ok(vec![outcome])
    }

    /// It goes by the snapshot that its statement was judged on, so it never touches a table that somebody else has made since.
    async fn define_in_draft(
        &self,
        draft: &Draft,
        change: Change,
        snapshot: &Snapshot,
        yields: bool,
    ) -> Result<()> {
        let refusal = match change {
            Change::CreateTable(table) => match snapshot.require_unused(&table.name) {
                Ok(()) => {
                    require_table_name(&table.name)?;
                    table.require_fit_time_column()?;
                    draft.create_table(self.reserve_table_id().await?, table, yields);
                    return Ok(());
                }
                Err(error) => error,
            },
            Change::DropTable { name } => match snapshot.table(&name) {
                Ok(table) => {
                    match draft.has_made(table.id) {
                        true => draft.drop_table(table.id),
                        false => draft.defer(Deferred::Define(Change::DropTable { name }.into())),
                    }
                    return Ok(());
                }
                Err(error) => error,
            },
            lasting => {
                draft.defer(Deferred::Define(lasting.into()));
                return Ok(());
            }
        };
        self.witness_nothing().await.and(Err(refusal))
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
