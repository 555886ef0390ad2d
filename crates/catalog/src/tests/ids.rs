//! The ids of loads through undos, emptyings, replacements and restores, against a model, and after any checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::commits::segment;
use super::past::Log;
use crate::{Change, Correction, History, TableReplacement, Write};

const IDS: u8 = 6;

/// One table, under all the ids that restores give it.
#[derive(Default)]
struct Model {
    used: BTreeSet<u8>,
    are_in: BTreeSet<u8>,
}

/// For each id that is used, whether its rows are in.
fn ids(history: &History) -> BTreeMap<u8, bool> {
    let used = (0..IDS).filter(|id| history.receipt("t", &id.to_string()).is_some());
    used.map(|id| (id, !history.is_taken_out("t", &id.to_string()))).collect()
}

/// Deletes all the rows, as TRUNCATE does.
fn emptying(log: &Log) -> Write {
    let expected = Vec::from_iter(log.now().tables["t"].segments.iter().map(|it| it.version()));
    let dropped = expected.iter().map(|it| it.id).collect();
    Write { expected, dropped, drops_tombstones: true, rewrite: Some(vec![0]), ..log.write() }
}

fn undo(log: &mut Log, id: u8) {
    let correction =
        Correction { undone_load: Some(id.to_string()), ..Correction::of(&log.now().tables["t"]) };
    let (correction, (added, remembered_files)) = (correction.into(), Default::default());
    let begun = log.now().version;
    log.commit_unchecked(
        "ada",
        Change::Correct { correction, begun, added, remembered_files, rewrite: None },
    );
}

#[test]
fn ids_stay_used_and_say_whether_their_rows_are_in() {
    for seed in 0..300 {
        let (mut log, mut random) = (Log::new(), StdRng::seed_from_u64(seed));
        let (mut tables, mut present) = (vec![Model::default()], 0);
        // The table and the loads of each version, and the last load with what was in before it.
        let (mut versions, mut undoable) = (Vec::new(), None);
        for _ in 0..30 {
            versions.push((log.now().version, present, tables[present].are_in.clone()));
            let (id, table) = (random.random_range(0..IDS), &mut tables[present]);
            match (random.random_range(0..12), undoable.take()) {
                (0..6, Some((id, before))) => {
                    undo(&mut log, id);
                    table.used.remove(&id);
                    table.are_in = before;
                }
                (0..3, _) => {
                    let (version, then, are_in) = versions.iter().choose(&mut random).unwrap().clone();
                    log.restore(version);
                    let used = &table.used | &are_in;
                    tables[then].used.extend(used);
                    (tables[then].are_in, present) = (are_in, then);
                }
                (3, _) => {
                    log.commit("ada", Change::Write(emptying(&log).into()));
                    table.are_in.clear();
                }
                (4, _) => {
                    let (now, old) = (log.now(), log.now().tables["t"].clone());
                    let replacement = TableReplacement::new(&old, old.definition(), now.version);
                    log.commit("ada", Change::ReplaceTable(replacement.into()));
                    present = tables.len();
                    tables.push(Model::default());
                }
                (kind, _) if table.used.insert(id) => {
                    undoable = Some((id, table.are_in.clone()));
                    let write = if kind % 3 == 0 { emptying(&log) } else { log.write() };
                    table.are_in.retain(|_| !write.drops_tombstones);
                    table.are_in.insert(id);
                    let (id, added) = (Some(id.to_string()), vec![segment(1, &[0, 2])]);
                    log.commit("ada", Change::Write(Write { id, added, ..write }.into()));
                }
                _ => {}
            }
            let Model { used, are_in } = &tables[present];
            let wanted: BTreeMap<_, _> = used.iter().map(|id| (*id, are_in.contains(id))).collect();
            assert_eq!(ids(&log.history), wanted, "seed {seed}");
            if random.random_bool(0.2) {
                log.restart_from(random.random_range(log.history.oldest()..=log.now().version));
                assert_eq!(ids(&log.history), wanted, "seed {seed}, after a restart");
            }
        }
    }
}
