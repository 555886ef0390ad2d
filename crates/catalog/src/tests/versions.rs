//! A long history holds few of its snapshots, and gives every one as it was.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::commits::segment;
use super::past::Log;
use crate::history::encode_checkpoint;
use crate::{Change, Definition, History, Snapshot, Tail, Write};

/// A feed, with merges and now and then a RESTORE. `seen` is given each snapshot as it is made.
fn fed(writes: usize, mut seen: impl FnMut(Arc<Snapshot>)) -> Log {
    let mut log = Log::new();
    log.kept = u64::MAX;
    for write in 0..writes {
        let now = log.now();
        let mut segments = now.tables["t"].segments.iter().map(|stored| stored.version());
        match write % 10 {
            3 => log.delete_a_row("ada", segments.next().unwrap()),
            8 => log.merge(segments.collect()),
            9 if write % 200 == 199 => log.restore(now.version - 20),
            _ => log.insert("feed", 5),
        }
        seen(log.now());
    }
    log
}

#[test]
fn every_version_of_a_long_history_is_as_it_was() {
    let stored = |snapshot: &Snapshot| encode_checkpoint(snapshot, &Default::default()).unwrap();
    let mut wanted = BTreeMap::new();
    let history = fed(600, |snapshot| _ = wanted.insert(snapshot.version, stored(&snapshot))).history;
    let tail = Tail { oldest: 101, end: history.latest().version, ..Tail::default() };
    let shortened = history.followed_by(&tail).unwrap();
    for (&version, wanted) in wanted.iter().rev() {
        assert!(stored(&history.at(version).unwrap()) == *wanted, "version {version}");
        let later = shortened.at(version).map(|snapshot| stored(&snapshot));
        assert!(later.as_ref() == Some(wanted).filter(|_| version >= 101), "version {version}");
    }
}

#[test]
fn a_long_history_lets_most_of_its_snapshots_go_and_still_knows_their_files() {
    let (mut snapshots, mut files) = (Vec::new(), BTreeMap::new());
    let log = fed(2000, |snapshot| {
        files.extend(snapshot.segments().map(|file| (file.info.id, file.info.stored_rows)));
        snapshots.push(Arc::downgrade(&snapshot));
    });
    let held = snapshots.iter().filter(|snapshot| snapshot.strong_count() > 0).count();
    assert!(held < 600, "{held} are held");
    for (id, rows) in files {
        assert_eq!(log.history.last_seen(id).map(|file| file.info.stored_rows), Some(rows));
    }

    let within = |bytes| History::oldest_within(&log.history, bytes);
    assert_eq!([within(u64::MAX), within(0)], [0, log.now().version]);
    assert!((1..log.now().version - 30).contains(&within(1 << 20)));
}

#[test]
fn the_changed_tables_are_found_among_many() {
    let (mut log, mut random) = (Log::new(), StdRng::seed_from_u64(1));
    let definition = log.now().tables["t"].definition();
    for _ in 0..3000 {
        let (before, name) = (log.now(), format!("t{}", random.random_range(0..1000)));
        let change = match before.tables.get(&name) {
            None => Change::CreateTable(Definition { name: name.clone(), ..definition.clone() }),
            Some(_) if random.random_bool(0.5) => Change::DropTable { name: name.clone() },
            Some(table) => Change::Write(
                Write { added: vec![segment(1, &[0, 2])], ..Write::of(table, before.version) }.into(),
            ),
        };
        log.commit("ada", change);
        let now = log.now();
        assert!(
            Vec::from_iter(now.changed_tables(&before))
                == [(before.tables.get(&name), now.tables.get(&name))]
        );
        let id = now.tables.get(&name).or(before.tables.get(&name)).unwrap().id;
        assert_eq!(now.past.of(id).unwrap().events().next().unwrap().version, now.version);
    }
}
