//! Which snapshots are being read, on any coordinator. Neither their place in the log nor their files may go.
//!
//! A reader is remembered for a while after it was last seen. Its client may be on its way to another coordinator, or
//! its own may only be paused. After that, only the [`notes`](super::notes) of a silent coordinator keep its files.

use std::collections::HashMap;
use std::time::{Duration, Instant};

/// However short the history is.
const MOVE_WITHIN: Duration = Duration::from_secs(5);
const WAKE_WITHIN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Readers(HashMap<String, Reports>);

/// Of one coordinator: when each snapshot was last the oldest that it read.
type Reports = HashMap<u64, Instant>;

impl Readers {
    /// Takes what each coordinator has just said, which is `None` if it is silent. Returns the oldest snapshot to keep.
    pub fn oldest<'a>(
        &mut self,
        said: impl Iterator<Item = (&'a String, Option<Option<u64>>)>,
        history: Duration,
        now: Instant,
    ) -> Option<u64> {
        let mut before = std::mem::take(&mut self.0);
        for (name, said) in said {
            // One that has never answered may be reading anything.
            let unknown = || said.is_none().then_some((0, now)).into_iter().collect();
            let mut reports = before.remove(name).unwrap_or_else(unknown);
            reports.extend(said.flatten().map(|snapshot| (snapshot, now)));
            let patience = history.max(if said.is_some() { MOVE_WITHIN } else { WAKE_WITHIN });
            reports.retain(|_, seen| now - *seen < patience);
            self.0.insert(name.clone(), reports);
        }
        self.0.values().flat_map(Reports::keys).min().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_coordinators_reader_is_remembered_for_a_time() {
        let (mut readers, name, start) = (Readers::default(), "a".to_string(), Instant::now());
        let mut at = |seconds, said| {
            let now = start + Duration::from_secs(seconds);
            readers.oldest([(&name, said)].into_iter(), Duration::from_secs(2), now)
        };
        assert_eq!(at(0, None), Some(0));
        assert_eq!(at(10, Some(Some(7))), Some(7));
        assert_eq!(at(39, None), Some(7));
        assert_eq!(at(41, None), None);
        assert_eq!(at(50, Some(Some(9))), Some(9));
        assert_eq!(at(54, Some(None)), Some(9));
        assert_eq!(at(56, Some(None)), None);
    }
}
