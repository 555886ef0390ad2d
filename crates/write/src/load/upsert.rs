//! The way of a load that changes rows by their keys, up to where [`crate::keys`] takes over.

use std::sync::Arc;

use ballpark_catalog::{Change, Definition, NO_TABLE, Provenance};
use ballpark_error::{Code, Error, Result};
use ballpark_node::Cancellation;
use ballpark_replication::ingest::{Identity, Loaded, Turn};

use super::{LoadRequest, Rows};
use crate::Writes;
use crate::access::Writer;
use crate::amend::Terms;
use crate::keys::{Changes, Upsert, load_changes, require_room, table_or_new};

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
        let is_new = !history.latest().tables.contains_key(&table.name);
        drop(history);
        let provenance =
            Provenance { digest: changes.digest, files: request.files.clone().into_iter().collect() };
        let LoadRequest { new_files_only, files_seen, .. } = *request;
        let load = Identity { id, provenance, new_files_only, files_seen, keys_checked_at: None };
        if is_new {
            cancellation.begin_commit()?;
        }
        let owner = request.writer.as_ref().and_then(|it| it.as_owner(&table.name, NO_TABLE));
        let is_its_own = |now: &_| request.require_same_table(now, &table.name, &load.id);
        let first_id = table_or_new(self, table, owner, is_its_own).await?.id;
        let table_id = request.table_id.filter(|&id| id != NO_TABLE).unwrap_or(first_id);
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
            let known = self.catalog.known();
            let before = known.tables.get(&table.name).filter(|it| it.id == table_id).ok_or_else(altered)?;
            let now = match &alteration {
                Some(it) if it.table != before.definition() => continue,
                Some(it) => known.after(&Change::Alter(it.clone().into())).table(&table.name)?.clone(),
                None => Arc::clone(before),
            };
            if now.definition() != wanted && !now.definition().extends(&wanted) {
                return Err(altered());
            }
            let terms = Terms {
                load: Some(load.clone()),
                forgets_files: upsert.mirrors,
                writer: writer.clone(),
                alteration,
                cancellation: cancellation.clone(),
                ..Terms::default()
            };
            let outcome = load_changes(self, &now, &changes.in_columns_of(&now)?, terms).await;
            match (outcome, self.catalog.known().tables.get(&table.name)) {
                (Err(error), Some(later))
                    if error.code == Code::TableChanged && later.schema != before.schema => {}
                (outcome, _) => return outcome,
            }
        }
    }
}
