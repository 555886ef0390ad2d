//! A result as JSON values, and what it takes for two engines' results to be the same: decimals and
//! integers identical, doubles within one part in 10^9.

use std::borrow::Cow;
use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use serde_json::Value;

pub type Row = Vec<Value>;

#[derive(Clone, Debug, Deserialize)]
pub struct Column {
    pub name: String,
    #[serde(rename = "type")]
    pub type_name: String,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Table {
    #[serde(default)]
    pub columns: Vec<Column>,
    #[serde(default)]
    pub rows: Vec<Row>,
}

/// Whatever can give a query's exact answer.
pub trait Oracle: Sync {
    fn answer(&self, sql: &str) -> Result<Table>;
}

impl Column {
    fn is_float(&self) -> bool {
        ["DOUBLE", "FLOAT", "REAL"].contains(&self.type_name.as_str())
    }
}

impl Table {
    /// Requires the same rows as `truth`, whose column types decide how closely values must agree.
    pub fn must_equal(&self, truth: &Table, ordered: bool) -> Result<()> {
        let (got, wanted) = (self.columns.len(), truth.columns.len());
        ensure!(got == wanted, "{got} columns, not {wanted}");
        let (got, wanted) = (self.rows.len(), truth.rows.len());
        ensure!(got == wanted, "{got} rows, not {wanted}");
        if ordered {
            let mut pairs = self.rows.iter().zip(&truth.rows);
            return match pairs.find(|(got, wanted)| !truth.same_row(got, wanted)) {
                Some((got, wanted)) => bail!("{} is not {}", show(got), show(wanted)),
                None => Ok(()),
            };
        }

        // Floats cannot be hashed to a tolerance, so rows meet by their other columns.
        let others: Vec<usize> = (0..truth.columns.len()).filter(|&i| !truth.columns[i].is_float()).collect();
        let mut unmatched: HashMap<String, Vec<&Row>> = HashMap::new();
        for row in &self.rows {
            unmatched.entry(key_of(row, &others)).or_default().push(row);
        }
        for wanted in &truth.rows {
            let candidates = unmatched.entry(key_of(wanted, &others)).or_default();
            match candidates.iter().position(|got| truth.same_row(got, wanted)) {
                Some(at) => candidates.swap_remove(at),
                None => {
                    let alike =
                        |got: &&Row| got.iter().zip(wanted).filter(|(a, b)| spell(a) == spell(b)).count();
                    let nearest = self.rows.iter().max_by_key(alike).unwrap_or(wanted);
                    bail!("no row is {}; the nearest is {}", show(wanted), show(nearest))
                }
            };
        }
        Ok(())
    }

    fn same_row(&self, got: &Row, wanted: &Row) -> bool {
        self.columns.iter().zip(got.iter().zip(wanted)).all(|(column, (got, wanted))| {
            match (column.is_float(), number(got), number(wanted)) {
                (true, Some(got), Some(wanted)) => close(got, wanted),
                _ => got.is_null() == wanted.is_null() && spell(got) == spell(wanted),
            }
        })
    }
}

pub(crate) fn close(got: f64, wanted: f64) -> bool {
    got == wanted
        || (got.is_nan() && wanted.is_nan())
        || (wanted.is_finite() && (got - wanted).abs() <= 1e-9 * wanted.abs().max(1e-3))
}

/// Decimals, large integers and floats that JSON cannot hold all travel as strings.
pub(crate) fn number(value: &Value) -> Option<f64> {
    value.as_f64().or_else(|| value.as_str()?.parse().ok())
}

pub(crate) fn key_of(row: &Row, columns: &[usize]) -> String {
    let spelled = columns.iter().map(|&i| (!row[i].is_null()).then(|| spell(&row[i])));
    format!("{:?}", spelled.collect::<Vec<_>>())
}

/// One spelling for a value, whichever engine wrote it: `12`, `"12"` and `"12.00"` are all `12`.
fn spell(value: &Value) -> Cow<'_, str> {
    let text = value.as_str().map_or_else(|| Cow::Owned(value.to_string()), Cow::Borrowed);
    match text.rsplit_once('.') {
        Some((whole, fraction))
            if whole.ends_with(|c: char| c.is_ascii_digit())
                && fraction.bytes().all(|b| b.is_ascii_digit()) =>
        {
            text.trim_end_matches('0').trim_end_matches('.').to_owned().into()
        }
        _ => text,
    }
}

fn show(row: &Row) -> Value {
    Value::Array(row.clone())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn table(rows: Value) -> Table {
        let columns = json!([{"name": "total", "type": "DECIMAL(38,2)"}, {"name": "mean", "type": "DOUBLE"}]);
        serde_json::from_value(json!({"columns": columns, "rows": rows})).unwrap()
    }

    #[test]
    fn decimals_must_be_identical_and_doubles_close() {
        let truth = table(json!([["100000000000000000.10", 1.0], [null, 2.0]]));
        let equals = |rows| table(rows).must_equal(&truth, false).is_ok();
        assert!(equals(json!([[null, 2.0], ["100000000000000000.1", 1.0000000001]])));
        assert!(!equals(json!([[null, 2.0], ["100000000000000000.11", 1.0]])));
        assert!(!equals(json!([[null, 2.0], ["100000000000000000.10", 1.00000001]])));
        assert!(!equals(json!([["null", 2.0], ["100000000000000000.10", 1.0]])));
        assert!(!equals(json!([[null, 2.0], [null, 2.0]])));
    }

    #[test]
    fn order_counts_only_when_asked_for() {
        let (truth, swapped) =
            (table(json!([["1", 1.0], ["2", 2.0]])), table(json!([["2", 2.0], ["1", 1.0]])));
        assert!(swapped.must_equal(&truth, false).is_ok());
        assert!(swapped.must_equal(&truth, true).is_err());
    }
}
