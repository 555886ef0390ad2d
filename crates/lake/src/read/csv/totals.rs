//! Telling by arithmetic whether a row of a sheet sums up other rows, and would count them twice if it were loaded.
//!
//! The less a row stands out by its [`labels`], the less likely its sums must be to come about by chance.

use std::ops::Range;

use itertools::Itertools;

use super::labels::{self, beside_total_word, is_blank, means_all};
use super::records::Rows;
use super::sums::{MARKS, Sums, Terms, amount};
use crate::options::DecimalMark;
use crate::survey::is_number_or_date;

const NEAREST_TERMS: usize = 200;
/// Fewer small numbers than this add up by chance, as 1, 2 and 3 do.
const MANY_TERMS: usize = 6;
const FEW_STEPS: u8 = 20;
/// An amount that dwarfs fewer others than this is no reason to sum a whole file.
const TELLING_TERMS: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Data,
    /// Only the sums of the rows that are not at hand can tell.
    Unknown,
    Totals,
}

/// The rows that another may sum up.
pub struct Others<'a> {
    pub rows: Rows<'a>,
    pub at_hand: Range<usize>,
    /// The sums of the rest of them, if those are known.
    pub beyond: Option<Sums>,
}

impl Others<'_> {
    fn amounts(&self, field: usize, mark: DecimalMark) -> impl DoubleEndedIterator<Item = f64> + Clone {
        self.at_hand
            .clone()
            .filter_map(move |row| amount(self.rows.cell(row, field), mark))
            .filter(|it| *it != 0.0)
    }

    /// `None` once they outgrow `most_size`, which spares nearly every ordinary row a pass over all the others.
    fn terms(&self, field: usize, mark: DecimalMark, most_size: f64) -> Option<Terms> {
        let beyond = self.beyond.as_ref().map(|sums| sums.of(field, mark)).unwrap_or_default();
        self.amounts(field, mark)
            .rev()
            .try_fold(beyond, |terms, term| Some(terms.with(term)).filter(|it| it.size <= most_size))
    }

    /// Whether they and their total are small multiples of one price, as 100, 150 and 250 are. Those often add up by chance.
    fn are_in_few_steps(&self, field: usize, mark: DecimalMark, total: f64) -> bool {
        let is_whole = |it: f64| (it - it.round()).abs() < 1e-6;
        (2..=FEW_STEPS)
            .any(|steps| self.amounts(field, mark).all(|term| is_whole(term / total * f64::from(steps))))
    }

    fn len(&self) -> usize {
        self.at_hand.len() + self.beyond.as_ref().map_or(0, |sums| sums.rows)
    }

    /// Whether the rest of a label is in the first or the last of them. A pivot table names a group only in its first row.
    fn are_named(&self, group: &[u8]) -> bool {
        self.ends()
            .flat_map(|row| self.rows.cells(row))
            .any(|it| !it.is_empty() && labels::names_group(group, it.as_bytes()))
    }

    /// The amounts of a row that does not stand out, but for a key such as a year that these rows have too. There are none if
    /// it begins with a date of its own, or with a number that too few others bear out.
    fn own_amounts(&self, cells: &[&str], mark: DecimalMark) -> Vec<(usize, f64)> {
        let is_own =
            |&field: &usize| self.at_hand.clone().any(|row| self.rows.cell(row, field) != cells[field]);
        let own = amounts_in(cells, mark).filter(|it| is_own(&it.0)).collect_vec();
        let may_be_totals = |first: usize| {
            !is_number_or_date(cells[first]) || own.len() > 1 && own[0].0 == first && self.len() >= MANY_TERMS
        };
        let first = (0..cells.len()).find(|field| !is_number_or_date(cells[*field]) || is_own(field));
        if first.is_some_and(may_be_totals) { own } else { Vec::new() }
    }

    fn ends(&self) -> impl Iterator<Item = usize> {
        self.at_hand.clone().take(1).chain(self.at_hand.clone().next_back())
    }
}

/// For a row anywhere in a file that has a `label` in some field, and the group of rows above it.
pub fn judge_subtotal(cells: &[&str], label: usize, group: &Others, file_has_totals: bool) -> Verdict {
    let rest = beside_total_word(cells[label].as_bytes());
    let (names_it, is_bare) =
        (rest.is_some_and(|it| group.are_named(it)), rest.is_some_and(labels::names_no_group));
    let is_key = |field| {
        let mut ends = group.ends().map(|row| group.rows.cell(row, field));
        ends.next() == Some(cells[field]) && ends.all(|last| last.is_empty() || last == cells[field])
    };
    // The word is then a value of its column.
    if group.ends().any(|row| group.rows.cell(row, label) == cells[label]) {
        return Verdict::Data;
    }
    let verdict = |mark| {
        let is_own_text = |field: usize| {
            field != label
                && !is_blank(cells[field])
                && !is_key(field)
                && amount(cells[field], mark).is_none()
        };
        if (0..cells.len()).any(is_own_text) {
            return Verdict::Data;
        }
        let judge = |&(field, total): &(usize, f64)| {
            // Amounts that mostly cancel each other come to any small number sooner or later.
            let most_size = total.abs() * if names_it { 100.0 } else { 2.0 };
            match group.terms(field, mark, most_size) {
                Some(terms) if group.beyond.is_none() && terms.count >= TELLING_TERMS => Verdict::Unknown,
                Some(terms) if group.beyond.is_some() && is_sum(total, terms, names_it || is_bare, true) => {
                    let is_unlikely = terms.count >= MANY_TERMS || terms.count >= 2 && total.abs() > 100.0;
                    let fits_label = is_bare && (file_has_totals || terms.count >= 2 && total.abs() > 10.0);
                    let is_shown = match names_it {
                        true => file_has_totals || terms.count >= 2,
                        false => {
                            is_unlikely && (file_has_totals || !group.are_in_few_steps(field, mark, total))
                        }
                    };
                    if fits_label || is_shown { Verdict::Totals } else { Verdict::Data }
                }
                _ => Verdict::Data,
            }
        };
        let totals = amounts_in(cells, mark)
            .filter(|&(field, total)| total != 0.0 && !(group.len() > 1 && is_key(field)));
        let totals = totals.collect_vec();
        // Beside a clear label, some may be averages. But a number before it may be an id.
        let is_clear = names_it || is_bare && totals.iter().all(|(field, _)| *field > label);
        let telling = totals.iter().filter(|_| is_clear && group.len() > 1);
        telling.map(judge).chain(totals.iter().map(judge).min()).max().unwrap_or(Verdict::Data)
    };
    verdict(MARKS[0]).max(verdict(MARKS[1]))
}

/// For the first or the last row of a file. It `may_lead` a list that is sorted from the largest, if it is the first.
pub fn judge_edge(cells: &[&str], others: Others, may_lead: bool) -> Verdict {
    let has_sums = others.beyond.is_some();
    if has_sums && (adds_up(cells, &others, may_lead) || has_means(cells, &others)) {
        return Verdict::Totals;
    } else if has_sums && others.len() == others.at_hand.len() {
        return Verdict::Data;
    }
    // A row that stands out may also be the subtotal of a group that is only partly at hand.
    let some = Others { beyond: None, ..others };
    match adds_up(cells, &some, may_lead) {
        true => Verdict::Totals,
        false if !has_sums && dwarfs(cells, &some) => Verdict::Unknown,
        false => Verdict::Data,
    }
}

/// For the first row of a long file, once all the others have been summed.
pub fn judge_first_at_last(cells: &[&str], others: &Others) -> Verdict {
    if adds_up(cells, others, true) { Verdict::Totals } else { Verdict::Data }
}

/// Whether a row that adds up is one of totals, though the file has these `totals` too. Those count a row of data in.
pub fn agrees_with(cells: &[&str], totals: &[&str]) -> bool {
    let stands_out = label_in(cells).is_some() || cells[0].is_empty() || means_all(cells[0]);
    if stands_out { !is_multiple(totals, cells, 2.0) } else { is_multiple(totals, cells, 1.0) }
}

/// Whether some amount of one row is so many times that of another.
pub fn is_multiple(cells: &[&str], of: &[&str], times: f64) -> bool {
    MARKS.into_iter().any(|mark| {
        amounts_in(of, mark).any(|(field, it)| it != 0.0 && amount(cells[field], mark) == Some(times * it))
    })
}

/// Whether a row with a label such as `Total Quality Freight` may add up by chance. It then has few rows to add, and an
/// amount that is no sum or average of theirs.
pub fn may_be_a_name(cells: &[&str], others: &Others) -> bool {
    let rest = cells.iter().find_map(|cell| beside_total_word(cell.as_bytes()));
    let is_explained = |mark| {
        let mut totals = amounts_in(cells, mark).peekable();
        totals.peek().is_some()
            && totals.all(|(field, total)| {
                let amounts = || others.amounts(field, mark);
                let is_next_id = amounts().chain([total]).eq([1.0, 2.0, 3.0]);
                total == 0.0
                    || amounts().any(|it| it <= total) && amounts().any(|it| it >= total)
                    || !is_next_id
                        && others
                            .terms(field, mark, f64::INFINITY)
                            .is_some_and(|it| is_sum(total, it, true, true))
            })
    };
    let mark = MARKS.into_iter().rev().max_by_key(|&mark| amounts_in(cells, mark).count());
    rest.is_some_and(|rest| !labels::names_no_group(rest) && !others.are_named(rest))
        && others.len() < MANY_TERMS
        && amounts_in(cells, MARKS[0]).chain(amounts_in(cells, MARKS[1])).map(|it| it.0).unique().count() > 1
        && !mark.is_some_and(is_explained)
}

fn adds_up(cells: &[&str], others: &Others, may_lead: bool) -> bool {
    let (rows, are_all, label) = (others.rows, others.beyond.is_some(), label_in(cells));
    let lacks_key = cells[0].is_empty() && others.at_hand.clone().all(|row| !rows.cell(row, 0).is_empty());
    let stands_out = label.is_some() || lacks_key || are_all && means_all(cells[0]);
    if others.at_hand.is_empty() || !stands_out && !are_all {
        return false;
    }
    MARKS.into_iter().any(|mark| {
        let totals =
            if stands_out { amounts_in(cells, mark).collect_vec() } else { others.own_amounts(cells, mark) };
        if others.len() == 1 {
            let other = rows.cells(others.at_hand.start);
            let repeats = |&(field, total): &(usize, f64)| amount(other[field], mark) == Some(total);
            let has_own_text = |&field: &usize| {
                !["", "-", other[field]].contains(&cells[field]) && amount(cells[field], mark).is_none()
            };
            let own_text = (0..rows.fields).filter(has_own_text).exactly_one();
            return own_text.is_ok_and(|field| label_in(&cells[field..=field]).is_some())
                && !totals.is_empty()
                && totals.iter().all(repeats);
        }
        // How many amounts make up the total, if they do.
        let terms = |&(field, total): &(usize, f64)| {
            // This spares nearly every ordinary file a pass over all its rows.
            let nearest = others.amounts(field, mark).rev().take(NEAREST_TERMS).collect_vec();
            if !stands_out && nearest.iter().all(|it| *it > 0.0) && nearest.iter().sum::<f64>() > 2.0 * total
            {
                return None;
            }
            let terms = others.terms(field, mark, f64::INFINITY)?;
            let fits = if are_all {
                is_sum(total, terms, label.is_some(), stands_out)
            } else {
                total / terms.sum >= 1.0
            };
            (fits && terms.count >= 2).then_some(terms.count)
        };
        let all_terms = || totals.iter().map(terms).sum::<Option<usize>>().filter(|&terms| terms > 0);
        match stands_out {
            // A number before the label may be an id.
            true => {
                let is_telling =
                    |it: &(usize, f64)| terms(it).is_some_and(|terms| Some(it.0) > label || terms > 2);
                totals.iter().any(is_telling)
                    || all_terms().is_some_and(|_| !matches!(totals[..], [(_, 3.0)]))
            }
            false => all_terms().is_some_and(|terms| {
                // Round numbers add up by chance in a list that is sorted from the largest, as 500, 300, 150 and 50 do.
                let is_unlikely = |total: f64| total.abs() > 100.0 && (!may_lead || total % 5.0 != 0.0);
                others.len() >= 3
                    && (terms >= MANY_TERMS || totals.iter().any(|(_, total)| is_unlikely(*total)))
            }),
        }
    })
}

/// Whether it is the margin of a pivot table of means. Those are weighted by counts that the file lacks, and are then seldom round.
fn has_means(cells: &[&str], others: &Others) -> bool {
    let is_mean = |(field, mean): (usize, f64)| {
        let amounts = || others.amounts(field, MARKS[0]);
        let is_plain = (amounts().sum::<f64>() / amounts().count() as f64 / mean - 1.0).abs() < 1e-9;
        let is_long = cells[field].split_once('.').is_some_and(|(_, places)| places.len() > 6);
        (amounts().any(|it| it < mean) && amounts().any(|it| it > mean) && cells[field].contains('.'))
            .then_some(is_plain || is_long)
    };
    cells[0] == "All"
        && others.at_hand.clone().all(|row| others.rows.cell(row, 0) != cells[0])
        && amounts_in(cells, MARKS[0]).map(is_mean).fold_options(false, |any, it| any || it) == Some(true)
}

/// Whether its amounts are so far beyond those at hand that they may be the sums of many more.
fn dwarfs(cells: &[&str], others: &Others) -> bool {
    let with_mark = |mark| {
        let is_beyond = |(field, total): (usize, f64)| {
            let mut amounts = others.amounts(field, mark);
            let terms = amounts.try_fold(Terms::default(), |terms, it| {
                (2.0 * it.abs() < total.abs()).then(|| terms.with(it))
            });
            terms.is_some_and(|it| {
                it.count >= TELLING_TERMS
                    && (it.size > 2.0 * it.sum.abs() || 2.0 * total.abs() > it.sum.abs())
            })
        };
        let mut verdicts = others
            .own_amounts(cells, mark)
            .into_iter()
            .filter(|(_, total)| *total != 0.0)
            .map(is_beyond)
            .peekable();
        if means_all(cells[0]) {
            verdicts.any(|it| it)
        } else {
            verdicts.peek().is_some() && verdicts.all(|it| it)
        }
    };
    MARKS.into_iter().any(with_mark)
}

/// A sheet sums its amounts before it rounds them for display.
fn is_sum(total: f64, Terms { count, sum, .. }: Terms, has_label: bool, stands_out: bool) -> bool {
    let cents = (0.005 * (count + 1) as f64).min(0.001 * sum);
    (total / sum - 1.0).abs() < if has_label { 0.005 } else { 1e-9 }
        || stands_out && count <= NEAREST_TERMS && (total - sum).abs() <= cents
}

fn label_in(cells: &[&str]) -> Option<usize> {
    cells.iter().position(|cell| beside_total_word(cell.as_bytes()).is_some())
}

fn amounts_in(cells: &[&str], mark: DecimalMark) -> impl Iterator<Item = (usize, f64)> {
    cells.iter().enumerate().filter_map(move |(field, cell)| Some((field, amount(cell, mark)?)))
}
