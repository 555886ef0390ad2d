//! What the catalog keeps of a table's retention: what an admin has declared, and how far its count has come.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Retention {
    /// For how long rows are kept, as an SQL interval.
    pub interval: String,
    /// The longest step between days with rows that is taken unasked, if one has been declared.
    pub max_gap_days: Option<u32>,
}

/// It is stored as one text, such as `90 days/31`, since stored catalogs have a bare interval in its place.
impl From<String> for Retention {
    fn from(stored: String) -> Self {
        let (interval, gap) = stored.split_once('/').unwrap_or((&stored, ""));
        Self { interval: interval.into(), max_gap_days: gap.parse().ok() }
    }
}

impl From<Retention> for String {
    fn from(Retention { interval, max_gap_days }: Retention) -> Self {
        match max_gap_days {
            Some(days) => format!("{interval}/{days}"),
            None => interval,
        }
    }
}

/// The day from which a table's retention counts back. Days are counted from 1970.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredReckoning", into = "StoredReckoning")]
pub struct Reckoning {
    pub day: i64,
    /// The day from which it has come here with no long gap. A confirmation puts this before every date.
    pub since: i64,
    /// The table's newest day, if that lies beyond a gap which no admin has confirmed. It is `day` itself if one just has.
    pub jumped_to: Option<i64>,
}

impl Reckoning {
    pub fn starting_on(day: i64) -> Self {
        Self { day, since: day, jumped_to: None }
    }

    pub fn confirmed_on(day: i64) -> Self {
        Self { day, since: i64::MIN, jumped_to: Some(day) }
    }

    pub fn is_just_confirmed(&self) -> bool {
        self.jumped_to == Some(self.day)
    }

    pub fn moved_to(&self, day: i64) -> Self {
        Self { day, since: self.since.min(day), jumped_to: None }
    }
}

/// Stored catalogs have a list of the days that it has come by, oldest first.
type StoredReckoning = (i64, Vec<i64>, Option<i64>);

impl From<StoredReckoning> for Reckoning {
    fn from((day, earlier, jumped_to): StoredReckoning) -> Self {
        Self { day, since: earlier.first().copied().unwrap_or(day), jumped_to }
    }
}

impl From<Reckoning> for StoredReckoning {
    fn from(Reckoning { day, since, jumped_to }: Reckoning) -> Self {
        (day, vec![since], jumped_to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_as<T: serde::de::DeserializeOwned>(stored: impl Serialize) -> T {
        postcard::from_bytes(&postcard::to_stdvec(&stored).unwrap()).unwrap()
    }

    #[test]
    fn both_are_read_from_what_format_17_has() {
        let plain = Retention { interval: "90 days".into(), max_gap_days: None };
        assert_eq!(read_as::<Retention>("90 days"), plain);
        let sparse = Retention { max_gap_days: Some(31), ..plain };
        assert_eq!(read_as::<Retention>(&sparse), sparse);

        let held = Reckoning { day: 30, since: 28, jumped_to: Some(700) };
        assert_eq!(read_as::<Reckoning>((30i64, vec![28i64, 29], Some(700i64))), held);
        assert_eq!(read_as::<Reckoning>(Reckoning::confirmed_on(9)), Reckoning::confirmed_on(9));
    }
}
