//! The time of day, for the one thing that deletes by it: a retention.
//!
//! A clock that is wrong may also date the rows, as it does those of `query_history`, and they then seem to bear it out. So
//! it is checked twice, and the earliest reading counts: against the steady clock, and against the workers' machines.
//!
//! A steady clock begins again with its process, so each node keeps the time that it believes in its folder. To a node that starts,
//! the time for which it was down is then a jump, since nothing tells the two apart.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use ballpark_storage::replace_file;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

const FILE: &str = "clock";
/// Well within the largest step, so that a restart is no jump.
const KEEP_EVERY: Duration = Duration::from_secs(600);
/// A larger step of the wall clock is a jump.
const LARGEST_STEP: Duration = Duration::from_secs(3600);
/// A jump that lasts so long has set the clock right, or the machine has slept.
const BELIEVED_AFTER: Duration = Duration::from_secs(24 * 3600);

/// Times are counted from 1970.
fn wall_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A wall clock that follows a jump ahead only once that has lasted, and only as far as it has been all that while.
struct Clock {
    kept: Kept,
    at: Instant,
}

/// What outlasts a restart.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Kept {
    believed: Duration,
    /// For how long a jump has lasted, and the earliest that the time can be by the readings since it began.
    jump: Option<(Duration, Duration)>,
}

impl Kept {
    fn believing(time: Duration) -> Self {
        Self { believed: time, jump: None }
    }
}

impl Clock {
    fn read(&mut self, wall: Duration, now: Instant) -> Duration {
        let passed = now - std::mem::replace(&mut self.at, now);
        let Kept { believed, jump } = &mut self.kept;
        *believed += passed;
        *jump = jump.map(|(lasted, earliest)| (lasted + passed, wall.min(earliest + passed)));
        if let Some((_, earliest)) = jump.take_if(|(lasted, _)| *lasted >= BELIEVED_AFTER) {
            *believed = earliest;
        }
        if wall.abs_diff(*believed) > LARGEST_STEP {
            jump.get_or_insert((Duration::ZERO, wall));
            return wall.min(*believed);
        }
        self.kept = Kept::believing(wall);
        wall
    }
}

/// A node's [`Clock`], and the folder in which it is kept.
pub struct KeptClock {
    dir: PathBuf,
    clock: Mutex<Clock>,
}

impl KeptClock {
    /// A file that is damaged says nothing.
    pub fn open(dir: &Path) -> Self {
        let bytes = std::fs::read(dir.join(FILE)).unwrap_or_default();
        let sound =
            bytes.split_first_chunk().filter(|(sum, body)| xxh3_64(body) == u64::from_le_bytes(**sum));
        let kept = sound.and_then(|(_, body)| postcard::from_bytes(body).ok());
        let clock = Clock { kept: kept.unwrap_or(Kept::believing(wall_time())), at: Instant::now() };
        Self { dir: dir.into(), clock: Mutex::new(clock) }
    }

    pub fn read(&self) -> Duration {
        self.clock.lock().read(wall_time(), Instant::now())
    }

    /// For as long as the node runs, from when it is known to be in its own cluster.
    pub async fn keep(&self) {
        loop {
            self.read();
            let body = postcard::to_stdvec(&self.clock.lock().kept).unwrap_or_default();
            let (dir, bytes) = (self.dir.clone(), [&xxh3_64(&body).to_le_bytes()[..], &body].concat());
            if let Ok(Err(error)) =
                tokio::task::spawn_blocking(move || replace_file(&dir, FILE, &bytes)).await
            {
                tracing::debug!(%error, "could not note the time");
            }
            sleep(KEEP_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_ahead_is_believed_only_once_it_has_lasted() {
        let (hours, began) = (|count: u64| Duration::from_secs(count * 3600), Instant::now());
        let mut clock = Clock { kept: Kept::believing(hours(1000)), at: began };
        let mut read = |wall, after| clock.read(hours(wall), began + hours(after));
        assert_eq!(read(5, 1), hours(5));
        assert_eq!(read(1002, 2), hours(1002));
        assert_eq!(read(9003, 3), hours(1003));
        assert_eq!(read(9026, 26), hours(1026));
        assert_eq!(read(9027, 27), hours(9027));
    }

    #[test]
    fn a_jump_lasts_only_while_its_node_runs_and_a_further_one_begins_its_own_day() {
        let (hours, began) = (|count: u64| Duration::from_secs(count * 3600), Instant::now());
        let mut kept = Kept::believing(hours(1000));
        for (wall, believed) in
            [(1002, 1010), (1012, 1020), (9000, 1032), (9010, 1042), (9020, 1052), (9030, 9040)]
        {
            let mut clock = Clock { kept, at: began };
            clock.read(hours(wall), began);
            assert_eq!(clock.read(hours(wall + 10), began + hours(10)), hours(believed));
            kept = clock.kept;
        }
    }
}
