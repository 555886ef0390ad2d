//! Which slots of a route's first partner lead to different codes in two versions of a column.
//!
//! Versions are numbered in the order in which a worker meets them, which need not be that of their snapshots. Each is
//! compared with the one met before it. So a slot that differs between any two is listed at some step between them.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use hashbrown::HashSet;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::column::Column;

const MOST_STEPS: usize = 128;
/// A step that changes more slots than this is taken to change them all.
const MOST_LISTED: usize = 32 << 10;

/// Of one column, by one route.
#[derive(Default)]
pub struct Changes {
    /// The arrays of the last step. It is held while they are compared with the next.
    last: Mutex<Vec<Weak<Column>>>,
    steps: Mutex<VecDeque<Step>>,
}

struct Step {
    number: u64,
    /// The ids of its arrays.
    arrays: Vec<u128>,
    /// With none, any slot may differ from the step before.
    slots: Option<Arc<[u32]>>,
}

impl Changes {
    /// `arrays` are the route's links, and then the column.
    pub fn step_of(&self, arrays: &[Arc<Column>]) -> u64 {
        let (mut last, ids) = (self.last.lock(), arrays.iter().map(|it| it.id).collect_vec());
        if let Some(step) = self.steps.lock().iter().rfind(|step| step.arrays == ids) {
            return step.number;
        }
        let earlier: Option<Vec<_>> = last.iter().map(Weak::upgrade).collect();
        let earlier = earlier.filter(|earlier| earlier.len() == arrays.len());
        let slots = earlier.and_then(|earlier| differing(&earlier, arrays)).map(Arc::from);
        *last = arrays.iter().map(Arc::downgrade).collect();

        let mut steps = self.steps.lock();
        let number = steps.back().map_or(0, |step| step.number + 1);
        steps.push_back(Step { number, arrays: ids, slots });
        if steps.len() > MOST_STEPS {
            steps.pop_front();
        }
        number
    }

    /// Lists that have every slot which differs between two steps. The result is `None` if any slot may.
    pub fn between(&self, a: u64, b: u64) -> Option<Vec<Arc<[u32]>>> {
        let steps = self.steps.lock();
        let passed = (a.min(b) + 1).checked_sub(steps.front()?.number)?;
        steps.iter().skip(passed as usize).take(a.abs_diff(b) as usize).map(|it| it.slots.clone()).collect()
    }
}

/// From the column back to the first partner: a slot differs if its own code does, or if that leads to a slot which does.
fn differing(earlier: &[Arc<Column>], later: &[Arc<Column>]) -> Option<Vec<u32>> {
    let mut slots = Vec::new();
    for (earlier, later) in earlier.iter().zip(later).rev() {
        let further: HashSet<u32> = slots.into_iter().collect();
        slots = later.codes.differing(&earlier.codes, MOST_LISTED)?;
        if !further.is_empty() {
            slots.extend(
                later.codes.passing(|code| further.contains(&(code as u32).wrapping_sub(1)), MOST_LISTED)?,
            );
        }
    }
    Some(slots)
}
