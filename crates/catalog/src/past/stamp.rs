//! Who wrote an entry of the log, and when.
//!
//! No single clock decides that. A coordinator keeps asking other machines for the time, and carries what most of them say
//! forward by its steady clock. It goes by its own wall clock only within those bounds.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A stamp that is behind the last by no more than this is moved after it. Otherwise one of the two is wrong, and to follow
/// the last might spoil all that come.
const MOST_LAG: Duration = Duration::from_secs(10);
/// SQL has no finer times, and the one that is listed for a version must find that version.
const TICK: Duration = Duration::from_micros(1);
/// A steady clock gains or loses at most one part in so many.
const DRIFT: u32 = 1000;

tokio::task_local! {
    static USER: Arc<str>;
}

/// Like the wall clock that it corrects, it is the process's.
static AGREED: Mutex<Option<Reading>> = Mutex::new(None);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// Since 1970. It says which version a time means. No answer about the present depends on it.
    pub time: Duration,
    /// `None` for the cluster itself.
    pub user: Option<Arc<str>>,
}

/// What a clock showed at some instant. It was read somewhere between a question and its answer.
#[derive(Clone, Copy)]
pub struct Reading {
    pub time: SystemTime,
    pub asked: Instant,
    pub answered: Instant,
}

impl Reading {
    fn own() -> Self {
        let (asked, time) = (Instant::now(), SystemTime::now());
        Self { time, asked, answered: Instant::now() }
    }

    /// The least and the most that its clock shows by `now`.
    fn bounds(&self, now: Instant) -> (SystemTime, SystemTime) {
        let (least, most) = (now - self.answered, now - self.asked);
        (self.time + least - least / DRIFT, self.time + most + most / DRIFT)
    }

    /// The middle one of an odd number, and the span of the middle two of an even one.
    fn median(readings: &[Self], now: Instant) -> Option<Self> {
        let bounds = || readings.iter().map(|it| it.bounds(now));
        let middle = readings.len().checked_sub(1)? / 2;
        let least = bounds().map(|it| it.0).sorted().nth(middle)?;
        let most = bounds().map(|it| it.1).sorted().nth_back(middle)?;
        Some(Self { time: least, asked: now.checked_sub(most.duration_since(least).ok()?)?, answered: now })
    }
}

/// Takes in the other machines' clocks. What was agreed before breaks a tie.
pub fn agree_on_time(mut readings: Vec<Reading>) {
    let mut agreed = AGREED.lock();
    readings.push(Reading::own());
    readings.extend(agreed.filter(|_| readings.len().is_multiple_of(2)));
    *agreed = Reading::median(&readings, Instant::now()).or(*agreed);
}

/// What the cluster's clocks showed when this machine's showed `own`.
pub fn agreed_time(own: SystemTime) -> SystemTime {
    let (agreed, now) = (*AGREED.lock(), Reading::own());
    let Some(agreed) = agreed else { return own };
    let (least, most) = (agreed.bounds(now.asked).0, agreed.bounds(now.answered).1);
    own + least.duration_since(now.time).unwrap_or_default()
        - now.time.duration_since(most).unwrap_or_default()
}

/// Whatever this work commits is recorded as the user's. A load passes through many layers that know no user.
pub fn on_behalf_of<F: Future>(user: &str, work: F) -> impl Future<Output = F::Output> + use<F> {
    USER.scope(user.into(), work)
}

impl Stamp {
    pub(crate) fn now() -> Self {
        let time = agreed_time(SystemTime::now()).duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { time: Duration::from_micros(time.as_micros() as u64), user: USER.try_with(Arc::clone).ok() }
    }

    /// Whether an entry that is dear to write again may still be offered with it.
    pub(crate) fn is_recent(&self) -> bool {
        Self::now().time.abs_diff(self.time) < MOST_LAG / 2
    }

    /// As it counts in an entry that follows one with the `last`.
    pub(super) fn after(self, last: Option<&Self>) -> Self {
        match last.filter(|last| last.time.checked_sub(self.time).is_some_and(|lag| lag <= MOST_LAG)) {
            Some(last) => Self { time: last.time + TICK, ..self },
            None => self,
        }
    }

    pub(super) fn by_nobody(&self) -> Self {
        Self { time: self.time, user: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn agreed_among(seconds: &[u64]) -> (u64, u64) {
        let now = Instant::now();
        let reading =
            |it: &u64| Reading { time: UNIX_EPOCH + Duration::from_secs(*it), asked: now, answered: now };
        let (least, most) =
            Reading::median(&seconds.iter().map(reading).collect_vec(), now).unwrap().bounds(now);
        [least, most].map(|it| it.duration_since(UNIX_EPOCH).unwrap().as_secs()).into()
    }

    #[test]
    fn one_wrong_clock_is_outvoted_by_two_and_not_by_one() {
        assert_eq!(agreed_among(&[100, 70, 100]), (100, 100));
        assert_eq!(agreed_among(&[100, 9000, 101, 100]), (100, 101));
        assert_eq!(agreed_among(&[100, 105]), (100, 105));
    }

    #[test]
    fn a_stamp_follows_the_last_unless_that_is_far_ahead() {
        let stamp = |seconds| Stamp { time: Duration::from_secs(seconds), user: None };
        let after = |last| stamp(100).after(Some(&stamp(last))).time.as_micros();
        assert_eq!([99, 100, 103, 9000].map(after), [100_000_000, 100_000_001, 103_000_001, 100_000_000]);
    }
}
