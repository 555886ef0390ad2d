//! Delta tables. The kernel replays the log, and refuses a table that needs a feature that it lacks.

use std::sync::Arc;

use arrow::datatypes::Field;
use ballpark_error::{Code, Error, Result};
use delta_kernel::engine::arrow_conversion::TryFromKernel;
use delta_kernel::scan::state::ScanFile;
use delta_kernel::table_features::{ColumnMappingMode, TableFeature};
use delta_kernel::{KernelError, Snapshot};
use delta_kernel_default_engine::DefaultEngineBuilder;
use itertools::Itertools;
use object_store::ObjectStore;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use percent_encoding::percent_decode_str;
use url::Url;
use xxhash_rust::xxh3::Xxh3;

use super::{Declared, File, Listing, STAMP_MARK, folder};
use crate::bad_file;
use crate::store::{failure, is_remote, split, store_of, without_secrets};

/// A log has the first until it is shortened, and by then the second.
pub const FIRST_FILES: [&str; 2] = ["00000000000000000000.json", "_last_checkpoint"];
const PHYSICAL_NAME: &str = "delta.columnMapping.physicalName";

pub fn is_at(place: &str) -> Result<bool> {
    folder::has_files(&format!("{place}/_delta_log"))
}

/// With no `version`, the latest.
pub fn list(place: &str, version: Option<u64>, listing: &mut Listing) -> Result<()> {
    let (store, folder) = root_of(place)?;
    // The path of a deletion vector is decoded just once, and may be absolute.
    let plain_engine = DefaultEngineBuilder::new(store.clone()).build();
    let (store, root) = without_escapes(store, &folder)?;
    let engine = DefaultEngineBuilder::new(store).build();
    let builder =
        version.into_iter().fold(Snapshot::builder_for(&root), |builder, at| builder.at_version(at));
    let snapshot = builder.build(&engine).map_err(failed)?;
    // The kernel asks only that the commits have no gap.
    let log = snapshot.log_segment();
    if log.checkpoint_version.is_none()
        && log.listed.ascending_commit_files.first().is_none_or(|it| it.version > 0)
    {
        return Err(unreadable("its first commits are missing, and no checkpoint stands for them"));
    }
    let scan = snapshot.clone().scan_builder().build().map_err(unreadable)?;

    let mut declared = Vec::new();
    let fields: Vec<_> =
        snapshot.schema().fields().map(Field::try_from_kernel).try_collect().map_err(unreadable)?;
    let mode = mapping_mode(&snapshot, &fields)?;
    let is_mapped = mode != ColumnMappingMode::None;
    for field in &fields {
        let physical = field.metadata().get(PHYSICAL_NAME).filter(|_| is_mapped);
        if is_mapped && field.data_type().is_nested() {
            let message =
                format!("column {:?} is nested, which cannot be read with column mapping", field.name());
            return Err(Error::user(Code::Unsupported, message));
        }
        let id = field.metadata().get("delta.columnMapping.id").and_then(|id| id.parse().ok());
        listing.fields.extend(id.filter(|_| is_mapped).map(|id| (id, field.name().clone())));
        declared.push(Declared {
            name: field.name().clone(),
            data_type: field.data_type().clone(),
            name_in_files: physical.unwrap_or(field.name()).clone(),
            // Under mapping by name, any ids in the files are those of whoever wrote them first.
            id: id.filter(|_| mode == ColumnMappingMode::Id),
            inner: None,
            mapping: None,
        });
    }

    // Files that were loaded before mapping was turned on know of no ids, and see only this.
    if is_mapped && has_lost_a_name(&snapshot, &declared) {
        listing.fields.insert(0, String::new());
    }

    let mut found: Vec<ScanFile> = Vec::new();
    for files in scan.scan_metadata(&engine).map_err(failed)? {
        found = files.and_then(|files| files.visit_scan_files(found, Vec::push)).map_err(failed)?;
    }
    let partition_names = snapshot.table_configuration().metadata().partition_columns();
    let is_partition =
        |column: &&Declared| partition_names.iter().any(|it| it.eq_ignore_ascii_case(&column.name));
    let partitioning = declared.iter().filter(is_partition).collect_vec();
    let mut files = Vec::new();
    for ScanFile { path, size, modification_time, dv_info, partition_values, .. } in found {
        let mut deleted =
            dv_info.get_row_indexes(&plain_engine, &folder).map_err(failed)?.unwrap_or_default();
        deleted.sort_unstable();
        let mut marks = Xxh3::new();
        deleted.iter().for_each(|row| marks.update(&row.to_le_bytes()));
        // The log writes a NULL partition as empty, or leaves it out.
        let constants = partitioning.iter().map(|column| {
            let entry =
                partition_values.iter().find(|(name, _)| name.eq_ignore_ascii_case(&column.name_in_files));
            (column.name.clone(), entry.map(|(_, value)| value.clone()).filter(|value| !value.is_empty()))
        });
        files.push(File {
            place: place_of(&folder.join(&path).map_err(unreadable)?)?,
            bytes: size as u64,
            version: format!("{size}-{:x}{STAMP_MARK}{modification_time}", marks.digest()),
            constants: constants.collect(),
            deleted: deleted.into_iter().collect(),
            ..File::default()
        });
    }
    listing.notes.push(format!("{place} is a Delta table, at version {}.", snapshot.version()));
    listing.declared = Some(declared);
    // Like the places of its files, this has no `..` in it.
    listing.table_folder =
        Some(place_of(&folder.join(".").map_err(unreadable)?)?.trim_end_matches('/').into());
    listing.delta = Some((place.into(), snapshot.version()));
    listing.add_of_table(place, files)
}

/// Whether a column has been dropped, or one from before mapping was turned on has been renamed. Later ones are called `col-` in files.
fn has_lost_a_name(snapshot: &Snapshot, columns: &[Declared]) -> bool {
    let settings = snapshot.table_configuration().metadata().configuration();
    let ever_had = settings.get("delta.columnMapping.maxColumnId").and_then(|id| id.parse().ok());
    ever_had > Some(columns.len())
        || columns.iter().any(|it| it.name_in_files != it.name && !it.name_in_files.starts_with("col-"))
}

/// Spark takes the mode in any case of letters, while the kernel takes all but lower case for no mapping.
fn mapping_mode(snapshot: &Snapshot, fields: &[Field]) -> Result<ColumnMappingMode> {
    let table = snapshot.table_configuration();
    let Some(named) = table.metadata().configuration().get("delta.columnMapping.mode") else {
        return Ok(ColumnMappingMode::None);
    };
    let unknown = |_| unreadable(format!("its mode of column mapping, {named:?}, is unknown"));
    let mode = named.to_lowercase().parse().map_err(unknown)?;
    if mode == ColumnMappingMode::None
        || table.protocol().min_reader_version() == 2
        || table.is_feature_supported(&TableFeature::ColumnMapping)
    {
        return Ok(mode);
    }
    // Some writers go by the property and some by the protocol, so the files may have either name of a column.
    if fields.iter().any(|field| field.metadata().get(PHYSICAL_NAME).is_some_and(|it| it != field.name())) {
        return Err(unreadable(
            "it sets delta.columnMapping.mode, which its protocol does not allow; upgrade its protocol, or unset that",
        ));
    }
    Ok(ColumnMappingMode::None)
}

fn root_of(place: &str) -> Result<(Arc<dyn ObjectStore>, Url)> {
    let no_url = |()| bad_file("its path cannot be written as a URL");
    if !is_remote(place) {
        return Ok((Arc::new(LocalFileSystem::new()), Url::from_directory_path(place).map_err(no_url)?));
    }
    let (store, key) = store_of(place)?;
    let mut root = Url::parse(split(place)?.0).map_err(unreadable)?;
    root.path_segments_mut().map_err(no_url)?.extend(key.parts()).push("");
    Ok((store, root))
}

/// The kernel decodes the paths of a log once too often, so it would seek that of `my%20t` in `my t`. Such a folder is
/// shown to it as the root of a store.
fn without_escapes(store: Arc<dyn ObjectStore>, folder: &Url) -> Result<(Arc<dyn ObjectStore>, Url)> {
    let key = Path::from_url_path(folder.path()).map_err(unreadable)?;
    if percent_decode_str(key.as_ref()).eq(key.as_ref().bytes()) {
        return Ok((store, folder.clone()));
    }
    Ok((Arc::new(PrefixStore::new(store, key)), folder.join("/").map_err(unreadable)?))
}

fn place_of(url: &Url) -> Result<String> {
    let path = percent_decode_str(url.path()).decode_utf8().map_err(unreadable)?;
    Ok(if url.scheme() == "file" {
        path.into()
    } else {
        format!("{}://{}{path}", url.scheme(), url.authority())
    })
}

fn failed(error: KernelError) -> Error {
    match error {
        KernelError::Backtraced { source, .. } => failed(*source),
        KernelError::ObjectStore(error) => failure(error).during("its Delta log cannot be read"),
        error => unreadable(error),
    }
}

fn unreadable(error: impl ToString) -> Error {
    bad_file(format!("its Delta log cannot be read: {}", without_secrets(error)))
}
