//! What a load found out about its columns that their types do not say, and that a later load must respect.
//!
//! A load's findings follow the version of its first file in the table's record of files. So they come and go with its rows,
//! whether those are staged, replaced, undone or restored.

use std::collections::{BTreeSet, HashMap};

use arrow::datatypes::Schema;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// No version has one.
const MARK: char = '\n';

/// Each that is of a column names it first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Finding {
    /// It was made VARCHAR for want of any value.
    Untyped(String),
    /// Its numbers were guessed from strings like `"1.9"`.
    MaybeVersions(String),
    /// Its values or a flag have since borne out its type.
    Settled(String),
    /// Its amounts had this currency or percent sign.
    Unit(String, String),
    /// A hash of how numbers and dates were read. The parts of one load must agree in it.
    Notations(u64),
    /// It was at this place among the table's columns, where a renaming leaves it. Only the record has these.
    Place(String, usize),
    /// A hash of the `--where` that may have left out rows. This alone is of its file, and not of the whole load.
    Filter(u64),
    /// What that is the hash of. It may be long, so only one file of a load has it.
    FilterText(String),
}

impl Finding {
    fn column(&mut self) -> Option<&mut String> {
        match self {
            Self::Untyped(name) | Self::MaybeVersions(name) | Self::Settled(name) | Self::Unit(name, _) => {
                Some(name)
            }
            Self::Notations(_) | Self::Place(..) | Self::Filter(_) | Self::FilterText(_) => None,
        }
    }

    fn is_of_filter(&self) -> bool {
        matches!(self, Self::Filter(_) | Self::FilterText(_))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings(pub(crate) BTreeSet<Finding>);

impl Findings {
    /// The name in the record under which a load that had no files keeps them.
    pub const NO_FILE: &str = "";

    /// The entry for rows that make a table, if they were sent with columns of no type.
    pub fn of_sent(columns: &Schema) -> Option<(String, String)> {
        let untyped = columns.fields().iter().filter(|it| it.data_type().is_null());
        let found = Self(untyped.map(|it| Finding::Untyped(it.name().clone())).collect());
        (!found.0.is_empty()).then(|| (Self::NO_FILE.into(), found.with_places_in(columns).after("")))
    }

    /// All that these versions carry, by the names that the table's columns have now.
    pub fn recorded<'a>(versions: impl Iterator<Item = &'a String>, table: &Schema) -> Self {
        let name_now = |at: usize| Some(table.fields().get(at)?.name().clone());
        let all = versions.flat_map(|version| Self::read(version, name_now).0);
        Self(all.filter(|it| !it.is_of_filter()).collect())
    }

    /// For the files of one load.
    pub fn note_filter<'a>(of_files: impl IntoIterator<Item = &'a mut Self>, filter: &str) {
        let mut text = Some(Finding::FilterText(filter.into()));
        for Self(found) in of_files {
            found.insert(Finding::Filter(hash(filter)));
            found.extend(text.take());
        }
    }

    pub fn keep_filter_of(&mut self, version: &str) {
        self.0.extend(Self::read(version, |_| None).0.into_iter().filter(Finding::is_of_filter));
    }

    /// Gives the `--where` with which the file of one of these versions was read, if the record has its text.
    pub fn filters<'a>(versions: impl Iterator<Item = &'a String>) -> impl Fn(&str) -> Option<String> {
        let by_hash = |found| if let Finding::FilterText(it) = found { Some((hash(&it), it)) } else { None };
        let texts: HashMap<_, _> =
            versions.flat_map(|it| Self::read(it, |_| None).0).filter_map(by_hash).collect();
        move |version| texts.get(&Self::filter_of(version)?).cloned()
    }

    /// Whether this version alone shows that its file has given all its rows that pass this filter.
    pub fn covers(version: &str, filter: Option<&str>) -> bool {
        Self::filter_of(version).is_none_or(|had| filter.is_some_and(|it| hash(it) == had))
    }

    fn filter_of(version: &str) -> Option<u64> {
        let hash = |finding| if let Finding::Filter(hash) = finding { Some(hash) } else { None };
        Self::read(version, |_| None).0.into_iter().find_map(hash)
    }

    /// A recorded version, once its table has only these of its columns.
    pub fn of_kept(version: &str, table: &Schema, kept: &[usize]) -> String {
        let found = Self::read(version, |at| kept.contains(&at).then(|| table.field(at).name().clone()));
        let after = Schema::new(Vec::from_iter(kept.iter().map(|&at| table.field(at).clone())));
        found.with_places_in(&after).after(without_findings(version))
    }

    /// Without those of the places that have no name.
    fn read(version: &str, name_of: impl Fn(usize) -> Option<String>) -> Self {
        let recorded = version.split_once(MARK).and_then(|(_, it)| serde_json::from_str(it).ok());
        let Self(all) = recorded.unwrap_or_default();
        let place_of = |column: &str| {
            all.iter().find_map(|it| match it {
                Finding::Place(name, at) if name == column => Some(*at),
                _ => None,
            })
        };
        let renamed = |mut finding: Finding| {
            if let Some(name) = finding.column()
                && let Some(at) = place_of(name)
            {
                *name = name_of(at)?;
            }
            Some(finding).filter(|it| !matches!(it, Finding::Place(..)))
        };
        Self(all.iter().cloned().filter_map(renamed).collect())
    }

    /// As they are to be recorded.
    pub fn with_places_in(mut self, table: &Schema) -> Self {
        let place = |mut finding: Finding| {
            let name = finding.column()?;
            Some(Finding::Place(name.clone(), table.column_with_name(name)?.0))
        };
        self.0.extend(self.0.clone().into_iter().filter_map(place));
        self
    }

    /// For a table that has had files, but never a row. If it has only texts, an earlier release made it from a header.
    pub fn without_rows(mut self, table: &Schema) -> Self {
        if self.0.is_empty() && table.fields().iter().all(|it| it.data_type().is_string()) {
            self.0.extend(table.fields().iter().map(|it| Finding::Untyped(it.name().clone())));
        }
        self
    }

    /// Whether no file has had a value for it. Rows may also come by other ways.
    pub fn is_untyped(&self, column: &str) -> bool {
        self.has_open(Finding::Untyped, column)
    }

    pub fn settle(&mut self, column: &str) {
        self.0.insert(Finding::Settled(column.into()));
    }

    /// Those that hold of a table even once all its rows are replaced.
    pub fn of_types(mut self) -> Self {
        self.0.retain(|it| !matches!(it, Finding::Unit(..)));
        self
    }

    /// What a load is to record. It repeats the `earlier` findings only if it `displaces` the record of them.
    pub fn beside(mut self, earlier: &Self, displaces: bool) -> Self {
        self.0
            .extend(earlier.0.iter().filter(|it| displaces && !matches!(it, Finding::Notations(_))).cloned());
        self
    }

    pub(crate) fn after(&self, version: &str) -> String {
        if self.0.is_empty() { version.into() } else { format!("{version}{MARK}{}", serde_json::json!(self)) }
    }

    /// Whether the type of a column is still in this doubt.
    pub(crate) fn has_open(&self, doubt: fn(String) -> Finding, column: &str) -> bool {
        self.0.contains(&doubt(column.into())) && !self.0.contains(&Finding::Settled(column.into()))
    }

    /// Each column whose amounts had a currency or another unit, with that.
    pub fn units(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0
            .iter()
            .filter_map(|it| if let Finding::Unit(name, unit) = it { Some((&**name, &**unit)) } else { None })
    }

    pub(crate) fn unit_of(&self, column: &str) -> Option<&str> {
        self.units().find(|(name, _)| *name == column).map(|(_, unit)| unit)
    }
}

fn hash(filter: &str) -> u64 {
    xxh3_64(filter.as_bytes())
}

pub(crate) fn without_findings(recorded: &str) -> &str {
    recorded.split_once(MARK).map_or(recorded, |(version, _)| version)
}
