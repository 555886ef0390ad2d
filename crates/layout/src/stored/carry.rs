//! Carrying side files through a compaction.
//!
//! Folding small loads gives every partition a new segment, and each of those would seek its keys at every holder of the
//! partner. But the same keys were sought for the segments that it replaces. So before a compaction commits, one worker
//! that has the old side files makes the new ones from them, and sends them to the new segments' holders.
//!
//! It only saves time. A segment that is left without side files is laid out as any other.

use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_execute::stored::{Laid, Standing, StoredEdge, values_for_side_files};
use ballpark_replication::copies::CarrySideFiles;
use ballpark_scheduler::pool::{Priority, blocking};
use ballpark_storage::{Segment, SideName, build_side_file};
use ballpark_transport::{Lease, Router};
use futures::{StreamExt, stream};
use itertools::Itertools;
use tokio::runtime::Handle;

use super::folder::About;
use super::forward::{KeepSideFile, NewFile};
use super::join::Seeker;
use super::wishes::Reading;
use crate::LayoutStore;

/// The keys and values of all the old rows are in memory together. A worker carries one row for so many bytes that it has.
const MEMORY_FOR_A_ROW: u64 = 1 << 10;
const SENT_AT_ONCE: usize = 16;

/// An old segment in the order that a join reads it in, and its side file for each column.
type Old = (Arc<Segment>, Vec<Option<Laid>>);

pub(super) fn routes(router: Router, node: &Arc<LayoutStore>) -> Router {
    let node = node.clone();
    router.task(move |request, lease| {
        let node = node.clone();
        async move { node.disk.unless_stuck(carry(&node, request, lease)).await }
    })
}

async fn carry(node: &Arc<LayoutStore>, request: CarrySideFiles, lease: Lease) -> Result<bool> {
    let (readings, mut had_any) = (node.stored.wishes.lock().readings_of(&request.table), false);
    let from = node.segments(request.from.iter().map(Into::into).collect()).await?;
    if MEMORY_FOR_A_ROW * from.iter().map(|it| it.live_rows()).sum::<u64>() > ballpark_memory::total() as u64
    {
        return Ok(false);
    }
    for reading in readings {
        let (worker, from, lease) = (node.clone(), from.clone(), lease.clone());
        let runtime = Handle::current();
        let Some((edge, reading)) = blocking(move || inherit(worker, runtime, reading, &from, lease)).await?
        else {
            continue;
        };
        had_any = true;
        let into = node.segments(request.into.iter().map(Into::into).collect()).await?;
        let make = move || into.iter().map(|it| side_files(&edge, &reading, it)).collect::<Result<Vec<_>>>();
        let files = blocking(make).await?.into_iter().zip(&request.into);
        let due = files.flat_map(|(files, new)| new.holders.clone().into_iter().cartesian_product(files));
        let sends = due.map(|(holder, file)| {
            let node = node.clone();
            async move { _ = file.send(&node, &holder).await }
        });
        stream::iter(sends.collect_vec()).buffer_unordered(SENT_AT_ONCE).collect::<()>().await;
    }
    Ok(had_any)
}

/// An edge that knows the partners of all the old rows, for the columns that most of those have side files of. The few
/// keys that are left, such as those of a load that no query has read yet, are sought.
fn inherit(
    node: Arc<LayoutStore>,
    runtime: Handle,
    mut reading: Reading,
    from: &[Arc<Segment>],
    lease: Lease,
) -> Result<Option<(Arc<StoredEdge>, Reading)>> {
    let Reading { join, partner, follower, columns } = &mut reading;
    // A query may have named its keys before the table lost a column.
    if from.iter().cartesian_product(&join.keys).any(|(segment, [(key, _), _])| *key >= segment.width()) {
        return Ok(None);
    }
    let (log, stop) = (follower.log(), Arc::new(move || lease.check()));
    // Small loads must be merged however busy the workers are, and they have only one asker.
    let are_small_loads = from.iter().all(|segment| segment.info().partition.is_none());
    let priority = if are_small_loads { Priority::urgent_for(Duration::ZERO) } else { Priority::Background };
    let edge = |taken| {
        let (node, runtime, partner, stop) = (node.clone(), runtime.clone(), partner.clone(), stop.clone());
        let mark = partner.mark;
        let seeker = Seeker { node, runtime, partner, lane: priority.into(), stop, spent: Arc::default() };
        StoredEdge::new(join.keys.clone(), taken, (mark, log.clone()), Box::new(seeker))
    };
    let mut old: Vec<Old> = from.iter().map(|it| join.view(it).map(|it| (it, Vec::new()))).try_collect()?;
    let (judge, all_rows) = (edge(columns.clone()), from.iter().map(|it| it.live_rows()).sum::<u64>());
    for (at, taken) in std::mem::take(columns).into_iter().enumerate() {
        let file = |(segment, _): &Old| {
            let name = node.stored.files.find(segment.file_id(), taken.identity)?.name;
            let laid = node.stored.open_file(join, segment, name)?;
            (judge.standing(segment, at, laid.1) != Standing::Useless).then_some(laid)
        };
        let files = old.iter().map(file).collect_vec();
        let laid_out = from.iter().zip(&files).filter(|(_, file)| file.is_some());
        if 2 * laid_out.map(|(it, _)| it.live_rows()).sum::<u64>() > all_rows {
            old.iter_mut().zip(files).for_each(|((_, its), file)| its.push(file));
            columns.push(taken);
        }
    }
    if columns.is_empty() {
        return Ok(None);
    }
    let edge = edge(columns.clone());
    edge.inherit(&old, &*stop)?;
    Ok(Some((edge, reading)))
}

fn side_files(
    edge: &Arc<StoredEdge>,
    reading: &Reading,
    segment: &Arc<Segment>,
) -> Result<Vec<KeepSideFile>> {
    let Reading { join, partner, columns, .. } = reading;
    let segment = &join.view(segment)?;
    let values = values_for_side_files(edge, segment, &vec![None; columns.len()], &|| Ok(()))?;
    let files = columns.iter().zip(values).map(|(taken, values)| {
        let rows = segment.info().stored_rows;
        let name = SideName { segment: segment.file_id(), column: taken.identity, mark: partner.mark, rows };
        let about = About { join: join.clone(), column: taken.column };
        let file = build_side_file(join.id_of(name, segment), &values)?;
        Ok(KeepSideFile(NewFile { about, name, terms: partner.terms.clone() }, file))
    });
    files.collect()
}
