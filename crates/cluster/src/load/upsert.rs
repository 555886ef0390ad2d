//! The way of a load that changes rows by their keys, up to where [`crate::keys`] takes over.

use ballpark_catalog::{Definition, NO_TABLE, Provenance};
use ballpark_error::{Code, Error, Result};

use super::{Identity, LoadRequest, Loaded, Rows};
use crate::amend::Terms;
use crate::keys::{Changes, load_changes, table_or_new};
use crate::{Coordinator, Upsert};

impl Coordinator {
    /// `table` is what the load goes into, or went into if it is a repeat.
    pub(super) async fn upsert(
        &self,
        request: &LoadRequest,
        upsert: &Upsert,
        (id, table): (String, &Definition),
        rows: Rows<'_>,
    ) -> Result<Loaded> {
        let (Rows::Sent(rows), None) = (rows, &request.staging) else {
            return Err(Error::user(
                Code::BadRequest,
                "the order of an upsert's rows counts, so send them to /load, in one part",
            ));
        };
        let authorize = || {
            self.require_writer(request.writer.as_ref(), &table.name)?;
            let access = &self.catalog.known().access;
            request
                .writer
                .iter()
                .try_for_each(|it| it.require_privileges(access, &table.name, upsert.privileges()))
        };
        let since = self.catalog.known().version;
        authorize()?;
        let changes = Changes::read(rows, table, upsert).await?;
        authorize()?;
        let history = self.catalog.referenced();
        if history.receipt(&table.name, &id).is_some() {
            let loaded = Loaded::earlier(&self.catalog, &table.name, &id, changes.digest)?;
            return self.witness_load(loaded.snapshot).await.map(|()| loaded);
        }
        request.require_same_table(&history, &id)?;
        history.require_not_overtaken(&table.name, &id, since)?;
        drop(history);
        let provenance =
            Provenance { digest: changes.digest, files: request.files.clone().into_iter().collect() };
        let LoadRequest { new_files_only, files_seen, .. } = *request;
        let load = Identity { id, provenance, new_files_only, files_seen, keys_checked_at: None };
        let mut now = table_or_new(self, table, |now| request.require_same_table(now, &load.id)).await?;
        let table_id = request.table_id.filter(|&id| id != NO_TABLE).unwrap_or(now.id);
        // A feed goes on while columns are added to its table.
        while now.id == table_id && (now.definition() == *table || now.definition().extends(table)) {
            let quota = request.quota(&self.catalog.known());
            let terms =
                Terms { load: Some(load.clone()), quota, forgets_files: upsert.mirrors, ..Terms::default() };
            let outcome = load_changes(self, &now, &changes.in_columns_of(&now)?, terms).await;
            match (outcome, self.catalog.known().tables.get(&table.name)) {
                (Err(error), Some(later))
                    if error.code == Code::TableChanged && later.schema != now.schema =>
                {
                    now = later.clone()
                }
                (outcome, _) => return outcome,
            }
        }
        Err(Error::user(
            Code::TableChanged,
            format!("table {} was altered during the load; nothing was loaded", table.name),
        ))
    }
}
