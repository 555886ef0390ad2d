//! Taking back what a PostgreSQL client's transaction has added. Others could see it meanwhile, and nothing of theirs may go with it.

use ballpark_catalog::{Change, History, View};
use ballpark_error::{Error, Result};

use crate::Coordinator;

impl Coordinator {
    /// Drops the table with this id, if it has had no load but these.
    pub async fn take_back_table(&self, name: &str, id: u64, loads: &[String]) -> Result<()> {
        if self.catalog.latest().await?.tables.values().all(|table| table.id != id) {
            return Ok(());
        }
        self.drop_if(Change::DropTable { name: name.into() }, |history| history.has_only(name, id, loads))
            .await
    }

    /// It may never have been made.
    pub async fn take_back_view(&self, name: &str, view: &View) -> Result<()> {
        if !self.catalog.latest().await?.views.contains_key(name) {
            return Ok(());
        }
        let is_same = |history: &History| history.latest().views.get(name) == Some(view);
        self.drop_if(Change::DropView { name: name.into() }, is_same).await
    }

    /// The load may never have gone in, and its table may have another name by now.
    pub async fn take_back_rows(&self, table: &str, load_id: &str) -> Result<()> {
        let table = self.name_now(table, None, (load_id, true), &*self.catalog.latest().await?);
        match self.catalog.receipt(&table, load_id) {
            Some(_) => self.undo_load(&table, load_id).await.map(drop),
            None => Ok(()),
        }
    }

    async fn drop_if(&self, change: Change, is_untouched: impl Fn(&History) -> bool) -> Result<()> {
        let touched = || Error::user("table_changed", "somebody else has changed it since");
        let condition = |history: &History| is_untouched(history).then_some(()).ok_or_else(touched);
        self.witness_load(self.catalog.commit_if(change, condition).await?.version).await
    }
}
