//! How long the analysts waited, as a table of percentiles.

use std::fmt;
use std::time::Duration;

use itertools::Itertools;

use crate::{HEADLINE, MIX};

/// So many of the longest waits are named, to be looked up in the coordinators' logs.
const LONGEST_NAMED: usize = 5;

#[derive(Clone)]
pub struct Wait {
    pub query: &'static str,
    pub query_id: String,
    /// Since the analysts began.
    pub sent: Duration,
    pub seconds: f64,
}

impl Wait {
    pub fn endless(query: &'static str, sent: Duration) -> Self {
        Self { query, query_id: "no id".into(), sent, seconds: f64::INFINITY }
    }
}

#[derive(Default)]
pub struct Waits(pub Vec<Wait>);

impl Waits {
    fn of(&self, query: Option<&str>) -> Vec<f64> {
        let chosen = self.0.iter().filter(|wait| query.is_none_or(|query| wait.query == query));
        chosen.map(|wait| wait.seconds).collect()
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let longest = self.0.iter().k_largest_by(LONGEST_NAMED, |a, b| a.seconds.total_cmp(&b.seconds));
        for Wait { query, query_id, sent, seconds } in longest {
            writeln!(f, "{seconds:.3} s for {query_id}, {query}, sent after {sent:.1?}")?;
        }
        writeln!(f, "{:<26} queries    p50 s    p95 s    p99 s    max s", "to usable")?;
        let names = self.0.iter().map(|wait| wait.query).sorted_by_key(|name| place(name)).dedup();
        for query in names.map(Some).chain([None]) {
            let (name, waits) = (query.unwrap_or("the mix"), self.of(query));
            let [p50, p95, p99, max] = [0.5, 0.95, 0.99, 1.0].map(|share| percentile(&waits, share));
            writeln!(f, "{name:<26} {:7} {p50:8.3} {p95:8.3} {p99:8.3} {max:8.3}", waits.len())?;
        }
        let [mix, headline] = [None, Some(HEADLINE.name)].map(|query| percentile(&self.of(query), 0.99));
        write!(f, "p99 to usable: mix {mix:.3} s")?;
        if headline.is_nan() { Ok(()) } else { write!(f, ", headline {headline:.3} s") }
    }
}

/// Queries are listed in the order of the mix, and others by name.
pub fn place(name: &'static str) -> (Option<usize>, &'static str) {
    (MIX.iter().position(|query| query.name == name), name)
}

/// The least value that `share` of them do not exceed. NaN if there are none.
pub fn percentile(values: &[f64], share: f64) -> f64 {
    let place = (values.len() as f64 * share).ceil() as usize;
    values.iter().copied().sorted_by(f64::total_cmp).nth(place.saturating_sub(1)).unwrap_or(f64::NAN)
}
