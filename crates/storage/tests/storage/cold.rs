//! Reading segments that are not in memory. What was read from the disk is what the kernel holds afterwards.

use std::cell::Cell;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;
use ballpark_error::{Code, Error};
use ballpark_storage::*;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::resource::{UsageWho, getrusage};
use rand::prelude::*;
use tempfile::NamedTempFile;

use crate::tables::*;

const ROWS: u32 = 1 << 20;
const BLOCK: usize = 4096;
/// Of the ordinary values of [`prices`].
const VALUE_BYTES: usize = 3;

/// A segment on a real disk, none of which is in memory but its footer.
struct Cold {
    file: NamedTempFile,
    segment: Arc<Segment>,
}

impl Cold {
    fn copy_of(segment: &Segment) -> Self {
        // The usual temporary folder may be a file system in memory.
        let mut file = NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        file.write_all(&segment.bytes().unwrap()).and_then(|()| file.as_file().sync_all()).unwrap();
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).unwrap();
        assert_eq!(resident_bytes(file.as_file()), 0, "the build folder must be on a disk");
        Self { segment: Arc::new(Segment::open(file.path()).unwrap()), file }
    }

    /// The bytes that some work leaves in memory. It must take no page fault that waits for the disk.
    fn brought_in_by(&self, work: impl FnOnce()) -> usize {
        let faults = || getrusage(UsageWho::RUSAGE_THREAD).unwrap().major_page_faults();
        let before = (resident_bytes(self.file.as_file()), faults());
        work();
        assert_eq!(faults(), before.1);
        resident_bytes(self.file.as_file()) - before.0
    }
}

fn resident_bytes(file: &File) -> usize {
    // SAFETY: the bytes are never read.
    let mapped = unsafe { memmap2::Mmap::map(file) }.unwrap();
    let mut pages = vec![0; mapped.len().div_ceil(BLOCK)];
    // SAFETY: there is a byte for each page.
    assert_eq!(unsafe { nix::libc::mincore(mapped.as_ptr() as _, mapped.len(), pages.as_mut_ptr()) }, 0);
    pages.iter().filter(|&page| page & 1 == 1).count() * BLOCK
}

/// Four columns of prices, each with an outlier in every 1,000 rows, and no shard key.
fn prices() -> (RecordBatch, Arc<Segment>) {
    let random = &mut StdRng::seed_from_u64(1);
    let mut price =
        || random.random_range(1 << 22..1 << 24) << if random.random_ratio(1, 1000) { 4 } else { 0 };
    let table = table((0..4).map(|_| integers((0..ROWS).map(|_| price()))).collect());
    let segment = build(&table, Layout { shard_key: None, ..KEYED }, &[]).remove(0);
    (table, segment)
}

fn rows_of(segment: &Arc<Segment>, ranges: &[Range<u32>]) -> Rows {
    let mut rows = Rows::new();
    ranges.iter().for_each(|range| rows.push(segment, range.clone()));
    rows
}

#[test]
fn a_sample_and_its_outliers_take_little_more_than_their_own_bytes_from_the_disk() {
    let (table, warm) = prices();
    let cold = Cold::copy_of(&warm);
    let slice = |at: u32| cold.segment.rows_at(positions_of_partition(at, 32)).unwrap();
    let (mut ranges, mut rows) = (Vec::new(), 0);
    let bytes = cold.brought_in_by(|| {
        ranges.extend([3, 11, 12, 29].map(slice));
        ranges.extend(
            cold.segment.outliers(2).unwrap().iter().filter(|it| it.1 > 3e7).map(|it| it.0..it.0 + 1),
        );
        assert!(ranges.len() > 900);
        let projected = Projected { segment: &cold.segment, columns: vec![2, 3], positions: false };
        prefetch(vec![(projected, ranges.clone())], true, &|| Ok(())).unwrap();
        rows = ranges.iter().map(Range::len).sum();
    });
    assert!(
        (1.0..1.5).contains(&(bytes as f64 / (2 * rows * VALUE_BYTES) as f64)),
        "{bytes} for {rows} rows"
    );

    let read = |segment| rows_of(segment, &ranges).batch(table.schema_ref(), &[2, 3]).unwrap();
    let expected = read(&warm);
    assert_eq!(cold.brought_in_by(|| assert_eq!(read(&cold.segment), expected)), 0);
}

#[test]
fn reads_that_nobody_announced_fetch_for_themselves_and_give_the_same_rows() {
    let random = &mut StdRng::seed_from_u64(2);
    for _ in 0..12 {
        let table = random_table(random, 60_000);
        let (warm, columns) = (build(&table, KEYED, &[]).remove(0), Vec::from_iter(0..table.num_columns()));
        let mut sought: Vec<_> = all_rows(std::slice::from_ref(&warm)).positions().unwrap();
        sought.retain(|_| random.random_ratio(1, 3000));
        sought.dedup();
        let read = |segment: &Arc<Segment>| {
            let mut ranges = segment.rows_of_each(&sought).unwrap();
            ranges.push(segment.rows_at(77_777_777..=99_999_999).unwrap());
            for &column in &columns {
                let outliers = segment.outliers(column).unwrap();
                ranges
                    .extend(outliers.iter().filter_map(|&(row, _)| Some(row.checked_sub(row % 3)?..row + 1)));
            }
            let rows = rows_of(segment, &ranges);
            let some = rows.filter(&BooleanBuffer::collect_bool(rows.len(), |row| row % 3 == 0));
            [rows, some].map(|rows| (rows.batch(table.schema_ref(), &columns), rows.positions()))
        };
        let (expected, cold) = (read(&warm), Cold::copy_of(&warm));
        assert!(cold.brought_in_by(|| assert!(read(&cold.segment) == expected)) > 0);
    }
}

#[test]
fn checking_and_copying_a_segment_leave_little_of_it_in_memory_and_evict_nothing() {
    let (table, warm) = prices();
    let cold = Cold::copy_of(&warm);
    let read =
        || drop(all_rows(std::slice::from_ref(&cold.segment)).batch(table.schema_ref(), &[2]).unwrap());
    cold.brought_in_by(read);
    let left = cold.brought_in_by(|| {
        cold.segment.verify().unwrap();
        assert_eq!(cold.segment.bytes(), warm.bytes());
    });
    // The kernel passes over the few pages that another processor has yet to put on its lists.
    assert!(left < warm.info().bytes as usize / 10, "{left}");
    assert_eq!(cold.brought_in_by(read), 0);
}

#[test]
fn a_reader_is_told_when_it_waits_and_can_be_stopped() {
    let (cold, waits) = (Cold::copy_of(&prices().1), Rc::new(Cell::new(0)));
    let counted = waits.clone();
    let idling = Box::new(move |wait: &mut dyn FnMut()| {
        counted.set(counted.get() + 1);
        wait();
    });
    Reader { is_urgent: false, idling }.adopt();
    let projected = || Projected { segment: &cold.segment, columns: vec![1, 2, 3, 4], positions: false };
    let fetch =
        |stop: &dyn Fn() -> _| prefetch(vec![(projected(), vec![0..ROWS / 2, ROWS / 2..ROWS])], true, stop);

    let cancel = || if waits.get() < 2 { Ok(()) } else { Err(Error::transient(Code::Cancelled, "")) };
    let bytes = cold.brought_in_by(|| assert_eq!(fetch(&cancel).unwrap_err().code.as_str(), "cancelled"));
    assert!(bytes < 1 << 20 && !projected().is_resident());

    fetch(&|| Ok(())).unwrap();
    assert!(projected().is_resident() && waits.get() == 3);
}
