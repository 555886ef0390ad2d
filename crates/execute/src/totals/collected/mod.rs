//! Measures that no sum can stand for, and which keep each group's values: distinct counts and exact percentiles.
//!
//! ```text
//! section      some values of one group as bytes: a list, a bitmap or counts, as narrow as they allow
//! chunks       the sections of all groups, as they were written or received
//! sets         a group's sections without repeats, and their count
//! percentiles  a group's sections with repeats, and the values at given ranks
//! ```
//!
//! A container for each group would cost every row a cache miss, and every group its allocations. So rows are appended to one
//! buffer, which is sorted by group in bulk and written as one *chunk*. Merging a reply only keeps its chunk. Values are compared
//! when the chunks have grown severalfold or an answer is due, one group at a time, in memory that all the groups share.

mod chunks;
mod percentiles;
mod section;
mod sets;

pub use percentiles::RankedValues;
pub use sets::ValueSets;
