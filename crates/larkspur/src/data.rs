//! The four tables. Production has 40 billion events, 3 billion quotes and 50 million tariffs, and
//! smaller sets keep those ratios.
//!
//! The data is built to mislead a naive sampler. Rows come in time order while prices drift upward. Lane
//! 1 is on 7% of the quotes. One quote in 100,000 is a charter at 200 times the price. A thousand standing
//! quotes hold 5% of the events, the first of them 0.5%, and 1% of the events have no quote.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::{
    ArrayRef, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use arrow::datatypes::SchemaRef;
use rayon::prelude::*;

use crate::draw::{Draw, Purpose};

const LANES: u64 = 20_000;
const CARRIERS: u64 = 80_000;
const CUSTOMERS: u64 = 40_000;
const STANDING_QUOTES: u64 = 1000;
/// The data runs from 2024-01-01 to the end of 2026.
const FIRST_SECOND: i64 = 1_704_067_200;
const SECONDS: f64 = 1096.0 * 86_400.0;
pub(crate) const BATCH_ROWS: u64 = 65_536;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Events,
    Quotes,
    Tariffs,
    Lanes,
}

impl Table {
    pub const ALL: [Self; 4] = [Self::Events, Self::Quotes, Self::Tariffs, Self::Lanes];

    pub fn name(self) -> &'static str {
        match self {
            Self::Events => "shipment_events",
            Self::Quotes => "carrier_quotes",
            Self::Tariffs => "tariffs",
            Self::Lanes => "lanes",
        }
    }

    pub fn shard_key(self) -> Option<&'static str> {
        match self {
            Self::Events | Self::Quotes => Some("quote_id"),
            Self::Tariffs => Some("tariff_id"),
            Self::Lanes => None,
        }
    }

    pub fn time_column(self) -> Option<&'static str> {
        match self {
            Self::Events => Some("event_time"),
            Self::Quotes => Some("quoted_at"),
            Self::Tariffs | Self::Lanes => None,
        }
    }

    /// The table's layout, as flags of `ballpark load`.
    pub fn load_flags(self) -> Vec<&'static str> {
        let flags = [("--shard-key", self.shard_key()), ("--time-column", self.time_column())];
        flags.into_iter().filter_map(|(flag, column)| Some([flag, column?])).flatten().collect()
    }
}

#[derive(Clone, Copy)]
pub struct DataSet {
    events: u64,
    draw: Draw,
}

impl DataSet {
    pub fn new(events: u64, seed: u64) -> Self {
        Self { events, draw: Draw::new(seed) }
    }

    pub fn rows(self, table: Table) -> u64 {
        match table {
            Table::Events => self.events,
            Table::Quotes => (self.events * 3 / 40).max(1000),
            Table::Tariffs => (self.events / 800).max(100),
            Table::Lanes => LANES,
        }
    }

    pub fn schema(self, table: Table) -> SchemaRef {
        self.batch(table, 0..0).schema()
    }

    /// Rows in order, made a few batches at a time on every core.
    pub fn batches(self, table: Table, rows: Range<u64>) -> impl Iterator<Item = RecordBatch> + Send {
        cut(rows, BATCH_ROWS * rayon::current_num_threads() as u64).flat_map(move |rows| {
            let ranges: Vec<_> = cut(rows, BATCH_ROWS).collect();
            ranges.into_par_iter().map(|rows| self.batch(table, rows)).collect::<Vec<_>>()
        })
    }

    /// Any rows of a table, counted from 0. They do not depend on how the table is cut.
    pub fn batch(self, table: Table, rows: Range<u64>) -> RecordBatch {
        let ids_from_one = rows.start + 1..rows.end + 1;
        let columns = match table {
            Table::Events => self.events(rows),
            Table::Quotes => self.quotes(rows),
            Table::Tariffs => self.tariffs(ids_from_one),
            Table::Lanes => self.lanes(ids_from_one),
        };
        RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|(name, array)| (name, array, true)))
            .expect("the columns are of one length")
    }

    fn lanes(self, ids: Range<u64>) -> Vec<(&'static str, ArrayRef)> {
        const REGIONS: [&str; 6] = ["Northeast", "Southeast", "Midwest", "South", "Mountain", "Pacific"];
        vec![
            ("lane_id", integers(ids.clone())),
            ("lane", strings(ids.clone().map(|l| format!("M{:03}-M{:03}", l % 150, l / 150)))),
            ("region", strings(ids.clone().map(|l| REGIONS[l as usize % 6]))),
            ("miles", integers(ids.map(|l| self.miles(l).round() as u64))),
        ]
    }

    fn tariffs(self, ids: Range<u64>) -> Vec<(&'static str, ArrayRef)> {
        const EQUIPMENT: [&str; 4] = ["dry van", "reefer", "flatbed", "intermodal"];
        let (draw, each) = (self.draw, || ids.clone());
        vec![
            ("tariff_id", big_integers(each())),
            ("equipment", strings(each().map(|t| draw.pick(t, Purpose::Equipment, &EQUIPMENT)))),
            ("fuel_rate", decimals(5, 4, each().map(|t| 0.04 + 0.06 * draw.uniform(t, Purpose::Fuel)))),
            ("fee", decimals(12, 2, each().map(|t| 10.0 * draw.uniform(t, Purpose::Fee)))),
        ]
    }

    fn quotes(self, ids: Range<u64>) -> Vec<(&'static str, ArrayRef)> {
        let (draw, each) = (self.draw, || ids.clone());
        let (quotes, tariffs) = (self.rows(Table::Quotes) as f64, self.rows(Table::Tariffs));
        let kind = |q| if draw.uniform(q, Purpose::Kind) < 0.6 { "spot" } else { "contract" };
        let cost = |q| self.market(q, self.lane(q)) * draw.log_normal(q, Purpose::Cost, 0.12);
        vec![
            ("quote_id", big_integers(each())),
            ("lane_id", integers(each().map(|q| self.lane(q)))),
            ("carrier_id", integers(each().map(|q| draw.zipf(q, Purpose::Carrier, CARRIERS)))),
            ("tariff_id", big_integers(each().map(|q| draw.zipf(q, Purpose::Tariff, tariffs)))),
            ("quoted_at", moments(each().map(|q| q as f64 / quotes))),
            ("kind", strings(each().map(kind))),
            ("cost", decimals(12, 2, each().map(cost))),
        ]
    }

    fn events(self, ids: Range<u64>) -> Vec<(&'static str, ArrayRef)> {
        const TYPES: [&str; 5] = ["pickup", "in transit", "delivered", "invoiced", "exception"];
        let (draw, each) = (self.draw, || ids.clone());
        let quotes: Vec<u64> = each().map(|e| self.quote_of(e)).collect();
        let lanes: Vec<u64> = quotes.iter().map(|&q| self.lane(q)).collect();
        let known = |(e, &q)| (draw.uniform(e, Purpose::Orphan) >= 0.01).then_some(q as i64);
        let weight = |e| (1000.0 + 43_000.0 * draw.uniform(e, Purpose::Weight)).round() as u64;
        let revenue = |((e, &q), &l)| self.market(q, l) * 1.21 * draw.log_normal(e, Purpose::Revenue, 0.08);
        vec![
            ("event_id", big_integers(each())),
            ("quote_id", Arc::new(Int64Array::from_iter(each().zip(&quotes).map(known)))),
            ("lane_id", integers(lanes.iter().copied())),
            ("customer_id", integers(quotes.iter().map(|&q| draw.zipf(q, Purpose::Customer, CUSTOMERS)))),
            ("event_time", moments(each().map(|e| e as f64 / self.events as f64))),
            ("event_type", strings(each().map(|e| draw.pick(e, Purpose::EventType, &TYPES)))),
            ("weight_lb", integers(each().map(weight))),
            ("revenue", decimals(12, 2, each().zip(&quotes).zip(&lanes).map(revenue))),
        ]
    }

    /// A standing quote, or else one from the eleven days before the event.
    fn quote_of(self, event: u64) -> u64 {
        let draw = self.draw;
        let share = if draw.uniform(event, Purpose::Standing) < 0.05 {
            draw.uniform(draw.zipf(event, Purpose::StandingRank, STANDING_QUOTES), Purpose::StandingQuote)
        } else {
            (event as f64 / self.events as f64 - 0.01 * draw.uniform(event, Purpose::Lag)).abs()
        };
        (self.rows(Table::Quotes) as f64 * share) as u64
    }

    fn lane(self, quote: u64) -> u64 {
        self.draw.zipf(quote, Purpose::Lane, LANES)
    }

    fn miles(self, lane: u64) -> f64 {
        150.0 + 1800.0 * self.draw.uniform(lane, Purpose::Miles).powi(2)
    }

    /// The going price of a quote.
    fn market(self, quote: u64, lane: u64) -> f64 {
        let per_mile = 1.8 + 0.5 * quote as f64 / self.rows(Table::Quotes) as f64;
        let charter = if self.draw.uniform(quote, Purpose::Charter) < 1e-5 { 200.0 } else { 1.0 };
        self.miles(lane) * per_mile * self.draw.log_normal(quote, Purpose::Market, 0.3) * charter
    }
}

pub(crate) fn cut(rows: Range<u64>, length: u64) -> impl Iterator<Item = Range<u64>> + Send {
    let end = rows.end;
    rows.step_by(length as usize).map(move |start| start..end.min(start + length))
}

/// Reads a number of rows, such as `400e6`.
pub fn parse_count(text: &str) -> Result<u64> {
    let count: f64 = text.parse()?;
    ensure!((1.0..1e15).contains(&count) && count.fract() == 0.0, "give a whole number, such as 400e6");
    Ok(count as u64)
}

fn integers(values: impl Iterator<Item = u64>) -> ArrayRef {
    Arc::new(Int32Array::from_iter_values(values.map(|value| value as i32)))
}

fn big_integers(values: impl Iterator<Item = u64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values.map(|value| value as i64)))
}

fn strings(values: impl Iterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values))
}

fn decimals(precision: u8, scale: i8, values: impl Iterator<Item = f64>) -> ArrayRef {
    let unit = 10f64.powi(scale.into());
    let array =
        Decimal128Array::from_iter_values(values.map(|value| i128::from((value * unit + 0.5) as i64)));
    Arc::new(array.with_precision_and_scale(precision, scale).expect("a valid decimal type"))
}

/// Times, given as shares of the three years.
fn moments(shares: impl Iterator<Item = f64>) -> ArrayRef {
    let micros = shares.map(|share| (FIRST_SECOND + (share * SECONDS) as i64) * 1_000_000);
    Arc::new(TimestampMicrosecondArray::from_iter_values(micros))
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use arrow::array::AsArray;
    use arrow::datatypes::{Int32Type, Int64Type};

    use super::*;

    #[test]
    fn rows_depend_on_the_seed_and_not_on_the_cut() {
        for table in Table::ALL {
            let piece = DataSet::new(1_000_000, 7).batch(table, 300..400);
            assert_eq!(piece, DataSet::new(1_000_000, 7).batch(table, 0..1000).slice(300, 100));
            assert_ne!(piece, DataSet::new(1_000_000, 8).batch(table, 300..400));
        }
    }

    #[test]
    fn events_are_skewed_and_agree_with_their_quotes() {
        let data = DataSet::new(1_000_000, 1);
        let [events, quotes] =
            [Table::Events, Table::Quotes].map(|table| data.batch(table, 0..data.rows(table)));
        let quote_lanes = quotes["lane_id"].as_primitive::<Int32Type>().values();
        let event_lanes = events["lane_id"].as_primitive::<Int32Type>().values();
        let mut fan_out = HashMap::new();
        for (quote, lane) in events["quote_id"].as_primitive::<Int64Type>().iter().zip(event_lanes) {
            assert!(quote.is_none_or(|quote| quote_lanes[quote as usize] == *lane));
            *fan_out.entry(quote).or_insert(0) += 1;
        }
        assert!((9500..10_500).contains(&fan_out.remove(&None).unwrap()));
        assert!((4700..5300).contains(fan_out.values().max().unwrap()));
        assert!((5000..5500).contains(&quote_lanes.iter().filter(|&&lane| lane == 1).count()));
    }
}
