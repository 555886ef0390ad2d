//! The web console: the files of `web/`, compiled into the binary. They hold no data, so they need no token.
//! The browser is told to load nothing from anywhere else, and to run no script that a page's text holds.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::routing::get;

const POLICY: &str = "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:; \
                      base-uri 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),* $(,)?) => { [$(($name, include_str!(concat!("../../../../web/", $name)))),*] };
}

const FILES: &[(&str, &str)] = &files![
    "index.html",
    "icon.svg",
    "style.css",
    "api.js",
    "bars.js",
    "chart.js",
    "cluster.js",
    "digits.js",
    "dom.js",
    "draft.js",
    "editor.js",
    "export.js",
    "grid.js",
    "history.js",
    "lines.js",
    "main.js",
    "pace.js",
    "plot.js",
    "saved.js",
    "series.js",
    "session.js",
    "sidebar.js",
    "target.js",
    "trail.js",
    "upload.js",
    "verdict.js",
    "vendor/libraries.css",
    "vendor/libraries.js",
    "vendor/LICENSES.txt",
];

pub fn routes() -> Router {
    FILES.iter().fold(Router::new(), |router, &(name, text)| {
        let kind = match name.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("js") => "text/javascript; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/plain; charset=utf-8",
        };
        let headers = [
            (CONTENT_TYPE, kind),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(&format!("/{}", name.trim_end_matches("index.html")), get((headers, text)))
    })
}
