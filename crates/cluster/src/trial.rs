//! Switches for the scheduling trial, read from `BALLPARK_TRIAL`: "patience=4,order=1", say.

use std::collections::HashMap;
use std::sync::LazyLock;

pub fn setting(name: &str, default: f64) -> f64 {
    static SETTINGS: LazyLock<HashMap<String, f64>> = LazyLock::new(|| {
        let settings = std::env::var("BALLPARK_TRIAL").unwrap_or_default();
        let parse = |setting: &str| {
            let (name, value) = setting.split_once('=')?;
            Some((name.into(), value.parse().ok()?))
        };
        settings.split(',').filter_map(parse).collect()
    });
    SETTINGS.get(name).copied().unwrap_or(default)
}
