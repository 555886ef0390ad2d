//! Taking back what a PostgreSQL client's transaction has added. Others could see it meanwhile, and nothing of theirs may go with it.

use ballpark_catalog::{Change, History, OwnTable, Snapshot};
use ballpark_error::{Error, Result};

use crate::Coordinator;

impl Coordinator {
    /// Drops the table, unless somebody else has changed it.
    pub async fn take_back_table(&self, own: &OwnTable) -> Result<()> {
        if self.catalog.latest().await?.tables.values().all(|table| table.id != own.id()) {
            return Ok(());
        }
        self.drop_if(Change::DropTable { name: own.name().clone() }, |history| history.has_only(own)).await
    }

    /// Of a table that the statement with this id, begun after version `since`, may have made empty.
    pub async fn take_back_empty_table(&self, name: &str, statement_id: &str, since: u64) -> Result<()> {
        self.catalog.settle(statement_id).await?;
        let history = self.catalog.referenced();
        match history.table_made_by(statement_id) {
            Some(id) => self.take_back_table(&OwnTable::new(name, id, None)).await,
            None if history.knows_makers_after(since) || !history.latest().tables.contains_key(name) => {
                Ok(())
            }
            None => Err(Error::user("table_changed", "it cannot be told who made it")),
        }
    }

    /// Unless the statement with this id `has_succeeded`, it may never have made the view.
    pub async fn take_back_view(&self, name: &str, statement_id: &str, has_succeeded: bool) -> Result<()> {
        if !has_succeeded {
            self.catalog.settle(statement_id).await?;
        }
        let is_own = |history: &History| history.is_view_of(name, statement_id);
        if !self.catalog.latest().await?.views.contains_key(name)
            || !has_succeeded && is_own(&self.catalog.referenced()) == Some(false)
        {
            return Ok(());
        }
        self.drop_if(Change::DropView { name: name.into() }, |history| is_own(history) == Some(true)).await
    }

    pub async fn take_back_rows(&self, table: &str, load_id: &str) -> Result<()> {
        let Some((table, _)) = self.withdraw(table, load_id).await? else { return Ok(()) };
        self.undo_load(&table, load_id).await.map(drop)
    }

    /// Of a table that this load was to make.
    pub async fn take_back_table_of(&self, name: &str, load_id: &str) -> Result<()> {
        let Some((_, id)) = self.withdraw(name, load_id).await? else { return Ok(()) };
        self.take_back_table(&OwnTable::new(name, id, Some(load_id))).await
    }

    /// The present name and the id of the table that has had the load. If none has, none will, though its commit was under way.
    async fn withdraw(&self, table: &str, load_id: &str) -> Result<Option<(String, u64)>> {
        let find = |now: &Snapshot| {
            let name = self.name_now(table, None, (load_id, true), None, now);
            self.catalog.receipt(&name, load_id)?;
            now.tables.get(&name).map(|table| (name, table.id))
        };
        if let Some(found) = find(&*self.catalog.latest().await?) {
            return Ok(Some(found));
        }
        self.catalog.settle(load_id).await?;
        Ok(find(&self.catalog.known()))
    }

    async fn drop_if(&self, change: Change, is_untouched: impl Fn(&History) -> bool) -> Result<()> {
        let touched = || Error::user("table_changed", "somebody else has changed it since");
        let condition = |history: &History| is_untouched(history).then_some(()).ok_or_else(touched);
        self.witness_load(self.catalog.commit_if(change, condition).await?.version).await
    }
}
