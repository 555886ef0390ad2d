//! Remembering the id of a load in parts across its last step.
//!
//! That step takes the staging table away. If the command is interrupted while it waits for the answer, running it again
//! would begin from nothing, under a new id. So the id is first noted in a second, empty staging table, which is dropped
//! once the user has been told the outcome. It has the load's list of files too.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow_schema::SchemaRef;
use ballpark_catalog::{Provenance, staging_name};
use ballpark_cluster::Replacing;
use ballpark_error::Result;
use ballpark_lake::File;
use ballpark_sql::quoted;
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use super::Job;
use crate::client::upload::{Load, Source, naming_files};

/// The id is kept as the version of a file with this name.
const ID: &str = "load id";

impl Job<'_> {
    /// The others can be run again as they are.
    fn needs_note(&self) -> bool {
        self.load_id.is_none() && self.files_seen.is_none() && !matches!(self.replacing, Some(Replacing::All))
    }

    /// A command that replaces other rows can use what this one has staged, but is no repeat of it.
    fn note_key(&self) -> String {
        let command = json!([self.staging_key(), self.replacing]);
        format!("{:012x} end", xxh3_64(command.to_string().as_bytes()) >> 16)
    }

    pub(super) fn note_name(&self) -> String {
        staging_name(&self.target.table, &self.note_key())
    }

    /// With the files of that load.
    pub(super) async fn noted_id(&mut self) -> Result<Option<(String, Arc<Provenance>)>> {
        if !self.needs_note() {
            return Ok(None);
        }
        let mut note = self.client.sources(&self.note_name(), None).await?;
        if note.table_id.is_none() {
            self.has_former_key = true;
            note = self.client.sources(&self.note_name(), None).await?;
            self.has_former_key = note.table_id.is_some();
        }
        self.has_note.store(note.table_id.is_some(), Ordering::Relaxed);
        Ok(note.provenance.files.get(ID).cloned().map(|id| (id, note.provenance)))
    }

    /// Returns whether it made a note.
    pub(super) async fn note_id(&self, load: &Load, schema: &SchemaRef) -> Result<bool> {
        if !self.needs_note() || self.has_note.swap(true, Ordering::Relaxed) {
            return Ok(false);
        }
        let mut files = File::versions(&self.files);
        files.insert(ID.into(), load.load_id.clone().unwrap_or_default());
        let schema = naming_files(schema, &files);
        let note =
            Load { staging: Some(self.note_key()), load_id: None, id_is_random: false, ..load.clone() };
        let no_rows = || Ok(Source { schema: schema.clone(), batches: Box::new(std::iter::empty()) });
        self.client.load(&note, no_rows).await.map(|_| true)
    }

    pub(super) async fn drop_note(&self) -> Result<()> {
        if !self.has_note.swap(false, Ordering::Relaxed) {
            return Ok(());
        }
        self.client.execute(format!("DROP TABLE IF EXISTS {}", quoted(&self.note_name()))).await
    }
}
