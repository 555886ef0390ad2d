//! Aggregates of an outer query, each over a *frame* of its rows: a group, or a window's frame.
//!
//! | | Has an interval |
//! |---|---|
//! | SUM of totals | Always. An unseen row is a zero, which the bound allows for. |
//! | SUM of a product of two totals | Always. An unseen row is a zero, which its bias allows for. |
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
use super::curves::Curves;
use super::relation::{Relation, Unseen, combinations};
use super::runs::{Fold, LEAST_RUN, Runs};
use crate::certain::ANYTHING;
use crate::delta::{Presence, SURE_CONFIDENCE};

pub const PICKED: Doubt = "it is taken over rows that estimates have picked";
pub const UNSEEN: Doubt = "it depends on groups that the sample may have missed, however small they are";
const UNKNOWN: Doubt = "no interval is carried through that function of many groups";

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
    /// `values` are those of the function of `argument`, for each frame. If that is a product of two totals, no row that is
    /// `unseen` has a greater one than this.
    pub fn aggregate(
        &self,
        function: &str,
        (argument, unseen): (&Column, Option<f64>),
        values: ArrayRef,
    ) -> Planned<Column> {
        let input = self.input;
        let may_be_complete = input.is_complete() || free_combinations(input, &self.fixed).is_finite();
        let (of, is_estimated) = (argument.take(&self.order)?, argument.estimated().is_some());
        let (members, present) = (of.as_estimate(), of.values.logical_nulls());
        let total = members.total.clone().filter(|total| total.can_be_summed);
        let (confidence, name, inherited) = (input.context.confidence, self.name, members.doubt);
        let is_extreme = members.is_extreme && matches!(function, "min" | "max");
        let (presence, counts) = (members.presence.clone(), Runs::<Present>::default());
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
            ("sum", None) if may_be_complete || unseen.is_some() => {
                let curves = Curves::new(members, is_estimated, unseen, &self.frames);
                self.each(&values, move |frame| curves.sum(frame))
            }
            ("count", _) if matches!(argument.kind, Kind::Provisional(_)) => {
                return Ok(Column::rough(values, UNSEEN));
            }
            ("count", _) => self.each(&values, move |Frame { rows, missing, .. }| {
                let nulls = present.as_ref().map_or(0, |it| it.slice(rows.start, rows.len()).null_count());
                let (mut sure, mut unsure) = ((rows.len() - nulls) as f64, 0.0);
                // An estimate that is NULL may yet have a value, and one that has passed a test may yet fail it.
                if is_estimated {
                    Present { sure, unsure } = counts.fold(rows, |all, row| match (members.presence)(row) {
                        Presence::Surely => all.sure += 1.0,
                        Presence::Unsure => all.unsure += 1.0,
                        Presence::Never => {}
                    });
                }
                let likely = (rows.len() - nulls) as f64 + missing.likely;
                let count = Quantity::within(likely, (sure, sure + unsure + missing.most));
                Some(Quantity { is_soft: [false, missing.is_soft], ..count })
            }),
            ("min" | "max", total) if values.data_type().is_numeric() => {
                let sign = if function == "max" { 1.0 } else { -1.0 };
                let unseen = unseen_reach(total.as_ref(), confidence);
                let extremes =
                    Extremes { of: members, sign, unseen, asked: confidence, runs: RefCell::default() };
                self.each(&values, move |frame| extremes.of(frame))
            }
            ("sum", None) => return Ok(Column::rough(values, UNSEEN)),
            _ => return Ok(Column::rough(values, UNKNOWN)),
        };
        let (frames, is_count) = (self.frames.clone(), function == "count");
        estimated.presence =
            Rc::new(move |at| if is_count { Presence::Surely } else { frames[at].presence(&*presence) });
        estimated.is_extreme = is_extreme;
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
    (rows.len() <= MOST_COMPARED)
        .then(|| rows.map(|row| interval(of, row, sign, confidence, asked)).collect())
}

fn interval(of: &Estimated, row: usize, sign: f64, confidence: f64, asked: f64) -> Ends {
    let cell = (of.quantity)(row).map(|quantity| quantity.cell(confidence, asked)).unwrap_or_default();
    let (low, high) = (cell.low.unwrap_or(ANYTHING.0), cell.high.unwrap_or(ANYTHING.1));
    if sign > 0.0 { (low, high) } else { (-high, -low) }
}

/// Finds the greatest value of a frame, times `sign`.
struct Extremes {
    of: Estimated,
    sign: f64,
    unseen: f64,
    asked: f64,
    /// By how many intervals must hold at once.
    runs: RefCell<HashMap<usize, Runs<Greatest>>>,
}

#[derive(Default)]
struct Greatest {
    value: Option<f64>,
    ends: Option<Ends>,
}

impl Fold for Greatest {
    fn merge(&mut self, other: &Self) {
        self.value = self.value.into_iter().chain(other.value).reduce(f64::max);
        self.ends = self.ends.into_iter().chain(other.ends).reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)));
    }
}

impl Extremes {
    /// Any of the rows may be it, so all their intervals must hold at once. Long frames are taken to be a power of two
    /// long, so that they can share their runs.
    fn of(&self, frame: &Frame) -> Option<Quantity> {
        let (&Self { ref of, sign, unseen, asked, .. }, rows) = (self, frame.rows.len());
        (1..=MOST_COMPARED).contains(&rows).then_some(())?;
        let at_once = if rows < LEAST_RUN { rows } else { rows.next_power_of_two() };
        let confidence = 1.0 - (1.0 - asked.max(SURE_CONFIDENCE)) / at_once as f64;
        let greatest = self.runs.borrow_mut().entry(at_once).or_default().fold(&frame.rows, |all, row| {
            let value = (of.quantity)(row).map(|it| sign * it.rounded().value);
            all.merge(&Greatest { value, ends: Some(interval(of, row, sign, confidence, asked)) });
        });
        let (low, high) = greatest.ends?;
        let high = if frame.missing.most > 0.0 { high.max(unseen) } else { high };
        let ends = if sign > 0.0 { (low, high) } else { (-high, -low) };
        Some(Quantity { is_soft: [true; 2], ..Quantity::within(sign * greatest.value?, ends) })
    }
}

/// How many rows are sure to have a value in the end, and how many more may.
#[derive(Default)]
struct Present {
    sure: f64,
    unsure: f64,
}

impl Fold for Present {
    fn merge(&mut self, other: &Self) {
        (self.sure, self.unsure) = (self.sure + other.sure, self.unsure + other.unsure);
    }
}

/// Sums of totals over ranges of rows.
struct Sums {
    of: Estimated,
    null_is_empty: bool,
    runs: Runs<Sum>,
}

#[derive(Default)]
struct Sum {
    value: Option<f64>,
    slack: f64,
    pool: Pool,
}

impl Sums {
    fn new(of: Estimated, null_is_empty: bool) -> Self {
        Self { of, null_is_empty, runs: Runs::default() }
    }

    fn of(&self, rows: &Range<usize>, unseen: Deviation) -> Option<Quantity> {
        let sum = self.runs.fold(rows, |sum, row| match (self.of.quantity)(row).map(Quantity::rounded) {
            Some(member) => {
                sum.count(Some(member.value), member.slack);
                sum.pool.add(&member.deviation);
            }
            None => sum.count(None, if self.null_is_empty { 0.0 } else { f64::INFINITY }),
        });
        let value = sum.value?;
        let is_certain = unseen.terms() == 0 && sum.slack == 0.0;
        let ends = if is_certain { (value, value) } else { ANYTHING };
        Some(Quantity::new(value, sum.pool.with_bounds_of(unseen), sum.slack, ends))
    }
}

impl Sum {
    fn count(&mut self, value: Option<f64>, slack: f64) {
        self.value = self.value.into_iter().chain(value).reduce(|a, b| a + b);
        self.slack += slack;
    }
}

impl Fold for Sum {
    fn merge(&mut self, other: &Self) {
        self.count(other.value, other.slack);
        self.pool.merge(&other.pool);
    }
}
