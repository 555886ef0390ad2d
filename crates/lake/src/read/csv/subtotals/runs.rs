//! Subtotals that stand next to their rows.

use super::Layout;
use super::row::{Fields, Row, Shape};
use super::tally::{Group, Tally};

/// So many rows of totals may follow each other.
const LEVELS: usize = 8;
const FEW_MISSES: u64 = 16;

/// Among many rows that lack the key, one that outweighs its run is more likely just large.
fn without_outliers(mut tally: Tally) -> Tally {
    tally.may_sum_more &= tally.misses <= FEW_MISSES;
    tally
}

/// Each subtotal follows its rows, and may be followed by those of wider groups.
pub struct Below {
    key: usize,
    texts: Fields,
    /// The fields in which a subtotal has no value of its own.
    shared: Option<Fields>,
    columns: Vec<Column>,
}

/// The rows from the one with this number on, but for totals.
#[derive(Clone, Copy, Default)]
struct Run {
    start: u64,
    group: Group,
}

#[derive(Clone, Default)]
struct Column {
    tally: Tally,
    /// The first began after the last total. Each other began after the last of its level, and ends where the one before begins.
    levels: [Run; LEVELS],
    /// The level after that of the row above, if that was a total.
    next_level: usize,
    /// A group may have no subtotal, or one that is wrong. The next then begins with its keys, or after that row.
    since_keys: Run,
    since_miss: Run,
}

impl Below {
    /// Subtotals that `are_bare` have nothing but amounts and the keys of the row above. Others may have any label.
    pub fn new(key: usize, shape: &Shape, are_bare: bool) -> Self {
        let shared = are_bare.then_some(((1 << key) - 1) | shape.texts);
        Self { key, texts: shape.texts, shared, columns: vec![Column::default(); shape.measures.len()] }
    }
}

impl Layout for Below {
    fn add(&mut self, row: &Row) {
        let (has_key, before) = (!row.lacks(self.key), (1 << self.key) - 1);
        let may_be_total = row.may_sum_over(self.key, self.texts) && row.own & self.shared.unwrap_or(0) == 0;
        for (column, &amount) in self.columns.iter_mut().zip(&row.amounts) {
            if may_be_total && column.takes_total(row, amount, before, self.shared.is_some()) {
                continue;
            }
            if row.own & before != 0 {
                column.since_keys = Run::from(row.number);
            }
            for run in [&mut column.levels[0], &mut column.since_keys, &mut column.since_miss] {
                run.group = run.group.plus(Group::of(amount, has_key));
            }
            column.next_level = 0;
            if may_be_total {
                column.since_miss = Run::from(row.number + 1);
            } else {
                column.tally.add_data(amount);
            }
        }
    }

    fn finish(self: Box<Self>) -> Vec<Tally> {
        self.columns.into_iter().map(|it| without_outliers(it.tally)).collect()
    }
}

impl Run {
    fn from(start: u64) -> Self {
        Self { start, group: Group::default() }
    }
}

impl Column {
    /// `before` are the fields before the key.
    fn takes_total(&mut self, row: &Row, amount: f64, before: Fields, is_bare: bool) -> bool {
        let widening = self.levels.iter().scan(Group::default(), |group, run| {
            *group = group.plus(run.group);
            Some(Run { group: *group, ..*run })
        });
        let runs = widening.enumerate().chain([(0, self.since_keys), (0, self.since_miss)]);
        let fits = |(level, run): &(usize, Run)| {
            *level >= self.next_level && run.start.max(1) < row.number && run.group.comes_to(amount)
        };
        let Some((level, run)) = { runs }.find(fits) else {
            self.tally.add_miss(amount, &self.levels[0].group);
            // A label and the first row have rules of their own.
            if amount != 0.0 && !row.has_label && row.number > 1 {
                self.tally.doubtful.insert(row.number);
            }
            return false;
        };
        let fits_keys = row.lacking & before != 0 || run.start.max(1) >= self.since_keys.start;
        self.tally.add_total(row.number, amount, &run.group, is_bare && fits_keys);
        self.tally.doubtful.remove_range(run.start..row.number);
        let next = Run::from(row.number + 1);
        let closed = self.levels[..=level].iter_mut().map(|run| std::mem::replace(run, next).group);
        let closed = closed.fold(Group::default(), Group::plus);
        if let Some(wider) = self.levels.get_mut(level + 1) {
            wider.group = wider.group.plus(closed);
        }
        (self.next_level, self.since_keys, self.since_miss) = (level + 1, next, next);
        true
    }
}

/// Each subtotal heads its rows, as in an outline.
pub struct Above {
    key: usize,
    texts: Fields,
    /// For each column, with the rows whose groups are still open, the widest first.
    columns: Vec<(Tally, Vec<Heading>)>,
    follows_data: bool,
}

#[derive(Clone)]
struct Heading {
    number: u64,
    amount: f64,
    /// Without the rows of the next open heading.
    group: Group,
}

impl Above {
    pub fn new(key: usize, shape: &Shape) -> Self {
        Self {
            key,
            texts: shape.texts,
            columns: vec![Default::default(); shape.measures.len()],
            follows_data: false,
        }
    }
}

/// Ends the narrowest group, and those around it that are complete or that come after the first `kept`.
fn close(tally: &mut Tally, open: &mut Vec<Heading>, kept: usize) {
    while let Some(Heading { number, amount, group }) = open.pop() {
        if group.has_keyed_rows && group.comes_to(amount) {
            tally.add_total(number, amount, &group, false);
        } else if amount != 0.0 {
            tally.add_miss(amount, &group);
            tally.doubtful.insert(number);
        }
        let is_kept = open.len() <= kept;
        let Some(wider) = open.last_mut() else { return };
        wider.group = wider.group.plus(group);
        if is_kept && !wider.group.comes_to(wider.amount) {
            return;
        }
    }
}

impl Layout for Above {
    fn add(&mut self, row: &Row) {
        let is_data = !row.may_sum_over(self.key, self.texts);
        for ((tally, open), &amount) in self.columns.iter_mut().zip(&row.amounts) {
            if !is_data {
                if self.follows_data || open.len() == LEVELS {
                    close(tally, open, LEVELS);
                }
                open.push(Heading { number: row.number, amount, group: Group::default() });
                continue;
            }
            tally.add_data(amount);
            if let Some(heading) = open.last_mut() {
                heading.group = heading.group.plus(Group::of(amount, true));
            }
        }
        self.follows_data = is_data;
    }

    fn finish(mut self: Box<Self>) -> Vec<Tally> {
        self.columns.iter_mut().for_each(|(tally, open)| close(tally, open, 0));
        self.columns.into_iter().map(|(tally, _)| without_outliers(tally)).collect()
    }
}
