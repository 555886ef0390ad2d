//! Cuts a range of one segment's rows into strata of small units.
//!
//! The range is cut evenly into *pieces*, and every `grain` neighbouring pieces are the slices of one stratum. Each
//! stratum has an order of its own. So however the rows are sorted, no more than a piece of them is ever drawn at once.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::OnceLock;

use ballpark_estimate::{Class, Draw, Sampling};
use ballpark_storage::Permutation;

/// With so many slices in runs, a small round would spend longer on shuffling them than on reading.
const LEAST_COMPUTED_GRAIN: u32 = 2048;
/// With fewer than one slice in so many drawn, it is quicker to sort those than to look at all.
const SLICES_FOR_A_SORT: usize = 256;

/// Some rows that are drawn together.
pub type Piece = (Range<u32>, Draw);

#[derive(Clone, Hash)]
pub struct Stretch {
    pub rows: Range<u32>,
    pub class: Class,
    pub unit: Unit,
    /// Stretches are drawn independently unless they have the same.
    pub salt: u64,
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Unit {
    /// It is one key's rows in this segment. They stay together.
    Key,
    /// Each of its rows is a key by itself.
    Lone,
    /// It is cut into blocks.
    Block,
    /// Its rows were shuffled when they were loaded. Any piece is then a random sample of single rows, so once it
    /// has strata enough, its pieces may be longer than a block.
    Row,
}

impl Unit {
    fn is_split(self) -> bool {
        matches!(self, Self::Block | Self::Row)
    }
}

/// The large rows of one class that are each a unit. There may be one for every few hundred rows of a table, so a round
/// must find those that it reads without looking at the rest.
#[derive(Hash)]
pub struct Singles {
    pub rows: Box<[u32]>,
    class: Class,
    is_split: bool,
    salt: u64,
}

impl Singles {
    /// Rows that are each a key by themselves.
    pub fn lone(rows: Vec<u32>, class: Class, salt: u64) -> Self {
        Self { rows: rows.into(), class, is_split: false, salt }
    }

    pub fn take_from(stretches: &mut Vec<Stretch>) -> Vec<Self> {
        let is_single =
            |it: &mut Stretch| it.rows.len() == 1 && it.class != Class::ORDINARY && it.unit != Unit::Key;
        let mut singles = Vec::from_iter(stretches.extract_if(.., is_single));
        let kind = |it: &Stretch| (it.class, it.unit.is_split());
        singles.sort_by_key(kind);
        let of = |alike: &[Stretch]| {
            let ((class, is_split), rows) = (kind(&alike[0]), alike.iter().map(|it| it.rows.start).collect());
            Self { rows, class, is_split, salt: alike[0].salt }
        };
        singles.chunk_by(|a, b| kind(a) == kind(b)).map(of).collect()
    }
}

impl Stretch {
    /// Of two stretches, the one with more of these is never the only short one.
    pub fn cut_rows(&self) -> usize {
        if self.unit == Unit::Key { 0 } else { self.rows.len() }
    }
}

/// The order of one partition's slices. Those of a stratum are shuffled further by a [`Scramble`].
pub struct Order {
    sampling: Sampling,
    seed: u64,
    block_rows: u32,
    /// For rows whose neighbours are as good as drawn at random: each run, with a mask that orders its slices.
    runs: Vec<(u32, u32)>,
    /// For all others.
    slices: SliceOrder,
    /// For each class, the last that it was asked for. A partition's segments all ask for the same.
    drawn: RefCell<Vec<(Class, Drawn)>>,
}

/// The slice that comes at each place, and the other way about.
enum SliceOrder {
    Listed {
        slices: Vec<u32>,
        places: Vec<u32>,
    },
    /// It is listed too, once a stretch needs most of it.
    Computed(Permutation, OnceLock<Box<Self>>),
}

impl SliceOrder {
    fn listed(slices: Vec<u32>) -> Self {
        let mut places = vec![0; slices.len()];
        (0..).zip(&slices).for_each(|(place, &slice)| places[slice as usize] = place);
        Self::Listed { slices, places }
    }

    /// The same order of `grain` slices, in the form that is quicker for so many lookups.
    fn suiting(&self, lookups: usize, grain: u32) -> &Self {
        match self {
            Self::Computed(order, listed) if lookups >= grain as usize || listed.get().is_some() => listed
                .get_or_init(|| Self::listed((0..grain).map(|place| order.row_at(place)).collect()).into()),
            _ => self,
        }
    }

    #[inline]
    fn slice_at(&self, place: u32) -> u32 {
        match self {
            Self::Listed { slices, .. } => slices[place as usize],
            Self::Computed(order, _) => order.row_at(place),
        }
    }

    #[inline]
    fn place_of(&self, slice: u32) -> u32 {
        match self {
            Self::Listed { places, .. } => places[slice as usize],
            Self::Computed(order, _) => order.place_of(slice),
        }
    }
}

impl Order {
    pub fn new(sampling: Sampling, partition: u32, block_rows: u32) -> Self {
        let seed = mix(sampling.seed);
        let mask = |run: u32| mix(seed ^ (u64::from(partition) << 32 | u64::from(run))) as u32 % sampling.run;
        let runs = sampling.of_runs().order(partition);
        let slices = match sampling {
            Sampling { run: 1, .. } => SliceOrder::listed(runs.clone()),
            Sampling { grain: ..LEAST_COMPUTED_GRAIN, .. } => SliceOrder::listed(sampling.order(partition)),
            Sampling { grain, .. } => SliceOrder::Computed(
                Permutation::new(grain, mix(!seed ^ u64::from(partition))),
                OnceLock::new(),
            ),
        };
        let runs = runs.into_iter().map(|run| (run, mask(run))).collect();
        Self { sampling, seed, block_rows, runs, slices, drawn: RefCell::default() }
    }

    pub fn grain(&self) -> u32 {
        self.sampling.grain
    }

    /// The slices on one side of some [neighbouring](Sampling::neighbours) pairs, and the place that they are drawn under.
    /// `shuffle` moves whole runs.
    pub fn neighbours(
        &self,
        pairs: &Range<u32>,
        side: u32,
        shuffle: impl Fn(u32) -> u32,
    ) -> (Range<u32>, u32) {
        let (length, count) = (self.sampling.run, pairs.len() as u32);
        let (run, mask) = self.runs[(2 * (pairs.start / length) + side) as usize];
        let first = shuffle(run) * length + ((pairs.start % length) ^ mask) / count * count;
        (first..first + count, 2 * self.sampling.stride(pairs.start).start + side)
    }

    /// How one sector of a partition's ranges moves whole runs. `salt` stands for both.
    pub fn shuffle_of_sector(&self, salt: u64) -> impl Fn(u32) -> u32 + use<> {
        let scramble = Scramble::new(mix(self.seed ^ mix(salt)), self.runs.len() as u32);
        move |run| scramble.of(run)
    }

    /// Whether it is quicker to ask of each of its pieces when it is read, than of each slice whether it has one.
    pub fn is_short(&self, stretch: &Stretch) -> bool {
        self.pieces(stretch) <= (self.grain() / 4).max(1)
    }

    /// Seldom fewer than an ordinary stretch has in these pairs, once its holes have cut some in two.
    pub fn likely_pieces(&self, stretch: &Stretch, pairs: &Range<u32>) -> usize {
        let in_a_stratum = if self.is_in_runs(stretch) {
            pairs.len().div_ceil(self.sampling.run as usize)
        } else {
            pairs.len()
        };
        self.pieces(stretch).div_ceil(self.grain()) as usize * 2 * in_a_stratum * 5 / 4
    }

    /// Gives `each` the pieces of a stretch that are read with these pairs, in order.
    pub fn list(&self, stretch: &Stretch, pairs: &Range<u32>, mut each: impl FnMut(Piece)) {
        let &Stretch { ref rows, class, unit, salt } = stretch;
        let pieces = self.pieces(stretch);
        // Rounded up, in 32 bits after the point, so that the last piece ends with the stretch.
        let length = ((rows.len() as u64) << 32).div_ceil(pieces.into());
        let edge = |piece: u32| rows.start + ((length * u64::from(piece)) >> 32) as u32;
        if self.is_in_runs(stretch) {
            let (places, salt) = (class.places(pairs, self.grain()), mix(self.seed ^ salt));
            let mut due = Vec::new();
            for stratum in 0..Draw::STRATA {
                let scramble = Scramble::new(mix(salt.wrapping_add(stratum.into())), self.runs.len() as u32);
                let edge = |slice: u32| edge(stratum * self.grain() + slice);
                for pairs in self.sampling.neighbours(places.start / 2..places.end / 2) {
                    let sides = [0, 1].map(|side| self.neighbours(&pairs, side, |run| scramble.of(run)));
                    let pieces = sides.map(|(slices, place)| {
                        (edge(slices.start)..edge(slices.end), Draw::new(class, stratum, place, true))
                    });
                    due.extend(pieces.into_iter().filter(|(rows, _)| !rows.is_empty()));
                }
                due.sort_unstable_by_key(|(rows, _)| rows.start);
                due.drain(..).for_each(&mut each);
            }
            return;
        }
        self.each_due((pieces, self.grain()), (class, salt), pairs, |piece, stratum, place| {
            each((edge(piece)..edge(piece + 1), Draw::new(class, stratum, place, unit.is_split())));
        });
    }

    /// The same for single rows. Their strata are left three quarters empty. In a full one every row would be set against
    /// another, and a few pairs that happen to agree would show no variance.
    pub fn list_singles(&self, singles: &Singles, pairs: &Range<u32>, out: &mut Vec<Piece>) {
        let &Singles { ref rows, class, is_split, salt } = singles;
        self.each_due(
            (rows.len() as u32, (self.grain() / 4).max(1)),
            (class, salt),
            pairs,
            |at, stratum, place| {
                let row = rows[at as usize];
                out.push((row..row + 1, Draw::new(class, stratum, place, is_split)));
            },
        );
    }

    /// Of so many cells of a partition: the number and the draw of each that is read with these pairs, in order.
    pub fn list_cells(&self, cells: u32, salt: u64, pairs: &Range<u32>, mut each: impl FnMut(u32, Draw)) {
        self.each_due((cells, self.grain()), (Class::ORDINARY, salt), pairs, |cell, stratum, place| {
            each(cell, Draw::new(Class::ORDINARY, stratum, place, false));
        });
    }

    /// Of so many pieces, with so many in each stratum: the number, the stratum and the place of each that is read with
    /// these pairs, in order.
    #[inline]
    fn each_due(
        &self,
        (pieces, width): (u32, u32),
        (class, salt): (Class, u64),
        pairs: &Range<u32>,
        mut each: impl FnMut(u32, u32, u32),
    ) {
        let (grain, places) = (self.grain(), class.places(pairs, self.grain()));
        let (salt, mut known) = (mix(self.seed ^ salt), self.drawn.borrow_mut());
        let order = self.slices.suiting(pieces as usize, grain);
        for stratum in 0..pieces.div_ceil(width) {
            let (first, scramble) =
                (stratum * width, Scramble::new(mix(salt.wrapping_add(stratum.into())), grain));
            let count = width.min(pieces - first);
            // One key may hold most of a group's variance, which then rests on as many squares as it has strata.
            let number = (salt >> 32) as u32 % Draw::STRATA + stratum;
            let mut add = |(slice, place): (u32, u32)| each(first + slice, number, place);
            if count <= places.len() as u32 {
                let undo = scramble.inverse();
                let placed = (0..count).map(|slice| (slice, order.place_of(undo(slice))));
                placed.filter(|(_, place)| places.contains(place)).for_each(add);
                continue;
            }
            let at = known.iter().position(|(of, drawn)| *of == class && drawn.at == places);
            let at = at.unwrap_or_else(|| {
                known.retain(|(of, _)| *of != class);
                known.push((class, Drawn::new(order, places.clone(), grain)));
                known.len() - 1
            });
            known[at].1.in_order(scramble, count, &mut add);
        }
    }

    fn pieces(&self, stretch: &Stretch) -> u32 {
        let (blocks, most) = (self.blocks(stretch), self.grain() * Draw::STRATA);
        match stretch.unit {
            Unit::Row if self.is_in_runs(stretch) => most,
            Unit::Row => blocks.min(most),
            _ => blocks,
        }
    }

    fn blocks(&self, stretch: &Stretch) -> u32 {
        (stretch.cut_rows() as u32).div_ceil(self.block_rows).max(1)
    }

    /// Whether it has shuffled rows enough for a block in every run of all its strata.
    fn is_in_runs(&self, stretch: &Stretch) -> bool {
        let is_long = || self.blocks(stretch) > self.runs.len() as u32 * Draw::STRATA;
        self.sampling.run > 1 && stretch.unit == Unit::Row && is_long()
    }
}

/// The slices at some places of an order, which each stratum scrambles in its own way.
struct Drawn {
    at: Range<u32>,
    /// Each with its place.
    slices: Vec<(u32, u32)>,
    sorted: Vec<(u32, u32)>,
    /// A bit and a place for each slice of a stratum, which puts them in order with no sort. Empty if few are drawn.
    is_due: Vec<u64>,
    places: Vec<u32>,
}

impl Drawn {
    fn new(order: &SliceOrder, at: Range<u32>, grain: u32) -> Self {
        let slices = Vec::from_iter(at.clone().map(|place| (order.slice_at(place), place)));
        let room = if slices.len() * SLICES_FOR_A_SORT < grain as usize { 0 } else { grain as usize };
        Self { at, slices, sorted: Vec::new(), is_due: vec![0; room.div_ceil(64)], places: vec![0; room] }
    }

    /// Gives `each` those that are among the first `count` of a stratum, in order.
    #[inline]
    fn in_order(&mut self, scramble: Scramble, count: u32, mut each: impl FnMut((u32, u32))) {
        let scrambled = self.slices.iter().map(|&(slice, place)| (scramble.of(slice), place));
        if self.places.is_empty() {
            self.sorted.extend(scrambled.filter(|&(slice, _)| slice < count));
            self.sorted.sort_unstable();
            return self.sorted.drain(..).for_each(each);
        }
        for (slice, place) in scrambled {
            self.is_due[slice as usize / 64] |= 1 << (slice % 64);
            self.places[slice as usize] = place;
        }
        for (at, word) in self.is_due.iter_mut().enumerate() {
            let mut bits = std::mem::take(word);
            while bits != 0 {
                let slice = at as u32 * u64::BITS + bits.trailing_zeros();
                if slice < count {
                    each((slice, self.places[slice as usize]));
                }
                bits &= bits - 1;
            }
        }
    }
}

/// A permutation of a power of two of slices. A mask alone would pair the slices of every stratum at the same distance.
/// Where neighbouring rows are alike, the strata's differences would then be small all together.
#[derive(Clone, Copy)]
struct Scramble {
    mask: u32,
    /// Odd.
    factors: [u32; 2],
    grain: u32,
}

impl Scramble {
    fn new(random: u64, grain: u32) -> Self {
        Self { mask: random as u32, factors: [16, 32].map(|shift| (random >> shift) as u32 | 1), grain }
    }

    /// Mixes the upper half of the bits into the lower. It is its own inverse.
    fn folded(self, slice: u32) -> u32 {
        let slice = slice & (self.grain - 1);
        slice ^ slice >> self.grain.ilog2().div_ceil(2)
    }

    fn of(self, slice: u32) -> u32 {
        self.factors.iter().fold(slice ^ self.mask, |slice, &factor| self.folded(slice.wrapping_mul(factor)))
    }

    fn inverse(self) -> impl Fn(u32) -> u32 {
        // Newton's method doubles the bits that are right, from three.
        let inverse =
            |odd: u32| (0..3).fold(odd, |it, _| it.wrapping_mul(2_u32.wrapping_sub(odd.wrapping_mul(it))));
        let factors = self.factors.map(inverse);
        move |slice| {
            let masked =
                factors.iter().rfold(slice, |slice, &factor| self.folded(slice).wrapping_mul(factor));
            (masked ^ self.mask) & (self.grain - 1)
        }
    }
}

/// SplitMix64's finaliser.
pub fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Appends the parts of each piece that lie outside the `holes`. Both must ascend.
pub fn without<'a>(mut holes: &'a [Range<u32>], out: &'a mut Vec<Piece>) -> impl FnMut(Piece) {
    #[inline(always)]
    move |(Range { mut start, end }, draw)| {
        while let Some(hole) = holes.first().filter(|hole| hole.start < end && start < end) {
            if hole.end <= start {
                let is_near = holes.get(1).is_none_or(|next| start < next.end);
                holes = &holes[if is_near { 1 } else { holes.partition_point(|hole| hole.end <= start) }..];
                continue;
            }
            if start < hole.start {
                out.push((start..hole.start, draw));
            }
            start = hole.end;
        }
        if start < end {
            out.push((start..end, draw));
        }
    }
}

/// The same rows, in ascending ranges that do not touch.
pub fn merged(ranges: impl IntoIterator<Item = Range<u32>>) -> Vec<Range<u32>> {
    let mut ranges: Vec<_> = ranges.into_iter().filter(|rows| !rows.is_empty()).collect();
    ranges.sort_by_key(|rows| rows.start);
    ranges.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    ranges
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pieces(stretch: &Stretch, seed: u64, (grain, run): (u32, u32), pairs: Range<u32>) -> Vec<Piece> {
        let (sampling, mut pieces) =
            (Sampling { seed, partitions: 1, grain, run, is_census: false }, Vec::new());
        Order::new(sampling, 0, 4).list(stretch, &pairs, |piece| pieces.push(piece));
        pieces
    }

    #[test]
    fn each_row_has_the_chance_of_its_class() {
        let blocks = [(1.0, 3, 3.0), (1.0, 700, 3.0), (4.0, 700, 12.0), (64.0, 50, 32.0)];
        let runs = [(1.0, 700, 3.0), (2.0, 700, 6.0)].map(|it| (it, Unit::Row, 8));
        for ((size, len, chance), unit, run) in blocks.map(|it| (it, Unit::Block, 1)).into_iter().chain(runs)
        {
            let stretch = Stretch { rows: 0..len, class: Class::of(size), unit, salt: 7 };
            let mut times = vec![0.0; len as usize];
            let read =
                (0..3200).flat_map(|seed| pieces(&stretch, seed, (64, run), 0..3)).flat_map(|(rows, _)| rows);
            read.for_each(|row| times[row as usize] += 0.01);
            assert!(times.iter().all(|times: &f64| (times - chance).abs() < 1.2), "{size}, {len}: {times:?}");
        }
    }

    #[test]
    fn so_has_each_single_row_and_none_is_read_twice() {
        let single = |row: u32| Stretch {
            rows: 3 * row..3 * row + 1,
            class: Class::of(2.0),
            unit: Unit::Block,
            salt: row.into(),
        };
        let singles = Singles::take_from(&mut (0..70).map(single).collect());
        let mut times = [0.0; 70];
        for seed in 0..3200 {
            let (order, mut read) = (Order::new(Sampling::choose(seed, 1, 0, Some(0.04)), 0, 4), Vec::new());
            order.list_singles(&singles[0], &(0..3), &mut read);
            read.iter().for_each(|(rows, _)| times[rows.start as usize / 3] += 0.01);
            order.list_singles(&singles[0], &(3..32), &mut read);
            assert!(read.len() == 70 && merged(read.into_iter().map(|(rows, _)| rows)).len() == 70);
        }
        assert!(times.iter().all(|times: &f64| (times - 6.0).abs() < 1.0), "{times:?}");
    }

    #[test]
    fn an_order_that_is_computed_reads_each_row_once_and_any_two_together_by_chance() {
        let singles = Singles::lone((0..300).collect(), Class::of(2.0), 7);
        let (mut times, mut neighbours) = ([0.0; 300], 0.0);
        for seed in 0..2000 {
            let sampling =
                Sampling { seed, partitions: 1, grain: LEAST_COMPUTED_GRAIN, run: 32, is_census: false };
            let (order, mut read) = (Order::new(sampling, 0, 1), Vec::new());
            order.list_singles(&singles, &(0..64), &mut read);
            read.iter().for_each(|(rows, _)| times[rows.start as usize] += 1.0);
            neighbours += read.windows(2).filter(|two| two[0].0.end == two[1].0.start).count() as f64;
            order.slices.suiting(usize::MAX, order.grain());
            order.list_singles(&singles, &(64..sampling.pairs()), &mut read);
            assert!(read.len() == 300 && merged(read.into_iter().map(|(rows, _)| rows))[0] == (0..300));
        }
        assert!(times.iter().all(|times: &f64| (times - 250.0).abs() < 70.0), "{times:?}");
        assert!((neighbours * 64.0 / (2000.0 * 299.0) - 1.0).abs() < 0.06, "{neighbours}");
    }

    #[test]
    fn the_short_strides_of_a_side_are_one_range() {
        for (seed, side, read) in itertools::iproduct!(0..20, 0..2, [2, 8, 32]) {
            let order =
                Order::new(Sampling { seed, partitions: 1, grain: 4096, run: 32, is_census: false }, 0, 1);
            let slices =
                order.sampling.neighbours(0..read).map(|it| order.neighbours(&it, side, |run| run).0);
            assert_eq!(Vec::from_iter(merged(slices).iter().map(Range::len)), [read as usize]);
        }
    }

    proptest! {
        #[test]
        fn rounds_read_every_row_once(
            start in 0..1000_u32, len in 1..5000_u32, seed: u64, bits in 1..9_u32, size in 1..40_u8, unit in 0..3_usize, step in 1..9_usize,
            run_bits in 0..6_u32,
        ) {
            let (rows, unit, all) = (start..start + len, [Unit::Key, Unit::Block, Unit::Row][unit], 1 << (bits - 1));
            let stretch = Stretch { rows: rows.clone(), class: Class::of(size.into()), unit, salt: !seed };
            let (mut read, run) = (Vec::new(), all.min(1 << run_bits));
            let sampling = Sampling { seed, partitions: 1, grain: 2 * all, run, is_census: false };
            let order = Order::new(sampling, 0, 4);
            for first in (0..all).step_by(step) {
                let pairs = first..all.min(first + step as u32);
                for (rows, draw) in pieces(&stretch, seed, (2 * all, run), pairs.clone()) {
                    // A slice of a run is drawn under the first pair of its stride.
                    let is_due = if order.is_in_runs(&stretch) {
                        let mut places = stretch.class.places(&pairs, 2 * all);
                        places.any(|place| sampling.stride(place / 2).start == draw.pair() & 0x7fff)
                    } else {
                        pairs.contains(&draw.read_with())
                    };
                    prop_assert!(is_due && (unit != Unit::Block || rows.len() <= 4));
                    read.extend(rows);
                }
            }
            read.sort_unstable();
            prop_assert!(read.into_iter().eq(rows));
        }

        #[test]
        fn strides_name_every_slice_once_wherever_rounds_end(seed: u64, run_bits in 0..8_u32, step in 1..40_usize) {
            let sampling = Sampling { seed, partitions: 1, grain: 256, run: 1 << run_bits, is_census: false };
            let order = Order::new(sampling, 0, 1);
            let parts = (0..128).step_by(step).flat_map(|first| sampling.neighbours(first..128.min(first + step as u32)));
            let mut slices = Vec::from_iter(parts.flat_map(|pairs| [0, 1].map(|side| order.neighbours(&pairs, side, |run| run).0)).flatten());
            slices.sort_unstable();
            prop_assert!(slices.into_iter().eq(0..256));
        }

        #[test]
        fn holes_are_left_out(ends in proptest::collection::vec((0..60_u32, 0..8_u32), 0..9), from in 0..35_u32, to in 35..70_u32) {
            let holes: Vec<_> = ends.iter().map(|&(start, len)| start..start + len).collect();
            let mut left = Vec::new();
            let pieces = [from..35, 35..to].map(|rows| (rows, Draw(0)));
            pieces.into_iter().for_each(without(&merged(holes.clone()), &mut left));
            let wanted = (from..to).filter(|row| !holes.iter().any(|hole| hole.contains(row)));
            prop_assert!(left.into_iter().flat_map(|(rows, _)| rows).eq(wanted));
        }
    }
}
