//! The words by which a sheet marks its rows of totals.

use itertools::Itertools;

use super::records::Rows;
use super::sums::{MARKS, amount};
use crate::survey::{is_number_or_date, is_usual_null};

const STATISTICS: [&str; 9] =
    ["average", "avg", "mean", "median", "min", "minimum", "max", "maximum", "count"];
const WORDS: [&str; 32] = [
    "total",
    "totals",
    "subtotal",
    "sub-total",
    "subtotals",
    "subtotaal",
    "subtotale",
    "sous-total",
    "sum",
    "summe",
    "ergebnis",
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
    "ИТОГО",
    "Всего",
    "ВСЕГО",
    "合计",
    "总计",
    "合計",
    "합계",
    "小計",
    "小计",
    "소계",
];
/// Beyond so many fields, a bare `Total` after the keys of the row above is more likely a value like any other.
const LABEL_FIELDS: usize = 4;
const NEAREST_ROWS: usize = 200;
/// These mark totals only where they add up, since some are also names. pandas calls the margins of a pivot table All.
const WORDS_FOR_ALL: [&str; 14] = [
    "All",
    "ALL",
    "(all)",
    "(All)",
    "Overall",
    "Suma",
    "Soma",
    "Somme",
    "Insgesamt",
    "Celkem",
    "Toplam",
    "Összesen",
    "Yhteensä",
    "Jumlah",
];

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

/// The fields in which the last of the rows has a label such as `Total` or `Alder Total`.
///
/// This is asked of every row of every file, so the usual answer takes only a glance at four bytes of each field.
#[inline]
pub fn in_last_row(rows: Rows) -> impl Iterator<Item = usize> {
    rows.last_cells().enumerate().filter(|(_, cell)| has_total_word(cell)).map(|(field, _)| field)
}

#[inline]
fn has_total_word(cell: &[u8]) -> bool {
    match (cell, cell) {
        (&[a, b, ..], &[.., y, z]) if !(a.is_ascii_digit() && z.is_ascii_digit()) => {
            let may_be_label = EDGES[pair(a, b)].0
                | EDGES[pair(y, z)].1
                | (a == b' ')
                | matches!(z, b' ' | b':' | b'*' | b'_');
            may_be_label && beside_total_word(cell).is_some()
        }
        _ => false,
    }
}

/// Whether it may stand in the place of a key that is summed over. Only sums can show that it does.
pub fn is_label(cell: &str) -> bool {
    has_total_word(cell.as_bytes()) || means_all(cell)
}

/// Whether such a label marks totals whatever they add up to. Its row then has only amounts and the keys of its group, which
/// the row above has too.
pub fn is_conclusive(rows: Rows, field: usize) -> bool {
    let cell = |field| rows.cell(rows.len() - 1, field);
    let above = |field| (rows.len() > 1).then(|| rows.cell(rows.len() - 2, field));
    let Some(group) = beside_total_word(cell(field).as_bytes()) else { return false };
    // A subtotal repeats the name of its group, which `Total Quality Freight` does not.
    let is_label = names_no_group(group) && (field < LABEL_FIELDS || (0..field).all(|it| is_blank(cell(it))))
        || above(field).is_some_and(|name| !name.is_empty() && names_group(group, name.as_bytes()));
    let is_amount = |field| MARKS.iter().any(|&mark| amount(cell(field), mark).is_some());
    let is_key_or_blank = |field| is_blank(cell(field)) || above(field) == Some(cell(field));
    let lacks_amount = |field| is_usual_null(cell(field)) && above(field).is_some_and(is_number_or_date);
    is_label
        && (0..field).all(|field| is_key_or_blank(field) && !lacks_amount(field))
        && (field + 1..rows.fields).any(is_amount)
        && (field + 1..rows.fields).all(|field| is_key_or_blank(field) || is_amount(field))
        && !(cell(field).eq_ignore_ascii_case("total") && is_a_name(rows, field))
}

/// Whether the word is one more name in its group, as in `Paris,Total,1.79` under `Paris,Shell,1.81`. It is if it has been one
/// before, or if the amounts are a little below all those of the group, as no sum, average or distinct count is.
fn is_a_name(rows: Rows, label: usize) -> bool {
    let last = rows.len() - 1;
    let above = (0..last).rev().take(NEAREST_ROWS);
    let is_alike = |row, field| rows.cell(row, field) == rows.cell(last, field);
    let group = above.clone().take_while(|&row| (0..label).all(|field| is_alike(row, field)));
    let is_one_more = |field, mark| {
        let own = amount(rows.cell(last, field), mark)?;
        let others = group.clone().filter_map(|row| amount(rows.cell(row, field), mark));
        let least = others.reduce(f64::min)?;
        Some((0.8 * least..least).contains(&own))
    };
    let with_mark = |mark| (label + 1..rows.fields).filter_map(|it| is_one_more(it, mark)).all_equal_value();
    (0..label).any(|field| !is_blank(rows.cell(last, field)))
        && (MARKS.into_iter().any(|mark| with_mark(mark) == Ok(true))
            || above.clone().any(|row| is_alike(row, label)))
}

pub fn is_blank(cell: &str) -> bool {
    ["", "-"].contains(&cell) || is_usual_null(cell)
}

pub fn means_all(label: &str) -> bool {
    label.split(' ').next().is_some_and(|word| WORDS_FOR_ALL.contains(&word))
}

/// Of the rest of a label.
pub fn names_no_group(rest: &[u8]) -> bool {
    ["", "grand", "sub", "general", "général"].iter().any(|it| it.as_bytes().eq_ignore_ascii_case(rest))
}

/// Whether the rest of a label, such as `Alder`, `for Alder` or `Alder -`, is only that name.
pub fn names_group(rest: &[u8], name: &[u8]) -> bool {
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

/// A label without its colon and its Markdown emphasis.
fn bare(mut label: &[u8]) -> &[u8] {
    while let [b'*' | b'_', rest @ ..] | [rest @ .., b'*' | b'_' | b':'] = label.trim_ascii() {
        label = rest;
    }
    label.trim_ascii()
}

/// The rest of a label whose first or last word means a total.
pub fn beside_total_word(label: &[u8]) -> Option<&[u8]> {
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
