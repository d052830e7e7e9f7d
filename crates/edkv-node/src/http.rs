//! `/health`, `/ready` and `/metrics`. They need no password, so every caller stays a stranger, with one request.

use std::io;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;

use crate::door::{Lobby, accept_each};
use crate::node::Node;

const MAX_REQUEST_BYTES: usize = 16 << 10;

pub(crate) async fn serve(node: Arc<Node>, listener: TcpListener) {
    let routes =
        Router::new().route("/health", get("ok\n")).route("/ready", get(ready)).route("/metrics", get(metrics));
    let (service, lobby) = (TowerToHyperService::new(routes.with_state(node)), Arc::new(Lobby::default()));
    let visit = |tcp| {
        let mut server = hyper::server::conn::http1::Builder::new();
        server.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
        let (exchange, lobby) = (server.serve_connection(TokioIo::new(tcp), service.clone()), lobby.clone());
        async move { lobby.host(async { exchange.await.map_err(io::Error::other) }).await }
    };
    accept_each(listener, visit).await;
}

async fn ready(State(node): State<Arc<Node>>) -> impl IntoResponse {
    if node.is_ready() {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready: `edkv status` says why\n")
    }
}

async fn metrics(State(node): State<Arc<Node>>) -> impl IntoResponse {
    let format = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, format)], node.metrics.render(node.status()))
}
