//! How exact an answer must be, for the protocols whose requests have no place to say so.
//!
//! The same settings come as PostgreSQL's `SET` and start-up options, and as Flight SQL's headers.

use ballpark_cluster::QueryRequest;
use ballpark_error::{Code, Error, Result};
use ballpark_finalize::{Largest, Until, parse_share};

pub const SETTINGS: [&str; 4] = ["until", "largest", "confidence", "bounds"];

#[derive(Clone, Copy)]
pub struct Precision {
    pub until: Option<Until>,
    pub largest: Largest,
    pub confidence: f64,
    /// Some tools fail on a column that they did not ask for.
    pub bounds: bool,
    /// No setting: the most rows that the client has asked for, apart from its SQL.
    pub cap: Option<usize>,
}

impl Default for Precision {
    fn default() -> Self {
        let QueryRequest { until, largest, confidence, .. } = QueryRequest::default();
        Self { until, largest, confidence, bounds: true, cap: None }
    }
}

impl Precision {
    /// A cursor, a pager or a grid may show only the first rows, and those are the luckiest.
    pub fn first_rows(self) -> usize {
        const FIRST_ROWS: usize = 10;
        self.cap.map_or(FIRST_ROWS, |rows| rows.min(FIRST_ROWS))
    }

    pub fn with(mut self, name: &str, value: &str) -> Result<Self> {
        match (name, value.to_lowercase().as_str()) {
            ("until", "off" | "exact") => self.until = None,
            ("until", rules) => self.until = Some(rules.parse()?),
            ("largest", count) => self.largest = count.parse()?,
            ("confidence", share) => self.confidence = parse_share(share)?,
            ("bounds", "on" | "true") => self.bounds = true,
            ("bounds", "off" | "false") => self.bounds = false,
            ("bounds", _) => return Err(Error::user(Code::BadRequest, "ballpark.bounds is on or off")),
            _ => return Err(unknown_setting(&format!("ballpark.{name}"))),
        }
        Ok(self)
    }

    pub fn show(&self, name: &str) -> Option<String> {
        Some(match name {
            "until" => self.until.map_or("exact".into(), |until| until.to_string()),
            "largest" => self.largest.to_string(),
            "confidence" => self.confidence.to_string(),
            "bounds" => if self.bounds { "on" } else { "off" }.into(),
            _ => return None,
        })
    }
}

pub fn unknown_setting(name: &str) -> Error {
    let known = SETTINGS.map(|known| format!("ballpark.{known}")).join(", ");
    Error::user(Code::BadRequest, format!("there is no setting {name}; there are {known}"))
}
