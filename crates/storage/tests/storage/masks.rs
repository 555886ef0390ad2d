//! Reading segments without their deleted rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take;
use ballpark_storage::{Deleted, DeletedRows, Mask, Rows, Segment, SegmentId, read_mask_file};
use rand::prelude::*;

use crate::tables::{KEYED, all_rows, build, random_table};

fn read(rows: &Rows, table: &RecordBatch) -> RecordBatch {
    rows.batch(table.schema_ref(), &Vec::from_iter(0..table.num_columns())).unwrap()
}

#[test]
fn any_ranges_are_read_without_the_masked_rows_and_keep_their_labels() {
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let end = *[1, 64, 65, 700, 20_000].choose(random).unwrap();
        let table = random_table(random, end as usize);
        let whole = build(&table, KEYED, &[]).remove(0);
        let share = *[0.001, 0.03, 0.5, 0.99, 1.0].choose(random).unwrap();
        let mut deleted = Vec::from_iter((0..end).filter(|_| random.random_bool(share)));
        deleted.shuffle(random);

        let (mut earlier, (first, second)) = (Mask::default(), deleted.split_at(deleted.len() / 2));
        earlier.add(whole.info(), first).unwrap();
        let mut mask = earlier.clone();
        mask.add(whole.info(), &deleted).unwrap();
        assert_eq!(mask.deleted(), Deleted::of(first) + Deleted::of(second));
        assert!(mask.without(&earlier).eq(BTreeSet::from_iter(second.iter().copied())));
        assert!(mask.clone().add(whole.info(), &[end]).is_err());
        let (segment, deleted) = (Arc::new(whole.masked(mask.into())), BTreeSet::from_iter(deleted));
        assert_eq!(all_rows(std::slice::from_ref(&segment)).len() as u64, segment.live_rows());

        let cuts = Vec::from_iter(BTreeSet::from_iter(
            (0..random.random_range(2..200)).map(|_| random.random_range(0..=end)),
        ));
        let ranges = cuts.windows(2).filter(|_| random.random_bool(0.7)).map(|it| it[0]..it[1]);
        let ranges = Vec::from_iter(ranges.zip(0..));
        let each = ranges.iter().flat_map(|(rows, label)| rows.clone().map(|row| (row, *label)));
        let (live, labels): (Vec<u32>, Vec<u32>) = each.filter(|(row, _)| !deleted.contains(row)).unzip();
        let (mut labelled, mut pushed) = (Rows::new(), Rows::new());
        labelled.push_labelled(&segment, &ranges);
        ranges.iter().for_each(|(rows, _)| pushed.push(&segment, rows.clone()));
        assert_eq!(labelled.labels(), labels);
        assert_eq!(ranges.iter().map(|(rows, _)| segment.live_rows_in(rows)).sum::<u64>(), live.len() as u64);

        let stored = read(&all_rows(&[segment.unmasked()]), &table);
        for rows in [labelled, pushed] {
            assert_eq!(rows.row_numbers(), live, "seed {seed}");
            for (found, stored) in
                read(&rows.with_runs().unwrap(), &table).columns().iter().zip(stored.columns())
            {
                assert_eq!(
                    found,
                    &take(stored, &UInt32Array::from(live.clone()), None).unwrap(),
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn a_mask_file_gives_each_segment_its_own_rows() {
    // Two of the ids differ only in the half that does not place them.
    let segments = [7, 7 | 1 << 100, u128::MAX, 12].map(SegmentId::from);
    let mut rows = DeletedRows::default();
    rows.add(segments[0], [5, 3, 5]);
    rows.add(segments[1], (0..2 << 20).step_by(7));
    rows.add(segments[2], [0]);
    let file = Arc::new(Segment::from_bytes(rows.build_file().unwrap().1).unwrap());
    for segment in segments {
        let mut found = read_mask_file(&file, segment).unwrap();
        found.sort_unstable();
        assert_eq!(found, Vec::from_iter(rows.of(segment)));
    }
    rows.add(segments[3], 0..2 << 20);
    assert!(rows.build_file().is_err());
    let files = rows.by_file();
    assert!(files.iter().all(|file| file.build_file().is_ok()));
    assert_eq!(files.iter().map(DeletedRows::len).sum::<usize>(), rows.len());
}
