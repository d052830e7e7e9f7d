//! `/health`, `/ready` and `/metrics`.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use tokio::net::TcpListener;

use crate::node::Node;

pub(crate) async fn serve(node: Arc<Node>, listener: TcpListener) {
    let routes =
        Router::new().route("/health", get("ok\n")).route("/ready", get(ready)).route("/metrics", get(metrics));
    if let Err(error) = axum::serve(listener, routes.with_state(node)).await {
        tracing::error!("the HTTP listener has stopped: {error}");
    }
}

async fn ready(State(node): State<Arc<Node>>) -> impl IntoResponse {
    if node.is_ready() {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready: `edkv status` says why\n")
    }
}

async fn metrics(State(node): State<Arc<Node>>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], node.metrics.render())
}
