//! Weighing the rows that add up against chance.
//!
//! Evidence is counted in bits. That 120 and 35 are followed by 155 is worth about six: 155 is one of 31 multiples of their
//! common step, and the largest of the three. That 100 and 150 are followed by 250 is worth three. Each row that lacks the key
//! and does not add up takes some away, since it was one more chance for a coincidence.

use std::collections::HashMap;

use roaring::RoaringTreemap;

/// For rows that have nothing but amounts and the keys of their group.
const ENOUGH_BITS: f64 = 5.5;
/// Far more rows of data could pass for any other kind of subtotal.
const ENOUGH_BITS_IF_HIDDEN: f64 = 15.0;
/// Rows may repeat an amount by design, as the start and the end of one trip do.
const MOST_BITS_OF_REPEATS: f64 = 3.0;
const REMEMBERED: usize = 1024;
/// An amount that outweighs fewer others than this is no reason to read a long file again.
const TELLING_TERMS: u64 = 200;
/// Steps are counted in millionths.
const SCALE: f64 = 1e6;

/// The amounts of some rows in one column.
#[derive(Clone, Copy, Default)]
pub struct Group {
    /// Whether any of the rows has the key.
    pub has_keyed_rows: bool,
    /// How many are not zero.
    terms: u64,
    sum: f64,
    /// These two are without signs.
    size: f64,
    largest: f64,
    /// Their greatest common divisor.
    step: u64,
}

impl Group {
    pub fn of(amount: f64, has_key: bool) -> Self {
        let (size, terms) = (amount.abs(), u64::from(amount != 0.0));
        Self { has_keyed_rows: has_key, terms, sum: amount, size, largest: size, step: scaled(amount) }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            has_keyed_rows: self.has_keyed_rows || other.has_keyed_rows,
            terms: self.terms + other.terms,
            sum: self.sum + other.sum,
            size: self.size + other.size,
            largest: self.largest.max(other.largest),
            step: common_step(other.step, self.step),
        }
    }

    pub fn comes_to(&self, total: f64) -> bool {
        self.is_exactly(total) || self.terms > 1 && (total - self.sum).abs() <= self.rounding(total)
    }

    fn is_exactly(&self, total: f64) -> bool {
        (total - self.sum).abs() <= 1e-11 * self.size
    }

    /// A sheet sums its amounts before it rounds them for display, and a database may sum in floats.
    fn rounding(&self, total: f64) -> f64 {
        let step = common_step(scaled(total), self.step);
        let last_place = (0..=6).map(|places| 10u64.pow(places)).rfind(|&it| step.is_multiple_of(it));
        let spread = (0.5 * (self.terms + 1) as f64).min(1.5 * (self.terms as f64).sqrt());
        (spread * last_place.unwrap_or(1) as f64 / SCALE).min(1e-3 * self.sum.abs()).max(1e-6 * self.size)
    }

    /// What it shows that they come to this. It is `None` if the total only repeats one of them.
    fn bits(&self, total: f64) -> Option<f64> {
        let rounding = if self.is_exactly(total) { 0.0 } else { self.rounding(total) };
        let steps = total.abs() / (self.step.max(1) as f64 / SCALE).max(2.0 * rounding);
        // Prices such as 19.99 and 29.99 often come to within a cent of a third.
        let weight = if rounding > 0.0 { 0.4 } else { 1.0 };
        (self.terms > 1 && total != 0.0 && (total.abs() - self.largest).abs() > rounding)
            .then(|| weight * (steps * self.terms as f64).log2())
    }
}

fn scaled(amount: f64) -> u64 {
    (amount.abs() * SCALE + 0.5) as u64
}

fn common_step(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { common_step(b, a % b) }
}

/// How the rows that lack a key have fared in one layout, by one column.
#[derive(Clone, Default)]
pub struct Tally {
    pub totals: RoaringTreemap,
    pub doubtful: RoaringTreemap,
    /// How many are the sum of several amounts, how many repeat one, and how many do not add up.
    pub sums: u64,
    pub repeats: u64,
    pub misses: u64,
    /// Whether one of the last may be the sum of more rows than were seen.
    pub may_sum_more: bool,
    /// Whether one of the sums has nothing but amounts and the keys of its group.
    has_bare_sum: bool,
    /// By the different sums. One that recurs shows nothing new, as where each order has the lines 1, 2 and 3.
    bits: HashMap<u64, f64>,
    bits_of_repeats: f64,
    /// The first amounts of rows that have the key.
    usual: Vec<f64>,
}

impl Tally {
    pub fn add_data(&mut self, amount: f64) {
        if self.usual.len() < REMEMBERED && amount != 0.0 {
            self.usual.push(amount);
        }
    }

    pub fn add_total(&mut self, row: u64, total: f64, group: &Group, is_bare: bool) {
        self.totals.insert(row);
        if let Some(bits) = group.bits(total).filter(|_| group.has_keyed_rows) {
            self.sums += 1;
            self.has_bare_sum |= is_bare;
            if self.bits.len() < REMEMBERED {
                self.bits.entry(total.to_bits()).or_insert(bits);
            }
        } else if total != 0.0 {
            self.repeats += 1;
            self.bits_of_repeats += total.abs().log10().max(0.0);
        }
    }

    pub fn add_miss(&mut self, amount: f64, group: &Group) {
        self.misses += u64::from(amount != 0.0);
        self.may_sum_more |= group.terms >= TELLING_TERMS && amount.abs() >= 0.5 * group.size;
    }

    /// Any value might have been taken for the word, so its rows must be bare, nearly all add up, and show as much as hidden ones.
    pub fn for_any_word(self) -> Option<Self> {
        (self.has_bare_sum && self.sums >= 4 * self.misses).then_some(Self { has_bare_sum: false, ..self })
    }

    /// It is the best of so many `tries`.
    pub fn is_convincing(&self, tries: f64) -> bool {
        // A sum that is also a usual amount, as 29.99 may be beside 19.99 and 10, is as likely as that amount is.
        let worth = |(&total, &bits): (&u64, &f64)| {
            let alike = self.usual.iter().filter(|it| it.to_bits() == total).count();
            bits.min((2.0 * self.usual.len() as f64 / alike as f64).log2())
        };
        let (sums, misses) = (self.bits.len(), self.misses as f64);
        // The ways to pick the rows that add up, and to pick how many do.
        let picks = (1..=sums).map(|nth| (1.0 + 2.0 * misses / nth as f64).log2()).sum::<f64>();
        let chance = picks + (1.0 + 4.0 * misses).log2() + 2.0 * tries.log2();
        let bits = self.bits.iter().map(worth).sum::<f64>() + self.bits_of_repeats.min(MOST_BITS_OF_REPEATS);
        sums > 0 && bits - chance >= if self.has_bare_sum { ENOUGH_BITS } else { ENOUGH_BITS_IF_HIDDEN }
    }
}
