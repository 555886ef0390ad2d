//! True answers at sizes that no single machine could store, computed straight from the generator.
//!
//! A quote and a tariff are functions of their ids, so a join is a function call, and memory is bounded.
//! Rows come in time order, so a date filter is a range of rows. Sums are whole cents, or millionths once
//! a rate has multiplied them. The two queries that join on other keys would need an index, and are left out.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::VecDeque;
use std::hash::Hash;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ballpark_referee::{Client, Column, Oracle, Row, Table as Answer};
use chrono::{DateTime, Datelike, NaiveDate, NaiveTime};
use foldhash::HashMap;
use itertools::Itertools;
use rand::{SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::data::{EQUIPMENT, cut, region};
use crate::mix::Literals;
use crate::{DataSet, MIX, Table, parse_count};

/// The queries of the mix that join on shard keys alone.
const QUERIES: usize = 5;
/// One, as a rate's digits.
const WHOLE: i128 = 10_000;
/// At most so many quotes are kept, in under two gigabytes. Any other is made again.
const MOST_KEPT: u64 = 20 << 20;
const PATIENCE: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Verify {
    /// As given to `generate`.
    #[arg(long, value_parser = parse_count, default_value = "20e6")]
    events: u64,
    /// As given to `generate`. It also fixes the literals.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Check only these queries.
    #[arg(long, value_delimiter = ',', value_parser = MIX[..QUERIES].iter().map(|query| query.name).collect_vec())]
    only: Vec<String>,
    /// Start every query at this date, such as 2026-10-01. The data runs from 2024 to the end of 2026.
    #[arg(long)]
    since: Option<NaiveDate>,
}

impl Verify {
    pub fn run(&self, client: Client) -> Result<()> {
        let client = client.resuming()?.within(PATIENCE);
        let mut literals = Literals::draw(&mut StdRng::seed_from_u64(self.seed));
        if let Some(since) = self.since {
            literals = Literals { since, recent: since, ..literals };
        }
        let truth = Truth { data: DataSet::new(self.events, self.seed), literals };
        let margins = LazyCell::new(|| truth.margins());
        let computations: [&dyn Fn() -> Answer; QUERIES] = [
            &|| margin_per_lane(&margins),
            &|| truth.revenue_by_month(),
            &|| margin_share_by_region(&margins),
            &|| truth.one_lane_spot_or_contract(),
            &|| truth.top_carriers(),
        ];

        let (mut checked, mut wrong) = (0, 0);
        for (query, compute) in MIX.iter().zip(computations) {
            if !self.only.is_empty() && !self.only.contains(&query.name.into()) {
                continue;
            }
            let (sql, began) = (query.with(literals).sql, Instant::now());
            println!("{}: {sql}", query.name);
            let answer = client.answer(&sql)?;
            let (asked, truth) = (began.elapsed(), compute());
            let times = format!("cluster {asked:.1?}, generator {:.1?}", began.elapsed() - asked);
            checked += 1;
            match answer.must_equal(&truth, sql.contains("ORDER BY")) {
                Ok(()) => println!("  equal: {} rows ({times})", truth.rows.len()),
                Err(difference) => {
                    wrong += 1;
                    println!("  DIFFERENT: {difference} ({times})");
                }
            }
        }
        ensure!(wrong == 0, "{wrong} of {checked} answers differ from the generator's");
        println!("{checked} of {checked} answers equal the generator's");
        Ok(())
    }
}

/// `N` sums for each group.
type Sums<Key, const N: usize> = HashMap<Key, [i128; N]>;
/// By lane and equipment: joined rows, margin after the tariff, revenue and cost. It is the dearest pass,
/// so two queries share it.
type Margins = Sums<(u32, u32), 4>;

/// A quote joined to its tariff.
#[derive(Clone, Copy)]
struct Quote {
    group: (u32, u32),
    market: f64,
    cost: i64,
    /// With fuel and fee, in millionths.
    outlay: i64,
}

#[derive(Clone, Copy)]
struct Truth {
    data: DataSet,
    literals: Literals,
}

impl Truth {
    /// A quote costs several times what an event does, and has a dozen of them, nearly all within days. So
    /// events go in waves, and the newest quotes are kept.
    fn margins(self) -> Margins {
        let data = self.data;
        let (events, quotes) = (data.rows(Table::Events), data.rows(Table::Quotes));
        let quote_at = |event: u64| (event as f64 / events as f64 * quotes as f64) as u64;
        let (mut margins, mut kept, mut end) = (Margins::default(), VecDeque::new(), 0);
        for wave in cut(self.rows_since(Table::Events, self.literals.since), (events / 200).max(1 << 24)) {
            let newest = quote_at(wave.end);
            let oldest =
                quote_at(wave.start).saturating_sub(quotes / 100).max(newest.saturating_sub(MOST_KEPT));
            kept.drain(..kept.len() - u64::saturating_sub(end, oldest) as usize);
            kept.par_extend((end.max(oldest)..newest).into_par_iter().map(|id| self.quote(id)));
            end = newest;
            let quote = |id: u64| {
                let known = id.checked_sub(oldest).and_then(|at| kept.get(at as usize).copied());
                known.unwrap_or_else(|| self.quote(id))
            };
            // Each step has a short loop of its own, so that its cache misses overlap.
            let sums = sum_batches(wave, |events| {
                let events = events.filter(|&event| data.has_quote(event)).collect_vec();
                let ids = events.iter().map(|&event| data.quote_of(event)).collect_vec();
                let quotes = ids.into_iter().map(quote).collect_vec();
                let term = |(event, Quote { group, market, cost, outlay })| {
                    let revenue = data.revenue(event, market);
                    (group, [1, revenue * WHOLE - i128::from(outlay), revenue, cost.into()])
                };
                events.into_iter().zip(quotes).map(term).collect()
            });
            margins = sum(margins.into_iter().chain(sums));
        }
        margins
    }

    fn quote(self, id: u64) -> Quote {
        let data = self.data;
        let (lane, tariff) = (data.lane(id), data.tariff(id));
        let market = data.market(id, lane);
        let cost = data.cost(id, market);
        let outlay = cost * (WHOLE + data.fuel_rate(tariff)) + data.fee(tariff) * WHOLE;
        Quote {
            group: (lane as u32, data.equipment(tariff) as u32),
            market,
            cost: cost as i64,
            outlay: outlay as i64,
        }
    }

    fn revenue_by_month(self) -> Answer {
        let data = self.data;
        let months = sum_rows(self.rows_since(Table::Events, self.literals.recent), |event| {
            let quote = (data.event_type(event) == "delivered").then(|| data.quote_of(event))?;
            let time = DateTime::from_timestamp(data.second(Table::Events, event), 0).expect("a real time");
            let revenue = data.revenue(event, data.market(quote, data.lane(quote)));
            Some(((time.year(), time.month()), [revenue, 1]))
        });
        let rows = months.into_iter().map(|((year, month), [revenue, events])| {
            vec![json!(format!("{year}-{month:02}-01")), decimal(revenue, 2), json!(events.to_string())]
        });
        answer(&[("month", "DATE"), ("revenue", "DECIMAL"), ("events", "BIGINT")], rows)
    }

    fn one_lane_spot_or_contract(self) -> Answer {
        let Self { data, literals: Literals { since, lane, .. } } = self;
        let kinds = sum_rows(self.rows_since(Table::Events, since), |event| {
            let quote = data.quote_of(event);
            let market =
                (data.lane(quote) == lane && data.has_quote(event)).then(|| data.market(quote, lane))?;
            Some((data.kind(quote), [1, data.revenue(event, market) - data.cost(quote, market)]))
        });
        let rows =
            kinds.into_iter().map(|(kind, [rows, margin])| vec![json!(kind), ratio(margin, rows * 100)]);
        answer(&[("kind", "VARCHAR"), ("margin", "DOUBLE")], rows)
    }

    fn top_carriers(self) -> Answer {
        let data = self.data;
        let carriers = sum_rows(self.rows_since(Table::Quotes, self.literals.since), |quote| {
            let cost = data.cost(quote, data.market(quote, data.lane(quote)));
            Some((data.carrier(quote), [cost * (WHOLE + data.fuel_rate(data.tariff(quote)))]))
        });
        let top = carriers.into_iter().k_smallest_by_key(10, |&(carrier, [spend])| (Reverse(spend), carrier));
        let rows = top.map(|(carrier, [spend])| vec![json!(carrier), decimal(spend, 6)]);
        answer(&[("carrier_id", "INTEGER"), ("spend", "DECIMAL")], rows)
    }

    fn rows_since(self, table: Table, date: NaiveDate) -> Range<u64> {
        let midnight = date.and_time(NaiveTime::MIN).and_utc().timestamp();
        let (mut low, mut high) = (0, self.data.rows(table));
        while low < high {
            let middle = low.midpoint(high);
            if self.data.second(table, middle) < midnight { low = middle + 1 } else { high = middle }
        }
        low..self.data.rows(table)
    }
}

fn margin_per_lane(margins: &Margins) -> Answer {
    let lanes = sum(margins.iter().map(|(&(lane, _), &sums)| (lane, sums)));
    let rows = lanes
        .into_iter()
        .map(|(lane, [rows, margin, ..])| vec![json!(lane), ratio(margin, rows * 100 * WHOLE)]);
    answer(&[("lane_id", "INTEGER"), ("margin", "DOUBLE")], rows)
}

fn margin_share_by_region(margins: &Margins) -> Answer {
    let groups = sum(margins
        .iter()
        .map(|(&(lane, equipment), &sums)| ((region(lane.into()), EQUIPMENT[equipment as usize]), sums)));
    let rows = groups.into_iter().map(|((region, equipment), [.., revenue, cost])| {
        vec![json!(region), json!(equipment), ratio(revenue - cost, revenue)]
    });
    answer(&[("region", "VARCHAR"), ("equipment", "VARCHAR"), ("margin_share", "DOUBLE")], rows)
}

/// Adds up, on every core, what `term` makes of each row that it keeps.
fn sum_rows<Key: Eq + Hash + Send, const N: usize>(
    rows: Range<u64>,
    term: impl Fn(u64) -> Option<(Key, [i128; N])> + Sync,
) -> Sums<Key, N> {
    sum_batches(rows, |rows| rows.filter_map(&term).collect())
}

fn sum_batches<Key: Eq + Hash + Send, const N: usize>(
    rows: Range<u64>,
    terms: impl Fn(Range<u64>) -> Vec<(Key, [i128; N])> + Sync,
) -> Sums<Key, N> {
    let shares = cut(rows, 1 << 21).par_bridge().map(|rows| sum(cut(rows, 512).flat_map(&terms)));
    shares.reduce(Sums::default, |some, others| sum(some.into_iter().chain(others)))
}

fn sum<Key: Eq + Hash, const N: usize>(terms: impl Iterator<Item = (Key, [i128; N])>) -> Sums<Key, N> {
    let mut sums = Sums::default();
    terms.for_each(|(key, terms)| {
        sums.entry(key).or_insert([0; N]).iter_mut().zip(terms).for_each(|(sum, term)| *sum += term);
    });
    sums
}

fn answer(columns: &[(&str, &str)], rows: impl Iterator<Item = Row>) -> Answer {
    let column =
        |&(name, type_name): &(&str, &str)| Column { name: name.into(), type_name: type_name.into() };
    Answer { columns: columns.iter().map(column).collect(), rows: rows.collect() }
}

/// Spells a decimal that is not negative.
fn decimal(digits: i128, scale: usize) -> Value {
    let unit = 10i128.pow(scale as u32);
    json!(format!("{}.{:0scale$}", digits / unit, digits % unit))
}

fn ratio(numerator: i128, denominator: i128) -> Value {
    json!(numerator as f64 / denominator as f64)
}
