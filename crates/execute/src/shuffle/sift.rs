//! Summaries from parcels, and parcels through summaries.
//!
//! A summary of the whole right side rules a left row out for good. A summary of the left rows at hand only
//! *defers* a right row: it stays in its parcel, and is sifted again in the next round.
//!
//! An owner that defers right rows still needs two things of all of them: their keys, to summarise, and how
//! heavy each is, since an interval must allow for the heavy keys that no left row has met. So it is sent *keys
//! alone*: sorted fingerprints, as the gaps between them, each with the power of two that its row outweighs the
//! usual one by.

use std::sync::Arc;

use arrow::array::{AsArray, UInt32Array};
use arrow::datatypes::UInt32Type;
use ballpark_error::{Error, Result};
use ballpark_plan::Side;

use super::summary::fingerprint;
use super::{KeySummary, Parcel, Shuffle};
use crate::frame::Frame;
use crate::heavy::{Found, Heavy, Sightings};
use crate::numbers::Numbers;

/// A row whose values lie within this many mean deviations counts as a usual one.
const USUAL: f64 = 4.0;

/// A fingerprint in the high half, and a power of two in the low.
type WeighedKey = u64;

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
        let mut keys: Vec<_> =
            self.open_keys(keys_alone)?.into_iter().map(|key| (key >> 32) as u32).collect();
        for parcel in rows {
            keys.extend(self.fingerprints(side, &self.open(parcel)?)?);
        }
        Ok(KeySummary::of(keys))
    }

    /// Of some parcels of a right side that is not folded.
    pub fn keys_alone(self, parcels: &[Parcel]) -> Result<Parcel> {
        let frames = parcels.iter().map(|parcel| self.open(parcel)).collect::<Result<_>>()?;
        let frame = self.joined_up(Side::Right, frames)?;
        let mut keys: Vec<_> =
            self.fingerprints(Side::Right, &frame)?.map(|key| u64::from(key) << 32).collect();
        for values in
            self.weights(Side::Right).columns.iter().filter_map(|&at| Numbers::of(&frame.columns[at]).ok())
        {
            let values = values.floats();
            let mean = values.iter().sum::<f64>() / values.len() as f64;
            let usual = (values.iter().map(|value| (value - mean).abs()).sum::<f64>()) / values.len() as f64;
            for (key, value) in
                keys.iter_mut().zip(&*values).filter(|(_, value)| (*value - mean).abs() > USUAL * usual)
            {
                *key = (*key).max(*key >> 32 << 32 | ((value - mean).abs() / usual).log2() as u64);
            }
        }
        keys.sort_unstable();
        let mut last = 0;
        let gaps =
            keys.iter().map(|key| (key >> 32) as u32).map(|key| key - std::mem::replace(&mut last, key));
        let powers = UInt32Array::from_iter_values(keys.iter().map(|&key| key as u32));
        Parcel::of(&Frame { columns: vec![Arc::new(powers)], origins: gaps.collect() }, true)
    }

    /// The heaviest of some keys, as yet unmet.
    pub(super) fn weigh(self, keys_alone: &[Parcel]) -> Result<Sightings> {
        let mut keys = self.open_keys(keys_alone)?;
        keys.sort();
        let by_key = || keys.chunk_by(|a, b| a >> 32 == b >> 32);
        let sizes = by_key().map(|rows| rows.iter().map(|&row| (1_u64 << (row % 64)) as f64).sum());
        let fan_out = by_key().map(|rows| rows.len() as f64).reduce(f64::max);
        let nobody = Found { ids: &[], is_outer: false };
        let sightings = Heavy::among(sizes, fan_out).map(|heavy| heavy.sight(nobody));
        Ok(sightings.unwrap_or_default().with_partners(fan_out))
    }

    /// Sorted within each parcel.
    fn open_keys(self, keys_alone: &[Parcel]) -> Result<Vec<WeighedKey>> {
        let mut keys = Vec::new();
        for parcel in keys_alone {
            let (Frame { columns, origins: gaps }, mut key) = (self.open(parcel)?, 0_u32);
            let powers = columns.first().and_then(|powers| powers.as_primitive_opt::<UInt32Type>());
            let powers = powers.ok_or_else(|| Error::bug("keys came without their weights"))?;
            keys.extend(gaps.iter().zip(powers.values()).map(|(&gap, &power)| {
                key = key.wrapping_add(gap);
                u64::from(key) << 32 | u64::from(power)
            }));
        }
        Ok(keys)
    }

    /// That of a NULL, which matches nothing, means nothing.
    fn fingerprints(self, side: Side, frame: &Frame) -> Result<impl Iterator<Item = u32> + use<>> {
        Ok(self.hashes(side, frame)?.into_iter().map(|hash| hash.map_or(0, fingerprint)))
    }
}
