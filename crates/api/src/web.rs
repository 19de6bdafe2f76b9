//! The web page: plain files from `web/`, embedded in the binary.

use axum::Router;
use axum::http::header;
use axum::response::Redirect;
use axum::routing::{MethodRouter, get};
use backtrail_node::guard::SIGN_IN;

/// Span text comes from strangers. Should any ever reach the page as markup, it can run nothing and send nothing out.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
                      form-action 'self'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! assets {
    ($($name:literal),* $(,)?) => {
        [$(($name, include_str!(concat!("../web/assets/", $name)))),*]
    };
}

const PAGE: &str = include_str!("../web/index.html");
const ASSETS: &[(&str, &str)] = &assets![
    "absent.js",
    "api.js",
    "breakdown.js",
    "causes.js",
    "comparison.js",
    "details.js",
    "dom.js",
    "doubt.js",
    "draft.js",
    "filters.js",
    "findings.js",
    "fleet.js",
    "format.js",
    "health.js",
    "icon.svg",
    "keep.js",
    "lifetime.js",
    "live.js",
    "main.js",
    "matched.js",
    "now.js",
    "pasted.js",
    "plot.js",
    "range.js",
    "rates.js",
    "search.js",
    "style.css",
    "thresholds.js",
    "trace.js",
    "tree.js",
    "waterfall.css",
    "waterfall.js",
];

pub(crate) fn router() -> Router {
    let views = ["/", "/fleet", "/fleet/", "/trace/{id}", "/trace/{id}/"]
        .map(|path| (path.to_owned(), file("index.html", PAGE)));
    let assets = ASSETS.iter().map(|(name, text)| (format!("/assets/{name}"), file(name, text)));
    let signed_in = Router::new().route(SIGN_IN, get(Redirect::to("/")));
    views.into_iter().chain(assets).fold(signed_in, |router, (path, file)| router.route(&path, file))
}

fn file(name: &str, text: &'static str) -> MethodRouter {
    let content_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "same-origin"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    get((headers, text))
}

#[test]
fn every_asset_is_embedded() {
    let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/web/assets")).unwrap();
    let mut names: Vec<_> = folder.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    assert_eq!(names, ASSETS.iter().map(|(name, _)| *name).collect::<Vec<_>>());
}
