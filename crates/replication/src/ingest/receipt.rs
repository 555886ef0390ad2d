//! What names a load, and what its client is told of it.

use ballpark_catalog::{Catalog, Provenance};
use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

/// What the catalog keeps of a load besides its segments.
#[derive(Clone, Default)]
pub struct Identity {
    pub id: String,
    pub provenance: Provenance,
    pub new_files_only: bool,
    pub files_seen: Option<u64>,
    pub keys_checked_at: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Loaded {
    pub rows: u64,
    /// The first snapshot that has the rows.
    pub snapshot: u64,
    /// An earlier load with this id had already put them there.
    pub repeated: bool,
    /// The table has since been emptied, or restored to a version without them. They were not put there again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub taken_out: bool,
}

impl Loaded {
    pub fn new(rows: u64, snapshot: u64) -> Self {
        Self { rows, snapshot, repeated: false, taken_out: false }
    }

    /// What the load with this id did, if it had the rows of this digest.
    pub fn earlier(catalog: &Catalog, table: &str, load_id: &str, digest: u128) -> Result<Self> {
        let dropped = || Error::user(Code::TableChanged, "the table was dropped as soon as it was loaded");
        let receipt = catalog.receipt(table, load_id).ok_or_else(dropped)?;
        if receipt.digest != digest {
            let rows = receipt.rows;
            let advice = "to add these too, give them another load id. But the same rows look different if they lack a \
                          column that has since been dropped, and those are in already";
            let message = format!(
                "the load id {load_id:?} was used before, for a different load of {rows} rows into {table}, so nothing was loaded; {advice}"
            );
            return Err(Error::user(Code::LoadIdReused, message));
        }
        let taken_out = catalog.referenced().is_taken_out(table, load_id);
        Ok(Self { rows: receipt.rows, snapshot: receipt.version, repeated: true, taken_out })
    }
}
