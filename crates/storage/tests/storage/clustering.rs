//! Telling the columns that follow their positions.

use std::sync::Arc;

use arrow::array::*;
use ballpark_storage::*;
use rand::prelude::*;

use crate::tables::*;

const ROWS: usize = 100_000;

/// Of a column whose value follows from each row's place in its segment.
fn is_clustered<T, A: Array + FromIterator<Option<T>> + 'static>(
    value: impl FnMut(usize) -> Option<T>,
) -> bool {
    let keys = ids(&all_rows(&build(&table(vec![integers(0..ROWS as i64)]), KEYED, &[])));
    let rows = table(vec![Arc::new(keys), Arc::new(A::from_iter((0..ROWS).map(value)))]);
    let segment = &build(&rows, KEYED, &[])[0];
    assert!(!segment.is_clustered(KEY).unwrap());
    segment.is_clustered(KEY + 1).unwrap()
}

#[test]
fn a_short_batch_is_noticed_whatever_was_done_to_it() {
    let (random, batch) = (&mut StdRng::seed_from_u64(1), 30_100..30_300);
    let mut usual = |place| Some(random.random_range(0..1_000_000)).filter(|_| !batch.contains(&place));
    assert!(is_clustered::<_, Int64Array>(&mut usual));
    assert!(is_clustered::<_, Int64Array>(|place| usual(place).or(Some(500_000))));
    assert!(is_clustered::<_, Float64Array>(|place| Some(usual(place).unwrap_or(place as i64 * 99) as f64)));
    assert!(is_clustered::<_, StringViewArray>(|place| Some(
        usual(place).map_or(7, |it| it % 5).to_string()
    )));
    assert!(is_clustered::<_, BooleanArray>(|place| Some(place < 3000 && place % 20 == 0)));
}

#[test]
fn so_is_a_faint_drift() {
    let random = &mut StdRng::seed_from_u64(1);
    assert!(is_clustered::<_, Int64Array>(|place| Some(place as i64 + random.random_range(0..1_000_000))));
    assert!(is_clustered::<_, StringViewArray>(|place| Some(format!("row {place:06}"))));
}

#[test]
fn columns_that_follow_only_their_keys_or_their_load_are_not_clustered() {
    for seed in 0..12 {
        let segment = &build(&random_table(&mut StdRng::seed_from_u64(seed), 20_000), KEYED, &[])[0];
        assert!((0..segment.width()).all(|column| !segment.is_clustered(column).unwrap()), "{seed}");
    }
}

#[test]
fn nor_is_a_date_that_a_compaction_divides_between_two_bands() {
    let (rows, layout) = (420_000, Layout { time_column: Some(KEY + 1), ..KEYED });
    let keys = ids(&all_rows(&build(&table(vec![integers(0..rows)]), KEYED, &[])));
    let days: Date32Array = keys.unary(|key| (key % 3 * 100) as i32);
    let segments = build(&table(vec![Arc::new(keys), Arc::new(days)]), layout, &[]);
    assert!(segments.len() == 2 && segments.iter().all(|it| !it.is_clustered(KEY + 1).unwrap()));
}

/// Its columns are a key, each row's place in the file, and the key's last digit.
#[test]
fn a_file_whose_footer_has_no_verdicts_is_judged_by_its_values() {
    let file = include_bytes!("without-verdicts.segment");
    let segment = Arc::new(Segment::from_bytes(file[..].into()).unwrap());
    assert_eq!([0, 1, 2].map(|column| segment.is_clustered(column).unwrap()), [false, true, false]);
}

#[test]
fn its_verdicts_outlive_a_restart_unless_their_note_is_damaged() {
    let (file, dir) = (include_bytes!("without-verdicts.segment"), tempfile::tempdir().unwrap());
    let id = Segment::from_bytes(file[..].into()).unwrap().info().id;
    let verdicts = || {
        let segment = Store::open(&dir).unwrap().get(id).unwrap().unwrap();
        [0, 1, 2].map(|column| segment.is_clustered(column).ok())
    };
    Store::open(&dir).unwrap().put(id, &file[..].into()).unwrap();
    assert_eq!(verdicts(), [false, true, false].map(Some));

    // With its pages blanked, the file can no longer be judged by its values.
    let footer_bytes = u32::from_le_bytes(*file[file.len() - 24..].first_chunk().unwrap()) as usize;
    let mut blanked = file.to_vec();
    blanked[..file.len() - 24 - footer_bytes].fill(0);
    std::fs::write(dir.path().join(format!("segments/{id}.segment")), blanked).unwrap();
    assert_eq!(verdicts(), [false, true, false].map(Some));

    let note = dir.path().join(format!("clustering/{id}"));
    let mut damaged = std::fs::read(&note).unwrap();
    damaged[1] = damaged[0];
    std::fs::write(&note, damaged).unwrap();
    assert!(verdicts()[0].is_none() && verdicts()[1] != Some(false));
    Store::open(&dir).unwrap().remove(id).unwrap();
    assert!(!note.exists());
}
