//! From what a user named to the files that hold its rows.

mod delta;
mod folder;
mod iceberg;
mod stream;

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::datatypes::{DataType, Field};
use ballpark_error::{Error, Result};
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

use self::folder::Found;
use crate::store::{is_remote, without_secrets};
use crate::{Options, bad_file};

const MOST_RANGES: u64 = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct File {
    /// An absolute path, or a place in an object store.
    pub place: String,
    /// What it is a temporary copy of: standard input, a pipe or a download.
    pub copy_of: Option<String>,
    pub bytes: u64,
    /// Differs whenever its rows may.
    pub version: String,
    /// If so, `version` is checked as it is read. The files of a Delta or Iceberg table never change.
    pub is_mutable: bool,
    /// Columns that have one value throughout, which its path or its table's log gives.
    pub constants: Vec<(String, Option<String>)>,
    /// The indexes of the rows that its table has deleted, ascending.
    pub deleted: Vec<u64>,
    /// Read only the row groups that start within these bytes. Text has one, which starts at 0.
    pub range: Option<Range<u64>>,
}

/// A column as a Delta or Iceberg table declares it. Files may lack it, or have it under an older name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Declared {
    pub name: String,
    pub data_type: DataType,
    pub name_in_files: String,
    /// Parquet's field id. It counts for more than the name.
    pub id: Option<i32>,
    /// Iceberg lets a file lack a column that it is partitioned by, and keeps the value elsewhere.
    pub must_be_in_files: bool,
}

#[derive(Default)]
pub struct Listing {
    pub files: Vec<File>,
    /// What the user should be told.
    pub notes: Vec<String>,
    pub(crate) declared: Option<Vec<Declared>>,
    /// Files without a name, which last for as long as they are open.
    copies: Vec<std::fs::File>,
}

impl File {
    pub fn name(&self) -> &str {
        self.copy_of.as_ref().unwrap_or(&self.place)
    }

    /// By name, as the catalog keeps them.
    pub fn versions(files: &[Self]) -> BTreeMap<String, String> {
        files.iter().map(|file| (file.name().into(), file.version.clone())).collect()
    }

    /// Pieces of about so many bytes that together have its rows, so that several workers can read one large file.
    pub fn in_ranges(&self, bytes: u64) -> impl Iterator<Item = Self> {
        let bytes = bytes.max(self.bytes.div_ceil(MOST_RANGES)).max(1);
        let starts = (0..self.bytes.max(1)).step_by(bytes as usize);
        starts.map(move |start| Self { range: Some(start..start.saturating_add(bytes)), ..self.clone() })
    }

    /// About how much there is to read.
    pub fn bytes_in_range(&self) -> u64 {
        self.range.as_ref().map_or(self.bytes, |range| range.end.min(self.bytes).saturating_sub(range.start))
    }

    /// The files in order, cut wherever a group has come to `enough` bytes.
    pub fn in_groups(files: &[Self], enough: u64) -> Vec<Vec<Self>> {
        let mut bytes = 0u64;
        let fills_group = |file: &Self| {
            bytes = Some(bytes.saturating_add(file.bytes_in_range()))
                .filter(|&bytes| bytes < enough)
                .unwrap_or(0);
            bytes == 0
        };
        files.split_inclusive(fills_group).map(Vec::from).collect()
    }
}

impl Declared {
    pub fn field(&self) -> Field {
        Field::new(&self.name, self.data_type.clone(), true)
    }
}

/// A lone folder or pattern with no files in it is no error here, since it may be watched until it has some.
pub fn list(sources: &[String], options: &Options) -> Result<Listing> {
    let mut listing = Listing::default();
    for source in sources {
        let before = listing.files.len();
        listing.add(source, options).map_err(|error| error.during(without_secrets(source)))?;
        if sources.len() > 1 && listing.files.len() == before {
            return Err(bad_file("it has no files").during(without_secrets(source)));
        }
    }
    if listing.declared.is_some() && sources.len() > 1 {
        return Err(Error::user(
            "bad_request",
            "load a Delta or Iceberg table by itself, with no other files",
        ));
    }
    if let Some(twice) = listing.files.iter().map(File::name).duplicates().next() {
        listing
            .notes
            .push(format!("{twice} is named more than once, and is loaded as often as it is named."));
    }
    Ok(listing)
}

impl Listing {
    /// Whether it is of a Delta or Iceberg table, which has columns even if it has no files.
    pub fn is_table(&self) -> bool {
        self.declared.is_some()
    }

    fn add(&mut self, source: &str, options: &Options) -> Result<()> {
        let place = match source.split_once("://") {
            _ if source == "-" => return self.add_copy("standard input", std::io::stdin().lock()),
            Some(("http" | "https", _)) => return self.download(source, options),
            Some(("file", path)) => absolute(path)?,
            Some(_) if is_remote(source) => source.into(),
            Some(_) => return Err(bad_file("only s3://, gs://, az:// and https:// can be read")),
            None => absolute(source)?,
        };
        let place = place.trim_end_matches('/');
        if place.ends_with(iceberg::METADATA) && options.format.is_none() {
            return iceberg::list(place, self);
        }
        let mut files = match folder::find(place)? {
            Found::Pipe(pipe) => return self.add_copy(source, pipe),
            Found::Folder if options.format.is_none() && delta::is_at(place)? => {
                return delta::list(place, self);
            }
            Found::Folder if options.format.is_none() && iceberg::is_at(place)? => {
                return iceberg::list(&iceberg::newest_metadata(place)?, self);
            }
            Found::Folder => folder::matching(place, None, &mut self.notes)?,
            Found::Pattern(base, pattern) => folder::matching(&base, Some(&pattern), &mut self.notes)?,
            Found::File(file) => vec![file],
        };
        if options.format.is_none() {
            refuse_parts_of_tables(&files)?;
        }
        if !options.ignore_folders {
            files.iter_mut().try_for_each(name_constants)?;
        }
        self.files.append(&mut files);
        Ok(())
    }
}

fn absolute(path: &str) -> Result<String> {
    let path = std::path::absolute(path).map_err(bad_file)?.into_os_string();
    path.into_string().map_err(|_| bad_file("its path is not UTF-8; rename it"))
}

/// A table's folder also holds the files that it has replaced, and rows that it has deleted. Only its log can tell.
fn refuse_parts_of_tables(files: &[File]) -> Result<()> {
    let is_partition = |folder: &str| folder.rsplit('/').next().is_some_and(|name| name.contains('='));
    let roots = files.iter().filter_map(|file| {
        let mut folders = std::iter::successors(parent(&file.place), |folder| parent(folder));
        folders.find(|folder| !is_partition(folder))
    });
    for root in roots.unique() {
        let iceberg_root = root.strip_suffix("/data").map(|table| (table, iceberg::is_at(table)));
        let (kind, table) = match iceberg_root {
            // Whoever may read a file may not be allowed to list its neighbours.
            _ if delta::is_at(root).unwrap_or(false) => ("a Delta", root),
            Some((table, Ok(true))) => ("an Iceberg", table),
            _ if folder::has_files(&format!("{root}/.hoodie")).unwrap_or(false) => ("a Hudi", root),
            _ => continue,
        };
        return Err(bad_file(format!(
            "these are files of {kind} table, and may hold rows that it has deleted; load {table} by itself \
             (Delta and Iceberg), or give --format parquet to take the files as they are"
        )));
    }
    Ok(())
}

fn parent(place: &str) -> Option<&str> {
    place.rsplit_once('/').map(|(folder, _)| folder).filter(|folder| !folder.ends_with(":/"))
}

/// Hive's convention: a folder named `year=2026` gives every row under it a column.
fn name_constants(file: &mut File) -> Result<()> {
    let decoded = |text| {
        let decoded = percent_decode_str(text).decode_utf8().map(String::from);
        decoded.map_err(|_| bad_file(format!("the folder {text} is not named in UTF-8; rename it")))
    };
    let mut constants = Vec::new();
    for (name, value) in
        parent(file.name()).unwrap_or_default().split('/').filter_map(|it| it.split_once('='))
    {
        let is_null = ["__HIVE_DEFAULT_PARTITION__", "NULL"].contains(&value);
        if !name.is_empty() {
            constants.push((decoded(name)?, (!is_null).then(|| decoded(value)).transpose()?));
        }
    }
    file.constants = constants;
    Ok(())
}
