//! Settling which columns a load has, and of which types, before any row is sent.
//!
//! A column's type is the one that the user names, or else the table's, or else the widest that the files declare, or
//! else a guess from its text. Only some files and rows are looked at. A later value that does not fit is an error with
//! the code [`Code::UnforeseenValue`], and never a loss. One that fits, but casts doubt on a [`guess`], has all looked at.

mod conventions;
mod earlier;
mod evidence;
mod fields;
mod guess;
mod kind;
mod look;
mod names;
mod versions;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, SchemaRef};
use arrow::util::display::array_value_to_string;
use ballpark_error::{Code, Error, Result};
use ballpark_sql::type_name;
use ballpark_storage::{ColumnDefault, LogicalType};
use indexmap::IndexMap;
use itertools::Itertools;
use rayon::prelude::*;

use self::conventions::Conventions;
pub(crate) use self::evidence::is_usual_null;
use self::evidence::{Evidence, Syntax};
pub(crate) use self::guess::Guess;
pub(crate) use self::kind::{Kind, is_number_or_date};
use self::kind::{Value, refusal};
use self::look::{Look, Shape, look};
pub(crate) use self::names::is_named_like_a_column;
use crate::findings::{Finding, Findings};
use crate::list::{Declared, partitions_of};
use crate::options::{Treatment, covers, is_inside};
use crate::read::debezium::DeclaredType;
use crate::read::nested::{Leaf, is_uuid, leaves};
use crate::read::parquet;
use crate::read::values::{self, TIMESTAMP};
use crate::reading::{Column, Origin, Stage, find, unpadded};
use crate::{File, Listing, Options, Reading, bad_file};

const SAMPLED_FILES: usize = 64;
/// The files of one source are alike, so more notes than this would only repeat these.
const MOST_NOTES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// The first rows of some of the files.
    Sample,
    Whole,
}

pub struct Survey {
    pub reading: Arc<Reading>,
    /// The columns that the table lacks so far.
    pub new_columns: Vec<Field>,
    /// Each column that is new or is read in a way worth knowing, with the reason for its type.
    pub remarks: Vec<(Field, String)>,
    /// What the user should be told of that which makes no column.
    pub notes: Vec<String>,
    /// Whether a file loses the spaces around its fields, though no flag says so.
    pub trims_unasked: bool,
    /// Whether the files have no rows, and so nothing shows the types of a new table.
    pub lacks_types: bool,
    pub findings: Findings,
}

/// All that was seen under one name.
#[derive(Default)]
struct Seen {
    is_stored: bool,
    leaves: Vec<Leaf>,
    /// By a file of text that has a schema.
    declared_type: Option<DeclaredType>,
    evidence: Evidence,
    is_in_folders: bool,
}

/// `files` are those of the listing that are to be loaded, into a table with these columns or else into a new one.
pub fn survey(
    listing: &Listing,
    files: &[File],
    options: &Options,
    table: Option<&SchemaRef>,
    depth: Depth,
) -> Result<Survey> {
    // Each row that is left out must be named, so all must be seen.
    let depth = if options.text.totals == Some(Treatment::Skip) { Depth::Whole } else { depth };
    match survey_to(listing, files, options, table, depth) {
        Err(error) if error.code == Code::SampleInDoubt => {
            survey_to(listing, files, options, table, Depth::Whole)
        }
        outcome => outcome,
    }
}

fn survey_to(
    listing: &Listing,
    files: &[File],
    options: &Options,
    table: Option<&SchemaRef>,
    depth: Depth,
) -> Result<Survey> {
    let known = table.iter().flat_map(|table| table.fields()).map(|field| Column {
        name: field.name().clone(),
        logical_type: LogicalType::of(field),
        default: ColumnDefault::of(field),
        data_type: field.data_type().clone(),
        origin: match field.data_type().is_string()
            && options.earlier.has_open(Finding::Untyped, field.name())
        {
            true => Origin::Unseen,
            false => Origin::Given,
        },
        nulls: Vec::new(),
        notation: Default::default(),
        guess: Guess::default(),
    });
    let columns = known.collect_vec();
    let (stored, declared) = (columns.len(), listing.declared.clone());
    let stage = if depth == Depth::Whole { Stage::Surveying } else { Stage::Sampled };
    let mut reading = Reading {
        backed_up: None,
        columns,
        stored,
        options: options.with_columns_of_changes(),
        declared,
        field_names: Vec::new(),
        stage,
        has_semicolons: None,
        has_escapes: false,
    };

    let sample = sample(files, if options.merge_schema { Depth::Whole } else { depth });
    reading.field_names = fields::names(&reading, &sample)?;
    let looks: Vec<_> = sample.par_iter().map(|file| look(file, &reading, depth)).collect();
    let mut looks: Vec<Look> = looks.into_iter().try_collect()?;
    let is_whole = sample.len() == files.len() && looks.iter().all(|look| look.is_whole);
    let lacks_rows = !looks.is_empty() && looks.iter().all(|look| look.lacks_rows);
    let too_little = || Err(Error::user(Code::SampleInDoubt, "the rows that were looked at show too little"));
    if lacks_rows && !is_whole {
        return too_little();
    }
    require_content(listing, &sample, &looks, table.is_some() || !options.types.is_empty())?;
    reading.has_escapes = looks.iter().any(|look| look.has_escapes);
    reading.options.spare_namesakes(looks.iter().map(Look::names));
    if looks.iter().any(|look| look.has_empty_rows) {
        reading.options.text.empty_rows.get_or_insert(Treatment::Skip);
    }
    let options = &reading.options.clone();
    let seen = gather(&mut looks, files, &reading)?;
    let is_undeclared =
        |column: &&Column| column.default.is_none() && find(seen.keys(), &column.name).is_none();
    if let Some(column) = reading.columns.iter().find(is_undeclared)
        && listing.is_table()
        && !options.merge_schema
    {
        let advice = options.advice_on_a_missing_column();
        let message = format!("the table's column {:?} is missing from the source; {advice}", column.name);
        return Err(Error::user(Code::SchemaMismatch, message));
    }

    let about_totals = looks.iter().filter_map(|look| look.about_totals.clone());
    let mut survey = Survey {
        reading: Arc::new(reading.clone()),
        new_columns: Vec::new(),
        remarks: Vec::new(),
        notes: looks
            .iter()
            .flat_map(|look| look.notes.clone())
            .take(MOST_NOTES)
            .chain(about_totals)
            .collect(),
        trims_unasked: looks.iter().any(|look| look.trims_unasked),
        lacks_types: false,
        findings: Findings::default(),
    };
    let is_made_text = |name: &str| {
        let known =
            find(reading.columns.iter().map(|it| &it.name), name).map(|at| &reading.columns[at].data_type);
        options.type_of(name).or(known) == Some(&DataType::Utf8View)
    };
    let conventions =
        Conventions::new(seen.iter().map(|(name, seen)| (&seen.evidence, is_made_text(name))), &options.text);
    let mut guesses = Vec::new();
    for (name, seen) in seen.iter().sorted_by_key(|(_, seen)| !seen.is_stored) {
        let at = find(reading.columns[..stored].iter().map(|column| &column.name), name);
        if at.is_none() && seen.is_stored && table.is_some() && !options.merge_schema {
            // Binding the file refuses it, and names the file.
            continue;
        }
        if at.is_some() && !seen.is_stored {
            let message =
                format!("the table has a column {name:?}, so it cannot be left out and filtered on");
            return Err(Error::user(Code::SchemaMismatch, message));
        }
        let (mut column, remark) =
            seen.settle(name, at.map(|at| &reading.columns[at]), options, &conventions)?;
        if column.origin == Origin::Guessed && !seen.evidence.has_values() && depth == Depth::Sample {
            column.origin = Origin::Unseen;
        }
        // A column is added before the rows come, and would keep a wrong type.
        if !is_whole
            && table.is_some()
            && seen.is_stored
            && matches!(column.origin, Origin::Guessed | Origin::Unseen)
        {
            return too_little();
        }
        if seen.is_in_folders && !listing.is_table() {
            require_distinct_folders(&column, &listing.files, options)?;
        }
        let earlier = if at.is_some() { &options.earlier } else { &Findings::default() };
        survey.findings.0.extend(seen.hold_to(earlier, &mut column, &conventions)?);
        // This tells a declared text from one that an earlier release made of a header.
        if lacks_rows
            && matches!(column.origin, Origin::Given | Origin::Named)
            && column.data_type.is_string()
        {
            survey.findings.settle(&column.name);
        }
        survey.lacks_types |=
            lacks_rows && at.is_none() && column.origin != Origin::Named && !seen.is_in_folders;
        if !is_whole && !listing.is_table() {
            let may_be_versions =
                column.origin == Origin::Given && earlier.has_open(Finding::MaybeVersions, &column.name);
            let is_chosen = at.is_none() || column.origin == Origin::Unseen;
            guesses.push((
                at.unwrap_or(reading.columns.len()),
                Guess::new(&column, &seen.evidence, is_chosen, may_be_versions),
            ));
        }
        if column.origin == Origin::Guessed
            && seen.evidence.has_only_digits_as_text()
            && !seen.evidence.has(Kind::Code)
        {
            let advice = format!("for amounts, make them numbers in the sheet, or give --type {name}=BIGINT");
            survey
                .notes
                .push(format!("The digits of {name} are in cells of text, and stay texts; {advice}."));
        }
        let field = column.field();
        if seen.is_stored && (at.is_none() || !remark.is_empty()) {
            survey.remarks.push((field.clone(), remark));
        }
        match at {
            Some(at) => reading.columns[at] = column,
            None => reading.columns.push(column),
        }
        if at.is_none() && seen.is_stored {
            reading.stored += 1;
            survey.new_columns.push(field);
        }
    }
    if reading.stored == 0 {
        return Err(bad_file("there are no columns to load"));
    }

    let is_lost =
        |name: &&String| options.keeps(name) && !reading.keeps_whole(name) && !reading.has_fields(name);
    if let Some(name) = looks.iter().flat_map(|look| &look.empty_objects).find(is_lost) {
        let advice = format!("--type {name}=JSON keeps it");
        survey.notes.push(format!("A field that is always {{}} makes no column, such as {name}; {advice}."));
    }

    for (file, Look { shape, .. }) in sample.iter().zip(looks) {
        let bound = match shape {
            Shape::Parquet(leaves) => parquet::bind(leaves, file, &reading).map(drop),
            Shape::Csv(names) => reading.bind_all(&names, file).map(drop),
            Shape::Json | Shape::Empty => Ok(()),
        };
        bound.map_err(|error| error.during(file.name()))?;
    }
    reading.require_sound_filter()?;
    survey.findings.0.extend(earlier::notations(&reading.columns));
    guesses.into_iter().for_each(|(at, guess)| reading.columns[at].guess = guess);
    let numbers = || seen.values().map(|seen| &seen.evidence.numbers);
    let has_semicolons = numbers().any(|it| it.has_semicolons);
    reading.has_semicolons =
        (has_semicolons != numbers().any(|it| it.has_other_delimiters)).then_some(has_semicolons);
    reading.stage = if is_whole { Stage::Surveyed } else { Stage::Sampled };
    Ok(Survey { reading: Arc::new(reading), ..survey })
}

/// An empty file in a folder is passed over. One that is named, or piped in, more likely comes from a job that failed.
fn require_content(listing: &Listing, files: &[&File], looks: &[Look], has_columns: bool) -> Result<()> {
    let is_empty = |look: &Look| matches!(look.shape, Shape::Empty);
    if let Some((file, _)) =
        files.iter().zip(looks).find(|(file, look)| is_empty(look) && !listing.would_find(file.name()))
    {
        return Err(bad_file("the file is empty").during(file.name()));
    }
    let is_void =
        |look: &Look| is_empty(look) || matches!(look.shape, Shape::Json) && look.lacks_rows && !has_columns;
    match files.first().filter(|_| looks.iter().all(is_void)) {
        Some(file) => Err(Error::user(Code::NoRows, "the file is empty, so there are no columns to load")
            .during(file.name())),
        None => Ok(()),
    }
}

/// As numbers, `dept=01` and `dept=1` would be one partition, and so would `version=1.10` and `version=1.1`.
fn require_distinct_folders(column: &Column, files: &[File], options: &Options) -> Result<()> {
    if !column.data_type.is_numeric() || column.origin == Origin::Named {
        return Ok(());
    }
    let (name, mut spellings) = (&column.name, HashMap::new());
    // Those that the table has may share a number already, if --type has said so.
    let earlier = options.earlier_files.iter().flat_map(|name| partitions_of(name)).map(|it| (it, false));
    let constants = files.iter().flat_map(|file| &file.constants);
    let listed = constants.filter_map(|(key, value)| Some(((key.as_str(), value.as_deref()?), true)));
    let folders = earlier.chain(listed).unique_by(|it| it.0);
    for ((_, value), is_new) in
        folders.filter(|((key, _), _)| options.renamed(key).eq_ignore_ascii_case(name))
    {
        let parsed =
            values::parse(std::iter::once(Some(unpadded(value))), column).ok().filter(|it| it.is_valid(0));
        let Some(number) = parsed.and_then(|it| array_value_to_string(&it, 0).ok()) else { continue };
        if let Some(other) = spellings.insert(number, value).filter(|other| is_new && *other != value) {
            let advice = format!(
                "give --type {name}=VARCHAR to keep them apart in a new table, or --type {name}={}",
                type_name(&column.data_type)
            );
            return Err(refusal(
                name,
                format!("the folders {other:?} and {value:?} are the same as numbers"),
                advice,
            ));
        }
    }
    Ok(())
}

/// Spread evenly, with the first and the last, since a source's columns change over time.
fn sample(files: &[File], depth: Depth) -> Vec<&File> {
    if depth == Depth::Whole || files.len() <= SAMPLED_FILES {
        return files.iter().collect();
    }
    (0..SAMPLED_FILES).map(|nth| &files[nth * (files.len() - 1) / (SAMPLED_FILES - 1)]).collect()
}

/// By the name that each column will have.
fn gather(looks: &mut [Look], files: &[File], reading: &Reading) -> Result<IndexMap<String, Seen>> {
    let options = &reading.options;
    let mut by_source: IndexMap<String, Seen> = IndexMap::new();
    let keeps_whole = |name: &str| reading.keeps_whole(name);
    let leaves_of =
        |column: &Declared| leaves(&column.field(), &keeps_whole, &|field| Some(field.name().clone()));
    for leaf in reading.declared.iter().flatten().flat_map(leaves_of) {
        by_source.entry(leaf.name.clone()).or_default().leaves.push(leaf);
    }
    for look in looks.iter_mut().filter(|_| reading.declared.is_none()) {
        if let Shape::Parquet(leaves) = &look.shape {
            for (leaf, _) in leaves {
                by_source.entry(leaf.name.clone()).or_default().leaves.push(leaf.clone());
            }
        }
        for (name, evidence) in look.evidence.drain(..) {
            let declared_type = look.declared_types.remove(&name);
            let seen = by_source.entry(name).or_default();
            seen.declared_type = declared_type.or(seen.declared_type.take());
            seen.evidence.merge(evidence);
        }
    }
    for (name, value) in files.iter().flat_map(|file| &file.constants).unique() {
        let seen = by_source.entry(name.clone()).or_default();
        seen.is_in_folders = true;
        // A table's log says what its values are. Only a text that is to become something else has a notation to be found.
        let is_converted = || options.type_of(&options.renamed(name)).is_some_and(|it| !it.is_string());
        if reading.declared_type(name).is_some_and(|it| !(it.is_string() && is_converted())) {
            continue;
        }
        let value = unpadded(value.as_deref().unwrap_or_default());
        seen.evidence.add(Value { text: value, place: None }, Syntax::Field, options);
    }

    let is_json = looks.iter().any(|look| matches!(look.shape, Shape::Json));
    if is_json {
        // An object that is null in some rows is no column of its own.
        let names = by_source.keys().cloned().collect_vec();
        let has_fields = |name: &str| names.iter().any(|other| is_inside(name, other));
        by_source
            .retain(|name, seen| !(seen.evidence.is_empty() && seen.leaves.is_empty() && has_fields(name)));
    }
    let mut by_target: IndexMap<String, Seen> = IndexMap::new();
    let sources = by_source.keys().cloned().collect_vec();
    for name in null_structs(&by_source, reading) {
        by_source.shift_remove(&name);
    }
    for (source, seen) in by_source {
        let Some(target) = options.target(&source) else { continue };
        // Files may differ in the case of a name.
        let at = find(by_target.keys(), &target).filter(|_| !is_twice_in_a_file(&source, looks));
        let all = match at {
            Some(at) => &mut by_target[at],
            None => by_target.entry(target).or_default(),
        };
        all.is_stored |= options.keeps(&source);
        all.is_in_folders |= seen.is_in_folders;
        all.leaves.extend(seen.leaves);
        all.declared_type = seen.declared_type.or(all.declared_type.take());
        all.evidence.merge(seen.evidence);
    }
    // A field of JSON may first appear far into a file, and naming its type is how to provide for it.
    for (name, _) in options.types.iter().filter(|_| is_json) {
        if find(by_target.keys(), name).is_none() {
            by_target.insert(name.clone(), Seen { is_stored: true, ..Seen::default() });
        }
    }
    // Any field may be skipped that JSON could have, but not one inside a value that is stored whole.
    let wholes = by_target.keys().chain(reading.columns.iter().map(|column| &column.name));
    for (skipped, whole) in options.skip.iter().cartesian_product(wholes) {
        let is_in_it = is_inside(whole, &options.renamed(skipped));
        if is_json && is_in_it && !sources.iter().any(|name| covers(skipped, name)) {
            let message = format!("{whole:?} is stored whole, so {skipped:?} cannot be left out of it");
            return Err(Error::user(Code::UnknownColumn, message));
        }
    }
    if !looks.is_empty() {
        let skipped = options.skip.iter().filter(|_| !is_json);
        require_known(
            options.columns.iter().chain(skipped).chain(options.rename.iter().map(|it| &it.0)),
            &sources,
            options,
        )?;
        require_known(
            options.types.iter().map(|(name, _)| name),
            &by_target.keys().cloned().collect_vec(),
            options,
        )?;
    }
    Ok(by_target)
}

/// A struct that is null throughout a file may be written there with no type, as pandas does. That is no column of its own.
fn null_structs(by_source: &IndexMap<String, Seen>, reading: &Reading) -> Vec<String> {
    let is_untyped = |seen: &Seen| {
        let is_null = !seen.leaves.is_empty() && seen.leaves.iter().all(|leaf| leaf.data_type.is_null());
        is_null && seen.evidence.is_empty() && !seen.is_in_folders
    };
    let is_struct = |name: &&String| {
        let mut inside = by_source.iter().filter(|(other, _)| is_inside(name, other)).peekable();
        match inside.peek() {
            // A column `price.1` is no field of `price`.
            Some(_) => inside.flat_map(|(_, seen)| &seen.leaves).any(|leaf| leaf.source().1 <= name.len()),
            None => reading.has_fields(name) && !reading.keeps_whole(name),
        }
    };
    by_source
        .iter()
        .filter(|(_, seen)| is_untyped(seen))
        .map(|(name, _)| name)
        .filter(is_struct)
        .cloned()
        .collect()
}

fn is_twice_in_a_file(name: &str, looks: &[Look]) -> bool {
    looks.iter().any(|look| match &look.shape {
        Shape::Parquet(leaves) => {
            leaves.iter().filter(|(it, _)| it.name.eq_ignore_ascii_case(name)).count() > 1
        }
        Shape::Csv(names) => names.iter().filter(|it| it.eq_ignore_ascii_case(name)).count() > 1,
        Shape::Json | Shape::Empty => false,
    })
}

/// A flag with a slip in it would otherwise do nothing, and say nothing.
fn require_known<'a>(
    mut named: impl Iterator<Item = &'a String>,
    names: &[String],
    options: &Options,
) -> Result<()> {
    match named.find(|named| !names.iter().any(|name| options.means(named, name))) {
        None => Ok(()),
        Some(unknown) => {
            let message =
                format!("a flag names the column {unknown:?}, but there are only {}", names.join(", "));
            Err(Error::user(Code::UnknownColumn, message))
        }
    }
}

impl Seen {
    /// The column, and what there is to say about it. `known` is the table's.
    fn settle(
        &self,
        name: &str,
        known: Option<&Column>,
        options: &Options,
        conventions: &Conventions,
    ) -> Result<(Column, String)> {
        let (data_type, origin, why) = match (options.type_of(name), known) {
            (Some(named), Some(known)) if *named != known.data_type => {
                let message = format!(
                    "the table's column {name:?} is {}; --type cannot change that",
                    type_name(&known.data_type)
                );
                return Err(Error::user(Code::SchemaMismatch, message));
            }
            (Some(named), _) => (named.clone(), Origin::Named, "as --type says".into()),
            (None, Some(known)) => (known.data_type.clone(), Origin::Given, String::new()),
            (None, None) => match self.widest(name)?.or(self.declared_type.clone().map(|it| it.0)) {
                Some(declared) => (declared, Origin::Given, String::new()),
                None => conventions
                    .choose(name, &self.evidence)
                    .map(|(guess, why)| (guess, Origin::Guessed, why))?,
            },
        };
        let (notation, about_notation) =
            conventions.notation(name, &self.evidence, &data_type, origin == Origin::Named)?;
        let is = |test: fn(&DataType) -> bool| self.leaves.iter().any(|leaf| test(&leaf.data_type));
        let has_zones =
            self.evidence.has(Kind::ZonedTime) || is(|it| matches!(it, DataType::Timestamp(_, Some(_))));
        let logical_type = match known {
            Some(known) => known.logical_type,
            None if has_zones && data_type == TIMESTAMP && options.type_of(name).is_none() => {
                Some(LogicalType::Instant)
            }
            None => self
                .logical_type(name, options)
                .filter(|it| *it != LogicalType::Instant || data_type == TIMESTAMP),
        };
        let (nulls, about_nulls) = match self.evidence.usual_nulls() {
            Some(usual) if data_type != DataType::Utf8View || logical_type == Some(LogicalType::Time) => {
                usual
            }
            _ => (options.nulls.clone(), String::new()),
        };
        let remarks = [
            (self.is_in_folders && known.is_none() && self.leaves.is_empty(), "from the names of folders"),
            (true, &why),
            (true, &about_notation),
            (true, &about_nulls),
            (data_type != DataType::Utf8View, &self.evidence.about_blanks()),
            (has_zones && data_type == TIMESTAMP, "times with a zone are stored in UTC"),
            (known.is_none() && is(DataType::is_nested), "as JSON"),
            (is(is_uuid), "its 16 bytes are written as a UUID"),
        ];
        let remark =
            remarks.iter().filter(|(applies, it)| *applies && !it.is_empty()).map(|it| it.1).join("; ");
        let name = known.map_or(name, |known| &known.name).into();
        let default = known.and_then(|known| known.default.clone());
        Ok((
            Column {
                name,
                data_type,
                logical_type,
                default,
                origin,
                nulls,
                notation,
                guess: Guess::default(),
            },
            remark,
        ))
    }

    /// Of a new column: the one that the user names, or else the one that all the files have.
    fn logical_type(&self, name: &str, options: &Options) -> Option<LogicalType> {
        if options.type_of(name).is_some() {
            return options.logical_type_of(name);
        }
        if let Some((_, declared)) = self.declared_type {
            return declared;
        }
        let typed = self.leaves.iter().filter(|leaf| !leaf.data_type.is_null());
        let in_json = self.evidence.has_only_lists().then_some(Some(LogicalType::Json));
        let in_cells = self.evidence.has(Kind::TimeOfDay).then_some(Some(LogicalType::Time));
        typed.map(|leaf| leaf.logical_type).chain(in_json).chain(in_cells).all_equal_value().ok().flatten()
    }

    /// The type that holds whatever the files declare, if any does declare one.
    fn widest(&self, name: &str) -> Result<Option<DataType>> {
        let mut widest = None;
        for leaf in self.leaves.iter().filter(|leaf| !leaf.data_type.is_null()) {
            let next = leaf.stored_type()?;
            let so_far = widest.get_or_insert(next.clone());
            *so_far = wider(so_far, &next).ok_or_else(|| {
                let types = format!("{} in one file and {} in another", type_name(so_far), type_name(&next));
                Error::user(
                    Code::SchemaMismatch,
                    format!("column {name:?} is {types}; choose with --type {name}=TYPE"),
                )
            })?;
        }
        Ok(widest)
    }
}

fn wider(a: &DataType, b: &DataType) -> Option<DataType> {
    use DataType::*;
    let digits = |of: &DataType| match *of {
        Decimal128(digits, scale) => Some((digits - scale as u8, scale)),
        Int8 | Int16 | Int32 | Int64 => Some(([3, 5, 10, 19][of.primitive_width()?.ilog2() as usize], 0)),
        _ => None,
    };
    match (digits(a), digits(b)) {
        _ if a == b => Some(a.clone()),
        (Some(of_a), Some(of_b)) if a.is_integer() && b.is_integer() => {
            Some(if of_a > of_b { a } else { b }.clone())
        }
        (Some(a), Some(b)) => Some(Decimal128((a.0.max(b.0) + a.1.max(b.1) as u8).min(38), a.1.max(b.1))),
        _ if ballpark_storage::widens(a, b) => Some(b.clone()),
        _ => ballpark_storage::widens(b, a).then(|| a.clone()),
    }
}
