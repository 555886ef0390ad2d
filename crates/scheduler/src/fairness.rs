//! Whose work goes next, wherever work queues.
//!
//! The oldest query's goes first, since that keeps the longest wait short. But a user who keeps forty queries in
//! flight would then put forty ahead of each of anybody else's. So each user's work is in order of age, and among
//! the users, whoever has the fewest queries waiting goes first. Analysts who ask one thing at a time all have the
//! same *load*, and so do all the queries under one token: for either, the order is by age alone.
//!
//! ```text
//! waiting, oldest first    bot(40) bot(40) ada(1) bot(40) bo(1)
//! served                   ada bo bot bot bot
//! ```
//!
//! Now and then the oldest goes whatever its load, so that a busy cluster starves nobody. And the cluster's own work, such as a
//! starved query's turn, never goes twice in a row while a user's waits, since it is older than all of theirs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const OLDEST_EVERY: u64 = 16;

/// Whom a piece of work is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Share {
    /// Users whose names hash alike merely share their turns.
    user: u32,
    /// By doublings, how many of their queries were not yet usable on its coordinator when this one came.
    load: u8,
}

impl Share {
    /// For the cluster's own work.
    pub const NOBODY: Self = Self { user: 0, load: 0 };

    /// `others` are the user's queries that are still waiting for a usable answer.
    pub fn new(user: &str, others: usize) -> Self {
        Self { user: xxh3_64(user.as_bytes()) as u32, load: (others + 1).ilog2() as u8 }
    }

    /// The same user's, for work that is served by its age alone.
    pub fn unloaded(self) -> Self {
        Self { load: 0, ..self }
    }

    pub fn user(self) -> u32 {
        self.user
    }
}

/// `Age` sorts the oldest first, and no two items have the same.
pub struct FairQueue<Age, T> {
    users: BTreeMap<u32, BTreeMap<Age, (u8, T)>>,
    len: usize,
    served: u64,
    was_last_nobodys: bool,
}

impl<Age, T> Default for FairQueue<Age, T> {
    fn default() -> Self {
        Self { users: BTreeMap::new(), len: 0, served: 0, was_last_nobodys: false }
    }
}

impl<Age: Ord + Copy, T> FairQueue<Age, T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, share: Share, age: Age, item: T) {
        self.users.entry(share.user).or_default().insert(age, (share.load, item));
        self.len += 1;
    }

    pub fn remove(&mut self, share: Share, age: Age) -> Option<T> {
        let items = self.users.get_mut(&share.user)?;
        let (_, item) = items.remove(&age)?;
        if items.is_empty() {
            self.users.remove(&share.user);
        }
        self.len -= 1;
        Some(item)
    }

    pub fn pop(&mut self) -> Option<T> {
        self.pop_among(|_| true).map(|(_, item)| item)
    }

    pub fn users(&self) -> impl Iterator<Item = u32> {
        self.users.keys().copied()
    }

    /// The next item of the users that are `eligible`, and whose it is.
    pub fn pop_among(&mut self, eligible: impl Fn(u32) -> bool) -> Option<(u32, T)> {
        let is_by_age = (self.served + 1).is_multiple_of(OLDEST_EVERY);
        let heads = self.users.iter().filter(|(user, _)| eligible(**user)).filter_map(|(&user, items)| {
            items.first_key_value().map(|(&age, &(load, _))| (Share { user, load }, age))
        });
        let is_nobodys = |share: Share| share.user == Share::NOBODY.user;
        let (share, age) = heads.min_by_key(|&(share, age)| {
            (self.was_last_nobodys && is_nobodys(share), if is_by_age { 0 } else { share.load }, age)
        })?;
        (self.served, self.was_last_nobodys) = (self.served + 1, is_nobodys(share));
        Some((share.user, self.remove(share, age)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ages in the order of service, of work that came in this order from users with so many other queries.
    fn served(work: &[(&str, usize)]) -> Vec<usize> {
        let mut queue = FairQueue::default();
        for (age, &(user, others)) in work.iter().enumerate() {
            queue.push(Share::new(user, others), age, age);
        }
        std::iter::from_fn(|| queue.pop()).collect()
    }

    #[test]
    fn light_users_pass_a_heavy_one_but_not_each_other() {
        assert_eq!(served(&[("bot", 39), ("bot", 39), ("ada", 0), ("dash", 5), ("bo", 0)]), [2, 4, 3, 0, 1]);
    }

    #[test]
    fn one_users_work_is_served_by_age_whatever_the_loads() {
        assert_eq!(served(&[("ada", 90), ("ada", 3), ("ada", 0)]), [0, 1, 2]);
    }

    #[test]
    fn a_turn_of_many_short_tasks_alternates_with_the_analysts() {
        let mut queue = FairQueue::default();
        (0..4).for_each(|age| queue.push(Share::NOBODY, age, age));
        (4..6).for_each(|age| queue.push(Share::new("ada", 0), age, age));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [0, 4, 1, 5, 2, 3]);
    }

    #[test]
    fn a_heavy_user_is_not_starved() {
        let work: Vec<_> = [("bot", 39)].into_iter().chain([("ada", 0); 100]).collect();
        assert_eq!(served(&work)[OLDEST_EVERY as usize - 1], 0);
    }
}
