//! Doing a duty for one table after another, so that one which is stuck or keeps failing holds up no other.
//!
//! Tables take turns, since their rounds compete for the same workers. But a round that lasts goes on beside the next, and
//! only the table whose round has failed is paused.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::time::Duration;

use ballpark_error::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::ticks_paused_after;

/// For so long a round has the workers to itself.
const TICKS_ALONE: u32 = 5;
const MOST_AT_ONCE: usize = 4;

/// Starts a round for each of the `tables` at most once in a tick.
pub(super) async fn repeat_for_each<R: Future<Output = Result<()>>>(
    duty: &str,
    tick: Duration,
    tables: impl Fn() -> Vec<String>,
    round: impl Fn(String) -> R,
) {
    let (mut rounds, mut running) = (FuturesUnordered::new(), HashSet::new());
    // For each table whose last round failed: how many in a row have, and when it is due.
    let mut failures = HashMap::<String, (u32, Instant)>::new();
    let begin = |table: String| async { (round(table.clone()).await, table) };
    loop {
        let (next_tick, tables) = (Instant::now() + tick, tables());
        failures.retain(|table, _| tables.contains(table));
        for table in tables.into_iter().map(Some).chain([None]) {
            let is_due = |table: &String| failures.get(table).is_none_or(|(_, due)| *due <= Instant::now());
            match &table {
                Some(table) if !is_due(table) || !running.insert(table.clone()) => continue,
                Some(table) => rounds.push(begin(table.clone())),
                None => {}
            }
            let mut patience =
                pin!(sleep(if table.is_some() { tick * TICKS_ALONE } else { next_tick - Instant::now() }));
            while table.as_ref().is_none_or(|it| running.contains(it)) {
                let (outcome, ended) = tokio::select! {
                    biased;
                    Some(ended) = rounds.next() => ended,
                    () = &mut patience, if running.len() < MOST_AT_ONCE => break,
                };
                running.remove(&ended);
                let before = failures.remove(&ended).map_or(0, |(count, _)| count);
                if let Err(error) = outcome {
                    tracing::warn!(error = %error.during(&ended), "{duty} will be tried again");
                    failures
                        .insert(ended, (before + 1, Instant::now() + tick * ticks_paused_after(before + 1)));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use ballpark_error::Error;
    use itertools::Itertools;
    use tokio::sync::Semaphore;

    use super::*;

    #[tokio::test]
    async fn a_table_that_is_stuck_or_fails_holds_up_no_other() {
        let (begun, sound) = (RefCell::new(Vec::new()), Semaphore::new(0));
        let round = async |table: String| {
            begun.borrow_mut().push(table.clone());
            match &*table {
                "stuck" => std::future::pending().await,
                "failing" => Err(Error::bug("")),
                _ => {
                    sound.add_permits(1);
                    Ok(())
                }
            }
        };
        let tables = || ["stuck", "failing", "sound"].map(String::from).into();
        tokio::select! {
            () = repeat_for_each("testing", Duration::from_millis(20), tables, round) => {}
            _ = sound.acquire_many(50) => {}
        }
        let rounds = begun.take().into_iter().counts();
        assert!(rounds["stuck"] == 1 && (2..50).contains(&rounds["failing"]), "{rounds:?}");
    }
}
