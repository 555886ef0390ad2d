//! Which stored columns a recipe adds up. Only their extreme values can throw an estimate off.

use std::collections::BTreeSet;

use ballpark_plan::{Measure, Polynomial, Reach, Recipe, Right, Scalar, Step};

/// Pairs of an input and one of its table's columns.
pub type Sources = BTreeSet<(usize, usize)>;

pub fn summed_columns(recipe: &Recipe) -> Sources {
    let columns = sources(recipe, &recipe.rows);
    let summed = |measure: &Measure| match measure {
        Measure::Sum(polynomial) => behind(factors(polynomial), &columns),
        Measure::Min(_) | Measure::Max(_) => Sources::new(),
    };
    recipe.measures.iter().flat_map(summed).collect()
}

/// The columns of one side of a join by which one key can weigh more than another.
#[derive(Clone, Debug)]
pub struct Weights {
    pub columns: Vec<usize>,
    /// They are the rows' own values, and not sums over rows that were folded together.
    pub are_values: bool,
}

impl Weights {
    pub fn of(recipe: &Recipe, summed: &Sources, side: &Step) -> Self {
        let folded =
            if let Step::Fold { keys, sums, .. } = side { keys.len()..keys.len() + sums.len() } else { 0..0 };
        let columns = sources(recipe, side).into_iter().enumerate();
        let columns = columns.filter(|(at, sources)| folded.contains(at) || !sources.is_disjoint(summed));
        Self { columns: columns.map(|(at, _)| at).collect(), are_values: folded.is_empty() }
    }
}

/// Whether some step must see all of a driver key's rows together.
pub fn needs_whole_keys(step: &Step) -> bool {
    match step {
        Step::Scan { .. } => false,
        Step::Fold { reach: Reach::Complete, .. } => true,
        Step::Filter { input, .. } | Step::Project { input, .. } | Step::Fold { input, .. } => {
            needs_whole_keys(input)
        }
        Step::Join(join) => needs_whole_keys(&join.left),
    }
}

/// The lookups that a tree probes.
pub fn lookups_of(step: &Step) -> Vec<usize> {
    match step {
        Step::Scan { .. } => Vec::new(),
        Step::Filter { input, .. } | Step::Project { input, .. } | Step::Fold { input, .. } => {
            lookups_of(input)
        }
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
        Step::Project { input, columns } => {
            let below = sources(recipe, input);
            columns.iter().map(|scalar| behind([scalar], &below)).collect()
        }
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
