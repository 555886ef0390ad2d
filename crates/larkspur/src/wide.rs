//! The columns that production's events and quotes have and no query of the mix reads. With them a row has some 60
//! columns and takes 1.4 KB, most of it text that no dictionary shrinks.

use std::ops::Range;

use arrow::array::ArrayRef;

use crate::data::{decimals, integers, moments, strings};
use crate::draw::{Draw, Purpose};

const CHARGES: u64 = 12;
const COUNTS: u64 = 8;
const MILESTONES: u64 = 6;
const CODES: u64 = 14;
const NOTES: u64 = 12;
const NOTE_BYTES: Range<u64> = 60..160;

const STATES: [&str; 8] = ["open", "closed", "tendered", "accepted", "held", "disputed", "rebilled", "void"];

/// `second` is the time of a row.
pub(crate) fn columns(draw: Draw, rows: Range<u64>, second: impl Fn(u64) -> i64) -> Vec<(String, ArrayRef)> {
    let (mut columns, each) = (Vec::new(), || rows.clone());
    let mut add = |name: &str, count: u64, column: &dyn Fn(Draw) -> ArrayRef| {
        for number in 1..=count {
            columns.push((format!("{name}_{number}"), column(draw.apart(columns.len() as u64))));
        }
    };
    let purpose = Purpose::Detail;
    add("charge", CHARGES, &|draw| {
        decimals(12, 2, each().map(|row| (5000.0 * draw.log_normal(row, purpose, 0.8)) as i128))
    });
    add("count", COUNTS, &|draw| integers(each().map(|row| draw.zipf(row, purpose, 500))));
    add("milestone", MILESTONES, &|draw| {
        moments(each().map(|row| second(row) + (draw.uniform(row, purpose) * 864_000.0) as i64))
    });
    add("code", CODES, &|draw| strings(each().map(|row| draw.pick(row, purpose, &STATES))));
    add("note", NOTES, &|draw| strings(each().map(|row| note(draw, row))));
    columns
}

/// References of other systems, as hexadecimal words.
fn note(draw: Draw, row: u64) -> String {
    let spread = (NOTE_BYTES.end - NOTE_BYTES.start) as f64;
    let bytes = NOTE_BYTES.start as usize + (spread * draw.uniform(row, Purpose::Detail)) as usize;
    let word = |number: usize| format!("{:016x} ", draw.apart(number as u64).bits(row, Purpose::Detail));
    let mut note: String = (0..bytes.div_ceil(17)).map(word).collect();
    note.truncate(bytes);
    note
}
