//! What a client sends and gets back: as much of the JSON of `POST /v1/query` as the terminal needs.

pub use ballpark_cluster::{QueryRequest as Query, State};
use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value, json};

#[derive(Clone, Debug, Deserialize)]
pub struct Update {
    pub query_id: String,
    pub state: State,
    pub elapsed_ms: u64,
    pub resume: Option<String>,
    /// The fraction processed of each input, under its alias.
    #[serde(deserialize_with = "entries")]
    pub inputs: Vec<(String, f64)>,
    pub unreachable: Vec<u32>,
    pub columns: Vec<Column>,
    /// For each column, whether it has bounds until it is exact.
    #[serde(default)]
    pub estimated: Vec<bool>,
    /// For each column, whether it has no bounds and yet may change until it is exact. Empty if none does.
    #[serde(default)]
    pub provisional: Vec<bool>,
    pub rows: Vec<Vec<Cell>>,
    /// How many groups there are so far, of which `rows` may be only the first.
    pub groups: usize,
    /// The widest relative half-width among the largest groups. An answer is usable at 0.01.
    pub relative_error: Option<f64>,
    pub notice: Option<String>,
    pub error: Option<Failure>,
    /// The line as the coordinator sent it.
    #[serde(skip)]
    pub line: Vec<u8>,
}

impl Update {
    pub(super) fn parse(line: Vec<u8>) -> Result<Self> {
        let update: Self = serde_json::from_slice(&line).map_err(Error::bug)?;
        match update.error {
            Some(failure) => Err(failure.into()),
            None => Ok(Self { line, ..update }),
        }
    }

    /// Whether a column shows plain values that may yet change.
    pub fn is_provisional(&self, column: usize) -> bool {
        self.state != State::Exact && self.provisional.get(column) == Some(&true)
    }

    /// This update's state, and the rest from an earlier line.
    pub(super) fn with_answer_of(self, earlier: &[u8]) -> Result<Self> {
        let mut fields: Value = serde_json::from_slice(earlier).map_err(Error::bug)?;
        (fields["state"], fields["unreachable"]) = (json!(self.state), json!(self.unreachable));
        Self::parse(format!("{fields}\n").into_bytes())
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Column {
    pub name: String,
    #[serde(rename = "type")]
    pub sql_type: String,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "Value")]
pub enum Cell {
    Plain(Value),
    /// A missing bound means unbounded.
    Estimate {
        value: Option<f64>,
        low: Option<f64>,
        high: Option<f64>,
    },
}

impl From<Value> for Cell {
    fn from(cell: Value) -> Self {
        if !cell.is_object() {
            return Self::Plain(cell);
        }
        let [value, low, high] = ["value", "low", "high"].map(|part| cell[part].as_f64());
        Self::Estimate { value, low, high }
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Failure {
    pub code: Code,
    pub message: String,
    /// Whether another coordinator, or a later attempt, may succeed.
    pub transient: bool,
}

impl From<Failure> for Error {
    fn from(Failure { code, message, transient }: Failure) -> Self {
        if transient { Self::transient(code, message) } else { Self::user(code, message) }
    }
}

fn entries<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<(String, f64)>, D::Error> {
    let entries = Map::deserialize(from)?.into_iter();
    Ok(entries.map(|(alias, fraction)| (alias, fraction.as_f64().unwrap_or_default())).collect())
}
