//! One join of any kind: its rows, which side is built into a hash table, and whether that is run first.

use std::sync::Arc;

use ballpark_sql::once::{has, is_unsteady};
use datafusion::common::{Column, JoinConstraint, JoinType, NullEquality, Result};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Aggregate, Expr, Filter, Join, LogicalPlan, Projection, ident, lit};

use super::estimate::{self, Estimate, combinations, pairs_per_match};
use super::exchange::{Exchange, Side};
use super::{Estimated, Materialized, Pass, scanned};

/// A candidate that outgrew its limit is taken to be this many times larger still.
const OUTGROWN: f64 = 4.0;

/// All of a join but its inputs.
pub struct Terms {
    pub on: Vec<(Expr, Expr)>,
    pub filter: Option<Expr>,
    pub kind: JoinType,
    pub nulls: NullEquality,
    /// It is a NOT IN, which DataFusion can run only with its sides as they are.
    pub null_aware: bool,
}

impl From<Join> for Terms {
    fn from(Join { on, filter, join_type, null_equality, null_aware, .. }: Join) -> Self {
        Self { on, filter, kind: join_type, nulls: null_equality, null_aware }
    }
}

impl Pass<'_> {
    /// The smaller side goes on the left, where DataFusion builds its table. So the columns may change places.
    pub(super) fn join(&mut self, left: Estimated, right: Estimated, mut terms: Terms) -> Result<Estimated> {
        let (mut left, mut right) = (self.corrected(left), self.corrected(right));
        if terms.null_aware {
            terms.null_aware = !self.settles_nulls(&mut left, &mut right, &terms)?;
        }
        if !terms.null_aware && right.estimate.bytes() < left.estimate.bytes() {
            (left, right, terms.kind) = (right, left, terms.kind.swap());
            terms.on.iter_mut().for_each(|(a, b)| std::mem::swap(a, b));
        }
        let keys: Vec<_> = terms.on.iter().map(|(a, b)| (left.column_of(a), right.column_of(b))).collect();
        let is_aligned = keys.iter().any(|(a, b)| a.is_shard_key && b.is_shard_key);
        let sizes = Sizes::of(&left, &right, &keys, terms.filter.as_ref());
        let (mut exchange, _) = self.network.choose(left.side(), right.side(), sizes.matches, is_aligned);
        if terms.on.is_empty() && left.estimate.bytes() <= self.network.most_bytes as f64 {
            exchange = Exchange::Broadcast;
        }
        if exchange == Exchange::Broadcast && !right.side().is_local
            || right.side().is_local && !left.side().is_local
        {
            self.propose(&mut left);
        }

        let Terms { on, filter, kind, nulls, null_aware } = terms;
        let (inputs, how) = ((Arc::new(left.plan), Arc::new(right.plan)), JoinConstraint::On);
        let join = Join::try_new(inputs.0, inputs.1, on, filter, kind, how, nulls, null_aware)?;
        let estimate = sizes.joined(left.estimate, right.estimate, kind, exchange).padded_to(&join.schema);
        Ok(Estimated { plan: LogicalPlan::Join(join), estimate })
    }

    fn propose(&mut self, side: &mut Estimated) {
        let fits = side.estimate.bytes() <= self.network.most_bytes as f64;
        if fits && !side.estimate.below.is_unsettled && side.materialized().is_none() {
            self.candidates.push(side.clone());
            side.estimate.below.is_unsettled = true;
        }
    }

    fn corrected(&self, mut side: Estimated) -> Estimated {
        if self.too_large.contains(&side.plan) {
            let estimate = &mut side.estimate;
            estimate.rows = OUTGROWN * self.network.most_bytes as f64 / estimate.row_bytes();
            estimate.below.is_unsettled = true;
        }
        side
    }

    /// Makes NOT IN a plain anti join, by first dropping the rows that its NULLs would. DataFusion would otherwise
    /// bring the whole of the other side to one node.
    fn settles_nulls(&mut self, left: &mut Estimated, right: &mut Estimated, terms: &Terms) -> Result<bool> {
        let ([(key, among)], None, JoinType::LeftAnti) = (&terms.on[..], &terms.filter, terms.kind) else {
            return Ok(false);
        };
        self.propose(right);
        let known = right.materialized().zip(estimate::column_in(among, right.plan.schema()));
        if known.is_some_and(|(rows, at)| rows.has_values_only(at)) {
            let input = Arc::new(std::mem::take(&mut left.plan));
            left.plan = LogicalPlan::Filter(Filter::try_new(key.clone().is_not_null(), input)?);
            return Ok(true);
        }
        let is_large = right.estimate.bytes() > self.network.most_bytes as f64;
        if !(right.materialized().is_some() || is_large && !has(&right.plan, is_unsteady))
            || among.is_volatile()
        {
            return Ok(false);
        }
        let (rows, values) = ("#rows sought", "#values sought");
        let calls = vec![count(lit(1)).alias(rows), count(among.clone()).alias(values)];
        let plan = LogicalPlan::Aggregate(Aggregate::try_new(right.plan.clone().into(), Vec::new(), calls)?);
        let mut estimate = Estimate::of(&plan, vec![right.estimate.clone()]);
        // One that has outgrown its limit holds no other candidate.
        estimate.below.is_unsettled &= !self.too_large.contains(&right.plan);
        let has_no_null = ident(rows).eq(ident(values)).and(key.clone().is_not_null());
        let filter = Some(ident(rows).eq(lit(0_i64)).or(has_no_null));
        let test = Terms { on: Vec::new(), filter, kind: JoinType::LeftSemi, null_aware: false, ..*terms };
        *left = self.join(left.clone(), Estimated { plan, estimate }, test)?;
        Ok(true)
    }
}

struct Sizes {
    matches: f64,
    /// The share of each side's rows that have a partner.
    partnered: [f64; 2],
}

impl Sizes {
    fn of(
        left: &Estimated,
        right: &Estimated,
        keys: &[(estimate::Column, estimate::Column)],
        filter: Option<&Expr>,
    ) -> Self {
        let (ours, theirs) = (&left.estimate, &right.estimate);
        let passing =
            filter.zip(left.plan.schema().join(right.plan.schema()).ok()).map_or(1.0, |(filter, schema)| {
                let columns = [&ours.columns[..], &theirs.columns].concat();
                Estimate { rows: ours.rows * theirs.rows, columns, below: ours.below }.share(filter, &schema)
            });
        let chance = passing / pairs_per_match(keys.iter().map(|(a, b)| (a, b)));
        let offered = [combinations(keys.iter().map(|(_, b)| b)), combinations(keys.iter().map(|(a, _)| a))];
        Self {
            matches: ours.rows * theirs.rows * chance,
            partnered: offered.map(|keys| (keys * chance).min(1.0)),
        }
    }

    fn joined(self, mut left: Estimate, mut right: Estimate, kind: JoinType, exchange: Exchange) -> Estimate {
        use JoinType::*;
        let mut below = left.below.and(right.below);
        let keeps_left_rows = !matches!(kind, Inner | Right | RightSemi | RightAnti | RightMark);
        if exchange == Exchange::Shuffle || exchange == Exchange::Broadcast && keeps_left_rows {
            below.shuffle(left.rows + right.rows, f64::MAX);
            right = right.moved();
        }
        if exchange != Exchange::Aligned {
            left = left.moved();
        }
        for (side, is_padded, partnered) in [
            (&mut left, matches!(kind, Right | Full), self.partnered[1]),
            (&mut right, matches!(kind, Left | Full), self.partnered[0]),
        ] {
            let padded = side.columns.iter_mut().filter(|_| is_padded);
            padded.for_each(|column| column.null_share = (1.0 - partnered).max(0.5));
        }
        // That every row has a partner is too uncertain to plan on.
        let alone = |side: &Estimate, at: usize| side.rows * (1.0 - self.partnered[at]).max(0.1);
        let rows = match kind {
            Inner => self.matches,
            Left => self.matches.max(left.rows),
            Right => self.matches.max(right.rows),
            Full => self.matches.max(left.rows + right.rows),
            LeftSemi => left.rows * self.partnered[0],
            RightSemi => right.rows * self.partnered[1],
            LeftAnti => alone(&left, 0),
            RightAnti => alone(&right, 1),
            LeftMark => left.rows,
            RightMark => right.rows,
        };
        let columns = match kind {
            Inner | Left | Right | Full => [left.columns, right.columns].concat(),
            LeftSemi | LeftAnti | LeftMark => left.columns,
            RightSemi | RightAnti | RightMark => right.columns,
        };
        Estimate { rows, columns, below }.with_rows(rows)
    }
}

impl Estimated {
    pub fn column_of(&self, expr: &Expr) -> estimate::Column {
        self.estimate.column_of(expr, self.plan.schema())
    }

    /// Just these columns, in this order.
    pub fn select(self, columns: &[Column]) -> Result<Self> {
        if self.plan.schema().columns() == columns {
            return Ok(self);
        }
        let exprs = columns.iter().cloned().map(Expr::Column).collect();
        let plan = LogicalPlan::Projection(Projection::try_new(exprs, Arc::new(self.plan))?);
        Ok(Self { estimate: Estimate::of(&plan, vec![self.estimate]), plan })
    }

    pub fn side(&self) -> Side {
        let Estimate { rows, below, .. } = self.estimate;
        Side {
            rows,
            row_bytes: self.estimate.row_bytes(),
            decoded: below.decoded,
            is_local: below.scanned == 0.0,
        }
    }

    fn materialized(&self) -> Option<&Materialized> {
        scanned(&self.plan)
    }
}
