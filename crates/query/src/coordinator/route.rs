//! The way that a query has come, in as few words as let another coordinator come the same way. Pure.
//!
//! Where rounds ended makes no difference to the totals. Which rows were read under a focus does, since those are
//! no fair sample of the rest. So a route has one *leg* for each stretch of even rounds, and one for each stretch
//! of focused ones, which names the values that moved:
//!
//! ```text
//! all to 1,  then 7 to 40 and 9 to 25,  then all to 12
//! ```

use ballpark_execute::Extent;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Route(Vec<Extent>);

impl Route {
    pub fn even(pairs: u32) -> Self {
        Self(vec![Extent::even(pairs)])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// That all rows have reached.
    pub fn pairs(&self) -> u32 {
        self.0.last().map_or(0, |leg| leg.pairs)
    }

    /// How many values its legs name, which is most of a token's size.
    pub fn values(&self) -> usize {
        self.0.iter().map(|leg| leg.ahead.len()).sum()
    }

    pub fn add_round(&mut self, from: &Extent, to: &Extent) {
        if to.pairs > from.pairs {
            self.add_leg(Extent::even(to.pairs));
        }
        let mut focused = to.clone();
        focused.ahead.retain(|&value, pairs| *pairs > from.of(Some(value)));
        if !focused.ahead.is_empty() {
            self.add_leg(focused);
        }
    }

    fn add_leg(&mut self, mut leg: Extent) {
        match self.0.last_mut() {
            Some(last) if last.ahead.is_empty() == leg.ahead.is_empty() => {
                last.pairs = leg.pairs;
                last.ahead.append(&mut leg.ahead);
            }
            _ => self.0.push(leg),
        }
    }

    /// Where to head for, unless the route has been followed to its end.
    pub fn leg_after(&self, done: &Extent) -> Option<&Extent> {
        self.0.iter().find(|leg| !done.reaches(leg))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_of_one_kind_make_one_leg_that_names_only_what_moved() {
        let extent = |pairs, ahead: &[(i64, u32)]| Extent { pairs, ahead: ahead.iter().copied().collect() };
        let path = [
            extent(0, &[]),
            extent(1, &[]),
            extent(1, &[(7, 2), (9, 2)]),
            extent(1, &[(7, 9), (9, 2)]),
            extent(2, &[(7, 9)]),
            extent(3, &[(7, 9)]),
            extent(3, &[(5, 4), (7, 9)]),
        ];
        let mut route = Route::default();
        path.windows(2).for_each(|round| route.add_round(&round[0], &round[1]));
        let legs = [extent(1, &[]), extent(1, &[(7, 9), (9, 2)]), extent(3, &[]), extent(3, &[(5, 4)])];
        assert_eq!(route.0, legs);
        let ahead: Vec<_> = path.iter().map(|done| route.leg_after(done)).collect();
        let [a, b, c, d] = legs.each_ref().map(Some);
        assert_eq!(ahead, [a, b, b, c, c, d, None]);
    }
}
