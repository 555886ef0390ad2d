//! What a user may say about how files are to be read.

use std::collections::BTreeSet;

use arrow::datatypes::{DataType, TimeUnit};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::LogicalType;
use clap::{Arg, Args, Command, FromArgMatches};
use serde::{Deserialize, Serialize};

use crate::reading::find;
use crate::{Findings, SOURCE_PREFIX};

use crate::read::nested::{UUID, logical_type};

/// Stands for JSON among the types that a user names. It is stored as text, but a string keeps its quotes.
const JSON: DataType = DataType::LargeUtf8;
/// Stands for TIME there, as [`UUID`] does for its namesake.
const TIME: DataType = DataType::Time64(TimeUnit::Nanosecond);
/// What `--type` gives for TIMESTAMPTZ. No other name has this unit.
const INSTANT: DataType = DataType::Timestamp(TimeUnit::Nanosecond, None);

/// The name of a file's column, and how much of that is the name of its outermost field.
pub(crate) type FileColumn<'a> = (&'a String, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Format {
    Parquet,
    Csv,
    Json,
    Debezium,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Reading the files")]
pub struct Options {
    /// Load only these columns
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    pub columns: Vec<String>,
    /// Leave these columns out
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    pub skip: Vec<String>,
    /// Give a column another name. --type and --where then use the new one
    #[arg(long, value_name = "OLD=NEW", value_delimiter = ',', value_parser = pair)]
    pub rename: Vec<(String, String)>,
    /// Read a column as this SQL type, or as JSON to keep a struct whole. May be repeated
    #[arg(long = "type", value_name = "COLUMN=TYPE", value_parser = typed)]
    pub types: Vec<(String, DataType)>,
    /// Load only the rows for which this SQL condition holds
    #[arg(long = "where", value_name = "CONDITION")]
    pub filter: Option<String>,
    /// Text that means NULL in every column of CSV and JSON. May be repeated
    /// [default: NA, N/A, NULL, \N, None and the like, but only among numbers and dates]
    #[arg(long = "null", value_name = "TEXT", allow_hyphen_values = true)]
    pub nulls: Vec<String>,
    /// Add the columns that the table lacks, and leave NULL those that a file lacks
    #[arg(long)]
    pub merge_schema: bool,
    /// Of an Excel workbook that has several, the sheet to load
    #[arg(long, value_name = "NAME")]
    #[serde(default)]
    pub sheet: Option<String>,
    /// Whether a number in merged cells of a sheet belongs to each of them, or counts once [default: refuse the file]
    #[arg(long)]
    #[serde(default)]
    pub merged_numbers: Option<MergedNumbers>,
    /// Make no columns of folders named like year=2026
    #[arg(long)]
    pub ignore_folders: bool,
    /// [default: what each file looks like]
    #[arg(long)]
    pub format: Option<Format>,
    /// Whether the first line of CSV names the columns [default: yes, unless it looks like data]
    #[arg(long, value_name = "yes|no", value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
    pub header: Option<bool>,
    /// What separates the fields of CSV [default: the comma, tab, semicolon or bar that the first line uses most]
    #[arg(long, value_name = "CHARACTER", value_parser = one_byte)]
    pub delimiter: Option<u8>,
    /// Take a quote in CSV for a character like any other
    #[arg(long)]
    pub no_quotes: bool,
    #[command(flatten)]
    #[serde(default)]
    pub text: TextOptions,
    /// A field of the `source` of Debezium's records that is to be a column. Only a client reads those records.
    #[arg(skip)]
    #[serde(skip)]
    pub source_field: Option<String>,
    /// The table's primary key, which such a record may change.
    #[arg(skip)]
    #[serde(skip)]
    pub primary_key: Vec<String>,
    /// Whether the rows take the place of those that have their keys.
    #[arg(skip)]
    #[serde(skip)]
    pub upserts: bool,
    /// The column that says which rows are deletions, if the files are a feed of changes.
    #[arg(skip)]
    #[serde(skip)]
    pub operation_column: Option<String>,
    /// The column by which such a feed's changes are ordered.
    #[arg(skip)]
    #[serde(skip)]
    pub version_column: Option<String>,
    /// Whether the user vouches that Debezium's deletions have no placeholders.
    #[arg(skip)]
    #[serde(skip)]
    pub whole_deletions: bool,
    /// Whether a coordinator reads the file for a user, so that it must be small once unpacked.
    #[arg(skip)]
    #[serde(skip)]
    pub is_upload: bool,
    /// A name in a flag, and a column that it does not mean though it [`covers`] that.
    #[arg(skip)]
    #[serde(default)]
    pub(crate) spared: Vec<(String, String)>,
    /// Refuse a file that looks like another format, as `read_parquet` does in a query
    #[arg(long, hide = true)]
    #[serde(skip)]
    pub only_format: Option<Format>,
    /// What the table's earlier loads found. Only the survey needs it.
    #[arg(skip)]
    #[serde(skip)]
    pub earlier: Findings,
    /// The names of those loads' files, if their rows are to stay.
    #[arg(skip)]
    #[serde(skip)]
    pub earlier_files: std::sync::Arc<[String]>,
}

/// What settles a CSV or JSON file that could be read in more than one way.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[group(skip)]
pub struct TextOptions {
    /// How dates such as 03/04/2026 are written [default: the only way that fits the files]
    #[arg(long)]
    pub dates: Option<DateStyle>,
    /// The decimal separator of numbers such as 1,200 [default: the only one that fits the files]
    #[arg(long)]
    pub decimal: Option<DecimalMark>,
    /// Whether 12% is the fraction 0.12 or the number 12
    #[arg(long)]
    pub percent: Option<Percent>,
    /// Leave out so many lines at the start of CSV [default: those that are clearly a title or comments]
    #[arg(long, value_name = "LINES")]
    pub skip_lines: Option<u16>,
    /// Leave out so many rows under the header of CSV, such as a row of units
    #[arg(long, value_name = "ROWS")]
    pub skip_after_header: Option<u8>,
    /// Leave out so many rows at the end of CSV, not counting empty ones
    #[arg(long, value_name = "ROWS")]
    pub skip_footer: Option<u8>,
    /// Leave out the lines of CSV that start with this character
    #[arg(long, value_name = "CHARACTER", value_parser = one_byte)]
    pub comment: Option<u8>,
    /// What to do with rows of CSV that look like totals [default: refuse the file]
    #[arg(long)]
    pub totals: Option<Treatment>,
    /// What to do with rows of CSV that have only delimiters [default: skip them along with a title or totals, and otherwise refuse the file]
    #[arg(long)]
    pub empty_rows: Option<Treatment>,
    /// Whether texts lose the spaces around them [default: only if a space follows every delimiter]
    #[arg(long, value_name = "yes|no", value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
    pub trim_spaces: Option<bool>,
    /// Whether a backslash escapes a quote in a quoted field of CSV [default: only if the first rows need that]
    #[arg(long, value_name = "yes|no", value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
    pub backslash_escapes: Option<bool>,
    /// The encoding of CSV and JSON, such as windows-1252 or shift_jis [default: UTF-8]
    #[arg(long, value_name = "NAME", value_parser = encoding)]
    pub encoding: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, clap::ValueEnum)]
pub enum DateStyle {
    Dmy,
    Mdy,
    Ymd,
    Serial,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, clap::ValueEnum)]
pub enum DecimalMark {
    Point,
    Comma,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Percent {
    Fraction,
    Number,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Treatment {
    Skip,
    Keep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum MergedNumbers {
    Repeat,
    Once,
}

impl Options {
    /// Of a file that a coordinator reads for a user. It takes the flags that settle a doubt about the file, each as its name and its value.
    pub fn of_upload(flags: &[(String, String)]) -> Result<Self> {
        const BESIDES_TEXT: [&str; 8] =
            ["sheet", "merged-numbers", "type", "null", "skip", "header", "delimiter", "no-quotes"];
        let blank = || Command::new("upload").no_binary_name(true).disable_help_flag(true);
        let of_text = TextOptions::augment_args(blank());
        let taken = Vec::from_iter(of_text.get_arguments().filter_map(Arg::get_long).chain(BESIDES_TEXT));
        let refuse = |message: &str| Error::user(Code::BadRequest, message);
        let mut words = Vec::new();
        for (name, value) in flags {
            let name = name.replace('_', "-");
            if !taken.contains(&&*name) {
                return Err(refuse(&format!("an upload takes no --{name}; use `ballpark load`")));
            }
            words.push(if name == "no-quotes" && value.is_empty() {
                format!("--{name}")
            } else {
                format!("--{name}={value}")
            });
        }
        let parsed = Self::augment_args(blank()).try_get_matches_from(words);
        let options = parsed.and_then(|it| Self::from_arg_matches(&it)).map_err(|error| {
            let text = error.to_string();
            refuse(text.split("\n\n").next().unwrap_or_default().trim_start_matches("error: ").trim_end())
        })?;
        Ok(Self { is_upload: true, ..options })
    }

    /// What to do about a column of the table that the source lacks.
    pub(crate) fn advice_on_a_missing_column(&self) -> &'static str {
        match self.upserts {
            true => {
                "an upsert replaces whole rows, and with --merge-schema would erase their values there; to change \
                     only some columns, load a table of its own and use UPDATE .. FROM or MERGE"
            }
            false => "give --merge-schema to leave it NULL",
        }
    }

    /// With JSON as VARCHAR. A long load is known by this, so that one which an earlier release began is not loaded twice.
    pub fn in_stored_types(&self) -> serde_json::Value {
        let mut stored = self.clone();
        stored.types.iter_mut().filter(|it| it.1 == JSON).for_each(|it| it.1 = DataType::Utf8View);
        let mut stored = serde_json::json!(stored);
        if let Some(fields) = stored.as_object_mut().filter(|_| self.text == TextOptions::default()) {
            fields.shift_remove("text");
        }
        if let Some(fields) = stored.as_object_mut() {
            fields.retain(|name, value| !(value.is_null() && ["sheet", "merged_numbers"].contains(&&**name)));
        }
        stored
    }

    /// Each item has the columns of one file.
    pub(crate) fn spare_namesakes<'a>(&mut self, files: impl Iterator<Item = Vec<FileColumn<'a>>>) {
        let spared = BTreeSet::from_iter(files.flat_map(|columns| self.namesakes(&columns)));
        self.spared = spared.into_iter().collect();
    }

    /// For a file that may not have been looked at.
    pub(crate) fn require_spared(&self, columns: &[FileColumn]) -> Result<()> {
        let Some((named, column)) = self.namesakes(columns).into_iter().find(|it| !self.spared.contains(it))
        else {
            return Ok(());
        };
        let advice = "load such files apart from the others";
        Err(Error::user(
            Code::UnforeseenValue,
            format!("it has a column {column:?}, which {named:?} does not mean; {advice}"),
        ))
    }

    /// A name that is exactly that of a file's column means no other column of that file: `ID` does not mean `id`. And
    /// `price` means `price.1` only if that is a field of a struct.
    fn namesakes(&self, columns: &[FileColumn]) -> Vec<(String, String)> {
        let renamed = self.rename.iter().map(|(old, _)| old);
        let mut namesakes = Vec::new();
        for named in
            self.columns.iter().chain(&self.skip).chain(renamed).chain(self.types.iter().map(|it| &it.0))
        {
            let meant = find(columns.iter().map(|(name, _)| *name), named).map(|at| columns[at].0);
            let others = columns.iter().filter(|(name, outermost)| {
                covers(named, name) && (named.len() < *outermost || meant.is_some_and(|meant| meant != *name))
            });
            namesakes.extend(others.map(|(other, _)| (named.clone(), other.to_string())));
        }
        namesakes
    }

    pub(crate) fn means(&self, named: &str, column: &str) -> bool {
        covers(named, column) && !self.spared.iter().any(|(flag, spared)| flag == named && spared == column)
    }

    pub(crate) fn renamed(&self, name: &str) -> String {
        let renamed = self.rename.iter().find(|(old, _)| self.means(old, name));
        renamed.map_or(name.into(), |(old, new)| format!("{new}{}", &name[old.len()..]))
    }

    pub(crate) fn before_renaming<'a>(&'a self, name: &'a str) -> &'a str {
        self.rename.iter().find(|(_, new)| new.eq_ignore_ascii_case(name)).map_or(name, |(old, _)| old)
    }

    /// `--columns` need not name those that say what a change is, and how new.
    pub(crate) fn with_columns_of_changes(&self) -> Self {
        let mut options = self.clone();
        if !self.columns.is_empty() {
            options
                .columns
                .extend(self.operation_column.iter().map(|name| self.before_renaming(name).into()));
            options.columns.extend(self.source_field.iter().map(|name| format!("{SOURCE_PREFIX}{name}")));
        }
        options
    }

    /// What a column of the files is called from here on, or `None` if it need not be read.
    pub(crate) fn target(&self, name: &str) -> Option<String> {
        Some(self.renamed(name)).filter(|target| self.keeps(name) || self.filters_on(target))
    }

    /// Whether a column of the files goes into the table.
    pub(crate) fn keeps(&self, name: &str) -> bool {
        let among = |names: &[String]| names.iter().any(|named| self.means(named, name));
        (self.columns.is_empty() || among(&self.columns)) && !among(&self.skip)
    }

    /// It may say yes to a word that is no column there. That column is then read for nothing.
    fn filters_on(&self, target: &str) -> bool {
        let Some(filter) = self.filter.as_deref().map(str::to_lowercase) else { return false };
        let is_word = |letter: char| letter.is_alphanumeric() || letter == '_';
        filter.match_indices(&target.to_lowercase()).any(|(at, name)| {
            !filter[..at].ends_with(is_word) && !filter[at + name.len()..].starts_with(is_word)
        })
    }

    pub fn type_of(&self, target: &str) -> Option<&DataType> {
        self.named_type(target).map(|named| match named {
            _ if [JSON, TIME, UUID].contains(named) => &DataType::Utf8View,
            _ if *named == INSTANT => &DataType::Timestamp(TimeUnit::Microsecond, None),
            _ => named,
        })
    }

    pub(crate) fn logical_type_of(&self, target: &str) -> Option<LogicalType> {
        self.named_type(target).and_then(|named| match named {
            _ if *named == JSON => Some(LogicalType::Json),
            _ if *named == INSTANT => Some(LogicalType::Instant),
            _ => logical_type(named),
        })
    }

    pub(crate) fn is_named_json(&self, target: &str) -> bool {
        self.named_type(target) == Some(&JSON)
    }

    fn named_type(&self, target: &str) -> Option<&DataType> {
        self.types
            .iter()
            .rfind(|(name, _)| name.len() == target.len() && self.means(name, target))
            .map(|(_, named)| named)
    }
}

/// Whether `named` is this column, or a struct that it is a field of.
pub(crate) fn covers(named: &str, column: &str) -> bool {
    column.split_at_checked(named.len()).is_some_and(|(start, rest)| {
        start.eq_ignore_ascii_case(named) && (rest.is_empty() || rest.starts_with('.'))
    })
}

/// Whether a column is named as a field of this struct would be.
pub(crate) fn is_inside(outer: &str, column: &str) -> bool {
    column.len() > outer.len() && covers(outer, column)
}

fn pair(text: &str) -> Result<(String, String)> {
    let parts = text.rsplit_once('=').filter(|(name, value)| !name.is_empty() && !value.is_empty());
    let (name, value) =
        parts.ok_or_else(|| Error::user(Code::BadRequest, "it needs an = between two names"))?;
    Ok((name.into(), value.into()))
}

fn typed(text: &str) -> Result<(String, DataType)> {
    let (name, sql_type) = pair(text)?;
    let column = ballpark_plan::column_of_type(&sql_type)?;
    let named = match LogicalType::of(&column) {
        Some(LogicalType::Json) => JSON,
        Some(LogicalType::Time) => TIME,
        Some(LogicalType::Uuid) => UUID,
        Some(LogicalType::Instant) => INSTANT,
        _ => column.data_type().clone(),
    };
    Ok((name, named))
}

fn encoding(label: &str) -> Result<String> {
    let known = encoding_rs::Encoding::for_label_no_replacement(label.as_bytes());
    let unknown =
        || Error::user(Code::BadRequest, "it must be an encoding's name, such as windows-1252 or utf-16le");
    known.map(|it| it.name().into()).ok_or_else(unknown)
}

fn one_byte(text: &str) -> Result<u8> {
    match text.as_bytes() {
        br"\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err(Error::user(Code::BadRequest, "it must be one ASCII character, and not a quote")),
    }
}
