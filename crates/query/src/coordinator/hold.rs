//! Lets a test keep a query under way for as long as it needs, without racing it.

use std::path::PathBuf;
use std::sync::LazyLock;

use ballpark_node::until;

/// While this file has a share, such as `0.01`, no query that has read more of its driver begins another stage.
static FILE: LazyLock<Option<PathBuf>> =
    LazyLock::new(|| std::env::var_os("BALLPARK_TEST_HOLD").map(PathBuf::from));

pub async fn until_released(share_read: f64) {
    let Some(file) = &*FILE else { return };
    let held_at = || std::fs::read_to_string(file).ok()?.parse::<f64>().ok();
    until(|| held_at().is_none_or(|share| share_read <= share)).await;
}
