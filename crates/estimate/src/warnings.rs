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
/// Some strangers would have been noticed in any group. All groups together get this many, by their shares.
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
    /// The rows of a usual key, and the partners of a usual row. A large group cannot tell, since its keys are
    /// undercounted.
    pub key_rows: f64,
    pub fan_out: f64,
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
    /// Out of stored values that are ordinary for their table.
    pub usual: Option<Ends>,
    /// Out of all that are not read in full.
    pub sampled: Option<Ends>,
    /// If the expression can make extremes out of those, the fewest inputs whose rows it needs for that. With two,
    /// a row's other partners are not affected.
    pub curved_in: Option<u32>,
    /// Out of usual ones of the driver and any at all of the other inputs, and then the other way round.
    pub joined: [Option<Ends>; 2],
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
    pub(crate) fn unseen(
        &self,
        gradient: &[f64],
        total: &dyn Fn(usize) -> f64,
        Seen { rows, keys, fraction, row_weight }: Seen,
    ) -> Unseen {
        let used = || self.measures.iter().zip(gradient).enumerate().filter(|(_, (_, slope))| **slope != 0.0);
        // The most that a row can move the estimate, beside a usual row of the group.
        let reach = |ends: &dyn Fn(&Values) -> Option<Ends>, unknown: f64| {
            let each = used().filter_map(|(measure, (warning, slope))| {
                let values = warning.values?;
                let mean = total(measure) / total(values.count);
                Some(
                    slope.abs()
                        * ends(&values).map_or(unknown, |(low, high)| f64::max(high - mean, mean - low)),
                )
            });
            each.fold(0.0, f64::max)
        };
        let pooled = STRANGERS.min(POOLED_STRANGERS * rows / self.pooled_rows);
        let key = f64::min(rows / keys, self.fan_out * self.key_rows);
        let with_one_partner = key.min(self.key_rows * row_weight);
        // An interval is stated just when the sample lacks the largest of these, so they are likely to be in what
        // is left, however little that is. They must not shrink with it as the rest of the variance does.
        let of_one_input = reach(&|values| values.sampled.filter(|_| values.curved_in == Some(1)), 0.0);
        let computed = f64::max(
            key * of_one_input / (1.0 - fraction).max(f64::EPSILON).sqrt(),
            with_one_partner * reach(&|values| values.sampled.filter(|_| values.curved_in.is_some()), 0.0),
        );
        let usual = key * reach(&|values| values.usual, 0.0);
        let mut strangers = f64::max(STRANGERS * usual * usual, pooled * computed * computed);

        let rarest = used().map(|(_, (warning, _))| f64::min(warning.per_row * rows, warning.per_key * keys));
        let mut carriers =
            rarest.chain(self.large_keys.map(|rate| rate * keys)).fold(f64::INFINITY, f64::min);

        let usual_row = used().map(|(m, (_, slope))| slope * total(m)).sum::<f64>().abs() / total(0);
        for &HeavyKeys { side, rate, fan_out, is_unmet } in &self.heavy {
            carriers = carriers.min(rate * keys);
            if is_unmet {
                // They may never be joined at all, so it is no use waiting for them.
                let row = usual_row + reach(&|values| values.joined[side], f64::INFINITY);
                strangers = strangers.max(pooled * (key * fan_out * row).powi(2));
            } else if (HUB * self.fan_out..f64::INFINITY).contains(&(fan_out * row_weight)) {
                // The rows that join a hub are a small sample of their own, and may lack any value at all.
                // By bad luck a group may have none of them, and then it lacks their very number.
                let row = fan_out * with_one_partner * (usual_row + reach(&|values| values.sampled, 0.0));
                strangers = strangers.max(STRANGERS * row * row);
            }
        }
        Unseen { carriers, strangers }
    }
}
