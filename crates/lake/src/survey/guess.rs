//! Holding the rest of a load to what its sample showed.
//!
//! A value that does not fit its type cannot be missed. The values here do fit, but a survey that had seen them might have chosen
//! another type, or refused. These checks decide nothing: they only call for a survey of every row, which does.

use arrow::datatypes::DataType;
use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::evidence::{Evidence, Thousands, is_open_span, is_usual_null};
use super::kind::{Kind, TextLimits, Value, is_number_or_date};
use super::versions::Versions;
use super::wider;
use crate::read::nested::Leaf;
use crate::read::notation::Decimals;
use crate::reading::{Column, Origin};

/// Telling a number in any notation from a text is slow, so the share of numbers in a batch is judged by about so many values.
const JUDGED_VALUES: usize = 200;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Guess {
    /// Whether the column's type is from the sample.
    has_chosen_type: bool,
    /// Present if its values made it text.
    text: Option<TextLimits>,
    /// Present if it has labels. These are the hashes of those that had spaces around them, in order.
    padded_labels: Option<Vec<u64>>,
    /// Present if quoted values might prove its numbers to be versions or codes.
    versions: Option<Versions>,
    /// Present if only habit would say that a `1.250` in it is a fraction.
    thousands: Option<Thousands>,
}

impl Guess {
    pub(super) fn new(column: &Column, evidence: &Evidence, is_new: bool, may_be_versions: bool) -> Self {
        let (is_text, is_guessed) =
            (column.data_type == DataType::Utf8View, column.origin == Origin::Guessed);
        let (is_numeric, numbers) = (column.data_type.is_numeric(), &evidence.numbers);
        let is_plain = is_numeric && numbers.rewritten.count == 0;
        let is_by_habit = column.notation.decimals == Decimals::Plain && !column.data_type.is_integer();
        Self {
            has_chosen_type: is_new && column.origin != Origin::Named,
            text: evidence.text_limits().filter(|_| is_text && is_guessed),
            padded_labels: evidence.spaces.padded_labels().filter(|_| is_text),
            versions: (is_plain && (is_guessed || may_be_versions)).then(|| evidence.versions.clone()),
            thousands: (is_numeric && is_by_habit).then_some(numbers.thousands),
        }
    }
}

impl Column {
    pub(crate) fn check_leaf(&self, leaf: &Leaf) -> Result<()> {
        let is_covered = || {
            let widest = leaf.stored_type().ok().and_then(|its| wider(&self.data_type, &its));
            widest.as_ref() == Some(&self.data_type) && leaf.logical_type == self.logical_type
        };
        let is_foreseen = !self.guess.has_chosen_type || leaf.data_type.is_null() || is_covered();
        let unit = &self.notation.unit;
        let has_other_unit = !unit.is_empty() && leaf.tick_in(self).is_some_and(|tick| tick != unit);
        if is_foreseen && !has_other_unit { Ok(()) } else { Err(self.doubt(&leaf.data_type.to_string())) }
    }

    /// For the values of a batch of CSV or JSON.
    pub(crate) fn check_values<'a>(&self, values: impl Iterator<Item = &'a str> + Clone) -> Result<()> {
        let is_value =
            |text: &&str| !text.is_empty() && !is_usual_null(text) && !self.nulls.iter().any(|it| it == text);
        let values = values.map(str::trim_ascii);
        if let Some(TextLimits { marks, share_of_numbers }) = &self.guess.text {
            let unmarked =
                || values.clone().find(|text| !marks.iter().any(|it| it == text) && is_value(text));
            if !marks.is_empty()
                && let Some(number) = unmarked().filter(|it| is_number_or_date(it))
            {
                return Err(self.doubt(number));
            }
            let step = (values.clone().count() / JUDGED_VALUES) | 1;
            let (numbers, texts): (Vec<_>, Vec<_>) =
                values.clone().step_by(step).filter(is_value).partition(|it| is_number_or_date(it));
            if let Some(number) = numbers.first()
                && numbers.len() as f64 >= share_of_numbers * (numbers.len() + texts.len()) as f64
            {
                return Err(self.doubt(number));
            }
        }
        if let Some(Versions { unquoted, .. }) = &self.guess.versions
            && unquoted.may_be_versions()
            && let Some(text) = values.clone().find(|it| unquoted.is_doubted_by(it))
        {
            return Err(self.doubt(text));
        }
        if self.guess.versions.is_some()
            && self.data_type.is_integer()
            && let Some(text) = values.clone().find(|it| is_open_span(it))
        {
            return Err(self.doubt(text));
        }
        Ok(())
    }

    /// For fields of CSV, and strings of JSON.
    pub(crate) fn check_thousands<'a>(&self, texts: impl Iterator<Item = &'a str>) -> Result<()> {
        let Some(sample) = self.guess.thousands else { return Ok(()) };
        let mut thousands = sample;
        for text in texts.map(str::trim_ascii).filter(|text| !self.nulls.iter().any(|it| it == text)) {
            thousands.add(text);
            if thousands.are_likely() || thousands.have_news_for(sample) {
                return Err(self.doubt(text));
            }
        }
        Ok(())
    }

    /// For fields of CSV, if no flag says what becomes of their spaces.
    pub(crate) fn check_spaces<'a>(&self, mut fields: impl Iterator<Item = &'a str>) -> Result<()> {
        let Some(padded) = &self.guess.padded_labels else { return Ok(()) };
        let was_padded =
            |label: &str| !padded.is_empty() && padded.binary_search(&xxh3_64(label.as_bytes())).is_ok();
        let is_unlike = |field: &&str| {
            let label = field.trim();
            !label.is_empty() && (label.len() < field.len()) != was_padded(label)
        };
        fields.find(is_unlike).map_or(Ok(()), |field| Err(self.doubt(field)))
    }

    /// For strings of JSON, and fields of CSV that are quoted as texts.
    pub(crate) fn check_strings<'a>(&self, strings: impl Iterator<Item = &'a str>) -> Result<()> {
        let Some(mut versions) = self.guess.versions.clone() else { return Ok(()) };
        for text in strings.map(str::trim_ascii) {
            versions.add_quoted(Kind::of(text), Value { text, place: None });
        }
        versions.suspect().map_or(Ok(()), |seen| Err(self.doubt(&seen.value)))
    }

    pub(crate) fn doubt(&self, value: &str) -> Error {
        let message = format!(
            "column {:?} has {:?}, unlike the rows that were looked at",
            self.name,
            format!("{value:.60}")
        );
        Error::user(Code::SampleInDoubt, message)
    }
}
