//! Many-to-one joins to tables that fit every worker, read as further columns of the rows that join them.
//!
//! Each key of such a *partner* has a *slot*, and each of its columns is an array of narrow codes by slot. A joined value
//! is therefore one load from memory. A column is made when it is first asked for, and then serves every query. A
//! change to the partner makes a new version of it, which shares all that the change did not touch.
//!
//! ```text
//! codes        an array by slot, in chunks that its versions share
//! key_table    finds millions of keys of any type
//! interner     numbers keys for good, while readers look them up without a lock
//! keys         the slot of each key: a dense integer is its own, and any other has its number
//! contents     the rows that a version holds, and the difference between two versions
//! arrivals     the values of the rows that a version gains, as integers
//! column       one version of one column, made from the nearest other
//! series       the versions of a column that are kept
//! partner      a table by one of its keys, and whether that key repeats
//! join_index   the slot of each of a segment's rows, where keys are not their own slots
//! route        from a row to its slot, through a chain of joins
//! zones        which slots a segment may have
//! changes      which slots lead to other codes in another version
//! by_row       the codes of a segment's rows, once those are asked for often
//! kept         those of one segment, and the rows of it that a correction has touched
//! outliers     the rows that join an outlier
//! joined       a partner's column as a column of a segment
//! cache        all of those for one worker, and for one query
//! ```

mod arrivals;
mod by_row;
mod cache;
mod changes;
mod codes;
mod column;
mod contents;
mod hardware;
mod interner;
mod join_index;
mod joined;
mod kept;
mod key_table;
mod keys;
mod outliers;
mod parallel;
mod partner;
mod route;
mod series;
mod zones;

pub use cache::{Partners, Pinned, TaskColumns};
