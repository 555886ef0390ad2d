//! Joins of an outer query. Pairing the rows is plain. What matters is which rows a join lacks because the sample does.

use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::cast;
use ballpark_sql::{Planned, SUBQUERY, obstacle};
use datafusion::common::NullEquality;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Join, JoinType};
use itertools::Itertools;

use super::aggregate::number_rows;
use super::column::{Column, Doubt, Estimated, Kind};
use super::relation::{Key, Relation, Unseen, blind_pick, first};
use super::room_for;
use crate::delta::Presence;
use crate::undecided::Fate;

const PICKED_PARTNER: Doubt = "estimates decide whether its row has a partner";

/// What a join does with one of its inputs.
struct Side<'a> {
    relation: &'a Relation,
    /// Whether its rows stay that have no partner.
    is_kept: bool,
    /// The most of its rows that one row of the other side can meet, seen or not.
    most_partners: f64,
}

pub fn join(mut left: Relation, mut right: Relation, join: &Join) -> Planned<Relation> {
    use JoinType::{Full, Inner, Left, LeftAnti, LeftSemi, Right, RightAnti, RightSemi};
    let (mut on, mut conditions, mut is_picked) = (Vec::new(), Vec::from_iter(join.filter.clone()), false);
    let (mut places, mut provisional_keys) = ([Vec::new(), Vec::new()], Vec::new());
    for (ours, theirs) in &join.on {
        let keys = [left.evaluate(ours)?, right.evaluate(theirs)?];
        if keys.iter().any(|key| key.estimated().is_some()) {
            conditions.push(ours.clone().eq(theirs.clone()));
            continue;
        }
        is_picked |= !keys.iter().all(|key| key.is_certain());
        let theirs_as_ours = cast(&keys[1].values, keys[0].values.data_type())?;
        on.push(arrow::compute::concat(&[&keys[0].values, &theirs_as_ours])?);
        places[0].extend(left.place_of(ours));
        places[1].extend(right.place_of(theirs));
        provisional_keys.extend(keys.into_iter().enumerate().filter(|(_, key)| !key.is_certain()));
    }
    let pairs = Pairs::of(&on, [left.rows(), right.rows()], join.null_equality)?;
    let is_kept = match join.join_type {
        Inner | LeftSemi | RightSemi => [false, false],
        Left => [true, false],
        Right => [false, true],
        Full => [true, true],
        LeftAnti if !right.is_sampled && !join.null_aware => [true, false],
        RightAnti if !left.is_sampled && !join.null_aware => [false, true],
        LeftAnti | RightAnti => {
            return obstacle("it asks which groups do not exist, and no sample tells that");
        }
        _ => return obstacle(SUBQUERY),
    };
    // The one side whose rows are yielded, if the other only tests them.
    let only = match join.join_type {
        LeftSemi | LeftAnti => Some(0),
        RightSemi | RightAnti => Some(1),
        _ => None,
    };
    let is_a_list = [&left, &right].map(|it| it.is_complete() && !it.is_picked && !is_picked);
    for (side, groups) in [(0, &mut left), (1, &mut right)] {
        if is_a_list[1 - side] && !is_kept[side] && !on.is_empty() {
            narrow_to_list(groups, &places[side], pairs.keys[1 - side]);
        }
    }
    let sides = [(0, &left), (1, &right)].map(|(side, relation)| {
        let most_partners = match relation.is_complete() {
            _ if is_unique(relation, &places[side]) || only == Some(1 - side) => 1.0,
            true => pairs.most_rows[side].max(1) as f64,
            false => f64::INFINITY,
        };
        Side { relation, is_kept: is_kept[side], most_partners }
    });

    let schema = Arc::new(left.schema.join(&right.schema)?);
    let mut rows = pairs.rows.map(|rows| rows.into_iter().map(Some).collect_vec());
    let (mut picks, mut pair_of) = (Vec::new(), (0..rows[0].len() as u32).map(Some).collect_vec());
    let mut tested = vec![Fate::In; rows[0].len()];
    if let Some(condition) = conjunction(conditions) {
        let plain = [&left, &right].map(|relation| Side { relation, is_kept: false, most_partners: 1.0 });
        let mut both = Relation {
            schema,
            picks: Vec::new(),
            is_picked: false,
            fates: tested,
            ..side_by_side(&plain, &rows)?
        };
        pair_of = both.passing(&condition)?.iter().collect();
        rows = rows.map(|rows| pair_of.iter().flatten().map(|&pair| rows[pair as usize]).collect());
        (picks, is_picked, tested) = (both.picks, is_picked || both.is_picked, both.fates);
    }
    let mut joined =
        itertools::izip!(&rows[0], &rows[1], pair_of).map(|(&a, &b, pair)| ([a, b], pair)).collect_vec();
    // For each row of each side, whether it has a partner.
    let matched = [0, 1].map(|side| {
        let mut matched = vec![Fate::Out; sides[side].relation.rows()];
        for (rows, pair) in &joined {
            let [ours, theirs, pair] = [rows[side], rows[1 - side], *pair].map(|it| it.unwrap_or(0) as usize);
            matched[ours] = matched[ours].or(tested[pair].and(sides[1 - side].relation.fates[theirs]));
        }
        matched
    });
    if let Some(side) = only {
        joined = joined.into_iter().unique_by(|it| it.0[side]).filter(|_| !is_kept[side]).collect();
    }
    for side in (0..2).filter(|&side| is_kept[side]) {
        let alone = |row: usize| ([0, 1].map(|of| (of == side).then_some(row as u32)), None);
        joined.extend(matched[side].iter().positions(|it| *it != Fate::In).map(alone));
    }

    let mut both = side_by_side(&sides, &[0, 1].map(|side| joined.iter().map(|it| it.0[side]).collect()))?;
    for (fate, (rows, pair)) in both.fates.iter_mut().zip(&joined) {
        let side = only.unwrap_or(usize::from(rows[0].is_none()));
        let row = rows[side].unwrap_or(0) as usize;
        *fate = match pair {
            Some(pair) if only.is_none() => fate.and(tested[*pair as usize]),
            Some(_) => sides[side].relation.fates[row].and(matched[side][row]),
            None => fate.and(matched[side][row].opposite()),
        };
    }
    let pair_of: UInt32Array = joined.iter().map(|it| it.1).collect();
    both.picks.extend(picks.into_iter().map(|(pick, _)| (pick, pair_of.clone())));
    both.is_picked |= is_picked;
    if left.is_sampled && right.is_sampled && !both.is_complete() && both.context.may_lack_empty_groups() {
        // A row that lacks an empty group is as large as its other half.
        both.may_be_outranked.fill(true);
    }
    // No comparison of a pair tells how narrowly such a key found its partner, or a row escaped an anti join.
    let is_anti = only.is_some() && is_kept != [false; 2];
    if !provisional_keys.is_empty() || is_anti && is_picked {
        let has_settled_keys = |rows: [Option<u32>; 2]| {
            provisional_keys
                .iter()
                .all(|(side, key)| rows[*side].is_some_and(|row| key.is_settled(row as usize)))
        };
        let is_sure = joined.iter().map(|it| !is_anti && has_settled_keys(it.0)).collect_vec();
        let pick = blind_pick(left.rows().max(right.rows()), move |row| is_sure[row]);
        both.picks.push((pick, first(joined.len())));
    }
    let columns = [0..left.columns.len(), left.columns.len()..both.columns.len()];
    for side in (0..2).filter(|&side| is_kept[1 - side]) {
        let has_partner: Rc<[bool]> = joined.iter().map(|it| it.0[side].is_some()).collect();
        for column in &mut both.columns[columns[side].clone()] {
            make_optional(column, sides[side].relation, &has_partner, is_picked);
        }
    }
    only.into_iter().for_each(|side| both.keep(&columns[side].clone().collect_vec()));
    Ok(both)
}

fn is_unique(relation: &Relation, joined: &[usize]) -> bool {
    let is_joined = |key: &Key| key.column.is_some_and(|at| joined.contains(&at));
    relation.keys.as_ref().is_some_and(|keys| keys.iter().all(is_joined))
}

/// Only the groups that a complete `list` names can be in the join, as with the lanes of a bid. So once each of those has
/// been met, it does not matter which others the sample has missed.
fn narrow_to_list(groups: &mut Relation, joined: &[usize], list: Keys) {
    if list.unmatched == 0 && is_unique(groups, joined) {
        groups.unseen = Unseen::None;
    }
    for key in
        groups.keys.iter_mut().flatten().filter(|key| key.column.is_some_and(|at| joined.contains(&at)))
    {
        key.most_values = key.most_values.min(list.all as f64);
    }
}

/// Notes what is unsure of a column that an outer join has taken from `side`, and filled up with NULLs.
fn make_optional(column: &mut Column, side: &Relation, has_partner: &Rc<[bool]>, is_by_estimates: bool) {
    let (is_picked, is_complete) = (is_by_estimates || side.is_picked, side.is_complete());
    match &mut column.kind {
        // A row's partner may yet come or go, however large it is.
        Kind::Estimated(_) if is_picked => *column = Column::rough(column.values.clone(), PICKED_PARTNER),
        Kind::Estimated(Estimated { presence, .. }) if is_complete => {
            let (of_partner, has_partner) = (presence.clone(), has_partner.clone());
            *presence = Rc::new(move |row| if has_partner[row] { of_partner(row) } else { Presence::Never });
        }
        Kind::Estimated(_) => {}
        _ if side.is_sampled || is_picked => {
            let is_settled = |row: usize| if has_partner[row] { column.is_settled(row) } else { is_complete };
            column.kind = Kind::provisional(has_partner.len(), |row| !is_picked && is_settled(row));
        }
        _ => {}
    }
}

/// The rows with equal keys.
struct Pairs {
    rows: [Vec<u32>; 2],
    /// For each side, of any one key.
    most_rows: [usize; 2],
    keys: [Keys; 2],
}

/// How many distinct keys one side has that can match.
#[derive(Clone, Copy)]
struct Keys {
    all: usize,
    unmatched: usize,
}

impl Pairs {
    /// Each of `keys` has the left rows and then the right.
    fn of(keys: &[ArrayRef], [left, right]: [usize; 2], nulls: NullEquality) -> Planned<Self> {
        let (numbers, count) = number_rows(keys, left + right)?;
        let can_match =
            |row| nulls == NullEquality::NullEqualsNull || keys.iter().all(|key| key.is_valid(row));
        let mut by_key = vec![[Vec::new(), Vec::new()]; count];
        for (row, &number) in numbers.iter().enumerate().filter(|(row, _)| can_match(*row)) {
            let (side, row) = if row < left { (0, row) } else { (1, row - left) };
            by_key[number][side].push(row as u32);
        }
        room_for(by_key.iter().map(|[ours, theirs]| ours.len() * theirs.len()).sum())?;
        let pairs = by_key.iter().flat_map(|[ours, theirs]| ours.iter().cartesian_product(theirs));
        let keys = [0, 1].map(|side| {
            let ours = by_key.iter().filter(|rows| !rows[side].is_empty());
            Keys {
                all: ours.clone().count(),
                unmatched: ours.filter(|rows| rows[1 - side].is_empty()).count(),
            }
        });
        Ok(Self {
            keys,
            rows: pairs.map(|(a, b)| (*a, *b)).unzip::<_, _, Vec<_>, Vec<_>>().into(),
            most_rows: [0, 1].map(|side| by_key.iter().map(|rows| rows[side].len()).max().unwrap_or(0)),
        })
    }
}

fn side_by_side(sides: &[Side; 2], rows: &[Vec<Option<u32>>; 2]) -> Planned<Relation> {
    let [left, right] = [0, 1].map(|at| {
        let (ours, theirs) = (&sides[at], &sides[1 - at]);
        let mut relation = ours.relation.take(&rows[at].iter().collect())?;
        for column in &mut relation.columns {
            match &mut column.kind {
                Kind::Estimated(Estimated { total: Some(total), .. }) if ours.is_never_dropped(theirs) => {
                    *total = total.times(theirs.most_partners);
                }
                Kind::Estimated(Estimated { total: Some(total), .. }) => total.can_be_summed = false,
                _ => {}
            }
        }
        Planned::Ok(relation)
    });
    let (left, right) = (left?, right?);
    // A side's unseen rows add none to the join if they would only fill the NULLs of a row that is there.
    let adds_rows = |at: usize| {
        let (ours, theirs) = (&sides[at], &sides[1 - at]);
        !ours.relation.is_complete() && (ours.is_kept || !theirs.is_kept || ours.most_partners > 1.0)
    };
    let unseen = match (adds_rows(0), adds_rows(1)) {
        (false, false) => Unseen::None,
        (true, true) => Unseen::Unknown,
        (is_left, _) => match if is_left { (&left.unseen, &sides[1]) } else { (&right.unseen, &sides[0]) } {
            (Unseen::Counted { weights, bound }, other) => {
                Unseen::Counted { weights: weights.clone(), bound: bound * other.most_partners }
            }
            _ => Unseen::Unknown,
        },
    };
    let shifted = |key: &Key| Key { column: key.column.map(|at| at + left.columns.len()), ..*key };
    let right_keys = right.keys.as_ref().map(|keys| keys.iter().map(shifted).collect_vec());
    let keys = match sides.each_ref().map(|side| (side.is_kept, side.most_partners <= 1.0)) {
        [_, (false, true)] if left.keys.is_some() => left.keys,
        [(false, true), _] if right_keys.is_some() => right_keys,
        [(false, _), (false, _)] => left.keys.zip(right_keys).map(|(ours, theirs)| [ours, theirs].concat()),
        _ => None,
    };
    let sizes = left.sizes.iter().zip(&right.sizes).map(|(a, b)| a + b).collect();
    Ok(Relation {
        is_sampled: left.is_sampled || right.is_sampled,
        is_picked: left.is_picked || right.is_picked,
        unseen,
        keys,
        may_be_outranked: left
            .may_be_outranked
            .iter()
            .zip(&right.may_be_outranked)
            .map(|(a, b)| a | b)
            .collect(),
        fates: left.fates.iter().zip(&right.fates).map(|(a, b)| a.and(*b)).collect(),
        picks: [left.picks, right.picks].concat(),
        ..Relation::new(&left.context, [left.columns, right.columns].concat(), sizes)
    })
}

impl Side<'_> {
    /// Whether each of its rows that has been seen is in the join as often as it will be in the end.
    fn is_never_dropped(&self, other: &Self) -> bool {
        other.relation.is_complete() || self.is_kept && other.most_partners <= 1.0
    }
}
