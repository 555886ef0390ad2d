//! Which of a node's peers are slow. It is the one table of that, and all who would move work for slowness read it.
//!
//! Moving work is dear: the next holder has cold caches, and so seems slow in its turn. And a healthy worker is often
//! late, for its queue, its caches or its rows. So lateness only makes a suspect, which is then
//! [examined](crate::examination). A peer is *slow* for one of these reasons:
//!
//! | Reason | What it shows | Until |
//! |---|---|---|
//! | It is found stalling | Its machine is slow | It is no longer found so |
//! | It is found crowded, and most of its tasks have long been late | It gets less of the processor than the others | Its next trial |
//! | Most of its tasks have long been overtaken by hedges | Its disk or its link is slow, or something unknown | Its next trial |
//! | Another node says so | A coordinator cannot see through a merge tree | That has not been said again |
//!
//! A *trial* is simply a lapse of the verdict. It comes as long after the last bad task as those had been going on.
//!
//! Only a peer whose processor is at fault is *starved*, which is what copying its data takes.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::examination::Finding;

/// Of the newest task in a share. So it takes three bad ones in a row to make most of them bad.
const WEIGHT: f64 = 0.25;
/// A peer with a smaller share of late tasks has no record.
const NEGLIGIBLE: f64 = 0.02;
/// A pause or a busy moment is over sooner.
const LONG: Duration = Duration::from_secs(2);
const LATEST_TRIAL: Duration = Duration::from_secs(16);
const HEARSAY_LASTS: Duration = Duration::from_secs(2);
const EXAMINE_EVERY: Duration = Duration::from_secs(2);
/// Nothing that is older says anything.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// How a task compared with the others of its round.
#[derive(Clone, Copy, PartialEq)]
pub enum Showing {
    Prompt,
    Late,
    /// Another peer was asked later, and answered first.
    Overtaken,
}

/// It reads no clock, so that its tests are scripts.
#[derive(Default)]
pub struct Judge {
    records: Mutex<HashMap<String, Record>>,
    suspects: Mutex<HashSet<String>>,
    summoned: Notify,
}

#[derive(Default)]
struct Record {
    late: Habit,
    overtaken: Habit,
    denounced: Option<Instant>,
    summoned: Option<Instant>,
    finding: Option<(Finding, Instant)>,
    /// When it was first and last seen to be starved, with no good sign between.
    starved: Option<(Instant, Instant)>,
    /// As the log has it.
    is_slow: bool,
}

/// How often one kind of bad showing has lately been seen.
#[derive(Default)]
struct Habit {
    share: f64,
    /// The first and the last bad task since most have been bad.
    spell: Option<(Instant, Instant)>,
}

impl Habit {
    fn note(&mut self, is_bad: bool, now: Instant) {
        if self.spell.is_some_and(|(_, last)| now > last + FORGET_AFTER) {
            *self = Self::default();
        }
        self.share += WEIGHT * (f64::from(is_bad) - self.share);
        if self.share <= 0.5 {
            self.spell = None;
        } else if is_bad {
            self.spell = Some((self.spell.map_or(now, |(first, _)| first), now));
        }
    }

    fn has_lasted(&self, now: Instant) -> bool {
        self.spell
            .is_some_and(|(first, last)| last - first >= LONG && now < last + LATEST_TRIAL.min(last - first))
    }
}

impl Record {
    fn finding(&self, now: Instant) -> Finding {
        self.finding.filter(|&(_, made)| now < made + FORGET_AFTER).map_or(Finding::Sound, |it| it.0)
    }

    fn is_denounced(&self, now: Instant) -> bool {
        self.denounced.is_some_and(|then| now < then + HEARSAY_LASTS)
    }

    fn is_starved(&self, now: Instant) -> bool {
        match self.finding(now) {
            Finding::Sound => false,
            Finding::Crowded => self.late.has_lasted(now) || self.is_denounced(now),
            Finding::Stalling => true,
        }
    }

    fn is_slow(&self, now: Instant) -> bool {
        self.is_starved(now) || self.overtaken.has_lasted(now) || self.is_denounced(now)
    }
}

impl Judge {
    pub fn note(&self, address: &str, showing: Showing, now: Instant) {
        let (mut records, is_late) = (self.records.lock(), showing != Showing::Prompt);
        if is_late && !records.contains_key(address) {
            records.insert(address.into(), Record::default());
        }
        let Some(record) = records.get_mut(address) else { return };
        record.late.note(is_late, now);
        record.overtaken.note(showing == Showing::Overtaken, now);
        if record.late.spell.is_some() {
            self.summon(address, record, now);
        }
        if !self.review(address, record, now) && record.late.share < NEGLIGIBLE {
            records.remove(address);
        }
    }

    /// It was late for what may be others' fault, so it is examined and nothing is held against it.
    pub fn suspect(&self, address: &str, now: Instant) {
        self.summon(address, self.records.lock().entry(address.into()).or_default(), now);
    }

    /// Another node has found it slow or silent.
    pub fn hear_ill_of(&self, address: &str, now: Instant) {
        let mut records = self.records.lock();
        let record = records.entry(address.into()).or_default();
        record.denounced = Some(now);
        self.review(address, record, now);
    }

    /// One that is slow is examined again for as long as anybody asks about it.
    pub fn is_slow(&self, address: &str, now: Instant) -> bool {
        self.records.lock().get_mut(address).is_some_and(|record| self.review(address, record, now))
    }

    /// The peers that have had too little of the processor for at least so long.
    pub fn starved_for(&self, time: Duration, now: Instant) -> HashSet<String> {
        let has_lasted = |record: &Record| record.starved.is_some_and(|(first, last)| last - first >= time);
        let records = self.records.lock();
        let starved = records.iter().filter(|(_, record)| record.is_starved(now) && has_lasted(record));
        starved.map(|(address, _)| address.clone()).collect()
    }

    /// Waits until there are peers to examine.
    pub(crate) async fn next_suspects(&self) -> HashSet<String> {
        self.summoned.notified().await;
        std::mem::take(&mut self.suspects.lock())
    }

    pub(crate) fn note_finding(&self, address: &str, finding: Finding, now: Instant) {
        if let Some(record) = self.records.lock().get_mut(address) {
            record.finding = Some((finding, now));
            let first = record.starved.filter(|&(_, last)| now < last + FORGET_AFTER).map_or(now, |it| it.0);
            record.starved = record.is_starved(now).then_some((first, now));
        }
    }

    /// Returns whether it is slow.
    fn review(&self, address: &str, record: &mut Record, now: Instant) -> bool {
        let is_slow = record.is_slow(now);
        if is_slow {
            self.summon(address, record, now);
        }
        if is_slow != std::mem::replace(&mut record.is_slow, is_slow) {
            let (finding, is_hearsay) = (record.finding(now), record.is_denounced(now));
            let verdict = if is_slow { "slow" } else { "no longer slow" };
            tracing::info!(address, ?finding, is_hearsay, "node is {verdict}");
        }
        is_slow
    }

    fn summon(&self, address: &str, record: &mut Record, now: Instant) {
        if record.summoned.is_none_or(|then| now >= then + EXAMINE_EVERY) {
            record.summoned = Some(now);
            self.suspects.lock().insert(address.into());
            self.summoned.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: &str = "peer";
    const TICK: Duration = Duration::from_millis(100);

    /// One peer, in tenths of a second.
    struct Script {
        judge: Judge,
        now: Instant,
        examinations: usize,
    }

    impl Script {
        fn new() -> Self {
            Self { judge: Judge::default(), now: Instant::now(), examinations: 0 }
        }

        /// It is given a task in each tick in which it is not taken for slow. Returns how many it got.
        fn play(&mut self, ticks: usize, showing: Showing, finding: Finding) -> usize {
            let mut tasks = 0;
            for _ in 0..ticks {
                self.now += TICK;
                if !self.judge.is_slow(PEER, self.now) {
                    self.judge.note(PEER, showing, self.now);
                    tasks += 1;
                }
                if self.judge.suspects.lock().remove(PEER) {
                    self.judge.note_finding(PEER, finding, self.now);
                    self.examinations += 1;
                }
            }
            tasks
        }

        fn is_worth_a_copy(&self) -> bool {
            self.judge.starved_for(3 * LONG, self.now).contains(PEER)
        }
    }

    #[test]
    fn a_sound_peer_keeps_its_work_however_long_it_is_late() {
        let mut script = Script::new();
        assert_eq!(script.play(600, Showing::Late, Finding::Sound), 600);
        assert!(!script.is_worth_a_copy() && script.examinations <= 30);
    }

    #[test]
    fn a_busy_moment_is_held_against_nobody_and_leaves_no_record() {
        let mut script = Script::new();
        assert_eq!(script.play(15, Showing::Overtaken, Finding::Crowded), 15);
        assert_eq!(script.play(100, Showing::Prompt, Finding::Crowded), 100);
        assert!(script.judge.records.lock().is_empty() && script.examinations == 1);
    }

    #[test]
    fn a_stalling_peer_gets_no_work_until_it_is_found_sound() {
        let mut script = Script::new();
        assert_eq!(script.play(3000, Showing::Late, Finding::Stalling), 3);
        assert!(script.is_worth_a_copy());
        assert!(script.play(100, Showing::Prompt, Finding::Sound) >= 80 && !script.is_worth_a_copy());
    }

    #[test]
    fn a_peer_that_is_crowded_and_late_is_seldom_tried() {
        let mut script = Script::new();
        assert!(script.play(600, Showing::Late, Finding::Crowded) < 35 && script.is_worth_a_copy());
        assert!(script.play(600, Showing::Prompt, Finding::Crowded) >= 400 && !script.is_worth_a_copy());
    }

    #[test]
    fn a_peer_that_is_always_overtaken_is_avoided_but_its_data_is_not_copied() {
        let mut script = Script::new();
        assert!(script.play(600, Showing::Overtaken, Finding::Sound) < 35 && !script.is_worth_a_copy());
        assert!(script.play(600, Showing::Prompt, Finding::Sound) >= 400);
    }

    #[test]
    fn hearsay_that_keeps_coming_is_worth_a_copy_only_if_the_processor_is_wanting() {
        for finding in [Finding::Sound, Finding::Crowded] {
            let mut script = Script::new();
            for _ in 0..10 {
                script.judge.hear_ill_of(PEER, script.now);
                assert_eq!(script.play(10, Showing::Prompt, finding), 0);
            }
            assert_eq!(script.is_worth_a_copy(), finding == Finding::Crowded);
        }
    }

    #[test]
    fn hearsay_lapses_unless_an_examination_bears_it_out() {
        for (finding, tasks) in [(Finding::Sound, 81), (Finding::Crowded, 81), (Finding::Stalling, 0)] {
            let mut script = Script::new();
            script.judge.hear_ill_of(PEER, script.now);
            assert_eq!(script.play(100, Showing::Prompt, finding), tasks);
            assert_eq!(script.is_worth_a_copy(), finding == Finding::Stalling);
        }
    }
}
