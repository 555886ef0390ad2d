//! Summaries from parcels, and parcels through summaries.
//!
//! A summary of the whole right side rules a left row out for good. A summary of the left rows at hand only
//! *defers* a right row: it stays in its parcel, and is sifted again in the next round.
//!
//! An owner that defers right rows still needs two things of all of them: their keys, to summarise, and the most rows
//! that any key has, since an interval must allow for keys that no left row has met. So it is sent *keys alone*: sorted
//! fingerprints, as the gaps between them.

use ballpark_error::Result;
use ballpark_plan::Side;

use super::summary::fingerprint;
use super::{KeySummary, Parcel, Shuffle};
use crate::frame::Frame;

impl Shuffle<'_> {
    /// For each parcel, the rows that may have a partner.
    pub fn sift(self, side: Side, parcels: &[Parcel], summary: &KeySummary) -> Result<Vec<Parcel>> {
        let sift = |parcel| {
            let frame = self.open(parcel)?;
            let passing = self.fingerprints(side, &frame)?.map(|key| summary.may_hold(key)).collect();
            Parcel::of(&frame.filter(&passing)?, true)
        };
        parcels.iter().map(sift).collect()
    }

    /// The summary of the keys in some parcels of rows, and in some of keys alone.
    pub fn summarize(self, side: Side, rows: &[Parcel], keys_alone: &[Parcel]) -> Result<KeySummary> {
        let mut keys = self.open_keys(keys_alone)?;
        for parcel in rows {
            keys.extend(self.fingerprints(side, &self.open(parcel)?)?);
        }
        Ok(KeySummary::of(keys))
    }

    /// Of some parcels of a right side that is not folded.
    pub fn keys_alone(self, parcels: &[Parcel]) -> Result<Parcel> {
        let mut keys = Vec::new();
        for parcel in parcels {
            keys.extend(self.fingerprints(Side::Right, &self.open(parcel)?)?);
        }
        keys.sort_unstable();
        let mut last = 0;
        let gaps = keys.into_iter().map(|key| key - std::mem::replace(&mut last, key));
        Parcel::of(&Frame::new(Vec::new(), gaps.collect()), true)
    }

    pub(super) fn most_rows_of_a_key(self, keys_alone: &[Parcel]) -> Result<f32> {
        let mut keys = self.open_keys(keys_alone)?;
        keys.sort();
        Ok(keys.chunk_by(|a, b| a == b).map(<[u32]>::len).max().unwrap_or(0) as f32)
    }

    /// Sorted within each parcel.
    fn open_keys(self, keys_alone: &[Parcel]) -> Result<Vec<u32>> {
        let mut keys = Vec::new();
        for parcel in keys_alone {
            let mut key = 0_u32;
            keys.extend(self.open(parcel)?.draws.into_iter().map(|gap| {
                key = key.wrapping_add(gap);
                key
            }));
        }
        Ok(keys)
    }

    /// That of a NULL, which matches nothing, means nothing.
    fn fingerprints(self, side: Side, frame: &Frame) -> Result<impl Iterator<Item = u32> + use<>> {
        Ok(self.hashes(side, frame)?.into_iter().map(|hash| hash.map_or(0, fingerprint)))
    }
}
