//! Values that read as numbers or dates, but may be versions.

use std::collections::BTreeSet;

use super::kind::{Sighting, Value};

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

    /// A value whose last zero may matter. It does not among amounts, which are known by their size and their equal places.
    pub fn changed_as_number(&self) -> Option<&Sighting> {
        self.with_trailing_zero.any().filter(|_| self.places.len() > 1 || !self.has_large)
    }
}
