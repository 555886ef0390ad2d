//! Users' files, wherever they live. A load passes through three steps:
//!
//! 1. [`list`] turns paths, folders, globs, buckets and Delta or Iceberg tables into a list of [`File`]s.
//! 2. [`survey`] looks into some of them, and settles a [`Reading`]: which columns, of which types.
//! 3. [`Reading::batches`] yields the files' rows in just those columns. It runs in the client, or on a worker.
//!
//! One rule holds throughout. What is read is what the file says, or the difference is in a note for the user, or the
//! file is refused with an error that names it, the row, and the flag that would settle the matter. The first row is
//! 1, and a header is not a row.
//!
//! Everything here blocks, and must not be called on a thread that runs async tasks.

mod backed_up;
mod deleted;
mod difference;
mod findings;
mod list;
mod name_mapping;
mod object;
mod odd_keys;
mod options;
mod probes;
mod read;
mod reading;
mod store;
mod survey;
mod table_file;

use ballpark_error::{Code, Error};

pub use backed_up::BackedUpSegment;
pub use difference::Difference;
pub use findings::Findings;
pub use list::{File, Listing, list};
pub use options::{Format, Options};
pub use probes::STORING_OPERATIONS;
pub use read::debezium::{MAY_SHARE_KEY, OPERATION_COLUMN, PASSES_THROUGH, SOURCE_PREFIX};
pub use reading::Reading;
pub use store::{Bucket, Found, Listed, Places, canonical, is_remote, upload};
pub use survey::{Depth, Survey, survey};

fn bad_file(what: impl std::fmt::Display) -> Error {
    Error::user(Code::BadFile, what)
}
