//! Values that read as numbers or dates, but may be versions.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::kind::{Kind, Sighting, Value};

#[derive(Default)]
pub struct Versions {
    /// Like `2024.1.3`.
    pub like_dates: Sighting,
    /// Strings of JSON like `"1.9"`.
    like_fractions: Sighting,
    /// Those of them like `"1.10"`, which as a number would equal another version.
    with_trailing_zero: Sighting,
    /// The numbers of digits that they have after the point.
    places: BTreeSet<usize>,
    /// Whether one is 100 or more, as few versions are.
    has_large: bool,
}

impl Versions {
    pub fn add_date(&mut self, value: Value) {
        let is_unpadded = |part: &str| !part.starts_with('0') && part.parse::<u16>().is_ok();
        if value.text.find('.') == Some(4) && value.text.split('.').all(is_unpadded) {
            self.like_dates.add(value);
        }
    }

    pub fn add_quoted_fraction(&mut self, value: Value) {
        let Some((major, minor)) = value.text.split_once('.') else { return };
        self.like_fractions.add(value);
        self.places.insert(minor.len());
        self.has_large |= major.len() > 2;
        if minor.ends_with('0') && !minor.starts_with('0') {
            self.with_trailing_zero.add(value);
        }
    }

    pub fn merge(&mut self, later: &Self) {
        self.like_dates.merge(&later.like_dates);
        self.like_fractions.merge(&later.like_fractions);
        self.with_trailing_zero.merge(&later.with_trailing_zero);
        self.places.extend(&later.places);
        self.has_large |= later.has_large;
    }

    pub fn any(&self) -> Option<&Sighting> {
        self.like_fractions.any().or(self.like_dates.any())
    }

    /// Whether there are strings like `"1.9"`, and nothing shows them to be amounts.
    pub fn may_be_among_numbers(&self) -> bool {
        self.like_fractions.any().is_some() && !self.are_like_amounts()
    }

    /// Amounts are known by their size and their equal places.
    fn are_like_amounts(&self) -> bool {
        self.places.len() == 1 && self.has_large
    }

    /// A value whose last zero may matter. It does not among amounts.
    pub fn changed_as_number(&self) -> Option<&Sighting> {
        self.with_trailing_zero.any().filter(|_| !self.are_like_amounts())
    }
}

/// Looks for versions among all the strings of JSON that go into a column of numbers, since a survey sees only the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VersionCheck {
    /// The type was guessed from some rows, which had these two of [`Versions`].
    Guessed { places: BTreeSet<usize>, has_large: bool },
    /// The type is the table's. Somebody chose it, or its first rows were plainly numbers, so the values must have neither mark of amounts.
    Given,
}

impl VersionCheck {
    pub fn after(Versions { places, has_large, .. }: &Versions) -> Self {
        Self::Guessed { places: places.clone(), has_large: *has_large }
    }

    /// The first of the strings that may be a version, and as a number would equal another.
    pub fn first_changed<'a>(&self, strings: impl Iterator<Item = &'a str> + Clone) -> Option<String> {
        strings.clone().find(|text| text.ends_with('0'))?;
        let mut seen = Versions::default();
        for text in strings.map(str::trim_ascii) {
            match Kind::of(text) {
                Kind::Fraction => seen.add_quoted_fraction(Value { text, place: None }),
                // It has a currency or a thousands separator.
                Kind::Text if super::kind::is_number_or_date(text) => return None,
                _ => {}
            }
        }
        match self {
            Self::Guessed { places, has_large } => {
                seen.merge(&Versions { places: places.clone(), has_large: *has_large, ..Versions::default() })
            }
            Self::Given if seen.has_large || seen.places.len() == 1 => return None,
            Self::Given => {}
        }
        seen.changed_as_number().map(|it| it.value.clone())
    }
}
