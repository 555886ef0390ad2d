//! From what a user named to the files that hold its rows.

mod delta;
mod enclosing;
mod folder;
mod iceberg;
mod spark;
mod stream;
mod version;

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use ballpark_error::{Code, Error, Result};
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

use self::folder::Found;
use self::version::STAMP_MARK;
pub(crate) use self::version::VERSION_MARK;
use crate::deleted::DeletedRows;
use crate::name_mapping::MappedField;
use crate::store::{canonical, is_remote, is_same_bucket, without_secrets};
use crate::{Findings, Options, bad_file};

const MOST_RANGES: u64 = 1024;
/// A group of files is described in one request, and a coordinator takes none over 64 MiB.
const ENOUGH_DESCRIPTION_BYTES: usize = 24 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct File {
    /// An absolute path, or a place in an object store.
    pub place: String,
    /// What it is a temporary copy of: standard input, a pipe or a download.
    pub copy_of: Option<String>,
    /// Of each block of such a copy, which never leaves the process that made it.
    #[serde(skip)]
    pub checksums: Arc<[u64]>,
    pub bytes: u64,
    /// Differs whenever its rows may. To compare it with one from another time, use [`Listing::is_unchanged`].
    pub version: String,
    /// If so, `version` is checked as it is read. The files of a Delta or Iceberg table never change.
    pub is_mutable: bool,
    /// Columns that have one value throughout, which its path or its table's log gives.
    pub constants: Vec<(String, Option<String>)>,
    /// The ids of the columns that it must have. Iceberg lets a file lack one that it is partitioned by, and keeps the value elsewhere.
    #[serde(default)]
    pub partitioned_by: Vec<i32>,
    pub deleted: DeletedRows,
    /// Read only the row groups that start within these bytes. Text has one, which starts at 0.
    pub range: Option<Range<u64>>,
    /// Those of its load, if it is the one that they are recorded with.
    #[serde(default)]
    pub findings: Findings,
}

/// A column as a Delta or Iceberg table declares it. Files may lack it, or have it under an older name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Declared {
    pub name: String,
    pub data_type: DataType,
    pub name_in_files: String,
    /// Parquet's field id. It counts for more than the name.
    pub id: Option<i32>,
    /// The name of each field inside it, by id, if the table goes by those.
    pub inner: Option<BTreeMap<i32, String>>,
    /// Its entry in an Iceberg table's name mapping, for files that have no ids.
    #[serde(default)]
    pub mapping: Option<MappedField>,
}

#[derive(Default)]
pub struct Listing {
    pub files: Vec<File>,
    /// What the user should be told.
    pub notes: Vec<String>,
    /// The folder of a Delta or Iceberg table, which its source need not name.
    table_folder: Option<String>,
    pub(crate) declared: Option<Vec<Declared>>,
    /// The place and the version of a Delta table.
    delta: Option<(String, u64)>,
    /// The name of each of a table's fields, by an id that it keeps for life.
    fields: BTreeMap<i32, String>,
    /// The folders that were searched, each with its pattern.
    searched: Vec<(String, Option<String>)>,
    /// The folders under those that were seen to have the log of a table.
    logged: HashSet<String>,
    /// The same for Spark's streaming sink.
    sinks: HashSet<String>,
    /// The files that were named one by one, and may be in a sink.
    named: Vec<String>,
    /// Files without a name, which last for as long as they are open.
    copies: Vec<std::fs::File>,
}

impl File {
    pub fn name(&self) -> &str {
        self.copy_of.as_ref().unwrap_or(&self.place)
    }

    /// By name, as the catalog keeps them.
    pub fn versions(files: &[Self]) -> BTreeMap<String, String> {
        files.iter().map(|file| (file.name().into(), file.findings.after(&file.version))).collect()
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

    /// About how much room it takes in a request.
    fn description_bytes(&self) -> usize {
        const FIXED_BYTES: usize = 200;
        FIXED_BYTES + self.place.len() + self.deleted.packed_bytes()
    }

    /// The files in order, cut wherever a group has come to `enough` bytes, or fills a request.
    pub fn in_groups(files: &[Self], enough: u64) -> Vec<Vec<Self>> {
        let (mut bytes, mut described) = (0u64, 0);
        let fills_group = |file: &Self| {
            bytes = bytes.saturating_add(file.bytes_in_range());
            described += file.description_bytes();
            let is_full = bytes >= enough || described >= ENOUGH_DESCRIPTION_BYTES;
            if is_full {
                (bytes, described) = (0, 0);
            }
            is_full
        };
        files.split_inclusive(fills_group).map(Vec::from).collect()
    }
}

impl Declared {
    /// An Iceberg column's name says nothing of which field of a file is its own, while a Delta column's name in files never changes.
    pub fn goes_only_by_id(&self) -> bool {
        self.inner.is_some()
    }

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
            Code::BadRequest,
            "load a Delta or Iceberg table by itself, with no other files",
        ));
    }
    if options.format.is_none() && !listing.is_table() {
        listing.keep_committed()?;
    }
    // A shell makes a source of each match, and one may be a link to another.
    if sources.len() > 1 {
        listing.files = folder::once_each("", std::mem::take(&mut listing.files), &mut listing.notes);
    }
    if let Some(twice) = listing.files.iter().map(File::name).duplicates().next() {
        listing
            .notes
            .push(format!("{twice} is named more than once, and is loaded as often as it is named."));
    }
    let mut constants = listing.files.iter().flat_map(|file| &file.constants);
    if !listing.is_table()
        && options.nulls.is_empty()
        && let Some((name, _)) = constants.find(|(_, value)| value.as_deref() == Some("NULL"))
    {
        let advice = "--null NULL reads it as a missing value";
        listing
            .notes
            .push(format!("In a column of texts, the folder {name}=NULL gives the text NULL; {advice}."));
    }
    Ok(listing)
}

impl Listing {
    /// Whether it is of a Delta or Iceberg table, which has columns even if it has no files.
    pub fn is_table(&self) -> bool {
        self.declared.is_some()
    }

    /// Takes the files that a table's log names. `root` is the table's folder.
    fn add_of_table(&mut self, root: &str, mut files: Vec<File>) -> Result<()> {
        for file in &mut files {
            require_same_store(root, &file.place)?;
            file.place = canonical(&file.place);
        }
        self.mark_as_the_tables(&mut files);
        let is_inside =
            |place: &str| without_scheme(place).starts_with(&format!("{}/", without_scheme(root)));
        if let Some(file) = files.iter().find(|file| !is_inside(&file.place) || file.place.contains("/../")) {
            self.notes.push(format!("It names files outside its folder, such as {}.", file.place));
        }
        files.sort_by(|a, b| a.place.cmp(&b.place));
        self.files.append(&mut files);
        Ok(())
    }

    fn keep_committed(&mut self) -> Result<()> {
        let partitions =
            self.searched.iter().map(|(folder, _)| folder).filter(|it| name_of(it).contains('='));
        // A log that is still empty is in no list of files.
        let local = self
            .files
            .iter()
            .map(|file| &file.place)
            .filter(|it| !is_remote(it) && spark::may_have_written(it));
        self.sinks
            .extend(spark::sinks_above(partitions.chain(&self.named).chain(local).map(String::as_str))?);
        self.sinks.iter().try_for_each(|sink| spark::keep_committed(sink, &mut self.files, &mut self.notes))
    }

    fn search(&mut self, folder: String, pattern: Option<String>) -> Result<Vec<File>> {
        let files = folder::matching(
            &folder,
            pattern.as_deref(),
            &mut self.notes,
            &mut self.logged,
            &mut self.sinks,
        )?;
        self.searched.push((folder, pattern));
        Ok(files)
    }

    fn add(&mut self, source: &str, options: &Options) -> Result<()> {
        let place = match source.split_once("://") {
            _ if source == "-" => return self.add_copy("standard input", std::io::stdin().lock()),
            Some(("http" | "https", _)) => return self.download(source, options),
            Some(("iceberg+http" | "iceberg+https", _)) => {
                return iceberg::list_by_catalog(&source["iceberg+".len()..], self);
            }
            Some(("file", path)) => absolute(path)?,
            Some(_) if is_remote(source) => canonical(source),
            Some(_) => {
                return Err(bad_file("only s3://, gs://, az://, https:// and iceberg+https:// can be read"));
            }
            None => absolute(source)?,
        };
        let place = place.trim_end_matches('/');
        if iceberg::metadata_stem(place).is_some() && options.format.is_none() {
            return iceberg::list_by_file(place, self);
        }
        let found = match folder::find(place)? {
            // An object may have the name of a folder.
            Found::File(_) if source.ends_with('/') && is_remote(place) && folder::has_files(place)? => {
                Found::Folder
            }
            found => found,
        };
        let mut files = match found {
            Found::Pipe(pipe) => return self.add_copy(source, pipe),
            Found::Folder if options.format.is_none() && delta::is_at(place)? => {
                return delta::list(place, None, self);
            }
            Found::Folder if options.format.is_none() && iceberg::is_at(place)? => {
                return iceberg::list_by_hint(place, self);
            }
            Found::Folder => self.search(place.into(), None)?,
            // As in a shell, it matches only folders.
            Found::Pattern(base, pattern) if source.ends_with('/') => {
                self.search(base, Some(pattern + "/*"))?
            }
            Found::Pattern(base, pattern) => self.search(base, Some(pattern))?,
            Found::File(file) => {
                self.named.extend(spark::may_have_written(place).then(|| place.into()));
                vec![file]
            }
        };
        if options.format.is_none() {
            enclosing::require_no_table(&files, place, &self.logged)?;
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

/// Whoever wrote a table's log must not choose what else is read with the user's rights.
fn require_same_store(table: &str, named: &str) -> Result<()> {
    if !is_remote(table) || is_same_bucket(table, named) {
        return Ok(());
    }
    Err(bad_file(format!("it names {}, which is not in its own bucket", without_secrets(named))))
}

fn without_scheme(place: &str) -> &str {
    place.split_once("://").map_or(place, |(_, rest)| rest)
}

fn name_of(place: &str) -> &str {
    place.rsplit('/').next().unwrap_or_default()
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
    let constant = |(name, value)| -> Result<_> {
        Ok((decoded(name)?, (value != "__HIVE_DEFAULT_PARTITION__").then(|| decoded(value)).transpose()?))
    };
    file.constants = partitions_of(file.name()).map(constant).try_collect()?;
    Ok(())
}

/// The name and the value in each such folder above a file.
pub(crate) fn partitions_of(place: &str) -> impl Iterator<Item = (&str, &str)> {
    let mut folders = Vec::new();
    for folder in parent(place).unwrap_or_default().split('/') {
        match folder {
            "" | "." => {}
            // The file is not under a folder that its path leaves again.
            ".." => _ = folders.pop(),
            _ => folders.push(folder),
        }
    }
    folders.into_iter().filter_map(|it| it.split_once('=')).filter(|(name, _)| !name.is_empty())
}
