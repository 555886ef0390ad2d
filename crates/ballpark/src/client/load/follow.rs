//! Following a Delta table's updates and deletes by the primary key, without loading it again.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringViewArray};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{Depth, Difference, File, Findings, Listing, OPERATION_COLUMN, Survey};
use ballpark_server::Sources;
use ballpark_storage::{find_column, primary_key};
use tokio::task::spawn_blocking;

use super::{Target, recorded_files, with_text_column};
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
    let (loaded, filter) = (recorded_files(&had.provenance), target.reading.filter.as_deref());
    let filter_of = Findings::filters(had.provenance.files.values());
    if loaded.values().any(|it| !Findings::covers(it, filter) || filter_of(it).as_deref() != filter) {
        return cannot("its files were loaded with another --where");
    }
    let earlier = Findings::recorded(had.provenance.files.values(), &table);
    let (source, mut options, schema) = (listing.clone(), target.reading.clone(), table.clone());
    options.earlier = earlier.clone();
    let comparing = spawn_blocking(move || {
        let Survey { reading, findings, .. } =
            ballpark_lake::survey(&source, &source.files, &options, Some(&schema), Depth::Sample)?;
        let old =
            source.files_when(&loaded).filter(|_| reading.schema().fields().len() == schema.fields().len());
        let unknown = || {
            Error::user(
                Code::NotFound,
                "no recent version of a Delta table has the files and columns that were loaded",
            )
        };
        Ok::<_, Error>((Difference::between(&old.ok_or_else(unknown)?, &source.files, &reading)?, findings))
    });
    let (Difference { gone, come }, findings) = match comparing.await.map_err(Error::bug)? {
        // The old files may have been vacuumed.
        Err(error) if !error.is_transient() => return cannot(&error.message),
        difference => difference?,
    };

    // These take the place of the whole record of files, so they must carry all that it had found.
    let mut files = listing.files.clone();
    if let Some(first) = files.first_mut() {
        first.findings = findings.beside(&earlier, true).with_places_in(&table);
    }
    filter.inspect(|filter| Findings::note_filter(files.iter_mut().map(|file| &mut file.findings), filter));
    let mut operation_column = String::from(OPERATION_COLUMN);
    while find_column(&table, &operation_column).is_some() {
        operation_column.push('_');
    }
    let schema = naming_files(&with_text_column(&table, &operation_column), &File::versions(&files));
    let changes = gone.iter().map(|rows| (rows, "delete")).chain(come.iter().map(|rows| (rows, "insert")));
    let changes = changes.map(|(rows, operation)| {
        let operations = StringViewArray::from_iter_values(std::iter::repeat_n(operation, rows.num_rows()));
        RecordBatch::try_new(schema.clone(), [rows.columns(), &[Arc::new(operations)]].concat())
    });
    let changes = changes.collect::<Result<Vec<_>, _>>()?;
    let load = Load {
        table: target.table.clone(),
        table_id: had.table_id,
        files_seen: Some(had.provenance.digest_of_files()),
        upsert: Some(UpsertOptions {
            upsert: true,
            operation_column: Some(operation_column),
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
