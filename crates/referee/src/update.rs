//! One line of a query's stream, and what the contract requires of it given the line before.

use std::collections::{BTreeMap, HashMap};
use std::str::FromStr;

use anyhow::{Error, Result, anyhow, ensure};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::coverage::covers;
use crate::table::{key_of, number};
use crate::{Refusal, Table};

/// The widest half-width that is usable, as a share of the estimate.
const USABLE_ERROR: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Running,
    Waiting,
    Exact,
    Stopped,
    Cancelled,
    Failed,
}

impl State {
    pub fn is_last(self) -> bool {
        !matches!(self, Self::Running | Self::Waiting)
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Update {
    pub query_id: String,
    pub seq: u64,
    pub state: State,
    pub snapshot: u64,
    pub resume: Option<String>,
    pub inputs: BTreeMap<String, f64>,
    pub unreachable: Vec<Value>,
    pub error: Option<Refusal>,
    #[serde(flatten)]
    pub table: Table,
    /// The fields that the contract allows a server to add.
    #[serde(flatten)]
    pub extra: Map<String, Value>,
    /// As it was sent.
    #[serde(skip)]
    pub line: String,
}

impl FromStr for Update {
    type Err = Error;

    fn from_str(line: &str) -> Result<Self> {
        let update =
            serde_json::from_str(line).map_err(|error| anyhow!("{error} in the update {line:.300}"))?;
        Ok(Self { line: line.into(), ..update })
    }
}

/// An estimated cell that is bounded on both sides.
#[derive(Clone, Copy, Debug)]
pub struct Interval {
    pub value: f64,
    pub low: f64,
    pub high: f64,
}

impl Interval {
    pub fn of(cell: &Value) -> Option<Self> {
        let field = |name| cell.get(name)?.as_f64();
        Some(Self { value: field("value")?, low: field("low")?, high: field("high")? })
    }

    /// The half-width as a share of the estimate.
    pub fn error(self) -> f64 {
        if self.low == self.high { 0.0 } else { (self.high - self.low) / 2.0 / self.value.abs() }
    }

    pub(crate) fn is_tight(self) -> bool {
        self.error() <= USABLE_ERROR
    }
}

impl Update {
    pub fn states_an_interval(&self) -> bool {
        self.cells().any(|cell| Interval::of(cell).is_some())
    }

    /// An estimate without one cannot be usable.
    pub fn has_a_tight_cell(&self) -> bool {
        self.cells().filter_map(Interval::of).any(Interval::is_tight)
    }

    /// The engine's own word. It ranks the groups by their estimated sizes, so it may be wrong.
    pub fn claims_to_be_usable(&self) -> bool {
        let error = self.extra.get("relative_error").and_then(Value::as_f64);
        self.state == State::Exact || error.is_some_and(|error| error <= USABLE_ERROR)
    }

    /// The share of its intervals that hold their values in the exact answer, in the column where that is least. Rows meet
    /// by the columns that are neither estimated nor provisional. `None` if no interval can be judged so.
    pub fn coverage_of(&self, exact: &Table) -> Option<f64> {
        let (estimated, mut keys): (Vec<_>, Vec<_>) =
            (0..self.table.columns.len()).partition(|&at| self.extra["estimated"][at] == true);
        keys.retain(|&at| self.extra.get("provisional").is_none_or(|each| each[at] != true));
        let truths: HashMap<_, _> = exact.rows.iter().map(|row| (key_of(row, &keys), row)).collect();
        let share = |at: usize| {
            let holds = |row: &Vec<Value>| {
                Some(covers(Interval::of(&row[at])?, number(&truths.get(&key_of(row, &keys))?[at])?))
            };
            let held: Vec<_> = self.table.rows.iter().filter_map(holds).collect();
            (!held.is_empty()).then(|| held.iter().filter(|&&holds| holds).count() as f64 / held.len() as f64)
        };
        estimated.into_iter().filter_map(share).reduce(f64::min).filter(|_| truths.len() == exact.rows.len())
    }

    fn cells(&self) -> impl Iterator<Item = &Value> {
        self.table.rows.iter().flatten()
    }

    /// Holds this line to what each promises by itself.
    pub(crate) fn check(&self) -> Result<()> {
        let width = self.table.columns.len();
        ensure!(self.table.rows.iter().all(|row| row.len() == width), "a row does not match the columns");
        ensure!(self.error.is_some() == (self.state == State::Failed), "an error belongs to `failed` alone");
        for (input, fraction) in &self.inputs {
            ensure!((0.0..=1.0).contains(fraction), "the fraction of {input} is {fraction}");
            ensure!(self.state != State::Exact || *fraction == 1.0, "exact with {fraction} of {input}");
        }
        ensure!(
            self.state != State::Exact || !self.cells().any(Value::is_object),
            "an exact cell has bounds"
        );
        let inverted = self.cells().filter_map(Interval::of).find(|interval| interval.low > interval.high);
        ensure!(inverted.is_none(), "{inverted:?} is inside out");
        Ok(())
    }

    /// What the next line is checked against: this one without its rows.
    pub(crate) fn progress(&self) -> Progress {
        Progress { snapshot: self.snapshot, inputs: self.inputs.clone(), resume: self.resume.clone() }
    }
}

pub(crate) struct Progress {
    snapshot: u64,
    inputs: BTreeMap<String, f64>,
    pub resume: Option<String>,
}

impl Progress {
    pub fn must_precede(&self, next: &Update) -> Result<()> {
        ensure!(self.snapshot == next.snapshot, "the snapshot changed in mid-query");
        for (input, before) in &self.inputs {
            let after = next.inputs.get(input);
            ensure!(after >= Some(before), "the fraction of {input} went from {before} to {after:?}");
        }
        Ok(())
    }
}
