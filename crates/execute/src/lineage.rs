//! Where the columns and the rows of a worker plan's steps come from.

use ballpark_plan::{Join, JoinKind, Reach, Right, Step, WorkerPlan};
use ballpark_sql::Scalar;
use itertools::Itertools;

/// The columns of a step that count the rows which were folded into each of its own.
pub fn count_columns(worker_plan: &WorkerPlan, step: &Step) -> Vec<usize> {
    match step {
        Step::Scan { .. } => Vec::new(),
        Step::Filter { input, .. } => count_columns(worker_plan, input),
        Step::Fold { input, keys, sums, .. } => {
            let below = count_columns(worker_plan, input);
            let is_count = |value: &Scalar| value.as_column().is_some_and(|at| below.contains(&at));
            let of_sums =
                sums.iter().map(|sum| sum.terms.iter().flat_map(|term| &term.factors).all(is_count));
            keys.iter().map(is_count).chain(of_sums).positions(|is_count| is_count).collect()
        }
        Step::Join(join) => {
            let (mut both, left) =
                (count_columns(worker_plan, &join.left), join.left.types(worker_plan).len());
            both.extend(
                count_columns(worker_plan, join.right.rows(worker_plan)).into_iter().map(|at| left + at),
            );
            join.columns.iter().positions(|at| both.contains(at)).collect()
        }
    }
}

/// The right sides of a tree's inner and left joins, and of those in its aligned sides. Other joins only remove rows.
pub fn multiplying_sides(step: &Step) -> Vec<&Right> {
    match step {
        Step::Scan { .. } => Vec::new(),
        Step::Filter { input, .. } | Step::Fold { input, .. } => multiplying_sides(input),
        Step::Join(join) => {
            let mut sides = multiplying_sides(&join.left);
            if matches!(join.kind, JoinKind::Inner | JoinKind::Left) {
                sides.push(&join.right);
                if let Right::Aligned { rows, .. } = &join.right {
                    sides.extend(multiplying_sides(rows));
                }
            }
            sides
        }
    }
}

/// The inputs of those that are aligned.
pub fn multiplying_inputs(step: &Step) -> Vec<usize> {
    let input =
        |side: &Right| if let Right::Aligned { rows, .. } = side { Some(rows.driver()) } else { None };
    multiplying_sides(step).into_iter().filter_map(input).collect()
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
pub fn at_scan<'a>(
    worker_plan: &WorkerPlan,
    step: &'a Step,
    value: &Scalar,
) -> Option<(Scalar, &'a [usize])> {
    match step {
        Step::Scan { columns, .. } => Some((value.clone(), columns)),
        Step::Filter { input, .. } => value.as_column().and_then(|_| at_scan(worker_plan, input, value)),
        Step::Fold { input, keys, .. } => at_scan(worker_plan, input, keys.get(value.as_column()?)?),
        Step::Join(join) => {
            let at = Some(join.columns[value.as_column()?])
                .filter(|&at| at < join.left.types(worker_plan).len())?;
            at_scan(worker_plan, &join.left, &Scalar::column(at, value.data_type().clone()))
        }
    }
}

/// The one input that a column of a step is made from.
pub fn input_of(worker_plan: &WorkerPlan, step: &Step, column: usize) -> Option<usize> {
    match step {
        Step::Scan { input, .. } => Some(*input),
        Step::Filter { input, .. } => input_of(worker_plan, input, column),
        Step::Fold { input, .. } if input.joins().is_empty() => Some(input.driver()),
        Step::Fold { input, keys, .. } => keys
            .get(column)?
            .columns()
            .iter()
            .map(|&at| input_of(worker_plan, input, at))
            .all_equal_value()
            .ok()?,
        Step::Join(join) => match join.columns[column].checked_sub(join.left.types(worker_plan).len()) {
            None => input_of(worker_plan, &join.left, join.columns[column]),
            Some(at) => input_of(worker_plan, join.right.rows(worker_plan), at),
        },
    }
}

/// The column of the driver's table that a value is, unchanged.
pub fn stored_column(worker_plan: &WorkerPlan, step: &Step, value: &Scalar) -> Option<usize> {
    let (value, columns) = at_scan(worker_plan, step, value)?;
    Some(columns[value.as_column()?])
}

/// The join that probes a lookup.
pub fn join_of(worker_plan: &WorkerPlan, lookup: usize) -> Option<&Join> {
    let trees = worker_plan.lookups.iter().map(|of| &of.rows).chain([&worker_plan.rows]);
    trees.flat_map(Step::joins).find(|it| matches!(it.right, Right::Lookup(at) if at == lookup))
}

/// The columns of a lookup that its join reads, in order. Its keys are seldom among them.
pub fn returned_columns(worker_plan: &WorkerPlan, lookup: usize) -> Vec<usize> {
    let Some(join) = join_of(worker_plan, lookup) else { return Vec::new() };
    let (left, tested) =
        (join.left.types(worker_plan).len(), join.condition.iter().flat_map(|it| it.columns()));
    join.columns.iter().chain(tested).filter_map(|at| at.checked_sub(left)).sorted().dedup().collect()
}
