//! Finds the rows of a few texts by their codes, with no look at any other text.
//!
//! A focus names texts by their hashes. Those are located once in the shared dictionary, and from there in each segment's
//! own. A segment numbers its texts as it meets them, so the busy ones that a focus is about are found near the start. Its
//! stored codes are then tested as they are, and only the rows that pass are ever translated.

use std::sync::{Arc, OnceLock};

use arrow::array::Array;
use ballpark_error::Result;
use ballpark_storage::{FewIntegers, Rows, Segment, SegmentId};
use hashbrown::HashMap;
use parking_lot::Mutex;

use super::Texts;
use super::shared::Codes;

/// A table of more codes than this takes too long to make for each segment.
const MOST_WANTED: usize = 40;

/// Codes in ascending order, each with the hash of its text.
type Coded = Arc<[(u32, i64)]>;

/// The texts that one round of one task may ask for.
pub struct Located {
    /// In ascending order.
    hashes: Vec<i64>,
    /// With one bit for each shared code, which is set for these.
    shared: OnceLock<(Coded, Vec<u64>)>,
    own: Mutex<HashMap<SegmentId, Coded>>,
}

impl Located {
    pub fn new(mut hashes: Vec<i64>) -> Self {
        hashes.sort_unstable();
        Self { hashes, shared: OnceLock::new(), own: Mutex::default() }
    }

    /// The rows whose text is one of those whose hash is wanted, or else all the others. `None` if the rows have no codes,
    /// or too many are wanted.
    pub fn among(
        &self,
        (rows, column): (&Rows, usize),
        texts: &Texts,
        is_wanted: impl Fn(i64) -> bool,
        is_negated: bool,
    ) -> Result<Option<Rows>> {
        let Some(codes) = texts.columns.get(&column) else { return Ok(None) };
        let few = |coded: &Coded| {
            let wanted = coded.iter().filter(|&&(_, hash)| is_wanted(hash));
            // No code is negative, and a table needs an entry.
            let wanted = Vec::from_iter(wanted.map(|&(code, _)| code.into()).chain([-1]));
            (wanted.len() <= MOST_WANTED).then(|| FewIntegers::new(&wanted)).flatten()
        };
        if let Some(kept) = rows.among_codes(column, |segment| few(&self.own(codes, segment)?), is_negated)? {
            return Ok(Some(kept));
        }
        let Some(few) = few(&self.shared(codes).0) else { return Ok(None) };
        Ok(codes.read(rows)?.map(|codes| rows.filter(&few.each(&codes, is_negated))))
    }

    fn shared(&self, codes: &Codes) -> &(Coded, Vec<u64>) {
        self.shared.get_or_init(|| {
            let mut may_be_named = [false; 1 << 10];
            self.hashes.iter().for_each(|&hash| may_be_named[hash as usize % may_be_named.len()] = true);
            let is_named = |&(code, hash): &(u32, i64)| {
                may_be_named[hash as usize % may_be_named.len()]
                    && self.hashes.binary_search(&hash).is_ok()
                    && codes.texts.is_valid(code as usize)
            };
            let (coded, mut bits): (Coded, _) = (
                (0..).zip(codes.hashes().iter().copied()).filter(is_named).collect(),
                vec![0; codes.texts.len() / 64 + 1],
            );
            coded.iter().for_each(|&(code, _)| bits[code as usize / 64] |= 1 << (code % 64));
            (coded, bits)
        })
    }

    fn own(&self, codes: &Codes, segment: &Segment) -> Option<Coded> {
        let translation = codes.translation(segment)?;
        let locate = || {
            let (shared, bits) = self.shared(codes);
            let named =
                (0..).zip(translation).filter(|&(_, code)| bits[*code as usize / 64] >> (code % 64) & 1 == 1);
            let hash = |code: u32| shared[shared.partition_point(|&(other, _)| other < code)].1;
            named.take(shared.len()).map(|(own, &code)| (own, hash(code))).collect()
        };
        Some(self.own.lock().entry(segment.info().id).or_insert_with(locate).clone())
    }
}
