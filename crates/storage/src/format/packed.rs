//! Integers in memory that take few bytes, and of which any one can be read by itself.

pub(crate) struct Packed {
    /// How far each value is from the least, in `width` bytes. Eight more bytes follow the last.
    distances: Box<[u8]>,
    width: usize,
    least: i64,
}

impl Packed {
    pub fn new(values: &[i64]) -> Self {
        let ends = |(least, greatest): (i64, i64), &value: &i64| (least.min(value), greatest.max(value));
        let (least, greatest) = values.iter().fold((i64::MAX, i64::MIN), ends);
        let width = greatest.abs_diff(least).checked_ilog(256).map_or(1, |it| it as usize + 1);
        let mut distances = vec![0; width * values.len() + 8];
        for (at, value) in values.iter().enumerate() {
            distances[at * width..][..8].copy_from_slice(&value.wrapping_sub(least).to_le_bytes());
        }
        Self { distances: distances.into(), width, least }
    }

    pub fn bytes(&self) -> usize {
        self.distances.len()
    }

    /// Gives the value at any place. It holds what it needs by value, so that a loop keeps that in registers.
    #[inline(always)]
    pub fn reader(&self) -> impl Fn(usize) -> i64 + Copy {
        let (distances, width, least) = (&self.distances[..], self.width, self.least);
        let mask = u64::MAX >> (64 - 8 * width);
        move |at| {
            let bytes = distances[at * width..].first_chunk().expect("eight more follow the last");
            least.wrapping_add_unsigned(u64::from_le_bytes(*bytes) & mask)
        }
    }

    #[inline]
    pub fn ask_for(&self, at: usize) {
        crate::ask_for(self.distances.as_ptr().wrapping_add(at * self.width));
    }
}
