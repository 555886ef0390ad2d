//! Work for a client that reads no stored rows, and so stays on its coordinator. It too takes a turn and a sandbox,
//! so that it is on no thread that serves the network, and stops when nobody waits for it.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_error::{Error, Result};
use ballpark_sql::with_guards;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SendableRecordBatchStream, SessionState};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::execute_stream;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::answer;
use crate::mapped::{checked_pieces, is_mapped, unmapped_bytes};
use crate::node::{Asker, Sandbox, Spill};
use crate::physical::{MakeStoppable, copied, stoppable, with_small_sets};
use crate::query::{Crowding, Lane, Lanes};
use crate::spool::Spool;

const ROWS_AT_A_TIME: usize = 8 << 10;
const LEAST_MOVED_BYTES: usize = 1 << 20;

/// The memory and the disk that such work may use.
pub struct Room {
    pub environment: Arc<RuntimeEnv>,
    disk: Spill,
}

impl Room {
    /// As the answer of any exact query, which lies on the disk if it is large.
    pub async fn gather(
        &self,
        rows: SendableRecordBatchStream,
        schema: SchemaRef,
        batch_rows: usize,
    ) -> Result<RecordBatch> {
        answer::whole(answer::conformed(rows, schema.clone(), batch_rows), schema, &self.disk).await
    }
}

impl Lanes {
    /// Runs a query of rows that are at hand. Dropping this cancels it.
    pub async fn compute<T: Send + 'static, F>(&self, asker: Asker, work: impl Fn(Room) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.small.run(asker, work).await
    }

    /// The same rows as views of files, unless that would free next to nothing.
    pub async fn on_disk(&self, rows: RecordBatch) -> Result<RecordBatch> {
        if rows.num_rows() == 0
            || rows.columns().iter().any(is_mapped)
            || unmapped_bytes(&rows) < LEAST_MOVED_BYTES
        {
            return Ok(rows);
        }
        let allowance = self.small.allowance.clone();
        let write = move || {
            let (_, disk) = allowance.grant()?;
            let mut spool = Spool::new(rows.schema(), &disk)?;
            checked_pieces(rows, ROWS_AT_A_TIME).try_for_each(|piece| spool.push(&copied(&piece?)?))?;
            spool.finish()
        };
        tokio::task::spawn_blocking(write).await.map_err(Error::bug)?
    }

    /// As [`Self::compute`], for a list of tables or the like, which waits behind no query.
    pub async fn list<T: Send + 'static, F>(&self, asker: Asker, work: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.listings.run(asker, |_| work()).await
    }
}

impl Lane {
    async fn run<T: Send + 'static, F>(&self, asker: Asker, work: impl Fn(Room) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (_turn, mut crowding) = (self.turns.take(asker).await, Crowding::default());
        loop {
            let sandbox = Sandbox::open(self.allowance.clone(), asker, crowding.is_felt()).await?;
            let room = Room { environment: sandbox.environment.clone(), disk: sandbox.spill.clone() };
            let ended = AbortOnDropHandle::new(sandbox.handle.spawn(work(room))).await;
            match sandbox.soundness().verdict().await {
                Ok(()) => return ended.map_err(Error::bug)?,
                Err(error) => crowding.bear(error)?,
            }
            drop(sandbox);
            sleep(crowding.pause()).await;
        }
    }
}

/// Starts an optimized plan, so that it stops when the sandbox that it runs in closes.
pub async fn execute_here(session: &SessionState, plan: LogicalPlan) -> Result<SendableRecordBatchStream> {
    let plan = stoppable(with_small_sets(with_guards(plan)?)?)?;
    let physical = session.query_planner().create_physical_plan(&plan, session).await?;
    let physical = MakeStoppable.optimize(physical, session.config_options())?;
    Ok(execute_stream(physical, session.task_ctx())?)
}
