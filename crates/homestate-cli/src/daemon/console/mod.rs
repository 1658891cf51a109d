//! The household console: static files, compiled into the binary, that call the HTTP API.
//!
//! The files hold no data and need no token. The content security policy forbids inline script and
//! every DOM call that parses markup, so stored text cannot become markup.

use std::collections::BTreeMap;

use axum::{Router, body::Bytes, http::header, routing::get};
use iso_currency::{Currency, IntoEnumIterator};

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 18] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("console.css")),
    ("/preact.js", JAVASCRIPT, include_str!("vendor/preact.js")),
    ("/actions.js", JAVASCRIPT, include_str!("actions.js")),
    ("/api.js", JAVASCRIPT, include_str!("api.js")),
    ("/approvals.js", JAVASCRIPT, include_str!("approvals.js")),
    ("/audit.js", JAVASCRIPT, include_str!("audit.js")),
    ("/budgets.js", JAVASCRIPT, include_str!("budgets.js")),
    ("/click-guard.js", JAVASCRIPT, include_str!("click-guard.js")),
    ("/conflicts.js", JAVASCRIPT, include_str!("conflicts.js")),
    ("/dismissals.js", JAVASCRIPT, include_str!("dismissals.js")),
    ("/elements.js", JAVASCRIPT, include_str!("elements.js")),
    ("/format.js", JAVASCRIPT, include_str!("format.js")),
    ("/household.js", JAVASCRIPT, include_str!("household.js")),
    ("/main.js", JAVASCRIPT, include_str!("main.js")),
    ("/memory.js", JAVASCRIPT, include_str!("memory.js")),
    ("/queries.js", JAVASCRIPT, include_str!("queries.js")),
    ("/views.js", JAVASCRIPT, include_str!("views.js")),
];

/// The number of decimal digits of each currency's minor unit, by ISO 4217.
fn build_currency_module() -> String {
    let exponents = Currency::iter().filter_map(|currency| Some((currency.code(), currency.exponent()?)));
    format!("export const CURRENCY_EXPONENTS = {};", serde_json::json!(exponents.collect::<BTreeMap<_, _>>()))
}

pub fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = FILES.map(|(path, content_type, content)| (path, content_type, Bytes::from_static(content.as_bytes())));
    let currencies = ("/currencies.js", JAVASCRIPT, build_currency_module().into());
    files.into_iter().chain([currencies]).fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
