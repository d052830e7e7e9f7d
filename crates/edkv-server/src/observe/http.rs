//! `/health`, `/ready`, `/metrics` and `/zones`. They need no password, so each connection stays within a limited
//! [`Place`] and gets one request.

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Bytes;
use axum::http::{StatusCode, header};
use axum::routing::get;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::net::TcpListener;

use super::metrics::KindOf;
use super::status::StatusReporter;
use crate::net::accept::accept_each;
use crate::net::limiter::Place;
use crate::net::security::Port;

const MAX_REQUEST_BYTES: usize = 16 << 10;
const METRICS_FORMAT: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// How long a rendered page is shared with new callers while it is still being sent. A page can be a
/// megabyte, and a thousand callers that do not read must not get a copy each.
const SHARE_PAGE_FOR: Duration = Duration::from_secs(1);

/// A page, alive while some response holds it, and when it was rendered.
type Page = (Weak<[u8]>, Instant);

#[derive(Clone, Default)]
struct LatestPage(Arc<Mutex<Option<Page>>>);

impl LatestPage {
    fn share_or(&self, render: impl FnOnce() -> String) -> Bytes {
        let mut latest = self.0.lock();
        let recent = latest.as_ref().filter(|(_, at)| at.elapsed() < SHARE_PAGE_FOR);
        Bytes::from_owner(recent.and_then(|(page, _)| page.upgrade()).unwrap_or_else(|| {
            let page = Arc::from(render().into_bytes());
            *latest = Some((Arc::downgrade(&page), Instant::now()));
            page
        }))
    }
}

/// The routes of the four pages.
pub(crate) fn routes(
    is_ready: impl Fn() -> bool + Clone + Send + Sync + 'static,
    metrics: impl Fn() -> String + Clone + Send + Sync + 'static,
    zones: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> Router {
    let ready = move || {
        let not_ready = (StatusCode::SERVICE_UNAVAILABLE, "not ready: `edkv status` says why\n");
        std::future::ready(if is_ready() { (StatusCode::OK, "ready\n") } else { not_ready })
    };
    let latest = LatestPage::default();
    let metrics = move || std::future::ready(([(header::CONTENT_TYPE, METRICS_FORMAT)], latest.share_or(&metrics)));
    let latest = LatestPage::default();
    let zones = move || std::future::ready(([(header::CONTENT_TYPE, "text/plain")], latest.share_or(&zones)));
    let checks = Router::new().route("/health", get("ok\n")).route("/ready", get(ready));
    checks.route("/metrics", get(metrics)).route("/zones", get(zones))
}

pub(crate) fn routes_of(reporter: &'static StatusReporter, kind_of: KindOf) -> Router {
    routes(
        move || reporter.is_ready() && reporter.host.cluster.do_all_shards_serve(),
        move || reporter.metrics.render(reporter.status(), kind_of),
        move || super::zones::render(reporter.host),
    )
}

pub(crate) async fn serve(routes: Router, listener: Arc<TcpListener>) {
    let service = TowerToHyperService::new(routes);
    let handle = |tcp, place: Place| {
        let mut server = hyper::server::conn::http1::Builder::new();
        server.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
        let exchange = server.serve_connection(TokioIo::new(tcp), service.clone());
        async move { place.run(async { exchange.await.map_err(io::Error::other) }).await }
    };
    accept_each(Port::Http, listener, handle).await;
}
