//! From the totals of each group to the rows of an answer.
//!
//! HAVING, ORDER BY and LIMIT are applied in the same way to estimates as to exact totals, so until the end
//! they are provisional. Intervals cost far more than values, and are worked out only for the groups that are
//! returned, and for the largest, which decide whether the answer is usable.

mod aggregate;
mod caveats;
mod certain;
mod delta;
mod domain;
mod formula;
mod identity;
mod interest;
mod luck;
mod order;
pub mod outer;
mod outline;
mod sampled;
mod selection;
mod undecided;
mod unmatched;
mod until;
mod view;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch, new_null_array};
use arrow::compute::{LexicographicalComparator, SortColumn, SortOptions, cast};
use arrow::datatypes::{DataType, Field, Float64Type, Schema, SchemaRef};
use ballpark_error::Result;
use ballpark_estimate::{Estimator, Width};
use ballpark_sql::columns::Columns;
use ballpark_sql::dialect::comparable;
use ballpark_sql::{Planned, Scalar, in_turn, obstacle, widen};
use datafusion::logical_expr::utils::conjunction;
use itertools::{Itertools, izip};

pub use aggregate::Aggregate;
use delta::Cell;
pub use domain::Domain;
use formula::Formula;
pub use formula::holds;
pub use interest::{Interest, Largest};
pub use luck::InView;
use luck::{Criterion, Threshold};
pub use outer::part::{Found, Part};
pub use outline::Outline;
pub use sampled::MOST_GROUPS;
pub use sampled::Sampled;
pub use sampled::Shape;
use selection::Selection;
pub use undecided::Undecided;
pub use unmatched::Unmatched;
use unmatched::WithUnmet;
pub use until::{Until, parse_share};
use view::View;

/// The relative half-width at which an answer is usable.
pub const USABLE: f64 = 0.01;
/// So many groups may be read ahead of the rest, or twice as many as are to be within the target, up to the second number.
const MOST_CONTENDERS: usize = 64;
const MOST_CONTENDERS_OF_MANY: usize = 1024;
/// So many groups are merged, evaluated or sorted between two chances to stop.
pub const GROUPS_IN_A_STEP: usize = 64 << 10;

/// Called between the steps of long work. It fails once the work is no longer wanted.
pub type Stop<'a> = &'a dyn Fn() -> Result<()>;

/// As [`Answer::error`] and [`Answer::toward`].
type Errors = [Option<Width>; 2];
const NO_ERRORS: Errors = [Some(Width { stated: 0.0, measured: 0.0 }); 2];

/// What an estimate is to show.
#[derive(Clone, Debug)]
pub struct Asked {
    pub confidence: f64,
    pub max_rows: usize,
    pub in_view: InView,
    pub largest: Largest,
    /// Takes the place of the largest groups.
    pub interest: Option<Interest>,
    /// Where the query stops.
    pub until: Option<Until>,
    /// The share of those groups that must be precise.
    pub share: f64,
    /// The names of the columns that must be. With none, all must.
    pub columns: Vec<String>,
}

impl Asked {
    /// Whether a column that may yet change must be precise. One that cannot be judged then holds up the stop.
    fn judges(&self, column: &Field) -> bool {
        self.columns.is_empty() || self.columns.contains(column.name())
    }

    /// A cell's relative half-width, and its error [toward the target](Answer::toward).
    fn errors_of(&self, cell: &Cell) -> Errors {
        let relative = cell.relative_half_width();
        [relative, self.until.map_or(relative, |until| until.error_of(cell, self.confidence))]
    }

    /// The error that the wanted share of some groups is within. `None` is worse than any.
    fn error_of(&self, errors: impl IntoIterator<Item = Option<Width>>) -> Option<Width> {
        let (errors, stated) =
            (Vec::from_iter(errors), |it: &Option<Width>| it.map_or(f64::INFINITY, |it| it.stated));
        // A share such as 0.07 of 100 comes to a little over 7.
        let wanted = (self.share.next_down() * errors.len() as f64).ceil() as usize;
        errors.into_iter().sorted_by(|a, b| stated(a).total_cmp(&stated(b))).take(wanted).reduce(worse)?
    }

    fn is_met_by(&self, error: Option<Width>) -> bool {
        error.is_some_and(|error| error.stated <= self.until.map_or(USABLE, Until::target))
    }

    fn counts_undecided_among(&self, groups: usize) -> bool {
        self.until.is_some() || groups <= undecided::MOST_COUNTED_UNASKED
    }
}

/// What the committed rounds have found, one element for each group.
#[derive(Clone, Debug)]
pub struct Groups {
    pub keys: Vec<ArrayRef>,
    /// Totals so far, each of its measure's type.
    pub measures: Vec<ArrayRef>,
}

impl Groups {
    /// The measures as floats. Times and texts become NULL.
    fn counted(&self) -> Result<Vec<Float64Array>> {
        let floats = |totals: &dyn Array| match totals.data_type().is_numeric() {
            true => Ok(cast(totals, &DataType::Float64)?.as_primitive::<Float64Type>().clone()),
            false => Ok(Float64Array::new_null(totals.len())),
        };
        self.measures.iter().map(|totals| floats(totals.as_ref())).collect()
    }
}

#[derive(Clone, Debug)]
pub struct Answer {
    /// Estimated columns are `Float64`.
    pub rows: RecordBatch,
    /// For each column; present for those that are estimated.
    pub bounds: Vec<Option<Bounds>>,
    /// The worst relative half-width among the largest groups. `None` while one of them has no interval.
    pub error: Option<Width>,
    /// The same, unless the query stops by a width or a sign. It is within [`Until::target`] once those groups are close enough.
    pub toward: Option<Width>,
    /// How many rows there would be without `max_rows`.
    pub groups: usize,
    /// The groups that `error` is about, by index.
    pub deciding: Vec<u32>,
    /// The groups that may yet prove to be among the largest, by index, each with its worst relative half-width.
    /// Empty if they are too many to tell apart.
    pub contenders: Vec<(u32, Option<Width>)>,
    /// All the groups, for an outer query to go on from, if the worker plan keeps replicates.
    pub sampled: Option<Arc<Sampled>>,
    /// Whether some rows have no bounds because their keys do not tell them from the groups that may take their places.
    pub is_ambiguous: bool,
    /// Looked for only once `error` is as small as was asked.
    pub undecided: Undecided,
    /// Sentences on the columns that lack bounds, or that `error` leaves out.
    pub caveats: Vec<String>,
}

/// NULL means unbounded.
#[derive(Clone, Debug)]
pub struct Bounds {
    pub low: Float64Array,
    pub high: Float64Array,
}

impl Answer {
    pub fn exact(rows: RecordBatch) -> Self {
        Self {
            bounds: vec![None; rows.num_columns()],
            error: Some(Width::default()),
            toward: Some(Width::default()),
            caveats: Vec::new(),
            groups: rows.num_rows(),
            deciding: Vec::new(),
            contenders: Vec::new(),
            sampled: None,
            is_ambiguous: false,
            undecided: Undecided::NONE,
            rows,
        }
    }

    /// The worst relative half-width of the groups that may be among the largest, if those are known and all have one.
    pub fn error_of_contenders(&self) -> Option<Width> {
        self.contenders.iter().map(|&(_, error)| error).reduce(worse).flatten()
    }

    /// The error by which a query that is to stop at `until` does so, and sizes its next round.
    pub fn error_toward(&self, until: Option<Until>) -> Option<Width> {
        // An undecided group is often ruled out long before it is within the tolerance, so the rounds grow by steps.
        const STEP: f64 = 1.5;
        let Some(until) = until else { return self.error };
        let step = Width::plain(STEP * until.target());
        worse(self.toward, Some(self.undecided.error.filter(|it| it.stated < step.stated).unwrap_or(step)))
    }
}

/// Its scalars number the keys, then the aggregates.
#[derive(Clone, Debug)]
pub struct Finish {
    keys: usize,
    aggregates: Vec<(Aggregate, DataType)>,
    having: Option<Scalar>,
    order: Vec<(Scalar, SortOptions)>,
    /// What HAVING picks by, and what the order does, if that is estimated.
    thresholds: Vec<Threshold>,
    ranking: Vec<Criterion>,
    selection: Option<Selection>,
    skip: usize,
    fetch: Option<usize>,
    outputs: Vec<Output>,
    schema: SchemaRef,
    /// Present if a left join is sampled as an inner one.
    pub unmatched: Option<Unmatched>,
    /// Whether the order in which its groups were met must not show, as that of a projection must not.
    pub hides_order: bool,
    /// The measures that sum a value which nothing bounds.
    pub unbounded: Vec<usize>,
}

#[derive(Clone, Debug)]
enum Output {
    /// Of the keys alone.
    Certain(Scalar),
    Smooth(Scalar, Formula),
    /// Of the aggregates, but in a way that no interval can be carried through.
    Rough(Scalar),
    /// Of the keys and of [provisional](Aggregate::Provisional) aggregates alone.
    Provisional(Scalar),
}

impl Output {
    fn is_estimated(&self) -> bool {
        matches!(self, Self::Smooth(..) | Self::Rough(_))
    }

    fn scalar(&self) -> &Scalar {
        let (Self::Certain(scalar)
        | Self::Smooth(scalar, _)
        | Self::Rough(scalar)
        | Self::Provisional(scalar)) = self;
        scalar
    }
}

impl Finish {
    pub fn new(
        outline: &Outline,
        aggregates: Vec<Aggregate>,
        scope: &Columns,
        schema: SchemaRef,
    ) -> Planned<Self> {
        let layout = outline.layout();
        let is_key = |at: &usize| *at < outline.keys.len();
        let is_provisional = |at: &usize| {
            !is_key(at)
                && matches!(
                    aggregates[at - outline.keys.len()],
                    Aggregate::Provisional { .. } | Aggregate::Withheld
                )
        };
        let is_cut = outline.fetch.is_some() || outline.skip > 0;
        for picks in outline.having.iter().chain(outline.order.iter().filter(|_| is_cut).map(|by| &by.expr)) {
            if scope.bind(picks, &layout)?.columns().iter().any(is_provisional) {
                return obstacle(
                    "it picks groups by a first or last value, or by MIN or MAX of something other than a number",
                );
            }
        }
        let mut outputs = Vec::new();
        for (expr, field) in outline.outputs.iter().zip(schema.fields()) {
            let scalar = scope.bind(expr, &layout)?;
            outputs.push(if scalar.columns().iter().all(is_key) {
                Output::Certain(scalar)
            } else if scalar.columns().iter().all(|at| is_key(at) || is_provisional(at)) {
                Output::Provisional(scalar)
            } else if !scalar.data_type().is_numeric() {
                return obstacle(format!(
                    "its column {} depends on aggregates but is not a number",
                    field.name()
                ));
            } else if let Some(formula) = Formula::of(expr, outline, &aggregates, scope) {
                Output::Smooth(scalar, formula)
            } else {
                Output::Rough(scalar)
            });
        }
        if outputs.iter().all(|output| matches!(output, Output::Certain(_))) {
            return obstacle("it only lists groups, and no sample tells which groups it missed");
        }
        if !outputs.iter().any(Output::is_estimated) {
            return obstacle(
                "it takes only first or last values, or MIN or MAX of something other than a number, which a sample \
                 can find only for each shard key; group by that key, and leave out its NULLs",
            );
        }
        let order = outline.order.iter().map(|by| {
            Ok((
                scope.bind(&comparable(by.expr.clone(), scope), &layout)?,
                SortOptions { descending: !by.asc, nulls_first: by.nulls_first },
            ))
        });
        Ok(Self {
            keys: outline.keys.len(),
            thresholds: Threshold::all(outline, &aggregates, scope),
            ranking: Criterion::of_order(outline, &aggregates, scope),
            selection: Selection::new(outline, &aggregates, scope),
            aggregates: aggregates
                .into_iter()
                .zip(outline.aggregates.iter().map(|it| scope.type_of(it)))
                .collect(),
            having: conjunction(outline.having.clone())
                .map(|it| scope.bind(&in_turn(it), &layout))
                .transpose()?,
            order: order.collect::<Planned<_>>()?,
            skip: outline.skip,
            fetch: outline.fetch,
            outputs,
            schema,
            unmatched: None,
            hides_order: false,
            unbounded: Vec::new(),
        })
    }

    /// Why the totals cannot give the exact answer, if they cannot.
    pub fn needs_second_pass(&self) -> Option<&'static str> {
        self.aggregates.iter().find_map(|(aggregate, _)| aggregate.needs_second_pass())
    }

    /// For each column of the answer, whether it is estimated until the end.
    pub fn estimated_columns(&self) -> Vec<bool> {
        self.outputs.iter().map(Output::is_estimated).collect()
    }

    /// Whether a column that must be precise has a value which a sample bounds on one side only.
    pub fn waits_for_an_extreme(&self, asked: &Asked) -> bool {
        let judged = self.outputs.iter().zip(self.schema.fields()).filter(|it| asked.judges(it.1));
        judged
            .flat_map(|(output, _)| self.read_by(output))
            .any(|it| it.waits_for_all_rows() || matches!(it, Aggregate::Distinct { .. }))
    }

    fn read_by<'a>(&'a self, output: &'a Output) -> impl Iterator<Item = &'a Aggregate> {
        output.scalar().columns().iter().filter_map(|at| Some(&self.aggregates[at.checked_sub(self.keys)?].0))
    }

    /// For each column that is estimated, whether that is of MIN and MAX alone.
    fn extremes(&self) -> Vec<Option<bool>> {
        let is_extreme = |it: &Output| it.is_estimated().then(|| self.read_by(it).all(Aggregate::is_extreme));
        self.outputs.iter().map(is_extreme).collect()
    }

    /// For each column of the answer, whether it has no bounds and yet may change until the end.
    pub fn provisional_columns(&self) -> Vec<bool> {
        self.outputs.iter().map(|output| matches!(output, Output::Provisional(_))).collect()
    }

    pub fn exact(&self, groups: &Groups, stop: Stop) -> Result<Answer> {
        let groups = self.at_least_one(groups);
        let view = View { finish: self, groups: &groups, estimator: None, counted: &[], stop };
        let mut rows = self.passing(&view)?;
        if self.order.is_empty() {
            // As in the estimates, so that a table that is being watched does not jump at the end.
            let sizes = cast(&groups.measures[0], &DataType::Float64)?;
            rows =
                view.largest(&rows, |group| sizes.as_primitive::<Float64Type>().value(group), usize::MAX)?;
        }
        let rows = self.ordered(&view, rows, self.fetch)?;
        let columns = self
            .outputs
            .iter()
            .zip(self.schema.fields())
            .map(|(output, field)| widen(&view.evaluate(output.scalar(), &rows)?, field.data_type()));
        Ok(Answer::exact(RecordBatch::try_new(self.schema.clone(), columns.try_collect()?)?))
    }

    pub fn estimate(
        &self,
        groups: &Groups,
        estimator: &dyn Estimator,
        asked: &Asked,
        stop: Stop,
    ) -> Result<Answer> {
        let sampled = groups.measures[0].len();
        let Some(all) = self.with_unmet_groups(groups)? else {
            return self.estimate_groups((groups, sampled), estimator, asked, stop);
        };
        let estimator = WithUnmet { sample: estimator, groups: all.measures[0].len() };
        let mut answer = self.estimate_groups((&all, sampled), &estimator, asked, stop)?;
        answer.deciding.retain(|&group| (group as usize) < sampled);
        answer.contenders.retain(|&(group, _)| (group as usize) < sampled);
        Ok(answer)
    }

    /// The first so many of the groups are those that were `sampled`.
    fn estimate_groups(
        &self,
        (groups, sampled): (&Groups, usize),
        estimator: &dyn Estimator,
        asked: &Asked,
        stop: Stop,
    ) -> Result<Answer> {
        let counted = groups.counted()?;
        let view = View { finish: self, groups, estimator: Some(estimator), counted: &counted, stop };
        let is_provisional =
            self.having.as_ref().is_some_and(|it| it.columns().iter().any(|&at| at >= self.keys));
        match self.estimate_of(self.passing(&view)?, sampled, view, estimator, asked) {
            // The group whose key failed may pass HAVING only by its estimate. If it passes in the end, the query fails then.
            Err(error) if is_provisional && error.is_of_a_value() => {
                self.estimate_of(Vec::new(), sampled, view, estimator, asked)
            }
            answer => answer,
        }
    }

    fn estimate_of(
        &self,
        passing: Vec<u32>,
        sampled: usize,
        view: View,
        estimator: &dyn Estimator,
        asked: &Asked,
    ) -> Result<Answer> {
        let &Asked { confidence, max_rows, in_view, largest, ref interest, .. } = asked;
        let returned = self.returned(&view, estimator, passing.clone())?;
        let met = interest.as_ref().map(|interest| interest.among(&view, &returned)).transpose()?;
        let (count, is_known) = (returned.len(), met.as_ref().is_none_or(|met| met.are_all));
        let wanted = largest.count();
        let (mut shown, mut largest) = self.choose(&view, estimator, &returned, max_rows, wanted)?;
        let sizes = largest.iter().map(|&group| estimator.total(group as usize, 0));
        // An analyst who names her groups wants none for their size, but all that have those values.
        let by_size = met.as_ref().map_or(wanted, |met| if met.is_one_for_each { 0 } else { usize::MAX });
        let has_all = is_known
            && !self.may_lack_an_empty_group(&view, (&returned, sampled), (by_size, sizes.take(by_size)))?;
        let unnamed = shown.len();
        let rivals = match met {
            None => rivals(&view, estimator, &largest, confidence)?,
            Some(met) => {
                largest = view.largest(&met.groups, |group| estimator.total(group, 0), MOST_CONTENDERS)?;
                shown.extend(largest.iter().filter(|group| !shown.contains(group)).collect_vec());
                is_known.then(Vec::new)
            }
        };
        let rows: Vec<u32> = shown.iter().chain(&largest).chain(rivals.iter().flatten()).copied().collect();
        let mut confidences = luck::confidences(&view, estimator, &rows, (&shown, &passing), confidence)?;
        // A focus that is changed between two rounds must not move the bounds of the groups that are shown anyway. And the
        // rows in view were picked from those that are sent.
        let firsts = in_view.firsts_of(unnamed, count, confidence);
        let lasts =
            in_view.lasts_of(unnamed, count, confidence).into_iter().map(|last| unnamed - last..unnamed);
        let bands = lasts.chain(firsts.into_iter().chain([unnamed]).map(|first| 0..first));
        for band in bands.rev().filter(|it| it.len() < shown.len()) {
            let anyway = &shown[band.clone()];
            let theirs = luck::confidences(&view, estimator, anyway, (anyway, &passing), confidence)?;
            for (confidence, group) in confidences[shown.len()..].iter_mut().zip(&largest) {
                *confidence = anyway.iter().position(|it| it == group).map_or(*confidence, |at| theirs[at]);
            }
            confidences[band].copy_from_slice(&theirs);
        }

        let ambiguous = {
            let is_doubted = confidences.iter().map(|it| identity::is_doubted(it.of_means, confidence));
            self.ambiguous(&view, (&rows, is_doubted.collect()), &passing, count)?
        };
        confidences.iter_mut().for_each(|it| *it = it.at_odds(in_view.odds(count)));
        let (mut fields, mut columns, mut bounds) = (Vec::new(), Vec::new(), Vec::new());
        let mut errors = vec![NO_ERRORS; rows.len() - shown.len()];
        for (output, field) in self.outputs.iter().zip(self.schema.fields()) {
            let counts = asked.judges(field);
            let mut cells: Vec<Cell> = match output {
                Output::Certain(scalar) | Output::Provisional(scalar) => {
                    fields.push(field.as_ref().clone());
                    columns.push(widen(&view.evaluate(scalar, &shown)?, field.data_type())?);
                    bounds.push(None);
                    if counts && matches!(output, Output::Provisional(_)) {
                        // It has no bounds, but any value that has been found is a right one for ANY_VALUE.
                        let is_any = scalar.as_column().is_some()
                            && !self.read_by(output).any(Aggregate::waits_for_all_rows);
                        let values = view.evaluate(scalar, &rows[shown.len()..])?;
                        for (row, errors) in errors.iter_mut().enumerate() {
                            *errors = errors.map(|it| it.filter(|_| is_any && values.is_valid(row)));
                        }
                    }
                    continue;
                }
                Output::Smooth(_, formula) => view.cells(formula, estimator, &rows, &confidences)?,
                Output::Rough(scalar) => view
                    .floats(scalar, &rows)?
                    .iter()
                    .map(|value| Cell { value, ..Cell::default() })
                    .collect(),
            };
            for (cell, &is_ambiguous, &group) in izip!(&mut cells, &ambiguous, &rows) {
                if is_ambiguous || group as usize >= sampled {
                    *cell = Cell { value: cell.value, ..Cell::default() };
                }
            }
            let (cells, deciding) = cells.split_at(shown.len());
            for (errors, cell) in errors.iter_mut().zip(deciding).filter(|_| counts) {
                *errors = worse_of_each(*errors, asked.errors_of(cell));
            }
            let column = |part: fn(&Cell) -> Option<f64>| cells.iter().map(part).collect::<Float64Array>();
            fields.push(Field::new(field.name(), DataType::Float64, true));
            columns.push(Arc::new(column(|cell| cell.value)));
            bounds.push(Some(Bounds { low: column(|cell| cell.low), high: column(|cell| cell.high) }));
        }
        let [error, toward] = [0, 1].map(|kind| {
            asked.error_of(errors[..largest.len()].iter().map(|it| it[kind])).filter(|_| has_all)
        });
        let mut errors = errors.into_iter().map(|[_, toward]| toward).collect_vec();
        if let Some(enough) = toward.filter(|_| asked.share < 1.0) {
            // No group is read further than the last of those that are needed.
            errors.iter_mut().for_each(|it| *it = it.filter(|it| it.stated < enough.stated).or(toward));
        }
        let contenders =
            rivals.map_or_else(Vec::new, |_| rows[shown.len()..].iter().copied().zip(errors).collect());
        let rows = RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?;
        let is_ambiguous = ambiguous[..shown.len()].contains(&true);
        let is_wanted = asked.is_met_by(toward) && asked.counts_undecided_among(sampled);
        let undecided = match self.selection.as_ref().filter(|_| is_wanted) {
            Some(selection) => selection.undecided(&view, estimator, sampled, asked)?,
            None => Undecided::NONE,
        };
        Ok(Answer {
            rows,
            bounds,
            error,
            toward,
            caveats: self.caveats(asked, asked.is_met_by(toward)),
            groups: count,
            deciding: largest,
            contenders,
            sampled: None,
            is_ambiguous,
            undecided,
        })
    }

    /// For each of `rows`, whether it may be taken for another group. So many of those that are `passing` are `returned`.
    fn ambiguous(
        &self,
        view: &View,
        (rows, is_doubted): (&[u32], Vec<bool>),
        passing: &[u32],
        returned: usize,
    ) -> Result<Vec<bool>> {
        let is_contest = !self.order.is_empty() && (self.skip > 0 || self.fetch == Some(returned));
        let may_go = is_doubted.into_iter().map(|it| is_contest || it && self.having.is_some()).collect_vec();
        if self.keys == 0 || !may_go.contains(&true) {
            return Ok(vec![false; rows.len()]);
        }
        let all = Vec::from_iter(0..view.groups.measures[0].len() as u32);
        let shown = |groups: &[u32]| -> Result<Vec<ArrayRef>> {
            let keys = self.outputs.iter().filter(|output| matches!(output, Output::Certain(_)));
            let keys = keys.map(Output::scalar).filter(|key| !key.columns().is_empty());
            keys.map(|key| view.evaluate(key, groups)).collect()
        };
        // A key's expression may fail for a group that is not returned, and so is no reason for the query to.
        let candidates =
            shown(&identity::some_of(if is_contest { passing } else { &all })).unwrap_or_default();
        identity::ambiguous((&shown(rows)?, may_go), &candidates, returned)
    }

    /// Those of `rows` that OFFSET and LIMIT leave.
    fn returned(&self, view: &View, estimator: &dyn Estimator, rows: Vec<u32>) -> Result<Vec<u32>> {
        match (self.is_cut(), self.order.is_empty()) {
            (false, _) => Ok(rows),
            (true, false) => self.ordered(view, rows, self.fetch),
            (true, true) => {
                let wanted = self.skip.saturating_add(self.fetch.unwrap_or(usize::MAX));
                let largest = view.largest(&rows, |group| estimator.total(group, 0), wanted)?;
                Ok(largest.into_iter().skip(self.skip).collect())
            }
        }
    }

    fn is_cut(&self) -> bool {
        self.fetch.is_some() || self.skip > 0
    }

    /// Which of the returned `rows` to show, and so many of the largest of them all.
    fn choose(
        &self,
        view: &View,
        estimator: &dyn Estimator,
        rows: &[u32],
        max_rows: usize,
        largest: usize,
    ) -> Result<(Vec<u32>, Vec<u32>)> {
        let size = |group| estimator.total(group, 0);
        let mut by_size =
            view.largest(rows, size, if self.order.is_empty() { max_rows.max(largest) } else { largest })?;
        let mut shown = match (self.order.is_empty(), self.is_cut()) {
            (true, _) => by_size.clone(),
            (false, true) => rows.to_vec(),
            (false, false) => self.ordered(view, rows.to_vec(), Some(max_rows))?,
        };
        shown.truncate(max_rows);
        by_size.truncate(largest);
        Ok((shown, by_size))
    }

    /// With no GROUP BY there is one group, even if no row has reached it.
    fn at_least_one(&self, groups: &Groups) -> Groups {
        if self.keys > 0 || !groups.measures[0].is_empty() {
            return groups.clone();
        }
        let nothing = groups.measures.iter().map(|totals| new_null_array(totals.data_type(), 1));
        Groups { keys: Vec::new(), measures: nothing.collect() }
    }

    fn passing(&self, view: &View) -> Result<Vec<u32>> {
        let all: Vec<u32> = (0..view.groups.measures[0].len() as u32).collect();
        let Some(having) = &self.having else { return Ok(all) };
        let passed = widen(&view.evaluate(having, &all)?, &DataType::Boolean)?;
        Ok(passed.as_boolean().iter().positions(|passed| passed == Some(true)).map(|at| at as u32).collect())
    }

    /// Groups are numbered as they are met. If that must not show, any few that come first in a tie lie evenly among all.
    fn rank_in_a_tie(&self, group: u32) -> u32 {
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        if self.hides_order { group.wrapping_mul(GOLDEN_RATIO) } else { group }
    }

    /// `rows` in order, from the OFFSET on, and no more than `most`.
    fn ordered(&self, view: &View, mut rows: Vec<u32>, most: Option<usize>) -> Result<Vec<u32>> {
        let end = most.map_or(rows.len(), |most| most.saturating_add(self.skip).min(rows.len()));
        if !self.order.is_empty() && end > 0 {
            let by = self.order.iter().map(|(scalar, options)| {
                view.evaluate(scalar, &rows).map(|values| SortColumn { values, options: Some(*options) })
            });
            let by = LexicographicalComparator::try_new(&by.collect::<Result<Vec<_>>>()?)?;
            let tie = |at: usize| if self.hides_order { self.rank_in_a_tie(rows[at]) } else { 0 };
            let is_first = |&a: &usize, &b: &usize| by.compare(a, b).then_with(|| tie(a).cmp(&tie(b)));
            let places = order::first((0..rows.len()).collect(), end, is_first, view.stop)?;
            rows = places.into_iter().map(|at| rows[at]).collect();
        }
        Ok(rows.into_iter().take(end).skip(self.skip).collect())
    }
}

fn worse(a: Option<Width>, b: Option<Width>) -> Option<Width> {
    Some(a?.zip(b?, f64::max))
}

fn worse_of_each(a: Errors, b: Errors) -> Errors {
    [0, 1].map(|kind| worse(a[kind], b[kind]))
}

/// The other groups that may be as large as the least of `deciding`, unless there are too many. They only steer what
/// is read next, so the variance alone judges them. The two doubts are added whole, which takes in more rivals early on:
/// one that turns up after a focused round has all of that round's slices searched again.
fn rivals(
    view: &View,
    estimator: &dyn Estimator,
    deciding: &[u32],
    confidence: f64,
) -> Result<Option<Vec<u32>>> {
    let mut count = vec![0.0; view.groups.measures.len()];
    count[0] = 1.0;
    let size = |group: u32| {
        let rows = estimator.total(group as usize, 0);
        (rows, estimator.half_width(group as usize, &count, confidence).map_or(rows, |doubt| doubt.measured))
    };
    let Some((least, doubt)) = deciding.last().map(|&group| size(group)) else { return Ok(None) };
    let most = (2 * deciding.len()).clamp(MOST_CONTENDERS, MOST_CONTENDERS_OF_MANY);
    if deciding.len() > most {
        return Ok(None);
    }
    let mut rivals =
        view.largest(&view.finish.passing(view)?, |group| estimator.total(group, 0), most + 1)?;
    rivals.retain(|&group| {
        let (rows, own_doubt) = size(group);
        rows + own_doubt + doubt >= least && !deciding.contains(&group)
    });
    Ok(Some(rivals).filter(|rivals| rivals.len() + deciding.len() <= most))
}
