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
use crate::wide;

const LANES: u64 = 20_000;
const CARRIERS: u64 = 80_000;
const CUSTOMERS: u64 = 40_000;
const STANDING_QUOTES: u64 = 1000;
/// The data runs from 2024-01-01 to the end of 2026.
const FIRST_SECOND: i64 = 1_704_067_200;
const SECONDS: f64 = 1096.0 * 86_400.0;
pub(crate) const EQUIPMENT: [&str; 4] = ["dry van", "reefer", "flatbed", "intermodal"];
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
    is_wide: bool,
}

impl DataSet {
    pub fn new(events: u64, seed: u64) -> Self {
        Self { events, draw: Draw::new(seed), is_wide: false }
    }

    /// The same rows, with events and quotes as wide as production's.
    pub fn wide(self) -> Self {
        Self { is_wide: true, ..self }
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
            Table::Events => self.events(rows.clone()),
            Table::Quotes => self.quotes(rows.clone()),
            Table::Tariffs => self.tariffs(ids_from_one),
            Table::Lanes => self.lanes(ids_from_one),
        };
        let mut columns = Vec::from_iter(columns.into_iter().map(|(name, array)| (name.to_string(), array)));
        if self.is_wide && table.time_column().is_some() {
            columns.extend(wide::columns(self.draw.apart(table as u64), rows, |row| self.second(table, row)));
        }
        RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|(name, array)| (name, array, true)))
            .expect("the columns are of one length")
    }

    fn lanes(self, ids: Range<u64>) -> Vec<(&'static str, ArrayRef)> {
        vec![
            ("lane_id", integers(ids.clone())),
            ("lane", strings(ids.clone().map(|l| format!("M{:03}-M{:03}", l % 150, l / 150)))),
            ("region", strings(ids.clone().map(region))),
            ("miles", integers(ids.map(|l| self.miles(l).round() as u64))),
        ]
    }

    fn tariffs(self, ids: Range<u64>) -> Vec<(&'static str, ArrayRef)> {
        let each = || ids.clone();
        vec![
            ("tariff_id", big_integers(each())),
            ("equipment", strings(each().map(|t| EQUIPMENT[self.equipment(t)]))),
            ("fuel_rate", decimals(5, 4, each().map(|t| self.fuel_rate(t)))),
            ("fee", decimals(12, 2, each().map(|t| self.fee(t)))),
        ]
    }

    fn quotes(self, ids: Range<u64>) -> Vec<(&'static str, ArrayRef)> {
        let each = || ids.clone();
        let cost = |q| self.cost(q, self.market(q, self.lane(q)));
        vec![
            ("quote_id", big_integers(each())),
            ("lane_id", integers(each().map(|q| self.lane(q)))),
            ("carrier_id", integers(each().map(|q| self.carrier(q)))),
            ("tariff_id", big_integers(each().map(|q| self.tariff(q)))),
            ("quoted_at", moments(each().map(|q| self.second(Table::Quotes, q)))),
            ("kind", strings(each().map(|q| self.kind(q)))),
            ("cost", decimals(12, 2, each().map(cost))),
        ]
    }

    fn events(self, ids: Range<u64>) -> Vec<(&'static str, ArrayRef)> {
        let (draw, each) = (self.draw, || ids.clone());
        let quotes: Vec<u64> = each().map(|e| self.quote_of(e)).collect();
        let lanes: Vec<u64> = quotes.iter().map(|&q| self.lane(q)).collect();
        let known = |(e, &q)| self.has_quote(e).then_some(q as i64);
        let weight = |e| (1000.0 + 43_000.0 * draw.uniform(e, Purpose::Weight)).round() as u64;
        let revenue = |((e, &q), &l)| self.revenue(e, self.market(q, l));
        vec![
            ("event_id", big_integers(each())),
            ("quote_id", Arc::new(Int64Array::from_iter(each().zip(&quotes).map(known)))),
            ("lane_id", integers(lanes.iter().copied())),
            ("customer_id", integers(quotes.iter().map(|&q| draw.zipf(q, Purpose::Customer, CUSTOMERS)))),
            ("event_time", moments(each().map(|e| self.second(Table::Events, e)))),
            ("event_type", strings(each().map(|e| self.event_type(e)))),
            ("weight_lb", integers(each().map(weight))),
            ("revenue", decimals(12, 2, each().zip(&quotes).zip(&lanes).map(revenue))),
        ]
    }

    /// When an event happened or a quote was made. It never falls as the row rises.
    pub(crate) fn second(self, table: Table, row: u64) -> i64 {
        FIRST_SECOND + (row as f64 / self.rows(table) as f64 * SECONDS) as i64
    }

    pub(crate) fn event_type(self, event: u64) -> &'static str {
        const TYPES: [&str; 5] = ["pickup", "in transit", "delivered", "invoiced", "exception"];
        self.draw.pick(event, Purpose::EventType, &TYPES)
    }

    /// In cents, given the market of the event's quote.
    pub(crate) fn revenue(self, event: u64, market: f64) -> i128 {
        digits(market * 1.21 * self.draw.log_normal(event, Purpose::Revenue, 0.08), 2)
    }

    pub(crate) fn has_quote(self, event: u64) -> bool {
        self.draw.uniform(event, Purpose::Orphan) >= 0.01
    }

    /// A standing quote, or else one from the eleven days before the event.
    pub(crate) fn quote_of(self, event: u64) -> u64 {
        let draw = self.draw;
        let share = if draw.uniform(event, Purpose::Standing) < 0.05 {
            draw.uniform(draw.zipf(event, Purpose::StandingRank, STANDING_QUOTES), Purpose::StandingQuote)
        } else {
            (event as f64 / self.events as f64 - 0.01 * draw.uniform(event, Purpose::Lag)).abs()
        };
        (self.rows(Table::Quotes) as f64 * share) as u64
    }

    pub(crate) fn carrier(self, quote: u64) -> u64 {
        self.draw.zipf(quote, Purpose::Carrier, CARRIERS)
    }

    pub(crate) fn tariff(self, quote: u64) -> u64 {
        self.draw.zipf(quote, Purpose::Tariff, self.rows(Table::Tariffs))
    }

    pub(crate) fn kind(self, quote: u64) -> &'static str {
        if self.draw.uniform(quote, Purpose::Kind) < 0.6 { "spot" } else { "contract" }
    }

    /// In cents, given the quote's market.
    pub(crate) fn cost(self, quote: u64, market: f64) -> i128 {
        digits(market * self.draw.log_normal(quote, Purpose::Cost, 0.12), 2)
    }

    /// An index into [`EQUIPMENT`].
    pub(crate) fn equipment(self, tariff: u64) -> usize {
        self.draw.zipf(tariff, Purpose::Equipment, EQUIPMENT.len() as u64) as usize - 1
    }

    /// In ten-thousandths.
    pub(crate) fn fuel_rate(self, tariff: u64) -> i128 {
        digits(0.04 + 0.06 * self.draw.uniform(tariff, Purpose::Fuel), 4)
    }

    /// In cents.
    pub(crate) fn fee(self, tariff: u64) -> i128 {
        digits(10.0 * self.draw.uniform(tariff, Purpose::Fee), 2)
    }

    pub(crate) fn lane(self, quote: u64) -> u64 {
        self.draw.zipf(quote, Purpose::Lane, LANES)
    }

    fn miles(self, lane: u64) -> f64 {
        150.0 + 1800.0 * self.draw.uniform(lane, Purpose::Miles).powi(2)
    }

    /// The going price of a quote.
    pub(crate) fn market(self, quote: u64, lane: u64) -> f64 {
        let per_mile = 1.8 + 0.5 * quote as f64 / self.rows(Table::Quotes) as f64;
        let charter = if self.draw.uniform(quote, Purpose::Charter) < 1e-5 { 200.0 } else { 1.0 };
        self.miles(lane) * per_mile * self.draw.log_normal(quote, Purpose::Market, 0.3) * charter
    }
}

pub(crate) fn region(lane: u64) -> &'static str {
    const REGIONS: [&str; 6] = ["Northeast", "Southeast", "Midwest", "South", "Mountain", "Pacific"];
    REGIONS[lane as usize % 6]
}

/// A positive value rounded to `scale` places, without its point.
fn digits(value: f64, scale: u32) -> i128 {
    i128::from((value * f64::from(10u32.pow(scale)) + 0.5) as i64)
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

pub(crate) fn integers(values: impl Iterator<Item = u64>) -> ArrayRef {
    Arc::new(Int32Array::from_iter_values(values.map(|value| value as i32)))
}

fn big_integers(values: impl Iterator<Item = u64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values.map(|value| value as i64)))
}

pub(crate) fn strings(values: impl Iterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values))
}

pub(crate) fn decimals(precision: u8, scale: i8, digits: impl Iterator<Item = i128>) -> ArrayRef {
    let array = Decimal128Array::from_iter_values(digits);
    Arc::new(array.with_precision_and_scale(precision, scale).expect("a valid decimal type"))
}

pub(crate) fn moments(seconds: impl Iterator<Item = i64>) -> ArrayRef {
    let micros = seconds.map(|second| second * 1_000_000);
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
    fn wide_rows_are_the_narrow_ones_and_much_more() {
        let data = DataSet::new(1_000_000, 7);
        let [narrow, wide] = [data, data.wide()].map(|data| data.batch(Table::Events, 0..1000));
        assert_eq!(wide.project(&Vec::from_iter(0..narrow.num_columns())).unwrap(), narrow);
        let texts = wide.columns().iter().filter_map(|column| column.as_string_opt::<i32>());
        let text_bytes = texts.map(|texts| texts.value_data().len()).sum::<usize>() / 1000;
        assert!(wide.num_columns() == 60 && (1300..1500).contains(&text_bytes), "{text_bytes}");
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
