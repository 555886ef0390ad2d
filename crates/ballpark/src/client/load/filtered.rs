//! Which files a `load --where` has taken only a part of. `sync` must not count those as had.

use std::sync::Arc;

use ballpark_cluster::Replacing;
use ballpark_error::{Error, Result};
use ballpark_lake::{File, Reading};
use tokio::task::spawn_blocking;

use super::{Job, recorded_files};

impl Job<'_> {
    pub(super) async fn mark_filtered(&self, files: &mut [File], reading: &Arc<Reading>) -> Result<()> {
        // The filter of a sync says what being in step is.
        let Some(filter) = self.target.reading.filter.as_ref().filter(|_| self.files_seen.is_none()) else {
            return Ok(());
        };
        if !matches!(self.replacing, Some(Replacing::Where(_))) {
            files.iter_mut().for_each(|file| file.findings.note_filter(filter));
            return Ok(());
        }
        // A correction of some rows must not put the table out of step for nothing.
        let had = recorded_files(&self.client.sources(&self.target.table, None).await?.provenance);
        for file in files {
            if let Some(then) = had.get(file.name()).filter(|it| self.listing.is_unchanged(&file.version, it))
            {
                file.findings.keep_filter_of(then);
                continue;
            }
            let (reading, read) = (reading.clone(), file.clone());
            if spawn_blocking(move || reading.filters_out_any(read)).await.map_err(Error::bug)?? {
                file.findings.note_filter(filter);
            }
        }
        Ok(())
    }
}
