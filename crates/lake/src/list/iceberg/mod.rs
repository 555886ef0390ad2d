//! Iceberg tables, from their current metadata to the manifests that it names.
//!
//! The current metadata is the file that the user names, the one that the table's version [`hint`] names, or what a [`rest`]
//! catalog returns. It is never inferred from the files in a folder, where a commit that failed looks like one that succeeded.
//!
//! The `iceberg` crate is built on another release of Arrow, and would double the build. So only Avro is left to a library,
//! and whatever is not understood here is refused: files of deletes, default values, and data that is not Parquet.

mod hint;
mod rest;
mod schema;

use std::io::{BufReader, Read};

use apache_avro::types::Value as Avro;
use apache_avro::validator::{RecordFieldNameValidator, set_record_field_name_validator};
use ballpark_error::{Code, Error, Result};
use flate2::read::MultiGzDecoder;
use serde_json::Value;

use self::schema::id_of;
use super::folder::{self, Found};
use super::{File, Listing, STAMP_MARK, parent, require_same_store};
use crate::bad_file;
use crate::object::read_whole;
use crate::odd_keys::is_odd;
use crate::store::canonical;

/// How the name of a metadata file ends. The first two are compressed.
const METADATA: [&str; 3] = [".gz.metadata.json", ".metadata.json.gz", ".metadata.json"];
/// Of one that has been decompressed.
const MOST_METADATA_BYTES: u64 = 256 << 20;
/// Of Iceberg's format. A later one may have ways to delete rows that would be passed over here.
const LATEST_FORMAT: u64 = 3;
/// The status of a manifest's entry for a file that has left the table.
const REMOVED: i64 = 2;

/// Whether this folder is an Iceberg table's.
pub fn is_at(place: &str) -> Result<bool> {
    Ok(in_metadata_folder(place)?.iter().any(|file| metadata_stem(file).is_some()))
}

/// Whether this folder is that of an Iceberg table that has had rows. A manifest is required too, so that plain files
/// still load beside a folder that is merely called `metadata`.
pub fn has_rows_at(place: &str) -> Result<bool> {
    let files = in_metadata_folder(place)?;
    Ok(files.iter().any(|file| metadata_stem(file).is_some())
        && files.iter().any(|file| file.ends_with(".avro")))
}

fn in_metadata_folder(table: &str) -> Result<Vec<String>> {
    let folder = format!("{table}/metadata");
    if !folder::has_files(&folder)? {
        return Ok(Vec::new());
    }
    let (mut files, folders) = folder::children(&folder)?;
    // A writer whose path ended with a slash leaves its files in a folder with no name.
    if folders.iter().any(|name| is_odd(name)) {
        files.extend(folder::all_under(&folder)?.into_iter().filter(|file| is_odd(&file.place)));
    }
    Ok(files.into_iter().map(|file| file.place).collect())
}

/// What comes before the ending, if this is the name of a metadata file.
pub fn metadata_stem(place: &str) -> Option<&str> {
    METADATA.iter().find_map(|ending| place.strip_suffix(ending))
}

fn read_metadata(file: &str) -> Result<Value> {
    match &read(file)?[..] {
        gzip @ [0x1f, 0x8b, ..] => {
            serde_json::from_reader(BufReader::new(MultiGzDecoder::new(gzip).take(MOST_METADATA_BYTES)))
        }
        plain => serde_json::from_slice(plain),
    }
    .map_err(unreadable)
}

pub fn list_by_hint(table: &str, listing: &mut Listing) -> Result<()> {
    let (files, hint) = (in_metadata_folder(table)?, format!("{table}/metadata/version-hint.text"));
    let hint = files.contains(&hint).then(|| read(&hint)).transpose()?;
    list_by_file(
        hint::current_file(&files, hint.as_deref().map(String::from_utf8_lossy).as_deref())?,
        listing,
    )
}

pub fn list_by_file(metadata_file: &str, listing: &mut Listing) -> Result<()> {
    let folder = parent(metadata_file).unwrap_or_default();
    let root = folder.strip_suffix("/metadata");
    listing.notes.push(format!("This is an Iceberg table, as {metadata_file} describes it."));
    list(&read_metadata(metadata_file)?, root.unwrap_or(folder), listing)
}

/// `address` is the catalog's URL, followed by the table's name.
pub fn list_by_catalog(address: &str, listing: &mut Listing) -> Result<()> {
    let (metadata, root) = rest::load_table(address)?;
    listing.notes.push(format!("This is the Iceberg table at {root}, as its catalog describes it."));
    list(&metadata, &root, listing)
}

fn list(metadata: &Value, root: &str, listing: &mut Listing) -> Result<()> {
    let format = &metadata["format-version"];
    if !format.as_u64().is_some_and(|format| (1..=LATEST_FORMAT).contains(&format)) {
        return Err(unsupported(&format!(
            "has the format-version {format}, and only 1 to {LATEST_FORMAT} are known"
        )));
    }
    let records = |location: &str| require_same_store(root, location).and_then(|()| records(location));
    let find = |list: &str, key: &str, current: &str| {
        metadata[list].as_array()?.iter().find(|entry| entry[key] == metadata[current])
    };
    let schema = find("schemas", "schema-id", "current-schema-id").unwrap_or(&metadata["schema"]);
    listing.declared = Some(schema::columns(schema, &metadata["properties"])?);
    listing.fields = schema::names_by_id(schema);
    listing.table_folder =
        Some(canonical(metadata["location"].as_str().map_or(root, plain).trim_end_matches('/')));

    let Some(snapshot) = find("snapshots", "snapshot-id", "current-snapshot-id") else {
        let is_empty = metadata["current-snapshot-id"].as_i64().is_none_or(|id| id == -1);
        return if is_empty { Ok(()) } else { Err(unreadable("its current snapshot is not listed")) };
    };
    let manifests =
        snapshot["manifest-list"].as_str().ok_or_else(|| unreadable("it has no manifest list"))?;
    let mut files = Vec::new();
    for manifest in records(manifests)? {
        let spec = partition_spec(metadata, number(&manifest, "partition_spec_id"))?;
        let path = text(&manifest, "manifest_path")?;
        let entries = records(path)?;
        require_all(path, entries.len(), entries_listed(&manifest))?;
        for entry in entries {
            let file = field(&entry, "data_file").ok_or_else(|| unreadable("an entry names no file"))?;
            if number(&entry, "status") == Some(REMOVED) {
                continue;
            }
            if number(file, "content").is_some_and(|content| content != 0) {
                return Err(unsupported("has files of deletes; compact it first, so that they are applied"));
            }
            if !text(file, "file_format")?.eq_ignore_ascii_case("parquet") {
                return Err(unsupported("has data that is not Parquet"));
            }
            let bytes = number(file, "file_size_in_bytes").ok_or_else(|| unreadable("a file has no size"))?;
            let added_by = number(&entry, "snapshot_id").or_else(|| number(&manifest, "added_snapshot_id"));
            let place = plain(text(file, "file_path")?).into();
            files.push(File {
                place,
                bytes: bytes as u64,
                version: format!("{bytes}{STAMP_MARK}{}", added_by.unwrap_or_default()),
                partitioned_by: partitioned_by(file, spec),
                ..File::default()
            });
        }
    }
    let total = snapshot["summary"]["total-data-files"].as_str().and_then(|total| total.parse().ok());
    require_all(manifests, files.len(), total.unwrap_or(0))?;
    listing.add_of_table(root, files)
}

/// How many entries the manifest list says that a manifest has. Writers name its counts in two ways, and may leave them out.
fn entries_listed(manifest: &Avro) -> i64 {
    let count = |status| {
        ["files", "data_files"].iter().find_map(|files| number(manifest, &format!("{status}_{files}_count")))
    };
    ["added", "existing", "deleted"].into_iter().filter_map(count).fold(0, i64::saturating_add)
}

/// Avro has no mark for its end, so a file that is cut between two blocks looks whole.
fn require_all(location: &str, found: usize, listed: i64) -> Result<()> {
    if (found as i64) < listed {
        return Err(unreadable(format!(
            "{location} leads to {found} of its {listed} files; was it cut short?"
        )));
    }
    Ok(())
}

/// The fields of one of the ways in which the table has been partitioned. The first version of the format may have just one.
fn partition_spec(metadata: &Value, id: Option<i64>) -> Result<&[Value]> {
    let mut specs = metadata["partition-specs"].as_array().into_iter().flatten();
    let fields = specs
        .find(|spec| spec["spec-id"].as_i64() == id)
        .map_or(&metadata["partition-spec"], |it| &it["fields"]);
    Ok(fields.as_array().ok_or_else(|| unreadable("a manifest's partitioning is not listed"))?)
}

/// The ids of the columns for which a file's entry has a value.
fn partitioned_by(file: &Avro, spec: &[Value]) -> Vec<i32> {
    let Some(Avro::Record(values)) = field(file, "partition") else { return Vec::new() };
    let is_null = |value: &Avro| {
        matches!(value, Avro::Null) || matches!(value, Avro::Union(_, it) if **it == Avro::Null)
    };
    let valued =
        spec.iter().zip(values).filter(|(it, (_, value))| it["transform"] == "identity" && !is_null(value));
    valued.filter_map(|(it, _)| id_of(&it["source-id"])).collect()
}

fn plain(location: &str) -> &str {
    location.strip_prefix("file://").or(location.strip_prefix("file:")).unwrap_or(location)
}

fn read(location: &str) -> Result<Vec<u8>> {
    let Found::File(file) = folder::find(plain(location)).map_err(|error| error.during(location))? else {
        return Err(unreadable(format!("{location} is missing")));
    };
    read_whole(&file)
}

/// Avro allows only ASCII in a field's name, but Iceberg's writers keep any letter of a partition column's.
struct AnyFieldName;

impl RecordFieldNameValidator for AnyFieldName {
    fn validate(&self, _: &str) -> apache_avro::AvroResult<()> {
        Ok(())
    }
}

fn records(location: &str) -> Result<Vec<Avro>> {
    // The library keeps the first validator that it is given, and refuses it at every later call.
    _ = set_record_field_name_validator(Box::new(AnyFieldName));
    apache_avro::Reader::new(&read(location)?[..]).and_then(Iterator::collect).map_err(unreadable)
}

fn field<'a>(record: &'a Avro, name: &str) -> Option<&'a Avro> {
    let Avro::Record(fields) = record else { return None };
    match &fields.iter().find(|(known, _)| known == name)?.1 {
        Avro::Union(_, value) => Some(value),
        value => Some(value),
    }
}

fn number(record: &Avro, name: &str) -> Option<i64> {
    match field(record, name)? {
        Avro::Int(number) => Some((*number).into()),
        Avro::Long(number) => Some(*number),
        _ => None,
    }
}

fn text<'a>(record: &'a Avro, name: &str) -> Result<&'a str> {
    match field(record, name) {
        Some(Avro::String(text)) => Ok(text),
        _ => Err(unreadable(format!("a manifest has no {name}"))),
    }
}

fn unreadable(why: impl std::fmt::Display) -> Error {
    bad_file(format!("its Iceberg metadata cannot be read: {why}"))
}

fn unsupported(what: &str) -> Error {
    Error::user(Code::Unsupported, format!("this Iceberg table cannot be loaded, since it {what}"))
}
