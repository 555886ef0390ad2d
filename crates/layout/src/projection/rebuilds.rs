//! How soon a projection that a correction has emptied is built again. Pure.
//!
//! A build shuffles a table among all the workers. Beside a feed of corrections one would follow another, and the queries that
//! read the tables meanwhile would get little. So builds that keep being lost take only a share of the time.

use std::time::{Duration, Instant};

/// After a build is lost, the next waits until so many times its length has passed since its last step.
const REST: u32 = 3;
/// A shorter one is not worth a rest.
const SHORT: Duration = Duration::from_secs(2);

/// Of one projection.
#[derive(Default)]
pub(super) struct Rebuilds {
    /// Of its stored table, which gets another whenever it is emptied.
    id: u64,
    /// What its steps have taken since then, and when the last one ended.
    spent: Duration,
    ended: Option<Instant>,
}

impl Rebuilds {
    pub fn may_build(&self, id: u64, now: Instant) -> bool {
        id == self.id || self.spent < SHORT || self.ended.is_none_or(|ended| now >= ended + REST * self.spent)
    }

    pub fn note_step(&mut self, id: u64, began: Instant, ended: Instant) {
        let earlier = if id == self.id { self.spent } else { Duration::ZERO };
        *self = Self { id, spent: earlier + (ended - began), ended: Some(ended) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_build_goes_on_at_once_and_the_next_waits_three_times_as_long() {
        let (mut rebuilds, start) = (Rebuilds::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        rebuilds.note_step(1, at(0), at(4));
        assert!(rebuilds.may_build(1, at(4)));
        rebuilds.note_step(1, at(4), at(5));
        assert_eq!([19, 20].map(|it| rebuilds.may_build(2, at(it))), [false, true]);
        rebuilds.note_step(2, at(20), at(21));
        assert!(rebuilds.may_build(3, at(21)));
    }
}
