//! When a query stops by itself: once each value is within a share of itself, within a width, or sure of its sign.
//!
//! Rounds are aimed at a relative error. So the other two rules give each cell the relative error that would be just as far
//! from its target: ±10 where ±5 is wanted is like 2% where 1% is.

use std::fmt;
use std::str::FromStr;

use ballpark_error::{Code, Error, Result};
use ballpark_estimate::{Width, loosest_target, target_for_a_sign};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::USABLE;
use crate::delta::Cell;

/// A value near zero says little of how much more must be read for its sign. So no round is aimed at an interval that is
/// narrower than the last by more than this.
const MOST_NARROWING: f64 = 3.0;

/// A value is close enough if it meets any one of these. It is written as `1%`, `±5` or `sign`, with commas between.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Value", into = "Value")]
pub struct Until {
    share: Option<f64>,
    width: Option<f64>,
    sign: bool,
}

impl Until {
    /// The relative error that stands for meeting it.
    pub fn target(self) -> f64 {
        self.share.unwrap_or(USABLE)
    }

    /// With no share so loose that luck would meet it.
    pub fn tightened(self, confidence: f64) -> Self {
        Self { share: self.share.map(|share| share.min(loosest_target(confidence))), ..self }
    }

    /// What a stop has shown of each value, if a relative error does not tell that.
    pub fn unless_a_share(self) -> Option<String> {
        let rules = [
            self.share.map(|share| format!("within ±{}%", (100.0 * share) as f32)),
            self.width.map(|width| format!("within ±{width}")),
            self.sign.then(|| "sure of their signs".into()),
        ];
        (self.width.is_some() || self.sign).then(|| rules.into_iter().flatten().join(" or "))
    }

    /// It is within the [target](Self::target) just if the cell is close enough.
    pub(crate) fn error_of(self, cell: &Cell, confidence: f64) -> Option<Width> {
        let by_width = self.width.and_then(|width| Some(cell.reach()?.map(|reach| reach / width)));
        let by_sign = cell.reach().zip(cell.value).filter(|_| self.sign).map(|(reach, value)| {
            let enough = (value.abs() * target_for_a_sign(confidence)).max(reach.stated / MOST_NARROWING);
            if reach.stated == 0.0 { reach } else { reach.map(|reach| reach / enough) }
        });
        let others =
            by_width.into_iter().chain(by_sign).map(|times| times.map(|times| times * self.target()));
        others.chain(self.share.and(cell.relative_half_width())).min_by(|a, b| a.stated.total_cmp(&b.stated))
    }
}

impl From<f64> for Until {
    fn from(share: f64) -> Self {
        Self { share: Some(share), ..Self::default() }
    }
}

impl FromStr for Until {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (mut until, mut is_repeated) = (Self::default(), false);
        let refuse = || {
            let message = format!("'{text}' is not a share like 1% or 0.01, a width like ±5 or +-5, or sign");
            Error::user(Code::BadRequest, message)
        };
        for rule in text.split(',').map(str::trim) {
            is_repeated |= match ["±", "+-", "+/-"].iter().find_map(|mark| rule.strip_prefix(mark)) {
                _ if rule.eq_ignore_ascii_case("sign") => std::mem::replace(&mut until.sign, true),
                Some(width) if !width.ends_with('%') => {
                    let width = width.trim().parse().ok().filter(|it: &f64| *it > 0.0 && it.is_finite());
                    until.width.replace(width.ok_or_else(refuse)?).is_some()
                }
                // After a width, a bare number is more likely the rest of it, as in ±1,000 or ±0,5.
                None if until.width.is_some() && !rule.ends_with('%') => true,
                share => {
                    until.share.replace(parse_share(share.unwrap_or(rule)).map_err(|_| refuse())?).is_some()
                }
            };
        }
        if is_repeated { Err(refuse()) } else { Ok(until) }
    }
}

impl TryFrom<Value> for Until {
    type Error = Error;

    fn try_from(value: Value) -> Result<Self> {
        match (value.as_str(), value.as_f64()) {
            (Some(text), _) => text.parse(),
            (_, Some(share)) if share > 0.0 => Ok(share.into()),
            _ => Err(Error::user(
                Code::BadRequest,
                "until must be above 0, such as 0.01 for 1%, or be \"±5\" or \"sign\"",
            )),
        }
    }
}

impl fmt::Display for Until {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (share, width) = (self.share.map(|it| it.to_string()), self.width.map(|it| format!("±{it}")));
        f.write_str(&[share, width, self.sign.then(|| "sign".into())].into_iter().flatten().join(", "))
    }
}

impl From<Until> for Value {
    fn from(until: Until) -> Self {
        match until {
            Until { share: Some(share), width: None, sign: false } => share.into(),
            _ => until.to_string().into(),
        }
    }
}

/// A share, written as `1%` or as `0.01`.
pub fn parse_share(text: &str) -> Result<f64> {
    let share = match text.trim().strip_suffix('%') {
        Some(percent) => percent.trim().parse().map(|percent: f64| percent / 100.0),
        None => text.trim().parse(),
    };
    let share = share.ok().filter(|share| *share > 0.0 && *share <= 1.0);
    share.ok_or_else(|| Error::user(Code::BadRequest, format!("'{text}' is not a share like 1% or 0.01")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_met(until: &str, value: f64, half: f64) -> bool {
        let (until, cell) = (Until::from_str(until).unwrap(), Cell { value: Some(value), ..Cell::default() });
        let cell = Cell { low: Some(value - half), high: Some(value + half), ..cell };
        until.error_of(&cell, 0.95).is_some_and(|error| error.stated <= until.target())
    }

    #[test]
    fn a_value_is_close_enough_by_any_one_rule() {
        assert!(is_met("±5", 0.0, 4.9) && !is_met("+-5", 1e6, 5.1));
        assert!(is_met("sign", -31.0, 10.0) && !is_met("sign", 29.0, 10.0) && !is_met("sign", 0.0, 1.0));
        assert!(is_met("sign, ±5", 0.0, 4.0) && is_met("±5, 1%", 1e3, 9.0) && !is_met("±1%", 10.0, 0.9));
    }

    #[test]
    fn it_is_read_as_it_is_written_and_nothing_else_is() {
        for text in ["0.01", "±0.5", "sign", "0.02, ±5, sign"] {
            let until = Until::from_str(text).unwrap();
            assert_eq!((until.to_string(), Until::try_from(Value::from(until))), (text.into(), Ok(until)));
        }
        for text in ["", "5", "±0", "±-1", "±inf", "±0,5", "±1,000", "1%, 2%", "signs"] {
            assert!(Until::from_str(text).is_err(), "{text}");
        }
    }
}
