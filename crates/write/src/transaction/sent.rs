//! Rows that a client sends as a statement of its transaction, as by `COPY .. FROM STDIN`.

use ballpark_catalog::is_temporary;
use ballpark_error::Result;
use ballpark_node::Cancellation;
use ballpark_replication::ingest::Loaded;

use super::{Draft, Effect};
use crate::Writes;
use crate::access::Caller;
use crate::load::{LoadRequest, Rows};

impl Caller {
    /// Fails unless its transaction lets it add rows to the table. Returns the draft, if they are to wait in that.
    pub fn draft_for_rows(&self, table: &str) -> Result<Option<Draft>> {
        let Some(transaction) = &self.transaction else { return Ok(None) };
        (transaction.permit)(if is_temporary(table) { Effect::Private } else { Effect::NewRows })?;
        let commits_itself = transaction.is_last && transaction.draft.is_empty();
        Ok((!commits_itself).then(|| transaction.draft.clone()))
    }
}

impl Writes {
    /// A load that commits with its writer's transaction, if there is one.
    pub async fn load_for_writer(
        &self,
        request: LoadRequest,
        rows: Rows<'static>,
        cancellation: &Cancellation,
    ) -> Result<Loaded> {
        let draft =
            request.writer.as_ref().map(|writer| writer.draft_for_rows(&request.table)).transpose()?;
        match (draft.flatten(), rows) {
            (Some(draft), Rows::Sent(rows)) => {
                let snapshot = draft.laid_over(&*self.catalog.latest().await?)?;
                let (_, rows) = self.load_into_draft(&draft, request, rows, &snapshot).await?;
                Ok(Loaded::new(rows, snapshot.version))
            }
            (_, rows) => self.load_telling(request, rows, cancellation).await,
        }
    }
}
