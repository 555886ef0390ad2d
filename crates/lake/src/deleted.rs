//! The rows of a file that its table has deleted.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use roaring::RoaringTreemap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// Up to so many rows take less room in JSON as a list than as a bitmap.
const MOST_LISTED: u64 = 8;

/// The rows' indexes, as a compressed bitmap that all the ranges of the file share.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DeletedRows(Arc<RoaringTreemap>);

#[derive(Deserialize)]
#[serde(untagged)]
enum Encoded {
    Listed(Vec<u64>),
    /// A Roaring bitmap in Base64.
    Packed(String),
}

impl DeletedRows {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn contains(&self, row: u64) -> bool {
        self.0.contains(row)
    }

    pub(crate) fn packed_bytes(&self) -> usize {
        self.0.serialized_size() * 4 / 3
    }
}

impl FromIterator<u64> for DeletedRows {
    fn from_iter<I: IntoIterator<Item = u64>>(rows: I) -> Self {
        let mut rows = RoaringTreemap::from_iter(rows);
        rows.optimize();
        Self(rows.into())
    }
}

impl Serialize for DeletedRows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() && self.0.len() <= MOST_LISTED {
            return serializer.collect_seq(self.0.iter());
        }
        let mut bytes = Vec::new();
        self.0.serialize_into(&mut bytes).map_err(ser::Error::custom)?;
        serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
    }
}

impl<'de> Deserialize<'de> for DeletedRows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = match deserializer.is_human_readable() {
            true => Encoded::deserialize(deserializer)?,
            false => Encoded::Packed(String::deserialize(deserializer)?),
        };
        match encoded {
            Encoded::Listed(rows) => Ok(rows.into_iter().collect()),
            Encoded::Packed(text) => {
                let bytes = BASE64_STANDARD.decode(text).map_err(de::Error::custom)?;
                Ok(Self(RoaringTreemap::deserialize_from(&bytes[..]).map_err(de::Error::custom)?.into()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::File;

    #[test]
    fn files_with_many_scattered_deletions_go_in_requests_that_a_coordinator_takes() {
        let file = File { bytes: 1, deleted: (0..4_000_000).step_by(10).collect(), ..File::default() };
        let groups = File::in_groups(&vec![file; 200], u64::MAX);
        assert_eq!(groups.concat().len(), 200);
        let request = serde_json::to_vec(&groups[0]).unwrap();
        assert!(request.len() < 32 << 20, "{}", request.len());
        assert!(serde_json::from_slice::<Vec<File>>(&request).unwrap() == groups[0]);
    }
}
