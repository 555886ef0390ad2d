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
//! Routing, spooling, building and delivery are in [`ingest`](ballpark_replication::ingest).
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

mod import;
mod private;
mod publish;
mod readers;
mod replace;
mod request;
mod upsert;
mod widen;

use std::sync::Arc;

use arrow::array::RecordBatch;
use ballpark_catalog::{Change, Definition, NO_TABLE, Provenance, Snapshot};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{Findings, Places};
use ballpark_node::Cancellation;
use ballpark_replication::Replication;
use ballpark_replication::ingest::{Delivery, Identity, Loaded, Source, Turn, Turns, within_memory};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::mpsc;

pub use self::import::Import;
pub(crate) use self::import::{Imports, routes as worker_routes};
pub(crate) use self::publish::Replaced;
pub use self::publish::{Publish, Replacing};
pub(crate) use self::replace::replace_table;
pub use self::request::LoadRequest;
use crate::Writes;
use crate::access::{Caller, Writer};
use crate::backup::Backup;
use crate::keys::{FewKeys, KeyCheck};
use crate::transaction::OpenDrafts;

/// Each holds about one block of rows in memory, besides those that are being routed.
const MOST_LOADS_AT_ONCE: usize = 32;

pub enum Rows<'a> {
    Sent(BoxStream<'a, Result<RecordBatch>>),
    Imported(Import),
}

pub struct Loads {
    turns: Turns,
    places: Places,
    pub drafts: OpenDrafts,
}

impl Loads {
    pub fn new(places: Places) -> Self {
        let turns = Turns::new(within_memory(MOST_LOADS_AT_ONCE));
        Self { turns, places, drafts: OpenDrafts::default() }
    }
}

impl Writes {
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
        let mut turn = self.loads.turns.wait(request.user()).await?;

        let snapshot = self.catalog.latest().await?;
        let id = request.load_id.take().unwrap_or_else(|| uuid::Uuid::new_v4().to_string());
        require_load_id(&id)?;
        request.table_id = self.table_loaded(&request.table, &id, request.since).or(request.table_id);
        let (writer, identity) = (request.writer.as_ref(), (id.as_str(), request.id_is_random));
        request.table = self.name_now(&request.table, request.table_id, identity, writer, &snapshot);
        if !id.starts_with(crate::backup::Backup::LOAD_ID) {
            request.require_no_namesake(&snapshot)?;
            request.require_meant_schema(&snapshot)?;
        }
        let quota = request.quota(&snapshot);
        let rows = match (rows, &quota) {
            (Rows::Sent(batches), Some(quota)) => Rows::Sent(quota.limit(batches)),
            (rows, _) => rows,
        };
        let history = self.catalog.referenced();
        let former = history.as_loaded(&request.table, request.part_of.as_ref().unwrap_or(&id));
        if let Some(upsert) = &request.upsert {
            let columns = former
                .as_ref()
                .map(|it| &it.schema)
                .or(snapshot.tables.get(&request.table).map(|it| &it.schema));
            request.schema = upsert.stored_columns(&request.schema, columns)?;
        }
        let mut table = request.definition(&snapshot, former)?;
        // A table that was given its primary key later may have no shard key.
        if id.starts_with(Backup::LOAD_ID)
            && request.shard_key.is_none()
            && !snapshot.tables.contains_key(&request.table)
        {
            table.shard_key = None;
        }
        if request.files.is_empty()
            && request.staging.is_none()
            && !snapshot.tables.contains_key(&request.table)
        {
            request.files.extend(Findings::of_sent(&request.schema));
        }
        if let Some(upsert) = &request.upsert {
            drop(history);
            quota.iter().try_for_each(|quota| quota.require_room(&[], &snapshot))?;
            return self.upsert(&request, upsert, (id, &table), rows, turn, cancellation).await;
        }
        let writer = request.writer.as_ref().map(|it| Writer::of_load(it, &request.table, &[]));
        let commit = self.commit(cancellation).by(writer);
        if let Some(receipt) = history.receipt(&table.name, &id) {
            drop(history);
            let digest = match rows {
                _ if request.digest == Some(receipt.digest) => receipt.digest,
                Rows::Sent(batches) => self.digest(batches, &table, &mut turn).await?,
                Rows::Imported(import) => self.import(&import, &table, None).await?,
            };
            let loaded = Loaded::earlier(&self.catalog, &table.name, &id, digest)?;
            return commit.acknowledge_earlier(loaded.snapshot).await.map(|()| loaded);
        }
        request.require_same_table(&history, &table.name, &id)?;
        drop(history);
        self.require_hosts(&snapshot)?;

        let delivery = self.delivery(table.clone());
        let delivery = if request.writer.is_none() { delivery.even_in_one_zone() } else { delivery };
        let outcome = async {
            let mut few = FewKeys::new(&table)?;
            let digest = match rows {
                Rows::Sent(batches) => {
                    let batches = batches.inspect_ok(|rows| few.note(rows)).boxed();
                    self.build_sent(batches, &table, snapshot.partitions, &delivery, Some(&mut turn)).await?
                }
                Rows::Imported(import) => {
                    few.give_up();
                    self.import(&import, &table, Some(&delivery)).await?
                }
            };
            let digest = request.digest.unwrap_or(digest);
            let provenance = Provenance { digest, files: request.files.into_iter().collect() };
            let LoadRequest { new_files_only, files_seen, .. } = request;
            let identity = Identity { id, provenance, new_files_only, files_seen, keys_checked_at: None };
            let table_id = snapshot.tables.get(&table.name).map(|it| it.id);
            let table_id = table_id.or(request.table_id.filter(|_| request.staging.is_none()));
            let carried = self.refreshes_for(&table, delivery.placed()).await;
            let may_read = || self.require_reader(request.writer.as_ref(), &table.name);
            // The check of keys tells of the table's rows.
            self.require_writer(request.writer.as_ref(), &request.table)?;
            may_read()?;
            let mut keys = KeyCheck::of_delivery(self, &delivery, &identity.id, few).await?;
            quota
                .iter()
                .try_for_each(|quota| quota.require_room(&delivery.placed(), &self.catalog.known()))?;
            let maker = request.writer.as_ref().filter(|_| table_id.is_none_or(|id| id == NO_TABLE));
            let owner =
                maker.filter(|_| request.staging.is_none()).and_then(|it| it.as_owner(&table.name, NO_TABLE));
            // It may have to wait for a long writer of its table, and loads of other tables must not.
            drop(turn);
            let landed = loop {
                let identity = &Identity { keys_checked_at: keys.catch_up().await?, ..identity.clone() };
                let (delivery, refreshes, owner) = (&delivery, &carried.refreshes, &owner);
                let change = |now: Arc<Snapshot>| async move {
                    let load = delivery.confirm_load(&now, table_id, identity, refreshes).await?;
                    Ok(Change::together([load].into_iter().chain(owner.clone()).collect()))
                };
                match commit.offer_until_in(delivery, &identity.id, change, |_| may_read()).await {
                    Err(error) if error.code == Code::KeysUnchecked => {}
                    outcome => break outcome?,
                }
            };
            let loaded = delivery.loaded(&identity, landed.version)?;
            drop((carried, keys));
            landed.acknowledge().await.map(|_| loaded)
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
            return Err(Error::user(Code::TooFewHosts, message));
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
        writer.map_or(Ok(()), |writer| {
            Writer::of_load(writer, table, &[]).require_rights(&self.catalog.known())
        })
    }

    /// The key of a staging table may spell the name of a table that an earlier release let be made, with grants of its own.
    fn require_reader(&self, writer: Option<&Caller>, table: &str) -> Result<()> {
        writer.map_or(Ok(()), |writer| writer.require_read(&self.catalog.known().access, table))
    }

    /// Returns the rows' digest. Rows that are in memory already keep nobody waiting, and need no `turn`.
    pub(crate) async fn build_sent(
        &self,
        batches: BoxStream<'_, Result<RecordBatch>>,
        table: &Definition,
        partitions: u32,
        delivery: &Delivery<'_, Replication>,
        turn: Option<&mut Turn<'_>>,
    ) -> Result<u128> {
        let (full, mut to_build) = mpsc::channel(1);
        let building = async {
            while let Some(spool) = to_build.recv().await {
                let spool = self.spooler.spools.offer(spool, &self.address);
                let order = |(partition, rows)| delivery.order(partition, Source::Spool(rows), &[]);
                delivery.build_all(spool.lent().by_partition().map(order).collect()).await?;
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
        return Err(Error::user(Code::BadRequest, "a load id cannot be empty; give one, or leave it out"));
    }
    Ok(())
}
