//! A worker's folder.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime};

use arrow::datatypes::DataType;
use ballpark_storage::*;
use bytes::Bytes;

use crate::tables::*;

fn segment() -> (SegmentId, Bytes) {
    let segment = &build(&table(vec![integers(0..1000)]), KEYED, &[])[0];
    (segment.info().id, segment.bytes().unwrap())
}

#[test]
fn kept_segments_and_the_identity_of_the_disk_outlive_the_process() {
    let (dir, (id, bytes)) = (tempfile::tempdir().unwrap(), segment());
    let store = Store::open(dir.path().join("new/folder")).unwrap();
    store.put(id, &bytes).unwrap();

    let again = Store::open(dir.path().join("new/folder")).unwrap();
    assert_eq!(again.disk(), store.disk());
    assert_ne!(Store::open(dir.path().join("other")).unwrap().disk(), store.disk());
    assert_eq!(again.list().unwrap().iter().map(|entry| entry.id).collect::<Vec<_>>(), [id]);
    assert_eq!(again.get(id).unwrap().unwrap().bytes().unwrap(), bytes);
}

#[test]
fn a_copy_is_fresh_only_for_the_process_that_wrote_it_and_until_it_is_touched() {
    let (dir, (id, bytes)) = (tempfile::tempdir().unwrap(), segment());
    let store = Store::open(dir.path()).unwrap();
    assert!(!store.is_fresh(id));
    store.put(id, &bytes).unwrap();
    assert!(store.is_fresh(id) && !Store::open(dir.path()).unwrap().is_fresh(id));

    let file =
        fs::File::options().write(true).open(dir.path().join(format!("segments/{id}.segment"))).unwrap();
    let written = file.metadata().unwrap().modified().unwrap();
    // The file system's clock is coarse.
    while file.metadata().unwrap().modified().unwrap() < written + Duration::from_millis(50) {
        file.write_all_at(b"rot", 0).unwrap();
    }
    file.set_modified(written).unwrap();
    assert!(!store.is_fresh(id));
}

#[test]
fn a_cache_keeps_what_was_used_last_and_leaves_other_files_alone() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Cache::open(dir.path(), 512 << 10).unwrap();
    let [used, unused, new] = [segment(), segment(), segment()];
    fs::write(dir.path().join("notes"), "").unwrap();
    for (id, bytes) in [&used, &unused] {
        open().add(*id, bytes).unwrap();
        let file = fs::File::open(dir.path().join(format!("{id}.cached"))).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
    }
    assert_eq!(open().get(used.0).unwrap().bytes().unwrap(), used.1);
    open().add(new.0, &new.1).unwrap();
    open().trim();
    assert_eq!([&used, &unused, &new].map(|(id, _)| open().get(*id).is_some()), [true, false, true]);
    open().clear();
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[test]
fn a_file_that_was_cached_while_the_clock_was_fast_does_not_outlast_those_in_use() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Cache::open(dir.path(), 256 << 10).unwrap();
    let [ahead, new] = [segment(), segment()];
    open().add(ahead.0, &ahead.1).unwrap();
    let file = fs::File::open(dir.path().join(format!("{}.cached", ahead.0))).unwrap();
    file.set_modified(SystemTime::now() + Duration::from_secs(3600)).unwrap();
    open().add(new.0, &new.1).unwrap();
    open().trim();
    assert_eq!(open().list(), [new.0]);
}

#[test]
fn a_cache_holds_in_memory_a_bounded_part_of_what_its_disk_refuses() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().join("cache");
    let cache = Cache::open(&folder, 512 << 10).unwrap();
    fs::remove_dir(&folder).and_then(|()| fs::write(&folder, "no folder")).unwrap();
    let segments: Vec<_> = (0..40).map(|_| segment()).collect();
    for (id, bytes) in &segments {
        cache.add(*id, bytes).unwrap();
        // As when a load has just been refused.
        cache.clear();
        assert_eq!(cache.opened(*id).unwrap().bytes().unwrap(), *bytes);
    }
    assert!(cache.get(segments[0].0).is_none());
    cache.remove(segments[39].0);
    assert!(cache.get(segments[39].0).is_none());
}

#[test]
fn a_reader_can_finish_a_removed_segment() {
    let dir = tempfile::tempdir().unwrap();
    let (store, (id, bytes)) = (Store::open(dir.path()).unwrap(), segment());
    store.put(id, &bytes).unwrap();
    let reading = store.get(id).unwrap().unwrap();
    store.remove(id).unwrap();
    assert!(store.get(id).unwrap().is_none() && store.list().unwrap().is_empty());
    assert_eq!(ids(&all_rows(&[reading])).len(), 1000);
}

#[test]
fn damaged_and_misnamed_segments_are_not_taken_in() {
    let dir = tempfile::tempdir().unwrap();
    let (store, (id, bytes)) = (Store::open(dir.path()).unwrap(), segment());
    let mut damaged = bytes.to_vec();
    damaged[100] ^= 1;
    for bad in [damaged.into(), segment().1] {
        assert_eq!(store.put(id, &bad).unwrap_err().code.as_str(), "corrupt");
    }
    assert!(store.get(id).unwrap().is_none());
}

#[test]
fn a_file_that_is_cut_short_under_its_readers_gives_right_rows_or_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path()).unwrap();
    let built = &build(&table(vec![integers(0..50_000)]), KEYED, &[])[0];
    let (id, bytes) = (built.info().id, &built.bytes().unwrap());
    let sound = all_rows(std::slice::from_ref(built)).positions().unwrap();
    for length in (0..bytes.len() as u64 / 4).step_by(499) {
        store.put(id, bytes).unwrap();
        let rows = all_rows(&[store.get(id).unwrap().unwrap()]);
        let read_until_refused = || loop {
            match rows.positions().and_then(|positions| rows.read(0, &DataType::Int64).map(|_| positions)) {
                Ok(positions) => assert!(positions == sound),
                Err(error) => return assert_eq!(error.code.as_str(), "corrupt"),
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(read_until_refused);
            let file =
                fs::File::options().write(true).open(dir.path().join(format!("segments/{id}.segment")));
            file.unwrap().set_len(length).unwrap();
            read_until_refused();
        });
    }
}

#[test]
fn a_file_that_rots_while_open_is_noticed_and_can_be_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let (store, (id, bytes)) = (Store::open(dir.path()).unwrap(), segment());
    store.put(id, &bytes).unwrap();
    let read = || all_rows(&[store.get(id).unwrap().unwrap()]).positions();
    read().unwrap();
    let file = fs::File::options().write(true).open(dir.path().join(format!("segments/{id}.segment")));
    file.unwrap().write_all_at(&[!bytes[100]], 100).unwrap();
    assert!(read().unwrap_err().message.contains(&id.to_string()));
    store.put(id, &bytes).unwrap();
    read().unwrap();
}
