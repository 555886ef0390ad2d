//! A block's groups as the rows of an outer query.

use std::rc::Rc;
use std::sync::Arc;

use ballpark_estimate::{Deviation, Estimator};

use super::Context;
use super::column::{Column, Estimated, Kind, Quantity, Total};
use super::relation::{Key, Relation, Unseen};
use crate::Aggregate;
use crate::delta::{Evidence, Presence};
use crate::formula::Node;
use crate::undecided::size_doubt;
use crate::{Found, Sampled};

/// Its first columns are its `keys`.
pub fn relation(context: &Rc<Context>, found: &Found, keys: usize) -> Relation {
    let sampled = match found {
        Found::Sampled(sampled) => sampled,
        Found::Exact(rows) => {
            let mut relation = Relation::certain(context, rows);
            for column in &mut relation.columns[keys..] {
                let total = Some(Total::of(Deviation::default()));
                column.kind = Kind::Estimated(Estimated { total, ..Estimated::given(&column.values, None) });
            }
            let keys = (0..keys).map(|at| Key::new(at, None)).collect();
            return Relation { is_sampled: true, keys: Some(keys), ..relation };
        }
    };
    let (sample, name) = (&sampled.sample, context.name());
    let column = |at: usize| match at.checked_sub(keys) {
        None => Column { values: sampled.columns[at].clone(), kind: Kind::Certain },
        Some(aggregate) => estimated(context, sampled, aggregate, name),
    };
    let sizes: Vec<f64> = (0..sample.groups()).map(|group| sample.total(group, 0)).collect();
    let doubt = size_doubt(&**sample, sampled.counted.len(), context.confidence);
    context.size_doubt.set(Some(context.size_doubt.get().map_or(doubt, |other| other.max(doubt))));
    let weight = |(group, size): (usize, &f64)| match sample.is_barely_seen(group) {
        true => (size / sampled.counted[0].value(group) - 1.0).max(0.0),
        false => 0.0,
    };
    let unseen = match sampled.are_whole || sampled.may_lack_groups {
        true => Unseen::Unknown,
        false => Unseen::Counted {
            weights: sizes.iter().enumerate().map(weight).collect(),
            bound: sample.groups_of_a_unit(),
        },
    };
    let keys = sampled.domains.iter().enumerate().map(|(at, &domain)| Key::new(at, domain)).collect();
    let relation = Relation::new(context, (0..sampled.columns.len()).map(column).collect(), sizes);
    let mut relation = Relation { is_sampled: true, unseen, keys: Some(keys), ..relation }.settled();
    if sampled.are_whole && !relation.is_complete() {
        relation.may_be_outranked = (0..sample.groups()).map(|group| sample.is_whole(group)).collect();
    }
    relation
}

/// `name` is that of this use of the block.
fn estimated(context: &Rc<Context>, sampled: &Arc<Sampled>, aggregate: usize, name: u64) -> Column {
    let values = sampled.columns[sampled.domains.len() + aggregate].clone();
    let Some((formula, _)) = &sampled.formulas[aggregate] else {
        return Column::rough(values, "its aggregate has none");
    };
    let summed = match formula.root {
        Node::Aggregate(Aggregate::Count(count)) => Some((count, 1.0)),
        Node::Aggregate(Aggregate::Sum { sum, scale, .. }) => Some((sum, 0.1_f64.powi(scale as i32))),
        _ => None,
    };
    let is_extreme = sampled.are_extremes[aggregate];
    let total = summed.filter(|_| !sampled.are_whole).map(|(measure, slope)| {
        let gradient = (0..sampled.counted.len()).map(|at| if at == measure { slope } else { 0.0 });
        Total::of(Deviation::of_unseen(&sampled.sample, name, gradient.collect()))
    });
    let (of, confidence) = (sampled.clone(), context.confidence);
    let presence = move |group| match &of.formulas[aggregate] {
        Some((formula, given)) => {
            Evidence::of_groups(&*of.sample, &of.counted, given).presence(&formula.root, group, confidence)
        }
        None => Presence::Unsure,
    };
    let sampled = sampled.clone();
    let quantity = move |group| {
        let Sampled { sample, counted, formulas, .. } = &*sampled;
        let (formula, given) = formulas[aggregate].as_ref()?;
        let evidence = Evidence::of_groups(&**sample, counted, given);
        let (point, ends) = evidence.point(&formula.root, group, confidence)?;
        let deviation = Deviation::of_group(sample, group, point.gradient);
        Some(Quantity {
            stray: point.stray,
            bias: point.bias,
            ..Quantity::new(point.value, deviation, point.slack, ends)
        })
    };
    Column {
        values,
        kind: Kind::Estimated(Estimated { total, is_extreme, ..Estimated::new(context, quantity, presence) }),
    }
}
