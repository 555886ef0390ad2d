//! Which of a table's loads still count, after it has been emptied, restored, or has had a load undone.
//!
//! A table's rows descend from some of the entries before. A RESTORE *cuts* that descent, which goes on from the version that
//! it brought back, and so does emptying the table, after which it goes on from nothing. With loads at 10, 20 and 40, and a
//! RESTORE at 30 to version 15, the rows descend from 0 to 15 and from 30 on. So the load at 20 has been taken out.
//!
//! These are facts that are only ever added. So it does no harm that a checkpoint knows some which the entries after it repeat.

use std::ops::RangeInclusive;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::Receipt;
use crate::history::retain;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Descent {
    /// By table id and the version that made each.
    cuts: OrdMap<(u64, u64), Cut>,
    /// The receipts that their tables do not list, by table id, the hash of the load's id, and its version.
    aside: OrdMap<(u64, u128, u64), (Receipt, Aside)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Cut {
    /// The last entry that the rows descend from. It is 0 if the table was emptied.
    back_to: u64,
    /// The undo of the load that emptied the table.
    undone: Option<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Aside {
    /// At this version. That frees its id, unless a RESTORE brings the load back.
    Undone(u64),
    /// It went into another table, in whose place this one was restored, or had been taken out before a backup.
    Elsewhere,
}

/// The entries that a table's rows descend from.
struct Spans(Vec<RangeInclusive<u64>>);

impl Spans {
    fn has(&self, version: u64) -> bool {
        self.0.iter().any(|span| span.contains(&version))
    }
}

impl Descent {
    pub fn cut(&mut self, table: u64, version: u64, back_to: u64) {
        self.cuts.entry((table, version)).or_insert(Cut { back_to, undone: None });
    }

    pub fn undo(&mut self, table: u64, id: u128, load: Receipt, version: u64) {
        self.aside.insert((table, id, load.version), (load, Aside::Undone(version)));
        if let Some(cut) = self.cuts.get_mut(&(table, load.version)) {
            cut.undone = Some(version);
        }
    }

    /// Keeps an id used, of a load whose rows are not in this table.
    pub fn inherit(&mut self, table: u64, id: u128, load: Receipt) {
        self.aside.entry((table, id, load.version)).or_insert((load, Aside::Elsewhere));
    }

    /// The ids that the table may have used without listing them.
    pub fn ids(&self, table: u64) -> impl Iterator<Item = u128> {
        self.aside.range((table, 0, 0)..=(table, u128::MAX, u64::MAX)).map(|(key, _)| key.1)
    }

    /// The receipt that an id has, and whether its rows have been taken out. `listed` is the one that the table lists.
    pub fn receipt(&self, table: u64, id: u128, listed: Option<Receipt>) -> Option<(Receipt, bool)> {
        let aside = self.aside.range((table, id, 0)..=(table, id, u64::MAX));
        let aside = aside.filter_map(|(_, &(load, why))| match why {
            Aside::Elsewhere => Some((load, true)),
            Aside::Undone(undo) => {
                let is_in = |then| {
                    let spans = self.spans(table, then);
                    spans.has(load.version) && !spans.has(undo)
                };
                let mut cuts = self.cuts.range((table, undo)..=(table, u64::MAX));
                cuts.any(|(key, _)| is_in(key.1)).then(|| (load, !is_in(u64::MAX)))
            }
        });
        let listed = listed.map(|load| (load, !self.spans(table, u64::MAX).has(load.version)));
        listed.into_iter().chain(aside).max_by_key(|&(load, is_out)| (!is_out, load.version))
    }

    /// As of version `end`.
    fn spans(&self, table: u64, mut end: u64) -> Spans {
        let mut spans = Spans(Vec::new());
        for (&(_, at), cut) in self.cuts.range((table, 0)..=(table, end)).rev() {
            if end == 0 {
                break;
            }
            if at <= end && !cut.undone.is_some_and(|undo| undo <= end || spans.has(undo)) {
                spans.0.push(at..=end);
                end = cut.back_to;
            }
        }
        spans.0.push(1..=end);
        spans
    }

    /// For a table that gets another id.
    pub fn hand_over(&mut self, from: u64, to: u64) {
        let Self { cuts, aside } = self.clone();
        for (&(_, at), &cut) in cuts.range((from, 0)..=(from, u64::MAX)) {
            self.cuts.remove(&(from, at));
            self.cuts.entry((to, at)).or_insert(cut);
        }
        for (&(_, id, at), &fact) in aside.range((from, 0, 0)..=(from, u128::MAX, u64::MAX)) {
            self.aside.remove(&(from, id, at));
            self.aside.entry((to, id, at)).or_insert(fact);
        }
    }

    /// `keep` is given a table's id, and the version of a cut or a load.
    pub fn retain(&mut self, keep: impl Fn(u64, u64) -> bool) {
        retain(&mut self.cuts, |key, _| keep(key.0, key.1));
        retain(&mut self.aside, |key, _| keep(key.0, key.2));
    }
}
