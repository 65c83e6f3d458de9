//! The static files, which are compiled into the binary and hold no cluster data.

use axum::{Router, http::header, routing::get};
use vatwork_gateway::PUBLIC_PATH_PREFIX;

/// Besides forbidding outside assets, this makes the browser refuse to parse any string as HTML.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

/// Expands to the path, media type and contents of each file.
macro_rules! embed_files {
    ($media_type:literal: $($name:literal),+) => {
        [$((concat!("/", $name), $media_type, include_str!(concat!("../web/", $name)))),+]
    };
}

pub fn build_asset_routes() -> Router {
    let pages = ["", "/"].map(|path| (path, "text/html", include_str!("../web/index.html")));
    let scripts = embed_files!("text/javascript": "api.js", "chart.js", "component-details.js",
        "component-list.js", "dom.js", "format.js", "freshness.js", "location.js", "main.js", "overview.js", "rollouts.js", "upgrades.js");
    let files = (pages.into_iter().chain(scripts))
        .chain(embed_files!("text/css": "style.css"))
        .chain(embed_files!("image/svg+xml": "icon.svg"));
    files.fold(Router::new(), |router, (path, media_type, contents)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(&format!("{PUBLIC_PATH_PREFIX}{path}"), get((headers, contents)))
    })
}
