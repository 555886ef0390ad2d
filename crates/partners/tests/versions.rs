//! Random histories of a chain of tables, asked about at random snapshots, against a naive join.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::*;
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, concat_batches, filter_record_batch, take};
use arrow::datatypes::*;
use arrow::util::display::array_value_to_string;
use ballpark_error::Result;
use ballpark_partners::{Partners, Pinned};
use ballpark_plan::{Edge, JoinedColumn, Way, Widening};
use ballpark_sql::{Edition, Input};
use ballpark_storage::{Bulk, ColumnSource, Layout, Mask, Rows, Segment, Span, build_segments, normalize};
use itertools::Itertools;
use rand::prelude::*;

/// Each table has its own key in columns 0 and 1, the next table's in 2 and 3, and then values of every type.
const OWN_KEY: usize = 0;
const NEXT_KEY: usize = 2;
const AMOUNT: usize = 4;
const TABLES: usize = 4;

#[derive(Clone, Copy, Debug)]
enum KeyKind {
    Dense,
    DenseWithStrays,
    Sparse,
    Text,
    Pair,
}

impl KeyKind {
    fn columns(self, first: usize) -> Vec<usize> {
        match self {
            Self::Text => vec![first + 1],
            Self::Pair => vec![first, first + 1],
            _ => vec![first],
        }
    }

    /// Different numbers give different keys. A table's own is wider than the one that refers to it, where that can be.
    fn keys(self, numbers: &[Option<i64>], is_own: bool) -> [ArrayRef; 2] {
        let integer = |number: i64| match self {
            Self::DenseWithStrays if number % 50 == 7 => i64::MIN + number,
            Self::DenseWithStrays if number % 50 == 8 => number << 33,
            Self::Sparse => number.wrapping_mul(0x1e37_79b9_7f4a_7c15),
            Self::Pair => number / 3,
            _ => number - 40,
        };
        let text = |number: i64| match self {
            Self::Pair => format!("{}", number % 3),
            _ => format!("{}{number}", "a long key ".repeat(number as usize % 3)),
        };
        let integers: ArrayRef = Arc::new(Int64Array::from_iter(numbers.iter().map(|it| it.map(integer))));
        let is_narrow = !is_own && matches!(self, Self::Dense | Self::Pair);
        let integers = if is_narrow { cast(&integers, &DataType::Int32).unwrap() } else { integers };
        [integers, Arc::new(StringViewArray::from_iter(numbers.iter().map(|it| it.map(text))))]
    }
}

/// The tables at one moment.
type Snapshot = [Vec<Arc<Segment>>; TABLES];

struct History {
    random: StdRng,
    kinds: [KeyKind; TABLES + 1],
    /// Keys are drawn from so many numbers.
    keys: i64,
    /// For each table, the numbers that no row has had yet.
    unused: [Vec<i64>; TABLES],
    schemas: Vec<SchemaRef>,
    snapshots: Vec<Snapshot>,
}

impl History {
    fn new(seed: u64) -> Self {
        use KeyKind::*;
        let mut random = StdRng::seed_from_u64(seed);
        let kinds = [(); TABLES + 1]
            .map(|()| *[Dense, DenseWithStrays, Sparse, Text, Pair].choose(&mut random).unwrap());
        let keys = *[30, 700, 12_000].choose(&mut random).unwrap();
        let unused = [(); TABLES].map(|()| {
            (0..keys).sorted_by_cached_key(|key| -key - random.random_range(0..keys / 3)).collect()
        });
        let mut history = Self { random, kinds, keys, unused, schemas: Vec::new(), snapshots: Vec::new() };
        history.schemas = (0..TABLES).map(|table| history.rows(table, &[], 1).schema()).collect();
        let first = std::array::from_fn(|table| {
            let share = history.random.random_range(0..=6);
            history.load(table, keys as usize * share / 8, 8)
        });
        history.snapshots.push(first);
        history
    }

    /// With these keys, and values of up to so many bits.
    fn rows(&mut self, table: usize, own: &[Option<i64>], bits: u32) -> RecordBatch {
        let (random, keys) = (&mut self.random, self.keys);
        let next =
            own.iter().map(|_| random.random_bool(0.95).then(|| random.random_range(0..keys))).collect_vec();
        let mut draw = |outliers: f64| -> Int64Array {
            let value = |random: &mut StdRng| match random.random_bool(outliers) {
                true => random.random_range(-2000..2000),
                false => random.random::<i64>() >> (64 - bits),
            };
            own.iter().map(|_| random.random_bool(0.9).then(|| value(random))).collect()
        };
        let decimals = |values: Int64Array, digits: u8| {
            let values =
                values.unary::<_, Decimal128Type>(|it| i128::from(it).pow(2) % 10_i128.pow(digits.into()));
            Arc::new(values.with_precision_and_scale(digits, 2).unwrap())
        };
        let values: [ArrayRef; 11] = [
            Arc::new(draw(0.02)),
            Arc::new(draw(0.02).unary::<_, Float64Type>(|it| it as f64 / 3.0)),
            decimals(draw(0.0), 38),
            decimals(draw(0.0), 18),
            Arc::new(draw(0.0).unary::<_, Int16Type>(|it| it as i16)),
            Arc::new(draw(0.0).unary::<_, Float32Type>(|it| it as f32)),
            Arc::new(draw(0.0).unary::<_, Date32Type>(|it| it as i32)),
            Arc::new(draw(0.0).reinterpret_cast::<TimestampMicrosecondType>()),
            Arc::new(BooleanArray::from_unary(&draw(0.0), |it| it % 2 == 0)),
            Arc::new(
                draw(0.0).iter().map(|it| it.map(|it| format!("é{}", it % 5))).collect::<StringViewArray>(),
            ),
            Arc::new(
                draw(0.0)
                    .iter()
                    .map(|it| it.map(|it| format!("a long name {it}")))
                    .collect::<StringViewArray>(),
            ),
        ];
        let keys = [self.kinds[table].keys(own, true), self.kinds[table + 1].keys(&next, false)];
        let named =
            keys.into_iter().flatten().chain(values).enumerate().map(|(at, it)| (format!("c{at}"), it, true));
        normalize(&RecordBatch::try_from_iter_with_nullable(named).unwrap()).unwrap()
    }

    /// Up to so many rows with new keys, and a few with none.
    fn load(&mut self, table: usize, rows: usize, bits: u32) -> Vec<Arc<Segment>> {
        let own =
            (0..rows).map(|row| if row % 40 == 39 { None } else { self.unused[table].pop() }).collect_vec();
        own.chunks(rows / 3 + 1).flat_map(|own| build(&self.rows(table, own, bits))).collect()
    }

    /// Makes a snapshot from the newest, or now and then from an older one, as an undo does.
    fn change(&mut self) {
        let back =
            if self.random.random_bool(0.1) { self.random.random_range(0..self.snapshots.len()) } else { 0 };
        let mut snapshot = self.snapshots[self.snapshots.len() - 1 - back].clone();
        let table = self.random.random_range(0..TABLES);
        let (segments, schema) = (&mut snapshot[table], self.schemas[table].clone());
        segments.shuffle(&mut self.random);
        let bits = *[8, 8, 8, 8, 12, 20, 40, 64].choose(&mut self.random).unwrap();
        let share = *[0.001, 0.02, 0.5].choose(&mut self.random).unwrap();
        match self.random.random_range(0..20) {
            0..6 => segments.extend(self.load(table, 1 + (self.keys as f64 * share / 2.0) as usize, bits)),
            6..9 => {
                let compacted = segments.split_off(segments.len() / 2);
                segments.extend(build(&read_all(&compacted, &schema)));
            }
            choice => {
                let Some(segment) = segments.pop() else { return };
                let old = read_all(std::slice::from_ref(&segment), &schema);
                let hit = BooleanArray::from_iter(
                    (0..old.num_rows()).map(|row| Some(row == 0 || self.random.random_bool(share))),
                );
                // The last choice leaves the old rows, so that their keys repeat.
                segments.push(if choice == 19 { segment } else { without(&segment, &hit) });
                if choice >= 12 {
                    let hit = filter_record_batch(&old, &hit).unwrap();
                    let mut columns = self.rows(table, &vec![None; hit.num_rows()], bits).columns().to_vec();
                    columns[..NEXT_KEY].clone_from_slice(&hit.columns()[..NEXT_KEY]);
                    segments.extend(build(&RecordBatch::try_new(schema, columns).unwrap()));
                }
            }
        }
        self.snapshots.push(snapshot);
    }

    /// Widens the first table by some columns of some of the chain, at a recent snapshot.
    fn ask(&mut self, partners: &Partners) -> Asked {
        self.ask_with_copies(partners, &[])
    }

    /// The same, where the first table has copies of some columns after its own, and joins by its key's copy if any.
    fn ask_with_copies(&mut self, partners: &Partners, copied: &[usize]) -> Asked {
        let random = &mut self.random;
        let mut snapshot = self.snapshots.iter().rev().take(6).choose(random).unwrap().clone();
        for segment in &mut snapshot[0] {
            *segment = Arc::new(segment.widened(copied.iter().copied().map(ColumnSource::Own)));
        }
        let copy_of_key = copied.iter().position(|&column| column == NEXT_KEY);
        let first_key = copy_of_key.map_or(NEXT_KEY, |at| self.schemas[0].fields().len() + at);
        let edge = |at: usize| Edge {
            parent: at.checked_sub(1),
            parent_keys: self.kinds[at + 1].columns(if at == 0 { first_key } else { NEXT_KEY }),
            partner: at + 1,
            partner_keys: self.kinds[at + 1].columns(OWN_KEY),
            way: Way::Replicated,
        };
        let edges = (0..random.random_range(1..TABLES)).map(edge).collect_vec();
        let every = (0..self.schemas[0].fields().len()).map(Some).chain([None]);
        let columns = (0..edges.len()).cartesian_product(every).filter_map(|(edge, column)| {
            let reach = f64::from(random.random_range(120..200));
            let ordinary = Span { low: -reach, high: reach, nearest_zero: 0.0 };
            let bulk = Bulk { centre: 0.0, ordinary, all: ordinary.with(f64::NAN) };
            let bulk = column.filter(|column| (AMOUNT..AMOUNT + 3).contains(column)).map(|_| bulk);
            random.random_bool(0.4).then_some(JoinedColumn { edge, column, bulk })
        });
        let widening = Widening { input: 0, columns: columns.collect(), edges };
        let input = |(table, schema): (usize, &SchemaRef)| Input {
            alias: format!("t{table}"),
            table: format!("t{table}"),
            edition: Edition { table: table as u64, last_loads: [0; 32], rows: 0 },
            types: schema.fields().iter().map(|field| field.data_type().clone()).collect(),
        };
        let mut inputs = self.schemas.iter().enumerate().map(input).collect_vec();
        inputs[0].types.extend(copied.iter().map(|&at| self.schemas[0].field(at).data_type().clone()));
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let widened = runtime.block_on(partners.widen(
            &inputs,
            &widening,
            &snapshot.to_vec(),
            &Pinned::default(),
            Duration::from_secs(3600),
        ));
        Asked { snapshot, inputs, widening, widened }
    }
}

struct Asked {
    snapshot: Snapshot,
    inputs: Vec<Input>,
    widening: Widening,
    widened: Result<Vec<Arc<Segment>>>,
}

impl Asked {
    /// For each edge, the partner's row for each row of the first table. `Err` has the first edge whose key repeats.
    fn join(&self) -> Result<Vec<UInt32Array>, &Edge> {
        let keys = |table: usize, columns: &[usize]| {
            let (rows, types) = (all_rows(&self.snapshot[table]), &self.inputs[table].types);
            let columns = columns.iter().map(|&at| rows.read(at, &types[at]).unwrap()).collect_vec();
            let part = |it: &ArrayRef, row| it.is_valid(row).then(|| array_value_to_string(it, row).unwrap());
            (0..rows.len())
                .map(|row| columns.iter().map(|it| part(it, row)).collect())
                .collect::<Vec<Option<Vec<_>>>>()
        };
        let mut joined = vec![UInt32Array::from_iter_values(0..all_rows(&self.snapshot[0]).len() as u32)];
        for edge in &self.widening.edges {
            let mut rows = HashMap::new();
            for (row, key) in (0..).zip(keys(edge.partner, &edge.partner_keys)) {
                if key.is_some_and(|key| rows.insert(key, row).is_some()) {
                    return Err(edge);
                }
            }
            let sought = keys(edge.partner - 1, &edge.parent_keys);
            let partner = |parent: Option<u32>| rows.get(sought[parent? as usize].as_ref()?).copied();
            joined.push(joined[joined.len() - 1].iter().map(partner).collect());
        }
        Ok(joined.split_off(1))
    }

    /// Returns how many values were not NULL, and how many were outliers.
    fn check(&self, random: &mut StdRng) -> (usize, usize) {
        let joined = match self.join() {
            Ok(joined) => joined,
            Err(edge) => {
                assert_eq!(self.widened.as_ref().err(), Some(&edge.repeated_key(&self.inputs)));
                return (0, 0);
            }
        };
        let widened = self.widened.as_ref().unwrap();
        // Each column is read of what the filters on the earlier ones have left.
        let mut rows = all_rows(widened);
        let (mut left, mut seen) = (UInt32Array::from_iter_values(0..rows.len() as u32), (0, 0));
        for (at, asked) in (self.inputs[0].types.len()..).zip(&self.widening.columns) {
            let (partner, types) =
                (all_rows(&self.snapshot[asked.edge + 1]), &self.inputs[asked.edge + 1].types);
            let of = asked.column.map_or(DataType::Int8, |column| types[column].clone());
            let flags = || Arc::new(Int8Array::from(vec![1; partner.len()])) as ArrayRef;
            let stored = asked.column.map_or_else(flags, |column| partner.read(column, &of).unwrap());
            let all = take(&stored, &joined[asked.edge], None).unwrap();
            let wanted = take(&all, &left, None).unwrap();
            assert_eq!(&rows.read(at, &of).unwrap(), &wanted, "{asked:?}");
            seen.0 += wanted.len() - wanted.null_count();
            seen.1 += asked.bulk.map_or(0, |bulk| check_outliers((widened, at), &all, bulk.ordinary));

            if let Some(texts) = widened.first().and_then(|segment| segment.derived(at)?.texts())
                && let Some(codes) = rows.derived_codes(at, texts).unwrap()
            {
                assert_eq!(&take(texts, &codes, None).unwrap(), &wanted);
            }
            if of.is_signed_integer() {
                let ends = [i64::MIN, -100_000, -50, 0, 1, 90, 1 << 35, i64::MAX];
                let [low, high] = [(); 2].map(|()| *ends.choose(random).unwrap());
                let integers = cast(&wanted, &DataType::Int64).unwrap();
                let passing = integers
                    .as_primitive::<Int64Type>()
                    .iter()
                    .flatten()
                    .filter(|it| (low..=high).contains(it));
                assert_eq!(
                    rows.between(at, low, high).unwrap().integers(at, |it| it).unwrap(),
                    (passing.collect(), None)
                );
            }
            let keep = BooleanBuffer::collect_bool(rows.len(), |_| random.random_bool(0.97));
            left = keep.set_indices().map(|row| left.value(row)).collect();
            rows = rows.filter(&keep);
        }
        seen
    }
}

/// Returns how many there are.
fn check_outliers((segments, column): (&[Arc<Segment>], usize), values: &ArrayRef, ordinary: Span) -> usize {
    let numbers: Vec<Option<f64>> = match values.as_primitive_opt::<Decimal128Type>() {
        Some(long) => long.iter().map(|it| it.map(|it| it as f64)).collect(),
        None => cast(values, &DataType::Float64).unwrap().as_primitive::<Float64Type>().iter().collect(),
    };
    let (mut numbers, mut count) = (numbers.into_iter(), 0);
    for segment in segments {
        let rows = all_rows(std::slice::from_ref(segment)).row_numbers();
        let each = rows.iter().zip(&mut numbers).filter_map(|(&row, number)| Some((row, number?)));
        let mut listed = segment.outliers(column).unwrap();
        listed.retain(|(row, _)| rows.binary_search(row).is_ok());
        assert_eq!(listed, each.filter(|&(_, number)| !ordinary.holds(number)).collect_vec());
        count += listed.len();
    }
    count
}

fn build(rows: &RecordBatch) -> Vec<Arc<Segment>> {
    let layout =
        Layout { shard_key: Some(OWN_KEY), time_column: None, flags: (0, 0), partition: None, partitions: 8 };
    let built = build_segments(std::slice::from_ref(rows), layout, &[]).unwrap();
    built.into_iter().map(|(_, bytes)| Arc::new(Segment::from_bytes(bytes).unwrap())).collect()
}

/// A segment with a mask that has some more of its rows.
fn without(segment: &Arc<Segment>, deleted: &BooleanArray) -> Arc<Segment> {
    let rows = all_rows(std::slice::from_ref(segment)).filter(deleted.values()).row_numbers();
    let mut mask = segment.mask().map(|mask| Mask::clone(mask)).unwrap_or_default();
    mask.add(segment.info(), &rows).unwrap();
    Arc::new(segment.masked(Arc::new(mask)))
}

fn all_rows(segments: &[Arc<Segment>]) -> Rows {
    let mut rows = Rows::new();
    segments.iter().for_each(|segment| rows.push(segment, 0..segment.info().stored_rows as u32));
    rows
}

fn read_all(segments: &[Arc<Segment>], schema: &SchemaRef) -> RecordBatch {
    let batches =
        segments.iter().flat_map(|segment| segment.batches(schema)).map(Result::unwrap).collect_vec();
    concat_batches(schema, &batches).unwrap()
}

#[test]
fn every_version_agrees_with_a_naive_join() {
    let (mut values, mut outliers, mut refusals, mut granted) = (0, 0, 0, 0);
    for seed in 0..48 {
        let mut history = History::new(seed);
        // The smaller budget keeps little from one asking to the next.
        let partners =
            Partners::within(if seed % 4 == 0 { 200 << 10 } else { 1 << 30 }, &std::env::temp_dir());
        let mut earlier = history.ask(&partners);
        for step in 0..24 {
            println!("seed {seed}, step {step}, keys {:?}", history.kinds);
            history.change();
            // A query goes on reading its own version after a later one has been made from that.
            let checked = std::mem::replace(&mut earlier, history.ask(&partners));
            let seen = checked.check(&mut history.random);
            (values, outliers) = (values + seen.0, outliers + seen.1);
            refusals += usize::from(checked.widened.is_err());
            granted += std::iter::from_fn(|| partners.next_wish()).map(|grant| grant().unwrap()).count();
            partners.tidy();
        }
    }
    assert!(values > 1_000_000 && outliers > 10_000 && refusals > 20, "{values}, {outliers}, {refusals}");
    assert!(granted > 100, "codes were kept by row only {granted} times");
}

/// A key that is read from a side file comes after whatever other columns its query takes.
#[test]
fn queries_that_have_one_key_at_different_places_share_only_right_codes() {
    for seed in 0..6 {
        let (mut history, partners) = (History::new(seed), Partners::within(1 << 30, &std::env::temp_dir()));
        let (mut copied, mut granted) = ([OWN_KEY, OWN_KEY + 1, NEXT_KEY, NEXT_KEY + 1], 0);
        for _ in 0..4 {
            for _ in 0..6 {
                copied.rotate_left(2);
                history.ask_with_copies(&partners, &copied).check(&mut history.random);
            }
            granted += std::iter::from_fn(|| partners.next_wish()).map(|grant| grant().unwrap()).count();
        }
        assert!(granted > 0 || history.snapshots[0][0].is_empty(), "no codes were kept with seed {seed}");
    }
}
