//! Earlier versions of tables, against a record of what each table really was.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow_schema::{DataType, Field, Schema};
use ballpark_storage::{Deleted, SegmentId, SegmentVersion};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::commits::segment;
use super::worker;
use crate::history::{History, encode, encode_checkpoint};
use crate::{
    Allowance, Alteration, Change, Definition, Moment, PlacedMask, Replacement, Revert, Snapshot, Stamp,
    Table, Tail, Write, rules, tombstones_name,
};

const SECOND: Duration = Duration::from_secs(1);

/// A log whose entries are stamped by a clock of its own.
pub struct Log {
    pub history: History,
    entries: Vec<(u64, Vec<u8>)>,
    time: Duration,
    /// So many entries stay in the history.
    pub kept: u64,
}

impl Log {
    pub fn new() -> Self {
        let mut log =
            Self { history: History::default(), entries: Vec::new(), time: 1000 * SECOND, kept: 12 };
        log.commit("", Change::Found { cluster: 1, secret: [0; 32], partitions: 4, copies: 2 });
        log.commit("", Change::Join(vec![worker(0, 0), worker(2, 2)]));
        log.create();
        log
    }

    fn create(&mut self) {
        let schema = Arc::new(Schema::new(vec![Field::new("k", DataType::Int64, true)]));
        self.commit(
            "ada",
            Change::CreateTable(Definition { name: "t".into(), schema, shard_key: None, time_column: None }),
        );
    }

    pub fn now(&self) -> Arc<Snapshot> {
        self.history.latest().clone()
    }

    pub fn commit(&mut self, user: &str, change: Change) {
        rules::check(&self.history, &change).unwrap();
        self.commit_unchecked(user, change);
    }

    pub fn commit_unchecked(&mut self, user: &str, change: Change) {
        let stamped = Change::Stamped(Stamp { time: self.time, user: Some(user.into()) }, change.into());
        let (version, record) = (self.now().version + 1, encode(&self.history.next_entry(stamped)).unwrap());
        self.entries.push((version, record.clone()));
        let tail = Tail {
            oldest: self.history.oldest().max(version.saturating_sub(self.kept)),
            checkpoint: None,
            entries: vec![(version, record)],
            end: version,
        };
        self.history = self.history.followed_by(&tail).unwrap();
    }

    /// From a checkpoint of an earlier version that is made now, and the entries after it.
    pub fn restart_from(&mut self, oldest: u64) {
        let Some((snapshot, lasting)) = self.history.checkpoint(oldest) else { return };
        let (checkpoint, entries) = (encode_checkpoint(&snapshot, &lasting).ok(), self.entries.clone());
        let tail = Tail { oldest, checkpoint, entries, end: self.now().version };
        self.history = History::default().followed_by(&tail).unwrap();
    }

    /// From nothing but a checkpoint.
    fn restart(&mut self) -> usize {
        let (now, lasting) = (self.now(), &self.history.lasting);
        let checkpoint = encode_checkpoint(&now, lasting).unwrap();
        let bytes = checkpoint.len();
        let tail =
            Tail { oldest: now.version, checkpoint: Some(checkpoint), entries: Vec::new(), end: now.version };
        self.history = History::default().followed_by(&tail).unwrap();
        bytes
    }

    pub fn write(&self) -> Write {
        Write::of(&self.now().tables["t"], self.now().version)
    }

    pub fn insert(&mut self, user: &str, rows: u64) {
        self.commit(
            user,
            Change::Write(Write { added: vec![segment(rows, &[0, 2])], ..self.write() }.into()),
        );
    }

    pub fn delete_a_row(&mut self, user: &str, from: SegmentVersion) {
        let mask =
            PlacedMask::new(segment(1, &[0, 2]), vec![(from.id, Deleted::of(&[from.deleted.rows as u32]))]);
        self.commit(
            user,
            Change::Write(Write { expected: vec![from], masks: vec![mask], ..self.write() }.into()),
        );
    }

    pub fn merge(&mut self, removed: Vec<SegmentVersion>) {
        let now = self.now();
        let rows = removed.iter().map(|it| now.tables["t"].segments.get(it.id).unwrap().live_rows()).sum();
        let (table_id, added) = (now.tables["t"].id, vec![segment(rows, &[0, 2])]);
        let merge =
            Replacement { table_id, schema: None, begun: now.version, removed, added, masks: Vec::new() };
        self.commit("", Change::Replace(merge));
    }

    pub fn restore(&mut self, version: u64) {
        let now = self.now();
        let mut revert = Revert::new("t", now.version_at("t", Moment::Version(version)).unwrap(), &now);
        let files = revert.tables(&now, 0).unwrap().remove(0).table.segments;
        revert.copies = files.files().map(|it| (it.info.id, segment(0, &[0, 2]).copies)).collect();
        self.commit("ada", Change::Revert(revert.into()));
    }
}

fn contents(table: &Table) -> BTreeSet<(SegmentId, u64)> {
    table.segments.iter().map(|stored| (stored.info.id, stored.live_rows())).collect()
}

#[test]
fn every_version_is_as_it_was_through_merges_drops_restores_forgetting_and_restarts() {
    for seed in 0..20 {
        let (mut log, mut random) = (Log::new(), StdRng::seed_from_u64(seed));
        // Each version's last state, by the last entry that it lasted through.
        let mut ended = BTreeMap::<u64, BTreeSet<_>>::new();
        let mut forgotten_before = 0;
        for _ in 0..150 {
            let before = log.now();
            let table = before.tables.get("t");
            let some = |count, random: &mut StdRng| {
                table
                    .iter()
                    .flat_map(|it| it.segments.iter())
                    .map(|it| it.version())
                    .choose_multiple(random, count)
            };
            let kept =
                ended.keys().copied().filter(|&it| before.table_at("t", it).is_ok()).choose(&mut random);
            match random.random_range(0..20) {
                0..=1 if let Some(version) = kept => {
                    log.restore(version);
                    assert_eq!(contents(&log.now().tables["t"]), ended[&version]);
                }
                _ if table.is_none() => log.create(),
                2 => log.commit("ada", Change::DropTable { name: "t".into() }),
                3..=7 if let [from] = some(1, &mut random)[..] => log.delete_a_row("ada", from),
                8..=11 if some(1, &mut random).len() == 1 => log.merge(some(3, &mut random)),
                12 => _ = log.restart(),
                13 if seed % 2 == 1 => {
                    let none = Allowance { weight: 0.0, bytes: 0.0 };
                    log.commit("", Change::ForgetVersions(before.surplus_versions(u64::MAX, none)));
                    forgotten_before = log.now().version;
                }
                _ => log.insert("feed", random.random_range(1..5)),
            }
            let now = log.now();
            let mark = |it: &Arc<Table>| (it.id, it.last_loads[0]);
            if let Some(table) = table.filter(|it| Some(mark(it)) != now.tables.get("t").map(mark)) {
                ended.insert(before.version, contents(table));
            }
            let past = now.past.files();
            for (&version, wanted) in &ended {
                let Ok(table) = now.table_at("t", version) else {
                    assert!(version < forgotten_before, "seed {seed} lacks version {version}");
                    continue;
                };
                assert_eq!(contents(&table), *wanted, "seed {seed}, version {version}");
                let mut files = table.segments.files().map(|file| file.info.id);
                assert!(files.all(|id| past.contains_key(&id) || now.segment(id).is_some()));
            }
        }
        log.commit("", Change::ForgetVersions(log.now().expired_versions(0, (log.time + SECOND, u64::MAX))));
        assert!(log.now().past.files().is_empty() && log.now().past.timelines().all(|it| !it.is_dropped()));
    }
}

#[test]
fn thinning_spares_the_deleted_keys_of_a_table_that_has_been_renamed_since_they_were_dropped() {
    let (mut log, keys) = (Log::new(), tombstones_name("t"));
    let definition = log.now().tables["t"].definition();
    log.commit_unchecked("ada", Change::CreateTable(Definition { name: keys.clone(), ..definition.clone() }));
    let write = Write::of(&log.now().tables[&keys], log.now().version);
    log.commit_unchecked("ada", Change::Write(Write { added: vec![segment(1, &[0, 2])], ..write }.into()));
    log.insert("ada", 1);
    let before = log.now().version;
    log.commit("ada", Change::Write(Write { drops_tombstones: true, ..log.write() }.into()));
    let renaming = Alteration::new(&log.now().tables["t"], Definition { name: "u".into(), ..definition });
    log.commit("ada", Change::Alter(renaming.into()));
    while let Ok(version) = log.now().version_at("u", Moment::Version(before)) {
        let brought_back = Revert::new("u", version, &log.now()).tables(&log.now(), 0).unwrap();
        assert_eq!(Vec::from_iter(brought_back.iter().map(|it| it.table.rows())), [1, 1]);
        let surplus = log.now().surplus_versions(u64::MAX, Allowance { weight: -9.0, bytes: 0.0 });
        if surplus.is_empty() {
            break;
        }
        log.commit("", Change::ForgetVersions(surplus));
    }
}

/// A write every five seconds, merged in fours, and halfway a deletion by somebody else. Returns the version before that.
fn feed(log: &mut Log, writes: u64, allowance: Allowance) -> u64 {
    let mut before_the_mistake = 0;
    for write in 0..writes {
        log.time += 5 * SECOND;
        log.insert("feed", 2);
        for size in (0..8).map(|tier| 2 << (2 * tier)) {
            let segments = log.now().tables["t"].segments.clone();
            let alike = Vec::from_iter(
                segments.iter().filter(|it| it.info.stored_rows == size).map(|it| it.version()),
            );
            if alike.len() >= 4 {
                log.merge(alike);
            }
        }
        if write == writes / 2 {
            let from = log.now().tables["t"].segments.iter().next().unwrap().version();
            before_the_mistake = log.now().version;
            log.delete_a_row("ada", from);
        }
        if write % 100 == 99 {
            let surplus = log.now().surplus_versions(u64::MAX, allowance);
            log.commit("", Change::ForgetVersions(surplus));
        }
    }
    before_the_mistake
}

#[test]
fn a_days_feed_keeps_every_version() {
    let mut log = Log::new();
    feed(&mut log, 17_280, Allowance::default());
    let (bytes, now) = (log.restart(), log.now());
    let timeline = now.past.of(now.tables["t"].id).unwrap();
    println!(
        "{} files, a weight of {}, a checkpoint of {bytes} bytes",
        now.past.files().len(),
        now.past.weight()
    );
    assert_eq!((timeline.events().count(), timeline.oldest_of_all().version), (17_282, 3));
    assert_eq!(now.table_at("t", 4).unwrap().rows(), 2);
}

#[test]
fn a_feed_beyond_the_allowance_is_thinned_evenly_and_spares_the_version_before_a_mistake() {
    let mut log = Log::new();
    let before_the_mistake = feed(&mut log, 6000, Allowance { weight: 1000.0, ..Allowance::default() });
    let now = log.now();
    assert!(now.past.weight() < 1500, "{}", now.past.weight());
    assert_eq!(now.table_at("t", before_the_mistake).unwrap().rows(), 2 * 3001);
    let timeline = now.past.of(now.tables["t"].id).unwrap();
    let times = Vec::from_iter(timeline.events().map(|event| event.stamp.time));
    assert_eq!(timeline.oldest().version, 3);
    assert!(times.windows(2).all(|pair| pair[0] - pair[1] < 600 * SECOND));

    let missing = (3..now.version).find_map(|version| now.table_at("t", version).err()).unwrap();
    assert!(missing.message.contains("is no longer kept; the nearest versions are"), "{missing}");
}
