//! Aggregates of an outer query, each over a *frame* of its rows: a group, or a window's frame.
//!
//! | | Has an interval |
//! |---|---|
//! | SUM of totals | Always. An unseen row is a zero, which the bound allows for. |
//! | SUM of anything else | If the frame lacks no row. |
//! | COUNT | From the rows that are sure to count, up to all that may, seen or not. |
//! | MIN, MAX | If the frame lacks no row, or no unseen row could be that far out. |

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;

use arrow::array::{Array, ArrayRef, UInt32Array};
use ballpark_estimate::{Deviation, Ends, Pool, most_unseen};
use ballpark_sql::Planned;

use super::column::{Column, Doubt, Estimated, Kind, Quantity, Total, floats};
use super::relation::{Relation, Unseen, combinations};
use crate::certain::ANYTHING;
use crate::delta::{Presence, SURE_CONFIDENCE};

pub const PICKED: Doubt = "it is taken over rows that estimates have picked";
pub const UNSEEN: Doubt = "it depends on groups that the sample may have missed, however small they are";
const UNKNOWN: Doubt = "no interval is carried through that function of many groups";

/// The curvature of a ratio is lost in its own error, but not in that of the sum of very many.
const MOST_CURVED: usize = 128;
/// Sums of runs of at least so many rows are kept, for the frames that overlap them.
const LEAST_RUN: usize = 32;
const MOST_COMPARED: usize = 50_000;

pub struct Frames<'a> {
    pub input: &'a Relation,
    /// The input's rows, in such an order that each frame is a range.
    pub order: UInt32Array,
    pub frames: Rc<[Frame]>,
    /// The input's columns that are alike within a frame.
    pub fixed: Vec<usize>,
    /// Shared by all the aggregates over these frames.
    pub name: u64,
}

#[derive(Clone)]
pub struct Frame {
    pub rows: Range<usize>,
    pub missing: Missing,
    /// False if an unseen row could push one of these out, as in the last three rows.
    pub is_settled: bool,
}

impl Frame {
    /// Of an aggregate that is NULL unless one of its `members` is not.
    fn presence(&self, members: &dyn Fn(usize) -> Presence) -> Presence {
        let mut is_empty = self.missing.most == 0.0;
        for member in self.rows.clone().map(members) {
            if member == Presence::Surely && self.is_settled {
                return Presence::Surely;
            }
            is_empty &= member == Presence::Never;
        }
        if is_empty { Presence::Never } else { Presence::Unsure }
    }
}

/// How many rows a frame lacks.
#[derive(Clone, Copy, Default)]
pub struct Missing {
    likely: f64,
    pub most: f64,
    /// Whether `most` is a statistical bound, and not all that its keys leave room for.
    is_soft: bool,
}

impl Missing {
    /// Of all the rows that are alike in the `fixed` columns, these have been seen.
    pub fn among(input: &Relation, seen: &[u32], fixed: &[usize]) -> Self {
        let room = (free_combinations(input, fixed) - seen.len() as f64).max(0.0);
        let (likely, most) = match &input.unseen {
            Unseen::None => (0.0, 0.0),
            Unseen::Unknown => (0.0, f64::INFINITY),
            Unseen::Counted { weights, bound } => {
                let weights = seen.iter().map(|&row| weights[row as usize]);
                // The geometric mean of the least and the most that a row may stand for, as Charikar and others do.
                let likely = weights.clone().map(|weight| (1.0 + weight).sqrt() - 1.0).sum::<f64>();
                (likely, most_unseen(weights.sum(), *bound, input.context.confidence.max(SURE_CONFIDENCE)))
            }
        };
        Self { likely: likely.min(room), most: most.min(room), is_soft: 0.0 < most && most < room }
    }
}

/// How many rows there can be that are alike in the `fixed` columns.
pub fn free_combinations(input: &Relation, fixed: &[usize]) -> f64 {
    let Some(keys) = &input.keys else { return f64::INFINITY };
    combinations(keys.iter().filter(|key| !key.column.is_some_and(|at| fixed.contains(&at))))
}

impl Frames<'_> {
    /// `values` are those of the function of `argument`, for each frame.
    pub fn aggregate(&self, function: &str, argument: &Column, values: ArrayRef) -> Planned<Column> {
        let input = self.input;
        let may_be_complete = input.is_complete() || free_combinations(input, &self.fixed).is_finite();
        let (of, is_estimated) = (argument.take(&self.order)?, argument.estimated().is_some());
        let (members, present) = (of.as_estimate(), of.values.logical_nulls());
        let total = members.total.clone().filter(|total| total.can_be_summed);
        let (confidence, name, inherited) = (input.context.confidence, self.name, members.doubt);
        let presence = members.presence.clone();
        let mut estimated = match (function, total) {
            _ if !input.is_sampled && !input.is_picked && argument.is_certain() => {
                return Ok(Column { values, kind: Kind::Certain });
            }
            _ if input.is_picked => return Ok(Column::rough(values, PICKED)),
            ("sum", Some(total)) => {
                let (sums, unseen) = (Sums::new(members, total.null_is_empty), total.unseen.clone());
                let sum = move |frame: &Frame| sums.of(&frame.rows, unseen.named((name, &frame.rows)));
                Estimated { total: Some(Total { null_is_empty: true, ..total }), ..self.each(&values, sum) }
            }
            ("sum", None) if may_be_complete => {
                self.each(&values, move |frame| sum_of_all(&members, frame, is_estimated))
            }
            ("count", _) if matches!(argument.kind, Kind::Provisional(_)) => {
                return Ok(Column::rough(values, UNSEEN));
            }
            ("count", _) => self.each(&values, move |Frame { rows, missing, .. }| {
                let nulls = present.as_ref().map_or(0, |it| it.slice(rows.start, rows.len()).null_count());
                let (mut sure, mut unsure) = ((rows.len() - nulls) as f64, 0.0);
                // An estimate that is NULL may yet have a value, and one that has passed a test may yet fail it.
                if is_estimated {
                    let each: Vec<_> = rows.clone().map(&*members.presence).collect();
                    let count = |presence| each.iter().filter(|&&it| it == presence).count() as f64;
                    (sure, unsure) = (count(Presence::Surely), count(Presence::Unsure));
                }
                let likely = (rows.len() - nulls) as f64 + missing.likely;
                let count = Quantity::within(likely, (sure, sure + unsure + missing.most));
                Some(Quantity { is_soft: [false, missing.is_soft], ..count })
            }),
            ("min" | "max", total) if values.data_type().is_numeric() => {
                let sign = if function == "max" { 1.0 } else { -1.0 };
                let unseen = unseen_reach(total.as_ref(), confidence);
                self.each(&values, move |frame| extreme(&members, frame, sign, unseen, confidence))
            }
            ("sum", None) => return Ok(Column::rough(values, UNSEEN)),
            _ => return Ok(Column::rough(values, UNKNOWN)),
        };
        let (frames, is_count) = (self.frames.clone(), function == "count");
        estimated.presence =
            Rc::new(move |at| if is_count { Presence::Surely } else { frames[at].presence(&*presence) });
        estimated.doubt = inherited.filter(|_| function != "count");
        Ok(Column { values, kind: Kind::Estimated(estimated) })
    }

    /// `quantity` is asked once about each set of rows. Where it knows nothing, the value stands with no interval.
    fn each(&self, values: &ArrayRef, quantity: impl Fn(&Frame) -> Option<Quantity> + 'static) -> Estimated {
        let (frames, values) = (self.frames.clone(), floats(values));
        let known = RefCell::new(HashMap::<(Range<usize>, bool), Option<Quantity>>::new());
        let quantity = move |at: usize| {
            let frame = &frames[at];
            let mut known = known.borrow_mut();
            if known.len() > MOST_COMPARED {
                known.clear();
            }
            let key = (frame.rows.clone(), frame.missing.most == 0.0);
            let found = frame.is_settled.then(|| known.entry(key).or_insert_with(|| quantity(frame)).clone());
            found
                .flatten()
                .or_else(|| values.is_valid(at).then(|| Quantity::within(values.value(at), ANYTHING)))
        };
        Estimated::new(&self.input.context, quantity, |_| Presence::Unsure)
    }
}

/// How far from zero a row may be that has not been seen.
pub fn unseen_reach(total: Option<&Total>, confidence: f64) -> f64 {
    let total = total.filter(|total| total.can_be_summed);
    total.and_then(|total| total.unseen.half_width(confidence)).map_or(f64::INFINITY, |half| half.stated)
}

/// The intervals of these rows, multiplied by `sign`, at a higher confidence than was `asked`.
pub fn intervals(
    of: &Estimated,
    rows: Range<usize>,
    sign: f64,
    confidence: f64,
    asked: f64,
) -> Option<Vec<Ends>> {
    let ends = |row| {
        let cell = (of.quantity)(row).map(|quantity| quantity.cell(confidence, asked)).unwrap_or_default();
        let (low, high) = (cell.low.unwrap_or(ANYTHING.0), cell.high.unwrap_or(ANYTHING.1));
        if sign > 0.0 { (low, high) } else { (-high, -low) }
    };
    (rows.len() <= MOST_COMPARED).then(|| rows.map(ends).collect())
}

/// The greatest value times `sign`. Any of the rows may be it, so all their intervals must hold at once.
fn extreme(of: &Estimated, frame: &Frame, sign: f64, unseen: f64, asked: f64) -> Option<Quantity> {
    let confidence = 1.0 - (1.0 - asked.max(SURE_CONFIDENCE)) / frame.rows.len().max(1) as f64;
    let all = intervals(of, frame.rows.clone(), sign, confidence, asked)?;
    let (low, high) = all.into_iter().reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)))?;
    let high = if frame.missing.most > 0.0 { high.max(unseen) } else { high };
    let values = frame.rows.clone().filter_map(|row| Some(sign * (of.quantity)(row)?.rounded().value));
    let ends = if sign > 0.0 { (low, high) } else { (-high, -low) };
    Some(Quantity { is_soft: [true; 2], ..Quantity::within(sign * values.reduce(f64::max)?, ends) })
}

fn sum_of_all(of: &Estimated, frame: &Frame, is_estimated: bool) -> Option<Quantity> {
    (frame.missing.most == 0.0).then_some(())?;
    let mut sum: Option<Quantity> = None;
    for row in frame.rows.clone() {
        let Some(member) = (of.quantity)(row).map(Quantity::rounded) else {
            (!is_estimated).then_some(())?;
            continue;
        };
        let sum = sum.get_or_insert_with(|| Quantity::within(0.0, (0.0, 0.0)));
        sum.deviation.add(&member.deviation, 1.0);
        (sum.deviation.terms() <= MOST_CURVED).then_some(())?;
        (sum.value, sum.slack) = (sum.value + member.value, sum.slack + member.slack);
        sum.is_soft = [0, 1].map(|end| sum.is_soft[end] || member.is_soft[end]);
        sum.ends = (sum.ends.0 + member.ends.0, sum.ends.1 + member.ends.1);
    }
    sum
}

/// Sums of totals over ranges of rows. A range is cut into runs whose lengths are powers of two, as in a segment tree,
/// so that a running sum costs the logarithm of its length.
struct Sums {
    of: Estimated,
    null_is_empty: bool,
    /// By first row and length.
    runs: RefCell<HashMap<(usize, usize), Rc<Sum>>>,
}

#[derive(Default)]
struct Sum {
    value: Option<f64>,
    slack: f64,
    pool: Pool,
}

impl Sums {
    fn new(of: Estimated, null_is_empty: bool) -> Self {
        Self { of, null_is_empty, runs: RefCell::default() }
    }

    fn of(&self, rows: &Range<usize>, unseen: Deviation) -> Option<Quantity> {
        let mut sum = Sum::default();
        self.add(rows.clone(), &mut sum);
        let value = sum.value?;
        let is_certain = unseen.terms() == 0 && sum.slack == 0.0;
        let ends = if is_certain { (value, value) } else { ANYTHING };
        Some(Quantity::new(value, sum.pool.with_bounds_of(unseen), sum.slack, ends))
    }

    fn add(&self, mut rows: Range<usize>, sum: &mut Sum) {
        while !rows.is_empty() {
            let length = 1 << rows.start.trailing_zeros().min(rows.len().ilog2());
            if length >= LEAST_RUN {
                let run = self.run(rows.start, length);
                sum.count(run.value, run.slack);
                sum.pool.merge(&run.pool);
                rows.start += length;
                continue;
            }
            match (self.of.quantity)(rows.start).map(Quantity::rounded) {
                Some(member) => {
                    sum.count(Some(member.value), member.slack);
                    sum.pool.add(&member.deviation);
                }
                None => sum.count(None, if self.null_is_empty { 0.0 } else { f64::INFINITY }),
            }
            rows.start += 1;
        }
    }

    fn run(&self, first: usize, length: usize) -> Rc<Sum> {
        if let Some(known) = self.runs.borrow().get(&(first, length)) {
            return known.clone();
        }
        let (mut sum, middle) = (Sum::default(), first + length / 2);
        self.add(first..middle, &mut sum);
        self.add(middle..first + length, &mut sum);
        self.runs.borrow_mut().entry((first, length)).or_insert(Rc::new(sum)).clone()
    }
}

impl Sum {
    fn count(&mut self, value: Option<f64>, slack: f64) {
        self.value = self.value.into_iter().chain(value).reduce(|a, b| a + b);
        self.slack += slack;
    }
}
