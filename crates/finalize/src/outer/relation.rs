//! The rows of one step of an outer query, and what is known of those that the sample lacks.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch, UInt32Array};
use arrow::compute::{SortColumn, SortOptions, cast, concat, lexsort_to_indices};
use ballpark_estimate::Deviation;
use ballpark_sql::columns::Columns;
use ballpark_sql::dialect::as_keys;
use ballpark_sql::{Planned, obstacle, substitute};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, SortExpr};
use itertools::Itertools;

use super::column::{Column, Estimated, Kind, Quantity, Total, floats};
use super::{Admitted, Context, room_for};
use crate::Domain;
use crate::delta::Presence;
use crate::luck::{By, Contest, comparisons, tests_in};
use crate::undecided::Fate;

#[derive(Clone)]
pub struct Relation {
    pub context: Rc<Context>,
    pub schema: DFSchemaRef,
    pub columns: Vec<Column>,
    /// For each row, about how many joined rows are behind it.
    pub sizes: Vec<f64>,
    /// For each row, whether a group that has not been met may well take its place among those that decide when the
    /// answer is usable. So it is where groups are read whole or not at all.
    pub may_be_outranked: Vec<bool>,
    /// For each row. All are in, unless rows that are only [possible](Admitted::Possible) are let through.
    pub fates: Vec<Fate>,
    /// Whether it owes anything to a block, though that may be exact by now.
    pub is_sampled: bool,
    pub unseen: Unseen,
    /// No two rows have the same values of these.
    pub keys: Option<Vec<Key>>,
    /// Whether estimates have decided which rows it has.
    pub is_picked: bool,
    /// Whether a LIMIT leaves no room for more, with rows that nothing else has picked, before or since.
    pub is_full: bool,
    /// Each with the row that every one of ours was when it was picked.
    pub picks: Vec<(Pick, UInt32Array)>,
    /// The keys that it is sorted by, if it is.
    pub order: Option<Vec<(Column, SortOptions)>>,
}

/// The rows that it lacks because their groups have not been seen.
#[derive(Clone)]
pub enum Unseen {
    None,
    /// Each row stands for so many unseen ones, and one unit for no more than `bound`.
    Counted {
        weights: Vec<f64>,
        bound: f64,
    },
    Unknown,
}

#[derive(Clone, Copy)]
pub struct Key {
    /// Absent once it has been left out of the columns.
    pub column: Option<usize>,
    pub domain: Option<Domain>,
    /// It has no more values than this. A join to a list may leave fewer than its domain has.
    pub most_values: f64,
}

impl Key {
    pub fn new(column: usize, domain: Option<Domain>) -> Self {
        Self { column: Some(column), domain, most_values: domain.map_or(f64::INFINITY, |it| it.size()) }
    }
}

/// A choice among rows by an estimate, which flatters those that were chosen. For each row, it gives how much less
/// often its intervals may miss. See [`crate::luck`].
pub type Pick = Rc<dyn Fn(usize) -> f64>;

/// Each of the `criteria` picks among the rows that those before it have left tied.
fn pick(context: &Context, criteria: &[&Column], passed: Vec<bool>, by: By) -> Planned<Pick> {
    let side = |side: bool| passed.iter().positions(|&it| it == side).map(|row| row as u32).collect_vec();
    let (no, yes, confidence) = (side(false), side(true), context.confidence);
    let contest = |criterion: &&Column| -> Planned<_> {
        let contest = Contest::new(floats(&criterion.values), [&no, &yes], by, &context.stop)?;
        Ok((criterion.as_estimate(), contest))
    };
    let contests: Vec<_> = criteria.iter().map(contest).try_collect()?;
    Ok(Rc::new(move |row| {
        let odds = |(criterion, contest): &(Estimated, Contest)| match (criterion.quantity)(row) {
            None if (criterion.presence)(row) == Presence::Never => 1.0,
            quantity => {
                let cell = quantity.map(|quantity| quantity.cell(confidence, confidence));
                contest.odds(row, passed[row], cell.unwrap_or_default())
            }
        };
        let deciding = contests.iter().take_while_inclusive(|it| it.1.is_tied(row, passed[row]));
        deciding.map(odds).fold(1.0, f64::min)
    }))
}

/// Among so many rows, by estimates that cannot be traced. Each that is not sure of its fate may have beaten all.
pub fn blind_pick(rows: usize, is_sure: impl Fn(usize) -> bool + 'static) -> Pick {
    Rc::new(move |row| if is_sure(row) { 1.0 } else { By::Test.least_odds(rows as f64) })
}

impl Unseen {
    pub fn take(&self, rows: &UInt32Array) -> Self {
        let Self::Counted { weights, bound } = self else { return self.clone() };
        Self::Counted { weights: taken(weights, rows), bound: *bound }
    }
}

fn taken<T: Copy + Default>(values: &[T], rows: &UInt32Array) -> Vec<T> {
    rows.iter().map(|row| row.map_or(T::default(), |row| values[row as usize])).collect()
}

pub fn first(rows: usize) -> UInt32Array {
    (0..rows as u32).collect()
}

/// How many combinations of values the keys can have.
pub fn combinations<'a>(keys: impl IntoIterator<Item = &'a Key>) -> f64 {
    keys.into_iter().map(|key| key.most_values.max(1.0)).product()
}

impl Relation {
    pub fn new(context: &Rc<Context>, columns: Vec<Column>, sizes: Vec<f64>) -> Self {
        Self {
            context: context.clone(),
            schema: Arc::new(DFSchema::empty()),
            columns,
            may_be_outranked: vec![false; sizes.len()],
            fates: vec![Fate::In; sizes.len()],
            sizes,
            is_sampled: false,
            unseen: Unseen::None,
            keys: None,
            is_picked: false,
            is_full: false,
            picks: Vec::new(),
            order: None,
        }
    }

    pub fn certain(context: &Rc<Context>, rows: &RecordBatch) -> Self {
        let column = |values: &ArrayRef| Column { values: values.clone(), kind: Kind::Certain };
        Self::new(context, rows.columns().iter().map(column).collect(), vec![0.0; rows.num_rows()])
    }

    pub fn rows(&self) -> usize {
        self.sizes.len()
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.unseen, Unseen::None)
    }

    /// Notes that it lacks no row, if it has one for every combination of its keys.
    pub fn settled(self) -> Self {
        const FEW: f64 = 10_000.0;
        let hoped = if self.context.is_rehearsal { FEW } else { self.rows() as f64 };
        let is_complete = self.keys.as_ref().is_some_and(|keys| combinations(keys) <= hoped);
        if is_complete { Self { unseen: Unseen::None, ..self } } else { self }
    }

    pub fn place_of(&self, expr: &Expr) -> Option<usize> {
        match expr {
            Expr::Alias(alias) => self.place_of(&alias.expr),
            Expr::Cast(cast) if cast.field.data_type().is_signed_integer() => {
                self.place_of(&cast.expr).filter(|&at| self.columns[at].values.data_type().is_integer())
            }
            _ => self.schema.index_of_column(expr.try_as_col()?).ok(),
        }
    }

    pub fn evaluate(&self, expr: &Expr) -> Planned<Column> {
        let (mut scope, mut read, mut failure) = (Columns::default(), Vec::<(Expr, Column)>::new(), None);
        let mut known: Vec<Expr> = Vec::new();
        let named = expr.clone().unalias_nested().data.transform_down(|node| {
            let column = match (&node, known.iter().position(|it| *it == node)) {
                (_, Some(at)) => return Ok(Transformed::yes(read[at].0.clone())),
                (Expr::Column(column), _) => self.columns[self.schema.index_of_column(column)?].clone(),
                (Expr::ScalarSubquery(value), _) if value.outer_ref_columns.is_empty() => {
                    match self.context.run(&value.subquery).and_then(|it| it.value(self.rows())) {
                        Ok(column) => column,
                        Err(obstacle) => {
                            failure = Some(obstacle);
                            return Ok(Transformed::no(node));
                        }
                    }
                }
                _ => return Ok(Transformed::no(node)),
            };
            let name = scope.define(format!("#{}", read.len()), column.values.data_type().clone(), 0);
            known.push(node);
            read.push((name.clone(), column));
            Ok(Transformed::yes(name))
        });
        let named = failure.map_or(Ok(named.data()?), Err)?;
        if named.try_as_col().is_some() {
            return Ok(read.swap_remove(0).1);
        }
        // This changes nothing, but refuses what cannot be evaluated row by row.
        let names = read.iter().map(|it| it.0.clone()).collect_vec();
        let named = substitute(&named, &scope.schema_of(&names)?, &names)?;
        Column::computed(&self.context, (&named, &scope), read, self.rows())
    }

    /// As a subquery's value, for each of so many rows.
    fn value(&self, rows: usize) -> Planned<Column> {
        let only = (self.rows() > 0).then_some(0);
        let mut column = self.columns[0].take(&std::iter::repeat_n(only, rows).collect())?;
        match &mut column.kind {
            Kind::Estimated(_) if self.is_picked => {
                return Ok(Column::rough(column.values, "its subquery picks a row by estimates"));
            }
            Kind::Estimated(estimated) => estimated.total = None,
            kind if self.is_sampled => {
                let is_settled = self.is_complete()
                    && !self.is_picked
                    && only.is_none_or(|row| self.columns[0].is_settled(row as usize));
                *kind = Kind::provisional(rows, |_| is_settled);
            }
            _ => {}
        }
        Ok(column)
    }

    pub fn project(mut self, exprs: &[Expr]) -> Planned<Self> {
        let columns = exprs.iter().map(|expr| self.evaluate(expr)).try_collect()?;
        self.move_keys(&exprs.iter().map(|expr| self.place_of(expr)).collect_vec());
        Ok(Self { columns, ..self })
    }

    pub fn keep(&mut self, columns: &[usize]) {
        self.columns = columns.iter().map(|&at| self.columns[at].clone()).collect();
        self.move_keys(&columns.iter().copied().map(Some).collect_vec());
    }

    /// Each new column is a copy of this old one, if of any.
    fn move_keys(&mut self, sources: &[Option<usize>]) {
        for key in self.keys.iter_mut().flatten() {
            key.column = key.column.and_then(|old| sources.iter().position(|&source| source == Some(old)));
        }
    }

    /// A NULL gives a row of NULLs.
    pub fn take(&self, rows: &UInt32Array) -> Planned<Self> {
        (self.context.stop)()?;
        let order = |keys: &[(Column, SortOptions)]| -> Planned<_> {
            keys.iter().map(|(key, by)| Ok((key.take(rows)?, *by))).collect()
        };
        let pick = |(pick, was): &(Pick, UInt32Array)| -> Planned<_> {
            Ok((pick.clone(), arrow::compute::take(was, rows, None)?.as_primitive().clone()))
        };
        Ok(Self {
            context: self.context.clone(),
            schema: self.schema.clone(),
            columns: self.columns.iter().map(|column| column.take(rows)).try_collect()?,
            sizes: taken(&self.sizes, rows),
            may_be_outranked: taken(&self.may_be_outranked, rows),
            fates: taken(&self.fates, rows),
            unseen: self.unseen.take(rows),
            keys: self.keys.clone(),
            picks: self.picks.iter().map(pick).try_collect()?,
            order: self.order.as_deref().map(order).transpose()?,
            ..*self
        })
    }

    pub fn filter(mut self, predicate: &Expr) -> Planned<Self> {
        let passing = self.passing(predicate)?;
        self.take(&passing)
    }

    /// The rows that pass. Notes how they were picked.
    pub fn passing(&mut self, predicate: &Expr) -> Planned<UInt32Array> {
        let outcome = self.evaluate(predicate)?;
        if !outcome.is_certain() {
            (self.is_picked, self.is_full) = (true, false);
            if self.context.admitted.get() == Admitted::Possible {
                return self.may_pass(predicate);
            }
            let mut is_contest = false;
            for test in tests_in(predicate) {
                is_contest |= self.note_tested(test)?;
            }
            self.context.note_pick(is_contest);
            if self.context.admitted.get() == Admitted::All {
                return Ok(first(self.rows()));
            }
        }
        Ok(passed(&outcome).iter().positions(|&passed| passed).map(|row| row as u32).collect())
    }

    /// Returns whether it passes a row for its place among the others: by its rank, or for being the least.
    fn note_tested(&mut self, test: &Expr) -> Planned<bool> {
        let (mut is_traced, mut is_contest) = (false, false);
        for (comparison, compared) in comparisons(test, self.schema.as_ref()) {
            let criterion = self.evaluate(&compared)?;
            let Some(estimated) = criterion.estimated() else { continue };
            let by = match &comparison {
                _ if estimated.is_rank => By::Rank,
                Expr::BinaryExpr(BinaryExpr { left, right, .. })
                    if !self.evaluate(left)?.is_certain() && !self.evaluate(right)?.is_certain() =>
                {
                    By::Peer
                }
                _ => By::comparison(&comparison),
            };
            let pick = pick(&self.context, &[&criterion], passed(&self.evaluate(&comparison)?), by)?;
            self.picks.push((pick, first(self.rows())));
            is_traced |= comparison == *test;
            let is_equality = matches!(comparison, Expr::BinaryExpr(BinaryExpr { op: Operator::Eq, .. }));
            is_contest |= matches!(by, By::Rank) || matches!(by, By::Peer) && is_equality;
        }
        if is_traced {
            return Ok(is_contest);
        }
        let (tested, is_for_null) = match test {
            Expr::IsNull(value) | Expr::IsNotNull(value) => (self.evaluate(value)?, true),
            test => (self.evaluate(test)?, false),
        };
        let is_sure = move |row| match tested.estimated() {
            Some(estimated) => is_for_null && (estimated.presence)(row) != Presence::Unsure,
            None => tested.is_settled(row),
        };
        self.picks.push((blind_pick(self.rows(), is_sure), first(self.rows())));
        Ok(is_contest)
    }

    pub fn sort(mut self, by: &[SortExpr], fetch: Option<usize>) -> Planned<Self> {
        let keys: Vec<_> = by.iter().map(|by| self.evaluate(&by.expr)).try_collect()?;
        let rows = in_order(keys.iter().zip(by.iter().map(options)), self.rows())?;
        // Even if all its own rows are there, they may be ordered by a mean of groups that are not.
        let is_sound =
            |key: &Column| key.is_certain() || key.estimated().is_some_and(|it| it.total.is_some());
        let may_lack_empty =
            self.context.may_lack_empty_groups() && !(self.is_complete() && keys.iter().all(is_sound));
        if let Some((key, by)) = keys.iter().zip(by).next().filter(|_| fetch.is_some() && may_lack_empty) {
            // The total of an empty group is zero or NULL. Anything else may be whatever its expression makes of those.
            // So may a total from the other side of a join.
            let total = key.estimated().and_then(|key| key.total.as_ref());
            let is_by_total = !by.nulls_first && total.is_some_and(|total| total.can_be_summed);
            for (may_be_outranked, value) in self.may_be_outranked.iter_mut().zip(&floats(&key.values)) {
                let is_ahead = value.is_some_and(|value| if by.asc { value < 0.0 } else { value > 0.0 });
                *may_be_outranked |= !(is_by_total && is_ahead);
            }
        }
        let keys = keys.into_iter().zip(by.iter().map(options)).collect();
        Self { order: Some(keys), ..self }.take(&rows)?.limit(0, fetch)
    }

    /// If it is in no order, the largest rows come first.
    pub fn ordered(self) -> Planned<Self> {
        if self.order.is_some() {
            return Ok(self);
        }
        let rows = self.largest(self.rows())?.into();
        Self { order: Some(Vec::new()), ..self }.take(&rows)
    }

    pub fn largest(&self, most: usize) -> Planned<Vec<u32>> {
        let larger =
            |a: &u32, b: &u32| self.sizes[*b as usize].total_cmp(&self.sizes[*a as usize]).then(a.cmp(b));
        Ok(crate::order::first((0..self.rows() as u32).collect(), most, larger, &self.context.stop)?)
    }

    pub fn limit(self, skip: usize, fetch: Option<usize>) -> Planned<Self> {
        if skip == 0 && fetch.is_none() {
            return Ok(self);
        }
        let mut relation = self.ordered()?;
        let end = fetch.map_or(usize::MAX, |fetch| skip.saturating_add(fetch)).min(relation.rows());
        relation.is_full |=
            !relation.is_picked && fetch.is_some_and(|fetch| end == skip.saturating_add(fetch));
        relation.is_picked |=
            relation.is_sampled || !relation.order.iter().flatten().all(|(key, _)| key.is_certain());
        let is_ordered = relation.order.as_ref().is_some_and(|keys| !keys.is_empty());
        if relation.is_picked && is_ordered && (skip > 0 || end < relation.rows()) {
            relation.context.note_pick(true);
            match relation.context.admitted.get() {
                Admitted::Passing => {}
                Admitted::Possible => return relation.may_be_placed(skip..end),
                Admitted::All => return Ok(relation),
            }
        }
        relation.note_shown(skip..end, skip..end)?;
        relation.take(&(skip.min(end) as u32..end as u32).collect())
    }

    /// Notes that only these of its ordered rows go on. With no estimate to order them, they are picked by their size.
    /// The allowance for that goes to the `allowed` ones.
    fn note_shown(&mut self, shown: Range<usize>, allowed: Range<usize>) -> Planned<()> {
        if shown.len() == self.rows() || allowed.is_empty() {
            return Ok(());
        }
        let keys = self.order.as_deref().unwrap_or_default();
        let by_size =
            self.context.size_doubt.get().filter(|_| keys.is_empty()).map(|it| self.sizes_within(it));
        let criteria =
            keys.iter().map(|it| &it.0).filter(|key| !key.is_certain()).chain(&by_size).collect_vec();
        let passed = (0..self.rows()).map(|row| shown.contains(&row)).collect();
        let pick = pick(&self.context, &criteria, passed, By::Order)?;
        self.picks
            .push((pick, (0..self.rows()).map(|row| allowed.contains(&row).then_some(row as u32)).collect()));
        Ok(())
    }

    /// Notes that so many of its ordered rows are `sent`, of which any of these `firsts` or `lasts` may be all that are seen.
    pub fn note_in_view(&mut self, firsts: &[usize], lasts: &[usize], sent: usize) -> Planned<()> {
        for (end, start) in [&[0], lasts].concat().into_iter().map(|last| sent - last).tuple_windows() {
            self.note_shown(start..sent, start..end)?;
        }
        let mut bands = [&[0], firsts, &[sent]].concat().into_iter().tuple_windows();
        bands.try_for_each(|(start, end)| self.note_shown(0..end, start..end))
    }

    /// Its rows' sizes, as estimates whose half-widths squared are so many times themselves.
    fn sizes_within(&self, doubt: f64) -> Column {
        let sizes = Float64Array::from(self.sizes.clone());
        let values = Arc::new(sizes.clone());
        let quantity = move |row| {
            let size: f64 = sizes.value(row);
            let half = (doubt * size).sqrt();
            Some(Quantity::within(size, (size - half, size + half)))
        };
        Column {
            values,
            kind: Kind::Estimated(Estimated::new(&self.context, quantity, |_| Presence::Surely)),
        }
    }

    pub fn union(inputs: Vec<Self>, schema: &DFSchema) -> Planned<Self> {
        let sizes = inputs.iter().flat_map(|input| &input.sizes).copied().collect_vec();
        room_for(sizes.len())?;
        let starts = inputs.iter().scan(0, |end, input| Some(std::mem::replace(end, *end + input.rows())));
        let starts = starts.collect_vec();
        let column = |(at, field): (usize, &arrow::datatypes::FieldRef)| -> Planned<Column> {
            let parts: Vec<_> =
                inputs.iter().map(|it| cast(&it.columns[at].values, field.data_type())).try_collect()?;
            Ok(Column {
                values: concat(&parts.iter().map(AsRef::as_ref).collect_vec())?,
                kind: stacked(&inputs, at, &starts),
            })
        };
        let columns = schema.fields().iter().enumerate().map(column).try_collect()?;
        let mut union = Self::new(&inputs[0].context, columns, sizes);
        union.may_be_outranked = inputs.iter().flat_map(|input| &input.may_be_outranked).copied().collect();
        union.fates = inputs.iter().flat_map(|input| &input.fates).copied().collect();
        let (mut all_weights, mut all_bounds) = (Vec::new(), 0.0_f64);
        for (input, start) in inputs.iter().zip(starts) {
            union.is_sampled |= input.is_sampled;
            union.is_picked |= input.is_picked;
            for (pick, was) in &input.picks {
                let nothing = |rows| std::iter::repeat_n(None, rows);
                let was =
                    nothing(start).chain(was).chain(nothing(union.rows() - start - input.rows())).collect();
                union.picks.push((pick.clone(), was));
            }
            if let Unseen::Counted { weights, bound } = &input.unseen {
                all_weights.extend(weights);
                all_bounds += bound;
            }
            all_weights.resize(start + input.rows(), 0.0);
        }
        if inputs.iter().any(|input| matches!(input.unseen, Unseen::Unknown)) {
            union.unseen = Unseen::Unknown;
        } else if !inputs.iter().all(Self::is_complete) {
            union.unseen = Unseen::Counted { weights: all_weights, bound: all_bounds };
        }
        Ok(union)
    }
}

/// Of one column of all the inputs, which start at these rows.
fn stacked(inputs: &[Relation], at: usize, starts: &[usize]) -> Kind {
    let kinds = || inputs.iter().map(|input| &input.columns[at].kind);
    if !kinds().any(|kind| matches!(kind, Kind::Estimated(_))) {
        let is_provisional = kinds().any(|kind| matches!(kind, Kind::Provisional(_)));
        let settled =
            inputs.iter().flat_map(|it| (0..it.rows()).map(|row| Some(it.columns[at].is_settled(row))));
        return if is_provisional { Kind::Provisional(settled.collect()) } else { Kind::Certain };
    }
    let parts = inputs.iter().map(|input| input.columns[at].as_estimate()).collect_vec();
    let total =
        parts.iter().zip(inputs).try_fold(Total::of(Deviation::default()), |mut sum, (part, input)| {
            let is_known = input.is_complete() && input.columns[at].is_certain();
            let total = part.total.clone().or_else(|| is_known.then(|| Total::of(Deviation::default())))?;
            sum.unseen.add(&total.unseen, 1.0);
            Some(Total { unseen: sum.unseen.clone(), ..sum.either(&total) })
        });
    let estimated = || inputs.iter().filter_map(|input| input.columns[at].estimated());
    let doubt = estimated().map(|part| part.doubt).reduce(Option::and).flatten();
    let (is_rank, starts) = (estimated().all(|part| part.is_rank), starts.to_vec());
    let parts = Rc::new(parts);
    let source = move |row: usize| {
        let part = starts.partition_point(|&start| start <= row) - 1;
        (part, row - starts[part])
    };
    let presence = {
        let (parts, source) = (parts.clone(), source.clone());
        move |row| {
            let (part, row) = source(row);
            (parts[part].presence)(row)
        }
    };
    let quantity = move |row| {
        let (part, row) = source(row);
        (parts[part].quantity)(row)
    };
    Kind::Estimated(Estimated {
        quantity: Rc::new(quantity),
        presence: Rc::new(presence),
        total,
        doubt,
        is_rank,
        is_extreme: estimated().all(|part| part.is_extreme),
        ordered_by: None,
    })
}

pub fn passed(test: &Column) -> Vec<bool> {
    floats(&test.values).iter().map(|passed| passed == Some(1.0)).collect()
}

pub fn options(by: &SortExpr) -> SortOptions {
    SortOptions { descending: !by.asc, nulls_first: by.nulls_first }
}

pub fn in_order<'a>(
    keys: impl Iterator<Item = (&'a Column, SortOptions)>,
    rows: usize,
) -> Planned<UInt32Array> {
    let keys = keys.map(|(key, options)| SortColumn { values: as_keys(&key.values), options: Some(options) });
    match &keys.collect_vec()[..] {
        [] => Ok(first(rows)),
        keys if keys.iter().any(|key| key.values.data_type().is_nested()) => obstacle("it sorts by a list"),
        keys => Ok(lexsort_to_indices(keys, None)?),
    }
}
