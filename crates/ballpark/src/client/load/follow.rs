//! Following a Delta table's updates and deletes by the primary key, without loading it again.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringViewArray};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{Depth, Difference, File, Listing, OPERATION_COLUMN};
use ballpark_server::Sources;
use ballpark_storage::primary_key;
use tokio::task::spawn_blocking;

use super::{Target, with_text_column};
use crate::client::connection::Client;
use crate::client::digits::thousands;
use crate::client::printable_lines;
use crate::client::upload::{Load, Source, UpsertOptions, naming_files};

/// Brings the table from the files that it has had to those of the listing, in one load. Returns whether that could be done.
/// If not, nothing has changed, and all its rows must be replaced.
pub(super) async fn follow_changes(
    client: &Client,
    target: &Target,
    listing: &Arc<Listing>,
    had: &Sources,
) -> Result<bool> {
    let Some(table) = client.schema(&target.table).await?.filter(|_| listing.is_table()) else {
        return Ok(false);
    };
    let cannot = |why: &str| {
        println!("Its changes cannot be followed row by row: {}.", printable_lines(why));
        Ok(false)
    };
    if primary_key(&table).is_empty() {
        return cannot("that takes a primary key");
    }
    let (source, options, schema) = (listing.clone(), target.reading.clone(), table.clone());
    let loaded = had.provenance.files.clone().into_iter().collect();
    let comparing = spawn_blocking(move || {
        let reading =
            ballpark_lake::survey(&source, &source.files, &options, Some(&schema), Depth::Sample)?.reading;
        let old =
            source.files_when(&loaded).filter(|_| reading.schema().fields().len() == schema.fields().len());
        let unknown = || {
            Error::user(
                Code::NotFound,
                "no recent version of a Delta table has the files and columns that were loaded",
            )
        };
        Difference::between(&old.ok_or_else(unknown)?, &source.files, &reading)
    });
    let Difference { gone, come } = match comparing.await.map_err(Error::bug)? {
        // The old files may have been vacuumed.
        Err(error) if !error.is_transient() => return cannot(&error.message),
        difference => difference?,
    };

    let schema = naming_files(&with_text_column(&table, OPERATION_COLUMN), &File::versions(&listing.files));
    let changes = gone.iter().map(|rows| (rows, "delete")).chain(come.iter().map(|rows| (rows, "insert")));
    let changes = changes.map(|(rows, operation)| {
        let operations = StringViewArray::from_iter_values(std::iter::repeat_n(operation, rows.num_rows()));
        RecordBatch::try_new(schema.clone(), [rows.columns(), &[Arc::new(operations)]].concat())
    });
    let changes = changes.collect::<Result<Vec<_>, _>>()?;
    let operation_column = Some(OPERATION_COLUMN.into());
    let load = Load {
        table: target.table.clone(),
        table_id: had.table_id,
        files_seen: Some(had.provenance.digest_of_files()),
        upsert: Some(UpsertOptions {
            upsert: true,
            operation_column,
            mirrors: true,
            ..UpsertOptions::default()
        }),
        ..Load::default()
    };
    let open =
        || Ok(Source { schema: schema.clone(), batches: Box::new(changes.clone().into_iter().map(Ok)) });
    if let Err(error) = client.load(&load, open).await {
        return if error.code == Code::TooLarge { cannot(&error.message) } else { Err(error) };
    }
    let [gone, come] =
        [gone, come].map(|rows| thousands(rows.iter().map(RecordBatch::num_rows).sum::<usize>()));
    println!("Followed the source's changes: {gone} rows left {}, and {come} entered it.", target.table);
    Ok(true)
}
