//! Taking the partners of a new segment's rows from the side files of the segments that it was built from.

use std::sync::Arc;

use ballpark_error::Result;
use ballpark_finalize::Stop;
use ballpark_storage::{Rows, Segment};
use itertools::Itertools;

use super::column::Laid;
use super::edge::StoredEdge;
use crate::frame::take_all;

impl StoredEdge {
    /// Learns the partners of these segments' live rows, so that it need not seek them for other segments with those rows.
    /// Each comes with its side file for each taken column. Patches are applied, and what has no file is sought.
    pub fn inherit(self: &Arc<Self>, old: &[(Arc<Segment>, Vec<Option<Laid>>)], stop: Stop) -> Result<()> {
        let segments = old.iter().map(|(segment, _)| segment.clone()).collect_vec();
        let sources = |taken: usize| {
            self.sources(taken, &segments, &old.iter().map(|(_, files)| files[taken].clone()).collect_vec())
        };
        let (sources, mut rows) = ((0..self.taken.len()).map(sources).collect_vec(), Rows::new());
        // Rows that have no files are read together, and so are sought in one exchange.
        let lacks_files = |&at: &usize| old[at].1.iter().any(Option::is_none);
        for at in (0..old.len()).sorted_by_key(lacks_files) {
            let wide = Arc::new(segments[at].widened(sources.iter().map(|of_column| of_column[at].clone())));
            rows.push(&wide, 0..wide.info().stored_rows as u32);
        }
        let Some(first) = segments.first().map(|segment| segment.width()) else { return Ok(()) };
        let types = self.taken.iter().map(|taken| taken.data_type.clone()).collect_vec();
        let read = |(column, of)| stop().and_then(|()| rows.read(column, of));
        let columns = (first..).zip(&types).map(read).collect::<Result<Vec<_>>>()?;
        self.set_window(&self.read_keys(&rows)?, |firsts| take_all(&columns, firsts)).map(drop)
    }
}
