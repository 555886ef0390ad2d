//! The way of a load that changes rows by their keys, up to where [`crate::keys`] takes over.

use std::sync::Arc;

use ballpark_catalog::{Change, Definition, NO_TABLE, Provenance, Snapshot, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_node::Cancellation;
use ballpark_replication::ingest::{Identity, Loaded, Turn};

use super::{LoadRequest, Rows};
use crate::Writes;
use crate::access::Writer;
use crate::amend::Terms;
use crate::keys::{Changes, Upsert, load_changes, require_room};

impl Writes {
    /// `table` is what the load goes into, or went into if it is a repeat.
    pub(super) async fn upsert(
        &self,
        request: &LoadRequest,
        upsert: &Upsert,
        (id, table): (String, &Definition),
        rows: Rows<'_>,
        mut turn: Turn<'_>,
        cancellation: &Cancellation,
    ) -> Result<Loaded> {
        let (Rows::Sent(rows), None) = (rows, &request.staging) else {
            return Err(Error::user(
                Code::BadRequest,
                "the order of an upsert's rows counts, so send them to /load, in one part",
            ));
        };
        let writer = request.writer.as_ref().map(|it| Writer::of_load(it, &table.name, upsert.privileges()));
        let authorize = || writer.iter().try_for_each(|it| it.require_rights(&self.catalog.known()));
        let began = self.catalog.known().version;
        authorize()?;
        let changes = Changes::read(self.gather(rows, &mut turn, require_room).await?, table, upsert).await?;
        authorize()?;
        let history = self.catalog.referenced();
        if history.receipt(&table.name, &id).is_some() {
            let loaded = Loaded::earlier(&self.catalog, &table.name, &id, changes.digest)?;
            return self.witness_load(loaded.snapshot).await.map(|()| loaded);
        }
        request.require_same_table(&history, &table.name, &id)?;
        history.require_not_overtaken(&table.name, &id, began)?;
        let present = history.latest().tables.get(&table.name).map(|it| it.id);
        let mut table_id = request.table_id.filter(|&id| id != NO_TABLE).or(present);
        drop(history);
        let provenance =
            Provenance { digest: changes.digest, files: request.files.clone().into_iter().collect() };
        let LoadRequest { new_files_only, files_seen, .. } = *request;
        let load = Identity { id, provenance, new_files_only, files_seen, keys_checked_at: None };
        let altered = || {
            let message = format!("table {} was altered during the load; nothing was loaded", table.name);
            Error::user(Code::TableChanged, message)
        };
        // A feed goes on while columns are added to its table.
        loop {
            let (wanted, alteration) = match request.adds_columns {
                true => self.widening(table, request.writer.as_ref()).await?,
                false => (table.clone(), None),
            };
            let history = self.catalog.referenced();
            let known = history.latest().clone();
            if table_id.is_none() && history.receipt(&table.name, &load.id).is_none() {
                request.require_same_table(&history, &table.name, &load.id)?;
            }
            drop(history);
            // Another load may have made it meanwhile.
            table_id = table_id.or(known.tables.get(&table.name).map(|it| it.id));
            let (before, creation) = match table_id {
                Some(id) => {
                    let present = known.tables.get(&table.name).filter(|it| it.id == id);
                    (present.ok_or_else(altered)?.clone(), Vec::new())
                }
                None => self.new_table(table, request).await?,
            };
            let now = match &alteration {
                Some(it) if it.table != before.definition() => continue,
                Some(it) => known.after(&Change::Alter(it.clone().into())).table(&table.name)?.clone(),
                None => before.clone(),
            };
            if now.definition() != wanted && !now.definition().extends(&wanted) {
                return Err(altered());
            }
            let terms = Terms {
                load: Some(load.clone()),
                forgets_files: upsert.mirrors,
                writer: writer.clone(),
                creation,
                alteration,
                cancellation: cancellation.clone(),
                ..Terms::default()
            };
            let outcome = load_changes(self, &now, &changes.in_columns_of(&now)?, terms).await;
            // It is planned again if the table or its tombstones have been made, dropped or given other columns.
            let shape = |of: &Snapshot| {
                [of.tables.get(&table.name), of.tombstones(&now)]
                    .map(|it| it.map(|it| (it.id, it.schema.clone())))
            };
            match outcome {
                Err(error)
                    if [Code::TableChanged, Code::TableExists].contains(&error.code)
                        && shape(&self.catalog.known()) != shape(&known) =>
                {
                    cancellation.abort_commit()
                }
                outcome => return outcome,
            }
        }
    }

    /// With no rows, and the parts that make it.
    async fn new_table(
        &self,
        table: &Definition,
        request: &LoadRequest,
    ) -> Result<(Arc<Table>, Vec<Change>)> {
        let id = self.reserve_table_id().await?;
        let owner = request.writer.as_ref().and_then(|it| it.as_owner(&table.name, id));
        let creation = [Change::CreateReserved { id, table: table.clone() }].into_iter().chain(owner);
        Ok((Table::new(id, table.clone()).into(), creation.collect()))
    }
}
