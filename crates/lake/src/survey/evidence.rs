//! What the values of one column show of its type and of its notation.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::kind::{Kind, Sighting, Tally, TextLimits, Value, merge_each};
use super::versions::Versions;
use crate::Options;
use crate::options::DecimalMark;
use crate::read::notation::{Amount, LIKELY_SERIALS, WrittenDate, formula_text, may_group_thousands};

/// How R, pandas, spreadsheets and databases write NULL. Among text they are taken at their word: NA is also Namibia.
const USUAL_NULLS: [&str; 11] =
    ["NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "Null", "\\N", "None", "NaT"];
/// A column with more different texts than this has prose, and not the names of groups.
const MOST_LABELS: usize = 1000;

pub fn is_usual_null(value: &str) -> bool {
    USUAL_NULLS.contains(&value)
}

/// What a value stands in, which limits what it can mean.
#[derive(Clone, Copy, PartialEq)]
pub enum Syntax {
    Field,
    /// Spreadsheets part their fields with semicolons where the comma is the decimal separator.
    SemicolonField,
    JsonString,
    /// A value that has a type, and is in the plain spelling: anything of JSON or of a sheet that is no text.
    Literal,
    TextCell,
    TimeCell,
}

#[derive(Default)]
pub struct Evidence {
    /// The values that are the same whichever the decimal separator is.
    common: Tally,
    pub numbers: Numbers,
    pub dates: Dates,
    pub spaces: Spaces,
    pub versions: Versions,
    /// How many whole numbers a sheet has as texts, as it does postcodes and ids.
    digits_in_text_cells: u64,
    nulls: BTreeMap<&'static str, Sighting>,
    /// Strings of JSON with nothing in them.
    blank: Sighting,
    /// How many fields of CSV are like `="01234"`.
    formulas: u64,
    has_lists: bool,
    has_objects: bool,
    has_other_values: bool,
}

#[derive(Default)]
pub struct Numbers {
    /// The values that depend on the decimal separator, as each would read them.
    with_point: Tally,
    with_comma: Tally,
    pub only_point: Sighting,
    pub only_comma: Sighting,
    /// Like `1.200`, which is a fraction unless something speaks against that.
    pub plain_either: Sighting,
    pub thousands: Thousands,
    /// Like `1,200` and `€1.200`.
    pub either: Sighting,
    /// Whether a value has a decimal comma and cannot be a list, as `1,2` can.
    pub has_sure_comma: bool,
    pub has_semicolons: bool,
    pub has_other_delimiters: bool,
    /// Like `555 123 456`, `192.168.100.200` and `(212)`.
    pub maybe_codes: Sighting,
    pub maybe_open_spans: Sighting,
    /// Like `101,102,103`, whose groups are near each other and in order.
    pub maybe_lists: Sighting,
    pub units: BTreeMap<&'static str, Sighting>,
    /// Those that are not in the plain spelling.
    pub rewritten: Sighting,
    /// Whether one is too small or too large to be a spreadsheet's date.
    pub has_non_serial: bool,
}

/// No program writes both `1.200` and `950` for fractions: it would drop the zeros of one, or add some to the other.
/// Nor is one thing measured to a thousandth, as `1.234`, if all that are hundreds of times larger are whole.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Thousands {
    has_last_zero: bool,
    has_short_whole: bool,
    has_one_digit: bool,
    has_three_digits: bool,
    has_hundreds: bool,
}

impl Thousands {
    pub fn add(&mut self, number: &str) {
        if may_group_thousands(number) {
            self.has_last_zero |= number.ends_with('0');
            let length = number.trim_start_matches('-').len();
            self.has_one_digit |= length == "1.234".len();
            self.has_three_digits |= length == "123.456".len();
        } else if number.len() <= 4
            && let Ok(whole @ 1..1000) = number.parse().map(i16::unsigned_abs)
        {
            self.has_short_whole = true;
            self.has_hundreds |= (100..999).contains(&whole);
        }
    }

    fn merge(&mut self, later: Self) {
        self.has_last_zero |= later.has_last_zero;
        self.has_short_whole |= later.has_short_whole;
        self.has_one_digit |= later.has_one_digit;
        self.has_three_digits |= later.has_three_digits;
        self.has_hundreds |= later.has_hundreds;
    }

    /// Whether it has a kind of `1.200` that the `sample` lacks, against which a whole number in any other batch may speak.
    pub fn have_news_for(self, sample: Self) -> bool {
        self.has_last_zero && !sample.has_last_zero || self.has_one_digit && !sample.has_one_digit
    }

    pub fn are_likely(self) -> bool {
        self.has_last_zero && self.has_short_whole
            || self.has_one_digit && self.has_hundreds && !self.has_three_digits
    }
}

impl Numbers {
    fn note_size(&mut self, plain: &str) {
        self.has_non_serial =
            self.has_non_serial || !plain.parse().is_ok_and(|it: f64| LIKELY_SERIALS.contains(&it));
    }
}

#[derive(Default)]
pub struct Dates {
    pub only_day_first: Sighting,
    pub only_month_first: Sighting,
    pub either: Sighting,
    pub short_years: Sighting,
    /// Those whose time or time zone is not understood.
    pub unreadable: Sighting,
    /// Like `2026-03-01 08:00-10:00`.
    pub maybe_spans: Sighting,
}

/// The spaces around the texts of CSV.
#[derive(Default)]
pub struct Spaces {
    pub padded: Sighting,
    /// By the hash of each text without its spaces: whether it was seen bare, and where with spaces.
    labels: HashMap<u64, (bool, Sighting), foldhash::fast::FixedState>,
}

impl Spaces {
    fn add(&mut self, trimmed: &str, value: Value) {
        let is_padded = trimmed.len() < value.text.len();
        if is_padded {
            self.padded.add(value);
        }
        if self.labels.len() <= MOST_LABELS {
            let (is_bare, padded) = self.labels.entry(xxh3_64(trimmed.as_bytes())).or_default();
            if is_padded { padded.add(value) } else { *is_bare = true }
        }
    }

    fn merge(&mut self, later: &Self) {
        self.padded.merge(&later.padded);
        if self.labels.len() <= MOST_LABELS {
            for (hash, (is_bare, padded)) in &later.labels {
                let known = self.labels.entry(*hash).or_default();
                known.0 |= is_bare;
                known.1.merge(padded);
            }
        }
    }

    /// The hashes of the labels that have spaces, in order. It is `None` for prose.
    pub fn padded_labels(&self) -> Option<Vec<u64>> {
        let padded = self.labels.iter().filter(|(_, (_, padded))| padded.count > 0);
        (self.labels.len() <= MOST_LABELS).then(|| padded.map(|(hash, _)| *hash).sorted().collect())
    }

    /// A label that the column has both with spaces and without, and that would therefore make two groups.
    pub fn split_label(&self) -> Option<&Sighting> {
        let mut labels = self.labels.values().filter(|_| self.labels.len() <= MOST_LABELS);
        labels.find_map(|(is_bare, padded)| padded.any().filter(|_| *is_bare))
    }
}

impl Evidence {
    pub fn has_only_lists(&self) -> bool {
        self.has_only_nested() && !self.has_objects
    }

    pub fn has_only_nested(&self) -> bool {
        (self.has_lists || self.has_objects) && !self.has_other_values
    }

    pub fn has_only_formulas(&self) -> bool {
        self.common.kinds.get(&Kind::Text).is_some_and(|texts| texts.count == self.formulas)
    }

    pub fn has_only_digits_as_text(&self) -> bool {
        self.digits_in_text_cells > 0 && self.digits_in_text_cells == self.count()
    }

    pub fn text_limits(&self) -> Option<TextLimits> {
        self.tally(DecimalMark::Point).text_limits()
    }

    pub fn add(&mut self, written: Value, syntax: Syntax, options: &Options) {
        let text = written.text.trim_ascii();
        let value = Value { text, ..written };
        self.numbers.has_semicolons |= syntax == Syntax::SemicolonField;
        self.numbers.has_other_delimiters |=
            matches!(syntax, Syntax::Field | Syntax::TextCell) && value.place.is_some();
        if text.is_empty() && syntax == Syntax::JsonString {
            self.blank.add(value);
        }
        if text.is_empty() || options.nulls.iter().any(|null| null == text) {
            return;
        }
        let is_list = syntax == Syntax::Literal && text.starts_with('[');
        self.has_lists |= is_list;
        let is_object = syntax == Syntax::Literal && text.starts_with('{');
        self.has_objects |= is_object;
        self.has_other_values |= !is_list && !is_object;
        let kind = if syntax == Syntax::TimeCell { Kind::TimeOfDay } else { Kind::of(text) };
        if syntax == Syntax::TextCell && text.bytes().all(|byte| byte.is_ascii_digit()) {
            self.digits_in_text_cells += 1;
        }
        if kind.is_number() {
            return self.add_plain_number(kind, value, syntax);
        } else if kind != Kind::Text {
            let is_string = syntax == Syntax::JsonString && !kind.is_number_or_time();
            return self.common.add(if is_string { Kind::Text } else { kind }, text, value);
        }
        // Marks of NULL that the user names take the place of the usual ones.
        if let Some(null) = USUAL_NULLS.iter().find(|null| **null == text && options.nulls.is_empty()) {
            return self.nulls.entry(null).or_default().add(value);
        }
        if let Some(date) = WrittenDate::parse(text) {
            return self.add_date(&date, value);
        }
        if !self.add_amount(value, syntax, options) {
            self.common.add(Kind::Text, text, value);
            if syntax != Syntax::JsonString {
                self.spaces.add(text.trim(), written);
                self.formulas += u64::from(formula_text(text).is_some());
            }
        }
    }

    fn add_plain_number(&mut self, kind: Kind, value: Value, syntax: Syntax) {
        let (numbers, text) = (&mut self.numbers, value.text);
        numbers.note_size(text);
        if syntax != Syntax::Literal {
            numbers.thousands.add(text);
        }
        if syntax == Syntax::JsonString {
            self.versions.add_quoted(kind, value);
        } else if syntax != Syntax::Literal && value.place.is_some() {
            self.versions.unquoted.add(kind, value);
        }
        if kind == Kind::Integer || syntax == Syntax::Literal || kind != Kind::Fraction && !text.contains('.')
        {
            return self.common.add(kind, text, value);
        }
        numbers.with_point.add(kind, text, value);
        if may_group_thousands(text) {
            numbers.with_comma.kinds.entry(Kind::Integer).or_default().add(value);
            numbers.plain_either.add(value);
        } else {
            numbers.only_point.add(value);
        }
    }

    /// Returns whether the value is an amount.
    fn add_amount(&mut self, value: Value, syntax: Syntax, options: &Options) -> bool {
        let (numbers, text) = (&mut self.numbers, value.text);
        let point = Amount::parse(text, DecimalMark::Point);
        // Nobody means thousandths of a dollar by `$1,200`, but in Quebec a litre costs `1,657 $`.
        let is_english = text.contains(',')
            && syntax != Syntax::SemicolonField
            && options.text.decimal.is_none()
            && point.as_ref().is_some_and(|it| ["$", "£"].contains(&it.unit) && !text.ends_with(it.unit));
        let comma = Amount::parse(text, DecimalMark::Comma).filter(|_| !is_english);
        let Some(unit) = point.as_ref().or(comma.as_ref()).map(|it| it.unit) else { return false };
        let is_digits_and = |sign: u8| text.bytes().all(|byte| byte.is_ascii_digit() || byte == sign);
        let is_grouped = text.len() >= "555 123 456".len() && (is_digits_and(b' ') || is_digits_and(b'.'));
        if is_grouped || text.bytes().all(|byte| byte.is_ascii_digit() || b"()-".contains(&byte)) {
            numbers.maybe_codes.add(value);
        }
        if is_open_span(text) {
            numbers.maybe_open_spans.add(value);
        }
        let groups = text.split(',').map(|it| it.parse::<u16>().ok().filter(|it| *it >= 100));
        let follows =
            |(a, b): (Option<u16>, Option<u16>)| a.zip(b).is_some_and(|(a, b)| a < b && b - a < 100);
        if text.contains(',') && groups.tuple_windows().all(follows) {
            numbers.maybe_lists.add(value);
        }
        if !unit.is_empty() {
            numbers.units.entry(unit).or_default().add(value);
            self.common.has_amounts = true;
        }
        numbers.rewritten.add(value);
        let is_common = point == comma;
        match (&point, &comma) {
            _ if is_common => {}
            (Some(_), Some(_)) => numbers.either.add(value),
            (Some(_), None) => numbers.only_point.add(value),
            (None, _) => {
                numbers.only_comma.add(value);
                numbers.has_sure_comma |= syntax == Syntax::SemicolonField || !is_digits_and(b',');
            }
        }
        for (amount, mark) in
            [(point, DecimalMark::Point), (comma.filter(|_| !is_common), DecimalMark::Comma)]
        {
            let Some(plain) = amount.map(|it| it.plain(options.text.percent)) else { continue };
            numbers.note_size(&plain);
            let tally = match mark {
                _ if is_common => &mut self.common,
                DecimalMark::Point => &mut numbers.with_point,
                DecimalMark::Comma => &mut numbers.with_comma,
            };
            tally.add(Kind::of(&plain), &plain, value);
        }
        true
    }

    fn add_date(&mut self, date: &WrittenDate, value: Value) {
        let kind = Kind::of(&date.iso_in_any_order());
        self.common.add(if kind == Kind::Text { Kind::Time } else { kind }, value.text, value);
        self.versions.add_date(value);
        if date.may_be_span {
            self.dates.maybe_spans.add(value);
        }
        match (date.day_first, date.month_first) {
            _ if kind == Kind::Text => self.dates.unreadable.add(value),
            _ if date.has_short_year => self.dates.short_years.add(value),
            (one, other) if one == other => {}
            (Some(_), Some(_)) => self.dates.either.add(value),
            (Some(_), None) => self.dates.only_day_first.add(value),
            (None, _) => self.dates.only_month_first.add(value),
        }
    }

    /// Adds what was seen in later rows.
    pub fn merge(&mut self, later: Self) {
        let Self {
            common,
            numbers,
            dates,
            spaces,
            versions,
            digits_in_text_cells,
            nulls,
            blank,
            formulas,
            has_lists,
            has_objects,
            has_other_values,
        } = self;
        *formulas += later.formulas;
        *has_objects |= later.has_objects;
        *has_lists |= later.has_lists;
        *has_other_values |= later.has_other_values;
        common.merge(&later.common);
        numbers.with_point.merge(&later.numbers.with_point);
        numbers.with_comma.merge(&later.numbers.with_comma);
        numbers.only_point.merge(&later.numbers.only_point);
        numbers.only_comma.merge(&later.numbers.only_comma);
        numbers.plain_either.merge(&later.numbers.plain_either);
        numbers.either.merge(&later.numbers.either);
        numbers.maybe_codes.merge(&later.numbers.maybe_codes);
        numbers.maybe_open_spans.merge(&later.numbers.maybe_open_spans);
        numbers.rewritten.merge(&later.numbers.rewritten);
        numbers.thousands.merge(later.numbers.thousands);
        numbers.maybe_lists.merge(&later.numbers.maybe_lists);
        numbers.has_sure_comma |= later.numbers.has_sure_comma;
        numbers.has_semicolons |= later.numbers.has_semicolons;
        numbers.has_other_delimiters |= later.numbers.has_other_delimiters;
        numbers.has_non_serial |= later.numbers.has_non_serial;
        merge_each(&mut numbers.units, &later.numbers.units);
        dates.only_day_first.merge(&later.dates.only_day_first);
        dates.only_month_first.merge(&later.dates.only_month_first);
        dates.either.merge(&later.dates.either);
        dates.short_years.merge(&later.dates.short_years);
        dates.unreadable.merge(&later.dates.unreadable);
        dates.maybe_spans.merge(&later.dates.maybe_spans);
        spaces.merge(&later.spaces);
        versions.merge(&later.versions);
        *digits_in_text_cells += later.digits_in_text_cells;
        merge_each(nulls, &later.nulls);
        blank.merge(&later.blank);
    }

    /// The kinds of all values if `mark` is the decimal separator. One that only the other mark reads is then a text.
    pub fn tally(&self, mark: DecimalMark) -> Tally {
        let (read, unread) = match mark {
            DecimalMark::Point => (&self.numbers.with_point, &self.numbers.only_comma),
            DecimalMark::Comma => (&self.numbers.with_comma, &self.numbers.only_point),
        };
        let mut tally = self.common.clone();
        tally.merge(read);
        if let Some(unread) = unread.any() {
            tally.kinds.entry(Kind::Text).or_default().merge(unread);
        }
        tally
    }

    pub fn count(&self) -> u64 {
        self.tally(DecimalMark::Point).kinds.values().map(|seen| seen.count).sum()
    }

    pub fn is_empty(&self) -> bool {
        !self.has_values() && self.nulls.is_empty()
    }

    pub fn has_values(&self) -> bool {
        self.count() > 0
    }

    pub fn has(&self, kind: Kind) -> bool {
        self.common.kinds.contains_key(&kind)
    }

    /// The usual marks of NULL that were seen, and a remark on them.
    pub fn usual_nulls(&self) -> Option<(Vec<String>, String)> {
        let remarks = self.nulls.values().map(|seen| format!("{:?} (first in {})", seen.value, seen.place));
        let remark = format!("{} is read as NULL", remarks.format(" and "));
        (!self.nulls.is_empty()).then(|| (self.nulls.keys().map(|null| null.to_string()).collect(), remark))
    }

    /// A remark for a column that is not text.
    pub fn about_blanks(&self) -> String {
        self.blank.any().iter().map(|it| format!("\"\" (first in {}) is read as NULL", it.place)).collect()
    }
}

/// `2019-` may mean the years from that one on, as well as an accountant's negative.
pub fn is_open_span(text: &str) -> bool {
    text.strip_suffix(['-', '\u{2013}']).is_some_and(|year| matches!(year.parse(), Ok(1800..2100)))
}
