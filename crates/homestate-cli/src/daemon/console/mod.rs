//! The household console: static files, compiled into the binary, that call the HTTP API.
//!
//! The files hold no data and need no token. The content security policy forbids inline script and
//! every DOM call that parses markup, so stored text cannot become markup.

use axum::{Router, http::header, routing::get};

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

const FILES: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("console.css")),
    ("/main.js", "text/javascript; charset=utf-8", include_str!("main.js")),
    ("/api.js", "text/javascript; charset=utf-8", include_str!("api.js")),
    ("/format.js", "text/javascript; charset=utf-8", include_str!("format.js")),
    ("/views.js", "text/javascript; charset=utf-8", include_str!("views.js")),
];

pub fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
