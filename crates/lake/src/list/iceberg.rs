//! Iceberg tables, from a metadata file to the manifests that it names. A catalog is not consulted.
//!
//! The `iceberg` crate is built on another release of Arrow, and would double the build. So only Avro is left to a library,
//! and whatever is not understood here is refused: files of deletes, default values, and data that is not Parquet.

use std::collections::HashMap;
use std::io::{BufReader, Read};

use apache_avro::types::Value as Avro;
use arrow::datatypes::{DataType, Field, TimeUnit};
use ballpark_error::{Error, Result};
use flate2::read::MultiGzDecoder;
use itertools::Itertools;
use serde_json::Value;
use uuid::fmt::Hyphenated;

use super::folder::{self, Found};
use super::{Declared, File, Listing, STAMP_MARK, parent, require_same_store, without_scheme};
use crate::bad_file;
use crate::object::{Object, READING_BLOCK};
use crate::odd_keys::is_odd;
use crate::store::if_readable;

/// How the name of a metadata file ends. The first two are compressed.
const METADATA: [&str; 3] = [".gz.metadata.json", ".metadata.json.gz", ".metadata.json"];
/// Of one that has been decompressed.
const MOST_METADATA_BYTES: u64 = 256 << 20;
/// A table has few folders of its own.
const MOST_NEIGHBOURS: usize = 16;
/// The status of a manifest's entry for a file that has left the table.
const REMOVED: i64 = 2;

pub fn is_at(place: &str) -> Result<bool> {
    Ok(!metadata_files(place)?.is_empty())
}

/// Stricter than [`is_at`], for a folder that nothing else suggests is a table's: a metadata file and a manifest lie
/// right in its `metadata`.
pub fn has_rows_at(place: &str) -> Result<bool> {
    is_metadata_folder(&format!("{place}/metadata"))
}

/// Whether a table keeps its metadata here, or in a folder of any name right under it, as `write.metadata.path` allows.
pub fn has_metadata_near(place: &str) -> Result<bool> {
    let (_, names) = folder::children(place)?;
    let others = names.iter().filter(|name| *name != "data").take(MOST_NEIGHBOURS);
    for folder in others.map(|name| format!("{place}/{name}")).chain([place.into()]) {
        if if_readable(is_metadata_folder(&folder))? == Some(true) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Iceberg's writers put a UUID in a file's name. So does Spark in a plain one's, which it calls `part-`.
pub fn is_named_as_data(place: &str) -> bool {
    let name = place.rsplit('/').next().unwrap_or_default();
    let is_uuid = |part: &[u8]| uuid::Uuid::try_parse_ascii(part).is_ok();
    name.ends_with(".parquet")
        && !name.starts_with("part-")
        && name.as_bytes().windows(Hyphenated::LENGTH).any(is_uuid)
}

/// Spark's, Flink's, Trino's and PyIceberg's also begin with a number, which few plain files with a UUID do.
pub fn is_surely_named_as_data(place: &str) -> bool {
    let name = place.rsplit('/').next().unwrap_or_default();
    is_named_as_data(place) && name.bytes().take_while(u8::is_ascii_digit).count() >= 5
}

/// A search for the tables that have set where their metadata and their files lie, so that no folder's name tells.
#[derive(Default)]
pub struct Neighbours {
    /// The folders in each that has been listed.
    listed: HashMap<String, Vec<String>>,
    /// Where the tables that were found keep their files, each with the folder of its metadata.
    claims: Vec<(String, String)>,
}

impl Neighbours {
    /// Looks into a folder, and into a few on each of the three levels under it. Those that sound like metadata come first.
    pub fn search(&mut self, folder: &str) -> Result<()> {
        let mut level = vec![folder.to_owned()];
        for depth in 0..=3 {
            let below: Vec<_> =
                level.iter().map(|folder| self.look_into(folder, depth == 0)).flatten_ok().try_collect()?;
            let is_unlikely = |folder: &String| !folder.rsplit('/').take(2).any(|name| name.contains("meta"));
            let below = below.into_iter().filter(|folder| depth < 2 || !is_unlikely(folder));
            level = below.sorted().sorted_by_key(is_unlikely).take(MOST_NEIGHBOURS).collect();
        }
        Ok(())
    }

    /// Where the metadata lies of the table that has this file.
    pub fn owner_of(&self, place: &str) -> Option<&str> {
        let has_it = |folder: &str| {
            without_scheme(place).strip_prefix(folder).is_some_and(|rest| rest.starts_with('/'))
        };
        self.claims
            .iter()
            .find(|(folder, _)| has_it(without_scheme(folder)))
            .map(|(_, metadata)| metadata.as_str())
    }

    fn look_into(&mut self, folder: &str, is_above_a_file: bool) -> Result<Vec<String>> {
        if let Some(known) = self.listed.get(folder) {
            return Ok(known.clone());
        }
        let may_be_a_tables = |place: &str| place.contains(".avro") || place.contains("metadata");
        let listed = if is_above_a_file {
            folder::children(folder)
        } else {
            folder::first_children(folder, may_be_a_tables)
        };
        let (files, names) = if_readable(listed)?.unwrap_or_default();
        let metadata = files.iter().filter(|file| file.bytes > 0 && metadata_stem(&file.place).is_some());
        if let Some(last) = metadata.map(|file| &file.place).max()
            && let Some(metadata) = if_readable(read_metadata(last))?
        {
            self.claims.extend(folders_of(&metadata, folder).map(|it| (it, folder.into())));
        }
        let below = names.iter().filter(|name| !name.contains('=')).map(|name| format!("{folder}/{name}"));
        Ok(self.listed.entry(folder.into()).or_insert(below.collect()).clone())
    }
}

/// Where a table says that it keeps its files. If it has been copied, where its metadata now lies tells where its folder is.
fn folders_of(metadata: &Value, found_in: &str) -> impl Iterator<Item = String> {
    let path = |value: &Value| Some(plain(value.as_str()?).trim_end_matches('/').to_owned());
    let property = |name: &str| path(&metadata["properties"][name]);
    let own = property("write.metadata.path").zip(path(&metadata["location"])).map(|(moved, location)| {
        let inside = moved.strip_prefix(&location).filter(|rest| rest.is_empty() || rest.starts_with('/'));
        inside.and_then(|it| found_in.strip_suffix(it)).map_or(location.clone(), String::from)
    });
    [own, property("write.data.path")].into_iter().flatten().filter(|folder| !folder.is_empty())
}

fn is_metadata_folder(folder: &str) -> Result<bool> {
    let (mut files, folders) = folder::children(folder)?;
    // A path that was given with a slash at its end leaves them in a folder with no name.
    if folders.iter().any(|name| is_odd(name)) {
        files.extend(folder::all_under(folder)?.into_iter().filter(|file| is_odd(&file.place)));
    }
    Ok(files.iter().any(|file| metadata_stem(&file.place).is_some())
        && files.iter().any(|file| file.place.ends_with(".avro")))
}

/// What comes before the ending, if this is the name of a metadata file.
pub fn metadata_stem(place: &str) -> Option<&str> {
    METADATA.iter().find_map(|ending| place.strip_suffix(ending))
}

fn metadata_files(place: &str) -> Result<Vec<String>> {
    let folder = format!("{place}/metadata");
    let files = if folder::has_files(&folder)? { folder::all_under(&folder)? } else { Vec::new() };
    Ok(files.into_iter().map(|file| file.place).filter(|place| metadata_stem(place).is_some()).collect())
}

/// They are named `v3.metadata.json` or `00003-UUID.metadata.json`. One with any other name or folder is a copy, or a commit that never took place,
/// or else has been renamed. So the numbers are believed only if what the files say of each other agrees.
/// A commit that lost a race leaves two of one number, and so does a table that was dropped and made again.
pub fn newest_metadata(place: &str) -> Result<String> {
    let depth = |file: &String| file.matches('/').count();
    let all = metadata_files(place)?;
    let files = all.iter().cloned().min_set_by_key(depth);
    let name_of = |file: &str| {
        let (folder, name) = metadata_stem(file)?.rsplit_once('/')?;
        folder.ends_with("/metadata").then(|| name.to_owned())
    };
    let number = |file: &str| -> Option<u64> {
        let name = name_of(file)?;
        let of_a_catalog = || name.split_once('-').filter(|(_, id)| uuid::Uuid::try_parse(id).is_ok());
        let digits = name.strip_prefix('v').or_else(|| Some(of_a_catalog()?.0))?;
        digits.parse().ok().filter(|_| !digits.starts_with('+'))
    };
    let numbered = files.iter().filter_map(|file| Some((number(file)?, file.clone())));
    let numbered = Vec::from_iter(numbered.into_group_map().into_iter().sorted());
    let unknown =
        || bad_file("only its Iceberg catalog knows which metadata file is current; name that file");
    let Some((last, [newest])) = numbered.last().map(|(last, files)| (last, &files[..])) else {
        return Err(unknown());
    };
    // A name of some other form may be the next commit's all the same.
    let is_next = |file: &String| {
        name_of(file).and_then(|name| name.split_once('-')?.0.parse().ok()) == Some(last.saturating_add(1))
    };
    if files.iter().any(is_next) {
        return Err(unknown());
    }
    // The numbers of a later table either meet those of the first, or lie below them all.
    let telling = numbered.iter().enumerate().filter(|(at, (_, files))| *at == 0 || files.len() > 1);
    let current = read_metadata(newest)?;
    let follows = |other: &Value| {
        let mut earlier = other["metadata-log"].as_array().into_iter().flatten();
        earlier.any(|it| it["timestamp-ms"] == current["last-updated-ms"]) && is_later(other, &current)
    };
    let before_last = numbered.iter().enumerate().nth_back(1);
    for file in telling.chain(before_last).flat_map(|(_, (_, files))| files).unique() {
        let other = read_metadata(file)?;
        if other["table-uuid"] != current["table-uuid"] || follows(&other) {
            return Err(unknown());
        }
    }
    // Hadoop's catalog writes each commit under a random name first, and then notes which version is current.
    let hint = if_readable(read(&format!("{place}/metadata/version-hint.text")))?;
    let hint = hint.and_then(|bytes| String::from_utf8_lossy(&bytes).trim().parse::<u64>().ok());
    let is_abandoned = |name: String| hint == Some(*last) && uuid::Uuid::try_parse(&name).is_ok();
    for file in files.iter().filter(|file| number(file).is_none() && !name_of(file).is_some_and(is_abandoned))
    {
        if parse_metadata(&read(file)?).is_ok_and(|other| is_later(&other, &current)) {
            return Err(unknown());
        }
    }
    if hint > Some(*last) {
        return Err(unknown());
    }
    // The commit that sets `write.metadata.path` is written there already, and leaves no sign here.
    let deeper = all.into_iter().filter(|file| depth(file) > depth(newest));
    let beside = folder::all_beside(place, "metadata")?.into_iter().map(|file| file.place);
    for file in deeper.chain(beside.filter(|file| metadata_stem(file).is_some())) {
        let is_its_later =
            |other: Value| other["table-uuid"] == current["table-uuid"] && is_later(&other, &current);
        if is_odd(&file) || if_readable(read_metadata(&file))?.is_some_and(is_its_later) {
            return Err(unknown());
        }
    }
    Ok(newest.clone())
}

/// By any sign, since clocks may differ, and not every commit has a sequence number.
fn is_later(metadata: &Value, other: &Value) -> bool {
    let signs = |of: &Value| {
        let earlier = of["metadata-log"].as_array().map(|log| log.len() as i64);
        [of["last-updated-ms"].as_i64(), of["last-sequence-number"].as_i64(), earlier]
    };
    signs(metadata).into_iter().zip(signs(other)).any(|(own, its)| own > its)
}

fn read_metadata(file: &str) -> Result<Value> {
    parse_metadata(&read(file)?)
}

fn parse_metadata(bytes: &[u8]) -> Result<Value> {
    match bytes {
        gzip @ [0x1f, 0x8b, ..] => {
            serde_json::from_reader(BufReader::new(MultiGzDecoder::new(gzip).take(MOST_METADATA_BYTES)))
        }
        plain => serde_json::from_slice(plain),
    }
    .map_err(unreadable)
}

pub fn list(metadata_file: &str, listing: &mut Listing) -> Result<()> {
    let metadata = read_metadata(metadata_file)?;
    let folder = parent(metadata_file).unwrap_or_default();
    let root = folder.strip_suffix("/metadata").unwrap_or(folder);
    let records = |location: &str| require_same_store(root, location).and_then(|()| records(location));
    let find = |list: &str, key: &str, current: &str| {
        metadata[list].as_array()?.iter().find(|entry| entry[key] == metadata[current])
    };
    let schema = find("schemas", "schema-id", "current-schema-id").unwrap_or(&metadata["schema"]);
    let columns = schema["fields"].as_array().ok_or_else(|| unreadable("it has no schema"))?;
    listing.declared = Some(columns.iter().map(declared).collect::<Result<_>>()?);
    listing.fields = fields_in(schema).into_iter().map(|(id, name)| (id, name.into())).collect();
    listing.notes.push(format!("This is an Iceberg table, as {metadata_file} describes it."));

    let Some(snapshot) = find("snapshots", "snapshot-id", "current-snapshot-id") else {
        let is_empty = metadata["current-snapshot-id"].as_i64().is_none_or(|id| id == -1);
        return if is_empty { Ok(()) } else { Err(unreadable("its current snapshot is not listed")) };
    };
    let manifests =
        snapshot["manifest-list"].as_str().ok_or_else(|| unreadable("it has no manifest list"))?;
    let mut files = Vec::new();
    for manifest in records(manifests)? {
        let spec = partition_spec(&metadata, number(&manifest, "partition_spec_id"))?;
        for entry in records(text(&manifest, "manifest_path")?)? {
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
    listing.add_of_table(root, files)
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

fn declared(column: &Value) -> Result<Declared> {
    let field = arrow_field(column)?;
    let inner = fields_in(&column["type"]).into_iter().map(|(id, name)| (id, name.into()));
    Ok(Declared {
        name: field.name().clone(),
        name_in_files: field.name().clone(),
        data_type: field.data_type().clone(),
        id: id_of(&column["id"]),
        inner: Some(inner.collect()),
        paths: Some(paths_in(&column["type"], field.name())),
    })
}

/// The path of every field of every struct in a type. Lists and maps add nothing to it.
fn paths_in(of: &Value, outer: &str) -> Vec<String> {
    let mut paths = Vec::new();
    for field in of["fields"].as_array().into_iter().flatten() {
        let path = format!("{outer}.{}", field["name"].as_str().unwrap_or_default());
        paths.extend(paths_in(&field["type"], &path).into_iter().chain([path]));
    }
    let parts = ["element", "key", "value"].map(|part| &of[part]);
    paths.extend(parts.into_iter().filter(|it| it.is_object()).flat_map(|it| paths_in(it, outer)));
    paths
}

/// The id and the name of every field of every struct in a type, however deep.
fn fields_in(of: &Value) -> Vec<(i32, &str)> {
    let fields = of["fields"].as_array().into_iter().flatten();
    let own = fields.clone().filter_map(|field| Some((id_of(&field["id"])?, field["name"].as_str()?)));
    let types = fields.map(|field| &field["type"]).chain(["element", "key", "value"].map(|part| &of[part]));
    own.chain(types.filter(|it| it.is_object()).flat_map(fields_in)).collect()
}

fn id_of(id: &Value) -> Option<i32> {
    id.as_i64()?.try_into().ok()
}

fn arrow_field(column: &Value) -> Result<Field> {
    let name = column["name"].as_str().ok_or_else(|| unreadable("a column has no name"))?;
    if !column["initial-default"].is_null() {
        return Err(unsupported(&format!("gives column {name:?} a default value")));
    }
    let decimal = |text: &str| {
        let (digits, scale) = text.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
        Some(DataType::Decimal128(digits.trim().parse().ok()?, scale.trim().parse().ok()?))
    };
    let data_type = match column["type"].as_str() {
        None => match column["type"]["fields"].as_array() {
            Some(fields) => DataType::Struct(fields.iter().map(arrow_field).collect::<Result<_>>()?),
            // Lists and maps are stored as JSON.
            None => DataType::Utf8,
        },
        Some("boolean") => DataType::Boolean,
        Some("int") => DataType::Int32,
        Some("long") => DataType::Int64,
        Some("float") => DataType::Float32,
        Some("double") => DataType::Float64,
        Some("date") => DataType::Date32,
        Some("string" | "uuid" | "time") => DataType::Utf8,
        Some("fixed[16]") => DataType::FixedSizeBinary(16),
        Some(other) if other.starts_with("timestamp") => {
            DataType::Timestamp(TimeUnit::Microsecond, other.contains("tz").then(|| "UTC".into()))
        }
        Some(other) => decimal(other).unwrap_or(DataType::Binary),
    };
    Ok(Field::new(name, data_type, true))
}

fn plain(location: &str) -> &str {
    location.strip_prefix("file://").or(location.strip_prefix("file:")).unwrap_or(location)
}

fn read(location: &str) -> Result<Vec<u8>> {
    let Found::File(file) = folder::find(plain(location)).map_err(|error| error.during(location))? else {
        return Err(unreadable(format!("{location} is missing")));
    };
    let mut bytes = Vec::new();
    let object = Object::open(&file, READING_BLOCK)?;
    let failed = |error| object.failure.get().cloned().unwrap_or_else(|| unreadable(error));
    object.reader(0).read_to_end(&mut bytes).map_err(failed)?;
    Ok(bytes)
}

fn records(location: &str) -> Result<Vec<Avro>> {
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
    Error::user("unsupported", format!("this Iceberg table cannot be loaded, since it {what}"))
}
