//! Loading: from a stream of rows of any length to one entry in the catalog.
//!
//! ```text
//! client ──> coordinator ──────────────> a home of each partition ──> its other homes
//!            `route` rows by partition   `build` segments, once       fetch the finished bytes
//!            into a `spool` on its disk
//!                          └─ `delivery`: retry each step elsewhere, confirm the copies, commit
//!                          └─ `witness`: the entry is synced on two hosts too
//! ```
//!
//! The rows stay in the spool until their segments are on enough hosts. So a worker holds nothing of a load
//! but finished files, and losing it costs one build, not the load. When a spool is full its rows are built
//! while the next one fills, which bounds a load's memory and disk whatever its size.
//!
//! Nothing is visible before the commit, and the commit is one change. If the coordinator itself is lost,
//! the client sends the load again under the same id, and upkeep removes what the first attempt left.

mod build;
mod delivery;
mod route;
#[cfg(test)]
mod simulation;
mod spool;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_catalog::{Definition, Receipt, Table};
use ballpark_error::{Error, Result};
use ballpark_storage::{conform, find_column, stored_schema};
use futures::stream::BoxStream;
use tokio::sync::{Semaphore, mpsc};

pub(crate) use self::build::{Build, Builds, Source, routes as worker_routes};
pub(crate) use self::delivery::{Delivery, Uncommitted};
pub(crate) use self::route::small_load_rows;
use self::spool::Spools;
pub(crate) use self::spool::routes as coordinator_routes;
use crate::Coordinator;

/// Each holds about one block of rows in memory, besides those that are being routed.
const MOST_LOADS_AT_ONCE: usize = 32;
const LOADS_WAITING: usize = 1024;
/// Each holds three copies of a block. Without a limit, a slow disk would fill every core with them.
const MOST_ROUTING_CORES: usize = 8;
/// Those two take half of this much memory. A coordinator with less has fewer of each.
const AMPLE_MIB: usize = 7 << 10;

pub struct LoadRequest {
    pub table: String,
    pub shard_key: Option<String>,
    pub time_column: Option<String>,
    pub load_id: Option<String>,
    pub schema: SchemaRef,
}

#[derive(Clone, Copy, Debug)]
pub struct Loaded {
    pub rows: u64,
    /// The first snapshot that has the rows.
    pub snapshot: u64,
    /// An earlier load with this id had already put them there.
    pub repeated: bool,
}

pub(crate) struct Loads {
    admitted: Semaphore,
    running: Semaphore,
    /// Shared by all loads: one for each block that is being routed.
    cores: Arc<Semaphore>,
    spools: Spools,
    pub uncommitted: Uncommitted,
}

impl Default for Loads {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let share_of = |most: usize| (most * (ballpark_memory::total() >> 20) / AMPLE_MIB).clamp(1, most);
        let at_once = share_of(MOST_LOADS_AT_ONCE);
        Self {
            admitted: Semaphore::new(at_once + LOADS_WAITING),
            running: Semaphore::new(at_once),
            cores: Arc::new(Semaphore::new(cores.min(share_of(MOST_ROUTING_CORES)))),
            spools: Spools::default(),
            uncommitted: Uncommitted::default(),
        }
    }
}

impl Coordinator {
    /// Appends the rows, all or none, and creates the table if there is none. Returns once they are synced
    /// on enough hosts and every later query will see them. A repeated load returns without reading them.
    pub async fn load(
        &self,
        request: LoadRequest,
        batches: BoxStream<'_, Result<RecordBatch>>,
    ) -> Result<Loaded> {
        let overloaded =
            |_| Error::transient("overloaded", "too many loads are waiting here; try again later");
        let _admitted = self.loads.admitted.try_acquire().map_err(overloaded)?;
        let _running = self.loads.running.acquire().await;

        let snapshot = self.catalog.latest().await?;
        let load_id = request.load_id.clone().unwrap_or_else(|| uuid::Uuid::new_v4().to_string());
        if let Some(Receipt { rows, version }) = self.catalog.receipt(&request.table, &load_id) {
            self.witness_load(version).await?;
            return Ok(Loaded { rows, snapshot: version, repeated: true });
        }
        if snapshot.copies > 1 && snapshot.hosts_needed() < 2 && !self.allow_one_host {
            let advice = "start a worker on another, or give the coordinators --allow-one-host";
            let message = format!("the rows must be on 2 hosts, and fewer have joined; {advice}");
            return Err(Error::user("too_few_hosts", message));
        }
        let existing = snapshot.tables.get(&request.table);
        let table = match existing {
            Some(table) => request.matching(table)?,
            None => request.defining()?,
        };

        let delivery = Delivery::new(self, &self.loads.uncommitted, table.clone());
        let outcome = async {
            let (full, mut to_build) = mpsc::channel(1);
            let building = async {
                while let Some(spool) = to_build.recv().await {
                    let spool = self.loads.spools.offer(spool, &self.address);
                    let order = |(partition, rows)| delivery.order(partition, Source::Spool(rows), &[]);
                    delivery.build_all(spool.partitions().map(order).collect()).await?;
                }
                Ok(())
            };
            tokio::try_join!(self.route(batches, &table, snapshot.partitions, full), building)?;
            let loaded = delivery.commit_load(existing.map(|table| table.id), &load_id).await?;
            self.witness_load(loaded.snapshot).await.map(|()| loaded)
        }
        .await;
        delivery.clear_away().await;
        outcome
    }
}

impl LoadRequest {
    /// The table that this load would create.
    fn defining(&self) -> Result<Definition> {
        if self.table.is_empty() {
            return Err(Error::user("bad_schema", "a table needs a name"));
        }
        let schema = stored_schema(&self.schema)?;
        let shard_key = column(&schema, "shard key", &self.shard_key)?;
        let time_column = column(&schema, "time column", &self.time_column)?;
        if let Some(field) = time_column.map(|column| schema.field(column))
            && !(field.data_type().is_temporal() || field.data_type().is_integer())
        {
            let (name, data_type) = (field.name(), field.data_type());
            let message = format!("the time column {name} is {data_type}; use a date, timestamp or integer");
            return Err(Error::user("bad_schema", message));
        }
        Ok(Definition { name: self.table.clone(), schema, shard_key, time_column })
    }

    /// The table's definition, if this load says nothing against it.
    fn matching(&self, table: &Table) -> Result<Definition> {
        conform(&RecordBatch::new_empty(self.schema.clone()), &table.schema)
            .map_err(|error| error.during(format_args!("loading into {}", table.name)))?;
        let roles = [
            ("shard key", &self.shard_key, table.shard_key),
            ("time column", &self.time_column, table.time_column),
        ];
        for (role, asked, has) in roles {
            if let Some(name) =
                asked.as_ref().filter(|name| has.is_none() || find_column(&table.schema, name) != has)
            {
                let has = has.map_or("none", |column| table.schema.field(column).name());
                let message = format!(
                    "the {role} of {} is {has}, not {name}; leave it out, or load into a new table",
                    table.name
                );
                return Err(Error::user("schema_mismatch", message));
            }
        }
        Ok(table.definition())
    }
}

fn column(schema: &SchemaRef, role: &str, name: &Option<String>) -> Result<Option<usize>> {
    let Some(name) = name else { return Ok(None) };
    let unknown = || {
        let names: Vec<_> = schema.fields().iter().map(|field| field.name().as_str()).collect();
        Error::user(
            "unknown_column",
            format!("the {role} {name} is not one of the columns: {}", names.join(", ")),
        )
    };
    find_column(schema, name).ok_or_else(unknown).map(Some)
}
