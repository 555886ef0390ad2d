//! Whether key filters pay in a round. Pure.
//!
//! Every sender must be given every range's filter, so one of `k` keys costs `1.2 · k · senders` bytes, and it
//! saves the bytes of the rows that have no partner. Senders report a sample of their keys, which tells both
//! before anything has moved. Say 2 million left rows of 8 bytes wait on 6 senders, 1 in 100 has a partner among
//! 4 million right keys, and four times as many are likely to follow. The filter costs 29 MB and saves 63.
//!
//! While both sides are sampled, few rows of either have a partner yet. Owners are then sent the keys of both, and
//! make a filter of only those that they share. That is paid for again in each round, and moving the rows only once. So it
//! goes on for as long as all of it has cost less than moving them would.

use ballpark_execute::shuffle::{KeyFilter, KeySample};
use ballpark_plan::Side::{Left, Right};

/// A filter that lets more than this share through costs more to ask than it saves.
/// Sums by cell are narrow and cheap to join, so the second share is for those.
const USELESS_PASS_RATES: [f64; 2] = [0.7, 0.25];
/// Sifting the right side once more is as bad as moving this share of it.
const RESIFTING: f64 = 1.0 / 16.0;
/// What it takes to tell an owner of a key whose row is deferred.
const BYTES_PER_KEY_ALONE: f64 = 2.5;
/// While both sides are sampled, filters may cost this share of what their rows would.
const MOST_SPENT: f64 = 0.75;
/// A forecast that stays wrong for so many rounds is given up.
const MOST_DEFERRALS: u32 = 12;

pub struct Sifting {
    senders: f64,
    allowed: [bool; 2],
    are_cells: bool,
    /// For each side, of the blocks that may be needed again.
    pub keys: [KeySample; 2],
    left: LeftRows,
    /// How many more times right rows may be deferred. Once they have been pulled, none.
    deferrals: u32,
    /// The bytes that have moved behind filters while both sides were sampled. Absent once rows have been pulled whole.
    spent: Option<f64>,
}

#[derive(Clone, Copy, PartialEq)]
enum LeftRows {
    NotYet,
    Sifted,
    Never,
}

/// What waits in the senders' stores, and what is to come.
pub struct Outlook {
    /// For each side.
    pub bytes: [f64; 2],
    pub right_is_whole: bool,
    /// The left rows that the query is likely to join from now on, over those at hand.
    pub horizon: f64,
}

impl Sifting {
    /// `allowed` is for each side. `are_cells` says whether the left side is summed by the cells of its keys.
    pub fn new(senders: usize, allowed: [bool; 2], are_cells: bool) -> Self {
        Self {
            senders: senders as f64,
            allowed,
            are_cells,
            keys: Default::default(),
            left: if allowed[Left] { LeftRows::NotYet } else { LeftRows::Never },
            deferrals: if allowed[Right] { MOST_DEFERRALS } else { 0 },
            spent: allowed[Left].then_some(0.0),
        }
    }

    /// For owners that know nothing yet.
    pub fn restart(&mut self) {
        *self = Self::new(self.senders as usize, self.allowed, self.are_cells);
    }

    pub fn sifts_left(&self) -> bool {
        self.left == LeftRows::Sifted
    }

    /// It says nothing once deferring has been given up.
    pub fn has_deferred(&self) -> bool {
        self.deferrals < MOST_DEFERRALS
    }

    /// For each side, whether its rows should pass a filter in this round.
    pub fn decide(&mut self, Outlook { bytes, right_is_whole, horizon }: Outlook) -> [bool; 2] {
        let [left, right] = &self.keys;
        let filter = |keys: f64| keys * KeyFilter::BYTES_PER_KEY * self.senders;
        let passing =
            |ours: &KeySample, theirs| ours.share_with_partners(theirs) + KeyFilter::FALSE_POSITIVES;

        let left_passing = passing(left, right);
        if !right_is_whole {
            let shared = f64::min(left.keys() * left_passing, right.keys() * passing(right, left));
            let rows = bytes[Left] * left_passing + bytes[Right] * passing(right, left);
            let round = BYTES_PER_KEY_ALONE * (left.keys() + right.keys()) + filter(shared) + rows;
            let pays = |spent: &f64| *spent < MOST_SPENT * (bytes[Left] + bytes[Right]);
            self.spent = self.spent.map(|spent| spent + round).filter(pays);
            return [self.spent.is_some() && self.left != LeftRows::Never; 2];
        }
        let saved = horizon * bytes[Left] * (1.0 - left_passing);
        if self.left == LeftRows::NotYet
            && left_passing < self.useless_pass_rate()
            && filter(right.keys()) < saved
        {
            self.left = LeftRows::Sifted;
        }

        // Some senders may have sifted already, and about half of what they let through has a partner.
        let left_keys = left.keys() * if self.sifts_left() { (2.0 * left_passing).min(1.0) } else { 1.0 };
        // Deferring is paid for again in each round, and pulling the right side only once.
        let deferring = filter(left_keys) + bytes[Right] * (passing(right, left) + RESIFTING);
        let keys_alone = if self.has_deferred() { 0.0 } else { BYTES_PER_KEY_ALONE * right.keys() };
        let defers = self.deferrals > 0 && keys_alone + horizon * deferring < bytes[Right];
        self.deferrals = if defers { self.deferrals - 1 } else { 0 };
        [self.sifts_left(), defers]
    }

    fn useless_pass_rate(&self) -> f64 {
        USELESS_PASS_RATES[usize::from(self.are_cells)]
    }

    /// A sample of keys may miss the hot ones, which make up most of the rows. `sifted` is what really
    /// happened: for each side, the rows that were asked about and that passed.
    pub fn learn(&mut self, sifted: [[u64; 2]; 2]) {
        let [left, right] =
            sifted.map(|[asked, passed]| passed as f64 > self.useless_pass_rate() * asked as f64);
        self.left = if left { LeftRows::Never } else { self.left };
        self.deferrals = if right { 0 } else { self.deferrals };
    }
}
