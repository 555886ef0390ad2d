//! Rows of a sheet that sum up other rows, and would count twice if they were loaded.
//!
//! Anywhere in a file, such a row is known by its label. The first and the last row are also known by their arithmetic.

use std::ops::Range;

use itertools::Itertools;

use super::records::Rows;
use crate::options::DecimalMark;
use crate::read::notation::Amount;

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

/// Whether the last of the rows has the sums of the others. `are_all` is false if earlier rows are no longer at hand.
pub fn last_adds_up(rows: Rows, are_all: bool) -> bool {
    rows.len() > 1 && adds_up(rows, rows.len() - 1, 0..rows.len() - 1, are_all)
}

/// Whether the first row of a file has the sums of the others. `are_all` is false if later rows are yet to be read.
pub fn first_adds_up(rows: Rows, are_all: bool) -> bool {
    rows.len() > 1 && adds_up(rows, 0, 1..rows.len(), are_all)
}

fn adds_up(rows: Rows, row: usize, others: Range<usize>, are_all: bool) -> bool {
    let cell = |field| rows.cell(row, field);
    let is_label = |field| beside_total_word(cell(field).as_bytes()).is_some();
    let has_label = (0..rows.fields).any(is_label);
    let lacks_key = cell(0).is_empty() && others.clone().all(|row| !rows.cell(row, 0).is_empty());
    // pandas calls the margins of a pivot table All.
    let means_all = matches!(cell(0).split(' ').next(), Some("All" | "Overall"));
    let stands_out = has_label || lacks_key || are_all && means_all;
    // A sheet sums its amounts before it rounds them for display.
    let tolerance = if has_label { 0.005 } else { 1e-9 };
    MARKS.into_iter().any(|mark| {
        if !stands_out && (!are_all || crate::survey::is_number_or_date(cell(0))) {
            return false;
        }
        let totals =
            (0..rows.fields).filter_map(|field| Some((field, amount(cell(field), mark)?))).collect_vec();
        if others.len() == 1 {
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
            let (count, sum) = terms.fold((0, 0.0), |(count, sum), term| (count + 1, sum + term));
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
                others.len() >= 3 && (terms >= 6 || totals.iter().any(|(_, total)| is_unlikely(*total)))
            }),
        }
    })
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
