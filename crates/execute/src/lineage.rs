//! Which stored columns a recipe adds up. Only their extreme values can throw an estimate off.

use std::collections::BTreeSet;

use ballpark_plan::{Measure, Polynomial, Reach, Recipe, Right, Scalar, Step};

/// Pairs of an input and one of its table's columns.
pub type Sources = BTreeSet<(usize, usize)>;

pub fn summed_columns(recipe: &Recipe) -> Sources {
    recipe.measures.iter().flat_map(|measure| summed_by(recipe, measure)).collect()
}

pub fn summed_by(recipe: &Recipe, measure: &Measure) -> Sources {
    match measure {
        Measure::Sum(polynomial) => behind(factors(polynomial), &sources(recipe, &recipe.rows)),
        Measure::Min(_) | Measure::Max(_) => Sources::new(),
    }
}

/// Whether a sum over a step's rows only adds up one stored value. Anything else, such as a product or a
/// difference, can be extreme where none of its columns is.
pub fn is_linear(recipe: &Recipe, step: &Step, sum: &Polynomial) -> bool {
    let columns = sources(recipe, step);
    let mut values = factors(sum).filter(|&factor| !behind([factor], &columns).is_empty());
    values.next().is_none_or(|value| is_stored(recipe, step, value)) && values.next().is_none()
}

fn is_stored(recipe: &Recipe, step: &Step, value: &Scalar) -> bool {
    let Some(at) = value.as_column() else { return false };
    match step {
        Step::Scan { .. } => true,
        Step::Filter { input, .. } => is_stored(recipe, input, value),
        Step::Fold { input, keys, sums, .. } => match at.checked_sub(keys.len()) {
            Some(sum) => is_linear(recipe, input, &sums[sum]),
            None => is_stored(recipe, input, &keys[at]),
        },
        Step::Join(join) => {
            let (at, left) = (join.columns[at], join.left.types(recipe).len());
            let (side, at) = if at < left { (&join.left, at) } else { (join.right.rows(recipe), at - left) };
            is_stored(recipe, side, &Scalar::column(at, value.data_type().clone()))
        }
    }
}

/// The columns of one side of a join by which one key can weigh more than another.
#[derive(Clone, Debug)]
pub struct Weights {
    pub columns: Vec<usize>,
    /// They are the rows' own values, and not sums over rows that were folded together.
    pub are_values: bool,
    /// If they are sums, the one that counts the rows.
    pub count: Option<usize>,
}

impl Weights {
    pub fn of(recipe: &Recipe, summed: &Sources, side: &Step) -> Self {
        let folded =
            if let Step::Fold { keys, sums, .. } = side { keys.len()..keys.len() + sums.len() } else { 0..0 };
        let columns = sources(recipe, side).into_iter().enumerate();
        let columns = columns.filter(|(at, sources)| folded.contains(at) || !sources.is_disjoint(summed));
        let count = match side {
            Step::Fold { sums, .. } => sums.iter().position(|sum| factors(sum).next().is_none()),
            _ => None,
        };
        Self {
            columns: columns.map(|(at, _)| at).collect(),
            are_values: folded.is_empty(),
            count: count.map(|at| folded.start + at),
        }
    }
}

/// Whether some step must see all of a driver key's rows together.
pub fn needs_whole_keys(step: &Step) -> bool {
    match step {
        Step::Scan { .. } => false,
        Step::Fold { reach: Reach::Complete, .. } => true,
        Step::Filter { input, .. } | Step::Fold { input, .. } => needs_whole_keys(input),
        Step::Join(join) => needs_whole_keys(&join.left),
    }
}

/// A value of a step's rows, as one of the rows of its driver's scan, unless something else goes into it.
pub fn at_scan<'a>(recipe: &Recipe, step: &'a Step, value: &Scalar) -> Option<(Scalar, &'a [usize])> {
    match step {
        Step::Scan { columns, .. } => Some((value.clone(), columns)),
        Step::Filter { input, .. } => value.as_column().and_then(|_| at_scan(recipe, input, value)),
        Step::Fold { input, keys, .. } => at_scan(recipe, input, keys.get(value.as_column()?)?),
        Step::Join(join) => {
            let at =
                Some(join.columns[value.as_column()?]).filter(|&at| at < join.left.types(recipe).len())?;
            at_scan(recipe, &join.left, &Scalar::column(at, value.data_type().clone()))
        }
    }
}

/// The column of the driver's table that a value is, unchanged.
pub fn stored_column(recipe: &Recipe, step: &Step, value: &Scalar) -> Option<usize> {
    let (value, columns) = at_scan(recipe, step, value)?;
    Some(columns[value.as_column()?])
}

/// The lookups that a tree probes.
pub fn lookups_of(step: &Step) -> Vec<usize> {
    match step {
        Step::Scan { .. } => Vec::new(),
        Step::Filter { input, .. } | Step::Fold { input, .. } => lookups_of(input),
        Step::Join(join) => match &join.right {
            Right::Aligned { rows, .. } => [lookups_of(&join.left), lookups_of(rows)].concat(),
            Right::Lookup(lookup) => [lookups_of(&join.left), vec![*lookup]].concat(),
        },
    }
}

/// What each column of a step is computed from.
fn sources(recipe: &Recipe, step: &Step) -> Vec<Sources> {
    match step {
        Step::Scan { input, columns, .. } => {
            columns.iter().map(|&column| [(*input, column)].into()).collect()
        }
        Step::Filter { input, .. } => sources(recipe, input),
        Step::Fold { input, keys, sums, .. } => {
            let below = sources(recipe, input);
            let keys = keys.iter().map(|key| behind([key], &below));
            keys.chain(sums.iter().map(|sum| behind(factors(sum), &below))).collect()
        }
        Step::Join(join) => {
            let both = [sources(recipe, &join.left), sources(recipe, join.right.rows(recipe))].concat();
            join.columns.iter().map(|&at| both[at].clone()).collect()
        }
    }
}

fn factors(polynomial: &Polynomial) -> impl Iterator<Item = &Scalar> {
    polynomial.terms.iter().flat_map(|term| &term.factors)
}

fn behind<'a>(scalars: impl IntoIterator<Item = &'a Scalar>, columns: &[Sources]) -> Sources {
    scalars.into_iter().flat_map(Scalar::columns).flat_map(|&at| columns[at].iter().copied()).collect()
}
