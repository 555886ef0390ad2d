//! Which files a `--where` has taken only a part of. `sync` must not count those as had.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use ballpark_cluster::Replacing;
use ballpark_error::{Error, Result};
use ballpark_lake::{Depth, File, Findings, Listing, Reading, survey};
use itertools::Itertools;
use tokio::task::spawn_blocking;

use super::{Job, Target, recorded_files};
use crate::client::connection::Client;

impl Job<'_> {
    pub(super) async fn mark_filtered(&self, files: &mut [File], reading: &Arc<Reading>) -> Result<()> {
        let Some(filter) = &self.target.reading.filter else { return Ok(()) };
        if !matches!(self.replacing, Some(Replacing::Where(_))) {
            Findings::note_filter(files.iter_mut().map(|file| &mut file.findings), filter);
            return Ok(());
        }
        // A correction of some rows must not put the table out of step for nothing.
        let had = recorded_files(&self.client.sources(&self.target.table, None).await?.provenance);
        let mut partly_taken = Vec::new();
        for file in files {
            if let Some(then) = had.get(file.name()).filter(|it| self.listing.is_unchanged(&file.version, it))
            {
                file.findings.keep_filter_of(then);
                continue;
            }
            let (reading, read) = (reading.clone(), file.clone());
            if spawn_blocking(move || reading.filters_out_any(read)).await.map_err(Error::bug)?? {
                partly_taken.push(&mut file.findings);
            }
        }
        Findings::note_filter(partly_taken, filter);
        Ok(())
    }
}

/// The recorded files, with their versions, that have been read again and lack no row that this command wants.
#[derive(Default)]
pub(super) struct Rechecked(HashSet<(String, String)>);

impl Rechecked {
    /// A file of which an earlier filter has left out a row that the target's would take. All that are `loaded` must be unchanged.
    pub async fn find_incomplete(
        &mut self,
        client: &Client,
        target: &Target,
        listing: &Arc<Listing>,
        loaded: &BTreeMap<String, String>,
    ) -> Result<Option<String>> {
        let (wanted, filter_of) = (target.reading.filter.as_deref(), Findings::filters(loaded.values()));
        let entry = |file: &File| Some((file.name().to_string(), loaded.get(file.name())?.clone()));
        let in_doubt = listing.files.iter().filter_map(|file| {
            let (_, then) =
                entry(file).filter(|it| !Findings::covers(&it.1, wanted) && !self.0.contains(it))?;
            Some((filter_of(&then), file.clone()))
        });
        for (earlier, files) in in_doubt.into_group_map() {
            let Some(earlier) = earlier else { return Ok(Some(files[0].name().into())) };
            let mut options = target.reading.clone();
            options.filter = Some(format!("({}\n) AND ({earlier}\n) IS NOT TRUE", wanted.unwrap_or("TRUE")));
            // The table may have gained columns since.
            options.merge_schema = true;
            let entries = files.iter().filter_map(entry).collect_vec();
            // The flags may name columns that only the new files have.
            let new = listing.files.iter().filter(|it| !loaded.contains_key(it.name()));
            let surveyed = files.iter().chain(new).cloned().collect_vec();
            let (table, listing) = (client.schema(&target.table).await?, listing.clone());
            let find = move |depth| -> Result<_> {
                let reading = survey(&listing, &surveyed, &options, table.as_ref(), depth)?.reading;
                for file in &files {
                    if reading.takes_any(file.clone())? {
                        return Ok(Some(file.name().to_string()));
                    }
                }
                Ok(None)
            };
            let found = spawn_blocking(move || find(Depth::Sample).or_else(|_| find(Depth::Whole)));
            let doing = format!(
                "looking for rows that --where {earlier:?} left out (instead, run `ballpark load --replace`)"
            );
            if let Some(name) = found.await.map_err(Error::bug)?.map_err(|error| error.during(doing))? {
                return Ok(Some(name));
            }
            self.0.extend(entries);
        }
        Ok(None)
    }
}
