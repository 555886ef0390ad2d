//! What a group's own sample cannot tell it: that it lacks some rare and large values.
//!
//! There are two defences. Where it is known how rare such values are, the group waits until it can expect to
//! have met a few. Where it is known only how large they can be, its variance is reckoned as if it held two
//! more keys of that size, called *strangers*. Two are enough: a sample that lacks all of three expected keys,
//! as 1 in 20 does, is off by 3 of them, and its half-width is 2.1 × √2 = 3 of them.
//!
//! For example, 500 parcels cost 1 ± 0.2 each, in a table where freight costs up to 1,500. The parcels alone
//! would claim a mean of 1 ± 0.02. But 1 in 250 could be priced as freight, unseen, and the interval is 1 ± 9.
//! A stranger's part shrinks as 1/n and the rest as 1/√n, so a large group hardly notices it.

const STRANGERS: f64 = 2.0;
/// Of the strangers that the sample of all groups is watched for, all groups together get this many, by their shares.
const POOLED_STRANGERS: f64 = 6.0;
/// A key is a hub with this many times the usual number of partners.
const HUB: f64 = 10.0;

/// A least and a greatest value.
pub type Ends = (f64, f64);

/// For sampling one input.
#[derive(Clone, Debug, Default)]
pub struct Warnings {
    pub measures: Vec<Warning>,
    /// For each join that has any.
    pub heavy: Vec<HeavyKeys>,
    /// How common the keys are whose numbers of rows carry the variance.
    pub large_keys: Option<f64>,
    /// The most partners that one row can have, in all joins together.
    pub most_partners: f64,
    /// The most rows that are sampled together. Absent if each row is sampled alone, or each group is one key.
    pub largest_key: Option<f64>,
    /// How many of those [`Values::sway`] may not have counted. Absent unless they are the driver's.
    pub loose_rows: Option<f64>,
    /// The rows of a usual key, and the partners of a usual row. A large group cannot tell, since its keys are
    /// undercounted.
    pub key_rows: f64,
    pub fan_out: f64,
    /// The most rows that any hot key has in one slice.
    pub dealt_rows: f64,
    /// The rows of all groups that were watched for values which only an expression makes.
    pub pooled_rows: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct Warning {
    /// How common the values are that carry the measure's variance, leaving out those that are read in full.
    pub per_row: f64,
    pub per_key: f64,
    /// Absent if it only counts rows.
    pub values: Option<Values>,
}

/// What one joined row can add to a measure, as far as the planner can tell.
#[derive(Clone, Copy, Debug)]
pub struct Values {
    /// The measure that counts the rows which have a value.
    pub count: usize,
    /// Out of stored values that are ordinary for their table. Like all of these, infinite if nothing bounds it.
    pub usual: Ends,
    /// Out of all that are not read in full, were the terms of a difference high together and low together.
    pub in_step: Ends,
    /// Out of all that are not read in full, in any combination.
    pub sampled: Ends,
    /// The same, were the driver's columns at their centres.
    pub central: Ends,
    /// The most by which all the rows of one of the driver's keys together can lie beyond that.
    pub sway: f64,
    /// If the expression can make extremes out of those, the fewest inputs whose rows it needs for that. With two,
    /// a row's other partners are not affected.
    pub curved_in: Option<u32>,
    /// Out of usual ones of the driver and any at all of the other inputs, and then the other way round.
    pub joined: [Ends; 2],
    /// The deviation within the most unsteady hot key, were that the only term of a difference to vary.
    pub hot_deviation: f64,
}

/// Keys of a join's other side that outweigh all the rest.
#[derive(Clone, Copy, Debug)]
pub struct HeavyKeys {
    /// The side that joins them, which is 0 for the driver's.
    pub side: usize,
    /// How common the matches are that carry the variance.
    pub rate: f64,
    /// The most partners that one row can have. Infinite if that is not known.
    pub fan_out: f64,
    /// Whether the sample has hardly met the heaviest of them.
    pub is_unmet: bool,
}

/// One group's sample.
#[derive(Clone, Copy)]
pub(crate) struct Seen {
    pub rows: f64,
    pub keys: f64,
    /// The share of the sampled input that has been read for it.
    pub fraction: f64,
    /// What one joined row counts for, which is more than 1 where its partners are sampled too.
    pub row_weight: f64,
    /// The most rows that a hot key may have in one pair of slices.
    pub hot_rows: f64,
}

/// What one group's sample may lack.
#[derive(Clone, Copy, Debug)]
pub struct Unseen {
    /// How many of the rare values that carry the variance a sample of its size can expect to have met.
    pub carriers: f64,
    /// The strangers' sum of squares.
    pub strangers: f64,
}

impl Unseen {
    pub const NOTHING: Self = Self { carriers: f64::INFINITY, strangers: 0.0 };
}

impl Warnings {
    /// For `Σ gradient[m] · total(m)`.
    pub(crate) fn unseen(&self, gradient: &[f64], total: &dyn Fn(usize) -> f64, seen: Seen) -> Unseen {
        let exposure = Exposure { warnings: self, gradient, total, seen };
        let of_joins = self.heavy.iter().map(|keys| exposure.to_heavy(keys));
        let strangers = [exposure.to_values(), exposure.to_curves(), exposure.to_a_hot_key()];
        Unseen { carriers: exposure.carriers(), strangers: of_joins.chain(strangers).fold(0.0, f64::max) }
    }
}

/// One estimate of one group. Each of its `to_` methods gives the sum of squares of one kind of stranger.
struct Exposure<'a> {
    warnings: &'a Warnings,
    gradient: &'a [f64],
    total: &'a dyn Fn(usize) -> f64,
    seen: Seen,
}

impl Exposure<'_> {
    fn carriers(&self) -> f64 {
        let (Warnings { large_keys, heavy, .. }, Seen { rows, keys, .. }) = (self.warnings, self.seen);
        let of_values = self.used().map(|(_, it, _)| f64::min(it.per_row * rows, it.per_key * keys));
        let of_keys = heavy.iter().map(|it| it.rate).chain(*large_keys).map(|rate| rate * keys);
        of_values.chain(of_keys).fold(f64::INFINITY, f64::min)
    }

    /// To all the rows of its table's largest key, however slight the group's own are, each with the most partners and
    /// any value that the table holds, and whatever the expression makes of that.
    fn to_values(&self) -> f64 {
        let of_one_input = self.reach(|it| Some(if it.curved_in > Some(1) { it.usual } else { it.sampled }));
        let of_any = self.reach(|it| Some(it.sampled));
        let values = f64::max(self.key() * of_one_input, self.key_with_one_partner() * of_any);
        let values = values.min(self.key() * self.mean_reach());
        let Warnings { largest_key, most_partners, .. } = self.warnings;
        let size = f64::max(largest_key.unwrap_or(1.0) * most_partners / self.key(), 1.0);
        // Where rows are sampled alone, one more of the usual kind is no stranger.
        let unusual = if largest_key.is_some() { size } else { size - 1.0 };
        STRANGERS * (unusual * self.key() * self.usual_row() + size * values).powi(2)
    }

    /// The most that the rows of the largest key can move the estimate, on average. They cannot all be far out unless
    /// some key's are.
    fn mean_reach(&self) -> f64 {
        let Some((rows, loose_rows)) = self.warnings.largest_key.zip(self.warnings.loose_rows) else {
            return f64::INFINITY;
        };
        let (central, sampled) = (self.reach(|it| Some(it.central)), self.reach(|it| Some(it.sampled)));
        let sways = self.used().filter_map(|(_, it, slope)| Some(slope.abs() * it.values?.sway));
        // A centre may lie outside the range that the query keeps.
        let loose = loose_rows * (sampled - central).max(0.0);
        central + (sways.sum::<f64>() + loose) / rows
    }

    /// To the extremes that the sample of all groups is watched for.
    fn to_curves(&self) -> f64 {
        // An interval is stated just when the sample lacks the largest of these, so they are likely to be in what
        // is left, however little that is. They must not shrink with it as the rest of the variance does.
        let row = self.reach(|it| (it.curved_in == Some(1)).then_some(it.sampled));
        let share = STRANGERS.min(POOLED_STRANGERS * self.seen.rows / self.warnings.pooled_rows);
        share * (self.key() * row).powi(2) / (1.0 - self.seen.fraction).max(f64::EPSILON)
    }

    /// Only its own partition's few pairs measure a hot key, and they may happen to agree. So here a stranger is
    /// one more of those pairs.
    fn to_a_hot_key(&self) -> f64 {
        let Warnings { fan_out, dealt_rows, .. } = self.warnings;
        let rows = self.seen.hot_rows.min(2.0 * dealt_rows * fan_out);
        let deviations = self.used().map(|(measure, _, slope)| slope.abs() * self.hot_deviation(measure));
        if rows > 0.0 { STRANGERS * rows * fan_out * deviations.fold(0.0, f64::max).powi(2) } else { 0.0 }
    }

    /// How much a hot key's rows may vary in a measure. A load's figure is not enough, since a filter or a CASE can
    /// make the steadiest key vary. But nothing deviates by more than half its range.
    fn hot_deviation(&self, measure: usize) -> f64 {
        let Some(Values { count, in_step: (low, high), hot_deviation, .. }) =
            self.warnings.measures[measure].values
        else {
            // The count of a mean goes with its sum. Any other is 0 or 1 for each row.
            let is_of_a_mean = self.used().any(|(_, it, _)| it.values.is_some_and(|it| it.count == measure));
            return if is_of_a_mean { 0.0 } else { 0.5 };
        };
        let range = if self.has_zeros(count) { high.max(0.0) - low.min(0.0) } else { high - low };
        hot_deviation.max(range / 2.0)
    }

    /// A row with no value leaves a mean as it is, but is a zero to a sum.
    fn has_zeros(&self, count: usize) -> bool {
        count != 0 && self.gradient[count] == 0.0
    }

    fn to_heavy(&self, &HeavyKeys { side, fan_out, is_unmet, .. }: &HeavyKeys) -> f64 {
        let usual_row = self.usual_row();
        if is_unmet {
            // They may never be joined at all, so it is no use waiting for them.
            let row = usual_row + self.reach(|it| Some(it.joined[side]));
            STRANGERS * (self.key() * fan_out * row).powi(2)
        } else if (HUB * self.warnings.fan_out..f64::INFINITY).contains(&(fan_out * self.seen.row_weight)) {
            // The rows that join a hub are a small sample of their own, and may lack any value at all.
            // By bad luck a group may have none of them, and then it lacks their very number.
            let row = usual_row + self.reach(|it| Some(it.sampled));
            STRANGERS * (self.key_with_one_partner() * fan_out * row).powi(2)
        } else {
            0.0
        }
    }

    /// The measures that the estimate depends on, each with its warning and its slope.
    fn used(&self) -> impl Iterator<Item = (usize, &Warning, f64)> {
        let all = self.warnings.measures.iter().zip(self.gradient).enumerate();
        all.map(|(measure, (warning, &slope))| (measure, warning, slope)).filter(|&(.., slope)| slope != 0.0)
    }

    /// What a usual row of the group adds to the estimate, which is nothing if that is a ratio.
    fn usual_row(&self) -> f64 {
        let estimate: f64 = self.used().map(|(measure, _, slope)| slope * (self.total)(measure)).sum();
        estimate.abs() / (self.total)(0)
    }

    /// The most that a row within these ends can move the estimate, beside a usual row of the group. It may be
    /// high in one measure and low in another.
    fn reach(&self, ends: impl Fn(&Values) -> Option<Ends>) -> f64 {
        let each = self.used().filter_map(|(measure, warning, slope)| {
            let values = warning.values?;
            let (mut rows, (mut low, mut high)) = (values.count, ends(&values)?);
            if self.has_zeros(values.count) {
                rows = 0;
                // To a sum alone, a zero is the same as no row.
                if self.used().count() > 1 {
                    (low, high) = (low.min(0.0), high.max(0.0));
                }
            }
            let mean = (self.total)(measure) / (self.total)(rows);
            Some(slope.abs() * f64::max(high - mean, mean - low))
        });
        each.sum()
    }

    /// The joined rows of a usual key.
    fn key(&self) -> f64 {
        f64::min(self.seen.rows / self.seen.keys, self.warnings.fan_out * self.warnings.key_rows)
    }

    fn key_with_one_partner(&self) -> f64 {
        self.key().min(self.warnings.key_rows * self.seen.row_weight)
    }
}
