//! The columns of a [stored edge](ballpark_plan::Way::Stored): a join to a partner that is too large for every worker.
//!
//! Each segment has each such column in one of three ways, and all three give the same values.
//!
//! | The segment has | Then |
//! |---|---|
//! | A side file, none of whose keys can have changed | It is read as one of the segment's own columns. |
//! | A side file, some of whose keys may have changed | It is read, and *patched*: the changed keys are sought, once each. |
//! | No side file that is of use | Every key is [sought](crate::seek) where the partner lies. |
//!
//! ```text
//! changes    which of the partner's keys have changed since a side file was made
//! recall     what has been found for those keys
//! touched    which of a segment's rows have those keys
//! edge       one task's seeking
//! patch      one task's patching
//! column     the same as columns of segments, and the values of a new side file
//! pass       the values of many segments' new side files, by one exchange
//! inherit    taking the values of a new segment from the side files of those that it replaces
//! foresight  seeking for many batches at once
//! ```

mod changes;
mod column;
mod edge;
mod foresight;
mod inherit;
mod pass;
mod patch;
mod recall;
mod touched;

pub use self::changes::{Change, ChangeLog, KeyRange, Mark, Standing, mark_of};
pub use self::column::{Laid, values_for_side_files};
pub use self::edge::{Holders, StoredEdge, Taken};
pub use self::pass::{all_values, sought_together};
