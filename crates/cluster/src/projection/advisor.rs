//! Which projections to create and to drop. Pure.
//!
//! Each query has *wishes*: the projections that would serve it best. Those that are wished for often enough are taken in
//! order of the processor time that their queries take without them, for as long as the budget lasts. Wishes for the same table and shard key are
//! merged, so that a table has one wide projection where it could have many narrow ones with the same columns in each.
//!
//! A build is dear, so the advisor is slow to change its mind. It waits until its choice has stood for a few seconds, and
//! it counts a wish twice if a projection serves it already. It never touches a projection that an admin made.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use ballpark_catalog::{
    Prejoin, Projection, ProjectionChange, ProjectionDefinition, Snapshot, SourceColumn, Summary,
};
use ballpark_storage::SegmentInfo;
use itertools::Itertools;

use super::LayoutOptions;
use super::demand::{Report, Wanted};

/// Five, less what they may have aged.
const LEAST_ASKINGS: f64 = 4.5;
/// Analysts who begin their day ask one new thing after another, and one build can serve them all.
const SETTLED_AFTER: Duration = Duration::from_secs(5);
const SERVED_COUNTS: f64 = 2.0;
/// For each row: whether it has a partner in one join, and the position of a shard key.
const MATCH_BYTES: f64 = 0.25;
const POSITION_BYTES: f64 = 2.0;

pub(super) struct Advisor {
    options: LayoutOptions,
    /// What it would create, and since when.
    intended: (Vec<ProjectionDefinition>, Instant),
    /// For each projection, its count of reads, and when that last changed.
    reads: HashMap<String, (u64, Instant)>,
    /// By how much a projection has outgrown its estimate, at worst, among those that were dropped for their size.
    underestimate: f64,
}

/// Some wishes, merged.
#[derive(Clone)]
struct Choice {
    definition: ProjectionDefinition,
    wishes: Vec<ProjectionDefinition>,
    askings: f64,
}

impl Advisor {
    pub fn new(options: LayoutOptions, now: Instant) -> Self {
        Self { options, intended: (Vec::new(), now), reads: HashMap::new(), underestimate: 1.0 }
    }

    pub fn advise(&mut self, snapshot: &Snapshot, demand: &Report, now: Instant) -> Vec<ProjectionChange> {
        let all = || snapshot.projections.values().map(|projection| &**projection);
        let tables: u64 = snapshot.tables.values().map(|table| table.bytes()).sum();
        let manual: f64 = all().filter(|it| it.reason.is_none()).map(|it| self.bytes(it, snapshot)).sum();
        let budget = self.options.budget * tables as f64 - manual;
        self.reads.retain(|name, _| snapshot.projections.contains_key(name));

        let (mut kept, mut dropped): (Vec<_>, Vec<_>) =
            all().filter(|it| it.reason.is_some()).partition(|it| self.is_in_use(it, demand, now));
        let choices = self.choose(snapshot, demand, &kept, budget);
        let is_served = |wish: &ProjectionDefinition| {
            all().any(|it| it.broken_join.is_none() && serves(&it.definition, wish))
        };
        let mut new = choices.iter().filter(|choice| !choice.wishes.iter().all(is_served)).collect_vec();
        let definitions = new.iter().map(|choice| choice.definition.clone()).collect_vec();
        if !same(&definitions, &self.intended.0) {
            self.intended = (definitions, now);
        }
        new.retain(|_| now - self.intended.1 >= SETTLED_AFTER);

        // One that is built serves until a wider one is too. One that is not gives way at once.
        dropped.extend(kept.extract_if(.., |old| {
            let is_wider =
                |other: &ProjectionDefinition| *other != old.definition && serves(other, &old.definition);
            let is_overtaken = |other: &Projection| {
                other.is_current() && other.stored.id > old.stored.id && is_wider(&other.definition)
            };
            old.broken_join.is_none()
                && (all().any(is_overtaken)
                    || !old.is_current() && new.iter().any(|it| is_wider(&it.definition)))
        }));
        // Then the least wanted go, until there is room.
        let wanted = |it: &&Projection| {
            choices.iter().position(|choice| choice.wishes.iter().all(|wish| serves(&it.definition, wish)))
        };
        kept.sort_by_key(|it| wanted(it).unwrap_or(usize::MAX));
        let mut room = budget - new.iter().map(|it| self.estimate(&it.definition, snapshot)).sum::<f64>();
        for projection in kept {
            let bytes = self.bytes(projection, snapshot);
            if bytes <= room {
                room -= bytes;
                continue;
            }
            let estimate = self.estimate(&projection.definition, snapshot);
            self.underestimate *= (bytes / estimate).clamp(1.0, 4.0);
            dropped.push(projection);
        }

        let drops = dropped.into_iter().map(|it| ProjectionChange::Drop { name: it.name.clone() });
        let creations = (snapshot.version..).zip(new).map(|(number, Choice { definition, askings, .. })| {
            let reason = Some(format!("{askings:.0} queries would have been served by it"));
            ProjectionChange::Create {
                name: format!("{}_{number}", definition.table),
                definition: definition.clone(),
                reason,
            }
        });
        drops.chain(creations).collect()
    }

    fn is_in_use(&mut self, projection: &Projection, demand: &Report, now: Instant) -> bool {
        let reads = demand.reads.get(&projection.name).copied().unwrap_or(0);
        let last = self.reads.entry(projection.name.clone()).or_insert((reads, now));
        if last.0 != reads || !projection.is_current() && projection.broken_join.is_none() {
            *last = (reads, now);
        }
        self.options.budget > 0.0 && now - last.1 < self.options.unused_after
    }

    /// The best first.
    fn choose(&self, snapshot: &Snapshot, demand: &Report, kept: &[&Projection], budget: f64) -> Vec<Choice> {
        let is_possible = |wish: &ProjectionDefinition| {
            let is_broken = |join: &Prejoin| {
                repeats(snapshot, &join.table, &join.keys.iter().map(|key| &key.1).collect_vec())
            };
            wish.stored("", snapshot).is_ok() && !wish.joins.iter().any(is_broken)
        };
        let served_by = |wish: &ProjectionDefinition, by_admin: bool| {
            let mut all = snapshot.projections.values().filter(|it| it.broken_join.is_none());
            all.any(|it| it.reason.is_none() == by_admin && serves(&it.definition, wish))
        };
        let worth = |(wish, wanted): &(&ProjectionDefinition, &Wanted)| match served_by(wish, false) {
            // What its queries would cost without it has been forgotten.
            true if wanted.unserved == 0.0 => f64::INFINITY,
            true => SERVED_COUNTS * wanted.askings * wanted.seconds / wanted.unserved,
            false => wanted.askings * wanted.seconds / wanted.unserved.max(1.0),
        };
        let is_due = |(wish, wanted): &(&ProjectionDefinition, &Wanted)| {
            wanted.askings >= LEAST_ASKINGS
                && wanted.idle < self.options.unused_after
                && is_possible(wish)
                && !served_by(wish, true)
        };
        let wishes = demand.wishes.iter().filter(is_due).sorted_by(|a, b| worth(b).total_cmp(&worth(a)));
        let wishes = wishes.map(|(wish, wanted)| (wish, wanted.askings));
        // What is there already comes last, since it may serve queries that a restart has made the cluster forget.
        let existing = kept.iter().filter(|it| is_possible(&it.definition)).map(|it| (&it.definition, 0.0));

        let mut choices: Vec<Choice> = Vec::new();
        for (wish, askings) in wishes.chain(existing) {
            let mut more = choices.clone();
            match more.iter_mut().find_map(|choice| Some((merged(&choice.definition, wish)?, choice))) {
                Some((definition, choice)) => {
                    (choice.definition, choice.askings) = (definition, choice.askings + askings);
                    choice.wishes.push(wish.clone());
                }
                None => more.push(Choice { definition: wish.clone(), wishes: vec![wish.clone()], askings }),
            }
            if more.iter().map(|it| self.estimate(&it.definition, snapshot)).sum::<f64>() <= budget {
                choices = more;
            }
        }
        choices
    }

    /// Of one copy, once it is built.
    fn bytes(&self, projection: &Projection, snapshot: &Snapshot) -> f64 {
        let Projection { definition, stored, .. } = projection;
        let (held, all) = (stored.rows() as f64, snapshot.tables[&definition.table].rows() as f64);
        match projection.broken_join {
            Some(_) => 0.0,
            // A few small loads say nothing of the rest.
            None if held * 16.0 <= all => self.estimate(definition, snapshot),
            None => stored.bytes() as f64 * all / held,
        }
    }

    fn estimate(&self, definition: &ProjectionDefinition, snapshot: &Snapshot) -> f64 {
        let sources = definition.sources().map(|name| &snapshot.tables[name]).collect_vec();
        let value_bytes = |(source, name): &SourceColumn| {
            let table = sources[*source];
            let bytes = |at| table.segments.summary::<ValueBytes>(at).0 / table.rows().max(1) as f64;
            table.schema.index_of(name).map_or(0.0, bytes)
        };
        let row_bytes = definition.columns.iter().map(value_bytes).sum::<f64>()
            + MATCH_BYTES * definition.joins.len() as f64
            + definition.shard_key.as_ref().map_or(0.0, |_| POSITION_BYTES);
        self.underestimate * row_bytes * sources[0].rows() as f64
    }
}

/// What a column would take if each row had a value of its own.
#[derive(Clone, Default)]
struct ValueBytes(f64);

impl Summary for ValueBytes {
    fn of(segment: &SegmentInfo, column: usize) -> Self {
        Self(f64::from(segment.columns.of(column).value_bytes) * segment.rows as f64)
    }

    fn and(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// Whether a build has found a value twice in these columns, or in more.
pub(super) fn repeats(snapshot: &Snapshot, table: &str, columns: &[&String]) -> bool {
    let mut broken =
        snapshot.projections.values().filter_map(|it| Some(&it.definition.joins[it.broken_join?]));
    broken.any(|join| {
        join.table == table && columns.iter().all(|name| join.keys.iter().any(|key| key.1 == **name))
    })
}

/// One that has all that either has, and is clustered like the first, if both are of one table and shard key.
fn merged(first: &ProjectionDefinition, second: &ProjectionDefinition) -> Option<ProjectionDefinition> {
    let (mut both, mut sources) = (Some(first).filter(|it| it.table == second.table)?.clone(), vec![0]);
    for join in &second.joins {
        let join = Prejoin { parent: sources[join.parent], ..join.clone() };
        sources.push(1 + both.joins.iter().position(|it| *it == join).unwrap_or(both.joins.len()));
        both.joins.extend(Some(join).filter(|join| !both.joins.contains(join)));
    }
    let renumbered = |(source, name): &SourceColumn| (sources[*source], name.clone());
    both.columns =
        first.columns.iter().cloned().chain(second.columns.iter().map(renumbered)).unique().collect();
    both.cluster_by = both.cluster_by.or(second.cluster_by.as_ref().map(renumbered));
    (first.shard_key == second.shard_key.as_ref().map(renumbered)).then_some(both)
}

pub(super) fn serves(projection: &ProjectionDefinition, wish: &ProjectionDefinition) -> bool {
    merged(projection, wish)
        .is_some_and(|both| both.columns == projection.columns && both.joins == projection.joins)
}

/// Whatever their order, or that of their columns.
fn same(a: &[ProjectionDefinition], b: &[ProjectionDefinition]) -> bool {
    a.len() == b.len() && a.iter().all(|a| b.iter().any(|b| serves(a, b) && serves(b, a)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::datatypes::{DataType, Field, Schema};
    use ballpark_catalog::{Change, Definition, Stored, Table};
    use ballpark_storage::{ColumnStats, SegmentId};

    use super::*;

    /// A table of ten columns that take a byte each, and an advisor that may use so many more.
    struct Script {
        snapshot: Snapshot,
        advisor: Advisor,
        demand: Report,
        now: Instant,
    }

    impl Script {
        fn with_room_for(columns: u32) -> Self {
            let fields = ('a'..='j').map(|name| Field::new(name, DataType::Int8, true)).collect_vec();
            let (name, schema) = ("t".to_owned(), Arc::new(Schema::new(fields)));
            let mut table =
                Table::new(0, Definition { name: name.clone(), schema, shard_key: None, time_column: None });
            let stats = vec![ColumnStats { value_bytes: 1.0, ..ColumnStats::default() }; 10];
            let info = SegmentInfo {
                id: SegmentId::random(),
                partition: None,
                rows: 100,
                bytes: 1000,
                columns: stats.into_iter().collect(),
            };
            table.append(vec![Arc::new(Stored { info, holders: Vec::new() })]);
            let options =
                LayoutOptions { budget: f64::from(columns) / 9.9, unused_after: Duration::from_secs(1000) };
            let snapshot =
                Snapshot { tables: [(name, Arc::new(table))].into_iter().collect(), ..Snapshot::default() };
            let now = Instant::now();
            Self { snapshot, advisor: Advisor::new(options, now), demand: Report::default(), now }
        }

        fn ask(&mut self, columns: &str, askings: f64, seconds: f64) -> &mut Self {
            let columns = columns.chars().map(|name| (0, name.into())).collect();
            let wish = ProjectionDefinition {
                table: "t".into(),
                joins: Vec::new(),
                columns,
                shard_key: None,
                cluster_by: None,
            };
            self.demand
                .wishes
                .insert(wish, Wanted { askings, unserved: askings, seconds, idle: Duration::ZERO });
            self
        }

        /// The columns of each projection, so many seconds later.
        fn after(&mut self, seconds: u32) -> Vec<String> {
            for _ in 0..seconds {
                self.now += Duration::from_secs(1);
                for change in self.advisor.advise(&self.snapshot, &self.demand, self.now) {
                    self.snapshot = self.snapshot.after(&Change::Projection(change));
                }
            }
            let columns =
                |it: &Arc<Projection>| it.definition.columns.iter().map(|column| &column.1).sorted().join("");
            self.snapshot.projections.values().map(columns).collect()
        }
    }

    #[test]
    fn wishes_that_come_in_a_row_get_one_projection() {
        let mut script = Script::with_room_for(10);
        assert!(script.ask("ab", 4.0, 1.0).after(60).is_empty());
        assert!(script.ask("ab", 5.0, 1.0).after(3).is_empty());
        assert!(script.ask("bc", 5.0, 1.0).after(3).is_empty());
        assert_eq!(script.after(4), ["abc"]);
        assert_eq!(script.ask("d", 5.0, 1.0).after(7), ["abcd"]);
        script.demand = Report::default();
        assert_eq!(script.ask("e", 5.0, 1.0).after(7), ["abcde"]);
    }

    #[test]
    fn the_budget_goes_to_the_dearest_queries_and_is_not_moved_for_a_small_gain() {
        let mut script = Script::with_room_for(4);
        assert_eq!(script.ask("abc", 5.0, 10.0).ask("def", 9.0, 8.0).ask("g", 5.0, 1.0).after(7), ["abcg"]);
        assert_eq!(script.ask("def", 9.0, 15.0).after(60), ["abcg"]);
        assert_eq!(script.ask("def", 9.0, 25.0).after(7), ["defg"]);
        assert!(Script::with_room_for(0).ask("a", 50.0, 50.0).after(60).is_empty());
    }
}
