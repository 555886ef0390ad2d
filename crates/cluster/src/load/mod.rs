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
//! the client sends the load again under the same id, and upkeep removes what the first attempt left. A `digest` of the
//! rows tells such a repeat from other rows under a used id.
//!
//! In an `import`, workers read the files and spool the rows in the coordinator's place. A long load comes in parts, each
//! a load into a staging table, which the client then has the coordinator `publish`.

mod build;
mod delivery;
mod digest;
mod import;
mod leases;
mod private;
mod publish;
mod request;
mod route;
mod select;
#[cfg(test)]
mod simulation;
mod spool;
mod turns;

use std::sync::Arc;

use arrow::array::RecordBatch;
use ballpark_catalog::{Catalog, Definition, Provenance, Snapshot};
use ballpark_error::{Error, Result};
use ballpark_lake::{Findings, Places};
use ballpark_transport::Router;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};

pub(crate) use self::build::{Build, Builds, Source, routes as worker_routes, stretches};
pub(crate) use self::delivery::{Delivery, Spared, Uncommitted};
pub use self::import::Import;
pub(crate) use self::import::Imports;
pub(crate) use self::leases::{Shares, Spooler};
pub use self::publish::{OUTSIDE_RANGE, Publish, Replacing};
pub use self::request::LoadRequest;
pub(crate) use self::route::{own_strings, small_load_rows};
pub(crate) use self::select::Destination;
pub(crate) use self::spool::{from_ipc, to_ipc};
use self::turns::{Turn, Turns};
use crate::transaction::OpenDrafts;
use crate::{Caller, Cancellation, Coordinator};

/// Each holds about one block of rows in memory, besides those that are being routed.
const MOST_LOADS_AT_ONCE: usize = 32;
/// Each holds three copies of a block. Without a limit, a slow disk would fill every core with them.
const MOST_ROUTING_CORES: usize = 8;
/// Those two take half of this much memory. A coordinator with less has fewer of each.
const AMPLE_MIB: usize = 7 << 10;

pub enum Rows<'a> {
    Sent(BoxStream<'a, Result<RecordBatch>>),
    Imported(Import),
}

/// What the catalog keeps of a load besides its segments.
#[derive(Clone, Default)]
pub(crate) struct Identity {
    pub id: String,
    pub provenance: Provenance,
    pub new_files_only: bool,
    pub files_seen: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Loaded {
    pub rows: u64,
    /// The first snapshot that has the rows.
    pub snapshot: u64,
    /// An earlier load with this id had already put them there.
    pub repeated: bool,
}

pub(crate) struct Loads {
    turns: Turns,
    /// Shared by all loads: one for each block that is being routed.
    cores: Arc<Semaphore>,
    pub spooler: Arc<Spooler>,
    places: Places,
    pub uncommitted: Uncommitted,
    pub drafts: OpenDrafts,
}

impl Loads {
    pub fn new(places: Places, spooler: Arc<Spooler>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let share_of = |most: usize| (most * (ballpark_memory::total() >> 20) / AMPLE_MIB).clamp(1, most);
        Self {
            turns: Turns::new(share_of(MOST_LOADS_AT_ONCE)),
            cores: Arc::new(Semaphore::new(cores.min(share_of(MOST_ROUTING_CORES)))),
            spooler,
            places,
            uncommitted: Uncommitted::default(),
            drafts: OpenDrafts::default(),
        }
    }
}

pub(crate) fn coordinator_routes(router: Router, coordinator: &Arc<Coordinator>) -> Router {
    let router = spool::relay_routes(router, coordinator);
    spool::routes(router, &coordinator.loads.spooler.spools, &coordinator.disk)
}

impl Coordinator {
    /// Appends the rows, all or none, and creates the table if there is none. Returns once they are synced on enough
    /// hosts and every later query will see them. A repeated load is only read, to see that it has the same rows.
    pub async fn load(&self, request: LoadRequest, rows: Rows<'_>) -> Result<Loaded> {
        self.load_telling(request, rows, &Cancellation::default()).await
    }

    /// Until it has told `cancellation` of its commit, dropping this changes nothing.
    pub async fn load_telling(
        &self,
        mut request: LoadRequest,
        rows: Rows<'_>,
        cancellation: &Cancellation,
    ) -> Result<Loaded> {
        let mut turn = self.loads.turns.wait(request.writer.as_ref()).await?;

        let snapshot = self.catalog.latest().await?;
        let id = request.load_id.take().unwrap_or_else(|| uuid::Uuid::new_v4().to_string());
        require_load_id(&id)?;
        request.table_id = self.table_loaded(&request.table, &id, request.since).or(request.table_id);
        let (writer, identity) = (request.writer.as_ref(), (id.as_str(), request.id_is_random));
        request.table = self.name_now(&request.table, request.table_id, identity, writer, &snapshot);
        if !id.starts_with(crate::Backup::LOAD_ID) {
            request.require_no_namesake(&snapshot)?;
        }
        let history = self.catalog.referenced();
        let former = history.as_loaded(&request.table, request.part_of.as_ref().unwrap_or(&id));
        let table = request.definition(&snapshot, former)?;
        if history.receipt(&table.name, &id).is_some() {
            drop(history);
            let digest = match rows {
                Rows::Sent(batches) => self.digest(batches, &table, &mut turn).await?,
                Rows::Imported(import) => self.import(&import, &table, None).await?,
            };
            let loaded = Loaded::earlier(&self.catalog, &table.name, &id, digest)?;
            return self.witness_load(loaded.snapshot).await.map(|()| loaded);
        }
        let expected = snapshot.expect_table(&request.table, request.table_id);
        // An earlier attempt may be in a table that its sender can no longer reach.
        if expected.is_err() || request.table_id.is_none() && request.since.is_none() {
            let may_read = |name: &str| writer.is_none_or(|it| it.may_read(&history.latest().access, name));
            history.require_not_renamed(&request.table, &id, may_read)?;
        }
        drop(history);
        expected?;
        request.since.map_or(Ok(()), |since| {
            self.catalog.referenced().require_not_overtaken(&table.name, &id, since)
        })?;
        self.require_hosts(&snapshot)?;

        let delivery = Delivery::new(self, &self.loads.uncommitted, table.clone());
        let outcome = async {
            let digest = match rows {
                Rows::Sent(batches) => {
                    self.build_sent(batches, &table, snapshot.partitions, &delivery, &mut turn).await?
                }
                Rows::Imported(import) => self.import(&import, &table, Some(&delivery)).await?,
            };
            if request.files.is_empty()
                && request.staging.is_none()
                && !snapshot.tables.contains_key(&table.name)
            {
                request.files.extend(Findings::of_sent(&request.schema));
            }
            let provenance = Provenance { digest, files: request.files.into_iter().collect() };
            let LoadRequest { new_files_only, files_seen, .. } = request;
            let identity = Identity { id, provenance, new_files_only, files_seen };
            let table_id = snapshot.tables.get(&table.name).map(|it| it.id);
            let table_id = table_id.or(request.table_id.filter(|_| request.staging.is_none()));
            let carried = self.refreshes_for(&table, delivery.placed()).await;
            self.require_writer(request.writer.as_ref(), &request.table)?;
            self.require_reader(request.writer.as_ref(), &table.name)?;
            cancellation.begin_commit()?;
            let loaded = delivery.commit_load(table_id, &identity, &carried.refreshes).await?;
            drop(carried);
            self.witness_load(loaded.snapshot).await.map(|()| loaded)
        }
        .await;
        delivery.clear_away().await;
        outcome
    }

    /// Nothing that writes rows begins on a cluster that would keep them on one host, unless that was asked for.
    pub(crate) fn require_hosts(&self, snapshot: &Snapshot) -> Result<()> {
        if snapshot.copies > 1 && snapshot.hosts_needed() < 2 && !self.allow_one_host {
            let advice = "start a worker on another, or give the coordinators --allow-one-host";
            let message = format!("the rows must be on 2 hosts, and fewer have joined; {advice}");
            return Err(Error::user("too_few_hosts", message));
        }
        Ok(())
    }

    /// The id of the table that an earlier attempt went into, if the client has said when it began.
    fn table_loaded(&self, name: &str, load_id: &str, since: Option<u64>) -> Option<u64> {
        self.catalog.referenced().table_loaded(name, load_id, since?)
    }

    /// A load that is sent again must be found in its table, even if that has been renamed since it went in.
    /// One that created its table knew no `table_id`. The writer may say anything, so only their own tables are searched.
    pub(crate) fn name_now(
        &self,
        name: &str,
        table_id: Option<u64>,
        (load_id, is_random): (&str, bool),
        writer: Option<&Caller>,
        snapshot: &Snapshot,
    ) -> String {
        let mut tables =
            snapshot.tables.values().filter(|table| table_id.map_or(is_random, |id| id == table.id));
        let has_it = tables.find(|table| {
            self.catalog.receipt(&table.name, load_id).is_some()
                && self.require_writer(writer, &table.name).is_ok()
        });
        has_it.map_or(name, |table| &table.name).into()
    }

    pub(crate) fn require_writer(&self, writer: Option<&Caller>, table: &str) -> Result<()> {
        let now = self.catalog.known();
        let Some(writer) = writer.map(|it| it.still_welcome(&now)).transpose()? else { return Ok(()) };
        writer.require(crate::Role::Loader, "load")?;
        ballpark_sql::require_writable(table, &writer.sight_of(&now, &now))
    }

    /// The key of a staging table may spell the name of a table that an earlier release let be made, with grants of its own.
    fn require_reader(&self, writer: Option<&Caller>, table: &str) -> Result<()> {
        writer.map_or(Ok(()), |writer| writer.require_read(&self.catalog.known().access, table))
    }

    /// Returns the rows' digest.
    async fn build_sent(
        &self,
        batches: BoxStream<'_, Result<RecordBatch>>,
        table: &Definition,
        partitions: u32,
        delivery: &Delivery<'_, Self>,
        turn: &mut Turn<'_>,
    ) -> Result<u128> {
        let (full, mut to_build) = mpsc::channel(1);
        let building = async {
            while let Some(spool) = to_build.recv().await {
                let spool = self.loads.spooler.spools.offer(spool, &self.address);
                let order = |(partition, rows)| delivery.order(partition, Source::Spool(rows), &[]);
                delivery.build_all(spool.partitions().map(order).collect()).await?;
            }
            Ok(())
        };
        let routing = self.disk.unless_stuck(self.route(batches, table, partitions, full, turn));
        Ok(tokio::try_join!(routing, building)?.0)
    }

    /// The places that workers may read, as an admin named them.
    pub fn allowed_sources(&self) -> &Places {
        &self.loads.places
    }
}

/// An empty one comes of a variable that was never set, and would make every later load of the same rows a repeat.
fn require_load_id(id: &str) -> Result<()> {
    if id.is_empty() {
        return Err(Error::user("bad_request", "a load id cannot be empty; give one, or leave it out"));
    }
    Ok(())
}

impl Loaded {
    /// What the load with this id did, if it had the rows of this digest.
    fn earlier(catalog: &Catalog, table: &str, load_id: &str, digest: u128) -> Result<Self> {
        let dropped = || Error::user("table_changed", "the table was dropped as soon as it was loaded");
        let receipt = catalog.receipt(table, load_id).ok_or_else(dropped)?;
        if receipt.digest != digest {
            let rows = receipt.rows;
            let advice = "to add these too, give them another load id. But the same rows look different if they lack a \
                          column that has since been dropped, and those are in already";
            let message = format!(
                "the load id {load_id:?} was used before, for a different load of {rows} rows into {table}, so nothing was loaded; {advice}"
            );
            return Err(Error::user("load_id_reused", message));
        }
        Ok(Self { rows: receipt.rows, snapshot: receipt.version, repeated: true })
    }
}
