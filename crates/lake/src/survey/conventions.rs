//! Settling how a column writes its numbers and dates.
//!
//! A flag decides first, then a value of the column that can be read in only one way, and then such values in the other
//! columns, if they all agree. A value that can still be read in two ways is refused, with the flag that settles it.

use arrow::datatypes::DataType;
use ballpark_error::Result;
use itertools::Itertools;

use super::evidence::{Dates, Evidence, Numbers};
use super::kind::{Kind, Sighting, refusal};
use super::names::{is_named_like_a_date, is_named_like_a_version};
use crate::options::{DateStyle, DecimalMark, TextOptions};
use crate::read::notation::{Decimals, LEDGER_SIDES, Notation, PERCENT, may_be_same_unit};
use crate::read::values::{DATES_ADVICE, DECIMAL_ADVICE, PERCENT_ADVICE, TIMESTAMP, span_advice};

/// What the flags say, and what all the columns of a load show together.
pub struct Conventions<'a> {
    options: &'a TextOptions,
    marks: Vec<DecimalMark>,
    orders: Vec<DateStyle>,
    has_semicolons: bool,
    has_sure_comma: bool,
}

impl<'a> Conventions<'a> {
    /// Each column comes with whether a flag or the table makes it text.
    pub fn new<'b>(
        columns: impl Iterator<Item = (&'b Evidence, bool)> + Clone,
        options: &'a TextOptions,
    ) -> Self {
        let has_semicolons = columns.clone().any(|(it, _)| it.numbers.has_semicolons);
        // What looks like a number among texts or codes shows nothing.
        let columns = columns.filter(|(_, is_text)| !is_text).map(|(it, _)| it);
        let typed = columns.filter(|it| !it.has(Kind::Text) && it.numbers.maybe_codes.count < it.count());
        Self {
            options,
            marks: typed
                .clone()
                .flat_map(|it| marks_of(&it.numbers))
                .map(|(mark, _)| mark)
                .unique()
                .collect(),
            orders: typed
                .clone()
                .flat_map(|it| orders_of(&it.dates))
                .map(|(order, _)| order)
                .unique()
                .collect(),
            has_semicolons,
            has_sure_comma: typed.clone().any(|it| it.numbers.has_sure_comma),
        }
    }

    /// The type of a column that nothing else gives one, and why.
    pub fn choose(&self, name: &str, evidence: &Evidence) -> Result<(DataType, String)> {
        let Evidence { numbers, versions, .. } = evidence;
        if let Some(seen) = versions.any().filter(|_| is_named_like_a_version(name)) {
            return Ok((DataType::Utf8View, format!("{seen}, which is taken for a version")));
        }
        if evidence.has_only_digits_as_text() {
            return Ok((DataType::Utf8View, "its cells are texts".into()));
        }
        let mark = if let Decimals::Known(mark) = self.decimals(numbers) { mark } else { DecimalMark::Point };
        if !evidence.has(Kind::Text) {
            self.require_one_mark(name, numbers)?;
        }
        let tally = evidence.tally(mark);
        let (data_type, why) = tally.choose(name)?;
        if let Some(seen) = versions.like_dates.any().filter(|seen| seen.count == evidence.count()) {
            let advice = format!("give --type {name}=VARCHAR or --type {name}=DATE");
            return Err(refusal(name, format!("{seen}, which may be a version or a date"), advice));
        }
        if !data_type.is_numeric() {
            return Ok((data_type, why));
        }
        let as_number = format!("--type {name}={}", ballpark_sql::type_name(&data_type));
        if numbers.maybe_codes.count == evidence.count() {
            let why = format!("{}, which may be a code or an amount", numbers.maybe_codes);
            return Err(refusal(name, why, format!("give --type {name}=VARCHAR or {as_number}")));
        }
        if numbers.maybe_open_spans.count == numbers.rewritten.count.max(1) && data_type.is_integer() {
            let why = format!("{}, which may be a span of years or an amount", numbers.maybe_open_spans);
            return Err(refusal(name, why, format!("give --type {name}=VARCHAR or {as_number}")));
        }
        if numbers.maybe_lists.count == numbers.rewritten.count.max(1)
            && self.options.decimal.is_none()
            && numbers.only_point.count > 0
            && data_type.is_integer()
        {
            let why = format!("{}, which may be a list or an amount", numbers.maybe_lists);
            return Err(refusal(name, why, format!("give --type {name}=VARCHAR or {as_number}")));
        }
        if let Some(seen) =
            versions.changed_as_number().filter(|_| !tally.has_amounts && numbers.rewritten.count == 0)
        {
            let why = format!("{seen}, which may be a version or an amount");
            return Err(refusal(name, why, format!("give --type {name}=VARCHAR or {as_number}")));
        }
        if numbers.has_non_serial || !numbers.units.is_empty() || !is_named_like_a_date(name) {
            return Ok((data_type, why));
        }
        if self.options.dates != Some(DateStyle::Serial) {
            let advice = format!("give --dates serial to read them so, or {as_number} to keep the numbers");
            return Err(refusal(name, "its numbers may be dates, as a spreadsheet's serial numbers", advice));
        }
        Ok((
            if data_type.is_integer() { DataType::Date32 } else { TIMESTAMP },
            "serial numbers of days".into(),
        ))
    }

    /// The notation of a column of this type, and a remark on it.
    pub fn notation(
        &self,
        name: &str,
        evidence: &Evidence,
        data_type: &DataType,
        is_named: bool,
    ) -> Result<(Notation, String)> {
        let Evidence { numbers, dates, spaces, .. } = evidence;
        let own_order = orders_of(dates).next().map(|(order, _)| order);
        let notation = Notation {
            decimals: self.decimals(numbers),
            unit: numbers.units.keys().next().copied().unwrap_or_default().into(),
            percent: self.options.percent,
            dates: self.options.dates.or(own_order).or(self.orders.iter().copied().exactly_one().ok()),
            has_short_years: self.options.dates.is_some(),
            has_short_offsets: is_named,
            trims: self.options.trim_spaces == Some(true),
            has_formulas: evidence.has_only_formulas(),
            counts_from_1904: false,
        };
        let read_as = |seen: &Sighting, plain: Option<String>| {
            Some(format!("{:?} is read as {}", seen.value, plain.filter(|plain| *plain != seen.value)?))
        };
        let remark = if data_type.is_numeric() {
            self.require_one_mark(name, numbers)?;
            self.require_clear_numbers(name, evidence, notation.decimals)?;
            let examples = [&numbers.either, &numbers.plain_either, &numbers.rewritten];
            examples.into_iter().find_map(|seen| read_as(seen, notation.number(&seen.value)))
        } else if data_type.is_temporal() {
            if let Some(seen) = dates.maybe_spans.any().filter(|_| !is_named) {
                return Err(refusal(name, seen, span_advice(name)));
            }
            self.require_clear_dates(name, dates, notation.dates)?;
            let examples =
                [&dates.short_years, &dates.either, &dates.only_day_first, &dates.only_month_first];
            examples.into_iter().find_map(|seen| read_as(seen, notation.date(&seen.value)))
        } else if notation.has_formulas {
            Some(r#"the marks of formulas such as ="01" are left out"#.into())
        } else if self.options.trim_spaces.is_some() {
            None
        } else if let Some(label) = spaces.split_label() {
            let why = format!("{label}, which other rows have without the spaces");
            return Err(refusal(
                name,
                why,
                "give --trim-spaces yes to drop the spaces around texts, or --trim-spaces no to keep them",
            ));
        } else {
            spaces
                .padded
                .any()
                .map(|seen| format!("{seen}, whose spaces are kept unless you give --trim-spaces yes"))
        };
        Ok((notation, remark.unwrap_or_default()))
    }

    fn decimals(&self, numbers: &Numbers) -> Decimals {
        let own = marks_of(numbers).max_by_key(|(_, seen)| seen.count).map(|(mark, _)| mark);
        match (self.options.decimal.or(own), &self.marks[..]) {
            // Other columns do not outweigh the delimiter, since they may hold what another program wrote.
            (None, [DecimalMark::Point]) if self.has_semicolons => Decimals::Plain,
            (Some(mark), _) | (None, &[mark @ DecimalMark::Point]) => Decimals::Known(mark),
            (None, &[mark]) if self.has_semicolons => Decimals::Known(mark),
            (None, []) if !self.has_semicolons => Decimals::Plain,
            _ => Decimals::Unknown,
        }
    }

    fn require_one_mark(&self, name: &str, numbers: &Numbers) -> Result<()> {
        let why = match (&marks_of(numbers).collect_vec()[..], self.options.decimal) {
            ([(_, point), (_, comma)], _) => {
                format!("{point} and {comma}, which differ in their decimal separator")
            }
            ([(mark, seen)], Some(given)) if *mark != given => {
                format!("{seen}, whose separator is not that of --decimal")
            }
            _ => return Ok(()),
        };
        Err(refusal(name, why, mend_or_keep(name)))
    }

    fn require_clear_numbers(&self, name: &str, evidence: &Evidence, decimals: Decimals) -> Result<()> {
        let numbers = &evidence.numbers;
        // Files with different delimiters come from different programs, so one shows nothing of another.
        let is_mixed =
            numbers.has_semicolons && numbers.has_other_delimiters && self.options.decimal.is_none();
        let doubtful = match if is_mixed { Decimals::Unknown } else { decimals } {
            Decimals::Known(_) => None,
            Decimals::Plain if !numbers.thousands.are_likely() => numbers.either.any(),
            Decimals::Plain | Decimals::Unknown => numbers.either.any().or(numbers.plain_either.any()),
        };
        if let Some(seen) = doubtful {
            let why = format!("{seen}, which may have a thousands separator or a decimal one");
            return Err(refusal(name, why, DECIMAL_ADVICE));
        }
        if let Some(seen) = numbers.only_comma.any()
            && !(numbers.has_sure_comma || self.has_sure_comma || self.options.decimal.is_some())
        {
            let advice = format!("give --decimal comma, or --type {name}=VARCHAR");
            return Err(refusal(
                name,
                format!("{seen}, which may have a decimal comma or be a list"),
                advice,
            ));
        }
        if let Some(seen) = LEDGER_SIDES.iter().find_map(|side| numbers.units.get(side)) {
            let advice = format!("write the negative amounts with a minus, or give --type {name}=VARCHAR");
            return Err(refusal(name, format!("{seen}, a credit or debit whose sign is unknown"), advice));
        }
        match numbers.units.iter().dedup_by(|a, b| may_be_same_unit(a.0, b.0)).collect_vec()[..] {
            [(_, one), (_, other), ..] => Err(refusal(
                name,
                format!("{one} and {other}, which differ in their currency or unit"),
                format!(
                    "mend that, or give --type {name}=VARCHAR to keep the text; to store the numbers side by side, load \
                     each currency by itself, with the column's type in --type"
                ),
            )),
            [(&PERCENT, seen)] if self.options.percent.is_none() => Err(refusal(name, seen, PERCENT_ADVICE)),
            _ => Ok(()),
        }
    }

    fn require_clear_dates(&self, name: &str, dates: &Dates, style: Option<DateStyle>) -> Result<()> {
        if let Some(seen) = dates.unreadable.any() {
            let why =
                format!("{seen}, whose time or time zone is unknown (a zone is like +02:00 or Europe/Oslo)");
            return Err(refusal(name, why, mend_or_keep(name)));
        }
        if let [(_, day), (_, month)] = orders_of(dates).collect_vec()[..] {
            let why = format!("{day}, a date with the day first, but {month}, with the month first");
            return Err(refusal(name, why, mend_or_keep(name)));
        }
        if let Some(seen) = dates.short_years.any().filter(|_| self.options.dates.is_none()) {
            let advice =
                format!("give its order with --dates dmy, mdy or ymd, or give --type {name}=VARCHAR");
            return Err(refusal(name, format!("{seen}, a date whose year has only two digits"), advice));
        }
        match dates.either.any().filter(|_| style.is_none()) {
            Some(seen) => {
                Err(refusal(name, format!("{seen}, a date whose day or month may be first"), DATES_ADVICE))
            }
            None => Ok(()),
        }
    }
}

fn mend_or_keep(name: &str) -> String {
    format!("mend that, load files that differ one at a time, or give --type {name}=VARCHAR to keep the text")
}

/// Each decimal separator that some value needs, with the first such value.
fn marks_of(numbers: &Numbers) -> impl Iterator<Item = (DecimalMark, &Sighting)> {
    let proofs = [(DecimalMark::Point, &numbers.only_point), (DecimalMark::Comma, &numbers.only_comma)];
    proofs.into_iter().filter(|(_, seen)| seen.count > 0)
}

/// Each order that some date needs, with the first such date.
fn orders_of(dates: &Dates) -> impl Iterator<Item = (DateStyle, &Sighting)> {
    let proofs = [(DateStyle::Dmy, &dates.only_day_first), (DateStyle::Mdy, &dates.only_month_first)];
    proofs.into_iter().filter(|(_, seen)| seen.count > 0)
}
