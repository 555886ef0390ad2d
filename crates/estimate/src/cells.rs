//! A sparse table of sums, by group and cell.
//!
//! Every group has room for its ordinary units' cells, which are found at once. The cells of other size classes are
//! many and seldom touched, so a group keeps those in a list. Only cells that were touched take room, or travel.

use std::collections::HashMap;

use bytemuck::Pod;
use serde::{Deserialize, Serialize};

/// So many entries of a group's list are searched. Two sampled sides can give it thousands.
const SEARCHED: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cells {
    /// Sums in a cell.
    width: usize,
    /// Cells below this number are found at once.
    direct: usize,
    /// The group and the cell of each entry.
    #[serde(with = "raw")]
    names: Vec<[u32; 2]>,
    #[serde(with = "raw")]
    sums: Vec<f64>,
    /// For each group, a link to each of its direct cells, and then to the first of its others. A link is one more
    /// than an entry's index, or else zero.
    #[serde(skip)]
    links: Vec<u32>,
    /// For each entry, a link to the next in its group's list.
    #[serde(skip)]
    next: Vec<u32>,
    /// Links to the entries that lie further down their lists than is searched.
    #[serde(skip)]
    far: HashMap<[u32; 2], u32>,
}

impl Cells {
    pub fn new(width: usize, direct: usize) -> Self {
        let (names, sums, links, next, far) = Default::default();
        Self { width, direct, names, sums, links, next, far }
    }

    pub fn groups(&self) -> usize {
        self.links.len() / (self.direct + 1)
    }

    pub fn grow(&mut self, groups: usize) {
        self.links.resize(groups * (self.direct + 1), 0);
    }

    /// Whether `other`, which came from another node with so many groups, can be merged in.
    pub fn fits(&self, other: &Self, groups: usize) -> bool {
        self.width == other.width
            && other.sums.len() == other.names.len() * self.width
            && other.names.iter().all(|&[group, _]| (group as usize) < groups)
    }

    /// On average so far.
    pub fn bytes_of_a_group(&self) -> usize {
        let entries = self.names.len().div_ceil(self.groups().max(1)).max(1);
        size_of::<u32>() * (self.direct + 1)
            + entries * (size_of::<f64>() * self.width + 3 * size_of::<u32>())
    }

    /// Adds the other's group `i` to our group `into[i]`.
    pub fn merge(&mut self, other: &Self, into: &[u32]) {
        for (&[group, cell], theirs) in other.names.iter().zip(other.sums.chunks_exact(self.width)) {
            let ours = self.touch(into[group as usize] as usize, cell as usize);
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours += theirs);
        }
    }

    /// The sums of a cell, which is made if it is new.
    #[inline]
    pub fn touch(&mut self, group: usize, cell: usize) -> &mut [f64] {
        let at = group * (self.direct + 1) + cell.min(self.direct);
        let (mut link, mut searched) = (self.links[at] as usize, 0);
        while cell >= self.direct && link != 0 && self.names[link - 1][1] as usize != cell {
            searched += 1;
            if searched == SEARCHED {
                link = self.find_far([group as u32, cell as u32], link);
                break;
            }
            link = self.next[link - 1] as usize;
        }
        if link == 0 {
            self.names.push([group as u32, cell as u32]);
            self.next.push(self.links[at]);
            self.sums.resize(self.names.len() * self.width, 0.0);
            link = self.names.len();
            self.links[at] = link as u32;
        }
        &mut self.sums[(link - 1) * self.width..][..self.width]
    }

    /// If the cell is new, it is about to push `last_searched` out of the search's reach.
    #[cold]
    fn find_far(&mut self, name: [u32; 2], last_searched: usize) -> usize {
        let link = self.far.get(&name).map_or(0, |&link| link as usize);
        if link == 0 {
            self.far.insert(self.names[last_searched - 1], last_searched as u32);
        }
        link
    }

    /// Every cell that has been touched, after its group. This is far quicker than asking for each group in turn.
    pub fn all(&self) -> impl Iterator<Item = (usize, usize, &[f64])> {
        let entries = self.names.iter().zip(self.sums.chunks_exact(self.width));
        entries.map(|(&[group, cell], sums)| (group as usize, cell as usize, sums))
    }

    /// The cells of a group that have been touched, and their sums.
    pub fn of(&self, group: usize) -> impl Iterator<Item = (usize, &[f64])> {
        let entry = |link: u32| (link as usize).checked_sub(1);
        let list = move |&first: &u32| std::iter::successors(entry(first), move |&at| entry(self.next[at]));
        let entries = self.links[group * (self.direct + 1)..][..=self.direct].iter().flat_map(list);
        entries.map(|at| (self.names[at][1] as usize, &self.sums[at * self.width..][..self.width]))
    }
}

/// Flat vectors travel as their bytes, since one task's result holds hundreds of thousands of numbers.
mod raw {
    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    use super::{Deserialize, Pod};

    pub fn serialize<T: Pod, S: Serializer>(numbers: &[T], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(bytemuck::cast_slice(numbers))
    }

    pub fn deserialize<'a, T: Pod, D: Deserializer<'a>>(from: D) -> Result<Vec<T>, D::Error> {
        let bytes = <&[u8]>::deserialize(from)?;
        if bytes.len() % size_of::<T>() != 0 {
            return Err(D::Error::custom("a number is cut short"));
        }
        Ok(bytemuck::pod_collect_to_vec(bytes))
    }
}
