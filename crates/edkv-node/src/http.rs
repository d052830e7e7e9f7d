//! `/health`, `/ready` and `/metrics`. They need no password, so every caller stays a stranger, with one request.

use std::io;
use std::sync::Arc;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;

use crate::door::{Lobby, accept_each};
use crate::node::Node;

const MAX_REQUEST_BYTES: usize = 16 << 10;
const METRICS_FORMAT: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The three pages, given how to tell whether the node is ready, and how to render its metrics.
pub(crate) fn routes(
    is_ready: impl Fn() -> bool + Clone + Send + Sync + 'static,
    metrics: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> Router {
    let ready = move || {
        let not_ready = (StatusCode::SERVICE_UNAVAILABLE, "not ready: `edkv status` says why\n");
        std::future::ready(if is_ready() { (StatusCode::OK, "ready\n") } else { not_ready })
    };
    let metrics = move || std::future::ready(([(header::CONTENT_TYPE, METRICS_FORMAT)], metrics()));
    Router::new().route("/health", get("ok\n")).route("/ready", get(ready)).route("/metrics", get(metrics))
}

pub(crate) fn routes_of(node: Arc<Node>) -> Router {
    let measured = node.clone();
    routes(move || node.is_ready(), move || measured.metrics.render(measured.status()))
}

pub(crate) async fn serve(routes: Router, listener: Arc<TcpListener>) {
    let (service, lobby) = (TowerToHyperService::new(routes), Arc::new(Lobby::default()));
    let visit = |tcp| {
        let mut server = hyper::server::conn::http1::Builder::new();
        server.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
        let (exchange, lobby) = (server.serve_connection(TokioIo::new(tcp), service.clone()), lobby.clone());
        async move { lobby.host(async { exchange.await.map_err(io::Error::other) }).await }
    };
    accept_each(listener, visit).await;
}
