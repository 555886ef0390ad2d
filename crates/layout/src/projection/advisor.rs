//! Which projections to create and to drop. Pure.
//!
//! Each query has *wishes*: the projections that would serve it best. Those that are wished for often enough are taken in
//! order of the processor time that their queries take without them, for as long as the budget lasts. Wishes for the same table and shard key are
//! merged, so that a table has one wide projection where it could have many narrow ones with the same columns in each.
//!
//! A very large table is dealt as soon as it is loaded. That costs nothing until it is read, and workers would otherwise lay out
//! its stored order first, only to do it all again.
//!
//! A build is dear, so the advisor is slow to change its mind. It waits until its choice has stood for a few seconds, and
//! it counts a wish twice if a projection serves it already. It never touches a projection that an admin made.
//!
//! A projection that gives way serves nobody until the next is built, which on a busy cluster takes minutes that the cluster
//! may not be able to bear. So while its queries are being asked, it gives way only for wishes that are worth more than they.
//!
//! The budget moves with every load, compaction and dropped table. So a projection that has outgrown it twice must wait
//! before it is made again, and longer each time. So must one that corrections keep emptying before any query has read it.
//! It would otherwise be built for ever, with every idle core, and its table would not be compacted meanwhile.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use ballpark_catalog::{
    Prejoin, Projection, ProjectionChange, ProjectionDefinition, Snapshot, SourceColumn, ValueBytes,
    is_staging, personal_schema_of,
};
use itertools::Itertools;

use super::LayoutOptions;
use super::demand::{Report, Wanted};

/// Five, less what they may have aged.
const LEAST_ASKINGS: f64 = 4.5;
/// Analysts who begin their day ask one new thing after another, and one build can serve them all.
const SETTLED_AFTER: Duration = Duration::from_secs(5);
/// For a projection that has outgrown the budget once, twice, and so on. It is forgiven after twice the last of these.
const PAUSES_IN_MINUTES: [u64; 5] = [0, 5, 20, 60, 240];
/// A projection is dropped once so many of its builds in a row were in vain. One that has had to wait gets one try.
const MOST_BUILDS_IN_VAIN: u32 = 3;
const SERVED_COUNTS: f64 = 2.0;
/// For each row: whether it has a partner in one join, and the position of a shard key.
const MATCH_BYTES: f64 = 0.25;
const POSITION_BYTES: f64 = 2.0;
/// Of its table. Only the columns and the segments that are read get side files.
const DEALT_SHARE: f64 = 0.4;
/// A table of so many rows is dealt before any query asks for that. A smaller one is soon laid out a second time.
const DEALT_UNASKED_ROWS: u64 = 32_000_000;

pub(super) struct Advisor {
    options: LayoutOptions,
    /// What it would create, and since when.
    intended: (Vec<ProjectionDefinition>, Instant),
    /// For each projection, its count of reads, and when that last changed.
    reads: HashMap<String, (u64, Instant)>,
    /// For each table, by how much a projection had outgrown its columns, at worst, among those dropped to make room.
    outgrown: HashMap<String, f64>,
    evictions: Vec<Eviction>,
    builds: HashMap<String, Builds>,
    /// The ids of the tables that it has seen dealt. If that has ended since, only queries bring it back.
    once_dealt: HashSet<u64>,
}

/// Of one projection.
struct Builds {
    /// Of its stored table, which gets another whenever it is emptied.
    id: u64,
    /// Its count of reads, and how often it has been emptied since that last changed.
    reads: u64,
    in_vain: u32,
}

/// A projection was dropped because they had outgrown the budget, or because its builds were in vain.
struct Eviction {
    definition: ProjectionDefinition,
    at: Instant,
    /// How often that had lately happened to it before.
    repeats: usize,
}

impl Eviction {
    fn pause(repeats: usize) -> Duration {
        Duration::from_secs(60 * PAUSES_IN_MINUTES[repeats.min(PAUSES_IN_MINUTES.len() - 1)])
    }

    /// A narrower one may fit where it did not.
    fn bars(&self, definition: &ProjectionDefinition, now: Instant) -> bool {
        serves(definition, &self.definition) && now - self.at < Self::pause(self.repeats)
    }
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
        let (reads, outgrown, evictions, builds, once_dealt) = Default::default();
        Self { options, intended: (Vec::new(), now), reads, outgrown, evictions, builds, once_dealt }
    }

    pub fn advise(&mut self, snapshot: &Snapshot, demand: &Report, now: Instant) -> Vec<ProjectionChange> {
        let all = || snapshot.projections.values().map(|projection| &**projection);
        let tables: u64 = snapshot.tables.values().map(|table| table.bytes()).sum();
        let manual: f64 = all().filter(|it| it.reason.is_none()).map(|it| self.bytes(it, snapshot)).sum();
        let budget = self.options.budget * tables as f64 - manual;
        self.reads.retain(|name, _| snapshot.projections.contains_key(name));
        self.builds.retain(|name, _| snapshot.projections.contains_key(name));
        self.outgrown.retain(|name, _| snapshot.tables.contains_key(name));
        self.evictions.retain(|it| {
            snapshot.tables.contains_key(&it.definition.table)
                && now - it.at < 2 * Eviction::pause(usize::MAX)
        });

        let (mut kept, mut dropped): (Vec<_>, Vec<_>) =
            all().filter(|it| it.reason.is_some()).partition(|it| self.is_in_use(it, demand, now));
        let futile = kept
            .extract_if(.., |it| it.broken_join.is_none() && self.is_built_in_vain(it, demand))
            .collect_vec();
        futile.iter().for_each(|it| self.note_eviction(&it.definition, now));
        dropped.extend(futile);
        let choices = self.choose(snapshot, demand, &kept, budget);
        let is_served = |wish: &ProjectionDefinition| {
            all().any(|it| it.broken_join.is_none() && serves(&it.definition, wish))
        };
        let mut new = choices.iter().filter(|choice| !choice.wishes.iter().all(is_served)).collect_vec();
        new.retain(|choice| !self.evictions.iter().any(|it| it.bars(&choice.definition, now)));
        let definitions = new.iter().map(|choice| choice.definition.clone()).collect_vec();
        if !same(&definitions, &self.intended.0) {
            self.intended = (definitions, now);
        }
        new.retain(|_| now - self.intended.1 >= SETTLED_AFTER);

        // One that is built serves until a wider one is too.
        dropped.extend(kept.extract_if(.., |old| {
            let is_overtaken = |other: &Projection| {
                other.is_current() && other.stored.id > old.stored.id && is_wider(&other.definition, old)
            };
            all().any(is_overtaken)
        }));
        let wanted = |it: &&Projection| {
            choices.iter().position(|choice| choice.wishes.iter().all(|wish| serves(&it.definition, wish)))
        };
        kept.sort_by_key(|it| wanted(it).unwrap_or(usize::MAX));
        // If they have outgrown the budget nothing is gained, so it is the least missed that go.
        let by_loss = kept.iter().copied().sorted_by(|a, b| {
            usefulness(b, demand).partial_cmp(&usefulness(a, demand)).unwrap_or(Ordering::Equal)
        });
        let too_large = self.displaced(&by_loss.collect_vec(), &[], budget, snapshot);
        kept.retain(|it| !too_large.iter().any(|other| other.name == it.name));
        too_large.iter().for_each(|it| self.note_eviction(&it.definition, now));
        let mut created = Vec::new();
        for choice in new {
            let more = [&created[..], &[choice]].concat();
            let displaced = self.displaced(&kept, &more, budget, snapshot);
            let gained = more.iter().flat_map(|it| &it.wishes).filter(|wish| !is_served(wish));
            let gain: f64 = gained.filter_map(|wish| Some(demand.wishes.get(wish)?.worth(false))).sum();
            if displaced.is_empty() || gain >= loss(&displaced, demand) {
                created = more;
            }
        }
        for projection in [too_large, self.displaced(&kept, &created, budget, snapshot)].concat() {
            let worst = self.outgrown.entry(projection.definition.table.clone()).or_insert(1.0);
            *worst = worst.max(overhead(projection, snapshot).unwrap_or(1.0));
            dropped.push(projection);
        }

        let drops = dropped.into_iter().map(|it| ProjectionChange::Drop { name: it.name.clone() });
        let reasoned = |it: &&Choice| {
            (it.definition.clone(), format!("{:.0} queries would have been served by it", it.askings))
        };
        let mut created = created.iter().map(reasoned).collect_vec();
        if created.is_empty() {
            let room = budget - kept.iter().map(|it| self.bytes(it, snapshot)).sum::<f64>();
            created
                .extend(self.large_table_to_deal(snapshot, room).map(|it| (it, "its table is large".into())));
        }
        let creations = (snapshot.version..).zip(created).map(|(number, (definition, reason))| {
            let name = format!("{}_{number}", definition.table);
            ProjectionChange::Create { name, definition, reason: Some(reason) }
        });
        drops.chain(creations).collect()
    }

    /// A large table whose samples would be scattered, if so many bytes of the budget are enough for it.
    fn large_table_to_deal(&mut self, snapshot: &Snapshot, room: f64) -> Option<ProjectionDefinition> {
        let dealt = snapshot.projections.values().filter(|it| it.definition.is_dealt());
        self.once_dealt.extend(dealt.map(|it| snapshot.tables[&it.definition.table].id));
        let large = snapshot.tables.values().filter(|it| {
            it.rows() >= DEALT_UNASKED_ROWS && it.shard_key.is_some() && !self.once_dealt.contains(&it.id)
        });
        let shared = large.filter(|it| !is_staging(&it.name) && personal_schema_of(&it.name).is_none());
        let mut definitions = shared.map(|it| ProjectionDefinition::dealt(it.name.clone()));
        definitions.find(|it| self.estimate(it, snapshot) <= room)
    }

    /// What must go if these are to be created: any that is not built and would be overtaken, and then the last of
    /// `kept` until there is room.
    fn displaced<'a>(
        &self,
        kept: &[&'a Projection],
        new: &[&Choice],
        budget: f64,
        snapshot: &Snapshot,
    ) -> Vec<&'a Projection> {
        let mut room = budget - new.iter().map(|it| self.estimate(&it.definition, snapshot)).sum::<f64>();
        let must_go = |old: &&Projection| {
            let bytes = self.bytes(old, snapshot);
            let goes =
                bytes > room || !old.is_current() && new.iter().any(|it| is_wider(&it.definition, old));
            room -= if goes { 0.0 } else { bytes };
            goes
        };
        kept.iter().copied().filter(must_go).collect()
    }

    fn note_eviction(&mut self, definition: &ProjectionDefinition, now: Instant) {
        let earlier = self.evictions.extract_if(.., |it| serves(definition, &it.definition));
        let repeats = earlier.map(|it| it.repeats + 1).max().unwrap_or(0);
        self.evictions.push(Eviction { definition: definition.clone(), at: now, repeats });
    }

    fn is_built_in_vain(
        &mut self,
        Projection { name, definition, stored, .. }: &Projection,
        demand: &Report,
    ) -> bool {
        let (id, reads) = (stored.id, demand.reads.get(name).copied().unwrap_or(0));
        let builds = self.builds.entry(name.clone()).or_insert(Builds { id, reads, in_vain: 0 });
        let in_vain = if builds.reads == reads { builds.in_vain + u32::from(builds.id != id) } else { 0 };
        *builds = Builds { id, reads, in_vain };
        let has_waited = self.evictions.iter().any(|it| it.repeats > 0 && serves(definition, &it.definition));
        in_vain >= if has_waited && reads == 0 { 1 } else { MOST_BUILDS_IN_VAIN }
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
        let worth = |(wish, wanted): &(&ProjectionDefinition, &Wanted)| wanted.worth(served_by(wish, false));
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
        match (projection.broken_join, measured_bytes(projection, snapshot)) {
            (Some(_), _) => 0.0,
            (None, Some(bytes)) => bytes,
            (None, None) => self.estimate(&projection.definition, snapshot),
        }
    }

    /// It goes by the table's projections that are there, so that a new leader knows as much as the last, and dropping
    /// one teaches nothing that would undo the choice for which it was dropped.
    fn estimate(&self, definition: &ProjectionDefinition, snapshot: &Snapshot) -> f64 {
        let siblings = snapshot.projections.values().filter(|it| it.definition.table == definition.table);
        let overheads = siblings.filter_map(|it| overhead(it, snapshot));
        let worst = overheads.chain(self.outgrown.get(&definition.table).copied()).fold(1.0, f64::max);
        worst * column_bytes(definition, snapshot)
    }
}

impl Wanted {
    /// The seconds of processor time that its askings take without a projection.
    fn worth(&self, is_served: bool) -> f64 {
        match is_served {
            // What they would cost has been forgotten.
            true if self.unserved == 0.0 => f64::INFINITY,
            true => SERVED_COUNTS * self.askings * self.seconds / self.unserved,
            false => self.askings * self.seconds / self.unserved.max(1.0),
        }
    }
}

/// The worth of the wishes that these serve, and that are being asked for even now.
fn loss(displaced: &[&Projection], demand: &Report) -> f64 {
    let asked = demand.wishes.iter().filter(|(_, wanted)| wanted.idle < SETTLED_AFTER);
    let served = asked.filter(|(wish, _)| displaced.iter().any(|it| serves(&it.definition, wish)));
    served.map(|(_, wanted)| wanted.worth(true)).sum()
}

/// The worth of all the wishes that it serves, though they may be in a lull. Where that is forgotten, their askings decide.
fn usefulness(projection: &Projection, demand: &Report) -> (f64, f64) {
    let served = demand.wishes.iter().filter(|(wish, _)| serves(&projection.definition, wish));
    served.fold((0.0, 0.0), |(worth, askings), (_, it)| (worth + it.worth(true), askings + it.askings))
}

fn is_wider(new: &ProjectionDefinition, old: &Projection) -> bool {
    old.broken_join.is_none() && *new != old.definition && serves(new, &old.definition)
}

/// Of one copy, once it is built. A few small loads say nothing of the rest.
fn measured_bytes(Projection { definition, stored, .. }: &Projection, snapshot: &Snapshot) -> Option<f64> {
    let (held, all) = (stored.rows() as f64, snapshot.tables[&definition.table].rows() as f64);
    (held * 16.0 > all).then(|| stored.bytes() as f64 * all / held)
}

/// How many times as large it is as its columns are in their tables.
fn overhead(projection: &Projection, snapshot: &Snapshot) -> Option<f64> {
    Some(measured_bytes(projection, snapshot)? / column_bytes(&projection.definition, snapshot).max(1.0))
}

fn column_bytes(definition: &ProjectionDefinition, snapshot: &Snapshot) -> f64 {
    let sources = definition.sources().map(|name| &snapshot.tables[name]).collect_vec();
    if definition.is_dealt() {
        return DEALT_SHARE * sources[0].bytes() as f64;
    }
    let value_bytes = |(source, name): &SourceColumn| {
        let table = sources[*source];
        let bytes = |at| table.segments.summary::<ValueBytes>(at).0 / table.rows().max(1) as f64;
        table.schema.index_of(name).map_or(0.0, bytes)
    };
    let row_bytes = definition.columns.iter().map(value_bytes).sum::<f64>()
        + MATCH_BYTES * definition.joins.len() as f64
        + definition.shard_key.as_ref().map_or(0.0, |_| POSITION_BYTES);
    row_bytes * sources[0].rows() as f64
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
    let (mut both, mut sources) = (
        Some(first).filter(|it| it.table == second.table && it.is_dealt() == second.is_dealt())?.clone(),
        vec![0],
    );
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
    use ballpark_storage::{ColumnStats, SegmentId, SegmentInfo};

    use super::*;

    /// A table of ten columns that take a byte each, and an advisor that may use so many more.
    struct Script {
        snapshot: Snapshot,
        advisor: Advisor,
        demand: Report,
        now: Instant,
        /// Everything that was ever asked is being asked all the time.
        is_busy: bool,
    }

    impl Script {
        fn with_room_for(columns: u32) -> Self {
            Self::of_table((100, None), columns)
        }

        fn of_table((rows, shard_key): (u64, Option<usize>), columns: u32) -> Self {
            let fields = ('a'..='j').map(|name| Field::new(name, DataType::Int8, true)).collect_vec();
            let (name, schema) = ("t".to_owned(), Arc::new(Schema::new(fields)));
            let mut table =
                Table::new(0, Definition { name: name.clone(), schema, shard_key, time_column: None });
            let stats = vec![ColumnStats { value_bytes: 1.0, ..ColumnStats::default() }; 10];
            let info = SegmentInfo {
                id: SegmentId::random(),
                partition: None,
                stored_rows: rows,
                bytes: 10 * rows,
                columns: stats.into_iter().collect(),
            };
            table.append(vec![Arc::new(Stored::new(info, Vec::new()))]);
            let options = LayoutOptions {
                replicated_rows: None,
                budget: f64::from(columns) / 9.9,
                unused_after: Duration::from_secs(1000),
            };
            let snapshot =
                Snapshot { tables: [(name, Arc::new(table))].into_iter().collect(), ..Snapshot::default() };
            let now = Instant::now();
            Self {
                snapshot,
                advisor: Advisor::new(options, now),
                demand: Report::default(),
                now,
                is_busy: false,
            }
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

        /// Each turns out so many times as large as its columns are in the table.
        fn build(&mut self, overhead: f64) -> &mut Self {
            let info = self.snapshot.tables["t"].segments.iter().next().unwrap().info.clone();
            for mut built in self.snapshot.projections.values().map(|it| (**it).clone()).collect_vec() {
                let columns = built.definition.columns.len();
                let (id, bytes) = (SegmentId::random(), (100.0 * overhead) as u64 * columns as u64);
                let info = SegmentInfo {
                    id,
                    bytes,
                    columns: info.columns[..columns].iter().cloned().collect(),
                    ..info.clone()
                };
                Arc::make_mut(&mut built.stored).append(vec![Arc::new(Stored::new(info, Vec::new()))]);
                built.pending.iter_mut().for_each(|pending| pending.clear());
                self.snapshot.projections.insert(built.name.clone(), Arc::new(built));
            }
            self
        }

        /// The columns of each projection, so many seconds later.
        fn after(&mut self, seconds: u32) -> Vec<String> {
            for _ in 0..seconds {
                self.now += Duration::from_secs(1);
                let pause = Duration::from_secs((!self.is_busy).into());
                self.demand.wishes.values_mut().for_each(|wanted| wanted.idle += pause);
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
    fn a_large_table_with_a_key_is_dealt_at_once_if_there_is_room_and_not_again_once_that_has_lapsed() {
        let mut script = Script::of_table((DEALT_UNASKED_ROWS, Some(0)), 10);
        assert_eq!(script.after(1), [""]);
        assert_eq!(script.after(900), [""]);
        script.after(200);
        assert!((0..60).all(|_| script.after(1).is_empty()));
        for (table, room) in [((100, Some(0)), 10), ((1 << 30, None), 10), ((1 << 30, Some(0)), 3)] {
            assert!(Script::of_table(table, room).after(1).is_empty(), "{table:?}, {room}");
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
    fn a_projection_that_is_in_demand_is_not_given_up_for_one_a_little_better() {
        for is_built in [false, true] {
            let mut script = Script { is_busy: true, ..Script::with_room_for(5) };
            assert_eq!(script.ask("abc", 5.0, 10.0).after(7), ["abc"]);
            if is_built {
                script.build(1.0);
            }
            assert_eq!(script.ask("d", 5.0, 3.0).after(60), ["abc"]);
            script.is_busy = false;
            assert_eq!(script.after(7), ["abcd"]);
        }
    }

    #[test]
    fn when_the_budget_shrinks_the_projection_goes_that_is_least_missed() {
        let mut script = Script { is_busy: true, ..Script::with_room_for(7) };
        let (wish, wanted) = script.ask("e", 5.0, 1.0).demand.wishes.drain().next().unwrap();
        script
            .demand
            .wishes
            .insert(ProjectionDefinition { shard_key: Some((0, "e".into())), ..wish }, wanted);
        assert_eq!(script.after(7), ["e"]);
        assert_eq!(script.ask("abc", 100.0, 100.0).after(7).len(), 2);
        assert_eq!(script.ask("d", 5.0, 3.0).after(7).len(), 2);
        script.advisor.options.budget *= 0.8;
        assert!((0..60).all(|_| script.after(1) == ["abc"]));
    }

    #[test]
    fn a_lull_does_not_make_a_projection_the_least_missed() {
        let mut script = Script { is_busy: true, ..Script::with_room_for(7) };
        let (wish, wanted) = script.ask("e", 5.0, 1.0).demand.wishes.drain().next().unwrap();
        script.ask("abc", 100.0, 100.0).demand.wishes.values_mut().for_each(|it| it.idle = 2 * SETTLED_AFTER);
        script
            .demand
            .wishes
            .insert(ProjectionDefinition { shard_key: Some((0, "e".into())), ..wish }, wanted);
        assert_eq!(script.after(7).len(), 2);
        script.advisor.options.budget *= 0.8;
        assert!((0..60).all(|_| script.after(1) == ["abc"]));
    }

    #[test]
    fn a_budget_that_wavers_does_not_have_a_projection_made_again_and_again() {
        let mut script = Script { is_busy: true, ..Script::with_room_for(7) };
        let (wish, wanted) = script.ask("e", 5.0, 1.0).demand.wishes.drain().next().unwrap();
        script.ask("abc", 100.0, 100.0);
        let small = ProjectionDefinition { shard_key: Some((0, "e".into())), ..wish };
        script.demand.wishes.insert(small, wanted);
        let (budget, mut made) = (script.advisor.options.budget, 0);
        for _ in 0..20 {
            made += script.after(10).len() - 1;
            script.advisor.options.budget = 0.8 * budget;
            assert_eq!(script.after(2), ["abc"]);
            script.advisor.options.budget = budget;
        }
        assert_eq!(made, 2);
        assert_eq!(script.after(120).len(), 2);
    }

    #[test]
    fn a_projection_that_corrections_keep_emptying_is_given_up_unless_it_is_read() {
        // It is made twice, and the second is emptied once before the advisor has seen it.
        for (is_read, most_builds) in [(false, 2 * MOST_BUILDS_IN_VAIN + 1), (true, 200)] {
            let (mut script, mut builds) = (Script { is_busy: true, ..Script::with_room_for(5) }, 0);
            script.ask("abc", 5.0, 10.0).after(7);
            for _ in 0..200 {
                if let Some(projection) = script.snapshot.projections.values().next().cloned() {
                    *script.demand.reads.entry(projection.name.clone()).or_default() += u64::from(is_read);
                    let (name, id) = (projection.name.clone(), projection.stored.id);
                    let emptied = ProjectionChange::Restart { name, id, broken_join: None };
                    script.snapshot = script.snapshot.after(&Change::Projection(emptied));
                    builds += 1;
                }
                script.after(1);
            }
            assert_eq!(builds, most_builds);
            assert_eq!(script.after(300), ["abc"]);
        }
    }

    #[test]
    fn a_new_leader_does_not_drop_a_projection_for_one_that_will_not_fit() {
        let mut script = Script::with_room_for(5);
        assert_eq!(script.ask("abc", 5.0, 10.0).after(7), ["abc"]);
        script.build(1.5).ask("d", 5.0, 3.0);
        script.advisor = Advisor::new(script.advisor.options, script.now);
        assert!((0..60).all(|_| script.after(1) == ["abc"]));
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
