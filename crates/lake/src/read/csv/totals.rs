//! Rows of a sheet that sum up other rows, and would count twice if they were loaded.
//!
//! Anywhere in a file, such a row is known by its label. The first and the last row are also known by their arithmetic.

use std::ops::Range;

use itertools::Itertools;

use super::records::{Records, Rows};
use crate::options::DecimalMark;
use crate::read::notation::{Amount, may_group_thousands};

const STATISTICS: [&str; 9] =
    ["average", "avg", "mean", "median", "min", "minimum", "max", "maximum", "count"];
const WORDS: [&str; 22] = [
    "total",
    "totals",
    "subtotal",
    "sub-total",
    "sum",
    "summe",
    "gesamt",
    "gesamtsumme",
    "gesamtergebnis",
    "zwischensumme",
    "totaal",
    "totale",
    "totalt",
    "totaux",
    "summa",
    "razem",
    "Итого",
    "Всего",
    "合计",
    "总计",
    "合計",
    "합계",
];
/// A label is sought among so many of the first fields of a row.
const LABEL_FIELDS: usize = 4;
const NEAREST_TERMS: usize = 200;
/// The relative error of a sum of floats.
const EXACT: f64 = 1e-9;
const MARKS: [DecimalMark; 2] = [DecimalMark::Point, DecimalMark::Comma];

/// By [`pair`] of bytes: whether one of the words starts so, and whether one ends so.
static EDGES: [(bool, bool); 1 << 10] = {
    let (mut edges, mut at) = ([(false, false); 1 << 10], 0);
    while at < WORDS.len() {
        let word = WORDS[at].as_bytes();
        edges[pair(word[0], word[1])].0 = true;
        edges[pair(word[word.len() - 2], word[word.len() - 1])].1 = true;
        at += 1;
    }
    edges
};

/// A hash of two bytes that ignores the case of ASCII letters.
const fn pair(first: u8, second: u8) -> usize {
    (first as usize % 32) * 32 + second as usize % 32
}

/// Whether the last of the rows has a label such as `Total` or `Alder Total`, and otherwise only amounts and the keys of
/// its group, which the row above has too.
///
/// This is asked of every row of every file, so the usual answer takes only a glance at four bytes of a few fields.
#[inline]
pub fn is_labelled(rows: Rows) -> bool {
    let cells = rows.last_cells().take(rows.fields - 1).enumerate();
    let label_fields = if rows.starts_with_new_number() { 1 } else { LABEL_FIELDS };
    cells.take(label_fields).any(|(field, cell)| match (cell, cell) {
        (&[a, b, ..], &[.., y, z]) => {
            let may_be_label = EDGES[pair(a, b)].0
                | EDGES[pair(y, z)].1
                | (a == b' ')
                | matches!(z, b' ' | b':' | b'*' | b'_');
            may_be_label && is_labelled_by(rows, field, cell)
        }
        _ => false,
    })
}

#[cold]
fn is_labelled_by(rows: Rows, field: usize, label: &[u8]) -> bool {
    let Some(group) = beside_total_word(label) else { return false };
    // A subtotal repeats the name of its group, which `Total Quality Freight` does not.
    let is_label = [&b""[..], b"grand", b"sub", b"general", "général".as_bytes()]
        .iter()
        .any(|it| it.eq_ignore_ascii_case(group))
        || rows.len() > 1 && names_group(group, rows.cell(rows.len() - 2, field).as_bytes());
    let others = (field + 1..rows.fields).map(|it| (it, rows.cell(rows.len() - 1, it)));
    let is_amount = |cell| MARKS.iter().any(|&mark| amount(cell, mark).is_some());
    let is_key =
        |field| rows.len() > 1 && rows.cell(rows.len() - 1, field) == rows.cell(rows.len() - 2, field);
    is_label
        && (0..field).all(|field| rows.cell(rows.len() - 1, field).is_empty() || is_key(field))
        && others.clone().any(|(_, cell)| is_amount(cell))
        && others.clone().all(|(field, cell)| ["", "-"].contains(&cell) || is_key(field) || is_amount(cell))
}

/// Whether the rest of a label, such as `Alder`, `for Alder` or `Alder -`, is only that name.
fn names_group(rest: &[u8], name: &[u8]) -> bool {
    let link = rest.strip_suffix(name).or_else(|| rest.strip_prefix(name));
    link.is_some_and(|link| {
        ["", "for ", "of ", "- ", " -"].iter().any(|it| it.as_bytes().eq_ignore_ascii_case(link))
    })
}

/// How many of the last rows have a label such as `Average`, which a sheet may put below its totals.
pub fn count_statistics(rows: Rows) -> usize {
    let is_statistic = |&row: &usize| {
        let label = bare(rows.cell(row, 0).as_bytes());
        STATISTICS.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(label))
    };
    (0..rows.len()).rev().take(STATISTICS.len()).take_while(is_statistic).count()
}

/// Whether the last of the rows has the sums of the others, and of the `earlier` ones that are no longer at hand.
pub fn last_adds_up(rows: Rows, earlier: &Sums) -> bool {
    let adds_up = |beyond| adds_up(rows, rows.len() - 1, 0..rows.len() - 1, beyond);
    // A row that stands out may also be the subtotal of a group that began among the earlier ones.
    rows.len() > 0 && adds_up(Some(earlier)) || rows.len() > 1 && earlier.rows > 0 && adds_up(None)
}

/// Whether the first row of a file has the sums of the others. `are_all` is false if later rows are yet to be read.
pub fn first_adds_up(rows: Rows, are_all: bool) -> bool {
    rows.len() > 1 && adds_up(rows, 0, 1..rows.len(), are_all.then_some(&Sums::default()))
}

/// `beyond` has the sums of the rows that are not at hand, if those are known.
fn adds_up(rows: Rows, row: usize, others: Range<usize>, beyond: Option<&Sums>) -> bool {
    let (are_all, other_rows) = (beyond.is_some(), others.len() + beyond.map_or(0, |it| it.rows));
    let cell = |field| rows.cell(row, field);
    let is_label = |field| beside_total_word(cell(field).as_bytes()).is_some();
    let has_label = (0..rows.fields).any(is_label);
    let lacks_key = cell(0).is_empty() && others.clone().all(|row| !rows.cell(row, 0).is_empty());
    let stands_out = has_label || lacks_key || (are_all || row > 0) && means_all(cell(0));
    // A sheet sums its amounts before it rounds them for display.
    let tolerance = if has_label { 0.005 } else { EXACT };
    MARKS.into_iter().any(|mark| {
        if !stands_out && (!are_all || crate::survey::is_number_or_date(cell(0))) {
            return false;
        }
        let totals =
            (0..rows.fields).filter_map(|field| Some((field, amount(cell(field), mark)?))).collect_vec();
        if others.len() == 1 && other_rows == 1 {
            let repeats =
                |&(field, total): &(usize, f64)| amount(rows.cell(others.start, field), mark) == Some(total);
            let has_own_text = |&field: &usize| {
                !["", "-", rows.cell(others.start, field)].contains(&cell(field))
                    && amount(cell(field), mark).is_none()
            };
            let label = (0..rows.fields).filter(has_own_text).exactly_one();
            return label.is_ok_and(is_label) && !totals.is_empty() && totals.iter().all(repeats);
        }
        // How many amounts make up the total, if they do.
        let terms = |&(field, total): &(usize, f64)| {
            let terms =
                others.clone().filter_map(|row| amount(rows.cell(row, field), mark)).filter(|it| *it != 0.0);
            // This spares nearly every ordinary file a pass over all its rows.
            let nearest = terms.clone().rev().take(NEAREST_TERMS).collect_vec();
            if !stands_out && nearest.iter().all(|it| *it > 0.0) && nearest.iter().sum::<f64>() > 2.0 * total
            {
                return None;
            }
            let start = beyond.map_or((0, 0.0), |sums| sums.of_field(field, mark));
            let (count, sum) = terms.fold(start, |(count, sum), term| (count + 1, sum + term));
            let fits = if are_all { (total / sum - 1.0).abs() < tolerance } else { total / sum >= 1.0 };
            let is_off_by_cents = stands_out
                && count <= NEAREST_TERMS
                && (total - sum).abs() <= (0.005 * (count + 1) as f64).min(0.001 * sum);
            ((fits || is_off_by_cents) && count >= 2).then_some(count)
        };
        match stands_out {
            true => totals.iter().any(|it| terms(it).is_some()),
            // A few small numbers add up by chance, as 1, 2 and 3 do.
            false => totals.iter().map(terms).sum::<Option<usize>>().is_some_and(|terms| {
                // So do round ones in a list that is sorted from the largest, as 500, 300, 150 and 50 do.
                let is_unlikely = |total: f64| total.abs() > 100.0 && (row > 0 || total % 5.0 != 0.0);
                other_rows >= 3 && (terms >= 6 || totals.iter().any(|(_, total)| is_unlikely(*total)))
            }),
        }
    })
}

/// The sums of the amounts in the batches that have been given out, for the file's last row to be compared with.
#[derive(Default)]
pub struct Sums {
    rows: usize,
    /// For each field and each of [`MARKS`], the number of its amounts other than zero, and their sum.
    fields: Vec<[(usize, f64); 2]>,
}

impl Sums {
    pub fn add(&mut self, records: &Records, fields: usize) {
        self.rows += records.len();
        self.fields.resize(fields, Default::default());
        for (field, sums) in self.fields.iter_mut().enumerate() {
            // Reading an amount in any notation is slow. It is given up for the batch where it finds none, as among dates or codes.
            let mut tries_left = [NEAREST_TERMS; 2];
            for cell in records.column(field).flatten() {
                let terms = plain_amounts(cell).unwrap_or_else(|| {
                    [0, 1].map(|at| {
                        if tries_left[at] == 0 || !cell.contains(char::is_numeric) {
                            return None;
                        }
                        let term = amount(cell, MARKS[at]);
                        tries_left[at] = if term.is_some() { usize::MAX } else { tries_left[at] - 1 };
                        term
                    })
                });
                for ((count, sum), term) in sums.iter_mut().zip(terms.map(Option::unwrap_or_default)) {
                    *count += usize::from(term != 0.0);
                    *sum += term;
                }
            }
        }
    }

    fn of_field(&self, field: usize, mark: DecimalMark) -> (usize, f64) {
        self.fields.get(field).map_or((0, 0.0), |sums| sums[usize::from(mark != MARKS[0])])
    }
}

/// A number such as `-12.5`, as each of [`MARKS`] reads it.
fn plain_amounts(cell: &str) -> Option<[Option<f64>; 2]> {
    let number = cell.parse::<f64>().ok().filter(|it| it.is_finite())?;
    let with_comma = match cell.as_bytes().contains(&b'.') {
        true => may_group_thousands(cell).then(|| (number * 1000.0).round()),
        false => Some(number),
    };
    Some([Some(number), with_comma])
}

/// The first row of a file of many batches, for as long as it may have the sums of all the others.
///
/// Following a column takes parsing it on the thread that cuts the rows. An ordinary first row is ruled out within a few hundred.
#[derive(Default)]
pub struct FirstRow {
    /// If so, one sum is enough. Otherwise each of its amounts must be one.
    means_all: bool,
    /// Its amounts as each decimal separator reads them.
    readings: Vec<(DecimalMark, Vec<RunningSum>)>,
}

#[derive(Default)]
struct RunningSum {
    field: usize,
    total: f64,
    sum: f64,
    terms: usize,
    /// How many of those are at least as far from zero as the total.
    large_terms: usize,
    has_other_sign: bool,
}

impl FirstRow {
    /// `rows` begin with it.
    pub fn of(rows: Rows) -> Self {
        if crate::survey::is_number_or_date(rows.cell(0, 0)) {
            return Self::default();
        }
        let sums = |mark| {
            let sum = |field| {
                Some(RunningSum { field, total: amount(rows.cell(0, field), mark)?, ..RunningSum::default() })
            };
            (mark, (0..rows.fields).filter_map(sum).collect())
        };
        Self { means_all: means_all(rows.cell(0, 0)), readings: MARKS.map(sums).into() }
    }

    pub fn add(&mut self, rows: Rows, range: Range<usize>) {
        self.readings.retain_mut(|(mark, sums)| {
            let all = sums.len();
            sums.retain_mut(|sum| {
                range
                    .clone()
                    .all(|row| amount(rows.cell(row, sum.field), *mark).is_none_or(|term| sum.add(term)))
            });
            !sums.is_empty() && (self.means_all || sums.len() == all)
        });
    }

    /// Once all the other rows have been added.
    pub fn adds_up(&self) -> bool {
        let fits = |it: &RunningSum| it.terms >= 6 && (it.total / it.sum - 1.0).abs() < EXACT;
        self.readings
            .iter()
            .any(|(_, sums)| if self.means_all { sums.iter().any(fits) } else { sums.iter().all(fits) })
    }
}

impl RunningSum {
    /// Returns whether the terms may yet come to the total.
    fn add(&mut self, term: f64) -> bool {
        self.sum += term;
        self.terms += usize::from(term != 0.0);
        self.large_terms += usize::from(term.abs() >= self.total.abs());
        self.has_other_sign |= term * self.total < 0.0;
        let is_exceeded = self.terms > NEAREST_TERMS && !self.has_other_sign && self.sum / self.total > 2.0;
        !is_exceeded && self.large_terms <= NEAREST_TERMS
    }
}

/// pandas calls the margins of a pivot table All.
fn means_all(label: &str) -> bool {
    matches!(label.split(' ').next(), Some("All" | "Overall"))
}

fn amount(cell: &str, mark: DecimalMark) -> Option<f64> {
    Amount::parse(cell, mark)?.plain(None).parse().ok()
}

/// A label without its colon and its Markdown emphasis.
fn bare(mut label: &[u8]) -> &[u8] {
    while let [b'*' | b'_', rest @ ..] | [rest @ .., b'*' | b'_' | b':'] = label.trim_ascii() {
        label = rest;
    }
    label.trim_ascii()
}

/// The rest of a label whose first or last word means a total.
fn beside_total_word(label: &[u8]) -> Option<&[u8]> {
    let label = bare(label);
    let Some(first) = label.iter().position(|&byte| byte == b' ') else {
        return is_total_word(label).then_some(b"");
    };
    if is_total_word(&label[..first]) {
        return Some(label[first..].trim_ascii());
    }
    let last = label.iter().rposition(|&byte| byte == b' ')?;
    is_total_word(&label[last + 1..]).then(|| label[..last].trim_ascii())
}

fn is_total_word(word: &[u8]) -> bool {
    WORDS.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(word))
}
