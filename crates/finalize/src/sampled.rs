//! A block's groups after one round, in a form that outlives the round's totals.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array};
use arrow::datatypes::Schema;
use ballpark_error::{Code, Error, Result};
use ballpark_estimate::{Estimator, Sample};
use ballpark_sql::widen;
use itertools::Itertools;

use super::formula::Formula;
use super::{Groups, Output, Stop, View};
use crate::Domain;
use crate::Finish;

/// An outer query goes over all its groups in every round, on one thread. With more than this, the exact answer is
/// there sooner.
pub const MOST_GROUPS: usize = 300_000;

#[derive(Debug)]
pub struct Sampled {
    pub(super) sample: Arc<Sample>,
    /// The keys, and then the aggregates as they are estimated.
    pub(super) columns: Vec<ArrayRef>,
    /// For each aggregate, with the values that its formula is given.
    pub(super) formulas: Vec<Option<(Formula, Vec<Float64Array>)>>,
    /// For each aggregate, whether it is a MIN or a MAX.
    pub(super) are_extremes: Vec<bool>,
    pub(super) is_scattered: bool,
    /// For each measure, each group's total over the rows that have been read.
    pub(super) counted: Vec<Float64Array>,
    /// For each key.
    pub(super) domains: Vec<Option<Domain>>,
    /// A group is read whole or not at all, and is not scaled up for those that were missed.
    pub(super) are_whole: bool,
    /// Some groups may be in the answer that no sample would ever meet.
    pub(super) may_lack_groups: bool,
    /// Whether those in which no row has a partner may be among them.
    pub(super) may_lack_empty_groups: bool,
    /// How many have been read, over all partitions.
    pub(super) pairs: u32,
}

/// What a block's plan says of its groups. The fields are those of [`Sampled`].
pub struct Shape<'a> {
    pub finish: &'a Finish,
    pub schema: &'a Schema,
    pub domains: &'a [Option<Domain>],
    pub are_whole: bool,
    pub may_lack_groups: bool,
    /// Whether its units are drawn apart from their neighbours, so that no stored order bears on them.
    pub is_scattered: bool,
}

impl Sampled {
    pub fn new(shape: Shape, groups: &Groups, sample: Sample, pairs: u32, stop: Stop) -> Result<Self> {
        if sample.groups() > MOST_GROUPS {
            return Err(Error::user(Code::TooLarge, "a subquery has too many groups to estimate"));
        }
        let (finish, counted) = (shape.finish, groups.counted()?);
        let view = View { finish, groups, estimator: Some(&sample), counted: &counted, stop };
        let all: Vec<u32> = (0..sample.groups() as u32).collect();
        let (mut columns, mut formulas) = (Vec::new(), Vec::new());
        for (output, field) in finish.outputs.iter().zip(shape.schema.fields()) {
            columns.push(widen(&view.evaluate(output.scalar(), &all)?, field.data_type())?);
            match output {
                Output::Certain(_) => {}
                Output::Rough(_) | Output::Provisional(_) => formulas.push(None),
                Output::Smooth(_, formula) => {
                    let given = formula.given.iter().map(|scalar| view.floats(scalar, &all)).try_collect()?;
                    formulas.push(Some((formula.clone(), given)));
                }
            }
        }
        Ok(Self {
            sample: Arc::new(sample),
            columns,
            formulas,
            are_extremes: finish
                .extremes()
                .into_iter()
                .skip(shape.domains.len())
                .map(|it| it == Some(true))
                .collect(),
            counted,
            domains: shape.domains.to_vec(),
            is_scattered: shape.is_scattered,
            are_whole: shape.are_whole,
            may_lack_groups: shape.may_lack_groups,
            may_lack_empty_groups: finish.unmatched_beside(all.len()).is_some(),
            pairs,
        })
    }
}
