//! Values that read as numbers or dates, but may be versions or codes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::kind::{Kind, Sighting, Value};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Versions {
    /// Like `2024.1.3`.
    pub like_dates: Sighting,
    /// Strings of JSON like `"1.9"`.
    like_fractions: Sighting,
    /// Those of them like `"1.10"`, which as a number would equal another version.
    with_trailing_zero: Sighting,
    /// Those like `"250.00"`, which are no versions, but as codes would equal `"250.0"`.
    with_zeros: Sighting,
    /// The numbers of digits that they have after the point.
    places: BTreeSet<usize>,
    /// Whether one is 100 or more, as few versions are.
    has_large: bool,
    /// Strings like `"1E5"`, which no program writes for a float.
    like_codes: Sighting,
    /// Strings like `"250.0"`.
    with_zero_fraction: Sighting,
    /// The numbers below 1,000 that were written so, and those that were written as `"250"`.
    pointed: BTreeSet<u16>,
    bare: BTreeSet<u16>,
    pub unquoted: Unquoted,
}

/// Fields of CSV, whose quotes may show nothing. People type prices as `2.5` and `2.50`, so it takes more to doubt these.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unquoted {
    /// Whether one is like `3`, `1.05`, `-1.5` or `1.75`, as versions seldom are.
    has_amounts: bool,
    has_fractions: bool,
    /// The whole parts of those like `1.9`, and of those like `1.10`.
    with_one_place: BTreeSet<u16>,
    with_last_zero: BTreeSet<u16>,
    last_zeros: Sighting,
    /// Like `12E3`. A program writes only one digit before the exponent.
    like_codes: Sighting,
}

impl Unquoted {
    pub fn add(&mut self, kind: Kind, value: Value) {
        let is_digits = |text: &str| text.bytes().all(|it| it.is_ascii_digit());
        if kind == Kind::Float
            && value.text.split_once('E').is_some_and(|(a, b)| a.len() > 1 && is_digits(a) && is_digits(b))
        {
            return self.like_codes.add(value);
        }
        self.has_fractions |= matches!(kind, Kind::Fraction | Kind::Float);
        if self.has_amounts {
            return;
        }
        match value.text.split_once('.').map(|(major, minor)| (major.parse(), minor.as_bytes())) {
            Some((Ok(major @ (0..100 | 2000..2100)), [_])) => _ = self.with_one_place.insert(major),
            Some((Ok(major @ (0..100 | 2000..2100)), [b'1'..=b'4', b'0'])) => {
                self.with_last_zero.insert(major);
                self.last_zeros.add(value);
            }
            Some((Ok(0..100 | 2000..2100), [b'1'..=b'4', _])) => {}
            _ => self.has_amounts = true,
        }
    }

    fn merge(&mut self, later: &Self) {
        self.has_amounts |= later.has_amounts;
        self.has_fractions |= later.has_fractions;
        self.with_one_place.extend(&later.with_one_place);
        self.with_last_zero.extend(&later.with_last_zero);
        self.last_zeros.merge(&later.last_zeros);
        self.like_codes.merge(&later.like_codes);
    }

    /// Whether a later field may make these look like versions. This is asked of every row.
    pub fn is_doubted_by(&self, field: &str) -> bool {
        matches!(field.as_bytes(), [.., b'.', b'1'..=b'4', b'0'])
            && field[..field.len() - 3].parse().is_ok_and(|major| self.with_one_place.contains(&major))
    }

    pub fn may_be_versions(&self) -> bool {
        !self.has_amounts && !self.with_one_place.is_empty()
    }

    fn changed_as_number(&self) -> Option<&Sighting> {
        let are_versions = !self.has_amounts && !self.with_one_place.is_disjoint(&self.with_last_zero);
        self.last_zeros
            .any()
            .filter(|_| are_versions)
            .or(self.like_codes.any().filter(|_| !self.has_fractions))
    }
}

impl Versions {
    pub fn add_date(&mut self, value: Value) {
        let is_unpadded = |part: &str| !part.starts_with('0') && part.parse::<u16>().is_ok();
        if value.text.find('.') == Some(4) && value.text.split('.').all(is_unpadded) {
            self.like_dates.add(value);
        }
    }

    /// For a string of JSON, or a field of CSV that is quoted as a text.
    pub fn add_quoted(&mut self, kind: Kind, value: Value) {
        match kind {
            Kind::Fraction => self.add_quoted_fraction(value),
            Kind::Integer => self.bare.extend(short(value.text)),
            Kind::Float if value.text.bytes().all(|it| it.is_ascii_digit() || b"eE".contains(&it)) => {
                self.like_codes.add(value)
            }
            _ => {}
        }
    }

    fn add_quoted_fraction(&mut self, value: Value) {
        let Some((major, minor)) = value.text.split_once('.') else { return };
        self.like_fractions.add(value);
        self.places.insert(minor.len());
        self.has_large |= major.len() > 2;
        if minor.ends_with('0') && !minor.starts_with('0') {
            self.with_trailing_zero.add(value);
        } else if minor.ends_with('0') && minor.len() > 1 {
            self.with_zeros.add(value);
        }
        if let Some(number) = short(major).filter(|_| minor.bytes().all(|digit| digit == b'0')) {
            self.with_zero_fraction.add(value);
            self.pointed.insert(number);
        }
    }

    pub fn merge(&mut self, later: &Self) {
        self.like_dates.merge(&later.like_dates);
        self.like_fractions.merge(&later.like_fractions);
        self.with_trailing_zero.merge(&later.with_trailing_zero);
        self.with_zeros.merge(&later.with_zeros);
        self.like_codes.merge(&later.like_codes);
        self.with_zero_fraction.merge(&later.with_zero_fraction);
        self.pointed.extend(&later.pointed);
        self.bare.extend(&later.bare);
        self.places.extend(&later.places);
        self.has_large |= later.has_large;
        self.unquoted.merge(&later.unquoted);
    }

    pub fn any(&self) -> Option<&Sighting> {
        self.like_fractions.any().or(self.like_dates.any())
    }

    /// Whether there are strings like `"1.9"` that are not known for amounts by their size and their equal places.
    pub fn may_be_among_numbers(&self) -> bool {
        self.like_fractions.count > 0 && (self.places.len() > 1 || !self.has_large)
    }

    /// A value whose spelling may matter, and which as a number would equal another.
    pub fn changed_as_number(&self) -> Option<&Sighting> {
        (self.with_trailing_zero.any().filter(|_| self.may_be_among_numbers()))
            .or(self.with_zeros.any().filter(|_| self.places.len() > 1))
            .or(self.with_zero_fraction.any().filter(|_| !self.pointed.is_disjoint(&self.bare)))
            .or(self.like_codes.any())
            .or(self.unquoted.changed_as_number())
    }

    /// One that may turn out so beside the rows that are not among these.
    pub fn suspect(&self) -> Option<&Sighting> {
        self.changed_as_number().or(self.with_zero_fraction.any().filter(|_| !self.bare.is_empty()))
    }
}

fn short(number: &str) -> Option<u16> {
    number.parse().ok().filter(|number| *number < 1000)
}
